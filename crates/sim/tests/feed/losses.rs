//! The fleet's feed, once a damaged database has been dropped.

use super::{CREATE, INSERTS, SECOND, ask, ask_as, on_one_node, one_node::restart};

/// The drop is still in memory, in a dead node's log, or in a snapshot.
#[test]
fn a_slot_stops_if_it_lacks_changes_that_a_drop_has_given_up_and_otherwise_goes_on() {
    for (is_behind, restarts, seconds) in (0..8).map(|case| (case & 1 > 0, case & 2 > 0, case / 4 * 60)) {
        on_one_node(20 * SECOND, async |cluster| {
            let fleet = async |sql| ask_as(cluster, "postgres", "postgres", sql).await;
            assert_eq!(fleet("CREATE PUBLICATION feed FOR ALL TABLES WITH (databases = '*')").await, "");
            assert_eq!(fleet(CREATE).await, "slot");
            let payment = "INSERT INTO shop.balance VALUES (-1); INSERT INTO mill.balance VALUES (1)";
            assert_eq!(ask(cluster, payment).await, "");
            assert_eq!(ask(cluster, "INSERT INTO mill.balance VALUES (0)").await, "");
            cluster.sleep(60 * SECOND).await;
            if !is_behind {
                assert_eq!(fleet(INSERTS).await, "3");
            }
            cluster.bucket.lose(&cluster.bucket.keys("/shop/image/")[0]);
            restart(cluster).await;
            assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
            assert_eq!(ask(cluster, "INSERT INTO mill.balance VALUES (0)").await, "");
            cluster.sleep(seconds * SECOND).await;
            if restarts {
                restart(cluster).await;
            }
            assert_eq!(
                fleet(INSERTS).await,
                if is_behind { "XX001" } else { "1" },
                "{restarts}, {seconds} s"
            );
        });
    }
}
