//! What real buckets do and an ideal one would not, for the local bucket and the simulator's alike.
//!
//! Each habit is switched on by a field of [`Capacity`]. Times are counted from any fixed moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    time::Duration,
};

use stores::Method;

use super::Capacity;

/// What one partition of S3 serves in a second.
pub const WRITES_PER_SECOND: u32 = 3500;
pub const READS_PER_SECOND: u32 = 5500;
/// A rate's tokens are saved up for this long, so that requests need not arrive evenly.
const BURST: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TooMany {
    /// 503.
    Requests,
    /// 429.
    WritesToOneKey,
}

#[derive(Default)]
pub struct Habits {
    capacity: Capacity,
    markers: BTreeSet<String>,
    /// When each key was last written, if that was lately.
    written_at: BTreeMap<String, Duration>,
    forgot_at: Duration,
    all: Tokens,
    reads: Tokens,
    writes: Tokens,
}

/// The requests admitted so far have used the tokens that accrue until this moment.
#[derive(Default)]
struct Tokens(Duration);

impl Tokens {
    /// A request that is refused uses no token. A rate of zero is no limit.
    fn take(&mut self, count: usize, per_second: f64, now: Duration) -> bool {
        let is_admitted = self.0 <= now + BURST;
        if is_admitted && per_second > 0.0 {
            self.0 = self.0.max(now) + SECOND.div_f64(per_second) * count as u32;
        }
        is_admitted
    }
}

impl Habits {
    pub(super) fn capacity(&self) -> Capacity {
        self.capacity
    }

    pub fn resize(&mut self, capacity: Capacity) {
        *self = Self { capacity, markers: std::mem::take(&mut self.markers), ..Self::default() };
    }

    /// Whether a request is served. If so, we take note of what it does to its keys.
    pub fn admit(&mut self, method: Method, keys: &[String], now: Duration) -> Result<(), TooMany> {
        let (partition, whole) = match method {
            Method::Get | Method::List => (&mut self.reads, READS_PER_SECOND),
            Method::Put | Method::Delete => (&mut self.writes, WRITES_PER_SECOND),
        };
        let rate = |limit: Option<u64>| limit.unwrap_or(0) as f64;
        let Capacity { request_limit, one_partition, writes_per_key, versioning, .. } = self.capacity;
        if !self.all.take(1, rate(request_limit), now)
            || !partition.take(keys.len(), f64::from(whole) * rate(one_partition) / 100.0, now)
        {
            return Err(TooMany::Requests);
        }
        if let (Method::Put, [key]) = (method, keys) {
            if rate(writes_per_key) > 0.0 {
                self.admit_write(key, SECOND.div_f64(rate(writes_per_key)), now)?;
            }
            self.markers.remove(key);
        } else if method == Method::Delete && rate(versioning) > 0.0 {
            self.markers.extend(keys.iter().cloned());
        }
        Ok(())
    }

    fn admit_write(&mut self, key: &str, gap: Duration, now: Duration) -> Result<(), TooMany> {
        if now > self.forgot_at + SECOND {
            self.written_at.retain(|_, at| *at + gap > now);
            self.forgot_at = now;
        }
        if self.written_at.get(key).is_some_and(|&at| at + gap > now) {
            return Err(TooMany::WritesToOneKey);
        }
        self.written_at.insert(key.to_owned(), now);
        Ok(())
    }

    /// What a listing spends on the markers of deleted keys. It stops at its `last` key if its page is full.
    pub fn time_among_markers(&self, prefix: &str, after: &str, last: Option<&str>) -> Duration {
        let above = self.markers.range::<str, _>((Bound::Excluded(after.max(prefix)), Bound::Unbounded));
        let passed =
            above.take_while(|key| key.starts_with(prefix) && last.is_none_or(|last| ***key < *last));
        Duration::from_micros(self.capacity.versioning.unwrap_or(0).saturating_mul(passed.count() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn habits(capacity: Capacity) -> Habits {
        Habits { capacity, ..Habits::default() }
    }

    #[test]
    fn a_listing_pays_for_the_markers_that_it_passes() {
        let mut habits = habits(Capacity { versioning: Some(1), ..Capacity::default() });
        habits.admit(Method::Delete, &["a/1", "a/2", "a/3", "a/5", "b/1"].map(String::from), SECOND).unwrap();
        habits.admit(Method::Put, &["a/3".into()], SECOND).unwrap();
        let micros = |after, last| habits.time_among_markers("a/", after, last).as_micros();
        assert_eq!([micros("", None), micros("a/1", None), micros("a/1", Some("a/3"))], [3, 2, 1]);
    }

    #[test]
    fn a_key_takes_one_write_a_second() {
        let mut habits = habits(Capacity { writes_per_key: Some(1), ..Capacity::default() });
        let writes = [("a", 5), ("b", 6), ("a", 14), ("a", 15)];
        let served =
            writes.map(|(key, tenths)| habits.admit(Method::Put, &[key.into()], SECOND / 10 * tenths));
        assert_eq!(served, [Ok(()), Ok(()), Err(TooMany::WritesToOneKey), Ok(())]);
    }

    #[test]
    fn each_deleted_key_counts_against_the_writes_of_a_partition() {
        let mut habits = habits(Capacity { one_partition: Some(100), ..Capacity::default() });
        habits.admit(Method::Delete, &vec!["a".into(); 700], SECOND).unwrap();
        let mut admit = |method, at| habits.admit(method, &["b".into()], at).is_ok();
        assert!(admit(Method::Get, SECOND) && !admit(Method::Put, SECOND));
        assert!(admit(Method::Put, SECOND + 2 * BURST));
    }
}
