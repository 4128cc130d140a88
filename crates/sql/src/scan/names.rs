//! Which database a statement names.
//!
//! On a connection to `postgres`, `a.b` is a table of database `a` where the grammar wants a table, and a
//! column of `a` anywhere else. On any other, `a` is a schema there, and only `a.b.c` names a database.
//! So the walk follows just enough grammar to know where tables stand: after FROM, JOIN, INTO
//! and their like, and after the commas of such a list, at each depth of parentheses.

use std::sync::Arc;

use values::{Result, SqlError, fail};

use super::{
    cursor,
    keyword::Keyword,
    lexer::{Kind, Token},
    mentions::{Mention, Role},
    subject::{Schemas, Subject},
};
use crate::{PUBLIC, database::BLANK_TEMPLATES, naming::PUBLIC_ALIAS};

/// How a statement refers to databases.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Names {
    pub qualifier: Option<Arc<str>>,
    /// A second database, which stays in the template.
    pub other: Option<Box<str>>,
    /// If it may name several: its template with all their names left in, and a mark for the first's.
    pub spelt: Option<Arc<str>>,
    /// The schemas that it names after that database, as in `m1.audit.events`.
    pub schemas: Vec<String>,
    /// It names something in the database that the client connected to: by its schema, or as `public`.
    pub public: bool,
    /// It names a table without a qualifier, so the search path decides.
    pub unqualified: bool,
    /// It creates or drops a database, and calls it a schema.
    pub says_schema: bool,
    /// It reads the catalog, which every database has.
    pub catalog: bool,
    /// It reads one of the catalog's tables, and does not only call its functions.
    pub system_tables: bool,
    /// It reads `pg_database`.
    pub lists_databases: bool,
    /// It reads `pg_db_role_setting`.
    pub lists_stored_settings: bool,
    /// It reads `pg_roles`.
    pub lists_roles: bool,
    /// It may name a role that only the session can look up.
    pub names_roles: bool,
    /// It reads `pg_settings`, or calls `current_setting`.
    pub reads_settings: bool,
    /// It calls `currval` or `lastval`.
    pub asks_what_was_drawn: bool,
    /// It calls `current_schema` or `current_schemas`, which leave out what does not exist.
    pub lists_search_path: bool,
    /// It reads `pg_stat_activity`, or signals a session.
    pub lists_sessions: bool,
    /// It reads `pg_locks`.
    pub lists_locks: bool,
    /// It reads `pg_stat_statements`.
    pub lists_usage: bool,
    /// It reads `pg_stat_database`, and so also counts as asking for its own process.
    pub lists_totals: bool,
    /// The same for `pg_replication_slots`.
    pub lists_slots: bool,
    /// It reads `pg_publication_tables`.
    pub lists_published: bool,
    /// It asks for its session's process, or takes or releases an advisory lock.
    pub asks_own_process: bool,
    /// It calls a function that names nothing, and acts in or tells of whichever database runs it, as `pg_notify` does.
    pub acts_where_it_runs: bool,
    /// It reads some table other than `pg_stat_activity`, or calls a function that only its database can carry out.
    pub other_tables: bool,
    /// It may create a temporary table, view or sequence.
    pub makes_temporary: bool,
    /// It calls a function that only its database knows, and that may write.
    pub may_call_stored_code: bool,
    /// What a query of the catalog asks about.
    pub subject: Subject,
    pub asks_of_schemas: Option<Box<Schemas>>,
    pub search: Option<Box<super::Search>>,
}

impl Names {
    /// Whether it needs to know of sessions, and of nothing in any database.
    pub fn concern_only_sessions(&self) -> bool {
        (self.lists_sessions || self.lists_usage || self.asks_own_process) && !self.other_tables
    }

