//! SQLite's `memcmp`, which pays the thread's [`account`] for long comparisons.
//!
//! SQLite calls its progress handler only where its program jumps back. One row can hold thousands of
//! comparisons between two values of 60 MB, with no such jump and no allocation, and so run for minutes
//! after it was cancelled. `.cargo/config.toml` therefore compiles SQLite with this function in place of C's.

use std::{
    ffi::{c_int, c_void},
    slice,
};

/// A few microseconds of work. Anything shorter is paid for as an ordinary instruction.
const PIECE_BYTES: usize = 64 << 10;

unsafe extern "C" {
    fn memcmp(left: *const c_void, right: *const c_void, bytes: usize) -> c_int;
}

/// Safety: as for `memcmp`.
#[unsafe(no_mangle)]
unsafe extern "C" fn metered_memcmp(left: *const c_void, right: *const c_void, bytes: usize) -> c_int {
    // Most keys differ in their first word, and a sort does little but compare them.
    if bytes >= size_of::<u64>() {
        let [left, right] =
            [left, right].map(|key| u64::from_be(unsafe { key.cast::<u64>().read_unaligned() }));
        if left != right {
            return left.cmp(&right) as c_int;
        }
    }
    if bytes <= PIECE_BYTES {
        return unsafe { memcmp(left, right, bytes) };
    }
    unsafe {
        compare_long(slice::from_raw_parts(left.cast(), bytes), slice::from_raw_parts(right.cast(), bytes))
    }
}

/// After a refusal the answer is arbitrary. The run is void by then, and SQLite is built to survive keys
/// that are out of order, as in a damaged file.
#[cold]
fn compare_long(left: &[u8], right: &[u8]) -> c_int {
    let pieces = left.chunks(PIECE_BYTES).zip(right.chunks(PIECE_BYTES));
    let paid_for = pieces.take_while(|_| account::spend_on(PIECE_BYTES).is_ok());
    paid_for.map(|(left, right)| left.cmp(right) as c_int).find(|&order| order != 0).unwrap_or(0)
}
