//! `pg_stat_statements`. As with [`super::activity`], the client's node hands over the rows that the client may see.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Row, Table, row};

/// What one role's calls of one template have come to. `None` stands for the databases that have no row of their own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub role: Arc<str>,
    pub id: i64,
    pub query: Arc<str>,
    pub by_database: Vec<(Option<Arc<str>>, Totals)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Totals {
    pub calls: u64,
    pub rows: u64,
    /// The total, the least and the most, in milliseconds.
    pub times: [f64; 3],
}

impl Totals {
    pub fn add(&mut self, Self { calls, rows, times: [total, least, most] }: Self) {
        (self.calls, self.rows) = (self.calls + calls, self.rows + rows);
        self.times = [self.times[0] + total, self.times[1].min(least), self.times[2].max(most)];
    }
}

impl Usage {
    /// Adds up what several nodes have said.
    pub fn merge(all: &mut Vec<Self>) {
        let key = |it: &Self| (it.id, it.role.clone());
        all.sort_by_cached_key(key);
        all.dedup_by(|next, kept| {
            (key(next) == key(kept)).then(|| kept.by_database.append(&mut next.by_database)).is_some()
        });
        for Self { by_database, .. } in all {
            by_database.sort_by(|one, other| one.0.cmp(&other.0));
            by_database.dedup_by(|next, kept| (next.0 == kept.0).then(|| kept.1.add(next.1)).is_some());
        }
    }
}

pub const TABLE: Table = Table {
    name: "pg_stat_statements",
    columns: "usename:name datname:name toplevel:bool=t queryid:int8 query:text calls:int8 total_exec_time:float8 \
        min_exec_time:float8 max_exec_time:float8 mean_exec_time:float8 rows:int8",
    rows: |context| context.sessions.iter().flat_map(|sessions| &sessions.usage).flat_map(describe).collect(),
};

pub const INFO: Table = Table {
    name: "pg_stat_statements_info",
    columns: "dealloc:int8 stats_reset:timestamptz",
    rows: |context| {
        context.sessions.iter().map(|sessions| row![dealloc: sessions.usage_losses as i64]).collect()
    },
};

fn describe(usage: &Usage) -> impl Iterator<Item = Row> {
    usage.by_database.iter().map(|(database, Totals { calls, rows, times: [total, least, most] })| {
        row![usename: &*usage.role, datname: database.as_deref(), queryid: usage.id, query: &*usage.query,
            calls: *calls as i64, rows: *rows as i64, total_exec_time: total.to_string(),
            min_exec_time: least.to_string(), max_exec_time: most.to_string(),
            mean_exec_time: (total / *calls as f64).to_string()]
    })
}
