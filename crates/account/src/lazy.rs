//! What a process makes once, on first use.

use std::{ops::Deref, sync::OnceLock};

use crate::{TALLY, uncharged, unstoppable};

/// A static that is made on nobody's account. Otherwise the statement that came first would pay for it, and
/// could be refused part-way. Its plan would weigh more in a cache too, so a seed would not replay.
pub struct Lazy<T> {
    value: OnceLock<T>,
    make: fn() -> T,
}

impl<T> Lazy<T> {
    pub const fn new(make: fn() -> T) -> Self {
        Self { value: OnceLock::new(), make }
    }
}

impl<T> Deref for Lazy<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.value.get_or_init(|| {
            let uses = TALLY.with(|tally| tally.uses.clone());
            let made = unstoppable(|| uncharged(self.make));
            TALLY.with(|tally| tally.uses.iter().zip(uses).for_each(|(now, then)| now.set(then.get())));
            made
        })
    }
}
