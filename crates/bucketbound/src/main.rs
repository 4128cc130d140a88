//! The command line: one module per command, and what every command needs from its process.
//!
//! The `lab` feature, which is on by default, adds the commands that try a cluster out. Without it the
//! binary has only `node`, `check-bucket`, `status`, `upgrade`, `verify`, `export`, `backup`, `ship`, `promote`, `import`, `migrate` and `query`, and no fault can be injected
//! into it.

mod adoption;
mod allocator;
mod apart;
mod audit;
mod aws;
mod backup;
#[cfg(feature = "lab")]
mod bench;
mod certificate;
mod check_bucket;
mod client;
#[cfg(feature = "lab")]
mod demo;
#[cfg(feature = "lab")]
mod dev;
mod export;
mod http;
mod identity;
mod import;
mod location;
mod logging;
mod migrate;
mod node;
mod process;
mod progress;
mod promote;
mod query;
mod route;
mod ship;
mod status;
mod upgrade;
mod verify;

use std::{process::ExitCode, sync::LazyLock};

use bucket::format::{self, OLDEST_READ};
use clap::{Parser, Subcommand};

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let (version, commit, stored) = (env!("CARGO_PKG_VERSION"), env!("BUCKETBOUND_COMMIT"), format::newest());
    let peers = ::node::peer_format(stored);
    format!(
        "{version}\ncommit: {commit}\nstored format: {stored} (opens {OLDEST_READ} to {stored})\npeer format: {peers}"
    )
});

/// A distributed SQL database whose only durable store is one S3 bucket.
#[derive(Parser)]
#[command(name = "bucketbound", version = VERSION.as_str())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    process: process::Args,
}

#[derive(Subcommand)]
enum Command {
    /// Run month-end billing on a local cluster, kill a node, restore a merchant, and show that the books balance
    #[cfg(feature = "lab")]
    Demo(demo::Args),
    /// Start a local bucket and several nodes
    #[cfg(feature = "lab")]
    Dev(dev::Args),
    /// Run one node
    Node(Box<node::Args>),
    /// Try whether a cluster may live in a bucket, and forecast its latency and its bill there
    CheckBucket(check_bucket::Args),
    /// Show the nodes, and what each owns
    Status(status::Args),
    /// Show the cluster's format and what each node can read, or raise the format
    Upgrade(upgrade::Args),
    /// Check everything in a stopped cluster's bucket, without writing to it
    Verify(verify::Args),
    /// Write one database as a plain SQLite file, from a running cluster or a stopped one
    Export(export::Args),
    /// Make a database of each matching schema or database of a PostgreSQL server, and compare the two
    Import(import::Args),
    /// Apply a folder of SQL files to every matching database, each file atomically and exactly once
    Migrate(migrate::Args),
    /// Run one read-only statement on every matching database at one moment, and print CSV
    Query(query::Args),
    /// Copy one moment of a running cluster to another bucket. Only what has changed is copied again
    Backup(backup::Args),
    /// Keep a standby in another bucket a few seconds behind a running cluster, until this is stopped
    Ship(ship::Args),
    /// Make a backup or a standby a cluster that takes clients. Nothing more is then copied to it
    Promote(promote::Args),
    /// Serve a local S3-compatible bucket, with S3's latency and limits
    #[cfg(feature = "lab")]
    Bucket(lab::bucket::Args),
    /// Load and run the month-end workload, and check every answer
    #[command(args_override_self = true)]
    #[cfg(feature = "lab")]
    Bench(Box<bench::Args>),
    /// Run this machine's part of month-end on many machines, through a pause, a loss and a restart of all
    #[command(args_override_self = true)]
    #[cfg(feature = "lab")]
    Fleet(Box<lab::fleet::Args>),
    /// Run the benchmark cases, and write their tables and plots into journal/suite.md
    #[cfg(feature = "lab")]
    Suite(lab::suite::Args),
    /// Measure what must not depend on the size of a database, their number, or the cluster's age
    #[cfg(feature = "lab")]
    Scale(lab::scale::Args),
    /// Kill, pause and cut off nodes under load, and check what clients saw against each promise
    #[cfg(feature = "lab")]
    Chaos(lab::chaos::Args),
}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Node(args) => node::run(*args).await,
            Self::CheckBucket(args) => check_bucket::run(args).await,
            Self::Status(args) => status::run(args).await,
            Self::Upgrade(args) => upgrade::run(args).await,
            Self::Verify(args) => verify::run(args).await,
            Self::Backup(args) => backup::run(args).await,
            Self::Ship(args) => ship::run(args).await,
            Self::Promote(args) => promote::run(args).await,
            Self::Export(args) => export::run(args).await,
            Self::Import(args) => import::run(args).await,
            Self::Query(args) => query::run(args).await,
            Self::Migrate(args) => migrate::run(args).await,
            #[cfg(feature = "lab")]
            Self::Dev(args) => dev::run(args).await,
            #[cfg(feature = "lab")]
            Self::Bench(args) => bench::run(*args).await,
            #[cfg(feature = "lab")]
            Self::Fleet(args) => lab::fleet::run(*args).await,
            #[cfg(feature = "lab")]
            Self::Demo(args) => demo::run(args).await,
            #[cfg(feature = "lab")]
            Self::Suite(args) => lab::suite::run(args).await,
            #[cfg(feature = "lab")]
            Self::Scale(args) => lab::scale::run(args).await,
            #[cfg(feature = "lab")]
            Self::Bucket(args) => {
                allocator::tune_for_bucket();
                lab::bucket::run(args).await
            }
            #[cfg(feature = "lab")]
            Self::Chaos(args) => lab::chaos::run(args).await,
        }
    }
}

fn main() -> ExitCode {
    let Cli { command, process } = Cli::parse();
    if let Command::Node(args) = &command {
        allocator::prepare_for_node(args.memory);
    }
    let rehearses = matches!(command, Command::Export(_) | Command::Verify(_));
    let code = match process.run(rehearses, matches!(command, Command::Node(_)), command.run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<migrate::OnlyBehind>() => migrate::OnlyBehind::EXIT_CODE.into(),
        Err(error) => {
            logging::say(&format!("error: {error:#}"));
            ExitCode::FAILURE
        }
    };
    logging::finish();
    code
}
