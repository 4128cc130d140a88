//! When a merchant's code may run with another role's rights.
//!
//! In PostgreSQL it does so only for a role that asks for it: one that calls the merchant's function, reads its view or writes
//! its table, or has a view or a policy that does. Here `CREATE` on the database opens more ways than any list has.
//! So code is judged as it runs, by who wrote it:
//!
//! **Code that nobody has asked for, or that has a third role's rights, is a suspect. A statement that runs one
//! gets at nothing that is hidden from its author.**
//!
//! That means the tables whose row security binds the author, and the session, which holds and steers what other statements do
//! with those. An object's author is its owner or its [maker](Makers), and whoever is [noted](Suspects) as having changed it.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{
    Catalog, Fill, Id, Relation, Table,
    objects::{Body, Defined},
    routine::Guise,
};
use syntax::Object;
use values::{Result, SqlError, SqlState, Wants};

use super::{ADMINISTRATOR, Actor, Allowed, Authority, Demands, Makers, RoleKey, Suspects, denied};
use crate::{define::objects_in, permit::DENIED, sqlite::context::Context};

bitflags::bitflags! {
    #[derive(Clone, Copy, Default)]
    struct Use: u8 {
        /// It was called or written.
        const RUNS = 1;
        /// Its policies were applied.
        const FILTERS = 2;
        /// The client's own text has its name.
        const NAMED = 4;
    }
}

/// What a client's statement has used so far, in stored code too.
#[derive(Default)]
pub struct Reach {
    used: BTreeMap<Id, Use>,
    /// The client's role, and the one that now acts.
    client: RoleKey,
    role: RoleKey,
    /// What was used as a role other than the client's, and as which.
    lent: BTreeSet<(Id, RoleKey)>,
    /// What was used inside a view or a table's policy, and which. It is handed the rows that their owner sees.
    hosted: BTreeSet<(Id, Id)>,
    /// Some code has run with rights that are not the client's.
    borrows: bool,
    /// The client's own, if it is a merchant.
    merchant: Option<Actor>,
    /// Those with row security.
    secured: Vec<Id>,
    /// Nothing has been added since it last passed its check.
    has_passed: bool,
}

