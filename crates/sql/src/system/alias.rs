//! `regclass` and its kin: oids that are read and written as names.

use values::{
    Result, SqlState,
    Type::{self, Oid, Text},
    Value, fail, quote_identifier as quote,
};

use super::{
    Datum,
    functions::{Builtin, define, id},
    postgres::{self, FUNCTIONS},
    session, table,
};
use crate::{
    catalog::{Catalog, Id, Name, Relation, no_relation},
    naming::no_schema,
    objects::Declared,
    sqlite::context::Context,
    syntax,
    temporary::PG_TEMP,
};

/// A type of the catalogs that is held as another, and written in a way of its own.
#[derive(Clone, Copy, PartialEq)]
pub enum Alias {
    Class,
    Type,
    Namespace,
    Proc,
    Procedure,
    Role,
    /// An `int2vector` or an `oidvector`: an array that counts from 0.
    Vector,
    /// What a cast makes of one: an ordinary array, but for where it begins.
    FromZero,
    /// The same for an array of `regclass` or its kin, with the oid of that type.
    OidsFromZero(u32),
    /// A function's row that goes straight to the client, held as its text. With the oid of its type.
    Row(u32),
    /// A row of `_pg_expandarray`, held as its handle on the shelf. Its fields begin at this cell.
    Expanded {
        at: usize,
        element: Type,
    },
}

/// Each with its oid, and the builtins that read and write it.
const OIDS: [(Alias, u32, &str, &str); 6] = [
    (Alias::Class, 2205, "regclassin", "regclassout"),
    (Alias::Type, 2206, "regtypein", "regtypeout"),
    (Alias::Namespace, 4089, "regnamespacein", "regnamespaceout"),
    (Alias::Proc, 24, "regprocin", "regprocout"),
    (Alias::Procedure, 2202, "regprocedurein", "regprocedureout"),
    (Alias::Role, 4096, "regrolein", "regroleout"),
];

impl Alias {
    pub fn named(type_name: &str) -> Option<Self> {
        OIDS.iter().find(|(_, _, input, _)| input.strip_suffix("in") == Some(type_name)).map(|it| it.0)
    }

    /// As a parameter, a result or a variable is declared: as a domain with its oid, over `oid`.
    pub fn declared(written: &sqlparser::ast::DataType) -> Option<Declared> {
        Some(Declared { domain: Self::named(&syntax::type_name(written).0)?.oid(), ..Declared::plain(Oid) })
    }

    pub fn of(declared: Declared) -> Option<Self> {
        let oid = declared.domain.filter(|_| declared.ty == Oid)?;
        OIDS.iter().find(|it| it.1 == oid).map(|it| it.0)
    }

    /// The type that a client is told of, if not text.
    pub fn oid(self) -> Option<u32> {
        if let Self::Row(oid) | Self::OidsFromZero(oid) = self {
            Some(oid)
        } else {
            OIDS.iter().find(|it| it.0 == self).map(|it| it.1)
        }
    }

    pub fn counts_from_zero(self) -> bool {
        matches!(self, Self::Vector | Self::FromZero | Self::OidsFromZero(_))
    }

    /// For an array of `regclass` or its kin.
    pub fn counted_from_zero(self) -> Self {
        self.oid().map_or(Self::FromZero, Self::OidsFromZero)
    }

    /// What is left of an array's in an element or a slice of it.
    pub fn of_part(self) -> Option<Self> {
        match self {
            Self::OidsFromZero(oid) => OIDS.iter().find(|it| it.1 == oid).map(|it| it.0),
            Self::Vector | Self::FromZero => None,
            other => Some(other),
        }
    }

    /// The builtin that reads one.
    pub fn input(self) -> &'static str {
        OIDS.iter().find(|it| Some(it.0) == self.of_part()).expect("only these can be cast to").2
    }

    /// The builtin that writes one, which is held as `ty`.
    pub fn output(self, ty: Type) -> &'static str {
        let vector = if ty == Type::Array(&Oid) { "oidvectorout" } else { "int2vectorout" };
        OIDS.iter().find(|it| Some(it.0) == self.of_part()).map_or(vector, |it| it.3)
    }
}

