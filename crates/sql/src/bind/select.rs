//! One SELECT: its sources, outputs and grouping.

use sqlparser::ast::{self, BinaryOperator, Expr, OrderByExpr, SelectItem};
use values::{Result, SqlError, Volatility, fail};

use super::{
    Binder, Field, Typed,
    clauses::{RowLock, Select, check_star},
    effects::{Parts, only_lists_sets},
    expression::written_name,
    few::Extent,
    order::comparable_key,
    query::Query,
    scope::{Clause, Kind, Namespace, Scope, only},
    volatile::unrepeatable,
};
use crate::{
    catalog::{Id, Table},
    sqlite::names,
    syntax::{self, refuse, refuse_any},
};

/// PostgreSQL refuses this too, with the same SQLSTATE.
pub fn nothing_to_lock() -> SqlError {
    SqlError::unsupported(
        "FOR UPDATE or FOR SHARE on rows that are not a table's own",
        "Lock them in a subquery that only reads the table.",
    )
}

/// Refuses what PostgreSQL could not lock.
fn check_lock(names: &Namespace, relation: Option<&str>) -> Result<()> {
    let Some(name) = relation else {
        return if names.has(Kind::Merged) { Err(nothing_to_lock()) } else { Ok(()) };
    };
    match names.relation(name)?.map(|entry| entry.kind) {
        Some(Kind::Stored | Kind::System) => Ok(()),
        Some(Kind::Merged | Kind::Outer | Kind::Computed | Kind::Recursion) => Err(nothing_to_lock()),
        None => fail!(UNDEFINED_TABLE, "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"),
    }
}

/// Whether a WHERE clause plainly leaves out the rows of NULLs that an outer join makes up for a relation.
/// PostgreSQL then plans an inner join, whose rows it can lock.
fn rejects_nulls(filter: &Expr, relation: &str) -> bool {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let is_its = |operand: &Expr| matches!(operand, Expr::CompoundIdentifier(parts) if syntax::name(&parts[0]) == relation);
    let mut pending = vec![filter];
    while let Some(condition) = pending.pop() {
        account::charge(1);
        match syntax::unparenthesized(condition) {
            Expr::BinaryOp { left, op: And, right } => pending.extend([&**left, right]),
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
                if is_its(left) || is_its(right) =>
            {
                return true;
            }
            Expr::IsNotNull(operand) | Expr::In { expr: operand, negated: false, target: _, global: _ }
                if is_its(operand) =>
            {
                return true;
            }
            _ => {}
        }
    }
    false
}

/// An entry of a select list once stars are spelt out.
#[derive(Clone)]
enum Item<'e> {
    Written(&'e Expr),
    /// With the level of its scope.
    Starred(usize, Field),
    /// GROUP BY has named it, and so bound it.
    Key(Typed),
    /// A field of `(row).*`. The row is worked out for each, as in PostgreSQL.
    Part(&'e Expr, &'e [ast::AccessExpr], usize),
}

