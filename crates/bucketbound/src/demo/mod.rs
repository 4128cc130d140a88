//! `demo`: month-end billing on a small local cluster, a node killed in the middle, and the audit.
//! Then a merchant is wiped and restored, and the books are audited again.
//!
//! On a terminal there is a live view, keys do the harm, and the cluster stays up afterwards.
//! Anywhere else it prints lines and ends by itself.

mod mishap;
mod screen;

use std::{
    cell::RefCell,
    io::{IsTerminal, stdin, stdout},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use lab::{
    bench::{Bench, Options, report::Tick},
    cluster::{Cache, Cluster},
    units,
};
use tokio::time::{Instant, sleep};

use self::screen::{Command, Health, Screen, View};
use crate::process::stop_signal;

/// The defaults leave room to spare on two cores.
#[derive(clap::Args)]
pub struct Args {
    /// How many nodes to start
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    nodes: u16,
    /// Merchants, with a database each
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 500)]
    merchants: u32,
    /// Transactions offered per second
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 1000)]
    rate: u32,
    /// How long the billing runs [default: 60s on a terminal, otherwise 15s]
    #[arg(long, env = "BUCKETBOUND_DURATION", value_parser = units::duration)]
    duration: Option<Duration>,
    /// Keep the data here, for `dev --dir` [default: a temporary directory]
    #[arg(long, env = "BUCKETBOUND_DIR")]
    dir: Option<PathBuf>,
}

/// What happens unless a key is pressed first.
const SCRIPT: [(Duration, Command); 2] =
    [(Duration::from_secs(5), Command::Kill), (Duration::from_secs(11), Command::Revive)];

pub async fn run(args: Args) -> Result<()> {
    let stop = stop_signal()?;
    tokio::pin!(stop);
    let live = stdin().is_terminal() && stdout().is_terminal();
    let bench = tokio::select! {
        bench = show(&args, live) => bench?,
        () = &mut stop => bail!("stopped before the last audit"),
    };
    let cluster = bench.cluster().context("no cluster")?;
    if live {
        println!("\nThe cluster is still running. Try this, or press Ctrl-C to stop it:");
        let (port, database) = (cluster.node(0).sql.port(), bench.busiest_database());
        println!("  psql -h 127.0.0.1 -p {port} -U postgres {database} -c 'SELECT * FROM payments LIMIT 5'");
        stop.await;
    }
    cluster.stop().await;
    let (program, dir) = (std::env::args().next().unwrap_or_default(), args.dir.unwrap_or("data".into()));
    println!("\nTo start a cluster of your own and connect to it:");
    println!("  {program} dev --nodes 3 --dir {} --port 5544", dir.display());
    println!("  psql -h 127.0.0.1 -p 5544 -U postgres");
    Ok(())
}

async fn show(args: &Args, live: bool) -> Result<Bench> {
    let Args { nodes, merchants, rate, .. } = args;
    let seconds = args.duration.map_or(if live { 60.0 } else { 15.0 }, |duration| duration.as_secs_f64());
    let flags =
        format!("--nodes {nodes} --merchants {merchants} --duration {seconds} --warm-up 0 --timeout 2s");
    let mut options = Options::from_flags(&flags)?;
    options.target.dir = args.dir.clone();
    options.clients.connections = Some(rate.div_ceil(2));
    println!("Starting {nodes} nodes over a local bucket that answers in 20-80 ms, and loading merchants.");
    let bench = Bench::start(options).await?;
    println!("{}.", bench.describe());
    println!("Offering {rate} tx/s: 50% reads, 40% invoices, 10% payments across two databases.\n");

    let cluster = bench.cluster().context("no cluster")?;
    let view = View::new(cluster.sql_addresses());
    let demo = Demo { bench: &bench, cluster, screen: RefCell::new(Screen::open(view, live)?) };
    let observe = |tick: &Tick| demo.screen.borrow_mut().tick(*tick);
    let stage = tokio::select! {
        stage = bench.stage(Some(*rate), observe) => stage?,
        Err(error) = demo.obey() => return Err(error),
        () = demo.watch_owners() => unreachable!("it never ends"),
    };
    demo.revive().await?;
    drop(demo);

    println!("\n{stage}");
    audit(&bench).await?;
    println!("The books balance: every acknowledged payment is on both sides, exactly once.");

    mishap::wipe_and_restore(cluster, bench.busiest_database(), live).await?;
    audit(&bench).await?;
    println!("The invoices are back, and the books still balance.");
    Ok(bench)
}

async fn audit(bench: &Bench) -> Result<()> {
    let report = bench.finish(Vec::new()).await?;
    println!("{}.", report.audit);
    report.violations.examples.iter().for_each(|example| println!("VIOLATION: {example}"));
    ensure!(report.violations.count == 0, "the books do not balance");
    ensure!(report.audit.acknowledged > 0, "nothing committed");
    Ok(())
}

struct Demo<'a> {
    bench: &'a Bench,
    cluster: &'a Cluster,
    screen: RefCell<Screen>,
}

impl Demo<'_> {
    /// Follows the script until the user takes over. Ends only on an error.
    async fn obey(&self) -> Result<()> {
        let (start, mut script) = (Instant::now(), &SCRIPT[..]);
        loop {
            sleep(Duration::from_millis(50)).await;
            let pressed = self.screen.borrow().pressed()?;
            let command;
            (command, script) = match (pressed, script) {
                (Some(command), _) => (command, &[][..]),
                (None, [(at, command), rest @ ..]) if start.elapsed() >= *at => (*command, rest),
                _ => continue,
            };
            match command {
                Command::Kill => self.harm(Health::Dead).await,
                Command::Pause => self.harm(Health::Paused).await,
                Command::Revive => self.revive().await?,
                Command::Finish => {
                    self.bench.stop();
                    self.revive().await?;
                }
            }
        }
    }

    async fn harm(&self, health: Health) {
        let Some(index) = self.screen.borrow().view.busiest_running_node() else { return };
        let node = self.cluster.node(index);
        if health == Health::Dead {
            node.kill().await
        } else {
            node.pause().await
        }
        self.screen.borrow_mut().set_health(index, health);
    }

    async fn revive(&self) -> Result<()> {
        for node in self.cluster.nodes() {
            let health = self.screen.borrow().view.nodes[node.index].health;
            match health {
                Health::Running => continue,
                Health::Paused => node.resume(),
                Health::Dead => node.restart(Cache::Empty).await?,
            }
            self.screen.borrow_mut().set_health(node.index, Health::Running);
        }
        Ok(())
    }

    async fn watch_owners(&self) {
        loop {
            if let Ok(owners) = self.bench.owners().await {
                for (index, node) in self.screen.borrow_mut().view.nodes.iter_mut().enumerate() {
                    node.databases = owners.iter().filter(|owner| **owner == Some(index)).count();
                }
            }
            sleep(Duration::from_millis(500)).await;
        }
    }
}
