//! What to make of the bucket's dates when they leap.
//!
//! A stamp never goes back, so one date that is a day ahead would stop `now()` for a day, and end a day of history.
//! But a machine that has been frozen with its clocks sees the same leap, and must follow it. So a leap is believed only
//! if the wall clock or a peer bears it out. Otherwise its size is taken off the dates that follow, which still give the pace.

use std::time::Duration;

use host::Instant;

use super::MOST_SKEW;
use crate::names::Timestamp;

/// A date from the bucket, and all that we can compare it with.
pub struct Sighting {
    pub date: Timestamp,
    /// Its write was sent no earlier.
    pub sent_at: Instant,
    pub now: Instant,
    pub wall: Timestamp,
    /// The highest moment that we have given out, or heard of from a peer.
    pub latest: Timestamp,
    /// The time that we read from the last date, and how long ago that was.
    pub last: (Timestamp, Duration),
}

#[derive(Default)]
pub struct Leaps {
    /// The first time that we read, and when.
    pub first: Option<(Timestamp, Instant)>,
    /// A first date that must wait until we have heard our peers, and when its write was sent.
    disputed: Option<(Timestamp, Instant)>,
    has_heard_peers: bool,
    /// By how many microseconds the bucket's clock is ahead, and since when.
    lead: Option<(i64, Instant)>,
}

pub fn agree(one: Timestamp, other: Timestamp) -> bool {
    one.since(other).max(other.since(one)) <= MOST_SKEW
}

impl Leaps {
    /// The time that a date stands for, unless it tells us nothing.
    pub fn read(&mut self, seen: Sighting) -> Option<Timestamp> {
        if self.first.is_none() {
            return self.read_first(seen);
        }
        let Sighting { date, sent_at, now, wall, latest, last: (last, age) } = seen;
        // A lone machine that was frozen has no other witness. And if the bucket is wrong after all, `now()` stands
        // still for no longer than it has been.
        let has_lasted =
            |(lead, since): (i64, Instant)| (0..(now - since).as_micros() as i64).contains(&lead);
        let is_borne_out = agree(date, wall) || agree(date, latest);
        let lead = if is_borne_out { None } else { self.lead };
        let time = Timestamp::from_micros(date.micros().saturating_sub(lead.map_or(0, |(lead, _)| lead)));
        // A slow answer may have been overtaken.
        if time < last && now - sent_at > age {
            return None;
        }
        if !is_borne_out && !(last.minus(MOST_SKEW)..=last.plus(age + MOST_SKEW)).contains(&time) {
            return Some(self.disbelieve(date, last.plus(age), now));
        }
        self.lead = lead.filter(|&lead| !has_lasted(lead));
        Some(if self.lead.is_some() { time } else { date })
    }

    /// A machine's clock is wrong far more often than a bucket's, so the bucket wins unless a peer is on the machine's side.
    fn read_first(
        &mut self,
        Sighting { date, sent_at, now, wall, latest, .. }: Sighting,
    ) -> Option<Timestamp> {
        if !agree(date, wall) && !self.has_heard_peers {
            self.disputed = Some((date, sent_at));
            return None;
        }
        let is_outvoted = !agree(date, wall) && !agree(date, latest) && agree(wall, latest);
        let time = if is_outvoted { self.disbelieve(date, latest.min(wall), now) } else { date };
        (self.first, self.disputed) = (Some((time, now)), None);
        Some(time)
    }

    /// Returns a date that should now be read again.
    pub fn end_dispute(&mut self) -> Option<(Timestamp, Instant)> {
        self.has_heard_peers = true;
        self.disputed.take()
    }

    fn disbelieve(&mut self, date: Timestamp, time: Timestamp, now: Instant) -> Timestamp {
        let lead = date.micros().saturating_sub(time.micros());
        tracing::warn!(seconds = lead / 1_000_000, "the bucket's clock has leapt, and no other clock has");
        self.lead = Some((lead, now));
        time
    }
}
