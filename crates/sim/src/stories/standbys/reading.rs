//! Clients read at a standby. They see whole payments, never go back in time, and miss no write of the promoted cluster's.

use std::cell::Cell;

use host::Stream;
use lab::{
    client::{Connection, Failure, Login},
    history::{Outcome, database_name},
};

use super::{PATIENCE, Regions, WINDOWS, prepare_prompt_erasure, wrong};
use crate::{
    Cluster, Halt, Point, Verb, millis,
    network::CLIENTS,
    secs,
    stories::{Step, trio},
};

/// The cents in all accounts, and how often they have been changed.
async fn totals(
    cluster: &Cluster,
    connection: &mut Connection<Box<dyn Stream>>,
) -> Result<(i64, i64), Failure> {
    let select = |it| format!("SELECT sum(cents), sum(version) FROM {}.accounts;", database_name(it));
    let mut queries = Vec::from_iter(cluster.databases().map(select));
    if cluster.dice.chance(0.5) {
        queries = vec![queries.concat()];
    }
    let mut totals = (0, 0);
    for query in ["BEGIN".into()].iter().chain(&queries).chain(&["COMMIT".into()]) {
        for row in connection.query(query).await?.iter().flat_map(|answer| &answer.rows) {
            let number = |column| row.text(column).and_then(|it| it.parse().ok()).unwrap_or(i64::MAX / 1000);
            totals = (totals.0 + number(0), totals.1 + number(1));
        }
    }
    Ok(totals)
}

impl Regions<'_> {
    /// One transaction after another, through any of the standby's nodes, before and after the promotion.
    pub(super) async fn keep_reading(&self, is_over: &Cell<bool>) -> Step {
        let (primary, standby, mut last) = (self.primary, &self.standby, None);
        while !is_over.get() {
            let read = async {
                totals(primary, &mut standby.log_in(standby.dice.within(standby.machines())).await?).await
            };
            match primary.world.timeout(secs(10), read).await {
                Some(Ok((cents, changes))) => {
                    if last.is_some_and(|(total, earlier)| cents != total || changes < earlier) {
                        return Err(wrong(format!(
                            "the standby showed {last:?}, and then {:?}",
                            (cents, changes)
                        )));
                    }
                    last = Some((cents, changes));
                }
                // A clock that races makes a statement time out.
                Some(Err(failure))
                    if matches!(Outcome::from(&failure), Outcome::Unexpected(_))
                        && failure.code() != Some("57014") =>
                {
                    return Err(wrong(format!("a read at the standby gave {failure}")));
                }
                _ => {}
            }
            primary.sleep(primary.dice.up_to(primary.setup.storm / 40).max(millis(5))).await;
        }
        Ok(())
    }
}

/// A window of payments has reached one database, and is held up on its way to the other's log.
pub async fn a_standby_is_read_while_a_payment_is_half_applied(cluster: &Cluster) -> Step {
    let regions = Regions::seed(cluster, trio).await?;
    let (_shipper, is_over) = (regions.ship(CLIENTS), Cell::new(false));
    regions.start_nodes().await;
    cluster.workload.start();
    let hold_up = async {
        for node in regions.standby.machines() {
            cluster.sleep(secs(2)).await;
            let _held = regions.standby.traps.stall(Point::before(Verb::Create, "/log/").by(node));
            cluster.sleep(secs(1)).await;
        }
        is_over.set(true);
    };
    futures::join!(regions.keep_reading(&is_over), hold_up).0
}

/// One node hears nothing of the promotion, and has a session from before.
pub async fn a_follower_sleeps_through_the_promotion(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let regions = Regions::seed(cluster, trio).await?;
    let standby = &regions.standby;
    regions.start_nodes().await;
    standby.insist("SELECT count(*) FROM shop.t").await?;
    let owner = standby.owner_of("shop").ok_or(Halt::Astray)?;
    // It may be the one that would have to apply the last window, and the story then goes astray.
    let sleeper = (owner + 1 + cluster.dice.within(0..2)) % 3;
    let mut session = standby.log_in(sleeper).await.map_err(wrong)?;
    session.query("SELECT count(*) FROM shop.t").await.map_err(wrong)?;
    let _deaf = standby.traps.stall(Point::before(Verb::Get, "cluster/backup").by(sleeper));
    regions.promote().await?;
    let has_written = async || standby.ask(owner, "DELETE FROM shop.t").await.is_ok();
    if !cluster.until(secs(10), has_written).await {
        return Err(Halt::Astray);
    }
    match session.query("SELECT count(*) FROM shop.t").await {
        Ok(answers) if answers[0].rows[0].text(0) != Some("0") => {
            Err(wrong("a read has missed the new primary's write"))
        }
        _ => Ok(()),
    }
}

