//! Which conditions PostgreSQL applies to an entry of FROM before it joins it. They are [taken into it](super::inlets).
//!
//! An outer join keeps the conditions above it from the side that it makes up NULLs for. But if one of them rejects those
//! NULLs, the join makes up no row that counts, and they all pass. Equalities hand constants on, across outer joins too.

use std::ops::Range;

use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};
use syntax::walk::{Met, Walk};
use values::Result;

use super::{
    Binder, Typed,
    clauses::Call,
    joins::{Condition, Joins, alias, aliases, is_column, operands},
    scope::Clause,
    volatile::conjuncts,
};
use crate::{sqlite::names, syntax::unparenthesized, system};

/// A join as it was written. Those beneath it are listed before it.
pub struct Join {
    /// The entries on its left and on its right, and whether each side keeps the rows that have no match.
    pub sides: [(Range<usize>, bool); 2],
    /// Its own among [`Joins::conditions`] and [`Joins::never_null`].
    pub conditions: Range<usize>,
    pub never_null: Range<usize>,
}

/// What is true of each row of the result that a row of some entry is part of.
pub struct Holding<'j> {
    pub conditions: Vec<&'j Condition>,
    pub never_null: Vec<&'j str>,
    /// The result may also have NULLs in the entry's place.
    pub is_nullable: bool,
    equalities: Vec<[Typed; 2]>,
    /// The first of each equals the second, unless an outer join has made it NULL.
    unless_null: Vec<(&'j Typed, &'j Typed)>,
}

impl Holding<'_> {
    /// The operands of its equalities.
    pub fn keys(&self) -> impl Iterator<Item = &Typed> {
        self.equalities.iter().flatten()
    }

    /// `key`, and then all that it equals.
    pub fn equals_of<'t>(&'t self, key: &'t Typed) -> Result<Vec<&'t Typed>> {
        let is_same = |one: &Typed, other: &Typed| one.sql == other.sql && one.ty == other.ty;
        let (mut found, mut next) = (vec![key], 0);
        while let Some(&known) = found.get(next) {
            account::spend(self.equalities.len())?;
            for (own, other) in self
                .equalities
                .iter()
                .flat_map(|[left, right]| [(left, right), (right, left)])
                .chain(self.unless_null.iter().copied())
            {
                let is_alike = own.ty.collation() == other.ty.collation();
                if is_alike && is_same(own, known) && !found.iter().any(|it| is_same(it, other)) {
                    found.push(other);
                }
            }
            next += 1;
        }
        Ok(found)
    }
}

impl Joins {
    pub fn reads(&self, entries: &Range<usize>, sql: &str) -> bool {
        account::charge(entries.len() + sql.len() / super::SQL_BYTES_PER_STEP);
        let read = aliases(sql);
        self.entries[entries.clone()].iter().any(|entry| read.contains(alias(&entry.sql)))
    }