pub const BUILTINS: &[Builtin] = &[
    define("regclassin", &[Text], Oid, |context, name| {
        if context.writes && name[0].text().parse::<Id>().is_ok() {
            context.naming.check_oid()?;
        }
        read(name, |text| {
            let name = context.name_in(text)?;
            if let Some(schema) =
                name.schema.as_ref().filter(|schema| context.naming.sees_schemas && *schema != PG_TEMP)
            {
                context.check_may_enter(context.catalog.schema(schema)?)?;
            }
            if let Some(found) = class(&context.catalog, &name, &context.path) {
                return Ok(found);
            }
            context.check_absent(&name)?;
            Err(no_relation(&syntax::parts_in(text)?.join(".")))
        })
    })
    .gives(Alias::Class),
    define("to_regclass", &[Text], Oid, |context, name| {
        let Some(name) = unless_absent(context.name_in(name[0].text()))? else { return Ok(Value::Null) };
        let found = class(&context.catalog, &name, &context.path);
        found.map_or_else(|| context.check_absent(&name).map(|()| Value::Null), |id| Ok(id.datum()))
    })
    .gives(Alias::Class),
    define("regclassout", &[Oid], Text, |context, oid| {
        let system = || {
            let table = table::ALL.iter().find(|table| table.oid == id(oid))?;
            Some(if context.is_on_path(table.schema) {
                quote(table.name)
            } else {
                context.qualified_name(table.schema, table.name)
            })
        };
        let own = context.catalog.find_id(id(oid)).map(|relation| context.visible_name(relation));
        Ok(written(oid, own.or_else(system)))
    }),
    define("regtypein", &[Text], Oid, |context, name| read(name, |name| type_named(context, name)))
        .gives(Alias::Type),
    define("to_regtype", &[Text], Oid, |context, name| {
        Ok(unless_absent(type_named(context, name[0].text()))?.datum())
    })
    .gives(Alias::Type),
    define("regtypeout", &[Oid], Text, |context, oid| {
        Ok(written(oid, postgres::type_name(id(oid)).or_else(|| context.own_type_with_oid(id(oid)))))
    }),
    define("regnamespacein", &[Text], Oid, |context, name| read(name, |name| schema_named(context, name)))
        .gives(Alias::Namespace),
    define("to_regnamespace", &[Text], Oid, |context, name| {
        Ok(unless_absent(schema_named(context, name[0].text()))?.datum())
    })
    .gives(Alias::Namespace),
    define("regnamespaceout", &[Oid], Text, |context, oid| {
        Ok(written(oid, context.catalog.schema_name(id(oid)).map(|_| quote(&context.schema(id(oid))))))
    }),
    define("regprocin", &[Text], Oid, |context, name| {
        read(name, |name| own_function(context, name, |_| true)?.map_or_else(|| function_named(name), Ok))
    })
    .gives(Alias::Proc),
    define("regprocout", &[Oid], Text, |context, oid| {
        let own = context
            .catalog
            .object(id(oid))
            .filter(|it| it.as_function().is_some())
            .map(|it| context.object_name(it, &it.name));
        let transition =
            catalog::routine::BUILTIN_TRANSITIONS.iter().find(|it| it.0 == id(oid)).map(|it| it.1);
        Ok(written(oid, own.or_else(|| function(id(oid)).map(|record| record[1]).or(transition).map(quote))))
    }),
    define("regprocedurein", &[Text], Oid, |context, name| read(name, |text| procedure_named(context, text)))
        .gives(Alias::Procedure),
    define("to_regprocedure", &[Text], Oid, |context, name| {
        Ok(unless_absent(procedure_named(context, name[0].text()))?.datum())
    })
    .gives(Alias::Procedure),
    define("to_regproc", &[Text], Oid, |context, name| {
        let found = own_function(context, name[0].text(), |_| true)?
            .map_or_else(|| function_named(name[0].text()), Ok);
        Ok(unless_absent(found)?.datum())
    })
    .gives(Alias::Proc),
    define("regprocedureout", &[Oid], Text, |context, oid| {
        Ok(written(oid, signature(id(oid)).or_else(|| context.own_signature(id(oid)))))
    }),
    define("regrolein", &[Text], Oid, |context, name| {
        read(name, |name| session::known_role(context, &syntax::name_in(name)?.to_string()))
    })
    .gives(Alias::Role),
    define("regroleout", &[Oid], Text, |context, oid| {
        Ok(written(oid, session::role_name(context, id(oid)).map(quote)))
    })
    .shows_rights(),
    // These take the builtin that reads or writes each element.
    define("pg_read_each", &[Text, Type::Array(&Text)], Type::Array(&Oid), each),
    define("pg_write_each", &[Text, Type::Array(&Oid)], Type::Array(&Text), each),
    define("oidvectortypes", &[Type::Array(&Oid)], Text, |context, types| {
        without_nulls(&types[0])?;
        let names = each(context, &["regtypeout".into(), types[0].clone()])?;
        Ok(Vec::from_iter(names.array().iter().map(Value::text)).join(", ").into())
    }),
    define("int2vectorout", &[Type::Array(&Type::Int2)], Text, vector),
    define("oidvectorout", &[Type::Array(&Oid)], Text, vector),
];

