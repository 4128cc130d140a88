//! What SET changes and SHOW shows.
//!
//! A setting that would change answers takes only the values whose answers we give. One that only
//! tunes PostgreSQL is kept, shown, and otherwise ignored.

use std::{collections::BTreeMap, sync::Arc};

use sql::{
    EverSet,
    scan::{Modes, split_names},
};
use values::{Result, SqlError, SqlState, Zone, fail, quote_identifier};

use crate::{
    Reads,
    limits::{Amounts, Limit},
    roles::{ADMINISTRATOR, Wish},
    tally::{Tally, Weight},
    wire::Replies,
};

const MAX_SETTINGS: usize = 256;
const MAX_VALUE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
enum Kind {
    Fixed,
    /// Anything goes, because it changes nothing here.
    Free,
    /// Takes its default, in any of these spellings.
    Only(&'static [&'static str]),
    /// Has its own rule in [`Settings::set`].
    Special,
}

pub const READS: &str = "bucketbound.reads";
pub const ANSWERS: &str = "bucketbound.answers";
pub const AS_OF: &str = "bucketbound.as_of";
/// It is the cluster's, and no session holds it.
pub const RETENTION: &str = "bucketbound.retention";

const ON: &[&str] = &["on", "true", "yes", "1", "t"];
const OFF: &[&str] = &["off", "false", "no", "0", "f"];

/// Name, default, kind. Clients are told whenever one of the first [`REPORTED`] changes.
const KNOWN: &[(&str, &str, Kind)] = &[
    ("application_name", "", Kind::Free),
    ("client_encoding", "UTF8", Kind::Only(&["utf8", "utf-8", "'utf-8'", "unicode", "sql_ascii"])),
    ("DateStyle", "ISO, MDY", Kind::Special),
    ("default_transaction_read_only", "off", Kind::Special),
    ("in_hot_standby", "off", Kind::Fixed),
    ("integer_datetimes", "on", Kind::Fixed),
    ("IntervalStyle", "postgres", Kind::Special),
    ("is_superuser", "off", Kind::Fixed),
    ("server_encoding", "UTF8", Kind::Fixed),
    ("server_version", "15.0 (Bucketbound)", Kind::Fixed),
    ("session_authorization", "", Kind::Special),
    ("standard_conforming_strings", "on", Kind::Only(ON)),
    ("TimeZone", "UTC", Kind::Special),
    ("array_nulls", "on", Kind::Only(ON)),
    ("autovacuum_naptime", "1min", Kind::Fixed),
    ("autovacuum_vacuum_scale_factor", "0.2", Kind::Fixed),
    ("autovacuum_vacuum_threshold", "50", Kind::Fixed),
    (ANSWERS, "proven", Kind::Special),
    (AS_OF, "", Kind::Special),
    (READS, "confirmed", Kind::Special),
    (sql::Settings::REPLICA_CHECKS, "on", Kind::Special),
    ("backslash_quote", "safe_encoding", Kind::Only(&["safe_encoding"])),
    ("block_size", "4096", Kind::Fixed),
    ("bytea_output", "hex", Kind::Only(&["hex"])),
    ("check_function_bodies", "on", Kind::Special),
    ("pg_stat_statements.track", "none", Kind::Special),
    ("plpgsql.check_asserts", "on", Kind::Only(ON)),
    ("plpgsql.extra_errors", "none", Kind::Only(&["none"])),
    ("plpgsql.variable_conflict", "error", Kind::Only(&["error"])),
    ("client_min_messages", "notice", Kind::Free),
    ("data_directory_mode", "0700", Kind::Fixed),
    ("default_statistics_target", "100", Kind::Free),
    ("default_table_access_method", "heap", Kind::Only(&["heap"])),
    ("default_tablespace", "", Kind::Only(&["", "pg_default"])),
    ("default_text_search_config", "pg_catalog.english", Kind::Free),
    ("default_toast_compression", "pglz", Kind::Only(&["pglz"])),
    ("default_with_oids", "off", Kind::Only(OFF)),
    ("default_transaction_deferrable", "off", Kind::Special),
    ("default_transaction_isolation", "serializable", Kind::Special),
    ("escape_string_warning", "on", Kind::Free),
    ("extra_float_digits", "1", Kind::Only(&["1", "2", "3"])),
    ("idle_session_timeout", "0", Kind::Only(&["0"])),
    ("jit", "off", Kind::Free),
    ("lc_collate", "C", Kind::Fixed),
    ("lc_ctype", "C.UTF-8", Kind::Fixed),
    ("lc_messages", "C", Kind::Free),
    ("lc_monetary", "C", Kind::Only(&["c"])),
    ("lc_numeric", "C", Kind::Only(&["c"])),
    ("lc_time", "C", Kind::Only(&["c"])),
    ("lock_timeout", "0", Kind::Special),
    ("maintenance_work_mem", "64MB", Kind::Free),
    ("max_function_args", "100", Kind::Fixed),
    ("max_identifier_length", "63", Kind::Fixed),
    ("max_index_keys", "32", Kind::Fixed),
    ("max_prepared_transactions", "0", Kind::Fixed),
    ("max_replication_slots", "100", Kind::Fixed),
    ("max_wal_senders", "100", Kind::Fixed),
    ("password_encryption", "scram-sha-256", Kind::Only(&["scram-sha-256"])),
    ("plan_cache_mode", "auto", Kind::Free),
    ("quote_all_identifiers", "off", Kind::Only(OFF)),
    ("role", "none", Kind::Special),
    ("row_security", "on", Kind::Special),
    ("search_path", "\"$user\", public", Kind::Special),
    ("server_version_num", sql::SERVER_VERSION_NUMBER, Kind::Fixed),
    ("session_replication_role", "origin", Kind::Special),
    ("synchronize_seqscans", "on", Kind::Free),
    ("synchronous_commit", "on", Kind::Free),
    ("transform_null_equals", "off", Kind::Only(OFF)),
    ("wal_level", "logical", Kind::Fixed),
    ("wal_segment_size", "16MB", Kind::Fixed),
    ("wal_sender_timeout", "1min", Kind::Fixed),
    ("work_mem", "4MB", Kind::Free),
    ("xmloption", "content", Kind::Free),
];
const REPORTED: usize = 13;
/// How the names of PostgreSQL's other planner, logging and socket settings begin.
const TUNING: [&str; 14] = [
    "cpu_",
    "deadlock_",
    "effective_",
    "enable_",
    "geqo",
    "jit_",
    "log_",
    "max_parallel_",
    "min_parallel_",
    "parallel_",
    "random_page_",
    "seq_page_",
    "tcp_",
    "temp_buffers",
];

