//! Schemas inside a database, and moving relations between them.

use values::{Result, SqlError, fail};

use super::{Definer, drop::may_go, tree::RoleName};
use crate::{
    PUBLIC,
    catalog::{Id, Name, Namespace, PUBLIC_ID, Relation},
    stored::search_path::keep_paths_by_name,
    syntax::refuse,
};

/// Names are looked up by walking the list.
pub(super) const MAX_SCHEMAS: usize = 1000;

impl Definer<'_> {
    /// To a client of `postgres` a schema is a database, which these statements must not be taken to mean.
    pub(super) fn check_sees_schemas(&self) -> Result<()> {
        let naming = &self.runner.connection.context().naming;
        if !naming.sees_schemas || !naming.is_at_home() {
            let hint = "Connect to the database that has the schema.";
            return Err(SqlError::unsupported(
                "this use of a schema on a connection to another database",
                hint,
            ));
        }
        Ok(())
    }

    pub(super) fn own_schema(&mut self, name: &str) -> Result<&mut Namespace> {
        self.check_sees_schemas()?;
        let id = self.catalog.schema(name)?;
        let own = self.runner.connection.context().settings.as_ref().and_then(|settings| settings.temporary);
        let may_change = |schema: &Namespace| schema.holder.is_none() || schema.holder == own;
        match self.catalog.schemas.iter_mut().find(|schema| schema.id == id && may_change(schema)) {
            Some(schema) => Ok(schema),
            None => refuse(format_args!("changing the schema {name}")),
        }
    }

    fn check_schema_name(&self, name: &str) -> Result<()> {
        if name.starts_with("pg_") {
            fail!(RESERVED_NAME, "unacceptable schema name \"{name}\"");
        } else if self.catalog.find_schema(name).is_some() {
            fail!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists");
        }
        Ok(())
    }

    pub(super) fn create_schema(
        &mut self,
        name: Option<&String>,
        owner: Option<&RoleName>,
        if_not_exists: bool,
    ) -> Result<()> {
        self.check_sees_schemas()?;
        let name = match (name, owner) {
            (Some(name), _) | (None, Some(RoleName::Named(name))) => name.clone(),
            (None, role) => self.role(role.unwrap_or(&RoleName::Current))?.name().into(),
        };
        if if_not_exists && !name.starts_with("pg_") && self.catalog.find_schema(&name).is_some() {
            return Ok(());
        }
        self.check_schema_name(&name)?;
        if self.catalog.schemas.len() >= MAX_SCHEMAS {
            fail!(LIMIT_EXCEEDED, "a database can have at most {MAX_SCHEMAS} schemas");
        }
        // Dropping `public` and making it again is the usual way to start afresh, and leaves a database like any other.
        let is_public = name == PUBLIC && self.catalog.schema_name(PUBLIC_ID).is_none();
        let id = if is_public { PUBLIC_ID } else { self.catalog.new_id() };
        self.catalog.schemas.push(Namespace { id, name, comment: None, holder: None });
        owner.map_or(Ok(()), |role| self.set_owner(id, role))
    }

    pub(super) fn rename_schema(&mut self, name: &str, to: &str) -> Result<()> {
        if self.own_schema(name)?.holder.is_some() {
            return refuse("renaming a temporary schema");
        }
        self.check_schema_name(to)?;
        keep_paths_by_name(&mut self.catalog);
        self.renaming(|definer| definer.own_schema(name).map(|schema| schema.name = to.into()))
    }

    pub(super) fn drop_schemas(&mut self, names: &[String], if_exists: bool, cascade: bool) -> Result<()> {
        let mut schemas = Vec::new();
        for name in names {
            if !if_exists || self.catalog.find_schema(name).is_some() {
                schemas.push(self.own_schema(name)?.id);
            }
        }
        let mut doomed = Vec::new();
        for relation in self.catalog.relations().filter(|relation| schemas.contains(&relation.schema())) {
            may_go(
                cascade,
                format_args!("{} {}", relation.kind().keyword().to_lowercase(), relation.name()),
            )?;
            // An index goes with its table.
            doomed.extend((!matches!(relation, Relation::Index(..))).then_some(relation.id()));
        }
        self.drop_relations(doomed, cascade)?;
        let objects =
            Vec::from_iter(self.catalog.objects().filter(|object| schemas.contains(&object.schema)));
        objects.iter().try_for_each(|object| may_go(cascade, format_args!("{}", object.name)))?;
        self.drop_objects(objects.iter().map(|object| object.id).collect(), cascade)?;
        keep_paths_by_name(&mut self.catalog);
        self.catalog.schemas.retain(|schema| !schemas.contains(&schema.id));
        Ok(())
    }

    /// A table takes its indexes and the sequences that it owns along.
    pub(super) fn set_schema(&mut self, id: Id, to: &str) -> Result<()> {
        self.check_sees_schemas()?;
        let moves = |relation: &Relation| match relation {
            Relation::Index(table, _) => table.id == id,
            Relation::Sequence(own) => own.owner.map_or(own.id, |owner| owner.relation) == id,
            Relation::Table(_) | Relation::View(_) => relation.id() == id,
        };
        let moving: Vec<_> = self.catalog.relations().filter(moves).collect();
        let Some(first) = moving.first() else {
            return refuse("moving an index, or a sequence that a column owns,");
        };
        let to = self.home(&Name { schema: Some(to.into()), name: first.name().into() })?;
        if self.catalog.is_temporary(to) || self.catalog.is_temporary(first.schema()) {
            return refuse("moving an object into or out of a temporary schema");
        }
        for relation in moving.iter().filter(|relation| relation.schema() != to) {
            self.free(to, relation.name().into())?;
        }
        let moving: Vec<_> = moving.into_iter().map(Relation::id).collect();
        self.renaming(|definer| {
            let catalog = &mut definer.catalog;
            let schemas = (catalog.tables.iter_mut().map(|table| (table.id, &mut table.schema)))
                .chain(catalog.views.iter_mut().map(|view| (view.id, &mut view.schema)))
                .chain(catalog.sequences.iter_mut().map(|sequence| (sequence.id, &mut sequence.schema)));
            schemas.filter(|(own, _)| moving.contains(own)).for_each(|(_, schema)| *schema = to);
            Ok(())
        })
    }
}
