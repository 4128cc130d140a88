//! From text to a syntax tree, and the names and types written in one.

use std::sync::Arc;

use sqlparser::{
    ast::{self, ArrayElemTypeDef, DataType, Expr, Ident, ObjectName, ObjectNamePart},
    dialect::PostgreSqlDialect,
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::{Span, Token, TokenWithSpan, Tokenizer},
};
use values::{MAX_NAME_BYTES, Result, SqlError, SqlState, Type, Typmod, fail};

use crate::{
    catalog::Name,
    define::{
        self,
        tree::{Definition, Upkeep},
    },
    dialect::MeteredDialect,
    grammar, scan,
};

const MAX_NESTING: usize = 120;
/// The bound on the height of every syntax tree, since a level takes a token at least. The parser builds `1 + 1 + ...`
/// without recursing, but copying, comparing, printing and dropping that tree all recurse, at up to several KiB a
/// level. [`host::STACK_BYTES`] is sized for that, so no code that walks a tree needs a check of its own.
const MAX_CHAIN_TOKENS: usize = 10_000;
/// Printing `int[][]...` or a chain of UNIONs recurses too, with larger frames.
const TOKENS_PER_DIMENSION: usize = 200;
const TOKENS_PER_SET_OPERATOR: usize = 16;
/// The parser recurses for each JOIN that has no ON yet, and does not count that as nesting.
const TOKENS_PER_JOIN: usize = 100;
/// About the least that a syntax tree takes.
const TREE_BYTES_PER_TOKEN: usize = 200;
const STEPS_PER_TOKEN: usize = 4;
/// Far more than can stand between two commas or brackets, even counting each space.
const MAX_PIECE_TOKENS: usize = 100_000;
const MAX_TOKENS: usize = 1 << 20;
const MAX_TEXT_BYTES: usize = 8 << 20;

pub enum Tree {
    /// A query or a write.
    Parsed(Box<ast::Statement>),
    Definition(Box<Definition>),
    /// The names, or none for ALL, and whether they are to be deferred.
    SetConstraints(Vec<Name>, bool),
    Upkeep(Upkeep),
    /// With whether the statement is also run.
    Explain(Arc<Tree>, bool),
}

pub fn statement(text: &str) -> Result<Tree> {
    if let Some(explained) = text.strip_prefix(scan::EXPLAIN) {
        let analyzed = text.strip_prefix(scan::EXPLAIN_ANALYZE);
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

/// Turns our own syntax error in a valid statement into a refusal.
pub fn unreadable(text: &str, error: SqlError) -> SqlError {
    refusal(format_args!("this form of {}", kind_of(text))).with_detail(error.message)
}

/// The words that say what kind of statement this is, such as `SELECT` or `CREATE TRIGGER`.
fn kind_of(text: &str) -> String {
    let words = text.split(|letter: char| !letter.is_ascii_alphabetic()).filter(|word| !word.is_empty());
    let mut words = words.map(str::to_ascii_uppercase).filter(|word| word != "OR" && word != "REPLACE");
    match (words.next().unwrap_or_default(), words.next()) {
        (verb, Some(object)) if ["CREATE", "ALTER", "DROP"].contains(&&*verb) => format!("{verb} {object}"),
        (verb, _) => verb,
    }
}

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
    let mut tokens = Vec::new();
    for (piece, most_tokens) in scan::pieces(text)? {
        if most_tokens > MAX_PIECE_TOKENS {
            return Err(too_deep());
        }
        account::spend(piece.len() / 4 + most_tokens * STEPS_PER_TOKEN)?;
        let read = Tokenizer::new(&PostgreSqlDialect {}, piece).tokenize_with_location();
        let read = read.map_err(|error| syntax_error(error.into()))?;
        tokens.extend(read.into_iter().filter(|token| !matches!(token.token, Token::Whitespace(_))));
        if tokens.len() > MAX_TOKENS {
            return Err(too_long());
        }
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
        // An ORM qualifies every column, which makes the tree no higher.
        let is_in_name = matches!(
            (previous, &token.token),
            (Token::Word(_), Token::Period) | (Token::Period, Token::Word(_))
        );
        previous = &token.token;
        level.since_comma += if is_dimension { TOKENS_PER_DIMENSION } else { usize::from(!is_in_name) };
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

pub fn syntax_error(error: ParserError) -> SqlError {
    match error {
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            // Positions are the template's, which the client never saw.
            let message = message.split(" at Line:").next().unwrap_or_default();
            SqlError::new(SqlState::SYNTAX_ERROR, format!("syntax error: {message}"))
        }
    }
}

pub fn too_deep() -> SqlError {
    SqlError::new(SqlState::TOO_COMPLEX, "statement is too complex").with_hint("Nest less deeply.")
}

/// Refuses a construct, pointing to the list of those that work.
pub fn refuse<T>(what: impl std::fmt::Display) -> Result<T> {
    Err(refusal(what))
}

pub fn refusal(what: impl std::fmt::Display) -> SqlError {
    SqlError::unsupported(what, "docs/sql.md says what works, and what to write instead.")
}

/// Refuses the first of these constructs that is present.
pub fn refuse_any(constructs: &[(bool, &str)]) -> Result<()> {
    constructs.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, what)| refuse(what))
}

