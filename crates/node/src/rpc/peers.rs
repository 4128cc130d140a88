//! Calls between nodes. Each node dials every other, so all notice at once when a process dies.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::pending,
    sync::{Arc, Weak},
    time::Duration,
};

use front::Cancel;
use futures::FutureExt;
use host::{Host, Instant, POLL_EVERY};
use parking_lot::{Mutex, RwLock};
use protocol::{Decisions, IncarnationId, Log, Member, Members};

pub use super::call::CallError;
use super::{
    batch::{Bundle, Entry},
    call::{Asked, Callback, Caller, Handler, Recipient, Submitted, Waiting},
    channel::{Card, Frame},
    hiccups::Hiccups,
    incoming::Incoming,
    link::{HANG_UP_AFTER, LEAST_PATIENCE, Link, Ping, SILENT_AFTER_PATIENCES},
    loopback::Loopback,
    message::{Load, Notice, Reply, Request, Response},
};
use crate::shared::{Context, Shared};

/// By then a node that only we cannot reach is being reached through another.
const AWAY_AFTER: Duration = Duration::from_secs(8);

/// Every so many ticks, we ping the peers that we are waiting for however much they say, and one other in turn.
const TICKS_PER_PING: usize = 4;
/// With more peers than this, a message to each in every tick would outnumber the work.
pub const FEW_PEERS: usize = 20;

/// Our links to the other nodes. A call to ourselves goes straight to the handler.
pub struct Peers {
    pub(super) shared: Arc<Shared>,
    pub(super) host: Host,
    pub(super) me: IncarnationId,
    log: Arc<Log>,
    pub(super) members: Arc<Members>,
    decisions: Arc<Decisions>,
    handler: Weak<dyn Handler>,
    loopback: Arc<Loopback>,
    pub(super) links: RwLock<BTreeMap<IncarnationId, Arc<Link>>>,
    /// The connections that peers have made to us.
    callers: Mutex<Vec<Weak<Incoming>>>,
    hiccups: Mutex<Hiccups>,
    /// Held by the one link that may look for a [detour](super::detour).
    pub(super) seeking_detour: tokio::sync::Mutex<()>,
}

