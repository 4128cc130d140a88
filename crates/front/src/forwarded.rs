//! A whole transaction on its way from its session to its owner, and its answers on their way back.
//!
//! Most of a [`Statement`] says who sends it, with which rights and settings. That is the same for the next statement of the
//! same kind on the same database, so it is worked out and sent once for them all. The owner puts each answer in the
//! messages that the client is to get, and the session only copies those.
//!
//! Nothing is remembered between requests, so there is nothing for a revoke or a lost link to undo.

use std::{borrow::Cow, mem::take, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sql::{Answer, Arguments, Command, Formats, Messages, Statement};

use crate::{
    Routed,
    session::tables_to_show,
    wire::{Describe, Replies},
};

/// Answers that take more are left as they are, since their memory must be counted.
const MOST_WRITTEN_BYTES: usize = 8 << 10;

/// The statements of one transaction, which is to commit.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Forwarded {
    runs: Vec<Run>,
    /// One for each statement. `None` if its session needs the answer itself.
    describes: Vec<Option<Describe>>,
}

/// Statements that differ only in their [`Particulars`].
#[derive(Debug, Serialize, Deserialize)]
struct Run {
    first: Routed,
    others: Vec<Particulars>,
}

/// What a statement does not share with the one before it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Particulars {
    pub template: Arc<str>,
    pub arguments: Arguments,
    pub seed: u64,
    pub result_formats: Formats,
    pub expected_columns: Option<u64>,
    pub expected_parameters: Option<Box<[u32]>>,
}

impl Particulars {
    pub fn apply(self, statement: &mut Statement) {
        let Self { template, arguments, seed, result_formats, expected_columns, expected_parameters } = self;
        (statement.template, statement.arguments) = (template, arguments);
        (statement.seed, statement.result_formats) = (seed, result_formats);
        (statement.expected_columns, statement.expected_parameters) = (expected_columns, expected_parameters);
    }
}

impl From<Vec<Routed>> for Forwarded {
    fn from(statements: Vec<Routed>) -> Self {
        let mut forwarded = Self::default();
        statements.into_iter().for_each(|routed| forwarded.push(routed, None));
        forwarded
    }
}

impl Forwarded {
    pub(crate) fn push(&mut self, routed: Routed, describe: Option<Describe>) {
        self.runs.reserve_exact(1);
        self.runs.push(Run { first: routed, others: Vec::new() });
        self.describes.push(describe);
    }

    /// Adds a statement that is otherwise like the last.
    pub(crate) fn push_like_last(&mut self, particulars: Particulars, describe: Option<Describe>) {
        self.runs.last_mut().expect("there is a last statement").others.push(particulars);
        self.describes.push(describe);
    }

    /// The session turns out not to need the last statement's answer.
    pub(crate) fn let_owner_write_last(&mut self, describe: Describe) {
        self.describes.last_mut().into_iter().for_each(|last| *last = Some(describe));
    }

    pub(crate) fn count(&self) -> usize {
        self.describes.len()
    }

    /// A statement for each run of those that are alike. So they have every database, and every effect.
    pub fn firsts(&self) -> impl DoubleEndedIterator<Item = &Routed> {
        self.runs.iter().map(|run| &run.first)
    }

    /// A change to one of these is made to all that are like it.
    pub fn firsts_mut(&mut self) -> impl Iterator<Item = &mut Statement> {
        self.runs.iter_mut().map(|run| &mut run.first.statement)
    }

    /// Each statement's template, with the first of its run.
    pub fn templates(&self) -> impl Iterator<Item = (&Routed, &Arc<str>)> {
        self.runs.iter().flat_map(|Run { first, others }| {
            let others = others.iter().map(|it| &it.template);
            [&first.statement.template].into_iter().chain(others).map(move |template| (first, template))
        })
    }

