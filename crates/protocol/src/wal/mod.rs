//! The write-ahead log: how a change becomes durable, and when a client may see it.
//!
//! Each incarnation (one run of a node) writes one log for all the shards that it owns. The [`Log`]
//! gathers entries into batches, and stores each batch at the next numbered *position* with a
//! create-if-absent write. Many positions are in flight at once, so the rule is:
//!
//! > **An entry is durable when two objects are known to hold its batch, and the entry that it builds on is
//! > durable.** Those are any of its own position, that position's [copy](copies), and later ones that [carry](carrying) it too.
//!
//! The same rule fences a zombie, which is a node that was given up for dead and is still running. The
//! writer stays within a fixed *window* of the first batch that it does not know to be stored. Before
//! serving anything, its successor puts a *seal* in every free position, up to a window past the first whose
//! batch is nowhere. Each position that the zombie may ever send is then taken: either by a batch that the
//! successor has read, or by a seal, where the zombie's create fails and no client is told of it. No clock is
//! involved.
//!
//! Transactions do not wait for the bucket while they hold a shard's lock. They build on the newest
//! version in memory, the *tip*, and only their answers wait. [`History`] holds those versions, and
//! gives each answer a [`Ticket`] to wait on. A read waits too, for a position first sent after it
//! ran, which *confirms* that the log had not been sealed at the time. Or it finds by GET that no successor has stored
//! the log's [fence], which is quicker and cheaper.
//!
//! A log of small batches is slow to recover, so the [`Compactor`] regroups it by shard into *segments*,
//! publishes a *truncation point* that says where the log now begins, and only then deletes what lies
//! below. The order matters because deleting frees a key, and a create succeeds on any free key. A slow
//! successor can therefore put its seal in a deleted position, where it fences nobody. It finds that
//! out from the newer truncation point.

mod carrying;
mod compactor;
mod copies;
pub(crate) mod entry;
pub(crate) mod fence;
mod gate;
mod history;
mod holdings;
mod log;
mod pause;
pub(crate) mod read_lease;
pub(crate) mod rolls;
pub(crate) mod segment;
pub(crate) mod truncation;

pub use compactor::Compactor;
pub use entry::Entry;
pub use gate::{Durability, Gate};
pub use history::{Cut, Frontier, History, Rewound, Settlement, Ticket, Tip};
pub use log::{Log, LogWaits};
pub(crate) use log::{MOST_FLIGHTS, WINDOW};
pub use truncation::{Holding, Summary, key_before_log};
