//! Byte streams between simulated machines, which behave as TCP's do.
//!
//! Bytes arrive late but in order. A cut holds them until it is healed, a reset loses them, and a
//! paused reader finds them waiting when it wakes.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use host::{Access, ConnectError, Map, Network, Set, Stream};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::mpsc,
};

use crate::{
    Executor,
    executor::Process,
    micros, millis,
    trap::{Event, Side, Traps, Verb},
};

/// The machine that all clients run on.
pub const CLIENTS: usize = usize::MAX;
/// What a bucket knows another cluster's nodes as. Tools have the numbers above.
pub const ABROAD: usize = CLIENTS - 8;
/// The same, for a node that has no link there.
pub const CUT_OFF: usize = ABROAD + 1;

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    /// With when each arrives. An empty one is the end of the stream.
    chunks: VecDeque<(Duration, Bytes)>,
    is_reset: bool,
    reader: Option<Waker>,
}

struct Listener {
    node: usize,
    backlog: mpsc::UnboundedSender<(Socket, Access)>,
}

#[derive(Default)]
struct State {
    listeners: Map<String, Listener>,
    /// From one machine to another.
    pipes: Vec<(usize, usize, Weak<Mutex<Pipe>>)>,
    cuts: Set<(usize, usize)>,
    refusing: Set<usize>,
    /// Those of them that have been started since.
    started_refusing: Set<usize>,
    rejected: Set<(usize, usize)>,
    filtered: Set<usize>,
    lags: Map<usize, Duration>,
    /// By the two ends of a link, the lower first.
    link_lags: Map<(usize, usize), Duration>,
    /// Until when a node's attempts to connect are held up.
    delayed: Map<usize, Duration>,
}

pub struct Wires {
    executor: Executor,
    traps: Arc<Traps>,
    /// The most that bytes take to arrive.
    latency: Duration,
    state: Mutex<State>,
}

impl Wires {
    pub fn new(executor: &Executor, traps: &Arc<Traps>, latency: Duration) -> Arc<Self> {
        Arc::new(Self { executor: executor.clone(), traps: traps.clone(), latency, state: Mutex::default() })
    }

    /// The port is open until the result is dropped.
    pub fn listen(self: &Arc<Self>, node: usize, process: &Process, address: &str) -> Arc<dyn Network> {
        self.port(node, process, address, Access::Write)
    }

    /// For a tool, which nodes allow only to read.
    pub fn visit(self: &Arc<Self>, node: usize, process: &Process, address: &str) -> Arc<dyn Network> {
        self.port(node, process, address, Access::Read)
    }

    fn port(
        self: &Arc<Self>,
        node: usize,
        process: &Process,
        address: &str,
        access: Access,
    ) -> Arc<dyn Network> {
        self.note_start(node);
        let (backlog, accepted) = mpsc::unbounded_channel();
        self.state.lock().listeners.insert(address.to_owned(), Listener { node, backlog });
        Arc::new(Port {
            wires: self.clone(),
            node,
            process: process.clone(),
            access,
            accepted: accepted.into(),
        })
    }

    /// A connection, as each of two machines sees it.
    pub fn pair(self: &Arc<Self>, one: usize, other: usize) -> (Socket, Socket) {
        let (there, back) = (Arc::<Mutex<Pipe>>::default(), Arc::<Mutex<Pipe>>::default());
        let pipes = &mut self.state.lock().pipes;
        if pipes.len().is_power_of_two() {
            pipes.retain(|(.., pipe)| pipe.strong_count() > 0);
        }
        pipes.extend([(one, other, Arc::downgrade(&there)), (other, one, Arc::downgrade(&back))]);
        let socket = |local, remote, incoming, outgoing| Socket {
            wires: self.clone(),
            process: self.executor.world(),
            local,
            remote,
            incoming,
            outgoing,
        };
        (socket(one, other, back.clone(), there.clone()), socket(other, one, there, back))
    }

