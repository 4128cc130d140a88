//! Where the parser's grammar is not PostgreSQL's.
//!
//! It takes some of what PostgreSQL does not, and fails on some of what PostgreSQL takes. So [`check`] first
//! puts each statement to PostgreSQL's own grammar, which alone says what is a syntax error.
//!
//! Worse, the parser reads a few things as something else: `x ISNULL` as a column with an alias, `~1 + 3` as
//! `(~1) + 3`, and the `>-` of `x>-1` as one operator. Those are respelt before it sees them, or refused.

use postgresql_cst_parser::ParserError;
use sqlparser::{
    ast::{BinaryOperator, CastKind, Expr, Ident, UnaryOperator},
    dialect::PostgreSqlDialect,
    keywords::Keyword,
    tokenizer::{Token, TokenWithSpan, Tokenizer},
};
use values::{Result, SqlError, fail};

use crate::{outline::Outline, refuse};

/// PostgreSQL's grammar makes a level of its tree for each entry of a list, and dropping that tree recurses.
pub(crate) const MAX_CHECKED_TOKENS: usize = 4000;

const STEPS_PER_TOKEN: usize = 5;
/// Nothing can stop that grammar once it has begun, so it is paid for first. It takes up to 3.5 µs a token.
const STEPS_PER_CHECK: usize = 1500;
const STEPS_PER_CHECKED_TOKEN: usize = 150;

/// Phrases, and what the parser is given in their place.
const SYNONYMS: [(&str, &str); 7] = [
    ("ISNULL", "IS NULL"),
    ("BETWEEN ASYMMETRIC", "BETWEEN"),
    // See `clauses::row_locks`.
    ("FOR NO KEY UPDATE", "FOR SHARE OF pg_catalog.weaker FOR UPDATE"),
    ("FOR KEY SHARE", "FOR SHARE OF pg_catalog.weaker FOR SHARE"),
    ("GROUP BY ALL", "GROUP BY"),
    ("GROUP BY DISTINCT", "GROUP BY"),
    // The parser would forget it, but a view that has it cannot be written.
    ("LIMIT ALL", "LIMIT NULL"),
];

/// Fails if PostgreSQL would report a syntax error. A very long statement is given the benefit of the doubt.
pub fn check(template: &str) -> Result<()> {
    let Some(outline) = Outline::of(template, MAX_CHECKED_TOKENS) else { return Ok(()) };
    account::spend(STEPS_PER_CHECK + outline.token_count() * STEPS_PER_CHECKED_TOKEN)?;
    first_mistake(&outline).map_or_else(|| check_operators(&outline.text), |(error, _)| Err(error))
}

/// With where its token starts, unless it is at the end.
pub(crate) fn first_mistake(outline: &Outline) -> Option<(SqlError, Option<usize>)> {
    // A mistake of our own after the statement saves building a second tree, by recursion, that nobody would
    // read. It must be one that no statement can take in, as `CREATE RULE ... DO (` would a bracket.
    match postgresql_cst_parser::parse(&format!("{} ; ,", outline.text)) {
        Err(ParserError::ParseError { start_byte_pos: at, message: _, end_byte_pos: _ })
            if at <= outline.text.len() + 1 =>
        {
            let (start, token) = outline.token_at(at).unzip();
            let place = token.map_or("end of input".into(), |token| format!("or near \"{token:.60}\""));
            Some((SqlError::new(values::SqlState::SYNTAX_ERROR, format!("syntax error at {place}")), start))
        }
        _ => None,
    }
}

/// The parser reads `!=-` as two operators and `==` as `=`. To PostgreSQL each is one, which does not exist.
fn check_operators(outline: &str) -> Result<()> {
    let runs = outline.split(|sign| !"+-*/<>=~!@#%^&|?".contains(sign)).filter(|run| run.len() > 1);
    for run in runs {
        let parted = part_signs(run);
        let operator = parted.as_deref().and_then(|parted| parted.split(' ').next()).unwrap_or(run);
        if !["", "!=", "=>", "#="].contains(&operator) && !values::is_builtin(operator) {
            let hint = "If it is meant as two operators, put a space between them.";
            return Err(SqlError::unsupported(format_args!("the operator {operator:.60}"), hint));
        }
    }
    Ok(())
}

