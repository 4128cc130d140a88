//! What the front costs for one payment in each client style, with no sockets and a backend that
//! answers at once, and what the scanner costs next to a full parser.
//!
//!     cargo run --release -p front --example session_cost

use std::{
    hint::black_box,
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Instant,
};

use bytes::BytesMut;
use front::{Backend, Cancel, Config, Ending, Front, Outcome, Routed, Transaction};
use host::Host;
use postgres_protocol::{IsNull, message::frontend};
use sql::{Answer, Command, Description, scan::Scanner};
use sqlparser::{dialect::PostgreSqlDialect, parser::Parser};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use values::SqlError;

const ROUNDS: u32 = 100_000;
const PAYMENT: [(&str, &[&str]); 6] = [
    ("BEGIN", &[]),
    (
        "INSERT INTO m00017.payments (key, invoice, cents) VALUES ($1, $2, $3)",
        &["'pay-9f2c41d0'", "7", "1999"],
    ),
    ("UPDATE m00017.invoices SET paid = true WHERE id = $1", &["7"]),
    ("UPDATE m00017.balances SET cents = cents - $1 WHERE account = $2", &["1999", "1"]),
    ("UPDATE m00042.balances SET cents = cents + $1 WHERE account = $2", &["1999", "1"]),
    ("COMMIT", &[]),
];

/// Sends its greeting, and then the same request again and again, each time once it is answered.
struct Repeating {
    greeting: Option<BytesMut>,
    request: BytesMut,
    left: u32,
    is_waiting: bool,
}

