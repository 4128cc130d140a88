//! Backups that are killed and overlap, while payments go on, and a node on what they leave.

use std::{cell::Cell, sync::Arc, time::Duration};

use bucket::Bucket;
use futures::{
    FutureExt,
    future::{LocalBoxFuture, join_all},
    join,
};
use lab::client::{Connection, Login};
use node::{Backup, BackupError, Config, Node, NodeId, Source, Target, Visitor};
use tokio::sync::oneshot;

use super::{Step, copies::digest_of};
use crate::{Cluster, Halt, Point, SimulatedBucket, Verb, Weather, millis, network::CLIENTS, secs};

const MERCHANTS: usize = 4;
/// Longer than any run takes.
pub const TO_THE_END: Duration = secs(300);

/// Runs a backup in a process of its own, and kills that after `life`. Returns whether it ended first, and well.
pub fn back_up<'c>(
    cluster: &'c Cluster,
    target: &'c Arc<SimulatedBucket>,
    life: Duration,
) -> LocalBoxFuture<'c, Step<bool>> {
    back_up_on(cluster, CLIENTS, target, life).boxed_local()
}

async fn back_up_on(
    cluster: &Cluster,
    machine: usize,
    target: &Arc<SimulatedBucket>,
    life: Duration,
) -> Step<bool> {
    let process = cluster.executor.start_process(machine);
    let host = process.host();
    let [from, to] =
        [&cluster.bucket, target].map(|it| Bucket::new(host.clone(), it.store(machine, &process)));
    let network = cluster.wires.visit(machine, &process, "backup:0");
    let source = Source::new(&host, &from, Visitor::new(&host, &from, network));
    let (target, scrutiny) = (Target::new(&host, &to), pages::Scrutiny::EveryByte);
    let backup = Backup { host: host.clone(), source, target, concurrency: 2, scrutiny };
    let (done, ended) = oneshot::channel();
    host.spawn(async move {
        let _ = done.send(async { backup.target.reserve(1).await.and(backup.run(|_, _| {}).await) }.await);
    });
    let ended = cluster.world.timeout(life, ended).await;
    process.kill();
    match ended.and_then(Result::ok) {
        Some(Ok(_)) => Ok(true),
        None | Some(Err(BackupError::Overtaken)) => Ok(false),
        Some(Err(error)) => Err(Halt::Wrong(format!("a backup failed: {error}"))),
    }
}

/// Promotes the target, starts a node on it, and asks that. It is boxed here, or each test that awaits it would compile a whole node.
pub fn restore<'c>(
    cluster: &'c Cluster,
    target: &'c Arc<SimulatedBucket>,
    queries: &'c [String],
) -> LocalBoxFuture<'c, Result<Vec<String>, String>> {
    ask_restored(cluster, target, queries).boxed_local()
}

async fn ask_restored(
    cluster: &Cluster,
    target: &Arc<SimulatedBucket>,
    queries: &[String],
) -> Result<Vec<String>, String> {
    let process = cluster.executor.start_process(CLIENTS);
    let (host, advertise) = (process.host(), String::from("restored:0"));
    let bucket = Bucket::new(host.clone(), target.store(CLIENTS, &process));
    Target::new(&host, &bucket).promote().await.map_err(|error| error.to_string())?;
    let network = cluster.wires.listen(CLIENTS, &process, &advertise);
    let (front, tuning) = (front::Config::default(), cluster.setup.node.clone());
    let config = Config {
        id: NodeId(1),
        advertise,
        memory_bytes: 64 << 20,
        disk_cache: None,
        front,
        tuning,
        is_standby: false,
        has_been_standby: false,
    };
    let node = Node::start(host.clone(), bucket, network, config).await;
    let (ours, theirs) = tokio::io::duplex(64 << 10);
    host.spawn(async move { node.serve(theirs).await });
    let ask = async {
        let mut connection = Connection::open(ours, &Login::default()).await.map_err(|it| it.to_string())?;
        let mut found = Vec::new();
        for query in queries {
            let answers = connection.query(query).await.map_err(|failure| format!("{query}: {failure}"))?;
            found.push(answers[0].rows[0].text(0).unwrap_or_default().to_owned());
        }
        Ok(found)
    };
    let found = ask.await;
    process.kill();
    found
}

