//! The scripts in `cases/`. They hold no expected output: PostgreSQL supplies it.
//!
//! A line is one request, and indented lines continue it. `## title` starts again in an empty database.
//! The search path leads to that, unless the title ends with `(connected to it)`.
//! If it ends with `(brought)`, the columns need not say which tables they come from.
//! A request may be refused only if it starts with `?`.

use std::{fs, path::Path};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    pair::{Servers, Verdict, report},
    wire::Request,
};

/// How many requests the case has, and what went wrong.
pub async fn play(servers: &Servers, number: u64, case: &str) -> Result<(usize, Vec<String>)> {
    let (title, script) = case.split_once('\n').expect("a case has a title");
    let mut pair = match title.ends_with("(connected to it)") {
        true => servers.in_new_databases(number).await?,
        false => servers.pair(number).await?,
    };
    let script = script.replace("\n  ", " ");
    let lines: Vec<_> = script.lines().filter(|line| !line.is_empty() && !line.starts_with("-- ")).collect();
    let mut problems = Vec::new();
    for line in &lines {
        let request = Request {
            without_sources: title.ends_with("(brought)"),
            ..Request::parse(line.trim_start_matches("? "))
        };
        match pair.compare(&request).await? {
            Verdict::Refused(ours) if !line.starts_with('?') => {
                problems.push(format!("{title}: {line}\n    refused: {}", ours.message))
            }
            Verdict::Different { ours, real } => {
                problems.push(format!("{title}: {}", report(&request, &ours, &real)))
            }
            Verdict::Same(_) | Verdict::Refused(_) => {}
        }
    }
    Ok((lines.len(), problems))
}

/// Panics with the first request that differs, so a mistake earlier in the script is not taken for the bug.
pub async fn differs(script: &str) {
    let servers = Servers::start().await.unwrap();
    let (_, problems) = play(&servers, 0, &format!("(connected to it)\n{script}")).await.unwrap();
    if let Some(first) = problems.first() {
        panic!("{first:.400}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn written_cases_get_postgres_answers() -> Result<()> {
    play_all(Servers::start().await?).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn written_cases_on_heaps_get_postgres_answers() -> Result<()> {
    play_all(Servers::with_only_heaps().await?).await
}

async fn play_all(servers: Servers) -> Result<()> {
    let mut cases = Vec::new();
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/answers/cases"))? {
        cases.extend(fs::read_to_string(file?.path())?.split("## ").skip(1).map(str::to_owned));
    }
    assert!(!cases.is_empty());
    cases.sort();
    let plays = stream::iter((0..).zip(&cases)).map(|(number, case)| play(&servers, number, case));
    let (counts, problems): (Vec<_>, Vec<_>) = plays.buffered(16).try_collect().await?;
    let problems = problems.concat();
    println!("{}\n{} requests in {} cases", problems.join("\n"), counts.iter().sum::<usize>(), cases.len());
    assert!(problems.is_empty(), "{} requests got other answers", problems.len());
    Ok(())
}
