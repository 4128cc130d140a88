//! Creating and dropping the database itself. On a connection to `postgres` it looks like a schema, so
//! there both words are taken.
//!
//! A name can be dropped and given to another merchant while the first still has statements under way.
//! So each database gets a [`DatabaseId`] when it is created, and a statement can be confined to one.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use pages::{Image, OnMiss};
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, fail};

use crate::{
    Answer, Command, Effect, Limits, Object, PUBLIC, Reached, Statement, Stop,
    across::shared::SHARING,
    advisory,
    catalog::Catalog,
    define::{self, tree::Managed},
    schema,
    sqlite::{
        Connection,
        layout::{CATALOG, DEFERRED, SEQUENCES},
    },
    syntax,
};

/// The database that exists without having been created, and that anyone may connect to.
pub const ALWAYS_THERE: &str = "postgres";

/// As the TEMPLATE of CREATE DATABASE, these ask for what a new database is anyway.
pub(crate) const BLANK_TEMPLATES: [&str; 2] = ["template0", "template1"];

/// The template of [`Statement::probe`]. No client can send it, since it has no statement in it.
pub const PROBE: &str = "-- exists";
/// See [`Statement::commit`]. From format 14.
pub const COMMIT: &str = "-- commit";
/// The same for [`Statement::still_absent`].
pub const STILL_ABSENT: &str = "-- is still absent";
/// The same for [`Statement::identify`].
pub const IDENTIFY: &str = "-- which one";

/// Tells a database from every other that has had its name, or will. It is a random number in the file's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseId(pub u64);

impl DatabaseId {
    /// Stands for a database that does not exist, and for `postgres`, which was never created.
    pub const NONE: Self = Self(0);
    /// That of every [condemned] database.
    const CONDEMNED: Self = Self(u64::MAX);
    /// That of one which a standby has [left out](left_out). From format 15, as is the next.
    pub const LEFT_OUT: Self = Self(u64::MAX - 1);
    /// That of one which is being sent to a standby again, until its last pages have come.
    pub const ARRIVING: Self = Self(u64::MAX - 2);

    /// Whether it stands for a database that a standby lacks.
    pub fn is_lacking(self) -> bool {
        self == Self::LEFT_OUT || self == Self::ARRIVING
    }

    /// Reads the answer to [`Statement::identify`].
    pub fn from_answer(answer: &Answer) -> Self {
        Self(answer.count)
    }

    pub fn of(image: &Image) -> Self {
        Self(if image.is_empty() { 0 } else { image.identity() })
    }
}

/// Refuses a statement that is confined to another database than the one in `image`. The error is the same
/// whether the name is free or in use again, so a removed merchant does not learn of its successor.
pub fn check_identity(image: &Image, name: &str, statement: &Statement) -> Result<()> {
    if is_condemned(image) && !Management::is(statement) {
        fail!(
            CORRUPT,
            "database \"{name}\" cannot be read: it was damaged, and its owner has opened it only to drop it"
        );
    }
    if !Management::is(statement) {
        expect_shipped(image, name)?;
    }
    match statement.confined_to {
        None => Ok(()),
        Some(id) if id == DatabaseId::of(image) => Ok(()),
        Some(DatabaseId::NONE) => Err(created_meanwhile(name)),
        Some(_) => fail!(INSUFFICIENT_PRIVILEGE, "permission denied for database {name}"),
    }
}

/// Refuses what only stands for a database that a standby lacks.
pub fn expect_shipped(image: &Image, name: &str) -> Result<()> {
    if !DatabaseId::of(image).is_lacking() {
        return Ok(());
    }
    let message = format!("database \"{name}\" cannot be read: it has not been shipped whole");
    Err(SqlError::new(SqlState::CORRUPT, message).with_hint(
        "It was damaged, or is a large copy. Until a promotion, `ship` sends it again. After one, drop it.",
    ))
}

pub fn created_meanwhile(name: &str) -> SqlError {
    let message = format!("the transaction was not committed: database \"{name}\" was created meanwhile");
    SqlError::new(SqlState::RETRY, message)
}

/// How many tables and indexes a database can create in its life, and still get root pages that do not depend on
/// its data. Beyond that it works as before, but may no longer share prepared statements with its like.
const SPARE_ROOTS: u32 = 256;

/// What turns an empty image into a new database.
static BLANK: account::Lazy<Bytes> = account::Lazy::new(|| {
    let (connection, empty) = (Connection::open().expect("SQLite opens"), Image::empty());
    connection.file.attach(&empty, OnMiss::Stop);
    let tables = format!(
        "CREATE TABLE {CATALOG} (id INTEGER PRIMARY KEY, catalog BLOB);
         CREATE TABLE {SEQUENCES} (id INTEGER PRIMARY KEY, last INTEGER, called INTEGER, life INTEGER, made_in INTEGER);
         CREATE TABLE {DEFERRED} (foreign_key INTEGER, value BLOB, PRIMARY KEY (foreign_key, value)) WITHOUT ROWID"
    );
    let made = connection
        .execute_once(&tables)
        .and_then(|()| schema::store(&connection, &Catalog::blank(), &Default::default()));
    made.expect("a new file takes our tables");
    connection
        .file
        .detach()
        .expect("a new file is in memory")
        .with_spare_roots(SPARE_ROOTS)
        .delta_from(&empty)
});

