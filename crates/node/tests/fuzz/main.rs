//! Real nodes, given mutated messages and mutated objects. They may refuse, and may be misled, but
//! must not panic, hang or allocate without bound.
//!
//! Each round has a seed of its own. [`lab::fuzz`] says how to run more of them.

mod objects;
mod peers;
mod world;

use lab::cluster::Usage;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

/// Far above what these small clusters need.
const MOST_MEMORY: u64 = 2 << 30;

/// Runs rounds, each of which says how many mutations it tried or what went wrong.
fn fuzz(least_rounds: u64, round: impl Fn(u64) -> Result<u64, String>) {
    let (first, mut mutations, mut failures) = (lab::fuzz::seed(1), 0, Vec::new());
    for seed in lab::fuzz::rounds(least_rounds).map(|round| first + round) {
        match round(seed) {
            Ok(tried) => mutations += tried,
            Err(failure) => failures.push(format!("seed {seed}: {failure}")),
        }
        let resident = Usage::of(std::process::id()).unwrap_or_default().resident_bytes;
        assert!(resident < MOST_MEMORY, "seed {seed} left {resident} bytes in use");
        if failures.len() == 20 {
            break;
        }
    }
    println!("{mutations} mutations");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(mutations > 0);
}

/// Changes one byte, which mostly leaves a value well-formed and senseless.
fn nudge(bytes: &mut [u8], random: &mut SmallRng) {
    let at = place(bytes, random);
    bytes[at] = match random.random_range(0..4) {
        0 => *[0, 1, 2, 3, 0x7f, 0x80, 0xff].choose(random).unwrap(),
        1 => bytes[at].wrapping_add(1),
        2 => bytes[at].wrapping_sub(1),
        _ => bytes[at] ^ 1 << random.random_range(0..8),
    };
}

/// As [`nudge`], or changes the length. The long runs are postcard's largest numbers.
fn mutate(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    let at = place(bytes, random);
    let until = bytes.len().min(at + random.random_range(1..12));
    match random.random_range(0..12) {
        0 => drop(bytes.splice(at..=at, *b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01")),
        1 => drop(bytes.splice(at..=at, *b"\xff\xff\xff\xff\x0f")),
        2 => drop(bytes.splice(at..at, bytes[at..until].to_vec())),
        3 => drop(bytes.drain(at + 1..until)),
        _ => nudge(bytes, random),
    }
}

/// Structure is mostly at the two ends, around a bulk of text or pages.
fn place(bytes: &[u8], random: &mut SmallRng) -> usize {
    let reach = bytes.len().min(*[24, 256].choose(random).unwrap());
    let near = random.random_range(0..reach);
    *[near, near, bytes.len() - 1 - near, random.random_range(0..bytes.len())].choose(random).unwrap()
}
