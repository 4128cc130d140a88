//! Version 3.0 of PostgreSQL's messages.
//!
//! Requests borrow from the read buffer and replies go straight into the write buffer, so a message
//! costs no allocation. Text that is not UTF-8 is an error, never repaired.

mod reply;
mod request;

pub use reply::{Replies, Severity};
pub use request::{Bind, Fields, Frame, Object};
