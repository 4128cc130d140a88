//! Our connection to one peer, and whether it is answering.
//!
//! A paused or cut-off node keeps its sockets open, so a call can hang with no error. We ping a
//! peer that goes quiet while we wait for it. Soon after, new calls are refused, so that its
//! trouble does not spread through the locks that their callers hold; later, the rest are failed.
//! For as long as it cannot be dialed, we try to reach it by a [relay](super::relay).

use std::{io, sync::Arc, time::Duration};

use front::Cancel;
use host::{ConnectError, Instant, Map, Stream, excused};
use parking_lot::Mutex;
use protocol::IncarnationId;
use tokio::sync::{Notify, oneshot};

use super::{
    channel::{Frame, Haste, Inbox, Outbox},
    large::{Assembly, Large},
    message::{Request, Response},
    overdue::GIVEN_UP_AT,
    peers::{CallError, Peers},
};

const PING_AFTER: Duration = Duration::from_millis(150);
pub const SILENT_AFTER: Duration = Duration::from_millis(500);
pub const HANG_UP_AFTER: Duration = Duration::from_millis(2500);
/// While we wait for a peer we ping it this often however much it says, or it would take us for gone.
pub const REASSURE_EVERY: Duration = Duration::from_millis(500);
const REDIAL_EVERY: Duration = Duration::from_millis(250);

enum Returned {
    Whole(Response),
    InPieces(Box<Large>),
}

struct Connection {
    outbox: Arc<Outbox>,
    calls: Map<u64, Call>,
    path: Path,
}

