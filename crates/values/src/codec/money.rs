//! Amounts such as `-$1,234.50`.

use account::Metered;

use super::{invalid_text, is_space};
use crate::{Result, SqlError, SqlState, Type};

pub fn parse(text: &str) -> Result<i64> {
    fn past_symbol(text: &str) -> &str {
        let text = text.trim_start_matches(is_space);
        text.strip_prefix('$').unwrap_or(text).trim_start_matches(is_space)
    }
    let out_of_range =
        || SqlError::new(SqlState::OUT_OF_RANGE, format!("value \"{text}\" is out of range for type money"));
    let signed = past_symbol(text);
    let amount = past_symbol(signed.strip_prefix(['-', '(', '+']).unwrap_or(signed));
    // It is summed as a negative number, of which there is one more.
    let (mut cents, mut decimals, mut rest) = (0_i64, None, amount);
    for letter in amount.chars().metered() {
        match (letter.to_digit(10), decimals) {
            (Some(digit), None | Some(..2)) => {
                cents = cents
                    .checked_mul(10)
                    .and_then(|it| it.checked_sub(digit.into()))
                    .ok_or_else(out_of_range)?;
                decimals = decimals.map(|count| count + 1);
            }
            (_, None) if letter == '.' => decimals = Some(0),
            _ if letter == ',' => {}
            _ => break,
        }
        rest = &rest[1..];
    }
    let rounded = cents.checked_sub(rest.starts_with(['5', '6', '7', '8', '9']).into());
    let cents = rounded
        .and_then(|it| it.checked_mul(10_i64.pow(2 - decimals.unwrap_or(0))))
        .ok_or_else(out_of_range)?;
    let rest = rest.trim_start_matches(|letter: char| letter.is_ascii_digit());
    if !rest.chars().all(|letter| is_space(letter) || ")-+$".contains(letter)) {
        return Err(invalid_text(Type::Money, text));
    }
    if signed.starts_with(['-', '(']) || rest.contains('-') {
        Ok(cents)
    } else {
        cents.checked_neg().ok_or_else(out_of_range)
    }
}

pub fn spell(cents: i64) -> String {
    let mut dollars = (cents.unsigned_abs() / 100).to_string();
    (1..dollars.len()).rev().skip(2).step_by(3).for_each(|at| dollars.insert(at, ','));
    format!("{}${dollars}.{:02}", if cents < 0 { "-" } else { "" }, cents.unsigned_abs() % 100)
}
