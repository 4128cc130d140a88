//! A view's query that we cannot spell as PostgreSQL does, in its author's words. It is changed just enough that
//! creating a view from it now, with the reader's search path, gives the same view. A dump relies on that.

use sqlparser::ast::{self, Ident, SelectItem, SetExpr, TableFactor};
use syntax::walk::{Edit, Met, Walk};
use values::{Result, SqlError, quote_identifier as quote};

use crate::{
    bind::Binder,
    catalog::{Catalog, Column, Name, Table, View, ViewSource},
    syntax,
    system::describe::Describer,
};

pub fn view_as_written(describer: Describer, view: &View) -> Result<String> {
    let (mut query, names) = query_as_written(describer, view)?;
    if view.columns.is_empty()
        || view.columns.iter().map(|column| &column.name).eq(&names)
        || label(&mut query, view)
    {
        return Ok(format!(" {query};"));
    }
    let columns: Vec<_> = view.columns.iter().map(|column| quote(&column.name)).collect();
    Ok(format!(" SELECT * FROM ({query}) {}({});", quote(&view.name), columns.join(", ")))
}

/// The WHERE of a policy's stored query. It has no place for an alias, so it must call its table by today's name.
pub fn policy_as_written(describer: Describer, table: &Table, stored: &View) -> Result<String> {
    let SetExpr::Select(select) = *query_as_written(describer, stored)?.0.body else {
        return Err(refusal(stored));
    };
    let (Some(entry), Some(mut condition)) = (select.from.first(), select.selection) else {
        return Err(refusal(stored));
    };
    let Some(old) = known_as(&entry.relation).filter(|old| *old != table.name) else {
        return Ok(condition.to_string());
    };
    let has_entry = |name: &String| {
        condition.has(|part| matches!(part, Met::Factor(it) if known_as(it).as_ref() == Some(name)))
    };
    if has_entry(&old)
        || has_entry(&table.name)
        || condition
            .has(|part| matches!(part, Met::Expr(ast::Expr::Identifier(it)) if syntax::name(it) == old))
    {
        return Ok(format!("(SELECT {condition} FROM (SELECT {}.*) {})", quote(&table.name), quote(&old)));
    }
    condition.edit(|part| {
        if let Edit::Expr(ast::Expr::CompoundIdentifier(parts)) = part
            && let [.., own, column] = &parts[..]
            && syntax::name(own) == old
        {
            *parts = vec![Ident::with_quote('"', &table.name), column.clone()];
        }
    });
    Ok(condition.to_string())
}

fn known_as(factor: &TableFactor) -> Option<String> {
    super::from::written(factor)
        .map(|(name, alias)| alias.map_or(name.name, |alias| syntax::name(&alias.name)))
}

/// With the names of its outputs.
fn query_as_written(describer: Describer, view: &View) -> Result<(Box<ast::Query>, Vec<String>)> {
    let catalog = &describer.context.catalog;
    let mut query = syntax::query(&view.query)?;
    let bind = |query: &ast::Query, sources: &[ViewSource]| -> Result<_> {
        let mut binder = Binder::for_definition(catalog, true);
        binder.view_sources = sources;
        let names: Vec<_> = binder.subquery(query)?.outputs.into_iter().map(|field| field.name).collect();
        Ok((names, binder.used))
    };
    if let (None, SetExpr::Select(select)) = (&query.with, &mut *query.body) {
        spell_out_stars(select, catalog, view);
    }
    let (names, used) = bind(&query, &view.sources)?;
    let whole: Vec<_> =
        view.sources.iter().map(|source| ViewSource { width: usize::MAX, ..source.clone() }).collect();
    // Columns that its tables have gained since would be taken in by a `*`, or capture a name.
    let narrows = !bind(&query, &whole).is_ok_and(|(_, now)| now == used);

    super::qualify_operators(describer.style(), &mut query, &view.sources);
    describer.rename_for_client(&mut query);
    let mut renamer = Renamer { describer, view, narrows, common_tables: Vec::new() };
    query.try_edit(|part| renamer.edit(part))?;
    Ok((query, names))
}

