//! Runs any folder of SQL scripts on both servers, a statement at a time, and counts how the answers compare.
//!
//! ```text
//! SCRIPTS=folder REPORT=report.txt cargo test -p bucketbound --test answers scripts -- --ignored --nocapture
//! ```
//!
//! Each script has a new database. `SETUP` names a script to run in it first, and `ONLY=a,b` picks scripts.
//! `KNOWN` names a file that lists [the differences](crate::known), and any other then fails the test, unless it calls `random()`.
//! The two databases are kept alike, so that one refusal or mistake is not counted again in all that
//! follows: what we refuse is not sent to PostgreSQL, and what fails here is only tried there, and undone.

use std::{collections::BTreeMap, env, fmt::Write, fs, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use lab::fuzz::setting;

use crate::{
    known::{Known, digest},
    pair::{Pair, Servers, report},
    psql::{Step, steps},
    wire::{Reply, Request},
};

const PATIENCE: Duration = Duration::from_secs(60);
/// PostgreSQL 15.18 fails to plan the first, which we run until it is out of memory. The others count the rows of
/// one hundredth of a second, and the `pg_sleep` that should part those is refused.
const INCOMPARABLE: [&str; 5] =
    ["join:2244", "timestamp:41", "timestamp:42", "timestamptz:42", "timestamptz:43"];
/// The first words of statements that would mean something else inside a savepoint of ours.
const CONTROL: [&str; 10] =
    ["abort", "begin", "commit", "end", "prepare", "release", "rollback", "savepoint", "set", "start"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Same,
    Refused,
    /// The same rows in another order, which is right if the statement's ORDER BY leaves ties.
    OtherOrder,
    OtherAnswer,
    /// Only PostgreSQL failed.
    Accepted,
    /// Only we failed, and not with a refusal.
    Rejected,
    OtherError,
    /// A server hung up or took too long, which ends the script.
    Abandoned,
}

struct Compared {
    outcome: Outcome,
    /// As `script:line`.
    place: String,
    /// The [`digest`] of our answer.
    ours: String,
    text: String,
}

impl Compared {
    fn abandoned(place: String, text: String) -> Self {
        Self { outcome: Outcome::Abandoned, place, ours: "none".into(), text }
    }
}

fn judge(ours: &Reply, real: &Reply) -> Outcome {
    let sorted = |reply: &Reply| {
        let mut lines = reply.lines.clone();
        lines.sort();
        lines
    };
    match (&*ours.state, &*real.state) {
        ("", "") if ours.lines == real.lines => Outcome::Same,
        ("", "") if sorted(ours) == sorted(real) => Outcome::OtherOrder,
        ("", "") => Outcome::OtherAnswer,
        ("", _) => Outcome::Accepted,
        (_, "") => Outcome::Rejected,
        (ours, real) if ours == real => Outcome::Same,
        _ => Outcome::OtherError,
    }
}

/// What PostgreSQL would answer, leaving its data as it was.
async fn try_out(pair: &mut Pair, request: &Request) -> Result<Reply> {
    pair.real.run("BEGIN").await?;
    let mut reply = pair.real.send(request).await?;
    if reply.state.is_empty() {
        let deferred = pair.real.send(&Request::parse("SET CONSTRAINTS ALL IMMEDIATE")).await?;
        reply = if deferred.state.is_empty() { reply } else { deferred };
    }
    pair.real.run("ROLLBACK").await?;
    // These two say that it cannot be tried in a block.
    if ["25001", "2D000"].contains(&&*reply.state) { pair.real.send(request).await } else { Ok(reply) }
}

async fn compare(pair: &mut Pair, request: &Request, place: String) -> Result<Compared> {
    let verb = request.sql.split(|letter: char| !letter.is_alphabetic()).next().unwrap_or_default();
    let is_control = CONTROL.contains(&&*verb.to_lowercase()) || request.sql.contains(';');
    let in_block = pair.ours.in_transaction();
    let save = Request::parse("SAVEPOINT before_statement");
    let mut saved = in_block && !is_control;
    for wire in [&mut pair.ours, &mut pair.real].into_iter().filter(|_| in_block && !is_control) {
        saved &= wire.send(&save).await?.state.is_empty();
    }

    let ours = pair.ours.send(request).await?;
    let (outcome, text) = if ours.is_refusal() {
        (Outcome::Refused, format!("{}\n    ours {}", request.sql, ours.message))
    } else {
        let is_trial = !ours.state.is_empty() && !in_block && !is_control && verb != "LOCK" && verb != "lock";
        let real = if is_trial { try_out(pair, request).await? } else { pair.real.send(request).await? };
        // A plan is each server's own affair.
        let is_plan = verb.eq_ignore_ascii_case("explain") && ours.state == real.state;
        (if is_plan { Outcome::Same } else { judge(&ours, &real) }, report(request, &ours, &real))
    };

    if saved {
        let undo = matches!(outcome, Outcome::Refused | Outcome::Accepted | Outcome::Rejected);
        for wire in [&mut pair.ours, &mut pair.real] {
            if undo {
                wire.run("ROLLBACK TO before_statement").await?;
            }
            wire.send(&Request::parse("RELEASE before_statement")).await?;
        }
    } else if matches!(outcome, Outcome::Refused | Outcome::Accepted | Outcome::Rejected) {
        // A block has failed on one side at least, so it fails on both.
        for wire in [&mut pair.ours, &mut pair.real].into_iter().filter(|wire| wire.in_transaction()) {
            wire.send(&Request::parse("SELECT 1 / 0")).await?;
        }
        if pair.ours.in_transaction() != pair.real.in_transaction() {
            pair.roll_back().await?;
        }
    }
    Ok(Compared { outcome, place, ours: digest(&ours.lines), text })
}

async fn play(servers: &Servers, number: u64, setup: &str, path: &Path) -> Result<Vec<Compared>> {
    let (name, script) = (path.file_stem().unwrap_or_default().display(), fs::read(path)?);
    let mut pair = servers.in_new_databases(number).await?;
    for step in steps(setup) {
        if let Step::Send(_, request) = step {
            compare(&mut pair, &request, String::new()).await?;
        }
    }
    let mut outcomes = Vec::new();
    for step in steps(&String::from_utf8_lossy(&script)) {
        let Step::Send(line, request) = step else {
            pair = servers.in_databases(number).await?;
            continue;
        };
        let place = format!("{name}:{line}");
        if INCOMPARABLE.contains(&&*place) {
            continue;
        }
        match tokio::time::timeout(PATIENCE, compare(&mut pair, &request, place.clone()))
            .await
            .context("no answer")
            .flatten()
        {
            Ok(compared) => outcomes.push(compared),
            Err(error) => {
                outcomes.push(Compared::abandoned(place, format!("{}\n    {error}", request.sql)));
                break;
            }
        }
    }
    drop(pair);
    servers.drop_databases(number).await?;
    Ok(outcomes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "takes a folder of scripts"]
async fn scripts_are_compared() -> Result<()> {
    let folder = env::var("SCRIPTS").context("SCRIPTS names a folder of .sql files")?;
    let setup = env::var("SETUP").map_or(Ok(String::new()), fs::read_to_string)?;
    let known = env::var("KNOWN").ok().map(fs::read_to_string).transpose()?;
    let mut known = known.as_deref().map(Known::read).transpose()?;
    let only = env::var("ONLY").ok();
    let mut paths = fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| {
        let is_picked = |only: &String| only.split(',').any(|name| path.file_stem() == Some(name.as_ref()));
        path.extension().is_some_and(|it| it == "sql") && only.as_ref().is_none_or(is_picked)
    });
    paths.sort();

    let servers = Servers::start().await?;
    let plays = stream::iter((0..).zip(&paths)).map(async |(number, path)| {
        let abandoned = |error| vec![Compared::abandoned(path.display().to_string(), format!("{error}"))];
        (number, play(&servers, number, &setup, path).await.unwrap_or_else(abandoned))
    });
    let played: BTreeMap<_, _> = plays.buffer_unordered(setting("JOBS", 4) as usize).collect().await;

    let (mut counts, mut listing, mut news) = (BTreeMap::<_, usize>::new(), String::new(), String::new());
    for Compared { outcome, place, ours, text } in played.into_values().flatten() {
        *counts.entry(outcome).or_default() += 1;
        let differs = ![Outcome::Same, Outcome::Refused].contains(&outcome)
            && (outcome == Outcome::Abandoned || !text.contains("random()"));
        if differs && known.as_mut().is_some_and(|known| !known.admits(&place, &ours)) {
            writeln!(news, "{outcome:?} {place} {ours} {text}")?;
        }
        if outcome != Outcome::Same {
            writeln!(listing, "## {outcome:?} {place} {ours} {text}")?;
        }
    }
    if let Ok(path) = env::var("REPORT") {
        fs::write(path, listing)?;
    }
    println!("{} statements in {} scripts: {counts:#?}", counts.values().sum::<usize>(), paths.len());
    ensure!(news.is_empty(), "these differences are not known:\n{news}");
    if let Some(known) = known.filter(|_| only.is_none()) {
        let dead = Vec::from_iter(known.dead());
        ensure!(dead.is_empty(), "these no longer differ, so take them off the list: {dead:?}");
        let refusals = counts.get(&Outcome::Refused).copied().unwrap_or(0);
        ensure!(refusals <= known.most_refusals, "{refusals} were refused, and not {}", known.most_refusals);
    }
    Ok(())
}