impl Reach {
    pub fn begin(&mut self, client: &Actor, is_platform: bool) {
        (self.client, self.role, self.borrows) = (client.key(), client.key(), false);
        self.merchant =
            (!is_platform && client.owns_database() && !client.is_superuser()).then(|| client.clone());
        self.used.clear();
        self.lent.clear();
        self.hosted.clear();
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

    fn note(&mut self, object: Id, how: Use, host: Option<Id>) {
        let is_lent = self.role != self.client;
        self.borrows |= is_lent && how.intersects(Use::RUNS | Use::FILTERS);
        let earlier = self.used.get(&object).copied();
        self.used.insert(object, earlier.unwrap_or_default() | how);
        let is_new = earlier.is_none_or(|it| !it.contains(how))
            | (is_lent && self.lent.insert((object, self.role)))
            | host.is_some_and(|host| self.hosted.insert((object, host)));
        self.has_passed &= !is_new;
    }

    pub fn add(&mut self, object: Id, runs_its_code: bool) {
        self.note(object, if runs_its_code { Use::RUNS } else { Use::empty() }, None);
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

    pub fn add_plan(&mut self, demands: &Demands, is_clients: bool) {
        let runs_code = Allowed::INSERT | Allowed::UPDATE | Allowed::DELETE | Allowed::EXECUTE;
        for need in &demands.needs {
            let mut how = Use::empty();
            how.set(Use::RUNS, need.privileges.intersects(runs_code));
            how.set(Use::NAMED, need.is_named && is_clients);
            self.note(need.object, how, need.host);
        }
        demands.domains.iter().for_each(|&(domain, host)| self.note(domain, Use::RUNS, host));
        demands.named_domains.iter().filter(|_| is_clients).for_each(|&id| self.note(id, Use::NAMED, None));
        for rule in &demands.row_rules {
            self.add_secured(rule.table);
            if rule.policies.is_some() {
                self.note(rule.table, Use::FILTERS, rule.through);
                self.has_passed &= self.borrows || rule.through.is_none();
                self.borrows |= rule.through.is_some();
            }
        }
    }

    /// What the client has called or written by name.
    pub fn named(&self) -> impl Iterator<Item = Id> {
        self.used.iter().filter(|(_, how)| how.contains(Use::NAMED | Use::RUNS)).map(|(&id, _)| id)
    }

    /// For a deferred trigger, which the statements that named these have asked for.
    pub fn add_named(&mut self, objects: &BTreeSet<Id>) {
        objects.iter().for_each(|&id| self.note(id, Use::NAMED | Use::RUNS, None));
    }

    fn has_used(&self, suspect: Id, catalog: &Catalog) -> bool {
        let is_run =
            |it: &Table| self.used.get(&it.id).is_some_and(|it| it.intersects(Use::RUNS | Use::FILTERS));
        let has_run = |table: &Table| catalog.upwards(table).any(is_run);
        match (catalog.find_id(suspect), catalog.object(suspect)) {
            (Some(Relation::Table(table)), _) => catalog.downwards(table).into_iter().any(has_run),
            _ if self.used.contains_key(&suspect) => true,
            (_, Some(object)) if object.kind() == Object::Domain => {
                catalog.tables.iter().any(|it| has_run(it) && domains_of(it, catalog).any(|id| id == suspect))
            }
            _ => false,
        }
    }

    /// All that it has used, and what a write sets off without a plan. Each comes with how, and with what it is used as a part of.
    fn parts(&self, catalog: &Catalog) -> Vec<(Id, Use, Id)> {
        let mut parts = Vec::from_iter(self.used.iter().map(|(&id, &how)| (id, how, id)));
        account::charge(parts.len() + catalog.tables.len() / 8);
        let is_written = |table: &&Table| self.used.get(&table.id).is_some_and(|it| it.contains(Use::RUNS));
        for table in catalog.tables.iter().filter(is_written) {
            let others = catalog.sharing_rows(table).skip(1).chain(domains_of(table, catalog));
            parts.extend(others.map(|id| (id, Use::RUNS, table.id)));
        }
        parts
    }
}

fn domains_of<'c>(table: &'c Table, catalog: &'c Catalog) -> impl Iterator<Item = Id> {
    table.live_columns().flat_map(|(_, column)| catalog.domains(column.domain)).map(|(domain, _)| domain.id)
}

/// Whether a write to it may call a function of the database's. No other can read a table.
pub fn calls_functions(table: &Table, catalog: &Catalog) -> bool {
    let fills = table.live_columns().filter_map(|(_, column)| match &column.fill {
        Fill::Default(text) => Some(text),
        Fill::Generated(expression) => Some(&expression.text),
        _ => None,
    });
    let is_function = |id| catalog.object(id).is_some_and(|it| it.as_function().is_some());
    !table.triggers.is_empty()
        || !catalog.defined.is_empty()
            && (fills.chain(table.checks.iter().map(|it| &it.condition.text)))
                .chain(table.indexes.iter().flat_map(|it| it.expressions()).map(|it| &it.text))
                .any(|text| {
                    text.contains('(') && objects_in(catalog, text, table).into_iter().any(is_function)
                })
}

impl Context {
    /// The role whose object it is, unless that is `postgres`.
    fn holder(&self, object: Id) -> Option<RoleKey> {
        let made = || self.makers.as_ref()?.key_of(object);
        let is_temporary = || {
            let temporary = self.temporary_schema()?;
            let schema = self.catalog.find_id(object).map(Relation::schema);
            (schema.or_else(|| Some(self.catalog.object(object)?.schema))? == temporary)
                .then_some(self.reach.client)
        };
        self.rights()
            .owners
            .get(&object)
            .copied()
            .or_else(made)
            .or_else(is_temporary)
            .filter(|&it| it != ADMINISTRATOR)
    }

