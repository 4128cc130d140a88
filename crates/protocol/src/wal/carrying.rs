//! Which earlier batches a position carries beside its own.
//!
//! An entry waits for every earlier entry of its shard, so on a busy shard it would wait for the slowest of all the PUTs
//! in flight. If each position repeats the batches that are not yet known to be stored, the quickest counts instead.
//! That is also a hedge that needs no request of its own, and no second write to any key.
//!
//! A batch is carried as it was encoded, so it costs little but bytes. On a full link those would make more batches
//! late, and so cause more of themselves. We therefore stop at the first sign of a queue.

use std::time::Duration;

use bucket::LONGEST_WAIT;
use bytes::Bytes;
use host::Instant;

use super::gate::Positions;
use crate::names::Position;

/// One or two overdue positions are bad luck. This many, with none stored after them, are a queue.
const QUEUE: usize = 3;

/// A shorter queue shows in that no PUT is quick any more. Half of them should be, so this is one chance in a million.
const SLOW_IN_A_ROW: u64 = 20;
const SHORT_QUEUE: Duration = Duration::from_millis(25);
/// A queue that we build up ourselves lets a PUT slip through now and then for many seconds. So while we resume, it is enough
/// that this share of about the last so many is slow. Without a queue, it is a half at most.
const SLOW_SHARE: f64 = 0.72;
const SLOW_AMONG: f64 = 48.0;
/// After a rest we carry more bit by bit, over this time, so that the next queue is found while it is short.
const RESUMING: Duration = Duration::from_secs(60);
const LONGEST_REST: Duration = Duration::from_secs(300);
/// If the link is cut to a trickle, this much more must cross it before the log can go on.
const MOST_IN_FLIGHT: usize = 256 << 10;

/// A batch that no stored object is known to hold.
pub(super) struct Exposed<'a> {
    pub position: Position,
    pub sent_at: Instant,
    /// `None` if it must be stored by itself, or has yet to be encoded.
    pub body: Option<&'a Bytes>,
}

#[derive(Default)]
pub(super) struct Carrier {
    most_bytes: usize,
    /// The least that a PUT takes, and when we last looked. It rises only while we rest, or it would follow our own queue.
    floor: Option<(Duration, Instant)>,
    slow_in_a_row: u64,
    slow_share: f64,
    rest: Duration,
    rests_until: Instant,
    /// The position after the highest that is stored.
    stored_below: Position,
    /// How many bytes each position in flight carries.
    loads: Vec<(Position, usize)>,
}

impl Carrier {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, ..Self::default() }
    }

    /// Chooses among the `exposed` batches, oldest first, for a `position` that has `own_bytes`.
    pub fn choose(
        &mut self,
        exposed: &[Exposed],
        (position, own_bytes): (Position, usize),
        overdue_after: Duration,
        now: Instant,
    ) -> (Positions, Vec<Bytes>) {
        let mut queued = exposed.iter().filter(|batch| batch.position >= self.stored_below);
        if queued.nth(QUEUE - 1).is_some_and(|batch| now - batch.sent_at > overdue_after) {
            self.rest(now);
        }
        let (mut room, mut positions, mut bodies) =
            (self.room(own_bytes, now), Positions::default(), Vec::new());
        for batch in exposed {
            if let Some(body) = batch.body.filter(|body| body.len() <= room) {
                (room, positions) = (room - body.len(), positions.with(batch.position));
                bodies.push(body.clone());
            }
        }
        self.loads.push((position, bodies.iter().map(Bytes::len).sum()));
        (positions, bodies)
    }

    pub fn note_stored(&mut self, position: Position, took: Duration, now: Instant) {
        let rise = |since| if now < self.rests_until { (now - since) / 100 } else { Duration::ZERO };
        let floor = self.floor.map_or(took, |(floor, at)| took.min(floor + rise(at)));
        self.floor = Some((floor, now));
        let is_slow = took > floor * 3 / 2 + SHORT_QUEUE;
        self.slow_in_a_row = if is_slow { self.slow_in_a_row + 1 } else { 0 };
        self.slow_share += (f64::from(is_slow) - self.slow_share) / SLOW_AMONG;
        let is_resuming = !self.rest.is_zero() && now - self.rests_until < RESUMING;
        if self.slow_in_a_row >= SLOW_IN_A_ROW || is_resuming && self.slow_share > SLOW_SHARE {
            self.rest(now);
        }
        self.stored_below = self.stored_below.max(position.next());
        self.loads.retain(|&(other, _)| other != position);
    }

    /// We are probably the queue's cause if it is back soon after a rest.
    fn rest(&mut self, now: Instant) {
        if now >= self.rests_until {
            let is_back = now - self.rests_until < 2 * RESUMING;
            self.rest = (4 * self.rest * u32::from(is_back)).clamp(LONGEST_WAIT, LONGEST_REST);
        }
        self.rests_until = now + self.rest;
    }

    fn in_flight(&self) -> usize {
        self.loads.iter().map(|(_, bytes)| bytes).sum()
    }

    pub fn room(&self, own_bytes: usize, now: Instant) -> usize {
        let share =
            if self.rest.is_zero() { 1.0 } else { (now - self.rests_until).div_duration_f64(RESUMING) };
        let spare = ((MOST_IN_FLIGHT as f64 * share.min(1.0)) as usize).saturating_sub(self.in_flight());
        self.most_bytes.saturating_sub(own_bytes).min(spare)
    }
}
