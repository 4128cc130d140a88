//! Retries and resends, against a store that misbehaves on cue, on a clock that skips idle time.

use std::{
    future::pending,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::{Bucket, Class, Created, Fault, Listed, Store};
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use host::Host;
use stores::{Latency, MemoryStore};
use xxhash_rust::xxh3::xxh3_64;

type Reply<T> = BoxFuture<'static, Result<T, Fault>>;
type Script = Box<dyn Fn(u64, &Host) -> Cue + Send + Sync>;
const BODY: Bytes = Bytes::from_static(b"ours");

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

enum Cue {
    Answer,
    Delay(Duration),
    Hang,
    /// A create hangs, and anything else is answered.
    LoseCreate,
    Fail(Fault),
    LoseReply,
    /// A create says that the key exists, and stores nothing.
    Conflict,
    /// A create acts as a plain put.
    Overwrite,
    /// A read arrives with a wrong bit in this byte.
    Garble(usize),
}

struct Scripted {
    host: Host,
    store: MemoryStore,
    sent: AtomicU64,
    script: Script,
}

impl Scripted {
    fn cue(&self) -> Cue {
        (self.script)(self.sent.fetch_add(1, Relaxed), &self.host)
    }

    fn act<T: 'static>(&self, cue: Cue, request: Reply<T>) -> Reply<T> {
        let host = self.host.clone();
        Box::pin(async move {
            match cue {
                Cue::Delay(delay) => host.sleep(delay).await,
                Cue::Hang => pending().await,
                Cue::Fail(fault) => return Err(fault),
                Cue::LoseReply => return request.await.and(Err(Fault::Unknown("reset".into()))),
                Cue::Answer | Cue::LoseCreate | Cue::Conflict | Cue::Overwrite | Cue::Garble(_) => {}
            }
            request.await
        })
    }
}

impl Store for Scripted {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        let (cue, read) = (self.cue(), self.store.get(key, range));
        let Cue::Garble(wrong) = cue else { return self.act(cue, read) };
        let garble = move |body: Bytes| (0..).zip(body).map(|(at, it)| it ^ u8::from(at == wrong)).collect();
        Box::pin(async move { Ok(read.await?.map(garble)) })
    }
    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        self.act(self.cue(), self.store.put(key, body))
    }
    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        match self.cue() {
            Cue::LoseCreate => Box::pin(pending()),
            Cue::Conflict => Box::pin(async { Ok(false) }),
            Cue::Overwrite => {
                let put = self.store.put(key, body);
                Box::pin(async { put.await.map(|()| true) })
            }
            cue => self.act(cue, self.store.create(key, body)),
        }
    }
    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.act(self.cue(), self.store.delete(keys))
    }
    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        self.act(self.cue(), self.store.list(prefix, after, limit))
    }
}

/// A bucket at 20-80 ms. The script is given each request's number.
fn scripted(script: impl Fn(u64, &Host) -> Cue + Send + Sync + 'static) -> (Host, Bucket, MemoryStore) {
    let mut draws = (0u64..).map(|draw| xxh3_64(&draw.to_le_bytes()));
    let host = Host::paused(move || draws.next().unwrap());
    let store = MemoryStore::new(host.clone(), Latency::S3);
    let scripted =
        Scripted { host: host.clone(), store: store.clone(), sent: 0.into(), script: Box::new(script) };
    (host.clone(), Bucket::new(host, Arc::new(scripted)), store)
}

/// Creates `count` objects from each of `writers` tasks, and returns the sorted latencies.
async fn write(host: &Host, bucket: &Bucket, writers: usize, count: usize) -> Vec<Duration> {
    let writers = (0..writers).map(|_| {
        let (host, bucket) = (host.clone(), bucket.clone());
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            for _ in 0..count {
                let started = host.now();
                assert_eq!(bucket.create(&host.random().to_string(), BODY).await, Created::Ours);
                latencies.push(host.now() - started);
            }
            latencies
        })
    });
    let mut latencies: Vec<_> = join_all(writers).await.into_iter().flat_map(Result::unwrap).collect();
    latencies.sort();
    latencies
}

