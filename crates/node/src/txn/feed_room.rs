//! The memory that windows of the change feed take, from before their rows are fetched until the last has been sent.
//!
//! A database's windows draw on its share of the pool for requests and results. But one transaction's rows may be more than any
//! share, and must come through all the same. So the node also has a *spare* room, for one window of any size.

use std::sync::Arc;

use bytes::Bytes;
use front::{UNCOUNTED_BYTES, Window};
use host::{Host, TICK};
use sql::{Pool, Reservation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use values::{SqlError, SqlState};

/// About 3 s, as for any request.
const TRIES: u32 = (3000 / TICK.as_millis()) as u32;

pub struct FeedRooms {
    pool: Arc<Pool>,
    spare: Arc<Semaphore>,
}

#[derive(Default)]
pub struct Room {
    _share: Option<Reservation>,
    _spare: Option<OwnedSemaphorePermit>,
}

impl FeedRooms {
    pub fn new(pool: &Arc<Pool>) -> Self {
        Self { pool: pool.clone(), spare: Arc::new(Semaphore::new(1)) }
    }

    pub fn take(&self, database: &str, bytes: usize) -> Result<Room, SqlError> {
        if bytes <= UNCOUNTED_BYTES {
            return Ok(Room::default());
        }
        let mut share = self.pool.reservation(database);
        if share.resize(bytes).is_ok() {
            return Ok(Room { _share: Some(share), _spare: None });
        }
        let spare = self.spare.clone().try_acquire_owned().map_err(|_| {
            let message =
                format!("out of memory: no share is left for {} kB of changes to {database}", bytes >> 10);
            SqlError::new(SqlState::OUT_OF_MEMORY, message)
                .with_hint("Nothing is lost. Try again once the database's other consumers have read theirs.")
        })?;
        Ok(Room { _share: None, _spare: Some(spare) })
    }

    /// For rows that have yet to be fetched.
    pub async fn wait_for(&self, host: &Host, database: &str, bytes: usize) -> Result<Room, SqlError> {
        for _ in 0..TRIES {
            if let Ok(room) = self.take(database, bytes) {
                return Ok(room);
            }
            host.sleep(TICK).await;
        }
        self.take(database, bytes)
    }

    /// The fleet's feed is the platform's, and is never refused.
    pub fn insist(&self, database: &str, bytes: usize) -> Room {
        let mut share = self.pool.reservation(database);
        share.insist(bytes);
        Room { _share: Some(share), _spare: None }
    }
}

impl Room {
    /// Keeps it for as long as any of the window's rows are in memory.
    pub fn tie(self, window: &mut Window) {
        struct Tied(Bytes, #[expect(dead_code, reason = "it is only held")] Arc<Room>);
        impl AsRef<[u8]> for Tied {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        window.is_counted = true;
        if window.size_in_bytes() > UNCOUNTED_BYTES {
            let room = Arc::new(self);
            for commit in window.commits.iter_mut().filter(|commit| !commit.rows.is_empty()) {
                commit.rows = Bytes::from_owner(Tied(std::mem::take(&mut commit.rows), room.clone()));
            }
        }
    }
}
