//! The functions and operators of `json` and `jsonb`.

use std::collections::BTreeSet;

use account::Metered;

use super::{Generators, Scalars, rows};
use crate::{
    Result, Type, Value,
    error::check_size,
    fail,
    json::{self, Json, Key, Level, canonical},
    routine::Call,
};

pub fn add(table: &mut Scalars) {
    for ty in ["json", "jsonb"] {
        for (arrow, hash, suffix, result) in [("->", "#>", "", ty), ("->>", "#>>", "_text", "text")] {
            table.add(&format!("{arrow}({ty}, text) -> {result}"), |call| {
                let (document, key) = (call[0].text(), call[1].text());
                match call.types[0] {
                    Type::Jsonb => output(call.result, canonical::member(document, key)),
                    _ => output(call.result, member(Level::of(document)?, key)),
                }
            });
            table.add(&format!("{arrow}({ty}, int4) -> {result}"), |call| {
                let level = match Level::of(call[0].text())? {
                    // PostgreSQL holds a lone scalar as an array of one, and it shows.
                    Level::Scalar(scalar) if call.types[0] == Type::Jsonb => Level::Array(vec![scalar]),
                    level => level,
                };
                output(call.result, item(level, call[1].int()))
            });
            table.add(&format!("{hash}({ty}, text[]) -> {result}"), |call| follow(call, call[1].array()));
            table.add(&format!("{ty}_extract_path{suffix}({ty}, text...) -> {result}"), |call| {
                follow(call, &call[1..])
            });
        }
        table.add(&format!("{ty}_typeof({ty}) -> text"), |call| Ok(kind(call[0].text()).into()));
        table.add(&format!("{ty}_array_length({ty}) -> int4"), |call| Ok((items(call)?.len() as i64).into()));
        table
            .add(&format!("to_{ty}(anyelement) -> {ty}"), |call| json::document(call.result, encode(call, 0)))
            .stable();
        table
            .add(&format!("{ty}_build_array([any...]) -> {ty}"), |call| {
                let items: Vec<_> = (0..call.len()).metered().map(|at| encode(call, at)).collect();
                json::document(call.result, format!("[{}]", items.join(", ")))
            })
            .takes_nulls()
            .stable();
        table.add(&format!("{ty}_build_object([any...]) -> {ty}"), build_object).takes_nulls().stable();
        table.add(&format!("{ty}_object(text[][, text[]]) -> {ty}"), object_of_texts);
    }
    table
        .add("array_to_json(anyarray) -> json", |call| json::document(call.result, encode(call, 0)))
        .stable();
    table.refuse("array_to_json(anyarray, bool) -> json");
    table.add("row_to_json(record) -> json", |call| json::document(call.result, encode(call, 0))).stable();
    table.refuse("row_to_json(any, bool) -> json");
    table.add("json_array_literal(text) -> text", array_literal);
    for ty in ["json", "jsonb"] {
        table.add(&format!("json_only_object({ty}) -> bool"), |call| {
            check_object(&call[0]).map(|()| true.into())
        });
    }
    // A row as an object, from each column's name and value.
    table
        .add("json_row([any...]) -> json", |call| {
            let encode = |at: usize| json::encode(call.types[at], &call[at], call.env);
            let members = super::text::join(
                (0..call.len()).step_by(2).map(|at| encode(at) + ":" + &encode(at + 1)),
                ",",
            )?;
            Ok(format!("{{{}}}", members.text()).into())
        })
        .takes_nulls()
        .stable();

    table.add("@> jsonb_contains(jsonb, jsonb) -> bool", |call| contains(&call[0], &call[1]));
    table.add("<@ jsonb_contained(jsonb, jsonb) -> bool", |call| contains(&call[1], &call[0]));
    table.add("? jsonb_exists(jsonb, text) -> bool", |call| match call[0].text() {
        object if object.starts_with('{') => Ok(canonical::member(object, call[1].text()).is_some().into()),
        _ => Ok(has(&parse(call, 0)?, call[1].text()).into()),
    });
    table.add("?| jsonb_exists_any(jsonb, text[]) -> bool", |call| {
        parse(call, 0).map(|json| keys(call).any(|key| has(&json, key)).into())
    });
    table.refuse("?|(foreign, foreign) -> bool");
    table.add("?& jsonb_exists_all(jsonb, text[]) -> bool", |call| {
        parse(call, 0).map(|json| keys(call).all(|key| has(&json, key)).into())
    });

    table.add("|| jsonb_concat(jsonb, jsonb) -> jsonb", concatenate);
    table.add("-(jsonb, text) -> jsonb", |call| without_keys(parse(call, 0)?, &[call[1].text()]));
    table.add("-(jsonb, text[]) -> jsonb", |call| {
        without_keys(parse(call, 0)?, &keys(call).collect::<Vec<_>>())
    });
    table.add("-(jsonb, int4) -> jsonb", |call| {
        let Json::Array(mut items) = parse(call, 0)? else {
            fail!(INVALID_PARAMETER, "only an array has items to delete")
        };
        position(call[1].int(), items.len()).map(|at| items.remove(at));
        Json::Array(items).into_value()
    });
    table.add("#- jsonb_delete_path(jsonb, text[]) -> jsonb", |call| edit(call, Edit::Remove));
    // For an assignment to a subscript. The last argument says whether a NULL document begins as an array.
    table
        .add("jsonb_with_part(jsonb, text[], jsonb, bool) -> jsonb", |call| {
            let given =
                |at: usize, otherwise| if call[at].is_null() { Ok(otherwise) } else { parse(call, at) };
            let mut json = given(0, container(call[3] == Value::Bool(true)))?;
            match &call[1] {
                Value::Array(path) if path.len() <= 100 => {
                    *make_part(&mut json, path)? = given(2, Json::Null)?
                }
                _ => fail!(LIMIT_EXCEEDED, "an assignment may have at most 100 subscripts"),
            }
            json::document(Type::Jsonb, json.to_string())
        })
        .takes_nulls();
    table.add("jsonb_set(jsonb, text[], jsonb[, bool]) -> jsonb", |call| {
        edit(call, Edit::Set { to: parse(call, 2)?, create: call.get(3).is_none_or(Value::bool) })
    });
    table.add("jsonb_insert(jsonb, text[], jsonb[, bool]) -> jsonb", |call| {
        edit(call, Edit::Insert { new: parse(call, 2)?, after: call.get(3).is_some_and(Value::bool) })
    });
    table.add("jsonb_pretty(jsonb) -> text", |call| {
        let mut text = String::new();
        indent(&parse(call, 0)?, 0, &mut text).map(|()| text.into())
    });
    table.add("jsonb_strip_nulls(jsonb) -> jsonb", |call| {
        let mut json = parse(call, 0)?;
        strip_nulls(&mut json);
        json.into_value()
    });
}

