//! `pg_depend`: what depends on what. pg_dump orders a dump by it, and ORMs find a column's sequence in it.

use super::{Row, postgres, row};
use crate::{
    catalog::{Fill, Id, Part, Relation, Table, Term},
    define,
    sqlite::context::Context,
};

/// The catalog that lists something, its oid there, and the number of its column or 0.
pub type Address = (&'static str, Id, usize);

/// A default has no oid of its own in our catalog, and needs one only among the other defaults.
pub fn default_oid(table: &Table, position: usize) -> Id {
    table.id.wrapping_mul(2048).wrapping_add(position as Id) | 1 << 30
}

fn whole(relation: Id) -> Address {
    ("pg_class", relation, 0)
}

fn part(Part { relation, column }: Part) -> Address {
    ("pg_class", relation, column.map_or(0, |at| at + 1))
}

/// The kind is `n` if it must be dropped first, `a` if it goes along, and `i` if it is a part of the other.
pub fn dependency(object: Address, on: Address, kind: &str) -> Row {
    row![classid: postgres::class(object.0), objid: object.1, objsubid: object.2,
         refclassid: postgres::class(on.0), refobjid: on.1, refobjsubid: on.2, deptype: kind]
}

pub fn rows(context: &Context) -> Vec<Row> {
    let (catalog, mut rows) = (&context.catalog, Vec::new());
    let mut add = |object, on, kind| rows.push(dependency(object, on, kind));
    for relation in catalog.relations().filter(|relation| !matches!(relation, Relation::Index(..))) {
        add(whole(relation.id()), ("pg_namespace", relation.schema(), 0), "n");
    }
    for sequence in &catalog.sequences {
        let kind = if catalog.is_identity(sequence) { "i" } else { "a" };
        sequence.owner.into_iter().for_each(|owner| add(whole(sequence.id), part(owner), kind));
    }
    super::objects::dependencies(catalog, &mut add);
    super::triggers::dependencies(catalog, &mut add);
    super::rights::dependencies(catalog, &mut add);
    super::row_types::dependencies(catalog, &mut add);
    for view in catalog.queries() {
        let rule = ("pg_rewrite", view.id, 0);
        add(rule, whole(view.id), "i");
        add(rule, whole(view.id), "n");
        for &used in &view.uses {
            let is_by_column =
                || view.uses.iter().any(|other| other.relation == used.relation && other.column.is_some());
            match catalog.find_id(used.relation) {
                Some(Relation::Index(..)) => add(rule, ("pg_constraint", used.relation, 0), "n"),
                None if let Some(object) = catalog.object(used.relation) => {
                    add(rule, super::objects::address(object), "n")
                }
                _ if used.column.is_none() && is_by_column() => {}
                _ => add(rule, part(used), "n"),
            }
        }
    }
    for table in &catalog.tables {
        let column = |at: usize| ("pg_class", table.id, at + 1);
        table.parent().into_iter().for_each(|parent| add(whole(table.id), whole(parent), "a"));
        for (at, own) in table.live_columns() {
            let named = match &own.fill {
                Fill::Null | Fill::Identity { .. } => continue,
                Fill::Serial(sequence) => vec![whole(*sequence)],
                Fill::Default(text) => define::relations_in(catalog, text).into_iter().map(whole).collect(),
                Fill::Generated(from) => from.columns.iter().map(|&at| column(at)).collect(),
            };
            let default = ("pg_attrdef", default_oid(table, at), 0);
            add(default, column(at), if matches!(own.fill, Fill::Generated(_)) { "i" } else { "a" });
            named.into_iter().for_each(|named| add(default, named, "n"));
        }
        for index in &table.indexes {
            let owner = if index.is_constraint() { ("pg_constraint", index.id, 0) } else { whole(index.id) };
            if let Some(original) = table.original_of(index.id) {
                add(whole(index.id), whole(original), "P");
                add(whole(index.id), whole(table.id), "S");
                if index.is_constraint() {
                    add(owner, ("pg_constraint", original, 0), "P");
                    add(owner, whole(table.id), "S");
                }
            }
            if index.is_constraint() {
                add(whole(index.id), owner, "i");
            } else if !index.keys.iter().any(|key| matches!(key.term, Term::Column(_))) {
                add(owner, whole(table.id), "a");
            }
            (0..table.columns.len())
                .filter(|&at| index.mentions(at))
                .for_each(|at| add(owner, column(at), "a"));
        }
        for check in &table.checks {
            let constraint = ("pg_constraint", check.id, 0);
            for &at in &check.condition.columns {
                add(constraint, column(at), "a");
                add(constraint, column(at), "n");
            }
            let named = define::relations_in(catalog, &check.condition.text);
            named.into_iter().for_each(|relation| add(constraint, whole(relation), "n"));
        }
        for key in &table.foreign_keys {
            let constraint = ("pg_constraint", key.id, 0);
            key.columns.iter().for_each(|&at| add(constraint, column(at), "a"));
            key.parent_columns.iter().for_each(|&at| add(constraint, ("pg_class", key.parent, at + 1), "n"));
            add(constraint, whole(key.parent_index), "n");
        }
    }
    rows
}
