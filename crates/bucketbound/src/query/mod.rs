//! `query`: one read-only statement on every matching database, all as of one moment.
//!
//! The past does not change, so a database whose node fails is simply asked again. Its rows are held
//! back until the last has come, which is why none is ever printed twice.
//!
//! The owners answer for [all at once](fleet) where they can. Any other database gets a login of its own. Only there does
//! the statement have that database's stored settings, and so mean what it does to the database's own clients.

mod fleet;
mod output;
mod statement;

use std::{io::stdout, sync::Arc};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use postgres_protocol::escape::escape_literal;
use sql::ALWAYS_THERE;
use tokio::{
    sync::{mpsc, oneshot},
    task::{JoinSet, spawn_blocking},
};

use self::output::{Format, Printer, Spool};
use crate::{
    client::{self, Error, Server, printable},
    progress,
};

/// Databases are printed in order. Each connection may get this far ahead of a slow one.
const AHEAD: usize = 4;

#[derive(clap::Args)]
#[command(
    after_help = "Prints CSV in the order of the databases' names, with the name first. A database that fails \
                  is named on standard error and has no rows, and the command then exits with 1."
)]
pub struct Args {
    /// One SELECT, written for one database
    #[arg(env = "BUCKETBOUND_SQL")]
    sql: String,
    #[command(flatten)]
    client: client::Args,
    /// The moment to read, as any timestamptz within the retention [default: now]
    #[arg(long, env = "BUCKETBOUND_AS_OF", value_name = "TIME")]
    as_of: Option<String>,
    /// Print a JSON object for each row
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

struct Query {
    server: Server,
    statement: String,
    /// The moment is given at login, since a database may have been dropped by now.
    options: String,
    format: Format,
    answered: fleet::Answers,
}

/// A database's place in the output, and its rows to come.
type Turn = (String, oneshot::Receiver<Result<Spool, Error>>);

pub async fn run(args: Args) -> Result<()> {
    statement::check(&args.sql)?;
    let server = args.client.cluster.connect("query").await?;
    let moment = moment(&server, args.as_of.as_deref()).await?;
    let names = client::matching(&server, &args.client.databases, &setting(&moment)).await?;
    ensure!(!names.is_empty(), "no database matches {} as of {moment}", args.client.databases.join(","));
    let count = names.len();
    eprintln!("Reading {count} databases as of {moment}");

    let format = if args.json { Format::Json } else { Format::Csv };
    let options = format!("-c bucketbound.as_of={}", moment.replace(' ', "\\ "));
    let answered = fleet::ask(&server, &args.sql, &args.client.databases, &setting(&moment)).await;
    let query = Arc::new(Query { server, statement: args.sql, options, format, answered });
    let workers = args.client.concurrency.get().min(count);
    let (names, (order, turns)) = (Arc::new(Mutex::new(names.into_iter())), mpsc::channel(AHEAD * workers));
    let _workers = JoinSet::from_iter((0..workers).map(|_| query.clone().work(names.clone(), order.clone())));
    drop(order);

    let bar = progress::bar("Reading", "pos", count as u64);
    let failed = spawn_blocking(move || print(turns, format, &bar)).await??;
    ensure!(failed == 0, "{failed} of {count} databases failed, so the rows are incomplete");
    Ok(())
}

/// Has the cluster read the time once, since `yesterday` may mean two days within one run.
async fn moment(server: &Server, given: Option<&str>) -> Result<String> {
    let time = given.map_or("now()".into(), |time| format!("{}::timestamptz", escape_literal(time)));
    let mut session = server.session(ALWAYS_THERE);
    // Any other style would be read in different ways by databases with different settings.
    let rows = session
        .query(&format!("SET DateStyle = ISO; SELECT {time}"))
        .await
        .context("cannot choose a moment")?;
    let moment = rows.first().context("the server gave no time")?.exact(0);
    session.query(&setting(&moment)).await?;
    Ok(moment)
}

fn setting(moment: &str) -> String {
    format!("SET bucketbound.as_of = {}; ", escape_literal(moment))
}

impl Query {
    async fn work(
        self: Arc<Self>,
        names: Arc<Mutex<impl Iterator<Item = String>>>,
        order: mpsc::Sender<Turn>,
    ) {
        while let Ok(place) = order.reserve().await {
            let (answer, rows) = oneshot::channel();
            // Under one lock, so that the turns are in the order of the names.
            let Some(name) = names.lock().next().inspect(|name| place.send((name.clone(), rows))) else {
                return;
            };
            if let Some(spool) = self.answered.spool(&name, self.format) {
                let _ = answer.send(Ok(spool));
                continue;
            }
            let mut session = self.server.session(&name).with_options(&self.options);
            let _ = answer.send(session.stream(&self.statement, || Spool::new(&name, self.format)).await);
        }
    }
}

/// Says how many databases failed. A reader that has gone, such as `head`, ends it early.
fn print(mut turns: mpsc::Receiver<Turn>, format: Format, bar: &indicatif::ProgressBar) -> Result<usize> {
    let (mut printer, mut failed) = (Printer::new(stdout().lock(), format), 0);
    while let Some((name, rows)) = turns.blocking_recv() {
        let spool = rows.blocking_recv()?.map_err(|error| error.to_string());
        match spool.and_then(|spool| printer.admit(spool)) {
            Ok(spool) => match bar.suspend(|| printer.print(spool)) {
                Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => break,
                printed => printed.context("cannot write the rows")?,
            },
            Err(problem) => {
                failed += 1;
                bar.suspend(|| eprintln!("{}: {problem}", printable(&name)));
            }
        }
        bar.inc(1);
    }
    bar.finish_and_clear();
    Ok(failed)
}
