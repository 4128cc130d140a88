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
    Object,
    permit::DENIED,
    rights::{ADMINISTRATOR, Actor, Allowed, Makers, OwnCode, Rights, RoleKey, Suspects, denied},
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
    kind: Object,
}

/// A database before or after the definition, as its author sees it.
struct State<'c> {
    outlines: Map<Id, Outline<'c>>,
    /// The foreign keys by which a write to another's table can come to run the code of one of the author's.
    inlets: Map<Id, Id>,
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

/// The functions and domains of the database's that writing its rows may run.
fn objects_run_by(table: &Table, catalog: &Catalog) -> Vec<Id> {
    if catalog.defined.is_empty() && table.triggers.is_empty() {
        return Vec::new();
    }
    let fills = table.live_columns().filter_map(|(_, column)| match &column.fill {
        Fill::Default(text) => Some(text),
        Fill::Generated(expression) => Some(&expression.text),
        _ => None,
    });
    let named = (fills.chain(table.checks.iter().map(|it| &it.condition.text)))
        .chain(table.indexes.iter().flat_map(|it| it.expressions()).map(|it| &it.text))
        .flat_map(|text| objects_in(catalog, text, table))
        .filter(|&id| catalog.object(id).is_some());
    (table.triggers.iter().flat_map(|it| it.condition_objects.iter().copied().chain([it.function])))
        .chain(table.live_columns().filter_map(|(_, column)| column.domain))
        .chain(named)
        .collect()
}

