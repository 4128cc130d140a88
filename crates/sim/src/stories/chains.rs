//! Payments that wait behind one whose decision is held up, and how soon they hear when it is not.

use std::time::Duration;

use futures::{future::join_all, join};
use lab::history::Action;

use super::{Step, payments::Payment};
use crate::{Cluster, Halt, Point, Trap, Verb, cluster::list, millis, secs};

/// The last of the chain must not wait for a message from each link to the next.
pub async fn a_long_chain_is_decided_at_once(cluster: &Cluster) -> Step {
    let ends_after = hold_up_a_chain(cluster, 22, hang_one(cluster), millis(720)).await?;
    within(millis(230), ends_after)
}

/// By the time that the decision arrives, every client and every question has run out of time.
pub async fn a_chain_outlasts_every_deadline(cluster: &Cluster) -> Step {
    hold_up_a_chain(cluster, 100, hang_all(cluster), secs(7)).await?;
    within(secs(2), time_to_serve(cluster, 0, 0).await)
}

/// Every question about a decision is lost, and nobody can seal the term until the decision arrives.
pub async fn connections_are_reset_under_a_chain(cluster: &Cluster) -> Step {
    let reset = async {
        cluster.sleep(millis(1200)).await;
        [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(one, other)| cluster.wires.reset(one, other));
    };
    let (ends_after, ()) = join!(hold_up_a_chain(cluster, 22, hang_all(cluster), millis(2300)), reset);
    within(millis(500), ends_after?)
}

/// The proposal is on its way to the sequencer, and nothing else is wrong. It must not have to expire.
pub async fn a_proposal_is_lost_with_its_connection(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let actions = [far, near].map(list).map(Action::Append);
    cluster.run(coordinator, &actions).await;
    let sequencer = cluster.sequencer()?;
    if [coordinator, participant].contains(&sequencer) {
        return Err(Halt::Astray);
    }
    cluster.sleep(secs(1)).await;
    let prepare = cluster.traps.stall(Point::after(Verb::Create, "/log/").by(coordinator));
    let lose = async {
        let reached = cluster.reach(&prepare).await;
        cluster.sleep(millis(100)).await;
        cluster.wires.set_cut(coordinator, sequencer, true);
        drop(prepare);
        cluster.sleep(millis(90)).await;
        cluster.wires.reset(coordinator, sequencer);
        cluster.wires.set_cut(coordinator, sequencer, false);
        reached.map(|_| cluster.world.now())
    };
    let (_, lost_at) = join!(cluster.run(coordinator, &actions), lose);
    within(millis(300), cluster.world.now() - lost_at?)
}

/// The voter's wait for its log ends, or its call is lost. Neither may pass for a vote, since the prepare is never stored.
pub async fn a_voter_dies_before_its_prepare_is_stored(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let actions = [far, near].map(list).map(Action::Append);
    cluster.run(coordinator, &actions).await;
    cluster.sleep(secs(1)).await;
    let prepare = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(participant));
    let lose = async {
        cluster.reach(&prepare).await?;
        cluster.sleep(millis(30)).await;
        if cluster.dice.pick(&[false, true]) {
            cluster.wires.reset(coordinator, participant);
        }
        cluster.sleep(millis(700)).await;
        cluster.kill(participant);
        cluster.expect(async || cluster.serves(coordinator, far).await).await
    };
    join!(cluster.run(coordinator, &actions), lose).1
}

/// A payment is aborted because a vote is lost with its connection, and the voter must not wait for it to expire.
pub async fn an_abort_is_lost_with_its_connection(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let actions = [far, near].map(list).map(Action::Append);
    cluster.sleep(secs(1)).await;
    let prepare = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(participant));
    let lose = async {
        cluster.reach(&prepare).await?;
        cluster.sleep(millis(30)).await;
        // The link goes twice, and the second time may take the news of the first with it.
        for _ in 0..2 {
            cluster.wires.reset(coordinator, participant);
            cluster.sleep(cluster.dice.up_to(millis(100))).await;
        }
        drop(prepare);
        within(millis(450), time_to_serve(cluster, participant, far).await)
    };
    join!(cluster.run(coordinator, &actions), lose).1
}

/// Two payments are listed and not stored, when their coordinator loses the bucket.
pub async fn a_coordinator_loses_the_bucket_in_mid_payment(cluster: &Cluster) -> Step {
    lose_the_bucket(cluster, Payment::cast(cluster)?.coordinator).await
}

/// It still answers its peers, and must not keep them waiting for it.
pub async fn a_sequencer_loses_the_bucket_in_mid_payment(cluster: &Cluster) -> Step {
    lose_the_bucket(cluster, cluster.sequencer()?).await
}

