//! From a template to its tree. Definitions are read by our own grammar, and the rest by the parsing library.

use std::sync::Arc;

use sqlparser::{ast, keywords::Keyword};
use syntax::{
    grammar,
    lexer::Lexer,
    precheck::check_part,
    read, refuse, syntax_error, unreadable,
    walk::{Met, Walk},
};
use values::Result;

pub use crate::tree::Tree;
use crate::{define, notify::notifies, scan::Explaining};

pub fn statement(text: &str) -> Result<Tree> {
    if let Some((options, explained)) = Explaining::split(text) {
        return match unexplained(explained)? {
            tree @ Tree::Parsed(_) => Ok(Tree::Explain(Arc::new(tree), options)),
            _ => refuse("EXPLAIN of this statement"),
        };
    }
    unexplained(text)
}

fn unexplained(text: &str) -> Result<Tree> {
    grammar::check(text)?;
    let tree = read(text, |parser| {
        if let Some(tree) = define::read::statement(parser)? {
            return Ok(tree);
        }
        let statement = match parser.peek_keyword(Keyword::TABLE) {
            true => parser.parse_query().map(ast::Statement::Query),
            false => parser.parse_statement(),
        };
        Ok(Tree::Parsed(Box::new(statement.map_err(syntax_error)?)))
    });
    // PostgreSQL's grammar has let it through, so the fault is the parser's.
    tree.map_err(|error| match error.message.starts_with("syntax error") {
        true => unreadable(text, error),
        false => error,
    })
}

/// A definition's expressions and queries have been checked as they were read.
pub fn check_grammar(tree: &Tree) -> Result<()> {
    match tree {
        Tree::Parsed(statement) => check_part(statement),
        Tree::Explain(explained, _) => check_grammar(explained),
        Tree::Definition(..)
        | Tree::SetConstraints(..)
        | Tree::Upkeep(_)
        | Tree::Do(_)
        | Tree::Notify(..) => Ok(()),
    }
}

/// Whether the body of a function is one query that does not write.
pub fn is_one_query(text: &str) -> Result<bool> {
    use ast::SetExpr::{Delete, Insert, Merge, Update};
    let (mut lexer, tokens) = (Lexer::new(text), &mut Vec::new());
    let writes = |part: Met| {
        notifies(part)
            || matches!(part, Met::Query(it) if matches!(*it.body, Insert(_) | Update(_) | Delete(_) | Merge(_)))
    };
    Ok(lexer.next_statement(tokens)?
        && !lexer.next_statement(tokens)?
        && matches!(statement(text)?, Tree::Parsed(it) if matches!(*it, ast::Statement::Query(_)) && !it.has(writes)))
}

/// A policy's condition is stored as this query, and so follows renames as a view does.
pub fn rows_that_meet(table: &catalog::Name, condition: &ast::Expr) -> Result<Box<ast::Query>> {
    let mut query = syntax::query(&format!("SELECT 1 FROM {}", table.quoted()))?;
    if let ast::SetExpr::Select(select) = &mut *query.body {
        select.selection = Some(condition.clone());
    }
    Ok(query)
}
