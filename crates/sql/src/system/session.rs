//! What the catalogs say of the session and of the cluster: settings and roles.
//!
//! None of it is in the database. The session sends it along with a statement whose words show that it is wanted.

use std::collections::BTreeSet;

use values::{
    Result, SqlError,
    Type::{self, Bool, Int4, Name, Oid, Text},
    Value, fail,
};

use super::{
    ADMINISTRATOR, Datum, Row, Signal, Table, activity,
    functions::{Builtin, define, id},
    row, table,
};
use crate::{Reached, catalog::Id, oids::of_name as oid_of, sqlite::context::Context, syntax};

/// The role that owns `public`.
pub const DATABASE_OWNER: (Id, &str) = (6171, "pg_database_owner");

/// It is listed once it has a member.
const MONITOR: (Id, &str) = (3373, "pg_monitor");

/// A row of `pg_roles`.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ListedRole {
    pub name: String,
    pub may_log_in: bool,
    /// -1 for none.
    pub connection_limit: i32,
    pub is_superuser: bool,
    pub is_monitor: bool,
    pub inherits: bool,
    pub bypasses_row_security: bool,
    /// The groups that it has been granted.
    pub member_of: Vec<String>,
}

/// In the order of their numbers.
const ENCODINGS: &str = "SQL_ASCII EUC_JP EUC_CN EUC_KR EUC_TW EUC_JIS_2004 UTF8 MULE_INTERNAL LATIN1 LATIN2 LATIN3 \
    LATIN4 LATIN5 LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 WIN1256 WIN1258 WIN866 WIN874 KOI8R WIN1251 WIN1252 ISO_8859_5 \
    ISO_8859_6 ISO_8859_7 ISO_8859_8 WIN1250 WIN1253 WIN1254 WIN1255 WIN1257 KOI8U SJIS BIG5 GBK UHC GB18030 JOHAB \
    SHIFT_JIS_2004";

pub const TABLES: &[Table] = &[
    Table {
        name: "pg_roles",
        columns: "rolpassword=********",
        rows: |context| {
            let of = |(oid, it): (Id, ListedRole)| {
                row![oid: oid, rolname: it.name, rolcanlogin: it.may_log_in, rolconnlimit: it.connection_limit, rolsuper: it.is_superuser, rolreplication: it.is_superuser,
                     rolcreaterole: it.is_superuser, rolcreatedb: it.is_superuser, rolinherit: it.inherits, rolbypassrls: it.bypasses_row_security]
            };
            roles(context).map(of).collect()
        },
    },
    Table {
        name: "pg_user",
        columns: "passwd=********",
        rows: |context| {
            let of = |(oid, it): (Id, ListedRole)| row![usesysid: oid, usename: it.name, usesuper: it.is_superuser, usecreatedb: it.is_superuser, userepl: it.is_superuser, usebypassrls: it.bypasses_row_security];
            roles(context).filter(|(_, role)| role.may_log_in).map(of).collect()
        },
    },
    Table {
        name: "pg_auth_members",
        columns: "grantor=10 admin_option=f",
        rows: |context| {
            let of = |(oid, role): (Id, &ListedRole)| {
                let groups = role
                    .member_of
                    .iter()
                    .map(|name| role_oid(name))
                    .chain(role.is_monitor.then_some(MONITOR.0));
                Vec::from_iter(groups.map(|group| row![roleid: group, member: oid]))
            };
            listed_roles(context).flat_map(of).collect()
        },
    },
    Table {
        name: "pg_settings",
        columns: "pending_restart=f",
        rows: |context| {
            // Those that an application has made up are not listed.
            let is_listed = |(name, _): &&(String, String)| {
                name.split_once('.')
                    .is_none_or(|(owner, _)| ["bucketbound", "pg_stat_statements"].contains(&owner))
            };
            settings(context).unwrap_or_default().iter().filter(is_listed).map(setting).collect()
        },
    },
    activity::TABLE,
    super::totals::TABLE,
    super::locks::TABLE,
    super::usage::TABLE,
    super::usage::INFO,
];

