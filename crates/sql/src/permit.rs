//! Whether a role may run a plan. Every plan passes here each time that it runs, in stored code too.
//!
//! A table's checks and their kin are bound once for all roles. So what they could show or change is asked for here as they
//! run: each call of stored code, and all that a function which has become part of them uses.

use std::sync::Arc;

use values::{Result, SqlError, SqlState, fail};

use crate::{
    Command, Privileges, Settings, Statement,
    catalog::{Catalog, Id, MAX_CATALOG_BYTES, Relation},
    locks::Mode,
    plan::{Plan, Work},
    rights::{
        Actor, Allowed, Authority, Demands, Kind, Makers, Need, Reach, Rights, RowRule, Suspects, WHOLE,
        denied, ledger, ledger_denied,
    },
    sqlite::{Connection, context::Context, failure, layout::CATALOG},
};

pub const DENIED: &str = "permission denied for";
pub const NOT_OWNER: &str = "must be owner of";

/// The audit log's word for each kind of change, and the detail of its denial.
const CHANGES: [(&str, &str); 2] =
    [("define", "No definition was changed."), ("truncate", "No table was truncated.")];

/// Has a denial say that it was of a definition or of TRUNCATE.
pub fn of_change(mut error: SqlError, command: Command) -> SqlError {
    if error.state == SqlState::INSUFFICIENT_PRIVILEGE {
        let (_, detail) = CHANGES[usize::from(command == Command::Truncate)];
        error.details.get_or_insert_default().detail.get_or_insert_with(|| detail.into());
    }
    error
}

/// What the audit log calls the change that this error [denied](of_change), if it did.
pub fn denied_change(error: &SqlError) -> Option<&'static str> {
    let detail = error
        .details
        .as_ref()
        .filter(|_| error.state == SqlState::INSUFFICIENT_PRIVILEGE)?
        .detail
        .as_ref()?;
    CHANGES.iter().find(|(_, own)| own == detail).map(|(action, _)| *action)
}

/// The rights as the image has them now, if it has any. They are the second row of the catalog's table.
pub fn load(
    connection: &Connection,
    catalog: &Catalog,
    settings: Option<&Settings>,
) -> Result<Option<Arc<Rights>>> {
    if !catalog.has_rights {
        return Ok(None);
    }
    let query = format!("SELECT catalog FROM {CATALOG} WHERE id = 2");
    let stored: Vec<u8> = connection.prepare(&query)?.query_row((), |row| row.get(0)).map_err(failure)?;
    let last = &mut connection.context().last_rights;
    if last.as_ref().is_none_or(|(bytes, _)| *bytes != stored) {
        account::spend(stored.len() / 4)?;
        let rights = Rights::decode(&stored)?;
        *last = Some((stored, Arc::new(rights)));
    }
    Ok(last.as_ref().map(|(_, rights)| rights.clone().corrected(settings)))
}

pub fn store(connection: &Connection, rights: Rights) -> Result<()> {
    const MAX_BYTES: usize = MAX_CATALOG_BYTES / 16;
    let encoded = rights.encode();
    if encoded.len() > MAX_BYTES {
        fail!(LIMIT_EXCEEDED, "a database's grants may take {} MiB", MAX_BYTES >> 20);
    }
    connection.context().rights = Some(Arc::new(rights));
    prepare_makers(connection)?;
    connection.execute(&format!("REPLACE INTO {CATALOG} VALUES (2, ?)"), [&encoded])
}

/// Sees that the context has the rights. A statement whose role has every privilege seldom needs them.
pub fn prepare(connection: &Connection) -> Result<()> {
    let context = connection.context();
    if context.rights.is_none() && context.catalog.has_rights {
        let (catalog, settings) = (context.catalog.clone(), context.settings.clone());
        drop(context);
        let rights = load(connection, &catalog, settings.as_deref())?;
        let has_merchants = rights.as_ref().is_some_and(|it| !it.suspects.merchants.is_empty());
        connection.context().rights = rights;
        // Only a function or a domain can be code and have no owner.
        if !catalog.defined.is_empty()
            && (has_merchants || catalog.tables.iter().any(|it| it.has_row_security))
        {
            prepare_makers(connection)?;
        }
    }
    Ok(())
}

