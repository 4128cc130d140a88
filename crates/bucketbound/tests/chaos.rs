//! Every fault of `bucketbound chaos`, on several clusters at once. Times mean little on a busy machine, so the tests
//! that hold the tighter bars are ignored, and `./test` runs them with nothing beside them.

mod common;

use std::process::Command;

use common::BINARY;

/// With no past to keep, nodes delete whatever they can at once.
fn chaos(seed: u64, flags: &[&str]) {
    run(seed, &[&["--present-only"], flags].concat());
}

fn chaos_with_a_past(seed: u64, flags: &[&str]) {
    let findings = &run(seed, flags)["findings"];
    for (count, least) in [("past_reads", 200), ("copies", 5), ("out_of_range", 1)] {
        assert!(findings[count].as_u64() >= Some(least), "too few {count}: {findings}");
    }
}

/// Each fault alone, within its bars.
fn timed(seed: u64, faults: &str) {
    let report = run(seed, &["--present-only", "--together", "0", "--faults", faults]);
    let (episodes, missed) =
        (report["episodes"].as_array().unwrap(), report["bars_missed"].as_array().unwrap());
    assert!(episodes.iter().all(|episode| episode[1].is_object()), "some fault was not timed");
    assert!(missed.is_empty(), "{missed:?} took too long");
}

/// Returns its report. A run that breaks a promise leaves its directory behind as evidence.
fn run(seed: u64, flags: &[&str]) -> serde_json::Value {
    let dir = tempfile::Builder::new().prefix("bucketbound-chaos-").tempdir().unwrap().keep();
    let mut chaos = Command::new(BINARY);
    chaos.args(["chaos", "--promises-only", "--clients", "40", "--databases", "12", "--threads", "2"]);
    let run = chaos.args(["--seed", &seed.to_string()]).args(flags).arg("--dir").arg(&dir).output().unwrap();
    let said = format!("{}{}", String::from_utf8_lossy(&run.stderr), String::from_utf8_lossy(&run.stdout));
    println!("{said}");
    assert!(run.status.success());

    let again =
        Command::new(BINARY).args(["chaos", "--json", "--check"]).arg(dir.join("history.jsonl")).output();
    let report: serde_json::Value = serde_json::from_slice(&again.unwrap().stdout).unwrap();
    assert_eq!(report["promises_kept"], true);
    assert!(report["findings"]["committed"].as_u64() > Some(1_000), "too little happened");
    assert!(std::fs::read_to_string(dir.join("timeline.svg")).unwrap().contains("committed"));
    let report = serde_json::from_slice(&std::fs::read(dir.join("report.json")).unwrap()).unwrap();
    std::fs::remove_dir_all(dir).unwrap();
    report
}

#[test]
fn provisional_answers_are_vouched_for_or_refused() {
    chaos(
        70,
        &["--provisional", "75", "--together", "0", "--faults", "kill,short-pause,partition,terminate"],
    );
}

#[test]
fn nodes_die() {
    let faults = "kill,empty-cache,old-cache,corrupt-cache,terminate,dying-successor,kill-all";
    chaos(1, &["--together", "0", "--faults", faults]);
}

#[test]
fn a_standby_takes_over_and_nothing_is_lost() {
    run(72, &["--standby", "--together", "0", "--faults", "kill,short-pause,partition"]);
}

#[test]
fn a_standby_that_is_promoted_by_force_holds_one_moment() {
    run(73, &["--standby", "--force", "--together", "1", "--faults", "kill,short-pause"]);
}

#[test]
fn a_primary_serves_on_until_its_shipper_meets_the_promotion() {
    run(73, &["--standby", "--force", "--apart", "--together", "1", "--faults", "kill,short-pause"]);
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
fn the_map_changes_and_is_lost() {
    chaos(9, &["--together", "0.5", "--faults", "stall,lost-map,kill"]);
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
#[ignore = "needs a quiet machine; ./test runs it"]
fn killed_owners_are_replaced_on_time() {
    timed(11, "kill,empty-cache,old-cache,corrupt-cache,terminate");
}

#[test]
#[ignore = "needs a quiet machine; ./test runs it"]
fn paused_owners_are_replaced_on_time() {
    timed(12, "short-pause,long-pause,frozen-pause");
}

#[test]
#[ignore = "its times are too near their bars for every change; ./test long runs it"]
fn cut_off_owners_are_replaced_within_their_bars() {
    timed(13, "partition,one-way,bucket-cut");
}

fn hostile(flags: &str) {
    let dir = tempfile::Builder::new().prefix("bucketbound-hostile-").tempdir().unwrap().keep();
    let load = "--nodes 3 --node-threads 2 --merchants 50 --rate 100 --threads 2";
    common::bucketbound(&format!("chaos {flags} {load} --seed 7 --promises-only --dir {}", dir.display()));
    std::fs::remove_dir_all(dir).unwrap();
}

/// A p99 of 800 requests is too rough for the bar on slowdown. `./test long` holds that, at the full size.
#[test]
fn tenants_are_hostile() {
    hostile("--hostile 3 --hostile-connections 30 --crowd 800 --duration 8s");
}

/// The link is as wide as the upload needs to last its scene, so a short scene has a wide one.
#[test]
fn a_tenants_upload_fills_the_link_for_a_whole_scene() {
    hostile("--hostile 1 --hostile-connections 1 --attacks backlog");
}

#[test]
#[ignore = "needs VERSITYGW to name that server's executable; ./test installs it"]
fn on_versitygw() {
    let versitygw = std::env::var("VERSITYGW").expect("VERSITYGW");
    let faults = "kill,long-pause,partition,dying-successor,kill-all";
    chaos(6, &["--versitygw", &versitygw, "--together", "0.5", "--faults", faults]);
}
