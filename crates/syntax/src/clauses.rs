//! The parts that PostgreSQL has of the parser's larger nodes.
//!
//! The parser reads a dozen dialects into one tree. Each pattern here names every field of its node, and
//! matches those of other dialects only when they are empty. So a clause cannot be read and then ignored,
//! and a field that a later parser adds does not compile until somebody has decided what it means.

use sqlparser::ast::{
    self, Distinct, DuplicateTreatment, Expr, FunctionArg, FunctionArgumentClause, FunctionArguments,
    GroupByExpr, LimitClause, OrderByExpr, OrderByKind, SelectFlavor, SelectItem, SetExpr, TableWithJoins,
    WindowType,
};
use values::{Result, fail};

use crate::{refuse, refuse_any};

pub fn foreign<T>() -> Result<T> {
    refuse("another dialect's clause")
}

/// A query's body and what surrounds it.
pub struct Clauses<'e> {
    pub members: &'e [ast::Cte],
    pub recursive: bool,
    pub body: &'e SetExpr,
    pub order: &'e [OrderByExpr],
    pub limit: Option<Limit<'e>>,
    pub offset: Option<&'e Expr>,
    pub locks: Vec<RowLock>,
}

/// A locking clause, for one entry of FROM or for all.
#[derive(Clone)]
pub struct RowLock {
    pub strength: Strength,
    pub of: Option<String>,
    pub nonblock: Option<ast::NonBlock>,
    /// It is written in a query that has this one in its FROM.
    pub is_inherited: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// The parser knows two strengths, so a clause that has KEY is [respelt](crate::grammar::respell) with a mark before it.
fn row_locks(clauses: &[ast::LockClause]) -> Result<Vec<RowLock>> {
    let mut locks = Vec::<RowLock>::new();
    for ast::LockClause { lock_type, of, nonblock } in clauses.iter().rev() {
        let (schema, of) = of.as_ref().map(crate::qualified).transpose()?.unzip();
        match (schema.flatten().as_deref(), of.as_deref(), locks.last_mut()) {
            (None, ..) => {
                let strength =
                    if *lock_type == ast::LockType::Update { Strength::Update } else { Strength::Share };
                locks.push(RowLock { strength, of, nonblock: *nonblock, is_inherited: false });
            }
            (Some("pg_catalog"), Some("weaker"), Some(next)) => {
                next.strength = if next.strength == Strength::Update {
                    Strength::NoKeyUpdate
                } else {
                    Strength::KeyShare
                };
            }

            _ => fail!(SYNTAX_ERROR, "FOR UPDATE must specify unqualified relation names"),
        }
    }
    Ok(locks)
}

#[derive(Clone, Copy)]
pub enum Limit<'e> {
    /// `FETCH FIRST ROW ONLY`
    One,
    Count(&'e Expr),
}

impl<'e> Clauses<'e> {
    /// PostgreSQL takes the clauses inside and outside a query's brackets for those of one query.
    pub fn of(query: &'e ast::Query) -> Result<Self> {
        let mut outer = Self::without_brackets(query)?;
        while let SetExpr::Query(inner) = outer.body {
            let inner = Self::without_brackets(inner)?;
            if !inner.order.is_empty() && !outer.order.is_empty() {
                fail!(SYNTAX_ERROR, "multiple ORDER BY clauses not allowed");
            } else if !inner.members.is_empty() && !outer.members.is_empty() {
                fail!(SYNTAX_ERROR, "multiple WITH clauses not allowed");
            } else if (inner.limit.is_some() && outer.limit.is_some())
                || (inner.offset.is_some() && outer.offset.is_some())
            {
                fail!(SYNTAX_ERROR, "multiple LIMIT or OFFSET clauses not allowed");
            }
            let after_limit = inner.is_limited() && (outer.is_limited() || !outer.order.is_empty());
            refuse_any(&[(after_limit, "ORDER BY or LIMIT after a limited query in brackets")])?;
            outer = Self {
                members: if inner.members.is_empty() { outer.members } else { inner.members },
                recursive: inner.recursive || outer.recursive,
                body: inner.body,
                order: if inner.order.is_empty() { outer.order } else { inner.order },
                limit: inner.limit.or(outer.limit),
                offset: inner.offset.or(outer.offset),
                locks: [inner.locks, outer.locks].concat(),
            };
        }
        Ok(outer)
    }

