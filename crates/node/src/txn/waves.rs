//! Ending a wave of aborts that feeds itself.
//!
//! An abort dooms all that was built on it. A payment that joins a doomed shard before the news arrives dooms its other
//! shard, and is then run again. If the news is slow, as it is on starved machines, that need never end.
//!
//! A new term is a firebreak. No payment [is built](super::locking) on an undecided prepare of an earlier term, so the
//! wave cannot cross into it. That makes the payments of busy shards wait for one decision, so a coordinator asks for
//! it only when aborts have kept coming. `models/waves.py` checks that it ends them.

use host::{Instant, TICK};
use protocol::{Term, VOTE_TIME};

/// Most waves have ended by themselves before this many.
const GENERATIONS: u64 = 3;

/// One coordinator's view.
#[derive(Default)]
pub struct Waves {
    /// The highest term that we have used, and since when.
    term: Option<(Term, Instant)>,
    /// A generation is the transactions that began after an abort of the generation before.
    generations: u64,
    generation_began: Instant,
    aborted_at: Instant,
    committed_at: Instant,
}

impl Waves {
    pub fn note_use(&mut self, term: Term, now: Instant) {
        if self.term.is_none_or(|(highest, _)| term > highest) {
            *self = Self { term: Some((term, now)), ..Self::default() };
        }
    }

    pub fn note_commit(&mut self, now: Instant) {
        self.committed_at = now;
    }

    /// If not, the sequencer may be stuck, and a second term of its own would only put off its replacement.
    pub fn are_others_committing(&self, now: Instant) -> bool {
        now - self.committed_at < VOTE_TIME / 2
    }

    /// A transaction that `began` to prepare in `term` has followed another's abort. Returns whether to ask for a new term.
    pub fn note_abort(&mut self, term: Term, began: Instant, now: Instant) -> bool {
        let Some((_, used_since)) = self.term.filter(|&(highest, _)| highest == term) else { return false };
        // Aborts that are further apart belong to different waves.
        if began - self.aborted_at > VOTE_TIME / 2 {
            self.generations = 0;
        }
        self.aborted_at = now;
        if began < self.generation_began {
            return false;
        }
        (self.generations, self.generation_began) = (self.generations + 1, now);
        // A sequencer keeps only two terms open, so the one before must have had the time to finish.
        self.generations >= GENERATIONS && now - used_since > VOTE_TIME + TICK
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use protocol::IncarnationId;

    use super::*;

    #[test]
    fn only_aborts_that_follow_each_other_end_a_term() {
        let (term, at) =
            (Term { number: 0, sequencer: IncarnationId(1) }, |it| Instant(Duration::from_millis(it)));
        let ends_term = |aborts: [(u64, u64); 3]| {
            let mut waves = Waves::default();
            waves.note_use(term, at(0));
            aborts.map(|(began, ended)| waves.note_abort(term, at(began), at(ended)))
        };
        assert_eq!(ends_term([(1000, 1100), (1110, 1200), (1210, 1300)]), [false, false, true]);
        assert_eq!(ends_term([(1000, 1100), (1010, 1200), (1020, 1300)]), [false; 3], "one generation");
        assert_eq!(ends_term([(1000, 1100), (2000, 2100), (3000, 3100)]), [false; 3], "three waves");
        assert_eq!(ends_term([(100, 200), (210, 300), (310, 400)]), [false; 3], "a young term");
    }
}
