//! The views of `pg_catalog` that list a database's relations.

use super::{
    Row, Table,
    describe::Describer,
    pg_catalog::{indexes, is_linked},
    row,
    table::all_of_kind,
};
use crate::{catalog, sqlite::context::Context};

/// A column that the binder computes when it is read holds the relation's oid: see `bind::system`.
pub const TABLES: &[Table] = &[
    Table {
        name: "pg_tables",
        columns: "tableowner=postgres hasrules=f rowsecurity=f",
        rows: |context| {
            let of = |table: &catalog::Table| {
                row![schemaname: context.schema(table.schema), tablename: &table.name,
                tableowner: context.owner(table.id), hasindexes: !table.indexes.is_empty(), hastriggers: is_linked(context, table), rowsecurity: table.has_row_security]
            };
            let system = all_of_kind(false).map(|it| row![schemaname: context.schema(it.schema), tablename: it.name, hasindexes: it.name.starts_with("pg_"), hastriggers: false]);
            context
                .catalog
                .tables
                .iter()
                .filter(|table| table.query.is_none())
                .map(of)
                .chain(system)
                .collect()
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
        name: "pg_stat_progress_create_index",
        columns: "index_relid=0 lockers_total=0 lockers_done=0 current_locker_pid=0 blocks_total=0 blocks_done=0 \
                  partitions_total=0 partitions_done=0",
        rows: |context| {
            let of = |build: &crate::define::online::Shown| {
                row![pid: build.process, datid: crate::oids::of_name(&context.database), datname: &context.database,
                     relid: build.table, command: build.command, phase: build.phase, tuples_total: build.rows as i64,
                     tuples_done: build.rows_done as i64]
            };
            context.shelf.builds.iter().map(of).collect()
        },
    },
    Table {
        name: "pg_views",
        columns: "viewowner=postgres",
        rows: |context| {
            let of = |view: &catalog::View| row![schemaname: context.schema(view.schema), viewname: &view.name, viewowner: context.owner(view.id), definition: view.id.to_string()];
            let system =
                all_of_kind(true).map(|it| row![schemaname: context.schema(it.schema), viewname: it.name]);
            context.catalog.views.iter().filter(|view| !view.is_fleet()).map(of).chain(system).collect()
        },
    },
    Table {
        name: "pg_sequences",
        columns: "sequenceowner=postgres",
        rows: |context| {
            let of = |own: &catalog::Sequence| {
                row![schemaname: context.schema(own.schema), sequencename: &own.name, data_type: own.ty.oid(), start_value: own.start,
                     min_value: own.min, max_value: own.max, increment_by: own.increment, cycle: own.cycle, cache_size: own.cache,
                     last_value: own.id, sequenceowner: context.owner(own.id)]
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
    Table {
        name: "pg_timezone_names",
        columns: "",
        rows: |context| {
            let of = |(name, abbrev, offset, is_dst): (String, String, values::Interval, bool)| row![name: name, abbrev: abbrev, utc_offset: offset, is_dst: is_dst];
            values::Zone::regions(context.env.transaction_time).map(of).collect()
        },
    },
    // Nothing is counted for each table or index, so the counts are NULL. Tools use these as lists all the same.
    Table { name: "pg_stat_user_tables pg_statio_user_tables", columns: "", rows: user_tables },
    Table { name: "pg_stat_sys_tables pg_statio_sys_tables", columns: "", rows: system_tables },
    Table {
        name: "pg_stat_all_tables pg_statio_all_tables",
        columns: "",
        rows: |context| [user_tables(context), system_tables(context)].concat(),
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

fn user_tables(context: &Context) -> Vec<Row> {
    let of = |table: &catalog::Table| row![relid: table.id, schemaname: context.schema(table.schema), relname: &table.name];
    context.catalog.tables.iter().map(of).collect()
}

fn system_tables(context: &Context) -> Vec<Row> {
    all_of_kind(false)
        .map(|it| row![relid: it.oid, schemaname: context.schema(it.schema), relname: it.name])
        .collect()
}
