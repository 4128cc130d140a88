//! Following a path through a document.
//!
//! Each item is taken through all the remaining steps before the next is looked at. So an error leaves the items
//! that came before it, and a test for existence stops at the first.

use std::cmp::Ordering;

use super::{Expression, LAST_LEVEL, Path, Start, Step, refusal};
use crate::{Decimal, Numeric, SqlError, SqlState, Type, codec::float, functions::Pattern, json::Json};

const STEPS_PER_ITEM: usize = 5;

pub enum Stop {
    Found,
    /// The document does not fit. That makes a predicate unknown, and a caller may ask for silence.
    Misfit(SqlError),
    Failed(SqlError),
}

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Self {
        Self::Failed(error)
    }
}

type Flow<T = ()> = Result<T, Stop>;
type Visit<'v> = &'v mut dyn FnMut(&Json) -> Flow;

fn misfit<T>(state: &[u8; 5], message: &str) -> Flow<T> {
    Err(Stop::Misfit(SqlError::new(SqlState(*state), message)))
}

/// What the parts of a path are evaluated against.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    root: &'a Json,
    /// Without any, every variable is null.
    variables: Option<&'a Json>,
    current: &'a Json,
    last: i64,
    is_strict: bool,
    /// In lax mode, and after `**`.
    skips_misfits: bool,
}

impl<'a> Run<'a> {
    pub fn new(path: &Path, root: &'a Json, variables: Option<&'a Json>) -> Self {
        Self {
            root,
            variables,
            current: root,
            last: 0,
            is_strict: path.is_strict,
            skips_misfits: !path.is_strict,
        }
    }

    pub fn each(self, path: &Path, visit: Visit) -> Flow {
        self.items(&path.root, visit)
    }

    pub fn exists(self, path: &Path) -> Flow<bool> {
        self.has_items(&path.root)
    }

    fn has_items(self, expression: &Expression) -> Flow<bool> {
        if let (Start::Sign(_, operand), [], false) =
            (&expression.start, &expression.steps[..], self.is_strict)
        {
            return Ok(self.operands(operand, true)?.iter().any(|item| matches!(item, Json::Number(_))));
        }
        let mut any = false;
        let outcome = self.items(expression, &mut |_| {
            any = true;
            if self.is_strict { Ok(()) } else { Err(Stop::Found) }
        });
        if let Err(Stop::Found) = outcome { Ok(true) } else { outcome.map(|()| any) }
    }

    fn items(self, Expression { start, steps }: &Expression, visit: Visit) -> Flow {
        let mut next = |item: &Json| self.follow(steps, item, visit);
        match start {
            Start::Word(word) => next(&Json::parse(word)?),
            Start::Number(number) => next(&Json::Number(number.clone())),
            Start::String(text) => next(&Json::String(text.clone())),
            Start::Root => next(self.root),
            Start::Current => next(self.current),
            Start::Last => next(&Json::Number(self.last.into())),
            Start::Variable(name) => match self.variables {
                Some(Json::Object(all)) => next(all.get(&name.as_str().into()).ok_or_else(|| {
                    SqlError::new(
                        SqlState::UNDEFINED_OBJECT,
                        format!("could not find jsonpath variable \"{name}\""),
                    )
                })?),
                _ => next(&Json::Null),
            },
            Start::Sign(sign, operand) => {
                self.operands(operand, true)?.into_iter().try_for_each(|item| match item {
                    Json::Number(number) => {
                        next(&Json::Number(if *sign == "-" { number.negate() } else { number }))
                    }
                    _ => misfit(b"2203B", "operand of unary jsonpath operator is not a numeric value"),
                })
            }
            Start::Binary(left, operator @ ("+" | "-" | "*" | "/" | "%"), right) => {
                next(&Json::Number(self.arithmetic(left, operator, right)?))
            }
            predicate => next(&self.truth(predicate)?.map_or(Json::Null, Json::Bool)),
        }
    }

    /// All of an expression's items. In lax mode, an array may stand for its elements.
    fn operands(self, expression: &Expression, unwraps: bool) -> Flow<Vec<Json>> {
        let (mut all, mut bytes) = (Vec::new(), 0);
        self.items(expression, &mut |item| {
            bytes += item.paid_size()?;
            crate::error::check_size(bytes)?;
            match item {
                Json::Array(items) if unwraps && !self.is_strict => all.extend_from_slice(items),
                item => all.push(item.clone()),
            }
            Ok(())
        })?;
        Ok(all)
    }

