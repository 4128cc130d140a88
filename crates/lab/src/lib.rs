//! The local bucket, local clusters, workloads and checkers. They see nodes only from outside.

pub mod client;
pub mod history;
pub mod plot;
pub mod postgres;
pub mod units;
