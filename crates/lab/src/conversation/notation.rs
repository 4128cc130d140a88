//! A short notation for the protocol's messages, for tests that must say exactly what is sent.
//!
//! Requests are separated by ` | `. `-` is the empty name, and `%` marks a binary int4.
//!
//! | `Q text` | `P name [:oid,...] text` | `B portal statement value... [>format,...]` | `E portal [limit]` |
//! | `DS name`, `DP name` | `CS name`, `CP name` | `S`, `H` | `d data`, `c`, `f` |
//!
//! Replies are written as their tags, with what matters about them in parentheses.

use bytes::{Buf, BufMut};

fn text(word: &str) -> Vec<u8> {
    [if word == "-" { "" } else { word }.as_bytes(), b"\0"].concat()
}

fn numbers(list: &str) -> Vec<u32> {
    list.split_terminator(',').map(|number| number.parse().unwrap()).collect()
}

pub fn startup(parameters: &[&str]) -> Vec<u8> {
    let body =
        [&[0, 3, 0, 0][..], &parameters.iter().flat_map(|it| text(it)).collect::<Vec<_>>(), &[0]].concat();
    [&(body.len() as u32 + 4).to_be_bytes()[..], &body].concat()
}

/// Panics if `requests` is not in the notation.
pub fn encode(requests: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    for request in requests.split(" | ") {
        let (kind, rest) = request.split_once(' ').unwrap_or((request, ""));
        let (name, more) = rest.split_once(' ').unwrap_or((rest, ""));
        let body = match kind {
            "Q" | "f" => text(rest),
            "P" => {
                let (types, query) =
                    more.strip_prefix(':').and_then(|it| it.split_once(' ')).unwrap_or(("", more));
                let mut body = [text(name), text(query)].concat();
                body.put_u16(numbers(types).len() as u16);
                numbers(types).into_iter().for_each(|oid| body.put_u32(oid));
                body
            }
            "B" => bind(rest),
            "E" => [&text(name)[..], &more.parse().unwrap_or(0_u32).to_be_bytes()].concat(),
            "DS" | "DP" | "CS" | "CP" => [&kind.as_bytes()[1..], &text(name)].concat(),
            _ => rest.replace('⏎', "\n").replace('→', "\t").into_bytes(),
        };
        bytes.put_u8(kind.as_bytes()[0]);
        bytes.put_u32(body.len() as u32 + 4);
        bytes.extend(body);
    }
    bytes
}

fn bind(request: &str) -> Vec<u8> {
    let (request, formats) = request.split_once(" >").unwrap_or((request, ""));
    let words: Vec<_> = request.split(' ').collect();
    let (mut body, values) = ([text(words[0]), text(words[1])].concat(), &words[2..]);
    body.put_u16(values.len() as u16);
    values.iter().for_each(|value| body.put_u16(value.starts_with('%').into()));
    body.put_u16(values.len() as u16);
    for value in values {
        let binary = value.strip_prefix('%').map(|number| number.parse::<i32>().unwrap().to_be_bytes());
        let value = binary.as_ref().map_or(value.as_bytes(), |bytes| bytes);
        body.put_u32(value.len() as u32);
        body.extend(value);
    }
    body.put_u16(numbers(formats).len() as u16);
    numbers(formats).into_iter().for_each(|format| body.put_u16(format as u16));
    body
}

fn take_text(body: &mut &[u8]) -> String {
    let text = body.split_off(..body.iter().position(|&byte| byte == 0).unwrap()).unwrap();
    body.advance(1);
    String::from_utf8(text.into()).unwrap()
}

/// A reply, from its tag and body.
pub fn show(tag: u8, mut body: &[u8]) -> String {
    let body = &mut body;
    let mut list = |item: fn(&mut &[u8]) -> String| {
        (0..body.get_u16()).map(|_| item(body)).collect::<Vec<_>>().join(",")
    };
    let detail = match tag {
        b't' => list(|body| body.get_u32().to_string()),
        b'T' => list(|body| {
            let (name, _, oid, _, _) =
                (take_text(body), body.get_uint(6), body.get_u32(), body.get_u16(), body.get_u32());
            format!("{name}:{}{oid}", if body.get_u16() == 1 { "%" } else { "" })
        }),
        b'D' => list(|body| {
            match usize::try_from(body.get_i32()).map(|length| body.split_off(..length).unwrap()) {
                Ok(&[0, b, c, d]) => format!("%{}", i32::from_be_bytes([0, b, c, d])),
                Ok(text) => String::from_utf8_lossy(text).into(),
                Err(_) => "NULL".into(),
            }
        }),
        b'C' => take_text(body),
        b'Z' | b'd' => String::from_utf8_lossy(body).replace('\n', "⏎").replace('\t', "→"),
        b'S' => format!("{}={}", take_text(body), take_text(body)),
        b'E' | b'N' => {
            std::iter::repeat_with(|| take_text(body)).find(|field| field.starts_with('C')).unwrap()[1..]
                .into()
        }
        _ => return char::from(tag).into(),
    };
    format!("{}({detail})", char::from(tag))
}