fn prepare_makers(connection: &Connection) -> Result<Arc<Makers>> {
    let loaded = connection.context().makers.clone();
    let makers = loaded.map_or_else(|| Makers::load(connection).map(Arc::new), Ok)?;
    Ok(connection.context().makers.insert(makers).clone())
}

/// The same, for a definition or a query of the catalogs. Only those go by the owners of types.
pub fn prepare_owners(connection: &Connection) -> Result<()> {
    prepare(connection)?;
    let mut context = connection.context();
    if context.rights().is_doubtful {
        context.rights = Some(Arc::new(context.rights().mend_owners_of_types(&context.catalog)));
    }
    Ok(())
}

/// Does `work` as the owner of an object.
pub fn as_owner<T>(connection: &Connection, object: Id, work: impl FnOnce() -> Result<T>) -> Result<T> {
    prepare(connection)?;
    connection.context().check_definer(object)?;
    let owner = connection.context().authority().through(Some(object)).actor.clone();
    as_role(connection, owner, work)
}

/// The same for a table, which may belong to the whole database and so only be shown as `postgres`'s. Its maker then stands
/// in for an owner, or else the caller does. Either gets every privilege on the database, and no right beyond that.
pub fn as_table_owner<T>(connection: &Connection, table: Id, work: impl FnOnce() -> Result<T>) -> Result<T> {
    prepare(connection)?;
    if connection.context().rights().owners.contains_key(&table) {
        return as_owner(connection, table, work);
    }
    let maker = prepare_makers(connection)?.of(table);
    let context = connection.context();
    let (caller, maker) = (&context.actor, maker.as_ref());
    let is_callers = maker.is_some_and(|it| it.key() == caller.key());
    let role = maker.filter(|_| !is_callers).unwrap_or(caller).role.clone();
    let stands_in_for = if is_callers { context.stands_in_for } else { Some(table) };
    drop(context);
    as_role(connection, Actor { role, privileges: Privileges::all() }, || {
        connection.context().stands_in_for = stands_in_for;
        work()
    })
}

/// The rights must have been [loaded](prepare).
pub fn as_role<T>(connection: &Connection, role: Actor, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let mut context = connection.context();
    let outer = (context.is_platform, context.stands_in_for);
    if role.key() != context.actor.key() {
        (context.is_platform, context.stands_in_for) = (false, None);
    }
    let caller = std::mem::replace(&mut context.actor, role);
    drop(context);
    connection.context().find_users_path();
    let user_reads = connection.context().running.as_ref().map_or(0, |it| it.user_reads);
    let done = work();
    // Nothing in that has depended on who the caller is.
    connection.context().running.iter_mut().for_each(|running| running.user_reads = user_reads);
    let context = &mut *connection.context();
    (context.actor, (context.is_platform, context.stands_in_for)) = (caller, outer);
    context.find_users_path();
    done
}

/// Comes before anything is used. `add` tells the statement's [`Reach`] of it.
pub fn check_reach(connection: &Connection, add: impl FnOnce(&mut Reach, &Catalog)) -> Result<()> {
    let mut context = connection.context();
    let Context { reach, catalog, actor, .. } = &mut *context;
    if catalog.has_rights {
        add(reach.by(actor), catalog);
    }
    if !reach.needs_check() {
        return Ok(());
    }
    drop(context);
    prepare(connection)?;
    connection.context().check_reach()
}

fn check_plans_reach(connection: &Connection, demands: &Demands) -> Result<()> {
    if !connection.context().catalog.has_rights {
        return Ok(());
    }
    let is_clients = connection.context().is_clients();
    check_reach(connection, |reach, _| reach.add_plan(demands, is_clients))?;
    if !is_clients && demands.uses_temporary {
        prepare(connection)?;
        connection.context().check_may_use_session()?;
    }
    Ok(())
}

impl Demands {
    /// Whether a plain expression may skip [`check_plan`].
    pub fn is_empty(&self) -> bool {
        self.needs.is_empty() && self.domains.is_empty() && !self.shows_rights
    }

