//! What the catalogs say of enums, domains, functions and extensions.

use values::{
    EXTENSIONS, Extension, Result,
    Type::{self, Oid, Text},
    Typmod, Value, quote_identifier as quote,
};

use super::{
    Datum, Row, Table,
    depend::Address,
    describe::{self, Describer},
    functions::{Builtin, define, id},
    information_schema::{type_columns, yes},
    pg_catalog::{collation, storage},
    postgres, row, row_types, spell,
};
use crate::{
    Object,
    catalog::{self, Catalog, Check, Column, Expression, Fill, Id, Name, Relation},
    objects::{Body, Declared, Defined, Domain, Function, Guise, Parameter, Returns},
    sqlite::context::Context,
};

const RECORD: Id = 2249;
const TRIGGER: Id = 2279;
pub const LANGUAGES: [(Id, &str); 4] = [(12, "internal"), (13, "c"), (14, "sql"), (13_565, "plpgsql")];
/// Those of `pg_trgm`, with their access methods.
pub const TRIGRAM_CLASSES: [(Id, &str, Id); 2] =
    [(16_310, "gin_trgm_ops", 2742), (16_311, "gist_trgm_ops", 783)];

impl Context {
    /// What the client would have to write for an object, or for something of an extension's that has this name.
    pub fn object_name(&self, object: &Defined, name: &str) -> String {
        let (written, path) = (Name::plain(name), self.visible_schemas());
        let first = self.catalog.find_type(&written, path).filter(|_| object.as_type().is_some());
        let first = first.or_else(|| self.catalog.callables(&written, path).first().copied());
        match path.contains(&object.schema)
            && first.is_none_or(|first| first.schema == object.schema)
            && !values::is_builtin(name)
            && !self.is_hidden(
                if object.as_type().is_some() {
                    crate::across::Kind::Type
                } else {
                    crate::across::Kind::Function
                },
                name,
            ) {
            true => quote(name),
            false => self.qualified_name(object.schema, name),
        }
    }

    /// `None` for one of PostgreSQL's own.
    pub fn own_type_name(&self, declared: Declared) -> Option<String> {
        let name = match declared.ty.relation() {
            Some(relation) => self.visible_name(self.catalog.find_id(relation)?),
            None => self.catalog.definer_of(declared).map(|object| self.object_name(object, &object.name))?,
        };
        let is_array = declared.domain.is_none() && declared.ty.is_array();
        Some(name + if is_array { "[]" } else { "" })
    }

    fn type_name(&self, declared: Declared) -> String {
        let own = declared
            .polymorphic_name()
            .map(String::from)
            .or_else(|| super::alias_name(declared))
            .or_else(|| self.own_type_name(declared));
        own.unwrap_or_else(|| declared.ty.to_string())
    }

    pub(super) fn own_type_with_oid(&self, oid: Id) -> Option<String> {
        row_types::name(self, oid).or_else(|| self.own_type_name(self.catalog.type_with_oid(oid)?))
    }

    /// As a `regprocedure` is written.
    pub(super) fn own_signature(&self, oid: Id) -> Option<String> {
        let object = self.catalog.object(oid)?;
        let types =
            object.as_function()?.parameters.iter().map(|parameter| self.type_name(parameter.declared));
        Some(format!("{}({})", self.object_name(object, &object.name), Vec::from_iter(types).join(",")))
    }
}

fn domains(catalog: &Catalog) -> impl Iterator<Item = (&Defined, &Domain)> {
    catalog.objects().filter_map(|object| {
        if let Body::Domain(domain) = &object.body { Some((object, domain)) } else { None }
    })
}

fn functions(catalog: &Catalog) -> impl Iterator<Item = (&Defined, &Function)> {
    catalog
        .objects()
        .filter(|it| it.kind() != Object::Operator)
        .filter_map(|object| Some((object, object.as_function()?)))
}