/// For a table that is not their authors'. `owner` needs no protection from its own code.
fn note_attached(suspects: &mut Suspects, table: &Table, owner: RoleKey, catalog: &Catalog) {
    if suspects.own_code.is_empty() {
        return;
    }
    for id in catalog.downwards(table).into_iter().flat_map(|it| objects_run_by(it, catalog)) {
        if let Some(code) = suspects.own_code.get_mut(&id) {
            code.is_attached |= code.author.key() != owner;
        }
    }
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

impl<'c> State<'c> {
    fn of(catalog: &'c Catalog, rights: &Rights, is_authors: impl Fn(&Rights, Id) -> bool) -> Self {
        let outline = |id, kind, schema, name, code| {
            let schema = catalog.schema_name(schema).filter(|_| !catalog.is_temporary(schema));
            let (owner, is_own) = (rights.owner(id).key(), schema.is_none() || is_authors(rights, id));
            Outline { schema, name, owner, is_own, code, has_policies: false, kind }
        };
        let mut outlines = Map::default();
        for table in &catalog.tables {
            let mut own = outline(
                table.id,
                Object::Table,
                table.schema,
                &*table.name,
                code_of_table(table, catalog, rights),
            );
            own.is_own &= own.schema.is_none() || catalog.upwards(table).all(|it| is_authors(rights, it.id));
            own.has_policies = !table.policies.is_empty();
            outlines.insert(table.id, own);
        }
        for view in &catalog.views {
            outlines
                .insert(view.id, outline(view.id, Object::View, view.schema, &view.name, code_of_view(view)));
        }
        for object in catalog.objects() {
            let own = outline(object.id, object.kind(), object.schema, &object.name, code_of_object(object));
            outlines.insert(object.id, own);
        }

        let mut children = Map::<Id, Vec<(&Table, Id)>>::default();
        for table in catalog.tables.iter().filter(|it| outlines[&it.id].is_own) {
            acting_keys(table).for_each(|key| children.entry(key.parent).or_default().push((table, key.id)));
        }
        let mut reached = Vec::from_iter(children.keys().copied().filter(|id| !outlines[id].is_own));
        let mut inlets = Map::default();
        while let Some(parent) = reached.pop() {
            for (table, key) in children.remove(&parent).into_iter().flatten() {
                let family = catalog.downwards(table);
                inlets.extend(
                    family
                        .iter()
                        .any(|it| !objects_run_by(it, catalog).is_empty())
                        .then_some((key, table.id)),
                );
                reached.extend(catalog.sharing_rows(table));
            }
        }
        Self { outlines, inlets }
    }
}

impl Definer<'_> {
    /// Comes before a definition. One that suspect code may have made could lift any policy.
    pub(super) fn find_hidden_author(&self) -> Result<Option<Actor>> {
        let context = self.runner.connection.context();
        if context.is_clients() {
            return Ok(None);
        }
        let secured = self.before.tables.iter().filter(|it| it.has_row_security).map(|it| it.id);
        context.reach.check_against(&Vec::from_iter(secured), &self.rights, self.before)?;
        let mut authors = context.reach.suspects(&self.rights, self.before).map(|(_, author)| author);
        Ok(authors.find(|it| it.key() != self.actor.key()).cloned())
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

    /// The platform has named its owner, and so answers for it as it is. Others can still change their code that it runs.
    pub(super) fn clear_suspect(&mut self, object: Id, owner: &Actor) {
        let (parts, name) = match self.catalog.find_id(object) {
            Some(Relation::Table(table)) => {
                note_attached(&mut self.rights.suspects, table, owner.key(), &self.catalog);
                let family = self.catalog.downwards(table).into_iter();
                let parts = family.flat_map(|it| acting_keys(it).map(|key| key.id).chain([it.id]));
                (parts.collect(), Some(&*table.name))
            }
            Some(other) => (vec![object], Some(other.name())),
            None => (vec![object], self.catalog.object(object).map(|it| &*it.name)),
        };
        let suspects = &mut self.rights.suspects;
        suspects.authors.retain(|id, _| !parts.contains(id));
        suspects.own_code.retain(|id, code| !parts.contains(id) || code.author.key() == owner.key());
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
        let Some(author) = self.author().filter(|_| pages::active_format() >= Suspects::FIRST_FORMAT) else {
            return Ok(());
        };
        let makers = Makers::load(self.runner.connection)?;
        let earlier = self.runner.connection.context().rights.clone();
        let earlier = earlier.as_deref().unwrap_or(Rights::NONE);
        let is_authors = |rights: &Rights, id| makers.is_of(&author, rights, id);
        let before = State::of(self.before, earlier, is_authors);
        let after = State::of(&self.catalog, &self.rights, is_authors);

        let suspects = &mut self.rights.suspects;
        for (id, old) in &before.outlines {
            let has_left = |new: &Outline| (new.schema, new.name) != (old.schema, old.name) || new.is_own;
            if !old.is_own && after.outlines.get(id).is_none_or(has_left) {
                suspects.freed_names.insert(old.name.into());
            }
        }
        let has_new_code = |id: &Id| {
            let (old, new) = (before.outlines.get(id), &after.outlines[id]);
            new.code.iter().any(|part| old.is_none_or(|old| !old.code.contains(part)))
                || old.is_some_and(|old| old.has_policies && !new.has_policies)
        };
        let others_names = Set::from_iter(after.outlines.values().filter(|it| !it.is_own).map(|it| it.name));
        for (id, new) in &after.outlines {
            let (old, has_code) = (before.outlines.get(id), !new.code.is_empty());
            let has_new_name = old.is_none_or(|old| (old.schema, old.name) != (new.schema, new.name));
            let changes_hands =
                old.is_some_and(|old| old.owner != new.owner && (!old.is_own || !new.is_own && has_code));
            let replaces = suspects.freed_names.contains(new.name);
            // It is another's, or others' code may take it for that. An operator's rivals are mostly built in.
            let may_run_for_others =
                others_names.contains(new.name) || replaces || new.kind == Object::Operator;
            if changes_hands
                || has_new_name && replaces
                || may_run_for_others && (has_new_code(id) || has_new_name && has_code)
            {
                suspects.add(*id, &author);
            }
            let is_own_code = match new.kind {
                Object::Table => may_run_for_others && has_new_name,
                Object::View => false,
                _ => has_new_code(id),
            };
            if new.is_own && is_own_code {
                let is_attached = suspects.own_code.get(id).is_some_and(|it| it.is_attached);
                suspects.own_code.insert(*id, OwnCode { author: author.clone(), is_attached });
            }
        }
        for table in &self.catalog.tables {
            if !after.outlines[&table.id].is_own && suspects.authors.contains_key(&table.id) {
                note_attached(suspects, table, ADMINISTRATOR, &self.catalog);
            }
        }
        for (key, table) in &after.inlets {
            let family = self.catalog.downwards(self.catalog.table(*table));
            if !before.inlets.contains_key(key) || family.iter().any(|it| has_new_code(&it.id)) {
                suspects.add(*key, &author);
            }
        }
        Ok(())
    }
}
