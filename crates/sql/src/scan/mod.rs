//! The first look at a client's text, on the node that the client is connected to.
//!
//! The scanner splits text into statements, picks out those that the session answers itself, and
//! turns each of the others into a template and the one database that it names. It builds no syntax
//! tree, because it sees every statement while the parser sees only templates that are new.
//!
//! All merchants have the same tables, so a name that it missed would be found in whichever database the
//! statement was sent to. Its conclusions therefore travel with the statement, as a [`Naming`](crate::Naming)
//! and an [`Effect`], and the engine refuses whatever goes beyond them.

mod control;
mod copy;
mod declare;
mod encoding;
mod explain;
mod filter;
mod grantees;
mod import;
mod into;
mod masking;
mod mentions;
mod names;
mod placement;
mod prepare;
mod role;
mod search;
mod shapes;
mod subject;
mod template;

use std::{collections::BTreeSet, sync::Arc};

pub use control::{Call, Control, Modes, Operand, SessionFunction, may_end_block, no_two_phase_commit};
pub use copy::{Copy, CopyFormat, CopyOptions, Direction, Export};
pub use cursor::split_names;
pub use declare::{Declaration, Motion};
pub use explain::Explaining;
pub use filter::Asked;
pub use import::Import;
pub use masking::without_values;
pub(crate) use mentions::{Mention, Role, again, mentions};
pub use names::Names;
pub use placement::Placement;
pub use prepare::Constant;
pub use role::{Right, RoleAction, RoleChange};
pub(crate) use search::NAMES_OF_RELATIONS;
pub use search::Search;
pub use subject::{Schemas, Subject};
pub use syntax::locate;
pub(crate) use template::leaves_rows_alone;
use values::{Result, SqlError, SqlState};

pub(crate) use self::filter::is_column as is_column_of_schemas;
use crate::{Arguments, Effect, PUBLIC, Statement, catalog::Name, grammar, oids::Oid, syntax, system};
use syntax::{
    cursor::{self, Cursor},
    keyword::{self, Keyword},
    lexer::{self, Kind, Lexer, Token},
};

#[derive(Clone, Debug)]
pub enum Scanned {
    Query(Query),
    Copy(Box<Copy>),
    Control(Control),
}

impl Scanned {
    /// Whether it holds no memory but for its template, its literals and a name.
    pub fn is_compact(&self) -> bool {
        match self {
            Self::Query(Query { may_change_schema, names, cursor, .. }) => {
                !(*may_change_schema || names.catalog || names.other.is_some())
                    && names.schemas.is_empty()
                    && cursor.is_none()
            }
            Self::Control(control) => matches!(control, Control::Begin { .. } | Control::Commit { .. }),
            Self::Copy(_) => false,
        }
    }
}

/// A statement for a database's owner to run.
#[derive(Clone, Debug)]
pub struct Query {
    pub template: Arc<str>,
    /// How many parameters the client must give. The literals are numbered after them.
    pub parameters: usize,
    pub literals: Arguments,
    pub effect: Effect,
    /// Whether it is anything but a query, a CALL, an INSERT, an UPDATE or a DELETE.
    pub may_change_schema: bool,
    /// CREATE, ALTER or DROP of a database or schema.
    pub manages_database: bool,
    pub drops_database: bool,
    /// The TEMPLATE of CREATE DATABASE.
    pub copied_database: Option<Box<str>>,
    /// Its TEMPLATE, if that is one of PostgreSQL's own, which stand for an empty database.
    pub blank_template: Option<&'static str>,
    pub placement: Placement,
    pub names: Names,
    /// Set if it is the query of a DECLARE.
    pub cursor: Option<Box<Declaration>>,
}

impl Query {
    /// If it is SET CONSTRAINTS ALL, whether it defers them.
    pub fn defers_all(&self) -> Option<bool> {
        self.begins_with(&["set", "constraints", "all"])
            .then(|| self.begins_with(&["set", "constraints", "all", "deferred"]))
    }

    pub fn sets_constraints(&self) -> bool {
        self.begins_with(&["set", "constraints"])
    }

    /// For a statement that is no query or write.
    fn begins_with(&self, wanted: &[&str]) -> bool {
        let mut words = self.template.split_whitespace();
        self.may_change_schema
            && wanted.iter().all(|it| words.next().is_some_and(|word| word.eq_ignore_ascii_case(it)))
    }

