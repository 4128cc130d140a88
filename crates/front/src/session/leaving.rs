//! DROP OWNED and DROP ROLE, each of which concerns both the cluster's roles and the inside of databases.
//!
//! Only a database knows which roles it names, and DROP ROLE cannot ask 40,000. It asks those that have a [mention](mentions) of
//! the role, those that it has a grant on, and those that the session is using. Any other treats the role as [dropped](sql::Actor::dropped).

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use sql::{
    Privileges, Statement,
    scan::{Query, RoleAction, RoleChange},
};
use values::{Result, SqlState};

use super::{Session, pending::Reply};
use crate::{
    Backend, Reads,
    roles::{ROLES_DATABASE, ask_first, mentions, store},
};

const MOST_RECHECKED: usize = 8;

impl<B: Backend> Session<'_, B> {
    /// Goes before DROP OWNED, in its transaction. As in PostgreSQL, that takes the grants on every database.
    pub(super) async fn revoke_from_disowned(&mut self, query: &Query) -> Result<()> {
        let names = query.disowned(&self.access.current().name, &self.show("session_authorization")?);
        if names.is_empty() || !self.may_administer()? {
            return Ok(());
        }
        let roles = self.read_roles(&names, self.block.changes_roles).await?;
        let revoke = |role| RoleChange {
            role,
            action: RoleAction::Revoke { database: None, privileges: Privileges::all() },
        };
        let has_grants =
            |name: &String| roles.get(&**name).is_some_and(|role| role.granted().next().is_some());
        let changes = Vec::from_iter(names.into_iter().filter(has_grants).map(revoke));
        if changes.is_empty() { Ok(()) } else { self.change_roles("DROP OWNED", &changes).await }
    }

    /// Goes before a definition, which may give something to the roles that it names, and to its own.
    pub(super) async fn mention_roles(
        &mut self,
        query: &Query,
        statement: &Statement,
        database: &str,
    ) -> Result<()> {
        let is_truncation = query.heading().is_some_and(|it| it.starts_with(['t', 'T']));
        let may_own =
            !is_truncation && !query.names.makes_temporary && self.access.current().may_be_kept_by(database);
        let own = statement.role.as_ref().filter(|_| may_own);
        let named = statement.settings.iter().flat_map(|it| &it.named_roles);
        let roles = named.filter_map(|(_, actor)| actor.as_ref()?.role.as_ref()).chain(own);
        let roles = Vec::from_iter(roles.map(|role| Arc::<str>::from(role.name.as_str())));
        if self.block.changes_roles {
            let mut writes = roles.iter().flat_map(|role| mentions::adding(role, database));
            return writes.try_for_each(|it| self.defer(it, Reply::Silent));
        }
        mentions::add(&mut self.backend, &roles, database).await
    }

    /// Goes before a copy.
    pub(super) async fn mention_roles_of(&mut self, template: &str, copy: &str) -> Result<()> {
        let (limit, as_of) = (self.time_limit(), self.as_of());
        let roles = {
            let ask = pin!(mentions::named_in(&mut self.backend, template, as_of, &self.cancel));
            self.watch.limit(limit, &self.cancel, ask).await?
        };
        mentions::add(&mut self.backend, &roles, copy).await
    }

    /// Goes before DROP ROLE, and fails its transaction if a database still names the role.
    pub(super) async fn guard_dependents(&mut self, name: &str) -> Result<()> {
        let is_changed = self.block.changes.iter().any(|it| it.role.as_deref() == Some(name));
        let mut roles = self.read_roles(&[name.into()], is_changed).await?;
        let Some(role) = roles.remove(name).filter(|role| !role.identity.is_empty()) else { return Ok(()) };
        if self.backend.exists(ROLES_DATABASE).await? {
            let limit = self.time_limit();
            let survey = pin!(mentions::survey(&mut self.backend, &self.cancel));
            let hint = "The first DROP ROLE after an upgrade reads every database. Send it again, and it goes on from there.";
            self.watch.limit(limit, &self.cancel, survey).await.map_err(|error| error.with_hint(hint))?;
        }
        let (defined, dropped) = (self.databases_after("define"), self.databases_after("drop database"));
        let mut databases = &defined | &mentions::of(&mut self.backend, name).await?;
        databases
            .extend(role.granted().map(Arc::from).chain([self.own.clone(), self.current_database().clone()]));
        let mut naming = 0;
        for database in databases.difference(&dropped).filter(|database| role.may_be_kept_by(database)) {
            let check = store::still_unnamed(&role, database);
            // Most have nothing to say, and so stay out of the transaction.
            if !defined.contains(database) {
                let (mut probe, limit) = (check.clone(), self.time_limit());
                probe.terms.reads = Reads::Leased;
                let ask = pin!(ask_first(&mut self.backend, probe, &self.cancel));
                match self.watch.limit(limit, &self.cancel, ask).await {
                    Ok(_) => continue,
                    // Each copy of a template may name the role, and a transaction must not take them all in.
                    Err(error) if error.state == SqlState::CARDINALITY_VIOLATION => {
                        naming += 1;
                        if naming > MOST_RECHECKED {
                            return Err(store::explain(error, name, database));
                        }
                    }
                    Err(error) => return Err(error),
                }
            }
            self.defer(check, Reply::Role(name.into()))?;
        }
        Ok(())
    }

    /// Those on which this transaction has done what the audit log calls `action`.
    fn databases_after(&self, action: &str) -> BTreeSet<Arc<str>> {
        let changes = self.block.changes.iter().filter(|it| it.action == action);
        changes.filter_map(|it| it.database.as_deref().map(Arc::from)).collect()
    }
}
