//! `pg_locks`, made from the [sessions](super::activity) that a statement was handed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Activity, Row, Table, activity::moment, row};
use crate::{
    advisory::{Key, Lock},
    catalog::Id,
    locks::Mode,
    oids,
};

/// A lock, as clients see it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ListedLock {
    /// As in PostgreSQL, rows are not listed. Their holder has a lock on its own transaction, for which others wait.
    Rows,
    /// With its database.
    Table(Arc<str>, Id, Mode),
    Advisory(Lock),
}

pub const TABLE: Table = Table {
    name: "pg_locks",
    columns: "fastpath=f",
    rows: |context| {
        let sessions = context.sessions.iter().flat_map(|sessions| &sessions.visible);
        sessions.flat_map(|session| rows_of(session, context.naming.moves_ids())).collect()
    },
};

fn rows_of(session: &Activity, moves_ids: bool) -> impl Iterator<Item = Row> {
    let held = session.locks.iter().map(|lock| (lock, session.process, None));
    let wanted = session
        .waits_for
        .iter()
        .filter_map(|(lock, since, blockers)| Some((lock, *blockers.first()?, Some(*since))));
    let of_transaction = session
        .transaction_started
        .map(|_| row![locktype: "virtualxid", pid: session.process, mode: "ExclusiveLock", granted: true]);
    let others = held.chain(wanted).map(move |(lock, holder, waits_since)| {
        let mode = |is_shared| if is_shared { "ShareLock" } else { "ExclusiveLock" };
        let mut row = match lock {
            // A transaction has no number here, so its process stands for it.
            ListedLock::Rows => row![locktype: "transactionid", transactionid: holder, mode: mode(waits_since.is_some())],
            ListedLock::Table(database, table, mode) => {
                let table = oids::of_type(*table, database).filter(|_| moves_ids).unwrap_or(*table);
row![locktype: "relation", database: oids::of_name(database), relation: table, mode: format!("{mode:?}Lock")]
            }
            ListedLock::Advisory(Lock { key, is_shared }) => {
                let (high, low, form) = match *key {
                    Key::One(key) => ((key >> 32) as u32, key as u32, 1),
                    Key::Pair(high, low) => (high as u32, low as u32, 2),
                    Key::Temporary => (0, 0, 0),
                };
                row![locktype: "advisory", database: oids::of_name(&session.database), classid: high, objid: low,
                     objsubid: form, mode: mode(*is_shared)]
            }
        };
        row.extend(row![pid: session.process, granted: waits_since.is_none(), waitstart: waits_since.map(moment)]);
        row });
    others.chain(of_transaction)
}
