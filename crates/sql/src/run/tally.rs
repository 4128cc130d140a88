//! Counting the rows of each step of an EXPLAIN ANALYZE.
//!
//! SQLite can count them itself, but only if it is built to, and that slows every other statement. So a source of a FROM is wrapped
//! in a subquery whose WHERE calls us for each row. SQLite merges that back into the query, and tests it before any other condition.
//! A join's rows are counted in a further loop inside all the others, groups in a HAVING, and a query's result by a query that reads it.

use std::{cmp::Reverse, ops::Range};

use host::Map;
use pages::Text;

use super::selects::Select;
use crate::{
    bind::{FENCE, barrier_mark},
    catalog::Table,
    sqlite::{layout, names},
};

/// What an EXPLAIN ANALYZE shares with the queries that it runs.
#[derive(Default)]
pub struct Tallies {
    /// The SQL to run in the place of each query's own.
    pub counting: Map<Box<str>, Text>,
    pub rows: Vec<u64>,
}

/// Where a source stands in a query's SQL, up to the end of its alias. They are listed as they end, so the innermost comes first.
pub struct Source<'s> {
    pub alias: &'s str,
    pub place: Range<usize>,
    /// Its count could tell of rows that a policy or a view hides.
    pub is_hidden: bool,
}

pub fn sources(sql: &str) -> Vec<Source<'_>> {
    let (mut found, mut open, mut at) = (Vec::<Source>::new(), Vec::new(), 0);
    let is_word = |letter: char| letter.is_ascii_alphanumeric() || letter == '_';
    while let Some(offset) = sql[at..].find(['(', ')', '"', '\'']) {
        let (mut start, letter) = (at + offset, char::from(sql.as_bytes()[at + offset]));
        at = start + 1;
        match letter {
            // With its function's name.
            '(' => open.push(sql[..start].trim_end_matches(is_word).len()),
            ')' => start = open.pop().unwrap_or(start),
            quote => at += sql[at..].find(quote).map_or(0, |length| length + 1),
        }
        let Some(rest) = sql[at..].strip_prefix(' ').filter(|_| matches!(letter, ')' | '"')) else {
            continue;
        };
        let (alias, after) = rest.split_at(rest.find(|it| !is_word(it)).unwrap_or(rest.len()));
        if alias.strip_prefix('s').is_some_and(|it| it.parse::<u32>().is_ok()) && !after.starts_with('.') {
            account::charge((at - start) / 64);
            let is_hidden = sql[start..at].contains(&barrier_mark(alias));
            found
                .iter_mut()
                .rev()
                .take_while(|it| it.place.start > start)
                .for_each(|it| it.is_hidden |= is_hidden);
            found.push(Source { alias, place: start..at + 1 + alias.len(), is_hidden });
        }
    }
    found
}

/// What to put before and after a part of a query, so that its rows add to one tally.
pub struct Wrapping {
    place: Range<usize>,
    before: &'static str,
    after: String,
}

impl Source<'_> {
    /// One of these should do. The call must name a column, or SQLite would not make it in this source's loop. Any index holds
    /// those of a row's address. A scan by key holds `all`, which helps if SQLite replaces the key's by the values that they equal.
    pub fn wrappings(&self, table: Option<&Table>, all: bool, tally: usize) -> Vec<Wrapping> {
        let alias = self.alias;
        let lists = match table {
            Some(table) => {
                let others = table.live_columns().map(|(at, _)| at).take(if all { 32 } else { 0 });
                let names =
                    layout::address(table).into_iter().chain(others).map(|at| layout::column(table, at));
                vec![
                    names.collect(),
                    Vec::from_iter(table.live_columns().take(1).map(|it| layout::column(table, it.0))),
                ]
            }
            None => vec![vec!["c0".to_owned()], vec!["value".to_owned()]],
        };
        let wrap = |columns: &Vec<String>, before| {
            let arguments =
                String::from_iter(columns.iter().map(|column| format!(", typeof({alias}.{column})")));
            let after = format!(" WHERE likelihood({}({tally}{arguments}), 1.0)) {alias}", names::TALLY);
            Wrapping { place: self.place.clone(), before, after }
        };
        let starts = ["(SELECT * FROM ", "(SELECT *, rowid AS rowid FROM "];
        lists.iter().flat_map(|columns| starts.map(|before| wrap(columns, before))).collect()
    }
}

/// How the aliases begin of the sources that we add. The tally follows.
const JOINED: &str = "joined";
const RESULT: &str = "result";

/// The tally of such a source, and whether it counts a join.
pub fn marker(alias: &str) -> Option<(usize, bool)> {
    Some((
        alias.strip_prefix(JOINED).or(alias.strip_prefix(RESULT))?.parse().ok()?,
        alias.starts_with(JOINED),
    ))
}

impl Wrapping {
    /// SQLite tests each condition as soon as it can, and so before it comes to this loop of one row.
    pub fn of_join(select: &Select, from_end: usize, tally: usize) -> Self {
        let call = format!("{}({tally}, {JOINED}{tally}.value)", names::TALLY);
        let after = format!(" CROSS JOIN generate_series(1, 1) {JOINED}{tally} ON likelihood({call}, 1.0) ");
        Self { place: select.place.start..from_end, before: "", after }
    }

    pub fn of_groups(select: &Select, tally: usize) -> Self {
        let (start, before, joint) =
            select.having.map_or((select.place.start, "", " HAVING"), |at| (at, " (", ") AND"));
        Self { place: start..select.having_end, before, after: format!("{joint} {}({tally}) ", names::TALLY) }
    }

    pub fn of_result(select: &Select, tally: usize) -> Self {
        let after = format!(") {RESULT}{tally} WHERE {}({tally}){FENCE}", names::TALLY);
        Self { place: select.place.clone(), before: "SELECT * FROM (", after }
    }
}

/// Of two in one place, the later is the outer.
pub fn wrapped<'w>(sql: &str, wrappings: impl IntoIterator<Item = &'w Wrapping>) -> String {
    let ends =
        wrappings.into_iter().zip(0_isize..).flat_map(|(Wrapping { place, before, after }, number)| {
            [
                ((place.start, true, Reverse(place.end), -number), *before),
                ((place.end, false, Reverse(place.start), number), &**after),
            ]
        });
    let (mut insertions, mut text, mut copied) = (Vec::from_iter(ends), String::new(), 0);
    insertions.sort_unstable();
    for ((at, ..), inserted) in insertions {
        text.extend([&sql[copied..at], inserted]);
        copied = at;
    }
    text + &sql[copied..]
}
