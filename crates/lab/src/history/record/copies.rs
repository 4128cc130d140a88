//! Clients that copy the databases, now or as of a past moment, and keep looking into their copies.
//!
//! They also write to them, copy them in turn and drop them, so that pages are shared along chains
//! whose links come and go. The copies that are left are read once more at the end, through fresh nodes.

use std::time::Duration;

use futures::future::join_all;
use xxhash_rust::xxh3::xxh3_64;

use super::{RETRY_PAUSE, Workload, past::Outlook, sql};
use crate::{
    client::{self, Failure, Style},
    history::{
        Action, Answer, Contents, Moment, Outcome, Reading, Row, Step, Table, Transaction, Value,
        database_name,
    },
};

const MOST_COPIES: usize = 4;
/// Of each table, the checker traces this many of the newest rows.
const TRACED_ROWS: usize = 30;
/// The list that is written in copies alone. In a template it would hold a write that nobody sent.
const SCRIBBLES: u64 = 2_000_000;

#[derive(Clone)]
pub(super) struct Copy {
    name: String,
    /// What became of its CREATE DATABASE.
    created: Outcome,
    origin: Origin,
}

/// The copying of one of the workload's databases, which copies of that copy go back to.
#[derive(Clone)]
struct Origin {
    name: String,
    database: u32,
    as_of: Option<Moment>,
    node: usize,
    start: Duration,
    /// `None` while it may yet take effect.
    end: Option<Duration>,
}

impl Workload {
    pub(super) async fn copier(self, outlook: Outlook) {
        let mut copies = Vec::<Copy>::new();
        while self.rest(self.0.host.jitter(RETRY_PAUSE)).await {
            let index = self.pick(copies.len().max(1));
            match (copies.get(index), self.pick(8)) {
                (Some(copy), choice) if choice == 0 || copies.len() > MOST_COPIES => {
                    let _ = self.send_once(&format!("DROP DATABASE IF EXISTS {}", copy.name)).await;
                    copies.remove(index);
                }
                (Some(copy), 1) if copy.created == Outcome::Committed => {
                    copies.extend(self.copy_a_copy(copy).await)
                }
                (Some(copy), 2) => _ = self.send_once(&scribble(&copy.name)).await,
                (Some(copy), 3..6) => self.look_into(copy).await,
                _ => copies.extend(self.copy_a_database(outlook).await),
            }
        }
        self.0.copies.lock().extend(copies);
    }

    /// For the end of a run, when a copy that cannot be read is lost.
    pub(super) async fn read_copies_back(&self) {
        let copies = std::mem::take(&mut *self.0.copies.lock());
        let read =
            |copy: Copy| async move { self.record_dump(&copy, self.errand(sql::dump(&copy.name)).await) };
        join_all(copies.into_iter().map(read)).await;
    }

    async fn copy_a_database(&self, outlook: Outlook) -> Option<Copy> {
        let mut session = self.session(self.pick(self.0.shape.nodes)).await?;
        let (name, database) = (self.new_name(), self.pick(self.0.shape.databases as usize) as u32);
        let as_of = (self.pick(3) > 0).then(|| self.any_moment(outlook));
        let start = self.now();
        let creation = async {
            if let Some(moment) = as_of {
                session.command(&moment.setting()).await.map_err(Failure::before_commit)?;
            }
            session.command(&format!("CREATE DATABASE {name} TEMPLATE {}", database_name(database))).await
        };
        let mut created = creation.await.map_or_else(|failure| (&failure).into(), |_| Outcome::Committed);
        as_of.inspect(|&moment| self.excuse_range(&mut created, moment, outlook));
        let end = (created != Outcome::Unknown).then(|| self.now());
        let origin = Origin { name: name.clone(), database, as_of, node: session.node(), start, end };
        self.keep(Copy { name, created, origin }).await
    }

