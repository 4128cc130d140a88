//! Triggers. Each belongs to a table, and goes with it.

use serde::{Deserialize, Serialize};

use crate::{Deferral, Id};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trigger {
    pub id: Id,
    pub name: String,
    pub function: Id,
    pub arguments: Vec<String>,
    pub moment: Moment,
    /// INSTEAD OF. It fires as one BEFORE EACH ROW does, and its view then stores nothing.
    pub is_instead: bool,
    /// Set for a constraint trigger.
    pub constraint: Option<Deferral>,
    /// The names of its OLD TABLE and its NEW TABLE.
    pub transitions: [Option<String>; 2],
    /// In the order of [`Event::ALL`].
    pub events: Vec<Event>,
    /// Those of UPDATE OF.
    pub columns: Vec<usize>,
    /// WHEN, over `new` and `old`.
    pub condition: Option<String>,
    /// The columns, and the types and functions, that the condition names.
    pub condition_columns: Vec<usize>,
    pub condition_objects: Vec<Id>,
    /// As in `pg_trigger.tgenabled`.
    pub enabled: char,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub is_before: bool,
    pub is_per_row: bool,
}

impl Moment {
    pub const BEFORE_STATEMENT: Self = Self { is_before: true, is_per_row: false };
    pub const BEFORE_ROW: Self = Self { is_before: true, is_per_row: true };
    pub const AFTER_ROW: Self = Self { is_before: false, is_per_row: true };
    pub const AFTER_STATEMENT: Self = Self { is_before: false, is_per_row: false };

    pub fn level(self) -> &'static str {
        if self.is_per_row { "ROW" } else { "STATEMENT" }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Insert,
    Delete,
    Update,
    Truncate,
}

impl Event {
    pub const ALL: [Self; 4] = [Self::Insert, Self::Delete, Self::Update, Self::Truncate];

    pub fn keyword(self) -> &'static str {
        ["INSERT", "DELETE", "UPDATE", "TRUNCATE"][self as usize]
    }
}

impl Trigger {
    pub fn timing(&self) -> &'static str {
        match (self.is_instead, self.moment.is_before) {
            (true, _) => "INSTEAD OF",
            (false, true) => "BEFORE",
            (false, false) => "AFTER",
        }
    }

    pub fn has_transitions(&self) -> bool {
        self.transitions != [None, None]
    }

    pub fn names_column(&self, position: usize) -> bool {
        self.columns.contains(&position) || self.condition_columns.contains(&position)
    }

    /// `is_replica` is what `session_replication_role` says.
    pub fn fires(&self, moment: Moment, event: Event, is_replica: bool) -> bool {
        self.moment == moment
            && self.events.contains(&event)
            && ['A', if is_replica { 'R' } else { 'O' }].contains(&self.enabled)
    }
}
