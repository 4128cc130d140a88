//! CREATE, ALTER and DROP ROLE, GRANT and REVOKE, and the forms of ALTER DATABASE that are stored
//! with them. A right covers a whole database, or all of them.

use serde::{Deserialize, Serialize};
use values::{Result, SqlError};

use super::{Control, control, cursor::Cursor};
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
    Drop,
    Grant {
        database: Option<String>,
        privileges: Privileges,
    },
    /// Revoking SELECT takes everything.
    Revoke {
        database: Option<String>,
        privileges: Privileges,
    },
    /// A GRANT or REVOKE on some of the objects of the client's own database. It changes nothing, and fails unless the
    /// role's right on the whole database already makes it so.
    Confirm {
        database: String,
        privileges: Privileges,
        is_granted: bool,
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

/// Takes one of the statements about owners and rights that dumps and set-up scripts are full of, if it asks for what
/// is so already, and returns its tag. The administrator has every right, PUBLIC has none on any data, and whoever may
/// use a database may use its schemas.
pub fn changes_nothing(cursor: &mut Cursor, sees_schemas: bool) -> Option<&'static str> {
    let has = |phrase: &str| {
        (0..cursor.rest.len()).any(|at| Cursor::new(cursor.text, &cursor.rest[at..]).eat(phrase))
    };
    let starts = |phrase: &str| Cursor::new(cursor.text, cursor.rest).eat(phrase);
    let ends = |phrase: &str| {
        Cursor::new(cursor.text, &cursor.rest[cursor.rest.len().saturating_sub(2)..]).eat(phrase)
    };
    let tag = if starts("grant") && has("on") && (ends("to postgres") || sees_schemas && has("on schema")) {
        "GRANT"
    } else if starts("revoke") && has("on") && ends("from public") {
        "REVOKE"
    } else if starts("alter database") && ends("to postgres") && has("owner to") {
        "ALTER DATABASE"
    } else {
        return None;
    };
    cursor.rest = &[];
    Some(tag)
}

/// A GRANT or REVOKE on tables, sequences or functions, be they those of today or of the future. The session
/// fills in the database.
pub fn on_objects(cursor: &mut Cursor) -> Result<Option<Control>> {
    let mut ahead = *cursor;
    let is_default = ahead.eat("alter default privileges");
    while is_default && ahead.eat_any(&["for role", "for user", "in schema"]) {
        ahead.list(name)?;
    }
    let is_granted = ahead.eat("grant");
    if !is_granted && (is_default || !ahead.eat("revoke")) {
        return Ok(None);
    }
    let on_object = |cursor: &mut Cursor| match () {
        () if cursor.eat_any(&["all privileges", "all"]) => Ok(Privileges::all() - Privileges::CREATE),
        () if cursor.eat("execute") => Ok(Privileges::SELECT),
        () if cursor.eat("usage") => Ok(Privileges::INSERT),
        () if cursor.eat_any(&["references", "trigger"]) => Ok(Privileges::CREATE),
        () => privilege(cursor, Privileges::all() - Privileges::CREATE),
    };
    let Some(named) = ahead.list(on_object).ok().filter(|_| ahead.eat("on")) else { return Ok(None) };
    let privileges = Privileges::from_iter(named);
    let relation = |cursor: &mut Cursor| {
        let mut written = values::quote_identifier(&name(cursor)?);
        if cursor.eat(".") {
            written = format!("{written}.{}", values::quote_identifier(&name(cursor)?));
        }
        Ok(written)
    };
    let relations = match is_default {
        true if ahead.eat_any(&["tables", "sequences", "functions"]) => Vec::new(),
        true => return Ok(None),
        false
            if ahead.eat_any(&[
                "all tables in schema",
                "all sequences in schema",
                "all functions in schema",
            ]) =>
        {
            ahead.list(name).map(|_| Vec::new())?
        }
        false => {
            ahead.eat_any(&["table", "sequence"]);
            ahead.list(relation).unwrap_or_default()
        }
    };
    let roles = ahead.eat(if is_granted { "to" } else { "from" }).then(|| ahead.list(role)).transpose()?;
    let is_plain = |roles: &Vec<String>| ahead.rest.is_empty() && !roles.iter().any(|role| role == "public");
    let Some(roles) = roles.filter(is_plain) else { return Ok(None) };
    *cursor = ahead;
    let confirm = RoleAction::Confirm { database: String::new(), privileges, is_granted };
    let changes = roles.iter().flat_map(|role| of(role, [RoleAction::Require, confirm.clone()])).collect();
    let tag = if is_granted { "GRANT" } else { "REVOKE" };
    let tag = if is_default { "ALTER DEFAULT PRIVILEGES" } else { tag };
    Ok(Some(Control::Privileges { tag, changes, relations }))
}

