//! Which casts PostgreSQL allows where, and what they do.

use num_traits::ToPrimitive;

use crate::{
    Category, Env, Function, Native, Result, SqlError, Type, Typmod, Value, Volatility, fail,
    functions::{bits, float, integer},
    json,
    network::Network,
    routine::Call,
    time::{self, DAY},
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
        (Int2 | Int4 | Int8, Oid) | (Composite(_), Record) | (Record, Composite(_)) => Implicit,
        (Oid, Int4 | Int8) | (Int4 | Int8 | Numeric, Money) | (Money, Numeric) => Assignment,
        (Int4, Bool | Char) | (Bool | Char, Int4) | (Int4 | Int8, Bit) | (Bit, Int4 | Int8) => Explicit,
        (Text | Varchar | Bpchar, Text | Varchar | Bpchar | Name) | (Name | Char, Text) => Implicit,
        (Text | Varchar | Bpchar, Char) => Assignment,
        (Date, Timestamp | Timestamptz) | (Timestamp, Timestamptz) | (Time, Interval) => Implicit,
        (Timestamp | Timestamptz, Date | Time | Timestamp) | (Interval, Time) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Jsonb, Bool | Int2 | Int4 | Int8 | Numeric | Float4 | Float8) => Explicit,
        (Cidr, Inet) | (Bit, Varbit) | (Varbit, Bit) | (Citext, Text | Varchar) => Implicit,
        (Hstore, Json | Jsonb) | (Array(Text), Hstore) => Explicit,
        (Inet, Cidr) => Assignment,
        _ if let (Some(from), Some(to)) = (from.element(), to.element()) => return least_context(from, to),
        _ if to.category() == Category::String => Assignment,
        _ if from.category() == Category::String => Explicit,
        _ => return None,
    })
}

/// Text for dates and times depends on settings, and 'today' on the clock.
pub(crate) fn is_stable(from: Type, to: Type) -> bool {
    use Type::*;
    match (from.element().unwrap_or(from), to.element().unwrap_or(to)) {
        (from, to) if from == to => false,
        (Date | Timestamp, Date | Time | Timestamp) | (Time | Interval, Time | Interval) => false,
        (from, to) => [from, to].iter().any(|ty| {
            ty.holds_moments() || matches!(ty, Interval | Money | Record) || ty.subtype().is_some()
        }),
    }
}

