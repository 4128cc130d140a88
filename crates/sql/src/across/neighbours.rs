//! What the other databases of a search path have, for a statement whose answer depends on that.
//!
//! A name that one database lacks may be in a later one, and one that it has may be hidden by an earlier one. Its owner cannot look, so
//! the session lists their names, and sends them with the statement.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Answer, Statement, scan::Query};

/// Names of different kinds do not hide each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Relation,
    Type,
    Function,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Relation, Self::Type, Self::Function];
}

/// The names in the schemas `public` of some databases.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing([BTreeSet<String>; 3]);

impl Listing {
    /// Its parameter is what the client calls that schema.
    pub fn query(kinds: &[Kind]) -> String {
        let arm = |&kind: &Kind| {
            let (table, prefix) = [("class", "rel"), ("type", "typ"), ("proc", "pro")][kind as usize];
            format!(
                "SELECT {}, {prefix}name FROM pg_catalog.pg_{table} \
                 WHERE {prefix}namespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = $1)",
                kind as usize
            )
        };
        Vec::from_iter(kinds.iter().map(arm)).join(" UNION ALL ")
    }

    /// From that query's answer.
    pub fn of(answer: &Answer) -> Self {
        let mut listing = Self::default();
        for row in answer.rows() {
            if let [[digit], name] = Vec::from_iter(row.fields().flatten())[..]
                && let Some(names) = listing.0.get_mut(usize::from(digit.wrapping_sub(b'0')))
            {
                names.insert(String::from_utf8_lossy(name).into());
            }
        }
        listing
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(own, more)| own.extend(more.iter().cloned()));
    }

    pub(super) fn names(&self, kind: Kind) -> &BTreeSet<String> {
        &self.0[kind as usize]
    }

    pub(crate) fn has(&self, kind: Kind, name: &str) -> bool {
        self.names(kind).contains(name)
    }
}

/// From format 15.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbours {
    /// Of the entries before the statement's database, as far as it tests what is visible.
    pub earlier: Listing,
    /// Of those after it, if it may take a name's absence for an answer.
    pub later: Option<Listing>,
}

impl Neighbours {
    pub fn can_be_sent() -> bool {
        pages::active_format() >= 15
    }

    pub(crate) fn surely_lack(&self, name: &str) -> bool {
        self.later.as_ref().is_some_and(|later| !Kind::ALL.iter().any(|&kind| later.has(kind, name)))
    }

    pub(crate) fn size_in_bytes(&self) -> usize {
        let names = self.later.iter().chain([&self.earlier]).flat_map(|it| &it.0).flatten();
        names.map(|name| size_of::<String>() + name.len()).sum()
    }
}

impl Statement {
    pub fn set_neighbours(&mut self, neighbours: Neighbours) {
        Arc::make_mut(self.sender.view.get_or_insert_default()).neighbours = Some(neighbours.into());
    }
}

impl Query {
    /// Whether it may go on though a name finds nothing, as far as its words tell. Any other statement fails either way.
    pub fn may_excuse_absence(&self) -> bool {
        let says = |wanted: &str| self.words().any(|word| word.eq_ignore_ascii_case(wanted));
        self.may_change_schema && says("exists") && says("if") && (says("drop") || says("alter"))
            || self.names.catalog
                && ["to_regclass", "to_regtype", "to_regproc", "to_regprocedure"].into_iter().any(says)
    }
}
