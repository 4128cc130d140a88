//! `verify`: everything in a stopped cluster's bucket, without writing to it.
//!
//! First each object by itself, then the objects against each other, and then each database as its
//! next owner would recover it, with its history as far back as it may be read.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use bucket::{Bucket, FORMAT_KEY, Listed, envelope::Corrupt};
use futures::{StreamExt, stream};
use host::{Host, Map, Set};
use node::{ClusterKey, Inspector, Target, Writers, until_heartbeat};
use pages::{PAGE_SIZE, PageError, SnapshotName};
use parking_lot::Mutex;
use protocol::{Audit, Damage, Epoch, ShardId, SnapshotId, keys};
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::{
    export::unwrap_page_error,
    identity::Identity,
    location::{Location, visitor},
    progress,
};

/// Objects, or databases, in progress at once: no more than so many, nor so many bytes.
const AT_ONCE: usize = 512;
const BYTES_AT_ONCE: usize = 512 << 20;
/// What one of them counts for at most. A larger database is streamed.
const STREAMED_BYTES: u64 = 128 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Where databases are put while SQLite checks them. It needs room for the four largest
    #[arg(long, env = "BUCKETBOUND_SCRATCH", default_value_os_t = std::env::temp_dir(), value_name = "DIR")]
    scratch: PathBuf,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

#[derive(Default, Serialize)]
struct Report {
    objects: usize,
    bytes: u64,
    /// Keys that are none of ours. They do no harm.
    strays: Vec<String>,
    prepares: usize,
    /// Those whose decision no log had noted, so that its term decided it.
    prepares_decided_by_terms: usize,
    databases: usize,
    /// Names without a database: dropped, or never committed.
    empty_names: usize,
    /// Those of them for which a large first transaction has left pages. They do no harm.
    unfinished: BTreeSet<String>,
    problems: Vec<Problem>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Problem {
    /// A key, or the folder in which something is amiss.
    object: String,
    /// The database that cannot be served because of it, where that is how it was found.
    database: Option<String>,
    problem: String,
}

impl From<Corrupt> for Problem {
    fn from(Corrupt { key, problem }: Corrupt) -> Self {
        Self { object: key, database: None, problem }
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    const ADVICE: &str = "stop every node, or verify a copy of the bucket";
    let host = Host::real();
    let bucket = args.location.open_cluster(&host).await?;
    // Without the key we cannot ask, and it will be reported below.
    if let Ok(visitor) = visitor(&host, &bucket).await
        && let Some(address) = visitor.serving().await
    {
        bail!("the node at {address} is running: {ADVICE}");
    }
    // A node may be running where we cannot dial it. One heartbeat could be the last of a node that was just killed.
    let running = async {
        until_heartbeat(&host, &bucket).await;
        until_heartbeat(&host, &bucket).await;
    };
    let listed = list_everything(&bucket).await;
    let report = tokio::select! {
        report = examine(&args, &host, bucket.clone(), listed.clone()) => report?,
        () = running => bail!("a node is running, though it does not answer: {ADVICE}"),
    };
    let is_meaningful = report.problems.is_empty() || list_everything(&bucket).await == listed;
    ensure!(is_meaningful, "the bucket has changed meanwhile, so a node or a backup is running: {ADVICE}");

    match args.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => print(&report),
    }
    let bad: BTreeSet<_> = report.problems.iter().map(|problem| &problem.object).collect();
    ensure!(bad.is_empty(), "objects that are damaged or missing: {}", bad.len());
    Ok(())
}

async fn examine(args: &Args, host: &Host, bucket: Bucket, listed: Vec<Listed>) -> anyhow::Result<Report> {
    let scratch = tempfile::tempdir_in(&args.scratch);
    let scratch = scratch.with_context(|| format!("cannot write in {}", args.scratch.display()))?;

    let mut report = Report::default();
    report.problems.extend(missing_from_backup(&Target::new(host, &bucket), &listed).await?);
    if let Some(windows) = Target::new(host, &bucket).windows().await? {
        report
            .problems
            .extend(windows.check().await.err().map(|it| blame(it.into())).transpose()?.map(Problem::from));
    }
    let begun = shards_with_pages(listed.iter().filter(|object| !pages::implies_commit(&object.key)));
    let stored = listed.iter().map(|object| object.key.clone()).collect();
    let audit = check_objects(bucket, listed, &mut report).await?;
    let inspector = args.location.inspector(host).await?;
    decide_prepares(&audit, &inspector, &mut report).await;
    check_databases(audit, inspector, stored, &begun, scratch.path(), &mut report).await?;
    report.problems.sort();
    Ok(report)
}

async fn list_everything(bucket: &Bucket) -> Vec<Listed> {
    let hashed = (0..=u8::MAX).map(|hash| format!("{hash:02x}/"));
    let folders: Vec<_> = hashed.chain([keys::NODES.into(), "cluster/".into()]).collect();
    let bar = progress::bar("Listing", "pos", folders.len() as u64);
    let listings = stream::iter(&folders).map(|folder| bucket.list(folder, None)).buffer_unordered(AT_ONCE);
    let mut listed = listings.inspect(|_| bar.inc(1)).concat().await;
    // A node that dies while it probes the bucket leaves these.
    listed.retain(|object| kind(object) != "probe");
    // In the order of their keys, they would all be under one prefix at a time, and S3 would throttle us.
    listed.sort_by_cached_key(|object| (bucket::spread(&object.key), object.key.clone()));
    listed
}

/// A backup has no logs to say that a database had a snapshot. Its record does.
async fn missing_from_backup(target: &Target, listed: &[Listed]) -> anyhow::Result<Vec<Problem>> {
    let mut manifests = target.manifests().await?;
    let present: BTreeSet<_> = listed.iter().map(|object| &object.key).collect();
    manifests.retain(|either| !either.iter().any(|key| present.contains(key)));
    Ok(manifests
        .iter()
        .map(|[key, _]| Corrupt::new(key, "it is missing, though a backup names it").into())
        .collect())
}

fn kind(object: &Listed) -> &str {
    object.key.split('/').nth(1).unwrap_or_default()
}

/// Waits until there is memory for so many bytes.
async fn room(budget: &Semaphore, bytes: u64) -> tokio::sync::SemaphorePermit<'_> {
    budget.acquire_many(bytes.min(STREAMED_BYTES) as u32).await.expect("never closed")
}

