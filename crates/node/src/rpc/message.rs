//! What nodes say to each other, and to themselves: a request takes the same path either way.

use std::{sync::Arc, time::Duration};

use front::{Reads, Terms, tie_answers};
use pages::{Fork, Logged, Pinned};
use protocol::{
    Cut, Decision, DecisionQuery, DecisionReport, Epoch, Frontier, GroupId, IncarnationId, Position,
    Proposal, Remainder, ShardId, Stored, Term, Timestamp, TxnId,
};
use serde::{Deserialize, Serialize};
use sql::{Answer, Description, Reservation, Shortage, Statement};
use values::SqlError;

use super::{
    arrival::Arriving,
    changes::{Changes, Gathered, GroupsWindow, ShardWindow},
    fleet::{Scan, Scanned},
    news::{News, Poll},
    place::{LOCK_PATIENCE, Place, Wait},
    plan::{Anchor, Claim, Goal, Heat, LockTransfer, Packed, Part, Plan, Results, Token},
    refusal::Refusal,
    shipping::{Shipment, Shipped, Slice, WholeShipment},
    status::NodeStatus,
    testimony::{Symptom, Testimony},
    workload::{Report, Role},
};
use crate::proof::{Counts, Proven};

/// A coordinator's request to run its part on a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bid {
    pub part: Arc<Part>,
    pub goal: Goal,
    /// Names the rehearsal, and then the lock.
    pub hold: Token,
    pub wait: Wait,
    pub coordinator: IncarnationId,
    /// The term that the prepare will probably be in.
    pub term: Option<Term>,
}

/// What comes with a lock, so that a payment needs fewer round trips.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Shortcut {
    /// It is the first of two, and its coordinator is here. Others [may share it](crate::shard::company).
    Share,
    /// It is the last. Unless its owner sees reason to ask first, it stamps the transaction and prepares.
    Prepare(Offer),
}

/// What [`Request::Prepare`] says, as far as the other parts have settled that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub txn: TxnId,
    pub has_failed: bool,
    pub reached: usize,
    pub has_slow_voter: bool,
    pub voters: Vec<IncarnationId>,
    /// For the stamp, if the first lock is shared.
    pub remainder: Option<Remainder>,
}

/// The prepare is durable.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vote {
    pub depends_on: Option<TxnId>,
    /// The positions of the voter's log that the prepare is among.
    pub stored: Stored,
    /// The part ran again after a rewind, and this replaces what it told when it was locked.
    pub rerun: Option<Box<Results>>,
}

/// When a step's answers may be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reveal {
    pub early: Early,
    /// Anything, once the pinned version is settled and confirmed. Not so if the client has
    /// seen another shard, at another moment.
    pub when_settled: bool,
}

/// What may be given at once. The first two have the bytes of format 13's flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Early {
    Nothing,
    /// A write's non-zero count.
    Counts,
    /// Provisional answers. Any that needs a proof is withheld. From format 14.
    Anything,
}

/// What an interactive transaction's statements run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StartPoint {
    /// A version of the present, which is then pinned.
    Tip,
    /// The very newest, for a step that has found its rows to be [out of date](Refusal::Outdated).
    Newest,
    /// The pinned version itself.
    Pinned,
    /// What its earlier steps made of that.
    Overlay,
}

