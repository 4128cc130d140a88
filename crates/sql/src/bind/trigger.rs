//! What is planned for a table's triggers.

use catalog::{
    Catalog, Part, STORED_PATH, Table,
    trigger::{Moment, Trigger},
};
use sqlparser::ast::{self, Expr, SelectItem, SetExpr};
use syntax::{
    plpgsql::Conflict,
    walk::{Met, Walk},
};
use values::{Result, Type, fail};

use super::{Binder, Taking, writer::assignment};
use crate::{
    plan::Triggered,
    variables::{Datum, Shape, Variables},
};

impl Binder<'_> {
    /// The BEFORE ROW triggers of a table and of its partitions.
    fn row_editors<'t>(&'t self, table: &'t Table) -> impl Iterator<Item = &'t Trigger> {
        let triggers = self.catalog.downwards(table).into_iter().flat_map(|it| &it.triggers);
        triggers.filter(|trigger| trigger.moment == Moment::BEFORE_ROW)
    }

    /// Most such triggers only change their own row.
    pub(super) fn row_editors_may_write(&self, table: &Table) -> bool {
        let writes =
            |word: &str| ["insert", "update", "delete", "merge", "truncate", "execute"].contains(&word);
        let mut functions =
            self.row_editors(table).filter_map(|it| self.catalog.object(it.function)?.as_function());
        functions.any(|it| self.names_code(&it.query, writes))
    }

    pub(super) fn triggered(&mut self, table: &Table) -> Result<Triggered> {
        let live = || table.live_columns().map(|(at, _)| at);
        Ok(Triggered {
            shape: Shape::of(&table.columns, None),
            edits_rows: self.row_editors(table).next().is_some(),
            is_view: matches!(self.catalog.find_id(table.id), Some(catalog::Relation::View(_))),
            captures: table
                .triggers
                .iter()
                .filter(|it| it.has_transitions())
                .map(|it| it.events[0])
                .collect(),
            whole: assignment(table, live().collect()),
            unindexed: assignment(
                table,
                live().filter(|&at| !table.indexes.iter().any(|it| it.mentions(at))).collect(),
            ),
        })
    }
}

/// Whether it is of NEW and not OLD, and its column unless it is the whole row.
type Mention = (bool, Option<usize>);

/// A trigger's WHEN, once it has been bound.
pub struct Condition {
    pub mentions: Vec<Mention>,
    /// The types and functions that it names.
    pub used: Vec<Part>,
    /// The constants that each writer would read in its own way.
    pub unsettled: Vec<(String, Type)>,
}

pub fn trigger_condition(catalog: &Catalog, table: &Table, text: &str) -> Result<Condition> {
    let find = |parts: &[String]| Some((["new", "old"].iter().position(|it| *it == parts[0])?, 1));
    let (mut query, mut mentions) =
        (ast::Statement::Query(syntax::query(&format!("SELECT {text}"))?), Vec::new());
    query.check(|part| {
        let parts = match part {
            Met::Expr(Expr::Identifier(name)) => vec![syntax::name(name)],
            Met::Expr(Expr::CompoundIdentifier(parts)) => parts.iter().map(syntax::name).collect(),
            Met::Expr(Expr::QualifiedWildcard(name, _)) => vec![syntax::local(name)?],
            _ => return Ok(()),
        };
        match find(&parts) {
            Some((row, _)) => {
                mentions.push((row == 0, parts.get(1).map(|it| table.position(it)).transpose()?))
            }
            None if table.position(&parts[0]).is_ok() => {
                fail!(AMBIGUOUS_COLUMN, "column reference \"{}\" is ambiguous", parts[0])
            }
            None => {}
        }
        Ok(())
    })?;
    let data = &vec![Datum::Row(Some(Shape::of(&table.columns, None)), None); 2];
    let taking = Taking {
        variables: Variables {
            find: &find,
            data,
            conflict: Conflict::Error,
            transitions: &[],
            is_of_definition: true,
        },
        uses: Default::default(),
        takes_row: false,
    };
    taking.spell_out_rows(&mut query);
    let mut binder = Binder { variables: Some(&taking), ..Binder::new(catalog, STORED_PATH, &[])? };
    if let ast::Statement::Query(query) = &query
        && let SetExpr::Select(select) = &*query.body
        && let [SelectItem::UnnamedExpr(condition)] = &select.projection[..]
    {
        binder.condition(condition, "WHEN")?;
    }
    Ok(Condition { mentions, used: binder.used, unsettled: binder.unsettled })
}
