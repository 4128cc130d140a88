//! Every choice of a run. The defaults are the month-end workload.

use std::{ffi::OsString, path::PathBuf, str::FromStr, time::Duration};

use clap::{Args, Parser, ValueEnum, value_parser};

use super::{faults::Fault, keys::Keys};
use crate::{
    bucket::{Capacity, Latency},
    client::Style,
    units::{duration, size},
};

#[derive(Clone, Debug, Parser)]
#[command(args_override_self = true, about = None, long_about = None)]
pub struct Options {
    #[command(flatten)]
    pub target: TargetOptions,
    #[command(flatten)]
    pub data: DataOptions,
    #[command(flatten)]
    pub traffic: TrafficOptions,
    #[command(flatten)]
    pub clients: ClientOptions,
    #[command(flatten)]
    pub trouble: TroubleOptions,
}

impl Options {
    /// From flags as one would type them after `bucketbound bench`, without quoting.
    pub fn from_flags(flags: &str) -> Result<Self, clap::Error> {
        Self::try_parse_from(["bench"].into_iter().chain(flags.split_whitespace()).map(OsString::from))
    }

    /// One for each stage. `None` is a closed loop.
    pub fn rates(&self) -> Vec<Option<u32>> {
        match &self.traffic.rate[..] {
            _ if self.data.load_only => Vec::new(),
            [] => vec![None],
            rates => rates.iter().copied().map(Some).collect(),
        }
    }
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "What to run against")]
#[command(group = clap::ArgGroup::new("system").required(true))]
pub struct TargetOptions {
    /// Running nodes, or a running PostgreSQL
    #[arg(
        long,
        env = "BUCKETBOUND_ADDRESSES",
        group = "system",
        value_delimiter = ',',
        value_name = "HOST:PORT"
    )]
    pub addresses: Vec<String>,
    /// Start a local bucket and this many nodes
    #[arg(long, env = "BUCKETBOUND_NODES", group = "system", value_parser = value_parser!(u16).range(1..))]
    pub nodes: Option<u16>,
    /// Start a local, tuned PostgreSQL whose every WAL flush takes --latency
    #[arg(long, env = "BUCKETBOUND_POSTGRES", group = "system")]
    pub postgres: bool,
    /// How long the local bucket takes to answer
    #[arg(long, env = "BUCKETBOUND_LATENCY", default_value = "20-80ms")]
    pub latency: Latency,
    #[command(flatten)]
    pub capacity: Capacity,
    /// More flags for the local nodes, such as "--memory 2GiB"
    #[arg(long, env = "BUCKETBOUND_NODE_FLAGS", allow_hyphen_values = true, value_name = "FLAGS")]
    pub node_flags: Option<String>,
    /// Take the local nodes and bucket from another build [default: this one]
    #[arg(long, env = "BUCKETBOUND_BINARY", value_name = "PATH")]
    pub binary: Option<PathBuf>,
    /// Take the local nodes, but not the bucket, from another build
    #[arg(long, env = "BUCKETBOUND_NODE_BINARY", value_name = "PATH")]
    pub node_binary: Option<PathBuf>,
    /// Keep the local cluster's data and logs here [default: a temporary directory]
    #[arg(long, env = "BUCKETBOUND_DIR")]
    pub dir: Option<PathBuf>,
    /// The local bucket behind --addresses, to count its requests. Give each of its servers to one generator
    #[arg(long, env = "BUCKETBOUND_BUCKET_URL", value_name = "URL")]
    pub bucket_url: Option<String>,
    /// The role to log in as
    #[arg(long, env = "BUCKETBOUND_USER", default_value = "postgres")]
    pub user: String,
    /// Its password
    #[arg(long, env = "BUCKETBOUND_PASSWORD", hide_env_values = true)]
    pub password: Option<String>,
    /// What each connection sets bucketbound.reads to [default: the node's]
    #[arg(long, env = "BUCKETBOUND_READS", value_parser = ["confirmed", "leased"])]
    pub reads: Option<String>,
    /// What each connection sets bucketbound.answers to [default: proven]
    #[arg(long, env = "BUCKETBOUND_ANSWERS", value_parser = ["proven", "provisional"])]
    pub answers: Option<String>,
    /// The isolation level to ask of PostgreSQL
    #[arg(long, env = "BUCKETBOUND_ISOLATION", default_value = "serializable", value_name = "LEVEL")]
    pub isolation: Isolation,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Isolation {
    Serializable,
    RepeatableRead,
    /// Too weak for this workload, as the checks will show
    ReadCommitted,
}

