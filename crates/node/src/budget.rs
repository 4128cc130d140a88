//! How a node's memory is shared out.
//!
//! The shares are of what we can count, and leave room for what follows from each: a dirty page
//! takes a third more than its size, and a segment exists as entries, as frames and as a body. With
//! everything at its limit they come to about the whole, which leaves the allocator its quarter.
//!
//! The pools for tenants' work (`statements` and `transit`) are usually empty, so they have no share of their
//! own. The cache shrinks by what they hold. They are two, or requests that wait could leave none of them room to run.
//! It shrinks by the platform's prepared statements too, and by what open shards and the names of all take.

/// Code, stacks, connections, plans and SQLite's own memory.
const RESERVE: usize = 160 << 20;
/// The part of that for plans, schemas, shards and SQLite's connections. The cache shrinks by what they take beyond it.
pub const RESERVED_FOR_PLANS: usize = 32 << 20;

/// What a shard takes beside its pages while it is open, and what its name takes in its group at any time.
pub const OPEN_SHARD_BYTES: usize = 4 << 10;
pub const NAME_BYTES: usize = 320;

/// With less, the code and the threads alone take the quarter, and smaller pools would only refuse everyday statements.
const LEAST_MEMORY: usize = 192 << 20;
/// Each pool has this much where the node can spare it, which is enough for an import of some 100 MB in one transaction.
const USUAL_POOL: usize = 192 << 20;

pub struct Budget {
    /// Pages that the bucket has too.
    pub cache: usize,
    /// With more than this in shards that have changed little, their dirty pages shrink to their patches.
    pub whole: usize,
    /// With more than this in all shards, snapshots are written early. As many may be in snapshots that are being written.
    pub dirty: usize,
    /// With more than this, writers wait.
    pub most_dirty: usize,
    /// With more than this in open shards, idle ones are closed.
    pub open_shards: usize,
    /// With this much in the log, it is compacted early.
    pub compaction: usize,
    /// With more than this, writers wait.
    pub most_uncompacted: usize,
    /// Large requests and results, between their clients and their owners.
    pub transit: usize,
    /// The platform's prepared statements.
    pub prepared: usize,
    /// What statements and transactions hold, and the old versions that they keep alive: see [`sql::Pool`].
    pub statements: usize,
    /// Statements on threads of their own, each with tens of megabytes of syntax trees and plans.
    pub long_runs: usize,
    /// The size of a page object. Each load and each snapshot holds a dozen while it packs and sends them.
    pub object: usize,
}

impl Budget {
    pub fn of(memory_bytes: usize) -> Self {
        let bytes = memory_bytes - RESERVE.min(memory_bytes / 3);
        let memory_bytes = memory_bytes.max(LEAST_MEMORY);
        let least_pool = USUAL_POOL.min(memory_bytes / 8 * 3);
        Self {
            cache: bytes / 8 * 3,
            whole: bytes / 12,
            dirty: bytes / 6,
            most_dirty: bytes / 4,
            open_shards: bytes / 6,
            compaction: bytes / 48,
            most_uncompacted: bytes / 10,
            transit: (memory_bytes / 8).max(least_pool),
            prepared: memory_bytes / 4,
            statements: (memory_bytes / 3).max(least_pool),
            long_runs: (memory_bytes >> 27).clamp(4, 32),
            object: (memory_bytes / 128).min(pages::Tuning::default().object_bytes),
        }
    }
}
