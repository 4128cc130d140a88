//! Payments that share their first lock, and whose last part is prepared in the call that locks it.

use std::cell::{Cell, RefCell};

use futures::{
    future::{join_all, try_join_all},
    join, try_join,
};
use lab::history::Action;

use super::{
    Step,
    chains::within,
    moments::{add, check, table},
    payments::Payment,
};
use crate::{Cluster, Halt, Harm, Point, Verb, cluster::list, millis, secs};

const DATABASES: u32 = 5;

/// Their stamps come back in any order, from clocks that all follow one which is far ahead. Some are second deliveries, and
/// some race for the last of a stock. Nothing fails, so nothing may be aborted, and every moment must hold whole payments.
pub async fn a_crowd_pays_over_uneven_links(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let create = |database| {
        let name = table(database);
        format!(
            "CREATE TABLE {name}_keys (key int PRIMARY KEY); CREATE TABLE {name}_stock (n int CHECK (n >= 0)); INSERT INTO {name}_stock VALUES (3);"
        )
    };
    cluster.commit_sql(0, &String::from_iter((0..DATABASES).map(create))).await?;
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        cluster.wires.set_link_lag(one, other, cluster.dice.any_scale(millis(1), millis(20)));
    }
    let any_node = || cluster.dice.within(cluster.machines());
    cluster.set_ahead(any_node(), secs(5));
    let (balances, is_over) = (RefCell::new([0; DATABASES as usize]), Cell::new(false));
    let pay = async |round: usize| {
        let from = cluster.dice.within(0..DATABASES as usize) as u32;
        let to = (from + cluster.dice.within(1..DATABASES as usize) as u32) % DATABASES;
        let condition = match cluster.dice.within(0..8) {
            0 => format!("INSERT INTO {}_keys VALUES ({round});", table(from)),
            1 => format!("UPDATE {}_stock SET n = n - 1;", table(from)),
            _ => String::new(),
        };
        cluster.sleep(cluster.dice.up_to(millis(30))).await;
        match cluster.sql(any_node(), &(condition + &add(from, -1) + &add(to, 1))).await {
            Ok(_) => [(from, -1), (to, 1)]
                .into_iter()
                .for_each(|(at, by)| balances.borrow_mut()[at as usize] += by),
            Err(failure) if failure.code().is_some_and(|code| code.starts_with("23")) => {}
            Err(failure) => return Err(Halt::Wrong(format!("a payment ended with {failure}"))),
        }
        Ok(())
    };
    let crowd = async {
        for round in 0..4 {
            try_join_all((0..30).map(|_| pay(round))).await?;
        }
        is_over.set(true);
        Ok(())
    };
    let watch = async {
        let mut moments = Vec::new();
        while !is_over.get() {
            // 'now' is this node's own clock, which no peer is told.
            let told = cluster.sql(any_node(), "SET bucketbound.as_of = 'now'; SHOW bucketbound.as_of").await;
            moments.extend(told.iter().map(|it| it[1].rows[0].text(0).expect("it is set").to_owned()));
            cluster.sleep(cluster.dice.up_to(millis(100))).await;
        }
        Ok(moments)
    };
    let ((), moments) = try_join!(crowd, watch)?;
    let aborts = cluster.cascaded_aborts();
    check(aborts == 0, || format!("{aborts} payments followed an abort"))?;
    let read = async |moment: &str| {
        let counters = (0..DATABASES).map(|database| cluster.counter_at(any_node(), moment, database));
        try_join_all(counters).await.map_err(|failure| Halt::Wrong(failure.to_string()))
    };
    for moment in moments {
        let found = read(&moment).await?;
        check(found.iter().sum::<i64>() == 0, || format!("{moment} holds {found:?}"))?;
    }
    let (found, paid) = (read(&cluster.now_at(0).await?).await?, balances.take());
    check(found == paid, || format!("{paid:?} was paid, and they have {found:?}"))
}

