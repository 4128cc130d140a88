//! Gives stored code what it [needs of the session](sql::asking).
//!
//! The unanswered statements are supplied and [sent again](Session::meet_needs). If the need would have changed what the session
//! has read since, it [goes back](super::rerun) instead. Either way it remembers the need, and meets it unasked from then on.

use std::sync::Arc;

use futures::FutureExt;
use sql::{
    Reached, Statement,
    asking::{Attention, Client, Numbers, Question, Wants, hash},
    scan::{Control, Modes, Query, Scanned},
    steering::Subrequest,
};
use values::Result;

use super::{
    Session,
    pending::{Batch, sets_sequence},
    rerun::MOST_RERUNS,
    transaction::{Way, not_committed},
};
use crate::{Backend, Ending, Outcome, Routed, settings::Settings};

/// Beyond this, a session forgets the template that asked first.
const MOST_TEMPLATES: usize = 64;
/// The longest text that is kept for `current_query()`.
pub const MOST_QUERY_BYTES: usize = 1 << 20;
/// Each statement of a query carries all of its text. These bound the sum: before that has been asked for, and after.
const MOST_CARRIED_BYTES: [usize; 2] = [64 << 10, 16 << 20];

#[derive(Default)]
pub struct Asked {
    for_client: bool,
    /// By their hashes.
    templates: Vec<(u64, Wants)>,
    /// The hash of the last template that was sent without a look-up, and needed one.
    pub must_look_up: Option<u64>,
    /// The databases that have asked for [keys](super::references) since the last commit, and what the latest has listed.
    pub for_keys: Vec<Arc<str>>,
    pub missing_keys: Vec<sql::across::MissingKeys>,
    /// The text that is being run, with the number of its statements.
    pub query: Option<(Arc<str>, usize)>,
    /// What the awaited statement has left to do.
    pub subrequests: Vec<Subrequest>,
}

/// What a pending statement keeps of its session, which has run ahead of it.
#[derive(Clone)]
pub struct Standing {
    settings: Arc<Settings>,
    modes: Modes,
    query: Option<(Arc<str>, usize)>,
}

impl Asked {
    pub fn by(&self, template: &str) -> Wants {
        if self.templates.is_empty() {
            return Wants::empty();
        }
        let hash = hash(template);
        self.templates.iter().filter(|it| it.0 == hash).map(|it| it.1).collect()
    }
}

