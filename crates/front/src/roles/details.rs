//! The grants and settings that `pg_database` and `pg_db_role_setting` show.

use sql::{DatabaseDetails, Effect};
use values::Result;

use super::{
    ALL, Access,
    reading::privileges,
    store::{rows, statement},
};
use crate::{Cancel, Transaction, limits::Limit, settings::spelling};

/// The databases that are asked about.
#[derive(PartialEq, Eq)]
pub enum Among {
    None,
    One(String),
    All,
}

impl Among {
    fn has(&self, database: &str) -> bool {
        match self {
            Self::None => false,
            Self::One(only) => only == database || database == ALL,
            Self::All => true,
        }
    }
}

/// A dump is restored by the administrator, whose limits are ceilings. So one that a role chose has this after its name there.
const CHOSEN: &str = ".chosen";

/// The limit that such a name stands for.
pub fn chosen_limit(name: &str) -> Option<&str> {
    name.strip_suffix(CHOSEN).filter(|it| Limit::named(it).is_some())
}

fn add_setting(
    details: &mut DatabaseDetails,
    database: &str,
    role: &str,
    (name, value): (&str, &str),
    is_marked: bool,
) {
    // That one has columns of its own.
    if name != Limit::Connections.name() {
        let settings = details.settings.entry((database.into(), role.into())).or_default();
        settings.insert([spelling(name), if is_marked { CHOSEN } else { "" }].concat(), value.into());
    }
}

/// For an administrator, as its transaction sees them.
pub async fn read(
    transaction: &mut impl Transaction,
    [grants, settings]: &[Among; 2],
    is_dump: bool,
    cancel: &Cancel,
) -> Result<DatabaseDetails> {
    let query = |table, among: &Among, order| {
        let (filter, parameters) = match among {
            Among::None => ("false", vec![]),
            Among::One(only) => ("database IN ($1, '')", vec![only.as_str()]),
            Among::All => ("true", vec![]),
        };
        statement(
            Effect::Read,
            &format!("SELECT * FROM {table} WHERE {filter} ORDER BY {order}"),
            &parameters,
        )
    };
    let queries = vec![query("grants", grants, "role"), query("settings", settings, "is_ceiling")];
    let outcome = transaction.run(queries, false, cancel).await;
    outcome.error.map_or(Ok(()), Err)?;
    let mut details = DatabaseDetails::default();
    for [role, database, writes, _, listed, connects] in rows(&outcome.answers[0]) {
        details.grants.entry(database).or_default().push((role, privileges(&writes, &listed, &connects)));
    }
    for [role, database, name, is_ceiling, value] in rows(&outcome.answers[1]) {
        add_setting(
            &mut details,
            &database,
            &role,
            (&name, &value),
            is_dump && is_ceiling != "t" && Limit::named(&name).is_some(),
        );
    }
    Ok(details)
}

impl Access<'_> {
    /// Any other role learns only of its own, and of the settings of the databases that it may read.
    pub fn own_details(&self, [grants, settings]: &[Among; 2], is_dump: bool) -> DatabaseDetails {
        let (role, mut details) = (self.current(), DatabaseDetails::default());
        let may_know = |database: &str| self.is_itself && (database == ALL || self.right(database).is_some());
        for (database, grant) in role.grants.iter().filter(|(it, _)| grants.has(it) && may_know(it)) {
            details.grants.insert(database.clone(), vec![(role.name.to_string(), grant.privileges)]);
        }
        let of_databases = self.hold.roles.databases();
        let all =
            role.settings.iter().map(|it| (&*role.name, it)).chain(of_databases.iter().map(|it| ("", it)));
        for (role, (database, stored)) in all.filter(|(_, (it, _))| settings.has(it) && may_know(it)) {
            for (name, value, is_ceiling) in &stored.limits {
                add_setting(&mut details, database, role, (name, value), is_dump && !is_ceiling);
            }
            for (name, value) in &stored.defaults {
                add_setting(&mut details, database, role, (name, value), false);
            }
        }
        details
    }
}