/// `_` is any one token, and `'` any string.
fn starts_with(tokens: &[TokenWithSpan], phrase: &str) -> bool {
    phrase.split(' ').enumerate().all(|(at, wanted)| match tokens.get(at).map(|token| &token.token) {
        Some(Token::Word(word)) if wanted != "_" => {
            word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted)
        }
        Some(Token::LParen) if wanted == "(" => true,
        Some(Token::RParen) if wanted == ")" => true,
        Some(Token::SingleQuotedString(_)) if wanted == "'" => true,
        found => found.is_some() && wanted == "_",
    })
}

/// `f(VARIADIC list)` is read as if its argument had this name.
pub const VARIADIC: &str = "VARIADIC...";

/// The same statement in words that the parser reads rightly.
pub fn respell(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    quote_conflict_keys(&mut tokens)?;
    let mut tokens = part_subscripted_targets(tokens);
    let (mut edits, mut select_lists) = (Vec::new(), SelectLists::default());
    let may_list_parameters =
        ["CREATE", "ALTER", "DROP", "COMMENT"].iter().any(|verb| starts_with(&tokens, verb));
    for at in 0..tokens.len() {
        account::spend(STEPS_PER_TOKEN)?;
        select_lists.pass(&tokens[at].token);
        if let Token::CustomBinaryOperator(operator) = &tokens[at].token {
            edits.extend(part_signs(operator).map(|parted| (at..at + 1, parted)));
        }
        // The parser takes a star only after a name.
        if let [.., end, dot, star] = &mut tokens[..=at]
            && matches!(
                (&end.token, &dot.token, &star.token),
                (Token::RParen | Token::RBracket, Token::Period, Token::Mul)
            )
        {
            star.token = Token::make_word("*", Some(EXPRESSION_QUOTE));
        }
        let is_name = is_only_a_name(&tokens[at..])
            || at > 1 && starts_with(&tokens[at - 2..], "INSERT INTO")
            || at > 0 && starts_with(&tokens[at - 1..], "UPDATE REPLACE");
        let Token::Word(word) = &mut tokens[at].token else { continue };
        if is_name {
            word.keyword = Keyword::NoKeyword;
        }
        if starts_with(&tokens[at..], "INTERVAL ( _ ) '") {
            return refuse("a precision on an interval literal");
        } else if starts_with(&tokens[at..], "BETWEEN SYMMETRIC") {
            return refuse("BETWEEN SYMMETRIC");
        }
        let has_sets = |at: usize| {
            ["ROLLUP (", "CUBE (", "GROUPING SETS"].iter().any(|it| starts_with(&tokens[at..], it))
        };
        if starts_with(&tokens[at..], "GROUP BY DISTINCT")
            && (at..tokens.len()).inspect(|_| account::charge(1)).any(has_sets)
        {
            return refuse("GROUP BY DISTINCT with grouping sets");
        }
        if starts_with(&tokens[at..], "ON CONFLICT") && select_lists.is_open {
            // Or ON would be taken for the last output's name.
            edits.push((at..at, "WHERE true".into()));
        }
        // Or it would be taken for the target's alias.
        let follows_target =
            |length: usize| at >= length && starts_with(&tokens[at - length..], "INSERT INTO");
        if starts_with(&tokens[at..], "TABLE")
            && (follows_target(3) || follows_target(5) && tokens[at - 2].token == Token::Period)
        {
            edits.push((at..at + 1, "SELECT * FROM".into()));
        }
        if !may_list_parameters
            && at > 0
            && matches!(tokens[at - 1].token, Token::LParen | Token::Comma)
            && starts_with(&tokens[at..], "VARIADIC")
        {
            edits.push((at..at + 1, format!("\"{VARIADIC}\" =>")));
        }
        // As an operand it means the whole row, and the parser would take it for the end of an output.
        if starts_with(&tokens[at..], "_ _ _ IS")
            && (&tokens[at + 1].token, &tokens[at + 2].token) == (&Token::Period, &Token::Mul)
        {
            edits.push((at + 1..at + 3, String::new()));
        }
        // A dump writes `citext`'s operators so, which the parser does not take before ANY or ALL.
        if ["OPERATOR ( _ _ _ ) ANY (", "OPERATOR ( _ _ _ ) ALL ("]
            .iter()
            .any(|it| starts_with(&tokens[at..], it))
            && tokens[at + 3].token == Token::Period
            && let operator = tokens[at + 4].token.to_string()
            && operator.chars().all(|sign| "<>=!~*".contains(sign))
        {
            edits.push((at..at + 6, operator));
        }
        let is_label =
            at > 0 && (tokens[at - 1].token == Token::Period || starts_with(&tokens[at - 1..], "AS"));
        let synonym = SYNONYMS.iter().find(|(phrase, _)| !is_label && starts_with(&tokens[at..], phrase));
        edits.extend(synonym.map(|(phrase, other)| (at..at + phrase.split(' ').count(), other.to_string())));
        edits.extend(one_clause_for_each_locked(&tokens, at));
    }
    if edits.is_empty() {
        return Ok(tokens);
    }
    let (mut respelt, mut copied) = (Vec::new(), 0);
    for (replaced, other) in edits {
        // An earlier edit has replaced these tokens already.
        if replaced.start < copied {
            continue;
        }
        respelt.extend_from_slice(&tokens[copied..replaced.start]);
        for piece in other.split(' ') {
            let read = Tokenizer::new(&PostgreSqlDialect {}, piece).tokenize_with_location();
            respelt.extend(read.or_else(|_| refuse(format_args!("the operator {piece}")))?);
        }
        copied = replaced.end;
    }
    respelt.extend_from_slice(&tokens[copied..]);
    Ok(respelt)
}

