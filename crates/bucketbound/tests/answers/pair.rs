//! Both servers, and a session on each.

use anyhow::Result;
use lab::{
    cluster::Cluster,
    postgres::{self, Postgres},
};
use tempfile::TempDir;

use crate::{
    common::without_latency,
    wire::{Reply, Request, Wire},
};

pub struct Servers {
    cluster: Cluster,
    postgres: Postgres,
    _dir: TempDir,
}

impl Servers {
    /// Two nodes, so that about half of the statements and answers cross between them.
    pub async fn start() -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let cluster = Cluster::start(without_latency(dir.path(), 2)).await?;
        let postgres =
            Postgres::start(&postgres::Options { settings: vec!["jit=off".into()], ..Default::default() })?;
        Ok(Self { cluster, postgres, _dir: dir })
    }

    /// Sessions in a new database of ours, and a new schema of PostgreSQL's.
    pub async fn pair(&self, number: u64) -> Result<Pair> {
        let mut ours = Wire::connect(&self.cluster.node(number as usize % 2).sql.to_string()).await?;
        let mut real = Wire::connect(&self.postgres.address()).await?;
        ours.run(&format!("CREATE DATABASE d{number}")).await?;
        real.run(&format!("CREATE SCHEMA d{number}")).await?;
        for wire in [&mut ours, &mut real] {
            wire.run(&format!("SET search_path = d{number}")).await?;
        }
        Ok(Pair { ours, real })
    }
}

pub struct Pair {
    ours: Wire,
    real: Wire,
}

pub enum Verdict {
    Same(Reply),
    /// With 0A000, or with 40001 on a busy machine. PostgreSQL was not asked, so the two still hold the same data.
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

    pub async fn compare(&mut self, request: &Request) -> Result<Verdict> {
        let ours = self.ours.send(request).await?;
        if ours.state == "0A000" && ours.has_hint || ours.state == "40001" {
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
