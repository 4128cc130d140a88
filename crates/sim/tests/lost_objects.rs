//! What a client hears after the bucket has lost, or damaged, one particular object.

mod one_node;

use std::{collections::BTreeMap, future::pending, pin::pin, sync::Arc};

use bucket::Bucket;
use bytes::Bytes;
use futures::{FutureExt, future::select};
use one_node::{SECOND, ask, on_one_node, on_the_first_of, restart, with_tuning};
use protocol::{IncarnationId, Proposal, Sequencer, Stored, Tuning, TxnId, keys::DirectoryKey};
use sim::{Cluster, Halt, Point, SimulatedBucket, Trap, Verb, back_up, leases_of, restore};
use stores::{Latency, MemoryStore};

const BALANCE: &str = "SELECT cents FROM shop.balance";
const PAYMENT: &str =
    "UPDATE shop.balance SET cents = cents - 30; UPDATE mill.balance SET cents = cents + 30";

fn without_snapshots(story: impl AsyncFnOnce(&Cluster)) {
    on_one_node(3600 * SECOND, story);
}

async fn restart_without(cluster: &Cluster, key: &str) {
    cluster.kill(0);
    assert!(cluster.bucket.lose(key));
    restart(cluster).await;
}

/// The keys of positions that contain `part`, without their copies.
fn batches(cluster: &Cluster, part: &str) -> Vec<String> {
    cluster.bucket.keys(part).into_iter().filter(|key| !key.ends_with(".copy")).collect()
}

fn lose_with_its_copy(cluster: &Cluster, key: &str) {
    cluster.bucket.keys(key).iter().for_each(|key| _ = cluster.bucket.lose(key));
}

fn damage_with_its_copy(cluster: &Cluster, key: &str) {
    cluster.bucket.keys(key).iter().for_each(|key| cluster.bucket.plant(key));
}

async fn restart_without_batch(cluster: &Cluster, key: &str) {
    assert!(cluster.bucket.lose(&format!("{key}.copy")));
    restart_without(cluster, key).await;
}

/// The refusal must last, so no node may have covered up the loss.
async fn expect_refusal(cluster: &Cluster, naming: &str) {
    for _ in 0..2 {
        let heard = ask(cluster, BALANCE).await;
        assert!(heard.contains("XX001") && heard.contains(naming), "{heard} does not name {naming}");
        cluster.sleep(120 * SECOND).await;
        restart(cluster).await;
    }
}

async fn withdraw(cluster: &Cluster) {
    assert_eq!(ask(cluster, "UPDATE shop.balance SET cents = 70").await, "");
}

fn newest_lease(cluster: &Cluster) -> DirectoryKey {
    let newest = DirectoryKey::parse(&cluster.bucket.keys(&leases_of("shop"))[0]).unwrap();
    DirectoryKey { number: 0, is_witness: false, ..newest }
}

/// The key of the witness that the next owner of `shop` will store.
fn next_witness(cluster: &Cluster) -> DirectoryKey {
    let lease = newest_lease(cluster);
    DirectoryKey { epoch: lease.epoch.next(), is_witness: true, ..lease }
}

fn folder(key: &str) -> &str {
    &key[..=key.rfind('/').unwrap()]
}

#[test]
fn a_lost_newest_snapshot_is_named() {
    on_one_node(SECOND, async |cluster| {
        cluster.sleep(5 * SECOND).await;
        withdraw(cluster).await;
        cluster.sleep(10 * SECOND).await;
        let newest = &cluster.bucket.keys("/shop/image/")[0];
        restart_without(cluster, newest).await;
        expect_refusal(cluster, newest).await;
        assert_eq!(ask(cluster, "SELECT cents FROM mill.balance").await, "100");
    });
}

#[test]
fn a_lost_snapshot_for_whose_sake_a_log_was_collected_is_missed() {
    without_snapshots(async |cluster| {
        let first = cluster.status(0).unwrap().incarnation;
        restart(cluster).await;
        let is_collected = async || cluster.bucket.keys(&format!("nodes/{first}")).is_empty();
        assert!(cluster.until(600 * SECOND, is_collected).await);
        let only = &cluster.bucket.keys("/shop/image/")[0];
        restart_without(cluster, only).await;
        expect_refusal(cluster, only).await;
    });
}

/// Its maker dies before it has named it in a truncation point, so its successor knows nothing of it.
#[test]
fn no_log_is_collected_for_the_sake_of_a_snapshot_that_nothing_names() {
    without_snapshots(async |cluster| {
        let first = cluster.status(0).unwrap().incarnation;
        restart(cluster).await;
        let points = format!("/truncation/{}/", cluster.status(0).unwrap().incarnation);
        let never = cluster.traps.stall(Point::before(Verb::Create, format!("{points}000000000001")));
        cluster.until(600 * SECOND, async || cluster.bucket.keys(&format!("nodes/{first}")).is_empty()).await;
        assert!(!cluster.bucket.keys("/shop/image/").is_empty());
        crash(cluster, vec![never]).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "100");
    });
}

#[test]
fn a_lost_newest_lease_undoes_nothing() {
    for earlier_owners in 0..3 {
        without_snapshots(async |cluster| {
            for _ in 0..earlier_owners {
                restart(cluster).await;
                assert_eq!(ask(cluster, BALANCE).await, "100");
            }
            withdraw(cluster).await;
            let newest = &newest_lease(cluster).to_string();
            restart_without(cluster, newest).await;
            for _ in 0..3 {
                assert_eq!(ask(cluster, BALANCE).await, "70");
                restart(cluster).await;
            }
        });
    }
}

#[test]
fn a_lost_truncation_point_is_missed() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        let [point, copy] = cluster.bucket.keys("/truncation/").try_into().unwrap();
        cluster.bucket.lose(&copy);
        restart_without(cluster, &point).await;
        expect_refusal(cluster, folder(&point)).await;
    });
}

/// The writer's last point is harmed, or the final one that its successor has made.
#[test]
fn either_copy_of_a_truncation_point_is_enough() {
    for (back, is_lost, is_final) in (0..8).map(|case| (case % 2, case & 2 > 0, case & 4 > 0)) {
        without_snapshots(async |cluster| {
            withdraw(cluster).await;
            cluster.sleep(10 * SECOND).await;
            let points = format!("/truncation/{}/", cluster.status(0).unwrap().incarnation);
            if is_final {
                restart(cluster).await;
                assert_eq!(ask(cluster, BALANCE).await, "70");
                cluster.sleep(SECOND).await;
            }
            let key = cluster.bucket.keys(&points).into_iter().nth_back(back).unwrap();
            if is_lost {
                _ = cluster.bucket.lose(&key)
            } else {
                cluster.bucket.plant(&key)
            }
            restart(cluster).await;
            assert_eq!(ask(cluster, BALANCE).await, "70", "without {key}");
        });
    }
}

#[test]
fn a_lost_batch_that_was_empty_undoes_nothing_and_stops_nobody() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        let compaction = cluster.traps.stall(Point::before(Verb::Put, "/segment/"));
        assert_eq!(ask(cluster, "UPDATE mill.balance SET cents = 0").await, "");
        for _ in 0..20 {
            ask(cluster, BALANCE).await;
        }
        withdraw(cluster).await;
        let empty = &batches(cluster, "/log/")[2];
        restart_without_batch(cluster, empty).await;
        drop(compaction);
        for _ in 0..2 {
            assert_eq!([balance(cluster, "shop").await, balance(cluster, "mill").await], ["70", "0"]);
            cluster.sleep(120 * SECOND).await;
            restart(cluster).await;
        }
    });
}

#[test]
fn a_lost_batch_is_named_if_the_next_had_seen_it_stored() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        withdraw(cluster).await;
        let batch = batches(cluster, "/log/").pop().unwrap();
        assert_eq!(ask(cluster, "SELECT cents FROM mill.balance").await, "100");
        restart_without_batch(cluster, &batch).await;
        expect_refusal(cluster, &batch).await;
        assert_eq!(balance(cluster, "mill").await, "100");
    });
}

/// Starts a second node, and stops all compaction. Returns the name of a database on each node, and that node's log.
async fn spread_over_two_nodes(cluster: &Cluster) -> ([String; 2], [String; 2], Trap) {
    cluster.join(1).await;
    cluster.sleep(5 * SECOND).await;
    // Once in 100 tries, the first ten leave node 0 without a payer and a bystander, or node 1 without a payee.
    let mut names = Vec::<String>::new();
    let held =
        |names: &[String], node| names.iter().filter(|name| cluster.owner_of(name) == Some(node)).count();
    while names.len() < 10 || (names.len() < 30 && (held(&names, 0) < 2 || held(&names, 1) < 1)) {
        let name = names.push_mut(format!("other{}", names.len()));
        assert_eq!(ask(cluster, &format!("CREATE DATABASE {name} TEMPLATE mill")).await, "");
    }
    cluster.sleep(10 * SECOND).await;
    let compaction = cluster.traps.stall(Point::before(Verb::Put, "/segment/"));
    let on = |node| names.iter().find(|name| cluster.owner_of(name) == Some(node)).unwrap().clone();
    let log = |node| format!("/log/{}/", cluster.status(node).unwrap().incarnation);
    ([0, 1].map(on), [0, 1].map(log), compaction)
}

async fn pay(cluster: &Cluster, [payer, payee]: &[String; 2]) -> String {
    let payment = format!(
        "UPDATE {payer}.balance SET cents = cents - 30; UPDATE {payee}.balance SET cents = cents + 30"
    );
    ask(cluster, &payment).await
}

/// The same, and the first of those databases then pays the second.
async fn pay_across_nodes(cluster: &Cluster) -> ([String; 2], [String; 2], Trap) {
    let (names, logs, compaction) = spread_over_two_nodes(cluster).await;
    assert_eq!(pay(cluster, &names).await, "");
    (names, logs, compaction)
}

