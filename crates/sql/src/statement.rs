//! A statement as it travels from a session to its database's owner.
//!
//! # Templates
//!
//! The scanner turns a client's text into a template and arguments. The template is one statement
//! in PostgreSQL's dialect, with two changes that make it the same for every database and for most
//! values, so that its plan is made once:
//!
//! - The database's name is gone wherever it qualified a name, and the schema's is there: `m1.t` is `public.t`.
//!   A name in a string stays as the client wrote it, and so does the one in CREATE or DROP DATABASE.
//! - In SELECT, VALUES, INSERT, UPDATE and DELETE, a number or string may be lifted into an
//!   argument wherever the grammar allows a parameter. That excludes `numeric(12, 2)` and
//!   `ESCAPE '!'`. Ours allows `DATE $1` and `INTERVAL $1`. Lifting never changes the meaning: where a
//!   literal's value shapes the plan (`ORDER BY 1`, `nextval('s')`, a partial index), the planner
//!   looks at it, and the plan is used for that value only.
//!
//! `$k` is the k-th argument. A client's parameters keep their numbers, and literals follow them.
//!
//! `COPY t (a, b) FROM STDIN` is a template too. Its arguments are the fields, row after row, or one NULL for each row if it fills no column.
//! Describing it gives the columns' types as its parameters.

use std::{borrow::Cow, sync::Arc, time::Duration};

use bytes::{BufMut, BytesMut};
use catalog::{
    Catalog, Namespace, PUBLIC_ID, STORED_PATH,
    namespace::{PUBLIC, Path},
    temporary::Hold,
};
use serde::{Deserialize, Serialize};
use values::{Env, Phase, Type, Value};

use crate::{
    CurrentValues, Naming, Privileges, Staging,
    database::{DatabaseId, IDENTIFY, PROBE, STILL_ABSENT},
    locks::Searched,
    oids::Oid,
    sequence::Grants,
    steering::Steering,
};

/// In a template, `(parameter, NULL::type)` stands for a parameter that PREPARE gave a database's own type.
pub const DECLARED: &str = "bucketbound_declared";
/// What the wire protocol can carry.
pub const MAX_PARAMETERS: usize = u16::MAX as usize;

/// One statement with its arguments. It holds everything that its answer depends on besides the
/// image, so running it again on the same image gives the same answer and the same bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub template: Arc<str>,
    pub arguments: Arguments,
    pub effect: Effect,
    pub if_writes: IfWrites,
    /// The audit log has not heard that its stored code may define or truncate, so that must [ask](crate::asking::Wants::AUDIT).
    pub is_unaudited: bool,
    pub steering: Steering,
    pub sender: crate::asking::Sender,
    /// `now()`, in microseconds since 1970.
    pub now: i64,
    /// Microseconds from then until this statement came.
    pub elapsed: i64,
    /// Seeds `random()` and `gen_random_uuid()`. Must differ from statement to statement.
    pub seed: u64,
    /// The key of those draws, so that `gen_random_bytes()` can make keys too. It is never stored.
    pub secret: [u8; 32],
    /// `None` stands for the defaults.
    pub settings: Option<Arc<Settings>>,
    pub naming: Naming,
    /// The one database that its sender's grant is for. On any other of that name it fails before it is
    /// planned, in a replay too. `None` if the sender may use whichever database has the name.
    pub confined_to: Option<DatabaseId>,
    /// What its sender may do there.
    pub privileges: Privileges,
    /// Its sender, unless that is `postgres`.
    pub role: Option<Arc<crate::Principal>>,
    /// Inside a READ ONLY transaction, where a write is error 25006.
    pub read_only: bool,
    /// Its transaction has written as a replica, or turned triggers off or on, and so may have stored orphans.
    pub follows_unchecked_write: bool,
    /// It is the query of a cursor FOR UPDATE, or a write while one is open. Its answer [lists](crate::Answer::listed_rows) the rows.
    pub lists_rows: bool,
    /// Its `statement_timeout`. The engine has no clock, so it [tells](crate::RunOptions::progress) its caller.
    pub timeout: Option<Duration>,
    pub result_formats: Formats,
    /// The [fingerprint](crate::Column::fingerprint) of the columns that the client was told of, by
    /// which it reads the result or has written the rows of a COPY. If the statement now has others, it
    /// fails before it runs.
    pub expected_columns: Option<u64>,
    /// The types that its parameters were found to have, while nothing vouches for that. They are inferred
    /// again, and if they come out otherwise it fails before it runs.
    pub expected_parameters: Option<Box<[u32]>>,
    /// It is planned and held to the expected types, and not run.
    pub only_checks_types: bool,
    /// For a query of `pg_database` or `pg_db_role_setting`.
    pub databases: crate::ListedDatabases,
    /// For a query of `pg_roles`: those besides the administrator, whether each may log in, and its connection limit.
    pub roles: Option<Arc<[crate::ListedRole]>>,
    /// For a query of `pg_stat_activity` or `pg_locks`.
    pub sessions: Option<Arc<crate::Sessions>>,
    pub(crate) grants: Option<Box<Grants>>,
    /// For a COPY FROM.
    pub piece: Piece,
    /// How many savepoints its transaction had made before it.
    pub savepoint: u32,
    pub flow: Flow,
}

