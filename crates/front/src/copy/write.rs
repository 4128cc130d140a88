//! Rows for COPY TO STDOUT.

use bytes::BufMut;
use sql::{
    Answer, Row,
    scan::{CopyFormat, CopyOptions},
};

use super::{BINARY_SIGNATURE, field_format};
use crate::wire::Replies;

pub fn write(replies: &mut Replies, answer: &Answer, options: &CopyOptions) {
    let columns = answer.columns.as_deref().unwrap_or_default();
    replies.copy_out(field_format(options), columns.len());
    if options.format == CopyFormat::Binary {
        // Drivers expect the header in one message with what follows it.
        let mut header = [BINARY_SIGNATURE, &[0; 8]].concat();
        let (width, mut rest) = (columns.len() as u16, answer.clone());
        let put_row = move |data: &mut Vec<u8>, row: Row| {
            data.put_u16(width);
            data.put_slice(row.0);
        };
        for first in rest.split_off_rows(1).rows() {
            replies.copy_data(|data| {
                data.append(&mut header);
                put_row(data, first);
            });
        }
        replies.rows_later(&rest, move |replies, row| replies.copy_data(|data| put_row(data, row)));
        replies.copy_data(|data| {
            data.append(&mut header);
            data.put_i16(-1);
        });
    } else {
        if options.header {
            let names = columns.iter().map(|column| Some(column.name.as_bytes()));
            replies.copy_data(|data| line(data, names, options));
        }
        let options = options.clone();
        replies.rows_later(answer, move |replies, row| {
            replies.copy_data(|data| line(data, row.fields(), &options))
        });
    }
    replies.copy_done();
    replies.command_complete(format_args!("COPY {}", answer.count));
}

fn line<'a>(data: &mut Vec<u8>, fields: impl Iterator<Item = Option<&'a [u8]>>, options: &CopyOptions) {
    for (index, field) in fields.enumerate() {
        data.extend((index > 0).then_some(options.delimiter));
        match (field, options.format) {
            (None, _) => data.put_slice(options.null.as_bytes()),
            (Some(field), CopyFormat::Csv) => csv_field(data, field, options),
            (Some(field), _) => text_field(data, field, options),
        }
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

fn csv_field(data: &mut Vec<u8>, field: &[u8], options: &CopyOptions) {
    let special = [options.delimiter, options.quote, b'\n', b'\r'];
    if field != options.null.as_bytes() && field != b"\\." && !field.iter().any(|byte| special.contains(byte))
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
