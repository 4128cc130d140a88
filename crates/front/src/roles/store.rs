//! The tables of `pg_access`, and the statements that read and change them.
//!
//! Every change takes the next generation number, and notes it in `changes` beside the role or
//! database that it concerns. So a node reads only what has changed since it last looked.

use std::sync::Arc;

use host::{Host, Map};
use sql::{
    Answer, Arguments, Effect, Format, ListedRole, Privileges, Statement,
    across::SHARED,
    scan::{RoleAction, RoleChange},
};
use values::{Result, SqlError, SqlState, Type, Value, fail};

use super::{ADMINISTRATOR, ALL, Access, ROLES_DATABASE, Reading, Role, Stored};
use crate::{
    Backend, Cancel, Ending, Routed, Terms, Transaction, audit::Change, limits::Limit, scram::Verifier,
};

const EVERY_ROLE: &str = RoleChange::EVERY_ROLE;

/// The empty name stands for all roles or all databases. A ceiling is a limit that the administrator
/// set, and is a row apart from the role's own choice, so that the role can neither replace nor reset it.
/// A grant's `since` is the generation that made it, which tells it from an earlier one on the same name.
/// `writes` says that it is of ALL. Otherwise `privileges` lists them, unless it is only of SELECT.
/// A role's `birth` is its first identity, by which databases tell it from its namesakes.
const TABLES: [&str; 12] = [
    "CREATE TABLE IF NOT EXISTS generation (id integer PRIMARY KEY, number bigint NOT NULL)",
    "INSERT INTO generation VALUES (1, 0) ON CONFLICT DO NOTHING",
    "CREATE TABLE IF NOT EXISTS changes (role text, database text, number bigint NOT NULL, \
     PRIMARY KEY (role, database))",
    "CREATE INDEX IF NOT EXISTS changes_by_number ON changes (number)",
    "CREATE TABLE IF NOT EXISTS roles (name text PRIMARY KEY, identity text NOT NULL, \
     may_log_in boolean NOT NULL DEFAULT false, verifier text, settings bigint CHECK (settings <= 64))",
    "ALTER TABLE roles ADD COLUMN IF NOT EXISTS is_superuser boolean, ADD COLUMN IF NOT EXISTS is_monitor boolean, \
     ADD COLUMN IF NOT EXISTS birth text, ADD COLUMN IF NOT EXISTS inherits boolean, \
     ADD COLUMN IF NOT EXISTS bypasses_row_security boolean, ADD COLUMN IF NOT EXISTS member_of text[]",
    "CREATE INDEX IF NOT EXISTS members ON roles (name) WHERE member_of IS NOT NULL",
    "CREATE TABLE IF NOT EXISTS grants (role text REFERENCES roles ON DELETE CASCADE, database text, \
     writes boolean NOT NULL, since bigint NOT NULL, PRIMARY KEY (role, database))",
    "ALTER TABLE grants ADD COLUMN IF NOT EXISTS privileges text[], ADD COLUMN IF NOT EXISTS connects boolean",
    "CREATE INDEX IF NOT EXISTS grants_by_database ON grants (database)",
    "CREATE TABLE IF NOT EXISTS settings (role text, database text, name text, is_ceiling boolean, \
     value text NOT NULL, PRIMARY KEY (role, database, name, is_ceiling))",
    "CREATE INDEX IF NOT EXISTS settings_by_database ON settings (database)",
];

/// What has changed since some generation.
#[derive(Default)]
pub(super) struct Changes {
    pub generation: i64,
    pub roles: Vec<Arc<str>>,
    /// With all that is set for each now.
    pub databases: Map<String, Option<Stored>>,
}

