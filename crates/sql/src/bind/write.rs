//! Whole statements, and above all INSERT, UPDATE, DELETE and COPY.
//!
//! None of these becomes its SQLite namesake. Each becomes a query for the rows concerned, which the
//! runner then changes one at a time, keeping constraints in PostgreSQL's way and order.

use sqlparser::ast::{
    self, AssignmentTarget, ConflictTarget, Expr, FromTable, InsertOverriding, ObjectName, OnConflictAction,
    OnInsert, SelectItem, SetExpr, Statement, TableFactor, TableWithJoins, UpdateTableFromKind,
};
use values::{Result, Type, fail};

use super::{
    Binder, Field, Place, Typed, finish, join,
    query::Rows,
    refuse_statement,
    scope::{Clause, Namespace, Scope},
    writer::assignment,
};
use crate::{
    Command,
    catalog::{Fill, Relation, Table},
    plan::{Member, OnConflict, Scalar, Slot, Source, Sql, Step, Upsert, Work, Write, WriteKind},
    schema::Schema,
    sqlite::layout,
    syntax::{self, refuse, refuse_any},
};

/// A step, and its result's columns if it has a result.
type Bound = (Command, Step, Option<Vec<Field>>);

/// The statement that a query's body is, if it writes.
fn writing(body: &SetExpr) -> Option<&Statement> {
    match body {
        SetExpr::Insert(statement) | SetExpr::Update(statement) | SetExpr::Delete(statement) => {
            Some(statement)
        }
        SetExpr::Merge(statement) => Some(statement),
        _ => None,
    }
}

impl<'a> Binder<'a> {
    pub(super) fn statement(
        &mut self,
        schema: &Schema,
        statement: &Statement,
    ) -> Result<(Command, Work, Option<Vec<Field>>)> {
        if let Statement::Copy { source: ast::CopySource::Table { table_name, columns }, to: true, .. } =
            statement
        {
            return self.statement(schema, &Statement::Query(self.copied(table_name, columns)?));
        }
        let mut members = Vec::new();
        let (command, step, fields) = match statement {
            Statement::Query(query) => {
                let ctes = query.with.as_ref().map_or(&[][..], |with| &with.cte_tables);
                let writes = writing(&query.body).is_some()
                    || ctes.iter().any(|cte| writing(&cte.query.body).is_some());
                for cte in ctes.iter().filter(|_| writes) {
                    let recursive = query.with.as_ref().is_some_and(|with| with.recursive);
                    members.push(self.member(schema, cte, recursive)?);
                }
                match writing(&query.body) {
                    Some(statement) => self.write(schema, statement)?,
                    None => {
                        let mut query =
                            if writes { self.query_without_with(query)? } else { self.query(query)? };
                        if query.outputs.iter().any(|field| field.value.alias.is_some()) {
                            query = self.open(query);
                        }
                        self.presented(&mut query.outputs)?;
                        (Command::Select, Step::Query(finish(&query.sql())), Some(query.outputs))
                    }
                }
            }
            statement => self.write(schema, statement)?,
        };
        for (member, table) in members.iter_mut().zip(&self.common_tables) {
            member.needed = table.references > 0;
        }
        Ok((command, Work::Steps(members, step), fields))
    }

    fn member(&mut self, schema: &Schema, cte: &ast::Cte, recursive: bool) -> Result<Member> {
        let index = self.common_tables.len();
        let step = match writing(&cte.query.body) {
            Some(statement) => {
                refuse_any(&[(cte.query.with.is_some(), "a WITH inside a member that writes")])?;
                let (_, step, fields) = self.write(schema, statement)?;
                let rows = if fields.is_some() { Rows::Member(index) } else { Rows::None };
                self.declare(cte, fields.unwrap_or_default(), rows, 0)?;
                step
            }
            None => {
                let definition = self.common_table(cte, recursive, 0)?;
                let Rows::Named(name, _) =
                    std::mem::replace(&mut self.common_tables[index].rows, Rows::Member(index))
                else {
                    unreachable!("SQLite has every member that only reads")
                };
                Step::Query(finish(&format!("WITH RECURSIVE {definition} SELECT * FROM {name}")))
            }
        };
        let types = self.common_tables[index].fields.iter().map(|field| field.value.ty).collect();
        Ok(Member { step, types, needed: true })
    }

