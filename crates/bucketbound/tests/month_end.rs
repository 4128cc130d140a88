//! `bench` and `demo` as a user runs them, on real processes. Speed is not judged here.

mod common;

use std::process::Command;

use common::{BINARY, bucketbound, options};
use lab::{
    bench::{Kind, report::Report},
    cluster::Cluster,
};

fn bench(flags: &str) -> Report {
    let small =
        "bench --json --nodes 3 --merchants 60 --customers 2000 --rate 300 --warm-up 1s --duration 3s";
    let report: Report = serde_json::from_str(&bucketbound(&format!("{small} {flags}"))).unwrap();
    assert_eq!((report.violations.count, report.stages[0].counts.failed), (0, 0), "{report:?}");
    assert!(report.audit.acknowledged > 0);
    report
}

#[test]
fn the_demo_kills_a_node_balances_the_books_and_ends_by_itself() {
    let said = bucketbound("demo --merchants 60 --rate 300 --duration 8s");
    for line in ["Killed node", "The books balance", "The invoices are back", "psql"] {
        assert!(said.contains(line), "no {line:?} in:\n{said}");
    }
}

#[test]
fn a_killed_node_and_then_the_loss_of_every_cache_lose_nothing() {
    let report = bench("--style pipeline --fee --fault kill@1s --cold");
    let fault = &report.stages[0].faults[0];
    assert!(fault.databases > 0 && fault.outage_seconds > 0.0, "{fault:?}");
    assert!(report.stages[0].bucket.unwrap().puts_per_thousand > 0.0);
}

#[test]
fn a_killed_node_loses_nothing_in_a_bucket_that_has_tls_signatures_short_connections_and_a_slow_server() {
    bench("--secure-bucket --requests-per-connection 100 --slow-connections 5 --fault kill@1s --cold");
}

#[test]
fn wandering_stalls_lose_nothing_and_count_as_no_outage() {
    let report = bench("--fault wander@0s+3s");
    let fault = &report.stages[0].faults[0];
    assert!(fault.what == "wander" && fault.databases == 0 && fault.stall_seconds > 0.0, "{fault:?}");
}

#[test]
fn payouts_go_on_beside_a_noisy_merchant() {
    let report = bench("--style prepared --parties 10 --runaway --flood 8");
    let runaway = report.stages[0].runaway.as_ref().unwrap();
    assert!(runaway.ending.contains("57014"), "{runaway:?}");
}

#[test]
fn interactive_clients_lose_no_update() {
    bench("--think 1ms --contenders 4");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_generators_and_a_recorder_share_a_running_cluster() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(&dir.path().join("cluster"), 3, &[])).await?;
    let addresses = cluster.sql_addresses().iter().map(ToString::to_string).collect::<Vec<_>>().join(",");
    let run = |arguments: String| tokio::task::spawn_blocking(move || bucketbound(&arguments));
    let bench =
        format!("bench --addresses {addresses} --merchants 20 --customers 500 --seed 7 --generators 2");
    let load = |generator| run(format!("{bench} --load-only --generator {generator}"));
    tokio::try_join!(load(0), load(1))?;

    let traffic = "--json --warm-up 0s --duration 2s";
    let (light, heavy, recorded) = tokio::try_join!(
        run(format!("{bench} {traffic} --generator 0 --rate 50")),
        run(format!("{bench} {traffic} --generator 1 --rate 300")),
        run(format!(
            "chaos --addresses {addresses} --clients 4 --duration 2s --dir {}/record",
            dir.path().display()
        )),
    )?;
    assert!(recorded.contains("kept") && !recorded.contains(": 0 committed"), "{recorded}");

    let files = ["light", "heavy"].map(|name| dir.path().join(name).display().to_string());
    std::fs::write(&files[0], &light)?;
    std::fs::write(&files[1], &heavy)?;
    let merged = run(format!("bench --json --merge {}", files.join(" "))).await?;
    let [light, heavy, merged] =
        [light, heavy, merged].map(|text| serde_json::from_str::<Report>(&text).unwrap().stages.remove(0));
    assert_eq!(merged.offered_per_second, Some(350));
    assert_eq!(merged.counts.committed, light.counts.committed + heavy.counts.committed);
    let [light, heavy, merged] = [light, heavy, merged].map(|stage| stage.latency[&Kind::Read]);
    assert_eq!((merged.count, merged.max_ms), (light.count + heavy.count, light.max_ms.max(heavy.max_ms)));
    Ok(())
}

/// The whole cluster and its load share one processor. With enough of them, the same run gives up nothing.
#[test]
#[ignore = "it needs taskset, and a processor that is slow enough"]
#[should_panic(expected = "transactions were given up")]
fn known_bug_a_shortage_of_processors_makes_transactions_wait_for_seconds() {
    let load = "--nodes 2 --merchants 200 --rate 12000 --warm-up 1s --duration 8s --patience 2s --threads 2";
    let mut bench = Command::new("taskset");
    let run = bench.args(["-c", "0", BINARY, "bench", "--json"]).args(load.split(' ')).output().unwrap();
    let report: Report = serde_json::from_slice(&run.stdout).unwrap();
    assert_eq!(report.violations.count, 0, "{report:?}");
    let failed = report.stages[0].counts.failed;
    assert!(failed == 0, "{failed} transactions were given up");
}
