//! Who may do what, and within which limits.
//!
//! Roles, grants and stored settings are rows of a reserved database, so they are in the bucket and
//! change in transactions like anything else. [`store`] has the SQL, [`cache`] keeps a node's copy
//! fresh, and [`Access`] is one session's view of it. A right on one database is a [`grant`], which does
//! not pass to the next database of that name.

mod acting;
mod cache;
mod definers;
pub mod details;
mod grant;
pub mod mentions;
mod reading;
pub mod store;
mod versions;

use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc, time::Duration};

pub use acting::Wish;
pub use cache::{Hold, Revocations, Roles};
use grant::Grant;
pub use grant::ask_first;
pub use reading::Reading;
use serde::{Deserialize, Serialize};
use sql::{
    Actor, Command, Effect, Limits, ListedRole, Principal, Privileges,
    scan::{Query, Right, RoleAction, RoleChange},
};
use values::{MAX_NAME_BYTES, Result, SqlError, SqlState, fail};

pub use self::versions::RoleVersion;
use crate::{
    Backend, Terms,
    limits::{Amounts, Limit, UNLIMITED},
    scram::Verifier,
};

pub const ADMINISTRATOR: &str = "postgres";
/// What the nodes say of themselves.
pub const CLUSTER_DATABASE: &str = "pg_cluster";
pub const ROLES_DATABASE: &str = "pg_access";
/// Stands for all databases in grants and settings. No database has this name.
/// It points into a real string. The C library takes some 200 ns to compare no bytes at an address that is not mapped.
const ALL: &str = ADMINISTRATOR.split_at(0).0;

/// What is known of a name. If there is no such role, it has no identity and may not log in.
#[derive(Default)]
pub struct Role {
    pub name: Arc<str>,
    /// Tells it from an earlier role of the same name, and from itself before the administrator
    /// disabled it or reset its password. A session lasts only while this stays the same.
    pub identity: String,
    pub may_log_in: bool,
    principal: Principal,
    /// The groups that it has been granted, and whether it has their privileges.
    member_of: Vec<String>,
    inherits: bool,
    /// It has been granted `pg_monitor`.
    is_monitor: bool,
    pub verifier: Option<Verifier>,
    /// With those that it inherits.
    grants: BTreeMap<String, Grant>,
    /// By database.
    settings: BTreeMap<String, Stored>,
    /// Held while one of its sessions lists them all.
    pub listing: tokio::sync::Mutex<()>,
}

impl Role {
    fn unknown(name: Arc<str>) -> Self {
        Self {
            principal: Principal { name: name.to_string(), ..Principal::default() },
            name,
            ..Self::default()
        }
    }

    fn is_administrator(&self) -> bool {
        *self.name == *ADMINISTRATOR || self.principal.is_superuser
    }

    /// The databases that it has a grant on, of which [`ALL`] may be one.
    pub fn granted(&self) -> impl Iterator<Item = &str> {
        self.grants.keys().map(String::as_str)
    }

    /// Whether what it has in this database keeps it from being dropped. What a merchant's role makes is its database's,
    /// and must not let it stay against the administrator's will.
    pub fn may_be_kept_by(&self, database: &str) -> bool {
        let is_own = self.grants.get(database).is_some_and(|it| it.privileges.contains(Privileges::CREATE));
        !is_own && database != ALL && !database.starts_with("pg_")
    }

    fn privileges(&self, database: &str) -> Privileges {
        match (self.is_administrator(), database.starts_with("pg_")) {
            (true, false) => Privileges::all(),
            (true, true) => Privileges::SELECT,
            (false, false) => [database, ALL]
                .iter()
                .filter_map(|&scope| self.grants.get(scope))
                .map(|it| it.privileges)
                .collect(),
            (false, true) if database == CLUSTER_DATABASE && self.is_monitor => Privileges::SELECT,
            (false, true) => Privileges::empty(),
        }
    }
}

/// One role, and no earlier or later one of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoleId {
    pub name: String,
    /// See [`Role::identity`].
    pub identity: String,
}

