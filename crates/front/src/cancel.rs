//! How work learns that nobody wants it any more, and the one deadline that travels with a request.
//!
//! Work sets no timer for its deadline. It only waits for its [`Cancel`] to be set. Where the client is
//! connected, the session's own timer does that (`watch.rs`). Each call to a peer carries the time that is
//! left, and there the periodic check of the links does it.

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use host::{Host, Instant};
use tokio::sync::SetOnce;
use values::{SqlError, SqlState};

/// Set by a cancel request, a timeout or a disconnection, to the error that the client should get.
/// The backend still answers, and reports that error only if the transaction can never commit.
pub type Cancel = Arc<Interrupt>;

#[derive(Default)]
pub struct Interrupt {
    error: SetOnce<SqlError>,
    /// In nanoseconds on this machine's clock, or zero for none. It is known ahead so that it can be
    /// sent along with the work, which must stop by then even if this machine has died.
    deadline: AtomicU64,
    timed_out: AtomicBool,
}

impl Interrupt {
    /// Gives the work so long from now, or with `None` as long as it likes.
    pub fn allow(&self, host: &Host, time: Option<Duration>) {
        let nanoseconds = |time| u64::try_from(host.now().0.saturating_add(time).as_nanos());
        let deadline = time.and_then(|time| nanoseconds(time).ok()).map_or(0, |deadline| deadline.max(1));
        self.deadline.store(deadline, Relaxed);
    }

    pub fn deadline(&self) -> Option<Instant> {
        let nanoseconds = self.deadline.load(Relaxed);
        (nanoseconds > 0).then(|| Instant(Duration::from_nanos(nanoseconds)))
    }

    /// The deadline as another machine can understand it.
    pub fn time_left(&self, host: &Host) -> Option<Duration> {
        self.deadline().map(|deadline| deadline - host.now())
    }

    pub(crate) fn time_out(&self) {
        self.timed_out.fetch_or(self.set(sql::timed_out()).is_ok(), Relaxed);
    }

    /// Whether it was set by a timeout, which unlike a cancel request concerns only the work that was timed.
    pub(crate) fn has_timed_out(&self) -> bool {
        self.timed_out.load(Relaxed)
    }

    /// For work whose answer nobody would hear.
    pub fn abandon(&self) {
        self.set(SqlError::new(SqlState::CANCELED, "canceling statement because its client has gone")).ok();
    }
}

impl Deref for Interrupt {
    type Target = SetOnce<SqlError>;

    fn deref(&self) -> &Self::Target {
        &self.error
    }
}
