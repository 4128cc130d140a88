//! DECLARE, FETCH and MOVE.

use values::{Result, SqlError, fail};

use super::{
    Control, Query,
    cursor::Cursor,
    lexer::{Kind, Token},
};
use crate::Effect;

/// What stands before a cursor's query.
#[derive(Clone, Debug)]
pub struct Declaration {
    pub name: String,
    /// SCROLL or NO SCROLL, if either.
    pub scrolls: Option<bool>,
    pub outlasts_transaction: bool,
    pub locks_rows: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Motion {
    /// So many rows forwards, or backwards if it is negative.
    Rows(i64),
    Absolute(i64),
    Relative(i64),
}

/// What follows DECLARE.
pub fn declare(mut cursor: Cursor, query: impl FnOnce(&[Token]) -> Result<Query>) -> Result<Query> {
    let (name, mut scrolls) = (cursor.name()?, None);
    while !cursor.eat("cursor") {
        if cursor.eat("binary") {
            return Err(SqlError::unsupported(
                "a BINARY cursor",
                "Ask for binary results when you send FETCH.",
            ));
        } else if let Some(given) =
            [true, false].into_iter().find(|&it| cursor.eat(if it { "scroll" } else { "no scroll" }))
        {
            if scrolls.replace(given) == Some(!given) {
                fail!(INVALID_CURSOR_DEFINITION, "cannot specify both SCROLL and NO SCROLL");
            }
        } else {
            cursor.expect(&["insensitive", "asensitive"])?;
        }
    }
    let outlasts_transaction = !cursor.eat("without hold") && cursor.eat("with hold");
    cursor.expect(&["for"])?;
    let tokens = cursor.rest;
    cursor.expect(&["select", "with", "values", "table", "("])?;
    let mut query = query(tokens)?;
    let locks_rows = (0..tokens.len()).any(|at| {
        Cursor::new(cursor.text, &tokens[at..]).eat_any(&["for update", "for share", "for no key", "for key"])
    });
    // All its rows are made at once, where PostgreSQL would make only those that are fetched.
    if query.effect != Effect::Read || query.names.concern_only_sessions() {
        return Err(SqlError::unsupported(
            "a cursor whose query changes something",
            "Run the query by itself.",
        ));
    } else if locks_rows && (outlasts_transaction || scrolls == Some(true)) {
        let hint = "Lock the rows with a query of its own.";
        return Err(SqlError::unsupported("FOR UPDATE in a cursor that scrolls or is held", hint));
    }
    query.cursor = Some(Box::new(Declaration { name, scrolls, outlasts_transaction, locks_rows }));
    Ok(query)
}

/// What follows FETCH or MOVE.
pub fn fetch(cursor: &mut Cursor, returns_rows: bool) -> Result<Control> {
    let words = [
        ("next", Motion::Rows(1)),
        ("prior", Motion::Rows(-1)),
        ("first", Motion::Absolute(1)),
        ("last", Motion::Absolute(-1)),
    ];
    let motion = if cursor.rest.len() == 1 {
        Motion::Rows(1)
    } else if let Some((_, motion)) = words.into_iter().find(|(word, _)| cursor.eat(word)) {
        motion
    } else if cursor.eat("absolute") {
        Motion::Absolute(count(cursor)?.ok_or_else(|| cursor.unexpected())?)
    } else if cursor.eat("relative") {
        Motion::Relative(count(cursor)?.ok_or_else(|| cursor.unexpected())?)
    } else {
        let sign = if !cursor.eat("forward") && cursor.eat("backward") { -1 } else { 1 };
        Motion::Rows(sign * if cursor.eat("all") { u32::MAX.into() } else { count(cursor)?.unwrap_or(1) })
    };
    cursor.eat_any(&["from", "in"]);
    Ok(Control::Fetch { name: cursor.name()?, motion, returns_rows })
}

fn count(cursor: &mut Cursor) -> Result<Option<i64>> {
    let sign = [("-", -1), ("+", 1)].into_iter().find(|(sign, _)| cursor.eat(sign)).map(|(_, sign)| sign);
    match cursor
        .take(|text, token| token.text(text).parse::<i32>().ok().filter(|_| token.kind == Kind::Number))
    {
        None if sign.is_some() => Err(cursor.unexpected()),
        count => Ok(count.map(|count| sign.unwrap_or(1) * i64::from(count))),
    }
}
