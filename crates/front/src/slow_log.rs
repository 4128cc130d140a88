//! The line that a request gets in the log when it has taken longer than `log_min_duration_statement`.

use std::time::Duration;

use host::Instant;
use parking_lot::Mutex;
use sql::Activity;

use crate::registry::HIDDEN;

/// In an outage every request is slow, and these must not crowd out the lines that say why.
const LINES_A_SECOND: u64 = 20;

#[derive(Default)]
pub struct SlowLog(Mutex<Count>);

#[derive(Default)]
struct Count {
    second: u64,
    lines: u64,
    left_out: u64,
}

impl SlowLog {
    /// How many lines have been left out before this one. `None` if it must be too.
    fn admit(&self, now: Instant) -> Option<u64> {
        let count = &mut *self.0.lock();
        if std::mem::replace(&mut count.second, now.0.as_secs()) != count.second {
            count.lines = 0;
        }
        count.lines += 1;
        count.left_out += u64::from(count.lines > LINES_A_SECOND);
        (count.lines <= LINES_A_SECOND).then(|| std::mem::take(&mut count.left_out))
    }

    pub fn write(&self, now: Instant, activity: &Activity, database: &str, took: Duration) {
        let Some(left_out) = self.admit(now) else { return };
        let Activity { process, role, application, query, .. } = activity;
        let statement = if query == HIDDEN { query.clone() } else { sql::scan::without_values(query) };
        let (ms, left_out) = (took.as_millis() as u64, Some(left_out).filter(|count| *count > 0));
        tracing::warn!(
            ms,
            database,
            role = &**role,
            pid = process,
            application,
            statement,
            left_out,
            "slow statement"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_are_left_out_are_counted_in_the_next() {
        let (log, at) = (SlowLog::default(), |seconds| Instant(Duration::from_secs(seconds)));
        assert_eq!((0..100).filter_map(|_| log.admit(at(7))).count() as u64, LINES_A_SECOND);
        assert_eq!([log.admit(at(8)), log.admit(at(8))], [Some(100 - LINES_A_SECOND), Some(0)]);
    }
}
