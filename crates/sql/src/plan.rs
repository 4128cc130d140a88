//! What the typed pass makes of a template: SQLite statements, and what to do with their rows.
//!
//! A plan depends on the catalog, the search path, the template and the arguments' types, and on the values of
//! those that it has [pinned](Pin), and on which policies bind its role. It depends on nothing else: not the database's name, the session, or the data.

use std::sync::Arc;

use catalog::{partition::Router, polymorphic::Routine};
use pages::Text;
use values::{Function, Type, Value};

use crate::{
    Column, Command,
    catalog::{Deferral, ForeignKey, Id},
    locks::Wanted,
    parse::Tree,
    system::Builtin,
};

pub struct Plan {
    /// The type of each argument.
    pub parameters: Vec<Type>,
    /// The arguments whose values shaped the plan, in their order.
    pub pinned: Vec<Pin>,
    /// Worked out before anything else, only for their errors.
    pub constants: Vec<crate::folding::Fold>,
    /// The same, for the constraints of the domains that parameters are declared as.
    pub checks: Vec<Scalar>,
    pub command: Command,
    pub columns: Option<Arc<[Column]>>,
    /// The types of the result's columns.
    pub types: Vec<Type>,
    /// Those that hold an `int2vector` or an `oidvector` as an array, which counts from 0.
    pub from_zero: Vec<usize>,
    /// The columns that a COPY FROM fills.
    pub copied: Option<Arc<[Column]>>,
    /// Of `columns` or `copied`, whichever it has.
    pub fingerprint: u64,
    pub writes: bool,
    /// It counts as a write only because it notifies.
    pub only_notifies: bool,
    /// It reads a table FOR UPDATE or FOR SHARE.
    pub locks_rows: bool,
    /// It does so with SKIP LOCKED or NOWAIT.
    pub probes_locks: bool,
    pub tries_advisory_lock: bool,
    /// The tables that it reads, as often as it does so, with each partition named by its root.
    pub searched: Arc<[Id]>,
    /// It has an aggregate or a window function.
    pub combines_rows: bool,
    /// The locks that it takes on whole tables, besides those for its writes.
    pub table_locks: Vec<Wanted>,
    /// If those are all plain tables of its outermost FROM: each, with the types of its key. The keys follow the result's columns.
    pub locked: Vec<(Id, Vec<Type>)>,
    /// It calls a VOLATILE function that reads a table, and so sees writes that are later than the statement.
    pub reads_afresh: bool,
    pub is_volatile: bool,
    /// It calls a volatile function that is built in.
    pub is_random: bool,
    /// The tables that it reads other than through such a function.
    pub snapshot_reads: Vec<Id>,
    /// Its text holds a constant whose meaning depends on the time zone.
    pub reads_in_zone: bool,
    /// It calls `setval`.
    pub sets_sequence: bool,
    /// It takes a number for a relation, and reads no catalog that the number could come from.
    pub takes_oid: bool,
    pub hidden_catalogs: HiddenCatalogs,
    pub reads_catalogs: bool,
    pub demands: crate::rights::Demands,
    /// The tables that it reads, and those of them that it may still be reading when it calls stored code.
    pub reads: Vec<Id>,
    pub reads_among_calls: Arc<[Id]>,
    /// In how many places it calls stored code, not counting checks and triggers.
    pub call_sites: usize,
    /// In the order of their callees. It may be empty if all calls are in turn.
    pub callers: Arc<[Caller]>,
    pub work: Work,
}

/// What a plan can promise of its calls of one volatile function.
pub struct Caller {
    pub callee: Callee,
    /// How many are for the first row of their query, and so have the same place in any plan.
    pub first_calls: usize,
    /// The calls of one strand come in PostgreSQL's order among themselves, and those of strand 0 also with the statement's own
    /// rows. `None` if its sites are in several.
    pub strand: Option<usize>,
    pub sure: Sure,
    /// Some are made for rows that the statement has yet to give.
    pub is_ahead: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Callee {
    Stored(Id),
    Draw,
    Currval,
    Notify,
}

/// Which of a site's calls PostgreSQL is sure to make too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sure {
    All,
    First,
    None,
    /// It could be planned only by taking the function for a STABLE one, so that may neither write nor be [random](Plan::is_random).
    Steady,
}