    fn arithmetic(self, left: &Expression, operator: &str, right: &Expression) -> Flow<Numeric> {
        let (left, right) = (self.operands(left, true)?, self.operands(right, true)?);
        let ([Json::Number(left)], [Json::Number(right)]) = (&left[..], &right[..]) else {
            return misfit(b"22038", "operand of jsonpath operator is not a single numeric value");
        };
        let result = match operator {
            "+" => left.add(right),
            "-" => left.subtract(right),
            "*" => left.multiply(right),
            "/" => left.divide(right),
            _ => left.remainder(right),
        };
        result.map_err(
            |error| if error.state.0.starts_with(b"22") { Stop::Misfit(error) } else { error.into() },
        )
    }

    fn follow(self, steps: &[Step], item: &Json, visit: Visit) -> Flow {
        account::spend(STEPS_PER_ITEM).map_err(SqlError::from)?;
        let Some((step, rest)) = steps.split_first() else { return visit(item) };
        let unwraps = match step {
            Step::Member(_) | Step::AnyMember | Step::Filter(_) => true,
            Step::Method(name) => !["type", "size"].contains(name),
            Step::AnyElement | Step::Elements(_) | Step::Descendants(..) => false,
        };
        match item {
            Json::Array(items) if unwraps && !self.is_strict => {
                items.iter().try_for_each(|item| self.take(step, rest, item, visit))
            }
            item => self.take(step, rest, item, visit),
        }
    }

    fn take(self, step: &Step, rest: &[Step], item: &Json, visit: Visit) -> Flow {
        account::spend(1).map_err(SqlError::from)?;
        let skip = |state, message| if self.skips_misfits { Ok(()) } else { misfit(state, message) };
        let elements = match item {
            Json::Array(items) => Some(&items[..]),
            _ => (!self.is_strict).then_some(std::slice::from_ref(item)),
        };
        let mut next = |item: &Json| self.follow(rest, item, visit);
        match (step, item, elements) {
            (Step::Member(key), Json::Object(members), _)
                if let Some(member) = members.get(&key.as_str().into()) =>
            {
                next(member)
            }
            (Step::Member(_), ..) => skip(b"2203A", "JSON item does not contain the key"),
            (Step::AnyMember, Json::Object(members), _) => members.values().try_for_each(next),
            (Step::AnyMember, ..) => {
                skip(b"2203C", "jsonpath wildcard member accessor can only be applied to an object")
            }
            (Step::AnyElement, _, Some(elements)) => elements.iter().try_for_each(next),
            (Step::Elements(subscripts), _, Some(elements)) => {
                subscripts.iter().try_for_each(|(from, to)| {
                    let inside = Self { last: elements.len() as i64 - 1, ..self };
                    let from = inside.subscript(from)?;
                    let to = to.as_ref().map_or(Ok(from), |to| inside.subscript(to))?;
                    if from < 0 || from > to || to > inside.last {
                        skip(b"22033", "jsonpath array subscript is out of bounds")?;
                    }
                    (from.max(0)..=to.min(inside.last)).try_for_each(|at| next(&elements[at as usize]))
                })
            }
            (Step::Method("size"), _, Some(elements)) => next(&Json::Number((elements.len() as i64).into())),
            (Step::AnyElement | Step::Elements(_) | Step::Method("size"), ..) => {
                skip(b"22039", "this jsonpath accessor can only be applied to an array")
            }
            (&Step::Descendants(first, last), ..) => descend(item, 0, (first, last), &mut |item| {
                Self { skips_misfits: true, ..self }.follow(rest, item, visit)
            }),
            (Step::Filter(predicate), ..) => match (Run { current: item, ..self }).truth(&predicate.start)? {
                Some(true) => next(item),
                _ => Ok(()),
            },
            (Step::Method(name), ..) => next(&method(name, item)?),
        }
    }

    fn subscript(self, expression: &Expression) -> Flow<i64> {
        let whole = |number: &Numeric| i32::try_from(number.finite()?.truncate(0).to_i64()?).ok();
        match &self.operands(expression, false)?[..] {
            [Json::Number(number)] if let Some(index) = whole(number) => Ok(index.into()),
            _ => misfit(b"22033", "jsonpath array subscript is not a single integer"),
        }
    }

