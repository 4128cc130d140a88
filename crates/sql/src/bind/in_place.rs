//! An UPDATE that SQLite can make as it finds the rows, because each row's fate depends on that row alone.

use std::collections::BTreeSet;

use sqlparser::ast;
use values::{Result, Volatility};

use super::{
    Binder, Place, STORED, finish, join,
    scope::{Clause, Scope},
    target::Target,
    writer::{rows, values},
};
use crate::{
    catalog::{Index, IndexKind},
    plan::{Direct, InPlace, Scalar, Slot, Write, WriteKind},
    sqlite::{draft, names},
};

/// SQLite lets a function have 1,000 arguments.
const MOST_INPUTS: usize = 900;

/// The rows of one table that a WHERE picks, if that reads nothing else.
pub struct Alone {
    /// What the client and SQLite call the table.
    pub name: String,
    pub source: String,
    pub filter: String,
}

/// Notes the positions of the row that an expression reads. Returns false if it may read or change anything else.
fn note_inputs(direct: &Direct, inputs: &mut BTreeSet<usize>) -> bool {
    account::charge(1);
    let operands = match direct {
        Direct::Slot(Slot::Input(at, _)) => {
            inputs.insert(*at);
            return true;
        }
        Direct::Call(function, arguments) if !function.volatility.is_volatile() => &arguments[..],
        Direct::Builtin(builtin, arguments) if !builtin.has_effects => arguments,
        Direct::Construct(_, operands) => operands,
        other => return matches!(other, Direct::Constant(_) | Direct::Slot(_)),
    };
    operands.iter().all(|operand| note_inputs(operand, inputs))
}

impl<'a> Binder<'a> {
    /// `list` is the statement's SET.
    pub(super) fn in_place(
        &mut self,
        write: &Write,
        target: &Target<'a>,
        alone: Alone,
        list: &[ast::Assignment],
    ) -> Result<Option<InPlace>> {
        let (WriteKind::Update(_, _, assignment), table, writer) = (&write.kind, target.table, &write.table)
        else {
            return Ok(None);
        };
        let is_changed = |at: &usize| assignment.stored.contains(at);
        let may_clash = |index: &Index| {
            index.kind != IndexKind::Plain && assignment.stored.iter().any(|&at| index.mentions(at))
        };
        // A key that may be broken already is checked even if it stays as it is.
        let mut keys = table.foreign_keys.iter();
        if target.is_view()
            || self.volatility > Volatility::Stable
            || table.indexes.iter().any(may_clash)
            || keys.any(|key| !key.validated || key.ignores_parent || key.columns.iter().any(is_changed))
        {
            return Ok(None);
        }
        let scope = Scope::new(self.target_row(target, &alone.name, Place::Input(0))?.0, Clause::UPDATE);
        let ((_, new), _) =
            self.unlisted(|binder| binder.within(scope, |binder| binder.assignments(target, list)))?;
        let new = Vec::from_iter(new.into_iter().map(|value| value.into_scalar()));

        let checks = writer.checks.iter().chain(&writer.early_checks).map(|(_, check)| check);
        let generated = writer.generated.iter().map(|(_, value)| value);
        let mut scalars = new.iter().chain(checks).chain(generated).chain(write.returning.iter().flatten());
        let mut inputs = BTreeSet::from_iter(
            writer.locator.iter().copied().chain(writer.generated.iter().map(|(at, _)| *at)),
        );
        inputs.extend(writer.published.iter().flat_map(|published| published.positions()));
        if !scalars.all(|scalar| matches!(scalar, Scalar::Direct(direct) if note_inputs(direct, &mut inputs)))
            || inputs.len() > MOST_INPUTS
        {
            return Ok(None);
        }

        // SQLite works out a row's columns in their order, so the first call carries the row.
        let row = join(inputs.iter().map(|&at| Place::Source(&alone.source).value(table, at).sql), ", ");
        let first = assignment.stored.iter().min();
        let set = |at: &usize| {
            let row = if Some(at) == first { format!(", {row}") } else { String::new() };
            format!("{} = {}({at}{row})", draft::column(table, *at), names::NEW_VALUE)
        };
        let (set, Alone { source, filter, .. }) = (join(assignment.stored.iter().map(set), ", "), &alone);
        let is_it = self
            .equal(values(table, STORED, &writer.locator), values(table, Place::Input(0), &writer.locator))?;
        Ok(Some(InPlace {
            sql: finish(&format!("UPDATE {} AS {source} SET {set}{filter}", draft::table(table))),
            inputs: inputs.into_iter().collect(),
            values: new,
            whole: rows(table, &is_it),
        }))
    }
}
