//! From a statement that names several databases to its parts and its rest.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use syntax::lexer::{Lexer, Token};
use values::{Phase, Result, SqlError, fail, quote_identifier as quote};

use super::{
    BROUGHT,
    columns::Uses,
    filters,
    header::Header,
    known::{KnownParts, Parts},
    part::{Draft, Part},
    reduce::{self, reduce},
    tables,
};
use crate::{
    PUBLIC, Source, Statement,
    catalog::{Name, no_relation},
    naming::{PUBLIC_ALIAS, beyond, is_system_schema},
    parse::{self, Tree},
    scan::{self, Explaining, Mention, Query, Role},
};

/// Each is a trip to an owner, and a step that COMMIT repeats.
const MAX_TABLES: usize = 1000;

/// Where a statement's names lead.
#[derive(Clone)]
pub struct Place {
    /// The database that the client connected to.
    pub own: Arc<str>,
    pub sees_schemas: bool,
    /// The databases that an unqualified name is looked for in.
    pub path: Vec<Arc<str>>,
    /// The one that the session sends such a name to.
    pub current: Arc<str>,
    pub known: Arc<KnownParts>,
}

impl Place {
    /// The database and the schema that a name's qualifiers stand for.
    fn qualified(&self, qualifiers: &[String]) -> Option<(Arc<str>, String)> {
        let database = |name: &str| if name == PUBLIC { self.own.clone() } else { name.into() };
        match qualifiers {
            [] => None,
            [schema]
                if self.sees_schemas && (!schema.starts_with("pg_") || schema.starts_with("pg_temp")) =>
            {
                Some((self.own.clone(), schema.clone()))
            }
            [name] => Some((database(name), PUBLIC.into())),
            [name, schema, ..] => Some((database(name), schema.clone())),
        }
    }

    /// What the client would write before a name to mean this schema of this database.
    pub(super) fn qualifier(&self, database: &str, schema: Option<&str>) -> String {
        let is_own = *database == *self.own;
        match schema {
            None => String::new(),
            Some(schema) if is_own && (self.sees_schemas || schema == PUBLIC) => {
                format!("{}.", quote(schema))
            }
            Some(PUBLIC) if !self.sees_schemas => format!("{}.", quote(database)),
            Some(schema) => format!("{}.{}.", quote(database), quote(schema)),
        }
    }

    /// Where a table may be, in order, and what it would be called there.
    pub(super) fn candidates(&self, table: &Mention) -> Vec<(Arc<str>, Name)> {
        let called = |schema| Name { schema, name: table.name.clone() };
        let schema = (!self.sees_schemas).then(|| PUBLIC.into());
        match self.qualified(&table.qualifiers) {
            Some((database, schema)) => vec![(database, called(Some(schema)))],
            None => self.path.iter().map(|database| (database.clone(), called(schema.clone()))).collect(),
        }
    }
}

/// The tables to ask one database about.
pub struct LookUp {
    pub database: Arc<str>,
    pub names: Vec<Name>,
    /// It reads them all, so its session treats it as it must the look-up.
    pub query: Query,
}

/// A table that has been found, with its database and its name there.
type Found<'a> = (&'a Mention, &'a Arc<str>, &'a Name, &'a Header);

/// One of the statement's tables.
struct Table {
    mention: Mention,
    /// Where it has been looked for in vain.
    misses: usize,
    found: Option<(Arc<str>, Name, Header)>,
}

/// A statement whose tables are being looked for.
#[derive(Clone)]
pub struct Spread {
    place: Place,
    text: Arc<str>,
    arguments: usize,
    explaining: Option<Explaining>,
    /// The qualified names of columns, functions and types.
    others: Arc<[Mention]>,
    tables: Vec<Arc<Table>>,
    /// Those of its databases that are shared. Their rows cost little to bring, so another is the home if it can be.
    shared: Vec<Arc<str>>,
    /// It may call a function that only the search path could find.
    follows_path: bool,
    /// It [must run](crate::scan::Names::acts_where_it_runs) in the database that the path leads to.
    needs_current: bool,
}

