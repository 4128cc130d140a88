//! The PostgreSQL wire protocol and a client's session.

mod backend;

pub use backend::{Backend, Cancel, Ending, Outcome, Routed, Transaction};
