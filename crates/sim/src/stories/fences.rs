//! Reads that are confirmed by finding no fence.

use futures::join;
use lab::history::Outcome;
use stores::{Curve, Latency};

use super::Step;
use crate::{Cluster, Effect, Halt, Point, Requests, Setup, Trap, Verb, millis, secs, storm::storm};

/// Where GETs are no quicker than PUTs, they confirm only the reads of a log that has nothing to write.
pub fn make_gets_quicker(setup: &mut Setup) {
    setup.bucket_latency = Latency::Like(Curve::S3Fast);
}

pub async fn storm_with_quick_gets(cluster: &Cluster) -> Step {
    storm(cluster).await
}

impl Cluster {
    fn checks_so_far(&self) -> u64 {
        self.bucket.census().get(&(Verb::Get, "/fence/")).copied().unwrap_or(0)
    }

    /// Returns once the owner confirms its reads by GET, and has no chore left that would show it a seal.
    pub(super) async fn await_checks(&self, owner: usize) -> Step {
        self.await_service(owner).await?;
        self.sleep(secs(2)).await;
        let before = self.checks_so_far();
        self.await_service(owner).await?;
        (self.checks_so_far() > before).then_some(()).ok_or(Halt::Astray)
    }

    /// The same, and then slows its clock until no check is overdue during a takeover.
    async fn await_patient_checks(&self, owner: usize) -> Step {
        let began = self.await_checks(owner).await;
        self.process(owner, |process| process.set_clock_speed(4));
        began
    }

    /// The owner of database 0, after another node has committed a write there.
    async fn depose(&self) -> Step<(usize, Trap)> {
        let [owner, other, _] = self.cast()?;
        self.await_patient_checks(owner).await?;
        let ignorance = self.make_zombie(owner);
        self.commit(other).await?;
        Ok((owner, ignorance))
    }
}

/// The log is sealed meanwhile, and its writer goes on answering reads.
pub async fn a_fence_is_slow_to_be_stored(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.await_patient_checks(owner).await?;
    let storing = cluster.traps.stall(Point::before(Verb::Put, "/fence/"));
    let _ignorance = cluster.make_zombie(owner);
    let meanwhile = async {
        cluster.reach(&storing).await?;
        cluster.sleep(millis(1500)).await;
        cluster.read(owner, 0).await;
        drop(storing);
        Ok(())
    };
    let (committed, meanwhile) = join!(cluster.commit(other), meanwhile);
    committed.and(meanwhile)
}

pub async fn the_bucket_loses_one_copy_of_a_fence(cluster: &Cluster) -> Step {
    let (owner, _ignorance) = cluster.depose().await?;
    cluster.bucket.lose(&cluster.dice.pick(&cluster.bucket.keys("/fence/")));
    cluster.read(owner, 0).await;
    Ok(())
}

/// They were served before the fence was stored, so their answers say nothing about a read that came since.
pub async fn old_gets_are_answered_after_the_fence(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.await_patient_checks(owner).await?;
    let answers = cluster.traps.stall(Point::after(Verb::Get, "/fence/").by(owner));
    let meanwhile = async {
        cluster.reach(&answers).await?;
        let _ignorance = cluster.make_zombie(owner);
        cluster.commit(other).await?;
        join!(cluster.read(owner, 0), async {
            cluster.sleep(millis(20)).await;
            drop(answers);
        });
        Ok(())
    };
    join!(cluster.read(owner, 0), meanwhile).1
}

pub async fn a_deposed_owner_cannot_read_its_fence(cluster: &Cluster) -> Step {
    let (owner, _ignorance) = cluster.depose().await?;
    let gets = Requests { node: Some(owner), about: "/fence/", ..Requests::default() };
    let _trouble = cluster.bucket.impairments.add(gets, cluster.dice.pick(&[Effect::Fail, Effect::Lose]));
    cluster.read(owner, 0).await;
    Ok(())
}

/// Its log confirms its reads, and only the first waits to find that out.
pub async fn an_owner_cannot_read_its_fence(cluster: &Cluster) -> Step {
    let [owner, ..] = cluster.cast()?;
    cluster.await_checks(owner).await?;
    let gets = Requests { about: "/fence/", ..Requests::default() };
    let _trouble = cluster.bucket.impairments.add(gets, cluster.dice.pick(&[Effect::Fail, Effect::Lose]));
    for turn in 0..40 {
        let began = cluster.world.now();
        let (outcome, took) = (cluster.read(owner, 0).await, cluster.world.now() - began);
        if outcome != Outcome::Committed || took > millis(if turn == 0 { 450 } else { 200 }) {
            return Err(Halt::Wrong(format!("read {turn} took {took:?}, and was {outcome:?}")));
        }
    }
    Ok(())
}

pub async fn a_deposed_owner_reads_after_its_log_is_collected(cluster: &Cluster) -> Step {
    let heartbeat = format!("nodes/{}", cluster.incarnation(cluster.cast()?[0])?);
    let (owner, _ignorance) = cluster.depose().await?;
    cluster.expect(async || cluster.bucket.keys(&heartbeat).is_empty()).await?;
    cluster.read(owner, 0).await;
    Ok(())
}

pub async fn a_cache_remembers_that_there_was_no_fence(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let _never = cluster.await_patient_checks(owner).await;
    let _ignorance = cluster.make_zombie(owner);
    cluster.commit(other).await?;
    cluster.read(owner, 0).await;
    Ok(())
}
