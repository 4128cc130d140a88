//! Catalog queries that reach beyond one database.
//!
//! Each database has a catalog of its own, where PostgreSQL has one for all schemas. Tools ask for a
//! schema's tables by its name and then for their details by oid, so the first kind of query picks
//! the database and the second stays with it.

use std::sync::Arc;

use sql::{
    Statement,
    scan::{Query, Subject},
};
use values::Result;

use super::{Session, control};
use crate::Backend;

impl<B: Backend> Session<'_, B> {
    /// The database whose catalog answers `query`, which the search path sends to `current`.
    pub(super) async fn aim_at_catalog(
        &mut self,
        query: &Query,
        statement: &mut Statement,
        current: Arc<str>,
    ) -> Result<Arc<str>> {
        let name = |operand| control::operand(operand, &statement.arguments).ok().map(Arc::<str>::from);
        let (named, listed) = match &query.names.subject {
            Subject::Unsaid => (self.catalog_in_use.take(), None),
            Subject::SearchPath => (None, None),
            Subject::Schema(schema) => (name(schema), None),
            Subject::Database(database) => (None, name(database)),
        };
        if query.names.lists_databases {
            statement.databases = Some(self.visible_databases(listed).await?.into());
        }
        if query.names.lists_roles {
            statement.roles = Some(self.access.visible_roles(&mut self.backend).await?.into());
        }
        self.catalog_in_use = match named.map(|name| if &*name == "public" { self.own.clone() } else { name })
        {
            Some(name) if self.is_visible(&name).await? => Some(name),
            _ => None,
        };
        Ok(self.catalog_in_use.clone().unwrap_or(current))
    }

    /// A database that the role may not read is passed over just like one that is not there.
    async fn is_visible(&mut self, database: &str) -> Result<bool> {
        Ok(self.access.check_reading(database).is_ok() && self.backend.exists(database).await?)
    }

    /// Asks for the whole list only if neither the query nor the role narrows it.
    async fn visible_databases(&mut self, only: Option<Arc<str>>) -> Result<Vec<String>> {
        let mut names = Vec::new();
        if let Some(candidates) = only.map(|name| vec![name.to_string()]).or(self.access.only_databases()) {
            for name in candidates {
                if self.is_visible(&name).await? {
                    names.push(name);
                }
            }
        } else {
            let limit = self.time_limit();
            let listing = std::pin::pin!(self.backend.databases(&self.cancel));
            names = self.watch.limit(limit, &self.cancel, listing).await?;
        }
        names.retain(|name| !name.starts_with("pg_"));
        Ok(names)
    }
}