fn create(image: &mut Image) {
    image.apply(&BLANK).expect("the image is empty, as the delta expects");
}

/// What takes the place of a database that cannot be opened, so that it can be dropped like any other. It allows
/// nothing else.
pub fn condemned() -> Image {
    let mut image = Image::empty();
    create(&mut image);
    image.with_identity(DatabaseId::CONDEMNED.0)
}

/// What a standby puts in the place of a database whose changes it lacks. It can only be dropped, and its past stays.
pub fn left_out(image: &Image) -> Image {
    let mut image = image.truncated();
    create(&mut image);
    image.with_identity(DatabaseId::LEFT_OUT.0)
}

pub fn is_condemned(image: &Image) -> bool {
    DatabaseId::of(image) == DatabaseId::CONDEMNED
}

/// Whether the statement drops the database `name`, whatever that holds.
pub fn drops_database(statement: &Statement, name: &str) -> bool {
    let drops = |management: Management| {
        let mut image = condemned();
        management.apply(&mut image, name, true).is_ok() && image.is_empty()
    };
    Management::is(statement)
        && statement.confined_to.is_none()
        && Management::parse(statement).is_ok_and(drops)
}

pub fn is_missing(image: &Image, name: &str) -> bool {
    image.is_empty() && name != ALWAYS_THERE
}

/// The image to run on. If there is no such database, statements that take it for a schema get an empty
/// stand-in, so that `DROP TABLE IF EXISTS` and the rest answer as they do for a missing schema.
pub fn existing<'a>(image: &'a Image, name: &str, statements: &[&Statement]) -> Result<Cow<'a, Image>> {
    if is_missing(image, name) && !statements.iter().all(|statement| statement.naming.means_schema()) {
        fail!(UNKNOWN_DATABASE, "database \"{name}\" does not exist");
    }
    let mut image = Cow::Borrowed(image);
    if image.is_empty() {
        create(image.to_mut());
    }
    Ok(image)
}

/// CREATE or DROP DATABASE, or a probe. It concerns the whole file, so it is not planned or run as other statements are.
pub struct Management {
    /// The database that a client's statement names.
    named: Option<String>,
    command: Command,
    /// IF EXISTS, IF NOT EXISTS, or a probe that takes either answer.
    lenient: bool,
    cascade: bool,
    copies: bool,
    read_only: bool,
    may_create: bool,
    /// A probe that asks which database it is, and not only whether there is one.
    identifies: bool,
    /// For [`Statement::share`].
    shares: Option<bool>,
    /// For a database that it creates. It comes from the statement's seed, so a replay gives the same.
    new_id: DatabaseId,
}

impl Management {
    pub fn is(statement: &Statement) -> bool {
        let text = statement.template.as_bytes();
        if [PROBE, STILL_ABSENT, IDENTIFY, COMMIT, SHARING[0], SHARING[1]].contains(&&*statement.template) {
            return true;
        }
        let starts = |text: &[u8], word: &[u8]| {
            text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
        };
        let nouns: &[&[u8]] =
            if statement.naming.sees_schemas { &[b"database"] } else { &[b"database", b"schema"] };
        [&b"create"[..], b"drop"].iter().any(|verb| {
            starts(text, verb) && nouns.iter().any(|noun| starts(text[verb.len()..].trim_ascii_start(), noun))
        })
    }

    pub fn parse(statement: &Statement) -> Result<Self> {
        let probe = |lenient| Managed {
            name: String::new(),
            command: Command::Select,
            lenient,
            cascade: false,
            copies: None,
        };
        let Managed { name, command, lenient, cascade, copies } = match &*statement.template {
            PROBE | IDENTIFY | COMMIT => probe(true),
            STILL_ABSENT => probe(false),
            template if SHARING.contains(&template) => probe(true),
            template => syntax::read(template, define::read::database)?,
        };
        // Rights, grants and the audit log have gone by what the scanner made of it.
        let is_clients = command != Command::Select && statement.naming.reached != Reached::Directly;
        let copied = statement.arguments.last_text().filter(|_| statement.effect == Effect::CopyDatabase);
        if is_clients && (!statement.naming.manages_database || copies.as_deref() != copied) {
            return Err(misread());
        }
        let is_own = name == PUBLIC && statement.naming.reached == Reached::ByConnection;
        Ok(Self {
            named: is_clients.then(|| if is_own { ALWAYS_THERE.into() } else { name }),
            command,
            lenient,
            cascade,
            copies: copies.is_some() || statement.effect == Effect::CopyDatabase,
            read_only: statement.read_only,
            may_create: statement.creates_database() || statement.naming.reached == Reached::Directly,
            identifies: *statement.template == *IDENTIFY,
            shares: SHARING.iter().position(|it| **it == *statement.template).map(|at| at == 1),
            new_id: DatabaseId(statement.seed.clamp(1, DatabaseId::ARRIVING.0 - 1)),
        })
    }