/// Whether a switch, a cost or an amount of memory is spelt as one. Ranges are not checked, since none changes anything here.
fn fits_tuning(name: &str, value: &str) -> bool {
    let is_number = |text: &str| text.trim().parse::<f64>().is_ok_and(|number| number >= -1.0);
    match name {
        _ if name.starts_with("enable_") => values::Type::Bool.parse_text(value, &Default::default()).is_ok(),
        _ if name.ends_with("_cost") => is_number(value),
        _ if name.ends_with("work_mem") => ["", "B", "kB", "MB", "GB", "TB"]
            .iter()
            .any(|unit| value.trim().strip_suffix(unit).is_some_and(is_number)),
        _ => true,
    }
}

/// The order that a value of `DateStyle` names, if any.
fn date_order(value: &str) -> Result<Option<values::DateOrder>> {
    let mut named = None;
    for word in value.to_ascii_lowercase().split(',') {
        let order = match word.trim() {
            "iso" => continue,
            "mdy" | "us" | "noneuro" | "noneuropean" => values::DateOrder::MonthFirst,
            "dmy" | "euro" | "european" => values::DateOrder::DayFirst,
            "ymd" => values::DateOrder::YearFirst,
            "sql" | "postgres" | "german" | "default" => {
                let hint = "Choose ISO, with MDY, DMY or YMD for input. Use to_char for other output.";
                return Err(SqlError::unsupported(format_args!("DateStyle = {value}"), hint));
            }
            _ => return Err(invalid("datestyle", value)),
        };
        if *named.get_or_insert(order) != order {
            return Err(invalid("datestyle", value));
        }
    }
    Ok(named)
}

