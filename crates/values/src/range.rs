//! Ranges of numbers, dates and timestamps.
//!
//! A range has one form only: its bounds are in order, a missing one is exclusive, and those of integers and dates
//! include the lower and exclude the upper. So two ranges are equal exactly if their bounds are.

use std::cmp::Ordering;

use account::Metered;
use serde::{Deserialize, Serialize};

use crate::{
    Env, Result, SqlError, SqlState, Type, Value,
    codec::is_space,
    fail,
    functions::integer,
    time::{check_date, is_finite},
};

/// The lower bound and the upper, unless it is empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range(pub(crate) Option<[Bound; 2]>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bound {
    /// NULL if the range has no end on this side.
    pub value: Value,
    pub is_inclusive: bool,
    pub is_upper: bool,
}

pub fn subtype(range: Type) -> Type {
    range.subtype().expect("a range has a range type")
}

impl Bound {
    /// An exclusive bound lies just inside its value.
    pub fn compare(&self, other: &Self) -> Ordering {
        let outwards = |bound: &Self| if bound.is_upper { 1 } else { -1 };
        let infinity = |bound: &Self| if bound.value.is_null() { outwards(bound) } else { 0 };
        let nudge = |bound: &Self| if bound.is_inclusive { 0 } else { -outwards(bound) };
        // Integers and numerics compare alike under any type.
        (infinity(self).cmp(&infinity(other)))
            .then_with(|| Type::Numeric.compare(&self.value, &other.value))
            .then_with(|| nudge(self).cmp(&nudge(other)))
    }

    /// The bound of whatever lies just beyond this one.
    pub fn opposite(&self) -> Self {
        Self { value: self.value.clone(), is_inclusive: !self.is_inclusive, is_upper: !self.is_upper }
    }

    fn canonical(mut self, subtype: Type) -> Result<Self> {
        match (subtype, &self.value) {
            (_, Value::Null) => self.is_inclusive = false,
            _ if self.is_inclusive != self.is_upper => {}
            (Type::Date, &Value::Int(day)) if is_finite(day) => {
                (self.value, self.is_inclusive) =
                    (check_date(day + 1).map_err(|_| beyond_dates())?.into(), !self.is_upper)
            }
            (Type::Int4 | Type::Int8, Value::Int(number)) => {
                (self.value, self.is_inclusive) =
                    (integer::fit(subtype, number.checked_add(1))?, !self.is_upper)
            }
            _ => {}
        }
        Ok(self)
    }
}

/// PostgreSQL makes such a range, and cannot read it back.
fn beyond_dates() -> SqlError {
    SqlError::unsupported("a range that includes the last date", "Leave the upper bound out.")
}

impl Range {
    pub(crate) const EMPTY: Self = Self(None);

    pub(crate) fn new(ty: Type, lower: Bound, upper: Bound) -> Result<Self> {
        let is_bounded = !lower.value.is_null() && !upper.value.is_null();
        if is_bounded && subtype(ty).compare(&lower.value, &upper.value).is_gt() {
            fail!(DATA_EXCEPTION, "range lower bound must be less than or equal to range upper bound");
        } else if lower.compare(&upper).is_gt() {
            return Ok(Self::EMPTY);
        }
        let [lower, upper] = [lower.canonical(subtype(ty))?, upper.canonical(subtype(ty))?];
        Ok(Self(lower.compare(&upper).is_le().then_some([lower, upper])))
    }

    pub(crate) fn bounds(&self) -> &[Bound] {
        self.0.as_ref().map_or(&[], |both| both)
    }

    /// The empty range comes first.
    pub(crate) fn compare(&self, other: &Self) -> Ordering {
        match (&self.0, &other.0) {
            (Some([lower, upper]), Some(other)) => {
                lower.compare(&other[0]).then_with(|| upper.compare(&other[1]))
            }
            (own, other) => own.is_some().cmp(&other.is_some()),
        }
    }

    pub(crate) fn parse(ty: Type, text: &str, env: &Env) -> Result<Self> {
        let malformed =
            || SqlError::new(SqlState::INVALID_TEXT, format!("malformed range literal: \"{text:.200}\""));
        let trimmed = crate::codec::trim(text);
        if trimmed.eq_ignore_ascii_case("empty") {
            return Ok(Self::EMPTY);
        }
        let mut rest = trimmed.chars().metered().peekable();
        let opening = rest.next().filter(|sign| "[(".contains(*sign)).ok_or_else(malformed)?;
        let mut bound = || {
            let (mut bound, mut is_quoted) = (None::<String>, false);
            loop {
                match rest.next()? {
                    end @ (',' | ')' | ']') if !is_quoted => return Some((bound, end)),
                    '\\' => bound.get_or_insert_default().push(rest.next()?),
                    '"' if is_quoted && rest.peek() == Some(&'"') => {
                        bound.get_or_insert_default().extend(rest.next())
                    }
                    '"' => (is_quoted, bound) = (!is_quoted, bound.or(Some(String::new()))),
                    letter => bound.get_or_insert_default().push(letter),
                }
            }
        };
        let (Some((lower, ',')), Some((upper, closing @ (')' | ']'))), None) =
            (bound(), bound(), rest.next())
        else {
            return Err(malformed());
        };
        let value =
            |text: Option<String>| text.map_or(Ok(Value::Null), |text| subtype(ty).parse_text(&text, env));
        let lower = Bound { value: value(lower)?, is_inclusive: opening == '[', is_upper: false };
        Self::new(ty, lower, Bound { value: value(upper)?, is_inclusive: closing == ']', is_upper: true })
    }

    pub(crate) fn spell(&self, ty: Type, env: &Env) -> String {
        let Some([lower, upper]) = &self.0 else { return "empty".into() };
        let value = |bound: &Bound| match subtype(ty).to_text(&bound.value, env) {
            text if text.contains(is_space) => format!("\"{text}\""),
            text => text,
        };
        let (opening, closing) =
            (if lower.is_inclusive { '[' } else { '(' }, if upper.is_inclusive { ']' } else { ')' });
        format!("{opening}{},{}{closing}", value(lower), value(upper))
    }
}
