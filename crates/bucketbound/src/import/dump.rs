//! Running `pg_dump`.

use std::{path::Path, process::Stdio};

use anyhow::{Context, Result, ensure};
use postgres_protocol::escape::escape_identifier;
use tokio::process::Command;

use super::source::{SETTINGS, Snapshot};
use crate::client::{Server, printable};

pub struct Dump {
    pub before_rows: String,
    pub after_rows: String,
}

/// The definitions in these schemas, or with none in the whole database.
pub async fn run(program: &Path, source: &Server, snapshot: &Snapshot, schemas: &[&str]) -> Result<Dump> {
    let section = |section: &'static str| async move {
        let mut command = Command::new(program);
        command
            .args(["--section", section, "--snapshot", &snapshot.name, "--encoding=UTF8", "--no-password"])
            .args(["--no-owner", "--no-privileges", "--no-tablespaces", "--no-security-labels"])
            .args(["--no-publications", "--no-subscriptions", "--strict-names", "--schema-only"])
            .args(schemas.iter().map(|schema| format!("--schema={}", escape_identifier(schema))))
            // These would take it to another server than ours.
            .env_remove("PGSERVICE")
            .env_remove("PGHOSTADDR")
            .envs(source.libpq_variables())
            .env("PGDATABASE", &snapshot.database)
            .env("PGOPTIONS", SETTINGS.map(|(name, value)| format!("-c {name}={value}")).join(" "));
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
        let output = output.with_context(|| {
            format!(
                "cannot run {}. Install PostgreSQL's client programs, or set --pg-dump",
                program.display()
            )
        })?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "pg_dump failed: {}", printable(complaint.trim()));
        Ok(without_restriction(String::from_utf8(output.stdout)?))
    };
    let (before_rows, after_rows) = tokio::try_join!(section("pre-data"), section("post-data"))?;
    Ok(Dump { before_rows, after_rows })
}

/// Takes out the two lines that are meant for psql. Their key is random, so no text of a user's has it.
fn without_restriction(dump: String) -> String {
    let first = dump.lines().find(|line| !line.is_empty() && !line.starts_with("--"));
    match first.and_then(|line| line.strip_prefix("\\restrict ")) {
        Some(key) => {
            dump.replace(&format!("\\restrict {key}"), "").replace(&format!("\\unrestrict {key}"), "")
        }
        None => dump,
    }
}
