//! The scale benchmarks at toy sizes: their answers are checked, and their timings are not.

mod common;

fn figures_of(case: &str) -> Vec<String> {
    let report =
        common::bucketbound(&format!("scale --json --latency 2-8ms --node-flags=--collect-eagerly {case}"));
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    let barred = report["figures"].as_array().unwrap().iter().filter(|figure| figure["at_most"].is_number());
    barred.map(|figure| figure["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn every_database_answers_after_all_nodes_restart() {
    let bars = figures_of(
        "restart --nodes 4 --merchants 50 --rate 200 --size 20MB --warm-up 1s --interval 300ms --askers 16",
    );
    for round in ["kept", "empty", "twice", "slow"] {
        assert!(bars.contains(&format!("{round}: until all have")), "{bars:?}");
    }
}

/// Fails if a restart of every node, at the full size, keeps some database out for longer than promise 5 allows.
fn keeps_promise_5_in(round: &str) {
    let report = common::bucketbound(&format!("scale --json restart --rounds empty,{round}"));
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    let name = format!("{round}: longest that a database left the load unanswered");
    let outage = report["figures"].as_array().unwrap().iter().find(|figure| figure["name"] == *name).unwrap();
    let seconds = outage["value"].as_f64().unwrap();
    assert!(seconds <= 30.0, "a database was out for over 30 s: {seconds}");
}

#[test]
#[ignore = "it takes 32 cores and 80 GB of memory for several minutes"]
#[should_panic(expected = "a database was out for over 30 s")]
fn known_bug_a_second_restart_of_every_node_outlasts_promise_5() {
    keeps_promise_5_in("twice");
}

#[test]
#[ignore = "it takes 32 cores and 80 GB of memory for several minutes"]
#[should_panic(expected = "a database was out for over 30 s")]
fn known_bug_a_restart_of_every_node_on_a_partly_slow_bucket_outlasts_promise_5() {
    keeps_promise_5_in("slow");
}

#[test]
fn sums_of_all_merchants_are_exact_while_they_are_open_closed_or_busy() {
    for (measure, bars) in [("open", 7), ("closed", 4), ("beside-sums", 3), ("shared-reads", 3)] {
        let case = format!("across --measure {measure} --nodes 3 --merchants 40 --rate 200 --duration 2s");
        assert_eq!(figures_of(&case).len(), bars, "{measure}");
    }
}

#[test]
fn cold_databases_keep_their_commits_through_many_epochs() {
    assert_eq!(figures_of("cold --nodes 2 --large 8MB --samples 4").len(), 4);
}

#[test]
fn successors_keep_what_their_predecessors_acknowledged() {
    assert_eq!(figures_of("takeover --large 8MB --rate 100 --duration 1s --kills 2").len(), 2);
}

/// Large enough for its index to be built in slices.
#[test]
fn a_large_database_keeps_its_rows_and_its_new_index_through_a_move_and_a_takeover() {
    let bars = figures_of("large --large 40MB --rate 60 --neighbours 3 --duration 1s");
    assert!(bars.contains(&"taking over: its longest wait".to_owned()), "{bars:?}");
}

#[test]
fn caches_that_are_full_corrupt_or_deleted_change_no_answer() {
    assert_eq!(figures_of("serve --nodes 1 --large 20MB --rate 100 --duration 1s").len(), 2);
}

#[test]
fn a_bulk_load_through_a_narrow_link_is_all_there() {
    let sizes =
        "--nodes 2 --merchants 20 --rate 100 --size 8MB --transaction 300KB --connections 4 --databases 3";
    for method in ["copy", "insert"] {
        let bars = figures_of(&format!("bulk {sizes} --by {method} --margin 1s --settle 0"));
        assert!(bars.contains(&"loader errors".to_owned()), "{bars:?}");
    }
}

/// The benchmarks above narrow the link only afterwards. Here nodes meet it with their windows wide open.
#[test]
fn merchants_are_loaded_through_a_narrow_link() {
    common::bucketbound(
        "bench --nodes 2 --merchants 20 --rate 50 --bandwidth 200KB --latency 2-8ms --warm-up 1s --duration 1s",
    );
}

#[test]
fn the_books_balance_after_an_overload() {
    assert_eq!(figures_of("overload --merchants 20 --peak 200 --duration 1s --bandwidth 200KB").len(), 2);
}

#[test]
fn the_books_balance_after_a_squeeze() {
    assert_eq!(figures_of("squeeze --nodes 2 --merchants 20 --rate 200 --duration 2s").len(), 2);
}

#[test]
fn a_fleet_is_whole_after_restarts_and_is_listed_while_it_grows() {
    let bars = figures_of(
        "fleet --nodes 2 --merchants 20 --idle 100 --rate 100 --duration 1s --askers 16 --back-up",
    );
    assert_eq!(bars.len(), 7);
}

#[test]
fn the_books_balance_while_uploads_are_counted() {
    assert_eq!(
        figures_of("uploads --merchants 5 --size 2MB --memories 256MiB --rate 100 --duration 1s").len(),
        1
    );
}

#[test]
fn wide_rows_with_random_keys_keep_their_sums() {
    let sizes = "--size 6MB --each 2MB --memories 256MiB,4GiB --rates 100,200 --duration 1s";
    assert_eq!(figures_of(&format!("billing {sizes}")).len(), 1);
}

#[test]
fn databases_that_wake_keep_their_sums() {
    assert_eq!(figures_of("waking --size 8MB --each 2MB --quiet 0s --starts 1").len(), 4);
}

#[test]
#[ignore = "chaos covers the promotion in every run; ./test long runs it"]
fn the_books_balance_at_a_standby_that_is_promoted_by_force() {
    assert_eq!(figures_of("standby --nodes 3 --merchants 50 --rate 200 --down 2s --duration 1s").len(), 5);
}

#[test]
fn other_rows_outlive_a_purge() {
    assert_eq!(figures_of("purge --merchants 3 --size 1MB --duration 2s").len(), 1);
}

/// Three machines, as loopback addresses that no other test uses.
#[test]
fn a_fleet_keeps_its_books_through_every_stage() {
    let (dir, network) = (tempfile::tempdir().unwrap(), std::process::id().to_le_bytes());
    let hosts = [1, 2, 3].map(|host| format!("127.{}.{}.{host}", network[1] | 128, network[0]));
    let ([a, b, c], dir) = (&hosts, dir.path().display());
    let fleet = format!(
        "fleet --bucket-hosts {a},{b} --node-hosts {a},{b},{c} --generator-hosts {b},{c} --seed 1 --latency 2-8ms \
         --merchants 20 --customers 100 --old-invoices 4MB --rate 100 --connections 32 --warm-up 1s --node-flags=--threads=2"
    );
    for (results, flags) in [
        ("ahead", "--nodes 1 --head-start 3"),
        ("all", "--nodes 3 --stages pause:1s,loss:1s,restart:2s,kill:3s"),
    ] {
        std::thread::scope(|scope| {
            for host in &hosts {
                let command = format!(
                    "{fleet} {flags} --host {host} --dir {dir}/{host} --results {dir}/{results}/{host}"
                );
                scope.spawn(move || common::bucketbound(&command));
            }
        });
    }
    let report = common::bucketbound(&format!("fleet --report --results {dir}/all"));
    for expected in [
        "3 nodes, 2 servers of the bucket and 3 machines",
        "Stage 2, restart",
        "its decision",
        "a probe that does no work",
        "withheld",
        "Every answer was right",
    ] {
        assert!(report.contains(expected), "{report}");
    }
    // The probe passes through no node, so no fault touches it. A request to the bucket takes 2 ms at least.
    for probe in report.split("a probe that does no work").skip(1) {
        for (line, waits) in probe.lines().skip(1).zip([1.0, 1.0, 2.0]) {
            let median: f64 = line.split_whitespace().nth(2).unwrap().parse().unwrap();
            assert!(median >= 2.0 * waits && line.ends_with("times that"), "{report}");
        }
    }
    let after_the_kill = report.split_once("Stage 3, kill").unwrap().1;
    assert!(after_the_kill.contains(" 2 owners;"), "{report}");
    let log = std::fs::read_to_string(format!("{dir}/all/{a}/node-0.log")).unwrap();
    assert_eq!(log.matches("accepting clients").count(), 2, "{log}");
}

#[test]
fn rows_with_random_keys_are_all_loaded() {
    figures_of("keys --size 60MB --batch 300KB --batches 2 --memory 512MiB");
}
