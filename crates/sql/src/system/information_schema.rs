//! The standard's views of a database, with the columns that tools read.

use values::{Type, Typmod};

use super::{Row, Table, describe, row};
use crate::{
    catalog::{self, Column, Fill, IndexKind, Relation},
    sqlite::context::Context,
};

pub const TABLES: &[Table] = &[
    Table {
        name: "schemata",
        columns: "catalog_name:name schema_name:name schema_owner:name=postgres",
        rows: |context| ["pg_catalog", &context.database].map(|name| row![catalog_name: &context.database, schema_name: name]).into(),
    },
    Table {
        name: "tables",
        columns: "table_catalog:name table_schema:name table_name:name table_type:varchar is_insertable_into:varchar is_typed:varchar=NO",
        rows: |context| {
            let tables = context.catalog.tables.iter().map(|table| (&table.name, true));
            let of = |(name, base): (&String, bool)| {
                of_table(context, name, row![table_type: if base { "BASE TABLE" } else { "VIEW" }, is_insertable_into: yes(base)])
            };
            tables.chain(context.catalog.views.iter().map(|view| (&view.name, false))).map(of).collect()
        },
    },
    Table {
        name: "views",
        columns: "table_catalog:name table_schema:name table_name:name view_definition:varchar is_updatable:varchar=NO",
        rows: |context| context.catalog.views.iter().map(|view| of_table(context, &view.name, row![view_definition: &view.query])).collect(),
    },
    Table {
        name: "columns",
        columns: "table_catalog:name table_schema:name table_name:name column_name:name ordinal_position:int4
            column_default:varchar is_nullable:varchar data_type:varchar character_maximum_length:int4 numeric_precision:int4
            numeric_precision_radix:int4 numeric_scale:int4 datetime_precision:int4 collation_name:name domain_name:name
            udt_schema:name=pg_catalog udt_name:name is_identity:varchar identity_generation:varchar is_generated:varchar
            generation_expression:varchar",
        rows: |context| {
            let of = |relation: Relation| {
                let live = relation.columns().iter().enumerate().filter(|(_, own)| !own.dropped);
                live.map(|(at, own)| of_table(context, relation.name(), column(context, at, own))).collect::<Vec<_>>()
            };
            context.catalog.relations().flat_map(of).collect()
        },
    },
    Table {
        name: "sequences",
        columns: "sequence_catalog:name sequence_schema:name sequence_name:name data_type:varchar start_value:varchar
            minimum_value:varchar maximum_value:varchar increment:varchar cycle_option:varchar",
        rows: |context| {
            let of = |own: &catalog::Sequence| {
                row![sequence_catalog: &context.database, sequence_schema: &context.database, sequence_name: &own.name,
                     data_type: own.ty.to_string(), start_value: own.start.to_string(), minimum_value: own.min.to_string(),
                     maximum_value: own.max.to_string(), increment: own.increment.to_string(), cycle_option: yes(own.cycle)]
            };
            context.catalog.sequences.iter().map(of).collect()
        },
    },
    Table {
        name: "table_constraints",
        columns: "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name table_schema:name
            table_name:name constraint_type:varchar is_deferrable:varchar initially_deferred:varchar",
        rows: |context| {
            let of = |own: Constraint| {
                let (deferrable, deferred) = own.foreign.map_or((false, false), |key| (key.deferrable, key.deferred));
                own.row(context, own.table, row![constraint_type: own.kind, is_deferrable: yes(deferrable), initially_deferred: yes(deferred)])
            };
            constraints(context).map(of).collect()
        },
    },
    Table {
        name: "key_column_usage",
        columns: "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name table_schema:name
            table_name:name column_name:name ordinal_position:int4",
        rows: |context| {
            let of = |own: Constraint| {
                let names = own.table.names(&own.columns).into_iter().enumerate();
                names.map(|(at, name)| own.row(context, own.table, row![column_name: name, ordinal_position: at + 1])).collect::<Vec<_>>()
            };
            constraints(context).filter(|own| own.kind != "CHECK").flat_map(of).collect()
        },
    },
    Table {
        name: "constraint_column_usage",
        columns: "table_catalog:name table_schema:name table_name:name column_name:name constraint_catalog:name
            constraint_schema:name constraint_name:name",
        rows: |context| {
            let of = |own: Constraint| {
                let (table, columns) = own.foreign.map_or((own.table, &own.columns), |key| (context.catalog.table(key.parent), &key.parent_columns));
                table.names(columns).into_iter().map(|name| own.row(context, table, row![column_name: name])).collect::<Vec<_>>()
            };
            constraints(context).flat_map(of).collect()
        },
    },
    Table {
        name: "referential_constraints",
        columns: "constraint_catalog:name constraint_schema:name constraint_name:name unique_constraint_schema:name
            unique_constraint_name:name match_option:varchar=NONE update_rule:varchar delete_rule:varchar",
        rows: |context| {
            let of = |(_, key): (_, &catalog::ForeignKey)| {
                row![constraint_catalog: &context.database, constraint_schema: &context.database, constraint_name: &key.name,
                     unique_constraint_schema: &context.database, unique_constraint_name: context.catalog.find_id(key.parent_index).map(Relation::name),
                     update_rule: key.on_update.words(), delete_rule: key.on_delete.words()]
            };
            context.catalog.foreign_keys().map(of).collect()
        },
    },
];