    /// The one database, given the connection's own and the search path's. `None` if the statement
    /// has the same answer anywhere.
    pub fn resolve<'a>(&'a self, own: &'a Arc<str>, current: &'a Arc<str>) -> Result<Option<&'a Arc<str>>> {
        let named =
            [self.qualifier.as_ref(), self.public.then_some(own), self.unqualified.then_some(current)];
        let mut named = named.into_iter().flatten();
        let Some(first) = named.next() else {
            return Ok((self.catalog && !self.concern_only_sessions()).then_some(current));
        };
        match named.find(|other| *other != first).map(|other| &**other).or(self.other.as_deref()) {
            Some(other) => Err(two_databases(first, other)),
            None => Ok(Some(first)),
        }
    }

    /// Notes what qualifies a name, and says what takes the place of its first part in the template, if that is a database.
    pub(super) fn note_all(
        &mut self,
        first: &str,
        second: Option<&str>,
        sees_schemas: bool,
    ) -> Result<Option<&'static str>> {
        let is_systems =
            |schema| matches!(schema, "pg_catalog" | "information_schema" | "pg_temp" | "pg_toast");
        match second {
            // No schema may be called `pg_cluster` or the like, so those are databases on any connection.
            None if sees_schemas
                && (first.starts_with("pg_temp") || !is_systems(first) && !first.starts_with("pg_")) =>
            {
                self.public = true;
                Ok(None)
            }
            None => Ok(self.note(first)?.then_some("public.")),
            Some(schema) => {
                if first == "public" && sees_schemas || !self.note(first)? {
                    return Err(SqlError::unsupported(
                        format_args!("a database called {first}"),
                        "Leave that part out.",
                    ));
                } else if is_systems(schema) {
                    self.note(schema)?;
                } else if !self.schemas.iter().any(|own| own == schema) {
                    if self.schemas.len() == MAX_SCHEMAS {
                        fail!(TOO_COMPLEX, "statement names more than {MAX_SCHEMAS} schemas");
                    }
                    self.schemas.push(schema.into());
                }
                Ok(Some(""))
            }
        }
    }

    /// Notes a database or one of the system's schemas, and says whether it is a database.
    pub(super) fn note(&mut self, qualifier: &str) -> Result<bool> {
        match (qualifier, &self.qualifier) {
            ("pg_catalog" | "information_schema", _) => {
                self.catalog = true;
                return Ok(false);
            }
            ("pg_temp" | "pg_toast", _) => {
                return Err(SqlError::unsupported(
                    format_args!("the schema {qualifier}"),
                    "Use plain tables.",
                ));
            }
            ("public", _) => self.public = true,
            (_, Some(earlier)) if **earlier != *qualifier => _ = self.other.get_or_insert(qualifier.into()),
            (_, Some(_)) => {}
            (_, None) => self.qualifier = Some(qualifier.into()),
        }
        Ok(true)
    }
}

pub(super) fn two_databases(one: &str, other: &str) -> SqlError {
    SqlError::unsupported(
        format_args!("a statement over two databases (\"{one}\" and \"{other}\")"),
        "Only a query or a write of rows may read several, without their catalogs. Use one statement for each database.",
    )
}

const MAX_DEPTH: usize = 1000;
const MAX_COMMON_TABLES: usize = 1000;
const MAX_SCHEMAS: usize = 100;

/// What is known inside one pair of parentheses.
#[derive(Clone, Copy, Default)]
struct Frame {
    /// FROM lists tables here, which it does not in `extract(year FROM t.day)`.
    is_query: bool,
    /// A comma is followed by a table.
    lists_tables: bool,
    /// A comma is followed by a common table's name.
    lists_common_tables: bool,
    recursive: bool,
    /// The next USING is followed by the source of a MERGE or a DELETE, and not by a join's columns.
    awaits_using: bool,
    /// The token that names the common table being defined, which is not yet in scope.
    defining: Option<usize>,
    /// How many common tables were in scope outside.
    outer_common_tables: usize,
    /// Inside `numeric(12, 2)`.
    is_size: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Wanted {
    #[default]
    Nothing,
    /// A table, a common table, a function or a subquery.
    Source,
    Table,
    CommonTable,
    Database,
}

#[derive(Default)]
pub struct Walk {
    /// The client connected to a database other than `postgres`.
    pub sees_schemas: bool,
    /// It is a query or a write, whose text is not stored.
    pub is_data: bool,
    /// It grants or revokes, so that words such as SELECT and FROM are not those of a query.
    pub is_granting: bool,
    frame: Frame,
    outer: Vec<Frame>,
    /// The tokens that name the common tables in scope.
    common_tables: Vec<usize>,
    wanted: Wanted,
    /// Between CREATE INDEX and its ON.
    creating_index: bool,
    pub names: Names,
    pub writes: bool,
    /// It calls a function that its session may have to carry out.
    acts_on_session: bool,
    pub sets_sequence: bool,
    pub manages_database: bool,
    /// The text is the session's own, and may name [brought](crate::across) rows.
    is_sessions: bool,
    /// Set by a caller that wants them.
    pub mentions: Option<Vec<Mention>>,
}

fn kind_at(tokens: &[Token], index: Option<usize>) -> Option<Kind> {
    Some(tokens.get(index?)?.kind)
}

impl Walk {
    pub fn restart(&mut self) {
        let (mut outer, mut common_tables) =
            (std::mem::take(&mut self.outer), std::mem::take(&mut self.common_tables));
        outer.clear();
        common_tables.clear();
        let (sees_schemas, is_sessions, mentions) =
            (self.sees_schemas, self.is_sessions, self.mentions.take());
        *self = Self { sees_schemas, is_sessions, mentions, outer, common_tables, ..Self::default() };
    }

