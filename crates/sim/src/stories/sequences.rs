//! An open transaction holds a sequence value whose reservation is then lost. Nobody else may get it.

use futures::join;
use lab::history::database_name;

use super::{Step, payments::Payment};
use crate::{Cluster, Halt, Point, Verb, millis, secs};

/// A table whose numbers nothing but its sequence keeps apart, and a node to reach it by.
struct Tickets<'a> {
    cluster: &'a Cluster,
    node: usize,
    table: String,
}

impl<'a> Tickets<'a> {
    /// As often as not, an earlier reservation has left a ceiling.
    async fn create(cluster: &'a Cluster, node: usize, database: u32) -> Step<Self> {
        let table = format!("{}.tickets", database_name(database));
        let mut connection = cluster.log_in(node).await.map_err(|_| Halt::Astray)?;
        let (create, draw) = (
            format!("CREATE TABLE {table} (n BIGSERIAL)"),
            format!("BEGIN; INSERT INTO {table} DEFAULT VALUES"),
        );
        for sql in [&create, &draw, "COMMIT"].into_iter().take(cluster.dice.pick(&[1, 3])) {
            connection.query(sql).await.map_err(|_| Halt::Astray)?;
        }
        Ok(Self { cluster, node, table })
    }

    /// Draws in a transaction that stays open through `loss`, and through another's draw after it.
    async fn draw_across(&self, loss: impl Future<Output = ()>) -> Step {
        let Self { cluster, node, table } = self;
        let mut slow = cluster.log_in(*node).await.map_err(|_| Halt::Astray)?;
        let mut other = cluster.log_in(*node).await.map_err(|_| Halt::Astray)?;
        let draw = format!("INSERT INTO {table} DEFAULT VALUES");
        let begin = format!("BEGIN; {draw}");
        join!(slow.query(&begin), loss).0.map_err(|_| Halt::Astray)?;
        cluster.expect(async || other.query(&draw).await.is_ok()).await?;
        slow.query("COMMIT").await.map_err(|_| Halt::Astray)?;
        let twice = format!("SELECT n FROM {table} GROUP BY n HAVING count(*) > 1");
        match other.query(&twice).await.map_err(|_| Halt::Astray)?[0].rows.is_empty() {
            true => Ok(()),
            false => Err(Halt::Wrong(format!("{table} has a sequence value twice"))),
        }
    }
}

pub async fn a_reservation_dies_with_its_owner(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let tickets = Tickets::create(cluster, other, 0).await?;
    let _log = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(owner));
    let death = async {
        cluster.sleep(millis(100)).await;
        cluster.kill(owner);
    };
    tickets.draw_across(death).await
}

/// It is built on a payment that aborts.
pub async fn a_reservation_is_rewound(cluster: &Cluster) -> Step {
    let payment @ Payment { far, coordinator, participant, .. } = Payment::cast(cluster)?;
    let tickets = Tickets::create(cluster, participant, far).await?;
    let record = cluster.traps.stall_one_key(Point::before(Verb::Create, "/record/").by(coordinator));
    let meanwhile = async {
        cluster.reach(&record).await?;
        let abort = async {
            cluster.sleep(secs(2)).await;
            drop(record);
        };
        tickets.draw_across(abort).await
    };
    join!(payment.send(cluster), meanwhile).1
}
