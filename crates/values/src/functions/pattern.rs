//! LIKE, SIMILAR TO, and the functions that take a regular expression.

use std::ops::Range;

use account::Metered;

use super::{Generators, Scalars, automaton::Groups, regex::Pattern, rows, text::lower};
use crate::{
    Result, SqlError, Type, Value,
    error::{check_size, make_room},
    fail,
    routine::{Call, Scalar},
};

pub fn add(table: &mut Scalars) {
    let operators: [(&str, Scalar); 8] = [
        ("~~", |call| Ok(like(call[0].text(), call[1].text(), |c| c)?.into())),
        ("!~~", |call| Ok((!like(call[0].text(), call[1].text(), |c| c)?).into())),
        ("~~*", |call| Ok(like(subject(call)?, call[1].text(), lower)?.into())),
        ("!~~*", |call| Ok((!like(subject(call)?, call[1].text(), lower)?).into())),
        ("~", |call| Ok(is_match(call, "")?.into())),
        ("!~", |call| Ok((!is_match(call, "")?).into())),
        ("~*", |call| Ok(is_match(call, "i")?.into())),
        ("!~*", |call| Ok((!is_match(call, "i")?).into())),
    ];
    for ty in ["text", "name", "bpchar"] {
        for (name, body) in operators {
            table.add(&format!("{name}({ty}, text) -> bool"), body);
        }
    }
    for (at, (name, _)) in operators.iter().enumerate() {
        // Each is the one two places on, with a `*`, unless it has one.
        let (_, ignoring_case) = operators[at | 2];
        table.add(&format!("{name}(citext, text) -> bool"), ignoring_case);
        table.add(&format!("{name}(citext, citext) -> bool"), ignoring_case);
    }
    table.add("like_escape(text, text) -> text", like_escape);
    table.add("similar_to_escape(text[, text]) -> text", similar_to_regex);

    table.add("regexp_like(text, text[, text]) -> bool", |call| Ok(is_match(call, flags(call, 2))?.into()));
    table.add("substring(text, text) -> text", |call| {
        Ok(first_groups(call, "")?.map_or(Value::Null, |mut groups| groups.swap_remove(0)))
    });
    table.add("regexp_match(text, text[, text]) -> text[]", |call| {
        Ok(first_groups(call, flags(call, 2))?.into())
    });
    table.add("regexp_replace(text, text, text[, text]) -> text", |call| {
        replace(call, 1, usize::from(!flags(call, 3).contains('g')), flags(call, 3))
    });
    table.add("regexp_replace(text, text, text, int4[, int4][, text]) -> text", |call| {
        let (start, Ok(only)) = (positive(call, 3)?, usize::try_from(call.get(4).map_or(1, Value::int)))
        else {
            fail!(INVALID_PARAMETER, "invalid value for parameter \"n\"")
        };
        replace(call, start, only, flags(call, 5))
    });
    table.refuse("substring(text, text, text) -> text");
    table.add("regexp_split_to_array(text, text[, text]) -> text[]", |call| split(call).map(Value::Array));
    table.add("regexp_count(text, text[, int4][, text]) -> int4", |call| {
        let mut count = 0;
        each_match_from(call, positive(call, 2)?, flags(call, 3), |_| {
            count += 1;
            Ok(true)
        })?;
        Ok(Value::Int(count))
    });
    table.add("regexp_substr(text, text[, int4][, int4][, text][, int4]) -> text", |call| {
        Ok(nth_match(call, 4)?.map(|range| &call[0].text()[range]).into())
    });
    table.add("regexp_instr(text, text[, int4][, int4][, int4][, text][, int4]) -> int4", |call| {
        let wants_end = match call.get(4).map_or(0, Value::int) {
            option @ (0 | 1) => option == 1,
            option => fail!(INVALID_PARAMETER, "invalid value for parameter \"endoption\": {option}"),
        };
        let place = nth_match(call, 5)?.map(|range| if wants_end { range.end } else { range.start });
        Ok(Value::Int(place.map_or(0, |bytes| call[0].text()[..bytes].chars().count() as i64 + 1)))
    });
}

/// An argument that counts from 1, which is also its default.
fn positive(call: &Call, at: usize) -> Result<usize> {
    match call.get(at).map_or(1, Value::int) {
        number @ 1.. => Ok(number as usize),
        number => fail!(INVALID_PARAMETER, "invalid value for parameter: {number}"),
    }
}

