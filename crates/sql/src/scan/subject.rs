//! Which schema a catalog query asks about, as far as its filters tell.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Operand, control,
    cursor::{self, Cursor},
    filter::{self, Filter, Place, Use},
    keyword::Keyword,
    lexer::{Kind, Token},
    names::is_system_table,
};
use crate::system::holds_oid;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Subject {
    #[default]
    Unsaid,
    /// It reads nothing of `pg_database` but `WHERE datname = ...`.
    Database(Operand),
    /// The same, with `current_database()`.
    OwnDatabase,
}

/// What a query's conditions say of schemas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schemas {
    /// As in `nspname = 'm1'`, or psql's `nspname OPERATOR(pg_catalog.~) '^(m1)$'`.
    pub filters: Vec<Filter>,
    /// It asks for what the search path makes visible.
    pub follows_path: bool,
    /// It does so by comparing a schema with the path's.
    pub compares_path: bool,
    /// It tests a schema's name in a way that no filter stands for.
    pub compares_unknown: bool,
    /// It may test a schema's name where we cannot see.
    pub loses_name: bool,
    /// It has something with which such a test could single out another database.
    pub may_name_other: bool,
    /// It has an OR or a UNION, so one condition does not bound what another lets through.
    pub has_alternatives: bool,
}

/// How far into a subquery its select list is followed. Brackets may be a thousand deep.
const MAX_OUTPUT_TOKENS: usize = 1000;
const COMPARISONS: [&str; 8] = ["=", "< >", "! =", "in", "not", "like", "~", "! ~"];

impl Subject {
    pub(super) fn of(cursor: Cursor) -> Self {
        let is_list = |at: &usize| {
            cursor.rest[*at].is_name() && cursor::name(cursor.text, &cursor.rest[*at]) == "pg_database"
        };
        let mut lists = (0..cursor.rest.len()).filter(is_list);
        let only = lists.next().filter(|_| lists.next().is_none());
        only.and_then(|at| only_database(Cursor::new(cursor.text, &cursor.rest[at + 1..])))
            .unwrap_or_default()
    }
}

impl Schemas {
    /// `None` if they say nothing of any schema but the system's and the search path's.
    pub(super) fn of(mut cursor: Cursor) -> Option<Box<Self>> {
        let (mut schemas, text, tokens) = (Self::default(), cursor.text, cursor.rest);
        let (negations, mut is_shown, mut compares_rows) = (negations(text, tokens), false, false);
        let (places, mut renamed, mut is_joined) = (places(text, tokens), Vec::new(), false);
        for (at, &place) in places.iter().enumerate() {
            cursor.rest = &tokens[at..];
            schemas.follows_path |= tokens[at].text(text).ends_with("_is_visible");
            schemas.has_alternatives |= { cursor }.eat_any(&["or", "union"]);
            compares_rows |= { cursor }.eat_any(&["intersect", "except"]);
            // As in `pg_tables t (s)`, which renames the schema's column.
            schemas.loses_name |= place == Place::Aliases
                && tokens[at].kind == Kind::Open
                && tokens[..at - 1]
                    .iter()
                    .rfind(|it| it.kind != Kind::Word(Keyword::As))
                    .is_some_and(|it| it.is_name() && is_system_table(&cursor::name(text, it)));
            match filter::around(text, tokens, at, place, negations[at]) {
                Some(Use::Filters(filters)) => schemas.filters.extend(filters),
                Some(Use::Path) => (schemas.follows_path, schemas.compares_path) = (true, true),
                Some(Use::Shown) => is_shown = true,
                Some(Use::Compared) => schemas.compares_unknown = true,
                Some(Use::Joined) => is_joined = true,
                Some(Use::Renamed(alias)) => renamed.push(alias),
                Some(Use::Lost) => schemas.loses_name = true,
                None => {}
            }
        }
        // Such a name stands once where it is given. Anywhere else it may be tested, unless the result just shows it.
        let mut uses = BTreeMap::from_iter(renamed.iter().map(|alias| (alias.as_str(), 0)));
        let is_compared = |at: usize| Cursor::new(text, &tokens[at + 1..]).eat_any(&COMPARISONS);
        for (_, token) in (tokens.iter().enumerate())
            .filter(|&(at, it)| it.is_name() && (places[at] != Place::Other || is_compared(at)))
        {
            uses.get_mut(&*cursor::name(text, token)).into_iter().for_each(|count| *count += 1);
        }
        schemas.loses_name |= uses.values().sum::<usize>() > renamed.len() || (is_shown && compares_rows);
        schemas.loses_name |= uses_whole_row(text, tokens, &places);
        is_joined |= schemas.filters.iter().any(Filter::is_of_joined_name);
        schemas.loses_name |= is_joined;
        schemas.may_name_other = schemas.loses_name && may_name_other(text, tokens, &places);
        schemas.compares_unknown |= is_joined && schemas.may_name_other;
        // What names only the system's schemas says nothing of the database.
        schemas.filters.retain(|it| !it.is_idle());
        let says_nothing = schemas.filters.is_empty() && !schemas.compares_unknown && !schemas.loses_name;
        (!says_nothing).then(|| Box::new(schemas))
    }
}

