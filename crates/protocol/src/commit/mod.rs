//! Deciding transactions that span shards.
//!
//! Each shard appends a *prepare* to its owner's log and releases its lock at once, so the next
//! transaction builds on a change that may yet abort. It then *depends on* that one. When its prepare
//! is durable a shard votes, naming the nearest undecided prepare that it depends on, and the
//! coordinator sends the votes to a *sequencer* as a proposal.
//!
//! A sequencer is any node that is asked to be one. It writes a decision log, and one such log is a
//! *term*. A transaction names its term in its id, and so in every prepare. The rule is:
//!
//! > **A transaction commits when an object of its term that lists it is stored.** The sequencer lists
//! > it once it has every vote, and all that it depends on is listed.
//!
//! Every object repeats all that the term has listed so far. So one atomic write decides a whole chain
//! of dependent transactions, a slow write is overtaken by the next, and the last object is all that a
//! reader needs.
//!
//! A transaction has aborted once it can never be listed. Four parties can know that:
//!
//! - Its coordinator, if it gives up before proposing ([`Ballot`]).
//! - A participant, if something that it depends on has aborted.
//! - Its sequencer, which lets it *expire* when asked, unless it is listed ([`Sequencer`]).
//! - Anyone who has sealed its term, and finds it missing from the last object ([`Resolver`]).
//!
//! Terms need no lease, and are not elected. Several may be open at once, as when a sequencer has been
//! replaced or the network has split, because a dependency never crosses from one to another: the vote
//! [waits](dependency) for that decision instead. Waiting is slow on a busy shard, so terms are numbered
//! and each node uses the highest that it has heard of. Clocks only say when to ask, and when to seal.
//!
//! The failure that shaped this: when each coordinator decided its own transactions, finding one
//! decision meant following dependencies through every node's records, and when one node stalled, all
//! the others did that at once. `models/` checks these rules, and `journal/one-decision-log.md` has
//! the comparison.

mod decisions;
pub(crate) mod log;
mod message;
mod resolver;
mod sequencer;
pub(crate) mod set;
mod vote;

pub use decisions::{Ballot, Decisions, Outcome, VOTE_TIME};
pub use log::Sealed;
pub use message::{DecisionQuery, DecisionReport, Proposal};
pub use resolver::{Resolver, Sequencers};
pub use sequencer::Sequencer;
pub use vote::{Doomed, dependency};
