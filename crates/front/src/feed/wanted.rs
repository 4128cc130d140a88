//! Which changes a consumer is sent, given the names of publications that it has asked for.
//!
//! A database's own publications are recorded with its rows, so they count as they were at the commit. The fleet's are kept in
//! `postgres`, and are looked up as they were then. No window spans a change of them.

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
    pub named: Vec<Publication>,
    /// Those that the names stood for in the window that is being spelt.
    in_force: Vec<Publication>,
    /// Until then, it takes the present ones for those.
    has_looked_back: bool,
    of_fleet: Vec<OfFleet>,
}

impl Wanted {
    pub fn new(own: &Arc<str>, names: Vec<String>) -> Self {
        Self {
            own: own.clone(),
            names,
            named: Vec::new(),
            in_force: Vec::new(),
            has_looked_back: false,
            of_fleet: Vec::new(),
        }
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
        self.named = publications.clone();
        self.enforce(publications);
        self.has_looked_back = false;
        Ok(true)
    }

    /// What its names stood for among the publications of an earlier moment: the one that had the name, or else the one that has
    /// it now. One that had yet to be made counts as it is.
    pub fn among(&self, earlier: &[Publication]) -> Vec<Publication> {
        let then = |now: &Publication| {
            let namesake = earlier.iter().find(|it| it.name == now.name);
            namesake.or_else(|| earlier.iter().find(|it| it.id == now.id)).unwrap_or(now).clone()
        };
        self.named.iter().map(then).collect()
    }

    /// Goes by these from now on. Returns whether that is a change.
    pub fn enforce(&mut self, publications: Vec<Publication>) -> bool {
        let has_changed = self.in_force != publications;
        (self.of_fleet, self.in_force) = (OfFleet::among(&publications), publications);
        self.has_looked_back = true;
        has_changed
    }

    /// Whether those that were in force in the last window are still so.
    pub fn goes_by_the_present(&self) -> bool {
        self.has_looked_back && self.in_force == self.named
    }

    /// What the fleet's publications send of any of a database's tables.
    pub fn operations_in(&self, database: &str) -> Operations {
        Operations::union(
            self.of_fleet.iter().filter(|it| it.covers(database)).map(|it| it.publication.operations),
        )
    }

    /// Whether a table that was recorded without its lineage might be sent because of that.
    pub fn depends_on_lineage(&self, database: &str, table: &Described) -> bool {
        let may_have_parent =
            |it: &OfFleet| it.covers(database) && !it.has(database, table.names_in_public());
        let may_be_renamed = |it: &Publication| !it.is_of_fleet() && table.published_by(it).is_none();
        self.of_fleet.iter().any(may_have_parent)
            || *database == *self.own
                && !table.publications.is_empty()
                && self.named.iter().any(may_be_renamed)
    }

    pub fn scope(&self) -> Scope {
        if *self.own != *ALWAYS_THERE {
            return Scope::Database(self.own.clone());
        }
        let patterns = self.in_force.iter().flat_map(|it| it.databases.clone());
        Scope::Fleet(patterns.chain([ALWAYS_THERE.into()]).collect())
    }

    pub fn operations(&self, database: &str, table: &Described) -> Operations {
        let of_fleet = self.of_fleet.iter().filter(|it| it.has(database, table.names_in_public()));
        let own =
            self.named.iter().filter(|_| *database == *self.own).filter_map(|it| table.published_by(it));
        Operations::union(of_fleet.map(|it| it.publication.operations).chain(own))
    }
}
