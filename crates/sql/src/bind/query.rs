//! Whole queries, put together from their WITH, body, order and LIMIT. Also VALUES.

use sqlparser::ast::{self, Expr, SetExpr};
use values::{Result, Type, Value, Volatility, fail};

use super::{
    Binder, Field, MAX_SQL_BYTES, QUERY_DEPTH, Typed,
    clauses::{Clauses, Limit, RowLock, foreign},
    constants::Behind,
    join,
    order::order_clause,
    scope::{Clause, Kind, Namespace, Scope},
    select::nothing_to_lock,
    volatile::FENCE,
};
use crate::{
    plan::Direct,
    syntax::{self, refuse},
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
    /// Whether it ends in a LIMIT. If it is volatile, an OFFSET follows, which fences it.
    pub is_limited: bool,
    pub at_most_one_row: bool,
    /// Whether it has an ORDER BY, or hands on the rows of a subquery that has.
    pub is_sorted: bool,
    /// If it merges rows, the positions and types of the outputs in which any two of its own differ.
    pub keys: Option<Vec<(usize, Type)>>,
    pub extent: super::few::Extent,
    /// What it is as an entry of FROM.
    pub kind: Kind,
    /// Whether it has a FOR UPDATE or FOR SHARE.
    pub locks: bool,
    /// Its condition, if SQLite may merge it into a parent and then test the parent's first, on an index of its one table.
    pub guard: Option<String>,
    /// The key of each table that this locks, or leaves for its reader to lock.
    pub locked: Vec<super::locking::Locked>,
    /// That of the most volatile call in any of its clauses.
    pub volatility: Volatility,
}

impl Query {
    pub fn new(outputs: Vec<Field>, rest: String) -> Self {
        Self {
            with: String::new(),
            distinct: false,
            outputs,
            rest,
            closed: false,
            is_limited: false,
            at_most_one_row: false,
            is_sorted: false,
            keys: None,
            extent: Default::default(),
            kind: Kind::Merged,
            locks: false,
            guard: None,
            locked: Vec::new(),
            volatility: Volatility::Immutable,
        }
    }

    /// A query that reads this one's rows, all of them and no others.
    pub fn read_as(&self, outputs: Vec<Field>, rest: String) -> Self {
        let &Self { at_most_one_row, is_sorted, kind, volatility, .. } = self;
        Self { at_most_one_row, is_sorted, kind, volatility, ..Self::new(outputs, rest) }
    }

    pub fn sql(&self) -> String {
        let output = |(at, field): (usize, &Field)| format!("{} AS c{at}", field.value.collated());
        let outputs = join(self.outputs.iter().enumerate().map(output), ", ");
        let outputs = if outputs.is_empty() { "NULL" } else { &outputs };
        format!("{}SELECT {}{outputs}{}", self.with, if self.distinct { "DISTINCT " } else { "" }, self.rest)
    }

    /// Its SQL in a form that SQLite will not merge into a parent.
    pub fn fenced_sql(&self) -> String {
        self.sql() + if self.is_limited { "" } else { FENCE }
    }

    /// Whether it is a bare select list whose outputs are cheap enough to be copied to each use.
    pub fn only_names_values(&self) -> bool {
        const MAX_BYTES: usize = 1000;
        let is_cheap =
            |Field { value, .. }: &Field| value.sql.len() <= MAX_BYTES && !value.sql.contains("SELECT ");
        self.rest.is_empty()
            && self.kind == Kind::Stored
            && !self.closed
            && !self.volatility.is_volatile()
            && self.outputs.iter().all(is_cheap)
    }

    /// Whether an output calls a VOLATILE function, even one that is taken for STABLE. It must then be worked out though it is not
    /// read, or we would never learn that it writes.
    pub fn calls_volatile_code(&self) -> bool {
        self.outputs.iter().any(|field| field.value.sql.contains(crate::sqlite::names::STORED_VOLATILE))
    }

    /// Whether it is a bare select list that can be worked out without SQLite.
    pub fn is_direct(&self) -> bool {
        self.rest.is_empty() && !self.closed && self.outputs.iter().all(|field| field.value.direct.is_some())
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
        // What may stand in for it is right only in its own select list.
        Type::Unknown => Field { stand_in: None, ..field.clone() },
        _ => {
            let mut seen = Field {
                copied_bytes: field.copied_bytes + field.value.sql.len(),
                source: field.source,
                ..Field::new(&field.name, field.value.moved_to(format!("{source}.c{at}")))
            };
            seen.add_inlets_of(field);
            seen.take_group_key_of(field);
            seen
        }
    };
    outputs.iter().enumerate().map(seen).collect()
}

