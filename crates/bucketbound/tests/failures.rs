//! Scripted failures of real processes. Each happens under the recorded workload, and ends with the
//! whole history checked against every promise.

mod common;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::Result;
use bucket::{Bucket, Store, envelope};
use common::{SECOND, connect, insist, options};
use futures::future::join_all;
use host::Host;
use lab::{
    bucket::{Faults, Outage},
    chaos::{self, Rig},
    client::{Connection, Failure, Login, Row},
    cluster::Cache,
    history::{History, Outcome, Transaction, check, outages},
};
use node::Inspector;
use protocol::{Decision, Entry, IncarnationId, Member, Position, Roster, ShardId};
use serde::Deserialize;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

const LEASE_TERM: Duration = Duration::from_secs(15);

/// Three nodes under load. If the test fails, their logs stay behind.
async fn cluster() -> Result<Rig> {
    cluster_of(3, 9, 40).await
}

async fn cluster_of(nodes: usize, databases: u32, clients: usize) -> Result<Rig> {
    let dir = tempfile::Builder::new().prefix("bucketbound-failures-").tempdir()?.keep();
    println!("logs are in {}", dir.display());
    let rig =
        Rig::start(options(&dir, nodes, &["--collect-eagerly"]), chaos::shape(nodes, databases, clients), 1)
            .await?;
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
    let owned = (0..).zip(&owners).filter(|(_, it)| **it == Some(owner));
    Ok((owner, owned.map(|(database, _)| database).collect()))
}

