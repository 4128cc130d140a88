//! A session's prepared statements.
//!
//! PostgreSQL types a statement at Parse, and its client encodes and decodes by those types from then
//! on, whatever becomes of the tables or the search path. Here the types come from the first description
//! or answer. They never change, and every later run carries them to its database's owner.
//!
//! Inside a transaction that description or answer may come from its snapshot, or from an owner that has been
//! replaced, and so from a schema that was gone before the Parse. Declaring such a type could round an amount.
//! Until the present schema is seen to agree, the parameters' types are therefore a *guess*, which each run checks.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use sql::{
    Column, Effect, Statement,
    scan::{Control, Scanned},
};
use values::{Result, SqlError, SqlState, Type, fail};

use super::Session;
use crate::{
    Backend,
    registry::{HIDDEN, shown},
    tally::Weight,
};

/// Room for some 200,000 usual statements: a few for each of 40,000 databases.
const MAX_STATEMENT_BYTES: usize = 96 << 20;
/// What a statement takes besides its text.
const STATEMENT_OVERHEAD: usize = 400;

pub struct Prepared {
    pub name: Box<str>,
    /// `None` for an empty query.
    pub statement: Option<Scanned>,
    /// A type for each parameter, or 0 where the client left it to us.
    pub declared: Vec<u32>,
    types: OnceLock<Types>,
    /// The time zone in which it was prepared.
    zone: Box<str>,
    date_order: values::DateOrder,
    /// Where it was first bound or described, and so where its types come from.
    pub first_database: OnceLock<Arc<str>>,
    /// For `pg_stat_activity`.
    pub shown: Box<str>,
    is_shown_whole: bool,
    /// For `current_query()`.
    pub text: Option<Arc<str>>,
    size: usize,
    _weight: Option<Weight>,
}

struct Types {
    /// Empty if the client declared them all.
    parameters: Box<[u32]>,
    /// The fingerprint of its columns, if it returns rows.
    columns: Option<u64>,
    is_guess: AtomicBool,
}

impl<B: Backend> Session<'_, B> {
    /// For a Parse, which need not declare every parameter.
    pub(super) fn parsed(
        &self,
        name: &str,
        text: &str,
        scanned: (Option<Scanned>, usize),
        mut types: Vec<u32>,
    ) -> Result<Arc<Prepared>> {
        match &scanned.0 {
            Some(Scanned::Query(query)) => types.resize(query.parameters, 0),
            Some(Scanned::Control(control)) => super::control::complete_parameter_types(control, &mut types),
            _ => {}
        }
        types.iter_mut().filter(|oid| **oid == Type::Unknown.oid()).for_each(|oid| *oid = 0);
        self.new_prepared(name, text, scanned, types)
    }

    /// `scanned_bytes` is what [`Session::scan`] gave with the statement.
    pub(super) fn new_prepared(
        &self,
        name: &str,
        text: &str,
        (statement, scanned_bytes): (Option<Scanned>, usize),
        declared: Vec<u32>,
    ) -> Result<Arc<Prepared>> {
        let is_about_roles = matches!(statement, Some(Scanned::Control(Control::Role { .. })));
        let shown = Box::<str>::from(if is_about_roles { HIDDEN } else { shown(text) });
        let zone = Box::<str>::from(zone(&self.settings.current.for_statements));
        let is_kept = self.sees_schemas() && !is_about_roles && text.len() <= super::asked::MOST_QUERY_BYTES;
        let size = STATEMENT_OVERHEAD + text.len() + shown.len() + zone.len() + 8 * declared.len();
        let (types, first_database) = Default::default();
        let _weight = self.weigh_prepared(
            name,
            size + 2 * name.len() + scanned_bytes + usize::from(is_kept) * text.len(),
        )?;
        Ok(Arc::new(Prepared {
            name: name.into(),
            statement,
            declared,
            types,
            zone,
            is_shown_whole: *shown == *text,
            text: is_kept.then(|| text.into()),
            date_order: date_order(&self.settings.current.for_statements),
            first_database,
            shown,
            size,
            _weight,
        }))
    }
}

