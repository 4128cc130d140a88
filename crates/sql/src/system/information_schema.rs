//! The standard's views of a database, with all of PostgreSQL's columns.

use ::catalog::trigger::Event;
use values::{Result, SqlError, SqlState, Type, Typmod, Value};

use super::{
    Row, Table,
    describe::Describer,
    functions::{Builtin, define},
    objects, row, updatable,
};
use crate::{
    catalog::{self, Column, Fill, IndexKind, Relation},
    objects::Declared,
    rights::{Allowed, Kind},
    sqlite::context::Context,
};

pub const TABLES: &[Table] = &[
    Table {
        name: "schemata",
        columns: "schema_owner=postgres",
        rows: |context| {
            super::namespaces(context)
                .map(|(_, name)| row![catalog_name: context.connected_to(), schema_name: name])
                .collect()
        },
    },
    Table {
        name: "tables",
        columns: "is_typed=NO",
        rows: |context| {
            let of = |relation: Relation| {
                let kind = match relation {
                    _ if context.catalog.is_temporary(relation.schema()) => "LOCAL TEMPORARY",
                    Relation::Table(_) => "BASE TABLE",
                    Relation::View(view) if view.is_fleet() => "FOREIGN",
                    _ => "VIEW",
                };
                of_table(
                    context,
                    relation,
                    row![table_type: kind, is_insertable_into: yes(updatable::is_writable(&context.catalog, relation))],
                )
            };
            relations(context)
                .filter(|it| matches!(it, Relation::Table(_) | Relation::View(_)))
                .map(of)
                .chain(system_relations(context, false))
                .chain(system_relations(context, true))
                .collect()
        },
    },
    Table {
        name: "views",
        columns: "is_trigger_updatable=NO is_trigger_deletable=NO is_trigger_insertable_into=NO",
        rows: |context| {
            let of = |view: &catalog::View| {
                let writable = yes(updatable::is_writable(&context.catalog, Relation::View(view)));
                let by_trigger = |event| yes(view.instead_of(event).is_some());
                of_table(
                    context,
                    Relation::View(view),
                    row![view_definition: view.id.to_string(), check_option: view.check_option().unwrap_or("none").to_uppercase(),
                         is_updatable: writable, is_insertable_into: writable, is_trigger_updatable: by_trigger(Event::Update),
                         is_trigger_deletable: by_trigger(Event::Delete), is_trigger_insertable_into: by_trigger(Event::Insert)],
                )
            };
            context
                .catalog
                .views
                .iter()
                .filter(|it| !it.is_fleet() && context.may_use(Relation::View(it)))
                .map(of)
                .chain(system_relations(context, true))
                .collect()
        },
    },
    Table {
        name: "column_udt_usage",
        columns: "udt_schema=pg_catalog",
        rows: |context| {
            TABLES
                .iter()
                .filter(|table| table.name == "columns")
                .flat_map(|table| (table.rows)(context))
                .collect()
        },
    },
    Table {
        name: "columns",
        columns: "udt_schema=pg_catalog is_self_referencing=NO is_identity=NO identity_cycle=NO is_generated=NEVER",
        rows: |context| {
            let of = |relation: Relation| {
                let live = relation
                    .columns()
                    .iter()
                    .enumerate()
                    .filter(|&(at, own)| !own.dropped && context.may_use_column(relation.id(), at));
                let updatable = updatable::columns(&context.catalog, relation);
                let of_column = |(at, own): (usize, &Column)| {
                    [
                        column(context, relation, at, own),
                        row![is_updatable: yes(updatable.contains(&&*own.name))],
                    ]
                    .concat()
                };
                live.map(|column| of_table(context, relation, of_column(column))).collect::<Vec<_>>()
            };
            relations(context).flat_map(of).collect()
        },
    },
    Table {
        name: "sequences",
        columns: "numeric_precision_radix=2 numeric_scale=0",
        rows: |context| {
            let of = |own: &catalog::Sequence| {
                row![sequence_catalog: context.connected_to(), sequence_schema: context.schema(own.schema), sequence_name: &own.name,
                     data_type: own.ty.to_string(), numeric_precision: 8 * i32::from(own.ty.length()), start_value: own.start.to_string(), minimum_value: own.min.to_string(),
                     maximum_value: own.max.to_string(), increment: own.increment.to_string(), cycle_option: yes(own.cycle)]
            };
            let shown =
                context.catalog.sequences.iter().filter(|own| !context.is_others_temporary(own.schema));
            shown
                .filter(|own| !context.catalog.is_identity(own) && context.may_use(Relation::Sequence(own)))
                .map(of)
                .collect()
        },
    },
    Table {
        name: "table_constraints",
        columns: "enforced=YES",
        rows: |context| {
            let of = |own: Constraint| {
                let index =
                    own.table.indexes.iter().find(|index| index.is_constraint() && index.name == own.name);
                let catalog::Deferral { deferrable, deferred } =
                    index.map(|index| index.deferral).unwrap_or_default();
                let (deferrable, deferred) =
                    own.foreign.map_or((deferrable, deferred), |key| (key.deferrable, key.deferred));
                own.row(context, own.table, row![constraint_type: own.kind, is_deferrable: yes(deferrable), initially_deferred: yes(deferred),
                    nulls_distinct: (own.kind == "UNIQUE").then_some(yes(index.is_some_and(|index| !index.nulls_are_equal)))])
            };
            let mut rows: Vec<_> = constraints(context).map(of).collect();
            for table in tables(context) {
                for (at, _) in table.live_columns().filter(|(_, column)| column.not_null) {
                    let name = &not_null_name(table, at);
                    rows.push(of(Constraint {
                        table,
                        name,
                        kind: "CHECK",
                        columns: Vec::new(),
                        foreign: None,
                    }));
                }
            }
            rows
        },
    },
    Table {
        name: "key_column_usage",
        columns: "",
        rows: |context| {
            let of = |own: Constraint| {
                let names = own.table.names(&own.columns).into_iter().enumerate();
                let in_parent = |at: usize| {
                    let Relation::Index(_, index) = context.catalog.find_id(own.foreign?.parent_index)?
                    else {
                        return None;
                    };
                    Some(
                        index.columns()?.iter().position(|column| {
                            Some(column) == own.foreign.map(|key| &key.parent_columns[at])
                        })? + 1,
                    )
                };
                let of_column = |(at, name)| row![column_name: name, ordinal_position: at + 1, position_in_unique_constraint: in_parent(at)];
                names.map(|column| own.row(context, own.table, of_column(column))).collect::<Vec<_>>()
            };
            constraints(context).filter(|own| own.kind != "CHECK").flat_map(of).collect()
        },
    },
    Table {
        name: "constraint_column_usage",
        columns: "",
        rows: |context| {
            let of = |own: Constraint| {
                let (table, columns) = own.foreign.map_or((own.table, &own.columns), |key| {
                    (context.catalog.table(key.parent), &key.parent_columns)
                });
                table
                    .names(columns)
                    .into_iter()
                    .map(|name| own.row(context, table, row![column_name: name]))
                    .collect::<Vec<_>>()
            };
            constraints(context).flat_map(of).collect()
        },
    },
    Table {
        name: "referential_constraints",
        columns: "",
        rows: |context| {
            let of = |(table, key): (&catalog::Table, &catalog::ForeignKey)| {
                let parent = context.catalog.table(key.parent);
                let unique =
                    parent.indexes.iter().find(|index| index.id == key.parent_index && index.is_constraint());
                row![constraint_catalog: context.connected_to(), constraint_schema: context.schema(table.schema), constraint_name: &key.name,
                     unique_constraint_catalog: unique.map(|_| context.connected_to()), unique_constraint_schema: unique.map(|_| context.schema(parent.schema)),
                     unique_constraint_name: unique.map(|index| &index.name), match_option: if key.match_full { "FULL" } else { "NONE" },
                     update_rule: key.on_update.words(), delete_rule: key.on_delete.words()]
            };
            context.catalog.foreign_keys().map(of).collect()
        },
    },
    Table {
        name: "check_constraints",
        columns: "",
        rows: |context| {
            let of_domain = |own: Row| {
                let get = |column| own.iter().find(|(name, _)| *name == column).map(|(_, value)| value);
                let clause = super::describe::read_tree(get("conbin")?.text(), false)?;
                Some(
                    row![constraint_catalog: context.connected_to(), constraint_schema: context.schema(get("connamespace")?.int() as u32),
        constraint_name: get("conname")?.text(), check_clause: format!("({clause})")],
                )
            };
            let mut rows =
                Vec::from_iter(objects::constraint_rows(context).into_iter().filter_map(of_domain));
            for table in tables(context) {
                let checks = table.checks.iter().map(|check| {
                    (
                        check.name.clone(),
                        format!("({})", Describer::plain(context).condition(table, &check.condition)),
                    )
                });
                let not_null = table.live_columns().filter(|(_, column)| column.not_null);
                let not_null = not_null
                    .map(|(at, column)| (not_null_name(table, at), format!("{} IS NOT NULL", column.name)));
                rows.extend(checks.chain(not_null).map(|(name, clause)| {
                    row![constraint_catalog: context.connected_to(), constraint_schema: context.schema(table.schema), constraint_name: name, check_clause: clause]
                }));
            }
            rows
        },
    },
    Table {
        name: "constraint_table_usage",
        columns: "",
        rows: |context| {
            let of = |own: Constraint| {
                own.row(
                    context,
                    own.foreign.map_or(own.table, |key| context.catalog.table(key.parent)),
                    Row::new(),
                )
            };
            constraints(context).filter(|own| own.kind != "CHECK").map(of).collect()
        },
    },
    Table { name: "view_table_usage", columns: "", rows: |context| view_usage(context, false) },
    Table { name: "view_column_usage", columns: "", rows: |context| view_usage(context, true) },
    Table {
        name: "element_types",
        columns: "object_type=TABLE udt_schema=pg_catalog",
        rows: |context| {
            let of = |relation: Relation| {
                let live = relation.columns().iter().enumerate().filter(|(_, own)| !own.dropped);
                let of_column = |(at, own): (usize, &Column)| {
                    let element =
                        type_columns(context, Declared::plain(own.ty.element()?)).into_iter().take(4);
                    Some(
                        row![object_catalog: context.connected_to(), object_schema: context.schema(relation.schema()), object_name: relation.name(),
                        collection_type_identifier: (at + 1).to_string(), dtd_identifier: format!("a{}", at + 1)].into_iter().chain(element).collect(),
                    )
                };
                live.filter_map(of_column).collect::<Vec<_>>()
            };
            relations(context).flat_map(of).collect()
        },
    },
    Table {
        name: "table_privileges role_table_grants",
        columns: "",
        rows: |context| {
            let of = |relation: Relation| {
                let rows = context.privilege_rows(
                    relation.id(),
                    &context.rights().list(relation.id(), Kind::Table),
                    Allowed::all(),
                );
                Vec::from_iter(rows.into_iter().map(|row| of_table(context, relation, row)))
            };
            relations(context)
                .filter(|it| matches!(it, Relation::Table(_) | Relation::View(_)))
                .flat_map(of)
                .collect()
        },
    },
    Table {
        name: "column_privileges role_column_grants",
        columns: "",
        rows: |context| {
            let (rights, mut rows) = (context.rights(), Vec::new());
            for relation in relations(context) {
                for (number, column) in (1..).zip(relation.columns()).filter(|(_, it)| !it.dropped) {
                    let mut list = rights.list(relation.id(), Kind::Table).into_owned();
                    let own = rights.lists.get(&(relation.id(), number)).into_iter().flat_map(|it| &it.0);
                    own.for_each(|&(role, held)| list.set(role, held, true));
                    let named =
                        |row| of_table(context, relation, [row, row![column_name: &column.name]].concat());
                    rows.extend(
                        context
                            .privilege_rows(relation.id(), &list, Allowed::ON_COLUMNS)
                            .into_iter()
                            .map(named),
                    );
                }
            }
            rows
        },
    },
    Table {
        name: "information_schema_catalog_name",
        columns: "",
        rows: |context| vec![row![catalog_name: context.connected_to()]],
    },
    Table {
        name: "character_sets",
        columns: "character_set_name=UTF8 character_repertoire=UCS form_of_use=UTF8",
        rows: |context| vec![row![default_collate_catalog: context.connected_to()]],
    },
];

