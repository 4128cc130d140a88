//! How values are held in SQLite.
//!
//! What must hold: SQLite's own comparison of two cells, under the type's [`Collation`], is
//! [`Type::compare`] of their values. Then its sorting, grouping, DISTINCT, joins and indexes are
//! PostgreSQL's without our help. Types that have several spellings of one value (1.0 and 1.00,
//! `1 day` and `24:00`) keep the spelling as text and get a collation that sees through it.
//! Cells are a stored format: changing one changes what existing databases mean.

use std::{borrow::Cow, cmp::Ordering};

use crate::{Env, Result, Type, Value, fail, numeric, record};

#[derive(Clone, Debug, PartialEq)]
pub enum Cell<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(&'a [u8]),
}

impl Type {
    /// SQLite's column type. A `BLOB` column keeps any cell as it is given, which floats need too: SQLite
    /// has no NaN, so we hold that as text, which sorts after every number as NaN should.
    pub fn storage(self) -> &'static str {
        match self {
            _ if self.is_stored_as_integer() => "INTEGER",
            Self::Float4 | Self::Float8 | Self::Bytea | Self::Uuid => "BLOB",
            _ => "TEXT",
        }
    }

    #[inline]
    pub fn is_stored_as_integer(self) -> bool {
        matches!(
            self,
            Self::Bool
                | Self::Int2
                | Self::Int4
                | Self::Int8
                | Self::Oid
                | Self::Money
                | Self::Lsn
                | Self::Xid8
        ) || matches!(self, Self::Date | Self::Time | Self::Timestamp | Self::Timestamptz)
    }

    /// Whether a cell of text is the value's text in every session.
    pub fn is_stored_as_shown(self) -> bool {
        let element = self.element().unwrap_or(self);
        matches!(self, Self::Numeric | Self::Jsonb)
            || self.is_sent_as_stored()
            || (self.is_array()
                && !element.holds_moments()
                && !matches!(element.opened(), Self::Interval | Self::Record))
    }

    /// Whether its cell is its binary form too.
    pub fn is_sent_as_stored(self) -> bool {
        matches!(self, Self::Text | Self::Varchar | Self::Bpchar | Self::Json | Self::Enum(_))
    }

    /// What SQLite must be told wherever it compares, sorts, groups or indexes this type.
    pub fn collation(self) -> Option<Collation> {
        let needed = matches!(
            self,
            Self::Numeric
                | Self::Bpchar
                | Self::Interval
                | Self::Jsonb
                | Self::Inet
                | Self::Cidr
                | Self::Citext
                | Self::Record
                | Self::Array(_)
        );
        ((needed || self.subtype().is_some()) && self.is_ordered()).then_some(Collation(self))
    }

    #[inline]
    pub fn to_cell(self, value: &Value) -> Cell<'_> {
        match value {
            Value::Null => Cell::Null,
            Value::Bool(value) => Cell::Integer(i64::from(*value)),
            Value::Int(value) => Cell::Integer(*value),
            Value::Float(value) if value.is_nan() => Cell::Text("NaN".into()),
            Value::Float(value) => Cell::Real(*value),
            Value::Text(text) => Cell::Text(text.into()),
            Value::Bytes(bytes) => Cell::Blob(bytes),
            Value::Numeric(number) => Cell::Text(number.spell().into()),
            _ if self.holds_records() => Cell::Text(record::to_cell(value).into()),
            _ => Cell::Text(self.to_text(value, &Env::default()).into()),
        }
    }

    #[inline]
    pub fn from_cell(self, cell: Cell<'_>) -> Result<Value> {
        Ok(match (self, cell) {
            (_, Cell::Null) => Value::Null,
            (Self::Bool, Cell::Integer(value)) => Value::Bool(value != 0),
            (_, Cell::Integer(value)) if self.is_stored_as_integer() => Value::Int(value),
            (Self::Float4 | Self::Float8, Cell::Real(value)) => Value::Float(value),
            (Self::Float4 | Self::Float8, Cell::Integer(value)) => Value::Float(value as f64),
            (Self::Bytea, Cell::Blob(bytes)) => Value::Bytes(bytes.into()),
            (Self::Uuid, Cell::Blob(bytes)) if bytes.len() == 16 => Value::Bytes(bytes.into()),
            (
                Self::Text
                | Self::Varchar
                | Self::Bpchar
                | Self::Enum(_)
                | Self::Json
                | Self::Jsonb
                | Self::JsonPath
                | Self::Hstore
                | Self::Inet
                | Self::Cidr,
                Cell::Text(text),
            ) => Value::Text(text.into()),
            (Self::Numeric, Cell::Text(text)) => Value::Numeric(crate::Numeric::parse(&text)?),
            (_, Cell::Text(text)) if self.holds_records() => record::from_cell(&text)?,
            (_, Cell::Text(text)) => self.parse_text(&text, &Env::default())?,
            (_, cell) => fail!(INTERNAL, "{cell:?} does not hold a value of type {self}"),
        })
    }
}

/// An order on the text cells of one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Collation(Type);

impl Collation {
    pub fn all() -> impl Iterator<Item = Self> {
        Type::all()
            .chain([
                Type::Citext,
                Type::Array(&Type::Citext),
                Type::Array(&Type::Hstore),
                Type::Record,
                Type::Array(&Type::Record),
            ])
            .filter_map(Type::collation)
    }

    pub fn is_of_rows(self) -> bool {
        self.0.holds_records()
    }

    /// A plain identifier. The `sqlite3` shell knows `decimal`, so it can query exported databases.
    pub fn name(self) -> Cow<'static, str> {
        match self.0 {
            Type::Numeric => "decimal".into(),
            Type::Array(element) => format!("{}_array", element.name()).into(),
            other => other.name().into(),
        }
    }

    /// Fails on a cell that holds no value of the type, since any place that it were given would be a guess.
    #[inline]
    pub fn compare(self, left: impl AsRef<[u8]>, right: impl AsRef<[u8]>) -> Result<Ordering> {
        fn unpadded(text: &[u8]) -> &[u8] {
            &text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)]
        }
        let (left, right) = (left.as_ref(), right.as_ref());
        account::spend_on(left.len() + right.len())?;
        match self.0 {
            Type::Numeric if let Some(order) = numeric::compare_spellings(left, right) => Ok(order),
            Type::Bpchar => Ok(unpadded(left).cmp(unpadded(right))),
            _ => self.compare_values(left, right),
        }
    }

    fn compare_values(self, left: &[u8], right: &[u8]) -> Result<Ordering> {
        if left == right && !self.0.holds_records() {
            return Ok(Ordering::Equal);
        }
        let read = |text| self.0.from_cell(Cell::Text(String::from_utf8_lossy(text)));
        self.0.try_compare(&read(left)?, &read(right)?, true)
    }
}
