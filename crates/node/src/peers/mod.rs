//! Calls between nodes. Each node dials every other, so all notice at once when a process dies.

pub mod channel;
mod detour;
mod incoming;
mod large;
mod link;
pub mod secure;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use channel::{Card, Frame, Haste, Inbox, Outbox};
use front::Cancel;
use host::{Instant, Stream};
use incoming::Incoming;
use large::Assembly;
use link::Link;
use parking_lot::RwLock;
use protocol::{Decision, IncarnationId};
use tokio::io::AsyncReadExt;

use crate::{
    life::Life,
    message::{Notice, Request, Response},
    overdue::{GIVEN_UP_AT, LOOK_EVERY},
};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const ROUNDS_PER_LOOK: usize = (LOOK_EVERY.as_millis() / CHECK_EVERY.as_millis()) as usize;
/// Every so many checks, one peer is pinged though we are not waiting for it.
const IDLE_PING: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallError {
    NotSent,
    /// The peer may have acted on it.
    Lost,
    /// The peer has acted on it, and its tenant had no room here for the reply.
    NoRoom,
}

#[derive(Default)]
pub struct Peers {
    links: RwLock<BTreeMap<IncarnationId, Arc<Link>>>,
}

impl Peers {
    pub fn tell(&self, node: IncarnationId, notice: Notice) {
        let haste = match notice {
            Notice::Decided(_, Decision::Commit) | Notice::Propose(_) => Haste::Patient,
            _ => Haste::Urgent,
        };
        self.links.read().get(&node).inspect(|link| link.send_with(haste, &Frame::Notice(notice)));
    }

    pub fn silent_for(&self, node: IncarnationId, now: Instant) -> Duration {
        self.links.read().get(&node).map_or(Duration::ZERO, |link| link.silent_for(now))
    }

    /// A peer's transactions per second, when it last said.
    pub fn load(&self, node: IncarnationId) -> u32 {
        self.links.read().get(&node).map_or(0, |link| link.load())
    }

    pub fn is_connected(&self, node: IncarnationId) -> bool {
        self.links.read().get(&node).is_some_and(|link| link.is_connected())
    }
}

impl Life {
    pub fn is_silent(&self, node: IncarnationId) -> bool {
        self.peers.silent_for(node, self.host.now()) >= link::SILENT_AFTER
    }

    pub async fn call_peer(
        self: &Arc<Self>,
        node: IncarnationId,
        request: Request,
    ) -> Result<Response, CallError> {
        self.call_peer_with(node, request, None).await
    }

    pub async fn call_peer_with(
        self: &Arc<Self>,
        node: IncarnationId,
        request: Request,
        cancel: Option<&Cancel>,
    ) -> Result<Response, CallError> {
        self.link(node).ok_or(CallError::NotSent)?.call(self, request, cancel).await
    }

    /// Starts keeping a link to a peer before anyone needs it.
    pub fn dial(self: &Arc<Self>, node: IncarnationId) {
        self.link(node);
    }

    /// The link to a live peer, dialing it if this is the first we need of it.
    fn link(self: &Arc<Self>, node: IncarnationId) -> Option<Arc<Link>> {
        if let Some(link) = self.peers.links.read().get(&node) {
            return Some(link.clone());
        }
        let address = self.members.roster().live.get(&node).filter(|_| node != self.me)?.address.clone();
        let start = || {
            let (life, link) = (self.clone(), Arc::new(Link::new(self.host.now())));
            let maintained = link.clone();
            self.host.duty(async move {
                maintained.maintain(&life, node, &address).await;
                life.peers.links.write().remove(&node);
            });
            link
        };
        Some(self.peers.links.write().entry(node).or_insert_with(start).clone())
    }

    /// Waits a little for each peer to answer or refuse, so that our first routes are good.
    pub async fn greet_peers(self: &Arc<Self>) {
        let settled = |node: &IncarnationId| *node == self.me || self.peers.is_connected(*node);
        let deadline = self.host.now() + Duration::from_secs(1);
        while self.host.now() < deadline && !self.members.roster().live.keys().all(settled) {
            self.host.sleep(Duration::from_millis(10)).await;
        }
    }

    /// How long a patient frame may wait on a busy link: 3 ms at the default window.
    fn beat(&self) -> Duration {
        self.shared.config.tuning.protocol.batch_window * 3 / 10
    }

