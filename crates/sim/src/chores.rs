//! Work beside the recorded workload, for the paths that small transactions never take: creating
//! and dropping databases, changing schemas, drawing from sequences, and statements long enough to
//! be run on another thread. Each chore checks its own answers.

use std::{cell::RefCell, collections::BTreeSet};

use futures::future::try_join_all;
use lab::{
    client::{Answer, Failure, Statement, Style},
    history::database_name,
};

use crate::{Cluster, Halt, millis, secs, storm::storm};

const CLIENTS: usize = 2;

pub async fn storm_with_chores(cluster: &Cluster) -> Result<(), Halt> {
    let chores = Chores { cluster, drawn: RefCell::default() };
    for database in cluster.databases().map(database_name) {
        let table =
            format!("CREATE TABLE IF NOT EXISTS {database}.notes (id BIGSERIAL PRIMARY KEY, body TEXT)");
        while chores.send(Style::Text, std::slice::from_ref(&table)).await?.is_none() {}
    }
    let end = cluster.world.now() + cluster.setup.storm;
    let client = async |_| {
        while cluster.world.now() < end {
            chores.any().await?;
            cluster.sleep(cluster.dice.up_to(cluster.setup.storm / 10)).await;
        }
        Ok(())
    };
    let (stormed, done) = futures::join!(storm(cluster), try_join_all((0..CLIENTS).map(client)));
    stormed.and(done.map(drop))
}

struct Chores<'a> {
    cluster: &'a Cluster,
    /// Sequence values in committed transactions, by database.
    drawn: RefCell<BTreeSet<(String, i64)>>,
}

impl Chores<'_> {
    async fn any(&self) -> Result<(), Halt> {
        let dice = &self.cluster.dice;
        let database = database_name(dice.within(0..self.cluster.databases().len()) as u32);
        let style = dice.pick(&[Style::Text, Style::Pipeline, Style::Stepwise]);
        let statement = match dice.within(0..10) {
            0..2 => return self.live_and_die(&database, style).await,
            2..7 => return self.take_notes(database, style).await,
            7 => format!("DELETE FROM {database}.notes WHERE id % 5 <> {}", dice.within(0..6)),
            8 => format!("CREATE INDEX IF NOT EXISTS by_writer ON {database}.entries (written_by)"),
            _ => format!("DROP INDEX IF EXISTS {database}.by_writer"),
        };
        self.send(style, &[statement]).await.map(drop)
    }

    /// No two committed transactions draw the same value, whoever owned the database at the time.
    async fn take_notes(&self, database: String, style: Style) -> Result<(), Halt> {
        let dice = &self.cluster.dice;
        let note = |_| format!("('{}')", format!("{:016x}", dice.bits()).repeat(dice.pick(&[1, 20, 400])));
        let notes: Vec<_> = (0..dice.pick(&[1, 3, 20])).map(note).collect();
        let insert = format!("INSERT INTO {database}.notes (body) VALUES {} RETURNING id", notes.join(", "));
        let answers = self.send(style, &[insert]).await?.unwrap_or_default();
        for id in answers.iter().flat_map(|answer| &answer.rows).filter_map(|row| row.integer(0)) {
            if !self.drawn.borrow_mut().insert((database.clone(), id)) {
                return Err(Halt::Wrong(format!("{database} gave out sequence value {id} twice")));
            }
        }
        Ok(())
    }

    /// Each step goes through any node and must see the last. After a failure, the name is abandoned.
    async fn live_and_die(&self, neighbour: &str, style: Style) -> Result<(), Halt> {
        let name = format!("x{:x}", self.cluster.dice.bits());
        let (create, table) =
            (format!("CREATE DATABASE {name}"), format!("CREATE TABLE {name}.t (n BIGINT UNIQUE)"));
        let look = format!("SELECT count(*) FROM {neighbour}.notes");
        let steps = [
            (Style::Text, vec![create.clone()]),
            (style, vec![table.clone(), look, format!("INSERT INTO {name}.t VALUES (1)")]),
            // Division by zero, unless the row is there.
            (style, vec![format!("SELECT 1 / count(*) FROM {name}.t")]),
            (Style::Text, vec![format!("DROP DATABASE {name}")]),
            (Style::Text, vec![create]),
            (style, vec![table]),
        ];
        for (style, statements) in steps {
            if self.send(style, &statements).await?.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// `None` if it was refused or its outcome is unknown. Any other error is a wrong answer.
    async fn send(&self, style: Style, statements: &[String]) -> Result<Option<Vec<Answer>>, Halt> {
        let (cluster, statements) = (self.cluster, Vec::from_iter(statements.iter().map(Statement::new)));
        let (node, start) = (cluster.dice.within(cluster.machines()), cluster.workload.now());
        let attempt = async { cluster.log_in(node).await?.transaction(style, &statements).await };
        match cluster.world.timeout(secs(10), attempt).await {
            Some(Ok(answers)) => Ok(Some(answers)),
            Some(Err(Failure::Refused(refusal)))
                if !matches!(&*refusal.code, "40001" | "57P01" | "57P03")
                    && !cluster.speeds.explain(&refusal.to_string(), node, start, cluster.workload.now()) =>
            {
                Err(Halt::Wrong(format!("{:.80} gave {refusal}", statements[0].sql)))
            }
            _ => {
                cluster.sleep(millis(20)).await;
                Ok(None)
            }
        }
    }
}
