//! S3's limits on the requests for each prefix, counted afresh every second.

use std::{collections::HashMap, time::Instant};

use parking_lot::Mutex;

use super::habits::{READS_PER_SECOND, WRITES_PER_SECOND};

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