/// Where the catalogs list it.
pub fn address(object: &Defined) -> Address {
    let catalog = match object.kind() {
        Object::Function | Object::Procedure | Object::Aggregate => "pg_proc",
        Object::Operator => "pg_operator",
        Object::Extension => "pg_extension",
        _ => "pg_type",
    };
    (catalog, object.id, 0)
}

pub const TABLES: &[Table] = &[
    Table {
        name: "pg_enum",
        columns: "",
        rows: |context| {
            let of = |object: &Defined| {
                let labels = context.catalog.labels(Type::Enum(object.id)).iter();
                Vec::from_iter(labels.map(|label| row![oid: label.id, enumtypid: object.id, enumsortorder: label.order.to_string(), enumlabel: &label.text]))
            };
            context.catalog.objects().filter(|object| object.kind() == Object::Type).flat_map(of).collect()
        },
    },
    Table {
        name: "pg_aggregate",
        columns: "aggkind=n aggfinalmodify=r aggmfinalmodify=r",
        rows: |context| {
            let of = |(object, function): (&Defined, &Function)| {
                let Guise::Aggregate(own) = &function.guise else { return None };
                Some(
                    row![aggfnoid: object.id, aggtransfn: own.transition, aggfinalfn: own.finish.unwrap_or(0),
                          aggtranstype: own.state.oid(), agginitval: own.initial.as_ref()],
                )
            };
            functions(&context.catalog).filter_map(of).collect()
        },
    },
    Table {
        name: "pg_operator",
        columns: "oprkind=b",
        rows: |context| {
            let of = |object: &Defined| {
                let own @ Function { guise: Guise::Operator(function), parameters, .. } =
                    object.as_function()?
                else {
                    return None;
                };
                Some(
                    row![oid: object.id, oprname: &object.name, oprnamespace: object.schema, oprowner: context.owner_oid(object.id),
                          oprleft: parameters[0].declared.oid(), oprright: parameters[1].declared.oid(),
                          oprresult: result_type(own)?.oid(), oprcode: *function],
                )
            };
            context.catalog.objects().filter_map(of).collect()
        },
    },
    Table {
        name: "pg_extension",
        columns: "extowner=10 extrelocatable=t",
        rows: |context| {
            let of = |extension: &Extension| {
                let object = context.catalog.extension(extension.name)?;
                Some(
                    row![oid: object.id, extname: extension.name, extnamespace: object.schema, extversion: extension.version],
                )
            };
            EXTENSIONS.iter().filter_map(of).collect()
        },
    },
    Table {
        name: "pg_available_extensions",
        columns: "",
        rows: |context| {
            let of = |own: &Extension| row![name: own.name, default_version: own.version, installed_version: context.catalog.extension(own.name).map(|_| own.version), comment: own.comment];
            EXTENSIONS.iter().map(of).collect()
        },
    },
    Table {
        name: "pg_matviews",
        columns: "matviewowner=postgres",
        rows: |context| {
            let of = |table: &catalog::Table| {
                row![schemaname: context.schema(table.schema), matviewname: &table.name, hasindexes: !table.indexes.is_empty(),
                     matviewowner: context.owner(table.id), ispopulated: !table.is_unpopulated, definition: table.id.to_string()]
            };
            context.catalog.tables.iter().filter(|table| table.query.is_some()).map(of).collect()
        },
    },
    Table {
        name: "domains domain_udt_usage",
        columns: "",
        rows: |context| {
            let of = |(object, domain): (&Defined, &Domain)| {
                let default = row![dtd_identifier: "1", domain_default: domain_default(Describer::plain(context), domain)];
                [type_columns(context, domain.base), of_domain(context, object), default].concat()
            };
            domains(&context.catalog).map(of).collect()
        },
    },
    Table {
        name: "user_defined_types",
        columns: "user_defined_type_category=STRUCTURED is_instantiable=YES",
        rows: |context| {
            let of = |(object, _): (&Defined, _)| row![user_defined_type_catalog: context.connected_to(), user_defined_type_schema: context.schema(object.schema), user_defined_type_name: &object.name];
            context.catalog.composites().map(of).collect()
        },
    },
    Table {
        name: "domain_constraints",
        columns: "is_deferrable=NO initially_deferred=NO",
        rows: |context| {
            let checks = domains(&context.catalog)
                .flat_map(|(object, domain)| domain.checks.iter().map(move |check| (object, check)));
            let of = |(object, check): (&Defined, &Check)| {
                let own = row![constraint_catalog: context.connected_to(), constraint_schema: context.schema(object.schema), constraint_name: &check.name];
                [own, of_domain(context, object)].concat()
            };
            checks.map(of).collect()
        },
    },
    Table {
        name: "column_domain_usage",
        columns: "",
        rows: |context| {
            let columns = context
                .catalog
                .relations()
                .flat_map(|relation| relation.columns().iter().map(move |column| (relation, column)));
            let of = |(relation, column): (Relation, &Column)| {
                let own = row![table_catalog: context.connected_to(), table_schema: context.schema(relation.schema()), table_name: relation.name(), column_name: &column.name];
                Some([own, of_domain(context, context.catalog.object(column.domain?)?)].concat())
            };
            columns.filter_map(of).collect()
        },
    },
    Table {
        name: "routines",
        columns: "dtd_identifier=0 parameter_style=GENERAL \
            sql_data_access=MODIFIES schema_level_routine=YES max_dynamic_result_sets=0 as_locator=NO is_udt_dependent=NO",
        rows: |context| {
            let of = |(object, function): (&Defined, &Function)| {
                let of_row = match function.returns {
                    Returns::Trigger => "trigger",
                    Returns::RowOf(_) | Returns::RowsOf(_) => "USER-DEFINED",
                    _ => "record",
                };
                let own = row![routine_catalog: context.connected_to(), routine_schema: context.schema(object.schema), routine_name: &object.name,
                    routine_type: object.kind().keyword(), external_language: language(function).1.to_uppercase(),
                    routine_body: if language(function).1 == "sql" { "SQL" } else { "EXTERNAL" },
                    data_type: (!function.is_procedure).then(|| result_type(function).map_or(of_row.into(), |result| data_type(context, result))),
                    routine_definition: &function.query,
                    is_deterministic: yes(function.volatility == 'i'), is_null_call: yes(function.is_strict),
                    security_type: if function.is_security_definer { "DEFINER" } else { "INVOKER" }];
                [own, of_routine(context, object)].concat()
            };
            functions(&context.catalog).map(of).collect()
        },
    },
    Table {
        name: "parameters",
        columns: "is_result=NO as_locator=NO",
        rows: |context| {
            let of = |(object, function): (&Defined, &Function)| {
                let of_parameter = |(at, (mode, own)): (usize, (char, &Parameter))| {
                    let row = row![ordinal_position: at + 1, parameter_mode: mode_name(if mode == 'v' { 'i' } else { mode }),
                        parameter_name: Some(&own.name).filter(|name| !name.is_empty()), data_type: data_type(context, own.declared),
                        dtd_identifier: (at + 1).to_string(), parameter_default: parameter_default(context, own)];
                    let names = type_columns(context, own.declared)
                        .into_iter()
                        .filter(|(column, _)| column.starts_with("udt_"));
                    [row, names.collect(), of_routine(context, object)].concat()
                };
                Vec::from_iter(function.all_parameters().enumerate().map(of_parameter))
            };
            functions(&context.catalog).flat_map(of).collect()
        },
    },
];

