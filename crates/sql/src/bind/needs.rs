//! Noting the privileges that a statement needs, as its names are resolved.

use catalog::{Id, Relation, View};
use values::Result;

use super::{Binder, Field, Typed, target::Target};
use crate::{
    define::tree::Upkeep,
    locks::Mode,
    plan::{Then, WriteKind},
    rights::{Allowed, Kind, Need},
    sqlite::names,
};

/// A [`Need`] by its place, and the number of a column of its relation.
pub type Reading = (u32, u16);

/// Has any use of these columns of a relation add to a need.
pub fn watch(fields: &mut [Field], need: usize) {
    fields.iter_mut().for_each(|field| field.reading = field.source.map(|it| (need as u32, it.1 as u16)));
}

/// Whose rights count in a view's query.
pub fn through(view: &View) -> Option<Id> {
    (!view.is_set("security_invoker")).then_some(view.id)
}

impl<'a> Binder<'a> {
    /// Returns its place. A view's owner lends its rights on relations, and not those on functions.
    pub(super) fn need(&mut self, object: Id, kind: Kind, privileges: Allowed) -> usize {
        let through = self.through.filter(|_| kind == Kind::Table);
        self.demands.needs.push(Need { through, ..Need::new(object, kind, privileges) });
        self.demands.needs.len() - 1
    }

    /// For a name that has been found in this schema. Those in a stored definition were found when it was made.
    pub(super) fn need_schema(&mut self, schema: Id) {
        let is_known = || self.demands.needs.iter().any(|need| need.object == schema);
        if (self.stored.is_none() || self.is_in_function || self.view_sources.is_empty() && self.is_filling)
            && Some(schema) != self.temporary
            && !is_known()
        {
            self.need(schema, Kind::Schema, Allowed::USAGE);
        }
    }

    pub(super) fn need_function(&mut self, function: &crate::objects::Defined) {
        self.need_schema(function.schema);
        self.need(function.id, Kind::Function, Allowed::EXECUTE);
    }

    pub(super) fn note_reading(&mut self, field: &Field) {
        if let Some((need, column)) = field.reading {
            self.demands.needs[need as usize].add(Allowed::SELECT, [column]);
        }
    }

    /// What a write needs, once all that it reads of its target is known. The owner of each view needs the same of the
    /// relation beneath.
    pub(super) fn need_for_write(&mut self, target: &Target<'a>, kind: &WriteKind) {
        let inserted = Vec::from_iter(std::mem::take(&mut self.inserted));
        let (insert, delete) = ((Allowed::INSERT, &inserted[..]), (Allowed::DELETE, &[][..]));
        let changes = match kind {
            WriteKind::Insert(_, clause) => {
                let update = clause.iter().flat_map(|it| &it.update);
                [insert]
                    .into_iter()
                    .chain(update.map(|it| (Allowed::UPDATE, &it.assignment.columns[..])))
                    .collect()
            }
            WriteKind::Update(_, _, assignment) => vec![(Allowed::UPDATE, &assignment.columns[..])],
            WriteKind::Delete(..) => vec![delete],
            WriteKind::Merge(_, _, clauses) => {
                Vec::from_iter(clauses.iter().filter_map(|it| match &it.then {
                    Then::Insert(_) => Some(insert),
                    Then::Update(_, assignment) => Some((Allowed::UPDATE, &assignment.columns[..])),
                    Then::Delete => Some(delete),
                    Then::Nothing => None,
                }))
            }
        };
        // A MERGE that does nothing still learns which rows there are.
        if changes.is_empty() {
            self.demands.needs[target.need].add(Allowed::SELECT, []);
        }
        for &(privilege, positions) in &changes {
            self.demands.needs[target.need].add(privilege, target.numbers(positions));
        }
        let privileges = self.demands.needs[target.need].privileges;
        let beneath = [target.table.id].into_iter().chain(target.views().map(|view| view.id));
        for (view, object) in target.views().zip(beneath) {
            let mut need = Need { through: through(view), ..Need::new(object, Kind::Table, privileges) };
            let used =
                Vec::from_iter(view.uses.iter().filter(|it| it.relation == object).flat_map(|it| it.column));
            let reading = privileges.contains(Allowed::SELECT).then_some((Allowed::SELECT, &used[..]));
            for (privilege, positions) in changes.iter().copied().chain(reading) {
                let positions = if object == target.table.id { positions } else { &used };
                need.add(privilege, positions.iter().map(|&at| at as u16 + 1));
            }
            self.demands.needs.push(need);
        }
    }

    /// A lock keeps writers waiting, so it takes the right to change rows.
    pub(super) fn need_for_lock(&mut self, upkeep: &Upkeep) {
        let Some((mode, _)) = upkeep.lock else { return };
        let any = match mode {
            Mode::AccessShare => Allowed::SELECT,
            Mode::RowExclusive => Allowed::INSERT | Allowed::UPDATE | Allowed::DELETE | Allowed::TRUNCATE,
            _ => Allowed::UPDATE | Allowed::DELETE | Allowed::TRUNCATE,
        };
        let (mut pending, mut seen) = (Vec::new(), std::collections::BTreeSet::new());
        for (name, _) in &upkeep.targets {
            if let Some(relation) = self.catalog.find(name, &self.path) {
                self.need_schema(relation.schema());
                pending.push((relation.id(), None));
            }
        }
        while let Some((object, owner)) = pending.pop() {
            let Some(relation) = self.catalog.find_id(object).filter(|_| seen.insert((object, owner))) else {
                continue;
            };
            account::charge(1);
            if let Relation::View(view) = relation {
                pending.extend(view.uses.iter().map(|it| (it.relation, through(view))));
            }
            if let Relation::View(_) | Relation::Table(_) = relation {
                self.demands.needs.push(Need {
                    through: owner,
                    takes_any: true,
                    ..Need::new(object, Kind::Table, any)
                });
            }
        }
    }

    /// Nothing compares the needs of a definition's SQL with anybody's rights. So where that has come to read tables,
    /// with the needs after the `earlier` ones, it asks as it runs.
    pub(super) fn asking_first(&self, mut value: Typed, earlier: usize) -> Result<Typed> {
        let needs = self.demands.needs[earlier..].iter().filter(|need| need.kind == Kind::Table);
        for need in needs.filter(|_| self.authority.is_none()) {
            account::spend_on(value.sql.len())?;
            let (object, view) = (need.object, need.through.unwrap_or(0));
            value.sql = format!(
                "(CASE WHEN {}('pg_sees_whole', {object}, {view}) THEN {} END)",
                names::BUILTIN,
                value.sql
            );
        }
        Ok(value)
    }
}
