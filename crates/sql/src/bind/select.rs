//! One SELECT: its outputs, grouping, DISTINCT and order.

use sqlparser::ast::{self, Distinct, Expr, GroupByExpr, OrderByExpr, OrderBySort, SelectItem};
use values::{Result, SqlError, fail};

use super::{
    Binder, Field, Typed,
    aggregate::Window,
    expression::column_name,
    join,
    query::Query,
    scope::{Clause, Namespace, Scope, only},
};
use crate::{
    plan::Direct,
    sqlite::names,
    syntax::{self, refuse, refuse_any},
};

#[derive(Clone)]
pub struct SortKey {
    pub value: Typed,
    /// The output that it is, so that SQLite works it out once.
    output: Option<usize>,
    descending: bool,
    nulls_first: bool,
}

impl SortKey {
    pub fn ascending(value: Typed) -> Result<Self> {
        comparable_key(&value)?;
        Ok(Self { value, output: None, descending: false, nulls_first: false })
    }

    fn directed(mut self, written: &OrderByExpr) -> Result<Self> {
        self.descending = match written.options.sort {
            Some(OrderBySort::Using(_)) => return refuse("ORDER BY ... USING"),
            ref sort => *sort == Some(OrderBySort::Desc),
        };
        self.nulls_first = written.options.nulls_first.unwrap_or(self.descending);
        Ok(self)
    }

