//! The memory that all of a node's statements share.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Refusal;

/// A payer may hold this many times what it leaves free. One alone gets three quarters of the pool,
/// a second gets less, and there is always something left for a third.
const HELD_PER_FREE_BYTE: usize = 3;
/// About what a connection takes anyway.
pub const NEGLIGIBLE_BYTES: usize = 128 << 10;
/// So that a few greedy payers cannot leave next to nothing, the last eighth of the pool is only for those
/// who hold less than a sixty-fourth of it.
const KEPT_FOR_THE_MODEST: usize = 8;
const MODEST: usize = 64;
/// Enough payers can fill that eighth too. The modest may then overdraw the pool by another, and the payer that
/// holds most must give its memory back.
const OVERDRAFT: usize = 8;

pub struct Pool {
    bytes: usize,
    held: Mutex<Held>,
    /// Whether there is a debtor. Running statements ask too often to take the lock.
    has_debtor: AtomicBool,
    reclaimer: Mutex<Option<Weak<dyn Reclaim>>>,
}

/// Whoever keeps memory for clients that are doing nothing. Without it, they could hold their shares for good.
pub trait Reclaim: Send + Sync {
    /// Gives back some memory of a payer that `is_greedy`. Returns whether there was any.
    fn reclaim(&self, is_greedy: &dyn Fn(&str) -> bool) -> bool;
}

#[derive(Default)]
struct Held {
    total: usize,
    by_payer: FxHashMap<Box<str>, usize>,
    debtor: Option<Box<str>>,
}

impl Pool {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, held: Mutex::default(), has_debtor: false.into(), reclaimer: Mutex::default() }
    }

    pub fn reclaim_from(&self, reclaimer: Weak<dyn Reclaim>) {
        *self.reclaimer.lock() = Some(reclaimer);
    }

    /// Takes idle memory from a payer that holds over twice what another is asking to.
    fn reclaim_for(&self, payer: &str, more_bytes: usize) -> bool {
        let held_by = |payer: &str| self.held.lock().by_payer.get(payer).copied().unwrap_or(0);
        let wanted = held_by(payer).saturating_add(more_bytes);
        let reclaimer = self.reclaimer.lock().as_ref().and_then(Weak::upgrade);
        reclaimer.is_some_and(|it| crate::uncharged(|| it.reclaim(&|other| held_by(other) / 2 > wanted)))
    }

    pub fn size_in_bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_held(&self) -> usize {
        self.held.lock().total
    }

    /// Whether one payer could have so much if nobody else held anything.
    pub fn could_hold(&self, bytes: usize) -> bool {
        self.is_fair(bytes, bytes)
    }

    fn is_fair(&self, own: usize, total: usize) -> bool {
        let free = self.bytes.saturating_sub(total);
        own <= free.saturating_mul(HELD_PER_FREE_BYTE)
            && (own <= self.bytes / MODEST || free >= self.bytes / KEPT_FOR_THE_MODEST)
    }

    /// At whose expense a payer may hold so much, when the pool cannot spare it.
    fn lender<'a>(&self, held: &'a Held, own: usize, total: usize) -> Option<&'a str> {
        if own > self.bytes / MODEST || total > self.bytes + self.bytes / OVERDRAFT {
            return None;
        }
        let (largest, bytes) = held.by_payer.iter().max_by_key(|&(payer, bytes)| (bytes, payer))?;
        self.could_lend(*bytes).then_some(largest)
    }

    fn could_lend(&self, own: usize) -> bool {
        own > 2 * (self.bytes / MODEST)
    }

    /// The payer that must give its memory back, for as long as the modest have overdrawn the pool and it holds much.
    pub fn debtor(&self) -> Option<Box<str>> {
        self.has_debtor.load(Relaxed).then(|| self.held.lock().debtor.clone())?
    }

    /// A reservation of no bytes yet. The payer is usually a database's name.
    pub fn reservation(self: &Arc<Self>, payer: &str) -> Reservation {
        Reservation { pool: self.clone(), payer: payer.into(), bytes: 0 }
    }

    /// Resizes the reservation for something that is nearly always too small to need one.
    pub fn cover(
        self: &Arc<Self>,
        reservation: &mut Option<Reservation>,
        payer: &str,
        bytes: usize,
    ) -> Result<(), Refusal> {
        if bytes <= NEGLIGIBLE_BYTES && reservation.is_none() {
            return Ok(());
        }
        let reservation = reservation.get_or_insert_with(|| self.reservation(payer));
        if reservation.is_recalled() { Err(Refusal::Share) } else { reservation.resize(bytes) }
    }
}