pub fn add_generators(table: &mut Generators) {
    for ty in ["json", "jsonb"] {
        for (suffix, result) in [("", ty), ("_text", "text")] {
            table.add(&format!("{ty}_array_elements{suffix}({ty}) -> {result}"), |call| {
                Ok(rows(
                    items(call)?
                        .into_iter()
                        .metered()
                        .map(|item| output(call.result, Some(item)))
                        .collect::<Result<Vec<_>>>()?,
                ))
            });
        }
        // The objects that `json_to_record` and `json_to_recordset` make rows of.
        table
            .add(&format!("{ty}_to_record_object({ty}) -> {ty}"), |call| objects(vec![call[0].clone()]))
            .takes_nulls();
        table.add(&format!("{ty}_to_recordset_object({ty}) -> {ty}"), |call| {
            objects(
                items(call)?
                    .into_iter()
                    .metered()
                    .map(|item| output(call.result, Some(item)))
                    .collect::<Result<_>>()?,
            )
        });
        // The two columns of `json_each` and its kin.
        for (suffix, result) in [("", ty), ("_text", "text")] {
            table.add(&format!("{ty}_each{suffix}_key({ty}) -> text"), |call| {
                Ok(rows(members(call)?.into_iter().map(|(key, _)| key).collect::<Vec<_>>()))
            });
            table.add(&format!("{ty}_each{suffix}_value({ty}) -> {result}"), |call| {
                let values =
                    members(call)?.into_iter().metered().map(|(_, value)| output(call.result, Some(value)));
                Ok(rows(values.collect::<Result<Vec<_>>>()?))
            });
        }
        table.add(&format!("{ty}_object_keys({ty}) -> text"), |call| {
            Ok(rows(members(call)?.into_iter().map(|(key, _)| key).collect::<Vec<_>>()))
        });
    }
}

