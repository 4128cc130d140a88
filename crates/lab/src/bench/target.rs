//! The system under test, and the gauge of what it uses.

use std::{collections::BTreeMap, fs, sync::Arc, time::Duration};

use ::bucket::{DOLLARS_PER_GET, DOLLARS_PER_PUT_OR_LIST};
use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tempfile::TempDir;

use super::{
    options::{Options, TargetOptions},
    pool::{Dialect, Servers},
    report::{BucketUse, MachineUse},
    rival,
};
use crate::{
    bucket::{Control, Stats},
    client::Login,
    cluster::{self, Cache, Cluster, Storage, Usage},
    postgres::Postgres,
};

pub struct Target {
    pub servers: Arc<Servers>,
    bucket: Option<Control>,
    ours: Option<Started>,
}

enum Started {
    Cluster { cluster: Box<Cluster>, _directory: Option<TempDir> },
    Postgres(Postgres),
}

impl Target {
    pub async fn start(options: &Options) -> Result<Self> {
        let target = &options.target;
        let mut bucket = target.bucket_url.as_deref().map(Control::new);
        let (addresses, ours) = if let Some(nodes) = target.nodes {
            let (cluster, directory) = start_cluster(target, nodes.into()).await?;
            bucket = Some(cluster.control()?.clone());
            let addresses = cluster.sql_addresses().iter().map(ToString::to_string).collect();
            (addresses, Some(Started::Cluster { cluster: Box::new(cluster), _directory: directory }))
        } else if target.postgres {
            // Twice over, since the last stage's sessions may still be ending.
            let most = options.clients.connections.unwrap_or(1_500)
                + options.trouble.contenders
                + options.trouble.flood;
            let postgres = rival::start(target.latency, 2 * most + 100)?;
            (vec![postgres.address()], Some(Started::Postgres(postgres)))
        } else {
            (target.addresses.clone(), None)
        };
        let login =
            Login { user: target.user.clone(), password: target.password.clone(), ..Login::default() };
        let servers = Arc::new(Servers::discover(addresses, login, target.isolation).await?);
        Ok(Self { servers, bucket, ours })
    }

    pub fn cluster(&self) -> Option<&Cluster> {
        match &self.ours {
            Some(Started::Cluster { cluster, .. }) => Some(cluster),
            _ => None,
        }
    }

    pub fn describe(&self) -> String {
        match self.servers.dialect {
            Dialect::Bucketbound => format!("Bucketbound, {} nodes", self.servers.addresses.len()),
            Dialect::Postgres(isolation) => format!("PostgreSQL, {}", isolation.sql()),
        }
    }

    /// Enough that a transaction seldom waits for one. PostgreSQL's are processes, and its reads brief.
    pub fn connections(&self, options: &Options, rate: Option<u32>) -> u32 {
        let rate = rate.unwrap_or(0);
        options.clients.connections.unwrap_or(match self.servers.dialect {
            Dialect::Bucketbound => (rate / 20 * 3).clamp(256, 16_000),
            Dialect::Postgres(_) => (rate / 10).clamp(64, 1_500),
        })
    }

    /// For loading and auditing, which are round trips for us and processor time for PostgreSQL.
    pub fn bulk_connections(&self, options: &Options) -> usize {
        match self.servers.dialect {
            Dialect::Bucketbound => (128 * self.servers.addresses.len()).min(4096),
            Dialect::Postgres(_) => options.clients.connections.unwrap_or(64).min(64) as usize,
        }
    }

    /// Leaves the nodes with nothing but the bucket.
    pub async fn restart_cold(&self) -> Result<()> {
        let nodes = self.cluster().map(Cluster::nodes).unwrap_or_default();
        join_all(nodes.iter().map(|node| node.kill())).await;
        try_join_all(nodes.iter().map(|node| node.restart(Cache::Empty))).await.map(drop)
    }

    fn processes(&self) -> Vec<(Role, u32)> {
        let mut processes = vec![(Role::Generator, std::process::id())];
        match &self.ours {
            Some(Started::Cluster { cluster, .. }) => {
                processes.extend(cluster.nodes().iter().map(|node| (Role::Server, node.pid())));
                processes.extend(cluster.bucket_process().map(|bucket| (Role::Bucket, bucket.pid())));
            }
            Some(Started::Postgres(postgres)) => {
                let parent = postgres.pid();
                let children = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children"));
                let children = children.iter().flat_map(|pids| pids.split(' ').flat_map(str::parse));
                processes.extend(children.map(|pid| (Role::Server, pid)));
            }
            None => {}
        }
        processes
    }
}