impl TargetOptions {
    /// PostgreSQL takes these, and ignores them.
    pub fn settings(&self) -> Vec<String> {
        let set = |(name, value): (&str, &Option<String>)| {
            Some(format!("SET bucketbound.{name} = {}", value.as_ref()?))
        };
        [("reads", &self.reads), ("answers", &self.answers)].into_iter().filter_map(set).collect()
    }
}

impl Isolation {
    pub fn sql(self) -> &'static str {
        match self {
            Self::Serializable => "SERIALIZABLE",
            Self::RepeatableRead => "REPEATABLE READ",
            Self::ReadCommitted => "READ COMMITTED",
        }
    }
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Data")]
pub struct DataOptions {
    /// Merchants, with a database each
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 40_000, default_value_if("interactive", "true", "1000"), value_parser = value_parser!(u32).range(1..))]
    pub merchants: u32,
    /// Skew of traffic and of data over merchants; 0 is even
    #[arg(
        long,
        env = "BUCKETBOUND_ZIPF",
        default_value_t = 0.8,
        default_value_if("interactive", "true", "0.6"),
        value_name = "EXPONENT"
    )]
    pub zipf: f64,
    /// Skew of the data alone. The largest merchant takes longest to load [default: that of --zipf]
    #[arg(long, env = "BUCKETBOUND_DATA_ZIPF", value_name = "EXPONENT")]
    pub data_zipf: Option<f64>,
    /// Customers of all merchants together, per generator [default: 10 a merchant, at least 10,000]
    #[arg(long, env = "BUCKETBOUND_CUSTOMERS", default_value_if("interactive", "true", "500000"))]
    pub customers: Option<u32>,
    /// The primary keys of customers and invoices
    #[arg(long, env = "BUCKETBOUND_KEYS", value_enum, default_value_t = Keys::Integer)]
    pub keys: Keys,
    /// Write by procedures and functions, and keep an updated_at by a trigger
    #[arg(long, env = "BUCKETBOUND_STORED_CODE", conflicts_with_all = ["think", "interactive"])]
    pub stored_code: bool,
    /// Invoices that each customer starts with
    #[arg(long, env = "BUCKETBOUND_HISTORY", default_value_t = 2, default_value_if("interactive", "true", "1"), value_parser = value_parser!(u32).range(1..))]
    pub history: u32,
    /// Old invoices of all merchants together, such as 1TB. The servers compute them
    #[arg(long, env = "BUCKETBOUND_OLD_INVOICES", default_value = "0", value_parser = size, conflicts_with = "postgres", value_name = "SIZE")]
    pub old_invoices: u64,
    /// Decides the data and the traffic [default: a fresh one]
    #[arg(long, env = "BUCKETBOUND_SEED")]
    pub seed: Option<u64>,
    /// What database names start with [default: m, and with --addresses part of the seed]
    #[arg(long, env = "BUCKETBOUND_PREFIX")]
    pub prefix: Option<String>,
    /// Generators that share the data. Give all of them, and the load, the same data flags
    #[arg(long, env = "BUCKETBOUND_GENERATORS", default_value_t = 1, requires = "seed", value_parser = value_parser!(u32).range(1..))]
    pub generators: u32,
    /// Load the data for all generators, and stop. With --generator, load only that one's share of the merchants
    #[arg(long, env = "BUCKETBOUND_LOAD_ONLY", requires = "seed")]
    pub load_only: bool,
    /// Skip the load, and be this generator (from 0): use and audit its customers only
    #[arg(long, env = "BUCKETBOUND_GENERATOR", requires = "seed", value_name = "INDEX")]
    pub generator: Option<u32>,
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Traffic")]
pub struct TrafficOptions {
    /// Transactions offered per second; a list runs one after another [default: a closed loop]
    #[arg(long, env = "BUCKETBOUND_RATE", value_delimiter = ',', action = clap::ArgAction::Set, value_parser = value_parser!(u32).range(1..))]
    pub rate: Vec<u32>,
    /// How long to measure each rate
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "60s", value_parser = duration)]
    pub duration: Duration,
    /// How long to run each rate before measuring
    #[arg(long, env = "BUCKETBOUND_WARM_UP", default_value = "10s", value_parser = duration)]
    pub warm_up: Duration,
    /// Begin at this Unix time, together with other generators. Later rates begin in step too
    #[arg(long, env = "BUCKETBOUND_START_AT", value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Shares of reads, local writes and payments
    #[arg(long, env = "BUCKETBOUND_MIX", default_value = "50/40/10")]
    pub mix: Mix,
    /// Reads that also fetch one of the --old-invoices, chosen evenly
    #[arg(long, env = "BUCKETBOUND_OLD_READS", default_value_t = 10.0, value_name = "PERCENT")]
    pub old_reads: f64,
    /// Databases in one payment: a payer and its payees
    #[arg(long, env = "BUCKETBOUND_PARTIES", default_value_t = 2, value_parser = value_parser!(u8).range(2..=100))]
    pub parties: u8,
    /// Every payment also updates one fee row
    #[arg(long, env = "BUCKETBOUND_FEE")]
    pub fee: bool,
    /// Writes that are delivered twice
    #[arg(long, env = "BUCKETBOUND_DUPLICATES", default_value_t = 1.0, value_name = "PERCENT")]
    pub duplicates: f64,
    /// Payments that would overdraw their account, and must be declined
    #[arg(long, env = "BUCKETBOUND_OVERDRAFTS", default_value_t = 0.5, value_name = "PERCENT")]
    pub overdrafts: f64,
    /// The p99 that each kind of transaction should stay under
    #[arg(long, env = "BUCKETBOUND_LIMIT", default_value = "250ms", value_parser = duration)]
    pub limit: Duration,
    /// One step of the timeline
    #[arg(long, env = "BUCKETBOUND_TICK", default_value = "1s", value_parser = duration)]
    pub tick: Duration,
}

