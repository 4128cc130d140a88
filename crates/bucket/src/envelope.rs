//! The wrapping of every stored value: a format version, a checksum, and compression.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: [u8; 3] = *b"BKB";
/// Raised whenever a stored format changes. A node refuses any other.
pub const FORMAT: u8 = 7;
/// The magic, the format, and the checksum of all that follows.
pub const HEADER: usize = 12;

/// An object that is not what was written. It is never guessed at.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("object {key} is corrupt: {problem}")]
pub struct Corrupt {
    pub key: String,
    pub problem: String,
}

impl Corrupt {
    pub fn new(key: &str, problem: impl ToString) -> Self {
        Self { key: key.to_owned(), problem: problem.to_string() }
    }
}

pub fn wrap<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // Measuring first is cheaper than copying a batch again each time that its buffer grows.
    let plain = postcard::experimental::serialized_size(value)
        .and_then(|size| postcard::to_extend(value, Vec::with_capacity(size)))
        .expect("stored types serialize");
    let packed = lz4_flex::block::compress_prepend_size(&plain);
    [&MAGIC[..], &[FORMAT], &xxh3_64(&packed).to_le_bytes(), &packed].concat().into()
}

/// Whether the checksum holds.
pub fn is_intact(bytes: &[u8]) -> bool {
    bytes.len() >= HEADER && xxh3_64(&bytes[HEADER..]).to_le_bytes() == bytes[4..HEADER]
}

/// `key` only names the object in an error.
pub fn unwrap<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> Result<T, Corrupt> {
    let corrupt = |problem: &dyn ToString| Corrupt::new(key, problem.to_string());
    if bytes.len() < HEADER + 4 || bytes[..3] != MAGIC {
        return Err(corrupt(&"it is not a Bucketbound object"));
    }
    if bytes[3] != FORMAT {
        return Err(corrupt(&format!("it has format {}, and this build knows only {FORMAT}", bytes[3])));
    }
    let packed = &bytes[HEADER..];
    if !is_intact(bytes) {
        return Err(corrupt(&"its checksum is wrong"));
    }
    // LZ4 expands at most 255 times, which bounds what a forged size can make us allocate.
    let size = u32::from_le_bytes(packed[..4].try_into().expect("four bytes")) as usize;
    if size > packed.len() * 255 {
        return Err(corrupt(&"its size is impossible"));
    }
    let plain = lz4_flex::block::decompress_size_prepended(packed).map_err(|error| corrupt(&error))?;
    postcard::from_bytes(&plain).map_err(|error| corrupt(&error))
}
