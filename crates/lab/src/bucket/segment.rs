//! A file of objects, one after another.
//!
//! A segment has one writer at a time, which only appends, and is never written to again after a failure or
//! a restart. So only its last record can be torn, and a torn record ends past the end of the file.
//! A record's first byte is overwritten to make it live, and again to delete it. Nothing is synced:
//! the objects outlive the process, but not a power cut.

use std::{
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::{Buf, BufMut, Bytes};

use super::bodies::Upload;

const LIVE: u8 = b'+';
const DEAD: u8 = b'-';
/// A mark, the lengths of path and body, the digest and the time. The path and the body follow.
const HEADER: usize = 1 + 2 + 8 + 16 + 8;

pub struct Segment {
    pub path: PathBuf,
    file: File,
    length: AtomicU64,
    live_bytes: AtomicU64,
}

/// What is known of an object without reading it.
#[derive(Clone, Copy)]
pub struct Facts {
    pub size: u64,
    pub digest: u128,
    /// Seconds since 1970.
    pub modified: u64,
}

/// An object's place on disk. It stays readable even after the object or its file is deleted.
#[derive(Clone)]
pub struct Record {
    segment: Arc<Segment>,
    start: u64,
    body_start: u64,
    pub facts: Facts,
}

impl Segment {
    pub fn open(path: PathBuf) -> io::Result<Arc<Self>> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        Ok(Arc::new(Self { length: file.metadata()?.len().into(), live_bytes: 0.into(), path, file }))
    }

    pub fn length(&self) -> u64 {
        self.length.load(Relaxed)
    }

    pub fn is_mostly_dead(&self) -> bool {
        self.live_bytes.load(Relaxed) <= self.length() / 2
    }

    /// The record is dead until it is [made live](Record::make_live).
    pub fn append(self: &Arc<Self>, path: &str, facts: Facts, body: &Upload) -> io::Result<Record> {
        let mut head = Vec::with_capacity(HEADER + path.len());
        head.put_u8(DEAD);
        head.put_u16(path.len().try_into().map_err(|_| ErrorKind::InvalidInput)?);
        head.put_u64(facts.size);
        head.put_u128(facts.digest);
        head.put_u64(facts.modified);
        head.put_slice(path.as_bytes());

        let start = self.length();
        let record = Record { segment: self.clone(), start, body_start: start + head.len() as u64, facts };
        self.file.write_all_at(&head, start)?;
        let mut end = record.body_start;
        body.for_each_piece(|piece| {
            self.file.write_all_at(piece, end)?;
            end += piece.len() as u64;
            Ok(())
        })?;
        self.length.store(end, Relaxed);
        Ok(record)
    }

    /// The whole, live records, with their paths, oldest first.
    pub fn scan(self: &Arc<Self>) -> io::Result<Vec<(String, Record)>> {
        let damaged =
            || io::Error::new(ErrorKind::InvalidData, format!("{} is damaged", self.path.display()));
        let (mut records, mut start) = (Vec::new(), 0);
        while start + HEADER as u64 <= self.length() {
            let mut head = self.read(start..start + HEADER as u64)?;
            let (mark, path_start) = (head.get_u8(), start + HEADER as u64);
            let body_start = path_start + u64::from(head.get_u16());
            let facts = Facts { size: head.get_u64(), digest: head.get_u128(), modified: head.get_u64() };
            let record = Record { segment: self.clone(), start, body_start, facts };
            start = record.end();
            match mark {
                LIVE if start <= self.length() => {
                    let path = String::from_utf8(self.read(path_start..body_start)?.into());
                    records.push((path.map_err(|_| damaged())?, record));
                }
                LIVE | DEAD => {}
                _ => return Err(damaged()),
            }
        }
        Ok(records)
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes.into())
    }
}

impl Record {
    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.segment.read(self.body_start + range.start..self.body_start + range.end)
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.segment, &other.segment) && self.start == other.start
    }

    pub fn make_live(&self) -> io::Result<()> {
        self.segment.file.write_all_at(&[LIVE], self.start)
    }

    /// Counts the record as in use, until it is [erased](Self::erase).
    pub fn keep(&self) {
        self.segment.live_bytes.fetch_add(self.end() - self.start, Relaxed);
    }

    pub fn erase(&self) -> io::Result<()> {
        self.segment.file.write_all_at(&[DEAD], self.start)?;
        self.segment.live_bytes.fetch_sub(self.end() - self.start, Relaxed);
        Ok(())
    }

    fn end(&self) -> u64 {
        self.body_start.saturating_add(self.facts.size)
    }
}
