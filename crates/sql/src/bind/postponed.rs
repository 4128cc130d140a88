//! Subqueries among the outputs of a query that is sorted and limited. PostgreSQL runs them for the rows that it returns.
//! SQLite would for each row that is among the best so far, which for the newest few of a table is every row.

use std::ops::Range;

use values::Type;

use super::{Binder, Field, SQL_BYTES_PER_STEP, Typed, query::Query, scope::Kind};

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

impl Binder<'_> {
    /// The query gives the columns that those outputs read, and another works them out from its rows.
    #[inline(never)]
    pub(super) fn postpone_subqueries(&mut self, mut query: Query, is_fenced: bool) -> Query {
        if query.volatility.is_volatile() || !query.with.is_empty() || !query.locked.is_empty() {
            return query;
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
            return query;
        }
        let mut outputs = query.outputs.clone();
        for (at, places) in &late {
            let Field { value, stand_in, .. } = &outputs[*at];
            query.outputs[*at].value.sql = stand_in.unwrap_or_default().into();
            // Any type will do that has no collation, since the column keeps its own.
            let column = |place: &Range<usize>| {
                Field::new("", Typed::new(value.sql[place.clone()].into(), Type::Int8))
            };
            query.outputs.extend(places.iter().map(column));
        }
        query.rest += if is_fenced { "" } else { " OFFSET 0" };
        let mut outer = self.wrap(query);
        let mut columns = outer.outputs.split_off(outputs.len()).into_iter();
        for (at, places) in late {
            let (sql, mut moved, mut copied) = (&outputs[at].value.sql, String::new(), 0);
            for (place, column) in places.into_iter().zip(&mut columns) {
                moved.extend([&sql[copied..place.start], &column.value.sql]);
                copied = place.end;
            }
            outer.outputs[at].value.sql = moved + &sql[copied..];
        }
        outputs.iter_mut().zip(outer.outputs).for_each(|(field, seen)| field.value = seen.value);
        Query { outputs, closed: true, ..outer }
    }
}
