//! All that an answer may depend on besides its arguments.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use crate::{DateOrder, Zone};

/// Made afresh for each run of a statement, so that a replay draws the same random numbers.
/// The default, which is enough for output and constants, is UTC at the start of 1970.
#[derive(Debug, Default)]
pub struct Env {
    /// `now()`, in microseconds since 1970. No clock runs, since a replay must read the same.
    pub transaction_time: i64,
    /// Microseconds from then until `statement_timestamp()`.
    pub elapsed: i64,
    pub zone: Zone,
    /// `IntervalStyle` is `iso_8601`.
    pub iso_intervals: bool,
    pub date_order: DateOrder,
    /// Values that are stored are not held to their domains' constraints.
    pub skips_checks: bool,
    /// What `clock_timestamp()` last said, in microseconds after `now()`.
    pub clock: AtomicI64,
    seed: u128,
    /// The key under which random bits are drawn. Whoever lacks it cannot tell them from chance.
    pub secret: [u8; 32],
    draws: AtomicU64,
}

impl Env {
    /// All 128 bits of the seed should be random: two statements with the same seed get the same
    /// uuids, and with 64 bits that happens within a day at 100,000 statements a second.
    pub fn new(transaction_time: i64, zone: Zone, seed: u128) -> Self {
        Self { transaction_time, zone, seed, ..Self::default() }
    }

    pub fn in_order(date_order: DateOrder) -> Self {
        Self { date_order, ..Self::default() }
    }

    /// Microseconds from `now()` until `clock_timestamp()`, which starts at the statement's time and gains one at each call.
    pub fn tick(&self) -> i64 {
        self.clock.fetch_max(self.elapsed, Ordering::Relaxed);
        self.clock.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// The next 128 random bits.
    pub fn draw(&self) -> u128 {
        let mut bits = [0; 16];
        self.fill(&mut bits);
        u128::from_le_bytes(bits)
    }

    /// One draw of any length.
    pub fn fill(&self, bytes: &mut [u8]) {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher.update(&self.seed.to_le_bytes());
        hasher.update(&self.draws.fetch_add(1, Ordering::Relaxed).to_le_bytes());
        hasher.finalize_xof().fill(bytes);
    }
}
