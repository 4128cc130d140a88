//! String functions. Positions count characters from 1, and letters change case as in `C.UTF-8`.

use std::ops::Range;

use account::Metered;

use super::Scalars;
use crate::{
    Result, SqlError, Type, Value,
    cast::convert,
    error::{check_size, make_room, wraps_around},
    fail,
    routine::Call,
};

pub fn add(table: &mut Scalars) {
    for operands in ["text, text", "text, anynonarray", "anynonarray, text"] {
        table
            .add(&format!("||({operands}) -> text"), |call| {
                if let [Type::Text, Type::Text] = call.types {
                    make_room(call[0].text().len() + call[1].text().len())?;
                    return Ok([call[0].text(), call[1].text()].concat().into());
                }
                let [left, right] = [0, 1].map(|at| convert(&call[at], call.types[at], Type::Text, call.env));
                join([left?.text(), right?.text()], "")
            })
            .casts_to_text();
    }
    table.add("concat(any...) -> text", |call| join(outputs(call, 0), "")).takes_nulls().stable();
    table
        .add("concat_ws(text, any...) -> text", |call| {
            if call[0].is_null() { Ok(Value::Null) } else { join(outputs(call, 1), call[0].text()) }
        })
        .takes_nulls()
        .stable();

    table.add("length char_length character_length(text) -> int4", |call| Ok(length(call[0].text()).into()));
    table.add("length char_length character_length(bpchar) -> int4", |call| {
        Ok(length(call[0].text().trim_end_matches(' ')).into())
    });
    for ty in ["text", "bpchar"] {
        table.add(&format!("octet_length({ty}) -> int4"), |call| Ok((call[0].text().len() as i64).into()));
    }
    table.add("strpos position(text, text) -> int4", |call| {
        Ok(call[0].text().find(call[1].text()).map_or(0, |at| length(&call[0].text()[..at]) + 1).into())
    });
    table.add("^@ starts_with(text, text) -> bool", |call| {
        Ok(call[0].text().starts_with(call[1].text()).into())
    });
    table.add("ascii(text) -> int4", |call| Ok(call[0].text().chars().next().map_or(0, |c| c as i64).into()));
    table.add("chr(int4) -> text", |call| match call[0].int() {
        ..=-1 => fail!(INVALID_PARAMETER, "character number must be positive"),
        code @ 1.. if let Some(c) = char::from_u32(code as u32) => Ok(c.to_string().into()),
        code => fail!(LIMIT_EXCEEDED, "requested character not valid for encoding: {code}"),
    });

    table.add("lower(text) -> text", |call| {
        Ok(call[0].text().chars().metered().map(lower).collect::<String>().into())
    });
    table.add("upper(text) -> text", |call| {
        Ok(call[0].text().chars().metered().map(upper).collect::<String>().into())
    });
    table.add("ascii_lower(text) -> text", |call| Ok(call[0].text().to_ascii_lowercase().into()));
    table.add("ascii_upper(text) -> text", |call| Ok(call[0].text().to_ascii_uppercase().into()));
    for ty in ["text", "bpchar", "name"] {
        table.add(&format!("only_ascii({ty}[, text]) -> {ty}"), only_ascii);
    }
    table.add("initcap(text) -> text", |call| {
        let mut in_word = false;
        let recase =
            |c: char| if std::mem::replace(&mut in_word, c.is_alphanumeric()) { lower(c) } else { upper(c) };
        Ok(call[0].text().chars().metered().map(recase).collect::<String>().into())
    });

    table.add("substr substring(text, int4[, int4]) -> text", |call| {
        Ok(slice(call[0].text(), window(call)?).into())
    });
    table.add("left(text, int4) -> text", |call| {
        let (text, count) = (call[0].text(), call[1].int());
        Ok(slice(text, 0..if count < 0 { length(text) + count } else { count }).into())
    });
    table.add("right(text, int4) -> text", |call| {
        let (text, count) = (call[0].text(), call[1].int());
        if count == i64::from(i32::MIN) {
            return Err(wraps_around("a count"));
        }
        Ok(slice(text, if count < 0 { -count } else { length(text) - count }..i64::MAX).into())
    });
    table.add("overlay(text, text, int4[, int4]) -> text", overlay);
    table.add("split_part(text, text, int4) -> text", split_part);
    table.add("btrim(text[, text]) -> text", |call| Ok(call[0].text().trim_matches(trimmed(call)).into()));
    table.add("ltrim(text[, text]) -> text", |call| {
        Ok(call[0].text().trim_start_matches(trimmed(call)).into())
    });
    table
        .add("rtrim(text[, text]) -> text", |call| Ok(call[0].text().trim_end_matches(trimmed(call)).into()));
    table.add("lpad(text, int4[, text]) -> text", |call| {
        pad(call).and_then(|(text, fill)| join([&fill, text], ""))
    });
    table.add("rpad(text, int4[, text]) -> text", |call| {
        pad(call).and_then(|(text, fill)| join([text, &fill], ""))
    });
    table.add("reverse(text) -> text", |call| {
        Ok(call[0].text().chars().rev().metered().collect::<String>().into())
    });
    table.add("repeat(text, int4) -> text", |call| {
        let times = call[1].int().max(0) as usize;
        make_room(call[0].text().len() * times)?;
        Ok(call[0].text().repeat(times).into())
    });
    table.add("replace(text, text, text) -> text", |call| match call[1].text() {
        "" => Ok(call[0].clone()),
        from => join(call[0].text().split(from), call[2].text()),
    });
    table.add("translate(text, text, text) -> text", |call| {
        let translate = |c| {
            call[1]
                .text()
                .chars()
                .metered()
                .position(|from| from == c)
                .map_or(Some(c), |at| call[2].text().chars().nth(at))
        };
        Ok(call[0].text().chars().metered().filter_map(translate).collect::<String>().into())
    });
}