/// Text for the catalog, having checked that it reads back as the same tree.
pub fn stored<T: std::fmt::Display + PartialEq>(tree: &T, read: fn(&str) -> Result<T>) -> Result<String> {
    let text = tree.to_string();
    if read(&text).is_ok_and(|again| again == *tree) {
        Ok(text)
    } else {
        refuse(format_args!("storing {text}"))
    }
}

pub fn name(ident: &Ident) -> String {
    let mut name = ident.value[..ident.value.floor_char_boundary(MAX_NAME_BYTES)].to_owned();
    if ident.quote_style.is_none() {
        name.make_ascii_lowercase();
    }
    name
}

/// A name with the schema that qualifies it, if any.
pub fn qualified(object: &ObjectName) -> Result<(Option<String>, String)> {
    match &object.0[..] {
        [ObjectNamePart::Identifier(last)] => Ok((None, name(last))),
        [ObjectNamePart::Identifier(schema), ObjectNamePart::Identifier(last)] => {
            Ok((Some(name(schema)), name(last)))
        }
        _ => refuse(format_args!("the name {object}")),
    }
}

pub fn object_name(object: &ObjectName) -> Result<Name> {
    qualified(object).map(|(schema, name)| Name { schema, name })
}

/// A name inside a string, as in `'audit.events'::regclass`.
pub fn name_in(text: &str) -> Result<Name> {
    match &mut parts_in(text)?[..] {
        [name] => Ok(Name::plain(std::mem::take(name))),
        [schema, name] => Ok(Name { schema: Some(std::mem::take(schema)), name: std::mem::take(name) }),
        _ => refuse(format_args!("the name {text:.200}")),
    }
}

/// The parts of such a name.
pub fn parts_in(text: &str) -> Result<Vec<String>> {
    let parts = scan::split_names(text, '.').filter(|parts| !parts.is_empty());
    parts.ok_or_else(|| SqlError::new(SqlState::INVALID_NAME, "invalid name syntax"))
}

/// A name that nothing can qualify, such as a column's in a list of them.
pub fn local(object: &ObjectName) -> Result<String> {
    match qualified(object)? {
        (None, name) => Ok(name),
        (Some(_), _) => refuse(format_args!("the qualified name {object}")),
    }
}

/// Every word in a piece of a tree, which includes the columns that it names.
pub fn words(tree: impl ToString) -> Vec<String> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, &tree.to_string()).tokenize().unwrap_or_default();
    let word = |token| match token {
        Token::Word(word) => Some(name(&word.into_ident(Span::empty()))),
        _ => None,
    };
    tokens.into_iter().filter_map(word).collect()
}

pub fn is_plain(name: &str) -> bool {
    name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
}

