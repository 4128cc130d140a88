//! The limit on connections: the one that we were given, and the one that the bucket turns out to have.
//!
//! A bucket, or a proxy before it, that has no room for another connection closes it at once. A window does not
//! keep below such a limit, since every answer widens it again. The log's writes would then be turned away as
//! often as the reads that crowd them out. So we learn the limit, and the waiting is done here, in order of urgency.
//!
//! All nodes share that limit, and a connection that one keeps idle for its next burst is lost to the others. So the
//! limit moves with the time that our requests queue: a node with no queue gives connections up, and the node with
//! the longest takes them soonest. Otherwise every client would end up waiting at the node with the busiest database.

use std::time::Duration;

use host::Instant;

use super::timing::{LONGEST_WAIT, SLOWEST};

/// We stay this far below what was refused. The connections that are left idle are there for urgent requests.
const SHARE: f64 = 0.9375;
/// The most that one answer raises the limit by, which it does if its request queued for [`SLOWEST`].
const GROWTH: f64 = 1.0 / 16.0;
/// A request that queued for less than this share of that time lowers it.
const FAIR_WAIT: f64 = 0.15;
/// A connection can end for other reasons. With fewer connections than one log can use, we are not the cause.
const FEWEST: usize = 16;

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
                (self.learnt, self.moved_at) = (Some(others as f64 * SHARE), now);
            }
            self.refused_beside = others;
            self.refused_until = (self.refused_until.max(now) + SLOWEST).min(now + LONGEST_WAIT);
        }
    }

    /// A request that was not urgent has been answered, and it had `queued` for so long before it was sent.
    pub fn note_answer(&mut self, queued: Duration, now: Instant) {
        if let Some(limit) = &mut self.learnt {
            let pressure = queued.div_duration_f64(SLOWEST).min(1.0) - FAIR_WAIT;
            (*limit, self.moved_at) = ((*limit + GROWTH * pressure).max(FEWEST as f64 * SHARE), now);
        }
        self.learnt.take_if(|limit| *limit > 1.5 * self.refused_beside as f64);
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
}
