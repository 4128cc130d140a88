//! Positions in the change feed, in the form of PostgreSQL's log sequence numbers.
//!
//! ```text
//! position = microseconds since 2000: 51 bits, rank among the transactions of that stamp: 6 bits, step: 6 bits
//! ```
//!
//! They follow from stamps alone, so every node gives a transaction the same. They last until 2071.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};
use values::{SqlError, Type, Value};

const MICROSECONDS_FROM_1970_TO_2000: u64 = 946_684_800_000_000;
const STEPS: u64 = 64;
const PER_STAMP: u64 = STEPS * Lsn::RANKS as u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    pub const RANKS: usize = 64;

    /// After all transactions of this stamp, and before all later ones.
    pub fn after(stamp: u64) -> Self {
        Self::of_commit(stamp, Self::RANKS - 1).next()
    }

    /// The transaction ends at the [next](Self::next) position, and its rows take those just before.
    pub fn of_commit(stamp: u64, rank: usize) -> Self {
        let first =
            stamp.saturating_sub(MICROSECONDS_FROM_1970_TO_2000).min(u64::MAX / PER_STAMP) * PER_STAMP;
        Self(first + rank as u64 * STEPS + STEPS - 2)
    }

    /// What so many positions take, beyond the microsecond that is between any two stamps.
    pub(super) fn time_for(positions: usize) -> Duration {
        Duration::from_micros((positions as u64 + STEPS) / PER_STAMP)
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The last stamp whose transactions are all before it.
    pub fn passed_stamp(self) -> u64 {
        self.next().0 / PER_STAMP + MICROSECONDS_FROM_1970_TO_2000 - 1
    }

    /// In microseconds since 2000, as the protocol counts them.
    pub fn time(self) -> u64 {
        self.0 / PER_STAMP
    }

    /// Stands for the transaction that commits here. As in PostgreSQL these wrap round, and the first three are never given.
    pub fn transaction_id(self) -> u32 {
        (self.0 / STEPS % u64::from(u32::MAX - 2)) as u32 + 3
    }
}

impl From<Lsn> for Value {
    fn from(position: Lsn) -> Self {
        Self::Int(position.0 as i64)
    }
}

impl From<&Value> for Lsn {
    fn from(value: &Value) -> Self {
        Self(value.int() as u64)
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&Type::Lsn.to_text(&(*self).into(), &Default::default()))
    }
}

impl FromStr for Lsn {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self, SqlError> {
        Ok(Self::from(&Type::Lsn.parse_text(text, &Default::default())?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_has_passed_only_once_its_last_transaction_has() {
        let stamp = 1_800_000_000_000_000;
        for rank in 0..Lsn::RANKS {
            let commit = Lsn::of_commit(stamp, rank);
            assert!(Lsn::after(stamp - 1) < commit && commit < Lsn::after(stamp));
            assert_eq!(commit.passed_stamp(), stamp - 1);
            assert_eq!(commit.to_string().parse(), Ok(commit));
        }
        assert_eq!(Lsn::after(stamp).passed_stamp(), stamp);
    }
}
