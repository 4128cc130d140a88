//! Reaching a peer through a third node, while the two cannot reach each other.
//!
//! The third node only copies bytes between two connections, so calls, pings and silence mean what
//! they do on a direct one. It never takes a relay itself, so there are no circles.

use std::{io, sync::Arc};

use host::Stream;
use protocol::IncarnationId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, split};

use super::{channel::Inbox, link::HANG_UP_AFTER, peers::Peers};

/// In place of a channel's preamble, and followed by the incarnation to be reached.
pub const OPENING: [u8; 8] = *b"BKBRELAY";

impl Peers {
    /// A stream that leads to `peer`, or else soon ends. It goes through any node that we reach.
    pub(super) async fn dial_by_relay(&self, peer: IncarnationId) -> Option<Box<dyn Stream>> {
        self.dial_through(&self.pick_relay(|_| true)?, peer).await
    }

    /// The address of any node that we reach directly, and that `will_do`.
    pub(super) fn pick_relay(&self, will_do: impl Fn(IncarnationId) -> bool) -> Option<Arc<str>> {
        let roster = self.members.roster();
        let nodes = roster.live.keys().copied().filter(|&node| will_do(node));
        let reached: Vec<_> = nodes.filter_map(|node| self.direct_address(node)).collect();
        Some(reached[(self.host.random() as usize).checked_rem(reached.len())?].clone())
    }

    pub(super) async fn dial_through(&self, relay: &str, peer: IncarnationId) -> Option<Box<dyn Stream>> {
        let mut stream = self.shared.network.connect(relay).await.ok()?;
        // Its own greeting.
        Inbox::new(&mut stream, &self.shared.clock).next(|| {}).await.ok()?;
        stream.write_all(&[OPENING, peer.0.to_be_bytes()].concat()).await.ok()?;
        Some(stream)
    }

    /// Serves a caller that has sent [`OPENING`], until either end hangs up.
    pub(super) async fn relay(&self, mut caller: Box<dyn Stream>) -> io::Result<()> {
        let peer = IncarnationId(caller.read_u64().await?);
        // We may not have reached a node that has just joined, and the caller must not take it for dead.
        let address = self.members.roster().live.get(&peer).map(|member| member.address.clone());
        let address = address.filter(|_| !self.is_silent(peer)).ok_or(io::ErrorKind::HostUnreachable)?;
        let callee = self.host.timeout(HANG_UP_AFTER, self.shared.network.connect(&address)).await;
        let callee = callee.and_then(Result::ok).ok_or(io::ErrorKind::HostUnreachable)?;
        let (mut from_caller, mut to_caller) = split(caller);
        let (mut from_callee, mut to_callee) = split(callee);
        tokio::select! {
            biased;
            ended = copy(&mut from_caller, &mut to_callee) => ended.map(drop),
            ended = copy(&mut from_callee, &mut to_caller) => ended.map(drop),
        }
    }

    /// The address of a peer that is answering us without a relay.
    fn direct_address(&self, node: IncarnationId) -> Option<Arc<str>> {
        let is_direct = self.links.read().get(&node)?.is_direct();
        let address = self.members.roster().live.get(&node)?.address.clone();
        (is_direct && !self.is_silent(node)).then_some(address)
    }
}
