//! The changes that lead from one snapshot to the next, packed end to end.
//!
//! ```text
//! change = stamp: u64, length: u32, the delta as it was logged
//! ```
//!
//! An owner keeps them for minutes, a million at a time. As separate allocations they would take three times the memory.

use bytes::{Buf, BufMut, Bytes};

use crate::rows::Rows;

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

    /// Reads only the blocks that have later changes, and the one before.
    pub(crate) fn rows_after(&self, moment: Stamp) -> Vec<Rows> {
        let earlier =
            self.blocks.partition_point(|block| each(block).next().is_some_and(|it| it.0 <= moment));
        let later = |block| each(block).filter(|(stamp, _)| *stamp > moment);
        let closed = self.blocks[earlier.saturating_sub(1)..].iter().flat_map(|block| {
            later(block).filter_map(|(stamp, logged)| Rows::of(stamp, logged, |part| block.slice_ref(part)))
        });
        let open = later(&self.open_block)
            .filter_map(|(stamp, logged)| Rows::of(stamp, logged, Bytes::copy_from_slice));
        closed.chain(open).collect()
    }

    pub(crate) fn stamps(&self) -> impl Iterator<Item = Stamp> {
        let blocks = self.blocks.iter().map(|block| &block[..]).chain([&self.open_block[..]]);
        blocks.flat_map(each).map(|(stamp, _)| stamp)
    }

    pub fn packed(&self) -> Bytes {
        let blocks = self.blocks.iter().map(|block| &block[..]).chain([&self.open_block[..]]);
        blocks.collect::<Vec<_>>().concat().into()
    }
}

fn take<'p>(packed: &mut &'p [u8]) -> Option<(Stamp, &'p [u8])> {
    let (stamp, length) = (packed.try_get_u64_le().ok()?, packed.try_get_u32_le().ok()? as usize);
    Some((stamp, packed.split_off(..length)?))
}

fn each(mut packed: &[u8]) -> impl Iterator<Item = (Stamp, &[u8])> {
    std::iter::from_fn(move || take(&mut packed))
}

/// `None` if they are malformed.
pub fn unpack(packed: Bytes) -> Option<Vec<(Stamp, Bytes)>> {
    let (mut changes, mut rest) = (Vec::new(), &packed[..]);
    while !rest.is_empty() {
        let (stamp, logged) = take(&mut rest)?;
        changes.push((stamp, packed.slice_ref(logged)));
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