    fn write(&mut self, schema: &Schema, statement: &Statement) -> Result<Bound> {
        self.writes = true;
        let (command, table, kind, mut fields) = match statement {
            Statement::Insert(insert) => {
                let ast::TableObject::TableName(name) = &insert.table else { return refuse(&insert.table) };
                let (table, mut name) = self.target(name)?;
                name = insert.table_alias.as_ref().map_or(name, |alias| syntax::name(&alias.alias));
                let (kind, returning) = self.insert(table, name, insert)?;
                (Command::Insert, table, kind, returning)
            }
            Statement::Update(update) => {
                let foreign = update.or.is_some() || update.limit.is_some() || !update.order_by.is_empty();
                let from = match &update.from {
                    Some(UpdateTableFromKind::AfterSet(from)) if !foreign => &from[..],
                    None if !foreign => &[],
                    _ => fail!(SYNTAX_ERROR, "syntax error in UPDATE"),
                };
                let (filter, returning) = (update.selection.as_ref(), update.returning.as_deref());
                let rows = self.matching(&update.table, from, &update.assignments, filter, returning)?;
                let kind = WriteKind::Update(rows.sql, rows.types, assignment(rows.table, rows.assigned));
                (Command::Update, rows.table, kind, rows.returning)
            }
            Statement::Delete(delete) => {
                let foreign =
                    !delete.tables.is_empty() || delete.limit.is_some() || !delete.order_by.is_empty();
                let target = match &delete.from {
                    FromTable::WithFromKeyword(targets) if targets.len() == 1 && !foreign => &targets[0],
                    _ => fail!(SYNTAX_ERROR, "syntax error in DELETE"),
                };
                let using = delete.using.as_deref().unwrap_or_default();
                let rows = self.matching(
                    target,
                    using,
                    &[],
                    delete.selection.as_ref(),
                    delete.returning.as_deref(),
                )?;
                (Command::Delete, rows.table, WriteKind::Delete(rows.sql, rows.types), rows.returning)
            }
            Statement::Copy {
                source: ast::CopySource::Table { table_name, columns },
                to: false,
                target: ast::CopyTarget::Stdin,
                ..
            } => {
                let (table, _) = self.target(table_name)?;
                (Command::Copy, table, WriteKind::Insert(self.copy(table, columns)?, None), None)
            }
            other => return refuse_statement(other),
        };
        fields.iter_mut().try_for_each(|fields| self.presented(fields))?;
        let returning = fields
            .as_ref()
            .map(|fields| fields.iter().map(|field| field.value.clone().into_scalar()).collect());
        let streams = matches!(kind, WriteKind::Insert(..)) && !self.reads.contains(&table.id);
        Ok((
            command,
            Step::Write(Box::new(Write { table: schema.writer(table.id)?, kind, returning, streams })),
            fields,
        ))
    }

    fn target(&mut self, name: &ObjectName) -> Result<(&'a Table, String)> {
        let name = syntax::local(name)?;
        match self.catalog.relation(&name)? {
            Relation::View(_) => refuse("writing through a view"),
            _ => Ok((self.catalog.table_named(&name)?, name)),
        }
    }

    fn returning(&mut self, list: Option<&[SelectItem]>, names: Namespace) -> Result<Option<Vec<Field>>> {
        let Some(list) = list else { return Ok(None) };
        Ok(Some(self.within(Scope::new(names, Clause::Plain("RETURNING")), |binder| binder.outputs(list))?.0))
    }

    fn insert(
        &mut self,
        table: &Table,
        name: String,
        insert: &ast::Insert,
    ) -> Result<(WriteKind, Option<Vec<Field>>)> {
        let source = self.new_rows(table, insert)?;
        let earlier_reads = self.reads.len();
        let on_conflict = match &insert.on {
            None => None,
            Some(OnInsert::OnConflict(clause)) => Some(self.on_conflict(table, &name, clause)?),
            Some(_) => fail!(SYNTAX_ERROR, "syntax error in INSERT"),
        };
        let names = Namespace::of_table(name, table, Place::Input(0));
        let returning = self.returning(insert.returning.as_deref(), names)?;
        // Conflicts are settled row by row, so a subquery would see the rows before, as it must not.
        let is_one_row = matches!(&source, Source::Values(rows) if rows.len() == 1);
        if on_conflict.is_some() && !is_one_row && self.reads[earlier_reads..].contains(&table.id) {
            return refuse(
                "reading a table in ON CONFLICT or RETURNING while upserting several rows into it",
            );
        }
        Ok((WriteKind::Insert(source, on_conflict), returning))
    }