/// The parser takes one name after `FOR UPDATE OF`, so each comma there becomes the start of another such clause.
fn one_clause_for_each_locked(tokens: &[TokenWithSpan], at: usize) -> Vec<(std::ops::Range<usize>, String)> {
    let strengths = ["FOR UPDATE", "FOR SHARE", "FOR NO KEY UPDATE", "FOR KEY SHARE"];
    let Some(strength) = strengths.into_iter().find(|it| starts_with(&tokens[at..], it)) else {
        return Vec::new();
    };
    let of = at + strength.split(' ').count();
    let respelt =
        SYNONYMS.iter().find(|(phrase, _)| *phrase == strength).map_or(strength, |(_, other)| other);
    let is_comma = |&at: &usize| starts_with(&tokens[of..], "OF") && tokens[at].token == Token::Comma;
    let commas = Vec::from_iter((of + 2..tokens.len()).step_by(2).take_while(is_comma));
    let rest = tokens.get(of + 2 + 2 * commas.len()..).unwrap_or_default();
    let option = ["NOWAIT", "SKIP LOCKED"].into_iter().find(|it| starts_with(rest, it)).unwrap_or_default();
    commas.into_iter().map(|at| (at..at + 1, format!("{option} {respelt} OF"))).collect()
}

/// A tree's text, with its locking clauses in PostgreSQL's words again.
pub fn unmarked(text: &str) -> String {
    let marked = SYNONYMS.iter().filter(|(phrase, _)| phrase.starts_with("FOR "));
    marked.fold(text.into(), |text: String, (phrase, other)| text.replace(other, phrase))
}

/// The quote of a name that stands for an expression. No client can write it.
const EXPRESSION_QUOTE: char = '`';

