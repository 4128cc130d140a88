//! Frames on a byte stream. Senders only append to a buffer, and one task writes whatever has
//! gathered there, so a burst of replies costs one system call.
//!
//! Frames are numbered, and a gap ends the connection, which fails its calls. TCP loses nothing, but a faulty proxy
//! might, and a call whose frame was lost would wait for ever on a link that still answers pings.
//! Each also carries its sender's [`Clock`], so whatever it causes is stamped later than whatever caused it.
//!
//! Waking a thread in another process costs more than running a transaction's SQL. A whole
//! transaction is about to wait for the log's batch window anyway, so on a busy link it waits a
//! fraction of that for others to share the cost. Replies need no such wait, because a log write releases them
//! in a crowd. It is enough that the rest of the crowd runs before we write.

use std::{io, sync::Arc, time::Duration};

use bucket::format;
use bytes::{Buf, Bytes, BytesMut};
use front::UNCOUNTED_BYTES;
use host::{Host, Instant};
use parking_lot::{Mutex, MutexGuard};
use protocol::{Beat, Clock, IncarnationId, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Notify, Semaphore},
};

use super::{
    batch::{Batch, Bundle, Gathering, Parcel},
    large::Heading,
    message::{Load, Notice, Request, Response, Task},
};

/// Opens each direction of a connection. The peer format that the sender speaks follows it.
const MAGIC: [u8; 7] = *b"BKBPEER";
/// Above the largest result and the largest pipeline.
const LARGEST_FRAME: usize = 1 << 30;
/// A buffer that has grown past this is not kept.
const BUFFER: usize = 256 << 10;
/// Less than any packet in the middle of a large frame.
const TRICKLE: usize = 256;

/// The peer format that goes with a stored one. Each node speaks that of the cluster's active format, which all understand.
/// A later one only adds variants, so a connection goes on when the format is raised.
pub fn peer_format(stored: u8) -> u8 {
    stored + 8
}

/// How a node introduces itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Card {
    pub node: IncarnationId,
    pub location: protocol::Location,
    pub beat: Beat,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// From the caller, naming whom it expects. Sent again when its card changes.
    Hello(Card, IncarnationId),
    /// From the callee, first and in answer to each ping. It says how busy it is, and whether it has a
    /// connection of its own to the caller.
    Here(IncarnationId, Load, bool),
    Ping,
    /// With the time that the caller has left for it.
    Call(u64, Request, Option<Duration>),
    /// The caller has given that call up, though it still waits for the reply.
    Cancel(u64),
    Return(u64, Response),
    Notice(Notice),
    /// Announces a [large](super::large) call or return, whose encoding follows in pieces.
    Heading(Heading),
    Piece(Bytes),
    /// Many calls. From format 14, as is the next.
    Batch(Batch),
    /// Many returns.
    Bundle(Bundle),
}

impl From<Parcel> for Frame {
    fn from(parcel: Parcel) -> Self {
        match parcel {
            Parcel::Batch(batch) => Self::Batch(batch),
            Parcel::Bundle(bundle) => Self::Bundle(bundle),
        }
    }
}

/// Whether a frame may wait a moment for company. Only the call that begins a whole transaction on one shard may, and
/// the end of a pin that holds no locks. A payment has the least time to spare.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Haste {
    Urgent,
    Patient,
}

impl Haste {
    pub fn of_call(request: &Request) -> Self {
        match request {
            Request::Owner { task: task @ Task::Run(..), .. } if task.begins().is_some() => Self::Patient,
            _ => Self::Urgent,
        }
    }
}

struct Gathered {
    bytes: Vec<u8>,
    haste: Haste,
    has_piece: bool,
    next_number: u64,
    kept: Vec<Frame>,
    /// These become frames when they are full, or the stream is written.
    open: Gathering,
}

impl Gathered {
    fn is_empty(&self) -> bool {
        self.bytes.is_empty() && self.open.is_empty()
    }