fn each(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let builtin = super::builtin(arguments[0].text()).expect("the binder names one that exists");
    let results = arguments[1]
        .array()
        .iter()
        .map(|element| builtin.call(context, std::slice::from_ref(element), false));
    results.collect::<Result<_>>().map(Value::Array)
}

fn vector(_: &mut Context, vector: &[Value]) -> Result<Value> {
    let numbers = without_nulls(&vector[0])?.iter().map(|number| number.int().to_string());
    Ok(Vec::from_iter(numbers).join(" ").into())
}

/// An ordinary array passes for a vector here, and may hold what a vector cannot.
fn without_nulls(vector: &Value) -> Result<&[Value]> {
    if vector.array().iter().any(Value::is_null) {
        fail!(DATATYPE_MISMATCH, "an oidvector or int2vector cannot hold NULL");
    }
    Ok(vector.array())
}

/// An alias type's input is a name, or the oid itself.
fn read(text: &[Value], find: impl FnOnce(&str) -> Result<Id>) -> Result<Value> {
    let text = if text[0].text() == "-" { "0" } else { text[0].text() };
    text.parse().or_else(|_| find(text)).map(Datum::datum)
}

fn written(oid: &[Value], name: Option<String>) -> Value {
    name.unwrap_or_else(|| if id(oid) == 0 { "-".into() } else { id(oid).to_string() }).into()
}

/// The relation that a `regclass` of this name stands for.
pub fn class(catalog: &Catalog, name: &Name, path: &[Id]) -> Option<Id> {
    table(name, path).map(|table| table.oid).or_else(|| catalog.find(name, path).map(Relation::id))
}

fn schema_named(context: &Context, text: &str) -> Result<Id> {
    let crate::catalog::Name { schema: None, name } = syntax::name_in(text)? else {
        values::fail!(INVALID_NAME, "invalid name syntax");
    };
    context.find_schema(&name)?.map_or_else(|| no_schema(&name), Ok)
}

