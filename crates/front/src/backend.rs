//! What a session needs from the cluster behind it.

use std::{
    num::{NonZeroU32, NonZeroU64},
    str::FromStr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use sql::{Answer, Description, Effects, Limits, Statement};
use values::{Halt, SqlError, SqlState};

use crate::{Cancel, Feed, Inquiry, Letter, Listener, Loan, Report};

/// A statement and the one database that it touches.
#[derive(Clone, Debug)]
pub struct Routed {
    pub database: Arc<str>,
    pub statement: Statement,
    pub terms: Terms,
}

/// Whose work a statement is, and how much it may use. They travel with it to its database's owner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// The role that sent it. `None` for one that may write every database, such as the administrator.
    pub tenant: Option<Arc<str>>,
    pub limits: Limits,
    /// The bytes of changes a second that the database may take, if it is limited.
    pub write_rate: Option<NonZeroU64>,
    /// The role may not write this database, so it has no right to keep those who do waiting.
    pub may_only_read: bool,
    pub reads: Reads,
    /// The past moment that it reads, in microseconds since 1970. Its answer is then no part of its transaction.
    pub as_of: Option<i64>,
    /// Its session's `pg_backend_pid()`.
    pub process: u32,
    /// In milliseconds.
    pub lock_timeout: Option<NonZeroU32>,
    /// Its client hears of it before its transaction ends, so it locks what it changes.
    pub locks_changes: bool,
}

/// `bucketbound.reads`: how an owner knows that it had not been replaced when it read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reads {
    /// It waits for the bucket to say so.
    #[default]
    Confirmed,
    /// It trusts its clock for a second after the bucket last said so.
    Leased,
}

impl Reads {
    pub fn name(self) -> &'static str {
        ["confirmed", "leased"][self as usize]
    }
}

impl FromStr for Reads {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named =
            [Self::Confirmed, Self::Leased].into_iter().find(|it| it.name().eq_ignore_ascii_case(text));
        named.ok_or("Available values: confirmed, leased.")
    }
}

impl Terms {
    /// Whose share of a node the work draws on. A merchant has one share however many databases it has.
    pub fn tenant_or<'a>(&'a self, database: &'a Arc<str>) -> &'a Arc<str> {
        self.tenant.as_ref().unwrap_or(database)
    }
}

/// Whether a step that does no harm if it is made twice is worth another try within the same request.
pub fn may_pass(error: &SqlError) -> bool {
    [SqlState::RETRY, SqlState::OUTCOME_UNKNOWN].contains(&error.state) && error.halt != Some(Halt::Outlived)
}

pub(crate) fn run_it_again(cause: &str) -> SqlError {
    SqlError::new(SqlState::RETRY, format!("the transaction was not committed: {cause}"))
        .with_hint("Run it again.")
}

pub(crate) fn unanswered(database: &str) -> SqlError {
    run_it_again(&format!("at database \"{database}\", an owner did not answer"))
}

pub fn is_conflict(error: &SqlError) -> bool {
    // The others are an owner's, and a halt does not travel. A drop is planned on whether the cluster has any roles yet.
    error.halt == Some(Halt::Conflict)
        || error.state == SqlState::RETRY
            && [sql::created_meanwhile(crate::roles::ROLES_DATABASE), sql::across::was_not_fetched()]
                .contains(error)
}

/// What the client may now be told.
#[derive(Debug, Default)]
#[must_use]
pub struct Outcome {
    /// One for each statement before the error. None come with 40001, 40003 or a cancellation, unless the error is a
    /// [question](SqlError::question). They are then of the statements that have become steps, and the rest have kept nothing.
    pub answers: Vec<Answer>,
    /// If every statement has its answer, the error belongs to the commit.
    pub error: Option<SqlError>,
    /// Those of the statement that failed, or else of the commit. They follow the answers' own, and are no use without them.
    pub effects: Option<Box<Effects>>,
}

impl Outcome {
    pub fn question(&self) -> Option<&values::Question> {
        self.error.as_ref()?.question()
    }

    pub fn failed(error: SqlError) -> Self {
        Self { error: Some(error), ..Self::default() }
    }