/// Returns whether either database named the `lost` object. If neither does, they must have all their money.
async fn is_named_or_whole(cluster: &Cluster, names: &[String; 2], lost: &str) -> bool {
    let heard = [balance(cluster, &names[0]).await, balance(cluster, &names[1]).await];
    let is_named = heard.iter().any(|it| it.contains("XX001") && it.contains(lost));
    let total: Result<i32, _> = heard.iter().map(|it| it.parse::<i32>()).sum();
    assert!(is_named || total == Ok(200), "half of the payment is left: {heard:?}");
    is_named
}

/// Kills every node, and lets nothing arrive that these traps have held up.
async fn crash(cluster: &Cluster, traps: Vec<Trap>) {
    let content = cluster.bucket.content();
    cluster.machines().for_each(|node| cluster.kill(node));
    drop(traps);
    cluster.sleep(SECOND).await;
    cluster.bucket.restore(&content);
}

async fn balance(cluster: &Cluster, name: &str) -> String {
    ask(cluster, &format!("SELECT cents FROM {name}.balance")).await
}

/// Loses the object before a term's `last`, which lists the same payments. Returns its key, which is the one that logs speak of.
fn lose_the_other_copy(cluster: &Cluster, last: &str) -> String {
    let other = beside(last, -1);
    assert!(cluster.bucket.lose(&other));
    other
}

/// The key of a nearby position in the same log.
fn beside(key: &str, ahead: i64) -> String {
    let position: i64 = key[folder(key).len()..].parse().unwrap();
    format!("{}{:012}", folder(key), position + ahead)
}

/// It is the first payment of its term, so nothing earlier in that log leads to the decision.
#[test]
fn a_lost_prepare_is_named_by_its_decision() {
    on_the_first_of(2, 3600 * SECOND, async |cluster| {
        let ([payer, payee], [_, log], compaction) = pay_across_nodes(cluster).await;
        let prepare = batches(cluster, &log).into_iter().max_by_key(|key| cluster.bucket.stored_bytes(key));
        let prepare = prepare.unwrap();
        cluster.kill(1);
        restart_without_batch(cluster, &prepare).await;
        drop(compaction);
        assert_eq!(balance(cluster, &payer).await, "70");
        assert!(balance(cluster, &payee).await.contains(&prepare));
    });
}

#[test]
fn a_lost_last_decision_is_named_if_another_log_has_heard_of_it() {
    on_the_first_of(2, 3600 * SECOND, async |cluster| {
        let ([payer, payee], [log, _], compaction) = pay_across_nodes(cluster).await;
        assert_eq!(balance(cluster, &payer).await, "70");
        let (whole, decision) = (cluster.bucket.content(), cluster.bucket.keys("/decision/").pop().unwrap());
        // Or the node would know of the commit from recovering this log first.
        let sealing = cluster.traps.stall(Point::before(Verb::Create, log));
        cluster.kill(1);
        let named = lose_the_other_copy(cluster, &decision);
        restart_without(cluster, &decision).await;
        drop(compaction);
        assert!(balance(cluster, &payee).await.contains(&named));
        drop(sealing);
        assert_eq!(balance(cluster, &payer).await, "70");

        put_back(cluster, &named, &whole);
        cluster.sleep(5 * SECOND).await;
        assert_eq!(balance(cluster, &payee).await, "130");
    });
}

#[test]
fn a_lost_last_decision_stops_no_database_with_a_payment_in_flight() {
    without_snapshots(async |cluster| {
        let pay = "UPDATE shop.balance SET cents = cents - 1; UPDATE mill.balance SET cents = cents + 1";
        assert_eq!(ask(cluster, pay).await, "");
        cluster.sleep(SECOND / 3).await;
        let next = cluster.traps.stall(Point::before(Verb::Create, "/decision/"));
        cluster.world.timeout(SECOND / 3, ask(cluster, pay)).await;
        let without_next = cluster.bucket.content();
        cluster.kill(0);
        drop(next);
        cluster.sleep(SECOND).await;
        cluster.bucket.restore(&without_next);
        restart_without(cluster, &cluster.bucket.keys("/decision/").pop().unwrap()).await;
        cluster.sleep(30 * SECOND).await;
        assert_eq!([balance(cluster, "shop").await, balance(cluster, "mill").await], ["99", "101"]);
    });
}

/// Two positions are stored. Were the second lost, the seals would end one position sooner.
#[test]
fn a_sequencer_stays_within_the_seals_that_would_follow_the_loss_of_its_last_decision() {
    without_snapshots(async |cluster| {
        let (process, me) = (cluster.executor.start_process(0), IncarnationId(1));
        let bucket = Bucket::new(process.host(), cluster.bucket.store(0, &process));
        let sequencer =
            Sequencer::new(&process.host(), &bucket, me, &Tuning::default(), Box::new(|_, _, _| {}));
        let term = sequencer.open_term(0).unwrap();
        let propose = async |serial| {
            let txn = TxnId { term, coordinator: me, serial };
            sequencer.propose(Proposal { txn, depends_on: Vec::new(), logs: Vec::new() });
            cluster.sleep(SECOND).await;
        };
        propose(1).await;
        let stored = cluster.bucket.keys("/decision/");
        let sealed = (1..=16).map(|ahead| beside(&stored[stored.len() - 2], ahead));
        let slow = Vec::from_iter(sealed.map(|key| cluster.traps.stall(Point::before(Verb::Create, key))));
        propose(2).await;
        slow[15].sprung().await;
        cluster.sleep(10 * SECOND).await;
        assert_eq!(cluster.bucket.keys("/decision/"), stored);
    });
}

/// One voter dies, and its recovery hears of the commit from the sequencer. The other has written nothing when it dies too.
#[test]
fn a_lost_last_decision_is_named_if_the_recovery_of_another_log_has_heard_of_it() {
    on_the_first_of(2, 3600 * SECOND, async |cluster| {
        let (names, _, compaction) = pay_across_nodes(cluster).await;
        let (mut silent, decision) =
            (cluster.bucket.content(), cluster.bucket.keys("/decision/").pop().unwrap());
        let incarnations = [0, 1].map(|node| cluster.status(node).unwrap().incarnation.to_string());
        let sequencer = usize::from(decision.contains(&incarnations[1]));
        cluster.kill(1 - sequencer);
        drop(compaction);
        cluster.join(1 - sequencer).await;
        cluster.sleep(3 * SECOND).await;
        cluster.machines().for_each(|node| cluster.kill(node));
        cluster.sleep(SECOND).await;

        let (mut content, is_sequencers) =
            (cluster.bucket.content(), |key: &str| key.contains(&incarnations[sequencer]));
        content.retain(|key, _| !is_sequencers(key));
        silent.retain(|key, _| is_sequencers(key));
        content.extend(silent);
        cluster.bucket.restore(&content);
        let named = lose_the_other_copy(cluster, &decision);
        restart_without(cluster, &decision).await;
        assert_eq!(balance(cluster, &names[1 - sequencer]).await, ["130", "70"][sequencer]);
        let heard = balance(cluster, &names[sequencer]).await;
        assert!(heard.contains(&named), "{heard}");
    });
}

/// Nothing that is written later says that it was stored, or whose commits it held.
#[test]
fn either_copy_of_a_logs_last_batch_is_enough() {
    for (back, is_lost) in [(0, true), (0, false), (1, true), (1, false)] {
        without_snapshots(async |cluster| {
            cluster.sleep(10 * SECOND).await;
            withdraw(cluster).await;
            let key = cluster.bucket.keys("/log/").into_iter().nth_back(back).unwrap();
            if is_lost {
                _ = cluster.bucket.lose(&key)
            } else {
                cluster.bucket.plant(&key)
            }
            restart(cluster).await;
            assert_eq!(
                [balance(cluster, "shop").await, balance(cluster, "mill").await],
                ["70", "100"],
                "{key}"
            );
        });
    }
}

/// Only one object of the write arrives, and that is then lost or damaged.
#[test]
fn no_write_is_acknowledged_while_one_object_alone_holds_it() {
    for is_lost in [true, false] {
        without_snapshots(async |cluster| {
            cluster.sleep(10 * SECOND).await;
            assert_eq!(ask(cluster, BALANCE).await, "100");
            let next = beside(&batches(cluster, "/log/").pop().unwrap(), 1);
            let others = (1..17).map(|ahead| beside(&next, ahead)).chain([".copy".into()]);
            let never = others.map(|it| cluster.traps.stall(Point::before(Verb::Create, it))).collect();
            let heard = cluster.world.timeout(SECOND / 2, withdraw(cluster)).await;
            crash(cluster, never).await;
            assert!(cluster.bucket.lose(&next));
            if !is_lost {
                cluster.bucket.plant(&next);
            }
            restart(cluster).await;
            assert_eq!(balance(cluster, "shop").await, if heard.is_some() { "70" } else { "100" });
            assert_eq!(balance(cluster, "mill").await, "100");
        });
    }
}

/// The mark that says where its copies begin never lands, and nor does the copy of its last batch, which may be its first.
#[test]
fn a_damaged_batch_stops_nobody_though_its_logs_mark_is_late() {
    for (is_first, cents) in [(false, "70"), (true, "100")] {
        without_snapshots(async |cluster| {
            // So that the read takes a position.
            cluster.bucket.remember_misses();
            let earlier = cluster.status(0).unwrap().incarnation.to_string();
            let stall = |verb, part| cluster.traps.stall(Point::before(verb, part));
            let mut never = vec![stall(Verb::Put, "/milestone/")];
            if !is_first {
                restart(cluster).await;
                withdraw(cluster).await;
                cluster.sleep(10 * SECOND).await;
            }
            never.push(stall(Verb::Create, ".copy"));
            let write = async {
                if is_first {
                    restart(cluster).await;
                }
                ask(cluster, BALANCE).await
            };
            assert_eq!(cluster.world.timeout(3 * SECOND, write).await, None);
            crash(cluster, never).await;
            let last = batches(cluster, "/log/").into_iter().rfind(|key| !key.contains(&earlier));
            last.inspect(|key| cluster.bucket.plant(key));
            restart(cluster).await;
            assert_eq!([balance(cluster, "shop").await, balance(cluster, "mill").await], [cents, "100"]);
        });
    }
}

