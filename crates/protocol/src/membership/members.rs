//! Writes this node's heartbeat, watches the others' heartbeats, and publishes the roster.
//!
//! A node has up to two *marks* under `nodes/`. Its heartbeat holds all that it says of itself, and the other
//! is written by whoever declares it gone. One LIST shows them all.
//!
//! A node that comes back from a fault is on *standby*, and its heartbeat has a longer key. It stamps no write until it has
//! [enlisted](Members::enlist), which is the same two steps as joining. So whoever tells the time need not reach it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bucket::{Bucket, Class, LONGEST_WAIT, envelope, format};
use host::{Host, Instant, Set, TICK};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, OnceCell};

use super::{
    dates,
    heartbeat::Beat,
    map::Maps,
    marks::{self, Marks, STANDBY},
    roster::{Location, Member, Roster},
    time_marks::TimeMarks,
};
use crate::{
    keys,
    names::{IncarnationId, Timestamp},
    wal::{Durability, Log},
};

/// A node is declared gone when its heartbeat has not changed for this long.
pub const LEASE_TERM: Duration = Duration::from_secs(15);
/// With these two periods, an idle node makes about one request a second.
const BEAT_EVERY: Duration = Duration::from_secs(4);
const WATCH_EVERY: Duration = Duration::from_millis(1400);
/// Our clock may race, so a heartbeat expires only if the bucket's has moved this far since it changed. A living node's
/// changes every [`BEAT_EVERY`], and S3 counts whole seconds.
const OUTDATED_BY: Duration = Duration::from_secs(6);
/// The bucket's clock may be wrong too, so after this long we do not ask it.
const LONGEST_TERM: Duration = LEASE_TERM.saturating_mul(8);

/// So many of our heartbeats show whether our clock races. They span a second, the unit of S3's dates, at 16 times the speed.
const PACES: usize = 4;

struct Watched {
    member: Member,
    /// The newest heartbeat that a listing has shown.
    stored: Option<Beat>,
    /// How far the dates of our own heartbeats have moved since, and their longest step, which may have been a leap.
    bucket_time: (Duration, Duration),
    /// The newest that we know of, which the node may have told us directly.
    newest: Beat,
    /// How long its heartbeat has been unchanged, counting only the time when we could reach the bucket
    /// ourselves.
    still_for: Duration,
    changed_at: Instant,
    /// Whether its last heartbeats came on time by our clock, though the bucket's said that ours raced.
    keeps_our_pace: bool,
    /// How many in a row have come on time. A node that changes its standing stores one early.
    beats_on_time: u8,
    /// How many listings had begun when the node last introduced itself. Those listings may be too old to
    /// show it.
    met_at: u64,
    gone: bool,
    /// Whether the bucket holds a mark that says that the node is gone.
    announced: bool,
    /// See [`Members::check_build`].
    is_outdated: bool,
}

impl Watched {
    fn new(Location { node, address }: Location, newest: Beat) -> Self {
        let member = Member {
            node,
            address,
            cordoned: newest.cordoned,
            is_on_standby: false,
            beat_at: Instant::default(),
        };
        Self {
            member,
            stored: None,
            bucket_time: Default::default(),
            newest,
            still_for: Duration::ZERO,
            changed_at: Instant::default(),
            keeps_our_pace: false,
            beats_on_time: 0,
            met_at: 0,
            gone: false,
            announced: false,
            is_outdated: false,
        }
    }

    fn hear(&mut self, beat: Beat) {
        if beat.is_after(self.newest) {
            (self.newest, self.member.cordoned) = (beat, beat.cordoned);
        }
    }
}

