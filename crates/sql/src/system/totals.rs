//! `pg_stat_database`. As with [`super::activity`], the client's node hands over the rows that the client may see.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Row, Table, row};
use crate::{Answer, Command, oids};

/// What has been done in one database: by one transaction, on one node, or in all.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DatabaseTotals {
    pub sessions: u32,
    pub logins: u64,
    pub commits: u64,
    pub rollbacks: u64,
    /// Returned, inserted, updated and deleted.
    pub rows: [u64; 4],
    pub processor_time: Duration,
    /// The epoch of the last owner that ran a statement, and the bytes that it left. No bytes means no database.
    pub size: (u64, u64),
}

impl DatabaseTotals {
    pub fn add(&mut self, other: &Self) {
        self.sessions = self.sessions.saturating_add(other.sessions);
        self.logins = self.logins.saturating_add(other.logins);
        self.commits = self.commits.saturating_add(other.commits);
        self.rollbacks = self.rollbacks.saturating_add(other.rollbacks);
        self.rows = std::array::from_fn(|kind| self.rows[kind].saturating_add(other.rows[kind]));
        self.processor_time = self.processor_time.saturating_add(other.processor_time);
        if other.size != (0, 0) && other.size.0 >= self.size.0 {
            self.size = other.size;
        }
    }

    pub fn count_rows(&mut self, answer: &Answer) {
        let kinds = [Command::Select, Command::Insert, Command::Update, Command::Delete];
        let command = match answer.command {
            Command::Copy if answer.columns.is_none() => Command::Insert,
            Command::Copy => Command::Select,
            Command::Merge => Command::Update,
            other => other,
        };
        if let Some(kind) = kinds.iter().position(|kind| *kind == command) {
            self.rows[kind] = self.rows[kind].saturating_add(answer.count);
        }
    }
}

pub const TABLE: Table = Table {
    name: "pg_stat_database",
    columns: "cpu_time:float8 size:int8",
    rows: |context| {
        let all = context.sessions.iter().flat_map(|sessions| &sessions.databases);
        let named =
            all.filter(|(_, totals)| totals.size.1 > 0).map(|(name, totals)| describe(Some(name), totals));
        // PostgreSQL's first row is for the objects that all databases share.
        [describe(None, &DatabaseTotals::default())].into_iter().chain(named).collect()
    },
};

fn describe(name: Option<&str>, totals: &DatabaseTotals) -> Row {
    let [returned, inserted, updated, deleted] = totals.rows.map(|count| count as i64);
    row![datid: name.map_or(0, oids::of_name), datname: name, numbackends: totals.sessions as i32, sessions: totals.logins as i64,
        xact_commit: totals.commits as i64, xact_rollback: totals.rollbacks as i64, tup_returned: returned,
        tup_inserted: inserted, tup_updated: updated, tup_deleted: deleted,
        cpu_time: (totals.processor_time.as_secs_f64() * 1e3).to_string(), size: totals.size.1 as i64]
}
