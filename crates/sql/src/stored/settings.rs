//! SET, `set_config` and statements about roles, in stored code. They are the session's to carry out.
//!
//! A change holds here for the rest of the statement, and its answer [leaves it to the session](crate::Effects).
//! By then the transaction may have committed, so we take only what the session is sure to.

use catalog::namespace::Path;
use values::{Result, SqlError, SqlState, Zone, fail, quote_identifier};

use super::frame::{Frame, Outcome};
use crate::{
    Arguments,
    asking::{Attention, Wants},
    scan::{Control, RoleAction, Scanned, Scanner, split_names},
    sqlite::context::Context,
    steering::{Setting, Subrequest},
};

const MOST_BYTES: usize = 16 << 10;
pub(super) const MOST_SETTINGS: usize = 64;

/// Such as `app.actor`.
pub fn is_applications_own(name: &str) -> bool {
    name.split_once('.').is_some_and(|(family, _)| {
        !["bucketbound", "plpgsql", "pg_stat_statements"].iter().any(|it| it.eq_ignore_ascii_case(family))
    })
}

/// The settings that we add to PostgreSQL's.
const OURS: [&str; 8] = [
    "answers",
    "as_of",
    "max_size",
    "reads",
    "replica_checks",
    "retention",
    "statement_memory",
    "write_rate",
];

/// Refuses a name that has our prefix and is none of our settings. A misspelt `as_of` would read the present.
pub fn check_reserved_prefix(name: &str) -> Result<()> {
    match name.split_once('.') {
        Some((family, rest))
            if family.eq_ignore_ascii_case("bucketbound")
                && !OURS.iter().any(|it| it.eq_ignore_ascii_case(rest)) =>
        {
            let message = format!("invalid configuration parameter name \"{name:.100}\"");
            Err(SqlError::new(SqlState::INVALID_NAME, message)
                .with_detail("\"bucketbound\" is a reserved prefix.")
                .with_hint(format!("Its settings are {}.", OURS.join(", "))))
        }
        _ => Ok(()),
    }
}

/// The value as SHOW would give it. `None` stands for the default, which only the session knows.
pub fn checked_setting(name: &str, value: Option<&str>) -> Result<Option<String>> {
    check_reserved_prefix(name)?;
    let is_one_of =
        |words: &str| value.is_none_or(|it| words.split(' ').any(|word| word.eq_ignore_ascii_case(it)));
    let is_amount = |units: &[&str]| {
        let has_unit =
            |it: &str, unit| it.strip_suffix(unit).is_some_and(|number: &str| number.parse::<u16>().is_ok());
        value.is_none_or(|it| units.iter().any(|unit| has_unit(it, *unit)))
    };
    let fits = match (name, value) {
        (_, Some(long)) if name.len() + long.len() + 2 > MOST_BYTES => {
            fail!(LIMIT_EXCEEDED, "a setting may hold at most {MOST_BYTES} bytes")
        }
        _ if is_applications_own(name) => name.split('.').all(syntax::is_plain),
        ("timezone", Some(zone)) => return Ok(Some(Zone::named(zone)?.name().into())),
        ("search_path", Some(list)) => split_names(list, ',')
            .is_some_and(|all| all.iter().find(|it| *it != "$user").is_none_or(|it| it != "pg_temp")),
        ("client_min_messages", _) => is_one_of("debug log notice warning error"),
        ("lock_timeout" | "statement_timeout", _) => is_amount(&["", "ms", "s", "min"]),
        ("work_mem" | "maintenance_work_mem", _) => is_amount(&["kB", "MB", "GB"]),
        ("plan_cache_mode", _) => is_one_of("auto force_custom_plan force_generic_plan"),
        _ => {
            const SWITCHES: &str = "jit synchronous_commit enable_bitmapscan enable_hashagg enable_hashjoin enable_indexonlyscan \
                enable_indexscan enable_material enable_mergejoin enable_nestloop enable_seqscan enable_sort";
            SWITCHES.split(' ').any(|it| it == name) && is_one_of("on off true false")
        }
    };
    if !fits {
        return Err(SqlError::unsupported(
            format_args!("this change of {name} in stored code"),
            "Send it from the client.",
        ));
    }
    Ok(value.map(String::from))
}

/// The settings as stored code had them at some point.
pub struct Kept {
    settings: Vec<Setting>,
    clauses: Vec<Setting>,
    path: Path,
    zone: Zone,
}

