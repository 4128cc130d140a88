//! The names of columns in an expression over one table's row, and how to rewrite them.

use sqlparser::ast::{
    self, AccessExpr, Expr, FunctionArg, FunctionArguments, Ident, Query, SelectItem, SetExpr,
};

use crate::walk::{Edit, Walk};

/// Takes the qualifier off each column, and perhaps gives one of them a new name.
pub fn respell(tree: &mut Expr, renamed: Option<(&str, &Ident)>) {
    let mut respeller = Respeller { renamed, not_columns: Vec::new() };
    tree.edit(|part| {
        if let Edit::Expr(expr) = part {
            respeller.respell(expr)
        }
    });
}

struct Respeller<'a> {
    renamed: Option<(&'a str, &'a Ident)>,
    /// The names of fields and of arguments that are yet to be visited. The parser takes them for expressions.
    not_columns: Vec<*const Expr>,
}

impl Respeller<'_> {
    fn respell(&mut self, expr: &mut Expr) {
        if self.not_columns.pop_if(|next| std::ptr::eq(*next, expr)).is_some() {
            return;
        }
        if let Expr::CompoundIdentifier(parts) = expr
            && let Some(column) = parts.pop()
        {
            *expr = Expr::Identifier(column);
        }
        match expr {
            Expr::Identifier(name) => {
                if let Some((_, new)) = self.renamed.filter(|(old, _)| crate::name(name) == *old) {
                    name.clone_from(new);
                }
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                while let (Expr::Identifier(_), [AccessExpr::Dot(column), _, ..]) =
                    (&**root, &access_chain[..])
                {
                    **root = column.clone();
                    access_chain.remove(0);
                }
                for step in access_chain.iter().rev() {
                    if let AccessExpr::Dot(field) = step {
                        self.not_columns.push(field);
                    }
                }
            }
            Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) => {
                for argument in list.args.iter().rev() {
                    if let FunctionArg::ExprNamed { name, arg: _, operator: _ } = argument {
                        self.not_columns.push(name);
                    }
                }
            }
            _ => {}
        }
    }
}

/// Renames a column wherever `is_it` says that it is meant. An output that had its old name keeps that.
pub fn rename_in_query(query: &mut Query, old: &str, new: &Ident, is_it: impl Fn(&Ident) -> bool) {
    fn last_name(expr: &mut Expr) -> Option<&mut Ident> {
        match expr {
            Expr::Identifier(name) => Some(name),
            Expr::CompoundIdentifier(parts) => parts.last_mut(),
            Expr::Nested(inner) | Expr::Cast { expr: inner, kind: _, data_type: _, format: _ } => {
                last_name(inner)
            }
            _ => None,
        }
    }
    query.edit(|part| match part {
        Edit::Query(query) => {
            for item in outputs(&mut query.body) {
                if let SelectItem::UnnamedExpr(expr) = item
                    && last_name(expr).is_some_and(|name| is_it(name))
                {
                    *item =
                        SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', old) };
                }
            }
        }
        Edit::ExprEnd(expr) => {
            last_name(expr).filter(|name| is_it(name)).into_iter().for_each(|name| *name = new.clone())
        }
        _ => {}
    });
}

/// The select lists of a query's own terms.
fn outputs(body: &mut SetExpr) -> Vec<&mut SelectItem> {
    let (mut items, mut pending) = (Vec::new(), vec![body]);
    while let Some(body) = pending.pop() {
        match body {
            SetExpr::Select(select) => items.extend(&mut select.projection),
            SetExpr::SetOperation { left, right, op: _, set_quantifier: _ } => {
                pending.extend([&mut **left, right])
            }
            _ => {}
        }
    }
    items
}
