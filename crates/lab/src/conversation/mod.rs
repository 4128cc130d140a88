//! Generated conversations on one connection, and a model of what may be said in them.
//!
//! A session runs ahead of its statements' answers and goes back when one fails, which must never
//! show. The [model](check) does neither: it takes one message at a time, as PostgreSQL does, and
//! PostgreSQL itself is held to it. A conversation ends by reading its tables, so a row that is lost or
//! stored twice is a reply that the model does not allow.

mod generate;
mod model;
pub mod notation;

use std::{fmt, io};

pub use model::check;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The tables that conversations share. Each keeps to the rows that have its number.
pub fn set_up() -> String {
    let one = |database| {
        format!(
            "CREATE SCHEMA m{database}; CREATE TABLE m{database}.parents (id int PRIMARY KEY); \
             CREATE TABLE m{database}.t (conversation int, n int, key int, UNIQUE (conversation, key), \
             parent int REFERENCES m{database}.parents DEFERRABLE INITIALLY DEFERRED)"
        )
    };
    format!("{}; {}", one(1), one(2))
}

/// `m1` or `m2`.
type Database = u8;
/// Of a savepoint, statement or portal. 0 is the unnamed one.
type Name = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Row {
    n: u32,
    /// Unique in its table. Without one, nothing stops the row from being stored twice.
    key: Option<u8>,
    /// It breaks a deferred foreign key, so its transaction fails only when it commits.
    dangles: bool,
}

/// A statement with no database goes by the search path.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sql {
    Begin {
        read_only: bool,
    },
    End {
        commits: bool,
        chains: bool,
    },
    Savepoint(Name),
    Release(Name),
    RollbackTo(Name),
    SetReadOnly(bool),
    SetPath {
        database: Database,
        local: bool,
    },
    ShowPath,
    /// A setting that the server reports whenever it changes.
    SetApplication(u8),
    Deallocate(Name),
    Insert(Option<Database>, Row),
    Copy(Option<Database>, Row),
    Select(Option<Database>),
    /// Divides by zero, in a database or without one.
    Fail(Option<Database>),
}

#[derive(Clone, Debug, PartialEq)]
enum Message {
    Query(Vec<Sql>),
    Parse(Name, Sql),
    Bind {
        portal: Name,
        statement: Name,
    },
    DescribePortal(Name),
    DescribeStatement(Name),
    /// A limit of 0 is none.
    Execute {
        portal: Name,
        limit: usize,
    },
    ClosePortal(Name),
    CloseStatement(Name),
    Flush,
    Sync,
}

/// What a client sends. It begins in `m1`, and leaves no transaction open unless it is cut short.
#[derive(Clone)]
pub struct Conversation {
    /// Must be new to the tables.
    pub number: u32,
    messages: Vec<Message>,
    /// The client pauses before these messages on the wire, long enough for the server to catch up.
    pauses: Vec<usize>,
    /// What else was on its way when the client hung up, if it does. Nothing in it asks for a reply.
    last_bytes: Option<Vec<u8>>,
}

impl Conversation {
    /// Reads all that it may have stored.
    const AUDIT: [Sql; 2] = [Sql::Select(Some(1)), Sql::Select(Some(2))];

    fn text(&self, sql: Sql) -> String {
        let table = |database: Option<Database>| database.map_or("t".into(), |it| format!("m{it}.t"));
        match sql {
            Sql::Begin { read_only } => format!("BEGIN{}", if read_only { " READ ONLY" } else { "" }),
            Sql::End { commits, chains } => {
                format!(
                    "{}{}",
                    if commits { "COMMIT" } else { "ROLLBACK" },
                    if chains { " AND CHAIN" } else { "" }
                )
            }
            Sql::Savepoint(name) => format!("SAVEPOINT s{name}"),
            Sql::Release(name) => format!("RELEASE s{name}"),
            Sql::RollbackTo(name) => format!("ROLLBACK TO s{name}"),
            Sql::SetReadOnly(on) => format!("SET TRANSACTION READ {}", if on { "ONLY" } else { "WRITE" }),
            Sql::SetPath { database, local } => {
                format!("SET {}search_path = m{database}", if local { "LOCAL " } else { "" })
            }
            Sql::ShowPath => "SHOW search_path".into(),
            Sql::SetApplication(name) => format!("SET application_name = a{name}"),
            Sql::Deallocate(name) => format!("DEALLOCATE p{name}"),
            Sql::Insert(database, row) => {
                format!("INSERT INTO {} VALUES ({})", table(database), self.fields(row))
            }
            Sql::Copy(database, _) => {
                format!("COPY {} FROM STDIN (FORMAT csv, NULL 'NULL')", table(database))
            }
            Sql::Select(database) => {
                format!("SELECT n FROM {} WHERE conversation = {} ORDER BY n", table(database), self.number)
            }
            // PostgreSQL would work out a constant at Bind.
            Sql::Fail(None) => "SELECT 1 / (random() * 0)::int AS n".into(),
            Sql::Fail(database) => {
                format!("SELECT 1 / count(*)::int AS n FROM {} WHERE conversation = -1", table(database))
            }
        }
    }

    fn fields(&self, Row { n, key, dangles }: Row) -> String {
        let key = key.map_or("NULL".into(), |key| key.to_string());
        format!("{},{n},{key},{}", self.number, if dangles { "1" } else { "NULL" })
    }