/// Whether it has a string, a number or a parameter that may be a part of a database's name, or reads such names from somewhere.
fn may_name_other(text: &str, tokens: &[Token], places: &[Place]) -> bool {
    const SOURCES: &str = "pg_database pg_roles pg_user pg_settings datname usename user current_user current_role \
        session_user current_database current_catalog current_schema current_schemas current_setting chr";
    const MEASURES: &str =
        "length char_length character_length octet_length bit_length ascii position strpos";
    const OID_CASTS: [&str; 3] = [":: oid", ":: regclass", ":: regtype"];
    const PRIVILEGES: [&str; 8] =
        ["select", "insert", "update", "delete", "truncate", "references", "trigger", "usage"];
    let is_at = |at: usize, phrases: &[&str]| Cursor::new(text, &tokens[at..]).eat_any(phrases);
    let name = |at: usize| cursor::name(text, &tokens[at]);
    let has_union = (0..tokens.len()).any(|at| is_at(at, &["union"]));
    // Under such a name may stand anything. An alias without AS follows an operand, and a UNION goes by its first arm's names.
    let is_alias = |&at: &usize| {
        let is_bare = || {
            (has_union || !is_at(at - 1, &[",", ".", "(", "select", "distinct", "|"]))
                && is_at(at + 1, &[",", "from"])
        };
        tokens[at].is_name()
            && (places[at] == Place::Aliases
                || (matches!(places[at], Place::Outputs { .. }) && (is_at(at - 1, &["as"]) || is_bare())))
    };
    let aliases = BTreeSet::from_iter((1..tokens.len()).filter(is_alias).map(name));
    // Whether the last name is a column of the catalogs, with nothing since but a comparison and its operands.
    let mut follows_column = false;
    for (at, token) in tokens.iter().enumerate() {
        let mut rest = Cursor::new(text, &tokens[at..]);
        if token.is_name() && SOURCES.split(' ').any(|source| name(at) == source) {
            return true;
        } else if token.is_name() {
            // What makes a number of a name can single one out, however that number is then tested.
            if places[at] != Place::Other
                && is_at(at + 1, &["("])
                && MEASURES.split(' ').any(|it| name(at) == it)
            {
                return true;
            }
            let is_column = || {
                let is_alone = at > 0
                    && is_at(first_part(tokens, at) - 1, &["where", "on", "and", "or", "not", "when", "("]);
                is_alone
                    && is_at(at + 1, &COMPARISONS)
                    && holds_oid(&name(at)).is_some()
                    && !aliases.contains(&name(at))
            };
            follows_column =
                (follows_column && is_at(at, &["not", "in", "like", "any", "all", "array"])) || is_column();
        } else if token.kind == Kind::Number {
            // A cast may make a name of it, and a function may make a number of a name.
            let is_after = |back: usize, phrases: &[&str]| at >= back && is_at(at - back, phrases);
            let is_cast = is_after(2, &["cast ("]) || (is_at(at + 1, &["::"]) && !is_at(at + 1, &OID_CASTS));
            let is_sought = (is_after(1, &["="])
                && !is_after(2, &["<", ">", "!"])
                && tokens[at.saturating_sub(2)].kind != Kind::Number)
                || is_after(2, &["in ("]);
            if !follows_column && places[at] != Place::Other && (is_cast || is_sought) {
                return true;
            }
        } else if let Some(operand) = control::operand(&mut rest) {
            let says_nothing = |text: &str| {
                !text.replace("%I", "").replace("%s", "").contains(char::is_alphanumeric)
                    || text.split('|').all(filter::is_of_system)
                    || PRIVILEGES.iter().any(|it| it.eq_ignore_ascii_case(text))
            };
            let is_label = at > 0 && places[at] == Place::Other && is_at(at - 1, &["then", "else"]);
            if !(follows_column
                || is_label
                || rest.eat_any(&OID_CASTS)
                || matches!(&operand, Operand::Constant(text) if says_nothing(text)))
            {
                return true;
            }
        } else if token.kind == Kind::Close {
            follows_column = false;
        }
    }
    false
}

