//! Reading a shared database from this node's copy of it, in the place of the [look-ups and parts](super::bringing) that
//! its owner would run.
//!
//! Nothing vouches for a copy here. So the rest names the version that it went by, and its own owner refuses it unless that
//! is the present one. Whatever has no rest to do that for it, such as an error, is asked of the shared database's owner after all.

use std::sync::Arc;

use sql::{
    Answer, Command, Description, IfWrites, Run, RunOptions,
    across::CopyRead,
    locks::{Listing, Locking},
};
use values::{Result, SqlState};

use super::{Session, local::Act, pending::Reply};
use crate::{Backend, CopiedStep, Routed, SharedCopy, Transaction, count_answers};

/// After so many conflicts a transaction does without copies, so that no stream of changes can starve it.
const MOST_CONFLICTS: u32 = 2;

/// What a transaction must remember of them.
#[derive(Clone, Default)]
pub struct Copied {
    /// Its [`Transaction`] has yet to hear of these.
    steps: Vec<CopiedStep>,
    /// The databases that it may have written. No copy shows those writes.
    written: Vec<Arc<str>>,
}

impl Copied {
    pub fn note_write(&mut self, database: &Arc<str>) {
        if self.written.last() != Some(database) {
            self.written.push(database.clone());
        }
    }

    pub fn has_written(&self, database: &Arc<str>) -> bool {
        self.written.contains(database)
    }

    pub fn has_read(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Its write would recall the copy that it stands on, so it cannot be sent whole.
    pub fn writes_what_it_read(&self) -> bool {
        self.steps.iter().any(|(read, _)| self.written.contains(&read.database))
    }

    pub fn hand_to(&mut self, transaction: &mut impl Transaction) {
        transaction.note_copied(std::mem::take(&mut self.steps));
    }
}

/// What one statement has read from copies.
#[derive(Default)]
pub struct Copies {
    used: Vec<(Arc<str>, SharedCopy)>,
    steps: Vec<CopiedStep>,
}

impl Copies {
    pub fn of(&self, database: &str) -> Option<&SharedCopy> {
        self.used.iter().find(|it| *it.0 == *database).map(|it| &it.1)
    }

    pub fn give_up(&mut self, database: &str) {
        self.used.retain(|it| *it.0 != *database);
        self.steps.retain(|it| *it.0.database != *database);
    }
}

/// `None` if the database's owner should be asked, who may have more to say.
fn unless_stopped<T>(done: Result<T>) -> Result<Option<T>> {
    match done {
        Err(error) if error.state == SqlState::CANCELED => Err(error),
        done => Ok(done.ok()),
    }
}

impl<B: Backend> Session<'_, B> {
    async fn copy_of(&mut self, database: &Arc<str>) -> Option<SharedCopy> {
        if !self.front.paths.is_shared(database)
            || self.as_of().is_some()
            || self.backend.is_standby()
            || self.conflicts() > MOST_CONFLICTS
            || self.block.copied.written.contains(database)
        {
            return None;
        }
        match &self.block.interactive {
            Some(transaction) => transaction.copy_of(database),
            None => {
                let (began, copy) =
                    (self.front.host.now(), self.backend.copy_of(database, &self.cancel).await);
                if self.front.host.now() - began > host::POLL_EVERY {
                    self.waited = true;
                    self.begin_turn();
                }
                copy
            }
        }
    }

    pub(super) async fn look_up_in_copy(
        &mut self,
        Routed { database, statement, .. }: &Routed,
        copies: &mut Copies,
    ) -> Result<Option<Description>> {
        let earlier = copies.of(database).cloned();
        let Some(copy) = (if earlier.is_some() { earlier } else { self.copy_of(database).await }) else {
            return Ok(None);
        };
        let act: Act<_> = |engine, image, statement, options| engine.describe(image, statement, options);
        let described =
            self.locally(Some(database.clone()), copy.image.clone(), statement.clone(), act).await;
        let described = unless_stopped(described.flatten())?;
        copies.give_up(database);
        copies.used.extend(described.is_some().then(|| (database.clone(), copy)));
        Ok(described)
    }

    /// The answer of a query, if it does nothing but give rows.
    pub(super) async fn run_on_copy(
        &mut self,
        mut part: Routed,
        copies: &mut Copies,
    ) -> Result<Option<Answer>> {
        let Some(copy) = copies.of(&part.database) else { return Ok(None) };
        (part.statement.read_only, part.statement.if_writes) = (true, IfWrites::Refuse);
        part.statement.timeout = self.timeout(crate::limits::Limit::StatementTimeout, &part.database);
        let act: Act<_> = |engine, image, statement, options| {
            let locking = Locking { listing: Listing::Explicit, ..Locking::default() };
            let options = RunOptions { last: false, locking, cancel: options.cancel.clone(), ..*options };
            engine.run(image, &[statement], &options)
        };
        let ran =
            self.locally(Some(part.database.clone()), copy.image.clone(), part.statement.clone(), act).await;
        let Some(Run { mut answers, result: Ok(after), .. }) = unless_stopped(ran)? else { return Ok(None) };
        let answer = answers.swap_remove(0);
        if after.note().is_some()
            || answer.effects.is_some()
            || answer.has_locks_or_searches()
            || answer.has_read_sequence()
        {
            return Ok(None);
        }
        self.used.of(&part.database).count_rows(&answer);
        copies.steps.push((part, answer.digest()));
        Ok(Some(answer))
    }

    /// For a query whose tables the search path has all found in a copy. A look-up of an earlier entry vouches for its answer, which
    /// cannot leave before that has its own. Returns whether it is answered.
    pub(super) async fn answer_from_copy(
        &mut self,
        query: Routed,
        reply: &Reply,
        checks: &[(Routed, bool)],
        copies: &mut Copies,
    ) -> Result<bool> {
        let checks = checks.iter().map(|it| it.0.clone());
        let (copied, mut others): (Vec<_>, Vec<_>) = checks.partition(|it| copies.of(&it.database).is_some());
        let (database, Some(voucher)) = (query.database.clone(), others.first_mut()) else {
            return Ok(false);
        };
        let Some(answer) = self.run_on_copy(query, copies).await? else { return Ok(false) };
        let mut answers = [answer];
        answers[0].may_be_outdated = true;
        count_answers(&mut answers, &self.front.transit, &self.tenant())?;
        voucher.statement.set_copies_read(self.go_by_copies(std::mem::take(copies), &copied));
        others.into_iter().try_for_each(|check| self.defer(check, Reply::Silent))?;
        let [mut answer] = answers;
        self.show_origins(&database, &mut answer);
        self.answer(reply.clone(), answer);
        self.count_replies();
        Ok(true)
    }

    /// For a rest that is about to be pending. Returns what it must say that it went by.
    pub(super) fn go_by_copies(&mut self, copies: Copies, look_ups: &[Routed]) -> Vec<CopyRead> {
        let found = look_ups.iter().map(|it| (it.clone(), Answer::counted(Command::Select, 0).digest()));
        self.block.copied.steps.extend(found.chain(copies.steps));
        copies.used.into_iter().map(|(database, copy)| CopyRead { database, stamp: copy.stamp }).collect()
    }
}
