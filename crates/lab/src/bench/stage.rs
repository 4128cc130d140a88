//! One rate, from warm-up to the last answer: starts the lanes and the trouble, and keeps the timeline.

use std::{
    cell::RefCell,
    ops::Range,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::Rng;
use tokio::{
    sync::oneshot,
    task::{JoinHandle, LocalSet},
    time::{Instant, sleep_until},
};

use super::{
    Bench,
    faults::{self, Outages},
    gauge::{Gauge, dollars},
    lane::Lane,
    ledger::Ledger,
    meter::{Durations, Meter, Tally},
    noise,
    options::Options,
    pool::Pool,
    report::{Share, StageReport, Tick},
    service::Service,
    workload::Workload,
};

/// About a third of what one lane can send, so that it is seldom late.
const RATE_PER_LANE: u32 = 12_500;
/// Beyond this many lanes, each is given more to do instead, since the nodes then need every core that they can get.
const MANY_LANES: u32 = 8;
const MOST_PER_LANE: u32 = 20_000;
/// A lane with over half of its usual rate sleeps this long when it runs out of work, or the nodes would have to wake it
/// for almost every answer. The delay counts towards the latency that it reports.
const NAP: Duration = Duration::from_millis(1);
/// An interactive transaction takes a round trip and a timer for each of its statements.
const INTERACTIVE_RATE_PER_LANE: u32 = 2_000;

/// What the lanes of a stage share.
pub struct Stage {
    pub options: Arc<Options>,
    pub ledger: Arc<Ledger>,
    pub start: Instant,
    pub measured: Range<Instant>,
    pub outages: Outages,
    pub service: Service,
    /// How many commits each contender got.
    pub contenders: Mutex<Vec<u64>>,
    stopped: Arc<AtomicBool>,
}

impl Stage {
    pub fn is_over(&self, moment: Instant) -> bool {
        moment >= self.measured.end || self.stopped.load(Relaxed)
    }

    pub fn middle_third(&self) -> Range<Instant> {
        let third = (self.measured.end - self.measured.start) / 3;
        self.measured.start + third..self.measured.end - third
    }

    /// Negative during the warm-up.
    pub fn second(&self, moment: Instant) -> f64 {
        (moment - self.start).as_secs_f64() - self.options.traffic.warm_up.as_secs_f64()
    }
}

/// How the traffic is divided.
#[derive(Clone, Copy)]
struct Plan {
    rate: Option<u32>,
    connections: u32,
    lanes: u32,
    naps: bool,
}

impl Plan {
    fn new(bench: &Bench, rate: Option<u32>) -> Self {
        let highest = rate.map(|rate| rate.saturating_add(bench.options.trouble.surge));
        let connections = bench.target.connections(&bench.options, highest);
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as u32;
        let expected = highest.unwrap_or(connections.saturating_mul(12));
        let needed = match bench.options.clients.think {
            Some(_) => expected.div_ceil(INTERACTIVE_RATE_PER_LANE),
            None => expected.div_ceil(RATE_PER_LANE).min(MANY_LANES).max(expected.div_ceil(MOST_PER_LANE)),
        };
        let lanes = bench.options.clients.lanes.unwrap_or(needed.min(cores.div_ceil(2)));
        let naps = bench.options.clients.think.is_none() && expected / lanes > RATE_PER_LANE / 2;
        Self { rate, connections, lanes: lanes.min(connections), naps }
    }

    /// One lane's part of some things.
    fn part(self, lane: u32, things: Range<u32>) -> impl Iterator<Item = usize> {
        things.skip(lane as usize).step_by(self.lanes as usize).map(|thing| thing as usize)
    }
}

/// A lane that has its connections, and waits to be told of its stage.
struct ReadyLane {
    go: oneshot::Sender<(Arc<Stage>, Arc<Mutex<Meter>>)>,
    thread: JoinHandle<Result<()>>,
}

/// A `start` that has passed means at once.
pub async fn run(
    bench: &Bench,
    rate: Option<u32>,
    length: Duration,
    start: impl Future<Output = Result<SystemTime>>,
    observe: &mut impl FnMut(&Tick),
) -> Result<StageReport> {
    let (options, plan) = (&bench.options, Plan::new(bench, rate));
    let lanes = try_join_all((0..plan.lanes).map(|index| start_lane(bench, plan, index))).await?;
    let wait = start.await?.duration_since(SystemTime::now()).unwrap_or_default();
    let start = Instant::now() + wait;
    let warm = start + options.traffic.warm_up;
    let stage = Arc::new(Stage {
        options: options.clone(),
        ledger: bench.ledger.clone(),
        start,
        measured: warm..warm + length,
        outages: Outages::default(),
        service: Service::new(bench.ledger.merchants.len()),
        contenders: Mutex::default(),
        stopped: bench.stopped.clone(),
    });
    sleep_until(start).await;
    let measured_from = (UNIX_EPOCH.elapsed()? + options.traffic.warm_up).as_secs_f64();

    let (mut meters, mut threads) = (Vec::new(), Vec::new());
    for ReadyLane { go, thread } in lanes {
        let late = options.clients.patience.max(2 * options.traffic.limit);
        let meter = Arc::new(Mutex::new(Meter::new(stage.measured.clone(), late)));
        go.send((stage.clone(), meter.clone())).ok().context("a lane has ended")?;
        meters.push(meter);
        threads.push(async { thread.await? });
    }
    let ((timeline, gauge), _, (), runaway, flood) = tokio::try_join!(
        keep_timeline(bench, &stage, &meters, observe),
        try_join_all(threads),
        faults::inject(bench, &stage),
        noise::runaway(bench, &stage),
        noise::flood(bench, &stage),
    )?;

    let mut total = Tally::default();
    meters.iter().for_each(|meter| total.add(&meter.lock().total));
    let seconds = timeline.last().map_or(0.0, |tick| tick.second);
    let mut contenders = stage.contenders.lock().clone();
    contenders.sort_unstable();
    Ok(StageReport {
        offered_per_second: rate,
        connections: plan.connections,
        seconds,
        committed_per_second: total.counts.committed as f64 / seconds.max(f64::EPSILON),
        counts: total.counts,
        limit_ms: options.traffic.limit.as_secs_f64() * 1000.0,
        latency: total.latency_by_kind(),
        refusals: total.refusals.percentiles(),
        waits: total.waits.percentiles(),
        longest_outage_seconds: total.longest_outage.as_secs_f64(),
        bucket: gauge.bucket_use(total.counts.committed),
        machine: gauge.machine_use(total.counts.committed),
        faults: stage.outages.reports(&stage, &timeline),
        healthy_replaced: stage.outages.healthy_replaced(bench)?,
        contenders,
        runaway,
        flood,
        timeline,
        share: options.data.generator.map(|_| Share { measured_from, tally: total }),
        seconds_apart: None,
    })
}

async fn start_lane(bench: &Bench, plan: Plan, index: u32) -> Result<ReadyLane> {
    let (ready, is_ready) = oneshot::channel();
    let (go, told) = oneshot::channel::<(Arc<Stage>, Arc<Mutex<Meter>>)>();
    let servers = bench.target.servers.clone();
    let workload = Workload::new(bench.ledger.clone(), bench.options.clone(), bench.seeds.lock().random());
    let contenders = plan.part(index, 0..bench.options.trouble.contenders).count();
    let clients = plan.part(index, 0..plan.connections).count();

    let life = async move || {
        let pool = Pool::open(&servers, clients + contenders).await?;
        let _ = ready.send(());
        let (stage, meter) = told.await?;
        let lane = Rc::new(Lane { stage: stage.clone(), pool, meter, workload: RefCell::new(workload) });
        let tasks = LocalSet::new();
        let offer = |rate: u32, during| {
            tasks.spawn_local(lane.clone().open_loop(f64::from(rate) / f64::from(plan.lanes), during));
        };
        if stage.options.trouble.surge > 0 {
            offer(stage.options.trouble.surge, stage.middle_third());
        }
        match plan.rate {
            Some(rate) => offer(rate, stage.start..stage.measured.end),
            None => (0..clients).for_each(|_| drop(tasks.spawn_local(lane.clone().closed_loop()))),
        }
        (0..contenders).for_each(|_| drop(tasks.spawn_local(lane.clone().contend())));
        let (merchants, trouble) = (stage.options.data.merchants, &stage.options.trouble);
        let idle = plan.part(index, merchants - trouble.wave..merchants).collect();
        let wave_start = stage.middle_third().start;
        tasks.spawn_local(lane.wave(idle, wave_start..wave_start + trouble.wave_over));
        tasks.await;
        Ok(())
    };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    if plan.naps {
        builder.on_thread_park(|| std::thread::sleep(NAP));
    }
    let thread = tokio::task::spawn_blocking(move || builder.enable_all().build()?.block_on(life()));
    if is_ready.await.is_err() {
        return Err(thread.await?.expect_err("it ended before it was ready"));
    }
    Ok(ReadyLane { go, thread })
}

async fn keep_timeline(
    bench: &Bench,
    stage: &Stage,
    meters: &[Arc<Mutex<Meter>>],
    observe: &mut impl FnMut(&Tick),
) -> Result<(Vec<Tick>, Gauge)> {
    let mut timeline = Vec::new();
    let mut gauge = Gauge::start(&bench.target).await?;
    let mut previous = stage.start;
    while !stage.is_over(previous) {
        let boundary =
            if previous < stage.measured.start { stage.measured.start } else { stage.measured.end };
        let moment = boundary.min(previous + stage.options.traffic.tick);
        sleep_until(moment).await;
        let mut recent = Tally::default();
        for meter in meters {
            let taken = std::mem::take(&mut meter.lock().recent);
            recent.add(&taken);
        }
        let mut all = Durations::default();
        recent.latency.iter().for_each(|durations| all.add(durations));
        let p99s = recent.latency.iter().map(|durations| durations.percentiles().p99_ms);
        let per_second = |count: u64| count as f64 / (moment - previous).as_secs_f64();
        let requests = gauge.sample(&bench.target).await?;
        let tick = Tick {
            second: stage.second(moment),
            committed_per_second: per_second(recent.counts.committed),
            failed_per_second: per_second(recent.counts.failed),
            retries_per_second: per_second(recent.counts.retries),
            p50_ms: all.percentiles().p50_ms,
            worst_p99_ms: p99s.fold(0.0, f64::max),
            longest_outage_seconds: recent.longest_outage.as_secs_f64(),
            dollars_per_million: requests.map(|it| dollars(it) * 1e6 / recent.counts.committed.max(1) as f64),
            gets_per_second: per_second(requests.map_or(0, |it| it.get)),
            fetched_bytes_per_second: per_second(requests.map_or(0, |it| it.bytes_sent)),
        };
        observe(&tick);
        if moment > stage.measured.start {
            timeline.push(tick);
        } else {
            gauge.restart();
        }
        previous = moment;
    }
    Ok((timeline, gauge))
}
