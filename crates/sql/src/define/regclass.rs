//! Relations that a definition names in a string, as in `'INV-' || nextval('numbers')`.
//!
//! PostgreSQL looks such a name up once, and holds the oid. We keep the text, and look it up at each
//! use. To mean the same, the name must exist when it is written, be qualified, be rewritten when its relation is
//! renamed, and take its default or check along when that is dropped. A view counts it among its uses.

use std::{borrow::Cow, ops::ControlFlow};

use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Visit, VisitMut};
use values::Result;

use super::{Definer, drop::may_go};
use crate::{
    catalog::{Catalog, Fill, Id, Part, Relation, STORED_PATH, Table, no_relation},
    syntax::{self, refuse},
    system::{self, Alias},
};

/// Hands `visit` each string that is read as a `regclass`. As in PostgreSQL, `'name'::text` is not one.
pub fn each_name(tree: &mut impl VisitMut, mut visit: impl FnMut(&mut ast::Value, &str)) {
    let is_class = |data_type: &_| Alias::named(&syntax::type_name(data_type).0) == Some(Alias::Class);
    let _: ControlFlow<()> = ast::visit_expressions_mut(tree, |expr| {
        let literal = match expr {
            Expr::Cast { expr, data_type, kind: _, format: _ } if is_class(data_type) => literal(expr),
            Expr::TypedString(typed) if is_class(&typed.data_type) => Some(&mut typed.value.value),
            Expr::Function(call) => relation_argument(call).and_then(literal),
            _ => None,
        };
        if let Some(literal) = literal
            && let Some(name) = literal.clone().into_string()
        {
            visit(literal, &name);
        }
        ControlFlow::Continue(())
    });
}

fn literal(expr: &mut Expr) -> Option<&mut ast::Value> {
    match expr {
        Expr::Nested(inner) => literal(inner),
        Expr::Value(value) => Some(&mut value.value),
        _ => None,
    }
}

fn relation_argument(call: &mut ast::Function) -> Option<&mut Expr> {
    let name = syntax::qualified(&call.name).ok()?.1;
    // This one takes text in PostgreSQL too.
    let takes_class = system::builtin(&name)?.takes == Some(Alias::Class) && name != "pg_get_serial_sequence";
    let FunctionArguments::List(list) = &mut call.args else { return None };
    match list.args.first_mut()? {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(first)) if takes_class => Some(first),
        _ => None,
    }
}

/// A table's defaults and checks. Its other expressions are immutable, and so cannot look a name up.
fn texts(table: &mut Table) -> impl Iterator<Item = &mut String> {
    let defaults = table.columns.iter_mut().filter_map(|column| match &mut column.fill {
        Fill::Default(text) => Some(text),
        _ => None,
    });
    defaults.chain(table.checks.iter_mut().map(|check| &mut check.condition.text))
}

/// The relations that a stored expression names.
pub fn relations_in(catalog: &Catalog, text: &str) -> Vec<Id> {
    let mut relations = Vec::new();
    // Most have no string, and need not be parsed.
    if text.contains(['\'', '$'])
        && let Ok(mut tree) = syntax::expression(text)
    {
        each_name(&mut tree, |_, name| relations.extend(class(catalog, name)));
    }
    relations
}

fn class(catalog: &Catalog, name: &str) -> Option<Id> {
    name.parse().ok().or_else(|| system::class(catalog, &syntax::name_in(name).ok()?, STORED_PATH))
}

/// Rewrites the names that `old` finds by `path`, as the stored definitions of `new` spell them.
fn requalify(tree: &mut impl VisitMut, old: &Catalog, path: &[Id], new: &Catalog) -> Result<()> {
    let mut outcome = Ok(());
    each_name(tree, |literal, text| {
        let Ok(name) = syntax::name_in(text) else { return };
        if system::table(&name, path).is_some() {
            return;
        }
        match old.relation(&name, path).map(|relation| new.find_id(relation.id())) {
            Ok(Some(now)) => {
                *literal = ast::Value::SingleQuotedString(new.stored_name(now.schema(), now.name()).quoted())
            }
            Err(error) if text.parse::<Id>().is_err() => outcome = Err(error),
            _ => {}
        }
    });
    outcome
}

