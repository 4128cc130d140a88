//! The one place that says what a role may do with an object, and which policies bind it.

use std::collections::BTreeSet;

use catalog::{Catalog, Id, Table, namespace::Path};
use values::{SqlError, SqlState};

use super::{
    actor::Actor,
    allowed::{Allowed, Kind},
    record::Rights,
};

/// What a plan asks of whoever runs it.
#[derive(Clone, Default)]
pub struct Demands {
    pub needs: Vec<Need>,
    /// The plan is good only for roles to which the same policies apply.
    pub row_rules: Vec<RowRule>,
    /// It may show who has which rights.
    pub shows_rights: bool,
    /// It may show who has [made](super::Makers) what, too.
    pub shows_makers: bool,
    /// It writes where a table's own code may come upon row security, which is judged only as that runs.
    pub may_meet_policies: bool,
    /// Those whose checks it runs, each with its [host](Need::host).
    pub domains: Vec<(Id, Option<Id>)>,
    /// Those to which its own text casts.
    pub named_domains: Vec<Id>,
    /// It uses a temporary relation.
    pub uses_temporary: bool,
    /// It writes the [ledger](super::ledger()) of migrations.
    pub writes_ledger: bool,
    /// It writes a [stand-in or a register](crate::across::keys).
    pub writes_keys: bool,
    /// Only a superuser may read these. Each comes with the view whose owner must be one, if not the statement's role.
    pub closed_catalogs: Vec<(&'static crate::system::SystemTable, Option<Id>)>,
}

/// One use of an object.
#[derive(Clone)]
pub struct Need {
    pub object: Id,
    pub kind: Kind,
    /// The view whose owner must have these, if not the statement's role.
    pub through: Option<Id>,
    /// The view, or the table with a policy, in whose text it is used.
    pub host: Option<Id>,
    /// The statement's own text names it.
    pub is_named: bool,
    pub privileges: Allowed,
    /// Any one of them will do, if it is on the whole object.
    pub takes_any: bool,
    /// No privilege will do, but only owning the object.
    pub takes_owner: bool,
    /// It is enough to have a privilege on these columns, or on any if none is listed with it.
    pub columns: BTreeSet<(Allowed, u16)>,
}

impl Need {
    pub fn new(object: Id, kind: Kind, privileges: Allowed) -> Self {
        Self {
            object,
            kind,
            through: None,
            host: None,
            is_named: false,
            privileges,
            takes_any: false,
            takes_owner: false,
            columns: BTreeSet::new(),
        }
    }

    pub fn add(&mut self, privilege: Allowed, columns: impl IntoIterator<Item = u16>) {
        self.privileges |= privilege;
        self.columns.extend(columns.into_iter().map(|number| (privilege, number)));
    }
}

/// What a plan was told of a table that has row security.
#[derive(Clone)]
pub struct RowRule {
    pub table: Id,
    pub through: Option<Id>,
    /// See [`Authority::policies`].
    pub policies: Option<Vec<usize>>,
}

#[derive(Clone, Copy)]
pub struct Authority<'a> {
    pub actor: &'a Actor,
    pub rights: &'a Rights,
}

impl<'a> Authority<'a> {
    pub const ADMINISTRATOR: Self = Self { actor: Actor::ADMINISTRATOR, rights: Rights::NONE };

    /// That of a view's owner.
    pub fn through(self, view: Option<Id>) -> Self {
        let owner = view.map(|view| self.rights.owner(view)).filter(|owner| !owner.is_missing());
        Self { actor: owner.filter(|it| it.key() != self.actor.key()).unwrap_or(self.actor), ..self }
    }

    pub fn owns(self, object: Id) -> bool {
        self.actor.owns_database() || self.actor.answers_to(self.rights.owner(object).key())
    }

    /// For row security, CREATE on the database is not enough.
    pub fn is_owner_of(self, table: &Table) -> bool {
        self.rights.owners.get(&table.id).map_or(self.actor.is_superuser(), |&it| self.actor.answers_to(it))
    }