/// What it reads of the catalogs through a view or a function, where the session cannot see which database it asks about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HiddenCatalogs {
    None,
    /// The stored query asks what the search path finds.
    ByPath,
    Whole,
    /// The stored query tests a schema's name.
    BySchema,
}

impl Plan {
    /// Whether it, or a member of its WITH, is an INSERT, UPDATE, DELETE or MERGE.
    pub fn changes_rows(&self) -> bool {
        self.all_writes().next().is_some()
    }

    /// The tables whose rows decide what those do: all but that of a plain INSERT.
    pub fn searched_by_writes(&self) -> impl Iterator<Item = Id> {
        self.all_writes().filter(|it| !matches!(it.kind, WriteKind::Insert(_, None))).map(|it| it.table.id)
    }

    fn all_writes(&self) -> impl Iterator<Item = &Write> {
        let (members, last) = match &self.work {
            Work::Steps(members, last) => (&members[..], Some(last)),
            _ => Default::default(),
        };
        let steps = members.iter().map(|it| &it.step).chain(last);
        steps.filter_map(|step| if let Step::Write(write) = step { Some(&**write) } else { None })
    }

    /// For one that reads no table: whether it needs none of what surrounds a statement.
    pub fn is_plain_expression(&self) -> bool {
        !self.writes && !self.is_random && self.call_sites == 0
    }

    /// Whether it makes calls before it comes to the rows that they are for.
    pub fn calls_ahead(&self) -> bool {
        self.callers.iter().any(|it| it.is_ahead || it.sure != Sure::All)
    }

    pub fn holds_tree(&self) -> bool {
        matches!(self.work, Work::Define(_))
    }
}

/// A plan is good only for arguments that have the same [key](Pin::key) as the one it was made for.
pub struct Pin {
    pub argument: usize,
    pub interest: Interest,
    pub made_for: Option<Box<[u8]>>,
}

/// What it is about an argument that matters.
pub enum Interest {
    Value,
    /// Which of these it is, if any.
    Among(Arc<[Box<[u8]>]>),
    /// Whether it is a pattern that begins with plain text.
    Prefix,
    /// Whether it is NULL.
    Presence,
    /// Its value, if that is short.
    Short,
}

const MOST_PINNED_BYTES: usize = 200;

impl Pin {
    pub fn key<'a>(&self, value: Option<&'a [u8]>) -> Option<&'a [u8]> {
        match (&self.interest, value?) {
            (Interest::Value, value) => Some(value),
            (Interest::Among(values), value) => values.iter().any(|it| **it == *value).then_some(value),
            (Interest::Prefix, [] | [b'%' | b'_', ..]) => None,
            (Interest::Prefix | Interest::Presence, _) => Some(&[]),
            (Interest::Short, value) => (value.len() <= MOST_PINNED_BYTES).then_some(value),
        }
    }
}

pub enum Work {
    /// The members of a WITH that writes, each leaving its rows for those after it, then the statement itself.
    Steps(Vec<Member>, Step),
    Define(Arc<Tree>),
    /// These foreign keys, and whether they are now deferred.
    SetConstraints(Vec<Id>, bool),
    Explain(Box<Explained>),
    Do(String),
    Analyze(Vec<Id>),
    /// A channel and a payload.
    Notify(String, String),
    Nothing,
}

pub struct Explained {
    pub plan: Plan,
    /// For EXPLAIN ANALYZE.
    pub runs: bool,
    pub format: crate::plan_format::PlanFormat,
    pub entries: Vec<Labelled>,
}