    /// Returns whether it was small enough.
    fn append(&mut self, clock: &Clock, most_bytes: usize, frame: &Frame) -> bool {
        self.has_piece |= matches!(frame, Frame::Piece(_));
        let (numbered, start, bytes) =
            ((self.next_number, clock.latest(), frame), self.bytes.len(), &mut self.bytes);
        bytes.extend([0; 4]);
        if postcard::to_io(&numbered, Bounded { end: bytes.len().saturating_add(most_bytes), bytes }).is_err()
        {
            assert!(most_bytes < usize::MAX, "messages serialize");
            bytes.truncate(start);
            return false;
        }
        let length = (bytes.len() - start - 4) as u32;
        bytes[start..start + 4].copy_from_slice(&length.to_le_bytes());
        self.next_number += 1;
        true
    }

    fn append_all(&mut self, clock: &Clock, parcels: impl IntoIterator<Item = Parcel>) {
        for parcel in parcels {
            self.append(clock, usize::MAX, &parcel.into());
        }
    }
}

pub struct Outbox {
    clock: Arc<Clock>,
    gathered: Mutex<Gathered>,
    filled: Notify,
    pub(super) sending_pieces: tokio::sync::Mutex<()>,
    /// Has a permit while no piece is waiting to be written. Closed with the connection.
    room_for_piece: Semaphore,
}

impl Outbox {
    pub fn new(clock: &Arc<Clock>) -> Self {
        let gathered = Mutex::new(Gathered {
            bytes: [&MAGIC[..], &[peer_format(format::active())]].concat(),
            haste: Haste::Urgent,
            has_piece: false,
            kept: Vec::new(),
            open: Gathering::default(),
            next_number: 0,
        });
        let outbox = Self {
            clock: clock.clone(),
            gathered,
            filled: Notify::new(),
            sending_pieces: tokio::sync::Mutex::new(()),
            room_for_piece: Semaphore::new(1),
        };
        outbox.filled.notify_one();
        outbox
    }

    pub fn send(&self, frame: &Frame) {
        let may_wait = matches!(frame, Frame::Notice(Notice::Unpin(_, None)));
        self.send_with(if may_wait { Haste::Patient } else { Haste::Urgent }, frame);
    }

    pub fn send_with(&self, haste: Haste, frame: &Frame) {
        self.send_within(usize::MAX, haste, frame);
    }

    /// Sends it whole, and keeps it until it has been written. Any reservation that it carries stands for the encoded copy too.
    pub fn send_and_keep(&self, frame: Frame) {
        self.send(&frame);
        self.gathered.lock().kept.push(frame);
        // The pump may have taken its bytes already.
        self.filled.notify_one();
    }

    /// Returns whether it did. If not, the frame should go [in pieces](super::large).
    pub fn send_if_small(&self, haste: Haste, frame: &Frame) -> bool {
        self.send_within(UNCOUNTED_BYTES, haste, frame)
    }

    /// Waits until the piece before it has been written. Returns whether the connection is still there.
    pub(super) async fn send_piece(&self, piece: Bytes) -> bool {
        let Ok(permit) = self.room_for_piece.acquire().await else { return false };
        permit.forget();
        self.send_within(usize::MAX, Haste::Urgent, &Frame::Piece(piece))
    }

    fn send_within(&self, most_bytes: usize, haste: Haste, frame: &Frame) -> bool {
        let mut gathered = self.gathered.lock();
        let was_empty = gathered.is_empty();
        let is_small = gathered.append(&self.clock, most_bytes, frame);
        if is_small {
            self.wake_pump(gathered, was_empty, haste);
        }
        is_small
    }

    /// Adds to a batch or a bundle.
    pub fn gather(&self, haste: Haste, add: impl FnOnce(&mut Gathering) -> Option<Parcel>) {
        let mut gathered = self.gathered.lock();
        let (was_empty, full) = (gathered.is_empty(), add(&mut gathered.open));
        gathered.append_all(&self.clock, full);
        self.wake_pump(gathered, was_empty, haste);
    }

