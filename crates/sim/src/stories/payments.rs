//! Cross-shard transactions whose coordinator, decision or messages are late.

use std::time::Duration;

use futures::join;
use lab::history::{Action, Outcome, Row, Table, database_name};

use super::Step;
use crate::{Cluster, Halt, Point, Verb, cluster::list, millis, secs};

/// Two databases on different nodes. While neither is busy, the owner of the earlier name coordinates, or without shortcuts of the later.
pub(super) struct Payment {
    pub near: u32,
    pub far: u32,
    pub coordinator: usize,
    pub participant: usize,
}

impl Payment {
    pub fn cast(cluster: &Cluster) -> Step<Self> {
        Self::cast_at(cluster, cluster.owner(Self::line(cluster)[0]).ok_or(Halt::Astray)?)
    }

    pub fn cast_at(cluster: &Cluster, coordinator: usize) -> Step<Self> {
        let near = Self::line(cluster).into_iter().find(|&it| cluster.owner(it) == Some(coordinator));
        let alone = Self { near: near.ok_or(Halt::Astray)?, far: 0, coordinator, participant: coordinator };
        let far = alone.partner(cluster, |_, owner| owner != coordinator)?;
        Ok(Self { far, participant: cluster.owner(far).ok_or(Halt::Astray)?, ..alone })
    }

    /// Each one's owner coordinates its payments with all that follow.
    fn line(cluster: &Cluster) -> Vec<u32> {
        let mut line = Vec::from_iter(cluster.databases());
        line.sort_by_key(|&it| database_name(it));
        if !cluster.setup.node.takes_shortcuts {
            line.reverse();
        }
        line
    }

    /// A database whose payments with `near` have the same coordinator, and that `will_do` with its owner.
    pub fn partner(&self, cluster: &Cluster, will_do: impl Fn(u32, usize) -> bool) -> Step<u32> {
        let mut later = Self::line(cluster).into_iter().rev().take_while(|&it| it != self.near);
        later.find(|&it| cluster.owner(it).is_some_and(|owner| will_do(it, owner))).ok_or(Halt::Astray)
    }

    fn key(&self) -> Row {
        Row { database: self.far, table: Table::Payments, key: 1 }
    }

    fn actions(&self) -> [Action; 3] {
        [Action::Claim(self.key()), Action::Append(list(self.far)), Action::Append(list(self.near))]
    }

    pub async fn send(&self, cluster: &Cluster) -> Outcome {
        cluster.run(self.coordinator, &self.actions()).await
    }

    /// Sends it, and runs `meanwhile` with the participant paused as it is about to grant its lock.
    pub async fn send_as_far_as_the_lock(
        &self,
        cluster: &Cluster,
        meanwhile: impl Future<Output = ()>,
    ) -> Step {
        let granting = cluster.traps.freeze(Point::before(Verb::Send, "").by(self.participant));
        let watch = async {
            cluster.reach(&granting).await?;
            meanwhile.await;
            Ok(())
        };
        join!(self.send(cluster), watch).1
    }
}

/// A second delivery, another payment and a local write are built on it before its term is sealed.
pub async fn a_decision_comes_too_late(cluster: &Cluster) -> Step {
    let payment @ Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let decision = cluster.hold_decisions()?;
    let follower = [Action::Append(list(near)), Action::Append(list(far))];
    let meanwhile = async {
        cluster.reach(&decision).await?;
        join!(payment.send(cluster), cluster.run(coordinator, &follower), cluster.serves(participant, far));
        cluster.sleep(secs(1)).await;
        drop(decision);
        Ok(())
    };
    join!(payment.send(cluster), meanwhile).1?;
    // A version after the rewind goes into a snapshot, with the dropped ones still in the log.
    cluster.serves(participant, far).await;
    cluster.sleep(secs(1)).await;
    cluster.kill(participant);
    Ok(())
}