/// An entry of a FROM, under SQLite's name for it and the client's.
pub struct Labelled {
    pub alias: String,
    pub label: String,
    pub table: Option<Id>,
}

pub struct Member {
    pub step: Step,
    pub types: Vec<Type>,
    /// Whether anything reads its rows.
    pub needed: bool,
    /// Whether it is plain to see when PostgreSQL would first read them. In a join that depends on its plan.
    pub may_wait: bool,
}

pub enum Step {
    Query(Sql),
    Write(Box<Write>),
    Late(Late),
    /// The rows of an interpreted function, for these arguments.
    Call(Routine, Vec<Scalar>),
}

impl Step {
    /// Makes it run its query in the general way, where rows can be counted.
    pub fn analyze(&mut self) {
        let query = match self {
            Self::Query(sql) | Self::Late(Late { rows: Some(LateRows { query: sql, .. }), .. }) => sql,
            Self::Late(_) | Self::Call(..) => return,
            Self::Write(write) => {
                (write.at_once, write.in_place) = (None, None);
                match &mut write.kind {
                    WriteKind::Insert(NewRows::Query(sql, ..), _) => sql,
                    WriteKind::Insert(..) => return,
                    WriteKind::Update(sql, ..) | WriteKind::Delete(sql, ..) | WriteKind::Merge(sql, ..) => {
                        sql
                    }
                }
            }
        };
        query.is_analyzed = true;
    }
}

/// Outputs that are worked out over each row of a query once all have been read, or just once if there is no query.
pub struct Late {
    pub rows: Option<LateRows>,
    pub outputs: Vec<Scalar>,
}

pub struct LateRows {
    pub query: Sql,
    pub types: Vec<Type>,
    /// The parts of WHERE that must see what the outputs of earlier rows have written.
    pub conditions: Vec<Scalar>,
    /// The tables that those and the outputs read. Calls may change any other once the query has ended.
    pub reads: Arc<[Id]>,
    /// The query makes no VOLATILE call, and what follows it needs no snapshot, so other statements may come between rows.
    pub may_wait: bool,
}

/// A SQLite statement. Its k-th parameter is bound to the k-th slot.
#[derive(Clone, Debug)]
pub struct Sql {
    pub text: Text,
    pub slots: Vec<Slot>,
    /// Whether it calls a sequence function.
    pub draws: bool,
    /// Whether a second run may give other rows, or have effects.
    pub is_volatile: bool,
    /// Whether it calls any function of ours, and so may fail.
    pub calls_back: bool,
    /// Whether it calls stored code that is VOLATILE or gives rows.
    pub may_have_effects: bool,
    /// Whether it is the query of a step of an EXPLAIN ANALYZE, which counts its rows.
    pub is_analyzed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Slot {
    Argument(usize),
    /// A value of the row at hand.
    Input(usize, Type),
}

/// An expression over the arguments and the row at hand.
pub enum Scalar {
    Direct(Direct),
    Query(Box<Sql>, Type),
}

impl Scalar {
    pub fn draws(&self) -> bool {
        match self {
            Self::Direct(direct) => direct.draws(),
            Self::Query(sql, _) => sql.draws,
        }
    }
}

/// An expression that is worked out without SQLite, as any can be that reads no table.
#[derive(Clone)]
pub enum Direct {
    Constant(Value),
    Slot(Slot),
    Call(Arc<Function>, Vec<Direct>),
    Builtin(&'static Builtin, Vec<Direct>),
    /// An interpreted function.
    Stored(Arc<Routine>, Vec<Direct>),
    Construct(Construct, Arc<[Direct]>),
}

/// What is no call of a function, mostly because it works out only the operands that it needs.
#[derive(Clone)]
pub enum Construct {
    And,
    Or,
    Not,
    /// `IS TRUE`, `IS FALSE` or `IS NULL`.
    Is(Option<bool>),
    /// `IS NOT DISTINCT FROM`.
    Same(Type),
    /// Each test with its result, and then that of ELSE.
    Case,
    /// A subject, each value that it may equal with its result, and then that of ELSE.
    Match(Type),
    Coalesce,
    NullIf(Type),
    /// A subject, and then the list.
    In(Type),
    /// A subject and an array: ANY if `true` decides, and ALL if `false` does.
    Quantified(Arc<Function>, bool),
}

impl Direct {
    /// Whether each of its parts is sure to be worked out.
    pub fn only_calls(&self) -> bool {
        match self {
            Self::Call(_, arguments) | Self::Builtin(_, arguments) | Self::Stored(_, arguments) => {
                arguments.iter().all(Self::only_calls)
            }
            other => !matches!(other, Self::Construct(..)),
        }
    }