/// The changes after a generation, and these roles, all at one moment.
pub(super) async fn read(
    backend: &mut impl Backend,
    after: i64,
    names: &[Arc<str>],
) -> Result<(Changes, Map<Arc<str>, Arc<Role>>)> {
    const CHANGES: &str = "SELECT c.number, c.role, c.database, s.name, s.value FROM changes c \
        LEFT JOIN settings s ON c.role = '' AND s.role = c.role AND s.database = c.database WHERE c.number > $1";
    let mut reading = Reading::new(names.into());
    let (changed, roles) = loop {
        let reads = [statement(Effect::Read, CHANGES, &[&after.to_string()])]
            .into_iter()
            .chain(reading.statements())
            .collect();
        let answers = ask(backend, reads).await?;
        let Some((changed, of_roles)) = answers.split_first() else { return Ok(Default::default()) };
        if let Some(roles) = reading.finish(of_roles) {
            break (changed.clone(), roles);
        }
    };

    let mut changes = Changes::default();
    for [number, role, database, name, value] in rows(&changed) {
        changes.generation = changes.generation.max(number.parse().unwrap_or(0));
        if role != EVERY_ROLE {
            changes.roles.push(role.into());
            continue;
        }
        let stored = changes.databases.entry(database).or_default();
        if !name.is_empty() {
            stored.get_or_insert_default().add(name, value, true);
        }
    }
    Ok((changes, roles))
}

/// For `pg_roles`.
pub async fn list_roles(transaction: &mut impl Transaction, cancel: &Cancel) -> Result<Vec<ListedRole>> {
    const ROLES: &str = "SELECT (SELECT min(value::integer) FROM settings s \
        WHERE s.role = r.name AND s.database = '' AND s.name = $1), r.* FROM roles r ORDER BY r.name";
    let all = statement(Effect::Read, ROLES, &[Limit::Connections.name()]);
    let outcome = transaction.run(vec![all], false, cancel).await;
    let listed = |[
        limit,
        name,
        _,
        may_log_in,
        _,
        _,
        is_superuser,
        is_monitor,
        _,
        inherits,
        bypasses,
        groups,
    ]: [String; 12]| ListedRole {
        name,
        may_log_in: may_log_in == "t",
        connection_limit: limit.parse().unwrap_or(-1),
        is_superuser: is_superuser == "t",
        is_monitor: is_monitor == "t",
        inherits: inherits != "f",
        bypasses_row_security: bypasses == "t",
        member_of: names_in(&groups),
    };
    let roles = outcome.answers.iter().flat_map(rows).map(listed);
    outcome.error.map_or_else(|| Ok(roles.collect()), Err)
}

/// No answers if there has never been a role, or a row of that table.
pub async fn ask(backend: &mut impl Backend, reads: Vec<Routed>) -> Result<Vec<Answer>> {
    let outcome = backend.whole(reads, Ending::Commit, &Cancel::default()).await;
    match outcome.error.map(|error| error.state) {
        None => Ok(outcome.answers),
        Some(SqlState::UNKNOWN_DATABASE | SqlState::UNKNOWN_SCHEMA | SqlState::UNDEFINED_TABLE) => {
            Ok(Vec::new())
        }
        Some(_) => fail!(RETRY, "the roles cannot be read just now"),
    }
}

/// Rows as text, with NULL as the empty string.
pub fn rows<const N: usize>(answer: &Answer) -> impl Iterator<Item = [String; N]> {
    answer.rows().map(|row| {
        let mut fields = row.fields();
        std::array::from_fn(|_| String::from_utf8_lossy(fields.next().flatten().unwrap_or_default()).into())
    })
}

/// The elements of a `text[]`.
pub fn names_in(array: &str) -> Vec<String> {
    let parsed = Type::Array(&Type::Text).parse_text(array, &Default::default());
    parsed.iter().flat_map(Value::array).map(|name| name.text().into()).collect()
}

pub fn statement(effect: Effect, template: &str, parameters: &[&str]) -> Routed {
    let mut arguments = Arguments::default();
    for parameter in parameters {
        arguments.push_parameter(0, Format::Text, Some(parameter.as_bytes()));
    }
    let statement = Statement::new(template.into(), arguments, effect);
    Routed { database: ROLES_DATABASE.into(), statement, terms: Terms::default() }
}

