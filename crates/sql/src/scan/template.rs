//! Writing a statement's template: its text without comments, literals and the database's name.

use std::ops::Range;

use values::{Result, Type, fail};

use super::{
    Placement, Query, Schemas, Subject,
    cursor::{self, Cursor},
    keyword::{Keyword, is_type_word},
    lexer::{Kind, Lexer, Token, continues_word},
    mentions::QUALIFIER,
    names::{Names, Walk, is_system_table, two_databases},
    shapes::{Hole, LONGEST_BYTES, UNLIFTED_NUMBERS},
};
use crate::{
    Arguments, Effect, PUBLIC, database::BLANK_TEMPLATES, naming::PUBLIC_ALIAS, statement::MAX_PARAMETERS,
};

/// Literals beyond this many stay in the text, because SQLite takes 32,766 variables at most.
const MAX_ARGUMENTS: usize = 30_000;

/// A template as it is written, and the places in the text that it leaves out.
#[derive(Default)]
pub struct Draft {
    pub text: String,
    pub holes: Vec<(Hole, Range<usize>)>,
    /// What stands in the template for a database's name, and whether that was the qualifier or `public`.
    removed: Vec<(Range<usize>, bool)>,
}

/// See [`Names::spelt`].
fn spelt(template: &str, removed: &[(Range<usize>, bool)]) -> String {
    let (mut spelt, mut copied) = (String::new(), 0);
    for (range, is_qualifier) in removed {
        spelt.extend([&template[copied..range.start], if *is_qualifier { QUALIFIER } else { PUBLIC }, "."]);
        copied = range.end;
    }
    spelt + &template[copied..]
}

/// Copies the text in runs, between the places where it changes.
struct Writer<'a> {
    text: &'a str,
    copied_to: usize,
    template: &'a mut String,
}

impl Writer<'_> {
    /// Leaves out `start..end`, and returns the template for whatever goes in its place.
    fn skip(&mut self, start: usize, end: usize) -> &mut String {
        self.template.push_str(&self.text[self.copied_to..start]);
        self.copied_to = end;
        // Keep `FROM"m1".t` and `LIMIT'1'` from growing together.
        if self.template.as_bytes().last().is_some_and(|&last| continues_word(last)) && start != end {
            self.template.push(' ');
        }
        self.template
    }
}

