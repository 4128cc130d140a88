//! The statement, checked by the node's own scanner before any database is asked.

use anyhow::{Result, anyhow, bail, ensure};
use sql::{
    Effect,
    scan::{Query, Scanned, Scanner},
};

pub fn check(text: &str) -> Result<()> {
    let query = scan(text)?;
    let reads = query.effect == Effect::Read && !query.may_change_schema && query.cursor.is_none();
    ensure!(reads, "the statement must only read. To change every database, use `migrate`");
    if let Some(database) = &query.names.qualifier {
        bail!("the statement names the database \"{database}\", but it runs in each database alone");
    }
    sql::check_syntax(query.template).map_err(|error| anyhow!(error.message))?;
    Ok(())
}

fn scan(text: &str) -> Result<Query> {
    let mut statements = Vec::new();
    let scanned = Scanner::default().seeing_schemas(true).scan(text, 0, &mut statements);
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
            ("SELECT sum(b.cents) FROM balances b; -- all", "allowed"),
            ("WITH a AS (TABLE t) SELECT ';' FROM a", "allowed"),
            ("SELECT * FROM audit.log", "allowed"),
            ("SELECT * FROM public.t JOIN audit.log USING (id)", "allowed"),
            ("SELECT count(*) FROM pg_tables", "allowed"),
            ("SELECT current_database(), 1", "allowed"),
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
            let said = check(text).map_or_else(|error| error.to_string(), |()| "allowed".into());
            assert!(said.contains(expected), "{text}: {said}");
        }
    }
}
