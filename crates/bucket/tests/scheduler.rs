//! Who goes first and how much goes at once, against a finite store, on a clock that skips idle time.

use std::{future::pending, ops::Range, sync::Arc, time::Duration};

use bucket::{Bucket, Class, Fault, Listed, Store};
use bytes::Bytes;
use futures::{
    TryFutureExt,
    future::{BoxFuture, join_all},
};
use host::{Host, Instant};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

type Reply<T> = BoxFuture<'static, Result<T, Fault>>;
const LATENCY: Duration = Duration::from_millis(50);
const SECOND: Duration = Duration::from_secs(1);
const MEGABYTE: usize = 1 << 20;

/// What the store can carry, and what it has seen.
#[derive(Default)]
struct Link {
    bytes_a_second: Option<u32>,
    /// Beyond this it says 503.
    requests_a_second: Option<u32>,
    /// With this many in flight, it hangs up on any more at once.
    connections: Option<usize>,
    /// The requests, by number, that take this long instead.
    stragglers: Option<(Range<usize>, Duration)>,
    /// Keys that begin with `slow` are on a server that answers this many requests a second.
    slow_server: Option<u32>,
    slow_server_busy_until: Instant,
    /// So many more attempts at the key `unlucky` are never answered.
    losses: usize,
    carrying_until: Instant,
    tokens_spent_until: Instant,
    requests: usize,
    refused: usize,
    /// Attempts that were dropped before their answer, each of which costs a connection.
    abandoned: usize,
    /// Requests and bytes, now and at the most.
    in_flight: [usize; 2],
    most_in_flight: [usize; 2],
}

struct Attempt {
    link: Arc<Mutex<Link>>,
    bytes: usize,
    is_answered: bool,
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let mut link = self.link.lock();
        link.in_flight = [link.in_flight[0] - 1, link.in_flight[1] - self.bytes];
        link.abandoned += usize::from(!self.is_answered);
    }
}

/// It stores nothing, and never answers about a key that contains `sick`.
struct Finite(Host, Arc<Mutex<Link>>);

impl Finite {
    fn carry<T: Default>(&self, key: &str, bytes: usize) -> Reply<T> {
        let (host, now, mut link) = (self.0.clone(), self.0.now(), self.1.lock());
        let is_lost = key == "unlucky" && link.losses > 0;
        link.losses -= usize::from(is_lost);
        let is_sick = is_lost || key.contains("sick");
        if link.connections.is_some_and(|most| link.in_flight[0] >= most) {
            link.refused += 1;
            return Box::pin(async { Err(Fault::Disconnected("the connection was reset".into())) });
        }
        link.in_flight = [link.in_flight[0] + 1, link.in_flight[1] + bytes];
        link.most_in_flight = [0, 1].map(|it| link.most_in_flight[it].max(link.in_flight[it]));
        let is_refused = link.tokens_spent_until > now + SECOND / 10;
        if let Some(rate) = link.requests_a_second.filter(|_| !is_refused) {
            link.tokens_spent_until = link.tokens_spent_until.max(now) + SECOND / rate;
        }
        if let Some(rate) = link.bytes_a_second {
            link.carrying_until = link.carrying_until.max(now) + SECOND * bytes as u32 / rate;
        }
        let straggles = link.stragglers.as_ref().filter(|(which, _)| which.contains(&link.requests));
        let mut takes = straggles.map_or(link.carrying_until.max(now) - now + LATENCY, |(_, takes)| *takes);
        if let Some(rate) = link.slow_server.filter(|_| key.starts_with("slow")) {
            link.slow_server_busy_until = link.slow_server_busy_until.max(now) + SECOND / rate;
            takes += link.slow_server_busy_until - now;
        }
        (link.requests, link.refused) = (link.requests + 1, link.refused + usize::from(is_refused));
        let mut attempt = Attempt { link: self.1.clone(), bytes, is_answered: false };
        Box::pin(async move {
            if is_sick {
                pending().await
            } else {
                host.sleep(takes).await
            }
            attempt.is_answered = true;
            drop(attempt);
            if is_refused { Err(Fault::Throttled) } else { Ok(T::default()) }
        })
    }
}