fn known(name: &str) -> Option<&'static (&'static str, &'static str, Kind)> {
    KNOWN.iter().find(|(known, ..)| known.eq_ignore_ascii_case(name))
}

fn is_applications(name: &str) -> bool {
    name.contains('.') && !name.starts_with("bucketbound.")
}

fn is_tuning(name: &str) -> bool {
    TUNING.iter().any(|family| name.starts_with(family)) && sql::is_setting(name)
}

/// The name as PostgreSQL spells it, such as `TimeZone`.
pub fn spelling(name: &str) -> &str {
    known(name).map_or(name, |(spelling, ..)| spelling)
}

pub type Values = Arc<Changed>;

/// Values that differ from the defaults, by their names in lower case.
#[derive(Clone)]
pub struct Changed {
    by_name: BTreeMap<String, String>,
    weight: Weight,
}

impl Changed {
    fn get(&self, name: &str) -> Option<&String> {
        self.by_name.get(name)
    }

    fn insert(&mut self, name: &str, value: String) {
        self.extend([(name.into(), value)]);
    }

    fn extend(&mut self, values: impl IntoIterator<Item = (String, String)>) {
        self.by_name.extend(values);
        let strings = self.by_name.iter().flat_map(|(name, value)| [name, value]);
        self.weight = self.weight.tally().weigh(size_of_strings(strings));
    }
}

struct SearchPath {
    names: Box<[String]>,
    _weight: Weight,
}

fn size_of_strings<'a>(strings: impl Iterator<Item = &'a String>) -> usize {
    strings.map(|string| size_of::<String>() + string.capacity()).sum()
}

/// Cheap to clone, since a pooled connection may change its search path in every transaction.
#[derive(Clone)]
pub struct Settings {
    values: Values,
    /// Apart from `values`, which has left the processor's cache by the time that the next request needs this.
    application_name: Option<Arc<str>>,
    search_path: Option<Arc<SearchPath>>,
    /// The client connected to a database other than `postgres`, so its search path is one of schemas in there.
    pub sees_schemas: bool,
    /// The client has asked for the commands of the replication protocol too.
    pub is_replication: bool,
    /// Where unqualified names lead. `None` for the database that the client connected to.
    pub database: Option<Arc<str>>,
    /// What the session asks for. Its [`Access`](crate::roles::Access) says what it gets.
    pub limits: Amounts,
    /// Whom it wants to act as, once it has said.
    pub wish: Option<Arc<Wish>>,
    pub read_only: bool,
    pub reads: Reads,
    pub wants_provisional: bool,
    /// The moment that statements read, in microseconds since 1970.
    pub as_of: Option<i64>,
    pub tracks_statements: bool,
    /// In milliseconds.
    pub lock_timeout: Option<std::num::NonZeroU32>,
    /// Those that it listens on, if any.
    pub channels: Option<crate::listener::Channels>,
    ever_set: Option<Arc<EverSet>>,
    pub for_statements: Option<Arc<sql::Settings>>,
    /// Of those, since any change may copy them, and a savepoint or a pending statement may keep each copy.
    weight: Weight,
}

impl Settings {
    pub fn new(user: &str, is_administrator: bool) -> Self {
        let mut values = Changed { by_name: BTreeMap::new(), weight: Tally::default().weigh(0) };
        values.insert("session_authorization", user.into());
        values.insert("is_superuser", on_or_off(is_administrator).into());
        Self {
            weight: values.weight.tally().weigh(0),
            values: Arc::new(values),
            application_name: None,
            search_path: None,
            sees_schemas: false,
            is_replication: false,
            channels: None,
            database: None,
            limits: Amounts::default(),
            wish: None,
            read_only: false,
            tracks_statements: false,
            lock_timeout: None,
            reads: Reads::default(),
            wants_provisional: false,
            as_of: None,
            ever_set: None,
            for_statements: (user != ADMINISTRATOR)
                .then(|| Arc::new(sql::Settings { user: user.into(), ..sql::Settings::default() })),
        }
    }

