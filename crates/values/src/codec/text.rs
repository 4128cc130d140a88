//! The text format.

use bytes::BufMut;

use super::{array, chunks, float, invalid_text, money, to_hex, trim, utf8};
use crate::{
    Env, Interval, MAX_NAME_BYTES, Numeric, Range, Result, SqlError, Type, Value, fail, functions::integer,
    json, network::Network, time,
};

impl Type {
    /// The type's input function.
    pub fn parse_text(self, text: &str, env: &Env) -> Result<Value> {
        Ok(match self {
            Self::Unknown
            | Self::Text
            | Self::Varchar
            | Self::Bpchar
            | Self::Citext
            | Self::Enum(_)
            | Self::Composite(_) => text.into(),
            Self::Inet | Self::Cidr => Network::parse(self, text)?.into_value(self),
            Self::Int4Range
            | Self::Int8Range
            | Self::NumRange
            | Self::DateRange
            | Self::TsRange
            | Self::TstzRange => Range::parse(self, text, env)?.into(),
            Self::Void => "".into(),
            Self::Name => text[..text.floor_char_boundary(MAX_NAME_BYTES)].into(),
            Self::Char => match text.chars().next() {
                Some(first) if !first.is_ascii() || first == '\\' && text.len() == 4 => {
                    return Err(SqlError::unsupported("a \"char\" beyond ASCII", "Use text."));
                }
                first => String::from_iter(first).into(),
            },
            Self::Bool => parse_bool(text).ok_or_else(|| invalid_text(self, text))?.into(),
            Self::Int2 | Self::Int4 | Self::Int8 | Self::Oid => parse_integer(self, text)?,
            Self::Lsn | Self::Xid8 => super::counter::parse(self, text)?,
            Self::Money => money::parse(text)?.into(),
            Self::Numeric => Numeric::parse(text)?.into(),
            Self::Float4 | Self::Float8 => float::parse(self, text)?.into(),
            Self::Bytea => parse_bytea(text)?.into(),
            Self::Uuid => parse_uuid(text).ok_or_else(|| invalid_text(self, text))?.into(),
            Self::Date | Self::Time | Self::Timestamp | Self::Timestamptz => {
                time::input::parse(self, text, env)?.into()
            }
            Self::Interval => Interval::parse(text)?.into(),
            Self::Json => json::validate(text).map(|()| text)?.into(),
            Self::Bit | Self::Varbit => crate::functions::bits::parse(text)?,
            Self::Hstore => crate::hstore::Hstore::parse(text)?.into_value()?,
            Self::JsonPath => json::path::canonical(text)?.into(),
            Self::Jsonb => {
                json::Json::parse(text).map_err(|error| json::first_mistake(text, error))?.into_value()?
            }
            Self::Array(element) => array::parse(*element, text, env)?,
            Self::Record => return Err(crate::record::no_input()),
            Self::CompositeArray(element) => array::parse(Self::Composite(element), text, env)?,
            Self::EnumArray(element) => array::parse(Self::Enum(element), text, env)?,
        })
    }

    /// As [`Type::parse_text`], for bytes from a client, which must be UTF-8 without a zero byte.
    #[inline]
    pub fn read_text(self, bytes: &[u8], env: &Env) -> Result<Value> {
        let add = |sum, digit: &u8| digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0'));
        match (self, bytes.len()) {
            // So few digits always fit.
            (Self::Int2, 1..=4) | (Self::Int4, 1..=9) | (Self::Int8, 1..=18)
                if let Some(number) = bytes.iter().try_fold(0, add) =>
            {
                Ok(Value::Int(number))
            }
            (Self::Text | Self::Varchar, _) => Ok(Value::Text(utf8(bytes)?.into())),
            _ => self.parse_text(utf8(bytes)?, env),
        }
    }

    /// Appends the type's output. NULL appends nothing. Only the zone of `env` is used.
    pub fn write_text(self, value: &Value, env: &Env, out: &mut impl BufMut) {
        match value {
            Value::Text(text) => out.put_slice(text.as_bytes()),
            Value::Int(value) if self.is_integer() => {
                out.put_slice(itoa::Buffer::new().format(*value).as_bytes())
            }
            Value::Int(moment) if matches!(self, Self::Date | Self::Timestamp | Self::Timestamptz) => {
                out.put_slice(time::output::spell(self, *moment, &env.zone, false).as_bytes())
            }
            Value::Bytes(bytes) if self == Self::Uuid => out.put_slice(&spell_uuid(bytes)),
            Value::Bool(truth) => out.put_u8(if *truth { b't' } else { b'f' }),
            _ => out.put_slice(self.to_text(value, env).as_bytes()),
        }
    }

