//! Where a slot must stop, and where it must not.

use super::{CREATE, INSERTS, SECOND, ask, ask_as, consume, on_one_node, until_it_fails};

const PUBLISH: &str = "CREATE PUBLICATION feed FOR TABLE dues";
const DROP: &str = "DROP PUBLICATION feed";
const WRITE: &str = "INSERT INTO dues VALUES (1)";

#[test]
fn a_slot_stops_exactly_if_its_tables_changed_while_its_publication_was_missing() {
    let replace = format!("{DROP}; {PUBLISH}");
    for database in ["shop", "postgres"] {
        for (steps, expected) in [
            (&["CREATE PUBLICATION earlier FOR TABLE dues", CREATE, WRITE, PUBLISH][..], "42704"),
            (&[CREATE, "UPDATE dues SET n = 2", PUBLISH], "42704"),
            (&[PUBLISH, CREATE, DROP, WRITE, PUBLISH], "42704"),
            (&[PUBLISH, CREATE, &replace, DROP, WRITE, PUBLISH, &replace], "42704"),
            (&[CREATE, "DROP TABLE dues; CREATE TABLE dues AS SELECT 7 AS n", PUBLISH], "42704"),
            (
                &[PUBLISH, CREATE, DROP, "DROP TABLE dues; CREATE TABLE dues AS SELECT 7 AS n", PUBLISH],
                "42704",
            ),
            (&["CREATE PUBLICATION feed", CREATE, DROP, WRITE, PUBLISH], "42704"),
            (&["CREATE PUBLICATION feed", CREATE, DROP, PUBLISH], "1"),
            (&[CREATE, "DROP TABLE dues; CREATE TABLE dues (n int)", PUBLISH], "1"),
            (&[CREATE, "CREATE TABLE other AS SELECT 1", "CREATE INDEX ON dues (n)", PUBLISH], "1"),
            (&[PUBLISH, CREATE, WRITE, DROP, PUBLISH], "2"),
            (&[PUBLISH, CREATE, WRITE, &replace], "2"),
            (&[PUBLISH, CREATE, DROP, "ALTER TABLE dues ADD note text", PUBLISH], "1"),
            (
                &[
                    PUBLISH,
                    CREATE,
                    "ALTER PUBLICATION feed RENAME TO x",
                    WRITE,
                    "ALTER PUBLICATION x RENAME TO feed",
                ],
                "2",
            ),
        ] {
            on_one_node(100 * SECOND, async |cluster| {
                let own = async |sql| ask_as(cluster, "postgres", database, sql).await;
                for &sql in ["CREATE TABLE dues AS SELECT 0 AS n"].iter().chain(steps).chain([&WRITE]) {
                    assert_eq!(own(sql).await, if sql == CREATE { "slot" } else { "" });
                }
                assert_eq!(own(INSERTS).await, expected, "{database}: {steps:?}");
            });
        }
    }
}

#[test]
fn no_change_passes_while_a_name_is_given_up_wherever_the_commits_fall() {
    let outbox = "INSERT INTO dues VALUES (5); DELETE FROM dues WHERE n = 5";
    let swap =
        format!("{WRITE}; CREATE TABLE new AS TABLE dues; DROP TABLE dues; ALTER TABLE new RENAME TO dues");
    for leave in [DROP, "ALTER PUBLICATION feed RENAME TO x; DROP PUBLICATION x"] {
        for change in [WRITE, "UPDATE dues SET n = 2", "TRUNCATE dues", "DELETE FROM dues", outbox, &swap] {
            for [first, second] in [["", ""], ["COMMIT;", ""], ["", "COMMIT;"], ["COMMIT;"; 2]] {
                on_one_node(100 * SECOND, async |cluster| {
                    let own = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
                    let gap = format!("{leave}; {first} {change}; {second} {PUBLISH}");
                    for sql in ["CREATE TABLE dues (n int)", PUBLISH, CREATE, WRITE, &gap, WRITE] {
                        assert_eq!(own(sql).await, if sql == CREATE { "slot" } else { "" }, "{sql}");
                    }
                    assert_eq!([own(INSERTS).await, own(INSERTS).await], ["1", "42704"], "{gap}");
                    let listed = "SELECT pubname FROM pg_publication UNION SELECT pubname FROM pg_publication_tables \
                        UNION SELECT 'member' FROM pg_publication_rel";
                    assert_eq!(own(&format!("{DROP}; {listed}")).await, "");
                    assert_eq!(own("ALTER TABLE dues SET UNLOGGED").await, "");
                });
            }
        }
    }
}

#[test]
fn what_is_before_a_gap_is_sent_first() {
    on_one_node(100 * SECOND, async |cluster| {
        let own = async |sql| ask_as(cluster, "postgres", "shop", sql).await;
        for sql in ["CREATE TABLE dues (n int)", PUBLISH, CREATE, WRITE, DROP, WRITE, PUBLISH, WRITE] {
            assert_eq!(own(sql).await, if sql == CREATE { "slot" } else { "" });
        }
        assert_eq!([own(INSERTS).await, own(INSERTS).await], ["1", "42704"]);
    });
}

#[test]
fn a_running_stream_does_not_pass_such_a_gap() {
    on_one_node(100 * SECOND, async |cluster| {
        let own = async |sql| ask_as(cluster, "postgres", "shop", sql).await;
        assert_eq!(
            [own("CREATE TABLE dues (n int)").await, own(PUBLISH).await, own(CREATE).await],
            ["", "", "slot"]
        );
        let running = consume(cluster, "postgres", "shop").await;
        for sql in [DROP, WRITE, PUBLISH, WRITE] {
            assert_eq!(own(sql).await, "");
        }
        let stops = async |mut consumer| {
            let (rows, failure) = until_it_fails(&mut consumer).await;
            assert_eq!((rows, failure.code()), (0, Some("42704")), "{failure}");
        };
        stops(running).await;
        stops(consume(cluster, "postgres", "shop").await).await;
    });
}

