//! What a role may do in all of a database.
//!
//! A statement's words do not tell: a query may hold a DELETE, and an INSERT may update. So each statement carries
//! its role's privileges, and they are compared with its plan every time that it runs.

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u8);

bitflags::bitflags! {
    impl Privileges: u8 {
        /// Every grant includes it.
        const SELECT = 1;
        const INSERT = 2;
        const UPDATE = 4;
        const DELETE = 8;
        const TRUNCATE = 16;
        /// To create, alter or drop anything.
        const CREATE = 32;
    }
}

impl Privileges {
    /// To use all that is granted inside the database. It is no part of ALL, which needs no such grants.
    pub const CONNECT: Self = Self(64);

    /// Whether a role that has these never writes. One that has none reads only what is granted inside the database.
    pub fn only_read(self) -> bool {
        (self - Self::SELECT).is_empty()
    }

    pub(crate) fn open_every_schema(self) -> bool {
        crate::rights::Kind::Schema.implied_by(self).contains(crate::rights::Allowed::USAGE)
    }

    /// In lower case.
    pub fn names(self) -> impl Iterator<Item = (String, Self)> {
        self.iter_names().map(|(name, one)| (name.to_ascii_lowercase(), one))
    }

    pub fn require(self, needed: Self, object: std::fmt::Arguments) -> Result<()> {
        let Some((lacking, _)) = (needed - self).iter_names().next() else { return Ok(()) };
        let error =
            SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {object}"));
        Err(error.with_hint(format!("It takes GRANT {lacking} ON DATABASE.")))
    }
}
