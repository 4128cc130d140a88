//! Functions that see the catalog or the session, which `values` knows nothing of.

use values::{
    Result, SqlError,
    Type::{self, Bool, Int4, Int8, Name, Oid, Text},
    Typmod, Value, fail, quote_identifier as quote,
};

use super::{
    ADMINISTRATOR, Datum, Signal, activity, bounds,
    describe::{self, Describer},
    pg_catalog, spell,
};
use crate::{
    catalog::{self, Catalog, Id, Part, Relation, no_relation},
    sequence,
    sqlite::context::Context,
    syntax,
};

/// A type of the catalogs that is held as another, and written in a way of its own.
#[derive(Clone, Copy, PartialEq)]
pub enum Alias {
    Class,
    Type,
    Namespace,
    /// An `int2vector`: an array that counts from 0.
    Vector,
}

impl Alias {
    pub fn named(type_name: &str) -> Option<Self> {
        [Self::Class, Self::Type, Self::Namespace]
            .into_iter()
            .find(|alias| alias.input().strip_suffix("in") == Some(type_name))
    }

    /// The type that a client is told of, if not text.
    pub fn oid(self) -> Option<u32> {
        match self {
            Self::Class => Some(2205),
            Self::Type => Some(2206),
            Self::Namespace => Some(4089),
            Self::Vector => None,
        }
    }

    /// The builtin that reads one.
    pub fn input(self) -> &'static str {
        match self {
            Self::Class => "regclassin",
            Self::Type => "regtypein",
            Self::Namespace => "regnamespacein",
            Self::Vector => unreachable!("nothing can be cast to it"),
        }
    }

    pub fn output(self) -> &'static str {
        match self {
            Self::Class => "regclassout",
            Self::Type => "regtypeout",
            Self::Namespace => "regnamespaceout",
            Self::Vector => "int2vectorout",
        }
    }
}

type Body = fn(&mut Context, &[Value]) -> Result<Value>;

pub struct Builtin {
    name: &'static str,
    pub args: &'static [Type],
    /// How many of the last arguments may be left out.
    pub optional: usize,
    pub result: Type,
    /// Whether its first argument, and its result, are of an alias type.
    pub takes: Option<Alias>,
    pub gives: Option<Alias>,
    /// Whether it changes the sequence that is its first argument.
    pub draws: bool,
    /// Whether it must be called once for each row that PostgreSQL would call it for, and for no other.
    pub has_effects: bool,
    strict: bool,
    body: Body,
}

const STEPS_PER_CALL: usize = 10;

impl Builtin {
    const fn optional(self, optional: usize) -> Self {
        Self { optional, ..self }
    }

    const fn takes_nulls(self) -> Self {
        Self { strict: false, ..self }
    }

    const fn gives(self, alias: Alias) -> Self {
        Self { gives: Some(alias), ..self }
    }

    const fn of_relation(self) -> Self {
        Self { takes: Some(Alias::Class), ..self }
    }

    const fn draws(self) -> Self {
        Self { draws: true, ..self.of_relation().has_effects() }
    }

    const fn has_effects(self) -> Self {
        Self { has_effects: true, ..self }
    }

    pub fn call(&self, context: &mut Context, arguments: &[Value]) -> Result<Value> {
        account::spend(STEPS_PER_CALL + arguments.iter().map(Value::size).sum::<usize>() / 16)?;
        if self.strict && arguments.iter().any(Value::is_null) {
            Ok(Value::Null)
        } else {
            (self.body)(context, arguments)
        }
    }
}

pub fn builtin(name: &str) -> Option<&'static Builtin> {
    BUILTINS.iter().find(|builtin| builtin.name == name)
}

const fn define(name: &'static str, args: &'static [Type], result: Type, body: Body) -> Builtin {
    Builtin {
        name,
        args,
        optional: 0,
        result,
        takes: None,
        gives: None,
        draws: false,
        has_effects: false,
        strict: true,
        body,
    }
}

/// It takes one key of 64 bits, or two of 32.
macro_rules! advisory {
    ($name:literal, $result:ident) => {
        define($name, &[Int8, Int4], Type::$result, |context, key| crate::advisory::call($name, context, key))
            .optional(1)
            .has_effects()
    };
}

