//! Deliberate mistakes, for testing the tests.
//!
//! Each `if broken("name")` in the protocol drops one rule. The simulator switches them on one at
//! a time and must catch every one. Release builds contain neither the switch nor the mistakes.

use std::cell::Cell;

thread_local! {
    static VARIANT: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Whether this thread's simulation runs the named mistake.
#[inline(always)]
pub fn broken(variant: &'static str) -> bool {
    cfg!(debug_assertions) && VARIANT.get() == Some(variant)
}

pub fn set_broken(variant: Option<&'static str>) {
    VARIANT.set(variant);
}