/// What ALTER ROLE or ALTER DATABASE has set for one role, one database, or the pair.
#[derive(Default)]
struct Stored {
    /// Limits that the administrator set.
    ceilings: Amounts,
    /// Limits that the role set for itself.
    chosen: Amounts,
    /// Both, as they were written. Ceilings say so, and come last.
    limits: Vec<(String, String, bool)>,
    /// All other settings.
    defaults: Vec<(String, String)>,
    is_read_only: bool,
}

impl Stored {
    fn add(&mut self, name: String, value: String, is_ceiling: bool) {
        self.is_read_only |= name == "default_transaction_read_only"
            && values::Type::Bool.parse_text(&value, &Default::default()).is_ok_and(|it| it.bool());
        let amounts = if is_ceiling { &mut self.ceilings } else { &mut self.chosen };
        match Limit::named(&name) {
            Some(limit) => {
                amounts[limit] = limit.parse(&value).ok();
                self.limits.insert(if is_ceiling { self.limits.len() } else { 0 }, (name, value, is_ceiling));
            }
            None => self.defaults.push((name, value)),
        }
    }
}

/// A session's role, as it was at most a few seconds ago.
pub struct Access<'a> {
    hold: Hold<'a>,
    pub role: Arc<Role>,
    acting: Option<Box<acting::Acting<'a>>>,
    /// `current_user`, for statements to carry.
    pub principal: Option<Arc<Principal>>,
    /// The identity that logged in.
    identity: String,
    /// Whether `role` still has it.
    is_itself: bool,
    /// The database that the client connected to.
    own: Arc<str>,
    /// The role's name as a tenant. The platform's tenants are named after their databases, so this has a character
    /// that no database's name can.
    tenant: Arc<str>,
    /// The cache's, when `role` was taken from it.
    edition: u64,
}

impl<'a> Access<'a> {
    pub fn new(hold: Hold<'a>, role: Arc<Role>, own: Arc<str>) -> Self {
        let tenant = format!("\0{}", role.name).into();
        Self {
            hold,
            identity: role.identity.clone(),
            is_itself: true,
            acting: None,
            principal: role.as_principal(),
            role,
            own,
            tenant,
            edition: 0,
        }
    }

    /// The role that SET ROLE has chosen, if any.
    fn assumed(&self) -> Option<&Arc<Role>> {
        self.acting.as_ref()?.role.as_ref()
    }

    pub fn current(&self) -> &Arc<Role> {
        self.assumed().unwrap_or(&self.role)
    }

    pub fn is_administrator(&self) -> bool {
        self.current().is_administrator() && self.is_itself
    }

    /// Whether it may see all sessions and statistics, and `pg_cluster`.
    pub fn may_monitor(&self) -> bool {
        self.is_administrator() || self.current().is_monitor && self.is_itself
    }

    /// Whether the administrator has made this database read-only. For an administrator who is connected to it,
    /// that is only the default, as it is in PostgreSQL.
    pub fn is_frozen(&self, database: &str) -> bool {
        self.hold.roles.has_databases()
            && self.hold.roles.databases().get(database).is_some_and(|stored| stored.is_read_only)
            && !(self.is_administrator() && *self.own == *database)
    }

    /// The role whose sessions it may stop. `None` for all.
    pub fn only_role(&self) -> Option<RoleId> {
        let id = || RoleId { name: self.role.name.to_string(), identity: self.identity.clone() };
        (!self.is_administrator()).then(id)
    }

    /// Whether a request must wait for [`Access::refresh`]. The rights of [`ADMINISTRATOR`] never change,
    /// so its work goes on while the roles cannot be read, unless it acts as another.
    pub fn is_stale(&self) -> bool {
        (*self.role.name != *ADMINISTRATOR || self.assumed().is_some()) && self.hold.roles.is_stale()
    }

    pub async fn refresh(&self, backend: &mut impl Backend) -> Result<()> {
        self.hold.roles.refresh(backend).await
    }

