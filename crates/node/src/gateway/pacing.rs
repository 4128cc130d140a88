//! Spreads the wait evenly over the platform's transactions, after every node has restarted.
//!
//! The platform serves all its databases from one pool of connections. While the bucket is the limit, a connection
//! that gets a prompt answer soon asks for a database that is still closed, so the whole pool ends up in the queue of
//! takeovers. That opens none of them sooner. It only makes the queue so long that its members are refused, and a
//! refused transaction goes to the back of its client's own queue, which doubles its database's outage.
//!
//! So while transactions are waiting long, prompt answers are held back a little. As many are answered each second as
//! before, since the bucket stays busy, but none waits much longer than the rest.

use std::time::Duration;

use bucket::Bucket;
use front::Cancel;
use host::{Host, Instant, TICK};
use parking_lot::Mutex;
use protocol::Roster;

use crate::times::{LONGEST_OUTAGE, SETTLES_IN};

/// Nothing is held back until the mean wait passes this, and then for [`GAIN`] times the excess.
const USUAL_WAIT: Duration = Duration::from_millis(150);
const GAIN: u32 = 6;
/// No answer is held back once its transaction is this old.
const LONGEST: Duration = Duration::from_secs(2);

/// What a restart of every node has left behind.
#[derive(Clone, Copy, PartialEq)]
pub enum Aftermath {
    /// Nodes are still joining, or databases queueing to be opened. No refusal then spares a healthy one.
    Opening,
    /// Clients may still be working off their own queues.
    CatchingUp,
    None,
}

pub struct Pacing {
    host: Host,
    joined_at: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_mass_restart: bool,
    applies_until: Instant,
    /// The transactions that have no answer yet, and the sum of the times at which they began.
    working: u32,
    began: Duration,
    /// Those whose answers we are holding back.
    held: u32,
}

impl State {
    /// How old a transaction must be to be answered. Those that are held count as not waiting at all, so a few
    /// databases that are stuck cannot slow the rest for long.
    fn least_age(&self, now: Instant) -> Duration {
        let waited = (now.0 * self.working).saturating_sub(self.began) / (self.working + self.held).max(1);
        (waited.saturating_sub(USUAL_WAIT) * GAIN).min(LONGEST)
    }
}

/// Counts one transaction until it is dropped.
struct Counted<'a> {
    pacing: &'a Pacing,
    /// When it began, or `None` once it has its answer.
    working_since: Option<Instant>,
}

impl<'a> Counted<'a> {
    fn new(pacing: &'a Pacing, working_since: Option<Instant>) -> Self {
        let mut state = pacing.state.lock();
        match working_since {
            Some(since) => (state.working, state.began) = (state.working + 1, state.began + since.0),
            None => state.held += 1,
        }
        Self { pacing, working_since }
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let mut state = self.pacing.state.lock();
        match self.working_since {
            Some(since) => (state.working, state.began) = (state.working - 1, state.began - since.0),
            None => state.held -= 1,
        }
    }
}

impl Pacing {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), joined_at: host.now(), state: Mutex::default() }
    }

    /// To be called at each tick.
    pub fn review(&self, roster: &Roster, bucket: &Bucket, now: Instant) {
        let (age, is_queueing, mut state) =
            (now - self.joined_at, bucket.are_takeovers_queueing(), self.state.lock());
        state.is_mass_restart |= age < SETTLES_IN && roster.is_restarting();
        if state.is_mass_restart && is_queueing {
            // The queue has gaps while nodes are joining.
            state.applies_until = now + SETTLES_IN;
        }
    }

    pub fn may_apply(&self) -> bool {
        self.host.now() - self.joined_at < 2 * LONGEST_OUTAGE && self.state.lock().is_mass_restart
    }

    pub fn aftermath(&self) -> Aftermath {
        let (may_apply, now, state) = (self.may_apply(), self.host.now(), self.state.lock());
        if may_apply && now < state.applies_until.max(self.joined_at + SETTLES_IN) {
            Aftermath::Opening
        } else if state.is_mass_restart && now - self.joined_at < 4 * LONGEST_OUTAGE {
            Aftermath::CatchingUp
        } else {
            Aftermath::None
        }
    }

    /// Runs a transaction of the platform's. A refusal is never held back.
    pub async fn pace<T, E>(
        &self,
        work: impl Future<Output = Result<T, E>>,
        cancel: &Cancel,
    ) -> Result<T, E> {
        let began = self.host.now();
        let working = Counted::new(self, Some(began));
        let answer = work.await?;
        drop(working);
        let _held = Counted::new(self, None);
        loop {
            let left = {
                let (now, state) = (self.host.now(), self.state.lock());
                (began + state.least_age(now)).min(state.applies_until) - now
            };
            if left.is_zero() || self.host.timeout(left.min(TICK), cancel.wait()).await.is_some() {
                return Ok(answer);
            }
        }
    }
}
