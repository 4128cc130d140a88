//! The month-end workload: loads merchants, bills them, pays between them, and checks every answer.
//!
//! A figure counts only if the answers behind it were right, so measuring and checking are one
//! thing here. The `ledger` knows what was sent and acknowledged; `read` and `write` hold each
//! answer against it as it arrives, and `audit` holds every row against it at the end. A `stage`
//! offers one rate through several `lane`s. All of it speaks only SQL, so it runs against
//! PostgreSQL just the same.

mod archive;
mod audit;
mod faults;
mod feed;
mod gauge;
pub mod keys;
mod lane;
mod ledger;
mod load;
mod merge;
pub(crate) mod meter;
mod noise;
pub(crate) mod options;
pub(crate) mod pool;
mod read;
pub mod report;
mod rival;
mod script;
mod service;
mod stage;
mod target;
mod wandering;
mod workload;
mod write;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};

pub(crate) use self::gauge::dollars;
use self::{
    ledger::Ledger,
    pool::{Pool, Servers},
    report::{Audit, Report, StageReport, Tick},
    target::Target,
};
pub use self::{
    merge::merge,
    options::Options,
    script::{Order, Script},
    workload::Kind,
};
use crate::{bucket::Faults, client::Login, cluster::Cluster};

/// Between the stages of generators that start together, for the last answers and new connections.
const AGREED_PAUSE: Duration = Duration::from_secs(8);

/// A system with the merchants loaded. Whatever it started ends when it is dropped.
pub struct Bench {
    options: Arc<Options>,
    ledger: Arc<Ledger>,
    target: Target,
    load_time: Duration,
    /// One for each lane of each stage.
    seeds: Mutex<SmallRng>,
    stages_begun: AtomicU32,
    stopped: Arc<AtomicBool>,
    follower: Mutex<Option<feed::Follower>>,
}

impl Bench {
    pub async fn start(options: Options) -> Result<Self> {
        Ok(Self::start_after(options, async |_| Ok(())).await?.0)
    }

    /// `prepare` runs before the load. It is given the local cluster, if this has started one.
    pub async fn start_after<T>(
        options: Options,
        prepare: impl AsyncFnOnce(Option<&Cluster>) -> Result<T>,
    ) -> Result<(Self, T)> {
        let Options { data, trouble, .. } = &options;
        let seed = data.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let shared = !options.target.addresses.is_empty() || options.target.dir.is_some();
        let prefix = data.prefix.clone().unwrap_or(if shared { format!("m{seed:x}_") } else { "m".into() });
        let ledger = Arc::new(Ledger::new(data, seed, prefix));
        check(&options, &ledger)?;
        let target = Target::start(&options).await?;
        let prepared = prepare(target.cluster()).await?;

        let started = Instant::now();
        let pool = Pool::open(&target.servers, target.bulk_connections(&options)).await?;
        if data.generator.is_none() || data.load_only {
            let loaders = data.generator.map_or(1, |_| data.generators);
            load::load(&pool, &ledger, loaders as usize, target.cores()).await?;
        }
        if trouble.runaway || trouble.flood > 0 {
            noise::load(&pool, &ledger).await?;
        }
        let load_time = started.elapsed();
        let follower = match options.clients.feed {
            true => Some(feed::Follower::start(&pool, &target.servers, &ledger).await?).into(),
            false => None.into(),
        };
        if trouble.cold {
            target.restart_cold().await?;
        }
        if let Some(cluster) = trouble.slow_tail.or(trouble.throttled).and(target.cluster()) {
            let [slow, throttle] = [trouble.slow_tail, trouble.throttled].map(|it| it.unwrap_or(0.0) / 100.0);
            cluster.set_faults(None, Faults { slow, throttle, ..Faults::default() }).await?;
        }
        let seeds = Mutex::new(SmallRng::seed_from_u64(seed ^ u64::from(ledger.generator) << 32));
        let (stages_begun, stopped) = Default::default();
        let bench = Self {
            options: Arc::new(options),
            ledger,
            target,
            load_time,
            seeds,
            stages_begun,
            stopped,
            follower,
        };
        Ok((bench, prepared))
    }