    /// Whether [`check`] has nothing to do for a role that has these privileges.
    fn are_met_by(&self, held: Privileges) -> bool {
        held.is_all()
            && self.row_rules.is_empty()
            && !self.shows_rights
            && !self.may_meet_policies
            && !self.writes_ledger
            && self.closed_catalogs.is_empty()
            && self.needs.iter().all(|need| need.through.is_none())
    }
}

/// Definitions are judged as they are carried out. As in PostgreSQL, what a foreign key does in turn needs no privilege.
pub fn check(connection: &Connection, demands: &Demands, writes: bool) -> Result<()> {
    if demands.shows_rights { prepare_owners(connection) } else { prepare(connection) }?;
    demands.shows_makers.then(|| prepare_makers(connection)).transpose()?;
    check_plans_reach(connection, demands)?;
    let context = connection.context();
    let authority = context.authority();
    demands.needs.iter().filter_map(|need| need.through).try_for_each(|view| context.check_definer(view))?;
    // A role that may only read takes no locks, so it may say FOR UPDATE.
    let reads_all = !writes && authority.actor.privileges == Privileges::SELECT;
    let is_met = |need: &Need| {
        reads_all && (need.kind, need.through, need.takes_owner) == (Kind::Table, None, false)
            || authority.meets(need)
    };
    if let Some(need) = demands.needs.iter().find(|need| !is_met(need)) {
        return Err(denied(&context.catalog, if need.takes_owner { NOT_OWNER } else { DENIED }, need.object));
    }
    context.check_not_revoked(&demands.needs)?;
    for &(table, view) in &demands.closed_catalogs {
        view.iter().try_for_each(|&view| context.check_definer(view))?;
        if !authority.through(view).actor.is_superuser() {
            fail!(
                INSUFFICIENT_PRIVILEGE,
                "{DENIED} {} {}",
                if table.is_view { "view" } else { "table" },
                table.name
            );
        }
    }
    if demands.writes_ledger && !ledger(&context.catalog).is_some_and(|it| context.may_change_ledger(it.id)) {
        return Err(ledger_denied());
    }
    // Such a role could drop the constraint anyway.
    if demands.writes_keys && !authority.actor.owns_database() {
        fail!(INSUFFICIENT_PRIVILEGE, "{DENIED} the keys that are kept for a foreign key between databases");
    }
    for rule in demands.row_rules.iter().filter(|rule| rule.policies.is_some()) {
        let table = context.catalog.table(rule.table);
        if authority.through(rule.through).may_be_owner_of(table) {
            return Err(denied(&context.catalog, DENIED, table.id)
                .with_detail("It got row security under a release that did not record who made it, so its policies may not be meant for this role.")
                .with_hint("Have the administrator run ALTER TABLE ... OWNER TO this role to free it, or OWNER TO postgres to bind it."));
        } else if let Some(acting) = context.stands_in_for.filter(|_| rule.through.is_none()) {
            let detail = format!(
                "A foreign key's action runs as the owner of table {}, which has none on record, so which rows it may use is not known.",
                context.catalog.table(acting).name
            );
            let hint = match pages::active_format() < Suspects::FIRST_FORMAT {
                true => {
                    "Have the administrator name that table's owner with ALTER TABLE ... OWNER TO. Until the upgrade is finished, that must be a role other than postgres."
                }
                false => "Have the administrator name that table's owner with ALTER TABLE ... OWNER TO.",
            };
            return Err(denied(&context.catalog, DENIED, table.id).with_detail(detail).with_hint(hint));
        }
    }
    let is_bound = |rule: &&RowRule| rule.policies.is_some() || context.may_not_borrow_past(rule.table);
    match demands.row_rules.iter().find(is_bound) {
        Some(rule) if context.settings.as_ref().is_some_and(|it| it.wants_every_row) => fail!(
            INSUFFICIENT_PRIVILEGE,
            "query would be affected by row-level security policy for table \"{}\"",
            context.catalog.table(rule.table).name
        ),
        _ => Ok(()),
    }
}

/// For a client's statement, and for a statement or an expression of stored code.
pub fn check_plan(connection: &Connection, plan: &Plan) -> Result<()> {
    let context = connection.context();
    let is_met = plan.demands.are_met_by(context.actor.privileges) && context.rights_change.is_none();
    drop(context);
    match is_met {
        true => check_plans_reach(connection, &plan.demands),
        false => check(connection, &plan.demands, plan.writes),
    }
}

