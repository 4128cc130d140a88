//! Measures a bucket and its client: rate, latency, resends and CPU per request.
//!
//! ```sh
//! cargo build --release --bins --examples
//! target/release/examples/bucket_load --tasks 3000 --bytes 4KiB
//! ```

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use bucket::{Bucket, spread};
use bytes::Bytes;
use clap::Parser;
use futures::future::try_join_all;
use host::Host;
use lab::{
    bucket::{Capacity, Faults},
    cluster::{Cluster, Options, Storage, Usage},
    units,
};
use stores::{Latency, S3Store};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, default_value = "target/release/bucketbound")]
    binary: PathBuf,
    /// Requests in flight, and so connections
    #[arg(long, default_value_t = 1000)]
    tasks: usize,
    /// Objects that each task creates, and then reads the first 4 KiB of
    #[arg(long, default_value_t = 100)]
    objects: usize,
    #[arg(long, default_value = "4KiB", value_parser = units::size)]
    bytes: u64,
    #[arg(long, default_value = "20-80ms")]
    latency: Latency,
    #[command(flatten)]
    capacity: Capacity,
    /// The share of requests that take up to a second longer
    #[arg(long, default_value_t = 0.0)]
    slow: f64,
    #[arg(long)]
    no_resends: bool,
    #[arg(long)]
    sign_bodies: bool,
}

#[tokio::main(worker_threads = 12)]
async fn main() -> anyhow::Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let storage = Storage::Local { latency: args.latency, capacity: args.capacity };
    let cluster = Cluster::start(Options { storage, ..Options::new(&args.binary, dir.path(), 0) }).await?;
    cluster.set_faults(None, Faults { slow: args.slow, ..Faults::default() }).await?;
    let server = cluster.bucket_process().expect("the bucket is local");
    let mut variables = cluster.variables("load");
    variables.insert("AWS_UNSIGNED_PAYLOAD".into(), (!args.sign_bodies).to_string());
    let store = S3Store::with_variables(&cluster.location(), variables).map_err(anyhow::Error::msg)?;
    let bucket = Bucket::new(Host::real(), Arc::new(store)).with_resends(!args.no_resends);

    for (verb, writes) in [("create", true), ("get", false)] {
        let cpu = || anyhow::Ok((Usage::of(std::process::id())?.cpu, server.usage()?.cpu));
        let (started, before, resent) = (Instant::now(), cpu()?, bucket.counts().resent);
        let tasks =
            (0..args.tasks).map(|task| tokio::spawn(work(bucket.clone(), args.clone(), task, writes)));
        let mut latencies = try_join_all(tasks).await?.concat();
        let (seconds, after, count) = (started.elapsed().as_secs_f64(), cpu()?, latencies.len());
        latencies.sort();
        let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[count * rank / 1000]);
        println!(
            "{verb:6} {:6.0}/s  p50 {p50:.0?}  p99 {p99:.0?}  p99.9 {p999:.0?}  resent {:.2}%  \
             CPU each: client {:.0?}, server {:.0?}",
            count as f64 / seconds,
            100.0 * (bucket.counts().resent - resent) as f64 / count as f64,
            (after.0 - before.0) / count as u32,
            (after.1 - before.1) / count as u32,
        );
    }
    println!("{:?}", cluster.stats().await?);
    let started = Instant::now();
    server.respawn().await?;
    server.ready().await?;
    println!(
        "restart in {:.1?}, with {} MB resident",
        started.elapsed(),
        server.usage()?.resident_bytes / 1_000_000
    );
    Ok(())
}

async fn work(bucket: Bucket, args: Args, task: usize, writes: bool) -> Vec<Duration> {
    let body = Bytes::from(vec![task as u8; args.bytes as usize]);
    let mut latencies = Vec::new();
    for number in 0..args.objects {
        let name = format!("{task}/{number:016x}");
        let (key, started) = (format!("{}/{name}", spread(&name)), Instant::now());
        if writes {
            bucket.create(&key, body.clone()).await;
        } else {
            assert!(bucket.get_range(&key, 0..4096).await.is_some_and(|found| body.starts_with(&found)));
        }
        latencies.push(started.elapsed());
    }
    latencies
}
