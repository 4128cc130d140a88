//! `status`: what each node says about itself, or who owns one database.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Context;
use bucket::{Bucket, ClassReport};
use host::Host;
use node::{Need, NodeStatus, Role, Target};
use protocol::{Clock, Directory, Retention, ShardId, Timestamp, Tuning};
use serde_json::json;

use crate::{
    location::{Location, visitor},
    promote::{OldPrimary, lacking, spell},
};

/// A healthy decision takes two bucket round trips. Shorter waits are not worth a line.
const LONG_DOUBT_MS: u64 = 1000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// How many databases to show, busiest first. In JSON, how many of each node's
    #[arg(long, env = "BUCKETBOUND_DATABASES", default_value_t = 5)]
    databases: usize,
    /// Show only who owns this database
    #[arg(long, env = "BUCKETBOUND_DATABASE", value_name = "NAME")]
    database: Option<String>,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

/// Each one's address, and its status if it answered.
type Nodes = [(String, Option<NodeStatus>)];

pub async fn run(args: Args) -> anyhow::Result<()> {
    let host = Host::real();
    let bucket = args.location.open_cluster(&host).await?;
    let show = async {
        let most = if args.database.is_some() { usize::MAX } else { args.databases };
        let visitor = visitor(&host, &bucket).await?;
        let (mut nodes, roles) = tokio::join!(visitor.statuses(most), visitor.roles());
        let map = MapStatus::of(roles);
        nodes.sort_by(|one, other| one.0.cmp(&other.0));
        if let Some(name) = &args.database {
            return show_database(&bucket, &nodes, name, args.json).await;
        }
        let (standby, old_primary) =
            tokio::try_join!(Standby::read(&host, &bucket), OldPrimary::read(&host, &bucket))?;
        standby.iter().filter(|_| !args.json).for_each(Standby::show);
        old_primary
            .iter()
            .filter(|_| !args.json)
            .filter_map(OldPrimary::warning)
            .for_each(|it| println!("{it}\n"));
        let is_fenced = protocol::retirement::progress(&bucket).await;
        match is_fenced.filter(|_| !args.json) {
            Some(true) => {
                println!("A standby has taken this cluster's place. It is fenced, and takes no writes.\n")
            }
            Some(false) => println!(
                "This cluster is being fenced. If that was cut short, run `promote --fence` again.\n"
            ),
            None => {}
        }
        if args.json {
            let entries = nodes.iter().map(|(address, status)| json!({"address": address, "status": status}));
            let dollars: f64 = answering(&nodes).map(|node| node.requests.dollars()).sum();
            let history = History::read(&host, &bucket, &nodes).await?;
            println!(
                "{:#}",
                json!({"nodes": entries.collect::<Vec<_>>(), "dollars": dollars, "history": history, "map": map, "standby": standby, "old_primary": old_primary, "fenced": is_fenced == Some(true)})
            );
        } else if nodes.is_empty() {
            if let Err(why) = Target::new(&host, &bucket).standing().await?.expect_cluster() {
                println!("{}: {why}.", args.location.place());
            }
            println!("No node is running.");
        } else {
            show_nodes(&nodes);
            map.iter().for_each(MapStatus::show);
            show_busiest(&nodes, args.databases);
            show_doubts(&nodes);
            show_requests(&nodes);
            show_flow(&nodes);
            History::read(&host, &bucket, &nodes).await?.show();
        }
        Ok(())
    };
    host.timeout(Duration::from_secs(15), show).await.context("the bucket does not answer")?
}

fn answering(nodes: &Nodes) -> impl Iterator<Item = &NodeStatus> {
    nodes.iter().filter_map(|(_, status)| status.as_ref())
}

