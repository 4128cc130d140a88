//! Byte strings, their encodings and digests, and random uuids.

use account::Metered;
use base64::{Engine, prelude::BASE64_STANDARD};
use sha2::{Digest, Sha256, Sha512};

use super::{Scalars, text};
use crate::{
    Result, SqlError, Value,
    codec::{chunks, parse_bytea, replace_chars, to_hex, utf8},
    error::check_size,
    fail,
    routine::Call,
};

pub fn add(table: &mut Scalars) {
    table.add("||(bytea, bytea) -> bytea", |call| {
        check_size(call[0].bytes().len() + call[1].bytes().len())?;
        Ok([call[0].bytes(), call[1].bytes()].concat().into())
    });
    table.add("length octet_length(bytea) -> int4", |call| Ok((call[0].bytes().len() as i64).into()));
    table.add("substr substring(bytea, int4[, int4]) -> bytea", |call| {
        let (bytes, window) = (call[0].bytes(), text::window(call)?);
        let [start, end] = [window.start, window.end].map(|at| at.clamp(0, bytes.len() as i64) as usize);
        Ok(bytes[start..end].to_vec().into())
    });
    table.add("get_byte(bytea, int4) -> int4", |call| match call[0].bytes().get(call[1].int() as usize) {
        Some(&byte) => Ok(i64::from(byte).into()),
        None => fail!(ARRAY_SUBSCRIPT_ERROR, "index {} out of valid range", call[1].int()),
    });
    table.add("set_byte(bytea, int4, int4) -> bytea", |call| {
        let mut bytes = call[0].bytes().to_vec();
        match bytes.get_mut(call[1].int() as usize) {
            Some(byte) => *byte = call[2].int() as u8,
            None => fail!(ARRAY_SUBSCRIPT_ERROR, "index {} out of valid range", call[1].int()),
        }
        Ok(bytes.into())
    });
    table.refuse("length(bytea, name) -> int4");
    table.refuse("position(bytea, bytea) -> int4");
    table.refuse("btrim ltrim rtrim like_escape(bytea, bytea) -> bytea");
    table.add("overlay(bytea, bytea, int4[, int4]) -> bytea", overlay);
    table.add("get_bit(bytea, int8) -> int4", |call| {
        let (at, mask) = bit_at(call)?;
        Ok(i64::from(call[0].bytes()[at] & mask != 0).into())
    });
    table.add("set_bit(bytea, int8, int4) -> bytea", |call| {
        let ((at, mask), mut bytes) = (bit_at(call)?, call[0].bytes().to_vec());
        match call[2].int() {
            0 => bytes[at] &= !mask,
            1 => bytes[at] |= mask,
            _ => fail!(INVALID_PARAMETER, "new bit must be 0 or 1"),
        }
        Ok(bytes.into())
    });
    table.add("bit_count(bytea) -> int8", |call| {
        Ok(call[0].bytes().iter().map(|byte| i64::from(byte.count_ones())).sum::<i64>().into())
    });
    for function in ["int2send(int2)", "int4send(int4)", "int8send(int8)", "uuid_send(uuid)"] {
        table.add(&format!("{function} -> bytea"), |call| {
            let mut bytes = Vec::new();
            call.types[0].write_binary(&call[0], &mut bytes);
            Ok(bytes.into())
        });
    }
    table.refuse("~~ !~~(bytea, bytea) -> bool");

    table.add("encode(bytea, text) -> text", encode);
    table.add("decode(text, text) -> bytea", decode);
    table
        .add("convert_to(text, name) -> bytea", |call| {
            only_utf8(call).map(|()| call[0].text().as_bytes().to_vec().into())
        })
        .stable();
    table
        .add("convert_from(bytea, name) -> text", |call| {
            only_utf8(call).and(utf8(call[0].bytes())).map(Value::from)
        })
        .stable();

    table.add("hashtext(text) -> int4", |call| Ok((hash(call[0].text().as_bytes(), 0) as i32).into()));
    table.add("hashtextextended(text, int8) -> int8", |call| {
        Ok((hash(call[0].text().as_bytes(), call[1].int() as u64) as i64).into())
    });
    table.add("md5(text) -> text", |call| Ok(md5(call[0].text().as_bytes())));
    table.add("md5(bytea) -> text", |call| Ok(md5(call[0].bytes())));
    table.add("sha256(bytea) -> bytea", |call| Ok(digest::<Sha256>(call[0].bytes())));
    table.add("sha224(bytea) -> bytea", |call| Ok(digest::<sha2::Sha224>(call[0].bytes())));
    table.add("sha384(bytea) -> bytea", |call| Ok(digest::<sha2::Sha384>(call[0].bytes())));
    table.add("sha512(bytea) -> bytea", |call| Ok(digest::<Sha512>(call[0].bytes())));
    table.add("gen_random_uuid() -> uuid", random_uuid).volatile();
}

pub fn random_uuid(call: &Call) -> Result<Value> {
    Ok(uuid(&call.env.draw().to_be_bytes(), 4))
}

/// The first 16 of these bytes, marked with a version and with variant 1.
pub fn uuid(bytes: &[u8], version: u8) -> Value {
    let mut bytes = bytes[..16].to_vec();
    bytes[6] = bytes[6] & 0x0f | version << 4;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    bytes.into()
}

