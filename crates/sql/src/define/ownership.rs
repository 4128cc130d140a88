//! Who owns what.
//!
//! What an owner of the database creates belongs to the database, and is shown as `postgres`'s. So its creator keeps
//! nothing once its privileges on the database are revoked. A view or a function that lends its owner's rights is the
//! exception, since it must not lend more than its creator had. A superuser owns what it creates, as in PostgreSQL.
//! And what is [reserved](super::reserved) has an owner.

use catalog::{Catalog, Id, Relation};
use host::Set;
use values::{Result, SqlError, SqlState, fail, quote_identifier};

use super::{Definer, tree::RoleName};
use crate::{
    Object,
    asking::{Attention, Wants},
    permit::{self, DENIED},
    rights::{Actor, Allowed, Authority, Kind, List, Makers, Rights, Suspects, WHOLE, denied},
    steering::Subrequest,
};

/// All that can have an owner, with its schema.
fn ownable(catalog: &Catalog) -> impl Iterator<Item = (Id, Id, Object)> {
    (catalog.relations().map(|it| (it.id(), it.schema(), it.kind())).filter(|it| it.2 != Object::Index))
        .chain(catalog.objects().map(|it| (it.id, it.schema, it.kind())))
        .chain(catalog.schemas.iter().map(|it| (it.id, it.id, Object::Schema)))
}

