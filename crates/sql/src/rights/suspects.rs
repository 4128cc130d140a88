//! Code that a role has put where PostgreSQL would not have let it.
//!
//! While no other role's table has row security, CREATE on the database lets a role change anything. So it can put a
//! trigger on the platform's table, or replace the platform's function. Such code runs with its caller's rights, and
//! stays when a policy comes later. So the object is noted as *suspect* until the platform names its owner, and one rule
//! holds as statements run: **none may use both a suspect and a table whose row security binds that suspect's author.**
//!
//! The role's [own code](OwnCode) can be reached in more ways than any list has. So it is judged where it runs: it is a suspect
//! whenever that is with rights which a third role has lent, as inside a `SECURITY DEFINER` function.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Catalog, Id, Relation, Table};
use serde::{Deserialize, Serialize};
use values::{Result, SqlError};

use super::{Actor, Allowed, Authority, Demands, EVERYONE, Rights, RoleKey, authority::described, denied};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Suspects {
    /// Who has changed each, as those roles were at the time. A foreign key is listed if its action runs such code.
    pub authors: BTreeMap<Id, Vec<Actor>>,
    /// The names of others' objects that such a role has dropped, renamed or taken. Their code may still use them.
    pub freed_names: BTreeSet<String>,
    /// The roles that such a role has allowed to do the same.
    pub deputies: BTreeSet<RoleKey>,
    pub own_code: BTreeMap<Id, OwnCode>,
}

/// A function or a domain that such a role has written, or a table of its own that has the name of another's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnCode {
    pub author: Actor,
    /// It has been on another's table, and may have been copied from there. So it is a suspect in any other role's statement.
    pub is_attached: bool,
}

impl Suspects {
    pub const NONE: Self = Self {
        authors: BTreeMap::new(),
        freed_names: BTreeSet::new(),
        deputies: BTreeSet::new(),
        own_code: BTreeMap::new(),
    };
    pub const FIRST_FORMAT: u8 = 15;

    pub fn add(&mut self, object: Id, author: &Actor) {
        let authors = self.authors.entry(object).or_default();
        authors.retain(|it| it.key() != author.key());
        authors.push(author.clone());
    }

    /// Tells how to clear a suspect, in an error that it has caused.
    pub fn explain(error: SqlError, catalog: &Catalog, object: Id, author: &Actor) -> SqlError {
        let keys_table = catalog.foreign_keys().find(|(_, key)| key.id == object).map(|it| it.0.id);
        let (kind, name) = described(catalog, keys_table.unwrap_or(object));
        error
            .with_detail(format!(
                "Role \"{}\" has made or changed {} {name} in a way that could show it hidden rows.",
                author.name(),
                kind.to_lowercase()
            ))
            .with_hint(format!(
                "Have the administrator look it over, and then name its owner with ALTER {kind} ... OWNER TO."
            ))
    }
}

/// What a client's statement has used so far, in stored code too.
#[derive(Default)]
pub struct Reach {
    /// With whether a table's own code has run: its policies, or all that a write sets off.
    used: host::Map<Id, bool>,
    /// The client's role, and the one that now acts.
    client: RoleKey,
    role: RoleKey,
    /// Whose code has run as a role other than the client's, and as which.
    lent: BTreeSet<(Id, RoleKey)>,
    /// Those with row security.
    secured: Vec<Id>,
    /// Nothing has been added since it last passed its check.
    has_passed: bool,
}

impl Reach {
    pub fn begin(&mut self, client: RoleKey) {
        (self.client, self.role) = (client, client);
        self.used.clear();
        self.lent.clear();
        self.secured.clear();
    }

    /// Says which role uses what is added next.
    pub fn by(&mut self, actor: &Actor) -> &mut Self {
        self.role = actor.key();
        self
    }

    pub fn needs_check(&self) -> bool {
        !self.secured.is_empty() && !self.has_passed
    }

    pub fn add(&mut self, object: Id, runs_its_code: bool) {
        if runs_its_code && self.role != self.client && self.lent.insert((object, self.role)) {
            self.has_passed = false;
        }
        if self.used.get(&object).is_none_or(|has_run| runs_its_code && !has_run) {
            self.used.insert(object, runs_its_code);
            self.has_passed = false;
        }
    }

