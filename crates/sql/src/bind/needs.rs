//! Noting the privileges that a statement needs, as its names are resolved.

use catalog::{Fill, Id, Relation, Table, View};
use values::Result;

use super::{Binder, Field, STORED, Typed, target::Target};
use crate::{
    Command,
    across::keys,
    define::tree::Upkeep,
    locks::Mode,
    plan::{Then, WriteKind},
    rights::{Allowed, Kind, Need, is_ledger, ledger_denied},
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
        let (host, is_named) = (self.host, self.is_statements_text());
        self.demands.uses_temporary |= kind == Kind::Table
            && self.temporary.is_some()
            && self.catalog.find_id(object).map(Relation::schema) == self.temporary;
        self.demands.needs.push(Need { through, host, is_named, ..Need::new(object, kind, privileges) });
        self.demands.needs.len() - 1
    }

    fn is_statements_text(&self) -> bool {
        !self.is_stored_text() && !self.variables.is_some_and(|it| it.variables.is_of_definition)
    }

    pub(super) fn note_cast(&mut self, domain: Option<Id>) {
        let named = domain.filter(|_| self.is_statements_text());
        self.demands.named_domains.extend(named);
    }

    /// For a name that has been found in this schema. Those in a stored definition were found when it was made.
    pub(super) fn need_schema(&mut self, schema: Id) {
        // Without a role, each call [asks](Binder::asking_first) for its own.
        let is_known =
            || self.authority.is_some() && self.demands.needs.iter().any(|need| need.object == schema);
        if (self.is_in_function
            || self.stored.is_none() && !self.variables.is_some_and(|it| it.variables.is_of_definition))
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
    pub(super) fn need_for_write(&mut self, target: &Target<'a>, kind: &WriteKind) -> Result<()> {
        if is_ledger(self.catalog, target.table) {
            // A merchant's view may stand where the platform expects a table.
            if target.views().next().is_some() {
                return Err(ledger_denied());
            }
            self.demands.writes_ledger = true;
        }
        self.demands.writes_keys |=
            keys::is_stand_in(self.catalog, target.table) || keys::token_of(target.table).is_some();
        self.demands.may_meet_policies = self.catalog.tables.iter().any(|it| it.has_row_security)
            && self.catalog.defined.iter().any(|it| it.as_function().is_some());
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
            match privilege {
                Allowed::INSERT => self.need_for_rules(target.table, None),
                Allowed::UPDATE => self.need_for_rules(target.table, Some(positions)),
                _ => {}
            }
        }
        let privileges = self.demands.needs[target.need].privileges;
        let beneath = [target.table.id].into_iter().chain(target.views().map(|view| view.id));
        for (view, object) in target.views().zip(beneath) {
            let mut need = Need {
                through: through(view),
                host: through(view),
                ..Need::new(object, Kind::Table, privileges)
            };
            let used =
                Vec::from_iter(view.uses.iter().filter(|it| it.relation == object).flat_map(|it| it.column));
            let reading = privileges.contains(Allowed::SELECT).then_some((Allowed::SELECT, &used[..]));
            for (privilege, positions) in changes.iter().copied().chain(reading) {
                let positions = if object == target.table.id { positions } else { &used };
                need.add(privilege, positions.iter().map(|&at| at as u16 + 1));
            }
            self.demands.needs.push(need);
        }
        Ok(())
    }

    /// What a table's checks, generated columns and indexes call for a new row, or for one in which some columns are set.
    fn need_for_rules(&mut self, table: &Table, set: Option<&[usize]>) {
        if !self.catalog.defined.iter().any(|object| object.as_function().is_some()) {
            return;
        }
        let generated = table.live_columns().filter_map(|(_, column)| match &column.fill {
            Fill::Generated(expression) => Some(expression),
            _ => None,
        });
        let stale = (generated.chain(table.indexes.iter().flat_map(|index| index.expressions())))
            .filter(|expression| set.is_none_or(|set| expression.columns.iter().any(|at| set.contains(at))));
        let mut binder = Binder { path: self.path.clone(), ..Binder::for_definition(self.catalog, true) };
        // The table's writer binds them again, and reports any error.
        stale
            .chain(table.checks.iter().map(|check| &check.condition))
            .for_each(|it| drop(binder.stored(it, table, STORED)));
        self.demands.needs.extend(binder.demands.needs.into_iter().filter(|need| need.kind != Kind::Table));
    }

    pub(super) fn need_for_upkeep(&mut self, upkeep: &Upkeep) {
        let targets =
            Vec::from_iter(upkeep.targets.iter().filter_map(|(name, _)| self.catalog.find(name, &self.path)));
        for &relation in &targets {
            self.need_schema(relation.schema());
            if upkeep.command == Command::Reindex {
                let whole = if let Relation::Index(table, _) = relation { table.id } else { relation.id() };
                self.demands
                    .needs
                    .push(Need { takes_owner: true, ..Need::new(whole, Kind::Table, Allowed::empty()) });
            }
        }
        upkeep.lock.into_iter().for_each(|(mode, _)| self.need_for_lock(&targets, mode));
    }

    /// A lock keeps writers waiting, so it takes the right to change rows.
    fn need_for_lock(&mut self, targets: &[Relation], mode: Mode) {
        let any = match mode {
            Mode::AccessShare => Allowed::SELECT,
            Mode::RowExclusive => Allowed::INSERT | Allowed::UPDATE | Allowed::DELETE | Allowed::TRUNCATE,
            _ => Allowed::UPDATE | Allowed::DELETE | Allowed::TRUNCATE,
        };
        let mut pending = Vec::from_iter(targets.iter().map(|relation| (relation.id(), None)));
        let mut seen = std::collections::BTreeSet::new();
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

    /// Nothing compares the needs of a definition's SQL with anybody's rights. So where that has come to read tables or to
    /// call stored code, with the needs after the `earlier` ones, it asks as it runs. Anything else may be in an index.
    pub(super) fn asking_first(&self, mut value: Typed, earlier: usize) -> Result<Typed> {
        let needs = &self.demands.needs[earlier..];
        let is_interpreted = |need: &Need| {
            let function = self.catalog.object(need.object).and_then(|object| object.as_function());
            function.is_some_and(|it| it.is_interpreted()) && value.sql.contains(names::STORED)
        };
        if self.authority.is_some()
            || !needs.iter().any(|need| need.kind == Kind::Table || is_interpreted(need))
        {
            return Ok(value);
        }
        value.direct = None;
        for need in needs.iter().filter(|need| need.kind != Kind::Sequence) {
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
