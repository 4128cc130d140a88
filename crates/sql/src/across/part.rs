//! The queries that fetch one table's rows.

use std::sync::Arc;

use sqlparser::ast::Expr;
use syntax::{lexer::Kind, named};
use values::{Result, Type, quote_identifier as quote};

use super::{
    BROUGHT,
    fleet::DATABASE,
    header::{Attribute, Header},
    split::{replaced, tokens_of},
};
use crate::{
    Arguments, Statement,
    scan::{self, Query},
};

/// A query that the session has made of a statement's words.
#[derive(Clone)]
pub struct Excerpt {
    pub query: Query,
    /// The place among the statement's arguments of each of its own.
    arguments: Vec<usize>,
    /// Of its first argument, if that is what it reads.
    input: Option<Header>,
}

/// The rows that the rest needs of one table.
#[derive(Clone)]
pub struct Part {
    pub rows: Excerpt,
    pub header: Header,
    pub fleet: Option<OfFleet>,
}

/// What [`Gather`](super::Gather) needs besides.
#[derive(Clone)]
pub struct OfFleet {
    pub databases: Vec<String>,
    /// The database that defines the table.
    pub except: Arc<str>,
    pub names: Option<Excerpt>,
    pub merge: Option<Excerpt>,
}

/// A part before it has been written down.
#[derive(Clone)]
pub(super) struct Draft {
    pub database: Arc<str>,
    /// What follows FROM, unless it is a fleet table.
    pub table: String,
    /// With only the columns that the statement names.
    pub header: Header,
    pub conditions: Vec<Expr>,
    pub sees_schemas: bool,
}

/// What stands before FROM, and what stands after WHERE.
#[derive(Clone, Default)]
pub(super) struct Shape {
    pub outputs: Vec<String>,
    pub ending: String,
}

/// How a part makes fewer rows of its table's, and how those of several databases are made fewer again.
pub(super) struct Reduction {
    pub part: Shape,
    pub merge: Shape,
    pub columns: Vec<Attribute>,
}

pub(super) fn spelt(expr: &Expr) -> Option<String> {
    syntax::stored(expr, syntax::expression).ok()
}

impl Attribute {
    /// For the query that reads its table.
    pub(super) fn output(&self) -> String {
        quote(&self.name) + if self.oid.is_none() { "::text" } else { "" }
    }
}

impl Excerpt {
    pub fn arguments(&self, statement: &Statement) -> Arguments {
        let (all, mut own) = (Vec::from_iter(statement.typed_arguments()), Arguments::default());
        self.input.iter().for_each(|header| own.push_brought(header, &[]));
        self.arguments.iter().filter_map(|&at| all.get(at)).for_each(|&argument| own.push(argument));
        own.append(&self.query.literals);
        own
    }
}

impl Draft {
    /// Reads `input`, or without one the table. It gets only the arguments that it uses.
    pub fn excerpt<'e>(
        &self,
        input: Option<Header>,
        Shape { outputs, ending }: &Shape,
        conditions: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Excerpt> {
        let table = if input.is_some() { &format!("{BROUGHT}0.brought") } else { &self.table };
        let mut text = format!("SELECT {} FROM {table}", outputs.join(", "));
        for (number, condition) in conditions.into_iter().filter_map(spelt).enumerate() {
            text += &format!(" {} ({condition})", if number == 0 { "WHERE" } else { "AND" });
        }
        text += ending;
        let (mut arguments, mut changes, first) = (Vec::new(), Vec::new(), 2 * usize::from(input.is_some()));
        for token in tokens_of(&text)?.iter().filter(|token| token.kind == Kind::Parameter) {
            arguments.push(token.text(&text)[1..].parse::<usize>().unwrap_or(0).wrapping_sub(1));
            changes.push((token.start..token.end, format!("${}", first + arguments.len())));
        }
        let query = scan::again(&replaced(&text, changes), first + arguments.len(), self.sees_schemas)?;
        Ok(Excerpt { query, arguments, input })
    }

    pub fn all_columns(&self) -> Shape {
        Shape { outputs: self.header.columns.iter().map(Attribute::output).collect(), ending: String::new() }
    }

    /// Of rows with these columns, once they have been brought.
    pub fn brought(&self, columns: Vec<Attribute>) -> Header {
        Header { columns, fleet: None, ..self.header.clone() }
    }

    pub fn part(&self, reduction: Option<Reduction>) -> Result<Part> {
        let (shape, merge, columns) = match reduction {
            Some(Reduction { part, merge, columns }) => (part, Some(merge), columns),
            None => (self.all_columns(), None, self.header.columns.clone()),
        };
        let header = self.brought(columns);
        let Some(fleet) = &self.header.fleet else {
            return Ok(Part { rows: self.excerpt(None, &shape, &self.conditions)?, header, fleet: None });
        };
        let reads_other = |condition| named::any_reference(condition, |it| it.path[0].value != DATABASE);
        let on_name = Vec::from_iter(self.conditions.iter().filter(|it| !reads_other(it)));
        let names = self.header.column(DATABASE).filter(|_| !on_name.is_empty()).map(|column| {
            let shape =
                Shape { outputs: vec![format!("{}::{}", column.output(), Type::Text)], ..Shape::default() };
            self.excerpt(Some(self.brought(vec![column.clone()])), &shape, on_name)
        });
        let fleet = OfFleet {
            databases: fleet.databases.clone(),
            except: self.database.clone(),
            names: names.transpose()?,
            merge: merge.map(|shape| self.excerpt(Some(header.clone()), &shape, [])).transpose()?,
        };
        let rows = self.excerpt(Some(self.header.clone()), &shape, &self.conditions)?;
        Ok(Part { rows, header, fleet: Some(fleet) })
    }
}
