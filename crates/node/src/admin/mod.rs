//! What operators see: a node's status and metrics, the `pg_cluster` views, and the tools that look at a
//! cluster from outside without joining it.

pub mod backup;
pub mod exposition;
pub mod inspector;
pub mod status;
pub mod views;
pub mod visitor;