#[derive(Clone)]
pub struct Split {
    pub parts: Vec<Part>,
    /// After the statement's arguments it takes those of [`Arguments::push_brought`](crate::Arguments::push_brought) for each
    /// part, and then its literals. It needs no database if all its tables are fleet tables.
    pub rest: Query,
    found: Arc<Parts>,
    /// Of the rest, before it was scanned.
    text: String,
    whole: Spread,
}

impl Split {
    pub fn reads_fleet(&self) -> bool {
        self.parts.iter().any(|part| part.fleet.is_some())
    }

    /// Whether a part may need the type of a parameter that only the whole statement can tell.
    pub fn lacks_types(&self, statement: &Statement) -> bool {
        !self.parts.is_empty()
            && statement.typed_arguments().any(|it| it.oid == 0 && it.source != Source::Literal)
    }

    /// Whether it groups a fleet table's rows. It must then be tried out, so that its mistakes can be [explained](Self::explain).
    pub fn groups_fleet(&self) -> bool {
        self.found.groups_fleet
    }

    /// For a mistake in the rest. On the merchants' own tables, their primary key might have stood for the other columns.
    pub fn explain(&self, error: SqlError) -> SqlError {
        match error.message.split_once(" must appear in the GROUP BY").filter(|_| self.groups_fleet()) {
            Some((column, _)) => SqlError::unsupported(
                format_args!("leaving {column} out of a fleet table's GROUP BY"),
                "A fleet table has no primary key, since several merchants may have the same. Group by that column too.",
            )
            .in_phase(Phase::Parse),
            None => error,
        }
    }

    /// The database of each part, until it is reduced.
    pub fn brings_from(&self) -> impl Iterator<Item = &str> {
        self.found.drafts.iter().map(|it| &*it.database)
    }

    /// False if [`Self::reduced`] has nothing to try.
    pub fn may_reduce(&self) -> bool {
        self.found.may_reduce
    }

    /// The same with [fewer rows](super::reduce) to bring, if that can be. It may hide this one's mistakes.
    pub fn reduced(&self, statement: &Statement) -> Result<Option<Self>> {
        let read = |text: &str| match parse::statement(text)? {
            Tree::Parsed(tree) => Ok(*tree),
            _ => syntax::refuse("this statement over several databases"),
        };
        let mut tree = read(&self.text)?;
        let reductions = reduce(&mut tree, (self.whole.arguments, &self.found.drafts), statement);
        let text = reductions.iter().any(Option::is_some).then(|| syntax::stored(&tree, read).ok());
        let Some(text) = text.flatten() else { return Ok(None) };
        let parts = self.found.drafts.iter().zip(reductions).map(|(draft, reduction)| draft.part(reduction));
        let reduced = Parts { parts: parts.collect::<Result<_>>()?, ..Parts::default() };
        self.whole.finish(reduced.into(), text).map(Some)
    }
}

/// Puts each text in the place of its range. The ranges do not overlap.
pub(super) fn replaced(text: &str, mut changes: Vec<(Range<usize>, String)>) -> String {
    changes.sort_by_key(|(range, _)| range.start);
    let (mut new, mut copied) = (String::new(), 0);
    for (range, with) in changes {
        new.extend([&text[copied..range.start], " ", &with]);
        copied = range.end;
    }
    new + &text[copied..]
}

pub(super) fn tokens_of(text: &str) -> Result<Vec<Token>> {
    let mut tokens = Vec::new();
    Lexer::new(text).next_statement(&mut tokens)?;
    account::spend(tokens.len())?;
    Ok(tokens)
}

/// Puts back the one database that a template's schemas are in.
fn with_qualifier(template: &str, database: &str) -> Result<String> {
    let mentions = scan::mentions(template, &tokens_of(template)?, true)?;
    let own =
        mentions.iter().filter(|it| matches!(&it.qualifiers[..], [schema] if !is_system_schema(schema)));
    Ok(replaced(template, own.map(|it| (it.span.start..it.span.start, quote(database) + ".")).collect()))
}