/// Stops at an expression that is too deep to be copied, which recurses.
struct Depth(usize);

impl ast::Visitor for Depth {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        const MAX_DEPTH: usize = 200;
        self.0 += 1;
        if self.0 > MAX_DEPTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.0 -= 1;
        ControlFlow::Continue(())
    }
}

impl Definer<'_> {
    /// A part of a definition, with its names such that they mean the same without the session's search path.
    pub(super) fn qualified<'t, T: Clone + Visit + VisitMut>(&self, tree: &'t T) -> Result<Cow<'t, T>> {
        if *self.path == *STORED_PATH {
            return Ok(Cow::Borrowed(tree));
        } else if Visit::visit(tree, &mut Depth(0)).is_break() {
            return Err(syntax::too_deep());
        }
        let mut tree = tree.clone();
        requalify(&mut tree, &self.catalog, &self.path, &self.catalog).map(|()| Cow::Owned(tree))
    }

    /// Those of this database, for a definition that is being made.
    pub(super) fn relations_named(&self, mut tree: impl VisitMut) -> Result<Vec<Id>> {
        let (mut names, mut relations) = (Vec::new(), Vec::new());
        each_name(&mut tree, |_, name| names.push(name.to_owned()));
        for name in names {
            match self.catalog.find_id(class(&self.catalog, &name).ok_or_else(|| no_relation(&name))?) {
                // These go with other things in too many ways.
                Some(Relation::Index(..) | Relation::View(_)) => {
                    return refuse("an index or a view as a regclass in a definition");
                }
                found => relations.extend(found.map(Relation::id)),
            }
        }
        Ok(relations)
    }

    pub(super) fn check_names(&self, table: Id) -> Result<()> {
        texts(&mut self.catalog.table(table).clone())
            .try_for_each(|text| self.relations_named(syntax::expression(text)?).map(drop))
    }

    /// Has the stored definitions name what they named `before`.
    pub(super) fn follow_renames(&mut self, before: &Catalog) -> Result<()> {
        let (mut tables, mut views) = (self.catalog.tables.clone(), self.catalog.views.clone());
        for text in tables.iter_mut().flat_map(texts) {
            let mut tree = syntax::expression(text)?;
            requalify(&mut tree, before, STORED_PATH, &self.catalog)?;
            *text = syntax::stored(&tree, syntax::expression)?;
        }
        for view in &mut views {
            let mut tree = syntax::query(&view.query)?;
            requalify(&mut tree, before, STORED_PATH, &self.catalog)?;
            view.query = syntax::stored(&tree, syntax::query)?;
        }
        (self.catalog.tables, self.catalog.views) = (tables, views);
        Ok(())
    }

    /// Drops the defaults and checks that name a relation that `goes`, or a sequence whose owner does.
    pub(super) fn drop_what_names(&mut self, goes: impl Fn(&Part) -> bool, cascade: bool) -> Result<()> {
        let is_doomed = |relation| {
            let owner = self.catalog.sequence(relation).ok().and_then(|sequence| sequence.owner);
            goes(&Part { relation, column: None }) || owner.as_ref().is_some_and(&goes)
        };
        let names_one = |text: &str| relations_in(&self.catalog, text).into_iter().any(is_doomed);
        let (mut defaults, mut checks) = (Vec::new(), Vec::new());
        for table in &self.catalog.tables {
            for (position, column) in table.live_columns() {
                if matches!(&column.fill, Fill::Default(text) if names_one(text)) {
                    may_go(cascade, format_args!("the default of column {}", column.name))?;
                    defaults.push((table.id, position));
                }
            }
            for check in table.checks.iter().filter(|check| names_one(&check.condition.text)) {
                may_go(cascade, format_args!("constraint {} on table {}", check.name, table.name))?;
                checks.push((table.id, check.id));
            }
        }
        for (table, position) in defaults {
            self.catalog.table_mut(table).columns[position].fill = Fill::Null;
        }
        for (table, id) in checks {
            self.catalog.table_mut(table).checks.retain(|check| check.id != id);
        }
        Ok(())
    }
}
