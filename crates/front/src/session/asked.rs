//! Gives stored code what it [needs of the session](sql::asking).

use std::sync::Arc;

use futures::FutureExt;
use sql::{
    Reached, Statement,
    asking::{Attention, Client, Numbers, Question, Wants},
    scan::{Control, Query, Scanned},
    steering::Errand,
};
use values::{Result, SqlError};

use super::Session;
use crate::Backend;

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
    /// The text that is being run, with the number of its statements.
    pub query: Option<(Arc<str>, usize)>,
    /// What the awaited statement has left to do.
    pub errands: Vec<Errand>,
}

impl Asked {
    pub fn by(&self, query: &Query) -> Wants {
        if self.templates.is_empty() {
            return Wants::empty();
        }
        let hash = Question::hash(&query.template);
        self.templates.iter().filter(|it| it.0 == hash).map(|it| it.1).collect()
    }
}

impl<B: Backend> Session<'_, B> {
    /// Whether a [plain](super::plain) request would lack something.
    pub(super) fn is_much_asked(&self) -> bool {
        !self.asked.templates.is_empty() || self.asked.for_client
    }

    pub(super) fn note_question(&mut self, error: &SqlError) {
        let Some(Question { wants, template, database }) = Question::in_error(error) else { return };
        self.asked.for_client |= wants.contains(Wants::CLIENT);
        if wants.contains(Wants::LENDERS) {
            self.access.doubt_lenders(&database);
        }
        if !Wants::OF_STRANGERS.contains(wants) {
            self.asked.templates.truncate(MOST_TEMPLATES - 1);
            self.asked.templates.insert(0, (template, wants));
        }
    }

    pub(super) fn may_be_asked(&self, reached: Reached) -> Wants {
        let is_own = reached == Reached::ByConnection;
        if is_own { Wants::all() } else { Wants::OF_STRANGERS }
    }

    /// Says who sends a statement, if it is likely to ask. A plain request does without, since it can always run again.
    pub(super) fn introduce(&mut self, query: &Query, statement: &mut Statement) {
        if self.asked.for_client || query.names.asks_own_process || statement.may_come_to_write() {
            self.number_transaction();
            let most = MOST_CARRIED_BYTES[usize::from(self.asked.by(query).contains(Wants::SESSION))];
            let whole =
                self.asked.query.as_ref().filter(|(text, statements)| text.len() * statements <= most);
            // The rest of a query may be about other merchants.
            let text = match statement.naming.reached == Reached::ByConnection && self.sees_schemas() {
                true => whole.map(|it| &it.0),
                false => Some(&query.template).filter(|it| it.len() <= most),
            };
            statement.sender.client = Some(self.client(text.cloned()));
        }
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
        let mut wants = self.asked.by(query);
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
        let errands = std::mem::take(&mut self.asked.errands);
        for Errand { text, .. } in ran.map(|()| errands)? {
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
