//! What partitions take from their parents: indexes, checks, foreign keys and row triggers.
//!
//! A definition changes only the table that it names. Afterwards each partition is brought into line with its parent,
//! so the many ways in which such things come and go need not know of partitions.

use values::{Result, SqlError, fail};

use super::Definer;
use crate::{
    catalog::{Check, ForeignKey, Id, Index, IndexKind, Relation, Table},
    sqlite::layout,
    syntax::refuse_any,
};

/// Whether one index can stand for the other, in tables of the same columns.
fn is_like(own: &Index, original: &Index) -> bool {
    let traits = |it: &Index| {
        (it.method, it.is_unique(), it.nulls_are_equal, it.deferral, it.kind == IndexKind::Exclusion)
    };
    (&own.keys, &own.predicate, &own.include, traits(own))
        == (&original.keys, &original.predicate, &original.include, traits(original))
        && (own.kind == original.kind || !original.is_constraint())
}

fn refers_alike(own: &ForeignKey, original: &ForeignKey) -> bool {
    let traits = |it: &ForeignKey| {
        (it.parent, it.match_full, it.on_delete, it.on_update, it.deferrable, it.deferred, it.validated)
    };
    (&own.columns, &own.parent_columns, traits(own))
        == (&original.columns, &original.parent_columns, traits(original))
}

fn heritable(table: &Table) -> impl Iterator<Item = Id> {
    let triggers = table.triggers.iter().filter(|it| it.moment.is_per_row).map(|it| it.id);
    table.indexes.iter().map(|it| it.id).chain(table.constraints().map(|(id, _)| id)).chain(triggers)
}

