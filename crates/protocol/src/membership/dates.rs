//! Where our clock gets the bucket's time from, while the listing of heartbeats brings none.
//!
//! We go on committing while the bucket refuses heartbeats, or every listing. But each commit needs an answer to a write,
//! and answers have dates. So the time goes on for as long as commits do.

use std::{sync::Arc, time::Duration};

use bucket::Bucket;
use host::Host;

use crate::{
    clock::{Clock, MOST_SKEW, STALE_AFTER},
    keys,
    names::Timestamp,
    wal::Log,
};

/// Heartbeats and their listing bring a new date sooner than this.
const USUAL_AGE: Duration = Duration::from_millis(6100);
const LOOK_EVERY: Duration = Duration::from_millis(700);

pub(super) async fn keep_time(host: Host, bucket: Bucket, log: Arc<Log>) {
    let clock = log.clock();
    // An idle node's first commit is stamped before any write is answered.
    let ask = async {
        loop {
            let due = USUAL_AGE + LOOK_EVERY;
            host.sleep(due.saturating_sub(clock.age_of_bucket_time()).max(LOOK_EVERY)).await;
            let sent_at = host.now();
            if clock.age_of_bucket_time() >= due
                && let Some(date) = bucket.date_beside(&keys::log(log.writer())).await
            {
                clock.see_bucket_time(Timestamp::from_micros(date), sent_at);
            }
        }
    };
    tokio::join!(biased; follow_answers(&host, &bucket, clock), ask);
}

async fn follow_answers(host: &Host, bucket: &Bucket, clock: &Clock) {
    // A proxy may date answers by its own clock, which is this many microseconds ahead of the bucket's.
    let (mut lead, mut followed) = (0, None);
    loop {
        host.sleep(LOOK_EVERY).await;
        let Some((date, sent_at)) = bucket.take_date() else { continue };
        let (known, age) = (clock.bucket_time(), clock.age_of_bucket_time());
        // On a slow bucket, a heartbeat's date is old before it is listed.
        let is_running_out = clock.age_of_date() >= STALE_AFTER * 2 / 3;
        if age >= USUAL_AGE || is_running_out || followed == Some(known) {
            clock.see_bucket_time(Timestamp::from_micros(date - lead), sent_at);
            followed = Some(clock.bucket_time());
        } else {
            let is_another_clock = date.abs_diff(known.micros()) > MOST_SKEW.as_micros() as u64;
            lead = if is_another_clock { date - known.plus(age).micros() } else { 0 };
        }
    }
}
