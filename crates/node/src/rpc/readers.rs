//! What a caller may ask if it has not proved that it can [write the bucket](super::writers).
//!
//! That is what `status`, `verify`, `export`, `backup` and `ship` need. None of it changes a row, and it shows nothing that
//! the bucket does not. A request is built anew from the fields that those tools use, so that no field which is added
//! later can bring a statement in.

use std::sync::Arc;

use front::Terms;
use protocol::ShardId;
use values::SqlState;

use super::{
    channel::Frame,
    message::{Early, Notice, Request, Reveal, StartPoint, Survey, Task},
    plan::{Part, Token},
    refusal::Refusal,
};

/// Nodes hold a backup's requests back under overload, and charge its memory, as they would one merchant's.
const BACKUP_TENANT: &str = "pg_backup";

/// To the owner this is an interactive transaction that has yet to run a statement.
pub fn pin(shard: &ShardId, pin: Token, start_point: StartPoint) -> Task {
    let reveal = Reveal { early: Early::Counts, when_settled: false };
    Task::Step { part: Arc::new(Part::new(shard.clone())), pin, start_point, reveal }
}

pub fn part_of_a_backup(shard: &ShardId) -> Arc<Part> {
    let terms = Terms { tenant: Some(BACKUP_TENANT.into()), ..Terms::default() };
    Arc::new(Part { terms, ..Part::new(shard.clone()) })
}

/// Any other frame ends a reader's connection.
pub fn may_send(frame: &Frame) -> bool {
    matches!(frame, Frame::Call(..) | Frame::Cancel(_) | Frame::Ping | Frame::Notice(Notice::Unpin(_, None)))
}

pub fn restrict(request: Request) -> Result<Request, Refusal> {
    let refusal =
        || Refusal::failed(SqlState::INSUFFICIENT_PRIVILEGE, "only a node of this cluster may ask that");
    let (shard, task, resolve) = match request {
        Request::Status { .. }
        | Request::Role
        | Request::Moment
        | Request::Ship(..)
        | Request::ShipSlice(..)
        | Request::Catalog { survey: Survey::At(_), .. } => {
            return Ok(request);
        }
        Request::Owner { shard, task, resolve, .. } => (shard, task, resolve),
        _ => return Err(refusal()),
    };
    let task = match task {
        Task::Snapshot { fresh } => Task::Snapshot { fresh },
        Task::BackUp { moment, known, .. } => Task::BackUp { part: part_of_a_backup(&shard), moment, known },
        Task::Step {
            part,
            pin: token,
            start_point: start_point @ (StartPoint::Tip | StartPoint::Pinned),
            ..
        } if part.all_statements().next().is_none() => pin(&shard, token, start_point),
        _ => return Err(refusal()),
    };
    Ok(Request::for_owner(&shard, task, resolve))
}