fn members<'a>(call: &'a Call) -> Result<Vec<(String, &'a str)>> {
    match Level::of(call[0].text())? {
        Level::Object(members) => Ok(members),
        _ => fail!(INVALID_PARAMETER, "only an object has keys"),
    }
}

fn check_object(document: &Value) -> Result<()> {
    if !document.is_null() && !document.text().trim_start().starts_with('{') {
        fail!(INVALID_PARAMETER, "only an object can be made into a row");
    }
    Ok(())
}

fn objects(all: Vec<Value>) -> Result<crate::Rows> {
    all.iter().try_for_each(check_object)?;
    Ok(rows(all))
}

fn parse(call: &Call, at: usize) -> Result<Json> {
    Json::parse(call[at].text())
}

fn encode(call: &Call, at: usize) -> String {
    json::encode(call.types[at], &call[at], call.env)
}

fn kind(text: &str) -> &'static str {
    match text.trim_start().as_bytes().first() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

/// Part of a document as the result. As text, a string loses its quotes and null is NULL.
fn output(result: Type, part: Option<&str>) -> Result<Value> {
    match (result, part.map(str::trim)) {
        (Type::Text, Some("null")) => Ok(Value::Null),
        (Type::Text, Some(quoted)) if quoted.starts_with('"') => json::unquote(quoted).map(Value::from),
        (_, part) => Ok(part.into()),
    }
}

fn member<'a>(level: Level<'a>, key: &str) -> Option<&'a str> {
    let Level::Object(members) = level else { return None };
    members.into_iter().rfind(|(name, _)| name == key).map(|(_, value)| value)
}

/// A negative index counts from the end.
fn position(index: i64, length: usize) -> Option<usize> {
    usize::try_from(if index < 0 { index + length as i64 } else { index }).ok().filter(|&at| at < length)
}

fn item(level: Level<'_>, index: i64) -> Option<&str> {
    let Level::Array(items) = level else { return None };
    position(index, items.len()).map(|at| items[at])
}

fn items<'a>(call: &'a Call) -> Result<Vec<&'a str>> {
    match Level::of(call[0].text())? {
        Level::Array(items) => Ok(items),
        _ => fail!(INVALID_PARAMETER, "expected a JSON array, not this {}", kind(call[0].text())),
    }
}

fn index(step: &str) -> Option<i64> {
    step.trim_start().parse::<i32>().ok().map(i64::from)
}

fn follow(call: &Call, path: &[Value]) -> Result<Value> {
    let mut part = Some(call[0].text());
    for step in path {
        let (Some(text), Value::Text(step)) = (part, step) else { return Ok(Value::Null) };
        if call.types[0] == Type::Jsonb && text.starts_with('{') {
            part = canonical::member(text, step);
            continue;
        }
        part = match Level::of(text)? {
            level @ Level::Array(_) => index(step).and_then(|index| item(level, index)),
            level => member(level, step),
        };
    }
    output(call.result, part)
}

fn build_object(call: &Call) -> Result<Value> {
    if !call.len().is_multiple_of(2) {
        fail!(INVALID_PARAMETER, "argument list must have even number of elements");
    }
    let member = |at| {
        Ok(format!("{} : {}", json::encode_key(call.types[at], &call[at], call.env)?, encode(call, at + 1)))
    };
    let members: Vec<_> = (0..call.len()).step_by(2).map(member).collect::<Result<_>>()?;
    json::document(call.result, format!("{{{}}}", members.join(", ")))
}

fn keys<'a>(call: &'a Call) -> impl Iterator<Item = &'a str> {
    call[1].array().iter().metered().filter(|key| !key.is_null()).map(Value::text)
}

