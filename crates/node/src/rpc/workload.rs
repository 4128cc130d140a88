//! What each node tells the writer of the map, once a second.

use std::{sync::Arc, time::Duration};

use protocol::{GroupId, OwnerMap, Term};
use serde::{Deserialize, Serialize};

/// Maps and the messages about them begin with format 14.
pub fn has_maps() -> bool {
    bucket::format::active() >= 14
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub workload: Workload,
    /// Those that are in use.
    pub groups: Vec<GroupLoad>,
    /// The term in use, if it is the sequencer.
    pub term: Option<Term>,
}

/// Shares are in percent of what the node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// Of its processors: what its databases need, and what it uses for anything, its clients included.
    pub load: u16,
    pub busy: u16,
    /// Of its largest cache, what its open databases would take.
    pub fullness: u16,
    /// The transactions a second that its databases serve.
    pub rate: u32,
    /// How many groups it holds, and how many of those are in use and have another home.
    pub groups: u16,
    pub leaving: u16,
    /// Of its threads, and of its whole process.
    pub lateness: Lateness,
    pub stops: Lateness,
    /// Whether its open databases need its disk, so that another node would take long to warm up for them.
    pub outgrows_memory: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GroupLoad {
    pub id: GroupId,
    /// Its part of the node's load, and of its rate.
    pub load: f32,
    pub rate: f32,
    /// How often its busiest lock is wanted each second.
    pub lock_rate: f32,
}

/// How many milliseconds a node's threads lose to stalls, for each second in which they have work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lateness {
    /// The newest is first.
    pub last: [u16; 5],
    /// The mean over about a quarter of a minute.
    pub mean: f32,
}

impl Lateness {
    /// A worse second counts as this in the mean, so that one pause does not make a node unsteady.
    const WORST: u16 = 100;
    const SECONDS_IN_MEAN: f32 = 15.0;

    pub fn note(&mut self, lost: Duration, of: Duration) {
        let millis = (1000.0 * lost.div_duration_f64(of).min(1.0)).round() as u16;
        self.last.rotate_right(1);
        self.last[0] = millis;
        self.mean += (f32::from(millis.min(Self::WORST)) - self.mean) / Self::SECONDS_IN_MEAN;
    }

    /// What it has reached in so many of the last seconds.
    pub fn reached_in(mut self, seconds: usize) -> f32 {
        self.last.sort_unstable_by(|one, other| other.cmp(one));
        self.last[seconds - 1].into()
    }

    /// What it has reached in most of them.
    pub fn recent(self) -> f32 {
        self.reached_in(3)
    }

    /// Its mean, unless that is of stalls that have ended, or were few.
    pub fn lasting(self) -> f32 {
        self.mean.min(2.0 * self.recent())
    }

    pub fn usual(self) -> f32 {
        self.recent().max(self.mean)
    }
}

/// A node's part in the map, for `status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Role {
    pub is_spare: bool,
    pub is_late: bool,
    pub is_sequencer: bool,
    pub workload: Workload,
    /// The one that it follows.
    pub map: Option<Arc<OwnerMap>>,
}