/// The command tag and the changes. `None` if the statement is not about roles.
pub fn parse(cursor: &mut Cursor) -> Result<Option<(&'static str, Vec<RoleChange>)>> {
    let (mut changes, mut ahead) = (Vec::new(), *cursor);
    if ahead.eat_any(&["create", "alter", "drop"]) && ahead.eat_any(&["user mapping for", "user mapping if"])
    {
        return Ok(None);
    }
    let is_user = cursor.eat("create user");
    let tag = if is_user || cursor.eat("create role") {
        let role = name(cursor)?;
        changes.extend(of(&role, [RoleAction::Create]));
        changes.extend(of(&role, options(cursor, is_user.then_some(true))?));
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
            None => changes.extend(of(&role, options(cursor, None)?)),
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
    } else if cursor.eat_any(&["drop role", "drop user"]) {
        let required = !cursor.eat("if exists");
        for role in cursor.list(name)? {
            changes.extend(of(&role, required.then_some(RoleAction::Require)));
            changes.extend(of(&role, [RoleAction::Drop]));
        }
        "DROP ROLE"
    } else if let Some(is_granted) = monitoring(cursor) {
        for role in cursor.list(role)? {
            changes.extend(of(&role, [RoleAction::Require, RoleAction::SetMonitor(is_granted)]));
        }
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

fn options(cursor: &mut Cursor, mut login: Option<bool>) -> Result<impl Iterator<Item = RoleAction> + use<>> {
    const DEFAULTS: [&str; 5] = ["nocreatedb", "nocreaterole", "noreplication", "nobypassrls", "inherit"];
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
        } else if !cursor.eat_any(&DEFAULTS) {
            let option = format!("the role option {}", cursor.name()?.to_uppercase());
            let hint = "A role takes LOGIN, SUPERUSER, PASSWORD and CONNECTION LIMIT.";
            return Err(SqlError::unsupported(option, hint));
        }
    }
    let (password, login) = (password.map(RoleAction::SetPassword), login.map(RoleAction::SetLogin));
    Ok([password, login, is_superuser.map(RoleAction::SetSuperuser), limit].into_iter().flatten())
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

/// Takes `GRANT pg_monitor TO`, for which it says true, or `REVOKE pg_monitor FROM`.
fn monitoring(cursor: &mut Cursor) -> Option<bool> {
    let mut ahead = *cursor;
    let is_granted = ahead.eat("grant");
    let is_named = (is_granted || ahead.eat("revoke")) && ahead.name().ok()? == "pg_monitor";
    (is_named && ahead.eat(if is_granted { "to" } else { "from" })).then(|| *cursor = ahead)?;
    Some(is_granted)
}

fn privilege(cursor: &mut Cursor, among: Privileges) -> Result<Privileges> {
    among.names().find(|(name, _)| cursor.eat(name)).map(|(_, one)| one).ok_or_else(|| cursor.unexpected())
}

fn grants(cursor: &mut Cursor, grant: bool, changes: &mut Vec<RoleChange>) -> Result<()> {
    let refused = || {
        SqlError::unsupported(
            "this kind of privilege",
            "GRANT and REVOKE take pg_monitor; or ALL, or any of SELECT, INSERT, UPDATE, DELETE, TRUNCATE and CREATE, \
             ON DATABASE name or ON ALL DATABASES.",
        )
    };
    let mut privileges = match cursor.eat_any(&["all privileges", "all"]) {
        true => Privileges::all(),
        false => {
            Privileges::from_iter(cursor.list(|it| privilege(it, Privileges::all())).map_err(|_| refused())?)
        }
    };
    if !grant && privileges.contains(Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE) {
        // A role that is to change no row must not be left able to empty or drop the table.
        privileges |= Privileges::TRUNCATE | Privileges::CREATE;
    }
    let (mut ahead, to_all) = (*cursor, cursor.rest.last().map(|last| last.text(cursor.text)));
    if ahead.eat_any(&["on schema public", "on all tables in schema public"])
        || to_all.is_some_and(|role| role.eq_ignore_ascii_case("public"))
    {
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
    if roles.len().saturating_mul(databases.len()) > MAX_GRANTS {
        values::fail!(LIMIT_EXCEEDED, "one statement may change at most {MAX_GRANTS} grants");
    }
    for role in roles {
        let actions = databases.iter().cloned().map(|database| match grant {
            true => RoleAction::Grant { database, privileges },
            false => RoleAction::Revoke { database, privileges },
        });
        changes.extend(of(&role, [RoleAction::Require].into_iter().chain(actions)));
    }
    Ok(())
}
