//! The versions of the stored form, which names no fields and so cannot show that one is missing.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

pub const OLDEST: u8 = 5;
pub const NEWEST: u8 = 7;

thread_local! {
    static READING: Cell<u8> = const { Cell::new(NEWEST) };
}

/// Returns the value, and the bytes after it.
pub fn read<'b, T: Deserialize<'b>>(format: u8, bytes: &'b [u8]) -> postcard::Result<(T, &'b [u8])> {
    READING.set(format);
    postcard::take_from_bytes(bytes)
}

/// Reads a field that came with this format. In an older catalog it has its default.
pub fn since<'de, const FORMAT: u8, T: Default + Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    if READING.get() < FORMAT { Ok(T::default()) } else { T::deserialize(from) }
}
