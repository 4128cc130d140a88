//! One run: set up, play a story, calm down, read everything back, and judge.
//!
//! The judge is the same for every story, and sees only what clients saw, whether each database
//! serves again, and whether any node panicked.

use std::{fmt, panic::resume_unwind, thread, time::Duration};

use futures::{
    FutureExt,
    future::{LocalBoxFuture, join_all},
};
use host::STACK_BYTES;
use lab::history::{Findings, check};
use pages::heap::{self, Keep};

use crate::{
    Census, Cluster, Executor, STORIES, Setup, Weather, liveness::ANSWERED_WITHIN, millis,
    partial::PARTIAL_FAULTS, secs,
};

/// Promise 5.
pub const RECOVERY_LIMIT: Duration = secs(30);
/// A late write, a lease, and two attempts to collect a sealed log at the default pace.
const TIDYING_LIMIT: Duration = secs(180);

/// What happens to a cluster. The seed decides everything that the story leaves open.
#[derive(Clone, Copy)]
pub struct Story {
    pub name: &'static str,
    pub prepare: fn(&mut Setup),
    /// Begins once the databases exist.
    pub play: fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>,
}

/// Why a story ended early.
pub enum Halt {
    /// Under this seed, the cluster did not do what the next step was waiting for.
    Astray,
    /// The story's own check failed.
    Wrong(String),
}

pub struct Report {
    pub seed: u64,
    pub result: Result<Findings, Failure>,
    /// The run was judged, but did not reach the race that its story is for.
    pub went_astray: bool,
    /// In a storm, how many nodes lost their lease though no fault was aimed at them.
    pub wrongly_replaced: usize,
    pub trace: u64,
    pub simulated: Duration,
    pub census: Census,
}

#[derive(Debug)]
pub enum Failure {
    /// What clients saw breaks a promise.
    Violation(Box<Findings>),
    /// A story's own check failed.
    Wrong(String),
    /// The cluster did not recover once the faults had stopped.
    Stuck(String),
    Panic(String),
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Violation(findings) => write!(f, "{findings}"),
            Self::Wrong(problem) => write!(f, "wrong: {problem}"),
            Self::Stuck(problem) => write!(f, "stuck: {problem}"),
            Self::Panic(message) => write!(f, "panic: {message}"),
        }
    }
}

impl Story {
    pub fn named(name: &str) -> Option<Self> {
        STORIES.iter().find(|story| story.name == name).copied()
    }

