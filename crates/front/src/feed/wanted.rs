//! Which changes a consumer is sent, given the names of publications that it has asked for.
//!
//! A database's own publications are recorded with its rows, so they count as they were at the commit. The fleet's are kept in
//! `postgres`, and count as they are once a window has been read.

use std::sync::Arc;

use sql::{
    ALWAYS_THERE,
    feed::{Described, OfFleet, Operations, Publication},
};
use values::{Result, fail};

use super::Scope;

pub struct Wanted {
    /// The database that the consumer connected to.
    pub own: Arc<str>,
    pub names: Vec<String>,
    /// The publications that have those names now.
    named: Vec<Publication>,
    of_fleet: Vec<OfFleet>,
}

impl Wanted {
    pub fn new(own: &Arc<str>, names: Vec<String>) -> Self {
        Self { own: own.clone(), names, named: Vec::new(), of_fleet: Vec::new() }
    }

    /// Takes the publications that its database now has. Returns whether those that it has named have changed.
    pub fn heed(&mut self, mut publications: Vec<Publication>) -> Result<bool> {
        if let Some(name) = self.names.iter().find(|&name| publications.iter().all(|it| it.name != *name)) {
            fail!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist");
        }
        publications.retain(|it| self.names.contains(&it.name));
        if self.named == publications {
            return Ok(false);
        }
        (self.of_fleet, self.named) = (OfFleet::among(&publications), publications);
        Ok(true)
    }

    pub fn scope(&self) -> Scope {
        if *self.own != *ALWAYS_THERE {
            return Scope::Database(self.own.clone());
        }
        let patterns = self.named.iter().flat_map(|it| it.databases.clone());
        Scope::Fleet(patterns.chain([ALWAYS_THERE.into()]).collect())
    }

    pub fn operations(&self, database: &str, table: &Described) -> Operations {
        let of_fleet = self.of_fleet.iter().filter(|it| it.has(database, table.names_in_public()));
        let own =
            self.named.iter().filter(|_| *database == *self.own).filter_map(|it| table.published_by(it));
        Operations::union(of_fleet.map(|it| it.publication.operations).chain(own))
    }
}
