//! A standby's transaction has the roles of the moment that it reads.
//!
//! The node's copy follows the roles by the clock, but one step of a standby may apply minutes. So a statement is checked by the
//! copy as usual, and its moment is chosen afterwards. It runs only if the copy has the same role once it has caught up with that.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use values::{Result, SqlError, SqlState};

use super::{ADMINISTRATOR, Access, Role, Roles};

/// A role as it was when a statement's rights were checked.
#[derive(Clone)]
pub struct RoleVersion(Arc<Role>);

impl PartialEq for RoleVersion {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

fn changed(role: &Role) -> SqlError {
    let message =
        format!("the transaction was not run: role \"{}\" has changed at this standby meanwhile", role.name);
    SqlError::new(SqlState::RETRY, message).with_hint("Run it again.")
}

impl RoleVersion {
    /// Fails if `earlier` has another version of this role.
    pub fn expect_among(&self, earlier: &[Self]) -> Result<()> {
        let has_changed = earlier.iter().any(|it| it.0.name == self.0.name && it != self);
        if has_changed { Err(changed(&self.0)) } else { Ok(()) }
    }
}

impl Access<'_> {
    /// The roles that its rights rest on. Those of [`ADMINISTRATOR`] never change.
    pub fn versions(&self) -> impl Iterator<Item = RoleVersion> {
        let roles = [&self.role].into_iter().chain(self.assumed());
        roles.filter(|role| *role.name != *ADMINISTRATOR).cloned().map(RoleVersion)
    }
}

impl Roles {
    /// Fails unless these, which were taken before the standby was seen to have applied `moment`, are the versions of that moment.
    pub async fn expect_as_of(&self, versions: &[RoleVersion], moment: u64) -> Result<()> {
        if !versions.is_empty() && self.has_applied.load(SeqCst) < moment {
            self.confirm().await?;
            self.has_applied.fetch_max(moment, SeqCst);
        }
        let is_replaced =
            |it: &&RoleVersion| self.held(&it.0.name).is_some_and(|held| !Arc::ptr_eq(&held, &it.0));
        versions.iter().find(is_replaced).map_or(Ok(()), |it| Err(changed(&it.0)))
    }
}
