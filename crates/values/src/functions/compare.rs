//! The six comparison operators for every ordered type, and `greatest` and `least`.

use std::cmp::Ordering;

use super::Scalars;
use crate::{
    Native, Result, SqlError, Type, Value, fail,
    routine::{Call, Scalar},
};

pub fn add(table: &mut Scalars) {
    let operators: [(&str, Scalar); 6] = [
        ("=", |call| test(call, Ordering::is_eq)),
        ("<>", |call| test(call, Ordering::is_ne)),
        ("<", |call| test(call, Ordering::is_lt)),
        ("<=", |call| test(call, Ordering::is_le)),
        (">", |call| test(call, Ordering::is_gt)),
        (">=", |call| test(call, Ordering::is_ge)),
    ];
    // Within each of these groups, the cells of different types compare as they are.
    let groups: [&[&str]; 3] = [&["int2", "int4", "int8"], &["float4", "float8"], &["name", "text"]];
    let singles = "bool oid pg_lsn xid8 money numeric bpchar \"char\" bytea uuid date time timestamp timestamptz interval jsonb inet bit varbit citext anyenum anyarray anyrange";
    let mixed =
        groups.iter().flat_map(|group| group.iter().flat_map(|&a| group.iter().map(move |&b| (a, b))));
    for (name, body) in operators {
        table.add(&format!("{name}(record, record) -> bool"), body);
    }
    table
        .add("records_differ(record, record) -> bool", |call| {
            Ok(Type::Record.try_compare(&call[0], &call[1], false)?.is_ne().into())
        })
        .takes_nulls();
    for (left, right) in mixed.chain(singles.split(' ').map(|ty| (ty, ty))) {
        for (name, body) in operators {
            table.add(&format!("{name}({left}, {right}) -> bool"), body).native(Native::Comparison);
        }
    }

    table
        .add("greatest(anycompatible...) -> anycompatible", |call| extreme(call, Ordering::Greater))
        .takes_nulls();
    table.add("least(anycompatible...) -> anycompatible", |call| extreme(call, Ordering::Less)).takes_nulls();
    table.add("domain_waived() -> bool", |call| Ok(call.env.skips_checks.into())).stable();
    // From a domain's name, and that of the check that failed or NULL for its NOT NULL.
    table
        .add("domain_violation(text, text) -> bool", |call| match (&call[0], &call[1]) {
            (Value::Text(domain), Value::Text(check)) => {
                let message = format!("value for domain {domain} violates check constraint \"{check}\"");
                Err(SqlError::new(crate::SqlState::CHECK_VIOLATION, message).with_constraint(check))
            }
            (Value::Text(domain), _) => {
                fail!(NOT_NULL_VIOLATION, "domain {domain} does not allow null values")
            }
            _ => Ok(Value::Null),
        })
        .takes_nulls();
    // An error that is due only if a row gets this far: its SQLSTATE, and its message.
    table.add("fail_with(text, text) -> bool", |call| match call[0].text().as_bytes().try_into() {
        Ok(state) => Err(SqlError::new(crate::SqlState(state), call[1].text())),
        Err(_) => Ok(Value::Null),
    });
    // A row, from the names of its fields and then their values.
    table
        .add("record_of(text[], [any...]) -> record", |call| {
            let Value::Array(names) = &call[0] else { return Ok(Value::Null) };
            let field = |(name, at): (&Value, usize)| {
                (Type::Text.to_text(name, call.env), call.types[at], call[at].clone())
            };
            crate::Record::of(names.iter().zip(1..call.len()).map(field).collect())
        })
        .takes_nulls();
    // The field at a position, which must have the type of the last argument.
    table
        .add("field_of(record, int4, anyelement) -> anyelement", |call| match (&call[0], &call[1]) {
            (Value::Record(record), &Value::Int(at)) => match record.fields().get(at as usize) {
                Some((_, ty, value)) if ty.opened() == call.result => value.copy(),
                _ => fail!(DATATYPE_MISMATCH, "a row does not have the fields that its query gives it"),
            },
            _ => Ok(Value::Null),
        })
        .takes_nulls();
    table.add("num_nulls(any...) -> int4", |call| Ok(count(call, true))).takes_nulls();
    table.add("num_nonnulls(any...) -> int4", |call| Ok(count(call, false))).takes_nulls();
}

fn test(call: &Call, holds: fn(Ordering) -> bool) -> Result<Value> {
    let needs_order = holds(Ordering::Less) != holds(Ordering::Greater);
    if needs_order {
        check_order_is_known(call.types[0])?;
    }
    Ok(holds(ordered(call.types[0])?.try_compare(&call[0], &call[1], needs_order)?).into())
}

/// An enum's order is in its database's catalog, so the caller sorts enums by their ranks.
pub fn check_order_is_known(ty: Type) -> Result<()> {
    if ty.defined_oid().is_some() {
        return Err(SqlError::unsupported(
            "ordering enums in an array",
            "Compare their elements one by one.",
        ));
    }
    Ok(())
}

pub fn ordered(ty: Type) -> Result<Type> {
    match ty {
        _ if ty.is_ordered() => Ok(ty),
        Type::Array(_) => {
            Err(SqlError::unsupported(format_args!("comparing values of type {ty}"), "Use jsonb."))
        }
        _ => fail!(UNDEFINED_FUNCTION, "could not identify a comparison function for type {ty}"),
    }
}

/// Of equal values, the first wins.
fn extreme(call: &Call, wanted: Ordering) -> Result<Value> {
    check_order_is_known(call.result)?;
    let ty = ordered(call.result)?;
    let values = call.iter().filter(|value| !value.is_null());
    Ok(values.reduce(|best, next| if ty.compare(next, best) == wanted { next } else { best }).cloned().into())
}

fn count(call: &Call, nulls: bool) -> Value {
    Value::Int(call.iter().filter(|value| value.is_null() == nulls).count() as i64)
}
