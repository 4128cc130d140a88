//! A standby takes its primary's place. The primary must then acknowledge nothing, and a fenced promotion must have lost nothing.

use std::{cell::Cell, time::Duration};

use futures::{future::join_all, join};
use lab::{
    client::{Connection, Login},
    history::{Action, Hindsight, Outcome, Transaction},
};
use node::{BackupError, Handover, Purpose, ReadBack, Succession};
use protocol::{Timestamp, keys, pairing::Address, retirement};
use stores::Latency;

use super::{PATIENCE, Regions, SLEEPER, Tool, churn, file_of, wrong};
use crate::{
    Cluster, Halt, Point, Setup, Verb,
    cluster::{list, whole},
    network::CLIENTS,
    run::heal,
    secs,
    stories::{Step, trio},
    storm::inflict_faults,
};

/// A write lands this late at most.
const LATEST_WRITE: Duration = secs(60);

impl Regions<'_> {
    /// `promote --fence`. An operator whose command fails runs it again.
    pub(super) async fn hand_over(&self, tool: &Tool) -> Step<Timestamp> {
        let (shipper, owners) = (&self.shipper(tool), &tool.source(&self.standby));
        let insist = async {
            loop {
                match (Handover { shipper, place: self.place, read_back: ReadBack::AndOwners(owners) })
                    .run()
                    .await
                {
                    Ok((moment, _)) => return moment,
                    Err(error) => tracing::info!(%error, "the promotion has failed"),
                }
            }
        };
        self.primary
            .world
            .timeout(5 * PATIENCE, insist)
            .await
            .ok_or_else(|| wrong("the promotion never ends"))
    }

    pub(super) async fn is_fenced(&self) -> bool {
        retirement::progress(&self.operator.bucket(self.primary)).await == Some(true)
    }

    /// Nothing that was sent to the primary since `fenced_at` has been answered, and each node turns clients away but shows its past.
    pub(super) async fn expect_retired(&self, fenced_at: Duration) -> Step {
        let cluster = self.primary;
        for node in cluster.machines() {
            cluster.join(node).await;
            let refuses = async || cluster.log_in(node).await.is_err_and(|it| it.code() == Some("57P03"));
            if !cluster.until(PATIENCE, refuses).await {
                return Err(wrong(format!("node {node} of the old primary lets clients in")));
            }
        }
        let (login, as_of) = (Login::default(), Some(("bucketbound.as_of", "now")));
        let ask = async |sql: &str| {
            let stream =
                cluster.connect(cluster.dice.within(cluster.machines())).map_err(|it| it.to_string())?;
            let answers = async { Connection::open_with(stream, &login, as_of).await?.query(sql).await };
            answers.await.map_err(|failure| failure.to_string())
        };
        let past = "SELECT count(*) FROM d0.lists";
        if !cluster.until(PATIENCE, async || ask(past).await.is_ok()).await {
            return Err(wrong(format!("the old primary does not show its past: {:?}", ask(past).await)));
        }
        for sql in ["SELECT FROM d0.lists", "CREATE ROLE late"] {
            if ask(&format!("SET bucketbound.as_of = ''; {sql}")).await.is_ok() {
                return Err(wrong(format!("the old primary has answered {sql}")));
            }
        }
        cluster.workload.stop().await;
        cluster.workload.inspect(|all| {
            let is_late = |it: &&Transaction| {
                it.start > fenced_at && it.outcome == Outcome::Committed && !it.databases().is_empty()
            };
            all.iter()
                .find(is_late)
                .map_or(Ok(()), |it| Err(wrong(format!("the old primary has answered {it:?}"))))
        })
    }

    /// Every page is the same on both sides for good. The standby's objects then replace the primary's, so that the
    /// clients' whole history is judged against those.
    pub(super) async fn expect_no_loss(self, moment: Timestamp) -> Step {
        self.compare(moment).await?;
        let source = self.operator.source(self.primary);
        let (present, _, names) = source.survey().await.map_err(wrong)?;
        for (name, _) in names {
            let (last, _) = file_of(&source, &name, present).await?;
            if last > moment {
                return Err(wrong(format!("the standby of {moment:?} lacks {name}'s change of {last:?}")));
            }
        }
        let Self { primary, standby, .. } = &self;
        for cluster in [*primary, standby] {
            cluster.machines().for_each(|node| cluster.kill(node));
        }
        primary.sleep(LATEST_WRITE).await;
        primary.bucket.restore(&standby.bucket.content());
        Ok(())
    }
}