pub fn zone(settings: &Option<Arc<sql::Settings>>) -> &str {
    settings.as_ref().map_or("UTC", |settings| &settings.time_zone)
}

fn date_order(settings: &Option<Arc<sql::Settings>>) -> values::DateOrder {
    settings.as_ref().map(|settings| settings.date_order).unwrap_or_default()
}

impl Prepared {
    pub fn may_write(&self) -> bool {
        matches!(&self.statement, Some(Scanned::Query(query)) if query.effect != Effect::Read)
    }

    pub fn is_typed(&self) -> bool {
        self.types.get().is_some()
    }

    pub fn has_guessed_types(&self) -> bool {
        self.types.get().is_some_and(|types| types.is_guess.load(Relaxed))
    }

    pub fn is_guessed_elsewhere(&self, database: Option<&Arc<str>>) -> bool {
        self.has_guessed_types() && self.first_database.get() != database
    }

    /// Only the first call sets them. What a later one reports has been checked against them.
    pub fn fix_types(&self, parameters: Box<[u32]>, columns: Option<&[Column]>, may_be_outdated: bool) {
        self.fix_types_by_fingerprint(parameters, columns.map(Column::fingerprint), may_be_outdated);
    }

    pub fn fix_types_by_fingerprint(
        &self,
        parameters: Box<[u32]>,
        columns: Option<u64>,
        may_be_outdated: bool,
    ) {
        self.types.get_or_init(|| Types { parameters, columns, is_guess: self.declared.contains(&0).into() });
        if !may_be_outdated {
            self.confirm_types();
        }
    }

    pub fn confirm_types(&self) {
        self.types.get().inspect(|types| types.is_guess.store(false, Relaxed));
    }

    /// With 0 for those that are yet to be inferred.
    pub fn parameter_types(&self) -> &[u32] {
        match self.types.get() {
            Some(Types { parameters, .. }) if !parameters.is_empty() => parameters,
            _ => &self.declared,
        }
    }

    /// What its arguments are declared as. A guess is left for the owner to infer again.
    pub fn argument_types(&self) -> &[u32] {
        if self.has_guessed_types() { &self.declared } else { self.parameter_types() }
    }

    /// Empty, unless it is short enough to have been kept whole.
    pub fn whole_text(&self) -> &str {
        if self.is_shown_whole { &self.shown } else { "" }
    }

    /// Makes a run of it fail if the time zone has changed in a way that its literals would feel.
    pub fn hold_to_zone(&self, statement: &mut Statement) {
        if *self.zone != *zone(&statement.settings) || self.date_order != date_order(&statement.settings) {
            Arc::make_mut(statement.settings.get_or_insert_default()).prepared_in =
                Some((self.zone.to_string(), self.date_order));
        }
    }

    /// Makes a run or description of it fail if it would go by other types than the client does.
    pub fn hold_to_types(&self, statement: &mut Statement) {
        let Some(types) = self.types.get() else { return };
        statement.expected_columns = types.columns;
        // A portal may have been bound while they were a guess, or unknown.
        if !types.parameters.is_empty() && statement.leaves_types_to_infer() {
            statement.expected_parameters = Some(types.parameters.clone());
        }
    }
}

#[derive(Default)]
pub struct Statements {
    unnamed: Option<Arc<Prepared>>,
    /// Ordered and not hashed, because clients choose the keys.
    named: BTreeMap<Box<str>, Arc<Prepared>>,
    bytes: usize,
    /// While the session runs ahead: each name that changed, and what it stood for before.
    changes: Option<Vec<Change>>,
    checkpoint: Option<Before>,
}

/// What the names stood for at a [checkpoint](super::rerun).
struct Before {
    unnamed: Option<Arc<Prepared>>,
    /// Those that have changed since.
    named: BTreeMap<Box<str>, Option<Arc<Prepared>>>,
}

type Change = (Box<str>, Option<Arc<Prepared>>);

