//! Commits get the true time, and history is kept, when the bucket's dates stop coming or are wrong.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lab::client::Failure;
use values::Zone;

use super::{Step, trio};
use crate::{Cluster, Effect, Halt, Harm, Requests, Setup, millis, secs};

const DAY: i64 = 86_400;

/// One node or three, which keep an hour of history and are quick to delete the rest.
pub fn prepare(setup: &mut Setup) {
    let is_alone = setup.running.is_multiple_of(2);
    trio(setup);
    if is_alone {
        (setup.running, setup.shape.nodes) = (1, 1);
    }
    (setup.node.protocol.retention, setup.node.expire_every) = (secs(3600), millis(300));
    setup.node.snapshot_after = secs(2);
}

async fn ask(cluster: &Cluster, node: usize, sql: &str) -> Result<Option<i64>, Failure> {
    let answers = cluster.log_in(node).await?.query(sql).await?;
    Ok(answers.last().and_then(|it| it.rows.first()?.integer(0)))
}

async fn create_orders(cluster: &Cluster) -> Step {
    let create = "CREATE TABLE d0.orders (sent bigint, at timestamptz DEFAULT now())";
    ask(cluster, 0, create).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(3) + cluster.dice.up_to(secs(4))).await;
    Ok(())
}

fn second(cluster: &Cluster) -> i64 {
    cluster.world.wall_micros() / 1_000_000
}

/// Orders through every node, for `time` or until one has been taken. Each must be dated within `slack` of when it was sent.
async fn keep_ordering(cluster: &Cluster, time: Duration, slack: i64) -> Step {
    let began = cluster.world.now();
    let order = async |node| {
        let mut taken = 0;
        while taken == 0 || cluster.world.now() - began < time {
            let sent = second(cluster);
            let sql =
                format!("INSERT INTO d0.orders VALUES ({sent}) RETURNING extract(epoch FROM at)::bigint");
            match ask(cluster, node, &sql).await {
                Ok(Some(at)) if (sent - slack..=second(cluster) + slack).contains(&at) => taken += 1,
                Ok(at) => return Err(Halt::Wrong(format!("an order of {sent} was dated {at:?}"))),
                Err(failure) if cluster.world.now() - began > time + secs(30) => {
                    return Err(Halt::Wrong(format!("no order was taken: {failure}")));
                }
                Err(_) => {}
            }
            cluster.sleep(if taken < 5 { millis(20) } else { millis(500) }).await;
        }
        Ok(())
    };
    try_join_all(cluster.machines().map(order)).await.map(drop)
}

/// Fails unless so many orders are in the moment of that second.
async fn expect_orders_at(cluster: &Cluster, second: i64, expected: i64) -> Step {
    let moment = Zone::UTC.spell_moment(second * 1_000_000);
    let sql = format!("SET bucketbound.as_of = '{moment}'; SELECT count(*) FROM d0.orders");
    let mut found = Ok(None);
    let is_final = async || {
        found = ask(cluster, 0, &sql).await;
        found.as_ref().err().is_none_or(|it| it.code().is_some_and(|code| code != "40001"))
    };
    cluster.until(secs(30), is_final).await;
    let is_right = found.as_ref().is_ok_and(|&it| it == Some(expected));
    is_right
        .then_some(())
        .ok_or_else(|| Halt::Wrong(format!("{moment} held {found:?} orders, not {expected}")))
}

/// A moment of the gap must hold none of the orders that come after it.
async fn order_after_a_gap(cluster: &Cluster) -> Step {
    let ended = second(cluster);
    keep_ordering(cluster, secs(3), 2).await?;
    expect_orders_at(cluster, ended - 2, 0).await
}

pub async fn commits_are_dated_rightly_after_an_outage(cluster: &Cluster) -> Step {
    create_orders(cluster).await?;
    let harms = Vec::from_iter(cluster.machines().map(|node| cluster.harm(Harm::Node(node))));
    let outage = cluster.bucket.impairments.add(Requests::default(), Effect::Fail);
    cluster.sleep(secs(13) + cluster.dice.up_to(secs(40))).await;
    drop((outage, harms));
    order_after_a_gap(cluster).await
}

pub async fn commits_are_dated_rightly_after_a_pause(cluster: &Cluster) -> Step {
    create_orders(cluster).await?;
    let harms = Vec::from_iter(cluster.machines().map(|node| cluster.harm(Harm::Node(node))));
    cluster.machines().for_each(|node| cluster.pause(node));
    cluster.sleep(secs(13) + cluster.dice.up_to(secs(40))).await;
    cluster.machines().for_each(|node| cluster.wake(node));
    drop(harms);
    order_after_a_gap(cluster).await
}

