//! The versions of the stored form, which names no fields and so cannot show that one is missing.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize};

pub const OLDEST: u8 = 5;
/// What every release since the cluster's format 13 reads. A catalog is written in it unless it needs a later one.
pub const OLDEST_WRITTEN: u8 = 7;
pub const NEWEST: u8 = 8;

thread_local! {
    static READING: Cell<u8> = const { Cell::new(NEWEST) };
    static WRITING: Cell<u8> = const { Cell::new(NEWEST) };
}

/// The format's number, and then the value.
pub fn write<T: Serialize>(format: u8, value: &T) -> Vec<u8> {
    WRITING.set(format);
    let bytes = postcard::to_extend(value, vec![format]);
    WRITING.set(NEWEST);
    bytes.expect("plain data serializes")
}

/// Whether to leave out a field that came with this format.
pub fn is_before<const FORMAT: u8, T>(_field: &T) -> bool {
    WRITING.get() < FORMAT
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
