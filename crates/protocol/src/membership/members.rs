//! Who is alive, judged from heartbeats in the bucket.
//!
//! Each node rewrites one small object, and one LIST shows every node's address and whether its
//! object has changed. All of this only decides when to take over. A wrong guess costs time,
//! because safety comes from the seal.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bucket::{Bucket, Class, Listed, envelope};
use host::{Host, Instant};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::{
    heartbeat::{self, Beat},
    roster::{Member, Roster},
};
use crate::{
    keys,
    names::IncarnationId,
    wal::{Durability, Log},
};

const LEASE_TERM: Duration = Duration::from_secs(15);
/// With the LIST below, an idle node makes 0.94 requests a second.
const BEAT_EVERY: Duration = Duration::from_secs(4);
const WATCH_EVERY: Duration = Duration::from_millis(1400);
/// A node whose log has been stuck this long stops renewing, so that others take its shards.
const STUCK: Duration = Duration::from_secs(3);

struct Watched {
    member: Member,
    beat: Option<Beat>,
    /// How long we have watched it stand still, while we could reach the bucket ourselves.
    still_for: Duration,
    /// When we first heard of it. A listing begun before then need not show it.
    met_at: u64,
    gone: bool,
    /// Whether the bucket says that it is gone.
    announced: bool,
}

impl Watched {
    fn new(member: Member, met_at: u64) -> Self {
        Self { member, beat: None, still_for: Duration::ZERO, met_at, gone: false, announced: false }
    }
}

#[derive(Default)]
struct State {
    watched: BTreeMap<IncarnationId, Watched>,
    beats: u64,
    listings_begun: u64,
    listed_at: Option<Instant>,
    /// When we sent the last heartbeat that arrived. A slow reply must not lengthen the term.
    renewed_at: Instant,
    /// Whether we stand aside, if the bucket says otherwise: a late copy can undo either mark.
    cordon_to_publish: Option<bool>,
}

pub struct Members {
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    address: Arc<str>,
    state: Mutex<State>,
    roster: RwLock<Arc<Roster>>,
    /// The last listing completed. Holding it makes a listing.
    listing: tokio::sync::Mutex<u64>,
    changed: Notify,
}

impl Members {
    /// Returns once others can see us, which must be before we claim anything.
    pub async fn join(
        host: &Host,
        bucket: &Bucket,
        log: &Arc<Log>,
        address: Arc<str>,
        cordoned: bool,
    ) -> Arc<Self> {
        let members = Arc::new(Self {
            host: host.clone(),
            bucket: bucket.for_class(Class::Heartbeat),
            log: log.clone(),
            address,
            state: Mutex::default(),
            roster: RwLock::default(),
            listing: tokio::sync::Mutex::new(0),
            changed: Notify::new(),
        });
        members.beat().await;
        if cordoned {
            members.cordon(true).await;
        }
        members.refresh().await;
        host.duty(members.clone().renew());
        host.duty(members.clone().watch());
        members
    }

    /// The cluster as someone who is not part of it sees it.
    pub async fn survey(bucket: &Bucket) -> Vec<(IncarnationId, Arc<str>)> {
        let marks = read_marks(bucket.list(keys::NODES, None).await);
        marks
            .into_iter()
            .filter(|(_, marks)| !marks.gone)
            .filter_map(|(node, marks)| Some((node, marks.beat?.0)))
            .collect()
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.read().clone()
    }

    /// Wakes its one waiter after each change to the roster.
    pub async fn changed(&self) {
        self.changed.notified().await;
    }

    /// Whether peers should still consider us alive. We can be paused right after asking.
    pub fn lease_is_running(&self) -> bool {
        self.host.now() - self.state.lock().renewed_at < LEASE_TERM
    }

    /// Whether a lease's holder is dead. One that we do not know may only be new, so we look again.
    pub async fn is_gone(&self, node: IncarnationId) -> bool {
        if !self.state.lock().watched.contains_key(&node) {
            self.refresh().await;
        }
        !self.roster().live.contains_key(&node)
    }

