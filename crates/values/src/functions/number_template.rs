//! `to_char` and `to_number`, with templates such as `FM$999,990.00`.
//!
//! Where the sign goes, and which zeros are kept, follows no simple rule. So [`Writer`] takes PostgreSQL's own steps.

use super::Scalars;
use crate::{Result, SqlError, Type, Value, cast::convert, routine::Call};

const MAX_TEMPLATE_BYTES: usize = 1000;
const STEPS_PER_SLOT: usize = 5;
/// All of PostgreSQL's, so that none is taken for plain text. Where one starts another, the longer comes first.
const PATTERNS: [&str; 21] = [
    ",", ".", "0", "9", "B", "C", "D", "EEEE", "FM", "G", "L", "MI", "PL", "PR", "RN", "SG", "SP", "S", "TH",
    "V", "\\",
];

pub fn add(table: &mut Scalars) {
    for ty in ["int4", "int8", "numeric", "float4", "float8"] {
        table.add(&format!("to_char({ty}, text) -> text"), to_char).stable();
    }
    table.add("to_number(text, text) -> numeric", to_number).stable();
}

#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Text(char),
    Pattern(&'static str),
}

#[derive(Default)]
struct Template {
    slots: Vec<Slot>,
    /// How many digits it has before the point, and after it.
    whole: usize,
    fraction: usize,
    has_point: bool,
    is_trimmed: bool,
    /// The number of the first digit before the point that is a `0`, and how many digits go up to the last `0`.
    first_zero: Option<usize>,
    zeros_end: usize,
    /// `S`, `MI`, `SG` or `PR`.
    sign: Option<&'static str>,
    /// For an `S` before the point, how many digits precede it.
    sign_after: Option<usize>,
}

impl Template {
    /// None for one with a pattern that we lack, or that PostgreSQL might reject.
    fn parse(mut rest: &str) -> Option<Self> {
        let mut template = Self::default();
        while let Some(letter) = rest.chars().next() {
            let is_next = |name: &&str| {
                name.as_bytes()[0].eq_ignore_ascii_case(&rest.as_bytes()[0])
                    && (rest.starts_with(*name) || rest.starts_with(&name.to_lowercase()))
            };
            if let Some(name) = PATTERNS.into_iter().find(is_next) {
                rest = &rest[name.len()..];
                template.add(name)?;
            } else if let Some(quoted) = rest.strip_prefix('"') {
                let text;
                (text, rest) = quoted.split_once('"').filter(|(text, _)| !text.contains('\\'))?;
                template.slots.extend(text.chars().map(Slot::Text));
            } else {
                rest = &rest[letter.len_utf8()..];
                template.slots.push(Slot::Text(letter));
            }
        }
        Some(template)
    }

    fn add(&mut self, name: &'static str) -> Option<()> {
        match name {
            "9" | "0" if self.sign != Some("PR") => {
                if name == "0" && !self.has_point {
                    self.first_zero.get_or_insert(self.whole);
                }
                *(if self.has_point { &mut self.fraction } else { &mut self.whole }) += 1;
                self.zeros_end = if name == "0" { self.whole + self.fraction } else { self.zeros_end };
            }
            "." | "D" if !self.has_point => self.has_point = true,
            "S" | "MI" | "SG" | "PR" if self.sign.is_none() => {
                (self.sign, self.sign_after) = (Some(name), (!self.has_point).then_some(self.whole))
            }
            "FM" => self.is_trimmed = true,
            "," | "G" | "L" => {}
            _ => return None,
        }
        self.slots.push(Slot::Pattern(name));
        Some(())
    }
}

/// PostgreSQL makes some number of any text, by dropping what does not fit. We read only text that follows its template.
fn to_number(call: &Call) -> Result<Value> {
    let (text, written) = (call[0].text(), call[1].text());
    account::spend(written.len() * STEPS_PER_SLOT)?;
    let template = (written.len() <= MAX_TEMPLATE_BYTES).then(|| Template::parse(written)).flatten();
    match template.and_then(|template| template.read(text)) {
        Some(digits) => Type::Numeric.parse_text(&digits, call.env),
        None => Err(SqlError::unsupported(
            format_args!("reading \"{text:.100}\" as \"{written:.100}\""),
            "Take the separators out with replace(), and cast the rest to numeric.",
        )),
    }
}

