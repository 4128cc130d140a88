//! What the names in a tree stand for, as far as the grammar tells.
//!
//! A plain [walk](crate::walk) misleads on this. It takes a member of WITH for a relation, and the name of a field or of an argument
//! for an expression. And it never meets the `t` of `TABLE t`, or of `f(t.*)`.

use std::borrow::Cow;

use sqlparser::ast::{
    self, AccessExpr, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, Statement, TableFactor,
};

use crate::{
    clauses::{Change, Insert, Named},
    grammar,
    walk::{Edit, Met, Walk},
};

/// A name that the catalog must find: that of a table, a view or a sequence.
pub struct Table {
    /// The first part of the name, with its place in the text.
    pub start: Ident,
    pub is_written: bool,
}

/// A query that the walk is inside.
struct Level {
    members: Vec<String>,
    is_recursive: bool,
    /// Its body is a query in brackets.
    has_brackets: bool,
    /// How many of the queries directly inside it have ended. Those of its members come first.
    ended: usize,
}

impl Level {
    fn shows(&self, name: &str) -> bool {
        let count = if self.is_recursive { usize::MAX } else { self.ended };
        account::charge(self.members.len() / 8);
        self.members.iter().take(count).any(|member| member == name)
    }
}

#[derive(Default)]
struct Tables {
    levels: Vec<Level>,
    found: Vec<Table>,
    /// The targets that the walk has yet to pass.
    targets: Vec<*const TableFactor>,
}

impl Tables {
    fn add(&mut self, start: &Ident, is_qualified: bool, is_written: bool) {
        let name = crate::name(start);
        if is_qualified || is_written || !self.levels.iter().any(|level| level.shows(&name)) {
            self.found.push(Table { start: start.clone(), is_written });
        }
    }

    fn add_name(&mut self, name: &ObjectName, is_written: bool) {
        if let Some(start) = name.0[0].as_ident() {
            self.add(start, name.0.len() > 1, is_written);
        }
    }

    fn write(&mut self, statement: &Statement) {
        let target = match statement {
            Statement::Insert(insert) => {
                return Insert::of(insert).iter().for_each(|it| self.add_name(it.table, true));
            }
            Statement::Update(update) => Change::of_update(update).ok().map(|it| &it.target.relation),
            Statement::Delete(delete) => Change::of_delete(delete).ok().map(|it| &it.target.relation),
            Statement::Merge(merge) => Some(&merge.table),
            _ => None,
        };
        self.targets.extend(target.map(std::ptr::from_ref));
    }

    fn meet(&mut self, part: Met) {
        match part {
            Met::Query(query) => {
                let members = query.with.iter().flat_map(|it| &it.cte_tables);
                self.levels.push(Level {
                    members: members.map(|it| crate::name(&it.alias.name)).collect(),
                    is_recursive: query.with.as_ref().is_some_and(|it| it.recursive),
                    has_brackets: matches!(*query.body, SetExpr::Query(_)),
                    ended: 0,
                });
                if let SetExpr::Insert(it) | SetExpr::Update(it) | SetExpr::Delete(it) | SetExpr::Merge(it) =
                    &*query.body
                {
                    self.write(it);
                }
            }
            Met::QueryEnd(query) => {
                for arm in arms(&query.body) {
                    if let SetExpr::Table(table) = arm
                        && let Some(start) = table.schema_name.as_ref().or(table.table_name.as_ref())
                    {
                        self.add(start, table.schema_name.is_some(), false);
                    }
                }
                let (Some(inner), Some(outer)) = (self.levels.pop(), self.levels.last_mut()) else { return };
                // The clauses after a query's brackets are its own, and see its members.
                if outer.has_brackets && outer.ended == outer.members.len() {
                    outer.members.extend(inner.members);
                    (outer.has_brackets, outer.is_recursive) = (false, true);
                }
                outer.ended += 1;
            }
            Met::Factor(factor) => {
                let is_written = self.targets.pop_if(|it| std::ptr::eq(*it, factor)).is_some();
                let name = match factor {
                    TableFactor::Table { name, args: None, .. } => name,
                    _ => return,
                };
                if grammar::check_not_a_value(name).is_ok() {
                    self.add_name(name, is_written);
                }
            }
            _ => {}
        }
    }
}