    /// Its value, if `slot` knows those of its slots, it needs nothing else, and it does not fail.
    pub fn immutable_value(&self, slot: &dyn Fn(Slot) -> Option<Value>) -> Option<Value> {
        let all = |operands: &[Direct]| {
            operands.iter().map(|it| it.immutable_value(slot)).collect::<Option<Vec<_>>>()
        };
        let is_immutable = |function: &Function| function.volatility == values::Volatility::Immutable;
        let decide = |decisive, truths: Vec<Value>| values::decide(decisive, truths.into_iter().map(Ok)).ok();
        match self {
            Self::Constant(value) => Some(value.clone()),
            Self::Slot(own) => slot(*own),
            Self::Call(function, arguments) if is_immutable(function) => {
                function.call(&all(arguments)?, &Default::default()).ok()
            }
            Self::Construct(construct, operands) => match (construct, &all(operands)?[..]) {
                (Construct::And, truths) => decide(false, truths.into()),
                (Construct::Or, truths) => decide(true, truths.into()),
                (Construct::Not, [Value::Bool(truth)]) => Some((!truth).into()),
                (Construct::Is(truth), [value]) => Some((*value == Value::from(*truth)).into()),
                (Construct::In(ty), all @ [subject, list @ ..]) if !all.iter().any(Value::is_null) => {
                    Some(list.iter().any(|member| ty.compare(subject, member).is_eq()).into())
                }
                (Construct::Quantified(operator, any), [subject, array]) if is_immutable(operator) => {
                    operator.quantify(subject.clone(), array, *any, &Default::default()).ok()
                }
                _ => None,
            },
            _ => None,
        }
    }

    pub fn height(&self) -> usize {
        match self {
            Self::Constant(_) | Self::Slot(_) => 1,
            // It takes twice as much of the stack.
            Self::Construct(_, operands) => 2 + operands.iter().map(Self::height).max().unwrap_or(0),
            Self::Call(_, arguments) | Self::Builtin(_, arguments) | Self::Stored(_, arguments) => {
                1 + arguments.iter().map(Self::height).max().unwrap_or(0)
            }
        }
    }

