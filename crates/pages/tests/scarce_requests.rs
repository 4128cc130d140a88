//! While the bucket allows only so many requests a second, each one fetches more.

mod common;

use std::{ops::Range, sync::Arc, time::Duration};

use bucket::{Bucket, Fault, Listed, Reply, Store};
use bytes::Bytes;
use common::World;
use futures::future::join_all;
use host::{Host, Instant};
use pages::{CacheConfig, Tuning};
use parking_lot::Mutex;
use stores::MemoryStore;

/// It serves fifty GETs a second.
struct Throttled {
    host: Host,
    objects: MemoryStore,
    served: Mutex<Vec<(Instant, String)>>,
}

impl Throttled {
    fn served(&self, key: &str) -> usize {
        self.served.lock().iter().filter(|it| it.1 == key).count()
    }
}

impl Store for Throttled {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        let (now, mut served) = (self.host.now(), self.served.lock());
        if served.last().is_some_and(|last| now - last.0 < Duration::from_millis(20)) {
            return Box::pin(async { Err(Fault::Throttled) });
        }
        served.push((now, key.into()));
        self.objects.get(key, range)
    }
    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        self.objects.put(key, body)
    }
    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        self.objects.create(key, body)
    }
    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.objects.delete(keys)
    }
    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        self.objects.list(prefix, after, limit)
    }
}

async fn throttle(world: &mut World) -> Arc<Throttled> {
    let store =
        Throttled { host: world.host.clone(), objects: world.objects.clone(), served: Mutex::default() };
    let store = Arc::new(store);
    world.bucket = Bucket::new(world.host.clone(), store.clone()).with_resends(false);
    let keys = Vec::from_iter((0..100).map(|prefix| format!("{prefix:02x}/other")));
    join_all(keys.iter().map(|key| world.bucket.get(key))).await;
    assert!(world.bucket.are_requests_scarce());
    store
}

#[tokio::test(start_paused = true)]
async fn the_parts_of_an_object_share_requests() {
    let (mut world, body) =
        (World::new(1, Tuning::default()), Bytes::from_iter((0..1_000_000).map(|it| (it % 251) as u8)));
    world.bucket.put("segment", body.clone()).await;
    let store = throttle(&mut world).await;
    let parts =
        join_all((0..200).map(|part| world.bucket.get_part("segment", part * 5000..(part + 1) * 5000))).await;
    assert!(Vec::from_iter(parts.into_iter().flatten()).concat() == body);
    assert!(store.served("segment") <= 10, "{}", store.served("segment"));
    assert_eq!(world.bucket.get_part("segment", 999_990..1_000_010).await, Some(body.slice(999_990..)));
    assert_eq!(world.bucket.get_part("absent", 0..10).await, None);
}

#[tokio::test(start_paused = true)]
async fn lookups_that_lie_close_together_share_requests() {
    let (mut world, folder) = (World::new(1, Tuning::default()), tempfile::tempdir().unwrap());
    world.load(0, 10_000).await;
    throttle(&mut world).await;
    let node = world
        .node_with(CacheConfig { memory_bytes: 64 << 20, disk: Some((folder.path().into(), Some(1 << 30))) });
    let owner = world.open(&node, 2).await.unwrap();
    let look_up = async |id: u32| {
        assert_eq!(owner.ask(&format!("SELECT id FROM t WHERE id = {id}")).await.unwrap(), id.to_string());
    };
    join_all((1..10_000).step_by(50).map(look_up)).await;
    assert!(node.stats().bucket_reads < 30, "{:?}", node.stats());
}
