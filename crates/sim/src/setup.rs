//! What a seed decides before anything runs: the cluster's size and settings, and its load.

use std::time::Duration;

use lab::history::Shape;
use stores::Latency;

use crate::{Dice, micros, millis, secs};

#[derive(Clone, Debug)]
pub struct Setup {
    /// `shape.nodes` counts machines. Those beyond this many start empty, and may join later.
    pub running: usize,
    pub shape: Shape,
    /// How long faults keep coming.
    pub storm: Duration,
    /// Nodes start up to this far apart, so that their heartbeats and listings are out of step.
    pub stagger: Duration,
    pub bucket_latency: Latency,
    pub network_latency: Duration,
    pub node: node::Tuning,
    pub pages: pages::Tuning,
    pub cache_bytes: usize,
    /// With a size, each machine has a disk cache in a real folder, which outlasts its nodes.
    pub disk_bytes: Option<u64>,
    pub memory_bytes: usize,
    /// For a load that would take many processors.
    pub work_is_free: bool,
    pub reads: front::Reads,
    /// See [`SimulatedBucket::remember_misses`](crate::SimulatedBucket::remember_misses).
    pub remembers_misses: bool,
}

impl Setup {
    pub fn draw(dice: &Dice) -> Self {
        // Most runs are short and dense. Some are sparse, and long enough for leases to expire.
        let (storm, clients, pause) = match dice.within(0..10) {
            0..6 => (millis(1500) + dice.up_to(secs(3)), dice.within(3..10), millis(dice.pick(&[2, 20, 60]))),
            6..9 => (secs(5) + dice.up_to(secs(7)), dice.within(3..7), millis(dice.pick(&[100, 250]))),
            _ => (secs(20) + dice.up_to(secs(25)), dice.within(2..6), millis(700)),
        };
        let running = dice.pick(&[1, 2, 2, 3, 3, 3, 4, 5]);
        let shape = Shape {
            nodes: running + dice.within(0..2),
            databases: dice.pick(&[1, 2, 2, 3, 3, 4, 6]),
            clients,
            pause,
            patience: secs(dice.pick(&[3, 10, 40])),
            probe_interval: storm / 4,
        };
        let tiny = dice.chance(0.7);
        Self {
            running,
            shape,
            storm,
            stagger: dice.pick(&[Duration::ZERO, secs(4)]),
            bucket_latency: dice.pick(&[
                Latency::S3,
                Latency::S3,
                Latency::millis(5, 150),
                Latency::millis(10, 30),
            ]),
            network_latency: dice.pick(&[micros(200), millis(2), millis(15)]),
            node: node::Tuning { shrink_above: tiny.then_some(0), ..tuning(dice) },
            pages: if tiny { pages::Tuning::tiny() } else { pages::Tuning::default() },
            cache_bytes: if tiny { dice.pick(&[48 << 10, 128 << 10, 1 << 20]) } else { 1 << 20 },
            disk_bytes: None,
            memory_bytes: 64 << 20,
            work_is_free: false,
            reads: front::Reads::Confirmed,
            remembers_misses: false,
        }
    }
}

/// The defaults, or each chore at some pace between frantic and eager.
fn tuning(dice: &Dice) -> node::Tuning {
    let mut tuning = node::Tuning { threads_may_block: false, ..node::Tuning::default() };
    tuning.purge_after = Duration::ZERO;
    tuning.lane_delay = dice.within(1..5_usize) as u32 * micros(dice.pick(&[0, 0, 50, 250]));
    if dice.chance(0.85) {
        let soon = || dice.any_scale(millis(50), secs(2));
        tuning.protocol.compact_every = soon();
        tuning.protocol.trim_every = soon();
        tuning.protocol.batch_window = millis(dice.pick(&[1, 10, 10, 40]));
        tuning.protocol.positions_in_flight = dice.pick(&[1, 3, 16, 16]);
        tuning.protocol.carried_bytes = dice.pick(&[0, 1 << 10, 60 << 10, 60 << 10]);
        // A storm's segments are small, so otherwise hardly any would have a spare.
        if tuning.protocol.carried_bytes == 0 {
            tuning.protocol.spared_bytes.start = 0;
        }
        tuning.snapshot_after = dice.any_scale(millis(200), secs(10));
        tuning.snapshot_bytes = dice.pick(&[8 << 10, 8 << 20]);
        tuning.clean_up_after = soon();
        (tuning.protocol.retention, tuning.expire_every) =
            (Duration::ZERO, dice.any_scale(millis(20), millis(300)));
    }
    tuning
}
