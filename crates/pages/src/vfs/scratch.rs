//! SQLite's temporary files, for sorts and intermediate tables. They are kept in memory, and charged to
//! the statement's account as scratch space.

use account::Use;

use super::file::Refusal;

/// A file grows by blocks, so that it is never copied and holds little more than its length.
const BLOCK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Scratch {
    /// Zeros beyond the length.
    blocks: Vec<Box<[u8]>>,
    length: usize,
}

impl Scratch {
    pub fn len(&self) -> u64 {
        self.length as u64
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Refusal> {
        account::spend_on(buffer.len())?;
        let (mut at, end) = (offset as usize, offset as usize + buffer.len());
        let mut rest = buffer;
        while let Some(block) = self.blocks.get(at / BLOCK_BYTES).filter(|_| !rest.is_empty()) {
            let (from, length) = (at % BLOCK_BYTES, rest.len().min(BLOCK_BYTES - at % BLOCK_BYTES));
            rest[..length].copy_from_slice(&block[from..from + length]);
            (at, rest) = (at + length, &mut rest[length..]);
        }
        rest.fill(0);
        if end > self.length { Err(Refusal::PastTheEnd) } else { Ok(()) }
    }

    pub fn write(&mut self, offset: u64, mut bytes: &[u8]) -> Result<(), Refusal> {
        account::spend_on(bytes.len())?;
        let (mut at, end) = (offset as usize, offset as usize + bytes.len());
        while self.blocks.len() * BLOCK_BYTES < end {
            self.blocks.push(vec![0; BLOCK_BYTES].into());
            account::attribute(BLOCK_BYTES as isize, Use::Scratch);
            account::review()?;
        }
        while !bytes.is_empty() {
            let (from, length) = (at % BLOCK_BYTES, bytes.len().min(BLOCK_BYTES - at % BLOCK_BYTES));
            self.blocks[at / BLOCK_BYTES][from..from + length].copy_from_slice(&bytes[..length]);
            (at, bytes) = (at + length, &bytes[length..]);
        }
        self.length = self.length.max(end);
        Ok(())
    }

    pub fn truncate(&mut self, length: u64) {
        self.length = self.length.min(length as usize);
        let freed = self.blocks.drain(self.length.div_ceil(BLOCK_BYTES)..).count();
        account::attribute(-((freed * BLOCK_BYTES) as isize), Use::Scratch);
        if let Some(block) = self.blocks.get_mut(self.length / BLOCK_BYTES) {
            block[self.length % BLOCK_BYTES..].fill(0);
        }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.truncate(0);
    }
}
