//! Which definitions a role may make, if it does not own the whole database.
//!
//! Three rules hold for every kind of definition, and know nothing of kinds. It takes USAGE on each schema that it
//! names, CREATE on each in which it takes a name, and EXECUTE on each function that it runs. What else a kind takes is in
//! one exhaustive match.

use catalog::{Catalog, Id, IndexKind, Name, Relation, Table};
use host::Set;
use values::{Result, fail};

use super::{
    Definer,
    tree::{About, Alteration, ColumnChange, Commented, Definition, Operation, Rule, TriggerChange},
};
use crate::{
    Privileges,
    bind::Binder,
    permit::{DENIED, NOT_OWNER},
    rights::{Actor, Allowed, Authority, Kind, Need, denied},
};

/// What it creates in a schema. As in PostgreSQL, that takes CREATE there, but not USAGE.
fn created(definition: &Definition) -> Option<&Name> {
    Some(match definition {
        Definition::CreateTable(table, ..)
        | Definition::CreateTableAs { table, columns: _, query: _, with_data: _ }
        | Definition::CreateMaterialized { table, columns: _, query: _, with_data: _ } => &table.name,
        Definition::CreateView(view) => &view.name,
        Definition::CreateSequence { name, if_not_exists: _, options: _ }
        | Definition::About(About::CreateEnum(name, _) | About::CreateComposite(name, _)) => name,
        Definition::About(About::CreateDomain(domain)) => &domain.name,
        Definition::About(About::CreateFunction(function)) => &function.name,
        Definition::About(About::CreateAggregate(aggregate)) => &aggregate.name,
        _ => return None,
    })
}

/// The names of relations and functions, by schema. A function's comes with its id, since it may have namesakes.
fn names(catalog: &Catalog) -> impl Iterator<Item = (Id, &str, Option<Id>)> {
    let functions = catalog.objects().filter(|it| it.as_function().is_some());
    (catalog.relations().map(|it| (it.schema(), it.name(), None)))
        .chain(functions.map(|it| (it.schema, &*it.name, Some(it.id))))
}

/// Whether it changes their columns or checks too. As in PostgreSQL, keys, indexes and triggers need only the parent's owner.
fn alters_partitions(table: &Table, alteration: &Alteration) -> bool {
    use ColumnChange::{AddIdentity, DropIdentity, SetIdentity, SetNotNull};
    let is_check = |name: &String| table.checks.iter().any(|it| it.name == *name);
    let is_nullable = |name: &String| table.position(name).is_ok_and(|at| !table.columns[at].not_null);
    let reaches = |operation: &Operation| match operation {
        Operation::AddColumn { column, constraints: _, if_not_exists: _ } => {
            table.position(&column.name).is_err()
        }
        Operation::DropColumn { name, if_exists: _, cascade: _ } => table.position(name).is_ok(),
        Operation::AlterColumn(name, SetNotNull(true)) => is_nullable(name),
        Operation::AlterColumn(_, change) => {
            !matches!(change, AddIdentity(_) | SetIdentity { .. } | DropIdentity { .. })
        }
        Operation::AddConstraint(constraint) => match &constraint.rule {
            Rule::Key(key) => key.kind == IndexKind::PrimaryKey && key.columns.iter().any(is_nullable),
            rule => matches!(rule, Rule::Check { .. }),
        },
        Operation::DropConstraint { name, if_exists: _, cascade: _ } => is_check(name),
        _ => false,
    };
    match alteration {
        Alteration::RenameColumn(..) => true,
        Alteration::RenameConstraint(name, _) => is_check(name),
        Alteration::Table(operations) => operations.iter().any(reaches),
        _ => false,
    }
}

