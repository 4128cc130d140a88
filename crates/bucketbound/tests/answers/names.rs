//! Names and catalogs on a connection to one merchant's database, where PostgreSQL has a database too.
//!
//! The scripts are as in `cases/`, but a request that starts with `!` must be refused.

use anyhow::Result;

use crate::{
    pair::{Servers, Verdict, report},
    wire::Request,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_mean_what_they_do_in_postgres_or_are_refused() -> Result<()> {
    play(include_str!("in_a_database/names.sql")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_catalogs_say_what_postgres_says() -> Result<()> {
    play(include_str!("in_a_database/catalogs.sql")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn views_are_spelt_as_postgres_spells_them() -> Result<()> {
    play(include_str!("in_a_database/views.sql")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_remembers_what_it_drew() -> Result<()> {
    play(include_str!("in_a_database/currval.sql")).await
}

async fn play(script: &str) -> Result<()> {
    let servers = Servers::start().await?;
    let mut pair = servers.in_new_databases(0).await?;
    let mut problems = Vec::new();
    for line in script.replace("\n  ", " ").lines() {
        let request = Request::parse(line.trim_start_matches('!'));
        match (pair.compare(&request).await?, line.starts_with('!')) {
            (Verdict::Same(_), false) | (Verdict::Refused(_), true) => {}
            (Verdict::Different { ours, real }, _) => problems.push(report(&request, &ours, &real)),
            (Verdict::Same(ours) | Verdict::Refused(ours), _) => problems.push(format!("{line}: {ours:?}")),
        }
    }
    assert!(problems.is_empty(), "{}", problems.join("\n"));
    Ok(())
}
