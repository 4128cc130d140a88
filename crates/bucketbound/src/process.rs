//! Sets the process up: logs, open-file limit and threads.

use std::{
    io::{IsTerminal, stderr},
    num::NonZeroUsize,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use anyhow::Context;
use pages::heap::{self, Keep};
use rustix::process::Signal;
use tokio::{
    runtime::{Builder, Handle},
    signal::unix::{SignalKind, signal},
};
use tracing_subscriber::EnvFilter;

use crate::logging;

/// For the node's own work, since tenants have threads apart. Each has a heap of its own.
const BLOCKING_THREADS: usize = 32;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Process")]
pub struct Args {
    /// How many threads serve requests [default: one per core]
    #[arg(long, global = true, env = "BUCKETBOUND_THREADS")]
    threads: Option<NonZeroUsize>,
    /// What to log: a level, or a filter such as `info,protocol=debug`
    #[arg(long, global = true, env = "BUCKETBOUND_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    /// How to write the log, which goes to standard error
    #[arg(
        long,
        global = true,
        env = "BUCKETBOUND_LOG_FORMAT",
        default_value = "text",
        value_name = "FORMAT"
    )]
    log_format: LogFormat,
    /// Stand in for a release of the next format, to rehearse an upgrade. No release can open a bucket that is raised to it
    #[cfg(feature = "lab")]
    #[arg(long, global = true, hide = true, env = "BUCKETBOUND_REHEARSE_NEXT_FORMAT")]
    rehearse_next_format: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Args {
    /// A command that `rehearses` recovers databases with seals that it keeps in memory.
    pub fn run(
        self,
        rehearses: bool,
        is_node: bool,
        command: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        logging::start().context("cannot start the log")?;
        self.subscribe(rehearses)?;
        bucket::format::begin_with_the_oldest();
        bucket::format::stop_with(|why| {
            logging::say(&format!("error: {why}"));
            logging::finish();
            std::process::exit(1)
        });
        #[cfg(feature = "lab")]
        if self.rehearse_next_format {
            bucket::format::rehearse_next();
        }
        let threads = self.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
        let runtime = start_threads(threads, is_node).context("cannot start threads")?;
        // With a handler, a log or cache file that reaches the limit on size gives an error, and kills nobody.
        let _ = runtime.block_on(async { signal(SignalKind::from_raw(Signal::XFSZ.as_raw())) });
        // The usual soft limit of 1,024 is far below a busy node's connections.
        if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        runtime.block_on(command)
    }

    fn subscribe(&self, rehearses: bool) -> anyhow::Result<()> {
        // Such seals hide a live term's decisions. The command reports damage itself, once it knows that the bucket stood still.
        let unsure = if rehearses { "protocol::commit::resolver=off," } else { "" };
        // The local bucket's S3 library logs every 404 as an error.
        let filter = EnvFilter::try_new(format!("s3s=off,aws_config=error,{unsure}{}", self.log))
            .context("bad --log filter")?;
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(logging::Logs);
        match self.log_format {
            LogFormat::Text => logger.with_ansi(stderr().is_terminal()).init(),
            LogFormat::Json => logger.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

/// They are never stopped. When the command ends it has finished all that matters, and a stray task must not delay the exit.
fn start_threads(threads: usize, is_node: bool) -> std::io::Result<Handle> {
    let keep_much = || heap::start_keeping_blocks(if heap::is_tight() { Keep::Little } else { Keep::Much });
    let (mut builder, workers) =
        if is_node { (Builder::new_current_thread(), 0) } else { (Builder::new_multi_thread(), threads) };
    builder.max_blocking_threads(BLOCKING_THREADS).thread_stack_size(host::STACK_BYTES);
    // By default a busy thread looks at the shared queue so rarely that its tasks become the slowest 1%.
    builder.worker_threads(threads).global_queue_interval(3);
    // The workers start first. The threads after them are for blocking work, and there may be many.
    let started = AtomicUsize::new(0);
    builder.on_thread_start(move || match started.fetch_add(1, Relaxed) < workers {
        true => keep_much(),
        false => heap::start_keeping_blocks(Keep::Little),
    });
    let runtime = builder.on_thread_stop(heap::stop_keeping_blocks).enable_all().build()?;
    let handle = runtime.handle().clone();
    match is_node {
        true => host::start_serving(runtime, threads, keep_much)?,
        false => std::mem::forget(runtime),
    }
    Ok(handle)
}

/// Ends at Ctrl-C or SIGTERM, neither of which kills the process once this has been called.
pub fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