/// Its log does not say that it has copies, so the batch may have been acknowledged.
#[test]
fn a_damaged_last_batch_of_format_12_is_named() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        withdraw(cluster).await;
        cluster.bucket.keys(".copy").iter().for_each(|key| _ = cluster.bucket.lose(key));
        let batch = cluster.bucket.keys("/log/").pop().unwrap();
        cluster.bucket.plant(&batch);
        restart(cluster).await;
        expect_refusal(cluster, &batch).await;
    });
}

#[test]
fn a_lost_last_decision_undoes_no_payment() {
    without_snapshots(async |cluster| {
        cluster.sleep(10 * SECOND).await;
        assert_eq!(ask(cluster, PAYMENT).await, "");
        restart_without(cluster, &cluster.bucket.keys("/decision/").pop().unwrap()).await;
        assert!(ask(cluster, BALANCE).await != "100", "the last decision went unmissed");
    });
}

#[test]
fn a_term_keeps_both_copies_of_its_last_decision() {
    without_snapshots(async |cluster| {
        for _ in 0..3 {
            assert_eq!(ask(cluster, PAYMENT).await, "");
        }
        cluster.sleep(60 * SECOND).await;
        assert_eq!(cluster.bucket.keys("/decision/").len(), 2);
    });
}

/// Nobody may hear of the payment while one object alone lists it.
#[test]
fn a_lost_last_decision_undoes_no_payment_whose_second_copy_is_late() {
    without_snapshots(async |cluster| {
        assert_eq!(ask(cluster, PAYMENT).await, "");
        cluster.sleep(10 * SECOND).await;
        let first = beside(&cluster.bucket.keys("/decision/").pop().unwrap(), 1);
        let never =
            (1..9).map(|ahead| cluster.traps.stall(Point::before(Verb::Create, beside(&first, ahead))));
        let never = never.collect();
        let is_paid = tokio::select! {
            biased;
            heard = ask(cluster, PAYMENT) => heard.is_empty(),
            () = cluster.sleep(SECOND / 4) => false,
        };
        crash(cluster, never).await;
        restart_without(cluster, &first).await;
        assert_eq!(ask(cluster, BALANCE).await, if is_paid { "40" } else { "70" });
    });
}

/// Its log is recovered while the decision that would show the loss is still on its way. The sequencer answers, or is paused.
#[test]
fn a_lost_last_prepare_halves_no_payment_whose_decision_is_late() {
    let mut named = 0;
    // A seal may reach the decision's position first, so there are several tries.
    for (delay, pauses) in (0..12).flat_map(|delay| [(delay, false), (delay, true)]) {
        on_the_first_of(2, 3600 * SECOND, async |cluster| {
            cluster.sleep(delay * SECOND).await;
            let (names, logs, compaction) = pay_across_nodes(cluster).await;
            let late = cluster.traps.stall(Point::before(Verb::Create, "/decision/"));
            select(pin!(pay(cluster, &names)), pin!(late.sprung())).await;
            let sequencer = late.sprung().await;
            let (voter, whole) = (1 - sequencer, cluster.bucket.content());
            cluster.kill(voter);
            let prepare = batches(cluster, &logs[voter]).pop().unwrap();
            lose_with_its_copy(cluster, &prepare);
            drop(compaction);
            if pauses {
                cluster.pause(sequencer);
            }
            cluster.join(voter).await;
            select(pin!(balance(cluster, &names[voter])), pin!(cluster.sleep(3 * SECOND))).await;
            drop(late);
            cluster.wake(sequencer);
            cluster.sleep(5 * SECOND).await;
            named += u32::from(is_named_or_whole(cluster, &names, &prepare).await);

            put_back(cluster, &prepare, &whole);
            cluster.sleep(15 * SECOND).await;
            assert!(!is_named_or_whole(cluster, &names, &prepare).await);
        });
    }
    assert!(named > 0);
}

/// Recovery has heard all that the sequencer had listed, so it would never hear of this vote, though the prepare is lost.
#[test]
fn a_lost_last_prepare_halves_no_payment_that_is_proposed_late() {
    without_snapshots(async |cluster| {
        let (host, [me, dead, living]) = (&cluster.world, [1, 2, 3].map(IncarnationId));
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
        let sequencer = Sequencer::new(host, &bucket, me, &Tuning::default(), Box::new(|_, _, _| {}));
        let term = sequencer.open_term(0).unwrap();
        assert_eq!(sequencer.dismiss(term, dead), Some(Stored::default()));
        let txns = [(1, dead), (2, living)].map(|(serial, voter)| {
            let txn = TxnId { term, coordinator: me, serial };
            let logs = vec![(me, Stored::default()), (voter, Stored::default())];
            sequencer.propose(Proposal { txn, depends_on: Vec::new(), logs });
            txn
        });
        assert_eq!(sequencer.unlisted(txns.into()), Some(vec![txns[0]]));
    });
}

/// The batch that follows it at once never arrives.
#[test]
fn a_lost_prepare_halves_no_payment_though_it_alone_named_its_term() {
    on_the_first_of(2, 3600 * SECOND, async |cluster| {
        let (names, logs, compaction) = spread_over_two_nodes(cluster).await;
        assert_eq!(balance(cluster, &names[1]).await, "100");
        let last = batches(cluster, &logs[1]).pop().unwrap();
        let key = |ahead| beside(&last, ahead);
        let never = (2..18).map(|ahead| cluster.traps.stall(Point::before(Verb::Create, key(ahead))));
        let never = never.chain([compaction]).collect();
        select(pin!(pay(cluster, &names)), pin!(cluster.sleep(SECOND / 2))).await;
        crash(cluster, never).await;
        restart_without_batch(cluster, &key(1)).await;
        is_named_or_whole(cluster, &names, &key(1)).await;
    });
}

/// Nothing else that its node writes after the payment arrives.
#[test]
fn a_lost_last_decision_halves_no_payment_of_which_one_side_is_due_for_a_snapshot() {
    // The longer wait is enough for a directory to name that snapshot.
    for seconds in [3, 8] {
        on_one_node(SECOND, async |cluster| {
            cluster.sleep(10 * SECOND).await;
            assert_eq!(ask(cluster, PAYMENT).await, "");
            let never = ["/log/", "/truncation/", "/mill/image/"].into_iter().flat_map(|part| {
                [Verb::Create, Verb::Put].map(|verb| cluster.traps.stall(Point::before(verb, part)))
            });
            let never = never.collect();
            cluster.sleep(seconds * SECOND).await;
            crash(cluster, never).await;
            let decision = cluster.bucket.keys("/decision/").pop().unwrap();
            let named = lose_the_other_copy(cluster, &decision);
            restart_without(cluster, &decision).await;
            is_named_or_whole(cluster, &["shop", "mill"].map(String::from), &named).await;
        });
    }
}

/// The sequencer, which is a voter too, dies. The other voter has heard of the commit and written nothing since, and in
/// some of the tries a third node recovers the log. While that voter answers, even the loss of both copies is noticed.
fn lose_a_decision_that_a_living_voter_has_heard_of(is_out_of_reach: bool) {
    for delay in 0..8 {
        on_the_first_of(3, 3600 * SECOND, async |cluster| {
            cluster.sleep(delay * SECOND).await;
            let (names, _, compaction) = pay_across_nodes(cluster).await;
            cluster.join(2).await;
            cluster.sleep(2 * SECOND).await;
            assert_eq!(pay(cluster, &names).await, "");
            cluster.sleep(SECOND / 10).await;
            let decision = cluster.bucket.keys("/decision/").pop().unwrap();
            let sequencer =
                usize::from(decision.contains(&cluster.status(1).unwrap().incarnation.to_string()));
            let silence = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(1 - sequencer));
            let sealing = cluster.traps.stall(Point::before(Verb::Create, "/decision/").by(2));
            let points = cluster.traps.stall(Point::before(Verb::Create, "/truncation/").by(1 - sequencer));
            cluster.kill(sequencer);
            cluster.bucket.lose(&decision);
            let decision = if is_out_of_reach { decision } else { lose_the_other_copy(cluster, &decision) };
            drop(compaction);
            cluster.sleep(SECOND / 2).await;
            if is_out_of_reach {
                cluster.pause(1 - sequencer);
            }
            drop(sealing);
            cluster.sleep(2 * SECOND).await;
            cluster.wake(1 - sequencer);
            drop((silence, points));
            cluster.join(sequencer).await;
            cluster.sleep(5 * SECOND).await;
            is_named_or_whole(cluster, &names, &decision).await;
        });
    }
}

#[test]
fn a_lost_last_decision_is_named_if_a_living_voter_has_heard_of_it() {
    lose_a_decision_that_a_living_voter_has_heard_of(false);
}

#[test]
fn a_lost_last_decision_halves_no_payment_whose_only_witness_is_paused() {
    lose_a_decision_that_a_living_voter_has_heard_of(true);
}

/// After one payment between two nodes a third joins. Returns which of the two is sequencer, and its next key.
async fn next_decision_among_three(cluster: &Cluster) -> (usize, String) {
    cluster.join(2).await;
    cluster.sleep(2 * SECOND).await;
    let last = cluster.bucket.keys("/decision/").pop().unwrap();
    (usize::from(last.contains(&cluster.status(1).unwrap().incarnation.to_string())), beside(&last, 1))
}

/// No node dies. The other voter seals the term, and the sequencer wakes to hear that its PUT has succeeded.
#[test]
fn a_lost_last_decision_halves_no_payment_whose_sequencer_is_paused() {
    on_the_first_of(3, 3600 * SECOND, async |cluster| {
        let (names, ..) = pay_across_nodes(cluster).await;
        let (sequencer, decision) = next_decision_among_three(cluster).await;
        let stored = cluster.traps.freeze(Point::after(Verb::Create, &decision));
        select(pin!(pay(cluster, &names)), pin!(stored.sprung())).await;
        assert!(cluster.bucket.lose(&decision));
        cluster.sleep(2 * SECOND).await;
        drop(stored);
        cluster.wake(sequencer);
        cluster.sleep(5 * SECOND).await;
        is_named_or_whole(cluster, &names, &decision).await;
    });
}

