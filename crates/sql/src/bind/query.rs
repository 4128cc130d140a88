//! Whole queries, put together from their WITH, body, order and LIMIT. Also VALUES.

use sqlparser::ast::{self, Expr, LimitClause, OrderByKind, SetExpr};
use values::{Result, Type, Value, fail};

use super::{
    Binder, Field, MAX_SQL_BYTES, QUERY_DEPTH, Typed,
    from::FENCE,
    join,
    order::order_clause,
    scope::{Clause, Namespace, Scope},
    select::nothing_to_lock,
};
use crate::{
    plan::Direct,
    sqlite::names,
    syntax::{self, refuse, refuse_any},
};

/// A query whose outputs can still be replaced. In SQLite they are called `c0`, `c1` and so on.
pub struct Query {
    pub with: String,
    pub distinct: bool,
    /// One of unknown type is still a bare literal or parameter, which its reader may give a type.
    pub outputs: Vec<Field>,
    /// From FROM on.
    pub rest: String,
    /// Whether it has a WITH, DISTINCT, order or limit, and so must be wrapped before it is changed.
    pub closed: bool,
    pub at_most_one_row: bool,
}

impl Query {
    pub fn new(outputs: Vec<Field>, rest: String) -> Self {
        Self { with: String::new(), distinct: false, outputs, rest, closed: false, at_most_one_row: false }
    }

    pub fn sql(&self) -> String {
        let output = |(at, field): (usize, &Field)| format!("{} AS c{at}", field.value.collated());
        let outputs = join(self.outputs.iter().enumerate().map(output), ", ");
        let outputs = if outputs.is_empty() { "NULL" } else { &outputs };
        format!("{}SELECT {}{outputs}{}", self.with, if self.distinct { "DISTINCT " } else { "" }, self.rest)
    }

    fn draws(&self) -> bool {
        self.sql().contains(names::BUILTIN_VOLATILE)
    }

    pub fn values(&self) -> Vec<Typed> {
        self.outputs.iter().map(|field| field.value.clone()).collect()
    }

    /// For a subquery that stands for a value, or for an array of them.
    pub fn only_value(&self) -> Result<&Typed> {
        match &self.outputs[..] {
            [output] => Ok(&output.value),
            _ => fail!(SYNTAX_ERROR, "subquery must return only one column"),
        }
    }

    pub fn set_values(&mut self, values: Vec<Typed>) {
        self.outputs.iter_mut().zip(values).for_each(|(field, value)| field.value = value);
    }
}

/// A query's outputs as seen from outside it, under an alias.
pub fn seen_as(source: &str, outputs: &[Field]) -> Vec<Field> {
    let seen = |(at, field): (usize, &Field)| match field.value.ty {
        Type::Unknown => field.clone(),
        _ => Field {
            copied_bytes: field.copied_bytes + field.value.sql.len(),
            ..Field::new(&field.name, field.value.moved_to(format!("{source}.c{at}")))
        },
    };
    outputs.iter().enumerate().map(seen).collect()
}

/// PostgreSQL takes the clauses inside and outside a query's brackets for those of one query.
fn check_brackets(outer: &ast::Query) -> Result<()> {
    let limited = |query: &ast::Query| query.limit_clause.is_some() || query.fetch.is_some();
    let mut body = &*outer.body;
    while let SetExpr::Query(inner) = body {
        if inner.order_by.is_some() && outer.order_by.is_some() {
            fail!(SYNTAX_ERROR, "multiple ORDER BY clauses not allowed");
        }
        let after_limit = limited(inner) && (limited(outer) || outer.order_by.is_some());
        refuse_any(&[(after_limit, "ORDER BY or LIMIT after a limited query in brackets")])?;
        body = &inner.body;
    }
    Ok(())
}

