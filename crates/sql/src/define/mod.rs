//! Statements that change the catalog, and SQLite's tables and indexes to match.
//!
//! They work on a copy of the catalog inside the transaction, so an error at any point leaves nothing
//! behind, and they may change the copy before they have checked everything.

mod alter;
mod authorize;
mod constraint;
mod drop;
mod fleet;
mod function;
mod grant;
mod guise;
mod index;
mod inherit;
mod like;
mod lock_modes;
mod materialized;
mod method;
mod moments;
mod objects;
pub mod online;
mod ownership;
mod parameters;
mod partition;
mod policy;
mod publication;
pub mod read;
mod rebuild;
mod regclass;
mod rename;
mod reserved;
mod retype;
mod schema;
mod sequence;
mod suspects;
mod table;
mod temporary;
pub mod tree;
mod trigger;
mod types;
mod view;

use std::{cell::Cell, sync::Arc};

use sqlparser::ast::Expr;
use syntax::walk::{Met, Walk};
use values::{Level, MAX_NAME_BYTES, Notice, Result, SqlError, SqlState, Type, Volatility, Zone, fail};

pub use self::{
    objects::objects_in,
    regclass::{each_name, relations_in, rename_objects},
};
use self::{
    online::{Headway, Slice},
    tree::{Commented, Definition},
};
use crate::{
    Answer,
    bind::{Binder, STORED, finish},
    catalog::MAX_CATALOG_BYTES,
    catalog::{Catalog, Expression, Id, Name, Part, Relation, Table},
    namespace::{Path, SYSTEM_SCHEMAS},
    naming,
    parse::Tree,
    permit,
    plan::{Plan, Work},
    rights::{Actor, Allowed, Kind, Need, Rights},
    run::{self, Inputs, Runner},
    schema::Schema,
    sqlite::estimates,
    sqlite::layout::{self, OLD_TABLE},
    syntax::{self, refuse},
};

/// Each change of schema rewrites the catalog, and each connection loads all of it.
const MAX_RELATIONS: usize = 10_000;

pub struct Definer<'a> {
    runner: Runner<'a>,
    pub catalog: Catalog,
    rights: Rights,
    actor: Actor,
    /// What this lacks, the definition has made.
    before: &'a Catalog,
    path: Path,
    pub notice: Option<SqlError>,
    /// Its statement, if that is a slice.
    slice: Option<&'a crate::Statement>,
    of_slice: Cell<Option<Answer>>,
    headway: Cell<Headway>,
    /// The statement says ONLY, and so leaves a table's partitions alone.
    is_only: bool,
    /// What the definition must [leave as it is](reserved).
    reserved: host::Set<Id>,
    /// The author of [suspect](crate::rights::Suspects) code that may be making this definition with another role's rights.
    hidden_author: Option<Actor>,
    /// What the platform has named an owner for.
    adopted: Vec<Id>,
    /// See [`Definer::weaker_locks`].
    shown_locks: Vec<(Id, Option<crate::locks::Mode>)>,
}

/// Carries out the plan of a definition. `keep` is given the new catalog and its stored form, and makes a schema of it.
pub fn carry_out(
    runner: Runner,
    before: &Schema,
    plan: &Plan,
    slice: Option<&crate::Statement>,
    keep: impl FnOnce(&[u8], Catalog) -> Result<Arc<Schema>>,
) -> Result<(Answer, Arc<Schema>)> {
    let Work::Define(definition) = &plan.work else { unreachable!("it is planned as a definition") };
    runner.connection.context().locks.begin_definition(&before.catalog);
    permit::prepare_owners(runner.connection)?;
    let (connection, mut definer) = (runner.connection, Definer::new(runner, &before.catalog));
    definer.slice = slice;
    let (answer, headway) = match slice.and_then(crate::Statement::slice) {
        Some((Slice::Abandon, worker)) => (None, online::abandon(connection, worker)?),
        _ => {
            let answer =
                definer.define(definition).map_err(|error| permit::of_change(error, plan.command))?;
            (answer.or(definer.of_slice.take()), definer.headway.get())
        }
    };
    let mut answer = answer.unwrap_or(Answer::counted(plan.command, headway as u64));
    match headway {
        Headway::Done => {
            definer.settle_rights()?;
            online::void_disturbed(connection, &before.catalog, &definer.catalog)?
        }
        _ => definer.catalog = (*before.catalog).clone(),
    }
    let level =
        |report: &SqlError| if report.state.0.starts_with(b"01") { Level::Warning } else { Level::Notice };
    if let Some(report) = definer.notice.take() {
        answer.effects_mut().notices.push(Notice { level: level(&report), report });
    }
    connection.context().locks.note_definition(&before.catalog, &definer.catalog, &definer.shown_locks);
    estimates::revise(connection, &before.catalog, &definer.catalog)?;
    let encoded = definer.catalog.encode();
    if encoded.len() > MAX_CATALOG_BYTES {
        fail!(LIMIT_EXCEEDED, "a database's definitions may take {} MiB", MAX_CATALOG_BYTES >> 20);
    }
    let schema = keep(&encoded, definer.catalog)?;
    connection.set_replanning(schema.has_partial_indexes)?;
    if !schema.has_unvalidated_keys {
        crate::run::forget_unvalidated(connection)?;
    }
    Ok((answer, schema))
}

