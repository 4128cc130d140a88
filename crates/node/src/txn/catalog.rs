//! Saying which of a group's names hold a database, now or at a past moment.
//!
//! A closed shard changes only once we have opened it. So its record answers for it, unless a sealed log has entries that
//! its snapshot lacks, or it has changed since the moment.
//!
//! Nor does a group change before someone has claimed it. So a list of the present claims none whose records say all.

use std::sync::Arc;

use bucket::{Bucket, Class};
use futures::future::{TryFutureExt, try_join, try_join_all};
use protocol::{
    Clock, Directory, Epoch, GroupId, Log, ShardId, Summary, Ticket, Timestamp, keys::DirectoryKey,
};
use tokio::sync::Semaphore;
use values::SqlState;

use super::{local::LocalTransactions, past::Past};
use crate::{
    health::Health,
    proof::{Proof, Prover},
    rpc::{
        message::{Edition, Existence, Listed, Reply, Survey},
        refusal::{Cause, Refusal},
    },
    shard::{claims::NotClaimed, group::Group, open::Shards},
    shared::Context,
};

/// For all lists together, so that other takeovers still get their turn at the bucket.
const OPENINGS_AT_ONCE: usize = 128;

/// A name that cannot be read is listed. It is taken, whoever uses it hears which object is damaged, and the list is
/// how tools find all the others.
const UNREADABLE: Existence = Existence { exists: true, epoch: Epoch(0), changes: 0, changed_at: None };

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
        let (moment, known) = match survey {
            Survey::At(moment) => (Some(moment), None),
            Survey::Present { new_names_wait, known, listed } => {
                self.shards.groups.keep_new_names_waiting(new_names_wait);
                if let Some(listed) =
                    listed.filter(|it| it.0.group == id && self.shards.groups.get(id).is_none())
                {
                    let unclaimed = self.health.within_deadline(self.list_unclaimed(listed, known, &bucket));
                    if let (proof, Some((found, edition))) =
                        try_join(self.confirm(), unclaimed.err_into()).await?
                    {
                        return Ok(Reply::Catalog(proof.covers(found), Some(edition)));
                    }
                }
                (None, known)
            }
        };
        let entered = self.health.within_deadline(self.shards.groups.hold(id, &bucket)).await?;
        // Before the names, so that it ends with any change that they miss.
        let edition = entered.as_ref().ok().map(|group| group.edition());
        let (mut found, others) = match entered {
            Ok(group) if edition == known && !group.state.lock().is_leaving => Default::default(),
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

        let asked = try_join_all(others.into_iter().map(|name| self.ask(name, moment)));
        let (proof, asked) = try_join(self.confirm(), asked).await?;
        found.extend(asked);
        found.sort_by(|a, b| a.0.cmp(&b.0));
        Ok(Reply::Catalog(proof.covers(found), edition))
    }

    async fn confirm(&self) -> Result<Proof, Refusal> {
        self.prover.settle(Ticket { gate: self.log.confirm(), depends_on: None }, false).await
    }

    /// The group may have been claimed since it was `listed`. So this counts only once a later survey has found the same edition.
    async fn list_unclaimed(
        &self,
        listed: (DirectoryKey, u64),
        known: Option<Edition>,
        bucket: &Bucket,
    ) -> Option<(Listed, Edition)> {
        let epoch = Epoch(listed.0.epoch.0.checked_add(1)?);
        let (mut found, edition) = (Listed::new(), Edition::Unclaimed(epoch));
        if known != Some(edition) {
            for (name, record) in self.shards.groups.foresee(listed, bucket).await?.records {
                found.push((
                    name,
                    Existence { exists: record.known()?.exists, epoch, ..Existence::default() },
                ));
            }
        }
        Some((found, edition))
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
                Some(Summary { exists, changed_at, .. }) => {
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
