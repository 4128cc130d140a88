//! Roots, powers and logarithms of NUMERIC: PostgreSQL's choice of scale, correctly rounded.

use std::{
    cmp::Ordering,
    f64::consts::{LN_10, LOG10_E},
};

use super::{
    Decimal, MAX_INEXACT_SCALE, MAX_WHOLE_DIGITS, Numeric, SIGNIFICANT_DIGITS, decimal, inexact_scale,
    overflow,
};
use crate::{Result, SqlError, error::division_by_zero, fail};

/// Digits worked out beyond those kept, to absorb the rounding of every step.
const GUARD: i32 = 20;
/// If a power is halfway between two results to this many more digits, PostgreSQL's own rounding errors
/// decide which it gives.
const TIE_DIGITS: i32 = 12;
/// PostgreSQL gives up on e to a power beyond this.
const MAX_EXPONENT: f64 = 6000.0;

impl Numeric {
    pub fn sqrt(&self) -> Result<Self> {
        if self.likeness() < 0.0 {
            fail!(INVALID_POWER, "cannot take square root of a negative number");
        }
        self.map(|x| x.sqrt(inexact_scale(2 * x.base_10000().0 + 1, &[x])))
    }

    pub fn exp(&self) -> Result<Self> {
        let Self::Finite(x) = self else { return Ok(Self::from_likeness(self.likeness().exp())) };
        let exponent = (x.to_f64() * LOG10_E).clamp(-2000.0, 2000.0);
        exp(x, inexact_scale(exponent as i32, &[x])).map(Self::Finite)
    }

    pub fn ln(&self) -> Result<Self> {
        check_logarithm(self.likeness())?;
        self.map(|x| ln(x, inexact_scale(ln_exponent(x), &[x])))
    }

    pub fn log(&self, base: &Self) -> Result<Self> {
        if *self == Self::NaN || *base == Self::NaN {
            return Ok(Self::NaN);
        }
        check_logarithm(base.likeness())?;
        check_logarithm(self.likeness())?;
        let (Self::Finite(x), Self::Finite(base)) = (self, base) else {
            return Ok(Self::from_likeness(self.likeness() / base.likeness()));
        };
        let (exponent, base_exponent) = (ln_exponent(x), ln_exponent(base));
        let scale = inexact_scale(exponent - base_exponent, &[x, base]);
        let working = scale + GUARD + 2 * base_exponent.abs();
        match ln(base, working) {
            divisor if divisor.is_zero() => Err(division_by_zero()),
            divisor => Self::checked(ln(x, working).divide(&divisor, scale)),
        }
    }

    pub fn power(&self, exponent: &Self) -> Result<Self> {
        check_power(self.likeness(), exponent.likeness(), exponent.finite().is_none_or(Decimal::is_integer))?;
        let (Self::Finite(base), Self::Finite(exponent)) = (self, exponent) else {
            // Beside an infinity all that matters is how a base compares with one, and whether an exponent is odd.
            let base = match self.finite().map(|base| Self::Finite(base.abs()).compare(&1.into())) {
                Some(Ordering::Less) => 0.5,
                Some(Ordering::Greater) => 2.0,
                Some(Ordering::Equal) | None => 1.0,
            };
            let is_odd =
                exponent.finite().is_some_and(|it| it.is_integer() && !it.remainder(&2.into()).is_zero());
            let power = exponent.likeness() * if is_odd { 1.0 } else { 2.0 };
            return Ok(Self::from_likeness((self.likeness() * base).powf(power)));
        };
        let whole = exponent.to_i64().and_then(|n| i32::try_from(n).ok()).filter(|_| exponent.is_integer());
        if let Some(whole) = whole {
            return Self::checked(whole_power(base, whole)?);
        }
        if base.is_zero() {
            return Ok(Self::Finite(Decimal::new(0, SIGNIFICANT_DIGITS)));
        }
        let rough_scale = 8 - ln_exponent(&base.abs());
        let estimate = (&ln(&base.abs(), rough_scale) * exponent).round(rough_scale).to_f64();
        if estimate.abs() > MAX_EXPONENT + 20.0 {
            return out_of_reach(estimate, MAX_INEXACT_SCALE).map(Self::Finite);
        }
        let digits = (estimate * LOG10_E) as i32;
        real_power(base, exponent, digits, inexact_scale(digits, &[base, exponent])).map(Self::Finite)
    }
}

pub fn check_logarithm(x: f64) -> Result<()> {
    if x <= 0.0 {
        fail!(
            INVALID_LOGARITHM,
            "cannot take logarithm of {}",
            if x == 0.0 { "zero" } else { "a negative number" }
        );
    }
    Ok(())
}

pub fn check_power(base: f64, exponent: f64, whole_exponent: bool) -> Result<()> {
    if base == 0.0 && exponent < 0.0 {
        fail!(INVALID_POWER, "zero raised to a negative power is undefined");
    }
    if base < 0.0 && !whole_exponent {
        fail!(INVALID_POWER, "a negative number raised to a non-integer power yields a complex result");
    }
    Ok(())
}

