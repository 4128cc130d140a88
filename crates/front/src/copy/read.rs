//! Rows of COPY FROM STDIN. A client may cut its data anywhere, even inside a field.

use memchr::{memchr2, memchr3};
use sql::{
    Arguments, Column, Lines,
    scan::{CopyFormat, CopyOptions},
};
use values::{Result, SqlError, fail};

use super::{BINARY_SIGNATURE, field_format};
use crate::wire::Fields;

const END_MARKER: &[u8] = b"\\.";
/// Rows are handed on in statements of about this size.
pub const BATCH_BYTES: usize = 1 << 20;
/// A COPY is one transaction. Unless its rows can be staged, they are all held in memory until it commits.
pub const MAX_BYTES: usize = 256 << 20;

/// The first line says how they all end.
#[derive(Clone, Copy, PartialEq)]
enum LineEnd {
    Newline,
    Return,
    Both,
}

/// What the options say of one column.
struct Target {
    name: String,
    force_null: bool,
    force_not_null: bool,
}

/// The fields of whole rows, and how many rows came before them.
pub type Batch = (Arguments, u64);

pub struct Reader {
    table: String,
    targets: Vec<Target>,
    /// How many have ended, inside quotes too.
    whole_lines: u64,
    pub lines: Lines,
    options: CopyOptions,
    /// The columns' types.
    types: Vec<u32>,
    /// The start of a row whose end has not come.
    partial: Vec<u8>,
    in_quotes: bool,
    after_escape: bool,
    line_end: Option<LineEnd>,
    /// The last byte was a carriage return that ended a line, and a newline may belong to it.
    after_return: bool,
    header_due: bool,
    ended: bool,
    field: Vec<u8>,
    batch: Arguments,
    rows_before_batch: u64,
    full_batches: Vec<Batch>,
    full_bytes: usize,
    rows: u64,
}

impl Reader {
    pub fn new(options: CopyOptions, table: &str, columns: &[Column], types: Vec<u32>) -> Self {
        let target = |Column { name, .. }: &Column| Target {
            name: name.to_string(),
            force_null: options.force_null.iter().any(|it| **it == **name),
            force_not_null: options.force_not_null.iter().any(|it| **it == **name),
        };
        Self {
            table: table.into(),
            targets: columns.iter().map(target).collect(),
            whole_lines: 0,
            lines: Lines::default(),
            rows_before_batch: 0,
            header_due: options.header || options.format == CopyFormat::Binary,
            options,
            types,
            partial: Vec::new(),
            in_quotes: false,
            after_escape: false,
            line_end: None,
            after_return: false,
            ended: false,
            field: Vec::new(),
            batch: Arguments::default(),
            full_batches: Vec::new(),
            full_bytes: 0,
            rows: 0,
        }
    }

    /// Says where in the file it met an error.
    pub fn blame(&self, error: SqlError) -> SqlError {
        Lines::blame(error, &self.table, &format!("line {}", self.whole_lines + 1), None)
    }

    pub fn read(&mut self, data: &[u8]) -> Result<()> {
        let mut partial = std::mem::take(&mut self.partial);
        if self.options.format == CopyFormat::Binary {
            partial.extend_from_slice(data);
            let used = self.binary_rows(&partial)?;
            partial.drain(..used);
        } else {
            let mut rest = data;
            loop {
                partial.extend_from_slice(
                    rest.split_off(..self.plain_bytes(rest, &partial)).unwrap_or_default(),
                );
                let Some(&byte) = rest.split_off_first() else { break };
                if self.completes_line_end(byte)? || self.ended {
                    continue;
                } else if self.ends_line(byte, &partial)? {
                    self.line(&partial)?;
                    partial.clear();
                    self.whole_lines += 1;
                } else {
                    partial.push(byte);
                }
            }
        }
        self.partial = partial;
        self.check_size()
    }

    /// The fields of all rows, in batches of whole rows.
    pub fn finish(&mut self) -> Result<Vec<Batch>> {
        let last = std::mem::take(&mut self.partial);
        self.completes_line_end(0)?;
        match self.options.format {
            CopyFormat::Binary if self.header_due => {
                fail!(BAD_COPY_FORMAT, "COPY file signature not recognized")
            }
            _ if last.is_empty() || self.ended => {}
            CopyFormat::Binary => fail!(BAD_COPY_FORMAT, "unexpected EOF in COPY data"),
            _ if self.in_quotes => fail!(BAD_COPY_FORMAT, "unterminated CSV quoted field"),
            // Without a line end after it, the marker is a value.
            CopyFormat::Csv if last == END_MARKER => self.row(&last)?,
            _ => self.line(&last)?,
        }
        // A header that never came counts as an empty line. A failed export leaves such a file.
        if self.header_due && self.options.checks_header {
            self.row(b"")?;
        }
        self.end_batch();
        Ok(std::mem::take(&mut self.full_batches))
    }