pub fn unparenthesized(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// A type's name in lower case, without its schema and modifiers, and those modifiers.
pub fn type_name(data_type: &DataType) -> (String, Vec<i64>) {
    let text =
        data_type.to_string().to_ascii_lowercase().replace("pg_catalog.", "").replace("\"pg_catalog\".", "");
    let (mut name, mut numbers) = (String::new(), Vec::new());
    let mut rest = &*text;
    while let Some((before, after)) = rest.split_once(['(', '[']) {
        let (inside, after) = after.split_once([')', ']']).unwrap_or((after, ""));
        name.push_str(before);
        if rest[before.len()..].starts_with('[') {
            name.push_str("[]");
        } else {
            numbers.extend(inside.split(',').map(|number| number.trim().parse().unwrap_or(i64::MIN)));
        }
        rest = after;
    }
    name.push_str(rest);
    if name != "\"char\"" {
        name.retain(|letter| letter != '"');
    }
    (name.replace(" array", "[]"), numbers)
}

/// The name of a type that is not PostgreSQL's own, and whether an array of it is meant.
pub fn own_type(data_type: &DataType) -> Option<(Name, bool)> {
    let mut element = data_type;
    while let DataType::Array(ArrayElemTypeDef::SquareBracket(inner, _)) = element {
        element = inner;
    }
    let name = match element {
        DataType::Custom(name, _) => object_name(name).ok()?,
        // The parser knows the types of a dozen dialects.
        _ if self::data_type(element).is_ok() => return None,
        _ => Some(type_name(element).0).filter(|name| is_plain(name)).map(Name::plain)?,
    };
    let is_systems = match name.schema.as_deref() {
        Some(schema) => ["pg_catalog", "information_schema"].contains(&schema),
        None => values::is_builtin(&name.name),
    };
    (!is_systems).then_some((name, element != data_type))
}

pub fn data_type(data_type: &DataType) -> Result<(Type, Typmod)> {
    let (name, numbers) = type_name(data_type);
    let numbers = match (name.trim_end_matches("[]"), &numbers[..]) {
        ("char" | "character", []) => &[1][..],
        ("float", [1..=24]) if name == "float" => return Ok((Type::Float4, Typmod::NONE)),
        ("float", [1..=24]) => return Ok((Type::Array(&Type::Float4), Typmod::NONE)),
        ("float", [25..=53]) => &[],
        ("float", [_]) => fail!(INVALID_PARAMETER, "precision for type float must be between 1 and 53 bits"),
        (_, numbers) => numbers,
    };
    // In quotes or after a schema, only the catalog's own name for a type will do: `int4`, and not `integer`.
    let mut element = data_type;
    while let DataType::Array(ArrayElemTypeDef::SquareBracket(inner, _)) = element {
        element = inner;
    }
    if let DataType::Custom(written, _) = element
        && written.to_string().contains(['"', '.'])
    {
        let (schema, own) = qualified(written)?;
        let is_known = values::is_builtin(own.trim_start_matches('_'));
        match schema.as_deref() {
            Some("information_schema") => return refuse(format_args!("type {written}")),
            None | Some("pg_catalog") if is_known && own == "char" && numbers == [1] => {
                return refuse(format_args!("type {written}"));
            }
            None | Some("pg_catalog") if is_known => {}
            _ => fail!(UNDEFINED_OBJECT, "type \"{own}\" does not exist"),
        }
    }
    // The catalog says whether this database has `citext`.
    match Type::from_name(&name).filter(|ty| ty.name() != "citext") {
        Some(ty) => Ok((ty, ty.typmod(numbers)?)),
        None if matches!(data_type, DataType::Custom(_, _))
            && !values::is_builtin(name.trim_end_matches("[]")) =>
        {
            fail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")
        }
        None => refuse(format_args!("type {name}")),
    }
}

/// Lets these change each type and each function's name in a tree.
pub fn each_type_and_function(
    tree: &mut impl ast::VisitMut,
    on_type: &dyn Fn(&mut DataType),
    on_function: &dyn Fn(&mut ObjectName),
) {
    struct Walk<'a>(&'a dyn Fn(&mut DataType), &'a dyn Fn(&mut ObjectName));
    impl ast::VisitorMut for Walk<'_> {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> std::ops::ControlFlow<()> {
            match expr {
                Expr::Cast { expr, data_type, .. } if type_name(data_type).0 == "regtype" => {
                    if let Expr::Value(literal) = &mut **expr
                        && let ast::Value::SingleQuotedString(text) = &mut literal.value
                        && let Ok(mut named) = parse(text, |parser| parser.parse_data_type())
                        && own_type(&named).is_some()
                    {
                        self.0(&mut named);
                        *text = named.to_string();
                    }
                }
                Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. }) => {
                    self.0(data_type)
                }
                Expr::Function(call) => self.1(&mut call.name),
                _ => {}
            }
            std::ops::ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, factor: &mut ast::TableFactor) -> std::ops::ControlFlow<()> {
            if let ast::TableFactor::Table { name, args: Some(_), .. }
            | ast::TableFactor::Function { name, .. } = factor
            {
                self.1(name);
            }
            if let ast::TableFactor::Table { alias: Some(alias), .. }
            | ast::TableFactor::Function { alias: Some(alias), .. } = factor
            {
                alias.columns.iter_mut().flat_map(|column| &mut column.data_type).for_each(self.0);
            }
            std::ops::ControlFlow::Continue(())
        }
    }
    let _ = tree.visit(&mut Walk(on_type, on_function));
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
