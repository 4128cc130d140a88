//! Aggregates and window functions.

use sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, NamedWindowExpr, WindowFrameBound, WindowFrameUnits, WindowType,
};
use values::{Coercion, Interval, Native, Result, Type, Typmod, Value, Volatility, fail};

use super::{
    Binder, Typed,
    clauses::{Call, Form},
    coerce::{call_arguments, types},
    collation::is_collatable,
    order::{SortKey, comparable_key, order_clause},
    scope::Clause,
    volatile::{mentioning_in_test, most_volatile, unrepeatable},
};
use crate::{
    plan::Direct,
    sqlite::names,
    syntax::{self, refuse},
};

const RANKS: [(&str, Type); 5] = [
    ("row_number", Type::Int8),
    ("rank", Type::Int8),
    ("dense_rank", Type::Int8),
    ("percent_rank", Type::Float8),
    ("cume_dist", Type::Float8),
];

pub fn is_window_function(name: &str) -> bool {
    RANKS.iter().any(|(rank, _)| *rank == name)
        || ["ntile", "lag", "lead", "first_value", "last_value", "nth_value"].contains(&name)
}

#[derive(Clone, Default)]
pub struct Window {
    partition: Vec<String>,
    order: Vec<SortKey>,
    frame: String,
    /// Whether rows leave its frame.
    moving: bool,
}

impl Window {
    pub fn partitioned(partition: Vec<String>, order: Vec<SortKey>) -> Self {
        Self { partition, order, ..Self::default() }
    }

    /// SQLite evaluates an aggregate's arguments once for each row, before it sorts. PostgreSQL does so after
    /// sorting, and again for each frame that has lost a row.
    fn check_arguments(&self, volatility: Volatility) -> Result<()> {
        let sorts = !self.partition.is_empty() || !self.order.is_empty();
        if (self.moving && volatility.is_volatile()) || (sorts && volatility == Volatility::Effectful) {
            return Err(unrepeatable("in an aggregate over this window"));
        }
        Ok(())
    }

    pub fn sql(&self) -> String {
        let partition = if self.partition.is_empty() { "" } else { "PARTITION BY " };
        format!("OVER ({partition}{}{} {})", self.partition.join(", "), order_clause(&self.order), self.frame)
    }
}

/// None for a `*`.
fn arguments<'e>(call: &Call<'e>) -> Result<Vec<&'e Expr>> {
    match call.form {
        Form::List([FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) => Ok(Vec::new()),
        Form::List([]) if call.name == "count" => {
            fail!(WRONG_OBJECT_TYPE, "count(*) must be used to call a parameterless aggregate function")
        }
        _ => call.arguments(),
    }
}

