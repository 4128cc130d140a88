//! Aggregates and limits that a part can work out, so that it need not bring each row.
//!
//! This applies to a SELECT of one brought table, if the part tests all of its WHERE. For
//!
//! ```sql
//! SELECT date_trunc('month', due), avg(cents) FROM invoices WHERE paid GROUP BY 1
//! ```
//!
//! the part gives `min(due), sum(cents), count(cents)` for each month, and the rest divides the sum of the sums by that of the
//! counts. One of a group's values stands for all, so nothing but the aggregates has to change in the rest.
//! Whatever is in doubt is left as it is, and its rows are brought.

use sqlparser::ast::{self, Expr, Ident, OrderByExpr, SelectItem, SetExpr};
use syntax::{
    clauses::{Call, Clauses, Form, Limit, Select},
    named,
    walk::{Edit, Met, Walk},
};
use values::{Type, quote_identifier as quote};

use super::{
    filters::{Scope, column_called, column_in, is_portable, is_told_by_equality, localized, table_in},
    header::{Attribute, Header},
    part::{Draft, Reduction, Shape, spelt},
};
use crate::{
    Statement,
    bind::{self, column_name},
};

/// Begins the names of partial aggregates. A statement that says it is refused.
const PARTIAL: &str = "pg_brought_partial_";
/// Each gives the same over its own results.
const IDEMPOTENT: [&str; 7] = ["min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or"];

/// One SELECT, and the table that it reads.
struct Sole<'a> {
    draft: &'a Draft,
    whole: &'a Statement,
    scope: Scope,
    /// Its header, under its number.
    headers: Vec<&'a Header>,
}

#[derive(PartialEq)]
struct Partial {
    call: String,
    /// The aggregate that combines its values.
    merged_by: String,
}

/// `drafts` have the numbers `first`, `first + 2` and so on in `rest`, which is changed to suit those that are reduced.
pub(super) fn reduce(
    rest: &mut ast::Statement,
    (first, drafts): (usize, &[Draft]),
    whole: &Statement,
) -> Vec<Option<Reduction>> {
    let mut reductions = Vec::from_iter(drafts.iter().map(|_| None));
    // Its clauses belong to the SELECT inside.
    let follows_brackets = |query: &ast::Query| {
        matches!(*query.body, SetExpr::Query(_)) && (query.order_by.is_some() || query.limit_clause.is_some())
    };
    if rest.has(|part| matches!(part, Met::Query(query) if follows_brackets(query))) {
        return reductions;
    }
    let mut attempt = |query: &mut ast::Query| {
        let SetExpr::Select(select) = &*query.body else { return None };
        let [table] = &select.from[..] else { return None };
        let (number, _) = table_in(&table.relation).filter(|_| table.joins.is_empty())?;
        let at = number.checked_sub(first)? / 2;
        let draft = drafts.get(at).filter(|it| !it.header.has_own_operators)?;
        account::charge(number / 8);
        let sole = Sole { draft, whole, scope: Scope::of([table]), headers: vec![&draft.header; number + 1] };
        sole.reduce(query).map(|reduction| reductions[at] = Some(reduction))
    };
    rest.edit(|part| {
        if let Edit::Query(query) = part {
            attempt(query);
            each_arm(&mut query.body, &mut attempt);
        }
    });
    reductions
}

/// False only if [`reduce`] would find nothing to do, whatever the arguments. `is_brought` takes a table's number.
pub(super) fn may_apply(statement: &ast::Statement, is_brought: impl Fn(usize) -> bool) -> bool {
    statement.has(|part| {
        let Met::Query(query) = part else { return false };
        let SetExpr::Select(select) = &*query.body else {
            return matches!(*query.body, SetExpr::SetOperation { .. });
        };
        let [table] = &select.from[..] else { return false };
        table.joins.is_empty()
            && table_in(&table.relation).is_some_and(|(number, _)| is_brought(number))
            && (query.limit_clause.is_some()
                || query.fetch.is_some()
                || Select::of(select)
                    .is_ok_and(|it| it.distinct || it.having.is_some() || !it.group_by.is_empty())
                || query.has(|part| matches!(part, Met::Expr(expr) if as_aggregate(expr).is_some())))
    })
}

