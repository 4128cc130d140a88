//! A lean PostgreSQL client for workloads and checkers.
//!
//! Drivers hide the two things that a test of a database must control: which messages share a
//! round trip, and whether a transaction that failed can still commit. This one sends a whole
//! transaction in one write, in any of the ways that drivers do, and sorts every failure into
//! never sent, refused or unknown. It needs no runtime, only a stream.

mod prepared;
mod replication;
mod startup;
mod statement;

use std::{
    future::poll_fn,
    io,
    mem::MaybeUninit,
    pin::Pin,
    task::{Poll, ready},
};

use bytes::{Buf, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::{
    backend::{ErrorResponseBody, Message},
    frontend,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
};

use self::prepared::Prepared;
pub use self::{
    replication::{Change, Consumer, Event},
    startup::Login,
    statement::{Answer, Row, Statement, Value},
};

/// How the statements of a transaction travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Style {
    /// One multi-statement query, with literals inline
    Text,
    /// Unnamed statements with parameters, and a single Sync
    Pipeline,
    /// Named statements from a bounded cache, and a single Sync
    Prepared,
    /// BEGIN, each statement and COMMIT, in round trips of their own
    Stepwise,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Nothing that could commit left this process.
    #[error("never sent: {0}")]
    NeverSent(String),
    /// The server says that nothing committed.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// SQLSTATE 40003 or a lost connection: wholly committed or wholly absent.
    #[error("outcome unknown: {0}")]
    Unknown(String),
}

impl Failure {
    /// The SQLSTATE of a refusal.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Refused(refusal) => Some(&refusal.code),
            Self::NeverSent(_) | Self::Unknown(_) => None,
        }
    }

    /// What this failure means for an open transaction that has not sent its COMMIT.
    pub fn before_commit(self) -> Self {
        match self {
            Self::Unknown(cause) => Self::NeverSent(cause),
            other => other,
        }
    }
}

fn unknown(error: io::Error) -> Failure {
    Failure::Unknown(error.to_string())
}

#[derive(Debug, Default, thiserror::Error)]
#[error("{code} {message}")]
pub struct Refusal {
    pub code: String,
    pub message: String,
    /// What the statements before the failed one answered.
    pub answers: Vec<Answer>,
}

impl Refusal {
    fn parse(body: &ErrorResponseBody) -> io::Result<Self> {
        let mut refusal = Self::default();
        let mut fields = body.fields();
        while let Some(field) = fields.next()? {
            match field.type_() {
                b'C' => refusal.code = String::from_utf8_lossy(field.value_bytes()).into(),
                b'M' => refusal.message = String::from_utf8_lossy(field.value_bytes()).into(),
                _ => {}
            }
        }
        Ok(refusal)
    }
}

/// One session. Dropping a call's future leaves it broken: every later call is never sent.
pub struct Connection<S = TcpStream> {
    stream: S,
    input: BytesMut,
    output: BytesMut,
    prepared: Prepared,
    cancel_key: (i32, i32),
    server_version: String,
    in_transaction: bool,
    broken: bool,
    /// The channel and the payload of each that has come so far.
    pub notifications: Vec<(String, String)>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub fn is_broken(&self) -> bool {
        self.broken
    }

    pub fn in_transaction(&self) -> bool {
        self.in_transaction
    }

    /// Runs the statements as one transaction. In the styles that send it whole they may start with
    /// BEGIN and end with COMMIT, but need not. Afterwards no transaction is open.
    pub async fn transaction(
        &mut self,
        style: Style,
        statements: &[Statement],
    ) -> Result<Vec<Answer>, Failure> {
        let result = match style {
            Style::Stepwise => self.step_through(statements).await,
            _ => self.send(style, statements).await,
        };
        self.roll_back().await;
        result
    }

    /// The same in a style that sends it whole. It frees the statements before it waits, while that is cheap.
    pub async fn hand_over(
        &mut self,
        style: Style,
        statements: Vec<Statement>,
    ) -> Result<Vec<Answer>, Failure> {
        self.write_request(style, &statements).await?;
        let count = statements.len();
        drop(statements);
        let result = self.read_replies(count, &[]).await;
        self.roll_back().await;
        result
    }

    /// Ends the open transaction, if any. Should that fail, the connection counts as broken.
    pub async fn roll_back(&mut self) {
        if self.in_transaction && Box::pin(self.query("ROLLBACK")).await.is_err() {
            self.broken = true;
        }
    }

