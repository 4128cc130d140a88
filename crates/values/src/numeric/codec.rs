//! NUMERIC as text and in the binary format.

use std::{cmp::Ordering, fmt, num::IntErrorKind};

use bytes::BufMut;
use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};

use super::{Decimal, MAX_SCALE, MAX_WHOLE_DIGITS, Numeric, decimal::may_work_on, overflow};
use crate::{
    Result, Type,
    codec::{Reader, invalid_text, trim},
    fail,
};

const POSITIVE: u16 = 0x0000;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const MINUS_INFINITY: u16 = 0xf000;

/// Zero if there are none, or if the account refuses.
fn parse_digits(digits: &str) -> BigInt {
    let bits = 3 * digits.len() as u64;
    if may_work_on(bits, bits) { digits.parse().unwrap_or_default() } else { BigInt::ZERO }
}

/// Nearly every amount is a few digits and perhaps a point, and is read again for each use. A quotient has twice as many.
#[inline]
fn parse_short(text: &[u8]) -> Option<Decimal> {
    match text.len() {
        ..=18 => parse_into::<i64>(text),
        19..=38 => parse_into::<i128>(text),
        _ => None,
    }
}

#[inline]
fn parse_into<Word: Signed + From<u8> + Into<BigInt>>(text: &[u8]) -> Option<Decimal> {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    if !digits.first()?.is_ascii_digit() {
        return None;
    }
    let (mut unscaled, mut scale) = (Word::zero(), None);
    for (at, &byte) in digits.iter().enumerate() {
        match byte {
            b'0'..=b'9' => unscaled = unscaled * Word::from(10) + Word::from(byte - b'0'),
            b'.' if scale.is_none() => scale = Some(digits.len() - at - 1),
            _ => return None,
        }
    }
    let unscaled = if digits.len() < text.len() { -unscaled } else { unscaled };
    Some(Decimal { unscaled: unscaled.into(), scale: scale.unwrap_or(0) as i32 })
}

impl Numeric {
    #[inline]
    pub fn parse(input: &str) -> Result<Self> {
        Self::parse_short(input.as_bytes()).map_or_else(|| Self::parse_any(input), Ok)
    }

    /// `None` unless it is a few digits and perhaps a point. They need not be known to be UTF-8.
    #[inline]
    pub fn parse_short(text: &[u8]) -> Option<Self> {
        parse_short(text).map(Self::Finite)
    }