impl Definer<'_> {
    /// A table takes its sequences along.
    pub(super) fn set_owner(&mut self, object: Id, role: &RoleName) -> Result<()> {
        let owner = match self.role(role) {
            _ if matches!(role, RoleName::Named(name) if name == "pg_database_owner") => Actor::default(),
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT && self.actor.owns_database() => {
                self.do_without_owner(object, error);
                return Ok(());
            }
            found => found?,
        };
        self.check_is_member(&owner)?;
        self.check_may_give(object, &owner)?;
        if self.would_borrow(object, &owner) || self.would_lose(object, &owner) {
            // Most dumps say this, and a merchant may restore its own.
            let message =
                format!("must be member of role \"{}\", so the owner stays as it was", owner.name());
            self.notice = Some(SqlError::new(SqlState(*b"01000"), message));
            return Ok(());
        }
        let sequences =
            self.catalog.sequences.iter().filter(|it| it.owner.is_some_and(|of| of.relation == object));
        sequences.map(|it| it.id).chain([object]).for_each(|id| self.rights.set_owner(id, &owner));
        if self.catalog.schema_name(object).is_some() {
            self.note_deputies(&[owner.key()], Allowed::CREATE);
        }
        // A merchant that restores a dump names `postgres` as the owner of all that it makes.
        if !self.is_trusted() || self.hidden_author.is_some() {
            return Ok(());
        }
        self.adopted.push(object);
        self.clear_suspect(object);
        Makers::forget(self.runner.connection, |_, id| id == object)
    }

    /// Dumps name the owners of another cluster. What was to lend such a role's rights must not lend the restorer's.
    fn do_without_owner(&mut self, object: Id, absence: SqlError) {
        let warning =
            |outcome| SqlError::new(SqlState(*b"01000"), format!("{}, so {outcome}", absence.message));
        self.notice = Some(if Rights::lending(&self.catalog).any(|id| id == object) {
            self.rights.set_owner(object, &Actor::missing());
            warning("this lends no rights, and uses those of whoever uses it")
                .with_hint(format!("Give it an owner with REASSIGN OWNED BY {} TO a role.", Actor::MISSING))
        } else {
            warning("the owner stays as it was")
        });
    }

    fn check_may_give(&self, object: Id, to: &Actor) -> Result<()> {
        if self.gains_rows_from(to) && self.would_lend(object, to) {
            fail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{}\"", to.name());
        } else if self.actor.owns_database() {
            return Ok(());
        }
        let heir = Authority { actor: to, rights: &self.rights };
        match ownable(&self.catalog).find(|it| it.0 == object && self.rights.owner(object).key() != to.key())
        {
            Some((_, schema, _)) if !heir.held(schema, Kind::Schema).contains(Allowed::CREATE) => {
                Err(denied(&self.catalog, DENIED, schema))
            }
            _ => Ok(()),
        }
    }

    /// Whether that role has rights which no grant on the database could give to this one.
    fn is_outranked_by(&self, other: &Actor) -> bool {
        !self.actor.is_superuser()
            && !self.actor.answers_to(other.key())
            && (other.is_superuser() || other.bypasses_row_security() && !self.actor.bypasses_row_security())
    }

    /// Whether this role's code would come to run with such rights, if it gave the object away.
    fn would_borrow(&self, object: Id, heir: &Actor) -> bool {
        self.is_outranked_by(heir)
            && self.rights.owner(object).key() != heir.key()
            && self.would_lend(object, heir)
    }

    /// A table lends its owner's rights to a foreign key's action, unless it is only shown as `postgres`'s.
    fn would_lend(&self, object: Id, heir: &Actor) -> bool {
        Rights::lending(&self.catalog).any(|id| id == object)
            || heir.role.is_some() && Rights::lending_tables(&self.catalog).any(|it| it.id == object)
    }

    /// Whether that role's view would show this one rows that row security hides from it.
    fn gains_rows_from(&self, definer: &Actor) -> bool {
        let is_forced = || self.catalog.tables.iter().any(|it| it.has_row_security && it.forces_row_security);
        !self.actor.bypasses_row_security()
            && !self.actor.answers_to(definer.key())
            && (definer.bypasses_row_security() && is_forced()
                || !self.is_outranked_by(definer) && self.is_restricted())
    }

    /// REASSIGN OWNED, or without an heir DROP OWNED.
    pub(super) fn disown(&mut self, names: &[RoleName], heir: Option<&RoleName>) -> Result<()> {
        let roles = self.grantees(names, false)?;
        if roles.iter().any(|&role| {
            role <= crate::rights::ADMINISTRATOR || role == crate::Principal::key_of(Actor::MONITOR, "")
        }) {
            fail!(DEPENDENT_OBJECTS, "the objects of this role are required by the database system");
        }
        let owned =
            Vec::from_iter(self.rights.owners.iter().filter(|it| roles.contains(it.1)).map(|it| *it.0));
        if let Some(heir) = heir.map(|role| self.role(role)).transpose()? {
            owned.iter().try_for_each(|&id| self.check_may_give(id, &heir))?;
            if owned.iter().any(|&id| self.would_borrow(id, &heir) || self.would_lose(id, &heir)) {
                fail!(INSUFFICIENT_PRIVILEGE, "permission denied to reassign objects");
            }
            owned.into_iter().for_each(|id| self.rights.set_owner(id, &heir));
            // A merchant must not disown its code.
            let adopts = self.is_trusted() && self.hidden_author.is_none();
            return Makers::forget(self.runner.connection, |maker, _| adopts && roles.contains(&maker));
        } else if !owned.is_empty() {
            let hint = "Drop its objects by name, or use REASSIGN OWNED first.";
            return Err(SqlError::unsupported("DROP OWNED for a role that owns something", hint));
        }
        self.rights.revoke_all(&roles);
        let audiences = &mut self.rights.audiences;
        audiences.values_mut().for_each(|audience| audience.retain(|role| !roles.contains(role)));
        for table in &mut self.catalog.tables {
            table.policies.retain(|policy| audiences.get(&policy.id).is_none_or(|it| !it.is_empty()));
        }
        names.iter().try_for_each(|name| self.revoke_databases(name))
    }

    /// Grants on databases are for a session to revoke. It sees its client's own DROP OWNED, and must be told of one in DO.
    fn revoke_databases(&mut self, name: &RoleName) -> Result<()> {
        let Some(role) = self.role(name).ok().filter(|it| Actor::predefined(it.name()).is_none()) else {
            return Ok(());
        };
        let has_grant = !role.privileges.is_empty() && !role.is_superuser();
        let revoke = format!("REVOKE ALL ON ALL DATABASES FROM {}", quote_identifier(role.name()));
        let context = &mut *self.runner.connection.context();
        if !self.actor.is_superuser() {
            if has_grant {
                let message = format!("no privileges could be revoked for \"{}\"", context.database);
                let hint = "Only the administrator can revoke a grant on a database.";
                self.notice = Some(SqlError::new(SqlState(*b"01006"), message).with_hint(hint));
            }
            return Ok(());
        }
        let Some(running) = context.running.as_ref().filter(|it| it.calls > 0) else { return Ok(()) };
        if running.is_in_clients_block() {
            if context.sender.attention >= Attention::Awaited {
                let subrequest = Subrequest { text: revoke.as_str().into(), arguments: Default::default() };
                context.running().effects.subrequests.push(subrequest);
                return Ok(());
            }
            context.client()?;
            context.ask(Wants::ATTENTION)?;
        }
        match has_grant {
            true => {
                Err(SqlError::unsupported("DROP OWNED in this stored code", format!("First run {revoke}.")))
            }
            false => Ok(()),
        }
    }

    /// Ends a definition: what it made gets its owner and its default privileges, and the rights are stored.
    pub(super) fn settle_rights(&mut self) -> Result<()> {
        let before = self.before;
        self.note_administrators_tables()?;
        let is_secured = self.catalog.tables.iter().any(|it| it.has_row_security);
        if self.actor.role.is_none() && self.rights == *Rights::NONE && !before.has_rights && !is_secured {
            return Ok(());
        }
        let mut unowned = Vec::new();
        let old = Set::from_iter(ownable(before).map(|it| it.0));
        for (id, schema, object) in Vec::from_iter(ownable(&self.catalog).filter(|it| !old.contains(&it.0))) {
            let table = self.catalog.sequence(id).ok().and_then(|it| it.owner).map(|it| it.relation);
            let owner = match table {
                Some(table) => Some(self.rights.owner(table).clone()),
                None if self.actor.owns_database() && self.rights.owners.contains_key(&id) => None,
                None => self.keeps_what_it_makes(schema).then(|| self.actor.clone()),
            };
            owner.iter().for_each(|owner| self.rights.set_owner(id, owner));
            let is_made = object == Object::Table || self.catalog.object(id).is_some();
            if is_made
                && !self.actor.is_superuser()
                && !self.rights.owners.contains_key(&id)
                && !self.catalog.is_temporary(schema)
            {
                unowned.push(id);
            }
            let kind = match object {
                Object::Table | Object::View | Object::MaterializedView | Object::ForeignTable => Kind::Table,
                Object::Function | Object::Procedure | Object::Aggregate => Kind::Function,
                Object::Sequence => Kind::Sequence,
                Object::Schema => Kind::Schema,
                _ => continue,
            };
            // A `public` that is made again has its old oid, and is no longer open to everyone.
            if id == catalog::PUBLIC_ID && before.has_rights {
                self.rights.lists.insert((id, WHOLE), List::first(kind, self.rights.owner(id).key()));
            }
            self.apply_defaults(id, schema, kind);
        }
        Makers::add(self.runner.connection, &self.catalog, &self.actor, &unowned)?;
        self.settle_reserved()?;
        self.rights.remember(&self.actor);
        self.rights.is_doubtful = false;
        self.rights.sweep(&self.catalog);
        self.note_suspects()?;
        self.catalog.has_rights = self.rights != *Rights::NONE;
        if self.rights == *self.runner.connection.context().rights() {
            return Ok(());
        }
        permit::store(self.runner.connection, std::mem::take(&mut self.rights))
    }

    /// A foreign key's action runs as `postgres` only on a table that is known to be its own: one that has no other owner or
    /// maker, and that a superuser has given its triggers or its keys.
    fn note_administrators_tables(&self) -> Result<()> {
        if !self.actor.is_superuser()
            || self.hidden_author.is_some()
            || pages::active_format() < Suspects::FIRST_FORMAT
        {
            return Ok(());
        }
        let attached = |catalog: &Catalog, id| match catalog.find_id(id) {
            Some(Relation::Table(table)) => {
                table.foreign_keys.len()
                    + catalog.downwards(table).iter().map(|it| it.triggers.len()).sum::<usize>()
            }
            _ => 0,
        };
        let is_claimed =
            |id: &Id| self.adopted.contains(id) || attached(&self.catalog, *id) > attached(self.before, *id);
        let tables = Rights::lending_tables(&self.catalog).map(|it| it.id);
        let mut tables =
            Vec::from_iter(tables.filter(|&id| self.rights.owner(id).role.is_none()).filter(is_claimed));
        if !tables.is_empty() {
            let makers = Makers::load(self.runner.connection)?;
            tables.retain(|&id| makers.of(id).is_none());
        }
        Makers::add(self.runner.connection, &self.catalog, Actor::ADMINISTRATOR, &tables)
    }

    /// A temporary object may outlast its session for a while, and must not keep its role from being dropped.
    fn keeps_what_it_makes(&self, schema: Id) -> bool {
        let is_temporary = || self.catalog.schemas.iter().any(|it| it.id == schema && it.holder.is_some());
        !self.actor.owns_database()
            // With no note of its maker, it would be reserved for others.
            || pages::active_format() < Makers::FIRST_FORMAT && self.is_restricted() && !is_temporary()
            || self.actor.role.as_ref().is_some_and(|it| it.is_superuser) && !is_temporary()
    }

    /// For a view or a function that is new, has been replaced, or has just come to lend its owner's rights.
    pub(super) fn lend_own_rights(&mut self, object: Id) {
        if self.actor.role.is_some() && !self.rights.owners.contains_key(&object) {
            self.rights.set_owner(object, &self.actor);
        }
        self.lend_no_more_than_own(object);
    }

    /// For one that has been changed.
    pub(super) fn lend_no_more_than_own(&mut self, object: Id) {
        let owner = self.rights.owner(object);
        let is_a_peers = owner.owns_database() && !self.actor.answers_to(owner.key()) && !self.is_trusted();
        if is_a_peers || self.is_outranked_by(owner) {
            self.rights.set_owner(object, &self.actor);
        }
    }
}