    pub fn for_session(sees_schemas: bool) -> Self {
        Self { sees_schemas, is_sessions: true, ..Self::default() }
    }

    /// Whether all that it wants of its session is who its client is, which any database can be told.
    pub fn only_asks_for_client(&self) -> bool {
        let Names { asks_own_process, lists_sessions, lists_usage, lists_totals, lists_slots, .. } =
            self.names;
        asks_own_process
            && !(self.acts_on_session || lists_sessions || lists_usage || lists_totals || lists_slots)
    }

    pub fn allows_values(&self) -> bool {
        !self.frame.is_size
    }

    pub fn open(&mut self, after: Option<Kind>) -> Result<()> {
        if self.outer.len() == MAX_DEPTH {
            fail!(TOO_COMPLEX, "statement is nested more than {MAX_DEPTH} deep");
        }
        // After the last member of a WITH, the query itself may begin with a bracket.
        if after == Some(Kind::Close) && self.frame.lists_common_tables {
            self.begin_query();
        }
        self.outer.push(self.frame);
        self.frame = Frame {
            lists_tables: self.wanted == Wanted::Source,
            outer_common_tables: self.common_tables.len(),
            is_size: after == Some(Kind::Word(Keyword::Sized)),
            ..Frame::default()
        };
        if self.wanted != Wanted::Source {
            self.wanted = Wanted::Nothing;
        }
        Ok(())
    }

    pub fn close(&mut self, index: usize, tokens: &[Token]) {
        self.common_tables.truncate(self.frame.outer_common_tables);
        self.frame = self.outer.pop().unwrap_or_default();
        // VACUUM's options come before its tables.
        let ends_options = tokens[0].kind == Kind::Word(Keyword::OverTables)
            && tokens.get(index + 1).is_some_and(Token::is_name);
        self.wanted = if ends_options { Wanted::Table } else { Wanted::Nothing };
    }

    pub fn comma(&mut self) {
        if self.frame.lists_common_tables {
            self.common_tables.extend(self.frame.defining.take());
            self.wanted = Wanted::CommonTable;
        } else if self.manages_database {
            self.wanted = Wanted::Database;
        } else if self.frame.lists_tables {
            self.wanted = Wanted::Source;
        }
    }

