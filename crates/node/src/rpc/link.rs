//! Our connection to one peer, and whether it is answering.
//!
//! A paused or cut-off node keeps its sockets open, so a call can hang with no error. We ping a peer that goes
//! quiet while we wait for it. If it stays silent for longer than our *patience*, nobody waits for it under a
//! lock. Soon after, new calls are refused, and in the end we hang up, which fails the rest. For as long as it
//! cannot be dialed, we try to reach it by a [relay](super::relay). A link that is only slow gets a [detour](super::detour).
//!
//! Patience starts short, because others wait while we do. It follows how long pings take, so that a slow
//! network only makes things slow. One late answer, as after a pause, teaches nothing, and it has a fixed bound.

use std::{convert::Infallible, io, mem, sync::Arc, time::Duration};

use front::Cancel;
use host::{ConnectError, Instant, Map, Stream, TICK};
use parking_lot::Mutex;
use protocol::IncarnationId;
use tokio::sync::{Notify, oneshot};

use super::{
    batch::{Bundle, Encoded},
    call::{Asked, CallError, Callback, Recipient, Returned, Submitted, Waiting},
    channel::{Frame, Haste, Inbox, Outbox},
    crowd,
    large::Assembly,
    message::{Load, Request, Response, Task},
    peers::Peers,
    witness::Finding,
};

/// Two ticks, so that a peer is never blamed for one check that came late.
pub const LEAST_PATIENCE: Duration = Duration::from_millis(200);
/// A peer that has been silent this long is out of reach: its calls fail, and we look for other ways to its shards.
pub const HANG_UP_AFTER: Duration = Duration::from_millis(2500);
/// Payments hold a lock for a round trip, and jam behind one that is longer than this.
pub const SLOW_LINK: Duration = Duration::from_millis(300);
/// A peer counts as silent after this many times our patience with it, and always by the time that we hang up.
pub const SILENT_AFTER_PATIENCES: f64 = 2.5;

pub fn longest_patience() -> Duration {
    HANG_UP_AFTER.div_f64(SILENT_AFTER_PATIENCES)
}

/// For [`Ping::IfLongQuiet`].
const LONG_QUIET: usize = 6;

/// The relays on the way to a peer, nearest first.
pub(super) type Route = Vec<IncarnationId>;

struct Connection {
    outbox: Arc<Outbox>,
    calls: Map<u64, Waiting>,
    route: Route,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// It begins a transaction, and is refused if a crowd waits for the peer already.
    Beginning,
    /// A step of a commit across shards.
    Pressing,
    Other,
}

/// When a check pings the peer.
#[derive(Clone, Copy)]
pub enum Ping {
    /// If it has calls of ours, and has said nothing since the last check.
    IfQuiet,
    /// The same, but only once that has lasted for a few checks, unless the calls are many or locks wait for them. In a large
    /// cluster most links have one call now and then, and a ping for each would double the messages.
    IfLongQuiet,
    /// If it has calls of ours, which it would cancel if it took us for gone. Also if its last pings were slow,
    /// or told of a queue, which we must not go on yielding to once it has gone.
    IfAwaited,
    Always,
}

/// Why a peer is not worth dialing again.
type Gone = &'static str;

struct State {
    connection: Option<Connection>,
    last_call: u64,
    /// Whether anything has arrived since the last check.
    was_heard: bool,
    /// The calls that have waited at each check since anything arrived, added up.
    quiet_calls: usize,
    /// The last call that was a step of a commit across shards. It counts as several.
    pressing_call: u64,
    /// When we sent the ping that it has yet to answer.
    pinged_at: Option<Instant>,
    /// Since when it has owed us a sign of life.
    awaited_since: Option<Instant>,
    checked_at: Instant,
    /// What the last ping took. It is [`HANG_UP_AFTER`] if there has been none, if that was never answered, or if
    /// the peer cannot call us in turn.
    round_trip: Duration,
    patience: Duration,
    /// See [`Peers::is_rejoining`].
    rejoining_until: Instant,
    load: Load,
    /// How many connections there have been.
    connections: u64,
    /// Since when its port has refused, with nothing to show whether it is dead.
    doubted_since: Option<Instant>,
}

impl State {
    /// Once our next check is overdue, we may be the one that has stalled, with its answer unread. The check takes that time
    /// off, but the requests that have queued meanwhile can run before it.
    fn silent_for(&self, now: Instant) -> Duration {
        let until = if self.connection.is_some() { now.min(self.checked_at + TICK) } else { now };
        self.awaited_since.map_or(Duration::ZERO, |since| until - since)
    }