    /// Those that have made something and may be merchants, though none is noted as one. Only a session knows what they are.
    pub(crate) fn doubtful_authors(&self) -> impl Iterator<Item = (RoleKey, &str)> {
        let rights = self.rights();
        let owners = rights.roles().filter(|it| it.owns_database() && !it.is_superuser());
        let matters = self.catalog.tables.iter().any(|it| it.has_row_security);
        (owners.map(|it| (it.key(), it.name())))
            .chain(self.makers.as_deref().into_iter().flat_map(Makers::roles))
            .filter(move |(key, _)| {
                matters && *key != ADMINISTRATOR && !rights.suspects.merchants.contains_key(key)
            })
    }

    fn as_merchant(&self, role: RoleKey) -> Result<Option<&Actor>> {
        if let Some(noted) = self.rights().suspects.merchants.get(&role) {
            return Ok(Some(noted));
        } else if role == self.reach.client {
            return Ok(self.reach.merchant.as_ref());
        } else if let Some(told) = self.sender.merchants() {
            return Ok(told.iter().find(|it| it.key() == role));
        } else if pages::active_format() >= Suspects::FIRST_FORMAT
            && self.doubtful_authors().any(|it| it.0 == role)
        {
            self.ask(Wants::DEFINERS)?;
        }
        Ok(None)
    }

    /// Whether such a use of it runs anything that its holder has written. A table that is taken for another needs no code.
    fn runs_code(&self, object: Id, how: Use) -> bool {
        match (self.catalog.find_id(object), self.catalog.object(object).map(|it| &it.body)) {
            (Some(Relation::Table(table)), _) => {
                how.contains(Use::FILTERS)
                    || how.contains(Use::RUNS) && calls_functions(table, &self.catalog)
                    || self.has_rival(object)
            }
            (Some(Relation::View(_)), _) | (_, Some(Body::Function(_))) => true,
            (_, Some(Body::Domain(domain))) => !domain.checks.is_empty() || domain.default.is_some(),
            _ => false,
        }
    }

    /// Whether its name, or that of an operator which calls it, may have been meant for another role's object.
    fn has_rival(&self, object: Id) -> bool {
        let catalog = &self.catalog;
        let is_others = |id| self.holder(id) != self.holder(object);
        let is_in_sight = |schema| !catalog.is_temporary(schema) || Some(schema) == self.temporary_schema();
        account::charge(catalog.tables.len() + catalog.defined.len());
        if let Some(own) = catalog.find_id(object) {
            return catalog
                .relations()
                .any(|it| it.name() == own.name() && is_in_sight(it.schema()) && is_others(it.id()));
        }
        let calls_it = |it: &Defined| {
            it.as_function().is_some_and(|it| matches!(it.guise, Guise::Operator(id) if id == object))
        };
        catalog.objects().filter(|it| it.id == object || calls_it(it)).any(|own| {
            let has_name = |it: &Defined| it.name == own.name || it.answers_to(&own.name);
            catalog.objects().any(|it| has_name(it) && is_in_sight(it.schema) && is_others(it.id))
        })
    }

    /// The owners of the views and the policies in which it has been used.
    fn hosts(&self, object: Id) -> impl Iterator<Item = RoleKey> {
        let hosted = self.reach.hosted.range((object, Id::MIN)..=(object, Id::MAX));
        hosted.map(|&(_, host)| self.rights().owner(host).key())
    }

    /// Whether another role has chosen to run it, by a name that can mean nothing else. Its holder could have put any code there.
    fn is_asked_for(&self, object: Id, how: Use, holder: RoleKey) -> bool {
        let is_named = how.contains(Use::NAMED);
        let is_chosen = match self.catalog.find_id(object) {
            Some(Relation::Table(_)) => is_named && how.intersects(Use::RUNS | Use::FILTERS),
            _ => self.runs_code(object, how) && (is_named || self.hosts(object).any(|it| it != holder)),
        };
        is_chosen && !self.has_rival(object)
    }

