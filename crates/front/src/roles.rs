//! Who may do what.
//!
//! Roles are rows of a reserved database, so they are in the bucket and change in transactions like
//! anything else. A node caches them under one generation number that every change of rights replaces: while
//! roles are at work it makes one read every two seconds, however many they are, and otherwise none.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use host::{Host, Instant, Map};
use parking_lot::Mutex;
use sql::{
    Answer, Arguments, Effect, Format, Statement,
    scan::{Query, Right, RoleChange},
};
use values::{MAX_NAME_BYTES, Result, SqlError, SqlState, fail};

use crate::{Backend, Cancel, Ending, Routed, Terms, scram::Verifier};

pub const ADMINISTRATOR: &str = "postgres";
pub const ROLES_DATABASE: &str = "pg_access";
/// Stands for all databases in the table of grants. No database has this name.
const ALL: &str = "";

/// After this long, the next request checks the generation while the others go on.
const REFRESH_AFTER: Duration = Duration::from_secs(2);
/// After this long, every request waits for a check.
const STALE_AFTER: Duration = Duration::from_secs(4);

pub struct Role {
    pub name: String,
    /// Tells it from an earlier role of the same name.
    identity: String,
    pub may_log_in: bool,
    pub verifier: Option<Verifier>,
    grants: BTreeMap<String, Right>,
}

pub enum Access {
    Administrator,
    Role(Arc<Role>),
}

impl Access {
    fn right(&self, database: &str) -> Option<Right> {
        match (self, database.starts_with("pg_")) {
            (Self::Administrator, false) => Some(Right::Write),
            (Self::Administrator, true) => Some(Right::Read),
            (Self::Role(role), false) => role.grants.get(database).max(role.grants.get(ALL)).copied(),
            (Self::Role(_), true) => None,
        }
    }

    /// The error depends on nothing but the name, so it cannot tell whether such a database exists.
    fn require(&self, database: &str, right: Right, over: &str) -> Result<()> {
        if !(1..=MAX_NAME_BYTES).contains(&database.len()) {
            fail!(UNKNOWN_DATABASE, "database \"{database}\" does not exist");
        }
        if self.right(database).min(self.right(over)) < Some(right) {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied for database {database}");
        }
        Ok(())
    }

    /// See [`Terms::tenant`].
    pub fn tenant(&self) -> Option<Arc<str>> {
        match self {
            Self::Role(role) if role.grants.get(ALL) != Some(&Right::Write) => {
                Some(role.name.as_str().into())
            }
            _ => None,
        }
    }

    /// The databases that it has grants on. `None` if it may read all.
    pub fn only_databases(&self) -> Option<Vec<String>> {
        match self {
            Self::Role(role) if !role.grants.contains_key(ALL) => Some(role.grants.keys().cloned().collect()),
            _ => None,
        }
    }

    /// For `pg_roles`, with whether each may log in. A role learns of no other.
    pub async fn visible_roles(&self, backend: &mut impl Backend) -> Result<Vec<(String, bool)>> {
        if let Self::Role(role) = self {
            return Ok(vec![(role.name.clone(), role.may_log_in)]);
        }
        let all = statement(Effect::Read, "SELECT name, may_log_in FROM roles ORDER BY name", &[]);
        let Some([all]) = read(backend, [all]).await? else { return Ok(Vec::new()) };
        Ok(rows(&all).map(|[name, may_log_in]| (name, may_log_in == "t")).collect())
    }

    pub fn check_reading(&self, database: &str) -> Result<()> {
        self.require(database, Right::Read, database)
    }

    /// Every statement passes here before the backend hears of it. One that the scanner took for a
    /// read cannot write: the engine refuses that.
    pub fn check(&self, database: &str, query: &Query) -> Result<()> {
        let right = if query.effect == Effect::Read { Right::Read } else { Right::Write };
        self.require(database, right, if query.manages_database { ALL } else { database })
    }

    /// Only the administrator changes roles, except that a role may change its own password.
    pub fn check_change(&self, change: &RoleChange) -> Result<()> {
        match (self, change) {
            (Self::Administrator, _) if change.role() == ADMINISTRATOR => Err(SqlError::unsupported(
                "changing the role postgres",
                "It has every right, and its password is BUCKETBOUND_PASSWORD.",
            )),
            (Self::Administrator, _) => Ok(()),
            (Self::Role(own), RoleChange::Require(role) | RoleChange::SetPassword(role, _))
                if *role == own.name =>
            {
                Ok(())
            }
            (Self::Role(_), _) => fail!(INSUFFICIENT_PRIVILEGE, "permission denied to change roles"),
        }
    }
}

