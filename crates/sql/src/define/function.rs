//! CREATE FUNCTION and CREATE PROCEDURE.

use catalog::routine::Language;
use values::{Extension, Result, SqlError, Type, Typmod, fail};

use super::{
    Definer, STORED,
    tree::{NewFunction, NewParameter, NewReturns, RoutineType},
};
use crate::{
    Object,
    catalog::{Name, Relation, Table},
    objects::{Body, Declared, Defined, Function, Parameter, Returns},
    stored,
    syntax::{self, refuse},
};

const MAX_PARAMETERS: usize = 100;

/// A call would have to choose among PostgreSQL's overloads too, and we do not know them all.
pub fn check_name(catalog: &catalog::Catalog, name: &str) -> Result<()> {
    if values::is_builtin(name)
        || Extension::of_function(name)
            .is_some_and(|it| it.name == "pg_stat_statements" || catalog.extension(it.name).is_some())
        || name.starts_with("bucketbound_")
    {
        return Err(SqlError::unsupported(
            format_args!("a function with PostgreSQL's name {name}"),
            "Give it another name.",
        ));
    }
    Ok(())
}

/// Whether both could take a call with the same number of arguments.
fn may_rival(one: &Function, other: &Function) -> bool {
    let required = |function: &Function| function.parameters.iter().filter(|it| it.default.is_none()).count();
    required(one) <= other.parameters.len() && required(other) <= one.parameters.len()
}

fn is_named(written: &RoutineType, name: &str) -> bool {
    matches!(written, RoutineType::Written(written) if syntax::type_name(written).0 == name)
}

