//! Billing reports, and shapes that SQLite alone would take quadratic time over. The test holds their answers to
//! PostgreSQL's, and with more rows it is the benchmark. `ONLY` picks reports by a part of their names.
//!
//! ```text
//! ROWS=100000 cargo test --release -p bucketbound --test answers reports -- --nocapture
//! ```

use std::{env, time::Instant};

use anyhow::{Result, ensure};
use lab::fuzz::setting;

use crate::{
    pair::{Servers, report},
    wire::{Reply, Request, Wire},
};

/// In milliseconds.
async fn median_of_three(wire: &mut Wire, sql: &str) -> Result<(Reply, f64)> {
    let (mut reply, mut times) = (Reply::default(), [0.0; 3]);
    for time in &mut times {
        let began = Instant::now();
        reply = wire.send(&Request::parse(sql)).await?;
        *time = began.elapsed().as_secs_f64() * 1000.0;
        if sql.starts_with("DELETE") {
            wire.run("INSERT INTO invoices SELECT * FROM kept").await?;
        }
    }
    times.sort_by(f64::total_cmp);
    Ok((reply, times[1]))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_get_postgres_answers() -> Result<()> {
    let servers = Servers::start().await?;
    let text = include_str!("reports.sql").replace(":rows", &setting("ROWS", 400).to_string());
    let only = env::var("ONLY").unwrap_or_default();
    for (number, part) in (0..).zip(text.split("\n-- tables: ").skip(1)) {
        let mut pair = servers.pair(number).await?;
        let mut reports = part.split("\n-- ").filter_map(|report| report.split_once('\n'));
        for statement in reports.next().unwrap_or_default().1.split(';') {
            pair.ours.run(statement).await?;
            pair.real.run(statement).await?;
        }
        // We must do without being asked.
        pair.real.run("VACUUM ANALYZE").await?;
        for (name, sql) in reports.filter(|(name, _)| name.contains(&only)) {
            let (ours, our_time) = median_of_three(&mut pair.ours, sql).await?;
            let (real, real_time) = median_of_three(&mut pair.real, sql).await?;
            let ratio = our_time / real_time;
            println!("{name:46} {our_time:7.1} ms, PostgreSQL {real_time:7.1} ms: {ratio:5.1} times");
            ensure!(ours.state.is_empty(), "{name}: {}", ours.message);
            ensure!(ours.lines == real.lines, "{}", report(&Request::parse(sql), &ours, &real));
        }
    }
    Ok(())
}
