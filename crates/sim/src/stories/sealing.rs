//! Ending the log of a node that may not be dead.

use futures::{future::join_all, join};
use lab::history::{Action, Row, Table};

use super::Step;
use crate::{Cluster, Halt, Point, Verb, cluster::list, millis, secs};

/// Later positions land. Their entries count, unless they build on one in the gap that a seal takes.
pub async fn the_owner_dies_with_a_gap_in_its_log(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, other, _] = cluster.cast()?;
    let gap = cluster.traps.stall_one_key(Point::before(Verb::Create, "/log/").by(owner));
    cluster.reach(&gap).await?;
    cluster.sleep(millis(400)).await;
    cluster.kill(owner);
    cluster.commit(other).await
}

/// The first delivery is in the gap, so a later position that lands does not make its key a duplicate.
pub async fn a_duplicate_is_found_in_a_gap(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let delivery =
        [Action::Claim(Row { database: 0, table: Table::Payments, key: 1 }), Action::Append(list(0))];
    cluster.sleep(secs(2)).await;
    let gap = cluster.traps.stall_one_key(Point::before(Verb::Create, "/log/").by(owner));
    let meanwhile = async {
        cluster.reach(&gap).await?;
        join!(cluster.run(owner, &delivery), async {
            cluster.sleep(millis(300)).await;
            cluster.kill(owner);
        });
        cluster.commit(other).await
    };
    join!(cluster.run(owner, &delivery), meanwhile).1
}

pub async fn a_deposed_owner_goes_on_serving(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.sleep(secs(2)).await;
    let _ignorance = cluster.make_zombie(owner);
    cluster.commit(other).await?;
    join!(cluster.read(owner, 0), cluster.serves(owner, 0));
    Ok(())
}

pub async fn a_deposed_owner_is_asked_for_a_step(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.sleep(secs(2)).await;
    let _ignorance = cluster.make_zombie(owner);
    cluster.commit(other).await?;
    let mut session = cluster.workload.session(owner).await.ok_or(Halt::Astray)?;
    let mut plan = crate::cluster::whole(&[Action::Read(list(0))]);
    plan.style = lab::client::Style::Stepwise;
    session.run(&plan).await;
    Ok(())
}

/// Its writes to the sealed positions hang, and any later position that it stored would confirm its reads.
pub async fn a_deposed_owner_writes_past_a_slow_position(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let log = format!("/log/{}/", cluster.incarnation(owner)?);
    cluster.sleep(secs(2)).await;
    cluster.pause(owner);
    let _ignorance = cluster.make_zombie(owner);
    cluster.commit(other).await?;
    let hang = |key| cluster.traps.stall(Point::before(Verb::Create, key).by(owner));
    let _slow: Vec<_> = cluster.bucket.keys(&log).into_iter().map(hang).collect();
    cluster.wake(owner);
    let read_after = async |turn: u64| {
        cluster.sleep(millis(45 * turn)).await;
        cluster.read(owner, 0).await
    };
    // Several reads share a position, and they must fill more than a window of them.
    join_all((0..64).map(read_after)).await;
    Ok(())
}

/// The write was stored before the seal, so its answer says nothing about a read that came since.
pub async fn an_old_write_is_answered_after_the_seal(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.sleep(secs(2)).await;
    cluster.slow_clock(owner);
    let answer = cluster.traps.stall(Point::after(Verb::Create, "/log/").by(owner));
    let meanwhile = async {
        cluster.reach(&answer).await?;
        let _ignorance = cluster.make_zombie(owner);
        cluster.commit(other).await?;
        join!(cluster.read(owner, 0), async {
            cluster.sleep(millis(20)).await;
            drop(answer);
        });
        Ok(())
    };
    join!(cluster.serves(owner, 0), meanwhile).1
}

/// Only the seal is left to stop it. The first sealer dies, so the second finds a seal in mid-log.
pub async fn a_write_lands_after_its_log_is_collected(cluster: &Cluster) -> Step {
    let [owner, ..] = cluster.cast()?;
    let heartbeat = format!("nodes/{}", cluster.incarnation(owner)?);
    cluster.sleep(secs(2)).await;
    cluster.slow_clock(owner);
    let write = cluster.traps.stall_one_key(Point::before(Verb::Create, "/log/").by(owner));
    let meanwhile = async {
        cluster.reach(&write).await?;
        let _ignorance = cluster.make_zombie(owner);
        let sealed = cluster.traps.freeze(Point::after(Verb::Create, "/log/"));
        let sealer = cluster.reach(&sealed).await?;
        cluster.kill(sealer);
        cluster.expect(async || cluster.bucket.keys(&heartbeat).is_empty()).await?;
        drop(write);
        cluster.sleep(secs(1)).await;
        Ok(())
    };
    join!(cluster.serves(owner, 0), meanwhile).1
}

/// Each of them needs a seal of its own, since a position counts whatever became of those before it.
pub async fn writes_land_after_their_log_is_collected(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let heartbeat = format!("nodes/{}", cluster.incarnation(owner)?);
    cluster.sleep(secs(2)).await;
    cluster.slow_clock(owner);
    let _first = cluster.traps.stall_one_key(Point::before(Verb::Create, "/log/").by(owner));
    let all = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(owner));
    let meanwhile = async {
        cluster.reach(&all).await?;
        let _ignorance = cluster.make_zombie(owner);
        cluster.commit(other).await?;
        join!(cluster.read(owner, 0), async {
            let collected = cluster.expect(async || cluster.bucket.keys(&heartbeat).is_empty()).await;
            drop(all);
            collected
        })
        .1
    };
    join!(cluster.read(owner, 0), meanwhile).1
}

