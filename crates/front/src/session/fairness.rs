//! A session shares its thread and its node's memory with other merchants' sessions. However much
//! a client sends at once, the session works in short turns, and its replies stay bounded.

use std::{cell::RefCell, collections::BTreeSet, sync::Arc, task::Poll, time::Duration};

use sql::{
    Limits, Statement,
    scan::{Scanned, Scanner},
};
use values::{Result, fail};

use super::Session;
use crate::{Backend, Routed, Terms, link::Link};

/// Statements, of about a microsecond each, that a session handles before others get their turn.
pub const TURN: u32 = 256;
/// Scanning more than this would take milliseconds, so it is done on another thread.
const LONG_TEXT_BYTES: usize = 256 << 10;
/// The same for parsing, which is far slower.
const LONG_TO_PARSE_BYTES: usize = 4 << 10;
const BYTES_PARSED_PER_WORK: u32 = 4;
const MAX_REPLY_BYTES: usize = 512 << 20;
/// A client may send its last request and close its end at once. Brief work is still done for it.
const AFTER_HANG_UP: Duration = Duration::from_millis(50);

thread_local! {
    /// A session's own buffers would have left the processor's cache since its last request.
    static SCANNER: RefCell<Scanner> = RefCell::default();
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn terms(&self, _database: &str) -> Terms {
        Terms { tenant: self.access.tenant(), limits: Limits::default() }
    }

    pub(super) fn routed(&self, database: Arc<str>, statement: Statement) -> Routed {
        Routed { terms: self.terms(&database), database, statement }
    }

    /// As [`Session::feed`], and cancels what is running if the client goes away meanwhile.
    pub(super) async fn feed_while_connected(&mut self, link: &mut Link<'_>) -> usize {
        let ((input, hang_up), host) = (link.due_and_hang_up(), &self.front.host);
        let line = self.seat.line.clone();
        let abandon = async {
            hang_up.await;
            // The session gets a new cancel after each error, and the input may hold more work.
            loop {
                host.sleep(AFTER_HANG_UP).await;
                line.cancel.lock().abandon();
            }
        };
        tokio::select! {
            biased;
            used = self.feed(input) => used,
            never = abandon => never,
        }
    }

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
            return SCANNER
                .with_borrow_mut(|scanner| scanner.scan(text, declared, &mut scanned))
                .map(|()| scanned);
        }
        let text = text.to_owned();
        let scan = move || Scanner::default().scan(&text, declared, &mut scanned).map(|()| scanned);
        Box::pin(self.front.host.offload(scan)).await
    }

    /// Parses statements here, which otherwise only their owners do.
    pub(super) async fn check_syntax(&mut self, statements: &[Result<Scanned>]) -> Result<()> {
        let template = |statement: &Result<Scanned>| match statement {
            Ok(Scanned::Query(query)) => Some(query.template.clone()),
            _ => None,
        };
        let templates: BTreeSet<_> = statements.iter().filter_map(template).collect();
        let bytes: usize = templates.iter().map(|template| template.len()).sum();
        let check = move || templates.into_iter().try_for_each(sql::check_syntax);
        if bytes < LONG_TO_PARSE_BYTES {
            self.spend(bytes as u32 / BYTES_PARSED_PER_WORK).await?;
            return check();
        }
        self.front.host.offload(check).await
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