#[derive(Default)]
struct State {
    watched: BTreeMap<IncarnationId, Watched>,
    /// Our own newest heartbeat, which may not be stored yet.
    beat: Beat,
    is_leaving: bool,
    is_on_standby: bool,
    listings_begun: u64,
    listed_at: Option<Instant>,
    /// When the last completed listing began.
    listed_as_of: Option<Instant>,
    /// When the listing that is under way began.
    listing_since: Option<Instant>,
    /// When our last heartbeat was answered, which is about when our peers could first see it.
    renewed_at: Instant,
    /// When that one was first sent.
    beat_sent_at: Instant,
    in_touch_at: Instant,
    /// When we sent the last write to our log that [stood in](Members::stand_in_for_heartbeats) for one.
    stood_in_at: Option<Instant>,
    /// The bucket's date of our own heartbeat.
    date: Option<i64>,
    /// How far that has moved with each of the last few.
    paces: VecDeque<Duration>,
    /// When a listing first showed each of them, and the one before. The newest is first.
    beats_seen_at: VecDeque<Instant>,
    /// The format of the highest [bar](super::upgrade) in the last listing.
    bar: u8,
    retired: Option<Timestamp>,
}

pub struct Members {
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    location: Location,
    state: Mutex<State>,
    roster: RwLock<Arc<Roster>>,
    /// Every incarnation that we have seen go. One that wakes after its marks were deleted must not pass for new.
    departed: RwLock<Set<IncarnationId>>,
    /// The number of the last completed listing. The lock is held while listing, so concurrent callers
    /// share one request.
    listing: tokio::sync::Mutex<u64>,
    changed: Notify,
    enlisted: OnceCell<()>,
    pub time_marks: TimeMarks,
    pub maps: Maps,
}

impl Members {
    /// How long a new node that cannot greet some peer takes no clients. So a listing this recent shows every node
    /// that has had one, and has not greeted us. Our usual listings are more recent than that.
    pub const UNNOTICED_FOR: Duration = Duration::from_secs(2);

    /// Joins the cluster, and returns once other nodes can see us. We must not claim a shard before then,
    /// or they would take us for gone.
    pub async fn join(
        host: &Host,
        bucket: &Bucket,
        log: &Arc<Log>,
        location: Location,
        is_on_standby: bool,
    ) -> Arc<Self> {
        let members = Arc::new(Self {
            host: host.clone(),
            bucket: bucket.for_class(Class::Heartbeat),
            log: log.clone(),
            location,
            state: Mutex::new(State { is_on_standby, ..State::default() }),
            roster: RwLock::default(),
            departed: RwLock::default(),
            listing: tokio::sync::Mutex::new(0),
            changed: Notify::new(),
            enlisted: OnceCell::new_with((!is_on_standby).then_some(())),
            time_marks: TimeMarks::new(bucket),
            maps: Maps::new(bucket),
        });
        members.advance(|_| is_on_standby);
        tokio::join!(biased; members.store_beat(), members.time_marks.read_signpost());
        members.refresh().await;
        host.timeout(WATCH_EVERY, members.read_map()).await;
        host.duty(members.clone().follow_maps());
        host.duty(members.clone().renew());
        host.duty(members.clone().watch());
        host.duty(dates::keep_time(host.clone(), members.bucket.clone(), log.clone()));
        members
    }

    /// Ends our standby. Whoever has told the time without us stored its mark before this heartbeat, so we list that.
    pub async fn enlist(&self) {
        let enlist = async || {
            self.state.lock().is_on_standby = false;
            self.store_beat().await;
            self.refresh().await;
        };
        self.enlisted.get_or_init(enlist).await;
    }

    pub fn has_enlisted(&self) -> bool {
        self.enlisted.initialized()
    }

    /// Lists the nodes that are not marked gone, with their addresses, for a tool that is not itself a
    /// member.
    pub async fn survey(bucket: &Bucket) -> Vec<(IncarnationId, Arc<str>)> {
        let marks = marks::read(bucket.list(keys::NODES, keys::PAST_TIME_MARKS).await);
        marks
            .into_iter()
            .filter(|(_, marks)| !marks.gone)
            .filter_map(|(node, marks)| Some((node, marks.beat?.0.address)))
            .collect()
    }

