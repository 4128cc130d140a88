//! What the allocator keeps. It measures the whole process, so this file has one test.

use host::Usage;
use pages::heap;

#[test]
fn a_tight_heap_gives_back_a_large_block_whose_neighbours_stay() {
    let resident = || Usage::of(std::process::id()).unwrap().resident_bytes;
    heap::make_tight();
    let before = resident();
    let mut blocks = Vec::from_iter((0..800).map(|at| (at, std::hint::black_box(vec![1_u8; 250_000]))));
    blocks.retain(|(at, _)| at % 10 == 0);
    heap::release_free_memory();
    let growth = resident() - before;
    assert!(growth < 120_000_000, "{growth} bytes are resident for 20 MB");
}
