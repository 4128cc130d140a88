//! One connection's generated conversations, each with a fault at a message or bucket request that
//! the seed picks. What the client hears, and what it finds stored, must fit the model of a session.

use std::io;

use futures::join;
use host::Stream;
use lab::conversation::{Conversation, Line, check, set_up};
use tokio::io::AsyncWriteExt;

use super::Step;
use crate::{Cluster, Halt, Point, Verb, millis, secs};

const CONVERSATIONS: u32 = 12;

pub async fn conversations_follow_the_model(cluster: &Cluster) -> Step {
    let mut line = open(cluster, 0).await.map_err(|_| Halt::Astray)?;
    let created = line.ask(&format!("Q {}", set_up())).await;
    created.ok().filter(|replies| !has_error(replies)).ok_or(Halt::Astray)?;
    if cluster.dice.chance(0.25) {
        cluster.workload.start();
    }
    for number in 0..CONVERSATIONS {
        let conversation = Conversation::generate(number, cluster.dice.bits());
        match cluster.world.timeout(secs(300), converse(cluster, &conversation)).await {
            Some(Ok(replies)) => {
                let faults = check(&conversation, &replies).map_err(Halt::Wrong)?;
                tracing::info!(?faults, "a conversation fits the model");
            }
            // A node that is cut off closes its sessions.
            Some(Err(error)) => tracing::info!(%error, "a conversation was cut short"),
            None => return Err(Halt::Wrong(format!("no end to the replies to\n{conversation}"))),
        }
    }
    Ok(())
}

/// Each connection is new, so stored code among its payment's last statements stops to ask its session, and they are sent again.
/// Whatever fault comes meanwhile, the payment is stored once or not at all, as its client was told.
pub async fn statements_ask_their_session_amid_faults(cluster: &Cluster) -> Step {
    const SCHEMA: &str = "Q CREATE TABLE payments (id serial, number int); CREATE TABLE lines (number int, payment bigint); \
        CREATE FUNCTION add_line(number int) RETURNS void LANGUAGE plpgsql AS \
        $$ BEGIN INSERT INTO lines VALUES (number, currval('payments_id_seq')); END $$";
    let open =
        async |node| Line::open_with(cluster.connect(node)?, &["user", "postgres", "database", "shop"]).await;
    let ask = async |request: &str| {
        let replies = async { open(cluster.dice.within(cluster.machines())).await?.ask(request).await };
        replies.await.ok().filter(|replies| !has_error(replies))
    };
    let created = async { self::open(cluster, 0).await?.ask("Q CREATE DATABASE shop").await };
    created.await.ok().filter(|replies| !has_error(replies)).ok_or(Halt::Astray)?;
    ask(SCHEMA).await.ok_or(Halt::Astray)?;
    cluster.workload.start();
    for number in 0..CONVERSATIONS {
        let gateway = cluster.dice.within(cluster.machines());
        let Ok(mut line) = open(gateway).await else { continue };
        let begun = line.ask(&format!("Q BEGIN; INSERT INTO payments (number) VALUES ({number})")).await;
        if !begun.is_ok_and(|replies| !has_error(&replies)) {
            continue;
        }
        // Some ask nothing, so that their first COMMIT is the one whose outcome may be unknown.
        let last = cluster
            .dice
            .pick(&["SELECT add_line(#)", "INSERT INTO lines VALUES (#, currval('payments_id_seq'))"]);
        let rest = format!("INSERT INTO lines VALUES (#, 0); {last}").replace('#', &number.to_string());
        let requests = match cluster.dice.chance(0.7) {
            true => vec![format!("Q {rest}; COMMIT")],
            false => vec![format!("Q {rest}"), "Q COMMIT".into()],
        };
        let cancel_request = line.cancel_request.clone();
        let pay = async {
            let mut replies = Vec::new();
            for request in &requests {
                replies.extend(line.ask(request).await.ok()?);
            }
            Some(replies)
        };
        let (replies, ()) = join!(pay, strike(cluster, gateway, &cancel_request));
        let audit = format!(
            "Q SELECT count(*), count(payments.id) FROM lines LEFT JOIN payments ON payments.id = payment \
             AND payments.number = lines.number WHERE lines.number = {number}"
        );
        let stored = loop {
            match ask(&audit).await {
                Some(replies) => {
                    break replies.into_iter().find(|it| it.starts_with('D')).unwrap_or_default();
                }
                None => cluster.sleep(millis(200)).await,
            }
        };
        let has = |reply: &str| replies.iter().flatten().any(|it| it == reply);
        let allowed: &[&str] = match (has("C(COMMIT)"), replies.is_none() || has("E(40003)")) {
            (true, _) => &["D(2,1)"],
            (false, true) => &["D(2,1)", "D(0,0)"],
            (false, false) => &["D(0,0)"],
        };
        if !allowed.contains(&&*stored) {
            return Err(Halt::Wrong(format!("payment {number} got {replies:?}, and left {stored}")));
        }
    }
    Ok(())
}

