//! Materialized views. Each is a table that remembers its query, and that only REFRESH writes.

use sqlparser::ast::Query;
use values::{Result, SqlError, SqlState, fail};

use super::{Definer, index::duplicated, tree::NewTable};
use crate::{
    Answer, Command,
    catalog::{Id, Name, View},
    permit,
    sqlite::layout,
    syntax,
};

impl Definer<'_> {
    pub(super) fn create_materialized(
        &mut self,
        table: &NewTable,
        names: &[String],
        query: &Query,
        with_data: bool,
    ) -> Result<Option<Answer>> {
        // Its own table could capture a name of its query, so the names are looked up first.
        let (text, _, uses, sources) = self.view_of(query)?;
        let existing = self.catalog.tables.len();
        self.create_table_as(table, names, query, false)?;
        let Some(table) = self.catalog.tables.get(existing) else { return Ok(None) };
        let (id, schema, name) = (table.id, table.schema, table.name.clone());
        let view = View {
            stand_in: None,
            id,
            schema,
            name,
            query: text,
            columns: table.columns.clone(),
            uses,
            sources,
            parameters: Vec::new(),
        };
        self.catalog.table_mut(id).query = Some(Box::new(view));
        self.lend_own_rights(id);
        let count = self.populate(id, with_data, true)?;
        Ok(with_data.then(|| Answer::counted(Command::Select, count)))
    }

    pub(super) fn refresh(&mut self, name: &Name, concurrently: bool, with_data: bool) -> Result<()> {
        let table = self.table_named(name)?;
        let has_key = table
            .indexes
            .iter()
            .any(|index| index.is_unique() && index.predicate.is_none() && index.columns().is_some());
        if table.query.is_none() || (concurrently && table.is_unpopulated) {
            return syntax::refuse(format_args!(
                "refreshing \"{name}\", which is no materialized view or has no rows yet,"
            ));
        } else if concurrently && !with_data {
            fail!(SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
        } else if concurrently && !has_key {
            fail!(
                WRONG_OBJECT_STATE,
                "cannot refresh materialized view \"{name}\" concurrently without a unique index"
            );
        }
        let id = table.id;
        self.check_not_in_use(id, "REFRESH MATERIALIZED VIEW")?;
        if self.rights.owner(id).is_missing() && self.catalog.tables.iter().any(|it| it.has_row_security) {
            let message =
                format!("materialized view \"{name}\" has no owner, so which rows it may show is not known");
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                .with_hint("Give it one with ALTER MATERIALIZED VIEW ... OWNER TO."));
        }
        permit::as_owner(self.runner.connection, id, || self.populate(id, with_data, false).map(drop))
    }

    /// Readers see the old rows until the transaction commits, so every refresh is a concurrent one.
    fn populate(&mut self, id: Id, with_data: bool, is_new: bool) -> Result<u64> {
        self.catalog.table_mut(id).is_unpopulated = !with_data;
        let table = self.catalog.table(id);
        self.delete("DELETE FROM", table)?;
        let Some(view) = table.query.as_ref().filter(|_| with_data) else { return Ok(0) };
        let mut binder = self.binder().filling(self.authority().through(Some(id)));
        binder.view_sources = &view.sources;
        let (query, constants) = binder.filling_query(&*syntax::query(&view.query)?)?;
        binder.check_populated()?;
        permit::check(self.runner.connection, &binder.demands, true)?;
        let refusal = self.runner.fold(&constants, true)?;
        self.run_without(
            is_new.then_some(id),
            &format!("INSERT INTO {} {}", layout::table(table), query.sql()),
        )
        .map_err(|error| {
            table
                .indexes
                .iter()
                .filter(|index| index.is_unique())
                .take(1)
                .fold(error, |error, index| duplicated(error, table, index))
        })?;
        refusal.map_or(Ok(self.runner.connection.sqlite().changes()), Err)
    }
}
