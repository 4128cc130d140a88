//! Random conversations over two databases, beside a writer that raises a *tick* in both at once.
//!
//! Each is one transaction, cut into requests, of which some are sent together. Its answers must be those of the
//! [model](super::model), or 40001, from which it recovers where it can. It must see one tick throughout, hold just the locks
//! that the model has, and leave just the model's rows and notifications. `ROUNDS` says how many clusters are tried.

use std::{
    cell::Cell,
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use sim::{Cluster, Dice};

use super::{
    Talk, connect, exchange,
    model::{Kind, Lock, Model, OWN, Op, ROWS, Status},
    must, say,
};
use crate::{SECOND, holds};

const CONVERSATIONS: u32 = 100;
const SCHEMA: &str = "CREATE TABLE tick AS SELECT 0 AS n; CREATE TABLE job AS SELECT 1 AS id;
    CREATE TABLE log (key int PRIMARY KEY, n int); CREATE TABLE audit (key int, n int);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS
        'BEGIN INSERT INTO audit SELECT NEW.key, n FROM tick; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER note AFTER INSERT ON log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
    CREATE FUNCTION sets(key int) RETURNS void LANGUAGE plpgsql AS
        'BEGIN SET LOCAL app.who = ann; INSERT INTO log SELECT key, n FROM tick; END';
    CREATE FUNCTION reads(key int) RETURNS void LANGUAGE plpgsql AS
        'BEGIN INSERT INTO log SELECT key, n FROM tick; PERFORM current_setting(''DateStyle''); END';
    CREATE FUNCTION opens(c refcursor) RETURNS void LANGUAGE plpgsql SET search_path = public AS
        'BEGIN OPEN c FOR SELECT n FROM tick, generate_series(1, 3); END'";
const LOCKS: [Lock; 3] = [Lock::Row(0), Lock::Row(1), Lock::Advisory];

/// How many transactions have committed after they were told 40001, and how many have sent all their statements at once.
static RECOVERED: AtomicUsize = AtomicUsize::new(0);
static WHOLE: AtomicUsize = AtomicUsize::new(0);

fn text(op: Op) -> String {
    let rows = |at| format!("FROM d{at}.public.tick, generate_series(1, {ROWS}) i");
    let insert = |at, key| format!("INSERT INTO d{at}.public.log SELECT {key}, n FROM d{at}.public.tick");
    match op {
        Op::Begin => "BEGIN".into(),
        Op::Commit => "COMMIT".into(),
        Op::Rollback => "ROLLBACK".into(),
        Op::Savepoint(name) => format!("SAVEPOINT s{name}"),
        Op::Release(name) => format!("RELEASE s{name}"),
        Op::RollbackTo(name) => format!("ROLLBACK TO s{name}"),
        Op::Read(at) => format!("TABLE d{at}.public.tick"),
        Op::Write(at, key) => insert(at, key) + " RETURNING n",
        Op::WriteBlindly(at, key) => insert(at, key),
        // A session asks once for each text.
        Op::Ask(function, key) => format!("SELECT {function}({key}) AS a{key}"),
        Op::Fail(at) => format!("SELECT 1 / (id - 1) FROM d{at}.public.job"),
        Op::Lock(Lock::Row(at)) => format!("SELECT FROM d{at}.public.job FOR UPDATE"),
        Op::Lock(Lock::Advisory) => "SELECT pg_advisory_xact_lock(1)".into(),
        Op::Notify(key) => format!("SELECT pg_notify('keys', '{key}') WHERE txid_current() > 0"),
        Op::Open(Kind::Declared, at, key) => format!("DECLARE c{key} CURSOR FOR SELECT n {}", rows(at)),
        Op::Open(Kind::Held, at, key) => format!(
            "DECLARE c{key} CURSOR WITH HOLD FOR SELECT CASE i WHEN {ROWS} THEN n::text ELSE repeat('x', 70000) END {}",
            rows(at)
        ),
        Op::Open(Kind::OfFunction, at, key) => format!("SELECT d{at}.public.opens('c{key}')"),
        Op::Open(Kind::Portal, at, _) => format!("SELECT n {}", rows(at)),
        Op::Fetch(_, key) => format!("FETCH c{key}"),
        Op::Close(key) => format!("CLOSE c{key}"),
    }
}

/// One query, or messages that end with Sync.
fn request(ops: &[Op], dice: &Dice) -> String {
    let is_of_portal = |op: &Op| matches!(op, Op::Open(Kind::Portal, ..) | Op::Fetch(Kind::Portal, _));
    if !ops.iter().any(is_of_portal) && dice.chance(0.6) {
        return format!("Q {}", Vec::from_iter(ops.iter().map(|&op| text(op))).join("; "));
    }
    let messages = |&op: &Op| match op {
        Op::Open(Kind::Portal, _, key) => format!("P - {} | B c{key} - | E c{key} 1 | ", text(op)),
        Op::Fetch(Kind::Portal, key) => format!("E c{key} 1 | "),
        _ => format!("P - {} | B - - | E - | ", text(op)),
    };
    String::from_iter(ops.iter().map(messages)) + "S"
}

fn next_op(model: &Model, dice: &Dice, key: u32, is_due_to_end: bool) -> Op {
    let (at, names) = (dice.within(0..2), Vec::from_iter(model.savepoints.iter().map(|&(name, _)| name)));
    let cursors = Vec::from_iter(model.opened.iter().map(|(&key, &(kind, _))| (kind, key)));
    match dice.within(0..24) {
        _ if model.status == Status::Failed && !names.is_empty() && dice.chance(0.95) => {
            Op::RollbackTo(if dice.chance(0.7) { names[names.len() - 1] } else { dice.pick(&names) })
        }
        _ if is_due_to_end || model.status == Status::Failed => {
            if dice.chance(0.9) {
                Op::Commit
            } else {
                Op::Rollback
            }
        }
        0..=3 => Op::Savepoint(dice.within(0..3)),
        4..=5 if !names.is_empty() => Op::Release(dice.pick(&names)),
        6 if !names.is_empty() => Op::RollbackTo(dice.pick(&names)),
        7 if !names.is_empty() => Op::Fail(at),
        8..=10 if !names.is_empty() || dice.chance(0.2) => Op::Ask(dice.pick(&["sets", "reads"]), key),
        11 => Op::Lock(dice.pick(&LOCKS)),
        12 => Op::Notify(key),
        13..=14 => {
            Op::Open(dice.pick(&[Kind::Declared, Kind::Held, Kind::OfFunction, Kind::Portal]), at, key)
        }
        15..=18 if !cursors.is_empty() => match dice.pick(&cursors) {
            (Kind::Held, _) => Op::Read(at),
            (_, key) if dice.chance(0.1) => Op::Close(key),
            (kind, key) => Op::Fetch(kind, key),
        },
        19 => Op::Read(at),
        20..=21 => Op::Write(at, key),
        _ => Op::WriteBlindly(at, key),
    }
}

struct Conversation<'a> {
    cluster: &'a Cluster,
    line: Talk,
    /// Another session, which looks at what this one holds and has stored.
    witness: &'a mut Talk,
    model: Model,
    next_key: u32,
    ticks: BTreeSet<String>,
    has_been_refused: bool,
    /// If its answers are provisional, whether its last error was 40001, after which nothing need vouch for them.
    is_void: Option<bool>,
    transcript: String,
}

