//! Scripted failures of real processes. Each happens under the recorded workload, and ends with the
//! whole history checked against every promise.

use std::time::Duration;

use anyhow::Result;
use bucket::Store;
use lab::{
    bucket::{Faults, Outage},
    chaos::{self, Rig},
    client::{Connection, Failure, Login},
    cluster::{Cache, Options},
    history::{Action, History, Outcome, Transaction, check, outages},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

const SECOND: Duration = Duration::from_secs(1);
const LEASE_TERM: Duration = Duration::from_secs(15);

/// Three nodes under load. If the test fails, their logs stay behind.
async fn cluster() -> Result<Rig> {
    let dir = tempfile::Builder::new().prefix("bucketbound-failures-").tempdir()?.keep();
    println!("logs are in {}", dir.display());
    let mut options = Options::new(env!("CARGO_BIN_EXE_bucketbound"), dir, 3);
    options.nodes.iter_mut().for_each(|node| node.args.push("--collect-eagerly".into()));
    let rig = Rig::start(options, chaos::shape(3, 9, 40), 1).await?;
    sleep(3 * SECOND).await;
    Ok(rig)
}

/// Checks the promises, and then whatever else the test expects of the history.
async fn conclude(rig: Rig, expect: impl FnOnce(&History)) -> Result<()> {
    let (history, crashes) = rig.finish().await?;
    rig.cluster.stop().await;
    history.save(&rig.cluster.dir().join("history.jsonl"))?;
    let findings = check(&history);
    assert!(findings.passed() && crashes.is_empty(), "{findings}\n{crashes:#?}");
    assert!(findings.committed > 100, "too little happened: {findings}");
    expect(&history);
    Ok(std::fs::remove_dir_all(rig.cluster.dir())?)
}

/// The owner of the busiest database, and all the databases that it owns.
async fn busiest_owner(rig: &Rig) -> Result<(usize, Vec<u32>)> {
    let mut owners = rig.owners().await?;
    // It has none in the middle of a handover, which must be over within two seconds.
    let deadline = rig.workload.now() + 2 * SECOND;
    while owners[0].is_none() && rig.workload.now() < deadline {
        sleep(SECOND / 20).await;
        owners = rig.owners().await?;
    }
    let owner = owners[0].expect("the busiest database has an owner");
    Ok((
        owner,
        (0..).zip(&owners).filter(|(_, it)| **it == Some(owner)).map(|(database, _)| database).collect(),
    ))
}

async fn connect(rig: &Rig, node: usize) -> Result<Connection> {
    Ok(Connection::connect(&rig.cluster.node(node).sql.to_string(), &Login::default()).await?)
}

/// Retries for as long as the answer is 40001, within promise 5.
async fn insist(connection: &mut Connection, sql: &str) -> Result<Vec<lab::client::Answer>, Failure> {
    for _ in 0..300 {
        match connection.query(sql).await {
            Err(failure) if failure.code() == Some("40001") => sleep(SECOND / 10).await,
            answered => return answered,
        }
    }
    connection.query(sql).await
}

fn left_a_trace(history: &History, transaction: &Transaction) -> bool {
    history
        .read_back
        .rows
        .iter()
        .flat_map(|(_, value)| &value.tail)
        .any(|write| write.transaction() == transaction.id)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_is_killed_and_every_cache_wiped() -> Result<()> {
    let rig = cluster().await?;
    for _ in 0..3 {
        rig.replace_all(Duration::ZERO).await?;
        rig.await_service().await;
        sleep(2 * SECOND).await;
    }
    conclude(rig, |history| {
        let interrupted = history.transactions.iter().filter(|it| it.outcome == Outcome::Unknown);
        assert!(interrupted.count() > 10, "the kills should have found transactions in flight");
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_owners_databases_serve_again_within_30_seconds() -> Result<()> {
    let rig = cluster().await?;
    let (owner, _) = busiest_owner(&rig).await?;
    rig.kill(owner).await;
    let killed_at = rig.workload.now();
    rig.await_service().await;
    assert!(rig.workload.now() - killed_at <= 30 * SECOND);
    conclude(rig, |_| {}).await
}

/// It goes on answering pings, so only its expired heartbeat can end the calls that wait for it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_whose_clock_stops_does_not_keep_other_nodes_clients_waiting() -> Result<()> {
    let rig = cluster().await?;
    let (owner, _) = busiest_owner(&rig).await?;
    rig.set_clock(owner, |clock| clock.rate = 0.0).await?;
    sleep(LEASE_TERM + 20 * SECOND).await;
    rig.set_clock(owner, |clock| clock.rate = 1.0).await?;
    conclude(rig, |history| {
        let elsewhere = history.transactions.iter().filter(|it| it.node != owner);
        assert!(elsewhere.map(Transaction::latency).max() < Some(30 * SECOND));
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_paused_20_seconds_past_its_lease_serves_nothing_of_its_own() -> Result<()> {
    let rig = cluster().await?;
    let (sleeper, databases) = busiest_owner(&rig).await?;
    // With its clock standing still, only the fence can tell it that anything has happened.
    rig.set_clock(sleeper, |clock| clock.misses_pauses = true).await?;
    let paused_at = rig.workload.now();
    rig.pause(sleeper, LEASE_TERM + 20 * SECOND).await;
    let woke_at = rig.workload.now();
    sleep(3 * SECOND).await;

    conclude(rig, |history| {
        let outage = outages(&history.transactions, LEASE_TERM / 2).into_iter().find(|it| it.database == 0);
        let replaced_at = outage.expect("the pause should have stopped the busiest database").until;
        assert!(paused_at < replaced_at && replaced_at < woke_at);
        let waiting: Vec<_> = (history.transactions.iter())
            .filter(|it| {
                it.node == sleeper && (replaced_at..woke_at).contains(&it.start) && it.end > woke_at - SECOND
            })
            .filter(|it| it.databases().iter().all(|database| databases.contains(database)))
            .collect();
        let writes = |it: &&Transaction| it.steps.iter().any(|step| step.action.written_row().is_some());
        assert!(
            waiting.iter().any(writes) && !waiting.iter().all(writes),
            "reads and writes should have waited"
        );
        // It may refuse them, or pass them to the new owner. The checker has shown that any which
        // succeeded saw the successor's commits.
        for request in waiting {
            assert_eq!(
                left_a_trace(history, request),
                writes(&request) && request.outcome == Outcome::Committed
            );
        }
    })
    .await
}

/// Gives the busiest coordinator `faults` on its records, and kills it soon after. `expect` gets
/// the payments between two nodes that were sent to it meanwhile and never answered, and whether each
/// turned out to have committed.
async fn kill_coordinator(faults: Faults, expect: impl FnOnce(&[bool])) -> Result<()> {
    let rig = cluster().await?;
    let mut rounds = Vec::new();
    for _ in 0..3 {
        let (coordinator, databases) = busiest_owner(&rig).await?;
        rig.cluster.set_faults_on(coordinator, "/record/", faults).await?;
        let held_at = rig.workload.now();
        // Long enough for the votes and the record, and too short for a participant to force a verdict.
        sleep(SECOND * 7 / 10).await;
        rig.kill(coordinator).await;
        rounds.push((coordinator, databases, held_at..rig.workload.now()));
        rig.cluster.clear_faults().await?;
        rig.revive(coordinator, Cache::Empty).await?;
        rig.await_service().await;
        sleep(3 * SECOND).await;
    }
    conclude(rig, |history| {
        let caught = history.transactions.iter().filter(|it| {
            let pays = matches!(it.steps[..].first(), Some(step) if matches!(step.action, Action::Claim(_)));
            let straddles =
                |owned: &[u32]| it.databases()[0] == 0 && it.databases().iter().any(|db| !owned.contains(db));
            let in_round =
                rounds.iter().any(|(_, owned, held)| pays && held.contains(&it.start) && straddles(owned));
            in_round && it.outcome == Outcome::Unknown
        });
        expect(&caught.map(|payment| left_a_trace(history, payment)).collect::<Vec<_>>());
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_killed_before_its_record_leaves_payments_absent() -> Result<()> {
    let never_arrives = Faults { outage: Some(Outage::Silent), ..Faults::default() };
    kill_coordinator(never_arrives, |committed| assert!(committed.contains(&false))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_killed_after_its_record_leaves_payments_whole() -> Result<()> {
    let never_answered = Faults { lost_reply: 1.0, ..Faults::default() };
    kill_coordinator(never_answered, |committed| assert!(committed.contains(&true))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_corrupt_object_is_an_error_that_names_it_and_harms_nobody_else() -> Result<()> {
    let rig = cluster().await?;
    let mut client = connect(&rig, 0).await?;
    insist(&mut client, "CREATE DATABASE unlucky").await?;
    insist(&mut client, "CREATE TABLE unlucky.t (id BIGINT); INSERT INTO unlucky.t VALUES (1)").await?;

    let (store, folder) = (rig.cluster.store()?, format!("{}/db/unlucky/image/", bucket::spread("unlucky")));
    while store.list(&folder, None, 1).await?.is_empty() {
        sleep(SECOND / 5).await;
    }
    let down_from = rig.workload.now();
    futures::future::join_all(rig.nodes().map(|node| rig.kill(node))).await;
    // Writes that were on their way may still land.
    sleep(SECOND).await;
    for object in store.list(&folder, None, 1000).await? {
        let mut bytes = store.get(&object.key, None).await?.expect("nobody is deleting").to_vec();
        bytes[object.size as usize / 2] ^= 1;
        store.put(&object.key, bytes.into()).await?;
    }
    rig.excuse(down_from);
    rig.revive_all(Cache::Empty).await?;

    for node in rig.nodes() {
        let failure = insist(&mut connect(&rig, node).await?, "SELECT id FROM unlucky.t").await.unwrap_err();
        assert!(failure.code() == Some("XX001") && failure.to_string().contains(&folder), "{failure}");
    }
    conclude(rig, |_| {}).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_sql_and_bad_messages_harm_nobody_else() -> Result<()> {
    let rig = cluster().await?;
    let nested = format!("SELECT {}1{}", "(".repeat(100_000), ")".repeat(100_000));
    let mistakes = [
        ("SELEKT 1", "42601"),
        ("SELECT 'unterminated", "42601"),
        ("SELECT * FROM d0.missing", "42P01"),
        ("SELECT missing FROM d0.accounts", "42703"),
        ("SELECT * FROM nowhere.accounts", "3D000 3F000 42P01"),
        ("UPDATE d0.accounts SET cents = cents / 0", "22012"),
        ("UPDATE d0.accounts SET cents = 9223372036854775807 + version + 1", "22003"),
        ("DELETE FROM d0.entries; DELETE FROM d1.entries; INSERT INTO d1.accounts (id) VALUES (9)", "23502"),
        ("SELECT * FROM d0.accounts, d1.accounts AS other", "0A000"),
        ("ATTACH '/etc/passwd' AS files", "0A000 42601"),
        ("PRAGMA writable_schema = ON", "0A000 42601"),
        (&nested, "54001 42601"),
    ];
    for node in rig.nodes() {
        let mut client = connect(&rig, node).await?;
        for (sql, codes) in mistakes {
            let failure = insist(&mut client, sql).await.unwrap_err();
            assert!(failure.code().is_some_and(|code| codes.contains(code)), "{sql:.80}: {failure}");
        }
        insist(&mut client, "SELECT cents FROM d0.accounts").await?;

        let node = rig.cluster.node(node);
        let stranger = Login { database: "nowhere".into(), ..Login::default() };
        let refused = Connection::connect(&node.sql.to_string(), &stranger).await.err();
        assert_eq!(refused.as_ref().and_then(Failure::code), Some("3D000"));

        let login = b"\0\0\0\x17\0\x03\0\0user\0postgres\0\0";
        let after_login = |message: &[u8]| [login, message].concat();
        let noise: Vec<u8> =
            (0..100_000u32).map(|number| (number.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
        let messages = [
            b"GET / HTTP/1.1\r\n\r\n".to_vec(),
            vec![0xff; 64],
            after_login(b"Q\x7f\xff\xff\xff"),
            after_login(b"Q\0\0\0\x01"),
            after_login(b"B\0\0\0\x08\0\0\x7f\xff"),
            after_login(b"?\0\0\0\x04"),
            after_login(&noise),
            noise.clone(),
        ];
        for (message, address) in
            messages.iter().flat_map(|message| [(message, node.sql), (message, node.peer)])
        {
            let mut stream = TcpStream::connect(address).await?;
            // The node may hang up at any point, and must have by the time that we have.
            let _ = stream.write_all(message).await;
            let _ = stream.shutdown().await;
            let _ = timeout(30 * SECOND, stream.read_to_end(&mut Vec::new())).await?;
        }
    }
    conclude(rig, |history| assert_eq!(outages(&history.transactions, LEASE_TERM), [])).await
}
