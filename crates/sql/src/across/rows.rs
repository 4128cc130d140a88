//! Brought rows travel as two arguments of the rest: their [`Header`], which its plan is pinned to, and the rows
//! themselves, in the binary format and just as their part answered.

use account::Metered;
use values::{Result, SqlError, SqlState, Type, Value};

use super::Header;
use crate::{
    Answer, Argument, Arguments, Row, Source,
    answer::length_prefixed,
    sqlite::context::{Context, list},
};

/// For all of a statement's parts together. Its session keeps them until the transaction ends, and a replay sends them again.
pub const MAX_BROUGHT_BYTES: usize = 16 << 20;

pub fn brings_too_much() -> SqlError {
    let message =
        format!("a statement may bring at most {} MiB from other databases", MAX_BROUGHT_BYTES >> 20);
    SqlError::new(SqlState::LIMIT_EXCEEDED, message)
        .with_hint("Give each of their tables a condition of its own, aggregate it in a subquery, or name the largest table first.")
}

impl Arguments {
    /// No rows will do to describe or to explain the rest.
    pub fn push_brought(&mut self, header: &Header, rows: &[u8]) {
        for bytes in [&header.encode()[..], rows] {
            self.push(Argument { source: Source::Brought, oid: Type::Bytea.oid(), bytes: Some(bytes) });
        }
    }
}

impl Answer {
    /// Of a part.
    pub fn into_brought(self) -> bytes::Bytes {
        self.rows
    }
}

pub(crate) fn decode_header(bytes: &[u8]) -> Result<Header> {
    postcard::from_bytes(bytes).map_err(|_| SqlError::new(SqlState::INTERNAL, "brought rows have no header"))
}

/// The handles of the rows in an argument. `oids` has their types, with commas between.
pub(crate) fn shelve(context: &mut Context, argument: i64, oids: &str, rows: &[u8]) -> Result<String> {
    if let Some((_, handles)) = context.shelf.brought.iter().find(|it| it.0 == argument) {
        return Ok(handles.clone());
    }
    let types = Vec::from_iter(oids.split(',').filter_map(|oid| Type::from_oid(oid.parse().ok()?)));
    let mut handles = Vec::new();
    for row in length_prefixed(rows).flatten().metered() {
        let read = |(field, ty): (Option<&[u8]>, &Type)| {
            field.map_or(Ok(Value::Null), |bytes| ty.read_binary(bytes, &context.env))
        };
        let values = Row(row).fields().zip(&types).map(read).collect::<Result<Vec<_>>>()?;
        handles.push(context.shelve_values(&types, &values)?);
    }
    Ok(context.shelf.brought.push_mut((argument, list(handles))).1.clone())
}
