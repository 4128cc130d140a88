//! Slow statements. One must end when its caller does, and must not keep other databases waiting.

use std::time::Duration;

use futures::{future::join_all, join};
use lab::{
    client::{Statement, Style},
    history::database_name,
};
use stores::Latency;

use super::{
    Step,
    locks::{keep_writing, set_long_work},
};
use crate::{Cluster, Halt, Point, Setup, Verb, micros, millis, secs, storm};

/// Longer than any story.
pub(super) const ENDLESS: Duration = secs(600);
/// Too many steps to be run in place.
pub(super) const SLOW_ONE: &str = "(SELECT count(*) FROM generate_series(1, 200000))";

/// With a budget this small, some or all of the workload's own statements need threads of their own.
pub fn make_statements_slow(setup: &mut Setup) {
    setup.node.inline_steps = setup.storm.as_micros() as u64 % 2000;
}

pub async fn storm_of_slow_statements(cluster: &Cluster) -> Step {
    storm::storm(cluster).await
}

pub async fn a_writer_loses_its_client(cluster: &Cluster) -> Step {
    abandon_a_write(cluster, "", Hang::Up, millis(500), |_| {}).await
}

pub async fn a_writer_loses_its_clients_node(cluster: &Cluster) -> Step {
    abandon_a_write(cluster, "", Hang::On, secs(1), |gateway| cluster.kill(gateway)).await
}

pub async fn a_writers_node_is_paused(cluster: &Cluster) -> Step {
    abandon_a_write(cluster, "", Hang::On, secs(4), |gateway| cluster.pause(gateway)).await
}

pub async fn a_writers_node_is_cut_off(cluster: &Cluster) -> Step {
    abandon_a_write(cluster, "", Hang::On, secs(4), |gateway| cluster.set_isolated(gateway, true)).await
}

/// The deadline passes well before the owner could know that the client's node has stopped.
pub async fn a_deadline_outlives_its_node(cluster: &Cluster) -> Step {
    let timeout = "SET statement_timeout = '1500ms'";
    abandon_a_write(cluster, timeout, Hang::On, millis(1500), |gateway| cluster.pause(gateway)).await
}

/// The statement has run for a second, whatever the clock says, so its client must hear of no timeout.
pub async fn a_clock_jumps_past_a_deadline(cluster: &Cluster) -> Step {
    let ([owner, ..], [table, _]) = (cluster.cast()?, create_tables(cluster).await?);
    let (gateway, write) = (cluster.dice.within(0..3), format!("INSERT INTO {table} VALUES ({SLOW_ONE})"));
    let mut client = cluster.log_in(gateway).await.map_err(|_| Halt::Astray)?;
    cluster.process(owner, |process| process.set_long_work(secs(2)));
    let jump = async {
        cluster.sleep(secs(1)).await;
        cluster.process(gateway, |process| process.jump_clocks(secs(100), 0));
    };
    let (written, ()) = join!(client.query(&write), jump);
    cluster.process(owner, |process| process.set_long_work(Duration::ZERO));
    match written {
        Err(failure) if failure.code().is_some_and(|code| code != "40001") => {
            Err(Halt::Wrong(failure.to_string()))
        }
        _ => Ok(()),
    }
}

/// The statement never ran, so it is worth sending again.
pub async fn a_takeover_outlasts_a_time_limit(cluster: &Cluster) -> Step {
    let ([owner, gateway, third], [table, _]) = (cluster.cast()?, create_tables(cluster).await?);
    let mut client = cluster.log_in(gateway).await.map_err(|_| Halt::Astray)?;
    client.query("SET statement_timeout = '2s'").await.map_err(|_| Halt::Astray)?;
    cluster.kill(owner);
    [gateway, third].into_iter().for_each(|node| cluster.bucket.set_reachable(node, false));
    cluster.sleep(secs(1)).await;
    match client.query(&format!("INSERT INTO {table} VALUES (1)")).await {
        Err(failure) if failure.code() == Some("40001") => Ok(()),
        answer => Err(Halt::Wrong(format!("a write that waited for a takeover got {answer:?}"))),
    }
}