    /// A peer has introduced itself, sooner than a listing would.
    pub fn meet(&self, node: IncarnationId, address: Arc<str>, cordoned: bool) {
        let mut state = self.state.lock();
        let member = Member { address, cordoned, beat_at: self.host.now() };
        let met_at = state.listings_begun;
        let watched = state.watched.entry(node).or_insert_with(|| Watched::new(member, met_at));
        (watched.member.cordoned, watched.met_at) = (cordoned, met_at);
        self.publish(&state);
    }

    /// Stops waiting for a node. There is no way back: it must start a new incarnation.
    pub fn declare_gone(&self, node: IncarnationId, cause: &str) {
        let mut state = self.state.lock();
        if let Some(watched) = state.watched.get_mut(&node) {
            self.give_up(node, watched, cause);
            self.publish(&state);
        }
    }

    fn give_up(&self, node: IncarnationId, watched: &mut Watched, cause: &str) {
        if node == self.log.writer() {
            self.log.end("our peers have given us up");
        } else if !std::mem::replace(&mut watched.gone, true) {
            tracing::info!(%node, address = %watched.member.address, cause, "a node is gone");
        }
    }

    /// Tells everyone, the node itself included, that it is gone.
    pub async fn announce_gone(&self, node: IncarnationId) {
        self.bucket.put(&mark(node, "gone"), envelope::wrap(&self.log.writer())).await;
    }

    /// Removes the last traces of a node whose estate has been collected.
    pub async fn remove(&self, node: IncarnationId) {
        let marks = self.bucket.list(&mark(node, ""), None).await;
        self.bucket.delete(marks.into_iter().map(|object| object.key).collect()).await;
    }

    pub async fn cordon(&self, cordoned: bool) {
        self.meet(self.log.writer(), self.address.clone(), cordoned);
        self.publish_cordon(cordoned).await;
    }

    async fn publish_cordon(&self, cordoned: bool) {
        let me = self.log.writer();
        match cordoned {
            true => self.bucket.put(&mark(me, "cordoned"), envelope::wrap(&me)).await,
            false => self.bucket.delete(vec![mark(me, "cordoned")]).await,
        }
    }

    async fn beat(&self) {
        let sent_at = self.host.now();
        let key = mark(self.log.writer(), &format!("at-{}", keys::escape(&self.address)));
        let body = heartbeat::body(self.state.lock().beats, self.host.random());
        self.bucket.put(&key, body).await;
        let mut state = self.state.lock();
        (state.renewed_at, state.beats) = (sent_at, state.beats + 1);
    }

    async fn renew(self: Arc<Self>) {
        loop {
            self.host.sleep(BEAT_EVERY).await;
            // After a long gap we have probably been sealed, and a heartbeat would only mislead.
            while self.log.lag() > STUCK || !self.lease_is_running() {
                if self.log.confirm().wait().await != Durability::Durable {
                    return;
                }
                // Confirmed, so we have not been sealed, and the heartbeat may start a new term. If all requests
                // are slow, a successor would do no better, and its recovery would be more for the bucket to carry.
                if self.log.lag() <= STUCK || self.bucket.is_queueing() {
                    break;
                }
            }
            self.beat().await;
        }
    }

    async fn watch(self: Arc<Self>) {
        loop {
            let given_up = self.roster().gone.clone();
            let stillest =
                self.state.lock().watched.values().filter(|it| !it.gone).map(|it| it.still_for).max();
            let until_expiry = LEASE_TERM.saturating_sub(stillest.unwrap_or_default());
            self.host.sleep(until_expiry.clamp(Duration::from_millis(100), WATCH_EVERY)).await;
            self.refresh().await;
            // That is its executor's job, but the executor may not share our view. A node that only
            // we have given up would keep its shards, out of our clients' reach for ever.
            for node in given_up {
                if self.state.lock().watched.get(&node).is_some_and(|watched| !watched.announced) {
                    self.announce_gone(node).await;
                }
            }
            let cordon_to_publish = self.state.lock().cordon_to_publish.take();
            if let Some(cordoned) = cordon_to_publish {
                self.publish_cordon(cordoned).await;
            }
        }
    }