/// Something for a shard's owner to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    Run(Arc<Part>, Goal),
    /// Given to the owner that [should coordinate](crate::txn::locking::Locking::coordinating).
    Coordinate(Arc<Plan>),
    /// Run the part with no lock, and keep the result for the `Lock` that follows.
    Rehearse(Bid),
    /// Run the part under the shard's lock, and keep that until the prepare.
    Lock(Bid, Place),
    /// Only open the shard.
    Open,
    /// Begins a joint snapshot.
    Frontier,
    /// Pins this shard's version of a joint snapshot.
    Pin {
        pin: Token,
        cut: Cut,
        claim: Claim,
        reads: Reads,
    },
    Step {
        part: Arc<Part>,
        pin: Token,
        start_point: StartPoint,
        reveal: Reveal,
    },
    /// Give another window of the rows of a step on this pin.
    Window(Arc<Part>, Token),
    /// Make a pin again that an earlier owner had.
    Repin {
        part: Arc<Part>,
        pin: Token,
        anchor: Anchor,
        has_written: bool,
    },
    Describe {
        statement: Arc<Statement>,
        terms: Terms,
        pin: Option<Token>,
        /// Whether a [`Reply::Forecast`] will do.
        early: bool,
    },
    Exists,
    /// Run the part as of this moment, and keep nothing.
    ReadPast(Arc<Part>, Timestamp),
    Existed(Timestamp),
    Changes(ShardWindow),
    /// CREATE DATABASE with a template.
    Copy(Arc<Part>),
    /// Fork this shard for that statement.
    Lend(Arc<Part>),
    /// Say whether our pin came in time for the fork that was lent as of this moment.
    Vouch(Timestamp, Pinned),
    /// Fork this shard as of `moment`, unless its last change by then was at `known`.
    BackUp {
        part: Arc<Part>,
        moment: Timestamp,
        known: Timestamp,
    },
    /// For [`front::Backend::revision`].
    Revision,
    /// Publish a snapshot in the current epoch. If `fresh`, one with every commit so far.
    Snapshot {
        fresh: bool,
    },
    /// Commit a part that is this shortage's reservation.
    Reserve(Arc<Part>, Box<Shortage>),
    /// Open the shard, or else a stand-in that can only be dropped.
    OpenToDrop,
    /// Reply once a successor needs no snapshot of a database that has been dropped. From format 13.
    SecureDrop,
    /// As `Rehearse`, but take [firm passes](crate::shard::row_locks), and keep those of the last such call. From format 13.
    Insist(Bid),
    /// In a standby, append those of the primary's changes that the shard lacks. From format 14.
    Apply(Arc<[Shipped]>),
    /// Give a copy of this shared database. The caller has the pages of the version with this stamp. From format 14.
    Share(Option<Timestamp>),
    /// Reply once this pin's version is settled and confirmed. From format 14, as is the next.
    Prove(Token),
    /// Reply once every joint snapshot holds that version, unless it is rewound.
    AwaitEffect(Token),
    /// From format 15.
    LockAnd(Bid, Place, Shortcut),
}

impl Task {
    /// For a plan that has parts.
    pub fn of(plan: &Arc<Plan>) -> Self {
        match &plan.parts[..] {
            [only] if plan.goal != Goal::Pin => Self::Run(only.clone(), plan.goal),
            _ => Self::Coordinate(plan.clone()),
        }
    }

    /// The terms of the transaction that it begins, if any. Only such work is held back under overload, since what has
    /// begun is worth finishing.
    pub fn begins(&self) -> Option<&Terms> {
        match self {
            Self::Run(part, ..) if part.course.stops_writers => None,
            Self::Coordinate(plan) if plan.parts.iter().any(|part| part.course.stops_writers) => None,
            Self::Run(part, ..)
            | Self::ReadPast(part, _)
            | Self::Copy(part)
            | Self::BackUp { part, .. }
            | Self::Step { part, start_point: StartPoint::Tip, .. } => Some(&part.terms),
            Self::Coordinate(plan) => Some(&plan.parts.first()?.terms),
            _ => None,
        }
    }

    /// Whether it may answer from a version of the present without taking the shard's lock.
    pub fn reads_present(&self) -> bool {
        match self {
            Self::Step { start_point, .. } => matches!(start_point, StartPoint::Tip | StartPoint::Newest),
            Self::Describe { terms, .. } => terms.as_of.is_none(),
            Self::Repin { anchor, .. } => anchor.moment.is_none(),
            _ => matches!(self, Self::Run(..) | Self::Frontier),
        }
    }

    /// Whether a client's statements would run on the present.
    pub fn runs_in_present(&self) -> bool {
        match self {
            Self::Step { part, .. } => part.all_statements().next().is_some(),
            Self::Run(..) | Self::Coordinate(_) | Self::Copy(_) | Self::Reserve(..) => true,
            Self::Lock(..) | Self::LockAnd(..) => true,
            _ => false,
        }
    }