/// What a statement does in its transaction's program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    /// If it fails, that is the end.
    Run,
    /// It has failed before, and its transaction went on. Its error is its [answer](crate::Answer::failed).
    Failed,
    /// It undoes the statements from the first that has its `savepoint`, or a later one.
    RollBack,
}

/// Which of a COPY's rows a statement stands for, or which part of a definition's work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// Its arguments, which the next statement continues. Foreign keys are not due yet.
    Early,
    Last,
    /// All of them, which have been set aside in the database.
    Staged(Staging),
    Slice(crate::Slice),
    /// Some of a query's rows: see [`window`](crate::window).
    Window {
        number: u32,
        least_rows: u32,
    },
    /// All of a query's rows, for a statement of [another database](crate::across). From format 14.
    Part {
        most_bytes: u32,
    },
}

/// What a statement may do, as far as its words tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// A query that mentions neither INSERT, UPDATE nor DELETE (FOR UPDATE aside), and calls neither
    /// `nextval` nor `setval`. The engine refuses it if it would write after all.
    Read,
    Write,
    /// A write that calls `setval`. It takes effect even if its transaction fails, so it may not be run
    /// again: that would take the sequence back over values that others have drawn since.
    SetSequence,
    CreateDatabase,
    /// CREATE DATABASE with a TEMPLATE, whose name is the last argument. See [`Copying`](crate::Copying).
    CopyDatabase,
}

/// What becomes of a read that turns out to call a function which writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfWrites {
    /// Its session has not readied it as a write.
    Refuse,
    /// The run stops with [`Stop::Needs`](crate::Stop::Needs).
    Ask,
}

/// The session's settings that answers depend on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// `session_user`.
    pub user: String,
    /// What the session has found of each name that the statement may use for a role.
    pub named_roles: Vec<(String, Option<crate::Actor>)>,
    /// The owners of its database's views and functions as they stand now, and the dropped roles that it names, by their keys.
    pub definers: Option<Arc<[crate::Actor]>>,
    /// `row_security` is off, so a statement fails if a policy would bind it.
    pub wants_every_row: bool,
    pub time_zone: String,
    /// The time zone in which the statement was prepared, if that was another.
    pub prepared_in: Option<(String, values::DateOrder)>,
    pub date_order: values::DateOrder,
    /// For a COPY, where its rows stood in the client's file.
    pub lines: crate::Lines,
    pub export: Option<crate::scan::Export>,
    /// What SET CONSTRAINTS ALL last said in this transaction. It ran on one database, but it holds for the
    /// keys of the others too, and for keys that are made later.
    pub all_deferred: Option<bool>,
    /// `session_replication_role` is `replica`.
    pub ignores_foreign_keys: bool,
    /// `check_function_bodies` is off.
    pub trusts_function_bodies: bool,
    /// The schemas that unqualified names are looked for in, unless they are the default ones.
    pub search_path: Option<Vec<String>>,
    /// The application's own, such as `app.actor`, for stored code to read. `None` if they are too large to travel.
    pub own: Option<Vec<(String, String)>>,
    /// `IntervalStyle` is `iso_8601`.
    pub iso_intervals: bool,
    /// What the session's temporary tables in this database are held by.
    pub temporary: Option<Hold>,
    /// That hold is older than any version that the statement may run on, so one that lacks it has lost it.
    pub expects_hold: bool,
}

