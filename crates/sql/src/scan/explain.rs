//! What stands before the statement in an EXPLAIN.

use values::{Result, SqlError, Type, fail};

use super::{
    Query, Scanned,
    cursor::Cursor,
    lexer::{Kind, Token},
    prepare,
};
use crate::Effect;

/// The options that matter. They travel as the first words of the template.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Explaining {
    pub runs: bool,
    pub in_json: bool,
}

impl Explaining {
    fn prefix(self) -> &'static str {
        [["EXPLAIN ", "EXPLAIN JSON "], ["EXPLAIN ANALYZE ", "EXPLAIN ANALYZE JSON "]][usize::from(self.runs)]
            [usize::from(self.in_json)]
    }

    /// Those of a template, and its statement.
    pub fn split(template: &str) -> Option<(Self, &str)> {
        let rest = template.strip_prefix("EXPLAIN ")?;
        let (runs, in_json) =
            (rest.starts_with("ANALYZE "), rest.trim_start_matches("ANALYZE ").starts_with("JSON "));
        let options = Self { runs, in_json };
        Some((options, template.strip_prefix(options.prefix())?))
    }

    pub fn column(self) -> crate::Column {
        crate::Column::new("QUERY PLAN", self.result().oid(), -1)
    }

    pub fn result(self) -> Type {
        if self.in_json { Type::Json } else { Type::Text }
    }

    pub fn of(self, query: Query) -> Result<Query> {
        if query.names.concern_only_sessions() {
            return Err(SqlError::unsupported(
                "EXPLAIN of a query about sessions",
                "Run the query by itself.",
            ));
        }
        Ok(Query {
            template: format!("{}{}", self.prefix(), query.template).into(),
            effect: if self.runs { query.effect } else { Effect::Read },
            ..query
        })
    }
}

/// What follows EXPLAIN.
pub fn explain(mut cursor: Cursor, query: impl FnOnce(&[Token]) -> Result<Query>) -> Result<Scanned> {
    const STARTS: &[&str] = &["select", "with", "values", "table", "insert", "update", "delete", "merge"];
    let mut in_json = false;
    let (mut runs, mut ahead) = (cursor.eat_any(&["analyze", "analyse"]), cursor);
    if !runs && ahead.eat("(") && !{ ahead }.eat_any(STARTS) && !{ ahead }.eat("(") {
        cursor = ahead;
        for (name, value) in cursor.list(|cursor| Ok((cursor.name()?, cursor.value().ok())))? {
            let value = value.as_deref().unwrap_or("true");
            match (&*name, Type::Bool.parse_text(value, &Default::default())) {
                ("format", _) if ["text", "json"].contains(&value) => in_json = value == "json",
                ("format", _) => {
                    return Err(SqlError::unsupported(
                        format_args!("EXPLAIN in {value}"),
                        "Ask for TEXT or JSON.",
                    ));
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
    let (tokens, options) = (cursor.rest, Explaining { runs, in_json });
    if cursor.eat("execute") {
        let control = prepare::execute(&mut cursor, Some(options))?;
        return cursor.finish().map(|()| Scanned::Control(control));
    } else if !cursor.eat_kind(Kind::Open) {
        cursor.expect(STARTS)?;
    }
    options.of(query(tokens)?).map(Scanned::Query)
}

impl Query {
    pub fn is_explain_analyze(&self) -> bool {
        Explaining::split(&self.template).is_some_and(|(options, _)| options.runs)
    }
}
