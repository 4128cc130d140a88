//! Types, as definitions name them.

use serde::{Deserialize, Serialize};
use values::{Type, Typmod};

use crate::Id;

/// A type as it is declared for a column, a parameter or a cast. A domain's values are those of its base type.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declared {
    pub ty: Type,
    pub typmod: Typmod,
    pub domain: Option<Id>,
}

impl Declared {
    pub fn plain(ty: Type) -> Self {
        Self { ty, typmod: Typmod::NONE, domain: None }
    }

    pub fn oid(self) -> Id {
        self.domain.unwrap_or(self.ty.oid())
    }
}
