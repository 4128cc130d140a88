//! Whole statements, and above all those that write.
//!
//! None of these becomes its SQLite namesake. Each becomes a query for the rows concerned, which the
//! runner then changes one at a time, keeping constraints in PostgreSQL's way and order.
//! A plain UPDATE also has [a shorter way](super::in_place).

use sqlparser::ast::{self, AssignmentTarget, Expr, ObjectName, SelectItem, SetExpr, Statement};
use values::{Result, Type, fail};

use super::{
    Binder, Field, Place, STORED, Typed,
    clauses::{self, Call, Change, Clauses, Insert, Named},
    expression::{boolean, connect},
    finish,
    in_place::Alone,
    join, refuse_statement,
    scope::{Clause, Namespace, Scope},
    target::Target,
    volatile::unrepeatable,
    with::{Rows, Written},
    writer::assignment,
};
use crate::{
    Command,
    catalog::{Fill, Relation, Table, policy::Verb, trigger::Event},
    plan::{Late, Member, NewRows, OnConflict, Slot, Sql, Step, Work, Write, WriteKind},
    rights::{Allowed, Kind},
    schema::Schema,
    sqlite::{draft, layout, names},
    syntax::{self, refuse, refuse_any},
};

const AFRESH: &str =
    "calling a function that is not STABLE and that reads a table which the statement changes";

/// A step, and its result's columns if it has a result.
type Bound = (Command, Step, Option<Vec<Field>>);

