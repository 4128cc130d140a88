//! A grant is for one database, and not for whichever has its name when a statement arrives.
//!
//! A session's rights may be seconds old, and a statement may be queued or replayed minutes after they
//! were checked. By then the name may be another merchant's. So a statement that rests on a grant carries
//! the [`DatabaseId`] that the grant is for, and the engine refuses it on any other.
//!
//! A grant is stored by name, and earlier builds took one before its database, so a node has to *resolve* it. It asks
//! which database has the name, and then reads the roles. DROP DATABASE deletes the name's grants in its own
//! transaction, so a grant that is still there was for that database. The answer holds while the grant lasts.

use std::sync::{Arc, OnceLock};

use host::Map;
use sql::{Answer, DatabaseId, Privileges, Statement, scan::Right};
use values::{Result, SqlError, SqlState};

use super::{ALL, Access};
use crate::{Backend, Cancel, Ending, Routed, limits::Amounts};

/// At about a hundred bytes each. Beyond this a node forgets them all, and resolves them again.
const MOST_RESOLVED: usize = 200_000;

#[derive(Clone)]
pub(super) struct Grant {
    pub privileges: Privileges,
    /// The generation of the roles that made it.
    since: i64,
    /// A copy from [`Resolved`], which statements read without a lock.
    database: OnceLock<DatabaseId>,
}

impl Grant {
    pub fn new(privileges: Privileges, since: i64) -> Self {
        Self { privileges, since, database: OnceLock::new() }
    }
}

/// The grants that a node has resolved, by name and generation. They outlast a role's sessions and its changes.
pub(super) type Resolved = Map<(Arc<str>, i64), DatabaseId>;

impl Access<'_> {
    /// The grant that a statement rests on. `None` if the role may run it on every database.
    fn grant_for(&self, database: &str, statement: &Statement) -> Result<Option<&Grant>> {
        let right = if statement.may_come_to_write() { Right::Write } else { Right::Read };
        let adds_nothing =
            || statement.naming.manages_database || self.privileges(ALL).contains(self.privileges(database));
        if self.right(ALL) >= Some(right)
            && (right == Right::Read && self.privileges(ALL).contains(Privileges::SELECT) || adds_nothing())
        {
            return Ok(None);
        }
        self.require(database, right, database)?;
        Ok(self.current().grants.get(database).or_else(|| self.role.grants.get(database)))
    }

    /// Confines a statement to the database that its grant is for. False if the grant must be resolved first.
    pub fn confine(&self, database: &Arc<str>, statement: &mut Statement) -> Result<bool> {
        statement.privileges = self.privileges(database);
        if statement.role.is_none() {
            statement.role.clone_from(&self.principal);
        }
        if statement.if_writes == sql::IfWrites::Ask && self.right(database) != Some(Right::Write) {
            statement.if_writes = sql::IfWrites::Refuse;
        }
        let Some(grant) = self.grant_for(database, statement)? else { return Ok(true) };
        statement.confined_to = grant.database.get().copied().or_else(|| {
            let id = *self.hold.roles.resolved.lock().get(&(database.clone(), grant.since))?;
            Some(*grant.database.get_or_init(|| id))
        });
        Ok(statement.confined_to.is_some())
    }

    /// Resolves the grant on the database that the client connected to, so that the session can go on if the
    /// roles' database is out by the time of its first statement. If this fails, that statement tries again.
    pub async fn resolve_own(&mut self, backend: &mut impl Backend) {
        let terms = self.terms(&self.own, &Amounts::default());
        let mut routed = Routed { database: self.own.clone(), statement: Statement::identify(), terms };
        if matches!(self.confine(&routed.database, &mut routed.statement), Ok(false)) {
            let _ = Box::pin(self.resolve(backend, &mut routed, &Cancel::default())).await;
        }
    }

    /// Resolves the statement's grant, which takes two bucket round trips, and confines the statement.
    pub async fn resolve(
        &mut self,
        backend: &mut impl Backend,
        routed: &mut Routed,
        cancel: &Cancel,
    ) -> Result<()> {
        let Routed { database, statement, terms } = routed;
        let since = |access: &Self| {
            Ok::<_, SqlError>(access.grant_for(database, statement)?.map(|grant| grant.since))
        };
        let identify =
            Routed { database: database.clone(), statement: Statement::identify(), terms: terms.clone() };
        let (id, since) = loop {
            let before = since(self)?;
            let id =
                ask_first(backend, identify.clone(), cancel).await?.as_ref().map(DatabaseId::from_answer);
            self.confirm().await?;
            self.renew();
            match since(self)? {
                None => return self.confine(database, statement).map(drop),
                Some(after) if before == Some(after) => break (id, after),
                // The role has a new grant, which may be for a newer database than the one that we saw.
                Some(_) => {}
            }
        };
        statement.privileges = self.privileges(database);
        statement.confined_to = Some(id.unwrap_or(DatabaseId::NONE));
        // A grant that is still waiting for its database cannot be resolved for good.
        if let Some(id) = id {
            let mut resolved = self.hold.roles.resolved.lock();
            if resolved.len() == MOST_RESOLVED {
                resolved.clear();
            }
            resolved.insert((database.clone(), since), id);
        }
        Ok(())
    }
}

/// Asks what a client's statement has to wait for. `None` if there is no such database.
pub async fn ask_first(
    backend: &mut impl Backend,
    question: Routed,
    cancel: &Cancel,
) -> Result<Option<Answer>> {
    let database = question.database.clone();
    let mut outcome = backend.whole(vec![question], Ending::Commit, cancel).await;
    match (outcome.answers.pop(), outcome.error) {
        (Some(answer), None) => Ok(Some(answer)),
        (_, Some(error)) if error.state == SqlState::UNKNOWN_DATABASE => Ok(None),
        (_, Some(error)) if error.state != SqlState::OUTCOME_UNKNOWN => Err(error),
        // The client's own statement has not been sent, so its outcome is not in doubt.
        _ => Err(crate::backend::unanswered(&database)),
    }
}