impl<'a> Definer<'a> {
    pub fn new(runner: Runner<'a>, before: &'a Catalog) -> Self {
        let context = runner.connection.context();
        Self {
            runner,
            before,
            catalog: before.clone(),
            rights: context.rights().clone(),
            actor: context.actor.clone(),
            path: match context.actor.owns_database() {
                true => context.path.clone(),
                false => context.authority().usable(&context.catalog, context.path.clone()),
            },
            is_only: false,
            reserved: Default::default(),
            hidden_author: None,
            adopted: Vec::new(),
            shown_locks: Vec::new(),
            notice: None,
            slice: None,
            of_slice: Cell::default(),
            headway: Cell::new(Headway::Done),
        }
    }

    /// Returns an answer only if it is not the usual one.
    pub fn define(&mut self, tree: &Tree) -> Result<Option<Answer>> {
        let Tree::Definition(definition, schemas) = tree else {
            unreachable!("only a definition is planned as one")
        };
        self.authorize(definition, schemas)?;
        if self.slice.is_none() {
            self.shown_locks = self.weaker_locks(definition);
        }
        self.hidden_author = self.find_hidden_author()?;
        self.reserved = self.find_reserved()?;
        self.check_rows_untouched(definition)?;
        self.make_temporary_schema(definition)?;
        let answer = self.apply(definition)?;
        self.authorize_new_names()?;
        self.catalog.views.iter_mut().for_each(catalog::View::align_stand_in);
        self.check_unchanged()?;
        self.check_nothing_is_shadowed()?;
        self.check_temporary().map(|()| answer)
    }

    fn apply(&mut self, definition: &Definition) -> Result<Option<Answer>> {
        match definition {
            Definition::CreateTable(table, columns, constraints, likes) => {
                self.create_table(table, columns, constraints, likes)
            }
            Definition::CreateTableAs { table, columns, query, with_data } => {
                return self.create_table_as(table, columns, query, *with_data);
            }
            Definition::CreateMaterialized { table, columns, query, with_data } => {
                return self.create_materialized(table, columns, query, *with_data);
            }
            Definition::Refresh { name, concurrently, with_data } => {
                self.refresh(name, *concurrently, *with_data)
            }
            Definition::Trigger { name, table, change } => self.change_trigger(name, table, change),
            Definition::Policy { name, table, change } => self.change_policy(name, table, change),
            Definition::Grant(grant) => self.grant(grant),
            Definition::Disown { roles, heir } => self.disown(roles, heir.as_ref()),
            Definition::About(about) => self.about(about),
            Definition::Publications(names, change) => {
                names.iter().try_for_each(|name| self.change_publication(name, change))
            }
            Definition::CreateIndex(index) => self.create_index(index),
            Definition::CreateView(view) => self.create_view(view),
            Definition::CreateFleet(table) => self.create_fleet(table),
            Definition::CreateSchema { name, owner, if_not_exists } => {
                self.create_schema(name.as_ref(), owner.as_ref(), *if_not_exists)
            }
            Definition::DropSchemas { names, if_exists, cascade } => {
                self.drop_schemas(names, *if_exists, *cascade)
            }
            Definition::RenameSchema(name, to) => self.rename_schema(name, to),
            Definition::SetSchemaOwner(name, role) => {
                self.own_schema(name).map(|it| it.id).and_then(|id| self.set_owner(id, role))
            }
            Definition::CreateSequence { name, if_not_exists, options } => {
                let schema = self.home(name)?;
                if *if_not_exists && self.catalog.find_in(schema, &name.name).is_some() {
                    return Ok(None);
                }
                self.create_sequence((schema, name.name.clone()), Type::Int8, options, None).map(drop)
            }
            Definition::Alter { kind, name, if_exists, is_only, alteration } => match self.find(name) {
                None if *if_exists => self.check_absent(name),
                _ => {
                    self.is_only = *is_only;
                    self.alter(*kind, name, alteration)
                }
            },
            Definition::Drop { kind, names, if_exists, cascade } => {
                self.drop(*kind, names, *if_exists, *cascade)
            }
            Definition::Truncate { names, restart_identity, cascade } => {
                self.truncate(names, *restart_identity, *cascade)
            }
            Definition::VacuumFull(upkeep) => self.vacuum_full(upkeep),
            Definition::Comment { on, text } => self.comment(on, text.as_deref()),
        }?;
        self.settle_partitions()?;
        self.check_listed_tables()?;
        self.drop_stray_comments();
        Ok(None)
    }