fn contains(whole: &Value, part: &Value) -> Result<Value> {
    canonical::contains(whole.text(), part.text()).map(Value::from)
}

fn has(json: &Json, key: &str) -> bool {
    match json {
        Json::Object(members) => members.contains_key(&key.into()),
        _ => json.contains(&Json::String(key.into())),
    }
}

fn concatenate(call: &Call) -> Result<Value> {
    let as_items = |json| if let Json::Array(items) = json { items } else { vec![json] };
    match (parse(call, 0)?, parse(call, 1)?) {
        (Json::Object(left), Json::Object(right)) => Json::Object(left.into_iter().chain(right).collect()),
        (left, right) => Json::Array(as_items(left).into_iter().chain(as_items(right)).collect()),
    }
    .into_value()
}

fn without_keys(mut json: Json, keys: &[&str]) -> Result<Value> {
    match &mut json {
        Json::Object(members) => keys.iter().for_each(|&key| drop(members.remove(&key.into()))),
        Json::Array(items) => {
            let keys: BTreeSet<_> = keys.iter().copied().collect();
            items.retain(|item| !matches!(item, Json::String(text) if keys.contains(&**text)))
        }
        _ => fail!(INVALID_PARAMETER, "cannot delete from scalar"),
    }
    json.into_value()
}

enum Edit {
    Remove,
    Set { to: Json, create: bool },
    Insert { new: Json, after: bool },
}

/// Edits the end of a path. If the path leads nowhere, nothing changes.
fn edit(call: &Call, edit: Edit) -> Result<Value> {
    let mut json = parse(call, 0)?;
    let creates = matches!(edit, Edit::Set { create: true, .. } | Edit::Insert { .. });
    match call[0].text() {
        _ if json.is_scalar() => fail!(INVALID_PARAMETER, "cannot follow a path in a scalar"),
        "{}" | "[]" if !creates => {}
        _ => edit_at(&mut json, call[1].array(), edit)?,
    }
    json::document(Type::Jsonb, json.to_string())
}

fn edit_at(json: &mut Json, path: &[Value], edit: Edit) -> Result<()> {
    let Some((step, rest)) = path.split_first() else { return Ok(()) };
    let Value::Text(step) = step else { fail!(NULL_NOT_ALLOWED, "a path element is null") };
    match json {
        Json::Object(members) => {
            let key = Key::from(step.as_str());
            match (members.get_mut(&key), edit) {
                (Some(member), edit) if !rest.is_empty() => edit_at(member, rest, edit)?,
                (Some(_), Edit::Remove) => drop(members.remove(&key)),
                (Some(member), Edit::Set { to, .. }) => *member = to,
                (Some(_), Edit::Insert { .. }) => fail!(INVALID_PARAMETER, "cannot replace existing key"),
                (None, Edit::Set { to, create: true } | Edit::Insert { new: to, .. }) if rest.is_empty() => {
                    drop(members.insert(key, to))
                }
                (None, _) => {}
            }
        }
        Json::Array(items) => {
            let Some(index) = index(step) else {
                fail!(INVALID_TEXT, "path element is not an integer: \"{step}\"")
            };
            match (position(index, items.len()), edit) {
                (Some(at), edit) if !rest.is_empty() => edit_at(&mut items[at], rest, edit)?,
                (Some(at), Edit::Remove) => drop(items.remove(at)),
                (Some(at), Edit::Set { to, .. }) => items[at] = to,
                (Some(at), Edit::Insert { new, after }) => items.insert(at + usize::from(after), new),
                (None, Edit::Set { to, create: true } | Edit::Insert { new: to, .. }) if rest.is_empty() => {
                    items.insert(if index < 0 { 0 } else { items.len() }, to)
                }
                (None, _) => {}
            }
        }
        _ => {}
    }
    Ok(())
}

fn container(is_array: bool) -> Json {
    if is_array { Json::Array(Vec::new()) } else { Json::Object(Default::default()) }
}

