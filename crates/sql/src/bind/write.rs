//! Whole statements, and above all those that write.
//!
//! None of these becomes its SQLite namesake. Each becomes a query for the rows concerned, which the
//! runner then changes one at a time, keeping constraints in PostgreSQL's way and order.

use sqlparser::ast::{self, AssignmentTarget, Expr, ObjectName, SelectItem, SetExpr, Statement};
use values::{Result, Type, fail};

use super::{
    Binder, Field, Place, STORED, Typed,
    clauses::{self, Change, Clauses, Insert, Named},
    finish, join, refuse_statement,
    scope::{Clause, Namespace, Scope},
    with::{Rows, Written},
    writer::assignment,
};
use crate::{
    Command,
    catalog::{Fill, Relation, Table, no_relation},
    plan::{Member, Scan, Slot, Sql, Step, Work, Write, WriteKind},
    schema::Schema,
    sqlite::layout,
    syntax::{self, refuse, refuse_any},
    system,
};

const AFRESH: &str =
    "calling a function that is not STABLE and that reads a table which the statement changes";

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

/// A COPY's table and columns, and whether it reads them. The scanner has taken its options.
fn as_copy(statement: &Statement) -> Option<(&ObjectName, &[ast::Ident], bool)> {
    match statement {
        Statement::Copy {
            source: ast::CopySource::Table { table_name, columns },
            to,
            target: ast::CopyTarget::Stdin | ast::CopyTarget::Stdout,
            options,
            legacy_options,
            payload: _,
        } if options.is_empty() && legacy_options.is_empty() => Some((table_name, columns, *to)),
        _ => None,
    }
}