#[derive(Default)]
pub struct Roles(Mutex<Cache>);

#[derive(Default)]
struct Cache {
    generation: String,
    /// When the read that last gave this generation was sent.
    checked: Instant,
    /// When the last read was sent, whether or not it has come back.
    checking: Instant,
    roles: Map<String, Arc<Role>>,
}

impl Roles {
    /// The role as it was at most a few seconds ago. `None` if it has been dropped.
    pub async fn current(
        &self,
        host: &Host,
        backend: &mut impl Backend,
        role: &Role,
    ) -> Result<Option<Arc<Role>>> {
        let now = host.now();
        let cached = {
            let mut cache = self.0.lock();
            let usable = now - cache.checking < REFRESH_AFTER && now - cache.checked < STALE_AFTER;
            if !usable {
                cache.checking = now;
            }
            cache.roles.get(&role.name).filter(|_| usable).cloned()
        };
        let found = if cached.is_some() { cached } else { self.load(host, backend, &role.name).await? };
        Ok(found.filter(|found| found.identity == role.identity))
    }

    /// The role as it is now.
    pub async fn load(
        &self,
        host: &Host,
        backend: &mut impl Backend,
        name: &str,
    ) -> Result<Option<Arc<Role>>> {
        let reads = [
            statement(Effect::Read, "SELECT number FROM generation", &[]),
            statement(
                Effect::Read,
                "SELECT identity, may_log_in, verifier FROM roles WHERE name = $1",
                &[name],
            ),
            statement(Effect::Read, "SELECT database, writes FROM grants WHERE role = $1", &[name]),
        ];
        let sent = host.now();
        let Some([generation, role, grants]) = read(backend, reads).await? else { return Ok(None) };
        let generation = rows(&generation).next().map(|[number]| number).unwrap_or_default();
        let grants = rows(&grants)
            .map(|[database, writes]| (database, if writes == "t" { Right::Write } else { Right::Read }))
            .collect();
        let role = rows(&role).next().map(|[identity, may_log_in, verifier]| {
            let (may_log_in, verifier) = (may_log_in == "t", Verifier::parse(&verifier));
            Arc::new(Role { name: name.into(), identity, may_log_in, verifier, grants })
        });

        let mut cache = self.0.lock();
        if sent >= cache.checked {
            if cache.generation != generation {
                cache.roles.clear();
                cache.generation.clone_from(&generation);
            }
            (cache.checked, cache.checking) = (sent, cache.checking.max(sent));
        }
        if let Some(role) = role.as_ref().filter(|_| cache.generation == generation) {
            cache.roles.insert(name.into(), role.clone());
        }
        Ok(role)
    }
}

/// `None` if there has never been a role.
async fn read<const N: usize>(backend: &mut impl Backend, reads: [Routed; N]) -> Result<Option<[Answer; N]>> {
    let outcome = backend.whole(reads.into(), Ending::Commit, &Cancel::default()).await;
    match (outcome.error.map(|error| error.state), outcome.answers.try_into()) {
        (None, Ok(answers)) => Ok(Some(answers)),
        (Some(SqlState::UNKNOWN_DATABASE | SqlState::UNKNOWN_SCHEMA), _) => Ok(None),
        _ => fail!(RETRY, "the roles cannot be read just now"),
    }
}

/// Rows as text, with NULL as the empty string.
fn rows<const N: usize>(answer: &Answer) -> impl Iterator<Item = [String; N]> {
    answer.rows().map(|row| {
        let mut fields = row.fields();
        std::array::from_fn(|_| String::from_utf8_lossy(fields.next().flatten().unwrap_or_default()).into())
    })
}