/// The cast to a type and its modifier, or 42846. One that has nothing to do is [`Native::Identity`].
pub fn cast(from: Type, to: Type, typmod: Typmod, context: Coercion) -> Result<Function> {
    use Type::*;
    if !can_cast(from, to, context) {
        fail!(CANNOT_COERCE, "cannot cast type {from} to {to}");
    }
    let same_cell = from == to
        || matches!((from, to), (Int2, Int4 | Int8) | (Int4 | Oid, Int8) | (Float4, Float8))
        || matches!((from, to), (Unknown | Text | Varchar | Name | Char, Text | Varchar | Bpchar))
        || matches!((from, to), (Text | Varchar, Citext) | (Enum(_), Text | Varchar));
    // The two differ only in how they apply a modifier, and one expression should have one name.
    let explicit = context == Coercion::Explicit || typmod == Typmod::NONE;
    Ok(Function {
        name: if explicit { EXPLICIT } else { ASSIGNMENT },
        args: vec![from],
        untyped_from: 1,
        result: to,
        typmod,
        strict: true,
        volatility: if is_stable(from, to) { Volatility::Stable } else { Volatility::Immutable },
        native: (same_cell && typmod == Typmod::NONE).then_some(Native::Identity),
        body: match (typmod == Typmod::NONE && to.element().unwrap_or(to) != Bit, explicit) {
            (true, _) => |call| convert(&call[0], call.types[0], call.result, call.env),
            (_, true) => |call| run(call, true),
            (_, false) => |call| run(call, false),
        },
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

fn run(call: &Call, explicit: bool) -> Result<Value> {
    let [from, to] = [call.types[0], call.result].map(|ty| ty.element().unwrap_or(ty));
    if from.is_integer() && to == Type::Bit {
        return bits::of_integer(&call[0], call.typmod);
    }
    let value = convert(&call[0], call.types[0], call.result, call.env)?;
    if call.typmod == Typmod::NONE { Ok(value) } else { constrain(value, call.result, call.typmod, explicit) }
}

/// Does a cast that [`can_cast`] allows, without a modifier.
pub(crate) fn convert(value: &Value, from: Type, to: Type, env: &Env) -> Result<Value> {
    use Type::*;
    if from == to || value.is_null() {
        return Ok(value.clone());
    }
    Ok(match (from, to) {
        (Int2 | Int4, Oid) => i64::from(value.int() as u32).into(),
        (Oid, Int4) => (value.int() as i32).into(),
        (Int2 | Int4 | Int8 | Oid, Int2 | Int4 | Int8 | Oid) => integer::fit(to, Some(value.int()))?,
        (Int2 | Int4 | Int8, Numeric) => crate::Numeric::from(value.int()).into(),
        (Int2 | Int4 | Int8, Float4) => f64::from(value.int() as f32).into(),
        (Int2 | Int4 | Int8, Float8) => (value.int() as f64).into(),
        (Numeric, Float8) if let Some(modest) = value.numeric().finite().filter(|it| it.size() < 100) => {
            modest.to_f64().into()
        }
        (Numeric, Int2 | Int4 | Int8) => integer::fit(to, value.numeric().to_i64()?)?,
        (Float4 | Float8, Int2 | Int4 | Int8) => integer::fit(to, value.float().round_ties_even().to_i64())?,
        (Float4 | Float8, Numeric) => crate::Numeric::from_float(value.float(), from)?.into(),
        (Float4 | Float8, Float4 | Float8) => {
            float::fit(to, value.float(), value.float().is_infinite(), value.float() == 0.0)?
        }
        (Int4 | Int8, Money) => integer::fit(to, value.int().checked_mul(100))?,
        (Numeric, Money) => integer::fit(to, value.numeric().multiply(&100.into())?.to_i64()?)?,
        (Money, Numeric) => crate::Numeric::Finite(crate::Decimal::new(value.int(), 2)).into(),
        (Bit, Int4 | Int8) => bits::to_integer(value.text(), to)?,
        (Int4, Bool) => (value.int() != 0).into(),
        (Bool, Int4) => i64::from(value.bool()).into(),
        (Bool, Text | Varchar | Bpchar | Citext) => value.bool().to_string().into(),
        (Inet | Cidr, Inet | Cidr) => Network::held(value).into_value(to),
        (Inet, Text | Varchar | Bpchar | Citext) => Network::held(value).with_prefix().into(),
        (Char, Bpchar) if value.text().is_empty() => {
            return Err(SqlError::unsupported("a zero byte in type character", "Cast it to text."));
        }
        (Char, Int4) => i64::from(value.text().bytes().next().unwrap_or(0)).into(),
        (Int4, Char) => match i8::try_from(value.int()) {
            Ok(byte) => to.parse_text(String::from(char::from(byte as u8)).trim_matches('\0'), env)?,
            Err(_) => fail!(OUT_OF_RANGE, "\"char\" out of range"),
        },
        (Bpchar, Text | Varchar | Name | Citext) => to.parse_text(value.text().trim_end_matches(' '), env)?,

        (Date, Timestamp | Timestamptz) => {
            time::zone_of(to, env).to_instant(time::date_and_time(value.int(), 0)?)?.into()
        }
        (Timestamp, Timestamptz) => env.zone.to_instant(value.int())?.into(),
        (Timestamp | Timestamptz, Date | Timestamp) if !time::is_finite(value.int()) => value.clone(),
        (Timestamp | Timestamptz, Time) if !time::is_finite(value.int()) => Value::Null,
        (Timestamp | Timestamptz, Date) => {
            time::zone_of(from, env).to_local(value.int()).div_euclid(DAY).into()
        }
        (Timestamp | Timestamptz, Time) => {
            time::zone_of(from, env).to_local(value.int()).rem_euclid(DAY).into()
        }
        (Timestamptz, Timestamp) => time::check_timestamp(env.zone.to_local(value.int()).into())?.into(),
        (Time, Interval) => crate::Interval { micros: value.int(), months: 0, days: 0 }.into(),
        (Interval, Time) => value.interval().micros.rem_euclid(DAY).into(),

        (Hstore, Json | Jsonb) => json::document(to, json::encode(from, value, env))?,
        (Array(Text), Hstore) => crate::hstore::Hstore::of_list(value.array())?.into_value()?,
        (Jsonb, Bool | Int2 | Int4 | Int8 | Numeric | Float4 | Float8) => {
            match json::Json::parse(value.text())? {
                json::Json::Bool(value) if to == Bool => value.into(),
                json::Json::Number(number) if to != Bool => convert(&number.into(), Numeric, to, env)?,
                _ => fail!(INVALID_PARAMETER, "cannot cast this kind of jsonb to type {to}"),
            }
        }
        _ if let (Some(from), Some(to)) = (from.element(), to.element()) => {
            Value::gather(value.array().iter().map(|item| convert(item, from, to, env)))?
        }
        _ => to.parse_text(&from.to_text(value, env), env)?,
    })
}

/// Applies a modifier. Only an explicit cast may cut anything but blanks from a string.
fn constrain(value: Value, ty: Type, typmod: Typmod, explicit: bool) -> Result<Value> {
    Ok(match value {
        Value::Text(text) if ty.category() == Category::Bits => bits::fit(text, ty, typmod, explicit)?,
        Value::Text(mut text) => {
            if let Some((end, _)) = text.char_indices().nth(typmod.length()) {
                if !explicit && text[end..].contains(|c| c != ' ') {
                    fail!(STRING_TOO_LONG, "value too long for type {}", ty.format(typmod));
                }
                text.truncate(end);
            } else if ty == Type::Bpchar {
                account::afford(typmod.length())?;
                text += &" ".repeat(typmod.length() - text.chars().count());
            }
            text.into()
        }
        Value::Numeric(number) => number.constrain(typmod)?.into(),
        Value::Int(micros) => time::round_micros(micros, typmod.second_digits()).into(),
        Value::Interval(interval) if interval.micros.unsigned_abs() > (i64::MAX - time::SECOND) as u64 => {
            return Err(crate::error::wraps_around("rounding an interval"));
        }
        Value::Interval(interval) => crate::Interval {
            micros: time::round_micros(interval.micros, typmod.second_digits()),
            ..interval
        }
        .into(),
        Value::Array(items) => {
            let element = ty.element().expect("an array has an array type");
            Value::gather(items.into_iter().map(|item| constrain(item, element, typmod, explicit)))?
        }
        other => other,
    })
}
