//! Frames on a byte stream. Senders only append to a buffer, and one task writes whatever has
//! gathered there, so a burst of replies costs one system call.

use std::{io, sync::Arc};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use protocol::Incarnation;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Notify,
};

use crate::message::{Notice, Request, Response};

/// Opens each direction of a connection. Its last byte is raised whenever a message changes.
const PREAMBLE: [u8; 8] = *b"BKBPEER\x01";
/// Above the largest result and the largest pipeline.
const LARGEST_FRAME: usize = 1 << 30;
/// A buffer that has grown past this is not kept.
const BUFFER: usize = 256 << 10;
/// Less than any packet in the middle of a large frame.
const TRICKLE: usize = 256;

/// How a node introduces itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Card {
    pub node: Incarnation,
    pub address: Arc<str>,
    pub aside: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// From the caller, naming whom it expects. Sent again when its card changes.
    Hello(Card, Incarnation),
    /// From the callee, first and in answer to each ping, with its transactions per second.
    Here(Incarnation, u32),
    Ping,
    Call(u64, Request),
    Return(u64, Response),
    Notice(Notice),
}

pub struct Outbox {
    buffer: Mutex<Vec<u8>>,
    filled: Notify,
}

impl Outbox {
    pub fn new() -> Self {
        let outbox = Self { buffer: Mutex::new(PREAMBLE.to_vec()), filled: Notify::new() };
        outbox.filled.notify_one();
        outbox
    }

    pub fn send(&self, frame: &Frame) {
        let mut buffer = self.buffer.lock();
        let start = buffer.len();
        buffer.extend([0; 4]);
        postcard::to_io(frame, &mut *buffer).expect("messages serialize");
        let length = (buffer.len() - start - 4) as u32;
        buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
        drop(buffer);
        if start == 0 {
            self.filled.notify_one();
        }
    }

    /// Writes until the stream fails.
    pub async fn pump(&self, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut writing = Vec::new();
        loop {
            self.filled.notified().await;
            std::mem::swap(&mut writing, &mut self.buffer.lock());
            stream.write_all(&writing).await?;
            stream.flush().await?;
            writing.clear();
            writing.shrink_to(BUFFER);
        }
    }
}

pub struct Inbox<R> {
    stream: R,
    buffer: BytesMut,
    greeted: bool,
}

impl<R: AsyncRead + Unpin> Inbox<R> {
    pub fn new(stream: R) -> Self {
        Self { stream, buffer: BytesMut::new(), greeted: false }
    }

    /// Calls `heard` whenever bytes arrive, since a large frame is a sign of life long before it ends.
    pub async fn next(&mut self, heard: impl Fn()) -> io::Result<Frame> {
        loop {
            if let Some(frame) = self.parse()? {
                return Ok(frame);
            }
            if self.buffer.is_empty() && self.buffer.capacity() > BUFFER {
                self.buffer = BytesMut::new();
            }
            // Grows with what has arrived, never with what a length claims.
            self.buffer.reserve(self.buffer.len().max(16 << 10));
            match self.stream.read_buf(&mut self.buffer).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                // After a wrong length, answers to pings would keep a link alive that delivers nothing.
                ..TRICKLE if self.greeted && self.body().is_none() => {}
                _ => heard(),
            }
        }
    }

    fn parse(&mut self) -> io::Result<Option<Frame>> {
        let invalid = |problem: String| io::Error::new(io::ErrorKind::InvalidData, problem);
        if !self.greeted {
            let Some(&preamble) = self.buffer.first_chunk::<8>() else { return Ok(None) };
            if preamble[..7] != PREAMBLE[..7] {
                return Err(invalid("the other end is not a Bucketbound node".into()));
            } else if preamble != PREAMBLE {
                return Err(invalid(format!(
                    "it speaks format {}, and this build only {}",
                    preamble[7], PREAMBLE[7]
                )));
            }
            self.buffer.advance(PREAMBLE.len());
            self.greeted = true;
        }
        if let Some(length) = self.length().filter(|&length| length > LARGEST_FRAME) {
            return Err(invalid(format!("a frame of {length} bytes is too large")));
        }
        let Some(body) = self.body() else { return Ok(None) };
        let (frame, []) = postcard::take_from_bytes(body).map_err(|error| invalid(error.to_string()))? else {
            return Err(invalid("a frame is longer than its message".into()));
        };
        self.buffer.advance(4 + body.len());
        Ok(Some(frame))
    }

    fn length(&self) -> Option<usize> {
        Some(u32::from_le_bytes(*self.buffer.first_chunk()?) as usize)
    }

    /// The first frame, if all of it has arrived.
    fn body(&self) -> Option<&[u8]> {
        self.buffer.get(4..4 + self.length()?)
    }
}
