//! A consumer of a publication, over the replication protocol.

use std::{io, sync::Arc};

use anyhow::{Context, Result, bail};
use bytes::Buf;
use host::Map;
use pgoutput::{Field, Shape, status_report};
use postgres_protocol::message::{
    backend::{Header, Message},
    frontend,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use super::{Connection, Failure, Login, Refusal};

#[derive(Debug)]
pub struct Change {
    pub table: Arc<Shape>,
    /// `I`, `U`, `D` or `T`.
    pub kind: char,
    /// The new row, or else the old one's key.
    pub row: Vec<Option<String>>,
    pub position: u64,
}

#[derive(Debug)]
pub enum Event {
    /// Its time is in microseconds since 2000.
    Transaction { changes: Vec<Change>, end: u64, time: u64 },
    /// Every transaction before this position has been sent.
    Reached(u64),
}

pub struct Consumer<S> {
    connection: Connection<S>,
    tables: Map<u32, Arc<Shape>>,
    changes: Vec<Change>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Consumer<S> {
    /// It goes on from `from`, or from the slot's position if that is later.
    pub async fn start(
        stream: S,
        login: &Login,
        slot: &str,
        publication: &str,
        from: u64,
    ) -> Result<Self, Failure> {
        let mut connection = Connection::open_with(stream, login, Some(("replication", "database"))).await?;
        let (high, low) = (from >> 32, from as u32);
        let command = format!(
            "START_REPLICATION SLOT {slot} LOGICAL {high:X}/{low:X} (proto_version '1', publication_names '{publication}')"
        );
        frontend::query(&command, &mut connection.output).map_err(lost)?;
        connection.flush().await.map_err(lost)?;
        Ok(Self { connection, tables: Map::default(), changes: Vec::new() })
    }

    /// It may be dropped.
    pub async fn next(&mut self) -> Result<Event, Failure> {
        loop {
            let Connection { stream, input, .. } = &mut self.connection;
            let length =
                Header::parse(input).map_err(lost)?.map_or(usize::MAX, |header| header.len() as usize + 1);
            if length > input.len() {
                input.reserve(64 << 10);
                if stream.read_buf(input).await.map_err(lost)? == 0 {
                    return Err(lost(io::ErrorKind::UnexpectedEof.into()));
                }
                continue;
            } else if input[0] == b'W' {
                // The library does not know CopyBothResponse.
                input.advance(length);
                continue;
            }
            match Message::parse(input).map_err(lost)? {
                Some(Message::ErrorResponse(body)) => {
                    return Err(Failure::Refused(Refusal::parse(&body).map_err(lost)?));
                }
                Some(Message::CopyData(body)) => match self.take(body.data()) {
                    Ok(None) => {}
                    Ok(Some(event)) => return Ok(event),
                    Err(error) => {
                        return Err(Failure::Refused(Refusal {
                            code: "08P01".into(),
                            message: error.to_string(),
                            answers: Vec::new(),
                        }));
                    }
                },
                _ => {}
            }
        }
    }

    fn take(&mut self, data: &[u8]) -> Result<Option<Event>> {
        use pgoutput::Message::{Begin, Commit, Delete, Insert, Other, Relation, Truncate, Update};
        if let Some(mut keepalive) = data.strip_prefix(b"k") {
            return Ok(Some(Event::Reached(keepalive.try_get_u64()?)));
        }
        let (tables, kind, row) =
            match pgoutput::parse(data.get(25..).context("a message lacks its header")?)? {
                Begin { .. } if !self.changes.is_empty() => bail!("a transaction begins within another"),
                Begin { .. } | Other => return Ok(None),
                Commit { end, time } => {
                    return Ok(Some(Event::Transaction {
                        changes: std::mem::take(&mut self.changes),
                        end,
                        time,
                    }));
                }
                Relation(oid, shape) => {
                    self.tables.insert(oid, Arc::new(shape));
                    return Ok(None);
                }
                Insert(oid, row) => (vec![oid], 'I', row),
                Update(oid, _, row) => (vec![oid], 'U', row),
                Delete(oid, row) => (vec![oid], 'D', row),
                Truncate(oids) => (oids, 'T', Vec::new()),
            };
        for oid in tables {
            let table = self.tables.get(&oid).context("a table has not been described")?.clone();
            let row = row
                .iter()
                .map(|field| if let Field::Text(text) = field { Some((*text).into()) } else { None });
            self.changes.push(Change { table, kind, row: row.collect(), position: (&data[1..]).get_u64() });
        }
        Ok(None)
    }

    pub async fn confirm(&mut self, position: u64) -> Result<(), Failure> {
        frontend::CopyData::new(&status_report(position, false)[..])
            .map_err(lost)?
            .write(&mut self.connection.output);
        self.connection.flush().await.map_err(lost)
    }
}

fn lost(error: io::Error) -> Failure {
    Failure::Unknown(error.to_string())
}