impl Settings {
    /// While it is off, a replica's rows are not held to checks. It travels among the [application's own](Self::own).
    pub const REPLICA_CHECKS: &str = "bucketbound.replica_checks";

    /// It travels in the same way, and only from a standby's sessions.
    pub const IN_HOT_STANDBY: &str = "in_hot_standby";

    pub(crate) fn skips_checks(&self) -> bool {
        let is_off = |(name, value): &(String, String)| name == Self::REPLICA_CHECKS && value == "off";
        self.ignores_foreign_keys && self.own.iter().flatten().any(is_off)
    }

    /// Of the parts whose length a client chooses.
    pub fn size_in_bytes(&self) -> usize {
        let zones = self.time_zone.len()
            + self.prepared_in.as_ref().map_or(0, |(zone, _)| zone.len())
            + self.lines.size_in_bytes();
        let own = self.own.iter().flatten().flat_map(|(name, value)| [name, value]);
        zones
            + size_of_strings(
                self.search_path
                    .iter()
                    .flatten()
                    .chain(own)
                    .chain(self.export.iter().flat_map(|it| &it.quoted)),
            )
    }

    /// Empty ones do not count, so RESET makes room. The session bounds their number.
    pub fn set_own(&mut self, name: &str, value: &str) {
        const MAX_BYTES: usize = 4 << 10;
        self.remove_own(name);
        self.own.take_if(|own| {
            own.push((name.into(), value.into()));
            let filled = own.iter().filter(|(name, value)| !value.is_empty() && name != crate::EverSet::NAME);
            size_of_strings(filled.flat_map(|(name, value)| [name, value])) > MAX_BYTES
        });
    }

    pub fn remove_own(&mut self, name: &str) {
        self.own.iter_mut().for_each(|own| own.retain(|(other, _)| other != name));
    }
}

fn size_of_strings<'a>(strings: impl Iterator<Item = &'a String>) -> usize {
    strings.map(|string| size_of::<String>() + string.len()).sum()
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            user: "postgres".into(),
            named_roles: Vec::new(),
            definers: None,
            wants_every_row: false,
            time_zone: "UTC".into(),
            prepared_in: None,
            date_order: Default::default(),
            lines: Default::default(),
            export: None,
            all_deferred: None,
            ignores_foreign_keys: false,
            trusts_function_bodies: false,
            search_path: None,
            own: Some(Vec::new()),
            iso_intervals: false,
            temporary: None,
            expects_hold: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Text,
    Binary,
}

/// How the client wants its result columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Formats {
    All(Format),
    /// Error 08P01 unless there is one for each column.
    Each(Arc<[Format]>),
}

impl Formats {
    pub fn of(&self, column: usize) -> Format {
        match self {
            Self::All(format) => *format,
            Self::Each(formats) => formats.get(column).copied().unwrap_or(Format::Text),
        }
    }
}

