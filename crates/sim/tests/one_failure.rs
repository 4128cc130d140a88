//! One failure under the month-end mix, through one pool with a third to spare.

use std::time::Duration;

use clap::Parser;
use sim::Forecast;

fn forecast(flags: &str) -> Forecast {
    let usual = "forecast --nodes 8 --rate 4000 --merchants 2000 --connections 525 --seconds 4";
    Forecast::parse_from(usual.split(' ').chain(flags.split(' ')))
}

fn is_over_soon(fault: &str, others_millis: u64) {
    let [its, others] = forecast(fault).run().unwrap().longest_waits().unwrap();
    assert!(its < Duration::from_secs(3), "its databases waited {its:?}");
    assert!(others < Duration::from_millis(others_millis), "the others waited {others:?}");
}

#[test]
fn a_paused_node_does_not_fill_the_pool() {
    is_over_soon("--fault pause", 700);
}

#[test]
fn a_node_that_is_cut_from_the_bucket_does_not_fill_the_pool() {
    is_over_soon("--fault cut-from-bucket", 800);
}

#[test]
fn a_limping_node_does_not_fill_the_pool() {
    let [_, others] = forecast("--fault limp").run().unwrap().longest_waits().unwrap();
    assert!(others < Duration::from_secs(1), "the others waited {others:?}");
}

#[test]
fn a_paused_sequencer_stalls_the_others_for_under_a_second() {
    is_over_soon("--fault pause --sequencer", 1000);
}

#[test]
fn a_tenth_of_requests_may_get_503() {
    let [.., payments] = forecast("--throttled 10").run().unwrap().waits(0.99);
    assert!(payments < Duration::from_millis(250), "{payments:?}");
}
