//! Who may hear a notification, and what it takes to keep them.

#[allow(dead_code)]
mod one_node;

use host::Stream;
use lab::client::{Connection, Login};
use one_node::{SECOND, ask, on_one_node};
use sim::Cluster;

type Client = Connection<Box<dyn Stream>>;

async fn listener(cluster: &Cluster, user: &str, database: &str, channel: &str) -> Client {
    let login = Login { user: user.into(), password: Some("secret".into()), database: database.into() };
    let mut client = Connection::open(cluster.connect(0).unwrap(), &login).await.unwrap();
    client.query(&format!("LISTEN {channel}")).await.unwrap();
    client
}

/// What it is told until it has heard nothing for a second.
async fn heard(cluster: &Cluster, client: &mut Client) -> String {
    while let Some(received) = cluster.world.timeout(SECOND, client.await_notification()).await {
        if received.is_err() {
            return "closed".into();
        }
    }
    Vec::from_iter(client.notifications.drain(..).map(|(channel, payload)| format!("{channel}={payload}")))
        .join(" ")
}

async fn notify_everywhere(cluster: &Cluster, payload: &str) {
    for database in ["shop", "mill", "postgres"] {
        assert_eq!(
            ask(cluster, &format!("SET search_path = {database}; NOTIFY outbox, '{payload}'")).await,
            ""
        );
    }
}

#[test]
fn a_role_hears_only_the_databases_that_it_may_read() {
    on_one_node(60 * SECOND, async |cluster| {
        let role =
            "CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT SELECT ON DATABASE shop, postgres TO clerk";
        assert_eq!(ask(cluster, role).await, "");
        let mut platform = listener(cluster, "postgres", "postgres", "outbox").await;
        let mut of_mill = listener(cluster, "postgres", "postgres", "\"mill.outbox\"").await;
        let mut pooled = listener(cluster, "clerk", "postgres", "outbox").await;
        let mut in_shop = listener(cluster, "clerk", "shop", "outbox").await;
        assert_eq!(ask(cluster, "SET search_path = shop; NOTIFY \"mill.outbox\", 'forged'").await, "");
        notify_everywhere(cluster, "1").await;
        assert_eq!(heard(cluster, &mut platform).await, "shop.outbox=1 mill.outbox=1 outbox=1");
        assert_eq!(heard(cluster, &mut of_mill).await, "mill.outbox=1");
        assert_eq!(heard(cluster, &mut pooled).await, "shop.outbox=1 outbox=1");
        assert_eq!(heard(cluster, &mut in_shop).await, "outbox=1");
        for sql in ["NOTIFY outbox", "SELECT pg_notify('outbox', '')", "DO 'BEGIN NOTIFY outbox; END'"] {
            assert_eq!(in_shop.query(sql).await.unwrap_err().code(), Some("42501"), "{sql}");
        }

        let change = "REVOKE ALL ON DATABASE shop FROM clerk; GRANT SELECT ON DATABASE mill TO clerk";
        assert_eq!(ask(cluster, change).await, "");
        cluster.sleep(5 * SECOND).await;
        notify_everywhere(cluster, "2").await;
        assert_eq!(heard(cluster, &mut pooled).await, "mill.outbox=2 outbox=2");
        assert!(!heard(cluster, &mut in_shop).await.contains('2') && in_shop.notifications.is_empty());
    });
}

#[test]
fn unlisten_loses_none_of_the_sessions_own_notifications() {
    // Either they are slow to come, or they are more than a commit's answer waits for.
    for (lag, count) in [(SECOND / 6, 1), (SECOND / 1000, 100)] {
        for end in ["UNLISTEN outbox", "UNLISTEN *", "DISCARD ALL"] {
            one_node::on_the_first_of(2, 60 * SECOND, async |cluster| {
                cluster.join(1).await;
                cluster.sleep(20 * SECOND).await;
                let mut client =
                    cluster.log_in_to(1 - cluster.owner_of("shop").unwrap(), "shop").await.unwrap();
                client.query("LISTEN outbox; LISTEN other").await.unwrap();
                cluster.wires.set_link_lag(0, 1, lag);
                let notify = format!(
                    "SELECT pg_notify('outbox', n || repeat('x', 7000)) FROM generate_series(1, {count}) n"
                );
                client.query(&notify).await.unwrap();
                client.query(end).await.unwrap();
                assert_eq!(client.notifications.len(), count, "{end}");
            });
        }
    }
}