/// Every call of stored code passes here, whatever made it. A trigger's function is asked for when the trigger is made.
pub fn check_call(connection: &Connection, function: Id) -> Result<()> {
    let context = connection.context();
    if !context.catalog.has_rights && context.rights_change.is_none() || context.actor.owns_database() {
        return Ok(());
    }
    drop(context);
    prepare(connection)?;
    connection.context().check_holds(function, Kind::Function, Allowed::EXECUTE)
}

/// A role that may only read a database neither changes nor locks anything in it, whatever has been granted there, and
/// whoever owns the functions that it calls.
pub fn check_reader(plan: &Plan, held: Privileges) -> Result<()> {
    let locks = || plan.table_locks.iter().any(|lock| lock.mode > Mode::AccessShare);
    match plan.work {
        _ if !held.only_read() || !(plan.writes || locks()) => Ok(()),
        Work::Define(_) => Err(of_change(only_reads(), plan.command)),
        _ => Err(only_reads()),
    }
}

/// An [advisory lock](crate::advisory) is a row. In a shared database it takes scarce room, and makes all the readers wait.
pub fn check_may_hold_lock(connection: &Connection, catalog: &Catalog, statement: &Statement) -> Result<()> {
    if !connection.context().is_shared || !(statement.privileges - Privileges::CONNECT).only_read() {
        return Ok(());
    }
    let (actor, rights) = (statement.actor(), load(connection, catalog, statement.settings.as_deref())?);
    let authority = Authority { actor: &actor, rights: rights.as_deref().unwrap_or(Rights::NONE) };
    let may_write = |id| {
        let held = authority.held(id, Kind::Table) | authority.held_on_column(id, None);
        held.intersects(Allowed::INSERT | Allowed::UPDATE | Allowed::DELETE)
    };
    if catalog.tables.iter().any(|table| may_write(table.id)) {
        return Ok(());
    }
    let message =
        format!("{DENIED} an advisory lock in a shared database, where this role may write no table");
    Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
        .with_hint("Connect to another database to take it."))
}

pub fn only_reads() -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, "permission denied: this role may only read the database")
        .with_hint("It takes GRANT CONNECT ON DATABASE, or any other privilege besides SELECT.")
}

/// Takes the values out of a constraint's error, unless the role may read all of the tables that they are from.
pub fn censor(mut error: SqlError, catalog: &Catalog, authority: Option<Authority>) -> SqlError {
    let Some(details) = error.details.as_mut().filter(|_| error.state.0.starts_with(b"23")) else {
        return error;
    };
    let named = || catalog.tables.iter().filter(|table| details.table.as_ref() == Some(&table.name));
    let keys =
        named().flat_map(|it| &it.foreign_keys).filter(|key| details.constraint.as_ref() == Some(&key.name));
    let is_open = |table: &catalog::Table| match authority {
        Some(own) => {
            own.held(table.id, Kind::Table).contains(Allowed::SELECT) && own.policies(table).is_none()
        }
        None => !catalog.has_rights && !table.has_row_security,
    };
    let tables = named().chain(keys.map(|key| catalog.table(key.parent)));
    if !tables.flat_map(|table| catalog.upwards(table)).all(is_open) {
        details.detail = None;
    }
    error
}

impl Context {
    pub fn rights(&self) -> &Rights {
        self.rights.as_deref().unwrap_or(Rights::NONE)
    }

