//! The system under test: nodes or a PostgreSQL, which we have started or been told of.

use std::{fs, sync::Arc};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tempfile::TempDir;

use super::{
    faults::Fault,
    options::{Options, TargetOptions},
    pool::{Dialect, Servers},
    rival,
};
use crate::{
    bucket::Control,
    chaos::Wires,
    client::Login,
    cluster::{self, Cache, Cluster, Storage},
    postgres::Postgres,
};

pub struct Target {
    pub servers: Arc<Servers>,
    pub bucket: Option<Control>,
    ours: Option<Started>,
}

enum Started {
    Cluster { cluster: Box<Cluster>, wires: Option<Wires>, _directory: Option<TempDir> },
    Postgres(Postgres),
}

impl Target {
    pub async fn start(options: &Options) -> Result<Self> {
        let target = &options.target;
        let mut bucket = target.bucket_url.as_deref().map(Control::new);
        let (addresses, ours) = if let Some(nodes) = target.nodes {
            // Proxies cost processor time, so the nodes have them only if one is to be cut off.
            let has_cut = options.trouble.fault.iter().any(Fault::is_cut);
            let wires = if has_cut { Some(Wires::new(nodes.into()).await?) } else { None };
            let (cluster, directory) = start_cluster(target, nodes.into(), wires.as_ref()).await?;
            bucket = Some(cluster.control()?.clone());
            let addresses = cluster.sql_addresses().iter().map(ToString::to_string).collect();
            (addresses, Some(Started::Cluster { cluster: Box::new(cluster), wires, _directory: directory }))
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
        let mut servers = Servers::discover(addresses, login, target.isolation).await?;
        servers.settings = target.settings();
        Ok(Self { servers: Arc::new(servers), bucket, ours })
    }

    pub fn cluster(&self) -> Option<&Cluster> {
        match &self.ours {
            Some(Started::Cluster { cluster, .. }) => Some(cluster),
            _ => None,
        }
    }

    pub fn wires(&self) -> Option<&Wires> {
        match &self.ours {
            Some(Started::Cluster { wires, .. }) => wires.as_ref(),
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
        let rate = rate.unwrap_or(0).saturating_mul(if options.clients.interactive { 2 } else { 1 });
        options.clients.connections.unwrap_or(match self.servers.dialect {
            Dialect::Bucketbound => (rate / 20 * 3).min(most_connections()).max(256),
            Dialect::Postgres(_) => (rate / 10).clamp(64, 1_500),
        })
    }

    /// For loading and auditing, which are round trips for us and processor time for PostgreSQL.
    pub fn bulk_connections(&self, options: &Options) -> usize {
        match self.servers.dialect {
            Dialect::Bucketbound => {
                let share = 16_384 / options.data.generators.clamp(4, 64) as usize;
                (128 * self.servers.addresses.len()).min(share)
            }
            Dialect::Postgres(_) => options.clients.connections.unwrap_or(64).min(64) as usize,
        }
    }

    /// How many cores the servers have. Of those on other machines we know only that each has two or more.
    pub fn cores(&self) -> usize {
        let here = std::thread::available_parallelism().map_or(1, usize::from);
        if self.ours.is_some() { here } else { here.max(2 * self.servers.addresses.len()) }
    }

    /// Leaves the nodes with nothing but the bucket.
    pub async fn restart_cold(&self) -> Result<()> {
        let nodes = self.cluster().map(Cluster::nodes).unwrap_or_default();
        join_all(nodes.iter().map(|node| node.kill())).await;
        try_join_all(nodes.iter().map(|node| node.restart(Cache::Empty))).await.map(drop)
    }

    /// Those on this machine whose use we can read.
    pub fn processes(&self) -> Vec<(Role, u32)> {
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

/// One address has about 28,000 ports to call from. A thousand files are left for all else.
fn most_connections() -> u32 {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    files.unwrap_or(u64::MAX).saturating_sub(1000).min(28_000) as u32
}

async fn start_cluster(
    target: &TargetOptions,
    nodes: usize,
    wires: Option<&Wires>,
) -> Result<(Cluster, Option<TempDir>)> {
    let (path, temporary) = match &target.dir {
        Some(path) => (path.clone(), None),
        None => {
            let directory = tempfile::Builder::new().prefix("bucketbound-bench-").tempdir()?;
            (directory.path().to_owned(), Some(directory))
        }
    };
    let binary = target.binary.clone().map_or_else(std::env::current_exe, Ok)?;
    let mut options = cluster::Options::new(binary, path, nodes);
    options.storage = Storage::Local { latency: target.latency, capacity: target.capacity };
    for (index, node) in options.nodes.iter_mut().enumerate() {
        node.peer = wires.map(|wires| wires.peer_address(index));
        node.advertise = wires.map(|wires| wires.proxy_address(index).to_string());
        node.binary.clone_from(&target.node_binary);
        node.args =
            target.node_flags.iter().flat_map(|flags| flags.split_whitespace()).map(Into::into).collect();
        node.env.extend(target.password.clone().map(|password| ("BUCKETBOUND_PASSWORD".into(), password)));
    }
    Ok((Cluster::start(options).await?, temporary))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Server,
    Bucket,
    Generator,
}
