//! `bench` and `demo` as a user runs them, on real processes. Speed is not judged here.

use std::process::{Command, Stdio};

use lab::bench::report::Report;

fn bucketbound(arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_bucketbound"));
    let output = command.args(arguments.split_whitespace()).stdin(Stdio::null()).output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{arguments}\n{stdout}\n{stderr}");
    stdout.into()
}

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
    for line in ["Killed node", "The books balance", "psql"] {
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
fn payouts_go_on_beside_a_noisy_merchant() {
    let report = bench("--style prepared --parties 10 --runaway --flood 8");
    let runaway = report.stages[0].runaway.as_ref().unwrap();
    assert!(runaway.ending.contains("57014"), "{runaway:?}");
}

#[test]
fn interactive_clients_lose_no_update() {
    bench("--think 1ms --contenders 4");
}
