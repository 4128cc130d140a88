//! When triggers fire. Those that come after a row wait in the same queue as foreign keys, as they do in PostgreSQL.

use std::sync::Arc;

use catalog::{
    Fill, Id, Table,
    trigger::{Event, Moment, Trigger},
};
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, Value};

use super::{
    Row,
    table::{Change, Changer, identity},
    waiting::{Unsettled, Waiting},
};
use crate::{
    plan::{Assignment, Scalar, Then, Write, WriteKind, Writer},
    sqlite::Connection,
    stored::{Firing, Overlap, Stage},
    variables::Shape,
};

pub const AROUND_ROW: &[Moment] = &[Moment::BEFORE_ROW, Moment::AFTER_ROW];

const TOUCHED: &str =
    "tuple to be changed was already modified by an operation triggered by the current command";

const USE_AFTER: &str = "Change other rows from an AFTER trigger.";

/// In PostgreSQL that fails or not by the order of the rows on disk.
pub fn decided_by_order() -> SqlError {
    SqlError::unsupported("a BEFORE trigger that may change another row of its own statement", USE_AFTER)
}

/// AFTER triggers that wait for the end of their statement.
#[derive(Serialize, Deserialize)]
pub struct Queued {
    event: Event,
    /// Their positions among the table's.
    due: Vec<usize>,
    /// The old row and the new. Neither, for a statement.
    pub rows: [Option<Row>; 2],
    capture: Option<usize>,
}

pub fn event_of(rows: [Option<&Row>; 2]) -> Event {
    match rows {
        [None, _] => Event::Insert,
        [_, None] => Event::Delete,
        _ => Event::Update,
    }
}

/// `assigned` are the columns that an UPDATE sets.
fn due<'t>(
    table: &'t Table,
    moment: Moment,
    event: Event,
    assigned: &[usize],
    is_replica: bool,
) -> impl Iterator<Item = (usize, &'t Trigger)> {
    // Such a trigger may change any input of a generated column.
    let is_edited = || {
        table.triggers.iter().any(|it| it.moment == Moment::BEFORE_ROW && it.events.contains(&Event::Update))
    };
    let is_updated = move |at: &usize| {
        assigned.contains(at) || matches!(table.columns[*at].fill, Fill::Generated(_)) && is_edited()
    };
    table.triggers.iter().enumerate().filter(move |(_, trigger)| {
        let is_concerned =
            || event != Event::Update || trigger.columns.is_empty() || trigger.columns.iter().any(is_updated);
        trigger.fires(moment, event, is_replica) && is_concerned()
    })
}

/// For TRUNCATE, which changes no row.
pub fn fire_truncation(connection: &Connection, table: &Table, moment: Moment) -> Result<()> {
    let is_replica = connection.context().settings.as_ref().is_some_and(|it| it.ignores_foreign_keys);
    for (_, trigger) in due(table, moment, Event::Truncate, &[], is_replica) {
        let firing = Firing {
            table,
            shape: &Shape::of(&table.columns, None),
            event: Event::Truncate,
            old: None,
            new: None,
        };
        if firing.meets(connection, trigger)? {
            firing.fire(connection, trigger, Vec::new())?;
        }
    }
    Ok(())
}

impl Writer {
    /// How to store an updated row, in which a trigger may have changed more than was `assigned`.
    pub(super) fn storing<'w>(&'w self, assigned: &'w Assignment, old: &Row, new: &Row) -> &'w Assignment {
        let Some(triggered) = self.triggered.as_ref().filter(|it| it.edits_rows || assigned.table != self.id)
        else {
            return assigned;
        };
        // A float's `==` takes -0 for 0.
        let stays =
            |at: &usize| old[*at] == new[*at] && !matches!(new[*at], Value::Float(_) | Value::Array(_));
        let suffices = |it: &&Assignment| {
            it.table == self.id
                && !it.stored.is_empty()
                && triggered.whole.stored.iter().all(|at| it.stored.contains(at) || stays(at))
        };
        [assigned, &triggered.unindexed].into_iter().find(suffices).unwrap_or(&triggered.whole)
    }
}