    pub fn put_in_hot_standby(&mut self) {
        Arc::make_mut(&mut self.values).insert(sql::Settings::IN_HOT_STANDBY, "on".into());
        Arc::make_mut(self.for_statements.get_or_insert_default())
            .set_own(sql::Settings::IN_HOT_STANDBY, "on");
    }

    /// It counts these settings and all that are made from them.
    pub fn tally(&self) -> &Tally {
        self.values.weight.tally()
    }

    /// The entries of the search path that name a schema.
    pub fn schemas(&self) -> impl Iterator<Item = &str> {
        let given = self.search_path.iter().flat_map(|path| path.names.iter().map(String::as_str));
        let default = self.search_path.is_none().then_some(sql::PUBLIC);
        given.filter(|name| !matches!(*name, "" | "$user" | "pg_temp")).chain(default)
    }

    /// Those and `$user`, as they are written.
    pub fn entries(&self) -> impl Iterator<Item = &str> {
        let given = self.search_path.iter().flat_map(|path| path.names.iter().map(String::as_str));
        let default = self.search_path.is_none().then_some(["$user", sql::PUBLIC]);
        given.filter(|name| !name.is_empty()).chain(default.into_iter().flatten())
    }

    /// Whether `$user` comes before every entry that names a database.
    pub fn begins_with_user(&self) -> bool {
        let is_place = |name: &&String| !matches!(name.as_str(), "" | "pg_catalog" | "pg_temp");
        self.search_path
            .as_ref()
            .is_none_or(|path| path.names.iter().find(is_place).is_some_and(|it| it == "$user"))
    }

    /// Those that name a database.
    pub fn places(&self) -> impl Iterator<Item = &str> {
        self.schemas().filter(|name| *name != "pg_catalog")
    }