    /// If our last listing showed that the cluster is [retired](crate::retirement), a moment that its standby holds.
    pub fn retired(&self) -> Option<Timestamp> {
        self.state.lock().retired
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.read().clone()
    }

    /// Whether we have seen a node go, however long ago.
    pub fn has_departed(&self, node: IncarnationId) -> bool {
        self.departed.read().contains(&node)
    }

    /// Waits for the roster to be published again. Only one task may wait at a time.
    pub async fn changed(&self) {
        self.changed.notified().await;
    }

    fn lease_is_running(&self) -> bool {
        self.host.now() - self.state.lock().renewed_at < LEASE_TERM
    }

    /// Whether our peers should still consider us alive. This is only advice, because we can be paused
    /// right after asking.
    pub fn is_member(&self) -> bool {
        self.lease_is_running() || self.host.now() - self.state.lock().in_touch_at < WATCH_EVERY
    }

    /// Notes that our peers answer and the bucket takes our writes. Then we serve on, though it refuses heartbeats.
    pub fn note_in_touch(&self) {
        self.state.lock().in_touch_at = self.host.now();
    }

    /// While the bucket refuses our heartbeats or our listings, a write to our log shows the same: that we run, reach the
    /// bucket and have not been replaced. We `tell` our peers of each.
    pub async fn stand_in_for_heartbeats(self: Arc<Self>, tell: impl Fn()) {
        loop {
            self.host.sleep(WATCH_EVERY).await;
            let (began, speed) = (self.host.now(), self.clock_speed());
            let is_refused = |state: &State| {
                began - state.renewed_at > (BEAT_EVERY + 2 * WATCH_EVERY) * speed
                    || state.listing_since.is_some_and(|since| began - since > 2 * WATCH_EVERY * speed)
            };
            if is_refused(&self.state.lock())
                && self.log.confirm().wait().await == Durability::Durable
                && self.host.now() - began < LONGEST_WAIT
            {
                self.state.lock().stood_in_at = Some(began);
                tell();
            }
        }
    }

    pub fn stood_in_at(&self) -> Option<Instant> {
        self.state.lock().stood_in_at
    }

    /// A peer has told us of a write that stands in for its heartbeat.
    pub fn hear_stand_in(&self, node: IncarnationId) {
        if let Some(watched) = self.state.lock().watched.get_mut(&node) {
            (watched.still_for, watched.bucket_time) = Default::default();
        }
    }

    /// Whether we would notice if the others' heartbeats changed.
    pub fn sees_heartbeats(&self) -> bool {
        let is_blind =
            |state: &State| state.listing_since.is_some_and(|since| state.renewed_at > since + LONGEST_WAIT);
        self.lease_is_running() && !is_blind(&self.state.lock())
    }

    /// Whether the bucket dates our heartbeats far closer together than we sent them. If it gives them all one date,
    /// it is the bucket's clock that stands.
    pub fn does_our_clock_race(&self) -> bool {
        self.speed_with_beats_every(BEAT_EVERY) > 1
    }

    /// The most that [`Self::clock_speed`] gives.
    pub const FASTEST_CLOCK: u32 = 16;

    /// About how many of our seconds make one of the bucket's. It is 1 unless our clock races. The waits for a slow bucket
    /// count too, but only the shortest, since the others may hold a jump.
    ///
    /// A node that joins or changes its standing stores some heartbeats early. So the speed is only as much as the times when we
    /// saw them bear out.
    pub fn clock_speed(&self) -> u32 {
        let seen_at = Vec::from(self.state.lock().beats_seen_at.clone());
        let shortest =
            seen_at.windows(2).map(|pair| pair[0] - pair[1]).min().filter(|_| seen_at.len() > PACES);
        let speed = self.speed_with_beats_every(BEAT_EVERY.max(shortest.unwrap_or_default()));
        let state = self.state.lock();
        let (Some(&newest), Some(&oldest)) = (seen_at.first(), seen_at.last()) else { return speed };
        match state.paces.iter().take(seen_at.len() - 1).sum() {
            Duration::ZERO => speed,
            moved => ((newest - oldest).div_duration_f32(moved).round() as u32).max(1).min(speed),
        }
    }