    /// Work is counted on the simulated clock, and a thread's caches save some. So each run has a thread of its own.
    pub fn run(self, seed: u64) -> Report {
        let run = move || {
            heap::start_keeping_blocks(Keep::Much);
            let report = self.run_here(seed);
            heap::stop_keeping_blocks();
            report
        };
        let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn(run).expect("threads start");
        thread.join().unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn run_here(self, seed: u64) -> Report {
        let executor = Executor::new(seed);
        let mut setup = Setup::draw(&executor.dice);
        (self.prepare)(&mut setup);
        if setup.work_is_free {
            executor.make_work_free();
        }
        let (cluster, earlier_panics) = (Cluster::new(&executor, setup), account::all_panics());
        let (mut went_astray, mut wrongly_replaced) = (false, 0);
        let result = match (
            executor.block_on(self.unfold(&cluster, &mut went_astray, &mut wrongly_replaced)),
            executor.first_panic(),
        ) {
            (Some(Err(violation @ Failure::Violation(_))), _) => Err(violation),
            (_, Some(message)) => Err(Failure::Panic(message)),
            _ if account::all_panics() > earlier_panics && cluster.setup.node.planted_bug.is_none() => {
                Err(Failure::Panic("in a statement".into()))
            }
            (result, None) => result.unwrap_or_else(|| Err(Failure::Stuck("the run never ends".into()))),
        };
        let (trace, simulated, census) = (executor.trace(), executor.now(), cluster.bucket.census());
        executor.clear();
        Report { seed, result, went_astray, wrongly_replaced, trace, simulated, census }
    }

    async fn unfold(
        &self,
        cluster: &Cluster,
        went_astray: &mut bool,
        wrongly_replaced: &mut usize,
    ) -> Result<Findings, Failure> {
        tracing::info!(setup = ?cluster.setup);
        let start = async |node| {
            if !cluster.setup.stagger.is_zero() {
                cluster.sleep(cluster.dice.up_to(cluster.setup.stagger)).await;
            }
            cluster.join(node).await;
        };
        join_all((0..cluster.setup.running).map(start)).await;
        cluster.workload.create().await.map_err(|error| Failure::Stuck(error.to_string()))?;
        match (self.play)(cluster).await {
            Ok(()) => {}
            Err(Halt::Astray) => {
                tracing::info!("the story has gone astray");
                *went_astray = true;
            }
            Err(Halt::Wrong(problem)) => return Err(Failure::Wrong(problem)),
        }

        let faults_ended = cluster.workload.now();
        let recovered = calm(cluster).await;
        if self.name.contains("storm") {
            *wrongly_replaced = cluster.wrongly_replaced();
        }
        // Most storms are over before a client could wait too long, so some end with a fault that lasts.
        if self.name.contains("storm") && recovered.is_ok() && cluster.dice.chance(0.03) {
            outlast_a_fault(cluster).await?;
        }
        tracing::info!("reading back through fresh nodes");
        cluster.machines().for_each(|node| cluster.kill(node));
        join_all(cluster.machines().map(|node| cluster.join(node))).await;
        let mut history = cluster.workload.finish().await;
        history.excused.push(Duration::ZERO..faults_ended);
        cluster.speeds.explain_timeouts(&mut history);

        let findings = check(&history);
        if !findings.passed() {
            return Err(Failure::Violation(findings.into()));
        }
        recovered.map(|()| findings).map_err(Failure::Stuck)
    }
}

async fn outlast_a_fault(cluster: &Cluster) -> Result<(), Failure> {
    let (fault, node) = (cluster.dice.pick(&PARTIAL_FAULTS), cluster.dice.pick(&cluster.alive()));
    match cluster.keep_serving(fault.inflict(cluster, node, ANSWERED_WITHIN + secs(5)).map(Ok)).await {
        Err(Halt::Wrong(problem)) => Err(Failure::Wrong(problem)),
        _ => Ok(()),
    }
}

/// Ends every fault but death.
pub fn heal(cluster: &Cluster) {
    cluster.bucket.set_weather(Weather::default());
    cluster.bucket.limit_rate(u32::MAX);
    for node in cluster.machines() {
        cluster.bucket.set_reachable(node, true);
        cluster.set_isolated(node, false);
        cluster.wires.set_lag(node, Duration::ZERO);
        cluster.wires.set_filtered(node, false);
        cluster.machines().for_each(|peer| cluster.wires.set_rejected(node, peer, false));
        cluster.bucket.set_conflicting(node, false);
        cluster.set_clock_speed(node, 100);
        cluster.wake(node);
    }
}

/// Ends every fault, except that one machine may be lost for good without a word. Every database
/// must then serve through every node, nothing may stay in doubt, and no pin or pooled memory may be left.
async fn calm(cluster: &Cluster) -> Result<(), String> {
    tracing::info!("the calm begins");
    heal(cluster);
    if cluster.alive().len() > 1 && cluster.dice.chance(0.1) {
        let lost = cluster.dice.pick(&cluster.alive());
        cluster.set_isolated(lost, true);
        cluster.kill(lost);
    } else if cluster.alive().is_empty() {
        cluster.start(0);
    }

    let asked = |node| cluster.databases().map(move |database| (node, database));
    let serving = cluster.alive().into_iter().flat_map(asked).map(|(node, database)| async move {
        let in_time = cluster.until(RECOVERY_LIMIT, async || cluster.serves(node, database).await).await;
        in_time.then_some(()).ok_or(format!("database {database} does not serve through node {node}"))
    });
    let (served, ()) = futures::join!(join_all(serving), cluster.workload.stop());
    served.into_iter().collect::<Result<(), _>>()?;

    let troubled = || {
        let mut statuses = cluster.machines().filter_map(|node| cluster.status(node));
        statuses.find(|status| status.in_doubt > 0 || status.trouble.is_some())
    };
    cluster.until(RECOVERY_LIMIT, async || troubled().is_none()).await;
    troubled().map_or(Ok(()), |status| Err(format!("a node has not come to rest: {status:?}")))?;
    let keeper = || {
        let mut kept = cluster.machines().filter_map(|node| Some((node, cluster.kept_for_statements(node)?)));
        kept.find(|(_, kept)| *kept != (0, 0))
    };
    cluster.until(RECOVERY_LIMIT, async || keeper().is_none()).await;
    if let Some((node, (pins, bytes))) = keeper() {
        return Err(format!("node {node} keeps {pins} pins, and {bytes} bytes of its pool, for no client"));
    }
    // The collectors get a chance to delete what they should not.
    cluster.sleep(cluster.dice.any_scale(millis(10), secs(5))).await;
    if cluster.dice.chance(0.2) {
        tidy(cluster).await?;
    }
    cluster.machines().for_each(|node| cluster.set_isolated(node, false));
    Ok(())
}

/// In the end every dead node's sealed log is collected, and no living node is still cordoned.
pub async fn tidy(cluster: &Cluster) -> Result<(), String> {
    let left_over = || {
        let living = cluster.machines().filter_map(|node| cluster.status(node));
        let heartbeats: Vec<_> = living.map(|status| format!("nodes/{}-at-", status.incarnation)).collect();
        let mut marks = cluster.bucket.keys("nodes/");
        marks.retain(|mark| !heartbeats.iter().any(|heartbeat| mark.starts_with(heartbeat)));
        // The latest time mark stays for ever. One before it stays if its deleter has died.
        marks.retain(|mark| !mark.starts_with("nodes/-time-"));
        // So does the newest map.
        let newest = cluster.stored_maps().into_iter().max().map(protocol::keys::map);
        marks.retain(|mark| Some(mark) != newest.as_ref());
        marks
    };
    let is_tidy = cluster.until(TIDYING_LIMIT, async || left_over().is_empty()).await;
    is_tidy.then_some(()).ok_or_else(|| format!("{:?} are still there", left_over()))
}
