//! Functions that see the catalog or the session, which `values` knows nothing of.

use values::{
    Result, SqlError,
    Type::{self, Bool, Char, Int4, Int8, Name, Oid, Text},
    Typmod, Value, fail,
};

use super::{
    Alias, Datum, Row, alias, bounds,
    describe::{self, Describer},
    pg_catalog, postgres, row, session, table,
};
use crate::{
    catalog::{Id, Part, Relation},
    sequence::{self, readings},
    sqlite::{
        context::{self, Context},
        layout,
    },
    syntax,
};

/// What [`readings::position`] takes.
const COUNTER: &[Type] = &[Oid, Int8, Bool, Int8, Int8, Int8, Int8];

/// Clients cannot call this one.
pub const NEXT_IDENTITY: &str = "pg_next_identity";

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
    /// For one that stands in FROM and gives the handles of its rows: their columns, each as `name:type`.
    pub columns: Option<&'static str>,
    /// Whether it uses those rows up, so that a second call would not give them again.
    pub consumes: bool,
    /// Whether it needs the database's rights, even for a role that has every privilege.
    pub shows_rights: bool,
    pub shows_makers: bool,
    strict: bool,
    pub(super) body: Body,
}

const STEPS_PER_CALL: usize = 10;

impl Builtin {
    pub(super) const fn optional(self, optional: usize) -> Self {
        Self { optional, ..self }
    }

    pub(super) const fn takes_nulls(self) -> Self {
        Self { strict: false, ..self }
    }

    pub(super) const fn gives(self, alias: Alias) -> Self {
        Self { gives: Some(alias), ..self }
    }

    pub(super) const fn of_relation(self) -> Self {
        Self { takes: Some(Alias::Class), ..self }
    }

    const fn draws(self) -> Self {
        Self { draws: true, ..self.of_relation().has_effects() }
    }

    pub(super) const fn has_effects(self) -> Self {
        Self { has_effects: true, ..self }
    }

    pub(super) const fn consumes(self) -> Self {
        Self { consumes: true, ..self }
    }

    pub(super) const fn shows_rights(self) -> Self {
        Self { shows_rights: true, ..self }
    }

    pub(super) const fn shows_makers(self) -> Self {
        Self { shows_makers: true, ..self.shows_rights() }
    }

    pub(super) const fn with_columns(self, columns: &'static str) -> Self {
        Self { columns: Some(columns), ..self }
    }

    /// It `is_in_order` unless SQLite makes the call, which may be once for all rows.
    pub fn call(&self, context: &mut Context, arguments: &[Value], is_in_order: bool) -> Result<Value> {
        account::spend(STEPS_PER_CALL + arguments.iter().map(Value::size).sum::<usize>() / 16)?;
        if self.strict && arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let arguments = context.with_own_ids(self.args, arguments)?;
        let result = (self.body)(context, &arguments);
        if self.name.ends_with("current_setting") {
            context.note_setting_read(&arguments[0], &result, is_in_order)?;
        }
        let mut result = result?;
        if self.result == Oid {
            context.show_oids(&mut result);
        }
        Ok(result)
    }
}

pub fn builtin(name: &str) -> Option<&'static Builtin> {
    [
        BUILTINS,
        super::objects::BUILTINS,
        super::brought::BUILTINS,
        super::client::BUILTINS,
        super::triggers::BUILTINS,
        super::rights::BUILTINS,
        super::information_schema::BUILTINS,
        super::partitions::BUILTINS,
        super::replication::BUILTINS,
        alias::BUILTINS,
        session::BUILTINS,
    ]
    .into_iter()
    .flatten()
    .find(|builtin| builtin.name == name)
}

/// Whether a function or a type of this name may take a number for an oid.
pub fn takes_oid(name: &str) -> bool {
    builtin(name).is_some_and(|builtin| builtin.args.contains(&Oid) && !builtin.draws)
        || Alias::named(name).is_some()
        || crate::bind::calls_by_oid(name)
}