    /// How much longer it may say nothing before new calls are refused.
    fn until_silent(&self, now: Instant) -> Duration {
        self.patience.mul_f64(SILENT_AFTER_PATIENCES).saturating_sub(self.silent_for(now))
    }
}

pub struct Link {
    state: Mutex<State>,
    connected: Notify,
    hang_up: Notify,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        let state = State {
            connection: None,
            last_call: 0,
            was_heard: false,
            quiet_calls: 0,
            pressing_call: 0,
            pinged_at: None,
            awaited_since: Some(now),
            checked_at: now,
            round_trip: HANG_UP_AFTER,
            patience: LEAST_PATIENCE,
            rejoining_until: Instant::default(),
            load: Load::default(),
            connections: 0,
            doubted_since: None,
        };
        Self { state: Mutex::new(state), connected: Notify::new(), hang_up: Notify::new() }
    }

    pub fn silent_for(&self, now: Instant) -> Duration {
        self.state.lock().silent_for(now)
    }

    /// How long our ping has gone unanswered, whatever else has arrived meanwhile.
    pub fn ping_wait(&self, now: Instant) -> Duration {
        let state = self.state.lock();
        state.pinged_at.map_or(state.silent_for(now), |at| now - at)
    }

    pub fn has_answered(&self) -> bool {
        self.state.lock().connections > 0
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.state.lock().until_silent(now).is_zero()
    }

    pub fn rejoin_at(&self, time: Instant) {
        let rejoining_until = &mut self.state.lock().rejoining_until;
        *rejoining_until = time.max(*rejoining_until);
    }

    pub fn is_rejoining(&self, now: Instant) -> bool {
        now < self.state.lock().rejoining_until
    }

    pub fn patience(&self) -> Duration {
        self.state.lock().patience
    }

    pub fn round_trip(&self) -> Duration {
        self.state.lock().round_trip
    }

    pub fn load(&self) -> Load {
        self.state.lock().load
    }

    pub fn is_connected(&self) -> bool {
        self.state.lock().connection.is_some()
    }

    pub fn is_doubted(&self) -> bool {
        self.state.lock().doubted_since.is_some()
    }

    /// `None` unless it is connected.
    pub(super) fn route(&self) -> Option<Route> {
        self.state.lock().connection.as_ref().map(|connection| connection.route.clone())
    }

    pub fn send(&self, frame: &Frame) {
        let outbox = self.state.lock().connection.as_ref().map(|connection| connection.outbox.clone());
        outbox.inspect(|outbox| outbox.send(frame));
    }

    /// Sends a frame now, if there is a connection. The result sends it again on each later one.
    pub fn keep_sending(self: Arc<Self>, frame: Frame) -> impl Future<Output = Infallible> {
        let mut sent_on = self.state.lock().connections;
        self.send(&frame);
        async move {
            loop {
                let connected = self.connected.notified();
                let newest = self.state.lock().connections;
                if mem::replace(&mut sent_on, newest) != newest {
                    self.send(&frame);
                }
                connected.await;
            }
        }
    }

    /// Fails with how long a connection is worth waiting for, and has then not called `waiting`.
    fn open_call(
        &self,
        peers: &Peers,
        request: &Request,
        waiting: impl FnOnce() -> Waiting,
    ) -> Result<(Arc<Outbox>, u64), Duration> {
        let purpose = match request {
            Request::Prepare { .. } | Request::Owner { task: Task::Lock(..) | Task::LockAnd(..), .. } => {
                Purpose::Pressing
            }
            Request::Owner { task, .. } if task.begins().is_some() => Purpose::Beginning,
            _ => Purpose::Other,
        };
        self.number_call(peers, purpose, waiting)
    }

    fn number_call(
        &self,
        peers: &Peers,
        purpose: Purpose,
        waiting: impl FnOnce() -> Waiting,
    ) -> Result<(Arc<Outbox>, u64), Duration> {
        let now = peers.host.now();
        let state = &mut *self.state.lock();
        let patience = if peers.host.is_stopped() { Duration::ZERO } else { state.until_silent(now) };
        let is_unresponsive = state.silent_for(now) >= state.patience;
        let connection = state.connection.as_mut().filter(|_| !patience.is_zero()).ok_or(patience)?;
        if is_unresponsive
            && purpose == Purpose::Beginning
            && !crowd::has_room(connection.calls.len(), || peers.shared.front.sessions())
        {
            return Err(Duration::ZERO);
        }
        state.last_call += 1;
        if purpose == Purpose::Pressing {
            state.pressing_call = state.last_call;
        }
        connection.calls.insert(state.last_call, waiting());
        Ok((connection.outbox.clone(), state.last_call))
    }

    /// See [`Peers::call_back`].
    pub fn call_back(
        &self,
        peers: &Peers,
        request: Request,
        callback: Callback,
    ) -> Option<(Request, Callback)> {
        let mut callback = Some(callback);
        let waiting = || Waiting::Callback(callback.take().expect("it is asked for once"));
        let Ok((outbox, id)) = self.open_call(peers, &request, waiting) else {
            return Some(request).zip(callback);
        };
        outbox.send_call(&peers.host, id, request, None);
        None
    }

    /// See [`Peers::submit`].
    pub fn submit(&self, peers: &Peers, entry: &Encoded, recipient: Recipient) -> Option<Submitted> {
        let (outbox, id) = self.number_call(peers, Purpose::Beginning, || Waiting::Socket(recipient)).ok()?;
        outbox.gather(Haste::Patient, |open| open.add_entry(id, entry));
        Some(Submitted::Peer(outbox, id))
    }

    /// See [`Peers::launch`].
    pub fn launch(&self, peers: &Peers, request: Request, time_left: Option<Duration>) -> Option<Asked> {
        let (respond, returned) = oneshot::channel();
        let (outbox, id) = self.open_call(peers, &request, || Waiting::Task(respond)).ok()?;
        let sent = outbox.send_call(&peers.host, id, request, time_left);
        Some(Asked::of_peer(returned, sent, Some((outbox, id))))
    }

    pub async fn call(
        &self,
        peers: &Peers,
        request: Request,
        cancel: Option<&Cancel>,
    ) -> Result<Response, CallError> {
        let (outbox, id, returned) = loop {
            let (connected, (respond, returned)) = (self.connected.notified(), oneshot::channel());
            match self.open_call(peers, &request, || Waiting::Task(respond)) {
                Ok((outbox, id)) => break (outbox, id, returned),
                Err(Duration::ZERO) if peers.host.is_stopped() || self.patience().is_zero() => {
                    return Err(CallError::NotSent);
                }
                Err(Duration::ZERO) => return Err(CallError::Silent),
                Err(patience) => peers.host.timeout(patience, connected).await,
            };
        };
        let time_left = cancel.and_then(|cancel| cancel.time_left(&peers.host));
        let sent = outbox.send_call(&peers.host, id, request, time_left);
        Asked::of_peer(returned, sent, cancel.map(|_| (outbox, id))).response(&peers.host, cancel).await
    }

    /// Pings the peer if we are waiting for it and it has gone quiet, and hangs up if it stays silent.
    /// `lost_time` is how long we were not running ourselves, which is not the peer's fault.
    pub fn check(&self, now: Instant, lost_time: Duration, ping: Ping) {
        let state = &mut *self.state.lock();
        state.checked_at = now;
        let Some(connection) = &state.connection else { return };
        let (is_quiet, is_awaited) = (!mem::take(&mut state.was_heard), !connection.calls.is_empty());
        let is_pressed = connection.calls.contains_key(&state.pressing_call);
        let calls = connection.calls.len().max(usize::from(is_pressed) * LONG_QUIET / 2);
        state.quiet_calls = calls + if is_quiet { state.quiet_calls } else { 0 };
        let is_due = match ping {
            Ping::IfLongQuiet => is_awaited && is_quiet && state.quiet_calls >= LONG_QUIET,
            Ping::IfQuiet => is_awaited && is_quiet,
            Ping::IfAwaited => {
                is_awaited
                    || state.patience.max(state.round_trip) > LEAST_PATIENCE
                    || state.load.takeover_wait > 0
            }
            Ping::Always => true,
        };
        for since in [&mut state.pinged_at, &mut state.awaited_since].into_iter().flatten() {
            *since = now.min(*since + lost_time);
        }
        if state.silent_for(now) > HANG_UP_AFTER {
            state.round_trip = HANG_UP_AFTER;
            self.hang_up();
        } else if is_due && state.pinged_at.is_none() {
            connection.outbox.send(&Frame::Ping);
            (state.pinged_at, state.awaited_since) = (Some(now), Some(now));
        }
    }

    /// Ends the connection, and fails the calls on it.
    pub fn hang_up(&self) {
        self.hang_up.notify_waiters();
    }

    /// Keeps the link up until the peer is gone.
    pub async fn maintain(&self, peers: &Peers, peer: IncarnationId, address: &str) {
        let _closing = Closing { link: self, peers, for_good: true };
        if let Err(cause) = self.take_quicker_way(peers, peer, address).await {
            peers.members.declare_gone(peer, cause);
        }
    }

    async fn take_quicker_way(&self, peers: &Peers, peer: IncarnationId, address: &str) -> Result<(), Gone> {
        let is_slow = || self.round_trip() > SLOW_LINK && self.route().is_none_or(|it| it.is_empty());
        loop {
            let relay = tokio::select! {
                biased;
                gone = self.stay_connected(peers, peer, address) => return gone,
                relay = peers.find_detour(peer, is_slow) => relay,
            };
            let dialed = peers.host.timeout(HANG_UP_AFTER, peers.dial_through(&relay, peer)).await;
            let Some(stream) = dialed.flatten() else { continue };
            tokio::select! {
                biased;
                held = self.hold(peers, peer, address, stream, relay.clone()) => held?,
                () = peers.outlive_detour(&relay, peer) => {}
            }
        }
    }

    /// `Ok` once the peer has been given up for some other cause. A relay is dropped, with the calls
    /// on it, as soon as there is a direct way.
    async fn stay_connected(&self, peers: &Peers, peer: IncarnationId, address: &str) -> Result<(), Gone> {
        let mut next_dial = peers.host.now();
        loop {
            let dialed = tokio::select! {
                biased;
                dialed = self.dial(peers, peer, address, &mut next_dial) => dialed?,
                gone = self.use_relays(peers, peer, address) => return gone,
            };
            let Some(stream) = dialed else { return Ok(()) };
            self.hold(peers, peer, address, stream, Route::new()).await?;
        }
    }

    /// Tries until it succeeds, and `None` if the peer is given up first. `next_dial` outlives a connection,
    /// so that one which ends at once is not dialed any faster than one which fails.
    async fn dial(
        &self,
        peers: &Peers,
        peer: IncarnationId,
        address: &str,
        next_dial: &mut Instant,
    ) -> Result<Option<Box<dyn Stream>>, Gone> {
        loop {
            peers.host.sleep_until(*next_dial).await;
            if !peers.members.roster().live.contains_key(&peer) {
                return Ok(None);
            }
            *next_dial = peers.host.now() + LEAST_PATIENCE;
            match peers.host.timeout(HANG_UP_AFTER, peers.shared.network.connect(address)).await {
                Some(Ok(stream)) => return Ok(Some(stream)),
                Some(Err(ConnectError::Refused)) => {}
                Some(Err(ConnectError::Unreachable)) | None => continue,
            }
            let (has_answered, doubted_since) = {
                let state = self.state.lock();
                (state.connections > 0, state.doubted_since)
            };
            let doubted_since = match peers.explain_refusal(peer, has_answered, doubted_since).await {
                Finding::Dead => return Err("its port refuses"),
                Finding::Doubtful(since) => Some(since),
                Finding::Alive => {
                    *next_dial = *next_dial + 4 * LEAST_PATIENCE;
                    None
                }
            };
            self.state.lock().doubted_since = doubted_since;
        }
    }

    async fn use_relays(&self, peers: &Peers, peer: IncarnationId, address: &str) -> Result<(), Gone> {
        loop {
            peers.host.sleep(HANG_UP_AFTER).await;
            let Some(route) = peers.find_route(peer).await else { continue };
            if let Some(stream) =
                peers.host.timeout(HANG_UP_AFTER, peers.dial_through(&route, peer)).await.flatten()
            {
                self.hold(peers, peer, address, stream, route).await?;
            }
        }
    }

    async fn hold(
        &self,
        peers: &Peers,
        peer: IncarnationId,
        address: &str,
        stream: Box<dyn Stream>,
        route: Route,
    ) -> Result<(), Gone> {
        match self.converse(peers, peer, stream, route).await {
            Ok(()) => return Err("another incarnation answers at its address"),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(address, %error, "refusing a peer");
                peers.host.timeout(HANG_UP_AFTER, peers.members.check_build(peer)).await;
            }
            Err(error) => tracing::debug!(address, %error, "lost a peer connection"),
        }
        Ok(())
    }

    /// `Ok` if someone else answers.
    async fn converse(
        &self,
        peers: &Peers,
        peer: IncarnationId,
        stream: Box<dyn Stream>,
        route: Route,
    ) -> io::Result<()> {
        let ((reader, writer), clock) = (tokio::io::split(stream), &peers.shared.clock);
        let (mut inbox, outbox) = (Inbox::new(reader, clock), Arc::new(Outbox::new(clock)));
        outbox.send(&Frame::Hello(peers.card(), peer));
        let _closing = Closing { link: self, peers, for_good: false };
        let listen = async {
            let greeting = peers.host.timeout(HANG_UP_AFTER, inbox.next(|| {})).await;
            let load = match greeting.ok_or(io::ErrorKind::TimedOut)?? {
                Frame::Here(node, load, _) if node == peer => load,
                Frame::Here(..) => return Ok(()),
                _ => return Err(io::ErrorKind::InvalidData.into()),
            };
            if !route.is_empty() {
                tracing::warn!(%peer, "reaching a peer through a third node");
            }
            {
                let mut state = self.state.lock();
                state.connection = Some(Connection { outbox: outbox.clone(), calls: Map::default(), route });
                (state.pinged_at, state.awaited_since) = (None, None);
                (state.load, state.doubted_since) = (load, None);
                state.connections += 1;
            }
            self.connected.notify_waiters();
            let mut assembly = Assembly::default();
            loop {
                match inbox.next(|| self.heard(peers.host.now())).await? {
                    Frame::Return(id, response) => self.respond(id, Returned::Whole(response))?,
                    Frame::Bundle(bundle) => peers.deliver(self.recipients(&bundle)?, bundle),
                    Frame::Heading(heading) => assembly.begin(heading, &peers.shared.front.transit)?,
                    Frame::Piece(piece) => {
                        if let Some(large) = assembly.add(&piece)? {
                            self.respond(large.heading.call, Returned::InPieces(Box::new(large)))?;
                        }
                    }
                    Frame::Here(_, load, reaches_us) => {
                        let now = peers.host.now();
                        peers.note_lateness(now, self.ping_answered(now, load, reaches_us));
                    }
                    _ => return Err(io::ErrorKind::InvalidData.into()),
                }
            }
        };
        tokio::select! {
            biased;
            ended = outbox.pump(writer, &peers.host, || peers.beat()) => ended,
            ended = listen => ended,
            () = self.hang_up.notified() => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    fn heard(&self, now: Instant) {
        let mut state = self.state.lock();
        (state.was_heard, state.awaited_since) = (true, state.pinged_at.map(|_| now));
    }

    /// Patience becomes twice what the quicker of the last two pings took, but it shrinks by at most a quarter.
    /// Returns how much longer this one took than the last.
    fn ping_answered(&self, now: Instant, load: Load, reaches_us: bool) -> Duration {
        let state = &mut *self.state.lock();
        let Some(pinged_at) = state.pinged_at.take() else { return Duration::ZERO };
        let earlier = mem::replace(&mut state.round_trip, now - pinged_at);
        let patience = (state.round_trip.min(earlier) * 2).max(state.patience * 3 / 4);
        state.patience = patience.clamp(LEAST_PATIENCE, longest_patience());
        (state.awaited_since, state.load) = (None, load);
        // A peer that cannot dial us cannot use our shards, so this link is no better than one that is too slow.
        if !reaches_us {
            state.round_trip = HANG_UP_AFTER;
        }
        (now - pinged_at).saturating_sub(earlier)
    }

    /// A reply to no call means that some call will get none, and its caller would wait for ever.
    fn respond(&self, id: u64, returned: Returned) -> io::Result<()> {
        let caller =
            self.state.lock().connection.as_mut().and_then(|connection| connection.calls.remove(&id));
        caller.ok_or(io::ErrorKind::InvalidData)?.give(returned);
        Ok(())
    }

    fn recipients(&self, bundle: &Bundle) -> io::Result<Vec<Recipient>> {
        let mut state = self.state.lock();
        let remove = |id| state.connection.as_mut()?.calls.remove(&id);
        let waiting = Vec::from_iter(bundle.calls().map(remove));
        // Dropping a callback calls it.
        drop(state);
        let recipient = |waiting| match waiting {
            Some(Waiting::Socket(recipient)) => Ok(recipient),
            _ => Err(io::ErrorKind::InvalidData.into()),
        };
        waiting.into_iter().map(recipient).collect()
    }
}

/// Fails a link's calls however its task ends.
struct Closing<'a> {
    link: &'a Link,
    peers: &'a Peers,
    /// It will not be dialed again.
    for_good: bool,
}

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        let Self { link, peers, for_good } = *self;
        let now = peers.host.now();
        let mut state = link.state.lock();
        let connection = state.connection.take();
        state.awaited_since.get_or_insert(now);
        if for_good {
            // Callers who are waiting for a connection then give up at once.
            state.patience = Duration::ZERO;
        }
        drop((state, connection));
        link.connected.notify_waiters();
    }
}
