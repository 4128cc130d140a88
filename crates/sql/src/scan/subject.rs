//! Which schema a catalog query asks about, as far as its filters tell.

use super::{
    Operand, control,
    cursor::{self, Cursor},
    filter::{self, Filter},
    lexer::Token,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Subject {
    #[default]
    Unsaid,
    /// Whatever the search path makes visible.
    SearchPath,
    /// As in `nspname = 'm1'`, or psql's `nspname OPERATOR(pg_catalog.~) '^(m1)$'`.
    Schemas(Vec<Filter>),
    /// It reads nothing of `pg_database` but `WHERE datname = ...`.
    Database(Operand),
    /// The same, with `current_database()`.
    OwnDatabase,
}

impl Subject {
    pub(super) fn of(mut cursor: Cursor) -> Self {
        let is_list = |token: &&Token| token.is_name() && cursor::name(cursor.text, token) == "pg_database";
        let lists_once = cursor.rest.iter().filter(is_list).count() == 1;
        let (mut subject, mut schemas, tokens) = (Self::Unsaid, Vec::new(), cursor.rest);
        while let [_, rest @ ..] = cursor.rest {
            if cursor.eat_any(&[
                "pg_table_is_visible",
                "current_schema",
                "current_schemas",
                "current_database",
            ]) {
                subject = Self::SearchPath;
            } else if lists_once && cursor.eat("pg_database") {
                if let Some(only) = only_database(cursor).filter(|_| schemas.is_empty()) {
                    return only;
                }
            } else {
                schemas.extend(filter::around(cursor.text, tokens, tokens.len() - cursor.rest.len()));
                cursor.rest = rest;
            }
        }
        // What names only the system's schemas says nothing of the database.
        schemas.retain(|it| !it.is_idle());
        if schemas.is_empty() { subject } else { Self::Schemas(schemas) }
    }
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
