//! How tenants share a node's processors.
//!
//! Brief work runs where it is, on the threads that serve requests, because handing it over would cost
//! more than doing it. [`Debts`] notes who takes more than brief turns there. Long work runs on
//! [`TenantThreads`], which are few, yield to every other thread, and are shared out evenly.

mod debts;
mod threads;

pub use debts::Debts;
pub use threads::{TenantThreads, Thread};
