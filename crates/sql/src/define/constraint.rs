//! Declaring constraints, and checking that the rows already there keep them.

use sqlparser::ast::Expr;
use values::{Coercion, Result, SqlError, SqlState, fail};

use super::{
    Definer, Purpose, STORED,
    index::check_width,
    invent,
    parameters::{self, Holder},
    tree::{Constraint, Indexed, Reference, Rule, UniqueKey},
};
use crate::{
    across::keys,
    bind::{Place, finish, is_one_family},
    catalog::{Action, Check, Deferral, Fill, ForeignKey, Id, Index, IndexKind, Key, Method, Table, Term},
    rights::{Allowed, Kind, Need},
    run::orphan,
    sqlite::layout,
    syntax::refuse_any,
    system::index_column_names,
};

/// The keys among constraints that were written together, the primary one first. As in PostgreSQL, those
/// that say the same become one, under the first name that any of them has.
pub fn without_repeats(constraints: &[Constraint]) -> Result<Vec<Constraint>> {
    let mut written = Vec::new();
    for Constraint { name, rule, not_valid: _ } in constraints {
        if let Rule::Key(key) = rule {
            written.push((name.clone(), key));
        }
    }
    written.sort_by_key(|(_, key)| key.kind != IndexKind::PrimaryKey);
    if written.get(1).is_some_and(|(_, key)| key.kind == IndexKind::PrimaryKey) {
        fail!(INVALID_TABLE_DEFINITION, "multiple primary keys for a table are not allowed");
    }
    let mut kept: Vec<(Option<String>, &UniqueKey)> = Vec::new();
    for (name, key) in written {
        account::spend(kept.len())?;
        match kept.iter_mut().find(|(_, own)| {
            (&own.columns, &own.include, own.nulls_are_equal, own.deferral)
                == (&key.columns, &key.include, key.nulls_are_equal, key.deferral)
        }) {
            Some((first_name @ None, _)) => *first_name = name,
            Some(_) => {}
            None => kept.push((name, key)),
        }
    }
    Ok(kept
        .into_iter()
        .map(|(name, key)| Constraint { name, rule: Rule::Key(key.clone()), not_valid: false })
        .collect())
}

/// A constraint on its way into the catalog.
struct Declared<'a> {
    id: Id,
    table: Id,
    name: Option<&'a String>,
    /// Then it has no rows to check.
    table_is_new: bool,
}

