//! Locks that are asked for between a write's run and its commit.

use futures::join;
use sim::Cluster;

use super::{Client, SECOND, disturb, function, on_three_nodes, two_after};

const TAKE: &str = "BEGIN; SELECT FROM accounts FOR UPDATE";
const SEEN: &str = "SELECT (SELECT sum(cents) FROM accounts) || ':' || (SELECT count(*) FROM inbox)";
const CREDIT: &str = "UPDATE accounts SET cents = cents + 1";

/// Each row that is put in `inbox` does this, and takes so many seconds.
async fn with_slow_inbox(cluster: &Cluster, key: &str, effect: &str, seconds: u32) -> (Client, Client) {
    let body = format!("PERFORM count(*) FROM generate_series(1, 200000); {effect}; RETURN NULL");
    let set_up = format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, cents int);
        INSERT INTO accounts VALUES (1, 100); CREATE TABLE inbox (account int {key}); {};
        CREATE TRIGGER slow AFTER INSERT ON inbox FOR EACH ROW EXECUTE FUNCTION slow()",
        function("slow()", "trigger", &body)
    );
    let clients = two_after(cluster, &set_up).await;
    cluster.process(cluster.owner_of("shop").unwrap(), |owner| owner.set_long_work(seconds * SECOND));
    clients
}

async fn copy(writer: &mut Client) {
    writer.0.copy_in("COPY inbox FROM STDIN", b"1\n").await.unwrap();
}

/// What it reads under its lock must still be so when it commits.
async fn hold(cluster: &Cluster, holder: &mut Client, take: &str, case: &str) {
    assert_eq!(holder.say(take).await, "", "{case}");
    assert!(holder.say(SEEN).await.contains(':'), "{case}");
    cluster.sleep(8 * SECOND).await;
    assert_eq!(holder.say("UPDATE accounts SET cents = cents - 10; COMMIT").await, "", "{case}");
}

fn lock_during_a_copy(key: &str, effect: &str, take: &str, expected: &str) {
    on_three_nodes(async |cluster| {
        let (mut writer, mut holder) = with_slow_inbox(cluster, key, effect, 2).await;
        join!(copy(&mut writer), async {
            cluster.sleep(SECOND).await;
            hold(cluster, &mut holder, take, &format!("{key} {effect} {take}")).await;
        });
        assert_eq!(holder.say(SEEN).await, expected);
    });
}

#[test]
fn a_copys_trigger_waits_for_a_row_that_was_locked_while_it_ran() {
    lock_during_a_copy("", CREDIT, TAKE, "91:1");
}

#[test]
fn a_copy_waits_for_a_parent_that_was_locked_while_it_ran() {
    for take in [TAKE, "BEGIN; LOCK accounts IN EXCLUSIVE MODE"] {
        lock_during_a_copy("REFERENCES accounts", "NULL", take, "90:1");
    }
}

#[test]
fn a_key_that_refers_to_a_partition_waits_for_its_row() {
    on_three_nodes(async |cluster| {
        let set_up = "CREATE TABLE accounts (id int PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE first PARTITION OF accounts FOR VALUES IN (1);
            INSERT INTO accounts VALUES (1); CREATE TABLE inbox (account int REFERENCES first)";
        let (mut writer, mut holder) = two_after(cluster, set_up).await;
        assert_eq!(holder.say(TAKE).await, "");
        assert_eq!(writer.say("SET lock_timeout = 500").await, "");
        assert_eq!(writer.say("INSERT INTO inbox VALUES (1)").await, "55P03");
    });
}

/// Another commit makes the COPY run again, and then it has the database to itself.
fn during_a_second_run(story: impl AsyncFnOnce(&Cluster, &mut Client)) {
    on_three_nodes(async |cluster| {
        let (mut writer, mut holder) = with_slow_inbox(cluster, "", CREDIT, 10).await;
        join!(copy(&mut writer), async {
            cluster.sleep(SECOND).await;
            disturb(cluster).await;
            cluster.sleep(10 * SECOND).await;
            story(cluster, &mut holder).await;
        });
    });
}

#[test]
fn a_lock_waits_for_a_slow_write_that_has_the_database_to_itself() {
    for take in [TAKE, &format!("{TAKE} SKIP LOCKED"), "BEGIN; LOCK accounts"] {
        during_a_second_run(async |cluster, holder| {
            hold(cluster, holder, take, take).await;
            assert_eq!(holder.say(SEEN).await, "91:1");
        });
    }
}

#[test]
fn a_lock_that_may_not_wait_for_a_slow_write_is_refused() {
    for (setting, clause, refusal) in [
        ("lock_timeout = 0", "NOWAIT", "55P03"),
        ("lock_timeout = '6s'", "", "55P03"),
        ("statement_timeout = '6s'", "", "40001"),
    ] {
        during_a_second_run(async |_, holder| {
            assert_eq!(holder.say(&format!("SET {setting}")).await, "");
            assert_eq!(holder.say(&format!("{TAKE} {clause}")).await, refusal, "{setting}");
        });
    }
}
