//! A connection's bytes. Messages are handed on only up to the last one that the client may be
//! waiting on (Sync, Flush, Query), so that the session sees a pipeline whole however it was cut
//! into packets.

use bytes::{Buf, BufMut, BytesMut};
use futures::FutureExt;
use host::{Stream, give_way};
use std::{future::poll_fn, pin::pin, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::coop::has_budget_remaining,
};
use values::{SqlError, SqlState};

use crate::{
    Interrupt, UNCOUNTED_BYTES,
    room::Room,
    socket::Socket,
    wire::{Frame, Replies, Severity},
};

/// For a client to take its last message.
pub const PARTING: Duration = Duration::from_secs(1);
/// Holds a usual transaction. Buffers grow by what a header claims only once its tenant has been given the room.
const USUAL_BYTES: usize = 4 << 10;
/// So much is read on beyond what is due, if there is room for it.
const AHEAD_BYTES: usize = 64 << 10;
/// The most that is read at once.
const TURN_BYTES: usize = 256 << 10;
/// The most that one message, or one pipeline up to its Sync, may hold.
const MAX_PIPELINE_BYTES: usize = 64 << 20;
/// The most that a message from a client that has not logged in may hold.
const MAX_STARTUP_BYTES: usize = 10_000;

/// Why a connection ends.
pub enum Closed {
    Quietly,
    With(SqlError),
}

impl From<std::io::Error> for Closed {
    fn from(_: std::io::Error) -> Self {
        Self::Quietly
    }
}

impl From<SqlError> for Closed {
    fn from(error: SqlError) -> Self {
        Self::With(error)
    }
}

fn bad_length() -> Closed {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, "invalid message length").into()
}

pub struct Link {
    stream: Socket,
    input: BytesMut,
    /// What came while the session was at work on `input`.
    ahead: Vec<u8>,
    /// Whole messages end here.
    framed: usize,
    /// Messages that should be answered now end here.
    due: usize,
    /// Where the message that is arriving will end.
    awaited: usize,
    /// A large request has begun to arrive, and no cancel request had come before it.
    is_under_way: bool,
    /// For `input` and `ahead`, once the client has logged in.
    pub room: Option<Room>,
}

