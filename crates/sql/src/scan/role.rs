//! CREATE, ALTER and DROP ROLE, GRANT and REVOKE, and the forms of ALTER DATABASE that are stored
//! with them. Here a right covers a whole database, or all of them. One on less is a definition in its database.

use serde::{Deserialize, Serialize};
use values::{Result, SqlError};

use super::{control, cursor::Cursor};
use crate::Privileges;

/// What kind of user of a database a role is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Right {
    Read,
    /// It has some [privilege](Privileges) besides SELECT.
    Write,
}

#[derive(Clone, PartialEq, Eq)]
pub struct RoleChange {
    pub role: String,
    pub action: RoleAction,
}

/// A database of `None` stands for all of them.
#[derive(Clone, PartialEq, Eq)]
pub enum RoleAction {
    Create,
    /// Fails unless the role exists.
    Require,
    SetPassword(Option<String>),
    SetLogin(bool),
    SetSuperuser(bool),
    /// Grants or revokes `pg_monitor`.
    SetMonitor(bool),
    SetInherit(bool),
    SetBypass(bool),
    /// Grants or revokes another role.
    SetMember {
        group: String,
        is_member: bool,
    },
    Drop,
    Grant {
        database: Option<String>,
        privileges: Privileges,
    },
    /// Revoking SELECT or CONNECT takes everything.
    Revoke {
        database: Option<String>,
        privileges: Privileges,
    },
    /// No values stands for FROM CURRENT.
    Set {
        database: Option<String>,
        name: String,
        values: Vec<String>,
    },
    /// No name stands for ALL.
    Reset {
        database: Option<String>,
        name: Option<String>,
    },
}

impl RoleChange {
    /// The role in ALTER ROLE ALL and in ALTER DATABASE. No role has this name, or the next.
    pub const EVERY_ROLE: &str = "";
    pub const CURRENT_ROLE: &str = "\0";
    /// CONNECTION LIMIT is stored like a setting of this name.
    pub const CONNECTION_LIMIT: &str = "connection limit";
}

/// Passwords stay out of logs.
impl std::fmt::Debug for RoleChange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("RoleChange").field(&self.role).finish_non_exhaustive()
    }
}

/// Roles times databases in one GRANT.
const MAX_GRANTS: usize = 10_000;

fn of(role: &str, actions: impl IntoIterator<Item = RoleAction>) -> impl Iterator<Item = RoleChange> {
    actions.into_iter().map(move |action| RoleChange { role: role.into(), action })
}

fn has(cursor: Cursor, phrases: &[&str]) -> bool {
    (0..cursor.rest.len()).any(|at| Cursor::new(cursor.text, &cursor.rest[at..]).eat_any(phrases))
}

/// Takes one of the statements about owners and rights that dumps and set-up scripts are full of, if it asks for what
/// is so already, and returns its tag. The administrator has every right, and PUBLIC has none on any database. Everyone
/// may use a type or a language, and a node of format 13 would refuse to check such a grant.
pub fn changes_nothing(cursor: &mut Cursor, sees_schemas: bool) -> Option<&'static str> {
    let starts = |phrase: &str| Cursor::new(cursor.text, cursor.rest).eat(phrase);
    let ends = |phrase: &str| {
        Cursor::new(cursor.text, &cursor.rest[cursor.rest.len().saturating_sub(2)..]).eat(phrase)
    };
    let is_on_type = || {
        (0..cursor.rest.len()).map(|at| Cursor::new(cursor.text, &cursor.rest[at..])).any(|mut rest| {
            rest.eat_any(&["on type", "on domain", "on language", "on tablespace"])
                && !rest.eat_any(&["to", "from", ",", "."])
        })
    };
    let is_on_more = || has(*cursor, &["on"]) && !is_on_objects(*cursor, sees_schemas);
    let tag = if starts("grant")
        && (ends("to postgres") && is_on_more() || is_on_type() && pages::active_format() < 14)
    {
        "GRANT"
    } else if starts("revoke") && ends("from public") && is_on_more() && !is_on_type() {
        "REVOKE"
    } else if starts("alter database") && ends("to postgres") && has(*cursor, &["owner to"]) {
        "ALTER DATABASE"
    } else {
        return None;
    };
    cursor.rest = &[];
    Some(tag)
}