fn values(replies: &[String]) -> Vec<String> {
    let value = |reply: &String| Some(reply.strip_prefix("D(")?.strip_suffix(')')?.to_owned());
    replies.iter().filter_map(value).filter(|it| !it.is_empty()).collect()
}

impl Conversation<'_> {
    fn check(&self, holds: bool, problem: impl std::fmt::Display) {
        assert!(holds, "{problem}\n{}", self.transcript);
    }

    async fn hold(&mut self) {
        let dice = &self.cluster.dice;
        let (last_key, pauses) =
            (self.next_key + dice.within(4..24) as u32, dice.pick(&[0.0, 0.3, 0.6, 1.0]));
        let (cuts, mut flights) = (dice.pick(&[0.0, 0.2, 0.5]), 0);
        while !self.model.is_over() {
            let (mut foreseen, mut requests) = (self.model.clone(), vec![Vec::new()]);
            requests[0].extend((flights == 0).then_some(Op::Begin));
            while !foreseen.is_over() {
                self.next_key += 1;
                let op = next_op(&foreseen, dice, self.next_key, self.next_key > last_key);
                requests.last_mut().unwrap().push(op);
                let fails = foreseen.apply(op).inspect_err(|_| foreseen.fail(op)).is_err();
                if fails || dice.chance(cuts) {
                    if dice.chance(pauses) {
                        break;
                    }
                    requests.push(Vec::new());
                }
            }
            requests.retain(|ops| !ops.is_empty());
            self.send(&requests).await;
            // The network may deliver several requests in pieces.
            if flights == 0 && foreseen.is_over() && requests.len() == 1 {
                self.check(!self.has_been_refused, "a whole transaction got 40001");
                WHOLE.fetch_add(1, Relaxed);
            }
            flights += 1;
            self.check_locks().await;
        }
        self.check_what_is_left().await;
    }

    async fn send(&mut self, requests: &[Vec<Op>]) {
        let sent = Vec::from_iter(requests.iter().map(|ops| request(ops, &self.cluster.dice)));
        let heard =
            self.cluster.world.timeout(30 * SECOND, exchange(&mut self.line, &sent.join(" | "))).await;
        self.transcript += &format!("> {}\n< {heard:?}\n", sent.join("\n  "));
        self.check(heard.is_some(), "no answer came");
        for (ops, replies) in requests.iter().zip(heard.unwrap()) {
            let mut answers = replies.split_inclusive(|reply| !reply.starts_with('D'));
            for &op in ops {
                let answer = answers.next().unwrap_or_default();
                let error = answer.last().and_then(|it| it.strip_prefix("E(")?.strip_suffix(')'));
                if error == Some("40001") {
                    self.has_been_refused = true;
                } else {
                    let (expected, shown) = (self.model.apply(op), values(answer));
                    self.check(
                        expected == error.map_or(Ok(shown.len()), Err),
                        format!("{op:?} should give {expected:?}"),
                    );
                    self.ticks.extend(shown);
                }
                if error.is_some() {
                    assert!(op != Op::Rollback || self.is_void.is_some(), "a proven ROLLBACK gave {error:?}");
                    self.is_void = self.is_void.and(Some(error == Some("40001")));
                    self.model.fail(op);
                    break;
                }
            }
            let status = match self.model.status {
                Status::Open => "Z(T)",
                Status::Failed => "Z(E)",
                Status::Committed | Status::RolledBack => "Z(I)",
            };
            self.check(
                answers.next() == Some(&[status.to_owned()]),
                format!("{ops:?} should end with {status}"),
            );
        }
    }

    async fn check_locks(&mut self) {
        if self.model.status == Status::Failed
            || !self.transcript.contains("FOR UPDATE") && !self.transcript.contains("advisory")
        {
            return;
        }
        self.cluster.sleep(SECOND / 10).await;
        for lock in LOCKS {
            let is_held = match lock {
                Lock::Row(_) => {
                    say(self.witness, &(text(Op::Lock(lock)) + " NOWAIT")).await.contains("E(55P03)")
                }
                Lock::Advisory => {
                    must(self.witness, "SELECT pg_try_advisory_xact_lock(1)").await.contains("D(f)")
                }
            };
            let should_be = !self.model.is_over() && self.model.done.contains(&Op::Lock(lock));
            self.check(is_held == should_be, format!("{lock:?} is held: {is_held}"));
        }
    }

    async fn check_what_is_left(&mut self) {
        if self.is_void == Some(true) && self.model.status != Status::Committed {
            self.ticks.clear();
        }
        for (key, (kind, _)) in self.model.opened.clone() {
            let replies =
                exchange(&mut self.line, &format!("Q MOVE {} c{key}; FETCH c{key}", ROWS - 1)).await.concat();
            let lasts =
                self.model.done.iter().any(|op| matches!(op, Op::Open(Kind::Held, _, own) if *own == key));
            self.check(
                values(&replies).len() == usize::from(lasts),
                format!("{kind:?} c{key} gave {replies:?}"),
            );
            self.ticks.extend(values(&replies));
        }
        for (database, table) in [(0, "log"), (1, "log"), (0, "audit"), (1, "audit")] {
            let take = format!("Q DELETE FROM d{database}.public.{table} RETURNING key, n");
            let rows = values(&exchange(self.witness, &take).await.concat());
            let (mut keys, ticks): (Vec<u32>, Vec<_>) = rows
                .iter()
                .map(|row| row.split_once(',').unwrap())
                .map(|(key, n)| (key.parse::<u32>().unwrap(), n.to_owned()))
                .unzip();
            keys.sort_unstable();
            self.check(keys == self.model.stored(database), format!("d{database}'s {table} has {keys:?}"));
            self.ticks.extend(ticks);
        }
        self.check(self.ticks.len() <= 1, format!("it saw or stored the ticks {:?}", self.ticks));
        RECOVERED
            .fetch_add((self.has_been_refused && self.model.status == Status::Committed).into(), Relaxed);
    }
}

