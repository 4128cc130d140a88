//! The views of `pg_catalog` that list a database's relations.

use super::{
    Table,
    describe::Describer,
    pg_catalog::{indexes, is_linked},
    row,
};
use crate::catalog;

/// A column that the binder computes when it is read holds the relation's oid: see `bind::system`.
pub const TABLES: &[Table] = &[
    Table {
        name: "pg_tables",
        columns: "tableowner=postgres hasrules=f rowsecurity=f",
        rows: |context| {
            let of = |table: &catalog::Table| {
                row![schemaname: context.schema(table.schema), tablename: &table.name,
                hasindexes: !table.indexes.is_empty(), hastriggers: is_linked(context, table)]
            };
            context.catalog.tables.iter().filter(|table| table.query.is_none()).map(of).collect()
        },
    },
    Table {
        name: "pg_indexes",
        columns: "",
        rows: |context| {
            let of = |(table, index): (&catalog::Table, &catalog::Index)| {
                row![schemaname: context.schema(table.schema), tablename: &table.name, indexname: &index.name,
                     indexdef: Describer::plain(context).index(table, index)]
            };
            indexes(context).map(of).collect()
        },
    },
    Table {
        name: "pg_views",
        columns: "viewowner=postgres",
        rows: |context| {
            let of = |view: &catalog::View| row![schemaname: context.schema(view.schema), viewname: &view.name, definition: view.id.to_string()];
            context.catalog.views.iter().map(of).collect()
        },
    },
    Table {
        name: "pg_sequences",
        columns: "sequenceowner=postgres",
        rows: |context| {
            let of = |own: &catalog::Sequence| {
                row![schemaname: context.schema(own.schema), sequencename: &own.name, data_type: own.ty.oid(), start_value: own.start,
                     min_value: own.min, max_value: own.max, increment_by: own.increment, cycle: own.cycle, cache_size: own.cache,
                     last_value: own.id]
            };
            context
                .catalog
                .sequences
                .iter()
                .filter(|own| !context.is_others_temporary(own.schema))
                .map(of)
                .collect()
        },
    },
    // Nothing is counted for each table or index, so the counts are NULL. Tools use these as lists all the same.
    Table {
        name: "pg_stat_all_tables pg_stat_user_tables pg_statio_all_tables pg_statio_user_tables",
        columns: "",
        rows: |context| {
            let of = |table: &catalog::Table| row![relid: table.id, schemaname: context.schema(table.schema), relname: &table.name];
            context.catalog.tables.iter().map(of).collect()
        },
    },
    Table {
        name: "pg_stat_all_indexes pg_stat_user_indexes pg_statio_all_indexes pg_statio_user_indexes",
        columns: "",
        rows: |context| {
            let of = |(table, index): (&catalog::Table, &catalog::Index)| {
                row![relid: table.id, indexrelid: index.id, schemaname: context.schema(table.schema), relname: &table.name,
                     indexrelname: &index.name]
            };
            indexes(context).map(of).collect()
        },
    },
    Table {
        name: "pg_statio_all_sequences pg_statio_user_sequences",
        columns: "",
        rows: |context| {
            let of = |own: &catalog::Sequence| row![relid: own.id, schemaname: context.schema(own.schema), relname: &own.name];
            context.catalog.sequences.iter().map(of).collect()
        },
    },
];
