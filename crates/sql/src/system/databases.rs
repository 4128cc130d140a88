//! What the catalogs say of the cluster's databases, and of the grants and settings that are stored with the roles.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{Table, rights::spelt, row, session::oids_of};
use crate::{Privileges, oids::of_name};

/// What a session has told a statement of the databases that its client may know of. The first two are as in format 12.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum ListedDatabases {
    #[default]
    Unknown,
    /// With their connection limits.
    Names(Arc<[(String, i32)]>),
    Detailed(Option<Arc<[(String, i32)]>>, Arc<DatabaseDetails>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DatabaseDetails {
    /// By database, each with its role.
    pub grants: BTreeMap<String, Vec<(String, Privileges)>>,
    /// By database and role, where the empty name stands for all, and then by name.
    pub settings: BTreeMap<(String, String), BTreeMap<String, String>>,
}

impl ListedDatabases {
    pub fn names(&self) -> Option<&Arc<[(String, i32)]>> {
        match self {
            Self::Unknown => None,
            Self::Names(names) => Some(names),
            Self::Detailed(names, _) => names.as_ref(),
        }
    }

    fn details(&self) -> Option<&DatabaseDetails> {
        if let Self::Detailed(_, details) = self { Some(details) } else { None }
    }

    pub(crate) fn strings(&self) -> impl Iterator<Item = &String> {
        let names = self.names().into_iter().flat_map(|all| all.iter()).map(|(name, _)| name);
        names.chain(self.details().into_iter().flat_map(|it| {
            let settings = it.settings.values().flatten().flat_map(|(name, value)| [name, value]);
            it.grants.values().flatten().map(|(role, _)| role).chain(settings)
        }))
    }
}

/// PostgreSQL has no letters for privileges on all of a database's tables. None is given that would be more if it were
/// granted here, as CONNECT is to a role that may only read.
fn access_list(grants: &[(String, Privileges)]) -> Vec<String> {
    let item = |(role, held): &(String, Privileges)| {
        let letters = match held {
            _ if held.contains(Privileges::all()) => "CTc",
            _ if held.contains(Privileges::CREATE) => "Cc",
            _ if held.only_read() => return None,
            _ => "c",
        };
        Some(format!("{}={letters}/postgres", spelt(role)))
    };
    ["postgres=CTc/postgres".into()].into_iter().chain(grants.iter().filter_map(item)).collect()
}

pub const LIST: Table = Table {
    name: "pg_database",
    columns: "datdba=10 encoding=6 datlocprovider=c datallowconn=t dattablespace=1663 datcollate=C datctype=C.UTF-8",
    rows: |context| {
        // The session leaves it to us to say whether the statement's own database exists.
        let exists = |(name, _): &&(String, i32)| !context.is_missing || *name != context.database;
        let names =
            Vec::from_iter(context.databases.names().into_iter().flat_map(|all| all.iter()).filter(exists));
        let oids = oids_of(names.iter().map(|(name, _)| name));
        let access = |name: &String| Some(access_list(context.databases.details()?.grants.get(name)?));
        names
                .iter()
                .zip(oids)
                .map(|((name, limit), oid)| row![oid: oid, datname: name, datconnlimit: *limit, datacl: access(name)])
                .collect()
    },
};

pub const SETTINGS: Table = Table {
    name: "pg_db_role_setting",
    columns: "",
    rows: |context| {
        let oid = |name: &str, of: fn(&str) -> u32| if name.is_empty() { 0 } else { of(name) };
        let of = |((database, role), settings): (&(String, String), &BTreeMap<String, String>)| {
            let settings = Vec::from_iter(settings.iter().map(|(name, value)| format!("{name}={value}")));
            row![setdatabase: oid(database, of_name), setrole: oid(role, super::session::role_oid), setconfig: settings]
        };
        let details = context.databases.details().filter(|_| context.is_clients());
        details.into_iter().flat_map(|it| &it.settings).map(of).collect()
    },
};
