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

mod compare;
pub(crate) mod integer;

use std::sync::LazyLock;

use crate::{
    Function, Result, SetFunction, Type,
    resolve::Table,
    routine::{Generator, Scalar},
};

type Scalars = Table<Scalar>;

pub(crate) static SCALARS: LazyLock<Scalars> = LazyLock::new(|| {
    Table::build(&[compare::add, integer::add, |table| {
        table.add("||(text, text) -> text", |call| Ok([call[0].text(), call[1].text()].concat().into()));
        table
            .add("now() -> timestamptz", |call| Ok((call.env.transaction_time - 946_684_800_000_000).into()))
            .stable();
        table
            .add("random() -> float8", |call| {
                Ok(((call.env.draw() >> 75) as f64 / (1u64 << 53) as f64).into())
            })
            .volatile();
        table.refuse("to_number(text, text) -> numeric");
    }])
});
static GENERATORS: LazyLock<Table<Generator>> = LazyLock::new(|| {
    Table::build(&[|table| {
        table.add("generate_series(int4, int4) -> int4", |call| {
            Ok(Box::new((call[0].int()..=call[1].int()).map(|n| Ok(n.into()))))
        });
    }])
});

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

pub fn is_set_function(name: &str) -> bool {
    GENERATORS.contains(name)
}

pub fn set_function(name: &str, args: &[Type]) -> Result<SetFunction> {
    GENERATORS.resolve(name, args)
}
