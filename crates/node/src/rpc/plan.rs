//! A transaction as it travels: its statements, split by shard, and their results.

use std::sync::Arc;

use bytes::Bytes;
use front::Terms;
use host::Host;
use protocol::{Epoch, IncarnationId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use sql::{
    Answer, Copying, Statement,
    locks::{Mode, Target},
};
use values::SqlError;

use super::spending::Spending;

/// Names a held lock, a pinned version or a running transaction. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token(pub u64);

impl Token {
    pub fn new(host: &Host) -> Self {
        Self(host.random())
    }
}

/// The work that a pin is kept for, and the node that knows whether that is still going on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub node: IncarnationId,
    pub token: Token,
}

/// What a transaction's node keeps of a pin, so that the shard's next owner can make it again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Anchor {
    pub epoch: Epoch,
    /// The pinned version's stamp. `None` while the client has had only counts, for which any version will do.
    pub moment: Option<Timestamp>,
}

/// One transaction's locks on a shard that is being handed over.
#[derive(Debug, Serialize, Deserialize)]
pub struct LockTransfer {
    pub claim: Claim,
    pub process: u32,
    /// In the order of their steps.
    pub granted: Vec<Granted>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Granted {
    pub target: Target,
    pub mode: Mode,
    pub step: usize,
    pub skips: bool,
    pub is_given_back: bool,
}

/// How busy a shard's lock is, in powers of two, as its owner sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Heat(pub u8);

impl Heat {
    /// Locks per second at which a shard stops being cold.
    const WARM: f32 = 16.0;

    /// The heat of a lock that is taken so often each second, before it is rounded.
    pub fn level(lock_rate: f32) -> f32 {
        ((lock_rate / Self::WARM).max(0.01).log2() + 1.0).max(0.0)
    }
}

/// A statement that an interactive transaction has run, and what its client was told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub statement: Statement,
    pub digest: [u8; 16],
    /// Set while its client has not heard its answer. A replay may then give any other that has this [outline](Answer::outline).
    pub outline: Option<[u8; 16]>,
    /// It has been rolled back, so a replay needs none of its locks.
    pub is_undone: bool,
}

impl Step {
    pub fn is_revised_by(&self, answer: &Answer) -> bool {
        let outline =
            if self.statement.may_draw_afresh() { Answer::outline_without_values } else { Answer::outline };
        self.outline.is_some() && outline(answer) == self.outline
    }
}

/// Where an interactive transaction stands on one shard. An image is named by how many steps had run when it was made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Course {
    pub steps: usize,
    /// The image that it goes on from. After an error or ROLLBACK TO, that is not the latest.
    pub from: usize,
    /// Those that it may yet roll back to, in order.
    pub savepoints: Vec<usize>,
    /// It has taken a lock that others may be waiting for, so it must not be kept waiting behind them.
    pub stops_writers: bool,
}

/// All that one transaction does on one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub shard: ShardId,
    /// To be run again and compared.
    pub earlier: Vec<Step>,
    pub course: Course,
    /// A pin on which all the earlier steps have run. On the same version they need not run again.
    pub ran_on: Option<Token>,
    pub statements: Vec<Statement>,
    /// Whether it may claim a shard that has never had a lease.
    pub creates: bool,
    pub terms: Terms,
    /// The interactive transaction that it belongs to.
    pub interactive: Option<Token>,
    /// For a pin that it leaves.
    pub claim: Option<Claim>,
    #[serde(skip)]
    pub spending: Spending,
}

impl Part {
    /// With nothing to do yet.
    pub fn new(shard: ShardId) -> Self {
        let (earlier, ran_on, statements, terms, interactive, claim) = Default::default();
        Self {
            shard,
            earlier,
            course: Course::default(),
            ran_on,
            statements,
            creates: false,
            terms,
            interactive,
            claim,
            spending: Spending::default(),
        }
    }

    /// Notes what it has spent, if its session wants to know.
    pub fn spend(&self, change: impl FnOnce(&mut sql::Spent)) {
        if self.statements.first().and_then(|it| it.sender.view.as_ref()).is_some_and(|it| it.is_timed) {
            self.spending.change(change);
        }
    }

    pub fn tenant(&self) -> &Arc<str> {
        self.terms.tenant_or(&self.shard.0)
    }

    pub fn all_statements(&self) -> impl Iterator<Item = &Statement> {
        self.earlier.iter().map(|step| &step.statement).chain(&self.statements)
    }

