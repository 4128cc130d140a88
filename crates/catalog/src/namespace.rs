//! Schemas, and how a name finds something in one.
//!
//! A session's `search_path` becomes a list of oids when a statement is planned, and a plan is good for that list
//! alone. What the catalog keeps as text must mean the same to every session, so it is read by [`STORED_PATH`].

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, fail};

use crate::{
    Catalog, Id, Name, Relation, Table,
    temporary::{Hold, PG_TEMP},
};

/// What a client calls the database that it connected to, when it speaks of it as a schema.
pub const PUBLIC: &str = "public";

/// The oids that PostgreSQL gives these.
pub const PUBLIC_ID: Id = 2200;
pub const PG_CATALOG_ID: Id = 11;
pub const INFORMATION_SCHEMA_ID: Id = 13_207;
pub const SYSTEM_SCHEMAS: [(Id, &str); 2] =
    [(PG_CATALOG_ID, "pg_catalog"), (INFORMATION_SCHEMA_ID, "information_schema")];

/// In a stored definition, whatever is in another schema has been qualified.
pub const STORED_PATH: &[Id] = &[PUBLIC_ID];

/// The schemas of a search path that exist.
pub type Path = Cow<'static, [Id]>;

/// What PostgreSQL calls a schema. Here a `Schema` is all of a database's definitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Namespace {
    pub id: Id,
    pub name: String,
    pub comment: Option<String>,
    /// Set if it holds a session's [temporary tables](crate::temporary).
    pub holder: Option<Hold>,
}

impl Namespace {
    pub fn public() -> Self {
        Self {
            id: PUBLIC_ID,
            name: PUBLIC.into(),
            comment: Some("standard public schema".into()),
            holder: None,
        }
    }
}

impl Catalog {
    /// The system's schemas, and then the database's own.
    pub fn all_schemas(&self) -> impl Iterator<Item = (Id, &str)> {
        SYSTEM_SCHEMAS.into_iter().chain(self.schemas.iter().map(|schema| (schema.id, &*schema.name)))
    }

    pub fn find_schema(&self, name: &str) -> Option<Id> {
        self.all_schemas().inspect(|_| account::charge(1)).find(|(_, own)| *own == name).map(|(id, _)| id)
    }

    pub fn schema(&self, name: &str) -> Result<Id> {
        self.find_schema(name).map_or_else(|| no_schema(name), Ok)
    }

    pub fn schema_name(&self, id: Id) -> Option<&str> {
        self.all_schemas().inspect(|_| account::charge(1)).find(|(own, _)| *own == id).map(|(_, name)| name)
    }

    /// What the entries of a `search_path` mean to `user`, whose session has that `temporary` schema.
    pub fn path_of(&self, names: &[impl AsRef<str>], user: &str, temporary: Option<Id>) -> Path {
        let names = || names.iter().map(AsRef::as_ref);
        let mut path = Vec::from_iter(temporary.filter(|_| names().all(|name| name != PG_TEMP)));
        let find = |name| match name {
            PG_TEMP => temporary,
            name => self
                .find_schema(if name == "$user" { user } else { name })
                .filter(|&id| !self.is_temporary(id)),
        };
        for id in names().filter_map(find) {
            path.extend((!path.contains(&id)).then_some(id));
        }
        path.into()
    }

    /// The schemas to look for a name in, in order.
    pub fn schemas_for<'p>(&self, name: &Name, path: &'p [Id]) -> Cow<'p, [Id]> {
        match &name.schema {
            Some(schema) if schema == PG_TEMP => {
                path.iter().copied().filter(|&id| self.is_temporary(id)).collect()
            }
            Some(schema) => Vec::from_iter(self.find_schema(schema)).into(),
            None => path.into(),
        }
    }

    pub fn find_in(&self, schema: Id, name: &str) -> Option<Relation<'_>> {
        let mut relations = self.relations().inspect(|_| account::charge(1));
        relations.find(|relation| relation.name() == name && relation.schema() == schema)
    }

    pub fn find(&self, name: &Name, path: &[Id]) -> Option<Relation<'_>> {
        self.schemas_for(name, path).iter().find_map(|&schema| self.find_in(schema, &name.name))
    }

    /// For a definition, which reports a missing schema as such. A query reports a missing relation.
    pub fn relation(&self, name: &Name, path: &[Id]) -> Result<Relation<'_>> {
        name.schema
            .iter()
            .filter(|schema| *schema != PG_TEMP)
            .try_for_each(|schema| self.schema(schema).map(drop))?;
        self.find(name, path).ok_or_else(|| no_relation(&name.to_string()))
    }

    pub fn table_named(&self, name: &Name, path: &[Id]) -> Result<&Table> {
        match self.relation(name, path)? {
            Relation::Table(table) => Ok(table),
            _ => fail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", name.name),
        }
    }

    /// How a stored definition names something in a schema.
    pub fn stored_name(&self, schema: Id, name: &str) -> Name {
        let schema = self.schema_name(schema).filter(|_| schema != PUBLIC_ID);
        Name { schema: schema.map(String::from), name: name.into() }
    }
}

pub fn no_relation(name: &str) -> SqlError {
    if crate::postgres::is_system_table(name) {
        let hint = "The catalogs can only be read, and docs/sql.md says which there are.";
        return SqlError::unsupported(format_args!("this use of the system table {name}"), hint);
    }
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}

pub fn no_schema<T>(name: &str) -> Result<T> {
    fail!(UNKNOWN_SCHEMA, "schema \"{name}\" does not exist")
}

impl Catalog {
    pub fn temporary_schema(&self, hold: Option<Hold>) -> Option<Id> {
        let hold = hold?;
        self.schemas.iter().find(|schema| schema.holder == Some(hold)).map(|schema| schema.id)
    }

    pub fn is_temporary(&self, id: Id) -> bool {
        account::charge(self.schemas.len() / 8);
        self.schemas.iter().any(|schema| schema.id == id && schema.holder.is_some())
    }

    /// The catalog as it would be with no sessions, and the ids of what they had.
    pub fn without_temporary(mut self) -> (Self, Vec<Id>) {
        let schemas = Vec::from_iter(self.schemas.extract_if(.., |it| it.holder.is_some()).map(|it| it.id));
        let lasts = |schema: Id| !schemas.contains(&schema);
        let tables = self.tables.iter().filter(|it| !lasts(it.schema));
        let gone: Vec<_> = (self.relations().filter(|it| !lasts(it.schema())).map(Relation::id))
            .chain(tables.flat_map(Table::constraints).map(|(id, _)| id))
            .collect();
        self.tables.retain(|it| lasts(it.schema));
        self.views.retain(|it| lasts(it.schema));
        self.sequences.retain(|it| lasts(it.schema));
        self.defined.retain(|it| lasts(it.schema));
        self.comments.retain(|(part, _)| !gone.contains(&part.relation));
        self.constraint_comments.retain(|(id, _)| !gone.contains(id));
        (self, gone)
    }

    /// The session's own among the schemas of its search path, which has no other temporary one.
    pub fn temporary_in(&self, path: &[Id]) -> Option<Id> {
        path.iter().copied().find(|&id| self.is_temporary(id))
    }

    /// For whatever is about to read or change something in `schema`, for a session whose temporary one is `own`.
    pub fn check_reachable(&self, schema: Id, own: Option<Id>) -> Result<()> {
        if own != Some(schema) && self.is_temporary(schema) {
            let message = "cannot access temporary tables of other sessions";
            let hint = "Share rows through a lasting table.";
            return Err(SqlError::new(SqlState::NOT_SUPPORTED, message).with_hint(hint));
        }
        Ok(())
    }
}
