//! Reads a long document in a way that can be stopped.
//!
//! The library reads a string in one call, which takes tenths of a second for the largest. It can also read
//! a stream, which we can cut off, but that is slower and gives no places in the text. So a long document is
//! checked as a stream, and then cut into its parts here.

use std::io::{self, BufReader, Read};

use serde::de::IgnoredAny;

use super::{BYTES_SCANNED_PER_STEP, Level, STEPS_PER_PART, invalid};
use crate::Result;

/// Up to this size, one call takes a few milliseconds.
pub const BYTES: usize = 1 << 20;

/// Ends early once the account has refused.
struct Stream<'a>(&'a [u8]);

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        account::spend(buffer.len() / BYTES_SCANNED_PER_STEP).map_or(Ok(0), |()| self.0.read(buffer))
    }
}

pub fn check_syntax(text: &str) -> Result<()> {
    let checked = serde_json::from_reader::<_, IgnoredAny>(BufReader::new(Stream(text.as_bytes())));
    account::spend(0)?;
    checked.map(drop).map_err(invalid)
}

pub fn level(text: &str) -> Result<Level<'_>> {
    check_syntax(text)?;
    let text = text.trim_ascii();
    let inside = || text[1..text.len() - 1].trim_ascii();
    Ok(match text.as_bytes()[0] {
        b'[' => Level::Array(parts(inside())?),
        b'{' => {
            let member = |&[key, value]: &[_; 2]| {
                account::spend(STEPS_PER_PART)?;
                Ok((serde_json::from_str(key).map_err(invalid)?, value))
            };
            Level::Object(parts(inside())?.as_chunks().0.iter().map(member).collect::<Result<_>>()?)
        }
        _ => Level::Scalar(text),
    })
}

/// Cuts the inside of a valid array or object at its own commas and colons.
fn parts(inside: &str) -> Result<Vec<&str>> {
    let (mut parts, mut start) = (Vec::new(), 0);
    let (mut depth, mut in_string, mut is_escaped) = (0_usize, false, false);
    for (at, byte) in inside.bytes().enumerate() {
        if at % BYTES_SCANNED_PER_STEP == 0 {
            account::spend(1)?;
        }
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => in_string = !in_string,
            _ if in_string => {}
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            b',' | b':' if depth == 0 => {
                parts.push(inside[std::mem::replace(&mut start, at + 1)..at].trim_ascii())
            }
            _ => {}
        }
    }
    parts.extend((!inside.is_empty()).then(|| inside[start..].trim_ascii()));
    Ok(parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every text of up to five pieces, most of them malformed.
    #[test]
    fn it_reads_what_the_library_reads() {
        let pieces = [
            "[",
            "]",
            "{",
            "}",
            ",",
            " ",
            "1",
            "[2,{}]",
            r#""a":"#,
            r#""\\""#,
            r#""é,:]\"""#,
            r#""\udc00":"#,
        ];
        let mut texts = vec![String::new()];
        for _ in 0..5 {
            texts = texts.iter().flat_map(|text| pieces.map(|piece| format!("{text}{piece}"))).collect();
            for text in &texts {
                assert_eq!(
                    level(text).map_err(|it| it.state),
                    Level::of(text).map_err(|it| it.state),
                    "{text}"
                );
            }
        }
    }
}
