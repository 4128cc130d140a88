//! The rows that a database holds outside its tables, which no DELETE reaches.
//!
//! They are in [temporary tables](crate::temporary), a COPY's [staged rows](crate::staging) among them, and in
//! [unfinished indexes](crate::define::online). Whoever makes those drops them, unless its node dies first, or the database
//! is copied or backed up meanwhile.

use serde::{Deserialize, Serialize};
use values::Result;

use crate::{
    Answer, Arguments, Command, Effect, Piece, Slice, Statement,
    advisory::{self, Hold, Key},
    sqlite::Connection,
};

/// No client can send it, and it never leaves its node.
pub(crate) const TEMPLATE: &str = "-- leftovers";

/// Any of them may still be in use.
#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftovers {
    /// What temporary tables are held by.
    pub holds: Vec<Hold>,
    pub has_jobs: bool,
}

impl Leftovers {
    pub fn query() -> Statement {
        Statement::new(TEMPLATE.into(), Arguments::default(), Effect::Read)
    }

    pub(crate) fn answer(connection: &Connection) -> Result<Answer> {
        let mut holds =
            if advisory::has_table(connection)? { advisory::all_holds(connection)? } else { Vec::new() };
        holds.retain(|hold| hold.lock.key == Key::Temporary);
        let found = Self { holds, has_jobs: crate::define::online::has_jobs(connection)? };
        let field = postcard::to_stdvec(&found).expect("plain data serializes");
        Ok(Answer::one_row(Command::Select, Default::default(), &[Some(field)]))
    }

    /// `None` if there are none.
    pub fn of(answer: &Answer) -> Option<Self> {
        postcard::from_bytes(answer.rows().next()?.fields().next()??).ok().filter(|it| *it != Self::default())
    }

    /// Clears away some of a job that has lapsed by `now`, and says [whether there was one](crate::Headway).
    pub fn clearing_of_jobs(now: i64) -> Statement {
        let any_definition = Statement::new("VACUUM FULL".into(), Arguments::default(), Effect::Write);
        Statement { piece: Piece::Slice(Slice::Abandon), now, ..any_definition }
    }
}
