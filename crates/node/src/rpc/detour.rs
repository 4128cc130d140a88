//! Going round a link that works, but is too slow for a payment's deadlines.
//!
//! Only its two ends see the trouble, so the judge replaces neither. They use a [relay](super::relay) for as long as that
//! is much quicker. We time both ways on new connections, since a queue of our own or a peer that is busy would be as slow
//! by any way. So a node whose links are all slow gets no detour, and is left to the judge.

use std::time::Duration;

use host::Stream;
use protocol::IncarnationId;

use super::{
    channel::{Frame, Inbox, Outbox},
    link::{HANG_UP_AFTER, Route, SLOW_LINK},
    peers::Peers,
};

const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// Changing ways fails the calls that are under way, so it takes this many comparisons in a row.
const COMPARISONS: usize = 3;

impl Peers {
    /// Returns a relay that is much quicker than the direct way, while that `is_slow`.
    pub(super) async fn find_detour(&self, peer: IncarnationId, is_slow: impl Fn() -> bool) -> Route {
        'search: loop {
            self.host.sleep(COMPARE_EVERY).await;
            // In an overload every link is slow, and handshakes for each would add to it.
            let Some(_alone) = is_slow().then(|| self.seeking_detour.try_lock().ok()).flatten() else {
                continue;
            };
            let is_prompt = |node| node != peer && self.round_trip(node) < SLOW_LINK;
            let Some(relay) = self.pick_relay(is_prompt) else { continue };
            for _ in 0..COMPARISONS {
                self.host.sleep(COMPARE_EVERY / 2).await;
                if !(self.is_quicker_through(&relay, peer).await && is_slow()) {
                    continue 'search;
                }
            }
            return relay;
        }
    }

    /// Returns once a detour has ceased to be worth it.
    pub(super) async fn outlive_detour(&self, relay: &Route, peer: IncarnationId) {
        let mut losses = 0;
        while losses < COMPARISONS {
            self.host.sleep(COMPARE_EVERY).await;
            losses = if self.is_quicker_through(relay, peer).await { 0 } else { losses + 1 };
        }
    }

    async fn is_quicker_through(&self, relay: &Route, peer: IncarnationId) -> bool {
        let Some(relayed) = self.time_ping(self.dial_through(relay, peer), 2 * SLOW_LINK).await else {
            return false;
        };
        let direct = async {
            let address = self.members.roster().live.get(&peer)?.address.clone();
            self.shared.network.connect(&address).await.ok()
        };
        self.time_ping(direct, SLOW_LINK.max(2 * relayed)).await.is_none()
    }

    /// `None` unless it is answered within `limit`. We do not say who we are, or this would supersede our real connection.
    pub(super) async fn time_ping(
        &self,
        dial: impl Future<Output = Option<Box<dyn Stream>>>,
        limit: Duration,
    ) -> Option<Duration> {
        let dial_and_ping = async {
            let ((reader, writer), clock) = (tokio::io::split(dial.await?), &self.shared.clock);
            let (mut inbox, outbox) = (Inbox::new(reader, clock), Outbox::new(clock));
            inbox.next(|| {}).await.ok()?;
            let sent_at = self.host.now();
            outbox.send(&Frame::Ping);
            tokio::select! {
                biased;
                _ = outbox.pump(writer, &self.host, || Duration::ZERO) => None,
                answer = self.host.timeout(limit, inbox.next(|| {})) => answer?.ok().map(|_| self.host.now() - sent_at),
            }
        };
        // The handshakes take up to three round trips.
        self.host.timeout(HANG_UP_AFTER.min(4 * limit), dial_and_ping).await?
    }
}
