//! Relations that a definition names in a string, as in `'INV-' || nextval('numbers')`.
//!
//! PostgreSQL looks such a name up once, and holds the oid. We keep the text, and look it up at each
//! use. To mean the same, the name must exist when it is written, be qualified, be rewritten when its relation is
//! renamed, and take its default or check along when that is dropped. A view counts it among its uses.

use std::{borrow::Cow, cell::RefCell};

use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};
use syntax::walk::{Edit, Walk};
use values::{Result, SqlError, fail};

use super::{
    Definer,
    drop::may_go,
    rename::{expressions, respell},
};
use crate::{
    Object,
    catalog::{Catalog, Column, Fill, Id, Name, Part, Relation, STORED_PATH, Table, no_relation},
    objects::{Body, Defined, Function},
    syntax::{self, refuse},
    system::{self, Alias},
};

/// Hands `visit` each string that is read as a `regclass`. As in PostgreSQL, `'name'::text` is not one.
pub fn each_name(tree: &mut impl Walk, mut visit: impl FnMut(&mut ast::Value, &str)) {
    let is_class = |data_type: &_| Alias::named(&syntax::type_name(data_type).0) == Some(Alias::Class);
    tree.edit(|part| {
        let Edit::ExprEnd(expr) = part else { return };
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
    });
}

/// The schema of each qualified name of a relation, a type or a function.
pub(super) fn schemas_in(tree: &mut impl Walk) -> Vec<String> {
    let schemas = RefCell::new(Vec::new());
    let note = |name: Option<Name>| schemas.borrow_mut().extend(name.and_then(|it| it.schema));
    tree.has(|part| {
        if let syntax::walk::Met::Relation(name) = part {
            note(syntax::object_name(name).ok());
        }
        false
    });
    syntax::each_type_and_function(tree, &|it| note(syntax::own_type(it).map(|it| it.0)), &|it| {
        note(syntax::object_name(it).ok())
    });
    each_name(tree, |_, text| note(syntax::name_in(text).ok()));
    schemas.into_inner()
}

pub(super) fn literal(expr: &mut Expr) -> Option<&mut ast::Value> {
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
    defaults(&mut table.columns).chain(table.checks.iter_mut().map(|check| &mut check.condition.text))
}

fn defaults(columns: &mut [Column]) -> impl Iterator<Item = &mut String> {
    columns.iter_mut().filter_map(|column| match &mut column.fill {
        Fill::Default(text) => Some(text),
        _ => None,
    })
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
fn requalify(tree: &mut impl Walk, old: &Catalog, path: &[Id], new: &Catalog) -> Result<()> {
    rename_objects(tree, old, path, &|object, name| {
        let Some(object) = new.object(object.id) else { return name.into() };
        // An extension's functions keep their own names.
        let mut name = new
            .stored_name(object.schema, if object.kind() == Object::Extension { name } else { &object.name });
        if values::is_builtin(&name.name) {
            name.schema = new.schema_name(object.schema).map(String::from);
        }
        name.quoted()
    });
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

/// Rewrites the names of the types and functions that `old` finds by `path`. `spell` is given each, with the name that found it.
pub fn rename_objects(
    tree: &mut impl Walk,
    old: &Catalog,
    path: &[Id],
    spell: &dyn Fn(&Defined, &str) -> String,
) {
    let names = Requalifier { old, path, spell };
    syntax::each_type_and_function(tree, &|written| names.data_type(written), &|written| {
        names.function(written)
    });
}

struct Requalifier<'a> {
    old: &'a Catalog,
    path: &'a [Id],
    spell: &'a dyn Fn(&Defined, &str) -> String,
}

impl Requalifier<'_> {
    fn name(&self, found: Option<&Defined>, written: &Name) -> Option<ast::ObjectName> {
        syntax::parse(&(self.spell)(found?, &written.name), |parser| parser.parse_object_name(false)).ok()
    }

    fn function(&self, written: &mut ast::ObjectName) {
        if let Ok(name) = syntax::object_name(written)
            && (name.schema.is_some() || !values::is_builtin(&name.name))
            && let Some(new) = self.name(self.old.callables(&name, self.path).first().copied(), &name)
        {
            *written = new;
        }
    }

    fn data_type(&self, written: &mut ast::DataType) {
        if let Some((name, is_array)) = syntax::own_type(written)
            && let Some(new) = self.name(self.old.find_type(&name, self.path), &name)
            && let Ok(new) = syntax::parse(&format!("{new}{}", if is_array { "[]" } else { "" }), |parser| {
                parser.parse_data_type()
            })
        {
            *written = new;
        }
    }
}

