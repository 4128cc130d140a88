//! This machine's nodes, and the faults that they suffer.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::{
    Fleet,
    marks::Step,
    stages::{Fault, Stage},
};
use crate::{
    bucket,
    cluster::{Process, words},
};

/// Returns when the run is over, even on a machine that has no nodes.
pub async fn run(fleet: &Fleet) -> Result<()> {
    let ours = (0..fleet.nodes).filter(|&index| fleet.node_host(index) == fleet.args.host);
    let nodes = ours.map(|index| Node::start(fleet, index)).collect::<Result<Vec<_>>>()?;
    try_join_all(nodes.iter().map(|node| node.process.ready())).await?;
    for (number, &stage) in fleet.args.stages.iter().enumerate().filter(|_| !nodes.is_empty()) {
        let (begins, warm_up) =
            (fleet.marks.wait(Step::Stage(number)).await?, fleet.args.bench.traffic.warm_up);
        let mut victim = None;
        if stage.fault == Fault::Kill {
            if nodes[0].index == 0 {
                sleep_until(begins + warm_up / 2).await;
                fleet.marks.set(Step::Victim(number), &name(busiest_owner(fleet).await)).await?;
            }
            victim = Some(fleet.marks.wait_for_name(Step::Victim(number)).await?);
        }
        sleep_until(begins + warm_up).await;
        // Counted from the last, so that a node is seldom struck twice.
        let rank = |node: &Node| match &victim {
            Some(victim) => usize::from(*victim != node.name),
            None => (2 * fleet.nodes - 1 - node.index - number % fleet.nodes) % fleet.nodes,
        };
        try_join_all(nodes.iter().map(|node| node.suffer(stage, rank(node)))).await?;
    }
    fleet.marks.wait(Step::Audited).await.map(drop)
}

pub async fn sleep_until(time: SystemTime) {
    sleep(time.duration_since(SystemTime::now()).unwrap_or_default()).await;
}

fn name(index: usize) -> String {
    format!("node-{index}")
}

/// Of those that answer promptly.
async fn busiest_owner(fleet: &Fleet) -> usize {
    let http = bucket::plain_http();
    let rate = async |index| {
        let figures = timeout(Duration::from_secs(1), fleet.metrics(index).read(&http)).await.ok()?.ok()?;
        figures.into_iter().find(|(name, _)| name == "owner_rate").map(|(_, rate)| (rate as u64, index))
    };
    join_all((0..fleet.nodes).map(rate)).await.into_iter().flatten().max().map_or(0, |(_, index)| index)
}

struct Node {
    index: usize,
    name: String,
    process: Process,
    cache_dir: PathBuf,
}

impl Node {
    fn start(fleet: &Fleet, index: usize) -> Result<Self> {
        let (name, target, host) = (name(index), &fleet.args.bench.target, fleet.node_host(index));
        let (cache_dir, [sql, peer, http]) = (fleet.dir.join(&name), fleet.node_ports(index));
        let binary = target.node_binary.as_ref().unwrap_or(&fleet.binary).display();
        let mut argv = words(&[&binary, &"node", &"--bucket", &"s3://bucketbound/fleet"]);
        argv.extend(words(&[&"--listen", &fleet.listen(sql), &"--http-listen", &fleet.listen(http)]));
        argv.extend(words(&[
            &"--peer-listen",
            &fleet.listen(peer),
            &"--advertise",
            &format!("{host}:{peer}"),
        ]));
        argv.extend(words(&[&"--cache-dir", &cache_dir.display()]));
        argv.extend(target.node_flags.iter().flat_map(|flags| flags.split_whitespace()).map(Into::into));

        let mut env = BTreeMap::from(bucket::variables(&fleet.bucket_url(0), &name));
        let servers = Vec::from_iter((0..fleet.args.bucket_hosts.len()).map(|it| fleet.bucket_url(it)));
        env.insert("BUCKETBOUND_BUCKET_SERVERS".into(), servers.join(","));
        env.extend(target.password.clone().map(|password| ("BUCKETBOUND_PASSWORD".into(), password)));
        // A CRC then stands in for SHA-256, which S3 has processors of its own to check, and our servers have not.
        env.insert("AWS_UNSIGNED_PAYLOAD".into(), "true".into());
        let process = fleet.spawn(&name, argv, env, sql)?;
        fleet.recorder.watch(&name, fleet.metrics(index));
        Ok(Self { index, name, process, cache_dir })
    }

    async fn suffer(&self, stage: Stage, rank: usize) -> Result<()> {
        let Self { name, process, cache_dir, .. } = self;
        match stage.fault {
            Fault::Pause if rank == 0 => {
                tracing::info!("pausing {name}");
                process.pause().await;
                sleep(stage.length / 3).await;
                process.resume();
            }
            Fault::Kill | Fault::Loss if rank.is_multiple_of(10) => {
                tracing::info!("killing {name}");
                process.kill().await;
            }
            Fault::Restart => {
                tracing::info!("restarting {name}");
                process.kill().await;
                // Deleting gigabytes takes seconds, which a new machine would not spend.
                let old = cache_dir.with_extension("old");
                tokio::fs::rename(cache_dir, &old).await?;
                process.respawn().await?;
                process.ready().await?;
                tracing::info!("{name} accepts clients");
                tokio::fs::remove_dir_all(old).await?;
            }
            _ => {}
        }
        Ok(())
    }
}