pub fn of_domain(context: &Context, object: &Defined) -> Row {
    row![domain_catalog: context.connected_to(), domain_schema: context.schema(object.schema), domain_name: &object.name]
}

fn of_routine(context: &Context, object: &Defined) -> Row {
    let oid = context.moved(object.id);
    row![specific_catalog: context.connected_to(), specific_schema: context.schema(object.schema), specific_name: format!("{}_{oid}", object.name)]
}

/// As `information_schema` calls a type.
pub fn data_type(context: &Context, declared: Declared) -> String {
    match declared.ty {
        _ if let Some(name) = declared.polymorphic_name() => name.into(),
        _ if let Some(name) = super::alias_name(declared) => name,
        ty if ty.is_array() => "ARRAY".into(),
        ty if ty.holds_composites() || context.catalog.definer_of(declared).is_some() => {
            "USER-DEFINED".into()
        }
        ty => ty.to_string(),
    }
}

fn domain_default(describer: Describer, domain: &Domain) -> Option<String> {
    Some(describer.value_for(domain.base, domain.default.as_ref()?))
}

fn parameter_default(context: &Context, parameter: &Parameter) -> Option<String> {
    let text = parameter.default.as_ref()?;
    Some(match super::alias_name(parameter.declared) {
        Some(name) if text == "NULL" || text.ends_with('\'') => format!("{text}::{name}"),
        _ => Describer::plain(context).value_for(parameter.declared, text),
    })
}

