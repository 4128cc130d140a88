//! What the month-end mix waits while its databases change owners.

use std::time::Duration;

use clap::Parser;
use sim::{Figures, Forecast};

/// Each merchant has about 500 pages, so an owner that lacks them waits for the bucket.
const WITH_CUSTOMERS: &str = "--nodes 4 --rate 4000 --merchants 60 --customers 10000 --hop-micros 2000";
/// Each has about a hundred.
const WITH_MORE_MERCHANTS: &str = "--nodes 4 --rate 4000 --merchants 200 --customers 2000 --hop-micros 2000";

fn forecast(flags: &str) -> Figures {
    Forecast::parse_from(["forecast"].into_iter().chain(flags.split(' '))).run().unwrap()
}

/// A thousand transactions a second go to its databases.
#[test]
fn a_node_that_leaves_aborts_nothing_and_makes_few_transactions_late() {
    for (load, moves) in [(WITH_CUSTOMERS, 8), (WITH_MORE_MERCHANTS, 20)] {
        let figures = forecast(&format!("{load} --seconds 2 --fault leave"));
        let [reads, writes, payments] = figures.late();
        assert!(figures.moves() > moves && figures.setbacks() == 0, "{figures}");
        assert!(reads < 15 && reads + writes + payments < 110, "{figures}");
    }
}

#[test]
fn an_owner_whose_heirs_are_cold_is_replaced_within_three_seconds() {
    let figures = forecast(&format!("{WITH_CUSTOMERS} --seconds 4 --fault kill"));
    let [its, _] = figures.longest_waits().unwrap();
    assert!(its < Duration::from_secs(3), "{figures}");
}

/// One owner can do a quarter of the new load.
#[test]
fn a_tenfold_load_is_prompt_again_within_fifteen_seconds() {
    let figures = forecast(
        "--nodes 16 --owners 1 --rate 4000 --rises 10 --work-micros 1000 --merchants 1000 --seconds 18",
    );
    let (before, after) = figures.p99_by_second().split_at(15);
    let limit = Duration::from_millis(250);
    assert!(before[0] > limit && after.iter().all(|&p99| p99 < limit), "{figures}");
}

/// With nothing moved, the p99 is that of a cluster which strikes nobody off. The same stalls do move data that is in memory.
#[test]
fn stalls_that_wander_move_nothing_to_cold_caches() {
    let load = "--nodes 9 --owners 6 --rate 300 --merchants 48 --customers 2000 --wander 10 --seconds 25";
    let figures = forecast(&format!("{load} --cache-kib 1024 --disk-kib 65536"));
    assert_eq!(figures.moves(), 0, "{figures}");
    let figures = forecast(load);
    assert!(figures.moves() > 0, "{figures}");
}
