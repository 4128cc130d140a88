//! The local bucket, local clusters, workloads and checkers. They see nodes only from outside.

pub mod bench;
pub mod bucket;
pub mod chaos;
pub mod client;
pub mod cluster;
pub mod conversation;
pub mod fleet;
pub mod fuzz;
pub mod history;
pub mod plot;
pub mod postgres;
pub mod scale;
pub mod suite;

pub use host::units;