fn show_nodes(nodes: &Nodes) {
    println!(
        "{:<22} {:<16} {:>9} {:>7} {:>8} {:>8}",
        "node", "incarnation", "databases", "tx/s", "log lag", "in doubt"
    );
    for (address, status) in nodes {
        let Some(NodeStatus {
            incarnation,
            shards,
            transactions_per_second: load,
            log_lag_ms,
            in_doubt,
            trouble,
            ..
        }) = status
        else {
            println!("{address:<22} does not answer");
            continue;
        };
        let trouble = trouble.as_ref().map_or(String::new(), |trouble| format!("  {trouble}"));
        println!(
            "{address:<22} {incarnation:<16} {shards:>9} {load:>7} {log_lag_ms:>5} ms {in_doubt:>8}{trouble}"
        );
    }
}

fn show_busiest(nodes: &Nodes, most: usize) {
    let mut busiest: Vec<_> =
        answering(nodes).flat_map(|node| node.busiest.iter().map(move |it| (it, node))).collect();
    busiest.sort_by(|one, other| other.0.transactions_per_second.total_cmp(&one.0.transactions_per_second));
    println!("\n{:<22} {:<22} {:>7} {:>7}", "busiest databases", "owner", "epoch", "tx/s");
    for (it, node) in busiest.into_iter().take(most) {
        println!(
            "{:<22} {:<22} {:>7} {:>7.0}",
            it.database, node.address, it.epoch, it.transactions_per_second
        );
    }
}

fn show_doubts(nodes: &Nodes) {
    for node in answering(nodes).filter(|node| node.longest_doubt_ms >= LONG_DOUBT_MS) {
        println!("\n{} is waiting for decisions:", node.address);
        for it in node.doubts.iter().take(5).filter(|it| it.waited_ms >= LONG_DOUBT_MS) {
            println!(
                "  {} ms for transaction {} of {}, in term {} of {}",
                it.waited_ms, it.serial, it.coordinator, it.term, it.sequencer
            );
        }
    }
}

fn show_requests(nodes: &Nodes) {
    println!(
        "\n{:<22} {:>12} {:>10} {:>10}   since each node started",
        "bucket requests", "count", "a second", "dollars"
    );
    for (index, (kind, ..)) in bucket::Counts::default().priced().into_iter().enumerate() {
        let (mut count, mut rate, mut dollars) = (0, 0.0, 0.0);
        for node in answering(nodes) {
            let (_, its_count, its_dollars) = node.requests.priced()[index];
            (count, dollars) = (count + its_count, dollars + its_dollars);
            rate += its_count as f64 / node.uptime_seconds.max(1) as f64;
        }
        println!("{kind:<22} {count:>12} {rate:>10.1} {dollars:>10.4}");
    }
}

fn show_flow(nodes: &Nodes) {
    println!(
        "\n{:<22} {:>12} {:>10} {:>10} {:>10}",
        "by class", "queued", "in flight", "repeated", "refused"
    );
    for (index, class) in bucket::Class::ALL.into_iter().enumerate() {
        let sum = |value: fn(&ClassReport) -> u64| -> u64 {
            answering(nodes).filter_map(|node| node.flow.classes.get(index)).map(|(_, it)| value(it)).sum()
        };
        let (queued, in_flight) = (sum(|it| it.queued as u64), sum(|it| it.in_flight as u64));
        let (name, repeated, refused) = (class.name(), sum(|it| it.repeated), sum(|it| it.refused));
        println!("{name:<22} {queued:>12} {in_flight:>10} {repeated:>10} {refused:>10}");
    }
    for NodeStatus { address, flow, waiting_writers, .. } in answering(nodes) {
        if let Some((limit, Some(value))) = flow.limits.iter().find(|(limit, _)| flow.binding == Some(*limit))
        {
            println!("{address} is held to its {} of {value}.", limit.name());
        }
        if *waiting_writers > 0 {
            println!("{address} has {waiting_writers} writes waiting for the bucket to catch up.");
        }
    }
}