async fn converse(cluster: &Cluster, is_writing: &Cell<bool>, answers: &str) {
    let (dice, own) = (&cluster.dice, format!("d{OWN}"));
    let (witness, mut listener) =
        (&mut connect(cluster, 0, &own).await, cluster.log_in_to(0, &own).await.unwrap());
    listener.query("LISTEN keys").await.unwrap();
    for number in 0..CONVERSATIONS {
        is_writing.set(dice.chance(0.5));
        let mut line = connect(cluster, dice.within(cluster.machines()), &own).await;
        let is_void = (answers == "provisional").then_some(false);
        if is_void.is_some() {
            must(&mut line, "SET bucketbound.answers = provisional").await;
        }
        let (model, ticks, has_been_refused, transcript) = Default::default();
        let next_key = 1000 * number;
        let mut conversation = Conversation {
            cluster,
            line,
            witness,
            model,
            next_key,
            ticks,
            has_been_refused,
            is_void,
            transcript,
        };
        conversation.hold().await;

        must(conversation.witness, "NOTIFY keys, '0'").await;
        while listener.notifications.last().is_none_or(|(_, key)| key != "0") {
            listener.await_notification().await.unwrap();
        }
        let heard =
            Vec::from_iter(listener.notifications.drain(..).map(|(_, key)| Op::Notify(key.parse().unwrap())));
        let sent = conversation.model.done.iter().filter(|op| matches!(op, Op::Notify(_)));
        conversation.check(sent.eq(&heard[..heard.len() - 1]), format!("a listener heard {heard:?}"));
    }
}

