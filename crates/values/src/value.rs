//! A value in memory and between nodes. Its type travels beside it.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::Type;

/// `==` asks whether two values are written the same. SQL's equality is [`Type::compare`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// An integer or oid. Also a date in days, or a timestamp in microseconds, from 2000-01-01, and a
    /// time in microseconds from midnight.
    Int(i64),
    /// A `real` is held widened.
    Float(f64),
    /// Any string type, an unknown literal, json, or jsonb in its canonical form.
    Text(String),
    /// A bytea or uuid.
    Bytes(Vec<u8>),
    Array(Vec<Value>),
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
        text: Self::Text(value) => value, &str;
        bytes: Self::Bytes(value) => value, &[u8];
        array: Self::Array(value) => value, &[Value];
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
    String => Text,
    &str => Text,
    Vec<u8> => Bytes,
    Vec<Value> => Array,
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl Type {
    /// Whether values can be compared, sorted, grouped and indexed.
    pub fn is_ordered(self) -> bool {
        !matches!(self.element().unwrap_or(self), Self::Json | Self::Void)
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
            (Value::Text(left), _) => match self {
                Self::Bpchar => left.trim_end_matches(' ').cmp(right.text().trim_end_matches(' ')),
                _ => left.as_str().cmp(right.text()),
            },
            (Value::Bytes(left), _) => left.as_slice().cmp(right.bytes()),
            (Value::Array(left), _) => {
                let element = self.element().expect("an array has an array type");
                let mut orders = left.iter().zip(right.array()).map(|(a, b)| element.compare(a, b));
                orders.find(|order| order.is_ne()).unwrap_or(left.len().cmp(&right.array().len()))
            }
        }
    }
}