    /// Those that have a value, as PostgreSQL spells them.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        let others = self.values.by_name.keys().map(String::as_str).filter(|name| known(name).is_none());
        KNOWN.iter().map(|(name, ..)| *name).chain(others)
    }

    pub fn get(&self, name: &str) -> Result<String> {
        if let Some(path) = self.search_path.as_ref().filter(|_| name == "search_path") {
            return Ok(path.names.iter().map(|name| quote_identifier(name)).collect::<Vec<_>>().join(", "));
        }
        let value = self.values.get(name).map(String::as_str).or(known(name).map(|(_, default, _)| *default));
        value
            .or_else(|| self.has_ever_set(name).then_some(""))
            .map(String::from)
            .ok_or_else(|| unrecognized(name))
    }

    /// Cut short as PostgreSQL cuts it.
    pub fn application_name(&self) -> &str {
        self.application_name.as_deref().unwrap_or_default()
    }

    /// Checks a value for ALTER ROLE or ALTER DATABASE, and gives it as [`Settings::set_from_text`] takes it.
    pub fn text_to_store(name: &str, values: &[String]) -> Result<String> {
        let mut trial = Self::new(ADMINISTRATOR, true);
        trial.set(name, values)?;
        if name == "search_path" { trial.get(name) } else { Ok(values.join(", ")) }
    }

    /// For a value from the startup message or `set_config`, where a list is one string.
    pub fn set_from_text(&mut self, name: &str, value: &str) -> Result<()> {
        match name {
            "search_path" => self.set(name, &split_names(value, ',').ok_or_else(|| invalid(name, value))?),
            _ => self.set(name, &[value.into()]),
        }
    }

    /// The same, at a known time. A moment such as `yesterday` is given its meaning once, here.
    pub fn set_at(&mut self, name: &str, value: &str, now: i64) -> Result<()> {
        let moment = if name == AS_OF { self.read_moment(value, now)? } else { None };
        self.set_from_text(
            name,
            moment.map(|moment| Zone::UTC.spell_moment(moment)).as_deref().unwrap_or(value),
        )
    }

    pub fn set(&mut self, name: &str, values: &[String]) -> Result<()> {
        if name.len() + values.iter().map(|value| value.len() + 2).sum::<usize>() > MAX_VALUE_BYTES {
            fail!(LIMIT_EXCEEDED, "a setting may hold at most {MAX_VALUE_BYTES} bytes");
        }
        if name == "search_path" {
            if values.iter().find(|entry| *entry != "$user").is_some_and(|first| first == "pg_temp") {
                let hint = "It would make new tables temporary. Put it last, or leave it out.";
                return Err(SqlError::unsupported("pg_temp at the start of search_path", hint));
            }
            let _weight = self.tally().weigh(size_of_strings(values.iter()));
            self.search_path = Some(Arc::new(SearchPath { names: values.into(), _weight }));
            if self.sees_schemas {
                Arc::make_mut(self.for_statements.get_or_insert_default()).search_path = Some(values.into());
                return Ok(());
            }
            let first = self.places().next().filter(|name| *name != sql::PUBLIC);
            self.database = first.map(Arc::from);
            return Ok(());
        }
        let value = values.join(", ");
        if let Some(limit) = Limit::named(name) {
            self.limits[limit] = Some(limit.parse(&value)?);
            return Ok(());
        }
        let value = match known(name) {
            None if name == RETENTION => {
                let error = SqlError::new(
                    SqlState::FIXED_SETTING,
                    format!("parameter \"{name}\" cannot be changed now"),
                );
                return Err(error.with_hint("It is the whole cluster's. Use ALTER SYSTEM SET."));
            }
            None if !name.contains('.') && !is_tuning(name) => return Err(unrecognized(name)),
            None if is_tuning(name) && !fits_tuning(name, &value) => return Err(invalid(name, &value)),
            Some((_, _, Kind::Free)) if !fits_tuning(name, &value) => return Err(invalid(name, &value)),
            None if !name.split('.').all(is_word) => {
                fail!(INVALID_NAME, "invalid configuration parameter name \"{name}\"")
            }
            None => sql::check_reserved_prefix(name).map(|()| value)?,
            Some((_, _, Kind::Free)) => value,
            Some((_, _, Kind::Fixed)) => fail!(FIXED_SETTING, "parameter \"{name}\" cannot be changed"),
            Some((_, _, Kind::Only(spellings))) if is_one_of(&value, spellings) => return Ok(()),
            Some((_, _, Kind::Only(_))) => {
                let hint = format!("It stays at \"{}\".", self.get(name)?);
                return Err(SqlError::unsupported(format_args!("{} = {value}", spelling(name)), hint));
            }
            Some((_, _, Kind::Special)) => self.set_special(name, &value)?,
        };
        let is_held = |name: &str, value: &str| !value.is_empty() || !is_applications(name);
        if self.values.by_name.len() >= MAX_SETTINGS
            && self.values.by_name.iter().filter(|it| it.0 != name && is_held(it.0, it.1)).count()
                >= MAX_SETTINGS
        {
            fail!(LIMIT_EXCEEDED, "a session may hold at most {MAX_SETTINGS} settings");
        }
        if is_applications(name) {
            self.note_set(name);
            // The last release knows only those that are spelt out, and could hold no more than these.
            if value.is_empty() && self.values.by_name.len() > MAX_SETTINGS {
                Arc::make_mut(&mut self.values).by_name.remove(name);
                Arc::make_mut(self.for_statements.get_or_insert_default()).remove_own(name);
                self.send_names();
                return Ok(());
            }
            Arc::make_mut(self.for_statements.get_or_insert_default()).set_own(name, &value);
        }
        if name == "application_name" {
            self.application_name = Some(value[..value.floor_char_boundary(values::MAX_NAME_BYTES)].into());
        }
        Arc::make_mut(&mut self.values).insert(name, value);
        Ok(())
    }

    pub fn count_ever_set(&self) -> usize {
        self.ever_set.as_deref().map_or(0, EverSet::count)
    }

    fn has_ever_set(&self, name: &str) -> bool {
        self.ever_set.as_ref().is_some_and(|names| names.contains(name))
    }

    fn note_set(&mut self, name: &str) {
        if !self.has_ever_set(name) {
            Arc::make_mut(self.ever_set.get_or_insert_default()).push(name);
        }
    }

    /// Statements need them once one of them has no value.
    fn send_names(&mut self) {
        if let Some(names) = &self.ever_set {
            Arc::make_mut(self.for_statements.get_or_insert_default())
                .set_own(EverSet::NAME, names.as_value());
        }
    }

    /// As one more setting.
    pub fn ever_set(&self) -> Option<(String, String)> {
        self.ever_set.as_ref().map(|names| (EverSet::NAME.into(), names.as_value().into()))
    }

    /// For settings that take the place of `later` ones.
    pub fn keep_names_of(&mut self, later: &Settings) {
        if later.count_ever_set() > self.count_ever_set() {
            self.ever_set.clone_from(&later.ever_set);
            self.send_names();
        }
    }

    /// A value for [`AS_OF`], read in the session's time zone. An empty one stands for the present.
    fn read_moment(&self, text: &str, now: i64) -> Result<Option<i64>> {
        if text.is_empty() {
            return Ok(None);
        }
        let hint = "Give a timestamp with time zone, such as an earlier now().";
        let moment = Zone::named(&self.get("timezone")?)?.read_moment(text, now);
        moment.map(Some).ok_or_else(|| invalid(AS_OF, text).with_hint(hint))
    }

    /// For SET CONSTRAINTS ALL, which lasts as SET LOCAL does.
    pub fn defer_all(&mut self, deferred: bool) -> Result<()> {
        Arc::make_mut(self.for_statements.get_or_insert_default()).all_deferred = Some(deferred);
        Ok(())
    }

    /// Returns the value as SHOW gives it.
    fn set_special(&mut self, name: &str, value: &str) -> Result<String> {
        Ok(match name {
            "timezone" => {
                let time_zone = Zone::named(value)?.name().to_owned();
                let settings = self.for_statements.as_deref().cloned().unwrap_or_default();
                let settings = sql::Settings { time_zone: time_zone.clone(), ..settings };
                self.for_statements = (settings != sql::Settings::default()).then(|| Arc::new(settings));
                time_zone
            }
            "datestyle" => {
                let before = self.for_statements.as_ref().map(|it| it.date_order).unwrap_or_default();
                let order = date_order(value)?.unwrap_or(before);
                if order != before {
                    Arc::make_mut(self.for_statements.get_or_insert_default()).date_order = order;
                }
                format!("ISO, {}", order.name())
            }
            "intervalstyle" if is_one_of(value, &["postgres", "iso_8601"]) => {
                let is_iso = value.eq_ignore_ascii_case("iso_8601");
                if is_iso || self.for_statements.is_some() {
                    Arc::make_mut(self.for_statements.get_or_insert_default()).iso_intervals = is_iso;
                }
                value.to_ascii_lowercase()
            }
            "role" | "session_authorization" if value.len() > values::MAX_NAME_BYTES => {
                return Err(invalid(name, value));
            }
            "role" => {
                let (authorization, role) =
                    (self.get("session_authorization")?, (value != "none").then(|| value.into()));
                self.wish = Some(Arc::new(Wish { authorization, role }));
                value.into()
            }
            "session_authorization" => {
                Arc::make_mut(self.for_statements.get_or_insert_default()).user = value.into();
                Arc::make_mut(&mut self.values).insert(name, value.into());
                self.set("role", &["none".into()]).map(|()| value.into())?
            }
            "row_security" => {
                let filters = boolean(name, value)?;
                Arc::make_mut(self.for_statements.get_or_insert_default()).wants_every_row = !filters;
                on_or_off(filters).into()
            }
            "intervalstyle" => {
                let hint = format!("It stays at \"{}\".", self.get(name)?);
                return Err(SqlError::unsupported(format_args!("{} = {value}", spelling(name)), hint));
            }
            "session_replication_role" if is_one_of(value, &["origin", "local", "replica"]) => {
                let settings = Arc::make_mut(self.for_statements.get_or_insert_default());
                settings.ignores_foreign_keys = is_one_of(value, &["replica"]);
                value.to_ascii_lowercase()
            }
            "session_replication_role" => return Err(invalid(name, value)),
            sql::Settings::REPLICA_CHECKS => {
                let checks = on_or_off(boolean(name, value)?);
                Arc::make_mut(self.for_statements.get_or_insert_default()).set_own(name, checks);
                checks.into()
            }
            "check_function_bodies" => {
                let checks = boolean(name, value)?;
                Arc::make_mut(self.for_statements.get_or_insert_default()).trusts_function_bodies = !checks;
                on_or_off(checks).into()
            }
            "default_transaction_read_only" => {
                self.read_only = boolean(name, value)?;
                on_or_off(self.read_only).into()
            }
            AS_OF => {
                self.as_of = self.read_moment(value, 0)?;
                self.as_of.map(|moment| Zone::UTC.spell_moment(moment)).unwrap_or_default()
            }
            ANSWERS => {
                let named = ["proven", "provisional"].into_iter().find(|it| it.eq_ignore_ascii_case(value));
                let named = named.ok_or_else(|| {
                    invalid(name, value).with_hint("Available values: proven, provisional.")
                })?;
                self.wants_provisional = named == "provisional";
                named.into()
            }
            READS => {
                self.reads = value.parse().map_err(|hint: &str| invalid(name, value).with_hint(hint))?;
                self.reads.name().into()
            }
            "lock_timeout" => {
                let millis = Limit::StatementTimeout.parse(value).map_err(|_| invalid(name, value))?;
                self.lock_timeout = u32::try_from(millis).ok().and_then(std::num::NonZeroU32::new);
                Limit::StatementTimeout.show(millis)
            }
            "pg_stat_statements.track" if is_one_of(value, &["none", "top", "all"]) => {
                self.tracks_statements = !is_one_of(value, &["none"]);
                value.to_ascii_lowercase()
            }
            "pg_stat_statements.track" => return Err(invalid(name, value)),
            "default_transaction_deferrable" => on_or_off(boolean(name, value)?).into(),
            "default_transaction_isolation" => isolation(name, value)?.into(),
            _ => unreachable!("every special setting has its rule"),
        })
    }

    /// Takes one setting back to its value in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Settings) -> Result<()> {
        match known(name) {
            _ if name == "search_path" => {
                (self.search_path, self.database) = (initial.search_path.clone(), initial.database.clone());
                if let Some(settings) = self.for_statements.as_mut().filter(|_| self.sees_schemas) {
                    Arc::make_mut(settings).search_path =
                        initial.search_path.as_ref().map(|path| path.names.to_vec());
                }
                Ok(())
            }
            _ if let Some(limit) = Limit::named(name) => {
                self.limits[limit] = initial.limits[limit];
                Ok(())
            }
            Some((_, _, Kind::Only(_))) => Ok(()),
            None if name.ends_with("_cost") && is_tuning(name) && initial.get(name).is_err() => {
                Arc::make_mut(&mut self.values).by_name.remove(name);
                Ok(())
            }
            None if name.starts_with("enable_") && is_tuning(name) => {
                let default = on_or_off(!name.starts_with("enable_partitionwise"));
                self.set(name, &[initial.get(name).unwrap_or(default.into())])
            }
            _ => self.set(name, &[initial.get(name).unwrap_or_default()]),
        }
    }

    /// Tells the client what differs from `told`, which is `None` at first.
    pub fn report(&self, told: &mut Option<Values>, replies: &mut Replies) {
        if told.as_ref().is_some_and(|told| Arc::ptr_eq(told, &self.values)) {
            return;
        }
        for (spelling, default, _) in &KNOWN[..REPORTED] {
            let name = spelling.to_ascii_lowercase();
            let value = self.values.get(&name).map_or(*default, String::as_str);
            if told.as_ref().is_none_or(|told| told.get(&name).map_or(*default, String::as_str) != value) {
                replies.parameter_status(spelling, value);
            }
        }
        *told = Some(self.values.clone());
    }
}

