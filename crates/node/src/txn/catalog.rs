//! Saying which of a group's names hold a database, now or at a past moment.
//!
//! A closed shard changes only once we have opened it. So its record answers for it, unless a sealed log has entries that
//! its snapshot lacks, or it has changed since the moment.

use std::sync::Arc;

use bucket::{Bucket, Class};
use futures::future::{try_join, try_join_all};
use protocol::{Clock, Directory, GroupId, Log, ShardId, Summary, Ticket, Timestamp};
use tokio::sync::Semaphore;
use values::SqlState;

use super::{local::LocalTransactions, past::Past};
use crate::{
    health::Health,
    proof::Prover,
    rpc::{
        message::{Existence, Listed, Reply, Survey},
        refusal::{Cause, Refusal},
    },
    shard::{claims::NotClaimed, group::Group, open::Shards},
    shared::Context,
};

/// For all lists together, so that other takeovers still get their turn at the bucket.
const OPENINGS_AT_ONCE: usize = 128;

/// A name that cannot be read is listed. It is taken, whoever uses it hears which object is damaged, and the list is
/// how tools find all the others.
const UNREADABLE: Existence =
    Existence { exists: true, epoch: protocol::Epoch(0), changes: 0, changed_at: None };

pub struct Catalog {
    bucket: Bucket,
    clock: Arc<Clock>,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    shards: Arc<Shards>,
    local: Arc<LocalTransactions>,
    past: Arc<Past>,
    openings: Semaphore,
}

impl Catalog {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        shards: &Arc<Shards>,
        local: &Arc<LocalTransactions>,
        past: &Arc<Past>,
    ) -> Self {
        Self {
            bucket: cx.bucket.clone(),
            clock: cx.shared.clock.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            prover: prover.clone(),
            shards: shards.clone(),
            local: local.clone(),
            past: past.clone(),
            openings: Semaphore::new(OPENINGS_AT_ONCE),
        }
    }

    pub async fn list(&self, id: GroupId, survey: Survey, resolve: bool) -> Result<Reply, Refusal> {
        self.health.check()?;
        self.shards.expect_route(id, resolve)?;
        let bucket = self.bucket.for_task(Class::Takeover);
        let moment = match survey {
            Survey::At(moment) => Some(moment),
            Survey::Present { new_names_wait } => {
                self.shards.groups.keep_new_names_waiting(new_names_wait);
                None
            }
        };
        let entered = self.shards.groups.hold(id, &bucket);
        let (mut found, others) = match self.health.within_deadline(entered).await? {
            Ok(group) => self.read_records(&group, moment)?,
            Err(NotClaimed::Absent) => Default::default(),
            Err(NotClaimed::Elsewhere(holder)) => return Err(Refusal::Elsewhere(holder)),
            Err(NotClaimed::Contended) => return Err(Cause::Moving.into()),
            Err(NotClaimed::Unreadable(_)) => {
                let names = self.health.within_deadline(Directory::names(&bucket, id)).await?;
                let names = names.map_err(|error| Refusal::failed(SqlState::CORRUPT, error))?;
                (names.into_iter().map(|name| (name, UNREADABLE)).collect(), Vec::new())
            }
        };
        let confirmed = self.prover.settle(Ticket { gate: self.log.confirm(), depends_on: None }, false);
        let asked = try_join_all(others.into_iter().map(|name| self.ask(name, moment)));
        let (proof, asked) = try_join(confirmed, asked).await?;
        found.extend(asked);
        Ok(Reply::Catalog(proof.covers(found)))
    }

    /// What the records say, and the names for which they cannot answer.
    fn read_records(
        &self,
        group: &Group,
        moment: Option<Timestamp>,
    ) -> Result<(Listed, Vec<ShardId>), Cause> {
        // Whatever is opened from here on is written above the moment.
        moment.inspect(|&moment| self.clock.observe(moment));
        let (state, mut found, mut others) = (group.state.lock(), Vec::new(), Vec::new());
        if state.is_leaving {
            return Err(Cause::Moving);
        }
        for (name, record) in &state.directory.records {
            let known = record.known().filter(|_| self.shards.get(name).is_none());
            match known.filter(|it| moment.is_none_or(|moment| it.changed_at <= moment)) {
                Some(Summary { exists, changed_at }) => {
                    let changes = state.closed.get(name).map_or(0, |closed| closed.changes_of_existence);
                    let changed_at = moment.map(|_| changed_at);
                    found.push((name.clone(), Existence { exists, epoch: group.epoch, changes, changed_at }));
                }
                None => others.push(name.clone()),
            }
        }
        Ok((found, others))
    }

    async fn ask(&self, name: ShardId, moment: Option<Timestamp>) -> Result<(ShardId, Existence), Refusal> {
        let reply = async {
            let shard = match self.shards.get(&name) {
                Some(shard) => shard,
                None => {
                    let _turn = self.openings.acquire().await;
                    self.shards.open(&name, false, true, Some(crate::rpc::place::LOCK_PATIENCE)).await?
                }
            };
            match moment {
                Some(moment) => Box::pin(self.past.existed(&shard, moment)).await,
                None => self.local.exists(&shard).await,
            }
        };
        match reply.await {
            Ok(Reply::Exists(existence)) => Ok((name, existence.into_inner())),
            Ok(reply) => Err(Refusal::unexpected(reply)),
            Err(refusal) if refusal.is_damage() => Ok((name, UNREADABLE)),
            Err(refusal) => Err(refusal),
        }
    }
}
