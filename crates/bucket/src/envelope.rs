//! The wrapping of every stored value: a format version, a checksum, and compression.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::format;

const MAGIC: [u8; 3] = *b"BKB";
/// Earlier formats lack only the last fields of some values. We read those from this, as zero or empty.
const PADDING: [u8; 16] = [0; 16];
/// The magic, the format, and the checksum of all that follows. No format may change these, or an older build would take it for damage.
pub const HEADER: usize = 12;
/// What follows the header is a Zstandard frame if it begins with this, and otherwise a size and an LZ4 block.
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// LZ4 expands at most this many times, and we hold Zstandard to the same. It bounds what a forged size can
/// make us allocate.
const MOST_EXPANSION: usize = 255;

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
    wrap_in(format::active(), value)
}

pub fn wrap_in<T: Serialize + ?Sized>(format: u8, value: &T) -> Bytes {
    seal_in(format, &lz4_flex::block::compress_prepend_size(&serialize(value)))
}

/// A quarter to a third smaller than [`wrap`], in about three times as long. It is for what every takeover
/// must fetch, and no commit waits for.
pub fn wrap_tightly<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let plain = serialize(value);
    let packed = zstd::bulk::compress(&plain, zstd::DEFAULT_COMPRESSION_LEVEL).ok();
    let packed = packed.filter(|packed| plain.len() <= packed.len() * MOST_EXPANSION);
    seal(&packed.unwrap_or_else(|| lz4_flex::block::compress_prepend_size(&plain)))
}

fn serialize<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Measuring first is cheaper than copying a batch again each time that its buffer grows.
    postcard::experimental::serialized_size(value)
        .and_then(|size| postcard::to_extend(value, Vec::with_capacity(size)))
        .expect("stored types serialize")
}

/// An envelope that says only its format.
pub fn empty(format: u8) -> Bytes {
    seal_in(format, &lz4_flex::block::compress_prepend_size(&[]))
}

fn seal(packed: &[u8]) -> Bytes {
    seal_in(format::active(), packed)
}

fn seal_in(format: u8, packed: &[u8]) -> Bytes {
    [&MAGIC[..], &[format], &checksum(format, packed), packed].concat().into()
}

/// It covers the format too, or one wrong bit could turn that into another that we know. Before 11 it did not.
pub fn checksum(format: u8, packed: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(packed, if format < 11 { 0 } else { format.into() }).to_le_bytes()
}

/// Whether the checksum holds.
pub fn is_intact(bytes: &[u8]) -> bool {
    bytes.len() >= HEADER && checksum(bytes[3], &bytes[HEADER..]) == bytes[4..HEADER]
}

/// Whether this begins as an envelope does, but for one byte at most, and yet is not a sound one.
pub(crate) fn is_damaged(bytes: &[u8]) -> bool {
    match bytes.iter().zip(&MAGIC).filter(|(found, expected)| found == expected).count() {
        matched if matched == MAGIC.len() => !is_intact(bytes),
        matched => matched == MAGIC.len() - 1,
    }
}

/// `key` only names the object in an error.
pub fn unwrap<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> Result<T, Corrupt> {
    postcard::from_bytes(&padded(key, bytes)?).map_err(|error| Corrupt::new(key, error))
}

/// For a value that has gained a field. Until that is used, the bytes are those of the earlier formats.
pub fn wrap_with<T: Serialize, Added: Serialize + Default + PartialEq>(value: &T, added: &Added) -> Bytes {
    if *added == Added::default() { wrap(value) } else { wrap(&(value, added)) }
}

pub fn unwrap_with<T: DeserializeOwned, Added: DeserializeOwned + Default>(
    key: &str,
    bytes: &[u8],
) -> Result<(T, Added), Corrupt> {
    let (plain, corrupt) = (padded(key, bytes)?, |error| Corrupt::new(key, error));
    let (value, rest) = postcard::take_from_bytes(&plain).map_err(corrupt)?;
    Ok((value, if rest.is_empty() { Added::default() } else { postcard::from_bytes(rest).map_err(corrupt)? }))
}

