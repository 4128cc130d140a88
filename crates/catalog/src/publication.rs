//! Publications: which tables' changes a feed carries.

use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

use crate::Id;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Insert,
    Update,
    Delete,
    Truncate,
}

impl Operation {
    pub const ALL: [Self; 4] = [Self::Insert, Self::Update, Self::Delete, Self::Truncate];

    pub fn name(self) -> &'static str {
        ["insert", "update", "delete", "truncate"][self as usize]
    }
}

/// A set of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operations(u8);

impl Operations {
    pub const ALL: Self = Self(0b1111);

    pub fn only(operation: Operation) -> Self {
        Self(1 << operation as u8)
    }

    pub fn has(self, operation: Operation) -> bool {
        self.0 & Self::only(operation).0 != 0
    }

    pub fn union(all: impl IntoIterator<Item = Self>) -> Self {
        Self(all.into_iter().fold(0, |all, one| all | one.0))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub id: Id,
    pub name: String,
    pub operations: Operations,
    pub has_all_tables: bool,
    /// Its tables and schemas. Some may have been dropped since.
    pub members: Vec<Id>,
    /// If it is of the fleet, the patterns of its databases' names. It then has no members, and none of this database's tables.
    pub databases: Vec<String>,
    /// Its tables in the schema `public` of each of those.
    pub names: Vec<String>,
}

impl Publication {
    pub fn is_of_fleet(&self) -> bool {
        !self.databases.is_empty()
    }

    /// For a table of one of its `databases`, with its schema unless that is `public`.
    pub fn names_table(&self, schema: Option<&str>, name: &str) -> bool {
        self.has_all_tables || schema.is_none() && self.names.iter().any(|own| own == name)
    }
}

/// Names with `*` and `?`.
pub struct Patterns(Vec<WildMatch>);

impl Patterns {
    pub fn new(patterns: &[String]) -> Self {
        Self(patterns.iter().map(|pattern| WildMatch::new(pattern)).collect())
    }

    pub fn cover(&self, database: &str) -> bool {
        self.0.iter().any(|pattern| pattern.matches(database))
    }
}
