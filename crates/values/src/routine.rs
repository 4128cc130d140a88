//! An overload that has been picked for given argument types, ready to run.

use std::ops::Deref;

use crate::{Coercion, Env, Result, Type, Typmod, Value, cast, functions};

const STEPS_PER_CALL: usize = 5;
const BYTES_READ_PER_STEP: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volatility {
    /// Depends on the arguments alone, so it may be folded, or used in an index.
    Immutable,
    /// Also depends on the time or the zone.
    Stable,
    /// Draws random numbers.
    Volatile,
    /// Also changes something, such as a sequence, so even the order of its calls shows.
    Effectful,
}

impl Volatility {
    /// Whether two calls in one statement may give different values.
    pub fn is_volatile(self) -> bool {
        self >= Self::Volatile
    }
}

/// A way for SQLite to give the same answer without calling us, and so to use its indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Native {
    /// The result's cell is the argument's.
    Identity,
    /// The comparison operator of the same name, under the first argument's collation.
    Comparison,
    /// The aggregate of the same name (count, sum, min or max), under the argument's collation.
    Aggregate,
}

/// What is common to functions, aggregates and set-returning functions.
#[derive(Clone, Debug)]
pub struct Routine<Body> {
    pub name: &'static str,
    /// The types that the arguments must be cast to, implicitly. None of them is `Unknown`.
    pub args: Vec<Type>,
    /// From this argument on it takes any type, and so says nothing of what a parameter there is.
    pub untyped_from: usize,
    pub result: Type,
    /// The modifier that a cast applies.
    pub typmod: Typmod,
    /// Whether a NULL argument gives NULL, no rows, or a row that an aggregate skips. The routine sees
    /// to that itself.
    pub(crate) strict: bool,
    pub volatility: Volatility,
    pub native: Option<Native>,
    pub(crate) body: Body,
}

pub(crate) type Scalar = fn(&Call) -> Result<Value>;
pub(crate) type Generator = fn(&Call) -> Result<Rows>;

/// A function, operator or cast.
pub type Function = Routine<Scalar>;
/// A function that returns a set of rows of one column.
pub type SetFunction = Routine<Generator>;
pub type Rows = Box<dyn Iterator<Item = Result<Value>> + Send>;

/// What a routine's body is given. It dereferences to the arguments.
pub struct Call<'a> {
    pub(crate) args: &'a [Value],
    pub(crate) types: &'a [Type],
    pub(crate) result: Type,
    pub(crate) typmod: Typmod,
    pub(crate) env: &'a Env,
}

impl Deref for Call<'_> {
    type Target = [Value];

    fn deref(&self) -> &[Value] {
        self.args
    }
}

impl<Body> Routine<Body> {
    /// A name that is the same in every release, and so may be stored in a schema: `+(int8,int8)`,
    /// or `cast(int4,numeric,786438)`. `from_symbol` turns it back.
    pub fn symbol(&self) -> String {
        let spell = |ty: &Type| match ty {
            Type::Char | Type::Array(Type::Char) => ty.to_string().replace('"', "'"),
            _ if ty.defined_oid().is_some() || ty.holds_records() => format!("#{}", ty.oid()),
            _ => format!("{}{}", ty.name(), if ty.is_array() { "[]" } else { "" }),
        };
        let mut parts: Vec<_> = self.args.iter().map(spell).collect();
        if matches!(self.name, cast::EXPLICIT | cast::ASSIGNMENT) {
            parts.extend([spell(&self.result), self.typmod.0.to_string()]);
        }
        format!("{}({})", self.name, parts.join(","))
    }

    /// None if the routine is strict and an argument is NULL.
    ///
    /// Every call pays here for a pass over its arguments, and needs room for a copy of them. A body that
    /// does more, or is slow over each byte, pays for that itself.
    #[inline]
    pub(crate) fn bind<'a>(&'a self, args: &'a [Value], env: &'a Env) -> Result<Option<Call<'a>>> {
        let bytes = args.iter().map(Value::size).sum();
        account::reserve(bytes)?;
        account::spend(STEPS_PER_CALL + bytes / BYTES_READ_PER_STEP)?;
        assert_eq!(args.len(), self.args.len(), "wrong number of arguments for {}", self.name);
        let call = Call { args, types: &self.args, result: self.result, typmod: self.typmod, env };
        Ok((!self.strict || !args.iter().any(Value::is_null)).then_some(call))
    }
}

/// A symbol's name and types, and a cast's modifier.
pub(crate) fn parse_symbol(symbol: &str) -> Option<(&str, Vec<Type>, Option<Typmod>)> {
    let (name, list) = symbol.strip_suffix(')')?.split_once('(')?;
    let mut parts: Vec<_> = list.split_terminator(',').collect();
    let typmod = parts.last().and_then(|last| last.parse().ok()).map(Typmod);
    parts.truncate(parts.len() - usize::from(typmod.is_some()));
    let read = |part: &&str| match part.strip_prefix('#') {
        Some(oid) => Type::from_oid(oid.parse().ok()?),
        None => Type::from_name(&part.replace('\'', "\"")),
    };
    let types = parts.iter().map(read).collect::<Option<_>>()?;
    Some((name, types, typmod))
}

/// OR if `true` is `decisive`, and else AND. It takes no more of the `truths` than it needs.
pub fn decide(decisive: bool, truths: impl Iterator<Item = Result<Value>>) -> Result<Value> {
    let mut answer = Value::Bool(!decisive);
    for truth in truths {
        match truth? {
            Value::Null => answer = Value::Null,
            truth if truth.bool() == decisive => return Ok(truth),
            _ => {}
        }
    }
    Ok(answer)
}

impl Function {
    /// `subject operator ANY (array)` if `true` is `decisive`, and else ALL.
    pub fn quantify(&self, subject: Value, array: &Value, decisive: bool, env: &Env) -> Result<Value> {
        let Value::Array(elements) = array else { return Ok(Value::Null) };
        let mut operands = [subject, Value::Null];
        let test = |element: &Value| {
            operands[1] = element.copy()?;
            self.call(&operands, env)
        };
        decide(decisive, elements.iter().map(test))
    }

    #[inline(always)]
    pub fn call(&self, args: &[Value], env: &Env) -> Result<Value> {
        let Some(call) = self.bind(args, env)? else { return Ok(Value::Null) };
        let value = (self.body)(&call)?;
        // This also fails if the body has stopped short.
        account::spend_on(value.size())?;
        Ok(value)
    }

    pub fn from_symbol(symbol: &str) -> Option<Self> {
        let (name, types, typmod) = parse_symbol(symbol)?;
        match (name, types.as_slice(), typmod) {
            (cast::EXPLICIT, &[from, to], Some(typmod)) => cast(from, to, typmod, Coercion::Explicit).ok(),
            (cast::ASSIGNMENT, &[from, to], Some(typmod)) => {
                cast(from, to, typmod, Coercion::Assignment).ok()
            }
            _ => functions::SCALARS.resolve(name, &types).ok(),
        }
    }
}

impl SetFunction {
    pub fn call(&self, args: &[Value], env: &Env) -> Result<Rows> {
        self.bind(args, env)?
            .map_or_else(|| Ok(Box::new(std::iter::empty()) as Rows), |call| (self.body)(&call))
    }

    pub fn from_symbol(symbol: &str) -> Option<Self> {
        let (name, types, _) = parse_symbol(symbol)?;
        functions::set_function(name, &types).ok()
    }
}