    /// Takes in the word or dotted name that starts at `index`. Returns how many tokens it has,
    /// and what replaces the first two if they name the database.
    pub fn name(
        &mut self,
        text: &str,
        tokens: &[Token],
        index: usize,
    ) -> Result<(usize, Option<&'static str>)> {
        let mut length = 1;
        while let [dot, part, ..] = &tokens[index + length..]
            && dot.kind == Kind::Dot
            && (part.is_name() || part.text(text) == "*")
        {
            length += 2;
        }
        if length == 1
            && let Kind::Word(keyword) = tokens[index].kind
            && keyword != Keyword::None
            && self.keyword(keyword, text, tokens, index)
        {
            return Ok((1, None));
        }
        let part = |number: usize| cursor::name(text, &tokens[index + 2 * number]);
        let is_call = kind_at(tokens, Some(index + length)) == Some(Kind::Open);
        let mut wanted = std::mem::take(&mut self.wanted);
        if length > 1
            && index > 1
            && tokens[index - 2].kind == Kind::Word(Keyword::Relation)
            && cursor::Cursor::new(text, &tokens[index - 2..]).eat("sequence name")
        {
            wanted = Wanted::Table;
        }
        let parts = length.div_ceil(2);
        let follows = |word| index > 0 && tokens[index - 1].text(text).eq_ignore_ascii_case(word);
        let is_of_trigger =
            || tokens[..index].iter().take(5).any(|it| it.text(text).eq_ignore_ascii_case("trigger"));
        if parts > 1
            && !self.is_data
            && !self.is_granting
            && !self.frame.is_query
            && follows("on")
            && is_of_trigger()
        {
            wanted = Wanted::Table;
        }
        let mut table_role = None;
        let qualifiers = match wanted {
            Wanted::Nothing => {
                self.function(tokens[index + length - 1].kind);
                let is_public = parts == 2 && part(0) == PUBLIC && !follows("of");
                let is_before_string = kind_at(tokens, Some(index + length)) == Some(Kind::String);
                if is_public
                    && self.is_data
                    && !self.sees_schemas
                    && !is_before_string
                    && !self.is_type_or_function(text, tokens, index, is_call)
                {
                    return Ok((length, Some(PUBLIC_ALIAS)));
                }
                match !self.frame.is_query || parts > 1 {
                    // The engine takes this word for ours, so a client's must never pass unnoticed. After
                    // FOR UPDATE OF it is a syntax error.
                    true if is_public => 1,
                    true if self.is_granting => parts - 1,
                    true if self.is_type_or_function(text, tokens, index, is_call && parts > 1) => parts - 1,
                    _ => parts.saturating_sub(2),
                }
            }
            Wanted::CommonTable => {
                if self.common_tables.len() >= MAX_COMMON_TABLES {
                    fail!(TOO_COMPLEX, "statement has more than {MAX_COMMON_TABLES} common tables");
                }
                match self.frame.recursive {
                    true => self.common_tables.push(index),
                    false => self.frame.defining = Some(index),
                }
                0
            }
            Wanted::Database => {
                if !self.names.note(&part(0))? {
                    fail!(INSUFFICIENT_PRIVILEGE, "\"{}\" belongs to the system", part(0));
                }
                if self.names.public && !self.names.says_schema {
                    let hint = "That name stands for the database that you connected to.";
                    return Err(SqlError::unsupported("a database called public", hint));
                }
                if self.names.qualifier.as_deref().is_some_and(|name| BLANK_TEMPLATES.contains(&name))
                    && tokens[0].kind == Kind::Word(Keyword::Create)
                {
                    let hint = "As a TEMPLATE, that name stands for an empty database. Choose another.";
                    return Err(SqlError::unsupported(format_args!("a database called {}", part(0)), hint));
                }
                self.manages_database = true;
                0
            }
            Wanted::Source if is_call => {
                self.function(tokens[index + length - 1].kind);
                parts - 1
            }
            Wanted::Source | Wanted::Table => {
                let table = part(parts - 1);
                let shadowed = wanted == Wanted::Source
                    && self.common_tables.iter().any(|&common| cursor::name(text, &tokens[common]) == table);
                let schema = (parts > 1).then(|| part(parts - 2));
                self.table(&table, schema.as_deref(), shadowed && parts == 1);
                // As in `FROM current_date` and `ROWS FROM (...)`.
                let is_other = || {
                    shadowed
                        || is_reserved(text, &tokens[index])
                        || table == "rows"
                            && kind_at(tokens, Some(index + 1)) == Some(Kind::Word(Keyword::From))
                };
                if self.mentions.is_some() && (parts > 1 || !is_other()) {
                    table_role = Some(if wanted == Wanted::Table { Role::Target } else { Role::Source });
                }
                parts - 1
            }
        };
        if let Some(mentions) = &mut self.mentions {
            let other_role = if qualifiers + 1 == parts { Role::Object } else { Role::Column };
            let role = table_role.or((qualifiers > 0).then_some(other_role));
            mentions
                .extend(role.map(|role| Mention::new(role, qualifiers, text, tokens, index..index + length)));
        }
        let replacement = match qualifiers {
            0 => None,
            _ if self.is_sessions && part(0).starts_with(crate::across::BROUGHT) => None,
            1 => self.names.note_all(&part(0), None, self.sees_schemas)?,
            _ => self.names.note_all(&part(0), Some(&part(1)), self.sees_schemas)?,
        };
        Ok((length, replacement))
    }

