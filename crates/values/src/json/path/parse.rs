//! The grammar of JSON paths. Escapes that JSON lacks, comments and `datetime` with a template are refused.

use super::{COMPARISON, Expression, LAST_LEVEL, Path, RANKS, Start, Step, refusal};
use crate::{Numeric, Result, SqlError, SqlState, Type, codec::invalid_text, fail, json::unquote};

/// Reading, printing and following a path recurse for each of its parts.
const MAX_PARTS: usize = 120;
const STEPS_PER_PART: usize = 20;
const METHODS: [&str; 8] = ["type", "size", "double", "abs", "floor", "ceiling", "keyvalue", "datetime"];
const BLANKS: [char; 5] = [' ', '\t', '\n', '\r', '\x0c'];

struct Parser<'a> {
    rest: &'a str,
    parts: usize,
    in_filter: bool,
    in_subscript: bool,
}

fn syntax_error() -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, "syntax error in jsonpath input")
}

fn is_in_word(letter: char) -> bool {
    !BLANKS.contains(&letter) && !"?%$.[]{}()|&!=<>@#,*:-+/\\\"".contains(letter)
}

fn alone(start: Start) -> Expression {
    Expression { start, steps: Vec::new() }
}

/// Passes a predicate, or else a value, and nothing of the other kind.
fn of_kind(expression: Expression, is_predicate: bool) -> Result<Box<Expression>> {
    if expression.is_predicate() == is_predicate { Ok(expression.into()) } else { Err(syntax_error()) }
}

impl Path {
    pub fn parse(text: &str) -> Result<Self> {
        account::spend(text.len())?;
        let mut parser = Parser { rest: text, parts: 0, in_filter: false, in_subscript: false };
        if parser.peek().is_none() {
            return Err(invalid_text(Type::JsonPath, text));
        }
        let is_strict = !parser.eat("lax") && parser.eat("strict");
        let root = parser.binary(0).and_then(|root| parser.peek().map_or(Ok(root), |_| Err(syntax_error())));
        match root {
            Err(_) if text.contains("/*") || text.contains('\\') => Err(refusal(text)),
            root => Ok(Self { is_strict, root: root? }),
        }
    }
}

impl<'a> Parser<'a> {
    fn peek(&mut self) -> Option<char> {
        self.rest = self.rest.trim_start_matches(BLANKS);
        self.rest.chars().next()
    }

