//! Which columns of a view can be written through, as far as its words tell. That is all that the catalogs need.

use sqlparser::ast::{self, Expr, GroupByExpr, SelectItem, SetExpr, TableFactor};
use syntax::walk::{Met, Walk};

use crate::{
    catalog::{Catalog, Relation, View},
    syntax,
};

pub fn is_writable(catalog: &Catalog, relation: Relation) -> bool {
    match relation {
        Relation::Table(table) => table.query.is_none(),
        Relation::View(_) => !columns(catalog, relation).is_empty(),
        Relation::Index(..) | Relation::Sequence(_) => false,
    }
}

/// The names of a relation's columns that can be assigned to.
pub fn columns<'a>(catalog: &Catalog, relation: Relation<'a>) -> Vec<&'a str> {
    // No query can read through more views than this, though replacing them can pile up any number.
    const MAX_VIEWS: usize = 64;
    columns_within(catalog, relation, MAX_VIEWS)
}

fn columns_within<'a>(catalog: &Catalog, relation: Relation<'a>, views: usize) -> Vec<&'a str> {
    let names = relation.columns().iter().filter(|column| !column.dropped).map(|column| &*column.name);
    match relation {
        Relation::View(view) => {
            let outputs =
                views.checked_sub(1).and_then(|views| outputs(catalog, view, views)).unwrap_or_default();
            names.zip(outputs).filter_map(|(name, is_updatable)| is_updatable.then_some(name)).collect()
        }
        _ => names.collect(),
    }
}

/// For each output, whether it is an updatable column of what the view reads. `None` unless each of the view's
/// rows is one row of one relation.
fn outputs(catalog: &Catalog, view: &View, views: usize) -> Option<Vec<bool>> {
    let query = syntax::query(&view.query).ok()?;
    let SetExpr::Select(select) = &*query.body else { return None };
    let [ast::TableWithJoins { relation: TableFactor::Table { name, alias, args: None, .. }, joins }] =
        &select.from[..]
    else {
        return None;
    };
    let merges_rows = select.distinct.is_some()
        || select.having.is_some()
        || !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    let is_limited = query.limit_clause.is_some() || query.fetch.is_some();
    if merges_rows
        || is_limited
        || query.with.is_some()
        || !joins.is_empty()
        || select.projection.iter().any(|it| spans_rows(catalog, it))
    {
        return None;
    }
    let name = syntax::object_name(name).ok()?;
    let source = view.sources.iter().find(|source| source.written == name)?;
    let base = catalog.find_id(source.relation)?;
    let (updatable, width) = (columns_within(catalog, base, views), source.width);
    let mut aliases = alias.iter().flat_map(|alias| &alias.columns).map(|column| syntax::name(&column.name));
    let visible = base.columns().iter().take(width).filter(|column| !column.dropped);
    let visible: Vec<_> = visible
        .map(|own| (aliases.next().unwrap_or(own.name.clone()), updatable.contains(&&*own.name)))
        .collect();
    let mut outputs = Vec::new();
    for item in &select.projection {
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
            outputs.extend(visible.iter().map(|(_, is_updatable)| is_updatable));
            continue;
        };
        let name = match syntax::unparenthesized(expr) {
            Expr::Identifier(name) => Some(name),
            Expr::CompoundIdentifier(parts) => parts.last(),
            _ => None,
        };
        outputs.push(name.is_some_and(|name| visible.contains(&(syntax::name(name), true))));
    }
    Some(outputs)
}

/// Whether an output calls an aggregate, a window function or one that returns a set, outside any subquery.
pub fn spans_rows(catalog: &Catalog, item: &impl Walk) -> bool {
    let mut subqueries = 0;
    item.has(|part| {
        subqueries += i32::from(matches!(part, Met::Query(_))) - i32::from(matches!(part, Met::QueryEnd(_)));
        let (Met::Expr(Expr::Function(call)), 0) = (part, subqueries) else { return false };
        let name = syntax::qualified(&call.name).map(|(_, name)| name).unwrap_or_default();
        let is_aggregate = values::is_aggregate(&name) || !call.within_group.is_empty();
        // A function may have an extension's name, or one that became a built-in's after it was defined.
        let is_own = || catalog.objects().any(|it| it.name == name && it.as_function().is_some());
        call.over.is_some() || (is_aggregate || values::is_set_function(&name)) && !is_own()
    })
}
