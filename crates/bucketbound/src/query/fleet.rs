//! Having the owners run the statement as they read a fleet table, with no login, and no idle database opened.
//!
//! That gives every answer or none. If it fails for any reason, the logins find out which databases fail and why.

use std::collections::BTreeMap;

use postgres_protocol::escape::escape_literal;
use sql::{ALWAYS_THERE, across::SHARED};
use tokio_postgres::error::SqlState;

use super::output::{Format, Spool};
use crate::client::{Error, Server};

/// By their databases, as JSON. The cluster gives 16 MiB at most.
#[derive(Default)]
pub struct Answers(BTreeMap<String, String>);

impl Answers {
    pub fn spool(&self, database: &str, format: Format) -> Option<Spool> {
        let lines: Vec<Vec<Option<String>>> = serde_json::from_str(self.0.get(database)?).ok()?;
        let (columns, rows) = lines.split_first()?;
        let mut spool = Spool::new(database, format);
        spool.name_columns(columns.iter().flatten().map(String::as_str));
        rows.iter().for_each(|row| spool.add(row.iter().map(Option::as_deref)));
        Some(spool)
    }
}

/// `moment` is the statement that sets it.
pub async fn ask(server: &Server, statement: &str, patterns: &[String], moment: &str) -> Answers {
    try_asking(server, statement, patterns, moment).await.unwrap_or_else(|error| {
        tracing::debug!("each database gets a login: {error}");
        Answers::default()
    })
}

async fn try_asking(
    server: &Server,
    statement: &str,
    patterns: &[String],
    moment: &str,
) -> Result<Answers, Error> {
    let mut session = server.session(ALWAYS_THERE);
    let listing = format!("SELECT DISTINCT database FROM pg_access.settings WHERE name <> '{SHARED}'");
    let with_settings = match session.query(&listing).await {
        Err(error) if error.is(&SqlState::UNDEFINED_TABLE) => Vec::new(),
        rows => Vec::from_iter(rows?.iter().map(|row| row.exact(0))),
    };
    // This session has those, and would lend them to all.
    if with_settings.iter().any(|name| name == ALWAYS_THERE) {
        return Ok(Answers::default());
    }
    let patterns = Vec::from_iter(patterns.iter().map(|it| escape_literal(it))).join(", ");
    let rows = session
        .query(&format!("{moment}EXECUTE {} ON DATABASES {patterns}", escape_literal(statement)))
        .await?;
    let mut answers = BTreeMap::from_iter(rows.iter().map(|row| (row.exact(0), row.exact(1))));
    with_settings.iter().for_each(|name| drop(answers.remove(name)));
    Ok(Answers(answers))
}