pub fn query(
    text: &str,
    tokens: &[Token],
    declared: usize,
    walk: &mut Walk,
    Draft { text: template, holes, removed }: &mut Draft,
) -> Result<Query> {
    use Keyword::{Delete, Insert, Merge, Select, Table, Update, Values, With};
    let first = tokens[0].kind;
    let is_call = tokens[0].text(text).eq_ignore_ascii_case("call");
    let is_data = is_call
        || matches!(
            first,
            Kind::Open | Kind::Word(Select | Values | Table | With | Insert | Update | Delete | Merge)
        );
    let parameters =
        match !is_data
            && tokens.iter().take(4).any(|token| {
                ["function", "procedure"].iter().any(|it| token.text(text).eq_ignore_ascii_case(it))
            }) {
            // Those in a function's definition are the function's own.
            true => declared,
            false => count_parameters(text, tokens)?.max(declared),
        };
    let mut arguments = parameters;
    let mut literals = Arguments::default();
    walk.restart();
    walk.is_data = is_data;
    walk.is_granting =
        !is_data && Cursor::new(text, tokens).eat_any(&["grant", "revoke", "alter default privileges"]);
    template.clear();
    removed.clear();
    let mut writer = Writer { text, copied_to: tokens[0].start, template };

    let is_short = tokens[tokens.len() - 1].end - tokens[0].start <= LONGEST_BYTES;
    let mut note_hole = |hole, at| holes.extend(is_short.then_some((hole, at)));
    let mut index = 0;
    while let Some(token) = tokens.get(index) {
        let before = index.checked_sub(1).map(|before| tokens[before]);
        if let Some(before) = before.filter(|_| token.after_comment) {
            writer.skip(before.end, token.start).push('\n');
        }
        let mut length = 1;
        match token.kind {
            Kind::Word(_) | Kind::QuotedName => {
                let replacement;
                (length, replacement) = walk.name(text, tokens, index)?;
                let first = replacement.map(|_| cursor::name(text, token));
                let is_qualifier = first.is_some() && walk.names.qualifier.as_deref() == first.as_deref();
                if let Some(replacement) =
                    replacement.filter(|_| is_qualifier || first.as_deref() == Some(PUBLIC))
                {
                    let template = writer.skip(token.start, tokens[index + 2].start);
                    if replacement != PUBLIC_ALIAS {
                        removed.push((template.len()..template.len() + replacement.len(), is_qualifier));
                    }
                    template.push_str(replacement);
                    if is_qualifier {
                        let quote = usize::from(token.kind == Kind::QuotedName);
                        note_hole(Hole::Database, token.start + quote..token.end - quote);
                    }
                }
            }
            Kind::Open | Kind::OpenBracket => walk.open(before.map(|before| before.kind))?,
            Kind::Close | Kind::CloseBracket => walk.close(index, tokens),
            Kind::Comma => walk.comma(),
            // The planner looks up an unqualified name, and the rest are read as the statement runs.
            Kind::String if !note_named(text, tokens, index, walk)? => {}
            Kind::Number | Kind::String | Kind::EscapedString | Kind::DollarString
                if is_data
                    && arguments < MAX_ARGUMENTS
                    && walk.allows_values()
                    && stands_as_value(text, tokens, index) =>
            {
                if arguments == parameters {
                    literals = Arguments::with_capacity(128);
                }
                if lift(text, token, &mut literals) {
                    arguments += 1;
                    note_hole(
                        if token.kind == Kind::Number { Hole::Number } else { Hole::String },
                        token.start..token.end,
                    );
                    let template = writer.skip(token.start, token.end);
                    template.push('$');
                    template.push_str(itoa::Buffer::new().format(arguments));
                    // Keep `'a'AND` from growing together.
                    if text.as_bytes().get(token.end).is_some_and(|&next| continues_word(next)) {
                        template.push(' ');
                    }
                }
            }
            _ => {}
        }
        index += length;
    }
    let end = tokens[tokens.len() - 1].end;
    writer.skip(end, end);

    if walk.only_asks_for_client() {
        walk.names.other_tables |=
            !is_data || walk.names.catalog && walk.sees_schemas || names_stranger(text, tokens);
    }
    let mut names = std::mem::take(&mut walk.names);
    let refers = || tokens.iter().any(|it| it.kind == Kind::Word(Keyword::References));
    match (&names.qualifier, &names.other) {
        (Some(one), Some(other)) if !(is_data || refers()) || is_call => {
            return Err(two_databases(one, other));
        }
        (one, other) => {
            let ways = [one.is_some(), other.is_some(), names.public, names.unqualified];
            let may_spread = ways.into_iter().filter(|&is_used| is_used).count() > 1 && (is_data || refers());
            names.spelt = may_spread.then(|| spelt(template, removed).into());
        }
    }
    // Only its database can tell a locked table's name.
    names.other_tables |= names.lists_locks
        && tokens.iter().any(|token| token.text(text).to_ascii_lowercase().ends_with("regclass"));
    if names.qualifier.is_none() && !names.public && !names.unqualified {
        names.unqualified = !names.concern_only_sessions() && !names.catalog && names_stranger(text, tokens);
    }
    if names.catalog && is_data {
        names.subject = Subject::of(Cursor::new(text, tokens));
        if names.system_tables && !walk.sees_schemas {
            names.asks_of_schemas = Schemas::of(Cursor::new(text, tokens));
            names.search = super::Search::of(Cursor::new(text, tokens));
        }
    }
    names.names_roles = (!is_data || names.catalog) && super::grantees::names_roles(text, tokens, is_data);
    // A definition always concerns some database, even if we saw no name in it.
    names.catalog |= !is_data;
    let says_temporary = |token: &Token| {
        ["temp", "temporary", "pg_temp"].iter().any(|word| token.text(text).eq_ignore_ascii_case(word))
    };
    names.makes_temporary = first == Kind::Word(Keyword::Create)
        && (tokens.windows(2).take(7)).any(|pair| {
            says_temporary(&pair[0])
                && matches!(pair[1].kind, Kind::Dot | Kind::Word(Keyword::Table | Keyword::Relation))
        });
    names.may_call_stored_code = is_data && !walk.writes && calls_stranger(text, tokens);
    let verb = (!is_data).then(|| cursor::name(text, &tokens[0]));
    if verb.as_deref() == Some("do") {
        walk.sets_sequence |= note_block(&text[tokens[0].start..end], &mut names);
    }
    // These write only if their code does, so any role may send them.
    names.may_call_stored_code |= is_call || verb.as_deref() == Some("do");
    let source = walk.manages_database.then(|| copied(Cursor::new(text, tokens))).flatten();
    let blank_template = BLANK_TEMPLATES.into_iter().find(|blank| source.as_deref() == Some(blank));
    let copied_database = source.filter(|_| blank_template.is_none());
    let effect = match first {
        _ if let Some(database) = &copied_database => {
            literals.push_string(database);
            Effect::CopyDatabase
        }
        Kind::Word(Keyword::Create) if walk.manages_database => Effect::CreateDatabase,
        _ if walk.sets_sequence => Effect::SetSequence,
        _ if (is_data || names.may_call_stored_code) && !walk.writes => Effect::Read,
        _ if !is_data && locks_to_read(Cursor::new(text, tokens)) => Effect::Read,
        _ => Effect::Write,
    };
    Ok(Query {
        template: template.as_str().into(),
        parameters,
        literals,
        effect,
        may_change_schema: !is_data,
        manages_database: walk.manages_database,
        drops_database: walk.manages_database && first == Kind::Word(Keyword::Drop),
        copied_database: copied_database.map(String::into_boxed_str),
        blank_template,
        placement: if is_data { Placement::Anywhere } else { Placement::of(Cursor::new(text, tokens)) },
        names,
        cursor: None,
    })
}

