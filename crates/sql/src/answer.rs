//! What a statement gives back. Values are already in the text or binary form that the client
//! asked for, so whoever passes an answer on only copies bytes.

use std::sync::Arc;

use account::{Metered, Reservation};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use values::SqlError;

use crate::{Command, Effects, Format, Formats, format13};

/// A statement's result: its command tag, columns and rows, and its effects. [`format13`] has its form between nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub command: Command,
    /// Rows returned or, for a write, changed.
    pub count: u64,
    /// `None` if the statement is not one that returns rows.
    pub columns: Option<Arc<[Column]>>,
    /// The types that the client's parameters were read as, if it left any of them to be inferred.
    /// The session holds later runs to them, and a replay that infers others is a conflict.
    pub parameters: Box<[u32]>,
    /// The schema that it ran under may have been changed before the statement was sent: it comes from an
    /// interactive transaction's snapshot, or from an owner that nothing has confirmed.
    pub may_be_outdated: bool,
    /// Its rows would show a later write of its transaction, if they were made only when they are fetched.
    pub reads_afresh: bool,
    pub effects: Option<Box<Effects>>,
    pub window: Option<Box<crate::window::Window>>,
    /// If that was [asked for](crate::Statement::lists_rows), a hash of each row that a write has updated or deleted. For a
    /// query FOR UPDATE, those of the rows behind each of its own in turn, or none if they are not known.
    pub listed_rows: Box<[u64]>,
    /// As many as were [asked for](crate::locks::Listing), in the order in which it came to them.
    pub locks: Box<[crate::locks::Wanted]>,
    /// What a step has come to and passed over, which its replays are held to.
    pub searches: Box<[crate::locks::Searched]>,
    /// Only its database's owner needs this.
    pub guarded: Option<Box<crate::locks::Guarded>>,
    /// For an EXPLAIN, and for the first of statements that are [timed](crate::View::is_timed).
    pub spent: Option<Box<crate::Spent>>,
    /// The counters of sequences that it read as its version has them.
    pub(crate) read: Option<Box<crate::sequence::readings::Positions>>,
    /// Each row is its length as a big-endian u32, then its fields.
    pub(crate) rows: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: Box<str>,
    pub oid: u32,
    /// PostgreSQL's `atttypmod`, or -1.
    pub modifier: i32,
    /// Set by the session, if its client knows the type by a [moved](crate::oids) oid.
    #[serde(skip)]
    pub moved_oid: Option<u32>,
    /// The oid of the relation that it is a column of, and its number there.
    pub source: Option<(u32, i16)>,
}

impl Column {
    /// PostgreSQL's words for a prepared statement whose columns are no longer those described.
    pub const CHANGED: &str = "cached plan must not change result type";

    pub fn new(name: &str, oid: u32, modifier: i32) -> Self {
        Self { name: name.into(), oid, modifier, moved_oid: None, source: None }
    }

    pub fn shown_oid(&self) -> u32 {
        self.moved_oid.unwrap_or(self.oid)
    }

    /// Tells result types apart, on any node.
    pub fn fingerprint(columns: &[Column]) -> u64 {
        let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
        for column in columns {
            hasher.update(&column.oid.to_le_bytes());
            hasher.update(&column.modifier.to_le_bytes());
            hasher.update(column.name.as_bytes());
            hasher.update(&[0]);
        }
        hasher.digest()
    }
}

/// The types of a statement's parameters and result columns. [`format13`] has its form between nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// The oids of the client's parameters.
    pub parameters: Vec<u32>,
    /// For COPY FROM, the columns that it fills.
    pub columns: Option<Arc<[Column]>>,
    /// It is a COPY that could write each page just once: its table has no index, or hardly any rows.
    pub loads_in_order: bool,
    /// For a [look-up](crate::Statement::look_up), what each of its names stands for.
    pub headers: Vec<Option<crate::across::Header>>,
    /// For a look-up, whether its database is shared.
    pub is_shared: bool,
    /// As [`Answer::may_be_outdated`].
    pub may_be_outdated: bool,
}

impl Description {
    pub fn new(parameters: Vec<u32>, columns: Option<Arc<[Column]>>) -> Self {
        Self {
            parameters,
            columns,
            loads_in_order: false,
            headers: Vec::new(),
            is_shared: false,
            may_be_outdated: false,
        }
    }
}

