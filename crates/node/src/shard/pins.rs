//! The versions that open transactions have pinned, each with its private overlay.
//!
//! A transaction that ends sends word, but that can be lost, or overtake the request that makes the pin. So each pin
//! names its [`Claim`], and we ask about those that lie idle. Only a plain "no" ends one, never a slow link.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use host::{Host, Instant, Map, Set, TICK};
use pages::Image;
use parking_lot::Mutex;
use protocol::{Epoch, IncarnationId, Members, Ticket, Tip, Version};
use sql::{Reclaim, Reservation};

use super::{
    lock_transfers::LockTransfers,
    overlay::Overlay,
    past_holders::Watch,
    readers::{Reader, Readers},
    row_locks::Holder,
    state::Shard,
    streams::Streams,
};
use crate::{
    proof::Proof,
    rpc::{
        message::{Reply, Request},
        peers::Peers,
        plan::{Anchor, Claim, Part, Token},
        refusal::Cause,
    },
    shared::Context,
};

/// A pin keeps old pages in memory and in the bucket, so a forgotten one must end. One with a claim lasts as long as that.
pub const PIN_TERM: Duration = Duration::from_secs(600);
/// Most transactions are over by then, and so cost no question.
const ASK_AFTER: Duration = Duration::from_secs(2);
/// A transaction that has been idle for so many ticks may lose its memory to a tenant that has far less.
const IDLE_TICKS: u32 = 10;

#[derive(Clone)]
pub struct Pin {
    database: Arc<str>,
    pub epoch: Epoch,
    /// The shard's when the pin was made.
    era: u64,
    round: sql::feed::Round,
    pub base: Tip<Image>,
    pub overlay: Overlay,
    /// All of a transaction's pins on a shard share them, so they end with the last.
    pub locks: Option<Arc<Holder>>,
    pub watch: Option<Arc<Watch>>,
    pub basis: Basis,
    /// Its version was rebuilt from history, so nothing keeps its pages beyond the retention.
    pub is_rebuilt: bool,
    pub used_at: Instant,
    /// We were still the owner then, or will have found that out before the pin gives any rows.
    pub confirmed_at: Instant,
    pub reader: Arc<Reader>,
    claim: Option<Claim>,
    _keeps_open: Arc<()>,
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
    pub fn anchor(&self) -> Anchor {
        Anchor { epoch: self.epoch, moment: matches!(self.basis, Basis::Proof(_)).then_some(self.base.stamp) }
    }

    /// A step that is running has a clone of its pin.
    fn is_idle_for(&self, time: Duration, now: Instant) -> bool {
        now - self.used_at > time && Arc::strong_count(&self.overlay.written.reservation) == 1
    }

    fn is_recalled(&self) -> bool {
        // Whoever has locked it may be waiting for the table, to reclaim another pin.
        self.overlay
            .written
            .reservation
            .try_lock()
            .is_some_and(|it| it.as_ref().is_some_and(Reservation::is_recalled))
    }

    /// For the pages that it has written, and for the old ones that it keeps.
    fn reservations(&self) -> [&Mutex<Option<Reservation>>; 2] {
        [&self.overlay.written.reservation, &self.reader.reservation]
    }
}

/// The pins of all our shards.
pub struct Pins {
    shared: Arc<crate::shared::Shared>,
    host: Host,
    members: Arc<Members>,
    table: Mutex<Map<Token, Pin>>,
    pub readers: Readers,
    pub streams: Streams,
    pub lock_transfers: Arc<LockTransfers>,
}

