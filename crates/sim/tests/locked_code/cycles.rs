//! Cycles of waits that are our own doing, since all the clients lock in one order.

use futures::join;

use super::{Client, SECOND, ask, on_three_nodes};

const ROWS: &str = "CREATE TABLE shop.t AS SELECT generate_series(1, 2) id, 0 n";

fn add(id: usize, rest: &str) -> String {
    format!("UPDATE t SET n = n + 1 WHERE id = {id} {rest}")
}

/// The first has changed row 1 unseen, and loses that lock with the owner. Either of the two may be the last to wait.
#[test]
fn a_commit_that_waits_for_a_row_again_gives_way() {
    for commits_after in [1, 5] {
        on_three_nodes(async |cluster| {
            assert_eq!(ask(cluster, ROWS).await, "");
            let owner = cluster.owner_of("shop").unwrap();
            let (mut first, mut second) =
                join!(Client::new(cluster, owner + 1), Client::new(cluster, owner + 2));
            assert_eq!(first.say(&format!("BEGIN; {}", add(1, ""))).await, "");
            cluster.kill(owner);
            assert!(cluster.until(30 * SECOND, async || second.say("TABLE balance").await == "100").await);
            assert_eq!(second.say(&format!("BEGIN; {}", add(1, "RETURNING n"))).await, "1");
            assert_eq!(first.say(&add(2, "RETURNING n")).await, "1");
            let after = async |seconds, client: &mut Client, sql: String| {
                cluster.sleep(seconds * SECOND).await;
                client.say(&sql).await
            };
            let told =
                join!(after(commits_after, &mut first, "COMMIT".into()), after(3, &mut second, add(2, "")));
            assert_eq!(<[_; 2]>::from(told), ["40001", ""], "{commits_after}");
            assert_eq!(second.say("COMMIT; SELECT n FROM t ORDER BY id").await, "11");
        });
    }
}

/// The first loses its row with the owner, and does not notice, since its next database takes it to a new snapshot of both.
#[test]
fn a_statement_that_waits_for_a_lost_row_gives_way() {
    let [here, there] = ["balance", "mill.public.balance"].map(|it| format!("SELECT FROM {it} FOR UPDATE"));
    let write = "UPDATE balance SET cents = 100";
    let forms = [(&*here, write), (write, write), (write, &*here)];
    for ((lost, again), writes_after) in forms.into_iter().flat_map(|form| [(form, 1), (form, 5)]) {
        on_three_nodes(async |cluster| {
            let owner = cluster.owner_of("shop").unwrap();
            let (mut first, mut second) =
                join!(Client::new(cluster, owner + 1), Client::new(cluster, owner + 2));
            assert_eq!(first.say(&format!("BEGIN; {lost}")).await, "");
            cluster.kill(owner);
            let both = "TABLE mill.public.balance; TABLE balance";
            assert!(cluster.until(30 * SECOND, async || second.say(both).await == "100").await);
            assert_eq!(first.say(&there).await, "");
            assert_eq!(second.say(&format!("BEGIN; {here}")).await, "");
            let after = async |seconds, client: &mut Client, sql| {
                cluster.sleep(seconds * SECOND).await;
                client.say(sql).await
            };
            let told = join!(after(writes_after, &mut first, again), after(3, &mut second, &there));
            assert_eq!(<[_; 2]>::from(told), ["40001", ""], "{lost}; {again}: {writes_after}");
        });
    }
}