    pub fn to_text(self, value: &Value, env: &Env) -> String {
        match value {
            Value::Null => String::new(),
            Value::Bool(value) => if *value { "t" } else { "f" }.into(),
            Value::Int(value) if self.is_integer() || matches!(self, Self::Oid | Self::Xid8) => {
                value.to_string()
            }
            Value::Int(position) if self == Self::Lsn => super::counter::spell_position(*position),
            Value::Int(cents) if self == Self::Money => money::spell(*cents),
            Value::Int(moment) => time::output::text(self, *moment, &env.zone),
            Value::Float(value) => float::spell(self, *value),
            Value::Numeric(value) => value.spell(),
            Value::Interval(value) if env.iso_intervals => value.iso_8601(),
            Value::Interval(value) => value.to_string(),
            Value::Text(text) => text.clone(),
            Value::Bytes(bytes) if self == Self::Uuid => {
                str::from_utf8(&spell_uuid(bytes)).expect("digits are ASCII").into()
            }
            Value::Bytes(bytes) => to_hex("\\x", bytes),
            Value::Range(range) => range.spell(self, env),
            // It fails only if it is too large. Asking for all the memory then makes the account end the run.
            Value::Record(record) => {
                record.spell(env).inspect_err(|_| _ = account::reserve(usize::MAX)).unwrap_or_default()
            }
            Value::Array(items) => {
                array::spell(self.element().expect("an array has an array type"), items, env)
            }
        }
    }
}

/// Any start of a word will do that is not also the start of its opposite.
fn parse_bool(text: &str) -> Option<bool> {
    let text = trim(text).to_ascii_lowercase();
    let starts = |words: [&str; 4]| words.iter().any(|word| word.starts_with(&text));
    let (truth, falsehood) = (starts(["true", "yes", "on", "1"]), starts(["false", "no", "off", "0"]));
    (truth != falsehood).then_some(truth)
}

fn parse_integer(ty: Type, text: &str) -> Result<Value> {
    let trimmed = trim(text);
    let out_of_range = || fail!(OUT_OF_RANGE, "value \"{text}\" is out of range for type {ty}");
    match trimmed.parse::<i64>() {
        Ok(negative @ -0x8000_0000..0) if ty == Type::Oid => Ok((negative + (1 << 32)).into()),
        Ok(value) => integer::fit(ty, Some(value)).or_else(|_| out_of_range()),
        Err(_) => {
            // PostgreSQL sums the digits as a negative number, and may overflow before it meets anything else.
            let unsigned = trimmed.strip_prefix(['+', '-']).unwrap_or(trimmed);
            let rest = unsigned.trim_start_matches(|c: char| c.is_ascii_digit());
            let digits = &unsigned[..unsigned.len() - rest.len()];
            let overflows = match ty {
                Type::Oid => digits.parse::<u64>().is_err(),
                _ => integer::fit(ty, format!("-{digits}").parse().ok()).is_err(),
            };
            if !digits.is_empty() && (overflows || rest.is_empty()) {
                out_of_range()
            } else {
                Err(invalid_text(ty, text))
            }
        }
    }
}

/// `\x` and hex digits, or bytes as they are with octal escapes.
pub fn parse_bytea(text: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if let Some(digits) = text.strip_prefix("\\x") {
        for run in digits.split([' ', '\t', '\n', '\r']) {
            account::spend(1)?;
            for chunk in chunks(run.as_bytes()) {
                match hex::decode(chunk) {
                    Ok(decoded) => bytes.extend(decoded),
                    Err(cause) => fail!(INVALID_PARAMETER, "invalid hexadecimal data: {cause}"),
                }
            }
        }
        return Ok(bytes);
    }
    let mut rest = text.as_bytes();
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, 4)
            }
            [b'\\', ..] => fail!(INVALID_TEXT, "invalid input syntax for type bytea"),
            [byte, ..] => (byte, 1),
        };
        account::spend(1)?;
        bytes.push(byte);
        rest = &rest[length..];
    }
}

/// 32 hex digits, perhaps in braces, with a hyphen allowed after any four.
fn parse_uuid(text: &str) -> Option<Vec<u8>> {
    let text = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text);
    let (mut rest, mut bytes) = (text.as_bytes(), vec![0; 16]);
    for (at, pair) in bytes.chunks_mut(2).enumerate() {
        rest = rest.strip_prefix(b"-").filter(|_| at > 0).unwrap_or(rest);
        hex::decode_to_slice(rest.split_off(..4)?, pair).ok()?;
    }
    rest.is_empty().then_some(bytes)
}

fn spell_uuid(bytes: &[u8]) -> [u8; 36] {
    let mut text = [b'-'; 36];
    for (hyphens, (from, to)) in [(0, 4), (4, 6), (6, 8), (8, 10), (10, 16)].into_iter().enumerate() {
        hex::encode_to_slice(&bytes[from..to], &mut text[hyphens..][2 * from..2 * to])
            .expect("the lengths match");
    }
    text
}
