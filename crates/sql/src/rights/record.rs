//! What GRANT, OWNER TO and their kin have said in one database.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use catalog::{Catalog, Id, Relation, Table, namespace::INFORMATION_SCHEMA_ID, objects::Body};
use host::Set;
use serde::{Deserialize, Serialize};
use syntax::Object;

use super::{
    actor::{ADMINISTRATOR, Actor, EVERYONE, RoleKey},
    allowed::{Allowed, Kind},
    suspects::Suspects,
};

/// In the place of a column's number, which counts from 1.
pub const WHOLE: u16 = 0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rights {
    /// Each role that is named below, as it was when a definition last named it or came from it.
    roles: BTreeMap<RoleKey, Actor>,
    /// `postgres` is listed only for its tables with row security.
    pub owners: BTreeMap<Id, RoleKey>,
    /// By object and column, wherever a GRANT or a REVOKE has been.
    pub lists: BTreeMap<(Id, u16), List>,
    /// Those of the objects that a role is yet to create, in one schema or in any.
    pub defaults: BTreeMap<(RoleKey, Option<Id>, Kind), (Id, List)>,
    /// Whom each policy is for, unless it is for everyone.
    pub audiences: BTreeMap<Id, Vec<RoleKey>>,
    /// As it is stored, the owners of its types [may be wrong](Rights::mend_owners_of_types).
    #[serde(skip)]
    pub is_doubtful: bool,
    /// They are [stored](Rights::encode) after the rest, and only if there are some.
    #[serde(skip)]
    pub suspects: Suspects,
}

/// Who has what on one object, in the order in which they got it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct List(pub Vec<(RoleKey, Allowed)>);

impl List {
    /// That of a new object.
    pub fn first(kind: Kind, owner: RoleKey) -> Self {
        let public = (kind == Kind::Function).then_some((EVERYONE, Allowed::EXECUTE));
        Self(public.into_iter().chain([(owner, kind.all())]).collect())
    }

    pub fn set(&mut self, role: RoleKey, privileges: Allowed, is_granted: bool) {
        account::charge(1 + self.0.len() / 8);
        match self.0.iter_mut().find(|(own, _)| *own == role) {
            Some((_, held)) => held.set(privileges, is_granted),
            None => self.0.extend(is_granted.then_some((role, privileges))),
        }
        self.0.retain(|(_, held)| !held.is_empty());
    }

    pub fn hand_over(&mut self, from: RoleKey, to: RoleKey) {
        for (role, held) in std::mem::take(&mut self.0) {
            self.set(if role == from { to } else { role }, held, true);
        }
    }

    pub fn held_by(&self, actor: &Actor) -> Allowed {
        self.0.iter().filter(|(role, _)| actor.answers_to(*role)).map(|it| it.1).collect()
    }
}

impl Rights {
    pub const NONE: &Self = &Self {
        roles: BTreeMap::new(),
        owners: BTreeMap::new(),
        lists: BTreeMap::new(),
        defaults: BTreeMap::new(),
        audiences: BTreeMap::new(),
        is_doubtful: false,
        suspects: Suspects::NONE,
    };

    pub fn role(&self, key: RoleKey) -> &Actor {
        if key == ADMINISTRATOR { Actor::ADMINISTRATOR } else { &self.roles[&key] }
    }

    pub fn roles(&self) -> impl Iterator<Item = &Actor> {
        self.roles.values()
    }

    pub fn remember(&mut self, actor: &Actor) -> RoleKey {
        self.roles.extend(actor.role.is_some().then(|| (actor.key(), actor.clone())));
        actor.key()
    }

    /// With what a statement brings in the place of our notes of roles. A dropped role loses its grants, and keeps only what
    /// nobody else could be given.
    pub fn corrected(mut self: Arc<Self>, settings: Option<&crate::Settings>) -> Arc<Self> {
        for actor in settings.iter().flat_map(|it| &it.definers).flat_map(|all| all.iter()) {
            if self.roles.get(&actor.key()).is_some_and(|noted| noted != actor) {
                let rights = Arc::make_mut(&mut self);
                let key = rights.remember(actor);
                if actor.name() == Actor::DROPPED {
                    rights.revoke_all(&[key]);
                }
            }
        }
        self
    }

    pub fn revoke_all(&mut self, roles: &[RoleKey]) {
        self.defaults.retain(|(creator, ..), _| !roles.contains(creator));
        let lists = self.lists.values_mut().chain(self.defaults.values_mut().map(|it| &mut it.1));
        lists.for_each(|list| list.0.retain(|(role, _)| !roles.contains(role)));
    }

