//! The one source of randomness in a run.

use std::{ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};

#[derive(Clone)]
pub struct Dice(Arc<Mutex<SmallRng>>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
    }

    pub fn bits(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn within(&self, range: Range<usize>) -> usize {
        self.0.lock().random_range(range)
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random_bool(probability)
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())].clone()
    }

    pub fn up_to(&self, most: Duration) -> Duration {
        most.mul_f64(self.0.lock().random())
    }

    /// Each order of magnitude is as likely as the next, since races come at every scale.
    pub fn any_scale(&self, least: Duration, most: Duration) -> Duration {
        least.mul_f64(most.div_duration_f64(least).powf(self.0.lock().random()))
    }
}
