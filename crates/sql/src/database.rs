//! Creating and dropping the database itself. It looks like a schema, so both words are taken.

use std::{borrow::Cow, sync::LazyLock};

use bytes::Bytes;
use pages::{Image, OnMiss};
use values::{Result, fail};

use crate::{
    Answer, Command, Object, Reached, Statement,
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

/// The template of [`Statement::probe`]. No client can send it, since it has no statement in it.
pub const PROBE: &str = "-- exists";
/// The same for [`Statement::still_absent`].
pub const STILL_ABSENT: &str = "-- is still absent";

/// What turns an empty image into a new database.
///
/// With auto-vacuum, SQLite keeps the root pages of tables and indexes together at the start of the
/// file. So the same definitions give the same root pages however much data came between them, and
/// databases still share connections after a migration.
static BLANK: LazyLock<Bytes> = LazyLock::new(|| {
    let (connection, empty) = (Connection::open().expect("SQLite opens"), Image::empty());
    connection.file.attach(&empty, OnMiss::Stop);
    let tables = format!(
        "PRAGMA auto_vacuum = INCREMENTAL;
         CREATE TABLE {CATALOG} (id INTEGER PRIMARY KEY, catalog BLOB);
         CREATE TABLE {SEQUENCES} (id INTEGER PRIMARY KEY, last INTEGER, called INTEGER, life INTEGER, made_in INTEGER);
         CREATE TABLE {DEFERRED} (foreign_key INTEGER, value BLOB, PRIMARY KEY (foreign_key, value)) WITHOUT ROWID"
    );
    let made =
        connection.execute_once(&tables).and_then(|()| schema::store(&connection, &Catalog::default()));
    made.expect("a new file takes our tables");
    connection.file.detach().expect("a new file is in memory").delta_from(&empty)
});

fn create(image: &mut Image) {
    image.apply(account::unstoppable(|| &**BLANK)).expect("the image is empty, as the delta expects");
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
    command: Command,
    /// IF EXISTS, IF NOT EXISTS, or a probe that takes either answer.
    lenient: bool,
    cascade: bool,
    read_only: bool,
    may_create: bool,
}

impl Management {
    pub fn is(statement: &Statement) -> bool {
        let text = statement.template.as_bytes();
        if text == PROBE.as_bytes() || text == STILL_ABSENT.as_bytes() {
            return true;
        }
        let starts = |text: &[u8], word: &[u8]| {
            text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
        };
        [&b"create"[..], b"drop"].iter().any(|verb| {
            starts(text, verb)
                && [&b"database"[..], b"schema"]
                    .iter()
                    .any(|noun| starts(text[verb.len()..].trim_ascii_start(), noun))
        })
    }

    pub fn parse(statement: &Statement) -> Result<Self> {
        let Managed { command, lenient, cascade } = match &*statement.template {
            PROBE => Managed { command: Command::Select, lenient: true, cascade: false },
            STILL_ABSENT => Managed { command: Command::Select, lenient: false, cascade: false },
            template => syntax::read(template, define::read::database)?,
        };
        Ok(Self {
            command,
            lenient,
            cascade,
            read_only: statement.read_only,
            may_create: statement.creates_database() || statement.naming.reached == Reached::Directly,
        })
    }

    pub fn apply(&self, image: &mut Image, name: &str, holds_objects: bool) -> Result<Answer> {
        let exists = !image.is_empty() || name == ALWAYS_THERE;
        match (self.command, exists) {
            (Command::Select, true) if !self.lenient => {
                fail!(RETRY, "the transaction was not committed: database \"{name}\" was created meanwhile")
            }
            (Command::Select, _) => return Ok(Answer::counted(self.command, exists.into())),
            _ if self.read_only => return Err(crate::transaction::read_only(self.command)),
            (Command::Create(_), false) if self.may_create => create(image),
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