pub const BUILTINS: &[Builtin] = &[
    define("version", &[], Text, |_, _| {
        Ok(concat!("PostgreSQL 15.0 (Bucketbound ", env!("CARGO_PKG_VERSION"), ")").into())
    }),
    define("pg_is_in_recovery", &[], Bool, |context, _| {
        let own = context.settings.as_ref().map_or(Some(&[][..]), |it| it.own.as_deref());
        let is_on =
            |(name, value): &(String, String)| name == crate::Settings::IN_HOT_STANDBY && value == "on";
        Ok(own.map_or_else(|| settings(context), Ok)?.iter().any(is_on).into())
    }),
    define("pg_client_encoding", &[], Name, |_, _| Ok("UTF8".into())),
    define("getdatabaseencoding", &[], Name, |_, _| Ok("UTF8".into())),
    define("pg_encoding_to_char", &[Int4], Name, |_, code| {
        Ok(ENCODINGS.split(' ').nth(code[0].int() as usize).unwrap_or_default().into())
    }),
    define("pg_blocking_pids", &[Int4], Type::Array(&Int4), |context, it| {
        activity::blockers(context, &it[0])
    }),
    define(activity::HIDDEN_SESSIONS, &[Int4], Type::Array(&Int4), |_, _| Err(activity::beside_a_table()))
        .optional(1),
    define("pg_cancel_backend", &[Int4], Bool, |context, it| {
        activity::signal(context, &it[0], Signal::Cancel)
    })
    .has_effects(),
    define("pg_terminate_backend", &[Int4], Bool, |context, it| {
        activity::signal(context, &it[0], Signal::Terminate)
    })
    .has_effects(),
    define("pg_stat_statements_reset", &[], Type::Void, |context, _| {
        *activity::sessions_at_hand(context)?.resets_usage.lock() = true;
        Ok("".into())
    })
    .has_effects(),
    define("current_database", &[], Name, |context, _| Ok(of_session(context)?.connected_to().into())),
    define("current_schema", &[], Name, |context, _| {
        Ok(of_session(context)?.search_path().first().copied().datum())
    }),
    define("current_schemas", &[Bool], Type::Array(&Name), |context, implicit| {
        let path = of_session(context)?.search_path();
        let system = (implicit[0].bool() && !path.contains(&"pg_catalog")).then_some("pg_catalog");
        let temporary = context
            .temporary_schema()
            .filter(|_| implicit[0].bool())
            .and_then(|id| context.catalog.schema_name(id));
        Ok(temporary.into_iter().chain(system).chain(path).collect::<Vec<_>>().datum())
    }),
    define("session_user", &[], Name, |context, _| Ok(context.session_user().into())),
    define("current_user", &[], Name, |context, _| {
        context.running.iter_mut().for_each(|running| running.user_reads += 1);
        Ok(context.user().into())
    }),
    define("pg_get_userbyid", &[Oid], Name, |context, role| {
        Ok(role_name(context, id(role))
            .map_or_else(|| format!("unknown (OID={})", id(role)), String::from)
            .into())
    })
    .shows_rights(),
    define("current_setting", &[Text, Bool], Text, |context, arguments| {
        let name = arguments[0].text();
        if let Some(known) = context.setting_at_hand(name)? {
            return Ok(known.into());
        }
        let own = context.settings.as_ref().map_or(Some(&[][..]), |it| it.own.as_deref());
        let own = own.filter(|_| crate::stored::is_applications_own(name));
        let all = settings(context).or_else(|refusal| own.ok_or(refusal))?;
        match all.iter().find(|(own, _)| own.eq_ignore_ascii_case(name)) {
            Some((_, value)) => Ok(value.datum()),
            None if context.has_named(name) || crate::EverSet::has_in(all, name) => Ok("".into()),
            None if crate::is_setting(name) => syntax::refuse(format_args!("the setting {name}")),
            None if arguments.get(1).is_some_and(Value::bool) => Ok(Value::Null),
            None => fail!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\""),
        }
    })
    .optional(1),
    define("set_config", &[Text, Text, Bool], Text, |context, arguments| {
        if let (true, [Value::Text(name), value, is_local]) = (context.is_in_stored_code(), arguments) {
            let value = (!value.is_null()).then(|| value.text());
            let shown = context.set(name, value, *is_local == Value::Bool(true))?;
            return context.note_settings_left().map(|()| shown.into());
        }
        Err(SqlError::unsupported(
            "set_config with NULL or an expression, or beside anything else,",
            "Call it in a SELECT of its own, with strings or parameters. For NULL, use RESET.",
        ))
    })
    .takes_nulls()
    .shows_rights()
    .has_effects(),
    define("pg_own_database", &[Text], Oid, |context, it| {
        // Another database may have the same hash, so an oid counts only beside the list that it is from.
        let names = || context.databases.names().into_iter().flat_map(|all| all.iter()).map(|(name, _)| name);
        let listed = names().zip(oids_of(names())).find(|(name, _)| **name == context.database);
        let is_own =
            |text: &str| text == context.database || listed.is_some_and(|(_, oid)| text == oid.to_string());
        match is_own(it[0].text()) {
            true => Ok(oid_of(&context.database).datum()),
            false => Err(SqlError::unsupported(
                "asking this about another database, or by a bare oid,",
                "Connect to that one, and give its name.",
            )),
        }
    }),
];

/// The session's names travel only with a statement that shows that it wants them.
fn of_session(context: &Context) -> Result<&Context> {
    if !context.may_see_session()
        || context.naming.session.is_none() && context.naming.reached != Reached::Directly
    {
        return syntax::refuse("the session's database or schema in a default, a check or a view");
    }
    Ok(context)
}

pub fn settings(context: &Context) -> Result<&[(String, String)]> {
    match context.naming.session.as_ref().map(|session| &session.settings[..]) {
        Some(settings @ [_, ..]) if context.may_see_session() => Ok(settings),
        _ => context.ask(crate::asking::Wants::SESSION).and_then(|()| {
            syntax::refuse("reading this setting in a function, a default, a check or a view")
        }),
    }
}