impl Binder<'_> {
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Query> {
        self.nested(QUERY_DEPTH, |binder| {
            let outer = binder.common_tables.len();
            let members = binder.with_clause(query)?;
            let mut body = binder.query_without_with(query)?;
            binder.common_tables.truncate(outer);
            if !members.is_empty() {
                body = if body.with.is_empty() { body } else { binder.wrap(body) };
                (body.with, body.closed) = (format!("WITH RECURSIVE {} ", members.join(", ")), true);
            }
            if body.with.len() + body.rest.len() > MAX_SQL_BYTES { Err(syntax::too_deep()) } else { Ok(body) }
        })
    }

    /// A query whose outputs all have types.
    pub fn subquery(&mut self, query: &ast::Query) -> Result<Query> {
        let query = self.query(query)?;
        self.resolve_outputs(query)
    }

    pub(super) fn resolve_outputs(&mut self, mut query: Query) -> Result<Query> {
        for field in query.outputs.iter_mut().filter(|field| field.value.ty == Type::Unknown) {
            field.value = self.resolved(field.value.clone())?;
        }
        Ok(query)
    }

    pub(super) fn wrap(&mut self, query: Query) -> Query {
        let source = self.new_source();
        let wrapped =
            Query::new(seen_as(&source, &query.outputs), format!(" FROM ({}) {source}", query.sql()));
        Query { at_most_one_row: query.at_most_one_row, ..wrapped }
    }

    /// The same rows, from a query that may be changed.
    pub(super) fn open(&mut self, query: Query) -> Query {
        if query.closed { self.wrap(query) } else { query }
    }

    /// The same rows, of which SQLite works each out once, and in full if that draws from a sequence.
    pub(super) fn fenced(&mut self, query: Query) -> Query {
        let mut query = self.open(query);
        query.rest += FENCE;
        if !query.draws() {
            return query;
        }
        // It leaves out the outputs that nothing reads, unless they are a WITH member's.
        let (member, source) = (self.new_source(), self.new_source());
        let rest = format!(" FROM (WITH {member} AS ({}) SELECT * FROM {member}) {source}", query.sql());
        Query { at_most_one_row: query.at_most_one_row, ..Query::new(seen_as(&source, &query.outputs), rest) }
    }

    pub(super) fn query_without_with(&mut self, query: &ast::Query) -> Result<Query> {
        let foreign =
            query.for_clause.is_some() || query.settings.is_some() || !query.pipe_operators.is_empty();
        refuse_any(&[(foreign, "another dialect's clause")])?;
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            None => &[][..],
            Some(OrderByKind::Expressions(keys)) => keys,
            Some(OrderByKind::All(_)) => return refuse("ORDER BY ALL"),
        };
        check_brackets(query)?;
        let locks = !query.locks.is_empty();
        let sorted = match &*query.body {
            SetExpr::Select(select) => self.select(select, order, locks)?,
            SetExpr::SetOperation { .. } | SetExpr::Values(_) if locks => return Err(nothing_to_lock()),
            body if order.is_empty() => self.body(body)?,
            body => self.sorted(body, order)?,
        };
        self.limited(sorted, query)
    }

    fn sorted(&mut self, body: &SetExpr, order: &[ast::OrderByExpr]) -> Result<Query> {
        let query = self.body(body).and_then(|query| self.resolve_outputs(query))?;
        let mut query = self.wrap(query);
        let scope =
            Scope::new(Namespace::of(String::new(), query.outputs.clone()), Clause::Plain("ORDER BY"));
        let (keys, _) = self.within(scope, |binder| binder.output_order(order, &mut query.outputs))?;
        Ok(Query { rest: query.rest + &order_clause(&keys), closed: true, ..query })
    }

    fn limited(&mut self, mut query: Query, written: &ast::Query) -> Result<Query> {
        let (limit, offset) = match &written.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(_) => fail!(SYNTAX_ERROR, "LIMIT #,# syntax is not supported"),
        };
        let limit = match &written.fetch {
            Some(fetch) if fetch.with_ties || fetch.percent => return refuse(fetch),
            Some(ast::Fetch { quantity: None, .. }) => Some("1".into()),
            Some(ast::Fetch { quantity, .. }) => self.count(quantity.as_ref(), "LIMIT", "pg_limit")?,
            None => self.count(limit, "LIMIT", "pg_limit")?,
        };
        let offset = self.count(offset, "OFFSET", "pg_offset")?;
        if limit.is_none() && offset.is_none() {
            return Ok(query);
        }
        // PostgreSQL draws for the rows that it skips.
        if offset.is_some() && query.draws() {
            query = self.fenced(query);
        }

        query.at_most_one_row |= limit.as_deref() == Some("1");
        query.rest += &format!(" LIMIT {}", limit.as_deref().unwrap_or("-1"));
        query.rest += &offset.map(|offset| format!(" OFFSET {offset}")).unwrap_or_default();
        Ok(Query { closed: true, ..query })
    }

    /// `check` refuses a negative count, and turns NULL into what SQLite takes for none.
    fn count(&mut self, count: Option<&Expr>, clause: &'static str, check: &str) -> Result<Option<String>> {
        let Some(count) = count else { return Ok(None) };
        let (count, _) =
            self.within(Scope::empty(Clause::Plain(clause)), |binder| binder.expression(count))?;
        let count = self.require(count, Type::Int8, clause)?;
        Ok(Some(match count.direct {
            Some(Direct::Constant(Value::Int(0..))) => count.sql,
            _ => self.builtin(check, vec![count])?.sql,
        }))
    }

    pub(super) fn body(&mut self, body: &SetExpr) -> Result<Query> {
        match body {
            SetExpr::Select(select) => self.select(select, &[], false),
            SetExpr::Query(query) => self.query(query),
            SetExpr::Values(values) => self.values(values),
            SetExpr::SetOperation { .. } => self.set_operations(body),
            SetExpr::Table(table) if let (Some(name), None) = (&table.table_name, &table.schema_name) => {
                self.query(&*syntax::query(&format!("SELECT * FROM {name}"))?)
            }
            _ => refuse("a statement that writes, anywhere but in the outermost WITH,"),
        }
    }

    pub(super) fn value_rows<T>(
        &mut self,
        values: &ast::Values,
        mut bind: impl FnMut(&mut Self, &[Expr]) -> Result<T>,
    ) -> Result<Vec<T>> {
        if values
            .rows
            .iter()
            .any(|row| row.content.len() != values.rows[0].content.len() || row.content.is_empty())
        {
            fail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        let rows = |binder: &mut Self| values.rows.iter().map(|row| bind(binder, &row.content)).collect();
        Ok(self.within(Scope::empty(Clause::VALUES), rows)?.0)
    }

    fn values(&mut self, values: &ast::Values) -> Result<Query> {
        let rows = self.value_rows(values, |binder, row| binder.expressions(row))?;
        let column = |at: usize| self.unify("VALUES", rows.iter().map(|row| row[at].clone()).collect());
        let columns = (0..rows[0].len()).map(column).collect::<Result<Vec<_>>>()?;
        let row = |at: usize| format!("({})", join(columns.iter().map(|column| &column[at].sql), ", "));
        let source = self.new_source();
        let field = |(at, column): (usize, &Vec<Typed>)| {
            let name = format!("column{}", at + 1);
            Field::new(&name, Typed { nullable: true, ..column[0].moved_to(format!("{source}.{name}")) })
        };
        let rest = format!(" FROM (VALUES {}) {source}", join((0..rows.len()).map(row), ", "));
        Ok(Query::new(columns.iter().enumerate().map(field).collect(), rest))
    }
}