    /// The suspects that the statement has used, each with one of its authors. Only the roles that `matter` are considered.
    pub(crate) fn suspects(&self, matters: impl Fn(RoleKey) -> bool) -> Result<Vec<(Id, &Actor)>> {
        let (reach, rights, catalog) = (&self.reach, self.rights(), &*self.catalog);
        account::charge(rights.suspects.authors.len());
        let changed = rights.suspects.authors.iter().filter(|(id, _)| reach.has_used(**id, catalog));
        let mut found = Vec::from_iter(changed.flat_map(|(&id, all)| all.iter().map(move |it| (id, it))));
        found.retain(|(_, author)| matters(author.key()));

        let parts = reach.parts(catalog);
        let mut askers = BTreeMap::from([(reach.client, true)]);
        for &(id, how, whole) in &parts {
            let Some(holder) = self.holder(id).filter(|&it| matters(it)) else { continue };
            let is_third = |role| role != holder && role != reach.client;
            let is_lent =
                reach.lent.range((whole, RoleKey::MIN)..=(whole, RoleKey::MAX)).any(|it| is_third(it.1))
                    || self.hosts(whole).any(is_third) && !self.is_asked_for(id, how - Use::NAMED, holder);
            let is_asked_for = *askers.entry(holder).or_insert_with(|| {
                parts.iter().any(|&(id, how, _)| {
                    self.holder(id) == Some(holder) && self.is_asked_for(id, how, holder)
                })
            });
            if (is_lent || !is_asked_for) && self.runs_code(id, how) {
                found.extend(self.as_merchant(holder)?.map(|author| (id, author)));
            }
        }
        Ok(found)
    }

    /// The rights must have been [loaded](crate::permit::prepare), here and below.
    pub(crate) fn check_reach(&mut self) -> Result<()> {
        if self.reach.needs_check() && self.rights.is_some() {
            self.check_reach_beside(&self.reach.secured, |_| true)?;
            self.reach.has_passed = true;
        }
        Ok(())
    }

    /// As if the statement had used these tables with row security.
    fn check_reach_beside(&self, secured: &[Id], matters: impl Fn(RoleKey) -> bool) -> Result<()> {
        let (rights, catalog) = (self.rights(), &*self.catalog);
        let may_be_kept = |role| matters(role) && secured.iter().any(|&id| rights.owner(id).key() != role);
        for (suspect, actor) in self.suspects(may_be_kept)? {
            let is_closed = |id: Id| match catalog.find_id(id) {
                Some(Relation::Table(table)) => Authority { actor, rights }.is_kept_from(table),
                _ => false,
            };
            // A table's code gains nothing while it runs as its author, unless that table has the hidden rows.
            if self.reach.client == actor.key()
                && !self.reach.borrows
                && let Some(Relation::Table(table)) = catalog.find_id(suspect)
                && !catalog.sharing_rows(table).any(is_closed)
            {
                continue;
            }
            if let Some(&table) = secured.iter().find(|&&id| is_closed(id)) {
                return Err(Suspects::explain(denied(catalog, DENIED, table), catalog, suspect, actor));
            }
        }
        Ok(())
    }

    fn secured_tables(&self) -> Vec<Id> {
        self.catalog.tables.iter().filter(|it| it.has_row_security).map(|it| it.id).collect()
    }

    /// Comes before stored code makes a definition, which could lift any policy.
    pub(crate) fn check_may_define(&self) -> Result<()> {
        self.check_reach_beside(&self.secured_tables(), |_| true)
    }

    /// Comes before stored code changes a setting, or reads what the session holds. That may be rows of any table.
    pub(crate) fn check_may_use_session(&self) -> Result<()> {
        if self.catalog.has_rights && self.rights.is_none() {
            return syntax::refuse("using the session in a table's own rules");
        }
        self.check_reach_beside(&self.secured_tables(), |role| role != self.reach.client)
    }

    /// Comes before stored code changes what the session's names mean. That lasts, so it matters before any policy has come.
    pub(crate) fn check_may_divert(&self, deed: impl std::fmt::Display) -> Result<()> {
        let Some(&(suspect, author)) = self.suspects(|role| role != self.reach.client)?.first() else {
            return Ok(());
        };
        let denial = SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied to {deed}"));
        Err(Suspects::explain(denial, &self.catalog, suspect, author))
    }
}
