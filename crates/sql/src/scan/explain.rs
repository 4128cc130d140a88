//! What stands before the statement in an EXPLAIN.

use values::{Result, SqlError, Type, fail};

use super::{
    Query,
    cursor::Cursor,
    lexer::{Kind, Token},
};
use crate::{
    Effect,
    statement::{EXPLAIN, EXPLAIN_ANALYZE},
};

/// What follows EXPLAIN.
pub fn explain(mut cursor: Cursor, query: impl FnOnce(&[Token]) -> Result<Query>) -> Result<Query> {
    const STARTS: &[&str] = &["select", "with", "values", "table", "insert", "update", "delete", "merge"];
    let (mut runs, mut ahead) = (cursor.eat_any(&["analyze", "analyse"]), cursor);
    if !runs && ahead.eat("(") && !{ ahead }.eat_any(STARTS) && !{ ahead }.eat("(") {
        cursor = ahead;
        for (name, value) in cursor.list(|cursor| Ok((cursor.name()?, cursor.value().ok())))? {
            let value = value.as_deref().unwrap_or("true");
            match (&*name, Type::Bool.parse_text(value, &Default::default())) {
                ("format", _) if value == "text" => {}
                ("format", _) => {
                    return Err(SqlError::unsupported(format_args!("EXPLAIN in {value}"), "Ask for text."));
                }
                ("analyze" | "analyse", Ok(is_on)) => runs = is_on.bool(),
                ("verbose" | "costs" | "settings" | "buffers" | "wal" | "timing" | "summary", Ok(_)) => {}
                _ => fail!(SYNTAX_ERROR, "unrecognized EXPLAIN option \"{name}\", or value for it"),
            }
        }
        cursor.expect(&[")"])?;
    } else {
        cursor.eat("verbose");
    }
    let tokens = cursor.rest;
    if !cursor.eat_kind(Kind::Open) {
        cursor.expect(STARTS)?;
    }
    let query = query(tokens)?;
    if query.names.concern_only_sessions() {
        return Err(SqlError::unsupported("EXPLAIN of a query about sessions", "Run the query by itself."));
    }
    Ok(Query {
        template: format!("{}{}", if runs { EXPLAIN_ANALYZE } else { EXPLAIN }, query.template).into(),
        effect: if runs { query.effect } else { Effect::Read },
        ..query
    })
}

impl Query {
    pub fn is_explain_analyze(&self) -> bool {
        self.template.starts_with(EXPLAIN_ANALYZE)
    }
}
