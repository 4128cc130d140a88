//! ALTER TABLE. Most forms touch only the catalog. Changing the primary key, or a type in a way that
//! changes its cells, copies the table.

use values::{Cell, Result, SqlError, SqlState, fail};

use super::{
    Definer, STORED,
    constraint::{check_constraint_name, check_durability, no_constraint, without_repeats},
    drop::may_go,
    table::check_column_name,
    tree::{Alteration, ColumnChange, ColumnDefinition, Constraint, Operation, Rule, Source},
};
use crate::{
    Object,
    bind::Reach,
    catalog::{Column, Fill, Id, IndexKind, Key, Name, Part, Relation, Table},
    run::Inputs,
    sqlite::layout,
    syntax::{self, refuse},
};

/// PostgreSQL takes the operations of one statement kind by kind, however they were written.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drop,
    Retype,
    DropLate,
    AddColumn,
    SetNotNull,
    AddConstraint,
    SetDefault,
    Rest,
}

fn pass(operation: &Operation) -> Pass {
    use {ColumnChange::*, Operation::*};
    match operation {
        DropColumn { .. } | DropConstraint { .. } | AlterColumn(_, SetDefault(None) | SetNotNull(false)) => {
            Pass::Drop
        }
        AlterColumn(_, DropIdentity { .. } | DropExpression { .. }) => Pass::Drop,
        AlterColumn(_, Retype { .. }) => Pass::Retype,
        AddColumn { .. } => Pass::AddColumn,
        AlterColumn(_, SetNotNull(true)) => Pass::SetNotNull,
        AddConstraint(_) | AdoptIndex { .. } => Pass::AddConstraint,
        AlterColumn(_, SetIdentity { .. })
        | AlterConstraint { .. }
        | IgnoreForeignKeys(_)
        | SwitchTriggers(..)
        | SetRowSecurity(_)
        | ForceRowSecurity(_)
        | SetOwner(_)
        | Nothing => Pass::Rest,
        AlterColumn(_, SetStatistics(_) | SetStorage(_)) | SetReplicaIdentity(_) | ClusterOn(_) => Pass::Rest,
        AlterColumn(_, SetDefault(Some(_)) | AddIdentity(_)) => Pass::SetDefault,
        ValidateConstraint(_) | SetParameters(_) | ResetParameters(_) | SetUnlogged(_) => Pass::Rest,
    }
}

/// By [`Pass`]. But PostgreSQL works out the new types' values from the rows as they were. So if one of them reads a
/// column that is dropped, the columns are dropped afterwards.
fn in_order(operations: &[Operation]) -> Result<Vec<&Operation>> {
    let (mut changed, mut dropped, mut read) = (Vec::new(), Vec::new(), Vec::new());
    for operation in operations {
        match operation {
            Operation::DropColumn { name, if_exists: _, cascade: _ } => dropped.push(name),
            Operation::AlterColumn(name, ColumnChange::Retype { using, data_type: _, collation: _ }) => {
                changed.push(name);
                read.extend(using.iter().flat_map(syntax::words));
            }
            _ => {}
        }
    }
    if changed.iter().enumerate().any(|(at, name)| changed[..at].contains(name) || dropped.contains(name)) {
        return Err(SqlError::unsupported("changing one column twice", "Use one ALTER TABLE for each."));
    }
    let drops_late = dropped.iter().any(|name| read.contains(name));
    let mut sorted: Vec<_> = operations.iter().collect();
    sorted.sort_by_key(|operation| match operation {
        Operation::DropColumn { .. } if drops_late => Pass::DropLate,
        other => pass(other),
    });
    Ok(sorted)
}

