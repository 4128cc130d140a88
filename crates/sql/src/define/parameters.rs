//! Storage parameters, as in `WITH (fillfactor = 70)`. They tune what we do not have, so they change
//! nothing. But they are checked, and kept for the catalogs to show. As in PostgreSQL, a view's CHECK OPTION is kept among them.

use values::{Result, Type, fail};

use super::{Definer, tree::Parameter};
use crate::{
    catalog::{Id, Method},
    syntax::refuse,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Holder {
    Table,
    Index(Method),
    View,
}

enum Takes {
    Boolean,
    Integer(i32),
    Percentage,
    Real,
    CheckOption,
}

fn takes(holder: Holder, name: &str) -> Option<Takes> {
    use {Holder::*, Method::*};
    Some(match (holder, name.strip_prefix("autovacuum_").ok_or(name)) {
        (Index(Gin), Err("fastupdate")) | (Index(Brin), Err("autosummarize")) => Takes::Boolean,
        (Index(Gin), Err("gin_pending_list_limit")) | (Index(Brin), Err("pages_per_range")) => {
            Takes::Integer(i32::MAX)
        }
        (Table | Index(BTree | Hash | Gist | SpGist), Err("fillfactor")) => Takes::Percentage,
        (Table, Ok("enabled") | Err("vacuum_truncate")) | (Index(BTree), Err("deduplicate_items")) => {
            Takes::Boolean
        }
        (View, Err("security_barrier" | "security_invoker")) => Takes::Boolean,
        (View, Err("check_option")) => Takes::CheckOption,
        (Table, Ok("vacuum_threshold" | "analyze_threshold")) => Takes::Integer(i32::MAX),
        (Table, Err("parallel_workers")) => Takes::Integer(1024),
        (Table, Ok("vacuum_scale_factor" | "vacuum_insert_scale_factor" | "analyze_scale_factor")) => {
            Takes::Real
        }
        _ => return None,
    })
}

impl Definer<'_> {
    /// SET or RESET, for a table, a view or an index.
    pub(super) fn alter_parameters(&mut self, id: Id, given: &[Parameter], sets: bool) -> Result<()> {
        if !sets && given.iter().any(|(_, value)| value.is_some()) {
            fail!(SYNTAX_ERROR, "RESET must not include values for parameters");
        }
        let views = self.catalog.views.iter_mut().map(|view| (view.id, Holder::View, &mut view.parameters));
        let mut all = Vec::from_iter(views);
        for table in &mut self.catalog.tables {
            all.push((table.id, Holder::Table, &mut table.parameters));
            all.extend(
                table.indexes.iter_mut().map(|it| (it.id, Holder::Index(it.method), &mut it.parameters)),
            );
        }
        for (_, holder, kept) in all.into_iter().filter(|(own, ..)| *own == id) {
            kept.retain(|old| !given.iter().any(|(name, _)| old.split('=').next() == Some(name)));
            kept.extend(checked(holder, if sets { given } else { &[] })?);
        }
        let is_invokers = |catalog: &catalog::Catalog| {
            catalog.views.iter().find(|view| view.id == id).map(|view| view.is_set("security_invoker"))
        };
        if is_invokers(&self.catalog) == Some(false)
            && (is_invokers(self.before) == Some(true) || !self.is_trusted())
        {
            self.lend_no_more_than_own(id);
        }
        self.catalog
            .views
            .iter()
            .filter(|view| view.id == id)
            .try_for_each(|view| self.check_check_option(view))
    }
}

/// As the catalog keeps them.
pub fn checked(holder: Holder, parameters: &[Parameter]) -> Result<Vec<String>> {
    let mut kept = Vec::new();
    for (at, (name, value)) in parameters.iter().enumerate() {
        let value = value.as_deref().unwrap_or("true");
        let is_boolean = Type::Bool.parse_text(value, &Default::default()).is_ok();
        let within = |low, high| value.parse().is_ok_and(|number: f64| (low..=high).contains(&number));
        let fits = match takes(holder, name) {
            // The default of old versions, which their dumps spell out.
            None if holder == Holder::Table && name == "oids" && value == "false" => continue,
            None => return refuse(format_args!("the storage parameter \"{name}\"")),
            Some(Takes::CheckOption) if value != value.to_lowercase() => {
                return refuse("check_option in capitals");
            }
            Some(Takes::CheckOption) => ["local", "cascaded"].contains(&value),
            Some(Takes::Boolean) => is_boolean,
            Some(Takes::Integer(most)) => within(0.0, most.into()),
            Some(Takes::Percentage) => within(10.0, 100.0),
            Some(Takes::Real) => within(0.0, 100.0),
        };
        if !fits {
            fail!(INVALID_PARAMETER, "invalid value for option \"{name}\": {value}");
        }
        if parameters[..at].iter().any(|(earlier, _)| earlier == name) {
            fail!(INVALID_PARAMETER, "parameter \"{name}\" specified more than once");
        }
        kept.push(format!("{name}={value}"));
    }
    Ok(kept)
}
