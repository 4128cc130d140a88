//! Changes to roles, grants, stored settings and databases, and what the audit log hears of them.

use futures::FutureExt;
use sql::{
    Effect,
    across::SHARED,
    scan::{Query, RoleAction, RoleChange},
};
use values::{Result, SqlError, fail};

use super::{Session, fairness::TURN, pending::Reply};
use crate::{
    Backend,
    audit::Change,
    limits::Limit,
    roles::{ROLES_DATABASE, store},
    settings::{ANSWERS, AS_OF, READS, Settings},
};

/// A role's settings are kept in memory by every node that it is connected to.
const MAX_STORED_BYTES: usize = 1024;
/// Beyond this, the audit log says only in which databases a transaction went on defining things.
const MOST_NAMED_DEFINITIONS: usize = 1000;

/// A stored setting may be a limit, and a group may have a restrictive policy.
fn may_take_away(action: &RoleAction) -> bool {
    use RoleAction::*;
    match action {
        Create | Require | Grant { .. } => false,
        SetLogin(has) | SetSuperuser(has) | SetMonitor(has) | SetBypass(has) => !has,
        SetMember { .. } | SetInherit(_) => true,
        SetPassword(_) | Drop | Revoke { .. } | Set { .. } | Reset { .. } => true,
    }
}