/// Its template, without any EXPLAIN, and with the databases' names put back.
pub(super) fn with_all_names(query: &Query) -> Result<String> {
    let (_, text) = query.with_databases();
    match &query.names.qualifier {
        Some(database) if query.names.spelt.is_none() => with_qualifier(&text, database),
        _ => Ok(text),
    }
}

impl Spread {
    /// `arguments` is how many its statement has, literals included.
    pub fn new(query: &Query, arguments: usize, place: Place) -> Result<Self> {
        let (explaining, text) = query.with_databases();
        syntax::refuse_any(&[(
            text.to_ascii_lowercase().contains(BROUGHT),
            "a name that begins with pg_brought_",
        )])?;
        let text = with_all_names(query)?;
        let tokens = tokens_of(&text)?;
        let mut mentions = tables::mentions(&text, &tokens, &place.known)?;
        // Functions and types only choose the home, which refuses any that is not its own.
        let mut objects = scan::mentions(&text, &tokens, place.sees_schemas)?;
        objects.retain(|it| {
            it.role == Role::Object
                && mentions.binary_search_by_key(&it.span.start, |own| own.span.start).is_err()
        });
        mentions.extend(objects);
        let is_ours = |it: &Mention| !it.qualifiers.last().is_some_and(|schema| is_system_schema(schema));
        let (tables, others): (Vec<_>, Vec<_>) = mentions
            .into_iter()
            .filter(is_ours)
            .partition(|it| matches!(it.role, Role::Source | Role::Target));
        if tables.iter().any(|it| text[it.span.clone()].starts_with(PUBLIC_ALIAS)) {
            return Err(beyond(PUBLIC));
        } else if tables.len() > MAX_TABLES {
            fail!(TOO_COMPLEX, "a statement over several databases may name at most {MAX_TABLES} tables");
        }
        Ok(Self {
            place,
            text: text.into(),
            arguments,
            explaining,
            others: others.into(),
            tables: tables
                .into_iter()
                .map(|mention| Table { mention, misses: 0, found: None }.into())
                .collect(),
            shared: Vec::new(),
            follows_path: query.names.may_call_stored_code || query.names.acts_where_it_runs,
            needs_current: query.names.acts_where_it_runs,
        })
    }

    /// The next place to look in for a table that has not been found.
    fn wanted(&self, table: &Table) -> Option<(Arc<str>, Name)> {
        table.found.is_none().then(|| self.place.candidates(&table.mention).into_iter().nth(table.misses))?
    }

    /// `None` once every table has been found, or is nowhere.
    pub fn next_look_up(&self) -> Result<Option<LookUp>> {
        let wanted = Vec::from_iter(self.tables.iter().filter_map(|table| self.wanted(table)));
        let Some((database, _)) = wanted.first().cloned() else { return Ok(None) };
        let mut names = Vec::new();
        for (_, name) in wanted.into_iter().filter(|it| it.0 == database) {
            names.extend((!names.contains(&name)).then_some(name));
        }
        let list = Vec::from_iter(names.iter().map(|name| self.spelt(&database, name))).join(", ");
        let query = scan::again(&format!("SELECT FROM {list}"), 0, self.place.sees_schemas)?;
        Ok(Some(LookUp { database, names, query }))
    }

    fn spelt(&self, database: &str, name: &Name) -> String {
        self.place.qualifier(database, name.schema.as_deref()) + &quote(&name.name)
    }

    pub fn hear(&mut self, asked: &LookUp, headers: &[Option<Header>], is_shared: bool) {
        self.shared.extend(is_shared.then(|| asked.database.clone()));
        for at in 0..self.tables.len() {
            let Some((database, name)) = self.wanted(&self.tables[at]).filter(|it| it.0 == asked.database)
            else {
                continue;
            };
            let header = asked.names.iter().zip(headers).find(|it| *it.0 == name).and_then(|it| it.1.clone());
            let Table { mention, misses, .. } = &*self.tables[at];
            let (mention, misses) = (mention.clone(), misses + usize::from(header.is_none()));
            self.tables[at] = Table { mention, misses, found: header.map(|it| (database, name, it)) }.into();
        }
    }

