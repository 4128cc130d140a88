//! Open bugs in which clients wait for longer than promise 5 allows, most of them on a host that is short of processors.
//! Each `known_bug_` test is expected to fail.

use std::{
    ops::{ControlFlow, Range},
    time::Duration,
};

use futures::future::{LocalBoxFuture, join_all, try_join_all};
use lab::bucket::Capacity;
use node::NodeId;
use sim::{Cluster, Effect, Halt, Requests, Setup, Story};

type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

const SECOND: Duration = Duration::from_secs(1);

/// Four nodes with default settings and twelve databases.
fn prepare(setup: &mut Setup) {
    (Story::named("an_owner_is_killed").unwrap().prepare)(setup);
    (setup.running, setup.shape.nodes, setup.shape.databases) = (4, 4, 12);
}

fn holds(prepare: fn(&mut Setup), seeds: u64, play: Play) {
    let (cores, mut failure) = (std::thread::available_parallelism().map_or(1, usize::from), None);
    Story { name: "a_stall", prepare, play }.sweep(0..seeds, cores.min(8), |report| {
        failure = failure.take().or(report.result.err().map(|it| format!("seed {}: {it}", report.seed)));
        if failure.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    assert!(failure.is_none(), "{failure:?}");
}

/// Fails if `work` takes longer than `limit`.
async fn within(cluster: &Cluster, limit: Duration, what: &str, work: impl Future) -> Result<(), Halt> {
    let began = cluster.world.now();
    work.await;
    let took = cluster.world.now() - began;
    (took <= limit).then_some(()).ok_or(Halt::Wrong(format!("{what} took over {limit:?}: {took:?}")))
}

/// Tries a write until it commits.
async fn write(cluster: &Cluster, node: usize, database: u32) {
    cluster.until(60 * SECOND, async || cluster.serves(node, database).await).await;
}

/// Until `work` ends, these nodes run for up to 100 ms at a time, and then wait up to `wait` for a processor.
async fn starved<T>(cluster: &Cluster, nodes: &[usize], wait: Duration, work: impl Future<Output = T>) -> T {
    let starve = async |&node: &usize| {
        loop {
            cluster.sleep(cluster.dice.up_to(SECOND / 10)).await;
            cluster.pause(node);
            cluster.sleep(cluster.dice.up_to(wait)).await;
            cluster.wake(node);
        }
    };
    tokio::select! {
        biased;
        done = work => done,
        _ = join_all(nodes.iter().map(starve)) => unreachable!("they starve for ever"),
    }
}

/// A gateway that had not heard of the handover would send the write to the last owner, and wait until that is replaced.
#[test]
fn no_stall_follows_a_cut_of_the_last_owner() {
    holds(prepare, 600, |cluster| {
        Box::pin(async move {
            let home = cluster.owner(0).ok_or(Halt::Astray)?;
            let id = cluster.status(home).and_then(|it| NodeId::parse(&it.id)).ok_or(Halt::Astray)?;
            cluster.kill(home);
            write(cluster, (home + 1) % 4, 0).await;
            let stand_in = cluster.owner(0).ok_or(Halt::Astray)?;
            let gateway = cluster.machines().find(|it| ![home, stand_in].contains(it)).ok_or(Halt::Astray)?;
            cluster.start_as(home, id);
            cluster.sleep(2 * SECOND).await;
            write(cluster, gateway, 0).await;
            let is_home = cluster.until(10 * SECOND, async || cluster.owner(0) == Some(home)).await;
            is_home.then_some(()).ok_or(Halt::Astray)?;
            cluster.sleep(SECOND).await;
            // A login may wait for the roles, if those are at the node that is cut off.
            let mut client = cluster.log_in(gateway).await.map_err(|_| Halt::Astray)?;
            cluster.set_isolated(stand_in, true);
            let create = async || client.query("CREATE TABLE IF NOT EXISTS d0.late (n int)").await.is_ok();
            within(cluster, SECOND / 2, "a write to a healthy owner", cluster.until(60 * SECOND, create))
                .await?;
            let log_in = cluster.until(60 * SECOND, async || cluster.log_in(gateway).await.is_ok());
            within(cluster, 5 * SECOND, "a login", log_in).await
        })
    });
}

/// The gateway stalls with a ping on its way, and its client's write is the first thing that it sees when it wakes.
#[test]
fn a_node_that_stalls_does_not_take_its_peer_for_silent() {
    holds(prepare, 40, |cluster| {
        Box::pin(async move {
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            let gateway = (owner + 1) % 4;
            let log_in = async || cluster.log_in(gateway).await.map_err(|_| Halt::Astray);
            let (mut first, mut second) = (log_in().await?, log_in().await?);
            first.query("CREATE TABLE d0.late (n int)").await.map_err(|_| Halt::Astray)?;
            let insert = "INSERT INTO d0.late VALUES (1)";
            second.query(insert).await.map_err(|_| Halt::Astray)?;
            cluster.pause(owner);
            let during_the_stall = async {
                cluster.sleep(SECOND / 10 + cluster.dice.up_to(SECOND / 10)).await;
                cluster.pause(gateway);
                let wake = async {
                    cluster.sleep(SECOND / 100).await;
                    cluster.wake(owner);
                    cluster.sleep(SECOND / 2 + cluster.dice.up_to(SECOND / 5)).await;
                    cluster.wake(gateway);
                };
                futures::join!(second.query(insert), wake).0
            };
            let written = futures::join!(first.query(insert), during_the_stall).1;
            written
                .map(drop)
                .map_err(|failure| Halt::Wrong(format!("a healthy owner's write failed: {failure}")))
        })
    });
}

/// A new term takes about 0.8 s with processors to spare. Starved as here, but with no fault, a payment takes under 0.7 s.
#[test]
#[should_panic(expected = "a bystander's payment took over 1s")]
fn known_bug_a_stall_follows_a_pause_of_the_sequencer_on_a_busy_host() {
    holds(prepare, 10, |cluster| {
        Box::pin(async move {
            let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
            let tables = cluster.databases().map(|it| format!("CREATE TABLE d{it}.paid (cents INT);"));
            client.query(&String::from_iter(tables)).await.map_err(|_| Halt::Astray)?;
            let statuses = Vec::from_iter(cluster.machines().filter_map(|node| cluster.status(node)));
            let (_, life) = statuses.iter().filter_map(|it| it.term.as_ref()).max().ok_or(Halt::Astray)?;
            let sequencer = statuses.iter().position(|it| it.incarnation == *life).ok_or(Halt::Astray)?;
            let others = Vec::from_iter(cluster.machines().filter(|&node| node != sequencer));
            let spared =
                Vec::from_iter(cluster.databases().filter(|&it| cluster.owner(it) != Some(sequencer)));

            let ends = cluster.world.now() + 5 * SECOND;
            let payer = async |pair: &[u32]| {
                let mut client =
                    cluster.log_in(cluster.dice.pick(&others)).await.map_err(|_| Halt::Astray)?;
                let sql =
                    String::from_iter(pair.iter().map(|it| format!("INSERT INTO d{it}.paid VALUES (1);")));
                while cluster.world.now() < ends {
                    let pay = cluster.until(30 * SECOND, async || client.query(&sql).await.is_ok());
                    within(cluster, SECOND, "a bystander's payment", pay).await?;
                }
                Ok(())
            };
            let pause = async {
                cluster.sleep(2 * SECOND).await;
                cluster.pause(sequencer);
            };
            let payments = starved(cluster, &others, SECOND / 10, try_join_all(spared.windows(2).map(payer)));
            futures::join!(payments, pause).0.map(drop)
        })
    });
}

/// The owner would give the bucket 4.25 s from its last answer, but is replaced before that.
#[test]
fn a_stall_before_a_cut_from_the_bucket_does_not_make_an_answer_late() {
    holds(prepare, 10, |cluster| {
        Box::pin(async move {
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            cluster.pause(owner);
            let cut = async {
                cluster.sleep(SECOND).await;
                cluster.bucket.set_reachable(owner, false);
                cluster.wake(owner);
            };
            futures::join!(within(cluster, 5 * SECOND, "an answer", cluster.serves((owner + 1) % 4, 0)), cut)
                .0
        })
    });
}

/// Nodes run for a twentieth of the time, and clients hang up after 3 s. With no restart, one run in ten is as slow.
#[test]
#[should_panic(expected = "serving every database again took over 30s")]
fn known_bug_a_stall_follows_a_restart_on_an_overloaded_host() {
    let impatient = |setup: &mut Setup| {
        prepare(setup);
        setup.shape.patience = 3 * SECOND;
    };
    holds(impatient, 10, |cluster| {
        Box::pin(async move {
            let nodes = Vec::from_iter(cluster.machines());
            cluster.workload.start();
            cluster.sleep(2 * SECOND).await;
            let restart = async {
                nodes.iter().for_each(|&node| cluster.kill(node));
                join_all(nodes.iter().map(|&node| cluster.join(node))).await;
                let writes = |node| cluster.databases().map(move |database| write(cluster, node, database));
                join_all(cluster.machines().flat_map(writes)).await
            };
            let restart = starved(cluster, &nodes, 2 * SECOND, restart);
            within(cluster, 30 * SECOND, "serving every database again", restart).await
        })
    });
}

/// Four writes of 8 MB to one node meet an outage of 7.5 s. Their lost uploads may be sent again many seconds after it.
#[test]
#[ignore = "few seeds show it, and each takes seconds"]
#[should_panic(expected = "a large write took over 20s")]
fn known_bug_a_stall_of_large_writes_outlasts_an_outage_of_the_bucket() {
    let roomy = |setup: &mut Setup| {
        prepare(setup);
        (setup.cache_bytes, setup.memory_bytes, setup.work_is_free) = (64 << 20, 1 << 30, true);
    };
    holds(roomy, 300, |cluster| {
        Box::pin(async move {
            let owned =
                |node| Vec::from_iter(cluster.databases().filter(|&it| cluster.owner(it) == Some(node)));
            let owner = cluster.machines().find(|&node| owned(node).len() >= 4).ok_or(Halt::Astray)?;
            let ends = cluster.world.now() + 3 * SECOND;
            let writer = async |database| {
                let mut client = cluster.log_in(owner).await.map_err(|_| Halt::Astray)?;
                let create = format!("CREATE TABLE d{database}.ballast (body TEXT)");
                client.query(&create).await.map_err(|_| Halt::Astray)?;
                let noise = String::from_iter((0..500_000).map(|_| format!("{:016x}", cluster.dice.bits())));
                let sql = format!("INSERT INTO d{database}.ballast VALUES ('{noise}')");
                while cluster.world.now() < ends {
                    let commit = cluster.until(60 * SECOND, async || client.query(&sql).await.is_ok());
                    within(cluster, 20 * SECOND, "a large write", commit).await?;
                }
                Ok(())
            };
            let outage = async {
                cluster.sleep(SECOND + cluster.dice.up_to(2 * SECOND)).await;
                let _outage = cluster.bucket.impairments.add(Requests::default(), Effect::Lose);
                cluster.sleep(SECOND * 15 / 2).await;
            };
            let (nodes, writers) =
                (Vec::from_iter(cluster.machines()), owned(owner).into_iter().take(4).map(writer));
            futures::join!(starved(cluster, &nodes, SECOND * 2 / 5, try_join_all(writers)), outage)
                .0
                .map(drop)
        })
    });
}

/// The link is sounded while it is narrow. The next upload fails once, so the link is not sounded again, and its retry is
/// lost. The old sounding must not hold its copy back.
#[test]
fn no_stall_follows_a_squeeze_if_an_upload_fails_and_is_then_lost() {
    let finite = |setup: &mut Setup| {
        (Story::named("storm_on_a_finite_bucket").unwrap().prepare)(setup);
        (setup.running, setup.shape.nodes) = (3, 3);
    };
    holds(finite, 10, |cluster| {
        Box::pin(async move {
            let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
            client.query("CREATE TABLE d0.ballast (body TEXT)").await.map_err(|_| Halt::Astray)?;
            let noise = || String::from_iter((0..250).map(|_| format!("{:016x}", cluster.dice.bits())));
            let rows = Vec::from_iter((0..128).map(|_| format!("('{}')", noise())));
            let sql = format!("INSERT INTO d0.ballast VALUES {}", rows.join(","));
            let resize = |bytes| {
                cluster.bucket.link.resize(Capacity { bandwidth: Some(bytes), ..Capacity::default() })
            };

            resize(100_000);
            let widen = async {
                cluster.sleep(2 * SECOND).await;
                resize(1_000_000);
            };
            futures::join!(client.query(&sql), widen).0.map_err(|_| Halt::Astray)?;

            let uploads = |first| Requests {
                reads: Some(false),
                least_bytes: 400_000,
                first: Some(first),
                ..Requests::default()
            };
            // The attempt that fails counts among the first two as well.
            let _failure = cluster.bucket.impairments.add(uploads(1), Effect::Fail);
            let _loss = cluster.bucket.impairments.add(uploads(2), Effect::Lose);
            let commit = cluster.until(60 * SECOND, async || client.query(&sql).await.is_ok());
            within(cluster, 10 * SECOND, "a write after a squeeze", commit).await
        })
    });
}

fn replay(story: &str, seeds: Range<u64>) {
    for seed in seeds {
        Story::named(story)
            .unwrap()
            .run(seed)
            .result
            .unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

/// The slow nodes once chose each other as sequencers, and a prompt one sealed each term.
#[test]
fn no_stall_among_slow_sequencers() {
    replay("most_nodes_buckets_are_slow", 180..200);
}

/// A node's creates go on failing after an outage of the whole bucket.
#[test]
fn no_stall_outlasts_an_outage() {
    replay("storm_of_sick_nodes", 6111..6112);
    replay("an_owner_stays_stuck_after_an_outage", 180..200);
}

fn seven_nodes(setup: &mut Setup) {
    prepare(setup);
    (setup.running, setup.shape.nodes, setup.shape.databases) = (7, 7, 14);
}

/// The bucket is slow for four nodes, and recovers. After `calm`, a fifth is harmed. Times the others' payments from then on.
async fn spare_bystanders_after_an_overload(
    cluster: &Cluster,
    calm: Duration,
    limit: Duration,
    harm: impl FnOnce(usize) -> Result<(), Halt>,
) -> Result<(), Halt> {
    let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    let tables = cluster.databases().map(|it| format!("CREATE TABLE d{it}.paid (cents INT);"));
    client.query(&String::from_iter(tables)).await.map_err(|_| Halt::Astray)?;
    let victim = cluster.owner(0).ok_or(Halt::Astray)?;
    let harmed_at = cluster.world.now() + 7 * SECOND + calm;
    let payer = async |first: u32| {
        let pair = [first, (first + 1) % 14];
        let is_spared = pair.iter().all(|&it| cluster.owner(it) != Some(victim));
        let gateway = (victim + 1 + first as usize % 6) % 7;
        let mut client = cluster.log_in(gateway).await.map_err(|_| Halt::Astray)?;
        let sql = String::from_iter(pair.map(|it| format!("INSERT INTO d{it}.paid VALUES (1);")));
        while cluster.world.now() < harmed_at + 5 * SECOND {
            let began = cluster.world.now();
            cluster.until(30 * SECOND, async || client.query(&sql).await.is_ok()).await;
            let took = cluster.world.now().max(harmed_at) - began.max(harmed_at);
            if is_spared && took > limit {
                return Err(Halt::Wrong(format!("a bystander's payment took over {limit:?}: {took:?}")));
            }
            cluster.sleep(SECOND / 20).await;
        }
        Ok(())
    };
    let faults = async {
        cluster.sleep(SECOND).await;
        let slow_down = |nth| {
            let requests = Requests { node: Some((victim + nth) % 7), ..Requests::default() };
            cluster.bucket.impairments.add(requests, Effect::Delay(SECOND))
        };
        let overload = Vec::from_iter((1..5).map(slow_down));
        cluster.sleep(6 * SECOND).await;
        drop(overload);
        cluster.sleep(calm).await;
        harm(victim)
    };
    futures::try_join!(try_join_all(cluster.databases().map(payer)), faults).map(drop)
}

fn pause_after_an_overload(cluster: &Cluster, limit: Duration) -> LocalBoxFuture<'_, Result<(), Halt>> {
    let pause = |node| {
        cluster.pause(node);
        Ok(())
    };
    Box::pin(spare_bystanders_after_an_overload(cluster, 2 * SECOND, limit, pause))
}

#[test]
fn a_stall_after_an_overload_is_no_longer_than_any_other() {
    holds(seven_nodes, 200, |cluster| pause_after_an_overload(cluster, SECOND));
}

#[test]
fn a_stall_after_an_overload_is_over_in_two_seconds() {
    holds(seven_nodes, 30, |cluster| pause_after_an_overload(cluster, 2 * SECOND));
}

/// A prompt node waits longer for the votes of others, but not for its own log.
#[test]
fn a_voter_that_is_cut_from_the_bucket_after_an_overload_soon_gives_up() {
    holds(seven_nodes, 10, |cluster| {
        let cut = |node| {
            // A sequencer that lags is given longer, after others that did.
            let life = cluster.status(node).ok_or(Halt::Astray)?.incarnation;
            if cluster.machines().filter_map(|it| cluster.status(it)?.term).any(|term| term.1 == life) {
                return Err(Halt::Astray);
            }
            cluster.bucket.set_reachable(node, false);
            Ok(())
        };
        Box::pin(spare_bystanders_after_an_overload(cluster, 4 * SECOND, 2 * SECOND, cut))
    });
}

/// The link is too slow for a payment's deadlines, and too quick to be hung up on.
#[test]
fn payments_go_round_one_slow_link() {
    holds(prepare, 30, |cluster| Box::pin(pay_beside_a_slow_link(cluster, SECOND * 3 / 5)));
}

#[test]
fn payments_go_on_beside_a_link_of_any_latency() {
    holds(prepare, 60, |cluster| {
        Box::pin(pay_beside_a_slow_link(cluster, cluster.dice.any_scale(SECOND / 20, 4 * SECOND)))
    });
}

async fn pay_beside_a_slow_link(cluster: &Cluster, lag: Duration) -> Result<(), Halt> {
    let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    let tables = cluster.databases().map(|it| format!("CREATE TABLE d{it}.paid (cents INT);"));
    client.query(&String::from_iter(tables)).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(4 * SECOND).await;
    cluster.wires.set_link_lag(0, 1, lag);
    let ends = cluster.world.now() + 30 * SECOND;
    let payer = async |database: u32| {
        let node = cluster.owner(database).ok_or(Halt::Astray)?;
        let legs = [database, database + 1].map(|it| format!("INSERT INTO d{it}.paid VALUES (1);"));
        let pays = async || async { cluster.log_in(node).await?.query(&legs.concat()).await }.await.is_ok();
        while cluster.world.now() < ends {
            let pay = cluster.until(30 * SECOND, pays);
            within(cluster, 20 * SECOND, "a payment beside a slow link", pay).await?;
            cluster.sleep(SECOND / 5).await;
        }
        Ok(())
    };
    let paid = try_join_all(cluster.databases().step_by(2).map(payer)).await;
    cluster.wires.set_link_lag(0, 1, Duration::ZERO);
    paid.map(drop)
}

/// About one of these storms in 150 has such a node.
#[test]
#[should_panic(expected = "a healthy node was replaced")]
fn known_bug_a_healthy_node_is_replaced() {
    let mut found = None;
    Story::named("storm_of_lasting_faults").unwrap().sweep(0..3000, 8, |report| {
        found = found.or((report.wrongly_replaced > 0).then_some(report.seed));
        if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    assert!(found.is_none(), "a healthy node was replaced, under seed {found:?}");
}
