//! How many requests may wait for a node that has stopped answering, or for its shards to open elsewhere.
//!
//! Clients serve all their databases from one pool. A failed node's share of the traffic would fill it in a fraction
//! of a second, and healthy databases would then wait for the takeover too. So the rest are refused at once, by their
//! own node, so that their retries cost the heirs nothing.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bucket::LONGEST_WAIT;
use host::{Instant, Map};
use parking_lot::Mutex;
use protocol::{Roster, ShardId};

/// A pool of the size that we advise has about a third to spare. Our own sessions stand for our share of it.
const ONE_SESSION_IN: usize = 4;
const FEWEST: usize = 16;

pub fn has_room(waiting: usize, sessions: impl FnOnce() -> usize) -> bool {
    waiting < FEWEST || waiting < sessions() / ONE_SESSION_IN
}

/// Our clients that wait for *orphans*, the shards of nodes that have just failed.
#[derive(Default)]
pub struct Crowd {
    has_orphans: AtomicBool,
    failure: Mutex<Option<Failure>>,
}

struct Failure {
    /// The roster just before it.
    former: Arc<Roster>,
    at: Instant,
    /// The orphans that we have asked for, and whether each has answered.
    asked: Map<ShardId, bool>,
    waiting: Waiting,
}

/// Each clone is a place in the crowd.
pub type Waiting = Arc<()>;

/// There is no place. If nobody has asked for the shard yet, its heir must be told that it is wanted.
pub struct Full {
    pub is_first: bool,
}

impl Crowd {
    /// If most nodes have gone, few databases are healthy, and a refusal only sends its request to the back of a queue.
    pub fn follow(&self, before: &Arc<Roster>, roster: &Roster, now: Instant) {
        let has_failed = |node| !before.is_cordoned(node) && !roster.live.contains_key(&node);
        let mut failure = self.failure.lock();
        if 2 * roster.live.len() <= before.live.len() || roster.is_restarting() {
            *failure = None;
        } else if before.live.keys().copied().any(has_failed) {
            let (asked, waiting) = Default::default();
            failure.get_or_insert(Failure { former: before.clone(), at: now, asked, waiting }).at = now;
        }
        self.has_orphans.store(failure.is_some(), Relaxed);
    }

    /// Lifts the limit once the takeover `is_over`, which is given the former roster.
    pub fn review(&self, now: Instant, is_over: impl FnOnce(&Roster) -> bool) {
        let Some((former, at)) = self.failure.lock().as_ref().map(|it| (it.former.clone(), it.at)) else {
            return;
        };
        if now - at > LONGEST_WAIT || is_over(&former) {
            let mut failure = self.failure.lock();
            failure.take_if(|it| it.at == at);
            self.has_orphans.store(failure.is_some(), Relaxed);
        }
    }

    /// The roster from before the failure, unless the shard has answered since.
    pub fn former_roster(&self, shard: &ShardId) -> Option<Arc<Roster>> {
        self.has_orphans.load(Relaxed).then_some(())?;
        let failure = self.failure.lock();
        failure.as_ref().filter(|it| it.asked.get(shard) != Some(&true)).map(|it| it.former.clone())
    }

    pub fn join(&self, orphan: &ShardId, sessions: usize) -> Result<Waiting, Full> {
        let Some(Failure { asked, waiting, .. }) = &mut *self.failure.lock() else {
            return Ok(Waiting::default());
        };
        let is_first = !asked.contains_key(orphan);
        asked.entry(orphan.clone()).or_default();
        has_room(Arc::strong_count(waiting) - 1, || sessions)
            .then(|| waiting.clone())
            .ok_or(Full { is_first })
    }

    pub fn note_answer(&self, shard: &ShardId) {
        if self.has_orphans.load(Relaxed)
            && let Some(has_answered) = self.failure.lock().as_mut().and_then(|it| it.asked.get_mut(shard))
        {
            *has_answered = true;
        }
    }
}