/// One side has long been told abort when the other's successor looks for the decision.
pub async fn a_decision_lands_after_its_term_is_sealed(cluster: &Cluster) -> Step {
    land_late(cluster, async |_| {
        cluster.sleep(secs(1)).await;
        Ok(())
    })
    .await
}

pub async fn a_decision_lands_after_its_sequencer_is_collected(cluster: &Cluster) -> Step {
    land_late(cluster, async |sequencer| {
        let marks = format!("nodes/{}", cluster.incarnation(sequencer)?);
        cluster.kill(sequencer);
        cluster.expect(async || cluster.bucket.keys(&marks).is_empty()).await
    })
    .await
}

/// Pauses one side of a payment, and holds its decision up until `meanwhile` has dealt with the sequencer.
async fn land_late(cluster: &Cluster, meanwhile: impl AsyncFnOnce(usize) -> Step) -> Step {
    let payment @ Payment { coordinator, participant, .. } = Payment::cast(cluster)?;
    let (sequencer, decision) = (cluster.sequencer()?, cluster.hold_decisions()?);
    let sleeper = if sequencer == participant { coordinator } else { participant };
    let meanwhile = async {
        cluster.reach(&decision).await?;
        cluster.pause(sleeper);
        meanwhile(sequencer).await?;
        cluster.sleep(millis(500)).await;
        drop(decision);
        cluster.sleep(millis(200)).await;
        // Those who live would remember the abort.
        cluster.machines().for_each(|node| cluster.kill(node));
        Ok(())
    };
    join!(payment.send(cluster), meanwhile).1
}

/// Every node dies with the payment listed, before any log has noted a decision.
pub async fn all_die_before_a_decision_lands(cluster: &Cluster) -> Step {
    let (payment, decision) = (Payment::cast(cluster)?, cluster.hold_decisions()?);
    let meanwhile = async {
        cluster.reach(&decision).await?;
        cluster.sleep(millis(10)).await;
        cluster.machines().for_each(|node| cluster.kill(node));
        cluster.join(payment.participant).await;
        cluster.expect(async || cluster.serves(payment.participant, payment.near).await).await
    };
    join!(payment.send(cluster), meanwhile).1
}

/// By the time that they ask the bucket, the term has been trimmed.
pub async fn participants_miss_their_decisions(cluster: &Cluster) -> Step {
    let payment @ Payment { far, coordinator, participant, .. } = Payment::cast(cluster)?;
    let deciding = cluster.traps.freeze(Point::before(Verb::Create, "/decision/"));
    let meanwhile = async {
        let sequencer = cluster.reach(&deciding).await?;
        [coordinator, sequencer].into_iter().for_each(|node| cluster.wires.set_cut(node, participant, true));
        cluster.wake(sequencer);
        Ok(())
    };
    join!(payment.send(cluster), meanwhile).1?;
    cluster.read(participant, far).await;
    cluster.sleep(secs(1)).await;
    cluster.wires.reset(coordinator, participant);
    Ok(())
}

/// A participant that hears no news lists the term. Its payment then commits, and the term goes on and is
/// trimmed, so that the participant's seals all land in freed keys.
///
/// The sequencer coordinates, so that the participant still reaches the third node. One that reaches nobody seals nothing.
pub async fn a_sealer_sleeps_while_its_term_is_trimmed(cluster: &Cluster) -> Step {
    let payment @ Payment { near, coordinator, participant, .. } =
        Payment::cast_at(cluster, cluster.sequencer()?)?;
    let other = payment.partner(cluster, |_, owner| owner != participant)?;
    let decision = cluster.hold_decisions()?;
    let listing = cluster.traps.stall(Point::after(Verb::List, "/decision/").by(participant));
    let meanwhile = async {
        cluster.reach(&decision).await?;
        cluster.slow_clock(coordinator);
        cluster.wires.set_cut(coordinator, participant, true);
        cluster.reach(&listing).await?;
        drop(decision);
        cluster.process(coordinator, |it| it.set_clock_speed(100));
        for _ in 0..12 {
            cluster.run(coordinator, &[near, other].map(list).map(Action::Append)).await;
        }
        drop(listing);
        cluster.sleep(secs(1)).await;
        Ok(())
    };
    join!(payment.send(cluster), meanwhile).1
}

