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
    /// If it is of the fleet, the patterns of its databases' names. It then has no members.
    pub databases: Vec<String>,
    /// Its tables in the schema `public` of each of those, which stand for their partitions too.
    pub names: Vec<String>,
}

impl Publication {
    /// `import` and `migrate` keep their progress in tables whose names begin with this, which no subscriber has.
    pub const NEVER_PUBLISHED: &str = "bucketbound_";

    /// The id of every [trace](Self::trace).
    pub const TRACE: Id = 0;

    pub fn covers(&self, other: &Self) -> bool {
        self.has_all_tables
            || !other.has_all_tables && other.members.iter().all(|it| self.members.contains(it))
    }

    pub fn is_of_fleet(&self) -> bool {
        !self.databases.is_empty()
    }

    /// What stays when its name is given up, until another takes that. It publishes nothing, but a transaction that changes its
    /// tables still describes them. So a slot that is asked for the name can stop there.
    pub fn trace(&self) -> Self {
        Self {
            id: Self::TRACE,
            name: Self::name_of_trace(&self.name),
            operations: Operations::default(),
            ..self.clone()
        }
    }

    /// No client can spell it.
    pub fn name_of_trace(name: &str) -> String {
        format!("\0{name}")
    }

    pub fn is_trace(&self) -> bool {
        self.name.starts_with('\0')
    }
}

/// A publication of the fleet, ready to say which tables it has. What is listed and what is sent both go by this.
pub struct OfFleet {
    pub publication: Publication,
    patterns: Patterns,
}

impl OfFleet {
    pub fn among(publications: &[Publication]) -> Vec<Self> {
        let of_fleet = publications.iter().filter(|it| it.is_of_fleet());
        of_fleet.map(|it| Self { publication: it.clone(), patterns: Patterns::new(&it.databases) }).collect()
    }

    pub fn covers(&self, database: &str) -> bool {
        !database.starts_with("pg_") && self.patterns.cover(database)
    }

    /// A table goes by the `names` of those in the schema `public`, among itself and the tables that it is a partition of.
    pub fn has<'n>(&self, database: &str, mut names: impl Iterator<Item = &'n str>) -> bool {
        let Publication { has_all_tables, names: listed, .. } = &self.publication;
        (*has_all_tables || names.any(|name| listed.iter().any(|own| own == name))) && self.covers(database)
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
