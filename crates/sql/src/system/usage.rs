//! `pg_stat_statements`. As with [`super::activity`], the client's node hands over the rows that the client may see.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{Row, Table, row};

/// What one role's calls of one template have come to. `None` stands for the databases that have no row of their own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub role: Arc<str>,
    pub id: i64,
    pub query: Arc<str>,
    #[serde(with = "sent")]
    pub by_database: Vec<(Option<Arc<str>>, Totals)>,
}

/// What an owner has measured of some statements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    pub on_processor: Duration,
    /// For rows, tables and the database itself.
    pub on_locks: Duration,
    pub on_pages: Duration,
    /// Counted only for an EXPLAIN, with those that others in its database have fetched meanwhile.
    pub pages: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Totals {
    pub calls: u64,
    pub rows: u64,
    /// The total, the least and the most, in milliseconds.
    pub times: [f64; 3],
    /// How much of the total went on the processor, locks, pages and the bucket. All are zero in format 13.
    #[serde(skip)]
    pub shares: [f64; 4],
}

/// Format 13's totals have no room for the shares, so those go with the database's name.
mod sent {
    use serde::{Deserializer, Serializer};

    use super::{Arc, Deserialize, Serialize, Totals};

    type Rows = Vec<(Option<Arc<str>>, Totals)>;

    #[derive(Serialize, Deserialize)]
    enum Database {
        Others,
        Named(Arc<str>),
        /// From format 14.
        WithShares(Option<Arc<str>>, [f64; 4]),
    }

    pub fn serialize<S: Serializer>(rows: &Rows, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(rows.iter().map(|(name, totals)| match crate::format13::is_active() {
            true => (name.clone().map_or(Database::Others, Database::Named), totals),
            false => (Database::WithShares(name.clone(), totals.shares), totals),
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Rows, D::Error> {
        let row = |(database, totals)| match database {
            Database::Others => (None, totals),
            Database::Named(name) => (Some(name), totals),
            Database::WithShares(name, shares) => (name, Totals { shares, ..totals }),
        };
        Ok(Vec::deserialize(deserializer)?.into_iter().map(row).collect())
    }
}

impl Totals {
    /// One call of a statement that took `time`, and gave so many rows. What its owners have not
    /// `spent` otherwise counts as a wait for the bucket.
    pub fn of_call(time: Duration, spent: Option<[Duration; 3]>, rows: u64) -> Self {
        let share = |time: Duration| time.as_secs_f64() * 1000.0;
        let shares = spent.map(|all @ [processor, locks, pages]| {
            [processor, locks, pages, time.saturating_sub(all.iter().sum())].map(share)
        });
        Self { calls: 1, rows, times: [share(time); 3], shares: shares.unwrap_or_default() }
    }

    pub fn add(&mut self, Self { calls, rows, times: [total, least, most], shares }: Self) {
        self.shares.iter_mut().zip(shares).for_each(|(sum, share)| *sum += share);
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
        min_exec_time:float8 max_exec_time:float8 mean_exec_time:float8 rows:int8 cpu_time:float8 \
        lock_wait_time:float8 page_wait_time:float8 bucket_wait_time:float8",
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
    usage.by_database.iter().map(|(database, Totals { calls, rows, times: [total, least, most], shares })| {
        let [processor, locks, pages, bucket] = shares.map(|it| it.to_string());
        row![usename: &*usage.role, datname: database.as_deref(), queryid: usage.id, query: &*usage.query,
            calls: *calls as i64, rows: *rows as i64, total_exec_time: total.to_string(),
            min_exec_time: least.to_string(), max_exec_time: most.to_string(),
            mean_exec_time: (total / *calls as f64).to_string(), cpu_time: processor,
            lock_wait_time: locks, page_wait_time: pages, bucket_wait_time: bucket]
    })
}