impl<B: Backend> Session<'_, B> {
    /// Whether a [plain](super::plain) request would lack something.
    pub(super) fn is_much_asked(&self) -> bool {
        !self.asked.templates.is_empty() || self.asked.for_client || !self.asked.for_keys.is_empty()
    }

    pub(super) fn remember_need(&mut self, &Question { wants, template, ref database }: &Question) {
        self.asked.for_client |= wants.contains(Wants::CLIENT);
        if wants.contains(Wants::DEFINERS) {
            self.access.doubt_definers(database);
        }
        if wants == Wants::LOOK_UP {
            self.front.paths.note(database, template, false);
            self.asked.must_look_up = Some(template);
        } else if wants == Wants::KEYS {
            self.asked.for_keys.retain(|it| it != database);
            self.asked.for_keys.push(database.clone());
        } else if !(Wants::OF_STRANGERS | Wants::AUDIT).contains(wants) {
            self.asked.templates.truncate(MOST_TEMPLATES - 1);
            self.asked.templates.insert(0, (template, wants));
        }
    }

    pub(super) fn may_be_asked(&self, reached: Reached) -> Wants {
        let is_own = reached == Reached::ByConnection;
        let mut wants = if is_own { Wants::OF_OWN_DATABASE } else { Wants::OF_STRANGERS };
        wants.set(Wants::KEYS, sql::across::keys_may_cross());
        wants
    }

    /// Says who sends a statement, if it is likely to ask. A plain request does without, since it can always run again.
    pub(super) fn introduce(&mut self, query: &Query, statement: &mut Statement) {
        if self.asked.for_client || query.names.asks_own_process || statement.may_come_to_write() {
            self.supply_client(statement);
        }
    }

    fn supply_client(&mut self, statement: &mut Statement) {
        self.number_transaction();
        let most =
            MOST_CARRIED_BYTES[usize::from(self.asked.by(&statement.template).contains(Wants::SESSION))];
        let whole = self.asked.query.as_ref().filter(|(text, statements)| text.len() * statements <= most);
        // The rest of a query may be about other merchants.
        let text = match statement.naming.reached == Reached::ByConnection && self.sees_schemas() {
            true => whole.map(|it| &it.0),
            false => Some(&statement.template).filter(|it| it.len() <= most),
        };
        statement.sender.client = Some(self.client(text.cloned()));
    }

    pub(super) fn standing(&self) -> Standing {
        Standing {
            settings: self.settings.current.clone(),
            modes: self.block.modes,
            query: self.asked.query.clone(),
        }
    }

    /// Does `work` with the session as it stood at the pending statement of this index.
    fn as_at(&mut self, index: usize, work: impl FnOnce(&mut Self)) {
        let exchange = |session: &mut Self, other: &mut Standing| {
            std::mem::swap(&mut session.settings.current, &mut other.settings);
            std::mem::swap(&mut session.block.modes, &mut other.modes);
            std::mem::swap(&mut session.asked.query, &mut other.query);
        };
        let mut other = self.pending.standing_at(index).clone();
        exchange(self, &mut other);
        work(self);
        exchange(self, &mut other);
    }

    /// Sends a batch again for as long as it is stopped by a question that the session can answer. Such a run has kept nothing.
    pub(super) async fn meet_needs(&mut self, batch: &mut Batch, way: Way, mut outcome: Outcome) -> Outcome {
        let mut tries = 0..MOST_RERUNS;
        // Each database asks for an audit, or for keys, at most once.
        while let Some(question) = outcome
            .question()
            .filter(|it| [Wants::AUDIT, Wants::KEYS].contains(&it.wants) || tries.next().is_some())
        {
            let supplied = match way {
                Way::Steps { .. } => {
                    self.supply(question, &mut batch.statements, outcome.answers.len()).await
                }
                Way::Whole(ending) if question.wants == Wants::AUDIT => {
                    self.supply_audit(&question.database, &mut batch.statements, ending).await
                }
                Way::Whole(_) if Wants::OF_STRANGERS.contains(question.wants) => {
                    self.supply(question, &mut batch.statements, 0).await
                }
                // The rest decide what goes with COMMIT, and whether the transaction can be sent whole at all.
                Way::Whole(_) => Ok(false),
            };
            match supplied {
                Ok(true) => outcome = self.send_batch(batch, outcome.answers, way).await,
                Ok(false) => break,
                Err(error) => outcome.error = Some(not_committed(error)),
            }
        }
        outcome
    }

    /// Tells the audit log of a definition in stored code, before its transaction can commit.
    async fn supply_audit(
        &mut self,
        database: &str,
        statements: &mut [Routed],
        ending: Ending,
    ) -> Result<bool> {
        let mut was_unaudited = false;
        for routed in statements.iter_mut().filter(|it| *it.database == *database) {
            was_unaudited |= std::mem::take(&mut routed.statement.is_unaudited);
        }
        if was_unaudited && ending == Ending::Commit && self.note_stored_definition(database) {
            self.announce_changes(self.block.changes.len() - 1).await?;
        }
        Ok(was_unaudited)
    }

    /// Answers the question that has stopped the pending statements from `first` on. Returns whether they are to be sent again.
    async fn supply(&mut self, question: &Question, statements: &mut [Routed], first: usize) -> Result<bool> {
        // A `setval` may have been made before the question came.
        if sets_sequence(&statements[first..]) {
            return Ok(false);
        }
        self.remember_need(question);
        let Question { wants, template, database } = question;
        let (count, mut is_supplied) = (statements.len(), false);
        for (index, routed) in statements.iter_mut().enumerate().skip(first) {
            let statement = &mut routed.statement;
            if routed.database != *database || !statement.sender.may_be_asked.contains(*wants) {
                continue;
            }
            let is_asker = hash(&statement.template) == *template;
            match *wants {
                Wants::CLIENT if statement.sender.client.is_none() => {
                    self.as_at(index, |session| session.supply_client(statement));
                }
                Wants::DEFINERS => {
                    if !self.access.supply_definers(database, statement, true) {
                        self.look_up_definers(routed).await?;
                    }
                    // The database may be in doubt only since this transaction changed it, and must not ask for ever.
                    if pages::active_format() >= 15 && routed.statement.sender.merchants().is_none() {
                        routed.statement.tell_of_merchants(Arc::default());
                    }
                }
                Wants::KEYS => statement.sender.may_be_asked -= Wants::KEYS,
                Wants::SESSION if is_asker => {
                    statement.sender.may_be_asked -= Wants::SESSION;
                    self.as_at(index, |session| {
                        session.supply_session(statement);
                        session.supply_client(statement);
                    });
                    self.note_draws_told(database);
                }
                // What the session has read since would have gone otherwise with temporary tables.
                Wants::TEMPORARY if is_asker && index + 1 == count && self.pending.is_last_read => {
                    statement.sender.may_be_asked -= Wants::TEMPORARY;
                    if self.sees_schemas() && !statement.read_only {
                        self.hold_temporary().await?;
                        self.show_temporary(database, statement);
                    }
                }
                _ => continue,
            }
            is_supplied = true;
        }
        Ok(is_supplied)
    }

    pub(super) fn client(&self, query: Option<Arc<str>>) -> Arc<Client> {
        let application = self.settings.current.application_name().into();
        let numbers = Numbers { process: self.seat.process, transaction: self.block.number.flatten() };
        Arc::new(Client { numbers, address: self.seat.line.address, application, query })
    }

    /// For a procedure that has gone on to its next transaction.
    pub(super) fn introduce_again(&mut self, statement: &mut Statement) {
        if let Some(client) = &mut statement.sender.client {
            self.number_transaction();
            *client = self.client(client.query.clone());
        }
    }

    fn number_transaction(&mut self) {
        self.block.number.get_or_insert_with(|| self.backend.number_transaction());
    }

    /// Gives a statement what its template has asked for before. Returns whether its answer must be awaited.
    pub(super) async fn supply_asked(&mut self, query: &Query, statement: &mut Statement) -> Result<bool> {
        let mut wants = self.asked.by(&query.template);
        // Migrations are full of these, and it costs them nothing.
        if query.is_block() && self.block.interactive.is_some() {
            wants |= Wants::ATTENTION | Wants::SESSION;
        }
        wants &= statement.sender.may_be_asked;
        statement.sender.may_be_asked -= wants;
        if wants.contains(Wants::SESSION) {
            self.supply_session(statement);
        }
        if wants.contains(Wants::TEMPORARY) && self.sees_schemas() && !statement.read_only {
            self.hold_temporary().boxed().await?;
        }
        if wants.contains(Wants::ATTENTION) {
            statement.sender.attention = Attention::Awaited;
        }
        Ok(wants.contains(Wants::ATTENTION))
    }

    /// See [`Wants::SESSION`].
    pub(super) fn supply_session(&self, statement: &mut Statement) {
        let session = statement.naming.session.get_or_insert_with(|| self.session_names(&self.own).into());
        (session.settings, session.drew) = (self.all_settings(), Some(self.drew.clone()));
    }

    /// Runs the pending statements, and then what the last of them has left to do.
    pub(super) async fn await_stored_code(&mut self) -> Result<()> {
        let ran = self.run_pending_in_passing().await;
        let subrequests = std::mem::take(&mut self.asked.subrequests);
        for Subrequest { text, .. } in ran.map(|()| subrequests)? {
            for scanned in self.scan(&text, 0).await?.0 {
                if let Scanned::Control(Control::Role { tag, changes, says_schema }) = scanned? {
                    says_schema.then(|| self.check_schemas_are_databases()).transpose()?;
                    self.change_roles(tag, &changes).await?;
                }
            }
        }
        Ok(())
    }
}
