//! Which casts PostgreSQL allows where, and what they do.

use crate::{
    Category, Function, Native, Result, Type, Typmod, Value, Volatility, fail, functions::integer,
    routine::Call,
};

pub(crate) const EXPLICIT: &str = "cast";
pub(crate) const ASSIGNMENT: &str = "assign";

/// Where a cast happens. Each allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    /// To an argument's type, or a common type.
    Implicit,
    /// Into a column.
    Assignment,
    /// `CAST` or `::`.
    Explicit,
}

pub fn can_cast(from: Type, to: Type, context: Coercion) -> bool {
    least_context(from, to).is_some_and(|least| least <= context)
}

fn least_context(from: Type, to: Type) -> Option<Coercion> {
    use Coercion::*;
    use Type::*;
    let rank = |ty| [Int2, Int4, Int8, Numeric, Float4, Float8].iter().position(|&number| number == ty);
    Some(match (from, to) {
        _ if from == to || from == Unknown => Implicit,
        _ if let (Some(from), Some(to)) = (rank(from), rank(to)) => {
            if from < to {
                Implicit
            } else {
                Assignment
            }
        }
        (Int2 | Int4 | Int8, Oid) => Implicit,
        (Oid, Int4 | Int8) => Assignment,
        (Int4, Bool | Char) | (Bool | Char, Int4) => Explicit,
        (Text | Varchar | Bpchar, Text | Varchar | Bpchar | Name) | (Name | Char, Text) => Implicit,
        (Text | Varchar | Bpchar, Char) => Assignment,
        (Date, Timestamp | Timestamptz) | (Timestamp, Timestamptz) | (Time, Interval) => Implicit,
        (Timestamp | Timestamptz, Date | Time | Timestamp) | (Interval, Time) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Jsonb, Bool | Int2 | Int4 | Int8 | Numeric | Float4 | Float8) => Explicit,
        (Array(from), Array(to)) => return least_context(*from, *to),
        _ if to.category() == Category::String => Assignment,
        _ if from.category() == Category::String => Explicit,
        _ => return None,
    })
}

/// The cast to a type and its modifier, or 42846. One that has nothing to do is [`Native::Identity`].
pub fn cast(from: Type, to: Type, typmod: Typmod, context: Coercion) -> Result<Function> {
    use Type::*;
    if !can_cast(from, to, context) {
        fail!(CANNOT_COERCE, "cannot cast type {from} to {to}");
    }
    let same_cell = from == to
        || matches!((from, to), (Int2, Int4 | Int8) | (Int4 | Oid, Int8) | (Float4, Float8))
        || matches!((from, to), (Unknown | Text | Varchar | Name | Char, Text | Varchar | Bpchar));
    // Text for dates and times depends on settings, and 'today' on the clock.
    let stable = match (from.element().unwrap_or(from), to.element().unwrap_or(to)) {
        (from, to) if from == to => false,
        (Date | Timestamp, Date | Time | Timestamp) | (Time | Interval, Time | Interval) => false,
        (from, to) => {
            [from, to].iter().any(|ty| matches!(ty, Date | Time | Timestamp | Timestamptz | Interval))
        }
    };
    let explicit = context == Coercion::Explicit;
    Ok(Function {
        name: if explicit { EXPLICIT } else { ASSIGNMENT },
        args: vec![from],
        result: to,
        typmod,
        strict: true,
        volatility: if stable { Volatility::Stable } else { Volatility::Immutable },
        native: (same_cell && typmod == Typmod::NONE).then_some(Native::Identity),
        body: if explicit { |call| run(call, true) } else { |call| run(call, false) },
    })
}

/// The type that the branches of a UNION, CASE, COALESCE, VALUES or the like are all cast to.
/// `construct` names it for the error.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    let known = || types.iter().copied().filter(|&ty| ty != Type::Unknown);
    let implicit = |from, to| can_cast(from, to, Coercion::Implicit);
    let mut common = known().next().unwrap_or(Type::Text);
    for ty in known() {
        if ty.category() != common.category() {
            fail!(DATATYPE_MISMATCH, "{construct} types {common} and {ty} cannot be matched");
        }
        if !common.is_preferred() && implicit(common, ty) && !implicit(ty, common) {
            common = ty;
        }
    }
    match known().find(|&ty| !implicit(ty, common)) {
        Some(ty) => fail!(CANNOT_COERCE, "{construct} could not convert type {ty} to {common}"),
        None => Ok(common),
    }
}

// CONVERT
fn run(call: &Call, _explicit: bool) -> Result<Value> {
    let _ = call.typmod;
    match (call.types[0], call.result) {
        (from, to) if from.is_integer() && to.is_integer() => integer::fit(to, Some(call[0].int())),
        (from, to) => to.parse_text(&from.to_text(&call[0], call.env), call.env),
    }
}
