//! The outputs of a subquery that nothing reads. PostgreSQL does not work them out, so they cannot fail a query.
//!
//! SQLite leaves out some, but not an aggregate, nor what we put on the shelf for a LATERAL. A subquery is bound before
//! its readers, so its outputs are only marked then, and taken out once the whole statement's SQL is there.

use std::borrow::Cow;

use host::{Map, Set};
use sqlparser::ast::SetExpr;
use values::Result;

use super::{SQL_BYTES_PER_STEP, clauses::Select, query::Query, sets::has_sets};

/// After the first come the source, the output's position, and what may stand in for it.
const OPEN: &str = "/*$<";
const CLOSE: &str = "/*$>*/";
/// How the name of a member of a WITH begins, before its number.
pub const MEMBER: &str = "\"with s";

/// Whether it is one SELECT, whose outputs no set operation compares.
pub fn is_one_select(body: &SetExpr) -> Result<bool> {
    Ok(matches!(body, SetExpr::Select(select) if !has_sets(Select::of(select)?.group_by)))
}

impl Query {
    /// For a query that becomes the source, or the member of a WITH, that has this number.
    pub(super) fn mark_outputs(&mut self, number: usize) {
        let hands_on = self.rest.contains(OPEN) || self.rest.contains(MEMBER);
        for (at, field) in self.outputs.iter_mut().enumerate() {
            let sql = &field.value.sql;
            if let Some(stand_in) = field.stand_in.filter(|_| hands_on || sql.contains('(')) {
                field.respell(format!("{OPEN}{number} {at} {stand_in} */{sql}{CLOSE}"));
            }
        }
    }
}

fn leading_number(text: &str) -> &str {
    text.split(|letter: char| !letter.is_ascii_digit()).next().unwrap_or_default()
}

/// The source that reads each member of a WITH. `None` unless there is just one, for then PostgreSQL too makes whole rows.
fn readers(sql: &str) -> Map<&str, Option<&str>> {
    let mut readers = Map::default();
    for rest in sql.split(MEMBER).skip(1) {
        let (member, after) = rest.split_at(leading_number(rest).len());
        if !after.starts_with("\" AS ") {
            let reader = after.strip_prefix("\" s").map(leading_number);
            readers.entry(member).or_insert(reader).take_if(|first| Some(*first) != reader);
        }
    }
    readers
}

/// The numbers of the source and of the output, for each that is read.
fn read_outputs(sql: &str) -> Set<(&str, &str)> {
    let places = sql.match_indices(".c").chain(sql.match_indices(".value, "));
    let source =
        |at: usize| sql[..at].rsplit(|letter: char| !letter.is_ascii_digit()).next().unwrap_or_default();
    places.map(|(at, between)| (source(at), leading_number(&sql[at + between.len()..]))).collect()
}

/// Replaces each marked output that is not read. `None` if there is none.
fn without_unread(sql: &str) -> Option<String> {
    let (read, readers, mut kept) = (read_outputs(sql), readers(sql), String::new());
    // How many marks deep it is in one that is being left out.
    let (mut depth, mut copied) = (0, 0);
    for (at, _) in sql.match_indices("/*$") {
        match sql[at..].strip_prefix(OPEN).map(|rest| rest.split(' ')) {
            Some(_) if depth > 0 => depth += 1,
            Some(mut words) => {
                let (source, output, stand_in) = (words.next()?, words.next()?, words.next()?);
                let source = readers.get(source).copied().unwrap_or(Some(source));
                if source.is_some_and(|source| !read.contains(&(source, output))) {
                    kept.extend([&sql[copied..at], stand_in]);
                    depth = 1;
                }
            }
            None if depth > 0 => (depth, copied) = (depth - 1, at + CLOSE.len()),
            None => {}
        }
    }
    (copied > 0).then(|| kept + &sql[copied..])
}

/// A whole statement's SQL without those outputs, and without the marks.
pub fn prune(draft: &str) -> Cow<'_, str> {
    let mut sql = Cow::from(draft);
    if !sql.contains(OPEN) {
        return sql;
    }
    // An output that goes may have been the only reader of another.
    while account::spend(sql.len() / SQL_BYTES_PER_STEP).is_ok()
        && let Some(shorter) = without_unread(&sql)
    {
        sql = shorter.into();
    }
    let mut pieces = sql.split("/*$");
    let first = pieces.next().into_iter();
    first.chain(pieces.filter_map(|piece| Some(piece.split_once("*/")?.1))).collect::<String>().into()
}