/// Settings as transactions see them: a change lasts only if its transaction commits, and SET
/// LOCAL not even then.
#[derive(Clone)]
pub struct Scoped {
    pub current: Arc<Settings>,
    after_commit: Arc<Settings>,
    after_rollback: Arc<Settings>,
}

impl Scoped {
    pub fn new(settings: &Arc<Settings>) -> Self {
        Self { current: settings.clone(), after_commit: settings.clone(), after_rollback: settings.clone() }
    }

    /// As they were when the transaction began.
    pub fn at_start(&self) -> &Settings {
        &self.after_rollback
    }

    pub fn change(&mut self, local: bool, change: impl Fn(&mut Settings) -> Result<()>) -> Result<()> {
        let change = |settings: &mut Settings| {
            let changed = change(settings);
            let bytes = settings.for_statements.as_deref().map_or(0, sql::Settings::size_in_bytes);
            let channels = settings.channels.iter().flat_map(|all| all.iter()).map(|it| 64 + it.len());
            let names = settings.ever_set.as_ref().map_or(0, |it| it.as_value().len());
            settings.weight = settings.tally().weigh(bytes + names + channels.sum::<usize>());
            changed
        };
        let alike = Arc::ptr_eq(&self.current, &self.after_commit);
        change(Arc::make_mut(&mut self.current))?;
        match (local, alike) {
            (true, _) => {}
            (false, true) => self.after_commit = self.current.clone(),
            (false, false) => change(Arc::make_mut(&mut self.after_commit))?,
        }
        Ok(())
    }

