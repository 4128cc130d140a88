//! What clients learned about the past: the moments that `now()` gave, what they read as of a
//! moment, and what they found in copies of a database.

use std::{
    fmt,
    ops::Range,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use humantime_serde::re::humantime;
use serde::{Deserialize, Serialize};

use super::Transaction;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Past {
    pub nows: Vec<Now>,
    pub readings: Vec<Reading>,
    /// Reads and restores that were rightly refused, as too old or in the future.
    pub out_of_range: usize,
}

/// A time by the cluster's clocks, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

/// One answer to `SELECT now()`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Now {
    pub moment: Moment,
    pub node: usize,
    pub asked: Range<Duration>,
}

/// A transaction that read the past or fleet tables, or the rows that were found in a copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// `None` for fleet tables, and for a copy of the present.
    pub as_of: Option<Moment>,
    /// For a copy, it has the times of CREATE DATABASE, and names the rows of the template.
    pub transaction: Transaction,
    pub copy: Option<Contents>,
}

/// Everything in a copy, in short.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub name: String,
    /// The first in a chain of copies of copies, which must all hold the same.
    pub original: String,
    pub digest: u64,
}

impl Moment {
    /// As the server prints a `timestamptz` in UTC.
    pub fn parse(text: &str) -> Option<Self> {
        let time = humantime::parse_rfc3339_weak(text.strip_suffix("+00")?).ok()?;
        Some(Self(time.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64))
    }

    pub fn plus(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as u64)
    }

    /// The statement that makes a session read as of this moment.
    pub fn setting(self) -> String {
        format!("SET bucketbound.as_of = '{self}'")
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let time: SystemTime = UNIX_EPOCH + Duration::from_micros(self.0);
        humantime::format_rfc3339_micros(time).fmt(f)
    }
}
