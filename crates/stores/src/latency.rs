//! How long an imitation bucket takes to answer.

use std::{fmt, ops::Range, str::FromStr, time::Duration};

/// Uniform between two bounds. Written `20-80ms`, or `5ms`, or `0`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Latency {
    pub least: Duration,
    pub most: Duration,
}

impl Latency {
    pub const NONE: Self = Self::millis(0, 0);
    /// What we expect of S3.
    pub const S3: Self = Self::millis(20, 80);

    pub const fn millis(least: u64, most: u64) -> Self {
        Self { least: Duration::from_millis(least), most: Duration::from_millis(most) }
    }

    /// One request's wait before it takes effect, and after: it may do so at any point.
    pub fn draw(self, random: u64) -> (Duration, Duration) {
        let fraction = |bits: u32| f64::from(bits) / f64::from(u32::MAX);
        let whole = self.least + self.most.saturating_sub(self.least).mul_f64(fraction(random as u32));
        let before = whole.mul_f64(fraction((random >> 32) as u32));
        (before, whole.saturating_sub(before))
    }
}

impl From<Duration> for Latency {
    fn from(fixed: Duration) -> Self {
        Self { least: fixed, most: fixed }
    }
}

impl From<Range<Duration>> for Latency {
    fn from(range: Range<Duration>) -> Self {
        Self { least: range.start, most: range.end }
    }
}

impl FromStr for Latency {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bounds = text.trim_end_matches("ms");
        let (least, most) = bounds.split_once('-').unwrap_or((bounds, bounds));
        match (least.trim_end_matches("ms").parse(), most.parse()) {
            (Ok(least), Ok(most)) if least <= most => Ok(Self::millis(least, most)),
            _ => Err("expected milliseconds, such as 20-80ms or 5ms"),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{}ms", self.least.as_millis(), self.most.as_millis())
    }
}
