//! Views. Only the catalog knows of them: each use binds the query afresh.

use sqlparser::ast;
use values::{Result, fail};

use super::Definer;
use crate::{
    catalog::{Column, Id, Part, Relation, View},
    syntax::{self, refuse_any},
};

impl Definer<'_> {
    pub(super) fn create_view(&mut self, create: &ast::CreateView) -> Result<()> {
        refuse_any(&[(create.materialized, "a materialized view"), (create.temporary, "a temporary view")])?;
        let mut binder = self.binder();
        let outputs = binder.subquery(&create.query)?.outputs;
        if create.columns.len() > outputs.len() {
            fail!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
        }
        let mut columns: Vec<Column> = Vec::new();
        for (at, field) in outputs.into_iter().enumerate() {
            let name = create.columns.get(at).map_or(field.name, |column| syntax::name(&column.name));
            if columns.iter().any(|column| column.name == name) {
                fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
            }
            columns.push(Column::new(name, field.value.ty, field.value.typmod));
        }
        let query = syntax::stored(&create.query, syntax::query)?;
        let mut uses = binder.used;
        // Read again, because cloning a long chain of UNIONs would overflow the stack.
        let named = self.relations_named(syntax::query(&query)?)?;
        uses.extend(named.into_iter().map(|relation| Part { relation, column: None }));
        uses.sort_by_key(|part| (part.relation, part.column));
        uses.dedup();
        let relations = uses
            .iter()
            .filter(|part| part.column.is_none())
            .filter_map(|part| self.catalog.find_id(part.relation));
        let widths = relations.map(|relation| (relation.id(), relation.columns().len())).collect();

        let name = syntax::local(&create.name)?;
        let id = match self.catalog.find(&name).filter(|_| create.or_replace) {
            Some(Relation::View(old)) => {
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
                    fail!(
                        INVALID_OBJECT_DEFINITION,
                        "infinite recursion detected in rules for relation \"{name}\""
                    );
                }
                old.id
            }
            Some(_) => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a view"),
            None => self.free(name.clone()).map(|_| self.catalog.new_id())?,
        };
        self.catalog.views.retain(|view| view.id != id);
        self.catalog.views.push(View { id, name, query, columns, uses, widths });
        Ok(())
    }

    /// A relation, and every view that reads it at any remove.
    pub(super) fn views_over(&self, relation: Id) -> Vec<Id> {
        let mut found = vec![relation];
        let reads = |view: &View, found: &[Id]| {
            !found.contains(&view.id) && view.uses.iter().any(|part| found.contains(&part.relation))
        };
        while let Some(view) = self.catalog.views.iter().find(|view| reads(view, &found)) {
            found.push(view.id);
        }
        found
    }
}