    pub fn holding(&self, entry: usize) -> Holding<'_> {
        let (mut holding, _) = self.descend_to(entry..entry + 1);
        // The equalities of an inner join elsewhere hold too, unless an outer join between the two may blank its rows.
        for join in &self.tree {
            let [(left, keeps_left), (right, keeps_right)] = &join.sides;
            let all = left.start..right.end;
            if all.contains(&entry) {
                continue;
            }
            let (above, together) = self.descend_to(all);
            let (keeps_left, keeps_right) = (
                *keeps_left && self.may_be_null(right, &above),
                *keeps_right && self.may_be_null(left, &above),
            );
            let keys = self.equalities(join.conditions.clone());
            if !keeps_left && !keeps_right && together.contains(&entry) {
                holding.equalities.extend(keys.cloned());
                continue;
            }
            let is_matched = |(key, other): &(&Typed, &Typed)| {
                is_column(key)
                    && (is_column(other) || other.direct.is_some())
                    && [(left, keeps_left), (right, keeps_right)]
                        .iter()
                        .any(|(side, keeps)| !keeps && self.reads(side, &key.sql))
            };
            holding.unless_null.extend(keys.flat_map(|[a, b]| [(a, b), (b, a)]).filter(is_matched));
        }
        holding
    }

    fn may_be_null(&self, side: &Range<usize>, above: &Holding) -> bool {
        !above.never_null.iter().any(|column| self.reads(side, column))
    }

    fn equalities(&self, conditions: Range<usize>) -> impl Iterator<Item = &[Typed; 2]> {
        self.conditions[conditions].iter().filter_map(|it| it.sides.as_ref())
    }

    /// Goes from WHERE down to these entries. Also gives those with which they are NULL together.
    fn descend_to(&self, goal: Range<usize>) -> (Holding<'_>, Range<usize>) {
        let [conditions, never_null] =
            self.tree.last().map_or([0, 0], |it| [it.conditions.end, it.never_null.end]);
        let mut holding = Holding {
            conditions: self.conditions[conditions..].iter().collect(),
            never_null: self.never_null[never_null..].iter().map(String::as_str).collect(),
            is_nullable: false,
            unless_null: Vec::new(),
            equalities: self.equalities(conditions..self.conditions.len()).cloned().collect(),
        };
        let mut together = 0..self.entries.len();
        for join in self.tree.iter().rev() {
            let has_goal =
                |(side, _): &(Range<usize>, bool)| side.start <= goal.start && goal.end <= side.end;
            let Some(at) = join.sides.iter().position(has_goal) else { continue };
            let [(own, keeps_own), (other, keeps_other)] = [&join.sides[at], &join.sides[1 - at]];
            let may_be_null = |side| self.may_be_null(side, &holding);
            let (keeps_own, keeps_other) =
                (*keeps_own && may_be_null(other), *keeps_other && may_be_null(own));
            let keys = || self.equalities(join.conditions.clone());
            // The merged column of a FULL JOIN equals the key of each side that has a row.
            let mut merged = Vec::new();
            for [left, right] in keys().filter(|_| join.sides.iter().all(|(_, keeps)| *keeps)) {
                let is_merged = |it: &Typed| {
                    let either =
                        [(left, right), (right, left)].map(|(a, b)| format!("coalesce({}, {}", a.sql, b.sql));
                    either.iter().any(|start| matches!(it.sql.strip_prefix(start), Some(")" | ", NULL)")))
                };
                let is_key = |key: &Typed, side| is_column(key) && self.reads(side, &key.sql);
                let mut pairs = [(left, right), (right, left)].into_iter();
                let Some((key, _)) = pairs.find(|it| is_key(it.0, own) && is_key(it.1, other)) else {
                    continue;
                };
                let sides = holding.equalities.iter().flat_map(|[a, b]| [(a, b), (b, a)]);
                let values = sides.filter(|(it, value)| {
                    is_merged(it)
                        && it.ty.collation() == key.ty.collation()
                        && !self.reads(own, &value.sql)
                        && !self.reads(other, &value.sql)
                });
                merged.extend(values.map(|(_, value)| [key.clone(), value.clone()]));
            }
            if keeps_other {
                holding.conditions.clear();
                holding.equalities.retain(|sides| !sides.iter().any(|it| self.reads(own, &it.sql)));
                (holding.is_nullable, together) = (true, own.clone());
            }
            holding.equalities.extend(merged);
            if !keeps_own {
                holding.conditions.extend(&self.conditions[join.conditions.clone()]);
                holding
                    .never_null
                    .extend(self.never_null[join.never_null.clone()].iter().map(String::as_str));
                holding.equalities.extend(keys().cloned());
            }
        }
        (holding, together)
    }
}

