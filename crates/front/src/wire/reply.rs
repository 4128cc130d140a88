//! What we send.

use std::{fmt::Display, io::Write, ops::Range, sync::Arc};

use bytes::BufMut;
use sql::{Answer, Column, Format, Formats, Row};
use values::{SqlError, Type};

use super::Frame;
use crate::UNCOUNTED_BYTES;

/// Holds the replies to a usual transaction.
const USUAL_BYTES: usize = 512;

#[derive(Clone, Copy)]
pub enum Severity {
    Notice(values::Level),
    Warning,
    Error,
    /// The connection closes next.
    Fatal,
}

/// Messages that have not been sent yet.
#[derive(Default)]
pub struct Replies {
    pub bytes: Vec<u8>,
    /// In order.
    pub later: Vec<Later>,
}

/// Rows that become messages only as they are sent. Copying a large result at once would hold its thread
/// up for a long time, and double its memory.
#[derive(Clone)]
pub struct Later {
    /// Where in the bytes they belong.
    pub at: usize,
    pub answer: Answer,
    /// The size of this answer and all before it, and the part of that which has no reservation of its own.
    total_bytes: [usize; 2],
    pub write: Arc<WriteRow>,
}

type WriteRow = dyn Fn(&mut Replies, Row) + Send + Sync;

fn put_text(body: &mut Vec<u8>, text: &str) {
    // An error may quote a client's bytes, and a zero among them would end the field.
    text.as_bytes().split(|&byte| byte == 0).for_each(|piece| body.extend_from_slice(piece));
    body.push(0);
}

impl Replies {
    pub fn raw(bytes: &[u8]) -> Self {
        Self { bytes: bytes.into(), later: Vec::new() }
    }

    pub fn size_in_bytes(&self) -> usize {
        self.bytes.len() + self.later.last().map_or(0, |last| last.total_bytes[0])
    }

    /// Large results carry their own reservations.
    pub fn uncounted_bytes(&self) -> usize {
        self.bytes.len() + self.later.last().map_or(0, |last| last.total_bytes[1])
    }

    fn put_off(&mut self, at: usize, answer: &Answer, write: Arc<WriteRow>) {
        let [all, uncounted] = self.later.last().map_or([0; 2], |last| last.total_bytes);
        let bytes = size_of::<Later>() + answer.size_in_bytes();
        let total_bytes = [all + bytes, uncounted + bytes.min(UNCOUNTED_BYTES)];
        self.later.push(Later { at, answer: answer.clone(), total_bytes, write });
    }

    pub fn split_off(&mut self, at: usize) -> Self {
        let mut later = self.later.split_off(self.later.partition_point(|later| later.at < at));
        later.iter_mut().for_each(|later| later.at -= at);
        Self { bytes: self.bytes.split_off(at), later }
    }

    pub fn extend_from(&mut self, other: &Self, range: Range<usize>) {
        let [first, end] =
            [range.start, range.end].map(|at| other.later.partition_point(|later| later.at < at));
        for later in &other.later[first..end] {
            self.put_off(later.at - range.start + self.bytes.len(), &later.answer, later.write.clone());
        }
        self.bytes.extend_from_slice(&other.bytes[range.start..range.end.min(other.bytes.len())]);
    }

    pub fn rows_later(&mut self, answer: &Answer, write: impl Fn(&mut Self, Row) + Send + Sync + 'static) {
        self.put_off(self.bytes.len(), answer, Arc::new(write));
    }

    pub fn put(&mut self, bytes: &[u8]) {
        if self.bytes.capacity() == 0 {
            self.bytes.reserve(USUAL_BYTES);
        }
        self.bytes.extend_from_slice(bytes);
    }

