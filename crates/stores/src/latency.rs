//! How long an imitation bucket takes to answer.

use std::{fmt, ops::Range, str::FromStr, time::Duration};

/// Written `20-80ms`, `5ms` or `0`, or as the name of a [`Curve`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(untagged)]
pub enum Latency {
    /// Uniform between two bounds, for every verb.
    Even {
        least: Duration,
        most: Duration,
    },
    Like(Curve),
}

/// Latencies like those that have been published for real buckets. `journal/real-buckets.md` says which are assumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Curve {
    S3Fast,
    S3,
    S3Slow,
    LongTail,
}

/// The requests whose latencies differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Get,
    List,
    Put,
    Delete,
}

impl Curve {
    const NAMES: [(Self, &str); 4] = [
        (Self::S3Fast, "s3-fast"),
        (Self::S3, "s3"),
        (Self::S3Slow, "s3-slow"),
        (Self::LongTail, "long-tail"),
    ];

    /// The median, the 99th and the 99.9th percentile, in milliseconds.
    fn percentiles(self, method: Method) -> [f64; 3] {
        let (put, get) = match self {
            Self::S3Fast => ([30.0, 88.0, 200.0], [15.0, 73.0, 200.0]),
            Self::S3 => ([70.0, 137.0, 200.0], [27.0, 113.0, 200.0]),
            Self::S3Slow => ([100.0, 195.0, 274.0], [50.0, 160.0, 274.0]),
            Self::LongTail => ([35.0, 301.0, 569.0], [18.0, 247.0, 569.0]),
        };
        match method {
            Method::Get => get,
            Method::List => get.map(|millis| millis + get[0] / 2.0),
            Method::Put | Method::Delete => put,
        }
    }

    /// Log-normal up to the 99th percentile, but never under half of the median.
    fn quantile(self, method: Method, share: f64) -> Duration {
        let [median, p99, p999] = self.percentiles(method);
        let normal = |deviations: f64| (median * (p99 / median).powf(deviations / 2.326)).max(median / 2.0);
        let knots = [
            (0.0, median / 2.0),
            (0.1, normal(-1.282)),
            (0.25, normal(-0.674)),
            (0.5, median),
            (0.75, normal(0.674)),
            (0.9, normal(1.282)),
            (0.97, normal(1.881)),
            (0.99, p99),
            (0.999, p999),
            (1.0, 1.5 * p999),
        ];
        let above = knots.partition_point(|&(at, _)| at < share).clamp(1, knots.len() - 1);
        let ((from, low), (to, high)) = (knots[above - 1], knots[above]);
        Duration::from_secs_f64((low + (high - low) * (share - from) / (to - from)) / 1e3)
    }
}

impl Latency {
    pub const NONE: Self = Self::millis(0, 0);
    /// What we expect of S3.
    pub const S3: Self = Self::millis(20, 80);

    pub const fn millis(least: u64, most: u64) -> Self {
        Self::Even { least: Duration::from_millis(least), most: Duration::from_millis(most) }
    }

    /// The time within which this `share` of such requests is answered.
    pub fn quantile(self, method: Method, share: f64) -> Duration {
        match self {
            Self::Even { least, most } => least + most.saturating_sub(least).mul_f64(share),
            Self::Like(curve) => curve.quantile(method, share),
        }
    }

    /// One request's wait before it takes effect, and after: it may do so at any point.
    pub fn draw(self, method: Method, random: u64) -> (Duration, Duration) {
        let fraction = |bits: u32| f64::from(bits) / f64::from(u32::MAX);
        let whole = self.quantile(method, fraction(random as u32));
        let before = whole.mul_f64(fraction((random >> 32) as u32));
        (before, whole.saturating_sub(before))
    }
}

impl From<Duration> for Latency {
    fn from(fixed: Duration) -> Self {
        Self::from(fixed..fixed)
    }
}

impl From<Range<Duration>> for Latency {
    fn from(range: Range<Duration>) -> Self {
        Self::Even { least: range.start, most: range.end }
    }
}

impl FromStr for Latency {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some((curve, _)) = Curve::NAMES.into_iter().find(|(_, name)| *name == text) {
            return Ok(Self::Like(curve));
        }
        let bounds = text.trim_end_matches("ms");
        let (least, most) = bounds.split_once('-').unwrap_or((bounds, bounds));
        match (least.trim_end_matches("ms").parse(), most.parse()) {
            (Ok(least), Ok(most)) if least <= most => Ok(Self::millis(least, most)),
            _ => Err("expected milliseconds, such as 20-80ms or 5ms, or s3-fast, s3, s3-slow or long-tail"),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Even { least, most } => write!(out, "{}-{}ms", least.as_millis(), most.as_millis()),
            Self::Like(curve) => out.write_str(Curve::NAMES[curve as usize].1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_curve_has_its_name_and_rises_through_its_percentiles() {
        for (curve, name) in Curve::NAMES {
            let latency: Latency = name.parse().unwrap();
            assert_eq!(latency.to_string(), name);
            for method in [Method::Get, Method::List, Method::Put] {
                let millis = |share| latency.quantile(method, share).as_secs_f64() * 1e3;
                assert!((0..=1000).map(|step| millis(f64::from(step) / 1e3)).is_sorted());
                let mut pairs = [0.5, 0.99, 0.999].into_iter().zip(curve.percentiles(method));
                assert!(pairs.all(|(share, expected)| (millis(share) - expected).abs() < 0.01));
            }
        }
    }
}