/// Whether a field's name stands for the star of `(row).*`.
pub fn is_star(field: &Ident) -> bool {
    field.quote_style == Some(EXPRESSION_QUOTE)
}

/// The parser takes only names after ON CONFLICT, so each expression there is passed through it as one.
fn quote_conflict_keys(tokens: &mut Vec<TokenWithSpan>) -> Result<()> {
    let mut from = 0;
    while let Some(found) = (from..tokens.len()).find(|&at| starts_with(&tokens[at..], "ON CONFLICT (")) {
        account::spend(tokens.len())?;
        let (mut start, mut depth) = (found + 3, 0_usize);
        from = start;
        while let Some(token) = tokens.get(from).map(|token| &token.token) {
            from += 1;
            match (token, depth) {
                (Token::Comma | Token::RParen, 0) => {
                    let is_last = *token == Token::RParen;
                    if from - start > 2 {
                        account::spend(tokens.len())?;
                        let words = tokens.drain(start..from - 1).map(|token| match token.token {
                            Token::SingleQuotedString(text) => format!("'{}'", text.replace('\'', "''")),
                            other => other.to_string(),
                        });
                        let name = Token::make_word(&Vec::from_iter(words).join(" "), Some(EXPRESSION_QUOTE));
                        tokens.insert(start, TokenWithSpan::wrap(name));
                        from = start + 2;
                    }
                    start = from;
                    if is_last {
                        break;
                    }
                }
                (Token::LParen | Token::LBracket, _) => depth += 1,
                (Token::RParen | Token::RBracket, _) => depth = depth.saturating_sub(1),
                _ => {}
            }
        }
    }
    Ok(())
}

/// The parser takes no subscript on the left of an assignment. So `SET a[1] = ...` is passed through it as two: one of
/// `a[1]` to a [marker](is_subscript_marker), and then one to `a`.
fn part_subscripted_targets(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{FROM, RETURNING, SET, UPDATE, WHERE};
    if !tokens.iter().any(|token| token.token == Token::LBracket) {
        return tokens;
    }
    let mut parted = Vec::<TokenWithSpan>::with_capacity(tokens.len());
    // The depth of the SET list at hand, and where its latest target began, until its `=` has come.
    let (mut depth, mut is_update, mut list, mut target) = (0_isize, false, None, None);
    for token in tokens {
        match &token.token {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => (list, depth) = (list.filter(|&own| own < depth), depth - 1),
            Token::Word(word) if word.keyword == UPDATE => is_update = true,
            Token::Word(word) if word.keyword == SET && std::mem::take(&mut is_update) => {
                (list, target) = (Some(depth), Some(parted.len() + 1))
            }
            _ if list != Some(depth) => {}
            Token::Word(word) if matches!(word.keyword, FROM | RETURNING | WHERE) => list = None,
            Token::Comma => target = Some(parted.len() + 1),
            Token::Eq => {
                if let Some(at) = target
                    .take()
                    .filter(|at| parted.get(at + 1).is_some_and(|it| it.token == Token::LBracket))
                {
                    let (name, marker) = (parted[at].clone(), Token::make_word("[]", Some(EXPRESSION_QUOTE)));
                    parted.splice(at..at, [marker, Token::Eq].map(TokenWithSpan::wrap));
                    parted.extend([TokenWithSpan::wrap(Token::Comma), name]);
                }
            }
            _ => {}
        }
        parted.push(token);
    }
    parted
}

pub fn is_subscript_marker(target: &sqlparser::ast::ObjectName) -> bool {
    target.0[0].as_ident().is_some_and(is_star)
}

/// What stood in the list after ON CONFLICT.
pub fn conflict_key(name: &Ident) -> Result<Expr> {
    match (name.quote_style == Some(EXPRESSION_QUOTE)).then(|| crate::expression(&name.value)) {
        None => Ok(Expr::Identifier(name.clone())),
        Some(Ok(Expr::Collate { .. }) | Err(_)) => {
            refuse("a collation, an operator class or an order in ON CONFLICT")
        }
        Some(key) => key,
    }
}