impl Binder<'_> {
    pub(super) fn aggregate_or_window(&mut self, call: &Call) -> Result<Typed> {
        self.combines_rows = true;
        let first = self.sites.len();
        let value = self.aggregate_or_window_by_ranks(call)?;
        // Whether each group's arguments wait for the groups before it is up to the plan.
        match call.over.is_none() && self.scope().keys.is_empty() {
            true => self.sites.come_first(self.sites.since(first)),
            false => self.sites.run_ahead(self.sites.since(first)),
        }
        self.scope().spanning.push(value.sql.clone());
        let is_rank = matches!(value.ty, Type::Enum(_)) && ["min", "max"].contains(&&*call.name);
        Ok(if is_rank { self.unranked(value.clone(), value.ty) } else { value })
    }

    /// The least or greatest of an enum has that type, but its SQL gives the rank.
    fn aggregate_or_window_by_ranks(&mut self, call: &Call) -> Result<Typed> {
        match (call.over, self.scope().clause) {
            (Some(over), Clause::Outputs) => {
                self.scope().windowed = true;
                self.in_clause(Clause::Grouped("window functions"), |binder| binder.windowed(call, over))
            }
            (Some(_), Clause::AGGREGATE) => {
                fail!(GROUPING_ERROR, "aggregate function calls cannot contain window function calls")
            }
            (Some(_), Clause::Grouped(place) | Clause::Plain(place)) => {
                fail!(WINDOWING_ERROR, "window functions are not allowed in {place}")
            }
            (None, clause) => {
                let before = (self.scope().references, self.references());
                let matched = call.distinct && !call.order.is_empty();
                let value = self.in_clause(Clause::AGGREGATE, |binder| {
                    binder.inlining(matched, |binder| binder.aggregate(call, None))
                })?;
                if self.scope().references == before.0 && self.references() > before.1 {
                    return refuse("an aggregate over an outer query's columns alone");
                }
                if let Clause::Plain(place) = clause {
                    fail!(GROUPING_ERROR, "aggregate functions are not allowed in {place}");
                }
                self.scope().aggregated = true;
                Ok(value)
            }
        }
    }

    fn aggregate(&mut self, call: &Call, window: Option<&Window>) -> Result<Typed> {
        let (references, all_references) = (self.scope().references, self.references());
        let (mut written, is_of_rows) = self.arguments_or_rows(call, arguments)?;
        let ordered = format!("ordered_{}", call.name);
        if call.within_group {
            let varies = self.scope().references > references || most_volatile(&written).is_volatile();
            syntax::refuse_any(&[(varies, "a fraction that is a column")])?;
            let value = self.expression(&call.order[0].expr)?;
            written.insert(0, self.resolved(value)?);
        }
        syntax::refuse_any(&[(is_of_rows && call.distinct, "DISTINCT on whole rows")])?;
        let whole = catalog::Name { schema: call.schema.clone(), name: call.name.clone() };
        let name = if self.is_own_aggregate(&whole) {
            written = self.gather(&whole, &written)?;
            "gathered"
        } else if is_of_rows && call.name == "json_agg" {
            "json_rows"
        } else if call.within_group {
            &*ordered
        } else {
            &*call.name
        };
        let mut order = self.sort_keys(call.order)?;
        if call.distinct && !order.iter().all(|key| written.iter().any(|value| value.sql == key.value.sql)) {
            fail!(
                INVALID_COLUMN_REFERENCE,
                "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
            );
        }
        if written.iter().any(|value| value.alias.is_some()) {
            let result = values::aggregate(name, &types(&written))?.result;
            written = self.spell_aliases(written, result)?;
        }
        let of_enum = match &mut written[..] {
            // SQLite chooses among any cells, even if the key's type has no such aggregate.
            [value @ Typed { is_locator: true, ty: Type::Uuid | Type::Bytea, .. }]
                if ["min", "max"].contains(&name) =>
            {
                Some(std::mem::replace(&mut value.ty, Type::Int8))
            }
            [value @ Typed { ty: Type::Enum(_), .. }] if ["min", "max"].contains(&name) => {
                Some(std::mem::replace(value, Typed { ty: Type::Int4, ..self.ranked(value.clone())? }).ty)
            }
            _ => None,
        };
        let aggregate = values::aggregate(name, &types(&written))?;
        let alias = written.first().and_then(|value| value.alias).filter(|_| name == "array_agg");
        let collation =
            written.first().and_then(|value| value.collation).filter(|_| is_collatable(aggregate.result));
        let mut arguments = match call.distinct {
            true => self.coerce_all(written, &aggregate.args)?,
            false => self.fit_arguments(written, &aggregate)?,
        };
        if call.distinct {
            // Equal rows must come together, for the callback to skip all but the first.
            order.extend(
                arguments
                    .iter()
                    .map(|value| self.with_ranks(SortKey::ascending(value.clone())?))
                    .collect::<Result<Vec<_>>>()?,
            );
        }
        let aggregated = std::mem::take(&mut self.scope().aggregated);
        let mut filter = call.filter.map(|filter| self.condition(filter, "FILTER")).transpose()?;
        if std::mem::replace(&mut self.scope().aggregated, aggregated) {
            fail!(GROUPING_ERROR, "aggregate functions are not allowed in FILTER");
        }
        // For a window, SQLite works the filter out as a value.
        filter = filter.map(|filter| if window.is_none() { filter.tested() } else { filter });
        if !self.scope().alive_if.is_empty()
            && arguments.iter().chain(&filter).any(|it| it.sql.contains(names::PREFIX))
        {
            let is_alive = self.scope().alive_if.join(" AND ");
            let own = filter.unwrap_or_else(|| Typed::constant(true.into(), Type::Bool));
            let sql = format!("(CASE WHEN {is_alive} THEN {} ELSE 0 END)", own.sql);
            filter = Some(Typed { sql, direct: None, ..own });
        }
        // SQLite gives an aggregate to an outer query unless its SQL reads a column of this one. What was written may
        // have read one only where we leave it out, as in the ORDER BY of a `count`.
        if window.is_none() && self.references() - all_references > self.scope().references - references {
            let own =
                self.scope().names.visible.iter().map(|field| &field.value).find(|it| it.direct.is_none());
            let filter = filter.get_or_insert_with(|| Typed::constant(true.into(), Type::Bool));
            filter.sql = mentioning_in_test(own, &filter.sql);
        }
        let volatility = most_volatile(arguments.iter().chain(&filter));
        if let Some(window) = window {
            window.check_arguments(volatility)?;
        }
        // With a fixed scale, equal numbers are spelt alike, so SQLite may choose among them, and use an index.
        let has_scale =
            matches!(&arguments[..], [value] if value.ty == Type::Numeric && value.typmod != Typmod::NONE);
        let native =
            (has_scale && ["min", "max"].contains(&name)).then_some(Native::Aggregate).or(aggregate.native);
        let is_moving = window.is_some_and(|window| window.moving);
        if let (Some(_), Some(filter)) = (window, &filter) {
            if is_moving && arguments.is_empty() {
                arguments.push(Typed::constant(true.into(), Type::Bool));
            }
            // For a window, SQLite evaluates the arguments even on the rows that the filter rejects.
            let needs_guard =
                |value: &&mut Typed| is_moving || !matches!(value.direct, Some(Direct::Constant(_)));
            for value in arguments.iter_mut().filter(needs_guard) {
                if filter.volatility.is_volatile() {
                    return Err(unrepeatable("in the FILTER of a window function"));
                }
                *value = value.moved_to(format!("(CASE WHEN {} THEN {} END)", filter.sql, value.sql));
            }
        }
        // SQLite loses count of the rows before a frame's start if a FILTER rejects one. Its own aggregates need none,
        // since they pass over those NULLs, and ours take it as their last argument.
        let own_filter = filter.take_if(|_| is_moving);
        let mut sql = match (native, &arguments[..]) {
            (Some(Native::Aggregate), []) => format!("{name}(*)"),
            (Some(Native::Aggregate), [value]) => {
                format!("{name}({}{})", if call.distinct { "DISTINCT " } else { "" }, value.collated())
            }
            _ => {
                let is_key = |value: &Typed| order.iter().any(|key| key.value.sql == value.sql);
                if arguments.iter().any(|value| value.volatility.is_volatile() && is_key(value)) {
                    return Err(unrepeatable("in an argument that its aggregate sorts by"));
                }
                let callback = match (call.distinct, is_moving) {
                    (true, _) => names::FOLD_DISTINCT,
                    (_, true) => names::FOLD_MOVING,
                    _ => names::FOLD,
                };
                format!(
                    "{callback}({}{}{})",
                    call_arguments(&aggregate.symbol(), &arguments),
                    own_filter.map(|filter| format!(", {}", filter.sql)).unwrap_or_default(),
                    order_clause(&order)
                )
            }
        };
        if let Some(filter) = filter {
            sql += &format!(" FILTER (WHERE {})", filter.sql);
        }
        if volatility.is_volatile() {
            // SQLite computes equal aggregates once and equal window functions twice. PostgreSQL does the opposite.
            if self.scope().volatile_aggregates.contains(&sql) {
                return Err(unrepeatable("in an aggregate that is written twice"));
            }
            self.scope().volatile_aggregates.push(sql.clone());
        }
        Ok(Typed { alias, collation, ..Typed::new(sql, of_enum.unwrap_or(aggregate.result)) })
    }

    fn windowed(&mut self, call: &Call, over: &WindowType) -> Result<Typed> {
        syntax::refuse_any(&[(
            call.distinct || !call.order.is_empty(),
            "DISTINCT or ORDER BY in a window function",
        )])?;
        let window = match over {
            WindowType::NamedWindow(name) => self.named_window(name)?,
            WindowType::WindowSpec(specification) => self.window(specification)?,
        };
        let value = match !is_window_function(&call.name) || values::is_aggregate(&call.name) {
            true => self.aggregate(call, Some(&window))?,
            false if call.filter.is_some() => {
                return refuse("FILTER on a window function that is no aggregate");
            }
            false => return self.window_call(&call.name, &arguments(call)?, &window),
        };
        Ok(Typed { nullable: true, ..value.moved_to(format!("{} {}", value.sql, window.sql())) })
    }

    fn window_call(&mut self, name: &str, arguments: &[&Expr], window: &Window) -> Result<Typed> {
        let row_calls = self.row_calls;
        let (value, volatility) = self.tracking(|binder| binder.window_function(name, arguments))?;
        // PostgreSQL evaluates the argument again each time that the function fetches a row.
        if volatility.is_volatile() {
            return Err(unrepeatable(&format!("in an argument of {name}")));
        }
        let mut sql = format!("{} {}", value.sql, window.sql());
        if self.row_calls > row_calls {
            let offset = arguments.get(1).map(|offset| self.offset(offset, 0)).transpose()?;
            let offset = offset.map(|offset| format!(", {offset}")).unwrap_or_default();
            let call = [format!("{name}("), format!("{offset}) {}", window.sql())];
            sql = self.unlisted(|binder| binder.reached(call, arguments[0], arguments.get(2).copied()))?.sql;
        }
        Ok(Typed { nullable: true, ..value.moved_to(sql) })
    }

    fn window_function(&mut self, name: &str, arguments: &[&Expr]) -> Result<Typed> {
        Ok(match (name, arguments) {
            (_, []) if let Some((_, ty)) = RANKS.iter().find(|(rank, _)| *rank == name) => {
                Typed::new(format!("{name}()"), *ty)
            }
            ("ntile", [count]) => Typed::new(format!("ntile({})", self.offset(count, 1)?), Type::Int4),
            ("first_value" | "last_value" | "lag" | "lead", [value]) => self.picked(name, value, "")?,
            ("nth_value" | "lag" | "lead", [value, offset]) => {
                let offset = self.offset(offset, i64::from(name == "nth_value"))?;
                self.picked(name, value, &format!(", {offset}"))?
            }
            ("lag" | "lead", [value, offset, default]) => {
                let values = self.expressions([*value, default])?;
                if values::common_type(name, &types(&values)).is_err() {
                    fail!(UNDEFINED_FUNCTION, "function {name} does not take these arguments");
                }
                let values = self.unify(name, values)?;
                let sql =
                    format!("{name}({}, {}, {})", values[0].sql, self.offset(offset, 0)?, values[1].sql);
                Typed { typmod: Typmod::NONE, ..values[0].moved_to(sql) }
            }
            _ => fail!(UNDEFINED_FUNCTION, "function {name} does not take these arguments"),
        })
    }

    fn picked(&mut self, name: &str, value: &Expr, more: &str) -> Result<Typed> {
        let value = self.expression(value)?;
        if value.ty == Type::Unknown {
            fail!(DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
        }
        Ok(Typed { typmod: Typmod::NONE, ..value.moved_to(format!("{name}({}{more})", value.sql)) })
    }

    /// SQLite and PostgreSQL part ways on offsets that are negative, NULL or differ from row to row.
    fn offset(&mut self, expr: &Expr, least: i64) -> Result<i64> {
        match self.written_integer(expr)? {
            Some(offset) if (least..=i32::MAX.into()).contains(&offset) => Ok(offset),
            _ => refuse(format_args!("a window offset other than a literal of at least {least}")),
        }
    }

    pub(super) fn define_windows(&mut self, definitions: &[ast::NamedWindowDefinition]) -> Result<()> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            if self.named_window(name).is_ok() {
                fail!(WINDOWING_ERROR, "window \"{}\" is already defined", syntax::name(name));
            }
            let window = match definition {
                NamedWindowExpr::NamedWindow(other) => self.named_window(other)?,
                NamedWindowExpr::WindowSpec(specification) => self.window(specification)?,
            };
            self.scope().windows.push((syntax::name(name), window));
        }
        Ok(())
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<Window> {
        let name = syntax::name(name);
        match self.scope().windows.iter().find(|(own, _)| *own == name) {
            Some((_, window)) => Ok(window.clone()),
            None => fail!(UNDEFINED_OBJECT, "window \"{name}\" does not exist"),
        }
    }

    fn window(&mut self, specification: &ast::WindowSpec) -> Result<Window> {
        let ast::WindowSpec { window_name, partition_by, order_by, window_frame } = specification;
        let mut window =
            window_name.as_ref().map(|name| self.named_window(name)).transpose()?.unwrap_or_default();
        let reorders = !order_by.is_empty() && !window.order.is_empty();
        if window_name.is_some() && (!partition_by.is_empty() || reorders || !window.frame.is_empty()) {
            fail!(WINDOWING_ERROR, "cannot override a clause of a named window");
        }
        let (partition, order) = (self.expressions(partition_by)?, self.sort_keys(order_by)?);
        // SQLite evaluates a key once to sort and once more to find peers. A bare `random()` has none either way.
        let shuffles =
            |key: &Typed| matches!(&key.direct, Some(Direct::Call(_, arguments)) if arguments.is_empty());
        let keys = order.iter().map(|key| &key.value).filter(|key| !shuffles(key));
        if most_volatile(keys.chain(&partition)).is_volatile() {
            return Err(unrepeatable("in a window's PARTITION BY or ORDER BY"));
        }
        for key in partition {
            window.partition.push(comparable_key(&self.resolved(key)?)?);
        }
        let common = self.scope().common_partition.get_or_insert_with(|| window.partition.clone());
        account::spend(common.len() * window.partition.len())?;
        common.retain(|key| window.partition.contains(key));
        window.order.extend(order);
        if let Some(ast::WindowFrame { units, start_bound, end_bound }) = window_frame {
            if *units == WindowFrameUnits::Groups && window.order.is_empty() {
                fail!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
            }
            let start = self.frame_bound(start_bound, *units, &mut window)?;
            let end = self.frame_bound(
                end_bound.as_ref().unwrap_or(&WindowFrameBound::CurrentRow),
                *units,
                &mut window,
            )?;
            // Infinity plus an interval is still infinity, so PostgreSQL would put such a row in its own frame.
            let omits_own_row = matches!(start_bound, WindowFrameBound::Following(_))
                || matches!(end_bound, Some(WindowFrameBound::Preceding(_)));
            let is_by_time = window.order.iter().any(|key| key.value.ty.holds_moments());
            if *units == WindowFrameUnits::Range && is_by_time && omits_own_row {
                return refuse("a RANGE of dates or times that leaves out the current row");
            }
            window.frame = format!("{units} BETWEEN {start} AND {end}");
            window.moving = *start_bound != WindowFrameBound::Preceding(None);
        }
        Ok(window)
    }

    /// An interval in the unit in which a date or a timestamp is held, if it is as long wherever it starts.
    fn fixed_length(&mut self, offset: &Expr, key: Type, partition: &mut Vec<String>) -> Result<i64> {
        const DAY: i64 = 86_400_000_000;
        const LONGEST: i64 = 100_000 * DAY;
        let refusal = || refuse("RANGE with an offset, but for integers and intervals of a fixed length,");
        if !matches!(key, Type::Date | Type::Timestamp | Type::Timestamptz) {
            return refusal();
        }
        let length = self.inlining(true, |binder| binder.expression(offset))?;
        if !matches!(length.ty, Type::Unknown | Type::Interval) {
            return refusal();
        }
        let Some(Direct::Constant(Value::Interval(Interval {
            months: 0,
            days: days @ 0..100_000,
            micros: micros @ 0..LONGEST,
        }))) = self.coerce(length, Type::Interval, Coercion::Implicit)?.direct
        else {
            return refusal();
        };
        if key == Type::Timestamptz && days > 0 {
            // The same for all rows. It is there to fail, since a plan does not know its session's zone.
            partition.push(self.builtin("pg_days_are_even", Vec::new())?.sql);
        }
        match (key, days, micros) {
            (Type::Date, _, 0) => Ok(days.into()),
            (Type::Timestamp | Type::Timestamptz, ..) => Ok(i64::from(days) * DAY + micros),
            _ => refusal(),
        }
    }

    fn frame_bound(
        &mut self,
        bound: &WindowFrameBound,
        units: WindowFrameUnits,
        window: &mut Window,
    ) -> Result<String> {
        let (offset, side) = match bound {
            WindowFrameBound::Preceding(Some(offset)) => (offset, "PRECEDING"),
            WindowFrameBound::Following(Some(offset)) => (offset, "FOLLOWING"),
            unbounded_or_current => return Ok(unbounded_or_current.to_string()),
        };
        match (units, &window.order[..]) {
            (WindowFrameUnits::Range, [key]) if !key.value.ty.is_integer() => {
                return Ok(format!(
                    "{} {side}",
                    self.fixed_length(offset, key.value.ty, &mut window.partition)?
                ));
            }
            (WindowFrameUnits::Range, [] | [_, _, ..]) => {
                fail!(
                    WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
                )
            }
            _ => {}
        }
        Ok(format!("{} {side}", self.offset(offset, 0)?))
    }
}
