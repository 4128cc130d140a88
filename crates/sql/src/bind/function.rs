//! Calls of functions, those with a syntax of their own too.

use sqlparser::ast::{
    self, CeilFloorKind, DateTimeField, Expr, ExtractSyntax, FunctionArg, FunctionArgExpr,
    FunctionArgOperator, TrimWhereField,
};
use values::{Coercion, Function, Result, SetFunction, SqlState, Type, Value, Volatility, fail};

use super::{
    Binder, Typed,
    aggregate::is_window_function,
    callee::{Callee, named_arguments},
    clauses::{Call, Form, plain_arguments},
    coerce::{call, call_arguments, directs, types},
    collation, join,
    scope::Clause,
    volatile::{mentioning, most_volatile},
};
use crate::{
    catalog::{Id, Name},
    plan::{self, Construct, Direct, Slot},
    sqlite::names,
    statement::DECLARED,
    syntax::{self, refuse},
    system::{self, Alias},
};

/// These look like functions, but are none.
const KEYWORDS: [&str; 10] = [
    "coalesce",
    "greatest",
    "least",
    "nullif",
    "row",
    "values",
    "current_timestamp",
    "current_time",
    "localtimestamp",
    "localtime",
];

/// A name, and the text of its default if it has one.
type Parameter = (&'static str, Option<&'static str>);

/// For the built-in functions whose arguments are often given by name.
fn parameters(function: &str) -> Option<&'static [Parameter]> {
    const ZERO: Option<&str> = Some("0");
    Some(match function {
        "make_interval" => &[
            ("years", ZERO),
            ("months", ZERO),
            ("weeks", ZERO),
            ("days", ZERO),
            ("hours", ZERO),
            ("mins", ZERO),
            ("secs", ZERO),
        ],
        "jsonb_set" => {
            &[("jsonb_in", None), ("path", None), ("replacement", None), ("create_if_missing", Some("true"))]
        }
        "jsonb_insert" => {
            &[("jsonb_in", None), ("path", None), ("replacement", None), ("insert_after", Some("false"))]
        }
        "jsonb_path_exists"
        | "jsonb_path_match"
        | "jsonb_path_query"
        | "jsonb_path_query_array"
        | "jsonb_path_query_first" => {
            &[("target", None), ("path", None), ("vars", Some("{}")), ("silent", Some("false"))]
        }
        _ => return None,
    })
}