fn write(template: &str, parameters: &[&str]) -> Routed {
    statement(Effect::Write, template, parameters)
}

fn flag(on: bool) -> &'static str {
    if on { "t" } else { "f" }
}

fn listed(privileges: Privileges) -> String {
    let connect = privileges.contains(Privileges::CONNECT).then(|| "connect".into());
    Vec::from_iter(privileges.names().map(|(name, _)| name).chain(connect)).join(",")
}

fn array(privileges: Privileges) -> String {
    format!("{{{}}}", listed(privileges))
}

/// The privileges of a row of `grants`.
fn held() -> String {
    format!(
        "CASE WHEN writes THEN '{}' ELSE coalesce(privileges, '{{select}}') END",
        array(Privileges::all())
    )
}

/// Adds privileges to the grants that meet a condition on `$2`, or takes them away.
fn amending(role: &str, database: &str, condition: &str, privileges: Privileges, adds: bool) -> [Routed; 2] {
    let (all, held) = (array(Privileges::all()), held());
    let amend = format!(
        "UPDATE grants SET connects = CASE WHEN 'connect' = ANY ($3::text[]) THEN $4 ELSE connects END, \
         privileges = (SELECT coalesce(array_agg(name), '{{}}') FROM unnest('{all}'::text[]) name \
         WHERE CASE WHEN name = ANY ($3::text[]) THEN $4 ELSE name = ANY ({held}) END) WHERE role = $1 AND {condition}"
    );
    let sum_up = format!("UPDATE grants SET writes = privileges @> '{all}' WHERE role = $1 AND {condition}");
    [write(&amend, &[role, database, &array(privileges), flag(adds)]), write(&sum_up, &[role, database])]
}

/// Makes the database of roles, unless it is there.
pub fn preparation() -> impl Iterator<Item = Routed> {
    let create = format!("CREATE SCHEMA IF NOT EXISTS {ROLES_DATABASE}");
    [statement(Effect::CreateDatabase, &create, &[])].into_iter().chain(TABLES.map(|table| write(table, &[])))
}

/// Fails its transaction if there has ever been a role.
pub fn still_no_roles() -> Routed {
    Routed { database: ROLES_DATABASE.into(), statement: Statement::still_absent(), terms: Terms::default() }
}

/// Fails its transaction if a superuser has just been demoted or disabled, which could otherwise undo that.
pub fn still_superuser(by: &Access) -> Option<Routed> {
    let overflows =
        "SELECT (32768 - count(*))::smallint FROM roles WHERE name = $1 AND identity = $2 AND is_superuser";
    by.role.principal.is_superuser.then(|| write(overflows, &[&by.role.name, &by.identity]))
}

/// Fails if the role owns something in the database, or has a privilege or a policy there.
pub fn still_unnamed(role: &Role, database: &Arc<str>) -> Routed {
    let has_two_rows = "SELECT (SELECT 1 UNION ALL SELECT 1 FROM pg_catalog.unnest(pg_catalog.bucketbound_roles()) note \
        WHERE pg_catalog.starts_with(note, $1))";
    Routed {
        database: database.clone(),
        ..statement(Effect::Read, has_two_rows, &[&format!("{} ", role.principal.key)])
    }
}

pub fn next_generation() -> Routed {
    write("UPDATE generation SET number = number + 1", &[])
}

/// Takes away a database's grants and settings, so that none passes to the next of its name.
pub fn forgetting(database: &str) -> [Routed; 5] {
    [
        "UPDATE changes SET number = (SELECT number FROM generation) \
         WHERE role = '' AND database = $1",
        "UPDATE changes SET number = (SELECT number FROM generation) \
         WHERE role IN (SELECT role FROM grants WHERE database = $1)",
        "UPDATE changes SET number = (SELECT number FROM generation) \
         WHERE role IN (SELECT role FROM settings WHERE database = $1 AND role <> '')",
        "DELETE FROM grants WHERE database = $1",
        "DELETE FROM settings WHERE database = $1",
    ]
    .map(|template| write(template, &[database]))
}