/// `None` for a row.
fn result_type(function: &Function) -> Option<Declared> {
    match &function.returns {
        Returns::One(result) | Returns::SetOf(result) => Some(*result),
        Returns::Table(columns) if let [only] = &columns[..] => Some(only.declared),
        _ => None,
    }
}

pub fn type_rows(context: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for (object, declared) in context.catalog.objects().filter_map(|object| Some((object, object.as_type()?)))
    {
        let ty = declared.ty;
        let base = postgres::TYPES.iter().find(|it| postgres::oid(it[0]) == ty.oid());
        let align = base.map_or(if let Type::Composite(_) = ty { "d" } else { "i" }, |it| it[6]);
        let common = row![oid: declared.oid(), typname: &object.name, typnamespace: object.schema, typowner: context.owner_oid(object.id), typlen: i32::from(ty.length()),
            typbyval: (1..=8).contains(&ty.length()), typcategory: char::from(ty.category() as u8).to_string(), typalign: align,
            typstorage: storage(ty), typcollation: collation(ty, None)];
        let own = match &object.body {
            Body::Domain(domain) => {
                row![typtype: "d", typnotnull: domain.not_null, typbasetype: domain.base.oid(),
                typtypmod: if domain.base.domain.is_some() { -1 } else { domain.base.typmod.0 }, typndims: i32::from(ty.is_array()),
                typdefault: domain_default(Describer::plain(context), domain), typinput: 2597, typreceive: 2598,
                typoutput: base.map_or("0", |it| it[12]), typsend: base.map_or("0", |it| it[14]),
                typdefaultbin: describe::tree(context, |it| domain_default(it, domain))]
            }
            Body::Composite(own) => {
                row![typtype: "c", typrelid: own.relation, typarray: ty.oid() + 1, typinput: 2290, typoutput: 2291, typreceive: 2402, typsend: 2403]
            }
            Body::Enum(_) => {
                row![typtype: "e", typarray: ty.oid() + 1, typinput: 3506, typoutput: 3507, typreceive: 3532, typsend: 3533]
            }
            _ => {
                row![typtype: "b", typarray: ty.oid() + 1, typinput: 46, typoutput: 47, typreceive: 2414, typsend: 2415]
            }
        };
        rows.push([common, own].concat());
        if declared.domain.is_none() {
            rows.push(row![oid: ty.oid() + 1, typname: format!("_{}", object.name), typnamespace: object.schema, typlen: -1, typtype: "b",
                typowner: context.owner_oid(object.id), typelem: ty.oid(), typcategory: "A", typalign: "i", typstorage: "x", typcollation: collation(ty, None),
                typinput: 750, typoutput: 751, typreceive: 2400, typsend: 2401]);
        }
    }
    rows
}

pub fn constraint_rows(context: &Context) -> Vec<Row> {
    let of = |(object, domain): (&Defined, &Domain)| {
        let of_check = |check: &Check| {
            row![oid: check.id, conname: &check.name, connamespace: object.schema, contype: "c", contypid: object.id, convalidated: check.validated,
                 confupdtype: " ", confdeltype: " ", confmatchtype: " ",
                 conbin: describe::tree(context, |it| Some(it.domain_condition(domain, &check.condition)))]
        };
        Vec::from_iter(domain.checks.iter().map(of_check))
    };
    domains(&context.catalog).flat_map(of).collect()
}