    fn speed_with_beats_every(&self, period: Duration) -> u32 {
        let paces = &self.state.lock().paces;
        let (moved, waited) = (paces.iter().sum::<Duration>(), period * paces.len() as u32);
        let races = !moved.is_zero() && moved < waited * 3 / 5;
        if races { (waited.div_duration_f32(moved).round() as u32).min(Self::FASTEST_CLOCK) } else { 1 }
    }

    /// Whether a lease's holder is dead. A node that we do not know may have just joined, so we list again
    /// before saying so.
    pub async fn is_gone(&self, node: IncarnationId) -> bool {
        if !self.state.lock().watched.contains_key(&node) {
            self.refresh().await;
        }
        !self.roster().live.contains_key(&node)
    }

    /// Returns once the roster has every node that has answered a client.
    pub async fn notice_newcomers(&self) {
        let listed_as_of = self.state.lock().listed_as_of;
        if listed_as_of.is_none_or(|then| self.host.now() - then > Self::UNNOTICED_FOR) {
            self.refresh().await;
        }
    }

    /// Records what a peer has told us about itself, which reaches us sooner than a listing would.
    pub fn meet(&self, node: IncarnationId, location: Location, beat: Beat) {
        let mut state = self.state.lock();
        if self.has_departed(node) {
            return;
        }
        let met_at = state.listings_begun;
        let watched = state.watched.entry(node).or_insert_with(|| Watched::new(location, beat));
        watched.met_at = met_at;
        watched.hear(beat);
        self.publish(&state);
    }

    /// For a peer that speaks nothing we know. One of a build from before groups may have been paused through the conversion.
    /// It can serve nothing, and would only come back if it were given up. So it is left off the roster until it has stopped.
    pub async fn check_build(&self, node: IncarnationId) {
        let Some(member) = self.roster().live.get(&node).cloned() else { return };
        let heartbeat = self.bucket.get(&keys::heartbeat(node, member.node, &member.address)).await;
        if heartbeat.is_some_and(|it| envelope::is_intact(&it) && envelope::is_outdated(&it)) {
            tracing::warn!(%node, address = %member.address, "a node of an earlier version is running, and is ignored: stop it");
            let mut state = self.state.lock();
            state.watched.entry(node).and_modify(|it| it.is_outdated = true);
            self.publish(&state);
        }
    }