impl Definer<'_> {
    /// Adds a constraint to the catalog, as the last of its kind.
    pub(super) fn declare_constraint(
        &mut self,
        id: Id,
        written: &Constraint,
        table_is_new: bool,
    ) -> Result<()> {
        let name = written.name.as_ref();
        let declared = Declared { id: self.catalog.new_id(), table: id, name, table_is_new };
        match &written.rule {
            Rule::Check { condition, no_inherit } => self.declare_check(&declared, condition, *no_inherit),
            Rule::Key(key) => self.declare_key(&declared, key),
            Rule::Exclusion(indexed, deferral) => self.declare_exclusion(&declared, indexed, *deferral),
            Rule::Foreign(key) => self.declare_foreign_key(&declared, key),
        }
    }

    /// A key's constraint shares its name with its index, so no relation may have that name either.
    fn constraint_name(&self, declared: &Declared, columns: &[&str], label: &str) -> Result<String> {
        let (table, is_key) = (self.catalog.table(declared.table), matches!(label, "key" | "pkey" | "excl"));
        let is_taken = |name: &str| {
            self.catalog.tables.iter().any(|other| other.schema == table.schema && other.has_constraint(name))
                || (is_key && self.catalog.find_in(table.schema, name).is_some())
        };
        let name = declared.name.cloned().unwrap_or_else(|| invent(&table.name, columns, label, is_taken));
        let name = if is_key { self.free(table.schema, name)? } else { name };
        check_constraint_name(table, &name).map(|()| name)
    }

    fn declare_check(&mut self, declared: &Declared, expr: &Expr, no_inherit: bool) -> Result<()> {
        let condition = self.row_expression(expr, declared.table, Purpose::Check)?;
        let named_after = if condition.columns.len() == 1 { &condition.columns[..] } else { &[] };
        let name =
            self.constraint_name(declared, &self.catalog.table(declared.table).names(named_after), "check")?;
        let check = Check { id: declared.id, name, condition, no_inherit, validated: declared.table_is_new };
        self.catalog.table_mut(declared.table).checks.push(check);
        Ok(())
    }

    fn declare_exclusion(
        &mut self,
        declared: &Declared,
        indexed: &Indexed,
        deferral: Deferral,
    ) -> Result<()> {
        let table = self.catalog.table(declared.table);
        let mut index =
            Index { id: declared.id, deferral, ..self.index_of(table, IndexKind::Exclusion, indexed)? };
        let names = index_column_names(table, &index);
        index.name =
            self.constraint_name(declared, &Vec::from_iter(names.iter().map(String::as_str)), "excl")?;
        self.catalog.table_mut(declared.table).indexes.push(index);
        Ok(())
    }

    fn declare_key(&mut self, declared: &Declared, key: &UniqueKey) -> Result<()> {
        let UniqueKey { kind, columns, include, parameters, nulls_are_equal, deferral } = key;
        let (table, primary) = (self.catalog.table(declared.table), *kind == IndexKind::PrimaryKey);
        check_width(columns.len() + include.len())?;
        if has_repeats(columns) {
            if declared.table_is_new {
                table.positions(columns)?;
            }
            fail!(DUPLICATE_COLUMN, "a column appears twice in a constraint");
        }
        let (columns, include) = (table.positions(columns)?, table.positions(include)?);
        if primary && table.primary_key().is_some() {
            fail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            );
        }
        let mut index = Index {
            id: declared.id,
            name: String::new(),
            kind: *kind,
            keys: columns.iter().map(|&column| Key::ascending(Term::Column(column))).collect(),
            predicate: None,
            include,
            method: Method::BTree,
            parameters: parameters::checked(Holder::Index(Method::BTree), parameters)?,
            nulls_are_equal: *nulls_are_equal,
            deferral: *deferral,
            is_clustered: false,
        };
        let names = index_column_names(table, &index);
        index.name = match primary {
            true => self.constraint_name(declared, &[], "pkey")?,
            false => {
                self.constraint_name(declared, &Vec::from_iter(names.iter().map(String::as_str)), "key")?
            }
        };
        let table = self.catalog.table_mut(declared.table);
        columns.iter().for_each(|&column| table.columns[column].not_null |= primary);
        table.indexes.push(index);
        Ok(())
    }

    fn declare_foreign_key(&mut self, declared: &Declared, written: &Reference) -> Result<()> {
        let &Reference {
            ref columns,
            ref parent,
            ref parent_columns,
            match_full,
            on_delete,
            on_update,
            deferrable,
            deferred,
        } = written;
        let table = self.catalog.table(declared.table);
        declared.name.map_or(Ok(()), |name| check_constraint_name(table, name))?;
        let parent = self.table_named(parent)?;
        crate::catalog::Relation::Table(parent).of_kind(crate::Object::Table)?;
        check_durability(table, parent)?;
        refuse_any(&[(parent.is_partitioned(), "a foreign key to a partitioned table")])?;
        let columns = table.positions(columns)?;
        check_width(columns.len())?;
        refuse_any(&[(match_full && columns.len() > 1, "MATCH FULL")])?;
        if keys::is_stand_in(&self.catalog, parent) && !(deferred && columns.len() == 1) {
            return Err(keys::must_be_deferred());
        }
        let (parent_index, parent_columns) = referenced(parent, parent_columns)?;
        let assigns = matches!(on_update, Action::Cascade | Action::SetNull | Action::SetDefault)
            || matches!(on_delete, Action::SetNull | Action::SetDefault);
        if assigns && columns.iter().any(|&at| matches!(table.columns[at].fill, Fill::Generated(_))) {
            fail!(SYNTAX_ERROR, "invalid action for foreign key constraint containing generated column");
        }
        if columns.len() != parent_columns.len() {
            fail!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            );
        }
        let key = ForeignKey {
            id: declared.id,
            name: self.constraint_name(declared, &table.names(&columns), "fkey")?,
            columns,
            parent: parent.id,
            parent_columns,
            parent_index,
            match_full,
            on_delete,
            on_update,
            deferrable,
            deferred,
            validated: declared.table_is_new,
            ignores_child: false,
            ignores_parent: false,
        };
        let mut need = Need::new(key.parent, Kind::Table, Allowed::REFERENCES);
        need.add(Allowed::REFERENCES, key.parent_columns.iter().map(|&at| at as u16 + 1));
        self.require(&need)?;
        self.check_key_types(table, &key)?;
        self.catalog.table_mut(declared.table).foreign_keys.push(key);
        Ok(())
    }

    pub(super) fn check_key_types(&self, table: &Table, key: &ForeignKey) -> Result<()> {
        let parent = self.catalog.table(key.parent);
        for (&own, &theirs) in key.columns.iter().zip(&key.parent_columns) {
            let (own, theirs) = (table.columns[own].ty, parent.columns[theirs].ty);
            let casts = !theirs.is_array() && values::can_cast(own, theirs, Coercion::Implicit);
            if !is_one_family(own, theirs) && !casts {
                let message = format!("foreign key constraint \"{}\" cannot be implemented", key.name);
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_detail(format!("Key columns are of incompatible types: {own} and {theirs}.")));
            }
            let is_unlike = keys::is_stand_in(&self.catalog, parent) && !keys::are_alike(own, theirs);
            refuse_any(&[(is_unlike, "a foreign key to a column of another type in another database")])?;
        }
        Ok(())
    }

    /// Checks the rows against the CHECK or foreign key of this name, and notes that it has.
    pub(super) fn validate(&mut self, id: Id, name: &str) -> Result<()> {
        let table = self.catalog.table(id);
        let (breaks, error) = if let Some(check) = table.checks.iter().find(|check| check.name == name) {
            let mut binder = self.binder();
            let condition = binder.stored_condition(&check.condition, table, STORED)?;
            self.authorize_calls(&binder)?;
            let message =
                format!("check constraint \"{name}\" of relation \"{}\" is violated by some row", table.name);
            let error = SqlError::new(SqlState::CHECK_VIOLATION, message);
            (format!("NOT {}", condition.sql), error.with_table(&table.name).with_constraint(name))
        } else if let Some(key) = table.foreign_keys.iter().find(|key| key.name == name) {
            let refers = self.binder().refers((table, STORED), key, Place::Source("p"))?.sql;
            let whole: String = key
                .columns
                .iter()
                .map(|&at| format!("{} IS NOT NULL AND ", STORED.value(table, at).sql))
                .collect();
            let parent = layout::table(self.catalog.table(key.parent));
            let mut breaks = format!("{whole}NOT EXISTS (SELECT 1 FROM {parent} p WHERE {refers})");
            // Its rows are checked like those that the transaction writes.
            if keys::is_stand_in(&self.catalog, self.catalog.table(key.parent)) {
                if self.slice.is_some() || !key.deferrable {
                    return Err(keys::must_be_deferred());
                }
                let (value, child) = (STORED.value(table, key.columns[0]).sql, layout::table(table));
                let orphans = finish(&format!("SELECT DISTINCT {value} FROM {child} t WHERE {breaks}"));
                crate::run::note_missing_keys(self.runner.connection, table, key, &orphans)?;
                breaks = "false".into();
            }
            (breaks, orphan(table, key))
        } else if table.has_constraint(name) {
            fail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not a foreign key or check constraint");
        } else {
            return Err(no_constraint(table, name));
        };
        match self.slice {
            Some(_) if !self.validate_in_slices(table, name, &breaks, &error)? => return Ok(()),
            None if self.any_row(table, &breaks)? => return Err(error),
            _ => {}
        }
        let table = self.catalog.table_mut(id);
        table.checks.iter_mut().for_each(|check| check.validated |= check.name == name);
        table.foreign_keys.iter_mut().for_each(|key| key.validated |= key.name == name);
        Ok(())
    }

    pub(super) fn validate_not_null(&self, table: &Table, position: usize) -> Result<()> {
        if !is_checked_for_nulls(table, position)
            && self.any_row(table, &format!("{} IS NULL", STORED.value(table, position).sql))?
        {
            return Err(contains_nulls(table, position));
        }
        Ok(())
    }
}