/// The sequencer dies with one copy stored. The other voter seals the term, commits, and is paused before it has written
/// anything. In some of the tries a third node then recovers the log, and finds only the copy that the voter made.
#[test]
fn a_lost_last_decision_halves_no_payment_that_a_sealer_has_read() {
    lose_a_decision_that_a_sealer_has_read(false);
}

/// Or the voter would tell the third node what it had found.
#[test]
fn a_lost_last_decision_halves_no_payment_though_its_sealer_is_cut_off() {
    lose_a_decision_that_a_sealer_has_read(true);
}

fn lose_a_decision_that_a_sealer_has_read(is_cut_off: bool) {
    for delay in 0..40 {
        on_the_first_of(3, 3600 * SECOND, async |cluster| {
            cluster.sleep(delay * SECOND).await;
            let (names, _, compaction) = pay_across_nodes(cluster).await;
            let (sequencer, decision) = next_decision_among_three(cluster).await;
            let voter = 1 - sequencer;
            let stall = |verb, about: &str, node| cluster.traps.stall(Point::before(verb, about).by(node));
            let _never = stall(Verb::Create, &beside(&decision, 1), sequencer);
            let stored = cluster.traps.freeze(Point::after(Verb::Create, &decision));
            select(pin!(pay(cluster, &names)), pin!(stored.sprung())).await;
            let silence = ["/log/", "/truncation/"].map(|about| stall(Verb::Create, about, voter));
            let sealing = stall(Verb::List, "/decision/", 2);
            cluster.kill(sequencer);
            drop((compaction, stored));
            cluster.sleep(SECOND / 20).await;
            cluster.wires.set_cut(voter, 2, is_cut_off);
            cluster.sleep(SECOND - SECOND / 20).await;
            cluster.bucket.lose(&decision);
            cluster.pause(voter);
            drop(sealing);
            cluster.sleep(2 * SECOND).await;
            cluster.wires.set_cut(voter, 2, false);
            cluster.wake(voter);
            drop(silence);
            cluster.join(sequencer).await;
            cluster.sleep(5 * SECOND).await;
            is_named_or_whole(cluster, &names, &decision).await;
        });
    }
}

#[test]
fn a_lost_newest_retention_record_does_not_bring_back_the_period_before() {
    without_snapshots(async |cluster| {
        for period in ["30 days", "60 days"] {
            assert_eq!(
                ask(cluster, &format!("ALTER SYSTEM SET bucketbound.retention = '{period}'")).await,
                ""
            );
        }
        restart_without(cluster, &cluster.bucket.keys("/retention/")[0]).await;
        assert_eq!(ask(cluster, "SHOW bucketbound.retention").await, "60 days");
    });
}

#[test]
fn no_damaged_retention_record_stops_the_creation_of_databases() {
    for damaged in 0..2 {
        without_snapshots(async |cluster| {
            assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '30 days'").await, "");
            cluster.bucket.plant(&cluster.bucket.keys("/retention/")[damaged]);
            restart(cluster).await;
            assert_eq!(ask(cluster, "CREATE DATABASE farm; SHOW bucketbound.retention").await, "30 days");
            assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '60 days'").await, "");
            assert_eq!(ask(cluster, "SHOW bucketbound.retention").await, "60 days");
        });
    }
}

/// Its successor replays a change to a page that it cannot read, so it can make no snapshot.
#[test]
fn a_database_that_can_have_no_snapshot_stops_only_its_own_writers_and_can_be_dropped() {
    on_one_node(20 * SECOND, async |cluster| {
        let notes = "CREATE TABLE shop.notes (id INT PRIMARY KEY, note TEXT); \
                     INSERT INTO shop.notes SELECT n, md5(n::text) FROM generate_series(1, 5000) n";
        assert_eq!(ask(cluster, notes).await, "");
        cluster.sleep(60 * SECOND).await;
        assert_eq!(ask(cluster, "UPDATE shop.notes SET note = upper(note) WHERE id = 2500").await, "");
        let pages =
            cluster.bucket.keys("/pages/").into_iter().max_by_key(|key| cluster.bucket.stored_bytes(key));
        let pages = pages.unwrap();
        restart_without(cluster, &pages).await;
        assert_eq!(ask(cluster, BALANCE).await, "100");
        cluster.sleep(60 * SECOND).await;

        for write in ["UPDATE shop.balance SET cents = 0", PAYMENT] {
            let heard = ask(cluster, write).await;
            assert!(heard.contains("XX001") && heard.contains(&pages), "{heard}");
        }
        assert_eq!(ask(cluster, BALANCE).await, "100");
        assert_eq!(ask(cluster, "UPDATE mill.balance SET cents = cents + 1 RETURNING cents").await, "101");
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        assert_eq!(ask(cluster, "CREATE DATABASE shop TEMPLATE mill").await, "");
        cluster.sleep(60 * SECOND).await;
        assert_eq!(ask(cluster, "UPDATE shop.balance SET cents = 5 RETURNING cents").await, "5");
    });
}

/// The node dies just after a payment, whose decision is then damaged. Returns the key of that, and databases that
/// took no part.
async fn damage_a_decision(cluster: &Cluster) -> (String, Vec<String>) {
    let bystanders = Vec::from_iter((0..10).map(|number| format!("other{number}")));
    for name in &bystanders {
        assert_eq!(ask(cluster, &format!("CREATE DATABASE {name} TEMPLATE mill")).await, "");
    }
    cluster.sleep(10 * SECOND).await;
    assert_eq!(ask(cluster, PAYMENT).await, "");
    let decision = cluster.bucket.keys("/decision/").pop().unwrap();
    cluster.bucket.plant(&decision);
    restart(cluster).await;
    (decision, bystanders)
}

#[test]
fn all_who_wait_for_a_damaged_decision_are_soon_told() {
    without_snapshots(async |cluster| {
        let ((decision, bystanders), began) = (damage_a_decision(cluster).await, cluster.world.now());
        let read = async |name| ask(cluster, &format!("SELECT cents FROM {name}.balance")).await;
        for heard in futures::future::join_all(bystanders.iter().map(read)).await {
            assert!(heard == "100" || heard.contains(&decision), "{heard}");
        }
        assert!(cluster.world.now() - began < 8 * SECOND);
    });
}

#[test]
fn a_damaged_decision_stops_only_the_databases_of_its_payments() {
    without_snapshots(async |cluster| {
        let (decision, bystanders) = damage_a_decision(cluster).await;
        for name in &bystanders {
            assert_eq!(
                ask(cluster, &format!("UPDATE {name}.balance SET cents = cents + 1 RETURNING cents")).await,
                "101"
            );
        }
        expect_refusal(cluster, &decision).await;
        assert_eq!(balance(cluster, &bystanders[0]).await, "101");
    });
}

/// Harms each object in a folder in turn, and then restores it. The one with a payment must stop only its two databases.
fn harm_one_of_three(harm: impl AsyncFn(&Cluster, &str), folder: &str) {
    without_snapshots(async |cluster| {
        let raise = "UPDATE other.balance SET cents = cents + 1";
        assert_eq!(ask(cluster, "CREATE DATABASE other TEMPLATE mill").await, "");
        // The payment's segment must be merged with no other, so the log is a new one.
        restart(cluster).await;
        let mut compaction = None;
        for sql in [raise, PAYMENT, "UPDATE shop.balance SET cents = cents - 5", raise] {
            cluster.sleep(if compaction.is_none() { 3 * SECOND } else { SECOND / 10 }).await;
            if folder == "/log/" && compaction.is_none() {
                compaction = Some(cluster.traps.stall(Point::before(Verb::Put, "/segment/")));
            }
            assert_eq!(ask(cluster, sql).await, "");
        }
        crash(cluster, compaction.into_iter().collect()).await;
        let whole = cluster.bucket.content();
        let mut named = 0;
        for key in batches(cluster, folder) {
            cluster.bucket.restore(&whole);
            harm(cluster, &key).await;
            let (mut refused, all) = (Vec::new(), [("shop", "65"), ("mill", "130"), ("other", "102")]);
            for _ in 0..2 {
                restart(cluster).await;
                refused.clear();
                for (name, right) in all {
                    let heard = balance(cluster, name).await;
                    assert!(heard == right || heard.contains(&key), "without {key}, {name} gives {heard}");
                    refused.extend((heard != right).then_some(name));
                }
                // Long enough for a sound log to be collected.
                cluster.sleep(400 * SECOND).await;
            }
            named += usize::from(refused == ["shop", "mill"]);
            if !refused.is_empty() {
                put_back(cluster, &key, &whole);
                cluster.sleep(15 * SECOND).await;
                for (name, right) in all {
                    assert_eq!(balance(cluster, name).await, right, "with {key} restored");
                }
            }
            crash(cluster, Vec::new()).await;
        }
        assert!(named > 0, "the payment's object stops a bystander");
    });
}

#[test]
fn a_damaged_batch_stops_only_the_databases_that_the_next_says_were_in_it() {
    harm_one_of_three(async |cluster, key| damage_with_its_copy(cluster, key), "/log/");
}

#[test]
fn a_lost_or_damaged_segment_stops_only_the_databases_that_need_it() {
    harm_one_of_three(async |cluster, key| cluster.bucket.plant(key), "/segment/");
    harm_one_of_three(async |cluster, key| _ = cluster.bucket.lose(key), "/segment/");
}

