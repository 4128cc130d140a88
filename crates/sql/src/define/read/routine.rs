//! CREATE FUNCTION, CREATE PROCEDURE and DO.

use values::{Result, SqlError, fail};

use super::Reader;
use crate::{
    Object,
    define::tree::{NewFunction, NewParameter, NewReturns, RoutineType},
    syntax::{refuse, syntax_error},
};

impl Reader<'_, '_> {
    pub(super) fn function_parameters(&mut self) -> Result<Vec<NewParameter>> {
        self.list_or_none(|reader| {
            const MODES: &str = "out, inout, in out, variadic, in";
            let mut mode = reader.eat_any(MODES);
            // It has a name unless a type is all there is.
            let unnamed = reader.0.maybe_parse(|parser| {
                let mut reader = Reader(parser, reader.1);
                let data_type = reader.type_of_routine().ok();
                let ends = [",", ")", "default", "="].iter().any(|next| reader.sees(next));
                data_type
                    .filter(|_| ends)
                    .map_or_else(|| reader.0.expected("the end", reader.0.peek_token()), Ok)
            });
            let (name, data_type) = match unnamed.map_err(syntax_error)? {
                Some(data_type) => (String::new(), data_type),
                None => {
                    let name = reader.name()?;
                    mode = mode.or_else(|| reader.eat_any(MODES));
                    (name, reader.type_of_routine()?)
                }
            };
            let mode = match mode {
                Some("out") => 'o',
                Some("inout" | "in out") => 'b',
                Some("variadic") => 'v',
                _ => 'i',
            };
            let default = reader.eat_any("default, =").map(|_| reader.expression()).transpose()?;
            Ok(NewParameter { mode, name, data_type, default })
        })
    }

    pub(super) fn type_of_routine(&mut self) -> Result<RoutineType> {
        if !self.sees("_ . _ % type") && !self.sees("_ . _ . _ % type") {
            return self.data_type().map(RoutineType::Written);
        }
        let (table, column) = self.column_of_table()?;
        self.expect("% type").map(|()| RoutineType::OfColumn(table, column))
    }

    fn set_clause(&mut self) -> Result<(String, String)> {
        let name = match self.eat("time zone") {
            true => "timezone".into(),
            false => {
                let name = self.dotted_name()?.to_string().replace('"', "").to_ascii_lowercase();
                self.refuse_any("SET ...", "from current, to default, = default")?;
                self.either("=", "to").map(|_| name)?
            }
        };
        let value = crate::stored::checked_setting(&name, Some(&self.value()?))?;
        Ok((name, value.unwrap_or_default()))
    }

    /// What follows DO.
    pub(super) fn anonymous_block(&mut self) -> Result<String> {
        let (before, body) = (self.after("language", Self::value)?, self.text()?);
        match before.or(self.after("language", Self::value)?) {
            Some(language) if language != "plpgsql" => refuse(format_args!("DO in LANGUAGE {language}")),
            _ => Ok(body),
        }
    }

    pub(super) fn create_function(&mut self, kind: Object, or_replace: bool) -> Result<NewFunction> {
        let (name, parameters) = (self.relation()?, self.function_parameters()?);
        let returns = match (!self.sees("returns null"))
            .then(|| self.eat_any("returns table, returns setof, returns"))
            .flatten()
        {
            Some("returns table") => Some(NewReturns::Table(self.function_parameters()?)),
            Some("returns setof") => Some(NewReturns::SetOf(self.type_of_routine()?)),
            Some(_) => Some(NewReturns::One(self.type_of_routine()?)),
            None => None,
        };
        let mut function = NewFunction {
            kind,
            is_plpgsql: false,
            name,
            or_replace,
            parameters,
            returns,
            query: None,
            volatility: 'v',
            is_strict: false,
            path: None,
            is_security_definer: false,
            parallel: 'u',
            cost: None,
            rows: None,
            settings: Vec::new(),
        };
        let (mut language, mut seen) = (None, Vec::new());
        const OPTIONS: &str = "language, as, immutable, stable, volatile, strict, returns null on null input, called on null input, \
            security definer, security invoker, not leakproof, parallel, cost, rows, set search_path, set";
        while let Some(option) = self.eat_any(OPTIONS) {
            let group = match option {
                "immutable" | "stable" => "volatile",
                "returns null on null input" | "called on null input" => "strict",
                _ => option.split(' ').next().unwrap_or(option),
            };
            if seen.contains(&group) && group != "set" {
                fail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            seen.push(group);
            let first = |word: &str| word.chars().next().unwrap_or_default();
            match option {
                "language" => language = Some(self.value()?.to_lowercase()),
                "as" => function.query = Some(self.text()?),
                "immutable" | "stable" | "volatile" => function.volatility = first(option),
                "strict" | "returns null on null input" => function.is_strict = true,
                "security definer" => function.is_security_definer = true,
                "parallel" => {
                    function.parallel = self
                        .eat_any("safe, restricted, unsafe")
                        .map(first)
                        .ok_or_else(|| self.unexpected())?
                }
                "cost" => function.cost = self.value()?.parse().ok(),
                "rows" => function.rows = self.value()?.parse().ok(),
                "set search_path" if self.eat("from current") => function.path = Some(Vec::new()),
                "set search_path" if self.eat_any("to default, = default").is_some() => function.path = None,
                "set search_path" => {
                    self.either("=", "to")?;
                    function.path = Some(self.list(Self::value)?);
                }
                "set" => function.settings.push(self.set_clause()?),
                _ => {}
            }
        }
        match language.as_deref() {
            Some("plpgsql") if self.at_end() => Ok(NewFunction { is_plpgsql: true, ..function }),
            Some("sql") | None if self.sees("return") || self.sees("begin") => Err(SqlError::unsupported(
                "a function body that is not a string",
                "Write it as AS $$ SELECT ... $$.",
            )),
            Some("sql") if self.at_end() => Ok(function),
            Some("sql" | "plpgsql") => refuse("this option of a function"),
            Some(language) => refuse(format_args!("a function in LANGUAGE {language}")),
            None if self.at_end() => fail!(INVALID_FUNCTION_DEFINITION, "no language specified"),
            None => refuse("this option of a function"),
        }
    }
}
