//! Changing one row, with its constraints checked in PostgreSQL's order: NOT NULL, CHECK by name,
//! unique indexes by age, and foreign keys when the statement ends. The order shows: a payment sent
//! twice must hear of its duplicate key, whatever else is wrong with it by then.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
};

use pages::heap::may_refuse;
use values::{Result, SqlError, SqlState, Type, Value};

use super::{
    Inputs, Row, Runner,
    foreign::Mark,
    waiting::{Queue, Unsettled, Waiting},
};
use crate::{
    Statement,
    catalog::{Id, Relation, Term},
    plan::{Assignment, Scalar, Unique, Writer},
    schema::Schema,
    sqlite::{Bound, context::STEPS_PER_ROW, failure},
};

#[derive(Clone)]
pub enum Change<'p> {
    Insert(Row),
    Update { old: Row, new: Row, assignment: &'p Assignment },
    Delete(Row),
}

impl Change<'_> {
    /// The row that RETURNING sees.
    pub fn row(&self) -> &Row {
        let (Self::Insert(row) | Self::Update { new: row, .. } | Self::Delete(row)) = self;
        row
    }
}

/// Makes one statement's changes.
pub struct Changer<'a> {
    pub runner: Runner<'a>,
    pub schema: &'a Schema,
    /// It has a COPY's rows, or says where they are.
    pub statement: Option<&'a Statement>,
    /// What foreign keys still ask for.
    pub unsettled: Queue,
    /// The tables and events whose BEFORE STATEMENT triggers have fired, and the AFTER STATEMENT ones yet to be queued.
    pub begun: Vec<(Id, catalog::trigger::Event)>,
    pub ending: Vec<Waiting>,
    pub captures: Vec<super::transition::Capture>,
    /// The deferrable keys whose pending checks it has noted already.
    pub noted: Vec<(Id, Mark)>,
    /// Whether the statement may yet remove a parent that a row finds when it is written.
    pub may_lose_parents: bool,
    /// In a statement of several parts, the tables of its upserts, each with the rows that were in their way.
    pub upserted: BTreeMap<Id, BTreeSet<Vec<u8>>>,
    pub parts: super::member::Parts,
    /// Set if the answer is to [list rows](crate::Answer::listed_rows), with the plan's tables that are locked.
    pub listed: Option<Vec<u64>>,
    pub locked: &'a [(Id, Vec<Type>)],
    pub cutter: Option<Box<crate::window::Cutter<'a>>>,
    /// Foreign keys, and the values for which this write has last found their parents.
    pub latest_parents: [Option<(Id, i64)>; 2],
    pub calls_code: bool,
    /// Whether it is a [load](super::load), and then what stores a row in its table alone.
    pub builds_indexes_last: bool,
    pub bare_insert: Option<pages::Text>,
}

/// Equal for two versions of a row only if they are the same row.
pub fn identity(table: &Writer, row: &[Value]) -> Vec<u8> {
    let locator: Vec<_> = table.locator.iter().map(|&position| &row[position]).collect();
    postcard::to_stdvec(&locator).expect("plain data serializes")
}

impl<'a> Changer<'a> {
    pub fn new(runner: Runner<'a>, schema: &'a Schema) -> Self {
        Self {
            runner,
            schema,
            statement: None,
            unsettled: Queue::default(),
            begun: Vec::new(),
            ending: Vec::new(),
            captures: Vec::new(),
            noted: Vec::new(),
            may_lose_parents: false,
            upserted: BTreeMap::new(),
            parts: Default::default(),
            listed: None,
            locked: &[],
            cutter: None,
            latest_parents: [None; 2],
            calls_code: false,
            builds_indexes_last: false,
            bare_insert: None,
        }
    }

