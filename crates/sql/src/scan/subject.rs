//! Which schema a catalog query asks about, as far as its filters tell.

use super::{
    Operand, control,
    cursor::{self, Cursor},
    lexer::{Kind, Token},
};

const SCHEMA_COLUMNS: &[&str] = &["nspname", "schemaname", "schema_name", "table_schema"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Subject {
    #[default]
    Unsaid,
    /// Whatever the search path makes visible.
    SearchPath,
    /// As in `nspname = 'm1'`, or psql's `nspname OPERATOR(pg_catalog.~) '^(m1)$'`.
    Schemas(Vec<Operand>),
    /// It reads nothing of `pg_database` but `WHERE datname = ...`.
    Database(Operand),
    /// The same, with `current_database()`.
    OwnDatabase,
}

impl Subject {
    pub(super) fn of(mut cursor: Cursor) -> Self {
        let is_list = |token: &&Token| token.is_name() && cursor::name(cursor.text, token) == "pg_database";
        let lists_once = cursor.rest.iter().filter(is_list).count() == 1;
        let (mut subject, mut schemas) = (Self::Unsaid, Vec::new());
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
            } else if cursor.eat_any(SCHEMA_COLUMNS) {
                schemas.extend(compared_with(&mut cursor));
            } else if let Some(schema) = compared_to(cursor) {
                schemas.push(schema);
                cursor.rest = rest;
            } else {
                cursor.rest = rest;
            }
        }
        schemas.retain(|it| !matches!(it, Operand::Constant(name) if name.starts_with("pg_") || name == "information_schema"));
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

/// As in `'m1' = n.nspname`.
fn compared_to(mut cursor: Cursor) -> Option<Operand> {
    let schema = control::operand(&mut cursor).filter(|_| cursor.eat("="))?;
    if let [_, dot, rest @ ..] = cursor.rest
        && dot.kind == Kind::Dot
    {
        cursor.rest = rest;
    }
    cursor.eat_any(SCHEMA_COLUMNS).then_some(schema)
}

fn compared_with(cursor: &mut Cursor) -> Vec<Operand> {
    if cursor.eat_any(&["in (", "= any ( array ["]) {
        return std::iter::from_fn(|| control::operand(cursor).inspect(|_| _ = cursor.eat(","))).collect();
    } else if cursor.eat("=") {
        return Vec::from_iter(control::operand(cursor));
    }
    let pattern = cursor.eat("operator ( pg_catalog . ~ )").then(|| cursor.string().ok()).flatten();
    let name = pattern.as_deref().and_then(|pattern| pattern.strip_prefix("^(")?.strip_suffix(")$"));
    Vec::from_iter(name.map(|name| Operand::Constant(name.into())))
}