/// As the manual says to undo a fence, so that the clients' history can be judged.
pub(super) async fn reinstate(cluster: &Cluster) {
    cluster.machines().for_each(|node| cluster.kill(node));
    cluster.sleep(LATEST_WRITE).await;
    for part in [keys::RETIRED, keys::STANDBYS] {
        cluster.bucket.keys(part).iter().for_each(|key| _ = cluster.bucket.lose(key));
    }
}

/// Both clusters have a storm, in which `promote` comes anywhere. It returns once the primary is fenced.
pub(super) async fn promote_in_a_storm(
    regions: &Regions<'_>,
    promote: impl Future<Output = Step<Timestamp>>,
) -> Step<Timestamp> {
    let (cluster, is_over) = (regions.primary, Cell::new(false));
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    regions.start_nodes().await;
    let storms = [cluster, &regions.standby].map(async |cluster| {
        inflict_faults(cluster).await;
        heal(cluster);
        cluster.machines().for_each(|node| cluster.start(node));
    });
    let promote = async {
        cluster.sleep(dice.up_to(length)).await;
        let promoted = promote.await;
        is_over.set(true);
        promoted.map(|moment| (moment, cluster.workload.now()))
    };
    let shippers =
        (0..dice.pick(&[0, 1, 1, 2])).map(|number| regions.ship_fitfully(CLIENTS - number, &is_over));
    let (promoted, read, ..) = join!(
        promote,
        regions.keep_reading(&is_over),
        join_all(storms),
        join_all(shippers),
        churn(cluster, &is_over)
    );
    let (moment, fenced_at) = read.and(promoted)?;
    regions.expect_retired(fenced_at).await.map(|()| moment)
}

pub(super) async fn seed_a_shop(cluster: &Cluster) -> Step<Regions<'_>> {
    cluster.insist("ALTER SYSTEM SET bucketbound.retention = '24 hours'").await?;
    cluster.open_shop().await?;
    let regions = Regions::seed_for(Purpose::Standby, cluster, |_| {}).await?;
    // The standby's past begins at its seed.
    let hindsight =
        Hindsight { readers: cluster.dice.pick(&[0, 1]), copiers: 0, retention: Some(secs(86_400)) };
    cluster.workload.look_back(hindsight).await.map_err(wrong)?;
    Ok(regions)
}

/// The command is killed a few times first.
pub async fn a_storm_ends_in_a_fence(cluster: &Cluster) -> Step {
    let regions = seed_a_shop(cluster).await?;
    let promote = async {
        for _ in 0..cluster.dice.within(0..3) {
            let tool = Tool::start(cluster, SLEEPER);
            cluster.world.timeout(cluster.dice.up_to(secs(5)), regions.hand_over(&tool)).await;
        }
        regions.hand_over(&Tool::start(cluster, SLEEPER)).await
    };
    let moment = promote_in_a_storm(&regions, promote).await?;
    regions.expect_no_loss(moment).await
}

/// A shipper is left to fence the primary, or else the nodes of one cluster.
pub async fn a_storm_ends_in_a_forced_promotion(cluster: &Cluster) -> Step {
    let regions = seed_a_shop(cluster).await?;
    let by_nodes = cluster.dice.chance(0.5);
    if by_nodes {
        regions.let_nodes_watch(cluster.dice.chance(0.5));
    }
    let promote = async {
        let (_shipper, moment) = ((!by_nodes).then(|| regions.ship(SLEEPER)), regions.promote().await?);
        let is_fenced = cluster.until(PATIENCE, async || regions.is_fenced().await).await;
        is_fenced.then_some(moment).ok_or_else(|| wrong("nobody has fenced the primary"))
    };
    let moment = promote_in_a_storm(&regions, promote).await?;
    regions.compare(moment).await?;
    reinstate(cluster).await;
    Ok(())
}

