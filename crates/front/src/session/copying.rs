//! COPY. Rows on their way in gather here, and become pending statements when the client is done.

use std::sync::Arc;

use sql::{
    Arguments, Formats,
    scan::{Copy, Direction, Query},
};
use values::{Result, SqlError, fail};

use super::{Origin, Session, TEXT, pending::Reply};
use crate::{
    Backend,
    copy::{Reader, field_format},
    wire::Frame,
};

pub struct CopyIn {
    database: Arc<str>,
    query: Query,
    reader: Reader,
    origin: Origin,
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn copy(&mut self, copy: &Copy, ends_query: bool) -> Result<()> {
        let Copy { direction, query, options } = copy;
        let (database, format) = (self.route(query)?, field_format(options));
        if *direction == Direction::Out {
            let statement = self.statement(query, query.literals.clone(), Formats::All(format));
            return self.submit(database, statement, query, Reply::Copy(Box::new(options.clone()))).await;
        }
        let Some(database) = database.filter(|_| ends_query) else {
            return Err(SqlError::unsupported(
                "a statement after COPY FROM STDIN",
                "Send it in a query of its own.",
            ));
        };
        self.run_pending().await?;
        let types =
            self.describe_query(Some(database.clone()), query, Arguments::default()).await?.parameters;
        self.replies.copy_in(format, types.len());
        let (reader, origin) = (Reader::new(options.clone(), types), self.position.origin);
        self.copying = Some(Box::new(CopyIn { database, query: query.clone(), reader, origin }));
        Ok(())
    }

    pub(super) async fn continue_copy(&mut self, mut frame: Frame<'_>) -> Result<()> {
        let mut copy = self.take_copy();
        match frame.tag {
            b'c' => return self.finish_copy(*copy).await,
            b'f' => fail!(CANCELED, "COPY from stdin failed: {}", frame.body.text()?),
            b'd' => copy.reader.read(frame.body.0)?,
            // Drivers send Sync with every Execute, before they know that it starts a COPY.
            _ => {}
        }
        self.copying = Some(copy);
        Ok(())
    }

    pub(super) fn interrupt_copy(&mut self, frame: Frame<'_>) -> Result<()> {
        self.take_copy();
        fail!(PROTOCOL_VIOLATION, "unexpected message type 0x{:02X} during COPY from stdin", frame.tag)
    }

    fn take_copy(&mut self) -> Box<CopyIn> {
        let copy = self.copying.take().expect("a COPY is in progress");
        self.position.origin = copy.origin;
        copy
    }

    async fn finish_copy(&mut self, copy: CopyIn) -> Result<()> {
        self.check_access(|access| access.check(&copy.database, &copy.query))?;
        let (batches, rows) = copy.reader.finish()?;
        for fields in batches {
            let statement = self.statement(&copy.query, fields, TEXT);
            self.defer(self.routed(copy.database.clone(), statement), Reply::Silent)?;
        }
        self.replies.command_complete(format_args!("COPY {rows}"));
        if copy.origin == Origin::Query { self.finish_request().await } else { Ok(()) }
    }
}