/// Hands on text whose letters collation "C" knows. If a pattern is given and names no class of characters,
/// any text will do.
fn only_ascii(call: &Call) -> Result<Value> {
    let asks_for_letters = call.len() == 1 || call[1].text().contains('\\') || call[1].text().contains("[:");
    if asks_for_letters && !call[0].text().is_ascii() {
        let what = "asking about letters beyond ASCII under collation \"C\"";
        return Err(SqlError::unsupported(what, "Add COLLATE \"default\" to the operand."));
    }
    call[0].copy()
}

pub fn join(parts: impl IntoIterator<Item = impl AsRef<str>>, separator: &str) -> Result<Value> {
    let mut joined = String::new();
    for (at, part) in parts.into_iter().enumerate() {
        let (separator, part) = (if at == 0 { "" } else { separator }, part.as_ref());
        check_size(joined.len() + separator.len() + part.len())?;
        account::afford(separator.len() + part.len())?;
        joined.extend([separator, part]);
    }
    Ok(joined.into())
}

/// The text of each argument from `first` on that is not NULL.
fn outputs<'a>(call: &'a Call, first: usize) -> impl Iterator<Item = String> + 'a {
    (first..call.len())
        .filter(|&at| !call[at].is_null())
        .map(|at| call.types[at].to_text(&call[at], call.env))
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// One letter always maps to one, so ß stays as it is.
fn upper(c: char) -> char {
    if c.to_uppercase().len() == 1 { c.to_uppercase().next().unwrap_or(c) } else { c }
}

pub fn lower(c: char) -> char {
    c.to_lowercase().next().unwrap_or(c)
}

/// What `substring(x, start, count)` asks for, counted from 0. It may reach beyond either end.
pub fn window(call: &Call) -> Result<Range<i64>> {
    let start = call[1].int() - 1;
    match call.get(2).map(Value::int) {
        Some(..0) => fail!(SUBSTRING_ERROR, "negative substring length not allowed"),
        count => Ok(start..count.map_or(i64::MAX, |count| start + count)),
    }
}

fn slice(text: &str, chars: Range<i64>) -> &str {
    let rest_after = |count: usize| {
        let mut chars = text.chars();
        // Unlike `char_indices`, this skips whole words of bytes at a time.
        count.checked_sub(1).map(|last| chars.nth(last));
        chars.as_str()
    };
    let offset = |at: i64| text.len() - rest_after(at.max(0) as usize).len();
    &text[offset(chars.start)..offset(chars.end)]
}

fn overlay(call: &Call) -> Result<Value> {
    let (text, patch, start) = (call[0].text(), call[1].text(), call[2].int());
    if start <= 0 {
        fail!(SUBSTRING_ERROR, "negative substring length not allowed");
    }
    let resume =
        super::integer::fit(Type::Int4, Some(start + call.get(3).map_or(length(patch), Value::int)))?;
    join([slice(text, 0..start - 1), patch, slice(text, resume.int() - 1..i64::MAX)], "")
}

pub fn split<'a>(text: &'a str, separator: &'a str) -> impl Iterator<Item = &'a str> + Clone {
    text.splitn(if separator.is_empty() { 1 } else { usize::MAX }, separator)
}

fn split_part(call: &Call) -> Result<Value> {
    let parts = split(call[0].text(), call[1].text());
    let at = match call[2].int() {
        0 => fail!(INVALID_PARAMETER, "field position must not be zero"),
        from_end @ ..0 => parts.clone().metered().count() as i64 + from_end,
        from_start => from_start - 1,
    };
    Ok(usize::try_from(at).ok().and_then(|at| parts.metered().nth(at)).unwrap_or("").into())
}

fn trimmed<'a>(call: &'a Call) -> impl Fn(char) -> bool + 'a {
    let set = call.get(1).map_or(" ", Value::text);
    |c| account::spend(1 + set.len() / 16).is_ok() && set.contains(c)
}

/// The text cut to the width, and the fill that it lacks.
fn pad<'a>(call: &'a Call) -> Result<(&'a str, String)> {
    let (text, fill) = (slice(call[0].text(), 0..call[1].int()), call.get(2).map_or(" ", Value::text));
    let missing = if fill.is_empty() { 0 } else { (call[1].int() - length(text)).max(0) as usize };
    make_room(missing)?;
    Ok((text, fill.chars().cycle().take(missing).metered().collect()))
}