fn type_named(context: &Context, text: &str) -> Result<Id> {
    let written = syntax::parse(text, |parser| parser.parse_data_type())?;
    // In quotes, a name is always the catalog's own.
    if let Some(name) = syntax::name_in(text).ok().filter(|_| text.ends_with('"'))
        && name.schema.as_deref().is_none_or(|schema| schema == "pg_catalog")
        && let Some(found) = postgres::type_named(
            &name.name.strip_prefix('_').map_or(name.name.clone(), |it| format!("{it}[]")),
        )
    {
        return Ok(found);
    }
    let system = postgres::type_named(&syntax::type_name(&written).0);
    let Some((name, is_array)) = syntax::own_type(&written).filter(|_| system.is_none()) else {
        let ours = context.catalog.data_type(&written, &context.path).map(|declared| declared.oid());
        return ours.or_else(|error| system.ok_or(error));
    };
    let name = context.localized(name)?;
    let local = format!("{}{}", name.quoted(), if is_array { "[]" } else { "" });
    let ours =
        context.catalog.data_type(&syntax::parse(&local, |parser| parser.parse_data_type())?, &context.path);
    ours.map(|declared| declared.oid()).or_else(|error| {
        let row =
            context.catalog.find(&name, &context.path).filter(|_| !is_array).and_then(super::row_types::oid);
        row.ok_or_else(|| context.check_absent(&name).err().unwrap_or(error))
    })
}

/// For the functions that give NULL in place of an error. A refusal does not say that the name finds nothing.
fn unless_absent<T>(found: Result<T>) -> Result<Option<T>> {
    match found {
        Err(error) if ![SqlState::NOT_SUPPORTED, SqlState::INVALID_NAME].contains(&error.state) => Ok(None),
        found => found.map(Some),
    }
}

fn function(id: Id) -> Option<&'static Vec<&'static str>> {
    FUNCTIONS.iter().find(|record| postgres::oid(record[0]) == id)
}

fn signature(id: Id) -> Option<String> {
    let record = function(id)?;
    let types: Option<Vec<_>> = record[4..].iter().map(|ty| postgres::type_name(postgres::oid(ty))).collect();
    Some(format!("{}({})", record[1], types?.join(",")))
}

/// The database's own function of this name that `fits`, if there is just one.
fn own_function(context: &Context, text: &str, fits: impl Fn(Id) -> bool) -> Result<Option<Id>> {
    let name = context.name_in(text)?;
    let mut found = context.catalog.callables(&name, &context.path);
    found.retain(|object| object.as_function().is_some() && fits(object.id));
    if found.is_empty() && !values::is_builtin(&name.name) && FUNCTIONS.iter().all(|it| it[1] != name.name) {
        context.check_absent(&name)?;
    }
    Ok(found.pop().filter(|_| found.is_empty()).map(|object| object.id))
}

fn function_named(text: &str) -> Result<Id> {
    let name = syntax::name_in(text)?;
    let is_systems = name.schema.as_deref().is_none_or(|schema| schema == "pg_catalog");
    match FUNCTIONS.iter().find(|record| is_systems && record[1] == name.name) {
        Some(record) => Ok(postgres::oid(record[0])),
        None if !values::is_builtin(&name.name) && values::Extension::of_function(&name.name).is_none() => {
            fail!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist")
        }
        None => syntax::refuse(format_args!("the function {name} as a regproc")),
    }
}

fn procedure_named(context: &Context, text: &str) -> Result<Id> {
    let refusal = || syntax::refuse(format_args!("the function {text} as a regprocedure"));
    let Some((name, types)) = text.trim_end().strip_suffix(')').and_then(|it| it.split_once('(')) else {
        return refusal();
    };
    let types = types.split(',').filter(|it| !it.trim().is_empty());
    let Some(types) = types.map(|it| type_named(context, it.trim()).ok()).collect::<Option<Vec<_>>>() else {
        return refusal();
    };
    let has_types = |id| {
        let function = context.catalog.object(id).and_then(|it| it.as_function());
        function
            .is_some_and(|it| it.parameters.iter().map(|own| own.declared.oid()).eq(types.iter().copied()))
    };
    if let Some(own) = own_function(context, name, has_types)? {
        return Ok(own);
    }
    let found = function_named(name)?;
    if signature(found).is_some_and(|own| text.replace(", ", ",").ends_with(&own)) {
        Ok(found)
    } else {
        refusal()
    }
}
