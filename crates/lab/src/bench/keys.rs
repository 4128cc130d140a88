//! How the numbers of customers and invoices are written as their primary keys.

use clap::ValueEnum;

use crate::client::{Row, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Keys {
    /// Rising numbers
    Integer,
    /// In no order, as random ones are
    Uuid,
}

/// It begins with a hash of the number, and ends with the number itself.
pub fn uuid(number: i64) -> String {
    let hex = format!("{:016x}{number:016x}", xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()));
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}

/// Undoes [`uuid`].
pub fn number_in(text: &str) -> Option<i64> {
    let number = i64::from_str_radix(&text.get(19..)?.replace('-', ""), 16).ok()?;
    (uuid(number) == text).then_some(number)
}

impl Keys {
    pub fn sql_type(self) -> &'static str {
        match self {
            Self::Integer => "BIGINT",
            Self::Uuid => "UUID",
        }
    }

    pub fn value(self, number: i64) -> Value {
        match self {
            Self::Integer => number.into(),
            Self::Uuid => uuid(number).into(),
        }
    }

    pub fn literal(self, number: i64) -> String {
        match self {
            Self::Integer => number.to_string(),
            Self::Uuid => format!("'{}'", uuid(number)),
        }
    }

    pub fn read(self, row: &Row, column: usize) -> Option<i64> {
        match self {
            Self::Integer => row.integer(column),
            Self::Uuid => number_in(row.text(column)?),
        }
    }

    /// What sorts the column `id` by its numbers.
    pub fn order(self) -> &'static str {
        match self {
            Self::Integer => "id",
            Self::Uuid => "right(id::text, 17)",
        }
    }

    /// The end of a condition that a key is one of these.
    pub fn among(self, numbers: std::ops::Range<i64>) -> String {
        match self {
            Self::Integer => format!("BETWEEN {} AND {}", numbers.start, numbers.end - 1),
            Self::Uuid => format!("IN ({})", Vec::from_iter(numbers.map(|it| self.literal(it))).join(",")),
        }
    }
}
