//! Where two versions of a page differ. Most of a page has not changed, so it is read whole only once.

use crate::page::PAGE_SIZE;

pub const BLOCK_BYTES: usize = PAGE_SIZE / u64::BITS as usize;
/// The C library compares so much with the processor's widest instructions, in the time that we take for one block.
const STRIDE_BYTES: usize = 4 * BLOCK_BYTES;

#[derive(Clone, Copy)]
pub struct Comparison<'a> {
    pub old: &'a [u8],
    pub new: &'a [u8],
    /// A bit for each block that differs.
    pub blocks: u64,
}

impl<'a> Comparison<'a> {
    /// They have one length, which is a page's at most.
    pub fn of(old: &'a [u8], new: &'a [u8]) -> Self {
        assert!(old.len() == new.len() && new.len() <= PAGE_SIZE);
        let ((old_strides, _), (new_strides, rest)) =
            (old.as_chunks::<STRIDE_BYTES>(), new.as_chunks::<STRIDE_BYTES>());
        let mut blocks = 0;
        for (stride, (old, new)) in old_strides.iter().zip(new_strides).enumerate() {
            if old != new {
                let pairs = old.as_chunks().0.iter().zip(new.as_chunks().0);
                let own = pairs.rev().fold(0, |bits, (old, new)| bits << 1 | u64::from(differ(old, new)));
                blocks |= own << (stride * STRIDE_BYTES / BLOCK_BYTES);
            }
        }
        // The file's header is no whole stride, and is simply searched.
        for start in (new.len() - rest.len()..new.len()).step_by(BLOCK_BYTES) {
            blocks |= 1 << (start / BLOCK_BYTES);
        }
        Self { old, new, blocks }
    }

    /// The bits of the block that has this byte, and of all later ones.
    pub fn blocks_from(&self, at: usize) -> u64 {
        self.blocks.unbounded_shr((at / BLOCK_BYTES) as u32)
    }

    pub fn first_difference(&self, mut from: usize) -> Option<usize> {
        while from < self.new.len() && self.blocks_from(from) != 0 {
            let block = from / BLOCK_BYTES + self.blocks_from(from).trailing_zeros() as usize;
            let (start, end) = (from.max(block * BLOCK_BYTES), self.new.len().min((block + 1) * BLOCK_BYTES));
            from = start + common_prefix(&self.old[start..end], &self.new[start..end]);
            if from < end {
                return Some(from);
            }
        }
        None
    }
}

/// `!=` would call the C library.
fn differ(old: &[u8; BLOCK_BYTES], new: &[u8; BLOCK_BYTES]) -> bool {
    let words = old.as_chunks().0.iter().zip(new.as_chunks().0);
    words.fold(0, |all, (old, new)| all | (u64::from_ne_bytes(*old) ^ u64::from_ne_bytes(*new))) != 0
}

/// How many of their first bytes are the same.
pub fn common_prefix(old: &[u8], new: &[u8]) -> usize {
    let words = old.as_chunks::<8>().0.iter().zip(new.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(old, new)| old == new).count();
    whole + old[whole..].iter().zip(&new[whole..]).take_while(|(old, new)| old == new).count()
}
