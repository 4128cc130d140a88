//! The local bucket does to single requests what its faults, limits and latency say.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bucket::{Bucket, Created, Fault, Store};
use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use lab::bucket::{Args, Faults, Outage, Server, Stats, variables};
use stores::{Latency, S3Store};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const BODY: Bytes = Bytes::from_static(b"body");
const A_WHILE: Duration = Duration::from_millis(200);

/// Two clients of one bucket. Only the victim is given faults.
struct Rig {
    server: Server,
    victim: S3Store,
    witness: S3Store,
    _dir: TempDir,
}

impl Rig {
    async fn start(latency: Latency) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let server = Server::start(Args::new(dir.path(), latency)).await.unwrap();
        let client = |id| S3Store::with_variables("s3://test/prefix", variables(&server.url(), id)).unwrap();
        Self { victim: client("victim"), witness: client("witness"), server, _dir: dir }
    }

    async fn with(faults: Faults) -> Self {
        let rig = Self::start(Latency::NONE).await;
        rig.server.control().set_faults(Some("victim"), faults).await.unwrap();
        rig
    }

    /// The totals, without those of the link.
    async fn requests_and_objects(&self) -> Stats {
        let stats = self.server.control().stats().await.unwrap();
        Stats { bytes_received: 0, bytes_sent: 0, connections: 0, peak_connections: 0, ..stats }
    }

    async fn holds(&self, key: &str) -> bool {
        self.witness.get(key, None).await.unwrap().is_some()
    }
}

#[tokio::test]
async fn a_conflict_stores_nothing() {
    let rig = Rig::with(Faults { conflict: 1.0, ..Faults::default() }).await;
    assert!(!rig.victim.create("key", BODY).await.unwrap());
    assert!(!rig.holds("key").await);
}

#[tokio::test]
async fn an_error_may_or_may_not_have_written() {
    let rig = Rig::with(Faults { error: 1.0, ..Faults::default() }).await;
    for key in 0..50 {
        assert!(rig.victim.create(&key.to_string(), BODY).await.unwrap_err().to_string().contains("500"));
    }
    assert!((1..50).contains(&rig.witness.list("", None, 1000).await.unwrap().len()));
}

#[tokio::test]
async fn a_lost_reply_has_written() {
    let rig = Rig::with(Faults { lost_reply: 1.0, ..Faults::default() }).await;
    assert!(matches!(rig.victim.create("key", BODY).await, Err(Fault::Disconnected(_))));
    assert!(rig.holds("key").await);
}

#[tokio::test]
async fn a_late_write_lands_after_its_client_gave_up() {
    let rig =
        Rig::with(Faults { late_write: 1.0, late_by: Duration::from_secs(3), ..Faults::default() }).await;
    assert!(timeout(A_WHILE, rig.victim.create("key", BODY)).await.is_err());
    assert!(!rig.holds("key").await);
    sleep(Duration::from_secs(4)).await;
    assert!(rig.holds("key").await);
}

#[tokio::test]
async fn an_outage_stores_nothing_and_the_client_outlasts_it() {
    for outage in [Outage::Silent, Outage::Reset] {
        let rig = Rig::with(Faults { outage: Some(outage), ..Faults::default() }).await;
        let bucket = Bucket::new(Host::real(), Arc::new(rig.victim.clone()));
        let mut create = std::pin::pin!(bucket.create("key", BODY));
        assert!(timeout(3 * A_WHILE, &mut create).await.is_err());
        assert!(!rig.holds("key").await);
        rig.server.control().clear_faults().await.unwrap();
        assert_eq!(timeout(Duration::from_secs(10), create).await, Ok(Created::Ours));
    }
}

#[tokio::test]
async fn each_prefix_has_its_own_limit_and_each_deleted_key_counts() {
    let rig = Rig::start(Latency::NONE).await;
    let delete =
        |prefix: usize| rig.victim.delete((0..1000).map(|key| format!("{prefix}/{key}/x")).collect());
    assert!(join_all((1..=16).map(delete)).await.iter().all(Result::is_ok));
    // Three batches fit in each second, and these all arrive within two or three.
    let replies = join_all([0; 16].map(delete)).await;
    let throttled = replies.iter().filter(|reply| matches!(reply, Err(Fault::Throttled))).count() as u64;
    assert!((1..=13).contains(&throttled), "{replies:?}");
    assert_eq!(rig.requests_and_objects().await, Stats { delete: 32_000, throttled, ..Stats::default() });
}

#[tokio::test]
async fn requests_are_delayed_and_counted() {
    let rig = Rig::start(Latency::S3).await;
    let started = Instant::now();
    rig.victim.put("one", BODY).await.unwrap();
    rig.victim.put("one", "longer".into()).await.unwrap();
    rig.victim.create("two", BODY).await.unwrap();
    rig.victim.get("two", None).await.unwrap();
    rig.victim.list("", None, 10).await.unwrap();
    rig.victim.delete(vec!["two".into(), "three".into()]).await.unwrap();
    assert!(started.elapsed() >= 6 * Latency::S3.quantile(stores::Method::Get, 0.0));
    let expected =
        Stats { put: 3, get: 1, list: 1, delete: 2, throttled: 0, objects: 1, bytes: 6, ..Stats::default() };
    assert_eq!(rig.requests_and_objects().await, expected);
}

#[tokio::test]
async fn other_tools_can_page_through_folders() {
    let rig = Rig::start(Latency::NONE).await;
    for key in ["a/1", "a/2", "b", "c/1/2"] {
        rig.victim.put(key, BODY).await.unwrap();
    }
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let page = async |more: &str| {
        let url =
            format!("{}/test?list-type=2&prefix=prefix/&delimiter=/&max-keys=2{more}", rig.server.url());
        http.get(url).send().await.unwrap().text().await.unwrap()
    };
    let first = page("").await;
    assert!(first.contains("<Prefix>prefix/a/<") && first.contains("<Key>prefix/b<"), "{first}");
    let token = first.split_once("<NextContinuationToken>").unwrap().1.split_once('<').unwrap().0;
    let second = page(&format!("&continuation-token={token}")).await;
    assert!(second.contains("<Prefix>prefix/c/<") && second.contains("<KeyCount>1<"), "{second}");
    assert!(second.contains("<IsTruncated>false<"), "{second}");
}

#[tokio::test]
async fn the_answer_to_a_write_tells_the_time_once() {
    let (rig, host) = (Rig::start(Latency::NONE).await, Host::real());
    let earliest = host.wall_micros() - 2_000_000;
    assert!(rig.witness.create("key", BODY).await.unwrap());
    assert!((earliest..=host.wall_micros()).contains(&rig.witness.take_date().unwrap()));
    assert_eq!(rig.witness.take_date(), None);
}
