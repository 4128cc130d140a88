//! Arrays as text: `{1,NULL,"a b"}`.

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
fn item(rest: &mut &str) -> Option<Option<String>> {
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
                return Some(Some(item));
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
    (kept > 0).then(|| (escaped || !item.eq_ignore_ascii_case("null")).then_some(item))
}

pub fn spell(element: Type, items: &[Value], env: &Env) -> String {
    let spell_item = |item: &Value| {
        let text = element.to_text(item, env);
        let special = |c| is_space(c) || "{},\"\\".contains(c);
        match item {
            Value::Null => "NULL".into(),
            _ if text.is_empty()
                || text.eq_ignore_ascii_case("null")
                || text.chars().metered().any(special) =>
            {
                format!("\"{}\"", replace_chars(&text, &[('\\', "\\\\"), ('"', "\\\"")]))
            }
            _ => text,
        }
    };
    format!("{{{}}}", items.iter().metered().map(spell_item).collect::<Vec<_>>().join(","))
}
