//! Putting new answers in place of those that have not been sent.
//!
//! A transaction that arrived whole may have to run a step at a time, and on a busy row its answers are out of date by its
//! COMMIT. But its client has heard nothing yet, and the session has gone only by their [outlines](Answer::outline). So the
//! commit's own run of the statements stands, just as if they had been sent whole, and we write their replies again.
//!
//! A draft is known by its place in the replies, which filling a gap before it would move. So none is made while a gap is open.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use sql::{Answer, Column};
use values::{Level, Notice, SqlError};

use super::{
    Session,
    cursor::{Cursor, Travel},
    pending::{Fetch, Gap, Reply},
    portal::PortalId,
};
use crate::{Backend, Routed, Transaction, Unheard, wire::Severity};

#[derive(Default)]
pub struct Revisions {
    unheard: Unheard,
    /// In the order of the replies.
    drafts: Vec<Draft>,
    /// The statement behind each portal and cursor.
    sources: BTreeMap<PortalId, u64>,
    /// The one that has just failed.
    failed: Option<u64>,
    /// The transaction's first statement, and the session's cursors as they were then.
    first: Option<(Gap, Vec<Cursor>)>,
}

/// Replies that rest on one statement's answer.
pub struct Draft {
    query: u64,
    bytes: Range<usize>,
    saying: Saying,
}

enum Saying {
    /// With the columns as the client knows them, and how long an EXPLAIN ANALYZE took.
    Answer(Reply, Option<Arc<[Column]>>, Option<Duration>),
    /// Those of this level or above. There may have been none at first.
    Notices(Level),
    /// Its cursor, as it was at first.
    Declaration(Box<Cursor>),
    /// The same, for one that its stored code has left open.
    LeftOpen(Box<Cursor>),
    Motion(PortalId, Reply, Travel),
    Error(SqlError),
}

