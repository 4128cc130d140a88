//! Bodies on their way in and out, within a fixed amount of memory.
//!
//! A body is held whole while the budget has room for it, which is the cheapest way. Beyond that,
//! an upload waits in a file and a download is read as the client takes it. Nobody waits for the
//! budget, since that would be a limit on the bucket that no flag has set.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use futures::{Stream, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::Xxh3Default;

use super::segment::Record;

const BUDGET_BYTES: usize = 256 << 20;
/// A body this small needs no room in the budget: it is no larger than its connection's buffers.
const PIECE_BYTES: u64 = 32 << 10;

pub struct BodyMemory(Arc<Semaphore>);

/// Memory set aside for one body, until this is dropped.
#[derive(Default)]
pub struct Reserved {
    _permit: Option<OwnedSemaphorePermit>,
}

impl Default for BodyMemory {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl BodyMemory {
    pub fn reserve(&self, bytes: u64) -> Option<Reserved> {
        if bytes <= PIECE_BYTES {
            return Some(Reserved::default());
        }
        let permit = self.0.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?;
        Some(Reserved { _permit: Some(permit) })
    }
}

impl Reserved {
    /// Keeps the room until the last of `bytes` has been sent.
    pub fn fill(self, bytes: Bytes) -> Bytes {
        struct Held(Bytes, #[expect(dead_code, reason = "it is only dropped")] Reserved);
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        if self._permit.is_some() { Bytes::from_owner(Held(bytes, self)) } else { bytes }
    }
}

/// The body of a PUT, from its first byte until it is stored.
pub struct Upload {
    size: u64,
    place: Place,
}

enum Place {
    /// Left in pieces: joining those of a large body would hold up this thread's other requests.
    Memory { pieces: Vec<Bytes>, _room: Reserved },
    /// It has no name, so it goes with the upload or with the process.
    File(File),
}

impl Upload {
    /// Without room in memory, it goes to a file in `dir`.
    pub fn new(room: Option<Reserved>, dir: &Path) -> io::Result<Self> {
        let place = match room {
            Some(_room) => Place::Memory { pieces: Vec::new(), _room },
            None => Place::File(tempfile::tempfile_in(dir)?),
        };
        Ok(Self { size: 0, place })
    }

    pub fn push(&mut self, piece: Bytes) -> io::Result<()> {
        self.size += piece.len() as u64;
        match &mut self.place {
            Place::Memory { pieces, .. } => pieces.push(piece),
            Place::File(file) => file.write_all(&piece)?,
        }
        Ok(())
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn digest(&self) -> io::Result<u128> {
        let mut hasher = Xxh3Default::new();
        self.for_each_piece(|piece| {
            hasher.update(piece);
            Ok(())
        })?;
        Ok(hasher.digest128())
    }

    pub fn for_each_piece(&self, mut visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        match &self.place {
            Place::Memory { pieces, .. } => pieces.iter().try_for_each(|piece| visit(piece)),
            Place::File(file) => {
                let mut buffer = vec![0; PIECE_BYTES as usize];
                pieces(0..self.size).try_for_each(|range| {
                    let piece = &mut buffer[..(range.end - range.start) as usize];
                    file.read_exact_at(piece, range.start)?;
                    visit(piece)
                })
            }
        }
    }
}

impl<T: Into<Bytes>> From<T> for Upload {
    fn from(bytes: T) -> Self {
        let bytes = bytes.into();
        Self {
            size: bytes.len() as u64,
            place: Place::Memory { pieces: vec![bytes], _room: Reserved::default() },
        }
    }
}

/// Reads each piece of an object only when it is asked for.
pub fn download(record: Record, range: Range<u64>) -> impl Stream<Item = io::Result<Bytes>> {
    stream::iter(pieces(range).map(move |piece| record.read(piece)))
}

fn pieces(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(PIECE_BYTES as usize).map(move |start| start..end.min(start + PIECE_BYTES))
}
