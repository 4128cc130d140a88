//! What a running statement may spend: steps, memory and scratch space.
//!
//! A node serves thousands of merchants, and any of them can send a few hundred bytes of SQL that ask
//! for an hour of work or for all the memory. So a thread opens an [`Account`] before it runs
//! statements, and everything below finds that account through the thread: our functions, the parser,
//! SQLite's allocator and the VFS. Three rules keep it true:
//!
//! - **Memory is measured, not declared.** The allocators report every byte. They cannot refuse Rust's
//!   allocations, so code that is about to make something far larger than its input [asks](reserve) first.
//! - **Every loop that input can lengthen [spends](spend) steps.** That is where the account looks at the
//!   stop signal, the budget and the memory. Steps are counted and never timed, so a seed replays them.
//! - **A refusal is final.** Every later request is refused too, and whoever opened the account discards
//!   all that the run made. Code that cannot return an error may therefore just stop short.
//!
//! With no account open, everything is granted.

mod lazy;
mod panics;
mod pool;

use std::{
    cell::{Cell, RefCell},
    marker::PhantomData,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

pub use lazy::Lazy;
pub use panics::{all_panics, contain, is_panic_contained, panics};
pub use pool::{NEGLIGIBLE_BYTES, Pool, Reclaim, Reservation};

/// A step is about 20 ns: one instruction of SQLite's, or copying this many bytes.
pub const BYTES_PER_STEP: usize = 64;
const STEPS_BETWEEN_REVIEWS: i64 = 1000;
/// What a run may hold without the pool, so that small statements touch no shared state and work
/// however full the pool is. Larger ones draw in multiples of it.
pub const FREE_BYTES: usize = 4 << 20;
/// SQLite's page cache and its sorters fill a few MiB before they spill, whatever the statement's
/// limit is. That much of its heap is charged to the pool only.
const SQLITE_WORKING_BYTES: isize = 8 << 20;

/// What a run may spend.
pub struct Terms {
    pub steps: Option<u64>,
    /// Once this is set, the run is refused within a few steps.
    pub stop: Option<Arc<AtomicBool>>,
    /// For each statement, not counting scratch files and the pages that it writes.
    pub memory_bytes: usize,
    pub scratch_bytes: usize,
    /// Grows to cover all that the run holds beyond [`FREE_BYTES`]. With `None`, holding more than that
    /// is [`Refusal::Budget`].
    pub reservation: Option<Reservation>,
}

/// Why a run must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Stopped,
    /// It needs more steps, or more memory, than a brief run may have.
    Budget,
    /// It passed this limit, in bytes.
    Memory(usize),
    Scratch(usize),
    /// Its payer has all that the pool can spare.
    Share,
    /// It met a bug of ours, and the panic was [contained](contain).
    Panic,
}

/// Bytes that count differently from the rest of the heap.
#[derive(Clone, Copy)]
pub enum Use {
    Sqlite,
    Scratch,
    /// Pages that the transaction has written. The page store bounds them.
    Pages,
}

/// The part of an account that is touched all the time. It has no destructor, so that the allocator
/// can reach it at any point in a thread's life.
struct Tally {
    /// Steps until the next review.
    credit: Cell<i64>,
    /// Bytes that this thread has allocated since the account was opened, less those that it freed.
    held: Cell<isize>,
    /// The part of `held` that has each [`Use`].
    uses: [Cell<isize>; 3],
    /// Holding more than this calls for a review.
    ceiling: Cell<isize>,
    #[cfg(debug_assertions)]
    peak: Cell<isize>,
    /// See [`likely_steps`].
    #[cfg(debug_assertions)]
    likely: Cell<i64>,
}

/// The part that only a review needs.
struct Ledger {
    terms: Terms,
    /// The credit that the last review left.
    granted: i64,
    /// What earlier statements of the run still hold.
    carried: isize,
    refusal: Option<Refusal>,
}

thread_local! {
    static TALLY: Tally = const {
        Tally {
            credit: Cell::new(i64::MAX),
            held: Cell::new(0),
            uses: [const { Cell::new(0) }; 3],
            ceiling: Cell::new(isize::MAX),
            #[cfg(debug_assertions)]
            peak: Cell::new(0),
            #[cfg(debug_assertions)]
            likely: Cell::new(0),
        }
    };
    static LEDGER: RefCell<Option<Ledger>> = const { RefCell::new(None) };
}

/// This thread's account, for as long as it lives. Never hold one across an `await`.
pub struct Account(PhantomData<*const ()>);

impl Account {
    pub fn open(terms: Terms) -> Self {
        panics::forget();
        TALLY.with(|tally| {
            tally.held.set(0);
            #[cfg(debug_assertions)]
            tally.peak.set(0);
            tally.uses.iter().for_each(|bytes| bytes.set(0));
            let mut ledger = Ledger { terms, granted: 0, carried: 0, refusal: None };
            tally.credit.set(0);
            let _ = ledger.review(tally, 0);
            assert!(LEDGER.replace(Some(ledger)).is_none(), "a thread has one account at a time");
        });
        Self(PhantomData)
    }

