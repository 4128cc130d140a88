//! Renaming relations, columns and constraints.
//!
//! The catalog keeps expressions and views as text, which must go on meaning the same. Tables'
//! expressions are rewritten, and what a view uses cannot be renamed.

use std::ops::ControlFlow;

use sqlparser::ast::{self, Expr, Ident};
use values::{Result, SqlError, fail};

use super::{Definer, OLD_TABLE, constraint::no_constraint};
use crate::{
    catalog::{Catalog, Expression, Fill, Id, Part, Relation, Table, Term},
    sqlite::layout,
    syntax,
};

impl Definer<'_> {
    /// A view is kept as text, which would no longer mean the same.
    pub(super) fn refuse_if_viewed(&self, part: Part) -> Result<()> {
        let Some(view) = self.catalog.views.iter().find(|view| view.uses.contains(&part)) else {
            return Ok(());
        };
        Err(SqlError::unsupported(
            format_args!("renaming or retyping what view \"{}\" uses", view.name),
            "Drop the view first, and create it again afterwards.",
        ))
    }

    pub(super) fn rename(&mut self, id: Id, to: &ast::ObjectName) -> Result<()> {
        let name = self.free(syntax::local(to)?)?;
        self.refuse_if_viewed(Part { relation: id, column: None })?;
        self.follow_rename(id, &name)?;
        if let Some(Relation::Table(table)) = self.catalog.find_id(id) {
            let renamed = Table { name: name.clone(), ..table.clone() };
            self.sqlite(&format!("ALTER TABLE {} RENAME TO {OLD_TABLE}", layout::table(table)))?;
            self.sqlite(&format!("ALTER TABLE {OLD_TABLE} RENAME TO {}", layout::table(&renamed)))?;
            self.respell(id, None)?;
        }
        let Catalog { tables, views, sequences, .. } = &mut self.catalog;
        let mut names: Vec<_> = views.iter_mut().map(|view| (view.id, &mut view.name)).collect();
        names.extend(sequences.iter_mut().map(|sequence| (sequence.id, &mut sequence.name)));
        for table in tables {
            names.push((table.id, &mut table.name));
            names.extend(table.indexes.iter_mut().map(|index| (index.id, &mut index.name)));
        }
        names.into_iter().filter(|(own, _)| *own == id).for_each(|(_, own)| own.clone_from(&name));
        Ok(())
    }

    pub(super) fn rename_constraint(&mut self, id: Id, old: &str, new: String) -> Result<()> {
        let table = self.catalog.table(id);
        if !table.has_constraint(old) {
            return Err(no_constraint(table, old));
        } else if table.indexes.iter().any(|index| index.name == old) {
            self.free(new.clone())?;
        }
        if table.has_constraint(&new) {
            fail!(DUPLICATE_OBJECT, "constraint \"{new}\" for relation \"{}\" already exists", table.name);
        }
        let Table { indexes, checks, foreign_keys, .. } = self.catalog.table_mut(id);
        let names = (indexes.iter_mut().filter(|index| index.is_constraint()).map(|index| &mut index.name))
            .chain(checks.iter_mut().map(|check| &mut check.name))
            .chain(foreign_keys.iter_mut().map(|key| &mut key.name));
        names.filter(|name| *name == old).for_each(|name| name.clone_from(&new));
        Ok(())
    }

    pub(super) fn rename_column(&mut self, id: Id, position: usize, to: &Ident) -> Result<()> {
        let (table, name) = (self.catalog.table(id), syntax::name(to));
        if table.position(&name).is_ok() {
            fail!(DUPLICATE_COLUMN, "column \"{name}\" of relation \"{}\" already exists", table.name);
        }
        self.refuse_if_viewed(Part { relation: id, column: Some(position) })?;
        self.respell(id, Some((&table.columns[position].name.clone(), to)))?;
        self.set_column_name(id, position, name)
    }

    pub(super) fn set_column_name(&mut self, id: Id, position: usize, name: String) -> Result<()> {
        let table = self.catalog.table_mut(id);
        let old = layout::column(table, position);
        table.columns[position].name = name;
        let sql = format!(
            "ALTER TABLE {} RENAME COLUMN {old} TO {}",
            layout::table(table),
            layout::column(table, position)
        );
        self.sqlite(&sql)
    }

    /// Rewrites a table's expressions without the table's name, and perhaps with a column renamed.
    fn respell(&mut self, id: Id, renamed: Option<(&str, &Ident)>) -> Result<()> {
        for expression in expressions(self.catalog.table_mut(id)) {
            let mut tree = syntax::expression(&expression.text)?;
            let _: ControlFlow<()> = ast::visit_expressions_mut(&mut tree, |expr| {
                if let Expr::CompoundIdentifier(parts) = expr
                    && let Some(column) = parts.pop()
                {
                    *expr = Expr::Identifier(column);
                }
                if let (Expr::Identifier(name), Some((old, new))) = (expr, renamed)
                    && syntax::name(name) == old
                {
                    name.clone_from(new);
                }
                ControlFlow::Continue(())
            });
            expression.text = syntax::stored(&tree, syntax::expression)?;
        }
        Ok(())
    }
}

fn expressions(table: &mut Table) -> Vec<&mut Expression> {
    let mut all: Vec<_> = table.checks.iter_mut().map(|check| &mut check.condition).collect();
    all.extend(
        table.columns.iter_mut().filter_map(|column| {
            if let Fill::Generated(from) = &mut column.fill { Some(from) } else { None }
        }),
    );
    for index in &mut table.indexes {
        all.extend(&mut index.predicate);
        all.extend(
            index
                .keys
                .iter_mut()
                .filter_map(|key| if let Term::Expression(of) = &mut key.term { Some(of) } else { None }),
        );
    }
    all
}
