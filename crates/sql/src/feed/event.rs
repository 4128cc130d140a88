//! What happens to a whole database, and changes what its consumers must be sent though it changes no row.
//!
//! Only the fact is logged. A reader looks up the rest in the database's past, so a copy and a drop take no longer for the feed.
//! An event is stored as the description of a table that cannot exist, which a node that does not know of it passes over.

use bytes::Bytes;
use catalog::{
    Id,
    publication::{Operations, Publication},
};
use pages::Outline;
use values::Result;

use super::{Captured, Described, Record, record::DESCRIPTION, records};

const NO_TABLE: Id = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// It has begun with the rows of its template.
    Copied,
    Dropped,
    /// It has been dropped, and its past cannot be read.
    DroppedDamaged,
    /// A publication of the fleet has been made, altered or dropped.
    Republished,
    /// A table's ancestors have changed, while [lineages](super::Lineage) are not recorded.
    Repartitioned,
    /// A [trace](Publication::trace) has been forgotten.
    Untraced,
}

impl Event {
    const ALL: [Self; 6] = [
        Self::Copied,
        Self::Dropped,
        Self::DroppedDamaged,
        Self::Republished,
        Self::Repartitioned,
        Self::Untraced,
    ];

    fn name(self) -> &'static str {
        ["copied", "dropped", "dropped damaged", "republished", "repartitioned", "untraced"][self as usize]
    }

    pub fn of(record: Record) -> Option<Self> {
        let described = (record.table == NO_TABLE).then(|| Described::decode(record.body))?.ok()?;
        Self::ALL.into_iter().find(|it| it.name() == described.name)
    }

    pub(crate) fn note(self, captured: &mut Option<Captured>) -> Result<()> {
        self.note_in(Vec::new(), captured)
    }

    /// No later change will be marked. So this counts as one, and a slot that is asked for that name stops here.
    pub(crate) fn note_forgotten(trace: Publication, captured: &mut Option<Captured>) -> Result<()> {
        Self::Untraced.note_in(vec![(trace.name, trace.operations)], captured)
    }

    fn note_in(self, publications: Vec<(String, Operations)>, captured: &mut Option<Captured>) -> Result<()> {
        let described = Described { name: self.name().into(), publications, ..Described::default() };
        let description = postcard::to_stdvec(&described).expect("plain data serializes");
        captured.get_or_insert_default().add(DESCRIPTION, NO_TABLE, |body| body.extend(description))
    }

    /// The rows of a commit that has nothing else.
    pub fn alone(self) -> Result<Vec<Bytes>> {
        let mut captured = None;
        self.note(&mut captured)?;
        Ok(captured.unwrap_or_default().pieces())
    }

    pub fn is_any_drop(rows: &[u8]) -> bool {
        records(rows).flatten().any(|it| matches!(Self::of(it), Some(Self::Dropped | Self::DroppedDamaged)))
    }

    /// A commit's rows, after the event that a node of format 12 has not logged. Ours capture each creation, even of no rows.
    pub fn supply(rows: Option<Bytes>, outline: Outline) -> Result<Bytes> {
        let (is_captured, rows) = (rows.is_some(), rows.unwrap_or_default());
        let first = records(&rows).flatten().next();
        let lacks_lineage = |it: Record| Described::decode(it.body).is_ok_and(|it| it.lacks_lineage);
        let event = match outline {
            Outline::Creates if !is_captured => Self::Copied,
            Outline::Drops if !Self::is_any_drop(&rows) => Self::Dropped,
            Outline::Redefines if first.is_none_or(lacks_lineage) => Self::Repartitioned,
            _ => return Ok(rows.clone()),
        };
        Ok([&event.alone()?.concat(), &rows[..]].concat().into())
    }
}
