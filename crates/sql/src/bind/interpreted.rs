//! Calls of functions that the [interpreter](crate::stored) runs.
//!
//! SQLite can make such a call from anywhere in a query, but the function may then not change what that query reads.
//! So the usual ways of calling one that writes are planned to run when SQLite has finished, or without it.

use std::borrow::Cow;

use catalog::{
    objects::Declared,
    polymorphic::{Elements, REFCURSOR, Routine},
    routine::{Function, Returns},
};
use sqlparser::ast::{self, BinaryOperator, Expr, FunctionArg, Ident, SelectItem, SetExpr};
use syntax::walk::{Met, Walk};
use values::{Result, SqlError, Type, Volatility, fail};

use super::{
    Binder, Field, Typed,
    callee::{Callee, named_arguments},
    clauses::{Call, Clauses, Form, Named, Select},
    coerce::{call, directs},
    expression::column_name,
    finish,
    inline::reads_afresh,
    scope::{Clause, Kind, Namespace, Scope},
    volatile::{conjuncts, most_volatile},
};
use crate::{
    catalog::{Name, Part},
    objects::Defined,
    plan::{self, Direct, Late, LateRows, Member, Slot, Step, Sure},
    sqlite::names,
    syntax::refuse,
    system::{self, Alias, row_types},
    variables::Datum,
};

const RECORD: u32 = 2249;

/// A step with its result's columns.
type Bound = (Step, Vec<Field>);

pub(super) fn has_volatile(catalog: &catalog::Catalog, functions: &[catalog::Id]) -> bool {
    functions.iter().filter_map(|&id| catalog.object(id)?.as_function()).any(|it| it.volatility == 'v')
}

impl<'a> Binder<'a> {
    /// Checks that the function may be called here, and returns how volatile the call is.
    fn note_interpreted(
        &mut self,
        object: &Defined,
        function: &Function,
        is_call: bool,
    ) -> Result<Volatility> {
        if function.is_procedure != is_call {
            fail!(WRONG_OBJECT_TYPE, "{} is {}a procedure", object.name, if is_call { "not " } else { "" });
        } else if !function.guise.functions().is_empty()
            && self.gathering.last().is_none_or(|it| it.0 != object.id)
        {
            return refuse("calling an aggregate or an operator in this way");
        } else if function.returns == Returns::Trigger {
            return refuse("calling a trigger's function from anything but a trigger");
        } else if function.volatility == 'i' && self.is_stored_value() && !self.is_outline {
            let what = "a function in PL/pgSQL, or of several statements, in an index or a generated column,";
            return Err(SqlError::unsupported(what, "Write it as one query, in LANGUAGE sql."));
        }
        let is_steady = self.are_calls_steady || self.steady.contains(&object.id);
        if function.volatility == 'v' {
            let first = self.sites.len();
            self.sites.add(plan::Callee::Stored(object.id));
            if is_steady {
                self.sites.doubt(self.sites.since(first), Sure::Steady);
            }
        }
        let own = match function.volatility {
            'v' if !is_steady => Volatility::Effectful,
            'i' if self.is_outline => Volatility::Immutable,
            _ => Volatility::Stable,
        };
        self.used.push(Part { relation: object.id, column: None });
        self.interpreted.push(object.id);
        self.need_function(object);
        self.volatility = self.volatility.max(own);
        Ok(own)
    }