    /// The latest time of day that its client's node has given to the new statements of its first part.
    pub fn dated(&self) -> Option<Timestamp> {
        match self {
            Self::Run(part, ..) | Self::Step { part, .. } => part.dated(),
            Self::Coordinate(plan) => plan.parts.first()?.dated(),
            _ => None,
        }
    }

    /// What its deadline leaves for its shard to be opened. A lock must not wait for that, and a plan opens all its shards together.
    pub fn patience_for_opening(&self, left: Duration) -> Option<Duration> {
        match self {
            Self::Lock(bid, place) | Self::LockAnd(bid, place, _)
                if !(bid.wait.is_first() && place.leads) =>
            {
                None
            }
            Self::Coordinate(..) => None,
            Self::Lock(bid, _) | Self::Rehearse(bid) | Self::Insist(bid) => Some(bid.wait.patience.min(left)),
            _ => Some(left),
        }
    }

    /// Whether it may be sent again though the first may yet arrive. A step changes its overlay, and
    /// even a transaction that is rolled back may set a sequence.
    pub fn is_repeatable(&self) -> bool {
        match self {
            Self::Step { .. } | Self::Reserve(..) | Self::Copy(_) => false,
            // The transaction may have moved on by the time that the first arrives.
            Self::Repin { .. } | Self::LockAnd(..) => false,
            Self::Changes(_) | Self::SecureDrop | Self::Insist(_) | Self::Apply(_) => true,
            Self::Window(..) | Self::Share(_) | Self::Prove(_) | Self::AwaitEffect(_) => true,
            Self::Run(part, ..) => !part.may_write(),
            Self::Coordinate(plan) => {
                plan.goal == Goal::Pin || !plan.parts.iter().any(|part| part.may_write())
            }
            Self::Open | Self::OpenToDrop | Self::Frontier | Self::Pin { .. } | Self::Snapshot { .. } => true,
            Self::Describe { .. } | Self::Exists | Self::ReadPast(..) | Self::Existed(_) | Self::Revision => {
                true
            }
            Self::Rehearse(_) | Self::Lock(..) | Self::Lend(_) | Self::Vouch(..) | Self::BackUp { .. } => {
                true
            }
        }
    }