/// Who owns, and why.
#[derive(serde::Serialize)]
struct MapStatus {
    /// Neither is there while every node owns because no map has been needed.
    number: Option<u64>,
    reason: Option<String>,
    /// Those of the last few maps, by their numbers.
    reasons: BTreeMap<u64, String>,
    owners: Vec<String>,
    spares: Vec<String>,
    /// How many groups it places elsewhere than they hash to, and how many it has in its order of locks.
    placed_groups: usize,
    ordered_groups: usize,
    nodes: Vec<Measured>,
    nodes_needed: Need,
}

/// What a node has reported for the map.
#[derive(serde::Serialize)]
struct Measured {
    address: String,
    role: &'static str,
    is_sequencer: bool,
    groups: u16,
    leaving_groups: u16,
    transactions_per_second: u32,
    load_percent: u16,
    busy_percent: u16,
    cache_percent: u16,
    /// What its threads lost to stalls in each of the last seconds, newest first, and on average.
    stalls_ms: [u16; 5],
    mean_stall_ms: f32,
}

impl Measured {
    fn of(address: &str, role: &Role) -> Self {
        let it = role.workload;
        Self {
            address: address.into(),
            role: match (role.is_spare, role.is_late) {
                (false, _) => "owner",
                (true, false) => "spare",
                (true, true) => "late",
            },
            is_sequencer: role.is_sequencer,
            groups: it.groups,
            leaving_groups: it.leaving,
            transactions_per_second: it.rate,
            load_percent: it.load,
            busy_percent: it.busy,
            cache_percent: it.fullness,
            stalls_ms: it.lateness.last,
            mean_stall_ms: it.lateness.mean,
        }
    }

    fn show(&self) {
        let Self {
            address,
            role,
            groups,
            leaving_groups,
            load_percent,
            busy_percent,
            cache_percent,
            mean_stall_ms,
            ..
        } = self;
        let stalls = self.stalls_ms.map(|it| format!("{it:>4}")).concat();
        let sequencer = if self.is_sequencer { "  sequencer" } else { "" };
        println!(
            "{address:<22} {role:<5} {groups:>6} {leaving_groups:>7} {load_percent:>4}% {busy_percent:>4}% {cache_percent:>4}% \
             {mean_stall_ms:>7.1} ms {stalls}{sequencer}"
        );
    }
}

impl MapStatus {
    fn of(roles: BTreeMap<String, Role>) -> Option<Self> {
        let newest =
            roles.values().map(|it| it.map.clone()).max_by_key(|map| map.as_ref().map(|it| it.number))?;
        let (layout, reasons) =
            newest.as_ref().map(|it| (it.layout.clone(), it.reasons.clone())).unwrap_or_default();
        let those = |are_spare| {
            roles.iter().filter(|(_, it)| it.is_spare == are_spare).map(|(it, _)| it.clone()).collect()
        };
        Some(Self {
            number: newest.map(|it| it.number),
            reason: reasons.values().next_back().cloned(),
            reasons,
            owners: those(false),
            spares: those(true),
            placed_groups: layout.places.len(),
            ordered_groups: layout.lock_order.len(),
            nodes: roles.iter().map(|(address, role)| Measured::of(address, role)).collect(),
            nodes_needed: Need::of(roles.values().map(|it| it.workload)),
        })
    }

    fn show(&self) {
        println!("\n{:<22} role  groups leaving  load  busy cache stalls a s  in the last 5 s", "map");
        self.nodes.iter().for_each(Measured::show);
        if self.number.is_none() {
            println!("There is no map, so every node owns databases.");
        }
        for (number, reason) in &self.reasons {
            println!("Map {number} was written because {reason}.");
        }
        let Need { processors, caches } = self.nodes_needed;
        println!("Nodes needed: {processors} for the load, and {caches} to cache the open databases.");
    }
}

/// How far behind a standby is, by this machine's clock.
#[derive(serde::Serialize)]
struct Standby {
    /// The moment that a promotion would give.
    shipped: String,
    shipped_lag_seconds: f64,
    /// Its nodes have yet to apply what came after this.
    applied: String,
    applied_lag_seconds: f64,
    is_being_promoted: bool,
    is_drill: bool,
    /// The databases that it cannot serve, as they have not been shipped whole.
    lacks: Vec<String>,
}