/// The database that CREATE DATABASE names as its template.
fn copied(mut cursor: Cursor) -> Option<String> {
    cursor.eat_any(&["create database if not exists", "create database"]).then_some(())?;
    cursor.name().ok()?;
    while !cursor.eat("template") {
        cursor.take(|_, _| Some(()))?;
    }
    cursor.eat("=");
    if cursor.eat("default") { None } else { cursor.value().ok() }
}

/// Whether it is the one kind of LOCK for which PostgreSQL asks only the right to read. `pg_dump` sends it.
fn locks_to_read(mut cursor: Cursor) -> bool {
    cursor.eat("lock")
        && (0..cursor.rest.len())
            .any(|at| Cursor::new(cursor.text, &cursor.rest[at..]).eat("in access share mode"))
}

/// False for a string that only the parser can read, and for the two numbers whose type a minus changes.
fn lift(text: &str, token: &Token, literals: &mut Arguments) -> bool {
    match (token.kind, cursor::string(text, token)) {
        (Kind::Number, _) if UNLIFTED_NUMBERS.contains(&token.text(text)) => {
            return false;
        }
        (Kind::Number, _) => literals.push_number(token.text(text)),
        (_, Some(value)) => literals.push_string(&value),
        (_, None) => return false,
    }
    true
}

/// Whether it names a type or a function that is not PostgreSQL's own. Only a database can say what that is.
fn names_stranger(text: &str, tokens: &[Token]) -> bool {
    let is_stranger = |at: usize| {
        let name = cursor::name(text, &tokens[at]);
        tokens.get(at + 1).is_none_or(|next| next.kind != Kind::Dot)
            && !matches!(
                &*name,
                "double"
                    | "over"
                    | "filter"
                    | "materialized"
                    | "by"
                    | "escape"
                    | "zone"
                    | "operator"
                    | "varying"
            )
            && (tokens[at].kind == Kind::QuotedName || values::quote_identifier(&name) == name)
            && Type::from_name(&name).is_none_or(Type::is_of_extension)
            && !values::is_builtin(name.trim_start_matches('_'))
    };
    let has_cast = tokens.iter().any(|token| token.text(text).eq_ignore_ascii_case("cast"));
    // These functions are followed by the names and types of their columns.
    let takes_types = |token: &Token| token.is_name() && cursor::name(text, token).contains("_to_record");
    let lists_types = tokens.iter().any(takes_types);
    let has_distinct_on =
        (0..tokens.len()).any(|at| cursor::Cursor::new(text, &tokens[at..]).eat("distinct on"));
    let may_be_one = |at: usize| match (tokens[at - 1].kind, tokens.get(at + 1).map(|next| next.kind)) {
        (Kind::Cast, _) => true,
        (_, Some(Kind::Close | Kind::Comma | Kind::OpenBracket))
            if lists_types && tokens[at - 1].is_name() =>
        {
            true
        }
        (Kind::Word(Keyword::As), Some(Kind::Close | Kind::OpenBracket)) => has_cast,
        (Kind::Close, Some(Kind::Open | Kind::String)) if has_distinct_on => true,
        // An alias, with the names of its columns.
        (Kind::Close | Kind::Word(Keyword::As | Keyword::With | Keyword::Recursive), _) => false,
        // One letter before a string is its prefix, as in `X'1f'`.
        (_, Some(Kind::String)) => tokens[at].text(text).len() > 1 || tokens[at].end < tokens[at + 1].start,
        (_, next) => next == Some(Kind::Open),
    };
    (1..tokens.len()).any(|at| may_be_stranger(text, &tokens[at]) && may_be_one(at) && is_stranger(at))
        || tokens.array_windows().any(|three| calls_keyword(text, three))
}

