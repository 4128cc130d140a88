//! The syntax errors that only binding would find, for when they must be known before anything runs.

use std::ops::ControlFlow;

use sqlparser::ast::{Expr, Query, TableFactor, Visit, Visitor};
use values::{Result, SqlError, SqlState, fail};

use super::clauses::Clauses;
use crate::{grammar, syntax::Tree};

/// A definition's expressions and queries have been checked as they were read.
pub fn check_grammar(tree: &Tree) -> Result<()> {
    match tree {
        Tree::Parsed(statement) => check_part(statement),
        Tree::Explain(explained, _) => check_grammar(explained),
        Tree::Definition(_) | Tree::SetConstraints(..) | Tree::Upkeep(_) => Ok(()),
    }
}

pub fn check_part(part: &impl Visit) -> Result<()> {
    part.visit(&mut Checker).break_value().map_or(Ok(()), Err)
}

pub fn check_alias(factor: &TableFactor) -> Result<()> {
    if matches!(factor, TableFactor::Derived { alias: None, lateral: _, subquery: _, sample: _ }) {
        fail!(SYNTAX_ERROR, "subquery in FROM must have an alias");
    }
    Ok(())
}

struct Checker;

/// A refusal is of valid SQL, and waits for its statement's turn.
fn stop_at_syntax_error<T>(outcome: Result<T>) -> ControlFlow<SqlError> {
    let error = outcome.err().filter(|error| error.state == SqlState::SYNTAX_ERROR);
    error.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

impl Visitor for Checker {
    type Break = SqlError;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<SqlError> {
        stop_at_syntax_error(grammar::check_precedence(expr))
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<SqlError> {
        stop_at_syntax_error(Clauses::of(query))
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<SqlError> {
        stop_at_syntax_error(check_alias(factor))
    }
}
