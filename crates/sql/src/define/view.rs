//! Views. Only the catalog knows of them: each use binds the query afresh.

use host::{Map, Set};
use sqlparser::ast::Query;
use values::{Result, SqlError, fail};

use super::{
    Definer,
    parameters::{self, Holder},
    table::check_column_type,
    tree::NewView,
};
use crate::{
    bind::{Field, Reach},
    catalog::{Column, Id, Part, Relation, View, ViewSource},
    syntax::{self, refuse},
};

pub fn position(view: &View, name: &str) -> Result<usize> {
    match view.columns.iter().position(|column| column.name == name) {
        Some(position) => Ok(position),
        None => fail!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{}\" does not exist", view.name),
    }
}

/// A view is kept as text, which would no longer mean the same.
pub fn in_the_way(view: &View) -> SqlError {
    SqlError::unsupported(
        format_args!("renaming or retyping a column that view \"{}\" uses", view.name),
        "Drop the view first, and create it again afterwards.",
    )
}

impl Definer<'_> {
    /// A view's outputs, all that it uses, and what its names stand for unless they are among `sources`.
    pub(super) fn bind_view(
        &self,
        query: &str,
        sources: &[ViewSource],
    ) -> Result<(Vec<Field>, Vec<Part>, Vec<ViewSource>)> {
        let (mut binder, query) = (self.binder().checking_view(), syntax::query(query)?);
        binder.view_sources = sources;
        let outputs = binder.subquery(&query)?.outputs;
        let mut uses = binder.used;
        uses.extend(self.relations_named(query)?.into_iter().map(|relation| Part { relation, column: None }));
        uses.sort_by_key(|part| (part.relation, part.column));
        uses.dedup();
        Ok((outputs, uses, binder.named))
    }

    /// The same for a new view, after the text that it will be stored as.
    #[expect(clippy::type_complexity)]
    pub(super) fn view_of(&self, query: &Query) -> Result<(String, Vec<Field>, Vec<Part>, Vec<ViewSource>)> {
        let query = self.qualified(query)?;
        // This comes first so that a query that cannot be bound gets its own error.
        self.binder().checking_view().subquery(&query)?;
        let text = syntax::stored(&*query, |text| syntax::query(text).map(|query| *query))?;
        let (outputs, uses, sources) = self.bind_view(&text, &[])?;
        Ok((text, outputs, uses, sources))
    }

    pub(super) fn create_view(&mut self, written: &NewView) -> Result<()> {
        let NewView { name, or_replace, columns: names, parameters, query } = written;
        let (query, outputs, uses, sources) = self.view_of(query)?;
        if names.len() > outputs.len() {
            fail!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
        }
        let mut columns: Vec<Column> = Vec::new();
        for (at, field) in outputs.iter().enumerate() {
            let name = names.get(at).unwrap_or(&field.name).clone();
            if columns.iter().any(|column| column.name == name) {
                fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
            }
            check_column_type(columns.push_mut(field.value.column(name)))?;
        }
        let schema = self.home(name)?;
        let (name, parameters) = (name.name.clone(), parameters::checked(Holder::View, parameters)?);
        let id = match self.catalog.find_in(schema, &name).filter(|_| *or_replace) {
            Some(Relation::View(old)) if !old.is_fleet() => {
                self.check_owns(old.id)?;
                let kept = |(old, new): (&Column, &Column)| {
                    (&old.name, old.ty, old.typmod) == (&new.name, new.ty, new.typmod)
                };
                if columns.len() < old.columns.len() || !old.columns.iter().zip(&columns).all(kept) {
                    fail!(
                        INVALID_TABLE_DEFINITION,
                        "cannot drop, rename or retype the columns of view \"{name}\""
                    );
                }
                if self.views_over(old.id).iter().any(|id| uses.iter().any(|part| part.relation == *id)) {
                    return refuse("a view that reads itself");
                }
                let (before, ..) = self.bind_view(&old.query, &old.sources)?;
                if before.iter().zip(&outputs).any(|(old, new)| !old.value.is_collated_like(&new.value)) {
                    return refuse("changing how a view's column gets its collation");
                }
                old.id
            }
            Some(_) => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a view"),
            None => self
                .free(schema, name.clone())
                .map(|_| self.catalog.new_id())
                .inspect(|&id| self.lend_own_rights(id))?,
        };
        self.lend_no_more_than_own(id);
        self.keeping_meanings(Reach::NewColumn(id), |definer| {
            let stand_in = definer
                .catalog
                .views
                .extract_if(.., |view| view.id == id)
                .next()
                .and_then(|old| old.stand_in);
            definer.catalog.views.push(View {
                id,
                schema,
                name,
                query,
                columns,
                uses,
                sources,
                parameters,
                stand_in,
            });
            Ok(())
        })?;
        self.check_check_option(self.catalog.views.last().expect("it was just added"))
    }

    pub(super) fn check_check_option(&self, view: &View) -> Result<()> {
        if view.check_option().is_some() { self.binder().check_updatable(view) } else { Ok(()) }
    }

    /// A relation, and every view that reads it at any remove.
    pub(super) fn views_over(&self, relation: Id) -> Vec<Id> {
        let mut readers = Map::<Id, Vec<Id>>::default();
        for view in self.catalog.queries() {
            account::charge(1 + view.uses.len());
            view.uses.iter().for_each(|part| readers.entry(part.relation).or_default().push(view.id));
        }
        let (mut found, mut seen, mut next) = (vec![relation], Set::from_iter([relation]), 0);
        while let Some(read) = found.get(next) {
            found.extend(readers.remove(read).into_iter().flatten().filter(|&view| seen.insert(view)));
            next += 1;
        }
        found
    }
}