    /// In the [`notation`].
    fn written(&self, message: &Message) -> Vec<String> {
        let named = |kind, name| if name == 0 { "-".into() } else { format!("{kind}{name}") };
        let (statement, portal) = (|name| named('p', name), |name| named('c', name));
        let mut written = vec![match *message {
            Message::Query(ref statements) => {
                format!("Q {}", Vec::from_iter(statements.iter().map(|&sql| self.text(sql))).join("; "))
            }
            Message::Parse(name, sql) => format!("P {} {}", statement(name), self.text(sql)),
            Message::Bind { portal: name, statement: of } => format!("B {} {}", portal(name), statement(of)),
            Message::DescribePortal(name) => format!("DP {}", portal(name)),
            Message::DescribeStatement(name) => format!("DS {}", statement(name)),
            Message::Execute { portal: name, limit } => format!("E {} {limit}", portal(name)),
            Message::ClosePortal(name) => format!("CP {}", portal(name)),
            Message::CloseStatement(name) => format!("CS {}", statement(name)),
            Message::Flush => "H".into(),
            Message::Sync => "S".into(),
        }];
        if let Message::Query(statements) = message
            && let Some(&Sql::Copy(_, row)) = statements.last()
        {
            written.extend([format!("d {}⏎", self.fields(row)), "c".into()]);
        }
        written
    }

    /// What is sent between pauses.
    fn bursts(&self) -> Vec<String> {
        let written: Vec<_> = self.messages.iter().flat_map(|message| self.written(message)).collect();
        let mut bursts = vec![written[0].clone()];
        for (index, message) in written.iter().enumerate().skip(1) {
            match bursts.last_mut().filter(|_| !self.pauses.contains(&index)) {
                Some(burst) => *burst += &format!(" | {message}"),
                None => bursts.push(message.clone()),
            }
        }
        bursts
    }

    async fn send<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        line: &mut Line<S>,
        pause: impl AsyncFn(),
    ) -> io::Result<()> {
        for (index, burst) in self.bursts().iter().enumerate() {
            if index > 0 {
                pause().await;
            }
            line.send(burst).await?;
        }
        Ok(())
    }

    /// Sends it all without waiting for a reply, and then takes the replies.
    pub async fn hold<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        line: &mut Line<S>,
        pause: impl AsyncFn(),
    ) -> io::Result<Vec<String>> {
        self.send(line, pause).await?;
        // No other message is answered as an empty query is.
        let mut replies = line.read_through("I").await?;
        replies.extend(line.read_through("Z").await?);
        Ok(replies)
    }

    /// The same conversation, lost in the middle of each of its messages in turn.
    pub fn cuts(&self) -> impl Iterator<Item = Self> {
        (1..self.messages.len()).filter_map(|lost| {
            let asks =
                |message: &Message| matches!(message, Message::Query(_) | Message::Sync | Message::Flush);
            let (whole, rest) =
                self.messages[..lost].split_at(self.messages[..lost].iter().rposition(asks)? + 1);
            let rest = rest.iter().flat_map(|message| self.written(message));
            let written = Vec::from_iter(rest.chain(self.written(&self.messages[lost]).drain(..1)));
            let mut last_bytes = notation::encode(&written.join(" | "));
            last_bytes.pop();
            Some(Self { messages: whole.into(), last_bytes: Some(last_bytes), ..self.clone() })
        })
    }

    /// Sends one of [`Conversation::cuts`] and hangs up. Only the client's half of the connection is closed,
    /// so that what the server goes on to do can be overheard. The audit needs another connection.
    pub async fn hang_up<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        mut line: Line<S>,
        pause: impl AsyncFn(),
    ) -> io::Result<Vec<String>> {
        self.send(&mut line, pause).await?;
        line.stream.write_all(self.last_bytes.as_deref().unwrap_or_default()).await?;
        line.stream.shutdown().await?;
        let mut replies = Vec::new();
        while let Ok(next) = line.read_through("").await {
            replies.extend(next);
        }
        Ok(replies)
    }

    /// The replies that [`check`] wants after those of [`Conversation::hold`].
    pub async fn audit<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        line: &mut Line<S>,
    ) -> io::Result<Vec<String>> {
        line.ask(&self.written(&Message::Query(Self::AUDIT.into()))[0]).await
    }
}

impl fmt::Display for Conversation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.bursts().iter().try_for_each(|burst| writeln!(f, "> {burst}"))
    }
}

/// A connection that speaks the [`notation`]. It needs no runtime.
pub struct Line<S> {
    stream: S,
    /// The message that cancels what it is running, when sent on a connection of its own.
    pub cancel_request: Vec<u8>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Line<S> {
    pub async fn open(stream: S) -> io::Result<Self> {
        Self::open_with(stream, &["user", "postgres", "options", "-c search_path=m1"]).await
    }

    /// `parameters` has each name and then its value.
    pub async fn open_with(stream: S, parameters: &[&str]) -> io::Result<Self> {
        let mut line = Self { stream, cancel_request: Vec::new() };
        line.stream.write_all(&notation::startup(parameters)).await?;
        line.read_through("Z").await?;
        Ok(line)
    }

    /// One request, and its replies.
    pub async fn ask(&mut self, request: &str) -> io::Result<Vec<String>> {
        self.send(request).await?;
        self.read_through("Z").await
    }

    pub async fn send(&mut self, requests: &str) -> io::Result<()> {
        self.stream.write_all(&notation::encode(requests)).await
    }

    /// The replies up to the next that has this tag.
    pub async fn read_through(&mut self, last_tag: &str) -> io::Result<Vec<String>> {
        let mut replies = Vec::new();
        while !replies.last().is_some_and(|reply: &String| reply.starts_with(last_tag)) {
            let (tag, length) = (self.stream.read_u8().await?, self.stream.read_u32().await?);
            let mut body = vec![0; length as usize - 4];
            self.stream.read_exact(&mut body).await?;
            if tag == b'K' {
                self.cancel_request =
                    [&16_u32.to_be_bytes()[..], &80_877_102_u32.to_be_bytes(), &body].concat();
            }
            replies.push(notation::show(tag, &body));
        }
        Ok(replies)
    }
}
