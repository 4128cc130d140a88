//! ROLLUP, CUBE and GROUPING SETS: the query once for each set, with NULL for the keys that the set lacks.

use sqlparser::ast::{Expr, Ident, OrderByExpr, SelectItem};
use syntax::walk::{Edit, Met, Walk};
use values::{Result, Type, fail};

use super::{
    Binder, MAX_SQL_BYTES, Typed,
    clauses::Select,
    expression::column_name,
    query::{Query, seen_as},
    scope::{Clause, Kind, Namespace, Scope, only},
};
use crate::syntax::{self, refuse, refuse_any};

/// Each reads the tables again.
const MAX_SETS: usize = 64;

pub fn has_sets(keys: &[Expr]) -> bool {
    keys.iter().any(|key| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_)))
}

fn expand(keys: &[Expr]) -> Result<Vec<Vec<Expr>>> {
    let mut sets = vec![Vec::new()];
    for key in keys {
        let count = match key {
            Expr::Rollup(parts) => parts.len() + 1,
            Expr::Cube(parts) => 1 << parts.len().min(16),
            Expr::GroupingSets(choices) => choices.len(),
            _ => 1,
        };
        refuse_any(&[(sets.len() * count > MAX_SETS, "a query with more than 64 grouping sets")])?;
        let choice = |at: usize| match key {
            Expr::Rollup(parts) => parts[..parts.len() - at].concat(),
            Expr::Cube(parts) => parts
                .iter()
                .enumerate()
                .filter(|(bit, _)| at >> bit & 1 == 0)
                .flat_map(|(_, part)| part.clone())
                .collect(),
            Expr::GroupingSets(choices) => choices[at].clone(),
            Expr::Tuple(keys) => keys.clone(),
            key => vec![key.clone()],
        };
        account::spend(sets.len() * count * sets[0].len())?;
        sets = sets.iter().flat_map(|set| (0..count).map(|at| [set.clone(), choice(at)].concat())).collect();
    }
    Ok(sets)
}

/// Whether it is free of subqueries, and shallow enough to be copied.
fn is_plain(tree: &impl Walk) -> bool {
    let mut depth = 0;
    !tree.has(|part| {
        depth += i32::from(matches!(part, Met::Expr(_))) - i32::from(matches!(part, Met::ExprEnd(_)));
        depth > 40 || matches!(part, Met::Query(_))
    })
}

fn has_window(tree: &impl Walk) -> bool {
    tree.has(|part| matches!(part, Met::Expr(Expr::Function(call)) if call.over.is_some()))
}