    /// Returns after a listing that began after the call.
    async fn refresh(&self) {
        let asked_after = self.state.lock().listings_begun;
        let mut completed = self.listing.lock().await;
        if *completed > asked_after {
            return;
        }
        let number = {
            let mut state = self.state.lock();
            state.listings_begun += 1;
            state.listings_begun
        };
        self.observe(number, read_marks(self.bucket.list(keys::NODES, None).await));
        *completed = number;
    }

    fn observe(&self, listing: u64, seen: BTreeMap<IncarnationId, Marks>) {
        let (now, me, mut state) = (self.host.now(), self.log.writer(), self.state.lock());
        // A longer gap means that we were paused or cut off ourselves, which is not their fault.
        let watched_for =
            state.listed_at.replace(now).map_or(Duration::ZERO, |last| (now - last).min(2 * WATCH_EVERY));
        if !seen.contains_key(&me) {
            self.log.end("our peers have removed us");
        }
        state.watched.retain(|node, watched| seen.contains_key(node) || watched.met_at >= listing);
        let mut cordon_to_publish = None;
        for (node, marks) in seen {
            let (address, beat) = marks.beat.unwrap_or_default();
            let member = Member { address, cordoned: marks.cordoned, beat_at: now };
            let watched = state.watched.entry(node).or_insert_with(|| Watched::new(member, 0));
            watched.announced = marks.gone;
            if node == me {
                cordon_to_publish =
                    Some(watched.member.cordoned).filter(|&cordoned| cordoned != marks.cordoned);
            } else if watched.met_at < listing {
                watched.member.cordoned = marks.cordoned;
            }
            if watched.beat.as_ref().is_some_and(|last| !beat.is_news_after(last)) && node != me {
                watched.still_for += watched_for;
            } else {
                (watched.beat, watched.still_for, watched.member.beat_at) = (Some(beat), Duration::ZERO, now);
            }
            if marks.gone {
                self.give_up(node, watched, "the bucket says so");
            } else if watched.still_for >= LEASE_TERM {
                self.give_up(node, watched, "its heartbeat has expired");
            }
        }
        state.cordon_to_publish = cordon_to_publish;
        self.publish(&state);
    }

    fn publish(&self, state: &State) {
        let (gone, live): (Vec<_>, Vec<_>) = state.watched.iter().partition(|(_, watched)| watched.gone);
        let live: BTreeMap<_, _> =
            live.into_iter().map(|(&node, watched)| (node, watched.member.clone())).collect();
        let mut roster = self.roster.write();
        let standing = |(node, member): (&IncarnationId, &Member)| (*node, member.cordoned);
        let same = live.iter().map(standing).eq(roster.live.iter().map(standing));
        let changed_at = if same { roster.changed_at } else { self.host.now() };
        *roster =
            Arc::new(Roster { live, gone: gone.into_iter().map(|(&node, _)| node).collect(), changed_at });
        self.changed.notify_one();
    }
}

fn mark(node: IncarnationId, kind: &str) -> String {
    format!("{}{node}-{kind}", keys::NODES)
}

/// What a listing shows of one node.
#[derive(Default)]
struct Marks {
    /// With its address.
    beat: Option<(Arc<str>, Beat)>,
    cordoned: bool,
    gone: bool,
}

fn read_marks(listed: Vec<Listed>) -> BTreeMap<IncarnationId, Marks> {
    let mut seen: BTreeMap<IncarnationId, Marks> = BTreeMap::new();
    for Listed { key, etag, size } in listed {
        let Some((node, kind)) = key[keys::NODES.len()..].split_once('-') else { continue };
        let Some(marks) = IncarnationId::parse(node).map(|node| seen.entry(node).or_default()) else {
            continue;
        };
        match kind.strip_prefix("at-").and_then(keys::unescape) {
            Some(address) => marks.beat = Some((address.into(), Beat { etag, size })),
            None if kind == "cordoned" => marks.cordoned = true,
            None if kind == "gone" => marks.gone = true,
            None => {}
        }
    }
    // A late copy of a mark can outlive its node's heartbeat, and must be struck off again.
    seen.values_mut().for_each(|marks| marks.gone |= marks.beat.is_none());
    seen
}
