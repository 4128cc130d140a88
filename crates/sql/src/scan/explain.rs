//! What stands before the statement in an EXPLAIN.

use values::{Result, SqlError, Type, fail};

use super::{
    Query, Scanned,
    cursor::Cursor,
    lexer::{Kind, Token},
    prepare,
};
use crate::{Effect, plan_format::PlanFormat};

/// The options that matter. They travel as the first words of the template.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Explaining {
    pub runs: bool,
    pub format: PlanFormat,
}

impl Explaining {
    fn prefix(self) -> String {
        let format = match self.format {
            PlanFormat::Text => "",
            PlanFormat::Json => "JSON ",
            PlanFormat::Xml => "XML ",
            PlanFormat::Yaml => "YAML ",
        };
        format!("EXPLAIN {}{format}", if self.runs { "ANALYZE " } else { "" })
    }

    /// Those of a template, and its statement.
    pub fn split(template: &str) -> Option<(Self, &str)> {
        let runs = template.strip_prefix("EXPLAIN ")?.starts_with("ANALYZE ");
        // Text comes last, since the others' words begin with its own.
        [PlanFormat::Json, PlanFormat::Xml, PlanFormat::Yaml, PlanFormat::Text].into_iter().find_map(
            |format| {
                let options = Self { runs, format };
                Some((options, template.strip_prefix(&options.prefix())?))
            },
        )
    }

    pub fn column(self) -> crate::Column {
        crate::Column::new("QUERY PLAN", self.format.oid(), -1)
    }

    pub fn result(self) -> Type {
        if self.format == PlanFormat::Json { Type::Json } else { Type::Text }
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
    let mut format = PlanFormat::Text;
    let (mut runs, mut ahead) = (cursor.eat_any(&["analyze", "analyse"]), cursor);
    if !runs && ahead.eat("(") && !{ ahead }.eat_any(STARTS) && !{ ahead }.eat("(") {
        cursor = ahead;
        for (name, value) in cursor.list(|cursor| Ok((cursor.name()?, cursor.value().ok())))? {
            let value = value.as_deref().unwrap_or("true");
            match (&*name, Type::Bool.parse_text(value, &Default::default())) {
                ("format", _) => format = PlanFormat::named(value)?,
                ("analyze" | "analyse", Ok(is_on)) => runs = is_on.bool(),
                ("verbose" | "costs" | "settings" | "buffers" | "wal" | "timing" | "summary", Ok(_)) => {}
                _ => fail!(SYNTAX_ERROR, "unrecognized EXPLAIN option \"{name}\", or value for it"),
            }
        }
        cursor.expect(&[")"])?;
    } else {
        cursor.eat("verbose");
    }
    let (tokens, options) = (cursor.rest, Explaining { runs, format });
    if cursor.eat("execute") {
        let control = prepare::execute(&mut cursor, Some(options))?;
        return cursor.finish().map(|()| Scanned::Control(control));
    } else if !cursor.eat_kind(Kind::Open) {
        cursor.expect(STARTS)?;
    }
    options.of(query(tokens)?).map(Scanned::Query)
}

impl Query {
    pub fn only_explains(&self) -> bool {
        Explaining::split(&self.template).is_some_and(|(options, _)| !options.runs)
    }

    pub fn is_explain_analyze(&self) -> bool {
        Explaining::split(&self.template).is_some_and(|(options, _)| options.runs)
    }
}