/// The value of [`SHARED`], as it is stored.
fn sharing(values: &[String], is_for_database: bool) -> Result<&'static str> {
    if sql::format13::is_active() {
        return Err(SqlError::unsupported("a shared database", "Finish the upgrade first."));
    } else if !is_for_database {
        return Err(SqlError::unsupported(
            format_args!("setting {SHARED} here"),
            "Use ALTER DATABASE name SET.",
        ));
    }
    match values.iter().map(|it| values::Type::Bool.parse_text(it, &Default::default())).collect::<Vec<_>>()[..]
    {
        [Ok(ref is_on)] => Ok(if is_on.bool() { "on" } else { "off" }),
        _ => fail!(INVALID_PARAMETER, "parameter \"{SHARED}\" requires a Boolean value"),
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn change_roles(&mut self, tag: &'static str, changes: &[RoleChange]) -> Result<()> {
        self.check_access(|_| Ok(()))?;
        // Migrations make their runner a member of the roles that they create. `postgres` counts as a member of all.
        let is_for_postgres = |change: &RoleChange| {
            let role = if change.role == RoleChange::CURRENT_ROLE {
                &*self.access.current().name
            } else {
                &change.role
            };
            role == crate::roles::ADMINISTRATOR && self.access.is_administrator()
        };
        let require_group = |change: &RoleChange| match &change.action {
            RoleAction::SetMember { group, .. } if is_for_postgres(change) => {
                RoleChange { role: group.clone(), action: RoleAction::Require }
            }
            _ => change.clone(),
        };
        let changes =
            changes.iter().map(|change| self.resolve(&require_group(change))).collect::<Result<Vec<_>>>();
        if changes.as_ref().is_err_and(|error| error.state == values::SqlState::INSUFFICIENT_PRIVILEGE) {
            self.front.audit.denied(&self.seat.line, tag).await;
        }
        let changes = changes?;
        if self.is_read_only() {
            fail!(READ_ONLY_TRANSACTION, "cannot execute {tag} in a read-only transaction");
        }
        if !self.access.is_administrator() {
            self.front.roles.count_own_change(&self.access.role.name)?;
        }
        // Hashing a password takes a millisecond.
        self.spend(TURN).await?;
        for change in changes.iter().filter(|change| change.action == RoleAction::Drop) {
            self.guard_dependents(&change.role).boxed().await?;
        }
        self.begin_changing_roles()?;
        for change in &changes {
            for statement in store::changing(&self.front.host, &self.access, change)? {
                self.defer(statement, Reply::Role(change.role.as_str().into()))?;
            }
            self.block.changes.extend(store::describe(change));
        }
        // A role's own changes bind nobody else, and a new role has nothing to lose.
        let is_new = changes.first().is_some_and(|change| change.action == RoleAction::Create);
        self.block.takes_rights |= self.access.is_administrator()
            && !is_new
            && changes.iter().any(|change| may_take_away(&change.action));
        Ok(())
    }

    fn begin_changing_roles(&mut self) -> Result<()> {
        self.block.changes_roles = true;
        // Where a role is connected, the tables are there.
        let preparation = || store::preparation().chain(crate::roles::mentions::sparing_the_survey());
        let preparation = self.access.is_administrator().then(preparation).into_iter().flatten();
        preparation
            .chain([store::next_generation()])
            .try_for_each(|statement| self.defer(statement, Reply::Silent))?;
        let guard = store::still_superuser(&self.access);
        guard.map_or(Ok(()), |guard| self.defer(guard, Reply::Role((*self.access.role.name).into())))
    }

    /// The change as it is to be stored, if this session may make it.
    fn resolve(&self, change: &RoleChange) -> Result<RoleChange> {
        let mut change = change.clone();
        if change.role == RoleChange::CURRENT_ROLE {
            change.role = self.access.current().name.to_string();
        }
        self.access.check_change(&change)?;
        if let RoleAction::Reset { name: Some(name), .. } = &change.action
            && name != SHARED
        {
            sql::check_reserved_prefix(crate::roles::details::chosen_limit(name).unwrap_or(name))?;
        }
        let is_for_all = change.role == RoleChange::EVERY_ROLE;
        let RoleAction::Set { database, name, values } = &mut change.action else { return Ok(change) };
        let name = crate::roles::details::chosen_limit(name).unwrap_or(name);
        if name == SHARED {
            *values = vec![sharing(values, is_for_all && database.is_some())?.into()];
            return Ok(change);
        }
        let value = if values.is_empty() { self.show(name)? } else { Settings::text_to_store(name, values)? };
        if name.len() + value.len() > MAX_STORED_BYTES {
            fail!(LIMIT_EXCEEDED, "a stored setting may hold at most {MAX_STORED_BYTES} bytes");
        }
        match Limit::named(name) {
            Some(limit) => {
                self.access.check_choice(limit, &value, database.as_deref().unwrap_or(&self.own))?
            }
            None if [AS_OF, sql::Settings::REPLICA_CHECKS].contains(&name) => {
                let hint = "Use SET in the session that needs it.";
                return Err(SqlError::unsupported(format_args!("storing {name}"), hint));
            }
            // A mistyped limit would protect nobody.
            None if name.starts_with("bucketbound.") && ![ANSWERS, READS].contains(&name) => {
                fail!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\"")
            }
            None => {}
        }
        *values = vec![value];
        Ok(change)
    }

    /// Goes before CREATE or DROP DATABASE, in its transaction.
    pub(super) async fn manage_database(&mut self, database: &str, query: &Query) -> Result<()> {
        // Such a database can no longer be created, but an older bucket may have one.
        if let Some(template) = query.blank_template
            && self.backend.exists(template).await?
        {
            let hint = "That name stands for an empty database. Restore a dump of it under another.";
            return Err(SqlError::unsupported(format_args!("copying a database called {template}"), hint));
        }
        if let Some(template) = &query.copied_database {
            self.mention_roles_of(template, database).await?;
        }
        if query.drops_database {
            Box::pin(self.drop_slots_of(database)).await?;
        }
        if query.drops_database && (self.block.changes_roles || self.backend.exists(ROLES_DATABASE).await?) {
            self.begin_changing_roles()?;
            store::forgetting(database).into_iter().try_for_each(|it| self.defer(it, Reply::Silent))?;
        } else if query.drops_database {
            // There is nothing to forget, unless the very first role is made before we commit.
            self.defer(store::still_no_roles(), Reply::Silent)?;
        }
        let action = match query.effect {
            Effect::CreateDatabase | Effect::CopyDatabase => "create database",
            _ if query.drops_database => "drop database",
            _ => "alter database",
        };
        let detail = query.copied_database.as_ref().map(|template| format!("template {template}"));
        self.block.changes.push(Change { action, role: None, database: Some(database.into()), detail });
        Ok(())
    }

    /// For an error that the client is about to be told.
    pub(super) async fn note_denial(&mut self, error: &SqlError) {
        if let Some(action) = sql::denied_change(error) {
            self.front.audit.denied(&self.seat.line, action).await;
        }
    }

    /// Goes before any other statement that may change a schema. Only its database knows whether the role may.
    pub(super) fn note_definition(&mut self, database: &str, query: &Query) {
        let Some(heading) = query.heading() else { return };
        let action = if heading.starts_with(['t', 'T']) { "truncate" } else { "define" };
        let detail = (self.block.changes.len() < MOST_NAMED_DEFINITIONS).then_some(heading);
        let change = Change { action, role: None, database: Some(database.into()), detail };
        if !query.names.makes_temporary && self.block.changes.last() != Some(&change) {
            self.block.changes.push(change);
        }
    }

    /// Stored code defines or truncates something. Returns whether that is news.
    pub(super) fn note_stored_definition(&mut self, database: &str) -> bool {
        let (database, detail) = (Some(database.into()), Some("by stored code".into()));
        let change = Change { action: "define", role: None, database, detail };
        let is_new = !self.block.changes.contains(&change);
        self.block.changes.extend(is_new.then_some(change));
        is_new
    }

    /// Tells the audit log of the changes from this one on, which are about to be committed.
    pub(super) async fn announce_changes(&mut self, first: usize) -> Result<()> {
        self.front.audit.attempt(&self.seat.line, &self.block.changes[first..]).await
    }

    /// Where to mark this transaction's commit, if it takes a right away.
    pub(super) fn revocations_to_mark(&self) -> Option<Box<dyn crate::Revocations>> {
        self.block.takes_rights.then(|| self.backend.revocations())?
    }

    /// The transaction has committed, or may have.
    pub(super) fn report_changes(&mut self, outcome: &'static str) {
        for change in std::mem::take(&mut self.block.changes) {
            self.has_changed_settings |= matches!(change.action, "set" | "reset");
            self.front.audit.change(&self.seat.line, &change, outcome);
            self.used.dropped.extend(change.database.filter(|_| change.action == "drop database"));
        }
        if self.block.changes_roles {
            self.has_changed_settings |= self.settings.current.wish.is_some();
            self.front.roles.hurry();
        }
    }
}
