//! The local bucket carries no more than its capacity, and shares that out as a real link would.

use std::time::{Duration, Instant};

use bucket::{Fault, Store};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use lab::bucket::{Args, Capacity, Server, Stats, variables};
use stores::{Latency, S3Store};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

const MB: usize = 1_000_000;

struct Rig {
    server: Server,
    store: S3Store,
    _dir: TempDir,
}

impl Rig {
    async fn start(capacity: Capacity) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let server = Server::start(Args { capacity, ..Args::new(dir.path(), Latency::NONE) }).await.unwrap();
        let store = S3Store::with_variables("s3://test/prefix", variables(&server.url(), "client")).unwrap();
        Self { server, store, _dir: dir }
    }

    /// Sends the head of a PUT, and leaves its body to the caller.
    async fn begin_put(&self, length: usize) -> TcpStream {
        let mut stream = TcpStream::connect(self.server.url().trim_start_matches("http://")).await.unwrap();
        let head = format!("PUT /test/raw HTTP/1.1\r\nhost: localhost\r\ncontent-length: {length}\r\n\r\n");
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    }

    async fn await_stats(&self, wanted: impl Fn(&Stats) -> bool) -> Stats {
        let (control, started) = (self.server.control(), Instant::now());
        loop {
            let stats = control.stats().await.unwrap();
            if wanted(&stats) {
                return stats;
            }
            assert!(started.elapsed() < Duration::from_secs(30), "{stats:?}");
            sleep(Duration::from_millis(10)).await;
        }
    }
}

fn link(bytes_per_second: usize) -> Capacity {
    Capacity { bandwidth: Some(bytes_per_second as u64), ..Capacity::default() }
}

fn body(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

#[tokio::test]
async fn large_reads_leave_the_buffers_of_other_connections_small() {
    let rig = Rig::start(Capacity::default()).await;
    rig.store.put("a", body(MB)).await.unwrap();
    let usual = rig.await_stats(|_| true).await.connections;
    rig.store.get("a", Some(0..MB as u64)).await.unwrap();
    assert_eq!(rig.await_stats(|_| true).await.connections, usual + 1);
}

#[tokio::test]
async fn connections_share_the_bandwidth_each_way() {
    let (rig, body) = (Rig::start(link(8 * MB)).await, body(MB));
    let keys = ["a", "b", "c", "d"];
    let started = Instant::now();
    try_join_all(keys.map(|key| rig.store.put(key, body.clone()))).await.unwrap();
    assert!(started.elapsed() > Duration::from_millis(490));

    let started = Instant::now();
    let found = try_join_all(keys.map(|key| rig.store.get(key, None))).await.unwrap();
    assert!(started.elapsed() > Duration::from_millis(490));
    assert!(found.iter().all(|found| found.as_ref() == Some(&body)));

    let Stats { bytes_received, bytes_sent, .. } = rig.await_stats(|_| true).await;
    assert!([bytes_received, bytes_sent].iter().all(|bytes| (4_000_000..4_020_000).contains(bytes)));
}

#[tokio::test]
async fn a_large_upload_holds_its_sender_back_and_lets_small_requests_by() {
    let rig = Rig::start(link(MB)).await;
    let mut stream = rig.begin_put(100 * MB).await;
    assert!(timeout(Duration::from_millis(300), stream.write_all(&vec![0; 100 * MB])).await.is_err());
    rig.store.put("small", body(100)).await.unwrap();
    let carried = rig.await_stats(|_| true).await.bytes_received;

    // What it had handed to its socket still crosses the link, and is then thrown away.
    drop(stream);
    let stats = rig.await_stats(|stats| stats.connections <= 1 && stats.bytes_received > carried).await;
    assert_eq!(stats.objects, 1);
}

#[tokio::test]
async fn requests_beyond_the_limit_are_throttled_until_it_is_lifted() {
    let rig = Rig::start(Capacity::default()).await;
    let served = async || {
        let replies = join_all((0..100).map(|_| rig.store.get("key", None))).await;
        assert!(replies.iter().all(|reply| matches!(reply, Ok(None) | Err(Fault::Throttled))));
        replies.iter().flatten().count() as f64
    };
    let control = rig.server.control();
    control.set_capacity(Capacity { request_limit: Some(20), ..Capacity::default() }).await.unwrap();
    let started = Instant::now();
    let count = served().await;
    assert!((1.0..=3.0 + 20.0 * started.elapsed().as_secs_f64()).contains(&count), "{count}");
    control.clear_faults().await.unwrap();
    assert_eq!(served().await, 100.0);
}

#[tokio::test]
async fn connections_beyond_the_limit_are_closed_but_the_totals_can_still_be_read() {
    let rig = Rig::start(Capacity { connection_limit: Some(2), ..Capacity::default() }).await;
    let held = [rig.begin_put(1).await, rig.begin_put(1).await];
    rig.await_stats(|stats| stats.connections == 2).await;
    assert!(rig.begin_put(0).await.read_u8().await.is_err());

    drop(held);
    let stats = rig.await_stats(|stats| stats.connections == 0).await;
    assert_eq!((stats.peak_connections, stats.refused_connections), (2, 1));
    rig.store.put("key", body(1)).await.unwrap();
}

#[tokio::test]
async fn bodies_stay_whole_when_memory_has_no_room_for_them() {
    let (rig, body) = (Rig::start(Capacity::default()).await, body(3 * MB + 7));
    // An upload takes its room when it begins, and this one takes all that there is.
    let _hog = rig.begin_put(256 << 20).await;
    rig.await_stats(|stats| stats.bytes_received > 0).await;
    rig.store.put("key", body.clone()).await.unwrap();
    assert!(rig.store.get("key", None).await.unwrap().unwrap() == body);
    assert!(rig.store.get("key", Some(5..2_000_001)).await.unwrap().unwrap() == body[5..2_000_001]);
}

#[tokio::test]
async fn a_squeeze_ends_when_it_is_lifted() {
    let rig = Rig::start(link(1)).await;
    // Its first quantum alone would take minutes.
    let mut put = rig.store.put("key", body(10_000));
    assert!(timeout(Duration::from_millis(200), &mut put).await.is_err());
    rig.server.control().set_capacity(link(MB)).await.unwrap();
    timeout(Duration::from_secs(30), put).await.unwrap().unwrap();
}
