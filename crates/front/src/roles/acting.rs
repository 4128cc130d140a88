//! SET ROLE and SET SESSION AUTHORIZATION.
//!
//! They are settings, and so follow transactions and savepoints. A setting is only a wish: whether it is granted is decided
//! again whenever it or the roles change, and while it is not, the session has no rights at all. Limits and the share of a
//! node stay those of the role that logged in.

use std::sync::Arc;

use sql::Principal;
use values::{Result, SqlError, fail};

use super::{ADMINISTRATOR, Access, Hold, Role};

/// A pool that takes a role for each transaction finds these in its node's cache.
const MOST_HELD: usize = 64;

#[derive(Clone, PartialEq, Eq)]
pub struct Wish {
    pub authorization: String,
    pub role: Option<String>,
}

/// Whom a session acts as, once it has wished for anyone.
#[derive(Default)]
pub(super) struct Acting<'a> {
    wish: Option<Arc<Wish>>,
    /// The most recently wished for is last.
    holds: Vec<Hold<'a>>,
    /// Unless it is the one that logged in. If the wish is not granted, it has no identity.
    pub role: Option<Arc<Role>>,
}

impl Role {
    /// Tells it from the other roles that have had its name.
    pub fn key(&self) -> u64 {
        self.as_principal().map_or(0, |principal| principal.key)
    }

    pub(super) fn as_principal(&self) -> Option<Arc<Principal>> {
        (*self.name != *ADMINISTRATOR).then(|| Arc::new(self.principal.clone()))
    }
}

impl Access<'_> {
    /// Whether [`Access::follow`] has nothing to do.
    pub fn follows(&self, wish: &Option<Arc<Wish>>) -> bool {
        self.acting.as_ref().and_then(|it| it.wish.as_ref()) == wish.as_ref()
    }

    pub async fn follow(&mut self, wish: Option<Arc<Wish>>) -> Result<()> {
        let (roles, acting) = (self.hold.roles, self.acting.get_or_insert_default());
        for name in wish.iter().flat_map(|wish| [&wish.authorization].into_iter().chain(&wish.role)) {
            let hold = roles.hold(name);
            acting.holds.retain(|earlier| *earlier.name != **name);
            acting.holds.push(hold);
        }
        acting.holds.drain(..acting.holds.len().saturating_sub(MOST_HELD));
        let is_unread = acting.holds.iter().rev().take(2).any(Hold::is_unread);
        acting.wish = wish;
        let read = if is_unread { roles.confirm().await } else { Ok(()) };
        if self.grant_wish().is_err() && read.is_ok() {
            // The membership may be newer than what we know of it.
            roles.catch_up().await;
            self.take_role();
        }
        read.and(self.grant_wish())
    }

    pub(super) fn grant_wish(&mut self) -> Result<()> {
        let Some(acting) = &mut self.acting else { return Ok(()) };
        let chosen = acting.choose(&self.role, self.is_itself);
        let role = chosen.clone().unwrap_or_else(|_| Arc::new(Role::unknown("none".into())));
        self.principal = role.as_principal();
        acting.role = (chosen.is_err() || role.name != self.role.name).then_some(role);
        chosen.map(drop)
    }
}

impl Acting<'_> {
    fn choose(&self, own: &Arc<Role>, is_itself: bool) -> Result<Arc<Role>> {
        let Some(Wish { authorization, role }) = self.wish.as_deref() else { return Ok(own.clone()) };
        let find = |name: &str| {
            let held = self.holds.iter().rfind(|hold| *hold.name == *name).map(Hold::role);
            match held.filter(|role| name == ADMINISTRATOR || !role.identity.is_empty()) {
                Some(role) => Ok(role),
                None => fail!(INVALID_PARAMETER, "role \"{name}\" does not exist"),
            }
        };
        let session = match **authorization == *own.name {
            true if is_itself => own.clone(),
            false if is_itself && own.is_administrator() => find(authorization)?,
            _ => fail!(INSUFFICIENT_PRIVILEGE, "permission denied to set session authorization"),
        };
        let Some(name) = role.as_ref().filter(|name| ***name != *session.name) else { return Ok(session) };
        if !session.is_administrator() && !session.principal.groups.iter().any(|group| group.name == *name) {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied to set role \"{name}\"");
        }
        match find(name)? {
            role if role.is_administrator() && !own.is_administrator() => {
                Err(SqlError::unsupported("becoming a superuser by SET ROLE", "Log in as that role."))
            }
            role => Ok(role),
        }
    }
}
