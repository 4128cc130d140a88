//! The statement, checked by the node's own scanner before any database is asked.

use anyhow::{Result, anyhow, bail, ensure};
use sql::{
    Effect,
    scan::{Names, Query, Scanned, Scanner},
};

/// These say which database the client is connected to, or look names up in its schemas.
const ABOUT_THE_CONNECTION: [&str; 3] = ["current_database", "current_catalog", "regclass"];

pub struct Statement {
    pub text: String,
    /// Most statements mean the same on a connection to `postgres`, which serves every database in turn.
    /// One that names a schema or reads the catalog does not, and costs a login for each database.
    pub needs_own_connection: bool,
}

impl Statement {
    pub fn new(text: &str) -> Result<Self> {
        let query = scan(text, true)?;
        let reads = query.effect == Effect::Read && !query.may_change_schema && query.cursor.is_none();
        ensure!(reads, "the statement must only read. To change every database, use `migrate`");
        if let Some(database) = &query.names.qualifier {
            bail!("the statement names the database \"{database}\", but it runs in each database alone");
        }
        sql::check_syntax(query.template).map_err(|error| anyhow!(error.message))?;

        let is_plain = |names: Names| {
            let Names { qualifier, public, catalog, reads_settings, lists_search_path, .. } = names;
            qualifier.is_none() && !(public || catalog || reads_settings || lists_search_path)
        };
        let lowercase = text.to_lowercase();
        let needs_own_connection = !scan(text, false).is_ok_and(|query| is_plain(query.names))
            || ABOUT_THE_CONNECTION.iter().any(|word| lowercase.contains(word));
        Ok(Self { text: text.into(), needs_own_connection })
    }
}

fn scan(text: &str, sees_schemas: bool) -> Result<Query> {
    let mut statements = Vec::new();
    let scanned = Scanner::default().seeing_schemas(sees_schemas).scan(text, 0, &mut statements);
    scanned.map_err(|error| anyhow!(error.message))?;
    ensure!(statements.len() == 1, "give one statement, not {}", statements.len());
    match statements.remove(0).map_err(|error| anyhow!(error.message))? {
        Scanned::Query(query) => Ok(query),
        _ => bail!("the statement must be a query of the database, not of the session"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_only_reads_and_stays_in_its_database() {
        let cases = [
            ("SELECT sum(b.cents) FROM balances b; -- all", "pooled"),
            ("WITH a AS (TABLE t) SELECT ';' FROM a", "pooled"),
            ("SELECT * FROM audit.log", "own"),
            ("SELECT * FROM public.t JOIN audit.log USING (id)", "own"),
            ("SELECT count(*) FROM pg_tables", "own"),
            ("SELECT current_database(), 1", "own"),
            ("SELECT * FROM m2.public.t", "names the database \"m2\""),
            ("WITH gone AS (DELETE FROM t RETURNING *) SELECT * FROM gone", "must only read"),
            ("SELECT nextval('s')", "must only read"),
            ("CREATE DATABASE x TEMPLATE y", "must only read"),
            ("RESET bucketbound.as_of; DELETE FROM t", "not 2"),
            ("RESET bucketbound.as_of", "must be a query"),
            ("", "not 0"),
            ("SELECT FROM WHERE", "syntax error"),
        ];
        for (text, expected) in cases {
            let said = match Statement::new(text) {
                Ok(statement) => if statement.needs_own_connection { "own" } else { "pooled" }.into(),
                Err(error) => error.to_string(),
            };
            assert!(said.contains(expected), "{text}: {said}");
        }
    }
}
