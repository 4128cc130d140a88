//! PostgreSQL's privileges on single objects.

use serde::{Deserialize, Serialize};

use crate::Privileges;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Allowed(u16);

bitflags::bitflags! {
    // In the order of their letters.
    impl Allowed: u16 {
        const INSERT = 1;
        const SELECT = 2;
        const UPDATE = 4;
        const DELETE = 8;
        const TRUNCATE = 16;
        const REFERENCES = 32;
        const TRIGGER = 64;
        const EXECUTE = 128;
        const USAGE = 256;
        const CREATE = 512;
    }
}

impl Allowed {
    pub const ON_COLUMNS: Self = Self::INSERT.union(Self::SELECT).union(Self::UPDATE).union(Self::REFERENCES);

    /// As in an `aclitem`.
    pub fn letters(self) -> String {
        "arwdDxtXUC".chars().zip(Self::all()).filter(|(_, one)| self.contains(*one)).map(|it| it.0).collect()
    }
}

/// What they can be granted on. A view is a table, and a procedure a function.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Table,
    Sequence,
    Function,
    Schema,
}

impl Kind {
    pub fn of(relation: catalog::Relation) -> Self {
        if let catalog::Relation::Sequence(_) = relation { Self::Sequence } else { Self::Table }
    }

    pub fn all(self) -> Allowed {
        match self {
            Self::Table => Allowed::ON_COLUMNS | Allowed::DELETE | Allowed::TRUNCATE | Allowed::TRIGGER,
            Self::Sequence => Allowed::SELECT | Allowed::UPDATE | Allowed::USAGE,
            Self::Function => Allowed::EXECUTE,
            Self::Schema => Allowed::USAGE | Allowed::CREATE,
        }
    }

    /// What privileges on a whole database give on each such object in it.
    pub fn implied_by(self, held: Privileges) -> Allowed {
        let usage = |kind| if self == kind { Allowed::USAGE } else { Allowed::empty() };
        let implied = [
            (Privileges::SELECT, Allowed::SELECT | usage(Self::Schema)),
            (Privileges::INSERT, Allowed::INSERT | usage(Self::Sequence)),
            (Privileges::UPDATE, Allowed::UPDATE | usage(Self::Sequence)),
            (Privileges::DELETE, Allowed::DELETE),
            (Privileges::TRUNCATE, Allowed::TRUNCATE),
            (Privileges::CREATE, Allowed::REFERENCES | Allowed::TRIGGER | Allowed::EXECUTE | Allowed::CREATE),
        ];
        self.all() & implied.into_iter().filter(|(one, _)| held.contains(*one)).map(|it| it.1).collect()
    }
}
