//! How often a volatile call is evaluated.
//!
//! SQLite's planner copies expressions, moves them between loops and runs subqueries again, as if every
//! call gave the same value each time. With `nextval` that once gave the two legs of a payment different
//! ids. So each [`Typed`] and [`Query`] carries its volatility, and a volatile one is written in a form
//! that leaves SQLite no choice:
//!
//! | Where the call is | It is evaluated | By means of |
//! |---|---|---|
//! | A query's output | Once for each row, however often it is read | [`Binder::wrap`], [`Binder::fenced`] |
//! | An entry of FROM that is joined | Once for each of the entry's own rows | [`Binder::materialized`] |
//! | A subquery that reads no outer row | Once in the statement, when first needed | [`Binder::once`] |
//! | WHERE or ON | Once for each row that passes the other conditions | [`Binder::filter`] |
//! | AND or OR | Only if the operands before it leave the answer open | [`short_circuit`] |
//!
//! A reader's conditions on a subquery's other columns are [taken into it](super::inlets).
//! Where no such form exists, the statement is [refused](unrepeatable).

use ::syntax::walk::{Met, Walk};
use sqlparser::ast::{self, BinaryOperator, Expr};
use values::{Result, SqlError, Volatility};

use super::{
    Binder, Typed,
    expression::{boolean, connect},
    join,
    joins::keys_in_every_arm,
    query::{Query, seen_as},
    string,
};
use crate::{folding::Form, sqlite::names, syntax};

/// Keeps SQLite from merging a subquery into its parent, which would copy its outputs into each use.
pub const FENCE: &str = " LIMIT -1 OFFSET 0";

pub fn most_volatile<'t>(values: impl IntoIterator<Item = &'t Typed>) -> Volatility {
    values.into_iter().map(|value| value.volatility).max().unwrap_or(Volatility::Immutable)
}

/// The refusal of a volatile call that we would evaluate more or less often than PostgreSQL.
pub fn unrepeatable(place: &str) -> SqlError {
    SqlError::unsupported(
        format_args!("a volatile function {place}"),
        "Call the function in a subquery in FROM, and use its column here. If it is your own and only reads, declare it STABLE.",
    )
}

/// `left AND right`, or OR, where `right` is evaluated only if `left` does not decide.
pub fn short_circuit(left: &Typed, operator: &str, right: &Typed) -> Typed {
    let (decisive, neutral) = if operator == "AND" { (0, 1) } else { (1, 0) };
    let sql = format!(
        "(CASE {0} WHEN {decisive} THEN {decisive} WHEN {neutral} THEN {1} ELSE (NULL {operator} {1}) END)",
        left.sql, right.sql
    );
    Typed { volatility: most_volatile([left, right]), ..boolean(sql) }.connecting(operator, [left, right])
}

/// The same value, from SQL in which SQLite also sees these others, though it never evaluates them.
pub fn mentioning<'t>(others: impl IntoIterator<Item = &'t Typed>, sql: &str) -> String {
    let arms = join(others.into_iter().map(|other| format!("WHEN 0 THEN {} ", other.sql)), "");
    if arms.is_empty() { sql.into() } else { format!("(CASE {arms}ELSE {sql} END)") }
}

/// The same for a condition that is only asked whether it is true. It stays where SQLite tests it as one.
pub fn mentioning_in_test<'t>(others: impl IntoIterator<Item = &'t Typed>, condition: &str) -> String {
    mentioning(others, &format!("(CASE WHEN {condition} THEN 1 ELSE 0 END)"))
}

/// The operands of an AND, and of any AND among them.
pub fn conjuncts(expr: &Expr) -> Vec<&Expr> {
    let (mut conjuncts, mut pending) = (Vec::new(), vec![expr]);
    while let Some(written) = pending.pop() {
        match syntax::unparenthesized(written) {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => pending.extend([&**right, left]),
            _ => conjuncts.push(written),
        }
    }
    conjuncts
}