impl Write {
    /// Whether it runs subqueries as it goes through its rows.
    pub(super) fn reads_late(&self) -> bool {
        let upsert = self.on_conflict().and_then(|it| it.update.as_ref());
        let mut scalars = self
            .returning
            .iter()
            .flatten()
            .chain(upsert.into_iter().flat_map(|it| it.values.iter().chain(&it.condition)));
        scalars.any(|scalar| matches!(scalar, Scalar::Query(..)))
    }

    /// What it may do, each with the columns that it sets, in the order of its BEFORE STATEMENT triggers.
    pub(super) fn events(&self) -> Vec<(Event, Vec<usize>)> {
        match &self.kind {
            WriteKind::Insert(_, clause) => {
                let update = clause
                    .iter()
                    .flat_map(|it| &it.update)
                    .map(|it| (Event::Update, it.assignment.stored.clone()));
                [(Event::Insert, Vec::new())].into_iter().chain(update).collect()
            }
            WriteKind::Update(_, _, assignment) => vec![(Event::Update, assignment.stored.clone())],
            WriteKind::Delete(..) => vec![(Event::Delete, Vec::new())],
            WriteKind::Merge(_, _, clauses) => {
                let mut all =
                    [Event::Insert, Event::Update, Event::Delete].map(|event| (event, None::<Vec<_>>));
                for clause in clauses {
                    match &clause.then {
                        Then::Insert(_) => all[0].1 = Some(Vec::new()),
                        Then::Update(_, assignment) => {
                            all[1].1.get_or_insert_default().extend(&assignment.stored)
                        }
                        Then::Delete => all[2].1 = Some(Vec::new()),
                        Then::Nothing => {}
                    }
                }
                all.into_iter().filter_map(|(event, assigned)| Some((event, assigned?))).collect()
            }
        }
    }
}

