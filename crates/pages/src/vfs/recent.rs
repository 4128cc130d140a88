//! The blocks that a serving thread freed last, which it uses again first.
//!
//! mimalloc hands out all the other free blocks of a page before one that was just freed. A transaction
//! makes some 140 allocations, most of which live for a microsecond, and so nearly each was a miss in
//! the processor's cache. A block that was freed a moment ago is still there.
//!
//! Transactions end in crowds, when a log write returns, and begin one by one. So a worker keeps enough
//! blocks to carry over from one crowd to the next. The thread that ends a crowd frees what all the others
//! have allocated, so it passes its surplus on to them, through a *depot* and many blocks at a time.
//!
//! Small blocks are always allocated at the full size of their class, so that any block of a class can
//! stand in for any other, whichever thread made it.

use std::{
    alloc::Layout,
    cell::Cell,
    ptr,
    sync::{
        Mutex,
        atomic::{AtomicPtr, AtomicUsize, Ordering::Relaxed},
    },
};

/// A page of a database, with what is kept beside it.
const LARGEST_BYTES: usize = 5 << 10;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).index + 1;
/// A stack then takes one cache line less than 4 KiB. Otherwise the heads of all would compete for one set of the cache.
const MOST_BLOCKS: usize = 503;
const FEW_BLOCKS: usize = 15;
/// The pages that one crowd of writes frees. All depots together hold 32 MiB at most, and usually a quarter of that.
const BLOCKS_IN_A_DEPOT: usize = 1024;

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
            Self::Little => ((16 << 10) / class.bytes).min(FEW_BLOCKS),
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

struct Depot {
    /// It changes only under the lock.
    length: AtomicUsize,
    blocks: Mutex<[AtomicPtr<u8>; BLOCKS_IN_A_DEPOT]>,
}

static DEPOTS: [Depot; CLASSES] = [const {
    Depot {
        length: AtomicUsize::new(0),
        blocks: Mutex::new([const { AtomicPtr::new(ptr::null_mut()) }; BLOCKS_IN_A_DEPOT]),
    }
}; CLASSES];

impl Stack {
    /// Makes an empty or a full stack half full, as far as the depot allows. It never waits.
    #[cold]
    fn trade_with(&self, depot: &Depot) {
        let (mut length, capacity) = (self.length.get() as usize, self.capacity.get() as usize);
        if capacity <= FEW_BLOCKS
            || depot.length.load(Relaxed) == if length == 0 { 0 } else { BLOCKS_IN_A_DEPOT }
        {
            return;
        }
        let Ok(blocks) = depot.blocks.try_lock() else { return };
        let mut stored = depot.length.load(Relaxed);
        while length > capacity / 2 && stored < BLOCKS_IN_A_DEPOT {
            blocks[stored].store(self.blocks[length - 1].get(), Relaxed);
            (length, stored) = (length - 1, stored + 1);
        }
        while length < capacity / 2 && stored > 0 {
            self.blocks[length].set(blocks[stored - 1].load(Relaxed));
            (length, stored) = (length + 1, stored - 1);
        }
        self.length.set(length as u32);
        depot.length.store(stored, Relaxed);
    }
}

pub fn empty_depots() {
    for depot in &DEPOTS {
        let Ok(blocks) = depot.blocks.lock() else { continue };
        blocks[..depot.length.swap(0, Relaxed)].iter().for_each(|block| release(block.load(Relaxed)));
    }
}

fn release(kept: *mut u8) {
    // SAFETY: it is mimalloc's, and was kept in place of being freed.
    unsafe { libmimalloc_sys::mi_free(kept.cast()) }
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
        if stack.length.get() == 0 {
            stack.trade_with(&DEPOTS[class.index]);
        }
        let top = stack.length.get().checked_sub(1)?;
        stack.length.set(top);
        Some(stack.blocks[top as usize].get())
    })
}

/// Whether there was room for it.
#[inline]
pub fn keep(class: Class, block: *mut u8) -> bool {
    STACKS.with(|stacks| {
        let stack = &stacks[class.index];
        if stack.length == stack.capacity {
            stack.trade_with(&DEPOTS[class.index]);
        }
        let length = stack.length.get();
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

pub fn stop_keeping_blocks() {
    for class in classes() {
        STACKS.with(|stacks| stacks[class.index].capacity.set(0));
        std::iter::from_fn(|| take(class)).for_each(release);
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
    fn blocks_that_pass_between_threads_have_one_user_at_a_time() {
        let crowds = Mutex::new(Vec::<Vec<Vec<u64>>>::new());
        let work = |thread: u64| {
            start_keeping_blocks(Keep::Much);
            for round in 0..200 {
                let first = thread << 32 | round << 16;
                let crowd = Vec::from_iter((first..first + 7 * round).map(|mark| vec![mark; 520]));
                crowds.lock().unwrap().insert(0, crowd);
                let crowd = crowds.lock().unwrap().pop().unwrap();
                assert!(crowd.iter().zip(0..).all(|(block, at)| block[..] == [crowd[0][0] + at; 520]));
            }
            stop_keeping_blocks();
            empty_depots();
        };
        std::thread::scope(|scope| (0..4).for_each(|thread| drop(scope.spawn(move || work(thread)))));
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