pub(super) const fn define(name: &'static str, args: &'static [Type], result: Type, body: Body) -> Builtin {
    Builtin {
        name,
        args,
        optional: 0,
        result,
        takes: None,
        gives: None,
        draws: false,
        has_effects: false,
        columns: None,
        consumes: false,
        shows_rights: false,
        shows_makers: false,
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

const BUILTINS: &[Builtin] = &[
    define("pg_days_are_even", &[], Int8, |context, _| match context.env.zone.is_fixed() {
        true => Ok(0.into()),
        false => Err(values::SqlError::unsupported(
            "a RANGE of days over timestamptz, in a time zone that changes its offset,",
            "Count hours, as in interval '720 hours', or sort by the column cast to timestamp.",
        )),
    }),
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
    define("pg_enum_input", &[Int8, Text], Text, |context, arguments| {
        let ty = Type::try_from(id(arguments))?;
        let mut value = ty.parse_text(arguments[1].text(), &context.env)?;
context.catalog.finish_reading(ty, &mut value)?;
    Ok(ty.to_text(&value, &Default::default()).into())
    }),
    // These take the type's oid and the value's cell.
    define("pg_open_row", &[Int8, Text], Type::Record, open),
    define("pg_open_rows", &[Int8, Text], Type::Array(&Type::Record), open),
    define("pg_close_row", &[Type::Record], Text, |_, row| Ok(row[0].record().spell(&Default::default())?.into())),
define("pg_row", &[Type::Array(&Text)], Text, |_, fields| crate::composite::spell(fields[0].array())),
define("pg_row_field", &[Text, Int4], Text, |_, it| {
Ok(crate::composite::split(it[0].text())?.into_iter().nth(it[1].int() as usize).flatten().into())
}),
define("pg_row_is_full", &[Text], Bool, |_, it| Ok(crate::composite::split(it[0].text())?.iter().all(Option::is_some).into())),
    // Every builtin takes an oid as the client knows it, and gives one so. These two do nothing else.
    define("pg_oid_of_id", &[Int8], Oid, |_, id| Ok(id[0].clone())),
    define("pg_id_of_oid", &[Oid], Int8, |_, oid| Ok(oid[0].clone())),
    define("pg_moment_bound", &[Int8, Bool, Bool, Bool], Int8, bounds::moment),
    define("pg_prefix_bound", &[Text, Bool], Text, bounds::prefix),
    define("nextval", &[Oid], Int8, sequence::nextval).draws(),
    define(NEXT_IDENTITY, &[Oid], Int8, sequence::next_identity).draws(),
    define("currval", &[Oid], Int8, sequence::currval).of_relation(),
    define("lastval", &[], Int8, sequence::currval),
    define("setval", &[Oid, Int8, Bool], Int8, sequence::setval).optional(1).draws(),
    define("bucketbound_reserve", &[Oid, Int8, Int8], Text, sequence::reserve).draws(),
    Builtin { takes: None, ..define("bucketbound_set", &[Int8, Int8, Int8], Bool, sequence::set).draws() },
    Builtin { takes: None, ..define("bucketbound_admits", &[Int8, Int8], Bool, sequence::uses::check) },
    define("bucketbound_covers", &[Oid, Int8, Int8], Bool, sequence::covers).draws(),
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
    define("format_type", &[Oid, Int4], Text, |context, it| {
        let modifier = (!it[1].is_null()).then(|| it[1].int() as i32);
        (!it[0].is_null()).then(|| format_type(context, id(it), modifier)).transpose().map(Datum::datum)
    })
    .takes_nulls(),
    // A bit for each of UPDATE, INSERT and DELETE. The flag asks about triggers too.
    define("pg_relation_is_updatable", &[Oid, Bool], Int4, |context, oid| {
        let relation = context.catalog.find_id(id(oid));
        Ok(Value::Int(if relation.is_some_and(|it| super::updatable::is_writable(&context.catalog, it)) { 28 } else { 0 }))
    })
    .of_relation(),
    define("pg_column_is_updatable", &[Oid, Type::Int2, Bool], Bool, |context, arguments| {
        let is_updatable = |relation: crate::catalog::Relation| {
            let column = relation.columns().get(usize::try_from(arguments[1].int() - 1).ok()?)?;
            Some(super::updatable::is_writable(&context.catalog, relation) && super::updatable::columns(&context.catalog, relation).contains(&&*column.name))
        };
        Ok(context.catalog.find_id(id(arguments)).and_then(is_updatable).unwrap_or(false).into())
    })
    .of_relation(),
    define("pg_table_is_visible", &[Oid], Bool, |context, oid| {
        let system = || table::ALL.iter().find(|table| table.oid == id(oid)).map(|table| context.is_on_path(table.schema));
        let composite = || context.catalog.composites().find(|(_, own)| own.relation == id(oid)).map(|(it, _)| context.is_on_path(it.schema));
        Ok(context.catalog.find_id(id(oid)).map(|relation| context.is_visible(relation)).or_else(system).or_else(composite).into())
    }),
    define("pg_collation_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_collation", id(oid)))),
    define("pg_get_expr", &[Text, Oid, Bool], Text, |_, arguments| {
        Ok(describe::read_tree(arguments[0].text(), is_pretty(arguments, 2)).datum())
    })
    .optional(1),
    define("pg_get_constraintdef", &[Oid, Bool], Text, |context, arguments| {
        let describer = Describer { context, pretty: is_pretty(arguments, 1) };
Ok(describer.constraint(id(arguments)).or_else(|| super::objects::domain_constraint(describer, id(arguments)))
            .or_else(|| super::triggers::constraint(&context.catalog, id(arguments))).into())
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
        let Some(view) = context.catalog.queries().inspect(|_| account::charge(1)).find(|view| view.id == id(arguments)) else {
            return Ok(Value::Null);
        };
        Describer { context, pretty: is_pretty(arguments, 1) }.view(view).map(Value::from)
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
        Ok(comment(context, arguments.get(1).map(Value::text), id(arguments), 0))
    })
    .optional(1),
    define("col_description", &[Oid, Int4], Text, |context, arguments| {
        Ok(comment(context, Some("pg_class"), id(arguments), arguments[1].int() as usize))
    }),
    define("pg_index_column_has_property", &[Oid, Int4, Text], Bool, |context, arguments| {
        let Some(Relation::Index(_, index)) = context.catalog.find_id(id(arguments)) else { return Ok(Value::Null) };
        let Some(key) = index.keys.get((arguments[1].int() - 1) as usize) else { return Ok(Value::Null) };
        let is_ordered = index.method == crate::catalog::Method::BTree;
        Ok(match &*arguments[2].text().to_ascii_lowercase() {
            "asc" => is_ordered && !key.descending,
            "desc" => is_ordered && key.descending,
            "nulls_first" => is_ordered && key.nulls_first,
            "nulls_last" => is_ordered && !key.nulls_first,
            "orderable" => is_ordered,
            other => return syntax::refuse(format_args!("the index property {other}")),
        }
        .into())
    })
    .of_relation(),
    // A `name` can be subscripted as an array of bytes, from 0.
    define("pg_name_byte", &[Name, Int4], Char, |_, it| match byte_of_name(it) {
        Value::Text(byte) if !byte.is_ascii() => syntax::refuse("a byte of a name beyond ASCII"),
        byte => Ok(byte),
    }),
    define("pg_name_byte_to_equate", &[Name, Int4], Char, |_, it| Ok(byte_of_name(it))),
    define("_pg_char_max_length", &[Oid, Int4], Int4, |_, it| {
        let has_length = matches!(Type::from_oid(id(it)), Some(Type::Varchar | Type::Bpchar)) && it[1].int() >= 0;
        Ok(has_length.then(|| it[1].int() - 4).into())
    }),
    define("pg_size_pretty", &[Type::Numeric], Text, |context, bytes| {
        let mut size = Int8.parse_text(&bytes[0].numeric().to_string(), &context.env).or_else(|_| syntax::refuse("such a size"))?.int();
        if size.unsigned_abs() < 10 << 10 {
            return Ok(format!("{size} bytes").into());
        }
        // From here on it counts halves, to round by.
        size /= 1 << 9;
        let mut units = &["kB", "MB", "GB", "TB", "PB"][..];
        while size.abs() >= (20 << 10) - 1 && units.len() > 1 {
            (size, units) = (size / (1 << 10), &units[1..]);
        }
        Ok(format!("{} {}", (size + size.signum()) / 2, units[0]).into())
    }),
    // The b-trees that hold a relation's own rows, or its indexes', or both. In this JSON object each is a value, and its
    // name says which of its pages count. A clustered table is one tree: its `rows`, and above them its `key`.
    define("pg_stored_as", &[Oid, Bool, Bool], Text, |context, it| {
        let (own, with_indexes) = (it[1].bool(), it[2].bool());
        let mut trees = Vec::new();
        match context.catalog.find_id(id(it)) {
            Some(Relation::Table(table)) => {
                let part = match (layout::clustering_key(table), own, with_indexes) {
                    (Some(_), true, true) => Some("both"),
                    (Some(_), true, false) => Some("rows"),
                    (Some(_), false, _) => Some("key"),
                    (None, ..) => own.then_some("all"),
                };
                trees.extend(part.map(|part| (part, layout::table(table))));
                if with_indexes {
                    trees.extend(table.indexes.iter().map(|index| ("all", layout::index(index.id))));
                }
            }
            Some(Relation::Index(table, index)) if own => trees.push(match layout::clustering_key(table) {
                Some(key) if key.id == index.id => ("key", layout::table(table)),
                _ => ("all", layout::index(index.id)),
            }),
            None if !table::ALL.iter().any(|table| table.oid == id(it)) => return Ok(Value::Null),
            _ => {}
        }
        let members = Vec::from_iter(trees.iter().map(|(part, tree)| format!("\"{part}\":{tree}")));
        Ok(format!("{{{}}}", members.join(",")).into())
    })
    .of_relation(),
    define("pg_last_value", COUNTER, Int8, |context, it| Ok(readings::position(context, it)?.0.into())).takes_nulls(),
    define("pg_is_called", COUNTER, Bool, |context, it| Ok(readings::position(context, it)?.1.into())).takes_nulls(),
    define("acldefault", &[Char, Oid], Type::Array(&Text), |context, it| {
        let (everyone, owner) = match it[0].text() {
            "r" => ("", "arwdDxt"),
            "s" => ("", "rwU"),
            "n" => ("", "UC"),
            "d" => ("Tc", "CTc"),
            "f" => ("X", "X"),
            "T" | "l" => ("U", "U"),
            "F" | "S" => ("", "U"),
            "t" => ("", "C"),
            "L" => ("", "rw"),
            "c" => ("", ""),
            other => return syntax::refuse(format_args!("the kind of object {other}")),
        };
        let role = session::role_name(context, id(&it[1..])).map_or(it[1].int().to_string(), String::from);
        let items = [("", everyone), (&role, owner)].into_iter().filter(|(_, rights)| !rights.is_empty());
        Ok(Vec::from_iter(items.map(|(grantee, rights)| format!("{grantee}={rights}/{role}"))).datum())
    }),
    define("aclexplode", &[Type::Array(&Text)], Text, |context, items| {
        const RIGHTS: &str = "aINSERT rSELECT wUPDATE dDELETE DTRUNCATE xREFERENCES tTRIGGER XEXECUTE UUSAGE CCREATE \
            TTEMPORARY cCONNECT";
        let mut rows = Vec::new();
        for item in items[0].array().iter().filter(|item| !item.is_null()) {
            let oid = |role: &str| if role.is_empty() { 0 } else { session::role_oid(&role.trim_matches('"').replace("\"\"", "\"")) };
            let parts = item.text().split_once('=').and_then(|(grantee, rest)| Some((grantee, rest.split_once('/')?)));
            let parts = parts.map(|(grantee, (held, grantor))| (oid(grantee), held, oid(grantor)));
            let Some((grantee, held, grantor)) = parts else { return syntax::refuse("this aclitem") };
            let rights = RIGHTS.split(' ').filter(|right| held.contains(&right[..1]));
            rows.extend(rights.map(|right| row![grantor: grantor, grantee: grantee, privilege_type: &right[1..], is_grantable: false]));
        }
        shelved(context, ACL_COLUMNS, rows)
    })
    .with_columns(ACL_COLUMNS),
    define("pg_options_to_table", &[Type::Array(&Text)], Text, |context, options| {
        let of = |option: &Value| {
            let mut parts = option.text().splitn(2, '=');
            row![option_name: parts.next(), option_value: parts.next()]
        };
        shelved(context, OPTION_COLUMNS, options[0].array().iter().filter(|it| !it.is_null()).map(of).collect())
    })
    .with_columns(OPTION_COLUMNS),
    define("pg_get_keywords", &[], Text, |context, _| {
        let mut words: Vec<_> = postgres::KEYWORDS.iter().flat_map(|it| it[2..].iter().map(|word| (*word, it[0], it[1]))).collect();
        words.sort_unstable();
        let of = |(word, category, is_bare)| {
            let description = match category {
                "U" => "unreserved",
                "C" => "unreserved (cannot be function or type name)",
                "T" => "reserved (can be function or type name)",
                _ => "reserved",
            };
            row![word: word, catcode: category, barelabel: is_bare, catdesc: description,
                 baredesc: if is_bare == "t" { "can be bare label" } else { "requires AS" }]
        };
        shelved(context, KEYWORD_COLUMNS, words.into_iter().map(of).collect())
    })
    .with_columns(KEYWORD_COLUMNS),
    define("pg_tablespace_location", &[Oid], Text, |_, _| Ok("".into())),
    define("pg_operator_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_operator", id(oid)))),
    define("pg_opclass_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_opclass", id(oid)))),
    define("pg_opfamily_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_opfamily", id(oid)))),
    define("pg_conversion_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_conversion", id(oid)))),
    define("pg_statistics_obj_is_visible", &[Oid], Bool, |_, _| Ok(Value::Null)),
    define("pg_ts_config_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_ts_config", id(oid)))),
    define("pg_ts_dict_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_ts_dict", id(oid)))),
    define("pg_ts_parser_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_ts_parser", id(oid)))),
    define("pg_ts_template_is_visible", &[Oid], Bool, |context, oid| Ok(is_visible(context, "pg_ts_template", id(oid)))),
    // What we have none of.
    define("shobj_description", &[Oid, Name], Text, |_, _| Ok(Value::Null)),
    define("pg_get_ruledef", &[Oid, Bool], Text, |_, _| syntax::refuse("a view as a rule")).optional(1),
    define("pg_get_statisticsobjdef", &[Oid], Text, |_, _| Ok(Value::Null)),
    define("pg_my_temp_schema", &[], Oid, |context, _| Ok(context.temporary_schema().unwrap_or(0).datum())),
    define("pg_is_other_temp_schema", &[Oid], Bool, |context, schema| Ok(context.is_others_temporary(id(schema)).into())),
    define("pg_get_statisticsobjdef_columns", &[Oid], Text, |_, _| Ok(Value::Null)),
];

