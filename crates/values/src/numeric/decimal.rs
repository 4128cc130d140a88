//! Finite decimals of any size: an integer, and how many of its digits follow the point.
//!
//! Addition, subtraction and multiplication are exact. Whatever must round takes the scale to round
//! to, and rounds halves away from zero.
//!
//! With a hundred thousand digits, one multiplication takes milliseconds and a logarithm takes thousands
//! of them. So each slow step first asks the account, and gives zero if it is refused. That ends every
//! series, and since a refusal is final, nothing goes on to divide by that zero.

use std::{cmp::Ordering, fmt, ops};

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive, Zero};
use serde::{Deserialize, Serialize};

/// `==` tells 1.0 from 1.00, and [`Decimal::compare`] does not.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decimal {
    pub(super) unscaled: BigInt,
    /// Never negative.
    pub(super) scale: i32,
}

/// Pays for work that grows as the product of two lengths in bits, and says whether it may be done.
pub(super) fn may_work_on(left_bits: u64, right_bits: u64) -> bool {
    const WORD_PRODUCTS_PER_STEP: u64 = 16;
    let products = (left_bits / 64 + 4).saturating_mul(right_bits / 64 + 4);
    account::spend((products / WORD_PRODUCTS_PER_STEP) as usize).is_ok()
}

pub(super) fn power(base: &BigInt, exponent: u32) -> BigInt {
    let half = base.bits() * u64::from(exponent) / 2;
    if may_work_on(half, half) { base.pow(exponent) } else { BigInt::ZERO }
}

fn power_of_ten(exponent: i32) -> BigInt {
    let exponent = exponent.unsigned_abs();
    10u128.checked_pow(exponent).map_or_else(|| power(&10.into(), exponent), BigInt::from)
}

fn multiply(left: &BigInt, right: &BigInt) -> BigInt {
    if let (Some(left), Some(right)) = (left.to_i64(), right.to_i64()) {
        return (i128::from(left) * i128::from(right)).into();
    }
    if may_work_on(left.bits(), right.bits()) { left * right } else { BigInt::ZERO }
}

fn divide_truncating(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let quotient_bits = dividend.bits().saturating_sub(divisor.bits());
    if may_work_on(quotient_bits, divisor.bits()) { dividend / divisor } else { BigInt::ZERO }
}

fn divide_rounding(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    if let (Some(dividend), Some(divisor @ 1..)) = (dividend.to_i128(), divisor.to_i128())
        && let Some(dividend) = dividend.checked_add(divisor / 2 * dividend.signum())
    {
        return (dividend / divisor).into();
    }
    let half = divisor.abs() / 2 * dividend.signum();
    divide_truncating(&(dividend + half), divisor)
}

impl Decimal {
    /// `unscaled` times ten to the `-scale`.
    pub fn new(unscaled: impl Into<BigInt>, scale: i32) -> Self {
        let unscaled = unscaled.into();
        if scale < 0 {
            Self { unscaled: multiply(&unscaled, &power_of_ten(scale)), scale: 0 }
        } else {
            Self { unscaled, scale }
        }
    }

    pub fn scale(&self) -> i32 {
        self.scale
    }

    /// Roughly its bytes as text, which is the larger of its forms.
    pub(crate) fn size(&self) -> usize {
        (self.unscaled.bits() as usize / 3).max(self.scale as usize)
    }

    pub fn is_zero(&self) -> bool {
        self.unscaled.is_zero()
    }

    pub fn is_negative(&self) -> bool {
        self.unscaled.is_negative()
    }

    pub fn abs(&self) -> Self {
        Self::new(self.unscaled.abs(), self.scale)
    }

    /// As `widened`, if that fits a word. Nearly every amount does, and then takes a tenth of the time.
    #[inline]
    fn short(&self, scale: i32) -> Option<i64> {
        self.unscaled.to_i64()?.checked_mul(10i64.checked_pow((scale - self.scale) as u32)?)
    }

    /// Their sum or difference.
    #[inline]
    fn combine(
        &self,
        other: &Self,
        short: fn(i64, i64) -> Option<i64>,
        long: fn(BigInt, BigInt) -> BigInt,
    ) -> Self {
        let scale = self.scale.max(other.scale);
        let short = self.short(scale).zip(other.short(scale)).and_then(|(left, right)| short(left, right));
        Self {
            unscaled: short.map_or_else(|| long(self.widened(scale), other.widened(scale)), BigInt::from),
            scale,
        }
    }

    /// The unscaled integer for a scale that is at least its own.
    fn widened(&self, scale: i32) -> BigInt {
        if scale == self.scale {
            self.unscaled.clone()
        } else {
            multiply(&self.unscaled, &power_of_ten(scale - self.scale))
        }
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        if self.scale == other.scale {
            self.unscaled.cmp(&other.unscaled)
        } else {
            let scale = self.scale.max(other.scale);
            self.widened(scale).cmp(&other.widened(scale))
        }
    }

    /// A negative scale rounds to tens, hundreds and so on.
    pub fn round(&self, scale: i32) -> Self {
        self.rescale(scale, divide_rounding)
    }

    pub fn truncate(&self, scale: i32) -> Self {
        self.rescale(scale, divide_truncating)
    }

    fn rescale(&self, scale: i32, divide: fn(&BigInt, &BigInt) -> BigInt) -> Self {
        if scale >= self.scale {
            return Self::new(self.widened(scale), scale);
        }
        Self::new(divide(&self.unscaled, &power_of_ten(self.scale - scale)), scale)
    }

    pub fn floor(&self) -> Self {
        let whole = self.truncate(0);
        if whole.compare(self).is_gt() { &whole - &Self::from(1) } else { whole }
    }

