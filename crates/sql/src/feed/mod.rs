//! The engine's part in the change feed: capturing the rows that a transaction changes, and reading them back.

mod capture;
mod command;
mod event;
mod lsn;
mod record;
mod slot;

pub(crate) use capture::Published;
pub use capture::{Captured, Round, Switch};
pub use catalog::publication::{OfFleet, Operation, Operations, Patterns, Publication};
pub use command::{ReplicationCommand, Snapshot};
pub use event::Event;
pub use lsn::Lsn;
pub use record::{Described, DescribedColumn, Lineage, Record, records};
pub use slot::{ListedSlot, SlotCall, Slots, decode_publications};