impl AsyncRead for Repeating {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(mut greeting) = self.greeting.take() {
            into.put_slice(&greeting.split_to(greeting.len().min(into.remaining())));
            self.greeting = Some(greeting).filter(|rest| !rest.is_empty());
        } else if self.is_waiting {
            // The task that reads is the one that writes, so it needs no waking.
            return Poll::Pending;
        } else if self.left > 0 {
            (self.left, self.is_waiting) = (self.left - 1, true);
            into.put_slice(&self.request);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Repeating {
    fn poll_write(mut self: Pin<&mut Self>, _: &mut Context<'_>, replies: &[u8]) -> Poll<io::Result<usize>> {
        self.is_waiting = false;
        Poll::Ready(Ok(replies.len()))
    }
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// Every statement changes one row. Only whole transactions are expected.
#[derive(Clone)]
struct Agreeable;

impl Backend for Agreeable {
    type Transaction = Self;
    /// Whether it has waited, as a real one does.
    type Flight = bool;

    async fn launch(
        &mut self,
        statements: Vec<Routed>,
        _: Option<std::time::Duration>,
        _: Option<front::Direct<'_>>,
    ) -> Option<bool> {
        assert_eq!(statements.len(), 4);
        Some(false)
    }
    fn poll_flight(
        &mut self,
        has_waited: &mut bool,
        context: &mut std::task::Context,
    ) -> Poll<Option<Outcome>> {
        if std::mem::replace(has_waited, true) {
            let answers = vec![Answer::counted(Command::Update, 1); 4];
            return Poll::Ready(Some(Outcome { answers, ..Outcome::default() }));
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
    async fn resume(&mut self, mut flight: bool, _: Vec<Routed>, _: &Cancel) -> Outcome {
        std::future::poll_fn(|context| self.poll_flight(&mut flight, context)).await.unwrap_or_default()
    }
    async fn whole(&mut self, statements: Vec<Routed>, ending: Ending, cancel: &Cancel) -> Outcome {
        assert_eq!((statements.len(), ending), (4, Ending::Commit));
        self.resume(false, statements, cancel).await
    }
    fn begin(&mut self) -> Self {
        unreachable!()
    }
    async fn describe(&mut self, _: Routed, _: bool, _: &Cancel) -> Result<Description, SqlError> {
        Ok(Description::new(Vec::new(), None))
    }
    async fn exists(&mut self, _: &str) -> Result<bool, SqlError> {
        unreachable!()
    }
}

impl Transaction for Agreeable {
    async fn run(&mut self, _: Vec<Routed>, _: bool, _: &Cancel) -> Outcome {
        unreachable!()
    }
    async fn describe(&mut self, _: Routed, _: &Cancel) -> Result<Description, SqlError> {
        unreachable!()
    }
    async fn databases(
        &mut self,
        _: Option<Vec<std::sync::Arc<str>>>,
        _: &std::sync::Arc<str>,
        _: &Cancel,
    ) -> Result<Vec<String>, SqlError> {
        unreachable!()
    }
    async fn window(&mut self, _: u64, _: u32, _: &Cancel) -> Result<sql::Answer, SqlError> {
        unreachable!()
    }
    fn savepoint(&mut self, _: Option<u32>) -> u32 {
        unreachable!()
    }
    fn rollback_to(&mut self, _: u32) {}
    async fn commit(&mut self, _: Vec<Routed>, _: &Cancel) -> Outcome {
        unreachable!()
    }
}

fn inline(statement: &str, values: &[&str]) -> String {
    values
        .iter()
        .zip(1..)
        .fold(statement.into(), |text, (value, number)| text.replace(&format!("${number}"), value))
}

fn execute(name: &str, values: &[&str], request: &mut BytesMut) -> io::Result<()> {
    let write = |value: &&str, buffer: &mut BytesMut| {
        buffer.extend(value.as_bytes());
        Ok(IsNull::No)
    };
    assert!(frontend::bind("", name, [], values, write, [], request).is_ok());
    frontend::execute("", 0, request)
}

/// The best of five runs, in microseconds a round.
async fn time(mut rounds: impl AsyncFnMut()) -> f64 {
    let mut best = f64::MAX;
    for _ in 0..5 {
        let started = Instant::now();
        rounds().await;
        best = best.min(started.elapsed().as_secs_f64() * 1e6 / f64::from(ROUNDS));
    }
    best
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let [mut greeting, mut simple, mut unnamed, mut prepared, mut synced] = [(); 5].map(|()| BytesMut::new());
    frontend::startup_message([("user", "postgres")], &mut greeting)?;
    let texts = PAYMENT.map(|(statement, values)| inline(statement, values));
    frontend::query(&texts.join("; "), &mut simple)?;
    for (number, (statement, values)) in PAYMENT.into_iter().enumerate() {
        let name = format!("s{number}");
        frontend::parse(&name, statement, [], &mut greeting)?;
        frontend::parse("", statement, [], &mut unnamed)?;
        execute("", values, &mut unnamed)?;
        execute(&name, values, &mut prepared)?;
        execute(&name, values, &mut synced)?;
        frontend::sync(&mut synced);
    }
    [&mut unnamed, &mut prepared].into_iter().for_each(frontend::sync);

    let front = Front::new(Host::real(), Config::default());
    let styles = [
        ("one query", simple),
        ("unnamed", unnamed),
        ("prepared", prepared),
        ("prepared, six Syncs", synced),
    ];
    for (style, request) in styles {
        let cost = time(async || {
            let client = Repeating {
                greeting: Some(greeting.clone()),
                request: request.clone(),
                left: ROUNDS,
                is_waiting: false,
            };
            front.serve(client, Agreeable).await;
        });
        println!("{style:20} {:6.2} µs a transaction", cost.await);
    }

    let (text, mut scanner, mut scanned) = (texts[1..5].join("; "), Scanner::default(), Vec::new());
    let scanning = time(async || {
        for _ in 0..ROUNDS {
            scanner.scan(black_box(&text), 0, &mut scanned).expect("it is SQL");
            scanned.clear();
        }
    });
    println!("{:20} {:6.2} µs a statement", "scanner", scanning.await / 4.0);
    let parsing = time(async || {
        (0..ROUNDS).for_each(|_| drop(black_box(Parser::parse_sql(&PostgreSqlDialect {}, &text))));
    });
    println!("{:20} {:6.2} µs a statement", "sqlparser", parsing.await / 4.0);
    Ok(())
}
