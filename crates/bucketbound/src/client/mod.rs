//! What `migrate` and `query` share: they are ordinary clients, which visit many databases.
//!
//! | Module | Does |
//! |---|---|
//! | `server` | Connects, and sends a query again until it is answered |
//! | `url`, `tls` | Read `--url`, and check certificates, as libpq would |

mod server;
mod tls;
mod url;

use std::{num::NonZeroUsize, time::Duration};

use anyhow::{Context, Result};
use postgres_protocol::escape::escape_literal;
use sql::ALWAYS_THERE;

pub use self::server::{Error, Row, Server, Session, printable};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// One node or several: postgres://USER:PASSWORD@HOST:PORT,HOST:PORT?sslmode=verify-full. The password
    /// may be in PGPASSWORD or BUCKETBOUND_PASSWORD instead
    #[arg(long, env = "BUCKETBOUND_URL", hide_env_values = true)]
    url: String,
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
    /// How long to keep trying a database that is unavailable, or a cluster that cannot be reached
    #[arg(long, env = "BUCKETBOUND_PATIENCE", default_value = "60s", value_parser = host::units::duration)]
    patience: Duration,
}

impl Args {
    pub async fn connect(&self, command: &str) -> Result<Server> {
        Server::reach(url::parse(&self.url, command)?, self.patience).await
    }
}

/// The names of the databases that match, in order. `settings` are SET statements to send first.
pub async fn matching(server: &Server, patterns: &[String], settings: &str) -> Result<Vec<String>> {
    let conditions = Vec::from_iter(patterns.iter().map(|pattern| condition(pattern))).join(" OR ");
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

/// A lone name is compared with `=`, which asks only that database, where a search wakes them all.
fn condition(pattern: &str) -> String {
    if !pattern.contains(['*', '?']) {
        return format!("datname = {}", escape_literal(pattern));
    }
    let literal = pattern.replace('\\', r"\\").replace('%', r"\%").replace('_', r"\_");
    format!("datname LIKE {}", escape_literal(&literal.replace('*', "%").replace('?', "_")))
}