    fn table(&mut self, table: &str, schema: Option<&str>, shadowed: bool) {
        self.names.lists_databases |= table == "pg_database";
        self.names.lists_stored_settings |= table == "pg_db_role_setting";
        self.names.lists_roles |= matches!(table, "pg_roles" | "pg_user" | "pg_auth_members");
        self.names.reads_settings |= table == "pg_settings";
        let is_of_sessions = matches!(table, "pg_stat_activity" | "pg_locks");
        self.names.lists_sessions |= is_of_sessions;
        self.names.lists_locks |= table == "pg_locks";
        let is_usage = matches!(table, "pg_stat_statements" | "pg_stat_statements_info");
        self.names.lists_usage |= is_usage;
        let is_totals = table == "pg_stat_database";
        self.names.lists_totals |= is_totals;
        let is_slots = table == "pg_replication_slots";
        self.names.lists_slots |= is_slots;
        self.names.lists_published |= table == "pg_publication_tables";
        self.names.asks_own_process |= is_totals || is_slots;
        self.names.other_tables |= !is_of_sessions && !is_usage && !is_totals && !is_slots && !shadowed;
        match schema {
            Some(schema) => self.names.system_tables |= matches!(schema, "pg_catalog" | "information_schema"),
            None if shadowed => {}
            None if is_system_table(table) => (self.names.catalog, self.names.system_tables) = (true, true),
            None => self.names.unqualified = true,
        }
    }

    /// Whether the name at `index` stands where that of one of a database's own types or functions may.
    fn is_type_or_function(&mut self, text: &str, tokens: &[Token], index: usize, is_call: bool) -> bool {
        let kind = |back: usize| kind_at(tokens, index.checked_sub(back));
        let is_any = |at: Option<usize>, words: &[&str]| {
            at.is_some_and(|at| words.iter().any(|it| tokens[at].text(text).eq_ignore_ascii_case(it)))
        };
        let is_dotted = kind_at(tokens, Some(index + 1)) == Some(Kind::Dot);
        if !is_dotted {
            // What a definition is about decides its database, whatever else it names.
            self.names.unqualified |= index <= 4
                && self.outer.is_empty()
                && is_any(index.checked_sub(1), &["type", "domain", "function"])
                && !is_any(Some(index), &["if"]);
            return false;
        }
        let follows_column = || {
            matches!(kind(1), Some(Kind::Word(_) | Kind::QuotedName))
                && (matches!(kind(2), Some(Kind::Open | Kind::Comma))
                    || is_any(index.checked_sub(2), &["add", "column", "exists"]))
                && !is_reserved(text, &tokens[index - 1])
        };
        let is_in_definition = || {
            is_any(index.checked_sub(1), &["type", "domain", "function", "returns", "setof"])
                || (tokens[0].kind == Kind::Word(Keyword::Drop))
                || follows_column()
        };
        (is_call
            || matches!(kind(1), Some(Kind::Cast | Kind::Word(Keyword::As)))
            || (!self.frame.is_query && is_in_definition()))
            && !is_any(Some(index), &["pg_catalog", "information_schema"])
    }

    fn function(&mut self, name: Kind) {
        let Kind::Word(name) = name else { return };
        self.writes |= matches!(name, Keyword::Nextval | Keyword::Setval | Keyword::Notify);
        self.names.other_tables |= self.writes;
        self.sets_sequence |= name == Keyword::Setval;
        self.names.lists_sessions |= name == Keyword::Signals;
        self.names.lists_search_path |= name == Keyword::CurrentSchema;
        self.names.reads_settings |= name == Keyword::CurrentSetting;
        self.names.asks_what_was_drawn |= name == Keyword::Currval;
        self.names.asks_own_process |=
            matches!(name, Keyword::BackendPid | Keyword::OfNode | Keyword::Advisory);
        self.acts_on_session |= matches!(name, Keyword::OfNode | Keyword::Advisory);
        self.names.acts_where_it_runs |=
            matches!(name, Keyword::Notify | Keyword::Advisory | Keyword::CurrentSchema);
        self.names.catalog |= matches!(
            name,
            Keyword::Nextval
                | Keyword::Setval
                | Keyword::Notify
                | Keyword::Currval
                | Keyword::ReadsNamed
                | Keyword::Regclass
                | Keyword::Regnamespace
                | Keyword::OfDatabase
                | Keyword::CurrentSchema
        );
    }

