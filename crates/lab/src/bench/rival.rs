//! PostgreSQL at its best, on a log that is as slow as the bucket.
//!
//! A preloaded library turns each WAL flush into a sleep and every other flush into nothing, so
//! PostgreSQL pays the bucket's latency once per group commit and never waits for the real disk.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use anyhow::{Context, Result, ensure};

use crate::{
    bucket::Latency,
    postgres::{Options, Postgres},
};

const SHIM: &str = r#"
#include <stdlib.h>
#include <time.h>

int fsync(int fd) { return 0; }

/* With wal_sync_method = fdatasync, only the WAL comes here. */
int fdatasync(int fd) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    unsigned seed = now.tv_nsec;
    static const long quantiles[] = {QUANTILES};
    long micros = quantiles[rand_r(&seed) % (sizeof quantiles / sizeof *quantiles)];
    struct timespec left = {micros / 1000000, micros % 1000000 * 1000};
    while (nanosleep(&left, &left) != 0) {}
    return 0;
}
"#;

/// No checkpoint falls inside a run, the data fits in memory, and conflicts are tracked by row.
const SETTINGS: [&str; 19] = [
    "fsync=on",
    "wal_sync_method=fdatasync",
    "wal_level=minimal",
    "max_wal_senders=0",
    "wal_init_zero=off",
    "wal_buffers=256MB",
    "full_page_writes=off",
    "max_wal_size=32GB",
    "checkpoint_timeout=1d",
    "shared_buffers=4GB",
    "max_locks_per_transaction=256",
    "max_pred_locks_per_transaction=1024",
    "max_pred_locks_per_relation=256",
    "max_pred_locks_per_page=32",
    "max_parallel_workers_per_gather=0",
    "jit=off",
    "enable_seqscan=off",
    "log_min_messages=fatal",
    "log_min_error_statement=panic",
];

pub fn start(latency: Latency, connections: u32) -> Result<Postgres> {
    ensure!(cfg!(target_os = "linux"), "delaying PostgreSQL's flushes needs Linux");
    // Processes that the server forks later have the library already, so it need not outlast the start.
    let directory = tempfile::tempdir()?;
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o755))?;
    fs::write(directory.path().join("shim.c"), SHIM)?;
    let quantile = |step| latency.quantile(stores::Method::Put, (f64::from(step) + 0.5) / 2000.0);
    let quantiles = Vec::from_iter((0..2000).map(|step| quantile(step).as_micros().to_string()));
    let mut compiler = Command::new("cc");
    compiler.current_dir(&directory).args(["-shared", "-fPIC", "-O2", "-o", "shim.so", "shim.c"]);
    compiler.arg(format!("-DQUANTILES={}", quantiles.join(",")));
    ensure!(compiler.status().context("running cc")?.success(), "the flush delay does not compile");

    let mut settings = SETTINGS.map(String::from).to_vec();
    settings.push(format!("max_connections={connections}"));
    let environment = vec![("LD_PRELOAD".into(), directory.path().join("shim.so").into())];
    Postgres::start(&Options { settings, environment, password: None })
}
