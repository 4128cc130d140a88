//! An experiment. Every quarter of a second, all nodes switch the same random set of variants on, and record what
//! their transactions cost meanwhile.
#![allow(unsafe_code)]

use std::{
    cell::Cell,
    io::Write,
    pin::Pin,
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    task::{Context, Poll},
    time::{Duration, SystemTime},
};

use futures::future::BoxFuture;

#[repr(align(128))]
pub struct Apart<T>(pub T);
static MODE: Apart<AtomicU32> = Apart(AtomicU32::new(0));
pub static DONE: Apart<AtomicU64> = Apart(AtomicU64::new(0));

#[inline]
pub fn on(bit: u32) -> bool {
    MODE.0.load(Relaxed) >> bit & 1 == 1
}

pub fn start() {
    let Ok(path) = std::env::var("TRIAL") else { return };
    let mask: u32 = std::env::var("TRIAL_MASK").map_or(!0, |it| it.parse().unwrap());
    let mut file = std::fs::File::create(format!("{path}.{}", std::process::id())).unwrap();
    let cpu = || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime)).unwrap();
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    std::thread::spawn(move || {
        loop {
            let slice = now() / 250;
            let mut hash = slice.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            let mode = (hash >> 32) as u32 & mask;
            MODE.0.store(mode, Relaxed);
            std::thread::sleep(Duration::from_millis(70));
            let before = (cpu(), DONE.0.load(Relaxed));
            std::thread::sleep(Duration::from_millis(((slice + 1) * 250).saturating_sub(now())));
            let (spent, done) = (cpu() - before.0, DONE.0.load(Relaxed) - before.1);
            file.write_all(format!("{slice} {mode} {} {done}\n", spent.as_micros()).as_bytes()).unwrap();
        }
    });
}

#[inline]
pub fn prefetch(address: usize, bytes: usize) {
    for line in (address & !63..address + bytes).step_by(64) {
        unsafe { std::arch::x86_64::_mm_prefetch(line as *const i8, std::arch::x86_64::_MM_HINT_T0) }
    }
}

thread_local! {
    static BORN: [Cell<usize>; 64] = const { [const { Cell::new(0) }; 64] };
    static USED: Cell<u64> = const { Cell::new(0) };
}

#[inline]
fn slot(address: usize) -> usize {
    address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58
}

#[inline]
pub fn born(address: usize, bytes: usize) {
    if on(1) && bytes < 4000 {
        BORN.with(|born| born[slot(address)].set(address | bytes << 48));
        USED.set(USED.get() | 1 << slot(address));
    }
}

#[inline]
pub fn died(address: usize) {
    if on(1) && BORN.with(|born| born[slot(address)].get()) << 16 == address << 16 {
        USED.set(USED.get() & !(1 << slot(address)));
    }
}

pub struct Warmed(BoxFuture<'static, ()>, usize, [usize; 32]);

impl Warmed {
    pub fn new(task: BoxFuture<'static, ()>) -> Self {
        Self(task, 0, [0; 32])
    }
}

impl Future for Warmed {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let Self(task, count, blocks) = &mut *self;
        if on(0) {
            let bytes = size_of_val(&**task);
            let address = (&raw const **task).addr();
            prefetch(address + bytes.saturating_sub(64), 1);
            prefetch(address, bytes.min(9000));
        }
        if on(1) {
            blocks[..*count].iter().for_each(|block| prefetch(block << 16 >> 16, (block >> 48).min(1024)));
            USED.set(0);
        }
        let polled = task.as_mut().poll(context);
        *count = 0;
        if on(1) && polled.is_pending() {
            let mut used = USED.get();
            while used != 0 && *count < 32 {
                blocks[*count] = BORN.with(|born| born[used.trailing_zeros() as usize].get());
                (*count, used) = (*count + 1, used & (used - 1));
            }
        }
        polled
    }
}