    /// Holds or lets through what `from` sends to `to`.
    pub fn set_cut(&self, from: usize, to: usize, is_cut: bool) {
        let mut state = self.state.lock();
        let _ = if is_cut { state.cuts.insert((from, to)) } else { state.cuts.remove(&(from, to)) };
        drop(state);
        self.disturb(|ends| ends == (from, to), |_| {});
    }

    /// Makes a living node's port refuse, as a firewall can, so that its peers take it for dead.
    pub fn set_refusing(&self, node: usize, refuses: bool) {
        let mut state = self.state.lock();
        if refuses {
            state.refusing.insert(node);
        } else {
            state.refusing.remove(&node);
            state.started_refusing.remove(&node);
        }
    }

    /// Whether its port has refused ever since its process was started. It reaches its peers, but they have never reached it.
    pub fn has_always_refused(&self, node: usize) -> bool {
        self.state.lock().started_refusing.contains(&node)
    }

    fn note_start(&self, node: usize) {
        let mut state = self.state.lock();
        if state.refusing.contains(&node) {
            state.started_refusing.insert(node);
        }
    }

    /// Refuses one machine's attempts to connect to another, as a firewall that answers does.
    pub fn set_rejected(&self, from: usize, to: usize, is_rejected: bool) {
        let rejected = &mut self.state.lock().rejected;
        let _ = if is_rejected { rejected.insert((from, to)) } else { rejected.remove(&(from, to)) };
    }

    /// Drops attempts to connect to a node, as a firewall does. Those that it makes itself still succeed.
    pub fn set_filtered(&self, node: usize, is_filtered: bool) {
        let filtered = &mut self.state.lock().filtered;
        let _ = if is_filtered { filtered.insert(node) } else { filtered.remove(&node) };
    }

    /// Holds up a node's attempts to connect, for so long from now.
    pub fn delay_calls(&self, node: usize, time: Duration) {
        self.state.lock().delayed.insert(node, self.executor.now() + time);
    }

    /// Adds this much to every message between a node and its peers, each way.
    pub fn set_lag(&self, node: usize, lag: Duration) {
        tracing::info!(node, ?lag, "links");
        self.state.lock().lags.insert(node, lag);
    }

    pub fn reset(&self, one: usize, other: usize) {
        self.disturb(|ends| ends == (one, other) || ends == (other, one), |pipe| pipe.is_reset = true);
    }

    /// What `from` has sent to `to` still arrives, but not that it has closed the connection.
    pub fn lose_hang_ups(&self, from: usize, to: usize) {
        self.disturb(|ends| ends == (from, to), |pipe| pipe.chunks.retain(|(_, chunk)| !chunk.is_empty()));
    }

