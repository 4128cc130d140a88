//! The members of a WITH. They become SQLite's own, unless something in the statement writes: then
//! `write` has each of them run beforehand, or puts it in the one place that reads it.

use std::ops::ControlFlow;

use sqlparser::ast::{self, CteAsMaterialized, SetExpr, SetOperator, Statement};
use syntax::walk::{Met, Walk};
use values::{Result, SqlError, SqlState, Type, Volatility, fail};

use super::{
    Binder, Field,
    clauses::{self, Clauses, foreign},
    constants::Behind,
    scope::rename,
    turns::Site,
    unread::is_one_select,
};
use crate::{
    folding::Fold,
    syntax::{self, refuse},
};

/// A member of a WITH, as it was written.
pub struct Written<'e> {
    name: String,
    columns: Vec<String>,
    pub query: Clauses<'e>,
    is_materialized: bool,
    /// It has one reader, which runs once and has nothing else in its FROM.
    is_read_alone: bool,
    whole: &'e ast::Query,
}

impl<'e> Written<'e> {
    /// Whether each of its readers has nothing else in its FROM.
    pub fn is_never_joined_in(&self, whole: &ast::Statement) -> bool {
        let mut alone = 0;
        whole.has(|part| {
            if let Met::Query(query) = part
                && let SetExpr::Select(select) = &*query.body
                && let [ast::TableWithJoins { relation: ast::TableFactor::Table { name, .. }, joins }] =
                    &select.from[..]
                && joins.is_empty()
            {
                alone += usize::from(matches!(syntax::qualified(name), Ok((None, own)) if own == self.name));
            }
            false
        });
        alone == mentions(whole, &self.name)
    }

    pub fn of(cte: &'e ast::Cte) -> Result<Self> {
        let ast::Cte { alias, query, from: None, materialized, closing_paren_token: _ } = cte else {
            return foreign();
        };
        let (name, columns) = clauses::alias(alias)?;
        let is_materialized = *materialized == Some(CteAsMaterialized::Materialized);
        Ok(Self {
            name,
            columns,
            query: Clauses::of(query)?,
            is_materialized,
            is_read_alone: false,
            whole: query,
        })
    }

    /// Whether PostgreSQL would make only those of its rows that its one reader in `statement` asks for.
    pub fn is_lazy_in(&self, statement: &Statement) -> bool {
        !self.is_materialized && mentions(statement, &self.name) <= mentions(self.whole, &self.name) + 1
    }
}

/// A member of a WITH that can be read.
pub struct CommonTable {
    pub name: String,
    pub fields: Vec<Field>,
    pub rows: Rows,
    pub references: usize,
    /// The table that it changes.
    pub writes: Option<crate::catalog::Id>,
    /// Whether it reads a row of an outer query.
    pub is_correlated: bool,
    pub is_sorted: bool,
    pub keys: Option<Vec<(usize, Type)>>,
    /// The [conditions](super::grouped) that its readers have for it, as replacements of marks. `None` if it takes none.
    pub narrowings: Option<Vec<(std::rc::Rc<str>, String)>>,
    /// Its constants are alive only where it is read.
    pub outline: Option<Fold>,
    /// Those of its volatile calls, which count where it is read.
    pub sites: Vec<Site>,
    /// Its volatility, if it has such calls and makes each row only when its reader asks for that.
    pub streamed: Option<Volatility>,
}

#[derive(Clone)]
pub enum Rows {
    /// SQLite has it under this name, and copies so many bytes' worth for each use.
    Named(String, usize),
    /// The same, while its own recursive term is being bound.
    Recursing(String),
    /// It is run beforehand, as the plan's member at this index.
    Member(usize),
    /// The same if it is read row by row. Anywhere else this query takes its place, so that only the rows and
    /// columns that are needed get worked out.
    Inlined(usize, String),
    /// It writes, and has no RETURNING.
    None,
}

/// A member of a WITH RECURSIVE that cannot be read yet. Its name already hides any table of that name.
pub struct Undefined {
    name: String,
    /// Where its siblings start among the members that can be read.
    first: usize,
    /// Whether PostgreSQL too would reject a reference to it now.
    is_mistake: bool,
}