const ACL_COLUMNS: &str = "grantor:oid grantee:oid privilege_type:text is_grantable:bool";
const OPTION_COLUMNS: &str = "option_name:text option_value:text";
const KEYWORD_COLUMNS: &str = "word:text catcode:char barelabel:bool catdesc:text baredesc:text";

pub(super) fn shelved(context: &mut Context, columns: &'static str, rows: Vec<Row>) -> Result<Value> {
    Ok(context::list(table::shelve_rows(&table::columns(columns), rows, context)?).into())
}

/// For the kinds of object that only the system and its extensions define. NULL if there is no such object.
fn is_visible(context: &Context, catalog: &str, object: Id) -> Value {
    let is_listed = || {
        let tables =
            pg_catalog::TABLES.iter().chain(super::objects::TABLES).filter(|table| table.name == catalog);
        tables.flat_map(|table| (table.rows)(context)).any(|row| row.contains(&("oid", object.datum())))
    };
    (postgres::has(catalog, object) || is_listed()).then_some(true).datum()
}

/// The modifier may be any number, and not only one that the type could have.
fn format_type(context: &Context, oid: Id, modifier: Option<i32>) -> Result<String> {
    let name = context.own_type_with_oid(oid).or_else(|| Type::from_oid(oid).map(|ty| ty.to_string()));
    let Some(name) = name.or_else(|| postgres::type_name(oid)) else {
        return Ok(if oid == 0 { "-" } else { "???" }.into());
    };
    let (element, brackets) = name.split_at(name.trim_end_matches("[]").len());
    let element = match (element, modifier) {
        ("character", Some(..0)) => "bpchar".into(),
        ("bit", Some(..0)) => "\"bit\"".into(),
        (_, None | Some(..0))
        | ("boolean" | "smallint" | "integer" | "bigint" | "real" | "double precision", _)
        | ("character" | "character varying", Some(..=4))
        | ("numeric", Some(..4)) => element.into(),
        ("character" | "character varying", Some(modifier)) => {
            format!("{element}({})", Typmod(modifier).length())
        }
        ("numeric", Some(modifier)) => Type::Numeric.format(Typmod(modifier)),
        ("interval", Some(modifier)) => match (modifier >> 16, modifier & 0xffff) {
            (0x7fff, 0xffff) => element.into(),
            (0x7fff, digits) => format!("interval({digits})"),
            _ => return syntax::refuse("the name of an interval that is limited to some units"),
        },
        (_, Some(digits)) if element.ends_with(" time zone") => {
            element.replacen(' ', &format!("({digits}) "), 1)
        }
        (_, Some(modifier)) => format!("{element}({modifier})"),
    };
    Ok(element + brackets)
}

fn open(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let ty = Type::try_from(id(arguments))?;
    context.catalog.open(ty, &ty.parse_text(arguments[1].text(), &context.env)?)
}

fn is_pretty(arguments: &[Value], at: usize) -> bool {
    arguments.get(at).is_some_and(Value::bool)
}

pub(super) fn id(arguments: &[Value]) -> Id {
    arguments[0].int() as Id
}

fn comment(context: &Context, catalog: Option<&str>, object: Id, column: usize) -> Value {
    let mut comments = pg_catalog::comments(&context.catalog);
    let found =
        comments.find(|it| (it.1, it.2) == (object, column) && catalog.is_none_or(|catalog| catalog == it.0));
    found.map(|it| it.3).datum()
}

fn byte_of_name(arguments: &[Value]) -> Value {
    match arguments[0].text().as_bytes().get(arguments[1].int() as usize) {
        Some(&byte) => char::from(byte).to_string().into(),
        None => (0..64).contains(&arguments[1].int()).then_some("").datum(),
    }
}
