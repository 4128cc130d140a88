//! Statements and their answers. Values travel as text in both directions, and the server infers
//! the types of parameters.

use std::{fmt, io};

use bytes::{BufMut, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::{
    IsNull,
    message::{backend::DataRowBody, frontend},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    Null,
    Boolean(bool),
    Integer(i64),
    Text(String),
}

impl From<bool> for Value {
    fn from(value: bool) -> Self {
        Self::Boolean(value)
    }
}

impl From<i64> for Value {
    fn from(value: i64) -> Self {
        Self::Integer(value)
    }
}

impl From<String> for Value {
    fn from(value: String) -> Self {
        Self::Text(value)
    }
}

impl From<&str> for Value {
    fn from(value: &str) -> Self {
        Self::Text(value.into())
    }
}

impl Value {
    fn write_literal(&self, text: &mut String) {
        match self {
            Self::Null => text.push_str("NULL"),
            Self::Boolean(value) => text.push_str(if *value { "true" } else { "false" }),
            Self::Integer(value) => {
                // After a minus sign, a negative number would start a comment.
                text.push_str(if *value < 0 && text.ends_with('-') { " " } else { "" });
                text.push_str(itoa::Buffer::new().format(*value));
            }
            Self::Text(value) => value.split('\'').for_each(|piece| text.extend(["'", piece, "'"])),
        }
    }

    fn write_parameter(&self, output: &mut BytesMut) -> IsNull {
        match self {
            Self::Null => return IsNull::Yes,
            Self::Boolean(value) => output.put_u8(if *value { b't' } else { b'f' }),
            Self::Integer(value) => output.put_slice(itoa::Buffer::new().format(*value).as_bytes()),
            Self::Text(value) => output.put_slice(value.as_bytes()),
        }
        IsNull::No
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// If there are parameters, every `$` in it names one: `$1`, `$2` and so on.
    pub sql: String,
    pub parameters: Vec<Value>,
}

impl Statement {
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), parameters: Vec::new() }
    }

    /// Adds the next parameter.
    pub fn with(mut self, value: impl Into<Value>) -> Self {
        self.parameters.push(value.into());
        self
    }

    pub(super) fn write_inline(&self, text: &mut String) {
        if self.parameters.is_empty() {
            return text.push_str(&self.sql);
        }
        let mut pieces = self.sql.split('$');
        text.extend(pieces.next());
        for piece in pieces {
            let (number, rest) = piece.split_at(piece.bytes().take_while(u8::is_ascii_digit).count());
            let number: usize = number.parse().expect("a number follows every $");
            self.parameters[number - 1].write_literal(text);
            text.push_str(rest);
        }
    }

    pub(super) fn bind(&self, name: &str, output: &mut BytesMut) -> io::Result<()> {
        let write = |value: &Value, output: &mut BytesMut| Ok(value.write_parameter(output));
        frontend::bind("", name, None, &self.parameters, write, None, output)
            .map_err(|_| io::Error::other("the parameters do not fit in a message"))
    }
}

impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut text = String::new();
        self.write_inline(&mut text);
        formatter.write_str(&text)
    }
}

/// What one statement gave.
#[derive(Debug)]
pub struct Answer {
    /// The command tag, such as `INSERT 0 2`.
    pub tag: String,
    pub rows: Vec<Row>,
}

impl Answer {
    /// The number of rows that the tag reports.
    pub fn count(&self) -> Option<u64> {
        self.tag.rsplit(' ').next()?.parse().ok()
    }
}

/// Each accessor gives `None` for a NULL, a missing column, or a value of another type.
pub struct Row(DataRowBody);

impl Row {
    pub(super) fn new(body: DataRowBody) -> Self {
        Self(body)
    }

    pub fn width(&self) -> usize {
        self.0.ranges().size_hint().0
    }

    pub fn text(&self, column: usize) -> Option<&str> {
        let range = self.0.ranges().nth(column).ok()???;
        str::from_utf8(&self.0.buffer()[range]).ok()
    }

    pub fn integer(&self, column: usize) -> Option<i64> {
        self.text(column)?.parse().ok()
    }

    pub fn boolean(&self, column: usize) -> Option<bool> {
        match self.text(column)? {
            "t" => Some(true),
            "f" => Some(false),
            _ => None,
        }
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let columns = 0..self.0.ranges().count().unwrap_or(0);
        formatter.debug_list().entries(columns.map(|column| self.text(column).unwrap_or("NULL"))).finish()
    }
}
