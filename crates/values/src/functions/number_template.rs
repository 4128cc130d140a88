//! `to_char` for numbers, with templates such as `FM999,990.00`.

use super::Scalars;
use crate::{Decimal, Result, SqlError, Type, Value, cast::convert, routine::Call};

pub fn add(table: &mut Scalars) {
    for ty in ["int4", "int8", "numeric"] {
        table.add(&format!("to_char({ty}, text) -> text"), to_char).stable();
    }
    table.refuse("to_char(float4, text) -> text");
    table.refuse("to_char(float8, text) -> text");
}

fn to_char(call: &Call) -> Result<Value> {
    let number = convert(&call[0], call.types[0], Type::Numeric, call.env)?;
    let text = number.numeric().finite().and_then(|decimal| format(decimal, call[1].text()));
    text.map(Value::from).ok_or_else(|| {
        let what = format!("writing {} as \"{}\"", number.numeric(), call[1].text());
        SqlError::unsupported(what, "Use FM, then 9, 0, commas and a point, with room for the number.")
    })
}

/// None unless the template is of the plain kind and has room.
fn format(number: &Decimal, template: &str) -> Option<String> {
    if template.len() > 1000 {
        return None;
    }
    let trimmed = template.starts_with("FM");
    let template = template.strip_prefix("FM").unwrap_or(template).replace('G', ",").replace('D', ".");
    let (whole_slots, fraction_slots) = template.split_once('.').unwrap_or((&template, ""));
    let is_digit = |slot| slot == '9' || slot == '0';
    let plain =
        whole_slots.starts_with(is_digit) && whole_slots.chars().all(|slot| is_digit(slot) || slot == ',');
    if !plain || !fraction_slots.chars().all(is_digit) || template.ends_with(['.', ',']) {
        return None;
    }
    let rounded = number.round(fraction_slots.len() as i32);
    let digits = rounded.abs().to_string();
    let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));

    // A lone zero before the point is left out, and zeros lead from the first 0 in the template.
    let whole = if whole == "0" && !fraction.is_empty() { "" } else { whole };
    let slots = whole_slots.replace(',', "");
    let width = slots.find('0').map_or(0, |first| slots.len() - first);
    if whole.len() > slots.len() {
        return None;
    }
    let mut digits: Vec<_> = format!("{whole:0>width$}").chars().collect();
    let mut slots = whole_slots.chars().rev();
    let mut text = String::new();
    while !digits.is_empty() {
        text.insert(0, if slots.next()? == ',' { ',' } else { digits.pop()? });
    }
    let sign = if rounded.is_negative() { "-" } else { "" };
    let point = if fraction.is_empty() { "" } else { "." };
    if !trimmed {
        return Some(format!("{:>1$}", format!("{sign}{text}{point}{fraction}"), template.len() + 1));
    }
    let kept = fraction.trim_end_matches('0').len().max(fraction_slots.rfind('0').map_or(0, |last| last + 1));
    let zero = if text.is_empty() && kept == 0 { "0" } else { "" };
    Some(format!("{sign}{zero}{text}{point}{}", &fraction[..kept]))
}
