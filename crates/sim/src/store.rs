//! A bucket that does everything that S3 may do to a request, short of breaking its contract.
//!
//! A request that has been sent belongs to the world: it takes effect in its own time, though its
//! sender has given up on it or died. Only a long upload on a finite [`Link`] ends with its sender.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bucket::{Fault, Listed, Store};
use bytes::Bytes;
use futures::future::BoxFuture;
use host::{Host, Instant, Set};
use parking_lot::Mutex;
use stores::{Latency, MemoryStore, Method};
use tokio::sync::oneshot;

use crate::{
    Dice, Executor,
    executor::Process,
    impairment::Impairments,
    link::{Link, Way},
    millis, secs,
    trap::{Event, Side, Traps, Verb},
};

/// A request that would queue for longer than this fails, as one does that cannot connect.
const LONGEST_QUEUE: Duration = secs(5);
/// The XML around each key of a listing.
const LISTING_BYTES: usize = 200;

/// The chance of each mishap, for each request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// Up to two seconds more.
    pub slow: f64,
    /// 409: a create is told that the key is taken, and it may not be.
    pub conflict: f64,
    /// 500, with no effect.
    pub error: f64,
    /// 503.
    pub throttle: f64,
    /// It takes effect, and then fails or is never answered.
    pub lost_reply: f64,
    /// A write fails or is never answered, and takes effect up to a minute later.
    pub late: f64,
    /// A listing is not of one instant: it reads its later keys later.
    pub torn: f64,
}

impl Weather {
    /// Some of the mishaps, each with a chance of up to `worst`.
    pub fn draw(dice: &Dice, worst: f64) -> Self {
        let chance = || worst * dice.pick(&[0.0, 0.0, 0.0, 0.1, 0.3, 1.0]);
        let [slow, conflict, error, throttle, lost_reply, late] = [(); 6].map(|()| chance());
        Self { slow, conflict, error, throttle, lost_reply, late, torn: dice.pick(&[0.0, 0.5]) }
    }
}

/// How many requests took effect, by verb and by the kind of object.
pub type Census = BTreeMap<(Verb, &'static str), u64>;

/// Parts of keys that tell the kinds of object apart.
pub const KINDS: [&str; 9] =
    ["/log/", "/fence/", "/truncation/", "/segment/", "/decision/", "/lease/", "/image/", "nodes/", "/db/"];

fn kind_of(key: &str) -> &'static str {
    // A node that tries the bucket near a fence writes and deletes an object of its own.
    if key.contains("/probe/fence/") {
        return "";
    }
    KINDS.into_iter().find(|kind| key.contains(kind)).unwrap_or_default()
}

#[derive(Default)]
struct Conditions {
    weather: Weather,
    unreachable_from: Set<usize>,
    conflicting: Set<usize>,
    /// The keys that a cache before the bucket takes to be absent, if there is one.
    misses: Option<Set<String>>,
    /// The date that the bucket's clock has stopped at.
    stopped_at: Option<i64>,
    /// From each of these moments on, the bucket's clock ran at so many percent, starting so many microseconds ahead.
    errors: Vec<(i64, i64, i64)>,
    /// In microseconds.
    proxy_lead: i64,
    /// How long a request keeps the bucket from the next, and when the last that has come will be done.
    effort: Duration,
    busy_until: Instant,
    census: Census,
    /// In the bodies of requests and of their answers.
    bytes: Census,
}

impl Conditions {
    /// The date that the bucket gave at a true time.
    fn date_at(&self, time: i64) -> i64 {
        let error = self.errors.iter().rfind(|(from, ..)| *from <= time);
        let date = error.map_or(time, |(from, percent, lead)| from + lead + (time - from) * percent / 100);
        self.stopped_at.map_or(date, |last| date.min(last))
    }
}

pub struct SimulatedBucket {
    executor: Executor,
    world: Host,
    traps: Arc<Traps>,
    latency: Latency,
    objects: MemoryStore,
    conditions: Mutex<Conditions>,
    pub link: Link,
    pub impairments: Impairments,
}

impl SimulatedBucket {
    pub fn new(executor: &Executor, traps: &Arc<Traps>, latency: Latency) -> Arc<Self> {
        let (executor, world, traps) = (executor.clone(), executor.world().host(), traps.clone());
        let objects = MemoryStore::new(world.clone(), Latency::NONE);
        let (link, impairments) = (Link::new(world.clone()), Impairments::new(world.clone()));
        let conditions = Mutex::default();
        Arc::new(Self { executor, world, traps, latency, objects, link, impairments, conditions })
    }