/// Whichever of them committed last, no payment may be split.
pub async fn backups_are_killed_and_the_last_is_served(cluster: &Cluster) -> Step {
    let (dice, target) = (
        &cluster.dice,
        SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency),
    );
    let mut digests = vec![cluster.open_shop().await?];
    for m in 0..MERCHANTS {
        cluster.insist(&format!("CREATE DATABASE m{m}; CREATE TABLE m{m}.t AS SELECT 0 AS cents")).await?;
    }
    cluster.insist("CREATE DATABASE copy TEMPLATE shop").await?;
    back_up(cluster, &target, TO_THE_END).await?.then_some(()).ok_or(Halt::Astray)?;

    target.set_weather(Weather::draw(dice, 0.05));
    for _ in 0..dice.within(1..4) {
        cluster
            .insist(&format!("UPDATE shop.t SET v = md5(v) WHERE n % {} = 0", dice.pick(&[1, 70])))
            .await?;
        digests.push(cluster.insist(&digest_of("shop")).await?);
        let is_over = Cell::new(false);
        let pay = async |from: usize| {
            let to = (from + 1) % MERCHANTS;
            while !is_over.get() {
                let cents = dice.within(1..1000);
                let payment = format!(
                    "UPDATE m{from}.t SET cents = cents - {cents}; UPDATE m{to}.t SET cents = cents + {cents}"
                );
                let _ = cluster.ask(from % 3, &payment).await;
                cluster.sleep(millis(10)).await;
            }
        };
        let run = async |_| {
            cluster.sleep(dice.up_to(millis(500))).await;
            back_up(cluster, &target, dice.up_to(secs(6))).await
        };
        let runs = join_all((0..dice.within(1..3)).map(run)).inspect(|_| is_over.set(true));
        let runs = join!(join_all((0..MERCHANTS).map(pay)), runs).1;
        runs.into_iter().try_for_each(|run| run.map(drop))?;
    }

    target.set_weather(Weather::default());
    let cents = (0..MERCHANTS).map(|m| format!("SELECT cents FROM m{m}.t"));
    let queries = Vec::from_iter([digest_of("shop"), digest_of("copy")].into_iter().chain(cents));
    let found = restore(cluster, &target, &queries).await.map_err(Halt::Wrong)?;
    let total: i64 = found[2..].iter().map(|cents| cents.parse::<i64>().expect("a number")).sum();
    match digests.contains(&found[0]) && found[1] == digests[0] && total == 0 {
        true => Ok(()),
        false => Err(Halt::Wrong(format!("the backup holds no one moment: {found:?}"))),
    }
}

/// Owners die or hand over under a run, which must still end, and hold all that was committed before it.
pub async fn a_backup_outlasts_the_owners(cluster: &Cluster) -> Step {
    let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
    let (dice, original) = (&cluster.dice, cluster.open_shop().await?);
    cluster.insist("CREATE DATABASE copy TEMPLATE shop").await?;
    cluster.workload.start();
    for _ in 0..2 {
        cluster.rewrite("shop").await?;
        let replace = async {
            let node = dice.pick(&cluster.alive());
            cluster.sleep(dice.up_to(secs(2))).await;
            match dice.chance(0.7) {
                true => cluster.kill(node),
                false => cluster.shut_down(node).await,
            }
            cluster.join(node).await;
        };
        if !join!(back_up(cluster, &target, TO_THE_END), replace).0? {
            return Err(Halt::Wrong("a backup never ends".into()));
        }
    }
    let expected = [cluster.insist(&digest_of("shop")).await?, original];
    let found = restore(cluster, &target, &["shop", "copy"].map(digest_of)).await.map_err(Halt::Wrong)?;
    (found == expected).then_some(()).ok_or(Halt::Wrong("the backup holds other rows".into()))
}

/// Its rival commits, and deletes the manifest that it was about to build on. That is no damage.
pub async fn a_backup_is_overtaken(cluster: &Cluster) -> Step {
    let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
    cluster.open_shop().await?;
    back_up(cluster, &target, TO_THE_END).await?;
    cluster.rewrite("shop").await?;
    let slow_machine = CLIENTS - 1;
    let claim = cluster.traps.stall(
        Point::before(Verb::List, format!("/backup/{}/db/shop/", bucket::spread("shop"))).by(slow_machine),
    );
    let overtake = async {
        cluster.reach(&claim).await?;
        // Otherwise the slow run might find the rival's manifest staged, and take it for its own.
        cluster.rewrite("shop").await?;
        let rival = back_up(cluster, &target, TO_THE_END).await;
        drop(claim);
        rival
    };
    match join!(back_up_on(cluster, slow_machine, &target, TO_THE_END), overtake) {
        (Ok(true), Ok(true)) => Err(Halt::Wrong("two backups committed on top of the same one".into())),
        (slow, rival) => slow.and(rival).map(drop),
    }
}
