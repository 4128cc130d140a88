//! Two nodes that change the retention record, each knowing only what it last read.

use std::{sync::Arc, time::Duration};

use bucket::Bucket;
use host::Host;
use protocol::{Clock, Retention, Timestamp, Tuning};
use stores::{Latency, MemoryStore};

const DAY: Duration = Duration::from_secs(86_400);

/// By default they keep nothing.
fn two_nodes() -> [(Arc<Retention>, Arc<Clock>); 2] {
    let host = Host::real();
    let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
    let tuning = Tuning { retention: Duration::ZERO, ..Tuning::default() };
    [(); 2].map(|()| Clock::new(&host)).map(|clock| (Retention::new(&host, &bucket, &clock, &tuning), clock))
}

#[tokio::test]
async fn nobody_moves_the_horizon_by_a_period_that_has_been_replaced() {
    let [(administered, _), (stale, _)] = two_nodes();
    let earlier = stale.advance_horizon().await.unwrap();
    administered.set_period(Some(DAY)).await.unwrap();
    let horizon = administered.known().horizon;
    assert!(stale.due_horizon() > horizon);
    assert_eq!(stale.advance_horizon().await, Ok(horizon));
    assert!(horizon >= earlier, "what has expired does not come back");
}

#[tokio::test]
async fn a_longer_period_brings_back_no_moment_that_was_too_old() {
    let [(retention, _), (other, _)] = two_nodes();
    let oldest = retention.oldest(retention.known());
    retention.set_period(Some(DAY)).await.unwrap();
    assert!(other.oldest(other.newest().await.unwrap()) >= oldest);
}

#[tokio::test]
async fn a_clock_that_has_been_dragged_ahead_does_not_shorten_the_retention() {
    let [(retention, clock), _] = two_nodes();
    retention.set_period(Some(DAY)).await.unwrap();
    let today = clock.now();
    clock.observe(today.plus(365 * DAY));
    assert!(retention.advance_horizon().await.unwrap() < today);
}

#[tokio::test]
async fn a_node_that_is_many_records_behind_stamps_above_the_last_fixed_moment() {
    let [(reader, readers_clock), (creator, creators_clock)] = two_nodes();
    let mut moment = Timestamp::default();
    for _ in 0..5 {
        moment = readers_clock.now().plus(DAY);
        reader.fix_names(moment).await.unwrap();
    }
    assert_eq!(creator.newest().await, Ok(reader.known()));
    assert!(creators_clock.stamp() > moment);
}

#[tokio::test]
async fn a_lost_record_does_not_hide_the_later_ones() {
    let (host, tuning) = (Host::real(), Tuning { retention: Duration::ZERO, ..Tuning::default() });
    let store = MemoryStore::new(host.clone(), Latency::NONE);
    let bucket = Bucket::new(host.clone(), Arc::new(store.clone()));
    let [administered, reader, expirer] =
        [(); 3].map(|()| Retention::new(&host, &bucket, &Clock::new(&host), &tuning));
    administered.advance_horizon().await.unwrap();
    administered.set_period(Some(DAY)).await.unwrap();
    let horizon = administered.known().horizon;
    store.objects().pop_last();
    assert_eq!(reader.newest().await.unwrap().period, DAY);
    assert_eq!(expirer.advance_horizon().await, Ok(horizon));
}
