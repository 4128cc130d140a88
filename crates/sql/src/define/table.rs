//! CREATE TABLE, and the definition of a column.

use sqlparser::ast::{DataType, Expr, ObjectName, Query};
use values::{Category, Result, SqlState, Type, Typmod, fail};

use super::{
    Definer, Purpose, STORED,
    constraint::without_repeats,
    invent,
    parameters::{self, Holder},
    refuse_subquery,
    tree::{ColumnDefinition, Constraint, Identity, NewTable, Rule, SequenceOptions, Source},
};
use crate::{
    Answer, Command,
    bind::check_collation,
    catalog::{Column, Fill, Id, MAX_COLUMNS, Part, Relation, STORED_PATH, SYSTEM_COLUMNS, Table},
    objects::Declared,
    sqlite::layout,
    syntax::{self, refuse, refuse_any},
};

/// A collation's name for the catalog. All that we take sort alike.
pub fn collation(written: Option<&ObjectName>, ty: Type) -> Result<Option<String>> {
    let Some(written) = written else { return Ok(None) };
    check_collation(written)?;
    if ty.element().unwrap_or(ty).category() != Category::String {
        fail!(DATATYPE_MISMATCH, "collations are not supported by type {ty}");
    }
    Ok(Some(syntax::qualified(written)?.1).filter(|name| name != "default"))
}

/// Fails unless a column of the table can take this name.
pub fn check_column_name(table: &Table, name: &str) -> Result<()> {
    if SYSTEM_COLUMNS.contains(&name) {
        fail!(DUPLICATE_COLUMN, "column name \"{name}\" conflicts with a system column name");
    } else if table.position(name).is_ok() {
        fail!(DUPLICATE_COLUMN, "column \"{name}\" of relation \"{}\" already exists", table.name);
    }
    Ok(())
}

