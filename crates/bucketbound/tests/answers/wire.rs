//! A connection that writes down what the server says, since drivers hide much of it.

use std::{fmt, time::Duration};

use anyhow::{Result, bail, ensure};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::{
    IsNull,
    message::{backend::Message, frontend},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

const MAX_RETRIES: usize = 50;
/// From here on, each installation of PostgreSQL has its own.
const FIRST_UNFIXED_OID: u32 = 10_000;

#[derive(Clone, Debug, Default)]
pub struct Request {
    pub sql: String,
    /// If there are any, the extended protocol is used, with types left to the server and binary results.
    pub parameters: Vec<String>,
    /// Sent if the server asks for COPY data.
    pub data: String,
    /// Whether to leave out the columns' modifiers. In a simple query PostgreSQL reports them after it
    /// has folded constants, so `CASE WHEN true THEN x END` has the modifier of `x`.
    pub without_modifiers: bool,
    /// Whether to leave out the tables that the columns come from. One that is brought from another database names none.
    pub without_sources: bool,
}

impl Request {
    /// As in a script: SQL, then perhaps `\bind a|b`, or `\data line|line`.
    pub fn parse(line: &str) -> Self {
        let (line, data) = line.split_once(" \\data ").unwrap_or((line, ""));
        let (sql, parameters) = line.split_once(" \\bind ").unwrap_or((line, ""));
        Self {
            sql: sql.into(),
            parameters: parameters.split_terminator('|').map(str::to_owned).collect(),
            data: data.split_terminator('|').map(|line| format!("{line}\n")).collect(),
            without_modifiers: false,
            without_sources: false,
        }
    }
}

#[derive(Debug, Default)]
pub struct Reply {
    /// What is compared: a line for each message.
    pub lines: Vec<String>,
    /// The SQLSTATE, or nothing.
    pub state: String,
    pub message: String,
    pub has_hint: bool,
    /// The messages of its notices.
    pub notices: Vec<String>,
}

impl Reply {
    /// With 0A000, or with 40001 on a busy machine.
    pub fn is_refusal(&self) -> bool {
        self.state == "0A000" && self.has_hint || self.state == "40001"
    }
}

/// A 40001 that was not for a conflict, with its request and message.
#[derive(Debug)]
pub struct Busy(pub String);

impl fmt::Display for Busy {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

pub struct Wire {
    stream: TcpStream,
    input: BytesMut,
    in_transaction: bool,
    stops_when_busy: bool,
}

impl Wire {
    pub async fn connect(address: &str) -> Result<Self> {
        Self::connect_to(address, "postgres").await
    }

    pub async fn connect_to(address: &str, database: &str) -> Result<Self> {
        let mut wire = Self {
            stream: TcpStream::connect(address).await?,
            input: BytesMut::new(),
            in_transaction: false,
            stops_when_busy: false,
        };
        wire.stream.set_nodelay(true)?;
        let mut output = BytesMut::new();
        frontend::startup_message([("user", "postgres"), ("database", database)], &mut output)?;
        wire.stream.write_all(&output).await?;
        let reply = wire.receive(&Request::default()).await?;
        ensure!(reply.state.is_empty(), "cannot connect: {}", reply.message);
        Ok(wire)
    }

    pub fn in_transaction(&self) -> bool {
        self.in_transaction
    }

    /// For a session that is alone in its database. From now on a 40001 is no reply, but [`Busy`] or a failure.
    pub fn stop_when_busy(&mut self) {
        self.stops_when_busy = true;
    }

    /// For a statement that must work.
    pub async fn run(&mut self, sql: &str) -> Result<()> {
        let reply = self.send(&Request::parse(sql)).await?;
        ensure!(reply.state.is_empty(), "{sql}: {} {}", reply.state, reply.message);
        Ok(())
    }

    /// Does what 40001 asks for, if the request was a whole transaction.
    pub async fn send(&mut self, request: &Request) -> Result<Reply> {
        let (was_in_transaction, mut retries) = (self.in_transaction, 0..MAX_RETRIES);
        loop {
            let reply = self.send_once(request).await?;
            if reply.state == "40001" && self.stops_when_busy {
                let what = format!("{}: {}", request.sql, reply.message);
                ensure!(!reply.message.contains("another transaction"), "a conflict with nobody, in {what}");
                bail!(Busy(what));
            }
            if reply.state != "40001" || was_in_transaction || self.in_transaction || retries.next().is_none()
            {
                return Ok(reply);
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    async fn send_once(&mut self, request: &Request) -> Result<Reply> {
        let mut output = BytesMut::new();
        if request.parameters.is_empty() {
            frontend::query(&request.sql, &mut output)?;
        } else {
            frontend::parse("", &request.sql, [], &mut output)?;
            frontend::describe(b'S', "", &mut output)?;
            let write = |value: &String, output: &mut BytesMut| {
                output.extend_from_slice(if value == "NULL" { b"" } else { value.as_bytes() });
                Ok(if value == "NULL" { IsNull::Yes } else { IsNull::No })
            };
            ensure!(frontend::bind("", "", [], &request.parameters, write, [1], &mut output).is_ok());
            frontend::execute("", 0, &mut output)?;
            frontend::sync(&mut output);
        }
        self.stream.write_all(&output).await?;
        self.receive(request).await
    }

    async fn receive(&mut self, request: &Request) -> Result<Reply> {
        let mut reply = Reply::default();
        // What came since the last statement ended. If this one fails, how far it got does not matter.
        let (mut heading, mut rows) = (Vec::new(), Vec::new());
        loop {
            let Some(message) = Message::parse(&mut self.input)? else {
                if self.stream.read_buf(&mut self.input).await? == 0 {
                    bail!("the server hung up on: {} {}", request.sql, reply.message);
                }
                continue;
            };
            match message {
                Message::ParameterDescription(body) => heading.push(format!(
                    "parameters {:?}",
                    body.parameters().map(|oid| Ok(portable(oid))).collect::<Vec<_>>()?
                )),
                Message::RowDescription(body) => {
                    let columns = body.fields().map(|field| {
                        let modifier = if request.without_modifiers { 0 } else { field.type_modifier() };
                        let source = (field.table_oid().min(FIRST_UNFIXED_OID), field.column_id());
                        let source = if request.without_sources { (0, 0) } else { source };
                        Ok(format!("{}:{}:{modifier}:{source:?}", field.name(), portable(field.type_oid())))
                    });
                    heading.push(format!("columns {}", columns.collect::<Vec<_>>()?.join(" ")));
                }
                Message::DataRow(body) => {
                    let cells = body.ranges().map(|range| {
                        Ok(range.map_or("NULL".into(), |range| {
                            format!("'{}'", body.buffer()[range].escape_ascii())
                        }))
                    });
                    rows.push(cells.collect::<Vec<_>>()?.join(" "));
                }
                Message::CopyData(body) => {
                    let lines = body.data().split_inclusive(|&byte| byte == b'\n');
                    rows.extend(lines.map(|line| line.escape_ascii().to_string()));
                }
                Message::NotificationResponse(body) => {
                    reply.lines.push(format!("notified {} {}", body.channel()?, body.message()?))
                }
                Message::CopyInResponse(_) => {
                    let mut output = BytesMut::new();
                    for piece in request.data.as_bytes().chunks(1 << 20) {
                        frontend::CopyData::new(piece)?.write(&mut output);
                    }
                    frontend::copy_done(&mut output);
                    self.stream.write_all(&output).await?;
                }
                Message::CommandComplete(body) => {
                    if !is_ordered(&request.sql) {
                        rows.sort();
                    }
                    reply.lines.extend(heading.drain(..).chain(rows.drain(..)).chain([body.tag()?.into()]));
                }
                Message::EmptyQueryResponse => reply.lines.push("empty".into()),
                Message::NoticeResponse(body) => {
                    let message = body.fields().find(|field| Ok(field.type_() == b'M'))?;
                    reply
                        .notices
                        .extend(message.map(|it| String::from_utf8_lossy(it.value_bytes()).into_owned()));
                }
                Message::ErrorResponse(body) => {
                    let mut fields = body.fields();
                    while let Some(field) = fields.next()? {
                        let text = String::from_utf8_lossy(field.value_bytes()).into_owned();
                        match field.type_() {
                            b'C' => reply.state = text,
                            b'M' => reply.message = text,
                            b'H' => reply.has_hint = true,
                            // Applications tell a repeated idempotency key from other mistakes by this.
                            b'n' => reply.lines.push(format!("constraint {text}")),
                            _ => {}
                        }
                    }
                    reply.lines.push(format!("error {}", reply.state));
                }
                Message::ReadyForQuery(body) => {
                    self.in_transaction = body.status() != b'I';
                    reply.lines.push(format!("status {}", char::from(body.status())));
                    return Ok(reply);
                }
                _ => {}
            }
        }
    }
}

/// Each server numbers a database's own types in its own way.
fn portable(oid: u32) -> u32 {
    oid.min(16_000)
}

/// Whether there is an ORDER BY outside all brackets, or a comment that says that the order matters anyway.
pub fn is_ordered(sql: &str) -> bool {
    sql.contains("/* in order */")
        || sql
            .to_ascii_uppercase()
            .match_indices("ORDER BY")
            .any(|(at, _)| sql[..at].matches('(').count() == sql[..at].matches(')').count())
}