/// The terms of a set operation, or else the body itself.
pub fn arms(body: &SetExpr) -> Vec<&SetExpr> {
    let (mut arms, mut pending) = (Vec::new(), vec![body]);
    while let Some(body) = pending.pop() {
        match body {
            SetExpr::SetOperation { left, right, .. } => pending.extend([&**right, left]),
            arm => arms.push(arm),
        }
    }
    arms
}

/// Those of a query or a write, in the order of its text.
pub fn tables(statement: &Statement) -> Vec<Table> {
    let mut tables = Tables::default();
    tables.write(statement);
    statement.has(|part| {
        tables.meet(part);
        false
    });
    tables.found.sort_by_key(|table| table.start.span.start);
    tables.found
}

/// A place that reads a relation's columns by a name.
pub struct Reference<'t> {
    pub path: Cow<'t, [Ident]>,
    /// It is followed by `.*`, so it is a relation's. Otherwise it is a column's, or a relation's if no column has it.
    pub is_starred: bool,
    /// The expression that is this name and no more, if there is one.
    pub expr: Option<&'t Expr>,
}

/// The expressions of a tree that are no values, and that the walk has yet to pass.
#[derive(Default)]
struct Labels(Vec<*const Expr>);

impl Labels {
    /// Must hear of each expression before those inside it.
    fn is_label(&mut self, expr: &Expr) -> bool {
        if let Some(at) = self.0.iter().rposition(|&it| std::ptr::eq(it, expr)) {
            account::charge((self.0.len() - at) / 8);
            self.0.remove(at);
            return true;
        }
        false
    }

    fn note(&mut self, expr: &Expr) {
        match expr {
            Expr::CompoundFieldAccess { root, access_chain } => {
                for step in access_chain.iter().rev() {
                    if let AccessExpr::Dot(field @ Expr::Identifier(_)) = step {
                        self.0.push(field);
                    }
                }
                self.0.extend(subscripted(expr).map(|_| std::ptr::from_ref(&**root)));
            }
            Expr::Function(call) => self.note_arguments(arguments(call)),
            _ => {}
        }
    }

    fn note_arguments(&mut self, list: &[FunctionArg]) {
        for argument in list.iter().rev() {
            if let FunctionArg::ExprNamed { name, .. } = argument {
                self.0.push(name);
            }
        }
    }
}

fn arguments(call: &ast::Function) -> &[FunctionArg] {
    if let FunctionArguments::List(list) = &call.args { &list.args } else { &[] }
}

/// The `t.a` of `t.a[1]`, which the parser takes for a field of `t`.
fn subscripted(expr: &Expr) -> Option<Vec<Ident>> {
    let Expr::CompoundFieldAccess { root, access_chain } = expr else { return None };
    let Expr::Identifier(first) = &**root else { return None };
    let rest = access_chain.iter().map_while(|step| match step {
        AccessExpr::Dot(Expr::Identifier(name)) => Some(name),
        _ => None,
    });
    Some(Vec::from_iter([first].into_iter().chain(rest).cloned())).filter(|path| path.len() > 1)
}

fn starred_argument(argument: &FunctionArg) -> Option<&ObjectName> {
    let (FunctionArg::Unnamed(arg) | FunctionArg::Named { arg, .. } | FunctionArg::ExprNamed { arg, .. }) =
        argument;
    if let FunctionArgExpr::QualifiedWildcard(name) = arg { Some(name) } else { None }
}

fn starred_output(item: &SelectItem) -> Option<&ObjectName> {
    match item {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => Some(name),
        _ => None,
    }
}

/// What follows RETURNING.
fn returned(statement: &Statement) -> &[SelectItem] {
    let list = match statement {
        Statement::Insert(insert) => &insert.returning,
        Statement::Update(update) => &update.returning,
        Statement::Delete(delete) => &delete.returning,
        _ => &None,
    };
    list.as_deref().unwrap_or_default()
}