    /// Loads this generator's share of them, into the first `merchants`, which were loaded without.
    pub async fn load_old_invoices(&self, merchants: u32) -> Result<()> {
        let pool = Pool::open(&self.target.servers, self.target.bulk_connections(&self.options)).await?;
        archive::load(
            &pool,
            &self.ledger,
            merchants as usize,
            self.ledger.generators as usize,
            self.target.cores(),
        )
        .await
    }

    /// Says what was loaded into what.
    pub fn describe(&self) -> String {
        let Ledger { merchants, seed, .. } = &*self.ledger;
        let (system, seconds) = (self.target.describe(), self.load_time.as_secs_f64());
        format!("{system}: {} merchants ready in {seconds:.1} s, seed {seed}", merchants.len())
    }

    pub fn busiest_database(&self) -> &str {
        &self.ledger.merchants[0].database
    }

    /// Busiest first, each with its number of accounts.
    pub fn databases(&self) -> impl Iterator<Item = (&str, i64)> {
        let generators = i64::from(self.ledger.generators);
        let accounts = move |numbers: &std::ops::Range<i64>| (numbers.end - numbers.start) * generators;
        self.ledger.merchants.iter().map(move |merchant| (&*merchant.database, accounts(&merchant.numbers)))
    }

    /// The sum of all balances, as long as no payment has a fee.
    pub fn all_cents(&self) -> i64 {
        self.databases().map(|(_, accounts)| accounts * ledger::OPENING_CENTS).sum()
    }

    /// Has every later write read a shared table. Returns a statement that changes that table, and no amount.
    pub(crate) async fn read_shared_rates(&self, pool: &Arc<Pool>) -> Result<String> {
        let database = format!("{}reference", self.ledger.prefix);
        let rates = self.ledger.rates.get_or_init(|| format!("{database}.rates"));
        let contents = format!(
            "CREATE TABLE {rates} (currency int PRIMARY KEY, rate bigint, revision int);
             INSERT INTO {rates} SELECT generate_series(0, 149), 1, 0"
        );
        load::create_database(pool, &database, &contents).await?;
        pool.insist(&format!("ALTER DATABASE {database} SET bucketbound.shared = on")).await?;
        Ok(format!("UPDATE {rates} SET revision = revision + 1"))
    }

    pub fn load_time(&self) -> Duration {
        self.load_time
    }

    /// The local cluster, if this started one.
    pub fn cluster(&self) -> Option<&Cluster> {
        self.target.cluster()
    }

    /// Offers one rate, or with `None` runs a closed loop, and waits for the last answer.
    pub async fn stage(&self, rate: Option<u32>, mut observe: impl FnMut(&Tick)) -> Result<StageReport> {
        let traffic = &self.options.traffic;
        let period = traffic.warm_up + traffic.duration + AGREED_PAUSE;
        let after_first = period * self.stages_begun.fetch_add(1, Relaxed);
        let start =
            UNIX_EPOCH + traffic.start_at.map_or(Duration::ZERO, |at| Duration::from_secs(at) + after_first);
        stage::run(self, rate, traffic.duration, async { Ok(start) }, &mut observe).await
    }

    /// The same, among other generators. Once we have our connections, `start` is asked when to begin.
    pub async fn stage_together(
        &self,
        rate: u32,
        length: Duration,
        start: impl Future<Output = Result<SystemTime>>,
        mut observe: impl FnMut(&Tick),
    ) -> Result<StageReport> {
        stage::run(self, Some(rate), length, start, &mut observe).await
    }

    /// The stages still to come, and the audit, log in as this role.
    pub async fn log_in_as(&mut self, user: &str) -> Result<()> {
        let login = Login { user: user.into(), ..Login::default() };
        self.connect_to(self.target.servers.addresses.clone(), login).await
    }

