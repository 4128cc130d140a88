//! Creating and dropping the database itself. It looks like a schema, so both words are taken.

use std::{borrow::Cow, sync::LazyLock};

use bytes::Bytes;
use pages::{Image, OnMiss};
use sqlparser::{keywords::Keyword, parser::ParserError, tokenizer::Token};
use values::{Result, fail};

use crate::{
    Answer, Command, Object, Statement,
    catalog::Catalog,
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

/// The image to run on, if the database exists.
pub fn existing<'a>(image: &'a Image, name: &str) -> Result<Cow<'a, Image>> {
    let mut image = Cow::Borrowed(image);
    if image.is_empty() {
        if name != ALWAYS_THERE {
            fail!(UNKNOWN_DATABASE, "database \"{name}\" does not exist");
        }
        create(image.to_mut());
    }
    Ok(image)
}

/// CREATE or DROP DATABASE, or a probe. It concerns the whole file, so it is not planned or run as other statements are.
pub struct Management {
    command: Command,
    /// IF EXISTS, or IF NOT EXISTS.
    lenient: bool,
    cascade: bool,
    read_only: bool,
}

impl Management {
    pub fn is(statement: &Statement) -> bool {
        let text = statement.template.as_bytes();
        if text == PROBE.as_bytes() {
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
        use Keyword::*;
        if *statement.template == *PROBE {
            return Ok(Self { command: Command::Select, lenient: false, cascade: false, read_only: false });
        }
        let (management, options) = syntax::parse(&statement.template, |parser| {
            let creates = parser.expect_one_of_keywords(&[CREATE, DROP])? == CREATE;
            let is_schema = parser.expect_one_of_keywords(&[DATABASE, SCHEMA])? == SCHEMA;
            let object = if is_schema { Object::Schema } else { Object::Database };
            let lenient = parser.parse_keywords(if creates { &[IF, NOT, EXISTS] } else { &[IF, EXISTS] });
            parser.parse_identifier()?;
            let cascade = parser.parse_one_of_keywords(&[CASCADE, RESTRICT]) == Some(CASCADE) || !is_schema;
            let tokens = std::iter::repeat_with(|| parser.next_token().token);
            let options: Vec<_> =
                tokens.take_while(|token| *token != Token::EOF).map(|t| t.to_string()).collect();
            let command = if creates { Command::Create(object) } else { Command::Drop(object) };
            Ok::<_, ParserError>((
                Self { command, lenient, cascade, read_only: statement.read_only },
                options,
            ))
        })?;
        // Options that ask for what every database is anyway.
        let harmless = [
            "with",
            "=",
            ";",
            "(",
            ")",
            "force",
            "encoding",
            "utf8",
            "utf-8",
            "template",
            "template0",
            "template1",
        ];
        match options.iter().find(|word| !harmless.contains(&word.to_lowercase().trim_matches(['\'', '"']))) {
            Some(option) => syntax::refuse(format_args!("{} with {option}", management.command.tag(0))),
            None => Ok(management),
        }
    }

    pub fn apply(&self, image: &mut Image, name: &str, holds_objects: bool) -> Result<Answer> {
        let exists = !image.is_empty() || name == ALWAYS_THERE;
        match (self.command, exists) {
            (Command::Select, _) => return Ok(Answer::counted(self.command, exists.into())),
            _ if self.read_only => return Err(crate::transaction::read_only(self.command)),
            (Command::Create(_), false) => create(image),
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
