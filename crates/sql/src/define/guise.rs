//! CREATE AGGREGATE and CREATE OPERATOR.

use catalog::{
    Id, Name,
    objects::{Body, Declared, Defined, Function, Returns},
    routine::{Aggregate, BUILTIN_TRANSITIONS, Guise, Language},
};
use values::{Result, Type, fail};

use super::{
    Definer,
    function::{check_name, has_signature},
    tree::{NewAggregate, ObjectName},
};
use crate::{
    Object,
    rights::{Allowed, Kind, Need},
    syntax::{refuse, refuse_any},
};

fn oids(types: &[Declared]) -> Vec<Id> {
    types.iter().map(|it| it.oid()).collect()
}

impl Definer<'_> {
    /// The function that takes just these types, and its result.
    fn support(&self, name: &Name, types: &[Declared]) -> Result<(&Defined, Declared)> {
        let all = self.catalog.callables(name, &self.path);
        let found = all.iter().find(|it| it.kind() == Object::Function && has_signature(it, &oids(types)));
        match found.and_then(|it| Some((it, &it.as_function()?.returns))) {
            Some((object, &Returns::One(result))) if !self.catalog.is_temporary(object.schema) => self
                .require(&Need::new(object.id, Kind::Function, Allowed::EXECUTE))
                .map(|()| (*object, result)),
            None if all.is_empty() && !values::is_builtin(&name.name) => {
                fail!(UNDEFINED_FUNCTION, "function {name} does not exist")
            }
            _ => Err(values::SqlError::unsupported(
                format_args!("using {name} in this way"),
                "Create a function that takes exactly these types, and returns one value.",
            )),
        }
    }

    /// With whether it is strict.
    fn transition(&self, name: &Name, types: &[Declared]) -> Result<(Id, bool)> {
        let builtin = BUILTIN_TRANSITIONS
            .iter()
            .find(|it| it.1 == name.name && name.schema.as_ref().is_none_or(|it| it == "pg_catalog"));
        let fits = match (&*name.name, types) {
            ("array_append", [state, input]) => {
                state.element() == Some(*input) && state.polymorphic_name() != Some("anyarray")
            }
            ("array_cat", [state, input]) => {
                state == input && state.element().is_some() && state.polymorphic_name() != Some("anyarray")
            }
            (name, [state, input]) => {
                state == input
                    && matches!(state.ty, Type::Text | Type::Numeric | Type::Jsonb)
                    && name.starts_with(state.ty.name())
            }
            _ => false,
        };
        if let Some(&(id, _, is_strict, _)) = builtin.filter(|_| fits) {
            return Ok((id, is_strict));
        }
        let (object, result) = self.support(name, types)?;
        if result != types[0] {
            fail!(DATATYPE_MISMATCH, "return type of transition function {name} is not that of the state");
        }
        Ok((object.id, object.as_function().is_some_and(|it| it.is_strict)))
    }

    pub(super) fn create_aggregate(&mut self, written: &NewAggregate) -> Result<()> {
        let NewAggregate { name, or_replace, parameters, transition, finish, state, initial, parallel } =
            written;
        let is_plain = parameters.iter().all(|it| it.mode == 'i' && it.default.is_none());
        refuse_any(&[(!is_plain || parameters.is_empty(), "this form of CREATE AGGREGATE")])?;
        check_name(&self.catalog, &name.name)?;
        let (parameters, state) = (self.parameters(parameters, "i")?, self.routine_type(state)?);
        let mut function = Function {
            parameters,
            volatility: 'i',
            parallel: *parallel,
            ..Function::new(Language::PlPgSql, String::new(), Returns::One(state))
        };
        function.check_results_can_be_deduced()?;
        let types =
            Vec::from_iter([state].into_iter().chain(function.parameters.iter().map(|it| it.declared)));
        let (transition, is_strict) = self.transition(transition, &types)?;
        match initial {
            None if is_strict && types[1] != state => {
                fail!(
                    INVALID_FUNCTION_DEFINITION,
                    "must not omit initial value when transition function is strict and transition type is not compatible with input type"
                )
            }
            Some(text) if state.polymorphic_name().is_none() => {
                drop(state.ty.parse_text(text, &Default::default())?)
            }
            _ => {}
        }
        let finish = finish.as_ref().map(|name| self.support(name, &[state])).transpose()?;
        function.returns = Returns::One(finish.map_or(state, |it| it.1));
        function.guise = Guise::Aggregate(
            Aggregate { transition, finish: finish.map(|it| it.0.id), state, initial: initial.clone() }
                .into(),
        );
        self.add_guise(name, function, *or_replace)
    }

    pub(super) fn create_operator(&mut self, operator: &ObjectName, function: &Name) -> Result<()> {
        let parameters = self.parameters(operator.parameters.as_deref().unwrap_or_default(), "i")?;
        let types = Vec::from_iter(parameters.iter().map(|it| it.declared));
        // A view or a check that means PostgreSQL's operator would come to mean this one.
        let builtin = values::operator(&operator.name.name, Some(types[0].ty), types[1].ty);
        if types.iter().any(|it| it.domain.is_some())
            || builtin.is_ok_and(|it| it.args != [types[0].ty, types[1].ty])
        {
            return refuse("an operator of your own for these types");
        }
        let (object, result) = self.support(function, &types)?;
        let guise = Guise::Operator(object.id);
        let function = Function {
            parameters,
            guise,
            ..Function::new(Language::PlPgSql, String::new(), Returns::One(result))
        };
        self.add_guise(&operator.name, function, false)
    }

    fn add_guise(&mut self, name: &Name, function: Function, or_replace: bool) -> Result<()> {
        let (schema, signature) =
            (self.home(name)?, Vec::from_iter(function.parameters.iter().map(|it| it.declared.oid())));
        let namesakes = self.catalog.callables_in(schema, &name.name);
        match namesakes.iter().find(|it| has_signature(it, &signature)) {
            None if !namesakes.is_empty()
                && self.calls_any(&Vec::from_iter(namesakes.iter().map(|it| it.id))) =>
            {
                refuse("a new overload of an aggregate that a view calls")
            }
            None => {
                let id = self.catalog.new_id();
                self.add_object(id, schema, &name.name, Body::Function(function))
            }
            Some(_) if !or_replace => {
                fail!(DUPLICATE_FUNCTION, "{name} already exists with same argument types")
            }
            Some(old) if old.kind() != Object::Aggregate => {
                fail!(WRONG_OBJECT_TYPE, "cannot change routine kind")
            }
            Some(old) if old.as_function().is_some_and(|it| it.returns != function.returns) => {
                fail!(INVALID_FUNCTION_DEFINITION, "cannot change return type of existing function")
            }
            Some(&&Defined { id, schema: _, name: _, comment: _, body: _ }) => {
                self.check_owns(id).map(|()| self.object_mut(id).body = Body::Function(function))
            }
        }
    }
}
