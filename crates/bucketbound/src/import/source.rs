//! Connections to the source, which all see one snapshot of a database.

use anyhow::{Context, Result, bail};
use postgres_protocol::escape::escape_literal;
use sql::ALWAYS_THERE;

use super::inventory::Relation;
use crate::client::{Connection, Server, matches};

/// Values must be spelled as the cluster spells them, no row may be hidden, and nothing may time out.
pub const SETTINGS: [(&str, &str); 12] = [
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "3"),
    ("lc_monetary", "C"),
    ("standard_conforming_strings", "on"),
    ("search_path", "pg_catalog"),
    ("jit", "off"),
    ("row_security", "off"),
    ("statement_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
];
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

pub async fn connect<'a>(source: &'a Server, database: &str) -> Result<Connection<'a>> {
    let connection = source.open(database).await.context("cannot connect to the source")?;
    let settings = SETTINGS.map(|(name, value)| format!("SET {name} = '{value}';")).concat();
    // We join whole catalogs. With stale statistics, the planner would read one for each row of another.
    connection.query(&(settings + "SET enable_nestloop = off")).await?;
    Ok(connection)
}

pub async fn value(source: &Connection<'_>, sql: &str) -> Result<String> {
    Ok(source.query(sql).await?.first().context("the source gave no answer")?.exact(0))
}

pub async fn free_connections(source: &Server) -> Result<usize> {
    let select = "SELECT greatest(current_setting('max_connections')::int - sum(numbackends), 0) FROM pg_stat_database";
    Ok(value(&connect(source, source.named_database()).await?, select).await?.parse()?)
}

pub async fn databases(source: &Server, patterns: &[String]) -> Result<Vec<String>> {
    let select = format!(
        "SELECT datname FROM pg_database WHERE {} AND datallowconn AND datname NOT IN ('{ALWAYS_THERE}', 'template1')",
        matches("datname", patterns)
    );
    let rows = connect(source, source.named_database()).await?.query(&select).await?;
    Ok(rows.iter().map(|row| row.exact(0)).collect())
}

#[derive(Clone)]
pub struct Snapshot {
    pub database: String,
    /// As `SET TRANSACTION SNAPSHOT` takes it.
    pub name: String,
    /// Tells this database from any other, at whatever address.
    pub origin: String,
    pub is_utf8: bool,
    pub collation: String,
    /// What a new session has.
    pub time_zone: String,
    pub date_order: String,
    pub search_path: String,
    /// Which transactions it sees, as `xmin:xmax:running:end of the log`.
    pub horizon: String,
}

impl Snapshot {
    /// It lasts as long as the connection.
    pub async fn take(holder: &Connection<'_>) -> Result<Self> {
        let select = format!(
            "{BEGIN}; SELECT datname, pg_export_snapshot(), system_identifier || '/' || oid,
                 pg_encoding_to_char(encoding), datcollate, concat(txid_current_snapshot(), ':',
                     CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_insert_lsn() - '0/0' END),
                 (SELECT reset_val FROM pg_settings WHERE name = 'TimeZone'),
                 (SELECT right(reset_val, 3) FROM pg_settings WHERE name = 'DateStyle'),
                 (SELECT reset_val FROM pg_settings WHERE name = 'search_path')
             FROM pg_control_system(), pg_database WHERE datname = current_database()"
        );
        let rows = holder.query(&select).await.context("cannot take a snapshot of the source")?;
        let row = rows.first().context("the source does not list its own database")?;
        let [database, name, origin, encoding, collation, horizon, time_zone, date_order, search_path] =
            std::array::from_fn(|at| row.exact(at));
        Ok(Self {
            database,
            name,
            origin,
            is_utf8: encoding == "UTF8",
            collation,
            time_zone,
            date_order,
            search_path,
            horizon,
        })
    }

    /// A connection on which these tables are as the snapshot saw them.
    ///
    /// To an older snapshot, a table that was truncated or rewritten looks empty, and would pass the comparison.
    /// So once they are locked, each name must still lead to the file that the snapshot knows.
    pub async fn reader<'a>(&self, source: &'a Server, tables: &[Relation]) -> Result<Connection<'a>> {
        let reader = connect(source, &self.database).await?;
        let mut sql = format!("{BEGIN}; SET TRANSACTION SNAPSHOT {};", escape_literal(&self.name));
        for table in tables {
            let name = table.at_source();
            sql += &format!(
                "LOCK ONLY {name} IN ACCESS SHARE MODE;
                 SELECT relname FROM pg_class WHERE oid = {} AND relfilenode <> pg_relation_filenode({});",
                table.oid,
                escape_literal(&name)
            );
        }
        if let Some(row) = reader.query(&sql).await.context("cannot read the source's snapshot")?.first() {
            bail!("the source's table {} was truncated or rewritten meanwhile. Run it again", row.text(0));
        }
        Ok(reader)
    }
}