/// The statement that a query's body is, if it writes.
pub(super) fn writing(body: &SetExpr) -> Option<&Statement> {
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
            Statement::Call(call) => {
                self.procedure_call(call).map(|(step, fields)| (Command::Call, step, fields))?
            }
            Statement::Query(query)
                if (schema.has_stored_code || self.feeds_loop())
                    && let Some((step, fields)) = self.called_from_outside(query)? =>
            {
                (Command::Select, step, Some(fields))
            }
            Statement::Query(query) => {
                let moved = self.own_set_in_from(query)?;
                let query = &Clauses::of(moved.as_deref().unwrap_or(query))?;
                if query.recursive && matches!(query.body, SetExpr::Merge(_)) {
                    fail!(SYNTAX_ERROR, "WITH RECURSIVE is not supported for MERGE statement");
                }
                let mut writes = writing(query.body).is_some();
                for member in query.members {
                    writes |= writing(Written::of(member)?.query.body).is_some();
                }
                if writes {
                    self.run_beforehand(schema, query, statement, &mut members)?;
                }
                if let (SetExpr::Select(select), []) = (query.body, query.members) {
                    self.outermost = &**select;
                }
                match writing(query.body) {
                    Some(statement) => self.write(schema, statement)?,
                    None => {
                        let mut query = match writes {
                            true => self.query_without_with(query)?,
                            false => self.query_of(query).inspect(|_| self.sites.hand_on(0))?,
                        };
                        if query.outputs.iter().any(|field| field.value.alias.is_some()) {
                            query = self.open(query);
                        }
                        self.presented(&mut query.outputs)?;
                        let fields = query.outputs.clone();
                        for super::locking::Locked { table, key, .. } in
                            query.locked.drain(..).filter(|_| query.locks && !writes)
                        {
                            self.locked.push((table, key.iter().map(|value| value.ty).collect()));
                            query.outputs.extend(key.into_iter().map(|value| Field::new("", value)));
                        }
                        let step = match self.variables.is_some() && query.is_direct() {
                            true => Step::Late(Late {
                                rows: None,
                                outputs: query.values().into_iter().map(Typed::into_scalar).collect(),
                            }),
                            false => Step::Query(finish(&query.sql())),
                        };
                        (Command::Select, step, Some(fields))
                    }
                }
            }
            statement => self.write(schema, statement)?,
        };
        for (member, table) in members.iter_mut().zip(&self.common_tables) {
            member.needed = table.references > 0 && !matches!(table.rows, Rows::Named(..));
        }
        // Beside members a write keeps its changes until the end, where the calls for later rows would not see them.
        if self.common_tables.iter().any(|it| it.streamed.is_some())
            && members.iter().all(|it| !it.needed && matches!(it.step, Step::Query(_)))
        {
            members.clear();
        }
        refuse_any(&[(!members.is_empty() && !self.reads_afresh.is_empty(), AFRESH)])?;
        // An upsert changes its table as it goes, where a member must not see that.
        let upserts =
            |step: &Step| matches!(step, Step::Write(it) if matches!(it.kind, WriteKind::Insert(_, Some(_))));
        if upserts(&step) || members.iter().any(|member| upserts(&member.step)) {
            members.iter_mut().for_each(|member| member.may_wait = false);
        }
        members.extend(self.first_call.take());
        Ok((command, Work::Steps(members, step), fields))
    }

    /// Adds the members of a query's WITH to those of the plan.
    fn run_beforehand(
        &mut self,
        schema: &Schema,
        query: &Clauses,
        whole: &Statement,
        members: &mut Vec<Member>,
    ) -> Result<()> {
        let first = members.len();
        self.each_member(query, |binder, member| {
            binder.member(schema, member, (query.recursive, first), whole, members)
        })
        .map(drop)
    }

    /// Its siblings start at `first`.
    fn member(
        &mut self,
        schema: &Schema,
        member: &Written,
        (recursive, first): (bool, usize),
        whole: &Statement,
        members: &mut Vec<Member>,
    ) -> Result<()> {
        let mut index = self.common_tables.len();
        let step = match writing(member.query.body) {
            Some(statement) => {
                refuse_any(&[
                    (
                        member.query.members.iter().any(|inner| writing(&inner.query.body).is_some()),
                        "a statement that writes, anywhere but in the outermost WITH,",
                    ),
                    (matches!(statement, Statement::Merge(_)), "MERGE as a member of a WITH"),
                ])?;
                self.run_beforehand(schema, &member.query, whole, members)?;
                let first_site = self.sites.len();
                let (_, step, fields) = self.write(schema, statement)?;
                if !matches!(&step, Step::Write(write) if write.kind.adds_one_row()) {
                    self.sites.shuffle(self.sites.since(first_site));
                }
                self.sites.come_first(self.sites.since(first_site));
                // Its own members are out of sight from here on.
                self.common_tables[index..].iter_mut().for_each(|inner| inner.name.clear());
                index = self.common_tables.len();
                let rows = if fields.is_some() { Rows::Member(index) } else { Rows::None };
                self.declare(member, fields.unwrap_or_default(), rows, first)?;
                if let Step::Write(write) = &step {
                    self.common_tables[index].writes = Some(write.table.id);
                }
                step
            }
            None => {
                let earlier_reads = self.reads.len();
                let (mut definition, volatility) =
                    self.tracking(|binder| binder.common_table(member, recursive, first))?;
                if recursive {
                    self.keep_lazy(index, std::slice::from_mut(&mut definition));
                }
                let is_streamed = self.common_tables[index].streamed.is_some();
                let rows = &mut self.common_tables[index].rows;
                let &mut Rows::Named(ref name, bytes) = rows else {
                    unreachable!("SQLite has every member that only reads")
                };
                let query = format!("WITH RECURSIVE {definition} SELECT * FROM {name}");
                // A recursion may be endless but for its reader's LIMIT. If no write can change it, it can run late.
                let runs_late = recursive && self.reads.len() == earlier_reads && !volatility.is_volatile();
                let step = Step::Query(finish(&query));
                *rows = match is_streamed || !volatility.is_volatile() && member.is_lazy_in(whole) {
                    _ if runs_late => Rows::Named(format!("({query})"), bytes),
                    true => Rows::Inlined(index, query),
                    false => Rows::Member(index),
                };
                step
            }
        };
        let types = self.common_tables[index].fields.iter().map(|field| field.value.ty).collect();
        members.push(Member { step, types, needed: true, may_wait: member.is_never_joined_in(whole) });
        Ok(())
    }

    fn write(&mut self, schema: &Schema, statement: &Statement) -> Result<Bound> {
        self.writes = true;
        let (mut at_once, mut alone, first_site) = (None, None, self.sites.len());
        let (command, target, kind, mut fields) = match statement {
            Statement::Insert(insert) => {
                let insert = Insert::of(insert)?;
                let target = self.target(insert.table, Some(Event::Insert))?;
                let (kind, returning) = self.insert(&target, &insert)?;
                (Command::Insert, target, kind, returning)
            }
            Statement::Merge(merge) => {
                let (target, kind) = self.merge(merge)?;
                (Command::Merge, target, kind, None)
            }
            Statement::Update(update) => {
                let change = Change::of_update(update)?;
                let (list, rows) = (change.assignments, self.matching(change)?);
                alone = rows.alone.map(|alone| (alone, list));
                let kind =
                    WriteKind::Update(rows.sql, rows.types, assignment(rows.target.table, rows.assigned));
                (Command::Update, rows.target, kind, rows.returning)
            }
            Statement::Delete(delete) => {
                let rows = self.matching(Change::of_delete(delete)?)?;
                let is_unseen = rows.returning.is_none()
                    && schema.writer(rows.target.table.id, &self.path)?.children.is_empty();
                let name = draft::table(rows.target.table);
                let delete =
                    |Alone { source, filter, .. }| finish(&format!("DELETE FROM {name} AS {source}{filter}"));
                at_once = rows.alone.filter(|_| is_unseen).map(delete);
                (Command::Delete, rows.target, WriteKind::Delete(rows.sql, rows.types), rows.returning)
            }
            _ if let Some((table_name, columns, false)) = as_copy(statement) => {
                if let Some(Relation::View(view)) =
                    self.catalog.find(&syntax::object_name(table_name)?, &self.path)
                    && view.instead_of(Event::Insert).is_none()
                {
                    fail!(WRONG_OBJECT_TYPE, "cannot copy to view \"{}\"", view.name);
                }
                let target = self.target(table_name, Some(Event::Insert))?;
                let rows = self.copy(&target, columns)?;
                (Command::Copy, target, WriteKind::Insert(rows, None), None)
            }
            other => return refuse_statement(other),
        };
        let table = target.table;
        self.need_for_write(&target, &kind)?;
        let (earlier_reads, later_sites) = (self.reads.len(), self.sites.len());
        let row_checks = self.row_checks(&target, &kind)?;
        let policies_read_table = self.reads[earlier_reads..].contains(&table.id);
        let shown_by = if command == Command::Delete { Vec::new() } else { self.check_options(&target)? };
        fields.iter_mut().try_for_each(|fields| self.presented(fields))?;
        let returning = fields
            .as_ref()
            .map(|fields| fields.iter().map(|field| field.value.clone().into_scalar()).collect());
        let is_one_row =
            matches!(&kind, WriteKind::Insert(NewRows::Values(rows, _), None) if rows.len() == 1);
        let is_read_afterwards = fields.iter().flatten().any(|field| field.value.sql.contains("SELECT "));
        refuse_any(&[(
            self.reads_afresh.contains(&table.id) && (!is_one_row || is_read_afterwards),
            AFRESH,
        )])?;
        let writer = schema.writer(table.id, &self.path)?;
        let upserts_many = matches!(&kind, WriteKind::Insert(rows, Some(OnConflict { update: Some(_), .. }))
            if !matches!(rows, NewRows::Values(rows, _) if rows.len() == 1));
        refuse_any(&[(
            upserts_many && !writer.early_checks.is_empty(),
            "upserting several rows into a table that its own check reads",
        )])?;
        refuse_any(&[(
            writer.is_edited() && is_read_afterwards && !is_one_row && self.reads.contains(&table.id),
            "reading a table that has BEFORE triggers in its own RETURNING",
        )])?;
        refuse_any(&[(
            policies_read_table && (upserts_many || writer.is_edited() && !is_one_row),
            "upserting several rows, or changing them by a trigger, in a table that its own policy reads",
        )])?;
        let mut earlier =
            self.common_tables.iter().filter(|member| member.writes == Some(table.id)).peekable();
        let follows_members = matches!(kind, WriteKind::Insert(NewRows::Query(..), Some(_)))
            && earlier.peek().is_some()
            && earlier.all(|member| member.references > 0);
        let is_seen = match kind {
            // That would cost a load its size, so it is worth a closer look.
            WriteKind::Insert(NewRows::Copy(..), _) => {
                let changes_others = writer.triggered.is_some()
                    || self.calls_volatile_code()
                    || table.checks.iter().any(|it| self.names_code(&it.condition.text, |_| false))
                    || table.is_partitioned()
                    || table.parent().is_some();
                self.stable_code_may_read(|name| {
                    name == table.name
                        || changes_others && self.catalog.tables.iter().any(|it| it.name == name)
                })
            }
            _ => self.interpreted_since(0).any(|it| it.volatility != 'v'),
        };
        let streams = matches!(kind, WriteKind::Insert(_, _))
            && !follows_members
            && !self.reads.contains(&table.id)
            && !writer.reads_itself
            && writer.judged_ahead().is_empty()
            && !is_seen;
        self.sites.follow_triggers(later_sites);
        if writer.is_edited() && kind.gathers(streams) && !kind.adds_one_row() {
            self.sites.precede_triggers(first_site);
        }
        let (at_once, alone) = if writer.triggered.is_some() || !self.interpreted.is_empty() {
            (None, None)
        } else {
            (at_once, alone)
        };
        let at_once = at_once.filter(|_| !writer.is_watched);
        let mut write = Box::new(Write {
            table: writer,
            kind,
            returning,
            shown_by,
            row_checks,
            streams,
            follows_members,
            at_once,
            in_place: None,
        });
        if let Some((alone, list)) = alone {
            write.in_place = self.in_place(&write, &target, alone, list)?;
        }
        Ok((command, Step::Write(write), fields))
    }

    pub(super) fn returning(
        &mut self,
        list: Option<&[SelectItem]>,
        names: Namespace,
    ) -> Result<Option<Vec<Field>>> {
        let Some(list) = list else { return Ok(None) };
        let first_site = self.sites.len();
        let (fields, _) = self.within(Scope::new(names, Clause::RETURNING), |binder| {
            binder.row_by_row(|binder| binder.outputs(list))
        })?;
        self.sites.follow_triggers(first_site);
        Ok(Some(fields))
    }

    fn copy_out(
        &mut self,
        schema: &Schema,
        name: &ObjectName,
        columns: &[ast::Ident],
    ) -> Result<(Command, Work, Option<Vec<Field>>)> {
        let table = match self.find_relation(&syntax::object_name(name)?)? {
            Some(Relation::Table(table)) if table.query.is_none() && !table.is_partitioned() => table,
            Some(_) => fail!(WRONG_OBJECT_TYPE, "cannot copy from {name}, which is not a plain table"),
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
        let positions = copied_columns(table, columns)?;
        self.need_schema(table.schema);
        let need = self.need(table.id, Kind::Table, Allowed::SELECT);
        self.demands.needs[need].add(Allowed::SELECT, positions.iter().map(|&at| at as u16 + 1));
        let visible = match self.policies(table) {
            Some(policies) => self.reachable((table, &policies), &[Verb::Select], "t")?,
            None => "1".into(),
        };
        let field = |at: usize| Field::new(&table.columns[at].name, STORED.value(table, at));
        let mut fields: Vec<_> = positions.into_iter().map(field).collect();
        self.presented(&mut fields)?;
        let order =
            join(layout::locator(table).into_iter().map(|at| STORED.value(table, at).collated()), ", ");
        let list =
            join(fields.iter().map(|field| &*field.value.sql).chain(fields.is_empty().then_some("1")), ", ");
        let query =
            finish(&format!("SELECT {list} FROM {} t WHERE {visible} ORDER BY {order}", draft::table(table)));
        Ok((Command::Select, Work::Steps(Vec::new(), Step::Query(query)), Some(fields)))
    }

    pub(super) fn assignments(
        &mut self,
        target: &Target,
        list: &[ast::Assignment],
    ) -> Result<(Vec<usize>, Vec<Typed>)> {
        let (table, mut positions, mut values) = (target.table, Vec::new(), Vec::new());
        let (mut part, mut edited) = (None, Vec::new());
        for ast::Assignment { target: names, value } in list {
            let (names, given): (_, Vec<_>) = match (names, value) {
                (AssignmentTarget::ColumnName(name), Expr::CompoundFieldAccess { root: _, access_chain })
                    if syntax::grammar::is_subscript_marker(name) =>
                {
                    part = Some(access_chain);
                    continue;
                }
                (AssignmentTarget::ColumnName(name), value) if let Some(path) = part.take() => {
                    // Several parts of one column are set one after another.
                    let position = target.position(&syntax::local(name)?)?;
                    let whole =
                        match positions.iter().position(|own| *own == position && edited.contains(own)) {
                            Some(at) => (positions.remove(at), values.remove(at)).1,
                            None => {
                                let parts =
                                    [self.scope().names.relations[0].name.clone(), syntax::local(name)?];
                                self.column(&parts.map(|part| ast::Ident::with_quote('"', part)))?
                            }
                        };
                    edited.push(position);
                    (std::slice::from_ref(name), vec![Err(self.with_part(whole, path, value)?)])
                }
                (AssignmentTarget::ColumnName(name), value) => (std::slice::from_ref(name), vec![Ok(value)]),
                (AssignmentTarget::Tuple(names), Expr::Tuple(values)) => {
                    (names, values.iter().map(Ok).collect())
                }
                (AssignmentTarget::Tuple(names), Expr::Function(row))
                    if let call = Call::of(row)?
                        && call.is_keyword("row") =>
                {
                    (names, call.arguments()?.into_iter().map(Ok).collect())
                }
                (AssignmentTarget::Tuple(names), Expr::Subquery(query)) => {
                    (names, self.row_subquery(query)?.into_iter().map(Err).collect())
                }
                _ => return refuse("setting several columns from anything but a row or a subquery"),
            };
            if names.len() != given.len() {
                fail!(SYNTAX_ERROR, "number of columns does not match number of values");
            }
            for (name, value) in names.iter().zip(given) {
                // A qualifier would name a column here, of which this would be a field.
                let (qualifier, name) = syntax::qualified(name)?;
                let position = target.position(qualifier.as_ref().unwrap_or(&name))?;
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
                let value = match value {
                    Ok(written) => self.unless_default(written, Some(column.ty))?,
                    Err(selected) => Some(selected),
                };
                let value = match (value, &column.fill) {
                    // Here DEFAULT is that of the view's column, which has none but its domain's.
                    (
                        None,
                        Fill::Default(_) | Fill::Serial(_) | Fill::Identity { always: false, sequence: _ },
                    ) if target.is_view() => self.fill(&column.declared().column(&column.name))?,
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

    /// Each column of a subquery that gives one row at most. SQLite runs it once for each. They all read all of its
    /// outputs, and so get the same plan and the same row.
    fn row_subquery(&mut self, query: &ast::Query) -> Result<Vec<Typed>> {
        let (query, _) = self.expression_subquery(query)?;
        if query.volatility.is_volatile() {
            return Err(unrepeatable("in a subquery that sets several columns"));
        }
        let (sql, all) =
            (query.sql(), join((0..query.outputs.len()).map(|at| format!("typeof(c{at})")), " || "));
        account::spend(sql.len() * query.outputs.len())?;
        let column = |(at, field): (usize, &Field)| {
            let sql = format!("(SELECT {}(iif({all} = '', NULL, c{at})) FROM ({sql}))", names::ONLY);
            Typed { nullable: true, ..field.value.moved_to(sql) }
        };
        Ok(query.outputs.iter().enumerate().map(column).collect())
    }

    /// Past the target's `width` columns, a row at hand holds those of other relations. One that nothing reads is
    /// not worked out, since that could fail.
    pub(super) fn blank_unread(&self, inputs: &mut [Typed], width: usize) {
        for (_, input) in
            inputs.iter_mut().enumerate().skip(width).filter(|(at, _)| !self.read_inputs.contains(at))
        {
            input.sql = "NULL".into();
        }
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
        let (Named { name, alias, arguments: None, with_ordinality: false, is_only }, []) =
            (Named::of(relation)?, &joins[..])
        else {
            fail!(SYNTAX_ERROR, "only a table can be changed");
        };
        let changed =
            self.target(name, Some(if assignments.is_empty() { Event::Delete } else { Event::Update }))?;
        if !assignments.is_empty() {
            changed.check_has_columns()?;
        }
        let table = changed.table;
        let name = alias.map(clauses::alias).transpose()?.map_or(changed.name.clone(), |(alias, _)| alias);
        self.note_indexes(table);
        let source = self.new_source();
        let place = Place::Source(&source);
        let is_stored = matches!(self.catalog.find_id(table.id), Some(Relation::Table(_)));
        let mut target = format!(
            "{} {source}",
            if is_stored {
                self.rows_of(table, is_only && !changed.is_view())?
            } else {
                self.rows_of_stand_in(table)?
            }
        );
        self.joins = Default::default();
        self.joins.first_site = self.sites.len();
        let (mut names, mut conditions) = self.target_row(&changed, &name, place)?;
        let is_barred = changed.views().any(|view| view.is_set("security_barrier"));
        let mut hiding = Vec::from_iter(conditions.extract_if(.., |_| is_barred).map(|it| it.sql));
        if let Some(policies) = &changed.policies {
            let verb = if assignments.is_empty() { Verb::Delete } else { Verb::Update };
            hiding.push(self.for_target(&changed, |it| it.reachable((table, policies), &[verb], &source))?);
        }
        if !hiding.is_empty() {
            target = super::barrier::around(&target, Some(table), &hiding.join(" AND "));
        }
        self.note_entry(&target, is_stored.then_some(table.id), [&table.name, &name]);
        names.relations[0].schema.take_if(|_| alias.is_some());
        if changed.is_view() && self.guard("").is_some() {
            let key = place.value(table, layout::locator(table)[0]);
            self.joins.guards.push(if conditions.is_empty() { key } else { connect(&conditions, "AND") });
        }
        let (mut from, mut names) = self.sources(others, Some(target), names)?;

        let scope = Scope::new(names.clone(), Clause::UPDATE);
        let ((mut filter, (assigned, values)), _) = self.within(scope, |binder| {
            let mut filter = binder.where_clause(filter)?;
            if !others.is_empty() {
                binder.sites.shuffle(binder.sites.since(binder.joins.first_site));
            }
            binder.fill_inlets(&mut from, &mut filter)?;
            binder.narrow_groups(&mut from)?;
            Ok((filter, binder.assignments(&changed, assignments)?))
        })?;
        // To spare a sort of a list's few rows, SQLite would walk all of the table by its key.
        let hides_key =
            self.joins.entries.iter().skip(1).all(|it| it.table.is_none() && !it.sql.contains('"'));
        self.speed_up_joins(from.iter_mut().chain([&mut filter]).collect())?;
        if !conditions.is_empty() {
            conditions.extend(filter.strip_prefix(" WHERE ").map(|own| boolean(format!("({own})"))));
            filter = format!(" WHERE {}", connect(&conditions, "AND").sql);
        }
        // What a view computes is worked out afresh from the row that has been written.
        let mut written = Namespace::default();
        if changed.is_view() && returning.is_some() {
            names.visible.drain(..names.relations.remove(0).fields.len());
            (written, _) = self.row_by_row(|binder| binder.target_row(&changed, &name, Place::Input(0)))?;
        }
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
        written.overlay(names);
        let returning = self.returning(returning, written)?;
        self.blank_unread(&mut inputs, width);
        inputs.splice(width..width, values);

        let list = join(inputs.iter().map(|input| &input.sql), ", ");
        let mut sql = self.hide_unreadable(
            &changed,
            &source,
            format!("SELECT {list} FROM {}{filter}", from.join(", ")),
        )?;
        if !others.is_empty() && is_stored {
            // A row that joins several times changes once, and SQLite takes all its values from one of them.
            sql += &format!(
                " GROUP BY {}{}",
                if hides_key { "+" } else { "" },
                join(layout::locator(table).iter().map(|&at| inputs[at].collated()), ", ")
            );
        }
        let is_plain = others.is_empty()
            && hiding.is_empty()
            && !filter.contains("SELECT ")
            && !self.volatility.is_volatile();
        let types = inputs.iter().map(|input| input.ty).collect();
        Ok(Matching {
            alone: is_plain.then_some(Alone { name, source, filter }),
            target: changed,
            sql: finish(&sql),
            types,
            assigned,
            returning,
        })
    }
}

struct Matching<'a> {
    target: Target<'a>,
    sql: Sql,
    types: Vec<Type>,
    alone: Option<Alone>,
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
