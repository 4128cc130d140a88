//! What a node is started with.

use std::{path::PathBuf, time::Duration};

use protocol::{Location, NodeId};

#[derive(Clone)]
pub struct Config {
    /// What shards are placed by. It should stay the same for as long as the caches do.
    pub id: NodeId,
    /// Where peers reach us.
    pub advertise: String,
    pub memory_bytes: usize,
    pub disk_cache: Option<(PathBuf, Option<u64>)>,
    pub front: front::Config,
    pub tuning: Tuning,
    /// What [`Target::prepare_to_serve`](crate::Target::prepare_to_serve) has said, as is the next.
    pub is_standby: bool,
    /// It may also be set for a cluster that began as a backup.
    pub has_been_standby: bool,
}

impl Config {
    pub(crate) fn location(&self) -> Location {
        Location { node: self.id, address: self.advertise.as_str().into() }
    }
}

/// When things are done. No setting here can change an answer.
#[derive(Clone, Debug)]
pub struct Tuning {
    pub protocol: protocol::Tuning,
    /// A changed shard gets a snapshot about this long afterwards. With 40,000 shards that is
    /// 270 PUTs a second, and the segments that wait for them stay near a dozen.
    pub snapshot_after: Duration,
    /// Or as soon as its bytes in the log, times the seconds that it has waited, come to this. That bounds what
    /// its successor replays.
    pub snapshot_bytes: usize,
    /// With more bytes than this in shards that have changed little, their dirty pages shrink to their patches. `None` to go by the memory.
    pub shrink_above: Option<usize>,
    /// How often a node looks whether some of its shards have history to expire.
    pub expire_every: Duration,
    /// How long deleted rows wait for a purge that nobody has asked for. None waits less than twelve snapshots do.
    pub purge_after: Duration,
    /// With more shards open than this, idle ones are closed. `None` to go by the memory.
    pub most_open: Option<usize>,
    /// How long a dead node's sealed log is left before we clean it up, so that clients' takeovers go first.
    pub clean_up_after: Duration,
    /// How many nodes own databases in a new cluster, whose load is not known yet.
    pub first_owners: usize,
    /// For how long the owners must have been quiet before the map names fewer.
    pub shed_owners_after: Duration,
    /// A run that needs more steps than this starts again on a thread of its own. The default is about 2 ms.
    pub inline_steps: u64,
    /// For a simulation, in which transactions would otherwise reach a lane one by one. With it, every write goes to its lane.
    pub lane_delay: Duration,
    /// Off only in a simulation, where payments then go as they do until an upgrade to format 15 is finished.
    pub takes_shortcuts: bool,
    /// Whether long statements may block their thread on a page miss. A simulation has one thread.
    pub threads_may_block: bool,
    /// For a simulation, whose one thread is never held up between two awaits as a real one can be.
    pub stall_after_reserving: Option<Duration>,
    /// For a simulation, which needs a statement that panics. No option of the command line sets it.
    pub planted_bug: Option<sql::PlantedBug>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            protocol: protocol::Tuning::default(),
            snapshot_after: Duration::from_secs(150),
            snapshot_bytes: 8 << 20,
            shrink_above: None,
            expire_every: Duration::from_secs(10),
            clean_up_after: Duration::from_secs(30),
            first_owners: 16,
            shed_owners_after: Duration::from_secs(600),
            inline_steps: 100_000,
            purge_after: Duration::from_secs(24 * 3600),
            most_open: None,
            lane_delay: Duration::ZERO,
            takes_shortcuts: true,
            threads_may_block: true,
            stall_after_reserving: None,
            planted_bug: None,
        }
    }
}

impl Tuning {
    /// Snapshots and deletes as early as the rules allow, which is the hardest case for them.
    pub fn eager() -> Self {
        let soon = Duration::from_millis(1500);
        Self {
            protocol: protocol::Tuning::eager(),
            snapshot_after: soon,
            expire_every: soon / 5,
            purge_after: Duration::ZERO,
            clean_up_after: soon,
            ..Self::default()
        }
    }
}
