//! The moment that a standby's clients read.
//!
//! Its databases are applied one by one, so their present may hold half of a payment. All of them hold the moment that the
//! [mark](super::windows) names, so each transaction reads as of that. It looks for the mark once it has begun, which costs a round
//! trip as any read does, and gives two things that no cached moment would:
//!
//! - Time never goes back, whichever nodes a client asks.
//! - A promoted cluster takes writes only after its final mark is stored. So a node that has yet to hear of the promotion, or
//!   has slept through it, finds that mark, and gives no answer that lacks those writes.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use bucket::{Bucket, Class};
use host::Host;
use parking_lot::Mutex;
use protocol::{Clock, Retention, Timestamp};
use tokio::sync::OnceCell;

use super::windows::{Mark, Windows};
use crate::admin::backup::{BackupError, Target};

pub struct Applied {
    target: Target,
    clock: Arc<Clock>,
    retention: Arc<Retention>,
    /// `None` if it had been promoted when we first asked.
    windows: OnceCell<Option<Windows>>,
    looks_begun: AtomicU64,
    /// The number of the last look that has ended. The lock is held during the next, so that a crowd shares one.
    last_look: tokio::sync::Mutex<u64>,
    known: Mutex<Option<Mark>>,
}

impl Applied {
    pub fn new(host: &Host, bucket: &Bucket, clock: &Arc<Clock>, retention: &Arc<Retention>) -> Self {
        // Until we know better. What the clients read must not expire, however long nothing is shipped.
        retention.hold_at(Some(Timestamp::default()));
        Self {
            target: Target::new(host, &bucket.for_class(Class::Read)),
            clock: clock.clone(),
            retention: retention.clone(),
            windows: OnceCell::new(),
            looks_begun: AtomicU64::new(0),
            last_look: Default::default(),
            known: Mutex::default(),
        }
    }

    /// What we last saw, however long ago.
    pub fn known(&self) -> Timestamp {
        self.known.lock().map(|mark| mark.through).unwrap_or_default()
    }

    /// As it was at some time during this call. `None` once the cluster may take writes of its own.
    pub async fn newest(&self) -> Result<Option<Timestamp>, BackupError> {
        let Some(windows) = self.windows.get_or_try_init(|| self.target.windows()).await? else {
            return Ok(None);
        };
        let too_early = self.looks_begun.load(SeqCst);
        let mut last = self.last_look.lock().await;
        if *last <= too_early {
            let (number, known) = (self.looks_begun.fetch_add(1, SeqCst) + 1, *self.known.lock());
            let mark = windows.mark(known).await?;
            self.clock.observe(mark.through);
            self.retention.hold_at(Some(mark.through));
            (*last, *self.known.lock()) = (number, Some(mark));
        }
        Ok(self.known.lock().filter(|mark| !mark.is_final).map(|mark| mark.through))
    }

    /// For a node that has heard of the promotion.
    pub async fn end(&self) {
        let mut last = self.last_look.lock().await;
        let mark = Mark { number: u64::MAX, through: self.known(), is_final: true };
        (*last, *self.known.lock()) = (u64::MAX, Some(mark));
        self.retention.hold_at(None);
    }
}