/// Its other writes are prompt, so it is not about to be replaced.
pub async fn a_sequencer_stores_no_decision(cluster: &Cluster) -> Step {
    let payment = Payment::cast(cluster)?;
    payment.send(cluster).await;
    let _decisions = cluster.hold_decisions()?;
    let write = async {
        cluster.sleep(millis(150)).await;
        time_to_serve(cluster, payment.participant, payment.far).await
    };
    within(secs(2), join!(payment.send(cluster), write).1)
}

async fn lose_the_bucket(cluster: &Cluster, loser: usize) -> Step {
    let payment @ Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let other = payment.partner(cluster, |other, owner| other != far && owner != coordinator)?;
    if loser == participant {
        return Err(Halt::Astray);
    }
    let _decisions = cluster.traps.stall(Point::before(Verb::Create, "/decision/").by(loser));
    let pay = async |from, delay| {
        cluster.sleep(delay).await;
        cluster.run(coordinator, &[from, near].map(list).map(Action::Append)).await
    };
    let cut = async {
        cluster.sleep(millis(450)).await;
        cluster.bucket.set_reachable(loser, false);
        time_to_serve(cluster, participant, far).await
    };
    within(secs(2), join!(pay(other, millis(0)), pay(far, millis(150)), cut).2)
}

/// A participant cannot read the term of a dead sequencer, so its database is stalled. Payments with
/// that one could only abort, and must not keep a healthy database stalled too.
pub async fn a_participant_cannot_read_a_term(cluster: &Cluster) -> Step {
    let coordinator = cluster.sequencer()?;
    let (participant, third) = ((coordinator + 1) % 3, (coordinator + 2) % 3);
    let owned_by = |node| cluster.databases().find(|&it| cluster.owner(it) == Some(node)).ok_or(Halt::Astray);
    let (near, far, healthy) = (owned_by(coordinator)?, owned_by(participant)?, owned_by(third)?);
    let payment = Payment { near, far, coordinator, participant };
    let _listing = cluster.traps.stall(Point::before(Verb::List, "/decision/").by(participant));
    let decision = cluster.hold_decisions()?;
    let pay = async |number: u32| {
        cluster.sleep(millis(50) * number).await;
        cluster.run(third, &[far, healthy].map(list).map(Action::Append)).await
    };
    let write = async {
        cluster.sleep(secs(3)).await;
        time_to_serve(cluster, third, healthy).await
    };
    let meanwhile = async {
        cluster.reach(&decision).await?;
        cluster.kill(coordinator);
        within(secs(1), join!(join_all((0..120).map(pay)), write).1)
    };
    join!(payment.send(cluster), meanwhile).1
}

/// The next object repeats it, so nobody waits for it.
pub async fn one_decision_hangs_for_ever(cluster: &Cluster) -> Step {
    let (payment, _decision, began) = (Payment::cast(cluster)?, hang_one(cluster), cluster.world.now());
    payment.send(cluster).await;
    within(millis(500), cluster.world.now() - began)
}

fn hang_one(cluster: &Cluster) -> Trap {
    cluster.traps.stall_one_key(Point::before(Verb::Create, "/decision/"))
}

/// Seals hang too, so the chain can be neither committed nor aborted.
fn hang_all(cluster: &Cluster) -> Trap {
    cluster.traps.stall(Point::before(Verb::Create, "/decision/"))
}

/// Two coordinators take turns on database 0, behind a decision that is held for so long. Returns how
/// long after its release the last payment ended.
async fn hold_up_a_chain(cluster: &Cluster, links: u32, trap: Trap, hold: Duration) -> Step<Duration> {
    let owner = |database| cluster.owner(database).ok_or(Halt::Astray);
    let owners = [owner(1)?, owner(2)?];
    if owners[0] == owners[1] {
        return Err(Halt::Astray);
    }
    let pay = async |link: u32| {
        cluster.sleep(millis(24) * link).await;
        cluster.run(owners[link as usize % 2], &[0, 1 + link % 2].map(list).map(Action::Append)).await
    };
    let release = async {
        cluster.sleep(hold).await;
        drop(trap);
        cluster.world.now()
    };
    let (_, released_at) = join!(join_all((0..links).map(pay)), release);
    Ok(cluster.world.now() - released_at)
}

async fn time_to_serve(cluster: &Cluster, node: usize, database: u32) -> Duration {
    let began = cluster.world.now();
    cluster.until(secs(30), async || cluster.serves(node, database).await).await;
    cluster.world.now() - began
}

pub(super) fn within(bar: Duration, took: Duration) -> Step {
    if took <= bar { Ok(()) } else { Err(Halt::Wrong(format!("it took {took:?}, and may take {bar:?}"))) }
}
