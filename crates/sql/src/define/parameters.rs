//! Storage parameters, as in `WITH (fillfactor = 70)`. They tune what we do not have, so they change
//! nothing. But they are checked, and kept for the catalogs to show.

use values::{Result, Type, fail};

use super::tree::Parameter;
use crate::{catalog::Method, syntax::refuse};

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
        (Table, Ok("vacuum_threshold" | "analyze_threshold")) => Takes::Integer(i32::MAX),
        (Table, Err("parallel_workers")) => Takes::Integer(1024),
        (Table, Ok("vacuum_scale_factor" | "vacuum_insert_scale_factor" | "analyze_scale_factor")) => {
            Takes::Real
        }
        _ => return None,
    })
}

/// Takes the named ones out of `kept`, in which each is written `name=value`.
pub fn reset(kept: &mut Vec<String>, parameters: &[Parameter]) {
    kept.retain(|old| !parameters.iter().any(|(name, _)| old.split('=').next() == Some(name)));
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