    /// Whether losing its reply leaves the outcome unknown.
    pub fn may_commit(&self) -> bool {
        match self {
            Self::Run(part, Goal::Commit) => part.may_write(),
            Self::Run(part, ..) => part.sets_sequence(),
            Self::Reserve(_, shortage) => shortage.sets(),
            Self::Coordinate(plan) => plan.may_commit(),
            Self::Copy(_) => true,
            Self::Changes(_) | Self::SecureDrop | Self::Insist(_) | Self::Apply(_) => false,
            Self::Step { .. } | Self::Window(..) | Self::Repin { .. } | Self::Share(_) => false,
            Self::Prove(_) | Self::AwaitEffect(_) | Self::LockAnd(..) => false,
            Self::Open | Self::OpenToDrop | Self::Frontier | Self::Pin { .. } | Self::Snapshot { .. } => {
                false
            }
            Self::Describe { .. } | Self::Exists | Self::ReadPast(..) | Self::Existed(_) | Self::Revision => {
                false
            }
            Self::Rehearse(_) | Self::Lock(..) | Self::Lend(_) | Self::Vouch(..) | Self::BackUp { .. } => {
                false
            }
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// With `resolve`, the callee may not redirect by its hints: it must find the owner in the bucket, or become it.
    Owner {
        shard: ShardId,
        task: Task,
        /// What its [deadline](super::deadline) leaves.
        patience: Duration,
        creates: bool,
        resolve: bool,
    },
    Prepare {
        hold: Token,
        txn: TxnId,
        stamp: Timestamp,
        goal: Goal,
        /// How many of the part's statements come no later than the transaction's first error.
        reached: usize,
        /// Whether the coordinator waits longer than usual for the votes.
        has_slow_voter: bool,
        voters: Arc<[IncarnationId]>,
    },
    /// Be my sequencer. The term must have this number, or a higher one.
    Term {
        least: u64,
    },
    Inquire(DecisionQuery),
    /// Which of these transactions has your sequencer not listed?
    Unlisted(Vec<TxnId>),
    /// This node's log has been sealed, so list none of its votes in this term of yours.
    Dismiss(Term, IncarnationId),
    /// How far have you heard that this term is stored?
    Heard(Term),
    /// Recover this dead node's log on behalf of all of us.
    RecoverLog(IncarnationId),
    Status {
        shards: usize,
    },
    Sessions(front::Inquiry),
    Listen(Box<Poll>),
    Changes(Box<GroupsWindow>),
    /// Capture changed rows, or not, as the newest retention record says.
    Capture,
    /// Bring your clock up to date. The reply carries it, as every frame does.
    Time,
    /// Name a moment that holds every commit so far, and fix which names had a history then.
    Moment,
    /// Show that you reach the bucket, and would take a group.
    Confirm,
    /// These groups hash to you, and this node holds them. Not a notice, as a new link would drop that.
    Holding(IncarnationId, Vec<GroupId>),
    /// These locks hold on a shard, if you are its owner in this epoch.
    Inherit(ShardId, Epoch, Vec<LockTransfer>),
    /// Which of this group's names hold a database?
    Catalog {
        group: GroupId,
        survey: Survey,
        resolve: bool,
    },
    /// Which of these claims of yours have ended?
    Ended(Vec<Token>),
    /// May a group of yours still come to this node, which is leaving? From format 13 on.
    MayGive(IncarnationId),
    /// What is your part in the map? From format 14.
    Role,
    /// From a shipper: the deltas of all databases after this moment, for about so long. From format 14, as is the next.
    Ship(Timestamp, Duration),
    /// An owner's part of that.
    Deltas(Box<GroupsWindow>),
    /// Read a fleet table in these groups, each with whether to resolve its owner. From format 14.
    Scan(Arc<Scan>, Vec<(GroupId, bool)>),
    /// Get ready for this shard, which we mean to hand to you. From format 14.
    Expect(Box<Arriving>),
    /// Stop using your copy of this shared database, and reply once all that went by it has settled. From format 14.
    Recall(ShardId),
    /// From format 14.
    Order(Ordering),
    /// Reply once most of your share of the databases is open, if every node has just restarted. From format 15.
    Reopened,
    /// As `Ship`, for some of the groups. From format 15.
    ShipSlice(Timestamp, Duration, Slice),
    /// As `Scan`, for one that [keeps answers](sql::across::Gather::keeps_answers). From format 15.
    ScanForAnswers(Arc<Scan>, Vec<(GroupId, bool)>),
    /// As `Expect`, for a shard that has stopped, with the pages of its last snapshot. From format 15.
    ExpectNow(Box<Arriving>),
}

/// The waves that give a moment its [place in the order](crate::cluster::ordering).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Ordering {
    /// With a name for the pause, and the longest that it may last.
    Pause(u64, Duration),
    Tell(Timestamp),
    Resume(u64),
}

impl Request {
    /// A task that has yet to wait for anything, and creates no shard.
    pub fn for_owner(shard: &ShardId, task: Task, resolve: bool) -> Self {
        Self::Owner { shard: shard.clone(), task, patience: LOCK_PATIENCE, creates: false, resolve }
    }

    /// Whether it is a whole transaction on one shard.
    pub fn is_for_lane(&self) -> bool {
        matches!(self, Self::Owner { task: Task::Run(..), .. })
    }