    fn without_brackets(query: &'e ast::Query) -> Result<Self> {
        let ast::Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause: None,
            settings: None,
            format_clause: None,
            pipe_operators,
        } = query
        else {
            return foreign();
        };
        let (members, recursive) = match with {
            None => (&[][..], false),
            Some(ast::With { with_token: _, recursive, cte_tables }) => (&cte_tables[..], *recursive),
        };
        let order = match order_by {
            None => &[][..],
            Some(ast::OrderBy { kind: OrderByKind::Expressions(keys), interpolate: None }) => keys,
            Some(_) => return foreign(),
        };
        let (limit, offset) = match limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|ast::Offset { value, rows: _ }| value))
            }
            Some(_) => fail!(SYNTAX_ERROR, "LIMIT #,# syntax is not supported"),
        };
        let limit = match (limit, fetch) {
            (limit, None) => limit.map(Limit::Count),
            (None, Some(ast::Fetch { with_ties: false, percent: false, quantity })) => {
                Some(quantity.as_ref().map_or(Limit::One, Limit::Count))
            }
            (_, Some(fetch)) => return refuse(fetch),
        };
        if !pipe_operators.is_empty() {
            return foreign();
        }
        Ok(Self { members, recursive, body, order, limit, offset, locks: row_locks(locks)? })
    }

    pub fn is_limited(&self) -> bool {
        self.limit.is_some() || self.offset.is_some()
    }

    /// Whether the body is all there is.
    pub fn is_bare(&self) -> bool {
        self.members.is_empty() && self.order.is_empty() && self.locks.is_empty() && !self.is_limited()
    }
}

pub struct Select<'e> {
    pub distinct: bool,
    pub distinct_on: &'e [Expr],
    pub outputs: &'e [SelectItem],
    pub from: &'e [TableWithJoins],
    pub filter: Option<&'e Expr>,
    pub group_by: &'e [Expr],
    pub having: Option<&'e Expr>,
    pub windows: &'e [ast::NamedWindowDefinition],
}

impl<'e> Select<'e> {
    /// Whether it has nothing but its outputs and its FROM.
    pub fn is_bare(&self) -> bool {
        matches!(
            self,
            Self {
                outputs: _,
                from: _,
                filter: None,
                group_by: [],
                having: None,
                windows: [],
                distinct: false,
                distinct_on: []
            }
        )
    }

    pub fn of(select: &'e ast::Select) -> Result<Self> {
        let ast::Select {
            select_token: _,
            // These are comments.
            optimizer_hints: _,
            distinct,
            select_modifiers: None,
            top: None,
            top_before_distinct: _,
            projection,
            exclude: None,
            into,
            from,
            lateral_views,
            prewhere: None,
            selection,
            connect_by,
            group_by: GroupByExpr::Expressions(group_by, modifiers),
            cluster_by,
            distribute_by,
            sort_by,
            having,
            named_window,
            qualify: None,
            window_before_qualify: _,
            value_table_mode: None,
            flavor: SelectFlavor::Standard,
        } = select
        else {
            return foreign();
        };
        refuse_any(&[(into.is_some(), "SELECT INTO")])?;
        let hive = cluster_by.len() + distribute_by.len() + sort_by.len() + lateral_views.len();
        if hive + connect_by.len() + modifiers.len() > 0 {
            return foreign();
        }
        let (distinct, distinct_on) = match distinct {
            None | Some(Distinct::All) => (false, &[][..]),
            Some(Distinct::Distinct) => (true, &[][..]),
            Some(Distinct::On(keys)) => (false, &keys[..]),
        };
        let (filter, having) = (selection.as_ref(), having.as_ref());
        Ok(Self {
            distinct,
            distinct_on,
            outputs: projection,
            from,
            filter,
            group_by,
            having,
            windows: named_window,
        })
    }
}

/// A call of any kind of function.
pub struct Call<'e> {
    pub schema: Option<String>,
    pub name: String,
    /// Whether the name has neither quotes nor a schema, and so may be a keyword such as COALESCE.
    pub may_be_keyword: bool,
    pub form: Form<'e>,
    pub distinct: bool,
    /// Whether `order` was written after the brackets, in `WITHIN GROUP`.
    pub within_group: bool,
    pub order: &'e [OrderByExpr],
    pub filter: Option<&'e Expr>,
    pub over: Option<&'e WindowType>,
}

