//! Random transactions draw from sequences and end in every way, in a storm. The model is that a value
//! that any client has seen is never seen again, and that one client's own sequence only rises.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use futures::{future::try_join_all, join};
use lab::{
    client::{Failure, Statement, Style},
    history::database_name,
};

use super::Step;
use crate::{Cluster, Halt, millis, secs, storm::storm};

const CLIENTS: usize = 3;

struct Draws<'a> {
    cluster: &'a Cluster,
    is_over: Cell<bool>,
    /// By the name of the sequence.
    seen: RefCell<BTreeSet<(String, i64)>>,
}

pub async fn no_value_is_given_twice(cluster: &Cluster) -> Step {
    let draws = Draws { cluster, is_over: Cell::default(), seen: RefCell::default() };
    let mut connection = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    for database in cluster.databases().map(database_name) {
        let create = format!("CREATE SEQUENCE {database}.up; CREATE SEQUENCE {database}.down INCREMENT -1");
        connection.query(&create).await.map_err(|_| Halt::Astray)?;
    }
    let weather = async {
        let ended = storm(cluster).await;
        draws.is_over.set(true);
        ended
    };
    let (ended, drawn) = join!(weather, try_join_all((0..CLIENTS).map(|_| draws.client())));
    drawn.and(ended)
}

/// Such a transaction could be tried whole, and then again a statement at a time. Its `setval` would then
/// take the sequence back over what others have drawn in between.
pub async fn a_setval_comes_before_an_error_under_a_savepoint(cluster: &Cluster) -> Step {
    let (database, is_over) = (database_name(0), Cell::new(false));
    let mut setter = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    let mut drawer = cluster.log_in(1).await.map_err(|_| Halt::Astray)?;
    setter.query(&format!("CREATE SEQUENCE {database}.ids")).await.map_err(|_| Halt::Astray)?;
    let set = async {
        let ending = cluster.dice.pick(&["COMMIT", "ROLLBACK"]);
        let script = format!(
            "BEGIN; SELECT setval('{database}.ids', 1000); SAVEPOINT s; SELECT * FROM {database}.absent; {ending}"
        );
        cluster.sleep(cluster.dice.up_to(millis(200))).await;
        setter.query(&script).await.ok();
        cluster.sleep(millis(500)).await;
        is_over.set(true);
    };
    let draw = async {
        let mut values = Vec::new();
        while !is_over.get() {
            let drawn = drawer.query(&format!("SELECT nextval('{database}.ids')")).await;
            values.extend(drawn.ok().and_then(|answers| answers[0].rows[0].integer(0)));
            cluster.sleep(millis(1)).await;
        }
        values
    };
    match join!(set, draw).1 {
        values if values.is_sorted_by(|earlier, later| earlier < later) => Ok(()),
        values => Err(Halt::Wrong(format!("the sequence gave {values:?}"))),
    }
}

/// A sequence that only one client uses, so that it may set it, and the last value that it saw there.
struct Own {
    name: String,
    last: i64,
}

impl Draws<'_> {
    fn database(&self) -> String {
        database_name(self.cluster.dice.within(0..self.cluster.databases().len().min(2)) as u32)
    }

    async fn client(&self) -> Step {
        let mut own = None;
        while !self.is_over.get() {
            if let Some(ended) = self.cluster.world.timeout(secs(20), self.transaction(own.take())).await {
                own = ended?;
            }
            self.cluster.sleep(millis(10) + self.cluster.dice.up_to(millis(100))).await;
        }
        Ok(())
    }

    /// Gives the client's own sequence back, unless that is gone or a `setval` may still be on its way.
    async fn transaction(&self, own: Option<Own>) -> Step<Option<Own>> {
        let (cluster, dice, is_new) = (self.cluster, &self.cluster.dice, own.is_none());
        let Ok(mut connection) = cluster.log_in(dice.within(cluster.machines())).await else {
            return Ok(own);
        };
        let mut own =
            own.unwrap_or_else(|| Own { name: format!("{}.s{:x}", self.database(), dice.bits()), last: 0 });
        let mut script = vec!["BEGIN".to_owned()];
        script.extend(is_new.then(|| format!("CREATE SEQUENCE {}", own.name)));
        script.push("SAVEPOINT s".into());
        script.extend((0..dice.within(1..7)).map(|_| self.statement(&own.name)));
        script.push(dice.pick(&["COMMIT", "COMMIT", "ROLLBACK"]).into());

        let (style, together) = (dice.pick(&[Style::Text, Style::Pipeline]), dice.pick(&[1, 1, 2, 3, 100]));
        let (mut rest, mut has_committed) = (&script[..], false);
        while !rest.is_empty() {
            let batch = Vec::from_iter(rest.iter().take(together).map(Statement::new));
            let (answers, has_failed) = match connection.send(style, &batch).await {
                Ok(answers) => (answers, false),
                Err(Failure::Refused(refusal)) => match &*refusal.code {
                    "22012" => (refusal.answers, true),
                    "40001" | "57P01" => return Ok(None),
                    _ => return Err(Halt::Wrong(format!("{script:?} gave {refusal}"))),
                },
                Err(_) => return Ok(None),
            };
            for row in answers.iter().flat_map(|answer| &answer.rows) {
                let (Some(name), Some(value)) = (row.text(0), row.integer(1)) else { continue };
                let falls = name == own.name && std::mem::replace(&mut own.last, value) >= value;
                if falls || !self.seen.borrow_mut().insert((name.into(), value)) {
                    return Err(Halt::Wrong(format!(
                        "{name} went back to {value} in {script:?}, {together} at a time"
                    )));
                }
            }
            has_committed |= answers.iter().any(|answer| &*answer.tag == "COMMIT");
            rest = &rest[answers.len() + usize::from(has_failed)..];
            if has_failed && connection.query("ROLLBACK TO s").await.is_err() {
                return Ok(None);
            }
        }
        Ok(Some(own).filter(|_| has_committed || !is_new))
    }

    fn statement(&self, own: &str) -> String {
        let dice = &self.cluster.dice;
        let shared = format!("{}.{}", self.database(), dice.pick(&["up", "up", "down"]));
        let name = dice.pick(&[own, &shared]);
        match dice.within(0..10) {
            0..5 => format!(
                "SELECT '{name}', nextval('{name}') FROM generate_series(1, {})",
                dice.pick(&[1, 1, 3, 300])
            ),
            5 | 6 => {
                format!("SELECT '{own}', setval('{own}', nextval('{own}') + {})", dice.pick(&[0, 1, 1000]))
            }
            7 => format!("SELECT 1 / (nextval('{name}') * 0)"),
            _ => "ROLLBACK TO s".into(),
        }
    }
}
