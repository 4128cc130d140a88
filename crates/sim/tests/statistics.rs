//! `pg_stat_statements` and `pg_stat_activity` say what a statement has waited for, whichever node owns its database.

#[allow(dead_code)]
mod one_node;

use futures::join;
use lab::client::{Connection, Login};
use one_node::{SECOND, ask, on_the_first_of, restart};
use sim::{Cluster, Point, Verb};

type Client = Connection<Box<dyn host::Stream>>;

async fn tracked(cluster: &Cluster, node: usize) -> Client {
    let mut client = cluster.log_in(node).await.unwrap();
    client.query("SET pg_stat_statements.track = top; SET application_name = watched").await.unwrap();
    client
}

const DOING: &str = "SELECT concat_ws(' ', query_datname, wait_event_type, wait_event) FROM pg_stat_activity \
    WHERE application_name = 'watched'";

/// Which of a statement's times are over half a second. They must add up to its total.
async fn long_times(cluster: &Cluster, query: &str) -> String {
    let long = ["cpu", "lock_wait", "page_wait", "bucket_wait"]
        .map(|it| format!("CASE WHEN {it}_time > 500 THEN '{it}' END"))
        .join(", ");
    let is_whole =
        "abs(cpu_time + lock_wait_time + page_wait_time + bucket_wait_time - total_exec_time) < 0.01";
    let sql =
        format!("SELECT concat({long}) FROM pg_stat_statements WHERE query LIKE '{query}%' AND {is_whole}");
    ask(cluster, &sql).await
}

/// Runs a request while `obstacle` lasts, which is for a second. Gives what the session is shown to be doing meanwhile.
async fn behind<T>(cluster: &Cluster, client: &mut Client, sql: &str, obstacle: T) -> String {
    let watch = async {
        cluster.sleep(SECOND / 2).await;
        let doing = ask(cluster, DOING).await;
        cluster.sleep(SECOND / 2).await;
        drop(obstacle);
        doing
    };
    let (answered, doing) = join!(client.query(sql), watch);
    answered.unwrap();
    doing
}

#[test]
fn waits_for_a_row_and_for_the_bucket_are_told_apart() {
    // From at least one of the two nodes, the owner is another.
    for node in 0..2 {
        on_the_first_of(2, 60 * SECOND, async |cluster| {
            cluster.join(1).await;
            let mut client = tracked(cluster, node).await;
            let holder = async || {
                let mut holder = cluster.log_in(0).await.unwrap();
                holder.query("BEGIN; SELECT FROM mill.balance FOR UPDATE").await.unwrap();
                holder.query("UPDATE mill.balance SET cents = cents + 1").await.unwrap();
                holder
            };
            let write = "UPDATE mill.balance SET cents = 1";
            assert_eq!(behind(cluster, &mut client, write, holder().await).await, "mill Lock transactionid");
            assert_eq!(long_times(cluster, "UPDATE").await, "lock_wait");
            assert_eq!(ask(cluster, DOING).await, "Client ClientRead");

            // This one has to move to a newer snapshot after its wait.
            let mut holder = holder().await;
            client.query("BEGIN; SELECT count(*) FROM mill.balance").await.unwrap();
            let commit = async {
                cluster.sleep(SECOND).await;
                holder.query("COMMIT").await
            };
            let (locked, committed) =
                join!(client.query("SELECT cents FROM mill.balance FOR UPDATE"), commit);
            locked.and(committed).unwrap();
            assert_eq!(long_times(cluster, "SELECT cents").await, "lock_wait");

            client.query("DELETE FROM mill.balance").await.unwrap();
            for (sql, database) in [("COMMIT", "mill"), ("INSERT INTO shop.balance VALUES (1)", "shop")] {
                let stall = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
                assert_eq!(behind(cluster, &mut client, sql, stall).await, format!("{database} IO WALWrite"));
                assert_eq!(long_times(cluster, &sql[..6]).await, "bucket_wait");
            }
        });
    }
}

