//! SQL/JSON paths. A `jsonpath` is held as PostgreSQL prints it.

mod parse;
mod run;

use std::fmt::{self, Display, Formatter};

pub use run::{Run, Stop};

use super::quote;
use crate::{Numeric, Result, SqlError};

#[derive(PartialEq)]
pub struct Path {
    /// In strict mode a document of another shape is an error. Otherwise arrays are unwrapped and misfits skipped.
    is_strict: bool,
    root: Expression,
}

/// A sequence of items, and the steps that are taken from each.
#[derive(PartialEq)]
struct Expression {
    start: Start,
    steps: Vec<Step>,
}

#[derive(PartialEq)]
enum Start {
    /// `null`, `true` or `false`.
    Word(&'static str),
    Number(Numeric),
    String(String),
    Variable(String),
    Root,
    Current,
    Last,
    Sign(&'static str, Box<Expression>),
    Binary(Box<Expression>, &'static str, Box<Expression>),
    LikeRegex(Box<Expression>, String, String),
    Not(Box<Expression>),
    IsUnknown(Box<Expression>),
    Exists(Box<Expression>),
}

#[derive(PartialEq)]
enum Step {
    Member(String),
    AnyMember,
    AnyElement,
    Elements(Vec<(Expression, Option<Expression>)>),
    /// The first level and the last, either of which may be [`LAST_LEVEL`].
    Descendants(u32, u32),
    Filter(Box<Expression>),
    Method(&'static str),
}

const LAST_LEVEL: u32 = u32::MAX;
/// The binary operators, from the loosest to the tightest. The first three ranks give truth values.
const RANKS: [&[&str]; 5] =
    [&["||"], &["&&"], &["==", "!=", "<=", ">=", "<", ">", "starts with"], &["+", "-"], &["*", "/", "%"]];
const COMPARISON: usize = 2;

/// The text that is kept for a path.
pub fn canonical(text: &str) -> Result<String> {
    let path = Path::parse(text)?;
    let printed = path.to_string();
    // PostgreSQL leaves out a few brackets that are needed.
    match Path::parse(&printed).is_ok_and(|again| again == path) {
        true => Ok(printed),
        false => Err(refusal(text)),
    }
}

fn refusal(what: &str) -> SqlError {
    SqlError::unsupported(
        format_args!("\"{what:.100}\" in a JSON path"),
        "Use a simpler path, and SQL for the rest.",
    )
}

impl Expression {
    fn rank(&self) -> usize {
        match self.start {
            Start::Binary(_, operator, _) => {
                RANKS.iter().position(|rank| rank.contains(&operator)).unwrap_or(0)
            }
            Start::Sign(..) => RANKS.len(),
            _ => RANKS.len() + 1,
        }
    }

    fn is_predicate(&self) -> bool {
        use Start::*;
        self.steps.is_empty()
            && (self.rank() <= COMPARISON
                || matches!(self.start, LikeRegex(..) | Not(_) | IsUnknown(_) | Exists(_)))
    }

    fn operand(&self, of: &Self) -> impl Display {
        self.written(self.rank() <= of.rank())
    }

    fn written(&self, in_brackets: bool) -> impl Display {
        fmt::from_fn(move |f| self.write(f, in_brackets))
    }

    fn write(&self, f: &mut Formatter, in_brackets: bool) -> fmt::Result {
        let (open, close) = if in_brackets { ("(", ")") } else { ("", "") };
        match &self.start {
            Start::Word(word) => f.write_str(word),
            Start::Number(number) if self.steps.is_empty() => write!(f, "{number}"),
            Start::Number(number) => write!(f, "({number})"),
            Start::String(text) => f.write_str(&quote(text)),
            Start::Variable(name) => write!(f, "${}", quote(name)),
            Start::Root => f.write_str("$"),
            Start::Current => f.write_str("@"),
            Start::Last => f.write_str("last"),
            Start::Sign(sign, operand) => write!(f, "{open}{sign}{}{close}", operand.operand(self)),
            Start::Binary(left, operator, right) => {
                write!(f, "{open}{} {operator} {}{close}", left.operand(self), right.operand(self))
            }
            Start::LikeRegex(operand, pattern, flags) => {
                let flags = if flags.is_empty() { String::new() } else { format!(" flag \"{flags}\"") };
                write!(f, "{open}{} like_regex {}{flags}{close}", operand.operand(self), quote(pattern))
            }
            Start::Not(operand) => write!(f, "!({})", operand.written(false)),
            Start::IsUnknown(operand) => write!(f, "({}) is unknown", operand.written(false)),
            Start::Exists(operand) => write!(f, "exists ({})", operand.written(false)),
        }?;
        self.steps.iter().try_for_each(|step| step.fmt(f))
    }
}

impl Display for Step {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let level = |level: u32| if level == LAST_LEVEL { "last".into() } else { level.to_string() };
        match self {
            Self::Member(key) => write!(f, ".{}", quote(key)),
            Self::AnyMember => f.write_str(".*"),
            Self::AnyElement => f.write_str("[*]"),
            Self::Elements(subscripts) => {
                for (at, (from, to)) in subscripts.iter().enumerate() {
                    write!(f, "{}{}", if at == 0 { "[" } else { "," }, from.written(false))?;
                    to.iter().try_for_each(|to| write!(f, " to {}", to.written(false)))?;
                }
                f.write_str("]")
            }
            Self::Descendants(0, LAST_LEVEL) => f.write_str(".**"),
            Self::Descendants(first, last) if first == last => write!(f, ".**{{{}}}", level(*first)),
            Self::Descendants(first, last) => write!(f, ".**{{{} to {}}}", level(*first), level(*last)),
            Self::Filter(predicate) => write!(f, "?({})", predicate.written(false)),
            Self::Method(name) => write!(f, ".{name}()"),
        }
    }
}

impl Display for Path {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{}{}", if self.is_strict { "strict " } else { "" }, self.root.written(true))
    }
}