#[test]
fn a_role_that_may_only_connect_hears_nothing() {
    on_one_node(60 * SECOND, async |cluster| {
        let role = "CREATE ROLE clerk LOGIN PASSWORD 'secret';
            GRANT CONNECT ON DATABASE shop TO clerk; GRANT SELECT ON DATABASE mill TO clerk";
        assert_eq!(ask(cluster, role).await, "");
        let mut pooled = listener(cluster, "clerk", "postgres", "outbox").await;
        notify_everywhere(cluster, "1").await;
        assert_eq!(heard(cluster, &mut pooled).await, "mill.outbox=1");
    });
}

/// The listener is in a transaction from before the first merchant's notification until after its own grant.
#[test]
fn a_grant_does_not_reach_the_notifications_of_an_earlier_database_of_that_name() {
    on_one_node(60 * SECOND, async |cluster| {
        let role =
            "CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT SELECT ON DATABASE shop, postgres TO clerk";
        assert_eq!(ask(cluster, role).await, "");
        let mut clerk = listener(cluster, "clerk", "postgres", "outbox").await;
        clerk.query("BEGIN").await.unwrap();
        for (grant, payload) in [("", "a stranger"), ("GRANT SELECT ON DATABASE shop TO clerk;", "its own")] {
            let notify = format!("{grant} SET search_path = shop; NOTIFY outbox, '{payload}'");
            for sql in ["DROP DATABASE shop", "CREATE DATABASE shop", &notify] {
                assert_eq!(ask(cluster, sql).await, "");
            }
        }
        cluster.sleep(3 * SECOND).await;
        clerk.query("COMMIT").await.unwrap();
        assert_eq!(heard(cluster, &mut clerk).await, "shop.outbox=its own");
    });
}

#[test]
fn a_flood_ends_only_the_listeners_that_have_fallen_behind_it() {
    on_one_node(60 * SECOND, async |cluster| {
        let mut of_shop = listener(cluster, "postgres", "shop", "outbox; COMMIT; BEGIN").await;
        let mut of_mill = listener(cluster, "postgres", "mill", "outbox; COMMIT; BEGIN").await;
        let mut of_other_channel = listener(cluster, "postgres", "postgres", "other").await;
        notify_everywhere(cluster, "1").await;
        let flood = |count| {
            format!(
                "SET search_path = shop; SELECT count(pg_notify('outbox', repeat('x', 7000) || n)) FROM generate_series(1, {count}) n"
            )
        };
        assert!(ask(cluster, &flood(1200)).await.contains("54000"));
        for _ in 0..6 {
            assert_eq!(ask(cluster, &flood(1000)).await, "1000");
        }
        assert_eq!(ask(cluster, "NOTIFY other").await, "");
        for client in [&mut of_shop, &mut of_mill] {
            client.query("COMMIT").await.unwrap();
        }
        assert_eq!(heard(cluster, &mut of_shop).await, "closed");
        assert_eq!(heard(cluster, &mut of_mill).await, "outbox=1");
        assert_eq!(heard(cluster, &mut of_other_channel).await, "other=");
    });
}

#[test]
fn a_query_that_also_asks_about_its_session_notifies() {
    on_one_node(60 * SECOND, async |cluster| {
        let mut hearer = listener(cluster, "postgres", "shop", "jobs").await;
        let mut sender = cluster.log_in_to(0, "shop").await.unwrap();
        for condition in ["txid_current() > 0", "pg_backend_pid() > 0", "pg_try_advisory_xact_lock(1)"] {
            sender.query(&format!("SELECT pg_notify('jobs', 'go') WHERE {condition}")).await.unwrap();
            assert_eq!(heard(cluster, &mut hearer).await, "jobs=go", "{condition}");
        }
    });
}