impl Statement {
    /// A statement at time zero with default settings and results in text.
    pub fn new(template: Arc<str>, arguments: Arguments, effect: Effect) -> Self {
        Self {
            template,
            arguments,
            effect,
            if_writes: IfWrites::Refuse,
            is_unaudited: false,
            steering: Steering::None,
            sender: Default::default(),
            now: 0,
            elapsed: 0,
            seed: 0,
            secret: [0; 32],
            settings: None,
            naming: Naming::default(),
            confined_to: None,
            privileges: Privileges::all(),
            role: None,
            read_only: false,
            follows_unchecked_write: false,
            lists_rows: false,
            timeout: None,
            result_formats: Formats::All(Format::Text),
            expected_columns: None,
            expected_parameters: None,
            only_checks_types: false,
            databases: Default::default(),
            roles: None,
            sessions: None,
            grants: None,
            piece: Piece::Last,
            savepoint: 0,
            flow: Flow::Run,
        }
    }

    /// Where its unqualified names are looked for.
    pub fn path(&self, catalog: &Catalog) -> Path {
        self.path_for(catalog, self.role.as_ref().map_or("postgres", |role| &role.name))
    }

    /// The same, while its stored code runs as `user`.
    pub(crate) fn path_for(&self, catalog: &Catalog, user: &str) -> Path {
        if !self.naming.leads.here() {
            return Path::default();
        }
        let settings = self.settings.as_deref();
        let given = settings.and_then(|it| it.search_path.as_deref());
        if let (None, [Namespace { id: PUBLIC_ID, name, .. }]) = (given, &catalog.schemas[..])
            && name == PUBLIC
        {
            return Cow::Borrowed(STORED_PATH);
        }
        let temporary = catalog.temporary_schema(settings.and_then(|it| it.temporary));
        match given {
            Some(names) => catalog.path_of(names, user, temporary),
            None => catalog.path_of(self.naming.default_path(), user, temporary),
        }
    }

    pub(crate) fn actor(&self) -> crate::Actor {
        crate::Actor { role: self.role.clone(), privileges: self.privileges }
    }

    /// For a write: whether its sender may change the definitions of every database, and so needs no grant on this one.
    pub(crate) fn is_by_platform(&self) -> bool {
        self.confined_to.is_none() && self.privileges.contains(Privileges::CREATE)
    }

    pub fn rollback_to(savepoint: u32) -> Self {
        Self {
            savepoint,
            flow: Flow::RollBack,
            ..Self::new("ROLLBACK TO SAVEPOINT".into(), Arguments::default(), Effect::Read)
        }
    }

    /// Whether it runs, or has run, in a transaction that stays open.
    pub(crate) fn is_step(&self) -> bool {
        self.grants.is_some()
    }

    /// From now on a step reads of sequences only what it has been told, and goes by the locks that it met this time.
    pub fn note_answer(&mut self, answer: &crate::Answer) {
        let taken = answer.locks.iter().filter_map(Searched::taken);
        let took = std::collections::BTreeSet::from_iter(taken.chain(answer.searches.iter().copied()));
        self.grants.iter_mut().for_each(|grants| grants.took = Some(took.iter().copied().collect()));
    }

    pub(crate) fn rows_taken(&self) -> Option<Arc<[Searched]>> {
        self.grants.as_ref()?.took.clone()
    }

    pub fn ignores_foreign_keys(&self) -> bool {
        self.settings.as_ref().is_some_and(|settings| settings.ignores_foreign_keys)
    }

    /// What it takes beyond its own struct. A few words of a catalog query bring a copy of the search path.
    pub fn size_in_bytes(&self) -> usize {
        let of_session = |session: &crate::SessionNames| {
            size_of_strings(
                session.path.iter().chain(session.settings.iter().flat_map(|(name, value)| [name, value])),
            ) + size_of_val(&session.oids[..])
                + session.drew.as_ref().map_or(0, CurrentValues::size_in_bytes)
        };
        self.template.len()
            + self.arguments.size_in_bytes()
            + self.sender.size_in_bytes()
            + size_of_strings(self.naming.schemas.iter())
            + self.settings.as_deref().map_or(0, Settings::size_in_bytes)
            + self.naming.session.as_deref().map_or(0, of_session)
            + size_of_strings(self.databases.strings())
            + self.roles.as_ref().map_or(0, |all| size_of_strings(all.iter().map(|role| &role.name)))
            + self.sessions.as_deref().map_or(0, crate::Sessions::size_in_bytes)
    }

