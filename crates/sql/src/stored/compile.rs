//! A body as it is run: its program, its variables' types, and the plans that it has needed so far.

use std::sync::{Arc, OnceLock};

use catalog::{
    Catalog, Id, Name, Relation,
    objects::Declared,
    polymorphic::{Elements, Routine},
    routine::{Function, Language, Returns},
};
use host::Map;
use parking_lot::Mutex;
use syntax::plpgsql::{self, Program, Typing, Var};
use values::{Result, Type, fail};

use super::prepare::Prepared;
use crate::{
    bind,
    plan::Scalar,
    schema::{Schema, Weight},
    variables::Datum,
};

/// What a trigger's function is given after NEW and OLD.
pub const TRIGGER_VARIABLES: [(&str, Type); 10] = [
    ("tg_name", Type::Name),
    ("tg_when", Type::Text),
    ("tg_level", Type::Text),
    ("tg_op", Type::Text),
    ("tg_relid", Type::Oid),
    ("tg_relname", Type::Name),
    ("tg_table_name", Type::Name),
    ("tg_table_schema", Type::Name),
    ("tg_nargs", Type::Int4),
    ("tg_argv", Type::Array(&Type::Text)),
];

/// What one schema keeps of its stored code. Like its plans, that is shared by all the databases that have it.
#[derive(Default)]
pub struct Programs {
    compiled: Mutex<Map<Routine, Arc<Compiled>>>,
    conversions: Mutex<Map<(Id, Id, i32), Conversion>>,
}

type Conversion = Arc<(Scalar, Weight)>;

pub struct Compiled {
    pub program: Program,
    /// As the context of an error calls it.
    pub title: String,
    /// A NULL for each variable.
    pub nulls: Vec<Datum>,
    /// The variables that take its arguments, and those that make up its result.
    pub inputs: Vec<Var>,
    pub outputs: Vec<Var>,
    pub result: Datum,
    pub returns_set: bool,
    pub is_sql: bool,
    pub is_volatile: bool,
    /// It is a trigger's WHEN, which alone has no name.
    pub is_condition: bool,
    pub may_be_inlined: bool,
    pub shares_cursors: bool,
    pub may_end_transactions: bool,
    pub can_run_across: OnceLock<bool>,
    /// Whether its words say that it may try a lock without waiting.
    pub may_claim: OnceLock<bool>,
    /// One for each of the program's fragments.
    pub prepared: Vec<Mutex<Option<Arc<Prepared>>>>,
    /// The search path that found its types.
    path: Vec<Id>,
    weight: Weight,
}

impl Schema {
    /// `id` is that of whatever `make` compiles.
    pub(super) fn compiled(
        &self,
        id: Routine,
        path: &[Id],
        make: impl FnOnce() -> Result<Compiled>,
    ) -> Result<Arc<Compiled>> {
        if let Some(known) = self.programs.compiled.lock().get(&id).filter(|it| it.path == path) {
            return Ok(known.clone());
        }
        let (mut compiled, weight) = self.weighed(make)?;
        compiled.weight = weight;
        Ok(self.programs.compiled.lock().entry(id).insert_entry(Arc::new(compiled)).get().clone())
    }

    pub(super) fn conversion(&self, from: Declared, to: Declared) -> Result<Conversion> {
        let (mut known, key) = (self.programs.conversions.lock(), (from.oid(), to.oid(), to.typmod.0));
        if let Some(conversion) = known.get(&key) {
            return Ok(conversion.clone());
        }
        let made = self.weighed(|| bind::conversion(&self.catalog, from, to))?;
        Ok(known.entry(key).or_insert(Arc::new(made)).clone())
    }
}

impl Compiled {
    /// For a variable that is a row, once the call has changed definitions.
    pub fn check_type_stands(&self, variable: Var, catalog: &Catalog) -> Result<()> {
        match &self.program.variables[variable].typing {
            typing @ (Typing::Written(_) | Typing::RowOf(_))
                if !null_of(typing, &[], catalog, &self.path)
                    .is_ok_and(|now| now.has_type_of(&self.nulls[variable])) =>
            {
                syntax::refuse("assigning to a row whose table its own function has altered")
            }
            _ => Ok(()),
        }
    }