static BUILTINS: &[Builtin] = &[
    define("pg_limit", &[Int8], Int8, |_, count| match count[0] {
        Value::Int(..0) => fail!(INVALID_LIMIT, "LIMIT must not be negative"),
        Value::Null => Ok((-1).into()),
        _ => Ok(count[0].clone()),
    })
    .takes_nulls(),
    define("pg_offset", &[Int8], Int8, |_, count| match count[0] {
        Value::Int(..0) => fail!(INVALID_OFFSET, "OFFSET must not be negative"),
        Value::Null => Ok(0.into()),
        _ => Ok(count[0].clone()),
    })
    .takes_nulls(),
    // SQLite's series would overflow near the ends of the range.
    define("pg_series_bound", &[Int8], Int8, |_, bound| match bound[0].int().unsigned_abs() >> 62 {
        0 => Ok(bound[0].clone()),
        _ => Err(SqlError::unsupported(
            "a series with a bound beyond 2^62",
            "Give generate_series a step of 1.",
        )),
    }),
    define("pg_moment_bound", &[Int8, Bool, Bool, Bool], Int8, bounds::moment),
    define("pg_prefix_bound", &[Text, Bool], Text, bounds::prefix),
    define("nextval", &[Oid], Int8, sequence::nextval).draws(),
    define("setval", &[Oid, Int8, Bool], Int8, sequence::setval).optional(1).draws(),
    define("bucketbound_reserve", &[Oid, Int8, Int8], Text, sequence::reserve).draws(),
    Builtin { takes: None, ..define("bucketbound_set", &[Int8, Int8, Int8], Bool, sequence::set).draws() },
    define("bucketbound_covers", &[Oid, Int8, Int8], Bool, sequence::covers).draws(),
    define("version", &[], Text, |_, _| {
        Ok(concat!("PostgreSQL 15.0 (Bucketbound ", env!("CARGO_PKG_VERSION"), ")").into())
    }),
    define("pg_backend_pid", &[], Int4, |context, _| Ok(activity::sessions(context)?.process.datum())),
    define("pg_cancel_backend", &[Int4], Bool, |context, it| {
        activity::signal(context, &it[0], Signal::Cancel)
    })
    .has_effects(),
    define("pg_terminate_backend", &[Int4], Bool, |context, it| {
        activity::signal(context, &it[0], Signal::Terminate)
    })
    .has_effects(),
    advisory!("pg_advisory_lock", Void),
    advisory!("pg_advisory_lock_shared", Void),
    advisory!("pg_advisory_xact_lock", Void),
    advisory!("pg_advisory_xact_lock_shared", Void),
    advisory!("pg_try_advisory_lock", Bool),
    advisory!("pg_try_advisory_lock_shared", Bool),
    advisory!("pg_try_advisory_xact_lock", Bool),
    advisory!("pg_try_advisory_xact_lock_shared", Bool),
    advisory!("pg_advisory_unlock", Bool),
    advisory!("pg_advisory_unlock_shared", Bool),
    define("pg_advisory_unlock_all", &[], Type::Void, |context, _| {
        crate::advisory::call("pg_advisory_unlock_all", context, &[])
    })
    .has_effects(),
    define("current_database", &[], Name, |context, _| Ok(of_session(context)?.connected_to().into())),
    define("current_schema", &[], Name, |context, _| {
        Ok(of_session(context)?.search_path().first().copied().datum())
    }),
    define("current_schemas", &[Bool], Type::Array(&Name), |context, implicit| {
        let path = of_session(context)?.search_path();
        let system = (implicit[0].bool() && !path.contains(&"pg_catalog")).then_some("pg_catalog");
        Ok(system.into_iter().chain(path).collect::<Vec<_>>().datum())
    }),
    define("current_user", &[], Name, |context, _| Ok(context.user().into())),
    define("pg_get_userbyid", &[Oid], Name, |_, role| {
        Ok(if id(role) == ADMINISTRATOR {
            "postgres".into()
        } else {
            format!("unknown (OID={})", id(role)).into()
        })
    }),
    define("pg_encoding_to_char", &[Int4], Name, |_, code| {
        Ok(if code[0].int() == 6 { "UTF8" } else { "" }.into())
    }),
    define("regclassin", &[Text], Oid, |context, name| {
        read(name, |text| {
            let name = context.localized(syntax::name_in(text).map_err(|_| no_relation(text))?);
            if let Some(schema) = name.schema.as_ref().filter(|_| context.naming.sees_schemas) {
                context.catalog.schema(schema)?;
            }
            class(&context.catalog, &name, &context.path).ok_or_else(|| no_relation(text))
        })
    })
    .gives(Alias::Class),
    define("to_regclass", &[Text], Oid, |context, name| {
        let name = syntax::name_in(name[0].text()).ok().map(|name| context.localized(name));
        let found = name.and_then(|name| class(&context.catalog, &name, &context.path));
        found.map_or_else(|| context.naming.check_absent().map(|()| Value::Null), |id| Ok(id.datum()))
    })
    .gives(Alias::Class),
    define("regclassout", &[Oid], Text, |context, oid| {
        let system = || pg_catalog::CLASSES.iter().find(|(_, own)| *own == id(oid)).map(|(name, _)| *name);
        let own = context.catalog.find_id(id(oid)).map(|relation| context.visible_name(relation));
        Ok(written(oid, own.or_else(|| system().map(quote))))
    }),
    define("regtypein", &[Text], Oid, |_, name| read(name, |name| Ok(type_named(name)?.oid())))
        .gives(Alias::Type),
    define("to_regtype", &[Text], Oid, |_, name| Ok(type_named(name[0].text()).ok().map(Type::oid).datum()))
        .gives(Alias::Type),
    define("regtypeout", &[Oid], Text, |_, oid| {
        let alias =
            [Alias::Class, Alias::Type, Alias::Namespace].into_iter().find(|it| it.oid() == Some(id(oid)));
        let alias = alias.and_then(|alias| alias.input().strip_suffix("in")).map(String::from);
        Ok(written(oid, Type::from_oid(id(oid)).map(|ty| ty.to_string()).or(alias)))
    }),
    define("regnamespacein", &[Text], Oid, |context, name| {
        read(name, |name| {
            let name = syntax::name_in(name)?.to_string();
            context.find_schema(&name).map_or_else(|| crate::naming::no_schema(&name), Ok)
        })
    })
    .gives(Alias::Namespace),
    define("regnamespaceout", &[Oid], Text, |context, oid| {
        Ok(written(oid, context.catalog.schema_name(id(oid)).map(|_| quote(&context.schema(id(oid))))))
    }),
    define("int2vectorout", &[Type::Array(&Type::Int2)], Text, |_, vector| {
        let numbers = vector[0].array().iter().map(|number| Type::Int2.to_text(number, &Default::default()));
        Ok(numbers.collect::<Vec<_>>().join(" ").into())
    }),
    define("format_type", &[Oid, Int4], Text, |_, arguments| {
        let typmod =
            if let Value::Int(typmod @ 0..) = arguments[1] { Typmod(typmod as i32) } else { Typmod::NONE };
        let name = || {
            Type::from_oid(id(arguments)).map_or("???".into(), |ty| {
                if arguments[1].is_null() { ty.format(typmod) } else { spell::type_name(ty, typmod) }
            })
        };
        Ok((!arguments[0].is_null()).then(name).into())
    })
    .takes_nulls(),
    define("pg_table_is_visible", &[Oid], Bool, |context, oid| {
        Ok(context.catalog.find_id(id(oid)).map(|relation| context.is_visible(relation)).into())
    }),
    define("pg_type_is_visible", &[Oid], Bool, |_, oid| Ok(Type::from_oid(id(oid)).map(|_| true).into())),
    define("pg_collation_is_visible", &[Oid], Bool, |_, _| Ok(true.into())),
    define("pg_get_expr", &[Text, Oid, Bool], Text, |_, arguments| {
        Ok(describe::read_tree(arguments[0].text(), is_pretty(arguments, 2)).datum())
    })
    .optional(1),
    define("pg_get_constraintdef", &[Oid, Bool], Text, |context, arguments| {
        Ok(Describer { context, pretty: is_pretty(arguments, 1) }.constraint(id(arguments)).into())
    })
    .optional(1),
    define("pg_get_indexdef", &[Oid, Int4, Bool], Text, |context, arguments| {
        let Some(Relation::Index(table, index)) = context.catalog.find_id(id(arguments)) else {
            return Ok(Value::Null);
        };
        let describer = Describer { context, pretty: is_pretty(arguments, 2) };
        Ok(match arguments.get(1).map_or(0, Value::int) {
            0 => describer.index(table, index),
            number => describer
                .index_columns(table, index)
                .into_iter()
                .nth((number - 1) as usize)
                .unwrap_or_default(),
        }
        .into())
    })
    .optional(2),
    define("pg_get_viewdef", &[Oid, Bool], Text, |context, arguments| {
        let Some(Relation::View(view)) = context.catalog.find_id(id(arguments)) else {
            return Ok(Value::Null);
        };
        spell::view(context, is_pretty(arguments, 1), view).map(Value::from).ok_or_else(|| {
            let what = format_args!("spelling view \"{}\" as PostgreSQL does", view.name);
            SqlError::unsupported(what, "The detail has its query as it was written.")
                .with_detail(&view.query)
        })
    })
    .optional(1)
    .of_relation(),
    define("pg_get_serial_sequence", &[Oid, Text], Text, |context, arguments| {
        let Some(Relation::Table(table)) = context.catalog.find_id(id(arguments)) else {
            return Ok(Value::Null);
        };
        let owner = Some(Part { relation: table.id, column: Some(table.position(arguments[1].text())?) });
        let sequence = context.catalog.sequences.iter().find(|sequence| sequence.owner == owner);
        Ok(sequence.map(|sequence| context.qualified_name(sequence.schema, &sequence.name)).into())
    })
    .of_relation(),
    define("obj_description", &[Oid, Name], Text, |context, arguments| {
        let is_relation = arguments.get(1).is_none_or(|catalog| catalog.text() == "pg_class");
        Ok(if is_relation { comment(context, id(arguments), None) } else { Value::Null })
    })
    .optional(1),
    define("col_description", &[Oid, Int4], Text, |context, arguments| {
        Ok(comment(context, id(arguments), Some((arguments[1].int() - 1) as usize)))
    }),
    // What we have none of.
    define("shobj_description", &[Oid, Name], Text, |_, _| Ok(Value::Null)),
    define("pg_get_triggerdef", &[Oid, Bool], Text, |_, _| Ok(Value::Null)).optional(1),
    define("pg_get_partkeydef", &[Oid], Text, |_, _| Ok(Value::Null)),
    define("pg_get_statisticsobjdef_columns", &[Oid], Text, |_, _| Ok(Value::Null)),
    define("pg_relation_is_publishable", &[Oid], Bool, |_, _| Ok(false.into())).of_relation(),
];