/// The standard has a check for each NOT NULL.
fn not_null_name(table: &catalog::Table, position: usize) -> String {
    format!("{}_{}_{}_not_null", table.schema, table.id, position + 1)
}

fn view_usage(context: &Context, of_columns: bool) -> Vec<Row> {
    let of = |view: &catalog::View, used: &catalog::Part| {
        let relation = context.catalog.find_id(used.relation).filter(|it| !it.columns().is_empty())?;
        let own = row![view_catalog: context.connected_to(), view_schema: context.schema(view.schema), view_name: &view.name,
            column_name: used.column.map(|at| &relation.columns()[at].name)];
        (used.column.is_some() == of_columns).then(|| of_table(context, relation, own))
    };
    context
        .catalog
        .views
        .iter()
        .flat_map(|view| view.uses.iter().filter_map(move |used| of(view, used)))
        .collect()
}

fn tables(context: &Context) -> impl Iterator<Item = &catalog::Table> {
    context.catalog.tables.iter().filter(|table| context.may_use(Relation::Table(table)))
}

/// The standard has no materialized views.
fn relations(context: &Context) -> impl Iterator<Item = Relation<'_>> {
    let is_shown = |it: &Relation| {
        it.kind() != crate::Object::MaterializedView
            && !context.is_others_temporary(it.schema())
            && context.may_use(*it)
    };
    context.catalog.relations().filter(is_shown)
}