/// Each batch of the payer's log is damaged in turn, but for the last. The third payment is decided or not, and the payee lives on or not.
#[test]
fn a_damaged_batch_of_prepares_halves_no_payment_once_it_is_restored() {
    let cases = [(true, true), (true, false), (false, true), (false, false)];
    for (back, (is_decided, all_die)) in (1..6).flat_map(|back| cases.map(|case| (back, case))) {
        on_the_first_of(2, 3600 * SECOND, async |cluster| {
            let (names, logs, compaction) = pay_across_nodes(cluster).await;
            assert_eq!(pay(cluster, &names).await, "");
            let mut traps = vec![compaction];
            traps.extend(
                (!is_decided).then(|| cluster.traps.stall(Point::before(Verb::Create, "/decision/"))),
            );
            select(pin!(pay(cluster, &names)), pin!(cluster.sleep(SECOND / 4))).await;
            let mut others = (0..30).map(|number| format!("other{number}"));
            let bystander = others.find(|it| *it != names[0] && cluster.owner_of(it) == Some(0)).unwrap();
            for _ in 0..2 {
                assert_eq!(
                    ask(cluster, &format!("UPDATE {bystander}.balance SET cents = cents + 1")).await,
                    ""
                );
            }
            if all_die {
                crash(cluster, traps).await;
            } else {
                cluster.kill(0);
                drop(traps);
            }
            let (whole, keys) = (cluster.bucket.content(), batches(cluster, &logs[0]));
            let batch = &keys[keys.len() - 1 - back];
            damage_with_its_copy(cluster, batch);
            cluster.join(0).await;
            is_named_or_whole(cluster, &names, batch).await;
            let payee = balance(cluster, &names[1]).await;
            assert!(payee == "190" || (!is_decided && payee == "160"), "{payee}");

            // Long enough for a sound log to be collected.
            cluster.sleep(700 * SECOND).await;
            put_back(cluster, batch, &whole);
            cluster.sleep(15 * SECOND).await;
            assert!(!is_named_or_whole(cluster, &names, batch).await);
            assert_eq!(balance(cluster, &names[1]).await, payee);
        });
    }
}

#[test]
fn a_database_that_cannot_be_opened_can_be_dropped_and_its_name_used_again() {
    on_one_node(SECOND, async |cluster| {
        assert_eq!(ask(cluster, "CREATE ROLE clerk; GRANT ALL ON DATABASE shop TO clerk").await, "");
        cluster.sleep(10 * SECOND).await;
        let before = ask(cluster, "SELECT now()").await;
        let newest = &cluster.bucket.keys("/shop/image/")[0];
        restart_without(cluster, newest).await;
        // None of these may give up what the database holds.
        for statement in
            ["DROP SCHEMA shop", "BEGIN; DROP DATABASE shop; ROLLBACK", "DROP DATABASE shop; SELECT 1 / 0"]
        {
            assert_ne!(ask(cluster, statement).await, "");
            assert!(ask(cluster, BALANCE).await.contains(newest), "{statement}");
        }
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(*) FROM pg_database WHERE datname = 'shop'").await, "0");
        let past = ask(cluster, &format!("SET bucketbound.as_of = '{before}'; {BALANCE}")).await;
        assert!(past.contains("XX001"), "{past}");
        assert_eq!(ask(cluster, "CREATE DATABASE shop TEMPLATE mill").await, "");
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "100");
    });
}

#[test]
fn a_database_whose_last_payment_cannot_be_decided_can_be_dropped() {
    without_snapshots(async |cluster| {
        let (decision, _) = damage_a_decision(cluster).await;
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        restart(cluster).await;
        assert!(ask(cluster, BALANCE).await.contains("does not exist"));
        assert!(balance(cluster, "mill").await.contains(&decision));
    });
}

/// That owner is alive, and its log is past its first milestone, so only seals in the right place can stop it.
#[test]
fn a_drop_fences_an_owner_whose_truncation_point_is_damaged() {
    on_the_first_of(2, 3600 * SECOND, async |cluster| {
        // So that each read takes a position.
        cluster.bucket.remember_misses();
        let ([_, name], [_, log], compaction) = pay_across_nodes(cluster).await;
        drop(compaction);
        for _ in 0..1100 {
            assert_eq!(balance(cluster, &name).await, "130");
        }
        cluster.sleep(10 * SECOND).await;
        cluster.pause(1);
        let [point, copy] = cluster.bucket.keys(&log.replace("log", "truncation")).try_into().unwrap();
        assert!(cluster.bucket.keys(&log).is_empty(), "a batch would show where the log goes on");
        cluster.bucket.plant(&point);
        cluster.bucket.plant(&copy);
        cluster.sleep(30 * SECOND).await;
        assert!(balance(cluster, &name).await.contains(&point));
        assert_eq!(ask(cluster, &format!("DROP DATABASE {name}")).await, "");
        let seals = cluster.bucket.keys(&log);
        assert!(seals[0].ends_with("1024") && seals.len() > 512, "{seals:?}");
    });
}

/// A bucket at rest, with every kind of object that nodes write.
async fn fill(cluster: &Cluster) {
    let notes = "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
    for sql in [notes, "ALTER SYSTEM SET bucketbound.retention = '30 days'", PAYMENT] {
        assert_eq!(ask(cluster, sql).await, "");
    }
    cluster.sleep(60 * SECOND).await;
    assert_eq!(ask(cluster, "CREATE DATABASE branch TEMPLATE shop").await, "");
    cluster.sleep(60 * SECOND).await;
    // So that each read takes a position.
    cluster.bucket.remember_misses();
    restart(cluster).await;
    for _ in 0..520 {
        assert_eq!(ask(cluster, BALANCE).await, "70");
    }
    assert_eq!(ask(cluster, PAYMENT).await, "");
    cluster.sleep(3 * SECOND).await;
    assert_eq!(ask(cluster, PAYMENT).await, "");
    assert_eq!(ask(cluster, BALANCE).await, "10");
    cluster.kill(0);
    cluster.sleep(SECOND).await;
}

#[test]
fn whichever_object_is_lost_or_damaged_a_database_is_right_or_names_it_and_can_be_dropped() {
    on_one_node(20 * SECOND, async |cluster| {
        fill(cluster).await;
        let whole = cluster.bucket.content();
        let kinds = "/log/ /fence/ /truncation/ /milestone/ /segment/ /decision/ /lease/ !witness /image/ /pages/ /pin /retention/ nodes/";
        kinds.split(' ').for_each(|kind| assert!(!cluster.bucket.keys(kind).is_empty(), "no {kind}"));
        for (key, is_lost) in whole.keys().flat_map(|key| [(key, true), (key, false)]) {
            cluster.bucket.restore(&whole);
            if is_lost {
                _ = cluster.bucket.lose(key)
            } else {
                cluster.bucket.plant(key)
            }
            cluster.join(0).await;
            for (name, right) in [("shop", "10"), ("mill", "190"), ("branch", "70")] {
                let heard = balance(cluster, name).await;
                if heard != right {
                    assert!(
                        heard.contains("XX001") && heard.contains(folder(key)),
                        "without {key}, {name} gives {heard}"
                    );
                    assert_eq!(ask(cluster, &format!("DROP DATABASE {name}")).await, "", "without {key}");
                } else if name != "mill" {
                    let heard = ask(cluster, &format!("SELECT count(DISTINCT md5) FROM {name}.notes")).await;
                    assert!(heard == "5000" || heard.contains(key), "without {key}, {name} gives {heard}");
                }
            }
            assert_eq!(ask(cluster, "SHOW bucketbound.retention").await, "30 days", "without {key}");
            cluster.kill(0);
            cluster.sleep(SECOND).await;
        }
    });
}

/// A node is started on it at once, or after one more backup. That must not build on a moment that the target has left, and
/// must mend the damage.
#[test]
fn whichever_object_a_backup_loses_it_serves_its_last_moment_or_names_the_object() {
    on_one_node(20 * SECOND, async |cluster| {
        let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
        let notes = "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
        for change in [notes, PAYMENT, "CREATE DATABASE farm TEMPLATE mill"] {
            assert_eq!(ask(cluster, change).await, "");
            assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        }
        assert_eq!(pay(cluster, &["mill", "farm"].map(String::from)).await, "");
        let whole = target.content();
        let cases = [(true, false), (true, true), (false, false), (false, true)];
        for (key, (is_lost, backs_up)) in whole.keys().flat_map(|key| cases.map(|case| (key, case))) {
            target.restore(&whole);
            if is_lost {
                _ = target.lose(key)
            } else {
                target.plant(key)
            }
            let has_moved_on = backs_up && matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true));
            assert_eq!(has_moved_on, backs_up, "without {key}");
            let content = target.content();
            for (query, right) in [
                (BALANCE, ["70"; 2]),
                ("SELECT cents FROM mill.balance", ["130", "100"]),
                ("SELECT cents FROM farm.balance", ["130", "160"]),
                ("SELECT count(DISTINCT md5) FROM shop.notes", ["5000"; 2]),
            ] {
                target.restore(&content);
                match restore(cluster, &target, &[query.into()]).await {
                    Ok(heard) => assert_eq!(heard, [right[usize::from(has_moved_on)]], "without {key}"),
                    Err(error) => {
                        let is_named = error.contains("XX001") && error.contains(folder(key));
                        assert!(
                            is_named && !has_moved_on && !key.starts_with("cluster/"),
                            "without {key}: {error}"
                        )
                    }
                }
                cluster.sleep(SECOND).await;
            }
        }
    });
}

/// Restarts without the newest manifest of `shop`, and returns its key.
async fn lose_newest_snapshot(cluster: &Cluster) -> String {
    cluster.sleep(10 * SECOND).await;
    let newest = cluster.bucket.keys("/shop/image/").remove(0);
    restart_without(cluster, &newest).await;
    newest
}

#[test]
fn a_drop_whose_transaction_cannot_commit_gives_up_nothing() {
    on_one_node(SECOND, async |cluster| {
        let newest = lose_newest_snapshot(cluster).await;
        for roles in ["SELECT", "CREATE ROLE clerk"] {
            assert_eq!(ask(cluster, roles).await, "");
            let now = ask(cluster, "SELECT now()").await;
            for statement in [
                "BEGIN READ ONLY; DROP DATABASE shop; COMMIT",
                "SET default_transaction_read_only = on; COMMIT; DROP DATABASE shop",
                &format!("SET bucketbound.as_of = '{now}'; DROP DATABASE shop"),
                "DROP DATABASE shop; SET statement_timeout = 'never'",
                "BEGIN; SAVEPOINT s; DROP DATABASE shop; ROLLBACK TO s; COMMIT",
                "DROP DATABASE shop; DROP ROLE nobody",
                "BEGIN; DROP ROLE nobody; DROP DATABASE shop; COMMIT",
            ] {
                assert_ne!(ask(cluster, statement).await, "");
                assert!(ask(cluster, BALANCE).await.contains(&newest), "{statement}");
            }
        }
        assert_eq!(ask(cluster, "DROP DATABASE shop; DROP ROLE clerk").await, "");
    });
}