impl Definer<'_> {
    pub(super) fn settle_partitions(&mut self) -> Result<()> {
        // Only the table that a statement names is worked on in slices.
        if self.slice.take().is_some() && self.headway.get() != super::online::Headway::Done {
            return Ok(());
        }
        let roots =
            self.catalog.tables.iter().filter(|table| table.is_partitioned() && table.parent().is_none());
        let tables =
            Vec::from_iter(roots.flat_map(|root| self.catalog.downwards(root)).map(|table| table.id));
        for &id in &tables {
            self.inherit(id, false)?;
            if self.catalog.table(id).is_partitioned() {
                self.check_partitioned(self.catalog.table(id))?;
            }
        }
        tables.into_iter().rev().for_each(|id| self.pass_up_incomplete(id));
        Ok(())
    }

    /// An index is incomplete if one that it has adopted is.
    fn pass_up_incomplete(&mut self, id: Id) {
        let table = self.catalog.table(id);
        let originals =
            Vec::from_iter(table.partitioning.incomplete.iter().filter_map(|&own| table.original_of(own)));
        let Some(parent) = table.parent() else { return };
        for original in originals {
            let incomplete = &mut self.catalog.table_mut(parent).partitioning.incomplete;
            incomplete.extend((!incomplete.contains(&original)).then_some(original));
        }
    }

    /// Each partition keeps its constraints by itself, so none may concern rows of two.
    fn check_partitioned(&self, table: &Table) -> Result<()> {
        let has_key = |index: &Index| {
            table
                .partition_key()
                .iter()
                .all(|&at| index.keys.iter().any(|key| key.term == crate::catalog::Term::Column(at)))
        };
        if !table.indexes.iter().filter(|index| index.is_unique()).all(has_key) {
            return Err(SqlError::unsupported(
                "a unique constraint on a partitioned table without all its partitioning columns",
                "Add them to the constraint.",
            ));
        } else if table.checks.iter().any(|check| check.no_inherit) {
            fail!(
                INVALID_TABLE_DEFINITION,
                "cannot add NO INHERIT constraint to partitioned table \"{}\"",
                table.name
            );
        }
        if let [at] = *table.partition_key()
            && let ty @ values::Type::Enum(_) = table.columns[at].ty
        {
            let is_label =
                |_, label: &Option<String>| self.catalog.finish_reading(ty, &mut label.clone().into());
            let mut bounds = self.catalog.partitions(table.id).flat_map(|it| &it.partitioning.parent);
            refuse_any(&[(
                bounds.any(|(_, bound)| bound.map(is_label).is_err()),
                "renaming a label that a partition's bound has",
            )])?;
        }
        refuse_any(&[
            (
                table.indexes.iter().any(|it| it.kind == IndexKind::Exclusion),
                "an exclusion constraint on a partitioned table",
            ),
            (table.triggers.iter().any(|it| it.has_transitions()), "REFERENCING on a partitioned table"),
            (
                table.partition_key().iter().any(|&at| table.columns[at].dropped),
                "dropping the type of a partition key",
            ),
            (table.indexes.iter().any(|it| it.is_clustered), "clustering a partitioned table"),
        ])
    }

    /// A table that `is_new` as a partition also gets the indexes that the others have yet to attach.
    pub(super) fn inherit(&mut self, id: Id, is_new: bool) -> Result<()> {
        let Some(parent) = self.catalog.table(id).parent().map(|it| self.catalog.table(it).clone()) else {
            return Ok(());
        };
        account::spend(10 * parent.columns.len() + self.catalog.tables.len())?;
        for (own, original) in self.catalog.table(id).partitioning.inherited.clone() {
            if heritable(&parent).all(|it| it != original) {
                self.disinherit(id, own)?;
            } else if heritable(self.catalog.table(id)).all(|it| it != own) {
                match parent.constraints().find(|(it, _)| *it == original) {
                    Some((_, name)) => {
                        fail!(INVALID_TABLE_DEFINITION, "cannot drop inherited constraint \"{name}\"")
                    }
                    None => fail!(
                        DEPENDENT_OBJECTS,
                        "cannot drop this because partitioned table {} requires it",
                        parent.name
                    ),
                }
            }
        }
        parent.checks.iter().try_for_each(|check| self.inherit_check(id, check))?;
        for index in &parent.indexes {
            if self.catalog.table(id).copy_of(index.id).is_some()
                || (!is_new && parent.partitioning.incomplete.contains(&index.id))
            {
                continue;
            } else if self.is_only {
                self.catalog.table_mut(parent.id).partitioning.incomplete.push(index.id);
            } else {
                self.inherit_index(id, index, is_new)?;
            }
        }
        parent.foreign_keys.iter().try_for_each(|key| self.inherit_foreign_key(id, key))?;
        parent
            .triggers
            .iter()
            .filter(|it| it.moment.is_per_row)
            .try_for_each(|it| self.inherit_trigger(id, it))
    }

    fn link(&mut self, id: Id, own: Id, original: Id) {
        let inherited = &mut self.catalog.table_mut(id).partitioning.inherited;
        inherited.extend((!inherited.contains(&(own, original))).then_some((own, original)));
    }

    /// Links an index or a foreign key that the table has already.
    fn adopt_key(&mut self, id: Id, own: Id, original: Id) {
        if self.catalog.table(id).original_of(own).is_none() {
            self.note_reattached(id, own);
        }
        self.link(id, own, original);
    }

    /// For a key that is being attached or detached. One that has been both is as it was made.
    pub(super) fn note_reattached(&mut self, id: Id, key: Id) {
        let table = self.catalog.table_mut(id);
        let is_key = table.indexes.iter().any(|it| it.id == key && it.is_constraint())
            || table.foreign_keys.iter().any(|it| it.id == key);
        let reattached = &mut table.partitioning.reattached;
        if reattached.contains(&key) {
            reattached.retain(|&it| it != key);
        } else if is_key && pages::active_format() >= 14 {
            reattached.push(key);
        }
    }

    fn disinherit(&mut self, id: Id, own: Id) -> Result<()> {
        let table = self.catalog.table_mut(id);
        table.partitioning.inherited.retain(|(it, _)| *it != own);
        table.triggers.retain(|trigger| trigger.id != own);
        let constraint = table.constraints().find(|(it, _)| *it == own).map(|(_, name)| name.to_owned());
        match constraint {
            Some(name) => self.drop_constraint(id, &name, false),
            None if table.indexes.iter().any(|index| index.id == own) => self.drop_index(id, own, false),
            None => Ok(()),
        }
    }

    pub(super) fn inherit_check(&mut self, id: Id, original: &Check) -> Result<()> {
        let table = self.catalog.table(id);
        let is_it =
            |own: &Check| table.copy_of(original.id).map_or(own.name == original.name, |copy| own.id == copy);
        let at = match table.checks.iter().position(is_it) {
            Some(at) => at,
            None => {
                super::constraint::check_constraint_name(table, &original.name)?;
                let copy = Check { id: self.catalog.new_id(), validated: false, ..original.clone() };
                self.catalog.table_mut(id).checks.push(copy);
                self.catalog.table(id).checks.len() - 1
            }
        };
        let table = self.catalog.table(id);
        let meaning = |check: &Check| {
            self.binder().stored_condition(&check.condition, table, super::STORED).map(|it| it.sql)
        };
        if table.copy_of(original.id).is_none() && meaning(&table.checks[at])? != meaning(original)? {
            fail!(
                DATATYPE_MISMATCH,
                "child table \"{}\" has different definition for check constraint \"{}\"",
                table.name,
                original.name
            );
        }
        self.link(id, table.checks[at].id, original.id);
        let own = &mut self.catalog.table_mut(id).checks[at];
        own.name.clone_from(&original.name);
        if original.validated && !own.validated { self.validate(id, &original.name) } else { Ok(()) }
    }

    fn inherit_index(&mut self, id: Id, original: &Index, is_new: bool) -> Result<()> {
        let table = self.catalog.table(id);
        // A new partition must not spoil a complete index, and a unique one must hold at once.
        let takes_incomplete = !is_new && !original.is_unique();
        let is_free = |own: &Index| {
            table.original_of(own.id).is_none()
                && (takes_incomplete || !table.partitioning.incomplete.contains(&own.id))
        };
        if let Some(own) = table.indexes.iter().find(|own| is_free(own) && is_like(own, original)) {
            self.adopt_key(id, own.id, original.id);
            return Ok(());
        }
        let mut copy = Index { id: self.catalog.new_id(), ..original.clone() };
        self.name_copy(id, &mut copy)?;
        self.link(id, copy.id, original.id);
        self.catalog.table_mut(id).indexes.push(copy.clone());
        if copy.kind != IndexKind::PrimaryKey {
            return self.store_index(self.catalog.table(id), &copy);
        }
        for at in layout::locator(self.catalog.table(id)) {
            self.validate_not_null(self.catalog.table(id), at)?;
            self.catalog.table_mut(id).columns[at].not_null = true;
        }
        self.rebuild(id, &[])
    }

    fn inherit_foreign_key(&mut self, id: Id, original: &ForeignKey) -> Result<()> {
        let table = self.catalog.table(id);
        let like = || {
            table
                .foreign_keys
                .iter()
                .find(|own| table.original_of(own.id).is_none() && refers_alike(own, original))
        };
        if let Some(own) = table.copy_of(original.id).or_else(|| like().map(|own| own.id)) {
            for key in self.catalog.table_mut(id).foreign_keys.iter_mut().filter(|key| key.id == own) {
                (key.deferrable, key.deferred) = (original.deferrable, original.deferred);
            }
            self.adopt_key(id, own, original.id);
            return Ok(());
        }
        let name = match table.has_constraint(&original.name) {
            true => super::invent(&table.name, &table.names(&original.columns), "fkey", |it| {
                table.has_constraint(it)
            }),
            false => original.name.clone(),
        };
        let copy = ForeignKey { id: self.catalog.new_id(), name: name.clone(), ..original.clone() };
        self.link(id, copy.id, original.id);
        self.catalog.table_mut(id).foreign_keys.push(copy);
        self.validate(id, &name)
    }

    fn inherit_trigger(&mut self, id: Id, original: &catalog::trigger::Trigger) -> Result<()> {
        let own = self.catalog.table(id).copy_of(original.id).unwrap_or_else(|| self.catalog.new_id());
        self.link(id, own, original.id);
        let (table, mut copy) = (self.catalog.table_mut(id), original.clone());
        (copy.id, copy.comment) = (own, None);
        if let Some(old) = table.triggers.extract_if(.., |it| it.id == own).next() {
            (copy.enabled, copy.comment) = (old.enabled, old.comment);
        }
        match table.triggers.binary_search_by(|it| it.name.cmp(&copy.name)) {
            Ok(_) => fail!(
                DUPLICATE_OBJECT,
                "trigger \"{}\" for relation \"{}\" already exists",
                copy.name,
                table.name
            ),
            Err(at) => table.triggers.insert(at, copy),
        }
        Ok(())
    }

    pub(super) fn attach_index(&mut self, original: Id, own: Id) -> Result<()> {
        let [Some(Relation::Index(parent, original)), Some(Relation::Index(table, own))] =
            [original, own].map(|id| self.catalog.find_id(id))
        else {
            fail!(INVALID_OBJECT_DEFINITION, "only an index can be attached to an index");
        };
        let is_taken = table.copy_of(original.id).is_some_and(|it| it != own.id);
        if !parent.is_partitioned() {
            fail!(WRONG_OBJECT_TYPE, "\"{}\" is not a partitioned index", original.name);
        } else if table.parent() != Some(parent.id)
            || is_taken
            || table.original_of(own.id).is_some_and(|it| it != original.id)
        {
            fail!(
                WRONG_OBJECT_STATE,
                "cannot attach index \"{}\" as a partition of index \"{}\"",
                own.name,
                original.name
            );
        } else if !is_like(own, original) {
            fail!(
                INVALID_OBJECT_DEFINITION,
                "the definitions of indexes \"{}\" and \"{}\" do not match",
                own.name,
                original.name
            );
        }
        let mut next = Some((parent.id, original.id));
        self.adopt_key(table.id, own.id, original.id);
        // That may complete the index, and so its own parent's.
        while let Some((id, index)) = next
            && self
                .catalog
                .partitions(id)
                .all(|it| it.copy_of(index).is_some_and(|own| !it.partitioning.incomplete.contains(&own)))
        {
            let table = self.catalog.table_mut(id);
            table.partitioning.incomplete.retain(|it| *it != index);
            next = table.parent().zip(table.original_of(index));
        }
        Ok(())
    }
}
