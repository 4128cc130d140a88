//! Looking into a `jsonb` without parsing it. Its text is as we print it: valid, with each key once, and with one
//! space after each comma and colon and nowhere else.

use super::{BYTES_SCANNED_PER_STEP, Json};
use crate::Result;

/// How far it is to the next quote or backslash. Most strings end sooner than a search by vectors could begin.
#[inline]
fn plain_length(text: &[u8]) -> usize {
    let near = text.iter().take(12).position(|byte| matches!(byte, b'"' | b'\\'));
    near.or_else(|| memchr::memchr2(b'"', b'\\', text)).unwrap_or(text.len())
}

/// The length of the value that `text` begins with. Zero if the account refuses.
fn value_length(text: &[u8]) -> usize {
    let (mut at, mut depth) = (0, 0usize);
    while let Some(&byte) = text.get(at) {
        match byte {
            b',' | b':' | b'}' | b']' if depth == 0 => break,
            b',' if account::spend(1).is_err() => return 0,
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            b'"' => loop {
                let rest = text.get(at + 1..).unwrap_or_default();
                let plain = plain_length(rest);
                at += 1 + plain;
                if account::spend(1 + plain / BYTES_SCANNED_PER_STEP).is_err() {
                    return 0;
                } else if text.get(at) != Some(&b'\\') {
                    break;
                }
                at += 1;
            },
            _ => {}
        }
        at += 1;
    }
    at.min(text.len())
}

/// Each key as it is spelt between its quotes, with its value. Only an object has any.
fn members(document: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut rest = document.strip_prefix('{').unwrap_or_default();
    std::iter::from_fn(move || {
        let end = 1 + plain_length(rest.as_bytes().get(1..)?);
        account::spend(1 + end / BYTES_SCANNED_PER_STEP).ok()?;
        let is_plain = rest.as_bytes().get(end) == Some(&b'"');
        let (key, after) =
            rest.split_at_checked(if is_plain { end + 1 } else { value_length(rest.as_bytes()) })?;
        let after = after.strip_prefix(": ")?;
        let (value, after) = after.split_at_checked(value_length(after.as_bytes()))?;
        rest = after.strip_prefix(", ").unwrap_or_default();
        Some((key.strip_prefix('"')?.strip_suffix('"')?, value))
    })
}

pub fn member<'a>(document: &'a str, key: &str) -> Option<&'a str> {
    let quoted = key.contains(|letter| matches!(letter, '"' | '\\' | ..' ')).then(|| super::quote(key));
    let spelt = quoted.as_ref().map_or(key, |quoted| &quoted[1..quoted.len() - 1]);
    members(document).find(|(own, _)| *own == spelt).map(|(_, value)| value)
}

/// `@>`. Of two objects, only the members that both have are parsed, and only if they are spelt differently.
pub fn contains(whole: &str, part: &str) -> Result<bool> {
    if !(whole.starts_with('{') && part.starts_with('{')) {
        return Ok(Json::parse(whole)?.contains(&Json::parse(part)?));
    }
    // Both have their keys in the same order.
    let mut held = members(whole);
    for (key, wanted) in members(part) {
        let is_there = match held.find(|(own, _)| *own == key) {
            None => false,
            Some((_, value)) if value == wanted => true,
            Some(_) if wanted.starts_with('"') => false,
            Some((_, value)) if wanted.starts_with('{') => contains(value, wanted)?,
            Some((_, value)) => Json::parse(value)?.contains_nested(&Json::parse(wanted)?),
        };
        if !is_there {
            return Ok(false);
        }
    }
    Ok(true)
}
