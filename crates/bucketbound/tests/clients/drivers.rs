//! Each driver makes a payment across two databases, is made to retry it, and repeats it in vain.

use std::{ffi::OsStr, path::PathBuf};

use crate::{Platform, programs, run};

pub fn installed(name: &str) -> PathBuf {
    let folder = std::env::var_os("BUCKETBOUND_DRIVERS").expect("the folder that programs/install filled");
    PathBuf::from(folder).join(name)
}

async fn pays_once(program: impl AsRef<OsStr>, arguments: &[&str]) {
    let platform = Platform::start().await;
    let mut client = platform.client(0, program);
    client.env("NODE_PATH", installed("node_modules")).env("CLASSPATH", installed("postgresql.jar"));
    run(client.args(arguments).current_dir(programs())).await;
    platform.check_paid_once().await;
}

#[tokio::test]
#[ignore = "needs the drivers"]
async fn psycopg() {
    pays_once(installed("python/bin/python"), &["with_psycopg.py"]).await;
}

/// In quadratic time it would not end before its statements time out.
#[tokio::test]
#[ignore = "needs the drivers"]
async fn psycopg_batches() {
    let platform = Platform::start().await;
    let mut client = platform.client(0, installed("python/bin/python"));
    println!("{}", run(client.arg(programs().join("batches.py"))).await);
}

#[tokio::test]
#[ignore = "needs the drivers"]
async fn asyncpg() {
    pays_once(installed("python/bin/python"), &["with_asyncpg.py"]).await;
}

#[tokio::test]
#[ignore = "needs the drivers"]
async fn sqlalchemy() {
    pays_once(installed("python/bin/python"), &["with_sqlalchemy.py"]).await;
}

#[tokio::test]
#[ignore = "needs the drivers"]
async fn node_postgres() {
    pays_once("node", &["with_node_postgres.js"]).await;
}

#[tokio::test]
#[ignore = "needs the drivers"]
async fn pgx() {
    pays_once(installed("with_pgx"), &[]).await;
}

#[tokio::test]
#[ignore = "needs the drivers"]
async fn jdbc() {
    pays_once("java", &["-enableassertions", "WithJdbc.java"]).await;
}

#[tokio::test]
#[ignore = "needs the drivers"]
async fn the_example() {
    let platform = Platform::start().await;
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/billing.py");
    let printed = run(platform.client(0, installed("python/bin/python")).arg(example)).await;
    let expected = "invoice-7: paid\ninvoice-7: already paid\ninvoice-8: insufficient funds\n\
                    bakery has 4000 cents\nmill has 16000 cents";
    assert_eq!(printed, expected);
}

#[tokio::test]
#[ignore = "needs the drivers"]
async fn the_example_reports_a_failure_only_once_no_earlier_try_can_commit() {
    let platform = Platform::start().await;
    let mut client = platform.client(0, installed("python/bin/python"));
    let node = platform.cluster.node(0).pid().to_string();
    run(client.arg(programs().join("billing_in_doubt.py")).arg(node)).await;
}