impl Definer<'_> {
    /// A part of a definition, with its names such that they mean the same without the session's search path.
    pub(super) fn qualified<'t, T: Clone + Walk>(&self, tree: &'t T) -> Result<Cow<'t, T>> {
        let is_at_home = self.runner.connection.context().naming.is_at_home();
        let as_cast = |expr: &Expr| crate::bind::call_as_cast(&self.catalog, &self.path, expr);
        let has_cast =
            || tree.has(|part| matches!(part, syntax::walk::Met::Expr(it) if as_cast(it).is_some()));
        if *self.path == *STORED_PATH && is_at_home && self.reads_moments_as_stored() && !has_cast() {
            return Ok(Cow::Borrowed(tree));
        }
        let mut tree = tree.clone();
        tree.edit(|part| {
            if let Edit::Expr(expr) = part
                && let Some(cast) = as_cast(expr)
            {
                *expr = cast;
            }
        });
        self.respell_moments(&mut tree, None);
        self.localize(&mut tree)?;
        self.check_found(&mut tree)?;
        requalify(&mut tree, &self.catalog, &self.path, &self.catalog).map(|()| Cow::Owned(tree))
    }

    /// Sees that each type and function can be qualified by its name alone. One that the session's path lacks would
    /// be found in `public` once it was stored.
    fn check_found(&self, tree: &mut impl Walk) -> Result<()> {
        let (catalog, outcome) = (&self.catalog, RefCell::new(Ok(())));
        let on_type = |written: &mut ast::DataType| {
            if let Some((name, _)) = syntax::own_type(written)
                && catalog.find_type(&name, STORED_PATH).is_some()
                && let Err(error) = catalog.data_type(written, &self.path)
            {
                *outcome.borrow_mut() = Err(error);
            }
        };
        let on_function = |written: &mut ast::ObjectName| {
            let Some(name) = syntax::object_name(written).ok().filter(|it| !values::is_builtin(&it.name))
            else {
                return;
            };
            let mut outcome = outcome.borrow_mut();
            *outcome = outcome.clone().and_then(|()| self.check_callable(&name));
        };
        syntax::each_type_and_function(tree, &on_type, &on_function);
        outcome.into_inner()
    }

    fn check_callable(&self, name: &Name) -> Result<()> {
        let found = self.catalog.callables(name, &self.path);
        if found.is_empty() && !self.catalog.callables(name, STORED_PATH).is_empty() {
            fail!(UNDEFINED_FUNCTION, "function {name} does not exist");
        }
        let (first, later) = found.split_at(found.partition_point(|it| it.schema == found[0].schema));
        let is_hidden =
            |other: &Function| first.iter().flat_map(|it| it.as_function()).any(|it| it.hides(other));
        if !later.iter().flat_map(|it| it.as_function()).all(is_hidden) {
            return Err(SqlError::unsupported(
                format_args!("a definition that calls {name}, which has overloads in several schemas,"),
                "Qualify the function with its schema.",
            ));
        }
        Ok(())
    }

    /// Takes the database's name out of the strings that name relations, as the scanner does for the rest of the text.
    fn localize(&self, tree: &mut impl Walk) -> Result<()> {
        let (context, mut outcome) = (self.runner.connection.context(), Ok(()));
        each_name(tree, |literal, text| match context.name_in(text) {
            Ok(name) if name.schema.is_some() => *literal = ast::Value::SingleQuotedString(name.quoted()),
            Ok(_) if text.parse::<Id>().is_err() => {}
            Ok(_) => outcome = outcome.clone().and_then(|()| context.naming.check_oid()),
            Err(error) => outcome = Err(error),
        });
        outcome
    }

    /// Those of this database, for a definition that is being made.
    pub(super) fn relations_named(&self, mut tree: impl Walk) -> Result<Vec<Id>> {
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
        let mut catalog = self.catalog.clone();
        let follow = |text: &mut String| {
            let mut tree = syntax::expression(text)?;
            requalify(&mut tree, before, STORED_PATH, &self.catalog)?;
            syntax::stored(&tree, syntax::expression).map(|new| *text = new)
        };
        for table in &mut catalog.tables {
            respell(table, None)?;
            defaults(&mut table.columns)
                .chain(table.triggers.iter_mut().flat_map(|it| &mut it.condition))
                .try_for_each(follow)?;
            expressions(table).into_iter().try_for_each(|expression| follow(&mut expression.text))?;
        }
        for object in &mut catalog.defined {
            match &mut object.body {
                Body::Domain(domain) => domain
                    .checks
                    .iter_mut()
                    .map(|check| &mut check.condition.text)
                    .chain(&mut domain.default)
                    .try_for_each(follow)?,
                Body::Function(function) => {
                    function.parameters.iter_mut().flat_map(|it| &mut it.default).try_for_each(follow)?
                }
                Body::Enum(_) | Body::Composite(_) | Body::Extension => {}
            }
        }
        for view in catalog.all_queries_mut() {
            let mut tree = syntax::query(&view.query)?;
            requalify(&mut tree, before, STORED_PATH, &self.catalog)?;
            view.query = syntax::stored(&tree, syntax::query)?;
        }
        self.catalog = catalog;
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