/// Payments between a healthy database and one whose every statement is endless, in either lock order.
pub async fn a_slow_part_holds_no_other_lock(cluster: &Cluster) -> Step {
    let tables = create_tables(cluster).await?;
    let slow = cluster.dice.pick(&[0, 1]);
    let (healthy, owner) = (1 - slow, cluster.owner(slow).ok_or(Halt::Astray)?);
    let [ours, theirs] = [healthy, slow].map(|database| &tables[database as usize]);
    let payment = format!("INSERT INTO {ours} VALUES (1); INSERT INTO {theirs} VALUES ({SLOW_ONE})");
    let pay = async |node: usize| {
        let Ok(mut client) = cluster.log_in(node % 3).await else { return };
        while !client.is_broken() {
            let _ = client.query(&payment).await;
        }
    };
    let probe = async {
        for _ in 0..20 {
            cluster.sleep(millis(100)).await;
            if !cluster.until(millis(400), async || cluster.serves(0, healthy).await).await {
                return Err(Halt::Wrong("a slow statement keeps another database's lock".into()));
            }
        }
        Ok(())
    };
    cluster.process(owner, |process| process.set_long_work(ENDLESS));
    let probed = tokio::select! {
        biased;
        probed = probe => probed,
        _ = join_all((0..12).map(pay)) => Err(Halt::Astray),
    };
    cluster.process(owner, |process| process.set_long_work(Duration::ZERO));
    probed
}

/// A report on two databases, sent whole or a statement at a time. Neither database's writers wait for it,
/// and it still gives the right answer.
pub async fn a_slow_report_holds_no_lock(cluster: &Cluster) -> Step {
    let ([owner, ..], [ours, other]) = (cluster.cast()?, create_tables(cluster).await?);
    let report =
        [format!("SELECT count(*) FROM {other}"), format!("SELECT count(*) + {SLOW_ONE} FROM {ours}")];
    let (report, style) = (report.map(Statement::new), cluster.dice.pick(&[Style::Text, Style::Stepwise]));
    let mut client = cluster.log_in(1).await.map_err(|_| Halt::Astray)?;
    let probe = async {
        cluster.sleep(secs(1)).await;
        cluster.until(millis(600), async || cluster.serves(0, 0).await && cluster.serves(0, 1).await).await
    };
    cluster.process(owner, |process| process.set_long_work(secs(5)));
    let (answers, served) = join!(client.transaction(style, &report), probe);
    cluster.process(owner, |process| process.set_long_work(Duration::ZERO));
    match answers.as_deref() {
        Ok([_, slow]) if served && slow.rows[0].integer(0) == Some(200_000) => Ok(()),
        _ => Err(Halt::Wrong(format!("writers were served: {served}, and the report gave {answers:?}"))),
    }
}

/// Both parts are slow, one far more than the other, and the transaction must still commit.
pub async fn two_slow_parts_commit(cluster: &Cluster) -> Step {
    let tables = create_tables(cluster).await?;
    let set_long_work = |database, time| {
        cluster.owner(database).inspect(|&owner| cluster.process(owner, |it| it.set_long_work(time)));
    };
    (0..2).for_each(|database| set_long_work(database, cluster.dice.any_scale(millis(1), secs(5))));
    let both = tables.map(|table| format!("INSERT INTO {table} VALUES ({SLOW_ONE})")).join("; ");
    let committed = cluster.log_in(0).await.map_err(|_| Halt::Astray)?.query(&both).await;
    (0..2).for_each(|database| set_long_work(database, Duration::ZERO));
    committed.map(drop).map_err(|failure| Halt::Wrong(format!("two slow parts ended with {failure}")))
}

