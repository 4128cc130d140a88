//! Index methods other than B-trees, and which operator classes they have.
//!
//! Such an index is recorded and not built. None can be unique, so it could only have made some queries faster. An
//! exclusion constraint is kept all the same, by looking for the rivals of each row.

use values::{Category, Result, Type, fail};

use super::Definer;
use crate::{
    catalog::{Id, Index, Method, Table},
    syntax::refuse,
};

/// A key's operator class unless it is the default one, and the extension that has it.
fn class(
    method: Method,
    written: Option<&str>,
    ty: Type,
) -> Result<(Option<&'static str>, Option<&'static str>)> {
    let is_text = ty.category() == Category::String;
    let is_range = ty.category() == Category::Range;
    let is_scalar = ty.is_ordered()
        && !is_range
        && !ty.is_array()
        && !matches!(ty, Type::Jsonb | Type::Citext | Type::Hstore);
    Ok(match (method, written, ty) {
        (Method::Gin, None | Some("jsonb_ops"), Type::Jsonb) => (None, None),
        (Method::Gin | Method::Gist, None, Type::Hstore) => (None, None),
        (Method::Gin, Some("jsonb_path_ops"), Type::Jsonb) => (Some("jsonb_path_ops"), None),
        (Method::Gin, None | Some("array_ops"), _) if ty.is_array() => (None, None),
        (Method::Gin, Some("gin_trgm_ops"), _) if is_text => (Some("gin_trgm_ops"), Some("pg_trgm")),
        (Method::Gist, Some("gist_trgm_ops"), _) if is_text => (Some("gist_trgm_ops"), Some("pg_trgm")),
        (Method::Gist, Some("inet_ops"), Type::Inet | Type::Cidr) => (Some("inet_ops"), None),
        (Method::Gist | Method::SpGist, None | Some("range_ops"), _) if is_range => (None, None),
        (Method::Gin, None, _) if is_scalar => (None, Some("btree_gin")),
        (Method::Gist, None, _) if is_scalar => (None, Some("btree_gist")),
        (Method::Brin, None, _) if is_scalar && !matches!(ty, Type::Bool | Type::Enum(_)) => (None, None),
        (Method::SpGist, None, Type::Text | Type::Varchar | Type::Inet | Type::Cidr) => (None, None),
        (_, None, Type::Json) => fail!(
            UNDEFINED_OBJECT,
            "data type json has no default operator class for access method \"{}\"",
            method.name()
        ),
        _ => {
            return refuse(format_args!(
                "this operator class for type {ty} in an index USING {}",
                method.name()
            ));
        }
    })
}

impl Definer<'_> {
    /// The name for the catalog.
    pub(super) fn unbuilt_class(
        &self,
        method: Method,
        written: Option<&str>,
        ty: Type,
    ) -> Result<Option<String>> {
        let (name, extension) = class(method, written, ty)?;
        if let Some(extension) = extension.filter(|name| self.catalog.extension(name).is_none()) {
            fail!(
                UNDEFINED_OBJECT,
                "type {ty} has no such operator class for access method \"{}\" without the extension {extension}",
                method.name()
            );
        }
        Ok(name.map(String::from))
    }

    pub(super) fn extensions_of(&self, table: &Table, index: &Index) -> Vec<Id> {
        let keys = self.binder().index_keys(table, index, super::STORED).unwrap_or_default();
        let of_key = |(value, key): (&crate::bind::Typed, &crate::catalog::Key)| {
            Some(
                self.catalog
                    .extension(class(index.method, key.operator_class.as_deref(), value.ty).ok()?.1?)?
                    .id,
            )
        };
        keys.iter().zip(&index.keys).filter_map(of_key).collect()
    }
}
