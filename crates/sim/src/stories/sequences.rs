//! An open transaction holds a sequence value whose reservation is then lost. Nobody else may get it.

use futures::{future::LocalBoxFuture, join};
use host::Stream;
use lab::{client::Connection, history::database_name};

use super::{
    Step,
    backups::{TO_THE_END, back_up, restore},
    payments::Payment,
};
use crate::{Cluster, Halt, Point, SimulatedBucket, Verb, millis, secs};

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
        self.check_distinct(&mut other).await
    }

    /// Draws in a transaction that is still open when the value is granted, and commits it.
    async fn draw_interactively(&self) -> Step {
        let mut connection = self.cluster.log_in(self.node).await.map_err(|_| Halt::Astray)?;
        for sql in [&*format!("BEGIN; INSERT INTO {} DEFAULT VALUES", self.table), "COMMIT"] {
            connection.query(sql).await.map_err(|_| Halt::Astray)?;
        }
        Ok(())
    }

    /// Commits a value whose reservation has died with its owner. Nobody draws after that, so only the ceiling
    /// says that the value is taken.
    async fn outlive(&self, owner: usize) -> Step {
        let Self { cluster, node, table } = self;
        self.draw_interactively().await?;
        let mut slow = cluster.log_in(*node).await.map_err(|_| Halt::Astray)?;
        let _log = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(owner));
        let death = async {
            cluster.sleep(millis(100)).await;
            cluster.kill(owner);
        };
        let begin = format!("BEGIN; INSERT INTO {table} DEFAULT VALUES");
        join!(slow.query(&begin), death).0.map_err(|_| Halt::Astray)?;
        cluster.commit(*node).await?;
        slow.query("COMMIT").await.map(drop).map_err(|_| Halt::Astray)
    }

    async fn check_distinct(&self, connection: &mut Connection<Box<dyn Stream>>) -> Step {
        let table = &self.table;
        let twice = format!("SELECT n FROM {table} GROUP BY n HAVING count(*) > 1");
        match connection.query(&twice).await.map_err(|_| Halt::Astray)?[0].rows.is_empty() {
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

/// The copy's epochs begin again, so it comes to the one in which the reservation was lost.
pub async fn a_lost_reservation_is_copied(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    Tickets::create(cluster, other, 0).await?.outlive(owner).await?;
    cluster.insist(&format!("CREATE DATABASE copy TEMPLATE {}", database_name(0))).await?;
    let copied = Tickets { cluster, node: other, table: "copy.tickets".into() };
    copied.draw_interactively().await?;
    copied.check_distinct(&mut cluster.log_in(other).await.map_err(|_| Halt::Astray)?).await
}

/// So do a backup's. The first node on it serves the second epoch.
pub async fn a_lost_reservation_is_backed_up(cluster: &Cluster) -> Step {
    let [first, other, _] = cluster.cast()?;
    cluster.kill(first);
    cluster.commit(other).await?;
    let [second, ..] = cluster.cast()?;
    let survivor = cluster.alive().into_iter().find(|&node| node != second).ok_or(Halt::Astray)?;
    let tickets = Tickets::create(cluster, survivor, 0).await?;
    tickets.outlive(second).await?;
    let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
    back_up(cluster, &target, TO_THE_END).await?.then_some(()).ok_or(Halt::Astray)?;
    let table = &tickets.table;
    let draw = format!("INSERT INTO {table} DEFAULT VALUES RETURNING n");
    let repeats = format!("SELECT count(*) - count(DISTINCT n) FROM {table}");
    match &*restore(cluster, &target, &[draw, repeats]).await.map_err(Halt::Wrong)?[1] {
        "0" => Ok(()),
        _ => Err(Halt::Wrong(format!("the backup of {table} has a sequence value twice"))),
    }
}

/// The database is restored in place, to a moment before the reservation.
pub async fn a_reservation_is_undone_by_a_restore(cluster: &Cluster) -> Step {
    cluster.insist("CREATE DATABASE shop; CREATE TABLE shop.tickets (n BIGSERIAL)").await?;
    let tickets = Tickets { cluster, node: 0, table: "shop.tickets".into() };
    let moment = cluster.insist("SELECT now()").await?;
    let mut slow = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    slow.query("BEGIN; INSERT INTO shop.tickets DEFAULT VALUES").await.map_err(|_| Halt::Astray)?;
    cluster.insist("DROP DATABASE shop").await?;
    cluster
        .insist(&format!("SET bucketbound.as_of = '{moment}'; CREATE DATABASE shop TEMPLATE shop"))
        .await?;
    // It may be told to retry.
    let _ = slow.query("COMMIT").await;
    tickets.draw_interactively().await?;
    tickets.check_distinct(&mut slow).await
}

/// It is built on a payment that aborts.
pub async fn a_reservation_is_rewound(cluster: &Cluster) -> Step {
    on_a_doomed_payment(cluster, async |tickets, abort| tickets.draw_across(abort).await).await
}

/// Its thread stalls once it has let go of the lock. Meanwhile the same value is reserved again, and
/// that reservation's ceiling settles.
pub async fn a_rewound_reservation_finds_a_later_ceiling(cluster: &Cluster) -> Step {
    on_a_doomed_payment(cluster, async |tickets, abort| {
        let after_the_abort = async {
            abort.await;
            tickets.draw_interactively().await
        };
        // The first may be told to retry, as its reservation is lost.
        join!(tickets.draw_interactively(), after_the_abort).1?;
        tickets.check_distinct(&mut cluster.log_in(tickets.node).await.map_err(|_| Halt::Astray)?).await
    })
    .await
}

/// Runs `draw` on a database where a payment is prepared and its decision held up. The future that it
/// is given ends once that payment has been aborted.
async fn on_a_doomed_payment<'a>(
    cluster: &'a Cluster,
    draw: impl AsyncFnOnce(Tickets<'a>, LocalBoxFuture<'a, ()>) -> Step,
) -> Step {
    let payment @ Payment { far, participant, .. } = Payment::cast(cluster)?;
    let tickets = Tickets::create(cluster, participant, far).await?;
    let decision = cluster.hold_decisions()?;
    let meanwhile = async {
        cluster.reach(&decision).await?;
        let abort = async move {
            cluster.sleep(secs(2)).await;
            drop(decision);
        };
        draw(tickets, Box::pin(abort)).await
    };
    join!(payment.send(cluster), meanwhile).1
}

/// The rewind puts back the very version that an open migration ran on, and its overlay knows of no lost value.
pub async fn a_redefinition_outlasts_a_rewound_reservation(cluster: &Cluster) -> Step {
    redefine_across_a_rewind(cluster, true).await
}

/// The same with no further fault, so that the payment may run again.
pub async fn a_redefinition_outlasts_a_payment_that_runs_again(cluster: &Cluster) -> Step {
    redefine_across_a_rewind(cluster, false).await
}

async fn redefine_across_a_rewind(cluster: &Cluster, stops_the_payment: bool) -> Step {
    let payment @ Payment { far, participant, .. } = Payment::cast(cluster)?;
    let tickets = Tickets::create(cluster, participant, far).await?;
    tickets.draw_interactively().await?;
    let mut migration = cluster.log_in(participant).await.map_err(|_| Halt::Astray)?;
    let alter = format!("BEGIN; ALTER SEQUENCE {}_n_seq MAXVALUE 1000000000", tickets.table);
    migration.query(&alter).await.map_err(|_| Halt::Astray)?;
    let mut clerk = cluster.log_in(participant).await.map_err(|_| Halt::Astray)?;
    clerk.query(&format!("BEGIN; TABLE {}", tickets.table)).await.map_err(|_| Halt::Astray)?;

    let (decision, draw) = (cluster.hold_decisions()?, format!("SELECT nextval('{}_n_seq')", tickets.table));
    let meanwhile = async {
        cluster.reach(&decision).await?;
        let drawn = clerk.query(&draw).await.map_err(|_| Halt::Astray)?;
        clerk.query("ROLLBACK").await.map_err(|_| Halt::Astray)?;
        // A payment that ran again would move the tip on. It does not if its node is gone, or its abort comes late.
        if stops_the_payment && cluster.dice.chance(0.5) {
            cluster.kill(payment.coordinator);
        } else if stops_the_payment {
            let _seals = cluster.traps.stall(crate::Point::before(crate::Verb::Create, "/decision/"));
            cluster.sleep(secs(1)).await;
        }
        cluster.sleep(secs(2)).await;
        drop(decision);
        Ok(drawn)
    };
    let first = join!(payment.send(cluster), meanwhile).1?;
    // It may be told to retry.
    let _ = migration.query("COMMIT").await;
    match clerk.query(&draw).await.map_err(|_| Halt::Astray)?[0].rows[0].text(0) == first[0].rows[0].text(0) {
        true => Err(Halt::Wrong("a sequence gave a value twice".into())),
        false => Ok(()),
    }
}

/// COMMIT runs the first statement again, finds that another has put a number aside for the ticket, and draws nothing.
pub async fn a_replay_draws_less_than_currval_has_told(cluster: &Cluster) -> Step {
    let create = "CREATE DATABASE shop; CREATE SEQUENCE shop.numbers; \
                  CREATE TABLE shop.tickets AS SELECT NULL::int8 AS n; CREATE TABLE shop.letters (n int8); \
                  CREATE TABLE shop.aside (n int8)";
    cluster.insist(create).await?;
    let number = "UPDATE tickets SET n = coalesce((SELECT n FROM aside), nextval('numbers'))";
    let mut clerk = cluster.log_in_to(0, "shop").await.map_err(|_| Halt::Astray)?;
    clerk.query(&format!("BEGIN; {number}")).await.map_err(|_| Halt::Astray)?;
    cluster.insist("SET search_path = shop; INSERT INTO aside VALUES (nextval('numbers'))").await?;
    // It should be told to retry.
    let _ = clerk.query("INSERT INTO letters VALUES (currval('numbers')); COMMIT").await;
    match &*cluster.insist("SELECT count(*) FROM shop.letters WHERE n NOT IN (TABLE shop.tickets)").await? {
        "0" => Ok(()),
        _ => Err(Halt::Wrong("a letter has a number that no ticket has".into())),
    }
}

/// A dump of either moment must be the same after a takeover, and must not give a stored value again.
pub async fn a_sequences_past_outlives_its_owner(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let tickets = Tickets::create(cluster, other, 0).await?;
    tickets.draw_interactively().await?;
    let ahead = format!("SELECT last_value - (SELECT max(n) FROM {0}) FROM {0}_n_seq", tickets.table);
    let ahead_at =
        async |moment| cluster.insist(&format!("SET bucketbound.as_of = '{moment}'; {ahead}")).await;
    let early = cluster.insist("SELECT now()").await?;
    let before = ahead_at(&early).await?;
    tickets.outlive(owner).await?;
    let late = cluster.insist("SELECT now()").await?;
    match (ahead_at(&early).await?, ahead_at(&late).await?) {
        (after, _) if after != before => {
            Err(Halt::Wrong(format!("the past changed from {before} to {after}")))
        }
        (_, ahead) if ahead.starts_with('-') => {
            Err(Halt::Wrong("a past counter is below a stored value".into()))
        }
        _ => Ok(()),
    }
}