/// One row's fields, each a big-endian i32 length (-1 for NULL) and that many bytes: the body of a
/// DataRow message after its field count.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a>(pub &'a [u8]);

impl<'a> Row<'a> {
    pub fn fields(self) -> impl Iterator<Item = Option<&'a [u8]>> {
        length_prefixed(self.0)
    }
}

pub(crate) fn length_prefixed(mut rest: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || {
        let (length, tail) = rest.split_first_chunk()?;
        let length = usize::try_from(i32::from_be_bytes(*length)).ok();
        let (bytes, tail) = tail.split_at_checked(length.unwrap_or(0))?;
        rest = tail;
        Some(length.map(|_| bytes))
    })
}

impl Answer {
    /// The answer of a statement that returns no rows.
    pub fn counted(command: Command, count: u64) -> Self {
        Self {
            command,
            count,
            columns: None,
            parameters: Box::default(),
            may_be_outdated: false,
            reads_afresh: false,
            effects: None,
            window: None,
            listed_rows: Box::default(),
            locks: Box::default(),
            searches: Box::default(),
            guarded: None,
            spent: None,
            read: None,
            rows: Bytes::new(),
        }
    }

    /// An answer that the session makes up itself.
    pub fn one_row(command: Command, columns: Arc<[Column]>, fields: &[Option<Vec<u8>>]) -> Self {
        let mut row = Vec::new();
        for field in fields {
            row.extend(field.as_ref().map_or(-1, |bytes| bytes.len() as i32).to_be_bytes());
            row.extend(field.iter().flatten());
        }
        let rows = [&(row.len() as u32).to_be_bytes()[..], &row].concat().into();
        Self { columns: Some(columns), rows, ..Self::counted(command, 1) }
    }

    /// For an error that a transaction has got over, so that a replay can compare it.
    pub fn failed(error: SqlError, effects: Option<Box<Effects>>) -> Self {
        let mut answer = Self { effects, ..Self::counted(Command::Show, 0) };
        answer.effects_mut().failure = Some(error.into());
        answer
    }

    pub fn effects(&self) -> &Effects {
        self.effects.as_deref().unwrap_or(Effects::none())
    }

    pub fn has_locks_or_searches(&self) -> bool {
        !self.locks.is_empty() || !self.searches.is_empty()
    }

    pub fn effects_mut(&mut self) -> &mut Effects {
        self.effects.get_or_insert_default()
    }

    /// Adds those of later work.
    pub fn add_effects(&mut self, later: Option<Box<Effects>>) {
        match (&mut self.effects, later) {
            (Some(own), Some(later)) => own.append(*later),
            (own @ None, later) => *own = later,
            (Some(_), None) => {}
        }
    }

    /// A digest of all but its rows and its count, those of its cursors, its notices, or the words of its error. A session goes by nothing else. `None` if
    /// it is not that simple.
    pub fn outline(&self) -> Option<[u8; 16]> {
        let count = format13::spelt(self).is_large().into();
        let mut bare = Self { count, rows: Bytes::new(), ..self.clone() };
        if let Some(error) = &self.effects().failure {
            let error = format13::spelt_error(error, self.effects());
            let kind = (error.state, error.phase(), error.details.as_ref().map(|details| &details.notices));
            (bare.rows, bare.effects) =
                (postcard::to_stdvec(&kind).expect("plain data serializes").into(), None);
        } else if let Some(effects) = &mut bare.effects {
            effects.notices.clear();
            for cursor in &mut effects.cursors {
                (cursor.rows.count, cursor.rows.rows) = (cursor.rows.is_large().into(), Bytes::new());
            }
        }
        (!self.is_paused() && self.window.is_none()).then(|| bare.digest())
    }

    /// Whether going through its rows takes more than a moment.
    pub fn is_large(&self) -> bool {
        self.rows.len() > 1 << 20
    }

    /// Whether its procedure has more to do.
    pub fn is_paused(&self) -> bool {
        self.effects().pause.is_some()
    }

    pub fn tag(&self) -> impl std::fmt::Display {
        self.command.tag(self.count)
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        length_prefixed(&self.rows).flatten().map(Row)
    }

    /// Removes the first `limit` rows and returns them as an answer of their own, for a portal that
    /// is read in parts. A query's count is divided between the two.
    pub fn split_off_rows(&mut self, limit: usize) -> Answer {
        let (count, bytes) =
            self.rows().take(limit).fold((0, 0), |(count, bytes), row| (count + 1, bytes + 4 + row.0.len()));
        self.count = self.count.saturating_sub(count);
        let (columns, rows) = (self.columns.clone(), self.rows.split_to(bytes));
        Self { columns, rows, ..Self::counted(self.command, count) }
    }

