//! Why a run was stopped, for the code that decides whether there is to be another.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{SqlError, SqlState};

/// Why the cluster itself has stopped a transaction, where that decides what is done next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halt {
    /// It went by something that is out of date. Nothing was committed, and another run may succeed.
    Conflict,
    /// The request is older than its node's incarnation, so no later try of it can succeed.
    Outlived,
    /// It was not committed, but its `setval` may yet take effect.
    SetvalInDoubt,
    /// It writes more pages than a transaction may keep in memory.
    WritesTooMuch,
}

/// What a statement needs of its session, though its own words do not show it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wants(u8);

bitflags::bitflags! {
    impl Wants: u8 {
        /// Who the client is.
        const CLIENT = 1;
        /// How the owners of its database's views and functions stand now.
        const DEFINERS = 2;
        /// All settings, what the session has drawn from sequences, and a long query's text.
        const SESSION = 4;
        /// That the session wait for its answer before it reads on.
        const ATTENTION = 8;
        /// A hold for temporary tables.
        const TEMPORARY = 16;
        /// That the audit log hear of a definition in its stored code.
        const AUDIT = 32;
        /// That the session fetch keys from other databases before COMMIT. From format 15.
        const KEYS = 64;
        /// That the session look its tables up, since they are not where or what it took them to be.
        const LOOK_UP = 128;
    }
}

impl Wants {
    /// All that a statement may be given leave to ask for. An audit needs none.
    pub const OF_OWN_DATABASE: Self =
        Self::all().difference(Self::AUDIT.union(Self::KEYS).union(Self::LOOK_UP));
    /// The same, if its session connected to another database. That session serves other merchants too.
    pub const OF_STRANGERS: Self = Self::CLIENT.union(Self::DEFINERS);
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub wants: Wants,
    /// A hash of the template of the statement that asks.
    pub template: u64,
    pub database: Arc<str>,
}

/// What the client hears if its session cannot answer.
impl From<Question> for SqlError {
    fn from(question: Question) -> Self {
        let mut error = match question.wants {
            Wants::AUDIT => Self::unsupported(
                "a definition in a function whose call is sent with COMMIT",
                "Wait for the call's answer, and then commit.",
            ),
            Wants::LOOK_UP => Self::new(
                SqlState::RETRY,
                "the transaction was not committed: one of its tables has been created, dropped or altered",
            )
            .with_halt(Halt::Conflict)
            .with_hint("Run it again."),
            Wants::KEYS => Self::new(
                SqlState::RETRY,
                "the transaction was not committed: a foreign key needed a key from another database",
            )
            .with_halt(Halt::Conflict)
            .with_hint("Run it again on this connection, or inside BEGIN and COMMIT."),
            _ => Self::new(
                SqlState::RETRY,
                "the transaction was not committed: a function or a view needed more of its session",
            )
            .with_halt(Halt::Conflict)
            .with_hint("Run it again."),
        };
        error.details.get_or_insert_default().question = Some(question);
        error
    }
}