fn padded(key: &str, bytes: &[u8]) -> Result<Vec<u8>, Corrupt> {
    let mut plain = inflate(key, bytes)?;
    if is_outdated(bytes) {
        plain.extend(PADDING);
    }
    Ok(plain)
}

pub fn format_of(sound: &[u8]) -> u8 {
    sound[3]
}

/// Whether an envelope is from a build that had neither groups nor rolling upgrades.
pub fn is_outdated(sound: &[u8]) -> bool {
    format_of(sound) < 12
}

/// The value as it was serialized.
pub fn inflate(key: &str, bytes: &[u8]) -> Result<Vec<u8>, Corrupt> {
    let corrupt = |problem: &dyn ToString| Corrupt::new(key, problem.to_string());
    if bytes.len() < HEADER + 4 || bytes[..3] != MAGIC {
        return Err(corrupt(&"it is not a Bucketbound object"));
    }
    if !format::is_known(bytes[3]) {
        if is_intact(bytes) {
            format::stop_if_newer(format_args!("object {key}"), bytes[3]);
        }
        return Err(corrupt(&format::unknown(bytes[3])));
    }
    if !is_intact(bytes) {
        return Err(corrupt(&"its checksum is wrong"));
    }
    let packed = &bytes[HEADER..];
    let possible = |size: Option<u64>| {
        let size = size.filter(|&size| size <= (packed.len() * MOST_EXPANSION) as u64);
        size.ok_or_else(|| corrupt(&"its size is impossible"))
    };
    if packed.starts_with(&ZSTD_MAGIC) {
        let size = possible(zstd::zstd_safe::get_frame_content_size(packed).ok().flatten())?;
        zstd::bulk::decompress(packed, size as usize).map_err(|error| corrupt(&error))
    } else {
        possible(packed.first_chunk().map(|size| u32::from_le_bytes(*size).into()))?;
        lz4_flex::block::decompress_size_prepended(packed).map_err(|error| corrupt(&error))
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn either_wrapping_gives_the_value_back_however_well_it_compresses() {
        let keys: String = (0..500u32).map(|it| format!("req-{:x}", xxh3_64(&it.to_le_bytes()))).collect();
        assert!(wrap_tightly(&keys).len() < wrap(&keys).len() * 3 / 4);
        for value in [keys, String::new(), "0".repeat(1 << 20)] {
            for wrapped in [wrap(&value), wrap_tightly(&value)] {
                assert_eq!(unwrap("key", &wrapped), Ok(value.clone()));
            }
        }
    }

    #[test]
    fn fields_that_the_oldest_format_lacks_are_empty() {
        let mut old = wrap(&7u64).to_vec();
        assert!(unwrap::<(u64, Vec<u8>)>("key", &old).is_err());
        old[3] = format::OLDEST_READ;
        assert_eq!(inflate("key", &old), Err(Corrupt::new("key", "its checksum is wrong")));
        let sum = xxh3_64(&old[HEADER..]).to_le_bytes();
        old[4..HEADER].copy_from_slice(&sum);
        assert_eq!(unwrap("key", &old), Ok((7u64, Vec::<u8>::new())));
    }

    #[test]
    fn an_added_field_changes_no_byte_until_it_is_used() {
        assert_eq!(wrap_with(&7u64, &false), wrap(&7u64));
        for added in [false, true] {
            assert_eq!(unwrap_with("key", &wrap_with(&7u64, &added)), Ok((7u64, added)));
        }
    }

    #[test]
    fn a_small_object_cannot_make_us_allocate_much() {
        let bomb = seal(&zstd::bulk::compress(&vec![0; 1 << 20], 1).unwrap());
        assert_eq!(inflate("key", &bomb), Err(Corrupt::new("key", "its size is impossible")));
    }
}
