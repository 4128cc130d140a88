//! The operators of `citext` and `hstore`, in text that is given as it was written.
//!
//! They are in their extension's schema. A dump is restored with an empty search path, so PostgreSQL would compare a
//! `citext` as text unless each operator names that schema.

use sqlparser::ast::{self, BinaryOperator, Expr, InTarget, UnaryOperator};
use syntax::walk::{Edit, Met, Walk};
use values::{Type, Typmod};

use super::{Speller, Style, bare_name};
use crate::{bind::Binder, catalog::ViewSource};

/// Its subject, its first operator, and what that compares the subject with.
fn comparison(expr: &Expr) -> Option<(&Expr, String, Option<&Expr>)> {
    Some(match expr {
        Expr::BinaryOp { left, op, right }
        | Expr::AnyOp { left, compare_op: op, right, .. }
        | Expr::AllOp { left, compare_op: op, right } => (left, bare_name(op), Some(right)),
        Expr::Like { expr, pattern, escape_char: None, .. } => (expr, "~~".into(), Some(pattern)),
        Expr::Between { expr, low, .. } => (expr, ">=".into(), Some(low)),
        Expr::In { expr, target: InTarget::List(list), .. } => (expr, "=".into(), list.first()),
        Expr::In { expr, target: InTarget::Subquery(query), .. } => (expr, "=".into(), first_output(query)),
        _ => return None,
    })
}

fn first_output(query: &ast::Query) -> Option<&Expr> {
    match query.body.as_select()?.projection.first()? {
        ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

pub fn qualify_operators(style: Style, query: &mut ast::Query, sources: &[ViewSource]) {
    let has_operators = |it: &&crate::sqlite::context::Context| {
        ["citext", "hstore"].iter().any(|name| it.catalog.extension(name).is_some())
    };
    let Some(context) = style.names.filter(has_operators) else { return };
    let mut binder = Binder::for_definition(&context.catalog, true);
    (binder.view_sources, binder.types_by_address) = (sources, Some(Default::default()));
    let (Ok(_), Some(types)) = (binder.subquery(query), binder.types_by_address) else { return };
    let type_of = |expr: &Expr| types.get(&std::ptr::from_ref(expr).addr()).copied();
    let taken_by = |expr: &Expr, (left, name, right): (&Expr, String, Option<&Expr>)| {
        let (left, is_quantified) = (type_of(left)?, matches!(expr, Expr::AnyOp { .. } | Expr::AllOp { .. }));
        let right = right.and_then(|it| {
            type_of(it).or_else(|| match it {
                Expr::Subquery(query) => type_of(first_output(query)?),
                _ => None,
            })
        });
        let right = right.map_or(Type::Unknown, |ty| ty.element().filter(|_| is_quantified).unwrap_or(ty));
        let [taken @ (Type::Citext | Type::Hstore), ..] = Speller::signature(left, &name, right)? else {
            return None;
        };
        let qualified =
            Speller { style, columns: &|_| None, scope: None, depth: 0 }.type_name(taken, Typmod::NONE);
        qualified.contains('.').then_some(qualified)
    };
    // A change moves the parts of the tree, so they are looked up first, in the order in which they will be met.
    let mut taken = Vec::new();
    query.has(|part| {
        if let Met::ExprEnd(expr) = part {
            let upper = match expr {
                Expr::Between { expr: left, high, .. } => taken_by(expr, (left, "<=".into(), Some(high))),
                _ => None,
            };
            taken.push([comparison(expr).and_then(|it| taken_by(expr, it)), upper]);
        }
        false
    });
    let mut taken = taken.into_iter();
    query.edit(|part| {
        if let Edit::ExprEnd(expr) = part
            && let Some(types) = taken.next().filter(|it| it.iter().any(Option::is_some))
        {
            let written = std::mem::replace(expr, Expr::value(ast::Value::Null));
            *expr = Expr::Nested(qualified(written, &types).into());
        }
    });
}

/// `first` and `upper` are the qualified names of the types that its operators take, where those are an extension's.
fn qualified(written: Expr, [first, upper]: &[Option<String>; 2]) -> Expr {
    let operator_of = |ty: &Option<String>, name: &str| {
        let schema = ty.as_ref().and_then(|it| it.rsplit_once('.')).map_or("pg_catalog", |it| it.0);
        BinaryOperator::PGCustomBinaryOperator(vec![schema.into(), name.into()])
    };
    let operator = |name: &str| operator_of(first, name);
    let nested = |expr: Box<Expr>| Box::new(Expr::Nested(expr));
    let infix = |left, op, right| Expr::BinaryOp { left: nested(left), op, right: nested(right) };
    let any = |left, name: &str, right| Expr::AnyOp {
        left: nested(left),
        compare_op: operator(name),
        right,
        is_some: false,
    };
    let not_if = |negated, test: Expr| match negated {
        true => Expr::UnaryOp { op: UnaryOperator::Not, expr: nested(test.into()) },
        false => test,
    };
    match written {
        Expr::BinaryOp { left, op, right } => infix(left, operator(&bare_name(&op)), right),
        Expr::AnyOp { left, compare_op, right, .. } => any(left, &bare_name(&compare_op), right),
        Expr::AllOp { left, compare_op, right } => {
            Expr::AllOp { left: nested(left), compare_op: operator(&bare_name(&compare_op)), right }
        }
        Expr::Like { negated, expr, pattern, .. } => not_if(negated, infix(expr, operator("~~"), pattern)),
        Expr::Between { expr, negated, low, high } => {
            account::charge(expr.to_string().len());
            let [above, below] = [(operator(">="), low), (operator_of(upper, "<="), high)]
                .map(|(op, end)| infix(expr.clone(), op, end));
            not_if(negated, infix(above.into(), BinaryOperator::And, below.into()))
        }
        Expr::In { expr, target: InTarget::Subquery(query), negated, .. } => {
            not_if(negated, any(expr, "=", Expr::Subquery(query).into()))
        }
        Expr::In { expr, target: InTarget::List(ref list), negated, .. }
            if let members = Vec::from_iter(list.iter().map(Expr::to_string)).join(", ")
                && let Some(ty) = first
                && let Ok(array) = crate::syntax::expression(&format!("ARRAY[{members}]::{ty}[]")) =>
        {
            not_if(negated, any(expr, "=", array.into()))
        }
        other => other,
    }
}
