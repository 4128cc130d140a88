//! Calls of functions in `LANGUAGE sql`. The function's query takes the place of the call, with the arguments in
//! the places of its parameters. Where that would evaluate something more or less often than a call does, and it could
//! show, the function is interpreted instead.

use std::borrow::Cow;

use sqlparser::ast::{self, Expr, SelectItem, SetExpr};
use syntax::{
    lexer::Kind as Token,
    walk::{Met, Walk},
};
use values::{Coercion, Result, SqlError, SqlState, Type, Value, Volatility, fail};

use super::{
    Binder, Field, QUERY_DEPTH, Typed,
    clauses::{Clauses, Select},
    constants::{Behind, Folded, is_plain_constant},
    join,
    query::Query,
    scope::{Clause, Kind, Namespace, Scope},
    volatile::{mentioning, most_volatile, unrepeatable},
};
use crate::{
    catalog::{Column, Id, Part},
    objects::{Declared, Defined, Function, Returns},
    sqlite::names,
    stored::search_path,
    syntax::{self, refuse},
};

/// The expression of a query that is nothing but `SELECT expression`.
fn only_expression(query: &ast::Query) -> Option<&ast::Expr> {
    let SetExpr::Select(select) = Clauses::of(query).ok().filter(Clauses::is_bare)?.body else { return None };
    match Select::of(select).ok().filter(Select::is_bare)? {
        Select {
            outputs: [SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, alias: _ }],
            from: [],
            ..
        } => Some(expr),
        _ => None,
    }
}

/// PostgreSQL too looks into a function that is one expression, and goes by what it finds there.
fn is_opaque(function: &Function, query: &ast::Query) -> bool {
    only_expression(query).is_none() || function.is_security_definer || search_path::has_own_path(function)
}

/// PostgreSQL looks into a STRICT function only if it uses each parameter, and all that it calls is strict too.
fn is_surely_strict(query: &ast::Query, function: &Function) -> bool {
    let may_take_null = |part: Met| match part {
        Met::Expr(Expr::BinaryOp { op, .. }) => !values::is_strict(&op.to_string()),
        Met::Expr(Expr::Function(call)) => !values::is_strict(&call.name.to_string().to_ascii_lowercase()),
        Met::Expr(
            Expr::Identifier(_) | Expr::Value(_) | Expr::Nested(_) | Expr::UnaryOp { .. } | Expr::Cast { .. },
        ) => false,
        other => matches!(other, Met::Expr(_)),
    };
    let is_used = |(at, parameter): (usize, &catalog::objects::Parameter)| {
        query.has(|part| match part {
            Met::Expr(Expr::Identifier(name)) => syntax::name(name) == parameter.name,
            Met::Expr(Expr::Value(value)) => {
                matches!(&value.value, ast::Value::Placeholder(it) if *it == format!("${}", at + 1))
            }
            _ => false,
        })
    };
    !query.has(may_take_null) && function.parameters.iter().enumerate().all(is_used)
}

pub(super) fn takes_locks(function: &Function) -> bool {
    let locks = |part: Met| matches!(part, Met::Query(query) if !query.locks.is_empty());
    function.volatility == 'v' && syntax::query(&function.query).is_ok_and(|query| query.has(locks))
}

/// Whether a function of one query sees what its caller's statement has written.
pub(super) fn reads_afresh(function: &Function) -> bool {
    let has_source = |part: Met| matches!(part, Met::Factor(_));
    function.volatility == 'v' && syntax::query(&function.query).is_ok_and(|query| query.has(has_source))
}

/// Its body as one query, if it is that or only returns an expression.
fn only_query(function: &Function) -> Option<Cow<'_, str>> {
    if !function.is_interpreted() {
        return Some(function.query.as_str().into());
    }
    let (text, mut lexer, mut first, mut second) =
        (&function.query, syntax::lexer::Lexer::new(&function.query), Vec::new(), Vec::new());
    let has_two = lexer.next_statement(&mut first).ok()? && lexer.next_statement(&mut second).ok()?;
    let is_return =
        has_two && syntax::cursor::Cursor::new(text, &first).eat("begin return") && second.len() == 1;
    let is_plain = matches!(function.returns, Returns::One(_))
        && function.settings.iter().all(|(name, _)| name == search_path::SEARCH_PATH)
        && !function.is_polymorphic();
    let expression = &text[first.get(2)?.start..first.last()?.end];
    (is_return && is_plain && !function.is_security_definer).then(|| format!("SELECT {expression}").into())
}

