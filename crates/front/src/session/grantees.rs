//! Looking up the roles that a statement for a database names, as in `GRANT SELECT ON invoices TO clerk`.

use std::{pin::pin, sync::Arc};

use host::Map;
use sql::{Statement, scan::Query};
use values::Result;

use super::Session;
use crate::{
    Backend, Transaction,
    roles::{Reading, Role, store},
};

impl<B: Backend> Session<'_, B> {
    /// The roles are read apart from the client's transaction, unless that has changed them. A grant to one that is
    /// dropped meanwhile is for nobody, since no later role has its key.
    pub(super) async fn supply_roles(
        &mut self,
        query: &Query,
        statement: &mut Statement,
        database: &str,
    ) -> Result<()> {
        let mut names = query.role_names(&statement.arguments);
        if names.iter().any(|name| name == "session_user") {
            names.extend(statement.settings.as_ref().map(|settings| settings.user.clone()));
        }
        let is_own = |name: &str| statement.role.as_ref().is_some_and(|role| role.name == name);
        names.retain(|name| {
            !is_own(name) && !["current_user", "current_role", "session_user"].contains(&&**name)
        });
        if names.is_empty() {
            return Ok(());
        }
        let roles = self.read_roles(&names, self.block.changes_roles).await?;
        let found = |name: String| {
            let actor = roles.get(name.as_str()).and_then(|role| self.access.may_name(role, database));
            (name, actor)
        };
        Arc::make_mut(statement.settings.get_or_insert_default()).named_roles =
            names.into_iter().map(found).collect();
        Ok(())
    }

    /// Inside the client's transaction, or apart from it.
    pub(super) async fn read_roles(
        &mut self,
        names: &[String],
        is_inside: bool,
    ) -> Result<Map<Arc<str>, Arc<Role>>> {
        let mut reading = Reading::new(names.iter().map(|name| name.as_str().into()).collect());
        loop {
            let reads = reading.statements().collect();
            let answers = if is_inside {
                self.run_pending_in_passing().await?;
                let limit = self.block.sent_time.and(self.time_limit()).limit();
                let transaction = self.block.interactive.get_or_insert_with(|| self.backend.begin());
                let run = pin!(transaction.run(reads, false, &self.cancel));
                let outcome = self.watch.limit(limit, &self.cancel, run).await;
                outcome.error.map_or(Ok(outcome.answers), Err)?
            } else {
                store::ask(&mut self.backend, reads).await?
            };
            if let Some(roles) = reading.finish(&answers) {
                return Ok(roles);
            }
        }
    }
}
