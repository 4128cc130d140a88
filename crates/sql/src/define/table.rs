//! CREATE TABLE, and the definition of a column.

use sqlparser::ast::{self, ColumnDef, ColumnOption, Expr, GeneratedAs};
use values::{Result, SqlState, Type, Typmod, fail};

use super::{
    Definer, Purpose, STORED,
    constraint::{Clause, Written},
    refuse_subquery,
};
use crate::{
    Answer, Command,
    bind::check_collation,
    catalog::{Column, Fill, Id, IndexKind, MAX_COLUMNS, Part, Relation, Table},
    sqlite::layout,
    syntax::{self, refuse, refuse_any},
};

impl Definer<'_> {
    pub(super) fn create_table(&mut self, create: &ast::CreateTable) -> Result<Option<Answer>> {
        // Beside other columns, the parser takes LIKE for a name.
        let is_like = |column: &ColumnDef| column.name.to_string().eq_ignore_ascii_case("like");
        refuse_any(&[
            (create.temporary || create.on_commit.is_some(), "a temporary table"),
            (create.partition_by.is_some() || create.partition_of.is_some(), "partitioning"),
            (create.inherits.is_some(), "INHERITS"),
            (
                create.like.is_some() || create.clone.is_some() || create.columns.iter().any(is_like),
                "CREATE TABLE ... LIKE",
            ),
            (create.or_replace, "CREATE OR REPLACE TABLE"),
            (create.columns.is_empty() && create.query.is_none(), "a table without columns"),
            (!create.columns.is_empty() && create.query.is_some(), "CREATE TABLE AS with a list of columns"),
        ])?;
        let Some(name) = self.claim(&create.name, create.if_not_exists)? else { return Ok(None) };
        let query = create.query.as_ref().map(|query| self.binder().subquery(query)).transpose()?;
        let id = self.catalog.new_id();
        let (columns, indexes, checks, foreign_keys) = Default::default();
        self.catalog.tables.push(Table { id, name, columns, indexes, checks, foreign_keys });
        if let Some(query) = query {
            for field in &query.outputs {
                self.push_column(id, Column::new(field.name.clone(), field.value.ty, field.value.typmod))?;
            }
            self.store_table(id)?;
            if create.with_data.as_ref().is_some_and(|with| !with.data) {
                return Ok(None);
            }
            self.run(&format!("INSERT INTO {} {}", layout::table(self.catalog.table(id)), query.sql()))?;
            return Ok(Some(Answer::counted(Command::Select, self.runner.connection.sqlite().changes())));
        }

        // Options come second, because they may speak of columns that follow.
        for column in &create.columns {
            self.declare_column(id, column)?;
        }
        let mut constraints = Vec::new();
        for (position, column) in create.columns.iter().enumerate() {
            constraints.extend(self.column_options(id, position, column)?);
        }
        for constraint in &create.constraints {
            constraints.push(Written::of_table(constraint)?);
        }
        constraints.sort_by_key(|written| match written.clause {
            Clause::Check(_) => 0,
            Clause::Key(IndexKind::PrimaryKey, _) => 1,
            Clause::Key(..) => 2,
            Clause::Foreign(_) => 3,
        });
        for constraint in &constraints {
            self.declare_constraint(id, constraint, true)?;
        }
        self.check_fills(id)?;
        self.check_names(id)?;
        self.store_table(id)?;
        self.store_indexes(id)?;
        Ok(None)
    }

    pub(super) fn store_table(&self, id: Id) -> Result<()> {
        self.sqlite(&layout::create_table(self.catalog.table(id)))
    }

    fn push_column(&mut self, table: Id, column: Column) -> Result<usize> {
        let table = self.catalog.table_mut(table);
        if table.position(&column.name).is_ok() {
            fail!(
                DUPLICATE_COLUMN,
                "column \"{}\" of relation \"{}\" already exists",
                column.name,
                table.name
            );
        }
        if table.columns.len() >= MAX_COLUMNS {
            fail!(TOO_MANY_COLUMNS, "tables can have at most {MAX_COLUMNS} columns");
        }
        if matches!(column.ty, Type::Unknown | Type::Void) {
            fail!(INVALID_TABLE_DEFINITION, "column \"{}\" has pseudo-type {}", column.name, column.ty);
        }
        table.columns.push(column);
        Ok(table.columns.len() - 1)
    }

    /// Adds a column with its name and type, and returns its position.
    pub(super) fn declare_column(&mut self, table: Id, definition: &ColumnDef) -> Result<usize> {
        let serial = match &*syntax::type_name(&definition.data_type).0 {
            "smallserial" | "serial2" => Some(Type::Int2),
            "serial" | "serial4" => Some(Type::Int4),
            "bigserial" | "serial8" => Some(Type::Int8),
            _ => None,
        };
        let (ty, typmod) =
            serial.map_or_else(|| syntax::data_type(&definition.data_type), |ty| Ok((ty, Typmod::NONE)))?;
        let position = self.push_column(table, Column::new(syntax::name(&definition.name), ty, typmod))?;
        if serial.is_some() {
            let sequence = self.own_sequence(table, position, &[])?;
            self.set_fill(table, position, Fill::Serial(sequence))?;
            self.catalog.table_mut(table).columns[position].not_null = true;
        }
        Ok(position)
    }

    fn own_sequence(&mut self, table: Id, position: usize, options: &[ast::SequenceOptions]) -> Result<Id> {
        let Table { name, columns, .. } = self.catalog.table(table);
        let name = self.free(self.invent(name, &[&columns[position].name], "seq"))?;
        self.create_sequence(
            name,
            columns[position].ty,
            options,
            Some(Part { relation: table, column: Some(position) }),
        )
    }

    pub(super) fn make_identity(
        &mut self,
        table: Id,
        position: usize,
        when: Option<&GeneratedAs>,
        options: Option<&[ast::SequenceOptions]>,
    ) -> Result<()> {
        let sequence = self.own_sequence(table, position, options.unwrap_or_default())?;
        self.catalog.table_mut(table).columns[position].not_null = true;
        self.set_fill(
            table,
            position,
            Fill::Identity { sequence, always: when == Some(&GeneratedAs::Always) },
        )
    }

    fn set_fill(&mut self, table: Id, position: usize, fill: Fill) -> Result<()> {
        let column = &mut self.catalog.table_mut(table).columns[position];
        if std::mem::replace(&mut column.fill, fill) != Fill::Null {
            fail!(SYNTAX_ERROR, "multiple default values specified for column \"{}\"", column.name);
        }
        Ok(())
    }

    /// Applies the options that concern the column alone, and returns its constraints.
    pub(super) fn column_options<'d>(
        &mut self,
        table: Id,
        position: usize,
        definition: &'d ColumnDef,
    ) -> Result<Vec<Written<'d>>> {
        let mut constraints = Vec::new();
        for ast::ColumnOptionDef { name, option } in &definition.options {
            match option {
                ColumnOption::Null => {}
                ColumnOption::NotNull => self.catalog.table_mut(table).columns[position].not_null = true,
                ColumnOption::Collation(collation) => check_collation(collation)?,
                ColumnOption::Default(expr) => self.set_fill(table, position, self.default(expr)?)?,
                ColumnOption::Generated { generation_expr: Some(expr), .. } => {
                    self.set_fill(
                        table,
                        position,
                        Fill::Generated(self.row_expression(expr, table, Purpose::Generated)?),
                    )?;
                }
                ColumnOption::Generated { generated_as, sequence_options, .. } => {
                    self.make_identity(table, position, Some(generated_as), sequence_options.as_deref())?;
                }
                constraint => constraints.push(Written::of_column(name.as_ref(), constraint, position)?),
            }
        }
        Ok(constraints)
    }

    pub(super) fn default(&self, expr: &Expr) -> Result<Fill> {
        refuse_subquery(expr, "a DEFAULT expression")?;
        let text = syntax::stored(expr, syntax::expression)?;
        // The commonest default is held by oid, so that no insert has to look its name up.
        let named = text
            .strip_prefix("nextval('")
            .and_then(|rest| rest.strip_suffix("')").or(rest.strip_suffix("'::REGCLASS)")));
        match named
            .filter(|name| syntax::is_plain(name))
            .map(|name| self.catalog.relation(name))
            .transpose()?
        {
            Some(Relation::Sequence(sequence)) => Ok(Fill::Serial(sequence.id)),
            _ if text == "NULL" => Ok(Fill::Null),
            _ => Ok(Fill::Default(text)),
        }
    }

    /// Checks that every default and generated value suits its column.
    pub(super) fn check_fills(&self, table: Id) -> Result<()> {
        let table = self.catalog.table(table);
        for (_, column) in table.live_columns() {
            match self.binder().fill(column) {
                Err(error) if error.state == SqlState::UNDEFINED_COLUMN => {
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
