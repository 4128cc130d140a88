//! How long, and from which seed, the tests that make up their input run.
//!
//! The suite runs each for a few seconds, and always alike. `BUCKETBOUND_FUZZ_SECONDS` goes on for
//! longer, and `BUCKETBOUND_FUZZ_SEED` goes elsewhere.

use std::time::{Duration, Instant};

/// The number in an environment variable, if it is set.
pub fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |value| value.parse().unwrap_or_else(|_| panic!("{name} is no number")))
}

pub fn seed(usual: u64) -> u64 {
    setting("BUCKETBOUND_FUZZ_SEED", usual)
}

/// Counts from 0 to `least`, and on while there is time. Prints how far it got.
pub fn rounds(least: u64) -> impl Iterator<Item = u64> {
    let until = Instant::now() + Duration::from_secs(setting("BUCKETBOUND_FUZZ_SECONDS", 0));
    (0..).take_while(move |&round| {
        let goes_on = round < least || Instant::now() < until;
        if !goes_on {
            println!("{round} rounds");
        }
        goes_on
    })
}