    pub async fn confirm(&self) -> Result<()> {
        self.hold.roles.confirm().await
    }

    /// Whether neither [`Access::refresh`] nor [`Access::renew`] has anything to do.
    pub fn is_fresh(&self) -> bool {
        !self.is_stale() && self.edition == self.hold.roles.edition()
    }

    /// Takes up what the node has learnt since the last call. Says whether there was anything.
    pub fn renew(&mut self) -> bool {
        let edition = self.hold.roles.edition();
        let is_new = std::mem::replace(&mut self.edition, edition) != edition;
        if is_new {
            self.take_role();
            self.grant_wish().ok();
        }
        is_new
    }

    fn take_role(&mut self) {
        self.role = self.hold.role();
        self.is_itself = self.role.identity == self.identity;
        if self.acting.is_none() {
            self.principal = self.role.as_principal();
        }
    }

    pub fn privileges(&self, database: &str) -> Privileges {
        // Otherwise these may be the grants of a new role with the same name.
        if !self.is_itself {
            return Privileges::empty();
        }
        match self.current().privileges(database) {
            none if none.is_empty() && self.lent_right(database) == Some(Right::Write) => Privileges::CONNECT,
            held => held,
        }
    }

    /// As in PostgreSQL, only the role that logs in needs the right to connect. One that it sets, and that has no grant, uses
    /// what is granted to it inside the database. It writes only if the first may.
    fn lent_right(&self, database: &str) -> Option<Right> {
        let is_lent = self.is_itself
            && *database == *self.own
            && self.assumed().is_some_and(|role| !role.identity.is_empty())
            && !database.starts_with("pg_");
        is_lent.then(|| right_of(self.role.privileges(database))).flatten()
    }

    /// A role as `database` is to know it. A merchant learns only of its own groups, and of those who may use its database.
    pub fn may_name(&self, role: &Role, database: &str) -> Option<Actor> {
        let is_known = self.privileges(ALL).contains(Privileges::CREATE)
            || self.role.is_administrator()
            || role.grants.contains_key(database)
            || role.name == self.role.name
            || self.current().principal.groups.iter().any(|group| *group.name == *role.name);
        (is_known && !role.identity.is_empty())
            .then(|| Actor { role: role.as_principal(), privileges: role.privileges(database) })
    }

    pub fn right(&self, database: &str) -> Option<Right> {
        right_of(self.privileges(database)).or_else(|| self.lent_right(database))
    }

