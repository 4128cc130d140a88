//! Transactions of every form add one to a balance and then enter it under a serial id, in a storm.
//! In the order of their ids, each database's entries must count up by ones.

use std::cell::Cell;

use futures::{future::try_join_all, join};
use lab::{client::Failure, history::database_name};

use super::{
    Step,
    counters::{ask, log_in},
};
use crate::{Cluster, Halt, millis, run::heal, secs, storm::storm};

const CLIENTS: usize = 6;
const ADD: &str = "UPDATE @.total SET cents = cents + 1";
const ENTER: &str = "INSERT INTO @.postings SELECT cents FROM @.total";
const BOOKS: &str = "CREATE TABLE total (cents int, stamp int); INSERT INTO total VALUES (0);
    CREATE TABLE postings (cents int, id serial);
    CREATE FUNCTION deposit() RETURNS void LANGUAGE plpgsql SET search_path = public AS
    'BEGIN UPDATE total SET cents = cents + 1; INSERT INTO postings SELECT cents FROM total; END'";
const DEPOSITS: [&[&str]; 6] = [
    &[ADD, ENTER],
    &[ADD, ENTER, ADD, ENTER],
    &[ADD, ENTER, "SELECT nextval('@.postings_id_seq')"],
    &["SELECT @.deposit()"],
    &[
        "WITH added AS (UPDATE @.total SET cents = cents + 1 RETURNING cents) INSERT INTO @.postings SELECT cents FROM added",
    ],
    &[
        "UPDATE @.total SET cents = cents + 1, stamp = nextval('@.postings_id_seq')",
        "INSERT INTO @.postings SELECT cents, stamp FROM @.total",
    ],
];

pub async fn ids_follow_balances_in_a_storm(cluster: &Cluster) -> Step {
    for database in cluster.databases() {
        ask(&mut log_in(cluster, 0, database).await?, BOOKS).await?;
    }
    let is_over = Cell::new(false);
    let weather = async {
        let ended = storm(cluster).await;
        is_over.set(true);
        ended
    };
    let client = async |_| {
        while !is_over.get() {
            cluster.world.timeout(secs(20), deposit(cluster)).await.transpose()?;
            cluster.sleep(millis(10) + cluster.dice.up_to(millis(100))).await;
        }
        Ok(())
    };
    let (ended, deposited) = join!(weather, try_join_all((0..CLIENTS).map(client)));
    deposited.and(ended)?;
    heal(cluster);
    cluster.sleep(secs(30)).await;
    let &node = cluster.alive().first().ok_or(Halt::Astray)?;
    for database in cluster.databases() {
        let first_wrong = "SELECT coalesce(min(id), 0) FROM \
            (SELECT id, cents, row_number() OVER (ORDER BY id) AS place FROM postings) placed WHERE cents <> place";
        if let Some(id @ 1..) = ask(&mut log_in(cluster, node, database).await?, first_wrong).await? {
            let near = format!(
                "SELECT string_agg(id || ': ' || cents, ', ' ORDER BY id) FROM postings WHERE abs(id - {id}) < 9"
            );
            let told = log_in(cluster, node, database).await?.query(&near).await.map_err(|_| Halt::Astray)?;
            let (name, near) = (database_name(database), told[0].rows[0].text(0));
            return Err(Halt::Wrong(format!("id {id} of {name} is out of order among {near:?}")));
        }
    }
    Ok(())
}

/// In one database or two, in their order, so that PostgreSQL would find no deadlock.
async fn deposit(cluster: &Cluster) -> Step {
    let dice = &cluster.dice;
    let node = dice.within(cluster.machines());
    let Ok(mut connection) = cluster.log_in(node).await else { return Ok(()) };
    let mut script = vec!["BEGIN".to_owned()];
    for database in cluster.databases().take(2).filter(|_| dice.chance(0.7)).map(database_name) {
        // A whole transaction that has one runs step by step.
        script.extend(dice.chance(0.3).then(|| "SAVEPOINT s; SELECT pg_advisory_xact_lock_shared(1)".into()));
        script.extend(dice.pick(&DEPOSITS).iter().map(|sql| sql.replace('@', &database)));
    }
    script.push("COMMIT".into());
    for sql in script.chunks(dice.pick(&[1, 1, 2, 100])).map(|some| some.join("; ")) {
        let began = cluster.world.now();
        let told = connection.query(&sql).await;
        tracing::debug!(node, ?began, sql, error = told.as_ref().err().map(Failure::to_string));
        match told {
            Ok(_) => cluster.sleep(dice.any_scale(millis(1), millis(500))).await,
            Err(Failure::Refused(refusal))
                if !["40001", "40003", "57014", "57P01"].contains(&&*refusal.code) =>
            {
                return Err(Halt::Wrong(format!("{sql} of {script:?} gave {refusal}")));
            }
            Err(_) => break,
        }
    }
    Ok(())
}
