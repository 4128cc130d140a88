//! PostgreSQL's grammar of definitions.
//!
//! The parsing library reads the expressions, types and queries inside them. Its own grammar for
//! definitions is the union of a dozen dialects: it lacks clauses that PostgreSQL has, and drops a few
//! without a trace. So each clause is named here, to be kept or refused. A statement that comes here is
//! known to be valid (see [`crate::grammar`]), so what is not named ends as a refusal too.

mod alter;
mod create;
mod database;
mod fleet;
mod guise;
mod objects;
mod partition;
mod publication;
mod rights;
mod routine;
mod schema;
mod table;
mod trigger;

use sqlparser::{
    ast::{DataType, Expr, ObjectName, Query},
    parser::{Parser, ParserError},
    tokenizer::{Span, Token},
};
use values::{Result, SqlError, SqlState, Type, fail};

pub use database::database;
pub use rights::no_option;

use super::tree::{Commented, Definition, Parameter, SequenceOptions, Upkeep};
use crate::{
    Command, Object,
    catalog::Name,
    locks::{IfLocked, Mode},
    syntax::{self, precheck::check_part, refuse, syntax_error, walk::Walk},
    tree::Tree,
};

/// PostgreSQL's statements that we lack.
const OTHER_VERBS: &str = "cluster, import foreign schema, listen, load, \
    reindex (, reindex database, reindex schema, reindex system, security label";
/// The kinds of object that we lack.
const OTHER_OBJECTS: &str = "access method, aggregate, cast, collation, constraint trigger, conversion, \
    database, default conversion, event trigger, foreign data wrapper, \
    group, language, large object, operator class, \
    operator family, operator, procedural language, publication, recursive view, \
    routine, rule, server, statistics, subscription, system, tablespace, text search, transform, \
    trusted, user mapping";
/// Those that the library reads, apart from the ones in brackets.
const DATA_VERBS: [&str; 10] =
    ["select", "values", "table", "with", "insert", "update", "delete", "merge", "copy", "call"];

/// `None` for a query or a write, which is left unread.
pub fn statement(parser: &mut Parser) -> Result<Option<Tree>> {
    let mut schemas = Vec::new();
    let mut reader = Reader(parser, &mut schemas);
    let definition = if let Some(definition) = reader.about_schema()? {
        definition
    } else if let Some(definition) = reader.about_trigger()? {
        definition
    } else if let Some(definition) = reader.about_publication()? {
        definition
    } else if let Some(definition) = reader.about_rights()? {
        definition
    } else if let Some(about) = reader.about_object()? {
        Definition::About(about)
    } else if reader.eat("refresh materialized view") {
        Definition::Refresh {
            concurrently: reader.eat("concurrently"),
            name: reader.relation()?,
            with_data: reader.with_data(),
        }
    } else if reader.eat("create") {
        reader.create()?
    } else if reader.eat("alter") {
        reader.alter()?
    } else if reader.eat("drop") {
        reader.drop()?
    } else if reader.eat("truncate") {
        reader.truncate()?
    } else if reader.eat("comment on") {
        reader.comment()?
    } else if reader.eat("do") {
        return reader.anonymous_block().map(|body| Some(Tree::Do(body)));
    } else if reader.eat("notify") {
        let channel = reader.name()?;
        return Ok(Some(Tree::Notify(channel, reader.after(",", Reader::value)?.unwrap_or_default())));
    } else if reader.eat("set constraints") {
        let names = if reader.eat("all") { Vec::new() } else { reader.list(Reader::relation)? };
        return Ok(Some(Tree::SetConstraints(names, reader.either("deferred", "immediate")?)));
    } else if let Some(upkeep) = reader.upkeep()? {
        return Ok(Some(upkeep));
    } else if reader.sees("(") || DATA_VERBS.iter().any(|verb| reader.sees(verb)) {
        return Ok(None);
    } else {
        reader.refuse_any("", OTHER_VERBS)?;
        return Err(reader.unexpected());
    };
    Ok(Some(Tree::Definition(Box::new(definition), schemas)))
}

fn integer(digits: &str) -> Result<i64> {
    Ok(Type::Int8.parse_text(digits, &Default::default())?.int())
}