impl Peers {
    pub fn new(cx: &Context, handler: Weak<dyn Handler>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            me: cx.me,
            log: cx.log.clone(),
            members: cx.members.clone(),
            decisions: cx.decisions.clone(),
            loopback: Loopback::new(&cx.host, &handler),
            handler,
            links: RwLock::default(),
            callers: Mutex::default(),
            hiccups: Mutex::default(),
            seeking_detour: Default::default(),
        })
    }

    pub async fn call(
        self: &Arc<Self>,
        node: IncarnationId,
        request: Request,
    ) -> Result<Response, CallError> {
        self.call_cancellably(node, request, None).await
    }

    /// The callee is told the deadline, and told to stop once `cancel` is set.
    pub async fn call_cancellably(
        self: &Arc<Self>,
        node: IncarnationId,
        request: Request,
        cancel: Option<&Cancel>,
    ) -> Result<Response, CallError> {
        if node == self.me {
            let handler = self.handler.upgrade().ok_or(CallError::NotSent)?;
            if request.is_for_lane() {
                let time_left = cancel.and_then(|cancel| cancel.time_left(&self.host));
                return Asked::here(handler, &self.host, request, time_left)
                    .response(&self.host, cancel)
                    .await;
            }
            return Ok(handler.handle(request, cancel.cloned()).await);
        }
        self.link(node).ok_or(CallError::NotSent)?.call(self, request, cancel).await
    }

    /// Sends a small request at once, or not at all.
    pub fn launch(
        &self,
        node: IncarnationId,
        request: Request,
        time_left: Option<Duration>,
    ) -> Option<Asked> {
        match node == self.me {
            true => Some(Asked::here(self.handler.upgrade()?, &self.host, request, time_left)),
            false => self.links.read().get(&node)?.launch(self, request, time_left),
        }
    }

    /// Makes a call with no task to wait for it. Gives both back if there is no connection at this moment.
    #[must_use]
    pub fn call_back(
        &self,
        node: IncarnationId,
        request: Request,
        callback: Callback,
    ) -> Option<(Request, Callback)> {
        if node == self.me {
            self.handler
                .upgrade()?
                .serve(request, Caller::here(Cancel::default(), Waiting::Callback(callback)));
            return None;
        }
        let link = self.links.read().get(&node).cloned();
        match link {
            Some(link) => link.call_back(self, request, callback),
            None => Some((request, callback)),
        }
    }

    /// Whether a node understands [batches](super::batch).
    pub fn takes_batches(&self, node: IncarnationId) -> bool {
        node == self.me || bucket::format::active() >= 14
    }

    /// Adds a plain request to a batch at once, or not at all.
    pub fn submit(&self, node: IncarnationId, entry: &Entry, recipient: Recipient) -> Option<Submitted> {
        let entry = &entry.encode();
        match node == self.me {
            true => Some(Submitted::Here(self.loopback.clone(), self.loopback.submit(entry, recipient))),
            false => self.links.read().get(&node)?.submit(self, entry, recipient),
        }
    }

    pub(super) fn deliver(&self, recipients: Vec<Recipient>, bundle: Bundle) {
        if let Some(handler) = self.handler.upgrade() {
            handler.deliver(recipients, bundle);
        }
    }

    /// For a question that a peer answers from memory. It is given up once the peer would count as silent.
    pub async fn ask_promptly(self: &Arc<Self>, node: IncarnationId, request: Request) -> Option<Reply> {
        self.host.timeout(self.silent_after(node), self.call(node, request)).await?.ok()?.result.ok()
    }

    pub fn tell(&self, node: IncarnationId, notice: Notice) {
        if node == self.me {
            if let Some(handler) = self.handler.upgrade() {
                handler.notice(notice);
            }
            return;
        }
        self.links.read().get(&node).inspect(|link| link.send(&Frame::Notice(notice)));
    }

    pub fn tell_all(&self, notice: &Notice) {
        let roster = self.members.roster();
        roster.live.keys().filter(|&&it| it != self.me).for_each(|&peer| self.tell(peer, notice.clone()));
    }

    /// Tells a notice that may be heard twice. The result repeats it whenever the connection has been replaced.
    pub fn keep_telling(
        &self,
        node: IncarnationId,
        notice: Notice,
    ) -> impl Future<Output = Infallible> + use<> {
        let link = self.links.read().get(&node).cloned();
        match link {
            Some(link) => link.keep_sending(Frame::Notice(notice)).left_future(),
            None => {
                self.tell(node, notice);
                pending().right_future()
            }
        }
    }

    /// The same, in the background, for as long as we would wait for the peer.
    pub fn tell_persistently(&self, node: IncarnationId, notice: Notice) {
        let (host, repeating) = (self.host.clone(), self.keep_telling(node, notice));
        self.host.duty(async move { _ = host.timeout(HANG_UP_AFTER, repeating).await });
    }

    pub fn silent_for(&self, node: IncarnationId, now: Instant) -> Duration {
        self.links.read().get(&node).map_or(Duration::ZERO, |link| link.silent_for(now))
    }

    pub fn ping_wait(&self, node: IncarnationId, now: Instant) -> Duration {
        self.links.read().get(&node).map_or(Duration::ZERO, |link| link.ping_wait(now))
    }

    /// Whether we have ever reached a peer.
    pub fn has_answered(&self, node: IncarnationId) -> bool {
        self.links.read().get(&node).is_some_and(|link| link.has_answered())
    }

    /// What a peer last said of itself.
    pub fn last_load(&self, node: IncarnationId) -> Load {
        self.links.read().get(&node).map(|link| link.load()).unwrap_or_default()
    }

    /// For how long our peers' takeovers are queueing for the bucket, on average.
    pub fn takeover_wait(&self, now: Instant) -> Duration {
        let links = self.links.read();
        let answering = links.values().filter(|link| !link.is_silent(now));
        let sum: u64 = answering.map(|link| u64::from(link.load().takeover_wait)).sum();
        Duration::from_millis(sum / links.len().max(1) as u64)
    }

    pub fn is_connected(&self, node: IncarnationId) -> bool {
        self.links.read().get(&node).is_some_and(|link| link.is_connected())
    }

    pub fn is_answering(&self, node: IncarnationId) -> bool {
        self.is_connected(node) && !self.is_silent(node)
    }

    /// Whether a question for every node must be answered by this one. One that was replaced, and has stayed out of reach on
    /// standby, holds no database, and is never replaced again. So nothing would end the wait for it.
    pub fn counts(&self, node: IncarnationId) -> bool {
        let is_away = |it: &Member| it.is_on_standby && self.silent_for(node, self.host.now()) >= AWAY_AFTER;
        self.members.roster().live.get(&node).is_some_and(|member| !is_away(member))
    }

    /// All that [count](Self::counts), and we too.
    pub fn everyone(&self) -> Vec<IncarnationId> {
        self.members.roster().live.keys().copied().filter(|&node| self.counts(node)).collect()
    }

    pub fn is_silent(&self, node: IncarnationId) -> bool {
        self.links.read().get(&node).is_some_and(|link| link.is_silent(self.host.now()))
    }

    /// Whether this peer and we share no cross-shard transactions for now, because one of us has been away.
    /// A node that has just returned knows too little, and its transactions would stall everyone's.
    pub fn is_rejoining(&self, node: IncarnationId) -> bool {
        self.links.read().get(&node).is_some_and(|link| link.is_rejoining(self.host.now()))
    }

    pub fn rejoin_at(&self, node: IncarnationId, time: Instant) {
        self.links.read().get(&node).inspect(|link| link.rejoin_at(time));
    }

    /// Whether a peer has left a ping unanswered for longer than our patience. Work that keeps others waiting
    /// gives it up then, well before it counts as silent.
    pub fn is_unresponsive(&self, node: IncarnationId) -> bool {
        self.links.read().get(&node).is_some_and(|link| link.silent_for(self.host.now()) >= link.patience())
    }

    /// Whether to abort the payments that wait for a peer. That takes longer while the cluster is [unsteady](Hiccups).
    pub fn is_past_waiting_for(&self, node: IncarnationId) -> bool {
        self.is_unresponsive(node) && self.silent_for(node, self.host.now()) >= self.longest_hiccup()
    }

    /// The silence that a healthy node may keep. It is zero unless the cluster is unsteady.
    pub fn longest_hiccup(&self) -> Duration {
        self.hiccups.lock().longest(self.host.now())
    }

    pub(super) fn note_lateness(&self, now: Instant, late_by: Duration) {
        if self.hiccups.lock().note(now, late_by) {
            tracing::warn!("nodes keep stalling, so payments will wait longer for one that is silent");
            self.hear_of_hiccups();
            self.tell_all(&Notice::Unsteady);
        }
    }

    pub fn hear_of_hiccups(&self) {
        self.hiccups.lock().hear(self.host.now());
    }

    /// How long a peer is given to answer from memory.
    pub fn patience(&self, node: IncarnationId) -> Duration {
        self.links.read().get(&node).map_or(LEAST_PATIENCE, |link| link.patience())
    }

    /// How long a peer may say nothing before it counts as silent.
    pub fn silent_after(&self, node: IncarnationId) -> Duration {
        self.patience(node).mul_f64(SILENT_AFTER_PATIENCES)
    }

    /// Our patience with most of the cluster, which a few slow peers cannot lengthen.
    pub fn usual_patience(&self) -> Duration {
        // We count as one of the nodes.
        let mut times =
            Vec::from_iter(self.links.read().values().map(|link| link.patience()).chain([Duration::ZERO]));
        let middle = times.len() / 2;
        LEAST_PATIENCE.max(*times.select_nth_unstable(middle).1)
    }

    /// What a peer's last ping took. It is [`HANG_UP_AFTER`] until one has been answered.
    pub fn round_trip(&self, node: IncarnationId) -> Duration {
        self.links.read().get(&node).map_or(HANG_UP_AFTER, |link| link.round_trip())
    }

    /// The calls of a new connection, which are checked for as long as the result is kept.
    pub(super) fn add_caller(&self) -> Arc<Incoming> {
        let incoming = Arc::new(Incoming::new(HANG_UP_AFTER));
        self.callers.lock().push(Arc::downgrade(&incoming));
        incoming
    }

    pub(super) fn introduce(&self, incoming: &Arc<Incoming>, caller: IncarnationId) {
        incoming.introduce(caller);
        let callers = self.callers.lock();
        let earlier = callers.iter().filter_map(Weak::upgrade).take_while(|it| !Arc::ptr_eq(it, incoming));
        earlier.filter(|it| it.caller() == Some(caller)).for_each(|it| it.supersede());
    }

    /// Whether what arrives on a connection may be of any age, because its caller has been replaced or has hung up.
    /// A write from there could overwrite one that its client made afterwards.
    pub(super) fn is_stale(&self, incoming: &Incoming) -> bool {
        incoming.is_superseded() || incoming.caller().is_some_and(|caller| self.members.has_departed(caller))
    }

    fn any_call_from(&self, node: IncarnationId, is_wanted: fn(&Incoming) -> bool) -> bool {
        let callers = self.callers.lock();
        callers.iter().filter_map(Weak::upgrade).any(|it| it.caller() == Some(node) && is_wanted(&it))
    }

    /// Whether a peer has a connection of its own to us.
    pub(super) fn is_called_by(&self, node: IncarnationId) -> bool {
        self.any_call_from(node, |_| true)
    }

    /// Whether that connection is in use, and works both ways.
    pub fn is_pinged_by(&self, node: IncarnationId) -> bool {
        self.any_call_from(node, Incoming::is_pinging)
    }

    /// Starts keeping a link to a peer before anyone needs it.
    pub fn dial(self: &Arc<Self>, node: IncarnationId) {
        self.link(node);
    }

    /// The link to a live peer, dialing it if this is the first we need of it.
    fn link(self: &Arc<Self>, node: IncarnationId) -> Option<Arc<Link>> {
        if let Some(link) = self.links.read().get(&node) {
            return Some(link.clone());
        }
        let address = self.members.roster().live.get(&node).filter(|_| node != self.me)?.address.clone();
        let start = || {
            let (this, link) = (self.clone(), Arc::new(Link::new(self.host.now())));
            let maintained = link.clone();
            self.host.duty(async move {
                maintained.maintain(&this, node, &address).await;
                this.links.write().remove(&node);
            });
            link
        };
        Some(self.links.write().entry(node).or_insert_with(start).clone())
    }

    /// Waits a little for each peer to answer or refuse, so that our first routes are good. One that does neither will
    /// have seen our heartbeat by then, if it tells the time.
    pub async fn greet_peers(self: &Arc<Self>) {
        let settled = |node: &IncarnationId| *node == self.me || self.is_connected(*node);
        let deadline = self.host.now() + Members::UNNOTICED_FOR;
        while self.host.now() < deadline && !self.members.roster().live.keys().all(settled) {
            self.host.sleep(POLL_EVERY).await;
        }
        // Our clients could only be refused until we know who is dead.
        while self.host.now() < deadline + HANG_UP_AFTER
            && !self.are_given_up()
            && self.links.read().values().any(|it| it.is_doubted())
        {
            self.host.sleep(POLL_EVERY).await;
        }
    }

    pub(super) fn are_given_up(&self) -> bool {
        self.log.ended().now_or_never().is_some()
    }

    /// How long a patient frame may wait on a busy link: 3 ms at the default window.
    pub fn beat(&self) -> Duration {
        self.log.batch_window() * 3 / 10
    }

    pub(super) fn card(&self) -> Card {
        Card { node: self.me, location: self.shared.config.location(), beat: self.members.beat() }
    }

    pub async fn begin_to_leave(&self) {
        self.members.begin_to_leave();
        self.announce().await;
    }

    pub async fn cordon(&self) {
        self.members.cordon();
        self.announce().await;
    }

    pub fn uncordon(self: &Arc<Self>) {
        self.members.uncordon();
        let this = self.clone();
        self.host.duty(async move { this.announce().await });
    }

    pub fn say_alive(&self) {
        self.tell_all(&Notice::Alive(self.me));
    }

    /// Sends our heartbeat to each peer, which is sooner than the bucket would show it, and then stores it.
    async fn announce(&self) {
        self.links.read().iter().for_each(|(&peer, link)| link.send(&Frame::Hello(self.card(), peer)));
        self.members.store_beat().await;
    }

    /// The one liveness check, of our links to peers and of theirs to us. It also enforces their calls' deadlines.
    /// `lost_time` is how late this tick is. The `observed` are pinged even when we have no calls for them.
    pub fn check_links(&self, round: usize, now: Instant, lost_time: Duration, observed: &[IncarnationId]) {
        self.callers.lock().retain(|caller| caller.upgrade().inspect(|caller| caller.check(now)).is_some());

        self.note_lateness(now, lost_time);
        let (roster, links) = (self.members.roster(), self.links.read());
        // If one peer in every few is out of reach, we need to know whether the trouble is ours.
        let (silent, answering): (Vec<_>, Vec<_>) = links.values().partition(|link| link.is_silent(now));
        let is_out_of_reach = |link: &Link| link.is_silent(now) || link.round_trip() >= HANG_UP_AFTER;
        let is_worried =
            links.values().filter(|link| is_out_of_reach(link)).count() * FEW_PEERS >= links.len();
        let are_many = links.len() > FEW_PEERS;
        let is_one_overdue = observed
            .iter()
            .filter_map(|it| links.get(it))
            .any(|it| (POLL_EVERY..HANG_UP_AFTER).contains(&it.silent_for(now)));
        for (index, (peer, link)) in links.iter().enumerate() {
            // One that has been given up may still answer pings, and never its calls.
            if !roster.live.contains_key(peer) {
                link.hang_up();
            }
            let ping = match round % TICKS_PER_PING {
                turn if observed.contains(peer)
                    && (turn == 0 || is_one_overdue || link.load().is_sequencer) =>
                {
                    Ping::Always
                }
                0 if is_out_of_reach(link) || round / TICKS_PER_PING % links.len() == index => Ping::Always,
                // They take turns, half as often.
                _ if are_many && (round + index).is_multiple_of(2 * TICKS_PER_PING) => {
                    if is_worried {
                        Ping::Always
                    } else {
                        Ping::IfAwaited
                    }
                }
                _ if are_many => Ping::IfLongQuiet,
                0 if is_worried => Ping::Always,
                0 => Ping::IfAwaited,
                _ => Ping::IfQuiet,
            };
            link.check(now, lost_time, ping);
        }
        if silent.len() > answering.len() + 1 {
            // We are the one cut off, and our links will come back one by one, as each is dialed again.
            silent.iter().for_each(|link| link.rejoin_at(now + HANG_UP_AFTER));
        }
        let least = self.longest_hiccup() / 2;
        self.decisions
            .allow_for_peers(answering.iter().map(|link| link.patience()).fold(least, Duration::max));
    }
}
