//! What a node does when it reaches the bucket but not its peers.

use std::{sync::Arc, time::Duration};

use host::{Host, Instant};
use protocol::{IncarnationId, Log, Members, Roster};

use crate::{
    rpc::peers::Peers,
    shared::{Context, Shared},
};

pub const CUT_OFF: &str = "we reach the bucket but not our peers";

/// A heartbeat seen this long after a peer fell silent was written after it did.
const STILL_BEATING: Duration = Duration::from_secs(2);

/// Starting again costs every peer two handshakes, so in a large cluster that is only slow, nodes
/// that give up quickly make it slower still. This comes to 8 s at most.
const PATIENCE_PER_NODE: Duration = Duration::from_millis(40);

/// Watches whether we are on the smaller side of a partition.
pub struct Isolation {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    log: Arc<Log>,
    members: Arc<Members>,
    peers: Arc<Peers>,
}

impl Isolation {
    pub fn new(cx: &Context, peers: &Arc<Peers>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            me: cx.me,
            log: cx.log.clone(),
            members: cx.members.clone(),
            peers: peers.clone(),
        })
    }

    /// A node on the smaller side of a partition gives its shards up, by ending its own log. It
    /// comes back cordoned, and takes no clients until it reaches most of its peers again.
    pub async fn watch_isolation(self: Arc<Self>, mut cut_off: bool) {
        let mut in_majority_at = self.host.now();
        loop {
            self.host.sleep(Duration::from_millis(500)).await;
            let (now, roster) = (self.host.now(), self.members.roster());
            let (with_us, beyond) = self.sides(&roster, now, cut_off);
            // Equal sides are told apart by who has the highest id.
            let outnumbered = (beyond.len(), beyond.iter().max()) > (with_us.len(), with_us.iter().max());
            if !outnumbered {
                in_majority_at = now;
            }
            let patience = PATIENCE_PER_NODE * roster.live.len().min(200) as u32;
            if cut_off && with_us.len() > beyond.len() {
                cut_off = false;
                self.shared.front.reopen();
                self.peers.uncordon().await;
            } else if !cut_off && now - in_majority_at > patience {
                return self.log.end(CUT_OFF);
            }
        }
    }

    /// The nodes that we reach, ourselves included, and those that live beyond our reach. One that is
    /// silent in the bucket too may simply be dead, so it counts against us only once we are `cut_off`.
    fn sides(
        &self,
        roster: &Roster,
        now: Instant,
        cut_off: bool,
    ) -> (Vec<IncarnationId>, Vec<IncarnationId>) {
        let (mut with_us, mut beyond) = (vec![self.me], Vec::new());
        for (&node, member) in
            roster.live.iter().filter(|(node, member)| **node != self.me && !member.cordoned)
        {
            let silent_for = self.peers.silent_for(node, now);
            if silent_for < STILL_BEATING && self.peers.is_connected(node) {
                with_us.push(node);
            } else if cut_off || silent_for > (now - member.beat_at) + STILL_BEATING {
                beyond.push(node);
            }
        }
        (with_us, beyond)
    }
}