impl Binder<'_> {
    /// Makes the members of a query's WITH known, and returns their definitions.
    pub(super) fn with_clause(&mut self, query: &Clauses) -> Result<Vec<String>> {
        let first = self.common_tables.len();
        self.each_member(query, |binder, member| binder.common_table(member, query.recursive, first))
    }

    /// SQLite copies the subquery of an IN, and counts the copy as a second reader, for which it would make all of a
    /// member's rows first. A recursion may be endless but for its reader's LIMIT. The members start at `first`.
    pub(super) fn keep_lazy(&self, first: usize, definitions: &mut [String]) {
        for (member, definition) in self.common_tables[first..].iter().zip(definitions) {
            if let (Rows::Named(name, _), 0 | 1) = (&member.rows, member.references)
                && let Some(query) = definition.strip_prefix(&format!("{name} AS ("))
            {
                *definition = format!("{name} AS NOT MATERIALIZED ({query}");
            }
        }
    }

    /// Puts a reader's conditions into each member that has no other reader. The members start at `first`.
    pub(super) fn narrow_members(&self, first: usize, definitions: &mut [String]) {
        for (member, definition) in self.common_tables[first..].iter().zip(definitions) {
            for (mark, narrower) in member.narrowings.iter().flatten().filter(|_| member.references == 1) {
                account::charge(definition.len() / super::SQL_BYTES_PER_STEP);
                *definition = definition.replace(&**mark, narrower);
            }
        }
    }

    pub(super) fn each_member<T>(
        &mut self,
        query: &Clauses,
        mut bind: impl FnMut(&mut Self, &Written) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut members = query.members.iter().map(Written::of).collect::<Result<Vec<_>>>()?;
        let runs_once = self.texts_apart == 0 && self.scopes.iter().all(|it| it.names.relations.is_empty());
        if runs_once && !members.is_empty() {
            let mut alone = lone_sources(query.body);
            for (at, member) in members.iter_mut().enumerate().rev() {
                account::spend(alone.len())?;
                member.is_read_alone = alone.contains(&member.name) && readers(query, at, &member.name) == 1;
                if member.query.members.is_empty() && !query.recursive {
                    alone.extend(lone_sources(member.query.body));
                }
            }
        }
        let (first, outer) = (self.common_tables.len(), self.undefined.len());
        if query.recursive {
            let undefined =
                |member: &Written| Undefined { name: member.name.clone(), first, is_mistake: false };
            self.undefined.extend(members.iter().map(undefined));
        }
        let bound = members.iter().enumerate().map(|(at, member)| {
            if query.recursive {
                let is_union = as_union(member.query.body).is_some();
                self.undefined[outer + at].is_mistake = !is_union || member.query.is_bare();
            }
            let bound = bind(self, member)?;
            // PostgreSQL plans a member apart if it has several readers, unless it is told otherwise.
            let fields = &mut self.common_tables.last_mut().expect("it has been declared").fields;
            if fields.iter().any(|field| field.behind.is_some())
                && query.members[at].materialized != Some(CteAsMaterialized::NotMaterialized)
                && readers(query, at, &member.name) > 1
            {
                fields.iter_mut().for_each(|field| field.behind = None);
            }
            Ok(bound)
        });
        let bound = bound.collect();
        self.undefined.truncate(outer);
        bound
    }

    /// The member that a name stands for, if any.
    pub(super) fn member_named(&mut self, name: &str) -> Result<Option<&mut CommonTable>> {
        let found = self.common_tables.iter().rposition(|member| member.name == name);
        match self.undefined.iter().rfind(|member| member.name == name) {
            Some(nearer) if found.is_none_or(|at| at < nearer.first) => match nearer.is_mistake {
                true => Err(misplaced_recursion(name, "anywhere but in the last term of its UNION")),
                false => refuse(format_args!("reading WITH query \"{name}\" before it is defined")),
            },
            _ => Ok(found.map(|at| &mut self.common_tables[at])),
        }
    }

    /// Makes a member of a WITH known, and returns its definition. Its siblings start at `first`.
    pub(super) fn common_table(&mut self, member: &Written, recursive: bool, first: usize) -> Result<String> {
        let define = |binder: &mut Self| binder.define_member(member, recursive, first);
        let (definition, _) = self.tracking(|binder| binder.as_derived(define))?;
        self.common_tables.last_mut().expect("it has been declared").outline = self.constants.found.pop();
        Ok(definition)
    }

    fn define_member(&mut self, member: &Written, recursive: bool, first: usize) -> Result<String> {
        let (name, number) = (self.new_member(), self.sources);
        let (references, copied_bytes, first_site) = (self.references(), self.copied_bytes, self.sites.len());
        let mut streamed = None;
        let union = as_union(member.query.body).filter(|_| recursive && member.query.is_bare());
        let (sql, is_fenced) = match union
            .filter(|(_, _, step)| matches!(step, SetExpr::Table(_)) || mentions(*step, &member.name) > 0)
        {
            Some((anchor, quantifier, step)) => {
                let anchor = self.body(anchor)?;
                let written = super::coerce::types(&anchor.values());
                let anchor = self.resolve_outputs(anchor)?;
                let mut anchor = self.open(anchor);
                anchor.outputs.iter_mut().for_each(|field| field.value.nullable = true);
                self.declare(member, anchor.outputs.clone(), Rows::Recursing(name.clone()), first)?;
                let joined_draws = self.joined_draws;
                let step = self.body(step)?;
                // SQLite would keep its rows for every round, and PostgreSQL may make them anew.
                if self.joined_draws > joined_draws {
                    return Err(SqlError::unsupported(
                        "a volatile function in a subquery that a recursive query joins",
                        "Call the function in the select list of the recursive term.",
                    ));
                }
                let mut step = self.open(step);
                // A bare literal is text to the recursive term, but the UNION gives it that term's type.
                let is_retyped = |(&ty, field): (&Type, &Field)| {
                    ty == Type::Unknown && ![Type::Unknown, Type::Text].contains(&field.value.ty)
                };
                let retypes_literal = written.iter().zip(&step.outputs).any(is_retyped);
                let operator = self.reconcile(&mut anchor, &SetOperator::Union, quantifier, &mut step)?;
                let declared = self.common_tables.pop().expect("it was declared above");
                let kind = |field: &Field| (field.value.ty, field.value.typmod);
                if declared.references > 0
                    && (retypes_literal
                        || declared.fields.iter().map(kind).ne(anchor.outputs.iter().map(kind)))
                {
                    let has_rows = declared.fields.iter().any(|field| field.value.ty.holds_records());
                    syntax::refuse_any(&[(has_rows, "a recursive query whose rows change their fields")])?;
                    fail!(
                        DATATYPE_MISMATCH,
                        "recursive query \"{}\" has other types than its non-recursive term",
                        declared.name
                    );
                }
                self.declare(member, anchor.outputs.clone(), Rows::None, first)?;
                // It may be endless, and cut short by its reader's LIMIT.
                (format!("{} {operator} {}", anchor.sql(), step.sql()), false)
            }
            None => {
                self.open_members += 1;
                let query = self.query(member.whole);
                self.open_members -= 1;
                let mut query = self.resolve_outputs(query?)?;
                self.declare(member, query.outputs.clone(), Rows::None, first)?;
                self.common_tables.last_mut().expect("it was just declared").is_sorted =
                    query.is_sorted && !query.at_most_one_row;
                if !member.is_materialized {
                    let behind = Behind::constants_of(&query, member.query.body)?;
                    let fields = &mut self.common_tables.last_mut().expect("it was declared above").fields;
                    fields.iter_mut().zip(behind).for_each(|(field, behind)| field.behind = behind);
                }
                let is_whole = member.is_materialized || query.calls_volatile_code();
                if is_one_select(member.query.body)? && !is_whole && !query.volatility.is_volatile() {
                    let declared = self.common_tables.last_mut().expect("it was declared above");
                    (declared.keys, declared.narrowings) = (query.keys.take(), Some(Vec::new()));
                    query.mark_outputs(number);
                }
                let has_calls = query.volatility.is_volatile() && self.sites.len() > first_site;
                streamed = (has_calls && member.is_read_alone).then_some(query.volatility);
                (if streamed.is_some() { query.fenced_sql() } else { query.sql() }, is_whole)
            }
        };
        let is_correlated = self.references() > references;
        self.sites.hand_on(first_site);
        self.sites.set_apart(first_site);
        if streamed.is_none() {
            self.sites.run_ahead(self.sites.since(first_site));
        }
        let declared = self.common_tables.last_mut().expect("it was declared above");
        (declared.is_correlated, declared.streamed) = (is_correlated, streamed);
        declared.sites = self.sites.take(first_site);
        declared.rows = Rows::Named(name.clone(), sql.len() + self.copied_bytes - copied_bytes);
        if self.volatility.is_volatile() {
            self.note_kept_rows(is_correlated);
        }
        let mode = match streamed {
            Some(_) => "NOT MATERIALIZED ",
            None if is_fenced || self.volatility.is_volatile() => "MATERIALIZED ",
            None => "",
        };
        Ok(format!("{name} AS {mode}({sql})"))
    }

    pub(super) fn declare(
        &mut self,
        member: &Written,
        mut fields: Vec<Field>,
        rows: Rows,
        first: usize,
    ) -> Result<()> {
        let name = member.name.clone();
        account::spend(self.common_tables.len())?;
        if self.common_tables[first..].iter().any(|sibling| sibling.name == name) {
            fail!(DUPLICATE_ALIAS, "WITH query name \"{name}\" specified more than once");
        }
        rename(&mut fields, &name, &member.columns)?;
        fields.iter_mut().for_each(|field| field.behind = None);
        self.common_tables.push(CommonTable {
            name,
            fields,
            rows,
            references: 0,
            writes: None,
            is_correlated: false,
            is_sorted: false,
            keys: None,
            narrowings: None,
            outline: None,
            sites: Vec::new(),
            streamed: None,
        });
        Ok(())
    }
}

