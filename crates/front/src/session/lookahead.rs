//! Whether the end of a transaction block has arrived with its statements.
//!
//! A transaction that arrived whole must not be able to deadlock, so its steps do not lock the rows that they change. One
//! that will wait for its client must lock them, even in its first request.

use std::collections::BTreeMap;

use sql::scan::{Control, Scanned, may_end_block};

use super::{Session, transaction::Status};
use crate::{Backend, wire::Frame};

pub fn ends_block(statement: &Scanned) -> bool {
    matches!(statement, Scanned::Control(Control::Commit { .. } | Control::Rollback { .. }))
}

impl<B: Backend> Session<'_, B> {
    /// Where the last message of `input` ends that would end a block, or 0 if there is none from `start` on.
    pub(super) fn find_last_end(&self, input: &[u8], start: usize) -> usize {
        let mut end = start;
        let frames = Vec::from_iter(std::iter::from_fn(|| {
            let frame = Frame::first(&input[end..])?;
            end += frame.size();
            Some((frame, end))
        }));
        // From there on, a name no longer means the statement that the session has.
        let parses = frames.iter().rev().filter(|(frame, _)| frame.tag == b'P');
        let first_parsed =
            BTreeMap::from_iter(parses.filter_map(|(frame, end)| Some((frame.body.parse().ok()?.0, *end))));
        let mut executed_at = 0;
        for (frame, end) in frames.into_iter().rev() {
            if matches!(frame.tag, b'E' | b'Q') {
                executed_at = end;
            }
            let is_end = match frame.tag {
                b'Q' => frame.body.query().is_ok_and(may_end_block),
                b'P' => frame.body.parse().is_ok_and(|(_, text, _)| may_end_block(text)),
                b'B' => frame.body.bind().is_ok_and(|bind| {
                    first_parsed.get(bind.statement).is_none_or(|&at| at > end)
                        && self
                            .statements
                            .get(bind.statement)
                            .is_ok_and(|it| it.statement.as_ref().is_some_and(ends_block))
                }),
                _ => false,
            };
            if is_end {
                return executed_at;
            }
        }
        0
    }

    pub(super) fn may_have_arrived_whole(&self) -> bool {
        let is_in_block = self.opens_block || !matches!(self.block.status, Status::Idle);
        self.checkpoint.is_some() && (self.end_has_arrived || !is_in_block)
    }
}
