//! The memory that a connection holds between its client and the backend: requests that have not run,
//! replies that have not been read, and whatever its session keeps.
//!
//! All of a tenant's connections draw on one share of a pool. One that finds no room waits a little,
//! which is all that a busy import needs, and is then refused.

use std::{sync::Arc, time::Duration};

use host::{Host, POLL_EVERY};
use sql::{Answer, Pool, Reservation};
use values::{Result, SqlError, SqlState};

use crate::{Interrupt, SEAT_BYTES};

/// So much is not counted, which keeps ordinary transactions away from the pool. More is counted in these units.
pub const UNCOUNTED_BYTES: usize = 64 << 10;
/// The same for a merchant's connection, of which it may open thousands. It has two rooms.
const MERCHANTS_UNIT: usize = SEAT_BYTES / 4;
pub const PATIENCE: Duration = Duration::from_secs(3);

pub struct Room {
    host: Host,
    pool: Arc<Pool>,
    reservation: Reservation,
    pub unit: usize,
    /// It has insisted on more than there was. Asking for the same again must not pass for asking for nothing,
    /// or a session could grow without end, a reply at a time.
    is_overdrawn: bool,
}

impl Room {
    pub fn new(host: &Host, pool: &Arc<Pool>, merchant: Option<&str>, database: &str) -> Self {
        Self {
            host: host.clone(),
            pool: pool.clone(),
            reservation: pool.reservation(merchant.unwrap_or(database)),
            unit: merchant.map_or(UNCOUNTED_BYTES, |_| MERCHANTS_UNIT),
            is_overdrawn: false,
        }
    }

    /// Makes it hold so much, which may be less than it does.
    pub async fn resize(&mut self, bytes: usize, cancel: Option<&Interrupt>) -> Result<()> {
        if self.try_resize(bytes) {
            Ok(())
        } else {
            Box::pin(self.wait_for(self.counted(bytes), cancel)).await
        }
    }

    pub fn try_resize(&mut self, bytes: usize) -> bool {
        let shrinks = self.counted(bytes) < self.reservation.bytes();
        self.is_overdrawn = self.is_overdrawn && !shrinks && !self.reservation.is_within_share();
        !self.is_overdrawn && self.reservation.resize(self.counted(bytes)).is_ok()
    }

    /// For a buffer, which keeps its size when less is put in it.
    pub async fn grow(&mut self, bytes: usize) -> Result<()> {
        self.resize(bytes.max(self.reservation.bytes()), None).await
    }

    /// The same, if that takes no waiting.
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        self.try_resize(bytes.max(self.reservation.bytes()))
    }

    pub fn is_empty(&self) -> bool {
        self.reservation.bytes() == 0
    }

    fn counted(&self, bytes: usize) -> usize {
        bytes & !(self.unit - 1)
    }

    /// For memory that is in use already.
    pub fn insist(&mut self, bytes: usize) {
        if !self.try_resize(bytes) {
            self.reservation.insist(self.counted(bytes));
            self.is_overdrawn = true;
        }
    }

    async fn wait_for(&mut self, bytes: usize, cancel: Option<&Interrupt>) -> Result<()> {
        let deadline = self.host.now() + PATIENCE;
        while self.pool.could_hold(bytes) && self.host.now() < deadline {
            self.host.sleep(POLL_EVERY).await;
            cancel.and_then(|cancel| cancel.get()).cloned().map_or(Ok(()), Err)?;
            if self.try_resize(bytes) {
                return Ok(());
            }
        }
        Err(no_room(&self.pool))
    }
}

/// Counts large answers against their tenant for as long as they are in memory.
pub fn count_answers(answers: &mut [Answer], pool: &Arc<Pool>, tenant: &str) -> Result<()> {
    // In a message or a reply, answers do not share their columns.
    let columns = |answer: &Answer| answer.columns.as_deref().map_or(0, size_of_val);
    let bytes =
        answers.iter().map(|answer| size_of::<Answer>() + answer.size_in_bytes() + columns(answer)).sum();
    if bytes > UNCOUNTED_BYTES {
        let mut reservation = pool.reservation(tenant);
        reservation.resize(bytes).map_err(|_| no_room(pool))?;
        tie_answers(answers, reservation);
    }
    Ok(())
}

/// Answers are used up in order, but a portal may keep any one of them.
pub fn tie_answers(answers: &mut [Answer], reservation: Reservation) {
    let reservation = Arc::new(reservation);
    for (index, answer) in answers.iter_mut().rev().enumerate() {
        if index == 0 || answer.size_in_bytes() > UNCOUNTED_BYTES {
            answer.tie(reservation.clone());
        }
    }
}

/// The error for a tenant that has had its share of the pool for requests and results.
pub fn no_room(pool: &Pool) -> SqlError {
    let megabytes = pool.size_in_bytes() >> 20;
    let message =
        format!("out of memory: no share is left of the node's {megabytes} MiB for requests and results");
    SqlError::new(SqlState::OUT_OF_MEMORY, message)
        .with_hint("Send or fetch less at once, read the replies that are waiting, or close portals and prepared statements.")
}