    /// Leaves out the first `earlier` calls.
    pub(super) fn interpreted_since(&self, earlier: usize) -> impl Iterator<Item = &'a Function> {
        self.interpreted[earlier..].iter().filter_map(|&id| self.catalog.object(id)?.as_function())
    }

    pub(super) fn calls_volatile_code(&self) -> bool {
        has_volatile(self.catalog, &self.interpreted)
    }

    /// Whether a function that must not see its statement's rows may read a table of a name that `is_changed`.
    pub(super) fn stable_code_may_read(&self, is_changed: impl Fn(&str) -> bool) -> bool {
        // A policy or a domain's check may read any table.
        let leads_there = |word: &str| {
            word == "execute"
                || is_changed(word)
                || self.catalog.views.iter().any(|it| it.name == word)
                || self.catalog.tables.iter().any(|it| it.name == word && it.has_row_security)
                || self.catalog.objects().any(|it| it.name == word)
        };
        let may_read =
            |it: &Function| !it.guise.functions().is_empty() || self.names_code(&it.query, leads_there);
        self.interpreted_since(0).any(|it| it.volatility != 'v' && may_read(it))
    }

    /// A call in an expression.
    #[inline(never)]
    pub(super) fn interpreted_value(
        &mut self,
        object: &Defined,
        function: &Function,
        arguments: Vec<Typed>,
    ) -> Result<Typed> {
        let own = self.note_interpreted(object, function, false)?;
        let (routine, function) = instance(object, function, &arguments)?;
        let result = match function.returns {
            Returns::One(result) => result,
            Returns::RowOf(relation) => Declared::plain(Type::rows_of(relation)),
            _ => {
                let what = format!("calling {}, which returns a record or a set, in this place", object.name);
                return Err(SqlError::unsupported(what, "Call it in FROM."));
            }
        };
        let value = self.value_of_call(routine, own, arguments, result.ty).known_as(result);
        Ok(Typed { alias: cursor_aliases(object).next().flatten().or(value.alias), ..value })
    }

    /// A call of an aggregate, on the rows that have been `gathered` of these arguments.
    pub(super) fn folded(
        &mut self,
        object: &Defined,
        function: &Function,
        arguments: &[Typed],
        gathered: Typed,
    ) -> Result<Typed> {
        let own = self.note_interpreted(object, function, false)?;
        let (routine, function) = instance(object, function, arguments)?;
        let Returns::One(result) = function.returns else {
            unreachable!("no other aggregate can be created")
        };
        Ok(self.value_of_call(routine, own, vec![gathered], result.ty).known_as(result))
    }

    fn value_of_call(&mut self, routine: Routine, own: Volatility, arguments: Vec<Typed>, ty: Type) -> Typed {
        self.constants.defer();
        let callback =
            if has_volatile(self.catalog, &[routine.id]) { names::STORED_VOLATILE } else { names::STORED };
        let (sql, volatility) =
            (call(callback, &routine.symbol(), &arguments), own.max(most_volatile(&arguments)));
        Typed {
            direct: directs(arguments).map(|all| Direct::Stored(routine.into(), all)),
            volatility,
            ..Typed::new(sql, ty)
        }
    }

    /// A call in FROM: the handles of its rows, and its columns. `name` is for a lone one that has none.
    pub(super) fn interpreted_rows(
        &mut self,
        object: &Defined,
        function: &Function,
        arguments: &[Typed],
        name: &str,
        comes_first: bool,
    ) -> Result<(String, Vec<Field>)> {
        self.note_interpreted(object, function, false)?;
        let (routine, _) = instance(object, function, arguments)?;
        let fields = self.result_fields(routine, name)?;
        if !comes_first {
            return Ok((call(names::STORED_ROWS, &routine.symbol(), arguments), fields));
        }
        let step = Step::Call(routine, arguments.iter().cloned().map(Typed::into_scalar).collect());
        self.first_call = Some(Member {
            step,
            types: fields.iter().map(|it| it.value.ty).collect(),
            needed: true,
            may_wait: false,
        });
        Ok((format!("{}(0)", names::MEMBER), fields))
    }

    fn result_fields(&self, routine: Routine, name: &str) -> Result<Vec<Field>> {
        let mut fields = self.declared_fields(&routine.find(self.catalog)?.1, name)?;
        let aliases = self.catalog.object(routine.id).into_iter().flat_map(cursor_aliases);
        fields
            .iter_mut()
            .zip(aliases)
            .for_each(|(field, alias)| field.value.alias = alias.or(field.value.alias));
        Ok(fields)
    }

    fn declared_fields(&self, function: &Function, name: &str) -> Result<Vec<Field>> {
        let field = |name: &str, declared| Field::new(name, Typed::declared_as("NULL".into(), declared));
        match Datum::null_result(self.catalog, function) {
            Datum::Scalar(declared, _) => {
                let own = function.results().first().map(|it| &*it.name).filter(|own| !own.is_empty());
                Ok(vec![field(own.unwrap_or(name), declared)])
            }
            Datum::Row(Some(shape), _) => {
                Ok(shape.fields.iter().map(|(name, declared)| field(name, *declared)).collect())
            }
            _ => refuse("taking columns from a function that returns record and has no OUT parameters"),
        }
    }

    /// Whether a call of this name may be of an interpreted function that `fits`.
    fn may_mean(&self, name: &ast::ObjectName, fits: impl Fn(&Function) -> bool) -> bool {
        self.functions_named(name).any(|it| it.is_interpreted() && fits(it))
    }

    pub(super) fn functions_named(&self, name: &ast::ObjectName) -> impl Iterator<Item = &'a Function> {
        let found = syntax::object_name(name).map(|name| self.catalog.callables(&name, &self.path));
        found.unwrap_or_default().into_iter().flat_map(|it| it.as_function())
    }

    /// `None` unless the function turns out to be interpreted.
    fn call_step(
        &mut self,
        name: &ast::ObjectName,
        list: &[FunctionArg],
        is_call: bool,
    ) -> Result<Option<(Step, Routine, Cow<'a, Function>)>> {
        let list = super::callee::without_stars(list);
        let (name, (exprs, names)) = (syntax::object_name(name)?, named_arguments(&list)?);
        let arguments =
            self.in_clause(Clause::Plain("functions in FROM"), |binder| binder.arguments_for(&name, &exprs))?;
        match self.callee(&name, &arguments, &names)? {
            Some(Callee::Own(object, function, arguments)) if is_call || function.is_interpreted() => {
                self.finished_reads = if self.interpreted.is_empty() { self.reads.len() } else { 0 };
                self.note_interpreted(object, function, is_call)?;
                let (routine, function) = instance(object, function, &arguments)?;
                Ok(Some((
                    Step::Call(routine, arguments.into_iter().map(Typed::into_scalar).collect()),
                    routine,
                    function,
                )))
            }
            _ => Ok(None),
        }
    }

    /// CALL. It has a result only if the procedure has OUT parameters.
    pub(super) fn procedure_call(&mut self, written: &ast::Function) -> Result<(Step, Option<Vec<Field>>)> {
        let Call {
            name, form: Form::List(list), distinct: false, order: [], filter: None, over: None, ..
        } = Call::of(written)?
        else {
            return refuse("this form of CALL");
        };
        let called = self.call_step(&written.name, list, true)?;
        syntax::refuse_any(&[(self.constants.has_subquery, "a subquery in an argument of CALL")])?;
        // The arguments for OUT parameters are never worked out.
        self.constants.found.clear();
        match called {
            Some((step, _, procedure)) if procedure.outputs.is_empty() => Ok((step, None)),
            Some((step, routine, _)) => Ok((step, Some(self.result_fields(routine, "")?))),
            None if values::is_builtin(&name) => fail!(WRONG_OBJECT_TYPE, "{name} is not a procedure"),
            None => fail!(UNDEFINED_FUNCTION, "procedure {name} does not exist"),
        }
    }

    /// A statement's whole query, if its calls can be made while SQLite runs nothing.
    pub(super) fn called_from_outside(&mut self, query: &ast::Query) -> Result<Option<Bound>> {
        let (clauses, SetExpr::Select(select)) = (Clauses::of(query)?, &*query.body) else { return Ok(None) };
        let select = Select::of(select)?;
        if clauses.is_bare()
            && select.is_bare()
            && let Some(bound) = self.lone_call(&select)?
        {
            return Ok(Some(bound));
        }
        if self.own_set_in_from(query)?.is_some() {
            self.may_call_first = select.from.is_empty() && clauses.is_bare() && select.is_bare();
            return Ok(None);
        }
        let is_function = |relation| {
            Named::of(relation).is_ok_and(|it| it.arguments.is_some() && self.may_mean(it.name, |_| true))
        };
        self.may_call_first =
            (clauses.members.is_empty() && clauses.limit.is_none() && select.filter.is_none())
                && !super::sets::has_sets(select.group_by)
                && matches!(select.from, [only] if only.joins.is_empty() && is_function(&only.relation));
        let keys = Vec::from_iter(clauses.order.iter().map(|key| &key.expr).chain(select.group_by));
        let calls_any = select.outputs.iter().any(|item| self.may_have_effects(item)) || self.feeds_loop();
        let numbers = keys
            .iter()
            .map(|key| if calls_any { self.written_integer(key) } else { Ok(None) })
            .collect::<Result<Vec<_>>>()?;
        let may_write = |part: Met| matches!(part, Met::Expr(Expr::Function(call)) if self.may_mean(&call.name, |it| it.volatility == 'v' || it.returns.is_row()));
        let is_volatile = |part: Met| {
            may_write(part)
                || uses_sequence(part)
                || matches!(part, Met::Expr(Expr::Function(call)) if self.functions_named(&call.name).any(reads_afresh))
        };
        // A loop's body comes between the rows, so any such call must wait if it can.
        let feeds_loop = self.feeds_loop();
        let has_late_outputs =
            select.outputs.iter().any(|item| item.has(may_write) || feeds_loop && item.has(is_volatile));
        let has_late_tests = feeds_loop && select.filter.is_some_and(|it| it.has(is_volatile));
        if !has_late_outputs && !has_late_tests {
            return Ok(None);
        }
        let late = Vec::from_iter(select.outputs.iter().map(|item| item.has(is_volatile)));
        let items = || {
            select
                .outputs
                .iter()
                .zip(&late)
                .filter(|(_, is_late)| **is_late)
                .filter_map(|(item, _)| named(item))
        };
        // A star would change what the numbers mean.
        let is_early = |number: i64| {
            let before = usize::try_from(number).ok().and_then(|count| select.outputs.get(..count));
            before.is_some_and(|it| {
                !it.is_empty() && !late[it.len() - 1] && it.iter().all(|it| labelled(it).is_some())
            })
        };
        let is_key = |(key, number): (&&Expr, &Option<i64>)| match syntax::unparenthesized(key) {
            _ if let Some(number) = number => !is_early(*number),
            Expr::Identifier(key) => items().any(|(name, _)| name == syntax::name(key)),
            key => matches!(key, Expr::Value(_)) || key.has(is_volatile),
        };
        let is_in_subquery = |part: Met| matches!(part, Met::Query(inner) if inner.has(is_volatile));
        let is_lazy = |expr: &Expr| {
            expr.has(|part| keeps_operands(part) && matches!(part, Met::Expr(it) if it.has(is_volatile)))
        };
        let has_fields = |part: Met| matches!(part, Met::Expr(Expr::CompoundFieldAccess { .. }));
        // No part of it can be worked out ahead, but for a loop all of it is worked out late from columns.
        let can_move_whole = |expr: &Expr| {
            feeds_loop && select.group_by.is_empty() && self.needs_only_its_row(expr) && !expr.has(has_fields)
        };
        let must_stay = |expr: &Expr| {
            system::spans_rows(self.catalog, expr)
                || (is_lazy(expr) && !can_move_whole(expr))
                || expr.has(is_in_subquery)
        };
        if clauses.members.iter().any(|member| super::write::writing(&member.query.body).is_some())
            || (select.distinct || !select.distinct_on.is_empty() || clauses.offset.is_some())
            || keys.iter().zip(&numbers).any(is_key)
            || super::effects::only_lists_sets(select.outputs)
            || items().any(|(_, expr)| must_stay(expr))
        {
            return Ok(None);
        }
        // Each row then goes through its tests and its outputs before the next.
        let streams = self.can_take_turns(&clauses, &select, &late);
        let (mut conditions, early): (Vec<_>, Vec<_>) =
            (select.filter.into_iter().flat_map(conjuncts).cloned())
                .partition(|it| streams && it.has(is_volatile) && self.needs_only_its_row(it));
        // What stays in the query is worked out for the rows that those conditions reject too, so it must be only columns.
        let is_tested_late = !conditions.is_empty();
        if !has_late_outputs && !is_tested_late {
            return Ok(None);
        }
        let stays =
            |is_whole: bool| move |expr: &Expr| if is_whole { !is_name(expr) } else { expr.has(is_volatile) };
        let (mut inner, mut outputs, mut operands) = (query.clone(), Vec::new(), Vec::new());
        let SetExpr::Select(select) = &mut *inner.body else { unreachable!("it was matched above") };
        if is_tested_late {
            let both = |left, right| Expr::BinaryOp {
                left: Box::new(left),
                op: BinaryOperator::And,
                right: Box::new(right),
            };
            select.selection = early.into_iter().reduce(both);
            conditions.iter_mut().for_each(|it| take_operands(it, &mut operands, stays(true)));
        }
        for (item, _) in select.projection.iter_mut().zip(late).filter(|(_, is_late)| *is_late) {
            let Some((name, mut expr)) = named(item).map(|(name, expr)| (name, expr.clone())) else {
                return Ok(None);
            };
            let is_whole = is_tested_late || is_lazy(&expr);
            take_operands(&mut expr, &mut operands, stays(is_whole));
            *item = aliased(Expr::value(ast::Value::Null), format!("late {}", outputs.len()));
            outputs.push((name, expr));
        }
        let count = operands.len();
        select
            .projection
            .extend(operands.into_iter().enumerate().map(|(at, expr)| aliased(expr, operand(at))));
        self.late(&inner, count, &conditions, &outputs).map(Some)
    }

    /// Whether the query only picks rows of one table, and each output is a column or can be worked out `late` from columns.
    fn can_take_turns(&self, clauses: &Clauses, select: &Select, late: &[bool]) -> bool {
        let is_table = |it: Named| {
            let found =
                syntax::object_name(it.name).ok().and_then(|name| self.catalog.find(&name, &self.path));
            match it.arguments {
                None => matches!(found, Some(catalog::Relation::Table(_))),
                Some(_) => self.feeds_loop() && self.functions_named(it.name).next().is_none(),
            }
        };
        let fits = |(item, &is_late): (&SelectItem, &bool)| {
            labelled(item)
                .is_none_or(|(_, it)| if is_late { self.needs_only_its_row(it) } else { is_name(it) })
        };
        matches!(select.from, [only] if only.joins.is_empty() && Named::of(&only.relation).is_ok_and(is_table))
            && (clauses.members.is_empty()
                && clauses.order.is_empty()
                && clauses.limit.is_none()
                && clauses.locks.is_empty())
            && (select.group_by.is_empty() && select.having.is_none())
            && select.outputs.iter().zip(late).all(fits)
    }

    pub(super) fn feeds_loop(&self) -> bool {
        self.variables.is_some_and(|it| it.variables.feeds_loop)
    }

    /// Whether it needs neither other rows nor its statement's snapshot.
    fn needs_only_its_row(&self, expr: &Expr) -> bool {
        let needs_more = |it: &Function| it.volatility == 's' || !it.guise.functions().is_empty();
        !system::spans_rows(self.catalog, expr)
            && !expr.has(|part| match part {
                Met::Expr(Expr::Function(call)) => self.functions_named(&call.name).any(needs_more),
                part => matches!(part, Met::Query(_) | Met::Expr(Expr::QualifiedWildcard(..))),
            })
    }

    /// `SELECT * FROM f(...)`, or `SELECT f(...)` where that means the same.
    fn lone_call(&mut self, select: &Select) -> Result<Option<Bound>> {
        let takes_row = self.variables.is_some_and(|it| it.takes_row);
        let (name, list, label) = match (select.outputs, select.from) {
            ([SelectItem::Wildcard(_)], [ast::TableWithJoins { relation, joins }]) if joins.is_empty() => {
                match Named::of(relation) {
                    Ok(Named {
                        name,
                        alias: None,
                        arguments: Some(list),
                        with_ordinality: false,
                        is_only: _,
                    }) => (name, list, None),
                    _ => return Ok(None),
                }
            }
            ([item], [])
                if let Some((label, Expr::Function(call))) = named(item)
                    && let Some(list) = plain_list(call) =>
            {
                (&call.name, list, Some(label))
            }
            _ => return Ok(None),
        };
        let catalog = self.catalog;
        let is_row = |function: &Function| matches!(Datum::null_result(catalog, function), Datum::Row(..));
        let fits =
            |it: &Function| label.is_none() || if is_row(it) { takes_row } else { it.returns.is_set() };
        let needs_spelling =
            |it: &Function| self.variables.is_none() && it.result_types().any(|it| Alias::of(it).is_some());
        if !self.may_mean(name, fits) || self.may_mean(name, needs_spelling) {
            return Ok(None);
        }
        let Some((step, routine, function)) = self.call_step(name, list, false)?.filter(|(.., it)| fits(it))
        else {
            self.finished_reads = 0;
            return Ok(None);
        };
        let mut fields = self.result_fields(routine, &syntax::qualified(name)?.1)?;
        if let (Some(label), false) = (&label, is_row(&function)) {
            fields[0].name.clone_from(label);
        }
        Ok(Some((step, fields)))
    }

    /// The last `operands` outputs of `inner` are for the `conditions` and the late outputs, whose places it holds with NULLs.
    fn late(
        &mut self,
        inner: &ast::Query,
        operands: usize,
        conditions: &[Expr],
        late: &[(String, Expr)],
    ) -> Result<Bound> {
        self.writes_between_rows = true;
        let mut query = self.query(inner)?;
        self.sites.hand_on(0);
        self.sites.shuffle(self.sites.since(0));
        if query.outputs.iter().any(|field| field.value.alias.is_some()) {
            query = self.open(query);
        }
        let (width, is_direct) = (query.outputs.len() - operands, query.is_direct());
        self.presented(&mut query.outputs[..width])?;
        let (early_reads, early_calls) = (self.reads.len(), self.interpreted.len());
        self.finished_reads = if self.interpreted.is_empty() { early_reads } else { 0 };
        let seen = |(at, field): (usize, &Field)| match field.value.ty {
            ty if is_direct || ty == Type::Unknown => field.clone(),
            ty => {
                let slot = Typed::slot(Slot::Input(at, ty), ty);
                Field {
                    value: Typed { direct: slot.direct, ..field.value.moved_to(slot.sql) },
                    behind: None,
                    ..field.clone()
                }
            }
        };
        let mut fields = Vec::from_iter(query.outputs.iter().enumerate().map(seen));
        let scope = Scope::new(
            Namespace::of(String::new(), Kind::Computed, fields.split_off(width)),
            Clause::Plain("this place"),
        );
        let (conditions, _) = self.within(scope, |binder| {
            let mut late = late.iter().enumerate().peekable();
            for field in &mut fields {
                if let Some((_, (name, expr))) = late.next_if(|(at, _)| field.name == format!("late {at}")) {
                    *field = binder.late_output(name, expr)?;
                }
            }
            conditions.iter().map(|it| binder.condition(it, "WHERE").map(Typed::into_scalar)).collect()
        })?;
        let types = query.outputs.iter().map(|field| field.value.ty).collect();
        let outputs = fields.iter().map(|field| field.value.clone().into_scalar()).collect();
        let (early_calls, late_calls) = self.interpreted.split_at(early_calls);
        let mut late_calls = late_calls.iter().filter_map(|&id| self.catalog.object(id)?.as_function());
        let may_wait = (self.reads.len() == early_reads && late_calls.all(|it| it.volatility == 'v'))
            && (self.reads_afresh.is_empty() && !has_volatile(self.catalog, early_calls))
            && !self.tries_advisory_lock;
        Ok((
            Step::Late(Late {
                rows: (!is_direct).then(|| LateRows {
                    query: finish(&query.sql()),
                    types,
                    conditions,
                    reads: self.reads[early_reads..].into(),
                    may_wait,
                }),
                outputs,
            }),
            fields,
        ))
    }

    /// Only as a whole output may a call give a row, which is then its text.
    fn late_output(&mut self, name: &str, expr: &Expr) -> Result<Field> {
        if let Expr::Function(call) = expr
            && let Some(list) =
                plain_list(call).filter(|_| self.may_mean(&call.name, |it| it.returns.is_row()))
            && let (exprs, names) = named_arguments(list)?
            && let (called, arguments) = (syntax::object_name(&call.name)?, self.expressions(exprs)?)
            && let Some(value) = self.row_as_output(&called, &arguments, &names)?
        {
            return Ok(Field::new(name, value));
        }
        let mut field = [Field::new(name, self.expression(expr)?)];
        self.presented(&mut field).map(|()| field[0].clone())
    }

    fn row_as_output(&mut self, name: &Name, arguments: &[Typed], names: &[String]) -> Result<Option<Typed>> {
        let Some(Callee::Own(object, function, arguments)) = self.callee(name, arguments, names)? else {
            return Ok(None);
        };
        let oid = match function.returns {
            Returns::Record => RECORD,
            Returns::RowOf(relation) => row_types::oids(relation)[0],
            _ => return Ok(None),
        };
        let own = self.note_interpreted(object, function, false)?;
        Ok(Some(Typed {
            alias: Some(Alias::Row(oid)),
            ..self.value_of_call(instance(object, function, &arguments)?.0, own, arguments, Type::Text)
        }))
    }
}