#[test]
fn a_wait_for_pages_is_told_from_work() {
    on_the_first_of(1, SECOND, async |cluster| {
        let fill = "CREATE TABLE shop.notes (id int PRIMARY KEY, note text); \
            INSERT INTO shop.notes SELECT i, md5(i::text) FROM generate_series(1, 100000) i";
        assert_eq!(ask(cluster, fill).await, "");
        cluster.sleep(10 * SECOND).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT id FROM shop.notes WHERE id = 1").await, "1");
        let mut client = tracked(cluster, 0).await;
        let stall = cluster.traps.stall(Point::before(Verb::Get, "/image/"));
        let read = "SELECT note FROM shop.notes WHERE id = 77777";
        assert_eq!(behind(cluster, &mut client, read, stall).await, "shop IO DataFileRead");
        assert_eq!(long_times(cluster, "SELECT note").await, "page_wait");
    });
}

#[test]
fn a_join_of_several_databases_is_one_call_of_the_clients_statement() {
    on_the_first_of(1, 60 * SECOND, async |cluster| {
        let mut client = tracked(cluster, 0).await;
        let join = "SELECT count(*) FROM shop.balance s, mill.balance m";
        let write = "UPDATE shop.balance SET cents = m.cents FROM mill.balance m";
        // Its wait is a part's.
        let stall = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
        let fences = cluster.traps.stall(Point::before(Verb::Get, "/fence/"));
        behind(cluster, &mut client, join, (stall, fences)).await;
        client.query("SELECT FROM shop.balance, mill.nothing").await.unwrap_err();
        client.query(&format!("BEGIN; TABLE mill.balance; {write}; {join}; {write}; COMMIT")).await.unwrap();
        let all = "SELECT string_agg(concat_ws(' ', calls, rows, query), '; ' ORDER BY query) FROM pg_stat_statements WHERE query <> 'COMMIT'";
        assert_eq!(
            ask(cluster, all).await,
            format!("2 2 {join}; 1 1 TABLE shop.balance; 2 2 {write}").replace("shop.", "public.")
        );
        assert_eq!(long_times(cluster, "SELECT count").await, "bucket_wait");
    });
}

#[test]
fn a_statement_that_outlasts_the_express_path_keeps_all_its_time() {
    on_the_first_of(1, 60 * SECOND, async |cluster| {
        let (mut client, mut holder) = (tracked(cluster, 0).await, cluster.log_in(0).await.unwrap());
        let write = "UPDATE mill.balance SET cents = 1";
        client.query(write).await.unwrap();
        holder.query("BEGIN; SELECT FROM mill.balance FOR UPDATE").await.unwrap();
        let release = async {
            cluster.sleep(4 * SECOND).await;
            holder.query("ROLLBACK").await
        };
        let (written, released) = join!(client.query(write), release);
        written.and(released).unwrap();
        assert_eq!(ask(cluster, "SELECT max(max_exec_time) >= 4000 FROM pg_stat_statements").await, "t");
    });
}

#[test]
fn a_merchant_is_shown_nothing_of_anothers_statements() {
    on_the_first_of(1, 60 * SECOND, async |cluster| {
        let create = "CREATE ROLE clerk LOGIN; GRANT ALL ON DATABASE shop TO clerk";
        assert_eq!(ask(cluster, create).await, "");
        let login = Login { user: "clerk".into(), database: "shop".into(), ..Login::default() };
        let mut clerk = Connection::open(cluster.connect(0).unwrap(), &login).await.unwrap();
        let mut client = tracked(cluster, 0).await;
        client.query("TABLE mill.balance").await.unwrap();
        let stall = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
        let pry = async {
            cluster.sleep(SECOND / 4).await;
            for view in ["pg_stat_activity WHERE query_datname IS NOT NULL", "pg_stat_statements"] {
                assert!(clerk.query(&format!("SELECT FROM {view}")).await.unwrap()[0].rows.is_empty());
            }
        };
        let (doing, ()) = join!(behind(cluster, &mut client, "DELETE FROM mill.balance", stall), pry);
        assert_eq!(doing, "mill IO WALWrite");
    });
}