/// It is aborted long after its gateway would have stopped trying again.
pub async fn a_slow_payment_is_run_again_after_an_abort(cluster: &Cluster) -> Step {
    let tables = create_tables(cluster).await?;
    let set_all = |time| cluster.machines().for_each(|node| set_long_work(cluster, node, time));
    set_all(secs(3));
    let decisions = cluster.hold_decisions()?;
    let release = async {
        let _ = cluster.reach(&decisions).await;
        cluster.sleep(secs(2)).await;
        drop(decisions);
    };
    let both = tables.map(|table| format!("INSERT INTO {table} VALUES ({SLOW_ONE})")).join("; ");
    let mut connection = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    let (committed, ()) = join!(connection.query(&both), release);
    set_all(Duration::ZERO);
    committed.map(drop).map_err(|failure| Halt::Wrong(format!("a slow payment ended with {failure}")))
}

/// By then its gateway has stopped trying, and a refusal would be long overdue.
pub async fn a_slow_payment_is_run_again_after_a_late_vote(cluster: &Cluster) -> Step {
    let tables = create_tables(cluster).await?;
    let set_all = |time| cluster.machines().for_each(|node| set_long_work(cluster, node, time));
    let mut connection = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(2)).await;
    set_all(secs(6));
    let pause = async {
        cluster.sleep(secs(5)).await;
        let prepares = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
        let _ = cluster.reach(&prepares).await;
        cluster.sleep(secs(1)).await;
    };
    let both = tables.map(|table| format!("INSERT INTO {table} VALUES ({SLOW_ONE})")).join("; ");
    let (committed, ()) = join!(connection.query(&both), pause);
    set_all(Duration::ZERO);
    committed.map(drop).map_err(|failure| Halt::Wrong(format!("a slow payment ended with {failure}")))
}

/// A request is sent again only in its first second, so several successors must fit into that.
pub fn make_takeovers_instant(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.running, setup.shape.nodes, setup.work_is_free) = (6, 6, true);
    (setup.bucket_latency, setup.network_latency) = (Latency::NONE, micros(20));
}

/// A read or a write, alone or beside another database's, in any style. It may cost the owner and one successor.
pub async fn a_statement_kills_whoever_runs_it(cluster: &Cluster) -> Step {
    let ([ours, other], dice) = (create_tables(cluster).await?, &cluster.dice);
    let mut statements = vec![match dice.chance(0.7) {
        true => format!("SELECT count(*) + {SLOW_ONE} FROM {ours}"),
        false => format!("INSERT INTO {ours} VALUES ({SLOW_ONE})"),
    }];
    let beside = [format!("SELECT count(*) FROM {other}"), format!("INSERT INTO {other} VALUES (1)")];
    if let Some(beside) = beside.get(dice.within(0..3)) {
        statements.insert(dice.within(0..2), beside.clone());
    }
    let statements = Vec::from_iter(statements.into_iter().map(Statement::new));
    let style = dice.pick(&[Style::Text, Style::Pipeline, Style::Prepared, Style::Stepwise]);
    let mut client = cluster.log_in(dice.within(cluster.machines())).await.map_err(|_| Halt::Astray)?;

    let poison = |is_on| {
        cluster.machines().for_each(|node| cluster.process(node, |it| it.set_dies_of_long_work(is_on)))
    };
    poison(true);
    let close_ports = async {
        for _ in 0..5000 {
            cluster.sleep(micros(500)).await;
            let alive = cluster.alive();
            cluster.machines().filter(|node| !alive.contains(node)).for_each(|node| cluster.kill(node));
        }
    };
    let (ended, ()) = join!(client.transaction(style, &statements), close_ports);
    poison(false);
    match cluster.machines().len() - cluster.alive().len() {
        1 | 2 if ended.is_err() => Ok(()),
        dead => {
            Err(Halt::Wrong(format!("{dead} nodes died of a {style:?} transaction, which gave {ended:?}")))
        }
    }
}