    fn binder(&self) -> Binder<'_> {
        let mut binder =
            Binder::for_definition(&self.catalog, self.runner.connection.context().env.zone == Zone::UTC);
        binder.date_order = self.runner.connection.context().env.date_order;
        (binder.path, binder.temporary) = ((&*self.path).into(), self.catalog.temporary_in(&self.path));
        binder
    }

    fn find(&self, name: &Name) -> Option<Relation<'_>> {
        self.catalog.find(name, &self.path).filter(|_| self.check_reachable(name).is_ok())
    }

    /// Only a qualifier can lead to another session's temporary schema.
    fn check_reachable(&self, name: &Name) -> Result<()> {
        let Some(schema) = name.schema.as_ref().and_then(|it| self.catalog.find_schema(it)) else {
            return Ok(());
        };
        self.catalog.check_reachable(schema, self.catalog.temporary_in(&self.path))
    }

    fn is_composite(&self, name: &Name, path: &[Id]) -> bool {
        self.catalog
            .find_type(name, path)
            .is_some_and(|it| matches!(it.body, crate::objects::Body::Composite(_)))
    }

    fn relation(&self, name: &Name) -> Result<Relation<'_>> {
        self.check_reachable(name)?;
        if self.find(name).is_none() && self.is_composite(name, &self.path) {
            return refuse("a composite type as a relation");
        }
        self.catalog.relation(name, &self.path)
    }

    fn table_named(&self, name: &Name) -> Result<&Table> {
        self.check_reachable(name)?;
        self.catalog.table_named(name, &self.path)
    }

    /// The schema in which something of this name is created.
    fn home(&self, name: &Name) -> Result<Id> {
        self.check_reachable(name)?;
        let id = match (&name.schema, self.path.iter().find(|&&id| !self.catalog.is_temporary(id))) {
            (Some(schema), _) if schema == crate::temporary::PG_TEMP => {
                match self.catalog.schemas_for(name, &self.path).first() {
                    Some(id) => *id,
                    None => return refuse("this use of pg_temp"),
                }
            }
            (Some(schema), _) => self.catalog.schema(schema)?,
            (None, Some(first)) => *first,
            (None, None) => fail!(UNKNOWN_SCHEMA, "{}", naming::NO_SCHEMA_SELECTED),
        };
        if let Some((_, schema)) = SYSTEM_SCHEMAS.iter().find(|(own, _)| *own == id) {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied to create \"{schema}.{}\"", name.name);
        } else if self.catalog.is_temporary(id) {
            self.actor.privileges.require(crate::Privileges::CREATE, format_args!("temporary objects"))?;
        }
        self.require(&Need::new(id, Kind::Schema, Allowed::CREATE)).map(|()| id)
    }

    fn sqlite(&self, sql: &str) -> Result<()> {
        self.runner.connection.execute_once(sql)
    }

    /// Runs `DROP TABLE` or `DELETE FROM` on a table that may hold a client's rows.
    fn delete(&self, verb: &str, table: &Table) -> Result<()> {
        self.runner.connection.file.note_deletion();
        self.sqlite(&format!("{verb} {}", layout::table(table)))
    }

    /// Runs SQL that may call our functions, and returns whether it gave a row.
    fn run(&self, sql: &str) -> Result<bool> {
        self.run_without(None, sql)
    }

    /// The same, while the catalogs do not list the table that it is filling for the first time.
    fn run_without(&self, new: Option<Id>, sql: &str) -> Result<bool> {
        let (mut catalog, bytes) = account::measure(|| self.catalog.clone());
        account::spend(bytes / 8)?;
        catalog.tables.retain(|table| Some(table.id) != new);
        self.runner.connection.context().catalog = Arc::new(catalog);
        Ok(self.runner.first(&finish(sql), Inputs::default(), &[])?.is_some())
    }

    fn any_row(&self, table: &Table, condition: &str) -> Result<bool> {
        self.run(&format!("SELECT 1 FROM {} t WHERE {condition}", layout::table(table)))
    }

    /// The name for a new relation, or `None` if it is taken and that was expected.
    fn claim(&self, schema: Id, name: &str, if_not_exists: bool) -> Result<Option<String>> {
        if if_not_exists && self.catalog.find_in(schema, name).is_some() {
            Ok(None)
        } else {
            self.free(schema, name.into()).map(Some)
        }
    }

    /// For IF EXISTS, before it passes over a name that this database lacks.
    fn check_absent(&self, name: &Name) -> Result<()> {
        self.check_reachable(name)?;
        if crate::system::table(name, &self.path).is_some() {
            return Err(crate::catalog::no_relation(&name.name));
        }
        self.runner.connection.context().check_absent(name)
    }

    /// As in PostgreSQL, a table stays as it is while a cursor of its own session reads it.
    fn check_not_in_use(&self, id: Id, action: &str) -> Result<()> {
        let table = self.catalog.table(id);
        // A partitioned table counts as read with any one of its partitions, and each of those has its own turn.
        if !table.is_partitioned() && self.runner.connection.context().is_in_use(id) {
            let message = format!(
                "cannot {action} \"{}\" because it is being used by active queries in this session",
                table.name
            );
            return Err(SqlError::new(SqlState::OBJECT_IN_USE, message));
        }
        self.check_nothing_pending(id, action)
    }

    /// A deferred check speaks of a table as it was, so the table must stay so until the check is made.
    fn check_nothing_pending(&self, id: Id, action: &str) -> Result<()> {
        if run::has_pending_checks(self.runner.connection, &self.catalog, id)? {
            let message = format!(
                "cannot {action} \"{}\" because it has pending trigger events",
                self.catalog.table(id).name
            );
            let hint = "Make the deferred checks first, with SET CONSTRAINTS ALL IMMEDIATE.";
            return Err(SqlError::new(SqlState::OBJECT_IN_USE, message).with_hint(hint));
        }
        Ok(())
    }

    /// Hands the name back, if a new relation can have it.
    fn free(&self, schema: Id, name: String) -> Result<String> {
        let context = self.runner.connection.context();
        if context.is_missing {
            return naming::no_schema(&context.database);
        }
        if self.catalog.find_in(schema, &name).is_some() {
            fail!(DUPLICATE_TABLE, "relation \"{name}\" already exists");
        }
        if crate::system::table(&Name::plain(&*name), &[]).is_some() {
            return refuse(format_args!("a relation with the name of the system table {name}"));
        }
        if self.is_composite(&Name::plain(&name), &[schema]) {
            fail!(DUPLICATE_TABLE, "relation \"{name}\" already exists");
        } else if self.catalog.find_type(&Name::plain(&name), &[schema]).is_some() {
            fail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        if self.catalog.relations().count() >= MAX_RELATIONS {
            fail!(
                LIMIT_EXCEEDED,
                "a database can have at most {MAX_RELATIONS} tables, indexes, views and sequences"
            );
        }
        Ok(name)
    }

    /// Checks an expression over one row of a table, and readies it for the catalog.
    fn row_expression(&self, expr: &Expr, table: Id, purpose: Purpose) -> Result<Expression> {
        let mut expr = std::borrow::Cow::Borrowed(expr);
        if !self.reads_moments_as_stored() {
            self.respell_moments(expr.to_mut(), Some(self.catalog.table(table)));
        }
        let (mut binder, expr) = (self.binder(), &*self.qualified(&*expr)?);
        let (value, constants) = binder.with_constants(|binder| {
            binder.over_row(expr, self.catalog.table(table), STORED, purpose.clause())
        })?;
        refuse_subquery(expr, purpose.clause())?;
        if purpose != Purpose::Check && value.volatility != Volatility::Immutable {
            if ["pg_row", "pg_open_row", "pg_close_row"]
                .iter()
                .any(|name| crate::sqlite::draft::calls(&value.sql, name))
            {
                return refuse(format_args!("a composite value in {}", purpose.clause()));
            }
            fail!(INVALID_OBJECT_DEFINITION, "functions in {} must be marked IMMUTABLE", purpose.clause());
        }
        if matches!(purpose, Purpose::Check | Purpose::Predicate) {
            binder.require(value, Type::Bool, if purpose == Purpose::Check { "CHECK" } else { "WHERE" })?;
        }
        self.runner.fold(&constants, true)?.map_or(Ok(()), Err)?;
        // In the order of their first use, which is how `pg_constraint` lists them.
        let mut columns = Vec::new();
        for column in binder.used.iter().filter_map(|part| part.column) {
            columns.extend((!columns.contains(&column)).then_some(column));
        }
        Ok(Expression { text: syntax::stored(expr, syntax::expression)?, columns })
    }

    fn comment(&mut self, on: &Commented, comment: Option<&str>) -> Result<()> {
        let comment = comment.filter(|text| !text.is_empty()).map(String::from);
        let part = match on {
            Commented::Schema(name) => return self.own_schema(name).map(|schema| schema.comment = comment),
            Commented::Constraint(table, name) => {
                let table = self.table_named(table)?;
                let Some((id, _)) = table.constraints().find(|(_, own)| own == name) else {
                    return Err(constraint::no_constraint(table, name));
                };
                self.catalog.constraint_comments.retain(|(own, _)| *own != id);
                self.catalog.constraint_comments.extend(comment.map(|text| (id, text)));
                return Ok(());
            }
            Commented::Relation(kind, name) => {
                Part { relation: self.relation(name)?.of_kind(*kind)?.id(), column: None }
            }
            Commented::Column(name, column) => match self.relation(name)? {
                Relation::View(view) => {
                    Part { relation: view.id, column: Some(view::position(view, column)?) }
                }
                Relation::Table(table) => Part { relation: table.id, column: Some(table.position(column)?) },
                Relation::Index(..) | Relation::Sequence(_) => {
                    return refuse("a comment on this kind of column");
                }
            },
        };
        self.catalog.comments.retain(|(own, _)| *own != part);
        self.catalog.comments.extend(comment.map(|text| (part, text)));
        Ok(())
    }
}

