//! The simulated bucket keeps the contract that S3 does, in the worst of its weather.

#[path = "../../lab/tests/contract/mod.rs"]
mod contract;

use std::time::Duration;

use bucket::Fault;
use futures::future::join_all;
use lab::bucket::Capacity;
use sim::{Executor, SimulatedBucket, Weather};
use stores::Latency;

#[test]
fn the_simulated_bucket_keeps_the_contract() {
    let weather = Weather {
        slow: 0.05,
        conflict: 0.1,
        error: 0.1,
        throttle: 0.1,
        lost_reply: 0.1,
        late: 0.05,
        torn: 0.5,
    };
    for seed in 0..3 {
        let executor = Executor::new(seed);
        let (bucket, world) =
            (SimulatedBucket::new(&executor, &Default::default(), Latency::S3), executor.world());
        bucket.set_weather(weather);
        let checked = executor.block_on(contract::check(
            &world.host(),
            bucket.store(0, &world),
            Duration::from_secs(61),
        ));
        let counts = checked.expect("the contract holds").counts();
        assert!(counts.failed > 0 && counts.throttled > 0 && counts.resent > 0, "{counts:?}");
        executor.clear();
    }
}

#[test]
fn a_finite_bucket_shares_its_link_and_keeps_its_limits() {
    let executor = Executor::new(0);
    executor.make_work_free();
    let (bucket, world) =
        (SimulatedBucket::new(&executor, &Default::default(), Latency::NONE), executor.world());
    let (store, host, none) = (bucket.store(0, &world), world.host(), Capacity::default());
    let put = async |key: &str, bytes: usize| {
        let began = host.now();
        store.put(key, vec![0; bytes].into()).await.map(|()| (host.now() - began).as_millis())
    };
    let check = async {
        bucket.link.resize(Capacity { bandwidth: Some(1_000_000), ..none });
        let (one, other, small) =
            futures::join!(put("one", 500_000), put("other", 500_000), put("small", 10));
        assert!([one, other].into_iter().all(|took| (990..1100).contains(&took.unwrap())));
        assert!(small.unwrap() < 50);
        let began = host.now();
        store.get("one", None).await.unwrap();
        assert!((500..600).contains(&(host.now() - began).as_millis()));

        // An upload that is given up lands only if its socket already held the rest of it.
        for (key, bytes, lands) in [("short", 150_000, true), ("long", 900_000, false)] {
            assert!(host.timeout(Duration::from_millis(100), put(key, bytes)).await.is_none());
            host.sleep(Duration::from_secs(2)).await;
            assert_eq!(bucket.keys(key).len(), usize::from(lands));
        }

        bucket.link.resize(Capacity { request_limit: Some(100), ..none });
        let replies = join_all((0..30).map(|_| put("key", 1))).await;
        assert_eq!(replies.iter().filter(|reply| matches!(reply, Err(Fault::Throttled))).count(), 19);

        bucket.link.resize(Capacity { connection_limit: Some(5), ..none });
        assert_eq!(join_all((0..30).map(|_| put("key", 1))).await.iter().flatten().count(), 5);
    };
    executor.block_on(check).expect("it ends");
    executor.clear();
}