/// The memory of an import is freed while a slow write runs, and the write then stands on that snapshot.
pub async fn a_snapshot_passes_a_slow_write(cluster: &Cluster) -> Step {
    let ([owner, ..], [table, _]) = (cluster.cast()?, create_tables(cluster).await?);
    let mut client = cluster.log_in(owner).await.map_err(|_| Halt::Astray)?;
    let import = format!("INSERT INTO {table} SELECT generate_series(1, 30000)");
    client.query(&import).await.map_err(|_| Halt::Astray)?;
    let dirty_bytes = || cluster.status(owner).map_or(0, |status| status.dirty_bytes);
    let (imported, write) = (dirty_bytes(), format!("INSERT INTO {table} VALUES ({SLOW_ONE})"));

    cluster.process(owner, |process| process.set_long_work(secs(8)));
    let is_freed = || dirty_bytes() < imported / 2;
    let (written, freed) = join!(client.query(&write), cluster.until(secs(5), async || is_freed()));
    cluster.process(owner, |process| process.set_long_work(Duration::ZERO));
    if !freed || written.is_err() || !is_freed() {
        return Err(Halt::Wrong(format!(
            "{} of {imported} bytes are held, after {written:?}",
            dirty_bytes()
        )));
    }
    match client.query(&format!("SELECT FROM {table} HAVING count(*) = 30001")).await {
        Ok(answers) if answers[0].rows.len() == 1 => Ok(()),
        other => Err(Halt::Wrong(format!("rows were lost: {other:?}"))),
    }
}

/// What the client does when its statement has run for a second.
#[derive(PartialEq)]
enum Hang {
    Up,
    On,
}

/// Starts an endless write to database 0, alone or as part of a payment, and harms its client's node.
/// The database must then take writes again `within` that time.
async fn abandon_a_write(
    cluster: &Cluster,
    setting: &str,
    hang: Hang,
    within: Duration,
    harm: impl FnOnce(usize),
) -> Step {
    let ([owner, gateway, _], [ours, other]) = (cluster.cast()?, create_tables(cluster).await?);
    let mut write = format!("INSERT INTO {ours} VALUES ({SLOW_ONE})");
    if cluster.dice.chance(0.5) && cluster.owner(1) != Some(gateway) {
        write += &format!("; INSERT INTO {other} VALUES (1)");
    }
    let mut client = cluster.log_in(gateway).await.map_err(|_| Halt::Astray)?;
    client.query(setting).await.map_err(|_| Halt::Astray)?;
    client.query(&format!("SELECT FROM {ours}")).await.map_err(|_| Halt::Astray)?;

    // Only a write that has lost its race takes the lock, so its first run must end.
    set_long_work(cluster, owner, millis(400));
    let outrun = async {
        cluster.sleep(millis(200)).await;
        set_long_work(cluster, owner, ENDLESS);
        cluster.serves(owner, 0).await;
        cluster.sleep(millis(250)).await;
        keep_writing(cluster, &ours, millis(1)).await.is_err()
    };
    let (ended, is_locked) = join!(cluster.world.timeout(secs(1), client.query(&write)), outrun);
    set_long_work(cluster, owner, Duration::ZERO);
    if let Some(ended) = ended {
        return Err(Halt::Wrong(format!("an endless write ended with {ended:?}")));
    } else if !is_locked {
        return Err(Halt::Wrong("a write that lost its race did not take the lock".into()));
    }
    let _client = (hang == Hang::On).then_some(client);
    harm(gateway);
    match cluster.until(within, async || cluster.serves(owner, 0).await).await {
        true => Ok(()),
        false => Err(Halt::Wrong("a write that nobody wants still holds its database's lock".into())),
    }
}

/// One in each of the first two databases.
pub(super) async fn create_tables(cluster: &Cluster) -> Step<[String; 2]> {
    let tables = [0, 1].map(|database| format!("{}.slow", database_name(database)));
    let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    for table in &tables {
        client.query(&format!("CREATE TABLE {table} (n BIGINT)")).await.map_err(|_| Halt::Astray)?;
    }
    Ok(tables)
}