/// In FROM, the parser takes these for the names of tables. To PostgreSQL each is a function that gives one row.
pub fn check_not_a_value(source: &sqlparser::ast::ObjectName) -> Result<()> {
    const VALUES: &str = "current_catalog current_date current_role current_schema current_time current_timestamp \
        current_user localtime localtimestamp session_user user";
    let [only] = &source.0[..] else { return Ok(()) };
    let bare = only.as_ident().filter(|it| it.quote_style.is_none());
    match VALUES.split(' ').find(|word| bare.is_some_and(|it| it.value.eq_ignore_ascii_case(word))) {
        Some(word) => Err(SqlError::unsupported(
            format_args!("{word} in FROM"),
            "Put it in the select list. If you mean a table, put its name in double quotes.",
        )),
        None => Ok(()),
    }
}

/// Whether the first token is a plausible name that the parser would take for its keyword.
fn is_only_a_name(tokens: &[TokenWithSpan]) -> bool {
    use Keyword::*;
    let Token::Word(word) = &tokens[0].token else { return false };
    match (word.keyword, tokens.get(1).map(|next| &next.token)) {
        (TOP | GLOBAL, _) | (_, Some(Token::RArrow | Token::Assignment)) => true,
        (_, Some(Token::LParen)) => false,
        (TRIM | CUBE | ROLLUP | UNNEST, _) => true,
        (INTERVAL, Some(Token::Word(next))) => {
            !matches!(next.keyword, YEAR | MONTH | DAY | HOUR | MINUTE | SECOND)
        }
        (INTERVAL, Some(Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_))) => false,
        (INTERVAL, Some(Token::DollarQuotedString(_) | Token::UnicodeStringLiteral(_))) => false,
        (INTERVAL, Some(Token::Placeholder(_))) => false,
        (keyword, _) => keyword == INTERVAL,
    }
}

/// Whether the tokens so far end in a select list, at each depth of brackets.
#[derive(Default)]
struct SelectLists {
    is_open: bool,
    outer: Vec<bool>,
}

impl SelectLists {
    fn pass(&mut self, token: &Token) {
        use Keyword::*;
        match token {
            Token::LParen => self.outer.push(std::mem::take(&mut self.is_open)),
            Token::RParen => self.is_open = self.outer.pop().unwrap_or_default(),
            Token::Word(word) if word.keyword == SELECT => self.is_open = true,
            Token::Word(word) => {
                self.is_open &= !matches!(word.keyword, FROM | WHERE | BY | HAVING | LIMIT | OFFSET | VALUES)
            }
            _ => {}
        }
    }
}

/// An operator made only of SQL's own signs cannot end in `+` or `-`, so those belong to what follows.
fn part_signs(operator: &str) -> Option<String> {
    let head = operator.trim_end_matches(['+', '-']);
    let signs = &operator[head.len()..];
    let must_part = !signs.is_empty() && head.chars().all(|sign| "+-*/<>=".contains(sign));
    must_part.then(|| head.to_owned() + &signs.replace('+', " +").replace('-', " -"))
}

/// Fails if PostgreSQL would not have made this node of the tree from the same operators.
pub fn check_precedence(expr: &Expr) -> Result<()> {
    use BinaryOperator::*;
    let needs_brackets = || {
        Err(SqlError::unsupported(
            "this mixture of operators",
            "Add brackets to say what each one applies to.",
        ))
    };
    let compares = |operator: &BinaryOperator| matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq);
    match expr {
        // The parser ties NOT to EXISTS, and PostgreSQL to all that follows.
        _ if matches!(left_operand(expr), Some(Expr::Exists { negated: true, subquery: _ })) => {
            needs_brackets()
        }
        Expr::BinaryOp { left: _, op: PGExp, right }
            if let Expr::UnaryOp { op: _, expr } = &**right
                && operator_of(expr) == Some(&PGExp) =>
        {
            needs_brackets()
        }
        Expr::BinaryOp { left, op: Plus | Minus, right: _ } if ends_with_loose_prefix(left) => {
            needs_brackets()
        }
        // The parser ranks these with `=` or BETWEEN, and PostgreSQL with `||`.
        Expr::BinaryOp { left, op, right }
            if is_pattern_match(op)
                && (operator_of(left).is_some_and(compares) || is_looser_than_a_sum(right)) =>
        {
            needs_brackets()
        }
        Expr::BinaryOp { left, op, right: _ } if compares(op) && operator_of(left).is_some_and(compares) => {
            fail!(SYNTAX_ERROR, "syntax error at or near \"{op}\"")
        }
        _ => Ok(()),
    }
}