/// The last part has been prepared, and its coordinator never hears so. That node's next payment must not commit it.
pub async fn a_stamp_is_lost_with_its_connection(cluster: &Cluster) -> Step {
    let payment @ Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let other = payment.partner(cluster, |_, owner| ![coordinator, participant].contains(&owner))?;
    let pay = async |to| cluster.run(coordinator, &[near, to].map(list).map(Action::Append)).await;
    join!(pay(far), pay(other));
    cluster.sleep(secs(1)).await;
    let replying = cluster.traps.freeze(Point::before(Verb::Send, "").by(participant));
    let lose = async {
        cluster.reach(&replying).await?;
        cluster.wires.reset(coordinator, participant);
        cluster.wake(participant);
        pay(other).await;
        Ok(())
    };
    join!(pay(far), lose).1
}

/// Whether a debit fails depends on which of the others come first. A whole payment must not be refused for that.
pub async fn a_crowd_pays_from_nearly_empty_accounts(cluster: &Cluster) -> Step {
    let create =
        |it| format!("CREATE TABLE {0} (n int CHECK (n >= 0)); INSERT INTO {0} VALUES (10);", table(it));
    cluster.commit_sql(0, &String::from_iter((0..DATABASES).map(create))).await?;
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        cluster.wires.set_link_lag(one, other, cluster.dice.any_scale(millis(1), millis(10)));
    }
    let pay = async |_| {
        for _ in 0..8 {
            let from = cluster.dice.within(0..DATABASES as usize) as u32;
            let to = (from + cluster.dice.within(1..DATABASES as usize) as u32) % DATABASES;
            let (cents, node) = (cluster.dice.within(1..11) as i64, cluster.dice.within(cluster.machines()));
            let failure = cluster.sql(node, &(add(from, -cents) + &add(to, cents))).await.err();
            let failure = failure.filter(|it| it.code() != Some("23514"));
            check(failure.is_none(), || format!("a payment ended with {failure:?}"))?;
        }
        Ok(())
    };
    try_join_all((0..48).map(pay)).await?;
    // The first payments cannot know that the accounts are nearly empty. Those that follow must abort nothing.
    let before = cluster.cascaded_aborts();
    try_join_all((0..48).map(pay)).await?;
    let aborts = cluster.cascaded_aborts() - before;
    check(aborts == 0, || format!("{aborts} payments followed an abort"))
}

/// If its node coordinated, a write to the other database would wait for four of them or more, and for the bucket.
pub async fn a_slow_payer_holds_a_busy_database_for_two_hops(cluster: &Cluster) -> Step {
    const HOP: std::time::Duration = millis(150);
    let Payment { near, far, coordinator: slow, participant: healthy } = Payment::cast(cluster)?;
    cluster.create_counters().await?;
    // A login may have to ask the slow node for the roles, which is no part of the wait that we time.
    let log_in = async || cluster.log_in(healthy).await.map_err(|_| Halt::Astray);
    let (mut payer, mut writers) = (log_in().await?, try_join_all((0..6).map(|_| log_in())).await?);
    let payment = add(near, -1) + &add(far, 1);
    payer.query(&payment).await.map_err(|_| Halt::Astray)?;
    (cluster.sequencer()? != slow).then_some(()).ok_or(Halt::Astray)?;
    let _harm = cluster.harm(Harm::Links(slow));
    cluster.machines().for_each(|peer| cluster.wires.set_link_lag(slow, peer, HOP));
    let (longest, is_over) = (&Cell::new(secs(0)), &Cell::new(false));
    let writes = writers.iter_mut().map(async |writer| {
        while !is_over.get() {
            let began = cluster.world.now();
            let _ = writer.query(&add(far, 0)).await;
            longest.update(|longest| longest.max(cluster.world.now() - began));
        }
    });
    let pay = async {
        cluster.sleep(secs(3)).await;
        longest.set(secs(0));
        let _ = payer.query(&payment).await;
        is_over.set(true);
    };
    join!(join_all(writes), pay);
    let has_stayed = cluster.owner(near) == Some(slow);
    cluster.machines().for_each(|peer| cluster.wires.set_link_lag(slow, peer, secs(0)));
    has_stayed.then_some(()).ok_or(Halt::Astray)?;
    within(4 * HOP, longest.get())
}