    /// Outside a block, the last of a client's `count` statements is reported complete only after its commit's notices.
    pub(crate) fn bring_notices_forward(&mut self, count: usize) {
        if let Some(of_commit) = self.effects.as_mut().filter(|it| !it.notices.is_empty())
            && let Some(last) = count.checked_sub(1).and_then(|last| self.answers.get_mut(last))
        {
            last.effects_mut().notices.append(&mut of_commit.notices);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Commit,
    /// Give true answers, and keep nothing.
    Rollback,
}

/// A settled version of a shared database. Nothing vouches that it is the present one, until an owner has
/// [checked](sql::across::CopyRead) that.
#[derive(Clone)]
pub struct SharedCopy {
    pub stamp: u64,
    pub image: pages::Image,
}

/// A statement that was answered from a [`SharedCopy`], with the digest of that answer.
pub type CopiedStep = (Routed, [u8; 16]);

/// What a backend needs to answer a client itself. It then also adds the transaction to [`Front::totals`](crate::Front::totals).
pub struct Direct<'a> {
    /// For [`fill`](crate::fill).
    pub form: &'a [u8],
    pub loan: Loan,
}

/// One client connection's view of the cluster. Its futures must be awaited to their end.
pub trait Backend: Clone + Send + 'static {
    type Transaction: Transaction;
    /// The first try of a whole transaction, on its way. Dropping it abandons the transaction, which may yet commit.
    type Flight: Send;

    /// Notes that whatever is asked from now on has reached this node no earlier than now.
    fn begin_request(&mut self) {}

    /// Whether it only reads, and at a moment of its own choice. That holds for a connection's life.
    fn is_standby(&self) -> bool {
        false
    }

    /// At a standby, notes a role by which a statement of this request has been allowed.
    fn rely_on(&mut self, _: crate::RoleVersion) {}

    /// Whether a request that a failure has surely kept from taking effect waits for that to pass, and is then sent again.
    fn set_patient(&mut self, _: bool) {}

    /// Sends a transaction off to be committed within `time`, and keeps next to nothing of it. With `None`, nothing has
    /// been done and nothing waited for, and the transaction is for [`Backend::whole`].
    fn launch(
        &mut self,
        statements: Vec<Routed>,
        time: Option<Duration>,
        direct: Option<Direct>,
    ) -> impl Future<Output = Option<Self::Flight>> + Send;

    /// For a flight whose loan is still out. It passes `cancel` on, and returns once the flight is overdue. This future may be dropped.
    fn attend(&mut self, _: &mut Self::Flight, _: &Cancel) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    /// For a flight whose loan was given back with a letter.
    fn take_back(&mut self, _: &mut Self::Flight, _: Letter) {}

    /// Its outcome, once it has committed. Its loan must have ended, with no replies. After `None` the flight is for [`Backend::resume`].
    fn poll_flight(&mut self, flight: &mut Self::Flight, context: &mut Context) -> Poll<Option<Outcome>>;

    /// As [`Backend::whole`], for the statements of a flight, which counts as their first try.
    fn resume(
        &mut self,
        flight: Self::Flight,
        statements: Vec<Routed>,
        cancel: &Cancel,
    ) -> impl Future<Output = Outcome> + Send;

    /// Runs a transaction that arrived whole.
    fn whole(
        &mut self,
        statements: Vec<Routed>,
        ending: Ending,
        cancel: &Cancel,
    ) -> impl Future<Output = Outcome> + Send;

    /// Starts an interactive transaction. Costs nothing until it runs a statement.
    fn begin(&mut self) -> Self::Transaction;

    /// Starts another run of the one that has just been dropped. It makes no `setval` that has been kept already.
    fn begin_again(&mut self) -> Self::Transaction {
        self.begin()
    }

    /// With `early`, the types may be given before anything vouches for them.
    fn describe(
        &mut self,
        statement: Routed,
        early: bool,
        cancel: &Cancel,
    ) -> impl Future<Output = Result<Description, SqlError>> + Send;

    /// As [`Transaction::window`], for a query that has been [detached](Transaction::detach).
    fn window(
        &mut self,
        _: Routed,
        _number: u32,
        _: &Cancel,
    ) -> impl Future<Output = Result<Answer, SqlError>> + Send {
        async { Err(no_past()) }
    }