    fn message(&mut self, tag: u8, write: impl FnOnce(&mut Vec<u8>)) {
        self.put(&[tag, 0, 0, 0, 0]);
        let start = self.bytes.len() - 4;
        write(&mut self.bytes);
        let length = (self.bytes.len() - start) as u32;
        self.bytes[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    fn empty(&mut self, tag: u8) {
        self.put(&[tag, 0, 0, 0, 4]);
    }

    pub fn parse_complete(&mut self) {
        self.empty(b'1');
    }

    pub fn bind_complete(&mut self) {
        self.empty(b'2');
    }

    pub fn close_complete(&mut self) {
        self.empty(b'3');
    }

    pub fn empty_query(&mut self) {
        self.empty(b'I');
    }

    pub fn portal_suspended(&mut self) {
        self.empty(b's');
    }

    pub fn ready(&mut self, status: u8) {
        self.put(&[b'Z', 0, 0, 0, 5, status]);
    }

    /// Takes back the last message, which [`Self::ready`] has written.
    pub fn retract_ready(&mut self) {
        if let [before @ .., b'Z', 0, 0, 0, 5, _] = &self.bytes[..] {
            self.bytes.truncate(before.len());
        }
    }

    pub fn command_complete(&mut self, tag: impl Display) {
        self.message(b'C', |body| write!(body, "{tag}\0").expect("a vector takes any bytes"));
    }

    /// Takes back the last message, if it says that a statement is complete.
    pub fn retract_completion(&mut self) {
        let mut at = 0;
        while let Some(message) = Frame::first(&self.bytes[at..]) {
            if at + message.size() == self.bytes.len() && matches!(message.tag, b'C' | b'I') {
                return self.bytes.truncate(at);
            }
            at += message.size();
        }
    }

    /// Takes back so many bytes, if they begin with the empty message that has this tag. Returns whether they do.
    pub fn retract(&mut self, tag: u8, bytes: usize) -> bool {
        let at = self
            .bytes
            .len()
            .checked_sub(bytes)
            .filter(|&at| self.bytes[at..].starts_with(&[tag, 0, 0, 0, 4]));
        at.inspect(|&at| self.bytes.truncate(at)).is_some()
    }

    pub fn parameter_description(&mut self, types: &[u32]) {
        self.message(b't', |body| {
            body.put_u16(types.len() as u16);
            types.iter().for_each(|&oid| body.put_u32(oid));
        });
    }

    /// RowDescription, or NoData.
    pub fn columns(&mut self, columns: Option<&[Column]>, formats: &Formats) {
        self.columns_of(columns, formats, |relation| relation);
    }

    /// The same, for a client that knows their tables by `shown` oids.
    pub fn columns_of(&mut self, columns: Option<&[Column]>, formats: &Formats, shown: impl Fn(u32) -> u32) {
        let Some(columns) = columns else { return self.empty(b'n') };
        self.message(b'T', |body| {
            body.put_u16(columns.len() as u16);
            for (index, column) in columns.iter().enumerate() {
                put_text(body, &column.name);
                let (relation, number) = column.source.map_or((0, 0), |it| (shown(it.0), it.1));
                body.put_u32(relation);
                body.put_i16(number);
                body.put_u32(column.shown_oid());
                body.put_i16(Type::from_oid(column.oid).map_or(-1, Type::length));
                body.put_i32(column.modifier);
                body.put_u16((formats.of(index) == Format::Binary).into());
            }
        });
    }

    pub fn rows(&mut self, answer: &Answer) {
        let width = answer.columns.as_ref().map_or(0, |columns| columns.len() as u16);
        let write = move |replies: &mut Self, row: Row| {
            replies.message(b'D', |body| {
                body.put_u16(width);
                body.put_slice(row.0);
            });
        };
        match answer.size_in_bytes() > UNCOUNTED_BYTES {
            true => self.rows_later(answer, write),
            false => answer.rows().for_each(|row| write(self, row)),
        }
    }

    pub fn copy_in(&mut self, format: Format, width: usize) {
        self.copy_response(b'G', format, width);
    }

    pub fn copy_out(&mut self, format: Format, width: usize) {
        self.copy_response(b'H', format, width);
    }

    pub fn copy_both(&mut self) {
        self.copy_response(b'W', Format::Text, 0);
    }

    fn copy_response(&mut self, tag: u8, format: Format, width: usize) {
        let code = u8::from(format == Format::Binary);
        self.message(tag, |body| {
            body.put_u8(code);
            body.put_u16(width as u16);
            (0..width).for_each(|_| body.put_u16(code.into()));
        });
    }

    pub fn copy_data(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        self.message(b'd', write);
    }

    pub fn copy_done(&mut self) {
        self.empty(b'c');
    }

    pub fn notification(&mut self, process: u32, channel: &str, payload: &str) {
        self.message(b'A', |body| {
            body.extend(process.to_be_bytes());
            put_text(body, channel);
            put_text(body, payload);
        });
    }

    pub fn parameter_status(&mut self, name: &str, value: &str) {
        self.message(b'S', |body| {
            put_text(body, name);
            put_text(body, value);
        });
    }

    pub fn authentication(&mut self, step: u32, data: &[u8]) {
        self.message(b'R', |body| {
            body.put_u32(step);
            body.put_slice(data);
        });
    }

    pub fn cancel_key(&mut self, process: u32, secret: u32) {
        self.message(b'K', |body| {
            body.put_u32(process);
            body.put_u32(secret);
        });
    }

    /// Tells a client that wants more that we speak 3.0, without these extensions.
    pub fn negotiate_version(&mut self, version: u32, extensions: &[&str]) {
        self.message(b'v', |body| {
            body.put_u32(version);
            body.put_u32(extensions.len() as u32);
            extensions.iter().for_each(|name| put_text(body, name));
        });
    }

    pub fn error(&mut self, severity: Severity, error: &SqlError) {
        let (tag, severity) = match severity {
            Severity::Notice(level) => (b'N', level.name()),
            Severity::Warning => (b'N', "WARNING"),
            Severity::Error => (b'E', "ERROR"),
            Severity::Fatal => (b'E', "FATAL"),
        };
        let details = error.details.as_deref();
        let position = details.and_then(|details| details.position).map(|position| position.to_string());
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(error.state.as_str())),
            (b'M', Some(&error.message)),
            (b'D', details.and_then(|details| details.detail.as_deref())),
            (b'H', error.hint.as_deref()),
            (b'P', position.as_deref()),
            (b'W', details.and_then(|details| details.context.as_deref())),
            (b's', details.and_then(|details| details.schema.as_deref())),
            (b'd', details.and_then(|details| details.data_type.as_deref())),
            (b't', details.and_then(|details| details.table.as_deref())),
            (b'c', details.and_then(|details| details.column.as_deref())),
            (b'n', details.and_then(|details| details.constraint.as_deref())),
            // Drivers prepare a statement again when the error names this routine of PostgreSQL's.
            (b'R', (error.message == Column::CHANGED).then_some("RevalidateCachedQuery")),
        ];
        self.message(tag, |body| {
            for (code, text) in fields.into_iter().filter_map(|(code, text)| Some((code, text?))) {
                body.push(code);
                put_text(body, text);
            }
            body.push(0);
        });
    }
}
