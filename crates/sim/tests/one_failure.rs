//! One failure under the month-end mix, through one pool with a third to spare.

use std::time::Duration;

use clap::Parser;
use sim::{Cluster, Forecast, Halt, Story};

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
fn the_others_are_prompt_again_within_ten_seconds_of_a_node_beginning_to_stall() {
    for flags in ["2000", "2000 --sequencer", "4000", "4000 --sequencer"] {
        let usual = "forecast --nodes 8 --merchants 2000 --seconds 12 --fault stall --rate ".to_owned();
        let figures = Forecast::parse_from((usual + flags).split(' ')).run().unwrap();
        assert!(
            figures.p99_by_second()[9..].iter().all(|&p99| p99 < Duration::from_millis(200)),
            "{figures}"
        );
    }
}

/// Goes astray if a read is still sent to an owner that has had three turns of 20 ms.
async fn read_from_a_starved_owner(cluster: &Cluster) -> Result<(), Halt> {
    let (millis, read) = (Duration::from_millis, "SELECT 1 FROM lists LIMIT 1");
    cluster.sleep(millis(4000)).await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let mut client = cluster.log_in_to((owner + 1) % 4, "d0").await.map_err(|_| Halt::Astray)?;
    client.query(read).await.map_err(|_| Halt::Astray)?;
    for paused_for in [180, 180, 180, 150] {
        cluster.wake(owner);
        cluster.sleep(millis(20)).await;
        cluster.pause(owner);
        cluster.sleep(millis(paused_for)).await;
    }
    let is_refused = matches!(cluster.world.timeout(millis(25), client.query(read)).await, Some(Err(_)));
    is_refused.then_some(()).ok_or(Halt::Astray)
}

/// Aborted payments need a third of their second to run again. About once in 100, a timer that was lucky costs a turn.
#[test]
fn a_starved_owner_is_soon_sent_no_work() {
    let story = Story {
        play: |cluster| Box::pin(read_from_a_starved_owner(cluster)),
        ..Story::named("an_owner_hardly_runs").unwrap()
    };
    let is_late = |&seed: &u64| {
        let report = story.run(seed);
        report.result.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        report.went_astray
    };
    let late = Vec::from_iter((0..60).filter(is_late));
    assert!(late.len() <= 5, "it was still sent work under seeds {late:?}");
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
