//! Limits on requests: S3's for each prefix, counted afresh every second, and one for the whole bucket.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

const WRITES_PER_SECOND: u32 = 3500;
const READS_PER_SECOND: u32 = 5500;

pub struct Limits {
    /// The bucket's name, the cluster's prefix, and one more.
    segments: usize,
    started: Instant,
    window: Mutex<Window>,
}

#[derive(Default)]
struct Window {
    second: u64,
    /// By prefix, and whether they are writes.
    admitted: HashMap<(String, bool), u32>,
}

impl Limits {
    pub fn new(prefix_depth: usize) -> Self {
        Self { segments: prefix_depth + 2, started: Instant::now(), window: Mutex::default() }
    }

    /// Counts one request for each of `paths`, and says whether all were within their limits.
    pub fn admit(&self, paths: &[String], writes: bool) -> bool {
        let limit = if writes { WRITES_PER_SECOND } else { READS_PER_SECOND };
        let mut window = self.window.lock();
        let second = self.started.elapsed().as_secs();
        if window.second != second {
            window.second = second;
            window.admitted.clear();
        }
        paths.iter().all(|path| {
            let end = path.match_indices('/').nth(self.segments - 1).map_or(path.len(), |(end, _)| end);
            let count = window.admitted.entry((path[..end].to_owned(), writes)).or_default();
            *count += 1;
            *count <= limit
        })
    }
}

/// A token bucket for all requests together.
#[derive(Default)]
pub struct RequestLimit {
    /// Zero for no limit.
    per_second: AtomicU64,
    /// The requests admitted so far have used the tokens that accrue until this moment.
    spent_until: Mutex<Option<Instant>>,
}

impl RequestLimit {
    /// Tokens are saved up for this long, so that requests need not arrive evenly.
    const BURST: Duration = Duration::from_millis(100);

    pub fn set(&self, per_second: Option<u64>) {
        self.per_second.store(per_second.unwrap_or(0), Relaxed);
    }

    /// A request that is refused uses no token.
    pub fn admit(&self) -> bool {
        let per_second = self.per_second.load(Relaxed);
        if per_second == 0 {
            return true;
        }
        let (mut spent_until, now) = (self.spent_until.lock(), Instant::now());
        let start = spent_until.unwrap_or(now).max(now);
        let is_admitted = start <= now + Self::BURST;
        if is_admitted {
            *spent_until = Some(start + Duration::from_secs_f64(1.0 / per_second as f64));
        }
        is_admitted
    }
}
