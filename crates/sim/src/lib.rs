//! Whole clusters of real nodes on a simulated clock, network and bucket.
//!
//! Nothing of a node is modelled: the wire protocol, SQLite, the page store and the commit protocol
//! are the code that ships. They take the world from a [`host::Host`], and here the world is one
//! thread and one seed, so any run can be replayed exactly.
//!
//! - [`Executor`], [`SimulatedBucket`] and the network are that world.
//! - [`Cluster`] puts nodes and the clients of [`lab::history`] in it.
//! - A [`Story`] says what happens to them. The storm draws faults at random, and the other
//!   [`STORIES`] steer towards one race each, with [`Traps`].
//! - [`Cluster::keep_serving`] checks that clients are answered while a fault lasts.
//! - A [`Forecast`] times the month-end mix, and prices its requests.
//! - A [`Restart`] of every node under that mix shows where an outage's seconds go.
//! - `mistakes/` holds deliberate mistakes, each of which some story must catch.

// To see that a node is `Sync`, the compiler follows its plans down into the syntax trees.
#![recursion_limit = "256"]

mod aborts;
mod bulk;
mod chores;
mod clock;
mod cluster;
mod delays;
mod dice;
mod drill;
mod executor;
mod forecast;
mod impairment;
mod link;
mod liveness;
mod maps;
mod network;
mod overload;
mod partial;
mod past;
mod processors;
mod restart;
mod run;
mod setup;
mod sickness;
mod speeds;
mod store;
mod stories;
mod storm;
mod sweep;
mod trap;
mod verification;

use std::time::Duration;

pub use cluster::Cluster;
pub use dice::Dice;
pub use executor::{Executor, polling};
pub use forecast::{Figures, Forecast};
pub use impairment::{Effect, Impaired, Requests};
pub use liveness::Harm;
pub use restart::{Restart, Timeline};
pub use run::{Failure, Halt, Report, Story};
pub use setup::Setup;
pub use store::{Census, SimulatedBucket, Weather};
pub use stories::{
    STORIES,
    backups::{back_up, restore},
    groups::neighbours_of,
};
pub use trap::{Point, Side, Trap, Traps, Verb, leases_of};

const fn micros(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}