    fn wake_pump(&self, mut gathered: MutexGuard<Gathered>, was_empty: bool, haste: Haste) {
        if was_empty || (haste, gathered.haste) == (Haste::Urgent, Haste::Patient) {
            gathered.haste = haste;
            drop(gathered);
            self.filled.notify_one();
        }
    }

    /// Writes until the stream fails. Patient frames go at most once in each `beat` of the clock,
    /// so a quiet link adds no delay, and one timer serves all the busy ones.
    pub async fn pump(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        host: &Host,
        beat: impl Fn() -> Duration,
    ) -> io::Result<()> {
        let _closing = Closing(&self.room_for_piece);
        let (mut writing, mut next_beat) = (Vec::new(), Instant::default());
        loop {
            self.filled.notified().await;
            let mut now = host.now();
            if now < next_beat && self.gathered.lock().haste == Haste::Patient {
                host.timeout(next_beat - now, self.filled.notified()).await;
                now = host.now();
            }
            host::give_way().await;
            let (had_piece, kept) = {
                let mut gathered = self.gathered.lock();
                let parcels = gathered.open.take();
                gathered.append_all(&self.clock, parcels);
                std::mem::swap(&mut writing, &mut gathered.bytes);
                (std::mem::take(&mut gathered.has_piece), std::mem::take(&mut gathered.kept))
            };
            stream.write_all(&writing).await?;
            stream.flush().await?;
            drop(kept);
            if had_piece {
                self.room_for_piece.add_permits(1);
            }
            writing.clear();
            writing.shrink_to(BUFFER);
            let beat = beat();
            let into_beat = now.0.as_nanos().checked_rem(beat.as_nanos()).unwrap_or(0);
            next_beat = now + (beat - Duration::from_nanos(into_beat as u64));
        }
    }
}

struct Closing<'a>(&'a Semaphore);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Refuses to grow beyond `end`, so that finding a frame too large costs little however large it is.
struct Bounded<'a> {
    bytes: &'a mut Vec<u8>,
    end: usize,
}

impl io::Write for Bounded<'_> {
    fn write(&mut self, more: &[u8]) -> io::Result<usize> {
        self.write_all(more).map(|()| more.len())
    }

    #[inline]
    fn write_all(&mut self, more: &[u8]) -> io::Result<()> {
        if self.bytes.len() + more.len() > self.end {
            return Err(io::ErrorKind::WriteZero.into());
        }
        self.bytes.extend_from_slice(more);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Inbox<R> {
    stream: R,
    clock: Arc<Clock>,
    buffer: BytesMut,
    greeted: bool,
    next_number: u64,
}

impl<R: AsyncRead + Unpin> Inbox<R> {
    pub fn new(stream: R, clock: &Arc<Clock>) -> Self {
        Self { stream, clock: clock.clone(), buffer: BytesMut::new(), greeted: false, next_number: 0 }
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
            let Some(&[magic @ .., spoken]) = self.buffer.first_chunk::<8>() else { return Ok(None) };
            let (oldest, newest) = (peer_format(format::OLDEST_WRITTEN), peer_format(format::newest()));
            if magic != MAGIC {
                return Err(invalid("the other end is not a Bucketbound node".into()));
            } else if !(oldest..=newest).contains(&spoken) {
                return Err(invalid(format!(
                    "it speaks format {spoken}, and this build only {oldest} to {newest}"
                )));
            }
            self.buffer.advance(MAGIC.len() + 1);
            self.greeted = true;
        }
        if let Some(length) = self.length().filter(|&length| length > LARGEST_FRAME) {
            return Err(invalid(format!("a frame of {length} bytes is too large")));
        }
        let Some(body) = self.body() else { return Ok(None) };
        let ((number, clock, frame), []) = postcard::take_from_bytes::<(u64, Timestamp, Frame)>(body)
            .map_err(|error| invalid(error.to_string()))?
        else {
            return Err(invalid("a frame is longer than its message".into()));
        };
        if number > self.next_number {
            return Err(invalid("a frame has been lost".into()));
        }
        self.buffer.advance(4 + body.len());
        self.next_number = self.next_number.max(number + 1);
        self.clock.observe(clock);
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
