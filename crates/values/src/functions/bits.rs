//! `bit` and `bit varying`, which are held as text of zeros and ones.

use account::Metered;

use super::Scalars;
use crate::{Result, SqlError, SqlState, Type, Typmod, Value, error::make_room, fail, routine::Call};

const LENGTH_MISMATCH: SqlState = SqlState(*b"22026");

pub fn add(table: &mut Scalars) {
    table.add("||(varbit, varbit) -> varbit", |call| {
        make_room(call[0].text().len() + call[1].text().len())?;
        Ok([call[0].text(), call[1].text()].concat().into())
    });
    table.add("&(bit, bit) -> bit", |call| combine(call, |left, right| left && right));
    table.add("|(bit, bit) -> bit", |call| combine(call, |left, right| left || right));
    table.add("#(bit, bit) -> bit", |call| combine(call, |left, right| left != right));
    table.add("~(bit) -> bit", |call| Ok(spell(each(call[0].text()).map(|bit| !bit))));
    table.add("<<(bit, int4) -> bit", |call| Ok(shift(call[0].text(), call[1].int())));
    table.add(">>(bit, int4) -> bit", |call| Ok(shift(call[0].text(), -call[1].int())));
    table.add("length bit_length(bit) -> int4", |call| Ok((call[0].text().len() as i64).into()));
    table.add("octet_length(bit) -> int4", |call| Ok((call[0].text().len().div_ceil(8) as i64).into()));
    table.add("bit_count(bit) -> int8", |call| Ok(each(call[0].text()).map(i64::from).sum::<i64>().into()));
    table.add("get_bit(bit, int4) -> int4", |call| {
        Ok(i64::from(call[0].text().as_bytes()[index(call)?] == b'1').into())
    });
    table.add("substring(bit, int4[, int4]) -> bit", |call| {
        let types = [Type::Text, Type::Int4, Type::Int4];
        super::function("substring", &types[..call.len()])?.call(call, call.env)
    });
    table.add("bit_length(text) -> int4", |call| {
        super::integer::fit(Type::Int4, Some(8 * call[0].text().len() as i64))
    });
    table.add("bit_length(bytea) -> int4", |call| {
        super::integer::fit(Type::Int4, Some(8 * call[0].bytes().len() as i64))
    });
    table.refuse("set_bit(bit, int4, int4) -> bit");
    table.refuse("position(bit, bit) -> int4");
    table.refuse("overlay(bit, bit, int4[, int4]) -> bit");
}

fn each(text: &str) -> impl Iterator<Item = bool> {
    text.bytes().metered().map(|digit| digit == b'1')
}

fn spell(bits: impl Iterator<Item = bool>) -> Value {
    String::from_iter(bits.map(|bit| if bit { '1' } else { '0' })).into()
}

fn index(call: &Call) -> Result<usize> {
    match usize::try_from(call[1].int()) {
        Ok(at) if at < call[0].text().len() => Ok(at),
        _ => fail!(ARRAY_SUBSCRIPT_ERROR, "bit index {} out of valid range", call[1].int()),
    }
}

fn combine(call: &Call, operator: fn(bool, bool) -> bool) -> Result<Value> {
    let (left, right) = (call[0].text(), call[1].text());
    if left.len() != right.len() {
        return Err(SqlError::new(LENGTH_MISMATCH, "cannot combine bit strings of different sizes"));
    }
    Ok(spell(each(left).zip(each(right)).map(|(left, right)| operator(left, right))))
}

fn shift(text: &str, leftwards: i64) -> Value {
    let from =
        |at: i64| usize::try_from(at + leftwards).is_ok_and(|at| text.as_bytes().get(at) == Some(&b'1'));
    spell((0..text.len() as i64).metered().map(from))
}

pub fn parse(text: &str) -> Result<Value> {
    let (digits, width, kind) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    make_room(digits.len() * width)?;
    let values = || digits.chars().metered().map(|digit| digit.to_digit(1 << width).ok_or(digit));
    if let Some(digit) = values().find_map(Result::err) {
        fail!(INVALID_TEXT, "\"{digit}\" is not a valid {kind} digit");
    }
    Ok(spell(values().flatten().flat_map(|value| (0..width).rev().map(move |at| value >> at & 1 == 1))))
}

pub fn unpack(bytes: &[u8], length: usize) -> Result<Value> {
    make_room(length)?;
    Ok(spell((0..length).metered().map(|at| bytes[at / 8] << (at % 8) >= 0x80)))
}

pub fn pack(text: &str) -> Vec<u8> {
    let byte = |digits: &[u8]| digits.iter().enumerate().map(|(at, digit)| (digit & 1) << (7 - at)).sum();
    text.as_bytes().chunks(8).map(byte).collect()
}

/// The last bits of an integer, or of each in an array. Its sign fills any more.
pub fn of_integer(value: &Value, typmod: Typmod) -> Result<Value> {
    let length = typmod.0.max(1);
    make_room(length as usize)?;
    match value {
        Value::Int(number) => Ok(spell((0..length).rev().metered().map(|at| number >> at.min(63) & 1 == 1))),
        Value::Array(items) => Value::gather(items.iter().map(|item| of_integer(item, typmod))),
        _ => Ok(Value::Null),
    }
}

pub fn to_integer(text: &str, ty: Type) -> Result<Value> {
    if text.len() > 8 * ty.length() as usize {
        fail!(OUT_OF_RANGE, "{ty} out of range");
    }
    let number = each(text).fold(0, |number, bit| number << 1 | i64::from(bit));
    Ok(if ty == Type::Int4 { (number as i32).into() } else { number.into() })
}

/// Applies a length. Only an explicit cast cuts or pads.
pub fn fit(mut text: String, ty: Type, typmod: Typmod, explicit: bool) -> Result<Value> {
    let (has, wanted) = (text.len(), typmod.0 as usize);
    if !explicit && ty == Type::Bit && has != wanted {
        return Err(SqlError::new(
            LENGTH_MISMATCH,
            format!("bit string length {has} does not match type bit({wanted})"),
        ));
    } else if !explicit && has > wanted {
        fail!(STRING_TOO_LONG, "bit string too long for type bit varying({wanted})");
    } else if ty == Type::Bit && has < wanted {
        make_room(wanted)?;
        text += &"0".repeat(wanted - has);
    }
    text.truncate(wanted);
    Ok(text.into())
}