/// The node starts while one of the fence's requests is held up. It is then cut off from `nodes/`, so it learns nothing more.
pub async fn a_node_joins_as_its_cluster_is_fenced(cluster: &Cluster) -> Step {
    let (tool, dice) = (Tool::start(cluster, SLEEPER), &cluster.dice);
    cluster.machines().skip(1).for_each(|node| cluster.kill(node));
    let point = match dice.chance(0.5) {
        true => Point::before(Verb::Put, keys::RETIRED),
        false => Point::before(Verb::Create, "/log/"),
    };
    let (held, bucket) = (cluster.traps.stall(point.by(SLEEPER)), tool.bucket(cluster));
    let join = async {
        let reached = cluster.reach(&held).await;
        cluster.join(1).await;
        let blind = cluster.traps.stall(Point::before(Verb::List, keys::NODES).by(1));
        let session = cluster.workload.session(1).await;
        cluster.kill(0);
        drop(held);
        reached.map(|_| (session, blind))
    };
    let (session, _blind) = join!(join, retirement::retire(&tool.host, &bucket, Timestamp::default())).0?;
    let mut has_committed = false;
    if let Some(mut session) = session {
        let write = whole(&[Action::Append(list(0))]);
        has_committed =
            cluster.until(secs(10), async || session.run(&write).await == Outcome::Committed).await;
    }
    reinstate(cluster).await;
    if has_committed { Err(wrong("a node has acknowledged a write after the fence")) } else { Ok(()) }
}

/// The first command dies after its bar, while an owner is paused. That one wakes once the second has ended, and lists nothing.
pub async fn a_fence_is_cut_short(cluster: &Cluster) -> Step {
    cluster.serves(0, 0).await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let mut session = cluster.workload.session(owner).await.ok_or(Halt::Astray)?;
    let blind = cluster.traps.stall(Point::before(Verb::List, keys::NODES).by(owner));
    let fence = async |machine| {
        let tool = Tool::start(cluster, machine);
        retirement::retire(&tool.host, &tool.bucket(cluster), Timestamp::default()).await;
    };
    let _held = cluster.traps.stall(Point::before(Verb::List, "/truncation/").by(SLEEPER));
    cluster.world.timeout(secs(1), fence(SLEEPER)).await;
    fence(CLIENTS).await;
    let outcome = session.run(&whole(&[Action::Append(list(0))])).await;
    drop(blind);
    reinstate(cluster).await;
    (outcome != Outcome::Committed)
        .then_some(())
        .ok_or_else(|| wrong("a write was acknowledged after the fence"))
}

/// Its sessions stay open, so only the owner can refuse them.
pub async fn a_gateway_has_not_seen_the_bar(cluster: &Cluster) -> Step {
    cluster.serves(0, 0).await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let (gateway, tool) = ((owner + 1) % 3, Tool::start(cluster, SLEEPER));
    let mut session = cluster.log_in(gateway).await.map_err(wrong)?;
    let blind = cluster.traps.stall(Point::before(Verb::List, keys::NODES).by(gateway));
    let _held = cluster.traps.stall(Point::before(Verb::List, "/truncation/").by(SLEEPER));
    cluster
        .world
        .timeout(secs(2), retirement::retire(&tool.host, &tool.bucket(cluster), Timestamp::default()))
        .await;
    let is_answered = session.query("SELECT FROM d0.lists").await.is_ok() && cluster.owner(0) == Some(owner);
    drop((tool, blind));
    reinstate(cluster).await;
    if is_answered { Err(wrong("a retired owner has answered a read of the present")) } else { Ok(()) }
}