    fn word(&mut self) -> &'a str {
        let word;
        (word, self.rest) =
            self.rest.split_at(self.rest.find(|it| !is_in_word(it)).unwrap_or(self.rest.len()));
        word
    }

    /// Takes signs, or whole keywords in either case.
    fn eat(&mut self, phrase: &str) -> bool {
        let before = self.rest;
        let is_next = phrase.split(' ').all(|wanted| {
            self.peek();
            match wanted.starts_with(char::is_alphabetic) {
                true => self.word().eq_ignore_ascii_case(wanted),
                false => self.rest.strip_prefix(wanted).map(|rest| self.rest = rest).is_some(),
            }
        });
        self.rest = if is_next { self.rest } else { before };
        is_next
    }

    fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(syntax_error()) }
    }

    fn count_part(&mut self) -> Result<()> {
        self.parts += 1;
        if self.parts > MAX_PARTS {
            fail!(TOO_COMPLEX, "a JSON path may have at most {MAX_PARTS} parts");
        }
        Ok(account::spend(STEPS_PER_PART)?)
    }

    /// An expression whose operators have at least this rank.
    fn binary(&mut self, rank: usize) -> Result<Expression> {
        let Some(operators) = RANKS.get(rank) else { return self.unary() };
        let mut left = self.binary(rank + 1)?;
        if rank == COMPARISON && self.eat("like_regex") {
            return self.like_regex(of_kind(left, false)?);
        }
        while let Some(operator) = (rank == COMPARISON && self.eat("<>"))
            .then_some("!=")
            .or_else(|| operators.iter().copied().find(|operator| self.eat(operator)))
        {
            let right = self.binary(rank + 1)?;
            let is_prefix =
                right.steps.is_empty() && matches!(right.start, Start::String(_) | Start::Variable(_));
            if operator == "starts with" && !is_prefix {
                return Err(syntax_error());
            }
            left = alone(Start::Binary(
                of_kind(left, rank < COMPARISON)?,
                operator,
                of_kind(right, rank < COMPARISON)?,
            ));
        }
        Ok(left)
    }

    fn like_regex(&mut self, operand: Box<Expression>) -> Result<Expression> {
        let pattern = self.string()?;
        let flags = if self.eat("flag") { self.string()? } else { String::new() };
        if !["", "i"].contains(&&*flags) {
            return Err(refusal(&flags));
        }
        crate::functions::Pattern::compile(&pattern, &flags)?;
        Ok(alone(Start::LikeRegex(operand, pattern, flags)))
    }

    fn unary(&mut self) -> Result<Expression> {
        self.count_part()?;
        if let Some(sign) = ["+", "-"].into_iter().find(|sign| self.eat(sign)) {
            return Ok(alone(match *of_kind(self.unary()?, false)? {
                Expression { start: Start::Number(number), steps } if steps.is_empty() => {
                    Start::Number(if sign == "-" { number.negate() } else { number })
                }
                operand => Start::Sign(sign, operand.into()),
            }));
        } else if self.eat("!") {
            return Ok(alone(Start::Not(match self.eat("exists") {
                true => alone(Start::Exists(self.bracketed(false)?)).into(),
                false => self.bracketed(true)?,
            })));
        } else if self.eat("exists") {
            return Ok(alone(Start::Exists(self.bracketed(false)?)));
        }
        let mut expression = match self.eat("(") {
            true => self.binary(0).and_then(|inner| self.expect(")").map(|()| inner))?,
            false => alone(self.primary()?),
        };
        if self.eat("is unknown") {
            return Ok(alone(Start::IsUnknown(of_kind(expression, true)?)));
        }
        while let Some(step) = self.step()? {
            self.count_part()?;
            expression.steps.push(step);
        }
        Ok(expression)
    }

    fn bracketed(&mut self, is_predicate: bool) -> Result<Box<Expression>> {
        self.expect("(")?;
        let inner = of_kind(self.binary(0)?, is_predicate)?;
        self.expect(")").map(|()| inner)
    }

    fn sees_number(&self) -> bool {
        self.rest.strip_prefix('.').unwrap_or(self.rest).starts_with(|it: char| it.is_ascii_digit())
    }

    fn primary(&mut self) -> Result<Start> {
        Ok(match self.peek() {
            Some('"') => Start::String(self.string()?),
            _ if self.sees_number() => Start::Number(self.number()?),
            _ if self.eat("$") => match self.word() {
                "" if self.rest.starts_with('"') => Start::Variable(self.string()?),
                "" => Start::Root,
                name => Start::Variable(name.into()),
            },
            _ if self.in_filter && self.eat("@") => Start::Current,
            _ if self.in_subscript && self.eat("last") => Start::Last,
            _ => {
                let word = self.word();
                Start::Word(
                    ["null", "true", "false"].into_iter().find(|it| *it == word).ok_or_else(syntax_error)?,
                )
            }
        })
    }

    fn string(&mut self) -> Result<String> {
        if self.peek() != Some('"') {
            return Err(syntax_error());
        }
        let mut is_escaped = true;
        let is_end = |letter: char| {
            let is_end = letter == '"' && !is_escaped;
            is_escaped = letter == '\\' && !is_escaped;
            is_end
        };
        let quoted;
        (quoted, self.rest) = self.rest.split_at(self.rest.find(is_end).ok_or_else(syntax_error)? + 1);
        unquote(quoted).map_err(|_| refusal(quoted))
    }

    fn number(&mut self) -> Result<Numeric> {
        let digits = |text: &'a str| text.trim_start_matches(|it: char| it.is_ascii_digit());
        let mut after = self.rest.strip_prefix('0').unwrap_or(digits(self.rest));
        after = after.strip_prefix('.').map_or(after, digits);
        if let Some(exponent) =
            after.strip_prefix(['e', 'E']).map(|it| it.strip_prefix(['+', '-']).unwrap_or(it))
            && digits(exponent).len() < exponent.len()
        {
            after = digits(exponent);
        }
        if after.starts_with(is_in_word) {
            return Err(syntax_error());
        }
        let written = std::mem::replace(&mut self.rest, after);
        Numeric::parse(&written[..written.len() - after.len()])
    }

    fn step(&mut self) -> Result<Option<Step>> {
        self.peek();
        Ok(Some(if self.eat("?") {
            let outer = std::mem::replace(&mut self.in_filter, true);
            let predicate = self.bracketed(true)?;
            self.in_filter = outer;
            Step::Filter(predicate)
        } else if self.eat("[ * ]") {
            Step::AnyElement
        } else if self.eat("[") {
            self.elements()?
        } else if self.sees_number() || !self.eat(".") {
            return Ok(None);
        } else if self.eat("**") {
            self.descendants()?
        } else if self.eat("*") {
            Step::AnyMember
        } else if self.peek() == Some('"') {
            Step::Member(self.string()?)
        } else if self.sees_number() {
            return Err(refusal(self.rest));
        } else {
            let word = Some(self.word()).filter(|word| !word.is_empty()).ok_or_else(syntax_error)?;
            match METHODS.into_iter().find(|name| name.eq_ignore_ascii_case(word) && self.eat("(")) {
                Some("datetime") if self.peek() == Some('"') => return Err(refusal("datetime")),
                Some(name) => self.expect(")").map(|()| Step::Method(name))?,
                None => Step::Member(word.into()),
            }
        }))
    }

    fn elements(&mut self) -> Result<Step> {
        let (outer, mut subscripts) = (std::mem::replace(&mut self.in_subscript, true), Vec::new());
        while subscripts.is_empty() || self.eat(",") {
            let from = *of_kind(self.binary(0)?, false)?;
            subscripts
                .push((from, if self.eat("to") { Some(*of_kind(self.binary(0)?, false)?) } else { None }));
        }
        self.in_subscript = outer;
        self.expect("]").map(|()| Step::Elements(subscripts))
    }

    fn descendants(&mut self) -> Result<Step> {
        if !self.eat("{") {
            return Ok(Step::Descendants(0, LAST_LEVEL));
        }
        let first = self.level()?;
        let last = if self.eat("to") { self.level()? } else { first };
        self.expect("}").map(|()| Step::Descendants(first, last))
    }

    fn level(&mut self) -> Result<u32> {
        if self.eat("last") {
            return Ok(LAST_LEVEL);
        }
        self.peek();
        let word = self.word();
        word.parse::<u16>()
            .ok()
            .filter(|level| level.to_string() == word)
            .map(u32::from)
            .ok_or_else(|| refusal(word))
    }
}
