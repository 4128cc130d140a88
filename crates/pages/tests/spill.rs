//! An index that is built by spilling, beside the snapshots and the log that take its pages away.

mod common;

use std::{fs, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use common::{Owner, World, exported, table, transaction};
use host::Host;
use pages::{CacheConfig, Connection, Image, OnMiss, PAGE_SIZE, PageStore, Tuning};

const ROWS: u32 = 40_000;
const BATCH_BYTES: usize = 256 << 10;
/// About 8 MB, so that SQLite spills both its sort and its pages.
const INDEX: &str = "CREATE INDEX by_v ON t (v); PRAGMA user_version = 2";

struct Rig {
    world: World,
    node: Arc<PageStore>,
    owner: Owner,
    /// What a successor has, that began from the first snapshot and replays every delta.
    replayed: Image,
    folder: tempfile::TempDir,
}

impl Rig {
    async fn new() -> Self {
        let tuning = Tuning { object_bytes: BATCH_BYTES, ..Tuning::default() };
        let (world, folder) = (World::on(Host::real(), Duration::ZERO, tuning), tempfile::tempdir().unwrap());
        let node =
            world.node_with(CacheConfig { memory_bytes: 1 << 20, disk: Some((folder.path().into(), None)) });
        let mut owner = world.open(&node, 1).await.unwrap();
        owner.write(&table(ROWS)).await;
        owner.publish().await;
        let replayed = world.open(&world.node(0), 2).await.unwrap().tip;
        Self { world, node, owner, replayed, folder }
    }

    async fn write(&mut self, sql: &str) {
        self.replayed.apply(&self.owner.write(sql).await).unwrap();
    }

    /// Runs `sql`, and calls `meanwhile` at each spill, which it refuses if that is false. Returns how many it took.
    async fn build(
        &mut self,
        sql: &'static str,
        mut meanwhile: impl FnMut(usize) -> bool,
    ) -> Result<usize, String> {
        let (send, mut spills) = tokio::sync::mpsc::unbounded_channel();
        let (image, commit) = (self.owner.tip.clone(), move |image: Image, delta: Bytes| {
            let (reply, committed) = std::sync::mpsc::channel();
            send.send((image, delta, reply)).unwrap();
            committed.recv().ok()
        });
        let spill = self.node.spill(&image, 64 << 20, commit);
        let run = tokio::task::spawn_blocking(move || {
            spill.during(|| {
                let connection = Connection::open().unwrap();
                connection.attach(&image, OnMiss::Wait);
                (transaction(connection.sqlite(), sql), connection.detach().unwrap())
            })
        });
        let mut count = 0;
        while let Some((image, delta, reply)) = spills.recv().await {
            assert!(image.dirty_bytes() < 8 * BATCH_BYTES, "{image:?}");
            if meanwhile(count) {
                self.replayed.apply(&delta).unwrap();
                (self.owner.tip, count) = (image, count + 1);
                if count % 3 == 0 {
                    self.owner.publish().await;
                }
                reply.send(self.owner.tip.clone()).unwrap();
            }
        }
        let ((outcome, image), committed) = run.await.unwrap().map_err(|error| error.to_string())?;
        outcome.map_err(|error| error.to_string())?;
        assert!(image.dirty_bytes() < 8 * BATCH_BYTES, "{image:?}");
        self.replayed.apply(&image.delta_from(&committed)).unwrap();
        self.owner.tip = image;
        Ok(count)
    }

    /// The file is sound, has so many indexes, and is the same from the log and from a snapshot.
    async fn check(&mut self, indexes: usize) {
        self.owner.publish().await;
        let successor = self.world.open(&self.world.node(64 << 20), 2).await.unwrap();
        let file = exported(&successor).await;
        assert!(file == exported(&self.replayed).await);
        successor.audit().await.unwrap();
        let path = self.folder.path().join("exported");
        fs::write(&path, file).unwrap();
        let plain = rusqlite::Connection::open(path).unwrap();
        assert_eq!(common::rows(&plain, "PRAGMA integrity_check").unwrap(), "ok");
        let counts = "SELECT count(*), (SELECT count(*) FROM t) FROM sqlite_schema WHERE type = 'index'";
        assert_eq!(common::rows(&plain, counts).unwrap(), format!("{indexes} {ROWS}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_is_built_in_batches_at_the_end_of_the_file_or_in_its_free_pages() {
    let mut rig = Rig::new().await;
    assert!(rig.build(INDEX, |_| true).await.unwrap() > 20);
    rig.check(2).await;

    let pages = rig.owner.page_count();
    rig.write("DROP INDEX by_v; PRAGMA user_version = 3").await;
    rig.owner.publish().await;
    assert!(rig.build(INDEX, |_| true).await.unwrap() > 20);
    assert_eq!(rig.owner.page_count(), pages);
    rig.check(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_build_that_fails_changes_nothing_and_the_next_write_drops_what_it_left() {
    let mut rig = Rig::new().await;
    let pages = rig.owner.page_count();
    assert!(rig.build(INDEX, |count| count < 10).await.is_err());
    assert!(rig.owner.page_count() as usize >= pages as usize + 9 * BATCH_BYTES / PAGE_SIZE);
    rig.check(1).await;

    // The pages that it frees are in use until it commits, so it must not spill what it puts in them.
    let sql = "DROP INDEX by_k; CREATE INDEX by_v ON t (v); INSERT INTO t (id) VALUES (1)";
    assert!(rig.build(sql, |_| true).await.unwrap_err().contains("UNIQUE"));
    rig.check(1).await;

    rig.write("UPDATE t SET k = k + 1 WHERE id = 1").await;
    assert!(rig.owner.page_count() < pages + 3);
    rig.check(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_damages_the_sort_fails_the_build() {
    let mut rig = Rig::new().await;
    let folder = rig.folder.path().to_owned();
    let error = rig.build(INDEX, |_| damage_temporary_files(&folder)).await.unwrap_err();
    assert!(error.contains("other bytes"), "{error}");
    rig.check(1).await;
}

/// They have no names, so they are found among our open files.
fn damage_temporary_files(folder: &Path) -> bool {
    for open in fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path()) {
        let is_ours = |it: &Path| it.starts_with(folder) && it.to_string_lossy().ends_with("(deleted)");
        if fs::read_link(&open).is_ok_and(|target| is_ours(&target)) {
            fs::write(&open, vec![7; fs::metadata(&open).unwrap().len() as usize]).unwrap();
        }
    }
    true
}
