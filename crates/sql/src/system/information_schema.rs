//! The standard's views of a database, with all of PostgreSQL's columns.

use values::{Type, Typmod};

use super::{Row, Table, describe::Describer, row, updatable};
use crate::{
    catalog::{self, Column, Fill, IndexKind, Relation},
    sqlite::context::Context,
};

pub const TABLES: &[Table] = &[
    Table {
        name: "schemata",
        columns: "catalog_name:name schema_name:name schema_owner:name=postgres default_character_set_catalog:name
            default_character_set_schema:name default_character_set_name:name sql_path:varchar",
        rows: |context| super::namespaces(context).map(|(_, name)| row![catalog_name: context.connected_to(), schema_name: name]).collect(),
    },
    Table {
        name: "tables",
        columns: "table_catalog:name table_schema:name table_name:name table_type:varchar self_referencing_column_name:name
            reference_generation:varchar user_defined_type_catalog:name user_defined_type_schema:name user_defined_type_name:name
            is_insertable_into:yesno is_typed:yesno=NO commit_action:varchar",
        rows: |context| {
            let of = |relation: Relation| {
                let kind = if let Relation::Table(_) = relation { "BASE TABLE" } else { "VIEW" };
                of_table(context, relation, row![table_type: kind, is_insertable_into: yes(is_writable(context, relation))])
            };
            context.catalog.relations().filter(|it| matches!(it, Relation::Table(_) | Relation::View(_))).map(of).collect()
        },
    },
    Table {
        name: "views",
        columns: "table_catalog:name table_schema:name table_name:name view_definition:viewvarchar check_option:varchar=NONE
            is_updatable:yesno is_insertable_into:yesno is_trigger_updatable:yesno=NO is_trigger_deletable:yesno=NO
            is_trigger_insertable_into:yesno=NO",
        rows: |context| {
            let of = |view: &catalog::View| {
                let writable = yes(is_writable(context, Relation::View(view)));
                of_table(context, Relation::View(view), row![view_definition: view.id.to_string(), is_updatable: writable, is_insertable_into: writable])
            };
            context.catalog.views.iter().map(of).collect()
        },
    },
    Table {
        name: "columns",
        columns: "table_catalog:name table_schema:name table_name:name column_name:name ordinal_position:int4
            column_default:varchar is_nullable:yesno data_type:varchar character_maximum_length:int4 character_octet_length:int4
            numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4 datetime_precision:int4 interval_type:varchar
            interval_precision:int4 character_set_catalog:name character_set_schema:name character_set_name:name
            collation_catalog:name collation_schema:name collation_name:name domain_catalog:name domain_schema:name
            domain_name:name udt_catalog:name udt_schema:name=pg_catalog udt_name:name scope_catalog:name scope_schema:name
            scope_name:name maximum_cardinality:int4 dtd_identifier:name is_self_referencing:yesno=NO is_identity:yesno=NO
            identity_generation:varchar identity_start:varchar identity_increment:varchar identity_maximum:varchar
            identity_minimum:varchar identity_cycle:yesno=NO is_generated:varchar=NEVER generation_expression:varchar
            is_updatable:yesno",
        rows: |context| {
            let of = |relation: Relation| {
                let live = relation.columns().iter().enumerate().filter(|(_, own)| !own.dropped);
                let updatable = updatable::columns(&context.catalog, relation);
                let of_column = |(at, own): (usize, &Column)| {
                    [column(context, relation, at, own), row![is_updatable: yes(updatable.contains(&&*own.name))]].concat()
                };
                live.map(|column| of_table(context, relation, of_column(column))).collect::<Vec<_>>()
            };
            context.catalog.relations().flat_map(of).collect()
        },
    },
    Table {
        name: "sequences",
        columns: "sequence_catalog:name sequence_schema:name sequence_name:name data_type:varchar numeric_precision:int4
            numeric_precision_radix:int4=2 numeric_scale:int4=0 start_value:varchar
            minimum_value:varchar maximum_value:varchar increment:varchar cycle_option:yesno",
        rows: |context| {
            let of = |own: &catalog::Sequence| {
                row![sequence_catalog: context.connected_to(), sequence_schema: context.schema(own.schema), sequence_name: &own.name,
                     data_type: own.ty.to_string(), numeric_precision: 8 * i32::from(own.ty.length()), start_value: own.start.to_string(), minimum_value: own.min.to_string(),
                     maximum_value: own.max.to_string(), increment: own.increment.to_string(), cycle_option: yes(own.cycle)]
            };
            context.catalog.sequences.iter().filter(|own| !context.catalog.is_identity(own)).map(of).collect()
        },
    },
    Table {
        name: "table_constraints",
        columns: "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name table_schema:name
            table_name:name constraint_type:varchar is_deferrable:yesno initially_deferred:yesno enforced:yesno=YES
            nulls_distinct:yesno",
        rows: |context| {
            let of = |own: Constraint| {
                let (deferrable, deferred) = own.foreign.map_or((false, false), |key| (key.deferrable, key.deferred));
                own.row(context, own.table, row![constraint_type: own.kind, is_deferrable: yes(deferrable), initially_deferred: yes(deferred),
                    nulls_distinct: (own.kind == "UNIQUE").then_some("YES")])
            };
            let mut rows: Vec<_> = constraints(context).map(of).collect();
            // The standard has a check for each NOT NULL.
            for table in &context.catalog.tables {
                for (at, _) in table.live_columns().filter(|(_, column)| column.not_null) {
                    let name = &format!("{}_{}_{}_not_null", table.schema, table.id, at + 1);
                    rows.push(of(Constraint { table, name, kind: "CHECK", columns: Vec::new(), foreign: None }));
                }
            }
            rows
        },
    },
    Table {
        name: "key_column_usage",
        columns: "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name table_schema:name
            table_name:name column_name:name ordinal_position:int4 position_in_unique_constraint:int4",
        rows: |context| {
            let of = |own: Constraint| {
                let names = own.table.names(&own.columns).into_iter().enumerate();
                let in_parent = |at: usize| {
                    let Relation::Index(_, index) = context.catalog.find_id(own.foreign?.parent_index)? else { return None };
                    Some(index.columns()?.iter().position(|column| Some(column) == own.foreign.map(|key| &key.parent_columns[at]))? + 1)
                };
                let of_column = |(at, name)| row![column_name: name, ordinal_position: at + 1, position_in_unique_constraint: in_parent(at)];
                names.map(|column| own.row(context, own.table, of_column(column))).collect::<Vec<_>>()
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
        columns: "constraint_catalog:name constraint_schema:name constraint_name:name unique_constraint_catalog:name unique_constraint_schema:name
            unique_constraint_name:name match_option:varchar update_rule:varchar delete_rule:varchar",
        rows: |context| {
            let of = |(table, key): (&catalog::Table, &catalog::ForeignKey)| {
                let parent = context.catalog.table(key.parent);
                let unique = parent.indexes.iter().find(|index| index.id == key.parent_index && index.is_constraint());
                row![constraint_catalog: context.connected_to(), constraint_schema: context.schema(table.schema), constraint_name: &key.name,
                     unique_constraint_catalog: unique.map(|_| context.connected_to()), unique_constraint_schema: unique.map(|_| context.schema(parent.schema)),
                     unique_constraint_name: unique.map(|index| &index.name), match_option: if key.match_full { "FULL" } else { "NONE" },
                     update_rule: key.on_update.words(), delete_rule: key.on_delete.words()]
            };
            context.catalog.foreign_keys().map(of).collect()
        },
    },
];

fn yes(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}

fn is_writable(context: &Context, relation: Relation) -> bool {
    matches!(relation, Relation::Table(_)) || !updatable::columns(&context.catalog, relation).is_empty()
}

fn of_table(context: &Context, relation: Relation, rest: Row) -> Row {
    [row![table_catalog: context.connected_to(), table_schema: context.schema(relation.schema()), table_name: relation.name()], rest]
        .concat()
}

fn column(context: &Context, relation: Relation, position: usize, column: &Column) -> Row {
    let Column { name, ty, typmod, not_null, fill, collation, dropped: _ } = column;
    let modifier = Some(*typmod).filter(|typmod| *typmod != Typmod::NONE);
    let table = if let Relation::Table(table) = relation { Some(table) } else { None };
    let default = table.and_then(|table| Describer::plain(context).default(table, column));
    let mut row = row![column_name: name, ordinal_position: position + 1, is_nullable: yes(!not_null),
        data_type: if ty.is_array() { "ARRAY".into() } else { ty.to_string() }, udt_catalog: context.connected_to(),
        udt_name: format!("{}{}", if ty.is_array() { "_" } else { "" }, ty.name()),
        dtd_identifier: (position + 1).to_string()];
    if let Some(name) = collation.as_deref().or((*ty == Type::Name).then_some("C")) {
        row.extend(row![collation_catalog: context.connected_to(), collation_schema: "pg_catalog", collation_name: name]);
    }
    row.extend(match fill {
        Fill::Identity { sequence, always } if let Ok(own) = context.catalog.sequence(*sequence) => {
            row![is_identity: "YES", identity_generation: if *always { "ALWAYS" } else { "BY DEFAULT" },
                 identity_start: own.start.to_string(), identity_increment: own.increment.to_string(),
                 identity_maximum: own.max.to_string(), identity_minimum: own.min.to_string(), identity_cycle: yes(own.cycle)]
        }
        Fill::Generated(_) => row![is_generated: "ALWAYS", generation_expression: default],
        _ => row![column_default: default],
    });
    row.extend(match ty {
        Type::Text | Type::Varchar | Type::Bpchar => {
            let length = modifier.map(Typmod::length);
            row![character_maximum_length: length, character_octet_length: length.map_or(1 << 30, |letters| 4 * letters)]
        }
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
        let own = row![constraint_catalog: context.connected_to(), constraint_schema: context.schema(self.table.schema), constraint_name: self.name];
        of_table(context, Relation::Table(table), [own, rest].concat())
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
