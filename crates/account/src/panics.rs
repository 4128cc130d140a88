//! A bug that a statement meets costs only that statement.
//!
//! A run changes nothing but a private image, so a panic in it can be treated as one more [`Refusal`]. Stopping the
//! node instead would let one client stop them all, since it sends the statement again to each next owner.
//!
//! Not every panic reaches us by unwinding. The callbacks that SQLite calls catch their own, because nothing may unwind
//! through C, and a collation then goes on with a wrong answer. So we learn of panics from the process's hook.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
    sync::Once,
};

use crate::{Refusal, TALLY};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
    static PANICS: Cell<u64> = const { Cell::new(0) };
    /// How many of those came before an account was last opened.
    static EARLIER: Cell<u64> = const { Cell::new(0) };
}

/// Does a statement's work. A panic in it makes the account refuse.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Refusal> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let earlier = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICS.set(PANICS.get() + 1);
            TALLY.with(|tally| tally.credit.set(-1));
            earlier(panic);
        }));
    });
    let before = IS_CONTAINED.replace(true);
    let done = panic::catch_unwind(AssertUnwindSafe(work));
    let was_contained = IS_CONTAINED.replace(before);
    done.map_err(|panic| if was_contained { Refusal::Panic } else { panic::resume_unwind(panic) })
}

/// Does work on what all runs share. Nobody could trust that after a panic, so none is contained here.
#[inline]
pub(crate) fn exposed<T>(work: impl FnOnce() -> T) -> T {
    let before = IS_CONTAINED.replace(false);
    let done = work();
    IS_CONTAINED.set(before);
    done
}

/// For a panic hook: whether this thread's panic ends only a statement.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// How often this thread has panicked since it last opened an account. After a panic, whatever the run could reach
/// may be half changed, and must be thrown away.
pub fn panics() -> u64 {
    PANICS.get() - EARLIER.get()
}

/// The same in all of this thread's life. For tests, to which a panic is a failure even if it is contained.
pub fn all_panics() -> u64 {
    PANICS.get()
}

pub(crate) fn forget() {
    EARLIER.set(PANICS.get());
}
