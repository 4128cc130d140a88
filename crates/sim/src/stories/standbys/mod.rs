//! A second cluster, in a bucket of its own, that is shipped to and promoted. It must then hold every page as the first did at one moment.

mod consumers;
mod damage;
mod fencing;
mod reading;
mod successors;

use std::{cell::Cell, collections::BTreeSet, sync::Arc, time::Duration};

use bucket::Bucket;
use futures::{future::join_all, join, try_join};
use host::Host;
use lab::history::Hindsight;
use node::{Backup, BackupError, Purpose, Shipper, Source, Succession, Target, Visitor, Windows};
use pages::{PAGE_SIZE, Scrutiny};
use protocol::{ShardId, Timestamp, pairing::Address};
use stores::Latency;
use tokio::sync::SetOnce;

pub use self::{consumers::*, damage::*, fencing::*, reading::*, successors::*};
use super::Step;
use crate::{
    Cluster, Halt, Point, Setup, Verb, aborts::storm_of_aborts, executor::Process, millis, network::CLIENTS,
    past::skewed_storm, run::heal, secs, storm::inflict_faults,
};

/// For a seed, or for nodes to apply all that is waiting.
const PATIENCE: Duration = secs(120);
const WINDOWS: &str = "/standby/window/";
const PARTS: &str = "/standby/part/";
/// The machine of a shipper or a promotion that is held up.
const SLEEPER: usize = CLIENTS - 1;
const PLACE: &str = "s3://west/live";
const PRIMARYS_PLACE: &str = "s3://east/live";

fn wrong(problem: impl ToString) -> Halt {
    Halt::Wrong(problem.to_string())
}

/// A tool's process, which is killed when this is dropped.
struct Tool {
    process: Process,
    host: Host,
    machine: usize,
}

impl Tool {
    fn start(cluster: &Cluster, machine: usize) -> Self {
        let process = cluster.executor.start_process(machine);
        Self { host: process.host(), process, machine }
    }

    fn bucket(&self, cluster: &Cluster) -> Bucket {
        Bucket::new(self.host.clone(), cluster.bucket.store(self.machine, &self.process))
    }

    fn target(&self, cluster: &Cluster) -> Target {
        Target::new(&self.host, &self.bucket(cluster))
    }

    fn source(&self, cluster: &Cluster) -> Source {
        let (bucket, network) =
            (self.bucket(cluster), cluster.wires.visit(self.machine, &self.process, "tool:0"));
        Source::new(&self.host, &bucket, Visitor::new(&self.host, &bucket, network))
    }
}

impl Drop for Tool {
    fn drop(&mut self) {
        self.process.kill();
    }
}

struct Regions<'c> {
    primary: &'c Cluster,
    standby: Cluster,
    operator: Tool,
    purpose: Purpose,
    place: &'static str,
    server: &'static str,
    part_bytes: usize,
    large_copy_bytes: usize,
    /// The databases that may have been sent again, which gives them a later stamp than their last change's.
    may_be_mended: fn(&str) -> bool,
    /// Why a shipper has ended, if one has for another reason than a promotion.
    failure: Arc<SetOnce<String>>,
}

impl<'c> Regions<'c> {
    /// A drill, so the primary must serve on, and is judged for that.
    async fn seed(primary: &'c Cluster, prepare: impl FnOnce(&mut Setup)) -> Step<Self> {
        Self::seed_for(Purpose::Drill, primary, prepare).await
    }

    async fn seed_for(
        purpose: Purpose,
        primary: &'c Cluster,
        prepare: impl FnOnce(&mut Setup),
    ) -> Step<Self> {
        Self::seed_at((PLACE, "west"), purpose, primary, prepare).await
    }

