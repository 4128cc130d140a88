//! A view's query in PostgreSQL's spelling, if it is one SELECT over tables and views that are joined with ON.

use sqlparser::ast::{
    self, Distinct, Expr, GroupByExpr, Ident, JoinConstraint, JoinOperator, LimitClause, OrderByKind,
    OrderBySort, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableFactor,
};
use values::{Type, quote_identifier as quote};

use super::{Shape, Speller, Spelt, Style};
use crate::{
    catalog::{Column, View, ViewSource},
    sqlite::context::Context,
    syntax,
};

/// A table or view in FROM.
struct Source<'a> {
    alias: String,
    text: String,
    columns: Vec<&'a Column>,
}

impl Source<'_> {
    fn spell(&self, column: &Column) -> Spelt {
        Spelt::column(format!("{}.{}", quote(&self.alias), quote(&column.name)), column)
    }
}

fn source<'a>(context: &'a Context, view: &View, factor: &TableFactor) -> Option<Source<'a>> {
    let TableFactor::Table { name, alias, args: None, inheritance, .. } = factor else { return None };
    let name = syntax::object_name(name).ok()?;
    let &ViewSource { relation, width, .. } = view.sources.iter().find(|source| source.written == name)?;
    let relation = context.catalog.find_id(relation)?;
    // The query's columns may be qualified by a name that it no longer has.
    let name = Some(name.name).filter(|name| alias.is_some() || name == relation.name())?;
    let columns = relation.columns().iter().take(width).filter(|column| !column.dropped).collect();
    let only = if matches!(inheritance, Some(ast::TableInheritance::Only { .. })) { "ONLY " } else { "" };
    let text = format!("{only}{}", context.visible_name(relation));
    match alias.as_ref().map(|alias| (syntax::name(&alias.name), &alias.columns[..])) {
        None => Some(Source { alias: name, text, columns }),
        Some((alias, [])) => Some(Source { text: format!("{text} {}", quote(&alias)), alias, columns }),
        Some(_) => None,
    }
}

/// The first table and the joins of an entry of FROM. PostgreSQL brackets each join with all that is on its left.
fn unbracketed(mut entry: &ast::TableWithJoins) -> (&TableFactor, Vec<&ast::Join>) {
    let mut joins = Vec::from_iter(&entry.joins);
    while let TableFactor::NestedJoin { table_with_joins, alias: None } = &entry.relation {
        entry = table_with_joins;
        joins.splice(..0, &entry.joins);
    }
    (&entry.relation, joins)
}

pub fn view(context: &Context, pretty: bool, view: &View) -> Option<String> {
    let query = syntax::query(&view.query).ok()?;
    let SetExpr::Select(select) = &*query.body else { return None };
    if query.with.is_some()
        || query.fetch.is_some()
        || !query.locks.is_empty()
        || !select.named_window.is_empty()
    {
        return None;
    }
    let from: Vec<_> = select.from.iter().map(unbracketed).collect();
    let factors = from
        .iter()
        .flat_map(|(first, joins)| [*first].into_iter().chain(joins.iter().map(|join| &join.relation)));
    let sources = factors.map(|factor| source(context, view, factor)).collect::<Option<Vec<_>>>()?;
    // Relations of the same name in different schemas would need aliases made up for them.
    if (1..sources.len()).any(|at| sources[..at].iter().any(|earlier| earlier.alias == sources[at].alias)) {
        return None;
    }
    let columns = |parts: &[Ident]| {
        let (name, qualifier) = parts.split_last()?;
        let mut sources = sources
            .iter()
            .filter(|source| qualifier.last().is_none_or(|it| syntax::name(it) == source.alias));
        sources.find_map(|source| {
            Some(source.spell(source.columns.iter().find(|column| column.name == syntax::name(name))?))
        })
    };
    let mut speller = Speller {
        style: Style { pretty, env: &context.env, names: Some(context) },
        columns: &columns,
        depth: 0,
    };
    let outputs = speller.outputs(&select.projection, &sources)?;

    let named = |((value, own_name), column): (&(Spelt, bool), &Column)| {
        let is_named = *own_name && value.text.ends_with(&format!(".{}", quote(&column.name)));
        if is_named { value.text.clone() } else { format!("{} AS {}", value.text, quote(&column.name)) }
    };
    let distinct = match &select.distinct {
        None | Some(Distinct::All) => "",
        Some(Distinct::Distinct) => "DISTINCT ",
        Some(Distinct::On(_)) => return None,
    };
    let list: Vec<_> = outputs.iter().zip(&view.columns).map(named).collect();
    let mut text = format!(" SELECT {distinct}{}", list.join(",\n    "));
    text += &speller.from(&from, &sources)?;
    text += &speller.clause("\n  WHERE ", select.selection.as_ref())?;
    let GroupByExpr::Expressions(keys, _) = &select.group_by else { return None };
    for (at, key) in keys.iter().enumerate() {
        text += if at == 0 { "\n  GROUP BY " } else { ", " };
        text += &speller.key(key, &outputs, view, false)?;
    }
    text += &speller.clause("\n HAVING ", select.having.as_ref())?;
    text += &speller.order(query.order_by.as_ref(), &outputs, view)?;
    match &query.limit_clause {
        None => {}
        Some(LimitClause::LimitOffset { limit: Some(limit), offset: None, .. }) => {
            text += &format!(
                "\n LIMIT {}",
                speller.expression(limit).filter(|limit| limit.ty == Type::Int4)?.text
            );
        }
        Some(_) => return None,
    }
    // A CASE is indented by its place in the query.
    (!text.contains("\nCASE") && !list.is_empty()).then(|| text + ";")
}

