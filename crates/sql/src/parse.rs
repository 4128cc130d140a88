//! From a template to its tree. Definitions are read by our own grammar, and the rest by the parsing library.

use std::sync::Arc;

use sqlparser::{ast, keywords::Keyword};
use syntax::{grammar, precheck::check_part, read, refuse, syntax_error, unreadable};
use values::{Result, SqlError};

pub use crate::tree::Tree;
use crate::{
    define,
    statement::{EXPLAIN, EXPLAIN_ANALYZE},
};

pub fn statement(text: &str) -> Result<Tree> {
    if let Some(explained) = text.strip_prefix(EXPLAIN) {
        let analyzed = text.strip_prefix(EXPLAIN_ANALYZE);
        return match unexplained(analyzed.unwrap_or(explained))? {
            tree @ Tree::Parsed(_) => Ok(Tree::Explain(Arc::new(tree), analyzed.is_some())),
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

/// For the body of a function.
pub fn check_is_one_query(text: &str) -> Result<()> {
    let reads = |body: &ast::SetExpr| {
        !matches!(
            body,
            ast::SetExpr::Insert(_)
                | ast::SetExpr::Update(_)
                | ast::SetExpr::Delete(_)
                | ast::SetExpr::Merge(_)
        )
    };
    match statement(text)? {
        Tree::Parsed(statement) if matches!(&*statement, ast::Statement::Query(query) if reads(&query.body)) => {
            Ok(())
        }
        _ => Err(SqlError::unsupported(
            "a function that is more than one query, or that writes,",
            "Send its statements from the client, together.",
        )),
    }
}

/// A definition's expressions and queries have been checked as they were read.
pub fn check_grammar(tree: &Tree) -> Result<()> {
    match tree {
        Tree::Parsed(statement) => check_part(statement),
        Tree::Explain(explained, _) => check_grammar(explained),
        Tree::Definition(_) | Tree::SetConstraints(..) | Tree::Upkeep(_) => Ok(()),
    }
}
