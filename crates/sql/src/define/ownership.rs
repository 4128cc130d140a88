//! Who owns what, and so which definitions a role may make if it does not own the whole database.
//!
//! What an owner of the database creates belongs to the database, and is shown as `postgres`'s. So its creator keeps
//! nothing once its privileges on the database are revoked. A view or a function that lends its owner's rights is the
//! exception, since it must not lend more than its creator had.

use catalog::{Catalog, Id, Name, Relation};
use values::{Result, SqlError, SqlState, fail};

use super::{
    Definer,
    tree::{About, Alteration, Commented, Definition, Operation, RoleName, TriggerChange},
};
use crate::{
    Object, Privileges,
    permit::{self, DENIED},
    rights::{Actor, Allowed, Authority, Kind, List, Need, Rights, WHOLE, denied},
};

impl Definer<'_> {
    pub(super) fn authority(&self) -> Authority<'_> {
        Authority { actor: &self.actor, rights: &self.rights }
    }

    pub(super) fn require(&self, need: &Need) -> Result<()> {
        // What this definition has made has no owner yet.
        match need.object > self.last_id || self.authority().meets(need) {
            true => Ok(()),
            false => Err(denied(&self.catalog, DENIED, need.object)),
        }
    }

    pub(super) fn check_owns(&self, object: Id) -> Result<()> {
        let whole = if let Some(Relation::Index(table, _)) = self.catalog.find_id(object) {
            table.id
        } else {
            object
        };
        if self.authority().owns(whole) {
            Ok(())
        } else {
            Err(denied(&self.catalog, "must be owner of", object))
        }
    }

    pub(super) fn check_is_member(&self, of: &Actor) -> Result<()> {
        if !self.actor.owns_database() && !self.actor.answers_to(of.key()) {
            fail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{}\"", of.name());
        }
        Ok(())
    }

    /// Judges a definition by what it names. A name that finds nothing is left for it to report. CREATE on a schema is
    /// asked for by [`Definer::home`], and what is replaced, referred to or truncated where that is found.
    pub(super) fn authorize(&self, definition: &Definition) -> Result<()> {
        if self.actor.owns_database() {
            return Ok(());
        }
        let owns_database =
            || self.actor.privileges.require(Privileges::CREATE, format_args!("this definition"));
        let owns = |name: &Name| self.find(name).map_or(Ok(()), |it| self.check_owns(it.id()));
        let owns_schema =
            |name: &String| self.catalog.find_schema(name).map_or(Ok(()), |id| self.check_owns(id));
        let may_drop = |schema, id| if self.authority().owns(schema) { Ok(()) } else { self.check_owns(id) };
        match definition {
            Definition::CreateTable(table, ..) => {
                table.partition_of.iter().try_for_each(|(parent, _)| owns(parent))
            }
            Definition::Alter { name, alteration, kind: _, if_exists: _, is_only: _ } => {
                owns(name).and_then(|()| match alteration {
                    Alteration::Attach(other, _) | Alteration::AttachIndex(other) => owns(other),
                    Alteration::Table(all)
                        if all.iter().any(|it| matches!(it, Operation::IgnoreForeignKeys(_))) =>
                    {
                        owns_database()
                    }
                    _ => Ok(()),
                })
            }
            Definition::Trigger { name: _, table, change: TriggerChange::Create(trigger) }
                if !trigger.or_replace =>
            {
                self.require(&Need::new(self.relation(table)?.id(), Kind::Table, Allowed::TRIGGER))?;
                let function = self.function(&trigger.function, Some(&[]))?;
                self.require(&Need::new(function.id, Kind::Function, Allowed::EXECUTE))
            }
            Definition::Refresh { name, concurrently: _, with_data: _ }
            | Definition::Trigger { table: name, name: _, change: _ }
            | Definition::Policy { table: name, name: _, change: _ } => owns(name),
            Definition::CreateIndex(index) => owns(&index.table),
            Definition::Comment { on, text: _ } => match on {
                Commented::Schema(name) => owns_schema(name),
                Commented::Relation(_, name)
                | Commented::Column(name, _)
                | Commented::Constraint(name, _) => owns(name),
            },
            Definition::Drop { names, kind: _, if_exists: _, cascade: _ } => names
                .iter()
                .filter_map(|name| self.find(name))
                .try_for_each(|it| may_drop(it.schema(), it.id())),
            Definition::About(About::Drop { names, if_exists: _, cascade: _ }) => {
                names.iter().flat_map(|name| self.object(name)).try_for_each(|it| may_drop(it.schema, it.id))
            }
            Definition::About(About::Change(name, _)) => self.check_owns(self.object(name)?.id),
            Definition::DropSchemas { names, if_exists: _, cascade: _ } => {
                names.iter().try_for_each(owns_schema)
            }
            Definition::About(About::CreateExtension { .. })
            | Definition::CreateSchema { .. }
            | Definition::RenameSchema(..)
            | Definition::SetSchemaOwner(..)
            | Definition::Disown { .. }
            | Definition::Publications(..)
            | Definition::VacuumFull(_) => owns_database(),
            Definition::About(
                About::CreateEnum(..)
                | About::CreateComposite(..)
                | About::CreateDomain(_)
                | About::CreateFunction(_)
                | About::CreateAggregate(_)
                | About::CreateOperator(..),
            )
            | Definition::CreateTableAs { .. }
            | Definition::CreateMaterialized { .. }
            | Definition::CreateView(_)
            | Definition::CreateSequence { .. }
            | Definition::Truncate { .. }
            | Definition::Grant(_) => Ok(()),
        }
    }

    /// A table takes its sequences along. Dumps name the owners of another cluster, so an unknown role changes nothing.
    pub(super) fn set_owner(&mut self, object: Id, role: &RoleName) -> Result<()> {
        let owner = match self.role(role) {
            _ if matches!(role, RoleName::Named(name) if name == "pg_database_owner") => Actor::default(),
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT => {
                let message = format!("{}, so the owner stays as it was", error.message);
                self.notice = Some(SqlError::new(SqlState(*b"01000"), message));
                return Ok(());
            }
            found => found?,
        };
        self.check_is_member(&owner)?;
        let sequences =
            self.catalog.sequences.iter().filter(|it| it.owner.is_some_and(|of| of.relation == object));
        sequences.map(|it| it.id).chain([object]).for_each(|id| self.rights.set_owner(id, &owner));
        Ok(())
    }

    /// REASSIGN OWNED, or without an heir DROP OWNED.
    pub(super) fn disown(&mut self, roles: &[RoleName], heir: Option<&RoleName>) -> Result<()> {
        let roles = self.grantees(roles, false)?;
        if roles.iter().any(|&role| {
            role <= crate::rights::ADMINISTRATOR || role == crate::Principal::key_of(Actor::MONITOR, "")
        }) {
            fail!(DEPENDENT_OBJECTS, "the objects of this role are required by the database system");
        }
        let owned =
            Vec::from_iter(self.rights.owners.iter().filter(|it| roles.contains(it.1)).map(|it| *it.0));
        if let Some(heir) = heir.map(|role| self.role(role)).transpose()? {
            owned.into_iter().for_each(|id| self.rights.set_owner(id, &heir));
            return Ok(());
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
        Ok(())
    }

    /// Ends a definition: what it made gets its owner and its default privileges, and the rights are stored.
    pub(super) fn settle_rights(&mut self, before: &Catalog) -> Result<()> {
        if self.actor.is_superuser() && self.rights == *Rights::NONE && !before.has_rights {
            return Ok(());
        }
        let relations = self.catalog.relations().map(|it| (it.id(), it.schema(), it.kind()));
        let objects = relations.chain(self.catalog.objects().map(|it| (it.id, it.schema, it.kind())));
        let schemas = self.catalog.schemas.iter().filter(|it| before.schema_name(it.id).is_none());
        let new =
            objects.filter(|it| it.0 > self.last_id).chain(schemas.map(|it| (it.id, it.id, Object::Schema)));
        for (id, schema, object) in Vec::from_iter(new.filter(|it| it.2 != Object::Index)) {
            let table = self.catalog.sequence(id).ok().and_then(|it| it.owner).map(|it| it.relation);
            let owner = match table {
                Some(table) => Some(self.rights.owner(table).clone()),
                None => (!self.actor.owns_database()).then(|| self.actor.clone()),
            };
            owner.iter().for_each(|owner| self.rights.set_owner(id, owner));
            let kind = match object {
                Object::Table | Object::View | Object::MaterializedView => Kind::Table,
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
        self.rights.remember(&self.actor);
        self.rights.sweep(&self.catalog);
        self.catalog.has_rights = self.rights != *Rights::NONE;
        if self.rights == *self.runner.connection.context().rights() {
            return Ok(());
        }
        permit::store(self.runner.connection, std::mem::take(&mut self.rights))
    }

    /// For a view or a function that is new, or has just come to lend its owner's rights.
    pub(super) fn lend_own_rights(&mut self, object: Id) {
        if self.actor.role.is_some() && !self.rights.owners.contains_key(&object) {
            self.rights.set_owner(object, &self.actor);
        }
    }
}
