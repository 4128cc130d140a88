//! ALTER TABLE. Most forms touch only the catalog. Changing the primary key, or a type in a way that
//! changes its cells, copies the table.

use sqlparser::ast::{
    self, AlterColumnOperation, AlterTableOperation, DropBehavior, Expr, Ident, RenameTableNameKind,
};
use values::{Cell, Result, SqlError, SqlState, fail};

use super::{
    Definer, OLD_TABLE, STORED,
    constraint::{Clause, Written, no_constraint},
    drop::may_go,
    index::duplicated,
    refuse_subquery,
};
use crate::{
    bind::Place,
    catalog::{Column, Fill, Id, Index, IndexKind, Part, Relation, Table},
    run::Inputs,
    sqlite::layout,
    syntax::{self, refuse, refuse_any},
};

/// PostgreSQL takes the operations of one statement kind by kind, however they were written.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drop,
    Retype,
    AddColumn,
    SetNotNull,
    AddConstraint,
    Rest,
}

fn pass(operation: &AlterTableOperation) -> Pass {
    use {AlterColumnOperation::*, AlterTableOperation::*};
    match operation {
        DropColumn { .. } | DropConstraint { .. } | AlterColumn { op: DropDefault | DropNotNull, .. } => {
            Pass::Drop
        }
        AlterColumn { op: SetDataType { .. }, .. } => Pass::Retype,
        AddColumn { .. } => Pass::AddColumn,
        AlterColumn { op: SetNotNull, .. } => Pass::SetNotNull,
        AddConstraint { .. } => Pass::AddConstraint,
        _ => Pass::Rest,
    }
}

/// By [`Pass`]. But PostgreSQL works out every new type's values from the rows as they were, and we take
/// operations in turn. So a change of type that reads a column goes before the operation that changes that one.
fn in_order(operations: &[AlterTableOperation]) -> Result<Vec<&AlterTableOperation>> {
    use AlterTableOperation::{AlterColumn, DropColumn, RenameColumn, RenameConstraint};
    let mut sorted: Vec<_> = operations.iter().collect();
    sorted.sort_by_key(|operation| pass(operation));
    let (mut early, mut rest, mut changed) = (Vec::new(), Vec::new(), Vec::new());
    for operation in sorted {
        let mut reads_a_change = false;
        match operation {
            DropColumn { column_names, .. } => changed.extend(column_names.iter().map(syntax::name)),
            AlterColumn { column_name, op: AlterColumnOperation::SetDataType { using, .. } } => {
                let name = syntax::name(column_name);
                reads_a_change = using.iter().flat_map(syntax::words).any(|word| changed.contains(&word));
                let naming_it = || operations.iter().filter(|any| syntax::words(any).contains(&name)).count();
                if changed.contains(&name) || (reads_a_change && naming_it() > 1) {
                    let hint = "Use one ALTER TABLE for each.";
                    return Err(SqlError::unsupported("changes of type that depend on each other", hint));
                }
                changed.push(name);
            }
            RenameColumn { .. } | RenameConstraint { .. } if operations.len() > 1 => {
                fail!(SYNTAX_ERROR, "syntax error at or near \"RENAME\"")
            }
            _ => {}
        }
        if reads_a_change || changed.is_empty() { early.push(operation) } else { rest.push(operation) }
    }
    Ok([early, rest].concat())
}

