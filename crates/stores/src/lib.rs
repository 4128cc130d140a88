//! The places where objects can be kept. Each is a [`bucket::Store`], which makes single requests.
//!
//! A cluster runs on an [`S3Store`]. The others are for tools, for tests and for the simulator. All of them
//! keep one contract, which `crates/lab/tests/store_contract.rs` checks.

mod addresses;
mod answers;
mod connector;
mod credentials;
mod latency;
mod memory;
mod pool;
mod profile;
mod rehearsal;
mod s3;
mod settings;
mod signature;
mod striped;
mod transport;

pub use latency::{Curve, Latency, Method};
pub use memory::MemoryStore;
pub use profile::Profile;
pub use rehearsal::Rehearsal;
pub use s3::S3Store;
pub use striped::Striped;
