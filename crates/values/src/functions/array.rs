//! The functions and operators of arrays.

use std::{cmp::Ordering, collections::BTreeSet};

use account::{BYTES_PER_STEP, Metered};

use super::{Generators, Scalars, compare::ordered, rows, text};
use crate::{Result, SqlError, Type, Value, fail, routine::Call};

pub fn add(table: &mut Scalars) {
    table
        .add("array(anycompatible...) -> anycompatiblearray", |call| {
            Value::gather(call.iter().cloned().map(Ok))
        })
        .takes_nulls();
    table.add("subscript(anyarray, int4) -> anyelement", |call| {
        Ok(call[0].array().get((call[1].int() - 1) as usize).cloned().into())
    });
    table.add("slice(anyarray, int4, int4) -> anyarray", |call| {
        let (start, end) = ((call[1].int() - 1).max(0) as usize, call[2].int().max(0) as usize);
        Ok(Value::Array(call[0].array().iter().take(end).skip(start).cloned().collect()))
    });
    table.add("cardinality(anyarray) -> int4", |call| Ok((call[0].array().len() as i64).into()));
    table.add("array_length array_upper(anyarray, int4) -> int4", |call| Ok(extent(call).into()));
    table.add("array_lower(anyarray, int4) -> int4", |call| Ok(extent(call).map(|_| 1).into()));
    table.add("array_ndims(anyarray) -> int4", |call| Ok(extent(call).map(|_| 1).into()));

    for signature in [
        "|| array_cat(anycompatiblearray, anycompatiblearray)",
        "|| array_append(anycompatiblearray, anycompatible)",
        "|| array_prepend(anycompatible, anycompatiblearray)",
    ] {
        table.add(&format!("{signature} -> anycompatiblearray"), concatenate).takes_nulls();
    }
    table.add("@>(anyarray, anyarray) -> bool", |call| Ok(found(call, 1, 0)?.all(|found| found).into()));
    table.add("<@(anyarray, anyarray) -> bool", |call| Ok(found(call, 0, 1)?.all(|found| found).into()));
    table.add("&&(anyarray, anyarray) -> bool", |call| Ok(found(call, 0, 1)?.any(|found| found).into()));
    table.refuse("&&(foreign, foreign) -> bool");
    table.refuse("@>(foreign, any) -> bool");
    table.refuse("<@(any, foreign) -> bool");
    table
        .add("array_position(anycompatiblearray, anycompatible[, int4]) -> int4", |call| {
            let Value::Array(items) = &call[0] else { return Ok(Value::Null) };
            let start = match call.get(2) {
                // PostgreSQL looks at the start only if there is something to find.
                Some(Value::Null) if items.iter().any(|item| item.is_null() || !call[1].is_null()) => {
                    fail!(NULL_NOT_ALLOWED, "initial position must not be null")
                }
                Some(&Value::Int(start)) => start,
                _ => 1,
            };
            Ok(positions(call)?.find(|&at| at >= start).into())
        })
        .takes_nulls();
    table
        .add("array_positions(anycompatiblearray, anycompatible) -> int4[]", |call| {
            if call[0].is_null() {
                Ok(Value::Null)
            } else {
                Value::gather(positions(call)?.map(|at| Ok(at.into())))
            }
        })
        .takes_nulls();
    table.add("array_dims(anyarray) -> text", |call| {
        Ok(extent(call).map(|length| format!("[1:{length}]")).into())
    });
    table.add("trim_array(anyarray, int4) -> anyarray", |call| {
        let items = call[0].array();
        match usize::try_from(call[1].int()).ok().and_then(|count| items.len().checked_sub(count)) {
            Some(kept) => Ok(items[..kept].to_vec().into()),
            None => fail!(
                ARRAY_SUBSCRIPT_ERROR,
                "number of elements to trim must be between 0 and {}",
                items.len()
            ),
        }
    });
    table
        .add("array_fill(anyelement, int4[]) -> anyarray", |call| match &call[1] {
            Value::Array(lengths) if let [Value::Int(length @ 0..1_000_000)] = lengths[..] => {
                Value::gather((0..length).map(|_| call[0].copy()))
            }
            _ => Err(SqlError::unsupported("this shape in array_fill", "Give one length, below a million.")),
        })
        .takes_nulls();
    table.refuse("array_fill(anyelement, int4[], int4[]) -> anyarray");
    table
        .add("array_remove(anycompatiblearray, anycompatible) -> anycompatiblearray", |call| {
            let Value::Array(items) = &call[0] else { return Ok(Value::Null) };
            let element = ordered_element(call)?;
            Ok(Value::Array(
                items
                    .iter()
                    .metered()
                    .filter(|item| element.compare(item, &call[1]).is_ne())
                    .cloned()
                    .collect(),
            ))
        })
        .takes_nulls();

    table
        .add(
            "array_replace(anycompatiblearray, anycompatible, anycompatible) -> anycompatiblearray",
            |call| {
                let Value::Array(items) = &call[0] else { return Ok(Value::Null) };
                let element = ordered_element(call)?;
                Value::gather(items.iter().map(|item| {
                    if element.compare(item, &call[1]).is_eq() { call[2].copy() } else { item.copy() }
                }))
            },
        )
        .takes_nulls();
    table
        .add("array_to_string(anyarray, text[, text]) -> text", |call| {
            let (Value::Array(items), Value::Text(separator)) = (&call[0], &call[1]) else {
                return Ok(Value::Null);
            };
            let spell = |item: &Value| match (item, call.get(2)) {
                (Value::Null, Some(Value::Text(null))) => Some(null.clone()),
                (Value::Null, _) => None,
                _ => Some(element(call).to_text(item, call.env)),
            };
            text::join(items.iter().metered().filter_map(spell), separator)
        })
        .takes_nulls()
        .stable();
    table.add("string_to_array(text, text[, text]) -> text[]", string_to_array).takes_nulls();
}