pub fn misplaced_recursion(name: &str, place: &str) -> SqlError {
    let message = format!("recursive reference to query \"{name}\" must not appear {place}");
    SqlError::new(SqlState::INVALID_RECURSION, message)
}

fn as_union(body: &SetExpr) -> Option<(&SetExpr, &ast::SetQuantifier, &SetExpr)> {
    match body {
        SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } => {
            Some((left, set_quantifier, right))
        }
        _ => None,
    }
}

/// The names that are all of a FROM, in those queries of a body that run once and give their rows to nothing but the next.
fn lone_sources(body: &SetExpr) -> Vec<String> {
    fn without_members(query: &ast::Query) -> Option<&SetExpr> {
        query.with.is_none().then_some(&query.body)
    }
    let (mut names, mut rest) = (Vec::new(), vec![body]);
    while let Some(body) = rest.pop() {
        account::charge(1);
        match body {
            SetExpr::SetOperation { left, right, .. } => rest.extend([&**left, right]),
            SetExpr::Query(query) => rest.extend(without_members(query)),
            SetExpr::Insert(Statement::Insert(insert)) => {
                rest.extend(insert.source.as_deref().and_then(without_members))
            }
            SetExpr::Table(table) if table.schema_name.is_none() => {
                names.extend(table.table_name.iter().map(syntax::name))
            }
            SetExpr::Select(select)
                if let [ast::TableWithJoins { relation, joins }] = &select.from[..]
                    && joins.is_empty() =>
            {
                match relation {
                    ast::TableFactor::Derived { subquery, .. } => rest.extend(without_members(subquery)),
                    ast::TableFactor::Table { name, args: None, .. }
                        if let Ok((None, own)) = syntax::qualified(name) =>
                    {
                        names.push(own)
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }
    names
}

/// How often a FROM anywhere in it has this name.
pub(super) fn mentions(tree: &impl Walk, name: &str) -> usize {
    let mut count = 0;
    let _ = tree.walk(&mut |part| {
        let Met::Relation(relation) = part else { return ControlFlow::Continue(()) };
        account::charge(1);
        count += usize::from(matches!(syntax::qualified(relation), Ok((None, own)) if own == name));
        ControlFlow::Continue(())
    });
    count
}

/// How often the rest of a query has the name of its member `at`, in a FROM or after TABLE.
fn readers(query: &Clauses, at: usize, name: &str) -> usize {
    struct Readers<'n>(&'n str, usize);
    impl Readers<'_> {
        fn count_tables(&mut self, body: &SetExpr) {
            let mut rest = vec![body];
            while let Some(body) = rest.pop() {
                match body {
                    SetExpr::SetOperation { left, right, op: _, set_quantifier: _ } => {
                        rest.extend([&**left, right])
                    }
                    SetExpr::Table(table) => {
                        let is_named = |own| syntax::name(own) == self.0;
                        self.1 += usize::from(table.table_name.as_ref().is_some_and(is_named));
                    }
                    _ => {}
                }
            }
        }

        fn count(&mut self, tree: &impl Walk) {
            self.1 += mentions(tree, self.0);
            let _ = tree.check(|part| {
                match part {
                    Met::Query(query) => self.count_tables(&query.body),
                    Met::Expr(_) => account::spend(1)?,
                    _ => {}
                }
                Ok(())
            });
        }
    }
    let mut readers = Readers(name, 0);
    readers.count_tables(query.body);
    readers.count(query.body);
    query.members[at + 1..].iter().for_each(|member| readers.count(member));
    query.order.iter().for_each(|key| readers.count(key));
    query.offset.into_iter().for_each(|offset| readers.count(offset));
    if let Some(clauses::Limit::Count(limit)) = query.limit {
        readers.count(limit);
    }
    readers.1
}
