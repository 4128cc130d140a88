//! Transactions that arrive whole, but must run a step at a time, pay from rows that plain writes keep busy.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{future::try_join_all, join};
use lab::client::{Answer, Connection, Failure, Login, Statement, Style};

use super::{Step, locks::set_long_work, payments::Payment, tenants::SLOW_ONE};
use crate::{Cluster, Halt, millis, secs, storm::storm};

/// What goes between the halves of a payment. Most make the first half run before the end is in sight.
const FORMS: [&str; 16] = [
    "SAVEPOINT a; DELETE FROM keys; SAVEPOINT b; UPDATE d0.public.sums SET n = -1; UPDATE d1.public.sums SET n = -1; ROLLBACK TO b; DROP TABLE sums; ROLLBACK TO a",
    "SAVEPOINT a; DELETE FROM d0.public.keys; SAVEPOINT b; DELETE FROM d1.public.keys; RELEASE b; ROLLBACK TO a",
    "SAVEPOINT a; UPDATE sums SET n = -1; DISCARD SEQUENCES; ROLLBACK TO a",
    "SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1)",
    "SELECT pg_advisory_xact_lock(2)",
    "DECLARE c CURSOR FOR TABLE sums; FETCH c",
    "SET LOCAL bucketbound.as_of = 'now'; SELECT count(*) FROM pg_class; RESET bucketbound.as_of",
    "SAVEPOINT a; SELECT setval('unused', 5)",
    "SAVEPOINT a; UPDATE sums SET n = -1; ROLLBACK TO a",
    "SELECT nextval('ids'); SELECT currval('ids')",
    "SELECT nextval('ids'); SELECT lastval(); SELECT setval('unused', 5); SELECT currval('unused')",
    "EXPLAIN ANALYZE TABLE sums",
    "DECLARE c SCROLL CURSOR FOR TABLE sums; MOVE ALL c; FETCH PRIOR c",
    "SELECT 1 FROM pg_database WHERE datname = 'd2'",
    "SELECT count(*) FROM pg_roles",
    "COMMENT ON TABLE sums IS 'x'; PREPARE p AS TABLE sums; DEALLOCATE p",
];

/// A read that makes the statements before it run first.
const STEP: &str = "DISCARD SEQUENCES; SELECT 's'::regclass";

type Client = Connection<Box<dyn host::Stream>>;

struct Ledger<'a> {
    cluster: &'a Cluster,
    is_calm: bool,
    is_over: Cell<bool>,
    /// By its key, whether each payment was committed, if its client knows.
    outcomes: RefCell<BTreeMap<i64, Option<bool>>>,
    /// The sums that committed payments were told.
    told: RefCell<BTreeSet<i64>>,
}

pub async fn a_whole_transaction_never_conflicts(cluster: &Cluster) -> Step {
    pay_during(cluster, true, async {
        cluster.sleep(secs(6)).await;
        Ok(())
    })
    .await
}

pub async fn no_rerun_pays_twice(cluster: &Cluster) -> Step {
    pay_during(cluster, false, storm(cluster)).await
}

/// It has used one database when it finds the other's owner paused. The roles' owner may be that node too.
pub async fn a_rerun_meets_a_paused_owner(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator, participant } = Payment::cast(cluster)?;
    let log_in = async || cluster.log_in_to(coordinator, &format!("d{near}")).await.map_err(|_| Halt::Astray);
    let (mut whole, mut plain) = (log_in().await?, log_in().await?);
    let create = format!("CREATE SEQUENCE s; CREATE TABLE t (n int); CREATE TABLE d{far}.public.t (n int)");
    whole.query(&create).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(2)).await;
    cluster.pause(participant);
    let request = format!("SELECT setval('s', 5); {STEP}; TABLE d{far}.public.t");
    let write = async {
        cluster.sleep(millis(300)).await;
        write_as_a_bystander(cluster, &mut plain).await
    };
    join!(whole.query(&request), write).1
}

/// It is at work on its only database, whose owner still hears from it.
pub async fn a_rerun_stops_hearing_from_its_owner(cluster: &Cluster) -> Step {
    let Payment { near, coordinator: owner, participant: gateway, .. } = Payment::cast(cluster)?;
    let log_in = async |node| cluster.log_in_to(node, &format!("d{near}")).await.map_err(|_| Halt::Astray);
    let (mut whole, mut plain) = (log_in(gateway).await?, log_in(owner).await?);
    whole.query("CREATE SEQUENCE s; CREATE TABLE t (n int)").await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(2)).await;
    set_long_work(cluster, owner, secs(1));
    let request = format!("SELECT setval('s', 5); {STEP}, {SLOW_ONE}; {STEP}");
    let write = async {
        cluster.sleep(millis(800)).await;
        cluster.wires.set_cut(owner, gateway, true);
        let written = write_as_a_bystander(cluster, &mut plain).await;
        cluster.wires.set_cut(owner, gateway, false);
        set_long_work(cluster, owner, secs(0));
        written
    };
    join!(whole.query(&request), write).1
}

