//! Which objects a definition makes [suspect](crate::rights::Suspects).
//!
//! A definition can reach an object in many ways. So it is judged by what it has done to the catalog and the owners.

use catalog::{
    Action, Catalog, Fill, ForeignKey, Id, Relation, Table, View,
    objects::{Body, Defined},
    trigger::Trigger,
};
use host::{Map, Set};
use values::Result;

use super::{Definer, objects::objects_in};
use crate::{
    permit::DENIED,
    rights::{ADMINISTRATOR, Actor, Allowed, Makers, Rights, RoleKey, Suspects, calls_functions, denied},
};

/// As much of a table, a view, a function or a type as matters here.
struct Outline<'c> {
    /// `None` if it is temporary.
    schema: Option<&'c str>,
    name: &'c str,
    owner: RoleKey,
    /// It is the author's, and so is every table that it is a partition of.
    is_own: bool,
    /// A hash of each part that can run or call code, or that changes who reaches its rows.
    code: Set<u64>,
    has_policies: bool,
}

fn hash(part: &impl serde::Serialize) -> u64 {
    let bytes = postcard::to_stdvec(part).expect("plain data serializes");
    account::charge(1 + bytes.len() / 16);
    xxhash_rust::xxh3::xxh3_64(&bytes)
}

fn acting_keys(table: &Table) -> impl Iterator<Item = &ForeignKey> {
    let acts = |action| !matches!(action, Action::Nothing | Action::Restrict);
    table.foreign_keys.iter().filter(move |it| acts(it.on_delete) || acts(it.on_update))
}

fn names_an_object(text: &str, table: &Table, catalog: &Catalog) -> bool {
    !catalog.defined.is_empty()
        && objects_in(catalog, text, table).iter().any(|&id| catalog.object(id).is_some())
}

/// A load of rows turns triggers off and on again, which adds no code.
fn code_of_trigger(trigger: &Trigger) -> u64 {
    hash(&Trigger { enabled: 'O', comment: None, ..trigger.clone() })
}

fn code_of_table(table: &Table, catalog: &Catalog, rights: &Rights) -> Set<u64> {
    let mut code = Set::default();
    for (at, column) in table.live_columns() {
        let computes = match &column.fill {
            Fill::Default(text) => text.contains('(') || names_an_object(text, table, catalog),
            fill => matches!(fill, Fill::Generated(_)),
        };
        code.extend(computes.then(|| hash(&(at, &column.fill))));
        code.extend(column.domain.map(|domain| hash(&(at, domain))));
    }
    code.extend(acting_keys(table).map(|key| hash(&key.id)));
    code.extend(table.checks.iter().map(|check| hash(&check.condition)));
    code.extend(table.indexes.iter().flat_map(|index| index.expressions()).map(hash));
    code.extend(table.triggers.iter().map(code_of_trigger));
    // They count as one, since to drop a restrictive policy widens the rest.
    let policies = table.policies.iter().map(|it| (it.id, &it.using, &it.check, rights.audience(it.id)));
    code.extend((!table.policies.is_empty()).then(|| hash(&Vec::from_iter(policies))));
    code.extend(table.query.iter().map(|view| hash(&view.query)));
    code.extend(table.parent().map(|parent| hash(&("partition", parent))));
    code.extend(table.has_row_security.then(|| hash(&"row security")));
    code
}

fn code_of_view(view: &View) -> Set<u64> {
    let sources = Vec::from_iter(view.sources.iter().map(|it| it.relation));
    let triggers = view.stand_in.iter().flat_map(|it| &it.triggers).map(code_of_trigger);
    triggers.chain([hash(&(&view.query, sources, &view.parameters))]).collect()
}

fn code_of_object(object: &Defined) -> Set<u64> {
    match &object.body {
        Body::Function(function) => Set::from_iter([hash(function)]),
        Body::Domain(domain) => {
            let checks = domain.checks.iter().map(|it| hash(&it.condition));
            checks.chain(domain.default.iter().map(hash)).collect()
        }
        Body::Enum(_) | Body::Composite(_) | Body::Extension => Set::default(),
    }
}