/// The statements that make one change, after [`next_generation`]. A setting has one value by now.
pub fn changing(host: &Host, by: &Access, RoleChange { role, action }: &RoleChange) -> Result<Vec<Routed>> {
    let identity = || format!("{:016x}", host.random());
    let mut statements = match action {
        RoleAction::Require if role == ADMINISTRATOR => return Ok(Vec::new()),
        // A missing role has to fail the transaction where it runs, before it commits.
        RoleAction::Require if by.is_administrator() => {
            return Ok(vec![write("SELECT 1 / count(*) FROM roles WHERE name = $1", &[role])]);
        }
        // So must a session that is about to be ended, or it could set its password back.
        RoleAction::Require => {
            let is_still_itself = "SELECT 1 / count(*) FROM roles WHERE name = $1 AND identity = $2";
            return Ok(vec![write(is_still_itself, &[role, &by.identity])]);
        }
        RoleAction::Create => {
            vec![write("INSERT INTO roles (name, identity, birth) VALUES ($1, $2, $2)", &[role, &identity()])]
        }
        RoleAction::SetPassword(password) => {
            let password = password.as_deref().filter(|password| !password.is_empty());
            let verifier = password.map(|password| Verifier::to_store(host, password)).transpose()?;
            let identity = if **role == *by.role.name { by.identity.clone() } else { identity() };
            let set = "UPDATE roles SET verifier = nullif($2, ''), identity = $3 WHERE name = $1";
            vec![write(set, &[role, &verifier.unwrap_or_default(), &identity])]
        }
        RoleAction::SetLogin(true) => {
            vec![write("UPDATE roles SET may_log_in = true WHERE name = $1", &[role])]
        }
        RoleAction::SetLogin(false) => {
            vec![write(
                "UPDATE roles SET may_log_in = false, identity = $2 WHERE name = $1",
                &[role, &identity()],
            )]
        }
        RoleAction::SetSuperuser(is) => {
            vec![write("UPDATE roles SET is_superuser = $2 WHERE name = $1", &[role, flag(*is)])]
        }
        RoleAction::SetMonitor(is) => {
            vec![write("UPDATE roles SET is_monitor = $2 WHERE name = $1", &[role, flag(*is)])]
        }
        RoleAction::SetInherit(does) => vec![write("UPDATE roles SET inherits = $2 WHERE name = $1", &[role, flag(*does)])],
        RoleAction::SetBypass(does) => vec![write("UPDATE roles SET bypasses_row_security = $2 WHERE name = $1", &[role, flag(*does)])],
        RoleAction::SetMember { group, is_member: false } => {
            vec![write("UPDATE roles SET member_of = array_remove(member_of, $2) WHERE name = $1", &[role, group])]
        }
        RoleAction::SetMember { group, is_member: true } => [
            "WITH RECURSIVE above (name) AS (SELECT $2::text UNION SELECT next FROM above JOIN roles USING (name), unnest(member_of) next) \
             SELECT ln(1 - count(*)) FROM above WHERE name = $1",
            "UPDATE roles SET member_of = array_append(array_remove(member_of, $2), $2) WHERE name = $1",
        ].map(|template| write(template, &[role, group])).into(),
        RoleAction::Drop => vec![
write("UPDATE roles SET member_of = array_remove(member_of, $1) WHERE member_of IS NOT NULL AND $1 = ANY (member_of)", &[role]),
            write("DELETE FROM roles WHERE name = $1", &[role]),
            write("DELETE FROM settings WHERE role = $1", &[role]),
        ],
        RoleAction::Grant { database, privileges } => {
            let (exists, database) = (database.as_deref().map(must_exist), database.as_deref().unwrap_or(ALL));
            let may_read = "SELECT sqrt(count(*) - 1) FROM grants WHERE role = $1 AND database = $2";
            let add = "INSERT INTO grants VALUES ($1, $2, false, (SELECT number FROM generation), '{}') ON CONFLICT DO NOTHING";
            let first = write(
                if privileges.intersects(Privileges::SELECT | Privileges::CONNECT) { add } else { may_read },
                &[role, database],
            );
            exists.into_iter().chain([first]).chain(amending(role, database, "database = $2", *privileges, true)).collect()
        }
        RoleAction::Revoke { database, privileges } => {
            let database = database.as_deref().unwrap_or(ALL);
            match privileges.contains(Privileges::SELECT) {
                true => vec![write(
                    "DELETE FROM grants WHERE role = $1 AND $2 IN (database, '')",
                    &[role, database],
                )],
                false => amending(role, database, "$2 IN (database, '')", *privileges, false).into(),
            }
        }
        RoleAction::Reset { database, name } => resetting(by, role, database.as_deref(), name.as_deref(), by.is_administrator()),
        RoleAction::Set { database, name, values } => {
            let chosen = super::details::chosen_limit(name);
            let (name, binds) = (chosen.unwrap_or(name), by.is_administrator() && chosen.is_none());
            let mut statements = resetting(by, role, database.as_deref(), Some(name), binds);
            let is_ceiling = flag(binds && Limit::named(name).is_some());
            let row = [role, database.as_deref().unwrap_or(ALL), name, is_ceiling, &values[0]];
            statements.push(write("INSERT INTO settings VALUES ($1, $2, $3, $4, $5)", &row));
            // The count is kept only to be checked.
            let count = "UPDATE roles SET settings = \
                (SELECT count(*) FROM settings WHERE role = $1 AND NOT is_ceiling) WHERE name = $1";
            statements.extend((!by.is_administrator()).then(|| write(count, &[role])));
            statements
        }
    };
    statements.extend(sharing(action).filter(|_| role == EVERY_ROLE));
    let database = match action {
        RoleAction::Set { database, .. } | RoleAction::Reset { database, .. } if role == EVERY_ROLE => {
            database
        }
        _ => &None,
    };
    statements.push(write(
        "INSERT INTO changes VALUES ($1, $2, (SELECT number FROM generation)) \
         ON CONFLICT (role, database) DO UPDATE SET number = excluded.number",
        &[role, database.as_deref().unwrap_or(ALL)],
    ));
    Ok(statements)
}

