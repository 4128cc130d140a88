//! What savepoints and `currval` cost.

#[allow(dead_code)]
mod one_node;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use one_node::{SECOND, ask, on_one_node};
use sim::{Cluster, Story};

/// Of 32 clients on one row.
async fn commits_in_five_seconds(cluster: &Cluster, middle: &str) -> usize {
    let request = format!(
        "BEGIN; UPDATE balance SET cents = cents + 1 RETURNING cents, nextval('s'); {middle}; COMMIT"
    );
    let end = cluster.world.now() + 5 * SECOND;
    let client = async |_| {
        let (mut client, mut commits) = (cluster.log_in_to(0, "shop").await.unwrap(), 0);
        while cluster.world.now() < end {
            client.query(&request).await.unwrap();
            commits += 1;
        }
        commits
    };
    join_all((0..32).map(client)).await.into_iter().sum()
}

#[test]
fn a_whole_transaction_with_savepoints_or_currval_is_as_fast_as_any_other() {
    on_one_node(60 * SECOND, async |cluster| {
        assert_eq!(ask(cluster, "CREATE SEQUENCE shop.s").await, "");
        let mut commits = Vec::new();
        for middle in
            ["", "SELECT currval('s'), lastval()", "SAVEPOINT a; DELETE FROM balance; ROLLBACK TO a"]
        {
            commits.push(commits_in_five_seconds(cluster, middle).await);
        }
        println!("{commits:?}");
        assert!(commits.iter().all(|&count| count > commits[0] * 9 / 10), "{commits:?}");
        assert_eq!(
            ask(cluster, "TABLE shop.balance").await,
            (100 + commits.iter().sum::<usize>()).to_string()
        );
    });
}

#[test]
fn a_rollback_runs_nothing_again() {
    const ROUNDS: usize = 300;
    static RUNS: AtomicUsize = AtomicUsize::new(0);
    async fn play(cluster: &Cluster) -> Result<(), sim::Halt> {
        let mut client = cluster.log_in_to(0, "d0").await.unwrap();
        client
            .query("BEGIN; CREATE TABLE counted (id serial PRIMARY KEY); SAVEPOINT outermost")
            .await
            .unwrap();
        for _ in 0..ROUNDS {
            client.query("INSERT INTO counted DEFAULT VALUES; SAVEPOINT s").await.unwrap();
            client.query("INSERT INTO counted VALUES (DEFAULT), (1)").await.unwrap_err();
            client.query("ROLLBACK TO s; RELEASE s").await.unwrap();
        }
        let last = client
            .query("ROLLBACK TO outermost; SELECT nextval('counted_id_seq') + count(*) FROM counted")
            .await
            .unwrap();
        assert_eq!(last[1].rows[0].integer(0), Some(2 * ROUNDS as i64 + 1));
        client.query("COMMIT").await.unwrap();
        Ok(())
    }
    let prepare = |setup: &mut sim::Setup| {
        (Story::named("a_whole_transaction_never_conflicts").unwrap().prepare)(setup);
        setup.node.planted_bug =
            Some(|it| _ = RUNS.fetch_add(it.template.starts_with("INSERT INTO counted").into(), Relaxed));
    };
    Story { name: "rollbacks", prepare, play: |cluster| Box::pin(play(cluster)) }.run(0).result.unwrap();
    // Once each, and perhaps a few more times for COMMIT.
    assert!((2 * ROUNDS..10 * ROUNDS).contains(&RUNS.load(Relaxed)), "{RUNS:?}");
}
