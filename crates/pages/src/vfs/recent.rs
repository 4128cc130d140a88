//! The blocks that a serving thread freed last, which it uses again first.
//!
//! mimalloc hands out all the other free blocks of a page before one that was just freed. A transaction
//! makes some 140 allocations, most of which live for a microsecond, and so nearly each was a miss in
//! the processor's cache. A block that was freed a moment ago is still there.
//!
//! Transactions end in crowds, when a log write returns, and begin one by one. So a worker keeps enough
//! blocks to carry over from one crowd to the next.
//!
//! Small blocks are always allocated at the full size of their class, so that any block of a class can
//! stand in for any other, whichever thread made it.

use std::{alloc::Layout, cell::Cell, ptr};

/// A page of a database, with what is kept beside it.
const LARGEST_BYTES: usize = 5 << 10;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).index + 1;
const MOST_BLOCKS: usize = 511;
/// How much of the next block is fetched into the cache, while the caller fills the one that it was given.
const PREFETCHED_BYTES: usize = 512;

/// How much a thread keeps.
#[derive(Clone, Copy)]
pub enum Keep {
    /// About 250 KiB at most.
    Little,
    /// About 5 MiB at most.
    Much,
}

impl Keep {
    fn blocks_of(self, class: Class) -> usize {
        match self {
            Self::Little => ((16 << 10) / class.bytes).min(15),
            Self::Much => ((256 << 10) / class.bytes).min(MOST_BLOCKS),
        }
    }
}

/// As in mimalloc, sizes go up by 16 bytes at first and then by four steps to each doubling, so
/// rounding up wastes nothing that it would not.
#[derive(Clone, Copy)]
pub struct Class {
    index: usize,
    pub bytes: usize,
}

impl Class {
    /// `None` for a block that is too large to keep, or more strictly aligned than every block is.
    #[inline]
    pub fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= LARGEST_BYTES && layout.align() <= 16).then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(bytes: usize) -> Self {
        let last = bytes.saturating_sub(1);
        let shift = (last | 64).ilog2() as usize - 2;
        let steps = last >> shift;
        Self { index: (shift - 4) * 4 + steps, bytes: (steps + 1) << shift }
    }
}

/// The newest is on top. It holds the addresses itself, so that freeing a block need not touch it.
#[repr(C, align(64))]
struct Stack {
    length: Cell<u32>,
    /// Zero on a thread that keeps nothing.
    capacity: Cell<u32>,
    blocks: [Cell<*mut u8>; MOST_BLOCKS],
}

thread_local! {
    /// It has no destructor, so that the allocator can reach it at any point in a thread's life.
    static STACKS: [Stack; CLASSES] = const {
        [const {
            Stack {
                length: Cell::new(0),
                capacity: Cell::new(0),
                blocks: [const { Cell::new(ptr::null_mut()) }; MOST_BLOCKS],
            }
        }; CLASSES]
    };
}

#[inline]
pub fn take(class: Class) -> Option<*mut u8> {
    STACKS.with(|stacks| {
        let stack = &stacks[class.index];
        let top = stack.length.get().checked_sub(1)?;
        stack.length.set(top);
        prefetch(stack.blocks[top.saturating_sub(1) as usize].get(), class.bytes.min(PREFETCHED_BYTES));
        Some(stack.blocks[top as usize].get())
    })
}

#[inline]
fn prefetch(block: *const u8, bytes: usize) {
    for _line in (0..bytes).step_by(64).map(|offset| block.wrapping_add(offset)) {
        // SAFETY: a prefetch reads nothing that the program can see, and never faults.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch(_line.cast(), std::arch::x86_64::_MM_HINT_T0);
        }
    }
}

/// Whether there was room for it.
#[inline]
pub fn keep(class: Class, block: *mut u8) -> bool {
    STACKS.with(|stacks| {
        let (stack, length) = (&stacks[class.index], stacks[class.index].length.get());
        let has_room = length < stack.capacity.get();
        if has_room {
            stack.blocks[length as usize].set(block);
            stack.length.set(length + 1);
        }
        has_room
    })
}

/// Makes this thread keep blocks. It must call [`stop_keeping_blocks`] before it ends, or they are lost.
pub fn start_keeping_blocks(keep: Keep) {
    for class in classes() {
        let capacity = keep.blocks_of(class);
        STACKS.with(|stacks| stacks[class.index].capacity.set(capacity as u32));
    }
}

/// Makes this thread keep a few blocks until the result is dropped, unless it keeps them anyway.
pub fn keep_blocks_meanwhile() -> Option<impl Sized> {
    struct Keeping;
    impl Drop for Keeping {
        fn drop(&mut self) {
            stop_keeping_blocks();
        }
    }
    STACKS.with(|stacks| stacks[0].capacity.get() == 0).then(|| {
        start_keeping_blocks(Keep::Little);
        Keeping
    })
}

pub fn stop_keeping_blocks() {
    for class in classes() {
        STACKS.with(|stacks| stacks[class.index].capacity.set(0));
        while let Some(block) = take(class) {
            // SAFETY: it is mimalloc's, and was kept in place of being freed.
            unsafe { libmimalloc_sys::mi_free(block.cast()) }
        }
    }
}

fn classes() -> impl Iterator<Item = Class> {
    let next = |class: &Class| (class.bytes < LARGEST_BYTES).then(|| Class::of_size(class.bytes + 1));
    std::iter::successors(Some(Class::of_size(1)), next)
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    unsafe extern "C" {
        fn mi_usable_size(block: *const u8) -> usize;
    }

    #[test]
    fn every_size_fits_its_class_and_no_two_classes_share_a_stack() {
        let all = Vec::from_iter(classes());
        assert_eq!(all.len(), CLASSES);
        for bytes in 1..=LARGEST_BYTES {
            let class = Class::of_size(bytes);
            assert!(bytes <= class.bytes && class.bytes.is_multiple_of(16));
            assert_eq!(all[class.index].bytes, class.bytes);
        }
    }

    #[test]
    fn a_block_that_was_resized_or_zeroed_can_stand_in_for_the_largest_of_its_class() {
        start_keeping_blocks(Keep::Much);
        for bytes in 1..=LARGEST_BYTES {
            let (mut grown, mut shrunk) = (black_box(vec![1u8]), black_box(vec![1u8; 2 * LARGEST_BYTES]));
            grown.reserve_exact(bytes - 1);
            shrunk.truncate(bytes);
            shrunk.shrink_to_fit();
            for block in [grown, shrunk, black_box(vec![0u8; bytes])] {
                let (address, largest) = (block.as_ptr(), Class::of_size(bytes).bytes);
                assert!(address.addr().is_multiple_of(16));
                assert!(unsafe { mi_usable_size(address) } >= largest);
                while let Some(kept) = take(Class::of_size(bytes)) {
                    unsafe { libmimalloc_sys::mi_free(kept.cast()) }
                }
                drop(block);
                let next = black_box(vec![1u8; largest]);
                assert_eq!(next.as_ptr(), address);
            }
        }
        stop_keeping_blocks();
        assert!(classes().all(|class| take(class).is_none()));
    }
}