    pub fn privileges_on_all(&self) -> Privileges {
        self.privileges(ALL)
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

    /// Whether it may write every database, as the administrator may. Such a role does all the merchants' work,
    /// so the defaults that keep one merchant from the others' share do not bind it.
    pub fn is_platform(&self) -> bool {
        self.is_itself && !(self.role.privileges(ALL) - Privileges::CONNECT).only_read()
    }

    /// See [`Terms::tenant`].
    pub fn tenant(&self) -> Option<Arc<str>> {
        (!self.is_platform()).then(|| self.tenant.clone())
    }

    /// For a statement on `database`, in a session that has `chosen` these limits.
    pub fn terms(&self, database: &str, chosen: &Amounts) -> Terms {
        let limit = |limit| self.limit(limit, database, chosen);
        Terms {
            tenant: self.tenant(),
            limits: Limits {
                statement_memory: limit(Limit::StatementMemory),
                temp_file_limit: limit(Limit::TempFiles),
                max_size: limit(Limit::MaxSize),
            },
            write_rate: limit(Limit::WriteRate).filter(|&rate| rate != UNLIMITED).and_then(NonZeroU64::new),
            may_only_read: self.right(database) == Some(Right::Read),
            ..Terms::default()
        }
    }

    /// The databases that it has grants on. `None` if it may read all.
    pub fn only_databases(&self) -> Option<Vec<String>> {
        let grants = &self.current().grants;
        let connected =
            self.assumed().filter(|_| !grants.contains_key(&*self.own)).map(|_| self.own.to_string());
        self.right(ALL).is_none().then(|| grants.keys().cloned().chain(connected).collect())
    }

    /// For `pg_roles`. `None` if it may learn of all.
    pub fn only_visible_roles(&self) -> Option<Vec<ListedRole>> {
        let Role { may_log_in, is_monitor, inherits, ref principal, ref member_of, .. } = **self.current();
        let own = ListedRole {
            name: principal.name.clone(),
            connection_limit: in_catalog(self.connection_limits().of_role),
            is_superuser: principal.is_superuser,
            bypasses_row_security: principal.bypasses_row_security,
            member_of: member_of.clone(),
            may_log_in,
            is_monitor,
            inherits,
        };
        let group = |it: &sql::Group| ListedRole {
            name: it.name.clone(),
            connection_limit: -1,
            inherits: true,
            ..Default::default()
        };
        (!self.is_administrator()).then(|| {
            [own]
                .into_iter()
                .chain(principal.groups.iter().filter(|it| it.name != Actor::MONITOR).map(group))
                .collect()
        })
    }

    /// For `pg_database`. It is the limit that this node enforces, and no part of a transaction.
    pub fn with_connection_limit(&self, database: String) -> (String, i32) {
        let databases = self.hold.roles.databases();
        let limit = databases.get(&database).and_then(|stored| stored.ceilings[Limit::Connections]);
        (database, in_catalog(limit))
    }

    pub fn check_reading(&self, database: &str) -> Result<()> {
        self.require(database, Right::Read, database)
    }

    /// A notification may hold any row, so hearing one takes SELECT on all of its database. A listener may set a lesser role.
    pub fn check_hearing(&self, database: &str) -> Result<()> {
        let lent = self.lent_right(database).map_or(Privileges::empty(), |_| self.role.privileges(database));
        (self.privileges(database) | lent)
            .require(Privileges::SELECT, format_args!("the notifications of database {database}"))
    }

    pub fn check_writing(&self, database: &str) -> Result<()> {
        self.require(database, Right::Write, database)
    }

    /// Every statement passes here before the backend hears of it. One that the scanner took for a
    /// read cannot write: the engine refuses that.
    pub fn check(&self, database: &str, query: &Query) -> Result<()> {
        self.check_quietly(database, query).map_err(|error| match query.heading() {
            Some(heading) if heading.starts_with(['t', 'T']) => sql::of_change(error, Command::Truncate),
            None if !query.manages_database && !query.is_block_that_defines() => error,
            _ => sql::of_change(error, Command::Do),
        })
    }

    fn check_quietly(&self, database: &str, query: &Query) -> Result<()> {
        let right = if query.effect == Effect::Read { Right::Read } else { Right::Write };
        self.require(database, right, if query.manages_database { ALL } else { database })?;
        if query.manages_database && !self.privileges(ALL).contains(Privileges::CREATE) {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied for database {database}");
        }
        // Even the administrator may only read the system's databases, so their rows never reach one that others can.
        query.copied_database.as_ref().map_or(Ok(()), |template| self.check_writing(template))
    }

    /// Only the administrator changes roles, except that a role may change its own password and settings.
    pub fn check_change(&self, RoleChange { role, action }: &RoleChange) -> Result<()> {
        use RoleAction::{Require, Reset, Set, SetPassword};
        match (self.is_administrator(), action) {
            (true, Set { database: Some(database), .. } | Reset { database: Some(database), .. }) => {
                self.require(database, Right::Write, database)
            }
            (true, Require | Set { .. } | Reset { .. }) => Ok(()),
            (true, _) if role == ADMINISTRATOR => Err(SqlError::unsupported(
                "changing the role postgres",
                "It has every right, and its password is BUCKETBOUND_PASSWORD.",
            )),
            (true, _) => Ok(()),
            (false, Set { database, .. } | Reset { database, .. }) if **role == *self.role.name => {
                database.iter().try_for_each(|database| self.check_reading(database))
            }
            (false, Require | SetPassword(_)) if **role == *self.role.name => Ok(()),
            (false, Set { .. } | Reset { .. }) => Err(SqlError::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "permission denied to change the settings of databases or other roles",
            )
            .with_hint("Use ALTER ROLE CURRENT_USER [IN DATABASE name] SET.")),
            (false, _) => fail!(INSUFFICIENT_PRIVILEGE, "permission denied to change roles"),
        }
    }