#[derive(Clone, Copy)]
pub enum Form<'e> {
    /// As in `current_date`.
    Bare,
    /// As in `ARRAY(SELECT ...)`.
    Subquery(&'e ast::Query),
    List(&'e [FunctionArg]),
}

impl<'e> Call<'e> {
    pub fn of(function: &'e ast::Function) -> Result<Self> {
        let ast::Function {
            name,
            uses_odbc_syntax: false,
            parameters: FunctionArguments::None,
            args,
            within_group,
            filter,
            null_treatment: None,
            over,
        } = function
        else {
            return foreign();
        };

        let (form, distinct, order) = match args {
            FunctionArguments::None => (Form::Bare, false, &[][..]),
            FunctionArguments::Subquery(query) => (Form::Subquery(query), false, &[][..]),
            FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment, args, clauses }) => {
                let order = match &clauses[..] {
                    [] => &[][..],
                    [FunctionArgumentClause::OrderBy(order)] => order,
                    _ => return foreign(),
                };
                (Form::List(args), *duplicate_treatment == Some(DuplicateTreatment::Distinct), order)
            }
        };
        let (schema, own_name) = crate::qualified(name)?;
        let is_known = ["mode", "percentile_cont", "percentile_disc"].contains(&&*own_name)
            && within_group.len() == 1
            && schema.as_deref().is_none_or(|schema| schema == "pg_catalog");
        let is_odd = !is_known || distinct || !order.is_empty() || over.is_some();
        refuse_any(&[(!within_group.is_empty() && is_odd, "this use of WITHIN GROUP")])?;
        Ok(Self {
            schema,
            name: own_name,
            may_be_keyword: matches!(&name.0[..], [part] if part.as_ident().is_some_and(|it| it.quote_style.is_none())),
            form,
            distinct,
            within_group: !within_group.is_empty(),
            order: if within_group.is_empty() { order } else { within_group },
            filter: filter.as_deref(),
            over: over.as_ref(),
        })
    }

    pub fn is_aggregate(&self) -> bool {
        self.within_group || values::is_aggregate(&self.name)
    }

    pub fn is_keyword(&self, keyword: &str) -> bool {
        self.may_be_keyword && self.name == keyword
    }

    pub fn arguments(&self) -> Result<Vec<&'e Expr>> {
        match self.form {
            Form::List(list) => plain_arguments(list),
            Form::Bare | Form::Subquery(_) => refuse(format_args!("this form of {}", self.name)),
        }
    }
}

pub fn plain_arguments(list: &[FunctionArg]) -> Result<Vec<&Expr>> {
    let plain = |argument| match argument {
        &FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(ref expr)) => Ok(expr),
        other => refuse(format_args!("the argument {other}")),
    };
    list.iter().map(plain).collect()
}

/// The name that an alias gives to a relation, and those that it gives to its first columns.
pub fn alias(alias: &ast::TableAlias) -> Result<(String, Vec<String>)> {
    let ast::TableAlias { explicit: _, name, columns, at: None } = alias else { return foreign() };
    let column = |ast::TableAliasColumnDef { name, data_type }: &ast::TableAliasColumnDef| match data_type {
        None => Ok(crate::name(name)),
        Some(_) => refuse("a column definition list"),
    };
    Ok((crate::name(name), columns.iter().map(column).collect::<Result<_>>()?))
}

pub fn check_star(options: &ast::WildcardAdditionalOptions) -> Result<()> {
    match options {
        ast::WildcardAdditionalOptions {
            wildcard_token: _,
            opt_ilike: None,
            opt_exclude: None,
            opt_except: None,
            opt_replace: None,
            opt_rename: None,
            opt_alias: None,
        } => Ok(()),
        _ => foreign(),
    }
}

/// An entry of FROM that starts with a name, which is a function's if it has arguments.
pub struct Named<'e> {
    pub name: &'e ast::ObjectName,
    pub alias: Option<&'e ast::TableAlias>,
    pub arguments: Option<&'e [FunctionArg]>,
    pub with_ordinality: bool,
    /// It says ONLY, which leaves a table's partitions out.
    pub is_only: bool,
}