#[test]
fn a_merchants_listeners_take_turns_and_its_neighbours_do_not_wait_for_them() {
    on_one_node(60 * SECOND, async |cluster| {
        let roles = "CREATE ROLE crowd LOGIN PASSWORD 'secret'; GRANT SELECT ON DATABASE shop TO crowd; \
            CREATE ROLE miller LOGIN PASSWORD 'secret'; GRANT SELECT ON DATABASE mill TO miller";
        assert_eq!(ask(cluster, roles).await, "");
        let mut clients = vec![listener(cluster, "miller", "mill", "outbox").await];
        for _ in 0..100 {
            clients.push(listener(cluster, "crowd", "shop", "outbox").await);
        }
        let flood =
            "SELECT count(pg_notify('outbox', n || repeat('x', 7900))) FROM generate_series(1, 250) n";
        assert_eq!(
            ask(cluster, &format!("SET search_path = shop; {flood}; SET search_path = mill; {flood}")).await,
            "250"
        );
        let began = cluster.world.now();
        let times = futures::future::join_all(clients.iter_mut().map(async |client| {
            for _ in 0..250 {
                if client.notifications.is_empty() {
                    client.await_notification().await.unwrap();
                }
                client.notifications.pop();
            }
            cluster.world.now() - began
        }))
        .await;
        // A share is about 50 MB a second, and the crowd is sent 200.
        let (neighbour, slowest) = (times[0], *times.iter().max().unwrap());
        assert!(
            neighbour < SECOND && (2 * SECOND..20 * SECOND).contains(&slowest),
            "{neighbour:?} and {slowest:?}"
        );
    });
}

#[test]
fn a_dot_names_a_database_only_if_there_is_one() {
    on_one_node(60 * SECOND, async |cluster| {
        let notify = async |database: &str, channel: &str| {
            assert_eq!(
                ask(cluster, &format!("SET search_path = {database}; NOTIFY \"{channel}\"")).await,
                ""
            );
        };
        let mut platform = listener(cluster, "postgres", "postgres", "\"invoice.paid\"").await;
        notify("shop", "invoice.paid").await;
        assert_eq!(heard(cluster, &mut platform).await, "shop.invoice.paid=");

        assert_eq!(ask(cluster, "CREATE DATABASE invoice").await, "");
        cluster.sleep(2 * SECOND).await;
        notify("shop", "invoice.paid").await;
        notify("invoice", "paid").await;
        assert_eq!(heard(cluster, &mut platform).await, "invoice.paid=");

        let long = "é".repeat(31);
        let mut platform = listener(cluster, "postgres", "postgres", &format!("\"invoice.{long}\"")).await;
        notify("invoice", &long).await;
        assert_eq!(heard(cluster, &mut platform).await, format!("invoice.{long}="));
    });
}

#[test]
fn the_listeners_of_an_idle_database_outlast_a_shutdown() {
    one_node::on_the_first_of(2, 60 * SECOND, async |cluster| {
        cluster.join(1).await;
        cluster.sleep(5 * SECOND).await;
        for name in (0..20).map(|n| format!("m{n}")) {
            assert_eq!(ask(cluster, &format!("CREATE DATABASE {name}")).await, "");
            if cluster.owner_of(&name) == Some(1) {
                let mut worker = listener(cluster, "postgres", &name, "outbox").await;
                cluster.sleep(20 * SECOND).await;
                cluster.shut_down(1).await;
                cluster.sleep(5 * SECOND).await;
                assert_eq!(ask(cluster, &format!("SET search_path = {name}; NOTIFY outbox")).await, "");
                let told = heard(cluster, &mut worker).await;
                assert_eq!(told, "outbox=", "a shutdown ended a listener of another node");
                return;
            }
        }
        panic!("the second node has no database");
    });
}

#[test]
fn a_notification_outlasts_its_databases_drop_and_is_not_for_the_next_of_that_name() {
    on_one_node(60 * SECOND, async |cluster| {
        let role = "CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT SELECT ON DATABASE postgres TO clerk";
        assert_eq!(ask(cluster, role).await, "");
        let mut platform = listener(cluster, "postgres", "postgres", "outbox").await;
        let mut clerk = listener(cluster, "clerk", "postgres", "outbox").await;
        for sql in [
            "SET search_path = shop; NOTIFY outbox, '1'; DROP DATABASE shop",
            "SET search_path = mill; NOTIFY outbox, '2'; DROP DATABASE mill; CREATE DATABASE mill; \
             NOTIFY outbox, '3'; GRANT SELECT ON DATABASE mill TO clerk",
        ] {
            assert_eq!(ask(cluster, sql).await, "");
        }
        assert_eq!(heard(cluster, &mut platform).await, "shop.outbox=1 mill.outbox=2 mill.outbox=3");
        assert!(!heard(cluster, &mut clerk).await.contains('2'));
    });
}