/// Whether a condition or a subquery makes text or JSON of a whole row, which may hold a schema's name.
fn uses_whole_row(text: &str, tokens: &[Token], places: &[Place]) -> bool {
    let is_at = |at: usize, phrases: &[&str]| Cursor::new(text, &tokens[at..]).eat_any(phrases);
    let name = |at: usize| cursor::name(text, &tokens[at]);
    let names = || (2..tokens.len()).filter(|&at| tokens[at].is_name());
    let is_table = |at: usize| {
        tokens[at].is_name()
            && (is_system_table(&name(at))
                || (at > 0 && is_at(at - 1, &["from", "join"]))
                || (at > 1 && is_at(at - 2, &["information_schema ."])))
    };
    // A relation goes by its own name, or by one that follows that or a subquery. Some words follow a bracket too.
    let is_relation = |&at: &usize| {
        let before = at - 1 - usize::from(is_at(at - 1, &["as"]));
        places[at] == Place::Other
            && (is_table(at) || is_table(before) || tokens[before].kind == Kind::Close)
            && !is_at(at, &["end"])
            && holds_oid(&name(at)).is_none()
    };
    let relations = BTreeSet::from_iter(names().filter(is_relation).map(name));
    names().any(|at| {
        let is_argument = is_at(at - 1, &["(", ","]) && is_at(at + 1, &[")", "as", ". * )"]);
        matches!(places[at], Place::Condition | Place::Outputs { .. })
            && (is_at(at + 1, &["::"]) || (is_argument && !is_at(at - 2, &["count ("])))
            && !is_at(at - 1, &["."])
            && relations.contains(&name(at))
    })
}

/// Where the name that ends at `at` begins, which is never at the statement's first word.
fn first_part(tokens: &[Token], at: usize) -> usize {
    if at > 2 && tokens[at - 1].kind == Kind::Dot { at - 2 } else { at }
}

/// For each token, whether it is in brackets that leave rows of the catalogs out, as after `NOT` or before `IS FALSE`.
/// Until the query has read a catalog, there are no such rows: `SELECT NOT EXISTS (...)` asks about what it names.
fn negations(text: &str, tokens: &[Token]) -> Vec<bool> {
    let is_at = |at: usize, phrases: &[&str]| Cursor::new(text, &tokens[at..]).eat_any(phrases);
    // Each such pair of brackets counts from where it opens until it closes.
    let (mut changes, mut outer, mut reads_catalog) = (vec![0; tokens.len()], Vec::new(), false);
    for (at, token) in tokens.iter().enumerate() {
        if token.kind == Kind::Open {
            outer.push((at, reads_catalog));
        } else if token.kind == Kind::Close
            && let Some((open, outside)) = outer.pop()
        {
            let is_negated = is_at(open.saturating_sub(1), &["not ("])
                || is_at(open.saturating_sub(2), &["not in (", "not exists (", "> all ("])
                || is_at(at + 1, &["is false", "is not true", "= false"]);
            let change = i32::from(is_negated && outside);
            (changes[open], changes[at]) = (change, -change);
            // What EXISTS has read gives the query no rows.
            reads_catalog = outside || (reads_catalog && !is_at(open.saturating_sub(1), &["exists"]));
        } else if token.is_name() {
            let name = cursor::name(text, token);
            reads_catalog |= name == "information_schema" || is_system_table(&name);
        }
    }
    Vec::from_iter(changes.into_iter().scan(0, |depth, change| {
        *depth += change;
        Some(*depth > 0)
    }))
}

