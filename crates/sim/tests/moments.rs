//! A fleet table's moment, beside reads of the present.

#[allow(dead_code, reason = "other tests use the rest")]
mod one_node;

use std::time::Duration;

use futures::join;
use one_node::{ask, on_the_first_of};
use sim::{Point, Verb};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_fleet_table_and_the_present_agree_on_the_order_of_two_writes() {
    on_the_first_of(3, 60 * SECOND, async |cluster| {
        join!(cluster.join(1), cluster.join(2));
        let names = Vec::from_iter((0..8).map(|number| format!("d{number}")));
        for name in &names {
            ask(cluster, &format!("CREATE DATABASE {name}; CREATE TABLE {name}.t AS SELECT 0 AS n")).await;
        }
        ask(cluster, "CREATE FOREIGN TABLE t (database name, n int) SERVER fleet OPTIONS (databases 'd*')")
            .await;
        cluster.sleep(30 * SECOND).await;
        assert_eq!(ask(cluster, "SELECT sum(n) FROM t").await, "0");
        let on = |node| names.iter().find(|name| cluster.owner_of(name) == Some(node)).unwrap();
        let (slow, quick) = (on(1), on(2));
        let (early, late) = (format!("UPDATE {slow}.t SET n = 1"), format!("UPDATE {quick}.t SET n = 2"));
        let read = format!("TABLE {slow}.t");
        ask(cluster, &read).await;

        let stall = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(1));
        let of_fleet = async {
            cluster.sleep(SECOND / 20).await;
            ask(cluster, "SELECT sum(n) FROM t").await
        };
        let of_present = async {
            cluster.sleep(SECOND / 5).await;
            ask(cluster, &late).await;
            let seen = cluster.world.timeout(SECOND / 2, ask(cluster, &read)).await;
            drop(stall);
            seen
        };
        let (_, sum, seen) = join!(ask(cluster, &early), of_fleet, of_present);
        assert_ne!(
            (&*sum, seen.as_deref()),
            ("1", Some("0")),
            "two readers saw two writes in opposite orders"
        );
    });
}

#[test]
fn a_moment_that_is_asked_for_after_begin_holds_every_commit_before_the_question() {
    on_the_first_of(1, 60 * SECOND, async |cluster| {
        let mut client = cluster.log_in(0).await.unwrap();
        client.query("BEGIN").await.unwrap();
        ask(cluster, "UPDATE shop.balance SET cents = 7").await;
        let told = client.query("SELECT now()").await.unwrap();
        let moment = told[0].rows[0].text(0).unwrap();
        let read = format!("SET bucketbound.as_of = '{moment}'; SELECT cents FROM shop.balance");
        assert_eq!(ask(cluster, &read).await, "7");
    });
}
