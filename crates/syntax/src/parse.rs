//! From text to a syntax tree.

use sqlparser::{
    ast::{self, Expr},
    dialect::PostgreSqlDialect,
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::{Location, Token, TokenWithSpan, Tokenizer},
};
use values::{Result, SqlError, SqlState, fail};

use crate::{
    dialect::MeteredDialect,
    grammar,
    lexer::{Kind, Lexer},
    refuse, syntax_error, too_deep,
};

const MAX_NESTING: usize = 120;
/// The bound on the height of every syntax tree, since a level takes a token at least. The parser builds `1 + 1 + ...`
/// without recursing, but copying, comparing, printing and dropping that tree all recurse, at up to several KiB a
/// level. `host::STACK_BYTES` is sized for that, so no code that walks a tree needs a check of its own.
const MAX_CHAIN_TOKENS: usize = 10_000;
/// Printing `int[][]...` or a chain of UNIONs recurses too, with larger frames.
const TOKENS_PER_DIMENSION: usize = 200;
const TOKENS_PER_SET_OPERATOR: usize = 2;
/// The parser recurses for each JOIN that has no ON yet, and does not count that as nesting.
const TOKENS_PER_JOIN: usize = 100;
/// About the least that a syntax tree takes.
const TREE_BYTES_PER_TOKEN: usize = 200;
const STEPS_PER_TOKEN: usize = 4;
/// Far more than can stand between two commas or brackets, even counting each space.
const MAX_PIECE_TOKENS: usize = 100_000;
const MAX_TOKENS: usize = 1 << 20;
const MAX_TEXT_BYTES: usize = 8 << 20;

pub fn expression(text: &str) -> Result<Expr> {
    parse(text, |parser| parser.parse_expr())
}

pub fn query(text: &str) -> Result<Box<ast::Query>> {
    parse(text, |parser| parser.parse_query())
}

/// Reads all of `text` with `rule`.
pub fn parse<T>(text: &str, rule: impl FnOnce(&mut Parser) -> Result<T, ParserError>) -> Result<T> {
    read(text, |parser| rule(parser).map_err(syntax_error))
}

/// The same, for a rule with errors of its own.
pub fn read<T>(text: &str, rule: impl FnOnce(&mut Parser) -> Result<T>) -> Result<T> {
    let too_long = || {
        SqlError::new(SqlState::LIMIT_EXCEEDED, "statement is too long")
            .with_hint("Send the rows in several statements, or with COPY.")
    };
    if text.len() > MAX_TEXT_BYTES {
        return Err(too_long());
    }
    let (mut tokens, mut origin) = (Vec::new(), Location::new(1, 1));
    for (piece, most_tokens) in pieces(text)? {
        if most_tokens > MAX_PIECE_TOKENS {
            return Err(too_deep());
        }
        account::spend(piece.len() / 4 + most_tokens * STEPS_PER_TOKEN)?;
        let read = Tokenizer::new(&PostgreSqlDialect {}, piece).tokenize_with_location();
        let mut read = read.map_err(|error| syntax_error(error.into()))?;
        // The tokenizer counts from the start of its piece.
        for place in read.iter_mut().flat_map(|token| [&mut token.span.start, &mut token.span.end]) {
            place.column += if place.line == 1 { origin.column - 1 } else { 0 };
            place.line += origin.line - 1;
        }
        origin = read.last().map_or(origin, |token| token.span.end);
        tokens.extend(read.into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_))));
        if tokens.len() > MAX_TOKENS {
            return Err(too_long());
        }
    }
    if !text.contains("/*") {
        grammar::join_strings(&mut tokens);
    }
    account::reserve(tokens.len() * TREE_BYTES_PER_TOKEN)?;
    if longest_chain(&tokens) > MAX_CHAIN_TOKENS {
        return Err(too_deep());
    }
    let mut parser = Parser::new(&MeteredDialect)
        .with_recursion_limit(MAX_NESTING)
        .with_tokens_with_locations(grammar::respell(tokens)?);
    let tree = rule(&mut parser)?;
    while parser.consume_token(&Token::SemiColon) {}
    match parser.peek_token().token {
        Token::EOF => Ok(tree),
        token => fail!(SYNTAX_ERROR, "syntax error at or near \"{token}\""),
    }
}