    fn disturb(&self, chosen: impl Fn((usize, usize)) -> bool, change: impl Fn(&mut Pipe)) {
        let state = self.state.lock();
        let pipes = state.pipes.iter().filter(|(from, to, _)| chosen((*from, *to)));
        for pipe in pipes.filter_map(|(.., pipe)| pipe.upgrade()) {
            let mut pipe = pipe.lock();
            change(&mut pipe);
            pipe.reader.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Slows the messages between two nodes, each way.
    pub fn set_link_lag(&self, one: usize, other: usize, lag: Duration) {
        self.state.lock().link_lags.insert((one.min(other), one.max(other)), lag);
    }

    fn is_cut(&self, from: usize, to: usize) -> bool {
        self.state.lock().cuts.contains(&(from, to))
    }

    fn lag(&self, from: usize, to: usize) -> Duration {
        let State { lags, link_lags, .. } = &*self.state.lock();
        let between_peers = [from, to].into_iter().filter(|_| from != CLIENTS && to != CLIENTS);
        between_peers
            .filter_map(|node| lags.get(&node))
            .chain(link_lags.get(&(from.min(to), from.max(to))))
            .sum()
    }

    fn delay(&self) -> Duration {
        micros(20) + self.executor.dice.up_to(self.latency)
    }
}

struct Port {
    wires: Arc<Wires>,
    node: usize,
    process: Process,
    /// What it can prove to those that it calls.
    access: Access,
    accepted: tokio::sync::Mutex<mpsc::UnboundedReceiver<(Socket, Access)>>,
}

impl Network for Port {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Box<dyn Stream>, ConnectError>> {
        Box::pin(async move {
            let (wires, world) = (&self.wires, self.wires.executor.world().host());
            let delayed_until = wires.state.lock().delayed.get(&self.node).copied().unwrap_or_default();
            world.sleep(wires.delay() * 2 + delayed_until.saturating_sub(wires.executor.now())).await;
            let callee = wires.state.lock().listeners.get(address).ok_or(ConnectError::Unreachable)?.node;
            let is_filtered = || wires.state.lock().filtered.contains(&callee);
            while wires.is_cut(self.node, callee) || wires.is_cut(callee, self.node) || is_filtered() {
                world.sleep(millis(500)).await;
            }
            let state = wires.state.lock();
            let backlog = state.listeners[address].backlog.clone();
            let refuses = state.refusing.contains(&callee) || state.rejected.contains(&(self.node, callee));
            drop(state);
            let (ours, theirs) = wires.pair(self.node, callee);
            if refuses || backlog.send((theirs, self.access)).is_err() {
                return Err(ConnectError::Refused);
            }
            Ok(ours.held_by(&self.process))
        })
    }

    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, Access)>> {
        Box::pin(async move {
            let (socket, access) = self.accepted.lock().await.recv().await.ok_or(io::ErrorKind::AddrInUse)?;
            Ok((socket.held_by(&self.process), access))
        })
    }
}

pub struct Socket {
    wires: Arc<Wires>,
    process: Process,
    local: usize,
    remote: usize,
    incoming: Arc<Mutex<Pipe>>,
    outgoing: Arc<Mutex<Pipe>>,
}

impl Socket {
    pub fn held_by(mut self, process: &Process) -> Box<dyn Stream> {
        self.process = process.clone();
        Box::new(self)
    }

    fn pass(&self, side: Side, verb: Verb) {
        if self.local != CLIENTS {
            self.wires.traps.freeze_if_due(side, Event { node: self.local, verb, keys: &[] }, &self.process);
        }
    }

    fn send(&self, chunk: Bytes) {
        let lag = self.wires.lag(self.local, self.remote);
        let (executor, mut pipe) = (&self.wires.executor, self.outgoing.lock());
        executor.witness(&chunk);
        let arrival = executor.now() + self.wires.delay() + lag;
        pipe.chunks.push_back((arrival, chunk));
        if let Some(reader) = pipe.reader.take() {
            executor.wake_at(arrival, reader);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (executor, pipe) = (&self.wires.executor, &mut *self.incoming.lock());
        match pipe.chunks.front_mut().filter(|_| !self.wires.is_cut(self.remote, self.local)) {
            _ if pipe.is_reset => return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
            Some((arrival, chunk)) if *arrival <= executor.now() => {
                self.pass(Side::Before, Verb::Receive);
                ready!(self.process.poll_running(context));
                let length = chunk.len().min(buffer.remaining());
                buffer.put_slice(&chunk[..length]);
                chunk.advance(length);
                pipe.chunks.pop_front_if(|(_, rest)| length > 0 && rest.is_empty());
                self.pass(Side::After, Verb::Receive);
                return Poll::Ready(Ok(()));
            }
            Some((arrival, _)) => executor.wake_at(*arrival, context.waker().clone()),
            None => pipe.reader = Some(context.waker().clone()),
        }
        Poll::Pending
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.pass(Side::Before, Verb::Send);
        ready!(self.process.poll_running(context));
        if self.outgoing.lock().is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        // A short write now and then, so that a connection can end inside a message.
        let dice = &self.wires.executor.dice;
        let length =
            if bytes.len() > 1 && dice.chance(0.05) { dice.within(1..bytes.len()) } else { bytes.len() };
        if length > 0 {
            self.send(Bytes::copy_from_slice(&bytes[..length]));
        }
        self.pass(Side::After, Verb::Send);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.send(Bytes::new());
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.send(Bytes::new());
    }
}
