//! What nodes say to each other, and to themselves: a request takes the same path either way.

use std::{sync::Arc, time::Duration};

use front::{Terms, tie_answers};
use protocol::{
    Decision, DecisionQuery, DecisionReport, Epoch, IncarnationId, Proposal, ShardId, Term, TxnId,
};
use serde::{Deserialize, Serialize};
use sql::{Answer, Description, Drawn, Reservation, Shortage, Statement};
use values::{SqlError, SqlState};

use crate::{
    NodeStatus,
    proof::{Counts, Proven},
};

/// Names a held lock, a pinned version or a running transaction. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token(pub u64);

/// How busy a shard's lock is, in powers of two, as its owner sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Heat(pub u8);

/// A statement that an interactive transaction has run, and what its client was told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub statement: Statement,
    /// How many earlier steps stood when it ran. Less than their number after ROLLBACK TO.
    pub depth: usize,
    pub told: [u8; 16],
}

/// All that one transaction does on one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub shard: ShardId,
    /// To be run again and compared.
    pub earlier: Vec<Step>,
    /// How many of those stand.
    pub depth: usize,
    pub statements: Vec<Statement>,
    /// Whether it may claim a shard that has never had a lease.
    pub creates: bool,
    pub terms: Terms,
    /// The interactive transaction that it belongs to.
    pub interactive: Option<Token>,
    /// The node that its client is connected to, if it leaves a pin that should go when that node does.
    pub gateway: Option<IncarnationId>,
}

impl Part {
    /// With nothing to do yet.
    pub fn new(shard: ShardId) -> Self {
        let (earlier, statements, terms) = Default::default();
        Self { shard, earlier, depth: 0, statements, creates: false, terms, interactive: None, gateway: None }
    }

    pub fn tenant(&self) -> &Arc<str> {
        self.terms.tenant_or(&self.shard.0)
    }

    pub fn all_statements(&self) -> impl Iterator<Item = &Statement> {
        self.earlier.iter().map(|step| &step.statement).chain(&self.statements)
    }

    /// Of its text and arguments.
    pub fn size_in_bytes(&self) -> usize {
        self.all_statements().map(|it| it.size_in_bytes()).sum()
    }

    /// Whether it would take about two milliseconds only to parse.
    pub fn is_large(&self) -> bool {
        self.size_in_bytes() > 32 << 10
    }

    pub fn may_write(&self) -> bool {
        self.all_statements().any(Statement::may_write)
    }

    /// Its earlier steps do not count, since a replay leaves their sequences alone.
    pub fn sets_sequence(&self) -> bool {
        self.statements.iter().any(Statement::sets_sequence)
    }

    /// Whether it may be slow under its shard's lock only while nobody else wants that.
    pub fn gives_way(&self) -> bool {
        self.terms.may_only_read && !self.may_write()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Goal {
    Commit,
    /// Give true answers, and keep nothing.
    Rollback,
    /// Give true answers, and pin what they were true of: a joint snapshot.
    Pin,
}

/// A transaction over several shards.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub parts: Vec<Arc<Part>>,
    /// The part of each statement, in the client's order.
    pub order: Vec<usize>,
    pub goal: Goal,
}

impl Plan {
    pub fn may_commit(&self) -> bool {
        self.goal == Goal::Commit && self.parts.iter().any(|part| part.may_write())
    }

    /// Whether all that it needs of its locks is one moment to read. A write that is rolled back needs more,
    /// since the values that it draws from sequences are kept.
    pub fn only_reads(&self) -> bool {
        self.goal == Goal::Pin || !self.parts.iter().any(|part| part.may_write())
    }
}

/// How long a request for a lock may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Patience {
    /// The caller holds no lock, so it can wait for the bucket.
    Free,
    /// The same, but it will keep this lock while it takes others.
    First,
    /// It holds locks, so it waits briefly, and only if the shard is at least this busy. For a
    /// quieter one it has taken its locks out of order, and waiting could be a deadlock.
    Holding {
        least: Heat,
        /// Its pages have been fetched once already. If that was not enough, no number of times would
        /// be, so this time it waits for them.
        warmed: bool,
    },
}

/// A coordinator's request to lock a shard and run its part there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bid {
    pub part: Arc<Part>,
    pub goal: Goal,
    pub hold: Token,
    pub patience: Patience,
    /// For how long its statements may run on a thread of their own. With zero they must be brief.
    pub may_run: Option<Duration>,
    /// Slow parts may run under this lock though its role may only read the shard, so it is lost if wanted.
    pub gives_way: bool,
    pub coordinator: IncarnationId,
    /// The heat of the shard that will be locked last, unless that is this one.
    pub last: Option<Heat>,
}

/// The prepare is durable.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vote {
    pub depends_on: Option<TxnId>,
    /// The part ran again after a rewind, and this replaces what it told when it was locked.
    pub retold: Option<Box<Told>>,
}

