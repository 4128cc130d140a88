//! Remembers a read that keeps needing a thread of its own.
//!
//! Each would first run in place for its whole budget, and all of that work would be thrown away. For a report of a few
//! thousand rows it is a fifth of the total.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::rpc::plan::Part;

/// So many long runs in a row make a habit. One statement may be brief or long, by its arguments.
const IN_A_ROW: u64 = 4;
/// So many then go straight to a thread, before one is tried in place again.
const TRUSTED: u64 = 11;
const COUNT_BITS: u32 = 8;

/// A hash of a shard's last long read, and how often it has been long. It is only a hint, so races do no harm.
#[derive(Default)]
pub struct Habit(AtomicU64);

fn hash_of(part: &Part) -> u64 {
    let mut hasher = DefaultHasher::new();
    part.tenant().hash(&mut hasher);
    part.statements.iter().for_each(|statement| statement.template.hash(&mut hasher));
    hasher.finish() >> COUNT_BITS
}

impl Habit {
    fn count(&self, part: &Part) -> u64 {
        let known = self.0.load(Relaxed);
        let is_it = known != 0 && !part.is_large() && known >> COUNT_BITS == hash_of(part);
        if is_it { known % (1 << COUNT_BITS) } else { 0 }
    }

    pub fn expects_long(&self, part: &Part) -> bool {
        (IN_A_ROW..IN_A_ROW + TRUSTED).contains(&self.count(part))
    }

    pub fn note(&self, part: &Part, was_long: bool) {
        let count = self.count(part);
        if was_long && !part.is_large() {
            let next = if count == IN_A_ROW + TRUSTED { IN_A_ROW } else { count + 1 };
            self.0.store(hash_of(part) << COUNT_BITS | next, Relaxed);
        } else if count > 0 {
            self.0.store(0, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::ShardId;
    use sql::{Effect, Statement};

    use super::*;

    #[test]
    fn only_a_read_that_is_always_long_skips_its_try_and_not_for_ever() {
        let habit = Habit::default();
        let skips = |template: &str, is_long: bool| {
            let statements = vec![Statement::new(template.into(), Default::default(), Effect::Read)];
            let part = Part { statements, ..Part::new(ShardId("m".into())) };
            let skips = habit.expects_long(&part);
            habit.note(&part, skips || is_long);
            skips
        };
        assert!(!(0..99).any(|run| skips("sometimes", run % 3 > 0)));
        assert!((0..100).filter(|_| !skips("brief", false) && skips("report", true)).count() > 85);
        assert!((0..100).filter(|_| skips("report", false)).count() as u64 <= TRUSTED);
    }
}