/// The drop's vote comes too late, and leaves the owner with a stand-in for the database.
#[test]
fn a_backup_keeps_its_last_good_copy_of_a_database_whose_drop_has_failed() {
    on_one_node(SECOND, async |cluster| {
        let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
        assert_eq!(ask(cluster, "CREATE ROLE clerk").await, "");
        assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        lose_newest_snapshot(cluster).await;
        let late = cluster.traps.stall(Point::before(Verb::Create, next_witness(cluster)));
        let mut connection = cluster.log_in(0).await.unwrap();
        assert!(connection.query("DROP DATABASE shop; DROP ROLE clerk").await.is_err());
        drop(late);
        assert!(ask(cluster, BALANCE).await.contains("only to drop it"));

        let second = back_up(cluster, &target, 300 * SECOND).await;
        assert_eq!(restore(cluster, &target, &[BALANCE.into()]).await, Ok(vec!["100".into()]));
        assert!(matches!(second, Err(Halt::Wrong(error)) if error.contains("shop")));
    });
}

#[test]
fn the_objects_of_a_damaged_database_stay_for_the_retention_after_its_drop() {
    on_one_node(SECOND, async |cluster| {
        let notes = "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
        assert_eq!(ask(cluster, notes).await, "");
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '10 minutes'").await, "");
        cluster.sleep(900 * SECOND).await;
        withdraw(cluster).await;
        lose_newest_snapshot(cluster).await;
        let pages = cluster.bucket.keys("/pages/");
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        cluster.sleep(300 * SECOND).await;
        assert!(!pages.is_empty() && cluster.bucket.keys("/pages/") == pages);
        cluster.sleep(600 * SECOND).await;
        assert!(cluster.bucket.keys("/pages/").is_empty());
    });
}

#[test]
fn a_copy_keeps_its_pages_though_the_manifest_that_it_pinned_is_lost() {
    on_one_node(SECOND, async |cluster| {
        let notes = "CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
        assert_eq!(ask(cluster, notes).await, "");
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
        cluster.sleep(10 * SECOND).await;
        assert_eq!(ask(cluster, "CREATE DATABASE branch TEMPLATE shop").await, "");
        lose_newest_snapshot(cluster).await;
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        cluster.sleep(120 * SECOND).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, "SELECT count(DISTINCT md5) FROM branch.notes").await, "5000");
        assert_eq!(ask(cluster, "DROP DATABASE branch").await, "");
        cluster.sleep(300 * SECOND).await;
        assert_eq!(cluster.bucket.keys("/pages/"), [""; 0]);
    });
}

#[test]
fn no_write_is_acknowledged_before_its_lease_has_a_witness() {
    for write in ["UPDATE shop.balance SET cents = 70", PAYMENT] {
        without_snapshots(async |cluster| {
            let _late = cluster.traps.stall(Point::before(Verb::Create, next_witness(cluster)));
            restart(cluster).await;
            assert_eq!(ask(cluster, BALANCE).await, "100");
            assert_ne!(ask(cluster, write).await, "");
        });
    }
}

/// The successor goes by the log of the holder before, and claims the lost lease's epoch again.
#[test]
fn a_lost_lease_undoes_nothing_though_it_is_claimed_again() {
    without_snapshots(async |cluster| {
        restart(cluster).await;
        withdraw(cluster).await;
        // Its holder's sealed log would show the loss, if it were recovered first.
        let slow = cluster.traps.stall(Point::before(
            Verb::List,
            format!("/truncation/{}/", cluster.status(0).unwrap().incarnation),
        ));
        restart_without(cluster, &newest_lease(cluster).to_string()).await;
        assert!(ask(cluster, BALANCE).await != "100", "the lease went unmissed");
        drop(slow);
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "70");
    });
}

fn put_back(cluster: &Cluster, key: &str, earlier: &BTreeMap<String, Bytes>) {
    let mut content = cluster.bucket.content();
    content.insert(key.into(), earlier[key].clone());
    cluster.bucket.restore(&content);
}

/// The node dies at each of the drop's writes in turn, and the lost object is then restored, or not.
#[test]
fn an_interrupted_drop_of_a_damaged_database_is_whole_or_gives_up_nothing() {
    let points = [("!witness", false), ("/decision/", true), ("/shop/image/", true)];
    for ((point, has_committed), is_restored) in points.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        on_one_node(SECOND, async |cluster| {
            assert_eq!(ask(cluster, "CREATE ROLE clerk").await, "");
            cluster.sleep(10 * SECOND).await;
            let whole = cluster.bucket.content();
            let newest = lose_newest_snapshot(cluster).await;
            assert_eq!(ask(cluster, "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'").await, "1");
            cluster.sleep(10 * SECOND).await;
            // Its prepare is logged meanwhile, and its vote waits.
            let opened = cluster.traps.stall(Point::before(Verb::Create, next_witness(cluster)));
            let interrupt = async {
                opened.sprung().await;
                cluster.sleep(SECOND / 5).await;
                if has_committed {
                    let written = cluster.traps.freeze(Point::after(Verb::Create, point));
                    drop(opened);
                    written.sprung().await;
                }
                cluster.kill(0);
            };
            let dropping = ask(cluster, "DROP DATABASE shop; DROP ROLE clerk").then(|_| pending::<()>());
            select(pin!(dropping), pin!(interrupt)).await;
            if is_restored {
                put_back(cluster, &newest, &whole);
            }
            for _ in 0..2 {
                restart(cluster).await;
                let (expected, roles) = match (has_committed, is_restored) {
                    (true, _) => ("does not exist", "0"),
                    (false, true) => ("100", "1"),
                    (false, false) => (&*newest, "1"),
                };
                let heard = ask(cluster, BALANCE).await;
                assert!(heard.contains(expected), "after {point}: {heard}");
                assert_eq!(
                    ask(cluster, "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'").await,
                    roles
                );
                cluster.sleep(60 * SECOND).await;
            }
        });
    }
}

/// The heartbeats' counter wraps around meanwhile, so that the newest looks like a late copy of an earlier one.
#[test]
fn no_node_is_given_up_after_minutes_without_a_listing() {
    for seconds in [190, 210, 230] {
        on_the_first_of(2, 3600 * SECOND, async |cluster| {
            cluster.join(1).await;
            cluster.sleep(10 * SECOND).await;
            let incarnations = || [0, 1].map(|node| cluster.status(node).map(|it| it.incarnation));
            let (before, blind) = (incarnations(), cluster.traps.stall(Point::before(Verb::List, "nodes/")));
            cluster.sleep(seconds * SECOND).await;
            drop(blind);
            cluster.sleep(60 * SECOND).await;
            assert_eq!(incarnations(), before);
        });
    }
}

/// The template was made again since its last snapshot, so it publishes two manifests for a copy. The copy times out
/// between them. Returns the trap that holds up the second.
async fn cancel_a_copy_between_two_manifests(cluster: &Cluster) -> Trap {
    // A load is soon followed by a snapshot.
    let load = "CREATE TABLE shop.notes AS SELECT repeat('x', 900) FROM generate_series(1, 1500)";
    assert_eq!(ask(cluster, load).await, "");
    cluster.sleep(700 * SECOND).await;
    // Its node dies before the drop has its own snapshot.
    let snapshot = cluster.traps.freeze(Point::before(Verb::Create, "/shop/image/"));
    select(pin!(ask(cluster, "DROP DATABASE shop")), pin!(snapshot.sprung())).await;
    crash(cluster, vec![snapshot]).await;
    restart(cluster).await;
    for sql in [
        "ALTER SYSTEM SET bucketbound.retention = '2s'",
        "CREATE DATABASE shop; CREATE TABLE shop.balance AS SELECT 55 AS cents",
        load,
    ] {
        assert_eq!(ask(cluster, sql).await, "");
    }
    let first = cluster.traps.stall(Point::after(Verb::Create, "/shop/image/"));
    let hold_up_the_second = async {
        first.sprung().await;
        let second = cluster.traps.stall(Point::before(Verb::Create, "/shop/image/"));
        drop(first);
        second
    };
    let copy = async {
        let mut connection = cluster.log_in(0).await.unwrap();
        connection.query("SET statement_timeout = '2s'").await.unwrap();
        connection.query("CREATE DATABASE branch TEMPLATE shop").await.unwrap_err()
    };
    let (second, refusal) = futures::join!(hold_up_the_second, copy);
    assert_eq!(refusal.code(), Some("57014"));
    second
}

#[test]
fn no_history_expires_for_the_sake_of_half_a_snapshot() {
    without_snapshots(async |cluster| {
        let second = cancel_a_copy_between_two_manifests(cluster).await;
        let named = cluster.bucket.keys("/shop/image/").pop().unwrap();
        cluster.sleep(100 * SECOND).await;
        assert_eq!(cluster.bucket.keys(&named).len(), 1, "a successor would start from it");
        crash(cluster, vec![second]).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "55");
    });
}

#[test]
fn a_snapshot_is_finished_though_whoever_asked_for_it_has_gone() {
    without_snapshots(async |cluster| {
        drop(cancel_a_copy_between_two_manifests(cluster).await);
        // Later, the cleaning up after the restart would ask for a snapshot too.
        cluster.sleep(15 * SECOND).await;
        assert_eq!(cluster.bucket.keys("/shop/image/").len(), 1);
    });
}

async fn drop_and_make_again(cluster: &Cluster) {
    for sql in ["DROP DATABASE shop", "CREATE DATABASE shop; CREATE TABLE shop.balance AS SELECT 55 AS cents"]
    {
        assert_eq!(ask(cluster, sql).await, "");
    }
}

