//! Which databases a transaction will name, for one that only reads and is about to run again.
//!
//! Each database that it comes to moves it to a newer snapshot, where a busy row that it has [brought](super::bringing) has
//! changed. With one snapshot of them all it need not move.

use std::{collections::BTreeSet, sync::Arc};

use sql::scan::{Control, Scanned};

use super::{Session, lookahead::ends_block, transaction::Status};
use crate::{Backend, Transaction, wire::Frame};

struct Named {
    databases: BTreeSet<Arc<str>>,
    is_in_block: bool,
    has_ended: bool,
}

impl Named {
    fn add(&mut self, statement: &Scanned) {
        match statement {
            _ if self.has_ended => {}
            Scanned::Query(query) => {
                self.databases.extend(query.names.qualifier.clone());
                self.databases.extend(query.names.other.as_deref().map(Arc::from));
            }
            Scanned::Control(Control::Begin { .. }) => self.is_in_block = true,
            _ => self.has_ended = ends_block(statement),
        }
    }
}

impl<B: Backend> Session<'_, B> {
    /// The session has just gone back to the transaction's first message in `input`.
    pub(super) async fn expect_named_databases(&mut self, input: &[u8]) {
        let is_in_block = !matches!(self.block.status, Status::Idle);
        let mut named = Named { databases: BTreeSet::new(), is_in_block, has_ended: false };
        let (mut next, mut done) = (self.position.next, self.position.done);
        while let Some(frame) = Frame::first(&input[next..]).filter(|_| !named.has_ended) {
            next += frame.size();
            let text = match frame.tag {
                b'Q' => frame.body.query().ok(),
                b'P' => frame.body.parse().ok().map(|(_, text, _)| text),
                _ => None,
            };
            if let Some(text) = text {
                // It meets the same error when it comes to that text.
                let Ok((scanned, _)) = self.scan(text, 0).await else { break };
                scanned.iter().skip(std::mem::take(&mut done)).flatten().for_each(|it| named.add(it));
            } else if let Some(bind) = (frame.tag == b'B').then(|| frame.body.bind().ok()).flatten()
                && let Ok(prepared) = self.statements.get(bind.statement)
                && !bind.statement.is_empty()
            {
                prepared.statement.iter().for_each(|it| named.add(it));
            }
            named.has_ended |= matches!(frame.tag, b'Q' | b'S') && !named.is_in_block;
        }
        let may_read = |name: &Arc<str>| !name.starts_with("pg_") && self.access.check_reading(name).is_ok();
        let databases = Vec::from_iter(named.databases.into_iter().filter(may_read));
        self.block.interactive.get_or_insert_with(|| self.backend.begin()).expect_to_read(&databases);
    }
}
