//! Changing a column's type.

use sqlparser::ast::Expr;
use values::{Env, Result, SqlError, SqlState, Type, fail};

use super::{
    Definer, STORED,
    alter::generated_from,
    constraint::contains_nulls,
    refuse_subquery,
    rename::expressions,
    table::{check_column_type, collation},
    tree::{ColumnChange, Operation},
};
use crate::{
    bind::Binder,
    catalog::{Column, Expression, Fill, Id, Index, IndexKind, Part, Table},
    objects::Declared,
    sqlite::layout::DEFERRED,
    syntax::{self, refuse},
    system::spell::{self, Style},
};

impl Definer<'_> {
    /// Makes all of a statement's changes of type at once. Each value is worked out once, from the row as it was, and
    /// the constraints see only the finished rows.
    pub(super) fn retype(&mut self, id: Id, operations: &[&Operation]) -> Result<()> {
        let (old, mut binder) = (self.catalog.table(id), self.binder());
        let (mut columns, mut values, mut keeps_values) = (Vec::new(), Vec::new(), true);
        for operation in operations {
            let Operation::AlterColumn(name, ColumnChange::Retype { data_type, collation: written, using }) =
                operation
            else {
                unreachable!("they were picked as changes of type")
            };
            let position = old.position(name)?;
            if old.triggers.iter().any(|trigger| trigger.names_column(position)) {
                return refuse("changing the type of a column that a trigger names");
            }
            let mut column = old.columns[position].clone();
            if let (Some(using), Fill::Generated(_)) = (using, &column.fill) {
                binder.over_row(&*self.qualified(&**using)?, old, STORED, "transform expressions")?;
                fail!(
                    INVALID_COLUMN_DEFINITION,
                    "cannot specify USING when altering type of generated column"
                );
            }
            Declared { ty: column.ty, typmod: column.typmod, domain: column.domain } =
                self.data_type(data_type)?;
            (column.collation, column.storage) = (collation(written.as_ref(), column.ty)?, None);
            check_column_type(&column)?;
            let value = self.converted(&mut binder, old, position, &column, using.as_deref())?;
            keeps_values &= value.is_none() && is_alike(&old.columns[position], &column);
            values.extend(value.map(|value| (position, value)));
            columns.push((position, column));
        }
        self.authorize_calls(&binder)?;
        for (position, column) in &mut columns {
            if let Fill::Identity { sequence, always: _ } = column.fill {
                self.retype_sequence(sequence, column.ty)?;
            }
            self.pin_types(id, *position, column.ty)?;
        }
        for (position, column) in &columns {
            let own = &mut self.catalog.table_mut(id).columns[*position];
            *own = Column { fill: own.fill.clone(), ..column.clone() };
            self.binder().fill(&self.catalog.table(id).columns[*position])?;
        }
        let mut due = Vec::new();
        for (position, _) in &columns {
            let own = self.remake_constraints(id, *position, keeps_values)?;
            due.extend(Vec::from_iter(own.into_iter().filter(|constraint| !due.contains(constraint))));
        }
        if !values.is_empty() {
            self.rebuild(id, &values).map_err(|error| {
                let mut nulls = values.iter().map(|(at, _)| contains_nulls(self.catalog.table(id), *at));
                nulls.find(|null| null.message == error.message).unwrap_or(error)
            })?;
        }
        due.into_iter().try_for_each(|(table, name)| self.validate(table, &name))
    }

    /// The SQL of a column's value in its new type. `None` if its cells and its indexes can stay as they are.
    fn converted(
        &self,
        binder: &mut Binder,
        table: &Table,
        position: usize,
        column: &Column,
        using: Option<&Expr>,
    ) -> Result<Option<String>> {
        self.refuse_if_viewed(Part { relation: table.id, column: Some(position) })?;
        if generated_from(table, position).is_some() {
            return refuse("changing the type of a column that a generated column uses");
        }
        let old = STORED.value(table, position);
        using.into_iter().try_for_each(|using| refuse_subquery(using, "USING"))?;
        let are_in_utc =
            [old.ty, column.ty].iter().all(|ty| matches!(ty, Type::Timestamp | Type::Timestamptz))
                && self.runner.connection.context().env.zone == values::Zone::UTC;
        // Frameworks spell out the cast that would be made anyway.
        let is_wider = (column.ty == old.ty || are_in_utc) && column.typmod.admits(old.typmod, old.ty);
        let using = using.filter(|using| !is_wider || !self.is_cast_of(using, column));
        let (mut value, constants) = binder.with_constants(|binder| match using {
            Some(using) => binder.over_row(&*self.qualified(using)?, table, STORED, "transform expressions"),
            None => Ok(old.clone()),
        })?;
        self.runner.fold(&constants, true)?.map_or(Ok(()), Err)?;
        if is_wider && using.is_none() {
            (value.ty, value.typmod) = (column.ty, column.typmod);
        }
        let value = binder.assign(value, column).map_err(|error| match error.state {
            SqlState::DATATYPE_MISMATCH => SqlError::new(
                error.state,
                format!("column \"{}\" cannot be cast automatically to type {}", column.name, column.ty),
            )
            .with_hint("You might need to specify USING."),
            _ => error,
        })?;
        let in_expression = |index: &Index| {
            index.mentions(position)
                && (index.predicate.is_some()
                    || index.columns().is_none()
                    || index.kind == IndexKind::Exclusion)
        };
        let mut retyped = table.clone();
        retyped.columns[position] = column.clone();
        let entries = |table: &Table, index: &Index| {
            let keys = self.binder().index_keys(table, index, STORED).ok()?;
            Some((
                Vec::from_iter(keys.iter().map(|key| key.collated())),
                self.binder().index_filter(table, index, STORED).ok()?,
            ))
        };
        let keeps_entries = |index: &Index| {
            is_alike(&table.columns[position], column)
                && entries(table, index).is_some_and(|before| Some(before) == entries(&retyped, index))
        };
        let same_cells = value.sql == old.sql
            && value.ty.collation() == old.ty.collation()
            && table.indexes.iter().all(|index| !in_expression(index) || keeps_entries(index));
        Ok(match (same_cells, column.not_null) {
            (true, _) => None,
            (false, false) => Some(value.sql),
            (false, true) => Some(format!(
                "coalesce({}, {})",
                value.sql,
                binder.failure(&contains_nulls(table, position))?
            )),
        })
    }

    /// Whether it only casts the column of that name to this one's type.
    fn is_cast_of(&self, using: &Expr, column: &Column) -> bool {
        matches!(using, Expr::Cast { expr, data_type, kind: _, format: None }
            if matches!(&**expr, Expr::Identifier(name) if syntax::name(name) == column.name)
                && self.data_type(data_type) == Ok(column.declared()))
    }

    /// Sees that the constraints on a column still make sense, and returns those that the rows must be
    /// checked against. PostgreSQL makes each again, so they are now the last to be checked in a write.
    fn remake_constraints(
        &mut self,
        id: Id,
        position: usize,
        keeps_values: bool,
    ) -> Result<Vec<(Id, String)>> {
        let (table, mut due, mut remade) = (self.catalog.table(id), Vec::new(), Vec::new());
        for check in table.checks.iter().filter(|check| check.condition.columns.contains(&position)) {
            self.binder().stored_condition(&check.condition, table, STORED)?;
            due.extend(check.validated.then(|| (id, check.name.clone())));
        }
        for (child, key) in self.catalog.foreign_keys() {
            if (child.id == id && key.columns.contains(&position))
                || (key.parent == id && key.parent_columns.contains(&position))
            {
                self.check_key_types(child, key)?;
                // Notes of deferred rows hold values of the old type.
                let notes = format!("FROM {DEFERRED} WHERE foreign_key = {}", key.id);
                if self.run(&format!("SELECT 1 {notes} AND length(value) > 1"))? {
                    return refuse("changing the type of a key that is broken for now");
                }
                self.sqlite(&format!("DELETE {notes}"))?;
                due.extend((key.validated && !keeps_values).then(|| (child.id, key.name.clone())));
                remade.push((key.id, child.id));
            }
        }
        remade.sort_unstable();
        for (old, child) in remade {
            let (new, keys) = (self.catalog.new_id(), &mut self.catalog.table_mut(child).foreign_keys);
            keys.iter_mut()
                .filter(|key| key.id == old)
                .for_each(|key| (key.id, key.ignores_child, key.ignores_parent) = (new, false, false));
            keys.sort_by_key(|key| key.id);
            self.catalog
                .constraint_comments
                .iter_mut()
                .filter(|(id, _)| *id == old)
                .for_each(|(id, _)| *id = new);
        }
        let age =
            |index: &Index| (index.mentions(position), index.mentions(position) && !index.is_constraint());
        self.catalog.table_mut(id).indexes.sort_by_key(age);
        Ok(due)
    }

    /// What was written for the old type goes on meaning what it did: in `DEFAULT '2027-1-1'` or `price > 0`,
    /// the constants had taken that type. So the casts are written out.
    fn pin_types(&mut self, id: Id, position: usize, new: Type) -> Result<()> {
        let (old, env) = (self.catalog.table(id), Env::default());
        let (mut table, style) = (old.clone(), Style { pretty: false, env: &env, names: None });
        let meaning = |text: &str| {
            let expression = Expression { text: text.into(), columns: Vec::new() };
            self.binder().stored(&expression, old, STORED).map(|value| value.sql).ok()
        };
        // SQLite cannot index every other spelling, such as `= ANY` of a list that reads columns.
        let is_indexed = |text: &str| old.indexed_expressions().any(|indexed| indexed == text);
        let both = [old.columns[position].ty, new];
        let means_the_same = both[0] == both[1]
            || both.iter().all(|ty| ty.is_integer())
            || both.iter().all(|ty| matches!(ty, Type::Text | Type::Varchar));
        for Expression { text, columns } in expressions(&mut table) {
            if columns.contains(&position)
                && let Some((pinned, _)) = spell::key(style, old, text)
                && meaning(&pinned).is_some_and(|sql| !is_indexed(text) || Some(sql) == meaning(text))
            {
                *text = pinned;
            } else if columns.contains(&position) && !means_the_same {
                return Err(SqlError::unsupported(
                    format_args!("this change of type under the expression {text:.60}"),
                    "Drop its index or constraint first, and create it again afterwards.",
                ));
            }
        }
        if let Fill::Default(text) = &mut table.columns[position].fill
            && let Some(pinned) = spell::fill(style, old, &old.columns[position], text)
            && meaning(&pinned).is_some()
        {
            *text = pinned;
        }
        *self.catalog.table_mut(id) = table;
        Ok(())
    }
}

/// Whether the same cells mean the same in both, and compare alike.
fn is_alike(old: &Column, new: &Column) -> bool {
    let is_text = |column: &Column| matches!(column.ty, Type::Text | Type::Varchar);
    (old.ty == new.ty || is_text(old) && is_text(new)) && old.collation == new.collation
}