pub fn domain_constraint(describer: Describer, id: Id) -> Option<String> {
    let (domain, check) = domains(&describer.context.catalog)
        .find_map(|(_, own)| Some((own, own.checks.iter().find(|check| check.id == id)?)))?;
    Some(format!(
        "CHECK ({}){}",
        describer.domain_condition(domain, &check.condition),
        if check.validated { "" } else { " NOT VALID" }
    ))
}

pub fn function_rows(context: &Context) -> Vec<Row> {
    let of = |(object, function): (&Defined, &Function)| {
        let (is_set, has_modes) =
            (function.returns.is_set(), function.all_parameters().any(|(mode, _)| mode != 'i'));
        let all = || function.all_parameters().map(|(_, own)| own);
        let modes = function.all_parameters().map(|(mode, _)| mode.to_string());
        let of_row = match function.returns.relation() {
            Some(relation) => row_types::oids(relation)[0],
            None if function.returns == Returns::Trigger => TRIGGER,
            None => RECORD,
        };
        let defaults = Vec::from_iter(all().filter_map(|parameter| parameter_default(context, parameter)));
        let settings = Vec::from_iter(
            set_clauses(context, function, false).map(|(name, value)| format!("{name}={value}")),
        );
        row![oid: object.id, proname: &object.name, pronamespace: object.schema, prolang: language(function).0,
             prokind: object.kind().keyword()[..1].to_lowercase(), proowner: context.owner_oid(object.id), proacl: context.access_list(object.id, crate::rights::WHOLE),
             procost: function.cost.unwrap_or(100.0).to_string(), prorows: function.rows.unwrap_or(if is_set { 1000.0 } else { 0.0 }).to_string(),
             prosecdef: function.is_security_definer, proisstrict: function.is_strict, proretset: is_set,
             provolatile: function.volatility.to_string(), proparallel: function.parallel.to_string(),
             pronargs: function.parameters.len(), pronargdefaults: defaults.len(), prorettype: result_type(function).map_or(of_row, Declared::oid),
             proargtypes: Vec::from_iter(function.parameters.iter().map(|it| it.declared.oid())),
             proallargtypes: has_modes.then(|| Vec::from_iter(all().map(|it| it.declared.oid()))), proargmodes: has_modes.then(|| Vec::from_iter(modes)),
             proargnames: all().any(|it| !it.name.is_empty()).then(|| Vec::from_iter(all().map(|it| &it.name))),
             proargdefaults: describe::tree(context, |_| Some(defaults.join(", ")).filter(|all| !all.is_empty())),
             prosrc: &function.query, proconfig: Some(settings).filter(|all| !all.is_empty())]
    };
    functions(&context.catalog).map(of).collect()
}

/// Each name with its value, as `proconfig` has it or else as a definition does.
fn set_clauses<'f>(
    context: &Context,
    function: &'f Function,
    in_quotes: bool,
) -> impl Iterator<Item = (&'f str, String)> {
    let literal = |text: &str| format!("'{}'", text.replace('\'', "''"));
    crate::stored::search_path::clauses(&context.catalog, function).map(move |(name, value)| {
        let value = match name {
            _ if !in_quotes => value.into(),
            "search_path" => {
                let names = crate::scan::split_names(&value, ',').unwrap_or_default();
                Vec::from_iter(names.iter().map(|it| literal(it))).join(", ")
            }
            _ => literal(&value),
        };
        (if name == "timezone" { "TimeZone" } else { name }, value)
    })
}

pub fn operator_class_rows(context: &Context) -> Vec<Row> {
    let of = |extension: &Defined| {
        TRIGRAM_CLASSES.map(|(oid, name, method)| row![oid: oid, opcname: name, opcmethod: method, opcnamespace: extension.schema, opcintype: Text.oid()])
    };
    context.catalog.extension("pg_trgm").into_iter().flat_map(of).collect()
}