impl Template {
    /// The number, plainly spelt.
    fn read(&self, mut rest: &str) -> Option<String> {
        let (mut sign, mut digits, mut is_past_point) = (None, String::new(), false);
        let take = |rest: &mut &str, wanted: &dyn Fn(char) -> bool| {
            rest.chars().next().filter(|&it| wanted(it)).inspect(|it| *rest = &rest[it.len_utf8()..])
        };
        for slot in &self.slots {
            match *slot {
                Slot::Pattern("9" | "0" | "." | "D") => {
                    is_past_point |= matches!(slot, Slot::Pattern("." | "D"));
                    if digits.is_empty() && sign.is_none() {
                        sign = take(&mut rest, &|it| "+-".contains(it));
                    }
                    // Each of these slots takes one character, whichever kind that is.
                    let has_point = digits.contains('.');
                    match take(&mut rest, &|it| {
                        if it == '.' {
                            self.has_point && !has_point
                        } else {
                            it.is_ascii_digit() && (has_point || !is_past_point)
                        }
                    }) {
                        Some(next) => digits.push(next),
                        None => rest.is_empty().then_some(())?,
                    }
                }
                Slot::Pattern("," | "G") if !digits.is_empty() => drop(take(&mut rest, &|it| it == ',')),
                Slot::Pattern("S" | "MI") if sign.is_none() && !rest.is_empty() => {
                    sign = Some(take(&mut rest, &|it| "+-".contains(it))?)
                }
                Slot::Text(own) if !own.is_ascii_digit() => drop(take(&mut rest, &|it| it == own)?),
                Slot::Pattern("FM") => {}
                _ => rest.is_empty().then_some(())?,
            }
        }
        let fraction = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        (rest.is_empty() && digits.contains(char::is_numeric) && fraction <= self.fraction)
            .then(|| String::from_iter(sign) + &digits)
    }
}

fn to_char(call: &Call) -> Result<Value> {
    let written = call[1].text();
    account::spend(written.len() * STEPS_PER_SLOT)?;
    let refusal = || {
        let what = format!("writing this number as \"{written:.100}\"");
        SqlError::unsupported(
            what,
            "Use 9, 0, a point, commas, FM, L, one of S, MI, SG and PR, and plain text.",
        )
    };
    let template = (written.len() <= MAX_TEMPLATE_BYTES).then(|| Template::parse(written)).flatten();
    let mut template = template.ok_or_else(refusal)?;
    let signed = match call[0] {
        Value::Float(number) if number.is_finite() => {
            let precise = if call.types[0] == Type::Float4 { 6_usize } else { 15 };
            template.fraction =
                template.fraction.min(precise.saturating_sub(format!("{:.0}", number.abs()).len()));
            format!("{number:.*}", template.fraction)
        }
        _ => {
            let number = convert(&call[0], call.types[0], Type::Numeric, call.env)?;
            number.numeric().finite().ok_or_else(refusal)?.round(template.fraction as i32).to_string()
        }
    };
    let (is_negative, digits) = (signed.starts_with('-'), signed.trim_start_matches('-'));
    let whole = digits.find('.').unwrap_or(digits.len());
    let too_large = format!("{}.{}", "#".repeat(template.whole), "#".repeat(template.fraction));
    let digits = if whole > template.whole { &too_large } else { digits };
    Ok(Writer::new(&template, digits.as_bytes(), template.whole.saturating_sub(whole), is_negative)
        .write()
        .into())
}

struct Writer<'a> {
    template: &'a Template,
    digits: &'a [u8],
    /// How many of the template's digits the number leaves unused, at the front.
    blanks: usize,
    is_negative: bool,
    /// In a trimmed fraction, the last of `digits` that is kept.
    last_kept: Option<usize>,
    /// The number of the slot for a digit or the point that is the last, as PostgreSQL counts them.
    end: isize,
    owes_sign: bool,
    /// How many such slots have been filled, and how many of `digits` taken.
    filled: usize,
    taken: usize,
    follows_digit: bool,
    out: String,
}