/// When a step's answers may be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reveal {
    /// A write's non-zero count, at once.
    pub early_counts: bool,
    /// Anything, once the pinned version is settled and confirmed. Not so if the client has
    /// seen another shard, at another moment.
    pub when_settled: bool,
}

/// What an interactive transaction's statements run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Footing {
    /// The tip, which is then pinned.
    Tip,
    /// The pinned version itself.
    Pinned,
    /// What its last statement left.
    Overlay,
}

/// Something for a shard's owner to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    Run(Arc<Part>, Goal),
    /// Given to the owner of the busiest shard, which then holds its lock for no round trip.
    Coordinate(Arc<Plan>),
    Lock(Bid),
    /// Fetch the pages that a part will need.
    Warm(Arc<Part>),
    Step {
        part: Arc<Part>,
        pin: Token,
        footing: Footing,
        reveal: Reveal,
    },
    Describe {
        statement: Arc<Statement>,
        terms: Terms,
        pin: Option<Token>,
        /// Whether a [`Reply::Forecast`] will do.
        early: bool,
    },
    Exists,
    /// For [`front::Backend::revision`].
    Revision,
    /// Publish a snapshot in the current epoch. If `fresh`, one with every commit so far.
    Snapshot {
        fresh: bool,
    },
    /// Commit a part that is this shortage's reservation.
    Reserve(Arc<Part>, Box<Shortage>),
}

impl Task {
    /// Only such work is held back under overload. What has begun is worth finishing.
    pub fn begins_transaction(&self) -> bool {
        matches!(self, Self::Run(..) | Self::Coordinate(_) | Self::Step { footing: Footing::Tip, .. })
    }

    /// Whether it may be sent again though the first may yet arrive. A step changes its overlay, and
    /// even a transaction that is rolled back may set a sequence.
    pub fn is_repeatable(&self) -> bool {
        match self {
            Self::Step { .. } | Self::Reserve(..) => false,
            Self::Run(part, _) => !part.may_write(),
            Self::Coordinate(plan) => {
                plan.goal == Goal::Pin || !plan.parts.iter().any(|part| part.may_write())
            }
            _ => true,
        }
    }

    pub fn sets_sequence(&self) -> bool {
        match self {
            Self::Run(part, _) => part.sets_sequence(),
            Self::Coordinate(plan) => plan.parts.iter().any(|part| part.sets_sequence()),
            Self::Reserve(_, shortage) => shortage.sets(),
            _ => false,
        }
    }

    /// Whether losing its reply leaves the outcome unknown.
    pub fn may_commit(&self) -> bool {
        match self {
            Self::Run(part, Goal::Commit) => part.may_write(),
            Self::Coordinate(plan) => plan.may_commit(),
            _ => false,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// With `insist`, the callee must find the owner from the bucket, or become it.
    Owner {
        shard: ShardId,
        task: Task,
        creates: bool,
        insist: bool,
    },
    Prepare {
        hold: Token,
        txn: TxnId,
        goal: Goal,
        /// How many of the part's statements come no later than the transaction's first error.
        reached: usize,
    },
    /// Be my sequencer. The term must have this number, or a higher one.
    Term {
        least: u64,
    },
    Inquire(DecisionQuery),
    /// Wind this dead node's log up, for all of us.
    WindUp(IncarnationId),
    Status {
        shards: usize,
    },
    Sessions(front::Inquiry),
    /// Show that you reach the bucket.
    Confirm,
    /// These shards hash to you, and this node holds them. Not a notice, as a new link would drop that.
    Holding(IncarnationId, Vec<ShardId>),
}

impl Request {
    /// Whose work it is, unless it is the cluster's own.
    pub fn tenant(&self) -> Option<&Arc<str>> {
        let Self::Owner { shard, task, .. } = self else { return None };
        match task {
            Task::Run(part, _) | Task::Lock(Bid { part, .. }) | Task::Warm(part) => Some(part.tenant()),
            Task::Step { part, .. } | Task::Reserve(part, _) => Some(part.tenant()),
            Task::Coordinate(plan) => plan.parts.first().map(|part| part.tenant()),
            Task::Describe { terms, .. } => Some(terms.tenant_or(&shard.0)),
            _ => None,
        }
    }
}

/// A message without a reply. Losing one costs only time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    Renew(Token),
    Release(Token),
    /// With the transaction, if that has ended.
    Unpin(Token, Option<Token>),
    Decided(TxnId, Decision),
    Propose(Proposal),
}

/// Whether a shard holds a database. If two of these are equal, it did not change between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Existence {
    pub exists: bool,
    pub epoch: Epoch,
    /// How often a database has been created or dropped there in this epoch.
    pub changes: u64,
}