/// The place of each token.
pub(super) fn places(text: &str, tokens: &[Token]) -> Vec<Place> {
    let is_at =
        |at: usize, phrases: &[&str]| Cursor::new(text, &tokens[at.min(tokens.len())..]).eat_any(phrases);
    let is_kind = |at: usize, kind| tokens.get(at).is_some_and(|token| token.kind == kind);
    let is_compared = |open: usize| open > 0 && is_at(open - 1, &["in", "any", "some", "all", "="]);
    // For each open bracket: where it is, and the place outside it.
    let (mut places, mut place, mut outer) = (Vec::<Place>::new(), Place::Other, Vec::new());
    let mut is_in_from = false;
    for (at, token) in tokens.iter().enumerate() {
        if token.kind == Kind::Open {
            outer.push((at, place, is_in_from));
            let follows_name =
                at > 0 && tokens[at - 1].is_name() && !is_at(at - 1, &["using", "from", "join", "lateral"]);
            place = if at > 0 && is_at(at - 1, &["using"]) { Place::Other } else { place };
            place = if is_in_from && place == Place::Other && follows_name { Place::Aliases } else { place };
        } else if token.kind == Kind::Close
            && let Some((open, outside, was_in_from)) = outer.pop()
        {
            (place, is_in_from) = (outside, was_in_from);
            let alias = at + 1 + usize::from(is_at(at + 1, &["as"]));
            let is_renamed = (open > 1 && is_at(open - 2, &[") as"]))
                || (is_in_from
                    && is_kind(alias + 1, Kind::Open)
                    && !is_at(alias, &["on", "using", "where", "join", ","]));
            if is_renamed || place == Place::Condition || is_compared(open) {
                let own = places[open..].iter_mut().take(MAX_OUTPUT_TOKENS);
                own.filter(|it| matches!(it, Place::Outputs { .. }))
                    .for_each(|it| *it = Place::Outputs { is_handed_on: false });
            }
        } else if is_at(at, &["select"]) {
            // A subquery in a select list only gives a value to show.
            let is_read = outer.last().is_some_and(|&(open, outside, is_in_from)| {
                outside != Place::Other || is_in_from || is_compared(open)
            });
            let is_handed_on = !(at.saturating_sub(2)..at).any(|before| is_at(before, &["union"]));
            (place, is_in_from) =
                (if is_read { Place::Outputs { is_handed_on } } else { Place::Other }, false);
        } else if is_at(at, &["where", "having"]) || (is_in_from && is_at(at, &["on"])) {
            place = Place::Condition;
        } else if is_at(at, &["join", "with"])
            || (is_at(at, &["from"]) && at > 0 && !is_at(at - 1, &["distinct"]))
        {
            (place, is_in_from) = (Place::Other, true);
        } else if is_at(at, &["group by", "order by"]) {
            (place, is_in_from) = (Place::Other, false);
        }
        places.push(place);
    }
    places
}

/// Reads what follows `pg_database`. It must be sure that no other row can pass.
fn only_database(mut cursor: Cursor) -> Option<Subject> {
    let name = |cursor: &mut Cursor| {
        cursor.take(|text, token| token.is_name().then(|| cursor::name(text, token).into_owned()))
    };
    let mut alias = "pg_database".to_owned();
    if !cursor.eat("where") {
        cursor.eat("as");
        alias = name(&mut cursor).filter(|_| cursor.eat("where"))?;
    }
    (cursor.eat("datname =") || (name(&mut cursor)? == alias && cursor.eat(". datname ="))).then_some(())?;
    let subject = match cursor.eat_any(&["current_database ( )", "pg_catalog . current_database ( )"]) {
        true => Subject::OwnDatabase,
        false => Subject::Database(control::operand(&mut cursor)?),
    };
    let has_or = cursor.rest.iter().any(|token| token.text(cursor.text).eq_ignore_ascii_case("or"));
    (cursor.rest.is_empty() || cursor.eat_any(&[")", "order", "limit"]) || (cursor.eat("and") && !has_or))
        .then_some(subject)
}