/// The answer for e to a power too far from zero.
fn out_of_reach(power: f64, scale: i32) -> Result<Decimal> {
    if power > 0.0 { Err(overflow()) } else { Ok(Decimal::new(0, scale)) }
}

fn whole_power(base: &Decimal, exponent: i32) -> Result<Decimal> {
    let scale = inexact_scale(0, &[base]);
    let digits = if base.is_zero() { 0.0 } else { f64::from(exponent) * rough_ln(&base.abs()) * LOG10_E };
    if digits > f64::from(MAX_WHOLE_DIGITS + 1) || digits < -f64::from(scale + 2) {
        return out_of_reach(digits, scale);
    }
    let times = exponent.unsigned_abs();
    let size = base.digits().len().max(base.scale as usize) as u64 * u64::from(times);
    if size <= 2 * MAX_WHOLE_DIGITS as u64 {
        let power = Decimal::new(decimal::power(&base.unscaled, times), base.scale * times as i32);
        return Ok(if exponent < 0 { Decimal::from(1).divide(&power, scale) } else { power.round(scale) });
    }
    if digits >= MAX_EXPONENT * LOG10_E - 1.0 {
        return Err(SqlError::unsupported("a power with so many digits", "Use double precision."));
    }
    if base.is_zero() {
        Ok(base.round(scale))
    } else {
        real_power(base, &i64::from(exponent).into(), digits as i32, scale)
    }
}

/// The result has about `digits` before its point. A negative base has a whole exponent.
fn real_power(base: &Decimal, exponent: &Decimal, digits: i32, scale: i32) -> Result<Decimal> {
    let working = scale + GUARD + digits.max(0) + exponent.exponent().clamp(0, 2 * MAX_INEXACT_SCALE);
    let close = exp(&(&ln(&base.abs(), working) * exponent), scale + TIE_DIGITS)?;
    let magnitude = close.round(scale);
    if (&close - &magnitude).abs().compare(&Decimal::new(5, scale + 1)).is_eq() {
        let what = "a power that lies halfway between two values of its last digit";
        return Err(SqlError::unsupported(what, "Give the base more decimal places, or use sqrt."));
    }
    let odd = !exponent.remainder(&2.into()).is_zero();
    Ok(if base.is_negative() && odd { -&magnitude } else { magnitude })
}

fn rough_ln(x: &Decimal) -> f64 {
    let exponent = x.exponent();
    Decimal::new(x.unscaled.clone(), x.scale + exponent).to_f64().ln() + f64::from(exponent) * LN_10
}

/// PostgreSQL's guess at the power of ten of `ln(x)`.
fn ln_exponent(x: &Decimal) -> i32 {
    let offset = x - &1.into();
    match offset.abs().compare(&Decimal::new(1, 1)) {
        _ if offset.is_zero() => 0,
        order if order.is_le() => offset.exponent(),
        // It is beyond these bounds only once the statement has been stopped, and arithmetic gives zeros.
        _ => (rough_ln(x).abs().log10() as i32).clamp(-2, 6),
    }
}

fn ln(x: &Decimal, scale: i32) -> Decimal {
    /// Square roots bring a number between 1 and 10 so near to 1 that the series for `atanh` is short.
    fn ln_of_mantissa(x: Decimal, scale: i32) -> Decimal {
        const ROOTS: u32 = 10;
        let near_one = (0..ROOTS).fold(x, |x, _| x.sqrt(scale));
        let z = (&near_one - &1.into()).divide(&(&near_one + &1.into()), scale);
        let square = (&z * &z).round(scale);
        let powers = std::iter::successors(Some(z), |power| Some((power * &square).round(scale)));
        // Once the statement has been stopped, the roots are zeros, and the series would not converge.
        let goes_on = |power: &Decimal| !power.is_zero() && account::spend(0).is_ok();
        let terms = powers.take_while(goes_on).zip((1..).step_by(2));
        let atanh =
            terms.fold(Decimal::default(), |sum, (power, odd)| &sum + &power.divide(&odd.into(), scale));
        &atanh * &(2 << ROOTS).into()
    }
    let exponent = x.exponent();
    let mantissa = ln_of_mantissa(Decimal::new(x.unscaled.clone(), x.scale + exponent), scale + GUARD);
    let tens = &ln_of_mantissa(10.into(), scale + GUARD) * &i64::from(exponent).into();
    (&mantissa + &tens).round(scale)
}

/// Halving makes the Taylor series short, and squaring undoes it.
fn exp(x: &Decimal, scale: i32) -> Result<Decimal> {
    const HALVINGS: u32 = 20;
    let rough = x.to_f64();
    if rough.abs() >= MAX_EXPONENT {
        return out_of_reach(rough, scale);
    }
    let working = scale + GUARD + (rough.max(0.0) * LOG10_E) as i32;
    let small = x.divide(&(1 << HALVINGS).into(), working);
    let (mut sum, mut term, mut count) = (Decimal::default(), Decimal::from(1), 0);
    while !term.is_zero() {
        sum = &sum + &term;
        count += 1;
        term = (&term * &small).divide(&count.into(), working);
    }
    Ok((0..HALVINGS).fold(sum, |power, _| (&power * &power).round(working)).round(scale))
}