impl<B: Backend> Session<'_, B> {
    fn revisions(&mut self) -> Option<&mut Revisions> {
        self.checkpoint.as_mut()?.revisions.as_deref_mut()
    }

    /// For the pending statements, which are about to run in the interactive transaction.
    pub(super) fn allow_revisions(&mut self, statements: &[Routed]) {
        let (Some(checkpoint), Some(transaction)) = (&mut self.checkpoint, &mut self.block.interactive)
        else {
            return;
        };
        let Revisions { unheard, first, .. } = &mut **checkpoint.revisions.get_or_insert_default();
        if first.is_none() {
            *first = self.pending.first_gap().map(|gap| (gap, self.portals.cursors.clone()));
        }
        for (routed, reply) in statements.iter().zip(self.pending.replies()) {
            if matches!(reply, Reply::Rows { .. } | Reply::Copy(_) | Reply::Cursor { .. })
                && !routed.statement.lists_rows
            {
                unheard.add(routed.statement.seed);
            }
        }
        transaction.allow_revisions(unheard);
    }

    /// As [`Session::answer`], for a statement that has run, or with `None` for the rest of its portal's rows.
    pub(super) fn answer_for_now(
        &mut self,
        query: Option<u64>,
        reply: Reply,
        answer: Answer,
        notices: &[Notice],
    ) {
        let portal = reply.portal();
        let has_just_run = query.is_some();
        let query = self.revisions().and_then(|revisions| {
            query.or_else(|| revisions.sources.get(&portal?).copied()).filter(|&it| revisions.unheard.has(it))
        });
        let start = self.replies.bytes.len();
        self.tell(notices);
        let Some(query) = query.filter(|_| answer.window.is_none()) else {
            return self.answer(reply, answer);
        };
        if has_just_run {
            self.note_draft(query, start, Saying::Notices(self.least_level()));
        }
        let (mut again, start) = (reply.clone(), self.replies.bytes.len());
        if let Reply::Rows { fetch: Some(Fetch { is_untyped, .. }), .. } = &mut again {
            *is_untyped = false;
        }
        let (columns, analyzed) =
            (answer.columns.clone(), self.block.analyzing_since.map(|at| self.front.host.now() - at));
        self.answer(reply, answer);
        let (source, saying) = match (again, self.portals.cursors.last()) {
            (Reply::Cursor { .. }, Some(cursor)) => {
                (Some(cursor.id), Saying::Declaration(cursor.clone().into()))
            }
            (again, _) => (portal, Saying::Answer(again, columns, analyzed)),
        };
        self.note_draft(query, start, saying);
        self.revisions().into_iter().for_each(|it| it.sources.extend(source.map(|source| (source, query))));
    }

    pub(super) fn may_be_revised(&mut self, portal: PortalId) -> bool {
        self.revisions().is_some_and(|revisions| revisions.sources.contains_key(&portal))
    }

    /// Whether [`Session::take_back_drafts`] may yet be needed.
    pub(super) fn may_take_back_drafts(&mut self) -> bool {
        self.revisions().is_some()
    }

    /// For a commit whose outcome is unknown. Nobody knows the answers of its run either, so the transaction is left with one
    /// gap, at its first statement, and gets the error there like any other that arrived whole.
    pub(super) fn take_back_drafts(&mut self) {
        let revisions = self.revisions().filter(|revisions| !revisions.drafts.is_empty());
        if let Some((gap, cursors)) = revisions.and_then(|revisions| std::mem::take(revisions).first) {
            self.portals.cursors = cursors;
            self.pending.reopen(gap);
        }
    }

    pub(super) fn note_left_open(&mut self, query: u64, cursor: &Cursor) {
        if let Some(revisions) = self.revisions().filter(|revisions| revisions.unheard.has(query)) {
            revisions.sources.insert(cursor.id, query);
            self.note_draft(query, self.replies.bytes.len(), Saying::LeftOpen(cursor.clone().into()));
        }
    }

    /// For a FETCH or MOVE whose replies began at `start`.
    pub(super) fn note_motion(&mut self, cursor: PortalId, start: usize, reply: Reply, travel: Travel) {
        if let Some(&query) = self.revisions().and_then(|revisions| revisions.sources.get(&cursor)) {
            self.note_draft(query, start, Saying::Motion(cursor, reply, travel));
        }
    }

    /// The session is about to go by this cursor's rows.
    pub(super) fn rely_on_cursor(&mut self, cursor: PortalId) {
        self.revise();
        self.revisions().and_then(|revisions| revisions.unheard.remove(revisions.sources.remove(&cursor)?));
    }

    pub(super) fn note_failure(&mut self, query: u64) {
        self.revisions().into_iter().for_each(|revisions| revisions.failed = Some(query));
    }

    pub(super) fn report_for_now(&mut self, error: &SqlError) {
        let start = self.replies.bytes.len();
        self.replies.error(Severity::Error, error);
        if let Some(query) = self.revisions().and_then(|revisions| revisions.failed.take()) {
            self.note_draft(query, start, Saying::Error(error.clone()));
        }
    }

    fn note_draft(&mut self, query: u64, start: usize, saying: Saying) {
        assert!(self.pending.is_empty(), "a draft follows a gap");
        let bytes = start..self.replies.bytes.len();
        if let Some(revisions) = self.revisions() {
            revisions.drafts.push(Draft { query, bytes, saying });
        }
    }

    /// Before it hears what any later statement has drawn.
    pub(super) fn revise_draws(&mut self) {
        if let Some(revisions) = self.checkpoint.as_ref().and_then(|it| it.revisions.as_ref()) {
            revisions.unheard.correct(&mut self.drew);
        }
    }

    /// The replies are about to leave.
    pub(super) fn end_revisions(&mut self) {
        self.revise();
        self.revisions().into_iter().for_each(|revisions| revisions.unheard.clear());
    }

    /// Writes the replies again whose answers have been revised.
    pub(super) fn revise(&mut self) {
        let Some(revisions) = self.revisions() else { return };
        let mut answers = revisions.unheard.take_revised();
        if answers.is_empty() {
            return;
        }
        let (mut drafts, old) = (std::mem::take(&mut revisions.drafts), self.replies.split_off(0));
        let kept = (std::mem::take(&mut self.drew), self.block.analyzing_since);
        let (mut copied, mut cursors) = (0, BTreeMap::new());
        for Draft { query, bytes, saying } in &mut drafts {
            self.replies.extend_from(&old, copied..bytes.start);
            let start = self.replies.bytes.len();
            if let Some(answer) = answers.get_mut(query) {
                self.say_again(saying, answer, &mut cursors);
            }
            let may_be_empty = matches!(saying, Saying::Notices(_)) && answers.contains_key(query);
            if self.replies.bytes.len() == start && !may_be_empty {
                self.replies.extend_from(&old, bytes.clone());
            }
            (copied, *bytes) = (bytes.end, start..self.replies.bytes.len());
        }
        self.pending.move_gaps(copied, self.replies.bytes.len());
        // Rows that are flowing out come after the last byte.
        self.replies.extend_from(&old, copied..usize::MAX);
        (self.drew, self.block.analyzing_since) = kept;
        for revised in cursors.into_values() {
            self.portals
                .cursors
                .iter_mut()
                .filter(|it| it.id == revised.id)
                .for_each(|it| it.take_rows_of(&revised));
        }
        self.revisions().expect("it has just been found").drafts = drafts;
    }

    /// If it writes no reply, the old one stays, unless that is a notice.
    fn say_again(&mut self, saying: &Saying, answer: &mut Answer, cursors: &mut BTreeMap<PortalId, Cursor>) {
        match (saying, answer.effects().failure.as_deref().cloned()) {
            (Saying::Answer(reply, columns, analyzed), None) => {
                answer.columns.clone_from(columns);
                // The session has had the rest of them, which the outline keeps the same.
                answer.effects = None;
                self.block.analyzing_since =
                    analyzed.map(|took| host::Instant(self.front.host.now().0 - took));
                self.answer(reply.clone(), answer.clone());
                if let Reply::Rows { fetch: Some(Fetch { limit, .. }), .. } = reply {
                    answer.split_off_rows(limit.unwrap_or(usize::MAX));
                }
            }
            (Saying::Notices(least), None) => {
                self.tell_from(*least, &answer.effects().notices);
            }
            (Saying::Declaration(first), None) => {
                answer.columns.clone_from(&first.at_hand.columns);
                cursors.insert(first.id, Cursor::new(first.id, first.declaration.clone(), answer.clone()));
            }
            (Saying::LeftOpen(first), None) => {
                if let Some(left) =
                    answer.effects().cursors.iter().find(|it| it.name == first.declaration.name)
                {
                    let mut rows = left.rows.clone();
                    rows.columns.clone_from(&first.at_hand.columns);
                    let mut cursor = Cursor::new(first.id, first.declaration.clone(), rows);
                    cursor.position = left.position;
                    cursors.insert(first.id, cursor);
                }
            }
            (Saying::Motion(id, reply @ Reply::Rows { formats, .. }, travel), None) => {
                let Some(cursor) = cursors.get_mut(id) else { return };
                match cursor.move_again(*travel, formats) {
                    Ok(answer) => self.answer(reply.clone(), answer),
                    // Only a bug leads here. The transaction may have committed, which a lost connection allows for.
                    Err(error) => {
                        let error = SqlError { state: values::SqlState::OUTCOME_UNKNOWN, ..error };
                        self.replies.error(Severity::Fatal, &error);
                        self.closed = Some(error.into());
                    }
                }
            }
            (Saying::Error(old), Some(mut error)) => {
                if let Some(position) = old.details.as_ref().and_then(|details| details.position) {
                    error.details.get_or_insert_default().position = Some(position);
                }
                self.replies.error(Severity::Error, if error.state == old.state { &error } else { old });
            }
            _ => {}
        }
    }
}