impl Binder<'_> {
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Query> {
        let in_from = super::from_json::records_in_from(query)?.or(self.own_set_in_from(query)?);
        self.query_of(&Clauses::of(in_from.as_deref().unwrap_or(query))?)
    }

    pub(super) fn query_of(&mut self, query: &Clauses) -> Result<Query> {
        let bind = |binder: &mut Self| {
            let outer = binder.common_tables.len();
            let limited_lists = binder.limited_lists;
            let mut members = binder.with_clause(query)?;
            let mut body = binder.query_without_with(query)?;
            if query.recursive && (query.limit.is_some() || binder.limited_lists > limited_lists) {
                binder.keep_lazy(outer, &mut members);
            }
            binder.narrow_members(outer, &mut members);
            binder.common_tables.truncate(outer);
            if !members.is_empty() {
                if !body.with.is_empty() {
                    body = binder.keeping_keys(body, |binder, body| {
                        Ok(Query { locks: body.locks, ..binder.wrap(body) })
                    })?;
                }
                (body.with, body.closed) = (format!("WITH RECURSIVE {} ", members.join(", ")), true);
            }
            if body.with.len() + body.rest.len() > MAX_SQL_BYTES { Err(syntax::too_deep()) } else { Ok(body) }
        };
        let first = self.sites.len();
        let (query, volatility) = self.tracking(|binder| binder.nested(QUERY_DEPTH, bind))?;
        self.sites.end_query(first, query.at_most_one_row);
        Ok(Query { volatility, ..query })
    }

    /// A query whose outputs all have types.
    pub fn subquery(&mut self, query: &ast::Query) -> Result<Query> {
        let query = self.as_derived(|binder| binder.query(query))?;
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
        let sql = if query.volatility.is_volatile() { query.fenced_sql() } else { query.sql() };
        query.read_as(seen_as(&source, &query.outputs), format!(" FROM ({sql}) {source}"))
    }

    /// The same rows, from a query that may be changed.
    pub(super) fn open(&mut self, query: Query) -> Query {
        if query.closed { self.wrap(query) } else { query }
    }

    pub(super) fn query_without_with(&mut self, query: &Clauses) -> Result<Query> {
        self.has_limit |= query.limit.is_some();
        let first = self.sites.len();
        let sorted = match query.body {
            SetExpr::Select(select) => {
                self.select(select, query.order, &query.locks, query.limit.is_some())?
            }
            SetExpr::Table(table) => self.whole_table(table, query.order, &query.locks)?,
            _ if !query.locks.is_empty() => return Err(nothing_to_lock()),
            body if query.order.is_empty() => self.body(body)?,
            body => self.sorted(body, query.order)?,
        };
        let is_sorted = sorted.is_sorted || !query.order.is_empty();
        if query.limit.is_some() {
            self.sites.cut_short(first);
        }
        // The rows that OFFSET steps over are locked too.
        if query.offset.is_some() && !query.locks.is_empty() {
            let locking = self.locking(Query { is_sorted, ..sorted }, query)?;
            return self.keeping_keys(locking, |binder, locking| binder.limited(locking, query));
        }
        let limited = self.keeping_keys(sorted, |binder, sorted| binder.limited(sorted, query))?;
        self.locking(Query { is_sorted, ..limited }, query)
    }

    /// VALUES or a set operation, with its ORDER BY.
    #[inline(never)]
    fn sorted(&mut self, body: &SetExpr, order: &[ast::OrderByExpr]) -> Result<Query> {
        let is_values = matches!(body, SetExpr::Values(_));
        let first = self.sites.len();
        let query = self.body(body).and_then(|query| self.resolve_outputs(query))?;
        match query.is_sorted {
            true => self.sites.run_ahead(self.sites.since(first)),
            false => self.sites.come_first(self.sites.since(first)),
        }
        let mut query = self.wrap(query);
        let name = if is_values { "*VALUES*" } else { "" };
        let names = Namespace::of(name.into(), Kind::Computed, query.outputs.clone());
        let scope = Scope::new(names, Clause::Plain("ORDER BY"));
        let (keys, _) = self.within(scope, |binder| binder.output_order(order, &mut query.outputs))?;
        if !is_values && keys.iter().any(|key| key.output.is_none()) {
            return refuse("an expression in the ORDER BY of a UNION, INTERSECT or EXCEPT");
        }
        Ok(Query { rest: query.rest + &order_clause(&keys), closed: true, ..query })
    }

    #[inline(never)]
    fn limited(&mut self, mut query: Query, written: &Clauses) -> Result<Query> {
        let ((limit, offset), of_counts) = self.tracking(|binder| {
            let limit = match written.limit {
                None => None,
                Some(Limit::One) => Some("1".into()),
                Some(Limit::Count(count)) => binder.count(Some(count), "LIMIT", "pg_limit")?,
            };
            Ok((limit, binder.count(written.offset, "OFFSET", "pg_offset")?))
        })?;
        if limit.is_none() && offset.is_none() {
            return Ok(query);
        }
        query.outputs.iter_mut().for_each(Field::close_inlets);
        // PostgreSQL draws for the rows that it skips.
        if offset.is_some() && query.volatility == Volatility::Effectful {
            query = self.fenced(query);
        }

        // Without an OFFSET, SQLite may apply a subquery's LIMIT after its reader's ORDER BY.
        let is_entry = self.open_members > 0 || self.scope().clause == Clause::Plain("FROM");
        let is_fenced = query.volatility.is_volatile() || is_entry && written.order.is_empty();
        let offset = offset.or_else(|| is_fenced.then(|| "0".into()));
        query.at_most_one_row |= limit.as_deref() == Some("1");
        let limit = limit.as_deref().unwrap_or("-1");
        // A copy of a volatile count would have another value.
        let (wanted, skipped) =
            if of_counts.is_volatile() { ("-1", None) } else { (limit, offset.as_deref()) };
        query.rest = super::first_rows::with_limit(&query.rest, wanted, skipped) + " LIMIT " + limit;
        query.rest += &offset.as_ref().map(|offset| format!(" OFFSET {offset}")).unwrap_or_default();
        let query = Query { closed: true, is_limited: true, ..query };
        let is_statement =
            matches!(written.body, SetExpr::Select(select) if std::ptr::eq(&**select, self.outermost));
        match is_statement && !written.order.is_empty() && written.locks.is_empty() {
            true => self.postpone_subqueries(query, offset.is_some()),
            false => Ok(query),
        }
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
        let (query, volatility) = self.tracking(|binder| binder.body_by_kind(body))?;
        Ok(Query { volatility, ..query })
    }

    fn body_by_kind(&mut self, body: &SetExpr) -> Result<Query> {
        match body {
            SetExpr::Select(select) => self.select(select, &[], &[], false),
            SetExpr::Query(query) => {
                let first = self.sites.len();
                self.query(query).inspect(|_| self.sites.hand_on(first))
            }
            SetExpr::Values(values) => self.values(values),
            SetExpr::SetOperation { left: _, op: _, set_quantifier: _, right: _ } => {
                self.set_operations(body)
            }
            SetExpr::Table(table) => self.whole_table(table, &[], &[]),
            SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_) => {
                refuse("a statement that writes, anywhere but in the outermost WITH,")
            }
        }
    }

    #[inline(never)]
    fn whole_table(
        &mut self,
        table: &ast::Table,
        order: &[ast::OrderByExpr],
        locks: &[RowLock],
    ) -> Result<Query> {
        let ast::Table { table_name, schema_name } = table;
        let name = join([schema_name, table_name].into_iter().flatten().map(ToString::to_string), ".");
        match &*syntax::query(&format!("SELECT * FROM {name}"))?.body {
            SetExpr::Select(select) => self.select(select, order, locks, false),
            _ => foreign(),
        }
    }

    pub(super) fn value_rows<T>(
        &mut self,
        values: &ast::Values,
        mut bind: impl FnMut(&mut Self, &[Expr]) -> Result<T>,
    ) -> Result<Vec<T>> {
        let ast::Values { explicit_row: false, value_keyword: false, rows } = values else {
            return foreign();
        };
        if rows.iter().any(|row| row.content.len() != rows[0].content.len() || row.content.is_empty()) {
            fail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        let mut second = None;
        let mut row = |binder: &mut Self, row: &[Expr]| {
            bind(binder, row).inspect(|_| _ = second.get_or_insert(binder.sites.len()))
        };
        let rows = |binder: &mut Self| rows.iter().map(|it| row(binder, &it.content)).collect();
        let (bound, _) = self.within(Scope::empty(Clause::VALUES), rows)?;
        second.into_iter().for_each(|first| self.sites.follow(first));
        Ok(bound)
    }

    fn values(&mut self, values: &ast::Values) -> Result<Query> {
        let rows = self.value_rows(values, |binder, row| binder.expressions(row))?;
        let column = |at: usize| self.unify("VALUES", rows.iter().map(|row| row[at].clone()).collect());
        let columns = (0..rows[0].len()).map(column).collect::<Result<Vec<_>>>()?;
        // SQLite would name a column after an outer one that is its first value.
        let cell =
            |value: &Typed| format!("{}{}", if value.direct.is_none() { "+" } else { "" }, value.collated());
        let row = |at: usize| format!("({})", join(columns.iter().map(|column| cell(&column[at])), ", "));
        let source = self.new_source();
        let field = |(at, column): (usize, &Vec<Typed>)| {
            let name = format!("column{}", at + 1);
            let value = Typed { nullable: true, ..column[0].moved_to(format!("{source}.{name}")) };
            Field {
                behind: Behind::constant(&column[0]).filter(|_| rows.len() == 1),
                ..Field::new(&name, value)
            }
        };
        let rest = format!(" FROM (VALUES {}) {source}", join((0..rows.len()).map(row), ", "));
        Ok(Query {
            kind: Kind::Computed,
            ..Query::new(columns.iter().enumerate().map(field).collect(), rest)
        })
    }
}
