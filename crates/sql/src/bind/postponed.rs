//! Outputs that are worked out after sorting: volatile calls, and subqueries in a query that is also limited. PostgreSQL runs those for the rows that it returns.
//! SQLite would for each row that is among the best so far, which for the newest few of a table is every row.

use std::ops::Range;

use values::{Result, Type};

use super::{Binder, Field, SQL_BYTES_PER_STEP, Typed, joins::reads_a_row, query::Query, scope::Kind};
use crate::sqlite::names;

/// SQLite allows a query 2,000.
const MOST_COLUMNS: usize = 500;

/// Where it names a column of a source that it does not define itself.
pub fn outer_columns(sql: &str) -> Vec<Range<usize>> {
    account::charge(sql.len() / SQL_BYTES_PER_STEP);
    let is_in_word = |letter: char| letter.is_ascii_alphanumeric() || matches!(letter, '_' | '$');
    let end_of_token = |start: usize| match sql[start..].chars().next() {
        Some(quote @ ('\'' | '"')) => sql[start + 1..].find(quote).map_or(sql.len(), |at| start + at + 2),
        Some(other) if !is_in_word(other) => start + other.len_utf8(),
        _ => sql[start..].find(|letter| !is_in_word(letter)).map_or(sql.len(), |at| start + at),
    };
    let (mut columns, mut defined, mut start) = (Vec::new(), host::Set::default(), 0);
    while start < sql.len() {
        let mut end = end_of_token(start);
        let word = &sql[start..end];
        if word.strip_prefix('s').is_some_and(|number| number.parse::<u32>().is_ok()) {
            if sql[end..].starts_with('.') {
                end = end_of_token(end + 1);
                columns.push((word, start..end));
            } else {
                defined.insert(word);
            }
        }
        start = end;
    }
    columns.into_iter().filter(|(source, _)| !defined.contains(source)).map(|(_, place)| place).collect()
}

/// Where it reads a column of an entry of FROM. That of a lateral entry is a cell of the shelf.
pub fn columns_in(sql: &str) -> impl Iterator<Item = Range<usize>> {
    outer_columns(sql).into_iter().map(|place| {
        let before = sql[..place.start].strip_suffix('(').and_then(|it| it.strip_suffix(names::CELL));
        match before.and_then(|before| Some((before, sql[place.end..].find(')')?))) {
            Some((before, bracket)) => before.len()..place.end + bracket + 1,
            None => place,
        }
    })
}

/// The parts of an output that only its own query can work out: its columns, and those aggregates and windows that are
/// `spanning`. `None` if one could be a subquery's.
pub fn inputs_of(sql: &str, spanning: &[String]) -> Option<Vec<Range<usize>>> {
    let mut places = Vec::from_iter(columns_in(sql));
    for part in spanning {
        account::charge(sql.len() / SQL_BYTES_PER_STEP);
        for (at, _) in sql.match_indices(part) {
            if !reads_a_row(part) && sql[..at].contains("SELECT ") {
                return None;
            }
            places.push(at..at + part.len());
        }
    }
    places.sort_by_key(|place| (place.start, std::cmp::Reverse(place.end)));
    places.dedup_by(|inner, outer| inner.start < outer.end);
    (places.len() <= MOST_COLUMNS).then_some(places)
}

impl Binder<'_> {
    /// The query gives the columns that those outputs read, and another works them out from its rows.
    #[inline(never)]
    pub(super) fn postpone_subqueries(&mut self, mut query: Query, is_fenced: bool) -> Result<Query> {
        if query.volatility.is_volatile() || !query.with.is_empty() || !query.locked.is_empty() {
            return Ok(query);
        }
        // Beside a subquery there may be an aggregate or a window, unless the query has none. A cell of the shelf
        // must be seen where it is read, or it would pass for unread.
        let may_move = |Field { value, stand_in, .. }: &Field| {
            value.sql.find("(SELECT ").is_some_and(|at| at == 0 || query.kind == Kind::Stored)
                && stand_in.is_some()
                && !value.sql.contains(".value, ")
        };
        let late = query.outputs.iter().enumerate().filter(|(_, field)| may_move(field));
        let late = Vec::from_iter(late.map(|(at, field)| (at, outer_columns(&field.value.sql))));
        let width = query.outputs.len() + late.iter().map(|(_, places)| places.len()).sum::<usize>();
        if late.is_empty() || width > MOST_COLUMNS {
            return Ok(query);
        }
        let mut outputs = query.outputs.clone();
        query.rest += if is_fenced { "" } else { " OFFSET 0" };
        let outer = self.work_out_later(query, late, |_, query| Ok(query))?;
        outputs.iter_mut().zip(outer.outputs).for_each(|(field, seen)| field.value = seen.value);
        Ok(Query { outputs, closed: true, ..outer })
    }

    /// Reads the query through another, which works out the `late` outputs from these parts of their SQL, once
    /// its rows have been through `arrange`.
    pub(super) fn work_out_later(
        &mut self,
        mut query: Query,
        late: Vec<(usize, Vec<Range<usize>>)>,
        arrange: impl FnOnce(&mut Self, Query) -> Result<Query>,
    ) -> Result<Query> {
        let values = query.values();
        for (at, places) in &late {
            query.outputs[*at].value.sql = query.outputs[*at].stand_in.unwrap_or("NULL").into();
            // Any type will do that has no collation, since the column keeps its own.
            let column = |place: &Range<usize>| {
                Field::new("", Typed::new(values[*at].sql[place.clone()].into(), Type::Int8))
            };
            query.outputs.extend(places.iter().map(column));
        }
        let arranged = arrange(self, query)?;
        let mut outer = self.wrap(arranged);
        let mut columns = outer.outputs.split_off(values.len()).into_iter();
        for (at, places) in late {
            let (sql, mut moved, mut copied) = (&values[at].sql, String::new(), 0);
            for (place, column) in places.into_iter().zip(&mut columns) {
                moved.extend([&sql[copied..place.start], &column.value.sql]);
                copied = place.end;
            }
            outer.outputs[at].value = Typed { sql: moved + &sql[copied..], ..values[at].clone() };
        }
        Ok(outer)
    }
}
