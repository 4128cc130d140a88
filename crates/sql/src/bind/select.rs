//! One SELECT: its sources, outputs and grouping.

use sqlparser::ast::{self, Distinct, Expr, GroupByExpr, OrderByExpr, SelectItem};
use values::{Result, SqlError, fail};

use super::{
    Binder, Field, Typed,
    expression::column_name,
    order::comparable_key,
    query::Query,
    scope::{Clause, Namespace, Scope, only},
};
use crate::{
    sqlite::names,
    syntax::{self, refuse, refuse_any},
};

/// PostgreSQL refuses this too, with the same SQLSTATE.
pub fn nothing_to_lock() -> SqlError {
    SqlError::unsupported(
        "FOR UPDATE or FOR SHARE on rows that are not a table's own",
        "Leave it out: every transaction is serializable.",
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
        let earlier_reads = self.reads.len();
        let (from, names) = self.sources(&select.from, Namespace::default())?;
        self.locks_rows |= locks && self.reads.len() > earlier_reads;
        let scope = Scope::new(names, Clause::WHERE);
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
        self.arrange(Query { distinct, ..query }, distinct_on, order)
    }

    pub(super) fn where_clause(&mut self, condition: Option<&Expr>) -> Result<String> {
        let Some(condition) = condition else { return Ok(String::new()) };
        let condition = self.in_clause(Clause::WHERE, |binder| binder.condition(condition, "WHERE"))?;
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
        self.scope().clause = Clause::GROUP_BY;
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
}