    /// The standby's nodes have settings of their own. None is running yet, and nor is a shipper.
    async fn seed_at(
        (place, server): (&'static str, &'static str),
        purpose: Purpose,
        primary: &'c Cluster,
        prepare: impl FnOnce(&mut Setup),
    ) -> Step<Self> {
        let mut setup = Setup { storm: primary.setup.storm, ..Setup::draw(&primary.dice) };
        prepare(&mut setup);
        let mut standby = Cluster::new(&primary.executor, setup);
        standby.began_as_standby = true;
        let part_bytes = primary.dice.pick(&[PAGE_SIZE, 16 * PAGE_SIZE, Shipper::PART_BYTES]);
        let (operator, failure) = (Tool::start(primary, CLIENTS), Arc::default());
        let (large_copy_bytes, may_be_mended) = (usize::MAX, |_: &str| false);
        let regions = Self {
            primary,
            standby,
            operator,
            purpose,
            place,
            server,
            part_bytes,
            large_copy_bytes,
            may_be_mended,
            failure,
        };
        let shipper = regions.shipper(&regions.operator);
        let (Backup { host, target, .. }, source) = (&shipper.backup, &regions.operator.bucket(primary));
        let seed = async {
            let succession = Succession { host, source, target, place };
            succession.expect(purpose, &regions.addresses()[1]).await?;
            target.reserve(1).await?;
            succession.register(purpose, &regions.addresses()).await;
            shipper.seed(purpose, |_, _| {}).await
        };
        primary.world.timeout(PATIENCE, seed).await.ok_or(Halt::Astray)?.map_err(wrong)?;
        for cluster in [primary, &regions.standby] {
            let _ = cluster.traps.freezes_tools.set(());
        }
        Ok(regions)
    }

    /// The standby's objects as they are now, under the same name on another server.
    fn copy(&self) -> Self {
        let mut standby = Cluster::new(&self.primary.executor, self.standby.setup.clone());
        standby.began_as_standby = true;
        standby.bucket.restore(&self.standby.bucket.content());
        let (operator, failure) = (Tool::start(self.primary, CLIENTS), Arc::default());
        Self { standby, operator, failure, server: "elsewhere", ..*self }
    }

    fn addresses(&self) -> [Address; 2] {
        let ends = [(PRIMARYS_PLACE, "east"), (self.place, self.server)];
        ends.map(|(place, server)| Address {
            place: place.into(),
            endpoint: Some(server.into()),
            region: None,
        })
    }

    fn shipper(&self, tool: &Tool) -> Shipper {
        let (host, source, target) =
            (tool.host.clone(), tool.source(self.primary), tool.target(&self.standby));
        let backup = Backup { host, source, target, concurrency: 2, scrutiny: Scrutiny::EveryByte };
        Shipper { backup, part_bytes: self.part_bytes, large_copy_bytes: self.large_copy_bytes }
    }

    fn ship(&self, machine: usize) -> Tool {
        let tool = Tool::start(self.primary, machine);
        let (shipper, source, failure) =
            (self.shipper(&tool), tool.bucket(self.primary), self.failure.clone());
        let (purpose, place, addresses) = (self.purpose, self.place, self.addresses());
        tool.host.spawn(async move {
            let Backup { host, target, .. } = &shipper.backup;
            let succession = Succession { host, source: &source, target, place };
            let ended =
                async { succession.conclude(shipper.run_as(succession, purpose, addresses).await?).await }
                    .await;
            if let Some(error) = ended.err().filter(|it| !matches!(it, BackupError::Beaten(_))) {
                let _ = failure.set(error.to_string());
            }
        });
        tool
    }

    /// One shipper after another, each of which is killed. It may be paused first, at any time or at a request, or cut off.
    async fn ship_fitfully(&self, machine: usize, is_over: &Cell<bool>) {
        let (cluster, length) = (self.primary, self.primary.setup.storm);
        while !is_over.get() {
            let shipper = self.ship(machine);
            cluster.sleep(cluster.dice.up_to(2 * length)).await;
            if cluster.dice.chance(0.5) {
                self.hold_up(&shipper, cluster.dice.up_to(length)).await;
                cluster.sleep(cluster.dice.up_to(secs(2))).await;
            }
        }
    }

    async fn hold_up(&self, Tool { process, machine, .. }: &Tool, lasts: Duration) {
        let (standby, dice) = (&self.standby, &self.primary.dice);
        let (verb, about) = dice.pick(&[(Verb::Create, WINDOWS), (Verb::List, WINDOWS), (Verb::Put, PARTS)]);
        let point = if dice.chance(0.5) { Point::before(verb, about) } else { Point::after(verb, about) };
        let mut _trap = None;
        match dice.within(0..4) {
            0 => standby.bucket.set_reachable(*machine, false),
            1 => _trap = Some(standby.traps.freeze(point.by(*machine))),
            _ => process.pause(),
        }
        standby.sleep(lasts).await;
        standby.bucket.set_reachable(*machine, true);
        process.resume();
    }