pub fn add_generators(table: &mut Generators) {
    table.add("unnest(anyarray) -> anyelement", |call| Ok(rows(call[0].array().to_vec())));
    table.refuse("unnest(foreign) -> text");
    table
        .add("string_to_table(text, text[, text]) -> text", |call| {
            Ok(rows(match string_to_array(call)? {
                Value::Array(parts) => parts,
                _ => Vec::new(),
            }))
        })
        .takes_nulls();
    table.add("generate_subscripts(anyarray, int4[, bool]) -> int4", |call| {
        let subscripts = 1..=extent(call).unwrap_or(0);
        Ok(if call.get(2).is_some_and(Value::bool) { rows(subscripts.rev()) } else { rows(subscripts) })
    });
}

fn element(call: &Call) -> Type {
    call.types[0].element().expect("the first argument is an array")
}

fn ordered_element(call: &Call) -> Result<Type> {
    ordered(call.types[0]).map(|_| element(call))
}

/// Where the array has the second argument, counting from 1.
fn positions<'a>(call: &'a Call) -> Result<impl Iterator<Item = i64> + 'a> {
    let (element, items) = (ordered_element(call)?, (1..).zip(call[0].array()).metered());
    Ok(items.filter(move |(_, item)| element.compare(item, &call[1]).is_eq()).map(|(at, _)| at))
}

/// The length along the dimension asked for. An empty array has no dimensions.
fn extent(call: &Call) -> Option<i64> {
    Some(call[0].array().len() as i64)
        .filter(|&length| length > 0 && call.get(1).is_none_or(|dimension| dimension.int() == 1))
}

fn concatenate(call: &Call) -> Result<Value> {
    let parts = [0, 1].map(|at| match &call[at] {
        Value::Array(items) => Some(items.as_slice()),
        Value::Null if call.types[at].is_array() => None,
        item => Some(std::slice::from_ref(item)),
    });
    if parts == [None, None] {
        Ok(Value::Null)
    } else {
        Value::gather(parts.into_iter().flatten().flatten().cloned().map(Ok))
    }
}

/// For each item of one argument, whether the other has it. NULL is never found.
fn found<'a>(call: &'a Call, items: usize, among: usize) -> Result<impl Iterator<Item = bool> + 'a> {
    let element = ordered_element(call)?;
    let among = call[among].array().iter().filter(|item| !item.is_null());
    let mut sorted = BTreeSet::new();
    // One at a time, since a sort could not be stopped.
    among.metered().for_each(|item| _ = sorted.insert(Ordered(element, item)));
    Ok(call[items].array().iter().metered().map(move |item| sorted.contains(&Ordered(element, item))))
}

/// A value in the order of its type.
struct Ordered<'a>(Type, &'a Value);

impl Ord for Ordered<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let affordable = account::spend(1 + self.1.size().min(other.1.size()) / BYTES_PER_STEP).is_ok();
        if affordable { self.0.compare(self.1, other.1) } else { Ordering::Equal }
    }
}

impl PartialOrd for Ordered<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Ordered<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Ordered<'_> {}

fn string_to_array(call: &Call) -> Result<Value> {
    let Value::Text(text) = &call[0] else { return Ok(Value::Null) };
    let parts: &mut dyn Iterator<Item = &str> = match &call[1] {
        _ if text.is_empty() => &mut std::iter::empty(),
        Value::Text(separator) => &mut text::split(text, separator),
        _ => &mut text.matches(|_| true),
    };
    Value::gather(
        parts.map(|part| Ok(Some(Value::from(part)).filter(|part| Some(part) != call.get(2)).into())),
    )
}