impl Statements {
    pub fn get(&self, name: &str) -> Result<&Arc<Prepared>> {
        let found = if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) };
        found.ok_or_else(|| {
            SqlError::new(
                SqlState::UNKNOWN_STATEMENT,
                format!("prepared statement \"{name}\" does not exist"),
            )
        })
    }

    pub fn is_unnamed(&self, prepared: &Arc<Prepared>) -> bool {
        self.unnamed.as_ref().is_some_and(|unnamed| Arc::ptr_eq(unnamed, prepared))
    }

    /// Whether [`Statements::add`] would take this name, for any statements of a small request.
    pub fn would_take(&self, name: &str) -> bool {
        name.is_empty() || self.bytes < MAX_STATEMENT_BYTES - (1 << 20) && !self.named.contains_key(name)
    }

    pub fn add(&mut self, name: &str, prepared: Arc<Prepared>) -> Result<()> {
        if !name.is_empty() && self.named.contains_key(name) {
            fail!(DUPLICATE_STATEMENT, "prepared statement \"{name}\" already exists");
        }
        if !name.is_empty() && self.bytes + name.len() + prepared.size > MAX_STATEMENT_BYTES {
            let message =
                format!("a session may hold {} MiB of prepared statements", MAX_STATEMENT_BYTES >> 20);
            return Err(
                SqlError::new(SqlState::LIMIT_EXCEEDED, message).with_hint("Close some, or DEALLOCATE ALL.")
            );
        }
        self.change(name, Some(prepared));
        Ok(())
    }

    pub fn remove(&mut self, name: &str) {
        if !name.is_empty() || self.unnamed.is_some() {
            self.change(name, None);
        }
    }

    /// Frees the name of a statement whose Parse turns out to have failed.
    pub fn forget(&mut self, prepared: &Prepared) {
        self.remove(&prepared.name);
    }

    pub fn remove_all_named(&mut self) {
        while let Some(name) = self.named.keys().next().cloned() {
            self.remove(&name);
        }
    }

    fn change(&mut self, name: &str, prepared: Option<Arc<Prepared>>) {
        let before = self.put(name, prepared);
        if let Some(changes) = &mut self.changes {
            changes.push((name.into(), before));
        }
    }

    fn put(&mut self, name: &str, prepared: Option<Arc<Prepared>>) -> Option<Arc<Prepared>> {
        if name.is_empty() {
            return std::mem::replace(&mut self.unnamed, prepared);
        }
        let size = |prepared: &Option<Arc<Prepared>>| prepared.as_ref().map_or(0, |it| name.len() + it.size);
        self.bytes += size(&prepared);
        let before = match prepared {
            Some(prepared) => self.named.insert(name.into(), prepared),
            None => self.named.remove(name),
        };
        self.bytes -= size(&before);
        if let Some(checkpoint) = &mut self.checkpoint {
            checkpoint.named.entry(name.into()).or_insert_with(|| before.clone());
        }
        before
    }

    pub fn set_checkpoint(&mut self) {
        self.checkpoint = Some(Before { unnamed: self.unnamed.clone(), named: BTreeMap::new() });
    }

    pub fn end_checkpoint(&mut self) {
        self.checkpoint = None;
    }

    pub fn go_back_to_checkpoint(&mut self) {
        let Before { unnamed, named } = self.checkpoint.take().expect("the session has a checkpoint");
        self.unnamed = unnamed;
        named.into_iter().for_each(|(name, before)| drop(self.put(&name, before)));
        self.set_checkpoint();
    }

    pub fn note_changes(&mut self) {
        self.changes = Some(Vec::new());
    }

    pub fn stop_noting_changes(&mut self) {
        self.changes = None;
    }

    pub fn changes(&self) -> usize {
        self.changes.as_ref().map_or(0, Vec::len)
    }

    /// Undoes all but the first `count` changes.
    pub fn undo_changes_after(&mut self, count: usize) {
        while let Some((name, before)) =
            self.changes.as_mut().filter(|all| all.len() > count).and_then(Vec::pop)
        {
            self.put(&name, before);
        }
    }
}
