//! Rows for COPY TO STDOUT.

use bytes::BufMut;
use sql::{
    Answer, Row,
    scan::{CopyFormat, CopyOptions},
};

use super::{BINARY_SIGNATURE, field_format};
use crate::wire::Replies;

/// All but the last slice have at least one row.
pub fn write_slice(replies: &mut Replies, answer: &Answer, options: &CopyOptions, is_first: bool) {
    let columns = answer.columns.as_deref().unwrap_or_default();
    if is_first {
        replies.copy_out(field_format(options), columns.len());
    }
    if options.format == CopyFormat::Binary {
        let (width, mut rest) = (columns.len() as u16, answer.clone());
        let put_row = move |data: &mut Vec<u8>, row: Row| {
            data.put_u16(width);
            data.put_slice(row.0);
        };
        // Drivers expect the header in one message with what follows it.
        for first in rest.split_off_rows(is_first.into()).rows() {
            replies.copy_data(|data| {
                put_header(data);
                put_row(data, first);
            });
        }
        replies.rows_later(&rest, move |replies, row| replies.copy_data(|data| put_row(data, row)));
    } else {
        if options.header && is_first {
            let names = columns.iter().map(|column| Some(column.name.as_bytes()));
            replies.copy_data(|data| line(data, names, &[], options));
        }
        let is_forced = |name: &str| {
            options.force_quote.as_ref().is_some_and(|all| all.is_empty() || all.iter().any(|it| it == name))
        };
        let (forced, options) =
            (Vec::from_iter(columns.iter().map(|column| is_forced(&column.name))), options.clone());
        replies.rows_later(answer, move |replies, row| {
            replies.copy_data(|data| line(data, row.fields(), &forced, &options))
        });
    }
}

pub fn finish(replies: &mut Replies, count: u64, options: &CopyOptions) {
    if options.format == CopyFormat::Binary {
        replies.copy_data(|data| {
            if count == 0 {
                put_header(data);
            }
            data.put_i16(-1);
        });
    }
    replies.copy_done();
    replies.command_complete(format_args!("COPY {count}"));
}

fn put_header(data: &mut Vec<u8>) {
    data.put_slice(BINARY_SIGNATURE);
    data.put_u64(0);
}

/// `forced` says which fields are always quoted.
fn line<'a>(
    data: &mut Vec<u8>,
    fields: impl Iterator<Item = Option<&'a [u8]>>,
    forced: &[bool],
    options: &CopyOptions,
) {
    let start = data.len();
    for (index, field) in fields.enumerate() {
        data.extend((index > 0).then_some(options.delimiter));
        match (field, options.format) {
            (None, _) => data.put_slice(options.null.as_bytes()),
            (Some(field), CopyFormat::Csv) => {
                csv_field(data, field, forced.get(index) == Some(&true), options)
            }
            (Some(field), _) => text_field(data, field, options),
        }
    }
    if let Some(encoding) = &options.encoding {
        let text = data.split_off(start);
        data.extend(encoding.encode(&text).unwrap_or(text));
    }
    data.push(b'\n');
}

fn text_field(data: &mut Vec<u8>, field: &[u8], options: &CopyOptions) {
    for &byte in field {
        match byte {
            0x08..=0x0d => data.extend([b'\\', b"btnvfr"[usize::from(byte - 0x08)]]),
            _ if byte == b'\\' || byte == options.delimiter => data.extend([b'\\', byte]),
            _ => data.push(byte),
        }
    }
}

fn csv_field(data: &mut Vec<u8>, field: &[u8], is_forced: bool, options: &CopyOptions) {
    let special = [options.delimiter, options.quote, b'\n', b'\r'];
    if !is_forced
        && field != options.null.as_bytes()
        && field != b"\\."
        && !field.iter().any(|byte| special.contains(byte))
    {
        return data.put_slice(field);
    }
    data.push(options.quote);
    for &byte in field {
        data.extend((byte == options.quote || byte == options.escape).then_some(options.escape));
        data.push(byte);
    }
    data.push(options.quote);
}