/// Bytes of a [`Pool`] that one payer holds, until this is dropped.
pub struct Reservation {
    pool: Arc<Pool>,
    payer: Box<str>,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Ask,
    Borrow,
    Insist,
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn payer(&self) -> &str {
        &self.payer
    }

    /// Shrinking always succeeds. After a refusal the reservation is as it was.
    pub fn resize(&mut self, bytes: usize) -> Result<(), Refusal> {
        loop {
            match self.change(bytes, Manner::Ask) {
                Err(_) if self.pool.reclaim_for(&self.payer, bytes - self.bytes) => {}
                Err(_) => return self.change(bytes, Manner::Borrow),
                granted => return granted,
            }
        }
    }

    /// Whether its payer holds no more than it could have been granted.
    pub fn is_within_share(&self) -> bool {
        let held = self.pool.held.lock();
        held.by_payer.get(&self.payer).is_none_or(|&own| {
            self.pool.is_fair(own, held.total) || self.pool.lender(&held, own, held.total).is_some()
        })
    }

    /// Whether its holder must end its work, because its payer is the pool's [debtor](Pool::debtor).
    pub fn is_recalled(&self) -> bool {
        self.bytes > 0
            && self.pool.has_debtor.load(Relaxed)
            && self.pool.held.lock().debtor.as_ref() == Some(&self.payer)
    }

    /// For memory that is in use already. If that is too much, whatever is asked for next is refused.
    pub fn insist(&mut self, bytes: usize) {
        self.change(bytes, Manner::Insist).expect("nothing is refused to one who insists");
    }

    fn change(&mut self, bytes: usize, manner: Manner) -> Result<(), Refusal> {
        if bytes == self.bytes {
            return Ok(());
        }
        let mut held = self.pool.held.lock();
        let total = (held.total - self.bytes).saturating_add(bytes);
        let own = (held.by_payer.get(&self.payer).unwrap_or(&0) - self.bytes).saturating_add(bytes);
        if bytes > self.bytes && manner != Manner::Insist && !self.pool.is_fair(own, total) {
            let lender = (manner == Manner::Borrow).then(|| self.pool.lender(&held, own, total));
            held.debtor = Some(lender.flatten().ok_or(Refusal::Share)?.into());
        }
        if total <= self.pool.bytes
            || (!self.pool.could_lend(own) && held.debtor.as_ref() == Some(&self.payer))
        {
            held.debtor = None;
        }
        self.pool.has_debtor.store(held.debtor.is_some(), Relaxed);
        match own {
            0 => held.by_payer.remove(&self.payer),
            _ => held.by_payer.insert(self.payer.clone(), own),
        };
        (held.total, self.bytes) = (total, bytes);
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.insist(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_payer_can_take_all_that_is_left() {
        let pool = Arc::new(Pool::new(1600));
        let [mut first, mut again, mut second] = ["a", "a", "b"].map(|payer| pool.reservation(payer));
        assert_eq!(first.resize(1201), Err(Refusal::Share));
        assert_eq!(first.resize(1200), Ok(()));
        assert_eq!(again.resize(1), Err(Refusal::Share), "a payer's reservations count together");
        assert_eq!(second.resize(201), Err(Refusal::Share));
        assert_eq!(second.resize(200), Ok(()));
        assert_eq!(pool.reservation("c").resize(26), Err(Refusal::Share));
        assert_eq!(pool.reservation("c").resize(25), Ok(()), "the rest is for the modest");
        assert_eq!(first.resize(1199), Ok(()), "it may always shrink");
        drop((first, second));
        assert_eq!(pool.bytes_held(), 0);
        assert!(pool.held.lock().by_payer.is_empty());
    }
}