impl Standby {
    async fn read(host: &Host, bucket: &Bucket) -> anyhow::Result<Option<Self>> {
        let target = Target::new(host, bucket);
        let Some(windows) = target.windows().await? else { return Ok(None) };
        let (applied, shipped) = (windows.backlog().await?.applied, windows.newest().await?);
        let lag = |moment| Timestamp::from_micros(host.wall_micros()).since(moment).as_secs_f64();
        Ok(Some(Self {
            shipped: spell(shipped.through),
            shipped_lag_seconds: lag(shipped.through),
            applied: spell(applied.through),
            applied_lag_seconds: lag(applied.through),
            is_being_promoted: shipped.is_final,
            is_drill: target.is_drill().await? == Some(true),
            lacks: lacking(bucket).await,
        }))
    }

    fn show(&self) {
        let Self { shipped, shipped_lag_seconds, applied, applied_lag_seconds, .. } = self;
        println!(
            "This is a standby. It has been shipped up to {shipped}, which is {shipped_lag_seconds:.1} s ago."
        );
        println!("Its nodes have applied up to {applied}, which is {applied_lag_seconds:.1} s ago.");
        if !self.lacks.is_empty() {
            println!(
                "It lacks these databases, until `ship` can send them again: {}.",
                self.lacks.join(", ")
            );
        }
        if self.is_drill {
            println!("It is a drill, so its promotion stops no primary.");
        }
        if self.is_being_promoted {
            println!("It has been promoted, and takes clients once they have applied the rest.");
        }
        println!();
    }
}

/// What is kept only so that the past can be read. A database that has lost its owner counts again once it has another.
#[derive(serde::Serialize)]
struct History {
    retention_seconds: u64,
    bytes: u64,
    dollars_a_month: f64,
}

impl History {
    async fn read(host: &Host, bucket: &Bucket, nodes: &Nodes) -> anyhow::Result<Self> {
        let policy = Retention::new(host, bucket, &Clock::new(host), &Tuning::default()).newest().await?;
        let bytes = answering(nodes).map(|node| node.history_bytes).sum();
        let dollars_a_month = bytes as f64 * bucket::DOLLARS_PER_BYTE_MONTH;
        Ok(Self { retention_seconds: policy.period.as_secs(), bytes, dollars_a_month })
    }

    fn show(&self) {
        println!(
            "\nHistory is kept for {}. It takes about {}, which costs {:.2} dollars a month.",
            humantime::format_duration(Duration::from_secs(self.retention_seconds)),
            indicatif::HumanBytes(self.bytes),
            self.dollars_a_month
        );
    }
}

/// The lease says who owns it, even if that node has never opened it.
async fn show_database(bucket: &Bucket, nodes: &Nodes, name: &str, json: bool) -> anyhow::Result<()> {
    let shard = ShardId(name.into());
    let directory =
        Directory::newest(bucket, shard.group()).await?.filter(|it| it.records.contains_key(&shard));
    let Directory { epoch, lease, .. } =
        directory.with_context(|| format!("database \"{name}\" has never existed"))?;
    let (epoch, holder) = (epoch.0, lease.holder.to_string());
    let owner = answering(nodes).find(|node| node.incarnation == holder);
    let open = owner.and_then(|node| node.busiest.iter().find(|it| it.database == name));
    let address = owner.map(|node| &node.address);
    let rate = open.map_or(0.0, |it| it.transactions_per_second);
    if json {
        let said = json!({"database": name, "epoch": epoch, "holder": holder, "owner": address, "transactions_per_second": rate});
        println!("{said:#}");
    } else if let Some(address) = address {
        println!("{name} is owned by {address} ({holder}) in epoch {epoch}, and has {rate:.0} tx/s.");
    } else {
        println!("{name} was held in epoch {epoch} by {holder}, which does not answer.");
        println!("Once that node is gone, the next request for the database gives it a new owner.");
    }
    Ok(())
}
