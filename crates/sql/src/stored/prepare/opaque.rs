//! Values of another database's own types, in a procedure across databases.
//!
//! The procedure has only their text. That does for passing one on, showing it or testing it for equality. But text has
//! another order than an enum, and another JSON than an array, so any other use of such a field of a record is refused.

use catalog::objects::Declared;
use syntax::{
    cursor,
    lexer::{Kind, Lexer, Token},
};
use values::{Result, SqlError, Type, Typmod};

use crate::variables::{Datum, Variables};

/// No text that a client can make has this modifier.
pub const OPAQUE: Declared = Declared { ty: Type::Text, typmod: Typmod(-2), domain: None };

/// What may stand on either side of one.
const BESIDE: [&str; 4] = ["=", "<>", "!=", "||"];
/// What may follow one.
const AFTER: [&str; 4] = ["::", "is", "in", "when"];
/// What may take one as an argument.
const TAKERS: [&str; 8] =
    ["cast", "concat", "concat_ws", "format", "in", "quote_ident", "quote_literal", "quote_nullable"];

/// Whether it is a record with such a field: this one, or with `None` any.
pub fn has_opaque(datum: &Datum, field: Option<&String>) -> bool {
    matches!(datum, Datum::Row(Some(shape), _)
        if shape.fields.iter().any(|(name, declared)| *declared == OPAQUE && field.is_none_or(|it| it == name)))
}

pub fn check_uses(text: &str, variables: &Variables) -> Result<()> {
    let (mut tokens, mut start) = (Lexer::new(text).all()?, 0);
    // The lexer gives an operator a character at a time.
    tokens.dedup_by(|next, token| {
        let goes_on = (token.kind, next.kind, token.end) == (Kind::Operator, Kind::Operator, next.start);
        token.end = if goes_on { next.end } else { token.end };
        goes_on
    });
    while start < tokens.len() {
        let (mut parts, mut end) = (vec![cursor::name(text, &tokens[start]).into_owned()], start + 1);
        while let [dot, part, ..] = &tokens[end..]
            && dot.kind == Kind::Dot
        {
            parts.extend(part.is_name().then(|| cursor::name(text, part).into_owned()));
            end += 2;
        }
        if tokens[start].is_name()
            && let Some((variable, length)) = (variables.find)(&parts)
            && has_opaque(&variables.data[variable], parts.get(length))
            && !is_harmless(text, &tokens[..start], &tokens[end..])
        {
            return Err(SqlError::unsupported(
                format_args!(
                    "this use of {}, which has a value of another database's own type,",
                    parts.join(".")
                ),
                "Work it out in the query that reads it, or cast it to text.",
            ));
        }
        start = end;
    }
    Ok(())
}

fn is_harmless(text: &str, before: &[Token], after: &[Token]) -> bool {
    let is = |token: Option<&Token>, words: &[&str]| {
        token.is_some_and(|token| words.iter().any(|word| token.text(text).eq_ignore_ascii_case(word)))
    };
    let (last, next) = (before.last(), after.first());
    if is(last, &BESIDE)
        || is(next, &BESIDE)
        || is(next, &AFTER)
        || is(next, &["not"]) && is(after.get(1), &["in"])
    {
        return true;
    }
    let mut depth = 0;
    let parenthesis = before.iter().rposition(|token| {
        depth += i32::from(token.kind == Kind::Close) - i32::from(token.kind == Kind::Open);
        depth < 0
    });
    let stands_alone = is(last, &["select", "(", ","]) && (next.is_none() || is(next, &[")", ",", "as"]));
    stands_alone && parenthesis.is_none_or(|at| is(before[..at].last(), &TAKERS))
}