fn operator_of(expr: &Expr) -> Option<&BinaryOperator> {
    if let Expr::BinaryOp { left: _, op, right: _ } = expr { Some(op) } else { None }
}

/// The first operand of whatever could follow a truth value and binds more tightly than NOT.
fn left_operand(expr: &Expr) -> Option<&Expr> {
    use Expr::*;
    match expr {
        BinaryOp { left: _, op: BinaryOperator::And | BinaryOperator::Or, right: _ } => None,
        IsNull(left) | IsNotNull(left) | IsUnknown(left) | IsNotUnknown(left) => Some(left),
        IsDistinctFrom(left, _) | IsNotDistinctFrom(left, _) | BinaryOp { left, op: _, right: _ } => {
            Some(left)
        }
        Cast { expr: left, kind: CastKind::DoubleColon, data_type: _, format: _ }
        | In { expr: left, target: _, negated: _, global: _ }
        | Between { expr: left, negated: _, low: _, high: _ }
        | AnyOp { left, compare_op: _, right: _, is_some: _ }
        | AllOp { left, compare_op: _, right: _ } => Some(left),
        _ => None,
    }
}

/// Or any operator written as `OPERATOR(...)`.
fn is_pattern_match(operator: &BinaryOperator) -> bool {
    use BinaryOperator::*;
    matches!(operator, PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch)
        || matches!(operator, PGLikeMatch | PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch)
        || matches!(operator, PGCustomBinaryOperator(_))
}

fn is_looser_than_a_sum(expr: &Expr) -> bool {
    use BinaryOperator::*;
    match expr {
        Expr::BinaryOp { left: _, op, right: _ } => {
            !matches!(op, Plus | Minus | Multiply | Divide | Modulo | PGExp)
        }
        Expr::Like { negated: _, any: _, expr: _, pattern: _, escape_char: _ }
        | Expr::ILike { negated: _, any: _, expr: _, pattern: _, escape_char: _ }
        | Expr::SimilarTo { negated: _, expr: _, pattern: _, escape_char: _ }
        | Expr::Between { expr: _, negated: _, low: _, high: _ }
        | Expr::In { expr: _, target: _, negated: _, global: _ } => true,
        _ => false,
    }
}

/// In PostgreSQL a prefix such as `~` or `@` would also take in a sum that follows.
fn ends_with_loose_prefix(mut expr: &Expr) -> bool {
    loop {
        match expr {
            Expr::BinaryOp { left: _, op: _, right } => expr = right,
            Expr::UnaryOp { op: UnaryOperator::Minus | UnaryOperator::Plus, expr: operand } => expr = operand,
            other => return matches!(other, Expr::UnaryOp { op: _, expr: _ }),
        }
    }
}

/// Strings that only the end of a line parts are one.
pub fn join_strings(tokens: &mut Vec<TokenWithSpan>) {
    tokens.dedup_by(|next, first| match (&mut first.token, &next.token) {
        (Token::SingleQuotedString(whole), Token::SingleQuotedString(more))
            if next.span.start.line > first.span.end.line =>
        {
            (*whole, first.span.end) = (std::mem::take(whole) + more, next.span.end);
            true
        }
        _ => false,
    });
}
