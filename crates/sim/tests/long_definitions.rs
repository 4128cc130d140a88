//! A definition that lets writers go on outlasts its database's owner, whenever that dies.

#[allow(dead_code)]
mod one_node;

use std::{cell::Cell, time::Duration};

use one_node::{SECOND, ask, on_the_first_of};

const TABLE: &str = "CREATE TABLE shop.t AS SELECT generate_series(1, 17000) AS a; \
    ALTER TABLE shop.t ADD CONSTRAINT positive CHECK (a > 0) NOT VALID";

/// Gives how long it took.
fn define(definition: &str, kill_after: Option<Duration>) -> Duration {
    let took = Cell::new(Duration::ZERO);
    on_the_first_of(3, 60 * SECOND, async |cluster| {
        futures::join!(cluster.join(1), cluster.join(2));
        assert_eq!(ask(cluster, TABLE).await, "");
        cluster.sleep(5 * SECOND).await;
        assert_eq!(ask(cluster, "SELECT count(*) FROM shop.t").await, "17000");
        let owner = cluster.owner_of("shop").unwrap();
        let (mut client, began) = (cluster.log_in((owner + 1) % 3).await.unwrap(), cluster.world.now());
        let send = async {
            let answer = client.query(definition).await;
            took.set(cluster.world.now() - began);
            answer.unwrap_or_else(|failure| panic!("its owner died after {kill_after:?}: {failure}"));
            if definition.contains("INDEX") {
                let only_one = "SELECT 1 / (count(*) = 1)::int FROM pg_indexes WHERE schemaname = 'shop'";
                while let Err(failure) = client.query(only_one).await {
                    assert!(failure.to_string().contains("40001"), "{failure}");
                }
            }
        };
        let kill = async {
            cluster.sleep(kill_after.unwrap_or(20 * SECOND)).await;
            cluster.kill(owner);
        };
        futures::join!(send, kill);
    });
    took.get()
}

fn outlasts_its_owner(definition: &str) {
    let whole = define(definition, None);
    for millis in [2, 10, 20, 35, 50, 100, 200] {
        define(definition, Some(whole - Duration::from_millis(millis)));
    }
    define(definition, Some(Duration::from_millis(10)));
}

#[test]
fn a_concurrent_index_outlasts_its_owner() {
    outlasts_its_owner("CREATE INDEX CONCURRENTLY by_a ON shop.t (a)");
}

#[test]
fn an_index_without_a_name_outlasts_its_owner() {
    outlasts_its_owner("CREATE INDEX CONCURRENTLY ON shop.t (a)");
}

#[test]
fn a_validation_outlasts_its_owner() {
    outlasts_its_owner("ALTER TABLE shop.t VALIDATE CONSTRAINT positive");
}