    pub fn is_call(&self) -> bool {
        self.template.get(..4).is_some_and(|verb| verb.eq_ignore_ascii_case("call"))
    }

    /// Whether it is a DO. No other statement begins with those letters.
    pub fn is_block(&self) -> bool {
        self.template.get(..2).is_some_and(|verb| verb.eq_ignore_ascii_case("do"))
    }

    /// Whether it is TRUNCATE or CREATE, after which `COPY ... FREEZE` may fill a table.
    pub fn begins_afresh(&self) -> bool {
        let is_it = |verb: &str| verb.eq_ignore_ascii_case("truncate") || verb.eq_ignore_ascii_case("create");
        self.may_change_schema && self.words().next().is_some_and(is_it)
    }

    /// Whether it may be `ALTER TABLE ... ENABLE TRIGGER`, or `DISABLE`, as far as its words tell.
    pub fn switches_triggers(&self) -> bool {
        let says = |wanted: &str| self.words().any(|word| word.eq_ignore_ascii_case(wanted));
        self.may_change_schema && says("trigger") && (says("enable") || says("disable"))
    }

    const DEFINING: [&str; 9] =
        ["create", "alter", "drop", "truncate", "comment", "refresh", "grant", "revoke", "reassign"];

    /// Whether it is a DO with a definition or TRUNCATE in it, as far as its words tell.
    pub fn is_block_that_defines(&self) -> bool {
        self.is_block()
            && self.words().any(|word| Self::DEFINING.iter().any(|verb| word.eq_ignore_ascii_case(verb)))
    }

    /// If it is a definition or TRUNCATE, its first words and names, which say what it changes and hold no value.
    pub fn heading(&self) -> Option<String> {
        const MOST_TOKENS: usize = 64;
        let (text, mut tokens) = (&*self.template, Vec::new());
        self.may_change_schema.then(|| Lexer::new(text).next_statement(&mut tokens))?.ok()?;
        Cursor::new(text, &tokens).eat_any(&Self::DEFINING).then_some(())?;
        let is_plain = |token: &&Token| {
            (token.is_name() || matches!(token.kind, Kind::Dot | Kind::Comma))
                && !token.text(text).eq_ignore_ascii_case("as")
        };
        tokens.iter().take(MOST_TOKENS).take_while(is_plain).last().map(|last| text[..last.end].into())
    }

    pub(crate) fn words(&self) -> impl Iterator<Item = &str> {
        self.template.split(|it: char| !it.is_alphanumeric() && it != '_')
    }

    /// Whether it may call `now()` or its like, as far as its words tell.
    pub fn tells_time(&self) -> bool {
        const CLOCKS: [&str; 5] =
            ["now", "current_timestamp", "localtimestamp", "transaction_timestamp", "statement_timestamp"];
        self.words().any(|word| CLOCKS.iter().any(|clock| word.eq_ignore_ascii_case(clock)))
    }

    /// The oids that it may look for something by. A bound such as `LIMIT 50000` is no such number, and nor is one that
    /// is compared with a column of another type, or stands in a query that has nothing to take an oid.
    pub fn asked_oids(&self, statement: &Statement) -> Vec<Oid> {
        const BEFORE_BOUND: [&str; 8] = ["< =", "<", "> =", ">", "! =", "limit", "offset", "between"];
        let (text, mut tokens) = (&*self.template, Vec::new());
        let mut oids = Vec::from_iter(statement.typed_arguments().map(|argument| argument.oids()));
        let takes_oid = |token: &Token| {
            let name = cursor::name(text, token);
            system::holds_oid(&name) == Some(true) || system::takes_oid(&name)
        };
        if oids.iter().all(Vec::is_empty)
            || Lexer::new(text).next_statement(&mut tokens).is_err()
            || !tokens.iter().filter(|token| token.is_name()).any(takes_oid)
        {
            return Vec::new();
        }
        let says =
            |token: &Token, words: &[&str]| words.iter().any(|it| token.text(text).eq_ignore_ascii_case(it));
        let ends_in_bound = |tokens| {
            let mut cursor = Cursor::new(text, tokens);
            cursor.eat_any(&BEFORE_BOUND) && cursor.rest.is_empty()
        };
        let (mut compared, mut asked) = (None, Vec::new());
        for at in 1..tokens.len() {
            let (before, token, next) = (&tokens[at - 1], &tokens[at], tokens.get(at + 1));
            if before.is_name() && !says(before, &["in", "any", "array"]) {
                // Drivers also join with lists of oids, as in `(SELECT 1 AS attnum, 16390 AS oid)`.
                compared = Some(before).filter(|_| {
                    token.kind == Kind::Operator || says(token, &["in"]) || says(before, &["and"])
                });
            }
            let Some(own) = (token.kind == Kind::Parameter)
                .then(|| oids.get_mut(token.text(text)[1..].parse::<usize>().ok()? - 1))
                .flatten()
            else {
                continue;
            };
            let is_compared = next.is_some_and(|next| says(next, &["=", "::"]));
            let column = compared.filter(|_| !is_compared);
            if (at.saturating_sub(2)..at).any(|from| ends_in_bound(&tokens[from..at]))
                || column.is_some_and(|name| system::holds_oid(&cursor::name(text, name)) == Some(false))
            {
                continue;
            }
            // After AND it may be the end of a BETWEEN, and then only a number that shows where it is from counts.
            let may_be_bound = column.is_some_and(|name| says(name, &["and"]));
            asked.extend(own.drain(..).filter(|oid| !may_be_bound || matches!(oid, Oid::Moved(_))));
        }
        asked
    }

