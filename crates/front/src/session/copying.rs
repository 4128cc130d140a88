//! COPY. Rows on their way in gather here, and become pending statements when the client is done.
//!
//! The table may be altered meanwhile, since we hold no lock. The statements carry the columns that the
//! rows were written for, and fail with 40001 rather than put a field into another column or type.

use std::sync::Arc;

use host::Instant;
use sql::{
    Arguments, Column, DatabaseId, Formats, Piece,
    scan::{Copy, CopyOptions, Direction, Query},
};
use values::{Result, SqlError, fail};

use super::{Origin, Session, TEXT, fairness::TURN, pending::Reply, staging::Stage};
use crate::{
    Backend, Routed,
    copy::{Batch, Reader, field_format},
    limits::Limit,
    wire::Frame,
};

/// It is written for every null, so a long one would make a huge message of a small row.
const MAX_NULL_BYTES: usize = 1024;

/// One message may hold seconds of work and become many times its size, so it is read a turn at a time.
const PIECE_BYTES: usize = 64 << 10;

pub struct CopyIn<Flight> {
    database: Arc<str>,
    /// As it was when the COPY began, which may be long before its rows are sent on.
    confined_to: Option<DatabaseId>,
    query: Query,
    /// The fingerprint of the columns to be filled.
    columns: u64,
    reader: Reader,
    origin: Origin,
    /// When the rows must have arrived. Only a `statement_timeout` that somebody chose sets one, since
    /// the default must not fail a load for coming over a slow link.
    deadline: Option<Instant>,
    /// How much it holds before it sets its rows aside. `None` if it cannot.
    stages_at: Option<usize>,
    stage: Option<Stage<Flight>>,
}