async fn write_as_a_bystander(cluster: &Cluster, client: &mut Client) -> Step {
    let began = cluster.world.now();
    client.query("INSERT INTO t VALUES (1)").await.map_err(|_| Halt::Astray)?;
    let waited = cluster.world.now() - began;
    (waited < millis(1500)).then_some(()).ok_or(Halt::Wrong(format!("a bystander waited {waited:?}")))
}

/// Those writers are of its own role, and more than a merchant may have under way.
pub async fn a_rerun_passes_the_writers_that_wait_for_it(cluster: &Cluster) -> Step {
    let create =
        "CREATE USER clerk; GRANT ALL ON DATABASE d0 TO clerk; CREATE SEQUENCE s; CREATE TABLE t (n int)";
    async { cluster.log_in_to(0, "d0").await?.query(create).await }.await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(4)).await;
    let login = Login { user: "clerk".into(), database: "d0".into(), ..Login::default() };
    let log_in = async || {
        let stream = cluster.connect(0).map_err(|_| Halt::Astray)?;
        Connection::open(stream, &login).await.map_err(|_| Halt::Astray)
    };
    let (mut whole, mut crowd) = (log_in().await?, try_join_all((0..300).map(|_| log_in())).await?);
    cluster.machines().for_each(|node| set_long_work(cluster, node, secs(1)));
    let request = format!("SELECT setval('s', 5); {STEP}, {SLOW_ONE}; {STEP}; INSERT INTO t VALUES (0)");
    let write = async {
        cluster.sleep(millis(800)).await;
        try_join_all(crowd.iter_mut().map(|plain| plain.query("INSERT INTO t VALUES (1)"))).await
    };
    let (ended, written) = join!(whole.query(&request), write);
    cluster.machines().for_each(|node| set_long_work(cluster, node, secs(0)));
    ended.and(written).map(drop).map_err(|failure| Halt::Wrong(format!("a writer got {failure}")))
}

/// It puts a busy row into a setting, which cannot be revised. So every run conflicts.
pub async fn slow_reruns_end_in_time(cluster: &Cluster) -> Step {
    let create = "CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE d1.public.t AS SELECT 0 AS n";
    let (mut whole, mut plain) = two_clients(cluster, create, secs(3)).await?;
    let request = format!(
        "BEGIN; UPDATE t SET n = n + 1 RETURNING n; DO $$ BEGIN PERFORM set_config('app.n', n::text, true) FROM t; END $$; \
         SAVEPOINT a; UPDATE d1.public.t SET n = {SLOW_ONE}; \
         DISCARD SEQUENCES; ROLLBACK TO a; UPDATE d1.public.t SET n = 1; COMMIT"
    );
    let keep_writing = async {
        loop {
            plain.query("UPDATE t SET n = n + 1").await.ok();
            cluster.sleep(millis(200)).await;
        }
    };
    let ended = tokio::select! {
        biased;
        ended = expect_refusal_in_time(cluster, &mut whole, &request) => ended,
        never = keep_writing => never,
    };
    cluster.machines().for_each(|node| set_long_work(cluster, node, secs(0)));
    ended
}

/// The other is at work on the same database for a long time.
pub async fn steps_wait_for_no_other_steps(cluster: &Cluster) -> Step {
    let create = "CREATE SEQUENCE s; CREATE SEQUENCE u";
    let (mut slow, mut quick) = two_clients(cluster, create, secs(40)).await?;
    let request = format!("SELECT setval('s', 5); {STEP}, {SLOW_ONE}; {STEP}");
    let wait = async {
        cluster.sleep(secs(2)).await;
        cluster.machines().for_each(|node| set_long_work(cluster, node, secs(0)));
        let ended =
            cluster.world.timeout(secs(2), quick.query(&format!("SELECT setval('u', 5); {STEP}"))).await;
        matches!(ended, Some(Ok(_))).then_some(()).ok_or(Halt::Wrong("it did not commit in 2 s".into()))
    };
    join!(slow.query(&request), wait).1
}

async fn two_clients(cluster: &Cluster, create: &str, long_work: Duration) -> Result<(Client, Client), Halt> {
    let log_in = async || cluster.log_in_to(0, "d0").await.map_err(|_| Halt::Astray);
    let (mut first, second) = (log_in().await?, log_in().await?);
    first.query(create).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(4)).await;
    cluster.machines().for_each(|node| set_long_work(cluster, node, long_work));
    Ok((first, second))
}

async fn expect_refusal_in_time(cluster: &Cluster, client: &mut Client, request: &str) -> Step {
    match cluster.world.timeout(secs(30), client.query(request)).await {
        Some(Err(failure)) if failure.code() == Some("40001") => Ok(()),
        Some(Err(failure)) => Err(Halt::Wrong(format!("{request} gave {failure}"))),
        Some(Ok(_)) => Err(Halt::Astray),
        None => Err(Halt::Wrong(format!("{request} had no answer after 30 s"))),
    }
}