    pub fn is_all_in(&self, database: &str) -> bool {
        self.tables.iter().all(|table| table.found.as_ref().is_some_and(|it| *it.0 == *database))
    }

    pub fn has_fleet_table(&self) -> bool {
        self.tables.iter().any(|table| table.found.as_ref().is_some_and(|it| it.2.fleet.is_some()))
    }

    /// Whether some table was in no database that it was looked for in.
    pub fn lacks_table(&self) -> bool {
        self.tables.iter().any(|table| table.found.is_none())
    }

    /// The database that it writes, or whose functions and types it names, or else that of its first table.
    fn home(&self, found: &[Found]) -> Result<Option<Arc<str>>> {
        let written = found.iter().filter(|it| it.0.role == Role::Target).map(|it| it.1.clone());
        let objects = self.others.iter().filter(|it| it.role == Role::Object);
        let bound = BTreeSet::from_iter(
            written.chain(objects.filter_map(|it| Some(self.place.qualified(&it.qualifiers)?.0))),
        );
        if let [one, other, ..] = Vec::from_iter(&bound)[..] {
            return Err(SqlError::unsupported(
                format_args!(
                    "a statement that writes, or takes functions or types from, two databases (\"{one}\" and \"{other}\")"
                ),
                "Use one statement for each. A transaction may write any number of databases.",
            ));
        }
        let tables = || found.iter().filter(|it| it.3.fleet.is_none()).map(|it| it.1.clone());
        let on_path =
            found.iter().find(|it| self.follows_path && *it.1 == self.place.current).map(|it| it.1.clone());
        let ordinary = tables().filter(|it| !self.shared.contains(it));
        match bound.into_iter().chain(on_path).chain(ordinary).chain(tables()).next() {
            None if found.is_empty() => Err(SqlError::unsupported(
                "a statement over the sequences of two databases",
                "Use one statement for each.",
            )),
            Some(home) if self.needs_current && home != self.place.current => Err(SqlError::unsupported(
                format_args!(
                    "a notification, an advisory lock or current_schema in a statement over several databases that runs in \"{home}\""
                ),
                "Call that function in a statement of its own.",
            )),
            home => Ok(home),
        }
    }

    pub fn split(&self) -> Result<Split> {
        match self.split_at_home() {
            // What cannot be brought from a shared database may still be read there.
            Err(_) if !self.shared.is_empty() => Self { shared: Vec::new(), ..self.clone() }.split_at_home(),
            split => split,
        }
    }

    fn split_at_home(&self) -> Result<Split> {
        let mut found = Vec::new();
        for Table { mention, found: own, .. } in self.tables.iter().map(|it| &**it) {
            let written =
                || [&mention.qualifiers[..], std::slice::from_ref(&mention.name)].concat().join(".");
            let (database, name, header) = own.as_ref().ok_or_else(|| no_relation(&written()))?;
            found.push((mention, database, name, header));
        }
        let home = self.home(&found)?;
        let is_at_home =
            |database: &Arc<str>, header: &Header| home.as_ref() == Some(database) && header.fleet.is_none();
        let writes = found.iter().any(|it| it.0.role == Role::Target);
        syntax::refuse_any(&[(
            writes && self.has_fleet_table(),
            "a write in a statement that names a fleet table",
        )])?;

        // A schema elsewhere gets a name of its own, since every merchant has a `public`.
        let schemas = Vec::from_iter(found.iter().map(|it| (it.1.clone(), it.3.schema.clone())));
        let label = |schema: &(Arc<str>, String)| {
            format!("{BROUGHT}schema_{}", schemas.iter().position(|it| it == schema).unwrap_or(schemas.len()))
        };
        let is_brought = |schema: &(Arc<str>, String), table: &str| {
            let is_fleet =
                found.iter().any(|it| *it.1 == schema.0 && it.3.fleet.is_some() && it.0.name == table);
            is_fleet || home.as_ref() != Some(&schema.0)
        };
        let elsewhere = |column: &Mention| {
            let schema = self
                .place
                .qualified(&column.qualifiers)
                .filter(|it| column.role == Role::Column && is_brought(it, &column.name))?;
            Some((column.span.clone(), label(&schema) + "."))
        };
        let mut changes = Vec::from_iter(self.others.iter().filter_map(elsewhere));

        let labels = Vec::from_iter(
            found.iter().zip(&schemas).map(|(it, schema)| (!is_at_home(it.1, it.3)).then(|| label(schema))),
        );
        let parts = self.parts(&found, &labels, changes.clone())?;
        let mut numbers = (self.arguments..).step_by(2);
        for (&(mention, database, ..), label) in found.iter().zip(&labels) {
            if let Some(number) = label.as_ref().and_then(|_| numbers.next()) {
                changes.push((mention.span.clone(), format!("{BROUGHT}{number}.")));
            } else if mention.qualifiers.is_empty() && *database != self.place.current {
                changes.push((mention.span.clone(), self.place.qualifier(database, Some(PUBLIC))));
            }
        }
        self.finish(parts, replaced(&self.text, changes))
    }