/// It wakes to seal a position that has been deleted, and to take a truncation point's freed number.
pub async fn a_sealer_sleeps_while_the_log_is_truncated(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let sealing = cluster.traps.stall(Point::before(Verb::List, "/log/"));
    let _ignorance = cluster.make_zombie(owner);
    cluster.reach(&sealing).await?;
    for _ in 0..4 {
        cluster.commit(owner).await?;
        cluster.sleep(millis(400)).await;
    }
    drop(sealing);
    cluster.commit(other).await
}

/// A second sealer lists truncation point n + 1. Before it reads that key, the writer has deleted its own
/// truncation point there, and the first sealer has put a final truncation point with a void seal in its place.
pub async fn a_void_truncation_point_takes_a_freed_key(cluster: &Cluster) -> Step {
    let ([owner, ..], Cluster { traps, bucket, .. }) = (cluster.cast()?, cluster);
    cluster.sleep(secs(2)).await;
    let points = format!("/truncation/{}/", cluster.incarnation(owner)?);
    let newest =
        bucket.keys(&points).iter().filter_map(|key| key.rsplit('/').next()?.parse::<u64>().ok()).max();
    let point = |ahead| Ok(format!("{points}{:012}", newest.ok_or(Halt::Astray)? + ahead));
    let (current, next, after_next) = (point(0)?, point(1)?, point(2)?);

    let sealing = traps.stall(Point::before(Verb::List, "/log/"));
    let _no_snapshot = traps.stall(Point::before(Verb::Create, "/d0/image/").by(owner));
    let rising = traps.stall(Point::before(Verb::Create, after_next).by(owner));
    let _ignorance = cluster.make_zombie(owner);
    let first_sealer = cluster.reach(&sealing).await?;
    cluster.commit(owner).await?;
    cluster.expect(async || bucket.keys(&current).is_empty()).await?;
    // This moves the log on. A write would too, but its entry would show a successor that the one before is missing.
    cluster.await_service(owner).await?;
    // The seals reach past the end of its log, and it would stop truncating if it found one.
    let _no_news = traps.stall(Point::before(Verb::Create, "/log/").by(owner));

    let void_point = traps.stall(Point::before(Verb::Create, &next).by(first_sealer));
    // The batches that moved it on would tell the sealer that its seal is void, so it must not see them.
    let (log, mut hidden) = (points.replace("truncation", "log"), bucket.content());
    hidden.retain(|key, _| key.contains(&log) && bucket.lose(key));
    drop(sealing);
    let reached = cluster.reach(&void_point).await;
    bucket.restore(&bucket.content().into_iter().chain(hidden).collect());
    reached?;
    let reading = traps.stall(Point::before(Verb::Get, &next));
    cluster.kill(first_sealer);
    let second_sealer = cluster.reach(&reading).await?;
    drop(rising);
    cluster.expect(async || bucket.keys(&next).is_empty()).await?;
    drop(void_point);
    cluster.sleep(millis(200)).await;
    drop(reading);
    cluster.commit(second_sealer).await
}

/// The first sleeps just before its claim, long enough for the other to claim in its place.
pub async fn two_successors_claim(cluster: &Cluster) -> Step {
    let [owner, one, another] = cluster.cast()?;
    let claiming = cluster.traps.freeze(Point::before(Verb::Create, crate::leases_of("d0")));
    cluster.kill(owner);
    let (_, sleeper) = join!(cluster.read(one, 0), cluster.reach(&claiming));
    let sleeper = sleeper?;
    claim_in_its_place(cluster, sleeper, one + another - sleeper).await
}

/// The same, but the first goes by the dead owner's index, and no new snapshot shows it that this is out of date.
pub async fn two_successors_claim_by_the_index(cluster: &Cluster) -> Step {
    let [owner, one, another] = cluster.cast()?;
    cluster.sleep(secs(2)).await;
    let _no_snapshot = cluster.traps.stall(Point::before(Verb::Create, "/d0/image/"));
    cluster.commit(owner).await?;
    let claiming = cluster.traps.freeze(Point::before(Verb::Create, crate::leases_of("d0")));
    cluster.kill(owner);
    let sleeper = cluster.reach(&claiming).await?;
    claim_in_its_place(cluster, sleeper, one + another - sleeper).await
}

async fn claim_in_its_place(cluster: &Cluster, sleeper: usize, rival: usize) -> Step {
    cluster.commit(rival).await?;
    cluster.wake(sleeper);
    cluster.commit(sleeper).await?;
    cluster.commit(rival).await
}

/// The other peer, which may be the recovery owner, sees nothing wrong. The first once went on refusing
/// its clients for ever.
pub async fn only_one_peer_gives_a_node_up(cluster: &Cluster) -> Step {
    let [owner, doubter, _] = cluster.cast()?;
    cluster.wires.set_refusing(owner, true);
    cluster.wires.reset(owner, doubter);
    cluster.sleep(millis(500)).await;
    Ok(())
}

/// The same stories have another name for a bucket whose GETs confirm reads, as they usually do.
pub use self::{
    a_deposed_owner_goes_on_serving as a_deposed_owner_goes_on_serving_with_gets,
    a_deposed_owner_writes_past_a_slow_position as a_deposed_owner_writes_past_a_slow_position_with_gets,
    a_void_truncation_point_takes_a_freed_key as a_void_truncation_point_takes_a_freed_key_with_gets,
    an_old_write_is_answered_after_the_seal as an_old_write_is_answered_after_the_seal_with_gets,
    writes_land_after_their_log_is_collected as writes_land_after_their_log_is_collected_with_gets,
};
