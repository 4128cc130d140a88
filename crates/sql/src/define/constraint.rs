//! Declaring constraints, and checking that the rows already there keep them.

use sqlparser::ast::{
    self, ColumnOption, ConstraintCharacteristics, ConstraintReferenceMatchKind, DeferrableInitial, Expr,
    Ident, NullsDistinctOption, ReferentialAction, TableConstraint,
};
use values::{Coercion, Result, SqlError, SqlState, fail};

use super::{Definer, Purpose, STORED};
use crate::{
    bind::Place,
    catalog::{Action, Check, ForeignKey, Id, Index, IndexKind, Key, Table, Term},
    run::orphan,
    sqlite::layout,
    syntax::{self, refuse, refuse_any},
};

/// A constraint as written, beside a column or on its own.
pub struct Written<'a> {
    name: Option<&'a Ident>,
    column: Option<usize>,
    pub clause: Clause<'a>,
}

pub enum Clause<'a> {
    Key(IndexKind, &'a [ast::IndexColumn]),
    Check(&'a Expr),
    Foreign(&'a ast::ForeignKeyConstraint),
}

impl<'a> Written<'a> {
    pub fn of_table(constraint: &'a TableConstraint) -> Result<Self> {
        let (name, clause) = match constraint {
            TableConstraint::PrimaryKey(key) => (&key.name, Clause::primary(key)?),
            TableConstraint::Unique(key) => (&key.name, Clause::unique(key)?),
            TableConstraint::Check(check) => (&check.name, Clause::Check(&check.expr)),
            TableConstraint::ForeignKey(key) => (&key.name, Clause::Foreign(key)),
            other => return refuse(other),
        };
        Ok(Self { name: name.as_ref(), column: None, clause })
    }

    pub fn of_column(name: Option<&'a Ident>, option: &'a ColumnOption, column: usize) -> Result<Self> {
        let clause = match option {
            ColumnOption::PrimaryKey(key) => Clause::primary(key)?,
            ColumnOption::Unique(key) => Clause::unique(key)?,
            ColumnOption::Check(check) => Clause::Check(&check.expr),
            ColumnOption::ForeignKey(key) => Clause::Foreign(key),
            other => return refuse(other),
        };
        Ok(Self { name, column: Some(column), clause })
    }

    fn columns(&self, table: &Table, names: impl Iterator<Item = Result<String>>) -> Result<Vec<usize>> {
        self.column
            .map_or_else(|| names.map(|name| table.position(&name?)).collect(), |column| Ok(vec![column]))
    }
}

impl<'a> Clause<'a> {
    fn primary(key: &'a ast::PrimaryKeyConstraint) -> Result<Self> {
        refuse_any(&[(deferral(key.characteristics).0, "a deferrable primary key")])?;
        Ok(Self::Key(IndexKind::PrimaryKey, &key.columns))
    }

    fn unique(key: &'a ast::UniqueConstraint) -> Result<Self> {
        refuse_any(&[
            (deferral(key.characteristics).0, "a deferrable unique constraint"),
            (key.nulls_distinct == NullsDistinctOption::NotDistinct, "NULLS NOT DISTINCT"),
        ])?;
        Ok(Self::Key(IndexKind::UniqueConstraint, &key.columns))
    }
}

/// Whether it is deferrable, and whether deferred.
fn deferral(characteristics: Option<ConstraintCharacteristics>) -> (bool, bool) {
    let deferred = characteristics.is_some_and(|own| own.initially == Some(DeferrableInitial::Deferred));
    (deferred || characteristics.is_some_and(|own| own.deferrable == Some(true)), deferred)
}

fn action(written: Option<ReferentialAction>) -> Action {
    match written {
        None | Some(ReferentialAction::NoAction) => Action::Nothing,
        Some(ReferentialAction::Restrict) => Action::Restrict,
        Some(ReferentialAction::Cascade) => Action::Cascade,
        Some(ReferentialAction::SetNull) => Action::SetNull,
        Some(ReferentialAction::SetDefault) => Action::SetDefault,
    }
}

/// A constraint on its way into the catalog.
struct Declared<'a> {
    id: Id,
    table: Id,
    written: &'a Written<'a>,
    /// Then it has no rows to check.
    table_is_new: bool,
}

impl Definer<'_> {
    /// Adds a constraint to the catalog, as the last of its kind.
    pub(super) fn declare_constraint(&mut self, id: Id, written: &Written, table_is_new: bool) -> Result<()> {
        let table = self.catalog.table(id);
        if let Some(name) = written.name.map(syntax::name).filter(|name| table.has_constraint(name)) {
            if matches!(written.clause, Clause::Key(..)) {
                self.free(name.clone())?;
            }
            fail!(DUPLICATE_OBJECT, "constraint \"{name}\" for relation \"{}\" already exists", table.name);
        }
        let declared = Declared { id: self.catalog.new_id(), table: id, written, table_is_new };
        match written.clause {
            Clause::Check(expr) => self.declare_check(&declared, expr),
            Clause::Key(kind, keys) => self.declare_key(&declared, kind, keys),
            Clause::Foreign(key) => self.declare_foreign_key(&declared, key),
        }
    }

    fn constraint_name(&self, declared: &Declared, columns: &[usize], label: &str) -> String {
        let table = self.catalog.table(declared.table);
        declared
            .written
            .name
            .map_or_else(|| self.invent(&table.name, &table.names(columns), label), syntax::name)
    }

    fn declare_check(&mut self, declared: &Declared, expr: &Expr) -> Result<()> {
        let condition = self.row_expression(expr, declared.table, Purpose::Check)?;
        let named_after = if condition.columns.len() == 1 { &condition.columns[..] } else { &[] };
        let name = self.constraint_name(declared, named_after, "check");
        let check = Check { id: declared.id, name, condition, validated: declared.table_is_new };
        self.catalog.table_mut(declared.table).checks.push(check);
        Ok(())
    }

    fn declare_key(&mut self, declared: &Declared, kind: IndexKind, keys: &[ast::IndexColumn]) -> Result<()> {
        let table = self.catalog.table(declared.table);
        let names = keys.iter().map(|key| match &key.column.expr {
            Expr::Identifier(name) => Ok(syntax::name(name)),
            other => fail!(SYNTAX_ERROR, "syntax error at or near \"{other}\""),
        });
        let columns = declared.written.columns(table, names)?;
        let primary = kind == IndexKind::PrimaryKey;
        if primary && table.primary_key().is_some() {
            fail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            );
        }
        if (1..columns.len()).any(|at| columns[..at].contains(&columns[at])) {
            fail!(DUPLICATE_COLUMN, "a column appears twice in a constraint");
        }
        // As in PostgreSQL, CREATE TABLE makes one index of keys that say the same.
        let repeats = table.indexes.iter().any(|index| index.columns().as_ref() == Some(&columns));
        if repeats && declared.table_is_new && declared.written.name.is_none() {
            return Ok(());
        }
        let (named_after, label) = if primary { (&[][..], "pkey") } else { (&columns[..], "key") };
        let name = self.free(self.constraint_name(declared, named_after, label))?;
        let keys =
            columns.iter().map(|&column| Key { term: Term::Column(column), descending: false }).collect();
        let table = self.catalog.table_mut(declared.table);
        columns.iter().for_each(|&column| table.columns[column].not_null |= primary);
        table.indexes.push(Index { id: declared.id, name, kind, keys, predicate: None });
        Ok(())
    }

    fn declare_foreign_key(&mut self, declared: &Declared, key: &ast::ForeignKeyConstraint) -> Result<()> {
        let table = self.catalog.table(declared.table);
        let columns =
            declared.written.columns(table, key.columns.iter().map(|name| Ok(syntax::name(name))))?;
        let simple = matches!(key.match_kind, None | Some(ConstraintReferenceMatchKind::Simple));
        refuse_any(&[(!simple && columns.len() > 1, "MATCH FULL")])?;
        let (parent, parent_index, parent_columns) = self.referenced(key, columns.len())?;
        let (deferrable, deferred) = deferral(key.characteristics);
        let key = ForeignKey {
            id: declared.id,
            name: self.constraint_name(declared, &columns, "fkey"),
            columns,
            parent,
            parent_columns,
            parent_index,
            on_delete: action(key.on_delete),
            on_update: action(key.on_update),
            deferrable,
            deferred,
            validated: declared.table_is_new,
        };
        self.check_key_types(table, &key)?;
        self.catalog.table_mut(declared.table).foreign_keys.push(key);
        Ok(())
    }

    /// The table, unique index and columns that a foreign key refers to.
    fn referenced(&self, key: &ast::ForeignKeyConstraint, width: usize) -> Result<(Id, Id, Vec<usize>)> {
        let parent = self.catalog.table_named(&syntax::local(&key.foreign_table)?)?;
        let columns = match (&key.referred_columns[..], parent.primary_key().and_then(Index::columns)) {
            ([], Some(primary)) => primary,
            ([], None) => {
                fail!(UNDEFINED_OBJECT, "there is no primary key for referenced table \"{}\"", parent.name)
            }
            (names, _) => {
                names.iter().map(|name| parent.position(&syntax::name(name))).collect::<Result<_>>()?
            }
        };
        let Some(index) =
            parent.indexes.iter().find(|index| index.predicate.is_none() && index.makes_unique(&columns))
        else {
            fail!(
                INVALID_FOREIGN_KEY,
                "there is no unique constraint matching given keys for referenced table \"{}\"",
                parent.name
            );
        };
        if columns.len() != width {
            fail!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            );
        }
        Ok((parent.id, index.id, columns))
    }

    fn check_key_types(&self, table: &Table, key: &ForeignKey) -> Result<()> {
        let parent = self.catalog.table(key.parent);
        for (&own, &theirs) in key.columns.iter().zip(&key.parent_columns) {
            let (own, theirs) = (table.columns[own].ty, parent.columns[theirs].ty);
            if !(own.is_integer() && theirs.is_integer() || values::can_cast(own, theirs, Coercion::Implicit))
            {
                let message = format!("foreign key constraint \"{}\" cannot be implemented", key.name);
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_detail(format!("Key columns are of incompatible types: {own} and {theirs}.")));
            }
        }
        Ok(())
    }

    /// Checks the rows against the CHECK or foreign key of this name, and notes that it has.
    pub(super) fn validate(&mut self, id: Id, name: &str) -> Result<()> {
        let table = self.catalog.table(id);
        if let Some(check) = table.checks.iter().find(|check| check.name == name) {
            let condition = self.binder().stored_condition(&check.condition, table, STORED)?;
            if self.any_row(table, &format!("NOT {}", condition.sql))? {
                let message = format!(
                    "check constraint \"{name}\" of relation \"{}\" is violated by some row",
                    table.name
                );
                return Err(SqlError::new(SqlState::CHECK_VIOLATION, message)
                    .with_table(&table.name)
                    .with_constraint(name));
            }
        } else if let Some(key) = table.foreign_keys.iter().find(|key| key.name == name) {
            let refers = self.binder().refers((table, STORED), key, Place::Source("p"))?.sql;
            let whole: String = key
                .columns
                .iter()
                .map(|&at| format!("{} IS NOT NULL AND ", STORED.value(table, at).sql))
                .collect();
            let parent = layout::table(self.catalog.table(key.parent));
            if self.any_row(table, &format!("{whole}NOT EXISTS (SELECT 1 FROM {parent} p WHERE {refers})"))? {
                return Err(orphan(table, key));
            }
            self.sqlite(&format!("DELETE {}", deferred_rows(key)))?;
        } else {
            return Err(no_constraint(table, name));
        }
        let table = self.catalog.table_mut(id);
        table.checks.iter_mut().for_each(|check| check.validated |= check.name == name);
        table.foreign_keys.iter_mut().for_each(|key| key.validated |= key.name == name);
        Ok(())
    }

    /// After a column has changed its type. A constraint that is NOT VALID need only still make sense.
    pub(super) fn revalidate(&mut self, id: Id, position: usize) -> Result<()> {
        let (table, mut due) = (self.catalog.table(id), Vec::new());
        for check in table.checks.iter().filter(|check| check.condition.columns.contains(&position)) {
            self.binder().stored_condition(&check.condition, table, STORED)?;
            due.extend(check.validated.then(|| (id, check.name.clone())));
        }
        for (table, key) in self.catalog.foreign_keys() {
            if (table.id == id && key.columns.contains(&position))
                || (key.parent == id && key.parent_columns.contains(&position))
            {
                self.check_key_types(table, key)?;
                // Notes of deferred rows hold values of the old type, so they cannot wait for COMMIT.
                if key.validated || self.run(&format!("SELECT 1 {}", deferred_rows(key)))? {
                    due.push((table.id, key.name.clone()));
                }
            }
        }
        due.into_iter().try_for_each(|(table, name)| self.validate(table, &name))
    }

    /// `value` is what a column holds, or is about to.
    pub(super) fn validate_not_null(&self, table: &Table, position: usize, value: &str) -> Result<()> {
        if self.any_row(table, &format!("{value} IS NULL"))? {
            let (column, table) = (&table.columns[position].name, &table.name);
            let message = format!("column \"{column}\" of relation \"{table}\" contains null values");
            return Err(SqlError::new(SqlState::NOT_NULL_VIOLATION, message)
                .with_table(table)
                .with_column(column));
        }
        Ok(())
    }
}

/// The notes of rows that break a deferred key, from FROM on.
fn deferred_rows(key: &ForeignKey) -> String {
    format!("FROM {} WHERE foreign_key = {} AND value <> x''", layout::DEFERRED, key.id)
}

pub fn no_constraint(table: &Table, name: &str) -> SqlError {
    SqlError::new(
        SqlState::UNDEFINED_OBJECT,
        format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name),
    )
}