    /// For a connection's `dbname`. It is true now, and no part of a transaction.
    fn exists(&mut self, database: &str) -> impl Future<Output = Result<bool, SqlError>> + Send;

    /// A number that changes when the database does, from its owner's memory and at no cost to the
    /// bucket. Nothing vouches for it. `None` from a backend that cannot tell.
    fn revision(&mut self, _database: &str) -> impl Future<Output = Result<Option<u128>, SqlError>> + Send {
        async { Ok(None) }
    }

    /// The clock that writes are stamped by, in microseconds since 1970. `None` if there is only the machine's.
    fn now(&self) -> Option<i64> {
        None
    }

    /// The same, once every node has agreed that this moment is the present.
    fn agree_on_time(&mut self, _: &Cancel) -> impl Future<Output = Result<Option<i64>, SqlError>> + Send {
        async { Ok(None) }
    }

    /// The latest moment that can be read, which is that one except at a standby.
    fn agree_on_moment(
        &mut self,
        cancel: &Cancel,
    ) -> impl Future<Output = Result<Option<i64>, SqlError>> + Send {
        self.agree_on_time(cancel)
    }

    /// A number that no other transaction gets. `None` if this backend numbers none.
    fn number_transaction(&self) -> Option<std::num::NonZeroU64> {
        None
    }

    /// Refuses a moment that is too old to read, or in the future.
    fn check_range(&mut self, _moment: i64, _: &Cancel) -> impl Future<Output = Result<(), SqlError>> + Send {
        async { Err(no_past()) }
    }

    /// Which of these databases existed at a moment, or with `None` which did at all.
    fn databases_as_of(
        &mut self,
        _moment: i64,
        _among: Option<Vec<Arc<str>>>,
        _: &Cancel,
    ) -> impl Future<Output = Result<Vec<String>, SqlError>> + Send {
        async { Err(no_past()) }
    }

    /// The rows of a fleet table, as of the moment in `terms`. That `is_agreed` if [`Backend::agree_on_time`] gave it.
    fn gather(
        &mut self,
        _: sql::across::Gather,
        _terms: Terms,
        _is_agreed: bool,
        _: &Cancel,
    ) -> impl Future<Output = Result<bytes::Bytes, SqlError>> + Send {
        async { Err(no_past()) }
    }

    /// This node's copy of a shared database, for a transaction that has run nothing yet. It may wait a little for one.
    fn copy_of(
        &mut self,
        _database: &Arc<str>,
        _: &Cancel,
    ) -> impl Future<Output = Option<SharedCopy>> + Send {
        async { None }
    }

    /// How long the past is kept.
    fn retention(&mut self, _: &Cancel) -> impl Future<Output = Result<Duration, SqlError>> + Send {
        async { Ok(Duration::ZERO) }
    }

    /// For the whole cluster. `None` stands for the default.
    fn set_retention(&mut self, _: Option<Duration>) -> impl Future<Output = Result<(), SqlError>> + Send {
        async { Err(no_past()) }
    }

    /// For the notifications of one database, or with `None` of all. Unlike the others, this future may be dropped.
    fn listen(
        &mut self,
        _database: Option<Arc<str>>,
    ) -> impl Future<Output = Result<Box<dyn Listener>, SqlError>> + Send {
        async { Err(SqlError::unsupported("LISTEN", "This backend has no notifications.")) }
    }

    /// A reader of the change feed.
    fn feed(&self) -> Result<Box<dyn Feed>, SqlError> {
        Err(SqlError::unsupported("logical replication", "This backend keeps no changes."))
    }

    /// `None` if this backend keeps no marks. A copy of the roles then stands only while they can be read.
    fn revocations(&self) -> Option<Box<dyn crate::Revocations>> {
        None
    }

    /// Puts an inquiry to [`Front::answer`](crate::Front::answer) on every other node, if there are
    /// any. `None` for each that does not answer promptly.
    fn ask_peers(&mut self, _: &Inquiry) -> impl Future<Output = Vec<Option<Report>>> + Send {
        async { Vec::new() }
    }
}

fn no_past() -> SqlError {
    SqlError::unsupported("keeping the past", "This backend has only the present.")
}