    /// The bucket as `node` reaches it.
    pub fn store(self: &Arc<Self>, node: usize, process: &Process) -> Arc<dyn Store> {
        Arc::new(Access { bucket: self.clone(), node, process: process.clone(), date: Arc::default() })
    }

    pub fn set_weather(&self, weather: Weather) {
        self.conditions.lock().weather = weather;
    }

    /// From now on requests queue, and take their turn even if their sender has given them up.
    pub fn limit_rate(&self, per_second: u32) {
        self.conditions.lock().effort = secs(1) / per_second;
    }

    pub fn set_reachable(&self, node: usize, reachable: bool) {
        let unreachable = &mut self.conditions.lock().unreachable_from;
        let _ = if reachable { unreachable.remove(&node) } else { unreachable.insert(node) };
    }

    /// Answers each of a node's creates with 409, and stores none of them.
    pub fn set_conflicting(&self, node: usize, conflicts: bool) {
        let conflicting = &mut self.conditions.lock().conflicting;
        let _ = if conflicts { conflicting.insert(node) } else { conflicting.remove(&node) };
    }

    /// From now on, a fence or a probe's object that a GET has missed stays hidden, which breaks the bucket's contract.
    /// Nodes notice, and confirm every read by writing to their logs.
    pub fn remember_misses(&self) {
        self.conditions.lock().misses = Some(Set::default());
    }

    async fn get(&self, key: String, range: Option<Range<u64>>) -> Result<Option<Bytes>, Fault> {
        let found = self.objects.get(&key, range).await?;
        let mut conditions = self.conditions.lock();
        let Some(misses) = &mut conditions.misses else { return Ok(found) };
        if found.is_none() && (key.contains("/fence/") || key.contains("/probe/")) {
            misses.insert(key.clone());
        }
        Ok(if misses.contains(&key) { None } else { found })
    }

    /// From now on, no object is listed with a later date than this moment's.
    pub fn stop_clock(&self) {
        self.conditions.lock().stopped_at = Some(self.world.wall_micros());
    }

    /// Sets the bucket's clock so many seconds ahead of the true time, and lets it run at a `percent` of its speed.
    pub fn set_clock(&self, seconds_ahead: i64, percent: i64) {
        self.conditions.lock().errors.push((self.world.wall_micros(), percent, seconds_ahead * 1_000_000));
    }

    /// From now on, answers are dated by a proxy whose clock is so many seconds ahead of the bucket's.
    pub fn set_proxy_lead(&self, seconds: i64) {
        self.conditions.lock().proxy_lead = seconds * 1_000_000;
    }

    /// The keys that contain `part`.
    pub fn keys(&self, part: &str) -> Vec<String> {
        self.objects.objects().keys().filter(|key| key.contains(part)).cloned().collect()
    }

    /// Stores an object that is none of the cluster's.
    pub fn plant(&self, key: &str) {
        self.replace(key, "not ours".into());
    }

    /// Stores an object behind the cluster's back, whatever the key holds.
    pub fn replace(&self, key: &str, body: Bytes) {
        self.objects.objects().insert(key.into(), body);
    }

    /// Loses an object, which breaks the bucket's contract. Returns whether there was one.
    pub fn lose(&self, key: &str) -> bool {
        self.objects.objects().remove(key).is_some()
    }

    pub fn content(&self) -> BTreeMap<String, Bytes> {
        self.objects.objects().clone()
    }

    /// Puts back what [`content`](Self::content) gave. No node may be running.
    pub fn restore(&self, content: &BTreeMap<String, Bytes>) {
        self.objects.objects().clone_from(content);
    }

    /// The size of the objects whose keys contain `part`.
    pub fn stored_bytes(&self, part: &str) -> usize {
        self.objects.objects().iter().filter(|(key, _)| key.contains(part)).map(|(_, body)| body.len()).sum()
    }

    pub fn census(&self) -> Census {
        self.conditions.lock().census.clone()
    }

    /// What the answers to all GETs and LISTs have held.
    pub fn bytes_read(&self) -> usize {
        self.bytes().iter().filter(|((verb, _), _)| *verb < Verb::Put).map(|(_, &bytes)| bytes as usize).sum()
    }

    pub fn bytes_written(&self) -> usize {
        self.bytes().values().sum::<u64>() as usize - self.bytes_read()
    }

