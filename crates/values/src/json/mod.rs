//! JSON documents. A `json` is held as it was written, and a `jsonb` as PostgreSQL prints it, so both
//! are text and one [`Level`] at a time can be read from either without parsing the rest.

pub mod canonical;
mod long;
pub mod path;

use std::{cmp::Ordering, collections::BTreeMap, fmt};

use account::Metered;
use serde::de::{Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::{
    Decimal, Env, Numeric, Result, SqlError, SqlState, Type, Value,
    codec::{PIECE_BYTES, pieces},
    error::check_size,
    fail, time,
};

/// Bounds the stack, and the work of reading a document level by level.
const MAX_DEPTH: usize = 100;
const STEPS_PER_PART: usize = 5;
const BYTES_SCANNED_PER_STEP: usize = 8;

fn invalid(cause: serde_json::Error) -> SqlError {
    SqlError::new(SqlState::INVALID_TEXT, "invalid input syntax for type json").with_detail(cause.to_string())
}

/// A document's outermost level, with the text of what it holds.
#[derive(Debug, PartialEq)]
pub enum Level<'a> {
    Scalar(&'a str),
    Array(Vec<&'a str>),
    /// In the order written, and keys may repeat.
    Object(Vec<(String, &'a str)>),
}

impl<'a> Level<'a> {
    pub fn of(text: &'a str) -> Result<Self> {
        if text.len() > long::BYTES {
            return long::level(text);
        }
        account::spend(STEPS_PER_PART + text.len() / BYTES_SCANNED_PER_STEP)?;
        let mut reader = serde_json::Deserializer::from_str(text);
        let level = match text.trim_start().as_bytes().first() {
            Some(b'[' | b'{') => reader.deserialize_any(Parts).and_then(|level| reader.end().map(|()| level)),
            _ => serde_json::from_str::<&RawValue>(text).map(|scalar| Self::Scalar(scalar.get())),
        };
        account::spend(0)?;
        level.map_err(invalid)
    }
}

/// Reads an array or an object, and stops short if the account refuses.
struct Parts;

impl<'a> Visitor<'a> for Parts {
    type Value = Level<'a>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an array or an object")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut array: A) -> Result<Self::Value, A::Error> {
        let items = std::iter::from_fn(|| array.next_element::<&RawValue>().transpose()).metered();
        items.map(|item| item.map(RawValue::get)).collect::<Result<_, _>>().map(Level::Array)
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let entries = std::iter::from_fn(|| map.next_entry::<String, &RawValue>().transpose()).metered();
        let members = entries.map(|entry| entry.map(|(key, value)| (key, value.get())));
        members.collect::<Result<_, _>>().map(Level::Object)
    }
}

pub fn validate(text: &str) -> Result<()> {
    if text.len() > long::BYTES {
        long::check_syntax(text)?;
    } else {
        account::spend(text.len() / BYTES_SCANNED_PER_STEP)?;
        serde_json::from_str::<&RawValue>(text).map_err(invalid)?;
    }
    // PostgreSQL stores these, and then fails most of what is asked of them.
    if text.contains("\\u") && Json::parse(text).is_err() {
        return Err(SqlError::unsupported(
            "an escape that is not a character",
            "Remove zeros and lone surrogates.",
        ));
    }
    Ok(())
}

pub fn quote(text: &str) -> String {
    let written = |text| serde_json::to_string(text).expect("any string can be written");
    if text.len() <= PIECE_BYTES {
        return written(text);
    }
    // A control character takes six bytes.
    let mut quoted = String::from('"');
    for piece in pieces(text).map(written) {
        quoted += &piece[1..piece.len() - 1];
    }
    quoted + "\""
}

pub fn unquote(quoted: &str) -> Result<String> {
    check_text(serde_json::from_str(quoted).map_err(invalid)?)
}

/// PostgreSQL reports a zero byte as it meets it, and we only once all the text has been read.
pub fn first_mistake(text: &str, error: SqlError) -> SqlError {
    match error.state == crate::SqlState::INVALID_TEXT && text.contains("\\u0000") {
        true => {
            SqlError::unsupported("malformed jsonb with \\u0000 in it", "Correct it, and leave that out.")
        }
        false => error,
    }
}

fn check_text(text: String) -> Result<String> {
    if text.contains('\0') {
        fail!(UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
    }
    Ok(text)
}

/// The text of a value of type `json` or `jsonb` for a document.
pub fn document(ty: Type, text: String) -> Result<Value> {
    check_size(text.len())?;
    if ty == Type::Jsonb { Json::parse(&text)?.into_value() } else { Ok(text.into()) }
}

/// `to_json`.
pub fn encode(ty: Type, value: &Value, env: &Env) -> String {
    match (ty, value) {
        (_, Value::Null) => "null".into(),
        (_, Value::Bool(value)) => value.to_string(),
        (_, Value::Record(record)) => record.to_json(env),
        (Type::Json | Type::Jsonb, _) => value.text().into(),
        (Type::Hstore, _) => crate::hstore::Hstore::held(value).to_json(quote),
        _ if let Some(element) = ty.element() => {
            format!(
                "[{}]",
                value
                    .array()
                    .iter()
                    .metered()
                    .map(|item| encode(element, item, env))
                    .collect::<Vec<_>>()
                    .join(",")
            )
        }
        (Type::Timestamp | Type::Timestamptz, _) => quote(&time::output::json(ty, value.int(), &env.zone)),
        _ => {
            let text = ty.to_text(value, env);
            let number = ty.is_integer() || matches!(ty, Type::Numeric | Type::Float4 | Type::Float8);
            if number && text.ends_with(|c: char| c.is_ascii_digit()) { text } else { quote(&text) }
        }
    }
}

/// A value as the key of an object, with its quotes.
pub fn encode_key(ty: Type, key: &Value, env: &Env) -> Result<String> {
    if key.is_null() {
        fail!(INVALID_PARAMETER, "key must not be null");
    }
    if ty.is_array() || matches!(ty, Type::Json | Type::Jsonb | Type::Record) {
        fail!(INVALID_PARAMETER, "key value must be scalar, not array, composite, or json");
    }
    let text = encode(ty, key, env);
    Ok(if text.starts_with('"') { text } else { quote(&text) })
}

/// A `jsonb`, parsed.
#[derive(Clone, Debug)]
pub enum Json {
    Null,
    String(String),
    Number(Numeric),
    Bool(bool),
    Array(Vec<Json>),
    Object(BTreeMap<Key, Json>),
}

/// Shorter keys come first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(usize, String);

impl Key {
    pub fn text(&self) -> &str {
        &self.1
    }
}

impl From<&str> for Key {
    fn from(key: &str) -> Self {
        Self(key.len(), key.into())
    }
}

impl Json {
    pub fn parse(text: &str) -> Result<Self> {
        Self::parse_nested(text, 0, &mut 0)
    }

    /// `digits` counts those of all numbers, since `1e100000` is written out in full.
    fn parse_nested(text: &str, depth: usize, digits: &mut usize) -> Result<Self> {
        if depth > MAX_DEPTH {
            fail!(TOO_COMPLEX, "JSON is nested more than {MAX_DEPTH} deep");
        }
        let mut nested = |text| Self::parse_nested(text, depth + 1, digits);
        Ok(match Level::of(text)? {
            Level::Array(items) => Self::Array(items.into_iter().map(nested).collect::<Result<_>>()?),
            Level::Object(members) => {
                // One at a time, since collecting would sort them all without a pause.
                let mut object = BTreeMap::new();
                for (key, value) in members {
                    object.insert(Key(key.len(), check_text(key)?), nested(value)?);
                }
                Self::Object(object)
            }
            Level::Scalar("null") => Self::Null,
            Level::Scalar(word @ ("true" | "false")) => Self::Bool(word == "true"),
            Level::Scalar(quoted) if quoted.starts_with('"') => Self::String(unquote(quoted)?),
            Level::Scalar(number) => {
                let number = Numeric::parse(number)?;
                *digits += number.finite().map_or(0, Decimal::size);
                check_size(*digits)?;
                Self::Number(number)
            }
        })
    }

    pub fn into_value(self) -> Result<Value> {
        let text = self.to_string();
        check_size(text.len())?;
        Ok(text.into())
    }

    pub fn is_scalar(&self) -> bool {
        !matches!(self, Self::Array(_) | Self::Object(_))
    }

    /// The order of whole documents, in which an empty array comes before even the scalars.
    pub fn compare(&self, other: &Self) -> Ordering {
        let is_empty = |json: &Self| matches!(json, Self::Array(items) if items.is_empty());
        is_empty(other).cmp(&is_empty(self)).then_with(|| self.compare_nested(other))
    }

    fn compare_nested(&self, other: &Self) -> Ordering {
        let rank = |json: &Self| match json {
            Self::Null => (0, 0),
            Self::String(_) => (1, 0),
            Self::Number(_) => (2, 0),
            Self::Bool(value) => (3, usize::from(*value)),
            Self::Array(items) => (4, items.len()),
            Self::Object(members) => (5, members.len()),
        };
        let difference = || match (self, other) {
            (Self::String(left), Self::String(right)) => Some(left.cmp(right)),
            (Self::Number(left), Self::Number(right)) => Some(left.compare(right)),
            (Self::Array(left), Self::Array(right)) => {
                left.iter().zip(right).map(|(a, b)| a.compare_nested(b)).find(|order| order.is_ne())
            }
            (Self::Object(left), Self::Object(right)) => left
                .iter()
                .zip(right)
                .map(|(a, b)| a.0.1.cmp(&b.0.1).then_with(|| a.1.compare_nested(b.1)))
                .find(|order| order.is_ne()),
            _ => None,
        };
        rank(self).cmp(&rank(other)).then_with(|| difference().unwrap_or(Ordering::Equal))
    }

    /// `@>`. At the top only, an array also contains its scalars.
    pub fn contains(&self, other: &Self) -> bool {
        match self {
            Self::Array(items) if other.is_scalar() => {
                items.iter().metered().any(|item| item.contains_nested(other))
            }
            _ => self.contains_nested(other),
        }
    }

    fn contains_nested(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::String(text), _) if account::spend_on(text.len()).is_err() => false,
            (Self::Array(items), Self::Array(wanted)) => {
                wanted.iter().all(|want| items.iter().metered().any(|item| item.contains_nested(want)))
            }
            (Self::Object(members), Self::Object(wanted)) => wanted
                .iter()
                .all(|(key, want)| members.get(key).is_some_and(|member| member.contains_nested(want))),
            _ => self.compare_nested(other).is_eq(),
        }
    }
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let comma = |at| if at == 0 { "" } else { ", " };
        match self {
            Self::Null => f.write_str("null"),
            Self::String(text) => f.write_str(&quote(text)),
            Self::Number(number) => number.fmt(f),
            Self::Bool(value) => value.fmt(f),
            Self::Array(items) => {
                f.write_str("[")?;
                items
                    .iter()
                    .metered()
                    .enumerate()
                    .try_for_each(|(at, item)| write!(f, "{}{item}", comma(at)))?;
                f.write_str("]")
            }
            Self::Object(members) => {
                f.write_str("{")?;
                members.iter().metered().enumerate().try_for_each(|(at, (key, value))| {
                    write!(f, "{}{}: {value}", comma(at), quote(&key.1))
                })?;
                f.write_str("}")
            }
        }
    }
}