    /// The views and functions that use their owners' rights.
    pub fn lending(catalog: &Catalog) -> impl Iterator<Item = Id> {
        let views =
            catalog.relations().filter(|it| matches!(it.kind(), Object::View | Object::MaterializedView));
        let functions =
            catalog.objects().filter(|it| matches!(&it.body, Body::Function(own) if own.lends_rights()));
        views.map(Relation::id).chain(functions.map(|it| it.id))
    }

    /// The tables whose triggers a foreign key's action may fire, with their owners' rights.
    pub fn lending_tables(catalog: &Catalog) -> impl Iterator<Item = &Table> {
        let has_triggers = |table| catalog.downwards(table).iter().any(|it| !it.triggers.is_empty());
        catalog.tables.iter().filter(move |it| !it.foreign_keys.is_empty() && has_triggers(it))
    }

    /// The roles whose rights any of those may use.
    pub fn definers(&self, catalog: &Catalog) -> BTreeSet<RoleKey> {
        let tables = Self::lending_tables(catalog).map(|it| it.id);
        Self::lending(catalog).chain(tables).map(|id| self.owner(id).key()).collect()
    }

    pub fn owner(&self, object: Id) -> &Actor {
        self.role(self.owners.get(&object).copied().unwrap_or(ADMINISTRATOR))
    }

    pub fn set_owner(&mut self, object: Id, to: &Actor) {
        let (from, to) = (self.owner(object).key(), self.remember(to));
        self.owners.insert(object, to);
        self.lists
            .range_mut((object, WHOLE)..=(object, u16::MAX))
            .for_each(|(_, list)| list.hand_over(from, to));
    }

    pub fn list(&self, object: Id, kind: Kind) -> Cow<'_, List> {
        self.lists.get(&(object, WHOLE)).map(Cow::Borrowed).unwrap_or_else(|| {
            let mut list = List::first(kind, self.owner(object).key());
            let is_open = kind == Kind::Schema && object <= INFORMATION_SCHEMA_ID;
            list.0.extend(is_open.then_some((EVERYONE, Allowed::USAGE)));
            Cow::Owned(list)
        })
    }

    pub fn column_lists(&self, relation: Id) -> impl Iterator<Item = (u16, &List)> {
        self.lists
            .range((relation, WHOLE + 1)..=(relation, u16::MAX))
            .map(|(&(_, number), list)| (number, list))
    }

    pub fn audience(&self, policy: Id) -> &[RoleKey] {
        self.audiences.get(&policy).map_or(&[EVERYONE], |roles| roles)
    }

    /// Whether it got row security under a release that did not record who made it.
    pub fn lacks_owner(&self, table: &Table) -> bool {
        table.has_row_security && !self.owners.contains_key(&table.id)
    }

    /// Forgets what the catalog no longer has, and the roles that nothing names.
    pub fn sweep(&mut self, catalog: &Catalog) {
        let policies = catalog.tables.iter().flat_map(|table| &table.policies).map(|policy| policy.id);
        let live: Set<_> = (catalog.relations().map(Relation::id).chain(policies))
            .chain(catalog.objects().map(|object| object.id))
            .chain(catalog.schemas.iter().map(|schema| schema.id))
            .collect();
        let is_dropped = |id, number: u16| {
            number != WHOLE
                && catalog.find_id(id).is_none_or(|it| it.columns()[usize::from(number) - 1].dropped)
        };
        let secured = Set::from_iter(catalog.tables.iter().filter(|it| it.has_row_security).map(|it| it.id));
        self.owners
            .retain(|id, owner| live.contains(id) && (*owner != ADMINISTRATOR || secured.contains(id)));
        self.lists.retain(|&(id, number), list| {
            live.contains(&id) && !is_dropped(id, number) && (number == WHOLE || !list.0.is_empty())
        });
        self.defaults.retain(|&(role, schema, kind), (_, list)| match schema {
            Some(schema) => live.contains(&schema) && !list.0.is_empty(),
            None => *list != List::first(kind, role),
        });
        self.suspects.authors.retain(|id, _| live.contains(id));
        self.audiences.retain(|id, roles| live.contains(id) && !roles.contains(&EVERYONE));

        let lists = self.lists.values().chain(self.defaults.values().map(|it| &it.1));
        let named: Set<_> = (lists.flat_map(|list| &list.0).map(|it| it.0))
            .chain(self.defaults.keys().map(|it| it.0))
            .chain(self.owners.values().chain(self.audiences.values().flatten()).copied())
            .collect();
        self.roles.retain(|key, _| named.contains(key));
    }
}
