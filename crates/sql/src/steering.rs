//! What stored code leaves to its session: ending a transaction, statements for other databases or about roles, settings, and open cursors.

use std::sync::Arc;

use bytes::Bytes;
use pages::Image;
use serde::{Deserialize, Serialize};

use crate::{Answer, Arguments, Effect, Engine, Naming, RunOptions, Statement, Stop};

/// Whether the procedure or DO that a client's statement runs may pause, and from where it goes on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Steering {
    #[default]
    None,
    /// PostgreSQL would not let it commit either.
    InBlock,
    /// It is its whole transaction. At COMMIT it pauses, and so it does at ROLLBACK, once it has undone its work.
    Alone(Option<Arc<Resumption>>),
    /// It runs at its session's node, on [a copy](Engine::image_of_procedures) of its definition. Each EXECUTE is a [`Subrequest`].
    Across(Option<Arc<Resumption>>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Resumption {
    pub frame: Bytes,
    /// To the last subrequest.
    pub answer: Option<Answer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    /// In lower case.
    pub name: String,
    /// `None` for RESET.
    pub value: Option<String>,
    pub is_local: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subrequest {
    pub text: String,
    pub arguments: Arguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    Answer,
    Commit,
    Rollback,
    /// It has [failed](crate::Effects::failure), and waits only for its subrequests. No peer is ever sent this.
    Failure,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftOpen {
    pub name: String,
    pub rows: Answer,
    pub position: i64,
}

impl Statement {
    /// For one that is its whole transaction. Its arguments are worked out again after each pause, so they must not write.
    pub fn let_pause(&mut self) {
        if self.effect == Effect::Read {
            self.steering = Steering::Alone(None);
        }
    }

    /// Asks for the procedures that may have subrequests, with their overloads, if the role may call them.
    pub fn list_procedures() -> Self {
        const LIST: &str = "SELECT proname, pg_get_functiondef(oid) FROM pg_proc \
            WHERE proname IN (SELECT proname FROM pg_proc WHERE prokind = 'p' AND prosrc ILIKE '%execute%' \
            GROUP BY proname HAVING bool_and(has_function_privilege(oid, 'execute'))) \
            AND has_function_privilege(oid, 'execute') ORDER BY proname, oid";
        let naming = Naming { sees_schemas: true, ..Naming::default() };
        Self { naming, ..Self::new(LIST.into(), Arguments::default(), Effect::Read) }
    }
}

impl Engine {
    /// A database with only [these](Statement::list_procedures). A name is left out if any of its overloads needs a table or a type.
    pub fn image_of_procedures(&self, listed: &Answer, options: &RunOptions) -> Result<Image, Stop> {
        let (rows, mut image) = (Vec::from_iter(listed.rows()), Image::empty());
        for overloads in rows.chunk_by(|one, other| one.fields().next() == other.fields().next()) {
            let texts = overloads.iter().filter_map(|row| row.fields().nth(1)?).map(String::from_utf8_lossy);
            let statements = Vec::from_iter(
                texts.map(|text| Statement::new(text.into(), Arguments::default(), Effect::Write)),
            );
            image = self.run(&image, &Vec::from_iter(&statements), options)?.result.unwrap_or(image);
        }
        Ok(image)
    }
}
