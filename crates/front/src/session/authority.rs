//! Keeps a session's rights fresh, and ties each statement to the database that they are for.

use std::{pin::pin, sync::Arc};

use sql::{Statement, asking::Wants};
use values::Result;

use super::Session;
use crate::{Backend, Routed, limits::Limit, link::Closed, roles::Access};

impl<B: Backend> Session<'_, B> {
    /// Runs whenever the client's messages arrive.
    pub(super) async fn check_role(&mut self) -> Result<(), Closed> {
        if std::mem::take(&mut self.has_changed_settings) {
            Box::pin(self.front.roles.catch_up()).await;
        }
        self.unchecked = None;
        self.keep_rights_fresh().await;
        self.seat.line.ended.get().map_or(Ok(()), |why| Err(why.clone().into()))
    }

    /// Runs before each statement too, since one request can hold many transactions and last for hours.
    pub(super) async fn keep_rights_fresh(&mut self) {
        if self.launched.is_some() {
            return;
        }
        self.follow_wish().await.ok();
        if self.unchecked.is_none() && self.access.is_stale() {
            self.unchecked = Box::pin(self.access.refresh(&mut self.backend)).await.err();
        }
        if self.access.renew() {
            self.seat.line.check_against(&self.access.role);
        }
        self.rely_on_roles();
    }

    fn rely_on_roles(&mut self) {
        if self.backend.is_standby() {
            self.access.versions().for_each(|version| self.backend.rely_on(version));
        }
    }

    /// Acts as the role that the settings name. If this fails, the session has no rights until they name another.
    pub(super) async fn follow_wish(&mut self) -> Result<()> {
        if self.access.follows(&self.settings.current.wish) {
            return Ok(());
        }
        let followed = Box::pin(self.access.follow(self.settings.current.wish.clone())).await;
        if self.block.changes_roles && self.access.current().name != self.access.role.name {
            return Err(values::SqlError::unsupported(
                "SET ROLE in a transaction that has changed roles",
                "Commit that first.",
            ));
        }
        followed
    }

    pub(super) fn check_access(&self, check: impl FnOnce(&Access) -> Result<()>) -> Result<()> {
        self.unchecked.clone().map_or_else(|| check(&self.access), Err)
    }

    /// For what a session does by itself, and only for the administrator.
    pub(super) fn may_administer(&self) -> Result<bool> {
        self.check_access(|_| Ok(())).map(|()| self.access.is_administrator())
    }

    /// Readies a client's statement for the backend, confined to the database that its role was granted.
    pub(super) async fn routed(&mut self, database: Arc<str>, mut statement: Statement) -> Result<Routed> {
        self.rely_on_roles();
        self.heed_users_database(&database, &mut statement).await?;
        // A transaction that has been launched was allowed then, and may have committed.
        statement.read_only |=
            self.access.is_frozen(&database) && !statement.naming.manages_database && self.launched.is_none();
        self.used.of(&database);
        let mut routed = Routed { terms: self.terms(&database), database, statement };
        self.show_temporary(&routed.database, &mut routed.statement);
        if !self.access.confine(&routed.database, &mut routed.statement)? {
            Box::pin(self.resolve_grant(&mut routed)).await?;
        }
        // A lookup shows neither the definers that this transaction has made, nor those of the past.
        let has_own_view =
            !(self.block.changes.is_empty() && self.block.fresh_starts.is_empty()) || self.as_of().is_some();
        let is_exposed = self.is_in_block()
            || self.checkpoint.is_none()
            || routed.statement.naming.session.is_some()
            || routed.statement.copies_in();
        let may_be_asked = &mut routed.statement.sender.may_be_asked;
        let is_wary =
            may_be_asked.contains(Wants::DEFINERS) && (has_own_view || is_exposed && self.sees_schemas());
        may_be_asked.remove(if has_own_view { Wants::DEFINERS } else { Wants::empty() });
        if !self.access.supply_definers(&routed.database, &mut routed.statement, is_wary)
            && self.launched.is_none()
        {
            Box::pin(self.look_up_definers(&mut routed)).await?;
        }
        // Only now, so that no grant is ever resolved by a leased read.
        routed.terms.reads = *self.block.reads.get_or_insert(self.settings.current.reads);
        self.date(&mut routed)?;
        if routed.terms.as_of.is_some() && !self.may_see_any_version(routed.statement.privileges) {
            Box::pin(self.check_may_read_past(&mut routed)).await?;
        }
        Ok(routed)
    }

    /// Lets a statement see the session's temporary tables. A past moment has those that the session had by then.
    pub(super) fn show_temporary(&self, database: &str, statement: &mut Statement) {
        if let Some(hold) = self.locks.temporary.filter(|_| *database == *self.own) {
            let is_older = !self.block.took_temporary_hold && self.as_of().is_none();
            let settings = Arc::make_mut(statement.settings.get_or_insert_default());
            (settings.temporary, settings.expects_hold) = (Some(hold), is_older);
        }
    }

    pub(super) async fn look_up_definers(&mut self, routed: &mut Routed) -> Result<()> {
        let limit = self.timeout(Limit::StatementTimeout, &routed.database);
        let look_up = pin!(self.access.look_up_definers(&mut self.backend, routed, &self.cancel));
        self.watch.limit(limit, &self.cancel, look_up).await
    }

    pub(super) async fn resolve_grant(&mut self, routed: &mut Routed) -> Result<()> {
        let limit = self.timeout(Limit::StatementTimeout, &routed.database);
        let resolve = pin!(self.access.resolve(&mut self.backend, routed, &self.cancel));
        self.watch.limit(limit, &self.cancel, resolve).await
    }
}
