//! The fleet's feed, once a damaged database has been dropped.

use super::{CREATE, SECOND, ask, ask_as, consume, on_one_node, one_node::restart, until_it_fails};

/// The drop is still in memory, in a dead node's log, or in a snapshot.
#[test]
fn a_slot_stops_before_a_payment_of_which_a_drop_has_given_up_one_half() {
    for (restarts, seconds) in [(false, 0), (true, 0), (false, 60), (true, 60)] {
        on_one_node(20 * SECOND, async |cluster| {
            let fleet = async |sql| ask_as(cluster, "postgres", "postgres", sql).await;
            assert_eq!(fleet("CREATE PUBLICATION feed FOR ALL TABLES WITH (databases = '*')").await, "");
            assert_eq!(fleet(CREATE).await, "slot");
            let payment = "INSERT INTO shop.balance VALUES (-1); INSERT INTO mill.balance VALUES (1)";
            assert_eq!(ask(cluster, payment).await, "");
            cluster.sleep(60 * SECOND).await;
            cluster.bucket.lose(&cluster.bucket.keys("/shop/image/")[0]);
            restart(cluster).await;
            assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
            cluster.sleep(seconds * SECOND).await;
            if restarts {
                restart(cluster).await;
            }
            let (rows, failure) = until_it_fails(&mut consume(cluster, "postgres", "postgres").await).await;
            assert_eq!((rows, failure.code()), (0, Some("XX001")), "{failure}");
        });
    }
}