    pub fn is_integer(&self) -> bool {
        self.truncate(0).compare(self).is_eq()
    }

    /// Without zeros at the end of its fraction.
    pub fn trim(&self) -> Self {
        let zeros = self.digits().bytes().rev().take_while(|&digit| digit == b'0').count() as i32;
        self.truncate(if self.is_zero() { 0 } else { (self.scale - zeros).max(0) })
    }

    /// The divisor must not be zero, here and in the next two.
    pub fn divide(&self, divisor: &Self, scale: i32) -> Self {
        let shift = (self.scale - scale).max(divisor.scale);
        Self::new(divide_rounding(&self.widened(shift + scale), &divisor.widened(shift)), scale)
    }

    pub fn divide_whole(&self, divisor: &Self) -> Self {
        let scale = self.scale.max(divisor.scale);
        Self::new(divide_truncating(&self.widened(scale), &divisor.widened(scale)), 0)
    }

    pub fn remainder(&self, divisor: &Self) -> Self {
        self - &(&self.divide_whole(divisor) * divisor)
    }

    /// It must not be negative.
    pub fn sqrt(&self, scale: i32) -> Self {
        let square = self.truncate(2 * (scale + 1)).unscaled;
        let root = if may_work_on(square.bits(), square.bits()) { square.sqrt() } else { BigInt::ZERO };
        Self::new(root, scale + 1).round(scale)
    }

    pub(super) fn spell(&self) -> String {
        let (mut short, long);
        let digits = match self.unscaled.magnitude().to_u128() {
            Some(small) => {
                short = itoa::Buffer::new();
                short.format(small)
            }
            None => {
                long = self.digits();
                &long
            }
        };
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(self.scale as usize));
        let mut text = String::with_capacity(3 + whole.len() + self.scale as usize);
        text.extend(self.is_negative().then_some('-'));
        text += if whole.is_empty() { "0" } else { whole };
        if self.scale > 0 {
            text.push('.');
            (fraction.len()..self.scale as usize).for_each(|_| text.push('0'));
        }
        text + fraction
    }

    pub(super) fn digits(&self) -> String {
        let magnitude = self.unscaled.magnitude();
        match magnitude.to_u64() {
            Some(small) => small.to_string(),
            None if may_work_on(magnitude.bits(), magnitude.bits()) => magnitude.to_string(),
            None => "1".into(),
        }
    }

    /// The power of ten of the first digit. It means nothing for zero.
    pub fn exponent(&self) -> i32 {
        let short = self.unscaled.magnitude().to_u128().and_then(u128::checked_ilog10);
        short.map_or_else(|| self.digits().len() as i32 - 1, |exponent| exponent as i32) - self.scale
    }

    /// As PostgreSQL holds it: the power of 10,000 of the first digit in that base, and the digits,
    /// with no zero at either end. Its binary format and its choices of scale are made from these.
    pub(super) fn base_10000(&self) -> (i32, Vec<i16>) {
        if self.is_zero() {
            return (0, Vec::new());
        }
        let exponent = self.exponent();
        if let Some(short) = self.short((self.scale + 3) / 4 * 4) {
            let rests = std::iter::successors(Some(short.unsigned_abs()), |rest| {
                Some(rest / 10_000).filter(|&it| it > 0)
            });
            let mut digits =
                Vec::from_iter(rests.map(|rest| (rest % 10_000) as i16).skip_while(|&digit| digit == 0));
            digits.reverse();
            return (exponent.div_euclid(4), digits);
        }
        let padding = std::iter::repeat_n(b'0', 3 - exponent.rem_euclid(4) as usize);
        let digits: Vec<_> = padding.chain(self.digits().trim_end_matches('0').bytes()).collect();
        let group = |chunk: &[u8]| {
            chunk.iter().zip([1000, 100, 10, 1]).map(|(d, unit)| i16::from(d - b'0') * unit).sum()
        };
        (exponent.div_euclid(4), digits.chunks(4).map(group).collect())
    }

    /// Rounded, if it fits.
    pub fn to_i64(&self) -> Option<i64> {
        self.round(0).unscaled.to_i64()
    }

    pub fn to_f64(&self) -> f64 {
        // Both operands are exact, so the quotient is rounded just once.
        if let Some(short) =
            self.unscaled.to_i64().filter(|it| it.unsigned_abs() >> f64::MANTISSA_DIGITS == 0)
            && let Some(unit) = 10u64.checked_pow(self.scale as u32)
        {
            return short as f64 / unit as f64;
        }
        self.spell().parse().expect("a decimal is spelt like a float")
    }
}

impl From<i64> for Decimal {
    fn from(value: i64) -> Self {
        Self::new(value, 0)
    }
}

impl ops::Add for &Decimal {
    type Output = Decimal;

    fn add(self, other: Self) -> Decimal {
        self.combine(other, i64::checked_add, ops::Add::add)
    }
}

impl ops::Sub for &Decimal {
    type Output = Decimal;

    fn sub(self, other: Self) -> Decimal {
        self.combine(other, i64::checked_sub, ops::Sub::sub)
    }
}

#[allow(clippy::suspicious_arithmetic_impl, reason = "the scales of factors add up")]
impl ops::Mul for &Decimal {
    type Output = Decimal;

    fn mul(self, other: Self) -> Decimal {
        Decimal::new(multiply(&self.unscaled, &other.unscaled), self.scale + other.scale)
    }
}

impl ops::Neg for &Decimal {
    type Output = Decimal;

    fn neg(self) -> Decimal {
        Decimal::new(-&self.unscaled, self.scale)
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.spell())
    }
}
