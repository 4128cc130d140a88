//! The database `pg_cluster`: what the nodes say of themselves, as tables.
//!
//! Each request gathers the nodes' statuses into a throwaway image and runs there, so the real engine
//! does the joins and sorting. The front lets only the administrator read a `pg_` database, and
//! nobody write one. These answers are observations, not part of any order of transactions.

use std::sync::Arc;

use futures::future::join_all;
use pages::Image;
use protocol::Members;
use sql::{Arguments, Effect, Engine, Format, Run, RunOptions, Statement, Stop};
use values::{SqlError, SqlState};

use crate::{
    proof::Proven,
    rpc::{
        message::{Existence, Reply, Request, Response, Task},
        peers::Peers,
        plan::Results,
        refusal::{Cause, Refusal},
        status::NodeStatus,
    },
    shared::{Context, Shared},
};

pub const DATABASE: &str = front::CLUSTER_DATABASE;

const SCHEMA: [&str; 5] = [
    "CREATE DATABASE pg_cluster",
    "CREATE TABLE nodes (node TEXT, incarnation TEXT, trouble TEXT, uptime_seconds BIGINT, databases BIGINT,
         transactions_per_second BIGINT, log_lag_ms BIGINT, dirty_bytes BIGINT, in_doubt BIGINT)",
    "CREATE TABLE databases (name TEXT, node TEXT, epoch BIGINT, transactions_per_second DOUBLE PRECISION)",
    "CREATE TABLE in_doubt (node TEXT, coordinator TEXT, serial BIGINT, sequencer TEXT, term BIGINT,
         waited_ms BIGINT)",
    "CREATE TABLE bucket_requests (node TEXT, kind TEXT, requests BIGINT, dollars NUMERIC)",
];
/// About twenty milliseconds.
const DESCRIBING_STEPS: u64 = 1_000_000;

/// A node's address, and its status if it answered.
type Statuses = Vec<(Arc<str>, Option<NodeStatus>)>;

#[allow(clippy::disallowed_methods, reason = "only these views are excused from a proof")]
fn observed<T>(answer: T) -> Proven<T> {
    Proven::observation(answer)
}

/// Whether the task is for [`Views::consult`] and not for an owner.
pub fn is_for_views(shard: &protocol::ShardId, task: &Task) -> bool {
    match task {
        Task::Coordinate(plan) => plan.parts.iter().any(|part| *part.shard.0 == *DATABASE),
        _ => *shard.0 == *DATABASE,
    }
}

/// Answers queries of `pg_cluster`.
pub struct Views {
    shared: Arc<Shared>,
    members: Arc<Members>,
    peers: Arc<Peers>,
}

impl Views {
    pub fn new(cx: &Context, peers: &Arc<Peers>) -> Arc<Self> {
        Arc::new(Self { shared: cx.shared.clone(), members: cx.members.clone(), peers: peers.clone() })
    }

    pub async fn consult(self: &Arc<Self>, task: Task) -> Result<Reply, Refusal> {
        let shared = self.shared.clone();
        let part = match task {
            Task::Exists => {
                return Ok(Reply::Exists(observed(Existence { exists: true, ..Existence::default() })));
            }
            Task::Describe { statement, .. } => {
                let options = RunOptions { budget: Some(DESCRIBING_STEPS), ..RunOptions::new(DATABASE) };
                let described =
                    shared.engine.describe(&fill(&shared.engine, &Vec::new())?, &statement, &options);
                return described.map(observed).map(Reply::Described).map_err(stopped);
            }
            // What earlier statements were told is not checked again: it would never be the same.
            Task::Run(part, ..) | Task::Step { part, .. } => part,
            Task::ReadPast(..) => {
                let error = SqlError::unsupported("the past of pg_cluster", "RESET bucketbound.as_of first.");
                return Err(Refusal::Failed(Box::new(error)));
            }
            _ => {
                let hint = "Query pg_cluster in a transaction of its own.";
                let error = SqlError::unsupported("reading pg_cluster together with another database", hint);
                return Err(Refusal::Failed(Box::new(error)));
            }
        };
        // Every node listing all its databases is the one costly part.
        let lists = part.statements.iter().any(|it| it.template.to_lowercase().contains("databases"));
        let statuses = self.gather(if lists { usize::MAX } else { 0 }).await;
        let query = move |stop| {
            let image = match fill(&shared.engine, &statuses) {
                Ok(image) => image,
                Err(refusal) => return Some(Err(refusal)),
            };
            let options = RunOptions { cancel: Some(stop), ..RunOptions::new(DATABASE) };
            match shared.engine.run(&image, &Vec::from_iter(&part.statements), &options) {
                Ok(Run { answers, result, .. }) => Some(Ok(Reply::Results(observed(Results {
                    answers,
                    error: result.err(),
                    ..Results::default()
                })))),
                Err(Stop::Canceled) => None,
                Err(stop) => Some(Err(stopped(stop))),
            }
        };
        self.shared.front.threads.run(&DATABASE.into(), query).await.ok_or(Cause::Overloaded)?
    }