    async fn start_nodes(&self) {
        join_all((0..self.standby.setup.running).map(|node| self.standby.join(node))).await;
    }

    async fn windows(&self, tool: &Tool) -> Step<Windows> {
        tool.target(&self.standby).windows().await.map_err(wrong)?.ok_or_else(|| wrong("it is no standby"))
    }

    async fn promote(&self) -> Step<Timestamp> {
        Ok(self.windows(&self.operator).await?.close(None).await.map_err(wrong)?.through)
    }

    /// Returns once the windows hold every commit so far.
    async fn catch_up(&self) -> Step {
        let (present, ..) = self.operator.source(self.primary).survey().await.map_err(wrong)?;
        let windows = self.windows(&self.operator).await?;
        let is_there = async || windows.newest().await.is_ok_and(|newest| newest.through >= present);
        self.primary
            .until(PATIENCE, is_there)
            .await
            .then_some(())
            .ok_or_else(|| wrong("the shipper never catches up"))
    }

    /// Returns once one of the standby's nodes has let a client in that may write.
    async fn await_service(&self) -> Step {
        let standby = &self.standby;
        let ask =
            async || standby.ask(standby.dice.within(standby.machines()), "SELECT pg_is_in_recovery()").await;
        let is_open = async || ask().await.is_ok_and(|it| it == "f");
        standby.until(PATIENCE, is_open).await.then_some(()).ok_or_else(|| wrong("the promotion never ends"))
    }

    /// Each database, the roles and the slots included, and each name that holds none.
    async fn compare(&self, moment: Timestamp) -> Step {
        self.compare_all_but(moment, &[]).await
    }

    async fn compare_all_but(&self, moment: Timestamp, lacking: &[ShardId]) -> Step {
        self.await_service().await?;
        if let Some(failure) = self.failure.get() {
            return Err(wrong(format!("a shipper has ended: {failure}")));
        }
        let [first, second] = [self.primary, &self.standby].map(|cluster| self.operator.source(cluster));
        let ((_, _, names), (present, _, more)) =
            try_join!(first.survey(), second.survey()).map_err(wrong)?;
        for name in BTreeSet::from_iter(names.into_iter().chain(more).map(|(name, _)| name)) {
            if lacking.contains(&name) {
                continue;
            }
            let (expected, found) =
                try_join!(file_of(&first, &name, moment), file_of(&second, &name, moment))?;
            if expected.1 != found.1 || expected.0 != found.0 && !(self.may_be_mended)(&name.0) {
                let [expected, found] =
                    [expected, found].map(|(stamp, file)| (stamp, file.len() / PAGE_SIZE));
                return Err(wrong(format!(
                    "{name} differs at {moment:?}: it was {expected:?}, and is {found:?}"
                )));
            }
            // Any later change must be its own, such as a purge.
            let (last, _) = file_of(&second, &name, present).await?;
            let is_primarys =
                async || file_of(&first, &name, last).await.is_ok_and(|(stamp, _)| stamp == last);
            if last > moment && is_primarys().await {
                return Err(wrong(format!("{name} has the change of {last:?}, which is after {moment:?}")));
            }
        }
        Ok(())
    }
}

/// With the stamp of its last change.
async fn file_of(source: &Source, name: &ShardId, moment: Timestamp) -> Step<(Timestamp, Vec<u8>)> {
    let mut file = Vec::new();
    let found = source.image(name, moment, Timestamp::default()).await;
    let Some((stamp, image)) = found.map_err(|error| wrong(format!("{name}: {error}")))? else {
        return Ok(Default::default());
    };
    image.export(&mut file).await.map_err(wrong)?;
    Ok((stamp, file))
}

