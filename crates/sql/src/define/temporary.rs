//! The schema of a session's [temporary tables](crate::temporary), and what keeps them apart from lasting ones.

use values::{Result, SqlError, fail};

use super::{
    Definer,
    schema::MAX_SCHEMAS,
    tree::{About, Definition},
};
use crate::{
    catalog::{Id, Namespace},
    syntax::refuse,
    temporary::PG_TEMP,
};

impl Definer<'_> {
    /// If the definition is the session's first to need it.
    pub(super) fn make_temporary_schema(&mut self, definition: &Definition) -> Result<()> {
        let name = match definition {
            Definition::CreateTable(table, ..)
            | Definition::CreateTableAs { table, columns: _, query: _, with_data: _ } => &table.name,
            Definition::CreateView(view) => &view.name,
            Definition::About(About::CreateFunction(function)) => &function.name,
            Definition::CreateSequence { name, if_not_exists: _, options: _ } => name,
            _ => return Ok(()),
        };
        let context = &mut *self.runner.connection.context();
        if name.schema.as_deref() != Some(PG_TEMP) || context.temporary_schema().is_some() {
            return Ok(());
        }
        let holder = context.settings.as_ref().and_then(|settings| settings.temporary);
        if holder.is_none() {
            context.ask(crate::asking::Wants::TEMPORARY)?;
            let hint = "Connect to the database that is to have it.";
            return Err(SqlError::unsupported("a temporary relation on a connection to postgres", hint));
        } else if self.catalog.schemas.len() >= MAX_SCHEMAS {
            fail!(LIMIT_EXCEEDED, "a database can have at most {MAX_SCHEMAS} schemas");
        }
        let id = self.catalog.new_id();
        self.catalog.schemas.push(Namespace { id, name: format!("{PG_TEMP}_{id}"), comment: None, holder });
        self.path.to_mut().insert(0, id);
        context.path.clone_from(&self.path);
        Ok(())
    }

    /// Nothing that lasts may need what goes with a session.
    pub(super) fn check_temporary(&self) -> Result<()> {
        let catalog = &self.catalog;
        let settings = self.runner.connection.context().settings.clone();
        let Some(schema) = catalog.temporary_schema(settings.as_deref().and_then(|it| it.temporary)) else {
            return Ok(());
        };
        let own = Vec::from_iter(catalog.relations().filter(|it| it.schema() == schema).map(|it| it.id()));
        let objects = || catalog.objects().filter(|object| object.schema == schema);
        let is_own = |id: Id| {
            account::charge(own.len() / 8);
            own.contains(&id)
        };
        for (child, key) in catalog.foreign_keys() {
            if is_own(child.id) != is_own(key.parent) {
                let kind = if is_own(child.id) { "temporary" } else { "permanent" };
                fail!(
                    INVALID_TABLE_DEFINITION,
                    "constraints on {kind} tables may reference only {kind} tables"
                );
            } else if is_own(child.id) && child.on_commit.or(catalog.table(key.parent).on_commit).is_some() {
                return refuse("a foreign key together with ON COMMIT");
            }
        }
        if catalog
            .all_queries()
            .any(|view| view.schema != schema && view.uses.iter().any(|part| is_own(part.relation)))
        {
            return Err(SqlError::unsupported(
                "a lasting view of a temporary table",
                "Write CREATE TEMPORARY VIEW.",
            ));
        } else if catalog.tables.iter().any(|it| it.schema == schema && (it.query.is_some() || it.unlogged))
            || objects().any(|object| object.as_function().is_none())
        {
            return refuse("anything in pg_temp but a table, a view, a sequence or a function");
        }
        let functions = Vec::from_iter(objects().map(|object| object.id));
        if !functions.is_empty()
            && (self.calls_any(&functions)
                || catalog
                    .triggers()
                    .any(|(table, it)| !is_own(table.id) && functions.contains(&it.function)))
        {
            return refuse("a definition that calls a temporary function");
        }
        Ok(())
    }
}
