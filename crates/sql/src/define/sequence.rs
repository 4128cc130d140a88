//! CREATE and ALTER SEQUENCE.

use sqlparser::ast::{Expr, SequenceOptions};
use values::{Result, Type, fail};

use super::Definer;
use crate::{
    catalog::{Id, Part, Sequence},
    sequence::Counter,
    syntax::{self, AlterSequence},
};

fn number(expr: &Expr) -> Result<i64> {
    Ok(Type::Int8.parse_text(&expr.to_string(), &Default::default())?.int())
}

fn largest(integer: Type) -> i64 {
    i64::MAX >> (64 - 8 * integer.length())
}

/// Bounds that were the old type's become the new one's.
fn retype(sequence: &mut Sequence, ty: Type) -> Result<()> {
    if !ty.is_integer() {
        fail!(INVALID_PARAMETER, "sequence type must be smallint, integer, or bigint");
    }
    let (old, new) = (largest(sequence.ty), largest(ty));
    sequence.max = if sequence.max == old { new } else { sequence.max };
    sequence.min = if sequence.min == !old { !new } else { sequence.min };
    sequence.ty = ty;
    Ok(())
}

impl Definer<'_> {
    pub(super) fn create_sequence(
        &mut self,
        name: String,
        ty: Type,
        options: &[SequenceOptions],
        owner: Option<Part>,
    ) -> Result<Id> {
        let id = self.catalog.new_id();
        let mut sequence = Sequence {
            id,
            name,
            ty: Type::Int8,
            start: 1,
            increment: 1,
            min: 1,
            max: i64::MAX,
            cycle: false,
            owner,
        };
        retype(&mut sequence, ty)?;
        self.configure(&mut sequence, options, true)?;
        self.restart(&sequence, sequence.start)?;
        self.catalog.sequences.push(sequence);
        Ok(id)
    }

    pub(super) fn alter_sequence(&mut self, alter: &AlterSequence) -> Result<()> {
        let name = syntax::local(&alter.name)?;
        if alter.if_exists && self.catalog.find(&name).is_none() {
            return Ok(());
        }
        let mut sequence = self.catalog.sequence(self.catalog.relation(&name)?.id())?.clone();
        self.configure(&mut sequence, &alter.options, false)?;
        if let Some(value) = &alter.restart {
            self.restart(&sequence, value.as_ref().map_or(Ok(sequence.start), number)?)?;
        }
        self.catalog.sequences.retain(|own| own.id != sequence.id);
        self.catalog.sequences.push(sequence);
        Ok(())
    }

    pub(super) fn retype_sequence(&mut self, id: Id, ty: Type) -> Result<()> {
        self.catalog
            .sequences
            .iter_mut()
            .filter(|own| own.id == id)
            .try_for_each(|sequence| retype(sequence, ty))
    }

    /// A `new` sequence takes defaults for what the options leave out.
    fn configure(&self, sequence: &mut Sequence, options: &[SequenceOptions], new: bool) -> Result<()> {
        // The outer option says whether to change it, the inner whether to a value or to the default.
        let [mut min, mut max, mut start] = [new.then_some(None); 3];
        for option in options {
            match option {
                SequenceOptions::DataType(data_type) => retype(sequence, syntax::data_type(data_type)?.0)?,
                SequenceOptions::IncrementBy(by, _) => sequence.increment = number(by)?,
                SequenceOptions::MinValue(value) => min = Some(value.as_ref().map(number).transpose()?),
                SequenceOptions::MaxValue(value) => max = Some(value.as_ref().map(number).transpose()?),
                SequenceOptions::StartWith(value, _) => start = Some(Some(number(value)?)),
                SequenceOptions::Cycle(no) => sequence.cycle = !no,
                SequenceOptions::OwnedBy(column) => {
                    sequence.owner = column.as_ref().map(|name| self.column_named(name)).transpose()?
                }
                SequenceOptions::Cache(_) => {}
            }
        }
        let (most, ascends) = (largest(sequence.ty), sequence.increment > 0);
        let min = min.map_or(sequence.min, |min| min.unwrap_or(if ascends { 1 } else { !most }));
        let max = max.map_or(sequence.max, |max| max.unwrap_or(if ascends { most } else { -1 }));
        let start = start.map_or(sequence.start, |start| start.unwrap_or(if ascends { min } else { max }));
        if sequence.increment == 0 || min >= max || min < !most || max > most || !(min..=max).contains(&start)
        {
            fail!(
                INVALID_PARAMETER,
                "the increment, start and bounds of sequence \"{}\" do not fit together",
                sequence.name
            );
        }
        (sequence.min, sequence.max, sequence.start) = (min, max, start);
        Ok(())
    }

    pub(super) fn restart(&self, sequence: &Sequence, next: i64) -> Result<()> {
        if !(sequence.min..=sequence.max).contains(&next) {
            fail!(
                INVALID_PARAMETER,
                "RESTART value ({next}) is outside the bounds of sequence \"{}\"",
                sequence.name
            );
        }
        let set_at = self.runner.connection.context().env.transaction_time;
        Counter::set(sequence.id, next, false, set_at).store(self.runner.connection, None)
    }
}