    /// `None` is unknown.
    fn truth(self, predicate: &Start) -> Flow<Option<bool>> {
        let outcome = match predicate {
            Start::Binary(left, operator @ ("&&" | "||"), right) => {
                let (decisive, left) = (Some(*operator == "||"), self.truth(&left.start)?);
                let right = if left == decisive { left } else { self.truth(&right.start)? };
                Ok(if right == decisive || right.is_none() { right } else { left })
            }
            Start::Binary(left, operator, right) => self.operands(left, true).and_then(|left| {
                let right = self.operands(right, *operator != "starts with")?;
                let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
                self.any(pairs.map(|(left, right)| {
                    left.paid_size()?;
                    Ok(compare(left, operator, right))
                }))
            }),
            Start::LikeRegex(operand, pattern, flags) => self.operands(operand, true).and_then(|items| {
                self.any(items.iter().map(|item| match item {
                    // The engine takes a line's end for any other character, and a path does not.
                    Json::String(text) if text.contains('\n') => Err(refusal("like_regex").into()),
                    Json::String(text) => Ok(Some(Pattern::compile(pattern, flags)?.is_match(text)?)),
                    _ => Ok(None),
                }))
            }),
            Start::Not(operand) => Ok(self.truth(&operand.start)?.map(|truth| !truth)),
            Start::IsUnknown(operand) => Ok(Some(self.truth(&operand.start)?.is_none())),
            Start::Exists(operand) => self.has_items(operand).map(Some),
            _ => unreachable!("the parser lets only predicates stand here"),
        };
        if let Err(Stop::Misfit(_)) = outcome { Ok(None) } else { outcome }
    }

    /// In lax mode a truth outweighs an unknown, and in strict mode the unknown wins.
    fn any(self, tests: impl Iterator<Item = Flow<Option<bool>>>) -> Flow<Option<bool>> {
        let (decisive, mut outcome) = ((!self.is_strict).then_some(true), Some(false));
        for test in tests {
            match test? {
                test if test == decisive => return Ok(test),
                Some(false) => {}
                test => outcome = test,
            }
        }
        Ok(outcome)
    }
}

/// `last` alone stands for the scalars at any level but the top.
fn descend(item: &Json, level: u32, (first, last): (u32, u32), visit: Visit) -> Flow {
    account::spend(1).map_err(SqlError::from)?;
    if level >= first || (first, last) == (LAST_LEVEL, LAST_LEVEL) && level > 0 && item.is_scalar() {
        visit(item)?;
    }
    let deeper = |item| descend(item, level + 1, (first, last), visit);
    match item {
        Json::Array(items) if level < last => items.iter().try_for_each(deeper),
        Json::Object(members) if level < last => members.values().try_for_each(deeper),
        _ => Ok(()),
    }
}

fn compare(left: &Json, operator: &str, right: &Json) -> Option<bool> {
    let order = match (left, right) {
        (Json::String(whole), Json::String(start)) if operator == "starts with" => {
            return Some(whole.starts_with(start));
        }
        _ if operator == "starts with" => return None,
        (Json::Null, Json::Null) => Ordering::Equal,
        (Json::Null, _) | (_, Json::Null) => return Some(operator == "!="),
        (Json::Bool(left), Json::Bool(right)) => left.cmp(right),
        (Json::Number(left), Json::Number(right)) => left.compare(right),
        (Json::String(left), Json::String(right)) => left.cmp(right),
        _ => return None,
    };
    Some(match operator {
        "==" => order.is_eq(),
        "!=" => order.is_ne(),
        "<" => order.is_lt(),
        "<=" => order.is_le(),
        ">" => order.is_gt(),
        _ => order.is_ge(),
    })
}

fn method(name: &str, item: &Json) -> Flow<Json> {
    item.paid_size()?;
    let double = |text: &str| float::parse(Type::Float8, text).ok().filter(|value| value.is_finite());
    Ok(Json::Number(match (name, item) {
        ("type", _) => return Ok(Json::String(item.kind().into())),
        ("keyvalue" | "datetime", _) => return Err(refusal(name).into()),
        ("abs", Json::Number(number)) => number.abs(),
        ("floor", Json::Number(number)) => number.map(Decimal::floor)?,
        ("ceiling", Json::Number(number)) => number.map(|it| -&(-it).floor())?,
        ("double", Json::Number(number)) if double(&number.to_string()).is_some() => number.clone(),
        ("double", Json::String(text)) if let Some(value) = double(text) => {
            Numeric::from_float(value, Type::Float8)?
        }
        _ => {
            return misfit(
                b"22036",
                &format!("jsonpath item method .{name}() cannot be applied to this value"),
            );
        }
    }))
}

impl Json {
    fn kind(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::String(_) => "string",
            Self::Number(_) => "number",
            Self::Bool(_) => "boolean",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }

    /// Roughly what a copy takes, having paid for the time to make one.
    pub fn paid_size(&self) -> crate::Result<usize> {
        let own = size_of::<Self>()
            + match self {
                Self::String(text) => text.len(),
                Self::Number(number) => number.finite().map_or(0, Decimal::size),
                Self::Object(members) => members.keys().map(|key| key.text().len()).sum(),
                _ => 0,
            };
        account::spend(1 + own / 16)?;
        let parts: crate::Result<usize> = match self {
            Self::Array(items) => items.iter().map(Self::paid_size).sum(),
            Self::Object(members) => members.values().map(Self::paid_size).sum(),
            _ => Ok(0),
        };
        Ok(own + parts?)
    }
}
