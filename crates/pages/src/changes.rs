//! The changes that lead from one snapshot to the next, packed end to end.
//!
//! ```text
//! change = stamp: u64, length: u32, the delta as it was logged
//! ```
//!
//! An owner keeps them for minutes, a million at a time. As separate allocations they would take three times the memory.

use bytes::{Buf, BufMut, Bytes};

/// When a change took effect. Here it is only a number that rises.
pub type Stamp = u64;

/// The most that a clone copies.
const BLOCK_BYTES: usize = 32 << 10;

#[derive(Clone, Default)]
pub struct Changes {
    blocks: Vec<Bytes>,
    open_block: Vec<u8>,
    len: usize,
}

impl Changes {
    pub fn push(&mut self, stamp: Stamp, logged: &[u8]) {
        let before = self.open_block.len();
        self.open_block.put_u64_le(stamp);
        self.open_block.put_u32_le(logged.len().try_into().expect("a large delta is staged"));
        self.open_block.put_slice(logged);
        self.len += self.open_block.len() - before;
        if self.open_block.len() >= BLOCK_BYTES {
            self.blocks.push(std::mem::take(&mut self.open_block).into_boxed_slice().into());
        }
    }

    /// In bytes.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory_bytes(&self) -> usize {
        self.len - self.open_block.len() + self.open_block.capacity()
    }

    /// Drops the changes that it held when it was `len` bytes long.
    pub fn forget(&mut self, mut len: usize) {
        self.len -= len;
        self.blocks.retain_mut(|block| {
            let forgotten = len.min(block.len());
            block.advance(forgotten);
            len -= forgotten;
            !block.is_empty()
        });
        self.blocks.shrink_to_fit();
        self.open_block = self.open_block[len..].to_vec();
    }

    pub fn packed(&self) -> Bytes {
        let blocks = self.blocks.iter().map(|block| &block[..]).chain([&self.open_block[..]]);
        blocks.collect::<Vec<_>>().concat().into()
    }
}

/// `None` if they are malformed.
pub fn unpack(mut packed: Bytes) -> Option<Vec<(Stamp, Bytes)>> {
    let mut changes = Vec::new();
    while !packed.is_empty() {
        let (stamp, length) = (packed.try_get_u64_le().ok()?, packed.try_get_u32_le().ok()? as usize);
        changes.push((stamp, (length <= packed.len()).then(|| packed.split_to(length))?));
    }
    changes.is_sorted_by_key(|(stamp, _)| *stamp).then_some(changes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_came_after_a_clone_is_left_wherever_the_blocks_end() {
        let change = |stamp: Stamp| (stamp, Bytes::from(vec![stamp as u8; 1000 + stamp as usize]));
        for cloned_at in 0..100 {
            let (mut changes, mut len) = (Changes::default(), 0);
            for (stamp, logged) in (0..100).map(change) {
                len = if stamp == cloned_at { changes.len() } else { len };
                changes.push(stamp, &logged);
            }
            changes.forget(len);
            assert_eq!(unpack(changes.packed()), Some((cloned_at..100).map(change).collect()));
        }
    }
}
