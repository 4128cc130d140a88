//! Whole statements, and above all those that write.
//!
//! None of these becomes its SQLite namesake. Each becomes a query for the rows concerned, which the
//! runner then changes one at a time, keeping constraints in PostgreSQL's way and order.

use sqlparser::ast::{
    self, AssignmentTarget, Expr, FromTable, ObjectName, SelectItem, SetExpr, Statement, TableFactor,
    TableWithJoins, UpdateTableFromKind,
};
use values::{Result, Type, fail};

use super::{
    Binder, Field, Place, Typed, finish, join, refuse_statement,
    scope::{Clause, Namespace, Scope},
    with::Rows,
    writer::assignment,
};
use crate::{
    Command,
    catalog::{Fill, Relation, Table},
    plan::{Member, Slot, Sql, Step, Work, Write, WriteKind},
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

    pub(super) fn returning(
        &mut self,
        list: Option<&[SelectItem]>,
        names: Namespace,
    ) -> Result<Option<Vec<Field>>> {
        let Some(list) = list else { return Ok(None) };
        Ok(Some(self.within(Scope::new(names, Clause::RETURNING), |binder| binder.outputs(list))?.0))
    }

    /// The query behind COPY TO. It leaves generated columns out, so that COPY FROM can read its rows.
    fn copied(&self, name: &ObjectName, columns: &[ast::Ident]) -> Result<Box<ast::Query>> {
        let list = match syntax::local(name).and_then(|name| self.catalog.table_named(&name)) {
            _ if !columns.is_empty() => join(columns.iter().map(ToString::to_string), ", "),
            Ok(table) => {
                let stored =
                    table.live_columns().filter(|(_, column)| !matches!(column.fill, Fill::Generated(_)));
                join(stored.map(|(_, column)| format!("\"{}\"", column.name.replace('"', "\"\""))), ", ")
            }
            Err(_) => "*".into(),
        };
        syntax::query(&format!("SELECT {list} FROM {name}"))
    }

    pub(super) fn assignments(
        &mut self,
        table: &Table,
        list: &[ast::Assignment],
    ) -> Result<(Vec<usize>, Vec<Typed>)> {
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
        self.note_indexes(table);
        let source = self.new_source();
        let place = Place::Source(&source);
        let (mut from, mut names) = self.sources(others, Namespace::of_table(name, table, place))?;
        from.insert(0, format!("{} {source}", layout::table(table)));

        let scope = Scope::new(names.clone(), Clause::UPDATE);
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
pub fn targets(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    if names.is_empty() {
        return Ok(table.live_columns().map(|(position, _)| position).collect());
    }
    let position = |(at, name): (usize, &String)| match names[..at].contains(name) {
        true => fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once"),
        false => table.position(name),
    };
    names.iter().enumerate().map(position).collect()
}
