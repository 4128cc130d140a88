//! The process's allocator and SQLite's, which both report to the thread's [`account`].
//!
//! The allocator is chosen here and not in each program, so that no program can run statements
//! without measuring them. SQLite's allocations go through it too. Unlike Rust's they can be refused,
//! which stops SQLite in places where it never calls its progress handler: while it parses, while it
//! plans, and half-way through a row of large values.

use std::{
    alloc::{self, GlobalAlloc, Layout},
    cell::Cell,
    ffi::{c_int, c_void},
    ops::RangeInclusive,
    ptr,
    sync::{
        Once,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use account::Use;
use mimalloc::MiMalloc;
use rusqlite::ffi;

use super::recent::{self, Class};
pub use super::recent::{Keep, keep_blocks_meanwhile, start_keeping_blocks, stop_keeping_blocks};

/// mimalloc cuts blocks of these sizes from pages of 4 MiB, and frees nothing of a page while one of its blocks is in use.
/// Each thread has such a page for each of a dozen sizes. A larger block has a page to itself.
const SHARING_A_LARGE_PAGE: RangeInclusive<usize> = (64 << 10) + 1..=512 << 10;

static IS_TIGHT: AtomicBool = AtomicBool::new(false);

/// Makes the process keep less of what it has freed, at the price of faulting it in again. It must come before the threads start.
pub fn make_tight() {
    IS_TIGHT.store(true, Relaxed);
}

pub fn is_tight() -> bool {
    IS_TIGHT.load(Relaxed)
}

/// What is added is never touched, so it takes no memory.
#[inline]
fn padded(bytes: usize) -> usize {
    if SHARING_A_LARGE_PAGE.contains(&bytes) && is_tight() { SHARING_A_LARGE_PAGE.end() + 1 } else { bytes }
}

struct Measured;

#[global_allocator]
static ALLOCATOR: Measured = Measured;

// SAFETY: every block is mimalloc's. One that has a class is always made at the size of that class, which
// is a multiple of its alignment, so it may be used again for any layout of the class. mimalloc knows
// the size of a block, so it may be larger than its layout. The account only adds to a thread-local number.
unsafe impl GlobalAlloc for Measured {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        account::allocated(layout.size() as isize);
        match Class::of(layout) {
            // Asking for an alignment that the block has anyway takes a slower path.
            Some(class) => recent::take(class)
                .unwrap_or_else(|| unsafe { libmimalloc_sys::mi_malloc(class.bytes).cast() }),
            None => unsafe {
                MiMalloc.alloc(Layout::from_size_align_unchecked(padded(layout.size()), layout.align()))
            },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        account::allocated(layout.size() as isize);
        match Class::of(layout) {
            Some(class) => unsafe { libmimalloc_sys::mi_zalloc(class.bytes).cast() },
            None => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let resized = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        if Class::of(resized).is_none() {
            account::allocated(size as isize - layout.size() as isize);
            return unsafe { MiMalloc.realloc(block, layout, padded(size)) };
        }
        unsafe {
            let moved = self.alloc(resized);
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        account::allocated(-(layout.size() as isize));
        if !Class::of(layout).is_some_and(|class| recent::keep(class, block)) {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }
}

unsafe extern "C" {
    fn mi_thread_init();
    fn mi_collect(force: bool);
}

/// Lets go of this thread's empty pages. The allocator would keep them until the thread is next busy.
pub fn release_own_pages() {
    // SAFETY: any thread may call this at any time.
    unsafe { mi_collect(false) }
}

/// Gives the system all the memory that has been freed, without waiting for the allocator's own delay.
pub fn release_free_memory() {
    // SAFETY: any thread may call these at any time. A thread that has no heap yet would collect nothing.
    unsafe {
        mi_thread_init();
        mi_collect(true);
    }
}

/// Each of SQLite's blocks begins with its size, which also gives the alignment that SQLite wants.
const HEADER_BYTES: usize = size_of::<u64>();
const STEPS_PER_BLOCK: usize = 4;
/// Many of SQLite's blocks are buffers that it never fills, so they cost less than a copy would.
const BYTES_PER_STEP: usize = 4 * account::BYTES_PER_STEP;
/// Comparing two values of this size takes as long as several ordinary instructions.
const BYTES_PER_EXTRA_STEP: usize = 8 << 10;
/// After a refusal SQLite gets this many small blocks to unwind and word its error with.
const BLOCKS_TO_UNWIND: u32 = 64;
const SMALL_BYTES: usize = 4 << 10;

thread_local! {
    static MAY_REFUSE: Cell<bool> = const { Cell::new(false) };
    static GRACE: Cell<u32> = const { Cell::new(0) };
    /// The largest block since an image was attached. No value in SQLite is larger.
    static LARGEST: Cell<usize> = const { Cell::new(0) };
}

/// Gives SQLite our allocator. That is possible only before anything in the process has used SQLite.
pub fn install() {
    static ONCE: Once = Once::new();
    // SAFETY: SQLite copies the methods, and refuses them if it has already been initialised.
    ONCE.call_once(|| unsafe {
        let methods = ffi::sqlite3_mem_methods {
            xMalloc: Some(malloc),
            xFree: Some(free),
            xRealloc: Some(realloc),
            xSize: Some(size),
            xRoundup: Some(round_up),
            xInit: Some(init),
            xShutdown: None,
            pAppData: ptr::null_mut(),
        };
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods);
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0);
        // Otherwise every temporary table starts with a block of 20 pages, which would pass for a value.
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_PAGECACHE, ptr::null_mut::<c_void>(), 0, 0);
    });
}

/// Says whether SQLite may be refused memory during `work`. By default it may not, because rusqlite
/// aborts if SQLite has no memory to hand over a column or an argument. So allow it only while a
/// statement is prepared or stepped, and forbid it again in any callback that reads its arguments.
#[inline]
pub fn may_refuse<T>(allowed: bool, work: impl FnOnce() -> T) -> T {
    /// The thread goes on to other statements after a panic.
    struct Restore(bool);
    impl Drop for Restore {
        #[inline]
        fn drop(&mut self) {
            MAY_REFUSE.set(self.0);
        }
    }
    let _before = Restore(MAY_REFUSE.replace(allowed));
    work()
}

/// The steps that one of SQLite's instructions may take, given the values that it could be comparing.
#[inline]
pub fn steps_per_instruction() -> usize {
    1 + LARGEST.get() / BYTES_PER_EXTRA_STEP
}

pub(super) fn forget_largest() {
    LARGEST.set(0);
}

/// Whether a block may grow between these sizes.
fn grant(from: usize, to: usize) -> bool {
    let growth = to as isize - from as isize;
    let steps = STEPS_PER_BLOCK + to / BYTES_PER_STEP;
    if account::spend_and_reserve(steps, growth, Use::Sqlite).is_err() && is_refusable(to) {
        return false;
    }
    account::attribute(growth, Use::Sqlite);
    LARGEST.set(LARGEST.get().max(to));
    true
}

#[cold]
fn is_refusable(bytes: usize) -> bool {
    let refusable = MAY_REFUSE.get() && (bytes > SMALL_BYTES || GRACE.get() == 0);
    GRACE.set(if refusable { BLOCKS_TO_UNWIND } else { GRACE.get().saturating_sub(1) });
    refusable
}

fn layout(bytes: usize) -> Layout {
    Layout::from_size_align(HEADER_BYTES + bytes, HEADER_BYTES).expect("SQLite asks for under 2 GiB")
}

/// Safety, here and below: SQLite passes only blocks that we gave it and that it has not freed.
unsafe fn header(block: *mut c_void) -> (*mut u8, usize) {
    let header = unsafe { block.cast::<u64>().sub(1) };
    (header.cast(), unsafe { *header } as usize)
}

unsafe fn after_header(header: *mut u8, bytes: usize) -> *mut c_void {
    if header.is_null() {
        return ptr::null_mut();
    }
    unsafe {
        header.cast::<u64>().write(bytes as u64);
        header.add(HEADER_BYTES).cast()
    }
}

unsafe extern "C" fn malloc(bytes: c_int) -> *mut c_void {
    let bytes = bytes as usize;
    if grant(0, bytes) {
        unsafe { after_header(alloc::alloc(layout(bytes)), bytes) }
    } else {
        ptr::null_mut()
    }
}

unsafe extern "C" fn realloc(block: *mut c_void, bytes: c_int) -> *mut c_void {
    let ((header, before), bytes) = (unsafe { header(block) }, bytes as usize);
    if !grant(before, bytes) {
        return ptr::null_mut();
    }
    unsafe { after_header(alloc::realloc(header, layout(before), HEADER_BYTES + bytes), bytes) }
}

unsafe extern "C" fn free(block: *mut c_void) {
    let (header, bytes) = unsafe { header(block) };
    account::attribute(-(bytes as isize), Use::Sqlite);
    unsafe { alloc::dealloc(header, layout(bytes)) }
}

unsafe extern "C" fn size(block: *mut c_void) -> c_int {
    unsafe { header(block) }.1 as c_int
}

extern "C" fn round_up(bytes: c_int) -> c_int {
    (bytes as usize).next_multiple_of(HEADER_BYTES) as c_int
}

extern "C" fn init(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
