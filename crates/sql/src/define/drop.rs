//! DROP and TRUNCATE, and what depends on what.

use catalog::trigger::Moment;
use host::Set;
use values::{Result, SqlError, SqlState, fail};

use super::Definer;
use crate::{
    Object,
    across::keys,
    catalog::{Fill, ForeignKey, Id, IndexKind, Name, Part, Relation},
    rights::{Allowed, Kind, Need},
    sqlite::layout,
};

pub fn may_go(cascade: bool, dependent: std::fmt::Arguments) -> Result<()> {
    if cascade {
        return Ok(());
    }
    Err(SqlError::new(
        SqlState::DEPENDENT_OBJECTS,
        format!("cannot drop this because {dependent} depends on it"),
    )
    .with_hint("Use DROP ... CASCADE to drop the dependent objects too."))
}

impl Definer<'_> {
    pub(super) fn drop(
        &mut self,
        kind: Object,
        names: &[Name],
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        let mut doomed = Vec::new();
        for name in names {
            match self.find(name) {
                Some(found) => doomed.push(found.of_kind(kind)?.id()),
                None => {
                    self.check_absent(name)?;
                    let Name { schema, name } = name;
                    match kind {
                        _ if if_exists => {}
                        _ if let Some(Err(error)) = schema.as_ref().map(|it| self.catalog.schema(it)) => {
                            return Err(error);
                        }
                        Object::Index => fail!(UNDEFINED_OBJECT, "index \"{name}\" does not exist"),
                        Object::ForeignTable => {
                            fail!(UNDEFINED_OBJECT, "foreign table \"{name}\" does not exist")
                        }
                        _ => fail!(
                            UNDEFINED_TABLE,
                            "{} \"{name}\" does not exist",
                            kind.keyword().to_lowercase()
                        ),
                    }
                }
            }
        }
        self.drop_relations(doomed, cascade)
    }

    pub(super) fn drop_relations(&mut self, mut doomed: Vec<Id>, cascade: bool) -> Result<()> {
        let parents =
            self.catalog.tables.iter().filter(|table| table.is_partitioned() && doomed.contains(&table.id));
        doomed.extend(Vec::from_iter(parents.flat_map(|table| self.with_partitions(table.id).split_off(1))));
        // Dropping a foreign key forgets its pending checks, so they are looked for first, and reported last.
        let mut pending = Ok(());
        for found in doomed.iter().filter_map(|&id| self.catalog.find_id(id)) {
            match found {
                Relation::Index(_, index) if index.is_constraint() => {
                    fail!(
                        DEPENDENT_OBJECTS,
                        "cannot drop index {0} because constraint {0} requires it",
                        index.name
                    )
                }
                Relation::Table(table) => {
                    pending = pending.and(self.check_not_in_use(table.id, "DROP TABLE"))
                }
                _ => {}
            }
        }
        // Things that go together may depend on each other.
        self.catalog.views.retain(|view| !doomed.contains(&view.id));
        self.check_keys_may_go(|_, key| doomed.contains(&key.parent))?;
        self.drop_foreign_keys(|table, _| doomed.contains(&table), true)?;
        for table in self.catalog.tables.iter_mut().filter(|table| doomed.contains(&table.id)) {
            table.columns.iter_mut().for_each(|column| column.fill = Fill::Null);
            table.checks.clear();
            table.policies.clear();
            table.query = None;
        }
        self.drop_what_names(|part| doomed.contains(&part.relation), cascade)?;
        for id in doomed {
            self.drop_dependents(&|part| part.relation == id, cascade)?;
            match self.catalog.find_id(id) {
                Some(Relation::Table(table)) => {
                    self.delete("DROP TABLE", table)?;
                    self.drop_foreign_keys(|_, key| key.parent == id, cascade)?;
                    self.catalog.tables.retain(|table| table.id != id);
                }
                Some(Relation::Index(table, _)) => self.drop_index(table.id, id, cascade)?,
                Some(Relation::Sequence(_)) => self.drop_sequence(id, cascade)?,
                Some(Relation::View(_)) | None => {}
            }
        }
        self.drop_stray_functions(cascade).and(pending)
    }

    /// Indexes, views and sequences go with other things in many ways, so their comments are swept up after.
    pub(super) fn drop_stray_comments(&mut self) {
        if !self.catalog.comments.is_empty() {
            let relations: Set<_> = self.catalog.relations().map(Relation::id).collect();
            self.catalog.comments.retain(|(part, _)| relations.contains(&part.relation));
        }
        if !self.catalog.constraint_comments.is_empty() {
            let constraints = self.catalog.tables.iter().flat_map(|table| table.constraints());
            let constraints: Set<_> = constraints.map(|(id, _)| id).collect();
            self.catalog.constraint_comments.retain(|(id, _)| constraints.contains(id));
        }
    }

    /// The views, sequences and comments that go with some relation or column.
    pub(super) fn drop_dependents(&mut self, goes: &dyn Fn(&Part) -> bool, cascade: bool) -> Result<()> {
        self.drop_policies(goes, cascade)?;
        let dependent = |catalog: &crate::catalog::Catalog| {
            catalog.queries().find(|view| view.uses.iter().any(goes)).map(|view| (view.id, view.name.clone()))
        };
        while let Some((id, name)) = dependent(&self.catalog) {
            may_go(cascade, format_args!("view {name}"))?;
            self.drop_view(id)?;
        }
        while let Some(sequence) =
            self.catalog.sequences.iter().find(|sequence| sequence.owner.as_ref().is_some_and(goes))
        {
            let id = sequence.id;
            self.drop_dependents(&|part| part.relation == id, cascade)?;
            self.drop_sequence(id, cascade)?;
        }
        self.catalog.comments.retain(|(part, _)| !goes(part));
        Ok(())
    }

    /// A view of either kind, with all that read it.
    fn drop_view(&mut self, id: Id) -> Result<()> {
        let views = Set::from_iter(self.views_over(id));
        account::spend(views.len())?;
        self.catalog.views.retain(|view| !views.contains(&view.id));
        self.drop_policies(&|part| views.contains(&part.relation), true)?;
        let materialized =
            Vec::from_iter(self.catalog.tables.extract_if(.., |table| views.contains(&table.id)));
        for table in materialized {
            self.delete("DROP TABLE", &table)?;
            self.drop_dependents(&|part| part.relation == table.id, true)?;
        }
        Ok(())
    }

    /// CASCADE cannot reach the constraints of other databases, which a [register](keys) stands for.
    fn check_keys_may_go(&self, goes: impl Fn(Id, &ForeignKey) -> bool) -> Result<()> {
        for (table, key) in self.catalog.foreign_keys() {
            if goes(table.id, key) && keys::token_of(table).is_some() && self.any_row(table, "true")? {
                return Err(keys::is_kept());
            }
        }
        Ok(())
    }

    pub(super) fn drop_foreign_keys(
        &mut self,
        goes: impl Fn(Id, &ForeignKey) -> bool,
        cascade: bool,
    ) -> Result<()> {
        for (table, key) in self.catalog.foreign_keys().filter(|(table, key)| goes(table.id, key)) {
            may_go(cascade, format_args!("constraint {} on table {}", key.name, table.name))?;
            self.sqlite(&format!("DELETE FROM {} WHERE foreign_key = {}", layout::DEFERRED, key.id))?;
        }
        for table in &mut self.catalog.tables {
            table.foreign_keys.retain(|key| !goes(table.id, key));
        }
        Ok(())
    }

    pub(super) fn drop_index(&mut self, table: Id, id: Id, cascade: bool) -> Result<()> {
        self.check_keys_may_go(|_, key| key.parent_index == id)?;
        self.drop_foreign_keys(|_, key| key.parent_index == id, cascade)?;
        self.drop_dependents(&|part| part.relation == id, cascade)?;
        let indexes = &mut self.catalog.table_mut(table).indexes;
        let dropped = indexes.extract_if(.., |index| index.id == id).next().expect("the table has the index");
        match dropped.kind {
            IndexKind::PrimaryKey => self.rebuild(table, &[]),
            _ => self.sqlite(&format!("DROP INDEX IF EXISTS {}", layout::index(id))),
        }
    }

    fn drop_sequence(&mut self, id: Id, cascade: bool) -> Result<()> {
        for column in self.catalog.tables.iter_mut().flat_map(|table| &mut table.columns) {
            match column.fill {
                Fill::Serial(own) if own == id => {
                    may_go(cascade, format_args!("the default of column {}", column.name))?
                }
                Fill::Identity { sequence, always: _ } if sequence == id => {
                    may_go(false, format_args!("column {}", column.name))?
                }
                _ => continue,
            }
            column.fill = Fill::Null;
        }
        self.catalog.sequences.retain(|sequence| sequence.id != id);
        self.sqlite(&format!("DELETE FROM {} WHERE id IN ({id}, -{id})", layout::SEQUENCES))
    }

    pub(super) fn truncate(&mut self, names: &[(Name, bool)], restarts: bool, cascade: bool) -> Result<()> {
        let mut tables = Vec::new();
        for (name, is_only) in names {
            let id = self.relation(name)?.of_kind(Object::Table)?.id();
            self.require(&Need::new(id, Kind::Table, Allowed::TRUNCATE))?;
            if *is_only && self.catalog.table(id).is_partitioned() {
                fail!(WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table");
            }
            for id in self.with_partitions(id) {
                self.check_not_in_use(id, "TRUNCATE")?;
                tables.extend((!tables.contains(&id)).then_some(id));
            }
        }
        while let Some((child, _)) = self
            .catalog
            .foreign_keys()
            .find(|(child, key)| tables.contains(&key.parent) && !tables.contains(&child.id))
        {
            if !cascade {
                let message = "cannot truncate a table referenced in a foreign key constraint";
                let hint = format!(
                    "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                    child.name
                );
                return Err(SqlError::new(SqlState::NOT_SUPPORTED, message).with_hint(hint));
            }
            self.require(&Need::new(child.id, Kind::Table, Allowed::TRUNCATE))?;
            self.check_not_in_use(child.id, "TRUNCATE")?;
            tables.push(child.id);
        }
        self.check_keys_may_go(|table, _| tables.contains(&table))?;
        tables.iter().for_each(|&id| self.runner.connection.context().locks.note_truncation(id));
        let fire = |moment| {
            tables.iter().try_for_each(|&id| {
                crate::run::fire_truncation(self.runner.connection, self.catalog.table(id), moment)
            })
        };
        fire(Moment::BEFORE_STATEMENT)?;
        for &id in &tables {
            self.delete("DELETE FROM", self.catalog.table(id))?;
            self.publish_truncation(id, restarts, cascade)?;
        }
        let owned = self
            .catalog
            .sequences
            .iter()
            .filter(|sequence| sequence.owner.is_some_and(|owner| tables.contains(&owner.relation)));
        for sequence in owned.filter(|_| restarts) {
            if !self.actor.privileges.contains(crate::Privileges::TRUNCATE) {
                self.check_owns(sequence.id)?;
            }
            self.restart(sequence, sequence.start)?;
        }
        fire(Moment::AFTER_STATEMENT)
    }
}