/// For those that stand for one table's columns. A subquery in its place would have no primary key, and could not be written.
fn spell_out_stars(select: &mut ast::Select, catalog: &Catalog, view: &View) {
    let mut factors = Vec::new();
    select.from.iter().for_each(|entry| super::from::leaves(entry, &mut factors));
    let columns_of = |item: &SelectItem| {
        let factor = match (item, &factors[..]) {
            (SelectItem::Wildcard(_), [only]) => only,
            (SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(name), _), _) => {
                let name = syntax::object_name(name).ok().filter(|name| name.schema.is_none())?;
                factors.iter().find(|it| known_as(it).as_ref() == Some(&name.name))?
            }
            _ => return None,
        };
        let TableFactor::Table { name, alias, args: None, .. } = factor else { return None };
        let name = syntax::object_name(name).ok().filter(|_| alias.iter().all(|it| it.columns.is_empty()))?;
        let (source, table) = (view.sources.iter().find(|source| source.written == name)?, known_as(factor)?);
        let columns =
            catalog.find_id(source.relation)?.columns().iter().take(source.width).filter(|it| !it.dropped);
        let parts = columns.map(|column| [&table, &column.name].map(|it| Ident::with_quote('"', it)).into());
        Some(Vec::from_iter(parts.map(|parts| SelectItem::UnnamedExpr(ast::Expr::CompoundIdentifier(parts)))))
    };
    select.projection =
        select.projection.iter().flat_map(|it| columns_of(it).unwrap_or_else(|| vec![it.clone()])).collect();
}

/// Gives its outputs the view's names, unless another clause may use those that they have. Says whether it has.
fn label(query: &mut ast::Query, view: &View) -> bool {
    let SetExpr::Select(select) = &mut *query.body else { return false };
    let has_keys = query.order_by.is_some()
        || select.distinct.is_some()
        || !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
    let labelled = |(item, column): (&SelectItem, &Column)| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } if !has_keys => {
            Some(SelectItem::ExprWithAlias {
                expr: expr.clone(),
                alias: Ident::with_quote('"', &column.name),
            })
        }
        _ => None,
    };
    let items: Option<Vec<_>> = select.projection.iter().zip(&view.columns).map(labelled).collect();
    items.filter(|items| items.len() == view.columns.len()).map(|items| select.projection = items).is_some()
}

fn refusal(view: &View) -> SqlError {
    let what = format_args!("spelling view \"{}\"", view.name);
    SqlError::unsupported(what, "The detail has its query as it was written.").with_detail(&view.query)
}

struct Renamer<'a> {
    describer: Describer<'a>,
    view: &'a View,
    narrows: bool,
    /// All that have been met, whether they are in scope or not.
    common_tables: Vec<String>,
}

impl Renamer<'_> {
    fn edit(&mut self, part: Edit) -> Result<()> {
        let is_shared = |table: &Ident| {
            self.view.sources.iter().filter(|it| it.written.name == syntax::name(table)).count() > 1
        };
        match part {
            Edit::Query(query) => {
                let members = query.with.iter().flat_map(|with| &with.cte_tables);
                self.common_tables.extend(members.map(|member| syntax::name(&member.alias.name)));
                spell_out(&mut query.body)?;
            }
            Edit::FactorEnd(factor) => self.rename(factor)?,
            // A column's schema may have changed. It is needed only to tell two relations of one name apart.
            Edit::Expr(ast::Expr::CompoundIdentifier(parts)) if parts.len() == 3 && !is_shared(&parts[1]) => {
                parts.remove(0);
            }
            _ => {}
        }
        Ok(())
    }

    fn rename(&self, factor: &mut TableFactor) -> Result<()> {
        let TableFactor::Table { name, alias, args: None, .. } = factor else { return Ok(()) };
        let (context, written) = (self.describer.context, syntax::object_name(name)?);
        let Some(source) = self.view.sources.iter().find(|source| source.written == written) else {
            return Ok(());
        };
        if written.schema.is_none() && self.common_tables.contains(&written.name) {
            return Err(refusal(self.view));
        }
        let relation = context.catalog.find_id(source.relation).ok_or_else(|| refusal(self.view))?;
        let mut text = match self.common_tables.iter().any(|name| name == relation.name()) {
            true => context.qualified_name(relation.schema(), relation.name()),
            false => context.visible_name(relation),
        };
        let narrows = self.narrows && source.width < relation.columns().len();
        if narrows {
            let columns = relation.columns()[..source.width].iter().filter(|column| !column.dropped);
            text = format!(
                "(SELECT {} FROM {text})",
                Vec::from_iter(columns.map(|it| quote(&it.name))).join(", ")
            );
        }
        match alias {
            Some(alias) => text += &format!(" {alias}"),
            None if narrows || relation.name() != written.name => {
                text += &format!(" {}", Name::plain(written.name).quoted())
            }
            None => {}
        }
        *factor = syntax::parse(&text, |parser| parser.parse_table_factor())?;
        Ok(())
    }
}

/// `TABLE t` has no FROM whose name could be changed, so it becomes a SELECT.
fn spell_out(body: &mut SetExpr) -> Result<()> {
    match body {
        SetExpr::Table(_) => {
            *body = *syntax::query(&body.to_string().replacen("TABLE", "SELECT * FROM", 1))?.body
        }
        SetExpr::SetOperation { left, right, op: _, set_quantifier: _ } => {
            spell_out(left).and(spell_out(right))?
        }
        _ => {}
    }
    Ok(())
}
