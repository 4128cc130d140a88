//! What others have revoked since an open transaction's snapshot.
//!
//! Rights are stored with the rows, so the snapshot has those of its own moment, with the transaction's own grants on top.
//! But a revoke takes effect when it commits. So a new statement is also held to what the present has taken away.

use std::sync::Arc;

use catalog::{Catalog, Id, Relation, Table, objects::Function};
use values::{Result, SqlError, SqlState};

use super::{Actor, Authority, Need, Rights, denied};
use crate::{Privileges, Settings, Statement};

/// The definitions and rights of one version of a database.
#[derive(Clone)]
pub struct Permissions {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) rights: Option<Arc<Rights>>,
}

impl Permissions {
    /// Whether it has owners or grants, which can change while the catalog stays the same.
    pub fn has_rights(&self) -> bool {
        self.rights.is_some()
    }

    pub fn has_rights_of(&self, other: &Self) -> bool {
        self.rights == other.rights
    }

    pub fn has_row_security(&self) -> bool {
        self.catalog.tables.iter().any(|table| table.has_row_security)
    }

    /// Whether a view or a SECURITY DEFINER function could show the statement's role rows that it may not read by itself.
    pub fn lends_rows_to(&self, statement: &Statement) -> bool {
        let actor = Actor { role: statement.role.clone(), privileges: statement.privileges };
        if actor.is_superuser() || actor.privileges.contains(Privileges::SELECT) {
            return false;
        }
        let rights = self.rights.as_deref().unwrap_or(Rights::NONE);
        let views = self.catalog.views.iter().filter(|it| !it.is_set("security_invoker")).map(|it| it.id);
        let functions =
            self.catalog.objects().filter(|it| it.as_function().is_some_and(Function::lends_rights));
        views.chain(functions.map(|it| it.id)).any(|id| rights.owner(id).key() != actor.key())
    }

    fn has(&self, id: Id) -> bool {
        self.catalog.find_id(id).is_some()
            || self.catalog.object(id).is_some()
            || self.catalog.schema_name(id).is_some()
    }

    fn table(&self, id: Id) -> Option<&Table> {
        if let Some(Relation::Table(table)) = self.catalog.find_id(id) { Some(table) } else { None }
    }
}

pub struct RightsChange {
    /// At the snapshot, and in the present.
    versions: [Permissions; 2],
    /// The seeds of the new statements. The earlier ones have been answered, and a replay must answer them alike.
    statements: Vec<u64>,
}

impl RightsChange {
    pub fn new(snapshot: Permissions, present: Permissions, statements: &[Statement]) -> Self {
        Self { versions: [snapshot, present], statements: statements.iter().map(|it| it.seed).collect() }
    }

    pub(crate) fn binds(&self, statement: &Statement) -> bool {
        self.statements.contains(&statement.seed)
    }

    /// PostgreSQL would have kept a DROP waiting, so an object that has been dropped is read as it was.
    pub(crate) fn check(&self, actor: &Actor, settings: Option<&Settings>, needs: &[Need]) -> Result<()> {
        let rights = self.versions.each_ref().map(|it| Some(Rights::corrected(it.rights.clone()?, settings)));
        let [then, now] =
            rights.each_ref().map(|it| Authority { actor, rights: it.as_deref().unwrap_or(Rights::NONE) });
        let [snapshot, present] = &self.versions;
        for need in needs.iter().filter(|need| snapshot.has(need.object) && present.has(need.object)) {
            if then.meets(need) && !now.meets(need) {
                return Err(denied(&snapshot.catalog, crate::permit::DENIED, need.object));
            }
            let Some((old, new)) = snapshot.table(need.object).zip(present.table(need.object)) else {
                continue;
            };
            let binding = conditions(now.through(need.through), new);
            // A new policy may speak of columns and tables that the snapshot lacks.
            if binding.is_some() && binding != conditions(then.through(need.through), old) {
                let message = format!(
                    "the row security of table \"{}\" has changed since the transaction began",
                    old.name
                );
                return Err(SqlError::new(SqlState::RETRY, message).with_hint("Run the transaction again."));
            }
        }
        Ok(())
    }
}

/// What the policies say that bind a role.
fn conditions<'t>(authority: Authority, table: &'t Table) -> Option<Vec<impl PartialEq + use<'t>>> {
    let text = |condition: &'t Option<catalog::View>| condition.as_ref().map(|it| &it.query);
    let policies = authority.policies(table)?.into_iter().map(|at| &table.policies[at]);
    Some(policies.map(|it| (it.verb, it.is_permissive, text(&it.using), text(&it.check))).collect())
}
