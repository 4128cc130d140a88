//! Floats as text.

use super::{invalid_text, trim};
use crate::{Numeric, Result, SqlError, Type, fail};

fn read(ty: Type, text: &str) -> Option<f64> {
    if ty == Type::Float4 { text.parse::<f32>().ok().map(f64::from) } else { text.parse().ok() }
}

pub fn parse(ty: Type, input: &str) -> Result<f64> {
    let text = trim(input);
    if text.contains("0x") || text.contains("0X") {
        return Err(SqlError::unsupported("a hexadecimal float", "Write it in decimal."));
    }
    // A number is out of range whatever follows its exponent.
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, ""));
    let rest = exponent.trim_start_matches(['+', '-']).trim_start_matches(|c: char| c.is_ascii_digit());
    match read(ty, &text[..text.len() - rest.len()]) {
        Some(value)
            if (value.is_infinite() || value == 0.0) && mantissa.contains(|c| matches!(c, '1'..='9')) =>
        {
            fail!(OUT_OF_RANGE, "\"{input}\" is out of range for type {ty}")
        }
        Some(value) if rest.is_empty() => Ok(if value.is_nan() { f64::NAN } else { value }),
        _ => Err(invalid_text(ty, input)),
    }
}

/// The fewest digits that read back as the same float, with an exponent if it is large or small.
pub fn spell(ty: Type, value: f64) -> String {
    if !value.is_finite() {
        return Numeric::from_likeness(value).to_string();
    }
    // Two numbers of so few digits are never the same float, so the shortest digits are also the nearest.
    if ty == Type::Float8
        && (1e-4..1e15).contains(&value.abs())
        && let short = value.to_string()
        && short.len() <= f64::DIGITS as usize
    {
        return short;
    }
    let (shortest, plain_digits) = if ty == Type::Float4 {
        (format!("{:e}", value as f32), f32::DIGITS)
    } else {
        (format!("{value:e}"), f64::DIGITS)
    };
    let fewest = shortest.bytes().take_while(|&byte| byte != b'e').filter(u8::is_ascii_digit).count();
    let rounded = |precision: usize| format!("{value:.precision$e}");
    // Floats lie closer below a power of two than above it, so there the shortest digits may not be the nearest.
    let mut candidates = std::iter::once(rounded(fewest - 1))
        .chain(std::iter::once_with(|| shortest.clone()))
        .chain((fewest..17).map(rounded));
    let scientific =
        candidates.find(|text| is_strictly_nearest(ty, value, text)).unwrap_or_else(|| shortest.clone());
    let (mantissa, exponent) = scientific.split_once('e').expect("it was written with an exponent");
    match exponent.parse::<i32>().expect("an exponent is a number") {
        _ if value == 0.0 => mantissa.into(),
        exponent if (-4..plain_digits as i32).contains(&exponent) => plain(&scientific),
        exponent => format!("{mantissa}e{exponent:+03}"),
    }
}

fn plain(scientific: &str) -> String {
    Numeric::parse(scientific).expect("a float is spelt like a decimal").to_string()
}

/// Rust also accepts digits that lie exactly between two floats and read back by rounding to even, and
/// writes 1e23 where PostgreSQL writes 9.999999999999999e+22. That takes floats at least 2 apart.
fn is_strictly_nearest(ty: Type, value: f64, text: &str) -> bool {
    let sparse_from = 1u64 << if ty == Type::Float4 { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
    if value.abs() < sparse_from as f64 {
        return read(ty, text) == Some(value);
    }
    ["0.5", "-0.5"].into_iter().all(|nudge| {
        let nudged = Numeric::parse(text).and_then(|number| number.add(&Numeric::parse(nudge)?));
        nudged.is_ok_and(|nudged| read(ty, &nudged.to_string()) == Some(value))
    })
}