impl Definer<'_> {
    pub(super) fn set_security(&mut self, id: catalog::Id, lends_rights: bool) -> Result<()> {
        match &mut self.object_mut(id).body {
            Body::Function(function) if function.language != Language::Query || !lends_rights => {
                function.is_security_definer = lends_rights
            }
            _ => {
                return Err(SqlError::unsupported(
                    "making a function of one query SECURITY DEFINER afterwards",
                    "Use CREATE OR REPLACE.",
                ));
            }
        }
        if lends_rights {
            self.lend_own_rights(id);
        }
        Ok(())
    }

    /// A function forgets its types' modifiers.
    pub(super) fn routine_type(&self, written: &RoutineType) -> Result<Declared> {
        let declared = match written {
            RoutineType::Written(written)
                if let Some(any) = Declared::polymorphic(&syntax::type_name(written).0) =>
            {
                return Ok(any);
            }
            RoutineType::Written(written) if let Some(alias) = crate::system::Alias::declared(written) => {
                alias
            }
            RoutineType::Written(written) => self.catalog.type_of_value(written, &self.path)?,
            RoutineType::OfColumn(table, column) => {
                let columns = self.catalog.relation(table, &self.path)?.columns();
                let Some(found) = columns.iter().find(|it| it.name == *column && !it.dropped) else {
                    fail!(UNDEFINED_COLUMN, "column \"{column}\" of relation \"{table}\" does not exist");
                };
                found.declared()
            }
        };
        match declared.ty {
            Type::Void | Type::Unknown => refuse(format_args!("type {} in this place", declared.ty)),
            _ if declared.domain.is_some() => Ok(declared),
            _ => Ok(Declared { typmod: Typmod::NONE, ..declared }),
        }
    }

    /// Those that have one of these modes.
    pub(super) fn parameters(&self, written: &[NewParameter], modes: &str) -> Result<Vec<Parameter>> {
        if written.len() > MAX_PARAMETERS {
            fail!(TOO_MANY_ARGUMENTS, "functions cannot have more than {MAX_PARAMETERS} arguments");
        }
        let (mut parameters, mut last_mode) = (Vec::<Parameter>::new(), 'i');
        for NewParameter { mode, name, data_type, default } in
            written.iter().filter(|it| modes.contains(it.mode))
        {
            let declared = self.routine_type(data_type)?;
            if !name.is_empty() && parameters.iter().any(|earlier| earlier.name == *name) {
                fail!(INVALID_FUNCTION_DEFINITION, "parameter name \"{name}\" used more than once");
            } else if *mode == 'o' && default.is_some() {
                fail!(INVALID_FUNCTION_DEFINITION, "only input parameters can have default values");
            } else if *mode != 'o'
                && default.is_none()
                && parameters.iter().any(|earlier| earlier.default.is_some())
            {
                fail!(
                    INVALID_FUNCTION_DEFINITION,
                    "input parameters after one with a default value must also have defaults"
                );
            } else if std::mem::replace(&mut last_mode, *mode) == 'v'
                || (*mode == 'v' && declared.element().is_none())
            {
                fail!(
                    INVALID_FUNCTION_DEFINITION,
                    "VARIADIC parameter must be an array, and the last input parameter"
                );
            }
            syntax::refuse_any(&[(
                default.is_some() && declared.polymorphic_name().is_some(),
                "a default for a polymorphic parameter",
            )])?;
            let stored = |expr: &sqlparser::ast::Expr| {
                self.binder().over_row(
                    &*self.qualified(expr)?,
                    &Table::default(),
                    STORED,
                    "DEFAULT expressions",
                )?;
                self.free_standing(expr, "a parameter's default")
            };
            let default = default.as_deref().map(stored).transpose()?;
            self.check_default(default.as_deref(), declared)?;
            parameters.push(Parameter {
                name: name.clone(),
                declared,
                default: default.filter(|_| modes.contains('i')),
            });
        }
        Ok(parameters)
    }

    fn returns(&self, kind: Object, written: Option<&NewReturns>, outputs: &[Parameter]) -> Result<Returns> {
        let (result, is_set) = match (written, outputs) {
            (None, []) if kind == Object::Procedure => return Ok(Returns::One(Declared::plain(Type::Void))),
            (None, []) => fail!(INVALID_FUNCTION_DEFINITION, "function result type must be specified"),
            (None, [only]) if kind == Object::Function => return Ok(Returns::One(only.declared)),
            (None, _) => return Ok(Returns::Record),
            (Some(NewReturns::Table(columns)), []) => {
                return self.parameters(columns, "i").map(Returns::Table);
            }
            (Some(NewReturns::Table(_)), _) => {
                fail!(SYNTAX_ERROR, "OUT and INOUT arguments aren't allowed in TABLE functions")
            }
            (Some(NewReturns::One(result)), _) => (result, false),
            (Some(NewReturns::SetOf(result)), _) => (result, true),
        };
        let own = if let RoutineType::Written(written) = result { syntax::own_type(written) } else { None };
        let [one, set] = match own.and_then(|(name, is_array)| self.find(&name).filter(|_| !is_array)) {
            _ if is_named(result, "record") => [Returns::Record, Returns::Records],
            _ if is_named(result, "trigger") && !is_set => [Returns::Trigger, Returns::Trigger],
            _ if is_named(result, "void") && !is_set => {
                [Returns::One, Returns::SetOf].map(|it| it(Declared::plain(Type::Void)))
            }
            Some(relation @ (Relation::Table(_) | Relation::View(_))) => {
                [Returns::RowOf(relation.id()), Returns::RowsOf(relation.id())]
            }
            _ => self.routine_type(result).map(|result| [Returns::One(result), Returns::SetOf(result)])?,
        };
        let fits = match outputs {
            [] => true,
            [only] => one == Returns::One(only.declared),
            _ => one == Returns::Record,
        };
        if !fits {
            fail!(INVALID_FUNCTION_DEFINITION, "function result type must be that of the OUT parameters");
        }
        Ok(if is_set { set } else { one })
    }

    /// Without `parameters`, it must be the only one of its name.
    pub(super) fn function(&self, name: &Name, parameters: Option<&[NewParameter]>) -> Result<&Defined> {
        let oids = |list: &[NewParameter]| {
            list.iter()
                .filter(|it| it.mode != 'o')
                .map(|it| Ok(self.routine_type(&it.data_type)?.oid()))
                .collect::<Result<Vec<_>>>()
        };
        let (wanted, mut found) =
            (parameters.map(oids).transpose()?, self.catalog.callables(name, &self.path));
        if found.iter().any(|object| object.as_function().is_none()) {
            return refuse("changing an extension's function");
        }
        let may_list_outputs = |function: &Function, list: &[NewParameter]| {
            function.is_procedure
                && function.modes.contains('o')
                && function.modes.len() == list.len()
                && list.iter().all(|it| it.mode == 'i')
        };
        if found
            .iter()
            .flat_map(|it| it.as_function().zip(parameters))
            .any(|(it, list)| may_list_outputs(it, list))
        {
            return refuse("naming a procedure by its OUT parameters, without the word OUT,");
        }
        found.retain(|object| wanted.as_ref().is_none_or(|wanted| has_signature(object, wanted)));
        match found[..] {
            [] => fail!(UNDEFINED_FUNCTION, "function {name} does not exist"),
            [_, _, ..] if wanted.is_none() => {
                fail!(AMBIGUOUS_FUNCTION, "function name \"{name}\" is not unique")
            }
            [first, ..] => Ok(first),
        }
    }

    /// Our names for the schemas of a function's SET clause, which lists none if it says FROM CURRENT.
    fn local_path(&self, written: &[String]) -> Result<Vec<String>> {
        let context = self.runner.connection.context();
        if written.is_empty() {
            return context.current_path();
        }
        let local = |name: &String| match &**name {
            "" | "$user" | catalog::temporary::PG_TEMP => Ok(name.clone()),
            name if name.starts_with("pg_temp_") => Err(SqlError::unsupported(
                "a temporary schema's own name in a function's search_path",
                "Write pg_temp.",
            )),
            name => context.local_schema(name).map(String::from),
        };
        written.iter().map(local).collect()
    }

    pub(super) fn create_function(&mut self, written: &NewFunction) -> Result<()> {
        let &NewFunction {
            kind,
            is_plpgsql,
            ref name,
            or_replace,
            ref parameters,
            ref returns,
            ref query,
            volatility,
            is_strict,
            ref path,
            is_security_definer,
            parallel,
            cost,
            rows,
            ref settings,
        } = written;
        let mut later = parameters.iter().skip_while(|it| it.default.is_none() && it.mode != 'v');
        if kind == Object::Procedure && later.any(|it| it.mode == 'o') {
            fail!(
                INVALID_FUNCTION_DEFINITION,
                "a procedure's OUT parameter cannot follow one that is VARIADIC or has a default"
            );
        }
        let modes = Some(String::from_iter(parameters.iter().map(|it| it.mode)))
            .filter(|it| it.contains(['o', 'b', 'v']));
        let (schema, parameters, outputs) =
            (self.home(name)?, self.parameters(parameters, "ibv")?, self.parameters(parameters, "ob")?);
        check_name(&self.catalog, &name.name)?;
        let returns = self.returns(kind, returns.as_ref(), &outputs)?;
        let Some(query) = query.clone() else {
            fail!(INVALID_FUNCTION_DEFINITION, "no function body specified")
        };
        if cost.into_iter().chain(rows).any(|estimate| estimate <= 0.0)
            || (rows.is_some() && !returns.is_set())
        {
            fail!(INVALID_PARAMETER, "COST and ROWS must be positive, and only a set has ROWS");
        }
        if returns == Returns::Trigger && !(is_plpgsql && parameters.is_empty()) {
            fail!(
                INVALID_FUNCTION_DEFINITION,
                "a trigger's function must be in PL/pgSQL, and cannot have declared arguments"
            );
        } else if kind == Object::Procedure
            && (volatility, is_strict, parallel, cost) != ('v', false, 'u', None)
        {
            fail!(INVALID_FUNCTION_DEFINITION, "invalid attribute in procedure definition");
        }
        let is_plain = outputs.is_empty()
            && !returns.is_void()
            && !returns.is_row()
            && returns != Returns::Records
            && parameters.iter().all(|it| it.declared.polymorphic_name().is_none());
        let language = match is_plpgsql {
            true => Language::PlPgSql,
            false
                if is_plain
                    && !is_security_definer
                    && settings.is_empty()
                    && !query.contains("set_config")
                    && crate::parse::is_one_query(&query)? =>
            {
                let is_own = |it: &str| it == name.name || parameters.iter().any(|own| own.name == it);
                self.runner.connection.context().check_qualifiers(&query, is_own)?;
                Language::Query
            }
            false => Language::Statements,
        };
        let signature = Vec::from_iter(parameters.iter().map(|parameter| parameter.declared.oid()));
        let mut function = Function {
            parameters,
            returns,
            query,
            volatility,
            is_strict,
            path_ids: None,
            is_security_definer,
            parallel,
            cost,
            rows,
            language,
            outputs,
            modes: modes.unwrap_or_default(),
            is_procedure: kind == Object::Procedure,
            settings: settings.clone(),
            guise: Default::default(),
        };
        if let Some(written) = path {
            stored::search_path::set_path(&mut function, &self.local_path(written)?);
        }

        function.check_results_can_be_deduced()?;
        let namesakes = self.catalog.callables_in(schema, &name.name);
        // Stored calls are resolved by their names each time, and PostgreSQL's only once.
        let rivals =
            namesakes.iter().filter(|object| object.as_function().is_some_and(|it| may_rival(it, &function)));
        let rivals = Vec::from_iter(rivals.map(|object| object.id));
        let id = match namesakes.into_iter().find(|object| has_signature(object, &signature)) {
            None if !rivals.is_empty() && self.calls_any(&rivals) => {
                return Err(SqlError::unsupported(
                    "a new overload of a function that a view, a default, a check or an index calls",
                    "Give it another name, or create it before what calls the other.",
                ));
            }
            None => {
                let id = self.catalog.new_id();
                self.add_object(id, schema, &name.name, Body::Function(function))?;
                id
            }
            Some(_) if !or_replace => fail!(
                DUPLICATE_FUNCTION,
                "function \"{}\" already exists with same argument types",
                name.name
            ),
            Some(old) if old.kind() != kind => fail!(WRONG_OBJECT_TYPE, "cannot change routine kind"),
            Some(old) => {
                let (id, old) = (old.id, old.as_function().expect("it has a signature"));
                self.check_owns(id)?;
                let keeps = |(old, new): (&Parameter, &Parameter)| {
                    (old.name.is_empty() || old.name == new.name)
                        && old.default.is_some() <= new.default.is_some()
                };
                if old.returns != function.returns
                    || (old.outputs != function.outputs && old.outputs.len().max(function.outputs.len()) > 1)
                    || !old.parameters.iter().zip(&function.parameters).all(keeps)
                {
                    fail!(
                        INVALID_FUNCTION_DEFINITION,
                        "cannot change the result or the parameters of existing function {name}"
                    );
                }
                self.check_not_reserved(id)?;
                self.keeping_indexes(|definer| {
                    definer.object_mut(id).body = Body::Function(function);
                    Ok(())
                })?;
                id
            }
        };
        if is_security_definer {
            self.lend_own_rights(id);
        }
        // A dump makes its functions before the tables that they read.
        let is_unchecked = self
            .runner
            .connection
            .context()
            .settings
            .as_ref()
            .is_some_and(|settings| settings.trusts_function_bodies);
        let made = self.catalog.object(id).expect("it was just made");
        // A query that cannot be made a part of its caller's, because it draws random numbers for one, can still run alone.
        let must_run_alone =
            made.as_function().filter(|it| volatility == 'v' && !it.is_interpreted()).is_some_and(|it| {
                self.binder()
                    .check_function(made, it)
                    .is_err_and(|error| error.state == values::SqlState::NOT_SUPPORTED)
            });
        if must_run_alone && let Body::Function(function) = &mut self.object_mut(id).body {
            function.language = Language::Statements;
        }
        let object = self.catalog.object(id).expect("it was just made");
        match object.as_function() {
            Some(function) if function.is_interpreted() => stored::check_body(
                &self.runner.connection.context(),
                &self.catalog,
                &object.name,
                function,
                !is_unchecked,
            ),
            Some(function) if !is_unchecked => self.binder().check_function(object, function),
            _ => Ok(()),
        }
    }
}

pub(super) fn has_signature(object: &Defined, oids: &[u32]) -> bool {
    object.as_function().is_some_and(|function| {
        function.parameters.iter().map(|it| it.declared.oid()).eq(oids.iter().copied())
    })
}