/// Whether it grants or revokes inside one database. To a client of `postgres`, any schema but `public` is a database.
pub fn is_on_objects(mut cursor: Cursor, sees_schemas: bool) -> bool {
    // PUBLIC has nothing on a database, but may have on its tables.
    let is_on_schemas = |all| {
        has(all, &["on schema"]) || has(all, &["on all tables in schema"]) && !has(all, &["from public"])
    };
    cursor.eat_any(&["grant", "revoke"])
        && has(cursor, &["on"])
        && !has(cursor, &["on database", "on all databases"])
        && (sees_schemas || !is_on_schemas(cursor) || has(cursor, &["schema public"]))
}

/// The command tag and the changes. `None` if the statement is not about roles.
pub fn parse(cursor: &mut Cursor) -> Result<Option<(&'static str, Vec<RoleChange>)>> {
    let (mut changes, mut ahead) = (Vec::new(), *cursor);
    if ahead.eat_any(&["create", "alter", "drop"]) && ahead.eat_any(&["user mapping for", "user mapping if"])
    {
        return Ok(None);
    }
    let is_user = cursor.eat("create user");
    let tag = if is_user || cursor.eat_any(&["create role", "create group"]) {
        let role = name(cursor)?;
        changes.extend(of(&role, [RoleAction::Create]));
        if role == "public" || role == "none" || role.starts_with("pg_") {
            values::fail!(RESERVED_NAME, "role name \"{role}\" is reserved");
        }
        options(cursor, &role, is_user.then_some(true), &mut changes)?;
        "CREATE ROLE"
    } else if cursor.eat_any(&["alter role all", "alter user all"]) {
        let setting = setting_of_role(cursor)?.ok_or_else(|| cursor.unexpected())?;
        changes.extend(of(RoleChange::EVERY_ROLE, [setting]));
        "ALTER ROLE"
    } else if cursor.eat_any(&["alter role", "alter user"]) {
        let role = role(cursor)?;
        changes.extend(of(&role, [RoleAction::Require]));
        match setting_of_role(cursor)? {
            Some(setting) => changes.extend(of(&role, [setting])),
            None => options(cursor, &role, None, &mut changes)?,
        }
        "ALTER ROLE"
    } else if cursor.eat("alter database") {
        let database = Some(name(cursor)?);
        let action = match cursor.eat_any(&["connection limit", "with connection limit"]) {
            true => Some(connection_limit(cursor, database)?),
            false => setting(cursor, database)?,
        };
        let hint = "ALTER DATABASE takes SET, RESET and CONNECTION LIMIT.";
        let action = action.ok_or_else(|| SqlError::unsupported("this form of ALTER DATABASE", hint))?;
        changes.extend(of(RoleChange::EVERY_ROLE, [action]));
        "ALTER DATABASE"
    } else if cursor.eat_any(&["drop role", "drop user", "drop group"]) {
        let required = !cursor.eat("if exists");
        for role in cursor.list(name)? {
            changes.extend(of(&role, required.then_some(RoleAction::Require)));
            changes.extend(of(&role, [RoleAction::Drop]));
        }
        "DROP ROLE"
    } else if cursor.eat("alter group") {
        let (group, is_added) = (role(cursor)?, cursor.eat("add user"));
        if !is_added {
            cursor.expect(&["drop user"])?;
        }
        memberships(&[group], &cursor.list(role)?, is_added, &mut changes)?;
        "ALTER ROLE"
    } else if { *cursor }.eat_any(&["grant", "revoke"]) && !has(*cursor, &["on"]) {
        let is_granted = cursor.eat("grant") || !cursor.eat("revoke");
        let groups = cursor.list(name)?;
        cursor.expect(&[if is_granted { "to" } else { "from" }])?;
        memberships(&groups, &cursor.list(role)?, is_granted, &mut changes)?;
        if is_granted { "GRANT ROLE" } else { "REVOKE ROLE" }
    } else if cursor.eat("grant") {
        grants(cursor, true, &mut changes)?;
        "GRANT"
    } else if cursor.eat("revoke") {
        grants(cursor, false, &mut changes)?;
        "REVOKE"
    } else {
        return Ok(None);
    };
    Ok(Some((tag, changes)))
}

