//! CREATE AGGREGATE and CREATE OPERATOR.

use values::Result;

use super::Reader;
use crate::{
    Object,
    catalog::Name,
    define::tree::{About, NewAggregate, NewParameter, ObjectName},
    syntax::{self, refuse},
};

impl Reader<'_, '_> {
    /// A list of `name = value`. `read` takes the value for a name, and returns false if it knows of none.
    fn attributes(&mut self, of: &str, mut read: impl FnMut(&mut Self, &str) -> Result<bool>) -> Result<()> {
        let mut attribute = |reader: &mut Self| {
            let name = reader.name()?;
            if reader.eat("=") && read(reader, &name)? {
                Ok(())
            } else {
                refuse(format_args!("{of} with {}", name.to_uppercase()))
            }
        };
        self.bracketed(|reader| reader.list(&mut attribute)).map(drop)
    }

    fn function_name(&mut self) -> Result<Option<Name>> {
        let name = self.qualified_name()?;
        // PostgreSQL takes these for modifiers, and ignores them.
        self.names_if_any().map(|_| Some(name))
    }

    pub(super) fn create_aggregate(&mut self, or_replace: bool) -> Result<NewAggregate> {
        let name = self.relation()?;
        syntax::refuse_any(&[(self.sees("( _ =") || self.sees("( *"), "this form of CREATE AGGREGATE")])?;
        let parameters = self.function_parameters()?;
        let (mut transition, mut finish, mut state, mut initial, mut parallel) = Default::default();
        self.attributes("an aggregate", |reader, name| {
            match name {
                "sfunc" => transition = reader.function_name()?,
                "finalfunc" => finish = reader.function_name()?,
                "stype" => state = Some(reader.type_of_routine()?),
                "initcond" => initial = Some(reader.value()?),
                "parallel" => {
                    parallel = reader.eat_any("safe, restricted, unsafe").and_then(|it| it.chars().next())
                }
                _ => return Ok(false),
            }
            Ok(true)
        })?;
        let (Some(transition), Some(state)) = (transition, state) else {
            values::fail!(INVALID_FUNCTION_DEFINITION, "aggregate sfunc and stype must be specified");
        };
        Ok(NewAggregate {
            name,
            or_replace,
            parameters,
            transition,
            finish,
            state,
            initial,
            parallel: parallel.unwrap_or('u'),
        })
    }

    pub(super) fn operator_name(&mut self) -> Result<Name> {
        let schema = self.sees("_ .").then(|| self.name().inspect(|_| self.0.advance_token())).transpose()?;
        let mut name = String::new();
        while !self.sees("(") && !self.at_end() && name.len() <= values::MAX_NAME_BYTES {
            name += &self.0.next_token().token.to_string();
        }
        syntax::refuse_any(&[(self.sees("( none"), "a prefix operator of your own")])?;
        // IN, CASE, joins and the like would have to find these too.
        let is_implied =
            ["=", "<>", "!=", "<", "<=", ">", ">=", "=>", "~~", "~~*", "!~~", "!~~*"].contains(&&*name);
        match name.chars().all(|sign| "+-*/<>=~!@#%^&|`?".contains(sign)) && !is_implied && !name.is_empty() {
            true => Ok(Name { schema, name }),
            false => refuse(format_args!("an operator of your own with the name {name}")),
        }
    }

    pub(super) fn create_operator(&mut self) -> Result<About> {
        let (name, mut function, mut types) = (self.operator_name()?, None, [None, None]);
        self.attributes("an operator", |reader, name| {
            match name {
                "procedure" | "function" => function = reader.function_name()?,
                "leftarg" | "rightarg" => {
                    types[usize::from(name == "rightarg")] = Some(reader.type_of_routine()?)
                }
                _ => return Ok(false),
            }
            Ok(true)
        })?;
        let (Some(function), [Some(left), Some(right)]) = (function, types) else {
            return refuse("an operator without a function and two operands");
        };
        let operands = [left, right].map(|data_type| NewParameter {
            mode: 'i',
            name: String::new(),
            data_type,
            default: None,
        });
        Ok(About::CreateOperator(
            ObjectName { kind: Object::Operator, name, parameters: Some(operands.into()) },
            function,
        ))
    }
}
