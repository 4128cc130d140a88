//! What clients send.

use sql::{Format, Formats};
use values::{Result, SqlError, SqlState, fail};

/// One message: a tag, a length that counts itself, and a body.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub tag: u8,
    pub body: Fields<'a>,
}

impl<'a> Frame<'a> {
    pub const HEADER_BYTES: usize = 5;

    /// The message at the start of `input`, if all of it is there.
    pub fn first(input: &'a [u8]) -> Option<Self> {
        let (&[tag, length @ ..], rest) = input.split_first_chunk::<{ Frame::HEADER_BYTES }>()?;
        let length = (u32::from_be_bytes(length) as usize).checked_sub(4)?;
        Some(Self { tag, body: Fields(rest.get(..length)?) })
    }

    pub fn size(&self) -> usize {
        Self::HEADER_BYTES + self.body.0.len()
    }
}

/// What Describe and Close refer to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Object<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

pub struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    formats: &'a [[u8; 2]],
    pub count: usize,
    values: Fields<'a>,
    pub result_formats: Formats,
}

impl<'a> Bind<'a> {
    pub fn value_bytes(&self) -> usize {
        self.values.0.len()
    }

    pub fn values(&self) -> impl Iterator<Item = (Format, Option<&'a [u8]>)> {
        let (mut values, formats) = (self.values, self.formats);
        (0..self.count).map_while(move |index| {
            let code = formats.get(index).or(formats.first());
            Some((code.map_or(Format::Text, format), values.nullable().ok()?))
        })
    }
}

fn format(code: &[u8; 2]) -> Format {
    if code[1] == 1 { Format::Binary } else { Format::Text }
}

/// The unread rest of a message's body.
#[derive(Clone, Copy)]
pub struct Fields<'a>(pub &'a [u8]);

fn malformed() -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, "invalid message format")
}

impl<'a> Fields<'a> {
    pub fn bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(malformed)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or_else(malformed)?;
        self.0 = rest;
        Ok(*bytes)
    }

    pub fn count(&mut self) -> Result<usize> {
        Ok(u16::from_be_bytes(self.array()?).into())
    }

    pub fn integer(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    /// A length, or -1 for NULL, and that many bytes.
    pub fn nullable(&mut self) -> Result<Option<&'a [u8]>> {
        match self.integer()? {
            u32::MAX => Ok(None),
            length => self.bytes(length as usize).map(Some),
        }
    }

    pub fn text(&mut self) -> Result<&'a str> {
        let text = std::ffi::CStr::from_bytes_until_nul(self.0).map_err(|_| malformed())?;
        self.0 = &self.0[text.count_bytes() + 1..];
        text.to_str().map_err(|_| SqlError::not_utf8())
    }

    fn ending<T>(self, message: T) -> Result<T> {
        if self.0.is_empty() { Ok(message) } else { Err(malformed()) }
    }

    fn formats(&mut self) -> Result<&'a [[u8; 2]]> {
        let count = self.count()?;
        let codes = self.bytes(2 * count)?.as_chunks().0;
        match codes.iter().map(|code| u16::from_be_bytes(*code)).find(|code| *code > 1) {
            Some(code) => fail!(INVALID_PARAMETER, "unsupported format code: {code}"),
            None => Ok(codes),
        }
    }

    pub fn query(mut self) -> Result<&'a str> {
        let text = self.text()?;
        self.ending(text)
    }

    /// The statement's name, its text, and the declared types of its parameters.
    pub fn parse(mut self) -> Result<(&'a str, &'a str, Vec<u32>)> {
        let (name, text, count) = (self.text()?, self.text()?, self.count()?);
        let types = self.bytes(4 * count)?.as_chunks().0.iter().map(|oid| u32::from_be_bytes(*oid));
        self.ending((name, text, types.collect()))
    }

    pub fn bind(mut self) -> Result<Bind<'a>> {
        let (portal, statement, formats, count) =
            (self.text()?, self.text()?, self.formats()?, self.count()?);
        if formats.len() > 1 && formats.len() != count {
            fail!(
                PROTOCOL_VIOLATION,
                "bind message has {} parameter formats but {count} parameters",
                formats.len()
            );
        }
        let from_values = self.0;
        for _ in 0..count {
            self.nullable()?;
        }
        let values = Fields(&from_values[..from_values.len() - self.0.len()]);
        let result_formats = match self.formats()? {
            [] => Formats::All(Format::Text),
            [only] => Formats::All(format(only)),
            each => Formats::Each(each.iter().map(format).collect()),
        };
        self.ending(Bind { portal, statement, formats, count, values, result_formats })
    }

    pub fn object(mut self) -> Result<Object<'a>> {
        match (self.array()?, self.text()?) {
            ([b'S'], name) => self.ending(Object::Statement(name)),
            ([b'P'], name) => self.ending(Object::Portal(name)),
            _ => Err(malformed()),
        }
    }

    /// The portal's name, and the most rows to return.
    pub fn execute(mut self) -> Result<(&'a str, Option<usize>)> {
        let (portal, limit) = (self.text()?, self.integer()?.cast_signed());
        self.ending((portal, (limit > 0).then_some(limit as usize)))
    }
}
