//! What enums, domains, functions and extensions have in common: naming, changing and dropping them.
//!
//! Nothing records which stored expressions use one. To find out, they are bound again.

use values::{Extension, Result, SqlError, Type, fail};

use super::{
    Definer, STORED,
    drop::may_go,
    tree::{About, ObjectChange, ObjectName},
};
use crate::{
    Object,
    bind::{Binder, Typed},
    catalog::{Catalog, Column, Expression, Fill, Id, Index, Name, Part, Relation, Table},
    naming,
    objects::{Body, Declared, Defined, Returns},
    sqlite::layout,
    syntax::{self, refuse},
};

/// They are looked up by walking the list.
const MAX_OBJECTS: usize = 5000;

/// The oids of what stored text names. `table` has the columns that it may read.
pub fn objects_in(catalog: &Catalog, text: &str, table: &Table) -> Vec<Id> {
    let mut binder = Binder::for_definition(catalog, true);
    binder.is_outline = true;
    binder.stored(&Expression { text: text.into(), columns: Vec::new() }, table, STORED).ok();
    binder.used.iter().filter(|part| part.column.is_none()).map(|part| part.relation).collect()
}

impl Definer<'_> {
    pub(super) fn about(&mut self, about: &About) -> Result<()> {
        match about {
            About::CreateEnum(name, labels) => self.create_enum(name, labels),
            About::CreateComposite(name, fields) => self.create_composite(name, fields),
            About::CreateDomain(domain) => self.create_domain(domain),
            About::CreateFunction(function) => self.create_function(function),
            About::CreateAggregate(aggregate) => self.create_aggregate(aggregate),
            About::CreateOperator(operator, function) => self.create_operator(operator, function),
            About::CreateExtension { name, version, if_not_exists } => {
                self.create_extension(name, version.as_deref(), *if_not_exists)
            }
            About::Change(name, ObjectChange::RetypeField(..))
                if self.object(name).is_err_and(|it| it.state == values::SqlState::UNDEFINED_OBJECT) =>
            {
                Err(catalog::no_relation(&name.name.to_string()))
            }
            About::Change(name, change) => {
                let id = self.object(name)?.id;
                self.keeping_indexes(|definer| definer.change(id, change))
            }
            About::Drop { names, if_exists, cascade } => {
                let mut doomed = Vec::new();
                for name in names {
                    match self.object(name) {
                        Err(error) if *if_exists && error.message.ends_with("does not exist") => {
                            self.check_absent(&name.name)?
                        }
                        found => doomed.push(found?.id),
                    }
                }
                self.drop_objects(doomed, *cascade)
            }
        }
    }

    pub(super) fn add_object(&mut self, id: Id, schema: Id, name: &str, body: Body) -> Result<()> {
        let context = self.runner.connection.context();
        if context.is_missing {
            return naming::no_schema(&context.database);
        } else if self.catalog.defined.len() >= MAX_OBJECTS {
            fail!(LIMIT_EXCEEDED, "a database can have at most {MAX_OBJECTS} types and functions");
        }
        self.catalog.defined.push(Defined { id, schema, name: name.into(), comment: None, body });
        Ok(())
    }

    /// Each table and view is a type as well.
    pub(super) fn check_type_name(&self, schema: Id, name: &str) -> Result<()> {
        if self.catalog.find_type(&Name::plain(name), &[schema]).is_some()
            || matches!(self.catalog.find_in(schema, name), Some(Relation::Table(_) | Relation::View(_)))
        {
            fail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        Ok(())
    }

    fn create_extension(&mut self, name: &Name, version: Option<&str>, if_not_exists: bool) -> Result<()> {
        let Some(extension) =
            Extension::named(&name.name).filter(|it| version.is_none_or(|version| version == it.version))
        else {
            let all =
                Vec::from_iter(values::EXTENSIONS.iter().map(|it| format!("{} {}", it.name, it.version)));
            return Err(SqlError::unsupported(
                format_args!("the extension \"{}\"", name.name),
                format!("There are {}.", all.join(", ")),
            ));
        };
        // Every database has this one in PostgreSQL, and old dumps ask for it.
        if extension.name == "plpgsql" || self.catalog.extension(extension.name).is_some() {
            return if if_not_exists {
                Ok(())
            } else {
                fail!(DUPLICATE_OBJECT, "extension \"{}\" already exists", name.name)
            };
        }
        let name = self.runner.connection.context().localized(name.clone())?;
        let schema = match name.schema.as_deref() {
            Some("pg_catalog") => return refuse("an extension in pg_catalog"),
            _ => self.home(&name)?,
        };
        if let Some(own) =
            self.catalog.objects().find(|it| it.as_function().is_some() && extension.has(&it.name))
        {
            return refuse(format_args!(
                "an extension that has a function with PostgreSQL's name {}",
                own.name
            ));
        } else if Type::from_name(extension.name).is_some() {
            self.check_type_name(schema, extension.name)?;
        }
        let id = self.catalog.new_id();
        self.add_object(id, schema, extension.name, Body::Extension)?;
        self.object_mut(id).comment = Some(extension.comment.into());
        Ok(())
    }

    pub(super) fn object(&self, ObjectName { kind, name, parameters }: &ObjectName) -> Result<&Defined> {
        name.schema
            .iter()
            .filter(|it| *it != catalog::temporary::PG_TEMP)
            .try_for_each(|schema| self.catalog.schema(schema).map(drop))?;
        let is_builtin = name.schema.is_none() && values::is_builtin(&name.name);
        let found = match kind {
            _ if *kind == Object::Operator || kind.has_parameters() && !is_builtin => {
                Some(self.function(name, parameters.as_deref())?)
            }
            Object::Extension if name.name != "plpgsql" => self.catalog.extension(&name.name),
            Object::Type | Object::Domain if !is_builtin => self.catalog.find_type(name, &self.path),
            _ => return refuse(format_args!("changing PostgreSQL's own {name}")),
        };
        match found {
            Some(object)
                if object.kind() == *kind || (*kind, object.kind()) == (Object::Type, Object::Domain) =>
            {
                Ok(object)
            }
            Some(object) if object.kind() == Object::Type => {
                fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a domain")
            }
            Some(object) if object.as_function().is_some() => {
                fail!(WRONG_OBJECT_TYPE, "{name} is not a {}", kind.keyword().to_lowercase())
            }
            None if *kind == Object::Extension || self.find(name).is_none() => {
                fail!(
                    UNDEFINED_OBJECT,
                    "{} \"{name}\" does not exist",
                    if *kind == Object::Extension { "extension" } else { "type" }
                )
            }
            _ => refuse("changing the type of a relation or of an extension"),
        }
    }

    pub(super) fn object_mut(&mut self, id: Id) -> &mut Defined {
        self.catalog.defined.iter_mut().find(|object| object.id == id).expect("it was just looked up")
    }

    fn change(&mut self, id: Id, change: &ObjectChange) -> Result<()> {
        let Defined { schema, name, id: _, comment: _, body: _ } = self.object_mut(id).clone();
        match change {
            ObjectChange::Owner(role) => self.set_owner(id, role),
            ObjectChange::Comment(text) => {
                self.object_mut(id).comment = text.clone().filter(|text| !text.is_empty());
                Ok(())
            }
            ObjectChange::Rename(to) => self.move_object(id, schema, to),
            ObjectChange::SetSchema(to) => {
                self.check_sees_schemas()?;
                match self.home(&Name { schema: Some(to.clone()), name: name.clone() })? {
                    to if to == schema => Ok(()),
                    to => self.move_object(id, to, &name),
                }
            }
            ObjectChange::AddLabel { label, if_not_exists, beside } => {
                let added = self.add_label(id, label, *if_not_exists, beside.as_ref());
                added.map(|added| self.catalog.new_labels.extend(added))
            }
            ObjectChange::RenameLabel(old, new) => self.rename_label(id, old, new),
            ObjectChange::RetypeField(name, written) => self.retype_field(id, name, written),
            ObjectChange::LendsRights(lends) => self.set_security(id, *lends),
            ObjectChange::Rule(rule) => self.apply_rule(id, rule),
            ObjectChange::Validate(name) => self.validate_domain(id, name),
            ObjectChange::DropConstraint { name, if_exists } => self.drop_domain_check(id, name, *if_exists),
        }
    }

    /// As in PostgreSQL, no column may hold the type.
    fn retype_field(&mut self, id: Id, name: &str, written: &sqlparser::ast::DataType) -> Result<()> {
        let declared = self.catalog.data_type(written, &self.path)?;
        let mut columns =
            self.catalog.relations().flat_map(Relation::columns).filter(|column| !column.dropped);
        let is_held = columns.any(|column| self.is_any(column.declared(), &[id]))
            || self.catalog.objects().any(|it| it.as_function().is_none() && self.depends_on_any(it, &[id]))
            || self.catalog.all_queries().any(|view| view.uses.iter().any(|part| part.relation == id));
        drop(columns);
        let (Body::Composite(composite), false) = (&mut self.object_mut(id).body, is_held) else {
            return refuse("changing a field of this type, or to this type,");
        };
        let Some(field) = composite.fields.iter_mut().find(|field| field.name == name) else {
            fail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist");
        };
        // PostgreSQL takes the bytes of a value that a plan or a cursor holds for the new type.
        syntax::refuse_any(&[(
            !(field.ty.is_integer() && declared.ty.is_integer()),
            "changing a field's type, but from one integer to another,",
        )])?;
        *field = declared.column(name);
        super::table::check_column_type(field)
    }

    fn move_object(&mut self, id: Id, schema: Id, name: &str) -> Result<()> {
        let object = self.object_mut(id).clone();
        let namesakes = |schema: Id, name: &str| self.catalog.callables_in(schema, name).len();
        if object.as_type().is_some() {
            self.check_type_name(schema, name)?;
        } else if object.as_function().is_some()
            && namesakes(object.schema, &object.name) + namesakes(schema, name) > 1
        {
            // Stored calls are rewritten by their names alone.
            return refuse("renaming or moving a function that has or would have overloads");
        } else if object.as_function().is_some() {
            super::function::check_name(&self.catalog, name)?;
        }
        self.renaming(|definer| {
            let object = definer.object_mut(id);
            (object.schema, object.name) = (schema, name.into());
            Ok(())
        })
    }

    /// An index holds the ranks of enums and the queries of functions as they were, so a change to one may call for a new index.
    pub(super) fn keeping_indexes(&mut self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let path = self.path.clone();
        let computed = |catalog: &Catalog| {
            let mut found = Vec::new();
            for table in &catalog.tables {
                for index in table
                    .indexes
                    .iter()
                    .filter(|it| it.method.is_built() && (it.predicate.is_some() || it.columns().is_none()))
                {
                    let mut binder = Binder::for_definition(catalog, true);
                    binder.path = (&*path).into();
                    let keys =
                        Vec::from_iter(binder.index_keys(table, index, STORED)?.iter().map(Typed::collated));
                    found.push((
                        index.id,
                        keys,
                        binder.index_filter(table, index, STORED)?,
                        binder.volatility(),
                    ));
                }
            }
            Ok::<_, SqlError>(found)
        };
        let before = computed(&self.catalog)?;
        change(self)?;
        for (old, new) in before.into_iter().zip(computed(&self.catalog)?).filter(|(old, new)| old != new) {
            let Some(Relation::Index(table, index)) = self.catalog.find_id(old.0) else { continue };
            if new.3 != values::Volatility::Immutable {
                return refuse(format_args!(
                    "a change that leaves index \"{}\" with a function that is not immutable",
                    index.name
                ));
            }
            self.sqlite(&format!("DROP INDEX IF EXISTS {}", layout::index(index.id)))?;
            self.store_index(table, index)?;
        }
        Ok(())
    }

    fn names_any(&self, text: &str, table: &Table, objects: &[Id]) -> bool {
        objects_in(&self.catalog, text, table).iter().any(|id| objects.contains(id))
    }

    fn is_any(&self, declared: Declared, objects: &[Id]) -> bool {
        let definer = self.catalog.definer_of(declared).map(|object| object.id);
        definer.or(declared.ty.relation()).is_some_and(|id| objects.contains(&id))
    }

    fn depends_on_any(&self, object: &Defined, objects: &[Id]) -> bool {
        let in_default = |text: &Option<String>| {
            text.as_ref().is_some_and(|text| self.names_any(text, &Table::default(), objects))
        };
        match &object.body {
            Body::Domain(domain) => self.is_any(domain.base, objects) || in_default(&domain.default),
            Body::Function(function) => {
                let in_result = match &function.returns {
                    Returns::One(result) | Returns::SetOf(result) => self.is_any(*result, objects),
                    Returns::RowOf(relation) | Returns::RowsOf(relation) => objects.contains(relation),
                    _ => function.results().iter().any(|column| self.is_any(column.declared, objects)),
                };
                in_result
                    || function.guise.functions().iter().any(|id| objects.contains(id))
                    || function
                        .parameters
                        .iter()
                        .any(|it| self.is_any(it.declared, objects) || in_default(&it.default))
            }
            Body::Composite(own) => own.fields.iter().any(|field| self.is_any(field.declared(), objects)),
            Body::Enum(_) | Body::Extension => false,
        }
    }

    /// Whether a view, a table or another object has stored text that calls one of these functions.
    pub(super) fn calls_any(&self, functions: &[Id]) -> bool {
        let in_table = |table: &Table| {
            let calls = |text: &str| self.names_any(text, table, functions);
            table.live_columns().any(|(_, column)| match &column.fill {
                Fill::Default(text) => calls(text),
                Fill::Generated(from) => calls(&from.text),
                _ => false,
            }) || table.checks.iter().any(|check| calls(&check.condition.text))
                || table.triggers.iter().flat_map(|it| &it.condition_objects).any(|id| functions.contains(id))
                || table.indexes.iter().any(|index| self.index_needs_any(table, index, functions))
        };
        let in_checks = |object: &Defined| {
            let Body::Domain(domain) = &object.body else { return false };
            let value = Table { columns: vec![domain.base.column("value")], ..Table::default() };
            domain.checks.iter().any(|check| self.names_any(&check.condition.text, &value, functions))
        };
        self.catalog.all_queries().any(|view| view.uses.iter().any(|part| functions.contains(&part.relation)))
            || self.catalog.tables.iter().any(in_table)
            || self
                .catalog
                .objects()
                .filter(|object| !matches!(object.kind(), Object::Aggregate | Object::Operator))
                .any(|object| self.depends_on_any(object, functions) || in_checks(object))
    }

    fn index_needs_any(&self, table: &Table, index: &Index, objects: &[Id]) -> bool {
        index.expressions().any(|expression| self.names_any(&expression.text, table, objects))
            || self.extensions_of(table, index).iter().any(|extension| objects.contains(extension))
    }

    /// Drops the functions that return the rows of relations that have gone.
    pub(super) fn drop_stray_functions(&mut self, cascade: bool) -> Result<()> {
        let is_stray = |object: &&Defined| {
            let Some(function) = object.as_function() else { return false };
            let result = match function.returns {
                Returns::One(result) | Returns::SetOf(result) => result.ty.relation(),
                _ => function.returns.relation(),
            };
            let others = function.all_parameters().filter_map(|(_, it)| it.declared.ty.relation());
            others.chain(result).any(|id| self.catalog.find_id(id).is_none())
        };
        let stray = Vec::from_iter(self.catalog.objects().filter(is_stray));
        stray.iter().try_for_each(|object| may_go(cascade, format_args!("function {}", object.name)))?;
        self.drop_objects(stray.iter().map(|object| object.id).collect(), cascade)
    }

    pub(super) fn drop_objects(&mut self, mut doomed: Vec<Id>, cascade: bool) -> Result<()> {
        if doomed.is_empty() {
            return Ok(());
        }
        while let Some(object) =
            self.catalog.objects().find(|it| !doomed.contains(&it.id) && self.depends_on_any(it, &doomed))
        {
            may_go(cascade, format_args!("{} {}", object.kind().keyword().to_lowercase(), object.name))?;
            if let Body::Composite(_) = object.body {
                return refuse("dropping the type of a composite type's field");
            }
            doomed.push(object.id);
        }
        for id in Vec::from_iter(self.catalog.triggered().map(|table| table.id)) {
            self.drop_triggers(
                id,
                |it| it.condition_objects.iter().chain([&it.function]).any(|id| doomed.contains(id)),
                cascade,
            )?;
        }
        self.drop_dependents(&|part: &Part| doomed.contains(&part.relation), cascade)?;
        for id in Vec::from_iter(self.catalog.tables.iter().map(|table| table.id)) {
            self.drop_uses_in_table(id, &doomed, cascade)?;
        }
        let mut defined = self.catalog.defined.clone();
        defined.retain(|object| !doomed.contains(&object.id));
        for object in &mut defined {
            if let Body::Domain(domain) = &mut object.body {
                let value = Table { columns: vec![domain.base.column("value")], ..Table::default() };
                let mut going = domain
                    .checks
                    .extract_if(.., |check| self.names_any(&check.condition.text, &value, &doomed));
                going.try_for_each(|check| may_go(cascade, format_args!("constraint {}", check.name)))?;
            }
        }
        self.catalog.defined = defined;
        self.drop_stray_functions(cascade)
    }

    fn drop_uses_in_table(&mut self, id: Id, doomed: &[Id], cascade: bool) -> Result<()> {
        // A materialized view may have gone with an earlier table's column.
        while let Some(Relation::Table(table)) = self.catalog.find_id(id) {
            account::spend(1)?;
            let names_one = |text: &str| self.names_any(text, table, doomed);
            let goes = |(_, column): &(usize, &Column)| {
                self.is_any(column.declared(), doomed)
                    || matches!(&column.fill, Fill::Generated(from) if names_one(&from.text))
            };
            let loses_default = |(_, column): &(usize, &Column)| matches!(&column.fill, Fill::Default(text) if names_one(text));
            let (going, losing) = (table.live_columns().find(goes), table.live_columns().find(loses_default));
            if let Some((position, column)) = going {
                may_go(cascade, format_args!("column {} of table {}", column.name, table.name))?;
                match table.query {
                    Some(_) => self.drop_relations(vec![id], cascade)?,
                    None => self.drop_column(id, position, cascade)?,
                }
            } else if let Some((position, column)) = losing {
                may_go(cascade, format_args!("the default of column {}", column.name))?;
                self.catalog.table_mut(id).columns[position].fill = Fill::Null;
            } else if let Some(at) = table.checks.iter().position(|check| names_one(&check.condition.text)) {
                may_go(
                    cascade,
                    format_args!("constraint {} on table {}", table.checks[at].name, table.name),
                )?;
                self.catalog.table_mut(id).checks.remove(at);
            } else if let Some(index) =
                table.indexes.iter().find(|index| self.index_needs_any(table, index, doomed))
            {
                may_go(cascade, format_args!("index {}", index.name))?;
                self.drop_index(id, index.id, cascade)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Fails if stored text no longer binds.
    pub(super) fn check_all_texts(&self) -> Result<()> {
        for table in &self.catalog.tables {
            self.check_fills(table.id)?;
            self.binder().writer(table)?;
            for text in table.indexed_expressions() {
                self.binder().over_row(&syntax::expression(text)?, table, STORED, "a definition")?;
            }
        }
        for (table, trigger) in self.catalog.triggers() {
            if let Some(text) = &trigger.condition {
                crate::bind::trigger_condition(&self.catalog, table, text)?;
            }
        }
        for view in self.catalog.all_queries() {
            self.bind_view(&view.query, &view.sources)?;
        }
        for object in self.catalog.objects() {
            match &object.body {
                Body::Domain(_) => {
                    drop(self.binder().fill(&object.as_type().expect("it is a type").column(""))?)
                }
                Body::Function(function) => function
                    .parameters
                    .iter()
                    .try_for_each(|it| self.check_default(it.default.as_deref(), it.declared))?,
                Body::Enum(_) | Body::Composite(_) | Body::Extension => {}
            }
        }
        Ok(())
    }

    pub(super) fn check_default(&self, text: Option<&str>, declared: Declared) -> Result<()> {
        let fill = text.map_or(Fill::Null, |text| Fill::Default(text.into()));
        self.binder().fill(&Column { fill, ..declared.column("value") }).map(drop)
    }
}