/// Whether it is a call whose result depends on the draws before it.
pub(super) fn uses_sequence(part: Met) -> bool {
    let Met::Expr(Expr::Function(call)) = part else { return false };
    syntax::qualified(&call.name).is_ok_and(|(_, name)| ["nextval", "currval", "lastval"].contains(&&*name))
}

/// What a call means, whose arguments have been cast for it.
fn instance<'f>(
    object: &Defined,
    function: &'f Function,
    arguments: &[Typed],
) -> Result<(Routine, Cow<'f, Function>)> {
    let given = function.parameters.iter().zip(arguments).map(|(own, value)| (own.declared, value.ty));
    let elements = Elements::deduce(given).unwrap_or_default();
    Ok((Routine { id: object.id, elements }, elements.instance(function)?))
}

/// For each column of a function's result.
fn cursor_aliases(object: &Defined) -> impl Iterator<Item = Option<Alias>> {
    object
        .as_function()
        .into_iter()
        .flat_map(Function::result_types)
        .map(|it| it.is_cursor().then_some(Alias::Row(REFCURSOR)))
}

pub fn plain_list(call: &ast::Function) -> Option<&[FunctionArg]> {
    match Call::of(call).ok()? {
        Call { form: Form::List(list), distinct: false, order: [], filter: None, over: None, .. } => {
            Some(list)
        }
        _ => None,
    }
}