    /// What ALTER ROLE and ALTER DATABASE give a new session, other than limits. The later overrides.
    pub fn defaults(&self) -> Vec<(String, String)> {
        let (databases, scopes) = (self.hold.roles.databases(), [ALL, &self.own]);
        let of_all = scopes.into_iter().filter_map(|database| databases.get(database));
        let of_role = scopes.into_iter().filter_map(|database| self.role.settings.get(database));
        of_all.chain(of_role).flat_map(|stored| stored.defaults.iter().cloned()).collect()
    }

    /// What the administrator has set, in PostgreSQL's order: for the role in the database, for the
    /// role, for the database, for all. The database that a statement is sent to comes before the one
    /// that the client connected to.
    fn ceiling(&self, limit: Limit, database: &str) -> Option<u64> {
        if self.role.settings.is_empty() && !self.hold.roles.has_databases() {
            return None;
        }
        // A search path may name any database. The role must neither learn nor gain the limits of another's.
        let database = if self.right(database).is_some() { database } else { self.home() };
        // These two describe a database, and not the connection that happens to write it.
        let is_of_database = matches!(limit, Limit::MaxSize | Limit::WriteRate);
        let scopes = [database, if is_of_database { database } else { &self.own }, ALL];
        let for_role = |scope: &str| self.role.settings.get(scope)?.ceilings[limit];
        let of_role = scopes.into_iter().find_map(for_role);
        if !self.hold.roles.has_databases() {
            return of_role;
        }
        let databases = self.hold.roles.databases();
        let of = |scope: &str| databases.get(scope)?.ceilings[limit];
        match (of_role, of(database)) {
            (Some(of_role), Some(of_database)) if is_of_database => Some(of_role.min(of_database)),
            // What the role has been given in the database that it connected to lifts no other's limit.
            (Some(of_role), Some(of_database)) => {
                Some(of_role.min([database, ALL].into_iter().find_map(for_role).unwrap_or(of_database)))
            }
            _ => of_role.or_else(|| scopes.into_iter().find_map(of)),
        }
    }

    /// Whose limits bind a statement that leads to no database of the role's. Any role may connect to `postgres`, and a
    /// merchant's must not escape them by that.
    fn home(&self) -> &str {
        let only = self.role.granted().next().filter(|_| self.role.grants.len() == 1);
        only.filter(|_| self.right(&self.own).is_none()).unwrap_or(&self.own)
    }

    /// The limit for a statement on `database`, in a session that has `chosen` these with SET. Only
    /// the administrator can choose more than the ceiling. `None` leaves it to the database's owner.
    pub fn limit(&self, limit: Limit, database: &str, chosen: &Amounts) -> Option<u64> {
        let ceiling = || self.ceiling(limit, database).or(self.default(limit));
        match self.choice(limit, database, chosen) {
            None => ceiling(),
            Some(chosen) if self.is_administrator() => Some(chosen),
            Some(chosen) => Some(chosen.min(ceiling().unwrap_or(self.owners_default(limit)))),
        }
    }

    /// What the session or its role has asked for.
    fn choice(&self, limit: Limit, database: &str, chosen: &Amounts) -> Option<u64> {
        let stored = |scope: &str| self.role.settings.get(scope)?.chosen[limit];
        chosen[limit].or_else(|| [database, &self.own, ALL].into_iter().find_map(stored))
    }

    /// Whether nobody has set this limit.
    pub fn is_default(&self, limit: Limit, database: &str, chosen: &Amounts) -> bool {
        self.choice(limit, database, chosen).or_else(|| self.ceiling(limit, database)).is_none()
    }