    /// Asks whether the database exists, and counts 1 if it does.
    pub fn probe() -> Self {
        Self::new(PROBE.into(), Arguments::default(), Effect::Read)
    }

    /// Asks for the database's [`DatabaseId`]. Fails with 3D000 if it does not exist.
    pub fn identify() -> Self {
        Self::new(IDENTIFY.into(), Arguments::default(), Effect::Read)
    }

    /// Fails with 40001 if the database exists. It is for a transaction that was planned on its absence.
    pub fn still_absent() -> Self {
        Self::new(STILL_ABSENT.into(), Arguments::default(), Effect::Read)
    }

    /// False only if it cannot change the database. Such statements run without a lock.
    pub fn may_write(&self) -> bool {
        self.effect != Effect::Read
    }

    /// False only if it changes and locks no rows, though it may use sequences. It reads the template again.
    pub fn may_claim_rows(&self) -> bool {
        !crate::scan::leaves_rows_alone(&self.template)
    }

    /// Whether it may write, now or once it has been promoted.
    pub fn may_come_to_write(&self) -> bool {
        self.may_write() || self.is_undecided()
    }

    /// Whether it is a read that its session has allowed to become a write.
    pub fn is_undecided(&self) -> bool {
        self.if_writes == IfWrites::Ask && !(self.may_write() || self.read_only || self.only_checks_types)
    }

    /// Makes it a write, if its session has allowed for that.
    pub fn promote(&mut self) {
        if self.is_undecided() {
            self.effect = Effect::Write;
        }
    }

    /// What the statements of the stored code that it calls go by.
    pub(crate) fn as_caller(&self) -> Self {
        let Self { if_writes, is_unaudited, read_only, privileges, follows_unchecked_write, .. } = *self;
        let (settings, naming) = (self.settings.clone(), self.naming.clone());
        Self {
            if_writes,
            is_unaudited,
            read_only,
            privileges,
            follows_unchecked_write,
            settings,
            naming,
            sender: self.sender.clone(),
            role: self.role.clone(),
            now: self.now,
            elapsed: self.elapsed,
            seed: self.seed,
            secret: self.secret,
            timeout: self.timeout,
            ..Self::new(self.template.clone(), Arguments::default(), self.effect)
        }
    }

    /// Whether it only checks or changes its session's advisory locks.
    pub fn is_for_locks(&self) -> bool {
        *self.template == *crate::advisory::TEMPLATE
    }

    /// See [`guard`](crate::advisory::guard).
    pub fn is_guard(&self) -> bool {
        self.sets_sequence() && self.is_for_locks()
    }

    /// Whether it is a piece of a COPY FROM.
    pub fn copies_in(&self) -> bool {
        self.may_write() && self.template.get(..4).is_some_and(|verb| verb.eq_ignore_ascii_case("copy"))
    }

    /// Whether it may build a b-tree from all of a table's rows, as far as its first words tell.
    pub fn may_build(&self) -> bool {
        if let Piece::Staged(_) = self.piece {
            return true;
        }
        let words = || self.template.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        let is_full_vacuum = || {
            words().next().is_some_and(|it| it.eq_ignore_ascii_case("vacuum"))
                && words().any(|it| it.eq_ignore_ascii_case("full"))
        };
        self.slice().is_none()
            && (self.defines(&["create index", "create unique index", "alter table"]) || is_full_vacuum())
    }

    /// Whether it may be one that is sent in [slices](crate::Slice).
    pub fn lets_writers_go_on(&self) -> bool {
        let last_words = || self.template.split_ascii_whitespace().rev().skip(1);
        let only_validates = || {
            !self.template.contains(',')
                && last_words()
                    .zip(["constraint", "validate"])
                    .all(|(word, it)| word.eq_ignore_ascii_case(it))
        };
        self.defines(&["create index concurrently", "create unique index concurrently"])
            || self.defines(&["alter table"]) && only_validates()
    }