/// The session's names travel only with a statement that shows that it wants them.
fn of_session(context: &Context) -> Result<&Context> {
    if context.naming.session.is_none() && context.naming.reached != crate::Reached::Directly {
        return syntax::refuse("the session's database or schema in a default, a check or a view");
    }
    Ok(context)
}

fn is_pretty(arguments: &[Value], at: usize) -> bool {
    arguments.get(at).is_some_and(Value::bool)
}

fn id(arguments: &[Value]) -> Id {
    arguments[0].int() as Id
}

/// An alias type's input is a name, or the oid itself.
fn read(text: &[Value], find: impl FnOnce(&str) -> Result<Id>) -> Result<Value> {
    text[0].text().parse().or_else(|_| find(text[0].text())).map(Datum::datum)
}

fn written(oid: &[Value], name: Option<String>) -> Value {
    name.unwrap_or_else(|| if id(oid) == 0 { "-".into() } else { id(oid).to_string() }).into()
}

/// The relation that a `regclass` of this name stands for.
pub fn class(catalog: &Catalog, name: &catalog::Name, path: &[Id]) -> Option<Id> {
    let system = pg_catalog::CLASSES.iter().find(|(own, _)| *own == name.name).map(|(_, id)| *id);
    let system = system.filter(|_| matches!(name.schema.as_deref(), None | Some("pg_catalog")));
    system.or_else(|| catalog.find(name, path).map(Relation::id))
}

fn type_named(text: &str) -> Result<Type> {
    Ok(syntax::data_type(&syntax::parse(text, |parser| parser.parse_data_type())?)?.0)
}

fn comment(context: &Context, relation: Id, column: Option<usize>) -> Value {
    context
        .catalog
        .comments
        .iter()
        .find(|(part, _)| *part == Part { relation, column })
        .map(|(_, text)| text)
        .datum()
}
