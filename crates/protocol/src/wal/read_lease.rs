//! The read lease, which lets a read that asks for it skip its confirmation. Nothing else trusts a clock.
//!
//! A position that is stored was sent before the log was sealed. If every successor waits a while after the
//! seal, then the writer knows that no successor has served until that long after it sent the position. This
//! holds only if the two clocks run at about the same rate. If the writer's stops, a leased read can be stale.
//!
//! Most clusters never ask for a leased read, and their takeovers should not wait. So only a position that
//! is *marked* gives a lease, a log marks its positions only once it has been asked, and a successor waits only
//! if it finds a mark. Truncation points carry the mark on. `models/read_lease.py` checks these rules.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use host::Host;

/// Part of the stored format, since successors must know it.
const TERM: Duration = Duration::from_secs(1);
/// A successor waits this much longer, in case its clock runs faster than the writer's.
const MARGIN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct ReadLease {
    is_wanted: AtomicBool,
    /// In nanoseconds of [`Host::uptime`].
    ends_at: AtomicU64,
}

pub(super) enum Validity {
    Expired,
    /// It holds, and another position should be sent so that it goes on holding.
    Expiring,
    Fresh,
}

impl ReadLease {
    /// Whether to mark what is written from now on. Once true, it stays so.
    pub fn is_wanted(&self) -> bool {
        self.is_wanted.load(SeqCst)
    }

    /// A marked position, first sent at this uptime, has been stored.
    pub fn extend(&self, sent_at: Duration) {
        self.ends_at.fetch_max((sent_at + TERM).as_nanos() as u64, SeqCst);
    }

    pub fn check(&self, host: &Host) -> Validity {
        match Duration::from_nanos(self.ends_at.load(SeqCst)).saturating_sub(host.uptime()) {
            Duration::ZERO => {
                self.is_wanted.store(true, SeqCst);
                Validity::Expired
            }
            left if left < TERM / 2 => Validity::Expiring,
            _ => Validity::Fresh,
        }
    }
}

/// For whoever has just sealed a log with a mark. It counts in steps, so that one jump of our own clock costs
/// at most half the margin.
pub(crate) async fn wait_out(host: &Host) {
    let (step, mut waited) = (MARGIN / 2, Duration::ZERO);
    while waited < TERM + MARGIN {
        let began = host.uptime();
        host.sleep(step).await;
        waited += (host.uptime() - began).min(step);
    }
}