/// A database's owner must know that it is shared, so that is stored in the database too.
fn sharing(action: &RoleAction) -> Option<Routed> {
    let (database, is_shared) = match action {
        _ if sql::format13::is_active() => return None,
        RoleAction::Set { database, name, values } if name == SHARED => (database, values[0] == "on"),
        RoleAction::Reset { database, name } if name.as_ref().is_none_or(|it| it == SHARED) => {
            (database, false)
        }
        _ => return None,
    };
    Some(Routed {
        database: database.as_deref()?.into(),
        statement: Statement::share(is_shared),
        terms: Terms::default(),
    })
}

/// What is stored for a name that no database has would pass to whichever merchant took it next.
fn must_exist(database: &str) -> Routed {
    Routed { database: database.into(), ..statement(Effect::Read, "SELECT 1", &[]) }
}

/// As in PostgreSQL, RESET ALL leaves CONNECTION LIMIT alone.
fn resetting(
    by: &Access,
    role: &str,
    database: Option<&str>,
    name: Option<&str>,
    ceilings_too: bool,
) -> Vec<Routed> {
    let (compared, name) = name.map_or(("<>", Limit::Connections.name()), |name| ("=", name));
    let delete = format!(
        "DELETE FROM settings WHERE role = $1 AND database = $2 AND name {compared} $3 AND ($4 OR NOT is_ceiling)"
    );
    let delete = write(&delete, &[role, database.unwrap_or(ALL), name, flag(ceilings_too)]);
    // A role's own change touches no other database, whose lock it could be made to wait for.
    database.filter(|_| by.is_administrator()).map(must_exist).into_iter().chain([delete]).collect()
}

