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

/// What a reader of a shard's history takes from each change.
pub trait Extract: Clone + Send + Sync {
    /// `previous` is the stamp of the change before. `keep` is given a part of `logged`.
    fn of(previous: Stamp, stamp: Stamp, logged: &[u8], keep: impl FnOnce(&[u8]) -> Bytes) -> Option<Self>;

    fn stamp(&self) -> Stamp;

    /// What it takes once all that it names has been fetched.
    fn size_in_bytes(&self) -> usize;

    /// Only says that there was a change.
    fn withheld(&self) -> Self;

    /// Says that the shard's changes from this stamp on cannot be read, if its reader can go on without them.
    fn gap(_stamp: Stamp, _why: &str) -> Option<Self> {
        None
    }
}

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

    /// Reads only the blocks that have such changes, and the one before. The first of all follows the stamp `previous`.
    pub(crate) fn between<T: Extract>(&self, after: Stamp, through: Stamp, mut previous: Stamp) -> Vec<T> {
        let begun_by =
            |moment| self.blocks.partition_point(|it| each(it).next().is_some_and(|it| it.0 <= moment));
        let within = |block| each(block).take_while(|(stamp, _)| *stamp <= through);
        let mut found = Vec::new();
        let is_all_open = each(&self.open_block).next().is_some_and(|it| it.0 <= after);
        let closed =
            if is_all_open { 0..0 } else { begun_by(after).saturating_sub(1)..begun_by(through.max(after)) };
        for block in &self.blocks[closed] {
            found.extend(extract(within(block), after, &mut previous, |part| block.slice_ref(part)));
        }
        found.extend(extract(within(&self.open_block), after, &mut previous, Bytes::copy_from_slice));
        found
    }

    pub(crate) fn stamps(&self) -> impl Iterator<Item = Stamp> {
        self.iter().map(|(stamp, _)| stamp)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Stamp, &[u8])> {
        self.blocks.iter().map(|block| &block[..]).chain([&self.open_block[..]]).flat_map(each)
    }

    pub fn packed(&self) -> Bytes {
        let blocks = self.blocks.iter().map(|block| &block[..]).chain([&self.open_block[..]]);
        blocks.collect::<Vec<_>>().concat().into()
    }
}

/// From those `changes` that are after `moment`. It leaves `previous` at the last stamp of all.
pub(crate) fn extract<'c, T: Extract>(
    changes: impl Iterator<Item = (Stamp, &'c [u8])>,
    moment: Stamp,
    previous: &mut Stamp,
    keep: impl Fn(&[u8]) -> Bytes,
) -> impl Iterator<Item = T> {
    changes.filter_map(move |(stamp, logged)| {
        let previous = std::mem::replace(previous, stamp);
        if stamp > moment { T::of(previous, stamp, logged, &keep) } else { None }
    })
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
    use crate::Logged;

    #[test]
    fn any_span_has_its_changes_and_each_names_the_one_before() {
        let mut changes = Changes::default();
        (1..=30).for_each(|number| changes.push(2 * number, &[0; BLOCK_BYTES / 4]));
        for (after, through) in (0..64).flat_map(|after| (0..64).map(move |through| (after, through))) {
            let found = changes.between::<Logged>(after, through, 0);
            let expected =
                (1..=30).map(|it| (2 * it - 2, 2 * it)).filter(|it| after < it.1 && it.1 <= through);
            assert!(found.iter().map(|it| (it.previous, it.stamp)).eq(expected), "{after} to {through}");
        }
    }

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
