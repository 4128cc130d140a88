//! The rights by which an interactive transaction uses sequences.
//!
//! Its statements go by the rights of its snapshot. But a [reservation](super::grants) reads or moves a counter in the
//! present, and no rollback undoes that. So it first checks that those rights still stand.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use values::{Result, Value};

use super::Shortage;
use crate::{
    Actor, Arguments, Effect, Statement,
    catalog::Id,
    rights::{Allowed, Kind},
    sqlite::context::Context,
};

/// Each role has needed any one of some privileges on some sequences.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uses(Vec<(Actor, Allowed, BTreeSet<Id>)>);

impl Uses {
    /// Those of the sequences that a shortage is for, if there are any.
    pub(super) fn only(mut self, is_lacking: impl Fn(&Id) -> bool) -> Option<Self> {
        self.0.iter_mut().for_each(|it| it.2.retain(&is_lacking));
        self.0.retain(|it| !it.2.is_empty());
        (!self.0.is_empty()).then_some(self)
    }

    fn of(&mut self, actor: &Actor, any: Allowed) -> &mut BTreeSet<Id> {
        let at = self.0.iter().position(|it| it.0 == *actor && it.1 == any).unwrap_or_else(|| {
            self.0.push((actor.clone(), any, BTreeSet::new()));
            self.0.len() - 1
        });
        &mut self.0[at].2
    }

    pub fn include(&mut self, shortage: &Shortage) {
        for (actor, any, sequences) in shortage.uses().iter().flat_map(|it| &it.0) {
            self.of(actor, *any).extend(sequences);
        }
    }

    /// Queries that fail with 42501 unless each right that the shortage rests on still stands, or is one of these.
    pub fn check_others(&self, shortage: &Shortage) -> Vec<Statement> {
        let check = |(actor, any, sequences): &(Actor, Allowed, BTreeSet<Id>)| {
            let is_ours = |id| self.0.iter().any(|it| it.0 == *actor && it.1 == *any && it.2.contains(id));
            let ids = Vec::from_iter(sequences.iter().filter(|id| !is_ours(*id)).map(Id::to_string));
            let mut arguments = Arguments::default();
            arguments.push_string(&format!("{{{}}}", ids.join(",")));
            arguments.push_number(&any.bits().to_string());
            let template = "SELECT count(bucketbound_admits(id, $2)) FROM unnest($1::int8[]) AS id";
            (!ids.is_empty()).then(|| Statement {
                role: actor.role.clone(),
                privileges: actor.privileges,
                confined_to: shortage.confined_to,
                ..Statement::new(template.into(), arguments, Effect::Read)
            })
        };
        shortage.uses().iter().flat_map(|it| &it.0).filter_map(check).collect()
    }
}

/// Comes before each use of a counter that takes a privilege.
pub(super) fn admit(context: &mut Context, sequence: Id, any: Allowed) -> Result<()> {
    context.check_sequence_rights(sequence, any)?;
    let is_implied = Kind::Sequence.implied_by(context.actor.privileges).intersects(any);
    if context.counters.grants.is_some() && !is_implied {
        context.counters.lack.uses.of(&context.actor, any).insert(sequence);
    }
    Ok(())
}

/// For [`Uses::check_others`].
pub fn check(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let any = Allowed::from_bits_truncate(arguments[1].int() as u16);
    context.check_sequence_rights(arguments[0].int() as Id, any).map(|()| true.into())
}
