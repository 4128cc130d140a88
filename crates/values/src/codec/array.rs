//! Arrays as text: `{1,NULL,"a b"}`.

use std::borrow::Cow;

use account::Metered;

use super::{is_space, replace_chars, trim};
use crate::{Env, Result, SqlError, SqlState, Type, Value, error::check_size};

pub fn unsupported_shape() -> SqlError {
    SqlError::unsupported(
        "an array with several dimensions, or that does not start at 1",
        "Use a flat array, or jsonb.",
    )
}

pub fn parse(element: Type, text: &str, env: &Env) -> Result<Value> {
    let malformed = || SqlError::new(SqlState::INVALID_TEXT, format!("malformed array literal: \"{text}\""));
    let inside = trim(text).strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    if trim(text).starts_with('[') || inside.is_some_and(|inside| trim(inside).starts_with('{')) {
        return Err(unsupported_shape());
    }
    let mut rest = inside.ok_or_else(malformed)?;
    let mut items = Vec::new();
    while !rest.trim_start_matches(is_space).is_empty() {
        if !items.is_empty() {
            rest = rest.strip_prefix(',').ok_or_else(malformed)?;
        }
        check_size(items.len() * size_of::<Value>())?;
        items.push(item(&mut rest).ok_or_else(malformed)?);
    }
    Value::gather(
        items.iter().map(|item| item.as_ref().map_or(Ok(Value::Null), |item| element.parse_text(item, env))),
    )
}

/// Takes one item, up to the next comma. The inner None is NULL.
fn item<'t>(rest: &mut &'t str) -> Option<Option<Cow<'t, str>>> {
    let (word, after) = rest.split_at_checked(plain_length(rest))?;
    if !word.is_empty() && (after.is_empty() || after.starts_with(',')) {
        *rest = after;
        return Some((!word.eq_ignore_ascii_case("null")).then_some(word.into()));
    }
    let start = rest.trim_start_matches(is_space);
    let quoted = start.starts_with('"');
    let mut chars = start[usize::from(quoted)..].chars();
    let mut item = String::new();
    // Spaces at the end are dropped unless they were quoted or escaped.
    let (mut kept, mut escaped) = (0, false);
    loop {
        account::spend(1).ok()?;
        *rest = chars.as_str();
        match (chars.next(), quoted) {
            (Some('\\'), _) => {
                item.push(chars.next()?);
                (kept, escaped) = (item.len(), true);
            }
            (Some('"'), true) => {
                *rest = chars.as_str().trim_start_matches(is_space);
                return Some(Some(item.into()));
            }
            (None, true) | (Some('"' | '{' | '}'), false) => return None,
            (None | Some(','), false) => break,
            (Some(c), _) => {
                item.push(c);
                kept = if is_space(c) { kept } else { item.len() };
            }
        }
    }
    item.truncate(kept);
    (kept > 0).then(|| (escaped || !item.eq_ignore_ascii_case("null")).then_some(item.into()))
}

/// How many of its first bytes need no quotes.
fn plain_length(text: &str) -> usize {
    let is_special = |byte: u8| is_space(byte.into()) || matches!(byte, b'{' | b'}' | b',' | b'"' | b'\\');
    text.bytes().metered().take_while(|&byte| !is_special(byte)).count()
}

pub fn spell(element: Type, items: &[Value], env: &Env) -> String {
    let mut spelt = String::from('{');
    for (at, item) in items.iter().metered().enumerate() {
        let text =
            if let Value::Text(text) = item { Cow::from(text) } else { element.to_text(item, env).into() };
        spelt += if at > 0 { "," } else { "" };
        if item.is_null() {
            spelt += "NULL";
        } else if text.is_empty() || text.eq_ignore_ascii_case("null") || plain_length(&text) < text.len() {
            spelt.extend(["\"", &replace_chars(&text, &[('\\', "\\\\"), ('"', "\\\"")]), "\""]);
        } else {
            spelt += &text;
        }
    }
    spelt + "}"
}
