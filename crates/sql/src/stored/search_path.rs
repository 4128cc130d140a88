//! A function's own `search_path`.
//!
//! It is a SET clause like any other: a list of names, which are looked up at each call. So it follows a swap of
//! schemas, and has the session's temporary tables where PostgreSQL does.
//!
//! Format 12 kept the schemas' ids instead, and forgot whether `pg_temp` was among them. Such a definer function looks there
//! last, so that no caller's table can stand in for its own. Any other is refused where the order would matter.

use std::borrow::Cow;

use catalog::{Catalog, Id, namespace::Path, objects::Body, routine::Function, temporary::PG_TEMP};
use values::{Result, SqlError, quote_identifier};

use crate::scan::split_names;

pub const SEARCH_PATH: &str = "search_path";

fn spell<'n>(names: impl IntoIterator<Item = &'n str>) -> String {
    let list = names.into_iter().map(quote_identifier).reduce(|list, next| format!("{list}, {next}"));
    list.unwrap_or_else(|| quote_identifier(""))
}

pub fn has_own_path(function: &Function) -> bool {
    function.path_ids.is_some() || function.settings.iter().any(|(name, _)| name == SEARCH_PATH)
}

/// Each of its SET clauses, with the value as SHOW would give it.
pub fn clauses<'f>(
    catalog: &Catalog,
    function: &'f Function,
) -> impl Iterator<Item = (&'f str, Cow<'f, str>)> + use<'f> {
    let has_names = function.settings.iter().any(|(name, _)| name == SEARCH_PATH);
    let by_ids = function.path_ids.as_ref().filter(|_| !has_names).map(|ids| {
        (
            SEARCH_PATH,
            spell(
                ids.iter()
                    .filter_map(|&id| catalog.schema_name(id))
                    .chain(function.is_security_definer.then_some(PG_TEMP)),
            )
            .into(),
        )
    });
    by_ids.into_iter().chain(function.settings.iter().map(|(name, value)| (&**name, value.into())))
}

fn names(catalog: &Catalog, function: &Function) -> Option<Vec<String>> {
    clauses(catalog, function)
        .find(|(name, _)| *name == SEARCH_PATH)
        .and_then(|(_, list)| split_names(&list, ','))
}

/// Whether its path depends on who runs it.
pub fn has_users_schema(catalog: &Catalog, function: &Function) -> bool {
    names(catalog, function).is_some_and(|all| all.iter().any(|it| it == "$user"))
}

/// Where a call by `user` looks for names, if the function has a path of its own.
pub fn own_path(
    catalog: &Catalog,
    function: &Function,
    user: &str,
    temporary: Option<Id>,
) -> Result<Option<Path>> {
    let Some(names) = names(catalog, function) else { return Ok(None) };
    let path = catalog.path_of(&names, user, temporary);
    if has_forgotten_order(function) {
        check_order_is_moot(catalog, &function.query, &path)?;
    }
    Ok(Some(path))
}

pub fn has_forgotten_order(function: &Function) -> bool {
    function.path_ids.is_some() && !function.is_security_definer
}

/// For code that runs on a path which has forgotten the place of `pg_temp`.
pub fn check_order_is_moot(catalog: &Catalog, code: &str, path: &[Id]) -> Result<()> {
    let Some(temporary) = catalog.temporary_in(path) else { return Ok(()) };
    let is_lasting =
        |name| path.iter().any(|&schema| schema != temporary && catalog.find_in(schema, name).is_some());
    let mut names = catalog.relations().filter(|it| it.schema() == temporary).map(|it| it.name());
    match names.find(|name| is_lasting(name) && code.to_lowercase().contains(&name.to_lowercase())) {
        Some(name) => Err(SqlError::unsupported(
            format_args!(
                "choosing between a temporary and a lasting \"{name}\" in a function that was stored in format 12"
            ),
            "Define the function again with CREATE OR REPLACE.",
        )),
        None => Ok(()),
    }
}

/// Gives a function these names as its path.
pub fn set_path(function: &mut Function, names: &[String]) {
    function.settings.insert(0, (SEARCH_PATH.into(), spell(names.iter().map(String::as_str))));
}

/// Comes before a schema is renamed or dropped, while ids still stand for the names that were written.
pub fn keep_paths_by_name(catalog: &mut Catalog) {
    for at in 0..catalog.defined.len() {
        let Some(function) = catalog.defined[at].as_function() else { continue };
        let all = Vec::from_iter(clauses(catalog, function).map(|(name, value)| (name.into(), value.into())));
        if let Body::Function(function) = &mut catalog.defined[at].body {
            function.settings = all;
        }
    }
}

#[cfg(test)]
mod tests {
    /// pg_dump would write `SET search_path TO`, which does not restore.
    #[test]
    fn a_path_without_a_schema_is_spelt_as_an_empty_name() {
        assert_eq!(super::spell([]), "\"\"");
    }
}
