//! COPY's text, CSV and binary formats. Fields pass through as bytes: only the owner knows types.

mod read;
mod write;

pub use read::{BATCH_BYTES, Batch, MAX_BYTES, Reader};
use sql::{
    Format,
    scan::{CopyFormat, CopyOptions},
};
pub use write::{finish, write_slice};

const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

pub fn field_format(options: &CopyOptions) -> Format {
    if options.format == CopyFormat::Binary { Format::Binary } else { Format::Text }
}
