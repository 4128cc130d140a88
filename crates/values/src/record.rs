//! A row as a value. It carries its fields' names and types, so it can be compared, spelt and made into JSON without a catalog.
//!
//! It is never stored. A composite type's value is kept as its text, and becomes one of these when something looks inside it.

use std::cmp::Ordering;

use bytes::BufMut;
use serde::{Deserialize, Serialize};

use crate::{Env, Result, SqlError, SqlState, Type, Value, codec::is_space, error::check_size, fail, json};

/// A recursive query could otherwise nest rows until reading one overflows the stack.
const MAX_DEPTH: u8 = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    fields: Vec<(String, Type, Value)>,
    depth: u8,
}

fn depth(value: &Value) -> u8 {
    match value {
        Value::Record(record) => record.depth,
        Value::Array(items) => items.iter().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}

impl Record {
    pub fn of(fields: Vec<(String, Type, Value)>) -> Result<Value> {
        let depth = 1 + fields.iter().map(|(_, _, value)| depth(value)).max().unwrap_or(0);
        if depth > MAX_DEPTH {
            fail!(TOO_COMPLEX, "rows are nested more than {MAX_DEPTH} deep");
        }
        let value = Value::Record(Box::new(Self { fields, depth }));
        check_size(value.size()).map(|()| value)
    }

    pub fn fields(&self) -> &[(String, Type, Value)] {
        &self.fields
    }

    pub(crate) fn size(&self) -> usize {
        self.fields
            .iter()
            .map(|(name, _, value)| size_of::<(String, Type)>() + name.len() + value.size())
            .sum()
    }

    /// NULLs are equal here, and come last. As in PostgreSQL, only the fields that it comes to must be comparable.
    /// The order of enums is not known here, so they will do only if nothing `needs_order`.
    pub(crate) fn compare(&self, other: &Self, needs_order: bool) -> Result<Ordering> {
        for (at, ((_, ty, left), (_, other, right))) in self.fields.iter().zip(&other.fields).enumerate() {
            if ty != other {
                fail!(
                    DATATYPE_MISMATCH,
                    "cannot compare dissimilar column types {ty} and {other} at record column {}",
                    at + 1
                );
            }
            let order =
                crate::functions::compare::ordered(ty.opened())?.try_compare(left, right, needs_order)?;
            if order.is_ne() {
                if needs_order {
                    crate::functions::compare::check_order_is_known(ty.opened())?;
                }
                return Ok(order);
            }
        }
        if self.fields.len() != other.fields.len() {
            fail!(DATATYPE_MISMATCH, "cannot compare record types with different numbers of columns");
        }
        Ok(Ordering::Equal)
    }

    pub fn spell(&self, env: &Env) -> Result<String> {
        spell_row(self.fields.iter().map(|(_, ty, value)| (!value.is_null()).then(|| ty.to_text(value, env))))
    }

    pub(crate) fn to_json(&self, env: &Env) -> String {
        let member = |(name, ty, value): &(String, Type, Value)| {
            json::quote(name) + ":" + &json::encode(*ty, value, env)
        };
        format!("{{{}}}", Vec::from_iter(self.fields.iter().map(member)).join(","))
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        let mut out = Vec::from((self.fields.len() as u32).to_be_bytes());
        for (_, ty, value) in &self.fields {
            let mut bytes = Vec::new();
            ty.write_binary(value, &mut bytes);
            out.put_u32(ty.oid());
            out.put_i32(if value.is_null() { -1 } else { bytes.len() as i32 });
            out.extend(bytes);
        }
        out
    }
}

/// A row's text, from that of each field.
pub fn spell_row(fields: impl Iterator<Item = Option<impl AsRef<str>>>) -> Result<String> {
    let mut text = String::from("(");
    for (at, field) in fields.enumerate() {
        text.extend((at > 0).then_some(','));
        let Some(field) = field.as_ref().map(AsRef::as_ref) else { continue };
        account::spend(1 + field.len() / 4)?;
        check_size(text.len() + 2 * field.len())?;
        match field.is_empty() || field.contains(|letter| is_space(letter) || "\"\\(),".contains(letter)) {
            true => text += &format!("\"{}\"", field.replace('\\', "\\\\").replace('"', "\"\"")),
            false => text += field,
        }
    }
    Ok(text + ")")
}

/// What SQLite holds for a record, or an array of them. It is text, since only that can have a collation.
pub(crate) fn to_cell(value: &Value) -> String {
    crate::codec::to_hex("r", &postcard::to_stdvec(value).expect("plain data serializes"))
}

pub(crate) fn from_cell(cell: &str) -> Result<Value> {
    account::spend(cell.len() / 8)?;
    let bytes = cell.strip_prefix('r').and_then(|digits| hex::decode(digits).ok());
    let value = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
    value.ok_or_else(|| SqlError::new(SqlState::INTERNAL, "a cell does not hold a row"))
}

pub(crate) fn no_input() -> SqlError {
    SqlError::unsupported(
        "input of a row that has no named type",
        "Cast it to a composite type, or write ROW(...).",
    )
}