impl Definer<'_> {
    pub(super) fn alter_table(&mut self, alter: &ast::AlterTable) -> Result<()> {
        let name = syntax::local(&alter.name)?;
        refuse_any(&[(alter.table_type.is_some(), "altering this kind of table")])?;
        if alter.if_exists && self.catalog.find(&name).is_none() {
            return Ok(());
        }
        if let [AlterTableOperation::RenameTable { table_name: RenameTableNameKind::To(to) }] =
            &alter.operations[..]
        {
            return self.rename(self.catalog.relation(&name)?.id(), to);
        }
        let Relation::Table(&Table { id, .. }) = self.catalog.relation(&name)? else {
            return refuse("ALTER TABLE on anything but a table");
        };
        let (rest, first): (Vec<_>, Vec<_>) =
            in_order(&alter.operations)?.into_iter().partition(|operation| pass(operation) == Pass::Rest);
        let mut constraints = Vec::new();
        first.into_iter().try_for_each(|operation| self.alter(id, operation, &mut constraints))?;
        // Keys come first, for a foreign key may need one.
        constraints.sort_by_key(|(written, _)| !matches!(written.clause, Clause::Key(..)));
        constraints
            .drain(..)
            .try_for_each(|(written, validate)| self.add_constraint(id, &written, validate))?;
        rest.into_iter().try_for_each(|operation| self.alter(id, operation, &mut constraints))?;
        self.check_fills(id)?;
        self.check_names(id)
    }

    /// New `constraints` wait until all columns are there, each with whether to check the old rows.
    fn alter<'o>(
        &mut self,
        id: Id,
        operation: &'o AlterTableOperation,
        constraints: &mut Vec<(Written<'o>, bool)>,
    ) -> Result<()> {
        use AlterTableOperation::*;
        let table = self.catalog.table(id);
        let position = |name: &Ident| table.position(&syntax::name(name));
        let cascades = |behavior: &Option<DropBehavior>| *behavior == Some(DropBehavior::Cascade);
        match operation {
            AddColumn { if_not_exists: true, column_def, .. } if position(&column_def.name).is_ok() => Ok(()),
            AddColumn { column_def, .. } => {
                constraints
                    .extend(self.add_column(id, column_def)?.into_iter().map(|written| (written, true)));
                Ok(())
            }
            AddConstraint { constraint, not_valid } => {
                constraints.push((Written::of_table(constraint)?, !not_valid));
                Ok(())
            }
            ValidateConstraint { name } => self.validate(id, &syntax::name(name)),
            DropConstraint { if_exists, name, drop_behavior } => match syntax::name(name) {
                name if table.has_constraint(&name) => {
                    self.drop_constraint(id, &name, cascades(drop_behavior))
                }
                _ if *if_exists => Ok(()),
                name => Err(no_constraint(table, &name)),
            },
            DropColumn { column_names, if_exists, drop_behavior, .. } if let [name] = &column_names[..] => {
                match position(name) {
                    Err(_) if *if_exists => Ok(()),
                    position => self.drop_column(id, position?, cascades(drop_behavior)),
                }
            }
            RenameColumn { old_column_name, new_column_name } => {
                self.rename_column(id, position(old_column_name)?, new_column_name)
            }
            RenameConstraint { old_name, new_name } => {
                self.rename_constraint(id, &syntax::name(old_name), syntax::name(new_name))
            }
            AlterColumn { column_name, op } => self.alter_column(id, position(column_name)?, op),
            // How a table is stored is ours to say.
            SetOptionsParens { .. } | ResetOptions { .. } | SetLogged | SetUnlogged => Ok(()),
            other => refuse(format_args!("ALTER TABLE ... {other}")),
        }
    }

    /// Returns its constraints, which are yet to be added.
    fn add_column<'d>(&mut self, id: Id, definition: &'d ast::ColumnDef) -> Result<Vec<Written<'d>>> {
        let position = self.declare_column(id, definition)?;
        let constraints = self.column_options(id, position, definition)?;
        self.check_fills(id)?;
        let table = self.catalog.table(id);
        let (column, name) = (&table.columns[position], layout::table(table));
        let mut binder = self.binder();
        let generated = binder.generated(column, table, Place::Bare)?;
        let (varies, value) = (generated.is_some(), generated.map_or_else(|| binder.fill(column), Ok)?);

        // Old rows are not rewritten for a value that they all share: SQLite supplies it on reading.
        let mut shared = None;
        if !varies && binder.volatile_calls == 0 {
            let value = self.runner.value(&value.clone().into_scalar(), Inputs::default())?;
            let cell = column.ty.to_cell(&value);
            shared =
                layout::literal(&cell).filter(|_| !matches!(&cell, Cell::Text(text) if text.contains('$')));
        }
        let default = shared.as_deref().unwrap_or("NULL");
        self.sqlite(&format!(
            "ALTER TABLE {name} ADD COLUMN {} DEFAULT {default}",
            layout::column_definition(table, position)
        ))?;
        if shared.is_none() {
            self.run(&format!("UPDATE {name} SET {} = {}", layout::column(table, position), value.sql))?;
        }
        if column.not_null && default == "NULL" {
            self.validate_not_null(table, position, &STORED.value(table, position).sql)?;
        }
        Ok(constraints)
    }

    fn add_constraint(&mut self, id: Id, written: &Written, validate: bool) -> Result<()> {
        self.declare_constraint(id, written, false)?;
        let table = self.catalog.table(id);
        let name = match written.clause {
            Clause::Key(IndexKind::PrimaryKey, _) => {
                let not_null =
                    |position| self.validate_not_null(table, position, &STORED.value(table, position).sql);
                layout::locator(table).into_iter().try_for_each(not_null)?;
                return self.rebuild(id, None);
            }
            Clause::Key(..) => {
                return self.store_index(table, table.indexes.last().expect("it was just declared"));
            }
            Clause::Check(_) => table.checks.last().map(|check| check.name.clone()),
            Clause::Foreign(_) => table.foreign_keys.last().map(|key| key.name.clone()),
        };
        name.filter(|_| validate).map_or(Ok(()), |name| self.validate(id, &name))
    }

    fn drop_constraint(&mut self, id: Id, name: &str, cascade: bool) -> Result<()> {
        if let Some(index) =
            self.catalog.table(id).indexes.iter().find(|index| index.name == name && index.is_constraint())
        {
            return self.drop_index(id, index.id, cascade);
        }
        self.catalog.table_mut(id).checks.retain(|check| check.name != name);
        self.drop_foreign_keys(|table, key| table == id && key.name == name, true)
    }

    /// Its cells stay where they are, as in PostgreSQL.
    fn drop_column(&mut self, id: Id, position: usize, cascade: bool) -> Result<()> {
        let table = self.catalog.table_mut(id);
        table.columns[position].fill = Fill::Null;
        table.checks.retain(|check| !check.condition.columns.contains(&position));
        while let Some((at, generated)) = generated_from(self.catalog.table(id), position) {
            may_go(cascade, format_args!("column {}", generated.name))?;
            self.drop_column(id, at, cascade)?;
        }
        let goes = |part: &Part| *part == Part { relation: id, column: Some(position) };
        self.drop_what_names(goes, cascade)?;
        self.drop_dependents(&goes, cascade)?;
        self.drop_foreign_keys(|table, key| table == id && key.columns.contains(&position), true)?;
        while let Some(index) = self.catalog.table(id).indexes.iter().find(|index| index.mentions(position)) {
            self.drop_index(id, index.id, cascade)?;
        }
        self.set_column_name(id, position, format!("........pg.dropped.{}........", position + 1))?;
        let column = &mut self.catalog.table_mut(id).columns[position];
        (column.dropped, column.not_null) = (true, false);
        Ok(())
    }

    fn alter_column(&mut self, id: Id, position: usize, operation: &AlterColumnOperation) -> Result<()> {
        use AlterColumnOperation::*;
        let table = self.catalog.table(id);
        let mut column = table.columns[position].clone();
        let name = &column.name;
        match (operation, &column.fill) {
            (SetDefault { .. } | DropDefault, Fill::Identity { .. } | Fill::Generated(_))
            | (DropNotNull, Fill::Identity { .. }) => {
                fail!(
                    SYNTAX_ERROR,
                    "column \"{name}\" of relation \"{}\" is an identity or generated column",
                    table.name
                )
            }
            (SetDefault { value }, _) => column.fill = self.default(value)?,
            (DropDefault, _) => column.fill = Fill::Null,
            (SetNotNull, _) => {
                self.validate_not_null(table, position, &STORED.value(table, position).sql)?;
                column.not_null = true;
            }
            (DropNotNull, _) if table.primary_key().is_some_and(|key| key.mentions(position)) => {
                fail!(INVALID_TABLE_DEFINITION, "column \"{name}\" is in a primary key")
            }
            (DropNotNull, _) => column.not_null = false,
            (AddGenerated { generated_as, sequence_options }, Fill::Null) if column.not_null => {
                return self.make_identity(id, position, generated_as.as_ref(), sequence_options.as_deref());
            }
            (AddGenerated { .. }, _) => {
                fail!(WRONG_OBJECT_STATE, "column \"{name}\" must be NOT NULL and have no default")
            }
            (SetDataType { data_type, using, .. }, _) => {
                (column.ty, column.typmod) = syntax::data_type(data_type)?;
                return self.retype(id, position, column, using.as_ref());
            }
            (other, _) => return refuse(format_args!("ALTER COLUMN ... {other}")),
        }
        self.catalog.table_mut(id).columns[position] = column;
        Ok(())
    }

    fn retype(&mut self, id: Id, position: usize, column: Column, using: Option<&Expr>) -> Result<()> {
        self.refuse_if_viewed(Part { relation: id, column: Some(position) })?;
        let table = self.catalog.table(id);
        if generated_from(table, position).is_some() {
            return refuse("changing the type of a column that a generated column uses");
        }
        let (mut binder, old) = (self.binder(), STORED.value(table, position));
        using.into_iter().try_for_each(|using| refuse_subquery(using, "USING"))?;
        let value = using.map_or(Ok(old.clone()), |using| {
            binder.over_row(using, table, STORED, "transform expressions")
        })?;
        let value = binder.assign(value, &column).map_err(|error| match error.state {
            SqlState::DATATYPE_MISMATCH => SqlError::new(
                error.state,
                format!("column \"{}\" cannot be cast automatically to type {}", column.name, column.ty),
            )
            .with_hint("You might need to specify USING."),
            _ => error,
        })?;
        let in_expression = |index: &Index| {
            index.mentions(position) && (index.predicate.is_some() || index.columns().is_none())
        };
        let same_cells = value.sql == old.sql
            && value.ty.collation() == old.ty.collation()
            && !table.indexes.iter().any(in_expression);
        if column.not_null && !same_cells {
            self.validate_not_null(table, position, &value.sql)?;
        }
        if let Fill::Identity { sequence, .. } = column.fill {
            self.retype_sequence(sequence, column.ty)?;
        }
        self.catalog.table_mut(id).columns[position] = column;
        if !same_cells {
            self.rebuild(id, Some((position, &value.sql)))?;
        }
        self.revalidate(id, position)
    }

    /// Copies a table into the layout that the catalog now asks for, perhaps with a new value for one column.
    pub(super) fn rebuild(&self, id: Id, changed: Option<(usize, &str)>) -> Result<()> {
        let table = self.catalog.table(id);
        let name = layout::table(table);
        self.sqlite(&format!("ALTER TABLE {name} RENAME TO {OLD_TABLE}"))?;
        self.store_table(id)?;
        let value = |(position, column): (usize, &Column)| match changed {
            Some((at, value)) if at == position => value.to_owned(),
            _ if column.dropped => "NULL".into(),
            _ => STORED.value(table, position).sql,
        };
        let values = table.columns.iter().enumerate().map(value).collect::<Vec<_>>().join(", ");
        self.run(&format!("INSERT INTO {name} SELECT {values} FROM {OLD_TABLE} t")).map_err(|error| {
            table.primary_key().into_iter().fold(error, |error, key| duplicated(error, table, key))
        })?;
        self.sqlite(&format!("DROP TABLE {OLD_TABLE}"))?;
        self.store_indexes(id)
    }
}

fn generated_from(table: &Table, position: usize) -> Option<(usize, &Column)> {
    table
        .live_columns()
        .find(|(_, column)| matches!(&column.fill, Fill::Generated(from) if from.columns.contains(&position)))
}