    /// Declares a node gone without waiting for its heartbeat to expire. This is final: the node must start
    /// a new incarnation.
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
            self.departed.write().insert(node);
            tracing::info!(%node, address = %watched.member.address, cause, "a node is gone");
        }
    }

    /// Tells everyone, the node itself included, that it is gone.
    pub async fn announce_gone(&self, node: IncarnationId) {
        self.bucket.put(&keys::mark(node, "gone"), envelope::wrap(&self.log.writer())).await;
    }

    /// Deletes a dead node's marks. The caller must have collected its log first.
    pub async fn remove(&self, node: IncarnationId) {
        let marks = self.bucket.list(&keys::mark(node, ""), None).await;
        let marks = marks.into_iter().map(|object| object.key).filter(|key| keys::parse_mark(key).is_some());
        let (gone, heartbeats) = marks.partition(|key| *key == keys::mark(node, "gone"));
        // A heartbeat that stayed alone would pass for that of a living node.
        if self.bucket.delete(heartbeats).await.is_empty() {
            self.bucket.delete(gone).await;
        }
    }

    /// Our newest heartbeat, for telling peers directly.
    pub fn beat(&self) -> Beat {
        self.state.lock().beat
    }

    /// Cordons us for good. Peers hear of it when the heartbeat is next [stored](Self::store_beat).
    pub fn begin_to_leave(&self) {
        self.state.lock().is_leaving = true;
        self.advance(|_| true);
    }

    pub fn is_leaving(&self) -> bool {
        self.state.lock().is_leaving
    }

    pub fn cordon(&self) {
        self.advance(|_| true);
    }

    /// Lifts our cordon, unless we are leaving.
    pub fn uncordon(&self) {
        self.advance(|state| state.is_leaving);
    }

    fn advance(&self, is_cordoned: impl FnOnce(&State) -> bool) {
        let beat = {
            let mut state = self.state.lock();
            state.beat = state.beat.next(is_cordoned(&state));
            state.beat
        };
        self.meet(self.log.writer(), self.location.clone(), beat);
    }

    pub async fn store_beat(&self) {
        let Location { node, address } = &self.location;
        let suffix = if self.state.lock().is_on_standby { STANDBY } else { "" };
        let key = keys::heartbeat(self.log.writer(), *node, address) + suffix;
        let sent_at = self.host.now();
        self.bucket.put(&key, self.beat().encode(self.host.random())).await;
        let mut state = self.state.lock();
        (state.beat_sent_at, state.renewed_at) = (sent_at, self.host.now());
    }

    async fn renew(self: Arc<Self>) {
        loop {
            self.host.sleep(BEAT_EVERY).await;
            // After a long gap our log has probably been sealed, and a heartbeat would mislead our peers.
            // So we confirm first.
            if !self.lease_is_running() && self.log.confirm().wait().await != Durability::Durable {
                return;
            }
            self.advance(|state| state.beat.cordoned);
            self.store_beat().await;
        }
    }

    async fn watch(self: Arc<Self>) {
        loop {
            let given_up = self.roster().gone.clone();
            let is_running = |it: &&Watched| !it.gone && it.still_for < LEASE_TERM;
            let stillest = self.state.lock().watched.values().filter(is_running).map(|it| it.still_for).max();
            let until_expiry = LEASE_TERM.saturating_sub(stillest.unwrap_or_default());
            self.host.sleep(until_expiry.clamp(TICK, WATCH_EVERY)).await;
            self.refresh().await;
            if self.state.lock().bar > format::active() {
                self.host.timeout(WATCH_EVERY, self.bucket.follow_format()).await;
            }
            // Announcing a dead node is its recovery owner's job, but that node may not share our view. If
            // only we had given up on a node, it would keep its shards, and our clients could never reach
            // them.
            for node in given_up {
                if self.state.lock().watched.get(&node).is_some_and(|watched| !watched.announced) {
                    self.announce_gone(node).await;
                }
            }
        }
    }

    /// Apart from the listings, so that a map that cannot be read hides no heartbeat.
    async fn follow_maps(self: Arc<Self>) {
        loop {
            self.maps.await_news().await;
            self.read_map().await;
        }
    }

    async fn read_map(&self) {
        self.maps.read_newest().await;
        self.publish(&self.state.lock());
    }

    /// Brings the roster up to date with a listing that began after this call.
    pub async fn refresh(&self) {
        let asked_after = self.state.lock().listings_begun;
        let mut completed = self.listing.lock().await;
        if *completed > asked_after {
            return;
        }
        let number = {
            let mut state = self.state.lock();
            state.listing_since.get_or_insert(self.host.now());
            state.listings_begun += 1;
            state.listings_begun
        };
        let (began, beat_sent_at) = (self.host.now(), self.state.lock().beat_sent_at);
        let listed = self.time_marks.list_nodes(self.log.clock()).await;
        let bar = listed.iter().filter_map(|it| keys::parse_bar(&it.key)).max().unwrap_or(0);
        format::stop_if_newer("the cluster", bar);
        self.state.lock().bar = bar;
        self.state.lock().retired = listed.iter().find_map(|it| Some(keys::parse_retired(&it.key)?.0));
        self.maps.note_listing(&listed);
        let seen = marks::read(listed);
        // A mark that is no longer rewritten would keep a date that was wrong.
        if let Some(date) = seen.get(&self.log.writer()).and_then(|marks| marks.date) {
            self.log.clock().see_bucket_time(Timestamp::from_micros(date), beat_sent_at);
        }
        self.observe(number, seen);
        self.bucket.note_clock_speed(self.clock_speed());
        self.log.clock().note_speed(self.clock_speed());
        self.state.lock().listed_as_of = Some(began);
        *completed = number;
    }

    fn observe(&self, listing: u64, seen: BTreeMap<IncarnationId, Marks>) {
        let seems_to_race = self.does_our_clock_race();
        let (now, me, mut state) = (self.host.now(), self.log.writer(), self.state.lock());
        // A longer gap between listings means that we were paused or cut off ourselves, so it must not
        // count against our peers.
        let since_last = state.listed_at.replace(now).map_or(Duration::ZERO, |last| now - last);
        let watched_for = since_last.min(2 * WATCH_EVERY);
        state.listing_since = None;
        if !seen.contains_key(&me) {
            // Such a listing may be false throughout, so nobody is given up for it.
            return self.log.end("our peers have removed us");
        }
        state.watched.retain(|&node, it| {
            seen.contains_key(&node) || it.met_at >= listing || self.keeps_unlisted(node, it)
        });
        let our_date = seen.get(&me).and_then(|marks| marks.date);
        let step = std::mem::replace(&mut state.date, our_date)
            .zip(our_date)
            .map(|(last, date)| last.abs_diff(date));
        let step = Duration::from_micros(step.unwrap_or(0));
        let mut have_beaten = false;
        // If the bucket takes none of our heartbeats either, that is nobody's fault.
        let longest_term = if now - state.renewed_at < LEASE_TERM { LONGEST_TERM } else { Duration::MAX };
        let third_last_beat = state.beats_seen_at.get(2).copied().unwrap_or_default();
        for (node, marks) in seen {
            let (location, beat) = marks.beat.unwrap_or_default();
            let id = location.node;
            let watched = state.watched.entry(node).or_insert_with(|| Watched::new(location, beat));
            // All must agree on a dead node's successor, so we forget whose it was when its heartbeat is deleted.
            (watched.member.node, watched.announced) = (id, marks.gone);
            watched.member.is_on_standby = marks.is_on_standby;
            have_beaten |= node == me && watched.stored.is_some_and(|last| beat.is_after(last));
            // By then its counter may have come so far round that it seems to be behind.
            if since_last > LONGEST_TERM && node != me {
                (watched.stored, watched.newest, watched.member.cordoned) = (None, beat, beat.cordoned);
            }
            watched.hear(beat);
            if watched.stored.is_some_and(|last| !beat.is_after(last)) && node != me {
                watched.still_for += watched_for;
                watched.bucket_time = (watched.bucket_time.0 + step, watched.bucket_time.1.max(step));
            } else {
                let is_on_time =
                    watched.stored.is_some() && now - watched.changed_at <= BEAT_EVERY + 2 * WATCH_EVERY;
                watched.beats_on_time = if is_on_time { watched.beats_on_time.saturating_add(1) } else { 0 };
                watched.keeps_our_pace = seems_to_race && watched.beats_on_time >= 3;
                watched.member.beat_at = watched.changed_at;
                (watched.stored, watched.still_for, watched.changed_at) = (Some(beat), Duration::ZERO, now);
                watched.bucket_time = Default::default();
            }
            let (moved, leap) = watched.bucket_time;
            // Where two nodes' clocks agree, it is the bucket's that is slow.
            let is_outdated =
                moved - leap >= OUTDATED_BY || watched.keeps_our_pace && third_last_beat > watched.changed_at;
            let term = if our_date.is_none() || is_outdated { LEASE_TERM } else { longest_term };
            if marks.gone || self.has_departed(node) {
                self.give_up(node, watched, "the bucket says so");
            } else if watched.still_for >= term {
                self.give_up(node, watched, "its heartbeat has expired");
            }
        }
        if have_beaten {
            state.paces.truncate(PACES - 1);
            state.paces.push_front(step);
            state.beats_seen_at.truncate(PACES);
            state.beats_seen_at.push_front(now);
        }
        self.publish(&state);
    }

    /// A node's marks are deleted once its log is sealed, and by then it has been announced. Otherwise the bucket may have
    /// lost its heartbeat, and it may be serving. So it stays among the dead, whose logs must be sealed.
    fn keeps_unlisted(&self, node: IncarnationId, watched: &mut Watched) -> bool {
        if watched.announced {
            self.departed.write().insert(node);
            return false;
        }
        self.give_up(node, watched, "its heartbeat is missing");
        true
    }

    fn publish(&self, state: &State) {
        let (gone, live): (Vec<_>, Vec<_>) = state.watched.iter().partition(|(_, watched)| watched.gone);
        let live: BTreeMap<_, _> = live
            .into_iter()
            .filter(|(_, it)| !it.is_outdated)
            .map(|(&node, watched)| (node, watched.member.clone()))
            .collect();
        assert!(
            gone.iter().all(|(node, _)| **node != self.log.writer()),
            "a node that is gone ends its log instead"
        );
        let mut roster = self.roster.write();
        let standing = |(node, member): (&IncarnationId, &Member)| (*node, member.cordoned);
        let same = live.iter().map(standing).eq(roster.live.iter().map(standing));
        let by_id = BTreeMap::from_iter(live.iter().map(|(&node, member)| (member.node.0, node)));
        let successors =
            gone.iter().filter_map(|&(&dead, it)| Some((dead, *by_id.get(&it.member.node.0)?))).collect();
        let gone = gone.into_iter().map(|(&node, _)| node).collect();
        let mut next = Roster { live, gone, successors, ..Roster::default() }.following(self.maps.in_force());
        let now = self.host.now();
        next.changed_at = if same { roster.changed_at } else { now };
        next.homes_changed_at =
            if same && next.has_homes_of(&roster) { roster.homes_changed_at } else { now };
        *roster = Arc::new(next);
        self.changed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use stores::{Latency, MemoryStore};

    use super::*;
    use crate::{Clock, Decisions, Tuning, names::NodeId};

    #[tokio::test(start_paused = true)]
    async fn heartbeats_that_are_stored_early_do_not_make_our_clock_race() {
        let host = Host::paused(|| u64::MAX / 2);
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
        let (clock, decisions) = (Clock::new(&host), Decisions::new(&host, &bucket));
        let log = Log::start(&host, &bucket, &clock, &decisions, IncarnationId(1), &Tuning::default());
        let members = Members::join(&host, &bucket, &log, Location::default(), false).await;
        for _ in 0..3 {
            host.sleep(Duration::from_secs(1)).await;
            members.uncordon();
            members.store_beat().await;
            members.refresh().await;
        }
        // The paused clock does not move the bucket's dates.
        members.state.lock().paces = [Duration::from_secs(1); 3].into();
        assert_eq!(members.clock_speed(), 1);
    }

    #[tokio::test]
    async fn all_agree_on_the_successor_of_a_node_whose_mark_has_come_back() {
        let host = Host::real();
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
        let join = async |me, node| {
            let (clock, decisions) = (Clock::new(&host), Decisions::new(&host, &bucket));
            let log = Log::start(&host, &bucket, &clock, &decisions, IncarnationId(me), &Tuning::default());
            Members::join(&host, &bucket, &log, Location { node: NodeId(node), address: "a".into() }, false)
                .await
        };
        let (removed, witness) = (join(1, 10).await, join(2, 20).await);
        witness.remove(IncarnationId(1)).await;
        removed.announce_gone(IncarnationId(1)).await;
        let successor = join(3, 10).await;
        witness.refresh().await;
        assert_eq!(witness.roster().gone, [IncarnationId(1)]);
        assert_eq!(witness.roster().successors, successor.roster().successors);
    }
}