impl Binder<'_> {
    pub(super) fn select(
        &mut self,
        select: &ast::Select,
        order: &[OrderByExpr],
        locks: &[RowLock],
        is_limited: bool,
    ) -> Result<Query> {
        let (select, is_outermost) = (Select::of(select)?, std::ptr::eq(select, self.outermost));
        if super::sets::has_sets(select.group_by) {
            return if locks.is_empty() {
                self.select_by_sets(&select, order)
            } else {
                Err(nothing_to_lock())
            };
        }
        let (earlier_reads, outer_joins) = (self.reads.len(), std::mem::take(&mut self.joins));
        (self.joins.clauses, self.joins.is_for_every_row) = (locks.to_vec(), outer_joins.tests_every_row);
        self.joins.is_limited = is_limited;
        self.joins.is_whole_statement = is_outermost && locks.is_empty() && select.having.is_none();
        self.joins.first_site = self.sites.len();
        let (from, names) = self.sources(select.from, None, Namespace::default())?;
        self.locks_rows |= !locks.is_empty() && self.reads.len() > earlier_reads;
        let is_materialized =
            |table: &Table| table.query.is_some() && self.reads[earlier_reads..].contains(&table.id);
        if locks.iter().any(|lock| lock.of.is_none()) && self.catalog.tables.iter().any(is_materialized) {
            return Err(nothing_to_lock());
        }
        let scope = Scope::new(names, Clause::WHERE);
        let (query, mut scope) = self.within(scope, |binder| binder.select_from(from, &select, order))?;
        self.joins.implied = std::mem::replace(&mut self.joins, outer_joins).implied;
        for entry in scope.names.relations.iter_mut().filter(|entry| entry.kind == Kind::Outer) {
            let is_inner = select.filter.is_some_and(|filter| rejects_nulls(filter, &entry.name));
            entry.kind = if is_inner { Kind::Stored } else { Kind::Merged };
        }
        let is_distinct = select.distinct || !select.distinct_on.is_empty();
        let is_grouped = scope.aggregated || !select.group_by.is_empty() || select.having.is_some();
        let merges_rows = is_distinct || is_grouped || scope.windowed || scope.generators.is_some();
        if scope.aggregated && scope.names.has(Kind::Recursion) {
            fail!(
                INVALID_RECURSION,
                "aggregate functions are not allowed in a recursive query's recursive term"
            );
        } else if merges_rows && !locks.is_empty() {
            return Err(nothing_to_lock());
        }
        locks.iter().try_for_each(|lock| check_lock(&scope.names, lock.of.as_deref()))?;
        let kind = if merges_rows || scope.names.has(Kind::Merged) { Kind::Merged } else { Kind::Stored };
        Ok(Query { kind, ..query })
    }

    pub(super) fn select_from(
        &mut self,
        mut from: Vec<String>,
        select: &Select,
        order: &[OrderByExpr],
    ) -> Result<Query> {
        let &Select { distinct, distinct_on, outputs, from: _, filter, group_by, having, windows } = select;
        // Expressions are matched by their SQL, in which two lifted literals would differ.
        let is_name = |key: &Expr| matches!(key, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let (from_sites, kept_values) = (self.sites.since(self.joins.first_site), self.kept_values);
        let mut items = self.items(outputs)?;
        let computed_outputs_named = |key: &Expr| {
            let Expr::Identifier(name) = key else { return 0 };
            account::charge(items.len() / 4);
            let name = syntax::name(name);
            let is_it = |(own, item): &&(String, Item)| {
                *own == name && matches!(item, Item::Written(expr) if !is_name(expr))
            };
            items.iter().filter(is_it).count()
        };
        let is_column = |key: &Expr| is_name(key) && computed_outputs_named(key) == 0;
        // A key may name two outputs, if they are the same expression.
        let matched = !group_by.iter().chain(distinct_on).all(is_column)
            || (distinct && !order.iter().all(|key| is_name(&key.expr)))
            || order.iter().map(|key| &key.expr).any(|key| computed_outputs_named(key) > 1);

        let (group, windows_aggregate, mut outputs) = self.inlining(matched, |binder| {
            let group = binder.group_clause(group_by, &mut items)?;
            binder
                .in_clause(Clause::Grouped("window definitions"), |binder| binder.define_windows(windows))?;
            // A window that nothing uses is not written for SQLite, but its aggregates still make a group.
            let windows_aggregate = std::mem::take(&mut binder.scope().aggregated);
            binder.scope().clause = Clause::Outputs;
            Ok((group, windows_aggregate, binder.fields(items)?))
        })?;
        let output_sites = self.sites.since(from_sites.end);
        // PostgreSQL runs a volatile subquery among the outputs even if nothing reads its value.
        if self.kept_values > kept_values && !output_sites.is_empty() && self.is_read_as_table() {
            self.volatility = Volatility::Effectful;
        }
        if outputs
            .iter()
            .any(|it| it.value.volatility.is_volatile() && it.value.sql.contains(names::STORED_VOLATILE))
            && (self.lists_own_set() || self.scope().generators.is_some() && only_lists_sets(select.outputs))
        {
            self.sites.doubt_number(output_sites.clone());
        }
        let mut outputs_aggregate = self.scope().aggregated;
        self.scope().aggregated |= windows_aggregate;
        self.joins.tests_every_row = matches!(filter, Some(Expr::Exists { .. }))
            && self.joins.entries.len() == 1
            && self.depth == super::QUERY_DEPTH
            && (outputs_aggregate || !self.has_limit);
        // After the outputs, as in PostgreSQL: a parameter gets its type where it is first met.
        let (mut filter, mut grouping) = (self.where_clause(filter)?, group);
        let sites =
            Parts { from: from_sites, filter: self.sites.since(output_sites.end), outputs: output_sites };
        let never_null = match select.filter.filter(|_| order.len() > 1 && group_by.is_empty()) {
            Some(filter) => self.in_clause(Clause::WHERE, |binder| binder.compared_columns(filter))?,
            None => Vec::new(),
        };
        if let Some(having) = having.filter(|_| !grouping.is_empty() && self.has_inlets()) {
            self.copy_to_where(having, &mut filter)?;
        }
        self.fill_inlets(&mut from, &mut filter)?;
        self.narrow_groups(&mut from)?;
        let scope = self.scope();
        let (shows_order, generates) =
            (order.is_empty() || scope.aggregated || scope.windowed, scope.generators.is_some());
        let has_keys = !grouping.is_empty();
        let (mut order, distinct_on) = self.inlining(matched, |binder| {
            if let Some(having) = having {
                let having = binder
                    .in_clause(Clause::Grouped("HAVING"), |binder| binder.condition(having, "HAVING"))?;
                grouping += &format!(" HAVING {}", having.tested().sql);
            }
            let order = binder.output_order(order, &mut outputs)?;
            let on = distinct_on.iter().map(|key| binder.output_key(key, &mut outputs, "DISTINCT ON"));
            let on = on.collect::<Result<Vec<_>>>()?;
            Ok((order, on))
        })?;
        let scope = self.scope();
        let merges = scope.aggregated
            || scope.windowed
            || !group_by.is_empty()
            || having.is_some()
            || distinct
            || !distinct_on.is_empty();
        if self.sites.len() > sites.from.start {
            let is_grouped = self.scope().aggregated || !group_by.is_empty() || having.is_some();
            let groups = is_grouped.then(|| self.scope().keys.clone());
            let keys = distinct_on.iter().chain(order.first()).map(|key| &key.value.sql);
            let keys =
                Vec::from_iter(keys.chain(outputs.iter().filter(|_| distinct).map(|it| &it.value.sql)));
            self.place_calls(&sites, groups.as_deref(), &keys);
        }
        refuse_any(&[(
            !distinct_on.is_empty() && !order.is_empty() && self.lists_own_set(),
            "a set-returning function beside DISTINCT ON",
        )])?;
        let is_limited = self.joins.is_limited;
        if !self.joins.left_ons.is_empty() && self.scope().generators.is_none() {
            let keys = order.iter().chain(&distinct_on).map(|key| &key.value.sql);
            let others = Vec::from_iter(keys.chain([&filter, &grouping]));
            let mut values = Vec::from_iter(outputs.iter_mut().map(|field| &mut field.value.sql));
            self.drop_summaries(&mut from, &mut values, &others, self.joins.is_limited && !merges)?;
        }
        let is_list =
            self.scopes.len() > 2 && !merges && self.scope().generators.is_none() && !self.is_outline;
        let extent = if is_list { self.extent(&outputs) } else { Extent::Unknown };
        let indexed = if merges { self.indexed_outputs(&outputs, &filter) } else { Vec::new() };
        let (guard, locked) = (self.guard(&filter), std::mem::take(&mut self.joins.locked));
        let will_join = generates || self.may_test_first(&from, select.filter);
        let is_sorted = shows_order && self.keep_orders(&mut from, &mut filter, will_join)?;
        let is_bare = filter.is_empty() && group_by.is_empty() && having.is_none() && distinct_on.is_empty();
        if is_bare && order.is_empty() && self.look_at_ends(&mut outputs) {
            (from, outputs_aggregate) = (Vec::new(), false);
        }
        let implied = if self.scopes.len() > 2 { self.implied_outside(&from, &filter) } else { None };
        let idle = if order.is_empty() { Vec::new() } else { self.idle_equalities() };
        if (distinct || order.len() > 1 || group_by.len() > 1)
            && !self.is_outline
            && !self.volatility.is_volatile()
        {
            self.enlarge_summaries(&mut from);
        }
        let walked = if order.is_empty() || !group_by.is_empty() || generates { None } else { self.walked() };
        order.iter_mut().for_each(|key| key.value.nullable &= !never_null.contains(&key.value.sql));
        if self.joins.is_limited && !merges && !order.is_empty() && self.scope().generators.is_none() {
            match self.among_first_rows(&from, &filter, &order).filter(|_| idle.is_empty()) {
                Some(page) => filter = page,
                None => {
                    self.begin_with_order(&mut from, &order);
                    self.prefer_range(&mut order[0]);
                }
            }
        }
        self.joins.is_whole_statement &= !generates;
        self.speed_up_joins(from.iter_mut().chain([&mut filter]).collect())?;
        for skip in locked.iter().filter_map(super::locking::Locked::skip) {
            filter = match filter.strip_prefix(" WHERE ") {
                Some(own) => format!(" WHERE ({own}) AND NOT {skip}"),
                None => format!(" WHERE NOT {skip}"),
            };
        }
        self.test_before_members(&mut from, select.filter, sites.from)?;
        let scope = self.scope();
        let walked =
            walked.filter(|_| !scope.aggregated && !scope.windowed && !distinct && distinct_on.is_empty());
        if let Some(walked) = &walked {
            walked.order_behind_barrier(&mut from, &order);
            if let Some(lookup) = walked.each_first_key(&order) {
                filter = format!(" WHERE {lookup} AND ({})", filter.strip_prefix(" WHERE ").unwrap_or("1"));
            }
        }
        let needs_merging =
            walked.is_some_and(|it| it.needs_merging(&order)) && !self.volatility.is_volatile();
        for (equality, _) in
            idle.iter().filter(|(_, keys)| order.first().is_some_and(|it| keys.contains(&it.value.sql)))
        {
            filter = super::joins::replace_whole(&filter, equality, &format!("(+{equality})"));
        }

        let scope = self.scope();
        let grouped = scope.aggregated || !group_by.is_empty() || having.is_some();
        // Two copies of a subquery differ in their SQL, so we cannot tell that they are the same expression.
        let has_subquery = |sql: &String| sql.contains("(SELECT ");
        if distinct {
            outputs
                .iter()
                .filter(|it| it.value.ty.holds_composites())
                .try_for_each(|it| comparable_key(&it.value).map(drop))?;
        }
        let mut unmatched = order.iter().filter(|key| distinct && key.output.is_none());
        refuse_any(&[
            (
                !scope.ungrouped.is_empty() && scope.keys.iter().any(has_subquery),
                "repeating a subquery of GROUP BY",
            ),
            (unmatched.any(|key| has_subquery(&key.value.sql)), "repeating a subquery of SELECT DISTINCT"),
        ])?;
        if let Some(name) = scope.ungrouped.first().filter(|_| grouped).map(|field| &field.name) {
            fail!(
                GROUPING_ERROR,
                "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
            );
        }
        if let Some((source, calls)) = &scope.generators {
            refuse_any(&[
                (grouped || scope.windowed, "a set-returning function beside an aggregate or window"),
                (!distinct_on.is_empty(), "a set-returning function beside DISTINCT ON"),
            ])?;
            // They run once for each row of the other sources, so SQLite must keep them innermost.
            let others = from.pop().map(|last| last + " CROSS JOIN ").unwrap_or_default();
            from.push(format!("{others}json_each({}({})) {source}", names::GENERATE, calls.join(", ")));
        }
        if distinct && order.iter().any(|key| key.output.is_none()) {
            fail!(
                INVALID_COLUMN_REFERENCE,
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
            );
        }
        if grouped && !has_keys && !scope.aggregated {
            // There is one group whatever the rows are, and PostgreSQL does not read them.
            (from, filter) = Default::default();
        }
        self.joins.implied = implied.filter(|_| !grouped && self.scope().generators.is_none());
        let at_most_one_row = from.is_empty() || (grouped && !has_keys);
        if !distinct && distinct_on.is_empty() {
            // Without an aggregate among the outputs, SQLite would not make the rows one group.
            let stand_in = if grouped && !has_keys { "count(*)" } else { "NULL" };
            outputs.iter_mut().for_each(|field| field.stand_in = Some(stand_in));
            order.iter().filter_map(|key| key.output).for_each(|at| outputs[at].stand_in = None);
        }
        let scope = self.scope();
        let keys = if grouped { scope.keys.clone() } else { Default::default() };
        let partition = scope.common_partition.take().filter(|_| scope.windowed);
        let decides = |at, field: &Field| {
            (distinct_on.is_empty() || distinct_on.iter().any(|key| key.output == Some(at)))
                && partition.as_ref().is_none_or(|keys| keys.contains(&field.value.collated()))
                && (!grouped || keys.contains(&field.value.sql))
        };
        self.open_inlets(&mut filter, &mut outputs, decides);
        let distinct_keys = Vec::from_iter(distinct_on.iter().map(|key| key.value.sql.clone()));
        match (grouped, self.scope().windowed, &distinct_keys[..]) {
            (true, false, []) => self.open_group_keys(&mut filter, &mut outputs, &keys, &indexed),
            (false, false, []) => self.hand_group_keys_on(&mut outputs),
            (false, false, keys) => self.open_group_keys(&mut filter, &mut outputs, keys, &indexed),
            (false, true, []) => {
                self.open_group_keys(&mut filter, &mut outputs, &partition.unwrap_or_default(), &indexed)
            }
            _ => {}
        }
        let output = |key: &String| {
            outputs.iter().position(|it| it.value.sql == *key).map(|at| (at, outputs[at].value.ty))
        };
        let keys = match &distinct_keys[..] {
            [] if grouped => keys.iter().map(output).collect(),
            [] => distinct.then(|| outputs.iter().map(|it| it.value.ty).enumerate().collect()),
            keys => keys.iter().map(output).collect(),
        };
        let from = if from.is_empty() { String::new() } else { format!(" FROM {}", from.join(", ")) };
        let mut query = Query {
            at_most_one_row,
            is_sorted: is_sorted && !grouped,
            guard,
            extent,
            volatility: self.volatility,
            ..Query::new(outputs, from + &filter + &grouping)
        };
        if grouped && !has_keys && !outputs_aggregate {
            // SQLite makes one group of all rows only for an aggregate among the outputs. One row has no order.
            query.outputs.push(Field::new("", Typed::new("count(*)".into(), values::Type::Int8)));
            let mut single = self.wrap(query);
            single.outputs.pop();
            return Ok(single);
        }
        let query = self.keeping_keys(Query { distinct, locked, ..query }, |binder, query| {
            if needs_merging {
                Ok(binder.merged_in_order(query, order))
            } else {
                binder.arrange(query, distinct_on, order, is_limited)
            }
        })?;
        Ok(Query { keys, ..query })
    }

    pub(super) fn where_clause(&mut self, condition: Option<&Expr>) -> Result<String> {
        let Some(condition) = condition else { return Ok(String::new()) };
        let condition = self.in_clause(Clause::WHERE, |binder| binder.filter(condition, "WHERE"))?;
        Ok(format!(" WHERE {}", condition.sql))
    }

    fn items<'e>(&mut self, list: &'e [SelectItem]) -> Result<Vec<(String, Item<'e>)>> {
        let mut items = Vec::new();
        for item in list {
            let (level, fields) = match item {
                SelectItem::UnnamedExpr(Expr::CompoundFieldAccess { root, access_chain })
                    if let [chain @ .., ast::AccessExpr::Dot(Expr::Identifier(last))] = &access_chain[..]
                        && syntax::grammar::is_star(last) =>
                {
                    let names = self.names_of_fields(root, chain)?.into_iter().enumerate();
                    items.extend(names.map(|(at, name)| (name, Item::Part(root, chain, at))));
                    continue;
                }
                SelectItem::UnnamedExpr(expr) => {
                    items.push((self.output_name(expr)?, Item::Written(expr)));
                    continue;
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    items.push((syntax::name(alias), Item::Written(expr)));
                    continue;
                }
                SelectItem::Wildcard(_) if self.scope().names.relations.is_empty() => {
                    fail!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid")
                }
                SelectItem::Wildcard(options) => {
                    check_star(options)?;
                    (self.scopes.len() - 1, &self.scope().names.visible)
                }
                SelectItem::QualifiedWildcard(
                    ast::SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) => {
                    check_star(options)?;
                    let (schema, name) = syntax::qualified(name)?;
                    self.relation_in(schema.as_deref(), &name).map(|(level, entry)| (level, &entry.fields))?
                }
                other => return refuse(other),
            };
            items
                .extend(fields.iter().map(|field| (field.name.clone(), Item::Starred(level, field.clone()))));
            if items.len() > crate::catalog::MAX_COLUMNS {
                return Err(syntax::too_deep());
            }
        }
        Ok(items)
    }

    fn names_of_fields(&mut self, root: &Expr, chain: &[ast::AccessExpr]) -> Result<Vec<String>> {
        // In a scope of its own, so that it leaves no mark on the query.
        let scope = Scope::new(self.scope().names.clone(), Clause::Outputs);
        let (row, _) = self.unlisted(|binder| binder.within(scope, |binder| binder.accessed(root, chain)))?;
        Ok(self.shape(&row)?.into_iter().map(|(name, _)| name).collect())
    }

    fn output_name(&mut self, expr: &Expr) -> Result<String> {
        written_name(expr).or_else(|starred| {
            let (mut query, _) = self.unlisted(|binder| binder.expression_subquery(starred))?;
            query.only_value()?;
            Ok(query.outputs.remove(0).name)
        })
    }

    /// The [source](Field::source) of an output, which it has if it is nothing but a column.
    fn source_of(&self, item: &Item, value: &Typed) -> Option<(Id, i16)> {
        match item {
            Item::Starred(_, field) => return field.source,
            Item::Written(Expr::Nested(inner)) => return self.source_of(&Item::Written(inner), value),
            Item::Written(Expr::Function(_) | Expr::Collate { .. } | Expr::UnaryOp { .. }) => return None,
            Item::Written(_) | Item::Key(_) | Item::Part(..) => {}
        }
        let entries = self.scopes.iter().rev().flat_map(|scope| &scope.names.relations);
        let mut fields = entries
            .inspect(|entry| account::charge(entry.fields.len() / 4))
            .flat_map(|entry| entry.fields.iter().chain(&entry.hidden));
        match (fields.find(|field| field.value.is_same(value)), item) {
            (Some(field), _) => field.source,
            (None, Item::Written(Expr::Identifier(name)))
                if self
                    .relation(&syntax::name(name))
                    .is_ok_and(|(_, entry)| entry.kind != super::scope::Kind::Computed) =>
            {
                value.ty.relation().map(|whole| (whole, 0))
            }
            _ => None,
        }
    }

    fn item(&mut self, item: &Item) -> Result<Typed> {
        match item {
            Item::Written(expr) => self.expression(expr),
            Item::Starred(level, field) => self.refer(*level, field.clone()),
            Item::Key(value) => Ok(value.clone()),
            Item::Part(root, chain, at) => self
                .field_of_written(root, |_| chain.is_empty().then_some(*at))?
                .map_or_else(|| self.accessed(root, chain).and_then(|row| self.field_at(&row, *at)), Ok),
        }
    }

    fn fields(&mut self, items: Vec<(String, Item)>) -> Result<Vec<Field>> {
        let field = |(name, item)| {
            let before = self.copied_bytes;
            let (value, behind) = self.as_output(|binder| binder.item(&item))?;
            let source = self.source_of(&item, &value);
            Ok(Field { copied_bytes: self.copied_bytes - before, behind, source, ..Field::new(name, value) })
        };
        items.into_iter().map(field).collect()
    }

    /// A RETURNING list.
    pub(super) fn outputs(&mut self, list: &[SelectItem]) -> Result<Vec<Field>> {
        let items = self.items(list)?;
        self.fields(items)
    }

    fn group_clause(&mut self, keys: &[Expr], items: &mut [(String, Item)]) -> Result<String> {
        self.scope().clause = Clause::GROUP_BY;
        let mut written = Vec::new();
        let mut pending: Vec<_> = keys.iter().rev().collect();
        while let Some(key) = pending.pop().map(syntax::unparenthesized) {
            let named = match key {
                Expr::Tuple(keys) => {
                    pending.extend(keys.iter().rev());
                    continue;
                }
                Expr::Identifier(name)
                    if only(&self.scope().names.visible, &syntax::name(name))?.is_none() =>
                {
                    self.output_named(items, &syntax::name(name))?
                }
                _ => self.position(key, items.len(), "GROUP BY")?,
            };
            let value = self.item(&named.map_or(Item::Written(key), |at| items[at].1.clone()))?;
            let value = self.resolved(value)?;
            if value.volatility.is_volatile() {
                return Err(unrepeatable("in GROUP BY"));
            }
            // With a fixed scale, equal numbers are spelt alike, and SQLite compares spellings far faster.
            let is_spelt_alike = value.ty == values::Type::Numeric
                && value.typmod != values::Typmod::NONE
                && value.direct.is_none();
            written.push(if is_spelt_alike {
                format!("{} COLLATE BINARY", value.sql)
            } else {
                comparable_key(&self.opened(value.clone())?)?
            });
            self.scope().keys.push(value.sql.clone());
            if let Some(at) = named {
                items[at].1 = Item::Key(value);
            }
        }
        Ok(if written.is_empty() { String::new() } else { format!(" GROUP BY {}", written.join(", ")) })
    }

    fn output_named(&mut self, items: &[(String, Item)], name: &str) -> Result<Option<usize>> {
        let mut named = items.iter().enumerate().filter(|(_, (own, _))| own == name);
        let Some((at, (_, first))) = named.next() else { return Ok(None) };
        for (_, (_, other)) in named {
            let is_repeated =
                matches!((first, other), (Item::Written(one), Item::Written(other)) if one == other);
            if !is_repeated
                && !self.unlisted(|binder| Ok(binder.item(first)?.is_same(&binder.item(other)?)))?
            {
                fail!(AMBIGUOUS_COLUMN, "GROUP BY \"{name}\" is ambiguous");
            }
        }
        Ok(Some(at))
    }
}
