//! Refusing a catalog query from `postgres` whose answer would depend on other databases than the one that it reads.
//!
//! These look at the cluster apart from the client's transaction, which could not write once it had listed all databases.

use std::{pin::pin, sync::Arc};

use sql::{
    ALWAYS_THERE, Arguments, Effect, Naming, PUBLIC, Reached, SessionNames, Statement, oids,
    scan::{Schemas, Search},
};
use values::{Result, SqlError, SqlState};

use super::{Session, oids::may_have};
use crate::{Backend, Reads, Routed, Terms, Transaction, roles::ask_first};

impl<B: Backend> Session<'_, B> {
    /// For a search of all schemas that is about to read only `database`, where the search path leads.
    pub(super) async fn check_search(
        &mut self,
        search: &Search,
        arguments: &Arguments,
        database: &Arc<str>,
    ) -> Result<()> {
        let Some((relations, is_by_name)) = search.sought(arguments) else { return Ok(()) };
        let is_merchants = *database != self.own;
        let misses_merchants = if search.shows_schema {
            // A tool that has been pointed at one merchant means that one's list.
            is_by_name || search.lists_tables && !is_merchants
        } else if search.counts && is_merchants {
            is_by_name && search.lists_tables
        } else {
            // It asks about a table of this database if that has it, or if its transaction may have made it.
            let exact = Vec::from_iter(relations.iter().filter(|it| it.is_exact).map(|it| &*it.name));
            !relations.is_empty()
                && self.block.changes.is_empty()
                && !self.has_any_relation(database, &exact).await?
        };
        if misses_merchants && !self.other_databases(database).await?.is_empty() {
            return Err(SqlError::unsupported(
                "searching the catalogs of all databases",
                "Each database has its own. List them from pg_database, and compare the schema with one name, such as 'public'.",
            ));
        }
        Ok(())
    }

    /// For an inexact name that no database has. django-tenants asks whether a new tenant's is taken in any case.
    pub(super) async fn may_mean_another(&mut self, schemas: &Schemas, name: &str) -> Result<bool> {
        let is_same = |other: &str| {
            other.to_uppercase() == name.to_uppercase() || other.to_lowercase() == name.to_lowercase()
        };
        // The catalogs show a database's other schemas with a dot, and a transaction's own databases are not listed yet.
        if !schemas.filters.iter().all(|it| it.only_ignores_case())
            || name.contains('.')
            || [PUBLIC, ALWAYS_THERE].into_iter().any(is_same)
            || !self.block.changes.is_empty()
        {
            return Ok(true);
        }
        Ok(self.other_databases(&self.own.clone()).await?.iter().any(|other| is_same(other)))
    }

    /// For moved oids that lie in the range of `database`, with nothing to say that they are from there. They may have come
    /// from another, whose range overlaps it.
    pub(super) async fn check_oids_are_from(&mut self, database: &Arc<str>, unseen: &[u32]) -> Result<()> {
        for rival in self.other_databases(database).await? {
            // A range has no gaps, so the lowest stands for all.
            let Some(&oid) = unseen.iter().filter(|&&oid| may_have(&rival, oid)).min() else { continue };
            let (path, settings, drew) = Default::default();
            let (database, privileges) = (self.own.clone(), self.access.privileges(&rival));
            let session = SessionNames { database, path, privileges, settings, drew, oids: vec![oid] };
            let naming =
                Naming { reached: Reached::ByQualifier, session: Some(session.into()), ..Naming::default() };
            let mut question = Statement::new("SELECT".into(), Arguments::default(), Effect::Read);
            question.naming = naming;
            match self.ask_apart(rival.into(), question).await {
                Ok(true) => return Err(oids::homeless(oid)),
                Err(error) if error.state != SqlState::NOT_SUPPORTED => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    async fn has_any_relation(&mut self, database: &Arc<str>, names: &[&str]) -> Result<bool> {
        if names.is_empty() {
            return Ok(false);
        }
        let mut arguments = Arguments::default();
        names.iter().for_each(|name| arguments.push_string(name));
        let list = Vec::from_iter((1..=names.len()).map(|at| format!("${at}"))).join(", ");
        let query = format!("SELECT FROM pg_catalog.pg_class WHERE relname IN ({list})");
        self.ask_apart(database.clone(), Statement::new(query.into(), arguments, Effect::Read)).await
    }

    /// Whether the query gives a row.
    async fn ask_apart(&mut self, database: Arc<str>, statement: Statement) -> Result<bool> {
        let terms = Terms { reads: Reads::Leased, as_of: self.as_of(), ..self.terms(&database) };
        let limit = self.time_limit();
        let ask = pin!(ask_first(&mut self.backend, Routed { database, statement, terms }, &self.cancel));
        Ok(self.watch.limit(limit, &self.cancel, ask).await?.is_some_and(|answer| answer.count > 0))
    }

    /// The merchants' databases that the role may read, but for this one.
    async fn other_databases(&mut self, beside: &Arc<str>) -> Result<Vec<String>> {
        let mut names = match self.access.only_databases() {
            Some(granted) => granted,
            None => {
                let (limit, mut apart) = (self.time_limit(), self.backend.begin());
                self.watch
                    .limit(limit, &self.cancel, pin!(apart.databases(None, beside, &self.cancel)))
                    .await?
            }
        };
        names.retain(|name| ![ALWAYS_THERE, beside].contains(&name.as_str()) && !name.starts_with("pg_"));
        Ok(names)
    }
}