fn outputs(body: &SetExpr) -> &[SelectItem] {
    match body {
        SetExpr::Select(select) => &select.projection,
        SetExpr::Insert(it) | SetExpr::Update(it) | SetExpr::Delete(it) => returned(it),
        _ => &[],
    }
}

fn visit_starred<'n>(names: impl Iterator<Item = &'n ObjectName>, visit: &mut dyn FnMut(Reference)) {
    for name in names {
        let path = name.0.iter().filter_map(|part| part.as_ident().cloned()).collect();
        visit(Reference { path, is_starred: true, expr: None });
    }
}

/// All in an expression or a query. A bare `*`, USING and NATURAL are left to whoever knows its FROM.
pub fn references(tree: &impl Walk, visit: &mut dyn FnMut(Reference)) {
    let mut labels = Labels::default();
    tree.has(|part| {
        match part {
            Met::Expr(expr) if !labels.is_label(expr) => {
                labels.note(expr);
                let mut named = |path, expr| visit(Reference { path, is_starred: false, expr });
                match expr {
                    Expr::Identifier(name) => named(std::slice::from_ref(name).into(), Some(expr)),
                    Expr::CompoundIdentifier(path) => named(path[..].into(), Some(expr)),
                    Expr::QualifiedWildcard(name, _) => visit_starred([name].into_iter(), visit),
                    Expr::Function(call) => {
                        visit_starred(arguments(call).iter().filter_map(starred_argument), visit)
                    }
                    _ => subscripted(expr).into_iter().for_each(|path| named(path.into(), None)),
                }
            }
            Met::Factor(factor) if let Ok(Named { arguments: Some(list), .. }) = Named::of(factor) => {
                labels.note_arguments(list);
                visit_starred(list.iter().filter_map(starred_argument), visit);
            }
            Met::Query(query) => visit_starred(
                arms(&query.body).into_iter().flat_map(outputs).filter_map(starred_output),
                visit,
            ),
            _ => {}
        }
        false
    });
}

pub fn any_reference(expr: &Expr, is_it: impl Fn(Reference) -> bool) -> bool {
    let mut is_found = false;
    references(expr, &mut |it| is_found |= is_it(it));
    is_found
}

/// As [`references`], for a whole statement.
pub fn all_references(statement: &Statement, visit: &mut dyn FnMut(Reference)) {
    visit_starred(returned(statement).iter().filter_map(starred_output), visit);
    references(statement, visit);
}

/// Hands over each part of an expression that is a value, before those inside it. By then `t.a[1]` has `t.a` for a part, and
/// `f(t.*)` has [`row_called`] `t`, so that whatever is read by a name is a part of its own. Only `ROW(t.*)` stays as it is.
pub fn edit_values(tree: &mut Expr, mut edit: impl FnMut(&mut Expr)) {
    let mut labels = Labels::default();
    tree.edit(|part| {
        if let Edit::Expr(expr) = part
            && !labels.is_label(expr)
        {
            edit(expr);
            single_out_names(expr);
            labels.note(expr);
        }
    });
}

/// `t.*` as one value. It is a qualified name that ends after its relation, which the parser never makes. A bare `t` would mean a column first.
pub fn row_called(relation: &Ident) -> Expr {
    Expr::CompoundIdentifier(vec![relation.clone()])
}

fn single_out_names(expr: &mut Expr) {
    match (subscripted(expr), expr) {
        (Some(path), Expr::CompoundFieldAccess { root, access_chain }) => {
            access_chain.drain(..path.len() - 1);
            **root = Expr::CompoundIdentifier(path);
        }
        (_, Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }))
            if !crate::local(name).is_ok_and(|name| name == "row") =>
        {
            for argument in &mut list.args {
                let (FunctionArg::Unnamed(arg)
                | FunctionArg::Named { arg, .. }
                | FunctionArg::ExprNamed { arg, .. }) = argument;
                if let FunctionArgExpr::QualifiedWildcard(name) = arg
                    && let [ast::ObjectNamePart::Identifier(row)] = &name.0[..]
                {
                    *arg = FunctionArgExpr::Expr(row_called(row));
                }
            }
        }
        _ => {}
    }
}