#[test]
fn rows_that_come_under_row_security_before_their_commit_stop_a_reader() {
    let hide = |table: &str| format!("ALTER TABLE {table} ENABLE ROW LEVEL SECURITY");
    let attach = format!("{}; ALTER TABLE wallet ATTACH PARTITION cards DEFAULT", hide("wallet"));
    for (then, expected) in [(hide("cards"), "42501"), (attach, "42501"), (hide("wallet"), "2000")] {
        on_one_node(100 * SECOND, async |cluster| {
            let fill = format!(
                "CREATE TABLE cards (n int); INSERT INTO cards SELECT generate_series(1, 2000); {then}"
            );
            for (role, sql, answer) in [
                ("postgres", "CREATE ROLE clerk LOGIN; GRANT SELECT ON DATABASE shop TO clerk", ""),
                ("postgres", "CREATE TABLE wallet (n int) PARTITION BY LIST (n)", ""),
                ("postgres", "CREATE PUBLICATION feed FOR ALL TABLES", ""),
                ("clerk", CREATE, "slot"),
                ("postgres", &fill, ""),
                ("clerk", INSERTS, expected),
            ] {
                assert_eq!(ask_as(cluster, role, "shop", sql).await, answer, "{then}");
            }
        });
    }
}

#[test]
fn a_copy_without_hidden_rows_stops_no_reader() {
    on_one_node(100 * SECOND, async |cluster| {
        for sql in [
            "CREATE ROLE clerk LOGIN; GRANT SELECT ON ALL DATABASES TO clerk",
            "CREATE TABLE shop.cards (n int); ALTER TABLE shop.cards ENABLE ROW LEVEL SECURITY",
            "CREATE PUBLICATION feed FOR TABLE cards WITH (databases = 'copy*')",
        ] {
            assert_eq!(ask(cluster, sql).await, "");
        }
        assert_eq!(ask_as(cluster, "clerk", "postgres", CREATE).await, "slot");
        for (sql, expected) in [
            ("CREATE DATABASE copy1 TEMPLATE shop", "0"),
            ("DROP DATABASE copy1", "0"),
            ("INSERT INTO shop.cards VALUES (1)", "0"),
            ("CREATE DATABASE copy2 TEMPLATE shop", "42501"),
        ] {
            assert_eq!(ask(cluster, sql).await, "");
            assert_eq!(ask_as(cluster, "clerk", "postgres", INSERTS).await, expected, "{sql}");
        }
    });
}

#[test]
fn a_dropped_publication_does_not_limit_the_size_of_a_write() {
    for (write, expected) in [
        ("DELETE FROM dues", "42704"),
        ("DELETE FROM dues WHERE n > 1", "42704"),
        ("UPDATE dues SET n = -n", "42704"),
        ("DELETE FROM dues WHERE n < 0", "0"),
    ] {
        on_one_node(100 * SECOND, async |cluster| {
            let own = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
            let fill = "CREATE TABLE dues AS SELECT generate_series(1, 100000) AS n";
            // Within one transaction, only the table's mark can stop the slot.
            let gap = format!("SET bucketbound.statement_memory = '4MB'; {DROP}; {write}; {PUBLISH}");
            for sql in [fill, PUBLISH, CREATE, &gap] {
                assert_eq!(own(sql).await, if sql == CREATE { "slot" } else { "" }, "{sql}");
            }
            assert_eq!(own(INSERTS).await, expected, "{write}");
        });
    }
}

#[test]
fn no_change_passes_however_many_other_publications_come_and_go() {
    let each = |count, sql: &str| String::from_iter((0..count).map(|n| sql.replace('#', &n.to_string())));
    let (create, drop) = ("CREATE PUBLICATION other#;", "DROP PUBLICATION other#;");
    let alter = "ALTER PUBLICATION other# SET (publish = 'insert');";
    let outbox = "INSERT INTO dues VALUES (5); DELETE FROM dues";
    for (before, between, expected) in [
        (String::new(), each(8, &[create, drop].concat()) + outbox, "42704"),
        (String::new(), each(30, &[create, drop].concat()) + outbox, "42704"),
        (String::new(), each(30, &[create, drop, "COMMIT;"].concat()) + outbox, "42704"),
        (each(30, create), each(30, drop) + outbox, "42704"),
        (each(30, create), each(30, drop) + &each(30, create), "0"),
        (each(30, create), each(30, drop) + &each(30, &[create, alter].concat()), "0"),
    ] {
        for start in [[PUBLISH, CREATE], [CREATE, PUBLISH]] {
            on_one_node(100 * SECOND, async |cluster| {
                let own = async |sql: &str| ask_as(cluster, "postgres", "shop", sql).await;
                let set_up = format!(
                    "{before} CREATE TABLE dues (n int PRIMARY KEY); CREATE PUBLICATION kept FOR TABLE balance"
                );
                for sql in [
                    &set_up,
                    start[0],
                    start[1],
                    WRITE,
                    DROP,
                    &between,
                    PUBLISH,
                    "INSERT INTO balance VALUES (1)",
                ] {
                    assert_eq!(own(sql).await, if sql == CREATE { "slot" } else { "" }, "{sql}");
                }
                let bystander = INSERTS.replace("'feed'", "'kept'").replace("slot_get", "slot_peek");
                let answers = [own(&bystander).await, own(INSERTS).await, own(INSERTS).await];
                assert_eq!(answers, ["1", "1", expected], "{between}");
            });
        }
    }
}