#[tokio::test(start_paused = true)]
async fn a_create_recognises_its_own_lost_attempt_and_nobody_elses() {
    let (_, bucket, _) = scripted(|number, _| if number == 0 { Cue::LoseReply } else { Cue::Answer });
    assert_eq!(bucket.create("key", BODY).await, Created::Ours);
    assert_eq!(bucket.counts().failed, 1);
    assert_eq!(bucket.create("key", "theirs".into()).await, Created::Taken(BODY));
}

#[tokio::test(start_paused = true)]
async fn an_object_that_is_damaged_on_its_way_to_us_is_read_again() {
    let body = bucket::envelope::wrap("a payment");
    for at in 0..body.len() {
        let (_, bucket, store) =
            scripted(move |number, _| if number == 0 { Cue::Garble(at) } else { Cue::Answer });
        store.objects().insert("key".into(), body.clone());
        assert_eq!(bucket.get("key").await, Some(body.clone()), "byte {at}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_that_stored_nothing_is_sent_again() {
    let (_, bucket, store) = scripted(|number, _| if number < 6 { Cue::Conflict } else { Cue::Answer });
    assert_eq!(bucket.create("key", BODY).await, Created::Ours);
    assert_eq!(store.objects()["key"], BODY);
}

#[tokio::test(start_paused = true)]
async fn hanging_hedges_do_not_block_later_ones() {
    let (host, bucket, _) = scripted(|number, _| if number < 6 { Cue::Hang } else { Cue::Answer });
    assert!(write(&host, &bucket, 1, 1).await[0] < millis(700));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_whose_hedge_is_lost_too_is_hedged_again() {
    let (host, bucket, _) =
        scripted(|_, host| if host.now().0 < millis(150) { Cue::LoseCreate } else { Cue::Answer });
    let recovery = bucket.for_class(Class::Recovery);
    // In a silence there would be probes.
    let other = async |_| loop {
        bucket.put("other", BODY).await;
    };
    tokio::select! {
        _ = recovery.create("seal", BODY) => {}
        _ = join_all((0..4).map(other)) => {}
    }
    assert!(host.now().0 < millis(500), "{:?}", host.now());
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_only_slow_finishes() {
    let (host, bucket, _) = scripted(|_, _| Cue::Delay(millis(20_000)));
    assert!(host.timeout(millis(21_000), bucket.put("key", BODY)).await.is_some());
}

/// Nothing else is sent, so the bucket seems silent. Every copy would make the crowded link slower still.
#[tokio::test(start_paused = true)]
async fn a_lone_slow_batch_is_not_copied_at_every_round_trip() {
    let sent = Arc::new(AtomicU64::new(0));
    let counted = sent.clone();
    let (_, bucket, _) = scripted(move |_, _| {
        counted.fetch_add(1, Relaxed);
        Cue::Delay(millis(1_200))
    });
    bucket.for_class(Class::Commit).put("key", Bytes::from(vec![0; 60_000])).await;
    assert!(sent.load(Relaxed) <= 3, "it was sent {sent:?} times");
}

/// The link is too narrow for any upload to be prompt. They must not take turns at the class's one probe.
#[tokio::test(start_paused = true)]
async fn lost_uploads_are_all_repeated_once_a_later_one_has_ended() {
    let (host, bucket, _) =
        scripted(|number, _| if number < 5 { Cue::Hang } else { Cue::Delay(millis(900)) });
    let (bucket, body) = (bucket.for_class(Class::Bulk), Bytes::from(vec![0; 400_000]));
    let uploads = join_all((0..5).map(|_| bucket.put("key", body.clone())));
    assert!(host.timeout(millis(8_000), uploads).await.is_some());
}

/// How long 5,000 reads take, and the longest queue that they make.
async fn recover(per_second: u32) -> (Duration, Duration) {
    let queue = Arc::new(parking_lot::Mutex::new((host::Instant::default(), Duration::ZERO)));
    let shared = queue.clone();
    let (host, bucket, _) = scripted(move |_, host| {
        let (now, (busy_until, longest)) = (host.now(), &mut *shared.lock());
        *busy_until = now.max(*busy_until) + millis(1000) / per_second;
        *longest = (*busy_until - now).max(*longest);
        Cue::Delay(*busy_until - now)
    });
    let (bucket, began) = (bucket.for_class(Class::Recovery), host.now());
    join_all((0..5000).map(|_| bucket.get("key"))).await;
    (host.now() - began, queue.lock().1)
}

#[tokio::test(start_paused = true)]
async fn a_recovery_fills_a_strong_bucket_and_spares_a_weak_one() {
    let ((took, _), (weak_took, longest_queue)) = (recover(100_000).await, recover(200).await);
    assert!(took < millis(1000), "{took:?}");
    assert!(weak_took < millis(32_000) && longest_queue < millis(2500), "{weak_took:?} {longest_queue:?}");
}

#[tokio::test(start_paused = true)]
async fn a_healthy_bucket_is_hardly_ever_sent_a_hedge() {
    let (host, bucket, _) = scripted(|_, _| Cue::Answer);
    write(&host, &bucket, 8, 2500).await;
    println!("{:?}, round trip {:?}", bucket.counts(), bucket.round_trip());
    assert!(bucket.counts().resent < 100);
    assert!((millis(82)..millis(95)).contains(&bucket.round_trip()));
}

#[tokio::test(start_paused = true)]
async fn resends_cut_a_slow_tail() {
    for resends in [false, true] {
        let (host, bucket, _) = scripted(|_, host| match host.random() % 200 {
            0 => Cue::Delay(millis(host.random() % 1000)),
            _ => Cue::Answer,
        });
        let bucket = bucket.with_resends(resends);
        let latencies = write(&host, &bucket, 8, 2500).await;
        let p999 = latencies[latencies.len() * 999 / 1000];
        println!("resends {resends}: p99.9 {p999:?}, worst {:?}, {:?}", latencies.last(), bucket.counts());
        assert_eq!(p999 < millis(180), resends);
    }
}

/// Each of these mishaps once switched hedges off, so that every lost request cost one to five seconds.
#[tokio::test(start_paused = true)]
async fn lost_requests_are_hedged_among_other_mishaps() {
    for (percent_lost, percent_refused) in [(5, 10), (25, 0)] {
        let (host, bucket, _) = scripted(move |_, host| match host.random() % 100 {
            draw if draw < percent_lost => Cue::Hang,
            draw if draw < percent_lost + percent_refused => Cue::Fail(Fault::Throttled),
            _ => Cue::Answer,
        });
        let latencies = write(&host, &bucket.for_class(Class::Commit), 4, 1000).await;
        let p97 = latencies[latencies.len() * 97 / 100];
        assert!(p97 < millis(500), "{p97:?} with {percent_lost}% lost and {percent_refused}% refused");
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_brings_no_storm_and_ends_promptly() {
    let outages: [fn() -> Cue; 3] =
        [|| Cue::Hang, || Cue::Fail(Fault::Throttled), || Cue::Fail(Fault::Unknown("refused".into()))];
    for outage in outages {
        let (host, bucket, _) =
            scripted(move |_, host| if host.now().0 < millis(60_000) { outage() } else { Cue::Answer });
        let latencies = write(&host, &bucket, 100, 1).await;
        println!("slowest {:?}, {:?}", latencies[99], bucket.counts());
        assert!(latencies[99] < millis(61_500));
        assert!(bucket.counts().put < 100 * 60 * 3, "over three attempts a second");
    }
}

#[tokio::test(start_paused = true)]
async fn when_everything_slows_down_the_threshold_follows() {
    let (host, bucket, _) =
        scripted(|number, _| if number < 1000 { Cue::Answer } else { Cue::Delay(millis(400)) });
    write(&host, &bucket, 50, 100).await;
    println!("{:?}, round trip {:?}", bucket.counts(), bucket.round_trip());
    assert!(bucket.counts().resent < 100);
    assert!(bucket.round_trip() > millis(480));
}

#[tokio::test(start_paused = true)]
async fn the_probe_passes_a_sound_bucket_and_says_what_is_wrong_with_others() {
    let (_, bucket, store) = scripted(|number, _| if number < 4 { Cue::LoseReply } else { Cue::Answer });
    assert_eq!(bucket.probe().await, Ok(()));
    assert!(store.objects().is_empty());

    let complaint = async |cue: fn() -> Cue| scripted(move |_, _| cue()).1.probe().await.unwrap_err();
    assert!(complaint(|| Cue::Overwrite).await.contains("create-if-absent"));
    assert!(complaint(|| Cue::Hang).await.contains("cannot be reached"));
    assert!(complaint(|| Cue::Fail(Fault::Refused("denied".into()))).await.contains("refuses us: denied"));
}

#[tokio::test(start_paused = true)]
async fn the_probe_outlasts_an_outage() {
    let end = tokio::time::Instant::now() + millis(60_000);
    let (_, bucket, _) =
        scripted(move |_, _| if tokio::time::Instant::now() < end { Cue::Hang } else { Cue::Answer });
    assert_eq!(bucket.probe().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn reads_that_hang_stop_no_write_of_their_class() {
    let is_reading = Arc::new(std::sync::atomic::AtomicBool::new(true));
    let hangs = is_reading.clone();
    let (host, bucket, _) = scripted(move |_, _| if hangs.load(Relaxed) { Cue::Hang } else { Cue::Answer });
    let bucket = bucket.with_resends(false).for_class(Class::Commit);
    let mut reads = Box::pin(join_all((0..200).map(|_| bucket.get("key"))));
    assert!(host.timeout(millis(10), &mut reads).await.is_none());
    is_reading.store(false, Relaxed);
    assert!(host.timeout(millis(100), bucket.put("key", BODY)).await.is_some());
    assert!(bucket.batch_gap() < millis(10));
}

#[tokio::test(start_paused = true)]
async fn a_slow_listing_is_neither_given_up_nor_copied_again_and_again() {
    let is_prompt = Arc::new(AtomicBool::new(false));
    let next_is_prompt = is_prompt.clone();
    let (host, bucket, _) =
        scripted(
            move |_, _| if is_prompt.swap(false, Relaxed) { Cue::Answer } else { Cue::Delay(millis(35_000)) },
        );
    let mut others = 0;
    let list_others = async {
        for _ in 0..40 {
            host.sleep(millis(1400)).await;
            next_is_prompt.store(true, Relaxed);
            others += 1;
            bucket.list("nodes/", None).await;
        }
    };
    tokio::select! {
        _ = async { bucket.for_class(Class::Background).list("slow/", None).await } => {}
        () = list_others => panic!("it never ended"),
    }
    // Its hedge, and one each for the chance that all were lost in 2.5 and in 10 s.
    assert!(bucket.counts().list - others <= 4, "it was sent {} times", bucket.counts().list - others);
}

/// Its first two attempts are lost, so it is taken for slow. An error says that the next was not.
#[tokio::test(start_paused = true)]
async fn a_slow_listings_copy_that_fails_is_retried_at_once() {
    let (host, bucket, _) = scripted(|sent, _| match sent {
        0 | 1 => Cue::Hang,
        2..6 => Cue::Fail(Fault::Unknown("500".into())),
        _ => Cue::Answer,
    });
    let began = host.now();
    bucket.for_class(Class::Takeover).list("slow/", None).await;
    assert!(host.now() - began < millis(4000), "it took {:?}", host.now() - began);
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_answer_nobody_takes_has_not_stalled() {
    let (host, bucket, _) = scripted(|_, _| Cue::Answer);
    let mut kept = Box::pin(bucket.get("key"));
    assert!(host.timeout(millis(1), &mut kept).await.is_none());
    host.sleep(millis(500)).await;
    let suspect = bucket.any_older_than(millis(400)).unwrap();
    host.sleep(millis(3000)).await;
    assert_eq!(bucket.stalled_for(&suspect), Duration::ZERO);
    assert!(bucket.any_older_than(millis(400)).is_none());
}

#[tokio::test(start_paused = true)]
async fn trials_do_not_pile_up_in_the_buckets_queue() {
    static QUEUED: AtomicU64 = AtomicU64::new(0);
    let (host, bucket, _) = scripted(|_, host| {
        let wait = millis(5000).saturating_sub(host.now().0);
        QUEUED.fetch_add(u64::from(!wait.is_zero()), Relaxed);
        Cue::Delay(wait)
    });
    let trial = bucket::Likeness::of_listing("nodes/");
    host.sleep(millis(1)).await;
    for _ in 0..100 {
        assert_eq!(bucket.time(&trial, millis(40)).await, None);
    }
    assert_eq!(QUEUED.load(Relaxed), 8);
    host.sleep(millis(1000)).await;
    bucket.get("key").await;
    assert!(bucket.time(&trial, millis(200)).await.is_some());
}
