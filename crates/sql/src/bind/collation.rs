//! COLLATE. Every collation that we take sorts by bytes, so it changes no order. But "C" and its synonyms
//! also know no letters beyond ASCII, which our functions cannot be told.

use sqlparser::ast::{Expr, ObjectName};
use values::{Category, Result, fail};

use super::{Binder, Typed};
use crate::syntax::{self, refuse};

/// The functions and operators that ask what is a letter, or of which case.
const KNOW_LETTERS: [&str; 10] =
    ["upper", "lower", "initcap", "~~*", "!~~*", "~", "!~", "~*", "!~*", "substring"];

#[derive(Clone, Copy, PartialEq)]
pub enum Collation {
    Default,
    C,
    Posix,
    UcsBasic,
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

/// The collation that values which meet in one expression hand on to it.
pub fn common(values: &[Typed]) -> Result<Option<Collation>> {
    let mut collations = values.iter().filter_map(|value| value.collation);
    let first = collations.next();
    if collations.any(|other| Some(other) != first) { refuse("mixing two collations") } else { Ok(first) }
}

pub fn check_call(name: &str, arguments: &[Typed]) -> Result<()> {
    let is_ascii = common(arguments)?.is_some_and(|collation| collation != Collation::Default);
    let counts_characters = name == "substring" && arguments.iter().any(|value| value.ty.is_integer());
    if is_ascii && !counts_characters && (KNOW_LETTERS.contains(&name) || name.starts_with("regexp_")) {
        return refuse(format_args!("{name} under collation \"C\""));
    }
    Ok(())
}

pub fn is_collatable(ty: values::Type) -> bool {
    matches!(ty.element().unwrap_or(ty).category(), Category::String | Category::Unknown)
}

impl Binder<'_> {
    pub(super) fn collate(&mut self, expr: &Expr, collation: &ObjectName) -> Result<Typed> {
        let value = self.expression(expr)?;
        if !is_collatable(value.ty) {
            fail!(DATATYPE_MISMATCH, "collations are not supported by type {}", value.ty);
        }
        Ok(Typed { collation: Some(named(collation)?), ..value })
    }
}
