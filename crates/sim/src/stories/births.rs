//! A name whose group has no lease has no owner, so "it does not exist" comes from a listing. That
//! must be true of the same moment as the rest of its transaction's answers.

use futures::join;
use lab::{
    client::{Answer, Failure, Statement, Style},
    history::database_name,
};

use super::Step;
use crate::{Cluster, Halt, Point, Verb};

/// A database yet to be created, and a table in database 0 that gets a row in the same transaction.
struct Birth {
    name: String,
    register: String,
}

impl Birth {
    async fn expect(cluster: &Cluster) -> Step<Self> {
        let register = format!("{}.births", database_name(0));
        send(cluster, 0, &[format!("CREATE TABLE {register} (n BIGINT)")]).await.map_err(|_| Halt::Astray)?;
        Ok(Self { name: format!("x{:x}", cluster.dice.bits()), register })
    }

    async fn happen(&self, cluster: &Cluster, node: usize) -> Step {
        let Self { name, register } = self;
        let statements = [
            format!("CREATE DATABASE {name}"),
            format!("CREATE TABLE {name}.t (n BIGINT)"),
            format!("INSERT INTO {register} VALUES (1)"),
        ];
        send(cluster, node, &statements).await.map(drop).map_err(|_| Halt::Astray)
    }

    /// What to ask of the register, and of the database itself.
    fn questions(&self) -> [String; 2] {
        [format!("SELECT n FROM {}", self.register), format!("SELECT n FROM {}.t", self.name)]
    }

    /// For a transaction that was told that the database does not exist.
    fn check_unregistered(&self, answers: &[Answer]) -> Step {
        match answers.iter().all(|answer| answer.rows.is_empty()) {
            true => Ok(()),
            false => Err(Halt::Wrong(format!("one transaction saw {} both absent and created", self.name))),
        }
    }
}

async fn send(cluster: &Cluster, node: usize, statements: &[String]) -> Result<Vec<Answer>, Failure> {
    let statements: Vec<_> = statements.iter().map(Statement::new).collect();
    cluster.log_in(node).await?.transaction(Style::Text, &statements).await
}

/// The reader's node sleeps between hearing of the listing and running the statement before it.
pub async fn a_database_is_created_behind_a_listing(cluster: &Cluster) -> Step {
    let birth = Birth::expect(cluster).await?;
    let [owner, reader, _] = cluster.cast()?;
    let listing = cluster.traps.stall(Point::after(Verb::List, crate::leases_of(&birth.name)));
    let meanwhile = async {
        if cluster.reach(&listing).await? == reader {
            return Err(Halt::Astray);
        }
        cluster.pause(reader);
        drop(listing);
        let happened = birth.happen(cluster, owner).await;
        cluster.wake(reader);
        happened
    };
    let questions = birth.questions();
    match join!(send(cluster, reader, &questions), meanwhile) {
        (Err(Failure::Refused(refusal)), Ok(())) => birth.check_unregistered(&refusal.answers),
        (_, happened) => happened,
    }
}

/// ROLLBACK TO undoes the error, but not what the client has learnt from it.
pub async fn a_database_is_created_behind_a_savepoint(cluster: &Cluster) -> Step {
    let birth = Birth::expect(cluster).await?;
    let [of_register, of_database] = birth.questions();
    let mut reader = cluster.log_in(1).await.map_err(|_| Halt::Astray)?;
    let mut ask = async |sql: &str| reader.send(Style::Text, &[Statement::new(sql)]).await;
    match ask(&format!("BEGIN; SAVEPOINT s; {of_database}")).await {
        Err(failure) if failure.code() != Some("40001") => birth.happen(cluster, 0).await?,
        _ => return Err(Halt::Astray),
    }
    birth.check_unregistered(&ask(&format!("ROLLBACK TO s; {of_register}")).await.unwrap_or_default())
}