/// Databases are made, loaded, copied, published, thinned out and dropped, and roles and slots come and go. Many attempts fail, rightly.
async fn churn(cluster: &Cluster, is_over: &Cell<bool>) {
    let dice = &cluster.dice;
    let mut made = 2;
    while !is_over.get() {
        let [name, other] = [(); 2].map(|()| format!("x{}", dice.within(0..made)));
        let rows = dice.pick(&[3, 100, 1500]);
        let load =
            format!("SELECT n, repeat(md5(n || '{}'), 4) FROM generate_series(1, {rows}) n", dice.bits());
        let (database, sql) = match dice.within(0..12) {
            0..3 => {
                made += 1;
                let table = format!("CREATE TABLE {name}.t (n int PRIMARY KEY, v text)");
                ("postgres", format!("CREATE DATABASE {name}; {table}; INSERT INTO {name}.t {load}"))
            }
            3..5 => (
                "postgres",
                format!(
                    "CREATE DATABASE x{} TEMPLATE {}",
                    dice.within(0..made),
                    dice.pick(&[&*name, "shop"])
                ),
            ),
            5 => ("postgres", format!("DROP DATABASE {name}")),
            6 => ("postgres", format!("UPDATE {name}.t SET v = md5(v); UPDATE {other}.t SET v = v || n")),
            7 => (
                "postgres",
                format!("DELETE FROM {}.t WHERE n > {}", dice.pick(&[&*name, "shop"]), dice.within(0..200)),
            ),
            8 => (
                "postgres",
                format!("CREATE ROLE r{name} LOGIN; GRANT CONNECT ON DATABASE {other} TO r{name}"),
            ),
            9 => (&*name, "CREATE PUBLICATION feed FOR TABLE t".into()),
            10 => (&*name, format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")),
            _ => (&*name, "UPDATE t SET v = v".into()),
        };
        let send =
            async { cluster.log_in_to(dice.within(cluster.machines()), database).await?.query(&sql).await };
        cluster.world.timeout(secs(5), send).await;
        cluster.sleep(dice.up_to(cluster.setup.storm / 20)).await;
    }
}

/// Both clusters have a storm, and shippers are killed, paused and raced. The promotion comes anywhere in that, or once all is shipped.
async fn ship_through(cluster: &Cluster, storm: impl Future<Output = Step>) -> Step {
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    let hindsight = Hindsight { readers: 0, copiers: dice.pick(&[0, 2]), retention: Some(secs(86_400)) };
    cluster.workload.look_back(hindsight).await.map_err(wrong)?;
    cluster.open_shop().await?;
    let regions = Regions::seed(cluster, |_| {}).await?;
    let (standby, is_over) = (&regions.standby, Cell::new(false));
    let has_nodes = dice.chance(0.9);
    if has_nodes {
        regions.start_nodes().await;
    }
    let shippers =
        join_all((0..dice.pick(&[1, 1, 2])).map(|number| regions.ship_fitfully(CLIENTS - number, &is_over)));
    let storms = async {
        let of_standby = async {
            for _ in (0..2).filter(|_| has_nodes) {
                inflict_faults(standby).await;
            }
            heal(standby);
            standby.machines().for_each(|node| standby.start(node));
        };
        let of_primary = async {
            let ended = storm.await;
            is_over.set(true);
            heal(cluster);
            cluster.machines().for_each(|node| cluster.start(node));
            ended
        };
        join!(of_primary, of_standby, churn(cluster, &is_over), churn(cluster, &is_over)).0
    };
    let early = async {
        cluster.sleep(length / 4 + dice.up_to(length)).await;
        let is_now = dice.chance(0.6);
        if is_now { regions.promote().await.map(Some) } else { Ok(None) }
    };
    let (stormed, early, read, _) = join!(storms, early, regions.keep_reading(&is_over), shippers);
    let moment = match stormed.and(read).and(early)? {
        Some(moment) => moment,
        None => {
            let _shipper = regions.ship(CLIENTS);
            regions.catch_up().await?;
            regions.promote().await?
        }
    };
    join!(regions.await_service(), cluster.workload.stop()).0?;
    // What it serves must be in its bucket. Writes land up to a minute late, and new nodes soon look for those.
    let looks_for_leftovers = dice.chance(0.3);
    standby.machines().for_each(|node| standby.kill(node));
    cluster.sleep(if looks_for_leftovers { secs(60) } else { Duration::ZERO }).await;
    regions.start_nodes().await;
    regions.compare(moment).await?;
    // The final window stays, and so do its mark and the copy of that.
    let left = || standby.bucket.keys("cluster/standby/");
    match !looks_for_leftovers || standby.until(PATIENCE, async || left().len() == 3).await {
        true => Ok(()),
        false => Err(wrong(format!("{:?} are never deleted", left()))),
    }
}

pub async fn a_storm_is_shipped(cluster: &Cluster) -> Step {
    ship_through(cluster, skewed_storm(cluster)).await
}

pub use a_storm_is_shipped as a_storm_of_large_transactions_is_shipped;
pub use a_storm_is_shipped as a_storm_of_closings_is_shipped;

pub async fn aborts_and_late_prepares_are_shipped(cluster: &Cluster) -> Step {
    ship_through(cluster, storm_of_aborts(cluster)).await
}

/// Window 1 has been applied and deleted when a shipper's create of it lands, or a promotion's. A reader has slept too.
pub async fn a_sleeper_creates_a_window_that_was_deleted(cluster: &Cluster) -> Step {
    let regions = Regions::seed(cluster, super::trio).await?;
    let (traps, first) = (&regions.standby.traps, format!("{WINDOWS}{}", u64::MAX - 1));
    let (reader, is_shipper) = (Tool::start(cluster, CLIENTS - 2), cluster.dice.chance(0.5));
    let sleeper = if is_shipper { regions.ship(SLEEPER) } else { Tool::start(cluster, SLEEPER) };
    let create = traps.stall(Point::before(Verb::Create, &first).by(SLEEPER));
    let get = traps.stall(Point::before(Verb::Get, &first).by(reader.machine));
    let (of_sleeper, of_reader, has_windows) =
        (regions.windows(&sleeper).await?, regions.windows(&reader).await?, SetOnce::new());
    let promote_late = async { if is_shipper { None } else { Some(of_sleeper.close(None).await) } };
    let read_late = async {
        has_windows.wait().await;
        of_reader.backlog().await
    };
    let overtake = async {
        let reached = cluster.reach(&create).await;
        cluster.workload.start();
        let shipper = regions.ship(CLIENTS);
        let _ = (regions.catch_up().await, has_windows.set(()));
        let reached = reached.and(cluster.reach(&get).await);
        drop(shipper);
        let moment = regions.promote().await;
        regions.start_nodes().await;
        let served = regions.await_service().await;
        // A shipper would delete it again.
        let _no_tidying = traps.stall(Point::before(Verb::Delete, WINDOWS));
        drop(create);
        cluster.sleep(secs(1)).await;
        drop(get);
        cluster.sleep(secs(1)).await;
        reached.and(served).and(moment)
    };
    let (moment, promoted, backlog) = join!(overtake, promote_late, read_late);
    let (moment, backlog) = (moment?, backlog.map_err(wrong)?);
    if promoted.transpose().map_err(wrong)?.is_some_and(|it| it.through != moment) {
        return Err(wrong("two promotions have named different moments"));
    } else if !backlog.waiting.is_empty() {
        return Err(wrong("a follower would apply a window that does not count"));
    }
    regions.compare(moment).await
}

/// One database has so many snapshots in a long window that its owner cuts the answer for that slice short.
pub async fn a_shipper_catches_up_in_slices(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let mut regions = Regions::seed(cluster, super::trio).await?;
    regions.part_bytes = PAGE_SIZE;
    cluster.workload.start();
    for round in 0..120 {
        cluster.insist(&format!("UPDATE shop.t SET v = md5(v) WHERE n % 20 = {}", round % 20)).await?;
        cluster.sleep(millis(500)).await;
    }
    regions.start_nodes().await;
    let _shipper = regions.ship(CLIENTS);
    regions.catch_up().await?;
    regions.compare(regions.promote().await?).await
}

pub fn prepare_many_snapshots(setup: &mut Setup) {
    super::copies::keeping_everything(setup);
    (setup.node.snapshot_after, setup.shape.clients, setup.shape.pause) = (millis(100), 2, millis(200));
}

pub fn prepare_prompt_erasure(setup: &mut Setup) {
    super::trio(setup);
    (setup.node.protocol.retention, setup.node.expire_every) = (secs(20), millis(200));
    (setup.node.snapshot_after, setup.node.purge_after) = (millis(500), Duration::ZERO);
}

/// Its nodes would purge long before the primary's do.
pub async fn a_standby_changes_no_page_itself(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let regions = Regions::seed(cluster, prepare_prompt_erasure).await?;
    let _shipper = regions.ship(CLIENTS);
    regions.start_nodes().await;
    cluster.insist("DELETE FROM shop.t WHERE n > 20").await?;
    cluster.sleep(secs(15)).await;
    if regions
        .standby
        .ask(0, "DELETE FROM shop.t")
        .await
        .err()
        .is_none_or(|failure| failure.code() != Some("25006"))
    {
        return Err(wrong("a standby has not refused a write"));
    }
    cluster.rewrite("shop").await?;
    regions.catch_up().await?;
    regions.compare(regions.promote().await?).await
}

pub fn prepare_slow_purges(setup: &mut Setup) {
    super::copies::keeping_everything(setup);
    setup.node.purge_after = secs(86_400);
}

/// The standby's nodes expire its objects by the primary's retention, which they learn from the windows.
pub async fn a_dropped_database_leaves_the_standby(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let regions = Regions::seed(cluster, prepare_prompt_erasure).await?;
    let _shipper = regions.ship(CLIENTS);
    regions.start_nodes().await;
    cluster.insist("CREATE DATABASE copy TEMPLATE shop").await?;
    cluster.rewrite("shop").await?;
    regions.catch_up().await?;
    for sql in ["DROP DATABASE shop", "DROP DATABASE copy", "ALTER SYSTEM SET bucketbound.retention = '20 s'"]
    {
        cluster.insist(sql).await?;
    }
    let keys = |part| regions.standby.bucket.keys(part);
    let pages = || keys("/pages/").into_iter().filter(|key| !key.contains("/db/d"));
    let left = || Vec::from_iter(pages().chain(keys("/standby/part/")));
    match cluster.until(secs(300), async || left().is_empty()).await {
        true => Ok(()),
        false => Err(wrong(format!("{:?} are never deleted", left()))),
    }
}

/// The follower dies between storing the shorter one and marking its window.
pub async fn a_retention_is_taken_back(cluster: &Cluster) -> Step {
    let set =
        async |period| cluster.insist(&format!("ALTER SYSTEM SET bucketbound.retention = '{period}'")).await;
    set("7 days").await?;
    let regions = Regions::seed(cluster, super::trio).await?;
    let (_shipper, standby) = (regions.ship(CLIENTS), &regions.standby);
    set("1 hour").await?;
    regions.catch_up().await?;
    let mark = standby.traps.stall_one_key(Point::before(Verb::Put, "/standby/applied/"));
    regions.start_nodes().await;
    standby.reach(&mark).await?;
    standby.machines().for_each(|node| standby.kill(node));
    set("7 days").await?;
    regions.catch_up().await?;
    regions.start_nodes().await;
    regions.compare(regions.promote().await?).await?;
    let [ours, theirs] = [cluster, standby].map(|it| it.insist("SHOW bucketbound.retention"));
    let (ours, theirs) = try_join!(ours, theirs)?;
    (ours == theirs).then_some(()).ok_or_else(|| wrong(format!("the standby keeps {theirs}, and not {ours}")))
}

pub fn prepare_distance(setup: &mut Setup) {
    super::copies::keeping_everything(setup);
    (setup.bucket_latency, setup.shape.clients, setup.shape.pause) = (Latency::S3, 4, millis(100));
}

/// Every request to the standby's bucket takes 70 ms more, even those of its own nodes.
pub async fn a_distant_standby_is_seconds_behind(cluster: &Cluster) -> Step {
    let far = |setup: &mut Setup| {
        super::trio(setup);
        setup.bucket_latency = Latency::millis(90, 150);
    };
    let regions = Regions::seed(cluster, far).await?;
    let (_shipper, windows) = (regions.ship(CLIENTS), regions.windows(&regions.operator).await?);
    regions.start_nodes().await;
    cluster.workload.start();
    regions.catch_up().await?;
    let expect_lag = async |most: Duration, when: &str| {
        let end = cluster.world.now() + secs(10);
        while cluster.world.now() < end {
            let asked_at = Timestamp::from_micros(cluster.world.wall_micros());
            let lag = asked_at.since(windows.newest().await.map_err(wrong)?.through);
            tracing::info!(?lag, when);
            if lag > most {
                return Err(wrong(format!("the standby is {lag:?} behind {when}")));
            }
        }
        Ok(())
    };
    expect_lag(secs(2), "in calm").await?;
    let node = cluster.dice.pick(&cluster.alive());
    if cluster.dice.chance(0.5) {
        cluster.kill(node)
    } else {
        cluster.pause(node)
    }
    expect_lag(secs(6), "while a node fails").await?;

    let began = cluster.world.now();
    let moment = regions.promote().await?;
    regions.await_service().await?;
    let took = cluster.world.now() - began;
    tracing::info!(?took, "promoted");
    cluster.wake(node);
    regions.compare(moment).await?;
    (took < secs(10)).then_some(()).ok_or_else(|| wrong(format!("the promotion took {took:?}")))
}
