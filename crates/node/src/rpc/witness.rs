//! Whether a peer whose port refuses us is dead.
//!
//! It nearly always is, and its databases are waiting. But a firewall can refuse in its name, and a node behind one
//! would give up every peer, again and again. So we first try to reach it through a *witness*, which takes a few
//! round trips. With no witness, we give it the time that it would need to call us.

use host::Instant;
use protocol::IncarnationId;

use super::{
    channel::{Frame, Inbox},
    link::{HANG_UP_AFTER, SILENT_AFTER_PATIENCES},
    peers::Peers,
};

pub enum Finding {
    Dead,
    Alive,
    /// Nothing has shown either, since then.
    Doubtful(Instant),
}

impl Peers {
    /// `has_answered` says whether we ever reached this incarnation.
    pub(super) async fn explain_refusal(
        &self,
        peer: IncarnationId,
        has_answered: bool,
        doubted_since: Option<Instant>,
    ) -> Finding {
        let roster = self.members.roster();
        let id = |node| roster.live.get(&node).map(|member| member.node);
        if id(peer) == id(self.me) {
            return Finding::Dead;
        }
        // A pair has no witness, and must not be slow at every crash. A peer that knows us calls again at once.
        if has_answered && roster.live.len() <= 2 {
            self.host.sleep(self.patience(peer)).await;
            return if self.is_called_by(peer) { Finding::Alive } else { Finding::Dead };
        }
        // One that has come back behind a refusing port holds nothing up, and would only come back again.
        if !has_answered && roster.is_cordoned(peer) {
            self.host.sleep(self.patience(peer)).await;
            if self.is_called_by(peer) {
                return Finding::Alive;
            }
        }
        let limit = self.usual_patience().mul_f64(SILENT_AFTER_PATIENCES);
        if let Some(finding) = self.host.timeout(limit, self.ask_witness(peer)).await.flatten() {
            return finding;
        }
        let since = doubted_since.unwrap_or(self.host.now());
        if self.is_called_by(peer) {
            return Finding::Alive;
        } else if self.host.now() - since < HANG_UP_AFTER {
            // A living peer finds us in its next listing, and dials us.
            return Finding::Doubtful(since);
        }
        // If its calls to us are refused too, it has given us up by now, and our word must not count.
        self.host.timeout(limit, self.members.refresh()).await;
        if self.are_given_up() { Finding::Doubtful(since) } else { Finding::Dead }
    }

    async fn ask_witness(&self, peer: IncarnationId) -> Option<Finding> {
        let mut stream = self.dial_by_relay(peer).await?;
        match Inbox::new(&mut stream, &self.shared.clock).next(|| {}).await {
            Ok(Frame::Here(node, ..)) if node == peer => Some(Finding::Alive),
            _ => Some(Finding::Dead),
        }
    }
}
