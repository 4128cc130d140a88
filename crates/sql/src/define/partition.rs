//! Making a table partitioned, and attaching and detaching its partitions.

use std::{mem::discriminant, ops::ControlFlow};

use catalog::partition::{Bound, Edge, Router, Strategy};
use values::{Result, SqlError, SqlState, Type, Value, fail};

use super::{
    Definer, STORED,
    tree::{Alteration, ColumnChange, Operation, Rule, WrittenBound},
};
use crate::{
    bind::finish,
    catalog::{Check, Fill, Id, Table},
    run::Inputs,
    sqlite::layout,
    syntax::{refuse, refuse_any},
};

/// A row passes through each level on the stack.
const MAX_LEVELS: usize = 8;

impl Definer<'_> {
    /// A table, and unless the statement says ONLY, all below it.
    pub(super) fn with_partitions(&self, id: Id) -> Vec<Id> {
        let all = self.catalog.downwards(self.catalog.table(id)).into_iter().map(|table| table.id);
        all.take(if self.is_only { 1 } else { usize::MAX }).collect()
    }

    pub(super) fn partition_by(&mut self, id: Id, strategy: Strategy, names: &[String]) -> Result<()> {
        use Type::*;
        let table = self.catalog.table(id);
        if strategy == Strategy::List && names.len() > 1 {
            fail!(
                INVALID_OBJECT_DEFINITION,
                "cannot use \"list\" partition strategy with more than one column"
            );
        } else if !table.parameters.is_empty() {
            fail!(INVALID_PARAMETER, "a partitioned table takes no storage parameters");
        }
        super::index::check_width(names.len())?;
        refuse_any(&[(self.catalog.is_temporary(table.schema), "a partitioned table in pg_temp")])?;
        let columns = table.positions(names)?;
        if columns.iter().any(|&at| matches!(table.columns[at].fill, Fill::Generated(_))) {
            fail!(INVALID_OBJECT_DEFINITION, "cannot use generated column in partition key");
        }
        let is_fit = |ty: &Type| match strategy {
            Strategy::Hash => matches!(
                ty,
                Int2 | Int4 | Int8 | Date | Timestamp | Timestamptz | Text | Varchar | Bytea | Uuid
            ),
            Strategy::List if matches!(ty, Enum(_)) => true,
            _ => ty.is_ordered() && ty.defined_oid().is_none(),
        };
        if let Some(ty) = columns.iter().map(|&at| table.columns[at].ty).find(|ty| !is_fit(ty)) {
            return refuse(format_args!("this kind of partition key of type {ty}"));
        }
        self.catalog.table_mut(id).partitioning.key = Some((strategy, columns));
        Ok(())
    }

    pub(super) fn inherit_columns(&mut self, id: Id, parent: Id) {
        let mut columns = self.catalog.table(parent).columns.clone();
        columns
            .iter_mut()
            .filter(|it| matches!(it.fill, Fill::Identity { .. }))
            .for_each(|it| it.fill = Fill::Null);
        self.catalog.table_mut(id).columns = columns;
    }

    pub(super) fn attach(&mut self, parent: Id, id: Id, written: &WrittenBound) -> Result<()> {
        let (above, table) = (self.catalog.table(parent), self.catalog.table(id));
        let bound = self.bound(above, written)?;
        if table.parent().is_some() {
            fail!(WRONG_OBJECT_TYPE, "\"{}\" is already a partition", table.name);
        } else if self.catalog.upwards(above).any(|it| it.id == id) {
            fail!(DUPLICATE_TABLE, "circular inheritance not allowed");
        } else if self.catalog.is_temporary(table.schema) {
            fail!(
                WRONG_OBJECT_TYPE,
                "cannot make a temporary relation a partition of permanent relation \"{}\"",
                above.name
            );
        }
        let is_referred_to = |it: &&Table| above.foreign_keys.iter().any(|key| key.parent == it.id);
        if self.catalog.downwards(table).iter().any(is_referred_to) {
            let what = "making a table a partition of one whose foreign key refers to it";
            return Err(SqlError::unsupported(what, "Drop that key first."));
        }
        check_columns(above, table)?;
        if let Some(check) = above.checks.iter().find(|check| !table.has_constraint(&check.name)) {
            fail!(DATATYPE_MISMATCH, "child table is missing constraint \"{}\"", check.name);
        }
        let mut router = Router::new(above, self.catalog.partitions(parent))?;
        self.check_room(&router, table, &bound)?;
        router.bounds.push((id, bound.clone()));
        for holder in [id].into_iter().chain(router.default_partition().filter(|it| *it != id)) {
            self.check_rows(&router, holder)?;
        }
        let spell = |at: usize, value: &Value| {
            Ok((!value.is_null()).then(|| router.key[at].1.to_text(value, &Default::default())))
        };
        self.catalog.table_mut(id).partitioning.parent = Some((parent, bound.map(spell)?));
        self.publish_row_security()?;
        let below = self.catalog.downwards(self.catalog.table(id));
        if below.iter().any(|table| self.catalog.upwards(table).count() > MAX_LEVELS) {
            fail!(LIMIT_EXCEEDED, "partitions can be at most {MAX_LEVELS} levels deep");
        }
        self.is_only = false;
        self.inherit(id, true)
    }

    fn bound(&self, parent: &Table, written: &WrittenBound) -> Result<Bound<Value>> {
        let Some((strategy, key)) = &parent.partitioning.key else {
            fail!(INVALID_OBJECT_DEFINITION, "table \"{}\" is not partitioned", parent.name);
        };
        let is_sound = |edges: &Vec<Edge<_>>| {
            let follows = |[one, next]: &[Edge<_>; 2]| {
                matches!(one, Edge::At(_)) || discriminant(one) == discriminant(next)
            };
            edges.array_windows().all(follows)
        };
        match (written, strategy) {
            (Bound::Between(from, to), Strategy::Range) if [from.len(), to.len()] == [key.len(); 2] => {
                if !is_sound(from) || !is_sound(to) {
                    fail!(DATATYPE_MISMATCH, "every bound following MINVALUE or MAXVALUE must be the same");
                }
            }
            (Bound::In(_), Strategy::List) | (Bound::Hash { .. }, Strategy::Hash) => {}
            (Bound::Default, Strategy::List | Strategy::Range) => {}
            _ => fail!(
                INVALID_TABLE_DEFINITION,
                "invalid bound specification for a {} partition",
                strategy.name().to_lowercase()
            ),
        }
        written.map(|at, expr| {
            let mut column = parent.columns[key[at]].clone();
            column.fill = self.default(expr, &column)?;
            let mut binder = self.binder();
            let value = binder.fill(&column).or_else(|error| match error.state {
                SqlState::UNDEFINED_COLUMN | SqlState::UNDEFINED_TABLE => {
                    refuse("a column in a partition bound")
                }
                _ => Err(error),
            })?;
            self.authorize_calls(&binder)?;
            match self.runner.value(&value.into_scalar(), Inputs::default())? {
                Value::Null if *strategy == Strategy::Range => {
                    fail!(INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound")
                }
                value => Ok(value),
            }
        })
    }

    fn check_room(&self, router: &Router, table: &Table, bound: &Bound<Value>) -> Result<()> {
        let name = &table.name;
        let is_uneven = |(_, other): &(Id, Bound<Value>)| match (bound, other) {
            (Bound::Hash { modulus, remainder: _ }, Bound::Hash { modulus: other, remainder: _ }) => {
                modulus.max(other) % modulus.min(other) != 0
            }
            _ => false,
        };
        if matches!(bound, Bound::Between(from, to) if !router.is_below(from, to)) {
            fail!(INVALID_OBJECT_DEFINITION, "empty range bound specified for partition \"{name}\"");
        } else if router.bounds.iter().any(is_uneven) {
            fail!(
                INVALID_OBJECT_DEFINITION,
                "every hash partition modulus must be a factor of the next larger modulus"
            );
        } else if let Some(other) = router.overlapping(bound) {
            fail!(
                INVALID_OBJECT_DEFINITION,
                "partition \"{name}\" would overlap partition \"{}\"",
                self.catalog.table(other).name
            );
        }
        Ok(())
    }

    /// Fails unless each row of this partition would be routed to it.
    fn check_rows(&self, router: &Router, id: Id) -> Result<()> {
        for table in self.catalog.downwards(self.catalog.table(id)) {
            let column = |at| {
                if router.key.iter().any(|(own, _)| *own == at) {
                    STORED.value(table, at).sql
                } else {
                    "NULL".into()
                }
            };
            let columns = Vec::from_iter((0..table.columns.len()).map(column));
            let query = finish(&format!("SELECT {} FROM {} t", columns.join(", "), layout::table(table)));
            self.runner.each(
                &query,
                Inputs::default(),
                &layout::row_types(table)[..columns.len()],
                |row| {
                    if router.route(row) == Some(id) {
                        return Ok(ControlFlow::Continue(()));
                    }
                    let message = format!(
                        "partition constraint of relation \"{}\" is violated by some row",
                        table.name
                    );
                    Err(SqlError::new(SqlState::CHECK_VIOLATION, message).with_table(&table.name))
                },
            )?;
        }
        Ok(())
    }

    /// The partition keeps its indexes and constraints, but not its parent's triggers.
    pub(super) fn detach(&mut self, parent: Id, id: Id) -> Result<()> {
        let above = self.catalog.table(parent);
        if self.catalog.partitions(parent).all(|table| table.id != id) {
            fail!(UNDEFINED_TABLE, "relation is not a partition of relation \"{}\"", above.name);
        }
        self.check_not_in_use(id, "ALTER TABLE")?;
        let table = self.catalog.table_mut(id);
        let inherited = std::mem::take(&mut table.partitioning.inherited);
        table.triggers.retain(|trigger| inherited.iter().all(|(own, _)| *own != trigger.id));
        table.partitioning.parent = None;
        inherited.into_iter().for_each(|(own, _)| self.note_reattached(id, own));
        Ok(())
    }

    /// A partition's columns change only together with its parent's.
    pub(super) fn check_alterable(&self, table: &Table, alteration: &Alteration) -> Result<()> {
        use {ColumnChange::*, Operation::*};
        let parent = table.parent().map(|id| self.catalog.table(id));
        let left_out = || self.catalog.partitions(table.id).filter(|_| self.is_only);
        let is_apart = parent.is_some() || left_out().next().is_some();
        let apart = || {
            fail!(
                INVALID_TABLE_DEFINITION,
                "this change must be made to a partitioned table together with its partitions"
            )
        };
        let leaves_out_copies = |name: &str, is_concerned: fn(&Check) -> bool| {
            left_out().next().is_some() && table.checks.iter().any(|it| it.name == name && is_concerned(it))
        };
        let operations = match alteration {
            Alteration::RenameConstraint(name, _) if leaves_out_copies(name, |_| true) => return apart(),
            Alteration::RenameColumn(..) if is_apart => return apart(),
            Alteration::RenameConstraint(name, _)
                if table.checks.iter().any(|it| it.name == *name && table.original_of(it.id).is_some()) =>
            {
                return apart();
            }
            Alteration::Table(operations) => operations,
            _ => return Ok(()),
        };
        let is_not_null =
            |table: &Table, name: &str| table.position(name).is_ok_and(|at| table.columns[at].not_null);
        for operation in operations {
            match operation {
                AddColumn { .. } if parent.is_some() => {
                    fail!(WRONG_OBJECT_TYPE, "cannot add column to a partition")
                }
                DropConstraint { name, if_exists: _, cascade: _ } if leaves_out_copies(name, |_| true) => {
                    return apart();
                }
                ValidateConstraint(name) if leaves_out_copies(name, |it| !it.validated) => return apart(),
                AlterConstraint { name, deferrable: _, deferred: _ }
                    if table
                        .foreign_keys
                        .iter()
                        .any(|it| it.name == *name && table.original_of(it.id).is_some()) =>
                {
                    return Err(SqlError::unsupported(
                        "altering an inherited foreign key",
                        "Alter the one that it comes from.",
                    ));
                }
                AdoptIndex { .. } | ClusterOn(_) if table.is_partitioned() => {
                    let what = "USING INDEX or CLUSTER for a partitioned table";
                    return Err(SqlError::unsupported(what, "Do that for each partition."));
                }
                AlterColumn(_, DropExpression { .. }) if left_out().next().is_some() => {
                    return Err(SqlError::unsupported(
                        "DROP EXPRESSION for only a partitioned table",
                        "Leave ONLY out.",
                    ));
                }
                AddColumn { .. } | AlterColumn(_, DropExpression { .. }) if is_apart => return apart(),
                DropColumn { name, if_exists: _, cascade: _ } | AlterColumn(name, Retype { .. }) => {
                    match table.position(name) {
                        Ok(_) if is_apart => return apart(),
                        Ok(at)
                            if self
                                .catalog
                                .downwards(table)
                                .iter()
                                .any(|it| it.partition_key().contains(&at)) =>
                        {
                            fail!(
                                INVALID_TABLE_DEFINITION,
                                "cannot drop or alter column \"{name}\" because it is part of a partition key"
                            )
                        }
                        _ => {}
                    }
                }
                AlterColumn(name, SetNotNull(true)) if left_out().any(|it| !is_not_null(it, name)) => {
                    return apart();
                }
                AlterColumn(name, SetNotNull(false))
                    if left_out().next().is_some() || parent.is_some_and(|it| is_not_null(it, name)) =>
                {
                    return apart();
                }
                AddConstraint(constraint) => match constraint.rule {
                    Rule::Check { .. } if left_out().next().is_some() => return apart(),
                    Rule::Key(ref key)
                        if key.kind == crate::catalog::IndexKind::PrimaryKey
                            && left_out().any(|it| {
                                key.columns
                                    .iter()
                                    .any(|name| it.position(name).is_ok() && !is_not_null(it, name))
                            }) =>
                    {
                        return apart();
                    }
                    Rule::Foreign(_) if table.is_partitioned() && (self.is_only || constraint.not_valid) => {
                        fail!(
                            WRONG_OBJECT_TYPE,
                            "cannot use ONLY or NOT VALID for a foreign key on partitioned table \"{}\"",
                            table.name
                        )
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        Ok(())
    }
}

fn check_columns(parent: &Table, table: &Table) -> Result<()> {
    if let Some((_, extra)) = table.live_columns().find(|(_, column)| parent.position(&column.name).is_err())
    {
        fail!(
            DATATYPE_MISMATCH,
            "table \"{}\" contains column \"{}\" not found in parent \"{}\"",
            table.name,
            extra.name,
            parent.name
        );
    }
    for (_, column) in parent.live_columns() {
        account::spend(parent.columns.len())?;
        let (name, own) = (&column.name, table.position(&column.name).map(|at| &table.columns[at]));
        let Ok(own) = own else { fail!(DATATYPE_MISMATCH, "child table is missing column \"{name}\"") };
        let is_generated = [own, column].iter().any(|it| matches!(it.fill, Fill::Generated(_)));
        if own.declared() != column.declared() {
            fail!(
                DATATYPE_MISMATCH,
                "child table \"{}\" has different type for column \"{name}\"",
                table.name
            );
        } else if column.not_null && !own.not_null {
            fail!(DATATYPE_MISMATCH, "column \"{name}\" in child table must be marked NOT NULL");
        }
        refuse_any(&[(
            (is_generated && own.fill != column.fill) || own.collation != column.collation,
            LAID_OUT,
        )])?;
    }
    let [own, theirs] =
        [table, parent].map(|table| table.columns.iter().map(|column| (&column.name, column.ty)));
    refuse_any(&[(own.ne(theirs), LAID_OUT)])
}

const LAID_OUT: &str = "attaching a table whose columns differ from its parent's in order, collation, generation or those once dropped";
