//! Keys to sort and group by, ORDER BY and DISTINCT.

use sqlparser::ast::{Expr, OrderByExpr, OrderByOptions, OrderBySort, UnaryOperator};
use values::{Result, SqlError, Type, Value, Volatility, fail};

use super::{
    Binder, Field, Typed, aggregate::Window, clauses::foreign, expression::negated_number,
    first_rows::WANTED, join, postponed::inputs_of, query::Query,
};
use crate::{
    plan::Direct,
    sqlite::names,
    syntax::{self, refuse},
};

#[derive(Clone)]
pub struct SortKey {
    pub value: Typed,
    /// The output that it is, so that SQLite works it out once.
    pub output: Option<usize>,
    /// For an enum, the arms of the CASE that ranks it.
    ranks: Option<String>,
    descending: bool,
    nulls_first: bool,
}

impl SortKey {
    pub fn ascending(value: Typed) -> Result<Self> {
        comparable_key(&value)?;
        Ok(Self { value, output: None, ranks: None, descending: false, nulls_first: false })
    }

    pub(super) fn directed(mut self, written: &OrderByExpr) -> Result<Self> {
        let OrderByExpr { expr: _, options: OrderByOptions { sort, nulls_first }, with_fill: None } = written
        else {
            return foreign();
        };
        self.descending = match sort {
            None | Some(OrderBySort::Asc) => false,
            Some(OrderBySort::Desc) => true,
            Some(OrderBySort::Using(_)) => return refuse("ORDER BY ... USING"),
        };
        self.nulls_first = nulls_first.unwrap_or(self.descending);
        Ok(self)
    }

    /// For a query that has other outputs.
    pub(super) fn by_value(self) -> Self {
        Self { output: None, ..self }
    }

    fn sql(&self) -> String {
        let key = match (&self.ranks, self.output) {
            (Some(arms), _) => format!("CASE {} {arms} END", self.value.collated()),
            (None, Some(output)) => (output + 1).to_string(),
            (None, None) => key_sql(&self.value),
        };
        let nulls = match (self.value.nullable, self.nulls_first) {
            (false, _) => "",
            (true, true) => " NULLS FIRST",
            (true, false) => " NULLS LAST",
        };
        format!("{key}{}{nulls}", if self.descending { " DESC" } else { "" })
    }
}

/// SQLite would take a constant integer for the position of an output.
fn key_sql(value: &Typed) -> String {
    if matches!(value.direct, Some(Direct::Constant(_))) { "NULL".into() } else { value.collated() }
}

/// For sorting or grouping by.
pub fn comparable_key(value: &Typed) -> Result<String> {
    if value.ty.holds_composites() {
        return refuse("DISTINCT, a set operation or a partition on composite values");
    } else if !value.ty.is_ordered() {
        fail!(UNDEFINED_FUNCTION, "could not identify an equality operator for type {}", value.ty);
    }
    Ok(key_sql(value))
}

pub fn order_clause(keys: &[SortKey]) -> String {
    if keys.is_empty() {
        String::new()
    } else {
        format!(" ORDER BY {}", join(keys.iter().map(SortKey::sql), ", "))
    }
}

/// Whether PostgreSQL works an output out only after sorting. It does not look into a subquery for volatile calls, but puts one
/// off for its cost if the query `is_limited`.
fn waits_for_sort(output: &Typed, is_limited: bool) -> bool {
    let is_volatile = output.volatility.is_volatile();
    if is_volatile && is_limited {
        return true;
    } else if !is_volatile && !output.sql.contains(names::BUILTIN_VOLATILE) {
        return false;
    }
    let own = without_subqueries(&output.sql);
    let calls = |any: &[&str]| any.iter().any(|name| own.contains(name));
    match is_volatile {
        true => calls(&[names::STORED_VOLATILE, names::BUILTIN_VOLATILE, names::CALL_VOLATILE]),
        false => calls(&["'currval'", "'lastval'"]),
    }
}

fn without_subqueries(sql: &str) -> String {
    account::charge(sql.len() / super::SQL_BYTES_PER_STEP);
    let mut depth = 0;
    let is_outside = |&(at, letter): &(usize, char)| {
        match letter {
            '(' if depth > 0 || sql[at..].starts_with("(SELECT ") => depth += 1,
            ')' if depth > 0 => depth -= 1,
            _ => {}
        }
        depth == 0
    };
    sql.char_indices().filter(is_outside).map(|(_, letter)| letter).collect()
}

fn draws_out_of_order() -> SqlError {
    SqlError::unsupported(
        "this use of a volatile function in a query that sorts",
        "Sort in a subquery, and call the function outside it.",
    )
}