impl<'a> Writer<'a> {
    fn new(template: &'a Template, digits: &'a [u8], blanks: usize, is_negative: bool) -> Self {
        let owes_sign = match template.sign {
            Some("MI" | "SG") => false,
            sign => is_negative || !template.is_trimmed || sign == Some("S"),
        };
        let point = digits
            .iter()
            .position(|&digit| digit == b'.')
            .filter(|_| template.is_trimmed && template.has_point);
        let last_kept = point.map(|point| {
            let last_zero = template.zeros_end.saturating_sub(blanks).min(digits.len() - 1);
            digits.iter().rposition(|&digit| digit != b'0').unwrap_or(point).max(last_zero)
        });
        let extra =
            [owes_sign && blanks == 0, blanks > 0, template.has_point].into_iter().filter(|it| *it).count();
        let end = (template.whole + template.fraction + extra) as isize - 1;
        Self {
            template,
            digits,
            blanks,
            is_negative,
            last_kept,
            end,
            owes_sign,
            filled: 0,
            taken: 0,
            follows_digit: false,
            out: String::new(),
        }
    }

    fn write(mut self) -> String {
        for &slot in &self.template.slots {
            match slot {
                Slot::Text(letter) => self.out.push(letter),
                Slot::Pattern(name @ ("9" | "0" | "." | "D")) => self.fill(name == "0"),
                Slot::Pattern("," | "G") if self.follows_digit => self.out.push(','),
                Slot::Pattern("MI" | "SG") if self.is_negative => self.out.push('-'),
                Slot::Pattern("SG") => self.out.push('+'),
                Slot::Pattern("," | "G" | "MI") => self.pad(),
                // The C locale's currency symbol.
                Slot::Pattern("L") => self.out.push(' '),
                Slot::Pattern(_) => {}
            }
        }
        // A slot beyond the last digit ends PostgreSQL's string.
        self.out.split('\0').next().unwrap_or_default().into()
    }

    fn pad(&mut self) {
        self.out.extend((!self.template.is_trimmed).then_some(' '));
    }

    fn fill(&mut self, is_zero: bool) {
        let Template { first_zero, sign, sign_after, whole, fraction, is_trimmed, .. } = *self.template;
        let is_lone_zero = first_zero.is_none() && self.taken == 0 && self.digits[0] == b'0' && fraction > 0;
        let ends_at_point = self.last_kept.is_some_and(|at| self.digits[at] == b'.');
        let (sign_leads, plus_or_minus) =
            (sign_after.is_some_and(|digits| digits != whole), if self.is_negative { '-' } else { '+' });
        if self.owes_sign
            && (self.filled >= self.blanks || first_zero == Some(self.filled))
            && (!is_lone_zero || ends_at_point)
            && (sign != Some("S") || sign_leads)
        {
            self.owes_sign = false;
            self.out.push(match (sign, self.is_negative) {
                (Some("S"), _) => plus_or_minus,
                (Some("PR"), true) => '<',
                (_, true) => '-',
                (_, false) => ' ',
            });
        }
        self.follows_digit = false;
        if self.filled >= self.blanks {
            match self.digits.get(self.taken).map_or('\0', |&digit| digit.into()) {
                '.' => self.out.push('.'),
                _ if self.last_kept.is_some_and(|last| self.taken > last) && !is_zero => {}
                _ if is_lone_zero && is_trimmed && ends_at_point => self.out.push('0'),
                _ if is_lone_zero => self.pad(),
                digit => {
                    self.follows_digit = true;
                    self.out.push(digit);
                }
            }
            self.taken = self.digits.len().min(self.taken + 1);
        } else if first_zero.is_some_and(|first| first <= self.filled) {
            self.follows_digit = true;
            self.out.push('0');
        } else {
            self.pad();
        }
        self.filled += 1;
        if self.filled as isize == self.end && self.last_kept != Some(self.taken) {
            match sign {
                Some("PR") if !self.owes_sign && self.is_negative => self.out.push('>'),
                Some("PR") if !self.owes_sign => self.pad(),
                Some("S") if !sign_leads => self.out.push(plus_or_minus),
                _ => {}
            }
        }
    }
}