    /// Whose work it is, unless it is the cluster's own.
    pub fn tenant(&self) -> Option<&Arc<str>> {
        let Self::Owner { shard, task, .. } = self else { return None };
        match task {
            Task::Run(part, ..)
            | Task::Lock(Bid { part, .. }, _)
            | Task::LockAnd(Bid { part, .. }, ..)
            | Task::Rehearse(Bid { part, .. })
            | Task::Insist(Bid { part, .. }) => Some(part.tenant()),
            Task::Step { part, .. } | Task::Reserve(part, _) | Task::ReadPast(part, _) => Some(part.tenant()),
            Task::Copy(part) | Task::Lend(part) | Task::Repin { part, .. } => Some(part.tenant()),
            Task::Window(part, _) => Some(part.tenant()),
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
    /// With the transaction, if that has ended and may have held locks.
    Unpin(Token, Option<Token>),
    /// These steps on a pin have been rolled back, so their locks end.
    Unlock {
        pin: Token,
        transaction: Token,
        shard: ShardId,
        steps: std::ops::Range<usize>,
    },
    /// With the position after the last that its term is known to have stored.
    Decided(TxnId, Decision, Position),
    Propose(Proposal),
    /// The final copy of a term, as it is stored.
    Sealed(Arc<protocol::Sealed>),
    Testimony(Arc<Testimony>),
    /// The group's next lease names this node.
    HandedOver(GroupId, IncarnationId),
    /// The judge has given this node up.
    Replaced(IncarnationId, Symptom),
    /// A client wants this shard of a suspect's, which you would inherit.
    Wanted(IncarnationId, ShardId),
    /// A hint to read the retention record again, so that a shorter retention frees its history soon.
    RetentionChanged,
    /// You would succeed us, and this is the newest snapshot.
    StandBy(ShardId, Box<pages::Head>),
    /// Nodes keep falling silent and coming back.
    Unsteady,
    /// Its sequencer has just begun it.
    Opened(Term),
    /// The bucket refuses this node's heartbeats, but has just taken a write to its log. From format 13.
    Alive(IncarnationId),
    /// For the writer of the map. From format 14.
    Workload(IncarnationId, Arc<Report>),
    /// A hint to list the maps. From format 14.
    MapChanged,
    /// The writer of the map asks for a term to follow this one, whose sequencer keeps stalling. From format 14.
    Succeed(Term),
    /// The term that was begun for that reason. From format 14.
    Succeeded(Term),
    /// The lease that a handover has just stored for us. From format 14.
    Leased(Box<protocol::Directory>),
    /// The first in line cannot reach a standby's bucket, or its primary's. From format 15.
    LookAtOtherRegions,
}

/// Whether a shard holds a database. If two of these are equal, it did not change between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Existence {
    pub exists: bool,
    pub epoch: Epoch,
    /// How often a database has been created or dropped there in this epoch.
    pub changes: u64,
    /// Only as of a moment: the stamp of its last change of any kind, unless it has had another since.
    pub changed_at: Option<Timestamp>,
}

/// When a list of databases is to be true.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Survey {
    Present {
        /// The node then adds no name for so long, which lets the next list agree with this one.
        new_names_wait: Duration,
        /// If this is still the group's, the reply has no names.
        known: Option<Edition>,
        /// Its newest directory and the size of that, if it has been listed for this survey.
        listed: Option<(protocol::keys::DirectoryKey, u64)>,
    },
    At(Timestamp),
}

/// While a group has the same, none of its databases has been created or dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edition {
    /// With a count of its holder's.
    Held(Epoch, u64),
    /// It is as this epoch will begin.
    Unclaimed(Epoch),
}

pub type Listed = Vec<(ShardId, Existence)>;

/// The names that hold a database. Sorting by their first bytes first saves a cache miss for each comparison.
pub fn existing(listed: Listed) -> std::collections::BTreeSet<ShardId> {
    let mut names = Vec::from_iter(listed.into_iter().filter_map(|(name, it)| it.exists.then_some(name)));
    let start = |name: &ShardId| std::array::from_fn(|at| name.0.as_bytes().get(at).copied().unwrap_or(0));
    names.sort_by_cached_key(|name| u128::from_be_bytes(start(name)));
    names.into_iter().collect()
}

/// What a shard held at a moment.
#[derive(Serialize, Deserialize)]
pub struct Forked {
    pub moment: Timestamp,
    pub fork: Fork,
    /// At the lender, until it has been sent.
    #[serde(skip)]
    pub _reservation: Option<Reservation>,
}

impl std::fmt::Debug for Forked {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Forked({:?}, {} bytes)", self.moment, self.fork.size_in_bytes())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Results(Proven<Results>),
    /// The same, until it reaches its caller.
    Packed(Proven<Packed>),
    /// With the pin of each part.
    Pinned(Proven<Results>, Vec<Token>),
    /// The same, for an interactive transaction.
    Anchored(Proven<Results>, Vec<(Token, Anchor)>),
    Described(Proven<Result<Description, SqlError>>),
    Exists(Proven<Existence>),
    Catalog(Proven<Listed>, Option<Edition>),
    Forked(Proven<Box<Forked>>),
    /// `None` if the backup has that version. The moment is that of its last change.
    BackedUp(Proven<Option<Box<Forked>>>),
    /// Each notification had settled before it was published.
    News(News),
    Changes(Proven<Box<Changes>>),

