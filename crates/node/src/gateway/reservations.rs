//! The reservations of sequences that an interactive transaction has made.
//!
//! A `setval` must not be made twice, or it would take the sequence back over what others drew in between. So a
//! transaction that runs again after one is given the reservations of its first run, and must ask for the same.
//! Its locks have been free in between, so values that must follow those are given again only if nobody has drawn since.

use protocol::ShardId;
use sql::{Answer, LeftAt, Shortage};

use crate::rpc::refusal::Cause;

struct Reserved {
    shard: ShardId,
    shortage: Shortage,
    answer: Answer,
}

impl Reserved {
    fn bears_on(&self, shard: &ShardId, shortage: &Shortage) -> bool {
        self.shard == *shard && shortage.depends_on(&self.shortage)
    }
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
        match self.next_for(shard, shortage) {
            Some(next) => Ok(Some(self.left.remove(next).answer)),
            None => self.give_up(shard, shortage).map(|()| None),
        }
    }

    pub fn has_values_for(&self, shard: &ShardId, shortage: &Shortage) -> bool {
        shortage.draws() && self.next_for(shard, shortage).is_some()
    }

    /// Gives those values up unless the counter, which has this `position`, stands where the earlier run left it.
    /// Fails if that run went on to set the sequence, since new values would come from beyond that.
    pub fn drop_overtaken(
        &mut self,
        shard: &ShardId,
        shortage: &Shortage,
        position: Option<Answer>,
    ) -> Result<(), Cause> {
        let earlier =
            self.left.iter().filter(|it| it.bears_on(shard, shortage)).map(|it| (&it.shortage, &it.answer));
        if position.is_some_and(|it| Shortage::are_the_last(earlier, &it)) {
            Ok(())
        } else {
            self.give_up(shard, shortage)
        }
    }

    fn next_for(&self, shard: &ShardId, shortage: &Shortage) -> Option<usize> {
        let next = self.left.iter().position(|it| it.bears_on(shard, shortage));
        next.filter(|&next| self.left[next].shortage == *shortage)
    }

    fn give_up(&mut self, shard: &ShardId, shortage: &Shortage) -> Result<(), Cause> {
        if self.left.iter().any(|it| it.bears_on(shard, shortage) && it.shortage.sets()) {
            return Err(Cause::Conflict);
        }
        self.left.retain(|it| !it.bears_on(shard, shortage));
        Ok(())
    }
}