    /// One simple query, which may hold several statements and leave a transaction open.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Answer>, Failure> {
        self.send(Style::Text, &[Statement::new(sql)]).await
    }

    /// One `COPY ... FROM STDIN`.
    pub async fn copy_in(&mut self, sql: &str, data: &[u8]) -> Result<Vec<Answer>, Failure> {
        self.exchange(Style::Text, &[Statement::new(sql)], data).await
    }

    /// One write and one round trip, which may leave a transaction open.
    pub async fn send(&mut self, style: Style, statements: &[Statement]) -> Result<Vec<Answer>, Failure> {
        self.exchange(style, statements, &[]).await
    }

    async fn exchange(
        &mut self,
        style: Style,
        statements: &[Statement],
        copy_data: &[u8],
    ) -> Result<Vec<Answer>, Failure> {
        self.write_request(style, statements).await?;
        self.read_replies(statements.len(), copy_data).await
    }

    async fn write_request(&mut self, style: Style, statements: &[Statement]) -> Result<(), Failure> {
        if self.broken {
            return Err(Failure::NeverSent("the connection is broken".into()));
        }
        self.broken = true;
        let never_sent = |error: io::Error| Failure::NeverSent(error.to_string());
        // A buffer that was kept would have left the processor's cache by now.
        self.output.reserve(1024);
        self.encode(style, statements).map_err(never_sent)?;
        let sent = self.stream.write(&self.output).await.map_err(never_sent)?;
        self.output.advance(sent);
        self.flush().await.map_err(unknown)?;
        self.output = BytesMut::new();
        Ok(())
    }

    async fn read_replies(&mut self, expected: usize, copy_data: &[u8]) -> Result<Vec<Answer>, Failure> {
        let (answers, refusal) = self.read_until_ready(expected, copy_data).await.map_err(unknown)?;
        self.prepared.forget_unparsed();
        self.broken = false;
        match refusal {
            None => Ok(answers),
            Some(refusal) if refusal.code == "40003" => Err(Failure::Unknown(refusal.to_string())),
            Some(refusal) => Err(Failure::Refused(Refusal { answers, ..refusal })),
        }
    }

    /// Asks for a statement's types without running it, and says only whether they were given.
    pub async fn describe(&mut self, sql: &str) -> Result<(), Failure> {
        self.broken = true;
        let described = async {
            frontend::parse("", sql, None, &mut self.output)?;
            frontend::describe(b'S', "", &mut self.output)?;
            frontend::sync(&mut self.output);
            self.flush().await?;
            self.read_until_ready(0, &[]).await
        };
        let (_, refusal) = described.await.map_err(|error| Failure::NeverSent(error.to_string()))?;
        self.broken = false;
        refusal.map_or(Ok(()), |refusal| Err(Failure::Refused(refusal)))
    }

    /// Waits until one more has come. Unlike the other calls, it may be dropped.
    pub async fn await_notification(&mut self) -> io::Result<()> {
        while !matches!(self.receive().await?, Message::NotificationResponse(_)) {}
        Ok(())
    }

    async fn step_through(&mut self, statements: &[Statement]) -> Result<Vec<Answer>, Failure> {
        self.query("BEGIN").await.map_err(Failure::before_commit)?;
        let mut answers = Vec::with_capacity(statements.len());
        for statement in statements.chunks(1) {
            match self.send(Style::Stepwise, statement).await {
                Ok(answer) => answers.extend(answer),
                Err(Failure::Refused(refusal)) => {
                    return Err(Failure::Refused(Refusal { answers, ..refusal }));
                }
                Err(failure) => return Err(failure.before_commit()),
            }
        }
        match self.query("COMMIT").await {
            Ok(_) => Ok(answers),
            Err(Failure::Refused(refusal)) => Err(Failure::Refused(Refusal { answers, ..refusal })),
            Err(failure) => Err(failure),
        }
    }

    fn encode(&mut self, style: Style, statements: &[Statement]) -> io::Result<()> {
        let output = &mut self.output;
        match style {
            Style::Text => {
                let mut text = String::with_capacity(statements.len() * 160);
                for (index, statement) in statements.iter().enumerate() {
                    text.push_str(if index == 0 { "" } else { "; " });
                    statement.write_inline(&mut text);
                }
                return frontend::query(&text, output);
            }
            Style::Pipeline | Style::Stepwise => {
                for statement in statements {
                    frontend::parse("", &statement.sql, None, output)?;
                    statement.bind("", output)?;
                    frontend::describe(b'P', "", output)?;
                    frontend::execute("", 0, output)?;
                }
            }
            Style::Prepared => {
                self.prepared.make_room(statements.len(), output)?;
                for statement in statements {
                    let name = self.prepared.name(&statement.sql, output)?;
                    statement.bind(name, output)?;
                    frontend::execute("", 0, output)?;
                }
            }
        }
        frontend::sync(output);
        Ok(())
    }

    /// An error counts only once the server is ready again. One that ends the connection may have
    /// come after the commit.
    async fn read_until_ready(
        &mut self,
        expected: usize,
        copy_data: &[u8],
    ) -> io::Result<(Vec<Answer>, Option<Refusal>)> {
        let mut answers = Vec::with_capacity(expected);
        let mut rows = Vec::new();
        let mut refusal = None;
        loop {
            match self.receive().await? {
                Message::DataRow(body) => rows.push(Row::new(body)),
                Message::CommandComplete(body) => {
                    answers.push(Answer { tag: body.tag()?.into(), rows: std::mem::take(&mut rows) })
                }
                Message::CopyInResponse(_) => self.send_copy_data(copy_data).await?,
                Message::ParseComplete => self.prepared.parsed(),
                Message::ErrorResponse(body) => refusal = Some(Refusal::parse(&body)?),
                Message::ReadyForQuery(body) => {
                    self.in_transaction = body.status() != b'I';
                    return Ok((answers, refusal));
                }
                _ => {}
            }
        }
    }

    async fn send_copy_data(&mut self, data: &[u8]) -> io::Result<()> {
        for piece in data.chunks(64 << 10) {
            frontend::CopyData::new(piece)?.write(&mut self.output);
            self.flush().await?;
        }
        frontend::copy_done(&mut self.output);
        self.flush().await
    }

    async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(&mut self.output).await?;
        self.stream.flush().await
    }

    async fn receive(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                if let Message::NotificationResponse(body) = &message {
                    self.notifications.push((body.channel()?.into(), body.message()?.into()));
                }
                return Ok(message);
            }
            if self.input.is_empty() {
                self.input = BytesMut::new();
            }
            // Its buffer is made only when the bytes have come, of memory that the last reply has just freed.
            let read = poll_fn(|context| {
                let mut room = [MaybeUninit::uninit(); 8 << 10];
                let mut room = ReadBuf::uninit(&mut room);
                ready!(Pin::new(&mut self.stream).poll_read(context, &mut room))?;
                self.input.extend_from_slice(room.filled());
                Poll::Ready(io::Result::Ok(room.filled().len()))
            });
            if read.await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the server closed the connection"));
            }
        }
    }
}
