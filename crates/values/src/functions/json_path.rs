//! The functions and operators that take a `jsonpath`.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use super::{Generators, Scalars, rows};
use crate::{
    Result, SqlError, SqlState, Value,
    error::check_size,
    fail,
    json::{
        Json,
        path::{Path, Run, Stop},
    },
    routine::{Call, Scalar},
};

const ARGUMENTS: &str = "(jsonb, jsonpath[, jsonb][, bool])";

pub fn add(table: &mut Scalars) {
    let functions: [(&str, &str, Scalar); 4] = [
        ("exists", "bool", exists),
        ("match", "bool", matches),
        ("query_array", "jsonb", |call| Json::Array(found(call)?).into_value()),
        ("query_first", "jsonb", |call| {
            found(call)?.into_iter().next().map_or(Ok(Value::Null), Json::into_value)
        }),
    ];
    for (name, result, body) in functions {
        table.add(&format!("jsonb_path_{name}{ARGUMENTS} -> {result}"), body);
    }
    table.add("@?(jsonb, jsonpath) -> bool", |call| as_operator(call, exists));
    table.add("@@(jsonb, jsonpath) -> bool", |call| as_operator(call, matches));
    // These are for text search.
    for operands in ["text, text", "text, foreign", "foreign, foreign"] {
        table.refuse(&format!("@@({operands}) -> bool"));
    }
    table.refuse("@@(foreign) -> foreign");
}

pub fn add_generators(table: &mut Generators) {
    table.add(&format!("jsonb_path_query{ARGUMENTS} -> jsonb"), |call| {
        Ok(rows(found(call)?.into_iter().map(Json::into_value).collect::<Result<Vec<_>>>()?))
    });
}

/// An operator is silent, and has no variables.
fn as_operator(call: &Call, function: Scalar) -> Result<Value> {
    function(&Call { args: &[call[0].clone(), call[1].clone(), Value::Null, true.into()], ..*call })
}

/// A statement follows the same few paths in every row.
fn parsed(text: &str) -> Result<Rc<Path>> {
    const MOST_PATHS: usize = 8;
    const MOST_BYTES: usize = 256;
    thread_local!(static RECENT: RefCell<VecDeque<(String, Rc<Path>)>> = const { RefCell::new(VecDeque::new()) });
    if text.len() > MOST_BYTES {
        return Path::parse(text).map(Rc::new);
    }
    RECENT.with_borrow_mut(|recent| {
        if let Some((_, path)) = recent.iter().find(|(own, _)| own == text) {
            return Ok(path.clone());
        }
        let (path, bytes) = account::measure(|| Path::parse(text).map(Rc::new));
        // What was made after a refusal may be incomplete, and a short number may have many digits.
        account::spend(0)?;
        if let (Ok(path), ..=0xffff) = (&path, bytes) {
            recent.truncate(MOST_PATHS - 1);
            recent.push_front((text.into(), path.clone()));
        }
        path
    })
}

/// `None` if the document did not fit, and the caller asked for silence.
fn follow<T>(call: &Call, work: impl FnOnce(Run, &Path) -> Result<T, Stop>) -> Result<Option<T>> {
    let variables = match call.get(2) {
        Some(Value::Null) => None,
        given => Some(Json::parse(given.map_or("{}", Value::text))?),
    };
    if !matches!(variables, None | Some(Json::Object(_))) {
        fail!(INVALID_PARAMETER, "\"vars\" argument is not an object");
    }
    let (document, path) = (Json::parse(call[0].text())?, parsed(call[1].text())?);
    match work(Run::new(&path, &document, variables.as_ref()), &path) {
        Ok(result) => Ok(Some(result)),
        Err(Stop::Misfit(_)) if is_silent(call) => Ok(None),
        Err(Stop::Misfit(error) | Stop::Failed(error)) => Err(error),
        Err(Stop::Found) => unreachable!("whoever looks for one item stops there"),
    }
}

fn is_silent(call: &Call) -> bool {
    call.get(3).is_some_and(Value::bool)
}

fn exists(call: &Call) -> Result<Value> {
    follow(call, |run, path| run.exists(path)).map(Value::from)
}

fn found(call: &Call) -> Result<Vec<Json>> {
    let (mut all, mut bytes) = (Vec::new(), 0);
    let mut keep = |item: &Json| {
        bytes += item.paid_size()?;
        check_size(bytes)?;
        all.push(item.clone());
        Ok(())
    };
    follow(call, |run, path| run.each(path, &mut keep))?;
    Ok(all)
}

fn matches(call: &Call) -> Result<Value> {
    match found(call)?[..] {
        [Json::Bool(truth)] => Ok(truth.into()),
        [Json::Null] => Ok(Value::Null),
        _ if is_silent(call) => Ok(Value::Null),
        _ => Err(SqlError::new(SqlState(*b"22038"), "single boolean result is expected")),
    }
}
