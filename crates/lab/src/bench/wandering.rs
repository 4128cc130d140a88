//! Stalls like those of virtual machines whose hosts withhold their processors: any one may be steady now, and the worst a minute later.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep};

use crate::cluster::Process;

/// In each spell a node loses one of these shares of its time.
const LOSSES: [f64; 3] = [0.02, 0.15, 0.43];
const LONGEST_SPELL: Duration = Duration::from_secs(60);
/// In seconds. Stalls follow a power law between these, and one in a hundred is cut off at the longest.
const SHORTEST: f64 = 0.004;
const LONGEST: f64 = 0.1;
const EXPONENT: f64 = -0.7;
const MEAN: f64 = 0.011;

pub async fn wander(process: &Process, seed: u64, length: Duration) {
    let (began, mut spells) = (Instant::now(), Spells::new(seed));
    while began.elapsed() < length {
        let (stall, run) = spells.next(began.elapsed());
        process.pause().await;
        sleep(stall).await;
        process.resume();
        sleep(run).await;
    }
}

struct Spells {
    random: SmallRng,
    loss: f64,
    ends: Duration,
}

impl Spells {
    fn new(seed: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), loss: 0.0, ends: Duration::ZERO }
    }

    /// How long the node stands still from `now`, and how long it then runs.
    fn next(&mut self, now: Duration) -> (Duration, Duration) {
        if now >= self.ends {
            self.loss = LOSSES[self.random.random_range(0..LOSSES.len())];
            self.ends = now + LONGEST_SPELL.mul_f64(self.random.random());
        }
        let stall = (SHORTEST * self.random.random::<f64>().powf(EXPONENT)).min(LONGEST);
        let run = self.random.random_range(0.0..2.0) * MEAN * (1.0 / self.loss - 1.0);
        (Duration::from_secs_f64(stall), Duration::from_secs_f64(run))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_spell_comes_up_and_loses_its_share() {
        let (mut spells, mut now, mut totals) = (Spells::new(1), Duration::ZERO, [[Duration::ZERO; 2]; 3]);
        while now < 100 * LONGEST_SPELL {
            let (stall, run) = spells.next(now);
            assert!((SHORTEST..=LONGEST).contains(&stall.as_secs_f64()));
            let [lost, all] = &mut totals[LOSSES.iter().position(|&it| it == spells.loss).unwrap()];
            (*lost, *all, now) = (*lost + stall, *all + stall + run, now + stall + run);
        }
        for ([lost, all], loss) in totals.into_iter().zip(LOSSES) {
            assert!(all > now / 5 && (lost.div_duration_f64(all) / loss - 1.0).abs() < 0.1, "{totals:?}");
        }
    }
}
