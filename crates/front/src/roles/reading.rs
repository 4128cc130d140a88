//! Reading roles together with their groups.
//!
//! A role and all that it is a member of must be read at one moment, or it could be seen with a set of rights that it never
//! had. Its groups are not known beforehand, so it is read again with each further level of them.

use std::{collections::BTreeSet, sync::Arc};

use host::Map;
use sql::{Answer, Effect, Group, Principal, Privileges};

use super::{
    Grant, Role,
    store::{names_in, rows, statement},
};
use crate::Routed;

pub struct Reading {
    names: Vec<Arc<str>>,
    /// How many of them were asked for. The others are their groups.
    wanted: usize,
}

impl Reading {
    pub fn new(names: Vec<Arc<str>>) -> Self {
        Self { wanted: names.len(), names }
    }

    pub fn statements(&self) -> impl Iterator<Item = Routed> {
        const OF_ROLE: [&str; 3] = [
            // These two lack their last columns if nothing has changed since stored format 11.
            "SELECT * FROM roles WHERE name = $1",
            "SELECT * FROM grants WHERE role = $1",
            "SELECT database, name, value, is_ceiling FROM settings WHERE role = $1",
        ];
        self.names.iter().flat_map(|name| OF_ROLE.map(|query| statement(Effect::Read, query, &[name])))
    }

    /// `None` if the answers name further groups, so that the statements must be sent again.
    pub fn finish(&mut self, answers: &[Answer]) -> Option<Map<Arc<str>, Arc<Role>>> {
        let read = || self.names.iter().zip(answers.as_chunks().0);
        let alone = Map::from_iter(read().map(|(name, answers)| (name.clone(), role(name, answers))));
        let groups = alone.values().flat_map(|role| &role.member_of).map(|name| Arc::from(&**name));
        let unread = BTreeSet::from_iter(groups.filter(|name| !alone.contains_key(name)));
        if !unread.is_empty() {
            self.names.extend(unread);
            return None;
        }
        let whole = |(name, answers): (&Arc<str>, _)| {
            (name.clone(), Arc::new(with_groups(role(name, answers), &alone)))
        };
        Some(read().take(self.wanted).map(whole).collect())
    }
}

fn role(name: &Arc<str>, [row, grants, settings]: &[Answer; 3]) -> Role {
    let mut role = Role::unknown(name.clone());
    if let Some(
        [_, identity, may_log_in, verifier, _, is_superuser, is_monitor, birth, inherits, bypasses, groups],
    ) = rows(row).next()
    {
        (role.identity, role.may_log_in, role.is_monitor) = (identity, may_log_in == "t", is_monitor == "t");
        (role.verifier, role.inherits, role.member_of) =
            (crate::scram::Verifier::parse(&verifier), inherits != "f", names_in(&groups));
        role.principal.key = Principal::key_of(name, &birth);
        (role.principal.is_superuser, role.principal.bypasses_row_security) =
            (is_superuser == "t", bypasses == "t");
    }
    for [_, database, writes, since, listed, connects] in rows(grants) {
        role.grants.insert(
            database,
            Grant::new(privileges(&writes, &listed, &connects), since.parse().unwrap_or(0)),
        );
    }
    for [database, name, value, is_ceiling] in rows(settings) {
        role.settings.entry(database).or_default().add(name, value, is_ceiling == "t");
    }
    role
}

/// From the columns of a row of `grants`.
pub(super) fn privileges(writes: &str, listed: &str, connects: &str) -> Privileges {
    let listed = if listed.is_empty() { "select" } else { listed };
    let held = Privileges::all().names().filter(|(name, _)| writes == "t" || listed.contains(name));
    held.map(|(_, one)| one).chain((connects == "t").then_some(Privileges::CONNECT)).collect()
}

/// The groups that a role reaches, going on from each role that `passes`.
fn reached<'r>(role: &'r Role, all: &'r Map<Arc<str>, Role>, passes: fn(&Role) -> bool) -> BTreeSet<&'r str> {
    let (mut found, mut pending) = (BTreeSet::new(), vec![role]);
    while let Some(next) = pending.pop() {
        let groups = next.member_of.iter().filter(|name| passes(next) && found.insert(name.as_str()));
        pending.extend(groups.map(|name| &all[name.as_str()]));
    }
    found
}

/// As in PostgreSQL, privileges are inherited, and attributes and settings are not.
fn with_groups(mut role: Role, all: &Map<Arc<str>, Role>) -> Role {
    let inherited = reached(&all[&role.name], all, |it| it.inherits);
    for name in reached(&all[&role.name], all, |_| true) {
        let (group, is_inherited) = (&all[name], inherited.contains(name));
        role.principal.groups.push(Group { name: name.into(), key: group.principal.key, is_inherited });
        role.is_monitor |= is_inherited && group.is_monitor;
        for (database, grant) in group.grants.iter().filter(|_| is_inherited) {
            role.grants.entry(database.clone()).or_insert_with(|| grant.clone()).privileges |=
                grant.privileges;
        }
    }
    let name = sql::Actor::MONITOR;
    let monitors = || Group { name: name.into(), key: Principal::key_of(name, ""), is_inherited: true };
    role.principal.groups.extend(role.is_monitor.then(monitors));
    role
}
