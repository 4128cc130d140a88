//! A cluster as its operator's tools see it. They are no part of it, and write nothing to its bucket.

mod inspector;
mod visitor;

pub use inspector::Inspector;
pub use visitor::{Loan, Visitor};
