//! Schemas, and how a name finds something in one.
//!
//! A session's `search_path` becomes a list of oids when a statement is planned, and a plan is good for that list
//! alone. What the catalog keeps as text must mean the same to every session, so it is read by [`STORED_PATH`].

use std::{borrow::Cow, fmt};

use serde::{Deserialize, Serialize};
use values::{Result, fail, quote_identifier as quote};

use crate::{
    PUBLIC, Statement,
    advisory::Hold,
    catalog::{Catalog, Id, Relation, Table, no_relation},
    naming::no_schema,
    temporary::PG_TEMP,
};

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

/// The name of something in this database, as it was written. The scanner has removed the database's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    pub schema: Option<String>,
    pub name: String,
}

impl Name {
    pub fn plain(name: impl Into<String>) -> Self {
        Self { schema: None, name: name.into() }
    }

    /// As it is written in SQL. `Display` is for messages.
    pub fn quoted(&self) -> String {
        match &self.schema {
            Some(schema) => format!("{}.{}", quote(schema), quote(&self.name)),
            None => quote(&self.name),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(f, "{schema}."))?;
        f.write_str(&self.name)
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

    /// Where a statement's unqualified names are looked for.
    pub fn path(&self, statement: &Statement) -> Path {
        if !statement.naming.leads.here() {
            return Path::default();
        }
        let settings = statement.settings.as_deref();
        let given = settings.and_then(|settings| settings.search_path.as_deref());
        if let (None, [Namespace { id: PUBLIC_ID, name, .. }]) = (given, &self.schemas[..])
            && name == PUBLIC
        {
            return Cow::Borrowed(STORED_PATH);
        }
        let default: &[_] = if statement.naming.sees_schemas { &["$user", PUBLIC] } else { &[PUBLIC] };
        let names = given.map_or(default.to_vec(), |given| given.iter().map(String::as_str).collect());
        let user = settings.map_or("postgres", |settings| &settings.user);
        let temporary = self.temporary_schema(settings);
        let mut path = Vec::from_iter(temporary.filter(|_| !names.contains(&PG_TEMP)));
        let find = |name| match name {
            PG_TEMP => temporary,
            name => self
                .find_schema(if name == "$user" { user } else { name })
                .filter(|&id| !self.is_temporary(id)),
        };
        for id in names.into_iter().filter_map(find) {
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
