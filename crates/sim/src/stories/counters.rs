//! A sequence's counter is outside its transactions, so each way of setting or reading it needs its own care.

use futures::join;
use host::Stream;
use lab::{
    client::{Connection, Failure},
    history::database_name,
};

use super::Step;
use crate::{Cluster, Halt, Point, Verb, millis, secs};

type Client = Connection<Box<dyn Stream>>;

pub(super) async fn log_in(cluster: &Cluster, node: usize, database: u32) -> Step<Client> {
    cluster.log_in_to(node, &database_name(database)).await.map_err(|_| Halt::Astray)
}

/// The first field of the last statement's first row, if it has one.
pub(super) async fn ask(client: &mut Client, sql: &str) -> Step<Option<i64>> {
    let answers = client.query(sql).await.map_err(|_| Halt::Astray)?;
    Ok(answers.last().and_then(|answer| answer.rows.first()?.integer(0)))
}

/// The entry that keeps the value is still on its way to the bucket when its client is answered.
pub async fn a_setval_meets_a_silent_bucket(cluster: &Cluster) -> Step {
    let mut client = log_in(cluster, cluster.dice.within(cluster.machines()), 0).await?;
    ask(&mut client, "CREATE SEQUENCE s; CREATE TABLE d1.public.t (n int)").await?;
    let [before, request] = cluster.dice.pick(&[
        ["", "BEGIN; SELECT setval('s', 100); ROLLBACK"],
        ["", "SELECT setval('s', 100); TABLE absent"],
        ["", "BEGIN; SELECT setval('s', 100); TABLE d1.public.t; ROLLBACK"],
        ["BEGIN; SELECT count(*) FROM pg_class", "SELECT setval('s', 100)"],
    ]);
    ask(&mut client, before).await?;
    let entry = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
    let set = client.query(request).await;
    drop(entry);
    cluster.sleep(secs(5)).await;
    let has_landed = ask(&mut client, "ROLLBACK; SELECT nextval('s')").await? > Some(100);
    match set {
        Err(Failure::Refused(refusal)) if has_landed => {
            Err(Halt::Wrong(format!("it landed after {refusal}")))
        }
        _ => Ok(()),
    }
}

/// Its session sleeps through the loss of its lock, and must not take the sequence back under the next holder.
pub async fn a_setval_is_sent_as_its_lock_is_lost(cluster: &Cluster) -> Step {
    let [owner, sleeper, _] = cluster.cast()?;
    let (mut first, mut second) = (log_in(cluster, sleeper, 0).await?, log_in(cluster, owner, 0).await?);
    let sequence = cluster.dice.pick(&["s", "d1.public.s"]);
    ask(&mut first, &format!("CREATE SEQUENCE {sequence}; SELECT pg_advisory_lock(1)")).await?;
    let ending = cluster.dice.pick(&["COMMIT", "ROLLBACK", ""]);
    // The session runs ahead, so the `setval` is not sent before the count is done.
    let set = format!(
        "BEGIN; SELECT setval('{sequence}', 1); SELECT count(*) FROM generate_series(1, 200000); {ending}"
    );
    cluster.process(sleeper, |process| process.set_long_work(secs(40)));
    let succeed = async {
        cluster.sleep(secs(1)).await;
        cluster.pause(sleeper);
        let take = format!("SELECT pg_advisory_lock(1); SELECT setval('{sequence}', 100)");
        let taken = ask(&mut second, &take).await;
        cluster.wake(sleeper);
        cluster.process(sleeper, |process| process.set_long_work(millis(0)));
        taken
    };
    join!(first.query(&set), succeed).1?;
    match ask(&mut second, &format!("SELECT nextval('{sequence}')")).await? {
        Some(101..) => Ok(()),
        value => Err(Halt::Wrong(format!("the lock's new holder drew {value:?} after it had set 100"))),
    }
}

/// It conflicts after its `setval`, since it has to wait for a lock, and meanwhile another session draws.
pub async fn a_transaction_runs_again_after_its_setval(cluster: &Cluster) -> Step {
    let [_, near, far] = cluster.cast()?;
    let (mut whole, mut other) = (log_in(cluster, near, 0).await?, log_in(cluster, far, 0).await?);
    ask(&mut other, "CREATE SEQUENCE s; CREATE TABLE t AS SELECT 0::int8 AS n; SELECT pg_advisory_lock(1)")
        .await?;
    let (value, is_repeatable) =
        cluster.dice.pick(&[("100", true), ("nextval('s') + 99", true), ("100 + n", false)]);
    // Its UPDATE follows its draws, which would otherwise lock the row against the other session, as in PostgreSQL.
    let request = format!(
        "SELECT setval('s', {value}) FROM t; SELECT nextval('s'); UPDATE t SET n = n + 1 RETURNING n; \
         SELECT pg_advisory_xact_lock(1); SELECT currval('s')"
    );
    let meanwhile = async {
        cluster.sleep(secs(3)).await;
        ask(&mut other, "UPDATE t SET n = n + 1").await?;
        let drawn = ask(&mut other, "SELECT nextval('s')").await?;
        ask(&mut other, "SELECT pg_advisory_unlock(1)").await.map(|_| drawn)
    };
    let (own, before) = join!(ask(&mut whole, &request), meanwhile);
    match (own.ok().flatten(), before?, ask(&mut other, "SELECT nextval('s')").await?) {
        (own, Some(102), Some(103)) if own == is_repeatable.then_some(101) => Ok(()),
        drawn => Err(Halt::Wrong(format!("after setting {value}, the draws were {drawn:?}"))),
    }
}

/// A value is given out before its reservation is durable, and after the reader's snapshot.
pub async fn a_sequence_is_read_while_others_draw(cluster: &Cluster) -> Step {
    let [_, near, far] = cluster.cast()?;
    let (mut reader, mut drawer) = (log_in(cluster, near, 0).await?, log_in(cluster, far, 0).await?);
    ask(&mut drawer, "CREATE SEQUENCE s; CREATE TABLE t AS SELECT 0::int8 AS n").await?;
    ask(&mut drawer, "CREATE TABLE d1.public.u (n int)").await?;
    ask(&mut drawer, "BEGIN; SELECT nextval('s')").await?;
    ask(&mut reader, cluster.dice.pick(&["", "BEGIN; TABLE t"])).await?;
    for read in [
        "SELECT last_value FROM s",
        "SELECT count(*) FROM d1.public.u; SELECT last_value FROM s",
        "SELECT last_value FROM pg_sequences WHERE sequencename = 's'",
        "UPDATE t SET n = (SELECT last_value FROM s) RETURNING n",
    ] {
        let (drawn, shown) = (ask(&mut drawer, "SELECT nextval('s')").await?, ask(&mut reader, read).await?);
        if shown < drawn {
            return Err(Halt::Wrong(format!("{read} gave {shown:?} after {drawn:?} was drawn")));
        }
    }
    ask(&mut drawer, "SELECT nextval('s')").await?;
    match reader.query("COMMIT").await {
        Err(Failure::Refused(refusal)) if refusal.message.contains("another transaction") => {
            Err(Halt::Wrong("a draw was taken for a conflict".into()))
        }
        _ => Ok(()),
    }
}
