//! The replies to a plain request, as its owner writes them.
//!
//! The session sends a *form*: all its replies, with a *blank* wherever a statement's answer belongs. The owner fills that in
//! while the answers are still in its processor's cache, and from then on they are only bytes.
//!
//! A session learns two things from usual answers, and those go before the replies as *lessons*: which tables a client of
//! `postgres` has been told of, and a prepared statement's types. Answers that would teach it more do not fill a form.

use bytes::BufMut;
use sql::{
    Answer, Column, Command, Statement,
    oids::{self, Oid},
};
use values::Type;

use crate::wire::{Fields, Frame, Replies};

/// Of blanks and lessons. No message of PostgreSQL's has it.
const TAG: u8 = 0;
/// Of one request's answers. They are counted against nobody while they wait.
const MOST_BYTES: usize = 4 << 10;

/// Whether an answer's columns are described before its rows.
#[derive(Clone, Copy)]
pub enum Describe {
    No,
    /// In a simple query, the columns are described if there are any.
    IfAny,
    Asked,
}

impl Describe {
    pub fn wants(self, answer: &Answer) -> bool {
        matches!((self, &answer.columns), (Self::Asked, _) | (Self::IfAny, Some(_)))
    }
}

#[derive(Clone, Copy)]
pub struct Blank {
    pub describe: Describe,
    /// Its prepared statement has yet to learn its types.
    pub wants_types: bool,
}

impl Blank {
    pub const BYTES: usize = Frame::HEADER_BYTES + 2;

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        [TAG, 0, 0, 0, 6, self.describe as u8, self.wants_types.into()]
    }

    fn read(body: Fields) -> Option<Self> {
        let &[describe, wants_types] = body.0 else { return None };
        let describe = *[Describe::No, Describe::IfAny, Describe::Asked].get(usize::from(describe))?;
        Some(Self { describe, wants_types: wants_types > 0 })
    }
}

pub enum Lesson {
    /// The client knows one of the database's tables by this oid.
    Table(u32),
    /// Of the statement at this index.
    Types { index: usize, parameters: Box<[u32]>, columns: Option<u64>, may_be_outdated: bool },
}

impl Lesson {
    fn write(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Table(oid) => {
                bytes.put_u8(b'T');
                bytes.put_u32(*oid);
            }
            Self::Types { index, parameters, columns, may_be_outdated } => {
                bytes.extend([b't', *index as u8, (*may_be_outdated).into(), columns.is_some().into()]);
                columns.inspect(|&fingerprint| bytes.put_u64(fingerprint));
                bytes.put_u16(parameters.len() as u16);
                parameters.iter().for_each(|&oid| bytes.put_u32(oid));
            }
        }
    }

    pub fn all(bytes: &[u8]) -> impl Iterator<Item = Self> {
        let mut rest = Fields(bytes);
        std::iter::from_fn(move || {
            if rest.bytes(1).ok()? == b"T" {
                return rest.integer().ok().map(Self::Table);
            }
            let [index, may_be_outdated, has_columns] = rest.array().ok()?;
            let columns = if has_columns > 0 { Some(u64::from_be_bytes(rest.array().ok()?)) } else { None };
            let parameters = (0..rest.count().ok()?).map(|_| rest.integer().ok()).collect::<Option<_>>()?;
            Some(Self::Types {
                index: index.into(),
                parameters,
                columns,
                may_be_outdated: may_be_outdated > 0,
            })
        })
    }
}

/// What [`fill`] gives.
pub struct Filled<'a> {
    pub lessons: &'a [u8],
    pub replies: &'a [u8],
}

impl<'a> Filled<'a> {
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let lessons = Frame::first(bytes).filter(|it| it.tag == TAG)?;
        Some(Self { lessons: lessons.body.0, replies: &bytes[lessons.size()..] })
    }
}

/// Whether a session would only pass it on, and note its tables and types.
fn is_usual(statement: &Statement, answer: &Answer, database: &str) -> bool {
    use Command::{Call, Delete, Insert, Merge, Select, Update};
    let is_databases_own =
        |oid| oids::of_type(oid, database).is_some() || Oid::of(oid.into()) == Some(Oid::Extension(oid));
    let shows_origin = |column: &Column| column.oid == Type::Oid.oid() || is_databases_own(column.oid);
    matches!(answer.command, Select | Insert | Update | Delete | Merge | Call)
        && answer.effects.is_none()
        && answer.window.is_none()
        && (statement.naming.sees_schemas || !answer.columns.iter().flat_map(|it| &**it).any(shows_origin))
}

/// Fills a form with the answers of a transaction that has no error, and no effects at its commit. The result is for
/// [`Loan::send`](crate::Loan::send). It is `None` if the session needs the answers themselves.
pub fn fill<'a>(
    mut form: &[u8],
    database: &str,
    answered: impl Iterator<Item = (&'a Statement, &'a Answer)> + Clone,
) -> Option<Vec<u8>> {
    let bytes: usize = answered.clone().map(|(_, answer)| answer.size_in_bytes()).sum();
    if bytes > MOST_BYTES
        || !answered.clone().all(|(statement, answer)| is_usual(statement, answer, database))
    {
        return None;
    }
    let (mut filled, mut replies, mut answered) =
        (Vec::with_capacity(512), Replies::default(), answered.enumerate());
    filled.extend([TAG, 0, 0, 0, 0]);
    while !form.is_empty() {
        let message = Frame::first(form)?;
        let whole = form.split_off(..message.size())?;
        if message.tag != TAG {
            replies.put(whole);
            continue;
        }
        let (blank, (index, (statement, answer))) = (Blank::read(message.body)?, answered.next()?);
        let columns = answer.columns.as_deref();
        let moved = |relation| oids::of_type(relation, database).filter(|_| !statement.naming.sees_schemas);
        let mut last = None;
        for relation in columns.into_iter().flatten().filter_map(|column| Some(column.source?.0)) {
            if last.replace(relation) != Some(relation) {
                moved(relation).inspect(|&oid| Lesson::Table(oid).write(&mut filled));
            }
        }
        if blank.wants_types {
            let (parameters, columns) = (answer.parameters.clone(), columns.map(Column::fingerprint));
            Lesson::Types { index, parameters, columns, may_be_outdated: answer.may_be_outdated }
                .write(&mut filled);
        }
        if blank.describe.wants(answer) {
            replies.columns_of(columns, &statement.result_formats, |it| moved(it).unwrap_or(it));
        }
        replies.rows(answer);
        replies.command_complete(answer.tag());
    }
    let length = filled.len() as u32 - 1;
    filled[1..Frame::HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
    filled.extend_from_slice(&replies.bytes);
    (answered.next().is_none() && filled.len() <= 4 * MOST_BYTES).then_some(filled)
}