/// A retired owner still serves the roles, since a login needs them. So only its refusal to append stops this write.
pub async fn a_role_is_changed_at_a_retired_owner(cluster: &Cluster) -> Step {
    cluster.insist("CREATE ROLE clerk").await?;
    let owner = cluster.owner_of(front::ROLES_DATABASE).ok_or(Halt::Astray)?;
    let (gateway, tool) = ((owner + 1) % 3, Tool::start(cluster, SLEEPER));
    let mut session = cluster.log_in(gateway).await.map_err(wrong)?;
    let blind = cluster.traps.stall(Point::before(Verb::List, keys::NODES).by(gateway));
    let _held = cluster.traps.stall(Point::before(Verb::List, "/truncation/").by(SLEEPER));
    cluster
        .world
        .timeout(secs(2), retirement::retire(&tool.host, &tool.bucket(cluster), Timestamp::default()))
        .await;
    let is_acknowledged = session.query("ALTER ROLE clerk LOGIN").await.is_ok()
        && cluster.owner_of(front::ROLES_DATABASE) == Some(owner);
    drop((tool, blind));
    reinstate(cluster).await;
    if is_acknowledged { Err(wrong("a retired owner has acknowledged a write")) } else { Ok(()) }
}

/// Its shipper sees the promotion, and leaves the primary alone. Nor can a slip of the operator's make it a real standby.
pub async fn a_drill_is_promoted_beside_the_standby(cluster: &Cluster) -> Step {
    let standby = Regions::seed_for(Purpose::Standby, cluster, trio).await?;
    // Its bucket has the standby's name, at another endpoint.
    let drill = Regions::seed(cluster, trio).await?;
    let (tool, source) = (&drill.operator, &drill.operator.bucket(cluster));
    let expect = async |there: &Cluster, place: &str, purpose| {
        let (target, address) = (&tool.target(there), Address { place: place.into(), ..Address::default() });
        Succession { host: &tool.host, source, target, place }.expect(purpose, &address).await
    };
    let refusals = (
        expect(&drill.standby, "s3://west/drill", Purpose::Additional).await,
        expect(&standby.standby, super::PLACE, Purpose::Drill).await,
        expect(
            &Cluster::new(&cluster.executor, standby.standby.setup.clone()),
            "s3://west/copy",
            Purpose::Standby,
        )
        .await,
        tool.target(&drill.standby).expect_to_replace(1).await,
    );
    use BackupError::{Drill, HasStandby, NoDrill};
    if !matches!(refusals, (Err(Drill), Err(NoDrill), Err(HasStandby(_)), Err(Drill))) {
        return Err(wrong(format!("the slips gave {refusals:?}")));
    }
    let _shippers = (standby.ship(CLIENTS), drill.ship(CLIENTS - 1));
    drill.start_nodes().await;
    cluster.workload.start();
    let rehearse = async {
        drill.catch_up().await?;
        let moment = drill.promote().await?;
        cluster.sleep(secs(10)).await;
        match cluster.bucket.keys(keys::RETIRED).is_empty() {
            true => drill.compare(moment).await.and(standby.catch_up().await),
            false => Err(wrong("a drill has fenced the primary")),
        }
    };
    cluster.keep_serving(rehearse).await
}

/// Every request to the standby's bucket takes 70 ms more.
pub async fn a_distant_standby_takes_over_without_loss(cluster: &Cluster) -> Step {
    let far = |setup: &mut Setup| {
        trio(setup);
        setup.bucket_latency = Latency::millis(90, 150);
    };
    let regions = Regions::seed_for(Purpose::Standby, cluster, far).await?;
    let shipper = regions.ship(CLIENTS);
    regions.start_nodes().await;
    cluster.workload.start();
    cluster.sleep(secs(5)).await;
    let began = cluster.workload.now();
    let moment = regions.hand_over(&Tool::start(cluster, SLEEPER)).await?;
    let fenced_at = cluster.workload.now();
    regions.await_service().await?;
    let served_at = cluster.workload.now();
    let last = cluster
        .workload
        .inspect(|all| all.iter().rfind(|it| it.outcome == Outcome::Committed).map(|it| it.end));
    let (took, out) = (served_at - began, served_at.saturating_sub(last.unwrap_or(began)));
    tracing::info!(?took, ?out, "promoted");
    drop(shipper);
    regions.expect_retired(fenced_at).await?;
    regions.expect_no_loss(moment).await?;
    (took < secs(20)).then_some(()).ok_or_else(|| wrong(format!("the promotion took {took:?}")))
}