impl Link {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream: Socket::new(stream),
            input: BytesMut::new(),
            ahead: Vec::new(),
            framed: 0,
            due: 0,
            awaited: 0,
            is_under_way: false,
            room: None,
        }
    }

    /// For TLS. Nothing is buffered, because startup reads no further than each message's end: no
    /// plain text can slip into the encrypted session.
    pub fn into_stream(self) -> Box<dyn Stream> {
        self.stream.into_stream()
    }

    pub fn socket(&self) -> &Socket {
        &self.stream
    }

    /// Whether anything has been read beyond the first so many bytes.
    pub fn has_more_than(&self, bytes: usize) -> bool {
        self.input.len() > bytes || !self.ahead.is_empty()
    }

    /// The body of a message of the startup phase. Only the first ones have no tag.
    pub async fn startup_message(&mut self, tag: Option<u8>) -> Result<Vec<u8>, Closed> {
        if let Some(tag) = tag
            && self.stream.read_u8().await? != tag
        {
            return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, "expected a SASL response").into());
        }
        let length = self.stream.read_u32().await? as usize;
        if !(4..=MAX_STARTUP_BYTES).contains(&length) {
            return Err(bad_length());
        }
        let mut body = vec![0; length - 4];
        self.stream.read_exact(&mut body).await?;
        Ok(body)
    }

    /// Whole messages, of which the last is one that the client may be waiting on, and a future that
    /// ends if the client hangs up. That is hidden behind whatever it sent first, so we read on a little.
    pub fn due_and_hang_up(&mut self) -> (&[u8], impl Future<Output = ()>) {
        let (due, _, hang_up) = self.split();
        (due, hang_up)
    }

    pub fn socket_and_hang_up(&mut self) -> (&Socket, impl Future<Output = ()>) {
        let (_, socket, hang_up) = self.split();
        (socket, hang_up)
    }

    fn split(&mut self) -> (&[u8], &Socket, impl Future<Output = ()>) {
        let Self { stream, input, ahead, due, room, .. } = self;
        let (mut stream, input) = (&*stream, &*input);
        let socket = stream;
        let hang_up = async move {
            while ahead.len() < AHEAD_BYTES {
                // A byte first, since a client rarely sends anything and a buffer would be wasted.
                let Ok(byte) = stream.read_u8().await else { return };
                ahead.push(byte);
                if !room.iter_mut().all(|room| room.try_grow(input.capacity() + 2 * ahead.len())) {
                    break;
                }
                ahead.reserve(USUAL_BYTES);
                if let Some(Ok(0) | Err(_)) = stream.read_buf(ahead).now_or_never() {
                    return;
                }
            }
            std::future::pending().await
        };
        (&input[..*due], socket, hang_up)
    }

    pub fn due(&self) -> &[u8] {
        &self.input[..self.due]
    }

    pub fn consume(&mut self, bytes: usize) {
        self.input.advance(bytes);
        self.framed -= bytes;
        self.due -= bytes;
        self.input.extend_from_slice(&std::mem::take(&mut self.ahead));
        if let Some(room) = self.room.as_mut().filter(|room| !room.is_empty() && self.input.is_empty()) {
            self.input = BytesMut::new();
            room.insist(0);
        }
    }

    /// Reads once, unless there is something to handle already, and no more than a usual request. Then gives what is due.
    /// It calls `has_begun` as [`Link::receive`] does. Its caller may know that it `has_waited` already.
    pub async fn receive_once(
        &mut self,
        has_waited: bool,
        has_begun: impl FnOnce(),
    ) -> Result<&[u8], Closed> {
        if self.input.is_empty() {
            self.input.reserve(USUAL_BYTES);
            (self.read_some().await? || has_waited).then(has_begun);
        }
        if self.input.len() < self.input.capacity() {
            self.frame()?;
        }
        Ok(&self.input[..self.due])
    }

    /// Reads until something is due. Loses nothing if it is dropped.
    ///
    /// Returns whether the request counts as running since before `cancel` was set, if that was. A large
    /// one takes turns to read, and its client may have sent all of it, and then cancelled it, meanwhile.
    /// It is `None` if there is more than a usual request to read, and the caller `must_wait` for its turn first.
    /// It calls `has_begun` when bytes arrive that it had to wait for, with nothing before them left to handle.
    pub async fn receive(
        &mut self,
        cancel: &Interrupt,
        must_wait: impl Fn() -> bool,
        mut has_begun: impl FnMut(),
    ) -> Result<Option<bool>, Closed> {
        if self.due == 0 && !self.input.is_empty() && self.input.len() == self.input.capacity() && must_wait()
        {
            self.is_under_way |= !cancel.initialized();
            return Ok(None);
        }
        self.read_on()?;
        self.frame()?;
        while self.due == 0 {
            // All of a message at once, or those of several connections could each wait for the others' room.
            if let Some(room) = self.room.as_mut().filter(|room| self.awaited >= room.unit) {
                self.is_under_way |= !cancel.initialized();
                room.grow(self.awaited).await?;
                // Growing it step by step would copy it, and reading on would keep this thread from others.
                self.input.reserve(self.awaited.saturating_sub(self.input.len()));
                give_way().await;
            }
            self.input.reserve(USUAL_BYTES);
            let was_empty = self.input.is_empty();
            if self.read_some().await? && was_empty {
                has_begun();
            }
            if self.input.len() == self.input.capacity() && must_wait() {
                self.is_under_way |= !cancel.initialized();
                return Ok(None);
            }
            self.read_on()?;
            self.frame()?;
        }
        Ok(Some(std::mem::take(&mut self.is_under_way)))
    }

    /// Returns whether there was nothing to read at first.
    async fn read_some(&mut self) -> Result<bool, Closed> {
        let (mut room, mut has_waited) = ((&mut self.input).limit(TURN_BYTES), false);
        let mut read = pin!(self.stream.read_buf(&mut room));
        let read = poll_fn(|context| {
            // A task that has used up its turn is made to wait though there are bytes.
            let (has_turn, polled) = (has_budget_remaining(), read.as_mut().poll(context));
            has_waited |= has_turn && polled.is_pending();
            polled
        });
        if read.await? == 0 { Err(Closed::Quietly) } else { Ok(has_waited) }
    }

    /// A full buffer may have cut a transaction that has a Sync after each statement.
    fn read_on(&mut self) -> std::io::Result<()> {
        while !self.input.is_empty() && self.input.len() == self.input.capacity() && self.may_read_on() {
            self.input.reserve(USUAL_BYTES);
            self.stream.read_buf(&mut self.input).now_or_never().transpose()?;
        }
        Ok(())
    }

    /// Whether the full buffer may double.
    fn may_read_on(&mut self) -> bool {
        let bytes = self.input.len();
        bytes < AHEAD_BYTES && self.room.iter_mut().all(|room| room.try_grow(2 * bytes))
    }

    fn frame(&mut self) -> Result<(), Closed> {
        self.awaited = self.input.len();
        while let Some(&[tag, length @ ..]) =
            self.input[self.framed..].first_chunk::<{ Frame::HEADER_BYTES }>()
        {
            let length = u32::from_be_bytes(length) as usize;
            let end = self.framed + 1 + length;
            if length < 4 || end > MAX_PIPELINE_BYTES {
                // What came before it is answered first.
                return match (self.due, length) {
                    (1.., _) => Ok(()),
                    (0, ..4) => Err(bad_length()),
                    (0, _) => Err(too_long()),
                };
            }
            if end > self.input.len() {
                self.awaited = end;
                break;
            }
            self.framed = end;
            if !matches!(tag, b'P' | b'B' | b'D' | b'E' | b'C') {
                self.due = end;
            }
        }
        Ok(())
    }

    pub async fn send(&mut self, replies: &mut Replies) -> Result<(), Closed> {
        if !replies.bytes.is_empty() || !replies.later.is_empty() {
            let sent = if replies.later.is_empty() { 0 } else { Box::pin(self.send_rows(replies)).await? };
            self.stream.write_all(&replies.bytes[sent..]).await?;
            // A buffer that was kept would have left the processor's cache by the next request.
            *replies = Replies::default();
        }
        Ok(self.stream.flush().await?)
    }

    /// Returns whether it could all be sent at once. If not, the rest is left for [`Link::send`].
    pub fn try_send(&mut self, replies: &mut Replies) -> Result<bool, Closed> {
        if replies.later.is_empty() {
            let sent = self.stream.write(&replies.bytes).now_or_never().transpose()?;
            replies.bytes.drain(..sent.unwrap_or(0));
        }
        if !replies.bytes.is_empty() {
            return Ok(false);
        }
        *replies = Replies::default();
        Ok(self.stream.flush().now_or_never().transpose()?.is_some())
    }

    /// Sends all up to the last rows that were left for later, in short turns. Returns where those belong.
    async fn send_rows(&mut self, replies: &mut Replies) -> Result<usize, Closed> {
        let (mut sent, mut piece) = (0, Replies::default());
        for later in std::mem::take(&mut replies.later) {
            self.stream.write_all(&replies.bytes[sent..later.at]).await?;
            sent = later.at;
            let mut rows = later.answer.rows().peekable();
            while let Some(row) = rows.next() {
                (later.write)(&mut piece, row);
                if piece.bytes.len() >= UNCOUNTED_BYTES || rows.peek().is_none() {
                    self.stream.write_all(&piece.bytes).await?;
                    piece.bytes.clear();
                    give_way().await;
                }
            }
        }
        Ok(sent)
    }

    pub async fn close(&mut self, why: Closed) {
        let mut last = Replies::default();
        if let Closed::With(error) = why {
            last.error(Severity::Fatal, &error);
        }
        if self.send(&mut last).await.is_ok() {
            self.stream.shutdown().await.ok();
        }
    }
}

fn too_long() -> Closed {
    let message = format!("a message or pipeline may hold at most {} MiB", MAX_PIPELINE_BYTES >> 20);
    SqlError::new(SqlState::LIMIT_EXCEEDED, message).with_hint("Send Sync more often, or use COPY.").into()
}