/// Puts an error from [`changing`] in terms of the role.
pub fn explain(error: SqlError, role: &str, database: &str) -> SqlError {
    match error.state {
        SqlState::CARDINALITY_VIOLATION => {
            let message = format!("role \"{role}\" cannot be dropped because some objects depend on it");
            SqlError::new(SqlState::DEPENDENT_OBJECTS, message)
                .with_detail(format!("It has objects, privileges or policies in database {database}."))
                .with_hint("Run REASSIGN OWNED and DROP OWNED there, or drop that database first.")
        }
        SqlState::UNIQUE_VIOLATION => {
            SqlError::new(SqlState::DUPLICATE_OBJECT, format!("role \"{role}\" already exists"))
        }
        SqlState::DIVISION_BY_ZERO => {
            SqlError::new(SqlState::UNDEFINED_OBJECT, format!("role \"{role}\" does not exist"))
        }
        SqlState::OUT_OF_RANGE => {
            SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, "permission denied to change roles")
        }
        SqlState::INVALID_LOGARITHM => {
            SqlError::new(SqlState::INVALID_GRANT, format!("role \"{role}\" would be a member of itself"))
        }
        SqlState::INVALID_POWER => {
            SqlError::unsupported("a privilege without SELECT or CONNECT", "Grant one of those with it.")
        }
        SqlState::CHECK_VIOLATION => {
            SqlError::new(SqlState::LIMIT_EXCEEDED, "a role may store at most 64 settings")
        }
        _ => error,
    }
}

/// For the audit log. Of settings' values it has only those of limits, since others may be secrets.
pub fn describe(RoleChange { role, action }: &RoleChange) -> Option<Change> {
    let verb = |is_granted: &bool| if *is_granted { "grant" } else { "revoke" };
    let named = |database: &Option<String>| Some(database.clone().unwrap_or("*".into()));
    let (action, database, detail) = match action {
        RoleAction::Require => return None,
        RoleAction::SetInherit(does) => (verb(does), None, Some("inherit".into())),
        RoleAction::SetBypass(does) => (verb(does), None, Some("bypassrls".into())),
        RoleAction::SetMember { group, is_member } => (verb(is_member), None, Some(format!("role {group}"))),
        RoleAction::Create => ("create role", None, None),
        RoleAction::SetPassword(_) => ("set password", None, None),
        RoleAction::SetLogin(true) => ("allow login", None, None),
        RoleAction::SetLogin(false) => ("forbid login", None, None),
        RoleAction::SetSuperuser(is) => (verb(is), None, Some("superuser".into())),
        RoleAction::SetMonitor(is) => (verb(is), None, Some("pg_monitor".into())),
        RoleAction::Drop => ("drop role", None, None),
        RoleAction::Grant { database, privileges } => ("grant", named(database), Some(spell(*privileges))),
        RoleAction::Revoke { database, privileges } => {
            let taken = if privileges.contains(Privileges::SELECT) { Privileges::all() } else { *privileges };
            ("revoke", named(database), Some(spell(taken)))
        }
        RoleAction::Set { database, name, values } => {
            let detail = Limit::named(name).map_or(name.clone(), |_| format!("{name} = {}", values[0]));
            ("set", named(database), Some(detail))
        }
        RoleAction::Reset { database, name } => ("reset", named(database), named(name)),
    };
    Some(Change {
        action,
        role: Some(if role == EVERY_ROLE { "*".into() } else { role.clone() }),
        database,
        detail,
    })
}

fn spell(privileges: Privileges) -> String {
    match privileges {
        Privileges::SELECT => "read".into(),
        _ if privileges.is_all() => "all".into(),
        _ if privileges - Privileges::CONNECT == !Privileges::SELECT => "write".into(),
        _ => listed(privileges),
    }
}
