//! The functions and operators of ranges.

use std::cmp::{max_by, min_by};

use super::Scalars;
use crate::{
    Range, Result, Type, Value, fail,
    range::Bound,
    routine::{Call, Scalar},
};

type Bounds = [Bound; 2];

pub fn add(table: &mut Scalars) {
    for (range, subtype) in Type::scalars().filter_map(|ty| Some((ty.name(), ty.subtype()?.name()))) {
        table.add(&format!("{range}({subtype}, {subtype}[, text]) -> {range}"), construct).takes_nulls();
    }
    table.add("lower(anyrange) -> anyelement", |call| Ok(bound(call, 0).map(|it| it.value.clone()).into()));
    table.add("upper(anyrange) -> anyelement", |call| Ok(bound(call, 1).map(|it| it.value.clone()).into()));
    let properties: [(&str, Scalar); 5] = [
        ("isempty", |call| Ok(bound(call, 0).is_none().into())),
        ("lower_inc", |call| Ok(bound(call, 0).is_some_and(|it| it.is_inclusive).into())),
        ("upper_inc", |call| Ok(bound(call, 1).is_some_and(|it| it.is_inclusive).into())),
        ("lower_inf", |call| Ok(bound(call, 0).is_some_and(|it| it.value.is_null()).into())),
        ("upper_inf", |call| Ok(bound(call, 1).is_some_and(|it| it.value.is_null()).into())),
    ];
    for (name, body) in properties {
        table.add(&format!("{name}(anyrange) -> bool"), body);
        table.refuse(&format!("{name}(foreign) -> bool"));
    }

    let relations: [(&str, Scalar); 8] = [
        ("@>", |call| Ok(contains(call[0].range(), call[1].range()).into())),
        ("<@", |call| Ok(contains(call[1].range(), call[0].range()).into())),
        ("&&", |call| relate(call, overlap)),
        ("<<", |call| relate(call, |left, right| left[1].compare(&right[0]).is_lt())),
        (">>", |call| relate(call, |left, right| left[0].compare(&right[1]).is_gt())),
        ("&<", |call| relate(call, |left, right| left[1].compare(&right[1]).is_le())),
        ("&>", |call| relate(call, |left, right| left[0].compare(&right[0]).is_ge())),
        ("-|-", |call| relate(call, touch)),
    ];
    for (name, body) in relations {
        table.add(&format!("{name}(anyrange, anyrange) -> bool"), body);
    }
    table.refuse("&< &> -|-(foreign, foreign) -> bool");
    table.add("@>(anyrange, anyelement) -> bool", |call| Ok(holds(call[0].range(), &call[1]).into()));
    table.add("<@(anyelement, anyrange) -> bool", |call| Ok(holds(call[1].range(), &call[0]).into()));

    table.add("range_merge(anyrange, anyrange) -> anyrange", merge);
    table.add("+(anyrange, anyrange) -> anyrange", |call| match both(call) {
        Some((left, right)) if !overlap(left, right) && !touch(left, right) => {
            fail!(DATA_EXCEPTION, "result of range union would not be contiguous")
        }
        _ => merge(call),
    });
    table.add("*(anyrange, anyrange) -> anyrange", |call| match both(call) {
        Some((left, right)) if overlap(left, right) => {
            between(call, max_by(&right[0], &left[0], by_place), min_by(&left[1], &right[1], by_place))
        }
        _ => Ok(Range::EMPTY.into()),
    });
    table.add("-(anyrange, anyrange) -> anyrange", difference);
}

fn construct(call: &Call) -> Result<Value> {
    let signs = match call.get(2) {
        Some(Value::Null) => fail!(DATA_EXCEPTION, "range constructor flags argument must not be null"),
        signs => signs.map_or("[)", Value::text),
    };
    let &[opening @ (b'[' | b'('), closing @ (b']' | b')')] = signs.as_bytes() else {
        fail!(SYNTAX_ERROR, "invalid range bound flags")
    };
    let lower = Bound { value: call[0].clone(), is_inclusive: opening == b'[', is_upper: false };
    between(call, &lower, &Bound { value: call[1].clone(), is_inclusive: closing == b']', is_upper: true })
}

fn between(call: &Call, lower: &Bound, upper: &Bound) -> Result<Value> {
    Range::new(call.result, lower.clone(), upper.clone()).map(Value::from)
}

fn bound<'a>(call: &'a Call, side: usize) -> Option<&'a Bound> {
    call[0].range().bounds().get(side)
}

/// None if either range is empty.
fn both<'a>(call: &'a Call) -> Option<(&'a Bounds, &'a Bounds)> {
    call[0].range().0.as_ref().zip(call[1].range().0.as_ref())
}

fn relate(call: &Call, relation: fn(&Bounds, &Bounds) -> bool) -> Result<Value> {
    Ok(both(call).is_some_and(|(left, right)| relation(left, right)).into())
}

fn by_place(left: &&Bound, right: &&Bound) -> std::cmp::Ordering {
    left.compare(right)
}

fn overlap(left: &Bounds, right: &Bounds) -> bool {
    left[0].compare(&right[1]).is_le() && right[0].compare(&left[1]).is_le()
}

fn touch(left: &Bounds, right: &Bounds) -> bool {
    let meet =
        |upper: &Bound, lower: &Bound| !upper.value.is_null() && upper.opposite().compare(lower).is_eq();
    meet(&left[1], &right[0]) || meet(&right[1], &left[0])
}

fn contains(whole: &Range, part: &Range) -> bool {
    match (&whole.0, &part.0) {
        (Some(whole), Some(part)) => whole[0].compare(&part[0]).is_le() && whole[1].compare(&part[1]).is_ge(),
        (_, part) => part.is_none(),
    }
}

fn holds(range: &Range, value: &Value) -> bool {
    let point = Bound { value: value.clone(), is_inclusive: true, is_upper: false };
    range
        .0
        .as_ref()
        .is_some_and(|[lower, upper]| lower.compare(&point).is_le() && upper.compare(&point).is_ge())
}

/// Of bounds that are equal but spelt differently, this takes the second's, as PostgreSQL does.
fn merge(call: &Call) -> Result<Value> {
    match both(call) {
        Some((left, right)) => {
            between(call, min_by(&right[0], &left[0], by_place), max_by(&left[1], &right[1], by_place))
        }
        None => Ok(call[usize::from(bound(call, 0).is_none())].clone()),
    }
}

fn difference(call: &Call) -> Result<Value> {
    let Some((whole, part)) = both(call).filter(|(left, right)| overlap(left, right)) else {
        return Ok(call[0].clone());
    };
    match (whole[0].compare(&part[0]).is_lt(), whole[1].compare(&part[1]).is_gt()) {
        (true, true) => fail!(DATA_EXCEPTION, "result of range difference would not be contiguous"),
        (true, false) => between(call, &whole[0], &part[0].opposite()),
        (false, true) => between(call, &part[1].opposite(), &whole[1]),
        (false, false) => Ok(Range::EMPTY.into()),
    }
}
