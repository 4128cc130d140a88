//! What is planned for a table's triggers.

use std::collections::BTreeSet;

use catalog::{
    Catalog, Id, Part, STORED_PATH, Table,
    trigger::{Moment, Trigger},
};
use sqlparser::ast::{self, Expr, SelectItem, SetExpr};
use syntax::{
    lexer::{Kind, Lexer},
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

    /// The names in these texts, and in the functions and views that those may lead to.
    fn names_behind<'t>(&'t self, mut texts: Vec<&'t str>) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        while let Some(text) = texts.pop() {
            let tokens = Lexer::new(text).all().unwrap_or_default();
            for token in tokens.iter().filter(|it| matches!(it.kind, Kind::Word(_) | Kind::QuotedName)) {
                let name = syntax::cursor::name(text, token).to_string();
                if names.contains(&name) {
                    continue;
                }
                account::spend(1 + (self.catalog.objects().count() + self.catalog.views.len()) / 8)?;
                let objects = self.catalog.objects().filter(|it| it.name == name);
                texts.extend(objects.filter_map(|it| Some(&*it.as_function()?.query)));
                texts.extend(self.catalog.views.iter().filter(|it| it.name == name).map(|it| &*it.query));
                names.insert(name);
            }
        }
        Ok(names)
    }

    /// A guess from names, since judging ahead keeps a load from streaming. A read that it misses is refused when it comes.
    fn judged_ahead(&self, table: &Table) -> Result<Vec<Id>> {
        let catalog = self.catalog;
        let holds = |whole: &Table, part: &Table| catalog.downwards(whole).iter().any(|it| it.id == part.id);
        let mut found = Vec::new();
        for trigger in catalog.downwards(table).into_iter().flat_map(|it| &it.triggers) {
            let (Some(condition), true) = (&trigger.condition, trigger.moment.is_per_row) else { continue };
            let editors = self.row_editors(table).filter_map(|it| catalog.object(it.function)?.as_function());
            let editors = editors.filter(|_| self.row_editors_may_write(table)).map(|it| &*it.query);
            let (read, written) =
                (self.names_behind(vec![condition])?, self.names_behind(editors.collect())?);
            let is_changed = |it: &Table| holds(it, table) || holds(table, it) || written.contains(&it.name);
            if read.contains("execute")
                || catalog.tables.iter().any(|it| read.contains(&it.name) && is_changed(it))
            {
                found.push(trigger.id);
            }
        }
        Ok(found)
    }

    pub(super) fn triggered(&mut self, table: &Table) -> Result<Triggered> {
        let live = || table.live_columns().map(|(at, _)| at);
        Ok(Triggered {
            shape: Shape::of(&table.columns, None),
            edits_rows: self.row_editors(table).next().is_some(),
            judged_ahead: self.judged_ahead(table)?,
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
            feeds_loop: false,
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
