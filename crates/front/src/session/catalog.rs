//! Catalog queries that reach beyond one database.
//!
//! Each database has a catalog of its own, where PostgreSQL has one for all schemas. Tools ask for a
//! schema's tables by its name and then for their details by oid, so the first kind of query picks
//! the database and the second stays with it.

use std::sync::Arc;

use sql::{
    Statement,
    scan::{Operand, Query, Subject},
};
use values::Result;

use super::Session;
use crate::Backend;

impl<B: Backend> Session<'_, B> {
    /// The database whose catalog answers `query`, which the search path sends to `current`.
    pub(super) async fn aim_at_catalog(
        &mut self,
        query: &Query,
        statement: &mut Statement,
        current: Arc<str>,
    ) -> Result<Arc<str>> {
        if query.names.lists_databases {
            statement.databases = Some(self.visible_databases().await?.into());
        }
        let named = match &query.names.subject {
            Subject::Unsaid => self.catalog_in_use.take(),
            Subject::SearchPath => None,
            Subject::Schema(Operand::Constant(name)) => Some(name.as_str().into()),
            Subject::Schema(Operand::Parameter(index)) => {
                let name =
                    statement.arguments.iter().nth(usize::from(*index)).and_then(|argument| argument.bytes);
                name.and_then(|name| str::from_utf8(name).ok()).map(Arc::from)
            }
        };
        // A database that the role may not read is passed over just like one that is not there.
        self.catalog_in_use = match named.map(|name| if &*name == "public" { self.own.clone() } else { name })
        {
            Some(name) if self.access.check_reading(&name).is_ok() && self.backend.exists(&name).await? => {
                Some(name)
            }
            _ => None,
        };
        Ok(self.catalog_in_use.clone().unwrap_or(current))
    }

    async fn visible_databases(&mut self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        if let Some(granted) = self.access.only_databases() {
            for name in granted {
                if self.backend.exists(&name).await? {
                    names.push(name);
                }
            }
        } else {
            let limit = self.time_limit();
            let listing = std::pin::pin!(self.backend.databases(&self.cancel));
            names = self.watch.limit(limit, &self.cancel, listing).await?;
            names.retain(|name| !name.starts_with("pg_"));
        }
        Ok(names)
    }
}