impl Definer<'_> {
    /// Adds a table without columns to the catalog. `None` if its name is taken and that was expected.
    fn declare_table(&mut self, table: &NewTable) -> Result<Option<Id>> {
        let NewTable {
            name,
            if_not_exists,
            unlogged,
            on_commit,
            parameters,
            partition_by: _,
            partition_of: _,
        } = table;
        let schema = self.home(name)?;
        let Some(name) = self.claim(schema, &name.name, *if_not_exists)? else { return Ok(None) };
        let (id, parameters) = (self.catalog.new_id(), parameters::checked(Holder::Table, parameters)?);
        self.catalog.tables.push(Table {
            id,
            schema,
            name,
            unlogged: *unlogged,
            on_commit: *on_commit,
            parameters,
            ..Table::default()
        });
        Ok(Some(id))
    }

    pub(super) fn create_table(
        &mut self,
        table: &NewTable,
        columns: &[ColumnDefinition],
        constraints: &[Constraint],
        likes: &[super::tree::Like],
    ) -> Result<()> {
        // A table that is passed over has nothing else looked at.
        if table.if_not_exists && self.claim(self.home(&table.name)?, &table.name.name, true)?.is_none() {
            return Ok(());
        }
        for like in likes.iter().filter(|like| crate::system::table(&like.source, &self.path).is_none()) {
            self.relation(&like.source)?;
        }
        let parent = table
            .partition_of
            .as_ref()
            .map(|(name, _)| self.relation(name)?.of_kind(crate::Object::Table))
            .transpose()?
            .map(Relation::id);
        let Some(id) = self.declare_table(table)? else { return Ok(()) };
        parent.iter().for_each(|&parent| self.inherit_columns(id, parent));
        let (mut positions, mut sources) = (Vec::new(), Vec::new());
        for at in 0..=columns.len() {
            for like in likes[sources.len()..].iter().take_while(|like| like.after == at) {
                sources.push(self.copy_columns(id, like)?);
            }
            positions.extend(columns.get(at).map(|column| self.declare_column(id, column)).transpose()?);
        }
        refuse_any(&[(self.catalog.table(id).columns.is_empty(), "a table without columns")])?;
        // Expressions come second, because they may speak of columns that follow.
        positions
            .into_iter()
            .zip(columns)
            .try_for_each(|(position, column)| self.declare_source(id, position, column))?;
        if likes.is_empty() {
            self.check_fills(id)?;
        }
        if let Some((strategy, columns)) = &table.partition_by {
            self.partition_by(id, *strategy, columns)?;
        }
        let is_check = |constraint: &&Constraint| matches!(constraint.rule, Rule::Check { .. });
        let is_foreign = |constraint: &&Constraint| matches!(constraint.rule, Rule::Foreign(_));
        let keys = without_repeats(constraints)?;
        let exclusions =
            constraints.iter().filter(|constraint| matches!(constraint.rule, Rule::Exclusion(..)));
        for constraint in constraints.iter().filter(is_check).chain(&keys).chain(exclusions) {
            self.declare_constraint(id, constraint, true)?;
        }
        for (source, like) in sources.into_iter().zip(likes) {
            self.copy_constraints(id, source, like)?;
        }
        if !likes.is_empty() {
            self.check_fills(id)?;
        }
        for constraint in constraints.iter().filter(is_foreign) {
            self.declare_constraint(id, constraint, true)?;
        }
        self.check_names(id)?;
        self.store_table(id)?;
        self.store_indexes(id)?;
        let Some((parent, (_, bound))) = parent.zip(table.partition_of.as_ref()) else { return Ok(()) };
        self.catalog
            .table(parent)
            .checks
            .clone()
            .iter()
            .try_for_each(|check| self.inherit_check(id, check))?;
        self.attach(parent, id, bound)
    }

    pub(super) fn create_table_as(
        &mut self,
        table: &NewTable,
        names: &[String],
        query: &Query,
        with_data: bool,
    ) -> Result<Option<Answer>> {
        let mut binder = self.binder().filling(self.authority());
        let (query, constants) = binder.filling_query(&*self.qualified(query)?)?;
        if with_data {
            crate::permit::check(self.runner.connection, &binder.demands, true)?;
        }
        binder.check_populated().or_else(|error| if with_data { Err(error) } else { Ok(()) })?;
        let Some(id) = self.declare_table(table)? else { return Ok(None) };
        if names.len() > query.outputs.len() {
            fail!(SYNTAX_ERROR, "too many column names were specified");
        }
        refuse_any(&[
            (query.outputs.is_empty(), "a table without columns"),
            (
                query.outputs.iter().any(|field| field.value.alias.is_some()),
                "a column of a type such as regclass",
            ),
        ])?;
        for (at, field) in query.outputs.iter().enumerate() {
            let name = names.get(at).unwrap_or(&field.name).clone();
            self.push_column(id, field.value.column(name))?;
        }
        self.store_table(id)?;
        if !with_data {
            return Ok(None);
        }
        let refusal = self.runner.fold(&constants, true)?;
        self.run_without(
            Some(id),
            &format!("INSERT INTO {} {}", layout::table(self.catalog.table(id)), query.sql()),
        )?;
        refusal.map_or(Ok(()), Err)?;
        self.publish_rows(id)?;
        Ok(Some(Answer::counted(Command::Select, self.runner.connection.sqlite().changes())))
    }

    pub(super) fn store_table(&mut self, id: Id) -> Result<()> {
        self.catalog.table_mut(id).is_heap = crate::sqlite::heap::suits(self.catalog.table(id));
        self.runner.connection.offer_root()?;
        self.sqlite(&layout::create_table(self.catalog.table(id)))
    }

    pub(super) fn push_column(&mut self, table: Id, column: Column) -> Result<usize> {
        let table = self.catalog.table_mut(table);
        check_column_name(table, &column.name)?;
        if table.columns.len() >= MAX_COLUMNS {
            fail!(TOO_MANY_COLUMNS, "tables can have at most {MAX_COLUMNS} columns");
        }
        check_column_type(&column)?;
        table.columns.push(column);
        Ok(table.columns.len() - 1)
    }

    pub(super) fn data_type(&self, written: &DataType) -> Result<Declared> {
        self.catalog.data_type(written, &self.path)
    }

    /// Adds a column with all but the source of its values, and returns its position.
    pub(super) fn declare_column(&mut self, table: Id, definition: &ColumnDefinition) -> Result<usize> {
        let ColumnDefinition { name, data_type, collation: written, not_null, source } = definition;
        let (type_name, modifiers) = syntax::type_name(data_type);
        let serial = match type_name.trim_end_matches("[]") {
            "smallserial" | "serial2" => Some(Type::Int2),
            "serial" | "serial4" => Some(Type::Int4),
            "bigserial" | "serial8" => Some(Type::Int8),
            _ => None,
        };
        let declared = serial.map_or_else(
            || self.data_type(data_type),
            |ty| ty.typmod(&modifiers).map(|_| Declared::plain(ty)),
        )?;
        let column = Column {
            not_null: not_null.unwrap_or(serial.is_some()),
            collation: collation(written.as_ref(), declared.ty)?,
            ..declared.column(name)
        };
        let position = self.push_column(table, column)?;
        if serial.is_some() {
            refuse_any(&[(type_name.ends_with("[]"), "an array of serial")])?;
            if source.is_some() || *not_null == Some(false) {
                fail!(SYNTAX_ERROR, "serial column \"{name}\" is NOT NULL and has a default already");
            }
            let sequence = self.own_sequence(table, position, &SequenceOptions::default())?;
            self.catalog.table_mut(table).columns[position].fill = Fill::Serial(sequence);
        }
        Ok(position)
    }

    pub(super) fn declare_source(
        &mut self,
        table: Id,
        position: usize,
        column: &ColumnDefinition,
    ) -> Result<()> {
        let fill = match &column.source {
            None => return Ok(()),
            Some(Source::Default(expr)) => {
                self.default(expr, &self.catalog.table(table).columns[position])?
            }
            Some(Source::Generated(expr)) => {
                Fill::Generated(self.row_expression(expr, table, Purpose::Generated)?)
            }
            Some(Source::Identity(identity)) => self.identity(table, position, identity)?,
        };
        self.catalog.table_mut(table).columns[position].fill = fill;
        Ok(())
    }

    fn own_sequence(&mut self, table: Id, position: usize, options: &SequenceOptions) -> Result<Id> {
        let owner = self.catalog.table(table);
        let column = &owner.columns[position];
        let (schema, is_taken) =
            (owner.schema, |name: &str| self.catalog.find_in(owner.schema, name).is_some());
        let name = match &options.name {
            None => invent(&owner.name, &[&column.name], "seq", is_taken),
            Some(name) if name.schema.is_none() || self.home(name)? == schema => name.name.clone(),
            Some(_) => return refuse("an identity column's sequence in another schema"),
        };
        let owner = Part { relation: table, column: Some(position) };
        self.create_sequence((schema, name), column.ty, options, Some(owner))
    }

    pub(super) fn identity(&mut self, table: Id, position: usize, identity: &Identity) -> Result<Fill> {
        let Identity { always, options } = identity;
        Ok(Fill::Identity { sequence: self.own_sequence(table, position, options)?, always: *always })
    }

    pub(super) fn default(&self, expr: &Expr, column: &Column) -> Result<Fill> {
        refuse_subquery(expr, "a DEFAULT expression")?;
        let mut expr = std::borrow::Cow::Borrowed(expr);
        if !self.reads_moments_as_stored() {
            self.respell_moment(super::regclass::literal(expr.to_mut()), column.ty);
        }
        let text = syntax::stored(&*self.qualified(&*expr)?, syntax::expression)?;
        // The commonest default is held by oid, so that no insert has to look its name up.
        let named = text
            .strip_prefix("nextval('")
            .and_then(|rest| rest.strip_suffix("')").or(rest.strip_suffix("'::REGCLASS)")));
        let named = named.filter(|name| !name.contains('\'')).and_then(|name| syntax::name_in(name).ok());
        match named.and_then(|name| self.catalog.find(&name, STORED_PATH)) {
            Some(Relation::Sequence(sequence)) => Ok(Fill::Serial(sequence.id)),
            // PostgreSQL forgets this default, unless it has wrapped it in a cast to the column's length.
            _ if text == "NULL" && column.typmod == Typmod::NONE && column.domain.is_none() => Ok(Fill::Null),
            _ => Ok(Fill::Default(text)),
        }
    }

    /// Checks that every default and generated value suits its column.
    pub(super) fn check_fills(&self, table: Id) -> Result<()> {
        let table = self.catalog.table(table);
        for (_, column) in table.live_columns() {
            match self.binder().fill(column) {
                Err(error)
                    if error.state == SqlState::UNDEFINED_COLUMN
                        || error.message.starts_with("missing FROM") =>
                {
                    return refuse("a column in a DEFAULT expression");
                }
                fill => fill?,
            };
            self.binder().generated(column, table, STORED)?;
            if let Fill::Generated(expression) = &column.fill
                && expression
                    .columns
                    .iter()
                    .any(|&used| matches!(table.columns[used].fill, Fill::Generated(_)))
            {
                fail!(
                    INVALID_OBJECT_DEFINITION,
                    "cannot use a generated column in column generation expression"
                );
            }
        }
        Ok(())
    }
}

pub fn check_column_type(column: &Column) -> Result<()> {
    if matches!(column.ty, Type::Unknown | Type::Void) || column.ty.holds_records() {
        fail!(INVALID_TABLE_DEFINITION, "column \"{}\" has pseudo-type {}", column.name, column.ty);
    }
    crate::syntax::refuse_any(&[(column.ty.relation().is_some(), "a column that holds a table's rows")])
}