impl Binder<'_> {
    #[inline(never)]
    pub(super) fn select_by_sets(&mut self, select: &Select, order: &[OrderByExpr]) -> Result<Query> {
        let is_plain = select.outputs.iter().all(is_plain)
            && select.group_by.iter().chain(select.having).all(is_plain)
            && order.iter().all(is_plain);
        refuse_any(&[
            (!is_plain, "a subquery, or a long expression, beside grouping sets"),
            (select.distinct || !select.distinct_on.is_empty(), "DISTINCT beside grouping sets"),
        ])?;
        let mut written = Vec::new();
        for item in select.outputs {
            written.push(match item {
                SelectItem::UnnamedExpr(expr) => (column_name(expr), expr),
                SelectItem::ExprWithAlias { expr, alias } => (syntax::name(alias), expr),
                _ => return refuse("* beside grouping sets"),
            });
        }
        if select.outputs.iter().any(has_window) || order.iter().any(has_window) {
            return self.windows_over_sets(select, order, &written);
        }
        // What is only sorted by must come out of each set too.
        let (mut outputs, mut sorted_by) = (select.outputs.to_vec(), Vec::new());
        for key in order {
            let at = self.output_written(&key.expr, &written, "ORDER BY")?.unwrap_or(outputs.len());
            outputs.extend((at == outputs.len()).then(|| SelectItem::UnnamedExpr(key.expr.clone())));
            sorted_by.push(at);
        }
        let (sets, mut arms, kept_values) = (expand(select.group_by)?, Vec::new(), self.kept_values);
        for (at, set) in sets.iter().enumerate() {
            let outer_joins = std::mem::take(&mut self.joins);
            self.joins.first_site = self.sites.len();
            let (from, names) = self.sources(select.from, None, Namespace::default())?;
            let select = Select { outputs: &outputs, group_by: set, ..*select };
            let bind = |binder: &mut Self| {
                binder.leave_out(&sets, at, &written)?;
                binder.select_from(from, &select, &[])
            };
            let (arm, scope) =
                self.within(Scope::new(names, Clause::GROUP_BY), |binder| binder.inlining(true, bind))?;
            self.joins = outer_joins;
            let is_volatile = self.volatility.is_volatile() || self.kept_values > kept_values;
            let is_odd = scope.names.has(Kind::Recursion) || is_volatile;
            refuse_any(&[(is_odd, "a recursion or a volatile function beside grouping sets")])?;
            let mut arm = self.open(arm);
            for (at, field) in arm.outputs.iter_mut().enumerate() {
                // Any other literal is left for the query's reader to give a type.
                if field.value.ty == Type::Unknown && sorted_by.contains(&at) {
                    field.value = self.resolved(field.value.clone())?;
                }
            }
            if arms.push_mut((arm.sql(), arm)).0.len() * sets.len() > MAX_SQL_BYTES {
                return Err(syntax::too_deep());
            }
        }
        let (source, all) = (self.new_source(), super::join(arms.iter().map(|(sql, _)| sql), " UNION ALL "));
        let mut fields = seen_as(&source, &arms[0].1.outputs);
        for (at, field) in fields.iter_mut().enumerate() {
            field.value.nullable = true;
            field.source = arms.iter().find_map(|(_, arm)| arm.outputs[at].source);
            field.copied_bytes = arms.iter().map(|(_, arm)| arm.outputs[at].value.sql.len()).sum();
        }
        let mut keys = Vec::new();
        for (key, at) in order.iter().zip(sorted_by) {
            keys.push(
                self.with_ranks(super::order::SortKey::ascending(fields[at].value.clone())?)?
                    .directed(key)?,
            );
        }
        fields.truncate(written.len());
        let query =
            self.arrange(Query::new(fields, format!(" FROM ({all}) {source}")), Vec::new(), keys, false)?;
        Ok(Query { kind: Kind::Merged, ..query })
    }

    /// A window sees the rows of all sets. So the sets work out the parts that have no window, and another query the rest.
    fn windows_over_sets(
        &mut self,
        select: &Select,
        order: &[OrderByExpr],
        written: &[(String, &Expr)],
    ) -> Result<Query> {
        let label = |at: usize| format!("of set {at}");
        let column = |at| Expr::Identifier(Ident::with_quote('"', label(at)));
        let named =
            |expr, name: &str| SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) };
        let (mut inner, mut outer) = (Vec::new(), Vec::new());
        for (at, &(ref name, expr)) in written.iter().enumerate() {
            let [below, above] = match has_window(expr) {
                true => [Expr::value(sqlparser::ast::Value::Null), expr.clone()],
                false => [expr.clone(), column(at)],
            };
            inner.push(named(below, name));
            outer.push(named(above, name));
        }
        let mut lower = |part: Edit| {
            let varies = |part: Met| {
                matches!(
                    part,
                    Met::Expr(Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Function(_))
                )
            };
            if let Edit::Expr(expr) = part
                && !has_window(expr)
                && expr.has(varies)
            {
                inner.push(named(std::mem::replace(expr, column(inner.len())), &label(inner.len())));
            }
        };
        let (mut order, mut windows) = (order.to_vec(), select.windows.to_vec());
        outer.iter_mut().filter(|item| has_window(*item)).for_each(|item| item.edit(&mut lower));
        windows.iter_mut().for_each(|window| window.edit(&mut lower));
        for key in &mut order {
            if self.output_written(&key.expr, written, "ORDER BY")?.is_none() {
                key.edit(&mut lower);
            }
        }
        let sets = self.select_by_sets(&Select { outputs: &inner, windows: &[], ..*select }, &[])?;
        let (source, outer_joins) = (self.new_source(), std::mem::take(&mut self.joins));
        self.joins.first_site = self.sites.len();
        let mut fields = seen_as(&source, &sets.outputs);
        fields.iter_mut().enumerate().for_each(|(at, field)| field.name = label(at));
        let select = Select {
            outputs: &outer,
            windows: &windows,
            filter: None,
            group_by: &[],
            having: None,
            ..*select
        };
        let scope = Scope::new(Namespace::of(String::new(), Kind::Merged, fields), Clause::WHERE);
        let from = vec![format!("({}) {source}", sets.sql())];
        let (query, _) = self.within(scope, |binder| binder.select_from(from, &select, &order))?;
        self.joins = outer_joins;
        Ok(Query { kind: Kind::Merged, ..query })
    }

    /// The output that a key names, by its name or number.
    fn output_written(
        &mut self,
        key: &Expr,
        outputs: &[(String, &Expr)],
        clause: &str,
    ) -> Result<Option<usize>> {
        let Expr::Identifier(name) = syntax::unparenthesized(key) else {
            return self.position(key, outputs.len(), clause);
        };
        let name = syntax::name(name);
        let at = outputs.iter().position(|(own, _)| *own == name);
        let differs =
            |(own, expr): &(String, &Expr)| *own == name && at.is_some_and(|at| *expr != outputs[at].1);
        refuse_any(&[(outputs.iter().any(differs), "a name of two outputs beside grouping sets")])
            .map(|()| at)
    }

    /// Notes the keys that other sets have and this one lacks.
    fn leave_out(&mut self, sets: &[Vec<Expr>], own: usize, outputs: &[(String, &Expr)]) -> Result<()> {
        let (mut present, mut all, mut named) = (Vec::new(), Vec::new(), Vec::<(usize, String)>::new());
        for (at, key) in sets.iter().enumerate().flat_map(|(at, set)| set.iter().map(move |key| (at, key))) {
            let is_column = match syntax::unparenthesized(key) {
                Expr::Identifier(name) => only(&self.scope().names.visible, &syntax::name(name))?.is_some(),
                _ => false,
            };
            let output = if is_column { None } else { self.output_written(key, outputs, "GROUP BY")? };
            if let Expr::Function(call) = key
                && syntax::local(&call.name).is_ok_and(|name| name == "rollup" || name == "cube")
            {
                return refuse("ROLLUP or CUBE inside GROUPING SETS");
            }
            let references = self.scope().references;
            let sql = self.expression(output.map_or(key, |at| outputs[at].1))?.sql;
            refuse_any(&[(
                self.scope().references == references,
                "a grouping set's key that reads no column",
            )])?;
            // PostgreSQL takes these for two keys.
            if let Some(output) = output
                && !named.iter().any(|(own, _)| *own == output)
            {
                refuse_any(&[(
                    named.iter().any(|(_, own)| *own == sql),
                    "equal outputs as the keys of grouping sets",
                )])?;
                named.push((output, sql.clone()));
            }
            present.extend((at == own).then(|| sql.clone()));
            all.push(sql);
        }
        all.sort_unstable();
        all.dedup();
        all.retain(|key| !present.contains(key));
        account::spend(all.len() * present.iter().chain(&all).map(String::len).sum::<usize>())?;
        // The outer of two such keys could no longer be recognized, once the inner was NULL.
        let is_within = |inner: &String, outer: &String| {
            let ends_there = |(at, _): (usize, _)| {
                !outer[at + inner.len()..].starts_with(|next: char| next.is_alphanumeric() || next == '_')
            };
            inner != outer && outer.match_indices(&**inner).any(ends_there)
        };
        if all.iter().any(|inner| present.iter().chain(&all).any(|outer| is_within(inner, outer))) {
            return refuse("a grouping set's key that is a part of another");
        }
        // Likewise, an output that repeats the one that a key names is not always that key.
        for (at, (_, expr)) in outputs.iter().enumerate().filter(|_| !named.is_empty()) {
            let is_repeated = named.iter().any(|(own, _)| *own != at && outputs[*own].1 == *expr);
            refuse_any(&[(is_repeated, "equal outputs as the keys of grouping sets")])?;
        }
        (self.scope().absent_keys, self.scope().aggregated) = (all, true);
        Ok(())
    }

    /// NULL in place of a key that this set lacks, unless it is read before the rows are grouped.
    #[inline(never)]
    pub(super) fn blank_if_absent(&mut self, value: &mut Typed, ungrouped: usize) {
        let scope = self.scope();
        if matches!(scope.clause, Clause::Outputs | Clause::Grouped("HAVING"))
            && scope.absent_keys.contains(&value.sql)
        {
            scope.ungrouped.truncate(ungrouped);
            *value = Typed { nullable: true, ..value.moved_to("NULL".into()) };
        }
    }

    /// `GROUPING(a, b)` has a bit for each key that this set lacks.
    #[inline(never)]
    pub(super) fn grouping(&mut self, keys: &[&Expr]) -> Result<Typed> {
        let is_placed = matches!(self.scope().clause, Clause::Outputs | Clause::Grouped("HAVING"));
        refuse_any(&[(
            !is_placed || self.scope().keys.len() + self.scope().absent_keys.len() == 0 || keys.len() > 31,
            "this use of GROUPING",
        )])?;
        let mut bits = 0;
        for key in keys {
            let sql = self.in_clause(Clause::GROUP_BY, |binder| binder.expression(key))?.sql;
            let is_absent = self.scope().absent_keys.contains(&sql);
            if !is_absent && !self.scope().keys.contains(&sql) {
                fail!(
                    GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level"
                );
            }
            bits = 2 * bits + i64::from(is_absent);
        }
        // Not a constant, which would be folded, and so could fail even if there is no row.
        Ok(Typed::new(format!("({bits} + 0)"), Type::Int4))
    }
}