    /// After a refusal, nothing that the run made may be believed.
    pub fn close(self) -> Result<(), Refusal> {
        spend(0)
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        LEDGER.take();
        TALLY.with(Tally::grant_everything);
    }
}

/// Pays for work that has been done or is about to be. Costs a few instructions.
#[inline]
pub fn spend(steps: usize) -> Result<(), Refusal> {
    let is_due = TALLY.with(|tally| {
        let credit = tally.credit.get().saturating_sub_unsigned(steps as u64);
        tally.credit.set(credit);
        credit < 0 || tally.held.get() > tally.ceiling.get()
    });
    if is_due { review_with(0) } else { Ok(()) }
}

/// Pays for work that seldom takes more than so many steps, but could take `times` as many.
#[inline]
pub fn spend_up_to(steps: usize, times: usize) -> Result<(), Refusal> {
    #[cfg(debug_assertions)]
    TALLY.with(|tally| tally.likely.update(|sum| sum.wrapping_sub((steps * (times - 1)) as i64)));
    spend(steps * times)
}

/// Pays for work that must go on regardless. A refusal comes with the next request.
#[inline]
pub fn charge(steps: usize) {
    TALLY.with(|tally| tally.credit.update(|credit| credit.saturating_sub_unsigned(steps as u64)));
}

/// Pays for copying or comparing so many bytes.
#[inline]
pub fn spend_on(bytes: usize) -> Result<(), Refusal> {
    spend(bytes / BYTES_PER_STEP)
}

/// Asks whether there is room for an allocation that is about to be made.
#[inline]
pub fn reserve(bytes: usize) -> Result<(), Refusal> {
    let is_due = TALLY.with(|tally| tally.held.get().saturating_add_unsigned(bytes) > tally.ceiling.get());
    if is_due { review_with(bytes) } else { Ok(()) }
}

/// Pays for making so many bytes, and asks whether there is room for them.
#[inline]
pub fn afford(bytes: usize) -> Result<(), Refusal> {
    if bytes < BYTES_PER_STEP { Ok(()) } else { reserve(bytes).and_then(|()| spend_on(bytes)) }
}

/// For allocators: this thread holds so many bytes more, or fewer.
#[inline]
pub fn allocated(bytes: isize) {
    TALLY.with(|tally| {
        tally.held.update(|held| held.wrapping_add(bytes));
        #[cfg(debug_assertions)]
        tally.peak.update(|peak| peak.max(tally.held.get()));
    });
}

/// For an allocator that can refuse: [`spend`], as if so many more bytes were held for this use.
#[inline]
pub fn spend_and_reserve(steps: usize, bytes: isize, to: Use) -> Result<(), Refusal> {
    let pretend = |bytes: isize| {
        TALLY.with(|tally| tally.held.update(|held| held.wrapping_add(bytes)));
        attribute(bytes, to);
    };
    pretend(bytes);
    let verdict = spend(steps);
    pretend(-bytes);
    verdict
}

/// Says what bytes that have been [allocated], or freed, are for.
#[inline]
pub fn attribute(bytes: isize, to: Use) {
    TALLY.with(|tally| tally.uses[to as usize].update(|held| held.wrapping_add(bytes)));
}

/// Does work whose memory belongs to the node and has a bound of its own, such as filling a cache.
/// Otherwise a scan would pay for every page that it fetched, and be paid for every one it evicted.
#[inline]
pub fn uncharged<T>(work: impl FnOnce() -> T) -> T {
    let held = TALLY.with(|tally| tally.held.get());
    let done = panics::exposed(work);
    TALLY.with(|tally| tally.held.set(held));
    done
}

/// Does work that must not be cut short, such as a rollback, or making something that all runs share.
/// It costs no steps and is refused nothing, so input must not be able to lengthen it.
pub fn unstoppable<T>(work: impl FnOnce() -> T) -> T {
    let (credit, ceiling) = TALLY.with(|tally| (tally.credit.get(), tally.ceiling.get()));
    TALLY.with(Tally::grant_everything);
    let done = panics::exposed(work);
    TALLY.with(|tally| {
        tally.credit.set(credit);
        tally.ceiling.set(ceiling);
    });
    done
}

/// Does `work`, and says how many more bytes the thread holds afterwards.
pub fn measure<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let held = || TALLY.with(|tally| tally.held.get());
    let before = held();
    (work(), held().wrapping_sub(before).max(0).unsigned_abs())
}

/// The bytes that have been put to this use since the account was opened, less those freed.
pub fn attributed(to: Use) -> isize {
    TALLY.with(|tally| tally.uses[to as usize].get())
}

