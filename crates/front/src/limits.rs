//! The settings that keep one merchant from hurting the others, and their units.
//!
//! Which value holds for a statement is decided in [`Access::limit`](crate::roles::Access::limit).

use std::ops::{Index, IndexMut};

use sql::scan::RoleChange;
use values::{Result, SqlError, SqlState};

/// Larger than any other amount, so that the stricter of two is always the smaller.
pub const UNLIMITED: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// In milliseconds, as are the next two.
    StatementTimeout,
    IdleInTransaction,
    /// A request that takes longer is logged.
    SlowStatement,
    /// In bytes, as are the next two.
    TempFiles,
    StatementMemory,
    MaxSize,
    /// In bytes a second.
    WriteRate,
    Connections,
}

const NAMES: [(Limit, &str); 8] = [
    (Limit::StatementTimeout, "statement_timeout"),
    (Limit::IdleInTransaction, "idle_in_transaction_session_timeout"),
    (Limit::SlowStatement, "log_min_duration_statement"),
    (Limit::TempFiles, "temp_file_limit"),
    (Limit::StatementMemory, "bucketbound.statement_memory"),
    (Limit::MaxSize, "bucketbound.max_size"),
    (Limit::WriteRate, "bucketbound.write_rate"),
    (Limit::Connections, RoleChange::CONNECTION_LIMIT),
];

type Units = [(&'static str, u64); 5];
const TIME: Units = [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];
const SIZE: Units = [("TB", 1 << 40), ("GB", 1 << 30), ("MB", 1 << 20), ("kB", 1 << 10), ("B", 1)];

impl Limit {
    pub fn named(name: &str) -> Option<Self> {
        NAMES.iter().find(|(_, own)| *own == name).map(|(limit, _)| *limit)
    }

    /// The names of those that SET takes.
    pub fn settings<'a>() -> impl Iterator<Item = &'a str> {
        NAMES.iter().filter(|(limit, _)| *limit != Self::Connections).map(|(_, name)| *name)
    }

    pub fn name(self) -> &'static str {
        NAMES[self as usize].1
    }

    pub fn is_timeout(self) -> bool {
        matches!(self, Self::StatementTimeout | Self::IdleInTransaction)
    }

    /// Reads a value as SET takes it. PostgreSQL's own settings keep their rules for a bare number.
    pub fn parse(self, text: &str) -> Result<u64> {
        let size = || text.trim_end_matches("/s").replace("iB", "B");
        let amount = match self {
            Self::StatementTimeout | Self::IdleInTransaction => match amount(text, &TIME, 1) {
                Some(0) => Some(UNLIMITED),
                amount => amount.filter(|&milliseconds| milliseconds <= i32::MAX as u64),
            },
            Self::Connections => text.parse::<i32>().ok().and_then(|count| count.try_into().ok()),
            _ if text.trim() == "-1" => Some(UNLIMITED),
            Self::SlowStatement => amount(text, &TIME, 1),
            Self::TempFiles => amount(&size(), &SIZE, 1 << 10),
            _ => amount(&size(), &SIZE, 1).map(|bytes| if bytes == 0 { UNLIMITED } else { bytes }),
        };
        amount.ok_or_else(|| {
            let message = format!("invalid value for parameter \"{}\": \"{text:.100}\"", self.name());
            SqlError::new(SqlState::INVALID_PARAMETER, message)
        })
    }

    /// In the largest unit that divides it, as SHOW gives it.
    pub fn show(self, amount: u64) -> String {
        let units = if self.is_timeout() || self == Self::SlowStatement { &TIME } else { &SIZE };
        match units.iter().find(|(_, size)| amount.is_multiple_of(*size)) {
            _ if amount == UNLIMITED => if self.is_timeout() { "0" } else { "-1" }.into(),
            Some((unit, size)) if amount > 0 && self != Self::Connections => {
                format!("{}{unit}", amount / size)
            }
            _ => amount.to_string(),
        }
    }
}

fn amount(text: &str, units: &Units, bare: u64) -> Option<u64> {
    let text = text.trim();
    let number = text.trim_end_matches(|character: char| character.is_ascii_alphabetic());
    let size = match &text[number.len()..] {
        "" => bare,
        "KB" if units == &SIZE => 1 << 10,
        unit => units.iter().find(|(name, _)| *name == unit)?.1,
    };
    let amount = (number.trim().parse::<f64>().ok()? * size as f64).round();
    (0.0..i64::MAX as f64).contains(&amount).then_some(amount as u64)
}

/// An amount for each limit that has been set.
#[derive(Clone, Copy, Default)]
pub struct Amounts([Option<u64>; NAMES.len()]);

impl Index<Limit> for Amounts {
    type Output = Option<u64>;

    fn index(&self, limit: Limit) -> &Option<u64> {
        &self.0[limit as usize]
    }
}

impl IndexMut<Limit> for Amounts {
    fn index_mut(&mut self, limit: Limit) -> &mut Option<u64> {
        &mut self.0[limit as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::{Limit::*, *};

    #[test]
    fn values_are_read_and_shown_in_their_units() {
        let cases = [
            (StatementTimeout, "90000", Some("90s")),
            (StatementTimeout, "1.5 min", Some("90s")),
            (StatementTimeout, "0", Some("0")),
            (StatementTimeout, "-1", None),
            (StatementTimeout, "25d", None),
            (SlowStatement, "250", Some("250ms")),
            (SlowStatement, "0", Some("0")),
            (SlowStatement, "-1", Some("-1")),
            (TempFiles, "2048", Some("2MB")),
            (TempFiles, "0", Some("0")),
            (TempFiles, "-1", Some("-1")),
            (MaxSize, "10GiB", Some("10GB")),
            (MaxSize, "0", Some("-1")),
            (MaxSize, "1e30", None),
            (MaxSize, "nan", None),
            (WriteRate, "1MB/s", Some("1MB")),
            (WriteRate, "1000", Some("1000B")),
            (Connections, "1024", Some("1024")),
            (Connections, "-2", None),
        ];
        for (limit, text, shown) in cases {
            let amount = limit.parse(text).ok();
            assert_eq!(amount.map(|amount| limit.show(amount)).as_deref(), shown, "{text}");
            assert_eq!(shown.and_then(|shown| limit.parse(shown).ok()), amount, "{text}");
            assert_eq!(Limit::named(limit.name()), Some(limit));
        }
    }
}
