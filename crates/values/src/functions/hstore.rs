//! The functions and operators of the extension `hstore`.

use std::collections::BTreeSet;

use account::Metered;

use super::{Generators, Scalars, rows};
use crate::{Result, Type, Value, hstore::Hstore, json, routine::Call};

pub fn add(table: &mut Scalars) {
    table
        .add("hstore tconvert(text, text) -> hstore", |call| unless_null(call, || Hstore::of_list(call)))
        .takes_nulls();
    table.add("hstore(text[]) -> hstore", |call| Hstore::of_list(call[0].array())?.into_value());
    table.add("hstore(text[], text[]) -> hstore", |call| unless_null(call, || of_arrays(call))).takes_nulls();
    table
        .add("hstore(record) -> hstore", |call| {
            let mut all = Hstore::default();
            for (name, ty, value) in call[0].record().fields() {
                all.add(name, (!value.is_null()).then(|| ty.to_text(value, call.env)).as_deref());
            }
            all.into_value()
        })
        .stable();

    table.add("-> fetchval(hstore, text) -> text", |call| {
        Ok(first(call).get(call[1].text()).flatten().into())
    });
    table.add("-> slice_array(hstore, text[]) -> text[]", |call| {
        let all = first(call);
        Value::gather(call[1].array().iter().map(|key| Ok(text(key).and_then(|key| all.get(key)?).into())))
    });
    table.add("? exist isexists(hstore, text) -> bool", |call| {
        Ok(first(call).get(call[1].text()).is_some().into())
    });
    table.add("defined isdefined(hstore, text) -> bool", |call| {
        Ok(first(call).get(call[1].text()).flatten().is_some().into())
    });
    table.add("?| exists_any(hstore, text[]) -> bool", |call| Ok((count_keys(call).0 > 0).into()));
    table.add("?& exists_all(hstore, text[]) -> bool", |call| Ok((count_keys(call).1 == 0).into()));
    table.add("@> hs_contains(hstore, hstore) -> bool", |call| Ok(contains(&call[0], &call[1])));
    table.add("<@ hs_contained(hstore, hstore) -> bool", |call| Ok(contains(&call[1], &call[0])));

    table.add("|| hs_concat(hstore, hstore) -> hstore", |call| {
        let mut all = Hstore::held(&call[1]);
        first(call).pairs().for_each(|(key, value)| all.add(key, value));
        all.into_value()
    });
    table.add("- delete(hstore, text) -> hstore", |call| first(call).keeping(|key, _| key != call[1].text()));
    table.add("- delete(hstore, text[]) -> hstore", |call| with_keys(call, false));
    table.add("slice(hstore, text[]) -> hstore", |call| with_keys(call, true));
    table.add("- delete(hstore, hstore) -> hstore", |call| {
        let other = Hstore::held(&call[1]);
        first(call).keeping(|key, value| other.get(key) != Some(value))
    });

    table.add("akeys(hstore) -> text[]", |call| Ok(Value::Array(keys(call))));
    table.add("avals(hstore) -> text[]", |call| Ok(Value::Array(values(call))));
    table.add("hstore_to_array(hstore) -> text[]", |call| {
        Value::gather(keys(call).into_iter().zip(values(call)).flat_map(|(key, value)| [Ok(key), Ok(value)]))
    });
    for ty in ["json", "jsonb"] {
        table.add(&format!("hstore_to_{ty}(hstore) -> {ty}"), |call| {
            json::document(call.result, first(call).to_json(json::quote))
        });
        table.add(&format!("hstore_to_{ty}_loose(hstore) -> {ty}"), |call| {
            json::document(call.result, first(call).to_json(loosely))
        });
    }
    table
        .add("=(hstore, hstore) -> bool", |call| Ok((call[0] == call[1]).into()))
        .native(crate::Native::Comparison);
    table
        .add("<>(hstore, hstore) -> bool", |call| Ok((call[0] != call[1]).into()))
        .native(crate::Native::Comparison);
    // PostgreSQL's order is that of the bytes on its disk.
    table.refuse("< <= > >=(hstore, hstore) -> bool");
}

pub fn add_generators(table: &mut Generators) {
    table.add("skeys each_key(hstore) -> text", |call| Ok(rows(keys(call))));
    table.add("svals each_value(hstore) -> text", |call| Ok(rows(values(call))));
}

fn first(call: &Call) -> Hstore {
    Hstore::held(&call[0])
}

fn text(value: &Value) -> Option<&str> {
    (!value.is_null()).then(|| value.text())
}

fn keys(call: &Call) -> Vec<Value> {
    first(call).pairs().map(|(key, _)| key.into()).collect()
}

fn values(call: &Call) -> Vec<Value> {
    first(call).pairs().map(|(_, value)| value.into()).collect()
}

fn unless_null(call: &Call, make: impl FnOnce() -> Result<Hstore>) -> Result<Value> {
    if call[0].is_null() { Ok(Value::Null) } else { make()?.into_value() }
}

fn of_arrays(call: &Call) -> Result<Hstore> {
    match (call[0].array(), &call[1]) {
        (keys, Value::Array(values)) if keys.len() == values.len() => Hstore::of(keys.iter().zip(values)),
        (keys, Value::Null) => Hstore::of(keys.iter().zip(std::iter::repeat(&call[1]))),
        _ => Err(crate::SqlError::new(crate::SqlState(*b"2202E"), "arrays must have same bounds")),
    }
}

fn listed<'c>(call: &'c Call) -> BTreeSet<&'c str> {
    call[1].array().iter().metered().filter_map(text).collect()
}

/// How many of the listed keys it has, and how many it lacks.
fn count_keys(call: &Call) -> (usize, usize) {
    let listed = listed(call);
    let found = first(call).pairs().filter(|(key, _)| listed.contains(key)).count();
    (found, listed.len() - found)
}

fn with_keys(call: &Call, are_listed: bool) -> Result<Value> {
    let listed = listed(call);
    first(call).keeping(|key, _| listed.contains(key) == are_listed)
}

fn contains(whole: &Value, part: &Value) -> Value {
    let whole = Hstore::held(whole);
    Hstore::held(part).pairs().all(|(key, value)| whole.get(key) == Some(value)).into()
}

/// What looks like a boolean or a number becomes one.
fn loosely(text: &str) -> String {
    let is_number = || {
        text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
            && text.ends_with(|last: char| last.is_ascii_digit())
            && Type::Json.parse_text(text, &Default::default()).is_ok()
    };
    match text {
        "t" => "true".into(),
        "f" => "false".into(),
        _ if is_number() => text.into(),
        _ => json::quote(text),
    }
}
