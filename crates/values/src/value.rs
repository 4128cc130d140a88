//! A value in memory. Its type is handed in beside it.

use std::cmp::Ordering;

use account::Metered;
use serde::{Deserialize, Serialize};

use crate::{
    Interval, Numeric, Record, Result, Type, error::check_size, functions::text::lower, json::Json,
    network::Network, range::Range,
};

/// `==` asks whether two values are written the same. SQL's equality is [`Type::compare`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// An integer or oid. Also a date in days, or a timestamp in microseconds, from 2000-01-01, and a
    /// time in microseconds from midnight.
    Int(i64),
    /// A `real` is held widened.
    Float(f64),
    Numeric(Numeric),
    Interval(Interval),
    /// Any string type, an unknown literal, json, or jsonb in its canonical form.
    Text(String),
    /// A bytea or uuid.
    Bytes(Vec<u8>),
    Array(Vec<Value>),
    Range(Box<Range>),
    Record(Box<Record>),
}

/// Statements are typed before they run, so a value of the wrong kind is a broken invariant.
macro_rules! accessors {
    ($($name:ident: $pattern:pat => $result:expr, $type:ty;)+) => {$(
        #[track_caller]
        pub fn $name(&self) -> $type {
            match self {
                $pattern => $result,
                other => panic!("{other:?} is not {}", stringify!($name)),
            }
        }
    )+};
}

impl Value {
    accessors! {
        bool: Self::Bool(value) => *value, bool;
        int: Self::Int(value) => *value, i64;
        float: Self::Float(value) => *value, f64;
        numeric: Self::Numeric(value) => value, &Numeric;
        interval: Self::Interval(value) => *value, Interval;
        text: Self::Text(value) => value, &str;
        bytes: Self::Bytes(value) => value, &[u8];
        array: Self::Array(value) => value, &[Value];
        range: Self::Range(value) => value, &Range;
        record: Self::Record(value) => value, &Record;
    }

    /// Roughly the bytes that it takes in memory.
    #[inline]
    pub fn size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Null | Self::Bool(_) | Self::Int(_) | Self::Float(_) => 0,
                Self::Text(text) => text.len(),
                other => other.size_of_parts(),
            }
    }

    fn size_of_parts(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Record(record) => record.size(),
            Self::Numeric(Numeric::Finite(decimal)) => decimal.size(),
            Self::Array(items) => items.iter().map(Self::size).sum(),
            Self::Range(range) => range.bounds().iter().map(|bound| bound.value.size()).sum(),
            _ => 0,
        }
    }

    /// A clone, if the account has room for one.
    #[inline]
    pub fn copy(&self) -> Result<Self> {
        if let Self::Int(number) = self {
            return Ok(Self::Int(*number));
        }
        account::afford(self.size())?;
        Ok(self.clone())
    }

    /// An array, unless its items come to too much: ten bytes of input can be a number of 131,072 digits.
    pub(crate) fn gather(items: impl IntoIterator<Item = Result<Self>>) -> Result<Self> {
        let mut bytes = 0;
        let count = |item: Result<Self>| {
            bytes += item.as_ref().map_or(0, Self::size);
            check_size(bytes).and(item)
        };
        items.into_iter().map(count).collect::<Result<_>>().map(Self::Array)
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }
}

macro_rules! conversions {
    ($($type:ty => $variant:ident,)+) => {$(
        impl From<$type> for Value {
            fn from(value: $type) -> Self {
                Self::$variant(value.into())
            }
        }
    )+};
}

conversions! {
    bool => Bool,
    i32 => Int,
    i64 => Int,
    f64 => Float,
    Numeric => Numeric,
    Interval => Interval,
    String => Text,
    &str => Text,
    Vec<u8> => Bytes,
    Vec<Value> => Array,
    Range => Range,
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl Type {
    /// Whether values can be compared, sorted, grouped and indexed.
    pub fn is_ordered(self) -> bool {
        !matches!(
            self.element().unwrap_or(self),
            Self::Json | Self::JsonPath | Self::Void | Self::Composite(_)
        )
    }

    /// [`Type::compare`], which fails for two rows that have no order.
    pub(crate) fn try_compare(self, left: &Value, right: &Value, needs_order: bool) -> Result<Ordering> {
        match (left, right) {
            (Value::Record(left), Value::Record(right)) => left.compare(right, needs_order),
            (Value::Array(left), Value::Array(right)) if self.holds_records() => {
                let mut orders = left
                    .iter()
                    .zip(right)
                    .metered()
                    .map(|(a, b)| Self::Record.try_compare(a, b, needs_order));
                orders.find(|order| *order != Ok(Ordering::Equal)).unwrap_or(Ok(left.len().cmp(&right.len())))
            }
            _ => Ok(self.compare(left, right)),
        }
    }

    /// The order of `ORDER BY`: NULL comes last, after NaN.
    pub fn compare(self, left: &Value, right: &Value) -> Ordering {
        match (left, right) {
            (Value::Null, _) | (_, Value::Null) => left.is_null().cmp(&right.is_null()),
            (Value::Bool(left), _) => left.cmp(&right.bool()),
            (Value::Int(left), _) => left.cmp(&right.int()),
            (Value::Float(left), _) => {
                left.partial_cmp(&right.float()).unwrap_or(left.is_nan().cmp(&right.float().is_nan()))
            }
            (Value::Numeric(left), _) => left.compare(right.numeric()),
            (Value::Interval(left), _) => left.span().cmp(&right.interval().span()),
            (whole @ Value::Text(left), _) => match self {
                Self::Jsonb => {
                    let [left, right] =
                        [left, right.text()].map(|text| Json::parse(text).unwrap_or(Json::Null));
                    left.compare(&right)
                }
                Self::Inet | Self::Cidr => Network::held(whole).compare(Network::held(right)),
                Self::Citext => left.chars().metered().map(lower).cmp(right.text().chars().map(lower)),
                Self::Bpchar => left.trim_end_matches(' ').cmp(right.text().trim_end_matches(' ')),
                _ => left.as_str().cmp(right.text()),
            },
            (Value::Bytes(left), _) => left.as_slice().cmp(right.bytes()),
            (Value::Record(left), _) => left.compare(right.record(), false).unwrap_or(Ordering::Less),
            (Value::Range(left), _) => left.compare(right.range()),
            (Value::Array(left), _) => {
                let element = self.element().expect("an array has an array type");
                let mut orders = left.iter().zip(right.array()).metered().map(|(a, b)| element.compare(a, b));
                orders.find(|order| order.is_ne()).unwrap_or(left.len().cmp(&right.array().len()))
            }
        }
    }
}
