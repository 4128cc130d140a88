//! Catalog queries that reach beyond one database.
//!
//! Each database has a catalog of its own, where PostgreSQL has one for all schemas. Tools ask for a
//! schema's tables by its name and then for their details by oid, so the first kind of query picks
//! the database, and the second goes [where its oid is from](super::oids). One that may be about several is refused.
//!
//! Which databases and roles there are is no part of any one database. The session finds that out
//! inside the client's transaction, so that it is true of the same moment, and sends it with the statement.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
};

use sql::{
    ListedDatabases, PUBLIC, Statement,
    oids::{self, Oid},
    scan::{Query, Schemas, Subject},
};
use values::{Result, SqlError};

use super::{Session, along_path::Aim, control, transaction::Status};
use crate::{
    Backend, Transaction,
    roles::{self, details::Among},
};

/// Most queries of `pg_database` want only names, and need not wait for the roles.
fn may_read_grants(template: &str) -> bool {
    let text = template.to_ascii_lowercase().replace("(*)", "");
    ["datacl", "*", "table ", "json"].iter().any(|part| text.contains(part))
}

fn two_catalogs() -> SqlError {
    SqlError::unsupported(
        "a statement that reads one database's catalogs and uses another database",
        "Use one statement for each database, and qualify its names or set search_path.",
    )
}

/// The oid of a database or a role is a hash of its name, so a number among the arguments may stand for two of these.
fn check_oids_differ<'a>(names: impl Iterator<Item = &'a String>, statement: &Statement) -> Result<()> {
    let mut named =
        BTreeMap::from_iter(statement.typed_arguments().flat_map(|it| it.numbers()).map(|it| (it, None)));
    for name in names {
        if let Some(first) = named.get_mut(&oids::of_name(name).into()).and_then(|first| first.replace(name))
        {
            let what = format!("an oid that \"{first}\" and \"{name}\" share");
            return Err(SqlError::unsupported(what, "Look for it by its name."));
        }
    }
    Ok(())
}