    pub fn draws(&self) -> bool {
        match self {
            Self::Constant(_) | Self::Slot(_) => false,
            Self::Construct(_, operands) => operands.iter().any(Self::draws),
            Self::Call(_, arguments) => arguments.iter().any(Self::draws),
            Self::Stored(..) => true,
            Self::Builtin(builtin, arguments) => builtin.draws || arguments.iter().any(Self::draws),
        }
    }
}

pub struct Write {
    pub table: Arc<Writer>,
    pub kind: WriteKind,
    /// Over the row written (or deleted), followed by the columns of FROM or USING.
    pub returning: Option<Vec<Scalar>>,
    /// The views WITH CHECK OPTION that must show each row written, and their conditions over it.
    pub shown_by: Vec<(String, Scalar)>,
    /// If row security binds it.
    pub row_checks: Option<Box<RowChecks>>,
    /// Whether each row may be written as soon as it is known, because nothing here reads the table.
    pub streams: bool,
    /// It is an upsert that reads each earlier member of its WITH that writes its table, and so meets the keys that those leave.
    pub follows_members: bool,
    /// A DELETE that SQLite can do by itself, because nothing has to see its rows.
    pub at_once: Option<Sql>,
    pub in_place: Option<InPlace>,
}

#[derive(Default)]
pub struct RowChecks {
    /// Over new rows.
    pub inserted: Vec<RowCheck>,
    pub updated: Vec<RowCheck>,
    /// Over the old rows that an upsert or a MERGE has come to.
    pub to_update: Vec<RowCheck>,
    pub to_delete: Vec<RowCheck>,
}

pub struct RowCheck {
    pub condition: Scalar,
    pub message: String,
}

/// An UPDATE as one SQLite statement, which asks us for each row's new values as it comes to the row.
pub struct InPlace {
    pub sql: Sql,
    /// The positions of the columns that it hands us. Nothing needs the others, which are taken for NULL.
    pub inputs: Vec<usize>,
    /// Over the old row, for the columns of the assignment.
    pub values: Vec<Scalar>,
    /// Finds all of the row at hand, for an error to show.
    pub whole: Sql,
}

pub enum WriteKind {
    Insert(NewRows, Option<OnConflict>),
    /// The query gives each old row, its assigned values, and what else RETURNING may read.
    Update(Sql, Vec<Type>, Assignment),
    /// The query gives each row, and what else RETURNING may read.
    Delete(Sql, Vec<Type>),
    /// The query gives the row that matched or else NULLs, and then the source's row.
    Merge(Sql, Vec<Type>, Vec<When>),
}

impl WriteKind {
    pub fn adds_one_row(&self) -> bool {
        matches!(self, Self::Insert(NewRows::Values(rows, _), _) if rows.len() == 1)
    }