/// A deposed owner, or a transaction's snapshot, still has `cents` as a `real`. A statement that is prepared
/// after that was changed must not round an amount, however it came by its types and whenever it runs.
pub async fn a_statement_is_typed_by_an_outdated_schema(cluster: &Cluster) -> Step {
    const AMOUNT: &str = "123456789";
    let ask = async |node: usize, request: &str| {
        let replies = async { open(cluster, node).await?.ask(request).await };
        replies.await.ok().filter(|replies| !has_error(replies))
    };
    let create = "Q CREATE DATABASE m1; CREATE TABLE t (cents real); CREATE TABLE other (n int)";
    ask(0, create).await.ok_or(Halt::Astray)?;
    let owner = cluster.owner_of("m1").ok_or(Halt::Astray)?;
    let (other, mut line) = ((owner + 1) % 3, open(cluster, owner).await.map_err(|_| Halt::Astray)?);
    cluster.sleep(secs(2)).await;
    let ignorance = cluster.dice.chance(0.7).then(|| cluster.make_zombie(owner));
    if ignorance.is_none() {
        line.ask("Q BEGIN; TABLE other").await.map_err(|_| Halt::Astray)?;
    }
    cluster.expect(async || ask(other, "Q ALTER TABLE t ALTER cents TYPE bigint").await.is_some()).await?;

    let learning = cluster.dice.pick(&["DS pay", "B - pay 1 | E -"]);
    let converse = async {
        line.ask("Q BEGIN; INSERT INTO other VALUES (1)").await?;
        line.ask(&format!("P pay INSERT INTO t VALUES ($1) | {learning} | S")).await?;
        line.ask("Q ROLLBACK").await?;
        drop(ignorance);
        for _ in 0..100 {
            let replies = line.ask(&format!("B - pay {AMOUNT} | E - | S")).await?;
            if !replies.iter().any(|reply| reply == "E(40001)") {
                break;
            }
            cluster.sleep(millis(200)).await;
        }
        io::Result::Ok(())
    };
    // A node that is cut off closes its sessions, and then the statement is gone.
    converse.await.ok();
    cluster.expect(async || ask(other, "Q TABLE t").await.is_some()).await?;
    let stored = ask(other, &format!("Q SELECT cents FROM t WHERE cents <> {AMOUNT}")).await;
    match stored.ok_or(Halt::Astray)?.iter().find(|reply| reply.starts_with('D')) {
        Some(row) => Err(Halt::Wrong(format!("{AMOUNT} was stored as {row} after {learning}"))),
        None => Ok(()),
    }
}

async fn open(cluster: &Cluster, node: usize) -> io::Result<Line<Box<dyn Stream>>> {
    Line::open(cluster.connect(node)?).await
}

fn has_error(replies: &[String]) -> bool {
    replies.iter().any(|reply| reply.starts_with('E'))
}

/// Returns the replies, with those of the audit.
async fn converse(cluster: &Cluster, conversation: &Conversation) -> io::Result<Vec<String>> {
    let gateway = cluster.dice.within(cluster.machines());
    let mut line = open(cluster, gateway).await?;
    let cancel_request = line.cancel_request.clone();
    let pause = async || cluster.sleep(cluster.dice.any_scale(millis(1), millis(400))).await;
    let (replies, ()) = join!(conversation.hold(&mut line, pause), strike(cluster, gateway, &cancel_request));
    let replies = replies?;
    loop {
        let audit = conversation.audit(&mut line).await?;
        if !has_error(&audit) {
            return Ok([replies, audit].concat());
        }
        cluster.sleep(millis(200)).await;
    }
}

/// Stops a node at some step, and lets something go wrong there.
async fn strike(cluster: &Cluster, gateway: usize, cancel_request: &[u8]) {
    let Cluster { dice, traps, world, .. } = cluster;
    let (verb, about, most_passed) = dice.pick(&[
        (Verb::Send, "", 16),
        (Verb::Receive, "", 16),
        (Verb::Create, "/log/", 5),
        (Verb::Create, "/decision/", 1),
    ]);
    let point = if dice.chance(0.5) { Point::before(verb, about) } else { Point::after(verb, about) };
    let mut node = None;
    for _ in 0..=dice.within(0..most_passed) {
        let trap = traps.freeze(point.clone());
        node.inspect(|&node| cluster.wake(node));
        node = world.timeout(secs(1), trap.sprung()).await;
        if node.is_none() {
            return;
        }
    }
    let Some(node) = node else { return };
    match dice.within(0..8) {
        0..3 if node != gateway => {
            cluster.kill(node);
            cluster.sleep(dice.up_to(secs(1))).await;
            cluster.join(node).await;
        }
        0..5 => cluster.machines().for_each(|peer| cluster.wires.reset(gateway, peer)),
        5 => cluster.sleep(dice.up_to(secs(3))).await,
        6 => {
            cluster.bucket.set_reachable(node, false);
            cluster.wake(node);
            cluster.sleep(dice.up_to(secs(5))).await;
            cluster.bucket.set_reachable(node, true);
        }
        _ => {
            if let Ok(mut stream) = cluster.connect(gateway) {
                stream.write_all(cancel_request).await.ok();
                cluster.sleep(dice.up_to(millis(200))).await;
            }
        }
    }
    cluster.wake(node);
}
