//! What the catalogs say of partitioned tables.

use catalog::partition::{Bound, Edge, Router};
use values::{
    Type::{self, Oid, Text},
    Value, quote_identifier as quote,
};

use super::{
    Datum, Row, Table,
    describe::{self, Describer},
    functions::{Builtin, define, id},
    row,
};
use crate::{
    catalog::{self as own, Id, Relation},
    sqlite::context::Context,
};

pub const TABLES: &[Table] = &[
    Table {
        name: "pg_inherits",
        columns: "inhseqno=1",
        rows: |context| {
            let of = |relation: Relation| Some(row![inhrelid: relation.id(), inhparent: parent(relation)?]);
            context.catalog.relations().filter_map(of).collect()
        },
    },
    Table {
        name: "pg_partitioned_table",
        columns: "",
        rows: |context| {
            let of = |table: &own::Table| {
                let (strategy, key) = table.partitioning.key.as_ref()?;
                let default = context
                    .catalog
                    .partitions(table.id)
                    .find(|it| matches!(it.partitioning.parent, Some((_, Bound::Default))));
                Some(
                    row![partrelid: table.id, partstrat: strategy.name()[..1].to_lowercase(), partnatts: key.len(),
                    partdefid: default.map_or(0, |it| it.id), partattrs: Vec::from_iter(key.iter().map(|at| at + 1))],
                )
            };
            context.catalog.tables.iter().filter_map(of).collect()
        },
    },
];

pub const BUILTINS: &[Builtin] = &[
    define("pg_get_partkeydef", &[Oid], Text, |context, oid| {
        let spell = |table: &own::Table| {
            let (strategy, key) = table.partitioning.key.as_ref()?;
            Some(format!("{} ({})", strategy.name(), list(table.names(key).into_iter().map(quote))))
        };
        Ok(table(context, id(oid)).and_then(spell).into())
    }),
    define("pg_get_partition_constraintdef", &[Oid], Text, |context, oid| {
        Ok(table(context, id(oid)).and_then(|table| constraint(context, table)).into())
    }),
    define("pg_partition_path", &[Oid], Type::Array(&Oid), |context, oid| {
        let is_in_tree = |it: &Relation| {
            parent(*it).is_some()
                || matches!(it, Relation::Table(table) | Relation::Index(table, _) if table.is_partitioned())
        };
        let first = context.catalog.find_id(id(oid)).filter(is_in_tree);
        let path = std::iter::successors(first, |it| context.catalog.find_id(parent(*it)?));
        Ok(Vec::from_iter(path.map(|it| it.id())).datum())
    }),
];

fn table(context: &Context, id: Id) -> Option<&own::Table> {
    context.catalog.tables.iter().find(|table| table.id == id)
}

fn parent(relation: Relation) -> Option<Id> {
    match relation {
        Relation::Table(table) => table.parent(),
        Relation::Index(table, index) => table.original_of(index.id),
        Relation::View(_) | Relation::Sequence(_) => None,
    }
}

fn list(parts: impl Iterator<Item = String>) -> String {
    Vec::from_iter(parts).join(", ")
}

/// What a relation's row in `pg_class` has otherwise than a plain one's.
pub fn class(context: &Context, relation: Relation) -> Row {
    let (Relation::Table(table) | Relation::Index(table, _)) = relation else { return Row::new() };
    let is_table = relation.id() == table.id;
    let bound = is_table.then(|| bound(context, table)).flatten();
    let mut row = row![relispartition: parent(relation).is_some(), relpartbound: describe::tree(context, |_| bound.clone())];
    if table.is_partitioned() {
        let has_parts =
            context.catalog.partitions(table.id).any(|it| is_table || it.copy_of(relation.id()).is_some());
        row.extend(
            row![relkind: if is_table { "p" } else { "I" }, relfilenode: 0, relhassubclass: has_parts],
        );
        row.extend(if is_table { row![relam: 0] } else { Row::new() });
    }
    row
}

/// The same for `pg_constraint`.
pub fn inheritance(table: &own::Table, constraint: Id) -> Row {
    let original = table.original_of(constraint);
    let is_check = table.checks.iter().any(|check| check.id == constraint);
    let mut row = original.map_or(
        Row::new(),
        |it| row![conislocal: false, coninhcount: 1, conparentid: if is_check { 0 } else { it }],
    );
    let is_copy = original.is_some() != table.partitioning.reattached.contains(&constraint);
    if is_copy || table.is_partitioned() && table.foreign_keys.iter().any(|key| key.id == constraint) {
        row.extend(row![connoinherit: false]);
    }
    row
}