/// The system's views, or else its tables.
fn system_relations(context: &Context, views: bool) -> impl Iterator<Item = Row> {
    super::table::all_of_kind(views).map(move |it| {
        row![table_catalog: context.connected_to(), table_schema: context.schema(it.schema), table_name: it.name,
             table_type: if views { "VIEW" } else { "BASE TABLE" }, is_insertable_into: yes(!views), is_updatable: "NO", check_option: "NONE"]
    })
}

pub fn yes(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}

fn of_table(context: &Context, relation: Relation, rest: Row) -> Row {
    [row![table_catalog: context.connected_to(), table_schema: context.schema(relation.schema()), table_name: relation.name()], rest]
        .concat()
}

fn column(context: &Context, relation: Relation, position: usize, column: &Column) -> Row {
    let Column {
        name,
        ty,
        typmod: _,
        not_null,
        fill,
        collation,
        dropped: _,
        domain,
        statistics: _,
        storage: _,
    } = column;
    let chain = context.catalog.domains(*domain);
    let not_null = *not_null || chain.last().is_some_and(|(_, domain)| domain.not_null);
    let table = if let Relation::Table(table) = relation { Some(table) } else { None };
    let default = table.and_then(|table| Describer::plain(context).default(table, column));
    let mut row = row![column_name: name, ordinal_position: position + 1, is_nullable: yes(!not_null),
        dtd_identifier: (position + 1).to_string()];
    row.extend(chain.last().into_iter().flat_map(|(object, _)| objects::of_domain(context, object)));
    row.extend(type_columns(context, chain.last().map_or(column.declared(), |(_, domain)| domain.base)));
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
    row
}