/// The most that this thread has held since it last opened an account. For tests.
#[cfg(debug_assertions)]
pub fn peak_bytes() -> usize {
    TALLY.with(|tally| tally.peak.get().unsigned_abs())
}

/// The steps of all this thread's runs, less what was [only feared](spend_up_to). For tests, which take
/// the difference across a run.
#[cfg(debug_assertions)]
pub fn likely_steps() -> i64 {
    TALLY.with(|tally| tally.likely.get())
}

/// For loops that have no way to return an error.
pub trait Metered: Iterator + Sized {
    /// Spends a step on each item, and ends early once the account has refused.
    fn metered(self) -> impl Iterator<Item = Self::Item> {
        self.take_while(|_| spend(1).is_ok())
    }
}

impl<I: Iterator> Metered for I {}

/// From here on, what the run already holds no longer counts towards the limit of one statement.
pub fn begin_statement() {
    LEDGER.with_borrow_mut(|ledger| {
        ledger.iter_mut().for_each(|ledger| ledger.carried = TALLY.with(Tally::memory).max(0));
    });
}

/// Looks at every limit now, and not after some more steps.
pub fn review() -> Result<(), Refusal> {
    review_with(0)
}

/// As if the thread held `extra` bytes more.
#[cold]
fn review_with(extra: usize) -> Result<(), Refusal> {
    TALLY.with(|tally| {
        let reviewed = LEDGER.try_with(|ledger| Some(ledger.borrow_mut().as_mut()?.review(tally, extra)));
        reviewed.ok().flatten().unwrap_or_else(|| {
            tally.grant_everything();
            Ok(())
        })
    })
}

impl Tally {
    fn grant_everything(&self) {
        self.credit.set(i64::MAX);
        self.ceiling.set(isize::MAX);
    }

    /// What counts towards [`Terms::memory_bytes`].
    fn memory(&self) -> isize {
        let [sqlite, scratch, pages] = self.uses.each_ref().map(Cell::get);
        self.held.get() - sqlite.min(SQLITE_WORKING_BYTES) - scratch - pages
    }
}

impl Ledger {
    fn review(&mut self, tally: &Tally, extra: usize) -> Result<(), Refusal> {
        let verdict =
            self.refusal.map_or_else(|| Ok((self.steps_left(tally)?, self.room(tally, extra)?)), Err);
        self.refusal = verdict.err();
        // After a refusal there is neither, so that every request comes here.
        let (steps, room) = verdict.unwrap_or((-1, isize::MIN));
        self.granted = steps.min(STEPS_BETWEEN_REVIEWS);
        tally.credit.set(self.granted);
        tally.ceiling.set(tally.held.get().saturating_add(room));
        verdict.map(drop)
    }

    fn steps_left(&mut self, tally: &Tally) -> Result<i64, Refusal> {
        if panics() > 0 {
            return Err(Refusal::Panic);
        } else if self.terms.stop.as_ref().is_some_and(|stop| stop.load(Ordering::Relaxed)) {
            return Err(Refusal::Stopped);
        }
        #[cfg(debug_assertions)]
        tally.likely.update(|sum| sum.wrapping_add(self.granted.wrapping_sub(tally.credit.get())));
        let Some(left) = &mut self.terms.steps else { return Ok(i64::MAX) };
        *left = left.checked_sub(self.granted.abs_diff(tally.credit.get())).ok_or(Refusal::Budget)?;
        Ok(i64::try_from(*left).unwrap_or(i64::MAX))
    }

    /// How many bytes more the run may hold before it must be looked at again.
    fn room(&mut self, tally: &Tally, extra: usize) -> Result<isize, Refusal> {
        let Terms { memory_bytes, scratch_bytes, ref mut reservation, .. } = self.terms;
        let with_extra = |bytes: isize| bytes.max(0).unsigned_abs().saturating_add(extra);
        if tally.uses[Use::Scratch as usize].get().max(0).unsigned_abs() > scratch_bytes {
            return Err(Refusal::Scratch(scratch_bytes));
        }
        let memory = with_extra(tally.memory() - self.carried);
        let within_limit = memory_bytes.checked_sub(memory).ok_or(Refusal::Memory(memory_bytes))?;
        let held = with_extra(tally.held.get());
        let reserved = match reservation {
            None => 0,
            Some(reservation) if reservation.is_recalled() => return Err(Refusal::Share),
            Some(reservation) => {
                // One unit of slack keeps a run that hovers at a boundary away from the pool's lock.
                let needed = held / FREE_BYTES * FREE_BYTES;
                if !(needed..=needed.saturating_add(FREE_BYTES)).contains(&reservation.bytes()) {
                    reservation.resize(needed)?;
                }
                reservation.bytes()
            }
        };
        let within_reservation = (FREE_BYTES + reserved).checked_sub(held).ok_or(Refusal::Budget)?;
        Ok((within_limit.min(within_reservation) + extra) as isize)
    }
}
