//! Catalog queries that look through all schemas, as `WHERE table_name = 'invoices'` does.
//!
//! To a client of `postgres` the merchants are schemas, so it expects such a query to find them all. It would read one.

use super::{
    cursor::{self, Cursor},
    filter::{self, Filter, Place, Use},
    lexer::{Kind, Token},
    subject,
};
use crate::Arguments;

pub const NAMES_OF_RELATIONS: [&str; 8] = [
    "relname",
    "tablename",
    "table_name",
    "viewname",
    "matviewname",
    "indexname",
    "sequencename",
    "sequence_name",
];
const OTHER_NAMES: [&str; 9] = [
    "attname",
    "column_name",
    "conname",
    "constraint_name",
    "tgname",
    "trigger_name",
    "policyname",
    "proname",
    "routine_name",
];
/// Those in which a report looks for its merchants. Drivers read all of some others as they connect.
const LISTS_OF_TABLES: [&str; 7] =
    ["pg_class", "pg_tables", "pg_views", "pg_matviews", "pg_indexes", "tables", "columns"];

/// A query that nothing confines to a schema or an object.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Search {
    /// What it compares a relation's name with, and what the name of anything else.
    relations: Vec<Filter>,
    others: Vec<Filter>,
    /// It picks names in a way that no filter stands for, as by BETWEEN.
    has_other_test: bool,
    pub counts: bool,
    pub lists_tables: bool,
    /// Its result tells which schema each row is from.
    pub shows_schema: bool,
    /// It names that column, and does not only get it from a `*`.
    pub(super) asks_who: bool,
}

impl Search {
    pub(super) fn of(Cursor { text, rest: tokens, .. }: Cursor) -> Option<Box<Self>> {
        let (mut search, places) = (Self::default(), subject::places(text, tokens));
        let at = |at: usize| Cursor::new(text, &tokens[at..]);
        let (mut reads_types, mut has_star, mut has_schema_column) = (false, false, false);
        for (index, &place) in places.iter().enumerate() {
            let token = &tokens[index];
            if is_confinement(text, tokens, index, place) {
                return None;
            }
            has_star |=
                at(index).eat_any(&["select *", "select distinct *", ". *", ", *"]) && place == Place::Other;
            let name = if token.is_name() { cursor::name(text, token) } else { continue };
            let is_source = index > 0 && at(index - 1).eat_any(&["from", "join", ",", ".", "table"]);
            search.lists_tables |= is_source && LISTS_OF_TABLES.contains(&&*name);
            reads_types |= name == "pg_type";
            has_schema_column |= is_source && name != "pg_class" && LISTS_OF_TABLES.contains(&&*name)
                || name == "pg_namespace";
            let is_schema = filter::is_column(&name) || ["regnamespace", "regclass"].contains(&&*name);
            search.shows_schema |= is_schema && place != Place::Condition;
            search.asks_who |= is_schema && name != "regclass" && place != Place::Condition;
            search.counts |= name == "count" && at(index + 1).eat("(");
            if place == Place::Condition && is_name_column(&name) {
                let sought = filter::sought_by(text, tokens, index);
                search.has_other_test |= sought.is_empty() && !only_joins_or_leaves_out(text, tokens, index);
                let is_of_relation = NAMES_OF_RELATIONS.contains(&&*name);
                if is_of_relation { &mut search.relations } else { &mut search.others }.extend(sought);
            }
        }
        search.shows_schema |= has_star && has_schema_column;
        search.lists_tables &= !reads_types;
        (search.lists_tables || search.has_names()).then(|| search.into())
    }

    pub(super) fn has_names(&self) -> bool {
        self.has_other_test || !self.relations.is_empty() || !self.others.is_empty()
    }

    /// The names of relations that it looks for, and whether it looks for any name. `None` if it looks for something of the
    /// system's, which every database has.
    pub fn sought(&self, arguments: &Arguments) -> Option<(Vec<filter::Asked>, bool)> {
        if self.relations.iter().chain(&self.others).any(|it| it.is_of_system(arguments)) {
            return None;
        }
        let unread = |_| vec![filter::Asked { name: String::new(), is_exact: false }];
        let asked = |filter: &Filter| filter.asked(arguments).unwrap_or_else(unread);
        let relations = Vec::from_iter(self.relations.iter().flat_map(asked));
        let is_by_name = !relations.is_empty() || self.others.iter().flat_map(asked).next().is_some();
        Some((relations, is_by_name || self.has_other_test))
    }
}

fn is_name_column(name: &str) -> bool {
    NAMES_OF_RELATIONS.contains(&name) || OTHER_NAMES.contains(&name)
}

/// Whether the column at `index` is only equated with another of names, put behind its schema's, or kept from being something.
fn only_joins_or_leaves_out(text: &str, tokens: &[Token], index: usize) -> bool {
    /// As in `quote_ident(t.schemaname) || '.' || quote_ident(t.tablename)`.
    const MOST_BETWEEN: usize = 12;
    let says =
        |at: usize, phrases: &[&str]| Cursor::new(text, &tokens[at.min(tokens.len())..]).eat_any(phrases);
    let is_column =
        |at: usize| tokens.get(at).is_some_and(|it| it.is_name() && is_name_column(&cursor::name(text, it)));
    let start = if index > 1 && says(index - 1, &["."]) { index - 2 } else { index };
    let mut operand = (index.saturating_sub(MOST_BETWEEN)..index)
        .rev()
        .take_while(|&at| !says(at, &["and", "or", "where", "on"]));
    operand.any(|at| tokens[at].is_name() && filter::is_column(&cursor::name(text, &tokens[at])))
        || says(index + 1, &["not", "!", "< >", "is not null"])
        || says(index + 1, &["="]) && is_column(if says(index + 3, &["."]) { index + 4 } else { index + 2 })
        || start > 1 && says(start - 1, &["="]) && is_column(start - 2)
}

/// Whether what begins here ties the query to the search path, to the system's schemas, or to one object.
fn is_confinement(text: &str, tokens: &[Token], index: usize, place: Place) -> bool {
    let (mut rest, token) = (Cursor::new(text, &tokens[index..]), &tokens[index]);
    if matches!(token.kind, Kind::String | Kind::Parameter) {
        rest.rest = &tokens[index + 1..];
        let is_cast = rest.eat_any(&[":: pg_catalog .", "::", "as pg_catalog .", "as"]);
        // As in `classoid = 'pg_class'::regclass`, which every database has.
        let is_systems = || cursor::string(text, token).is_some_and(|it| filter::is_of_system(&it));
        if is_cast
            && (rest.eat_any(&["regnamespace", "regproc", "regprocedure"])
                || rest.eat("regclass") && !is_systems())
        {
            return true;
        }
    } else if token.is_name() {
        let name = cursor::name(text, token);
        let follows_path = name.ends_with("_is_visible") || name.starts_with("current_schema");
        if follows_path && place != Place::Other || name.starts_with("to_reg") {
            return true;
        }
        rest.rest = &tokens[index + 1..];
        if (name == "oid" || name.ends_with("relid") || name.ends_with("namespace"))
            && rest.eat_any(&["= any (", "=", "in ("])
            && rest
                .rest
                .first()
                .is_some_and(|it| matches!(it.kind, Kind::Number | Kind::String | Kind::Parameter))
        {
            return true;
        }
    }
    matches!(filter::around(text, tokens, index, place, false), Some(Use::Filters(all)) if all.iter().any(Filter::names_only_system))
}