/// Each output, and whether it is a plain column.
type Outputs = Vec<(Spelt, bool)>;

fn is_column(expr: &Expr) -> bool {
    matches!(syntax::unparenthesized(expr), Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

impl Speller<'_> {
    fn outputs(&mut self, items: &[SelectItem], sources: &[Source]) -> Option<Outputs> {
        let mut outputs = Vec::new();
        for item in items {
            let only = match item {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    outputs.push((self.resolved(expr)?, is_column(expr)));
                    continue;
                }
                SelectItem::Wildcard(_) => None,
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    Some(syntax::qualified(name).ok()?.1)
                }
                _ => return None,
            };
            for source in
                sources.iter().filter(|source| only.as_ref().is_none_or(|only| *only == source.alias))
            {
                outputs.extend(source.columns.iter().map(|column| (source.spell(column), true)));
            }
        }
        Some(outputs)
    }

    fn from(&mut self, entries: &[(&TableFactor, Vec<&ast::Join>)], sources: &[Source]) -> Option<String> {
        let (mut text, mut sources) = (String::new(), sources.iter());
        for (_, joins) in entries {
            let mut joined = sources.next()?.text.clone();
            for join in joins {
                use JoinOperator::*;
                let (kind, on) = match &join.join_operator {
                    Join(on) | Inner(on) => ("", on),
                    Left(on) | LeftOuter(on) => ("LEFT ", on),
                    Right(on) | RightOuter(on) => ("RIGHT ", on),
                    FullOuter(on) => ("FULL ", on),
                    _ => return None,
                };
                let JoinConstraint::On(on) = on else { return None };
                let on = self.typed(on, Type::Bool)?.text;
                let on = self.compound(on, Type::Bool, Shape::Atom).text;
                let join = format!("{joined}\n     {kind}JOIN {} ON {on}", sources.next()?.text);
                joined = self.compound(join, Type::Bool, Shape::Atom).text;
            }
            text += if text.is_empty() { "\n   FROM " } else { ",\n    " };
            text += &joined;
        }
        Some(text)
    }

    fn clause(&mut self, words: &str, condition: Option<&Expr>) -> Option<String> {
        let Some(condition) = condition else { return Some(String::new()) };
        Some(format!("{words}{}", self.typed(condition, Type::Bool)?.text))
    }

    /// A key of GROUP BY or ORDER BY, which may be an output's number or name.
    fn key(&mut self, key: &Expr, outputs: &Outputs, view: &View, prefers_outputs: bool) -> Option<String> {
        let output = match key {
            Expr::Value(number) => Some(number.to_string().parse::<usize>().ok()?.checked_sub(1)?),
            Expr::Identifier(name) if prefers_outputs || self.expression(key).is_none() => {
                view.columns.iter().position(|column| column.name == syntax::name(name))
            }
            _ => None,
        };
        let (value, is_column) = match output {
            Some(at) => outputs.get(at)?.clone(),
            None => (self.expression(key)?, is_column(key)),
        };
        let is_bracketed = self.style.pretty || matches!(value.shape, Shape::Call | Shape::Atom);
        match (is_column, &value.constant) {
            (_, Some(_)) => None,
            (false, None) if is_bracketed => Some(format!("({})", value.text)),
            _ => Some(value.text),
        }
    }

    fn order(&mut self, order: Option<&ast::OrderBy>, outputs: &Outputs, view: &View) -> Option<String> {
        let Some(order) = order else { return Some(String::new()) };
        let OrderByKind::Expressions(keys) = &order.kind else { return None };
        let mut spelt = Vec::new();
        for key in keys {
            let descending = match key.options.sort {
                None | Some(OrderBySort::Asc) => false,
                Some(OrderBySort::Desc) => true,
                Some(_) => return None,
            };
            let direction =
                crate::system::describe::direction(descending, key.options.nulls_first.unwrap_or(descending));
            spelt.push(self.key(&key.expr, outputs, view, true)? + direction);
        }
        Some(format!("\n  ORDER BY {}", spelt.join(", ")))
    }
}
