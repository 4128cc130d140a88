//! Replacing a node that stores its heartbeats, and hardly ever answers.
//!
//! A node that runs for a moment now and then, as in a swap storm, can neither serve nor report its own trouble. So
//! each peer keeps count of its silence. One peer cannot tell whose fault that is, so all tell the node that would
//! recover its log, which gives it up once most of the cluster agrees.
//!
//! Most of the cluster may be in that state, and short pauses hardly show as silence. So a node that wakes from a pause
//! says so. Then the fault is known to be its own, and any peer that runs steadily may give it up. One whose clock
//! stops with it has to [be told](super::freezes).

use std::{sync::Arc, time::Duration};

use host::{Host, Instant, Map, TICK};
use parking_lot::Mutex;
use protocol::{IncarnationId, Members, Roster};

use super::freezes::Freezes;
use crate::{
    rpc::{
        message::Notice,
        pauses::{LONG_PAUSE, STUTTERS_AFTER},
        peers::Peers,
    },
    shared::Context,
};

/// A node is absent once it has been silent for this much longer than it has answered. It is just under a lease,
/// and well above the time in which the smaller side of a split gives way by itself.
const ABSENT_AFTER: Duration = Duration::from_secs(14);
/// How long a peer's word counts. It repeats it for as long as it is true.
const WORD_LASTS: Duration = Duration::from_secs(2);

pub struct Absence {
    host: Host,
    me: IncarnationId,
    members: Arc<Members>,
    peers: Arc<Peers>,
    /// Counted in checks and not by the clock, so that a pause of our own is not held against a peer.
    silences: Mutex<Map<IncarnationId, Duration>>,
    /// When each witness last said that a node is absent, by that node and then the witness.
    words: Mutex<Map<(IncarnationId, IncarnationId), Instant>>,
    /// When each peer last said that it had been paused.
    paused_at: Mutex<Map<IncarnationId, Instant>>,
    freezes: Mutex<Freezes>,
}

impl Absence {
    pub fn new(cx: &Context, peers: &Arc<Peers>) -> Self {
        let (host, members, peers) = (cx.host.clone(), cx.members.clone(), peers.clone());
        Self {
            host,
            me: cx.me,
            members,
            freezes: Mutex::new(Freezes::new(cx, &peers)),
            peers,
            silences: Mutex::default(),
            words: Mutex::default(),
            paused_at: Mutex::default(),
        }
    }

    /// To be called at every tick. `lost_time` is how late this one is.
    pub fn count(&self, now: Instant, lost_time: Duration) {
        let roster = self.members.roster();
        if lost_time >= LONG_PAUSE {
            let notice = || Notice::Paused { node: self.me, lost: self.peers.pauses.lost() };
            roster.live.keys().for_each(|&peer| self.peers.tell(peer, notice()));
        }
        let woken = self.freezes.lock().find(now);
        for (node, lost) in woken {
            self.peers.tell(node, Notice::Frozen(lost));
            self.hear_of_pause(node, lost);
        }
        let mut silences = self.silences.lock();
        silences.retain(|node, silence| roster.live.contains_key(node) && !silence.is_zero());
        for &node in roster.live.keys() {
            if self.peers.is_silent(node) {
                let silence = silences.entry(node).or_default();
                *silence = (*silence + TICK).min(ABSENT_AFTER);
            } else if let Some(silence) = silences.get_mut(&node)
                && self.peers.silent_for(node, now).is_zero()
            {
                *silence = silence.saturating_sub(TICK);
            }
        }
    }

    pub fn tell(&self) {
        let roster = self.members.roster();
        let silences = self.silences.lock().clone();
        for (&node, _) in silences.iter().filter(|(_, silence)| **silence >= ABSENT_AFTER) {
            // If the bucket's clock stops, no heartbeat expires, and too few may be left to agree. A clock of ours that
            // races looks the same, so we trust it only against a silent node, and not once we have been cut off.
            if self.members.has_expired_undated(node) && !roster.is_cordoned(self.me) {
                self.members.declare_gone(node, "its heartbeat has expired");
            } else if self.has_paused(node) && self.may_judge_pauses() {
                self.members.declare_gone(node, "it is paused most of the time");
            } else if let Some(judge) = roster.recovery_owner(node, |judge| !self.peers.is_silent(judge)) {
                self.peers.tell(judge, Notice::Absent { node, witness: self.me });
            }
        }
    }

    /// `lost` is how much longer it has lately been paused than it has run.
    pub fn hear_of_pause(&self, node: IncarnationId, lost: Duration) {
        let (now, mut paused_at) = (self.host.now(), self.paused_at.lock());
        paused_at.retain(|_, at| now - *at < ABSENT_AFTER);
        paused_at.insert(node, now);
        if lost >= STUTTERS_AFTER && self.may_judge_pauses() {
            self.members.declare_gone(node, "it is paused most of the time");
        }
    }

    /// Whether a peer has lately said so, which explains its silence.
    pub fn has_paused(&self, node: IncarnationId) -> bool {
        self.paused_at.lock().get(&node).is_some_and(|&at| self.host.now() - at < ABSENT_AFTER)
    }

    /// Whether a peer's late answers seem to be its own fault, and not the link's.
    pub fn seems_paused(&self, node: IncarnationId) -> bool {
        self.has_paused(node) || self.freezes.lock().suspects(node)
    }

    fn may_judge_pauses(&self) -> bool {
        self.peers.pauses.is_steady() && !self.members.roster().is_cordoned(self.me)
    }

    /// Cordoned nodes neither count nor are judged, because they may have been cut off and be waiting for that to end.
    pub fn hear(&self, node: IncarnationId, witness: IncarnationId) {
        let (roster, now, mut words) = (self.members.roster(), self.host.now(), self.words.lock());
        words.insert((node, witness), now);
        words.retain(|_, at| now - *at < WORD_LASTS);
        let agree = serving(&roster).filter(|&witness| words.contains_key(&(node, witness))).count();
        // Of two nodes, there is nobody else to ask.
        let needed = if serving(&roster).count() == 2 { 1 } else { serving(&roster).count() / 2 + 1 };
        if agree >= needed && serving(&roster).any(|it| it == node) {
            self.members.declare_gone(node, "most of its peers get no answer from it");
        }
    }
}

fn serving(roster: &Roster) -> impl Iterator<Item = IncarnationId> {
    roster.live.iter().filter(|(_, member)| !member.cordoned).map(|(&node, _)| node)
}
