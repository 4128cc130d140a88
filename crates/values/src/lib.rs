//! PostgreSQL's types, values, functions and errors, with no SQL text and no storage engine.
//!
//! Everything here gives PostgreSQL 15's answer and SQLSTATE (collation C, UTF-8), or refuses with
//! 0A000. An answer depends only on the arguments and an [`Env`], so a statement can be replayed.
//!
//! A [`Value`] does not know its [`Type`]: statements are typed before they run, and the type is
//! handed in beside the value. To type an expression, ask [`operator`], [`function`],
//! [`aggregate`] or [`set_function`] for the overload that PostgreSQL would pick, then [`cast`]
//! each argument to the type that the overload wants. A literal or parameter of type
//! [`Type::Unknown`] is read with [`Type::parse_text`] instead.

mod aggregates;
mod cast;
mod cell;
mod codec;
mod env;
mod error;
mod functions;
mod halt;
mod hstore;
mod json;
mod network;
mod numeric;
mod range;
mod record;
mod resolve;
mod routine;
mod time;
mod types;
mod value;

pub use aggregates::{Accumulator, Aggregate, aggregate, is_aggregate};
pub use cast::{Coercion, can_cast, cast, common_type};
pub use cell::{Cell, Collation};
pub use codec::utf8;
pub use env::Env;
pub use error::{Details, Level, Notice, Phase, Result, SqlError, SqlState, abridged};
pub use functions::{
    EXTENSIONS, Extension, function, integer::Arithmetic, is_set_function, is_steady, is_strict, operator,
    overloads, partition_hash, quote_identifier, set_function,
};
pub use halt::{Halt, Question, Wants};
pub use numeric::{Decimal, Numeric};
pub use range::Range;
pub use record::{Record, spell_row};
pub use resolve::{choose_overload, is_builtin};
pub use routine::{Function, Native, Routine, Rows, SetFunction, Volatility, decide};
pub use time::{DateOrder, Interval, Zone};
pub use types::{Category, MAX_NAME_BYTES, Type, Typmod};
pub use value::Value;
