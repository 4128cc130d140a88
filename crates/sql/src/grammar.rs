//! Where the parser's grammar is not PostgreSQL's.
//!
//! It fails on some of what PostgreSQL takes, which must be a refusal and not a syntax error. Worse, it
//! reads a few things as something else: `x ISNULL` as a column with an alias, `~1 + 3` as `(~1) + 3`.

use sqlparser::{
    ast::{BinaryOperator, Expr, UnaryOperator},
    keywords::Keyword,
    tokenizer::{Token, TokenWithSpan},
};
use values::{Result, SqlError, fail};

use crate::syntax::refuse;

/// Phrases, and what the parser is given in their place. Locks mean nothing here, so one is as good as another.
const SYNONYMS: [(&str, &str); 5] = [
    ("ISNULL", "IS NULL"),
    ("BETWEEN ASYMMETRIC", "BETWEEN"),
    ("FOR NO KEY UPDATE", "FOR UPDATE"),
    ("FOR KEY SHARE", "FOR SHARE"),
    ("GROUP BY DISTINCT", "GROUP BY"),
];

/// Phrases that the parser cannot read, between commas. `_` is any one token.
const UNREADABLE: &str = "EXCLUDE CURRENT, EXCLUDE GROUP, EXCLUDE TIES, EXCLUDE NO, BETWEEN SYMMETRIC, COLLATION FOR, \
    ROWS FROM, FETCH FIRST (, FETCH NEXT (, VARIADIC, UESCAPE, U &, NATIONAL, SEARCH DEPTH, SEARCH BREADTH, ) CYCLE, \
    SUBSTRING ( _ SIMILAR, FOR _ FROM, CURRENT OF, SET _ [, CONFLICT ( (, CONFLICT ( _ (, XMLELEMENT, XMLPARSE, \
    LIKE _ INCLUDING, LIKE _ EXCLUDING, TABLESPACE, ) WITH (, COMPRESSION, SET NULL (, SET DEFAULT (, NO DATA, \
    SEQUENCE NAME, ON ONLY, CHECK OPTION, TABLE _ ( _ ) AS, RECURSIVE VIEW, PROCEDURE, AGGREGATE, STATISTICS, \
    SECURITY LABEL, REASSIGN OWNED";

fn starts_with(tokens: &[TokenWithSpan], phrase: &str) -> bool {
    phrase.split(' ').enumerate().all(|(at, wanted)| match tokens.get(at).map(|token| &token.token) {
        Some(Token::Word(word)) if wanted != "_" => {
            word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted)
        }
        Some(Token::LParen) if wanted == "(" => true,
        Some(Token::RParen) if wanted == ")" => true,
        Some(Token::LBracket) if wanted == "[" => true,
        Some(Token::SingleQuotedString(_)) if wanted == "'" => true,
        Some(Token::Ampersand) if wanted == "&" => true,
        found => found.is_some() && wanted == "_",
    })
}

/// The same statement in words that the parser reads rightly.
pub fn respell(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut edits = Vec::new();
    for at in 0..tokens.len() {
        let Token::Word(word) = &mut tokens[at].token else { continue };
        // Another dialect's keyword, and a plausible alias.
        if word.keyword == Keyword::TOP {
            word.keyword = Keyword::NoKeyword;
        }
        if starts_with(&tokens[at..], "INTERVAL ( _ ) '") {
            return refuse("a precision on an interval literal");
        }
        let is_label =
            at > 0 && (tokens[at - 1].token == Token::Period || starts_with(&tokens[at - 1..], "AS"));
        let synonym = SYNONYMS.iter().find(|(phrase, _)| !is_label && starts_with(&tokens[at..], phrase));
        edits.extend(synonym.map(|(phrase, other)| (at..at + phrase.split(' ').count(), other)));
    }
    if edits.is_empty() {
        return Ok(tokens);
    }
    let (mut respelt, mut copied) = (Vec::new(), 0);
    for (replaced, other) in edits {
        respelt.extend_from_slice(&tokens[copied..replaced.start]);
        respelt.extend(other.split(' ').map(|word| TokenWithSpan::wrap(Token::make_keyword(word))));
        copied = replaced.end;
    }
    respelt.extend_from_slice(&tokens[copied..]);
    Ok(respelt)
}

/// A phrase that may be why the parser failed.
pub fn unreadable(tokens: &[TokenWithSpan]) -> Option<&'static str> {
    UNREADABLE.split(", ").find(|phrase| (0..tokens.len()).any(|at| starts_with(&tokens[at..], phrase)))
}

/// Fails if PostgreSQL would not have made this node of the tree from the same operators.
pub fn check_precedence(expr: &Expr) -> Result<()> {
    use BinaryOperator::*;
    let needs_brackets = || {
        let hint = "Add brackets to say what the prefix operator applies to.";
        Err(SqlError::unsupported("this mixture of operators", hint))
    };
    let compares = |operator: &BinaryOperator| matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq);
    match expr {
        Expr::BinaryOp { op: PGExp, right, .. }
            if let Expr::UnaryOp { expr, .. } = &**right
                && matches!(**expr, Expr::BinaryOp { op: PGExp, .. }) =>
        {
            needs_brackets()
        }
        Expr::BinaryOp { left, op: Plus | Minus, .. } if ends_with_loose_prefix(left) => needs_brackets(),
        Expr::BinaryOp { left, op, .. }
            if compares(op) && matches!(&**left, Expr::BinaryOp { op, .. } if compares(op)) =>
        {
            fail!(SYNTAX_ERROR, "syntax error at or near \"{op}\"")
        }
        Expr::BinaryOp { op: Overlaps, .. } => refuse("OVERLAPS"),
        _ => Ok(()),
    }
}

/// In PostgreSQL a prefix such as `~` or `@` would also take in a sum that follows.
fn ends_with_loose_prefix(mut expr: &Expr) -> bool {
    loop {
        match expr {
            Expr::BinaryOp { right, .. } => expr = right,
            Expr::UnaryOp { op: UnaryOperator::Minus | UnaryOperator::Plus, expr: operand } => expr = operand,
            other => return matches!(other, Expr::UnaryOp { .. }),
        }
    }
}
