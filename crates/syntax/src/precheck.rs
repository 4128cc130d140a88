//! The syntax errors that only binding would find, for when they must be known before anything runs.

use sqlparser::ast::TableFactor;
use values::{Result, SqlState, fail};

use crate::{
    clauses::Clauses,
    grammar,
    walk::{Met, Walk},
};

pub fn check_part(part: &impl Walk) -> Result<()> {
    part.check(|part| {
        let outcome = match part {
            Met::Expr(expr) => grammar::check_precedence(expr),
            Met::Query(query) => Clauses::of(query).map(drop),
            Met::Factor(factor) => check_alias(factor),
            _ => Ok(()),
        };
        // A refusal is of valid SQL, and waits for its statement's turn.
        outcome.or_else(|error| if error.state == SqlState::SYNTAX_ERROR { Err(error) } else { Ok(()) })
    })
}

pub fn check_alias(factor: &TableFactor) -> Result<()> {
    if matches!(factor, TableFactor::Derived { alias: None, lateral: _, subquery: _, sample: _ }) {
        fail!(SYNTAX_ERROR, "subquery in FROM must have an alias");
    }
    Ok(())
}