fn statement(effect: Effect, template: &str, parameters: &[&str]) -> Routed {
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

fn fresh_number(host: &Host) -> String {
    format!("{:016x}", host.random())
}

/// Makes the database of roles, unless it is there.
fn preparation() -> [Routed; 5] {
    [
        statement(Effect::CreateDatabase, &format!("CREATE SCHEMA IF NOT EXISTS {ROLES_DATABASE}"), &[]),
        write("CREATE TABLE IF NOT EXISTS generation (id integer PRIMARY KEY, number text NOT NULL)", &[]),
        write(
            "CREATE TABLE IF NOT EXISTS roles (name text PRIMARY KEY, identity text NOT NULL, \
             may_log_in boolean NOT NULL DEFAULT false, verifier text)",
            &[],
        ),
        write(
            "CREATE TABLE IF NOT EXISTS grants (role text REFERENCES roles ON DELETE CASCADE, database text, \
             writes boolean NOT NULL, PRIMARY KEY (role, database))",
            &[],
        ),
        write("CREATE INDEX IF NOT EXISTS grants_by_database ON grants (database)", &[]),
    ]
}

/// The statements that take away every grant on a database, so that none passes to the next of its name.
pub fn revoking_all(host: &Host, database: &str) -> impl Iterator<Item = Routed> + use<> {
    preparation().into_iter().chain([
        write(
            "UPDATE generation SET number = $2 WHERE EXISTS (SELECT 1 FROM grants WHERE database = $1)",
            &[database, &fresh_number(host)],
        ),
        write("DELETE FROM grants WHERE database = $1", &[database]),
    ])
}

/// The statements that make these changes, each with the role that it is about.
pub fn statements<'a>(host: &Host, changes: &'a [RoleChange]) -> Vec<(Routed, &'a str)> {
    // A login always reads its role afresh, so passwords and new roles leave the caches alone.
    let affects_sessions = |change: &RoleChange| {
        matches!(change, RoleChange::Drop(_) | RoleChange::Grant { .. } | RoleChange::Revoke { .. })
    };
    let generation = changes.iter().any(affects_sessions).then(|| {
        write(
            "INSERT INTO generation VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET number = $1",
            &[&fresh_number(host)],
        )
    });
    let changes = changes.iter().map(|change| (statement_for(host, change), change.role()));
    preparation().into_iter().chain(generation).map(|statement| (statement, "")).chain(changes).collect()
}

fn statement_for(host: &Host, change: &RoleChange) -> Routed {
    let flag = |on: bool| if on { "t" } else { "f" };
    match change {
        RoleChange::Create(role) => {
            write("INSERT INTO roles (name, identity) VALUES ($1, $2)", &[role, &fresh_number(host)])
        }
        // A missing role has to fail the transaction where it runs, before it commits.
        RoleChange::Require(role) => write("SELECT 1 / count(*) FROM roles WHERE name = $1", &[role]),
        RoleChange::SetPassword(role, Some(password)) if !password.is_empty() => {
            let salt = (u128::from(host.random()) << 64 | u128::from(host.random())).to_le_bytes();
            let verifier = Verifier::parse(password).unwrap_or_else(|| Verifier::new(password, salt));
            write("UPDATE roles SET verifier = $2 WHERE name = $1", &[role, &verifier.to_text()])
        }
        RoleChange::SetPassword(role, _) => {
            write("UPDATE roles SET verifier = NULL WHERE name = $1", &[role])
        }
        RoleChange::SetLogin(role, login) => {
            write("UPDATE roles SET may_log_in = $2 WHERE name = $1", &[role, flag(*login)])
        }
        RoleChange::Drop(role) => write("DELETE FROM roles WHERE name = $1", &[role]),
        RoleChange::Grant { role, database, right } => write(
            "INSERT INTO grants VALUES ($1, $2, $3) \
             ON CONFLICT (role, database) DO UPDATE SET writes = grants.writes OR excluded.writes",
            &[role, database.as_deref().unwrap_or(ALL), flag(*right == Right::Write)],
        ),
        RoleChange::Revoke { role, database, right } => write(
            match right {
                Right::Read => "DELETE FROM grants WHERE role = $1 AND $2 IN (database, '')",
                Right::Write => "UPDATE grants SET writes = false WHERE role = $1 AND $2 IN (database, '')",
            },
            &[role, database.as_deref().unwrap_or(ALL)],
        ),
    }
}

/// Puts an error from [`statements`] in terms of the role.
pub fn explain(error: SqlError, role: &str) -> SqlError {
    match error.state {
        SqlState::UNIQUE_VIOLATION => {
            SqlError::new(SqlState::DUPLICATE_OBJECT, format!("role \"{role}\" already exists"))
        }
        SqlState::DIVISION_BY_ZERO => {
            SqlError::new(SqlState::UNDEFINED_OBJECT, format!("role \"{role}\" does not exist"))
        }
        _ => error,
    }
}
