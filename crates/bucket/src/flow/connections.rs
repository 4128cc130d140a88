//! The limit on connections: the one that we were given, and the one that the bucket turns out to have.
//!
//! A bucket, or a proxy before it, that has no room for another connection closes it at once. A window does not
//! keep below such a limit, since every answer widens it again. The log's writes would then be turned away as
//! often as the reads that crowd them out. So we learn the limit, and the waiting is done here, in order of urgency.
//!
//! All nodes share that limit, and a connection that one keeps idle for its next burst is lost to the others. So the
//! limit moves with the time that our requests queue: a node with no queue gives connections up, and the node with
//! the longest takes them soonest. Otherwise every client would end up waiting at the node with the busiest database.
//!
//! In a mass restart every node has a queue, and those that began first would keep what they took. So nodes also tell
//! each other how long their takeovers queue, and one whose requests wait much less than that gives connections up too.

use std::time::Duration;

use host::Instant;

use super::timing::{LONGEST_WAIT, SLOWEST};

/// We stay this far below what was refused. The connections that are left idle are there for urgent requests.
/// Until one of those is turned away we round up, or a node that has a dozen would give up one in six.
const SHARE: f64 = 0.9375;
/// One answer raises the limit by this much for each [`SLOWEST`] that requests are queueing.
const GROWTH: f64 = 1.0 / 16.0;
/// A request that queued for less than this share of that time lowers it.
const FAIR_WAIT: f64 = 0.15;
/// So does one that queued for less than this share of the time that our peers' takeovers do.
const WELL_AHEAD: f64 = 0.7;
/// Takeovers that queue for longer than this are waiting for room at the bucket.
const QUEUEING: Duration = Duration::from_millis(50);
/// A connection can end for other reasons. With fewer connections than a new node begins with, we are not the cause.
const FEWEST: usize = 8;
/// One log can use so many, so only a refusal takes the limit below this.
const KEPT: f64 = 15.0;

#[derive(Default)]
pub struct Connections {
    pub configured: Option<usize>,
    learnt: Option<f64>,
    /// How many were in use at the last refusal. With half as many again, its cause has evidently gone.
    refused_beside: usize,
    /// Each refusal is remembered for a while longer than the one before.
    refused_until: Instant,
    /// When the limit that we have learnt last moved.
    moved_at: Instant,
    /// The longest that one of a takeover's requests has lately queued, and when it was answered.
    takeover_wait: (Duration, Instant),
    /// The mean of that over our peers.
    pub peers_wait: Duration,
    /// Whether an urgent request has been turned away since one was answered. The limit must not grow into its room.
    pub is_room_owed: bool,
}

impl Connections {
    pub fn limit(&self) -> Option<usize> {
        self.configured.into_iter().chain(self.learnt.map(|limit| limit as usize)).min()
    }

    pub fn are_scarce(&self) -> bool {
        self.learnt.is_some()
    }

    /// A connection was refused while so many `others` were in use. One refusal alone is taken for an accident.
    pub fn note_refusal(&mut self, others: usize, now: Instant) {
        if others >= FEWEST {
            if now < self.refused_until {
                let limit = others as f64 * SHARE;
                (self.learnt, self.moved_at) =
                    (Some(if self.is_room_owed { limit } else { limit.ceil() }), now);
            }
            self.refused_beside = others;
            self.refused_until = (self.refused_until.max(now) + SLOWEST).min(now + LONGEST_WAIT);
        }
    }

    /// A request that was neither urgent nor in the background has been answered, and it had `queued` for so long before it was sent.
    pub fn note_answer(&mut self, queued: Duration, now: Instant) {
        let wait = queued.min(SLOWEST).max(self.takeover_wait(now)).min(4 * SLOWEST);
        if let Some(limit) = &mut self.learnt {
            let is_ahead = wait < self.peers_wait.mul_f64(WELL_AHEAD);
            let pressure =
                if is_ahead || self.is_room_owed { 0.0 } else { wait.div_duration_f64(SLOWEST) } - FAIR_WAIT;
            (*limit, self.moved_at) = ((*limit + GROWTH * pressure).max(limit.min(KEPT)), now);
        }
        self.learnt.take_if(|limit| *limit > 1.5 * self.refused_beside as f64);
    }

    /// A takeover's later requests go before all newer takeovers, so most do not queue, however long the queue is.
    pub fn note_takeover(&mut self, queued: Duration, now: Instant) {
        if queued >= self.takeover_wait.0 || now - self.takeover_wait.1 > SLOWEST / 4 {
            self.takeover_wait = (queued, now);
        }
    }

    pub fn takeover_wait(&self, now: Instant) -> Duration {
        let (wait, at) = self.takeover_wait;
        if now - at < SLOWEST { wait } else { Duration::ZERO }
    }

    pub fn are_takeovers_queueing(&self, now: Instant) -> bool {
        self.takeover_wait(now).max(self.peers_wait) > QUEUEING
    }

    /// When the limit that we have learnt lifts. Without answers it does so soon, because after an outage the
    /// connections that it allows may all be held by requests that were lost.
    pub fn lifts_at(&self) -> Option<Instant> {
        self.learnt.map(|_| self.refused_until.min(self.moved_at + SLOWEST))
    }

    pub fn lift_if_due(&mut self, now: Instant) {
        if self.lifts_at().is_some_and(|due| now >= due) {
            self.learnt = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_gives_connections_up_unless_its_requests_queue() {
        let (now, mut nodes) = (Instant::default(), [0; 2].map(|_| Connections::default()));
        for (node, queued) in nodes.iter_mut().zip([Duration::ZERO, SLOWEST]) {
            node.note_refusal(80, now);
            assert_eq!(node.limit(), None, "one refusal is an accident");
            node.note_refusal(80, now);
            (0..500).for_each(|_| node.note_answer(queued, now));
        }
        assert_eq!(nodes.each_ref().map(Connections::limit), [Some(70), Some(101)]);
        nodes[0].lift_if_due(now + SLOWEST);
        assert_eq!(nodes[0].limit(), None, "it must not depend on answers that may never come");
    }

    /// Each has one request in ten that is the first of its takeover, and only those queue.
    #[test]
    fn connections_go_to_the_node_whose_takeovers_queue_longest() {
        let (now, peers_wait) = (Instant::default(), 2 * SLOWEST);
        let limit_after = |wait| {
            let mut node = Connections { peers_wait, ..Connections::default() };
            node.note_refusal(80, now);
            node.note_refusal(80, now);
            for answer in 0..160 {
                let queued = if answer % 10 == 0 { wait } else { Duration::ZERO };
                node.note_takeover(queued, now);
                node.note_answer(queued, now);
            }
            node.limit()
        };
        assert_eq!([1, 2, 3].map(|seconds| limit_after(seconds * SLOWEST)), [73, 93, 103].map(Some));
    }
}
