//! Working out which rows a write changes, and what it returns.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::ControlFlow,
    sync::Arc,
};

use values::{Result, SqlError, SqlState, Value};

use super::{
    Inputs, Output, Row,
    ahead::Backlog,
    table::{Change, Changer, identity},
    trigger::AROUND_ROW,
};
use crate::{
    Piece,
    plan::{
        Late, LateRows, NewRows, OnConflict, Plan, Scalar, Step, Then, Unique, When, Write, WriteKind, Writer,
    },
    sqlite::read,
    stored::{self, Stage},
    syntax::refuse,
};

/// Changes that have been worked out but not yet made.
pub type Later<'p> = Vec<(&'p Arc<Writer>, Change<'p>)>;

/// One write, part of the way through its rows.
struct Progress<'p, 's, 'o> {
    write: &'p Write,
    output: &'s mut Output<'o>,
    /// If there is one, the database must be left as it is, and the changes go here.
    later: Option<&'s mut Later<'p>>,
    count: u64,
    /// The rows that ON CONFLICT DO UPDATE has written.
    affected: BTreeSet<Vec<u8>>,
}

impl Write {
    pub(super) fn on_conflict(&self) -> Option<&OnConflict> {
        if let WriteKind::Insert(_, clause) = &self.kind { clause.as_ref() } else { None }
    }
}