impl Binder<'_> {
    pub(super) fn note(&mut self, volatility: Volatility) {
        self.is_random |= volatility.is_volatile();
        self.volatility = self.volatility.max(volatility);
    }

    /// Runs `bind`, and also returns the volatility of the calls that it bound.
    pub(super) fn tracking<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Volatility)> {
        let outer = std::mem::replace(&mut self.volatility, Volatility::Immutable);
        let bound = bind(self);
        let inner = self.volatility;
        self.volatility = inner.max(outer);
        Ok((bound?, inner))
    }

    /// The rows of a volatile query, each made in full and once, when it is first needed.
    pub(super) fn fenced(&mut self, query: Query) -> Query {
        // SQLite may copy what reads it, and would take the copy for a second reader, for which to make all rows first.
        self.as_member(query, "NOT MATERIALIZED ")
    }

    /// The same, but made beforehand and kept. In a join's inner loop, SQLite would run it again and again.
    pub(super) fn materialized(&mut self, query: Query) -> Query {
        self.as_member(query, "MATERIALIZED ")
    }

    /// SQLite skips the outputs that nothing reads, unless they are a WITH member's. PostgreSQL does not.
    fn as_member(&mut self, query: Query, mode: &str) -> Query {
        let (member, source, sql) = (self.new_member(), self.new_source(), query.fenced_sql());
        let rest = format!(" FROM (WITH {member} AS {mode}({sql}) SELECT * FROM {member}) {source}");
        query.read_as(seen_as(&source, &query.outputs), rest)
    }

    /// For volatile rows that PostgreSQL makes once in a statement. SQLite keeps them only while one query runs,
    /// and RETURNING and ON CONFLICT run a query for each row.
    pub(super) fn note_kept_rows(&mut self, is_correlated: bool) {
        self.kept_rows += usize::from(!is_correlated);
    }

    /// Binds expressions that the runner evaluates row by row.
    pub(super) fn row_by_row<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let (kept_rows, before) = (self.kept_rows, std::mem::replace(&mut self.is_row_by_row, true));
        let bound = bind(self)?;
        self.is_row_by_row = before;
        if self.kept_rows > kept_rows {
            return Err(SqlError::unsupported(
                "a volatile WITH member or function in FROM, in a correlated subquery of RETURNING or ON CONFLICT,",
                "Call the function in a WITH before the statement.",
            ));
        }
        Ok(bound)
    }

    /// Binds a subquery in an expression, and says whether it is volatile but reads no outer row. PostgreSQL
    /// runs such a one only once, so the caller must pass it through [`Self::once`].
    pub(super) fn expression_subquery(&mut self, query: &ast::Query) -> Result<(Query, bool)> {
        let (references, outer, kept_rows) = (self.references(), self.volatility, self.kept_rows);
        self.constants.has_subquery = true;
        let (address, first) = (std::ptr::from_ref(query).addr(), self.sites.len());
        let query = self.as_form(Form::Subquery, |binder| binder.query(query))?;
        let query = self.resolve_outputs(query)?;
        if self.types_by_address.is_some() {
            self.outputs_by_address.insert(address, query.outputs.iter().map(|it| it.value.ty).collect());
        }
        let is_correlated =
            self.references() > references || self.common_tables.iter().any(|member| member.is_correlated);
        self.sites.note_correlation(first, is_correlated, false);
        let runs_once = query.volatility.is_volatile() && !is_correlated;
        if runs_once {
            (self.volatility, self.kept_rows) = (outer.max(Volatility::Stable), kept_rows);
        }
        Ok((query, runs_once))
    }

    /// If `runs_once`, the first value of this SQL is kept for the whole statement. SQLite's own memory is not
    /// enough: it has one for each copy of an expression, and RETURNING and ON CONFLICT start anew for each row.
    pub(super) fn once(&mut self, sql: String, runs_once: bool) -> String {
        if !runs_once {
            return sql;
        }
        self.kept_values += 1;
        let key = string(&self.new_source());
        format!("{}(coalesce({}({key}), {}({key}, {sql})), 0)", names::CELL, names::KEPT, names::KEEP)
    }

    /// The condition of a WHERE or an ON. PostgreSQL tests the cheaper conjuncts first, and queries rely on that to
    /// guard a cast or a division. So those that compute from a row come second here, and volatile ones last.
    pub(super) fn filter(&mut self, expr: &Expr, place: &str) -> Result<Typed> {
        let (mut steady, mut computing, mut volatile) = (Vec::new(), Vec::new(), Vec::new());
        let mut read = Vec::new();
        let (conjuncts, earlier_constants) = (conjuncts(expr), self.constants.found.len());
        let place = if conjuncts.len() > 1 { "AND" } else { place };
        let implied = Vec::from_iter(conjuncts.iter().flat_map(|conjunct| keys_in_every_arm(conjunct)));
        for (at, conjunct) in conjuncts.iter().chain(&implied).enumerate() {
            let (references, row_calls, used) = (self.scope().references, self.row_calls, self.used.len());
            let bind = |binder: &mut Self| binder.condition(conjunct, place);
            self.joins.implied = None;
            let mut condition = if at < conjuncts.len() { bind(self) } else { self.unlisted(bind) }?.tested();
            if !condition.volatility.is_volatile() {
                if let Expr::Exists { subquery, negated: false } = syntax::unparenthesized(conjunct)
                    && let Some(implied) = self.joins.implied.take().filter(|_| is_lone_select(subquery))
                {
                    match implied.is_enough && subquery.limit_clause.is_none() {
                        true => condition = boolean(implied.sql),
                        false => {
                            self.note_condition(steady.push_mut(boolean(implied.sql)));
                            self.joins.conditions.last_mut().expect("it was just noted").searches = true;
                        }
                    }
                }
                self.note_condition(&mut condition);
                steady.extend(self.implied_predicates());
                if let Some(column) = self.column_behind_index()
                    && self.strict_in(conjunct, Some(true))?.contains(&column)
                {
                    steady.push(boolean(format!("({column} NOT NULL)")));
                }
                if let Some(noted) = self.joins.conditions.last_mut().filter(|it| it.sql.contains("SELECT "))
                {
                    noted.searches = conjunct.has(|part| match part {
                        Met::Expr(Expr::AnyOp { right, .. } | Expr::AllOp { right, .. }) => {
                            matches!(**right, Expr::Subquery(_))
                        }
                        Met::Expr(other) => matches!(
                            other,
                            Expr::Exists { .. } | Expr::In { target: ast::InTarget::Subquery(_), .. }
                        ),
                        _ => false,
                    });
                }
                if self.row_calls > row_calls {
                    computing.push((condition, self.used[used..].to_vec()));
                } else {
                    read.extend_from_slice(&self.used[used..]);
                    steady.push(condition);
                }
                continue;
            }
            // SQLite would test a condition that reads no column in its outermost loop, and PostgreSQL tests it
            // on the joined rows. So it is made to mention every relation. The CASE also keeps SQLite from
            // evaluating `id = nextval(...)` just once, as the key for an index.
            let scope = self.scope();
            let relations = if scope.references == references { &scope.names.relations[..] } else { &[] };
            let columns = relations.iter().filter_map(|entry| entry.fields.first());
            volatile.push(boolean(mentioning_in_test(columns.map(|field| &field.value), &condition.sql)));
        }
        self.constants.gather(earlier_constants, Form::Filter);
        if self.has_inlets() {
            let columns = self.strict_in(expr, Some(true))?;
            self.joins.never_null.extend(columns);
            for conjunct in &conjuncts {
                steady.extend(self.note_shared_by_arms(conjunct)?);
            }
        }
        for (mut condition, own) in computing {
            self.keep_behind(&mut condition, &own, &read, &steady);
            read.extend(own);
            steady.push(condition);
        }
        steady.append(&mut volatile);
        Ok(if steady.len() == 1 { steady.remove(0) } else { connect(&steady, "AND") })
    }
}

/// Whether its one SELECT is the last thing in it to be bound.
fn is_lone_select(query: &ast::Query) -> bool {
    let ast::Query { body, with: None, limit_clause, fetch: None, .. } = query else { return false };
    let is_plain = |limit: &ast::LimitClause| {
        matches!(limit, ast::LimitClause::LimitOffset { limit: Some(Expr::Value(_)), offset: None, .. })
    };
    let has_no_groups = |select: &ast::Select| matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
    matches!(&**body, ast::SetExpr::Select(select) if has_no_groups(select))
        && limit_clause.iter().all(is_plain)
}