impl Definer<'_> {
    pub(super) fn authority(&self) -> Authority<'_> {
        Authority { actor: &self.actor, rights: &self.rights }
    }

    pub(super) fn require(&self, need: &Need) -> Result<()> {
        match self.authority().meets(need) || self.has_made(need.object) {
            true => Ok(()),
            false => Err(denied(&self.catalog, DENIED, need.object)),
        }
    }

    /// Such an object has no owner yet. Its id does not tell, since those of types are in ranges of their own.
    fn has_made(&self, object: Id) -> bool {
        let has = |catalog: &Catalog| {
            catalog.find_id(object).is_some()
                || catalog.object(object).is_some()
                || catalog.schema_name(object).is_some()
        };
        has(&self.catalog) && !has(self.before)
    }

    pub(super) fn check_owns(&self, object: Id) -> Result<()> {
        let whole = if let Some(Relation::Index(table, _)) = self.catalog.find_id(object) {
            table.id
        } else {
            object
        };
        if self.authority().owns(whole) { Ok(()) } else { Err(denied(&self.catalog, NOT_OWNER, object)) }
    }

    pub(super) fn check_is_member(&self, of: &Actor) -> Result<()> {
        if !self.actor.owns_database() && !self.actor.answers_to(of.key()) {
            fail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{}\"", of.name());
        }
        Ok(())
    }

    /// Judges a definition by what it names. A name that finds nothing is left for it to report. CREATE on a schema is
    /// asked for by [`Definer::home`], and what is replaced, referred to or truncated where that is found.
    pub(super) fn authorize(&self, definition: &Definition, schemas: &[String]) -> Result<()> {
        if self.actor.owns_database() {
            return Ok(());
        }
        let mut home = created(definition).and_then(|name| name.schema.as_ref());
        let entered = schemas.iter().filter(|name| home.take_if(|home| home == name).is_none());
        for schema in entered.filter_map(|name| self.catalog.find_schema(name)) {
            self.require(&Need::new(schema, Kind::Schema, Allowed::USAGE))?;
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
            Definition::Alter { name, alteration, kind: _, if_exists: _, is_only } => {
                owns(name)?;
                if let Some(Relation::Table(table)) = self.find(name)
                    && !is_only
                    && alters_partitions(table, alteration)
                {
                    self.with_partitions(table.id).into_iter().try_for_each(|id| self.check_owns(id))?;
                }
                match alteration {
                    Alteration::Attach(other, _) | Alteration::AttachIndex(other) => owns(other),
                    Alteration::Table(all)
                        if all.iter().any(|it| matches!(it, Operation::IgnoreForeignKeys(_))) =>
                    {
                        owns_database()
                    }
                    _ => Ok(()),
                }
            }
            Definition::Trigger { name: _, table, change: TriggerChange::Create(trigger) } => {
                let tables = match self.relation(table)? {
                    Relation::Table(table) if trigger.moment.is_per_row => self.with_partitions(table.id),
                    other => vec![other.id()],
                };
                tables
                    .into_iter()
                    .try_for_each(|id| self.require(&Need::new(id, Kind::Table, Allowed::TRIGGER)))?;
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
            | Definition::CreateFleet(_)
            | Definition::CreateSequence { .. }
            | Definition::Truncate { .. }
            | Definition::Grant(_) => Ok(()),
        }
    }

    /// Comes after the definition. A new name may hide another from those who search its schema.
    pub(super) fn authorize_new_names(&self) -> Result<()> {
        if self.actor.owns_database() {
            return Ok(());
        }
        let taken = Set::from_iter(names(self.before));
        let mut new = names(&self.catalog).filter(|name| !taken.contains(name));
        new.try_for_each(|(schema, ..)| self.require(&Need::new(schema, Kind::Schema, Allowed::CREATE)))
    }

    /// For what is about to be worked out. It [asks](crate::permit) for the tables that it reads as it runs.
    pub(super) fn authorize_calls(&self, binder: &Binder) -> Result<()> {
        binder
            .demands
            .needs
            .iter()
            .filter(|need| need.kind != Kind::Table)
            .try_for_each(|need| self.require(need))
    }
}
