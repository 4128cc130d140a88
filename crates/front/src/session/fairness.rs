//! A session shares its thread and its node's memory with other merchants' sessions. However much
//! a client sends at once, the session works in short turns, and its replies stay bounded.

use std::task::Poll;

use sql::scan::{Scanned, Scanner};
use values::{Result, fail};

use super::Session;
use crate::Backend;

/// Statements, of about a microsecond each, that a session handles before others get their turn.
pub const TURN: u32 = 256;
/// Scanning more than this would take milliseconds, so it is done on another thread.
const LONG_TEXT_BYTES: usize = 256 << 10;
const MAX_REPLY_BYTES: usize = 512 << 20;

impl<B: Backend> Session<'_, B> {
    /// Accounts for work that is about to be done, after giving way if the turn is over.
    pub(super) async fn spend(&mut self, work: u32) -> Result<()> {
        if self.replies.0.len() > MAX_REPLY_BYTES {
            fail!(
                LIMIT_EXCEEDED,
                "the replies to one request may hold at most {} MiB",
                MAX_REPLY_BYTES >> 20
            );
        }
        if self.spent >= TURN {
            self.spent = 0;
            give_way().await;
            self.cancel.get().cloned().map_or(Ok(()), Err)?;
        }
        self.spent += work;
        Ok(())
    }

    pub(super) async fn scan(&mut self, text: &str, declared: usize) -> Result<Vec<Result<Scanned>>> {
        let mut scanned = std::mem::take(&mut self.scanned);
        if text.len() < LONG_TEXT_BYTES {
            return self.scanner.scan(text, declared, &mut scanned).map(|()| scanned);
        }
        let text = text.to_owned();
        let scan = move || Scanner::default().scan(&text, declared, &mut scanned).map(|()| scanned);
        Box::pin(self.front.host.offload(scan)).await
    }

    /// Takes back the emptied vector that [`Session::scan`] returned.
    pub(super) fn reuse(&mut self, scanned: Vec<Result<Scanned>>) {
        if scanned.capacity() <= 16 {
            self.scanned = scanned;
        }
    }
}

/// Unlike tokio's `yield_now`, it needs no runtime.
async fn give_way() {
    let mut given = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut given, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
