//! Both servers, and a session on each.

use std::time::Duration;

use anyhow::{Result, bail};
use lab::{
    cluster::Cluster,
    postgres::{self, Postgres},
};
use tempfile::TempDir;

use crate::{
    common::without_latency,
    wire::{Busy, Reply, Request, Wire},
};

const MAX_ATTEMPTS: u64 = 20;

pub struct Servers {
    cluster: Cluster,
    postgres: Postgres,
    _dir: TempDir,
}

impl Servers {
    /// Two nodes, so that about half of the statements and answers cross between them.
    pub async fn start() -> Result<Self> {
        Self::with_flags(&[]).await
    }

    /// Few of the tests' tables would be heaps by themselves. `BUCKETBOUND_ONLY_HEAPS=true` does this for any test.
    pub async fn with_only_heaps() -> Result<Self> {
        Self::with_flags(&["--only-heaps".into()]).await
    }

    async fn with_flags(flags: &[String]) -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let mut options = without_latency(dir.path(), 2);
        options.nodes.iter_mut().for_each(|node| node.args.extend_from_slice(flags));
        let cluster = Cluster::start(options).await?;
        // Statistics would change PostgreSQL's plans, at a moment that the clock picks.
        let settings = vec!["jit=off".into(), "autovacuum=off".into()];
        let postgres = Postgres::start(&postgres::Options { settings, ..Default::default() })?;
        Ok(Self { cluster, postgres, _dir: dir })
    }

    /// Sessions on `postgres`, where a database of ours is a schema of PostgreSQL's.
    pub async fn pool(&self, number: u64) -> Result<Pair> {
        let ours = Wire::connect(&self.cluster.node(number as usize % 2).sql.to_string()).await?;
        Ok(Pair { ours, real: Wire::connect(&self.postgres.address()).await? })
    }

    pub async fn ours_in(&self, database: &str) -> Result<Wire> {
        Wire::connect_to(&self.cluster.node(0).sql.to_string(), database).await
    }

    /// Sessions in a new database of ours, and a new schema of PostgreSQL's.
    pub async fn pair(&self, number: u64) -> Result<Pair> {
        let Pair { mut ours, mut real } = self.pool(number).await?;
        ours.run(&format!("CREATE DATABASE d{number}")).await?;
        real.run(&format!("CREATE SCHEMA d{number}")).await?;
        for wire in [&mut ours, &mut real] {
            wire.run(&format!("SET search_path = d{number}")).await?;
        }
        Ok(Pair { ours, real })
    }

    /// Plays a round in a new database until it gets through without a 40001, which a busy machine may cause at any
    /// request. That request may have drawn from a sequence, so the two could not be compared from there on.
    pub async fn undisturbed<T>(&self, seed: u64, round: impl AsyncFn(Pair) -> Result<T>) -> Result<T> {
        // PostgreSQL reuses the place of a dead row once no transaction can see it, so the other rounds would decide the
        // order of this one's rows, and which of two errors it meets first. While this is open, no place is reused.
        let mut oldest = Wire::connect(&self.postgres.address()).await?;
        oldest.run("BEGIN; SELECT txid_current()").await?;
        let mut cause = String::new();
        for attempt in 0..MAX_ATTEMPTS {
            let mut pair = self.pair(seed + (attempt << 40)).await?;
            pair.ours.stop_when_busy();
            match round(pair).await {
                Err(error) => cause = error.downcast::<Busy>()?.0,
                played => return played,
            }
            println!("round {seed} begins again: {cause}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        bail!("round {seed} got 40001 every time: {cause}")
    }

    /// Sessions that are connected to a new database on each side.
    pub async fn in_new_databases(&self, number: u64) -> Result<Pair> {
        self.run_on_both(&format!("CREATE DATABASE d{number}")).await?;
        self.in_databases(number).await
    }

    pub async fn in_databases(&self, number: u64) -> Result<Pair> {
        let (node, name) = (self.cluster.node(number as usize % 2).sql.to_string(), format!("d{number}"));
        let ours = Wire::connect_to(&node, &name).await?;
        Ok(Pair { ours, real: Wire::connect_to(&self.postgres.address(), &name).await? })
    }

    pub async fn drop_databases(&self, number: u64) -> Result<()> {
        self.run_on_both(&format!("DROP DATABASE d{number} WITH (FORCE)")).await
    }

    async fn run_on_both(&self, sql: &str) -> Result<()> {
        Wire::connect(&self.postgres.address()).await?.run(sql).await?;
        Wire::connect(&self.cluster.node(0).sql.to_string()).await?.run(sql).await
    }
}

pub struct Pair {
    pub ours: Wire,
    pub real: Wire,
}

pub enum Verdict {
    Same(Reply),
    /// PostgreSQL was not asked, so the two still hold the same data.
    Refused(Reply),
    Different {
        ours: Reply,
        real: Reply,
    },
}

impl Pair {
    /// Ends any transaction, which a refusal spoils on our side alone.
    pub async fn roll_back(&mut self) -> Result<()> {
        self.ours.run("ROLLBACK").await?;
        self.real.run("ROLLBACK").await
    }

    /// Every query must get the same reply. None may be refused.
    pub async fn compare_script(&mut self, seed: u64, script: &[String]) -> Result<()> {
        for (sent, sql) in script.iter().enumerate() {
            let request = Request::parse(sql);
            match self.compare(&request).await? {
                Verdict::Same(_) => {}
                Verdict::Refused(ours) => {
                    bail!("seed {seed}:\n{}\n{}", script[..=sent].join(";\n"), ours.message)
                }
                Verdict::Different { ours, real } => {
                    bail!("seed {seed}:\n{};\n{}", script[..sent].join(";\n"), report(&request, &ours, &real))
                }
            }
        }
        Ok(())
    }

    pub async fn compare(&mut self, request: &Request) -> Result<Verdict> {
        let ours = self.ours.send(request).await?;
        if ours.is_refusal() {
            return Ok(Verdict::Refused(ours));
        }
        let real = self.real.send(request).await?;
        Ok(if ours.lines == real.lines { Verdict::Same(ours) } else { Verdict::Different { ours, real } })
    }
}

/// The two replies from the first line in which they differ.
pub fn report(request: &Request, ours: &Reply, real: &Reply) -> String {
    let common = ours.lines.iter().zip(&real.lines).take_while(|(ours, real)| ours == real).count();
    let [ours, real] =
        [ours, real].map(|reply| format!("{:.300} {}", reply.lines[common..].join(" | "), reply.message));
    let bound = if request.parameters.is_empty() {
        String::new()
    } else {
        format!(" \\bind {}", request.parameters.join("|"))
    };
    format!("{}{bound}\n    ours {ours}\n    real {real}", request.sql)
}