fn newest_snapshots(listed: &[Listed]) -> Map<ShardId, SnapshotId> {
    let mut snapshots: Map<ShardId, SnapshotId> = Map::default();
    for Listed { key, .. } in listed.iter().filter(|object| kind(object) == "history") {
        if let Some((shard, SnapshotName { epoch, count })) =
            keys::uploader_of(key).zip(SnapshotName::from_key(key))
        {
            let id = SnapshotId { epoch: Epoch(epoch), count };
            snapshots.entry(shard).and_modify(|newest| *newest = id.max(*newest)).or_insert(id);
        }
    }
    snapshots
}

fn shards_with_pages<'a>(listed: impl Iterator<Item = &'a Listed>) -> BTreeSet<ShardId> {
    let uploader =
        |key: &str| keys::uploader_of(key).filter(|shard| pages::is_upload(&keys::shard(shard), key));
    listed.filter_map(|object| uploader(&object.key)).collect()
}

struct ObjectChecker {
    bucket: Bucket,
    audit: Mutex<Audit>,
    budget: Semaphore,
}

impl ObjectChecker {
    /// Whether the object is one of ours.
    async fn check(&self, Listed { key, size, .. }: &Listed) -> Result<bool, Corrupt> {
        let _room = room(&self.budget, *size).await;
        let body = self.bucket.get(key).await.ok_or_else(|| Corrupt::new(key, "it vanished while we ran"))?;
        match key.as_str() {
            FORMAT_KEY => Ok(true),
            ClusterKey::OBJECT => ClusterKey::decode(&body).map(|_| true),
            Identity::OBJECT => Identity::decode(&body).map(|_| true),
            _ if Writers::is_registration(key) => Ok(true),
            _ => Ok(Target::check_object(key, &body)?
                || pages::check_object(key, &body)?
                || self.audit.lock().show(key, &body)?),
        }
    }
}

async fn check_objects(bucket: Bucket, listed: Vec<Listed>, report: &mut Report) -> anyhow::Result<Audit> {
    (report.objects, report.bytes) = (listed.len(), listed.iter().map(|object| object.size).sum());
    let snapshots = newest_snapshots(&listed);
    let committed = shards_with_pages(listed.iter().filter(|object| pages::implies_commit(&object.key)));
    if !listed.iter().any(|object| object.key == ClusterKey::OBJECT) {
        report.problems.push(Corrupt::new(ClusterKey::OBJECT, "it is missing").into());
    }

    let (budget, mut audit) = (Semaphore::new(BYTES_AT_ONCE), Audit::of(&listed));
    audit.has_held_backups = listed.iter().any(|object| Target::is_record(&object.key));
    let checker = Arc::new(ObjectChecker { bucket, audit: audit.into(), budget });
    let check = |object: Listed| {
        let checker = checker.clone();
        tokio::spawn(async move { (checker.check(&object).await, object) })
    };
    let bar = progress::bar("Checking objects", "bytes", report.bytes);
    let mut checks = stream::iter(listed).map(check).buffer_unordered(AT_ONCE);
    while let Some(checked) = checks.next().await {
        let (is_ours, Listed { key, size, .. }) = checked?;
        bar.inc(size);
        match is_ours {
            Ok(true) => {}
            Ok(false) => report.strays.push(key),
            Err(corrupt) => report.problems.push(corrupt.into()),
        }
    }
    let mut audit = std::mem::take(&mut *checker.audit.lock());
    committed.into_iter().for_each(|shard| audit.note_pages(shard));
    report.problems.extend(audit.gaps(&snapshots).into_iter().map(Problem::from));
    Ok(audit)
}