    /// Whether the table has row security which this role can neither pass nor lift.
    pub fn is_kept_from(self, table: &Table) -> bool {
        table.has_row_security && !self.actor.bypasses_row_security() && !self.is_owner_of(table)
    }

    /// A table that was given row security before format 14 may have no owner on record, and any role with CREATE may have
    /// made it. To free such a role could leak rows, and to bind it could silently hide its own.
    pub fn may_be_owner_of(self, table: &Table) -> bool {
        self.rights.lacks_owner(table) && !table.forces_row_security && self.actor.owns_database()
    }

    pub fn held(self, object: Id, kind: Kind) -> Allowed {
        kind.implied_by(self.actor.privileges) | self.rights.list(object, kind).held_by(self.actor)
    }

    /// Not counting what it has on the whole table. `None` stands for any column.
    pub fn held_on_column(self, relation: Id, number: Option<u16>) -> Allowed {
        let lists = self.rights.column_lists(relation).filter(|(own, _)| number.is_none_or(|it| it == *own));
        lists.map(|(_, list)| list.held_by(self.actor)).collect()
    }

    /// A search path passes over the schemas that its role may not use, but never over the temporary one.
    pub fn usable(self, catalog: &catalog::Catalog, mut path: Path) -> Path {
        let is_closed =
            |id: &Id| !catalog.is_temporary(*id) && !self.held(*id, Kind::Schema).contains(Allowed::USAGE);
        if !self.actor.privileges.open_every_schema() && path.iter().any(is_closed) {
            path.to_mut().retain(|id| !is_closed(id));
        }
        path
    }

    pub fn meets(self, need: &Need) -> bool {
        let own = self.through(need.through);
        if need.takes_owner {
            return own.owns(need.object);
        } else if need.takes_any {
            return own.held(need.object, need.kind).intersects(need.privileges);
        }
        let has_on_columns = |privilege| {
            let mut columns =
                need.columns.iter().filter(|it| it.0 == privilege).map(|it| Some(it.1)).chain([None]);
            columns.all(|number| own.held_on_column(need.object, number).contains(privilege))
        };
        need.kind.implied_by(own.actor.privileges).contains(need.privileges)
            || (need.privileges - own.held(need.object, need.kind)).iter().all(has_on_columns)
    }

    /// The positions of the table's policies that are for this role. `None` if row security does not bind it.
    pub fn policies(self, table: &Table) -> Option<Vec<usize>> {
        let bypasses = self.actor.bypasses_row_security();
        let is_for_it = |&at: &usize| {
            self.rights.audience(table.policies[at].id).iter().any(|&it| self.actor.answers_to(it))
        };
        (table.has_row_security && !bypasses && (table.forces_row_security || !self.is_owner_of(table)))
            .then(|| (0..table.policies.len()).filter(is_for_it).collect())
    }

    /// What this role would have been told in the place of each of a plan's rules.
    pub fn rules_for(
        self,
        demands: &'a Demands,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = Option<Vec<usize>>> {
        demands
            .row_rules
            .iter()
            .map(move |rule| self.through(rule.through).policies(catalog.table(rule.table)))
    }

    pub fn fits(self, demands: &'a Demands, catalog: &'a Catalog) -> bool {
        self.rules_for(demands, catalog).zip(&demands.row_rules).all(|(own, rule)| own == rule.policies)
    }
}

/// An object's kind, in capitals, and its name.
pub(super) fn described(catalog: &Catalog, id: Id) -> (&'static str, &str) {
    let (kind, name) = match (catalog.find_id(id), catalog.object(id)) {
        (Some(relation), _) => (relation.kind(), relation.name()),
        (_, Some(object)) => (object.kind(), &*object.name),
        _ => (syntax::Object::Schema, catalog.schema_name(id).unwrap_or_default()),
    };
    (kind.keyword(), name)
}

/// `verdict` is followed by the object's kind and name.
pub fn denied(catalog: &Catalog, verdict: &str, id: Id) -> SqlError {
    let (kind, name) = described(catalog, id);
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("{verdict} {} {name}", kind.to_lowercase()))
}