/// A bound on the height of the tree that these tokens could make.
fn longest_chain(tokens: &[TokenWithSpan]) -> usize {
    #[derive(Default)]
    struct Level {
        since_comma: usize,
        longest: usize,
        set_operators: usize,
        /// In the present arm of a UNION or the like.
        joins: usize,
        inner: usize,
    }
    fn close(level: Level, outer: &mut Level) {
        outer.inner = outer.inner.max(level.longest + level.set_operators + level.inner);
    }
    use Keyword::{ALL, ARRAY, EXCEPT, INTERSECT, JOIN, MINUS, SELECT, UNION};
    let is_one_of = |token: &Token, words: &[Keyword]| matches!(token, Token::Word(word) if words.contains(&word.keyword));
    let is_array = |token: &Token| is_one_of(token, &[ARRAY]);
    let (mut level, mut open) = (Level::default(), Vec::new());
    let mut previous = &Token::EOF;
    for token in tokens {
        let is_dimension = match previous {
            Token::RBracket => token.token == Token::LBracket || is_array(&token.token),
            other => is_array(other) && is_array(&token.token),
        };
        let is_new_arm =
            is_one_of(&token.token, &[SELECT]) && is_one_of(previous, &[UNION, EXCEPT, INTERSECT, ALL]);
        level.joins =
            if is_new_arm { 0 } else { level.joins + usize::from(is_one_of(&token.token, &[JOIN])) };
        level.since_comma *= usize::from(!is_new_arm);
        // An ORM qualifies every column, which makes the tree no higher.
        let is_in_name = matches!(
            (previous, &token.token),
            (Token::Word(_), Token::Period) | (Token::Period, Token::Word(_))
        );
        // The arms of a CASE lie side by side. Only the operators in them can make the tree higher.
        let begins_arm = |token| is_one_of(token, &[Keyword::WHEN, Keyword::THEN]);
        let is_of_arm = begins_arm(&token.token)
            || (begins_arm(previous) && matches!(token.token, Token::LParen | Token::Placeholder(_)));
        previous = &token.token;
        level.since_comma +=
            if is_dimension { TOKENS_PER_DIMENSION } else { usize::from(!is_in_name && !is_of_arm) };
        level.longest = level.longest.max(level.since_comma + level.joins * TOKENS_PER_JOIN);
        match &token.token {
            Token::Comma => level.since_comma = 0,
            Token::LParen | Token::LBracket => open.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket if let Some(outer) = open.pop() => {
                close(std::mem::replace(&mut level, outer), &mut level);
            }
            word if is_one_of(word, &[UNION, EXCEPT, INTERSECT, MINUS]) => {
                level.set_operators += TOKENS_PER_SET_OPERATOR;
            }

            _ => {}
        }
    }
    for outer in open.into_iter().rev().chain([Level::default()]) {
        close(std::mem::replace(&mut level, outer), &mut level);
    }
    level.inner
}

/// Text for the catalog, having checked that it reads back as the same tree.
pub fn stored<T: std::fmt::Display + PartialEq>(tree: &T, read: fn(&str) -> Result<T>) -> Result<String> {
    let text = crate::grammar::unmarked(&tree.to_string());
    if read(&text).is_ok_and(|again| again == *tree) {
        Ok(text)
    } else {
        refuse(format_args!("storing {text}"))
    }
}

pub fn unparenthesized(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// Cuts long text after commas and brackets, into pieces that the parser's tokenizer gets through in a
/// millisecond or so. With each comes a bound on its tokens, of which every space is one.
fn pieces(text: &str) -> Result<Vec<(&str, usize)>> {
    const PIECE_TOKENS: usize = 8 << 10;
    let (mut pieces, mut tokens) = (Vec::new(), Vec::new());
    let (mut start, mut end, mut count) = (0, 0, 0);
    if text.len() > PIECE_TOKENS {
        Lexer::new(text).next_statement(&mut tokens)?;
    }
    for token in tokens {
        count += 1 + token.start - std::mem::replace(&mut end, token.end);
        if count > PIECE_TOKENS && matches!(token.kind, Kind::Comma | Kind::Open | Kind::Close) {
            pieces.push((&text[std::mem::replace(&mut start, end)..end], std::mem::take(&mut count)));
        }
    }
    pieces.push((&text[start..], count + text.len() - end));
    Ok(pieces)
}