/// Hands `add` each thing that depends on an object, and each that an object depends on.
pub fn dependencies(catalog: &Catalog, mut add: impl FnMut(Address, Address, &'static str)) {
    let nothing = catalog::Table::default();
    let named = |text: &str, table| {
        crate::define::objects_in(catalog, text, table)
            .into_iter()
            .filter_map(|id| catalog.object(id))
            .map(address)
    };
    let of_type = |declared: Declared| {
        (declared.ty.holds_composites() || catalog.definer_of(declared).is_some())
            .then(|| ("pg_type", declared.oid(), 0))
    };
    for object in catalog.objects() {
        let own = address(object);
        add(own, ("pg_namespace", object.schema, 0), "n");
        let needed: Vec<_> = match &object.body {
            Body::Composite(composite) => {
                add(("pg_type", object.id + 1, 0), own, "i");
                add(("pg_class", composite.relation, 0), own, "i");
                for (at, field) in composite.fields.iter().enumerate() {
                    of_type(field.declared())
                        .into_iter()
                        .for_each(|on| add(("pg_class", composite.relation, at + 1), on, "n"));
                }
                continue;
            }
            Body::Enum(_) => {
                add(("pg_type", object.id + 1, 0), own, "i");
                continue;
            }
            Body::Extension => {
                let types = object
                    .as_type()
                    .into_iter()
                    .flat_map(|it| [it.oid(), it.oid() + 1])
                    .map(|oid| ("pg_type", oid, 0));
                let classes = TRIGRAM_CLASSES
                    .iter()
                    .filter(|_| object.name == "pg_trgm")
                    .map(|it| ("pg_opclass", it.0, 0));
                types.chain(classes).for_each(|member| add(member, own, "e"));
                continue;
            }
            Body::Domain(domain) => {
                let value = catalog::Table { columns: vec![domain.base.column("value")], ..nothing.clone() };
                for check in &domain.checks {
                    add(("pg_constraint", check.id, 0), own, "a");
                    let ids = crate::define::objects_in(catalog, &check.condition.text, &value);
                    ids.into_iter()
                        .filter_map(|id| catalog.object(id))
                        .for_each(|other| add(("pg_constraint", check.id, 0), address(other), "n"));
                }
                of_type(domain.base)
                    .into_iter()
                    .chain(domain.default.iter().flat_map(|text| named(text, &nothing)))
                    .collect()
            }
            Body::Function(function) => {
                let types = function
                    .all_parameters()
                    .map(|(_, own)| own.declared)
                    .chain(result_type(function))
                    .filter_map(of_type);
                let defaults = function
                    .parameters
                    .iter()
                    .flat_map(|it| &it.default)
                    .flat_map(|text| named(text, &nothing));
                let rows = function.returns.relation().map(|relation| ("pg_class", relation, 0));
                types
                    .chain(defaults)
                    .chain(rows)
                    .chain(
                        function
                            .guise
                            .functions()
                            .into_iter()
                            .filter_map(|id| catalog.object(id))
                            .map(address),
                    )
                    .collect()
            }
        };
        needed.into_iter().for_each(|on| add(own, on, "n"));
    }
    if catalog.defined.is_empty() {
        return;
    }
    for relation in catalog.relations() {
        for (at, column) in relation.columns().iter().enumerate().filter(|(_, column)| !column.dropped) {
            of_type(column.declared())
                .into_iter()
                .for_each(|on| add(("pg_class", relation.id(), at + 1), on, "n"));
        }
    }
    for table in &catalog.tables {
        let defaults = table.live_columns().filter_map(|(at, column)| match &column.fill {
            Fill::Default(text) | Fill::Generated(Expression { text, .. }) => {
                Some((("pg_attrdef", super::depend::default_oid(table, at), 0), text))
            }
            _ => None,
        });
        let checks = table.checks.iter().map(|check| (("pg_constraint", check.id, 0), &check.condition.text));
        let indexes = table
            .indexes
            .iter()
            .flat_map(|index| index.expressions().map(|it| (("pg_class", index.id, 0), &it.text)));
        for (user, text) in defaults.chain(checks).chain(indexes) {
            named(text, table).for_each(|on| add(user, on, "n"));
        }
    }
}

fn language(function: &Function) -> (Id, &'static str) {
    if let Guise::Aggregate(_) = function.guise {
        return LANGUAGES[0];
    }
    LANGUAGES[2 + usize::from(function.language == catalog::routine::Language::PlPgSql)]
}

fn mode_name(mode: char) -> &'static str {
    match mode {
        'o' | 't' => "OUT",
        'b' => "INOUT",
        'v' => "VARIADIC",
        _ => "IN",
    }
}