    fn card(&self) -> Card {
        let aside = self.members.roster().is_cordoned(self.me);
        Card { node: self.me, address: self.shared.config.advertise.as_str().into(), aside }
    }

    /// Says whether we want shards, in the bucket and, sooner, to each peer.
    pub async fn cordon(&self, aside: bool) {
        self.members.cordon(aside).await;
        self.peers.links.read().iter().for_each(|(&peer, link)| link.send(&Frame::Hello(self.card(), peer)));
    }

    pub async fn watch_links(self: Arc<Self>) {
        for round in 0usize.. {
            let due = self.host.now() + CHECK_EVERY;
            self.host.sleep_until(due).await;
            let (now, roster, links) = (self.host.now(), self.members.roster(), self.peers.links.read());
            // If one peer is silent, we need to know whether the trouble is ours.
            let worried = round % IDLE_PING == 0
                && links.values().any(|link| link.silent_for(now) > link::SILENT_AFTER);
            for (index, (peer, link)) in links.iter().enumerate() {
                // One that has been given up may still answer pings, and never its calls.
                if !roster.live.contains_key(peer) {
                    link.hang_up();
                }
                let its_turn = round % IDLE_PING == 0 && round / IDLE_PING % links.len() == index;
                link.check(now, now - due, worried || its_turn);
                if round % ROUNDS_PER_LOOK == 0 && link.fail_forgotten_calls() {
                    let at = format_args!("node {peer}, which says nothing of it");
                    self.shared.report_overdue("between nodes", None, GIVEN_UP_AT, &at);
                }
            }
        }
    }

    pub async fn accept_peers(self: Arc<Self>) {
        loop {
            match self.shared.network.accept().await {
                Ok(stream) => {
                    let life = self.clone();
                    self.host.duty(async move {
                        if let Err(error) = life.answer(stream).await
                            && error.kind() == io::ErrorKind::InvalidData
                        {
                            tracing::warn!(%error, "refusing a caller");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept peers");
                    self.host.sleep(CHECK_EVERY).await;
                }
            }
        }
    }

    async fn answer(self: &Arc<Self>, stream: Box<dyn Stream>) -> io::Result<()> {
        let ((mut reader, mut writer), outbox) = (tokio::io::split(stream), Arc::new(Outbox::new()));
        let here = || outbox.send(&Frame::Here(self.me, self.owner.load()));
        here();
        let incoming = Arc::<Incoming>::default();
        let listen = async {
            let opening = reader.read_u64().await?.to_be_bytes();
            if opening == detour::OPENING {
                return Ok(());
            }
            let (mut inbox, mut assembly) = (Inbox::new(opening.chain(&mut reader)), Assembly::default());
            loop {
                match inbox.next(|| incoming.hear()).await? {
                    Frame::Call(id, request, time_left) => {
                        let (life, outbox, incoming) = (self.clone(), outbox.clone(), incoming.clone());
                        let cancel = incoming.open(id);
                        self.host.spawn(async move {
                            life.serve_call(&outbox, id, request, time_left, cancel).await;
                            incoming.close(id);
                        });
                    }
                    Frame::Heading(heading) => assembly.begin(heading, &self.shared.front.transit)?,
                    Frame::Piece(piece) => {
                        let Some(large) = assembly.add(&piece)? else { continue };
                        let (life, outbox, incoming) = (self.clone(), outbox.clone(), incoming.clone());
                        let (id, cancel) = (large.heading.call, incoming.open(large.heading.call));
                        self.host.spawn(async move {
                            life.serve_large_call(&outbox, large, cancel).await;
                            incoming.close(id);
                        });
                    }
                    Frame::Cancel(id) => incoming.cancel(id),
                    Frame::Notice(notice) => self.notice(notice),
                    Frame::Ping => here(),
                    Frame::Hello(card, expected) if expected == self.me => {
                        self.members.meet(card.node, card.address, card.aside)
                    }
                    Frame::Hello(..) => {}
                    Frame::Here(..) | Frame::Working(_) | Frame::Return(..) => {
                        return Err(io::ErrorKind::InvalidData.into());
                    }
                }
            }
        };
        tokio::select! {
            biased;
            ended = outbox.pump(&mut writer, &self.host, self.beat()) => ended,
            ended = listen => ended,
            never = incoming.watch(&self.host) => match never {},
        }?;
        // Only a caller that wants a detour ends the above without an error.
        self.relay(reader.unsplit(writer)).await
    }
}