/// SHOW gives an amount with a unit, and `pg_settings` as a number of the smallest.
fn setting((name, value): &(String, String)) -> Row {
    const UNITS: [(&str, &str, i64); 8] = [
        ("kB", "kB", 1),
        ("MB", "kB", 1 << 10),
        ("GB", "kB", 1 << 20),
        ("ms", "ms", 1),
        ("s", "ms", 1000),
        ("min", "ms", 60_000),
        ("h", "ms", 3_600_000),
        ("d", "ms", 86_400_000),
    ];
    let is_amount = ["_timeout", "_mem", "_limit", "_duration_statement"].iter().any(|it| name.ends_with(it));
    let amount = UNITS.iter().filter(|_| is_amount).find_map(|(suffix, unit, size)| {
        Some((value.strip_suffix(suffix)?.parse::<i64>().ok()?.checked_mul(*size)?.to_string(), Some(*unit)))
    });
    let (value, unit) = amount.unwrap_or_else(|| (value.clone(), None));
    row![name: name, setting: value, unit: unit]
}

/// Nothing numbers databases or roles, so their oids are hashes of their names. Where two in a list have the same,
/// neither keeps it, since a client may have learnt it from a list that had only the other.
pub(super) fn oids_of<'a>(names: impl Iterator<Item = &'a String>) -> Vec<Id> {
    let mut oids = Vec::from_iter(names.map(|name| oid_of(name)));
    let mut taken = BTreeSet::new();
    let shared: BTreeSet<_> = oids.iter().copied().filter(|&oid| !taken.insert(oid)).collect();
    for oid in oids.iter_mut().filter(|oid| shared.contains(oid)) {
        *oid = (*oid..).find(|&free| taken.insert(free)).expect("there are more oids than names");
    }
    oids
}

fn listed_roles(context: &Context) -> impl Iterator<Item = (Id, &ListedRole)> {
    let listed = context.roles.as_deref().filter(|_| context.is_clients()).unwrap_or_default();
    oids_of(listed.iter().map(|role| &role.name)).into_iter().zip(listed)
}

fn roles(context: &Context) -> impl Iterator<Item = (Id, ListedRole)> {
    let group = |name: &str| ListedRole {
        name: name.into(),
        connection_limit: -1,
        inherits: true,
        ..Default::default()
    };
    let administrator =
        ListedRole { may_log_in: true, is_superuser: true, bypasses_row_security: true, ..group("postgres") };
    let owner = context.naming.sees_schemas.then_some(DATABASE_OWNER);
    let monitor = listed_roles(context).any(|(_, role)| role.is_monitor).then_some(MONITOR);
    // Whoever can read the grants knows of their roles. pg_dump, which empties the search path, must find even a dropped one.
    let knows_grantees = !context.actor.is_superuser() || context.search_path().is_empty();
    let grantees = context.rights().roles().map(|role| role.name());
    let unlisted = grantees.filter(|name| {
        knows_grantees && !context.roles.iter().flat_map(|all| all.iter()).any(|it| it.name == *name)
    });
    let unlisted = BTreeSet::from_iter(unlisted).into_iter().map(|name| (oid_of(name), name));
    let groups = owner.into_iter().chain(monitor).chain(unlisted).map(move |(oid, name)| (oid, group(name)));
    [(ADMINISTRATOR, administrator)]
        .into_iter()
        .chain(listed_roles(context).map(|(oid, it)| (oid, it.clone())))
        .chain(groups)
}

const BUILT_IN: [(Id, &str); 3] = [(ADMINISTRATOR, "postgres"), DATABASE_OWNER, MONITOR];

pub fn role_oid(name: &str) -> Id {
    BUILT_IN.iter().find(|it| it.1 == name).map_or_else(|| oid_of(name), |it| it.0)
}

pub fn role_name(context: &Context, id: Id) -> Option<&str> {
    let named = context.settings.iter().flat_map(|it| &it.named_roles).flat_map(|it| &it.1);
    let known = context
        .rights()
        .roles()
        .chain(named)
        .chain([&context.actor])
        .map(|it| (role_oid(it.name()), it.name()));
    let listed = listed_roles(context).map(|(oid, role)| (oid, &*role.name));
    BUILT_IN.into_iter().chain(listed).chain(known).find(|it| it.0 == id).map(|it| it.1)
}

pub fn known_role(context: &Context, name: &str) -> Result<Id> {
    let is_known = BUILT_IN.iter().any(|it| it.1 == name) || context.find_role(name)?.is_some();
    if is_known { Ok(role_oid(name)) } else { fail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist") }
}

pub fn column_names(context: &Context, relation: Id) -> Vec<&str> {
    match table::ALL.iter().find(|table| table.oid == relation) {
        Some(table) => {
            table.columns.iter().map(|column| column.name).filter(|name| *name != "tableoid").collect()
        }
        None => {
            context.catalog.find_id(relation).iter().flat_map(|it| it.columns()).map(|it| &*it.name).collect()
        }
    }
}
