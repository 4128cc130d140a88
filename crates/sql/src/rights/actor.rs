//! A role, as a database knows it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Privileges;

/// Tells a role from all others, and from an earlier one of the same name.
pub type RoleKey = u64;

/// PUBLIC.
pub const EVERYONE: RoleKey = 0;
/// `postgres`, which owns whatever has no other owner.
pub const ADMINISTRATOR: RoleKey = 1;
const MISSING: RoleKey = RoleKey::MAX;

/// Any role but `postgres`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principal {
    pub name: String,
    pub key: RoleKey,
    pub is_superuser: bool,
    pub bypasses_row_security: bool,
    /// Those that it is a member of, at any remove.
    pub groups: Vec<Group>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    pub key: RoleKey,
    /// Its rights count without SET ROLE.
    pub is_inherited: bool,
}

impl Principal {
    /// `birth` differs between the roles that have had this name.
    pub fn key_of(name: &str, birth: &str) -> RoleKey {
        xxhash_rust::xxh3::xxh3_64(format!("{birth} {name}").as_bytes()).max(ADMINISTRATOR + 1)
    }
}

/// A role, with its privileges on all of one database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    /// `None` for `postgres`.
    pub role: Option<Arc<Principal>>,
    pub privileges: Privileges,
}

impl Default for Actor {
    fn default() -> Self {
        Self::ADMINISTRATOR.clone()
    }
}

impl Actor {
    pub(crate) const ADMINISTRATOR: &Self = &Self { role: None, privileges: Privileges::all() };

    /// What catalogs and dumps call any role that has been dropped. Its own name may have passed to another.
    pub const DROPPED: &str = "pg_dropped_role";
    /// A grant to it is for every role that may monitor.
    pub const MONITOR: &str = "pg_monitor";

    /// Owns the views and functions that were given to a role that does not exist. They lend no rights.
    pub const MISSING: &str = "pg_missing_role";

    pub(crate) fn missing() -> Self {
        Self::without_rights(Self::MISSING, MISSING)
    }

    pub(crate) fn is_missing(&self) -> bool {
        self.key() == MISSING
    }

    /// One that every database knows by this name, though the cluster has no such role.
    pub fn predefined(name: &str) -> Option<Self> {
        match name {
            Self::DROPPED | Self::MONITOR => Some(Self::without_rights(name, Principal::key_of(name, ""))),
            Self::MISSING => Some(Self::missing()),
            _ => None,
        }
    }

    /// A role that has nothing on the database, and is in no group.
    pub fn without_rights(name: &str, key: RoleKey) -> Self {
        let role = Principal { name: name.into(), key, ..Principal::default() };
        Self { role: Some(role.into()), privileges: Privileges::empty() }
    }

    pub fn name(&self) -> &str {
        let name = self.role.as_ref().map_or("postgres", |role| &role.name);
        if name.starts_with(Self::DROPPED) { Self::DROPPED } else { name }
    }

    pub fn dropped(name: &str, key: RoleKey) -> Self {
        Self::without_rights(&format!("{} {name}", Self::DROPPED), key)
    }

    /// The name that it has, or had before it was dropped.
    pub(crate) fn last_name(&self) -> &str {
        self.role
            .as_ref()
            .and_then(|it| it.name.strip_prefix(Self::DROPPED)?.strip_prefix(' '))
            .unwrap_or(self.name())
    }

    pub fn key(&self) -> RoleKey {
        self.role.as_ref().map_or(ADMINISTRATOR, |role| role.key)
    }

    pub(crate) fn is_superuser(&self) -> bool {
        self.role.as_ref().is_none_or(|role| role.is_superuser)
    }

    pub(crate) fn bypasses_row_security(&self) -> bool {
        self.role.as_ref().is_none_or(|role| role.is_superuser || role.bypasses_row_security)
    }

    pub(crate) fn groups(&self) -> &[Group] {
        self.role.as_ref().map_or(&[], |role| &role.groups)
    }

    /// Whether it has what is granted to that role.
    pub(crate) fn answers_to(&self, key: RoleKey) -> bool {
        [EVERYONE, self.key()].contains(&key)
            || self.groups().iter().any(|it| it.key == key && it.is_inherited)
    }

    /// Whoever may change a database's definitions counts as an owner of everything in it that is not
    /// reserved: see `define::reserved`.
    pub(crate) fn owns_database(&self) -> bool {
        self.privileges.contains(Privileges::CREATE)
    }
}
