//! `backup`, and a second cluster on what it leaves.

use std::{
    path::Path,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use anyhow::Result;
use bucket::Bucket;
use host::Host;
use lab::{
    bucket::{Faults, Outage},
    cluster::{Cache, Cluster, NodeOptions, Options, Storage},
};
use serde_json::Value;
use stores::S3Store;

use crate::{copies::notes, proxy, support::*};

const TARGET: &str = "s3://bucketbound/backup";
const MERCHANTS: usize = 6;

/// A cluster on the target, with no node yet.
async fn target_of(source: &Cluster, dir: &Path) -> Result<Cluster> {
    let storage = Storage::External { url: TARGET.into(), variables: source.variables("restored") };
    Cluster::start(Options { storage, ..options(dir, 0, &[]) }).await
}

async fn back_up(source: &Cluster) -> Result<Value> {
    Ok(serde_json::from_str(&printed(source, &["backup", "--to", TARGET, "--json"]).await?)?)
}

/// Starts a backup whose requests for `keys` are never answered, and kills it once it has written some other.
async fn interrupt(source: &Cluster, target: &Cluster, keys: &str, written: &str) -> Result<()> {
    let bucket = Bucket::new(Host::real(), Arc::new(target.store()?));
    let count = async || bucket.list("", None).await.iter().filter(|it| it.key.contains(written)).count();
    let before = count().await;
    source
        .control()?
        .set_faults_on("doomed", keys, Faults { outage: Some(Outage::Silent), ..Faults::default() })
        .await?;
    let mut backup = tokio::process::Command::new(BINARY);
    backup.args(["backup", "--bucket", &source.location(), "--to", TARGET]).envs(source.variables("doomed"));
    let mut backup = backup.stderr(Stdio::null()).kill_on_drop(true).spawn()?;
    eventually("the backup gets under way", async || Ok(count().await > before)).await?;
    Ok(backup.kill().await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_under_load_holds_one_moment_and_the_next_copies_only_what_changed() -> Result<()> {
    let (dir, restored_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(options(dir.path(), 3, &["--snapshot-after", "1s"])).await?;
    let sql = &mut connect(&source, 0).await?;
    create_large(sql, "shop").await?;
    insist(sql, "CREATE DATABASE copy TEMPLATE shop").await?;
    insist(sql, "CREATE DATABASE doomed; CREATE USER clerk").await?;
    insist(sql, "ALTER SYSTEM SET bucketbound.retention = '7 days'").await?;
    for m in 0..MERCHANTS {
        insist(sql, &format!("CREATE DATABASE m{m}; CREATE TABLE m{m}.t AS SELECT 0 AS cents")).await?;
    }
    let first = back_up(&source).await?;
    assert_eq!(back_up(&source).await?["changed"], 0);

    insist(sql, "UPDATE shop.notes SET note = 'paid' WHERE id = 7; DROP DATABASE doomed").await?;
    let pay = async |from: usize| -> Result<()> {
        let (sql, to) = (&mut connect(&source, from % 3).await?, (from + 1) % MERCHANTS);
        let payment = format!(
            "UPDATE m{from}.t SET cents = cents - {from} - 1; UPDATE m{to}.t SET cents = cents + {from} + 1"
        );
        loop {
            insist(sql, &payment).await?;
        }
    };
    let last = tokio::select! {
        failed = futures::future::try_join_all((0..MERCHANTS).map(pay)) => return failed.map(drop),
        last = async { tokio::time::sleep(SECOND).await; back_up(&source).await } => last?,
    };
    assert!(last["bytes"].as_u64() < first["bytes"].as_u64().map(|bytes| bytes / 4), "{first} {last}");

    let target = target_of(&source, restored_dir.path()).await?;
    let verified = printed(&target, &["verify"]).await?;
    assert!(verified.contains("Sound databases: 9.") && !verified.contains("not ours"), "{verified}");
    printed(&target, &["promote"]).await?;
    futures::try_join!(target.add_node(NodeOptions::default()), target.add_node(NodeOptions::default()))?;
    let restored = &mut connect(&target, 1).await?;
    insist(sql, &format!("SET bucketbound.as_of = {}", last["moment"].to_string().replace('"', "'"))).await?;
    let mut total = 0;
    for query in (0..MERCHANTS).map(|m| format!("SELECT cents FROM m{m}.t")) {
        let cents = ask(restored, &query).await;
        assert_eq!(cents, ask(sql, &query).await);
        total += cents.parse::<i64>()?;
    }
    assert_eq!(total, 0);
    for database in ["shop", "copy", "doomed"] {
        assert_eq!(notes(restored, database).await, notes(sql, database).await);
    }
    assert_eq!(ask(restored, "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'").await, "1");
    assert_eq!(
        ask(restored, "SHOW bucketbound.retention").await,
        ask(sql, "SHOW bucketbound.retention").await
    );
    let too_early = format!("SET bucketbound.as_of = {}", first["moment"].to_string().replace('"', "'"));
    assert_eq!(ask(restored, &too_early).await, "22023");

    insist(restored, "UPDATE shop.notes SET note = 'again' WHERE id < 5000").await?;
    assert!(complaint(&source, &["backup", "--to", TARGET]).await?.contains("takes no more backups"));
    target.stop().await;
    printed(&target, &["verify"]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_killed_is_resumed_or_finished_by_its_promotion() -> Result<()> {
    let (dir, restored_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (sql, target) = (&mut connect(&source, 0).await?, target_of(&source, restored_dir.path()).await?);
    create_large(sql, "shop").await?;
    create_large(sql, "slow").await?;

    let staged = format!("{}/backup/", bucket::spread("shop"));
    interrupt(&source, &target, "/db/slow/", &staged).await?;
    assert!(complaint(&target, &["node"]).await?.contains("has not finished"));
    assert!(complaint(&target, &["verify"]).await?.contains("has not finished"));
    assert!(complaint(&target, &["promote"]).await?.contains("has not finished"));
    let resumed = back_up(&source).await?["bytes"].as_u64();
    let afresh: Value = serde_json::from_str(
        &printed(&source, &["backup", "--to", "s3://bucketbound/other", "--json"]).await?,
    )?;
    assert!(resumed < afresh["bytes"].as_u64().map(|bytes| bytes / 3 * 2), "{resumed:?} {afresh}");

    // This one commits, and cannot install one database of the two.
    insist(sql, "DELETE FROM shop.notes WHERE id > 10; DELETE FROM slow.notes WHERE id > 10").await?;
    let manifest = pages::imported_as(1).key(&protocol::keys::shard(&protocol::ShardId("slow".into())));
    interrupt(&source, &target, &manifest, "cluster/backup/").await?;
    printed(&target, &["verify"]).await?;
    source.node(0).kill().await;
    assert!(complaint(&source, &["backup", "--to", "s3://bucketbound/other"]).await?.contains("no node"));
    printed(&target, &["promote"]).await?;
    target.add_node(NodeOptions::default()).await?;
    let counts = "SELECT count(*) FROM shop.notes; SELECT count(*) FROM slow.notes";
    assert_eq!(ask(&mut connect(&target, 0).await?, counts).await, "10,10");

    let location = source.location();
    assert!(complaint(&target, &["backup", "--to", &location]).await?.contains("not a backup"));
    assert!(
        complaint(&target, &["backup", "--to", "s3://bucketbound/other"]).await?.contains("another cluster")
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_killed_after_its_commit_is_exported_and_verified_as_a_node_would_serve_it()
-> Result<()> {
    let (dir, restored_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (sql, target) = (&mut connect(&source, 0).await?, target_of(&source, restored_dir.path()).await?);
    insist(sql, "CREATE DATABASE slow; CREATE TABLE slow.t AS SELECT 0 AS cents").await?;
    back_up(&source).await?;
    insist(sql, "UPDATE slow.t SET cents = 300").await?;
    let prefix = protocol::keys::shard(&protocol::ShardId("slow".into()));
    interrupt(&source, &target, &pages::imported_as(1).key(&prefix), "cluster/backup/").await?;

    printed(&target, &["export", "slow"]).await?;
    let file = rusqlite::Connection::open(target.dir().join("slow.sqlite"))?;
    assert_eq!(file.query_row("SELECT cents FROM t", (), |row| row.get::<_, i64>(0))?, 300);

    let bucket = Bucket::new(Host::real(), Arc::new(target.store()?));
    let staged = &bucket.list(&format!("{}/backup/{prefix}", bucket::spread("slow")), None).await[0].key;
    let mut body = bucket.get(staged).await.unwrap().to_vec();
    body[40] ^= 1;
    bucket.put(staged, body.into()).await;
    let said = String::from_utf8(command(&target, &["verify"]).await?.stdout)?;
    assert!(said.contains(&format!("BAD {staged}")) && said.contains("which harms slow"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_database_is_left_out_unless_that_would_lose_its_last_good_copy() -> Result<()> {
    const OLDER: &str = "s3://bucketbound/older";
    let (dir, restored_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (sql, target) = (&mut connect(&source, 0).await?, target_of(&source, restored_dir.path()).await?);
    insist(sql, "CREATE DATABASE sound; CREATE DATABASE small").await?;
    create_large(sql, "large").await?;
    printed(&source, &["backup", "--to", OLDER]).await?;
    for name in ["small", "large"] {
        printed(&source, &["export", name]).await?;
    }
    crate::common::until_snapshot_counts(&source, "large").await?;
    source.node(0).kill().await;

    // The owner finds the one, and only the backup itself the other.
    let bucket = Bucket::new(Host::real(), Arc::new(source.store()?));
    let (listed, mut damaged) = (bucket.list("", None).await, Vec::new());
    for [kind, name] in [["/history/", "/db/small/"], ["/pages/", "/db/large/"]] {
        for object in listed.iter().filter(|it| it.key.contains(kind) && it.key.contains(name)) {
            let body = bucket.get(&object.key).await.unwrap();
            let mut flipped = body.to_vec();
            flipped[40] ^= 1;
            bucket.put(&object.key, flipped.into()).await;
            damaged.push((&object.key, body));
        }
    }
    source.node(0).restart(Cache::Empty).await?;

    assert!(complaint(&source, &["backup", "--to", OLDER]).await?.contains("holds its last good copy"));
    for _ in 0..2 {
        let said = complaint(&source, &["backup", "--to", TARGET]).await?;
        assert!(said.contains("small is left out") && said.contains("large is left out"), "{said}");
        assert!(printed(&target, &["verify"]).await?.contains("Sound databases: 1."));
    }

    for (key, body) in damaged {
        bucket.put(key, body).await;
    }
    source.node(0).restart(Cache::Empty).await?;
    back_up(&source).await?;
    assert!(printed(&target, &["verify"]).await?.contains("Sound databases: 3."));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn any_number_of_databases_that_have_lost_objects_are_left_out() -> Result<()> {
    let (dir, restored_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (sql, target) = (&mut connect(&source, 0).await?, target_of(&source, restored_dir.path()).await?);
    insist(sql, "CREATE DATABASE sound").await?;
    let names = Vec::from_iter((0..5).map(|number| format!("large{number}")));
    for name in &names {
        create_large(sql, name).await?;
        printed(&source, &["export", name]).await?;
    }
    let bucket = Bucket::new(Host::real(), Arc::new(source.store()?));
    let keys = bucket.list("", None).await.into_iter().map(|it| it.key);
    bucket.delete(keys.filter(|key| key.contains("/pages/") && key.contains("/db/large")).collect()).await;

    let said = complaint(&source, &["backup", "--to", TARGET]).await?;
    assert!(names.iter().all(|name| said.contains(&format!("{name} is left out"))), "{said}");
    assert!(printed(&target, &["verify"]).await?.contains("Sound databases: 1."));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_goes_to_another_server_with_keys_of_its_own() -> Result<()> {
    let (dir, far_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let far = Cluster::start(without_latency(far_dir.path(), 0)).await?;
    insist(&mut connect(&source, 0).await?, "CREATE TABLE t AS SELECT 1999 AS cents").await?;
    // Neither server takes the other's keys.
    let refused = Faults { error: 1.0, ..Faults::default() };
    far.control()?.set_faults(Some("operator"), refused).await?;
    source.control()?.set_faults(Some("far"), refused).await?;

    let (to, endpoint) = (far.location(), far.control()?.url());
    let backup =
        format!("backup --to {to} --to-endpoint {endpoint} --to-access-key-id far --to-secret-access-key s");
    printed(&source, &Vec::from_iter(backup.split(' '))).await?;
    source.stop().await;
    far.control()?.clear_faults().await?;
    printed(&far, &["promote"]).await?;
    far.add_node(NodeOptions::default()).await?;
    assert_eq!(ask(&mut connect(&far, 0).await?, "SELECT cents FROM t").await, "1999");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_mends_its_targets_key_and_earlier_records() -> Result<()> {
    let (dir, restored_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let target = target_of(&source, restored_dir.path()).await?;
    insist(&mut connect(&source, 0).await?, "CREATE DATABASE shop").await?;
    back_up(&source).await?;
    let bucket = Bucket::new(Host::real(), Arc::new(target.store()?));
    for folder in ["cluster/key", "cluster/backup/", "cluster/backup-copy/"] {
        let oldest = bucket.list("cluster/", None).await.into_iter().rfind(|it| it.key.starts_with(folder));
        let key = oldest.unwrap().key;
        bucket.put(&key, "damaged".into()).await;
        assert!(!command(&target, &["verify"]).await?.status.success(), "{key}");
        back_up(&source).await?;
        printed(&target, &["verify"]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_promotion_that_refuses_a_damaged_target_leaves_it_for_the_next_backup_to_mend() -> Result<()> {
    let (dir, restored_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let target = target_of(&source, restored_dir.path()).await?;
    insist(&mut connect(&source, 0).await?, "CREATE TABLE t AS SELECT 1999 AS cents").await?;
    back_up(&source).await?;
    for key in ["cluster/format", "cluster/key"] {
        bucket_of(&target)?.put(key, "damaged".into()).await;
        assert!(complaint(&target, &["promote"]).await?.contains(key));
        back_up(&source).await?;
    }
    printed(&target, &["promote"]).await?;
    target.add_node(NodeOptions::default()).await?;
    assert_eq!(ask(&mut connect(&target, 0).await?, "SELECT cents FROM t").await, "1999");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_go_on_after_a_new_cluster_key_but_not_from_a_copy_of_the_bucket_that_has_one() -> Result<()>
{
    let (dir, copy_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    back_up(&source).await?;
    source.node(0).kill().await;
    let storage =
        Storage::External { url: "s3://bucketbound/copy".into(), variables: source.variables("copy") };
    let copy = Cluster::start(Options { storage, ..options(copy_dir.path(), 0, &[]) }).await?;
    let (from, to) = (bucket_of(&source)?, bucket_of(&copy)?);
    from.delete(vec!["cluster/key".into()]).await;
    for object in from.list("", None).await {
        to.put(&object.key, from.get(&object.key).await.unwrap()).await;
    }
    let start_copy = async { copy.add_node(NodeOptions::default()).await?.ready().await };
    futures::try_join!(async { source.node(0).restart(Cache::Empty).await }, start_copy)?;
    assert!(complaint(&copy, &["backup", "--to", TARGET]).await?.contains("another cluster"));
    back_up(&source).await.map(drop)
}

async fn writes_so_far(cluster: &Cluster) -> Result<u64> {
    let stats = cluster.control()?.stats().await?;
    Ok(stats.put + stats.delete)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_started_on_a_backup_writes_nothing_until_it_is_promoted() -> Result<()> {
    let (dir, far_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let far = Cluster::start(without_latency(far_dir.path(), 0)).await?;
    let (to, endpoint) = (far.location(), far.control()?.url());
    let back_up = ["backup", "--to", &to, "--to-endpoint", endpoint];
    for cluster in [&source, &far] {
        assert!(complaint(cluster, &["promote"]).await?.contains("holds no backup"));
    }
    assert_eq!(writes_so_far(&far).await?, 0);

    let sql = &mut connect(&source, 0).await?;
    insist(sql, "CREATE TABLE t AS SELECT 1 AS cents").await?;
    printed(&source, &back_up).await?;
    let before = writes_so_far(&far).await?;
    assert!(complaint(&far, &["node"]).await?.contains("run `bucketbound promote`"));
    assert!(printed(&far, &["status"]).await?.contains("run `bucketbound promote`"));
    assert_eq!(writes_so_far(&far).await?, before);

    insist(sql, "UPDATE t SET cents = 2").await?;
    printed(&source, &back_up).await?;
    assert!(printed(&far, &["promote"]).await?.contains("is now a cluster"));
    far.add_node(NodeOptions::default()).await?;
    let restored = &mut connect(&far, 0).await?;
    assert_eq!(ask(restored, "UPDATE t SET cents = cents + 1 RETURNING cents").await, "3");
    assert!(printed(&far, &["promote"]).await?.contains("is a cluster already"));
    assert_eq!(ask(restored, "SELECT cents FROM t").await, "3");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_target_whose_keys_are_for_its_prefix_alone_is_refused_only_in_the_sources_bucket() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    for (bucket, is_apart) in [("/bucketbound", false), ("/elsewhere", true)] {
        let narrow = proxy::before(source.control()?.url().to_owned(), move |request| {
            let uri = request.uri().to_string();
            *request.uri_mut() = uri.replacen("/vault", bucket, 1).parse().unwrap();
            (!uri.contains("nightly") && !uri.contains("?delete")).then(|| proxy::error(403, "AccessDenied"))
        })
        .await;
        let ended =
            command(&source, &["backup", "--to", "s3://vault/nightly", "--to-endpoint", &narrow]).await?;
        assert_eq!(ended.status.success(), is_apart, "{ended:?}");
        assert_eq!(String::from_utf8(ended.stderr)?.contains("the source's own bucket"), !is_apart);
    }
    let beside = S3Store::with_variables("s3://bucketbound/nightly", source.variables("check")).unwrap();
    assert_eq!(Bucket::new(Host::real(), Arc::new(beside)).list("", None).await, []);
    Ok(())
}

/// Returns whether a backup to `bucket` under another name is refused. The target's keys are good for its prefix alone, and the
/// source's for all but that. If they are `bound`, the target's are good only under its name.
async fn is_refused_with_narrow_keys(bucket: &'static str, are_bound: bool) -> Result<bool> {
    let dir = tempfile::tempdir()?;
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let server = proxy::before(source.control()?.url().to_owned(), move |request| {
        let uri = request.uri().to_string();
        let is_targets = request.headers()["authorization"].to_str().unwrap().contains("Credential=vault/");
        let is_allowed = match is_targets {
            true => {
                (uri.contains("nightly") || uri.contains("?delete")) && (uri.contains("/vault") || !are_bound)
            }
            false => !uri.contains("nightly"),
        };
        *request.uri_mut() = uri.replacen("/vault", bucket, 1).parse().unwrap();
        (!is_allowed).then(|| proxy::error(403, "AccessDenied"))
    })
    .await;
    let (mut backup, variables) = (tokio::process::Command::new(BINARY), source.variables("operator"));
    backup.args(["backup", "--bucket", &source.location(), "--to", "s3://vault/nightly"]);
    backup.args([
        "--to-access-key-id",
        "vault",
        "--to-secret-access-key",
        &variables["AWS_SECRET_ACCESS_KEY"],
    ]);
    let ended = backup.envs(&variables).env("AWS_ENDPOINT_URL", server).kill_on_drop(true).output().await?;
    let is_refused = String::from_utf8_lossy(&ended.stderr).contains("the source's own bucket");
    assert_ne!(ended.status.success(), is_refused, "{ended:?}");
    Ok(is_refused)
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_is_if_the_sources_keys_are_narrow_too() -> Result<()> {
    assert!(is_refused_with_narrow_keys("/bucketbound", false).await?);
    assert!(!is_refused_with_narrow_keys("/elsewhere", false).await?);
    assert!(!is_refused_with_narrow_keys("/elsewhere", true).await?);
    Ok(())
}

/// Every request that we may make is then answered just as if there were two buckets.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it has landed in its source")]
async fn known_bug_narrow_keys_that_are_bound_to_an_alias_hide_it() {
    assert!(is_refused_with_narrow_keys("/bucketbound", true).await.unwrap(), "it has landed in its source");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_target_that_is_the_source_by_any_name_is_refused_before_anything_is_written() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let source = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (own, url) = (source.location(), source.control()?.url());
    let has_written = Arc::new(AtomicBool::new(false));
    let noted = has_written.clone();
    // To this server, every bucket's name means the source's.
    let alias = proxy::before(url.to_owned(), move |request| {
        noted.fetch_or(request.method() != "GET", SeqCst);
        *request.uri_mut() = request.uri().to_string().replacen("/vault", "/bucketbound", 1).parse().unwrap();
        None
    })
    .await;
    let refusal = async |variables: &[(&str, &str)], to: &[&str]| {
        let mut backup = tokio::process::Command::new(BINARY);
        backup.args(["backup", "--bucket", &own, "--to"]).args(to).envs(source.variables("operator"));
        let ended = backup.env("AWS_ENDPOINT_URL", &alias).envs(variables.iter().copied()).output().await?;
        assert!(!ended.status.success() && !has_written.load(SeqCst), "{to:?}: {ended:?}");
        anyhow::Ok(String::from_utf8(ended.stderr)?)
    };
    for to in [&own, &format!("{own}/"), &format!("{own}/nightly"), "s3://bucketbound"] {
        assert!(refusal(&[], &[to]).await?.contains("one of the two lies inside the other"), "{to}");
    }
    for to in ["s3://vault/nightly", &own.replace("bucketbound", "vault")] {
        assert!(refusal(&[], &[to]).await?.contains("leads to the source's own bucket"), "{to}");
    }
    let direct = [("AWS_ENDPOINT_URL", url)];
    assert!(refusal(&direct, &[TARGET, "--to-endpoint", &alias]).await?.contains("the source's own bucket"));
    let endpoint = format!("{alias}/bucketbound");
    let hosted = [("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"), ("AWS_ENDPOINT_URL", &endpoint)];
    assert!(refusal(&hosted, &["s3://vault/nightly"]).await?.contains("is not that of the bucket vault"));

    // A copy of the source in the target's bucket does not make that the source.
    let copy =
        S3Store::with_variables(&own.replace("bucketbound", "vault"), source.variables("copy")).unwrap();
    let (from, to) = (bucket_of(&source)?, Bucket::new(Host::real(), Arc::new(copy)));
    for object in from.list("", None).await {
        if let Some(body) = from.get(&object.key).await {
            to.put(&object.key, body).await;
        }
    }
    printed(&source, &["backup", "--to", "s3://vault/nightly"]).await.map(drop)
}