    async fn gather(self: &Arc<Self>, shards: usize) -> Statuses {
        let roster = self.members.roster();
        let asking = roster.live.iter().map(|(&node, member)| async move {
            match self.peers.call(node, Request::Status { shards }).await {
                Ok(Response { result: Ok(Reply::Status(status)), .. }) => {
                    (member.address.clone(), Some(*status))
                }
                _ => (member.address.clone(), None),
            }
        });
        join_all(asking).await
    }
}

fn stopped(stop: Stop) -> Refusal {
    match stop {
        Stop::OverLimit(error) => Refusal::Failed(error),
        Stop::Asks(_, question) => Refusal::Asks(question),
        _ => Refusal::failed(SqlState::LIMIT_EXCEEDED, "this query of pg_cluster takes too long"),
    }
}

/// Adds a row to a COPY.
macro_rules! row {
    ($table:expr, $($field:expr),+) => {{
        $($table.push_parameter(0, Format::Text, Some($field.to_string().as_bytes()));)+
    }};
}

fn fill(engine: &Engine, statuses: &Statuses) -> Result<Image, Refusal> {
    let [mut nodes, mut silent, mut databases, mut in_doubt, mut requests]: [Arguments; 5] =
        Default::default();
    for (node, status) in statuses {
        let Some(it) = status else {
            row!(silent, node, "it does not answer");
            continue;
        };
        row!(nodes, node, it.incarnation);
        nodes.push_parameter(0, Format::Text, it.trouble.as_deref().map(str::as_bytes));
        row!(
            nodes,
            it.uptime_seconds,
            it.shards,
            it.transactions_per_second,
            it.log_lag_ms,
            it.dirty_bytes,
            it.in_doubt
        );
        for shard in &it.busiest {
            row!(
                databases,
                shard.database,
                node,
                shard.epoch,
                format!("{:.1}", shard.transactions_per_second)
            );
        }
        for doubt in &it.doubts {
            row!(
                in_doubt,
                node,
                doubt.coordinator,
                doubt.serial,
                doubt.sequencer,
                doubt.term,
                doubt.waited_ms
            );
        }
        for (kind, count, dollars) in it.requests.priced() {
            row!(requests, node, kind, count, format!("{dollars:.6}"));
        }
    }
    let tables = ["nodes", "nodes (node, trouble)", "databases", "in_doubt", "bucket_requests"];
    let copies = tables.iter().zip([nodes, silent, databases, in_doubt, requests]);
    let statements: Vec<_> = (SCHEMA.iter().map(|&sql| (sql.to_owned(), Arguments::default())))
        .chain(copies.map(|(table, fields)| (format!("COPY {table} FROM STDIN"), fields)))
        .map(|(sql, arguments)| Statement::new(sql.into(), arguments, Effect::Write))
        .collect();
    let run = engine
        .run(&Image::empty(), &Vec::from_iter(&statements), &RunOptions::new(DATABASE))
        .map_err(stopped)?;
    run.result.map_err(|error| Refusal::Failed(Box::new(error)))
}