fn yes(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}

fn of_table(context: &Context, name: &str, rest: Row) -> Row {
    [row![table_catalog: &context.database, table_schema: &context.database, table_name: name], rest].concat()
}

fn column(context: &Context, position: usize, column: &Column) -> Row {
    let Column { name, ty, typmod, not_null, fill, .. } = column;
    let modifier = Some(*typmod).filter(|typmod| *typmod != Typmod::NONE);
    let identity = if let Fill::Identity { always, .. } = fill {
        Some(if *always { "ALWAYS" } else { "BY DEFAULT" })
    } else {
        None
    };
    let (generated, default) =
        (matches!(fill, Fill::Generated(_)), describe::default(&context.catalog, column));
    let mut row = row![column_name: name, ordinal_position: position + 1, is_nullable: yes(!not_null),
        data_type: if ty.is_array() { "ARRAY".into() } else { ty.to_string() },
        udt_name: format!("{}{}", if ty.is_array() { "_" } else { "" }, ty.name()),
        is_identity: yes(identity.is_some()), identity_generation: identity, is_generated: if generated { "ALWAYS" } else { "NEVER" }];
    row.extend(if generated { row![generation_expression: default] } else { row![column_default: default] });
    row.extend(match ty {
        Type::Varchar | Type::Bpchar => row![character_maximum_length: modifier.map(Typmod::length)],
        Type::Numeric => row![numeric_precision: modifier.map(Typmod::precision), numeric_precision_radix: 10, numeric_scale: modifier.map(Typmod::scale)],
        Type::Float4 | Type::Float8 => row![numeric_precision: if *ty == Type::Float4 { 24 } else { 53 }, numeric_precision_radix: 2],
        _ if ty.is_integer() => row![numeric_precision: 8 * i32::from(ty.length()), numeric_precision_radix: 2, numeric_scale: 0],
        Type::Date => row![datetime_precision: 0],
        Type::Time | Type::Timestamp | Type::Timestamptz | Type::Interval => row![datetime_precision: typmod.second_digits()],
        _ => Row::new(),
    });
    row
}

struct Constraint<'a> {
    table: &'a catalog::Table,
    name: &'a str,
    kind: &'static str,
    columns: Vec<usize>,
    foreign: Option<&'a catalog::ForeignKey>,
}

impl Constraint<'_> {
    fn row(&self, context: &Context, table: &catalog::Table, rest: Row) -> Row {
        let own = row![constraint_catalog: &context.database, constraint_schema: &context.database, constraint_name: self.name];
        of_table(context, &table.name, [own, rest].concat())
    }
}

fn constraints(context: &Context) -> impl Iterator<Item = Constraint<'_>> {
    context.catalog.tables.iter().flat_map(|table| {
        let keys = table.indexes.iter().filter(|index| index.is_constraint()).map(|index| {
            let kind = if index.kind == IndexKind::PrimaryKey { "PRIMARY KEY" } else { "UNIQUE" };
            (&index.name, kind, index.columns().unwrap_or_default(), None)
        });
        keys.chain(
            table.checks.iter().map(|check| (&check.name, "CHECK", check.condition.columns.clone(), None)),
        )
        .chain(
            table.foreign_keys.iter().map(|key| (&key.name, "FOREIGN KEY", key.columns.clone(), Some(key))),
        )
        .map(move |(name, kind, columns, foreign)| Constraint {
            table,
            name,
            kind,
            columns,
            foreign,
        })
    })
}
