//! A view's query that we cannot spell as PostgreSQL does, in its author's words. It is changed just enough that
//! creating a view from it now, with the reader's search path, gives the same view. A dump relies on that.

use sqlparser::ast::{self, Ident, SetExpr, TableFactor};
use syntax::walk::{Edit, Walk};
use values::{Result, SqlError, quote_identifier as quote};

use crate::{
    bind::Binder,
    catalog::{Name, View, ViewSource},
    syntax,
    system::describe::Describer,
};

pub fn view_as_written(describer: Describer, view: &View) -> Result<String> {
    let catalog = &describer.context.catalog;
    let mut query = syntax::query(&view.query)?;
    let bind = |sources: &[ViewSource]| -> Result<_> {
        let mut binder = Binder::for_definition(catalog, true);
        binder.view_sources = sources;
        let names: Vec<_> = binder.subquery(&query)?.outputs.into_iter().map(|field| field.name).collect();
        Ok((names, binder.used))
    };
    let (names, used) = bind(&view.sources)?;
    let whole: Vec<_> =
        view.sources.iter().map(|source| ViewSource { width: usize::MAX, ..source.clone() }).collect();
    // Columns that its tables have gained since would be taken in by a `*`, or capture a name.
    let narrows = !bind(&whole).is_ok_and(|(_, now)| now == used);

    describer.rename_for_client(&mut query);
    let mut renamer = Renamer { describer, view, narrows, common_tables: Vec::new() };
    query.try_edit(|part| renamer.edit(part))?;
    if view.columns.is_empty() || view.columns.iter().map(|column| &column.name).eq(&names) {
        return Ok(format!(" {query};"));
    }
    let columns: Vec<_> = view.columns.iter().map(|column| quote(&column.name)).collect();
    Ok(format!(" SELECT * FROM ({query}) {}({});", quote(&view.name), columns.join(", ")))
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

    fn refusal(&self) -> SqlError {
        let what = format_args!("spelling view \"{}\"", self.view.name);
        SqlError::unsupported(what, "The detail has its query as it was written.")
            .with_detail(&self.view.query)
    }

    fn rename(&self, factor: &mut TableFactor) -> Result<()> {
        let TableFactor::Table { name, alias, args: None, .. } = factor else { return Ok(()) };
        let (context, written) = (self.describer.context, syntax::object_name(name)?);
        let Some(source) = self.view.sources.iter().find(|source| source.written == written) else {
            return Ok(());
        };
        if written.schema.is_none() && self.common_tables.contains(&written.name) {
            return Err(self.refusal());
        }
        let relation = context.catalog.find_id(source.relation).ok_or_else(|| self.refusal())?;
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