/// Its record names a snapshot of the owner's own epoch. The node dies before the new database's snapshot or after it, and
/// the lost object is put back or not.
#[test]
fn a_damaged_database_that_its_owner_had_closed_is_dropped_for_good() {
    for (wait, is_restored) in [(0, false), (0, true), (20, false), (20, true)] {
        let tuning = node::Tuning { snapshot_after: 2 * SECOND, most_open: Some(0), ..Default::default() };
        with_tuning(Default::default(), 1, tuning, async |cluster| {
            // The keys of its earlier manifests are then free again.
            assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
            for _ in 0..5 {
                assert_eq!(ask(cluster, "UPDATE shop.balance SET cents = cents + 1").await, "");
                cluster.sleep(30 * SECOND).await;
            }
            let (whole, newest) = (cluster.bucket.content(), cluster.bucket.keys("/shop/image/").remove(0));
            let before = cluster.status(0).unwrap().incarnation;
            cluster.bucket.lose(&newest);
            assert!(ask(cluster, BALANCE).await.contains(&newest));
            drop_and_make_again(cluster).await;
            assert_eq!(cluster.status(0).unwrap().incarnation, before);
            cluster.sleep(wait * SECOND).await;
            if is_restored {
                put_back(cluster, &newest, &whole);
            }
            for _ in 0..2 {
                restart(cluster).await;
                assert_eq!(ask(cluster, BALANCE).await, "55");
                cluster.sleep(60 * SECOND).await;
            }
        });
    }
}

/// The drop is an ordinary one, so nobody has chosen to give up the database's past.
#[test]
fn a_dropped_databases_lost_manifest_is_named_and_restoring_it_brings_back_its_past() {
    on_one_node(20 * SECOND, async |cluster| {
        cluster.sleep(60 * SECOND).await;
        withdraw(cluster).await;
        let past = format!("SET bucketbound.as_of = '{}'; {BALANCE}", ask(cluster, "SELECT now()").await);
        let (whole, newest) = (cluster.bucket.content(), cluster.bucket.keys("/shop/image/").remove(0));
        drop_and_make_again(cluster).await;
        restart_without(cluster, &newest).await;
        assert!(ask(cluster, &past).await.contains(&newest));
        cluster.sleep(120 * SECOND).await;
        put_back(cluster, &newest, &whole);
        restart(cluster).await;
        assert_eq!([ask(cluster, &past).await, ask(cluster, BALANCE).await], ["70", "55"]);
    });
}

/// Nothing of it is in memory any more but the name of its manifest.
#[test]
fn an_open_database_whose_manifest_is_lost_can_be_dropped_and_made_again() {
    on_one_node(5 * SECOND, async |cluster| {
        cluster.sleep(20 * SECOND).await;
        let newest = cluster.bucket.keys("/shop/image/").remove(0);
        cluster.bucket.lose(&newest);
        let notes =
            "CREATE TABLE mill.notes AS SELECT repeat(md5(n::text), 20) FROM generate_series(1, 9000) n";
        assert_eq!(ask(cluster, notes).await, "");
        for _ in 0..3 {
            cluster.sleep(20 * SECOND).await;
            assert_eq!(ask(cluster, "SELECT count(DISTINCT repeat) FROM mill.notes").await, "9000");
        }
        assert!(ask(cluster, BALANCE).await.contains(&newest));
        drop_and_make_again(cluster).await;
        cluster.sleep(20 * SECOND).await;
        withdraw(cluster).await;
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "70");
    });
}

async fn a_target_with_one_backup(cluster: &Cluster) -> Arc<SimulatedBucket> {
    let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
    assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
    target
}

#[test]
fn a_damaged_database_is_left_out_if_the_backup_has_only_the_drop_of_its_name() {
    on_one_node(SECOND, async |cluster| {
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        let target = a_target_with_one_backup(cluster).await;
        assert_eq!(ask(cluster, "CREATE DATABASE shop; UPDATE mill.balance SET cents = 7").await, "");
        lose_newest_snapshot(cluster).await;
        assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        assert_eq!(restore(cluster, &target, &["TABLE mill.balance".into()]).await.unwrap(), ["7"]);
    });
}

#[test]
fn a_database_that_is_damaged_in_both_buckets_stops_no_backup_of_the_others() {
    for has_changed in [false, true] {
        on_one_node(SECOND, async |cluster| {
            let target = a_target_with_one_backup(cluster).await;
            let copy = target.keys("/shop/image/").remove(0);
            target.plant(&copy);
            let change = if has_changed { PAYMENT } else { "UPDATE mill.balance SET cents = 130" };
            assert_eq!(ask(cluster, change).await, "");
            lose_newest_snapshot(cluster).await;
            assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
            let content = target.content();
            assert_eq!(restore(cluster, &target, &["TABLE mill.balance".into()]).await.unwrap(), ["130"]);
            cluster.sleep(SECOND).await;
            target.restore(&content);
            let heard = restore(cluster, &target, &[BALANCE.into()]).await.unwrap_err();
            assert!(heard.contains(if has_changed { "does not exist" } else { &copy }), "{heard}");
        });
    }
}

#[test]
fn a_backup_refuses_a_source_that_has_gone_back_to_before_one_of_its_databases() {
    on_one_node(SECOND, async |cluster| {
        crash(cluster, Vec::new()).await;
        let earlier = cluster.bucket.content();
        restart(cluster).await;
        assert_eq!(ask(cluster, "CREATE DATABASE farm").await, "");
        let target = a_target_with_one_backup(cluster).await;
        crash(cluster, Vec::new()).await;
        cluster.bucket.restore(&earlier);
        restart(cluster).await;
        let refused = back_up(cluster, &target, 300 * SECOND).await;
        assert!(matches!(refused, Err(Halt::Wrong(error)) if error.contains("holds farm")));
    });
}

/// The run is killed as it commits. It has uploaded a database that the target has never had, and more of one that it has.
#[test]
fn what_a_killed_backup_has_left_goes_when_its_target_is_served() {
    without_snapshots(async |cluster| {
        let notes =
            |name| format!("CREATE TABLE {name} AS SELECT md5(random()::text) FROM generate_series(1, 5000)");
        assert_eq!(ask(cluster, &notes("mill.notes")).await, "");
        let target = a_target_with_one_backup(cluster).await;
        for sql in ["CREATE DATABASE farm", &notes("farm.notes"), &notes("shop.notes")] {
            assert_eq!(ask(cluster, sql).await, "");
        }
        let commit = cluster.traps.stall(Point::before(Verb::Create, "cluster/backup/"));
        let committed = target.keys("/db/");
        assert!(matches!(back_up(cluster, &target, 20 * SECOND).await, Ok(false)));
        assert!(target.keys("/db/").len() >= committed.len() + 4);

        let content = target.content();
        drop(commit);
        cluster.sleep(SECOND).await;
        target.restore(&content);
        let count = "SELECT count(DISTINCT md5) FROM mill.notes".into();
        assert_eq!(restore(cluster, &target, &[count]).await.unwrap(), ["5000"]);
        assert_eq!(target.keys("/db/"), committed);
    });
}

/// Without that record, all that its nodes have uploaded looks like the leftovers of a killed backup.
#[test]
fn a_restored_cluster_keeps_its_pages_though_it_loses_the_records_of_its_restore() {
    on_one_node(SECOND, async |cluster| {
        let target = a_target_with_one_backup(cluster).await;
        let notes =
            "SELECT 1; CREATE TABLE shop.notes AS SELECT md5(n::text) FROM generate_series(1, 5000) n";
        restore(cluster, &target, &[notes.into()]).await.unwrap();
        for records in 1..=2 {
            cluster.sleep(SECOND).await;
            for folder in ["cluster/backup/", "cluster/backup-copy/"] {
                target.keys(folder)[..records].iter().for_each(|key| _ = target.lose(key));
            }
            let count = "SELECT count(DISTINCT md5) FROM shop.notes".into();
            assert_eq!(restore(cluster, &target, &[count]).await.unwrap(), ["5000"]);
        }
    });
}

/// Both databases have entries in the dead node's log. The one that cannot be opened still has its own in the end.
#[test]
fn a_damaged_database_keeps_no_rows_of_its_neighbours_in_a_dead_log() {
    const CARD: &str = "q7Zr4Kx9Wm2Tb8Vd5Hn3";
    on_one_node(20 * SECOND, async |cluster| {
        cluster.sleep(60 * SECOND).await;
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
        withdraw(cluster).await;
        assert_eq!(ask(cluster, &format!("CREATE TABLE mill.cards AS SELECT '{CARD}' AS card")).await, "");
        let is_stored = || {
            let holds_it = |body: &Bytes| body.windows(CARD.len()).any(|it| it == CARD.as_bytes());
            cluster.bucket.content().values().any(holds_it)
        };
        assert!(is_stored());
        let (whole, newest) = (cluster.bucket.content(), cluster.bucket.keys("/shop/image/").remove(0));
        restart_without(cluster, &newest).await;
        assert_eq!(ask(cluster, "DROP DATABASE mill").await, "");
        assert!(cluster.until(900 * SECOND, async || !is_stored()).await, "the card stays");

        put_back(cluster, &newest, &whole);
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "70");
        cluster.sleep(300 * SECOND).await;
        crash(cluster, Vec::new()).await;
        cluster.verify().await.unwrap();
    });
}

/// One bit is wrong in the segment that they share.
#[test]
fn a_damaged_frame_keeps_no_rows_of_its_neighbours_in_its_segment() {
    const CARDS: [&str; 2] = ["q7Zr4Kx9Wm2Tb8Vd5Hn3", "Lp6Yc1Fs0Gj3Ue9Aw4Ro"];
    on_one_node(20 * SECOND, async |cluster| {
        cluster.sleep(60 * SECOND).await;
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
        for (name, card) in ["shop", "mill"].into_iter().zip(CARDS) {
            assert_eq!(
                ask(cluster, &format!("CREATE TABLE {name}.cards AS SELECT '{card}' AS card")).await,
                ""
            );
        }
        let find = |card: &str| {
            let place = |body: &Bytes| body.windows(card.len()).position(|it| it == card.as_bytes());
            cluster.bucket.content().into_iter().find_map(|(key, body)| Some((key, place(&body)?)))
        };
        assert!(cluster.until(5 * SECOND, async || cluster.bucket.keys("/log/").is_empty()).await);
        crash(cluster, Vec::new()).await;
        let (whole, (segment, at)) = (cluster.bucket.content(), find(CARDS[0]).unwrap());
        assert_eq!(find(CARDS[1]).unwrap().0, segment);
        let mut flipped = whole[&segment].to_vec();
        flipped[at] ^= 1;
        put_back(cluster, &segment, &[(segment.clone(), flipped.into())].into());
        restart(cluster).await;
        assert_eq!(ask(cluster, "DROP DATABASE mill").await, "");
        assert!(cluster.until(900 * SECOND, async || find(CARDS[1]).is_none()).await, "the card stays");
        assert!(ask(cluster, BALANCE).await.contains(&segment));

        put_back(cluster, &segment, &whole);
        restart(cluster).await;
        assert_eq!(ask(cluster, "TABLE shop.cards").await, CARDS[0]);
    });
}