    /// Whether all its rows are worked out before any meets a BEFORE trigger. See [`Write::streams`].
    pub fn gathers(&self, streams: bool) -> bool {
        !(streams && matches!(self, Self::Insert(NewRows::Values(..) | NewRows::Copy(..), _)))
    }
}

/// A clause of a MERGE. Its scalars are over the rows of that query.
pub struct When {
    pub is_matched: bool,
    pub condition: Option<Scalar>,
    pub then: Then,
}

pub enum Then {
    Insert(Vec<Scalar>),
    Update(Vec<Scalar>, Assignment),
    Delete,
    Nothing,
}

/// Rows to insert. Each list of scalars has one for every column of the table.
pub enum NewRows {
    /// With the order in which a row's columns are worked out, if that matters and is not their own.
    Values(Vec<Vec<Scalar>>, Option<Vec<usize>>),
    /// Over each row of the query.
    Query(Sql, Vec<Type>, Vec<Scalar>),
    /// Over the arguments, taken a row at a time. Then the column that each field is for.
    Copy(Vec<Scalar>, Vec<usize>),
}

pub struct OnConflict {
    /// Positions among the table's unique indexes.
    pub arbiters: Vec<usize>,
    /// It names none, and so means those that only a partition has too.
    pub takes_any_index: bool,
    pub update: Option<Upsert>,
}

/// Its scalars are over the row that is in the way, followed by the row proposed.
pub struct Upsert {
    pub condition: Option<Scalar>,
    pub values: Vec<Scalar>,
    pub assignment: Assignment,
}

/// How to change some columns of one row.
pub struct Assignment {
    pub table: Id,
    pub columns: Vec<usize>,
    /// Its parameters are the new values of `stored`, then the old row's locator.
    pub sql: Text,
    /// `columns`, and `stale`.
    pub stored: Vec<usize>,
    /// The generated columns that read one of `columns`. The others stay as they are, even if they are set to DEFAULT.
    pub stale: Vec<usize>,
}

/// All that is needed to change one table's rows and keep its constraints. A row is a value for each
/// column, dropped ones too, and then the rowid if the table has no primary key.
pub struct Writer {
    pub id: Id,
    /// The search path that it was made for.
    pub path: Vec<Id>,
    pub types: Vec<Type>,
    /// The positions that identify a row.
    pub locator: Vec<usize>,
    /// Those that a foreign key could refer to.
    pub referable: Vec<usize>,
    pub not_null: Vec<usize>,
    pub generated: Vec<(usize, Scalar)>,
    /// By name, which is the order in which PostgreSQL checks them.
    pub checks: Vec<(String, Scalar)>,
    /// Those that call a STABLE function which reads this table, and so must see it as it was before the statement.
    pub early_checks: Vec<(String, Scalar)>,
    /// Whether a check or a generated column reads this table.
    pub reads_itself: bool,
    /// Whether something must see each changed row whole.
    pub is_watched: bool,
    pub published: Option<Box<crate::feed::Published>>,
    pub triggered: Option<Triggered>,
    /// If it is partitioned. All its changes are then [routed](crate::run) to the tables that hold its rows.
    pub router: Option<Router>,
    /// For each table above it, which partition its rows must be routed to.
    pub within: Vec<(Router, Id)>,
    /// See [`Catalog::locked_as`](crate::catalog::Catalog::locked_as).
    pub locked_as: Id,
    pub root: Id,
    pub uniques: Vec<Unique>,
    /// Its own foreign keys.
    pub parents: Vec<Link>,
    /// The foreign keys that refer to it.
    pub children: Vec<Referrer>,
    /// Its parameters are the columns.
    pub insert: Text,
    pub width: usize,
    /// Its parameters are the locator.
    pub delete: Text,
    pub weight: crate::schema::Weight,
}

/// What else is needed for a table that has triggers, or has to do with partitions.
pub struct Triggered {
    pub shape: Arc<crate::variables::Shape>,
    /// Whether one comes before each row, and so may change any column.
    pub edits_rows: bool,
    /// Those of it and its partitions whose WHEN may read a table that the statement changes meanwhile.
    pub judged_ahead: Vec<Id>,
    /// It stands for a view, and so stores nothing.
    pub is_view: bool,
    /// The events whose rows go into transition tables.
    pub captures: Vec<catalog::trigger::Event>,
    /// These store all of a row, or all that no index holds.
    pub whole: Assignment,
    pub unindexed: Assignment,
}

impl Writer {
    pub fn judged_ahead(&self) -> &[Id] {
        self.triggered.as_ref().map_or(&[], |it| &it.judged_ahead)
    }

    pub fn is_edited(&self) -> bool {
        self.triggered.as_ref().is_some_and(|it| it.edits_rows)
    }
}

/// A unique index, or an exclusion constraint.
pub struct Unique {
    pub index: Id,
    /// The indexes of partitioned tables that it is a part of.
    pub part_of: Vec<Id>,
    /// Finds the rows whose keys clash with that of the row at hand.
    pub probe: Sql,
    pub keys: Vec<(Type, Scalar)>,
    /// Whether SQLite would let some of those through.
    pub is_probed: bool,
    pub deferral: Deferral,
}

/// A foreign key, seen from a row of the table that has it.
pub struct Link {
    pub key: ForeignKey,
    /// Whether a value must be cast to be compared with the parent's.
    pub is_cast: bool,
    /// It gives the locator of the parent, which has these types.
    pub parent_exists: Sql,
    pub parent_locator: Vec<Type>,
    /// The table by which locks name the parent's rows.
    pub parent_locked_as: Id,
    pub sibling_exists: Sql,
}

/// A foreign key, seen from a row of the table that it refers to.
pub struct Referrer {
    pub table: Id,
    pub key: ForeignKey,
    pub rows: Sql,
    /// What the key's columns become when the row at hand is the new one, or has been deleted.
    pub on_update: Vec<Scalar>,
    pub on_delete: Vec<Scalar>,
    pub assignment: Assignment,
}
