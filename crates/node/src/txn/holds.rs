//! The locks and rehearsals that this node keeps for coordinators. They lapse if that node goes quiet.

use std::sync::Arc;

use host::{Instant, Map};
use parking_lot::Mutex;
use protocol::IncarnationId;
use tokio::sync::oneshot;

use super::voter::Prepared;
use crate::{
    rpc::{
        message::Bid,
        peers::Peers,
        place::{LOCK_PATIENCE, Rank},
        plan::Token,
        refusal::Refusal,
    },
    shard::{
        copies::InUse,
        lock::Guard,
        locker::{Executed, Job},
        stamps::Seat,
        state::Shard,
    },
};

/// A lock held for a coordinator, and what its statements did.
pub struct Hold {
    pub lock: Option<(Seat, Guard)>,
    pub shard: Arc<Shard>,
    pub bid: Bid,
    pub executed: Executed,
    pub in_use: InUse,
}

/// A prepare that was begun on an offer, until its coordinator asks for the vote.
pub type Unasked = oneshot::Receiver<Result<Prepared, Refusal>>;

/// Each hold and rehearsal is kept with the time at which it was last renewed.
#[derive(Default)]
pub struct Holds {
    held: Mutex<Map<Token, (Hold, Instant)>>,
    /// With its coordinator.
    rehearsed: Mutex<Map<Token, (Job, IncarnationId, Instant)>>,
    unasked: Mutex<Map<Token, (Unasked, Instant)>>,
    /// When each coordinator last let a lock lapse.
    lapsed_at: Mutex<Map<IncarnationId, Instant>>,
}

impl Holds {
    pub fn keep(&self, hold: Hold, now: Instant) {
        let _replaced = self.held.lock().insert(hold.bid.hold, (hold, now));
    }

    pub fn take(&self, token: Token) -> Option<Hold> {
        self.held.lock().remove(&token).map(|(hold, _)| hold)
    }

    pub fn keep_rehearsal(&self, token: Token, coordinator: IncarnationId, job: Job, now: Instant) {
        let _replaced = self.rehearsed.lock().insert(token, (job, coordinator, now));
    }

    pub fn take_rehearsal(&self, token: Token) -> Option<Job> {
        self.rehearsed.lock().remove(&token).map(|(job, ..)| job)
    }

    pub fn keep_unasked(&self, token: Token, unasked: Unasked, now: Instant) {
        let _replaced = self.unasked.lock().insert(token, (unasked, now));
    }

    pub fn take_unasked(&self, token: Token) -> Option<Unasked> {
        self.unasked.lock().remove(&token).map(|(unasked, _)| unasked)
    }

    pub fn release(&self, token: Token) {
        drop((self.take(token), self.take_rehearsal(token), self.take_unasked(token)));
    }

    pub fn renew(&self, token: Token, now: Instant) {
        self.held.lock().entry(token).and_modify(|(_, renewed_at)| *renewed_at = now);
        self.rehearsed.lock().entry(token).and_modify(|(.., renewed_at)| *renewed_at = now);
    }

    pub fn has_lapsed_since(&self, coordinator: IncarnationId, since: Instant) -> bool {
        self.lapsed_at.lock().get(&coordinator).is_some_and(|&at| at > since)
    }

    /// Drops what is kept for a coordinator that has been quiet for as long as makes a peer count as silent.
    pub fn lapse(&self, now: Instant, peers: &Peers) {
        let is_quiet = |node, since| now - since >= peers.silent_after(node);
        self.rehearsed.lock().retain(|_, (_, coordinator, renewed_at)| !is_quiet(*coordinator, *renewed_at));
        self.unasked.lock().retain(|_, (_, at)| now - *at < LOCK_PATIENCE);
        let mut lapsed_at = self.lapsed_at.lock();
        lapsed_at.retain(|_, at| now - *at < LOCK_PATIENCE);
        self.held.lock().retain(|_, (hold, renewed_at)| {
            // Until the lock lapses, those who wait for it should not keep their own locks.
            if let Some((_, lock)) =
                hold.lock.as_ref().filter(|_| now - *renewed_at >= peers.patience(hold.bid.coordinator))
            {
                lock.set_rank(Rank::SLOW);
            }
            let has_lapsed =
                is_quiet(hold.bid.coordinator, *renewed_at) && now - *renewed_at >= peers.longest_hiccup();
            if hold.lock.take_if(|_| has_lapsed).is_some() {
                lapsed_at.insert(hold.bid.coordinator, now);
            }
            !has_lapsed
        });
    }
}
