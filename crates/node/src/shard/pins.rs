//! The versions that open transactions have pinned, each with its private overlay.

use std::{sync::Arc, time::Duration};

use host::{Host, Instant, Map};
use pages::Image;
use parking_lot::Mutex;
use protocol::{Epoch, IncarnationId, Members, Ticket, Tip};

use super::{readers::Readers, state::Shard, written::Written};
use crate::{
    proof::Proof,
    rpc::{
        plan::{Part, Token},
        refusal::Cause,
    },
    shared::Context,
};

/// A pin keeps old pages in memory and in the bucket, so a forgotten one must end.
pub const PIN_TERM: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Pin {
    pub epoch: Epoch,
    pub base: Tip<Image>,
    pub overlay: Image,
    /// How many statements have run on the overlay.
    pub depth: usize,
    pub written: Written,
    pub basis: Basis,
    pub used_at: Instant,
    pub readers: Arc<Readers>,
    pub gateway: Option<IncarnationId>,
}

/// What shows that a pinned version is settled and confirmed.
#[derive(Clone)]
pub enum Basis {
    Nothing,
    /// The version is part of a joint snapshot, and has been waiting for this since it was pinned.
    Ticket(Ticket),
    Proof(Proof),
}

impl Pin {
    pub fn new(
        shard: &Shard,
        base: Tip<Image>,
        basis: Basis,
        gateway: Option<IncarnationId>,
        now: Instant,
    ) -> Self {
        let (overlay, readers) = (base.state.clone(), shard.join_readers(&base.state));
        let written = Written::default();
        Self { epoch: shard.epoch, base, overlay, depth: 0, written, basis, used_at: now, readers, gateway }
    }
}

/// The pins of all our shards.
pub struct Pins {
    host: Host,
    members: Arc<Members>,
    table: Mutex<Map<Token, Pin>>,
}

impl Pins {
    pub fn new(cx: &Context) -> Arc<Self> {
        Arc::new(Self { host: cx.host.clone(), members: cx.members.clone(), table: Mutex::default() })
    }

    pub fn insert(&self, token: Token, pin: Pin) {
        let _replaced = self.table.lock().insert(token, pin);
    }

    pub fn remove(&self, token: Token) {
        let _removed = self.table.lock().remove(&token);
    }

    /// If the shard has left us and come back, those who held it since have not spared the pin's pages.
    pub fn get(&self, token: Token, shard: &Shard) -> Result<Pin, Cause> {
        self.table.lock().get(&token).filter(|pin| pin.epoch == shard.epoch).cloned().ok_or(Cause::PinLost)
    }

    /// What the part's earlier steps made of `image`, if they have run on that very content before.
    pub fn overlay_of(&self, part: &Part, shard: &Shard, image: &Image) -> Option<Image> {
        let pin = self.get(part.ran_on?, shard).ok().filter(|pin| pin.depth == part.depth)?;
        pin.overlay.moved(&pin.base.state, image)
    }

    /// Ends the pins that are forgotten, or evicted, or whose clients' nodes are gone.
    pub fn lapse_pins(&self) {
        let (now, roster) = (self.host.now(), self.members.roster());
        let has_lapsed = |pin: &Pin| {
            now - pin.used_at >= PIN_TERM
                || pin.readers.evicted.initialized()
                || pin.gateway.is_some_and(|node| roster.gone.contains(&node))
        };
        let _lapsed: Vec<_> = self.table.lock().extract_if(|_, pin| has_lapsed(pin)).collect();
    }
}
