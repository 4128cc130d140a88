//! What the protocol asks of a bucket, checked the same way against every store.

mod contract;

use std::{ops::Range, sync::Arc, time::Duration};

use bucket::{Bucket, Listed, Reply, Store};
use bytes::Bytes;
use host::Host;
use lab::{
    bucket::{Args, Capacity, Faults, Server, secure_variables, variables},
    cluster::{Cluster, Options, Storage},
};
use parking_lot::Mutex;
use stores::{Latency, MemoryStore, S3Store, Striped};

const QUICK: Latency = Latency::millis(0, 3);

async fn contract(store: impl Store) -> Bucket {
    contract::check(&Host::real(), Arc::new(store), Duration::from_secs(1)).await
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
async fn a_secure_local_bucket_that_closes_its_connections() {
    let dir = tempfile::tempdir().unwrap();
    let capacity = Capacity { secure_bucket: true, requests_per_connection: Some(10), ..Capacity::ABSENT };
    let server = Server::start(Args { capacity, ..Args::new(dir.path(), QUICK) }).await.unwrap();
    let open = |changes: &[(&str, Option<&str>)]| {
        let mut variables = secure_variables(&server.url(), "client", dir.path());
        for &(name, value) in changes {
            variables.remove(name);
            variables.extend(value.map(|value| (name.to_owned(), value.to_owned())));
        }
        S3Store::with_variables("s3://test/pre fix+ü", variables)
    };
    assert_eq!(contract(open(&[]).unwrap()).await.counts().failed, 0);
    let probe = async |change| Bucket::new(Host::real(), Arc::new(open(&[change])?)).probe().await;
    for sound in [
        ("AWS_UNSIGNED_PAYLOAD", "true"),
        ("AWS_CHECKSUM_ALGORITHM", "crc64nvme"),
        ("AWS_SESSION_TOKEN", "t/+="),
    ] {
        assert_eq!(probe((sound.0, Some(sound.1))).await, Ok(()), "{sound:?}");
    }
    for (change, expected) in [
        (("AWS_SECRET_ACCESS_KEY", Some("wrong")), "SignatureDoesNotMatch"),
        (("AWS_SESSION_TOKEN", Some("cut\nshort")), "cannot sign a request"),
        (("AWS_CA_BUNDLE", None), "name that in AWS_CA_BUNDLE"),
        (("AWS_CA_BUNDLE", Some("/dev/null")), "must hold certificates"),
    ] {
        let complaint =
            tokio::time::timeout(Duration::from_secs(30), probe(change)).await.unwrap().unwrap_err();
        assert!(complaint.contains(expected), "{complaint}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn memory() {
    contract(MemoryStore::new(Host::real(), QUICK)).await;
}

/// A PUT under `etags/` lands again just after the next listing there, in a later second, as a hedged copy can.
struct Echoing(MemoryStore, Mutex<Option<(String, Bytes)>>);

impl Store for Echoing {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        self.0.get(key, range)
    }

    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        if key.starts_with("etags/") {
            *self.1.lock() = Some((key.into(), body.clone()));
        }
        self.0.put(key, body)
    }

    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        self.0.create(key, body)
    }

    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.0.delete(keys)
    }

    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        let echo = self.1.lock().take_if(|_| prefix == "etags/");
        let (store, listing) = (self.0.clone(), self.0.list(prefix, after, limit));
        Box::pin(async move {
            let listed = listing.await;
            if let Some((key, body)) = echo {
                // The listing's own hedged copy must not overtake this, so the thread waits.
                std::thread::sleep(Duration::from_millis(1100));
                store.put(&key, body).await?;
            }
            listed
        })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_store_where_a_copy_of_a_put_lands_between_two_listings() {
    contract(Echoing(MemoryStore::new(Host::real(), QUICK), Mutex::default())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn striped() {
    let stripes = [(); 3].map(|()| MemoryStore::new(Host::real(), QUICK));
    let bucket = contract(Striped::new(stripes.into())).await;
    // Each of these sets lies on all the servers.
    for (prefix, rest) in [("7", "/key"), ("70/", ""), ("70/pages/", "")] {
        let folder = if rest.is_empty() { "70/pages/" } else { prefix };
        let keys: Vec<_> = (0..16).map(|number| format!("{folder}{number:x}{rest}")).collect();
        for key in &keys {
            bucket.put(key, "body".into()).await;
        }
        let page = bucket.list_page(prefix, Some(&keys[4]), 10).await;
        assert_eq!(page.into_iter().map(|object| object.key).collect::<Vec<_>>(), keys[5..15]);
        bucket.delete(keys).await;
        assert_eq!(bucket.list(prefix, None).await, []);
    }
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