/// What describes a type, wherever one is listed.
pub fn type_columns(context: &Context, declared: Declared) -> Row {
    let Declared { ty, typmod, domain } = &declared;
    let (modifier, own) =
        (Some(*typmod).filter(|typmod| *typmod != Typmod::NONE), context.catalog.definer_of(declared));
    let relation = ty.relation().and_then(|id| context.catalog.find_id(id));
    let own = own.map(|it| (it.schema, it.name.as_str())).or(relation.map(|it| (it.schema(), it.name())));
    let prefix = if ty.is_array() && domain.is_none() { "_" } else { "" };
    let mut row = row![data_type: objects::data_type(context, declared), udt_catalog: context.connected_to(),
        udt_schema: own.map_or("pg_catalog".into(), |own| context.schema(own.0)),
        udt_name: format!("{prefix}{}", own.map_or(ty.name(), |own| own.1))];
    row.extend(match ty { _ if own.is_some() => Row::new(), Type::Text | Type::Varchar | Type::Bpchar => {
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
    tables(context).flat_map(|table| {
        let keys =
            table.indexes.iter().filter(|index| index.is_constraint() && index.is_unique()).map(|index| {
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

/// The checks of its domains. Each hands its argument back.
pub const BUILTINS: &[Builtin] = &[
    define("pg_cardinal_number", &[Type::Int4], Type::Int4, |_, value| {
        checked(&value[0], value[0].int() >= 0, "cardinal_number", "cardinal_number_domain_check")
    }),
    define("pg_yes_or_no", &[Type::Varchar], Type::Varchar, |_, value| {
        checked(&value[0], ["YES", "NO"].contains(&value[0].text()), "yes_or_no", "yes_or_no_check")
    }),
];

fn checked(value: &Value, holds: bool, domain: &str, check: &str) -> Result<Value> {
    if holds {
        return Ok(value.clone());
    }
    let message =
        format!("value for domain information_schema.{domain} violates check constraint \"{check}\"");
    Err(SqlError::new(SqlState::CHECK_VIOLATION, message).with_constraint(check))
}
