//! Databases are dropped and copied at bad moments.

mod one_node;

use futures::join;
use one_node::{SECOND, ask, on_one_node, restart};
use sim::{Point, Verb};

const MAKE_AGAIN: &str = "CREATE DATABASE shop; CREATE TABLE shop.balance AS SELECT 55 AS cents";

#[test]
fn a_name_needs_no_manifest_of_a_database_that_was_dropped() {
    let at_once = format!("DROP DATABASE shop; {MAKE_AGAIN}");
    let ways: [(&[&str], &[&str]); 5] = [
        (&["DROP DATABASE shop", MAKE_AGAIN], &[]),
        (&["DROP DATABASE IF EXISTS shop"], &[MAKE_AGAIN]),
        (&["DROP DATABASE mill; DROP DATABASE shop"], &[MAKE_AGAIN]),
        (
            &["BEGIN", "TABLE shop.balance", "DROP DATABASE shop", "TABLE mill.balance", "COMMIT"],
            &[MAKE_AGAIN],
        ),
        (&[&at_once], &[]),
    ];
    for ((before, after), is_lost_first) in ways.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        on_one_node(20 * SECOND, async |cluster| {
            cluster.sleep(60 * SECOND).await;
            let manifest = cluster.bucket.keys("/shop/image/").remove(0);
            let mut client = cluster.log_in(0).await.unwrap();
            for sql in before {
                // A read would rightly fail without it, unless it happened to be cached.
                if is_lost_first && sql.starts_with("DROP") {
                    cluster.bucket.lose(&manifest);
                }
                client.query(sql).await.unwrap_or_else(|failure| panic!("{sql}: {failure}"));
            }
            cluster.bucket.lose(&manifest);
            restart(cluster).await;
            for sql in after {
                assert_eq!(ask(cluster, sql).await, "", "{before:?}");
            }
            assert_eq!(ask(cluster, "TABLE shop.balance").await, "55", "{before:?}");
        });
    }
}

#[test]
fn a_copy_that_the_bucket_has_held_up_may_be_tried_again() {
    const COPY: &str = "CREATE DATABASE branch TEMPLATE shop";
    on_one_node(SECOND, async |cluster| {
        let notes = "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
        assert_eq!(ask(cluster, notes).await, "");
        cluster.sleep(10 * SECOND).await;
        let mut client = cluster.log_in(0).await.unwrap();
        client.query("SET statement_timeout = '4.5s'").await.unwrap();
        let pinning = cluster.traps.stall(Point::before(Verb::Put, "/pins/"));
        let release = async {
            cluster.sleep(5 * SECOND).await;
            drop(pinning);
        };
        assert_eq!(join!(client.query(COPY), release).0.err().unwrap().code(), Some("40001"));
        assert_eq!(ask(cluster, COPY).await, "");
    });
}