/// Shows each SELECT of a set operation as a query of its own.
fn each_arm(body: &mut SetExpr, attempt: &mut impl FnMut(&mut ast::Query) -> Option<()>) {
    let SetExpr::SetOperation { left, right, .. } = body else { return };
    for arm in [left, right] {
        if let (SetExpr::Select(_), Ok(mut alone)) = (&**arm, syntax::query("SELECT")) {
            std::mem::swap(&mut alone.body, arm);
            attempt(&mut alone);
            std::mem::swap(&mut alone.body, arm);
        }
        each_arm(arm, attempt);
    }
}

fn as_aggregate(expr: &Expr) -> Option<Call<'_>> {
    let Expr::Function(function) = expr else { return None };
    Call::of(function).ok().filter(|call| call.over.is_none() && call.is_aggregate())
}

/// Whether all its calls are of built-in functions that give one value, and the same each time, or are `allowed`.
fn is_plain(tree: &impl Walk, allowed: impl Fn(&Call) -> bool) -> bool {
    !tree.has(|part| match part {
        Met::Expr(call @ Expr::Function(function)) => {
            let is_allowed =
                |call: Call| call.schema.as_deref().is_none_or(|it| it == "pg_catalog") && allowed(&call);
            !is_portable(call) && !Call::of(function).is_ok_and(is_allowed)
        }
        Met::Query(_) => true,
        _ => false,
    })
}

fn named(item: &SelectItem) -> Option<(String, &Expr)> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some((column_name(expr), expr)),
        SelectItem::ExprWithAlias { expr, alias } => Some((syntax::name(alias), expr)),
        _ => None,
    }
}

/// The output that a key of ORDER BY or GROUP BY stands for, or else the key. `None` if a `*` hides which.
fn meant<'e>(key: &'e Expr, outputs: &'e [SelectItem]) -> Option<&'e Expr> {
    match syntax::unparenthesized(key) {
        Expr::Value(value) if let ast::Value::Number(digits, _) = &value.value => {
            let before = outputs.get(..digits.parse().ok()?)?;
            Some(before.iter().map(named).collect::<Option<Vec<_>>>()?.pop()?.1)
        }
        Expr::Identifier(name) => {
            let mut outputs = outputs.iter().filter_map(named);
            Some(outputs.find(|it| it.0 == syntax::name(name)).map_or(key, |it| it.1))
        }
        _ => Some(key),
    }
}

fn has_least(column: &Attribute) -> bool {
    use Type::*;
    column.oid.is_some()
        && matches!(
            column.ty(),
            Int2 | Int4 | Int8 | Numeric | Text | Varchar | Date | Timestamp | Timestamptz
        )
}

