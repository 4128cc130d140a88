//! What the protocol asks of a bucket. It runs on any host, so the simulator's bucket is held to it too.

use std::{sync::Arc, time::Duration};

use bucket::{Bucket, Created, Listed, Store};
use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use tokio::sync::oneshot;

/// No copy of a write takes effect more than `late_by` after it was sent.
pub async fn check(host: &Host, store: Arc<dyn Store>, late_by: Duration) -> Bucket {
    let bucket = Bucket::new(host.clone(), store);
    assert_eq!(bucket.probe().await, Ok(()));
    let (races, listing) = (races(host, &bucket), listing(host, &bucket, late_by));
    tokio::join!(reads(&bucket), etags(&bucket), races, odd_keys(&bucket), listing);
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
    // A PUT may be sent twice, and the later copy would move the object's date between the listings. A create's has no effect.
    bucket.create("etags/beat", "one".into()).await;
    let first = bucket.list("etags/", None).await;
    assert_eq!(bucket.list("etags/", None).await, first);
    bucket.put("etags/beat", "two".into()).await;
    let second = bucket.list("etags/", None).await;
    assert_eq!((second.len(), second[0].size), (1, 3));
    assert_ne!(second[0].etag, first[0].etag);
}

async fn races(host: &Host, bucket: &Bucket) {
    for round in 0..30 {
        let key = format!("races/{round}");
        let racers = (0..16).map(|racer| {
            let (bucket, key, body) = (bucket.clone(), key.clone(), Bytes::from(vec![racer; 2000]));
            let (report, winner) = oneshot::channel();
            host.spawn(async move {
                let _ = report.send(match bucket.create(&key, body.clone()).await {
                    Created::Ours => body,
                    Created::Taken(theirs) => theirs,
                });
            });
            winner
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

async fn listing(host: &Host, bucket: &Bucket, late_by: Duration) {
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

    // A copy of a create may land after its key was deleted.
    host.sleep(late_by).await;
    bucket.delete([&keys[1..], &["list/never".to_owned()]].concat()).await;
    assert_eq!(names(bucket.list("list", None).await), [&keys[0], "lists/beside"]);
    assert_eq!(bucket.get(&keys[1]).await, None);
    assert_eq!(bucket.create(&keys[1], "again".into()).await, Created::Ours);
}

fn names(listed: Vec<Listed>) -> Vec<String> {
    listed.into_iter().map(|object| object.key).collect()
}