    /// What has been read and written, by verb and by the kind of object.
    pub fn bytes(&self) -> Census {
        self.conditions.lock().bytes.clone()
    }

    fn count_bytes(&self, Event { verb, keys, .. }: Event, bytes: usize) {
        let kind = keys.first().map_or("", |key| kind_of(key));
        *self.conditions.lock().bytes.entry((verb, kind)).or_default() += bytes as u64;
    }

    fn draw_fate(&self, node: usize, verb: Verb, keys: &[String]) -> Fate {
        let (dice, conditions) = (&self.executor.dice, self.conditions.lock());
        let weather = conditions.weather;
        if conditions.unreachable_from.contains(&node) || dice.chance(weather.error) {
            Fate::Fails
        } else if dice.chance(weather.throttle) || !self.link.admit(verb.method(), keys) {
            Fate::Throttled
        } else if verb >= Verb::Put && dice.chance(weather.late) {
            Fate::Late
        } else if dice.chance(weather.lost_reply) {
            Fate::ReplyLost
        } else {
            Fate::Answered { slowly: dice.chance(weather.slow) }
        }
    }

    /// How long a request waits for its turn, unless there is no room for it.
    fn enqueue(&self) -> Option<Duration> {
        let (now, mut conditions) = (self.world.now(), self.conditions.lock());
        let done_at = conditions.busy_until.max(now) + conditions.effort;
        (done_at - now <= LONGEST_QUEUE).then(|| {
            conditions.busy_until = done_at;
            done_at - now
        })
    }

    fn date(&self) -> i64 {
        let (now, conditions) = (self.world.wall_micros(), self.conditions.lock());
        conditions.date_at(now - now.rem_euclid(1_000_000)) + conditions.proxy_lead
    }

    fn count(&self, event: Event) {
        let census = &mut self.conditions.lock().census;
        for key in event.keys {
            tracing::trace!(node = event.node, "{:?} {key}", event.verb);
            *census.entry((event.verb, kind_of(key))).or_default() += 1;
        }
    }

    async fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Result<Vec<Listed>, Fault> {
        let (dice, torn) = (&self.executor.dice, self.conditions.lock().weather.torn);
        let mut listed = self.objects.list(prefix, after, limit).await?;
        if !listed.is_empty() && dice.chance(torn) {
            listed.truncate(1 + dice.within(0..listed.len()));
            self.world.sleep(dice.up_to(self.latency.quantile(Method::List, 1.0))).await;
            let rest = self.objects.list(prefix, listed.last().map(|last| &*last.key), limit - listed.len());
            listed.extend(rest.await?);
        }
        let last = listed.last().filter(|_| listed.len() == limit).map(|last| &*last.key);
        self.link.pass_markers(prefix, after.unwrap_or_default(), last).await;
        let conditions = self.conditions.lock();
        listed.iter_mut().for_each(|it| it.modified = it.modified.map(|time| conditions.date_at(time)));
        Ok(listed)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Answered { slowly: bool },
    Fails,
    Throttled,
    ReplyLost,
    Late,
}

type Reply<T> = BoxFuture<'static, Result<T, Fault>>;

/// What an answer adds to the link's load, beyond its headers.
trait Answer: Send + 'static {
    fn bytes(&self) -> usize {
        0
    }
}

impl Answer for () {}
impl Answer for bool {}

impl Answer for Option<Bytes> {
    fn bytes(&self) -> usize {
        self.as_ref().map_or(0, Bytes::len)
    }
}

impl Answer for Vec<Listed> {
    fn bytes(&self) -> usize {
        self.iter().map(|object| object.key.len() + LISTING_BYTES).sum()
    }
}

#[derive(Clone)]
struct Access {
    bucket: Arc<SimulatedBucket>,
    node: usize,
    process: Process,
    date: Arc<Mutex<Option<i64>>>,
}