impl<'a> Changer<'a> {
    fn due<'s>(
        &self,
        table: Id,
        moment: Moment,
        event: Event,
        assigned: &'s [usize],
    ) -> impl Iterator<Item = (usize, &'a Trigger)> + use<'a, 's> {
        due(
            self.schema.catalog.table(table),
            moment,
            event,
            assigned,
            self.statement.is_some_and(|it| it.ignores_foreign_keys()),
        )
    }

    fn firing<'f>(
        &self,
        table: &'f Writer,
        event: Event,
        old: Option<&'f Row>,
        new: Option<&'f Row>,
    ) -> Firing<'f>
    where
        'a: 'f,
    {
        let shape = &table.triggered.as_ref().expect("it has triggers").shape;
        Firing { table: self.schema.catalog.table(table.id), shape, event, old, new }
    }

    /// From here on the statement reads nothing that must be as it was, so its triggers may change any table.
    pub(super) fn finish_reading(&self) {
        self.with_overlap(|overlap| {
            let own = overlap.innermost();
            (own.reading, own.behind, own.targets) = Default::default();
        });
    }

    /// PostgreSQL lets no statement change a row that its own triggers or functions have written, even to what it was.
    pub(super) fn watch(&self, table: &Writer) {
        let all = || self.schema.catalog.downwards(self.schema.catalog.table(table.id));
        self.with_overlap(|overlap| match table.router {
            None => overlap.watch(table.id),
            Some(_) => all().iter().for_each(|table| overlap.watch(table.id)),
        });
    }

    pub(super) fn touch(&self, table: &Writer, row: &Row) {
        let identity = || match row.get(table.width) {
            Some(Value::Null) => identity(
                table,
                &[&row[..table.width], &[self.runner.connection.sqlite().last_insert_rowid().into()]]
                    .concat(),
            ),
            _ => identity(table, row),
        };
        self.with_overlap(|overlap| overlap.touch(table.id, identity));
    }

    /// Whether stored code has changed one of these rows since the statement did, or may have looked for one that it has deleted.
    pub(super) fn has_met(&self, table: &Writer, done: &[Vec<u8>], has_deleted: bool) -> bool {
        self.with_overlap(|overlap| {
            has_deleted && overlap.innermost().searched_by_calls.contains(&table.id)
                || done.iter().any(|row| overlap.is_touched(table.id, || row.clone()))
        }) == Some(true)
    }

    pub(super) fn is_touched(&self, table: &Writer, row: &Row) -> bool {
        let partition = self.partition_for(table, row).ok().flatten();
        let table = partition.as_deref().unwrap_or(table);
        self.with_overlap(|overlap| overlap.is_touched(table.id, || identity(table, row))) == Some(true)
    }

    pub(super) fn enter_stage(&self, stage: Stage) {
        self.with_overlap(|overlap| overlap.innermost().lead.enter(stage));
    }

    pub(super) fn with_overlap<T>(&self, work: impl FnOnce(&mut Overlap) -> T) -> Option<T> {
        let mut context = self.schema.has_functions.then(|| self.runner.connection.context())?;
        Some(work(&mut context.running.as_mut()?.overlap))
    }

    /// Comes when a write's rows have all been worked out, and their triggers are about to fire, each before its own row changes.
    pub(super) fn begin_editing(&self, table: &Writer, has_read_all: bool) {
        self.runner
            .connection
            .context()
            .running()
            .overlap
            .innermost()
            .behind
            .retain(|other| *other != table.id);
        self.set_target(table, false);
        if has_read_all {
            self.finish_reading();
        }
    }

    /// Fires the BEFORE STATEMENT triggers, unless the statement has already, and notes those that come after it.
    pub(super) fn begin_events(&mut self, table: &Arc<Writer>, events: &[(Event, Vec<usize>)]) -> Result<()> {
        let (connection, place) = (self.runner.connection, self.ending.len());
        for &(event, ref assigned) in events {
            for moment in [Moment::BEFORE_STATEMENT, Moment::AFTER_STATEMENT] {
                for (_, trigger) in self.due(table.id, moment, event, assigned) {
                    self.check_is_whole()?;
                    self.firing(table, event, None, None).judge_ahead(connection, trigger)?;
                }
            }
        }
        for &(event, ref assigned) in events {
            if !self.begun.contains(&(table.id, event)) {
                self.begun.push((table.id, event));
                let firing = self.firing(table, event, None, None);
                for (_, trigger) in self.due(table.id, Moment::BEFORE_STATEMENT, event, assigned) {
                    if firing.meets(connection, trigger)? {
                        firing.fire(connection, trigger, Vec::new())?;
                    }
                }
            }
            let after =
                Vec::from_iter(self.due(table.id, Moment::AFTER_STATEMENT, event, assigned).map(|it| it.0));
            if !after.is_empty() {
                // Of the actions of foreign keys on one table, only the last is followed by these.
                let capture = self.open_capture(table, event);
                let is_other = |(own, it): &Waiting| {
                    let Unsettled::Triggers(it) = it else { return true };
                    (own.id, it.event, it.capture, &it.rows) != (table.id, event, capture, &[None, None])
                };
                self.unsettled.retain(is_other)?;
                self.ending.retain(is_other);
                let queued = Queued { event, due: after, rows: [None, None], capture };
                self.ending.insert(
                    place.min(self.ending.len()),
                    (table.clone(), Unsettled::Triggers(queued.into())),
                );
            }
        }
        Ok(())
    }

    /// Queues the AFTER STATEMENT triggers whose WHEN holds, now that the rows are changed and no AFTER ROW trigger has fired.
    pub(super) fn end_events(&mut self) -> Result<()> {
        let mut ending = std::mem::take(&mut self.ending);
        for (table, unsettled) in &mut ending {
            let Unsettled::Triggers(queued) = unsettled else { continue };
            let firing = self.firing(table, queued.event, None, None);
            for at in std::mem::take(&mut queued.due) {
                if firing.meets(self.runner.connection, &firing.table.triggers[at])? {
                    queued.due.push(at);
                }
            }
        }
        self.unsettled.append(&mut ending);
        Ok(())
    }

    /// A STABLE function in a WHEN must see the tables as they were before the statement, so it is asked while they still are.
    pub(super) fn judge_ahead(&self, table: &Writer, change: &Change, moments: &[Moment]) -> Result<()> {
        let wanted @ [_, ..] = table.judged_ahead() else { return Ok(()) };
        let partition = self.partition_for(table, change.placed_row()).ok().flatten();
        let table = partition.as_deref().unwrap_or(table);
        let (old, new, assigned) = match change {
            Change::Insert(new) => (None, Some(new), &[][..]),
            Change::Update { old, new, assignment } => (Some(old), Some(new), &assignment.stored[..]),
            Change::Delete(old) => (Some(old), None, &[][..]),
        };
        let firing = self.firing(table, event_of([old, new]), old, new);
        (moments.iter().flat_map(|&moment| self.due(table.id, moment, firing.event, assigned)))
            .filter(|(_, trigger)| wanted.contains(&trigger.id))
            .try_for_each(|(_, trigger)| firing.judge_ahead(self.runner.connection, trigger))
    }

    /// In PostgreSQL a foreign key's action is a statement of its own, whose snapshot has all changes so far.
    pub(super) fn with_new_snapshot(&mut self, act: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let earlier = self.with_overlap(|overlap| overlap.innermost().renew_snapshot());
        let done = act(self);
        self.with_overlap(|overlap| overlap.innermost().note_changed(earlier.unwrap_or_default()));
        done
    }

    /// What the BEFORE ROW triggers make of a change. `None` if one of them calls it off.
    pub(super) fn before_row<'p>(
        &self,
        table: &Writer,
        mut change: Change<'p>,
    ) -> Result<Option<Change<'p>>> {
        let (connection, true) = (self.runner.connection, table.is_edited()) else { return Ok(Some(change)) };
        if let Some(partition) = self.partition_for(table, change.placed_row())? {
            return self.before_row_in(&partition, change);
        }
        let (event, assigned, old, mut new) = match &mut change {
            Change::Insert(new) => (Event::Insert, &[][..], None, Some(new)),
            Change::Update { old, new, assignment } => {
                (Event::Update, &assignment.stored[..], Some(&*old), Some(new))
            }
            Change::Delete(old) => (Event::Delete, &[][..], Some(&*old), None),
        };
        let is_touched = || old.is_some_and(|old| self.is_touched(table, old));
        if is_touched() {
            return Err(decided_by_order());
        }
        for (_, trigger) in self.due(table.id, Moment::BEFORE_ROW, event, assigned) {
            // They are worked out afterwards, so no trigger sees them or can set them.
            new.iter_mut()
                .for_each(|new| table.generated.iter().for_each(|(at, _)| new[*at] = Default::default()));
            let firing = self.firing(table, event, old, new.as_deref());
            if !firing.meets(connection, trigger)? {
                continue;
            }
            let Some(returned) = firing.fire(connection, trigger, Vec::new())? else { return Ok(None) };
            if let Some(new) = &mut new {
                self.schema
                    .catalog
                    .table(table.id)
                    .live_columns()
                    .zip(returned)
                    .for_each(|((at, _), value)| new[at] = value);
            }
        }
        new.map_or(Ok(()), |new| self.generate_now(table, new))?;
        if is_touched() {
            return Err(SqlError::new(SqlState::TRIGGERED_CHANGE, TOUCHED).with_hint(USE_AFTER));
        }
        Ok(Some(change))
    }

    /// Queues the AFTER ROW triggers whose names come before those by which PostgreSQL keeps foreign keys, or the rest.
    pub(super) fn after_row(
        &mut self,
        table: &Arc<Writer>,
        [old, new]: [Option<&Row>; 2],
        assigned: &[usize],
        is_early: bool,
    ) -> Result<()> {
        let (event, mut due) = (event_of([old, new]), Vec::new());
        for (at, trigger) in self.due(table.id, Moment::AFTER_ROW, event, assigned) {
            if (*trigger.name < *"RI_ConstraintTrigger") == is_early
                && self.firing(table, event, old, new).meets(self.runner.connection, trigger)?
            {
                due.push(at);
            }
        }
        if !due.is_empty() {
            let (rows, capture) = ([old.cloned(), new.cloned()], self.open_capture(table, event));
            self.unsettled.push(table, Unsettled::Triggers(Queued { event, due, rows, capture }.into()))?;
        }
        Ok(())
    }

    pub(super) fn fire_after(
        &mut self,
        table: &Writer,
        Queued { event, due, rows: [old, new], capture }: &Queued,
    ) -> Result<()> {
        let firing = self.firing(table, *event, old.as_ref(), new.as_ref());
        for trigger in due.iter().map(|&at| &firing.table.triggers[at]) {
            if !self.defer_trigger(trigger, firing)? {
                firing.fire(
                    self.runner.connection,
                    trigger,
                    self.transitions(*capture, trigger, firing.shape),
                )?;
            }
        }
        Ok(())
    }
}