async fn start_cluster(target: &TargetOptions, nodes: usize) -> Result<(Cluster, Option<TempDir>)> {
    let (path, temporary) = match &target.dir {
        Some(path) => (path.clone(), None),
        None => {
            let directory = tempfile::Builder::new().prefix("bucketbound-bench-").tempdir()?;
            (directory.path().to_owned(), Some(directory))
        }
    };
    let binary = target.binary.clone().map_or_else(std::env::current_exe, Ok)?;
    let mut options = cluster::Options::new(binary, path, nodes);
    options.storage = Storage::Local { latency: target.latency };
    for node in &mut options.nodes {
        node.args =
            target.node_flags.iter().flat_map(|flags| flags.split_whitespace()).map(Into::into).collect();
        node.env.extend(target.password.clone().map(|password| ("BUCKETBOUND_PASSWORD".into(), password)));
    }
    Ok((Cluster::start(options).await?, temporary))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Server,
    Bucket,
    Generator,
}

/// Bucket requests, processor time and memory between two moments. It samples often, because a
/// process that is killed takes its figures with it.
#[derive(Default)]
pub struct Gauge {
    first: Reading,
    last: Reading,
    peak_resident_bytes: u64,
}

#[derive(Clone, Default)]
struct Reading {
    stats: Option<Stats>,
    cpu: BTreeMap<(Role, u32), Duration>,
}

impl Gauge {
    pub async fn start(target: &Target) -> Result<Self> {
        let mut gauge = Self::default();
        gauge.sample(target).await?;
        gauge.restart();
        Ok(gauge)
    }

    /// Measures from the last sample on.
    pub fn restart(&mut self) {
        self.first = self.last.clone();
    }

    /// Gives the dollars spent since the last sample.
    pub async fn sample(&mut self, target: &Target) -> Result<Option<f64>> {
        for (role, pid) in target.processes() {
            let Ok(usage) = Usage::of(pid) else { continue };
            self.last.cpu.insert((role, pid), usage.cpu);
            // Each of PostgreSQL's processes counts the memory that they share.
            if role == Role::Server && target.cluster().is_some() {
                self.peak_resident_bytes = self.peak_resident_bytes.max(usage.resident_bytes);
            }
        }
        let Some(bucket) = &target.bucket else { return Ok(None) };
        let now = bucket.stats().await?;
        Ok(self.last.stats.replace(now).map(|before| dollars(now) - dollars(before)))
    }

    pub fn bucket_use(&self, transactions: u64) -> Option<BucketUse> {
        let (first, last) = (self.first.stats?, self.last.stats?);
        let transactions = transactions.max(1) as f64;
        let per_thousand =
            |count: fn(Stats) -> u64| (count(last) - count(first)) as f64 * 1000.0 / transactions;
        Some(BucketUse {
            puts_per_thousand: per_thousand(|stats| stats.put),
            gets_per_thousand: per_thousand(|stats| stats.get),
            lists_per_thousand: per_thousand(|stats| stats.list),
            deletes_per_thousand: per_thousand(|stats| stats.delete),
            dollars_per_million: (dollars(last) - dollars(first)) * 1e6 / transactions,
            throttled: last.throttled - first.throttled,
            objects: last.objects,
            bytes: last.bytes,
        })
    }

    pub fn machine_use(&self, transactions: u64) -> MachineUse {
        let micros_each = |role: Role| {
            let processes = self.last.cpu.iter().filter(|(process, _)| process.0 == role);
            let used = processes.map(|(process, cpu)| {
                cpu.saturating_sub(self.first.cpu.get(process).copied().unwrap_or_default())
            });
            used.reduce(|sum, cpu| sum + cpu).map(|cpu| cpu.as_micros() as f64 / transactions.max(1) as f64)
        };
        MachineUse {
            server_cpu_us: micros_each(Role::Server),
            bucket_cpu_us: micros_each(Role::Bucket),
            generator_cpu_us: micros_each(Role::Generator),
            peak_resident_bytes: (self.peak_resident_bytes > 0).then_some(self.peak_resident_bytes),
        }
    }
}

fn dollars(stats: Stats) -> f64 {
    (stats.put + stats.list) as f64 * DOLLARS_PER_PUT_OR_LIST + stats.get as f64 * DOLLARS_PER_GET
}