impl Binder<'_> {
    /// Applies a SELECT's DISTINCT, DISTINCT ON and ORDER BY.
    pub(super) fn arrange(
        &mut self,
        mut query: Query,
        distinct_on: Vec<SortKey>,
        mut order: Vec<SortKey>,
        is_limited: bool,
    ) -> Result<Query> {
        let is_key =
            |at: usize| query.distinct || order.iter().chain(&distinct_on).any(|key| key.output == Some(at));
        let is_late = |at: &usize| !is_key(*at) && waits_for_sort(&query.outputs[*at].value, is_limited);
        let late = Vec::from_iter((0..query.outputs.len()).filter(is_late));
        let has_effects = |&at: &usize| query.outputs[at].value.volatility == Volatility::Effectful;
        // PostgreSQL makes such calls for the rows in their sorted order, and SQLite would as it finds them.
        if !late.is_empty() && !order.is_empty() {
            let spanning = std::mem::take(&mut self.scope().spanning);
            let mut inputs = Vec::new();
            for at in late {
                match inputs_of(&query.outputs[at].value.sql, &spanning) {
                    Some(places) => inputs.push((at, places)),
                    None if has_effects(&at) => return Err(draws_out_of_order()),
                    None => {}
                }
            }
            // SQLite keeps this order, because the query is limited, or `wrap` makes it so.
            query.volatility = query.volatility.max(Volatility::Volatile);
            let sort = |binder: &mut Self, mut query: Query| {
                if !distinct_on.is_empty() {
                    return binder.first_of_each(query, distinct_on, order);
                }
                query.rest += &order_clause(&order);
                if is_limited {
                    query.rest += &format!(" LIMIT {WANTED} OFFSET 0");
                }
                Ok(Query { is_limited, ..query })
            };
            return Ok(Query { closed: true, ..self.work_out_later(query, inputs, sort)? });
        } else if !distinct_on.is_empty() {
            return match late.iter().any(has_effects)
                && (!self.draws_from.is_empty() || self.interpreted.is_empty())
            {
                true => Err(draws_out_of_order()),
                false => self.first_of_each(query, distinct_on, order),
            };
        }
        if query.distinct {
            query = self.resolve_outputs(query)?;
            query.values().iter().try_for_each(|value| comparable_key(value).map(drop))?;
            let has_effects = query.volatility == Volatility::Effectful;
            if has_effects || query.outputs.iter().any(|field| field.value.volatility.is_volatile()) {
                // SQLite may group by the outputs, and then evaluate them again. Or it gives the first before it has seen the rest.
                let all = Query { distinct: false, ..query };
                query = Query {
                    distinct: true,
                    ..if has_effects { self.materialized(all) } else { self.wrap(all) }
                };
                for key in &mut order {
                    key.value = query.outputs[key.output.expect("DISTINCT sorts by outputs")].value.clone();
                }
            }
        }
        query.rest += &order_clause(&order);
        Ok(Query { closed: query.distinct || !order.is_empty(), ..query })
    }

    /// The output that a key names by its number.
    pub(super) fn position(&mut self, key: &Expr, outputs: usize, clause: &str) -> Result<Option<usize>> {
        let key = syntax::unparenthesized(key);
        let mut signed = key;
        while let Expr::UnaryOp { op: UnaryOperator::Minus, expr } = syntax::unparenthesized(signed) {
            signed = expr;
        }
        let literal @ Expr::Value(_) = syntax::unparenthesized(signed) else { return Ok(None) };
        let constant = self.inlining(true, |binder| binder.expression(literal))?;
        let sign =
            if negated_number(key, false).is_some_and(|(is_negative, _)| is_negative) { -1 } else { 1 };
        match (constant.direct, constant.ty) {
            (Some(Direct::Constant(Value::Int(number))), Type::Int4) => {
                let number = sign * number;
                if !(1..=outputs as i64).contains(&number) {
                    fail!(INVALID_COLUMN_REFERENCE, "{clause} position {number} is not in select list");
                }
                Ok(Some(number as usize - 1))
            }
            (Some(Direct::Constant(_)), _) => fail!(SYNTAX_ERROR, "non-integer constant in {clause}"),
            _ => Ok(None),
        }
    }

    /// A key that may name an output, by its name or number or by repeating it.
    pub(super) fn output_key(&mut self, key: &Expr, outputs: &mut [Field], clause: &str) -> Result<SortKey> {
        let mut output = self.position(key, outputs.len(), clause)?;
        if let Expr::Identifier(name) = syntax::unparenthesized(key) {
            let name = syntax::name(name);
            output = outputs.iter().position(|field| field.name == name);
            if output.is_some_and(|at| {
                outputs.iter().any(|f| f.name == name && f.value.sql != outputs[at].value.sql)
            }) {
                // Two copies of a subquery differ in their SQL.
                if outputs.iter().all(|field| field.name != name || field.value.sql.contains(" FROM ")) {
                    return refuse(format_args!("a name in {clause} that two subqueries have"));
                }
                fail!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous");
            }
        }
        let value = output.map_or_else(|| self.expression(key), |at| Ok(outputs[at].value.clone()))?;

        let repeats = |field: &Field| field.value.sql == value.sql && field.value.ty == value.ty;
        let output = output.or_else(|| outputs.iter().position(repeats));
        let value = self.resolved(value)?;
        if let Some(at) = output.filter(|&at| outputs[at].value.ty == Type::Unknown) {
            outputs[at].value = value.clone();
        }
        if value.ty.holds_composites() && !value.volatility.is_volatile() {
            return SortKey::ascending(self.opened(value)?);
        }
        Ok(SortKey { output, ..SortKey::ascending(value)? })
    }

    pub(super) fn output_order(
        &mut self,
        order: &[OrderByExpr],
        outputs: &mut [Field],
    ) -> Result<Vec<SortKey>> {
        order
            .iter()
            .map(|key| {
                self.output_key(&key.expr, outputs, "ORDER BY")
                    .and_then(|bound| self.with_ranks(bound))?
                    .directed(key)
            })
            .collect()
    }

    pub(super) fn with_ranks(&self, key: SortKey) -> Result<SortKey> {
        if key.value.is_locator {
            self.check_locators_have_order()?;
        }
        let ranks = self.ranks(key.value.ty)?;
        if ranks.is_some() && key.output.is_some() && key.value.volatility.is_volatile() {
            return Err(super::volatile::unrepeatable("in an enum that is both an output and a key"));
        }
        Ok(SortKey { ranks, ..key })
    }

    /// Keys that cannot name outputs: those of an aggregate or a window.
    pub(super) fn sort_keys(&mut self, order: &[OrderByExpr]) -> Result<Vec<SortKey>> {
        let key = |key: &OrderByExpr| {
            let value = self.expression(&key.expr)?;
            let bound = SortKey::ascending(self.resolved(value).and_then(|value| self.opened(value))?)?;
            self.with_ranks(bound)?.directed(key)
        };
        order.iter().map(key).collect()
    }

    /// DISTINCT ON: numbers the rows that share keys, and keeps the first of them.
    fn first_of_each(&mut self, query: Query, on: Vec<SortKey>, mut order: Vec<SortKey>) -> Result<Query> {
        let among = |keys: &[SortKey], key: &SortKey| keys.iter().any(|own| own.value.sql == key.value.sql);
        let leading = order.iter().take_while(|key| among(&on, key)).count();
        let missing: Vec<_> = on.iter().filter(|key| !among(&order[..leading], key)).cloned().collect();
        if !missing.is_empty() && leading < order.len() {
            fail!(
                INVALID_COLUMN_REFERENCE,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
            );
        }
        let partitions = leading + missing.len();
        order.extend(missing);

        let mut query = self.resolve_outputs(query)?;
        let width = query.outputs.len();
        let hidden = |key: &SortKey| match key.output {
            Some(_) => Field::new("", key.value.moved_to("NULL".into())),
            None => Field::new("", key.value.clone()),
        };
        query.outputs.extend(order.iter().map(hidden));
        let keys_of = |query: &Query| -> Vec<_> {
            let moved = |(at, key): (usize, &SortKey)| {
                let value = query.outputs[key.output.unwrap_or(width + at)].value.clone();
                SortKey { value, output: None, ..key.clone() }
            };
            order.iter().enumerate().map(moved).collect()
        };
        let mut numbered = self.wrap(query);
        let keys = keys_of(&numbered);
        let window =
            Window::partitioned(keys[..partitions].iter().map(|key| key.value.collated()).collect(), keys);
        let number = Typed::new(format!("row_number() {}", window.sql()), Type::Int8);
        numbered.outputs.push(Field::new("", number));

        let mut first = self.wrap(numbered);
        let number = &first.outputs[width + order.len()].value.sql;
        first.rest += &format!(" WHERE {number} = 1{}", order_clause(&keys_of(&first)));
        first.outputs.truncate(width);
        Ok(Query { closed: true, ..first })
    }
}