impl Context {
    pub fn is_in_stored_code(&self) -> bool {
        self.running.as_ref().is_some_and(|it| it.calls > 0)
    }

    /// One that stored code has changed, or that every statement brings with it.
    pub fn setting_at_hand(&self, name: &str) -> Result<Option<String>> {
        let changed = self.running.iter().flat_map(|it| it.settings.iter().chain(&it.clauses));
        let is = |own: &str| own.eq_ignore_ascii_case(name);
        Ok(match changed.rev().find(|it| is(&it.name)) {
            Some(Setting { value: None, .. }) => {
                return syntax::refuse("reading a setting that stored code has reset");
            }
            Some(setting) => setting.value.clone(),
            None if is("timezone") => Some(self.env.zone.name().into()),
            None if is("server_version_num") => Some(crate::SERVER_VERSION_NUMBER.into()),
            None if is("application_name")
                && self
                    .naming
                    .session
                    .as_ref()
                    .is_none_or(|it| it.settings.is_empty() || !self.may_see_session()) =>
            {
                Some(self.client()?.application.clone())
            }
            None => None,
        })
    }

    /// In milliseconds, if stored code has set it.
    pub fn lock_timeout(&self) -> Option<u32> {
        let running = self.running.as_ref()?;
        let set = running.settings.iter().chain(&running.clauses).rfind(|it| it.name == "lock_timeout")?;
        [("", 1), ("ms", 1), ("s", 1000), ("min", 60_000)].into_iter().find_map(|(unit, millis)| {
            Some(set.value.as_ref()?.strip_suffix(unit)?.parse::<u32>().ok()?.saturating_mul(millis))
        })
    }

    /// Returns the new value.
    pub fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<String> {
        let name = name.to_ascii_lowercase();
        let setting = Setting { value: checked_setting(&name, value)?, name, is_local };
        self.check_may_use_session()?;
        if setting.name == "search_path" {
            self.check_may_divert("set search_path")?;
        }
        let (shown, running) = (setting.value.clone().unwrap_or_default(), self.running());
        // A function's own SET clause puts back what was there before.
        let clause = running.clauses.iter().rposition(|it| it.name == setting.name);
        match (clause.is_some(), is_local) {
            (true, true) => {}
            (true, false) => {
                return syntax::refuse("SET without LOCAL in a function with a SET clause of that name");
            }
            (false, true) => self.need_attention(Attention::Ending)?,
            (false, false) => self.need_attention(Attention::Last)?,
        }
        self.follow(&setting)?;
        let running = self.running();
        if let Some(at) = clause {
            running.clauses[at] = setting;
        } else {
            running.overlap.use_setting(&setting.name, true)?;
            running.settings.retain(|it| it.name != setting.name || is_local && !it.is_local);
            running.settings.push(setting);
        }
        if running.settings.len() > MOST_SETTINGS {
            fail!(LIMIT_EXCEEDED, "a statement's stored code may change at most {MOST_SETTINGS} settings");
        }
        Ok(shown)
    }

    fn need_attention(&self, least: Attention) -> Result<()> {
        if self.sender.attention >= least {
            return Ok(());
        }
        self.client()?;
        self.ask(Wants::ATTENTION)?;
        Err(SqlError::unsupported(
            "changing the session from this stored code",
            "Connect to its database, or give the function a SET clause of that name.",
        ))
    }

    pub(super) fn resume_settings(&mut self, settings: Vec<Setting>) -> Result<()> {
        settings.iter().try_for_each(|it| self.follow(it))?;
        self.running().settings = settings;
        Ok(())
    }

    /// Gives it its effect on the rest of the statement.
    pub(super) fn follow(&mut self, setting: &Setting) -> Result<()> {
        match (&*setting.name, &setting.value) {
            ("timezone", Some(zone)) => self.env.zone = Zone::named(zone)?,
            ("search_path", Some(list)) if self.naming.is_at_home() => self.path = self.path_of(list),
            ("search_path", _) => {
                return syntax::refuse("setting search_path in another database's stored code");
            }
            (name, _) if is_applications_own(name) => self.note_name(name)?,
            _ => {}
        }
        Ok(())
    }

