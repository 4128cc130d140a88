//! Reaching a peer through a third node, while the two cannot reach each other.
//!
//! The third node only copies bytes between two connections, so calls, pings and silence mean what
//! they do on a direct one. It never takes a relay itself, so there are no circles. If the two have no peer in common,
//! the caller asks the node that it has reached to relay in turn.

use std::{io, iter};

use futures::{StreamExt, stream::FuturesUnordered};
use host::Stream;
use protocol::IncarnationId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, split};

use super::{
    channel::Inbox,
    link::{HANG_UP_AFTER, Route},
    peers::Peers,
};

/// In place of a channel's preamble, and followed by the incarnation to be reached.
pub const OPENING: [u8; 8] = *b"BKBRELAY";

/// How many routes one search tries at once.
const ROUTES_TRIED: usize = 3;

impl Peers {
    /// A stream that leads to `peer`, or else soon ends. It goes through any node that we reach.
    pub(super) async fn dial_by_relay(&self, peer: IncarnationId) -> Option<Box<dyn Stream>> {
        self.dial_through(&self.pick_relay(|_| true)?, peer).await
    }

    /// Through any node that we reach directly, and that `will_do`.
    pub(super) fn pick_relay(&self, will_do: impl Fn(IncarnationId) -> bool) -> Option<Route> {
        self.pick_routes(1, |route| matches!(route, &[relay] if will_do(relay))).pop()
    }

    /// The quickest of a few routes on which `peer` answers.
    pub(super) async fn find_route(&self, peer: IncarnationId) -> Option<Route> {
        let try_route = async |route: Route| {
            self.time_ping(self.dial_through(&route, peer), HANG_UP_AFTER).await.map(|_| route)
        };
        let routes = self.pick_routes(ROUTES_TRIED, |route| !route.contains(&peer));
        let mut tries = FuturesUnordered::new();
        for route in routes {
            tries.push(try_route(route));
        }
        loop {
            if let Some(route) = tries.next().await? {
                return Some(route);
            }
        }
    }

    /// Each ends with a node that is answering us, and leads there as our link to it does.
    fn pick_routes(&self, count: usize, will_do: impl Fn(&[IncarnationId]) -> bool) -> Vec<Route> {
        let (roster, now, links) = (self.members.roster(), self.host.now(), self.links.read());
        let through = |node: &IncarnationId| {
            let link = links.get(node).filter(|link| !link.is_silent(now))?;
            Some([link.route()?, vec![*node]].concat())
        };
        let mut routes = Vec::from_iter(roster.live.keys().filter_map(through).filter(|it| will_do(it)));
        let pick = || Some(routes.swap_remove((self.host.random() as usize).checked_rem(routes.len())?));
        iter::from_fn(pick).take(count).collect()
    }

    pub(super) async fn dial_through(
        &self,
        route: &[IncarnationId],
        peer: IncarnationId,
    ) -> Option<Box<dyn Stream>> {
        let (first, rest) = route.split_first()?;
        let address = self.members.roster().live.get(first)?.address.clone();
        let mut stream = self.shared.network.connect(&address).await.ok()?;
        for next in [rest, &[peer]].concat() {
            // The relay's own greeting.
            Inbox::new(&mut stream, &self.shared.clock).next(|| {}).await.ok()?;
            stream.write_all(&[OPENING, next.0.to_be_bytes()].concat()).await.ok()?;
        }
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
}