    fn new_rows(&mut self, table: &Table, insert: &ast::Insert) -> Result<Source> {
        if insert.or.is_some()
            || insert.ignore
            || insert.replace_into
            || insert.overwrite
            || !insert.assignments.is_empty()
        {
            fail!(SYNTAX_ERROR, "syntax error in INSERT");
        }
        let named = insert.columns.iter().map(syntax::local).collect::<Result<Vec<_>>>()?;
        let (targets, fills) = (targets(table, &named)?, self.fills(table)?);
        let row = |binder: &mut Self, values: Vec<Option<Typed>>| {
            if values.len() > targets.len() {
                fail!(SYNTAX_ERROR, "INSERT has more expressions than target columns");
            } else if values.len() < named.len() {
                fail!(SYNTAX_ERROR, "INSERT has more target columns than expressions");
            }
            binder.new_row(table, &fills, targets.iter().copied().zip(values), insert.overriding.as_ref())
        };
        let source = match insert.source.as_deref() {
            None => Source::Values(vec![row(self, Vec::new())?]),
            Some(ast::Query {
                body, with: None, order_by: None, limit_clause: None, fetch: None, ..
            }) if let SetExpr::Values(values) = &**body => {
                Source::Values(self.value_rows(values, |binder, exprs| {
                    let values =
                        exprs.iter().map(|expr| binder.unless_default(expr)).collect::<Result<_>>()?;
                    row(binder, values)
                })?)
            }
            Some(query) => {
                let query = self.query(query)?;
                let input = |(at, value): (usize, Typed)| match value.ty {
                    Type::Unknown => Some(value),
                    ty => Some(Typed {
                        typmod: value.typmod,
                        alias: value.alias,
                        ..Typed::slot(Slot::Input(at, ty), ty)
                    }),
                };
                let row = row(self, query.values().into_iter().enumerate().map(input).collect())?;
                let types = query.outputs.iter().map(|field| field.value.ty).collect();
                Source::Query(finish(&query.sql()), types, row)
            }
        };
        Ok(source)
    }

    /// The query behind COPY TO. It leaves generated columns out, so that COPY FROM can read its rows.
    fn copied(&self, name: &ObjectName, columns: &[ast::Ident]) -> Result<Box<ast::Query>> {
        let list = match syntax::local(name).and_then(|name| self.catalog.table_named(&name)) {
            _ if !columns.is_empty() => join(columns.iter().map(ToString::to_string), ", "),
            Ok(table) => {
                let stored = table.columns.iter().filter(|column| !matches!(column.fill, Fill::Generated(_)));
                join(stored.map(|column| format!("\"{}\"", column.name.replace('"', "\"\""))), ", ")
            }
            Err(_) => "*".into(),
        };
        syntax::query(&format!("SELECT {list} FROM {name}"))
    }

    fn copy(&mut self, table: &Table, columns: &[ast::Ident]) -> Result<Source> {
        let mut targets = targets(table, &columns.iter().map(syntax::name).collect::<Vec<_>>())?;
        targets.retain(|&at| !columns.is_empty() || !matches!(table.columns[at].fill, Fill::Generated(_)));
        self.parameters = targets.iter().map(|&at| table.columns[at].ty).collect();
        let fields = targets.iter().enumerate().map(|(at, &target)| {
            let ty = table.columns[target].ty;
            (target, Some(Typed::slot(Slot::Input(at, ty), ty)))
        });
        let fills = self.fills(table)?;
        Ok(Source::Copy(self.new_row(table, &fills, fields, Some(&InsertOverriding::System))?))
    }

    fn unless_default(&mut self, expr: &Expr) -> Result<Option<Typed>> {
        match expr {
            Expr::Identifier(word)
                if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default") =>
            {
                Ok(None)
            }
            _ => self.expression(expr).map(Some),
        }
    }

    fn fills(&mut self, table: &Table) -> Result<Vec<Typed>> {
        table.columns.iter().map(|column| self.fill(column)).collect()
    }