    /// The oldest batches, as many as come to about `bytes`.
    pub fn take_batches(&mut self, bytes: usize) -> Vec<Batch> {
        let count = self.full_batches.len().min(bytes / BATCH_BYTES);
        let batches = Vec::from_iter(self.full_batches.drain(..count));
        self.full_bytes -= batches.iter().map(|(fields, _)| fields.size_in_bytes()).sum::<usize>();
        batches
    }

    pub fn size_in_bytes(&self) -> usize {
        self.full_bytes + self.batch.size_in_bytes() + self.partial.len()
    }

    fn check_size(&self) -> Result<()> {
        if self.size_in_bytes() > MAX_BYTES {
            fail!(LIMIT_EXCEEDED, "one COPY may hold at most {} MiB", MAX_BYTES >> 20);
        }
        Ok(())
    }

    /// How many of the bytes that follow `line` only lengthen it.
    fn plain_bytes(&self, data: &[u8], line: &[u8]) -> usize {
        let CopyOptions { quote, escape, format, .. } = self.options;
        let special = match format {
            _ if self.after_escape || self.after_return || self.ended || line == END_MARKER => Some(0),
            CopyFormat::Csv if self.in_quotes => memchr3(b'\n', quote, escape, data),
            CopyFormat::Csv => memchr3(b'\n', b'\r', quote, data),
            _ => memchr3(b'\n', b'\r', b'\\', data),
        };
        special.unwrap_or(data.len())
    }

    /// Whether this is the newline of a line that its carriage return has ended already.
    fn completes_line_end(&mut self, byte: u8) -> Result<bool> {
        if !std::mem::take(&mut self.after_return) {
            return Ok(false);
        }
        self.check_line_end(if byte == b'\n' { LineEnd::Both } else { LineEnd::Return })?;
        Ok(byte == b'\n')
    }

    /// Any other line end is either a mistake or a part of a field, and we must not guess which.
    fn check_line_end(&mut self, found: LineEnd) -> Result<()> {
        if *self.line_end.get_or_insert(found) != found {
            let kind = if self.options.format == CopyFormat::Csv { "unquoted" } else { "literal" };
            let byte = if found == LineEnd::Newline { "newline" } else { "carriage return" };
            fail!(BAD_COPY_FORMAT, "{kind} {byte} found in data");
        }
        Ok(())
    }

