//! A node needs only the bucket. Whatever becomes of its log or its cache disk, it serves.

use std::{
    fs,
    io::{PipeWriter, Write},
    net::SocketAddr,
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bucket::Bucket;
use host::Host;
use lab::{
    bucket::{Faults, Outage},
    client::{Connection, Login},
    cluster::{Cache, Cluster, Port},
};
use tokio::{net::TcpStream, time::timeout};

use crate::{observing::metric, support::*};

/// A node beside the cluster's own, started through a shell so that a test can set its limits.
struct Guest {
    process: tokio::process::Child,
    sql: SocketAddr,
    http: SocketAddr,
    _ports: [Port; 2],
}

impl Guest {
    async fn start(cluster: &Cluster, prelude: &str, flags: &[&str], log: impl Into<Stdio>) -> Result<Self> {
        let ports = [Port::any()?, Port::any()?];
        let [sql, http] = ports.each_ref().map(Port::address);
        let mut command = tokio::process::Command::new("/bin/sh");
        command.args(["-c", &format!("{prelude}\nexec \"$0\" \"$@\""), BINARY, "node", "--threads", "2"]);
        command.args(["--bucket", &cluster.location(), "--listen", &sql.to_string()]);
        command.args(["--http-listen", &http.to_string()]).args(flags).envs(cluster.variables("guest"));
        let mut process =
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).kill_on_drop(true).spawn()?;
        eventually("the node takes clients", async || {
            ensure!(process.try_wait()?.is_none(), "the node has ended");
            Ok(TcpStream::connect(sql).await.is_ok())
        })
        .await?;
        Ok(Self { process, sql, http, _ports: ports })
    }

    async fn connect(&self) -> Result<Connection> {
        Ok(Connection::connect(&self.sql.to_string(), &Login::default()).await?)
    }

    async fn ask(&self, sql: &str) -> Result<String> {
        let mut connection = self.connect().await?;
        let answers = timeout(60 * SECOND, insist(&mut connection, sql)).await??;
        Ok(format!("{:?}", answers.last().unwrap().rows))
    }

    async fn stops_in_good_order(mut self) -> Result<()> {
        let pid = self.process.id().expect("it is running");
        Command::new("/bin/sh").args(["-c", &format!("kill {pid}")]).status()?;
        let status = timeout(60 * SECOND, self.process.wait()).await??;
        ensure!(status.success(), "the node ended with {status}");
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_waits_for_the_ports_that_its_predecessor_still_holds() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let node = cluster.node(0);
    node.kill().await;
    let held = [node.sql, node.peer].map(std::net::TcpListener::bind);
    node.respawn().await?;
    for (listener, address) in held.into_iter().zip([node.sql, node.peer]) {
        let is_waiting = |line: &str| line.contains("is taken") && line.contains(&address.to_string());
        eventually("it waits", async || Ok(log_of(&cluster, 0)?.lines().any(is_waiting))).await?;
        drop(listener?);
    }
    node.ready().await?;
    insist(&mut connect(&cluster, 0).await?, "CREATE DATABASE shop").await?;
    Ok(())
}

/// It logs the death of the only other node, and must live to take that one's databases over.
async fn outlives_its_peer(prelude: &str, log: impl Into<Stdio>, drops_lines: bool) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let guest = Guest::start(&cluster, prelude, &[], log).await?;
    for n in 0..8 {
        guest.ask(&format!("CREATE DATABASE m{n}; CREATE TABLE m{n}.t AS SELECT {n} AS n")).await?;
    }
    cluster.node(0).kill().await;
    for n in 0..8 {
        assert_eq!(guest.ask(&format!("SELECT n FROM m{n}.t")).await?, format!("[[\"{n}\"]]"));
    }
    assert_eq!(metric(guest.http, "log_lines_dropped_total").await? > 0.0, drops_lines);
    guest.stops_in_good_order().await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_goes_to_a_pipe_that_is_closed() -> Result<()> {
    let (_, writer) = std::io::pipe()?;
    outlives_its_peer("", writer, true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_goes_to_a_full_disk() -> Result<()> {
    outlives_its_peer("", fs::File::options().write(true).open("/dev/full")?, true).await
}

/// By default the signal for that kills a process.
#[tokio::test(flavor = "multi_thread")]
async fn the_log_is_as_large_as_a_file_may_be() -> Result<()> {
    outlives_its_peer("ulimit -f 0", tempfile::tempfile()?, true).await
}

/// Blocks a thread until the pipe is closed, and so leaves no room in it.
fn fill(mut pipe: PipeWriter) {
    std::thread::spawn(move || while pipe.write_all(b"\n").is_ok() {});
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_goes_to_a_pipe_that_nobody_reads() -> Result<()> {
    let (_reader, writer) = std::io::pipe()?;
    fill(writer.try_clone()?);
    outlives_its_peer("", writer, false).await
}

/// What nodes have stored of the audit log.
async fn audit_lines_in_bucket(cluster: &Cluster) -> Result<String> {
    let (bucket, mut lines) = (Bucket::new(Host::real(), Arc::new(cluster.store()?)), String::new());
    for object in bucket.list("audit/", None).await {
        lines += str::from_utf8(&bucket.get(&object.key).await.context("it was listed")?)?;
    }
    Ok(lines)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_dies_beside_a_log_that_takes_nothing_loses_no_audit_line() -> Result<()> {
    let (_reader, mut unread) = UnixStream::pair()?;
    unread.set_nonblocking(true)?;
    while unread.write(b"\n").is_ok() {}
    unread.set_nonblocking(false)?;
    for log in [OwnedFd::from(unread), fs::File::options().write(true).open("/dev/full")?.into()] {
        let dir = tempfile::tempdir()?;
        let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
        let mut guest = Guest::start(&cluster, "", &[], log).await?;
        guest.ask("CREATE ROLE recorded").await?;
        guest.ask("CREATE TABLE ledger (note text DEFAULT 'private'); DROP TABLE ledger").await?;
        guest.process.kill().await?;
        let lines = audit_lines_in_bucket(&cluster).await?;
        assert!(lines.contains("role=\"recorded\"") && lines.contains("event=\"login\""), "{lines}");
        assert!(lines.contains("detail=\"DROP TABLE ledger\"") && !lines.contains("private"), "{lines}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_or_change_is_refused_if_neither_the_log_nor_the_bucket_takes_its_line() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let full = fs::File::options().write(true).open("/dev/full")?;
    let guest = Guest::start(&cluster, "", &[], full).await?;
    let mut earlier = guest.connect().await?;
    let silence = Faults { outage: Some(Outage::Silent), ..Faults::default() };
    cluster.control()?.set_faults_on("guest", "audit/", silence).await?;

    let (login, change) = tokio::join!(guest.ask("SELECT 1"), earlier.query("CREATE ROLE unrecorded"));
    for refusal in [format!("{login:?}"), format!("{change:?}")] {
        assert!(refusal.contains("cannot write its audit log"), "{refusal}");
    }
    earlier.query("SELECT 1").await?;
    // It would be a duplicate if the first had committed.
    insist(&mut connect(&cluster, 0).await?, "CREATE ROLE unrecorded").await?;

    cluster.control()?.set_faults_on("guest", "audit/", Faults::default()).await?;
    eventually("logins work again", async || Ok(guest.ask("SELECT 1").await.is_ok())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_is_in_the_audit_log_before_it_can_commit() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let client = &mut connect(&cluster, 0).await?;
    insist(client, "CREATE ROLE first").await?;
    cluster.set_faults(Some(0), Faults { outage: Some(Outage::Silent), ..Faults::default() }).await?;
    let is_logged = eventually("it is logged", async || {
        Ok(log_of(&cluster, 0)?.lines().any(|line| line.contains("attempt") && line.contains("second")))
    });
    tokio::join!(is_logged, timeout(SECOND, client.query("CREATE ROLE second"))).0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_stuck_keeps_a_bounded_amount_and_says_what_it_dropped() -> Result<()> {
    let (dir, (reader, writer)) = (tempfile::tempdir()?, std::io::pipe()?);
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let guest = Guest::start(&cluster, "", &["--log", "trace"], writer).await?;
    guest.ask("CREATE DATABASE m1; CREATE TABLE m1.t (n int)").await?;
    eventually("lines are dropped", async || {
        futures::future::try_join_all((0..8).map(|_| guest.ask("INSERT INTO m1.t VALUES (1)"))).await?;
        for node in 0..40 {
            guest.ask(&format!("SELECT FROM absent{node}.t")).await.unwrap_err();
        }
        Ok(metric(guest.http, "log_lines_dropped_total").await? > 0.0)
    })
    .await?;
    let lines = std::io::BufRead::lines(std::io::BufReader::new(reader));
    let says_so = move || lines.map_while(Result::ok).any(|line| line.contains("did not take some lines"));
    assert!(timeout(60 * SECOND, tokio::task::spawn_blocking(says_so)).await??);
    guest.stops_in_good_order().await
}

const SUM: &str = "SELECT count(*), sum(length(note)) FROM m1.notes";
const RIGHT_SUM: &str = r#"[["20000", "5120000"]]"#;

/// A bucket with a snapshot of a large database in it, and no node.
async fn stocked(dir: &Path) -> Result<Cluster> {
    let mut options = without_latency(dir, 1);
    options.nodes[0].args.push("--collect-eagerly".into());
    let cluster = Cluster::start(options).await?;
    create_large(&mut connect(&cluster, 0).await?, "m1").await?;
    printed(&cluster, &["export", "m1", "--output", "m1.sqlite"]).await?;
    crate::common::until_snapshot_counts(&cluster, "m1").await?;
    cluster.node(0).terminate(30 * SECOND).await;
    Ok(cluster)
}

/// Builds one of the C files beside this one as a library for `LD_PRELOAD`.
fn shim(name: &str, dir: &Path) -> Result<PathBuf> {
    let source = format!("{}/tests/operations/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = dir.join(name).with_extension("so");
    ensure!(Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library).status()?.success());
    Ok(library)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_exits_cleanly_although_its_threads_end_first() -> Result<()> {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let cluster = Cluster::start(without_latency(&dir.path().join("cluster"), 1)).await?;
    let prelude = format!("export LD_PRELOAD='{}'", shim("slow_detach", dir.path())?.display());
    Guest::start(&cluster, &prelude, &[], Stdio::null()).await?.stops_in_good_order().await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cache_disk_hangs_and_fails_and_is_used_again_once_it_is_well() -> Result<()> {
    // Not in /tmp, which may be a file system without a device.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let [sickness, cache] = ["sickness", "cache"].map(|name| dir.path().join(name));
    let library = shim("sick_disk", dir.path())?;
    let cluster = stocked(&dir.path().join("cluster")).await?;
    let prelude = format!("export LD_PRELOAD='{}' SICK_DISK='{}'", library.display(), sickness.display());
    // With so little memory, each scan needs the disk.
    let flags = ["--memory", "8MiB", "--cache-dir", cache.to_str().unwrap()];
    let guest = Guest::start(&cluster, &prelude, &flags, Stdio::null()).await?;
    let reads = async |from: &str| metric(guest.http, &format!("page_reads_total{{from=\"{from}\"}}")).await;
    for trouble in ["hangs", "fails"] {
        let before = reads("disk").await?;
        eventually("the disk is read", async || {
            assert_eq!(guest.ask(SUM).await?, RIGHT_SUM);
            Ok(reads("disk").await? > before)
        })
        .await?;
        fs::write(&sickness, trouble)?;
        // A sick device does not matter to a read that the kernel answers from its own cache.
        let frames = fs::File::open(cache.join("frames"))?;
        frames.sync_all()?;
        rustix::fs::fadvise(frames, 0, None, rustix::fs::Advice::DontNeed)?;
        let before = reads("bucket").await?;
        for _ in 0..3 {
            assert_eq!(
                guest.ask(&format!("UPDATE m1.notes SET note = note WHERE id % 997 = 0; {SUM}")).await?,
                RIGHT_SUM
            );
        }
        assert!(reads("bucket").await? > before, "the disk {trouble}, and it made no difference");
        fs::remove_file(&sickness)?;
    }
    fs::remove_dir_all(&cache)?;
    assert_eq!(guest.ask(SUM).await?, RIGHT_SUM);
    fs::write(&sickness, "hangs")?;
    assert_eq!(guest.ask(SUM).await?, RIGHT_SUM);
    guest.stops_in_good_order().await
}

#[tokio::test(flavor = "multi_thread")]
async fn sorts_do_without_a_cache_disk_that_fails_or_hangs() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let [sickness, cache] = ["sickness", "cache"].map(|name| dir.path().join(name));
    let library = shim("sick_disk", dir.path())?;
    let cluster = stocked(&dir.path().join("cluster")).await?;
    let prelude = format!("export LD_PRELOAD='{}' SICK_DISK='{}'", library.display(), sickness.display());
    let guest =
        Guest::start(&cluster, &prelude, &["--cache-dir", cache.to_str().unwrap()], Stdio::null()).await?;
    // Only a database of over 32 MiB sorts an index on the disk.
    guest
        .ask("CREATE TABLE m1.t AS SELECT repeat(md5(n::text), 8) AS memo FROM generate_series(1, 140000) n")
        .await?;
    let least = guest.ask("SELECT min(memo) FROM m1.t").await?;
    for trouble in ["fails", "hangs"] {
        fs::write(&sickness, trouble)?;
        guest.ask(&format!("CREATE INDEX {trouble} ON m1.t (memo)")).await?;
        assert_eq!(guest.ask("SELECT min(memo) FROM m1.t").await?, least);
        guest.ask(&format!("DROP INDEX m1.{trouble}")).await?;
    }
    guest.stops_in_good_order().await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cache_disk_hangs_before_the_node_starts() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, cache) = (stocked(&dir.path().join("cluster")).await?, dir.path().join("cache"));
    let folder = cache.to_str().unwrap();
    // Whoever opens a pipe that has no other end waits for ever.
    let prelude = format!("mkdir '{folder}' && mkfifo '{folder}/node-id'");
    let guest = Guest::start(&cluster, &prelude, &["--cache-dir", folder], Stdio::null()).await?;
    assert_eq!(guest.ask(SUM).await?, RIGHT_SUM);
    guest.stops_in_good_order().await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cache_folder_cannot_be_made_or_cannot_grow() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, cache) = (stocked(&dir.path().join("cluster")).await?, dir.path().join("cache"));
    for (prelude, folder) in [("", "/proc/no/such/folder"), ("ulimit -f 200", cache.to_str().unwrap())] {
        let guest =
            Guest::start(&cluster, prelude, &["--memory", "8MiB", "--cache-dir", folder], Stdio::null())
                .await?;
        for _ in 0..2 {
            assert_eq!(guest.ask(SUM).await?, RIGHT_SUM);
        }
        guest.stops_in_good_order().await?;
    }
    Ok(())
}

/// Such a statement waits for its pages on a thread of its own, where no deadline used to reach it.
#[tokio::test(flavor = "multi_thread")]
async fn a_scan_whose_pages_never_come_is_refused_and_logged() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = stocked(dir.path()).await?;
    cluster.node(0).restart(Cache::Empty).await?;
    let mut connection = connect(&cluster, 0).await?;
    insist(&mut connection, "SELECT FROM m1.notes WHERE id = 0").await?;
    cluster.set_faults_on(0, "/db/m1/", Faults { outage: Some(Outage::Silent), ..Faults::default() }).await?;
    let scan = format!("SET search_path = m1; SELECT count(*) FROM generate_series(1, 300000), pg_am; {SUM}");
    let refused = timeout(45 * SECOND, connection.query(&scan)).await;
    let refused = refused.with_context(|| cluster.node(0).log_tail())?.unwrap_err();
    assert_eq!(refused.code(), Some("40001"), "{refused}");
    // A node does not wait for its log, so the line may come after the answer.
    let line = "a long statement is waiting for the bucket";
    eventually("it is logged", async || Ok(log_of(&cluster, 0)?.contains(line))).await
}