async fn pay_during(cluster: &Cluster, is_calm: bool, weather: impl Future<Output = Step>) -> Step {
    for database in ["d0", "d1"] {
        let mut client = cluster.log_in_to(0, database).await.map_err(|_| Halt::Astray)?;
        let create = "CREATE TABLE sums AS SELECT 0::int8 AS n; CREATE TABLE keys (key int8); \
                      CREATE SEQUENCE ids; CREATE SEQUENCE unused";
        client.query(create).await.map_err(|_| Halt::Astray)?;
    }
    let ledger = Ledger {
        cluster,
        is_calm,
        is_over: Cell::default(),
        outcomes: RefCell::default(),
        told: RefCell::default(),
    };
    let weather = async {
        let ended = weather.await;
        ledger.is_over.set(true);
        ended
    };
    let (ended, paid) = join!(weather, try_join_all((0..7).map(|client| ledger.keep_paying(client < 3))));
    paid.and(ended)?;
    ledger.audit().await
}

impl Ledger<'_> {
    async fn keep_paying(&self, is_plain: bool) -> Step {
        while !self.is_over.get() {
            self.cluster.world.timeout(secs(60), self.pay(is_plain)).await.transpose()?;
            self.cluster.sleep(millis(5) + self.cluster.dice.up_to(millis(20))).await;
        }
        Ok(())
    }

    async fn pay(&self, is_plain: bool) -> Step {
        let (dice, key) = (&self.cluster.dice, self.outcomes.borrow().len() as i64);
        self.outcomes.borrow_mut().insert(key, None);
        let [near, far] = dice.pick(&[["d0", "d1"], ["d1", "d0"]]);
        let Ok(mut client) = self.cluster.log_in_to(dice.within(self.cluster.machines()), near).await else {
            return Ok(());
        };
        let half = |schema: &str| {
            format!(
                "UPDATE {schema}.sums SET n = n + 1 RETURNING n; INSERT INTO {schema}.keys VALUES ({key})"
            )
        };
        let form = if is_plain { "SELECT 1" } else { dice.pick(&FORMS) };
        let script = format!("BEGIN; {}; {form}; {}; COMMIT", half("public"), half(&format!("{far}.public")));
        let statements = Vec::from_iter(script.split("; ").map(Statement::new));
        let outcome = match client.send(dice.pick(&[Style::Text, Style::Pipeline]), &statements).await {
            Ok(answers) => {
                // Both halves, and any cursor, must show the sum that this very payment made.
                let shows_sum =
                    |answer: &&Answer| ["UPDATE", "FETCH"].iter().any(|verb| answer.tag.starts_with(verb));
                let rows = answers.iter().filter(shows_sum).flat_map(|answer| &answer.rows);
                let sums = Vec::from_iter(rows.filter_map(|row| row.integer(0)));
                if sums.iter().any(|sum| *sum != sums[0]) || !self.told.borrow_mut().insert(sums[0]) {
                    return Err(Halt::Wrong(format!("{script} was told {sums:?}")));
                }
                Some(true)
            }
            Err(Failure::Refused(refusal)) if self.is_calm => {
                return Err(Halt::Wrong(format!("{script} gave {refusal}")));
            }
            Err(Failure::Refused(_) | Failure::NeverSent(_)) => Some(false),
            Err(Failure::Unknown(_)) => None,
        };
        self.outcomes.borrow_mut().insert(key, outcome);
        Ok(())
    }

    /// Each payment is in both databases once, or in neither.
    async fn audit(&self) -> Step {
        let read = "TABLE d0.keys; TABLE d1.keys; TABLE d0.sums; TABLE d1.sums";
        let mut answers = None;
        let has_read = async || {
            let node = self.cluster.dice.within(self.cluster.machines());
            answers = async { self.cluster.log_in(node).await?.query(read).await }.await.ok();
            answers.is_some()
        };
        self.cluster.expect(has_read).await?;
        let column = |at: usize| {
            let rows = answers.iter().flat_map(|answers| &answers[at].rows);
            Vec::from_iter(rows.filter_map(|row| row.integer(0)))
        };
        let (keys, sums) = ([column(0), column(1)], [column(2), column(3)]);
        for (key, outcome) in self.outcomes.borrow().iter() {
            let counts = keys.each_ref().map(|keys| keys.iter().filter(|it| *it == key).count());
            if !matches!((outcome, counts), (Some(true) | None, [1, 1]) | (Some(false) | None, [0, 0])) {
                return Err(Halt::Wrong(format!(
                    "payment {key} was told {outcome:?}, and is there {counts:?} times"
                )));
            }
        }
        match sums.iter().all(|sum| *sum == [keys[0].len() as i64]) {
            true => Ok(()),
            false => Err(Halt::Wrong(format!("{} payments came to {sums:?}", keys[0].len()))),
        }
    }
}
