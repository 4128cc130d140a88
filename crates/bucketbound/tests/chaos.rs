//! Every fault of `bucketbound chaos`, on several clusters at once. Only the promises are held
//! here: recovery times mean little on a busy machine.

mod common;

use std::process::Command;

use common::BINARY;

/// With no past to keep, nodes delete whatever they can at once.
fn chaos(seed: u64, flags: &[&str]) {
    run(seed, &[&["--present-only"], flags].concat());
}

fn chaos_with_a_past(seed: u64, flags: &[&str]) {
    let findings = run(seed, flags);
    for (count, least) in [("past_reads", 200), ("copies", 5), ("out_of_range", 1)] {
        assert!(findings[count].as_u64() >= Some(least), "too few {count}: {findings}");
    }
}

/// A run that fails leaves its directory behind as evidence.
fn run(seed: u64, flags: &[&str]) -> serde_json::Value {
    let dir = tempfile::Builder::new().prefix("bucketbound-chaos-").tempdir().unwrap().keep();
    let mut chaos = Command::new(BINARY);
    chaos.args(["chaos", "--promises-only", "--clients", "40", "--databases", "12", "--threads", "2"]);
    let run = chaos.args(["--seed", &seed.to_string()]).args(flags).arg("--dir").arg(&dir).output().unwrap();
    let said = format!("{}{}", String::from_utf8_lossy(&run.stderr), String::from_utf8_lossy(&run.stdout));
    assert!(run.status.success(), "{said}");

    let again =
        Command::new(BINARY).args(["chaos", "--json", "--check"]).arg(dir.join("history.jsonl")).output();
    let report: serde_json::Value = serde_json::from_slice(&again.unwrap().stdout).unwrap();
    assert_eq!(report["promises_kept"], true);
    assert!(report["findings"]["committed"].as_u64() > Some(1_000), "too little happened:\n{said}");
    assert!(std::fs::read_to_string(dir.join("timeline.svg")).unwrap().contains("committed"));
    std::fs::remove_dir_all(dir).unwrap();
    report["findings"].clone()
}

#[test]
fn nodes_die() {
    let faults = "kill,empty-cache,old-cache,corrupt-cache,terminate,dying-successor,kill-all";
    chaos(1, &["--together", "0", "--faults", faults]);
}

#[test]
fn nodes_sleep_and_clocks_lie() {
    chaos(2, &["--together", "0", "--faults", "short-pause,frozen-pause,clock-jump,clock-drift"]);
}

#[test]
fn nodes_are_cut_off() {
    chaos(3, &["--together", "0", "--faults", "partition,one-way,broken-link,bucket-cut"]);
}

#[test]
fn the_bucket_fails() {
    let faults = "slow-tail,conflicts,errors,throttling,lost-replies,late-writes,bucket-outage";
    chaos(4, &["--together", "0.5", "--faults", faults]);
}

#[test]
fn the_bucket_is_squeezed() {
    chaos(7, &["--together", "0", "--faults", "bucket-squeeze"]);
}

#[test]
fn faults_come_together() {
    chaos(5, &["--together", "1", "--duration", "75s"]);
}

#[test]
fn the_past_outlives_nodes_and_their_clocks() {
    let faults = "clock-jump,kill,kill-all,terminate,frozen-pause,clock-drift,dying-successor,late-writes";
    chaos_with_a_past(8, &["--retention", "20s", "--together", "0.5", "--faults", faults]);
}

#[test]
fn tenants_are_hostile() {
    let dir = tempfile::Builder::new().prefix("bucketbound-hostile-").tempdir().unwrap().keep();
    let load = "--nodes 3 --node-threads 2 --merchants 50 --rate 100 --duration 8s --threads 2";
    let hostile = "--hostile 3 --hostile-connections 30 --crowd 800 --seed 7 --promises-only";
    common::bucketbound(&format!("chaos {hostile} {load} --dir {}", dir.display()));
    std::fs::remove_dir_all(dir).unwrap();
}

#[test]
#[ignore = "needs VERSITYGW to name that server's executable; ./test installs it"]
fn on_versitygw() {
    let versitygw = std::env::var("VERSITYGW").expect("VERSITYGW");
    let faults = "kill,long-pause,partition,dying-successor,kill-all";
    chaos(6, &["--versitygw", &versitygw, "--together", "0.5", "--faults", faults]);
}