    fn add_secured(&mut self, table: Id) {
        if !self.secured.contains(&table) {
            self.secured.push(table);
            self.has_passed = false;
        }
    }

    /// For what may be a table.
    pub fn add_any(&mut self, object: Id, catalog: &Catalog, runs_its_code: bool) {
        self.add(object, runs_its_code);
        if catalog.tables.iter().any(|it| it.id == object && it.has_row_security) {
            self.add_secured(object);
        }
    }

    pub fn add_plan(&mut self, demands: &Demands) {
        let writes = Allowed::INSERT | Allowed::UPDATE | Allowed::DELETE;
        let runs_code = writes | Allowed::EXECUTE;
        demands.needs.iter().for_each(|need| self.add(need.object, need.privileges.intersects(runs_code)));
        demands.domains.iter().for_each(|&domain| self.add(domain, true));
        for rule in &demands.row_rules {
            self.add(rule.table, rule.policies.is_some());
            self.add_secured(rule.table);
            // Its policies run as the view's owner, whoever that is.
            if rule.through.is_some() && rule.policies.is_some() && self.lent.insert((rule.table, EVERYONE)) {
                self.has_passed = false;
            }
        }
    }

    fn has_used(&self, suspect: Id, catalog: &Catalog) -> bool {
        let has_run = |table: &Table| catalog.upwards(table).any(|it| self.used.get(&it.id) == Some(&true));
        let has_as_domain = |table: &Table| {
            let domains = table.live_columns().flat_map(|(_, column)| catalog.domains(column.domain));
            domains.into_iter().any(|(domain, _)| domain.id == suspect)
        };
        match (catalog.find_id(suspect), catalog.object(suspect)) {
            (Some(Relation::Table(table)), _) => catalog.downwards(table).into_iter().any(has_run),
            _ if self.used.contains_key(&suspect) => true,
            (_, Some(object)) if object.kind() == syntax::Object::Domain => {
                catalog.tables.iter().any(|table| has_run(table) && has_as_domain(table))
            }
            _ => false,
        }
    }

    /// The suspects among it, each with one of its authors.
    pub fn suspects<'a>(
        &'a self,
        rights: &'a Rights,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (Id, &'a Actor)> {
        let all = rights.suspects.authors.iter().inspect(|_| account::charge(1));
        let own = rights.suspects.own_code.iter().inspect(|_| account::charge(1)).filter(|&(&id, code)| {
            let author = code.author.key();
            self.lent.range((id, RoleKey::MIN)..=(id, RoleKey::MAX)).any(|&(_, role)| role != author)
                || code.is_attached && self.client != author && self.has_used(id, catalog)
        });
        all.filter(|(id, _)| self.has_used(**id, catalog))
            .flat_map(|(&id, authors)| authors.iter().map(move |author| (id, author)))
            .chain(own.map(|(&id, code)| (id, &code.author)))
    }

    pub fn check(&mut self, rights: Option<&Rights>, catalog: &Catalog) -> Result<()> {
        if let Some(rights) = rights.filter(|_| self.needs_check()) {
            self.check_against(&self.secured, rights, catalog)?;
            self.has_passed = true;
        }
        Ok(())
    }

    /// The same, as if it had used these tables with row security.
    pub fn check_against(&self, secured: &[Id], rights: &Rights, catalog: &Catalog) -> Result<()> {
        for (suspect, actor) in self.suspects(rights, catalog) {
            let is_closed = |id: Id| match catalog.find_id(id) {
                Some(Relation::Table(table)) => Authority { actor, rights }.is_kept_from(table),
                _ => false,
            };
            // A table's code gains nothing while it runs as its author, unless that table has the hidden rows.
            if self.client == actor.key()
                && self.lent.is_empty()
                && let Some(Relation::Table(table)) = catalog.find_id(suspect)
                && !catalog.sharing_rows(table).into_iter().any(is_closed)
            {
                continue;
            }
            if let Some(&table) = secured.iter().find(|&&id| is_closed(id)) {
                let denial = denied(catalog, crate::permit::DENIED, table);
                return Err(Suspects::explain(denial, catalog, suspect, actor));
            }
        }
        Ok(())
    }
}