impl Binder<'_> {
    /// Whether it can be bound a second time, as a part of WHERE, to no other effect.
    pub(super) fn is_repeatable(&self, expr: &Expr) -> bool {
        !self.may_have_effects(expr)
            && !expr.has(|part| match part {
                Met::Expr(Expr::Function(call)) => Call::of(call).is_ok_and(|it| it.is_keyword("grouping")),
                other => matches!(other, Met::Query(_)),
            })
            && !system::spans_rows(self.catalog, expr)
    }

    /// Notes the conditions that every arm of an OR has. Gives those that cannot fail, for the query to test too.
    pub(super) fn note_shared_by_arms(&mut self, expr: &Expr) -> Result<Vec<Typed>> {
        let (arms, mut shared) = (operands(expr, &BinaryOperator::Or), None::<Vec<Typed>>);
        for arm in arms.iter().filter(|_| arms.len() > 1) {
            let mut own = Vec::new();
            for test in Vec::from_iter(conjuncts(arm).into_iter().filter(|it| self.is_repeatable(it))) {
                // Two lifted literals would differ.
                own.push(
                    self.unlisted(|binder| binder.inlining(true, |binder| binder.condition(test, "OR")))?
                        .tested(),
                );
            }
            let shared = shared.get_or_insert_with(|| own.clone());
            account::spend(shared.len() * own.len())?;
            shared.retain(|it| !it.volatility.is_volatile() && own.iter().any(|other| other.sql == it.sql));
        }
        let mut shared = shared.unwrap_or_default();
        self.joins.equality = None;
        shared.iter_mut().for_each(|it| self.note_condition(it));
        shared.retain(|it| !it.sql.contains(names::PREFIX));
        Ok(shared)
    }

    /// PostgreSQL moves the parts of HAVING that have no aggregate into WHERE, whose SQL is `filter`.
    pub(super) fn copy_to_where(&mut self, having: &Expr, filter: &mut String) -> Result<()> {
        for test in Vec::from_iter(conjuncts(having).into_iter().filter(|it| self.is_repeatable(it))) {
            let bind =
                |binder: &mut Self| binder.in_clause(Clause::WHERE, |binder| binder.filter(test, "HAVING"));
            if let (test, false) =
                self.tracking(|binder| binder.unlisted(bind)).map(|it| (it.0, it.1.is_volatile()))?
            {
                *filter =
                    format!(" WHERE ({}) AND {}", filter.strip_prefix(" WHERE ").unwrap_or("1"), test.sql);
            }
        }
        Ok(())
    }

    /// The SQL of each column whose NULL makes `expr` NULL, or else keeps it from having the truth that is `wanted`.
    pub(super) fn strict_in(&mut self, expr: &Expr, wanted: Option<bool>) -> Result<Vec<String>> {
        let strict: Vec<&Expr> = match unparenthesized(expr) {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => {
                let column = self.unlisted(|binder| binder.expression(expr)).map(|it| it.sql);
                return Ok(Vec::from_iter(column.ok().filter(|sql| super::inlets::is_one_column(sql))));
            }
            whole @ Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                let mut found: Option<Vec<String>> = None;
                for operand in operands(whole, op) {
                    let own = self.nested(1, |binder| binder.strict_in(operand, wanted))?;
                    match &mut found {
                        Some(found) if wanted == Some(*op == BinaryOperator::And) => found.extend(own),
                        Some(found) => {
                            account::spend(found.len() * own.len())?;
                            found.retain(|column| own.iter().any(|other| self.is_null_with(column, other)));
                        }
                        None => found = Some(own),
                    }
                }
                return Ok(found.unwrap_or_default());
            }
            Expr::BinaryOp { left, op, right } => {
                let is_strict = match op {
                    BinaryOperator::StringConcat => self
                        .unlisted(|binder| binder.expression(expr))
                        .is_ok_and(|it| it.ty == values::Type::Text),
                    other => values::is_strict(&other.to_string()),
                };
                if is_strict { vec![left, right] } else { Vec::new() }
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                return self.nested(1, |binder| binder.strict_in(expr, wanted.map(|truth| !truth)));
            }
            Expr::UnaryOp { expr, .. }
            | Expr::Cast { expr, .. }
            | Expr::Collate { expr, .. }
            | Expr::Between { expr, .. }
            | Expr::Like { expr, any: false, .. }
            | Expr::ILike { expr, any: false, .. }
            | Expr::Extract { expr, .. }
            | Expr::In { expr, target: InTarget::List(_), .. } => vec![expr],
            Expr::IsNotNull(expr)
            | Expr::IsTrue(expr)
            | Expr::IsFalse(expr)
            | Expr::IsNotUnknown(expr)
            | Expr::AnyOp { left: expr, .. }
                if wanted == Some(true) =>
            {
                vec![expr]
            }
            Expr::Function(function) => {
                let (call, own) = (Call::of(function)?, Vec::from_iter(self.functions_named(&function.name)));
                let is_strict = own.iter().all(|it| it.is_strict)
                    && (values::is_strict(&call.name) || !own.is_empty() && !values::is_builtin(&call.name));
                // The arguments of a variadic function become an array, which is not NULL.
                call.arguments()
                    .ok()
                    .filter(|_| is_strict && !own.iter().any(|it| it.modes.contains('v')))
                    .unwrap_or_default()
            }
            _ => Vec::new(),
        };
        let mut found = Vec::new();
        for operand in strict {
            found.extend(self.nested(1, |binder| binder.strict_in(operand, None))?);
        }
        Ok(found)
    }
}