/// A few of the words that the scanner looks for are free to be names.
fn may_be_stranger(text: &str, token: &Token) -> bool {
    use Keyword::{Copy, Database, Index, OverTables, Relation};
    matches!(
        token.kind,
        Kind::Word(Keyword::None | Copy | Database | Index | OverTables | Relation) | Kind::QuotedName
    ) || token.text(text).eq_ignore_ascii_case("set")
}

/// A word such as `second` or `filter` belongs to the grammar only after certain others. Where a value begins, it names a function.
fn calls_keyword(text: &str, [before, word, next]: &[Token; 3]) -> bool {
    use Keyword::{
        BeforeTable, BeforeValue, Clause, Delete, Distinct, Drop, FrameBound, From, Insert, Join, Like,
        Merge, On, Recursive, Select, Sized, Update,
    };
    let is_among =
        |token: &Token, words: &[&str]| words.iter().any(|it| token.text(text).eq_ignore_ascii_case(it));
    let is_keyword = || match word.kind {
        Kind::Word(
            BeforeTable | Delete | Drop | FrameBound | Insert | Merge | Recursive | Sized | Update,
        ) => true,
        _ => {
            is_among(word, &["double", "over", "filter", "materialized", "by", "escape", "zone", "operator"])
        }
    };
    let begins_value = || match before.kind {
        Kind::Operator | Kind::Open | Kind::OpenBracket | Kind::Comma => true,
        Kind::Word(BeforeTable | BeforeValue | Clause | Distinct | From | Join | Like | On | Select) => true,
        _ => is_among(before, &["by", "case"]),
    };
    next.kind == Kind::Open && is_keyword() && begins_value() && {
        let name = cursor::name(text, word);
        values::quote_identifier(&name) == name && Type::from_name(&name).is_none()
    }
}

/// Whether it may call a function that is not PostgreSQL's own.
fn calls_stranger(text: &str, tokens: &[Token]) -> bool {
    tokens.array_windows().any(|[before, name, next]| {
        next.kind == Kind::Open
            && (may_be_stranger(text, name) || before.kind == Kind::Dot)
            && !values::is_builtin(&cursor::name(text, name))
            && !["in", "any", "all", "coalesce", "over", "filter"]
                .iter()
                .any(|it| name.text(text).eq_ignore_ascii_case(it))
    }) || tokens.array_windows().any(|three| calls_keyword(text, three))
}

/// Whether a template is a query that changes and locks no rows, though it may use sequences.
pub fn leaves_rows_alone(text: &str) -> bool {
    let Ok(tokens) = Lexer::new(text).all() else { return false };
    let is_any =
        |token: &Token, words: &[&str]| words.iter().any(|it| token.text(text).eq_ignore_ascii_case(it));
    let acts = |token: &Token| {
        token.kind == Kind::Word(Keyword::Advisory)
            || is_any(token, &["insert", "update", "delete", "into", "share"])
    };
    tokens.first().is_some_and(|it| is_any(it, &["select", "table", "values", "with"]))
        && !tokens.iter().any(acts)
        && !calls_stranger(text, &tokens)
}

