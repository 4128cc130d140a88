//! Quoting text for use in SQL, and `format`.

use account::Metered;

use super::Scalars;
use crate::{
    Result, SqlError, Type, Value, cast::convert, codec::replace_chars, error::check_size, fail,
    routine::Call,
};

/// The keywords that cannot be used everywhere as they are.
const KEYWORDS: &str = include_str!("keywords.txt");

pub fn add(table: &mut Scalars) {
    table.add("quote_ident(text) -> text", |call| Ok(quote_identifier(call[0].text()).into()));
    for ty in ["text", "anyelement"] {
        table.add(&format!("quote_literal({ty}) -> text"), quote_value);
        table.add(&format!("quote_nullable({ty}) -> text"), quote_value).takes_nulls();
    }
    table.add("format(text[, any...]) -> text", format).takes_nulls().stable();
}

/// In double quotes only if it needs them.
pub fn quote_identifier(name: &str) -> String {
    let plain = name.starts_with(|c| matches!(c, 'a'..='z' | '_'))
        && name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '_'))
        && !KEYWORDS.split_whitespace().any(|keyword| keyword == name);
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

fn format(call: &Call) -> Result<Value> {
    let Value::Text(template) = &call[0] else { return Ok(Value::Null) };
    let mut args = call
        .iter()
        .zip(call.types)
        .skip(1)
        .map(|(value, ty)| (!value.is_null()).then(|| ty.to_text(value, call.env)));
    let mut out = String::new();
    let mut chars = template.chars().metered();
    while let Some(c) = chars.next() {
        if c != '%' {
            out.push(c);
            continue;
        }
        match chars.next() {
            Some('%') => out.push('%'),
            Some('0'..='9' | '-' | '*') => {
                return Err(SqlError::unsupported(
                    "a position or width in format()",
                    "Use plain %s, %I and %L, and lpad().",
                ));
            }
            Some(kind @ ('s' | 'I' | 'L')) => match (kind, args.next()) {
                (_, None) => fail!(INVALID_PARAMETER, "too few arguments for format()"),
                ('s', Some(text)) => out.extend(text),
                ('L', Some(text)) => out += &text.map_or("NULL".into(), |text| quote_literal(&text)),
                (_, Some(Some(name))) => out += &quote_identifier(&name),
                (_, Some(None)) => {
                    fail!(NULL_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier")
                }
            },
            _ => fail!(INVALID_PARAMETER, "unrecognized format() type specifier"),
        }
        check_size(out.len())?;
    }
    Ok(out.into())
}
