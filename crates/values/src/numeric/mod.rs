//! NUMERIC: an exact [`Decimal`] within PostgreSQL's limits, an infinity, or NaN.
//!
//! The scale is part of the answer (10.00 / 4 is 2.5000000000000000), so each operation picks the
//! scale that PostgreSQL picks.

mod codec;
mod decimal;
mod powers;

use std::cmp::Ordering;

pub(crate) use codec::compare_spellings;
pub use decimal::Decimal;
pub(crate) use powers::{check_logarithm, check_power};
use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, SqlState, Type, Typmod, error::division_by_zero, fail};

const MAX_WHOLE_DIGITS: i32 = 131_072;
const MAX_SCALE: i32 = 16_383;
/// A result that cannot be exact has at least this many significant digits,
const SIGNIFICANT_DIGITS: i32 = 16;
/// and at most this many after the point.
const MAX_INEXACT_SCALE: i32 = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Numeric {
    Finite(Decimal),
    Infinite { negative: bool },
    NaN,
}

fn overflow() -> SqlError {
    SqlError::new(SqlState::OUT_OF_RANGE, "value overflows numeric format")
}

/// The scale for an inexact result whose first digit is at about ten to the `exponent`.
fn inexact_scale(exponent: i32, operands: &[&Decimal]) -> i32 {
    operands
        .iter()
        .map(|operand| operand.scale)
        .fold(SIGNIFICANT_DIGITS - exponent, i32::max)
        .min(MAX_INEXACT_SCALE)
}

impl Numeric {
    #[inline]
    pub fn checked(decimal: Decimal) -> Result<Self> {
        // A digit takes more than three bits, so small numbers need no counting.
        let large = decimal.unscaled.bits() > 3 * MAX_WHOLE_DIGITS as u64;
        if decimal.scale > MAX_SCALE || large && decimal.exponent() >= MAX_WHOLE_DIGITS {
            return Err(overflow());
        }
        Ok(Self::Finite(decimal))
    }

    pub fn finite(&self) -> Option<&Decimal> {
        if let Self::Finite(decimal) = self { Some(decimal) } else { None }
    }

    /// Applies an operation that leaves infinities and NaN as they are.
    pub fn map(&self, operation: impl FnOnce(&Decimal) -> Decimal) -> Result<Self> {
        self.finite().map_or_else(|| Ok(self.clone()), |decimal| Self::checked(operation(decimal)))
    }

    /// A float of the same kind and sign. Infinities and NaN behave as floats do, so operations on them
    /// are worked out with these.
    pub(crate) fn likeness(&self) -> f64 {
        match self {
            Self::Finite(decimal) if decimal.is_zero() => 0.0,
            Self::Finite(decimal) => {
                if decimal.is_negative() {
                    -1.0
                } else {
                    1.0
                }
            }
            Self::Infinite { negative: true } => f64::NEG_INFINITY,
            Self::Infinite { negative: false } => f64::INFINITY,
            Self::NaN => f64::NAN,
        }
    }

    pub(crate) fn from_likeness(likeness: f64) -> Self {
        match likeness {
            _ if likeness.is_nan() => Self::NaN,
            _ if likeness.is_infinite() => Self::Infinite { negative: likeness < 0.0 },
            _ => Self::from(likeness as i64),
        }
    }

    /// Keeps only the digits that the float type vouches for.
    pub fn from_float(value: f64, ty: Type) -> Result<Self> {
        let digits = if ty == Type::Float4 { f32::DIGITS } else { f64::DIGITS };
        Self::parse(&format!("{value:.*e}", digits as usize - 1))?.map(Decimal::trim)
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Finite(left), Self::Finite(right)) => left.compare(right),
            _ => self.likeness().total_cmp(&other.likeness()),
        }
    }

    #[inline]
    fn combine(
        &self,
        other: &Self,
        exact: fn(&Decimal, &Decimal) -> Decimal,
        alike: fn(f64, f64) -> f64,
    ) -> Result<Self> {
        match (self, other) {
            (Self::Finite(left), Self::Finite(right)) => Self::checked(exact(left, right)),
            _ => Ok(Self::from_likeness(alike(self.likeness(), other.likeness()))),
        }
    }

    pub fn negate(&self) -> Self {
        self.finite().map_or_else(|| Self::from_likeness(-self.likeness()), |decimal| Self::Finite(-decimal))
    }

    pub fn abs(&self) -> Self {
        if self.likeness() < 0.0 { self.negate() } else { self.clone() }
    }

    pub fn add(&self, other: &Self) -> Result<Self> {
        self.combine(other, |left, right| left + right, |left, right| left + right)
    }

    pub fn subtract(&self, other: &Self) -> Result<Self> {
        self.combine(other, |left, right| left - right, |left, right| left - right)
    }

    pub fn multiply(&self, other: &Self) -> Result<Self> {
        let exact = |left: &Decimal, right: &Decimal| match left * right {
            product if product.scale > MAX_SCALE => product.round(MAX_SCALE),
            product => product,
        };
        self.combine(other, exact, |left, right| left * right)
    }

    pub fn divide(&self, divisor: &Self) -> Result<Self> {
        self.combine(self.check_divisor(divisor)?, quotient, |left, right| left / right)
    }

    pub fn divide_whole(&self, divisor: &Self) -> Result<Self> {
        self.combine(self.check_divisor(divisor)?, Decimal::divide_whole, |left, right| left / right)
    }

    pub fn remainder(&self, divisor: &Self) -> Result<Self> {
        match (self, self.check_divisor(divisor)?) {
            (Self::Finite(_), Self::Infinite { .. }) => Ok(self.clone()),
            _ => self.combine(divisor, Decimal::remainder, |_, _| f64::NAN),
        }
    }

    fn check_divisor<'a>(&self, divisor: &'a Self) -> Result<&'a Self> {
        if divisor.likeness() == 0.0 && *self != Self::NaN { Err(division_by_zero()) } else { Ok(divisor) }
    }

    /// Applies `round` or `truncate` with whatever scale a client asked for.
    pub fn rescale(&self, scale: i64, how: fn(&Decimal, i32) -> Decimal) -> Result<Self> {
        self.map(|decimal| how(decimal, (scale as i32).clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE)))
    }

    /// Rounds to `numeric(precision, scale)`.
    pub fn constrain(&self, typmod: Typmod) -> Result<Self> {
        let (precision, scale) = (typmod.precision(), typmod.scale());
        let rounded = self.map(|decimal| decimal.round(scale))?;
        match &rounded {
            Self::NaN => Ok(rounded),
            Self::Finite(decimal) if decimal.is_zero() || decimal.exponent() < precision - scale => Ok(rounded),
            _ => Err(SqlError::new(SqlState::OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
                "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{}.",
                precision - scale
            ))),
        }
    }

    /// Rounded, if it fits.
    pub fn to_i64(&self) -> Result<Option<i64>> {
        match self {
            Self::Finite(decimal) => Ok(decimal.to_i64()),
            _ => fail!(NOT_SUPPORTED, "cannot convert {self} to an integer"),
        }
    }
}

/// PostgreSQL guesses the quotient's size from the first digits in base 10,000.
fn quotient(dividend: &Decimal, divisor: &Decimal) -> Decimal {
    let ((weight, digits), (divisor_weight, divisor_digits)) = (dividend.base_10000(), divisor.base_10000());
    let weight = weight - divisor_weight - i32::from(digits.first() <= divisor_digits.first());
    dividend.divide(divisor, inexact_scale(4 * weight, &[dividend, divisor]))
}

impl From<i64> for Numeric {
    fn from(value: i64) -> Self {
        Self::Finite(value.into())
    }
}
