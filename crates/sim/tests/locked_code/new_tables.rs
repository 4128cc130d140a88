//! Open transactions number their new tables from the same point, and must not take each other's for their own.

use super::{on_three_nodes, two_after};

const CREATIONS: [&str; 4] = [
    "CREATE TABLE T (id int PRIMARY KEY); INSERT INTO T VALUES (1)",
    "CREATE TABLE T AS SELECT 1 AS id",
    "DO $$ BEGIN CREATE TABLE T (id int PRIMARY KEY); INSERT INTO T VALUES (1); END $$",
    "CREATE TABLE T (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE T_all PARTITION OF T DEFAULT;
    INSERT INTO T VALUES (1)",
];

const USES: [&str; 5] = [
    "SELECT id FROM T FOR UPDATE SKIP LOCKED",
    "SELECT id FROM T FOR UPDATE NOWAIT",
    "UPDATE T SET id = 1 RETURNING id",
    "LOCK T NOWAIT; SELECT id FROM T",
    "ALTER TABLE T ADD note text; SELECT id FROM T",
];

#[test]
fn a_new_table_shares_no_lock_with_that_of_another_transaction() {
    on_three_nodes(async |cluster| {
        let (mut first, mut second) = two_after(cluster, "SELECT").await;
        for client in [&mut first, &mut second] {
            client.say("SET lock_timeout = 100").await;
        }
        let on = |sql: &str, table: &str| {
            sql.replace(" T ", &format!(" {table} ")).replace(" T_", &format!(" {table}_"))
        };
        // The second's table is its own too, or has been committed under the number that the first has given to its own.
        for (creation, between) in
            CREATIONS.into_iter().flat_map(|it| [(it, "SELECT"), (it, "COMMIT; BEGIN")])
        {
            assert_eq!(first.say(&on(&format!("BEGIN; {creation}"), "one")).await, "");
            assert_eq!(second.say(&on(&format!("BEGIN; {creation}; {between}"), "two")).await, "");
            for usage in USES {
                for (client, table) in [(&mut first, "one"), (&mut second, "two")] {
                    // A plain query first fixes the snapshot.
                    client.say("TABLE noise").await;
                    let told = client.say(&on(&format!("{usage} "), table)).await;
                    assert_eq!(told, "1", "{creation}; {between}; {usage}: {table}");
                }
            }
            first.say("ROLLBACK").await;
            assert_eq!(second.say("ROLLBACK; DROP TABLE IF EXISTS two").await, "");
        }
    });
}