    pub fn list_row<'v>(&mut self, table: Id, key: impl Iterator<Item = &'v Value>) {
        if let Some(listed) = &mut self.listed {
            let row = (&self.runner.connection.context().database, table, Vec::from_iter(key));
            listed
                .push(xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&row).expect("plain data serializes")));
        }
    }

    /// For a row that becomes `new`, or is deleted. Returns whether any more are of interest.
    pub fn lock_row(&self, table: &Writer, row: &[Value], new: Option<&Row>) -> bool {
        let locks = &mut self.runner.connection.context().locks;
        if !locks.note_changes(table.locked_as) {
            return false;
        } else if table.router.is_some() && table.locator[0] == table.width {
            // Without a primary key, only its partition can name it.
            return true;
        }
        let keeps_keys = new.is_some_and(|new| table.referable.iter().all(|&at| row[at] == new[at]));
        let rest = 0..if locks.locking.listing == crate::locks::Listing::Contents { table.width } else { 0 };
        let positions = table.locator.iter().copied().chain(rest);
        locks.note_change(
            table.locked_as,
            positions.map(|position| table.types[position].to_cell(&row[position])),
            keeps_keys,
        );
        locks.heeds_changes()
    }

    /// Returns whether any more rows are to be traced.
    pub(super) fn trace(&self, table: &Writer, old: Option<&[Value]>, new: Option<&[Value]>) -> bool {
        let locks = &mut self.runner.connection.context().locks;
        let Some(row) = new.or(old).filter(|_| locks.traces()) else {
            locks.lose_trace(table.root);
            return false;
        };
        let is_located = old.is_some() || table.locator[0] < table.width;
        let key = table.locator.iter().map(|&at| table.types[at].to_cell(&row[at]));
        let key = is_located.then(|| locks.target(table.locked_as, key)).flatten();
        let new = new.map(|row| &row[..table.width]);
        locks.trace_row(crate::locks::Written { table: table.root, key, types: &table.types, old, new });
        true
    }

    pub fn writer(&self, table: Id) -> Result<Arc<Writer>> {
        let path = self.runner.connection.context().path.clone();
        self.schema.writer(table, &path)
    }

    /// Unless that must wait for the table's triggers.
    pub fn generate(&self, table: &Writer, row: &mut Row) -> Result<()> {
        if table.is_edited() { Ok(()) } else { self.generate_now(table, row) }
    }

    pub fn generate_now(&self, table: &Writer, row: &mut Row) -> Result<()> {
        for (position, value) in &table.generated {
            row[*position] = self.runner.value(value, Inputs::of(row))?;
        }
        Ok(())
    }

    pub fn updated<'p>(
        &self,
        table: &Writer,
        old: Row,
        assignment: &'p Assignment,
        values: Row,
    ) -> Result<Change<'p>> {
        let mut new = old.clone();
        assignment.columns.iter().zip(values).for_each(|(&position, value)| new[position] = value);
        for &(position, ref value) in &table.generated {
            new[position] = match assignment.stale.contains(&position) && !table.is_edited() {
                true => self.runner.value(value, Inputs::of(&new))?,
                false => old[position].clone(),
            };
        }
        Ok(Change::Update { old, new, assignment })
    }

    /// Tells any stored code that is running that a row has been worked out, and is not changed yet.
    pub fn put_off(&self, table: &Writer) {
        if self.schema.has_functions
            && let Some(running) = &mut self.runner.connection.context().running
        {
            running.overlap.put_off(table.id);
        }
    }

    /// Begins or ends a time in which stored code must leave the table alone, or its change would be overwritten.
    pub fn set_target(&self, table: &Writer, is_target: bool) {
        if self.schema.has_functions
            && let Some(running) = &mut self.runner.connection.context().running
        {
            let targets = &mut running.overlap.innermost().targets;
            targets.retain(|other| *other != table.id);
            if is_target {
                targets.push(table.id);
                running.overlap.search(table.id);
            }
        }
    }

    pub fn begin_change(&self, table: &Writer) -> Result<()> {
        if self.schema.has_functions
            && let Some(running) = &mut self.runner.connection.context().running
        {
            for id in table.within.iter().map(|(router, _)| router.table).chain([table.id]) {
                running.overlap.change(id, &self.schema.catalog)?;
            }
        }
        Ok(())
    }

    pub fn apply(&mut self, table: &Arc<Writer>, change: Change) -> Result<()> {
        fn at<'r>(table: &Writer, row: &'r Row) -> impl Fn(&usize) -> Bound<&'r Value> {
            |&position| Bound(table.types[position], &row[position])
        }
        account::spend(STEPS_PER_ROW + table.width)?;
        if table.triggered.as_ref().is_some_and(|it| it.is_view) {
            return Ok(());
        }
        self.judge_ahead(table, &change, &[catalog::trigger::Moment::AFTER_ROW])?;
        self.begin_change(table)?;
        if let Change::Update { old, .. } | Change::Delete(old) = &change {
            self.list_row(table.locked_as, table.locator.iter().map(|&position| &old[position]));
            let cells = || table.locator.iter().map(|&at| table.types[at].to_cell(&old[at]));
            if let Some(running) = &mut self.runner.connection.context().running {
                running.overlap.touch_locked(|| crate::locks::hash(table.locked_as, cells()));
            }
            self.lock_row(table, old, matches!(change, Change::Update { .. }).then(|| change.row()));
        }
        if let Some(partition) = self.partition_for(table, change.placed_row())? {
            return self.apply_in(table, &partition, change);
        }
        match change {
            Change::Insert(new) => {
                self.check(table, &new)?;
                self.probe(table, None, &new)?;
                let values = (0..table.width).map(|position| at(table, &new)(&position));
                self.execute(self.bare_insert.as_ref().unwrap_or(&table.insert), values)
                    .map_err(|error| self.explain(error, table, None, &new))?;
                if table.types.len() > table.width {
                    let connection = self.runner.connection;
                    connection
                        .context()
                        .locks
                        .note_new_row(table.id, connection.sqlite().last_insert_rowid());
                }
                self.changed(table, None, Some(new), &[])
            }
            Change::Update { old, new, assignment } => {
                self.check(table, &new)?;
                self.probe(table, Some(&old), &new)?;
                let (assigned, assignment) = (&assignment.stored, table.storing(assignment, &old, &new));
                let values = assignment
                    .stored
                    .iter()
                    .map(at(table, &new))
                    .chain(table.locator.iter().map(at(table, &old)));
                self.execute(&assignment.sql, values)
                    .map_err(|error| self.explain(error, table, Some(&old), &new))?;
                self.changed(table, Some(old), Some(new), assigned)
            }
            Change::Delete(old) => {
                self.execute(&table.delete, table.locator.iter().map(at(table, &old)))?;
                self.runner.connection.file.note_deletion();
                self.changed(table, Some(old), None, &[])
            }
        }
    }

    pub(super) fn publish(&self, table: &Writer, old: Option<&[Value]>, new: Option<&[Value]>) -> Result<()> {
        if let Some(published) = &table.published {
            let context = &mut *self.runner.connection.context();
            // The system's databases hold passwords' verifiers, and the feed's own slots.
            if !context.database.starts_with("pg_") {
                published.note_row(&mut context.owed.rows, old, new)?;
            }
        }
        Ok(())
    }

    /// Every row that [`Self::apply`] changes comes through here, once it is stored.
    fn changed(
        &mut self,
        table: &Arc<Writer>,
        old: Option<Row>,
        new: Option<Row>,
        assigned: &[usize],
    ) -> Result<()> {
        self.trace(table, old.as_deref(), new.as_deref());
        old.iter().chain(&new).for_each(|row| self.touch(table, row));
        self.publish(table, old.as_deref(), new.as_deref())?;
        if table.triggered.is_none() {
            return self.note_foreign_keys(table, &old, &new);
        }
        self.capture(table, [old.as_ref(), new.as_ref()])?;
        self.after_row(table, [old.as_ref(), new.as_ref()], assigned, true)?;
        self.note_foreign_keys(table, &old, &new)?;
        self.after_row(table, [old.as_ref(), new.as_ref()], assigned, false)
    }

    fn execute<'v>(&self, sql: &pages::Text, values: impl Iterator<Item = Bound<&'v Value>>) -> Result<()> {
        let mut statement = self.runner.connection.prepared(sql)?;
        for (at, value) in values.enumerate() {
            may_refuse(true, || statement.raw_bind_parameter(at + 1, value)).map_err(failure)?;
        }
        may_refuse(true, || statement.raw_execute()).map(drop).map_err(failure)
    }

    /// The constraints that concern one row alone.
    pub fn check(&self, table: &Writer, row: &[Value]) -> Result<()> {
        self.check_against(&table.checks, table, row).and_then(|()| self.check_within(table, row))
    }

    /// Those that are due before the statement changes any row.
    pub fn check_early(&self, table: &Writer, change: &Change) -> Result<()> {
        if let Some(partition) = self.partition_for(table, change.row())? {
            return self.check_early(&partition, change);
        } else if table.early_checks.is_empty() || matches!(change, Change::Delete(_)) {
            return Ok(());
        }
        self.check_against(&table.early_checks, table, change.row())
    }

    fn check_against(&self, checks: &[(String, Scalar)], table: &Writer, row: &[Value]) -> Result<()> {
        let violation = |state, message: String| {
            let definition = self.schema.catalog.table(table.id);
            let values =
                self.spell(definition.live_columns().map(|(position, column)| (column.ty, &row[position])));
            SqlError::new(state, message)
                .with_table(&definition.name)
                .with_detail(format!("Failing row contains ({values})."))
        };
        if let Some(&position) = table.not_null.iter().find(|&&position| row[position].is_null()) {
            let table = self.schema.catalog.table(table.id);
            let (table, column) = (&table.name, &table.columns[position].name);
            let message = format!(
                "null value in column \"{column}\" of relation \"{table}\" violates not-null constraint"
            );
            return Err(violation(SqlState::NOT_NULL_VIOLATION, message).with_column(column));
        }
        if self.statement.and_then(|it| it.settings.as_ref()).is_some_and(|it| it.skips_checks()) {
            return Ok(());
        }
        for (name, condition) in checks {
            if self.runner.value(condition, Inputs::of(row))? == Value::Bool(false) {
                let table = &self.schema.catalog.table(table.id).name;
                let message =
                    format!("new row for relation \"{table}\" violates check constraint \"{name}\"");
                return Err(violation(SqlState::CHECK_VIOLATION, message).with_constraint(name));
            }
        }
        Ok(())
    }

    /// SQLite says only that some index objected. This finds the one that PostgreSQL would name.
    fn explain(&self, error: SqlError, table: &Writer, old: Option<&Row>, new: &Row) -> SqlError {
        if error.state != SqlState::UNIQUE_VIOLATION {
            return error;
        }
        let duplicate = |unique| self.duplicate(table, unique, old, new).unwrap_or_else(Some);
        table.uniques.iter().filter(|unique| !unique.deferral.deferrable).find_map(duplicate).unwrap_or(error)
    }

    /// Keeps the constraints that SQLite's indexes cannot. A deferrable one is only noted for now.
    fn probe(&mut self, table: &Arc<Writer>, old: Option<&Row>, new: &Row) -> Result<()> {
        for (at, unique) in table.uniques.iter().enumerate().filter(|(_, unique)| unique.is_probed) {
            match self.duplicate(table, unique, old, new)? {
                None => {}
                Some(_) if unique.deferral.deferrable => {
                    self.unsettled.push(table, Unsettled::Duplicate(at, new.clone()))?
                }
                // An older index may object too.
                Some(error) => {
                    return Err(self.explain(
                        SqlError::new(SqlState::UNIQUE_VIOLATION, error.message),
                        table,
                        old,
                        new,
                    ));
                }
            }
        }
        Ok(())
    }

    /// The error for a deferrable index, if a row that would clash with this one still has a rival. This one may be gone.
    pub fn still_duplicate(&self, table: &Writer, unique: &Unique, row: &Row) -> Result<Option<SqlError>> {
        let mut error = None;
        self.runner.each(&unique.probe, Inputs::of(row), &table.types, |holder| {
            error = self.duplicate(table, unique, Some(holder), holder)?;
            Ok(if error.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(error)
    }

    /// The error for this index, if some row other than `old` has the key of `new`.
    fn duplicate(
        &self,
        table: &Writer,
        unique: &Unique,
        old: Option<&Row>,
        new: &Row,
    ) -> Result<Option<SqlError>> {
        let mut has_rival = false;
        self.runner.each(&unique.probe, Inputs::of(new), &table.types, |holder| {
            has_rival = old.is_none_or(|old| identity(table, old) != identity(table, holder));
            Ok(if has_rival { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if has_rival { self.clash(unique, new) } else { Ok(None) }
    }

    /// The error for a row whose key another has.
    pub(super) fn clash(&self, unique: &Unique, new: &Row) -> Result<Option<SqlError>> {
        let Some(Relation::Index(definition, index)) = self.schema.catalog.find_id(unique.index) else {
            return Ok(None);
        };
        let names = index.keys.iter().map(|key| match &key.term {
            Term::Column(position) => &*definition.columns[*position].name,
            Term::Expression(expression) => &*expression.text,
        });
        let names = names.collect::<Vec<_>>().join(", ");
        let values = unique.keys.iter().map(|(_, key)| self.runner.value(key, Inputs::of(new)));
        let values = values.collect::<Result<Row>>()?;
        let values = self.spell(unique.keys.iter().map(|(ty, _)| *ty).zip(&values));
        let (state, violation, detail) = match index.is_unique() {
            true => (SqlState::UNIQUE_VIOLATION, "duplicate key value violates unique", "already exists"),
            false => (
                SqlState::EXCLUSION_VIOLATION,
                "conflicting key value violates exclusion",
                "conflicts with existing key",
            ),
        };
        let error = SqlError::new(state, format!("{violation} constraint \"{}\"", index.name))
            .with_table(&definition.name)
            .with_constraint(&index.name)
            .with_detail(format!("Key ({names})=({values}) {detail}."));
        Ok(Some(error))
    }

    /// Values as an error's detail lists them.
    pub fn spell<'v>(&self, values: impl Iterator<Item = (Type, &'v Value)>) -> String {
        const MAX_BYTES: usize = 64;
        let env = &self.runner.connection.context().env;
        let spell = |(ty, value): (Type, &Value)| match ty.to_text(value, env) {
            _ if value.is_null() => "null".into(),
            long if long.len() > MAX_BYTES => format!("{}...", &long[..long.floor_char_boundary(MAX_BYTES)]),
            text => text,
        };
        values.map(spell).collect::<Vec<_>>().join(", ")
    }
}