impl Store for Finite {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        let body = range.map(|range| Bytes::from(vec![0; range.count()]));
        Box::pin(self.carry(key, body.as_ref().map_or(0, Bytes::len)).map_ok(|()| body))
    }
    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        self.carry(key, body.len())
    }
    fn create(&self, _: &str, _: Bytes) -> Reply<bool> {
        unreachable!("these tests only get, put and delete")
    }
    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.carry(&keys[0], 0)
    }
    fn list(&self, _: &str, _: Option<&str>, _: usize) -> Reply<Vec<Listed>> {
        unreachable!("these tests only get, put and delete")
    }
}

fn finite(link: Link) -> (Host, Bucket, Arc<Mutex<Link>>) {
    let mut draws = (0u64..).map(|draw| xxh3_64(&draw.to_le_bytes()));
    let (host, link) = (Host::paused(move || draws.next().unwrap()), Arc::new(Mutex::new(link)));
    (host.clone(), Bucket::new(host.clone(), Arc::new(Finite(host, link.clone()))), link)
}

/// Writers that never stop, until the set is dropped. Also gives the count of their answers.
fn flood(
    bucket: Bucket,
    writers: usize,
    key: &'static str,
    bytes: usize,
) -> (JoinSet<()>, Arc<Mutex<usize>>) {
    let (mut tasks, answers, body) = (JoinSet::new(), Arc::new(Mutex::new(0)), Bytes::from(vec![0; bytes]));
    for _ in 0..writers {
        let (bucket, answers, body) = (bucket.clone(), answers.clone(), body.clone());
        tasks.spawn(async move {
            loop {
                bucket.put(key, body.clone()).await;
                *answers.lock() += 1;
            }
        });
    }
    (tasks, answers)
}

async fn timed(host: &Host, work: impl Future) -> Duration {
    let began = host.now();
    host.timeout(600 * SECOND, work).await.expect("it is stuck");
    host.now() - began
}

