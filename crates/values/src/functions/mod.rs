//! The built-in functions and operators, one module for each family of types.
//!
//! SQL's special syntax goes by the names that PostgreSQL gives it:
//!
//! | Syntax | Name |
//! |---|---|
//! | `LIKE`, `ILIKE`, `NOT LIKE`, `NOT ILIKE` | operators `~~`, `~~*`, `!~~`, `!~~*` |
//! | `pattern ESCAPE e` | `like_escape(pattern, e)` |
//! | `x SIMILAR TO p [ESCAPE e]` | `x ~ similar_to_escape(p [, e])` |
//! | `EXTRACT(f FROM x)` | `extract('f', x)` |
//! | `x AT TIME ZONE z` | `timezone(z, x)` |
//! | `POSITION(a IN b)` | `position(b, a)` |
//! | `TRIM`, `SUBSTRING`, `OVERLAY` | `btrim`, `ltrim`, `rtrim`, `substring`, `overlay` |
//!
//! What has no name there has one here: `greatest` and `least`, `array(...)` for `ARRAY[...]`,
//! `subscript(a, i)` for `a[i]`, `slice(a, i, j)` for `a[i:j]`, and `current_date()`,
//! `localtimestamp()` and `localtime()`.

mod array;
mod automaton;
pub(crate) mod bits;
mod bytes;
pub(crate) mod compare;
mod extension;
pub(crate) mod float;
mod hstore;
pub(crate) mod integer;
mod json;
mod json_path;
mod money;
mod network;
mod number_template;
mod numeric;
mod pattern;
mod quoting;
mod range;
mod regex;
mod series;
pub(crate) mod text;
mod time;
mod unaccent;

pub use bytes::partition_hash;
pub use extension::{EXTENSIONS, Extension};
pub use quoting::quote_identifier;
pub(crate) use regex::Pattern;

use crate::{
    Function, Result, Rows, SetFunction, Type, Value,
    aggregates::AGGREGATES,
    resolve::Table,
    routine::{Generator, Scalar},
};

type Scalars = Table<Scalar>;
type Generators = Table<Generator>;

pub(crate) static SCALARS: account::Lazy<Scalars> = account::Lazy::new(|| {
    Table::build(&[
        array::add,
        bits::add,
        bytes::add,
        compare::add,
        extension::add,
        float::add,
        hstore::add,
        integer::add,
        json::add,
        json_path::add,
        money::add,
        network::add,
        number_template::add,
        numeric::add,
        pattern::add,
        quoting::add,
        range::add,
        text::add,
        time::add,
        unaccent::add,
    ])
});
static GENERATORS: account::Lazy<Generators> = account::Lazy::new(|| {
    Table::build(&[
        array::add_generators,
        hstore::add_generators,
        json::add_generators,
        json_path::add_generators,
        pattern::add_generators,
        series::add_generators,
    ])
});

fn rows(values: impl IntoIterator<Item: Into<Value>, IntoIter: Send + 'static>) -> Rows {
    Box::new(values.into_iter().map(|value| Ok(value.into())))
}

/// Every function, operator and aggregate, with `element` wherever any type will do. For tests that must
/// leave none out.
pub fn overloads(element: Type) -> impl Iterator<Item = (&'static str, Vec<Type>)> {
    SCALARS.overloads(element).chain(GENERATORS.overloads(element)).chain(AGGREGATES.overloads(element))
}

/// A prefix operator has no `left`.
pub fn operator(name: &str, left: Option<Type>, right: Type) -> Result<Function> {
    let name = if name == "!=" { "<>" } else { name };
    match left {
        Some(left) => SCALARS.resolve(name, &[left, right]),
        None => SCALARS.resolve(name, &[right]),
    }
}

pub fn function(name: &str, args: &[Type]) -> Result<Function> {
    SCALARS.resolve(name, args)
}

/// Whether every function or operator of this name gives NULL for a NULL argument.
pub fn is_strict(name: &str) -> bool {
    SCALARS.is_strict(name)
}

/// Whether it is a function that gives one value, and none of its name is volatile.
pub fn is_steady(name: &str) -> bool {
    SCALARS.is_steady(name) && !GENERATORS.contains(name) && !AGGREGATES.contains(name)
}

pub fn is_set_function(name: &str) -> bool {
    GENERATORS.contains(name)
}

pub fn set_function(name: &str, args: &[Type]) -> Result<SetFunction> {
    GENERATORS.resolve(name, args)
}