/// A database before or after the definition, as its author sees it.
fn outlines<'c>(
    catalog: &'c Catalog,
    rights: &Rights,
    is_authors: impl Fn(&Rights, Id) -> bool,
) -> Map<Id, Outline<'c>> {
    let outline = |id, schema, name, code| {
        let schema = catalog.schema_name(schema).filter(|_| !catalog.is_temporary(schema));
        let (owner, is_own) = (rights.owner(id).key(), schema.is_none() || is_authors(rights, id));
        Outline { schema, name, owner, is_own, code, has_policies: false }
    };
    let mut outlines = Map::default();
    for table in &catalog.tables {
        let mut own = outline(table.id, table.schema, &*table.name, code_of_table(table, catalog, rights));
        own.is_own &= own.schema.is_none() || catalog.upwards(table).all(|it| is_authors(rights, it.id));
        own.has_policies = !table.policies.is_empty();
        outlines.insert(table.id, own);
    }
    let views = catalog.views.iter().map(|it| (it.id, outline(it.id, it.schema, &it.name, code_of_view(it))));
    let objects =
        catalog.objects().map(|it| (it.id, outline(it.id, it.schema, &it.name, code_of_object(it))));
    outlines.extend(views.chain(objects));
    outlines
}

impl Definer<'_> {
    /// Comes before a definition. One that suspect code may have made could lift any policy.
    pub(super) fn find_hidden_author(&self) -> Result<Option<Actor>> {
        let context = self.runner.connection.context();
        if context.is_clients() {
            return Ok(None);
        }
        context.check_may_define()?;
        Ok(context.suspects(|role| role != self.actor.key())?.first().map(|(_, author)| (*author).clone()))
    }

    /// Comes after such a definition. The session's later statements would take a temporary relation for its lasting namesake.
    pub(super) fn check_nothing_is_shadowed(&self) -> Result<()> {
        let Some(temporary) = self.catalog.temporary_in(&self.path).filter(|_| self.hidden_author.is_some())
        else {
            return Ok(());
        };
        let is_new =
            |it: &Relation| it.schema() == temporary && self.before.find_in(temporary, it.name()).is_none();
        for new in self.catalog.relations().filter(is_new) {
            account::charge(self.catalog.tables.len());
            if self
                .catalog
                .relations()
                .any(|it| it.name() == new.name() && !self.catalog.is_temporary(it.schema()))
            {
                let deed = format_args!("hide \"{}\" behind a temporary relation", new.name());
                self.runner.connection.context().check_may_divert(deed)?;
            }
        }
        Ok(())
    }

    /// For a table that has got its defaults and checks from another, and keeps them whatever becomes of that one.
    pub(super) fn pass_on_suspicion(&mut self, from: Id, to: Id) {
        let Some(Relation::Table(from)) = self.before.find_id(from) else { return };
        let noted = self.before.upwards(from).filter_map(|it| self.rights.suspects.authors.get(&it.id));
        let authors = Vec::from_iter(noted.flatten().filter(|it| it.key() != self.actor.key()).cloned());
        if !authors.is_empty() && calls_functions(self.catalog.table(to), &self.catalog) {
            authors.iter().for_each(|author| self.rights.suspects.add(to, author));
        }
    }

    /// Who answers for the definition, if it may do more than PostgreSQL would allow that role.
    fn author(&self) -> Option<Actor> {
        let is_deputy = || self.rights.suspects.deputies.iter().any(|&it| self.actor.answers_to(it));
        let is_free = (self.actor.owns_database() || is_deputy()) && !self.is_trusted();
        self.hidden_author.clone().or_else(|| is_free.then(|| self.actor.clone()))
    }

    /// Comes before a table gets row security, which another role's code on that table could get round.
    pub(super) fn check_may_secure(&self, table: Id) -> Result<()> {
        self.check_has_no_author(table, |author| author != self.actor.key())
    }

    /// The same for a policy. None binds a role that has enabled row security itself, and so owns the table.
    pub(super) fn check_may_add_policy(&self, table: Id) -> Result<()> {
        let own = self.catalog.table(table);
        let free = (own.has_row_security && !own.forces_row_security).then(|| self.rights.owner(table).key());
        self.check_has_no_author(table, |author| author != self.actor.key() && Some(author) != free)
    }

    fn check_has_no_author(&self, table: Id, counts: impl Fn(RoleKey) -> bool) -> Result<()> {
        for id in self.catalog.sharing_rows(self.catalog.table(table)) {
            let mut authors = self.rights.suspects.authors.get(&id).into_iter().flatten();
            if let Some(author) = authors.find(|it| counts(it.key())) {
                let denial = denied(&self.catalog, DENIED, table);
                return Err(Suspects::explain(denial, &self.catalog, id, author));
            }
        }
        Ok(())
    }

    /// The platform has named its owner, and so answers for it as it is. The functions that it calls are judged by themselves.
    pub(super) fn clear_suspect(&mut self, object: Id) {
        let (parts, name) = match self.catalog.find_id(object) {
            Some(Relation::Table(table)) => {
                (self.catalog.downwards(table).iter().map(|it| it.id).collect(), Some(&*table.name))
            }
            Some(other) => (vec![object], Some(other.name())),
            None => (vec![object], self.catalog.object(object).map(|it| &*it.name)),
        };
        let suspects = &mut self.rights.suspects;
        suspects.authors.retain(|id, _| !parts.contains(id));
        suspects.freed_names.retain(|freed| Some(&**freed) != name);
    }

    /// For a grant, or for a schema that is given away. With these privileges a role can add code to what is not its own.
    pub(super) fn note_deputies(&mut self, roles: &[RoleKey], privileges: Allowed) {
        if privileges.intersects(Allowed::TRIGGER | Allowed::REFERENCES | Allowed::CREATE)
            && pages::active_format() >= Suspects::FIRST_FORMAT
            && let Some(author) = self.author()
        {
            self.rights
                .suspects
                .deputies
                .extend(roles.iter().filter(|role| ![author.key(), ADMINISTRATOR].contains(role)));
        }
    }

    /// Comes once the definition's owners and makers are settled.
    pub(super) fn note_suspects(&mut self) -> Result<()> {
        for old in self.before.tables.iter().filter(|it| it.parent().is_some()) {
            let is_detached =
                || self.catalog.tables.iter().any(|it| it.id == old.id && it.parent().is_none());
            if !self.rights.suspects.authors.is_empty() && is_detached() {
                self.pass_on_suspicion(old.id, old.id);
            }
        }
        let Some(author) = self.author().filter(|_| pages::active_format() >= Suspects::FIRST_FORMAT) else {
            return Ok(());
        };
        let makers = Makers::load(self.runner.connection)?;
        let earlier = self.runner.connection.context().rights.clone();
        let earlier = earlier.as_deref().unwrap_or(Rights::NONE);
        let is_authors = |rights: &Rights, id| makers.is_of(&author, rights, id);
        let before = outlines(self.before, earlier, is_authors);
        let after = outlines(&self.catalog, &self.rights, is_authors);

        let suspects = &mut self.rights.suspects;
        for (id, old) in &before {
            let has_left = |new: &Outline| (new.schema, new.name) != (old.schema, old.name) || new.is_own;
            if !old.is_own && after.get(id).is_none_or(has_left) {
                suspects.freed_names.insert(old.name.into());
            }
        }
        for (&id, new) in &after {
            let (old, has_code) = (before.get(&id), !new.code.is_empty());
            let has_new_code = new.code.iter().any(|part| old.is_none_or(|old| !old.code.contains(part)))
                || old.is_some_and(|old| old.has_policies && !new.has_policies);
            let has_new_name = old.is_none_or(|old| (old.schema, old.name) != (new.schema, new.name));
            let changes_hands =
                old.is_some_and(|old| old.owner != new.owner && (!old.is_own || !new.is_own && has_code));
            let replaces = suspects.freed_names.contains(new.name);
            if changes_hands
                || replaces && (has_new_name || has_new_code)
                || !new.is_own && (has_new_code || has_new_name && has_code)
            {
                suspects.add(id, &author);
            }
            // A database whose merchant makes only plain tables needs no rights.
            let is_plain =
                || self.catalog.tables.iter().any(|it| it.id == id && !calls_functions(it, &self.catalog));
            if has_new_code && !is_plain() {
                suspects.merchants.insert(author.key(), author.clone());
            }
        }
        Ok(())
    }
}
