//! What must hold however the binary was built. `./test install` names other builds in `BUCKETBOUND_INSTALLED`.

mod common;

use std::{env, process::Command};

use anyhow::Result;
use common::*;
use lab::cluster::{Cluster, Options};
use tokio::time::sleep;

fn binary() -> String {
    env::var("BUCKETBOUND_INSTALLED").unwrap_or(BINARY.into())
}

#[test]
fn the_version_gives_the_commit_and_the_formats() -> Result<()> {
    let said = String::from_utf8(Command::new(binary()).arg("--version").output()?.stdout)?;
    let commit = said.lines().find_map(|line| line.strip_prefix("commit: ")).expect(&said);
    assert!(binary() == BINARY || hex::decode(commit.trim_end_matches("-dirty")).is_ok(), "{said}");
    assert!(said.contains(&format!("stored format: {} (opens 9 to", bucket::format::newest())), "{said}");
    assert!(
        said.contains(&format!("peer format: {}", node::peer_format(bucket::format::newest()))),
        "{said}"
    );
    Ok(())
}

#[test]
fn the_version_is_the_newest_release_in_the_changelog() -> Result<()> {
    let said = String::from_utf8(Command::new(binary()).arg("--version").output()?.stdout)?;
    let mut headings =
        include_str!("../../../CHANGELOG.md").lines().filter_map(|line| line.strip_prefix("## "));
    let newest = headings.find(|heading| *heading != "Unreleased");
    assert_eq!(said.split_whitespace().nth(1), newest);
    Ok(())
}

/// SQLite compares these 200 GB within one row, where only our own `memcmp` can stop it.
#[tokio::test]
async fn a_row_of_long_comparisons_stops_when_its_time_is_up() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster =
        Cluster::start(Options { binary: binary().into(), ..without_latency(dir.path(), 1) }).await?;
    let sql = &mut connect(&cluster, 0).await?;
    insist(sql, "CREATE TABLE t (a text, b text)").await?;
    insist(sql, "INSERT INTO t SELECT repeat('x', 20000000), repeat('x', 20000000)").await?;
    insist(sql, "SET statement_timeout = '2s'").await?;
    let column = format!("CASE {} END", "WHEN a < b THEN true ".repeat(100));
    let failure = sql.query(&format!("SELECT {} FROM t", [&*column; 100].join(", "))).await.unwrap_err();
    assert_eq!(failure.code(), Some("57014"));
    let before = cluster.node(0).usage()?.cpu;
    sleep(3 * SECOND).await;
    let after = cluster.node(0).usage()?.cpu;
    assert!(after - before < SECOND && after < 8 * SECOND, "it had used {before:?}, and then {after:?}");
    Ok(())
}
