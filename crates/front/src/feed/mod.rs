//! The change feed, as far as it needs no session: its [`source`] in the cluster, its [`slots`], and its spelling as [`pgoutput`].

pub mod lookup;
pub mod pgoutput;
pub mod slots;
mod source;
#[cfg(test)]
mod tests;
pub mod wanted;

pub use source::{Commit, Feed, PATIENCE, Scope, Window, slot_is_lost};
