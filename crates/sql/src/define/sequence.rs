//! CREATE and ALTER SEQUENCE.

use values::{Result, Type, fail};

use super::{Definer, tree::SequenceOptions};
use crate::{
    catalog::{Id, Name, Part, Relation, Sequence},
    sequence::Counters,
    sqlite::layout,
    syntax::refuse,
};

fn largest(integer: Type) -> i64 {
    i64::MAX >> (64 - 8 * integer.length())
}

/// All that decides which value follows which.
fn counting(sequence: &Sequence) -> (i64, i64, i64, bool) {
    (sequence.increment, sequence.min, sequence.max, sequence.cycle)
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
        (schema, name): (Id, String),
        ty: Type,
        options: &SequenceOptions,
        owner: Option<Part>,
    ) -> Result<Id> {
        let id = self.catalog.new_id();
        let mut sequence = Sequence {
            id,
            schema,
            name,
            ty: Type::Int8,
            start: 1,
            increment: 1,
            min: 1,
            max: i64::MAX,
            cycle: false,
            cache: 1,
            unlogged: owner.is_some_and(|owner| self.catalog.table(owner.relation).unlogged),
            owner,
        };
        retype(&mut sequence, ty)?;
        self.configure(&mut sequence, options, true)?;
        self.restart(&sequence, options.restart.flatten().unwrap_or(sequence.start))?;
        self.catalog.sequences.push(sequence);
        Ok(id)
    }

    pub(super) fn alter_sequence(&mut self, id: Id, options: &SequenceOptions) -> Result<()> {
        let mut sequence = self.catalog.sequence(id)?.clone();
        self.configure(&mut sequence, options, false)?;
        if let Some(value) = options.restart {
            self.restart(&sequence, value.unwrap_or(sequence.start))?;
        }
        self.replace_sequence(sequence)
    }

    pub(super) fn retype_sequence(&mut self, id: Id, ty: Type) -> Result<()> {
        let mut sequence = self.catalog.sequence(id)?.clone();
        retype(&mut sequence, ty)?;
        self.configure(&mut sequence, &SequenceOptions::default(), false)?;
        self.replace_sequence(sequence)
    }

    fn replace_sequence(&mut self, sequence: Sequence) -> Result<()> {
        let (id, min, max) = (sequence.id, sequence.min, sequence.max);
        if counting(&sequence) != counting(self.catalog.sequence(id)?) {
            Counters::redefine(self.runner.connection, id)?;
        }
        let counters = layout::SEQUENCES;
        if self
            .run(&format!("SELECT 1 FROM {counters} WHERE id = {id} AND last NOT BETWEEN {min} AND {max}"))?
        {
            fail!(INVALID_PARAMETER, "the value of sequence \"{}\" is outside its new bounds", sequence.name);
        }
        self.catalog.sequences.retain(|own| own.id != id);
        self.catalog.sequences.push(sequence);
        Ok(())
    }

    fn owner(&self, sequence: &Sequence, column: Option<&(Name, String)>) -> Result<Option<Part>> {
        if self.catalog.is_identity(sequence) {
            return refuse("changing the owner of an identity column's sequence");
        }
        let Some((table, column)) = column else { return Ok(None) };
        if let Relation::View(_) = self.relation(table)? {
            return refuse("a sequence that a view owns");
        }
        let table = self.table_named(table)?;
        if table.query.is_some() {
            fail!(WRONG_OBJECT_TYPE, "sequence cannot be owned by relation \"{}\"", table.name);
        } else if table.schema != sequence.schema {
            fail!(WRONG_OBJECT_STATE, "sequence must be in same schema as table it is linked to");
        }
        // The table's owner could drop the sequence, and a new sequence is given to that role.
        if !self.authority().owns(table.id) {
            fail!(WRONG_OBJECT_STATE, "sequence must have same owner as table it is linked to");
        }
        Ok(Some(Part { relation: table.id, column: Some(table.position(column)?) }))
    }

    /// A `new` sequence takes defaults for what the options leave out. RESTART is the caller's to do.
    fn configure(&self, sequence: &mut Sequence, options: &SequenceOptions, new: bool) -> Result<()> {
        let SequenceOptions { data_type, increment, min, max, start, restart: _, cache, cycle, owner, name } =
            options;
        if name.is_some() && !(new && sequence.owner.is_some()) {
            fail!(SYNTAX_ERROR, "invalid sequence option SEQUENCE NAME");
        }
        if let Some(data_type) = data_type {
            retype(sequence, self.data_type(data_type)?.ty)?;
        }
        sequence.increment = increment.unwrap_or(sequence.increment);
        sequence.cycle = cycle.unwrap_or(sequence.cycle);
        sequence.cache = cache.unwrap_or(sequence.cache);
        if sequence.cache < 1 {
            fail!(INVALID_PARAMETER, "CACHE ({}) must be greater than zero", sequence.cache);
        }
        // The outer option says whether to change it, the inner whether to a value or to the default.
        let [min, max, start] = [*min, *max, start.map(Some)].map(|given| given.or(new.then_some(None)));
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
        if new {
            self.free(sequence.schema, sequence.name.clone())?;
        }
        if let Some(column) = owner {
            sequence.owner = self.owner(sequence, column.as_ref())?;
        }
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
        Counters::restart(self.runner.connection, sequence.id, next)
    }
}
