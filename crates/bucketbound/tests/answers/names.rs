//! What names mean on a connection to one merchant's database, where PostgreSQL has a database too.

use anyhow::Result;

use crate::{
    pair::{Servers, Verdict, report},
    wire::Request,
};

/// As in `cases/`, but a request that starts with `!` must be refused.
const SCRIPT: &str = "\
CREATE TABLE t (id serial PRIMARY KEY)
!SELECT '(1)'::t
SELECT 1::nosuch
SELECT current_schema()
SELECT current_schema, current_schemas(true), current_database(), current_catalog, count(*) FROM t
SELECT current_schema(), current_database()
SELECT table_catalog, table_name FROM information_schema.tables WHERE table_schema = 'public'
SELECT indexdef, pg_get_serial_sequence('t', 'id') FROM pg_indexes WHERE schemaname = current_schema()
CREATE SCHEMA IF NOT EXISTS public
CREATE SCHEMA public
!CREATE SCHEMA audit
!CREATE SCHEMA IF NOT EXISTS postgres
!DROP SCHEMA public CASCADE
!DROP SCHEMA IF EXISTS d0 CASCADE
!DROP DATABASE public
DROP DATABASE d0
!CREATE DATABASE copied TEMPLATE d0
!GRANT ALL ON SCHEMA public TO somebody
!GRANT ALL ON SCHEMA audit TO somebody
!SET search_path = pg_temp, public
SET search_path = nosuch, public
!TABLE t
!DROP TABLE IF EXISTS t
!SELECT current_schema()
TABLE public.t
SET search_path = public, postgres
TABLE t
!TABLE elsewhere
!SELECT to_regclass('elsewhere')
SET search_path = ''
!TABLE t
SELECT current_schema(), 'public.t'::regclass::text";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_mean_what_they_do_in_postgres_or_are_refused() -> Result<()> {
    let servers = Servers::start().await?;
    let mut pair = servers.in_new_databases(0).await?;
    let mut problems = Vec::new();
    for line in SCRIPT.lines() {
        let request = Request::parse(line.trim_start_matches('!'));
        match (pair.compare(&request).await?, line.starts_with('!')) {
            (Verdict::Same(_), false) | (Verdict::Refused(_), true) => {}
            (Verdict::Different { ours, real }, _) => problems.push(report(&request, &ours, &real)),
            (Verdict::Same(ours) | Verdict::Refused(ours), _) => problems.push(format!("{line}: {ours:?}")),
        }
    }
    assert!(problems.is_empty(), "{}", problems.join("\n"));
    Ok(())
}