/// The place of a match, or of the group that is asked for after the flags.
fn nth_match(call: &Call, flags_at: usize) -> Result<Option<Range<usize>>> {
    let (start, mut left, mut found) = (positive(call, 2)?, positive(call, 3)?, None);
    let Ok(group) = usize::try_from(call.get(flags_at + 1).map_or(0, Value::int)) else {
        fail!(INVALID_PARAMETER, "invalid value for parameter \"subexpr\"")
    };
    each_match_from(call, start, flags(call, flags_at), |groups| {
        left -= 1;
        // In a pattern without groups, the first is the whole.
        let group = if groups.len() == 1 && group == 1 { 0 } else { group };
        found = groups.get(group).cloned().flatten().filter(|_| left == 0);
        Ok(left > 0)
    })?;
    Ok(found)
}

pub fn add_generators(table: &mut Generators) {
    // These ignore case. Without them, the overloads for `text` would be picked, which do not.
    table.refuse("regexp_split_to_table(citext, citext[, text]) -> text");
    table.refuse("regexp_matches(citext, citext[, text]) -> text[]");
    table.add("regexp_split_to_table(text, text[, text]) -> text", |call| split(call).map(rows));
    table.add("regexp_matches(text, text[, text]) -> text[]", |call| {
        let flags = flags(call, 2);
        if !flags.contains('g') {
            return Ok(rows(first_groups(call, flags)?));
        }
        let (mut all, mut bytes) = (Vec::new(), 0);
        each_match(call, &flags.replace('g', ""), |groups| {
            bytes += all.push_mut(Value::Array(captured(call[0].text(), groups)?)).size();
            check_size(bytes)
        })?;
        Ok(rows(all))
    });
}

fn each_match(call: &Call, flags: &str, mut visit: impl FnMut(&Groups) -> Result<()>) -> Result<()> {
    each_match_from(call, 1, flags, |groups| visit(groups).map(|()| true))
}

/// From the character at `start`, for as long as `visit` wants more.
fn each_match_from(
    call: &Call,
    start: usize,
    flags: &str,
    mut visit: impl FnMut(&Groups) -> Result<bool>,
) -> Result<()> {
    let (text, pattern) = (call[0].text(), Pattern::compile(call[1].text(), flags)?);
    let mut starts = text.char_indices().map(|(at, _)| at).chain([text.len()]);
    let (mut search, mut from) = (pattern.search(text)?, starts.nth(start - 1).unwrap_or(usize::MAX));
    while from <= text.len()
        && let Some(groups) = pattern.find(&mut search, from)?
        && visit(&groups)?
    {
        let whole = groups[0].clone().expect("group 0 is the match");
        from = whole.end
            + if whole.is_empty() { text[whole.end..].chars().next().map_or(1, char::len_utf8) } else { 0 };
    }
    Ok(())
}

/// A match of nothing splits nothing at either end of the text, nor just after another match.
fn split(call: &Call) -> Result<Vec<Value>> {
    let (text, mut parts, mut rest) = (call[0].text(), Vec::new(), 0);
    each_match(call, flags(call, 2), |groups| {
        let whole = groups[0].clone().expect("group 0 is the match");
        if whole.start < text.len() && whole.end > rest {
            parts.push(text[rest..whole.start].into());
            rest = whole.end;
        }
        check_size(rest + parts.len() * size_of::<Value>())
    })?;
    parts.push(text[rest..].into());
    Ok(parts)
}

/// The groups of a match, or the match itself if the pattern has none.
fn captured(text: &str, groups: &Groups) -> Result<Vec<Value>> {
    let wanted = &groups[usize::from(groups.len() > 1)..];
    make_room(wanted.iter().flatten().map(|range| range.len()).sum())?;
    Ok(wanted.iter().map(|group| group.clone().map(|range| &text[range]).into()).collect())
}

/// Goes back only to the latest `%`, so the time is at most the product of the lengths.
fn like(text: &str, pattern: &str, fold: impl Fn(char) -> char + Copy) -> Result<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut latest = None;
    loop {
        account::spend(1)?;
        let matched = match pattern.next() {
            Some('%') => {
                latest = Some((text.clone(), pattern.clone()));
                continue;
            }
            None if text.as_str().is_empty() => return Ok(true),
            Some(_) if text.as_str().is_empty() => return Ok(false),
            None => false,
            Some('_') => text.next().is_some(),
            Some('\\') => match pattern.next() {
                Some(c) => text.next().map(fold) == Some(fold(c)),
                None => fail!(INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character"),
            },
            Some(c) => text.next().map(fold) == Some(fold(c)),
        };
        if !matched {
            let Some((skipped, rest)) = &mut latest else { return Ok(false) };
            skipped.next();
            (text, pattern) = (skipped.clone(), rest.clone());
        }
    }
}