pub fn is_set_function(name: &str) -> bool {
    values::is_set_function(name) || name == "pg_partition_ancestors"
}

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &Call) -> Result<Typed> {
        let name = &*call.name;
        let is_special =
            call.distinct || !call.order.is_empty() || call.filter.is_some() || call.over.is_some();
        let earlier_constants = self.constants.found.len();
        let (mut names, reads) = (Vec::new(), self.reads_of_variables());
        let arguments = match call.form {
            Form::Bare => return self.keyword_function(name),
            Form::Subquery(query) if call.is_keyword("array") => return self.array_of(query, true),
            Form::List(list)
                if call
                    .schema
                    .as_ref()
                    .map_or(!values::is_builtin(name) && !KEYWORDS.contains(&name), |schema| {
                        schema != "pg_catalog"
                    }) =>
            {
                let whole = Name { schema: call.schema.clone(), name: name.into() };
                if self.is_own_aggregate(&whole) {
                    return self.own_aggregate(call);
                }
                let list = super::callee::without_stars(list);
                let exprs;
                (exprs, names) = named_arguments(&list)?;
                self.arguments_for(&whole, &exprs)?
            }
            _ if call.schema.as_ref().is_some_and(|schema| schema != "pg_catalog") => {
                self.expressions(call.arguments()?)?
            }
            // Its second argument is a word, which would be taken for a column.
            _ if call.is_keyword("normalize") => return refuse("the function normalize"),
            _ if call.is_keyword("grouping") && !is_special => return self.grouping(&call.arguments()?),
            _ if call.within_group
                || (values::is_aggregate(name) && values::is_builtin(name))
                || (call.over.is_some() && is_window_function(name)) =>
            {
                return self.aggregate_or_window(call);
            }
            _ if is_window_function(name) => {
                fail!(WRONG_OBJECT_TYPE, "window function {name} requires an OVER clause")
            }
            Form::List(list) if let Some(parameters) = parameters(name) => {
                self.named_arguments(name, parameters, list)?
            }
            _ => match self.arguments_or_rows(call, Call::arguments)? {
                (mut row, true) if name == "row_to_json" && row.len() == 1 && !is_special => {
                    return Ok(row.remove(0));
                }
                (arguments, _) => arguments,
            },
        };
        let value = match call.may_be_keyword && KEYWORDS.contains(&name) {
            true => self.keyword_call(name, arguments)?,
            false => {
                match self.callee(
                    &Name { schema: call.schema.clone(), name: name.into() },
                    &arguments,
                    &names,
                )? {
                    Some(Callee::Own(object, function, arguments)) => {
                        self.own_call(object, function, arguments, earlier_constants)?
                    }
                    _ if let Some(row) = self.overlaid(name, &arguments)? => row,
                    _ if name != "subscript"
                        && self.reads_of_variables() > reads
                        && let Some(part) = self.part_of_variable(name, &arguments) =>
                    {
                        part
                    }
                    Some(Callee::Builtin) if is_set_function(name) => {
                        self.generator_in_outputs(name, arguments)?
                    }
                    Some(Callee::Builtin) => self.function_or_cast(name, arguments)?,
                    None => self.named_call(name, arguments)?,
                }
            }
        };
        if is_special {
            fail!(WRONG_OBJECT_TYPE, "{name} is neither an aggregate nor a window function");
        }
        Ok(value)
    }

    fn keyword_call(&mut self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        match (name, &arguments[..]) {
            ("coalesce", [_, ..]) => {
                let values = self.unify("COALESCE", arguments)?;
                let sql = match &values[..] {
                    // As in `id = coalesce($1, id)`.
                    [Typed { direct: Some(first), sql, .. }, Typed { direct: None, .. }]
                        if self.is_absent(first) == Some(false) =>
                    {
                        format!("(+{sql})")
                    }
                    _ => format!("coalesce({}, NULL)", join(values.iter().map(|value| &value.sql), ", ")),
                };
                let nullable = values.iter().all(|value| value.nullable);
                self.check_lazy(
                    Typed { nullable, ..values[0].moved_to(sql) }.built(Construct::Coalesce, &values),
                    "COALESCE",
                )
            }
            ("greatest" | "least", [_, ..]) => {
                let values = self.unify(&name.to_uppercase(), arguments)?;
                if let ty @ Type::Enum(_) = values[0].ty
                    && self.ranks(ty)?.is_some()
                {
                    let ranks = values.into_iter().map(|value| self.ranked(value)).collect::<Result<_>>()?;
                    return self.function(name, ranks).map(|rank| self.unranked(rank, ty));
                }
                let (typmod, alias) = (values[0].typmod, values[0].alias);
                Ok(Typed { typmod, alias, ..self.function(name, values)? })
            }
            // PostgreSQL compares these without a cast, and so keeps the first one's type.
            ("nullif", [left, right])
                if matches!(
                    (left.ty, right.ty),
                    (Type::Date, Type::Timestamp) | (Type::Date | Type::Timestamp, Type::Timestamptz)
                ) =>
            {
                refuse("NULLIF of two kinds of date or timestamp")
            }
            ("nullif", [left, right]) => {
                let (left, right) = self.comparable(vec![left.clone()], "=", vec![right.clone()])?;
                let sql = format!("nullif({}, {})", left[0].collated(), right[0].collated());
                let collation =
                    collation::strongest(&arguments).filter(|_| collation::is_collatable(left[0].ty));
                let value = left[0].moved_to(sql).built(Construct::NullIf(left[0].ty), [&left[0], &right[0]]);
                Ok(Typed { nullable: true, alias: None, domain: None, collation, ..value })
            }
            ("current_timestamp" | "localtimestamp" | "localtime", [digits])
                if let Some(Direct::Constant(Value::Int(digits))) = digits.direct =>
            {
                let now = self.keyword_function(name)?;
                Ok(self.apply(
                    values::cast(now.ty, now.ty, now.ty.typmod(&[digits])?, Coercion::Explicit)?,
                    vec![now],
                ))
            }

            _ => refuse(format_args!("this form of {}", name.to_uppercase())),
        }
    }

    pub(super) fn named_call(&mut self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        if let Some(value) = self.system_call(name, &arguments)? {
            return Ok(value);
        }
        match (name, &arguments[..]) {
            ("json_populate_record", [row, object]) => self.populated(row, object, Type::Json),
            ("jsonb_populate_record", [row, object]) => self.populated(row, object, Type::Jsonb),
            ("pg_typeof", [value]) => {
                self.constants.defer();
                let oid = self.regtype(value.alias.and_then(Alias::oid).unwrap_or(value.declared().oid()))?;
                // It is worked out all the same, for its errors, and for the rows that it groups or makes.
                let sql = format!("iif({} IS NULL, {1}, {1})", value.sql, oid.sql);
                Ok(if value.ty == Type::Unknown { oid } else { oid.moved_to(sql) })
            }
            ("enum_first" | "enum_last" | "enum_range", [Typed { ty: ty @ Type::Enum(_), .. }]) => {
                let labels = self.about_enum(name, *ty)?;
                // The argument may be an aggregate, which makes the rows one group.
                Ok(if arguments[0].direct.is_some() {
                    labels
                } else {
                    labels.moved_to(mentioning(&arguments, &labels.sql))
                })
            }
            // It takes text, so even in a definition the name is looked up at each call, by the session's path.
            ("pg_get_serial_sequence", [table, column]) if self.stored.is_some() => {
                let table = self.resolved(table.clone())?;
                self.builtin(name, vec![table, column.clone()])
            }
            (DECLARED, [parameter @ Typed { direct: Some(Direct::Slot(Slot::Argument(_))), .. }, model]) => {
                let value =
                    self.coerce_to_fit(parameter.clone(), model.ty, model.typmod, Coercion::Assignment)?;
                let checked = self.constrained(value.clone(), model.domain)?;
                self.checks.push(checked.into_scalar());
                Ok(Typed { domain: model.domain, ..value })
            }
            ("pg_stat_statements_reset", []) => self.builtin(name, arguments),
            ("currval" | "lastval", _) if self.stored.is_some() => Err(values::SqlError::unsupported(
                format_args!("{name} in a definition"),
                "Call it in the query itself.",
            )),
            // A session keeps a `setval` from running twice, but only one that it sees in the statement.
            ("setval", _) if self.stored.is_some() => {
                Err(values::SqlError::unsupported("setval in a definition", "Call it in the query itself."))
            }
            ("setval", _) => {
                self.sets_sequence = true;
                self.builtin(name, arguments)
            }
            // Each half of a key in two parts is an `integer`.
            (_, [high, _]) if name.contains("advisory") && system::builtin(name).is_some() => {
                if !values::can_cast(high.ty, Type::Int4, Coercion::Implicit) {
                    fail!(UNDEFINED_FUNCTION, "function {name} does not take these arguments");
                }
                let arguments = self.coerce_all(arguments, &[Type::Int4; 2])?;
                self.builtin(name, arguments)
            }
            ("generate_subscripts", [array, _]) if array.alias.is_some_and(Alias::counts_from_zero) => self
                .generator_in_outputs(name, arguments)
                .and_then(|from_one| self.counted_from_zero(from_one)),
            // Operators, special syntax and our own helpers have names too, which are not a client's to call.
            _ if !(values::is_builtin(name) && syntax::is_plain(name)
                || name.starts_with("bucketbound_")
                || name == "_pg_char_max_length") =>
            {
                if self.catalog.find_type(&Name::plain(name), self.path_of_text()).is_some() {
                    return refuse("a type's name as a function");
                } else if let [row] = &arguments[..]
                    && row.ty.opened() == Type::Record
                    && (self.shape(row)?.iter().any(|(field, _)| field == name))
                {
                    return refuse("a field's name as a function");
                }
                let given = join(arguments.iter().map(|value| value.ty.to_string()), ", ");
                fail!(UNDEFINED_FUNCTION, "function {name}({given}) does not exist")
            }
            _ if is_set_function(name) => self.generator_in_outputs(name, arguments),
            _ if system::builtin(name).is_some_and(|builtin| builtin.columns.is_none())
                && name != system::NEXT_IDENTITY =>
            {
                self.builtin(name, arguments)
            }
            _ => self.function_or_cast(name, arguments),
        }
    }

    /// Arguments of which some may be given by name, and some left out.
    fn named_arguments(
        &mut self,
        function: &str,
        parameters: &[Parameter],
        list: &[FunctionArg],
    ) -> Result<Vec<Typed>> {
        let named = list.iter().position(|argument| !matches!(argument, FunctionArg::Unnamed(_)));
        let (plain, named) = list.split_at(named.unwrap_or(list.len()));
        let mut parts: Vec<_> = self.expressions(plain_arguments(plain)?)?.into_iter().map(Some).collect();
        for argument in named {
            let (FunctionArg::Named { name, arg: FunctionArgExpr::Expr(expr), operator }
            | FunctionArg::ExprNamed {
                name: Expr::Identifier(name),
                arg: FunctionArgExpr::Expr(expr),
                operator,
            }) = argument
            else {
                fail!(SYNTAX_ERROR, "positional argument cannot follow named argument");
            };
            if !matches!(operator, FunctionArgOperator::RightArrow | FunctionArgOperator::Assignment) {
                return refuse(format_args!("the argument {argument}"));
            }
            parts.resize(parts.len().max(parameters.len()), None);
            match parameters.iter().position(|(known, _)| *known == syntax::name(name)) {
                Some(at) if parts[at].is_none() => parts[at] = Some(self.expression(expr)?),
                Some(at) if at >= plain.len() => {
                    fail!(SYNTAX_ERROR, "argument name {name} used more than once")
                }
                _ => fail!(UNDEFINED_FUNCTION, "function {function} does not take {argument} here"),
            }
        }
        let or_default = |(at, part): (usize, Option<Typed>)| match (part, parameters.get(at)) {
            (Some(given), _) => Ok(given),
            (None, Some((_, Some(default)))) => Ok(Typed::constant((*default).into(), Type::Unknown)),
            (None, _) => fail!(UNDEFINED_FUNCTION, "function {function} needs more arguments"),
        };
        parts.into_iter().enumerate().map(or_default).collect()
    }

    /// `date(x)` is a cast if there is no such function.
    fn function_or_cast(&mut self, name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
        match (values::function(name, &types(&arguments)), Type::from_name(name), &arguments[..]) {
            (Err(error), Some(ty), [value])
                if (error.state == SqlState::UNDEFINED_FUNCTION
                    || ty.is_of_extension()
                    || ty == value.ty
                    || matches!(ty, Type::Uuid | Type::Inet | Type::Json | Type::Jsonb))
                    && values::can_cast(value.ty, ty, Coercion::Explicit) =>
            {
                self.coerce(arguments.remove(0), ty, Coercion::Explicit)
            }
            (function, _, _) => function.and_then(|_| self.function(name, arguments)),
        }
    }

    pub fn function(&mut self, name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
        let mut function = values::function(name, &types(&arguments))?;
        let variant = collation::variant(name, &arguments)?;
        if variant != name {
            return self.function(variant, arguments);
        }
        if arguments.iter().any(|value| value.alias.is_some()) {
            arguments = self.spell_aliases(arguments, function.result)?;
            function = values::function(name, &types(&arguments))?;
        }
        self.invoke(function, arguments)
    }

    pub(super) fn invoke(&mut self, function: Function, arguments: Vec<Typed>) -> Result<Typed> {
        let arguments = self.fit_arguments(arguments, &function)?;
        Ok(self.apply(function, arguments))
    }

    /// Those written without brackets.
    pub(super) fn keyword_function(&mut self, name: &str) -> Result<Typed> {
        match name {
            "current_timestamp" => self.function("now", Vec::new()),
            "current_time" => refuse("type time with time zone"),
            "user" | "current_role" | "current_user" => self.builtin("current_user", Vec::new()),
            "current_catalog" => self.builtin("current_database", Vec::new()),
            "current_schema" | "session_user" => self.builtin(name, Vec::new()),
            _ => self.function(name, Vec::new()),
        }
    }

    pub(super) fn builtin(&mut self, name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
        let is_hidden = name == "pg_blocking_pids" && !self.is_clients_text();
        let twin = self.is_stored_text().then(|| format!("{}{name}", system::IN_STORED_TEXT));
        let twin = twin.as_deref().filter(|twin| system::builtin(twin).is_some());
        let name = if is_hidden { system::HIDDEN_SESSIONS } else { twin.unwrap_or(name) };
        let builtin = system::builtin(name).expect("callers name only builtins that exist");
        if let (Some(alias), Some(first)) = (builtin.takes, arguments.first_mut()) {
            // A builtin takes a relation's id as it is.
            *first =
                self.named_relation(first).map_or_else(|| self.cast_to_alias(first.clone(), alias), Ok)?;
        }
        let fits = |(value, ty): (&Typed, &Type)| values::can_cast(value.ty, *ty, Coercion::Implicit);
        let counts = builtin.args.len() - builtin.optional..=builtin.args.len();
        if !counts.contains(&arguments.len()) || !arguments.iter().zip(builtin.args).all(fits) {
            let given = join(arguments.iter().map(|value| value.ty.to_string()), ", ");
            // PostgreSQL may have an overload that we lack.
            return refuse(format_args!("{name}({given})"));
        }
        let arguments = self.coerce_all(arguments, builtin.args)?;
        self.tries_advisory_lock |= name.starts_with("pg_try_advisory_xact_lock");
        let recalls = ["currval", "lastval"].contains(&name) && self.variables.is_some();
        let is_output = self.scope().clause == Clause::Outputs;
        let own = match builtin.has_effects {
            // Taking such a lock early, or for a row too many, can only make others wait.
            true if name.starts_with("pg_advisory_xact_lock") => Volatility::Volatile,
            true => Volatility::Effectful,
            false => Volatility::Stable,
        };
        match name {
            "pg_notify" => self.sites.add(plan::Callee::Notify),
            _ if builtin.draws => self.sites.add(plan::Callee::Draw),
            _ if recalls => self.sites.add(plan::Callee::Currval),
            _ => {}
        }
        let volatility = own.max(most_volatile(&arguments));
        self.note(own);
        self.writes |= builtin.draws;
        self.notifies |= name == "pg_notify";
        self.demands.shows_rights |= builtin.shows_rights;
        self.demands.shows_makers |= builtin.shows_makers;
        if builtin.draws {
            self.draws_from.push(match arguments[0].direct {
                Some(Direct::Constant(Value::Int(id))) => Some(id as Id),
                _ => None,
            });
        }
        // SQLite would work it out only once.
        let may_move = recalls && (is_output || self.writes || self.calls_volatile_code());
        let sql = call(
            if builtin.has_effects || may_move { names::BUILTIN_VOLATILE } else { names::BUILTIN },
            name,
            &arguments,
        );
        let direct = directs(arguments).map(|arguments| Direct::Builtin(builtin, arguments));
        Ok(Typed { direct, volatility, alias: builtin.gives, ..Typed::new(sql, builtin.result) })
    }

    /// A set-returning function with its arguments cast.
    pub(super) fn generator(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
    ) -> Result<(SetFunction, Vec<Typed>)> {
        if let ("pg_partition_ancestors", [relation]) = (name, &arguments[..]) {
            let relation = self.cast_to_alias(relation.clone(), Alias::Class)?;
            let path = self.builtin("pg_partition_path", vec![relation])?;
            return self.generator("unnest", vec![Typed { alias: Some(Alias::Class), ..path }]);
        }
        let function = values::set_function(name, &types(&arguments))?;
        self.note(function.volatility);
        let arguments = self.coerce_all(arguments, &function.args)?;
        Ok((function, arguments))
    }

    /// Those of one select list run side by side, as one more source in its FROM.
    pub(super) fn generator_in_outputs(&mut self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        if self.scope().clause != Clause::Outputs {
            return refuse("a set-returning function outside FROM and the select list");
        }
        let (function, arguments) = self.generator(name, arguments)?;
        let (source, call) = (self.new_source(), call_arguments(&function.symbol(), &arguments));
        let (source, calls) = self.scope().generators.get_or_insert((source, Vec::new()));
        if call.contains(&format!("({source}.value")) {
            return refuse("a set-returning function inside another");
        }
        // The same call twice is the same expression, as ORDER BY may need it to be.
        let is_volatile = most_volatile(&arguments).is_volatile();
        let at = calls.iter().position(|earlier| *earlier == call && !is_volatile).unwrap_or(calls.len());
        calls.extend((at == calls.len()).then_some(call));
        let alias = arguments
            .first()
            .and_then(|array| array.alias?.of_part())
            .filter(|alias| function.result == Type::Oid && alias.oid().is_some());
        Ok(Typed { alias, ..Typed::new(format!("{}({source}.value, {at})", names::CELL), function.result) })
    }

    /// A function of SQLite's takes fewer than 1,000 arguments, so a long array is made of two halves.
    pub(super) fn array_from(&mut self, mut elements: Vec<Typed>) -> Result<Typed> {
        if elements.len() < 1000 {
            return self.function("array", elements);
        }
        let second = elements.split_off(elements.len() / 2);
        let halves = vec![self.array_from(elements)?, self.array_from(second)?];
        self.function("array_cat", halves)
    }

    /// PostgreSQL makes all of an `ARRAY`, but for ANY and ALL it stops at the row that decides.
    pub(super) fn array_of(&mut self, query: &ast::Query, is_read_whole: bool) -> Result<Typed> {
        let first = self.sites.len();
        let (query, runs_once) = self.expression_subquery(query)?;
        self.sites.as_list(first, is_read_whole);
        let output = query.only_value()?;
        let gather = values::aggregate("array_agg", &[output.ty])?;
        let elements = call(names::FOLD, &gather.symbol(), &[output.moved_to("c0".into())]);
        let empty = Typed::constant(Value::Array(Vec::new()), gather.result);
        let sql = format!("coalesce((SELECT {elements} FROM ({})), {})", query.sql(), empty.sql);
        let sql = self.once(sql, runs_once);
        let volatility = if runs_once { Volatility::Stable } else { query.volatility };
        Ok(Typed { ty: gather.result, nullable: true, domain: None, volatility, ..output.moved_to(sql) })
    }

    #[inline(never)]
    pub(super) fn special_call(&mut self, expr: &Expr) -> Result<Typed> {
        let operands: Vec<&Expr> = match expr {
            Expr::Like { negated, any, expr: operand, pattern, escape_char }
            | Expr::ILike { negated, any, expr: operand, pattern, escape_char } => {
                let folds =
                    matches!(expr, Expr::ILike { negated: _, any: _, expr: _, pattern: _, escape_char: _ });
                let name = format!("{}~~{}", if *negated { "!" } else { "" }, if folds { "*" } else { "" });
                return match any {
                    true => self.quantified(operand, &name, syntax::unparenthesized(pattern), true),
                    false => self.like(operand, &name, pattern, escape_char.as_deref()),
                };
            }
            Expr::SimilarTo { negated, expr, pattern, escape_char } => {
                let operand = self.expression(expr)?;
                let pattern = self.expressions([&**pattern].into_iter().chain(escape_char.as_deref()))?;
                let pattern = self.function("similar_to_escape", pattern)?;
                return self.operator(operand, if *negated { "!~" } else { "~" }, pattern);
            }
            Expr::Extract { field, expr, syntax: ExtractSyntax::From } => {
                let field = match field {
                    DateTimeField::Custom(word) => word.value.to_lowercase(),
                    keyword => keyword.to_string().to_lowercase(),
                };
                let arguments = vec![Typed::constant(field.into(), Type::Text), self.expression(expr)?];
                return self.function("extract", arguments);
            }
            Expr::Substring {
                expr,
                substring_from: None,
                substring_for: Some(count),
                special: _,
                shorthand: _,
            } => {
                let from = Typed::constant(1.into(), Type::Int4);
                let arguments = vec![self.expression(expr)?, from, self.expression(count)?];
                return self.function("substring", arguments);
            }
            Expr::Array(ast::Array { elem: _, named: false }) => return refuse("an array of arrays"),
            Expr::Array(ast::Array { elem, named: true }) if elem.is_empty() => {
                fail!(INDETERMINATE_DATATYPE, "cannot determine type of empty array")
            }
            Expr::Array(ast::Array { elem, named: true }) => {
                let elements = self.expressions(elem)?;
                let elements = self.unify("ARRAY", elements)?;
                let typmod = elements[0].typmod;
                return Ok(Typed { typmod, ..self.array_from(elements)? });
            }
            Expr::AtTimeZone { timestamp, time_zone } => vec![time_zone, timestamp],
            Expr::Position { expr, r#in } => vec![r#in, expr],
            Expr::Ceil { expr, field } | Expr::Floor { expr, field }
                if *field == CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) =>
            {
                vec![expr]
            }
            Expr::Substring { expr, substring_from, substring_for, special: _, shorthand: _ } => [&**expr]
                .into_iter()
                .chain(substring_from.as_deref())
                .chain(substring_for.as_deref())
                .collect(),
            Expr::Trim { expr, trim_what, trim_characters, trim_where: _ } => [&**expr]
                .into_iter()
                .chain(trim_what.as_deref())
                .chain(trim_characters.iter().flatten())
                .collect(),
            Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref()).collect()
            }
            Expr::Tuple(_) => return self.row_as_value(expr),
            other => return refuse(format_args!("{:.60}", other.to_string())),
        };
        let arguments = self.expressions(operands)?;
        self.function(special_name(expr).expect("each of these has a name"), arguments)
    }
}

/// The function behind a special syntax.
pub fn special_name(expr: &Expr) -> Option<&'static str> {
    Some(match expr {
        Expr::AtTimeZone { timestamp: _, time_zone: _ } => "timezone",
        Expr::BinaryOp { left: _, op: ast::BinaryOperator::Overlaps, right: _ } => "overlaps",
        Expr::Extract { field: _, syntax: _, expr: _ } => "extract",
        Expr::Position { expr: _, r#in: _ } => "position",
        Expr::Ceil { expr: _, field: _ } => "ceil",
        Expr::Floor { expr: _, field: _ } => "floor",
        Expr::Substring { shorthand, special: _, expr: _, substring_from: _, substring_for: _ } => {
            if *shorthand {
                "substr"
            } else {
                "substring"
            }
        }
        Expr::Trim { trim_where, trim_what: _, expr: _, trim_characters: _ } => match trim_where {
            Some(TrimWhereField::Leading) => "ltrim",
            Some(TrimWhereField::Trailing) => "rtrim",
            Some(TrimWhereField::Both) | None => "btrim",
        },
        Expr::Overlay { expr: _, overlay_what: _, overlay_from: _, overlay_for: _ } => "overlay",
        _ => return None,
    })
}
