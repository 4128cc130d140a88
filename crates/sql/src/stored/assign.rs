//! Fitting values and rows to the types of variables and results.

use std::sync::Arc;

use catalog::{composite, objects::Declared};
use values::{Result, Type, Typmod, Value, fail};

use crate::{
    run::{Inputs, Row, Runner},
    sqlite::Connection,
    variables::{Datum, Shape},
};

pub fn convert(connection: &Connection, from: Declared, value: Value, to: Declared) -> Result<Value> {
    let fits = from.ty == to.ty && (to.typmod == Typmod::NONE || to.typmod == from.typmod);
    if to.domain.is_none() && (fits || value.is_null()) || (from == to && !value.is_null()) {
        return Ok(value);
    }
    if to.domain.is_some() {
        crate::permit::check_reach(connection, |reach, catalog| {
            catalog.domains(to.domain).iter().for_each(|(domain, _)| reach.add(domain.id, true));
        })?;
    }
    let schema = connection.context().running().schema.clone();
    let runner = Runner { connection, arguments: &[value], types: &[from.ty] };
    let converted = runner.value(&schema.conversion(from, to)?.0, Inputs::default());
    converted.map_err(|error| connection.context().error.take().unwrap_or(error))
}

/// As its type writes it, which for a boolean is not what a cast gives.
pub fn to_text(connection: &Connection, declared: Declared, value: Value) -> Result<Option<String>> {
    Ok(match crate::system::Alias::of(declared) {
        _ if value.is_null() => None,
        Some(_) => Some(convert(connection, declared, value, Declared::plain(Type::Text))?.text().into()),
        None => Some(declared.ty.to_text(&value, &connection.context().env)),
    })
}

/// A row becomes its text.
pub fn to_scalar(connection: &Connection, datum: Datum) -> Result<(Declared, Value)> {
    match datum {
        Datum::Scalar(declared, value) => Ok((declared, value)),
        Datum::Row(Some(shape), Some(row)) => {
            let field = |((_, own), value): (&(_, Declared), Value)| {
                to_text(connection, *own, value).map(Value::from)
            };
            let text =
                composite::spell(&shape.fields.iter().zip(row).map(field).collect::<Result<Vec<_>>>()?)?;
            Ok((Declared::plain(Type::Text), text))
        }
        Datum::Row(..) => Ok((Declared::plain(Type::Text), Value::Null)),
    }
}

/// Fields are matched by position. Those left over are dropped, and those lacking are NULL.
pub fn refit(connection: &Connection, from: &Arc<Shape>, row: Row, to: &Arc<Shape>) -> Result<Row> {
    if Arc::ptr_eq(from, to) {
        return Ok(row);
    }
    let mut given = from.fields.iter().map(|field| field.1).zip(row);
    let field = |(_, to): &(_, Declared)| {
        let (from, value) = given.next().unwrap_or((Declared::plain(to.ty), Value::Null));
        convert(connection, from, value, *to)
    };
    to.fields.iter().map(field).collect()
}

/// Gives a datum the type of `model`.
pub fn conform(connection: &Connection, datum: Datum, model: &Datum) -> Result<Datum> {
    Ok(match (model, datum.spread()?) {
        (Datum::Scalar(to, _), datum) => {
            let (from, value) = to_scalar(connection, datum)?;
            Datum::Scalar(*to, convert(connection, from, value, *to)?)
        }
        (Datum::Row(None, _), row @ Datum::Row(..)) => row,
        (Datum::Row(..), null) if null.is_null() => model.emptied(),
        (Datum::Row(Some(to), _), Datum::Row(Some(from), Some(row))) => {
            Datum::Row(Some(to.clone()), Some(refit(connection, &from, row, to)?))
        }
        (Datum::Row(shape, _), Datum::Scalar(from, Value::Text(text)))
            if shape.is_some() || matches!(from.ty, Type::Composite(_)) =>
        {
            let shape = shape
                .clone()
                .unwrap_or_else(|| Shape::of(&connection.context().catalog.fields(from.ty), Some(from.ty)));
            let texts = composite::split(&text)?;
            if texts.len() != shape.fields.len() {
                fail!(INVALID_TEXT, "malformed record literal: \"{text:.200}\"");
            }
            let read = |(text, (_, to)): (Option<String>, &(_, Declared))| {
                convert(connection, Declared::plain(Type::Text), text.map_or(Value::Null, Value::from), *to)
            };
            let row = texts.into_iter().zip(&shape.fields).map(read).collect::<Result<_>>()?;
            Datum::Row(Some(shape), Some(row))
        }
        (Datum::Row(Some(_), _), _) => fail!(INVALID_TEXT, "malformed record literal"),
        (Datum::Row(None, _), _) => return syntax::refuse("reading a record from a value that is no row"),
    })
}

/// What is returned as a row is not cast, but must have the types that were declared.
pub fn check_structure(given: &Shape, result: &Datum, what: &str) -> Result<()> {
    let Some(wanted) = result.columns() else { return Ok(()) };
    let differs = |(given, wanted): &(&(_, Declared), &Declared)| {
        given.1.ty != wanted.ty
            || (wanted.domain.is_none() && ![Typmod::NONE, given.1.typmod].contains(&wanted.typmod))
    };
    let detail = match given.fields.iter().zip(&wanted).zip(1..).find(|(pair, _)| differs(pair)) {
        Some(((given, wanted), at)) => {
            format!("Returned type {} does not match expected type {} in column {at}.", given.1.ty, wanted.ty)
        }
        None if given.fields.len() == wanted.len() => return Ok(()),
        None => format!(
            "Number of returned columns ({}) does not match expected column count ({}).",
            given.fields.len(),
            wanted.len()
        ),
    };
    Err(values::SqlError::new(values::SqlState::DATATYPE_MISMATCH, what).with_detail(detail))
}
