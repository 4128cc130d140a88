//! A purge leaves no byte of a deleted row, and changes no other, whatever SQLite did with the pages before.

mod common;

use std::collections::BTreeSet;

use common::{Owner, PREFIX, World, exported, run, transaction};
use pages::Tuning;
use rand::{Rng, SeedableRng, rngs::StdRng};

const ROWS: &str = "SELECT id, v FROM t ORDER BY id";
const VALUES: &str = "SELECT 'all' || coalesce(group_concat(id || v ORDER BY id), '') FROM t";

async fn delete(owner: &mut Owner, sql: &str) {
    let delete = |sqlite: &rusqlite::Connection| {
        owner.connection.note_deletion();
        transaction(sqlite, sql).unwrap();
    };
    owner.tip = run(&owner.connection, &owner.tip, delete).await.unwrap().1;
}

/// Each row repeats its id, as `<id>`.
fn ids_in(bytes: &[u8]) -> BTreeSet<u32> {
    let id = |it: &[u8]| str::from_utf8(it.strip_prefix(b"<")?.strip_suffix(b">")?).ok()?.parse().ok();
    bytes.windows(8).filter_map(id).collect()
}

#[tokio::test(start_paused = true)]
async fn a_purge_leaves_only_the_rows_that_are_there() {
    for seed in 0..12 {
        let (world, mut random) = (World::new(seed, Tuning::tiny()), StdRng::seed_from_u64(seed));
        let mut owner = world.open(&world.node(16 << 20), 1).await.unwrap();
        owner.write("CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE INDEX by_v ON t (v)").await;
        for step in 0..600 {
            let id = 100_000 + random.random_range(0..900) * 1000 + step;
            let times =
                if step % 20 == 0 { random.random_range(1..1500) } else { random.random_range(1..40) };
            owner.write(&format!("INSERT INTO t VALUES ({id}, '{}')", format!("<{id}>").repeat(times))).await;
            if step % 25 == 24 {
                delete(&mut owner, &format!("DELETE FROM t WHERE id BETWEEN {id} AND {id} + 70000")).await;
            }
            if step % 70 == 0 {
                owner.publish().await;
            }
        }
        let (rows, before) = (owner.ask(ROWS).await.unwrap(), owner.tip.clone());
        if let Some(cleared) = before.with_cleared(&before.free_pages().await.unwrap()).await.unwrap() {
            owner.tip = cleared;
        }
        owner.publish().await;
        assert!(world.open(&world.node(1 << 20), 2).await.unwrap().archive.purge_owed().is_some());
        owner.archive.begin_purge(&{ before });
        while owner.archive.is_purging() {
            owner.publish().await;
        }
        assert!(!owner.collect().await);

        let successor = world.open(&world.node(16 << 20), 2).await.unwrap();
        assert!(successor.archive.purge_owed().is_none() && world.manifests(PREFIX).len() == 1);
        assert_eq!(successor.ask("PRAGMA integrity_check").await.unwrap(), "ok");
        assert_eq!(successor.ask(ROWS).await.unwrap(), rows);
        successor.audit().await.unwrap();
        let both =
            |(key, body): (&String, &bytes::Bytes)| [body.to_vec(), pages::pages_in(key, body)].concat();
        let stored: Vec<_> = world.objects.objects().iter().flat_map(both).collect();
        assert!(
            ids_in(&stored).len() > ids_in(rows.as_bytes()).len() * 9 / 10,
            "the search misses live rows"
        );
        let (kept, found) = (ids_in(rows.as_bytes()), ids_in(&[exported(&successor).await, stored].concat()));
        assert_eq!(Vec::from_iter(found.difference(&kept)), [&0; 0], "seed {seed}");
    }
}

/// Plain SQLite runs the same statements, to show that no live byte is taken for the rest of a deleted value.
#[tokio::test(start_paused = true)]
async fn long_values_keep_nothing_of_those_that_their_transaction_removed() {
    for seed in 0..40 {
        let (world, mut random) = (World::new(seed, Tuning::tiny()), StdRng::seed_from_u64(seed));
        let (mut owner, plain) = (
            world.open(&world.node(64 << 20), 1).await.unwrap(),
            rusqlite::Connection::open_in_memory().unwrap(),
        );
        let index = if seed % 2 == 0 { "CREATE INDEX by_v ON t (v)" } else { "" };
        let table = format!("CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); {index}");
        owner.write(&table).await;
        plain.execute_batch(&table).unwrap();
        // So small a cache has SQLite write pages that it later frees, or rolls back.
        owner.connection.sqlite().pragma_update(None, "cache_size", [1, 500][seed as usize / 2 % 2]).unwrap();
        let mut names = 100_000..;
        for _ in 0..60 {
            let mut sql = String::from("SAVEPOINT s;");
            for _ in 0..random.random_range(1..12) {
                // An id takes from one byte to nine.
                let id = random.random_range(-3..4i64) << (10 * random.random_range(0..6));
                let value = format!("<{}>", names.next().unwrap()).repeat(random.random_range(100..2000));
                sql += &match random.random_range(0..24) {
                    0 => format!("DROP TABLE t; {table};"),
                    1..3 => "ROLLBACK TO s;".into(),
                    3..5 => "SAVEPOINT s;".into(),
                    5..8 => format!("DELETE FROM t WHERE id % 7 = {id} % 7;"),
                    8..10 => "UPDATE t SET v = substr(v, 9);".into(),
                    _ => format!("INSERT OR REPLACE INTO t VALUES ({id}, '{value}');"),
                };
            }
            delete(&mut owner, &sql).await;
            transaction(&plain, &sql).unwrap();
            let expected = plain.query_row(VALUES, [], |row| row.get::<_, String>(0)).unwrap();
            assert!(owner.ask(VALUES).await.unwrap() == expected, "seed {seed}");
            assert_eq!(owner.ask("PRAGMA integrity_check").await.unwrap(), "ok");

            let cleared = owner.tip.with_cleared(&owner.tip.free_pages().await.unwrap()).await.unwrap();
            owner.tip = cleared.unwrap_or(owner.tip);
            let found = ids_in(&exported(&owner).await);
            assert_eq!(
                Vec::from_iter(found.difference(&ids_in(expected.as_bytes()))),
                [&0; 0],
                "seed {seed}"
            );
        }
    }
}
