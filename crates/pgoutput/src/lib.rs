//! The messages of `pgoutput`, in its first version and with values as text.

use anyhow::{Context, Result, bail};
use bytes::{Buf, BufMut};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Field<'a> {
    Null,
    /// A large value that an update has left alone.
    Unchanged,
    Text(&'a str),
}

pub type Tuple<'a> = Vec<Field<'a>>;

/// A table, as it was when the changes that follow were made.
#[derive(Debug)]
pub struct Shape {
    pub schema: String,
    pub name: String,
    /// Whether an old row comes whole, rather than as its key.
    pub is_full: bool,
    pub columns: Vec<Column>,
}

#[derive(Debug)]
pub struct Column {
    pub is_key: bool,
    pub name: String,
    pub data_type: (u32, i32),
}

pub enum Message<'a> {
    Begin {
        committed_at: u64,
        id: u32,
    },
    /// The time is in microseconds since 2000.
    Commit {
        end: u64,
        time: u64,
    },
    Relation(u32, Shape),
    Insert(u32, Tuple<'a>),
    Update(u32, Option<Tuple<'a>>, Tuple<'a>),
    Delete(u32, Tuple<'a>),
    Truncate(Vec<u32>),
    Other,
}

pub fn parse(mut bytes: &[u8]) -> Result<Message<'_>> {
    let bytes = &mut bytes;
    Ok(match bytes.try_get_u8()? {
        b'B' => {
            let (committed_at, _time, id) =
                (bytes.try_get_u64()?, bytes.try_get_u64()?, bytes.try_get_u32()?);
            Message::Begin { committed_at, id }
        }
        b'C' => {
            let (_flags, _start) = (bytes.try_get_u8()?, bytes.try_get_u64()?);
            Message::Commit { end: bytes.try_get_u64()?, time: bytes.try_get_u64()? }
        }
        b'R' => {
            let (oid, schema, table) = (bytes.try_get_u32()?, name(bytes)?, name(bytes)?);
            let is_full = bytes.try_get_u8()? == b'f';
            let columns = (0..bytes.try_get_u16()?).map(|_| {
                let (is_key, name) = (bytes.try_get_u8()? & 1 == 1, name(bytes)?.into());
                Ok(Column { is_key, name, data_type: (bytes.try_get_u32()?, bytes.try_get_i32()?) })
            });
            Message::Relation(
                oid,
                Shape {
                    schema: schema.into(),
                    name: table.into(),
                    is_full,
                    columns: columns.collect::<Result<_>>()?,
                },
            )
        }
        b'I' => Message::Insert(bytes.try_get_u32()?, tuple(bytes)?),
        b'U' => match (bytes.try_get_u32()?, tuple(bytes)?) {
            (oid, new) if bytes.is_empty() => Message::Update(oid, None, new),
            (oid, old) => Message::Update(oid, Some(old), tuple(bytes)?),
        },
        b'D' => Message::Delete(bytes.try_get_u32()?, tuple(bytes)?),
        b'T' => {
            let (count, _options) = (bytes.try_get_u32()?, bytes.try_get_u8()?);
            Message::Truncate((0..count).map(|_| bytes.try_get_u32()).collect::<Result<_, _>>()?)
        }
        b'O' | b'Y' => Message::Other,
        kind => bail!("pgoutput has sent an unknown message, {kind}"),
    })
}

fn tuple<'a>(bytes: &mut &'a [u8]) -> Result<Tuple<'a>> {
    let (_role, count) = (bytes.try_get_u8()?, bytes.try_get_u16()?);
    let field = |_| match bytes.try_get_u8()? {
        b'n' => Ok(Field::Null),
        b'u' => Ok(Field::Unchanged),
        b't' => {
            let length = bytes.try_get_u32()?;
            text(bytes, length as usize).map(Field::Text)
        }
        kind => bail!("pgoutput has sent an unknown kind of field, {kind}"),
    };
    (0..count).map(field).collect()
}

fn name<'a>(bytes: &mut &'a [u8]) -> Result<&'a str> {
    let name = std::ffi::CStr::from_bytes_until_nul(bytes)?.to_str()?;
    bytes.advance(name.len() + 1);
    Ok(name)
}

fn text<'a>(bytes: &mut &'a [u8], length: usize) -> Result<&'a str> {
    Ok(str::from_utf8(bytes.split_off(..length).context("a message of pgoutput ends early")?)?)
}

/// Says that all before `position` has been written, flushed and applied.
pub fn status_report(position: u64, wants_answer: bool) -> Vec<u8> {
    let (mut status, time) = (vec![b'r'], 0);
    [position, position, position, time].into_iter().for_each(|field| status.put_u64(field));
    status.put_u8(wants_answer.into());
    status
}
