//! Why a request has no reply, and what its client is told.

use pages::Miss;
use protocol::{IncarnationId, ShardId};
use serde::{Deserialize, Serialize};
use sql::Shortage;
use values::{Halt, SqlError, SqlState};

use super::plan::Heat;

/// Why there is no reply. Only after `Unknown` can anything have committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    Elsewhere(IncarnationId),
    /// No directory has its name.
    NoSuchShard(ShardId),
    /// The part would hold a lock while it waited for something slow, so it must rehearse first.
    Unready(Need),
    /// This shard has turned out to be the plan's busiest, so its owner should coordinate.
    Busier(ShardId, Heat),
    /// The part's statement at this index needs values from a sequence.
    Short(usize, Box<Shortage>),
    /// See [`sql::Stop::Needs`].
    Needs(std::sync::Arc<str>),
    /// What the step locks may have changed since its snapshot, so its transaction must move to a newer one.
    Outdated,
    /// Its caller gave up, or its time ran out, before anything was appended.
    Canceled,
    Failed(Box<SqlError>),
    /// With the shard at which it arose, unless it concerns none.
    Retry(Cause, Option<ShardId>),
    Unknown(Cause, Option<ShardId>),
    /// See [`sql::Stop::Asks`]. From format 14.
    Asks(Box<values::Question>),
}

/// What a part lacks before it can run to its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Need {
    /// That of a prepare in an earlier term.
    Decision,
    OpenShard,
    Pages(Box<Miss>),
    Thread,
    Row,
    Upload,
    WriteRate,
    /// The shard's lock, whose holder is doing slow work.
    Lock,
    /// Another version to run on.
    NewerTip,
    /// That no copy of its shared database be in use. From format 14, as is the next.
    Recall,
    /// A copy of the shared database that it has read.
    Copy,
}

impl From<Need> for Refusal {
    fn from(need: Need) -> Self {
        Self::Unready(need)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Cause {
    #[error("another transaction changed what this one had read")]
    Conflict,
    #[error("it depended on a transaction that was aborted")]
    Rewound,
    #[error("the lock was not to be had in time")]
    LockBusy,
    #[error("it was slow to read a database that its role may not write, and that database kept changing")]
    Outrun,
    #[error("a change of owner is under way")]
    Moving,
    #[error("the owner changed while it waited for a lock")]
    QueueMoved,
    #[error("a node cannot be reached")]
    Unreachable,
    /// We knew that beforehand, so nothing was sent.
    #[error("its owner has stopped answering")]
    Silent,
    #[error("a node was lost while it had the request")]
    Lost,
    #[error("a node lost its lease")]
    Fenced,
    #[error("the bucket is not answering in time")]
    BucketSlow,
    #[error("the transaction's snapshot is no longer held")]
    PinLost,
    #[error("the snapshot that was being copied has been replaced")]
    Superseded,
    #[error("a node has more work than it can do")]
    Overloaded,
    #[error("a request waited for too long")]
    Overdue,
    /// It arises at the client's node, and is never sent to a peer.
    #[error("its node was replaced while the request waited")]
    Outlived,
    /// With the shared database as its shard. From format 14.
    #[error("the copy that it had read was recalled for a change")]
    Recalled,
}

impl Cause {
    fn halt(self) -> Option<Halt> {
        match self {
            Self::Conflict | Self::Recalled => Some(Halt::Conflict),
            Self::Outlived => Some(Halt::Outlived),
            _ => None,
        }
    }
}

impl From<Cause> for Refusal {
    fn from(cause: Cause) -> Self {
        Self::Retry(cause, None)
    }
}

impl From<SqlError> for Refusal {
    fn from(error: SqlError) -> Self {
        Self::Failed(Box::new(error))
    }
}

impl Refusal {
    /// For a request that has waited for a row. That may have taken all the time in which it would be sent again.
    pub fn after_a_wait(self) -> Self {
        match self {
            Self::Retry(Cause::Moving, shard) => Self::Retry(Cause::QueueMoved, shard),
            other => other,
        }
    }

    pub fn failed(state: SqlState, message: impl ToString) -> Self {
        Self::Failed(Box::new(SqlError::new(state, message.to_string())))
    }

    pub fn unknown(cause: Cause) -> Self {
        Self::Unknown(cause, None)
    }

    /// For a reply that does not fit its request.
    pub fn unexpected(reply: impl std::fmt::Debug) -> Self {
        tracing::error!(?reply, "a peer's reply does not fit our request");
        Self::unknown(Cause::Unreachable)
    }

    /// Names the shard at which it arose, unless one that is nearer to the cause has been named.
    pub fn at(self, shard: &ShardId) -> Self {
        match self {
            Self::Retry(cause, None) => Self::Retry(cause, Some(shard.clone())),
            Self::Unknown(cause, None) => Self::Unknown(cause, Some(shard.clone())),
            other => other,
        }
    }

    /// Whether an object that the request needs is damaged or lost.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Failed(error) if error.state == SqlState::CORRUPT)
    }

    pub fn is_conflict(&self) -> bool {
        matches!(self, Self::Retry(Cause::Conflict, _))
    }

    /// What the client hears.
    pub fn into_error(self) -> SqlError {
        let place = match &self {
            Self::Retry(_, Some(shard)) | Self::Unknown(_, Some(shard)) => {
                format!("at database \"{shard}\", ")
            }
            _ => String::new(),
        };
        match self {
            Self::Retry(cause, _) => {
                let message = format!("the transaction was not committed: {place}{cause}");
                SqlError { halt: cause.halt(), ..SqlError::new(SqlState::RETRY, message) }
                    .with_hint("Run it again.")
            }
            Self::Unknown(cause, _) => SqlError::new(
                SqlState::OUTCOME_UNKNOWN,
                format!("the transaction's outcome is unknown: {place}{cause}"),
            )
            .with_hint("It is wholly committed or wholly absent. Retry with the same idempotency key."),
            Self::NoSuchShard(shard) => {
                SqlError::new(SqlState::UNKNOWN_DATABASE, format!("database \"{shard}\" does not exist"))
            }
            Self::Canceled => SqlError::new(SqlState::CANCELED, "canceling statement due to user request"),
            Self::Failed(error) => *error,
            Self::Asks(question) => (*question).into(),
            Self::Elsewhere(_) | Self::Busier(..) | Self::Unready(_) => {
                Self::from(Cause::Moving).into_error()
            }
            // A replay that wants more values than it drew has gone another way.
            Self::Short(..) | Self::Needs(_) | Self::Outdated => Self::from(Cause::Conflict).into_error(),
        }
    }
}

pub fn unreadable(shard: &ShardId, problem: impl std::fmt::Display) -> Refusal {
    tracing::error!(%shard, %problem, "cannot read a database");
    Refusal::failed(SqlState::CORRUPT, format!("database \"{shard}\" cannot be read: {problem}"))
}