    fn sql(&self) -> String {
        let key = self.output.map_or_else(|| key_sql(&self.value), |output| (output + 1).to_string());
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
    if !value.ty.is_ordered() {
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

/// PostgreSQL refuses this too, with the same SQLSTATE.
pub fn nothing_to_lock() -> SqlError {
    SqlError::unsupported(
        "FOR UPDATE or FOR SHARE on rows that are not a table's own",
        "Leave it out: every transaction is serializable.",
    )
}

fn draws_out_of_order() -> SqlError {
    SqlError::unsupported(
        "this use of a sequence in a query that sorts",
        "Sort in a subquery, and draw outside it.",
    )
}

/// An entry of a select list once stars are spelt out.
#[derive(Clone)]
enum Item<'e> {
    Written(&'e Expr),
    /// With the level of its scope.
    Starred(usize, Field),
    /// GROUP BY has named it, and so bound it.
    Key(Typed),
}

impl Binder<'_> {
    pub(super) fn select(
        &mut self,
        select: &ast::Select,
        order: &[OrderByExpr],
        locks: bool,
    ) -> Result<Query> {
        let group_by = match &select.group_by {
            GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => keys,
            other => return refuse(other),
        };
        let foreign = select.top.is_some() || select.qualify.is_some() || select.prewhere.is_some();
        let foreign = foreign
            || !(select.sort_by.is_empty()
                && select.cluster_by.is_empty()
                && select.distribute_by.is_empty());
        refuse_any(&[
            (select.into.is_some(), "SELECT INTO"),
            (
                foreign || !select.lateral_views.is_empty() || !select.connect_by.is_empty(),
                "another dialect's clause",
            ),
        ])?;
        let (from, names) = self.sources(&select.from, Namespace::default())?;
        let scope = Scope::new(names, Clause::Plain("WHERE"));
        Ok(self.within(scope, |binder| binder.select_from(from, select, group_by, order, locks))?.0)
    }

    fn select_from(
        &mut self,
        mut from: Vec<String>,
        select: &ast::Select,
        group_by: &[Expr],
        order: &[OrderByExpr],
        locks: bool,
    ) -> Result<Query> {
        let distinct = select.distinct == Some(Distinct::Distinct);
        let distinct_on = if let Some(Distinct::On(keys)) = &select.distinct { &keys[..] } else { &[] };
        // Expressions are matched by their SQL, in which two lifted literals would differ.
        let is_column = |key: &Expr| matches!(key, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let matched = !group_by.iter().chain(distinct_on).all(is_column)
            || (distinct && !order.iter().all(|key| is_column(&key.expr)));

        let (group, mut outputs) = self.inlining(matched, |binder| {
            let mut items = binder.items(&select.projection)?;
            let group = binder.group_clause(group_by, &mut items)?;
            binder.in_clause(Clause::Grouped("window definitions"), |binder| {
                binder.define_windows(&select.named_window)
            })?;
            binder.scope().clause = Clause::Outputs;
            Ok((group, binder.fields(items)?))
        })?;
        let outputs_aggregate = self.scope().aggregated;
        // After the outputs, as in PostgreSQL: a parameter gets its type where it is first met.
        let mut clauses = self.where_clause(select.selection.as_ref())? + &group;
        let (order, distinct_on) = self.inlining(matched, |binder| {
            if let Some(having) = &select.having {
                let having = binder
                    .in_clause(Clause::Grouped("HAVING"), |binder| binder.condition(having, "HAVING"))?;
                clauses += &format!(" HAVING {}", having.sql);
            }
            let order = binder.output_order(order, &mut outputs)?;
            let on = distinct_on.iter().map(|key| binder.output_key(key, &mut outputs, "DISTINCT ON"));
            let on = on.collect::<Result<Vec<_>>>()?;
            Ok((order, on))
        })?;

        let scope = self.scope();
        let grouped = scope.aggregated || !group_by.is_empty() || select.having.is_some();
        let merges_rows = grouped || distinct || !distinct_on.is_empty();
        if locks && (merges_rows || scope.windowed || scope.generators.is_some()) {
            return Err(nothing_to_lock());
        }
        if let Some(name) = scope.ungrouped.first().filter(|_| grouped) {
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
            from.push(format!("json_each({}({})) {source}", names::GENERATE, calls.join(", ")));
        }
        let at_most_one_row = from.is_empty() || (grouped && group_by.is_empty());
        let from = if from.is_empty() { String::new() } else { format!(" FROM {}", from.join(", ")) };
        let mut query = Query { at_most_one_row, ..Query::new(outputs, from + &clauses) };
        if grouped && group_by.is_empty() && !outputs_aggregate {
            // SQLite makes one group of all rows only for an aggregate among the outputs. One row has no order.
            query.outputs.push(Field::new("", Typed::new("count(*)".into(), values::Type::Int8)));
            let mut single = self.wrap(query);
            single.outputs.pop();
            return Ok(single);
        }
        let draws = |at: &usize| query.outputs[*at].value.sql.contains(names::BUILTIN_VOLATILE);
        let is_key =
            |at: &usize| distinct || order.iter().chain(&distinct_on).any(|key| key.output == Some(*at));
        let late_draws: Vec<_> = (0..query.outputs.len()).filter(|at| draws(at) && !is_key(at)).collect();
        if !late_draws.is_empty() && !distinct_on.is_empty() {
            return Err(draws_out_of_order());
        } else if !late_draws.is_empty() && !order.is_empty() {
            return self.draw_after_sorting(query, &order, &late_draws);
        }
        if !distinct_on.is_empty() {
            return self.first_of_each(query, distinct_on, order);
        }
        if distinct {
            if order.iter().any(|key| key.output.is_none()) {
                fail!(
                    INVALID_COLUMN_REFERENCE,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                );
            }
            query = self.resolve_outputs(query)?;
            query.values().iter().try_for_each(|value| comparable_key(value).map(drop))?;
        }
        query.rest += &order_clause(&order);
        Ok(Query { distinct, closed: distinct || !order.is_empty(), ..query })
    }

    /// PostgreSQL numbers rows in their sorted order, and SQLite would as it finds them.
    fn draw_after_sorting(&mut self, mut query: Query, order: &[SortKey], draws: &[usize]) -> Result<Query> {
        let values = query.values();
        for &at in draws {
            // Only what reads nothing of the row can be moved out of its query.
            if values[at].direct.is_none() {
                return Err(draws_out_of_order());
            }
            query.outputs[at].value.sql = "NULL".into();
        }
        // Without a limit, SQLite feels free to drop a subquery's order.
        query.rest += &format!("{} LIMIT -1", order_clause(order));
        let mut sorted = self.wrap(query);
        draws.iter().for_each(|&at| sorted.outputs[at].value = values[at].clone());
        Ok(Query { closed: true, ..sorted })
    }

    pub(super) fn where_clause(&mut self, condition: Option<&Expr>) -> Result<String> {
        let Some(condition) = condition else { return Ok(String::new()) };
        let condition =
            self.in_clause(Clause::Plain("WHERE"), |binder| binder.condition(condition, "WHERE"))?;
        Ok(format!(" WHERE {}", condition.sql))
    }

    fn items<'e>(&mut self, list: &'e [SelectItem]) -> Result<Vec<(String, Item<'e>)>> {
        let mut items = Vec::new();
        for item in list {
            let (level, fields) = match item {
                SelectItem::UnnamedExpr(expr) => {
                    items.push((column_name(expr), Item::Written(expr)));
                    continue;
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    items.push((syntax::name(alias), Item::Written(expr)));
                    continue;
                }
                SelectItem::Wildcard(_) if self.scope().names.relations.is_empty() => {
                    fail!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid")
                }
                SelectItem::Wildcard(_) => (self.scopes.len() - 1, &self.scope().names.visible[..]),
                SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    self.relation(&syntax::qualified(name)?.1)?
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

    fn item(&mut self, item: Item) -> Result<Typed> {
        match item {
            Item::Written(expr) => self.expression(expr),
            Item::Starred(level, field) => Ok(self.refer(level, field)),
            Item::Key(value) => Ok(value),
        }
    }

    fn fields(&mut self, items: Vec<(String, Item)>) -> Result<Vec<Field>> {
        let field = |(name, item)| {
            let before = self.copied_bytes;
            let value = self.item(item)?;
            Ok(Field { copied_bytes: self.copied_bytes - before, ..Field::new(name, value) })
        };
        items.into_iter().map(field).collect()
    }

    /// A RETURNING list.
    pub(super) fn outputs(&mut self, list: &[SelectItem]) -> Result<Vec<Field>> {
        let items = self.items(list)?;
        self.fields(items)
    }

    fn group_clause(&mut self, keys: &[Expr], items: &mut [(String, Item)]) -> Result<String> {
        self.scope().clause = Clause::Plain("GROUP BY");
        let volatile_calls = self.volatile_calls;
        let mut written = Vec::new();
        for key in keys
            .iter()
            .flat_map(|key| if let Expr::Tuple(keys) = key { &keys[..] } else { std::slice::from_ref(key) })
        {
            let named = match key {
                Expr::Identifier(name)
                    if only(&self.scope().names.visible, &syntax::name(name))?.is_none() =>
                {
                    items.iter().position(|(own, _)| *own == syntax::name(name))
                }
                _ => self.position(key, items.len(), "GROUP BY")?,
            };
            let value = self.item(named.map_or(Item::Written(key), |at| items[at].1.clone()))?;
            let value = self.resolved(value)?;
            written.push(comparable_key(&value)?);
            self.scope().keys.push(value.sql.clone());
            if let Some(at) = named {
                items[at].1 = Item::Key(value);
            }
        }
        refuse_any(&[(self.volatile_calls > volatile_calls, "grouping by a volatile expression")])?;
        Ok(if written.is_empty() { String::new() } else { format!(" GROUP BY {}", written.join(", ")) })
    }

    /// The output that a key names by its number.
    fn position(&mut self, key: &Expr, outputs: usize, clause: &str) -> Result<Option<usize>> {
        if let Some(number) = self.written_integer(key)? {
            if !(1..=outputs as i64).contains(&number) {
                fail!(INVALID_COLUMN_REFERENCE, "{clause} position {number} is not in select list");
            }
            return Ok(Some(number as usize - 1));
        }
        if let Expr::Value(_) = key
            && let Some(Direct::Constant(_)) = self.inlining(true, |binder| binder.expression(key))?.direct
        {
            fail!(SYNTAX_ERROR, "non-integer constant in {clause}");
        }
        Ok(None)
    }

    /// A key that may name an output, by its name or number or by repeating it.
    fn output_key(&mut self, key: &Expr, outputs: &mut [Field], clause: &str) -> Result<SortKey> {
        let mut output = self.position(key, outputs.len(), clause)?;
        if let Expr::Identifier(name) = syntax::unparenthesized(key) {
            let name = syntax::name(name);
            output = outputs.iter().position(|field| field.name == name);
            if output.is_some_and(|at| {
                outputs.iter().any(|f| f.name == name && f.value.sql != outputs[at].value.sql)
            }) {
                fail!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous");
            }
        }
        let value = output.map_or_else(|| self.expression(key), |at| Ok(outputs[at].value.clone()))?;
        // A cast may leave the SQL as it was, and change only the type.
        let repeats = |field: &Field| field.value.sql == value.sql && field.value.ty == value.ty;
        let output = output.or_else(|| outputs.iter().position(repeats));
        let value = self.resolved(value)?;
        if let Some(at) = output.filter(|&at| outputs[at].value.ty == values::Type::Unknown) {
            outputs[at].value = value.clone();
        }
        Ok(SortKey { output, ..SortKey::ascending(value)? })
    }

    pub(super) fn output_order(
        &mut self,
        order: &[OrderByExpr],
        outputs: &mut [Field],
    ) -> Result<Vec<SortKey>> {
        order.iter().map(|key| self.output_key(&key.expr, outputs, "ORDER BY")?.directed(key)).collect()
    }

    /// Keys that cannot name outputs: those of an aggregate or a window.
    pub(super) fn sort_keys(&mut self, order: &[OrderByExpr]) -> Result<Vec<SortKey>> {
        let key = |key: &OrderByExpr| {
            let value = self.expression(&key.expr)?;
            SortKey::ascending(self.resolved(value)?)?.directed(key)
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
        query.outputs.extend(order.iter().map(|key| Field::new("", key.value.clone())));
        let keys_of = |query: &Query| -> Vec<_> {
            let moved = |(at, key): (usize, &SortKey)| {
                let value = query.outputs[key.output.unwrap_or(width + at)].value.clone();
                SortKey { value, output: None, ..*key }
            };
            order.iter().enumerate().map(moved).collect()
        };
        let mut numbered = self.wrap(query);
        let keys = keys_of(&numbered);
        let window =
            Window::partitioned(keys[..partitions].iter().map(|key| key.value.collated()).collect(), keys);
        let number = Typed::new(format!("row_number() {}", window.sql()), values::Type::Int8);
        numbered.outputs.push(Field::new("", number));

        let mut first = self.wrap(numbered);
        let number = &first.outputs[width + order.len()].value.sql;
        first.rest += &format!(" WHERE {number} = 1{}", order_clause(&keys_of(&first)));
        first.outputs.truncate(width);
        Ok(Query { closed: true, ..first })
    }
}