/// PostgreSQL's variant of Jenkins's lookup3. Applications make the keys of advisory locks with it.
fn hash(bytes: &[u8], seed: u64) -> u64 {
    fn add(state: &mut [u32; 3], words: [u32; 3]) {
        state.iter_mut().zip(words).for_each(|(own, word)| *own = own.wrapping_add(word));
    }
    fn mix(state: &mut [u32; 3]) {
        for (round, bits) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
            let [own, next, last] = [0, 1, 2].map(|offset| (round + offset) % 3);
            state[own] = state[own].wrapping_sub(state[last]) ^ state[last].rotate_left(bits);
            state[last] = state[last].wrapping_add(state[next]);
        }
    }
    let words = |block: &[u8]| {
        [0, 4, 8].map(|at| u32::from_le_bytes([0, 1, 2, 3].map(|byte| *block.get(at + byte).unwrap_or(&0))))
    };
    let mut state = [0x9e37_79b9_u32.wrapping_add(bytes.len() as u32).wrapping_add(3_923_095); 3];
    if seed != 0 {
        add(&mut state, [(seed >> 32) as u32, seed as u32, 0]);
        mix(&mut state);
    }
    let (blocks, rest) = bytes.as_chunks::<12>();
    for block in blocks.iter().metered() {
        add(&mut state, words(block));
        mix(&mut state);
    }
    let [a, b, c] = words(rest);
    add(&mut state, [a, b, c << 8]);
    for (round, bits) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (own, last) = ((round + 2) % 3, state[(round + 1) % 3]);
        state[own] = (state[own] ^ last).wrapping_sub(last.rotate_left(bits));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

fn md5(bytes: &[u8]) -> Value {
    hex::encode(digest::<md_5::Md5>(bytes).bytes()).into()
}

pub fn digest<Hash: Digest>(bytes: &[u8]) -> Value {
    chunks(bytes).fold(Hash::new(), Hash::chain_update).finalize().to_vec().into()
}

fn only_utf8(call: &Call) -> Result<()> {
    match call[1].text() {
        name if name.replace('-', "").eq_ignore_ascii_case("utf8") => Ok(()),
        name => Err(SqlError::unsupported(format_args!("the encoding \"{name}\""), "Use UTF8.")),
    }
}

fn encode(call: &Call) -> Result<Value> {
    /// What fills a line of 76 characters.
    const BASE64_LINE: usize = 57;
    let bytes = call[0].bytes();
    check_size(bytes.len())?;
    match &*call[1].text().to_ascii_lowercase() {
        "hex" => Ok(to_hex("", bytes).into()),
        "base64" => {
            let line = |chunk: &[u8]| {
                BASE64_STANDARD.encode(chunk) + if chunk.len() == BASE64_LINE { "\n" } else { "" }
            };
            text::join(bytes.chunks(BASE64_LINE).map(line), "")
        }
        "escape" => {
            let escape = |&byte: &u8| match byte {
                b'\\' => "\\\\".into(),
                1..0x80 => char::from(byte).to_string(),
                _ => format!("\\{byte:03o}"),
            };
            text::join(bytes.iter().map(escape), "")
        }
        other => fail!(INVALID_PARAMETER, "unrecognized encoding: \"{other}\""),
    }
}

fn decode(call: &Call) -> Result<Value> {
    let text = call[0].text();
    match &*call[1].text().to_ascii_lowercase() {
        "hex" => parse_bytea(&format!("\\x{text}")).map(Value::from),
        "escape" if text.starts_with("\\x") => fail!(INVALID_TEXT, "invalid input syntax for type bytea"),
        "escape" => parse_bytea(text).map(Value::from),
        "base64" => match BASE64_STANDARD
            .decode(replace_chars(text, &[' ', '\t', '\n', '\r'].map(|space| (space, ""))))
        {
            Ok(bytes) => Ok(bytes.into()),
            Err(_) if text.contains('=') => {
                Err(SqlError::unsupported("this padding in base64", "Pad only at the end."))
            }
            Err(cause) => fail!(INVALID_PARAMETER, "invalid base64: {cause}"),
        },
        other => fail!(INVALID_PARAMETER, "unrecognized encoding: \"{other}\""),
    }
}

/// The byte that holds the bit which the second argument counts, and its mask there.
fn bit_at(call: &Call) -> Result<(usize, u8)> {
    match usize::try_from(call[1].int()) {
        Ok(at) if at / 8 < call[0].bytes().len() => Ok((at / 8, 1 << (at % 8))),
        _ => fail!(ARRAY_SUBSCRIPT_ERROR, "index {} out of valid range", call[1].int()),
    }
}

fn overlay(call: &Call) -> Result<Value> {
    let (whole, part, from) = (call[0].bytes(), call[1].bytes(), call[2].int());
    if from < 1 {
        fail!(SUBSTRING_ERROR, "negative substring length not allowed");
    }
    let to = super::integer::fit(
        crate::Type::Int4,
        Some(from + call.get(3).map_or(part.len() as i64, Value::int)),
    )?
    .int();
    let [from, to] = [from, to].map(|at| (at - 1).clamp(0, whole.len() as i64) as usize);
    crate::error::make_room(2 * whole.len() + part.len())?;
    Ok([&whole[..from], part, &whole[to..]].concat().into())
}

/// PostgreSQL's hash of a partition key, since a dump loads each row straight into its partition.
/// It is right for integers, dates, timestamps, text, `bytea` and `uuid`.
pub fn partition_hash<'v>(key: impl Iterator<Item = &'v Value>) -> u64 {
    const SEED: u64 = 0x7a5b_2236_7996_dcfd;
    let of = |value: &Value| match value {
        // A small number hashes alike in every width.
        &Value::Int(number) => {
            Some(hash(&((number ^ number >> 32 ^ number >> 63) as u32).to_le_bytes(), SEED))
        }
        Value::Text(text) => Some(hash(text.as_bytes(), SEED)),
        Value::Bytes(bytes) => Some(hash(bytes, SEED)),
        _ => None,
    };
    key.filter_map(of).fold(0, |all, own| {
        all ^ own.wrapping_add(0x49a0_f4dd_15e5_a8e3).wrapping_add(all << 54).wrapping_add(all >> 7)
    })
}