    async fn copy_a_copy(&self, template: &Copy) -> Option<Copy> {
        let name = self.new_name();
        let creation = self.send_once(&format!("CREATE DATABASE {name} TEMPLATE {}", template.name)).await;
        let created = creation.map_or_else(|failure| (&failure).into(), |_| Outcome::Committed);
        self.keep(Copy { name, created, origin: template.origin.clone() }).await
    }

    fn new_name(&self) -> String {
        format!("copy{}", self.0.planner.lock().transaction_id())
    }

    async fn keep(&self, copy: Copy) -> Option<Copy> {
        if let Outcome::Unexpected(error) = &copy.created {
            self.record(&copy, Err(format!("creating it gave {error}")));
            return None;
        }
        // Half are first read later, when the template may have moved on and deleted what they share.
        if self.pick(2) == 0 {
            self.look_into(&copy).await;
        }
        Some(copy)
    }

    async fn look_into(&self, copy: &Copy) {
        let statements = Vec::from_iter(sql::dump(&copy.name).iter().map(ToString::to_string));
        match self.send_once(&statements.join("; ")).await {
            Err(failure) if !matches!((&failure).into(), Outcome::Unexpected(_)) => {}
            dump => self.record_dump(copy, dump),
        }
    }

    async fn send_once(&self, sql: &str) -> Result<Vec<client::Answer>, Failure> {
        let session = self.session(self.pick(self.0.shape.nodes)).await;
        session.ok_or(Failure::NeverSent("the node does not answer".into()))?.command(sql).await
    }

    fn record_dump(&self, copy: &Copy, dump: Result<Vec<client::Answer>, Failure>) {
        let is_absent = |failure: &Failure| matches!(failure.code(), Some("3D000" | "3F000" | "42P01"));
        let rows = match (dump, &copy.created) {
            (Err(failure), Outcome::Refused | Outcome::Unknown) if is_absent(&failure) => return,
            (Err(failure), _) => Err(format!("reading it gave {failure}")),
            (Ok(_), Outcome::Refused) => Err("it exists, though its creation was refused".into()),
            (Ok(answers), _) => {
                sql::contents(copy.origin.database, &answers).ok_or("its rows are malformed".into())
            }
        };
        self.record(copy, rows);
    }

    /// A copy's rows are recorded as a transaction that read them in the template while it was made.
    fn record(&self, copy: &Copy, rows: Result<Vec<(Row, Value)>, String>) {
        let Origin { as_of, node, start, end, .. } = copy.origin;
        let (steps, outcome, contents) = match rows {
            Ok(mut rows) => {
                rows.retain(|(row, _)| (row.table, row.key) != (Table::Lists, SCRIBBLES));
                rows.sort_by_key(|(row, _)| *row);
                let digest = xxh3_64(format!("{rows:?}").as_bytes());
                let contents =
                    Contents { name: copy.name.clone(), original: copy.origin.name.clone(), digest };
                let tables = rows.chunk_by(|(a, _), (b, _)| a.table == b.table);
                let newest = tables.flat_map(|table| table.iter().rev().take(TRACED_ROWS)).cloned();
                let read = |(row, value)| Step { action: Action::Read(row), answer: Answer::Holds(value) };
                (newest.map(read).collect(), Outcome::Committed, Some(contents))
            }
            Err(problem) => (Vec::new(), Outcome::Unexpected(format!("{}: {problem}", copy.name)), None),
        };
        let (id, end) = (self.0.planner.lock().transaction_id(), end.unwrap_or(self.now()));
        let transaction =
            Transaction { id, node, style: Style::Text, start, end, steps, outcome, unvouched: 0 };
        self.0.past.lock().readings.push(Reading { as_of, transaction, copy: contents });
    }
}

fn scribble(name: &str) -> String {
    format!(
        "INSERT INTO {name}.lists VALUES ({SCRIBBLES}, '1 ') \
         ON CONFLICT (id) DO UPDATE SET items = lists.items || repeat('1 ', 300)"
    )
}