/// An interactive transaction. Dropping it rolls it back.
pub trait Transaction: Send + 'static {
    /// Runs statements up to the first error, after which only `rollback_to` may follow. With
    /// `early_counts`, a write's non-zero count may be given before anything vouches for it.
    fn run(
        &mut self,
        statements: Vec<Routed>,
        early_counts: bool,
        cancel: &Cancel,
    ) -> impl Future<Output = Outcome> + Send;

    /// Another [window](sql::window) of the rows of a query that it has run.
    fn window(
        &mut self,
        query: u64,
        number: u32,
        cancel: &Cancel,
    ) -> impl Future<Output = Result<Answer, SqlError>> + Send;

    /// Whether a run with `early_counts` may give any other answer early too.
    fn allow_provisional(&mut self, _: bool) {}

    /// Whether it has given such answers, and nothing has vouched for them since.
    fn is_provisional(&self) -> bool {
        false
    }

    /// Succeeds once they are known to be true of one moment since it began. A commit does this too.
    fn vouch(&mut self, _: &Cancel) -> impl Future<Output = Result<(), SqlError>> + Send {
        async { Ok(()) }
    }

    fn holds_locks(&self) -> bool {
        false
    }

    /// Its next statements call `setval`, so its COMMIT must keep the ids that they draw.
    fn expect_setval(&mut self) {}

    /// Keeps other writers from the rows that it has changed so far. From format 15 on.
    fn lock_changes(&mut self, _: &Cancel) -> impl Future<Output = Result<(), SqlError>> + Send {
        async { Ok(()) }
    }

    /// Whether its COMMIT may give it other ids, since it has drawn them after changes that it has not [locked](Terms::locks_changes).
    fn has_drawn_without_locks(&self) -> bool {
        false
    }

    /// Whether it has looked for free rows by what other rows hold. COMMIT can keep to what it found only if all its
    /// statements have run before.
    fn has_consulted_tables(&self) -> bool {
        false
    }

    /// Whether its next query could be detached. No past moment holds only some of a transaction's writes.
    fn may_detach(&self) -> bool {
        false
    }

    /// A statement that gives the same rows as that query after the transaction has ended.
    fn detach(&self, _query: u64) -> Option<Routed> {
        None
    }

    /// Sees the transaction's own DDL.
    fn describe(
        &mut self,
        statement: Routed,
        cancel: &Cancel,
    ) -> impl Future<Output = Result<Description, SqlError>> + Send;

    /// Which of these databases exist, or with `None` which exist at all, which costs in proportion to their
    /// number. The statement that shows them will run on `beside`.
    fn databases(
        &mut self,
        among: Option<Vec<Arc<str>>>,
        beside: &Arc<str>,
        cancel: &Cancel,
    ) -> impl Future<Output = Result<Vec<String>, SqlError>> + Send;

    /// Its next statements will read these databases, which all exist. One snapshot of them all saves it a wait for each.
    fn expect_to_read(&mut self, _: &[Arc<str>]) {}

    /// As [`Backend::copy_of`], if that copy is no newer than its snapshots.
    fn copy_of(&self, _database: &Arc<str>) -> Option<SharedCopy> {
        None
    }

    /// Its next statements have gone by these. They become its own steps if their copy is recalled, or if it writes their database.
    fn note_copied(&mut self, _: Vec<CopiedStep>) {}

    /// From now on, a replay may revise the answers that are on this list.
    fn allow_revisions(&mut self, _: &crate::Unheard) {}

    /// Moves it to the present, if its answers so far are still true there.
    fn catch_up(&mut self, _: &Cancel) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Its later statements see every commit up to this moment, which every node's clock has passed. They get 40001 if its
    /// answers so far are not true there.
    fn read_on_from(&mut self, _moment: i64, _: &Cancel) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// A mark for `rollback_to`, which may be used any number of times. Those made since `outer`, or with `None` all
    /// others, have been released.
    fn savepoint(&mut self, outer: Option<u32>) -> u32;

    fn rollback_to(&mut self, savepoint: u32);

    /// Runs the statements that arrived together with COMMIT, and commits. Only they are answered.
    /// After a [question](SqlError::question) it is still open, with its locks. After anything else it must be dropped.
    fn commit(&mut self, statements: Vec<Routed>, cancel: &Cancel) -> impl Future<Output = Outcome> + Send;
}
