//! `pg_lsn` and `xid8`, which count up from zero. They are held as signed integers.

use super::invalid_text;
use crate::{Result, SqlError, Type, Value};

pub fn parse(ty: Type, text: &str) -> Result<Value> {
    if ty == Type::Xid8 {
        // PostgreSQL makes some number of any text.
        let plain = text.parse().ok().filter(|number: &i64| number.to_string() == text);
        return checked(ty, plain.unwrap_or(-1));
    }
    let half = |digits: &str| {
        let is_plain = digits.len() <= 8 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        i64::from_str_radix(digits, 16).ok().filter(|_| is_plain)
    };
    let position = text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
    checked(ty, position.ok_or_else(|| invalid_text(ty, text))?)
}

pub fn checked(ty: Type, number: i64) -> Result<Value> {
    match number {
        0.. => Ok(number.into()),
        _ => Err(SqlError::unsupported(
            format_args!("this {ty}"),
            "Give a plain one below 2 to the power of 63.",
        )),
    }
}

pub fn spell_position(position: i64) -> String {
    format!("{:X}/{:X}", position >> 32, position as u32)
}