    pub fn slice(&self) -> Option<(crate::Slice, u64)> {
        if let Piece::Slice(slice) = self.piece { Some((slice, self.seed)) } else { None }
    }

    /// Whether it begins with one of these phrases, each of which begins with CREATE or ALTER.
    fn defines(&self, phrases: &[&str]) -> bool {
        let starts = |phrase: &&str| {
            let mut words = self.template.split_ascii_whitespace();
            phrase.split(' ').all(|word| words.next().is_some_and(|it| it.eq_ignore_ascii_case(word)))
        };
        matches!(self.template.as_bytes().first(), Some(b'a' | b'A' | b'c' | b'C'))
            && phrases.iter().any(starts)
    }

    /// Whether any of the client's parameters comes without a type.
    pub fn leaves_types_to_infer(&self) -> bool {
        self.arguments.iter().any(|argument| argument.oid == 0 && argument.source != Source::Literal)
    }

    /// Its arguments, with the types that the client was told of for those that have none.
    pub fn typed_arguments(&self) -> impl Iterator<Item = Argument<'_>> {
        let expected = self.expected_parameters.iter().flatten().copied().chain(std::iter::repeat(0));
        let typed = |(argument, oid): (Argument<'_>, u32)| if argument.oid == 0 { oid } else { argument.oid };
        self.arguments.iter().zip(expected).map(move |pair| Argument { oid: typed(pair), ..pair.0 })
    }

    pub fn sets_sequence(&self) -> bool {
        self.effect == Effect::SetSequence
    }

    /// CREATE DATABASE: the one statement that claims a shard that has never had a lease.
    pub fn creates_database(&self) -> bool {
        matches!(self.effect, Effect::CreateDatabase | Effect::CopyDatabase)
    }

    /// From now on it takes sequence values only from grants, so that a replay draws the same ones.
    /// `transaction` is a random name for its interactive transaction.
    pub fn draw_only_grants(&mut self, transaction: u64) {
        self.grants = Some(Box::new(Grants::none(transaction)));
    }

    /// For a step that is sent again after it was [stopped](crate::Stop::Asks).
    pub fn keep_grants_of(&mut self, stopped: Self) {
        self.grants = stopped.grants;
    }
}

/// One argument, still as the client wrote it. The owner decodes it once its type is inferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Argument<'a> {
    pub source: Source,
    /// The type's oid, or 0 to have it inferred.
    pub oid: u32,
    /// `None` is NULL.
    pub bytes: Option<&'a [u8]>,
}