impl<B: Backend> Session<'_, B> {
    /// The database whose catalog answers `query`, which its names or the search path send to `routed`.
    pub(super) async fn aim_at_catalog(
        &mut self,
        query: &Query,
        statement: &mut Statement,
        routed: Arc<str>,
    ) -> Result<Aim> {
        let unsaid = Schemas::default();
        let schemas = query.names.asks_of_schemas.as_deref().unwrap_or(&unsaid);
        let (mut named, mut left_out) = (BTreeSet::new(), BTreeSet::new());
        for filter in &schemas.filters {
            if filter.is_negated() { &mut left_out } else { &mut named }
                .extend(filter.asked(&statement.arguments)?);
        }
        // A query of one schema may well leave out some of that schema's rows.
        let mut is_negated = false;
        for asked in left_out.difference(&named) {
            // Tools leave out the schemas of extensions. Where there is none of that name, that says nothing.
            is_negated = is_negated
                || !asked.is_exact
                || asked.name == PUBLIC
                || self.is_visible(&asked.name.as_str().into(), &routed).await?;
        }
        let mut is_confined = !named.is_empty();
        let mut found = None;
        for asked in named {
            let name = if asked.name == PUBLIC { self.own.clone() } else { asked.name.as_str().into() };
            // A database that the role may not read is passed over just like one that is not there.
            let is_visible = self.is_visible(&name, &routed).await?;
            if is_visible && found.replace(name.clone()).is_some_and(|earlier| earlier != name) {
                return Err(two_catalogs());
            } else if !is_visible && !asked.is_exact && self.may_mean_another(schemas, &asked.name).await? {
                return Err(asked.refusal());
            }
        }
        // Beside a merchant's own tables, a number is most likely the merchant's own.
        let is_qualified = query.names.qualifier.is_some() || query.names.public;
        let (is_named, mut unseen) = (is_confined || is_qualified, Vec::new());
        let by_oid = query.reads_only_catalog() || query.names.system_tables;
        for oid in if by_oid { query.asked_oids(statement) } else { Vec::new() } {
            let (number, name) = match oid {
                Oid::Public | Oid::Counted(_) if !query.reads_only_catalog() => continue,
                Oid::Public if is_confined => continue,
                Oid::Public => (0, Some(&self.own)),
                Oid::Moved(oid) => {
                    statement.naming.session.iter_mut().for_each(|session| session.oids.push(oid));
                    let origin = self.origins.of_moved(oid, found.as_ref().unwrap_or(&routed));
                    let asks_of_columns = query.template.contains("attnum");
                    if !is_named
                        && origin.is_some_and(|it| {
                            !self.origins.vouch_for(it, oid, *it == routed, asks_of_columns)
                        })
                    {
                        unseen.push(oid);
                    }
                    (oid, origin)
                }
                Oid::Counted(oid) => (oid, found.as_ref()),
                // The path's database may lack the extension.
                Oid::Extension(oid) => match self.origins.givers(oid).next() {
                    Some(giver) if !is_confined && query.reads_only_catalog() && !schemas.follows_path => {
                        (oid, Some(giver))
                    }
                    _ => continue,
                },
            };
            let name = name.cloned().ok_or_else(|| oids::homeless(number))?;
            if found.is_none() && self.is_visible(&name, &routed).await? {
                found = Some(name);
            } else if found != Some(name) {
                return Err(oids::homeless(number));
            }
            is_confined = true;
        }
        let has_asked_for_one = is_confined || is_qualified;
        is_confined |= schemas.follows_path;
        let may_widen =
            (is_negated || schemas.compares_unknown) && (!is_confined || schemas.has_alternatives);
        // A merchant's own table may hold the names of others.
        let may_test_name = schemas.loses_name && (schemas.may_name_other || query.names.unqualified);
        if may_widen || (may_test_name && !is_confined && !is_qualified) {
            return Err(SqlError::unsupported(
                "searching the catalogs of all databases by this condition on a schema's name",
                "Each database has its own. List them from pg_database, and compare the schema with one name.",
            ));
        }
        if let Some(database) = found.as_ref().filter(|_| !unseen.is_empty()) {
            self.check_oids_are_from(database, &unseen).await?;
        }
        if let Some(search) = &query.names.search
            && !(has_asked_for_one || self.is_dumping())
        {
            self.check_search(search, &statement.arguments, &routed).await?;
        }
        if query.effect == sql::Effect::Read {
            self.origins.note_catalog(found.as_ref().unwrap_or(&routed));
        }
        let database = found.unwrap_or_else(|| routed.clone());
        let has_read_others = self.block.has_read_other_catalogs && query.names.system_tables;
        self.block.has_read_other_catalogs |= query.names.system_tables && database != self.own;
        let reads_path_too =
            !query.reads_only_catalog() || (schemas.compares_path && schemas.has_alternatives);
        if database != routed && reads_path_too {
            return Err(two_catalogs());
        } else if self.is_dumping() && (database != routed || (has_read_others && database == self.own)) {
            let what = "reading another database's catalogs in a read-only transaction with an empty search_path, as pg_dump does,";
            return Err(SqlError::unsupported(what, "Connect to that database."));
        } else if database != routed {
            self.turn_to(&database, statement);
        }
        match query.may_test_path() || has_asked_for_one && query.may_print_names() {
            true => self.follow_path(query, statement, database, has_asked_for_one).await,
            false => Ok(Aim::One(database)),
        }
    }

    async fn is_visible(&mut self, name: &Arc<str>, routed: &Arc<str>) -> Result<bool> {
        Ok(name == routed
            || (self.access.check_reading(name).is_ok() && self.is_there(name, routed, self.as_of()).await?))
    }

    /// Such a client goes on to read whole catalogs, and would take those of `postgres` for the schema that it has found,
    /// as it would for a table that it found while it had reset the path for a moment.
    fn is_dumping(&self) -> bool {
        self.settings.current.places().next().is_none()
            && matches!(self.block.status, Status::Open)
            && self.is_read_only()
            && !self.initial.is_replication
    }

    /// Gives a statement that will run on `database` what it reads of other databases and of roles:
    /// the rows of `pg_database` and `pg_roles`, and which entries of the search path exist.
    pub(super) async fn supply_catalogs(
        &mut self,
        query: &Query,
        statement: &mut Statement,
        database: &Arc<str>,
    ) -> Result<()> {
        if query.names.lists_roles {
            let roles = self.visible_roles(database).await?;
            check_oids_differ(roles.iter().map(|role| &role.name), statement)?;
            statement.roles = Some(roles.into());
        }
        if query.names.lists_databases {
            let only = match &query.names.subject {
                Subject::Database(name) => control::operand(name, &statement.arguments).ok().map(Arc::from),
                Subject::OwnDatabase => Some(self.own.clone()),
                // A transaction that has read the whole list cannot write, and JDBC reads it in the middle of a
                // migration. To a merchant's tools the other databases are no part of the catalogs anyway.
                _ if self.sees_schemas()
                    && matches!(self.block.status, Status::Open)
                    && !self.is_read_only() =>
                {
                    Some(self.own.clone())
                }
                _ => None,
            };
            let names = self.visible_databases(only.map(|name| vec![name]), database).await?;
            check_oids_differ(names.iter(), statement)?;
            statement.databases = ListedDatabases::Names(
                names.into_iter().map(|name| self.access.with_connection_limit(name)).collect(),
            );
        }
        self.supply_details(query, statement, database).await?;
        if let Some(session) = statement.naming.session.as_mut().filter(|_| query.names.lists_search_path) {
            let needs_no_check =
                |name: &str| [PUBLIC, "pg_catalog", "information_schema", database].contains(&name);
            let others = session.path.iter().filter(|name| !needs_no_check(name));
            let found = self
                .visible_databases(Some(others.map(|name| name.as_str().into()).collect()), database)
                .await?;
            session.path.retain(|name| needs_no_check(name) || found.contains(name));
        }
        Ok(())
    }

    /// The grants on the databases that have been listed, and the stored settings, if the statement may read them.
    async fn supply_details(
        &mut self,
        query: &Query,
        statement: &mut Statement,
        beside: &Arc<str>,
    ) -> Result<()> {
        let names = statement.databases.names().cloned();
        let grants = match names.as_deref().filter(|_| may_read_grants(&query.template)) {
            None | Some([]) => Among::None,
            Some([(only, _)]) => Among::One(only.clone()),
            Some(_) => Among::All,
        };
        let settings = match (query.names.lists_stored_settings, self.sees_schemas()) {
            (false, _) => Among::None,
            (true, true) => Among::One(self.own.to_string()),
            (true, false) => Among::All,
        };
        let (asked, is_dump) = ([grants, settings], self.is_dumping());
        let details = if asked == [Among::None, Among::None] {
            return Ok(());
        } else if !self.may_administer()? {
            self.access.own_details(&asked, is_dump)
        } else if self.is_there(&roles::ROLES_DATABASE.into(), beside, None).await? {
            self.run_pending_in_passing().await?;
            let limit = self.block.sent_time.and(self.time_limit()).limit();
            let transaction = self.block.interactive.get_or_insert_with(|| self.backend.begin());
            self.watch
                .limit(
                    limit,
                    &self.cancel,
                    pin!(roles::details::read(transaction, &asked, is_dump, &self.cancel)),
                )
                .await?
        } else {
            return Ok(());
        };
        let (databases, roles): (BTreeSet<_>, BTreeSet<_>) =
            details.settings.keys().map(|(one, other)| (one, other)).unzip();
        [databases, roles].into_iter().try_for_each(|it| check_oids_differ(it.into_iter(), statement))?;
        statement.databases = ListedDatabases::Detailed(names, details.into());
        Ok(())
    }

    /// For a database that the caller goes on to read if it is there. A transaction that has seen nothing yet
    /// will find that out for itself, so only its absence needs vouching for.
    async fn is_there(&mut self, name: &Arc<str>, otherwise: &Arc<str>, as_of: Option<i64>) -> Result<bool> {
        Ok((self.block.interactive.is_none() && as_of.is_none() && self.backend.exists(name).await?)
            || !self.databases(Some(vec![name.clone()]), otherwise, as_of).await?.is_empty())
    }

    /// Asks for the whole list only if neither the query nor the role narrows it.
    async fn visible_databases(
        &mut self,
        only: Option<Vec<Arc<str>>>,
        beside: &Arc<str>,
    ) -> Result<Vec<String>> {
        let granted = || Some(self.access.only_databases()?.into_iter().map(Arc::from).collect());
        let mut among = only.or_else(granted);
        if let Some(among) = &mut among {
            among.retain(|name| !name.starts_with("pg_") && self.access.check_reading(name).is_ok());
            // The statement finds out for itself whether its own database exists, and lists it only if so.
            if among.iter().all(|name| name == beside) {
                return Ok(among.iter().map(ToString::to_string).collect());
            }
        }
        let mut names = self.databases(among, beside, self.as_of()).await?;
        if self.access.only_databases().is_some() {
            // A name that is in the list may be another merchant's by now. If so, its grant has gone.
            self.access.confirm().await?;
            self.access.renew();
        }
        names.retain(|name| !name.starts_with("pg_") && self.access.check_reading(name).is_ok());
        Ok(names)
    }

    async fn databases(
        &mut self,
        among: Option<Vec<Arc<str>>>,
        beside: &Arc<str>,
        as_of: Option<i64>,
    ) -> Result<Vec<String>> {
        self.run_pending_in_passing().await?;
        let limit = self.block.sent_time.and(self.time_limit()).limit();
        if let Some(moment) = as_of {
            let existed = pin!(self.backend.databases_as_of(moment, among, &self.cancel));
            return self.watch.limit(limit, &self.cancel, existed).await;
        }
        let transaction = self.block.interactive.get_or_insert_with(|| self.backend.begin());
        self.watch.limit(limit, &self.cancel, pin!(transaction.databases(among, beside, &self.cancel))).await
    }

    /// A role learns of no others but its groups.
    async fn visible_roles(&mut self, beside: &Arc<str>) -> Result<Vec<sql::ListedRole>> {
        if let Some(own) = self.access.only_visible_roles() {
            return Ok(own);
        } else if !self.is_there(&roles::ROLES_DATABASE.into(), beside, None).await? {
            return Ok(Vec::new());
        }
        self.run_pending_in_passing().await?;
        let limit = self.block.sent_time.and(self.time_limit()).limit();
        let transaction = self.block.interactive.get_or_insert_with(|| self.backend.begin());
        self.watch.limit(limit, &self.cancel, pin!(roles::store::list_roles(transaction, &self.cancel))).await
    }
}
