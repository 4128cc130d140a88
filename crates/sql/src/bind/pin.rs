//! Arguments that a plan takes as constants, and so is good for only some values of.

use values::{Env, Result, Type};

use super::{Binder, Typed, scope::Clause};
use crate::{
    Source,
    catalog::Table,
    plan::{Pin, Slot},
    scan,
};

impl Binder<'_> {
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
        let is_written = matches!(self.scope().clause, Clause::Plain("VALUES" | "UPDATE"));
        // A client's parameter may come in either format, and only text is the same in both.
        let is_spelt_out = is_literal || matches!(ty, Type::Text | Type::Varchar);
        let among = match self.inline_literals {
            true if is_literal => None,
            false if is_spelt_out && !is_written && !self.indexed.is_empty() => Some(self.indexed.clone()),
            _ => return slot,
        };
        let mut pin = Pin { argument: index, among, made_for: None };
        let key = pin.key(argument.bytes);
        pin.made_for = key.map(Into::into);
        // The constants only grow, so a later pin tells apart all that an earlier one did.
        if self.pinned.get(&index).is_none_or(|earlier| earlier.among.is_some()) {
            self.pinned.insert(index, pin);
        }
        let Some(value) = key else { return slot };
        let ty = if is_literal && argument.oid == 0 { Type::Unknown } else { ty };
        Ok(Typed::constant(ty.read_text(value, &Env::default())?, ty))
    }
}
