//! Quoting text for use in SQL, and `format`.

use super::Scalars;
use crate::{
    Result, Type, Value,
    cast::convert,
    codec::replace_chars,
    error::{check_size, make_room},
    fail,
    routine::Call,
};

/// The keywords that cannot be used everywhere as they are.
static KEYWORDS: account::Lazy<std::collections::BTreeSet<&str>> =
    account::Lazy::new(|| include_str!("keywords.txt").split_whitespace().collect());

pub fn add(table: &mut Scalars) {
    table.add("quote_ident(text) -> text", |call| Ok(quote_identifier(call[0].text()).into()));
    for ty in ["text", "anyelement"] {
        table.add(&format!("quote_literal({ty}) -> text"), quote_value).casts_to_text();
        table.add(&format!("quote_nullable({ty}) -> text"), quote_value).takes_nulls().casts_to_text();
    }
    // What a client would be sent, which is not always what a cast gives.
    table
        .add("output_text(any) -> text", |call| Ok(call.types[0].to_text(&call[0], call.env).into()))
        .stable();
    table.add("parse_ident(text[, bool]) -> text[]", parse_ident);
    table.add("format(text[, any...]) -> text", format).takes_nulls().stable();
}

/// In double quotes only if it needs them.
pub fn quote_identifier(name: &str) -> String {
    let plain = name.starts_with(|c| matches!(c, 'a'..='z' | '_'))
        && name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '_'))
        && !KEYWORDS.contains(name);
    if plain { name.into() } else { format!("\"{}\"", replace_chars(name, &[('"', "\"\"")])) }
}

fn quote_literal(text: &str) -> String {
    format!(
        "{}'{}'",
        if text.contains('\\') { "E" } else { "" },
        replace_chars(text, &[('\\', "\\\\"), ('\'', "''")])
    )
}

fn quote_value(call: &Call) -> Result<Value> {
    let text = convert(&call[0], call.types[0], Type::Text, call.env)?;
    check_size(if text.is_null() { 0 } else { text.text().len() })?;
    Ok(if text.is_null() { "NULL".into() } else { quote_literal(text.text()).into() })
}

/// Each specifier is `%[position$][-][width]type`, where the width may be `*` or `*position$`.
fn format(call: &Call) -> Result<Value> {
    let Value::Text(template) = &call[0] else { return Ok(Value::Null) };
    let (mut out, mut rest, mut next) = (String::new(), &**template, 1);
    let mut argument = |position: Option<usize>| -> Result<Option<String>> {
        let at = position.unwrap_or(next);
        next = at + 1;
        match call.get(at).filter(|_| at > 0) {
            Some(value) => Ok((!value.is_null()).then(|| call.types[at].to_text(value, call.env))),
            None => fail!(INVALID_PARAMETER, "format() has no argument {at}"),
        }
    };
    while let Some((plain, specifier)) = rest.split_once('%') {
        out += plain;
        rest = specifier;
        account::spend(1)?;
        if eat(&mut rest, '%') {
            out.push('%');
            continue;
        }
        let (mut position, mut width, mut is_left) = (None, number(&mut rest)?.map(i64::from), false);
        if width.is_none() || eat(&mut rest, '$') {
            position = width.map(|position| position as usize);
            while eat(&mut rest, '-') {
                is_left = true;
            }
            width = number(&mut rest)?.map(i64::from);
            if width.is_none() && eat(&mut rest, '*') {
                let position = number(&mut rest)?.map(|position| position as usize);
                if position.is_some() && !eat(&mut rest, '$') || !rest.starts_with(['s', 'I', 'L']) {
                    fail!(INVALID_PARAMETER, "unrecognized or unterminated format() type specifier");
                }
                let given = argument(position)?.map(|text| Type::Int4.parse_text(&text, call.env));
                width = given.transpose()?.map(|width| width.int());
            }
        }
        let Some(kind) = ['s', 'I', 'L'].into_iter().find(|&kind| eat(&mut rest, kind)) else {
            fail!(INVALID_PARAMETER, "unrecognized or unterminated format() type specifier")
        };
        let text = match (kind, argument(position)?) {
            ('s', text) => text.unwrap_or_default(),
            ('L', text) => text.map_or("NULL".into(), |text| quote_literal(&text)),
            (_, Some(name)) => quote_identifier(&name),
            (_, None) => fail!(NULL_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier"),
        };
        let width = width.unwrap_or(0);
        if width == i64::from(i32::MIN) {
            fail!(OUT_OF_RANGE, "number is out of range");
        }
        let blanks = (width.unsigned_abs() as usize).saturating_sub(text.chars().count());
        make_room(out.len() + text.len() + blanks)?;
        let blanks = " ".repeat(blanks);
        out.extend(if is_left || width < 0 { [text, blanks] } else { [blanks, text] });
    }
    Ok((out + rest).into())
}

fn eat(rest: &mut &str, sign: char) -> bool {
    rest.strip_prefix(sign).map(|after| *rest = after).is_some()
}

fn number(rest: &mut &str) -> Result<Option<i32>> {
    let digits;
    (digits, *rest) = rest.split_at(rest.find(|c: char| !c.is_ascii_digit()).unwrap_or(rest.len()));
    match digits.parse() {
        Err(_) if !digits.is_empty() => fail!(OUT_OF_RANGE, "number is out of range"),
        number => Ok(number.ok()),
    }
}

/// Splits a qualified name. Unless it is strict, it ignores whatever follows the last part.
fn parse_ident(call: &Call) -> Result<Value> {
    let (mut rest, mut parts) = (call[0].text(), Vec::new());
    let invalid =
        || fail!(INVALID_PARAMETER, "string is not a valid identifier: \"{:.200}\"", call[0].text());
    let is_letter = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
    let is_blank = [' ', '\t', '\n', '\r', '\x0c'];
    while parts.is_empty() || eat(&mut rest, '.') {
        rest = rest.trim_start_matches(is_blank);
        let mut part = String::new();
        if eat(&mut rest, '"') {
            loop {
                account::spend(1)?;
                let Some((inside, after)) = rest.split_once('"') else { return invalid() };
                (part, rest) = (part + inside, after);
                if !eat(&mut rest, '"') {
                    break;
                }
                part.push('"');
            }
        } else if rest.starts_with(is_letter) {
            let after = rest.trim_start_matches(|c: char| is_letter(c) || c.is_ascii_digit() || c == '$');
            (part, rest) = (rest[..rest.len() - after.len()].to_ascii_lowercase(), after);
        }
        if part.is_empty() {
            return invalid();
        }
        parts.push(part.into());
        check_size(parts.len() * size_of::<Value>())?;
        rest = rest.trim_start_matches(is_blank);
    }
    if rest.is_empty() || call.get(1) == Some(&Value::Bool(false)) {
        Ok(Value::Array(parts))
    } else {
        invalid()
    }
}