    /// A whole row: the values given for some positions, and `fills` for the rest.
    fn new_row(
        &mut self,
        table: &Table,
        fills: &[Typed],
        given: impl Iterator<Item = (usize, Option<Typed>)>,
        overriding: Option<&InsertOverriding>,
    ) -> Result<Vec<Scalar>> {
        let mut row = vec![None; fills.len()];
        for (position, value) in given.filter_map(|(position, value)| Some((position, value?))) {
            let column = &table.columns[position];
            let value = self.assign(value, column)?;
            match (&column.fill, overriding) {
                (Fill::Identity { .. }, Some(InsertOverriding::User)) => {}
                (Fill::Identity { always: true, .. }, None) | (Fill::Generated(_), _) => {
                    fail!(
                        GENERATED_ALWAYS,
                        "cannot insert a non-DEFAULT value into column \"{}\"",
                        column.name
                    )
                }
                _ => row[position] = Some(value),
            }
        }
        Ok(row
            .into_iter()
            .zip(fills)
            .map(|(value, fill)| value.unwrap_or_else(|| fill.clone()).into_scalar())
            .collect())
    }

    fn on_conflict(&mut self, table: &Table, name: &str, clause: &ast::OnConflict) -> Result<OnConflict> {
        let uniques: Vec<_> = table.indexes.iter().filter(|index| index.is_unique()).collect();
        let mut arbiters: Vec<_> = (0..uniques.len()).collect();
        match (&clause.conflict_target, &clause.action) {
            (None, OnConflictAction::DoNothing) => {}
            (None, _) => fail!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            ),
            (Some(ConflictTarget::OnConstraint(constraint)), _) => {
                let constraint = syntax::local(constraint)?;
                arbiters.retain(|&at| uniques[at].name == constraint && uniques[at].is_constraint());
                if arbiters.is_empty() {
                    fail!(
                        UNDEFINED_OBJECT,
                        "constraint \"{constraint}\" for table \"{}\" does not exist",
                        table.name
                    );
                }
            }
            (Some(ConflictTarget::Columns { columns, predicate }), _) => {
                let columns = columns
                    .iter()
                    .map(|column| table.position(&syntax::name(column)))
                    .collect::<Result<Vec<_>>>()?;
                let scope =
                    Scope::new(Namespace::of_table(name.into(), table, Place::Bare), Clause::Plain("WHERE"));
                let given = |binder: &mut Self| {
                    binder.inlining(true, |binder| binder.where_clause(predicate.as_ref()))
                };
                let (given, _) = self.within(scope, given)?;
                arbiters.clear();
                for (at, index) in
                    uniques.iter().enumerate().filter(|(_, index)| index.makes_unique(&columns))
                {
                    if index.predicate.is_none() || self.index_filter(table, index, Place::Bare)? == given {
                        arbiters.push(at);
                    }
                }
                let has_partial = uniques.iter().any(|index| index.makes_unique(&columns));
                if arbiters.is_empty() && has_partial && predicate.is_some() {
                    // It may imply the index's condition, which PostgreSQL would prove.
                    return refuse("an ON CONFLICT condition that is not the index's own");
                } else if arbiters.is_empty() {
                    fail!(
                        INVALID_COLUMN_REFERENCE,
                        "there is no unique or exclusion constraint matching the ON CONFLICT specification"
                    );
                }
            }
        }
        let OnConflictAction::DoUpdate(update) = &clause.action else {
            return Ok(OnConflict { arbiters, update: None });
        };
        let mut names = Namespace::of_table(name.into(), table, Place::Input(0));
        names.extend(Namespace::of_table(
            "excluded".into(),
            table,
            Place::Input(layout::row_types(table).len()),
        ))?;
        let (update, _) = self.within(Scope::new(names, Clause::Plain("UPDATE")), |binder| {
            let (columns, values) = binder.assignments(table, &update.assignments)?;
            let condition = update
                .selection
                .as_ref()
                .map(|condition| binder.condition(condition, "WHERE"))
                .transpose()?;
            Ok(Upsert {
                condition: condition.map(Typed::into_scalar),
                values: values.into_iter().map(Typed::into_scalar).collect(),
                assignment: assignment(table, columns),
            })
        })?;
        Ok(OnConflict { arbiters, update: Some(update) })
    }

    fn assignments(&mut self, table: &Table, list: &[ast::Assignment]) -> Result<(Vec<usize>, Vec<Typed>)> {
        let (mut positions, mut values) = (Vec::new(), Vec::new());
        for ast::Assignment { target, value } in list {
            let pairs: Vec<_> = match (target, value) {
                (AssignmentTarget::ColumnName(name), value) => vec![(name, value)],
                (AssignmentTarget::Tuple(names), Expr::Tuple(values)) if names.len() == values.len() => {
                    names.iter().zip(values).collect()
                }
                (_, Expr::Tuple(_)) => {
                    fail!(SYNTAX_ERROR, "number of columns does not match number of values")
                }
                _ => return refuse("setting several columns from one subquery"),
            };
            for (name, value) in pairs {
                // A qualifier would name a column here, of which this would be a field.
                let (qualifier, name) = syntax::qualified(name)?;
                let position = table.position(qualifier.as_ref().unwrap_or(&name))?;
                let column = &table.columns[position];
                if positions.contains(&position) || qualifier.is_some() {
                    fail!(SYNTAX_ERROR, "multiple assignments to same column \"{}\"", column.name);
                }
                values.push(match (self.unless_default(value)?, &column.fill) {
                    (None, _) => self.fill(column)?,
                    (Some(_), Fill::Generated(_) | Fill::Identity { always: true, .. }) => {
                        fail!(GENERATED_ALWAYS, "column \"{name}\" can only be updated to DEFAULT")
                    }
                    (Some(value), _) => self.assign(value, column)?,
                });
                positions.push(position);
            }
        }
        Ok((positions, values))
    }

    /// The query behind an UPDATE or a DELETE.
    fn matching(
        &mut self,
        target: &TableWithJoins,
        others: &[TableWithJoins],
        assignments: &[ast::Assignment],
        filter: Option<&Expr>,
        returning: Option<&[SelectItem]>,
    ) -> Result<Matching<'a>> {
        let (TableFactor::Table { name, alias, args: None, .. }, []) = (&target.relation, &target.joins[..])
        else {
            fail!(SYNTAX_ERROR, "only a table can be changed");
        };
        let (table, name) = self.target(name)?;
        let name = alias.as_ref().map_or(name, |alias| syntax::name(&alias.name));
        self.indexed.extend(table.indexed_expressions());
        let source = self.new_source();
        let place = Place::Source(&source);
        let (mut from, mut names) = self.sources(others, Namespace::of_table(name, table, place))?;
        from.insert(0, format!("{} {source}", layout::table(table)));

        let scope = Scope::new(names.clone(), Clause::Plain("UPDATE"));
        let ((filter, (assigned, values)), _) = self.within(scope, |binder| {
            Ok((binder.where_clause(filter)?, binder.assignments(table, assignments)?))
        })?;
        let mut inputs: Vec<_> =
            (0..layout::row_types(table).len()).map(|at| place.value(table, at)).collect();
        let width = inputs.len();
        for field in names.fields_mut().filter(|_| returning.is_some()) {
            let known = inputs.iter().position(|input| input.sql == field.value.sql);
            let (at, ty) = (known.unwrap_or(inputs.len()), field.value.ty);
            inputs.extend(known.is_none().then(|| field.value.clone()));
            field.value = Typed { typmod: field.value.typmod, ..Typed::slot(Slot::Input(at, ty), ty) };
        }
        inputs.splice(width..width, values);

        let list = join(inputs.iter().map(|input| &input.sql), ", ");
        let mut sql = format!("SELECT {list} FROM {}{filter}", from.join(", "));
        if !others.is_empty() {
            // A row that joins several times changes once, and SQLite takes all its values from one of them.
            sql += &format!(
                " GROUP BY {}",
                join(layout::locator(table).iter().map(|&at| inputs[at].collated()), ", ")
            );
        }
        let types = inputs.iter().map(|input| input.ty).collect();
        Ok(Matching {
            table,
            sql: finish(&sql),
            types,
            assigned,
            returning: self.returning(returning, names)?,
        })
    }
}

struct Matching<'a> {
    table: &'a Table,
    sql: Sql,
    types: Vec<Type>,
    assigned: Vec<usize>,
    returning: Option<Vec<Field>>,
}

/// The positions of the columns named, or of all if none is.
fn targets(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    if names.is_empty() {
        return Ok(table.live_columns().map(|(position, _)| position).collect());
    }
    let position = |(at, name): (usize, &String)| match names[..at].contains(name) {
        true => fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once"),
        false => table.position(name),
    };
    names.iter().enumerate().map(position).collect()
}