impl Definer<'_> {
    pub(super) fn alter(&mut self, kind: Object, name: &Name, alteration: &Alteration) -> Result<()> {
        let relation = self.relation(name)?;
        // For the sake of old scripts, ALTER TABLE and ALTER INDEX rename anything.
        if matches!(kind, Object::View | Object::MaterializedView | Object::Sequence | Object::ForeignTable)
            && !matches!(alteration, Alteration::RenameColumn(..))
        {
            relation.of_kind(kind)?;
        }
        if let Relation::Table(table) = relation {
            self.check_alterable(table, alteration)?;
        } else if relation.kind() == Object::ForeignTable {
            self.check_may_define_fleet()?;
        }
        match (alteration, relation) {
            (Alteration::Attach(..) | Alteration::Detach(_), _)
                if !self.table_named(name)?.is_partitioned() =>
            {
                fail!(INVALID_OBJECT_DEFINITION, "table \"{}\" is not partitioned", name.name)
            }
            (Alteration::Attach(partition, bound), _) => self.attach(
                relation.of_kind(kind)?.id(),
                self.relation(partition)?.of_kind(kind)?.id(),
                bound,
            ),
            (Alteration::Detach(partition), _) => {
                self.detach(relation.of_kind(kind)?.id(), self.relation(partition)?.id())
            }
            (Alteration::AttachIndex(index), _) => {
                self.attach_index(relation.of_kind(kind)?.id(), self.relation(index)?.id())
            }
            (Alteration::RenameColumn(old, new), Relation::Table(table)) if table.is_partitioned() => {
                self.with_partitions(table.id).into_iter().try_for_each(|id| self.rename_column(id, old, new))
            }
            (Alteration::Rename(to), _) => self.rename(relation.id(), to),
            (Alteration::SetSchema(to), _) => self.set_schema(relation.id(), to),
            (Alteration::Owner(_), Relation::Index(..)) => Ok(()),
            (Alteration::Owner(_) | Alteration::Parameters(..), Relation::Table(table))
                if self.runner.connection.context().is_in_use(table.id) && !table.is_partitioned() =>
            {
                self.check_not_in_use(table.id, "ALTER TABLE")
            }
            (Alteration::Owner(role), _) => self.set_owner(relation.id(), role),
            (Alteration::RenameColumn(..), Relation::Table(table)) if table.query.is_some() => {
                refuse("renaming a column of a materialized view")
            }
            (Alteration::RenameColumn(old, new), _) => self.rename_column(relation.id(), old, new),
            (Alteration::Sequence(options), _) => self.alter_sequence(relation.id(), options),
            (Alteration::Parameters(given, sets), _) => {
                self.alter_parameters(relation.of_kind(kind)?.id(), given, *sets)
            }
            (Alteration::RenameConstraint(old, new), Relation::Table(table)) => {
                self.rename_constraint(table.id, old, new)
            }
            (Alteration::Table(operations), Relation::Table(table)) if table.query.is_none() => {
                self.alter_table(table.id, operations)
            }
            (Alteration::RenameConstraint(..) | Alteration::Table(_), _) => {
                refuse("ALTER TABLE on anything but a table")
            }
        }
    }

    fn alter_table(&mut self, id: Id, operations: &[Operation]) -> Result<()> {
        let family = self.with_partitions(id);
        family.iter().try_for_each(|&id| self.check_not_in_use(id, "ALTER TABLE"))?;
        let (rest, first): (Vec<_>, Vec<_>) =
            in_order(operations)?.into_iter().partition(|operation| pass(operation) >= Pass::SetDefault);
        self.check_draws_apart(id, operations)?;
        let mut groups = Vec::new();
        for batch in first.chunk_by(|one, next| pass(one) == pass(next)) {
            match pass(batch[0]) {
                Pass::Retype => {
                    // The constraints of a column that is yet to be dropped must not judge the new values.
                    for operation in operations {
                        if let Operation::DropColumn { name, if_exists: _, cascade } = operation
                            && let Ok(position) = self.catalog.table(id).position(name)
                        {
                            self.release_column(id, position, *cascade)?;
                        }
                    }
                    family.iter().try_for_each(|&id| self.retype(id, batch))?
                }
                _ => batch.iter().try_for_each(|operation| self.operate(id, operation, &mut groups))?,
            }
        }
        // Keys come first, for a foreign key may need one.
        for group in &groups {
            without_repeats(group)?.iter().try_for_each(|key| self.add_constraint(id, key).map(drop))?;
        }
        let (defaults, rest) =
            rest.split_at(rest.partition_point(|operation| pass(operation) == Pass::SetDefault));
        defaults.iter().try_for_each(|operation| self.operate(id, operation, &mut Vec::new()))?;
        self.check_fills(id)?;
        let mut due = Vec::new();
        for constraint in groups.drain(..).flatten().filter(|it| !matches!(it.rule, Rule::Key(_))) {
            let is_foreign = matches!(constraint.rule, Rule::Foreign(_));
            due.extend(self.add_constraint(id, constraint)?.map(|name| (is_foreign, name)));
        }
        rest.iter().try_for_each(|operation| self.operate(id, operation, &mut Vec::new()))?;
        // The rows are judged only once every operation has been found sound, and by foreign keys last.
        for operation in operations {
            if let Operation::AlterColumn(name, ColumnChange::SetNotNull(true)) = operation {
                for table in self.catalog.downwards(self.catalog.table(id)) {
                    self.validate_not_null(table, table.position(name)?)?;
                }
            }
        }
        due.sort_by_key(|(is_foreign, _)| *is_foreign);
        due.iter().try_for_each(|(_, name)| self.validate(id, name))?;
        self.check_names(id)
    }

    /// PostgreSQL fills all of a row's new columns before the next row's, and we fill one column after another.
    fn check_draws_apart(&self, id: Id, operations: &[Operation]) -> Result<()> {
        let mut drawn = Vec::new();
        for operation in operations {
            // A name that is not there yet, or is wrong, is left to the operation itself.
            let own = self.sequences_drawn_by(self.catalog.table(id), operation).unwrap_or_default();
            let may_be_same =
                |one: &Option<Id>| drawn.iter().any(|other| one == other || one.and(*other).is_none());
            if own.iter().any(may_be_same) && self.any_row(self.catalog.table(id), "1")? {
                let hint = "Use one ALTER TABLE for each column.";
                return Err(SqlError::unsupported("filling several columns from one sequence", hint));
            }
            drawn.extend(own);
        }
        Ok(())
    }

    /// By way of functions and domains too. `None` stands for one whose name is worked out for each row.
    fn sequences_drawn_by(&self, table: &Table, operation: &Operation) -> Result<Vec<Option<Id>>> {
        let mut binder = self.binder();
        match operation {
            Operation::AddColumn { column: definition, constraints: _, if_not_exists: _ } => {
                let mut column = self.data_type(&definition.data_type)?.column(&definition.name);
                if let Some(Source::Default(value)) = &definition.source {
                    column.fill = self.default(value, &column)?;
                }
                binder.fill(&column)?;
            }
            Operation::AlterColumn(
                _,
                ColumnChange::Retype { using: Some(value), data_type: _, collation: _ },
            ) => {
                binder.over_row(&*self.qualified(&**value)?, table, STORED, "transform expressions")?;
            }
            _ => {}
        }
        Ok(binder.draws_from)
    }

    /// New constraints wait in `groups` until all columns are there. Partitions [inherit](super::inherit) those later.
    fn operate<'o>(
        &mut self,
        id: Id,
        operation: &'o Operation,
        groups: &mut Vec<&'o [Constraint]>,
    ) -> Result<()> {
        use {ColumnChange::*, Operation::*};
        let sequences = self.catalog.sequences.len();
        self.operate_on(id, operation, groups)?;
        for partition in self.with_partitions(id).split_off(1) {
            match operation {
                AddColumn { .. } if self.catalog.sequences.len() > sequences => {
                    return refuse("adding a column with its own sequence to a table that has partitions");
                }
                AlterColumn(_, AddIdentity(_) | SetIdentity { .. } | DropIdentity { .. }) => {}
                SwitchTriggers(Some(name), _)
                    if self.catalog.table(partition).triggers.iter().all(|it| it.name != *name) => {}
                AddColumn { .. }
                | DropColumn { .. }
                | AlterColumn(..)
                | SwitchTriggers(..)
                | IgnoreForeignKeys(_) => self.operate_on(partition, operation, &mut Vec::new())?,
                _ => {}
            }
        }
        Ok(())
    }

    fn operate_on<'o>(
        &mut self,
        id: Id,
        operation: &'o Operation,
        groups: &mut Vec<&'o [Constraint]>,
    ) -> Result<()> {
        let table = self.catalog.table(id);
        match operation {
            Operation::AddColumn { column, constraints, if_not_exists } => {
                if !(*if_not_exists && table.position(&column.name).is_ok()) {
                    self.keeping_meanings(Reach::NewColumn(id), |definer| definer.add_column(id, column))?;
                    groups.push(constraints);
                }
            }
            Operation::AddConstraint(constraint) => groups.push(std::slice::from_ref(constraint)),
            Operation::ValidateConstraint(name)
                if table.checks.iter().any(|it| it.name == *name && it.validated) => {}
            Operation::ValidateConstraint(name)
                if table.foreign_keys.iter().any(|it| it.name == *name && it.validated) => {}
            Operation::ValidateConstraint(name) => self.validate(id, name)?,
            Operation::DropConstraint { name, if_exists, cascade } => match table.has_constraint(name) {
                true => self.drop_constraint(id, name, *cascade)?,
                false if *if_exists => {}
                false => return Err(no_constraint(table, name)),
            },
            Operation::DropColumn { name, if_exists, cascade } => match table.position(name) {
                Err(error) if *if_exists && error.state == SqlState::UNDEFINED_COLUMN => {}
                position => self.keeping_meanings(Reach::LostColumn(id), |definer| {
                    definer.drop_column(id, position?, *cascade)
                })?,
            },
            Operation::AlterColumn(name, change) => self.alter_column(id, table.position(name)?, change)?,
            Operation::SetParameters(given) => self.alter_parameters(id, given, true)?,
            Operation::ResetParameters(given) => self.alter_parameters(id, given, false)?,
            Operation::SetOwner(role) => self.set_owner(id, role)?,
            Operation::ForceRowSecurity(is_on) => self.catalog.table_mut(id).forces_row_security = *is_on,
            Operation::SetRowSecurity(is_on) => {
                is_on.then(|| self.check_may_secure(id)).transpose()?;
                self.catalog.table_mut(id).has_row_security = *is_on;
                self.publish_row_security()?;
            }
            Operation::SetReplicaIdentity(identity) => {
                self.catalog.table_mut(id).replica_identity = *identity
            }
            Operation::ClusterOn(name) => self.cluster_on(id, name.as_deref())?,
            Operation::AlterConstraint { name, deferrable, deferred } => {
                let Some(at) = table.foreign_keys.iter().position(|key| key.name == *name) else {
                    if table.has_constraint(name) {
                        fail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not a foreign key constraint");
                    }
                    return Err(no_constraint(table, name));
                };
                let key = &table.foreign_keys[at];
                self.check_nothing_pending(key.parent, "ALTER TABLE")?;
                // What SET CONSTRAINTS said of it in this transaction would outlast its being deferrable.
                if key.deferrable
                    && self.run(&format!(
                        "SELECT 1 FROM {} WHERE foreign_key = {}",
                        layout::DEFERRED,
                        key.id
                    ))?
                {
                    return refuse("altering a deferrable key in a transaction that has used it");
                }
                let key = &mut self.catalog.table_mut(id).foreign_keys[at];
                (key.deferrable, key.deferred) = (*deferrable, *deferred);
            }
            Operation::AdoptIndex { name, primary, index } => {
                self.adopt_index(id, index, name.as_deref(), *primary)?
            }
            Operation::SwitchTriggers(name, enabled) => {
                self.switch_triggers(id, name.as_deref(), *enabled)?
            }
            Operation::IgnoreForeignKeys(ignores) => {
                self.switch_triggers(id, None, if *ignores { 'D' } else { 'O' })?;
                for table in &mut self.catalog.tables {
                    for key in &mut table.foreign_keys {
                        key.ignores_child = if table.id == id { *ignores } else { key.ignores_child };
                        key.ignores_parent = if key.parent == id { *ignores } else { key.ignores_parent };
                    }
                }
            }
            Operation::Nothing => {}
            Operation::SetUnlogged(unlogged) => {
                self.catalog.table_mut(id).unlogged = *unlogged;
                let owned = self
                    .catalog
                    .sequences
                    .iter_mut()
                    .filter(|it| it.owner.is_some_and(|it| it.relation == id));
                owned.for_each(|sequence| sequence.unlogged = *unlogged);
                let mut keys = Vec::from_iter(self.catalog.foreign_keys());
                keys.sort_by_key(|(_, key)| key.id);
                for (child, key) in keys {
                    check_durability(child, self.catalog.table(key.parent))
                        .map_err(|error| error.with_constraint(&key.name))?;
                }
            }
        }
        Ok(())
    }

    fn add_column(&mut self, id: Id, definition: &ColumnDefinition) -> Result<()> {
        check_column_name(self.catalog.table(id), &definition.name)?;
        let position = self.declare_column(id, definition)?;
        self.declare_source(id, position, definition)?;
        self.check_fills(id)?;
        let table = self.catalog.table(id);
        let (column, name) = (&table.columns[position], layout::table(table));
        let mut binder = self.binder();
        let generated = binder.generated(column, table, STORED)?;
        let (varies, value) = (
            generated.is_some()
                || self
                    .catalog
                    .domains(column.domain)
                    .iter()
                    .any(|(_, it)| it.not_null || !it.checks.is_empty()),
            generated.map_or_else(|| binder.fill(column), Ok)?,
        );
        self.authorize_calls(&binder)?;

        // Old rows are not rewritten for a value that they all share: SQLite supplies it on reading.
        let mut shared = None;
        if !varies && !value.volatility.is_volatile() {
            let value = self.runner.value(&value.clone().into_scalar(), Inputs::default())?;
            let cell = column.ty.to_cell(&value);
            shared = match cell {
                // So few digits that SQLite is sure to read it back exactly.
                Cell::Real(number)
                    if (number * 64.0).fract() == 0.0 && number.abs() < 1e9 && number.is_sign_positive() =>
                {
                    Some(format!("{number:?}"))
                }
                cell => layout::literal(&cell),
            };
        }
        let default = shared.as_deref().unwrap_or("NULL");
        let stored = layout::column(table, position);
        self.runner.connection.add_column(&name, &stored, column.ty.storage(), default)?;
        if shared.is_none() {
            self.run(&format!("UPDATE {name} AS t SET {stored} = {}", value.sql))?;
        }
        if column.not_null && default == "NULL" {
            self.validate_not_null(table, position)?;
        }
        Ok(())
    }

    /// Returns its name, if the rows have yet to be checked against it.
    fn add_constraint(&mut self, id: Id, constraint: &Constraint) -> Result<Option<String>> {
        self.declare_constraint(id, constraint, false)?;
        let table = self.catalog.table(id);
        let name = match &constraint.rule {
            Rule::Key(key) if key.kind == IndexKind::PrimaryKey => {
                let not_null = |position| self.validate_not_null(table, position);
                layout::locator(table).into_iter().try_for_each(not_null)?;
                return self.rebuild(id, &[]).map(|()| None);
            }
            Rule::Key(_) | Rule::Exclusion(..) => {
                return self
                    .store_index(table, table.indexes.last().expect("it was just declared"))
                    .map(|()| None);
            }
            Rule::Check { .. } => table.checks.last().map(|check| check.name.clone()),
            Rule::Foreign(_) => {
                let key = table.foreign_keys.last().expect("it was just declared");
                if constraint.not_valid {
                    crate::run::note_unvalidated(self.runner.connection, key.id, &[])?;
                }
                Some(key.name.clone())
            }
        };
        Ok(name.filter(|_| !constraint.not_valid))
    }

    /// Makes a constraint of a unique index, which takes the constraint's name.
    fn adopt_index(&mut self, id: Id, index: &str, name: Option<&str>, primary: bool) -> Result<()> {
        let table = self.catalog.table(id);
        let Some(index) = table.indexes.iter().find(|own| own.name == index) else {
            return refuse(format_args!("a constraint on \"{index}\", which is no index of this table,"));
        };
        let is_plain = |key: &Key| {
            !key.descending && !key.nulls_first && key.operator_class.is_none() && key.collation.is_none()
        };
        let columns =
            index.columns().filter(|_| index.predicate.is_none() && index.keys.iter().all(is_plain));
        let columns = match (index.kind, columns) {
            (IndexKind::Unique, Some(columns)) => columns,
            _ if index.is_constraint() => {
                fail!(WRONG_OBJECT_STATE, "index \"{}\" is already associated with a constraint", index.name)
            }
            _ => fail!(WRONG_OBJECT_TYPE, "\"{}\" is not a plain unique index", index.name),
        };
        if primary && index.nulls_are_equal {
            return refuse("a primary key on an index that is NULLS NOT DISTINCT");
        } else if primary && table.primary_key().is_some() {
            fail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            );
        }
        check_constraint_name(table, name.unwrap_or(&index.name))?;
        for &at in columns.iter().filter(|_| primary) {
            self.validate_not_null(table, at)?;
        }
        let (index, name) = (index.id, name.filter(|name| *name != index.name));
        name.map_or(Ok(()), |name| self.rename(index, name))?;
        let (table, kind) = (
            self.catalog.table_mut(id),
            if primary { IndexKind::PrimaryKey } else { IndexKind::UniqueConstraint },
        );
        table.indexes.iter_mut().filter(|own| own.id == index).for_each(|own| own.kind = kind);
        columns.into_iter().for_each(|at| table.columns[at].not_null |= primary);
        if primary { self.rebuild(id, &[]) } else { Ok(()) }
    }

    pub(super) fn drop_constraint(&mut self, id: Id, name: &str, cascade: bool) -> Result<()> {
        if let Some(index) =
            self.catalog.table(id).indexes.iter().find(|index| index.name == name && index.is_constraint())
        {
            return self.drop_index(id, index.id, cascade);
        }
        if let Some(key) = self.catalog.table(id).foreign_keys.iter().find(|key| key.name == name) {
            self.check_not_in_use(key.parent, "ALTER TABLE")?;
        }
        self.catalog.table_mut(id).checks.retain(|check| check.name != name);
        self.drop_foreign_keys(|table, key| table == id && key.name == name, true)
    }

    /// Drops all that needs a column.
    fn release_column(&mut self, id: Id, position: usize, cascade: bool) -> Result<()> {
        let table = self.catalog.table_mut(id);
        table.columns[position].fill = Fill::Null;
        table.checks.retain(|check| !check.condition.columns.contains(&position));
        while let Some((at, generated)) = generated_from(self.catalog.table(id), position) {
            may_go(cascade, format_args!("column {}", generated.name))?;
            self.drop_column(id, at, cascade)?;
        }
        let goes = |part: &Part| *part == Part { relation: id, column: Some(position) };
        self.drop_triggers(id, |trigger| trigger.names_column(position), cascade)?;
        self.drop_what_names(goes, cascade)?;
        self.drop_dependents(&goes, cascade)?;
        self.drop_foreign_keys(|table, key| table == id && key.columns.contains(&position), true)?;
        while let Some(index) = self.catalog.table(id).indexes.iter().find(|index| index.mentions(position)) {
            self.drop_index(id, index.id, cascade)?;
        }
        Ok(())
    }

    /// Its cells stay where they are, as in PostgreSQL.
    pub(super) fn drop_column(&mut self, id: Id, position: usize, cascade: bool) -> Result<()> {
        self.release_column(id, position, cascade)?;
        self.set_column_name(id, position, format!("........pg.dropped.{}........", position + 1))?;
        let column = &mut self.catalog.table_mut(id).columns[position];
        (column.dropped, column.not_null, column.domain) = (true, false, None);
        // Those that were set to NULL first can then be purged.
        self.runner.connection.file.note_deletion();
        Ok(())
    }

    fn alter_column(&mut self, id: Id, position: usize, change: &ColumnChange) -> Result<()> {
        use ColumnChange::*;
        let table = self.catalog.table(id);
        let mut column = table.columns[position].clone();
        let name = &column.name;
        match (change, &column.fill) {
            (SetDefault(_), Fill::Identity { .. } | Fill::Generated(_))
            | (SetNotNull(false), Fill::Identity { .. }) => {
                fail!(
                    SYNTAX_ERROR,
                    "column \"{name}\" of relation \"{}\" is an identity or generated column",
                    table.name
                )
            }
            (SetDefault(Some(value)), _) => {
                column.fill = self.default(value, &column)?;
                // A later operation may replace it before the table is checked as a whole.
                self.binder().fill(&column)?;
            }
            (SetDefault(None), _) => column.fill = Fill::Null,
            (SetNotNull(true), _) => column.not_null = true,
            (SetNotNull(false), _)
                if table.primary_key().is_some() && layout::locator(table).contains(&position) =>
            {
                fail!(INVALID_TABLE_DEFINITION, "column \"{name}\" is in a primary key")
            }
            (SetNotNull(false), _) => column.not_null = false,
            (SetStatistics(..-1), _) => fail!(INVALID_PARAMETER, "statistics target is too low"),
            (SetStatistics(target), _) => column.statistics = (*target >= 0).then_some(*target.min(&10_000)),
            (SetStorage(storage), _) => {
                column.storage = Some(match &**storage {
                    "plain" => 'p',
                    "external" | "extended" | "main" if column.ty.length() != -1 => {
                        return refuse(format_args!("storage other than PLAIN for type {}", column.ty));
                    }
                    "external" => 'e',
                    "extended" => 'x',
                    "main" => 'm',
                    _ => fail!(INVALID_PARAMETER, "invalid storage type \"{storage}\""),
                })
            }
            (AddIdentity(identity), old) => {
                let fill = self.identity(id, position, identity)?;
                if !column.not_null || *old != Fill::Null {
                    fail!(WRONG_OBJECT_STATE, "column \"{name}\" must be NOT NULL and have no default");
                }
                column.fill = fill;
            }
            (SetIdentity { always, options }, &Fill::Identity { sequence, always: before }) => {
                self.alter_sequence(sequence, options)?;
                column.fill = Fill::Identity { sequence, always: always.unwrap_or(before) };
            }
            (DropIdentity { .. }, &Fill::Identity { sequence, always: _ }) => {
                self.catalog.table_mut(id).columns[position].fill = Fill::Null;
                return self.drop_relations(vec![sequence], false);
            }
            (DropExpression { .. }, Fill::Generated(_)) => column.fill = Fill::Null,
            (DropIdentity { if_exists: true } | DropExpression { if_exists: true }, _) => {}
            (SetIdentity { .. } | DropIdentity { .. } | DropExpression { .. }, _) => {
                fail!(
                    WRONG_OBJECT_STATE,
                    "column \"{name}\" of relation \"{}\" is not of that kind",
                    table.name
                )
            }
            (Retype { .. }, _) => unreachable!("types are changed together"),
        }
        self.catalog.table_mut(id).columns[position] = column;
        Ok(())
    }
}

pub fn generated_from(table: &Table, position: usize) -> Option<(usize, &Column)> {
    table
        .live_columns()
        .find(|(_, column)| matches!(&column.fill, Fill::Generated(from) if from.columns.contains(&position)))
}
