//! What the source's catalogs say is in a database.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use postgres_protocol::escape::escape_identifier;
use serde::Deserialize;

use super::Args;
use crate::client::{Connection, matches};

pub const IS_USERS: &str = "nspname !~ '^pg_' AND nspname <> 'information_schema'";

/// The names of each schema's relations, types and functions, without those of extensions.
pub type Names = HashMap<String, HashSet<String>>;
/// See [`shapes`].
pub type Shapes = BTreeMap<String, String>;

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum Kind {
    #[serde(rename = "r")]
    Table,
    /// Its rows are in its partitions.
    #[serde(rename = "p")]
    Partitioned,
    #[serde(rename = "S")]
    Sequence,
    /// One that has been filled.
    #[serde(rename = "m")]
    MaterializedView,
}

#[derive(Deserialize)]
pub struct Relation {
    pub oid: u32,
    pub kind: Kind,
    pub schema: String,
    /// Its schema in the cluster.
    pub new_schema: String,
    pub name: String,
    /// The table that it is a partition of.
    pub parent: Option<u32>,
    pub bytes: u64,
    pub is_readable: bool,
    /// Whether the source's log says which row was changed.
    pub has_identity: bool,
    pub is_logged: bool,
    /// The names of its keys whose checks may be deferred.
    pub deferrable_keys: Vec<String>,
    /// Without the generated ones.
    pub columns: Vec<Column>,
    /// Its file, and what is declared of its columns. While that stays, a column's new [version](Column::version) is owed to
    /// something harmless, such as a grant.
    pub layout: String,
}

#[derive(PartialEq, Deserialize)]
pub struct Column {
    pub name: String,
    /// Its place in the primary key.
    pub key: Option<u16>,
    pub is_text: bool,
    pub is_array: bool,
    /// `GENERATED ALWAYS AS IDENTITY`, which no UPDATE may set.
    pub is_fixed: bool,
    /// The oid and the modifier.
    pub data_type: (u32, i32),
    /// Changes when it or its enum is altered, which can change every value with no row in the source's log.
    pub version: String,
}

impl Relation {
    pub fn at_source(&self) -> String {
        qualified(&self.schema, &self.name)
    }

    pub fn in_cluster(&self) -> String {
        qualified(&self.new_schema, &self.name)
    }

    pub fn column_list(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|column| escape_identifier(&column.name))).join(", ")
    }
}

pub fn qualified(schema: &str, name: &str) -> String {
    format!("{}.{}", escape_identifier(schema), escape_identifier(name))
}

/// No database can be called `public`, so no pattern matches that.
fn is_chosen(args: &Args) -> String {
    let (is_matched, takes_public) = (matches("nspname", &args.schemas), args.public.is_some());
    format!("{IS_USERS} AND CASE nspname WHEN 'public' THEN {takes_public} ELSE {is_matched} END")
}

pub fn is_no_extensions(oid: &str) -> String {
    format!("{oid} NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')")
}

pub async fn schemas(source: &Connection<'_>, args: &Args) -> Result<Vec<String>> {
    let select = format!("SELECT nspname FROM pg_namespace WHERE {} ORDER BY 1", is_chosen(args));
    Ok(source.query(&select).await?.iter().map(|row| row.exact(0)).collect())
}

/// Those of the matching schemas, or without patterns those of the whole database.
pub async fn relations(source: &Connection<'_>, args: &Args) -> Result<Vec<Relation>> {
    let (new_schema, is_wanted) =
        if args.schemas.is_empty() { ("nspname", IS_USERS.into()) } else { ("'public'", is_chosen(args)) };
    let select = format!(
        "SELECT json_build_object(
             'oid', c.oid::int8, 'kind', relkind, 'schema', nspname, 'new_schema', {new_schema}, 'name', relname,
             'parent', (SELECT min(inhparent::int8) FROM pg_inherits WHERE inhrelid = c.oid),
             'bytes', coalesce(CASE relkind WHEN 'r' THEN pg_table_size(c.oid) END, 0),
             'is_readable', has_table_privilege(c.oid, 'SELECT') IS NOT FALSE,
             'deferrable_keys', ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND condeferrable AND contype IN ('p', 'u', 'x')),
             'is_logged', relpersistence = 'p',
             'has_identity', relreplident = 'f' OR EXISTS (
                 SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND indkey::int2[] <@ sent
                 AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END),
             'layout', concat(relfilenode, k.conkey, ARRAY(
                 SELECT (attnum, attname, atttypid, atttypmod, attnotnull, attcollation, attidentity, d.oid,
                     ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = atttypid ORDER BY oid))::text
                 FROM pg_attribute LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
                 WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)),
             'columns', ARRAY(
                 SELECT json_build_object(
                     'name', attname, 'key', array_position(k.conkey, attnum), 'is_text', attcollation <> 0,
                     'is_fixed', attidentity = 'a', 'data_type', ARRAY[atttypid::int8, atttypmod],
                     'version', concat(xmin, ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = atttypid ORDER BY oid)),
                    'is_array', (SELECT typcategory = 'A' FROM pg_type WHERE oid = atttypid))
                 FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
                 ORDER BY attnum))
         FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         CROSS JOIN LATERAL (
             SELECT array_agg(attnum) FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = '') s (sent)
         CROSS JOIN LATERAL (
             SELECT min(conkey) FILTER (WHERE contype = 'p' AND conkey <@ sent) FROM pg_constraint
             WHERE conrelid = c.oid) k (conkey)
         WHERE relkind IN ('r', 'p', 'S', 'm') AND relispopulated AND {is_wanted} AND {} ORDER BY nspname, relname",
        is_no_extensions("c.oid")
    );
    let rows = source.query(&select).await.context("cannot list the source's tables")?;
    rows.iter().map(|row| Ok(serde_json::from_str(&row.exact(0))?)).collect()
}