impl<Flight> CopyIn<Flight> {
    pub fn size_in_bytes(&self) -> usize {
        self.reader.size_in_bytes() + self.stage.as_ref().map_or(0, Stage::size_in_bytes)
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn copy(&mut self, copy: &Copy, ends_query: bool) -> Result<()> {
        let Copy { direction, query, options, freezes } = copy;
        let (database, format) = (self.route(query)?, field_format(options));
        if *direction == Direction::Out {
            if options.null.len() > MAX_NULL_BYTES {
                fail!(LIMIT_EXCEEDED, "COPY's null string may hold at most {MAX_NULL_BYTES} bytes");
            }
            return self.copy_out(database, copy, ends_query).await;
        }
        let Some(database) = database.filter(|_| ends_query) else {
            return Err(SqlError::unsupported(
                "a statement after COPY FROM STDIN",
                "Send it in a query of its own.",
            ));
        };
        self.run_pending().await?;
        let statement = self.statement(query, Arguments::default(), TEXT);
        let routed = self.routed(database.clone(), statement).await?;
        let (confined_to, is_read_only) = (routed.statement.confined_to, routed.statement.read_only);
        let described = self.describe_routed(routed).await?;
        if is_read_only {
            fail!(READ_ONLY_TRANSACTION, "cannot execute COPY FROM in a read-only transaction");
        }
        if *freezes && !self.block.fresh_starts.iter().any(|definition| copy.is_named_by(definition)) {
            return Err(SqlError::unsupported(
                "COPY FREEZE into a table that was not just created or truncated in this transaction",
                "Leave FREEZE out: it changes nothing here.",
            ));
        }
        let filled = described.columns.as_deref().unwrap_or_default();
        copy.check_columns(filled)?;
        self.replies.copy_in(format, described.parameters.len());
        let columns = Column::fingerprint(filled);
        let stages_at = self.staging_threshold(&database, described.loads_in_order);
        let reader =
            Reader::new(options.clone(), copy.table().unwrap_or_default(), filled, described.parameters);
        let origin = self.position.origin;
        let deadline = self.copy_deadline(&database);
        let query = query.clone();
        self.copying = Some(Box::new(CopyIn {
            database,
            confined_to,
            query,
            columns,
            reader,
            origin,
            deadline,
            stages_at,
            stage: None,
        }));
        Ok(())
    }

    /// A statement whose rows a COPY TO will write.
    pub(super) fn exporting(
        &mut self,
        query: &Query,
        arguments: Arguments,
        options: &CopyOptions,
    ) -> sql::Statement {
        let mut statement = self.statement(query, arguments, Formats::All(field_format(options)));
        if let Some(export) = options.export() {
            Arc::make_mut(statement.settings.get_or_insert_default()).export = Some(export);
        }
        statement
    }

    pub(super) fn copy_deadline(&self, database: &str) -> Option<Instant> {
        let is_chosen =
            !self.access.is_default(Limit::StatementTimeout, database, &self.settings.current.limits);
        self.timeout(Limit::StatementTimeout, database)
            .filter(|_| is_chosen)
            .map(|limit| self.front.host.now() + limit)
    }

    pub(super) async fn continue_copy(&mut self, frame: Frame<'_>) -> Result<()> {
        let (ends, continued) = (frame.tag == b'c', self.take_frame(frame).await);
        if (ends || continued.is_err())
            && let Some(stage) = self.copying.take().and_then(|copy| copy.stage)
        {
            self.discard_stage(stage).await;
        }
        continued
    }

    async fn take_frame(&mut self, mut frame: Frame<'_>) -> Result<()> {
        let &CopyIn { origin, deadline, .. } = self.copying.as_deref().expect("a COPY is in progress");
        self.position.origin = origin;
        // As in PostgreSQL, a cancellation is reported when the client next sends rows or ends them.
        if matches!(frame.tag, b'd' | b'c') {
            if deadline.is_some_and(|deadline| self.front.host.now() >= deadline) {
                self.cancel.time_out();
            }
            self.cancel.get().cloned().map_or(Ok(()), Err)?;
        }
        match frame.tag {
            b'c' => {
                let mut copy = self.take_copy();
                let finished = self.finish_copy(&mut copy).await;
                self.copying = Some(copy);
                return finished;
            }
            b'f' => fail!(CANCELED, "COPY from stdin failed: {}", frame.body.text()?),
            // Drivers send Sync with every Execute, before they know that it starts a COPY.
            _ => {}
        }
        for piece in frame.body.0.chunks(PIECE_BYTES).filter(|_| frame.tag == b'd') {
            let mut copy = self.take_copy();
            let read = self.read_rows(&mut copy, piece).await;
            self.copying = Some(copy);
            read?;
            self.spend((piece.len() * TURN as usize / PIECE_BYTES) as u32).await?;
        }
        Ok(())
    }

    async fn read_rows(&mut self, copy: &mut CopyIn<B::Flight>, piece: &[u8]) -> Result<()> {
        copy.reader.read(piece).map_err(|error| self.misfit(copy, error))?;
        let (held, window, slice) = (copy.size_in_bytes(), self.window_bytes(), self.slice_bytes());
        // Setting a slice aside takes room of its own, so it must begin before the tenant's share has run out.
        if copy.stage.is_none()
            && copy
                .stages_at
                .is_some_and(|bytes| held >= bytes || held > window && !self.has_room(held + 2 * window))
        {
            copy.stage = Some(self.begin_stage(copy.confined_to).await?);
        }
        while let Some(stage) = copy.stage.as_mut().filter(|_| copy.reader.size_in_bytes() > slice) {
            let batches = copy.reader.take_batches(slice);
            if batches.is_empty() {
                break;
            }
            self.stage(stage, batches).await?;
        }
        Ok(())
    }

    pub(super) fn interrupt_copy(&mut self, frame: Frame<'_>) -> Result<()> {
        self.take_copy();
        fail!(PROTOCOL_VIOLATION, "unexpected message type 0x{:02X} during COPY from stdin", frame.tag)
    }

    fn take_copy(&mut self) -> Box<CopyIn<B::Flight>> {
        let copy = self.copying.take().expect("a COPY is in progress");
        self.position.origin = copy.origin;
        copy
    }

    /// To its client a COPY is one statement, so only its first piece adds to the time that the batch has.
    fn defer_rows(
        &mut self,
        copy: &CopyIn<B::Flight>,
        (fields, earlier_rows): Batch,
        piece: Piece,
        is_first: bool,
        reply: Reply,
    ) -> Result<()> {
        let mut statement = self.statement(&copy.query, fields, TEXT);
        statement.sender.may_be_asked &= sql::asking::Wants::OF_STRANGERS | sql::asking::Wants::KEYS;
        (statement.expected_columns, statement.confined_to) = (Some(copy.columns), copy.confined_to);
        (statement.piece, statement.privileges) = (piece, self.access.privileges(&copy.database));
        let lines = &mut Arc::make_mut(statement.settings.get_or_insert_default()).lines;
        lines.clone_from(&copy.reader.lines);
        lines.earlier_rows = earlier_rows;
        self.show_temporary(&copy.database, &mut statement);
        let (database, terms) = (copy.database.clone(), self.terms(&copy.database));
        let routed = Routed { database, statement, terms };
        if is_first { self.defer(routed, reply) } else { self.defer_untimed(routed, reply).map(drop) }
    }

    /// Rows that do not fit are the client's mistake only if our description of the table was up to date.
    /// A COPY of no rows finds that out, and its error comes first.
    fn misfit(&mut self, copy: &CopyIn<B::Flight>, error: SqlError) -> SqlError {
        let error = copy.reader.blame(error);
        self.defer_rows(copy, Batch::default(), Piece::Last, true, Reply::Silent).err().unwrap_or(error)
    }

    async fn finish_copy(&mut self, copy: &mut CopyIn<B::Flight>) -> Result<()> {
        self.check_access(|access| access.check(&copy.database, &copy.query))?;
        let batches = copy.reader.finish().map_err(|error| self.misfit(copy, error))?;
        if let Some(stage) = &mut copy.stage {
            self.stage(stage, batches).await?;
            self.finish_stage(stage).await?;
            let piece = Piece::Staged(stage.staging);
            self.defer_rows(
                copy,
                Batch::default(),
                piece,
                true,
                Reply::Copied { is_first: true, is_last: true },
            )?;
        } else {
            let last = batches.len() - 1;
            for (index, fields) in batches.into_iter().enumerate() {
                let (is_first, is_last) = (index == 0, index == last);
                let piece = if is_last { Piece::Last } else { Piece::Early };
                self.defer_rows(copy, fields, piece, is_first, Reply::Copied { is_first, is_last })?;
            }
        }
        if copy.origin == Origin::Query { self.finish_request().await } else { Ok(()) }
    }
}