/// A participant with a fast clock gives a payment up, either before the sequencer has listed it or after.
pub async fn a_payment_expires_as_it_is_proposed(cluster: &Cluster) -> Step {
    let payment @ Payment { coordinator, participant, .. } = Payment::cast(cluster)?;
    let steps =
        [Point::before(Verb::Create, "/log/").by(coordinator), Point::before(Verb::Create, "/decision/")];
    let held = cluster.traps.stall(steps[cluster.dice.within(0..2)].clone());
    let meanwhile = async {
        cluster.reach(&held).await?;
        // A participant that had not voted yet would refuse to, and nothing would be proposed.
        cluster.sleep(millis(20) + cluster.dice.up_to(millis(150))).await;
        cluster.process(participant, |process| process.jump_clocks(millis(700), 0));
        cluster.sleep(millis(100)).await;
        drop(held);
        Ok(())
    };
    join!(payment.send(cluster), meanwhile).1
}

/// A second payment is prepared on the first, which aborts before that prepare is durable.
pub async fn an_abort_overtakes_a_vote(cluster: &Cluster) -> Step {
    let payment @ Payment { near, far, coordinator, .. } = Payment::cast(cluster)?;
    let votes = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
    let follower = [Action::Append(list(near)), Action::Append(list(far))];
    let meanwhile = async {
        cluster.reach(&votes).await?;
        // Half of the time that the first has for its votes.
        cluster.sleep(millis(300)).await;
        join!(cluster.run(coordinator, &follower), async {
            cluster.sleep(millis(350)).await;
            drop(votes);
        });
        Ok(())
    };
    join!(payment.send(cluster), meanwhile).1
}

/// The audit sees a payment on one side, and reads a third database. A write to that one must not
/// be acknowledged while a read can still miss the payment on its other side.
pub async fn an_audit_sees_half_a_prepare(cluster: &Cluster) -> Step {
    audit_half_a_payment(cluster, millis(20), |_| None).await
}

/// By then the payment's first prepare is durable, and its sequencer has still not heard of it.
pub async fn an_audit_sees_half_a_durable_prepare(cluster: &Cluster) -> Step {
    audit_half_a_payment(cluster, millis(100), |_| None).await
}

/// This one takes locks, since it also writes.
pub async fn an_audit_that_writes_sees_half_a_prepare(cluster: &Cluster) -> Step {
    audit_half_a_payment(cluster, millis(20), |near| Some(Action::Append(list(near)))).await
}

/// The client has heard that its payment committed, and one of its participants has not.
pub async fn an_audit_outruns_a_decision(cluster: &Cluster) -> Step {
    let payment @ Payment { far, coordinator, participant, .. } = Payment::cast(cluster)?;
    let bystander = 3 - coordinator - participant;
    let other = cluster.databases().find(|&it| cluster.owner(it) == Some(bystander)).ok_or(Halt::Astray)?;
    let decision = cluster.hold_decisions()?;
    let lose_the_news = async {
        cluster.reach(&decision).await?;
        cluster.wires.set_cut(coordinator, participant, true);
        drop(decision);
        Ok(())
    };
    join!(payment.send(cluster), lose_the_news).1?;
    cluster.run(bystander, &[other, far].map(list).map(Action::Read)).await;
    Ok(())
}

async fn audit_half_a_payment(cluster: &Cluster, delay: Duration, write: fn(u32) -> Option<Action>) -> Step {
    let payment @ Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let third = payment.partner(cluster, |_, owner| owner != participant)?;
    let audit =
        Vec::from_iter([Action::Read(list(near)), Action::Read(list(third))].into_iter().chain(write(near)));
    let heal_after = async |delay| {
        cluster.sleep(delay).await;
        cluster.wires.set_cut(coordinator, participant, false);
    };
    let write_then_read = async {
        cluster.sleep(millis(20)).await;
        cluster.serves(coordinator, third).await;
        // A longer cut would have the coordinator give the payment up.
        join!(cluster.read(participant, far), heal_after(millis(2)));
    };
    let meanwhile = async {
        cluster.wires.set_cut(coordinator, participant, true);
        cluster.wake(participant);
        cluster.sleep(delay).await;
        join!(cluster.run(coordinator, &audit), write_then_read, heal_after(millis(300)));
    };
    payment.send_as_far_as_the_lock(cluster, meanwhile).await
}

