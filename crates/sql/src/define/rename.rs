//! Renaming relations, columns and constraints.
//!
//! The catalog keeps expressions and views as text, which must go on meaning the same. So that text is
//! rewritten. Whatever that misses is refused, by comparing what each text means before and after.

use sqlparser::ast::Ident;
use values::{Result, fail, quote_identifier};

use super::{
    Definer, OLD_TABLE,
    constraint::{check_constraint_name, no_constraint},
    table::check_column_name,
    view,
};
use crate::{
    bind::{Binder, Meanings, Reach},
    catalog::{Expression, Fill, Id, Part, Relation, Table, Term},
    column_names,
    sqlite::layout,
    syntax::{self, refuse},
};

impl Definer<'_> {
    pub(super) fn refuse_if_viewed(&self, part: Part) -> Result<()> {
        let found = self.catalog.all_queries().find(|view| view.uses.contains(&part));
        found.map_or(Ok(()), |found| Err(view::in_the_way(found)))
    }

    /// Makes a change, unless stored text would then mean something else.
    pub(super) fn keeping_meanings(
        &mut self,
        reach: Reach,
        change: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let before = Meanings::of(&self.catalog, reach)?;
        change(self)?;
        before.check_kept_in(&Meanings::of(&self.catalog, reach)?)
    }

    /// Makes a change of names or schemas, and has SQLite's tables and the stored definitions follow it.
    pub(super) fn renaming(&mut self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let before = self.catalog.clone();
        self.keeping_meanings(Reach::Names, |definer| {
            change(definer).and_then(|()| definer.follow_renames(&before))
        })?;
        for (old, new) in before.tables.iter().zip(&self.catalog.tables) {
            let (old, new) = (layout::table(old), layout::table(new));
            if old != new {
                self.sqlite(&format!("ALTER TABLE {old} RENAME TO {OLD_TABLE}"))?;
                self.sqlite(&format!("ALTER TABLE {OLD_TABLE} RENAME TO {new}"))?;
            }
        }
        for table in &mut self.catalog.tables {
            if let Some(view) = &mut table.query {
                (view.schema, view.name) = (table.schema, table.name.clone());
            }
        }
        Ok(())
    }

    pub(super) fn rename(&mut self, id: Id, to: &str) -> Result<()> {
        let relation = self.catalog.find_id(id).expect("it was just looked up");
        let name = self.free(relation.schema(), to.into())?;
        if let Relation::Index(table, index) = relation
            && index.is_constraint()
        {
            check_constraint_name(table, to)?;
        }
        self.renaming(|definer| {
            definer.set_name(id, &name);
            Ok(())
        })
    }

    fn set_name(&mut self, id: Id, name: &str) {
        let (tables, views, sequences) =
            (&mut self.catalog.tables, &mut self.catalog.views, &mut self.catalog.sequences);
        let mut names: Vec<_> = views.iter_mut().map(|view| (view.id, &mut view.name)).collect();
        names.extend(sequences.iter_mut().map(|sequence| (sequence.id, &mut sequence.name)));
        for table in tables {
            names.push((table.id, &mut table.name));
            names.extend(table.indexes.iter_mut().map(|index| (index.id, &mut index.name)));
        }
        names.into_iter().filter(|(own, _)| *own == id).for_each(|(_, own)| *own = name.into());
    }

    pub(super) fn rename_constraint(&mut self, id: Id, old: &str, new: &str) -> Result<()> {
        let table = self.catalog.table(id);
        if let Some(index) = table.indexes.iter().find(|index| index.is_constraint() && index.name == old) {
            return self.rename(index.id, new);
        } else if !table.has_constraint(old) {
            return Err(no_constraint(table, old));
        }
        check_constraint_name(table, new)?;
        let table = self.catalog.table_mut(id);
        let names = (table.checks.iter_mut().map(|check| &mut check.name))
            .chain(table.foreign_keys.iter_mut().map(|key| &mut key.name));
        names.filter(|name| *name == old).for_each(|name| *name = new.into());
        Ok(())
    }

    pub(super) fn rename_column(&mut self, id: Id, old: &str, new: &str) -> Result<()> {
        let position = match self.catalog.find_id(id) {
            Some(Relation::Table(table)) => {
                table.position(old).and_then(|at| check_column_name(table, new).map(|()| at))?
            }
            Some(Relation::View(own)) => match (view::position(own, old)?, view::position(own, new)) {
                (_, Ok(_)) => {
                    fail!(DUPLICATE_COLUMN, "column \"{new}\" of relation \"{}\" already exists", own.name)
                }
                (position, Err(_)) => position,
            },
            _ => return refuse("renaming a column of an index or a sequence"),
        };
        let ident = if quote_identifier(new) == new { Ident::new(new) } else { Ident::with_quote('"', new) };
        self.keeping_meanings(Reach::Names, |definer| {
            definer.rename_in_views(Part { relation: id, column: Some(position) }, old, &ident)?;
            if let Some(own) = definer.catalog.views.iter_mut().find(|view| view.id == id) {
                own.columns[position].name = new.into();
                return Ok(());
            }
            respell(definer.catalog.table_mut(id), Some((old, &ident)))?;
            definer.set_column_name(id, position, new.into())
        })
    }

    fn rename_in_views(&mut self, column: Part, old: &str, new: &Ident) -> Result<()> {
        let mut texts = Vec::new();
        for view in self.catalog.all_queries().filter(|view| view.uses.contains(&column)) {
            let (mut binder, mut query) =
                (Binder::for_definition(&self.catalog, true).checking_view(), syntax::query(&view.query)?);
            (binder.is_outline, binder.view_sources) = (true, &view.sources);
            binder.subquery(&query)?;
            let places =
                host::Set::from_iter(binder.mentions.iter().filter(|it| it.1 == column).map(|it| it.0));
            column_names::rename_in_query(&mut query, old, new, |name| places.contains(&name.span));
            texts.push((view.id, syntax::stored(&query, syntax::query)?));
        }
        for view in self.catalog.all_queries_mut() {
            texts.iter().filter(|(id, _)| *id == view.id).for_each(|(_, text)| view.query.clone_from(text));
        }
        Ok(())
    }

    pub(super) fn set_column_name(&mut self, id: Id, position: usize, name: String) -> Result<()> {
        self.rename_in_triggers(id, position, &name)?;
        let table = self.catalog.table_mut(id);
        let old = layout::column(table, position);
        table.columns[position].name = name;
        self.runner.connection.rename_column(&layout::table(table), &old, &layout::column(table, position))
    }
}

/// Rewrites a table's expressions without the table's name, and perhaps with a column renamed.
pub fn respell(table: &mut Table, renamed: Option<(&str, &Ident)>) -> Result<()> {
    for expression in expressions(table) {
        let mut tree = syntax::expression(&expression.text)?;
        column_names::respell(&mut tree, renamed);
        expression.text = syntax::stored(&tree, syntax::expression)?;
    }
    Ok(())
}

pub fn expressions(table: &mut Table) -> Vec<&mut Expression> {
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
