//! Sends statements as one transaction, which commits only if each has met its row.
//!
//! One that is sent whole takes a single round trip, but its statements must check themselves, and a node holds all of them and
//! their answers at once. So a large one goes in pieces, and we check its counts before we send COMMIT.

use tokio_postgres::SimpleQueryMessage;

use crate::client::{Error, Session};

/// The cluster takes 250,000 statements and 64 MiB in a query.
const WHOLE: Size = Size { statements: 200_000, bytes: 24 << 20 };
const PIECE: Size = Size { statements: 10_000, bytes: 4 << 20 };
const MISSED: &str = "no row in ";

struct Size {
    statements: usize,
    bytes: usize,
}

pub struct Statement {
    /// With its semicolon.
    pub sql: String,
    /// Whether it must count exactly one row.
    hits_one: bool,
}

impl Statement {
    pub fn new(sql: impl Into<String>, hits_one: bool) -> Self {
        Self { sql: sql.into(), hits_one }
    }

    /// If it misses its row, it fails with an error that has its place.
    fn write_checked(&self, query: &mut String, place: usize) {
        let Some(sql) = self.sql.strip_suffix(';').filter(|_| self.hits_one) else {
            return query.push_str(&self.sql);
        };
        let returning = if sql.starts_with("SELECT") { "" } else { " RETURNING 1" };
        *query += &format!(
            "WITH hit AS ({sql}{returning}) SELECT ('{MISSED}{place} ' || count(*))::int FROM hit HAVING count(*) <> 1;"
        );
    }
}

pub struct Transaction<'s> {
    /// From BEGIN on.
    pub opening: String,
    pub statements: Vec<&'s Statement>,
    /// Whether it can be made smaller if a node has no room for it.
    pub is_divisible: bool,
}

impl Transaction<'_> {
    /// If a statement misses its row, it gives that one's place, and nothing has committed.
    pub async fn commit(&self, session: &mut Session<'_>) -> Result<Option<usize>, Error> {
        match count_within(&self.statements, if self.is_divisible { WHOLE } else { PIECE }) {
            all if all == self.statements.len() => self.commit_whole(session).await,
            _ => self.commit_in_pieces(session).await,
        }
    }

    async fn commit_whole(&self, session: &mut Session<'_>) -> Result<Option<usize>, Error> {
        let mut query = self.opening.clone();
        self.statements.iter().enumerate().for_each(|(place, it)| it.write_checked(&mut query, place));
        let Err(error) = session.in_turn(&[&(query + "COMMIT")]).await else { return Ok(None) };
        let message = error.to_string();
        let place = || message.split_once(&format!("integer: \"{MISSED}"))?.1.split(' ').next()?.parse().ok();
        place().map(Some).ok_or(error)
    }

    async fn commit_in_pieces(&self, session: &mut Session<'_>) -> Result<Option<usize>, Error> {
        let (mut queries, mut rest) = (vec![self.opening.clone()], &self.statements[..]);
        while !rest.is_empty() {
            let piece;
            (piece, rest) = rest.split_at(count_within(rest, PIECE).max(1));
            queries.push(piece.iter().map(|it| &*it.sql).collect());
        }
        let queries = Vec::from_iter(queries.iter().map(String::as_str));
        let end = |answers: &[_]| Some(if self.missed(answers).is_some() { "ROLLBACK" } else { "COMMIT" });
        Ok(self.missed(&session.in_turn_and_then(&queries, end).await?))
    }

    fn missed(&self, answers: &[SimpleQueryMessage]) -> Option<usize> {
        let mut counts = answers.iter().filter_map(|answer| match answer {
            SimpleQueryMessage::CommandComplete(count) => Some(*count),
            _ => None,
        });
        self.statements.iter().rposition(|it| counts.next_back() != Some(1) && it.hits_one)
    }
}

/// How many of the first statements fit.
fn count_within(statements: &[&Statement], size: Size) -> usize {
    let mut bytes = 0;
    let fitting = statements.iter().take(size.statements).take_while(|it| {
        bytes += it.sql.len();
        bytes <= size.bytes
    });
    fitting.count()
}
