//! Indexes, in the catalog and in SQLite.

use sqlparser::ast::{self, Expr, IndexType, OrderBySort};
use values::{Result, SqlError, SqlState, fail};

use super::{Definer, Purpose};
use crate::{
    bind::{Place, Typed, column_name},
    catalog::{Id, Index, IndexKind, Key, Table, Term},
    sqlite::layout,
    syntax::{self, refuse_any},
};

impl Definer<'_> {
    pub(super) fn create_index(&mut self, create: &ast::CreateIndex) -> Result<()> {
        refuse_any(&[
            (
                !matches!(create.using, None | Some(IndexType::BTree | IndexType::Hash)),
                "an index that is not a B-tree",
            ),
            (create.nulls_distinct == Some(false), "NULLS NOT DISTINCT"),
        ])?;
        let table = self.catalog.table_named(&syntax::local(&create.table_name)?)?;
        let key = |ast::IndexColumn { column, .. }: &ast::IndexColumn| {
            let term = match syntax::unparenthesized(&column.expr) {
                Expr::Identifier(name) => Term::Column(table.position(&syntax::name(name))?),
                expr => Term::Expression(self.row_expression(expr, table.id, Purpose::Key)?),
            };
            Ok(Key { term, descending: column.options.sort == Some(OrderBySort::Desc) })
        };
        let keys = create.columns.iter().map(key).collect::<Result<_>>()?;
        let predicate = create
            .predicate
            .as_ref()
            .map(|expr| self.row_expression(expr, table.id, Purpose::Predicate))
            .transpose()?;
        let name = match &create.name {
            Some(name) if let Some(name) = self.claim(name, create.if_not_exists)? => name,
            Some(_) => return Ok(()),
            None => {
                let names: Vec<_> = create
                    .columns
                    .iter()
                    .map(|key| column_name(&key.column.expr).replace("?column?", "expr"))
                    .collect();
                self.free(self.invent(
                    &table.name,
                    &names.iter().map(String::as_str).collect::<Vec<_>>(),
                    "idx",
                ))?
            }
        };
        let (table, kind) = (table.id, if create.unique { IndexKind::Unique } else { IndexKind::Plain });
        let index = Index { id: self.catalog.new_id(), name, kind, keys, predicate };
        self.store_index(self.catalog.table(table), &index)?;
        self.catalog.table_mut(table).indexes.push(index);
        Ok(())
    }

    pub(super) fn store_indexes(&self, table: Id) -> Result<()> {
        let table = self.catalog.table(table);
        table.indexes.iter().try_for_each(|index| self.store_index(table, index))
    }

    /// A primary key is its table's own order, and needs no index.
    pub(super) fn store_index(&self, table: &Table, index: &Index) -> Result<()> {
        let mut binder = self.binder();
        let keys = binder.index_keys(table, index, Place::Bare)?;
        if let Some(key) = keys.iter().find(|key| !key.ty.is_ordered()) {
            fail!(
                UNDEFINED_OBJECT,
                "data type {} has no default operator class for access method \"btree\"",
                key.ty
            );
        }
        if index.kind == IndexKind::PrimaryKey {
            return Ok(());
        }
        let spell = |(value, key): (&Typed, &Key)| {
            // SQLite would take a lone string for the name of a column.
            let value =
                if value.sql.starts_with('\'') { format!("+{}", value.collated()) } else { value.collated() };
            value + if key.descending { " DESC" } else { "" }
        };
        let keys = keys.iter().zip(&index.keys).map(spell).collect::<Vec<_>>().join(", ");
        let (unique, filter) =
            (if index.is_unique() { "UNIQUE " } else { "" }, binder.index_filter(table, index, Place::Bare)?);
        self.sqlite(&format!(
            "CREATE {unique}INDEX {} ON {} ({keys}){filter}",
            layout::index(index.id),
            layout::table(table)
        ))
        .map_err(|error| duplicated(error, table, index))
    }
}

/// Names the index, if SQLite's error is that the rows do not fit it.
pub fn duplicated(error: SqlError, table: &Table, index: &Index) -> SqlError {
    if error.state != SqlState::UNIQUE_VIOLATION {
        return error;
    }
    SqlError::new(error.state, format!("could not create unique index \"{}\"", index.name))
        .with_table(&table.name)
        .with_constraint(&index.name)
}