    /// The same as [`spell`](Self::spell) without allocating, unless it has many digits.
    #[inline]
    pub fn spell_short<'b>(&self, buffer: &'b mut [u8; 24]) -> Option<&'b str> {
        let Decimal { unscaled, scale } = self.finite().filter(|decimal| decimal.scale <= 20)?;
        let (mut rest, mut start) = (unscaled.magnitude().to_u64()?, buffer.len());
        let mut prepend = |byte| {
            start -= 1;
            buffer[start] = byte;
        };
        for place in 1.. {
            prepend(b'0' + (rest % 10) as u8);
            rest /= 10;
            if place == *scale {
                prepend(b'.');
            } else if place > *scale && rest == 0 {
                break;
            }
        }
        if unscaled.is_negative() {
            prepend(b'-');
        }
        str::from_utf8(&buffer[start..]).ok()
    }

    pub fn spell(&self) -> String {
        match self {
            Self::Finite(decimal) => decimal.spell(),
            Self::Infinite { negative } => if *negative { "-Infinity" } else { "Infinity" }.into(),
            Self::NaN => "NaN".into(),
        }
    }

    fn parse_any(input: &str) -> Result<Self> {
        let invalid = || invalid_text(Type::Numeric, input);
        let text = trim(input);
        let negative = text.starts_with('-');
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        if text.eq_ignore_ascii_case("nan") {
            return Ok(Self::NaN);
        }
        if unsigned.eq_ignore_ascii_case("inf") || unsigned.eq_ignore_ascii_case("infinity") {
            return Ok(Self::Infinite { negative });
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(invalid());
        }
        let exponent = trim(exponent);
        let rest = exponent.trim_start_matches(['+', '-']).trim_start_matches(|c: char| c.is_ascii_digit());
        let exponent =
            match exponent[..exponent.len() - rest.len()].parse::<i32>().map_err(|error| *error.kind()) {
                Ok(exponent) if exponent.unsigned_abs() >= 1 << 30 => return Err(overflow()),
                Ok(exponent) if rest.is_empty() => i64::from(exponent),
                Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => return Err(overflow()),
                _ => return Err(invalid()),
            };
        // The size is checked before anything of that size is made.
        let digits = digits.trim_start_matches('0');
        let scale = fraction.len() as i64 - exponent;
        let scale = if digits.is_empty() { scale.max(0) } else { scale };
        if scale > MAX_SCALE.into() || digits.len() as i64 - scale > MAX_WHOLE_DIGITS.into() {
            return Err(overflow());
        }
        let magnitude = digits.parse::<u64>().map_or_else(|_| parse_digits(digits), BigInt::from);
        Ok(Self::Finite(Decimal::new(if negative { -magnitude } else { magnitude }, scale as i32)))
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self> {
        let count = u16::from_be_bytes(reader.array()?);
        let weight = i16::from_be_bytes(reader.array()?);
        let sign = u16::from_be_bytes(reader.array()?);
        let scale = i32::from(u16::from_be_bytes(reader.array()?));
        let mut digits = String::new();
        for _ in 0..count {
            match u16::from_be_bytes(reader.array()?) {
                digit @ 0..10_000 => digits += &format!("{digit:04}"),
                _ => fail!(INVALID_BINARY, "invalid digit in external \"numeric\" value"),
            }
        }
        match sign {
            _ if scale > MAX_SCALE => fail!(INVALID_BINARY, "invalid scale in external \"numeric\" value"),
            NAN => Ok(Self::NaN),
            INFINITY | MINUS_INFINITY => Ok(Self::Infinite { negative: sign == MINUS_INFINITY }),
            POSITIVE | NEGATIVE => {
                let magnitude = parse_digits(&digits);
                let unscaled = if sign == NEGATIVE { -magnitude } else { magnitude };
                Self::checked(
                    Decimal::new(unscaled, 4 * (i32::from(count) - i32::from(weight) - 1)).truncate(scale),
                )
            }
            _ => fail!(INVALID_BINARY, "invalid sign in external \"numeric\" value"),
        }
    }

    pub(crate) fn write(&self, out: &mut impl BufMut) {
        let (weight, digits) = self.finite().map(Decimal::base_10000).unwrap_or_default();
        // PostgreSQL's infinities carry a scale of 32, by an accident of their header's bits.
        let (sign, scale) = match self {
            Self::Finite(decimal) => (if decimal.is_negative() { NEGATIVE } else { POSITIVE }, decimal.scale),
            Self::Infinite { negative } => (if *negative { MINUS_INFINITY } else { INFINITY }, 32),
            Self::NaN => (NAN, 0),
        };
        for field in [digits.len() as u16, weight as u16, sign, scale as u16] {
            out.put_u16(field);
        }
        digits.into_iter().for_each(|digit| out.put_i16(digit));
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.spell())
    }
}

/// Orders two finite numerics by what `Display` wrote, without parsing them: an index calls this at every step.
pub fn compare_spellings(left: &[u8], right: &[u8]) -> Option<Ordering> {
    /// Its sign, the rest, and how many digits come before the point.
    fn parts(text: &[u8]) -> Option<(bool, &[u8], usize)> {
        let digits = text.strip_prefix(b"-").unwrap_or(text);
        let whole = digits.iter().take_while(|digit| digit.is_ascii_digit()).count();
        let is_number = match &digits[whole..] {
            [b'.', fraction @ ..] => fraction.iter().all(u8::is_ascii_digit),
            rest => rest.is_empty(),
        };
        (is_number && whole > 0).then_some((digits.len() < text.len(), digits, whole))
    }
    let ((is_negative, left, left_whole), (other_is_negative, right, right_whole)) =
        (parts(left)?, parts(right)?);
    let magnitude = left_whole.cmp(&right_whole).then_with(|| {
        let goes_on = |digits: &[u8]| digits[left.len().min(right.len())..].iter().any(|&digit| digit > b'0');
        let mut orders = left.iter().zip(right).map(|(left, right)| left.cmp(right));
        orders.find(|order| order.is_ne()).unwrap_or_else(|| goes_on(left).cmp(&goes_on(right)))
    });
    Some(other_is_negative.cmp(&is_negative).then(if is_negative { magnitude.reverse() } else { magnitude }))
}