    /// Gives each statement in turn, and returns how to write their answers.
    pub fn expand(self, mut each: impl FnMut(Routed)) -> Layout {
        let (mut describes, mut layout) = (self.describes.iter(), Vec::with_capacity(self.describes.len()));
        let mut add = |routed: Routed| {
            layout.push(describes.next().copied().flatten().map(|describe| Place {
                describe,
                formats: routed.statement.result_formats.clone(),
                moves_from: (!routed.statement.naming.sees_schemas).then(|| routed.database.clone()),
            }));
            each(routed);
        };
        for Run { first: mut previous, others } in self.runs {
            for particulars in others {
                let arguments = take(&mut previous.statement.arguments);
                let mut next = previous.clone();
                previous.statement.arguments = arguments;
                particulars.apply(&mut next.statement);
                add(std::mem::replace(&mut previous, next));
            }
            add(previous);
        }
        Layout(layout)
    }
}

/// How the client wants each of a transaction's answers.
pub struct Layout(Vec<Option<Place>>);

struct Place {
    describe: Describe,
    formats: Formats,
    /// Its database, if the client knows that one's tables by [moved](sql::oids) oids.
    moves_from: Option<Arc<str>>,
}

/// The answers of a transaction that has committed, in one piece.
#[derive(Debug, Serialize, Deserialize)]
pub struct Written(Bytes);

#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    Whole(Box<Cow<'a, Answer>>),
    /// The length of its messages follows, and then they do.
    Messages {
        command: Command,
        count: u64,
        tables: [u32; 2],
    },
}

impl Layout {
    /// `None` if the answers are not small.
    pub fn write(&self, answers: &[Answer]) -> Option<Written> {
        let bytes: usize = answers.iter().map(Answer::size_in_bytes).sum();
        if answers.len() != self.0.len() || bytes > MOST_WRITTEN_BYTES {
            return None;
        }
        let mut replies = Replies::default();
        replies.bytes.reserve(2 * bytes + 128 * answers.len());
        for (answer, place) in answers.iter().zip(&self.0) {
            if place.as_ref().and_then(|place| place.write(answer, &mut replies)).is_none() {
                postcard::to_io(&Entry::Whole(Box::new(Cow::Borrowed(answer))), &mut replies.bytes).ok()?;
            }
        }
        (replies.bytes.len() <= MOST_WRITTEN_BYTES).then(|| Written(replies.bytes.into()))
    }
}

impl Place {
    /// Writes nothing, and gives `None`, if the session has something to learn from the answer.
    fn write(&self, answer: &Answer, replies: &mut Replies) -> Option<()> {
        let (command, count, columns) = (answer.command, answer.count, answer.columns.as_deref());
        let is_of_rows =
            matches!(command, Command::Select | Command::Insert | Command::Update | Command::Delete);
        if !is_of_rows || answer.effects.is_some() {
            return None;
        }
        let database = self.moves_from.as_deref();
        let tables = database.zip(columns).map_or(Some([0; 2]), |(it, all)| tables_to_show(it, all))?;
        postcard::to_io(&Entry::Messages { command, count, tables }, &mut replies.bytes).ok()?;
        replies.put(&[0; 4]);
        let start = replies.bytes.len();
        let shown = |table| database.and_then(|it| sql::oids::of_type(table, it)).unwrap_or(table);
        replies.describe(self.describe, columns, &self.formats, shown);
        replies.rows(answer);
        replies.command_complete(answer.tag());
        let length = (replies.bytes.len() - start) as u32;
        replies.bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
        Some(())
    }
}

impl Written {
    pub fn answers(&self) -> postcard::Result<Vec<Answer>> {
        let (mut rest, mut answers) = (&self.0[..], Vec::with_capacity(4));
        while !rest.is_empty() {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest)?;
            answers.push(match entry {
                Entry::Whole(answer) => answer.into_owned(),
                Entry::Messages { command, count, tables } => {
                    let (length, after) = postcard::take_from_bytes::<[u8; 4]>(rest)?;
                    let parts = after.split_at_checked(u32::from_le_bytes(length) as usize);
                    let bytes;
                    (bytes, rest) = parts.ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
                    let mut answer = Answer::counted(command, count);
                    answer.messages = Some(Box::new(Messages { bytes: self.0.slice_ref(bytes), tables }));
                    answer
                }
            });
        }
        Ok(answers)
    }
}