    pub fn new(
        catalog: &Catalog,
        path: &[Id],
        name: &str,
        written: &Function,
        elements: Elements,
    ) -> Result<Self> {
        let function = &*elements.instance(written)?;
        let cursors = Vec::from_iter(
            written.all_parameters().zip(0..).filter(|((_, it), _)| it.declared.is_cursor()).map(|it| it.1),
        );
        let is_sql = function.language != Language::PlPgSql;
        let (mut names, mut nulls, mut inputs, mut outputs) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (mode, parameter) in
            function.all_parameters().filter(|(mode, _)| !is_sql || !"ot".contains(*mode))
        {
            inputs.extend("ibv".contains(mode).then_some(names.len()));
            outputs.extend((!is_sql && "obt".contains(mode)).then_some(names.len()));
            names.push(vec![parameter.name.clone(), format!("${}", names.len() + 1)]);
            nulls.push(Datum::null(catalog, parameter.declared));
        }
        if function.returns == Returns::Trigger {
            let facts = TRIGGER_VARIABLES.map(|(name, ty)| (name, Datum::null(catalog, Declared::plain(ty))));
            for (name, null) in
                ["new", "old"].map(|name| (name, Datum::Row(None, None))).into_iter().chain(facts)
            {
                names.push(vec![name.into()]);
                nulls.push(null);
            }
        }
        if let (Returns::One(_) | Returns::SetOf(_), true) =
            (&function.returns, function.query.contains("$0"))
        {
            names.push(vec!["$0".into()]);
            nulls.push(Datum::null_result(catalog, function));
        }
        let program = match is_sql {
            true => plpgsql::read_sql(&function.query, name, &names, !function.returns.is_void())?,
            false => plpgsql::read(&function.query, name, &names, &cursors)?,
        };
        for variable in &program.variables[nulls.len()..] {
            nulls.push(null_of(&variable.typing, &nulls, catalog, path)?);
        }
        check_returns(&program, function, !outputs.is_empty())?;
        if let Some(&row) = program.diagnosed.iter().find(|&&it| matches!(nulls[it], Datum::Row(..))) {
            fail!(SYNTAX_ERROR, "\"{}\" is not a scalar variable", program.variables[row].name);
        }
        let types = function.parameters.iter().map(|it| {
            let domain = it.declared.domain.and_then(|id| catalog.object(id)).map(|it| it.name.clone());
            domain
                .or_else(|| crate::system::alias_name(it.declared))
                .unwrap_or_else(|| catalog.with_enum_names(&it.declared.ty.to_string(), |it| it.name.clone()))
        });
        let is_plain = !super::search_path::has_own_path(function) && !function.is_security_definer;
        let title = match name {
            _ if is_sql => format!("SQL function \"{name}\""),
            super::frame::INLINE => format!("PL/pgSQL function {name}"),
            _ => format!(
                "PL/pgSQL function {}({})",
                values::quote_identifier(name),
                Vec::from_iter(types).join(",")
            ),
        };
        Ok(Self {
            prepared: program.fragments.iter().map(|_| Mutex::default()).collect(),
            result: Datum::null_result(catalog, function),
            returns_set: function.returns.is_set(),
            is_volatile: function.volatility == 'v',
            is_condition: name.is_empty(),
            may_be_inlined: is_plain,
            shares_cursors: written.shares_cursors(),
            may_end_transactions: is_plain && (function.is_procedure || name == super::frame::INLINE),
            can_run_across: OnceLock::new(),
            may_claim: OnceLock::new(),
            path: path.into(),
            weight: Weight::default(),
            program,
            title,
            nulls,
            inputs,
            outputs,
            is_sql,
        })
    }
}

fn null_of(typing: &Typing, earlier: &[Datum], catalog: &Catalog, path: &[Id]) -> Result<Datum> {
    let name_of = |parts: &[String]| match parts {
        [name] => Ok(Name::plain(name)),
        [schema, name] => Ok(Name { schema: Some(schema.clone()), name: name.clone() }),
        _ => fail!(SYNTAX_ERROR, "invalid type name"),
    };
    let row_named = |name: &Name| match (
        catalog.find(name, path),
        catalog.find_type(name, path).and_then(|it| it.as_type()),
    ) {
        _ if crate::system::table(name, path).is_some() => {
            syntax::refuse("a type from a table of the catalogs")
        }
        (Some(found @ (Relation::Table(_) | Relation::View(_))), _) => {
            Ok(Some(Datum::null_row_of(catalog, found.id())))
        }
        (_, declared) => {
            Ok(declared.map(|it| Datum::null(catalog, it)).filter(|it| matches!(it, Datum::Row(..))))
        }
    };
    Ok(match typing {
        Typing::Given | Typing::Record | Typing::Any => Datum::Row(None, None),
        Typing::Cursor(_) => Datum::null(catalog, Declared::plain(Type::Text)),
        Typing::LikeVariable(other) => earlier[*other].clone(),
        Typing::Written(text) => {
            let written = syntax::parse(text, |parser| parser.parse_data_type())?;
            let name = syntax::own_type(&written).filter(|(_, is_array)| !is_array);
            match name.map(|(name, _)| row_named(&name)).transpose()?.flatten() {
                Some(row) => row,
                None if let Some(alias) = crate::system::Alias::declared(&written) => {
                    Datum::null(catalog, alias)
                }
                None => Datum::null(catalog, catalog.type_of_value(&written, path)?),
            }
        }
        Typing::RowOf(parts) => {
            let name = name_of(parts)?;
            name.schema.iter().try_for_each(|schema| catalog.schema(schema).map(drop))?;
            row_named(&name)?.ok_or_else(|| catalog::no_relation(&name.to_string()))?
        }
        Typing::LikeColumn(parts) => {
            let (column, table) = parts.split_last().expect("a name has a part");
            match row_named(&name_of(table)?)? {
                Some(Datum::Row(Some(shape), _)) if let Ok(at) = shape.position("", column) => {
                    Datum::null(catalog, shape.fields[at].1)
                }
                _ => fail!(SYNTAX_ERROR, "invalid type name \"{}%TYPE\"", parts.join(".")),
            }
        }
    })
}

fn check_returns(program: &Program, function: &Function, has_outputs: bool) -> Result<()> {
    let (is_set, has_result) = (function.returns.is_set(), !has_outputs && !function.returns.is_void());
    for &(adds_rows, has_value) in &program.returns {
        match (adds_rows, has_value) {
            (false, Some(true)) if function.is_procedure => {
                fail!(SYNTAX_ERROR, "RETURN cannot have a parameter in a procedure")
            }
            (false, Some(true)) if is_set || !has_result => {
                fail!(
                    DATATYPE_MISMATCH,
                    "RETURN cannot have a parameter in a function that returns a set or void, or has OUT parameters"
                )
            }
            (true, _) if !is_set => {
                fail!(DATATYPE_MISMATCH, "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function")
            }
            (true, Some(true)) if has_outputs => {
                fail!(
                    DATATYPE_MISMATCH,
                    "RETURN NEXT cannot have a parameter in function with OUT parameters"
                )
            }
            (_, Some(false)) if has_result && adds_rows == is_set => {
                fail!(SYNTAX_ERROR, "missing expression at or near \";\"")
            }
            _ => {}
        }
    }
    Ok(())
}
