//! What the catalog's texts mean. PostgreSQL stores what a definition's names stood for, and we store the names. So a
//! change of names or of columns takes the meanings before and after, and is refused unless they are the same.

use std::collections::BTreeMap;

use values::{Result, SqlError, Value};

use super::{Binder, Place, Typed};
use crate::{
    catalog::{Catalog, Column, Expression, Fill, Id, Part, Table, View},
    objects::{Body, Declared},
    syntax,
};

/// All that one text is bound to, in terms that no change of names changes.
#[derive(PartialEq)]
struct Meaning {
    /// Without the names of tables and columns, which `used` has in their order.
    shape: String,
    used: Vec<Part>,
    types: Vec<Declared>,
}

/// By the oid of what has a text, and its place there. The name is for messages. A text that fails has no meaning.
#[derive(Default)]
pub struct Meanings(BTreeMap<(Id, usize), (String, Option<Meaning>)>);

/// What is about to change, which tells which texts it could reach.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Names,
    /// A relation gains a column. A view that names it has noted its width, and never sees that.
    NewColumn(Id),
    LostColumn(Id),
}

impl Meanings {
    pub fn of(catalog: &Catalog, reach: Reach) -> Result<Self> {
        let mut all = Self::default();
        for table in catalog.tables.iter().filter(|_| reach == Reach::Names) {
            all.add_table(catalog, table);
        }
        for (table, trigger) in catalog.triggers().filter(|_| reach == Reach::Names) {
            let Some(text) = &trigger.condition else { continue };
            let bound = super::trigger_condition(catalog, table, text).ok();
            let meaning = bound.map(|it| Meaning { shape: String::new(), used: it.used, types: Vec::new() });
            all.0.insert((trigger.id, 0), (trigger.name.clone(), meaning));
        }
        for view in catalog.all_queries().filter(|view| reach.takes_in(catalog, view)) {
            all.add(catalog, (view.id, usize::MAX), &view.name, |binder| {
                (binder.view_sources, binder.are_calls_steady) = (&view.sources, true);
                let query = binder.subquery(&*syntax::query(&view.query)?)?;
                Ok((query.sql(), query.values().iter().map(Typed::declared).collect()))
            });
        }
        for object in catalog.objects().filter(|_| reach == Reach::Names) {
            let defaults = match &object.body {
                Body::Domain(domain) => {
                    for check in &domain.checks {
                        all.add(catalog, (check.id, 0), &check.name, |binder| {
                            let value = Typed::constant(Value::Null, domain.base.ty);
                            binder
                                .domain_check(&syntax::expression(&check.condition.text)?, &value)
                                .map(alone)
                        });
                    }
                    vec![(&domain.default, domain.base)]
                }
                Body::Function(function) => {
                    function.parameters.iter().map(|it| (&it.default, it.declared)).collect()
                }
                Body::Enum(_) | Body::Composite(_) | Body::Extension => Vec::new(),
            };
            for (at, (default, declared)) in defaults.into_iter().enumerate() {
                let Some(text) = default else { continue };
                let column = Column { fill: Fill::Default(text.clone()), ..declared.column("") };
                all.add(catalog, (object.id, at), &object.name, |binder| binder.fill(&column).map(alone));
            }
        }
        // A text may have failed only because the statement was stopped.
        account::spend(0)?;
        Ok(all)
    }

    fn add_table(&mut self, catalog: &Catalog, table: &Table) {
        let mut add = |key, name, expression: &Expression| {
            self.add(catalog, key, name, |binder| {
                binder.stored(expression, table, Place::Input(0)).map(alone)
            })
        };
        for (at, column) in table.live_columns() {
            match &column.fill {
                Fill::Generated(expression) => add((table.id, at), &column.name, expression),
                Fill::Default(text) => {
                    add((table.id, at), &column.name, &Expression { text: text.clone(), columns: Vec::new() })
                }
                Fill::Null | Fill::Serial(_) | Fill::Identity { sequence: _, always: _ } => {}
            }
        }
        table.checks.iter().for_each(|check| add((check.id, 0), &check.name, &check.condition));
        for index in &table.indexes {
            index.expressions().enumerate().for_each(|(at, it)| add((index.id, at), &index.name, it));
        }
    }

    fn add<'a>(
        &mut self,
        catalog: &'a Catalog,
        key: (Id, usize),
        name: &str,
        bind: impl FnOnce(&mut Binder<'a>) -> Result<(String, Vec<Declared>)>,
    ) {
        let mut binder = Binder { is_outline: true, ..Binder::for_definition(catalog, true) };
        let bound = bind(&mut binder).ok();
        let meaning =
            bound.map(|(sql, types)| Meaning { shape: without_names(&sql), used: binder.used, types });
        self.0.insert(key, (name.into(), meaning));
    }

    /// Fails if a text that meant something, and is still there, no longer means that.
    pub fn check_kept_in(&self, later: &Self) -> Result<()> {
        for (key, (name, old)) in &self.0 {
            if old.is_some() && later.0.get(key).is_some_and(|(_, new)| new != old) {
                return Err(SqlError::unsupported(
                    format_args!(
                        "a change after which the definition of \"{name}\" would mean something else"
                    ),
                    "Drop that first, and create it again afterwards.",
                ));
            }
        }
        Ok(())
    }
}

fn alone(value: Typed) -> (String, Vec<Declared>) {
    let declared = value.declared();
    (value.sql, vec![declared])
}

impl Reach {
    fn takes_in(self, catalog: &Catalog, view: &View) -> bool {
        let (Self::NewColumn(relation) | Self::LostColumn(relation)) = self else { return true };
        let returns_its_rows = |id| {
            let function = catalog.object(id).and_then(|object| object.as_function());
            function.is_some_and(|function| function.returns.relation() == Some(relation))
        };
        let mut named = view.uses.iter().filter(|part| part.column.is_none());
        named.any(|part| self == Self::LostColumn(part.relation) || returns_its_rows(part.relation))
    }
}

/// Leaves out what is in double quotes.
fn without_names(sql: &str) -> String {
    sql.split('"').step_by(2).collect()
}
