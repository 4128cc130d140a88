//! Arguments that a plan takes as constants, and so is good for only some values of.

use values::{Env, Result, Type};

use super::{Binder, Typed, scope::Clause};
use crate::{
    Source,
    catalog::Table,
    plan::{Construct, Direct, Interest, Pin, Slot},
    scan,
};

impl<'a> Binder<'a> {
    pub(super) fn note_indexes(&mut self, table: &Table) {
        let mut indexed = self.indexed.to_vec();
        indexed.extend(table.indexed_expressions().flat_map(scan::constants).map(|it| it.as_bytes().into()));
        indexed.sort_unstable();
        indexed.dedup();
        self.indexed = indexed.into();
    }

    /// An argument, with the type that it has so far.
    pub(super) fn argument(&mut self, index: usize) -> Result<Typed> {
        let ty = self.parameters[index];
        let slot = Ok(Typed::slot(Slot::Argument(index), ty));
        let Some(argument) = self.arguments.get(index) else { return slot };
        let is_literal = argument.source == Source::Literal;
        // Values that are only written would make many plans for nothing.
        let is_written = matches!(self.scope().clause, Clause::VALUES | Clause::UPDATE);
        // A client's parameter may come in either format, and only text is the same in both.
        let is_spelt_out = is_literal || matches!(ty, Type::Text | Type::Varchar);
        let interest = match self.inline_literals {
            true if is_literal => Interest::Value,
            false if is_spelt_out && !is_written && !self.indexed.is_empty() => {
                Interest::Among(self.indexed.clone())
            }
            _ => return slot,
        };
        let Some(value) = self.pin(index, interest) else { return slot };
        let ty = if is_literal && argument.oid == 0 { Type::Unknown } else { ty };
        Ok(Typed::constant(ty.read_text(value, &Env::default())?, ty))
    }

    /// In a condition on rows, whether a value is NULL, if it is an argument or a constant. The plan is then only for that case.
    pub(super) fn is_absent(&mut self, value: &Direct) -> Option<bool> {
        if !matches!(self.scope().clause, Clause::WHERE | Clause::JOIN) || self.authority.is_none() {
            return None;
        }
        match value {
            Direct::Constant(value) => Some(value.is_null()),
            &Direct::Slot(Slot::Argument(index)) => match self.variables {
                Some(taking) => taking.uses.borrow_mut().pin_presence(index, taking.variables.data),
                None => (index < self.arguments.len()).then(|| self.pin(index, Interest::Presence).is_none()),
            },
            _ => None,
        }
    }

    /// The outcome of such a value's `IS NULL` or `IS NOT NULL`. An optional filter is written so, and can use an index
    /// only once the test is gone.
    pub(super) fn outcome(&mut self, test: &Direct) -> Option<bool> {
        match test {
            Direct::Construct(Construct::Is(None), operand) => self.is_absent(&operand[0]),
            Direct::Construct(Construct::Not, operand) => self.outcome(&operand[0]).map(|holds| !holds),
            _ => None,
        }
    }

    /// Returns the argument's key.
    pub(super) fn pin(&mut self, argument: usize, interest: Interest) -> Option<&'a [u8]> {
        let mut pin = Pin { argument, interest, made_for: None };
        let key = pin.key(self.arguments.get(argument)?.bytes);
        pin.made_for = key.map(Into::into);
        self.pinned.push(pin);
        key
    }
}