/// Has the session supply what the words of a DO suggest that it needs. Returns whether it may call `setval`.
fn note_block(text: &str, names: &mut Names) -> bool {
    let words = || text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    let says = |wanted: &[&str]| words().any(|word| wanted.iter().any(|it| word.eq_ignore_ascii_case(it)));
    names.lists_roles = says(&["pg_roles", "pg_user"]);
    names.reads_settings = says(&["current_setting", "pg_settings"]);
    names.makes_temporary = says(&["temp", "temporary"]) && says(&["create"]);
    says(&["setval"])
}

fn count_parameters(text: &str, tokens: &[Token]) -> Result<usize> {
    let mut highest = 0;
    for token in tokens.iter().filter(|token| token.kind == Kind::Parameter) {
        match token.text(text)[1..].parse() {
            Ok(number @ 1..=MAX_PARAMETERS) => highest = highest.max(number),
            _ => fail!(UNDEFINED_PARAMETER, "there is no parameter {:.20}", token.text(text)),
        }
    }
    Ok(highest)
}

/// Whether the parser takes a parameter in this literal's place. After an unknown word it may not: that
/// word may be a type, and not one of the usual ones as in `DATE '2027-01-31'`.
fn stands_as_value(text: &str, tokens: &[Token], index: usize) -> bool {
    use Keyword::{BeforeValue, Clause, FrameBound, Like, Select};
    let follows_opener = |index: usize| {
        index > 0
            && matches!(
                tokens[index - 1].kind,
                Kind::Operator | Kind::Open | Kind::Comma | Kind::Word(Select | Like | Clause | BeforeValue)
            )
    };
    let value_may_follow = follows_opener(index);
    let continues = tokens.get(index + 1).is_some_and(|next| {
        matches!(
            next.kind,
            Kind::String | Kind::Number | Kind::Dot | Kind::OpenBracket | Kind::Word(FrameBound)
        )
    });
    let opens_array = index > 1
        && tokens[index - 1].kind == Kind::OpenBracket
        && tokens[index - 2].kind == Kind::Word(Keyword::Array)
// Or it is a type's size, as in `int ARRAY[2]`.
&& follows_opener(index - 2);
    // As in `extract('year' FROM x)`.
    let may_be_field = index > 0
        && tokens[index - 1].kind == Kind::Open
        && tokens.get(index + 1).is_some_and(|next| next.kind == Kind::Word(Keyword::From));
    let follows_type = || {
        matches!(&tokens[..index], [.., before, word] if before.kind != Kind::Dot
            && tokens[index].kind == Kind::String
            && is_type_word(word.text(text)))
    };
    (value_may_follow || opens_array || follows_type()) && !continues && !may_be_field
}

/// Notes the database of a string that is a name, as in `nextval('m1.ids')` or `'m1.t'::regclass`.
/// Returns false if it is a relation's name that has no qualifier, or the system's.
fn note_named(text: &str, tokens: &[Token], index: usize, walk: &mut Walk) -> Result<bool> {
    use Keyword::{Currval, Nextval, ReadsNamed, Regclass, Regnamespace, Setval};
    let taker = match (&tokens[..index], &tokens[index + 1..]) {
        (_, [cast, to, ..])
            if cast.kind == Kind::Cast && matches!(to.kind, Kind::Word(Regclass | Regnamespace)) =>
        {
            to
        }
        ([.., function, open], _) if open.kind == Kind::Open => function,
        _ => return Ok(true),
    };
    let parts = || {
        cursor::string(text, &tokens[index])
            .and_then(|name| cursor::split_names(&name, '.'))
            .unwrap_or_default()
    };
    match taker.kind {
        Kind::Word(Regnamespace)
            if !walk.sees_schemas
                && let [schema] = &parts()[..]
                && !schema.starts_with("pg_") =>
        {
            walk.names.note(schema)?;
        }
        Kind::Word(Nextval | Setval | Currval | ReadsNamed | Regclass) => match &parts()[..] {
            [oid] if oid.parse::<u32>().is_ok() => {}
            [relation] => {
                walk.names.unqualified |= !is_system_table(relation);
                return Ok(false);
            }
            [first, between @ .., _] if between.len() < 2 => {
                walk.names.note_all(first, between.first().map(String::as_str), walk.sees_schemas)?;
                return Ok(!matches!(&**first, "pg_catalog" | "information_schema"));
            }
            _ => {}
        },
        _ => {}
    }
    Ok(true)
}