    pub fn end_transaction(&mut self, committed: bool) {
        if !Arc::ptr_eq(&self.current, &self.after_rollback) {
            self.go_back_to(Self::new(if committed { &self.after_commit } else { &self.after_rollback }));
            self.after_rollback = self.current.clone();
        }
    }

    pub fn go_back_to(&mut self, earlier: Self) {
        let later = std::mem::replace(self, earlier).current;
        if later.count_ever_set() > self.current.count_ever_set() {
            let keep = |settings: &mut Settings| {
                settings.keep_names_of(&later);
                Ok(())
            };
            self.change(false, keep).ok();
        }
    }

    /// For a setting that stored code has set, in work that was undone.
    pub fn keep_name(&mut self, name: &str) {
        let keep = |settings: &mut Settings| {
            settings.note_set(name);
            settings.send_names();
            Ok(())
        };
        self.change(false, keep).ok();
    }

    /// The others were set by statements that the session ran ahead to, and that an error has since skipped.
    pub fn keep_first_names(&mut self, count: usize) {
        if let Some(names) = self.current.ever_set.as_ref().filter(|it| it.count() > count) {
            let first = names.first(count);
            Arc::make_mut(&mut self.current).ever_set = Some(first.into());
        }
    }
}

fn is_word(part: &str) -> bool {
    let is_letter = |letter: char| letter.is_ascii_alphabetic() || letter == '_' || !letter.is_ascii();
    part.starts_with(is_letter) && part.chars().all(|it| is_letter(it) || it.is_ascii_digit() || it == '$')
}

fn is_one_of(value: &str, spellings: &[&str]) -> bool {
    spellings.iter().any(|spelling| spelling.eq_ignore_ascii_case(value))
}

pub fn boolean(name: &str, value: &str) -> Result<bool> {
    match (is_one_of(value, ON), is_one_of(value, OFF)) {
        (false, false) => Err(invalid(name, value)),
        (on, _) => Ok(on),
    }
}

pub fn isolation(name: &str, value: &str) -> Result<&'static str> {
    let level = Modes::ISOLATION_LEVELS.into_iter().find(|level| level.eq_ignore_ascii_case(value));
    level.ok_or_else(|| invalid(name, value))
}

pub fn on_or_off(on: bool) -> &'static str {
    if on { "on" } else { "off" }
}

pub fn invalid(name: &str, value: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER, format!("invalid value for parameter \"{name}\": \"{value}\""))
}

/// One of PostgreSQL's that we lack is refused, and any other name is a mistake.
fn unrecognized(name: &str) -> SqlError {
    if sql::is_setting(name) {
        return SqlError::unsupported(
            format_args!("the setting {name}"),
            "Leave it out: it has no meaning here.",
        );
    }
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
}