    pub fn reads_only_catalog(&self) -> bool {
        let Names { catalog, qualifier, public, unqualified, .. } = &self.names;
        *catalog && self.effect == Effect::Read && qualifier.is_none() && !public && !unqualified
    }
}

/// Holds buffers between statements, so that scanning allocates only its results.
#[derive(Default)]
pub struct Scanner {
    tokens: Vec<Token>,
    walk: names::Walk,
    template: template::Draft,
    shapes: shapes::Shapes,
}

/// Each takes some 200 bytes, however short its text.
const MAX_STATEMENTS: usize = 250_000;
/// Asking PostgreSQL's grammar takes tens of microseconds, even of two words.
const STEPS_TO_BLAME: usize = 2500;
const STEPS_TO_BLAME_A_TOKEN: usize = 20;
/// Buffers that a huge statement grew are given back.
const KEPT_TOKENS: usize = 256;

impl Scanner {
    /// Reads names as a client of `postgres` means them, or else as one who `sees_schemas` does.
    pub fn seeing_schemas(&mut self, sees_schemas: bool) -> &mut Self {
        self.walk.sees_schemas = sees_schemas;
        self
    }

    /// Appends the statements of `text`, or why each is refused. Empty ones are left out. The client
    /// has declared `declared` parameters, whether it uses them or not.
    ///
    /// Fails if the text cannot even be split, in which case none of it should run.
    pub fn scan(&mut self, text: &str, declared: usize, statements: &mut Vec<Result<Scanned>>) -> Result<()> {
        let mut rest = text;
        let outcome = loop {
            match self.next(&mut rest, declared) {
                Ok(Some(_)) if statements.len() == MAX_STATEMENTS => {
                    let message = format!("a query may hold at most {MAX_STATEMENTS} statements");
                    break Err(SqlError::new(SqlState::LIMIT_EXCEEDED, message));
                }
                Ok(Some(statement)) => statements.push(statement),
                finished => break finished.map(drop),
            }
        };
        if self.tokens.capacity() > KEPT_TOKENS || self.template.text.capacity() > 16 * KEPT_TOKENS {
            let Self { walk, shapes, .. } = std::mem::take(self);
            self.seeing_schemas(walk.sees_schemas).shapes = shapes;
        }
        outcome
    }

    /// Takes the first statement off `rest`.
    fn next(&mut self, rest: &mut &str, declared: usize) -> Result<Option<Result<Scanned>>> {
        let text =
            &rest[rest.bytes().take_while(|byte| byte.is_ascii_whitespace() || *byte == b';').count()..];
        let setting = (self.walk.sees_schemas, declared);
        if text.is_empty() {
            return Ok(None);
        } else if let Some((scanned, length)) = self.shapes.find(setting, text) {
            *rest = &text[length..];
            return Ok(Some(Ok(scanned)));
        } else if !Lexer::new(text).next_statement(&mut self.tokens)? {
            return Ok(None);
        }
        account::spend(self.tokens.len())?;
        *rest = &text[self.tokens[self.tokens.len() - 1].end..];
        self.template.holes.clear();
        let scanned = self.statement(text, declared).map_err(|error| self.blame(text, error));
        if let Ok(scanned) = &scanned {
            account::uncharged(|| {
                self.shapes.learn(setting, text, &self.tokens, &self.template.holes, scanned)
            });
        }
        Ok(Some(scanned))
    }

