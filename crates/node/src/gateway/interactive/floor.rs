//! A transaction whose client has been told a position in the change feed, and so must read every commit before that.

use std::collections::BTreeSet;

use front::Cancel;
use protocol::{ShardId, Timestamp};

use crate::{
    gateway::interactive::{Floor, Interactive},
    rpc::{message::Task, refusal::Refusal},
};

impl Interactive {
    /// It moves at once, while its answers are likeliest to stand. If it cannot, its next statement tries again, or fails.
    pub(super) async fn set_floor(&mut self, moment: Timestamp, cancel: &Cancel) {
        let read = self.touched.iter().find(|it| it.revealed).map(|it| it.shard.clone());
        self.floor = Some(Floor { moment, fixed: BTreeSet::new(), is_reached: read.is_none() });
        if let Some(shard) = read {
            self.reach_floor(&shard, cancel).await.ok();
        }
    }

    /// For statements that are about to run on `next`.
    pub(super) async fn reach_floor(&mut self, next: &ShardId, cancel: &Cancel) -> Result<(), Refusal> {
        let Some(floor) = &mut self.floor else { return Ok(()) };
        let is_read = |shard| self.touched.iter().any(|it| it.revealed && it.shard == shard);
        for shard in self.touched.iter().filter(|it| it.revealed).map(|it| &it.shard).chain([next]) {
            if !floor.fixed.contains(shard) {
                match self.client.ask(shard, Task::Existed(floor.moment), false, cancel).await {
                    Ok(_) | Err(Refusal::NoSuchShard(_)) => floor.fixed.insert(shard.clone()),
                    Err(refusal) => return Err(refusal),
                };
                floor.is_reached &= !is_read(shard.clone());
            }
        }
        match (floor.is_reached, &self.listing) {
            (true, _) => {}
            // The statement makes the list again, which moves all that has been read.
            (false, Some(_)) => self.is_outdated = true,
            (false, None) => drop(self.pin_jointly(Vec::new(), Vec::new(), cancel).await?),
        }
        self.floor.iter_mut().for_each(|floor| floor.is_reached = true);
        Ok(())
    }
}
