//! What a node does when it reaches the bucket but not its peers.

use std::{sync::Arc, time::Duration};

use host::Instant;
use protocol::{IncarnationId, Roster};

use super::absence::Absence;
use crate::{
    rpc::{link::HANG_UP_AFTER, peers::Peers},
    shared::Context,
};

pub const CUT_OFF: &str = "we reach the bucket but not our peers";

/// A heartbeat seen this long after a peer fell silent was written after it did.
const STILL_BEATING: Duration = Duration::from_secs(2);

/// Starting again costs every peer two handshakes, so in a large cluster that is only slow, nodes
/// that give up quickly make it slower still. This comes to 8 s at most.
const PATIENCE_PER_NODE: Duration = Duration::from_millis(40);

/// Watches whether we are on the smaller side of a partition.
pub struct Isolation<'a> {
    cx: &'a Context,
    peers: &'a Arc<Peers>,
    absence: &'a Absence,
    is_cut_off: bool,
    in_majority_at: Instant,
}

impl<'a> Isolation<'a> {
    pub fn new(cx: &'a Context, peers: &'a Arc<Peers>, absence: &'a Absence, is_cut_off: bool) -> Self {
        Self { cx, peers, absence, is_cut_off, in_majority_at: cx.host.now() }
    }

    /// A node on the smaller side of a partition gives its shards up, by ending its own log. It
    /// comes back cordoned, and takes no clients until it reaches most of its peers again.
    pub fn check(&mut self, now: Instant) {
        let roster = self.cx.members.roster();
        let (with_us, beyond) = self.sides(&roster, now);
        // Equal sides are told apart by who has the highest id, unless only ours can see that there are two.
        let wins_tie =
            beyond.iter().max() < with_us.iter().max() && !beyond.iter().all(|&it| self.is_one_way(it, now));
        if beyond.len() < with_us.len() || beyond.len() == with_us.len() && wins_tie {
            self.in_majority_at = self.in_majority_at.max(now);
        }
        let patience = PATIENCE_PER_NODE * roster.live.len().min(200) as u32;
        if self.is_cut_off && (with_us.len() > beyond.len() || self.reaches_most(&roster, now)) {
            // The rest of our side may be cordoned too, and needs a moment to come back.
            (self.is_cut_off, self.in_majority_at) = (false, now + STILL_BEATING);
            self.cx.shared.front.reopen();
            self.peers.uncordon();
        } else if !self.is_cut_off && now - self.in_majority_at > patience {
            self.cx.log.end(CUT_OFF);
        }
    }

    /// The nodes that we reach, ourselves included, and those that live beyond our reach. One that is
    /// silent in the bucket too may simply be dead, so it counts against us only once we are cut off, or if
    /// we could not see its heartbeat anyway. One that says that it is being paused is on neither side.
    fn sides(&self, roster: &Roster, now: Instant) -> (Vec<IncarnationId>, Vec<IncarnationId>) {
        let (mut with_us, mut beyond) = (vec![self.cx.me], Vec::new());
        let members = &self.cx.members;
        let assumes_worst = self.is_cut_off || members.is_blind() || !members.lease_is_running();
        for (&node, member) in
            roster.live.iter().filter(|(node, member)| **node != self.cx.me && !member.cordoned)
        {
            let silent_for = self.peers.silent_for(node, now);
            if self.reaches(node, now) {
                with_us.push(node);
            } else if self.absence.has_paused(node) {
                continue;
            } else if assumes_worst || silent_for > (now - member.beat_at) + STILL_BEATING {
                beyond.push(node);
            }
        }
        (with_us, beyond)
    }

    fn reaches(&self, node: IncarnationId, now: Instant) -> bool {
        // A greeting crosses a link only once, so it can arrive in time on one that is too slow for any call.
        let is_unproven = self.is_cut_off && self.peers.round_trip(node) >= STILL_BEATING;
        self.peers.silent_for(node, now) < STILL_BEATING && self.peers.is_connected(node) && !is_unproven
    }

    /// Cordoned nodes count here, or a side whose nodes had all given way could never come back.
    fn reaches_most(&self, roster: &Roster, now: Instant) -> bool {
        let reached = roster.live.keys().filter(|&&node| node == self.cx.me || self.reaches(node, now));
        2 * reached.count() > roster.live.len()
    }

    /// Whether a node's calls to us are still answered, long after ours to it have stopped.
    fn is_one_way(&self, node: IncarnationId, now: Instant) -> bool {
        self.peers.silent_for(node, now) > 2 * HANG_UP_AFTER && self.peers.is_pinged_by(node)
    }
}
