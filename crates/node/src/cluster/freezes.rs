//! Noticing that a peer keeps freezing with its clock stopped, as a virtual machine can.
//!
//! Such a node cannot tell that it was paused, and its silence might be the fault of a link. But each answer to a ping
//! says what its clock reads. If it has kept us waiting, and its clock has missed that time, then it was not running.
//! We tell it so, and from there it is treated like [any node that is paused](super::absence).
//!
//! A clock of ours that races makes a slow link look the same, so the bucket's clock has to agree with ours.

use std::{sync::Arc, time::Duration};

use host::{Instant, Map, TICK};
use protocol::{Clock, IncarnationId, Members, Timestamp};

use crate::{
    rpc::{
        link::{HANG_UP_AFTER, LEAST_PATIENCE},
        pauses::{LONG_PAUSE, LONGEST_PAUSE, STUTTERS_AFTER},
        peers::Peers,
    },
    shared::Context,
};

/// How far behind our reading of the bucket's clock may be. It comes from heartbeats, by a listing, in whole seconds.
const BUCKET_TIME_LAGS: Duration = Duration::from_secs(6);
/// A peer makes up for a freeze by running this many times as long. Its own timers allow for none of the time that it
/// has missed, so it does more harm than one that is merely paused.
const RUN_TO_MAKE_UP: u32 = 4;

/// What we have seen of one peer's clock.
struct Watch {
    read: Instant,
    /// How long ago it read that. This is counted in ticks, so that a pause of our own is not held against the peer.
    age: Duration,
    has_kept_us_waiting: bool,
    /// The frozen time that it has yet to make up for.
    lost: Duration,
    /// Its clock and the bucket's, when it had last lost nothing.
    in_step: (Instant, Timestamp),
}

impl Watch {
    fn new(read: Instant, bucket_time: Timestamp) -> Self {
        let (age, has_kept_us_waiting, lost) = Default::default();
        Self { read, age, has_kept_us_waiting, lost, in_step: (read, bucket_time) }
    }

    /// Takes a new reading. Returns the time that the peer has lost, if it has just been frozen and the bucket agrees.
    fn advance(&mut self, read: Instant, bucket_time: Timestamp) -> Option<Duration> {
        let ran = read - self.read;
        let frozen = if self.has_kept_us_waiting { self.age.saturating_sub(ran) } else { Duration::ZERO };
        // If its clock has gained on ours, its last answer was only late in arriving.
        let made_up = ran.saturating_sub(self.age) + ran.min(self.age) / RUN_TO_MAKE_UP;
        let lost = (self.lost + frozen.min(LONGEST_PAUSE)).saturating_sub(made_up).min(STUTTERS_AFTER);
        let in_step = if lost.is_zero() { (read, bucket_time) } else { self.in_step };
        *self = Self { lost, in_step, ..Self::new(read, bucket_time) };
        let counted = read - in_step.0;
        let bucket_agrees =
            bucket_time > in_step.1.plus(counted).plus(counted / RUN_TO_MAKE_UP + BUCKET_TIME_LAGS);
        (!frozen.is_zero() && lost >= LONG_PAUSE && bucket_agrees).then_some(lost)
    }
}

pub struct Freezes {
    clock: Arc<Clock>,
    members: Arc<Members>,
    peers: Arc<Peers>,
    watches: Map<IncarnationId, Watch>,
}

impl Freezes {
    pub fn new(cx: &Context, peers: &Arc<Peers>) -> Self {
        let (clock, members, peers) = (cx.shared.clock.clone(), cx.members.clone(), peers.clone());
        Self { clock, members, peers, watches: Map::default() }
    }

    /// To be called at every tick. Returns the peers that have just woken, each with the time that it has lost.
    pub fn find(&mut self, now: Instant) -> Vec<(IncarnationId, Duration)> {
        let (roster, bucket_time, mut woken) = (self.members.roster(), self.clock.bucket_time(), Vec::new());
        self.watches.retain(|node, _| roster.live.contains_key(node));
        for &node in roster.live.keys() {
            let Some(read) = self.peers.clock_of(node) else { continue };
            let watch = self.watches.entry(node).or_insert_with(|| Watch::new(read, bucket_time));
            watch.age += TICK;
            if read != watch.read {
                woken.extend(watch.advance(read, bucket_time).map(|lost| (node, lost)));
            }
            watch.has_kept_us_waiting |= self.peers.silent_for(node, now) >= LEAST_PATIENCE;
        }
        woken
    }

    /// Whether by our clock alone, a peer has lost more time than a link can delay an answer by.
    pub fn suspects(&self, node: IncarnationId) -> bool {
        self.watches.get(&node).is_some_and(|watch| watch.lost > HANG_UP_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_that_are_held_up_on_their_way_do_not_add_up_to_a_freeze() {
        let (mut watch, mut now) = (Watch::new(Instant::default(), Timestamp(0)), Duration::ZERO);
        for delay in [2400, 0].repeat(20).into_iter().map(Duration::from_millis) {
            let read = Instant(now + TICK);
            (watch.age, watch.has_kept_us_waiting) = (TICK + delay, !delay.is_zero());
            now += watch.age;
            assert_eq!(watch.advance(read, Timestamp(0).plus(now)), None);
            assert!(watch.lost <= delay);
        }
    }
}