fn mismatch(function: &Defined) -> SqlError {
    SqlError::new(
        SqlState::INVALID_FUNCTION_DEFINITION,
        format!("return type mismatch in function {}", function.name),
    )
}

impl<'a> Binder<'a> {
    /// SQL that fails with this error if it is ever evaluated.
    pub fn failure(&mut self, error: &SqlError) -> Result<String> {
        let parts = [error.state.as_str(), &error.message].map(|it| Typed::constant(it.into(), Type::Text));
        Ok(self.function("fail_with", parts.into())?.sql)
    }

    /// PostgreSQL reads a function's query only when it is called. So a definition that names the function stands
    /// even if the query's tables are missing, as they are while a dump is restored.
    fn may_put_off(&mut self, error: &SqlError) -> bool {
        let is_of_names = error.state.0.starts_with(b"42") || error.state == SqlState::UNKNOWN_SCHEMA;
        is_of_names && self.stored.is_some() && !self.is_stored_value()
    }

    /// Binds a function's query, which sees its parameters and none of the statement's names. If its error is put
    /// off, `stand_in` is given the SQL that raises it.
    fn inside<T>(
        &mut self,
        (object, function): (&Defined, &'a Function),
        arguments: &[Typed],
        stand_in: impl FnOnce(String) -> T,
        bind: impl FnOnce(&mut Self, &ast::Query) -> Result<T>,
    ) -> Result<(T, Volatility)> {
        if self.calling.contains(&object.id) {
            return refuse("a function that calls itself");
        }
        let query = syntax::query(&only_query(function).unwrap_or_default())?;
        let is_opaque = is_opaque(function, &query);
        // PostgreSQL plans such a query without its arguments, so nothing that is computed from them is a constant.
        let hides_arguments = is_opaque
            && matches!(function.returns, Returns::One(_))
            && !(function.volatility == 'i' && arguments.iter().all(is_plain_constant));
        let fields = function.parameters.iter().zip(arguments).map(|(own, value)| Field {
            behind: hides_arguments.then(|| Behind::of(None)),
            ..Field::new(&own.name, value.clone())
        });
        let scope = Scope::new(
            Namespace::of(object.name.clone(), Kind::Computed, fields.collect()),
            Clause::Plain("a function"),
        );
        let (used, named, reads) = (self.used.len(), self.named.len(), self.reads.len());
        let own_path =
            search_path::own_path(self.catalog, function, "", self.catalog.temporary_in(&self.path))?;
        let mut callers = self.calling.iter().filter_map(|&id| self.catalog.object(id)?.as_function());
        if own_path.is_none()
            && callers.rfind(|it| search_path::has_own_path(it)).is_some_and(search_path::has_forgotten_order)
        {
            search_path::check_order_is_moot(self.catalog, &function.query, &self.path)?;
        }
        let path = own_path.map(|own| std::mem::replace(&mut self.path, own));
        let view_sources = std::mem::take(&mut self.view_sources);
        self.calling.push(object.id);
        let through = self.through.take();
        let (joins, catalog_reads) = (std::mem::take(&mut self.joins), self.catalog_reads);
        let bound = self.apart(scope, |binder| {
            if binder.is_outline {
                fail!(UNDEFINED_FUNCTION, "");
            }
            binder.is_in_function = true;
            binder.tracking(|binder| binder.nested(QUERY_DEPTH, |binder| bind(binder, &query)))
        });
        self.calling.pop();
        self.through = through;
        self.need_function(object);
        (self.view_sources, self.joins) = (view_sources, joins);
        if let Some(path) = path {
            self.path = path;
        }
        self.note_stored_query(&function.query, catalog_reads, true)?;
        self.named.truncate(named);
        self.used.truncate(used);
        self.used.push(Part { relation: object.id, column: None });
        self.reads_afresh.extend(self.reads[reads..].iter().filter(|_| function.volatility == 'v'));
        self.note(if function.volatility != 'i' && is_opaque {
            Volatility::Stable
        } else {
            Volatility::Immutable
        });
        match bound {
            Err(error) if self.may_put_off(&error) => {
                self.note(Volatility::Stable);
                Ok((stand_in(mentioning(arguments, &self.failure(&error)?)), Volatility::Stable))
            }
            bound => bound,
        }
    }

    /// `$n` in a function's query.
    pub(super) fn function_parameter(&mut self, index: usize) -> Option<Result<Typed>> {
        let field = self.scopes[0].names.visible.get(index).filter(|_| self.is_in_function)?.clone();
        Some(self.refer(0, field))
    }

    fn returned(&mut self, object: &Defined, value: Typed, to: Declared) -> Result<Typed> {
        let value = self.resolved(value)?;
        if !values::can_cast(value.ty, to.ty, Coercion::Assignment) {
            return Err(mismatch(object));
        }
        self.conform(value, to, Coercion::Assignment)
    }

    /// Whether a body has the name of one of the database's functions, in any schema, or of a view that calls one, or a `word` of interest.
    pub(super) fn names_code(&self, body: &str, word: impl Fn(&str) -> bool) -> bool {
        let Ok(tokens) = syntax::lexer::Lexer::new(body).all() else { return true };
        let functions = || self.catalog.objects().filter(|it| it.as_function().is_some());
        let is_function = |name: &str| functions().any(|it| it.name == name);
        let calls =
            |view: &&catalog::View| view.uses.iter().any(|part| functions().any(|it| it.id == part.relation));
        let is_view =
            |name: &str| self.catalog.views.iter().filter(|it| it.name == name).any(|it| calls(&it));
        let mut names = tokens.iter().filter(|it| matches!(it.kind, Token::Word(_) | Token::QuotedName));
        names.any(|token| {
            let name = syntax::cursor::name(body, token);
            word(&name) || is_function(&name) || is_view(&name)
        })
    }

    /// An index cannot call the interpreter.
    fn may_be_indexed(&self, function: &Function) -> bool {
        function.volatility == 'i' && self.stored.is_some() && self.authority.is_none() && !self.is_outline
    }

    /// Whether it, or what would be pasted into it, may use a built-in that goes by the path as it runs.
    fn may_ask_for_path(&self, function: &Function) -> bool {
        const PARTS: [&str; 9] = [
            "regclass",
            "regtype",
            "regproc",
            "current_schema",
            "search_path",
            "_is_visible",
            "pg_get_",
            "format_type",
            "_privilege",
        ];
        let (mut bodies, mut met) = (vec![&function.query], Vec::new());
        while let Some(body) = bodies.pop().map(|it| it.to_lowercase()) {
            if PARTS.iter().any(|part| body.contains(part)) || !met.is_empty() && body.contains("nextval") {
                return true;
            }
            for object in self.catalog.objects().inspect(|_| account::charge(1 + body.len() / 64)) {
                if let Some(called) = object.as_function().filter(|it| !it.is_interpreted())
                    && body.contains(&object.name.to_lowercase())
                    && !met.contains(&object.id)
                {
                    met.push(object.id);
                    bodies.push(&called.query);
                }
            }
        }
        false
    }

    /// `None` if the function must be interpreted after all, so that its path holds for code that finds its names as it runs.
    pub(super) fn keeping_path<T>(
        &mut self,
        function: &Function,
        paste: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        let (earlier, sites) = (self.interpreted.len(), self.sites.len());
        let pasted = paste(self);
        let needs_path = || match &pasted {
            Ok(_) => self.interpreted_since(earlier).any(|it| !search_path::has_own_path(it)),
            Err(error) => {
                error.state == SqlState::NOT_SUPPORTED && self.names_code(&function.query, |_| false)
            }
        };
        if search_path::has_own_path(function) && !self.may_be_indexed(function) && needs_path() {
            self.interpreted.truncate(earlier);
            self.sites.take(sites);
            return Ok(None);
        }
        pasted.map(Some)
    }

    pub(super) fn must_interpret(&self, object: &Defined, function: &Function, arguments: &[Typed]) -> bool {
        (function.is_interpreted() && !(self.may_be_indexed(function) && only_query(function).is_some()))
            // Roles share their plans.
            || (function.volatility != 'i' && search_path::has_users_schema(self.catalog, function))
            || (search_path::has_own_path(function) && !self.may_be_indexed(function) && self.may_ask_for_path(function))
            || self.calling.contains(&object.id)
            || most_volatile(arguments).is_volatile()
    }

    /// A call in an expression. The outlines of its arguments come after the first `earlier`.
    #[inline(never)]
    pub(super) fn own_call(
        &mut self,
        object: &Defined,
        function: &'a Function,
        given: Vec<Typed>,
        earlier: usize,
    ) -> Result<Typed> {
        if self.must_interpret(object, function, &given) || self.writes_between_rows && reads_afresh(function)
        {
            return self.interpreted_value(object, function, given);
        }
        let (outlines, reads) =
            ([earlier, self.constants.found.len()], self.reads.len() + self.catalog_reads);
        let needs = self.demands.needs.len();
        let Some(value) = self.keeping_path(function, |it| it.inline(object, function, given.clone()))?
        else {
            self.demands.needs.truncate(needs);
            self.constants.found.truncate(outlines[1]);
            return self.interpreted_value(object, function, given);
        };
        let mut value = self.asking_first(value, needs)?;
        // SQLite would leave it out if its value is not used.
        if takes_locks(function) {
            value.volatility = value.volatility.max(Volatility::Volatile);
            self.volatility = self.volatility.max(value.volatility);
        }
        let only_calls = value.direct.as_ref().is_some_and(crate::plan::Direct::only_calls);
        let folded = match function.volatility {
            _ if value.volatility != Volatility::Immutable
                || self.reads.len() + self.catalog_reads > reads
                || (given.is_empty() && !only_calls) =>
            {
                Folded::Perhaps
            }
            'i' => Folded::Always,
            _ if let query = syntax::query(&function.query)?
                && (is_opaque(function, &query)
                    || function.is_strict && !is_surely_strict(&query, function)) =>
            {
                Folded::Perhaps
            }
            _ => Folded::InPlace,
        };
        let has_every_argument = only_calls && given.iter().all(|it| value.sql.contains(&it.sql));
        self.constants.note_call(outlines, folded, has_every_argument);
        Ok(value)
    }

    fn inline(&mut self, object: &Defined, function: &'a Function, arguments: Vec<Typed>) -> Result<Typed> {
        let Returns::One(result) = function.returns else {
            return refuse("a set-returning function in SQL outside FROM");
        };
        let keeps_rows = |value: &Typed| value.sql.contains(names::KEPT);
        let stand_in = |sql| Typed::declared_as(sql, result);
        let (value, volatility) =
            self.inside((object, function), &arguments, stand_in, |binder, query| {
                // An aggregate or a set needs a query around it, and so fails here.
                let alone = |expr| {
                    binder
                        .row_for(expr, result.ty, Coercion::Assignment)?
                        .map_or_else(|| binder.expression(expr), Ok)
                };
                let value = match only_expression(query).map(alone) {
                    Some(Ok(value)) => value,
                    Some(Err(error))
                        if ![
                            SqlState::GROUPING_ERROR,
                            SqlState::WINDOWING_ERROR,
                            SqlState::NOT_SUPPORTED,
                        ]
                        .contains(&error.state) =>
                    {
                        return Err(error);
                    }
                    _ => {
                        let mut query = binder.subquery(query)?;
                        if let (Type::Composite(_), [_, _, ..]) = (result.ty, &query.outputs[..]) {
                            query = binder.wrap(query);
                            let row = binder.composite(query.values(), result.ty, Coercion::Assignment);
                            query.outputs = vec![Field::new(
                                "",
                                row.map_err(|error| {
                                    if error.state == SqlState::CANNOT_COERCE {
                                        mismatch(object)
                                    } else {
                                        error
                                    }
                                })?,
                            )];
                        }
                        let [output] = &query.values()[..] else { return Err(mismatch(object)) };
                        if query.volatility.is_volatile() {
                            return Err(unrepeatable(
                                "in a function whose query is more than one expression",
                            ));
                        }
                        Typed { nullable: true, ..output.moved_to(format!("({})", query.sql())) }
                    }
                };
                if keeps_rows(&value) && value.sql.contains("(SELECT ") {
                    return Err(unrepeatable("in a subquery of a function"));
                }
                binder.returned(object, value, result)
            })?;
        // Inside a subquery, SQLite would take it for an aggregate of the subquery's own rows.
        let is_aggregate = |argument: &Typed| {
            ["count(", "sum(", "min(", "max(", names::FOLD, " OVER ("]
                .iter()
                .any(|it| argument.sql.contains(it))
        };
        if value.sql.contains("SELECT ") && arguments.iter().any(is_aggregate) {
            return refuse("an aggregate as an argument of a function that has a query in it");
        } else if function.volatility == 'i' && volatility != Volatility::Immutable && self.is_stored_value()
        {
            return refuse(
                "a function that is declared IMMUTABLE and is not, in an index or a generated column,",
            );
        }
        // Without its aggregate, SQLite would not make the rows one group.
        let unused =
            Vec::from_iter(arguments.iter().filter(|it| is_aggregate(it) && !value.sql.contains(&it.sql)));
        let sql = match function.is_strict && !arguments.is_empty() {
            true => format!("(CASE WHEN {} THEN NULL ELSE {} END)", any_null(&arguments), value.sql),
            false if !unused.is_empty() => mentioning(unused, &value.sql),
            false if value.is_guarded() => value.sql.clone(),
            false if value.direct.is_some() => return Ok(Typed { volatility, ..value }),
            // In brackets, so that nothing takes it for a plain column.
            false => format!("({})", value.sql),
        };
        let called = Typed { nullable: true, volatility, ..value.moved_to(sql) };
        let null = Typed::constant(Value::Null, value.ty);
        let tests =
            Vec::from_iter(arguments.iter().filter(|_| function.is_strict).map(|it| it.null_test("IS")));
        Ok(called
            .built(crate::plan::Construct::Case, tests.iter().flat_map(|test| [test, &null]).chain([&value])))
    }

    pub(super) fn is_stored_value(&mut self) -> bool {
        matches!(self.scope().clause, Clause::Plain(place) if place.starts_with("index") || place.starts_with("column generation"))
    }

    /// The rows of a call in FROM. `name` is for the column of a function that returns only one.
    pub(super) fn inline_rows(
        &mut self,
        object: &Defined,
        function: &'a Function,
        arguments: Vec<Typed>,
        name: &str,
    ) -> Result<Query> {
        let columns: Vec<Column> = match &function.returns {
            Returns::One(result) if let Type::Composite(_) = result.ty => {
                let value = self.inline(object, function, arguments)?;
                let volatility = value.volatility;
                let mut query = self
                    .wrap(Query { volatility, ..Query::new(vec![Field::new(name, value)], String::new()) });
                query.outputs = self.spread(&query.outputs[0].value)?;
                return Ok(query);
            }
            Returns::SetOf(result) if let Type::Composite(_) = result.ty => {
                self.catalog.fields(result.ty).into_owned()
            }
            Returns::One(_) => {
                let value = self.inline(object, function, arguments)?;
                return Ok(Query {
                    volatility: value.volatility,
                    ..Query::new(vec![Field::new(name, value)], String::new())
                });
            }
            Returns::SetOf(result) => vec![result.column(name)],
            Returns::Table(columns) => {
                columns.iter().map(|column| column.declared.column(&column.name)).collect()
            }
            Returns::RowsOf(id) => self.columns_of(*id),
            _ => unreachable!("any other function is interpreted"),
        };
        let whole = match &function.returns {
            Returns::SetOf(result) => Some(result.ty),
            other => other.relation().map(Type::rows_of),
        };
        let stand_in = |sql: String| {
            Query::new(columns.iter().map(Field::blank).collect(), format!(" FROM (SELECT 1 WHERE {sql})"))
        };
        let (mut query, volatility) =
            self.inside((object, function), &arguments, stand_in, |binder, query| {
                let query = binder.subquery(query)?;
                let mut query = binder.wrap(query);
                if let [only] = &query.values()[..]
                    && (only.ty == Type::Record || Some(only.ty) == whole)
                    && columns.len() > 1
                {
                    query.outputs = binder.spread(only)?;
                }
                if query.outputs.len() != columns.len() {
                    return Err(mismatch(object));
                }
                for (field, column) in query.outputs.iter_mut().zip(&columns) {
                    (field.value, field.name) = (
                        binder.returned(object, field.value.clone(), column.declared())?,
                        column.name.clone(),
                    );
                }
                Ok(query)
            })?;
        if function.is_strict && !arguments.is_empty() {
            query.rest += &format!(" WHERE NOT ({})", any_null(&arguments));
        }
        Ok(Query { volatility, ..query })
    }

    fn columns_of(&self, relation: Id) -> Vec<Column> {
        let columns = self.catalog.find_id(relation).into_iter().flat_map(|relation| relation.columns());
        columns.filter(|column| !column.dropped).cloned().collect()
    }

    /// Binds a call with NULL for each argument, for the errors in the function's query.
    pub fn check_function(&mut self, object: &Defined, function: &'a Function) -> Result<()> {
        // As if a statement made the call, so that no error is put off.
        (self.stored, self.is_checking_function) = (None, true);
        let nulls = function.parameters.iter().map(|it| Typed {
            domain: it.declared.domain,
            typmod: it.declared.typmod,
            ..Typed::constant(Value::Null, it.declared.ty)
        });
        self.inline_rows(object, function, nulls.collect(), "").map(drop)
    }
}

fn any_null(values: &[Typed]) -> String {
    join(values.iter().map(|value| format!("{} IS NULL", value.sql)), " OR ")
}
