//! `pg_stat_statements`. As with [`super::activity`], the client's node hands over the rows that the client may see.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Row, Table, row};

/// What one role's calls of one template have come to, in one database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub role: Arc<str>,
    pub database: Arc<str>,
    pub id: i64,
    pub query: Arc<str>,
    pub calls: u64,
    pub rows: u64,
    /// The total, the least and the most, in milliseconds.
    pub times: [f64; 3],
}

impl Usage {
    pub fn add(&mut self, calls: u64, rows: u64, [total, least, most]: [f64; 3]) {
        (self.calls, self.rows) = (self.calls + calls, self.rows + rows);
        self.times = [self.times[0] + total, self.times[1].min(least), self.times[2].max(most)];
    }

    /// Adds up what several nodes have said.
    pub fn merge(all: &mut Vec<Self>) {
        let key = |it: &Self| (it.id, it.role.clone(), it.database.clone());
        all.sort_by_cached_key(key);
        all.dedup_by(|next, kept| {
            (key(next) == key(kept)).then(|| kept.add(next.calls, next.rows, next.times)).is_some()
        });
    }
}

pub const TABLE: Table = Table {
    name: "pg_stat_statements",
    columns: "usename:name datname:name toplevel:bool=t queryid:int8 query:text calls:int8 total_exec_time:float8 \
        min_exec_time:float8 max_exec_time:float8 mean_exec_time:float8 rows:int8",
    rows: |context| context.sessions.iter().flat_map(|sessions| &sessions.usage).map(describe).collect(),
};

fn describe(usage: &Usage) -> Row {
    let [total, least, most] = usage.times;
    row![usename: &*usage.role, datname: &*usage.database, queryid: usage.id, query: &*usage.query,
        calls: usage.calls as i64, rows: usage.rows as i64, total_exec_time: total.to_string(),
        min_exec_time: least.to_string(), max_exec_time: most.to_string(),
        mean_exec_time: (total / usage.calls as f64).to_string()]
}
