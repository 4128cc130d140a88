//! What may go wrong with a request, and the draw that decides whether it does.

use std::{collections::HashMap, time::Duration};

use rand::Rng;
use serde::{Deserialize, Serialize};

/// Each fraction is a share of requests, from 0 to 1. The default is a healthy bucket.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Requests that take longer, by any time up to `slow_by`.
    pub slow: f64,
    #[serde(with = "humantime_serde")]
    pub slow_by: Duration,
    /// Added to every request.
    #[serde(with = "humantime_serde")]
    pub delay: Duration,
    /// Creates that get 409 and store nothing.
    pub conflict: f64,
    /// Requests that get 500. Half of them take effect all the same.
    pub error: f64,
    /// Requests that get 503 although their prefix is within its limits.
    pub throttle: f64,
    /// Requests that take effect, and whose connection then closes without a reply.
    pub lost_reply: f64,
    /// Writes and deletes that get no reply, and land after between half and all of `late_by`.
    pub late_write: f64,
    #[serde(with = "humantime_serde")]
    pub late_by: Duration,
    pub outage: Option<Outage>,
}

/// No request takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outage {
    /// Requests are never answered, not even when the outage ends.
    Silent,
    /// Connections close at once.
    Reset,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            slow: 0.0,
            slow_by: Duration::from_secs(1),
            delay: Duration::ZERO,
            conflict: 0.0,
            error: 0.0,
            throttle: 0.0,
            lost_reply: 0.0,
            late_write: 0.0,
            late_by: Duration::from_secs(30),
            outage: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verb {
    Get,
    List,
    Put,
    Create,
    Delete,
}

impl Verb {
    pub fn method(self) -> stores::Method {
        match self {
            Self::Get => stores::Method::Get,
            Self::List => stores::Method::List,
            Self::Put | Self::Create => stores::Method::Put,
            Self::Delete => stores::Method::Delete,
        }
    }

    pub fn writes(self) -> bool {
        !matches!(self, Self::Get | Self::List)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    Truth,
    Conflict,
    Error,
    SlowDown,
    BusyKey,
    HangUp,
    Silence,
}

/// What becomes of one request.
pub(super) struct Fate {
    /// Extra waits, before and after the moment when it may take effect.
    pub delays: (Duration, Duration),
    pub takes_effect: bool,
    pub reply: Reply,
}

impl Fate {
    pub fn refusal(reply: Reply) -> Self {
        Self { delays: Default::default(), takes_effect: false, reply }
    }
}

#[derive(Default)]
pub(super) struct Switchboard {
    pub everyone: Faults,
    /// Each client's faults, and what a key must contain for them to strike.
    pub clients: HashMap<String, (Faults, String)>,
}

impl Switchboard {
    pub fn draw(&self, client: &str, verb: Verb, paths: &[String]) -> Fate {
        let own = self.clients.get(client).filter(|(_, keys)| paths.iter().any(|path| path.contains(keys)));
        let faults = own.map_or(self.everyone, |(own, _)| own.worse(self.everyone));
        faults.draw(verb, &mut rand::rng())
    }
}

impl Faults {
    fn worse(self, other: Self) -> Self {
        let slower = if self.slow >= other.slow { self } else { other };
        let later = if self.late_write >= other.late_write { self } else { other };
        Self {
            slow: slower.slow,
            slow_by: slower.slow_by,
            delay: self.delay.max(other.delay),
            conflict: self.conflict.max(other.conflict),
            error: self.error.max(other.error),
            throttle: self.throttle.max(other.throttle),
            lost_reply: self.lost_reply.max(other.lost_reply),
            late_write: later.late_write,
            late_by: later.late_by,
            outage: self.outage.or(other.outage),
        }
    }

    fn draw(self, verb: Verb, random: &mut impl Rng) -> Fate {
        let mut happens = |share: f64| share > 0.0 && random.random::<f64>() < share;
        let (takes_effect, reply) = match self.outage {
            Some(Outage::Silent) => return Fate::refusal(Reply::Silence),
            Some(Outage::Reset) => return Fate::refusal(Reply::HangUp),
            None if verb.writes() && happens(self.late_write) => {
                let delays = (self.late_by.mul_f64(random.random_range(0.5..=1.0)), Duration::ZERO);
                return Fate { delays, takes_effect: true, reply: Reply::HangUp };
            }
            None if happens(self.throttle) => (false, Reply::SlowDown),
            None if verb == Verb::Create && happens(self.conflict) => (false, Reply::Conflict),
            None if happens(self.error) => (happens(0.5), Reply::Error),
            None if happens(self.lost_reply) => (true, Reply::HangUp),
            None => (true, Reply::Truth),
        };
        let extra = if happens(self.slow) { self.slow_by } else { Duration::ZERO };
        let delays =
            super::Latency::from(self.delay..self.delay + extra).draw(verb.method(), random.random());
        Fate { delays, takes_effect, reply }
    }
}
