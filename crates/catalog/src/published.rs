//! Which publications have a table, and how they name its rows.

use crate::{Catalog, Index, Table, publication::Publication};

impl Table {
    /// The index by whose columns an old row is named.
    pub fn replica_key(&self) -> Option<&Index> {
        self.primary_key().filter(|key| self.replica_identity.is_none() && !key.deferral.deferrable)
    }
}

impl Catalog {
    /// A partitioned table's changes are published as those of its partitions.
    pub fn is_publishable(&self, table: &Table) -> bool {
        let is_table = table.query.is_none() && !self.views.iter().any(|view| view.id == table.id);
        is_table
            && !table.name.starts_with(Publication::NEVER_PUBLISHED)
            && self.schema_name(table.schema).and_then(crate::stand_ins::origin).is_none()
            && !table.unlogged
            && !self.is_temporary(table.schema)
    }

    pub fn publications_of<'c>(&'c self, table: &'c Table) -> impl Iterator<Item = &'c Publication> {
        self.publications.iter().filter(move |it| {
            account::charge(1 + it.members.len() / 8);
            let is_member =
                |table: &Table| it.members.contains(&table.id) || it.members.contains(&table.schema);
            !it.is_of_fleet()
                && (it.has_all_tables || self.upwards(table).any(is_member))
                && self.is_publishable(table)
        })
    }
}