impl Access {
    /// `effect` must do nothing until it is polled.
    fn request<T: Answer>(
        &self,
        verb: Verb,
        keys: Vec<String>,
        body_bytes: usize,
        effect: Reply<T>,
    ) -> Reply<T> {
        let access = self.clone();
        Box::pin(async move {
            let Self { bucket, node, process, date } = access.clone();
            bucket.traps.freeze_if_due(Side::Before, Event { node, verb, keys: &keys }, &process);
            process.running().await;
            keys.iter().for_each(|key| bucket.executor.witness(key.as_bytes()));

            let Some(_connection) = bucket.link.connect() else {
                bucket.world.sleep(bucket.latency.quantile(verb.method(), 0.0)).await;
                return Err(Fault::Disconnected("the connection was reset".into()));
            };
            let bytes = body_bytes + keys.iter().map(String::len).sum::<usize>();
            let Some(queued) = bucket.enqueue() else {
                bucket.world.sleep(LONGEST_QUEUE).await;
                return Err(Fault::Disconnected("the connection timed out".into()));
            };
            let (fate, dice) = (bucket.draw_fate(node, verb, &keys), &bucket.executor.dice);
            let (mut there, mut back) = bucket.latency.draw(verb.method(), dice.bits());
            there += queued;
            match fate {
                Fate::Answered { slowly: true } if dice.chance(0.5) => there += dice.up_to(secs(2)),
                Fate::Answered { slowly: true } => back += dice.up_to(secs(2)),
                Fate::Late => there += dice.any_scale(millis(200), secs(60)),
                _ => {}
            }
            let (answer, answered) = oneshot::channel();
            if !matches!(fate, Fate::Fails | Fate::Throttled) {
                let keys = keys.clone();
                bucket.world.spawn(async move {
                    if !access.bucket.link.carry(Way::Up, &keys, bytes, || answer.is_closed()).await {
                        return;
                    }
                    let event = Event { node, verb, keys: &keys };
                    let _ = answer.send(access.serve(event, body_bytes, there, effect).await);
                });
            }
            let reply = match fate {
                Fate::Answered { .. } => answered.await.expect("the world outlives its nodes"),
                Fate::Throttled => {
                    bucket.link.carry(Way::Up, &keys, bytes, || false).await;
                    Err(Fault::Throttled)
                }
                _ if dice.chance(0.5) => Err(Fault::Unknown("500 Internal Server Error".into())),
                _ => std::future::pending().await,
            };
            bucket.link.carry(Way::Down, &keys, reply.as_ref().map_or(0, T::bytes), || false).await;
            let answered_at = bucket.date();
            bucket.world.sleep(back).await;
            if matches!(verb, Verb::Put | Verb::Create) && reply.is_ok() {
                *date.lock() = Some(answered_at);
            }
            reply
        })
    }

    async fn serve<T: Answer>(
        &self,
        event: Event<'_>,
        body_bytes: usize,
        delay: Duration,
        effect: Reply<T>,
    ) -> Result<T, Fault> {
        let SimulatedBucket { world, traps, impairments, .. } = &*self.bucket;
        let is_read = event.verb < Verb::Put;
        traps.stall_if_due(Side::Before, event).await;
        world.sleep(delay).await;
        if !is_read {
            self.bucket.count_bytes(event, body_bytes);
            impairments.apply(event, body_bytes).await?;
        }
        let reply = effect.await;
        if is_read {
            let answer_bytes = reply.as_ref().map_or(0, T::bytes);
            self.bucket.count_bytes(event, answer_bytes);
            impairments.apply(event, answer_bytes).await?;
        }
        self.bucket.count(event);
        traps.freeze_if_due(Side::After, event, &self.process);
        traps.stall_if_due(Side::After, event).await;
        reply
    }
}

impl Store for Access {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        let (bucket, key) = (self.bucket.clone(), key.to_owned());
        self.request(Verb::Get, vec![key.clone()], 0, Box::pin(async move { bucket.get(key, range).await }))
    }

    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        self.bucket.executor.witness(&body);
        self.request(Verb::Put, vec![key.into()], body.len(), self.bucket.objects.put(key, body))
    }

    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        self.bucket.executor.witness(&body);
        let body_bytes = body.len();
        let conflicts = self.bucket.executor.dice.chance(self.bucket.conditions.lock().weather.conflict);
        let effect = match conflicts || self.bucket.conditions.lock().conflicting.contains(&self.node) {
            true => Box::pin(async { Ok(false) }),
            false => self.bucket.objects.create(key, body),
        };
        self.request(Verb::Create, vec![key.into()], body_bytes, effect)
    }

    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.request(Verb::Delete, keys.clone(), 0, self.bucket.objects.delete(keys))
    }

    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        let (bucket, prefix, after) = (self.bucket.clone(), prefix.to_owned(), after.map(str::to_owned));
        let keys = vec![prefix.clone()];
        self.request(
            Verb::List,
            keys,
            0,
            Box::pin(async move { bucket.list(&prefix, after.as_deref(), limit).await }),
        )
    }

    fn take_date(&self) -> Option<i64> {
        self.date.lock().take()
    }
}