fn left_a_trace(history: &History, transaction: &Transaction) -> bool {
    let mut writes = history.read_back.rows.iter().flat_map(|(_, value)| &value.tail);
    writes.any(|write| write.transaction() == transaction.id)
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

/// A partial failure lasts for longer than a database may be out, so service must come back in spite of it.
const FAULT_LASTS: Duration = Duration::from_secs(26);
const LONGEST_OUTAGE: Duration = Duration::from_secs(20);

/// Each database served through each healthy node, and so did payments, without waiting for the fault to end.
fn assert_served_throughout(history: &History, healthy: impl Iterator<Item = usize>) {
    let longest =
        |outages: Vec<lab::history::Outage>| outages.iter().map(|it| it.length()).max().unwrap_or_default();
    let through = |node| longest(outages(history.transactions.iter().filter(|it| it.node == node), SECOND));
    let outage = healthy.map(through).max().expect("some nodes are healthy");
    let is_payment = |it: &&Transaction| it.outcome == Outcome::Committed && it.databases().len() > 1;
    let paid = history.transactions.iter().filter(is_payment).filter(|it| it.databases()[0] == 0);
    let paid_at =
        BTreeSet::from_iter(paid.map(|it| it.end).chain(history.transactions.last().map(|it| it.start)));
    let unpaid = paid_at.iter().zip(paid_at.iter().skip(1)).map(|(last, next)| *next - *last).max();
    println!("the longest outage was {outage:.1?}, and for the busiest database's payments {unpaid:.1?}");
    assert!(outage <= LONGEST_OUTAGE && unpaid.is_some_and(|unpaid| unpaid <= LONGEST_OUTAGE));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_whose_bucket_is_slow_is_replaced() -> Result<()> {
    let rig = cluster().await?;
    let (owner, _) = busiest_owner(&rig).await?;
    rig.cluster.set_faults(Some(owner), Faults { delay: SECOND * 7 / 2, ..Faults::default() }).await?;
    sleep(FAULT_LASTS).await;
    assert!(!rig.owners().await?.contains(&Some(owner)));
    rig.cluster.clear_faults().await?;
    conclude(rig, |history| assert_served_throughout(history, (0..3).filter(|&node| node != owner))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_whose_uploads_fail_is_replaced() -> Result<()> {
    let rig = cluster().await?;
    let (owner, _) = busiest_owner(&rig).await?;
    let mut client = connect(&rig.cluster, (owner + 1) % 3).await?;
    insist(&mut client, "CREATE TABLE d0.blobs (body TEXT)").await?;
    let lost = Faults { outage: Some(Outage::Reset), ..Faults::default() };
    rig.cluster.set_faults_on(owner, "/pages/", lost).await?;
    let load = async {
        while client.query("INSERT INTO d0.blobs VALUES (repeat('x', 500000))").await.is_err() {
            sleep(SECOND / 10).await;
        }
    };
    tokio::join!(timeout(LONGEST_OUTAGE, load), sleep(FAULT_LASTS)).0?;
    rig.cluster.clear_faults().await?;
    conclude(rig, |history| assert_served_throughout(history, (0..3).filter(|&node| node != owner))).await
}

/// The nodes are restarted one by one first, so that their heartbeats and listings are out of step.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_larger_side_of_a_split_serves_every_database() -> Result<()> {
    let rig = cluster_of(9, 18, 20).await?;
    for node in rig.nodes() {
        rig.kill(node).await;
        rig.revive(node, Cache::Empty).await?;
    }
    rig.await_service().await;
    let pairs = rig.nodes().flat_map(|from| rig.nodes().map(move |to| (from, to)));
    let cuts = Vec::from_iter(pairs.filter(|(from, to)| from % 2 != to % 2));
    rig.wires.cut(&cuts);
    sleep(FAULT_LASTS + 6 * SECOND).await;
    rig.wires.mend(&cuts);
    conclude(rig, |history| assert_served_throughout(history, (0..9).step_by(2))).await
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
        let outage = outages(&history.transactions, SECOND)
            .into_iter()
            .find(|it| it.database == 0 && it.until > paused_at);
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

/// The nodes as node 0 sees them, if all answer and the busiest database has reached its home among
/// them. Until then it may move, perhaps to a payee's owner.
async fn roster_at_rest(rig: &Rig) -> Result<Option<Roster>> {
    let well = "SELECT incarnation, node FROM pg_cluster.nodes WHERE trouble IS NULL";
    let member = |row: &Row| {
        let (node, address) = (node::NodeId::of_address(row.text(1)?), row.text(1)?.into());
        let member =
            Member { node, address, cordoned: false, is_on_standby: false, beat_at: Default::default() };
        Some((IncarnationId::parse(row.text(0)?)?, member))
    };
    let answers = insist(&mut connect(&rig.cluster, 0).await?, well).await?;
    let roster = Roster { live: answers[0].rows.iter().filter_map(member).collect(), ..Roster::default() };
    let is_complete = roster.live.len() == rig.nodes().len();
    Ok((is_complete && rig.owners().await?[0] == Some(home(rig, &roster, "d0").0)).then_some(roster))
}

fn home(rig: &Rig, roster: &Roster, database: &str) -> (usize, IncarnationId) {
    let home = roster.home(&ShardId(database.into()), |_| true).expect("there are nodes");
    (machine_of(rig, roster, home), home)
}

fn machine_of(rig: &Rig, roster: &Roster, life: IncarnationId) -> usize {
    let is_there = |node: &usize| rig.wires.proxy_address(*node).to_string() == *roster.live[&life].address;
    rig.nodes().find(is_there).expect("it is one of ours")
}

/// Returns once the bucket holds a transaction of `coordinator`'s that is prepared both in its own
/// log, on `payee`, and in another, on `d0`, and implies `decision` for it. Gives its sequencer.
async fn bucket_implies(
    rig: &Rig,
    coordinator: IncarnationId,
    payee: &str,
    decision: Decision,
) -> Result<IncarnationId> {
    /// How a log object begins.
    #[derive(Deserialize)]
    enum Logged {
        Batch { writer: IncarnationId, _position: Position, entries: Vec<Entry> },
        Seal,
        Parcel { own: Vec<u8> },
    }
    let (host, store) = (Host::real(), Arc::new(rig.cluster.store()?));
    let bucket = Bucket::new(host.clone(), store.clone());
    let (mut read, mut paying, mut paid) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    loop {
        let mut unread = bucket.list("", None).await;
        unread.retain(|object| object.key.contains("/log/") && read.insert(object.key.clone()));
        for object in join_all(unread.iter().map(|object| bucket.get(&object.key))).await.iter().flatten() {
            let logged = match envelope::unwrap("", object) {
                Ok(Logged::Parcel { own }) => envelope::unwrap("", &own),
                logged => logged,
            };
            let Ok(Logged::Batch { writer, entries, .. }) = logged else { continue };
            let (database, prepared) =
                if writer == coordinator { (payee, &mut paid) } else { ("d0", &mut paying) };
            prepared.extend(entries.iter().filter(|it| *it.shard.0 == *database).filter_map(|it| it.prepare));
        }
        for &txn in paying.intersection(&paid).filter(|txn| txn.coordinator == coordinator) {
            // An inspector seals terms in its own memory only.
            if Inspector::new(&host, store.clone()).resolver.resolve(vec![txn]).await?[&txn] == decision {
                return Ok(txn.term.sequencer);
            }
        }
    }
}

/// Sends a payment from the busiest database to another node's, through the latter's owner, while all
/// decision logs suffer `faults`. Kills that node, and the payment's sequencer, when the bucket shows it
/// prepared on both sides and implies `decision`. Gives the payee, and how the payment ended.
async fn kill_in_mid_payment(rig: &Rig, faults: Faults, decision: Decision) -> Result<(String, Ending)> {
    let deadline = rig.workload.now() + 30 * SECOND;
    let roster = loop {
        match roster_at_rest(rig).await? {
            Some(roster) => break roster,
            None => assert!(rig.workload.now() < deadline, "the busiest database never came to rest"),
        }
    };
    let (busiest, _) = home(rig, &roster, "d0");
    // Of two equally busy databases the earlier name coordinates, and that should be the payee.
    let mut names = (rig.workload.now().as_micros()..).map(|number| format!("acme{number}"));
    let payee = names.find(|name| home(rig, &roster, name).0 != busiest).expect("names never run out");
    let (coordinator, incarnation) = home(rig, &roster, &payee);
    let mut client = connect(&rig.cluster, coordinator).await?;
    insist(&mut client, &format!("CREATE DATABASE {payee}; CREATE TABLE {payee}.received (cents INT)"))
        .await?;

    // Nobody can read a term either, so nobody resolves the payment before the kill.
    for node in rig.nodes() {
        rig.cluster.set_faults_on(node, "/decision/", faults).await?;
    }
    let payment = format!("INSERT INTO d0.paid VALUES ('{payee}'); INSERT INTO {payee}.received VALUES (1)");
    let (ending, sequencer) = tokio::select! {
        biased;
        answer = client.query(&payment) => (Ending::Answered(answer.map(drop)), coordinator),
        sequencer = bucket_implies(rig, incarnation, &payee, decision) => {
            (Ending::Caught(decision), machine_of(rig, &roster, sequencer?))
        }
    };
    let dead = BTreeSet::from([coordinator, sequencer]);
    join_all(dead.iter().map(|&node| rig.kill(node))).await;
    println!("{payee}: {ending:?}");

    // The faults of the dead stay until the others have decided, or a last request of theirs could land.
    let survivors: Vec<_> = rig.nodes().filter(|node| !dead.contains(node)).collect();
    for &node in &survivors {
        rig.cluster.set_faults(Some(node), Faults::default()).await?;
    }
    check_payment(rig, survivors[0], &payee, &ending).await?;
    rig.cluster.clear_faults().await?;
    for node in dead {
        rig.revive(node, Cache::Empty).await?;
    }
    rig.await_service().await;
    Ok((payee, ending))
}

#[derive(Debug)]
enum Ending {
    /// Its coordinator died without answering, while the bucket implied this.
    Caught(Decision),
    /// It was answered first, as when a vote comes late on a starved machine.
    Answered(Result<(), Failure>),
}

async fn check_payment(rig: &Rig, node: usize, payee: &str, ending: &Ending) -> Result<()> {
    let sides = format!("SELECT * FROM d0.paid WHERE payee = '{payee}'; SELECT * FROM {payee}.received");
    let sides = insist(&mut connect(&rig.cluster, node).await?, &sides).await?;
    let [paid, received] = [&sides[0], &sides[1]].map(|side| side.rows.len());
    let expected = match ending {
        Ending::Caught(Decision::Commit) | Ending::Answered(Ok(())) => 1,
        Ending::Caught(Decision::Abort) => 0,
        Ending::Answered(Err(Failure::Unknown(_))) => paid.min(1),
        Ending::Answered(Err(failure)) if failure.code() == Some("40001") => 0,
        Ending::Answered(Err(failure)) => panic!("the payment to {payee} failed: {failure}"),
    };
    assert_eq!([paid, received], [expected; 2], "the two sides of the payment to {payee}, {ending:?}");
    Ok(())
}

/// Catches three payments so, each among the workload's own. Every one must end as the bucket implied,
/// after the takeover and again after the loss of every node.
async fn kill_coordinators(faults: Faults, decision: Decision) -> Result<()> {
    let rig = cluster().await?;
    insist(&mut connect(&rig.cluster, 0).await?, "CREATE TABLE d0.paid (payee TEXT)").await?;
    let mut payments = Vec::new();
    while payments.iter().filter(|(_, ending)| matches!(ending, Ending::Caught(_))).count() < 3 {
        assert!(payments.len() < 12, "the bucket hardly ever implied {decision:?}: {payments:#?}");
        payments.push(kill_in_mid_payment(&rig, faults, decision).await?);
        sleep(3 * SECOND).await;
    }
    rig.replace_all(Duration::ZERO).await?;
    for (payee, ending) in &payments {
        check_payment(&rig, 0, payee, ending).await?;
    }
    conclude(rig, |_| {}).await
}

fn never_answered() -> Faults {
    Faults { lost_reply: 1.0, ..Faults::default() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_killed_before_its_decision_leaves_payments_absent() -> Result<()> {
    let never_arrives = Faults { outage: Some(Outage::Silent), ..Faults::default() };
    kill_coordinators(never_arrives, Decision::Abort).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_killed_after_its_decision_leaves_payments_whole() -> Result<()> {
    kill_coordinators(never_answered(), Decision::Commit).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_corrupt_object_is_an_error_that_names_it_and_harms_nobody_else() -> Result<()> {
    let rig = cluster().await?;
    let mut client = connect(&rig.cluster, 0).await?;
    insist(&mut client, "CREATE DATABASE unlucky").await?;
    insist(&mut client, "CREATE TABLE unlucky.t (id BIGINT); INSERT INTO unlucky.t VALUES (1)").await?;

    let (store, folder) =
        (rig.cluster.store()?, protocol::keys::snapshots(&protocol::ShardId("unlucky".into())));
    while store.list(&folder, None, 1).await?.is_empty() {
        sleep(SECOND / 5).await;
    }
    common::until_snapshot_counts(&rig.cluster, "unlucky").await?;
    let down_from = rig.workload.now();
    join_all(rig.nodes().map(|node| rig.kill(node))).await;
    // Writes that were on their way may still land.
    sleep(SECOND).await;
    for object in store.list(&folder, None, 1000).await? {
        let mut bytes = store.get(&object.key, None).await?.expect("nobody is deleting").to_vec();
        // The rest of a manifest is history, which a takeover does not read.
        let head_bytes = u32::from_le_bytes(*bytes.first_chunk().expect("it begins with that"));
        bytes[head_bytes as usize / 2] ^= 1;
        store.put(&object.key, bytes.into()).await?;
    }
    rig.excuse(down_from);
    rig.revive_all(Cache::Empty).await?;

    for node in rig.nodes() {
        let mut client = connect(&rig.cluster, node).await?;
        let failure = insist(&mut client, "SELECT id FROM unlucky.t").await.unwrap_err();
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
        ("WITH gone AS (DELETE FROM d0.entries) DELETE FROM d1.entries", "0A000"),
        ("ATTACH '/etc/passwd' AS files", "0A000 42601"),
        ("PRAGMA writable_schema = ON", "0A000 42601"),
        (&nested, "54001 42601"),
    ];
    for node in rig.nodes() {
        let mut client = connect(&rig.cluster, node).await?;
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