    /// When its last new statement came to its client's node.
    pub fn dated(&self) -> Option<Timestamp> {
        self.statements.last().map(|it| Timestamp::from_micros(it.now.saturating_add(it.elapsed)))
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

    pub fn copies_read(&self) -> impl Iterator<Item = &sql::across::CopyRead> {
        self.all_statements().flat_map(Statement::copies_read)
    }

    /// Whether it has gone by a [copy](crate::shard::copies) of a shared database.
    pub fn reads_copies(&self) -> bool {
        self.copies_read().next().is_some()
    }

    /// Whether its earlier steps have looked for free rows.
    pub fn has_searched(&self) -> bool {
        self.earlier.iter().any(|step| step.statement.has_searched())
    }

    /// The window of a query's rows that it asks for, if that is all that it does.
    pub fn window(&self) -> Option<u32> {
        if let [only] = &self.statements[..] { only.window() } else { None }
    }

    /// Its earlier steps do not count, since a replay leaves their sequences alone.
    pub fn sets_sequence(&self) -> bool {
        self.statements.iter().any(Statement::sets_sequence)
    }

    /// Whether it goes on holding the locks that it takes. A role that may only read takes none.
    pub fn keeps_locks(&self, goal: Goal) -> bool {
        goal == Goal::Pin && self.interactive.is_some() && !self.terms.may_only_read
    }

    /// Reads the one statement of a part that copies a database.
    pub fn copying(&self) -> Result<Copying, SqlError> {
        Copying::parse(&self.statements)
    }

    /// Whether it may keep its shard's writers waiting for slow work. It may not if its role may only read.
    pub fn may_lead(&self) -> bool {
        !self.terms.may_only_read || self.may_write()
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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub parts: Vec<Arc<Part>>,
    /// The part of each statement, in the client's order.
    pub order: Vec<usize>,
    pub goal: Goal,
}

impl Plan {
    /// A plan comes from a peer, so its indexes are checked before they are used.
    pub fn is_sound(&self) -> bool {
        self.order.iter().all(|&part| part < self.parts.len())
    }

    /// The database that it drops, if all else that it does is to the roles. Also a trial of that, which keeps nothing.
    pub fn only_drops(&self) -> Option<(&ShardId, Self)> {
        let is_for_roles = |part: &&Arc<Part>| *part.shard.0 == *front::ROLES_DATABASE;
        let mut others = self.parts.iter().filter(|part| !is_for_roles(part));
        let (Some(part), None, Goal::Commit) = (others.next(), others.next(), self.goal) else { return None };
        let parts = Vec::from_iter(self.parts.iter().filter(is_for_roles).cloned());
        let order = parts.iter().flat_map(|part| &part.statements).map(|_| 0).collect();
        let is_whole = self.parts.iter().all(|part| part.earlier.is_empty());
        matches!(&part.statements[..], [only] if is_whole && sql::drops_database(only, &part.shard.0))
            .then_some((&part.shard, Self { parts, order, goal: Goal::Rollback }))
    }

    /// The databases that it drops if it commits.
    pub fn dropped(&self) -> Vec<&ShardId> {
        let drops = |part: &&Arc<Part>| {
            let mut statements = part.earlier.iter().map(|step| &step.statement).chain(&part.statements);
            self.goal == Goal::Commit && statements.any(|it| sql::drops_database(it, &part.shard.0))
        };
        self.parts.iter().filter(drops).map(|part| &part.shard).collect()
    }

    pub fn may_commit(&self) -> bool {
        self.goal == Goal::Commit && self.parts.iter().any(|part| part.may_write()) || self.sets_sequence()
    }

    /// A `setval` is kept however its transaction ends. In a joint snapshot it only asks for a reservation.
    pub fn sets_sequence(&self) -> bool {
        self.goal != Goal::Pin && self.parts.iter().any(|part| part.sets_sequence())
    }

    /// Whether all that it needs is one moment to read. A write that is rolled back needs more,
    /// since the values that it draws from sequences are kept.
    pub fn only_reads(&self) -> bool {
        self.goal == Goal::Pin || !self.parts.iter().any(|part| part.may_write())
    }
}

/// Small [`Results`] in one piece. They wait for the bucket, by when each of their dozen pieces would have left the
/// processor's cache.
#[derive(Debug, Serialize, Deserialize)]
pub struct Packed(Bytes);

impl Packed {
    /// `None` if they are not small.
    pub fn of(results: &Results) -> Option<Self> {
        postcard::to_slice(results, &mut [0; 2048]).ok().map(|bytes| Self(Bytes::copy_from_slice(bytes)))
    }

    pub fn unpack(&self) -> postcard::Result<Results> {
        postcard::from_bytes(&self.0)
    }
}

/// The results of a part's statements, up to the first error. [`format13`](super::format13) has their form between nodes.
#[derive(Debug, Default)]
pub struct Results {
    pub answers: Vec<Answer>,
    pub error: Option<SqlError>,
    pub revised: Option<Box<Revised>>,
    /// The effects of the statement that failed, or else of COMMIT. A step that failed also says what SKIP LOCKED gave it.
    pub unanswered: Option<Box<Answer>>,
}

/// The new answers of earlier steps, and the seeds of their statements.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revised {
    pub queries: Vec<u64>,
    pub answers: Vec<Answer>,
}

impl Revised {
    pub fn add(&mut self, query: u64, answer: Answer) {
        self.queries.push(query);
        self.answers.push(answer);
    }
}

impl From<Results> for front::Outcome {
    fn from(Results { answers, error, unanswered, revised: _ }: Results) -> Self {
        Self { answers, error, effects: unanswered.and_then(|it| it.effects) }
    }
}

impl Results {
    pub fn add_unanswered(&mut self, later: Answer) {
        match &mut self.unanswered {
            Some(earlier) => {
                earlier.locks = [&earlier.locks[..], &later.locks].concat().into();
                earlier.searches = [&earlier.searches[..], &later.searches].concat().into();
                earlier.add_effects(later.effects);
            }
            None => self.unanswered = Some(later.into()),
        }
    }

    /// For what has no answer.
    pub fn add_effects(&mut self, effects: Box<sql::Effects>) {
        let unanswered =
            self.unanswered.get_or_insert_with(|| Answer::counted(sql::Command::Select, 0).into());
        unanswered.add_effects(Some(effects));
    }

    pub fn take_revised(&mut self) -> impl Iterator<Item = (u64, Answer)> + use<> {
        self.revised.take().into_iter().flat_map(|revised| revised.queries.into_iter().zip(revised.answers))
    }
}
