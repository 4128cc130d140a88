//! The operators of `citext` and `hstore`, in text that is given as it was written.
//!
//! They are in their extension's schema. A dump is restored with an empty search path, so PostgreSQL would compare a
//! `citext` as text unless each operator names that schema. A comparison of rows has one operator for members of several types,
//! so its `citext` members are put in lower case instead.

use std::collections::BTreeSet;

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
    let types_in =
        |row: &Expr| Vec::from_iter(members(row).into_iter().map(|it| type_of(it).unwrap_or(Type::Unknown)));
    let outputs = |query: &ast::Query| {
        binder.outputs_by_address.get(&std::ptr::from_ref(query).addr()).cloned().unwrap_or_default()
    };
    let caseless_in = |expr: &Expr| {
        let own = comparison(expr).map(|it| types_in(it.0)).filter(|it| it.len() > 1)?;
        let others = match expr {
            Expr::BinaryOp { right, .. } => vec![types_in(right)],
            Expr::Between { low, high, .. } => vec![types_in(low), types_in(high)],
            Expr::In { target: InTarget::List(list), .. } => list.iter().map(types_in).collect(),
            Expr::In { target: InTarget::Subquery(query), .. } => vec![outputs(query)],
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if let Expr::Subquery(query) = &**right => {
                vec![outputs(query)]
            }
            _ => return None,
        };
        let is_caseless =
            |(&own, other)| matches!(Speller::signature(own, "=", other), Some([Type::Citext, ..]));
        let all =
            Vec::from_iter(others.into_iter().map(|it| Vec::from_iter(own.iter().zip(it).map(is_caseless))));
        all.iter().any(|it| it.contains(&true)).then_some(all)
    };
    // A change moves the parts of the tree, so they are looked up first, in the order in which they will be met.
    let mut taken = Vec::new();
    query.has(|part| {
        if let Met::ExprEnd(expr) = part {
            let upper = match expr {
                Expr::Between { expr: left, high, .. } => taken_by(expr, (left, "<=".into(), Some(high))),
                _ => None,
            };
            taken.push(([comparison(expr).and_then(|it| taken_by(expr, it)), upper], caseless_in(expr)));
        }
        false
    });
    let mut taken = taken.into_iter();
    query.edit(|part| {
        if let Edit::ExprEnd(expr) = part
            && let Some((types, caseless)) = taken.next()
        {
            if let Some(lowered) = caseless.and_then(|it| in_lower_case(expr, &it)) {
                *expr = lowered;
            } else if types.iter().any(Option::is_some) {
                let written = std::mem::replace(expr, Expr::value(ast::Value::Null));
                *expr = Expr::Nested(qualified(written, &types).into());
            }
        }
    });
}

/// None, unless it is a row constructor.
fn members(row: &Expr) -> Vec<&Expr> {
    match syntax::unparenthesized(row) {
        Expr::Tuple(members) => members.iter().collect(),
        Expr::Function(call) => crate::bind::arguments_of("row", call).ok().flatten().unwrap_or_default(),
        _ => Vec::new(),
    }
}

/// For a comparison of rows. `caseless` says which members are compared as `citext`, for each row that its subject meets.
fn in_lower_case(written: &Expr, caseless: &[Vec<bool>]) -> Option<Expr> {
    let list = |members: Vec<String>, caseless: &[bool]| {
        let spelt = |(member, &is_caseless)| {
            if is_caseless { format!("pg_catalog.lower(({member})::text)") } else { member }
        };
        Vec::from_iter(members.into_iter().zip(caseless).map(spelt)).join(", ")
    };
    let row = |row: &Expr, caseless: &[bool]| match caseless {
        [] => row.to_string(),
        _ => format!("({})", list(members(row).iter().map(ToString::to_string).collect(), caseless)),
    };
    let rows = |query: &dyn std::fmt::Display| {
        let names = Vec::from_iter((1..=caseless[0].len()).map(|number| format!("column{number}")));
        format!(
            "(SELECT {} FROM ({query}) AS compared ({}))",
            list(names.clone(), &caseless[0]),
            names.join(", ")
        )
    };
    let subject = comparison(written)?.0;
    let with = |operator: &str, other, at: usize| {
        format!("{} {operator} {}", row(subject, &caseless[at]), row(other, &caseless[at]))
    };
    let own = row(subject, &caseless[0]);
    let (test, negated) = match written {
        Expr::BinaryOp { op, right, .. } => (with(&bare_name(op), right, 0), false),
        Expr::Between { low, high, negated, .. } => {
            (with(">=", low, 0) + " AND " + &with("<=", high, 1), *negated)
        }
        Expr::In { target: InTarget::List(others), negated, .. } => {
            let test = |kind: &Vec<bool>| {
                let alike = others.iter().zip(caseless).filter(|it| it.1 == kind).map(|it| row(it.0, kind));
                format!("{} IN ({})", row(subject, kind), Vec::from_iter(alike).join(", "))
            };
            (Vec::from_iter(BTreeSet::from_iter(caseless).into_iter().map(test)).join(" OR "), *negated)
        }
        Expr::In { target: InTarget::Subquery(query), negated, .. } => {
            (format!("{own} IN {}", rows(query)), *negated)
        }
        Expr::AnyOp { compare_op, right, .. } | Expr::AllOp { compare_op, right, .. }
            if let Expr::Subquery(query) = &**right =>
        {
            let quantifier = if let Expr::AnyOp { .. } = written { "ANY" } else { "ALL" };
            (format!("{own} {} {quantifier} {}", bare_name(compare_op), rows(query)), false)
        }
        _ => return None,
    };
    account::charge(test.len());
    crate::syntax::expression(&if negated { format!("(NOT ({test}))") } else { format!("({test})") }).ok()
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