    fn note_name(&mut self, name: &str) -> Result<()> {
        let sessions = self.settings.as_ref().and_then(|it| it.own.as_deref()).unwrap_or_default();
        if sessions.iter().any(|(own, _)| own == name)
            || crate::EverSet::has_in(sessions, name)
            || self.has_named(name)
        {
            return Ok(());
        }
        if self.sender.attention == Attention::None {
            self.ask(Wants::ATTENTION)?;
        }
        self.running().new_names.push(name.into());
        Ok(())
    }

    /// Whether the statement's stored code has brought this setting into being.
    pub fn has_named(&self, name: &str) -> bool {
        let names = self.running.as_ref().map_or(&[][..], |it| &it.new_names);
        account::charge(names.len());
        names.iter().any(|own| own.eq_ignore_ascii_case(name))
    }

    /// After a definition, the path may have gained or lost a schema.
    pub(super) fn find_path_again(&mut self) {
        let running = self.running();
        let set = running.settings.iter().chain(&running.clauses).rfind(|it| it.name == "search_path");
        let (list, caller) = (set.and_then(|it| it.value.clone()), running.caller.clone());
        self.path =
            list.map_or_else(|| caller.path_for(&self.catalog, self.user()), |list| self.path_of(&list));
    }

    /// Follows each change of `current_user`, who decides what "$user" means and which schemas are passed over.
    /// The rights must have been [loaded](crate::permit::prepare).
    pub(crate) fn find_users_path(&mut self) {
        if self.running.is_some() {
            self.find_path_again();
            self.path = self.authority().usable(&self.catalog, self.path.clone());
        }
    }

    /// The entries of `search_path`, as they are seen inside the database.
    pub fn current_path(&self) -> Result<Vec<String>> {
        let set = self.setting_at_hand("search_path")?.and_then(|list| split_names(&list, ','));
        let given = || self.settings.as_ref()?.search_path.clone();
        Ok(match set {
            Some(names) => names,
            None if !self.naming.leads.here() => vec![String::new()],
            None => {
                given().unwrap_or_else(|| self.naming.default_path().iter().map(|&it| it.into()).collect())
            }
        })
    }

    fn path_of(&self, list: &str) -> Path {
        self.catalog.path_of(
            &split_names(list, ',').unwrap_or_default(),
            self.user(),
            self.temporary_schema(),
        )
    }

    pub(super) fn keep_settings(&mut self) -> Kept {
        let (settings, clauses) = (self.running().settings.clone(), self.running().clauses.clone());
        Kept { settings, clauses, path: self.path.clone(), zone: self.env.zone.clone() }
    }

    pub(super) fn restore_settings(&mut self, Kept { settings, clauses, path, zone }: Kept) {
        self.running().clauses = clauses;
        (self.running().settings, self.path, self.env.zone) = (settings, path, zone);
    }
}

impl Frame<'_> {
    /// For a statement that could not be planned. `error` stands unless the statement is for the session.
    #[inline(never)]
    pub(super) fn leave_to_session(&self, text: &str, error: SqlError) -> Result<Outcome> {
        crate::permit::prepare(self.connection)?;
        let (mut scanned, context) = (Vec::new(), &mut *self.connection.context());
        let is_scanned = self.compiled.is_volatile && Scanner::default().scan(text, 0, &mut scanned).is_ok();
        let (true, [Ok(Scanned::Control(control))]) = (is_scanned, &scanned[..]) else { return Err(error) };
        match control {
            Control::Set { name, values, local } => {
                let spell =
                    |it: &String| if name == "search_path" { quote_identifier(it) } else { it.clone() };
                let value = values.iter().map(spell).reduce(|list, next| format!("{list}, {next}"));
                context.set(name, value.as_deref(), *local)?;
            }
            Control::Reset(Some(name)) => drop(context.set(name, None, false)?),
            // The session does it with its client's rights, so it must be that client's own code.
            Control::Role { changes, .. } if context.running().is_in_clients_block() => {
                for change in
                    changes.iter().filter(|it| matches!(it.action, RoleAction::Create | RoleAction::Drop))
                {
                    if context.find_role(&change.role)?.is_some()
                        && matches!(change.action, RoleAction::Create)
                    {
                        fail!(DUPLICATE_OBJECT, "role \"{}\" already exists", change.role);
                    }
                    context.running().changed_roles.push(change.role.clone());
                }
                context.need_attention(Attention::Awaited)?;
                context
                    .running()
                    .effects
                    .subrequests
                    .push(Subrequest { text: text.into(), arguments: Arguments::default() });
            }
            _ => return Err(error),
        }
        Ok(Outcome::default())
    }
}