struct Call {
    /// `None` once it has been failed. It stays until its reply comes, which would otherwise look like an error.
    respond: Option<oneshot::Sender<Returned>>,
    /// How often we have looked since the peer last said that it has the call.
    looks: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Path {
    Direct,
    Relayed,
}

/// Why a peer is not worth dialing again.
type Gone = &'static str;

struct State {
    connection: Option<Connection>,
    last_call: u64,
    heard_at: Instant,
    pinged_at: Instant,
    /// Since when it has owed us a sign of peers.
    awaited_since: Option<Instant>,
    load: u32,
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
            heard_at: now,
            pinged_at: now,
            awaited_since: Some(now),
            load: 0,
        };
        Self { state: Mutex::new(state), connected: Notify::new(), hang_up: Notify::new() }
    }

    pub fn silent_for(&self, now: Instant) -> Duration {
        self.state.lock().awaited_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn load(&self) -> u32 {
        self.state.lock().load
    }

    pub fn is_connected(&self) -> bool {
        self.state.lock().connection.is_some()
    }

    pub fn is_direct(&self) -> bool {
        self.state.lock().connection.as_ref().is_some_and(|connection| connection.path == Path::Direct)
    }

    pub fn send(&self, frame: &Frame) {
        self.send_with(Haste::Urgent, frame);
    }

    pub fn send_with(&self, haste: Haste, frame: &Frame) {
        let outbox = self.state.lock().connection.as_ref().map(|connection| connection.outbox.clone());
        outbox.inspect(|outbox| outbox.send_with(haste, frame));
    }

    pub async fn call(
        &self,
        peers: &Peers,
        request: Request,
        cancel: Option<&Cancel>,
    ) -> Result<Response, CallError> {
        let (respond, returned) = oneshot::channel();
        let (outbox, id) = loop {
            let connected = self.connected.notified();
            let patience = {
                let mut state = self.state.lock();
                let silent_for = state.awaited_since.map_or(Duration::ZERO, |since| peers.host.now() - since);
                if silent_for >= SILENT_AFTER || peers.host.is_stopped() {
                    return Err(CallError::NotSent);
                }
                state.last_call += 1;
                let id = state.last_call;
                if let Some(connection) = &mut state.connection {
                    connection.calls.insert(id, Call { respond: Some(respond), looks: 0 });
                    break (connection.outbox.clone(), id);
                }
                SILENT_AFTER - silent_for
            };
            peers.host.timeout(patience, connected).await;
        };
        let time_left = cancel.and_then(|cancel| cancel.time_left(&peers.host));
        let mut unwanted = Unwanted(cancel.map(|_| (&*outbox, id)));
        if let Some(sent) = outbox.send_call(&peers.host, id, request, time_left) {
            // So that a cancellation cannot overtake it.
            let _ = sent.await;
        }
        let canceled = async {
            if let Some(cancel) = cancel {
                cancel.wait().await;
                unwanted.cancel();
            }
            std::future::pending().await
        };
        let returned = tokio::select! {
            biased;
            returned = excused(returned) => returned,
            never = canceled => never,
        };
        unwanted.0.take_if(|_| returned.is_ok());
        match returned.map_err(|_| CallError::Lost)? {
            Returned::Whole(response) => Ok(response),
            Returned::InPieces(large) => match Box::pin(large.decode(&peers.host)).await {
                Some((Frame::Return(_, mut response), reservation)) => {
                    if let Ok(reply) = &mut response.result {
                        reply.tie(reservation);
                    }
                    Ok(response)
                }
                _ => Err(CallError::NoRoom),
            },
        }
    }

    /// `lost_time` is how long we were not running ourselves, which is not the peer's fault.
    pub fn check(&self, now: Instant, lost_time: Duration, ping_anyway: bool) {
        let state = &mut *self.state.lock();
        let Some(connection) = &state.connection else { return };
        let is_due = now - state.heard_at > PING_AFTER || now - state.pinged_at > REASSURE_EVERY;
        match &mut state.awaited_since {
            Some(since) => {
                *since = now.min(*since + lost_time);
                if now - *since > HANG_UP_AFTER {
                    self.hang_up();
                }
            }
            None if ping_anyway || (!connection.calls.is_empty() && is_due) => {
                connection.outbox.send(&Frame::Ping);
                (state.awaited_since, state.pinged_at) = (Some(now), now);
            }
            None => {}
        }
    }

    /// Ends the connection, and fails the calls on it.
    pub fn hang_up(&self) {
        self.hang_up.notify_waiters();
    }

    /// Keeps the link up until the peer is gone.
    pub async fn maintain(&self, peers: &Peers, peer: IncarnationId, address: &str) {
        let _closing = Closing { link: self, peers, for_good: true };
        if let Err(cause) = self.stay_connected(peers, peer, address).await {
            peers.members.declare_gone(peer, cause);
        }
    }

    /// `Ok` once the peer has been given up for some other cause. A relay is dropped, with the calls
    /// on it, as soon as there is a direct way.
    async fn stay_connected(&self, peers: &Peers, peer: IncarnationId, address: &str) -> Result<(), Gone> {
        let mut next_dial = peers.host.now();
        loop {
            let dialed = tokio::select! {
                biased;
                dialed = dial(peers, peer, address, &mut next_dial) => dialed?,
                gone = self.use_relays(peers, peer, address) => return gone,
            };
            let Some(stream) = dialed else { return Ok(()) };
            self.hold(peers, peer, address, stream, Path::Direct).await?;
        }
    }

    async fn use_relays(&self, peers: &Peers, peer: IncarnationId, address: &str) -> Result<(), Gone> {
        loop {
            peers.host.sleep(HANG_UP_AFTER).await;
            if let Some(stream) = peers.host.timeout(HANG_UP_AFTER, peers.dial_by_relay(peer)).await.flatten()
            {
                self.hold(peers, peer, address, stream, Path::Relayed).await?;
            }
        }
    }

    async fn hold(
        &self,
        peers: &Peers,
        peer: IncarnationId,
        address: &str,
        stream: Box<dyn Stream>,
        path: Path,
    ) -> Result<(), Gone> {
        match self.converse(peers, peer, stream, path).await {
            Ok(()) => return Err("another incarnation answers at its address"),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(address, %error, "refusing a peer")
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
        path: Path,
    ) -> io::Result<()> {
        let (reader, writer) = tokio::io::split(stream);
        let (mut inbox, outbox) = (Inbox::new(reader), Arc::new(Outbox::new()));
        outbox.send(&Frame::Hello(peers.card(), peer));
        let _closing = Closing { link: self, peers, for_good: false };
        let listen = async {
            let greeting = peers.host.timeout(HANG_UP_AFTER, inbox.next(|| {})).await;
            match greeting.ok_or(io::ErrorKind::TimedOut)?? {
                Frame::Here(node, _) if node == peer => {}
                Frame::Here(..) => return Ok(()),
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
            if path == Path::Relayed {
                tracing::warn!(%peer, "reaching a peer through a third node");
            }
            self.state.lock().connection =
                Some(Connection { outbox: outbox.clone(), calls: Map::default(), path });
            self.heard(peers.host.now());
            self.connected.notify_waiters();
            let mut assembly = Assembly::default();
            loop {
                match inbox.next(|| self.heard(peers.host.now())).await? {
                    Frame::Return(id, response) => self.respond(id, Returned::Whole(response))?,
                    Frame::Heading(heading) => assembly.begin(heading, &peers.shared.front.transit)?,
                    Frame::Piece(piece) => {
                        if let Some(large) = assembly.add(&piece)? {
                            self.respond(large.heading.call, Returned::InPieces(Box::new(large)))?;
                        }
                    }
                    Frame::Working(id) => self.reassure(id),
                    Frame::Here(_, load) => self.state.lock().load = load,
                    _ => return Err(io::ErrorKind::InvalidData.into()),
                }
            }
        };
        tokio::select! {
            biased;
            ended = outbox.pump(writer, &peers.host, peers.beat()) => ended,
            ended = listen => ended,
            () = self.hang_up.notified() => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    fn heard(&self, now: Instant) {
        let mut state = self.state.lock();
        (state.heard_at, state.awaited_since) = (now, None);
    }

    /// A reply to no call means that some call will get none, and its caller would wait for ever.
    fn respond(&self, id: u64, returned: Returned) -> io::Result<()> {
        let caller =
            self.state.lock().connection.as_mut().and_then(|connection| connection.calls.remove(&id));
        if let Some(respond) = caller.ok_or(io::ErrorKind::InvalidData)?.respond {
            let _ = respond.send(returned);
        }
        Ok(())
    }

    fn reassure(&self, id: u64) {
        if let Some(call) =
            self.state.lock().connection.as_mut().and_then(|connection| connection.calls.get_mut(&id))
        {
            call.looks = 0;
        }
    }

    /// A peer that answers pings may still have lost a call. Returns whether there was one.
    pub fn fail_forgotten_calls(&self) -> bool {
        let (mut state, mut failed) = (self.state.lock(), false);
        for call in state.connection.iter_mut().flat_map(|connection| connection.calls.values_mut()) {
            call.looks = call.looks.saturating_add(1);
            failed |= call.respond.take_if(|_| call.looks > GIVEN_UP_AT).is_some();
        }
        failed
    }
}

/// Tries until it succeeds, and `None` if the peer is given up first. `next_dial` outlives a connection,
/// so that one which ends at once is not dialed any faster than one which fails.
async fn dial(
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
        *next_dial = peers.host.now() + REDIAL_EVERY;
        match peers.host.timeout(HANG_UP_AFTER, peers.shared.network.connect(address)).await {
            Some(Ok(stream)) => return Ok(Some(stream)),
            Some(Err(ConnectError::Refused)) => return Err("its port refuses"),
            Some(Err(ConnectError::Unreachable)) | None => {}
        }
    }
}

/// Cancels a call when it is dropped, so that a caller need only stop waiting.
struct Unwanted<'a>(Option<(&'a Outbox, u64)>);

impl Unwanted<'_> {
    fn cancel(&mut self) {
        self.0.take().inspect(|(outbox, id)| outbox.send(&Frame::Cancel(*id)));
    }
}

impl Drop for Unwanted<'_> {
    fn drop(&mut self) {
        self.cancel();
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
        let since = state.awaited_since.get_or_insert(now);
        if for_good {
            *since = Instant(now.0.saturating_sub(SILENT_AFTER)).min(*since);
        }
        drop((state, connection));
        link.connected.notify_waiters();
    }
}