    /// What the scanner cannot read of the statements that it parses itself may be valid all the same.
    fn blame(&self, text: &str, error: SqlError) -> SqlError {
        let statement = &text[self.tokens[0].start..self.tokens[self.tokens.len() - 1].end];
        let steps = STEPS_TO_BLAME + STEPS_TO_BLAME_A_TOKEN * self.tokens.len();
        match error.message.starts_with("syntax error")
            && account::spend(steps).is_ok()
            && grammar::check(statement).is_ok()
        {
            true => syntax::unreadable(statement, error),
            false => error,
        }
    }

    fn statement(&mut self, text: &str, declared: usize) -> Result<Scanned> {
        let (mut cursor, sees_schemas) = (Cursor::new(text, &self.tokens), self.walk.sees_schemas);
        if let Some(definition) = into::as_definition(cursor) {
            let scanned = Self::default().seeing_schemas(sees_schemas).next(&mut &*definition, declared)?;
            return scanned.expect("it is not empty");
        }
        let mut query =
            |tokens: &[Token]| template::query(text, tokens, declared, &mut self.walk, &mut self.template);
        match self.tokens[0].kind {
            Kind::Word(Keyword::Insert | Keyword::Update | Keyword::Delete) => {}
            Kind::Word(Keyword::Copy) => return Ok(Scanned::Copy(Box::new(copy::parse(cursor, query)?))),
            Kind::Word(Keyword::Select) => {
                if let Some(calls) = control::session_calls(cursor) {
                    return Ok(Scanned::Control(Control::Select(calls)));
                }
            }
            _ => {
                if let Some(control) = control::parse(&mut cursor, sees_schemas)? {
                    return Ok(Scanned::Control(control));
                }
                cursor.rest = &self.tokens;
                if cursor.eat("declare") {
                    return declare::declare(cursor, query).map(Scanned::Query);
                } else if cursor.eat("explain") {
                    return explain::explain(cursor, query);
                }
            }
        }
        query(&self.tokens).map(Scanned::Query)
    }
}

/// Whether a stored query may ask the catalogs about a schema by its name, or which schemas have something.
pub(crate) fn asks_of_schemas(text: &str) -> Result<bool> {
    let mut tokens = Vec::new();
    Lexer::new(text).next_statement(&mut tokens)?;
    account::spend(tokens.len())?;
    let cursor = Cursor::new(text, &tokens);
    Ok(Schemas::of(cursor).is_some() || Search::of(cursor).is_some_and(|it| it.asks_who && it.has_names()))
}

/// The numbers and strings in an expression, as they would be if they were lifted.
pub(crate) fn constants(text: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    Lexer::new(text).next_statement(&mut tokens).ok();
    let constant = |token: &Token| match token.kind {
        Kind::Number => Some(token.text(text).into()),
        _ => cursor::string(text, token).map(String::from),
    };
    tokens.iter().filter_map(constant).collect()
}

/// The first parts of the dotted names in a statement that must be schemas: `public`, those that nothing else in it
/// is called, and those that a schema of that name `holds` the second part of.
pub(crate) fn qualifiers(text: &str, holds: impl Fn(&Name) -> bool) -> Result<BTreeSet<String>> {
    let mut certain = BTreeSet::from([PUBLIC.to_owned()]);
    let (mut tokens, mut qualifiers, mut others) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    Lexer::new(text).next_statement(&mut tokens)?;
    account::spend(tokens.len())?;
    let is_dot = |at: usize| tokens.get(at).is_some_and(|token| token.kind == Kind::Dot);
    for (at, token) in tokens.iter().enumerate().filter(|(_, token)| token.is_name()) {
        match (at > 0 && is_dot(at - 1), is_dot(at + 1)) {
            (false, true) => {
                let schema = cursor::name(text, token).into_owned();
                let second = tokens.get(at + 2).filter(|it| it.is_name());
                let name = second
                    .map(|it| Name { schema: Some(schema.clone()), name: cursor::name(text, it).into() });
                certain.extend(name.filter(&holds).and_then(|name| name.schema));
                qualifiers.insert(schema)
            }
            (_, false) => others.insert(cursor::name(text, token)),
            (true, true) => continue,
        };
    }
    qualifiers.retain(|name| certain.contains(name) || !others.contains(name.as_str()));
    Ok(qualifiers)
}