/// Migrations add such a check first, so that SET NOT NULL need not read the table.
fn is_checked_for_nulls(table: &Table, position: usize) -> bool {
    use sqlparser::ast::Expr;
    let says_so = |part: &Expr| {
        matches!(syntax::unparenthesized(part), Expr::IsNotNull(operand)
            if matches!(&**operand, Expr::Identifier(name) if syntax::name(name) == table.columns[position].name))
    };
    let mut conditions = table
        .checks
        .iter()
        .filter(|check| check.validated)
        .filter_map(|check| syntax::expression(&check.condition.text).ok());
    conditions.any(|condition| crate::bind::conjuncts(&condition).into_iter().any(says_so))
}

pub fn contains_nulls(table: &Table, position: usize) -> SqlError {
    let (column, table) = (&table.columns[position].name, &table.name);
    let message = format!("column \"{column}\" of relation \"{table}\" contains null values");
    SqlError::new(SqlState::NOT_NULL_VIOLATION, message).with_table(table).with_column(column)
}

/// The unique index and the columns that a foreign key refers to.
fn referenced(parent: &Table, names: &[String]) -> Result<(Id, Vec<usize>)> {
    if names.is_empty() {
        let Some(primary) = parent.primary_key() else {
            fail!(UNDEFINED_OBJECT, "there is no primary key for referenced table \"{}\"", parent.name)
        };
        return Ok((primary.id, layout::locator(parent)));
    }
    let columns = parent.positions(names)?;
    let fits = |index: &&Index| {
        index.predicate.is_none() && index.keys.len() == columns.len() && index.makes_unique(&columns)
    };
    match parent
        .indexes
        .iter()
        .filter(fits)
        .min_by_key(|it| it.deferral.deferrable)
        .filter(|_| !has_repeats(names))
    {
        Some(index) if index.deferral.deferrable => {
            fail!(
                WRONG_OBJECT_STATE,
                "cannot use a deferrable unique constraint for referenced table \"{}\"",
                parent.name
            )
        }
        Some(index) => Ok((index.id, columns)),
        None => fail!(
            INVALID_FOREIGN_KEY,
            "there is no unique constraint matching given keys for referenced table \"{}\"",
            parent.name
        ),
    }
}

fn has_repeats(names: &[String]) -> bool {
    (1..names.len()).any(|at| names[..at].contains(&names[at]))
}

/// PostgreSQL empties an unlogged table after a crash, so it lets no logged one refer to it.
pub fn check_durability(child: &Table, parent: &Table) -> Result<()> {
    if parent.unlogged && !child.unlogged {
        fail!(
            INVALID_TABLE_DEFINITION,
            "constraints on permanent tables may reference only permanent tables"
        );
    }
    Ok(())
}

pub fn check_constraint_name(table: &Table, name: &str) -> Result<()> {
    if table.has_constraint(name) {
        fail!(DUPLICATE_OBJECT, "constraint \"{name}\" for relation \"{}\" already exists", table.name);
    }
    Ok(())
}

pub fn no_constraint(table: &Table, name: &str) -> SqlError {
    SqlError::new(
        SqlState::UNDEFINED_OBJECT,
        format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name),
    )
}