    /// Acts on a keyword. False if it is only a name here.
    fn keyword(&mut self, keyword: Keyword, text: &str, tokens: &[Token], index: usize) -> bool {
        let before = kind_at(tokens, index.checked_sub(1));
        let after = kind_at(tokens, Some(index + 1));
        let may_start_statement = matches!(before, None | Some(Kind::Open | Kind::Close));
        // The few words that lead a definition, as in CREATE OR REPLACE VIEW or COMMENT ON TABLE.
        let leads_definition = (1..=4).contains(&index)
            && self.wanted == Wanted::Nothing
            && !self.frame.is_query
            && self.outer.is_empty()
            && !self.creating_index
            && self.names == Names::default();
        if before == Some(Kind::Dot) {
            return false;
        } else if self.is_granting {
            return self.keyword_in_grant(keyword, text, &tokens[index + 1..]);
        }
        match keyword {
            // Any word may be a database's name, so only these phrases are not one.
            _ if self.wanted == Wanted::Database => {
                let begins = |phrase| cursor::Cursor::new(text, &tokens[2..]).eat(phrase);
                return (index < 4 && begins("if exists")) || (index < 5 && begins("if not exists"));
            }
            Keyword::Values if self.wanted == Wanted::Table => return false,
            Keyword::Values if self.wanted != Wanted::Nothing && after != Some(Kind::Open) => return false,
            Keyword::Select | Keyword::Values => self.begin_query(),
            Keyword::Table if self.wanted == Wanted::Table => {}
            Keyword::Table | Keyword::Relation | Keyword::Index if leads_definition => {
                self.creating_index =
                    keyword == Keyword::Index && tokens[0].kind == Kind::Word(Keyword::Create);
                self.frame.lists_tables = tokens[0].kind == Kind::Word(Keyword::Drop);
                self.wanted = if self.creating_index { Wanted::Nothing } else { Wanted::Table };
            }
            Keyword::Database if index == 1 && leads_definition => {
                let says_schema = tokens[index].text(text).eq_ignore_ascii_case("schema");
                if says_schema && self.sees_schemas {
                    self.names.public = true;
                } else if let Kind::Word(Keyword::Create | Keyword::Drop) = tokens[0].kind {
                    self.names.says_schema = says_schema;
                    self.wanted = Wanted::Database;
                }
            }
            // A label may be any word.
            _ if before == Some(Kind::Word(Keyword::As))
                && !matches!(keyword, Keyword::With | Keyword::Table) => {}
            Keyword::Table => {
                self.begin_query();
                self.wanted = Wanted::Source;
            }
            Keyword::Insert | Keyword::Update | Keyword::Delete
                if before.is_none() || (may_start_statement && goes_on_as_write(text, &tokens[index..])) =>
            {
                self.begin_query();
                (self.writes, self.frame.awaits_using) = (true, keyword == Keyword::Delete);
                if keyword == Keyword::Update {
                    self.wanted = Wanted::Table;
                }
            }
            Keyword::Merge if may_start_statement && after == Some(Kind::Word(Keyword::Into)) => {
                self.begin_query();
                self.frame.awaits_using = true;
            }
            Keyword::Using if std::mem::take(&mut self.frame.awaits_using) => self.wanted = Wanted::Source,
            Keyword::Into => {
                self.writes = true;
                self.wanted = Wanted::Table;
            }
            Keyword::From if before == Some(Kind::Word(Keyword::Delete)) => self.list_tables(Wanted::Table),
            Keyword::From if self.frame.is_query && before != Some(Kind::Word(Keyword::Distinct)) => {
                self.list_tables(Wanted::Source);
            }
            Keyword::Using if self.frame.lists_tables && after != Some(Kind::Open) => {
                self.wanted = Wanted::Source
            }
            Keyword::Join => self.wanted = Wanted::Source,
            Keyword::On if self.creating_index => (self.creating_index, self.wanted) = (false, Wanted::Table),
            // As in COMMENT ON CONSTRAINT name ON table.
            Keyword::On if index == 4 && tokens[0].text(text).eq_ignore_ascii_case("comment") => {
                self.wanted = Wanted::Table
            }
            Keyword::On
                if index < 6
                    && self.outer.is_empty()
                    && tokens.get(1).is_some_and(|it| it.text(text).eq_ignore_ascii_case("policy")) =>
            {
                self.wanted = Wanted::Table
            }
            Keyword::References => self.wanted = Wanted::Table,
            Keyword::Like if matches!(before, Some(Kind::Open | Kind::Comma)) => self.wanted = Wanted::Table,
            Keyword::Copy if index == 0 => self.wanted = Wanted::Table,
            Keyword::OverTables if index == 0 => self.list_tables(Wanted::Table),
            // As in VACUUM ANALYZE. Anywhere else, `lock` may well be a table.
            Keyword::OverTables
                if self.wanted != Wanted::Nothing
                    && tokens[0].kind == Kind::Word(keyword)
                    && is_reserved(text, &tokens[index]) => {}
            Keyword::BeforeTable if self.wanted != Wanted::Nothing => {
                return !is_lone_if_or_exists(text, tokens, index);
            }
            Keyword::With if defines_common_table(text, &tokens[index + 1..]) => {
                self.frame.lists_tables = false;
                self.frame.lists_common_tables = true;
                self.wanted = Wanted::CommonTable;
            }
            Keyword::Recursive if self.wanted == Wanted::CommonTable => self.frame.recursive = true,
            Keyword::Clause | Keyword::EndOfTables if self.wanted == Wanted::Nothing => {
                self.frame.lists_tables = false;
            }
            _ => return false,
        }
        true
    }