/// Fractions that add up to 1 with the payments'.
#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub reads: f64,
    pub writes: f64,
}

impl FromStr for Mix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let shares: Result<Vec<f64>, _> =
            text.split('/').map(|share| share.parse::<u32>().map(f64::from)).collect();
        match shares.as_deref() {
            Ok(&[reads, writes, payments]) if reads + writes + payments > 0.0 => {
                let total = reads + writes + payments;
                Ok(Self { reads: reads / total, writes: writes / total })
            }
            _ => Err("expected three whole numbers, such as 50/40/10"),
        }
    }
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Clients")]
pub struct ClientOptions {
    /// Also consume the change feed of all merchants, and report how far behind it is
    #[arg(long, env = "BUCKETBOUND_FEED", conflicts_with = "postgres")]
    pub feed: bool,
    /// Connections, and in a closed loop clients [default: 0.15 s of the rate, or 0.3 s with --interactive, from 256 to 28,000, if the limit on open files allows]
    #[arg(long, env = "BUCKETBOUND_CONNECTIONS", value_parser = value_parser!(u32).range(1..))]
    pub connections: Option<u32>,
    /// Threads that generate traffic [default: one per 12,500 to 20,000 transactions a second, or 2,000 with --think]
    #[arg(long, env = "BUCKETBOUND_LANES", value_parser = value_parser!(u32).range(1..))]
    pub lanes: Option<u32>,
    /// How a transaction is sent
    #[arg(long, env = "BUCKETBOUND_STYLE", default_value = "text")]
    pub style: Style,
    /// Put BEGIN and COMMIT around transactions that are sent whole
    #[arg(long, env = "BUCKETBOUND_BEGIN")]
    pub begin: bool,
    /// Be interactive: read each total, then write it back, thinking this long after each statement
    #[arg(long, env = "BUCKETBOUND_THINK", default_value_if("interactive", "true", "0s"), value_parser = duration)]
    pub think: Option<Duration>,
    /// The interactive mix: a statement at a time, with FOR UPDATE. Changes the defaults to --think 0s
    /// --merchants 1000 --zipf 0.6 --customers 500000 --history 1
    #[arg(long, env = "BUCKETBOUND_INTERACTIVE")]
    pub interactive: bool,
    /// How long to wait for one answer before dropping the connection
    #[arg(long, env = "BUCKETBOUND_TIMEOUT", default_value = "5s", value_parser = duration)]
    pub timeout: Duration,
    /// How long after its intended start a transaction may still be tried
    #[arg(long, env = "BUCKETBOUND_PATIENCE", default_value = "30s", value_parser = duration)]
    pub patience: Duration,
    /// Give a transaction up after this many retries [default: only when patience ends]
    #[arg(long, env = "BUCKETBOUND_RETRIES")]
    pub retries: Option<u32>,
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Trouble, timed from the end of the warm-up")]
pub struct TroubleOptions {
    /// Faults for the local nodes in turn: kill@20s, pause@20s+25s, cut@20s+25s (from its peers), bucket-cut@20s+25s,
    /// limp@20s+25s (it runs a tenth of the time), stall@20s+25s (it stops for 200 ms in every second), or restart@20s (by SIGTERM).
    /// wander@20s+25s stalls every node for 4 to 100 ms at a time, and for 2, 15 or 43% of each spell of about 30 s.
    /// With :sequencer at its end, a fault strikes the node that decides payments
    #[arg(long, env = "BUCKETBOUND_FAULT", value_delimiter = ',', conflicts_with_all = ["addresses", "postgres"])]
    pub fault: Vec<Fault>,
    /// Requests to the local bucket that take up to a second
    #[arg(long, env = "BUCKETBOUND_SLOW_TAIL", conflicts_with_all = ["addresses", "postgres"], value_name = "PERCENT")]
    pub slow_tail: Option<f64>,
    /// Requests to the local bucket that get 503
    #[arg(long, env = "BUCKETBOUND_THROTTLED", conflicts_with_all = ["addresses", "postgres"], value_name = "PERCENT")]
    pub throttled: Option<f64>,
    /// Kill every local node and wipe its cache, after the load and again before the audit
    #[arg(long, env = "BUCKETBOUND_COLD", conflicts_with_all = ["addresses", "postgres"])]
    pub cold: bool,
    /// Keep this many merchants idle, then send each its first request, a third into the run
    #[arg(long, env = "BUCKETBOUND_WAVE", default_value_t = 0, value_name = "MERCHANTS")]
    pub wave: u32,
    /// How long that wave lasts
    #[arg(long, env = "BUCKETBOUND_WAVE_OVER", default_value = "5s", value_parser = duration)]
    pub wave_over: Duration,
    /// Offer this many more transactions a second through the middle third of the run
    #[arg(long, env = "BUCKETBOUND_SURGE", default_value_t = 0, value_name = "RATE")]
    pub surge: u32,
    /// Clients that all read one row and write it back, over and over
    #[arg(long, env = "BUCKETBOUND_CONTENDERS", default_value_t = 0, value_name = "CLIENTS")]
    pub contenders: u32,
    /// One more merchant runs an endless query through the middle third of the run, then cancels it
    #[arg(long, env = "BUCKETBOUND_RUNAWAY")]
    pub runaway: bool,
    /// One more merchant sends all it can on this many connections through the middle third
    #[arg(long, env = "BUCKETBOUND_FLOOD", default_value_t = 0, value_name = "CONNECTIONS")]
    pub flood: u32,
}