/// The neighbour has been written and can have no snapshot, so the group cannot be handed over.
#[test]
fn a_closed_database_is_dropped_for_good_beside_a_damaged_neighbour() {
    let tuning = node::Tuning { snapshot_after: 20 * SECOND, most_open: Some(0), ..Default::default() };
    with_tuning(Default::default(), 1, tuning, async |cluster| {
        let farm = sim::neighbours_of("shop").next().unwrap();
        let notes = format!(
            "CREATE DATABASE {farm} TEMPLATE mill; CREATE TABLE {farm}.notes (id INT PRIMARY KEY, note TEXT); \
             INSERT INTO {farm}.notes SELECT n, md5(n::text) FROM generate_series(1, 5000) n"
        );
        for sql in notes.split(';') {
            assert_eq!(ask(cluster, sql).await, "");
        }
        cluster.sleep(60 * SECOND).await;
        assert_eq!(
            ask(cluster, &format!("UPDATE {farm}.notes SET note = upper(note) WHERE id = 2500")).await,
            ""
        );
        let pages =
            cluster.bucket.keys("/pages/").into_iter().max_by_key(|key| cluster.bucket.stored_bytes(key));
        restart_without(cluster, &pages.unwrap()).await;
        assert_eq!(ask(cluster, &format!("UPDATE {farm}.balance SET cents = 1")).await, "");
        withdraw(cluster).await;
        cluster.sleep(60 * SECOND).await;

        let (before, newest) =
            (cluster.status(0).unwrap().incarnation, cluster.bucket.keys("/shop/image/").remove(0));
        cluster.bucket.lose(&newest);
        drop_and_make_again(cluster).await;
        assert_ne!(cluster.status(0).unwrap().incarnation, before);
        cluster.sleep(60 * SECOND).await;
        restart(cluster).await;
        assert_eq!([balance(cluster, "shop").await, balance(cluster, &farm).await], ["55", "1"]);
    });
}

/// Its owner had read the manifest before it was lost, so the new database's entries follow that snapshot.
#[test]
fn a_new_database_does_not_need_the_manifest_that_its_open_namesake_had_lost() {
    on_one_node(20 * SECOND, async |cluster| {
        cluster.sleep(60 * SECOND).await;
        cluster.bucket.lose(&cluster.bucket.keys("/shop/image/")[0]);
        drop_and_make_again(cluster).await;
        restart(cluster).await;
        assert!(ask(cluster, BALANCE).await == "55", "it needs its predecessor");
    });
}

/// The next run commits the drop in the epoch that the killed one had used.
#[test]
fn what_a_killed_backup_has_left_goes_when_the_next_commits() {
    without_snapshots(async |cluster| {
        let target = a_target_with_one_backup(cluster).await;
        for name in ["one", "two", "three"] {
            let notes = format!(
                "CREATE TABLE shop.{name} AS SELECT md5(random()::text) FROM generate_series(1, 5000)"
            );
            assert_eq!(ask(cluster, &notes).await, "");
        }
        cluster.sleep(700 * SECOND).await;
        let commit = cluster.traps.stall(Point::before(Verb::Create, "cluster/backup/"));
        assert!(matches!(back_up(cluster, &target, 20 * SECOND).await, Ok(false)));
        let content = target.content();
        drop(commit);
        cluster.sleep(SECOND).await;
        target.restore(&content);
        assert!(target.keys("/pages/").len() > 1);

        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        assert_eq!(target.keys("/pages/"), [""; 0]);
    });
}

#[test]
fn a_living_nodes_segment_keeps_no_erased_rows_beside_a_database_with_no_snapshot() {
    const CARD: &str = "q7Zr4Kx9Wm2Tb8Vd5Hn3";
    on_one_node(20 * SECOND, async |cluster| {
        cluster.sleep(60 * SECOND).await;
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
        let _never = cluster.traps.stall(Point::before(Verb::Create, "/shop/image/"));
        withdraw(cluster).await;
        assert_eq!(ask(cluster, &format!("CREATE TABLE mill.cards AS SELECT '{CARD}' AS card")).await, "");
        assert_eq!(ask(cluster, "DROP DATABASE mill").await, "");
        cluster.sleep(900 * SECOND).await;
        let holds_it = |body: &Bytes| body.windows(CARD.len()).any(|it| it == CARD.as_bytes());
        assert!(!cluster.bucket.content().values().any(holds_it), "the card stays");
        restart(cluster).await;
        assert_eq!(ask(cluster, BALANCE).await, "70");
    });
}

#[test]
fn a_backup_that_nodes_overtake_deletes_its_staged_manifests() {
    without_snapshots(async |cluster| {
        let target = a_target_with_one_backup(cluster).await;
        withdraw(cluster).await;
        let late = cluster.traps.stall(Point::before(Verb::Put, "/backup/"));
        let overtake = async {
            late.sprung().await;
            restore(cluster, &target, &[BALANCE.into()]).await.unwrap();
            drop(late);
        };
        assert!(matches!(futures::join!(back_up(cluster, &target, 300 * SECOND), overtake).0, Ok(false)));
        assert!(target.keys("/backup/").iter().all(|key| key.starts_with("cluster/")));
        assert_eq!(restore(cluster, &target, &[BALANCE.into()]).await.unwrap(), ["100"]);
    });
}

/// It is killed before it finds out. It has staged one database, and only uploaded another that the target never had.
/// All that lands once nodes serve the target, and have dropped the first.
#[test]
fn nodes_erase_what_a_backup_leaves_after_they_have_overtaken_it() {
    on_one_node(20 * SECOND, async |cluster| {
        let target = a_target_with_one_backup(cluster).await;
        assert_eq!(ask(cluster, "CREATE DATABASE farm").await, "");
        for (name, table) in (0..9).map(|table| ("shop", table)).chain((0..9).map(|table| ("farm", table))) {
            let notes = format!(
                "CREATE TABLE {name}.t{table} AS SELECT md5(n::text) FROM generate_series(1, 5000) n"
            );
            assert_eq!(ask(cluster, &notes).await, "");
        }
        cluster.sleep(60 * SECOND).await;
        let earlier = target.content();
        let never = cluster
            .traps
            .stall(Point::before(Verb::Put, format!("/backup/{}/db/farm/", bucket::spread("farm"))));
        assert!(matches!(back_up(cluster, &target, 20 * SECOND).await, Ok(false)));
        let mut late = target.content();
        late.retain(|key, _| !earlier.contains_key(key));
        let with_rows = Vec::from_iter(late.keys().filter(|key| key.contains("/db/")).cloned());
        assert!(["/backup/", "/db/farm/0", "/pages/"].iter().all(|it| with_rows.concat().contains(it)));
        crash(cluster, vec![never]).await;
        target.restore(&earlier);
        restore(cluster, &target, &[]).await.unwrap();

        cluster.bucket.restore(&target.content());
        restart(cluster).await;
        assert_eq!(ask(cluster, "ALTER SYSTEM SET bucketbound.retention = '2s'").await, "");
        assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
        late.extend(cluster.bucket.content());
        cluster.bucket.restore(&late);
        cluster.sleep(600 * SECOND).await;
        assert_eq!(Vec::from_iter(with_rows.iter().flat_map(|key| cluster.bucket.keys(key))), [""; 0]);
        restart(cluster).await;
        assert_eq!(balance(cluster, "mill").await, "100");
        assert!(balance(cluster, "farm").await.contains("does not exist"));
    });
}

#[test]
fn a_backup_mends_an_earlier_record() {
    without_snapshots(async |cluster| {
        let target = a_target_with_one_backup(cluster).await;
        let record = target.keys("cluster/backup/").pop().unwrap();
        target.plant(&record);
        let damaged = target.content().remove(&record);
        assert!(matches!(back_up(cluster, &target, 300 * SECOND).await, Ok(true)));
        assert!(target.content().remove(&record) != damaged, "the record stays damaged");
    });
}

/// After the restart, no node has yet had a reason to move the horizon.
#[test]
fn verify_misses_a_dropped_databases_manifest_only_while_its_past_may_be_read() {
    for (retention, is_sound) in [("10s", true), ("1h", false)] {
        on_one_node(SECOND, async |cluster| {
            cluster.sleep(60 * SECOND).await;
            assert_eq!(
                ask(cluster, &format!("ALTER SYSTEM SET bucketbound.retention = '{retention}'")).await,
                ""
            );
            cluster.bucket.keys("/shop/image/").iter().for_each(|key| _ = cluster.bucket.lose(key));
            assert_eq!(ask(cluster, "DROP DATABASE shop").await, "");
            restart(cluster).await;
            cluster.sleep(20 * SECOND).await;
            cluster.kill(0);
            cluster.sleep(5 * SECOND).await;
            assert_eq!(cluster.verify().await.is_ok(), is_sound);
        });
    }
}

#[test]
fn a_backup_outlasts_a_restart_of_every_node() {
    without_snapshots(async |cluster| {
        let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
        cluster.kill(0);
        let later = cluster.sleep(10 * SECOND).then(|()| restart(cluster));
        assert!(matches!(futures::join!(back_up(cluster, &target, 300 * SECOND), later).0, Ok(true)));
        assert_eq!(restore(cluster, &target, &[BALANCE.into()]).await.unwrap(), ["100"]);
    });
}