impl<'a> Binder<'a> {
    pub(super) fn statement(
        &mut self,
        schema: &Schema,
        statement: &Statement,
    ) -> Result<(Command, Work, Option<Vec<Field>>)> {
        if let Some((table_name, columns, true)) = as_copy(statement) {
            return self.copy_out(schema, table_name, columns);
        }
        let mut members = Vec::new();
        let (command, step, fields) = match statement {
            Statement::Query(query) => {
                let query = &Clauses::of(query)?;
                let mut writes = writing(query.body).is_some();
                for member in query.members {
                    writes |= writing(Written::of(member)?.query.body).is_some();
                }
                if writes {
                    members = self.each_member(query, |binder, member| {
                        binder.member(schema, member, query.recursive)
                    })?;
                }
                match writing(query.body) {
                    Some(statement) => self.write(schema, statement)?,
                    None => {
                        let mut query =
                            if writes { self.query_without_with(query)? } else { self.query_of(query)? };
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
        refuse_any(&[(!members.is_empty() && !self.reads_afresh.is_empty(), AFRESH)])?;
        for (member, table) in members.iter_mut().zip(&self.common_tables) {
            member.needed = table.references > 0;
        }
        Ok((command, Work::Steps(members, step), fields))
    }

    fn member(&mut self, schema: &Schema, member: &Written, recursive: bool) -> Result<Member> {
        let index = self.common_tables.len();
        let step = match writing(member.query.body) {
            Some(statement) => {
                refuse_any(&[(!member.query.is_bare(), "a WITH inside a member that writes")])?;
                let (_, step, fields) = self.write(schema, statement)?;
                let rows = if fields.is_some() { Rows::Member(index) } else { Rows::None };
                self.declare(member, fields.unwrap_or_default(), rows, 0)?;
                step
            }
            None => {
                let definition = self.common_table(member, recursive, 0)?;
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
        let mut at_once = None;
        let (command, table, kind, mut fields) = match statement {
            Statement::Insert(insert) => {
                let insert = Insert::of(insert)?;
                let (table, name) = self.target(insert.table)?;
                let (kind, returning) = self.insert(table, insert.alias.clone().unwrap_or(name), &insert)?;
                (Command::Insert, table, kind, returning)
            }
            Statement::Update(update) => {
                let rows = self.matching(Change::of_update(update)?)?;
                let kind = WriteKind::Update(rows.sql, rows.types, assignment(rows.table, rows.assigned));
                (Command::Update, rows.table, kind, rows.returning)
            }
            Statement::Delete(delete) => {
                let rows = self.matching(Change::of_delete(delete)?)?;
                let is_unseen = rows.returning.is_none() && schema.writer(rows.table.id)?.children.is_empty();
                at_once = rows.alone.filter(|_| is_unseen).map(|rows| finish(&format!("DELETE FROM {rows}")));
                (Command::Delete, rows.table, WriteKind::Delete(rows.sql, rows.types), rows.returning)
            }
            _ if let Some((table_name, columns, false)) = as_copy(statement) => {
                let (table, _) = self.target(table_name)?;
                (Command::Copy, table, WriteKind::Insert(self.copy(table, columns)?, None), None)
            }
            other => return refuse_statement(other),
        };
        fields.iter_mut().try_for_each(|fields| self.presented(fields))?;
        let returning = fields
            .as_ref()
            .map(|fields| fields.iter().map(|field| field.value.clone().into_scalar()).collect());
        let is_one_row =
            matches!(&kind, WriteKind::Insert(crate::plan::NewRows::Values(rows), None) if rows.len() == 1);
        let is_read_afterwards = fields.iter().flatten().any(|field| field.value.sql.contains("SELECT "));
        refuse_any(&[(
            self.reads_afresh.contains(&table.id) && (!is_one_row || is_read_afterwards),
            AFRESH,
        )])?;
        let streams = matches!(kind, WriteKind::Insert(_, _)) && !self.reads.contains(&table.id);
        Ok((
            command,
            Step::Write(Box::new(Write {
                table: schema.writer(table.id)?,
                kind,
                returning,
                streams,
                at_once,
            })),
            fields,
        ))
    }

    fn target(&mut self, name: &ObjectName) -> Result<(&'a Table, String)> {
        let name = syntax::object_name(name)?;
        if system::table(&name, self.path).is_some() {
            return refuse(format_args!("writing to the system table {name}"));
        }
        match self.catalog.find(&name, self.path) {
            None => Err(no_relation(&name.to_string())),
            Some(Relation::View(_)) => refuse("writing through a view"),
            Some(Relation::Table(Table { query: Some(_), .. })) => {
                fail!(WRONG_OBJECT_TYPE, "cannot change materialized view \"{name}\"")
            }
            Some(_) => Ok((self.catalog.table_named(&name, self.path)?, name.name)),
        }
    }

    pub(super) fn returning(
        &mut self,
        list: Option<&[SelectItem]>,
        names: Namespace,
    ) -> Result<Option<Vec<Field>>> {
        let Some(list) = list else { return Ok(None) };
        Ok(Some(
            self.within(Scope::new(names, Clause::RETURNING), |binder| {
                binder.row_by_row(|binder| binder.outputs(list))
            })?
            .0,
        ))
    }

    fn copy_out(
        &mut self,
        schema: &Schema,
        name: &ObjectName,
        columns: &[ast::Ident],
    ) -> Result<(Command, Work, Option<Vec<Field>>)> {
        let table = match self.catalog.find(&syntax::object_name(name)?, self.path) {
            Some(Relation::Table(table)) if table.query.is_none() => table,
            Some(_) => fail!(WRONG_OBJECT_TYPE, "cannot copy from {name}, which is not a table"),
            None => {
                let list = if columns.is_empty() {
                    "*".into()
                } else {
                    join(columns.iter().map(ToString::to_string), ", ")
                };
                return self.statement(
                    schema,
                    &Statement::Query(syntax::query(&format!("SELECT {list} FROM {name}"))?),
                );
            }
        };
        let field = |at: usize| Field::new(&table.columns[at].name, STORED.value(table, at));
        let mut fields: Vec<_> = copied_columns(table, columns)?.into_iter().map(field).collect();
        self.presented(&mut fields)?;
        let keys: Vec<_> = layout::locator(table).into_iter().map(|at| STORED.value(table, at)).collect();
        let inputs =
            keys.iter().enumerate().map(|(at, key)| Typed::slot(Slot::Input(at, key.ty), key.ty).collated());
        let list = join(fields.iter().map(|field| &field.value).chain(&keys).map(|value| &value.sql), ", ");
        let (columns, order) =
            (join(keys.iter().map(|key| &key.sql), ", "), join(keys.iter().map(Typed::collated), ", "));
        let query = |filter: &str| {
            finish(&format!("SELECT {list} FROM {} t {filter} ORDER BY {order}", layout::table(table)))
        };
        let scan = Scan {
            from_start: query(""),
            onward: query(&format!("WHERE ({columns}) > ({})", join(inputs, ", "))),
            key_types: keys.iter().map(|key| key.ty).collect(),
        };
        Ok((Command::Select, Work::Scan(Box::new(scan)), Some(fields)))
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
                if let (Some(_), Type::Composite(_)) = (&qualifier, column.ty) {
                    return refuse("assigning to one field of a composite value");
                } else if qualifier.is_some() {
                    fail!(
                        DATATYPE_MISMATCH,
                        "cannot assign to a field of column \"{}\" of type {}",
                        column.name,
                        column.ty
                    );
                } else if positions.contains(&position) {
                    fail!(SYNTAX_ERROR, "multiple assignments to same column \"{}\"", column.name);
                }
                let earlier_constants = self.constants.found.len();
                let value = match (self.unless_default(value, Some(column.ty))?, &column.fill) {
                    (None, _) => self.fill(column)?,
                    (Some(_), Fill::Generated(_) | Fill::Identity { always: true, sequence: _ }) => {
                        fail!(GENERATED_ALWAYS, "column \"{name}\" can only be updated to DEFAULT")
                    }
                    (Some(value), _) => self.assign(value, column)?,
                };
                self.constants.note(earlier_constants, &value);
                // PostgreSQL evaluates them in the order of the table's columns.
                let at = positions.partition_point(|&earlier| earlier < position);
                values.insert(at, value);
                positions.insert(at, position);
            }
        }
        Ok((positions, values))
    }

    /// The query behind an UPDATE or a DELETE.
    fn matching(&mut self, change: Change) -> Result<Matching<'a>> {
        let Change {
            target: ast::TableWithJoins { relation, joins },
            others,
            assignments,
            filter,
            returning,
        } = change;
        let (Named { name, alias, arguments: None, with_ordinality: false }, []) =
            (Named::of(relation)?, &joins[..])
        else {
            fail!(SYNTAX_ERROR, "only a table can be changed");
        };
        let (table, name) = self.target(name)?;
        let name = alias.map(clauses::alias).transpose()?.map_or(name, |(alias, _)| alias);
        self.note_indexes(table);
        let source = self.new_source();
        let place = Place::Source(&source);
        let target = format!("{} {source}", layout::table(table));
        self.joins = Default::default();
        self.note_entry(&target, Some(table.id), [&table.name, &name]);
        let mut names = Namespace::of_table(name, table, place);
        names.relations[0].schema =
            self.catalog.schema_name(table.schema).filter(|_| alias.is_none()).map(String::from);
        let (mut from, mut names) = self.sources(others, Some(target), names)?;

        let scope = Scope::new(names.clone(), Clause::UPDATE);
        let ((mut filter, (assigned, values)), _) = self.within(scope, |binder| {
            Ok((binder.where_clause(filter)?, binder.assignments(table, assignments)?))
        })?;
        self.speed_up_joins(from.iter_mut().chain([&mut filter]).collect())?;
        let mut inputs: Vec<_> =
            (0..layout::row_types(table).len()).map(|at| place.value(table, at)).collect();
        let width = inputs.len();
        for field in names.fields_mut().filter(|_| returning.is_some()) {
            let known = inputs.iter().position(|input| input.sql == field.value.sql);
            let (at, ty) = (known.unwrap_or(inputs.len()), field.value.ty);
            inputs.extend(known.is_none().then(|| field.value.clone()));
            let slot = Typed::slot(Slot::Input(at, ty), ty);
            field.value = Typed { direct: slot.direct, nullable: true, ..field.value.moved_to(slot.sql) };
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
        let is_plain = others.is_empty() && !filter.contains("SELECT ") && !self.volatility.is_volatile();
        let types = inputs.iter().map(|input| input.ty).collect();
        Ok(Matching {
            alone: is_plain.then(|| format!("{} AS {source}{filter}", layout::table(table))),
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
    /// The table and the WHERE, if that reads nothing but the row at hand.
    alone: Option<String>,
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

/// The same for COPY. It leaves generated columns out, so that COPY FROM can read the rows of COPY TO.
pub fn copied_columns(table: &Table, names: &[ast::Ident]) -> Result<Vec<usize>> {
    let mut positions = targets(table, &names.iter().map(syntax::name).collect::<Vec<_>>())?;
    let is_generated = |&at: &usize| matches!(table.columns[at].fill, Fill::Generated(_));
    if let Some(at) = positions.iter().copied().find(is_generated).filter(|_| !names.is_empty()) {
        fail!(INVALID_COLUMN_REFERENCE, "column \"{}\" is a generated column", table.columns[at].name);
    }
    positions.retain(|at| !is_generated(at));
    Ok(positions)
}