/// The primary is gone for longer than the retention, and nobody promotes.
pub async fn a_standby_is_read_long_after_its_last_window(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let regions = Regions::seed(cluster, prepare_prompt_erasure).await?;
    let shipper = regions.ship(CLIENTS);
    regions.start_nodes().await;
    cluster.insist("DELETE FROM shop.t WHERE n > 20").await?;
    cluster.insist("ALTER SYSTEM SET bucketbound.retention = '20 s'").await?;
    regions.catch_up().await?;
    drop(shipper);
    cluster.sleep(PATIENCE / 2).await;
    let count = regions.standby.insist("SELECT count(*) FROM shop.t").await?;
    (count == "20").then_some(()).ok_or_else(|| wrong(format!("the standby has {count} rows")))
}

/// One step of the standby's applies a change of the clerk's rights and a later one of the rows. No moment has both the row and the right.
pub async fn a_standby_has_the_roles_of_its_moment(cluster: &Cluster) -> Step {
    const READ: &str = "SELECT count(*) FROM shop.public.t WHERE v = 'secret'";
    let is_revoked = cluster.dice.chance(0.5);
    cluster.open_shop().await?;
    cluster
        .insist("CREATE DATABASE office; CREATE USER clerk; GRANT SELECT ON DATABASE office TO clerk")
        .await?;
    let (grant, write) =
        ("GRANT SELECT ON DATABASE shop TO clerk", "UPDATE shop.t SET v = 'secret' WHERE n = 1");
    cluster.insist(if is_revoked { grant } else { write }).await?;
    let regions = Regions::seed(cluster, trio).await?;
    regions.start_nodes().await;
    let login = Login { user: "clerk".into(), database: "office".into(), ..Login::default() };
    let mut clerk =
        Connection::open(regions.standby.connect(0).map_err(wrong)?, &login).await.map_err(wrong)?;
    clerk.query(if is_revoked { READ } else { "BEGIN; SELECT FROM pg_class" }).await.map_err(wrong)?;
    let changes = match is_revoked {
        true => ["REVOKE SELECT ON DATABASE shop FROM clerk", write],
        false => ["DELETE FROM shop.t", grant],
    };
    for sql in changes {
        cluster.insist(sql).await?;
    }
    let _shipper = regions.ship(CLIENTS);
    if !is_revoked {
        cluster.sleep(secs(10)).await;
    }
    for _ in 0..500 {
        cluster.sleep(millis(10)).await;
        if clerk.query(READ).await.is_ok_and(|answers| answers[0].rows[0].text(0) != Some("0")) {
            return Err(wrong("the clerk has read a row that it never might"));
        }
    }
    Ok(())
}

/// Its log has stored a clock beyond the second window's end. It is then replaced, and does not know, before that window comes.
pub async fn a_standbys_owner_is_replaced_before_a_window(cluster: &Cluster) -> Step {
    const READ: &str = "SELECT v FROM shop.t WHERE n = 1";
    cluster.open_shop().await?;
    let regions = Regions::seed(cluster, trio).await?;
    let standby = &regions.standby;
    regions.start_nodes().await;
    let _shipper = regions.ship(CLIENTS);
    regions.catch_up().await?;
    let newest = regions.windows(&regions.operator).await?.newest().await.map_err(wrong)?.number;
    let hold = |later| {
        standby.traps.stall(Point::before(Verb::Create, format!("{WINDOWS}{}", u64::MAX - newest - later)))
    };
    let (first, second, _third) = (hold(3), hold(4), hold(5));
    while cluster.world.timeout(millis(10), first.sprung()).await.is_none() {
        cluster.insist("UPDATE shop.t SET v = md5(v) WHERE n = 1").await?;
    }
    cluster.insist("UPDATE shop.t SET v = 'second' WHERE n = 1").await?;
    cluster.sleep(secs(2)).await;
    drop(first);
    cluster.sleep(secs(2)).await;
    let owner = standby.owner_of("shop").ok_or(Halt::Astray)?;
    let mut session = standby.log_in(owner).await.map_err(wrong)?;
    let _blind = standby.traps.stall(Point::before(Verb::List, protocol::keys::NODES).by(owner));
    standby.denounce(owner);
    standby.set_isolated(owner, true);
    drop(second);
    standby.expect(async || standby.ask((owner + 1) % 3, READ).await.is_ok_and(|it| it == "second")).await?;
    match session.query(READ).await {
        Ok(answers) if answers[0].rows[0].text(0) != Some("second") => {
            Err(wrong("a client has gone back in time"))
        }
        _ => Ok(()),
    }
}
