//! What the protocol makes each kind of transaction wait, and what it pays for that, on buckets like real ones.

use clap::Parser;
use sim::{Figures, Forecast};

/// Fails unless the p99 of writes and of payments are within these milliseconds.
fn forecast(flags: &str, writes: u128, payments: u128) -> Figures {
    let figures = Forecast::parse_from(["forecast"].into_iter().chain(flags.split(' '))).run().unwrap();
    let [_, write, payment] = figures.waits(0.99).map(|wait| wait.as_millis());
    assert!(write <= writes && payment <= payments, "{figures}");
    figures
}

#[test]
fn a_busy_database_does_not_wait_for_the_slowest_put() {
    forecast("--rate 5000 --seconds 5", 135, 155);
}

#[test]
fn a_repeated_sum_adds_under_a_tenth_to_each_p99() {
    let p99s = |flags| forecast(&format!("--rate 5000 --seconds 8{flags}"), 150, 170).waits(0.99);
    let (alone, beside) = (p99s(""), p99s(" --sum-after-millis 700"));
    let is_close = |kind: usize| beside[kind] <= alone[kind].mul_f64(1.1);
    assert!((0..3).all(is_close), "{alone:?} became {beside:?}");
}

#[test]
fn payments_are_prompt_on_a_bucket_like_s3() {
    forecast("--rate 5000 --seconds 5 --latency s3", 200, 230);
}

#[test]
fn and_on_one_with_a_long_tail_that_takes_one_write_a_second_to_a_key() {
    forecast("--rate 5000 --seconds 60 --latency long-tail --writes-per-key 1", 200, 230);
}

/// In a run this short, one stall would decide the p99.
#[test]
fn one_very_slow_put_does_not_stop_a_log() {
    forecast("--rate 5000 --seconds 12 --latency long-tail --writes-per-key 1", 200, 230);
}

#[test]
fn a_quiet_cluster_pays_for_few_requests() {
    let figures = forecast("--rate 200 --seconds 100", 250, 250);
    assert!(figures.dollars_an_hour() * 730.0 <= 1960.0, "{figures}");
}

/// Without copies, each would wait three times. The change falls in the middle of this minute.
#[test]
fn writes_that_read_a_shared_table_wait_a_tenth_longer_at_most() {
    let flags = "--nodes 8 --rate 200 --seconds 60";
    let [_, writes, payments] = forecast(flags, 250, 250).waits(0.99).map(|wait| wait.as_millis() * 11 / 10);
    forecast(&format!("{flags} --shared-rates 60"), writes, payments);
}

/// The link has room for the load twice over, and not for all that could be carried.
#[test]
fn carrying_gives_way_on_a_narrow_link() {
    forecast("--rate 5000 --seconds 15 --bandwidth 4MB", 250, 250);
}

/// It meets the same queue again after each rest.
#[test]
fn carrying_that_resumes_on_a_narrow_link_finds_its_queue_early() {
    forecast("--rate 5000 --seconds 100 --bandwidth 4MB", 250, 250);
}

/// Here the link is full even while nothing is carried.
#[test]
#[ignore = "takes minutes"]
#[should_panic(expected = "in ms at p50/p99/p99.9")]
fn known_bug_uploads_crowd_the_log_on_a_link_with_little_to_spare() {
    forecast("--rate 5000 --seconds 100 --bandwidth 3MB", 250, 250);
}

/// They meet as often as 40,000 merchants' would at 500,000 tx/s. With each first lock held alone, the p99 was over 2 s.
#[test]
fn first_locks_do_not_jam_behind_long_round_trips() {
    let flags = "--nodes 16 --only-payments --merchants 200 --seconds 4 --hop-micros 6500 --rate 36000";
    assert_eq!(forecast(flags, 0, 280).setbacks(), 0);
}
