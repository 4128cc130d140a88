//! An aggregate of a database's own. It is run as a function of two statements: the first for each row, and then the second.

use catalog::{
    Catalog, Id,
    routine::{Aggregate, BUILTIN_TRANSITIONS, Function, Parameter},
};
use values::{Result, Type, Value, fail, quote_identifier};

use super::frame::Frame;
use crate::variables::Datum;

/// Its state is one more parameter.
pub fn as_function(catalog: &Catalog, written: &Function, aggregate: &Aggregate) -> Function {
    let name = |id: Id| {
        let object = catalog.object(id)?;
        Some([catalog.schema_name(object.schema)?, &object.name].map(quote_identifier).join("."))
    };
    let count = written.parameters.len();
    let (state, inputs) =
        (format!("${}", count + 1), Vec::from_iter((1..=count).map(|at| format!("${at}"))).join(", "));
    let next = match BUILTIN_TRANSITIONS.iter().find(|it| it.0 == aggregate.transition) {
        Some((.., operator)) => format!("{state} OPERATOR(pg_catalog.{operator}) {inputs}"),
        None => format!("{}({state}, {inputs})", name(aggregate.transition).unwrap_or_default()),
    };
    let finish = aggregate.finish.and_then(name).unwrap_or_default();
    let mut function = Function {
        query: format!("BEGIN \"the state\" := {next}; RETURN {finish}({state}); END"),
        ..written.clone()
    };
    function.parameters.push(Parameter {
        name: "the state".into(),
        declared: aggregate.state,
        default: None,
    });
    function
}

impl Frame<'_> {
    /// `rows` are the arguments that SQLite has gathered.
    pub(super) fn fold(
        &mut self,
        function: &Function,
        aggregate: &Aggregate,
        mut rows: &[u8],
    ) -> Result<Vec<Datum>> {
        let own = self
            .connection
            .context()
            .catalog
            .object(aggregate.transition)
            .and_then(|it| Some(it.as_function()?.is_strict));
        let is_strict =
            own.unwrap_or(BUILTIN_TRANSITIONS.iter().any(|it| it.0 == aggregate.transition && it.2));
        let (state, (step, finish)) =
            (function.parameters.len(), self.compiled.program.body.body.split_at(1));
        aggregate.initial.iter().try_for_each(|text| self.set(state, Datum::of(Type::Text, &**text)))?;
        let mut takes_first = is_strict && aggregate.initial.is_none();
        while !rows.is_empty() {
            account::spend(1)?;
            let Ok((row, rest)) = postcard::take_from_bytes::<Vec<Value>>(rows) else {
                fail!(INTERNAL, "an aggregate's rows cannot be read")
            };
            rows = rest;
            if is_strict && row.iter().any(Value::is_null) {
                continue;
            }
            self.take_arguments(function, row)?;
            match std::mem::take(&mut takes_first) {
                true => self.set(state, self.data[0].copy()?)?,
                false => _ = self.statements(step)?,
            }
        }
        self.statements(finish).map(|_| std::mem::take(&mut self.returned))
    }
}
