//! COPY TO of a table, a slice at a time. The next is asked for when the client has taken the last, so a table of any
//! size passes through in a few megabytes. The slices are statements of one interactive transaction.

use std::sync::Arc;

use host::Instant;
use sql::{
    Answer, Arguments, Format,
    scan::{Copy, CopyOptions, Query},
};
use values::Result;

use super::{Origin, Session, pending::Reply};
use crate::{Backend, copy};

pub struct Dump {
    database: Arc<str>,
    query: Query,
    options: CopyOptions,
    /// Those that ask for the next slice, unless the table has ended.
    next: Option<Arguments>,
    rows: u64,
    /// As for a COPY FROM, only a `statement_timeout` that somebody chose limits the whole.
    deadline: Option<Instant>,
}

fn slice_after<'a>(key: impl Iterator<Item = Option<&'a [u8]>>) -> Arguments {
    let mut arguments = Arguments::default();
    [None].into_iter().chain(key).for_each(|field| arguments.push_parameter(0, Format::Binary, field));
    arguments
}

impl<B: Backend> Session<'_, B> {
    /// A transaction that arrived whole must not conflict, which it could once it is run a step at a time.
    pub(super) fn may_dump(&self, copy: &Copy, ends_query: bool) -> bool {
        let is_alone = ends_query && self.position.origin == Origin::Query && self.pending.is_empty();
        is_alone && copy.is_of_table() && !copy.query.reads_only_catalog()
    }

    pub(super) async fn begin_dump(&mut self, database: Arc<str>, copy: &Copy) -> Result<()> {
        let (query, options, deadline) =
            (copy.query.clone(), copy.options.clone(), self.copy_deadline(&database));
        let next = Some(slice_after(std::iter::empty()));
        self.dump = Some(Box::new(Dump { database, query, options, next, rows: 0, deadline }));
        self.next_slice().await
    }

    pub(super) async fn continue_dump(&mut self) -> Result<()> {
        self.position.origin = Origin::Query;
        self.keep_rights_fresh().await;
        self.next_slice().await?;
        if self.dump.is_some() { Ok(()) } else { self.finish_request().await }
    }

    async fn next_slice(&mut self) -> Result<()> {
        let mut dump = self.dump.take().expect("a dump is in progress");
        if dump.deadline.is_some_and(|deadline| self.front.host.now() >= deadline) {
            self.cancel.time_out();
        }
        self.cancel.get().cloned().map_or(Ok(()), Err)?;
        self.check_access(|access| access.check(&dump.database, &dump.query))?;
        let statement = self.exporting(&dump.query, dump.next.take().unwrap_or_default(), &dump.options);
        let routed = self.routed(dump.database.clone(), statement).await?;
        self.dump = Some(dump);
        self.defer(routed, Reply::Slice)?;
        self.run_pending_in_passing().await
    }

    pub(super) fn answer_slice(&mut self, mut answer: Answer) {
        let mut dump = self.dump.take().expect("a dump is in progress");
        let slice = answer.split_off_rows(answer.count as usize);
        copy::write_slice(&mut self.replies, &slice, &dump.options, dump.rows == 0);
        dump.rows += slice.count;
        dump.next = answer.rows().next().map(|key| slice_after(key.fields()));
        match dump.next {
            Some(_) => self.dump = Some(dump),
            None => copy::finish(&mut self.replies, dump.rows, &dump.options),
        }
    }
}
