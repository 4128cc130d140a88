//! Storms in which clients also read the past and make copies, while no two clocks agree.
//!
//! The common checker judges the rows that they read. Which databases there were at a moment is
//! checked here, against a register that changes in the same transactions.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use futures::{future::try_join_all, try_join};
use lab::{
    client::{Answer, Failure},
    history::{Hindsight, Moment, database_name},
};

use crate::{Cluster, Halt, millis, secs, storm::storm};

/// From one that has history deleted all the time, to one that outlasts the run.
const RETENTIONS: [Duration; 6] = [millis(300), secs(1), secs(3), secs(15), secs(86_400), secs(86_400)];

pub async fn storm_of_the_past(cluster: &Cluster) -> Result<(), Halt> {
    look_back(cluster, 3, 0).await?;
    skewed_storm(cluster).await
}

pub async fn storm_of_copies(cluster: &Cluster) -> Result<(), Halt> {
    look_back(cluster, 1, 6).await?;
    skewed_storm(cluster).await
}

/// History and copies then rest on uploads that no snapshot made, if the setup says so.
pub use storm_of_copies as storm_of_copies_and_large_transactions;

pub async fn storm_of_past_databases(cluster: &Cluster) -> Result<(), Halt> {
    look_back(cluster, 0, 2).await?;
    let register = Register::open(cluster).await?;
    let end = cluster.world.now() + cluster.setup.storm;
    let client = async |number| {
        while cluster.world.now() < end {
            if number < 2 {
                register.change().await
            } else {
                register.read().await?
            }
            cluster.sleep(cluster.dice.any_scale(millis(1), cluster.setup.storm / 10)).await;
        }
        Ok(())
    };
    try_join!(skewed_storm(cluster), try_join_all((0..5).map(client))).map(drop)
}

pub(crate) async fn look_back(cluster: &Cluster, readers: usize, copiers: usize) -> Result<(), Halt> {
    let hindsight = Hindsight { readers, copiers, retention: Some(cluster.dice.pick(&RETENTIONS)) };
    tracing::info!(?hindsight);
    cluster.workload.look_back(hindsight).await.map_err(|error| Halt::Wrong(format!("{error:#}")))
}

/// A process starts with a true clock, so wall clocks are set anew throughout.
pub async fn skewed_storm(cluster: &Cluster) -> Result<(), Halt> {
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    let worst = dice.pick(&[millis(20), millis(500), secs(8), secs(600)]);
    let skew = async {
        for _ in 0..4 {
            for node in cluster.machines() {
                let by = dice.up_to(worst).as_micros() as i64 * dice.pick(&[-1, 0, 1]);
                cluster.process(node, |process| process.jump_clocks(Duration::ZERO, by));
            }
            cluster.sleep(length / 4).await;
        }
        Ok(())
    };
    try_join!(storm(cluster), skew).map(drop)
}

/// Databases come and go, each in one transaction with its line in a table of database 0.
struct Register<'a> {
    cluster: &'a Cluster,
    table: String,
    opened: Moment,
    /// What each moment that has been read held.
    moments: RefCell<BTreeMap<Moment, Vec<String>>>,
    /// The accounts in each of the workload's copies, which nobody writes.
    copies: RefCell<BTreeMap<String, Vec<String>>>,
}

impl<'a> Register<'a> {
    async fn open(cluster: &'a Cluster) -> Result<Self, Halt> {
        let table = format!("{}.register", database_name(0));
        let mut connection = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
        connection
            .query(&format!("CREATE TABLE {table} (name TEXT, life BIGINT)"))
            .await
            .map_err(|_| Halt::Astray)?;
        let opened = now(&connection.query("SELECT now()").await.map_err(|_| Halt::Astray)?)?;
        Ok(Self { cluster, table, opened, moments: RefCell::default(), copies: RefCell::default() })
    }

