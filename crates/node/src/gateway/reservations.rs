//! The reservations of sequences that an interactive transaction has made.
//!
//! A `setval` must not be made twice, or it would take the sequence back over what others drew in between. So a
//! transaction that runs again after one is given the reservations of its first run, and must ask for the same.

use protocol::ShardId;
use sql::{Answer, LeftAt, Shortage};

use crate::rpc::refusal::Cause;

struct Reserved {
    shard: ShardId,
    shortage: Shortage,
    answer: Answer,
}

#[derive(Default)]
pub struct Reservations {
    used: Vec<Reserved>,
    /// Those of an earlier run that this one has not come to.
    left: Vec<Reserved>,
}

impl Reservations {
    pub fn note(&mut self, shard: ShardId, shortage: Shortage, answer: Answer) {
        self.used.push(Reserved { shard, shortage, answer });
    }

    pub fn left_at(&self, shard: &ShardId) -> LeftAt {
        let mut left_at = LeftAt::default();
        self.used
            .iter()
            .filter(|it| it.shard == *shard)
            .for_each(|it| left_at.note(&it.shortage, &it.answer));
        left_at
    }

    /// For the next run, if it must not make its own.
    pub fn hand_on(&mut self) -> Self {
        let mut left = Vec::from_iter(self.used.drain(..).chain(self.left.drain(..)));
        if !left.iter().any(|reserved| reserved.shortage.sets()) {
            left = Vec::new();
        }
        Self { used: Vec::new(), left }
    }

    /// Fails if an earlier run has made a `setval` that this one has not.
    pub fn check_all_used(&self) -> Result<(), Cause> {
        if self.left.iter().any(|reserved| reserved.shortage.sets()) { Err(Cause::Conflict) } else { Ok(()) }
    }

    /// What an earlier run was given at this point. Fails if that run went another way, and set the sequence.
    pub fn reuse(&mut self, shard: &ShardId, shortage: &Shortage) -> Result<Option<Answer>, Cause> {
        let bears = |earlier: &Reserved| earlier.shard == *shard && shortage.depends_on(&earlier.shortage);
        match self.left.iter().position(bears) {
            Some(next) if self.left[next].shortage == *shortage => Ok(Some(self.left.remove(next).answer)),
            _ if self.left.iter().any(|earlier| bears(earlier) && earlier.shortage.sets()) => {
                Err(Cause::Conflict)
            }
            _ => {
                self.left.retain(|earlier| !bears(earlier));
                Ok(None)
            }
        }
    }
}