impl<'e> Named<'e> {
    pub fn of(factor: &'e ast::TableFactor) -> Result<Self> {
        let (name, alias, arguments, with_ordinality) = match factor {
            ast::TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                version: None,
                with_ordinality,
                partitions,
                json_path: None,
                sample: None,
                index_directives,
                inheritance: _,
            } if with_hints.is_empty() && partitions.is_empty() && index_directives.is_empty() => {
                match args {
                    None => (name, alias, None, with_ordinality),
                    Some(ast::TableFunctionArgs { args, settings: None }) => {
                        (name, alias, Some(&args[..]), with_ordinality)
                    }
                    Some(_) => return foreign(),
                }
            }
            // A function may look to its left whether or not it is called LATERAL.
            ast::TableFactor::Function { lateral: _, name, args, with_ordinality, alias } => {
                (name, alias, Some(&args[..]), with_ordinality)
            }
            other => return refuse(format_args!("{:.60}", other.to_string())),
        };
        let is_only = matches!(
            factor,
            ast::TableFactor::Table { inheritance: Some(ast::TableInheritance::Only { .. }), .. }
        );
        Ok(Self { name, alias: alias.as_ref(), arguments, is_only, with_ordinality: *with_ordinality })
    }
}

pub struct Insert<'e> {
    pub table: &'e ast::ObjectName,
    pub alias: Option<String>,
    pub columns: &'e [ast::ObjectName],
    pub overriding: Option<&'e ast::InsertOverriding>,
    /// None for DEFAULT VALUES.
    pub source: Option<&'e ast::Query>,
    pub on_conflict: Option<&'e ast::OnConflict>,
    pub returning: Option<&'e [SelectItem]>,
}

impl<'e> Insert<'e> {
    pub fn of(insert: &'e ast::Insert) -> Result<Self> {
        let ast::Insert {
            insert_token: _,
            optimizer_hints: _,
            or: None,
            ignore: false,
            into: true,
            table: ast::TableObject::TableName(table),
            table_alias,
            columns,
            by_name: false,
            overwrite: false,
            source,
            assignments,
            partitioned: None,
            after_columns,
            overriding,
            has_table_keyword: false,
            on,
            returning,
            output: None,
            replace_into: false,
            priority: None,
            insert_alias: None,
            settings: None,
            format_clause: None,
            multi_table_insert_type: None,
            multi_table_into_clauses: into_clauses,
            multi_table_when_clauses: when_clauses,
            multi_table_else_clause: None,
        } = insert
        else {
            return foreign();
        };
        let on_conflict = match on {
            _ if assignments.len() + after_columns.len() + into_clauses.len() + when_clauses.len() > 0 => {
                return foreign();
            }
            None => None,
            Some(ast::OnInsert::OnConflict(clause)) => Some(clause),
            Some(_) => return foreign(),
        };
        let alias = |ast::TableAliasWithoutColumns { explicit: _, alias }: &_| crate::name(alias);
        Ok(Self {
            table,
            alias: table_alias.as_ref().map(alias),
            columns,
            overriding: overriding.as_ref(),
            source: source.as_deref(),
            on_conflict,
            returning: returning.as_deref(),
        })
    }
}

/// An UPDATE, or a DELETE, which has no assignments.
pub struct Change<'e> {
    pub target: &'e TableWithJoins,
    /// Its FROM, or its USING.
    pub others: &'e [TableWithJoins],
    pub assignments: &'e [ast::Assignment],
    pub filter: Option<&'e Expr>,
    pub returning: Option<&'e [SelectItem]>,
}

impl<'e> Change<'e> {
    pub fn of_update(update: &'e ast::Update) -> Result<Self> {
        let ast::Update {
            update_token: _,
            optimizer_hints: _,
            table,
            on_cluster: None,
            assignments,
            from,
            selection,
            returning,
            output: None,
            or: None,
            order_by,
            limit: None,
            settings: None,
        } = update
        else {
            return foreign();
        };
        let others = match (from, &order_by[..]) {
            (None, []) => &[][..],
            (Some(ast::UpdateTableFromKind::AfterSet(from)), []) => from,
            _ => return foreign(),
        };
        Ok(Self {
            target: table,
            others,
            assignments,
            filter: selection.as_ref(),
            returning: returning.as_deref(),
        })
    }

    pub fn of_delete(delete: &'e ast::Delete) -> Result<Self> {
        let ast::Delete {
            delete_token: _,
            optimizer_hints: _,
            tables,
            from: ast::FromTable::WithFromKeyword(from),
            on_cluster: None,
            using,
            selection,
            returning,
            output: None,
            order_by,
            limit: None,
            settings: None,
        } = delete
        else {
            return foreign();
        };
        let ([target], [], []) = (&from[..], &tables[..], &order_by[..]) else { return foreign() };
        let others = using.as_deref().unwrap_or_default();
        Ok(Self {
            target,
            others,
            assignments: &[],
            filter: selection.as_ref(),
            returning: returning.as_deref(),
        })
    }
}
