//! Which database a statement's names lead to, and what the owner must know of how they did.

use std::{pin::pin, sync::Arc};

use futures::FutureExt;
use sql::{
    Leads, Naming, PUBLIC, Reached, SessionNames, Statement,
    scan::{Query, Scanned},
};
use values::{Result, SqlError, fail};

use super::{Session, TEXT, pending::Reply, transaction::not_committed};
use crate::{Backend, Ending};

impl<B: Backend> Session<'_, B> {
    /// False on a connection to `postgres`, where a schema is a database.
    pub(super) fn sees_schemas(&self) -> bool {
        self.settings.current.sees_schemas
    }

    /// The one database that a statement names, or any of them if it [names several](super::bringing). `None` if it needs none.
    pub(super) fn named_database<'q>(&'q self, query: &'q Query) -> Result<Option<&'q Arc<str>>> {
        let settings = &self.settings.current;
        if query.names.unqualified
            && settings.database.is_none()
            && !settings.sees_schemas
            && settings.places().next().is_none()
        {
            return Err(SqlError::unsupported(
                "an unqualified name while search_path is empty",
                "Qualify the name.",
            ));
        }
        if self.is_spread(query) {
            return Ok(query.names.qualifier.as_ref().or(Some(self.current_database())));
        }
        let database = match query.names.resolve(&self.own, self.current_database()) {
            // Any will do until its [references](super::references) have been looked up.
            Err(_) if query.may_refer() => query.names.qualifier.as_ref().or(Some(self.current_database())),
            resolved => resolved?,
        };
        if query.drops_database && settings.sees_schemas && database == Some(&self.own) {
            self.check_access(|access| access.check(&self.own, query))?;
            fail!(OBJECT_IN_USE, "cannot drop the currently open database");
        }
        Ok(database)
    }

    /// On a connection to a merchant's database, a right on a schema would be one on another merchant's database.
    pub(super) fn check_schemas_are_databases(&self) -> Result<()> {
        if self.sees_schemas() {
            let hint = "Grant and revoke ON DATABASE.";
            return Err(SqlError::unsupported("a privilege on a schema inside a merchant's database", hint));
        }
        Ok(())
    }

    /// On a connection to `postgres`, `$user` is the database with the role's name, if there is one that it may read.
    /// Statements are routed without asking, so if there is, the search path does not lead where they were sent.
    pub(super) async fn heed_users_database(
        &mut self,
        database: &str,
        statement: &mut Statement,
    ) -> Result<()> {
        if !self.may_mean_users_database(database, &statement.naming) {
            return Ok(());
        }
        let (naming, user) = (&mut statement.naming, self.access.role.name.clone());
        if self.backend.exists(&user).boxed().await? {
            naming.leads = Leads::Elsewhere;
            naming.session.iter_mut().for_each(|session| session.path.insert(0, user.to_string()));
        }
        Ok(())
    }

    pub(super) fn may_mean_users_database(&self, database: &str, naming: &Naming) -> bool {
        let user = &*self.access.role.name;
        naming.reached != Reached::Directly
            && naming.leads.here()
            && !naming.sees_schemas
            && ![database, &self.own].contains(&user)
            && self.settings.current.begins_with_user()
            && self.access.check_reading(user).is_ok()
    }

    pub(super) fn naming(&self, query: &Query) -> Naming {
        let (settings, names) = (&self.settings.current, &query.names);
        let reached = match &names.qualifier {
            Some(_) => Reached::ByQualifier,
            None if names.public || settings.database.is_none() => Reached::ByConnection,
            None => Reached::BySearchPath,
        };
        let first = self.current_database();
        let is_elsewhere = |place| **first != *if place == PUBLIC { &*self.own } else { place };
        let named = names.qualifier.as_ref().or(names.public.then_some(&self.own));
        let leads = match named {
            _ if matches!(names.resolve(&self.own, first), Ok(None)) => Leads::Nowhere,
            // A portal's unqualified names were found to lead to its database when it was bound.
            Some(named) if named != first && !names.unqualified => Leads::Elsewhere,
            _ if settings.sees_schemas => Leads::Here,
            _ if settings.places().next().is_none() && !names.unqualified => Leads::Elsewhere,
            _ if settings.places().skip(1).any(is_elsewhere) => Leads::Onward,
            _ => Leads::Here,
        };
        let session = || SessionNames {
            settings: if names.reads_settings { self.all_settings() } else { Vec::new() },
            ..self.session_names(named.unwrap_or(first))
        };
        Naming {
            reached,
            sees_schemas: settings.sees_schemas,
            leads,
            schemas: names.schemas.clone(),
            manages_database: query.manages_database,
            session: (names.catalog || names.reads_settings).then(|| Box::new(session())),
        }
    }

    /// For a statement that runs here, and so cannot tell which schemas of its search path exist. Nothing may be pending.
    pub(super) async fn supply_search_path(&mut self, asker: &mut Statement) -> Result<()> {
        const ASK: &str = "SELECT unnest(current_schemas(false))";
        let Some(session) = asker.naming.session.as_mut().filter(|_| self.sees_schemas()) else {
            return Ok(());
        };
        let Some(Ok(Scanned::Query(query))) = self.scan(ASK, 0).await?.0.pop() else {
            fail!(INTERNAL, "the session could not read its own query")
        };
        let statement = self.statement(&query, query.literals.clone(), TEXT);
        let routed = self.routed(self.own.clone(), statement).await?;
        // Only a transaction that has written may have schemas of its own. Any other must not take its snapshot here,
        // before it has waited for its lock.
        let answer = if self.block.has_written {
            self.defer(routed, Reply::Kept)?;
            self.run_pending_in_passing().await?;
            self.pending.kept.take().map(|kept| *kept)
        } else {
            let limit = self.time_limit();
            let read = pin!(self.backend.whole(vec![routed], Ending::Commit, &self.cancel));
            let mut outcome = self.watch.limit(limit, &self.cancel, read).await;
            outcome.error.map(not_committed).map_or(Ok(outcome.answers.pop()), Err)?
        };
        let names = answer.iter().flat_map(|answer| answer.rows()).filter_map(|row| row.fields().next()?);
        session.path = names.map(|name| String::from_utf8_lossy(name).into()).collect();
        Ok(())
    }

    /// Without those that are costly to send.
    pub(super) fn session_names(&self, database: &str) -> SessionNames {
        let settings = &self.settings.current;
        SessionNames {
            database: self.own.clone(),
            path: settings.schemas().filter(|_| !settings.sees_schemas).map(String::from).collect(),
            privileges: self.access.privileges(database),
            settings: Vec::new(),
            drew: None,
            oids: Vec::new(),
        }
    }
}