fn escape_character(call: &Call) -> Result<Option<char>> {
    let mut chars = call.get(1).map_or("\\", Value::text).chars();
    match (chars.next(), chars.next()) {
        (escape, None) => Ok(escape),
        _ => fail!(INVALID_ESCAPE_SEQUENCE, "invalid escape string"),
    }
}

/// The same pattern, with a backslash as its escape.
fn like_escape(call: &Call) -> Result<Value> {
    let escape = escape_character(call)?;
    let mut out = String::new();
    let mut chars = call[0].text().chars().metered();
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => out.extend(Some('\\').into_iter().chain(chars.next())),
            '\\' => out += "\\\\",
            _ => out.push(c),
        }
    }
    check_size(out.len()).map(|()| out.into())
}

fn similar_to_regex(call: &Call) -> Result<Value> {
    let escape = escape_character(call)?;
    let refusal =
        || SqlError::unsupported("this SIMILAR TO pattern", "Use LIKE, or a regular expression with ~.");
    let mut out = String::from("^(?:");
    let mut in_class = false;
    let mut chars = call[0].text().chars();
    while let Some(c) = chars.next() {
        check_size(out.len())?;
        match c {
            _ if Some(c) == escape => {
                out.extend(['\\', chars.next().filter(|&c| c != '"').ok_or_else(refusal)?])
            }
            '[' if in_class || chars.as_str().trim_start_matches('^').starts_with(']') => {
                return Err(refusal());
            }
            '[' | ']' => {
                in_class = c == '[';
                out.push(c);
            }
            '\\' => out += "\\\\",
            _ if in_class => out.push(c),
            '%' => out += ".*",
            '_' => out.push('.'),
            '(' => out += "(?:",
            '.' | '^' | '$' => out.extend(['\\', c]),
            _ => out.push(c),
        }
    }
    Ok((out + ")$").into())
}

/// A `name` knows no letters beyond ASCII.
fn subject<'a>(call: &'a Call) -> Result<&'a str> {
    if call.types[0] == Type::Name && !call.iter().all(|arg| arg.text().is_ascii()) {
        return Err(SqlError::unsupported("matching a name beyond ASCII", "Use LIKE."));
    }
    Ok(call[0].text())
}

fn flags<'a>(call: &'a Call, at: usize) -> &'a str {
    call.get(at).map_or("", Value::text)
}

fn is_match(call: &Call, flags: &str) -> Result<bool> {
    Pattern::compile(call[1].text(), flags)?.is_match(subject(call)?)
}

fn first_groups(call: &Call, flags: &str) -> Result<Option<Vec<Value>>> {
    let text = call[0].text();
    let pattern = Pattern::compile(call[1].text(), flags)?;
    pattern.find(&mut pattern.search(text)?, 0)?.map(|groups| captured(text, &groups)).transpose()
}

/// Replaces the match with this number, or with zero all of them.
fn replace(call: &Call, start: usize, only: usize, flags: &str) -> Result<Value> {
    let (text, mut out, mut copied, mut count) = (call[0].text(), String::new(), 0, 0);
    each_match_from(call, start, &flags.replace('g', ""), |groups| {
        count += 1;
        if count < only {
            return Ok(true);
        }
        let whole = groups[0].clone().expect("group 0 is the match");
        out += &text[copied..whole.start];
        let mut chars = call[2].text().chars();
        while let Some(c) = chars.next() {
            match (c, if c == '\\' { chars.next() } else { None }) {
                (_, Some('&')) => out += &text[whole.clone()],
                (_, Some(digit @ '1'..='9')) => {
                    out.extend(
                        groups
                            .get(digit as usize - '0' as usize)
                            .cloned()
                            .flatten()
                            .map(|group| &text[group]),
                    );
                }
                (_, Some('\\') | None) => out.push(c),
                (_, Some(other)) => out.extend([c, other]),
            }
            check_size(out.len())?;
        }
        copied = whole.end;
        Ok(only == 0)
    })?;
    Ok((out + &text[copied..]).into())
}