/// With the schema of each qualified name so far. All names are read in this file, so the list is whole.
struct Reader<'p, 'd>(&'p mut Parser<'d>, &'p mut Vec<String>);

/// Tokens, names and lists.
impl Reader<'_, '_> {
    /// Whether these words and signs, separated by spaces, come next. A `_` is any word.
    fn sees(&self, phrase: &str) -> bool {
        phrase.split(' ').enumerate().all(|(at, wanted)| match &self.0.peek_nth_token_ref(at).token {
            Token::Word(_) if wanted == "_" => true,
            Token::Word(word) => word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted),
            sign => !wanted.starts_with(char::is_alphabetic) && sign.to_string() == wanted,
        })
    }

    fn eat(&mut self, phrase: &str) -> bool {
        let seen = self.sees(phrase);
        phrase.split(' ').filter(|_| seen).for_each(|_| self.0.advance_token());
        seen
    }

    /// The first of these phrases, separated by commas, that comes next.
    fn eat_any(&mut self, phrases: &'static str) -> Option<&'static str> {
        phrases.split(", ").find(|phrase| self.eat(phrase))
    }

    fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// One of two phrases must come. Returns whether it is the first.
    fn either(&mut self, first: &str, second: &str) -> Result<bool> {
        if self.eat(first) { Ok(true) } else { self.expect(second).map(|()| false) }
    }

    /// Refuses by name any of these phrases that comes next, after the words of `context`.
    fn refuse_any(&mut self, context: &str, phrases: &'static str) -> Result<()> {
        match self.eat_any(phrases) {
            Some(phrase) => refuse(format!("{context} {}", phrase.to_uppercase()).trim()),
            None => Ok(()),
        }
    }

    fn unexpected(&self) -> SqlError {
        let message = match &self.0.peek_token_ref().token {
            Token::EOF => "syntax error at end of input".into(),
            token => format!("syntax error at or near \"{:.100}\"", token.to_string()),
        };
        SqlError::new(SqlState::SYNTAX_ERROR, message)
    }

    fn at_end(&self) -> bool {
        matches!(self.0.peek_token_ref().token, Token::EOF | Token::SemiColon)
    }

    fn name(&mut self) -> Result<String> {
        let Token::Word(word) = self.0.peek_token().token else { return Err(self.unexpected()) };
        self.0.advance_token();
        Ok(syntax::name(&word.into_ident(Span::empty())))
    }

    fn dotted_name(&mut self) -> Result<ObjectName> {
        self.0.parse_object_name(false).map_err(syntax_error)
    }

    fn noted(&mut self, written: &ObjectName) -> Result<Name> {
        syntax::object_name(written).inspect(|name| self.1.extend(name.schema.clone()))
    }

    /// Of anything that is in a schema.
    fn qualified_name(&mut self) -> Result<Name> {
        self.dotted_name().and_then(|name| self.noted(&name))
    }

    fn relation(&mut self) -> Result<Name> {
        let name = self.qualified_name()?;
        if matches!(name.schema.as_deref(), Some("pg_catalog" | "information_schema")) {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied: \"{name}\" is in a system catalog");
        }
        Ok(name)
    }

    /// No table has heirs here, so ONLY and `*` mean the same.
    fn relation_and_heirs(&mut self) -> Result<(Name, bool)> {
        let bracketed = self.eat("only (");
        let only = bracketed || self.eat("only");
        let name = self.relation()?;
        if bracketed {
            self.expect(")")?;
        } else if !only {
            self.eat("*");
        }
        Ok((name, only))
    }

    /// `table.column`
    fn column_of_table(&mut self) -> Result<(Name, String)> {
        let mut table = self.dotted_name()?;
        let column = ObjectName(Vec::from_iter(table.0.pop()));
        if table.0.is_empty() {
            fail!(SYNTAX_ERROR, "column name must be qualified");
        }
        Ok((self.noted(&table)?, syntax::local(&column)?))
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn bracketed<T>(&mut self, inside: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let inside = inside(self)?;
        self.expect(")").map(|()| inside)
    }

    /// What `read` makes of the tokens after `phrase`, if that comes next.
    fn after<T>(&mut self, phrase: &str, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        self.eat(phrase).then(|| read(self)).transpose()
    }

    fn names(&mut self) -> Result<Vec<String>> {
        self.bracketed(|reader| reader.list(Self::name))
    }

    fn names_if_any(&mut self) -> Result<Vec<String>> {
        if self.sees("(") { self.names() } else { Ok(Vec::new()) }
    }

    /// Every part that the library reads goes through this, so that all syntax errors are known before anything runs.
    fn checked<T: Walk>(&mut self, parse: impl FnOnce(&mut Parser) -> Result<T, ParserError>) -> Result<T> {
        let mut part = parse(self.0).map_err(syntax_error)?;
        check_part(&part)?;
        self.1.extend(super::regclass::schemas_in(&mut part));
        Ok(part)
    }

    fn expression(&mut self) -> Result<Box<Expr>> {
        self.checked(|parser| parser.parse_expr()).map(Box::new)
    }

    fn query(&mut self) -> Result<Box<Query>> {
        self.checked(|parser| parser.parse_query())
    }

    fn data_type(&mut self) -> Result<DataType> {
        self.refuse_any("a column of", "setof")?;
        let written = self.0.parse_data_type().map_err(syntax_error)?;
        self.1.extend(syntax::own_type(&written).and_then(|(name, _)| name.schema));
        Ok(written)
    }

    /// A number with its sign, as written.
    fn number(&mut self) -> Option<String> {
        let signs = usize::from(self.sees("-") || self.sees("+"));
        let Token::Number(digits, _) = &self.0.peek_nth_token_ref(signs).token else { return None };
        let number = format!("{}{digits}", if self.sees("-") { "-" } else { "" });
        (0..=signs).for_each(|_| self.0.advance_token());
        Some(number)
    }

    fn integer(&mut self) -> Result<i64> {
        integer(&self.number().ok_or_else(|| self.unexpected())?)
    }

    fn string(&mut self) -> Option<String> {
        let text = match self.0.peek_token().token {
            Token::SingleQuotedString(text)
            | Token::EscapedStringLiteral(text)
            | Token::UnicodeStringLiteral(text) => text,
            Token::DollarQuotedString(quoted) => quoted.value,
            _ => return None,
        };
        self.0.advance_token();
        Some(text)
    }

    /// What an option is set to: a number, a string or any word.
    fn value(&mut self) -> Result<String> {
        self.number().or_else(|| self.string()).map_or_else(|| self.name(), Ok)
    }

    fn with_data(&mut self) -> bool {
        self.eat_any("with no data, with data") != Some("with no data")
    }

    fn cascade(&mut self) -> bool {
        self.eat_any("cascade, restrict") == Some("cascade")
    }
}

/// Clauses that several statements have.
impl Reader<'_, '_> {
    fn kind(&mut self, verb: &str) -> Result<Object> {
        self.refuse_any(verb, OTHER_OBJECTS)?;
        if crate::format13::is_active() {
            self.refuse_any(verb, "foreign table")?;
        }
        let kinds = [
            Object::Table,
            Object::Index,
            Object::View,
            Object::Sequence,
            Object::MaterializedView,
            Object::ForeignTable,
        ];
        kinds.into_iter().find(|kind| self.eat(kind.keyword())).ok_or_else(|| self.unexpected())
    }

    fn parameters(&mut self) -> Result<Vec<Parameter>> {
        let parameter = |reader: &mut Self| {
            let name = reader.name()?;
            if reader.sees(".") {
                return refuse(format_args!("a storage parameter of \"{name}\""));
            }
            Ok((name, reader.after("=", Self::value)?))
        };
        self.bracketed(|reader| reader.list(parameter))
    }

    fn with_parameters(&mut self) -> Result<Vec<Parameter>> {
        Ok(self.after("with", Self::parameters)?.unwrap_or_default())
    }

    /// Everything is in the one bucket.
    fn tablespace(&mut self, introduction: &str) -> Result<()> {
        match self.after(introduction, Self::name)? {
            Some(name) if name != "pg_default" => refuse(format_args!("tablespace \"{name}\"")),
            _ => Ok(()),
        }
    }

    fn nulls_are_equal(&mut self) -> bool {
        self.eat_any("nulls distinct, nulls not distinct") == Some("nulls not distinct")
    }

    fn sequence_options(&mut self) -> Result<SequenceOptions> {
        let mut options = SequenceOptions::default();
        self.more_sequence_options(&mut options).map(|()| options)
    }

    fn more_sequence_options(&mut self, options: &mut SequenceOptions) -> Result<()> {
        const WORDS: &str = "as, increment by, increment, minvalue, maxvalue, no minvalue, no maxvalue, \
            start with, start, restart with, restart, cache, cycle, no cycle, owned by none, owned by, \
            sequence name";
        while let Some(word) = self.eat_any(WORDS) {
            let repeated = match word {
                "as" => options.data_type.replace(self.data_type()?).is_some(),
                "increment by" | "increment" => options.increment.replace(self.integer()?).is_some(),
                "minvalue" => options.min.replace(Some(self.integer()?)).is_some(),
                "maxvalue" => options.max.replace(Some(self.integer()?)).is_some(),
                "no minvalue" => options.min.replace(None).is_some(),
                "no maxvalue" => options.max.replace(None).is_some(),
                "start with" | "start" => options.start.replace(self.integer()?).is_some(),
                "restart with" | "restart" => options
                    .restart
                    .replace(self.number().map(|digits| integer(&digits)).transpose()?)
                    .is_some(),
                "cache" => options.cache.replace(self.integer()?).is_some(),
                "cycle" | "no cycle" => options.cycle.replace(word == "cycle").is_some(),
                "sequence name" => options.name.replace(self.relation()?).is_some(),
                "owned by none" => options.owner.replace(None).is_some(),
                _ => options.owner.replace(Some(self.column_of_table()?)).is_some(),
            };
            if repeated {
                fail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
        }
        self.refuse_any("the sequence option", "logged, unlogged")
    }
}

/// The short statements.
impl Reader<'_, '_> {
    fn drop(&mut self) -> Result<Definition> {
        let kind = self.kind("DROP")?;
        // No other transaction ever waits for an index.
        let concurrently = kind == Object::Index && self.eat("concurrently");
        let (if_exists, names, cascade) = (self.eat("if exists"), self.list(Self::relation)?, self.cascade());
        if concurrently && (names.len() > 1 || cascade) {
            return refuse("DROP INDEX CONCURRENTLY with CASCADE, or of several indexes,");
        }
        Ok(Definition::Drop { kind, names, if_exists, cascade })
    }

    fn truncate(&mut self) -> Result<Definition> {
        self.eat("table");
        let names = self.list(Self::relation_and_heirs)?;
        let restart_identity =
            self.eat_any("restart identity, continue identity") == Some("restart identity");
        Ok(Definition::Truncate { names, restart_identity, cascade: self.cascade() })
    }

    fn comment(&mut self) -> Result<Definition> {
        self.refuse_any("COMMENT ON", "role")?;
        let on = if let Some((table, column)) = self.after("column", Self::column_of_table)? {
            Commented::Column(table, column)
        } else if let Some(schema) = self.after("schema", Self::name)? {
            Commented::Schema(schema)
        } else if let Some(constraint) = self.after("constraint", Self::name)? {
            self.refuse_any("COMMENT ON CONSTRAINT ...", "on domain")?;
            self.expect("on")?;
            Commented::Constraint(self.relation()?, constraint)
        } else {
            Commented::Relation(self.kind("COMMENT ON")?, self.relation()?)
        };
        self.expect("is")?;
        let text =
            if self.eat("null") { None } else { Some(self.string().ok_or_else(|| self.unexpected())?) };
        Ok(Definition::Comment { on, text })
    }

    fn upkeep(&mut self) -> Result<Option<Tree>> {
        let command =
            match self.eat_any("vacuum, analyze, analyse, lock table, lock, reindex table, reindex index") {
                None => return Ok(None),
                Some(words @ ("reindex table" | "reindex index")) => {
                    self.eat("concurrently");
                    // An index is told from a table by having a column listed.
                    let columns = Vec::from_iter((words == "reindex index").then(String::new));
                    let name = self.relation()?;
                    if name.name.starts_with("pg_") {
                        return refuse("REINDEX of the catalogs");
                    }
                    return Ok(Some(Tree::Upkeep(Upkeep {
                        command: Command::Reindex,
                        targets: vec![(name, columns)],
                        lock: None,
                    })));
                }
                Some("vacuum") => Command::Vacuum,
                Some("analyze" | "analyse") => Command::Analyze,
                Some(_) => {
                    let targets = self.list(|reader| Ok((reader.relation_and_heirs()?.0, Vec::new())))?;
                    let mut mode = Mode::AccessExclusive;
                    if self.eat("in") {
                        (_, mode) = Mode::NAMES
                            .into_iter()
                            .find(|(name, _)| self.eat(name))
                            .ok_or_else(|| self.unexpected())?;
                        self.expect("mode")?;
                    }
                    let lock = Some((mode, if self.eat("nowait") { IfLocked::Fail } else { IfLocked::Wait }));
                    return Ok(Some(Tree::Upkeep(Upkeep { command: Command::Lock, targets, lock })));
                }
            };
        let known: &[_] = match command {
            Command::Vacuum => &["full", "freeze", "verbose", "analyze", "analyse"],
            _ => &["verbose"],
        };
        let options = if self.sees("(") {
            let option = |reader: &mut Self| match known.iter().find(|option| reader.eat(option)) {
                Some(option) if reader.sees(",") || reader.sees(")") => Ok(option),
                _ => refuse(format_args!("this option of {}", command.tag(0))),
            };
            self.bracketed(|reader| reader.list(option))?
        } else {
            known.iter().filter(|option| self.eat(option)).collect()
        };
        let target = |reader: &mut Self| {
            if reader.sees("pg_catalog .") {
                return refuse(format_args!("{} of a system table", command.tag(0)));
            }
            Ok((reader.relation()?, reader.names_if_any()?))
        };
        let targets = if self.at_end() { Vec::new() } else { self.list(target)? };
        let analyzes =
            command == Command::Analyze || options.iter().any(|option| option.starts_with("analy"));
        if !analyzes && targets.iter().any(|(_, columns)| !columns.is_empty()) {
            return refuse("a list of columns without ANALYZE");
        }
        let upkeep = Upkeep { command, targets, lock: None };
        Ok(Some(match options.contains(&&"full") {
            true => Tree::Definition(Box::new(Definition::VacuumFull(upkeep)), std::mem::take(self.1)),
            false => Tree::Upkeep(upkeep),
        }))
    }
}