    /// The stages still to come, and the audit, use a cluster that has taken ours over.
    pub async fn move_to(&mut self, cluster: &Cluster) -> Result<()> {
        let addresses = cluster.sql_addresses().iter().map(ToString::to_string).collect();
        self.connect_to(addresses, self.target.servers.login.clone()).await
    }

    async fn connect_to(&mut self, addresses: Vec<String>, login: Login) -> Result<()> {
        let mut servers = Servers::discover(addresses, login, self.options.target.isolation).await?;
        servers.settings = self.options.target.settings();
        self.target.servers = Arc::new(servers);
        Ok(())
    }

    /// From now on the ledger notes when each write is acknowledged.
    pub fn time_acknowledgments(&self) {
        self.ledger.acknowledged_at.get_or_init(Mutex::default);
    }

    /// The audit will accept the absence of a write that was acknowledged after this moment, though not of a part of one.
    /// Returns how many there are.
    pub fn doubt_all_after(&self, moment: SystemTime) -> usize {
        self.ledger.doubt_all_after(moment)
    }

    /// Adds a fault to the stages still to come.
    pub fn plan_fault(&mut self, fault: faults::Fault) {
        Arc::make_mut(&mut self.options).trouble.fault.push(fault);
    }

    /// Ends the current stage early.
    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    /// Lets another stage run after one that was stopped.
    pub fn go_on(&self) {
        self.stopped.store(false, Relaxed);
    }

    /// Audits the books. The report's violations say whether everything was right.
    pub async fn finish(&self, stages: Vec<StageReport>) -> Result<Report> {
        if self.options.trouble.cold {
            self.target.restart_cold().await?;
        }
        let pool = Pool::open(&self.target.servers, self.target.bulk_connections(&self.options)).await?;
        // The other generators may still be loading their shares.
        let is_partial = self.options.data.load_only && self.options.data.generator.is_some();
        let audit = if is_partial { Default::default() } else { audit::audit(&pool, &self.ledger).await? };
        let (follower, mut feed) = (self.follower.lock().take(), None);
        if let Some(follower) = follower {
            feed = Some(follower.finish(&pool, &self.ledger, &audit).await?);
        }
        Ok(Report { feed, ..self.report(stages, audit) })
    }

    pub fn report(&self, stages: Vec<StageReport>, audit: Audit) -> Report {
        Report {
            system: self.target.describe(),
            seed: self.ledger.seed,
            merchants: self.options.data.merchants,
            load_seconds: self.load_time.as_secs_f64(),
            stages,
            audit,
            violations: self.ledger.violations(),
            feed: None,
        }
    }

    /// For each merchant, the local node that owns its database, if any does.
    pub async fn owners(&self) -> Result<Vec<Option<usize>>> {
        let owners = self.cluster().context("the cluster is not ours")?.manifest().owners().await?;
        Ok(self.ledger.merchants.iter().map(|merchant| owners.get(&merchant.database).copied()).collect())
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        self.stop();
    }
}

/// What the flags cannot check one by one.
fn check(Options { data, traffic, trouble, .. }: &Options, ledger: &Ledger) -> Result<()> {
    ensure!((0.0..=2.0).contains(&data.zipf), "--zipf must be from 0 to 2");
    ensure!(data.data_zipf.is_none_or(|zipf| (0.0..=2.0).contains(&zipf)), "--data-zipf must be from 0 to 2");
    ensure!((0.0..=100.0).contains(&traffic.old_reads), "--old-reads must be from 0 to 100");
    ensure!(ledger.generator < data.generators, "--generator must be less than --generators");
    ensure!(trouble.wave < data.merchants, "--wave must leave some merchants active");
    ensure!(!traffic.tick.is_zero() && !traffic.duration.is_zero(), "--tick and --duration cannot be zero");
    let active = &ledger.merchants[..(data.merchants - trouble.wave) as usize];
    let accounts: usize = active.iter().map(|merchant| merchant.numbers.clone().count()).sum();
    ensure!(accounts >= traffic.parties.into(), "too few --customers for so many --parties");
    Ok(())
}