    /// Whether it drops the database whatever that holds. It then reads no page, and so also removes a damaged one.
    pub fn drops_anything(&self) -> bool {
        matches!(self.command, Command::Drop(_)) && self.cascade
    }

    pub fn apply(&self, image: &mut Image, name: &str, holds_objects: bool) -> Result<Answer> {
        if self.named.as_ref().is_some_and(|named| named != name) {
            return Err(misread());
        }
        let exists = !image.is_empty() || name == ALWAYS_THERE;
        if let Some(is_shared) = self.shares {
            if !exists || is_condemned(image) || DatabaseId::of(image).is_lacking() {
                fail!(UNKNOWN_DATABASE, "database \"{name}\" does not exist");
            } else if is_shared && image.is_empty() {
                create(image);
            }
            *image = image.with_sharing(is_shared);
        }
        match (self.command, exists) {
            (Command::Select, true) if self.identifies => {
                return Ok(Answer::counted(self.command, DatabaseId::of(image).0));
            }
            (_, false) if self.identifies => fail!(UNKNOWN_DATABASE, "database \"{name}\" does not exist"),
            (Command::Select, true) if !self.lenient => return Err(created_meanwhile(name)),
            (Command::Select, _) => return Ok(Answer::counted(self.command, exists.into())),
            _ if self.read_only => return Err(crate::transaction::read_only(self.command)),
            _ if self.copies => return Err(not_alone()),
            (Command::Create(_), false) if self.may_create => {
                create(image);
                *image = image.with_identity(self.new_id.0);
            }
            (Command::Create(_), false) => fail!(UNKNOWN_DATABASE, "database \"{name}\" does not exist"),
            (Command::Create(_), true) | (_, false) if self.lenient => {}
            (Command::Create(Object::Schema), true) => {
                fail!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists")
            }
            (Command::Create(_), true) => fail!(DUPLICATE_DATABASE, "database \"{name}\" already exists"),
            (Command::Drop(Object::Schema), false) => {
                fail!(UNKNOWN_SCHEMA, "schema \"{name}\" does not exist")
            }
            (_, false) => fail!(UNKNOWN_DATABASE, "database \"{name}\" does not exist"),
            _ if name == ALWAYS_THERE => return syntax::refuse("dropping the database postgres"),
            _ if holds_objects && !self.cascade => {
                fail!(DEPENDENT_OBJECTS, "cannot drop schema {name} because other objects depend on it")
            }
            _ => *image = image.truncated(),
        }
        Ok(Answer::counted(self.command, 0))
    }
}

/// CREATE DATABASE with a TEMPLATE. It concerns two databases, and the engine runs on one at a time. So their owners
/// carry it out between them, and it reaches the engine only by sharing a transaction, which is an error.
pub struct Copying {
    pub template: Arc<str>,
    /// The same statement without its template.
    creation: Management,
}

impl Copying {
    pub fn parse(statements: &[Statement]) -> Result<Self> {
        let [statement] = statements else { return Err(not_alone()) };
        let creation = Management { copies: false, ..Management::parse(statement)? };
        let template = statement.arguments.last_text().filter(|_| statement.effect == Effect::CopyDatabase);
        Ok(Self { template: template.ok_or_else(not_alone)?.into(), creation })
    }

    /// The answer, if the name now holds `image` and the template can be read.
    pub fn answer(&self, image: &Image, name: &str) -> Result<Answer> {
        self.creation.apply(&mut image.clone(), name, false)
    }

    /// To be run on the template. The advisory locks and temporary tables of its sessions stay behind, and so do
    /// the sequence values that they have been granted.
    pub fn preparation(&self) -> Statement {
        let change = advisory::Change { removes_all: true, ..advisory::Change::default() };
        Statement { seed: self.creation.new_id.0, ..change.statement() }
    }

    /// The new database, given the image that the [preparation](Self::preparation) left. It has an identity of its
    /// own, so no grant follows the rows, and it is not shared.
    pub fn finish(&self, mut image: Image, limits: &Limits) -> Result<Image> {
        if image.is_empty() {
            create(&mut image);
        }
        match limits.check_growth(&Image::empty(), &image) {
            Err(Stop::OverLimit(error)) => Err(*error),
            _ => Ok(image.with_sharing(false).with_identity(self.creation.new_id.0)),
        }
    }
}

fn misread() -> SqlError {
    SqlError::unsupported("this spelling of a database's name", "Write it in double quotes.")
}

fn not_alone() -> SqlError {
    let message = "CREATE DATABASE ... TEMPLATE cannot run inside a transaction block";
    SqlError::new(SqlState::ACTIVE_TRANSACTION, message)
        .with_hint("Send it by itself, from a session that holds no advisory lock or temporary table.")
}
