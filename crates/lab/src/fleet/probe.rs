//! The least that a transaction could take on these machines, measured beside each stage.
//!
//! A datagram makes a transaction's hops between machines that are drawn at random, and its waits for the bucket.
//! It takes no lock, waits for no batch, and does no work.

use std::{
    collections::{BTreeMap, HashMap},
    fmt::Write,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use ::bucket::Store;
use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stores::S3Store;
use tokio::{
    net::{UdpSocket, lookup_host},
    sync::oneshot,
    time::{Instant, sleep_until, timeout},
};

use super::Fleet;
use crate::{
    bench::{Kind, meter::Durations, report::StageReport},
    bucket,
};

const KINDS: [Kind; 3] = [Kind::Read, Kind::Write, Kind::Payment];
/// Of each kind, from all generators together.
const TRIPS_A_SECOND: u32 = 30;
/// A log goes on once two of its objects are stored, and has others on their way.
const ASKED: usize = 3;
const AWAITED: usize = 2;
static BODY: [u8; 4096] = [0; 4096];
const LOST_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Step {
    /// To one of the --node-hosts.
    Hop(usize),
    Get,
    Put,
    /// To one of the --generator-hosts.
    Return(usize),
    /// The trip of this number is over.
    End(u64),
}

/// The steps between a client's sending and the last hop back to it.
fn route(kind: Kind, [gateway, owner, other, sequencer]: [usize; 4]) -> Vec<Step> {
    let [gateway, owner, other, sequencer] = [gateway, owner, other, sequencer].map(Step::Hop);
    let at_the_owner = match kind {
        Kind::Read => vec![Step::Get],
        Kind::Payment => vec![other, owner, other, Step::Put, owner, sequencer, Step::Put, owner],
        _ => vec![Step::Put],
    };
    [vec![gateway, owner], at_the_owner, vec![gateway]].concat()
}

/// One machine's end of all trips.
pub struct Probe {
    socket: UdpSocket,
    nodes: Vec<SocketAddr>,
    generators: Vec<SocketAddr>,
    /// Each machine keeps to a few, so that its connections stay open as a log's do.
    servers: Vec<S3Store>,
    awaited: Mutex<HashMap<u64, oneshot::Sender<()>>>,
}

impl Probe {
    pub async fn new(fleet: &Fleet) -> Result<Arc<Self>> {
        let (args, port) = (&fleet.args, fleet.args.first_port);
        let resolve = async |hosts: &[String]| {
            let mut addresses = Vec::new();
            for host in hosts {
                let found = lookup_host((&**host, port)).await.ok();
                let address = found.into_iter().flatten().find(SocketAddr::is_ipv4);
                addresses.push(address.with_context(|| format!("{host} has no IPv4 address"))?);
            }
            anyhow::Ok(addresses)
        };
        let first = ASKED * fleet.ours(&args.node_hosts).next().unwrap_or(0);
        let server = |number: usize| {
            let variables = bucket::variables(&fleet.bucket_url(number % args.bucket_hosts.len()), "probe");
            S3Store::with_variables(&format!("s3://probe/{}-{number}", args.host), variables)
        };
        let socket = UdpSocket::bind(fleet.listen(port)).await;
        Ok(Arc::new(Self {
            socket: socket.with_context(|| format!("cannot listen for datagrams on port {port}"))?,
            nodes: resolve(&args.node_hosts[..args.node_hosts.len().min(fleet.nodes)]).await?,
            generators: resolve(&args.generator_hosts).await?,
            servers: (first..first + ASKED)
                .map(server)
                .collect::<Result<_, _>>()
                .map_err(anyhow::Error::msg)?,
            awaited: Mutex::default(),
        }))
    }

    /// Never returns.
    pub async fn relay(self: Arc<Self>) {
        let mut datagram = [0; 1024];
        loop {
            let Ok(length) = self.socket.recv(&mut datagram).await else { continue };
            let Ok(steps) = serde_json::from_slice::<Vec<Step>>(&datagram[..length]) else { continue };
            let probe = self.clone();
            tokio::spawn(async move { probe.follow(&steps).await });
        }
    }

    /// Takes the steps up to the next hop. `None` means that the trip is lost.
    async fn follow(&self, steps: &[Step]) -> Option<()> {
        for (index, &step) in steps.iter().enumerate() {
            let to = match step {
                Step::Hop(machine) => self.nodes.get(machine)?,
                Step::Return(generator) => self.generators.get(generator)?,
                Step::End(number) => return self.awaited.lock().remove(&number)?.send(()).ok(),
                Step::Get | Step::Put => {
                    self.wait_for_the_bucket(step).await?;
                    continue;
                }
            };
            let rest = serde_json::to_vec(&steps[index + 1..]).ok()?;
            return self.socket.send_to(&rest, to).await.ok().map(drop);
        }
        None
    }

    async fn wait_for_the_bucket(&self, step: Step) -> Option<()> {
        // To drop the slowest request would close its connection.
        let ask = |server: &S3Store| match step {
            Step::Get => {
                let reply = server.get("fence", None);
                tokio::spawn(async { timeout(LOST_AFTER, reply).await.is_ok_and(|it| it.is_ok()) })
            }
            _ => {
                let reply = server.put("batch", BODY.as_slice().into());
                tokio::spawn(async { timeout(LOST_AFTER, reply).await.is_ok_and(|it| it.is_ok()) })
            }
        };
        let mut replies = FuturesUnordered::from_iter(self.servers.iter().map(ask));
        for _ in 0..AWAITED {
            while !replies.next().await?.ok()? {}
        }
        Some(())
    }

    /// One generator's share of the trips, from now on.
    pub async fn measure(&self, generator: usize, length: Duration) -> Trips {
        let (began, gap) =
            (Instant::now(), Duration::from_secs(self.generators.len() as u64) / TRIPS_A_SECOND);
        let trip = async |(kind, round): (Kind, u32)| {
            let due = began + gap.mul_f64(f64::from(round) + rand::random::<f64>());
            sleep_until(due).await;
            let (number, (sender, has_returned)) = (rand::random(), oneshot::channel());
            self.awaited.lock().insert(number, sender);
            let mut steps = route(kind, [(); 4].map(|()| rand::random_range(0..self.nodes.len())));
            steps.extend([Step::Return(generator), Step::End(number)]);
            self.follow(&steps).await;
            (kind, timeout(LOST_AFTER, has_returned).await.ok().map(|_| due.elapsed()))
        };
        let rounds = 0..length.div_duration_f64(gap) as u32;
        let mut trips = Trips::default();
        for (kind, took) in join_all(rounds.flat_map(|round| KINDS.map(|kind| (kind, round))).map(trip)).await
        {
            match took {
                Some(took) => trips.took.entry(kind).or_default().record(took),
                None => trips.lost += 1,
            }
        }
        trips
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Trips {
    took: BTreeMap<Kind, Durations>,
    lost: u64,
}

impl Trips {
    pub fn add(&mut self, other: &Self) {
        other.took.iter().for_each(|(&kind, took)| self.took.entry(kind).or_default().add(took));
        self.lost += other.lost;
    }

    pub fn beside(&self, stage: &StageReport) -> String {
        let mut text = format!("  a probe that does no work ({} trips lost):\n", self.lost);
        for (kind, took) in &self.took {
            let (probe, ours) = (took.percentiles(), stage.latency.get(kind).map_or(0.0, |it| it.p99_ms));
            let _ = writeln!(
                text,
                "  {:<10}{:>10}{:>9.1}{:>9.1}{:>9.1}{:>9.1}{:>9.1}  the stage's p99 is {:.1} times that",
                kind.name(),
                probe.count,
                probe.p50_ms,
                probe.p90_ms,
                probe.p99_ms,
                probe.p999_ms,
                probe.max_ms,
                ours / probe.p99_ms
            );
        }
        text
    }
}