    /// Takes the byte that follows `line`.
    fn ends_line(&mut self, byte: u8, line: &[u8]) -> Result<bool> {
        let CopyOptions { quote, escape, format, .. } = self.options;
        let escaped = std::mem::take(&mut self.after_escape);
        match format {
            CopyFormat::Text if escaped && byte == b'.' && line.len() > 1 => return misplaced_end(),
            _ if escaped => return Ok(false),
            CopyFormat::Text if line == END_MARKER && !matches!(byte, b'\r' | b'\n') => {
                return misplaced_end();
            }
            CopyFormat::Csv if byte == quote => self.in_quotes = !self.in_quotes,
            CopyFormat::Csv => self.after_escape = self.in_quotes && byte == escape,
            _ => self.after_escape = byte == b'\\',
        }
        match byte {
            _ if self.in_quotes => {
                self.whole_lines += u64::from(byte == b'\n');
                return Ok(false);
            }
            b'\n' => self.check_line_end(LineEnd::Newline)?,
            b'\r' => self.after_return = true,
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn line(&mut self, line: &[u8]) -> Result<()> {
        self.ended = line == END_MARKER;
        if self.ended { Ok(()) } else { self.row(line) }
    }

    fn row(&mut self, line: &[u8]) -> Result<()> {
        let decoded = self.options.encoding.as_ref().map(|encoding| encoding.decode(line)).transpose()?;
        let mut rest = decoded.as_ref().map_or(line, String::as_bytes);
        // The header too: all of a file in another encoding can arrive as one line.
        values::utf8(rest).map_err(|error| match rest.contains(&0) || rest.starts_with(b"\xff\xfe") {
            true => error.with_hint("If the file is in UTF-16, convert it to UTF-8 first, as with iconv."),
            false => {
                error.with_hint("If the file is not in UTF-8, name its encoding, as in ENCODING 'WIN1252'.")
            }
        })?;
        let is_header = std::mem::take(&mut self.header_due);
        if is_header && !self.options.checks_header {
            return Ok(());
        }
        for (at, Target { name, force_null, force_not_null }) in self.targets.iter().enumerate() {
            if at > 0 && rest.split_off_first().is_none() {
                fail!(BAD_COPY_FORMAT, "missing data for column \"{name}\"");
            }
            self.field.clear();
            let length = match self.options.format {
                CopyFormat::Csv => csv_field(rest, &self.options, &mut self.field),
                _ => text_field(rest, self.options.delimiter, &mut self.field),
            };
            let null = self.options.null.as_bytes();
            let is_null =
                if rest[..length] == *null { !force_not_null } else { *force_null && self.field == null };
            rest = &rest[length..];
            if !is_header {
                self.batch.push_parameter(0, field_format(&self.options), (!is_null).then_some(&self.field));
            } else if self.field != name.as_bytes() {
                let (number, found) = (at + 1, String::from_utf8_lossy(&self.field));
                fail!(
                    BAD_COPY_FORMAT,
                    "column name mismatch in header line field {number}: got {found:?}, expected \"{name}\""
                );
            }
        }
        if !rest.is_empty() {
            fail!(BAD_COPY_FORMAT, "extra data after last expected column");
        }
        if is_header { Ok(()) } else { self.end_row() }
    }

    /// Takes the whole rows at the start of `data`, and returns their size.
    fn binary_rows(&mut self, data: &[u8]) -> Result<usize> {
        let mut rest = Fields(data);
        if self.header_due {
            let (Ok(signature), Ok(flags), Ok(extension)) =
                (rest.bytes(BINARY_SIGNATURE.len()), rest.integer(), rest.nullable())
            else {
                return Ok(0);
            };
            if signature != BINARY_SIGNATURE {
                fail!(BAD_COPY_FORMAT, "COPY file signature not recognized");
            } else if flags >> 16 != 0 || extension.is_none() {
                // The upper flags say that the rows are laid out in another way.
                fail!(BAD_COPY_FORMAT, "invalid COPY file header");
            }
            self.header_due = false;
        }
        while !self.ended {
            let mut row = rest;
            match row.count() {
                Err(_) => return Ok(data.len() - rest.0.len()),
                Ok(0xffff) => (self.ended, rest) = (true, row),
                Ok(count) if count != self.types.len() => {
                    fail!(BAD_COPY_FORMAT, "row field count is {count}, expected {}", self.types.len())
                }
                Ok(count) => {
                    let mut ahead = row;
                    if !(0..count).all(|_| ahead.nullable().is_ok()) {
                        return Ok(data.len() - rest.0.len());
                    }
                    for &oid in &self.types {
                        self.batch.push_parameter(oid, field_format(&self.options), row.nullable()?);
                    }
                    rest = row;
                    self.end_row()?;
                    self.whole_lines += 1;
                }
            }
        }
        if !rest.0.is_empty() {
            fail!(BAD_COPY_FORMAT, "received copy data after EOF marker");
        }
        Ok(data.len())
    }

    fn end_batch(&mut self) {
        self.full_batches.push((
            std::mem::take(&mut self.batch),
            std::mem::replace(&mut self.rows_before_batch, self.rows),
        ));
    }

    fn end_row(&mut self) -> Result<()> {
        // A row without fields would otherwise leave no trace.
        if self.types.is_empty() {
            self.batch.push_parameter(0, field_format(&self.options), None);
        }
        self.rows += 1;
        self.lines.note(self.rows, self.whole_lines + 1);
        if self.batch.size_in_bytes() >= BATCH_BYTES {
            self.full_bytes += self.batch.size_in_bytes();
            self.end_batch();
        }
        self.check_size()
    }
}

fn misplaced_end<T>() -> Result<T> {
    fail!(BAD_COPY_FORMAT, "end-of-copy marker is not alone on its line")
}

/// Resolves the escapes of the field at the start of `line`, and returns its length there.
fn text_field(line: &[u8], delimiter: u8, field: &mut Vec<u8>) -> usize {
    let mut rest = line;
    loop {
        let plain = memchr2(delimiter, b'\\', rest).unwrap_or(rest.len());
        field.extend_from_slice(rest.split_off(..plain).unwrap_or_default());
        let (byte, length) = match *rest {
            [] | [b'\\'] => return line.len(),
            [byte, ..] if byte == delimiter => return line.len() - rest.len(),
            [b'\\', b'0'..=b'7', ..] => number(rest, 1, 3, 8),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => number(rest, 2, 2, 16),
            [b'\\', letter, ..] => {
                (b"btnvfr".iter().position(|&known| known == letter).map_or(letter, |at| 0x08 + at as u8), 2)
            }
            [byte, ..] => (byte, 1),
        };
        field.push(byte);
        rest = &rest[length..];
    }
}

/// The byte that up to `most` digits from `start` on spell, and where they end.
fn number(escape: &[u8], start: usize, most: usize, radix: u32) -> (u8, usize) {
    let digits = escape[start..].iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
    let (value, end) = digits.fold((0, start), |(value, end), digit| (value * radix + digit, end + 1));
    (value as u8, end)
}

fn csv_field(line: &[u8], options: &CopyOptions, field: &mut Vec<u8>) -> usize {
    let (mut at, mut in_quotes) = (0, false);
    loop {
        let plain = memchr3(options.delimiter, options.quote, options.escape, &line[at..]);
        let end = plain.map_or(line.len(), |plain| at + plain);
        field.extend_from_slice(&line[std::mem::replace(&mut at, end)..end]);
        match line[at..] {
            [] => return at,
            [byte, ..] if byte == options.delimiter && !in_quotes => return at,
            [escape, byte, ..]
                if in_quotes && escape == options.escape && (byte == options.quote || byte == escape) =>
            {
                field.push(byte);
                at += 1;
            }
            [byte, ..] if byte == options.quote => in_quotes = !in_quotes,
            [byte, ..] => field.push(byte),
        }
        at += 1;
    }
}
