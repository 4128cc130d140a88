//! SQLite's temporary files, for sorts and intermediate tables, kept in bounded memory.
//!
//! `temp_store = MEMORY` would keep them off the disk too, but lets one query take all the memory.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::file::Refusal;

const MAX_FILE_BYTES: usize = 256 << 20;
const MAX_TOTAL_BYTES: usize = 1 << 30;

static TOTAL_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
pub struct Scratch(Vec<u8>);

impl Scratch {
    pub fn len(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Refusal> {
        let rest = self.0.get(offset as usize..).unwrap_or_default();
        let length = rest.len().min(buffer.len());
        buffer[..length].copy_from_slice(&rest[..length]);
        buffer[length..].fill(0);
        if length < buffer.len() { Err(Refusal::PastTheEnd) } else { Ok(()) }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Refusal> {
        let end = offset as usize + bytes.len();
        if let Some(growth @ 1..) = end.checked_sub(self.0.len()) {
            let grown = |total| Some(total + growth).filter(|&total| total <= MAX_TOTAL_BYTES);
            if end > MAX_FILE_BYTES
                || TOTAL_BYTES.try_update(Ordering::Relaxed, Ordering::Relaxed, grown).is_err()
            {
                return Err(Refusal::TooLarge);
            }
            self.0.resize(end, 0);
        }
        self.0[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    pub fn truncate(&mut self, length: u64) {
        TOTAL_BYTES.fetch_sub(self.0.len().saturating_sub(length as usize), Ordering::Relaxed);
        self.0.truncate(length as usize);
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.truncate(0);
    }
}
