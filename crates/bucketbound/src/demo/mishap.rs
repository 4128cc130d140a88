//! The demo's last act: a merchant's invoices are deleted by mistake, and brought back from the past.

use std::{io::stdin, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::{
    client::{Connection, Login},
    cluster::Cluster,
};
use tokio::{sync::oneshot, time::sleep};

/// A node that has just come back may still be taking databases over.
const ATTEMPTS: usize = 300;

pub async fn wipe_and_restore(cluster: &Cluster, merchant: &str, live: bool) -> Result<()> {
    let mut sql = Console(Connection::connect(&cluster.node(0).sql.to_string(), &Login::default()).await?);
    let count = format!("SELECT count(*) FROM {merchant}.invoices");

    announce(&format!("delete every invoice of {merchant}, as if by mistake"), live).await;
    let invoices = sql.ask(&count).await?;
    let before = sql.ask("SELECT now()").await?;
    sql.run(&format!("DELETE FROM {merchant}.line_items; DELETE FROM {merchant}.invoices")).await?;
    ensure!(sql.ask(&count).await? == "0", "the invoices were not deleted");

    announce("bring them back from the past", live).await;
    sql.run(&format!("DROP DATABASE {merchant}")).await?;
    sql.run(&format!("SET bucketbound.as_of = '{before}'")).await?;
    sql.run(&format!("CREATE DATABASE {merchant} TEMPLATE {merchant}")).await?;
    sql.run("RESET bucketbound.as_of").await?;
    ensure!(sql.ask(&count).await? == invoices, "the invoices did not come back");
    Ok(())
}

/// On a terminal, waits for the user.
async fn announce(what: &str, live: bool) {
    println!("\n{} {what}.", if live { "Press Enter to" } else { "Now we" });
    if live {
        // A thread of its own, since the runtime would wait for one of its threads after Ctrl-C.
        let (entered, enter) = oneshot::channel();
        std::thread::spawn(move || entered.send(stdin().read_line(&mut String::new())));
        let _ = enter.await;
    }
}

/// A connection that shows what it sends, and the answers.
struct Console(Connection);

impl Console {
    async fn ask(&mut self, sql: &str) -> Result<String> {
        self.run(sql).await?.context("there is no row")
    }

    async fn run(&mut self, sql: &str) -> Result<Option<String>> {
        let mut attempts = 1..ATTEMPTS;
        let answers = loop {
            match self.0.query(sql).await {
                Err(failure) if failure.code() == Some("40001") && attempts.next().is_some() => {
                    sleep(Duration::from_millis(100)).await;
                }
                answers => break answers.context(sql.to_owned())?,
            }
        };
        let value = answers.last().and_then(|answer| answer.rows.first()?.text(0));
        println!("  {sql};{}", value.map_or(String::new(), |value| format!("  -- {value}")));
        Ok(value.map(String::from))
    }
}
