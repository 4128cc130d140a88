//! What a commit does not record, and its reader looks up in the database's past: the tables of one that was copied or dropped,
//! a copy's rows, and the [`Lineage`] of a table that was changed in format 12.

use std::sync::Arc;

use bytes::BufMut;
use sql::{
    Answer, Effect, PUBLIC,
    feed::{Described, Event, Lineage, Lsn, decode_publications},
    window::Window,
};
use values::{Result, SqlError, SqlState, Type, quote_identifier};

use super::{Commit, slot_is_lost};
use crate::{
    Routed,
    roles::store::{names_in, rows, statement},
};

/// A query of a past moment.
pub struct Lookup {
    pub query: Routed,
    pub window: u32,
}

impl Lookup {
    pub fn new(database: &Arc<str>, moment: u64, query: &str) -> Self {
        let mut query = Routed { database: database.clone(), ..statement(Effect::Read, query, &[]) };
        (query.statement.naming.sees_schemas, query.terms.as_of) = (true, Some(moment as i64));
        Self { query, window: 0 }
    }
}

/// What must be looked up before a commit's next record can be spelt.
pub enum Lack {
    Tables(Event),
    /// Each table that is left, with the query for its rows. The last one's have been sent up to this window.
    Rows(Vec<(u32, String)>, Option<Window>),
    /// At each of these moments: before the commit, after it, and if that is later, now.
    Lineage(u32, Vec<u64>),
}

impl Lack {
    /// The next lookup, unless so many `answers` are enough.
    pub fn lookup(&self, Commit { database, stamp, .. }: &Commit, answers: usize) -> Option<Lookup> {
        match self {
            Self::Lineage(table, moments) => {
                let query = format!(
                    "SELECT bucketbound_publications(), ARRAY(SELECT a.relname FROM pg_class c, \
                     pg_partition_ancestors(c.oid) JOIN pg_class a ON a.oid = relid JOIN pg_namespace n \
                     ON n.oid = a.relnamespace WHERE c.oid = {table} AND a.oid <> c.oid AND nspname = 'public' ORDER BY 1)"
                );
                Some(Lookup::new(database, *moments.get(answers)?, &query))
            }
            _ if answers > 0 => None,
            Self::Tables(event) => Some(Lookup::new(
                database,
                stamp - u64::from(*event != Event::Copied),
                "SELECT bucketbound_tables()",
            )),
            Self::Rows(tables, sent) => {
                let mut lookup = Lookup::new(database, *stamp, &tables.last()?.1);
                lookup.query.statement.ask_for_first_window(0);
                lookup.query.statement.seed = stamp.rotate_left(u32::BITS) ^ tables.len() as u64;
                Some(Lookup { window: sent.map_or(0, |it| it.number + 1), ..lookup })
            }
        }
    }
}

pub fn query_for_rows(table: &Described) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|it| quote_identifier(&it.name))).join(", ");
    let [schema, name] = [table.schema.as_deref().unwrap_or(PUBLIC), &table.name].map(quote_identifier);
    format!("SELECT {columns} FROM {schema}.{name}")
}

/// The records that describe the tables, from the answer for [`Lack::Tables`].
pub fn descriptions(answer: &Answer) -> Result<Vec<u8>> {
    let text = String::from_iter(rows(answer).map(|[text]| text));
    Ok(Type::Bytea.parse_text(&text, &Default::default())?.bytes().to_vec())
}

/// The body of an insert for each row.
pub fn inserts(answer: &Answer) -> impl Iterator<Item = Vec<u8>> {
    answer.rows().map(|row| {
        let mut body = vec![b'N'];
        body.put_u16(row.fields().count() as u16);
        for field in row.fields() {
            body.push(if field.is_some() { b't' } else { b'n' });
            if let Some(text) = field {
                body.put_u32(text.len() as u32);
                body.put_slice(text);
            }
        }
        body
    })
}

/// From one of the answers for [`Lack::Lineage`].
fn ancestors(answer: &Answer) -> Vec<String> {
    rows(answer).flat_map(|[_, names]| names_in(&names)).collect()
}

/// From all of them. Also says whether it holds for the table's later commits.
pub fn lineage(table: &Described, answers: &[Answer]) -> Result<(Lineage, bool)> {
    let row = |at: usize| answers.get(at).map(|it| rows::<2>(it).next().unwrap_or_default());
    let [before, after, later] = [0, 1, 2].map(|at| answers.get(at).map(ancestors));
    let publications =
        row(1).filter(|[text, _]| !text.is_empty()).map(|[text, _]| decode_publications(&text));
    let publications = publications.transpose()?.unwrap_or_default();
    let id_of = |name: &String| publications.iter().find(|it| it.name == *name).map_or(0, |it| it.id);
    let holds = later.is_none() || later == after;
    let lineage = Lineage {
        ancestors: [before, after].into_iter().flatten().flatten().collect(),
        ids: table.publications.iter().map(|(name, _)| id_of(name)).collect(),
        others: publications.iter().map(|it| it.name.clone()).collect(),
        declared: 0,
    };
    Ok((lineage, holds))
}

/// What a consumer is told if a lookup fails.
pub fn explain(error: SqlError) -> SqlError {
    match error.state {
        SqlState::SNAPSHOT_TOO_OLD => slot_is_lost("Its position is older than bucketbound.retention."),
        _ => error,
    }
}

/// For a transaction that can never be sent.
pub fn cannot_carry(database: &str, commit: Lsn, why: &str) -> SqlError {
    let message =
        format!("the transaction at {commit} cannot be sent, since database \"{database}\" was damaged");
    SqlError::new(SqlState::CORRUPT, message).with_detail(why.to_owned()).with_hint(format!(
        "Put that database's rows right at the consumer, and pass the transaction with pg_replication_slot_advance to '{}'.",
        commit.next()
    ))
}
