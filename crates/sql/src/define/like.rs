//! `CREATE TABLE ... (LIKE other)`.

use values::{Result, fail};

use super::{
    Definer, invent,
    tree::{Identity, Like, SequenceOptions},
};
use crate::rights::{Allowed, Kind, Need};
use crate::{
    catalog::{Column, Expression, Fill, Id, IndexKind, Part, Relation, Term},
    syntax::refuse,
    system::index_column_names,
};

impl Definer<'_> {
    /// Adds the other relation's columns, and returns its id.
    pub(super) fn copy_columns(&mut self, table: Id, like: &Like) -> Result<Id> {
        let source = match self.find(&like.source) {
            _ if crate::system::table(&like.source, &self.path).is_some() => {
                return refuse("LIKE a system table");
            }
            Some(source) if source.id() == table => return refuse("LIKE a table of the same name"),
            Some(source @ (Relation::Table(_) | Relation::View(_))) => {
                let whole = Need { takes_any: true, ..Need::new(source.id(), Kind::Table, Allowed::SELECT) };
                self.require(&whole).map(|()| source)?
            }
            _ => fail!(
                WRONG_OBJECT_TYPE,
                "relation \"{}\" is invalid in LIKE clause",
                self.relation(&like.source)?.name()
            ),
        };
        let (id, columns, is_view) =
            (source.id(), source.columns().to_vec(), matches!(source, Relation::View(_)));
        for (at, column) in columns.into_iter().enumerate().filter(|(_, column)| !column.dropped) {
            let not_null = column.not_null && !is_view;
            let storage = column.storage.filter(|_| like.has("storage"));
            let copy = Column { fill: Fill::Null, not_null, statistics: None, storage, ..column.clone() };
            let position = self.push_column(table, copy)?;
            self.catalog.table_mut(table).columns[position].fill = match column.fill {
                Fill::Default(_) | Fill::Serial(_) if like.has("defaults") => column.fill,
                Fill::Generated(_) if like.has("generated") => column.fill,
                Fill::Identity { sequence, always } if like.has("identity") => {
                    let old = self.catalog.sequence(sequence)?;
                    let options = SequenceOptions {
                        increment: Some(old.increment),
                        min: Some(Some(old.min)),
                        max: Some(Some(old.max)),
                        start: Some(old.start),
                        cache: Some(old.cache),
                        cycle: Some(old.cycle),
                        ..SequenceOptions::default()
                    };
                    self.identity(table, position, &Identity { always, options })?
                }
                _ => Fill::Null,
            };
            if like.has("comments") {
                self.copy_comment(
                    Part { relation: id, column: Some(at) },
                    Part { relation: table, column: Some(position) },
                );
            }
        }
        Ok(id)
    }

    fn copy_comment(&mut self, from: Part, to: Part) {
        account::charge(self.catalog.comments.len());
        let text = self.catalog.comments.iter().find(|(own, _)| *own == from).map(|(_, text)| text.clone());
        self.catalog.comments.extend(text.map(|text| (to, text)));
    }

    /// Names an index that is being copied to this table.
    pub(super) fn name_copy(&self, id: Id, index: &mut crate::catalog::Index) -> Result<()> {
        let table = self.catalog.table(id);
        let (label, columns) = match index.kind {
            IndexKind::PrimaryKey if table.indexes.iter().any(|own| own.kind == IndexKind::PrimaryKey) => {
                fail!(
                    INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"{}\" are not allowed",
                    table.name
                )
            }
            IndexKind::PrimaryKey => ("pkey", Vec::new()),
            IndexKind::UniqueConstraint => ("key", index_column_names(table, index)),
            IndexKind::Exclusion => ("excl", index_column_names(table, index)),
            IndexKind::Plain | IndexKind::Unique => ("idx", index_column_names(table, index)),
        };
        let is_taken =
            |name: &str| self.catalog.find_in(table.schema, name).is_some() || table.has_constraint(name);
        let name = invent(&table.name, &Vec::from_iter(columns.iter().map(String::as_str)), label, is_taken);
        (index.name, index.is_clustered) = (self.free(table.schema, name)?, false);
        Ok(())
    }

    /// Once all the columns are there: whatever speaks of them by their positions.
    pub(super) fn copy_constraints(&mut self, id: Id, source: Id, like: &Like) -> Result<()> {
        let Some(Relation::Table(source)) = self.catalog.find_id(source) else { return Ok(()) };
        let (source, table) = (source.clone(), self.catalog.table_mut(id));
        let places =
            Vec::from_iter(source.columns.iter().map(|column| table.position(&column.name).unwrap_or(0)));
        let follow =
            |expression: &mut Expression| expression.columns.iter_mut().for_each(|at| *at = places[*at]);
        for (at, _) in source.live_columns() {
            if let Fill::Generated(expression) = &mut table.columns[places[at]].fill {
                follow(expression);
            }
        }
        let mut copies = Vec::new();
        for mut check in source.checks.into_iter().filter(|_| like.has("constraints")) {
            if self.catalog.table(id).has_constraint(&check.name) {
                fail!(DUPLICATE_OBJECT, "constraint \"{}\" already exists", check.name);
            }
            follow(&mut check.condition);
            let old = std::mem::replace(&mut check.id, self.catalog.new_id());
            check.validated = true;
            copies.push((old, check.id));
            self.catalog.table_mut(id).checks.push(check);
        }
        for mut index in source.indexes.into_iter().filter(|_| like.has("indexes")) {
            for key in &mut index.keys {
                match &mut key.term {
                    Term::Column(at) => *at = places[*at],
                    Term::Expression(expression) => follow(expression),
                }
            }
            index.predicate.iter_mut().for_each(follow);
            index.include.iter_mut().for_each(|at| *at = places[*at]);
            self.name_copy(id, &mut index)?;
            let old = std::mem::replace(&mut index.id, self.catalog.new_id());
            copies.push((old, index.id));
            self.catalog.table_mut(id).indexes.push(index);
        }
        for (old, new) in copies.into_iter().filter(|_| like.has("comments")) {
            self.copy_comment(Part { relation: old, column: None }, Part { relation: new, column: None });
            let comments = &mut self.catalog.constraint_comments;
            let text = comments.iter().find(|(own, _)| *own == old).map(|(_, text)| text.clone());
            comments.extend(text.map(|text| (new, text)));
        }
        // The copied texts may have the other table's name in them.
        super::rename::respell(self.catalog.table_mut(id), None)?;
        self.pass_on_suspicion(source.id, id);
        Ok(())
    }
}