impl Argument<'_> {
    /// What it says, as a number or a list of them, that may be the oid of something in a database.
    pub fn oids(&self) -> Vec<Oid> {
        Vec::from_iter(self.numbers().into_iter().filter_map(Oid::of))
    }

    pub fn numbers(&self) -> Vec<u64> {
        let is_number = |ty: Type| ty.is_integer() || ty == Type::Oid;
        let bytes = self.bytes.unwrap_or_default();
        let binary = |bytes: &[u8]| bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        // In binary, an array's header says what its elements are.
        let element = bytes.get(8..12).and_then(|oid| Type::from_oid(binary(oid) as u32));
        match (self.source, Type::from_oid(self.oid)) {
            (Source::Parameter(Format::Binary), Some(ty)) if is_number(ty) => {
                vec![binary(bytes)]
            }
            (Source::Parameter(Format::Binary), _) if element.is_some_and(is_number) => {
                let elements = crate::answer::length_prefixed(bytes.get(20..).unwrap_or_default());
                elements.flatten().map(binary).collect()
            }
            _ => (bytes.split(|byte| b"{}[](),;\" ".contains(byte)))
                .filter_map(|digits| str::from_utf8(digits).ok()?.parse().ok())
                .collect(),
        }
    }

    /// When PostgreSQL finds that it cannot be read.
    pub(crate) fn read_in(&self) -> Phase {
        match (self.source, self.bytes) {
            (Source::Literal, _) => Phase::Parse,
            (Source::Parameter(_), Some(_)) => Phase::Bind,
            (Source::Parameter(_), None) | (Source::Brought, _) => Phase::Execute,
        }
    }

    pub(crate) fn decode(&self, ty: Type, env: &Env) -> values::Result<Value> {
        const BYTES_PER_STEP: usize = 8;
        let Some(bytes) = self.bytes else { return Ok(Value::Null) };
        account::reserve(bytes.len())?;
        account::spend(1 + bytes.len() / BYTES_PER_STEP)?;
        match self.source {
            Source::Parameter(Format::Binary) | Source::Brought => ty.read_binary(bytes, env),
            _ => ty.read_text(bytes, env),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// Lifted from the text. A description leaves these out.
    Literal,
    Parameter(Format),
    /// From [another database](crate::across), in the binary format. A description leaves these out too. From format 14.
    Brought,
}

/// A statement's arguments, packed into one buffer. To describe a statement, pass NULLs of the
/// declared types; parameters beyond those are inferred.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arguments(BytesMut);

const NULL_LENGTH: u32 = u32::MAX;

impl Arguments {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(BytesMut::with_capacity(bytes))
    }

    /// A client's parameter, or a field of COPY.
    pub fn push_parameter(&mut self, oid: u32, format: Format, bytes: Option<&[u8]>) {
        self.push(Argument { source: Source::Parameter(format), oid, bytes });
    }

    /// A lifted string, with its quotes and escapes resolved. Its type comes from its context.
    pub fn push_string(&mut self, text: &str) {
        self.push(Argument { source: Source::Literal, oid: 0, bytes: Some(text.as_bytes()) });
    }

    /// A lifted number, without its sign. It has the narrowest of int4, int8 and numeric that holds it.
    pub fn push_number(&mut self, digits: &str) {
        let ty = match digits.parse::<i64>() {
            Ok(number) if i32::try_from(number).is_ok() => Type::Int4,
            Ok(_) => Type::Int8,
            Err(_) => Type::Numeric,
        };
        self.push(Argument { source: Source::Literal, oid: ty.oid(), bytes: Some(digits.as_bytes()) });
    }

    pub fn push(&mut self, argument: Argument) {
        let mut head = [0; 9];
        head[0] = match argument.source {
            Source::Literal => 0,
            Source::Parameter(Format::Text) => 1,
            Source::Parameter(Format::Binary) => 2,
            Source::Brought => 3,
        };
        head[1..5].copy_from_slice(&argument.oid.to_le_bytes());
        head[5..].copy_from_slice(&argument.bytes.map_or(NULL_LENGTH, |b| b.len() as u32).to_le_bytes());
        self.0.put_slice(&head);
        self.0.put_slice(argument.bytes.unwrap_or_default());
    }

    /// Appends all of `other`, such as a prepared statement's literals after its parameters.
    pub fn append(&mut self, other: &Arguments) {
        self.0.put_slice(&other.0);
    }

    pub fn size_in_bytes(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn last_text(&self) -> Option<&str> {
        std::str::from_utf8(self.iter().last()?.bytes?).ok()
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = Argument<'_>> + Clone {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Argument::split_off(&mut rest))
    }
}

impl<'a> Argument<'a> {
    /// Takes the first from the bytes of some [`Arguments`].
    #[inline]
    pub(crate) fn split_off(rest: &mut &'a [u8]) -> Option<Self> {
        let (&[source, a, b, c, d, e, f, g, h], tail) = rest.split_first_chunk()?;
        let bytes = match u32::from_le_bytes([e, f, g, h]) {
            NULL_LENGTH => None,
            length => Some(tail.get(..length as usize)?),
        };
        *rest = &tail[bytes.map_or(0, <[u8]>::len)..];
        let source = match source {
            0 => Source::Literal,
            1 => Source::Parameter(Format::Text),
            2 => Source::Parameter(Format::Binary),
            _ => Source::Brought,
        };
        Some(Argument { source, oid: u32::from_le_bytes([a, b, c, d]), bytes })
    }
}