fn literal(context: &Context, ty: Type, value: &Value) -> String {
    if value.is_null() {
        return "NULL".into();
    }
    match (ty, ty.to_text(value, &context.env)) {
        (Type::Bool, _) => value.bool().to_string(),
        (Type::Int4, text) if !text.starts_with('-') => text,
        (Type::Numeric, text) if text.starts_with(char::is_numeric) && text.contains('.') => text,
        (_, text) => format!("'{}'", text.replace('\'', "''")),
    }
}

fn bound(context: &Context, table: &own::Table) -> Option<String> {
    let router = Router::new(context.catalog.table(table.parent()?), [table]).ok()?;
    let edge = |(edge, &(_, ty)): (&Edge<Value>, &(usize, Type))| match edge {
        Edge::Least => "MINVALUE".into(),
        Edge::At(value) => literal(context, ty, value),
        Edge::Greatest => "MAXVALUE".into(),
    };
    let edges = |edges: &[Edge<Value>]| list(edges.iter().zip(&router.key).map(edge));
    Some(match &router.bounds[0].1 {
        Bound::Default => "DEFAULT".into(),
        Bound::In(values) => {
            format!("FOR VALUES IN ({})", list(values.iter().map(|it| literal(context, router.key[0].1, it))))
        }
        Bound::Between(from, to) => format!("FOR VALUES FROM ({}) TO ({})", edges(from), edges(to)),
        Bound::Hash { modulus, remainder } => {
            format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})")
        }
    })
}

/// The condition that a partition's rows meet. For a key of several columns or a default, PostgreSQL words it otherwise.
fn constraint(context: &Context, table: &own::Table) -> Option<String> {
    let mut conditions = Vec::new();
    for (own, parent) in context.catalog.upwards(table).zip(context.catalog.upwards(table).skip(1)) {
        let router = Router::new(parent, context.catalog.partitions(parent.id)).ok()?;
        let is_default = router.default_partition() == Some(own.id);
        let concerned = router.bounds.iter().filter(|(id, _)| (*id == own.id) != is_default);
        let any = Vec::from_iter(concerned.map(|(_, bound)| condition(context, parent, &router, bound)))
            .join(" OR ");
        conditions
            .splice(..0, (!any.is_empty()).then(|| if is_default { format!("NOT ({any})") } else { any }));
    }
    let whole = own::Expression { text: conditions.join(" AND "), columns: Vec::new() };
    (!conditions.is_empty()).then(|| Describer::plain(context).condition(table, &whole))
}

fn condition(context: &Context, parent: &own::Table, router: &Router, bound: &Bound<Value>) -> String {
    let names = Vec::from_iter(parent.names(parent.partition_key()).into_iter().map(quote));
    let spell = |at: usize, value| literal(context, router.key[at].1, value);
    let mut all = Vec::from_iter(names.iter().map(|name| format!("{name} IS NOT NULL")));
    match bound {
        Bound::In(values) => {
            let listed = Vec::from_iter(values.iter().filter(|it| !it.is_null()).map(|it| spell(0, it)));
            let test = format!("{} IN ({})", names[0], listed.join(", "));
            match listed.len() {
                0 => return format!("{} IS NULL", names[0]),
                count if count < values.len() => return format!("({} IS NULL OR {test})", names[0]),
                _ => all.push(test),
            }
        }
        Bound::Between(from, to) => {
            for (edges, operators) in [(from, [">=", ">"]), (to, ["<", "<="])] {
                let value =
                    |at: usize| if let Edge::At(value) = &edges[at] { Some(spell(at, value)) } else { None };
                let values = Vec::from_iter((0..edges.len()).map_while(value));
                let operator = operators[usize::from(matches!(edges.last(), Some(Edge::Greatest)))];
                all.extend((!values.is_empty()).then(|| {
                    format!("({}) {operator} ({})", names[..values.len()].join(", "), values.join(", "))
                }));
            }
        }
        Bound::Hash { modulus, remainder } => {
            return format!(
                "satisfies_hash_partition('{}'::oid, {modulus}, {remainder}, {})",
                parent.id,
                names.join(", ")
            );
        }
        Bound::Default => {}
    }
    all.join(" AND ")
}
