//! What the protocol asks of a bucket, checked the same way against every store.

use std::{sync::Arc, time::Duration};

use bucket::{Bucket, Created, Latency, Listed, MemoryStore, S3Store, Store};
use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use lab::{
    bucket::{Args, Faults, Server, variables},
    cluster::{Cluster, Options, Storage},
};

const QUICK: Latency = Latency::millis(0, 3);

async fn contract(store: impl Store) -> Bucket {
    let bucket = Bucket::new(Host::real(), Arc::new(store));
    assert_eq!(bucket.probe().await, Ok(()));
    tokio::join!(reads(&bucket), etags(&bucket), races(&bucket), odd_keys(&bucket), listing(&bucket));
    bucket
}

async fn reads(bucket: &Bucket) {
    let body: Bytes = (0..3_000_000_u32).map(|number| (number % 251) as u8).collect();
    let end = body.len() as u64;
    assert_eq!(bucket.get("reads/big").await, None);
    assert_eq!(bucket.get_range("reads/big", 0..10).await, None);
    assert_eq!(bucket.get_range("reads/big", 5..5).await, None);
    bucket.put("reads/big", body.clone()).await;
    assert!(bucket.get("reads/big").await.unwrap() == body);
    for range in [0..1, 5..5, 4096..8192, end - 1..end, end - 10..end + 10, end..end + 1, 7..u64::MAX] {
        let expected = body.slice(range.start as usize..range.end.min(end) as usize);
        assert!(bucket.get_range("reads/big", range.clone()).await.unwrap() == expected, "{range:?}");
    }
    bucket.put("reads/empty", Bytes::new()).await;
    assert_eq!(bucket.get("reads/empty").await, Some(Bytes::new()));
    assert_eq!(bucket.get_range("reads/empty", 0..10).await, Some(Bytes::new()));
}

/// Heartbeats are watched by listing them, so a change must show even at the same size.
async fn etags(bucket: &Bucket) {
    bucket.put("etags/beat", "one".into()).await;
    let first = bucket.list("etags/", None).await;
    assert_eq!(bucket.list("etags/", None).await, first);
    // A late copy of the first write may undo the second, so write until it shows.
    for _ in 0..10 {
        bucket.put("etags/beat", "two".into()).await;
        let second = bucket.list("etags/", None).await;
        assert_eq!((second.len(), second[0].size), (1, 3));
        if second[0].etag != first[0].etag {
            return;
        }
    }
    panic!("the ETag did not change");
}

async fn races(bucket: &Bucket) {
    for round in 0..30 {
        let key = format!("races/{round}");
        let racers = (0..16).map(|racer| {
            let (bucket, key, body) = (bucket.clone(), key.clone(), Bytes::from(vec![racer; 2000]));
            tokio::spawn(async move {
                match bucket.create(&key, body.clone()).await {
                    Created::Ours => body,
                    Created::Taken(theirs) => theirs,
                }
            })
        });
        let winners = join_all(racers).await;
        let stored = bucket.get(&key).await.unwrap();
        assert!(winners.into_iter().all(|winner| winner.unwrap() == stored), "racers disagree on {key}");
        assert_eq!(bucket.create(&key, stored).await, Created::Ours);
    }
}

async fn odd_keys(bucket: &Bucket) {
    let keys = ["odd/100%25", "odd/<&>", "odd/a b", "odd/a+b", "odd/q?x=1#y", "odd/é"];
    for key in keys {
        assert_eq!(bucket.create(key, key.into()).await, Created::Ours);
        assert_eq!(bucket.get(key).await.unwrap(), key);
    }
    assert_eq!(names(bucket.list("odd/", None).await), keys);
    assert_eq!(names(bucket.list("odd/a", Some("odd/a b")).await), ["odd/a+b"]);
}

