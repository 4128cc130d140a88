//! What nodes tell each other of their own health and their neighbours', for [the judge](crate::cluster::judge).

use std::time::Duration;

use bucket::Likeness;
use protocol::IncarnationId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Symptom {
    /// It has stopped answering.
    Silent,
    /// It has never answered, and may still be starting.
    Unreached,
    /// It has been silent for long, though its own calls arrive.
    OneWay,
    /// It keeps answering late, or not at all.
    Late,
    /// It would store decisions much more slowly than the observer.
    Lagging,

    // A node says these of itself. An observer repeats one once it has done far better at the same work.
    /// The bucket answers none of its writes.
    CutFromBucket,
    /// Some kind of request to the bucket keeps being slow.
    SlowRequests,
    /// Its timers keep firing late, as under a processor quota.
    Limping,
    /// It limps so badly that none of them is on time.
    Starved,
    /// It limps though it gets the processors, so its own work is the cause. Any successor would have the same.
    Swamped,
}

/// How far a node trusts its own eyes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It has just been paused.
    Unwell,
    /// It does not reach most nodes, so the fault may be in its own links.
    Alone,
    Well,
}

/// A symptom of the node's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Complaint {
    pub symptom: Symptom,
    pub stuck_for: Duration,
    /// What an observer should try for itself. With none, it times its own timers.
    pub request: Option<Likeness>,
    /// What that has been taking.
    pub delay: Duration,
}

/// All that one node finds wrong. It goes to every peer, but only while there is something in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub observer: IncarnationId,
    pub standing: Standing,
    /// Each with how long it has lasted.
    pub findings: Vec<(IncarnationId, Symptom, Duration)>,
    pub complaints: Vec<Complaint>,
}
