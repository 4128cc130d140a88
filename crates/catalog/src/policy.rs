//! The policies of row security. Each belongs to a table, and goes with it. Whom it is for is no part of the catalog.

use serde::{Deserialize, Serialize};

use crate::Id;

/// A condition is a [`View`](crate::View) of the form `SELECT FROM table WHERE condition`, and so keeps its meaning as views do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Policy<Condition> {
    pub id: Id,
    pub name: String,
    /// `None` for all.
    pub verb: Option<Verb>,
    pub is_permissive: bool,
    pub using: Option<Condition>,
    pub check: Option<Condition>,
    pub comment: Option<String>,
}

impl<Condition> Policy<Condition> {
    pub fn conditions(&self) -> impl Iterator<Item = &Condition> {
        self.using.iter().chain(&self.check)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verb {
    Select,
    Insert,
    Update,
    Delete,
}

impl Verb {
    pub const ALL: [Self; 4] = [Self::Select, Self::Insert, Self::Update, Self::Delete];

    pub fn keyword(self) -> &'static str {
        ["SELECT", "INSERT", "UPDATE", "DELETE"][self as usize]
    }
}
