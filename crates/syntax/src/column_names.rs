//! The names of columns in an expression over one table's row, and how to rewrite them.

use sqlparser::ast::{self, AccessExpr, Expr, FunctionArg, FunctionArguments, Ident};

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