/// PostgreSQL's name for something that was given none, such as `invoices_number_key`.
fn invent(table: &str, columns: &[&str], label: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let columns = columns.join("_");
    let candidate = |attempt: usize| {
        let label = if attempt == 0 { label.into() } else { format!("{label}{attempt}") };
        let (mut table, mut columns) = (table, &*columns);
        while table.len() + columns.len() + usize::from(!columns.is_empty()) + 1 + label.len()
            > MAX_NAME_BYTES
        {
            let longer = if table.len() > columns.len() { &mut table } else { &mut columns };
            *longer = &longer[..longer.floor_char_boundary(longer.len() - 1)];
        }
        [table, columns, &label].into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("_")
    };
    // After a refusal any name will do, since the definition will be discarded.
    (0..)
        .map(candidate)
        .find(|name| account::spend(1).is_err() || !is_taken(name))
        .expect("there are more numbers than names")
}

/// What an expression over a row is for.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Check,
    Key,
    Predicate,
    Generated,
}

impl Purpose {
    fn clause(self) -> &'static str {
        match self {
            Self::Check => "check constraints",
            Self::Key => "index expressions",
            Self::Predicate => "index predicates",
            Self::Generated => "column generation expressions",
        }
    }
}

fn refuse_subquery(expr: &Expr, clause: &str) -> Result<()> {
    if expr.has(|part| matches!(part, Met::Query(_))) {
        refuse(format_args!("a subquery in {clause}"))
    } else {
        Ok(())
    }
}