    fn keyword_in_grant(&mut self, keyword: Keyword, text: &str, rest: &[Token]) -> bool {
        let mut rest = cursor::Cursor::new(text, rest);
        if keyword == Keyword::On {
            // To a client of `postgres`, the schema of ALL SEQUENCES IN SCHEMA is a database.
            let mut all = rest;
            if !self.sees_schemas
                && all.eat("all")
                && all.name().is_ok()
                && all.eat("in schema")
                && let Some(database) = all.name().ok().filter(|name| name != PUBLIC)
            {
                self.names.qualifier = Some(database.into());
                return true;
            }
            rest.eat_any(&["table", "sequence", "function", "procedure", "routine"]);
            // A qualified name is noted when it is reached.
            self.names.unqualified |= rest.rest.get(1).is_none_or(|next| next.kind != Kind::Dot);
        }
        true
    }

    fn list_tables(&mut self, first: Wanted) {
        self.frame.lists_tables = true;
        self.wanted = first;
    }

    fn begin_query(&mut self) {
        self.common_tables.extend(self.frame.defining.take());
        self.frame =
            Frame { is_query: true, outer_common_tables: self.frame.outer_common_tables, ..Frame::default() };
        self.wanted = Wanted::Nothing;
    }
}

pub(super) fn is_system_table(name: &str) -> bool {
    catalog::postgres::is_system_table(name)
}

fn is_reserved(text: &str, token: &Token) -> bool {
    token.kind != Kind::QuotedName && catalog::postgres::is_reserved(&cursor::name(text, token))
}

/// Outside IF EXISTS and IF NOT EXISTS, either word is a table's name.
fn is_lone_if_or_exists(text: &str, tokens: &[Token], index: usize) -> bool {
    let is = |at: usize, word| tokens.get(at).is_some_and(|it| it.text(text).eq_ignore_ascii_case(word));
    let [before, after] = [index.wrapping_sub(1), index + 1];
    is(index, "if") && !(is(after, "exists") || is(after, "not"))
        || is(index, "exists") && !(is(before, "if") || is(before, "not"))
}

/// Whether INSERT, UPDATE or DELETE goes on as a statement does, and not as a column of that name would.
fn goes_on_as_write(text: &str, tokens: &[Token]) -> bool {
    /// `UPDATE ONLY (a.b.c) AS d SET`
    const LONGEST_HEAD: usize = 12;
    match tokens {
        [verb, next, ..] if verb.kind == Kind::Word(Keyword::Update) => {
            next.is_name()
                && tokens.iter().take(LONGEST_HEAD).any(|it| it.text(text).eq_ignore_ascii_case("set"))
        }
        [_, next, ..] => matches!(next.kind, Kind::Word(Keyword::Into | Keyword::From)),
        _ => false,
    }
}

/// Whether the tokens after WITH go on as a common table does, and not as WITH TIME ZONE does.
fn defines_common_table(text: &str, tokens: &[Token]) -> bool {
    match tokens {
        [first, ..] if first.kind == Kind::Word(Keyword::Recursive) => true,
        [name, rest @ ..] if name.text(text).eq_ignore_ascii_case("ordinality") => {
            cursor::Cursor::new(text, rest).eat_any(&["(", "as (", "as materialized (", "as not"])
        }
        [name, next, ..] => name.is_name() && matches!(next.kind, Kind::Open | Kind::Word(Keyword::As)),
        _ => false,
    }
}