impl Pins {
    pub fn new(cx: &Context) -> Arc<Self> {
        let (table, readers, streams, lock_transfers) = Default::default();
        let pins = Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            members: cx.members.clone(),
            table,
            readers,
            streams,
            lock_transfers,
        });
        cx.shared.engine.pool().reclaim_from(Arc::<Self>::downgrade(&pins));
        pins
    }

    /// A pin that is not in the table yet.
    pub fn make(&self, shard: &Shard, base: Tip<Image>, basis: Basis, claim: Option<Claim>) -> Pin {
        let (overlay, reader) = (Overlay::new(&base.state), self.readers.join(&shard.id, &base.state));
        let (epoch, era, used_at) = (shard.epoch, shard.era(), self.host.now());
        Pin {
            database: shard.id.0.clone(),
            epoch,
            era,
            round: self.shared.engine.capture.round(),
            base,
            overlay,
            locks: None,
            watch: None,
            basis,
            is_rebuilt: false,
            used_at,
            confirmed_at: used_at,
            reader,
            claim,
            _keeps_open: shard.pins.clone(),
        }
    }

    pub fn insert(&self, token: Token, pin: Pin) {
        let _replaced = self.table.lock().insert(token, pin);
    }

    /// For a step that has run on a clone. If the pin has been removed meanwhile, nobody would remove it again.
    pub fn update(&self, token: Token, pin: Pin) {
        let _replaced = self.table.lock().get_mut(&token).map(|old| std::mem::replace(old, pin));
    }

    /// Its transaction may have given up waiting for this, and moved the pin to another version.
    pub fn note_proof(&self, token: Token, version: Version, proof: Proof) {
        if let Some(pin) = self.table.lock().get_mut(&token).filter(|pin| pin.base.version == version) {
            pin.basis = Basis::Proof(proof);
        }
    }

    pub fn note_use(&self, token: Token) {
        self.table.lock().entry(token).and_modify(|pin| pin.used_at = self.host.now());
    }

    pub fn unlock(&self, token: Token, steps: std::ops::Range<usize>) {
        let locks = self.table.lock().get(&token).and_then(|pin| pin.locks.clone());
        locks.inspect(|locks| locks.undo(steps));
    }

    pub fn list_locks(&self, processes: &BTreeSet<u32>) -> Vec<(u32, sql::ListedLock)> {
        let holder = |pin: &Pin| Some((pin.database.clone(), pin.locks.clone()?));
        let holders = Vec::from_iter(self.table.lock().values().filter_map(holder));
        holders.iter().flat_map(|(database, holder)| holder.list(database, processes)).collect()
    }

    pub fn count(&self) -> usize {
        self.table.lock().len()
    }

    pub fn remove(&self, token: Token) {
        let _removed = self.table.lock().remove(&token);
    }

    /// If the shard has left us and come back, those who held it since have not spared the pin's pages.
    pub fn get(&self, token: Token, shard: &Shard) -> Result<Pin, Cause> {
        self.table
            .lock()
            .get(&token)
            .filter(|pin| pin.epoch == shard.epoch && !pin.locks.as_ref().is_some_and(|it| it.is_broken()))
            .cloned()
            .ok_or(Cause::PinLost)
    }

    /// What the part's earlier steps made of `image`, if they have run on that very content before. A rewind may have
    /// put that content back, but steps from before it know nothing of the sequence values that it lost.
    pub fn overlay_of(&self, part: &Part, shard: &Shard, image: &Image) -> Option<Image> {
        let Pin { overlay, base, round, .. } =
            self.get(part.ran_on?, shard).ok().filter(|pin| pin.era == shard.era())?;
        self.shared.engine.capture.accepts(round).then_some(())?;
        let lacks_draws = part.course.from != part.course.steps && !overlay.drawn.is_empty();
        overlay.after(part.course.from, &base.state).filter(|_| !lacks_draws)?.moved(&base.state, image)
    }

    /// Ends the pins that are forgotten, evicted or recalled, or whose clients' nodes are gone.
    pub fn lapse_pins(&self) {
        let (now, roster) = (self.host.now(), self.members.roster());
        self.streams.lapse(now);
        let has_lapsed = |pin: &Pin| {
            pin.is_idle_for(PIN_TERM, now) && pin.claim.is_none()
                || pin.reader.evicted.initialized()
                || pin.is_recalled()
                || pin.claim.is_some_and(|claim| roster.gone.contains(&claim.node))
        };
        let _lapsed: Vec<_> = self.table.lock().extract_if(|_, pin| has_lapsed(pin)).collect();
    }

    /// Ends the idle pins whose transactions are over.
    pub async fn end_unclaimed(self: Arc<Self>, peers: Arc<Peers>) {
        loop {
            self.host.sleep(ASK_AFTER).await;
            let (now, mut idle) = (self.host.now(), BTreeMap::<_, Vec<_>>::new());
            for pin in self.table.lock().values().filter(|pin| pin.is_idle_for(ASK_AFTER, now)) {
                pin.claim.inspect(|claim| idle.entry(claim.node).or_default().push(claim.token));
            }
            for claim in self.lock_transfers.claims().into_iter().chain(self.streams.claims()) {
                idle.entry(claim.node).or_default().push(claim.token);
            }
            join_all(idle.into_iter().map(|(node, tokens)| self.ask_about(&peers, node, tokens))).await;
        }
    }

    async fn ask_about(&self, peers: &Arc<Peers>, node: IncarnationId, tokens: Vec<Token>) {
        let ended = Set::from_iter(match peers.ask_promptly(node, Request::Ended(tokens.clone())).await {
            Some(Reply::Ended(ended)) => ended,
            // That may take a listing, and the next round of questions to all other nodes waits for ours.
            _ if self.host.timeout(ASK_AFTER, self.members.is_gone(node)).await == Some(true) => tokens,
            _ => return,
        });
        ended.iter().for_each(|&transaction| self.lock_transfers.forget(transaction, None));
        self.streams.end_claims(|claim| ended.contains(&claim.token));
        let has_ended = |pin: &Pin| pin.claim.is_some_and(|claim| ended.contains(&claim.token));
        let _ended: Vec<_> = self.table.lock().extract_if(|_, pin| has_ended(pin)).collect();
    }
}

impl Reclaim for Pins {
    /// Ends a stream, or else the largest idle pin, whose transaction gets 40001.
    fn reclaim(&self, is_greedy: &dyn Fn(&str) -> bool) -> bool {
        if let Some(stream) = self.streams.take_from(is_greedy) {
            self.host.spawn(async move { drop(stream) });
            return true;
        }
        let (now, mut table) = (self.host.now(), self.table.lock());
        let idle = table.iter().filter(|(_, pin)| pin.is_idle_for(IDLE_TICKS * TICK, now));
        // Our caller may have locked one of the reservations.
        let spare = |it: &Mutex<Option<Reservation>>| {
            Some(it.try_lock()?.as_ref().filter(|it| is_greedy(it.payer()))?.bytes())
        };
        let sizes = idle
            .map(|(&token, pin)| (token, pin.reservations().into_iter().filter_map(spare).sum::<usize>()));
        let largest = sizes.filter(|(_, bytes)| *bytes > 0).max_by_key(|(_, bytes)| *bytes);
        let Some(pin) = largest.and_then(|(token, _)| table.remove(&token)) else { return false };
        pin.reservations().into_iter().filter_map(Mutex::try_lock).for_each(|mut it| *it = None);
        // We may have been called from inside SQLite's allocator, which is no place to free a database's pages.
        self.host.spawn(async move { drop(pin) });
        true
    }
}
