//! The locks that PostgreSQL takes for a definition, for `pg_locks` to show. [Those that keep others waiting](crate::locks)
//! follow from what it does to the catalog.

use catalog::{Id, Name, Relation};

use super::{
    Definer,
    tree::{Alteration, ColumnChange, Definition, Operation, Rule, TriggerChange},
};
use crate::{Object, locks::Mode};

fn mode_of(operation: &Operation) -> Mode {
    match operation {
        Operation::ValidateConstraint(_)
        | Operation::SetParameters(_)
        | Operation::ResetParameters(_)
        | Operation::ClusterOn(_)
        | Operation::AlterColumn(_, ColumnChange::SetStatistics(_)) => Mode::ShareUpdateExclusive,
        Operation::AddConstraint(constraint) if matches!(constraint.rule, Rule::Foreign(_)) => {
            Mode::ShareRowExclusive
        }
        Operation::IgnoreForeignKeys(_) | Operation::SwitchTriggers(..) => Mode::ShareRowExclusive,
        _ => Mode::AccessExclusive,
    }
}

impl Definer<'_> {
    /// Comes before the definition. Any other relation that it changes is shown as ACCESS EXCLUSIVE.
    pub(super) fn weaker_locks(&self, definition: &Definition) -> Vec<(Id, Option<Mode>)> {
        let on = |name: &Name, mode| {
            let ids = match self.find(name) {
                Some(Relation::Table(table)) => self.with_partitions(table.id),
                other => Vec::from_iter(other.map(Relation::id)),
            };
            Vec::from_iter(ids.into_iter().map(|id| (id, Some(mode))))
        };
        match definition {
            Definition::CreateIndex(index) => on(&index.table, Mode::Share),
            Definition::Trigger { table, change: TriggerChange::Create(_), name: _ } => {
                on(table, Mode::ShareRowExclusive)
            }
            Definition::Alter { kind, name, alteration, if_exists: _, is_only: _ } => {
                match (self.find(name), alteration) {
                    // The catalog keeps an index with its table, which PostgreSQL leaves alone.
                    (Some(Relation::Index(table, index)), _) => {
                        let mode = if *kind == Object::Index {
                            Mode::ShareUpdateExclusive
                        } else {
                            Mode::AccessExclusive
                        };
                        vec![(index.id, Some(mode)), (table.id, None)]
                    }
                    (Some(parent), Alteration::Attach(..)) => {
                        vec![(parent.id(), Some(Mode::ShareUpdateExclusive))]
                    }
                    (_, Alteration::Table(all)) => {
                        all.iter().map(mode_of).max().map_or(Vec::new(), |mode| on(name, mode))
                    }
                    _ => Vec::new(),
                }
            }
            _ => Vec::new(),
        }
    }
}