/// Where it is stored, the empty name stands for all roles or all databases.
fn name(cursor: &mut Cursor) -> Result<String> {
    match cursor.name()? {
        name if name.is_empty() => values::fail!(SYNTAX_ERROR, "zero-length delimited identifier"),
        name => Ok(name),
    }
}

fn role(cursor: &mut Cursor) -> Result<String> {
    match cursor.eat_any(&["current_user", "current_role", "session_user"]) {
        true => Ok(RoleChange::CURRENT_ROLE.into()),
        false => name(cursor),
    }
}

fn memberships(
    groups: &[String],
    members: &[String],
    is_member: bool,
    changes: &mut Vec<RoleChange>,
) -> Result<()> {
    check_count(groups.len(), members.len())?;
    for (group, member) in groups.iter().flat_map(|group| members.iter().map(move |member| (group, member))) {
        let action = match &**group {
            "pg_monitor" => RoleAction::SetMonitor(is_member),
            _ if group == "postgres" || group.starts_with("pg_") || group == RoleChange::CURRENT_ROLE => {
                let hint = "Make the role a SUPERUSER, or grant it privileges ON ALL DATABASES.";
                return Err(SqlError::unsupported("membership of this role", hint));
            }
            _ => {
                changes.extend(of(group, [RoleAction::Require]));
                RoleAction::SetMember { group: group.clone(), is_member }
            }
        };
        changes.extend(of(member, [RoleAction::Require, action]));
    }
    Ok(())
}

fn check_count(one: usize, other: usize) -> Result<()> {
    if one.saturating_mul(other) > MAX_GRANTS {
        values::fail!(LIMIT_EXCEEDED, "one statement may change at most {MAX_GRANTS} grants");
    }
    Ok(())
}

fn options(
    cursor: &mut Cursor,
    own: &str,
    mut login: Option<bool>,
    changes: &mut Vec<RoleChange>,
) -> Result<()> {
    const DEFAULTS: [&str; 3] = ["nocreatedb", "nocreaterole", "noreplication"];
    const SWITCHES: [(&str, RoleAction); 4] = [
        ("inherit", RoleAction::SetInherit(true)),
        ("noinherit", RoleAction::SetInherit(false)),
        ("bypassrls", RoleAction::SetBypass(true)),
        ("nobypassrls", RoleAction::SetBypass(false)),
    ];
    cursor.eat("with");
    let (mut password, mut limit, mut is_superuser) = (None, None, None);
    while !cursor.rest.is_empty() {
        if cursor.eat_any(&["password", "encrypted password"]) {
            password = Some(if cursor.eat("null") { None } else { Some(cursor.string()?) });
        } else if cursor.eat("login") {
            login = Some(true);
        } else if cursor.eat("nologin") {
            login = Some(false);
        } else if cursor.eat("superuser") {
            is_superuser = Some(true);
        } else if cursor.eat("nosuperuser") {
            is_superuser = Some(false);
        } else if cursor.eat("connection limit") {
            limit = Some(connection_limit(cursor, None)?);
        } else if let Some((_, action)) = SWITCHES.into_iter().find(|(word, _)| cursor.eat(word)) {
            changes.extend(of(own, [action]));
        } else if cursor.eat_any(&["in role", "in group"]) {
            memberships(&cursor.list(name)?, &[own.into()], true, changes)?;
        } else if cursor.eat_any(&["role", "user"]) {
            memberships(&[own.into()], &cursor.list(role)?, true, changes)?;
        } else if cursor.eat("replication") {
            // Any role may follow a database that it may read.
        } else if !cursor.eat_any(&DEFAULTS) {
            let option = format!("the role option {}", cursor.name()?.to_uppercase());
            let hint =
                "A role takes LOGIN, SUPERUSER, INHERIT, BYPASSRLS, IN ROLE, PASSWORD and CONNECTION LIMIT.";
            return Err(SqlError::unsupported(option, hint));
        }
    }
    let (password, login) = (password.map(RoleAction::SetPassword), login.map(RoleAction::SetLogin));
    changes.extend(of(
        own,
        [password, login, is_superuser.map(RoleAction::SetSuperuser), limit].into_iter().flatten(),
    ));
    Ok(())
}

