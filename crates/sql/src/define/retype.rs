//! Changing a column's type.

use sqlparser::ast::Expr;
use values::{Env, Result, SqlError, SqlState, Type};

use super::{Definer, STORED, alter::generated_from, refuse_subquery, rename::expressions};
use crate::{
    catalog::{Column, Expression, Fill, Id, Index, IndexKind, Part},
    sqlite::layout::DEFERRED,
    syntax::refuse,
    system::spell::{self, Style},
};

impl Definer<'_> {
    pub(super) fn retype(
        &mut self,
        id: Id,
        position: usize,
        mut column: Column,
        using: Option<&Expr>,
    ) -> Result<()> {
        self.refuse_if_viewed(Part { relation: id, column: Some(position) })?;
        let table = self.catalog.table(id);
        if generated_from(table, position).is_some() {
            return refuse("changing the type of a column that a generated column uses");
        }
        let (mut binder, old) = (self.binder(), STORED.value(table, position));
        using.into_iter().try_for_each(|using| refuse_subquery(using, "USING"))?;
        let value = using.map_or(Ok(old.clone()), |using| {
            binder.over_row(&*self.qualified(using)?, table, STORED, "transform expressions")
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
            index.mentions(position)
                && (index.predicate.is_some()
                    || index.columns().is_none()
                    || index.kind == IndexKind::Exclusion)
        };
        let same_cells = value.sql == old.sql
            && value.ty.collation() == old.ty.collation()
            && !table.indexes.iter().any(in_expression);
        if column.not_null && !same_cells {
            self.validate_not_null(table, position, &value.sql)?;
        }
        if let Fill::Identity { sequence, always: _ } = column.fill {
            self.retype_sequence(sequence, column.ty)?;
        }
        column.fill = self.pin_types(id, position, column.ty)?;
        self.binder().fill(&column)?;
        self.catalog.table_mut(id).columns[position] = column;
        let due = self.remake_constraints(id, position)?;
        if !same_cells {
            self.rebuild(id, Some((position, &value.sql)))?;
        }
        due.into_iter().try_for_each(|(table, name)| self.validate(table, &name))
    }

    /// Sees that the constraints on a column still make sense, and returns those that the rows must be
    /// checked against. PostgreSQL makes each again, so they are now the last to be checked in a write.
    fn remake_constraints(&mut self, id: Id, position: usize) -> Result<Vec<(Id, String)>> {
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
                due.extend(key.validated.then(|| (child.id, key.name.clone())));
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
    /// the constants had taken that type. So the casts are written out. Returns the column's fill.
    fn pin_types(&mut self, id: Id, position: usize, new: Type) -> Result<Fill> {
        let (old, env) = (self.catalog.table(id), Env::default());
        let (mut table, style) = (old.clone(), Style { pretty: false, env: &env, names: None });
        let meaning = |text: &str| {
            let expression = Expression { text: text.into(), columns: Vec::new() };
            self.binder().stored(&expression, old, STORED).map(|value| value.sql).ok()
        };
        // IN is spelt as `= ANY`, which SQLite cannot index.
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
        let fill = table.columns[position].fill.clone();
        *self.catalog.table_mut(id) = table;
        Ok(fill)
    }
}