    /// The same rows, which are in the text format, in other formats and perhaps from last to first.
    pub fn recast(&self, formats: &Formats, backwards: bool) -> values::Result<Self> {
        let (mut rows, mut buffer) = (Vec::from_iter(self.rows().metered()), Vec::new());
        if backwards {
            rows.reverse();
        }
        for row in rows {
            account::spend(1 + row.0.len() / 4)?;
            let mut fields = Vec::new();
            for (at, (text, column)) in
                row.fields().zip(self.columns.as_deref().unwrap_or_default()).enumerate()
            {
                let mut bytes = Vec::new();
                match (text, formats.of(at)) {
                    (Some(text), Format::Binary) => {
                        let ty = values::Type::try_from(column.oid)?;
                        if ty.holds_composites() {
                            return crate::syntax::refuse("the binary form of a composite value");
                        }
                        let value = ty.read_text(text, &Default::default())?;
                        // An array's oid follows its element's.
                        crate::oids::write_binary(ty, &value, &mut bytes, |_| column.shown_oid() - 1);
                    }
                    _ => bytes.extend(text.unwrap_or_default()),
                }
                fields.push(text.map(|_| bytes));
            }
            buffer.extend(Self::one_row(self.command, Arc::default(), &fields).rows);
        }
        Ok(Self { rows: buffer.into(), ..self.clone() })
    }

    /// The rows of all these answers to one query, of which there is at least one.
    pub fn joined(parts: &[Self]) -> Self {
        let rows = Vec::from_iter(parts.iter().map(|part| &part.rows[..])).concat().into();
        Self { rows, count: parts.iter().map(|part| part.count).sum(), ..parts[0].clone() }
    }

    /// What is left in a portal when all of it has been read.
    pub fn emptied(self) -> Self {
        Self { count: 0, rows: Bytes::new(), ..self }
    }

    pub fn size_in_bytes(&self) -> usize {
        self.rows.len() + self.effects.as_deref().map_or(0, Effects::size_in_bytes)
    }

    /// Keeps `reservation` for as long as any of the rows are in memory, wherever they go.
    pub fn tie(&mut self, reservation: Arc<Reservation>) {
        struct Tied(Bytes, #[expect(dead_code, reason = "it is only held")] Arc<Reservation>);
        impl AsRef<[u8]> for Tied {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        self.effects
            .iter_mut()
            .flat_map(|it| &mut it.cursors)
            .for_each(|it| it.rows.tie(reservation.clone()));
        self.rows = Bytes::from_owner(Tied(std::mem::take(&mut self.rows), reservation));
    }

    /// A strong digest of all that the client is told, and all that its session takes from it for later statements.
    pub fn digest(&self) -> [u8; 16] {
        let (mut hasher, spelt) = (blake3::Hasher::new(), format13::spelt(self));
        let effects = spelt.effects();
        let drew = effects.drew.as_ref().map(|drew| drew.without_ids());
        // A replay may give another id to a table that its transaction creates.
        let columns = self
            .columns
            .as_ref()
            .map(|all| Vec::from_iter(all.iter().map(|it| (&it.name, it.oid, it.modifier))));
        let head = postcard::to_stdvec(&(
            self.command,
            self.count,
            columns,
            &self.parameters,
            drew,
            &effects.notices,
            &self.window,
            effects.leave_work().then_some((&effects.settings, &effects.subrequests)),
        ));
        hasher.update(&head.expect("plain data serializes")).update(&spelt.rows);
        for cursor in &effects.cursors {
            hasher
                .update(cursor.name.as_bytes())
                .update(&cursor.rows.digest())
                .update(&cursor.position.to_le_bytes());
        }
        let mut digest = [0; 16];
        hasher.finalize_xof().fill(&mut digest);
        digest
    }

    /// Whether it is only a write's non-zero row count.
    pub fn is_nonzero_count(&self) -> bool {
        let says_more = |it: &Effects| {
            it.leave_work()
                || it.may_have_deferred
                || !it.notices.is_empty()
                || !it.undone_settings.is_empty()
        };
        self.columns.is_none() && self.count > 0 && !self.effects.as_deref().is_some_and(says_more)
    }
}