    // What a client may hear without a proof.
    /// Only counts, which nothing vouches for yet.
    Early(Counts, Anchor),
    /// The types of a statement that an interactive transaction is about to run. Running it checks them.
    Forecast(Description),
    /// Values of a sequence that nobody else will get, whatever becomes of this version.
    Reserved(Answer),

    // What no client hears.
    /// What a part gave under its lock. The coordinator's decision will be the proof.
    /// With the term of the undecided prepare that it ran on, if there is one.
    Locked(Results, Option<Term>),
    /// The answers would reveal a second shard.
    Withheld,
    /// The pin has not kept the image that the step was to go on from.
    Forgotten,
    Frontier(Frontier),
    /// Whether the version that the cut names could be pinned.
    Cut(bool),
    /// `None` if the sequencer cannot say.
    Unlisted(Option<Vec<TxnId>>),
    /// What the voter's listed votes have said of its log. `None` if the sequencer cannot say.
    Dismissed(Option<Stored>),
    /// The position after the last.
    Heard(Position),
    Vote(Vote),
    /// A hint, which no client is told.
    Revision(u128),
    Sessions(front::Report),
    Term(Term),
    /// The term that the request names, or would be given, can commit nothing more.
    Sealed(Term),
    Report(DecisionReport),
    Snapshot(Epoch),
    Published(Box<pages::Head>),
    /// With the retention.
    Moment(Timestamp, Duration),
    LogRecovered {
        point: u64,
    },
    Status(Box<NodeStatus>),
    /// How long the part took if it is slow, and otherwise zero.
    Rehearsed(Duration),
    Done,
    Ended(Vec<Token>),
    MayGive(bool),
    Role(Role),
    Shipment(Box<WholeShipment>),
    Deltas(Proven<Box<Gathered<(ShardId, Logged)>>>),
    Scanned(Proven<Box<Scanned>>),
    /// A version's stamp, and its pages unless the caller has them. `None` if the database is not shared.
    Shared(Option<Proven<(Timestamp, Option<bytes::Bytes>)>>),
    /// From format 14.
    Work(Box<front::Work>),
    /// A client hears these without a proof, since it has agreed not to act on them before its transaction ends. From format 14.
    Provisional(Results, Anchor),
    /// From format 15.
    Slice(Box<Shipment>),
    /// A standby has only a stand-in for the database, for this reason. From format 15.
    LeftOut(String),
    /// As `Locked`, for a lock that may be shared. The stamp must have this remainder. From format 15, as is the next.
    LockedInCompany(Results, Option<Term>, Remainder),
    /// The offer was taken. Its [`Request::Prepare`] only asks for the vote.
    Stamped(Results, Timestamp),
}

impl Reply {
    pub fn unpack(self) -> Result<Self, Refusal> {
        match self {
            Self::Packed(packed) => packed.unpack().map(Self::Results).map_err(Refusal::unexpected),
            other => Ok(other),
        }
    }

    /// Keeps `reservation` for as long as its answers are in memory.
    pub fn tie(&mut self, reservation: Reservation) {
        match self {
            Self::Results(results) | Self::Pinned(results, _) | Self::Anchored(results, _) => {
                results.tie(reservation)
            }
            Self::Locked(results, _)
            | Self::LockedInCompany(results, ..)
            | Self::Stamped(results, _)
            | Self::Provisional(results, _) => tie_answers(&mut results.answers, reservation),
            _ => {}
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Response {
    pub result: Result<Reply, Refusal>,
    pub heat: Option<Heat>,
}

/// How busy a node is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The percentage of its capacity that its work needs.
    pub strain: u16,
    /// The milliseconds for which its takeovers are queueing for the bucket.
    pub takeover_wait: u16,
    /// The milliseconds that it would take, at least, to store a decision.
    pub decision_lag: u16,

    pub is_sequencer: bool,
}

impl Load {
    pub fn lag(self) -> Duration {
        Duration::from_millis(self.decision_lag.into())
    }
}
