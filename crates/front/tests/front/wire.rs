//! A client that sends exactly the messages it is told to, in a short notation.
//!
//! Requests are separated by ` | `. `-` is the empty name, and `%` marks a binary int4.
//!
//! | `Q text` | `P name [:oid,...] text` | `B portal statement value... [>format,...]` | `E portal [limit]` |
//! | `DS name`, `DP name` | `CS name`, `CP name` | `S`, `H` | `d data`, `c`, `f` |
//!
//! Replies are written as their tags, with what matters about them in parentheses.

use std::time::Duration;

use bytes::{Buf, BufMut};
use host::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub struct Wire {
    stream: Box<dyn Stream>,
    pub cancel_key: Vec<u8>,
}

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

fn show(tag: u8, mut body: &[u8]) -> String {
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

impl Wire {
    pub fn new(stream: impl Stream + 'static) -> Self {
        Self { stream: Box::new(stream), cancel_key: Vec::new() }
    }

    pub async fn log_in(stream: impl Stream + 'static) -> Self {
        let mut wire = Self::new(stream);
        wire.write(&startup(&["user", "postgres"])).await;
        assert!(wire.receive_until_ready(1).await.ends_with("K Z(I)"));
        wire
    }

    pub async fn write(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    pub async fn send(&mut self, requests: &str) {
        self.write(&encode(requests)).await;
    }

    /// The next reply, or `closed`.
    pub async fn receive(&mut self) -> String {
        let read = async {
            let (tag, length) = (self.stream.read_u8().await?, self.stream.read_u32().await?);
            let mut body = vec![0; length as usize - 4];
            self.stream.read_exact(&mut body).await.map(|_| (tag, body))
        };
        match tokio::time::timeout(Duration::from_secs(30), read).await {
            Ok(Ok((tag, body))) => {
                if tag == b'K' {
                    self.cancel_key.clone_from(&body);
                }
                show(tag, &body)
            }
            Ok(Err(_)) => "closed".into(),
            Err(_) => "silent".into(),
        }
    }

    async fn receive_until(&mut self, mut is_last: impl FnMut(&[String]) -> bool) -> Vec<String> {
        let mut replies = vec![self.receive().await];
        while !is_last(&replies) && !matches!(&*replies[replies.len() - 1], "closed" | "silent") {
            replies.push(self.receive().await);
        }
        replies
    }

    /// Leaves out the acknowledgments just before an error: whether a statement's mistake is found
    /// at Parse, Bind or Execute is a server's own affair.
    pub async fn receive_until_ready(&mut self, times: usize) -> String {
        let is_ready = |reply: &&String| reply.starts_with('Z');
        let mut replies =
            self.receive_until(|replies| replies.iter().filter(is_ready).count() == times).await;
        for index in (1..replies.len()).rev() {
            if replies[index].starts_with('E') && replies[index - 1].starts_with(['1', '2', 'T', 'n']) {
                replies.remove(index - 1);
            }
        }
        replies.join(" ")
    }

    /// As many replies as `expected` has.
    pub async fn receive_like(&mut self, expected: &str) -> String {
        match expected.rsplit(' ').next().unwrap().starts_with("Z(") {
            true => self.receive_until_ready(expected.matches("Z(").count()).await,
            false => self.receive_until(|replies| replies.join(" ").len() >= expected.len()).await.join(" "),
        }
    }

    pub async fn expect(&mut self, expected: &str) {
        assert_eq!(self.receive_like(expected).await, expected);
    }

    pub async fn check(&mut self, requests: &str, expected: &str) {
        self.send(requests).await;
        assert_eq!(self.receive_like(expected).await, expected, "after {requests}");
    }
}
