//! The source changes, and the command and nodes are killed.

use crate::*;

const BALANCES: &str = "SELECT cents FROM @.balances";

impl Move {
    /// Starts an import, which stops at this merchant's last step for as long as the client lives.
    pub async fn stall_at(&self, merchant: &str, flags: &str) -> Result<(Run, Client)> {
        let blocker = self.source_client("postgres").await?;
        answer(&blocker, &format!("BEGIN; ALTER SEQUENCE {merchant}.entries_id_seq RENAME TO locked"))
            .await?;
        let run = self.spawn(flags);
        let is_waiting =
            async || Ok(self.there("SELECT count(*) FROM pg_locks WHERE NOT granted").await? == "1");
        eventually("the import waits", is_waiting).await?;
        Ok((run, blocker))
    }
}

#[tokio::test]
async fn a_payment_after_the_snapshot_is_left_out_and_pg_dump_is_not_handed_the_password() -> Result<()> {
    let both = Move::with_merchants(2).await?;
    let flags = format!("--schemas m* --log debug {}", both.meddling(&payment(1, 2, 7))?);
    let ended = both.import(&flags).await.exits(0);
    assert_eq!(both.there(&for_merchants(2, BALANCES)).await?, "-7,7");
    assert_eq!(both.here("postgres", &for_merchants(2, BALANCES)).await?, "0,0");
    let visible =
        fs::read_to_string(both.dir.path().join("pg_dump.arguments"))? + &ended.stdout + &ended.stderr;
    assert!(!visible.contains("flour"));
    Ok(())
}

#[tokio::test]
async fn a_table_that_the_snapshot_can_no_longer_see_is_not_taken_for_empty() -> Result<()> {
    let both = Move::with_merchants(1).await?;
    let flag = both.meddling("TRUNCATE m1.balances; INSERT INTO m1.balances VALUES (1, 3)")?;
    both.import(&format!("--schemas m* {flag}")).await.exits(1).says("balances was truncated or rewritten");
    both.import("--schemas m*").await.exits(0);
    assert_eq!(both.here("m1", "TABLE balances").await?, "1|3");
    Ok(())
}

#[tokio::test]
async fn a_run_after_a_kill_keeps_only_what_equals_its_own_snapshot() -> Result<()> {
    let both = Move::with_merchants(5).await?;
    let (run, blocker) = both.stall_at("m4", "--schemas m* --concurrency 1").await?;
    run.kill().await;
    drop(blocker);
    both.there(&payment(1, 5, 7)).await?;
    both.here("m3", "CREATE TABLE precious AS SELECT 1").await?;

    let report = both.import("--schemas m* --json").await.exits(1).says("written since it was loaded").json();
    let states = [1, 2, 3, 4, 5].map(|n| report["databases"][format!("m{n}")]["state"].clone());
    assert_eq!(states, ["imported", "kept", "failed", "imported", "imported"]);
    assert_eq!(both.here("m3", "TABLE precious; DROP TABLE precious").await?, "1");
    both.import("--schemas m*").await.exits(0).says("5 kept");
    assert_eq!(both.here("postgres", &for_merchants(5, BALANCES)).await?, "-7,0,0,0,7");
    Ok(())
}

#[tokio::test]
async fn it_outlasts_a_node() -> Result<()> {
    let both = Move::with_merchants(8).await?;
    both.there(&for_merchants(8, "INSERT INTO @.entries (cents) SELECT generate_series(1, 20000)")).await?;
    let (run, blocker) = both.stall_at("m1", "--schemas m* --concurrency 4").await?;
    both.cluster.node(1).kill().await;
    drop(blocker);
    run.ended().await.exits(0);
    let sums = for_merchants(8, "SELECT count(*), sum(cents) FROM @.entries");
    assert_eq!(both.here("postgres", &sums).await?, both.there(&sums).await?);
    Ok(())
}

#[tokio::test]
async fn a_run_that_was_overtaken_writes_nothing_more() -> Result<()> {
    let both = Move::with_merchants(1).await?;
    let (first, blocker) = both.stall_at("m1", "--schemas m*").await?;
    first.signal(Signal::STOP);
    drop(blocker);
    both.import("--schemas m*").await.exits(0);
    assert_eq!(both.here("m1", "SELECT nextval('entries_id_seq')").await?, "1");
    // It was about to set the sequence.
    first.signal(Signal::CONT);
    first.ended().await.exits(1);
    assert_eq!(both.here("m1", "SELECT nextval('entries_id_seq')").await?, "2");
    Ok(())
}
