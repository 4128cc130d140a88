//! The extension `unaccent`. PostgreSQL has a list of rules. We take accents off by Unicode's decompositions, and refuse
//! the scripts and symbols for which the two may disagree.

use unicode_normalization::char::{decompose_canonical, is_combining_mark};

use super::Scalars;
use crate::{Result, SqlError, Value};

/// Those that do not decompose, each followed by what takes its place.
const SPELT_OUT: &str = "ÆAE æae ÐD ðd ØO øo ÞTH þth ßss ẞSS ĐD đd ĦH ħh ıi ĲIJ ĳij ĸq ĿL ŀl ŁL łl ŊN ŋn ŒOE œoe ŦT ŧt ſs ЁЕ ёе \
    ¡! ¿? ©(C) ®(R) «<< »>> ±+/- ×* ÷/ ‐- ‑- ‒- –- —- ‘' ’' ‚, “\" ”\" „,, …...";

pub fn add(table: &mut Scalars) {
    table.add("unaccent(text) -> text", |call| unaccent(call[0].text())).stable();
    // This is the form that wrappers for indexes use. We have only the one dictionary, so it cannot change.
    table.add("unaccent(text, text) -> text", |call| match call[0].text().rsplit('.').next() {
        Some("unaccent") => unaccent(call[1].text()),
        _ => Err(SqlError::unsupported("this dictionary", "Use 'unaccent'.")),
    });
}

fn unaccent(text: &str) -> Result<Value> {
    let mut plain = String::with_capacity(text.len());
    for letter in text.chars() {
        account::spend(1)?;
        match u32::from(letter) {
            ..0x80 => plain.push(letter),
            _ if let Some(spelt) = SPELT_OUT.split(' ').find_map(|it| it.strip_prefix(letter)) => {
                plain += spelt
            }
            // Latin and Greek letters, and accents by themselves.
            0xc0..=0x148
            | 0x14c..=0x17e
            | 0x1a0..=0x1a1
            | 0x1af..=0x1b0
            | 0x1cd..=0x1dc
            | 0x200..=0x21b
            | 0x300..=0x362
            | 0x386
            | 0x388..=0x3ce
            | 0x1e00..=0x1e99
            | 0x1ea0..=0x1ef9 => {
                decompose_canonical(letter, |part| plain.extend((!is_combining_mark(part)).then_some(part)))
            }
            // Signs of currency, the other scripts, and emoji.
            0xa0..=0xa8
            | 0xb0
            | 0x400..=0x1cff
            | 0x20ac
            | 0x3040..=0x30ff
            | 0x3400..=0x9fff
            | 0xac00..=0xd7a3
            | 0x1f300.. => plain.push(letter),
            _ => {
                return Err(SqlError::unsupported(
                    format_args!("unaccent of \"{letter}\""),
                    "Replace it first, with translate().",
                ));
            }
        }
    }
    Ok(plain.into())
}