/// The columns of RETURNS TABLE, or else all the others.
fn parameter_list(context: &Context, function: &Function, of_table: bool, with_defaults: bool) -> String {
    let spell = |(mode, parameter): (char, &Parameter)| {
        let words = [
            (function.is_procedure || !"it".contains(mode)).then(|| mode_name(mode).into()),
            (!parameter.name.is_empty()).then(|| quote(&parameter.name)),
            Some(context.type_name(parameter.declared)),
            parameter_default(context, parameter)
                .filter(|_| with_defaults)
                .map(|text| format!("DEFAULT {text}")),
        ];
        Vec::from_iter(words.into_iter().flatten()).join(" ")
    };
    Vec::from_iter(function.all_parameters().filter(|(mode, _)| (*mode == 't') == of_table).map(spell))
        .join(", ")
}

fn result(context: &Context, function: &Function) -> Option<String> {
    let one = match &function.returns {
        _ if function.is_procedure => return None,
        Returns::Table(_) => {
            return Some(format!("TABLE({})", parameter_list(context, function, true, false)));
        }
        Returns::One(result) | Returns::SetOf(result) => context.type_name(*result),
        Returns::RowOf(id) | Returns::RowsOf(id) => context.visible_name(context.catalog.find_id(*id)?),
        Returns::Record | Returns::Records => "record".into(),
        Returns::Trigger => "trigger".into(),
    };
    Some(if function.returns.is_set() { format!("SETOF {one}") } else { one })
}

fn definition(context: &Context, object: &Defined, function: &Function) -> Option<String> {
    let flags = [
        (function.volatility == 'i', " IMMUTABLE"),
        (function.volatility == 's', " STABLE"),
        (function.parallel == 's', " PARALLEL SAFE"),
        (function.parallel == 'r', " PARALLEL RESTRICTED"),
        (function.is_strict, " STRICT"),
        (function.is_security_definer, " SECURITY DEFINER"),
    ];
    let mut options = describe::flags(&flags);
    options.extend(function.cost.filter(|cost| *cost != 100.0).map(|cost| format!(" COST {cost}")));
    options.extend(function.rows.filter(|rows| *rows != 1000.0).map(|rows| format!(" ROWS {rows}")));
    options += if options.is_empty() { "" } else { "\n" };
    options.extend(
        set_clauses(context, function, true)
            .map(|(name, value)| format!(" SET {} TO {value}\n", quote(name))),
    );
    let mut tag = format!("${}", object.kind().keyword().to_lowercase());
    while function.query.contains(&tag) && account::spend_on(function.query.len()).is_ok() {
        tag.push('x');
    }
    let (name, parameters) =
        (context.qualified_name(object.schema, &object.name), parameter_list(context, function, false, true));
    Some(format!(
        "CREATE OR REPLACE {} {name}({parameters})\n{} LANGUAGE {}\n{options}AS {tag}${}{tag}$\n",
        object.kind().keyword(),
        result(context, function).map(|it| format!(" RETURNS {it}\n")).unwrap_or_default(),
        language(function).1,
        function.query
    ))
}

