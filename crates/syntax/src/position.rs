//! Where in a client's text an error lies.
//!
//! A database's owner sees only a template, without the client's literals, comments and qualifiers. So the client's
//! node looks for what the error names. If that could be in several statements, no position is given.

use values::{SqlError, SqlState};

use crate::{
    cursor,
    grammar::{MAX_CHECKED_TOKENS, first_mistake},
    lexer::{Kind, Lexer, Token},
    outline::Outline,
};

/// This is done on a thread that serves clients, and no account pays for it.
const MOST_BYTES: usize = 8 << 10;
const MOST_STATEMENTS: usize = 32;

pub fn locate(mut error: SqlError, text: &str) -> SqlError {
    // One with a context arose in stored code, or in a COPY's rows.
    let is_placed = error.details.as_ref().is_some_and(|it| it.context.is_some() || it.position.is_some());
    if is_placed || text.len() > MOST_BYTES || !matches!(error.state.0, [b'4' | b'2', b'2', ..]) {
        return error;
    }
    let (mut lexer, mut tokens) = (Lexer::new(text), Vec::new());
    let statements = std::iter::from_fn(|| lexer.next_statement(&mut tokens).ok()?.then(|| tokens.clone()));
    let statements = Vec::from_iter(statements.take(MOST_STATEMENTS + 1));
    let start = if statements.len() > MOST_STATEMENTS {
        None
    } else if error.message.starts_with("syntax error at") {
        // Its message is of the client's own token, which may have been a literal.
        statements.iter().find_map(|tokens| mistake_in(text, tokens)).map(|(message, start)| {
            error.message = message;
            start
        })
    } else {
        let mut found = statements.iter().filter_map(|tokens| culprit_in(&error, text, tokens));
        found.next().filter(|_| found.next().is_none())
    };
    if let Some(start) = start {
        error.details.get_or_insert_default().position = Some(text[..start].chars().count() as u32 + 1);
    }
    error
}

fn mistake_in(text: &str, tokens: &[Token]) -> Option<(String, usize)> {
    let (start, end) = (tokens.first()?.start, tokens.last()?.end);
    let (error, at) = first_mistake(&Outline::of(&text[start..end], MAX_CHECKED_TOKENS)?)?;
    Some((error.message, at.map_or(end, |at| start + at)))
}

/// Where a statement first has the name or the string that the error quotes.
fn culprit_in(error: &SqlError, text: &str, tokens: &[Token]) -> Option<usize> {
    let quoted = error.message.split('"').nth(1);
    let (name, next) = match error.state {
        SqlState::UNDEFINED_FUNCTION | SqlState::AMBIGUOUS_FUNCTION
            if error.message.starts_with("function ") =>
        {
            (error.message["function ".len()..].split('(').next()?, Some(Kind::Open))
        }
        SqlState::UNDEFINED_TABLE if error.message.starts_with("missing FROM") => (quoted?, Some(Kind::Dot)),
        SqlState::UNDEFINED_COLUMN if quoted.is_none() => (error.message.split(' ').nth(1)?, None),
        SqlState::UNDEFINED_COLUMN
        | SqlState::UNDEFINED_TABLE
        | SqlState::UNDEFINED_OBJECT
        | SqlState::AMBIGUOUS_COLUMN => (quoted?, None),
        SqlState::INVALID_TEXT | SqlState::INVALID_DATETIME | SqlState::DATETIME_OVERFLOW => {
            let is_it = |token: &&Token| quoted.is_some() && cursor::string(text, token).as_deref() == quoted;
            return tokens.iter().find(is_it).map(|token| token.start);
        }
        _ => return None,
    };
    let kind = |at: usize| tokens.get(at).map(|token| token.kind);
    let is_at = |&first: &usize| {
        let end = first + 2 * name.split('.').count() - 1;
        let is_part = |(at, part): (usize, &str)| {
            tokens.get(at).is_some_and(|token| token.is_name() && cursor::name(text, token) == part)
                && (at + 1 == end || kind(at + 1) == Some(Kind::Dot))
        };
        let is_label = first > 0 && tokens[first - 1].text(text).eq_ignore_ascii_case("as");
        (first..).step_by(2).zip(name.split('.')).all(is_part)
            && kind(first.wrapping_sub(1)) != Some(Kind::Dot)
            && (!is_label || error.state == SqlState::UNDEFINED_OBJECT)
            && next.map_or(kind(end) != Some(Kind::Dot), |next| kind(end) == Some(next))
    };
    (0..tokens.len()).find(is_at).map(|first| tokens[first].start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_is_found_in_the_clients_text() {
        // A `^` stands where the position should point.
        let cases = [
            ("42601", "syntax error at or near \"$2\"", "BEGIN; SELECT 'é' /* x */, 1 ^2"),
            ("42601", "syntax error at end of input", "SELECT 1 +^"),
            ("42703", "column \"due\" does not exist", "SELECT t.due, 1 AS due, 'due' FROM t WHERE ^DUE > 1"),
            ("42703", "column t.due does not exist", "SELECT u.due, ^t.due FROM t, u"),
            ("42P01", "relation \"a.b\" does not exist", "SELECT b FROM ^a.\"b\""),
            ("42P01", "missing FROM-clause entry for table \"u\"", "SELECT u, ^u.a FROM t"),
            ("42883", "function pay(integer) does not exist", "SELECT pay, ^pay(1) FROM t"),
            ("22P02", "invalid input syntax for type integer: \"x\"", "SELECT x FROM t WHERE a = ^'x'"),
            ("42703", "column \"a\" does not exist", "SELECT a FROM t; SELECT a FROM u"),
        ];
        for (state, message, marked) in cases {
            let error = SqlError::new(SqlState(state.as_bytes().try_into().unwrap()), message);
            let found = locate(error, &marked.replace('^', "")).details.and_then(|it| it.position);
            assert_eq!(found, marked.chars().position(|it| it == '^').map(|at| at as u32 + 1), "{marked}");
        }
    }
}