#[tokio::test(start_paused = true)]
async fn urgent_requests_pass_a_crowd() {
    let (host, bucket, _) = finite(Link::default());
    let bucket = bucket.with_connections(32);
    let _crowd = flood(bucket.for_class(Class::Takeover), 5000, "key", 1);
    host.sleep(SECOND).await;
    // More than the class has in reserve, so that the order of the queue counts.
    let commits = bucket.for_class(Class::Commit);
    let took = timed(&host, join_all((0..100).map(|_| commits.put("key", Bytes::new())))).await;
    assert!(took <= 6 * LATENCY, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn no_class_starves_and_the_more_urgent_get_more() {
    let by_connections = (Link::default(), 64);
    for (link, connections) in
        [by_connections, (Link { requests_a_second: Some(400), ..Link::default() }, 5000)]
    {
        let (host, bucket, _) = finite(link);
        let bucket = bucket.with_connections(connections);
        let classes = [Class::Commit, Class::Read, Class::Bulk, Class::Background];
        let floods = classes.map(|class| flood(bucket.for_class(class), 300, "key", 1));
        let answers = || floods.each_ref().map(|(_, answers)| std::mem::take(&mut *answers.lock()));
        host.sleep(10 * SECOND).await;
        answers();
        host.sleep(10 * SECOND).await;
        let answers = answers();
        assert!(answers.is_sorted_by(|more, fewer| more > fewer) && answers[3] >= 10, "{answers:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn older_tasks_end_first() {
    let (host, bucket, _) = finite(Link::default());
    let bucket = bucket.with_connections(10);
    let task = async |bucket: Bucket| {
        for _ in 0..5 {
            bucket.get("key").await;
        }
    };
    let took = join_all((0..200).map(|_| timed(&host, task(bucket.for_task(Class::Takeover))))).await;
    assert!(took[20] < took[199] / 3, "{:?} and {:?}", took[20], took[199]);
}

#[tokio::test(start_paused = true)]
async fn attempts_that_have_lost_their_race_count_against_the_connections() {
    let (host, bucket, link) = finite(Link { stragglers: Some((100..110, 2 * SECOND)), ..Link::default() });
    let _writers = flood(bucket.clone().with_connections(20), 20, "key", 1);
    host.sleep(5 * SECOND).await;
    assert!(bucket.counts().resent >= 10, "the stragglers should have been hedged");
    assert_eq!(link.lock().most_in_flight[0], 20);
}

#[tokio::test(start_paused = true)]
async fn a_loser_keeps_its_connection_for_a_moment_and_not_for_long() {
    for (takes, abandoned) in [(SECOND, 0), (20 * SECOND, 1)] {
        let (host, bucket, link) = finite(Link { stragglers: Some((0..1, takes)), ..Link::default() });
        assert!(timed(&host, bucket.get("key")).await < SECOND / 2);
        host.sleep(5 * SECOND).await;
        assert_eq!(link.lock().in_flight[0], 0);
        assert_eq!(link.lock().abandoned, abandoned);
    }
}

#[tokio::test(start_paused = true)]
async fn callers_that_give_up_send_nothing_and_leave_nothing_behind() {
    let (host, bucket, link) = finite(Link::default());
    let crowds = [1, MEGABYTE].map(|bytes| flood(bucket.clone(), 1000, "sick", bytes));
    host.sleep(10 * SECOND).await;
    let sent = link.lock().requests;
    assert!(sent < 200, "{sent} requests went to a bucket that answers none");
    drop(crowds);
    host.sleep(5 * SECOND).await;
    assert!(bucket.flow().classes.iter().all(|(_, class)| class.queued + class.in_flight == 0));
    // The windows are empty too, so these all go at once.
    let put = |_| bucket.put("key", vec![0; 100_000].into());
    assert!(timed(&host, join_all((0..8).map(put))).await < 2 * LATENCY);
}

#[tokio::test(start_paused = true)]
async fn refusals_set_a_pace_which_ends_with_them() {
    let (host, bucket, link) = finite(Link { requests_a_second: Some(150), ..Link::default() });
    let (_writers, answers) = flood(bucket, 500, "key", 1);
    let tally = || (std::mem::take(&mut *answers.lock()), std::mem::take(&mut link.lock().refused));
    host.sleep(5 * SECOND).await;
    tally();
    host.sleep(10 * SECOND).await;
    let (accepted, refused) = tally();
    assert!(accepted > 1400 && refused < accepted / 3, "{accepted} accepted, {refused} refused");

    link.lock().requests_a_second = None;
    host.sleep(5 * SECOND).await;
    tally();
    host.sleep(SECOND).await;
    assert!(tally().0 > 5000);
}

#[tokio::test(start_paused = true)]
async fn uploads_fill_a_link_of_any_width_without_queueing_in_it() {
    for rate in [2_000_000, 20_000_000, 1_000_000_000] {
        let (host, bucket, link) = finite(Link { bytes_a_second: Some(rate), ..Link::default() });
        let (_loaders, stored) = flood(bucket.for_class(Class::Bulk), 400, "key", MEGABYTE / 4);
        host.sleep(10 * SECOND).await;
        (*stored.lock(), link.lock().most_in_flight) = (0, [0, 0]);
        host.sleep(10 * SECOND).await;
        let (stored, most) = (*stored.lock() * MEGABYTE / 4, link.lock().most_in_flight[1]);
        assert!(
            stored > 7 * rate as usize && most < rate as usize / 3,
            "{rate}: {stored} stored, {most} at once"
        );
        assert_eq!(bucket.counts().resent, 0, "at {rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_sick_keys_do_not_stop_the_others() {
    for (sick, bytes, least) in [(100, 1, 2000), (3, 8 * MEGABYTE, 50)] {
        let (host, bucket, _) = finite(Link::default());
        // An idle node writes nothing else, so only these answers show that the bucket is not sick as a whole.
        let (mut heartbeat, clock, beats) =
            (JoinSet::new(), host.clone(), bucket.for_class(Class::Heartbeat));
        heartbeat.spawn(async move {
            loop {
                beats.put("key", Bytes::new()).await;
                clock.sleep(4 * SECOND).await;
            }
        });
        let bucket = bucket.for_class(Class::Bulk);
        let (_healthy, answers) = flood(bucket.clone(), 10, "key", bytes);
        host.sleep(SECOND).await;
        let _sick = flood(bucket, sick, "sick", bytes);
        for _ in 0..6 {
            *answers.lock() = 0;
            host.sleep(20 * SECOND).await;
            assert!(*answers.lock() > least, "{} answers of {bytes} bytes", answers.lock());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_never_answers_does_not_shut_out_its_prefix() {
    let (host, bucket, _) = finite(Link::default());
    let _heartbeat = flood(bucket.for_class(Class::Heartbeat), 1, "key", 1);
    let _sick = flood(bucket.clone(), 500, "1e/sick/key", 1);
    host.sleep(10 * SECOND).await;
    let took = timed(&host, bucket.put("1e/well/key", Bytes::new())).await;
    assert!(took < 7 * SECOND, "it took {took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_new_node_opens_few_connections_and_earns_more() {
    let (host, bucket, link) = finite(Link::default());
    let classes = [Class::Recovery, Class::Read, Class::Takeover, Class::Background];
    let _crowds = classes.map(|class| flood(bucket.for_class(class), 1000, "key", 1));
    host.sleep(LATENCY / 2).await;
    assert!(link.lock().most_in_flight[0] <= 20, "two hundred such nodes would need over 4,000");
    host.sleep(SECOND).await;
    assert!(link.lock().most_in_flight[0] > 1000);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_leaves_the_log_some_of_a_buckets_few_connections() {
    let (host, bucket, link) = finite(Link { connections: Some(80), ..Link::default() });
    let (_crowd, answers) = flood(bucket.for_class(Class::Read), 1000, "key", 1);
    let (_log, commits) = flood(bucket.for_class(Class::Commit), 4, "log", 1);
    host.sleep(10 * SECOND).await;
    let (answers, commits, refused) = (*answers.lock(), *commits.lock(), link.lock().refused);
    assert!(answers > 12_000 && commits > 760 && refused < 800, "{answers}, {commits}, {refused}");

    link.lock().connections = None;
    host.sleep(3 * SECOND).await;
    assert!(link.lock().most_in_flight[0] > 1000, "the limit must end with its cause");
}

#[tokio::test(start_paused = true)]
async fn a_slow_sixth_of_the_keys_neither_fills_the_window_nor_narrows_it() {
    let (host, bucket, link) = finite(Link { slow_server: Some(20), ..Link::default() });
    let bucket = bucket.with_connections(200);
    let task = async |number: usize| {
        let (server, bucket) =
            (if number.is_multiple_of(6) { "slow" } else { "fast" }, bucket.for_task(Class::Takeover));
        for _ in 0..4 {
            bucket.get(&format!("{server}{}/{number}", number % 252)).await;
        }
    };
    let queue_after_a_while = async {
        host.sleep(30 * SECOND).await;
        link.lock().slow_server_busy_until - host.now()
    };
    let tasks = join_all((0..3000).map(|number| timed(&host, task(number))));
    let (took, queue) = futures::join!(tasks, queue_after_a_while);
    let slowest = |is_slow| (0..3000).filter(|it| (it % 6 == 0) == is_slow).map(|it| took[it]).max().unwrap();
    // At best the fast ones take 2.5 s, and the slow ones 100.
    let (fast, slow) = (slowest(false), slowest(true));
    assert!(fast < 6 * SECOND && slow < 120 * SECOND, "{fast:?} and {slow:?}");
    assert!(queue < 2 * SECOND, "the slow server is flooded");
}

#[tokio::test(start_paused = true)]
async fn a_stall_does_not_teach_a_long_wait_for_a_lost_transfer() {
    let (host, bucket, link) = finite(Link { stragglers: Some((0..8, 3 * SECOND)), ..Link::default() });
    let bucket = bucket.for_class(Class::Bulk);
    while link.lock().requests < 8 {
        bucket.put("key", vec![0; 100_000].into()).await;
    }
    host.sleep(10 * SECOND).await;
    let next = link.lock().requests;
    link.lock().stragglers = Some((next..next + 1, 500 * SECOND));
    let took = timed(&host, bucket.put("key", vec![0; 6 * MEGABYTE].into())).await;
    assert!(took < 6 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn work_that_can_wait_leaves_a_throttled_bucket_to_the_log() {
    // This is one node's share, if eight have 150 requests a second between them.
    let (host, bucket, link) = finite(Link { requests_a_second: Some(19), ..Link::default() });
    let _chores = [Class::Bulk, Class::Background].map(|class| flood(bucket.for_class(class), 50, "key", 1));
    let (log, mut slow) = (bucket.for_class(Class::Commit), 0);
    for _ in 0..200 {
        slow += usize::from(timed(&host, log.put("key", Bytes::new())).await > 4 * LATENCY);
        host.sleep(log.batch_gap()).await;
    }
    let Link { requests, refused, .. } = *link.lock();
    assert!(slow <= 10 && refused < requests / 4, "{slow} were slow, and {refused} of {requests} refused");
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_lost_upload_do_not_back_off_on_a_link_that_sounds_wide() {
    let (host, bucket, _) = finite(Link { losses: 4, ..Link::default() });
    let _heartbeat = flood(bucket.for_class(Class::Heartbeat), 1, "key", 1);
    let bucket = bucket.for_class(Class::Bulk);
    let took = tokio::select! {
        took = timed(&host, bucket.put("unlucky", vec![0; MEGABYTE / 2].into())) => took,
        () = bucket.keep_sounding() => unreachable!("it never ends"),
    };
    // The first copy goes after a second, and the others five seconds apart. Backing off would make that 36 s.
    assert!(took < 18 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_log_is_read_without_queueing_in_a_narrow_link() {
    for (class, piece) in [(Class::Takeover, 64 << 10), (Class::Recovery, 32 << 10)] {
        let (host, bucket, link) = finite(Link { bytes_a_second: Some(1_000_000), ..Link::default() });
        // The window of requests is wide open.
        join_all((0..1000).map(|_| bucket.get("key"))).await;
        let (bucket, pieces) = (bucket.for_class(class), (8 << 20) / piece);
        let took = timed(&host, join_all((0..pieces).map(|_| bucket.get_range("key", 0..piece)))).await;
        let most = link.lock().most_in_flight[1];
        // The link needs 8.4 s, and hedges may add a fifth, after a burst.
        assert!(took < 11 * SECOND && most < 2 * MEGABYTE, "{class:?}: {took:?}, and {most} bytes at once");
    }
}

/// So it is in a mass restart, whose busiest databases have the longest logs.
#[tokio::test(start_paused = true)]
async fn a_long_log_gets_its_share_of_a_link_that_small_reads_fill() {
    // The narrower link needs 8.4 s for the log alone. Without its share, the log takes 11 s.
    for (rate, readers, limit) in [(2_000_000, 500, 6 * SECOND), (500_000, 100, 10 * SECOND)] {
        let (host, bucket, _) = finite(Link { bytes_a_second: Some(rate), ..Link::default() });
        let read_pages = |_| async {
            loop {
                bucket.get_range("key", 0..4096).await;
            }
        };
        let read_log = async {
            host.sleep(10 * SECOND).await;
            let bucket = bucket.for_task(Class::Takeover);
            timed(&host, join_all((0..64).map(|_| bucket.get_range("key", 0..64 << 10)))).await
        };
        let took = tokio::select! {
            took = read_log => took,
            _ = join_all((0..readers).map(read_pages)) => unreachable!("they never end"),
        };
        assert!(took < limit, "{took:?} at {rate} bytes a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_is_prompt_as_soon_as_a_stall_has_ended() {
    let (_, bucket, link) = finite(Link { stragglers: Some((60..500, 2 * SECOND)), ..Link::default() });
    let log = bucket.with_resends(false).for_class(Class::Commit);
    for _ in 0..60 {
        log.put("key", Bytes::new()).await;
    }
    join_all((0..8).map(|_| log.put("key", Bytes::new()))).await;
    assert!(log.batch_gap() > 4 * LATENCY, "the stall has not slowed it: {:?}", log.batch_gap());
    link.lock().stragglers = None;
    log.put("key", Bytes::new()).await;
    assert!(log.batch_gap() <= 2 * LATENCY, "{:?}", log.batch_gap());
}

#[tokio::test(start_paused = true)]
async fn lost_uploads_of_several_sizes_do_not_each_wait_for_a_turn_to_probe() {
    let (host, bucket, _) = finite(Link { losses: 4, ..Link::default() });
    let bucket = bucket.for_class(Class::Bulk);
    let puts = [16 << 10, 128 << 10, MEGABYTE].map(|bytes| bucket.put("unlucky", vec![0; bytes].into()));
    let took = timed(&host, join_all(puts)).await;
    // The first probe is lost too, and the second has its turn after six seconds.
    assert!(took < 7 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn large_uploads_crowd_only_a_narrow_link() {
    for (rate, is_narrow) in [(2_000_000, true), (1_000_000_000, false)] {
        let (host, bucket, _) = finite(Link { bytes_a_second: Some(rate), ..Link::default() });
        let (_segments, mut was_crowded) =
            (flood(bucket.for_class(Class::Bulk), 1, "key", 5 * MEGABYTE), false);
        for _ in 0..200 {
            host.sleep(LATENCY / 2).await;
            was_crowded |= bucket.allowance(Duration::ZERO).crowded_rate.is_some();
        }
        assert_eq!(was_crowded, is_narrow, "at {rate}");
    }
}

/// The server works through every attempt that it has been sent, and other uploads are prompt.
#[tokio::test(start_paused = true)]
async fn copies_of_uploads_do_not_keep_a_slow_server_overloaded() {
    let (host, bucket, link) = finite(Link { slow_server: Some(1), ..Link::default() });
    let bucket = bucket.for_class(Class::Bulk);
    let _others = flood(bucket.clone(), 2, "key", 100_000);
    host.sleep(5 * SECOND).await;
    timed(&host, join_all((0..30).map(|_| bucket.put("slow", vec![0; 100_000].into())))).await;
    let backlog = link.lock().slow_server_busy_until - host.now();
    assert!(backlog < 45 * SECOND, "30 s of uploads have left {backlog:?} of copies");
}

/// Other nodes keep a minute's work before each of our uploads. Only the first has nothing to go by.
#[tokio::test(start_paused = true)]
async fn a_server_that_is_far_behind_gets_each_upload_once() {
    let (host, bucket, link) = finite(Link { slow_server: Some(1), ..Link::default() });
    let bucket = bucket.for_class(Class::Bulk);
    let _others = flood(bucket.clone(), 2, "key", 8 * MEGABYTE);
    host.sleep(5 * SECOND).await;
    let attempts_behind = async |backlog: Duration| {
        let began = host.now() + backlog;
        link.lock().slow_server_busy_until = began;
        bucket.put("slow", vec![0; 8 * MEGABYTE].into()).await;
        (link.lock().slow_server_busy_until - began).as_secs()
    };
    attempts_behind(40 * SECOND).await;
    for backlog in [40, 60, 100, 60] {
        assert_eq!(attempts_behind(backlog * SECOND).await, 1, "behind {backlog} s");
    }
    // Once it is prompt again, an upload that is late may well be lost.
    attempts_behind(Duration::ZERO).await;
    host.sleep(20 * SECOND).await;
    assert!(attempts_behind(10 * SECOND).await > 1);
}

#[tokio::test(start_paused = true)]
async fn uploads_that_were_lost_twice_follow_the_first_copy_that_gets_through() {
    let (host, bucket, link) = finite(Link::default());
    let bucket = bucket.for_class(Class::Bulk);
    let _others = flood(bucket.clone(), 2, "key", 100_000);
    host.sleep(5 * SECOND).await;
    link.lock().losses = 60;
    let took = timed(&host, join_all((0..30).map(|_| bucket.put("unlucky", vec![0; 100_000].into())))).await;
    assert!(took < 4 * SECOND, "{took:?}");
}

/// When many nodes share a bucket, this is all that one of them gets.
#[tokio::test(start_paused = true)]
async fn a_crowd_leaves_the_log_some_of_a_dozen_connections() {
    let (host, bucket, _) = finite(Link { connections: Some(12), ..Link::default() });
    let _crowd = flood(bucket.for_class(Class::Takeover), 1000, "key", 1);
    host.sleep(2 * SECOND).await;
    let log = bucket.for_class(Class::Commit);
    for _ in 0..100 {
        host.sleep(host.jitter(LATENCY)).await;
        let took = timed(&host, log.put("log", Bytes::new())).await;
        assert!(took < 8 * LATENCY, "a vote would be late after {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn small_parts_share_requests_only_while_connections_are_scarce() {
    for (connections, expected) in [(None, 2000..2100), (Some(12), 200..700)] {
        let (host, bucket, link) = finite(Link { connections, ..Link::default() });
        let read = async |part: u64| {
            host.sleep(SECOND * (part % 8) as u32 / 4).await;
            let found =
                bucket.for_task(Class::Takeover).get_part("segment", part << 10..(part + 1) << 10).await;
            assert_eq!(found.map(|it| it.len()), Some(1024));
        };
        join_all((0..2000).map(read)).await;
        let requests = link.lock().requests;
        assert!(expected.contains(&requests), "{requests} requests on {connections:?} connections");
    }
}