/// By schema, a hash of what else gives rows their values, and can change with no row in the source's log: the labels of enums,
/// the fields of composite types, generated columns, and which tables are partitions.
pub async fn shapes(source: &Connection<'_>, args: &Args) -> Result<Shapes> {
    let select = format!(
        "SELECT nspname, encode(sha256(convert_to(string_agg(fact, ';' ORDER BY fact), 'UTF8')), 'hex') FROM (
             SELECT typnamespace, concat(e.oid, ' ', enumlabel) FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid
             UNION ALL SELECT relnamespace, concat_ws(' ', attrelid, attnum, attname, atttypid, atttypmod)
             FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relkind = 'c' OR attgenerated <> ''
             UNION ALL SELECT relnamespace, concat(inhrelid, ' ', inhparent)
             FROM pg_inherits JOIN pg_class c ON c.oid = inhparent WHERE relkind IN ('r', 'p')
         ) facts (home, fact) JOIN pg_namespace n ON n.oid = home WHERE {} GROUP BY 1",
        if args.schemas.is_empty() { IS_USERS.into() } else { is_chosen(args) }
    );
    Ok(source.query(&select).await?.iter().map(|row| (row.exact(0), row.exact(1))).collect())
}

pub async fn names(source: &Connection<'_>) -> Result<Names> {
    let select = format!(
        "SELECT nspname, name FROM (
             SELECT oid, relnamespace, relname FROM pg_class
             UNION ALL SELECT oid, typnamespace, typname FROM pg_type WHERE typrelid = 0 AND typelem = 0
             UNION ALL SELECT oid, pronamespace, proname FROM pg_proc
         ) o (oid, home, name) JOIN pg_namespace n ON n.oid = home WHERE {IS_USERS} AND {}",
        is_no_extensions("o.oid")
    );
    let mut names = Names::new();
    for row in source.query(&select).await? {
        names.entry(row.exact(0)).or_default().insert(row.exact(1));
    }
    Ok(names)
}

/// For each thing in a matching schema that needs something in another: its schema, and a sentence about it. A table needs its
/// partitions and its heirs, which hold its rows.
pub async fn ties(source: &Connection<'_>, args: &Args) -> Result<Vec<(String, String)>> {
    let select = format!(
        "WITH named (class, object, home, whole) AS (
             SELECT tableoid, oid, relnamespace, oid FROM pg_class WHERE relkind NOT IN ('i', 'I')
             UNION ALL SELECT tableoid, oid, typnamespace, coalesce(nullif(typelem, 0), oid) FROM pg_type
             UNION ALL SELECT tableoid, oid, pronamespace, oid FROM pg_proc
             UNION ALL SELECT tableoid, oid, oprnamespace, oid FROM pg_operator
             UNION ALL SELECT tableoid, oid, opcnamespace, oid FROM pg_opclass
             UNION ALL SELECT tableoid, oid, collnamespace, oid FROM pg_collation
             UNION ALL SELECT tableoid, oid, cfgnamespace, oid FROM pg_ts_config),
         -- Whatever else goes with a table or a type, such as an index, a default, a policy or a constraint.
         homes (class, object, home) AS (
             SELECT class, object, home FROM named
             UNION SELECT classid, objid, home FROM pg_depend JOIN named ON (class, object) = (refclassid, refobjid)
             WHERE deptype IN ('a', 'i') AND NOT EXISTS (SELECT FROM named WHERE (class, object) = (classid, objid))
                 AND NOT EXISTS (SELECT FROM pg_trigger t WHERE (t.tableoid, t.oid) = (classid, objid) AND tgisinternal)),
         needs AS (
             SELECT classid, objid, objsubid, refclassid, refobjid FROM pg_depend WHERE deptype = 'n'
             UNION ALL SELECT 'pg_class'::regclass, inhrelid, 0, 'pg_class'::regclass, inhparent FROM pg_inherits
             UNION ALL SELECT 'pg_class'::regclass, inhparent, 0, 'pg_class'::regclass, inhrelid FROM pg_inherits)
         SELECT DISTINCT nspname, pg_describe_object(classid, objid, objsubid), pg_describe_object(refclassid, refobjid, 0)
         FROM needs JOIN homes own ON (own.class, own.object) = (classid, objid)
         JOIN named other ON (other.class, other.object) = (refclassid, refobjid)
         JOIN pg_namespace n ON n.oid = own.home
         WHERE other.home NOT IN (own.home, 'pg_catalog'::regnamespace, 'information_schema'::regnamespace)
             AND {} AND {} ORDER BY 1, 2, 3",
        is_chosen(args),
        is_no_extensions("other.whole")
    );
    let rows = source.query(&select).await?;
    let tie = |own, other| format!("{own} needs {other}, which is in another schema");
    Ok(rows.iter().map(|row| (row.exact(0), tie(row.text(1), row.text(2)))).collect())
}

pub async fn has_large_objects(source: &Connection<'_>) -> Result<bool> {
    Ok(!source.query("SELECT FROM pg_largeobject_metadata LIMIT 1").await?.is_empty())
}