impl Sole<'_> {
    fn local(&self, expr: &Expr) -> Option<String> {
        spelt(&localized(expr, &self.scope, &self.headers)?.1)
    }

    /// `None` if it has a whole row, or any other name that is none of the table's columns.
    fn columns_in(&self, tree: &impl Walk) -> Option<Vec<&Attribute>> {
        let (mut columns, mut has_other) = (Vec::new(), false);
        named::references(tree, &mut |it| match self.scope.resolve(&self.headers, &it.path) {
            Some((_, column)) if !it.is_starred => columns.push(column),
            _ => has_other |= !it.path[0].value.starts_with(PARTIAL),
        });
        (!has_other).then_some(columns)
    }

    /// Leaves the query as it is unless it succeeds.
    fn reduce(&self, query: &mut ast::Query) -> Option<Reduction> {
        let clauses = Clauses::of(query).ok().filter(|it| it.locks.is_empty())?;
        let SetExpr::Select(written) = clauses.body else { return None };
        let select = Select::of(written).ok().filter(|it| it.distinct_on.is_empty())?;
        let is_odd = |it: &Attribute| it.ty().is_of_extension();
        let is_tested = |condition: &Expr| self.columns_in(condition).is_some_and(|it| !it.is_empty());
        let filters = select.filter.into_iter().flat_map(bind::conjuncts);
        if self.draft.header.columns.iter().any(is_odd)
            || !filters.into_iter().all(|it| is_tested(it) && self.local(it).is_some())
        {
            return None;
        }
        let aggregates = |part: Met| matches!(part, Met::Expr(expr) if as_aggregate(expr).is_some());
        let is_grouped = !select.group_by.is_empty()
            || select.having.is_some()
            || select.outputs.iter().any(|it| it.has(aggregates))
            || clauses.order.iter().any(|it| it.has(aggregates));
        let is_bare = || {
            select.outputs.iter().all(|it| is_plain(it, |_| false))
                && clauses.order.iter().all(|it| is_plain(it, |_| false))
        };
        match (is_grouped, select.distinct) {
            (false, false) if is_bare() => return self.first_rows(&clauses, &select),
            (true, false) => {}
            (false, true) if is_bare() => {}
            _ => return None,
        }
        let (mut select, mut order) = (written.clone(), clauses.order.to_vec());
        let reduction = self.groups(&mut select, &mut order)?;
        *query.body = SetExpr::Select(select);
        query.order_by.iter_mut().for_each(|it| it.kind = ast::OrderByKind::Expressions(order.clone()));
        Some(reduction)
    }

    /// Each database's first rows include all that are among the first of all.
    fn first_rows(&self, clauses: &Clauses, select: &Select) -> Option<Reduction> {
        let count = |expr: &Expr| self.columns_in(expr).filter(Vec::is_empty).and_then(|_| self.local(expr));
        let limit = match clauses.limit? {
            Limit::One => "1".into(),
            Limit::Count(limit) => count(limit)?,
        };
        let offset = clauses.offset.map_or(Some("0".into()), count)?;
        let key = |key: &OrderByExpr| {
            let expr = meant(&key.expr, select.outputs)
                .filter(|it| self.columns_in(*it).is_some_and(|it| !it.is_empty()))?;
            self.local(expr).map(|expr| format!("({expr}){}", key.options))
        };
        let keys = clauses.order.iter().map(key).collect::<Option<Vec<_>>>()?;
        // In the part, a cast's name would hide its column's.
        let is_cast = self.draft.header.columns.iter().any(|it| it.oid.is_none());
        let order = if keys.is_empty() { String::new() } else { format!(" ORDER BY {}", keys.join(", ")) };
        const ALL: u64 = 1 << 61;
        let ending = format!(
            "{order} LIMIT greatest(least(({limit})::int8, {ALL}), 0) + least(greatest(({offset})::int8, 0), {ALL})"
        );
        let part = Shape { ending, ..self.draft.all_columns() };
        (!is_cast).then(|| Reduction {
            merge: part.clone(),
            part,
            columns: self.draft.header.columns.clone(),
        })
    }

    /// Notes the partial aggregates that stand for this one, and returns their numbers.
    fn partials_of(&self, call: &Call, partials: &mut Vec<Partial>) -> Option<Vec<usize>> {
        let argument = match call.form {
            _ if !call.order.is_empty() || call.schema.as_deref().is_some_and(|it| it != "pg_catalog") => {
                return None;
            }
            Form::List([ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)]) => "*".into(),
            _ => self.local(<[_; 1]>::try_from(call.arguments().ok()?).ok()?[0])?,
        };
        // A partial aggregate's column has no collation.
        let is_collated =
            |it: &&Expr| self.columns_in(*it).is_none_or(|all| all.iter().any(|it| it.collation.is_some()));
        if ["min", "max"].contains(&&*call.name) && call.arguments().ok()?.iter().any(is_collated) {
            return None;
        }
        let filter = call
            .filter
            .map_or(Some(String::new()), |it| Some(format!(" FILTER (WHERE {})", self.local(it)?)))?;
        let names: &[&str] = match &*call.name {
            "avg" => &["sum", "count"],
            name if ["sum", "count"].contains(&name) || IDEMPOTENT.contains(&name) => &[name],
            _ => return None,
        };
        let number = |&name: &&str| {
            let merged_by = if name == "count" { "sum" } else { name }.into();
            let partial = Partial { call: format!("{name}({argument}){filter}"), merged_by };
            partials.iter().position(|it| *it == partial).unwrap_or_else(|| {
                partials.push(partial);
                partials.len() - 1
            })
        };
        Some(names.iter().map(number).collect())
    }

    /// What a part groups by for the sake of one column, and what it gives for that column.
    fn key_for(&self, column: &Attribute, keys: &[&Expr], is_counted: bool) -> Option<(String, bool)> {
        let uses = |key: &&&Expr| self.columns_in(**key).is_some_and(|it| it.contains(&column));
        let own = Vec::from_iter(keys.iter().filter(uses));
        let is_itself = |key: &&&Expr| column_in(syntax::unparenthesized(key)).is_some();
        if let [only] = own[..]
            && !is_counted
            && !is_itself(&only)
            && has_least(column)
            && self.columns_in(*only)?.iter().all(|it| *it == column)
            && let Some(key) = self.local(only)
        {
            return Some((key, true));
        }
        // Otherwise the rest might tell apart 1.0 and 1.00, which the part takes for one.
        let is_safe = column.oid.is_none()
            || is_told_by_equality(column.ty())
            || !is_counted && !own.is_empty() && own.iter().all(is_itself);
        is_safe.then(|| (column.output(), false))
    }

    fn groups(&self, select: &mut ast::Select, order: &mut [OrderByExpr]) -> Option<Reduction> {
        for item in &mut select.projection {
            let (name, expr) = named(item)?;
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
        }
        // Each aggregate gives way to a name, by its place among `calls`.
        let (mut partials, mut calls, mut counted, mut has_failed) =
            (Vec::new(), Vec::new(), Vec::new(), false);
        edit_all(select, order, |expr| match as_aggregate(expr) {
            None => {}
            Some(call) if call.distinct => match self.columns_in(&*expr) {
                Some(columns) => counted.extend(columns),
                None => has_failed = true,
            },
            Some(call) => match self.partials_of(&call, &mut partials) {
                Some(numbers) => {
                    calls.push((call.name, numbers));
                    *expr = column_called(&format!("{PARTIAL}call_{}", calls.len() - 1));
                }
                None => has_failed = true,
            },
        });
        let written = Select::of(select).ok().filter(|_| !has_failed)?;
        let outputs = Vec::from_iter(written.outputs.iter().filter_map(named).map(|it| it.1));
        // Unlike ORDER BY, it takes a name for a column's before an output's.
        let is_column =
            |key: &Expr| column_in(syntax::unparenthesized(key)).is_some() && self.columns_in(key).is_some();
        let keys = written
            .group_by
            .iter()
            .map(|key| if is_column(key) { Some(key) } else { meant(key, written.outputs) });
        let keys = if written.distinct { outputs.clone() } else { keys.collect::<Option<_>>()? };
        let sorted = order.iter().map(|key| meant(&key.expr, written.outputs)).collect::<Option<Vec<_>>>()?;
        let is_known = |call: &Call| {
            call.name == "grouping"
                || values::is_builtin(&call.name) && (call.over.is_some() || call.is_aggregate())
        };
        let mut used = Vec::new();
        for expr in [outputs, keys.clone(), sorted].concat().into_iter().chain(written.having) {
            used.extend(self.columns_in(expr).filter(|_| is_plain(expr, is_known))?);
        }
        for window in written.windows {
            let has_aggregate =
                window.has(|part| matches!(part, Met::Expr(it) if as_aggregate(it).is_some()));
            used.extend(self.columns_in(window).filter(|_| !has_aggregate && is_plain(window, is_known))?);
        }

        let (mut part, mut merge, mut columns, mut groups) =
            (Shape::default(), Shape::default(), Vec::new(), Vec::new());
        for column in self.draft.header.columns.iter().filter(|it| used.contains(it)) {
            let (key, is_sample) = self.key_for(column, &keys, counted.contains(&column))?;
            part.outputs.push(if is_sample { format!("min({})", column.output()) } else { column.output() });
            groups.push(key);
            columns.push(column.clone());
        }
        merge.outputs.clone_from(&part.outputs);
        if partials.is_empty() && columns.is_empty() {
            partials.push(Partial { call: "count(*)".into(), merged_by: "sum".into() });
        }
        part.outputs.extend(partials.iter().map(|it| it.call.clone()));
        let by = if groups.is_empty() { String::new() } else { format!(" GROUP BY {}", groups.join(", ")) };
        // An empty table must not make a group.
        part.ending = format!("{by} HAVING count(*) > 0");
        merge.ending.clone_from(&part.ending);

        let types = self.types(&part)?.split_off(columns.len());
        let merged = |at: usize| {
            let cast = if types[at] == Type::Int8 { "::int8" } else { "" };
            format!("{}({}){cast}", partials[at].merged_by, quote(&format!("{PARTIAL}{at}")))
        };
        merge.outputs.extend((0..partials.len()).map(merged));
        columns.extend(
            types.iter().enumerate().map(|(at, &ty)| Attribute::plain(&format!("{PARTIAL}{at}"), ty)),
        );
        let whole = |(name, numbers): &(String, Vec<usize>)| {
            let text = match (&**name, &numbers[..]) {
                // PostgreSQL adds these up with more digits than their sum has.
                (_, &[sum, _]) if types[sum] == Type::Float4 => return None,
                (_, &[sum, count]) => format!("(sum({PARTIAL}{sum}) / sum({PARTIAL}{count}))"),
                ("count", &[count]) => format!("coalesce({}, 0)", merged(count)),
                _ => format!("({})", merged(numbers[0])),
            };
            syntax::expression(&text).ok()
        };
        let wholes = calls.iter().map(whole).collect::<Option<Vec<_>>>()?;
        edit_all(select, order, |expr| {
            let number =
                |name: &Ident| name.value.strip_prefix(PARTIAL)?.strip_prefix("call_")?.parse::<usize>().ok();
            if let Expr::Identifier(name) = expr
                && let Some(whole) = number(name).and_then(|at| wholes.get(at))
            {
                *expr = whole.clone();
            }
        });
        select.selection = None;
        Some(Reduction { part, merge, columns })
    }

    /// Of a part's outputs, if they can be brought.
    fn types(&self, shape: &Shape) -> Option<Vec<Type>> {
        let input = self.draft.brought(self.draft.header.columns.clone());
        let excerpt = self.draft.excerpt(Some(input), shape, []).ok()?;
        let types =
            bind::types_without_catalog(&excerpt.query.template, &excerpt.arguments(self.whole)).ok()?;
        types.iter().all(|&ty| Type::from_oid(ty.oid()) == Some(ty)).then_some(types)
    }
}

/// Visits the expressions of all the clauses that may have an aggregate, but for WINDOW.
fn edit_all(select: &mut ast::Select, order: &mut [OrderByExpr], mut edit: impl FnMut(&mut Expr)) {
    let mut visit = |part: Edit| {
        if let Edit::Expr(expr) = part {
            edit(expr)
        }
    };
    select.projection.iter_mut().for_each(|it| it.edit(&mut visit));
    select.having.iter_mut().for_each(|it| it.edit(&mut visit));
    order.iter_mut().for_each(|it| it.edit(&mut visit));
}
