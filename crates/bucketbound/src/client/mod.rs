//! What `import`, `migrate` and `query` share: they are ordinary clients, which visit many databases.
//!
//! | Module | Does |
//! |---|---|
//! | `server` | Connects, and sends a query again until it is answered |
//! | `replication` | Reads a slot of PostgreSQL's, which the driver cannot |
//! | `url`, `tls` | Read `--url`, and check certificates, as libpq would |

pub mod replication;
mod server;
mod tls;
mod url;

use std::{num::NonZeroUsize, time::Duration};

use anyhow::{Context, Result, ensure};
use postgres_protocol::escape::escape_literal;
use sql::ALWAYS_THERE;

pub use self::server::{Connection, Error, Row, Server, Session, printable};
use self::url::Flag;

#[derive(clap::Args)]
#[group(skip)]
pub struct Cluster {
    /// One node or several: postgres://USER:PASSWORD@HOST:PORT,HOST:PORT?sslmode=verify-full. The password
    /// may be in PGPASSWORD or BUCKETBOUND_PASSWORD instead
    #[arg(long, env = "BUCKETBOUND_URL", hide_env_values = true)]
    url: String,
    /// How long to keep trying a database that is unavailable, or a cluster that cannot be reached
    #[arg(long, env = "BUCKETBOUND_PATIENCE", default_value = "60s", value_parser = host::units::duration)]
    pub patience: Duration,
}

impl Cluster {
    pub async fn connect(&self, command: &str) -> Result<Server> {
        Server::reach(url::parse(&self.url, Flag::Url, command)?, ALWAYS_THERE, self.patience).await
    }

    /// The PostgreSQL at `from`, and the cluster.
    pub async fn connect_beside(&self, from: &str, command: &str) -> Result<(Server, Server)> {
        let source = url::parse(from, Flag::From, command)?;
        let cluster = url::parse(&self.url, Flag::UrlBesideFrom, command)?;
        // A snapshot belongs to one server.
        ensure!(source.nodes.len() == 1, "--from must name one host");
        let door = source.config.get_dbname().unwrap_or(ALWAYS_THERE).to_owned();
        let source = Server::reach(source, &door, self.patience).await.context("--from")?;
        Ok((source, Server::reach(cluster, ALWAYS_THERE, self.patience).await.context("--url")?))
    }
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    pub cluster: Cluster,
    /// Their names, with commas between. * stands for any characters, and ? for one
    #[arg(
        long,
        env = "BUCKETBOUND_DATABASES",
        required = true,
        value_delimiter = ',',
        value_name = "PATTERN"
    )]
    pub databases: Vec<String>,
    /// How many databases to work on at once, with a connection each
    #[arg(long, env = "BUCKETBOUND_CONCURRENCY", default_value = "256", value_name = "N")]
    pub concurrency: NonZeroUsize,
}

/// The names of the databases that match, in order. `settings` are SET statements to send first.
pub async fn matching(server: &Server, patterns: &[String], settings: &str) -> Result<Vec<String>> {
    let conditions = matches("datname", patterns);
    let select = format!("{settings}SELECT datname FROM pg_database WHERE {conditions}");
    let home = server.named_database();
    let rows = server.session(home).query(&select).await;
    let rows =
        rows.with_context(|| format!("cannot list the databases from {home}, the database of --url"))?;
    // On a connection to `postgres`, a statement's schemas would be other merchants' databases.
    let mut names = Vec::from_iter(rows.iter().map(|row| row.exact(0)).filter(|name| name != ALWAYS_THERE));
    names.sort();
    Ok(names)
}

/// The SQL that tests a column for any of the patterns.
pub fn matches(column: &str, patterns: &[String]) -> String {
    let conditions = patterns.iter().map(|pattern| format!("{column} {}", condition(pattern)));
    format!("({})", Vec::from_iter(conditions).join(" OR "))
}

/// A lone name is compared with `=`, which asks only that database, where a search wakes them all.
fn condition(pattern: &str) -> String {
    if !pattern.contains(['*', '?']) {
        return format!("= {}", escape_literal(pattern));
    }
    let literal = pattern.replace('\\', r"\\").replace('%', r"\%").replace('_', r"\_");
    format!("LIKE {}", escape_literal(&literal.replace('*', "%").replace('?', "_")))
}