fn connection_limit(cursor: &mut Cursor, database: Option<String>) -> Result<RoleAction> {
    cursor.eat("=");
    let name = RoleChange::CONNECTION_LIMIT.into();
    Ok(match cursor.value()? {
        none if none == "-1" => RoleAction::Reset { database, name: Some(name) },
        limit => RoleAction::Set { database, name, values: vec![limit] },
    })
}

fn setting_of_role(cursor: &mut Cursor) -> Result<Option<RoleAction>> {
    if !cursor.eat("in database") {
        return setting(cursor, None);
    }
    let database = Some(name(cursor)?);
    setting(cursor, database)?.ok_or_else(|| cursor.unexpected()).map(Some)
}

fn setting(cursor: &mut Cursor, database: Option<String>) -> Result<Option<RoleAction>> {
    if cursor.eat("reset all") {
        return Ok(Some(RoleAction::Reset { database, name: None }));
    } else if cursor.eat("reset") {
        return Ok(Some(RoleAction::Reset { database, name: Some(control::setting_name(cursor)?) }));
    } else if !cursor.eat("set") {
        return Ok(None);
    }
    let name = control::setting_name(cursor)?;
    if cursor.eat("from current") {
        return Ok(Some(RoleAction::Set { database, name, values: Vec::new() }));
    }
    cursor.eat_any(&["=", "to"]);
    Ok(Some(match cursor.eat_any(&["default", "local"]) {
        true => RoleAction::Reset { database, name: Some(name) },
        false => RoleAction::Set { database, name, values: cursor.list(Cursor::value)? },
    }))
}

fn privilege(cursor: &mut Cursor) -> Result<Privileges> {
    let mut all = Privileges::all().names().chain([("connect".into(), Privileges::CONNECT)]);
    all.find(|(name, _)| cursor.eat(name)).map(|(_, one)| one).ok_or_else(|| cursor.unexpected())
}

fn grants(cursor: &mut Cursor, grant: bool, changes: &mut Vec<RoleChange>) -> Result<()> {
    let refused = || {
        SqlError::unsupported(
            "this kind of privilege",
            "On a database, a role can have ALL, or any of CONNECT, SELECT, INSERT, UPDATE, DELETE, TRUNCATE and CREATE.",
        )
    };
    let mut privileges = match cursor.eat_any(&["all privileges", "all"]) {
        true => Privileges::all(),
        false => Privileges::from_iter(cursor.list(privilege).map_err(|_| refused())?),
    };
    if !grant && privileges.contains(Privileges::CONNECT) {
        privileges |= Privileges::SELECT;
    } else if !grant && privileges.contains(Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE) {
        // A role that is to change no row must not be left able to empty or drop the table.
        privileges |= Privileges::TRUNCATE | Privileges::CREATE | Privileges::CONNECT;
    }
    if cursor.rest.last().is_some_and(|role| role.text(cursor.text).eq_ignore_ascii_case("public")) {
        return Err(refused());
    }
    let databases = if cursor.eat("on all databases") {
        vec![None]
    } else if cursor.eat_any(&["on database", "on schema", "on all tables in schema"]) {
        cursor.list(|cursor| name(cursor).map(Some))?
    } else {
        return Err(refused());
    };
    cursor.expect(&[if grant { "to" } else { "from" }])?;
    let roles = cursor.list(role)?;
    check_count(roles.len(), databases.len())?;
    for role in roles {
        let actions = databases.iter().cloned().map(|database| match grant {
            true => RoleAction::Grant { database, privileges },
            false => RoleAction::Revoke { database, privileges },
        });
        changes.extend(of(&role, [RoleAction::Require].into_iter().chain(actions)));
    }
    Ok(())
}