    fn finish(&self, found: Arc<Parts>, text: String) -> Result<Split> {
        let rest = scan::again(&text, self.arguments + 2 * found.parts.len(), self.place.sees_schemas)?;
        let rest = self.explaining.into_iter().try_fold(rest, |rest, options| options.of(rest))?;
        Ok(Split { parts: found.parts.clone(), rest, found, text, whole: self.clone() })
    }

    /// Each table that is brought has a label for its schema. `changes` are those to the qualifiers of columns.
    fn parts(
        &self,
        found: &[Found],
        labels: &[Option<String>],
        mut changes: Vec<(Range<usize>, String)>,
    ) -> Result<Arc<Parts>> {
        if labels.iter().all(Option::is_none) {
            return Ok(Arc::default());
        }
        changes
            .extend(found.iter().enumerate().map(|(at, it)| (it.0.span.clone(), format!("{BROUGHT}{at}."))));
        let text = replaced(&self.text, changes);
        let tables = Vec::from_iter(found.iter().zip(labels).map(|(&(_, database, name, header), label)| {
            (header, label.as_ref().map(|label| (label, database, self.spelt(database, name))))
        }));
        let key =
            postcard::to_stdvec(&(&text, self.place.sees_schemas, tables)).expect("plain data serializes");
        self.place.known.get_or(key, || self.find_parts(&text, found, labels))
    }

    /// In `text`, each table has its number for a schema.
    fn find_parts(&self, text: &str, found: &[Found], labels: &[Option<String>]) -> Result<Parts> {
        let Tree::Parsed(statement) = parse::statement(text)? else {
            return syntax::refuse("this statement over several databases");
        };
        let readings = filters::readings(&statement, &Vec::from_iter(found.iter().map(|it| it.3)));
        let (uses, mut drafts) = (Uses::of(&statement), Vec::new());
        let has_own_operators = found.iter().any(|it| it.3.has_own_operators);
        for (at, &(_, database, name, header)) in found.iter().enumerate() {
            let Some(schema) = labels[at].clone() else { continue };
            let Some(reading) = &readings[at] else {
                return syntax::refuse("another database's table in this place");
            };
            let columns = uses.columns(header, reading)?;
            drafts.push(Draft {
                database: database.clone(),
                table: format!(
                    "{}{}",
                    if reading.is_only { "ONLY " } else { "" },
                    self.spelt(database, name)
                ),
                header: Header { schema, columns, has_own_operators, ..header.clone() },
                conditions: if has_own_operators { Vec::new() } else { reading.conditions.clone() },
                sees_schemas: self.place.sees_schemas,
            });
        }
        let parts = drafts.iter().map(|draft| draft.part(None)).collect::<Result<_>>()?;
        let may_reduce =
            reduce::may_apply(&statement, |number| labels.get(number).is_some_and(Option::is_some));
        let mut tables = found.iter().zip(&readings);
        let groups_fleet =
            tables.any(|(it, reading)| it.3.fleet.is_some() && reading.iter().any(|it| it.is_grouped));
        Ok(Parts { drafts, parts, may_reduce, groups_fleet })
    }
}
