//! A purge leaves no byte of a deleted row, and changes no other, whatever SQLite did with the pages before.

mod common;

use std::collections::BTreeSet;

use common::{Owner, PREFIX, World, exported, run, transaction};
use pages::Tuning;
use rand::{Rng, SeedableRng, rngs::StdRng};

const ROWS: &str = "SELECT id, v FROM t ORDER BY id";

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
        assert!(world.open(&world.node(1 << 20), 2).await.unwrap().archive.holds_deleted());
        owner.archive.begin_purge(&{ before });
        while owner.archive.is_purging() {
            owner.publish().await;
        }
        assert!(!owner.collect().await);

        let successor = world.open(&world.node(16 << 20), 2).await.unwrap();
        assert!(!successor.archive.holds_deleted() && world.manifests(PREFIX).len() == 1);
        assert_eq!(successor.ask("PRAGMA integrity_check").await.unwrap(), "ok");
        assert_eq!(successor.ask(ROWS).await.unwrap(), rows);
        successor.audit().await.unwrap();
        let stored: Vec<_> = world.objects.objects().values().flat_map(|body| body.to_vec()).collect();
        let (kept, found) = (ids_in(rows.as_bytes()), ids_in(&[exported(&successor).await, stored].concat()));
        assert_eq!(Vec::from_iter(found.difference(&kept)), [&0; 0], "seed {seed}");
    }
}
