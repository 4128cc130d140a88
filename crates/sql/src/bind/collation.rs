//! COLLATE. Every collation that we take sorts by bytes, so it changes no order. But "C" and its synonyms
//! also know no letters beyond ASCII. Under them `upper`, `lower` and ILIKE fold only those, and whatever else
//! asks what a letter is refuses any text that has others.

use sqlparser::ast::{Expr, ObjectName};
use values::{Category, Result, Type, fail};

use super::{Binder, Typed};
use crate::{
    catalog::Column,
    syntax::{self, refuse},
};

/// The functions and operators that ask what is a letter, or of which case.
const KNOW_LETTERS: [&str; 5] = ["initcap", "~~*", "!~~*", "~*", "!~*"];
/// Those that ask only if their pattern does.
const MAY_KNOW_LETTERS: [&str; 3] = ["~", "!~", "substring"];

#[derive(Clone, Copy, PartialEq)]
pub enum Collation {
    Default,
    C,
    Posix,
    UcsBasic,
    /// One of those three, from a column's definition or from the type `name`. It gives way to a COLLATE.
    OfColumn,
    /// The same, for the two that are not "C". PostgreSQL cannot compare columns whose collations have different names.
    OfPosixColumn,
    OfUcsColumn,
}

pub fn of_column(column: &Column) -> Option<Collation> {
    column.collation.as_deref().map(of_column_named).or(of_type(column.ty))
}

/// For a value that is not computed from text.
pub fn of_type(ty: Type) -> Option<Collation> {
    (ty.element().unwrap_or(ty) == Type::Name).then_some(Collation::OfColumn)
}

/// That of a function's result.
pub fn of_result(arguments: &[Typed], ty: Type) -> Option<Collation> {
    match arguments.iter().any(|value| is_collatable(value.ty)) {
        true => strongest(arguments).filter(|_| is_collatable(ty)),
        false => of_type(ty),
    }
}

impl Typed {
    /// A column that is made to hold this value. It keeps the value's collation, or one that means the same.
    pub fn column(&self, name: String) -> Column {
        let collation = match self.collation.filter(|_| is_collatable(self.ty)) {
            None | Some(Collation::Default) => None,
            own if own == of_type(self.ty) => None,
            Some(Collation::C | Collation::OfColumn) => Some("C"),
            Some(Collation::Posix | Collation::OfPosixColumn) => Some("POSIX"),
            Some(Collation::UcsBasic | Collation::OfUcsColumn) => Some("ucs_basic"),
        };
        Column { collation: collation.map(Into::into), ..self.declared().column(name) }
    }
}

fn of_column_named(name: &str) -> Collation {
    match name {
        "POSIX" => Collation::OfPosixColumn,
        "ucs_basic" => Collation::OfUcsColumn,
        _ => Collation::OfColumn,
    }
}

fn named(collation: &ObjectName) -> Result<Collation> {
    let (schema, name) = syntax::qualified(collation)?;
    match (schema.as_deref().unwrap_or("pg_catalog"), &*name) {
        ("pg_catalog", "default") => Ok(Collation::Default),
        ("pg_catalog", "C") => Ok(Collation::C),
        ("pg_catalog", "POSIX") => Ok(Collation::Posix),
        ("pg_catalog", "ucs_basic") => Ok(Collation::UcsBasic),
        _ => refuse(format_args!("collation {collation}")),
    }
}

pub fn check_collation(collation: &ObjectName) -> Result<()> {
    named(collation).map(drop)
}

fn written(values: &[Typed]) -> impl Iterator<Item = Collation> {
    use Collation::*;
    values
        .iter()
        .filter_map(|value| value.collation)
        .filter(|it| matches!(it, Default | C | Posix | UcsBasic))
}

/// The collation that values which meet in one expression hand on to it.
pub fn strongest(values: &[Typed]) -> Option<Collation> {
    written(values).next().or_else(|| values.iter().find_map(|value| value.collation))
}

/// The same, having checked that they agree.
pub fn common(values: &[Typed]) -> Result<Option<Collation>> {
    let strongest = strongest(values);
    let differs = |other| Some(other) != strongest;
    let columns_differ =
        written(values).next().is_none() && values.iter().filter_map(|it| it.collation).any(differs);
    if columns_differ || written(values).any(differs) {
        return refuse("mixing two collations");
    }
    Ok(strongest)
}

pub fn knows_only_ascii(values: &[Typed]) -> Result<bool> {
    Ok(common(values)?.is_some_and(|collation| collation != Collation::Default))
}

/// The function that does a name's work under these arguments' collation.
pub fn variant<'n>(name: &'n str, arguments: &[Typed]) -> Result<&'n str> {
    Ok(match name {
        "upper" if knows_only_ascii(arguments)? => "ascii_upper",
        "lower" if knows_only_ascii(arguments)? => "ascii_lower",
        _ => name,
    })
}

pub fn is_collatable(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty).category(), Category::String | Category::Unknown)
}

impl Binder<'_> {
    /// Makes a call fail on any text for which the collation could change its result.
    pub(super) fn guard_letters(&mut self, name: &str, mut arguments: Vec<Typed>) -> Result<Vec<Typed>> {
        let is_text = |value: &Typed| value.ty.category() == Category::String;
        if !knows_only_ascii(&arguments)? {
            return Ok(arguments);
        }
        if MAY_KNOW_LETTERS.contains(&name) && arguments.iter().all(is_text) {
            arguments[0] = self.function("only_ascii", arguments[..2].to_vec())?;
        } else if KNOW_LETTERS.contains(&name) || name.starts_with("regexp_") {
            for argument in arguments.iter_mut().take(2).filter(|value| is_text(value)) {
                *argument = self.function("only_ascii", vec![argument.clone()])?;
            }
        }
        Ok(arguments)
    }

    pub(super) fn collate(&mut self, expr: &Expr, collation: &ObjectName) -> Result<Typed> {
        let value = self.expression(expr)?;
        if !is_collatable(value.ty) {
            fail!(DATATYPE_MISMATCH, "collations are not supported by type {}", value.ty);
        }
        Ok(Typed { collation: Some(named(collation)?), ..value })
    }
}