/// After all that logs have noted, so that even a damaged bucket gives each one decision.
async fn decide_prepares(audit: &Audit, inspector: &Inspector, report: &mut Report) {
    let mut unnoted = Vec::new();
    for (txn, decision) in audit.prepares() {
        report.prepares += 1;
        match decision {
            Some(decision) => inspector.resolver.decisions.learn(txn, decision),
            None => unnoted.push(txn),
        }
    }
    report.prepares_decided_by_terms = unnoted.len();
    report.problems.extend(inspector.resolver.resolve(unnoted).await.err().map(Problem::from));
}

/// `begun` has the shards with pages of a large first transaction, which may not have committed.
async fn check_databases(
    audit: Audit,
    inspector: Inspector,
    stored: Set<String>,
    begun: &BTreeSet<ShardId>,
    scratch: &Path,
    report: &mut Report,
) -> anyhow::Result<()> {
    let shards: BTreeSet<_> = audit.shards().chain(inspector.backed_up()).cloned().collect();
    let checker =
        Arc::new(DatabaseChecker { audit, inspector, stored, budget: Semaphore::new(BYTES_AT_ONCE) });
    let bar = progress::bar("Checking databases", "pos", shards.len() as u64);
    let check = |(number, shard): (usize, ShardId)| {
        let (checker, file) = (checker.clone(), scratch.join(number.to_string()));
        tokio::spawn(async move {
            let checked = checker.check(&shard, file).await;
            checker.inspector.release(&shard).await;
            (checked, shard)
        })
    };
    let mut checks = stream::iter(shards.into_iter().enumerate()).map(check).buffer_unordered(AT_ONCE);
    while let Some(checked) = checks.next().await {
        bar.inc(1);
        match checked? {
            (Ok(true), _) => report.databases += 1,
            (Ok(false), shard) => {
                report.empty_names += 1;
                report.unfinished.extend(begun.get(&shard).map(ShardId::to_string));
            }
            (Err(error), shard) => {
                report.problems.push(Problem { database: Some(shard.to_string()), ..blame(error)?.into() });
            }
        }
    }
    Ok(())
}

struct DatabaseChecker {
    audit: Audit,
    inspector: Inspector,
    stored: Set<String>,
    budget: Semaphore,
}

impl DatabaseChecker {
    /// Whether there is a database by this name.
    async fn check(&self, shard: &ShardId, file: PathBuf) -> anyhow::Result<bool> {
        let (image, version) = self.inspector.recover(shard).await.map_err(|trouble| match trouble {
            Damage::Missing(key) => PageError::Missing(key),
            Damage::Corrupt(corrupt) => PageError::Corrupt(corrupt),
        })?;
        self.audit.check_recovery(shard, version).map_err(PageError::Corrupt)?;
        let _room = room(&self.budget, u64::from(image.page_count()) * PAGE_SIZE as u64).await;
        self.inspector
            .audit_history(shard, self.audit.oldest_moment(), |key| self.stored.contains(key))
            .await?;
        if image.is_empty() {
            return Ok(false);
        }
        image.audit().await?;
        let file = tempfile::TempPath::try_from_path(file)?;
        image.export(&mut tokio::fs::File::create(&file).await?).await.map_err(unwrap_page_error)?;
        let findings = tokio::task::spawn_blocking(move || sql::file::check_integrity(&file)).await?;
        let problem = format!("SQLite's integrity check fails: {}", findings.join("; "));
        ensure!(findings.is_empty(), PageError::Corrupt(Corrupt::new(&keys::shard(shard), problem)));
        Ok(true)
    }
}

/// The object at fault, or the error itself if the fault is this machine's.
fn blame(error: anyhow::Error) -> anyhow::Result<Corrupt> {
    Ok(match error.downcast()? {
        PageError::Missing(key) => Corrupt::new(&key, "it is missing"),
        PageError::Corrupt(corrupt) => corrupt,
    })
}

fn print(report: &Report) {
    let Report { objects, bytes, prepares, databases, empty_names, .. } = report;
    println!("Read {objects} objects ({bytes} bytes), and found a decision for {prepares} prepares.");
    println!("Sound databases: {databases}. Names that hold no database: {empty_names}.");
    for name in &report.unfinished {
        println!("no database, only pages of a large first transaction: {name}");
    }
    report.strays.iter().for_each(|key| println!("not ours: {key}"));
    let mut by_object: BTreeMap<_, Vec<&Problem>> = BTreeMap::new();
    report.problems.iter().for_each(|problem| by_object.entry(&problem.object).or_default().push(problem));
    for (object, problems) in by_object {
        println!("BAD {object}: {}", problems[0].problem);
        let databases: Vec<_> = problems.iter().filter_map(|problem| problem.database.as_deref()).collect();
        if !databases.is_empty() {
            println!("    which harms {}", databases.join(", "));
        }
    }
}