/// What statements gave.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Told {
    pub answers: Vec<Answer>,
    pub error: Option<SqlError>,
    /// What an interactive transaction did to its own sequences, which ROLLBACK TO must not undo.
    pub drawn: Vec<Drawn>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Told(Proven<Told>),
    /// With the pin of each part.
    Pinned(Proven<Told>, Vec<Token>),
    Described(Proven<Result<Description, SqlError>>),
    Exists(Proven<Existence>),

    // What a client may hear without a proof.
    /// Only counts, which nothing vouches for yet.
    Early(Counts),
    /// The types of a statement that an interactive transaction is about to run. Running it checks them.
    Forecast(Description),
    /// Values of a sequence that nobody else will get, whatever becomes of this version.
    Reserved(Answer),

    // What no client hears.
    /// What a part gave under its lock. The coordinator's decision will be the proof.
    /// With the term of the undecided prepare that it ran on, if there is one.
    Locked(Told, Option<Term>),
    /// The answers would reveal a second shard.
    Withheld,
    Vote(Vote),
    /// A hint, which no client is told.
    Revision(u128),
    Sessions(front::Report),
    Term(Term),
    Report(DecisionReport),
    Snapshot(Epoch),
    WoundUp {
        floor: u64,
    },
    Status(Box<NodeStatus>),
    /// Whether the part needed a thread of its own.
    Warmed {
        is_slow: bool,
    },
    Done,
}

impl Reply {
    /// Keeps `reservation` for as long as its answers are in memory.
    pub fn tie(&mut self, reservation: Reservation) {
        match self {
            Self::Told(told) | Self::Pinned(told, _) => told.tie(reservation),
            Self::Locked(told, _) => tie_answers(&mut told.answers, reservation),
            _ => {}
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Response {
    pub result: Result<Reply, Refusal>,
    pub heat: Option<Heat>,
}

/// Why there is no reply. Only after `Unknown` can anything have committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    Elsewhere(IncarnationId),
    /// It has never had a lease.
    NoSuchShard(ShardId),
    /// It would have to wait for the bucket while its caller holds locks, or for its write rate.
    Cold,
    /// Its statements, or those that hold this shard's lock, would keep the caller's other locks waiting.
    Slow(ShardId),
    /// This shard has turned out to be the plan's busiest, so its owner should coordinate.
    Busier(ShardId, Heat),
    /// The part's statement at this index needs values from a sequence.
    Short(usize, Box<Shortage>),
    /// Its caller gave up, or its time ran out, before anything was appended.
    Canceled,
    Failed(Box<SqlError>),
    Retry(Cause),
    Unknown(Cause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Cause {
    #[error("another transaction changed what this one had read")]
    Conflict,
    #[error("it depended on a transaction that was aborted")]
    Rewound,
    #[error("a database's lock was not to be had in time")]
    LockBusy,
    #[error("it was slow to read a database that its role may not write, and others were waiting")]
    GaveWay,
    #[error("a database is between owners")]
    Moving,
    #[error("a database's owner cannot be reached")]
    Unreachable,
    #[error("a node was lost while it had the request")]
    Lost,
    #[error("a node lost its lease")]
    Fenced,
    #[error("the bucket is not answering in time")]
    BucketSlow,
    #[error("the transaction's snapshot is no longer held")]
    PinLost,
    #[error("a node has more work than it can do")]
    Overloaded,
    #[error("a request waited for too long")]
    Overdue,
}

impl From<Cause> for Refusal {
    fn from(cause: Cause) -> Self {
        Self::Retry(cause)
    }
}

impl Refusal {
    pub fn failed(state: SqlState, message: impl ToString) -> Self {
        Self::Failed(Box::new(SqlError::new(state, message.to_string())))
    }

    /// For a reply that does not fit its request.
    pub fn unexpected(reply: Reply) -> Self {
        tracing::error!(?reply, "a peer's reply does not fit our request");
        Self::Unknown(Cause::Unreachable)
    }

    /// What the client hears.
    pub fn into_error(self) -> SqlError {
        match self {
            Self::Retry(cause) => {
                SqlError::new(SqlState::RETRY, format!("the transaction was not committed: {cause}"))
                    .with_hint("Run it again.")
            }
            Self::Unknown(cause) => SqlError::new(
                SqlState::OUTCOME_UNKNOWN,
                format!("the transaction's outcome is unknown: {cause}"),
            )
            .with_hint("It is wholly committed or wholly absent. Retry with the same idempotency key."),
            Self::NoSuchShard(shard) => {
                SqlError::new(SqlState::UNKNOWN_DATABASE, format!("database \"{shard}\" does not exist"))
            }
            Self::Canceled => SqlError::new(SqlState::CANCELED, "canceling statement due to user request"),
            Self::Failed(error) => *error,
            Self::Elsewhere(_) | Self::Busier(..) | Self::Cold | Self::Slow(_) => {
                Self::Retry(Cause::Moving).into_error()
            }
            // A replay that wants more values than it drew has gone another way.
            Self::Short(..) => Self::Retry(Cause::Conflict).into_error(),
        }
    }
}
