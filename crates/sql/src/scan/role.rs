//! CREATE, ALTER and DROP ROLE, GRANT and REVOKE. A right covers a whole database, or all of them.

use values::{Result, SqlError};

use super::cursor::Cursor;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    Read,
    /// Includes reading, and changing the schema.
    Write,
}

#[derive(Clone, PartialEq, Eq)]
pub enum RoleChange {
    Create(String),
    /// Fails unless the role exists.
    Require(String),
    SetPassword(String, Option<String>),
    SetLogin(String, bool),
    Drop(String),
    /// A database of `None` stands for all of them.
    Grant {
        role: String,
        database: Option<String>,
        right: Right,
    },
    /// Revoking `Read` takes everything, and revoking `Write` leaves reading.
    Revoke {
        role: String,
        database: Option<String>,
        right: Right,
    },
}

/// Passwords stay out of logs.
impl std::fmt::Debug for RoleChange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("RoleChange").field(&self.role()).finish_non_exhaustive()
    }
}

impl RoleChange {
    pub fn role(&self) -> &str {
        match self {
            Self::Create(role) | Self::Require(role) | Self::Drop(role) => role,
            Self::SetPassword(role, _) | Self::SetLogin(role, _) => role,
            Self::Grant { role, .. } | Self::Revoke { role, .. } => role,
        }
    }
}

/// Roles times databases in one GRANT.
const MAX_GRANTS: usize = 10_000;

/// The command tag and the changes. `None` if the statement is not about roles.
pub fn parse(cursor: &mut Cursor) -> Result<Option<(&'static str, Vec<RoleChange>)>> {
    let mut changes = Vec::new();
    let is_user = cursor.eat("create user");
    let tag = if is_user || cursor.eat("create role") {
        let role = cursor.name()?;
        changes.extend([RoleChange::Create(role.clone()), RoleChange::SetLogin(role.clone(), is_user)]);
        options(cursor, &role, &mut changes)?;
        "CREATE ROLE"
    } else if cursor.eat_any(&["alter role", "alter user"]) {
        let role = cursor.name()?;
        changes.push(RoleChange::Require(role.clone()));
        options(cursor, &role, &mut changes)?;
        "ALTER ROLE"
    } else if cursor.eat_any(&["drop role", "drop user"]) {
        let required = !cursor.eat("if exists");
        for role in cursor.list(Cursor::name)? {
            changes.extend(required.then(|| RoleChange::Require(role.clone())));
            changes.push(RoleChange::Drop(role));
        }
        "DROP ROLE"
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

fn options(cursor: &mut Cursor, role: &str, changes: &mut Vec<RoleChange>) -> Result<()> {
    const DEFAULTS: [&str; 6] =
        ["nosuperuser", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls", "inherit"];
    cursor.eat("with");
    let (mut password, mut login) = (None, None);
    while !cursor.rest.is_empty() {
        if cursor.eat_any(&["password", "encrypted password"]) {
            password = Some(if cursor.eat("null") { None } else { Some(cursor.string()?) });
        } else if cursor.eat("login") {
            login = Some(true);
        } else if cursor.eat("nologin") {
            login = Some(false);
        } else if !cursor.eat_any(&DEFAULTS) {
            let option = format!("the role option {}", cursor.name()?.to_uppercase());
            return Err(SqlError::unsupported(option, "A role takes LOGIN, NOLOGIN and PASSWORD."));
        }
    }
    changes.extend(password.map(|password| RoleChange::SetPassword(role.into(), password)));
    changes.extend(login.map(|login| RoleChange::SetLogin(role.into(), login)));
    Ok(())
}

fn grants(cursor: &mut Cursor, grant: bool, changes: &mut Vec<RoleChange>) -> Result<()> {
    let refused = || {
        SqlError::unsupported(
            "this kind of privilege",
            "Use GRANT { SELECT | ALL } ON { DATABASE name | ALL DATABASES } TO role, \
             or REVOKE { ALL | INSERT, UPDATE, DELETE } ON ... FROM role.",
        )
    };
    let right = if cursor.eat_any(&["all privileges", "all", "select , insert , update , delete"]) {
        if grant { Right::Write } else { Right::Read }
    } else if cursor.eat("select") {
        Right::Read
    } else if !grant && cursor.eat("insert , update , delete") {
        Right::Write
    } else {
        return Err(refused());
    };
    let databases = if cursor.eat("on all databases") {
        vec![None]
    } else if cursor.eat_any(&["on database", "on schema", "on all tables in schema"]) {
        cursor.list(|cursor| cursor.name().map(Some))?
    } else {
        return Err(refused());
    };
    cursor.expect(&[if grant { "to" } else { "from" }])?;
    let roles = cursor.list(Cursor::name)?;
    if roles.len().saturating_mul(databases.len()) > MAX_GRANTS {
        values::fail!(LIMIT_EXCEEDED, "one statement may change at most {MAX_GRANTS} grants");
    }
    for role in roles {
        changes.push(RoleChange::Require(role.clone()));
        changes.extend(databases.iter().cloned().map(|database| match grant {
            true => RoleChange::Grant { role: role.clone(), database, right },
            false => RoleChange::Revoke { role: role.clone(), database, right },
        }));
    }
    Ok(())
}