    fn default(&self, limit: Limit) -> Option<u64> {
        match limit {
            Limit::StatementTimeout => Some(60_000),
            // An open transaction keeps old versions in memory, so it may not be forgotten for ever.
            Limit::IdleInTransaction => Some(600_000),
            Limit::SlowStatement => Some(1000),
            // All databases on a node share its log. The platform's bulk loads are its own affair.
            Limit::WriteRate => (!self.is_platform()).then_some(32 << 20),
            _ => None,
        }
    }

    /// What an owner like this node takes `None` for.
    fn owners_default(&self, limit: Limit) -> u64 {
        match limit {
            Limit::TempFiles | Limit::StatementMemory => self.hold.roles.statement_bytes,
            _ => UNLIMITED,
        }
    }

    pub fn timeout(&self, limit: Limit, database: &str, chosen: &Amounts) -> Option<Duration> {
        self.limit(limit, database, chosen).filter(|&amount| amount != UNLIMITED).map(Duration::from_millis)
    }

    pub fn show(&self, limit: Limit, database: &str, chosen: &Amounts) -> String {
        limit.show(self.limit(limit, database, chosen).unwrap_or(self.owners_default(limit)))
    }

    /// Refuses a choice that would have no effect. No limit rests on this: see [`Access::limit`].
    pub fn check_choice(&self, limit: Limit, value: &str, database: &str) -> Result<()> {
        if limit == Limit::SlowStatement && !self.is_administrator() {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{}\"", limit.name());
        }
        let most = match limit {
            Limit::Connections => self.role.settings.get(ALL).and_then(|stored| stored.ceilings[limit]),
            _ => self.ceiling(limit, database).or(self.default(limit)),
        };
        let most = most.unwrap_or(self.owners_default(limit));
        if limit.parse(value)? > most && !self.is_administrator() {
            let message =
                format!("permission denied to raise \"{}\" above {}", limit.name(), limit.show(most));
            let hint = "Only the administrator can, with ALTER ROLE or ALTER DATABASE.";
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(hint));
        }
        Ok(())
    }

    /// The same for SET. Tools ask for no timeouts as a matter of course, pg_dump among them, so
    /// for those the ceiling is taken without a word.
    pub fn check_setting(&self, name: &str, value: &str, database: &str) -> Result<()> {
        let limit = Limit::named(name).filter(|limit| !limit.is_timeout());
        limit.map_or(Ok(()), |limit| self.check_choice(limit, value, database))
    }

    /// As in PostgreSQL, the administrator has none.
    pub fn connection_limits(&self) -> ConnectionLimits {
        if self.is_administrator() {
            return ConnectionLimits::default();
        }
        let of_role = self.role.settings.get(ALL);
        let [ceiling, chosen] = [of_role.map(|it| it.ceilings), of_role.map(|it| it.chosen)]
            .map(|amounts| amounts.and_then(|amounts| amounts[Limit::Connections]));
        let databases = self.hold.roles.databases();
        ConnectionLimits {
            of_role: ceiling.into_iter().chain(chosen).min(),
            is_unshared: ceiling.is_some() || self.is_platform(),
            of_database: databases.get(&*self.own).and_then(|stored| stored.ceilings[Limit::Connections]),
        }
    }
}

fn right_of(held: Privileges) -> Option<Right> {
    (!held.is_empty()).then(|| if held.only_read() { Right::Read } else { Right::Write })
}

fn in_catalog(connection_limit: Option<u64>) -> i32 {
    connection_limit.and_then(|limit| limit.try_into().ok()).unwrap_or(-1)
}

/// For the whole cluster.
#[derive(Default)]
pub struct ConnectionLimits {
    pub of_role: Option<u64>,
    /// It is not held to a merchant's share of a node's seats, as it has a limit of its own or is the platform.
    pub is_unshared: bool,
    pub of_database: Option<u64>,
}