async fn listing(bucket: &Bucket) {
    let keys: Vec<_> = (0..1100).map(|number| format!("list/{:02}/{number:04}", number / 100)).collect();
    for some in keys.chunks(100) {
        join_all(some.iter().map(|key| bucket.create(key, "x".into()))).await;
    }
    bucket.put("lists/beside", "x".into()).await;

    assert_eq!(names(bucket.list("list/", None).await), keys);
    assert_eq!(names(bucket.list("list/", Some("a")).await), keys);
    assert_eq!(names(bucket.list("list/", Some(&keys[99])).await), keys[100..]);
    assert_eq!(names(bucket.list("list/03/031", None).await), keys[310..320]);
    assert_eq!(names(bucket.list_page("list/", Some("list/05/0549x"), 3).await), keys[550..553]);
    assert_eq!(bucket.list("list/", Some("list/z")).await, []);
    assert_eq!(bucket.list("nothing/", None).await, []);

    // A copy of a create may land after its key was deleted. Ours are gone after this long.
    tokio::time::sleep(Duration::from_secs(1)).await;
    bucket.delete([&keys[1..], &["list/never".to_owned()]].concat()).await;
    assert_eq!(names(bucket.list("list", None).await), [&keys[0], "lists/beside"]);
    assert_eq!(bucket.get(&keys[1]).await, None);
    assert_eq!(bucket.create(&keys[1], "again".into()).await, Created::Ours);
}

fn names(listed: Vec<Listed>) -> Vec<String> {
    listed.into_iter().map(|object| object.key).collect()
}

/// Runs the contract against the local bucket, and returns what the client counted.
async fn local(faults: Faults) -> bucket::Counts {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(Args::new(dir.path(), QUICK)).await.unwrap();
    server.control().set_faults(None, faults).await.unwrap();
    let store = S3Store::with_variables("s3://test/prefix", variables(&server.url(), "client")).unwrap();
    contract(store).await.counts()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn memory() {
    contract(MemoryStore::new(Host::real(), QUICK)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn local_bucket() {
    assert_eq!(local(Faults::default()).await.failed, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn local_bucket_with_a_slow_tail() {
    let faults = Faults { slow: 0.05, slow_by: Duration::from_millis(200), ..Faults::default() };
    assert!(local(faults).await.resent > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn local_bucket_with_conflicts() {
    local(Faults { conflict: 0.3, ..Faults::default() }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn local_bucket_with_errors() {
    assert!(local(Faults { error: 0.2, ..Faults::default() }).await.failed > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn local_bucket_with_throttling() {
    assert!(local(Faults { throttle: 0.2, ..Faults::default() }).await.throttled > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn local_bucket_with_lost_replies() {
    assert!(local(Faults { lost_reply: 0.2, ..Faults::default() }).await.failed > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn local_bucket_with_late_writes() {
    let faults = Faults { late_write: 0.1, late_by: Duration::from_millis(200), ..Faults::default() };
    assert!(local(faults).await.resent > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs VERSITYGW to name that server's executable; ./test installs it"]
async fn versitygw() {
    let dir = tempfile::tempdir().unwrap();
    let storage = Storage::Versitygw { binary: std::env::var_os("VERSITYGW").expect("VERSITYGW").into() };
    let cluster = Cluster::start(Options { storage, ..Options::new("", dir.path(), 0) }).await.unwrap();
    contract(cluster.store().unwrap()).await;

    // Unlike ours, this server checks credentials and bucket names.
    let complaint = async |location: &str, secret: Option<&str>| {
        let mut variables = cluster.variables("client");
        variables.extend(secret.map(|secret| ("AWS_SECRET_ACCESS_KEY".to_owned(), secret.to_owned())));
        let store = Arc::new(S3Store::with_variables(location, variables).unwrap());
        assert!(store.get("key", None).await.is_err(), "a refusal was taken for an absent object");
        Bucket::new(Host::real(), store).probe().await.unwrap_err()
    };
    assert!(complaint("s3://missing/prefix", None).await.contains("NoSuchBucket"));
    assert!(complaint(&cluster.location(), Some("wrong")).await.contains("SignatureDoesNotMatch"));
}