/// `None` for a `*`.
pub fn labelled(item: &SelectItem) -> Option<(Option<&Ident>, &Expr)> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some((None, expr)),
        SelectItem::ExprWithAlias { expr, alias } => Some((Some(alias), expr)),
        _ => None,
    }
}

fn named(item: &SelectItem) -> Option<(String, &Expr)> {
    labelled(item).map(|(label, expr)| (label.map_or_else(|| column_name(expr), syntax::name), expr))
}

fn aliased(expr: Expr, alias: String) -> SelectItem {
    SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', alias) }
}

fn is_name(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

fn operand(at: usize) -> String {
    format!("operand {at}")
}

/// Whether it works out only some of its operands, or has some that are no values.
fn keeps_operands(part: Met) -> bool {
    match part {
        Met::Expr(
            Expr::Case { .. }
            | Expr::AnyOp { .. }
            | Expr::AllOp { .. }
            | Expr::In { target: ast::InTarget::Subquery(_), .. }
            | Expr::CompoundFieldAccess { .. }
            | Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. },
        ) => true,
        Met::Expr(Expr::Function(call)) => Call::of(call).is_ok_and(|call| call.is_keyword("coalesce")),
        _ => false,
    }
}

/// Puts names in the places of the largest parts that need not `stay`.
fn take_operands(expr: &mut Expr, operands: &mut Vec<Expr>, stays: impl Fn(&Expr) -> bool) {
    syntax::named::edit_values(expr, |expr| match expr {
        // These take their types from their places.
        Expr::Value(_) | Expr::Tuple(_) | Expr::Array(_) => {}
        Expr::Function(call)
            if Call::of(call).is_ok_and(|it| it.is_keyword("row") && it.arguments().is_ok()) => {}
        _ if stays(expr) => {}
        _ => {
            let name = Expr::Identifier(Ident::with_quote('"', operand(operands.len())));
            operands.push(std::mem::replace(expr, name));
        }
    });
}