/// One of PostgreSQL's own functions is known only by its types.
fn about(
    context: &Context,
    oid: &[Value],
    own: fn(&Context, &Defined, &Function) -> Option<String>,
    systems: fn(&[&'static str]) -> Option<Vec<&'static str>>,
) -> Result<Value> {
    if let Some((object, function)) = functions(&context.catalog).find(|(object, _)| object.id == id(oid)) {
        return Ok(own(context, object, function).datum());
    }
    let Some(record) = postgres::FUNCTIONS.iter().find(|record| postgres::oid(record[0]) == id(oid)) else {
        return Ok(Value::Null);
    };
    let Some(types) = systems(record) else {
        return crate::syntax::refuse("the definition of one of PostgreSQL's own functions");
    };
    Ok(Vec::from_iter(types.into_iter().filter_map(|ty| postgres::type_name(postgres::oid(ty))))
        .join(", ")
        .into())
}

pub const BUILTINS: &[Builtin] = &[
    define("pg_get_functiondef", &[Oid], Text, |context, oid| about(context, oid, definition, |_| None)),
    define("pg_get_function_result", &[Oid], Text, |context, oid| {
        about(context, oid, |context, _, it| result(context, it), |it| Some(vec![it[2]]))
    }),
    define("pg_get_function_arguments", &[Oid], Text, |context, oid| {
        about(
            context,
            oid,
            |context, _, it| Some(parameter_list(context, it, false, true)),
            |it| Some(it[4..].into()),
        )
    }),
    define("pg_get_function_identity_arguments", &[Oid], Text, |context, oid| {
        about(
            context,
            oid,
            |context, _, it| Some(parameter_list(context, it, false, false)),
            |it| Some(it[4..].into()),
        )
    }),
    define("pg_get_function_arg_default", &[Oid, Type::Int4], Text, |context, arguments| {
        let function = context.catalog.object(id(arguments)).and_then(Defined::as_function);
        let parameter =
            function.and_then(|it| it.all_parameters().nth(usize::try_from(arguments[1].int() - 1).ok()?));
        Ok(parameter.and_then(|(_, parameter)| parameter_default(context, parameter)).datum())
    }),
    define("pg_get_function_sqlbody", &[Oid], Text, |_, _| Ok(Value::Null)),
    define("pg_function_is_visible", &[Oid], Type::Bool, |context, oid| {
        let is_visible = |object: &Defined| context.object_name(object, &object.name) == quote(&object.name);
        let own = context.catalog.object(id(oid)).filter(|object| object.as_function().is_some());
        Ok(own.map(is_visible).or_else(|| postgres::has("pg_proc", id(oid)).then_some(true)).datum())
    }),
    define("pg_type_is_visible", &[Oid], Type::Bool, |context, oid| {
        let own =
            context.catalog.type_with_oid(id(oid)).and_then(|declared| context.catalog.definer_of(declared));
        let own = own.map(|object| context.object_name(object, &object.name) == quote(&object.name));
        let of_row = row_types::relation(&context.catalog, id(oid))
            .map(|it| context.visible_name(it) == quote(it.name()));
        Ok(own.or(of_row).or_else(|| postgres::type_name(id(oid)).map(|_| true)).datum())
    }),
];

impl Describer<'_> {
    /// The default of a domain or a parameter.
    fn value_for(self, declared: Declared, text: &str) -> String {
        let column = Declared { typmod: Typmod::NONE, ..declared }.column("");
        spell::fill(self.style(), &Default::default(), &column, text)
            .unwrap_or_else(|| self.as_written(text, ""))
    }

    fn domain_condition(self, domain: &Domain, condition: &Expression) -> String {
        spell::domain_condition(self.style(), domain.base, &condition.text).unwrap_or_else(|| {
            let home = self.context.catalog.definer_of(Declared::plain(domain.base.ty));
            let schema =
                home.and_then(|it| self.context.catalog.schema_name(it.schema)).unwrap_or("pg_catalog");
            let from =
                format!("FROM (SELECT NULL::{}.{} AS value) domain", quote(schema), domain.base.ty.name());
            self.as_written(&condition.text, &from)
        })
    }
}