impl Changer<'_> {
    /// Returns how many rows it gave or changed. With `later`, it leaves the database as it is.
    pub(super) fn step<'p>(
        &mut self,
        step: &'p Step,
        output: &mut Output,
        later: Option<&mut Later<'p>>,
    ) -> Result<u64> {
        let (connection, mut count) = (self.runner.connection, 0);
        if let Step::Write(write) = step {
            let locks = &mut connection.context().locks;
            write.returning.iter().for_each(|_| locks.note_returning());
            locks.note_write(write.table.id);
            if matches!(write.kind, WriteKind::Insert(..)) {
                locks.note_insert(write.table.locked_as);
            }
        }
        if let Step::Write(write) = step
            && !matches!(write.kind, WriteKind::Insert(..))
        {
            if later.is_some() {
                let catalog = &self.schema.catalog;
                self.with_overlap(|overlap| overlap.check_target(write.table.id, catalog)).transpose()?;
            }
            self.set_target(&write.table, true);
        }
        match step {
            Step::Query(sql) => self.runner.each_stored(sql, Inputs::default(), |row| {
                count += 1;
                let mut positions = output.types().len()..;
                for (table, key) in self.locked {
                    let key =
                        key.iter().zip(&mut positions).map(|(&ty, at)| read(ty, row.get_ref_unwrap(at)));
                    self.list_row(*table, key.collect::<Result<Row>>()?.iter());
                }
                output.push_stored(connection, row)?;
                if let (Some(Piece::Part { most_bytes }), Output::Client(.., rows)) =
                    (self.statement.map(|it| it.piece), &*output)
                    && rows.len() > most_bytes as usize
                {
                    return Err(crate::across::brings_too_much());
                }
                if let (Some(cutter), Output::Client(.., rows)) = (&mut self.cutter, &mut *output)
                    && cutter.ends_run(connection, rows)?
                {
                    return Ok(ControlFlow::Break(()));
                }
                Ok(if output.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?,
            Step::Late(Late { rows: None, outputs }) => {
                output.push(connection, &self.runner.values(outputs, Inputs::default())?)?;
                count = 1;
            }
            Step::Late(Late { rows: Some(rows), outputs }) => count = self.late(rows, outputs, output)?,
            Step::Call(function, arguments) => {
                let rows =
                    stored::rows(connection, *function, self.runner.values(arguments, Inputs::default())?)?;
                // A procedure may have no result.
                for row in &rows[..if output.types().is_empty() { 0 } else { rows.len() }] {
                    output.push(connection, row)?;
                    count += 1;
                }
            }
            Step::Write(write)
                if let (Some(sql), None, None) = (&write.at_once, &later, &self.listed)
                    && !self.has_locking_loop()
                    && self.lock_ahead(write)? =>
            {
                self.begin_change(&write.table)?;
                self.runner.first(sql, Inputs::default(), &[])?;
                count = connection.sqlite().changes();
                if count > 0 {
                    connection.file.note_deletion();
                    connection.context().locks.note_changes_at_once(&write.table);
                    if let Some(traced) = &write.table.published {
                        traced.mark(connection.context().owed.rows.get_or_insert_default())?;
                    }
                }
            }
            Step::Write(write)
                if let (Some(plan), WriteKind::Update(_, _, assignment), None) =
                    (&write.in_place, &write.kind, &later)
                    && self.statement.is_some_and(|statement| !statement.follows_unchecked_write)
                    && !self.has_locking_loop()
                    && !connection.context().locks.looks_at_rows() =>
            {
                count = self.update_in_place(write, plan, assignment, output)?;
                if count > 0 {
                    connection.context().locks.note_changes_at_once(&write.table);
                }
            }
            Step::Write(write) => {
                if write.table.is_edited() || write.on_conflict().is_some_and(|it| it.update.is_some()) {
                    self.watch(&write.table);
                }
                if write.table.triggered.is_some() {
                    self.begin_events(&write.table, &write.events())?;
                }
                // What ON CONFLICT does to a row depends on the rows before it, so it is tried and undone.
                let rehearses = later.is_some() && write.on_conflict().is_some();
                let mut captured = None;
                if rehearses {
                    captured = connection.context().owed.rows.clone();
                    self.upserted.entry(write.table.id).or_default();
                    connection.execute("SAVEPOINT rehearsal", ())?;
                }
                count = self.write(Progress { write, output, later, count, affected: BTreeSet::new() })?;
                if rehearses {
                    if connection
                        .context()
                        .running
                        .as_mut()
                        .is_some_and(|it| !it.overlap.innermost().changed_by_calls.is_empty())
                    {
                        return refuse("ON CONFLICT beside WITH, where a function or a trigger writes,");
                    }
                    connection.execute_once("ROLLBACK TO rehearsal; RELEASE rehearsal")?;
                    connection.context().owed.rows = captured;
                    self.unsettled = Default::default();
                    self.noted.clear();
                }
                self.parts.left = self.parts.left.saturating_sub(1);
            }
        }
        Ok(count)
    }

    /// Follows one of a statement's several parts. Whether an UPDATE or a DELETE takes turns with a member is up to the plan.
    pub(super) fn end_part(&self, plan: &Plan, step: &Step, count: u64) -> Result<()> {
        if let Step::Write(write) = step
            && matches!(write.kind, WriteKind::Insert(..))
            && count > u64::from(plan.combines_rows)
        {
            self.with_overlap(|overlap| overlap.check_insert(write.table.id, &self.schema.catalog))
                .transpose()?;
        }
        self.with_overlap(|overlap| overlap.end_member(count > 1 && matches!(step, Step::Write(_))));
        Ok(())
    }

    /// Such a loop must hear of each row that is changed. A DO may have one where no code is stored.
    fn has_locking_loop(&self) -> bool {
        let context = self.runner.connection.context();
        context.running.as_ref().is_some_and(|it| it.overlap.unfetched.with_locks().next().is_some())
    }

    fn late(&self, from: &LateRows, outputs: &[Scalar], output: &mut Output) -> Result<u64> {
        let (runner, mut rows, mut count) = (self.runner, Vec::new(), 0);
        self.enter_stage(Stage::Gathering(0));
        runner.each(&from.query, Inputs::default(), &from.types, |row| {
            rows.push(std::mem::take(row));
            self.enter_stage(Stage::Gathering(rows.len()));
            runner.connection.context().reach_row(rows.len());
            Ok(ControlFlow::Continue(()))
        })?;
        runner.connection.context().reach_row(0);
        if let Output::Collected(_, own) = output
            && (own.may_wait && from.may_wait)
        {
            (own.rows, own.are_unfinished) = (std::mem::take(&mut rows), true);
        }
        self.with_overlap(|overlap| overlap.innermost().reading = from.reads.clone());
        for (at, row) in rows.iter().enumerate() {
            if output.is_full() {
                break;
            }
            self.enter_stage(Stage::Acting(at));
            if let Some(row) = runner.finish(from, outputs, row)? {
                output.push(runner.connection, &row)?;
                count += 1;
            }
        }
        self.enter_stage(Stage::InTurn);
        Ok(count)
    }

    fn check_changed_once(&mut self, table: &Arc<Writer>, change: &Change) -> Result<()> {
        if let Change::Update { old, .. } | Change::Delete(old) = change
            && let holder = self.partition_for(table, old)?.unwrap_or_else(|| table.clone())
            && !self.parts.changed.insert((holder.id, identity(&holder, old)))
        {
            return refuse("changing one row twice in one statement");
        }
        Ok(())
    }

    /// Whether the other parts' changes can be made once this one's rows are known, so that its BEFORE triggers see them.
    fn may_catch_up(&self, Progress { write, later, .. }: &Progress) -> bool {
        let policies = write.row_checks.iter().flat_map(|it| it.inserted.iter().chain(&it.updated));
        let conditions = policies.map(|it| &it.condition).chain(write.shown_by.iter().map(|it| &it.1));
        let needs_snapshot = |it: &Scalar| self.calls_code || matches!(it, Scalar::Query(..));
        later.as_ref().is_some_and(|earlier| !earlier.is_empty())
            && self.parts.left == 1
            && write.table.is_edited()
            && write.table.early_checks.is_empty()
            && !self.upserted.contains_key(&write.table.id)
            && !conditions.chain(write.returning.iter().flatten()).any(needs_snapshot)
    }

    /// Tells stored code of all changes that the statement's parts have yet to make.
    fn recall(&self, later: &Option<&mut Later>) {
        let runs = later.iter().flat_map(|it| it.chunk_by(|one, next| one.0.id == next.0.id));
        runs.for_each(|run| self.put_off(run[0].0));
    }

    pub(super) fn apply_together(&mut self, changes: Later) -> Result<()> {
        self.may_lose_parents = true;
        for (table, change) in changes {
            self.check_changed_once(table, &change)?;
            let Some(obstacles) = self.upserted.get(&table.id) else {
                self.apply(table, change)?;
                continue;
            };
            // An upsert was rehearsed alone. In PostgreSQL it would have met the keys that other parts take and free.
            let refusal =
                || refuse("an upsert whose key another part of the same statement takes or gives up");
            match &change {
                Change::Delete(old) if obstacles.contains(&identity(table, old)) => return refusal(),
                Change::Update { old, new, .. }
                    if obstacles.contains(&identity(table, old)) && !self.keeps_keys(table, old, new)? =>
                {
                    return refusal();
                }
                _ => {}
            }
            match self.apply(table, change) {
                Err(error) if error.state == SqlState::UNIQUE_VIOLATION => return refusal(),
                applied => applied?,
            }
        }
        Ok(())
    }

    /// The identity of the row that has the same key as this one.
    fn holder(&self, table: &Writer, unique: &Unique, row: &Row) -> Result<Option<Vec<u8>>> {
        Ok(self.rival(table, unique, row)?.map(|found| identity(table, &found)))
    }

    fn keeps_keys(&self, table: &Writer, old: &Row, new: &Row) -> Result<bool> {
        for unique in &table.uniques {
            if self.holder(table, unique, old)? != self.holder(table, unique, new)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Notes the locks of a DELETE that SQLite is to do by itself. False if finding its rows twice could give other rows.
    fn lock_ahead(&self, write: &Write) -> Result<bool> {
        let looks_at_rows = self.runner.connection.context().locks.looks_at_rows();
        let (true, WriteKind::Delete(rows, types)) = (looks_at_rows, &write.kind) else { return Ok(true) };
        if rows.is_volatile {
            return Ok(false);
        }
        self.runner.each(rows, Inputs::default(), types, |row| {
            Ok(if self.lock_row(&write.table, row, None) | self.trace(&write.table, Some(row), None) {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        Ok(true)
    }

    fn write(&mut self, mut progress: Progress) -> Result<u64> {
        let write = progress.write;
        let only_adds = matches!(write.kind, WriteKind::Insert(..))
            && write.on_conflict().is_none_or(|clause| clause.update.is_none());
        self.may_lose_parents = !only_adds && !write.table.children.is_empty();
        self.latest_parents = Default::default();
        let (mut waiting, mut joined) = (Vec::new(), VecDeque::new());
        let may_catch_up = self.may_catch_up(&progress);
        let gathers = may_catch_up || write.table.is_edited() && write.kind.gathers(write.streams);
        if gathers {
            self.enter_stage(Stage::Gathering(0));
        }
        self.candidates(write, |changer, change, others| {
            changer.judge_ahead(&write.table, &change, AROUND_ROW)?;
            if write.table.is_edited() && !gathers {
                return changer.edit_and_make(&mut progress, change, others);
            } else if gathers {
                changer.put_off(&write.table);
                waiting.push(change);
                changer.enter_stage(Stage::Gathering(waiting.len()));
                joined.push_back(others.to_vec());
                return Ok(());
            }
            changer.runner.check_new_row(write, &change)?;
            changer.check_early(&write.table, &change)?;
            if write.on_conflict().is_none()
                && let Err(error) = changer.report(&mut progress, &change, others)
            {
                // A row's constraints come before its RETURNING, if they can be judged yet.
                let made = if waiting.is_empty() { changer.make(&mut progress, change) } else { Ok(()) };
                return made.and(Err(error));
            }
            match write.streams {
                true => changer.make(&mut progress, change),
                false => {
                    changer.put_off(&write.table);
                    waiting.push(change);
                    Ok(())
                }
            }
        })?;
        if let Some(earlier) = progress.later.as_deref().filter(|_| write.follows_members) {
            earlier
                .iter()
                .filter(|(table, _)| table.id == write.table.id)
                .try_for_each(|(table, change)| self.apply(table, change.clone()))?;
        }
        let catches_up = may_catch_up && !(self.parts.may_take_turns && waiting.len() > 1);
        if let Some(earlier) = progress.later.take_if(|_| catches_up) {
            self.apply_together(std::mem::take(earlier))?;
            waiting.iter().try_for_each(|change| self.check_changed_once(&write.table, change))?;
        }
        if write.table.is_edited() {
            self.begin_editing(&write.table, progress.later.is_none() && !write.reads_late());
            if !write.follows_members {
                self.recall(&progress.later);
            }
        }
        let rivals = if write.table.is_edited() && waiting.len() > 1 { &waiting[..] } else { &[] };
        let has_deleted = rivals.iter().any(|change| matches!(change, Change::Delete(_)));
        let updates = rivals.iter().filter(|change| matches!(change, Change::Update { .. }));
        let updated = Vec::from_iter(updates.map(|change| identity(&write.table, change.row())));
        let (of, mut waiting) = (waiting.len(), waiting.into_iter());
        while let Some(change) = waiting.next() {
            if gathers {
                self.enter_stage(Stage::Acting(of - waiting.len() - 1));
            }
            let is_merge = matches!(write.kind, WriteKind::Merge(..));
            let is_followed = is_merge || matches!(waiting.as_slice(), [Change::Update { .. }, ..]);
            let row = is_followed.then(|| change.row().clone());
            let made = match joined.pop_front() {
                Some(others) => self.edit_and_make(&mut progress, change, &others),
                None => self.make(&mut progress, change),
            };
            match (made, row) {
                (Err(error), Some(row))
                    if error.state == SqlState::UNIQUE_VIOLATION
                        && self.is_vacated(&write.table, &row, waiting.as_slice())? =>
                {
                    return Err(SqlError::unsupported(
                        "an UPDATE that gives one row the unique key that it takes from another",
                        "In PostgreSQL that fails or not by the order of the rows on disk. Move the keys out of each other's way first.",
                    ));
                }
                (made, _) => made?,
            }
        }
        if gathers {
            self.enter_stage(Stage::InTurn);
        }
        if (has_deleted || !updated.is_empty()) && self.has_met(&write.table, &updated, has_deleted) {
            return Err(super::trigger::decided_by_order());
        }
        self.recall(&progress.later);
        Ok(progress.count)
    }

    /// Whether a key that `row` needs and finds taken would be given up by one of the changes to come.
    fn is_vacated(&self, table: &Writer, row: &Row, to_come: &[Change]) -> Result<bool> {
        for unique in &table.uniques {
            let holder = |row| self.holder(table, unique, row);
            let Some(blocker) = holder(row)? else { continue };
            let is_blocker = |change: &&Change| matches!(change, Change::Update { old, .. } | Change::Delete(old) if identity(table, old) == blocker);
            if let Some(change) = to_come.iter().find(is_blocker)
                && (matches!(change, Change::Delete(_))
                    || holder(change.row())?.is_none_or(|holder| holder != blocker))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn report(&self, progress: &mut Progress, change: &Change, others: &[Value]) -> Result<()> {
        progress.count += 1;
        self.put_off(&progress.write.table);
        if self.calls_code {
            self.with_overlap(|overlap| overlap.take_turn(progress.write.table.id, &self.schema.catalog))
                .transpose()?;
        }
        let Some(returning) = &progress.write.returning else { return Ok(()) };
        progress
            .output
            .push(self.runner.connection, &self.runner.values(returning, Inputs(change.row(), others))?)
    }

    /// For a table with BEFORE ROW triggers, where a row is not known until its turn has come.
    fn edit_and_make<'p>(
        &mut self,
        progress: &mut Progress<'p, '_, '_>,
        change: Change<'p>,
        others: &[Value],
    ) -> Result<()> {
        let Some(change) = self.before_row(&progress.write.table, change)? else {
            // COPY counts a view's row whatever its trigger returns.
            let is_copy = matches!(progress.output, Output::Client(..))
                && self.statement.is_some_and(|it| it.copies_in());
            progress.count += u64::from(
                is_copy && self.schema.catalog.views.iter().any(|it| it.id == progress.write.table.id),
            );
            return Ok(());
        };
        self.runner.check_new_row(progress.write, &change)?;
        self.check_early(&progress.write.table, &change)?;
        let reported = if progress.write.on_conflict().is_none() {
            self.report(progress, &change, others)
        } else {
            Ok(())
        };
        self.make(progress, change).and(reported)
    }

    fn make<'p>(&mut self, progress: &mut Progress<'p, '_, '_>, mut change: Change<'p>) -> Result<()> {
        let (table, clause) = (&progress.write.table, progress.write.on_conflict());
        let mut reported = Ok(());
        if let (Some(clause), Change::Insert(proposed)) = (clause, &mut change) {
            // PostgreSQL draws the proposed row's id before it locks the row in its way.
            if progress.later.is_none() {
                self.runner.connection.context().locks.begin_changes();
            }
            let Some(resolved) =
                self.resolve(progress.write, table, clause, std::mem::take(proposed), &progress.affected)?
            else {
                return Ok(());
            };
            change = resolved;
            let xmax = i64::from(matches!(change, Change::Update { .. }));
            reported = self.report(progress, &change, &[xmax.into()]);
        }
        // The table's own constraints come first.
        let hidden = self.hiding_view(progress.write, change.row())?;
        self.store(progress, change)?;
        hidden.map_or(reported, Err)
    }

    /// The error for the first view WITH CHECK OPTION that would not show this row.
    fn hiding_view(&self, write: &Write, row: &Row) -> Result<Option<SqlError>> {
        for (view, condition) in &write.shown_by {
            if self.runner.value(condition, Inputs::of(row))? != Value::Bool(true) {
                let message = format!("new row violates check option for view \"{view}\"");
                return Ok(Some(SqlError::new(SqlState::CHECK_OPTION_VIOLATION, message)));
            }
        }
        Ok(None)
    }

    fn store<'p>(&mut self, progress: &mut Progress<'p, '_, '_>, change: Change<'p>) -> Result<()> {
        let (table, clause) = (&progress.write.table, progress.write.on_conflict());
        if let Some(later) = &mut progress.later {
            later.push((table, change.clone()));
            if clause.is_none() {
                return Ok(());
            }
        }
        if clause.is_none_or(|clause| clause.update.is_none()) {
            return self.apply(table, change);
        }
        let mut row = change.row().clone();
        self.apply(table, change)?;
        let has_rowid = self.partition_for(table, &row)?.is_none_or(|it| it.types.len() > it.width);
        if let Some(rowid @ Value::Null) = row.get_mut(table.width) {
            *rowid = if has_rowid { self.runner.connection.sqlite().last_insert_rowid() } else { 0 }.into();
        }
        progress.affected.insert(identity(table, &row));
        Ok(())
    }

    /// Each change that a write asks for, with the values of its FROM or USING.
    fn candidates<'p>(
        &mut self,
        write: &'p Write,
        mut visit: impl FnMut(&mut Self, Change<'p>, &[Value]) -> Result<()>,
    ) -> Result<()> {
        let (runner, table, none) = (self.runner, &*write.table, Inputs::default());
        let width = table.types.len();
        let mut insert = |changer: &mut Self, mut row: Row| {
            row.resize(width, Value::Null);
            changer.generate(table, &mut row)?;
            visit(changer, Change::Insert(row), &[])
        };
        match &write.kind {
            WriteKind::Insert(NewRows::Copy(row, targets), _) => {
                self.copied_rows(write, row, targets, insert)
            }
            WriteKind::Insert(NewRows::Values(rows, order), _) => Backlog::run(
                self,
                write,
                |changer, _, row| insert(changer, row),
                |add| rows.iter().try_for_each(|row| add(runner.new_row(row, order.as_deref())?)),
            ),
            WriteKind::Insert(NewRows::Query(sql, types, row), _) => Backlog::run(
                self,
                write,
                |changer, _, row| insert(changer, row),
                |add| {
                    runner.each(sql, none, types, |found| {
                        add(runner.values(row, Inputs::of(found))?).map(ControlFlow::Continue)
                    })
                },
            ),
            WriteKind::Update(sql, types, assignment) => runner.each(sql, none, types, |found| {
                let others = found.split_off(width + assignment.columns.len());
                let values = found.split_off(width);
                let change = self.updated(table, std::mem::take(found), assignment, values)?;
                visit(self, change, &others).map(ControlFlow::Continue)
            }),
            WriteKind::Delete(sql, types) => runner.each(sql, none, types, |found| {
                let others = found.split_off(width);
                visit(self, Change::Delete(std::mem::take(found)), &others).map(ControlFlow::Continue)
            }),
            WriteKind::Merge(sql, types, clauses) => {
                let mut changed = BTreeSet::new();
                runner.each(sql, none, types, |found| {
                    if let Some(change) = self.merged(write, clauses, found, &mut changed)? {
                        visit(self, change, &[])?;
                    }
                    Ok(ControlFlow::Continue(()))
                })
            }
        }
    }

    /// What the first clause of a MERGE that applies makes of a row of its query.
    fn merged<'p>(
        &self,
        write: &Write,
        clauses: &'p [When],
        found: &Row,
        changed: &mut BTreeSet<Vec<u8>>,
    ) -> Result<Option<Change<'p>>> {
        let table = &*write.table;
        let (runner, inputs, old) = (self.runner, Inputs::of(found), &found[..table.types.len()]);
        let is_matched = !old[table.locator[0]].is_null();
        for When { condition, then, .. } in clauses.iter().filter(|clause| clause.is_matched == is_matched) {
            if let Some(condition) = condition
                && runner.value(condition, inputs)? != Value::Bool(true)
            {
                continue;
            }
            if matches!(then, Then::Update(..) | Then::Delete) && !changed.insert(identity(table, old)) {
                let message = "MERGE command cannot affect row a second time";
                return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
                    .with_hint("Ensure that not more than one source row matches any one target row."));
            }
            return Ok(match then {
                Then::Insert(values) => {
                    let mut row = runner.values(values, inputs)?;
                    row.resize(old.len(), Value::Null);
                    self.generate(table, &mut row)?;
                    Some(Change::Insert(row))
                }
                Then::Update(values, assignment) => {
                    runner.check_policies(write, |it| &it.to_update, old)?;
                    Some(self.updated(table, old.to_vec(), assignment, runner.values(values, inputs)?)?)
                }
                Then::Delete => {
                    runner.check_policies(write, |it| &it.to_delete, old)?;
                    Some(Change::Delete(old.to_vec()))
                }
                Then::Nothing => None,
            });
        }
        Ok(None)
    }

    /// What ON CONFLICT makes of a proposed row. `affected` are the rows that the statement has written.
    fn resolve<'p>(
        &mut self,
        write: &Write,
        table: &Writer,
        clause: &'p OnConflict,
        proposed: Row,
        affected: &BTreeSet<Vec<u8>>,
    ) -> Result<Option<Change<'p>>> {
        if clause.takes_any_index
            && let Some(partition) = self.partition_for(table, &proposed)?
        {
            let own = OnConflict {
                arbiters: (0..partition.uniques.len()).collect(),
                takes_any_index: true,
                update: None,
            };
            return Ok(self
                .resolve(write, &partition, &own, proposed, affected)?
                .map(|change| Change::Insert(change.row().clone())));
        }
        let runner = self.runner;
        let probe = |&arbiter: &usize| {
            let unique = &table.uniques[arbiter];
            // PostgreSQL objects only to a row that no earlier arbiter has stopped.
            if unique.deferral.deferrable
                && let Some(index) = self.schema.catalog.find_id(unique.index)
            {
                let message = "ON CONFLICT does not support deferrable unique constraints as arbiters";
                let error =
                    SqlError::new(SqlState::WRONG_OBJECT_STATE, message).with_constraint(index.name());
                return Some(self.check(table, &proposed).and(Err(error)));
            }
            self.rival(table, unique, &proposed).transpose()
        };
        let Some(old) = clause.arbiters.iter().find_map(probe).transpose()? else {
            return Ok(Some(Change::Insert(proposed)));
        };
        self.check(table, &proposed)?;
        if let Some(obstacles) = self.upserted.get_mut(&table.id) {
            obstacles.insert(identity(table, &old));
        }
        let Some(update) = &clause.update else { return Ok(None) };
        if !affected.is_empty() && affected.contains(&identity(table, &old)) || self.is_touched(table, &old) {
            let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
            return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
                .with_hint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values."));
        }
        // PostgreSQL tests the condition first, whose errors can then show a hidden row.
        runner.check_policies(write, |it| &it.to_update, &old)?;
        let both = Inputs(&old, &proposed);
        self.set_target(table, true);
        let condition =
            update.condition.as_ref().map_or(Ok(Value::Bool(true)), |it| runner.value(it, both))?;
        let values =
            (condition == Value::Bool(true)).then(|| runner.values(&update.values, both)).transpose()?;
        self.set_target(table, false);
        let Some(values) = values else {
            self.lock_row(table, &old, Some(&old));
            return Ok(None);
        };
        let Some(change) = self.before_row(table, self.updated(table, old, &update.assignment, values)?)?
        else {
            return Ok(None);
        };
        if self
            .partition_for(table, change.placed_row())?
            .is_some_and(|it| self.check_within(&it, change.row()).is_err())
        {
            return Err(SqlError::unsupported(
                "an upsert that moves its row to another partition",
                "Use MERGE, or UPDATE.",
            ));
        }
        runner.check_new_row(write, &change)?;
        self.check_early(table, &change).map(|()| Some(change))
    }
}
