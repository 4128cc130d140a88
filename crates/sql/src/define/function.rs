//! CREATE FUNCTION, in `LANGUAGE sql`.

use sqlparser::ast::DataType;
use values::{Extension, Result, SqlError, Typmod, fail};

use super::{
    Definer, STORED,
    tree::{NewFunction, NewParameter, NewReturns},
};
use crate::{
    catalog::{Name, Relation, Table},
    objects::{Body, Declared, Defined, Function, Parameter, Returns},
    syntax::{self, refuse},
};

const MAX_PARAMETERS: usize = 100;

/// A call would have to choose among PostgreSQL's overloads too, and we do not know them all.
pub fn check_name(name: &str) -> Result<()> {
    if values::is_builtin(name) || Extension::of_function(name).is_some() || name.starts_with("bucketbound_")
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

impl Definer<'_> {
    /// A function forgets its types' modifiers.
    fn routine_type(&self, written: &DataType) -> Result<Declared> {
        match self.catalog.data_type(written, &self.path)? {
            declared if matches!(declared.ty, values::Type::Void | values::Type::Unknown) => {
                refuse(format_args!("type {} in a function", declared.ty))
            }
            declared if declared.domain.is_some() => Ok(declared),
            declared => Ok(Declared { typmod: Typmod::NONE, ..declared }),
        }
    }

    fn parameters(&self, written: &[NewParameter]) -> Result<Vec<Parameter>> {
        if written.len() > MAX_PARAMETERS {
            fail!(TOO_MANY_ARGUMENTS, "functions cannot have more than {MAX_PARAMETERS} arguments");
        }
        let mut parameters = Vec::<Parameter>::new();
        for NewParameter { name, data_type, default } in written {
            if !name.is_empty() && parameters.iter().any(|earlier| earlier.name == *name) {
                fail!(INVALID_FUNCTION_DEFINITION, "parameter name \"{name}\" used more than once");
            } else if default.is_none() && parameters.iter().any(|earlier| earlier.default.is_some()) {
                fail!(
                    INVALID_FUNCTION_DEFINITION,
                    "input parameters after one with a default value must also have defaults"
                );
            }
            let stored = |expr: &sqlparser::ast::Expr| {
                self.binder().over_row(
                    &*self.qualified(expr)?,
                    &Table::default(),
                    STORED,
                    "DEFAULT expressions",
                )?;
                self.free_standing(expr, "a parameter's default")
            };
            let (declared, default) =
                (self.routine_type(data_type)?, default.as_deref().map(stored).transpose()?);
            self.check_default(default.as_deref(), declared)?;
            parameters.push(Parameter { name: name.clone(), declared, default });
        }
        Ok(parameters)
    }

    /// Without `parameters`, it must be the only one of its name.
    pub(super) fn function(&self, name: &Name, parameters: Option<&[NewParameter]>) -> Result<&Defined> {
        let oids = |list: &[NewParameter]| {
            list.iter().map(|it| Ok(self.routine_type(&it.data_type)?.oid())).collect::<Result<Vec<_>>>()
        };
        let (wanted, mut found) =
            (parameters.map(oids).transpose()?, self.catalog.callables(name, &self.path));
        if found.iter().any(|object| object.as_function().is_none()) {
            return refuse("changing an extension's function");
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

    /// A function's query is kept as it was written, and a qualifier in it is read as one of this database's schemas.
    /// So its author must mean that too.
    fn check_qualifiers(&self, query: &str, function: &str, parameters: &[Parameter]) -> Result<()> {
        let mut qualifiers = crate::scan::qualifiers(query, |name| self.find(name).is_some())?;
        qualifiers.retain(|name| name != function && parameters.iter().all(|it| it.name != *name));
        super::each_name(&mut syntax::query(query)?, |_, text| {
            qualifiers.extend(syntax::name_in(text).ok().and_then(|name| name.schema));
        });
        let context = self.runner.connection.context();
        match qualifiers.iter().find(|&name| !context.local_schema(name).is_ok_and(|local| local == name)) {
            Some(name) if !context.is_missing => Err(SqlError::unsupported(
                format_args!(
                    "the qualifier \"{name}\" in a function's query, unless you connected to the function's database,"
                ),
                "Leave it out, and give the function SET search_path.",
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn create_function(&mut self, written: &NewFunction) -> Result<()> {
        let &NewFunction {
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
        } = written;
        let (schema, parameters) = (self.home(name)?, self.parameters(parameters)?);
        check_name(&name.name)?;
        let returns = match returns {
            NewReturns::One(result) => Returns::One(self.routine_type(result)?),
            NewReturns::Table(columns) => Returns::Table(self.parameters(columns)?),
            NewReturns::SetOf(result) => match syntax::own_type(result)
                .and_then(|(name, is_array)| self.find(&name).filter(|_| !is_array))
            {
                Some(relation @ (Relation::Table(_) | Relation::View(_))) => Returns::RowsOf(relation.id()),
                _ => Returns::SetOf(self.routine_type(result)?),
            },
        };
        let Some(query) = query.clone() else {
            fail!(INVALID_FUNCTION_DEFINITION, "no function body specified")
        };
        if cost.into_iter().chain(rows).any(|estimate| estimate <= 0.0)
            || (rows.is_some() && matches!(returns, Returns::One(_)))
        {
            fail!(INVALID_PARAMETER, "COST and ROWS must be positive, and only a set has ROWS");
        }
        crate::parse::check_is_one_query(&query)?;
        self.check_qualifiers(&query, &name.name, &parameters)?;
        let entries =
            path.as_ref().map(|path| path.iter().filter(|name| !["", "pg_temp"].contains(&name.as_str())));
        let schema_id = |name: &String| {
            self.runner
                .connection
                .context()
                .find_schema(name)?
                .map_or_else(|| refuse("a missing schema in a function's search_path"), Ok)
        };
        let path = entries.map(|entries| entries.map(schema_id).collect()).transpose()?;
        let signature = Vec::from_iter(parameters.iter().map(|parameter| parameter.declared.oid()));
        let function = Function {
            parameters,
            returns,
            query,
            volatility,
            is_strict,
            path,
            is_security_definer,
            parallel,
            cost,
            rows,
        };

        let namesakes = self.catalog.callables(&Name::plain(&name.name), &[schema]);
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
            Some(old) => {
                let (id, old) = (old.id, old.as_function().expect("it has a signature"));
                let keeps = |(old, new): (&Parameter, &Parameter)| {
                    (old.name.is_empty() || old.name == new.name)
                        && old.default.is_some() <= new.default.is_some()
                };
                if old.returns != function.returns
                    || !old.parameters.iter().zip(&function.parameters).all(keeps)
                {
                    fail!(
                        INVALID_FUNCTION_DEFINITION,
                        "cannot change the result or the parameters of existing function {name}"
                    );
                }
                self.keeping_indexes(|definer| {
                    definer.object_mut(id).body = Body::Function(function);
                    Ok(())
                })?;
                id
            }
        };
        // A dump makes its functions before the tables that they read.
        let is_unchecked = self
            .runner
            .connection
            .context()
            .settings
            .as_ref()
            .is_some_and(|settings| settings.trusts_function_bodies);
        let object = self.catalog.object(id).expect("it was just made");
        object
            .as_function()
            .filter(|_| !is_unchecked)
            .map_or(Ok(()), |function| self.binder().check_function(object, function))
    }
}

fn has_signature(object: &Defined, oids: &[u32]) -> bool {
    object.as_function().is_some_and(|function| {
        function.parameters.iter().map(|it| it.declared.oid()).eq(oids.iter().copied())
    })
}