/// The lock lapses and another write commits. The coordinator wakes with no idea that time has passed.
pub async fn a_coordinator_sleeps_on_its_lock(cluster: &Cluster) -> Step {
    let payment @ Payment { far, coordinator, participant, .. } = Payment::cast(cluster)?;
    let meanwhile = async {
        cluster.pause(coordinator);
        cluster.process(coordinator, |process| process.set_clock_speed(0));
        cluster.wake(participant);
        cluster.serves(participant, far).await;
        cluster.process(coordinator, |process| process.set_clock_speed(100));
        cluster.wake(coordinator);
    };
    payment.send_as_far_as_the_lock(cluster, meanwhile).await
}

/// The transaction arrives whole, so its duplicate key says that the update before it found its
/// row. That count was once given early because of the savepoint, from a write that was then lost.
pub async fn a_savepoint_comes_between_a_count_and_an_error(cluster: &Cluster) -> Step {
    let payment @ Payment { near, coordinator, participant, .. } = Payment::cast(cluster)?;
    let key = Action::Claim(payment.key());
    cluster.run(participant, &[key]).await;
    let write = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(coordinator));
    let actions = [Action::Extend(list(near)), Action::Savepoint, key];
    let meanwhile = async {
        cluster.reach(&write).await?;
        cluster.run(participant, &actions).await;
        cluster.kill(coordinator);
        cluster.expect(async || cluster.serves(participant, near).await).await
    };
    join!(cluster.serves(coordinator, near), meanwhile).1
}

/// A participant does not wait for pages while its coordinator holds a lock, but has them fetched and
/// tries again. If they were gone again by then, it was refused for ever.
pub async fn each_part_is_larger_than_the_cache(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator, .. } = Payment::cast(cluster)?;
    let mut connection = cluster.log_in(coordinator).await.map_err(|_| Halt::Astray)?;
    let (mut both, page) = (String::new(), "x".repeat(3000));
    for database in [near, far].map(database_name) {
        let rows: Vec<_> = (0..40).map(|id| format!("({id}, '{page}')")).collect();
        let table = format!("{database}.pages");
        let fill = format!(
            "CREATE TABLE {table} (id BIGINT, body TEXT); INSERT INTO {table} VALUES {}",
            rows.join(",")
        );
        connection.query(&fill).await.map_err(|_| Halt::Astray)?;
        both += &format!("UPDATE {table} SET id = -1 WHERE body = '';");
    }
    // Until a snapshot holds them, the pages stay in memory.
    cluster.sleep(secs(3)).await;
    match cluster.until(secs(30), async || connection.query(&both).await.is_ok()).await {
        true => Ok(()),
        false => Err(Halt::Wrong("a transaction across two databases is refused again and again".into())),
    }
}

/// The audit has pinned one database, and is held up on its way to pin the other. Both are then written in turn.
pub async fn two_writes_overtake_an_audit(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let audit = [Action::Read(list(near)), Action::Read(list(far))];
    let replying = cluster.traps.freeze(Point::before(Verb::Send, "").by(participant));
    let meanwhile = async {
        cluster.reach(&replying).await?;
        cluster.wires.set_cut(coordinator, participant, true);
        cluster.wake(participant);
        cluster.sleep(millis(5)).await;
        cluster.serves(coordinator, near).await;
        cluster.serves(participant, far).await;
        cluster.wires.set_cut(coordinator, participant, false);
        Ok(())
    };
    join!(cluster.run(coordinator, &audit), meanwhile).1
}
