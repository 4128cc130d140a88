//! What a database defines besides relations: enums, domains, functions and extensions.

use serde::{Deserialize, Serialize};
use sqlparser::ast::DataType;
use syntax::Object;
use values::{Extension, Result, SqlError, SqlState, Type, Value, fail};

use crate::{Catalog, Check, Column, Id, Name, Relation};
pub use crate::{
    declared::Declared,
    routine::{Function, Guise, Parameter, Returns},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Defined {
    /// An enum's is the oid of its [`Type`].
    pub id: Id,
    pub schema: Id,
    pub name: String,
    pub comment: Option<String>,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// In their order. A cell holds its label, so a new one changes no row.
    Enum(Vec<Label>),
    Composite(crate::composite::Composite),
    Domain(Domain),
    Function(Function),
    Extension,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub id: Id,
    pub text: String,
    /// Only for `pg_enum` to show.
    pub order: f32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Domain {
    pub base: Declared,
    pub not_null: bool,
    pub default: Option<String>,
    /// Over a column called `value`, and in the order of their names.
    pub checks: Vec<Check>,
}

impl Declared {
    pub fn column(self, name: impl Into<String>) -> Column {
        Column { domain: self.domain, ..Column::new(name.into(), self.ty, self.typmod) }
    }
}

impl Column {
    pub fn declared(&self) -> Declared {
        Declared { ty: self.ty, typmod: self.typmod, domain: self.domain }
    }
}

impl Defined {
    pub fn kind(&self) -> Object {
        match self.body {
            Body::Enum(_) | Body::Composite(_) => Object::Type,
            Body::Domain(_) => Object::Domain,
            Body::Function(Function { is_procedure: true, .. }) => Object::Procedure,
            Body::Function(Function { guise: Guise::Aggregate(_), .. }) => Object::Aggregate,
            Body::Function(Function { guise: Guise::Operator(_), .. }) => Object::Operator,
            Body::Function(_) => Object::Function,
            Body::Extension => Object::Extension,
        }
    }

    /// An extension's only type has its name.
    pub fn as_type(&self) -> Option<Declared> {
        match &self.body {
            Body::Enum(_) => Some(Declared::plain(Type::Enum(self.id))),
            Body::Composite(_) => Some(Declared::plain(Type::Composite(self.id))),
            Body::Domain(domain) => Some(Declared { domain: Some(self.id), ..domain.base }),
            Body::Extension => Type::from_name(&self.name).map(Declared::plain),
            Body::Function(_) => None,
        }
    }

    pub fn as_function(&self) -> Option<&Function> {
        if let Body::Function(function) = &self.body { Some(function) } else { None }
    }

    /// Whether it is a function of this name, or an extension that has one.
    pub fn answers_to(&self, name: &str) -> bool {
        match self.body {
            Body::Function(_) => self.name == name,
            Body::Extension => {
                Extension::of_function(name).is_some_and(|extension| extension.name == self.name)
            }
            Body::Enum(_) | Body::Composite(_) | Body::Domain(_) => false,
        }
    }
}

impl Catalog {
    pub fn objects(&self) -> impl Iterator<Item = &Defined> {
        self.defined.iter().inspect(|_| account::charge(1))
    }

    pub fn object(&self, id: Id) -> Option<&Defined> {
        self.objects().find(|object| object.id == id)
    }

    pub fn extension(&self, name: &str) -> Option<&Defined> {
        self.objects().find(|object| object.kind() == Object::Extension && object.name == name)
    }

    pub fn find_type(&self, name: &Name, path: &[Id]) -> Option<&Defined> {
        let is_it = |object: &Defined, schema| {
            object.schema == schema && object.name == name.name && object.as_type().is_some()
        };
        self.schemas_for(name, path)
            .iter()
            .find_map(|&schema| self.objects().find(|object| is_it(object, schema)))
    }

    /// The functions that a call of this name may mean, or the extension that has them, in the order of the path.
    pub fn callables(&self, name: &Name, path: &[Id]) -> Vec<&Defined> {
        // A temporary function is found only by its own session, and only with a qualifier.
        let is_searched =
            |schema: &&Id| !self.is_temporary(**schema) || name.schema.is_some() && path.contains(schema);
        self.schemas_for(name, path)
            .iter()
            .filter(is_searched)
            .flat_map(|&schema| self.callables_in(schema, &name.name))
            .collect()
    }

    pub fn callables_in(&self, schema: Id, name: &str) -> Vec<&Defined> {
        self.objects().filter(|it| it.schema == schema && it.answers_to(name)).collect()
    }

    /// What defines a type, or the type of an array's elements, unless PostgreSQL has it.
    pub fn definer_of(&self, declared: Declared) -> Option<&Defined> {
        match declared.domain.or(declared.ty.defined_oid()) {
            Some(id) => self.object(id),
            None => self.extension(declared.ty.name()),
        }
    }

    pub fn type_with_oid(&self, oid: Id) -> Option<Declared> {
        match Type::from_oid(oid).map(Declared::plain) {
            Some(own) if own.ty.defined_oid().is_none() && !own.ty.is_of_extension() => Some(own),
            Some(rows) if let Some(relation) = rows.ty.relation() => self.find_id(relation).map(|_| rows),
            Some(defined) => self.definer_of(defined).map(|_| defined),
            None => self.object(oid).filter(|object| object.kind() == Object::Domain)?.as_type(),
        }
    }

    /// The same as [`Self::data_type`], where a table's rows may be meant too, since no value is stored.
    pub fn type_of_value(&self, written: &DataType, path: &[Id]) -> Result<Declared> {
        self.data_type(written, path).or_else(|error| {
            let Some((name, is_array)) = syntax::own_type(written) else { return Err(error) };
            let relation =
                self.find(&name, path).filter(|it| matches!(it, Relation::Table(_) | Relation::View(_)));
            let row = relation.map(|relation| Type::rows_of(relation.id()));
            row.and_then(|row| if is_array { row.array() } else { Some(row) })
                .map(Declared::plain)
                .ok_or(error)
        })
    }

    /// PostgreSQL's own types come first.
    pub fn data_type(&self, written: &DataType, path: &[Id]) -> Result<Declared> {
        let error = match syntax::data_type(written) {
            Ok((ty, typmod)) => return Ok(Declared { ty, typmod, domain: None }),
            Err(error) => error,
        };
        let Some((name, is_array)) = syntax::own_type(written) else { return Err(error) };
        let Some(declared) = self.find_type(&name, path).and_then(Defined::as_type) else {
            name.schema.iter().try_for_each(|schema| self.schema(schema).map(drop))?;
            // Every table's row is a type too.
            let is_row = matches!(self.find(&name, path), Some(Relation::Table(_) | Relation::View(_)));
            return match name.schema {
                _ if is_row => syntax::refuse("the type of a table's rows in this definition"),
                Some(_) => fail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"),
                None => Err(error),
            };
        };
        if !syntax::type_name(written).1.is_empty() {
            fail!(SYNTAX_ERROR, "type modifier is not allowed for type \"{name}\"");
        }
        match (is_array, declared.ty.array().filter(|_| declared.domain.is_none())) {
            (false, _) => Ok(declared),
            (true, Some(array)) => Ok(Declared::plain(array)),
            (true, None) => syntax::refuse("an array of a domain"),
        }
    }

    /// A domain and those that it is based on, from the innermost outwards.
    pub fn domains(&self, mut id: Option<Id>) -> Vec<(&Defined, &Domain)> {
        let mut chain = Vec::new();
        while let Some(object @ Defined { body: Body::Domain(domain), .. }) =
            id.and_then(|id| self.object(id))
        {
            chain.insert(0, (object, domain));
            id = domain.base.domain;
        }
        chain
    }

    /// None unless it is an enum, or an array of one.
    pub fn labels(&self, ty: Type) -> &[Label] {
        match ty.defined_oid().and_then(|id| self.object(id)) {
            Some(Defined { body: Body::Enum(labels), .. }) => labels,
            _ => &[],
        }
    }

    /// The part of reading a value that only the catalog can do.
    #[inline]
    pub fn finish_reading(&self, ty: Type, value: &mut Value) -> Result<()> {
        let (Some(id), false) = (ty.defined_oid(), value.is_null()) else { return Ok(()) };
        if let Type::Composite(_) = ty {
            return self.read_composite(ty, value.text()).map(|read| *value = read);
        } else if let (Type::CompositeArray(_), Value::Array(items)) = (ty, &mut *value) {
            return items.iter_mut().try_for_each(|item| self.finish_reading(Type::Composite(id), item));
        }
        let (labels, items) =
            (self.labels(ty), if ty.is_array() { value.array() } else { std::slice::from_ref(value) });
        for item in items.iter().filter(|item| !item.is_null()) {
            account::spend(1 + labels.len() / 4)?;
            let Some(label) = labels.iter().find(|label| label.text == item.text()) else {
                let name = self.object(id).map_or("", |object| &object.name);
                fail!(
                    INVALID_TEXT,
                    "invalid input value for enum {}: \"{}\"",
                    values::quote_identifier(name),
                    item.text()
                );
            };
            self.check_committed(ty, label)?;
        }
        Ok(())
    }

    /// PostgreSQL lets nothing use a label before the transaction that added it has committed.
    pub fn check_committed(&self, ty: Type, label: &Label) -> Result<()> {
        if self.new_labels.contains(&label.id) {
            let ty = ty.element().unwrap_or(ty);
            let message = format!("unsafe use of new value \"{}\" of enum type {ty}", label.text);
            return Err(SqlError::new(SqlState::UNSAFE_NEW_LABEL, message)
                .with_hint("New enum values must be committed before they can be used."));
        }
        Ok(())
    }

    /// Puts names in the place of what a [`Type`] writes for an enum.
    pub fn with_enum_names(&self, text: &str, name: impl Fn(&Defined) -> String) -> String {
        let mut pieces = text.split("enum#");
        let mut named = String::from(pieces.next().unwrap_or_default());
        for piece in pieces {
            let rest = piece.trim_start_matches(|letter: char| letter.is_ascii_digit());
            let oid = piece[..piece.len() - rest.len()].parse().ok();
            match oid.and_then(|id| self.object(id)) {
                Some(object) => named.extend([&name(object), rest]),
                None if let Some(relation) =
                    oid.and_then(|oid| self.find_id(Type::Composite(oid).relation()?)) =>
                {
                    named.extend([&values::quote_identifier(relation.name()), rest])
                }
                None => named.extend(["enum#", piece]),
            }
        }
        named
    }

    pub fn explain(&self, mut error: SqlError) -> SqlError {
        if error.state != SqlState::INVALID_TEXT && error.message.contains("enum#") {
            error.message =
                self.with_enum_names(&error.message, |object| values::quote_identifier(&object.name));
        }
        error
    }
}