    pub fn authority(&self) -> Authority<'_> {
        Authority { actor: &self.actor, rights: self.rights() }
    }

    /// Comes before any use of the rights of an object's owner. Our note of that role may be out of date.
    fn check_definer(&self, object: Id) -> Result<()> {
        let owner = self.rights().owner(object);
        let mut known = self.settings.iter().flat_map(|it| &it.definers).flat_map(|all| all.iter());
        match owner.role.is_none()
            || owner.key() == self.actor.key()
            || known.any(|it| it.key() == owner.key())
        {
            true => Ok(()),
            false => self.ask(crate::asking::Wants::DEFINERS),
        }
    }

    /// So too for the cause that will take its place, if it was met in a call from SQLite.
    pub fn censor(&mut self, error: SqlError) -> SqlError {
        self.error = self.error.take().map(|cause| censor(cause, &self.catalog, Some(self.authority())));
        censor(error, &self.catalog, Some(self.authority()))
    }

    /// Any one of the privileges will do.
    fn check_holds(&self, id: Id, kind: Kind, any: Allowed) -> Result<()> {
        match self.actor.privileges.is_all() || self.authority().held(id, kind).intersects(any) {
            true => self.check_not_revoked(&[Need { takes_any: true, ..Need::new(id, kind, any) }]),
            false => Err(denied(&self.catalog, DENIED, id)),
        }
    }

    fn check_not_revoked(&self, needs: &[Need]) -> Result<()> {
        self.rights_change
            .as_ref()
            .map_or(Ok(()), |it| it.check(&self.actor, self.settings.as_deref(), needs))
    }

    /// For a step that [holds](crate::Statement::hold_tables) those of its tables that it could lock in so many words.
    pub fn hold_tables(&mut self, tables: &[Id]) {
        for &table in tables {
            if self
                .check_holds(table, Kind::Table, Allowed::UPDATE | Allowed::DELETE | Allowed::TRUNCATE)
                .is_ok()
            {
                self.locks.hold_table(self.catalog.locked_as(self.catalog.table(table)));
            }
        }
    }

    /// For the functions that are told of a sequence only as they run.
    pub fn check_sequence_rights(&self, id: Id, any: Allowed) -> Result<()> {
        // One that a definition is making for a new column has no owner yet.
        let is_for_own_table = || {
            let column = self.catalog.sequence(id).ok().and_then(|sequence| sequence.owner);
            let is_plain =
                !self.rights().owners.contains_key(&id) && !self.rights().lists.contains_key(&(id, WHOLE));
            is_plain && column.is_some_and(|it| self.authority().owns(it.relation))
        };
        self.check_holds(id, Kind::Sequence, any)
            .or_else(|denial| if is_for_own_table() { Ok(()) } else { Err(denial) })
    }

    /// For a name that is looked up only as a statement runs.
    pub fn check_may_enter(&self, schema: Id) -> Result<()> {
        if self.actor.owns_database() {
            Ok(())
        } else {
            self.check_holds(schema, Kind::Schema, Allowed::USAGE)
        }
    }

    /// In the past, a view or a function would pick a table's rows by what was true then, and so lend some that are now hidden.
    fn may_not_borrow_past(&self, table: Id) -> bool {
        self.counters.is_past && {
            let sender = self.running.as_ref().map_or_else(|| self.actor.clone(), |it| it.caller.actor());
            let is_owner =
                Authority { actor: &sender, rights: self.rights() }.is_owner_of(self.catalog.table(table));
            !(sender.bypasses_row_security() || sender.owns_database() && is_owner)
        }
    }

    /// For SQL that was written for no role in particular, such as that of a check whose function reads a table.
    pub fn check_sees_whole(&mut self, object: Id, through: Option<Id>) -> Result<()> {
        self.reach.by(&self.actor).add_any(object, &self.catalog, self.catalog.object(object).is_some());
        self.check_reach()?;
        let authority = self.authority().through(through);
        match self.catalog.find_id(object) {
            None if self.catalog.object(object).is_some() => {
                self.check_holds(object, Kind::Function, Allowed::EXECUTE)
            }
            None => self.check_may_enter(object),
            _ if !authority.held(object, Kind::Table).contains(Allowed::SELECT) => {
                Err(denied(&self.catalog, DENIED, object))
            }
            Some(Relation::Table(table)) if table.has_row_security && self.may_not_borrow_past(object) => {
                Err(denied(&self.catalog, DENIED, object))
            }
            Some(Relation::Table(table)) if authority.policies(table).is_some() => {
                Err(SqlError::unsupported(
                    format_args!(
                        "reading \"{}\" under row security, from a function in a constraint,",
                        table.name
                    ),
                    "Write the function in PL/pgSQL, or make it SECURITY DEFINER.",
                ))
            }
            _ => Ok(()),
        }
    }
}