/// The place that a path leads to. What is missing on the way is made, and arrays are padded with nulls.
fn make_part<'j>(json: &'j mut Json, path: &[Value]) -> Result<&'j mut Json> {
    let Some((step, rest)) = path.split_first() else { return Ok(json) };
    let Value::Text(step) = step else {
        fail!(NULL_NOT_ALLOWED, "jsonb subscript in assignment must not be null")
    };
    let missing = || container(matches!(rest.first(), Some(Value::Text(next)) if index(next).is_some()));
    let part = match (json, index(step)) {
        (Json::Object(members), _) => members.entry(Key::from(step.as_str())).or_insert_with(missing),
        (Json::Array(items), Some(index)) => match position(index, items.len()) {
            Some(at) => &mut items[at],
            None if index < 0 => fail!(INVALID_PARAMETER, "path element is out of range: {index}"),
            None => {
                crate::error::make_room(index as usize * size_of::<Json>())?;
                items.resize_with(index as usize, || Json::Null);
                items.push_mut(missing())
            }
        },
        (Json::Array(_), None) => fail!(INVALID_TEXT, "path element is not an integer: \"{step}\""),
        _ => fail!(INVALID_PARAMETER, "cannot replace existing key"),
    };
    make_part(part, rest)
}

fn strip_nulls(json: &mut Json) {
    match json {
        Json::Array(items) => items.iter_mut().for_each(strip_nulls),
        Json::Object(members) => {
            members.retain(|_, member| !matches!(member, Json::Null));
            members.values_mut().for_each(strip_nulls);
        }
        _ => {}
    }
}

fn indent(json: &Json, depth: usize, out: &mut String) -> Result<()> {
    let (brackets, parts): (_, Vec<_>) = match json {
        Json::Array(items) => (['[', ']'], items.iter().map(|item| (None, item)).collect()),
        Json::Object(members) => (['{', '}'], members.iter().map(|(key, it)| (Some(key), it)).collect()),
        scalar => {
            *out += &scalar.to_string();
            return Ok(());
        }
    };
    out.push(brackets[0]);
    for (at, (key, part)) in parts.into_iter().enumerate() {
        *out += &format!("{}\n{}", if at > 0 { "," } else { "" }, "    ".repeat(depth + 1));
        out.extend(key.map(|key| json::quote(key.text()) + ": "));
        indent(part, depth + 1, out)?;
        check_size(out.len())?;
    }
    *out += &format!("\n{}{}", "    ".repeat(depth), brackets[1]);
    Ok(())
}

/// From keys and values in turn, or from an array of each.
fn object_of_texts(call: &Call) -> Result<Value> {
    let (keys, values): (Vec<_>, Vec<_>) = match call.get(1) {
        Some(values) => (call[0].array().iter().collect(), values.array().iter().collect()),
        None => {
            (call[0].array().iter().step_by(2).collect(), call[0].array().iter().skip(1).step_by(2).collect())
        }
    };
    if keys.len() != values.len() {
        fail!(ARRAY_SUBSCRIPT_ERROR, "there must be as many keys as values");
    } else if keys.iter().any(|key| key.is_null()) {
        fail!(NULL_NOT_ALLOWED, "null value not allowed for object key");
    }
    let encode = |text| json::encode(Type::Text, text, call.env);
    let members =
        keys.into_iter().zip(values).map(|(key, value)| format!("{} : {}", encode(key), encode(value)));
    json::document(call.result, format!("{{{}}}", super::text::join(members, ", ")?.text()))
}

/// A member that is to fill a column of arrays, as the text of an array. A string is such text already.
fn array_literal(call: &Call) -> Result<Value> {
    let items = match Level::of(call[0].text())? {
        Level::Array(items) => items,
        Level::Scalar(scalar) if scalar == "null" || scalar.starts_with('"') => {
            return output(Type::Text, Some(scalar));
        }
        _ => fail!(INVALID_TEXT, "expected JSON array"),
    };
    if items.iter().any(|item| item.starts_with(['[', '{'])) {
        return Err(crate::SqlError::unsupported(
            "an array of arrays or objects as a column",
            "Read it as jsonb.",
        ));
    }
    let texts = Value::gather(items.into_iter().map(|item| output(Type::Text, Some(item))))?;
    Ok(Type::Array(&Type::Text).to_text(&texts, call.env).into())
}