/// To the node that looks like a pause, until the bucket has given it a date.
pub async fn a_node_whose_clocks_have_leapt_dates_nothing(cluster: &Cluster) -> Step {
    create_orders(cluster).await?;
    let _harm = cluster.harm(Harm::Node(0));
    // A login would wait for the bucket, and so for that date.
    let mut session = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    let order = "INSERT INTO d0.orders DEFAULT VALUES RETURNING extract(epoch FROM at)::bigint";
    session.query(order).await.map_err(|_| Halt::Astray)?;
    // Its timers are left alone, or it would give its peers up before it could send them anything.
    cluster.process(0, |process| {
        process.jump_uptime(secs(1000));
        process.jump_clocks(Duration::ZERO, 1_000_000_000);
    });
    let dated = session.query(order).await.ok().and_then(|answers| answers[0].rows[0].integer(0));
    if dated.is_some_and(|at| at > second(cluster) + 15) {
        return Err(Halt::Wrong(format!("an order of {} was dated {dated:?}", second(cluster))));
    }
    keep_ordering(cluster, secs(8), 15).await
}

/// It sees a leap that is true. Its peers bear that out, and if it has none, the leap lasts.
pub async fn a_frozen_node_follows_the_buckets_clock(cluster: &Cluster) -> Step {
    create_orders(cluster).await?;
    let harm = cluster.harm(Harm::Node(0));
    cluster.set_clock_speed(0, 1);
    cluster.pause(0);
    cluster.sleep(secs(40)).await;
    cluster.set_clock_speed(0, 100);
    cluster.wake(0);
    drop(harm);
    cluster.sleep(secs(if cluster.machines().len() == 1 { 50 } else { 6 })).await;
    keep_ordering(cluster, secs(3), 6).await
}

/// Orders something, and returns a second that is after it.
async fn order_once(cluster: &Cluster) -> Step<i64> {
    create_orders(cluster).await?;
    ask(cluster, 0, "INSERT INTO d0.orders DEFAULT VALUES").await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(4)).await;
    Ok(second(cluster) - 2)
}

/// Either way, and for up to a minute. Meanwhile a node may be replaced by a new one, or die and leave a wrong date behind.
pub async fn the_buckets_clock_leaps(cluster: &Cluster) -> Step {
    let (before, dice) = (order_once(cluster).await?, &cluster.dice);
    cluster.bucket.set_clock(dice.pick(&[2 * DAY, 3600, 200, -200, -3600, -2 * DAY]), 100);
    keep_ordering(cluster, secs(2) + dice.up_to(secs(28)), 2).await?;
    if cluster.machines().len() > 1 {
        cluster.kill(2);
        cluster.join(2).await;
    }
    keep_ordering(cluster, dice.up_to(secs(30)), 2).await?;
    expect_orders_at(cluster, before, 1).await?;
    cluster.bucket.set_clock(0, 100);
    keep_ordering(cluster, secs(20), 2).await?;
    expect_orders_at(cluster, before, 1).await
}

/// New nodes have nobody to ask, and take the bucket's word for the time. But they delete nothing on it.
pub async fn history_outlives_a_restart_while_the_buckets_clock_is_ahead(cluster: &Cluster) -> Step {
    let before = order_once(cluster).await?;
    cluster.machines().for_each(|node| cluster.kill(node));
    cluster.bucket.set_clock(2 * DAY, 100);
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
    keep_ordering(cluster, secs(20), 3 * DAY).await?;
    cluster.bucket.set_clock(0, 100);
    cluster.sleep(secs(10)).await;
    expect_orders_at(cluster, before, 1).await
}

/// The survivor is no majority, and the bucket's dates say that its clock races.
pub async fn one_of_a_pair_vanishes_while_the_buckets_clock_is_slow(cluster: &Cluster) -> Step {
    cluster.bucket.set_clock(0, cluster.dice.pick(&[5, 10, 20]));
    cluster.sleep(secs(30)).await;
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let _harm = cluster.harm(Harm::Node(owner));
    cluster.pause(owner);
    let is_back = cluster.until(secs(25), async || cluster.serves(1 - owner, 0).await).await;
    // A node that is new in the calm would wait for that clock. `tests/clocks.rs` has that bug, with the clock left slow.
    cluster.bucket.set_clock(0, 100);
    is_back.then_some(()).ok_or_else(|| Halt::Wrong("its database was out for 25 s".into()))
}