    /// Old names are used again, and new ones keep coming. Many attempts fail, rightly.
    async fn change(&self) {
        let (Self { table, .. }, dice) = (self, &self.cluster.dice);
        let (name, life) =
            (format!("x{}", dice.within(0..3 + self.moments.borrow().len() / 4)), dice.bits() >> 1);
        let change = match dice.chance(0.6) {
            true => format!(
                "CREATE DATABASE {name}; CREATE TABLE {name}.t (life BIGINT); INSERT INTO {name}.t VALUES ({life});
                 INSERT INTO {table} VALUES ('{name}', {life})"
            ),
            false => format!("DROP DATABASE {name}; DELETE FROM {table} WHERE name = '{name}'"),
        };
        let _ = self.send(None, &change).await;
    }

    async fn read(&self) -> Result<(), Halt> {
        let known = Vec::from_iter(self.moments.borrow().keys().copied());
        let moment = match known.is_empty() || self.cluster.dice.chance(0.5) {
            true => self.ask(None, "SELECT now()").await?.as_deref().map(now).transpose()?,
            false => Some(self.cluster.dice.pick(&known)),
        };
        let Some(moment) = moment.filter(|moment| *moment >= self.opened) else { return Ok(()) };
        let wrong = |problem: String| Err(Halt::Wrong(format!("as of {moment}, {problem}")));

        // The listing comes first, so that a database can still be created behind it.
        let list = "SELECT datname FROM pg_database WHERE datname ~ '^(x|copy)' ORDER BY 1";
        let Some(listed) = self.ask(Some(moment), list).await? else { return Ok(()) };
        let listed = column(&listed, 0);
        if *self.moments.borrow_mut().entry(moment).or_insert(listed.clone()) != listed {
            return wrong(format!(
                "there are {listed:?}, where there were {:?}",
                self.moments.borrow()[&moment]
            ));
        }
        let (copies, listed): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|name| name.starts_with("copy"));
        for name in copies.into_iter().rev().take(2) {
            let accounts = format!("SELECT written_by FROM {name}.accounts ORDER BY id");
            let Some(found) = self.ask(Some(moment), &accounts).await? else { continue };
            if *self.copies.borrow_mut().entry(name.clone()).or_insert(column(&found, 0)) != column(&found, 0)
            {
                return wrong(format!("{name} does not hold what it does at another moment"));
            }
        }
        let lines = format!("SELECT name, life FROM {} ORDER BY 1", self.table);
        let Some(lines) = self.ask(Some(moment), &lines).await? else { return Ok(()) };
        if column(&lines, 0) != listed {
            return wrong(format!("there are {listed:?}, but the register has {:?}", column(&lines, 0)));
        }
        for (name, life) in listed.iter().zip(column(&lines, 1)).take(3) {
            let found = self.ask(Some(moment), &format!("SELECT life FROM {name}.t")).await?;
            if found.is_some_and(|found| column(&found, 0) != [life]) {
                return wrong(format!("{name} is another database of that name"));
            }
        }
        Ok(())
    }

    /// `None` if there was no answer, or the moment is out of range. Any other error is a wrong answer.
    async fn ask(&self, as_of: Option<Moment>, sql: &str) -> Result<Option<Vec<Answer>>, Halt> {
        match self.send(as_of, sql).await {
            Err(Failure::Refused(refusal))
                if !matches!(&*refusal.code, "40001" | "57P01" | "57P03" | "22023") =>
            {
                Err(Halt::Wrong(format!("{sql} as of {as_of:?} gave {refusal}")))
            }
            answers => Ok(answers.ok()),
        }
    }

    async fn send(&self, as_of: Option<Moment>, sql: &str) -> Result<Vec<Answer>, Failure> {
        let cluster = self.cluster;
        let attempt = async {
            let mut connection = cluster.log_in(cluster.dice.within(cluster.machines())).await?;
            if let Some(moment) = as_of {
                connection.query(&moment.setting()).await?;
            }
            connection.query(sql).await
        };
        cluster.world.timeout(secs(10), attempt).await.unwrap_or(Err(Failure::Unknown("no answer".into())))
    }
}

fn column(answers: &[Answer], column: usize) -> Vec<String> {
    answers[0].rows.iter().map(|row| row.text(column).unwrap_or_default().into()).collect()
}

fn now(answers: &[Answer]) -> Result<Moment, Halt> {
    Moment::parse(&column(answers, 0)[0]).ok_or(Halt::Wrong("now() is not a time".into()))
}