#[test]
fn conversations_follow_the_model_and_store_what_it_does() {
    holds(lab::fuzz::setting("ROUNDS", 12), |cluster| Box::pin(converse_beside_a_writer(cluster, "proven")));
    println!("{RECOVERED:?} recovered from 40001, and {WHOLE:?} were whole");
    assert!(RECOVERED.load(Relaxed) > 0 && WHOLE.load(Relaxed) > 0);
}

#[test]
fn conversations_with_provisional_answers_do_too() {
    holds(lab::fuzz::setting("ROUNDS", 12), |cluster| {
        Box::pin(converse_beside_a_writer(cluster, "provisional"))
    });
}

async fn converse_beside_a_writer(cluster: &Cluster, answers: &str) -> Result<(), sim::Halt> {
    for database in ["d0", "d1"] {
        must(&mut connect(cluster, 0, database).await, SCHEMA).await;
    }
    let (writer, is_writing) = (&mut connect(cluster, 1, "postgres").await, Cell::new(false));
    let keep_writing = async {
        loop {
            cluster.sleep(cluster.dice.up_to(Duration::from_millis(100))).await;
            if is_writing.get() {
                must(writer, "UPDATE d0.tick SET n = n + 1; UPDATE d1.tick SET n = n + 1").await;
            }
        }
    };
    tokio::select! {
        biased;
        () = converse(cluster, &is_writing, answers) => Ok(()),
        never = keep_writing => never,
    }
}
