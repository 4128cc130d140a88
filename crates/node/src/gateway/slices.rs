//! Sending a definition that lets writers go on, as a series of [slices](sql::Slice).

use std::time::Duration;

use front::{Cancel, Routed};
use host::Host;
use sql::{Headway, Piece, Slice};

use crate::rpc::{
    plan::Results,
    refusal::{Cause, Refusal},
};

/// With the pause between them, these outlast a takeover.
const ATTEMPTS: usize = 120;
const PAUSE: Duration = Duration::from_millis(500);

/// Migration tools hold an advisory lock, which every commit checks.
pub fn go_in_slices(statements: &[Routed]) -> bool {
    matches!(statements, [first, rest @ ..]
        if first.statement.lets_writers_go_on() && rest.iter().all(|it| it.statement.is_for_locks()))
}

pub trait Committer: Send + Sync + Sized + 'static {
    fn host(&self) -> &Host;

    /// One that outlasts the client's request.
    fn detached(&self) -> Self;

    /// As one transaction.
    fn commit(
        &self,
        statements: Vec<Routed>,
        cancel: &Cancel,
    ) -> impl Future<Output = Result<Results, Refusal>> + Send;
}

pub async fn define_in_slices(
    client: &impl Committer,
    statements: Vec<Routed>,
    cancel: &Cancel,
) -> Result<Results, Refusal> {
    let mut slice = Slice::Begin;
    let sent = loop {
        let sent = send_slice(client, &statements, Some(slice), cancel).await;
        slice = match headway(&sent) {
            Some(Headway::Unfinished) => Slice::Continue,
            Some(Headway::Ready) => Slice::Finish,
            Some(Headway::Done) if slice == Slice::Finish => return sent,
            Some(Headway::Done | Headway::Small) => {
                break send_slice(client, &statements, None, cancel).await;
            }
            None => break sent,
        };
    };
    if slice != Slice::Begin {
        client.host().spawn(abandon(client.detached(), statements));
    }
    sent
}

async fn abandon(client: impl Committer, statements: Vec<Routed>) {
    let never = Cancel::default();
    while headway(&send_slice(&client, &statements, Some(Slice::Abandon), &never).await)
        == Some(Headway::Unfinished)
    {}
}

/// With no `slice`, it is the whole definition.
async fn send_slice(
    client: &impl Committer,
    statements: &[Routed],
    slice: Option<Slice>,
    cancel: &Cancel,
) -> Result<Results, Refusal> {
    let (host, is_seen) = (client.host(), matches!(slice, None | Some(Slice::Finish)));
    let mut statements = statements[..if is_seen { statements.len() } else { 1 }].to_vec();
    if let (Some(slice), statement) = (slice, &mut statements[0].statement) {
        (statement.piece, statement.now) = (Piece::Slice(slice), host.wall_micros());
    }
    for _ in 0..ATTEMPTS {
        cancel.get().cloned().map_or(Ok(()), Err)?;
        match client.commit(statements.clone(), cancel).await {
            Err(Refusal::Retry(..)) if !matches!(slice, None | Some(Slice::Begin)) => {}
            Err(Refusal::Unknown(..)) if !is_seen => {}
            sent => return sent,
        }
        host.timeout(PAUSE, cancel.wait()).await;
    }
    Err(Cause::Unreachable.into())
}

/// `None` if it has failed.
fn headway(sent: &Result<Results, Refusal>) -> Option<Headway> {
    sent.as_ref().ok().filter(|results| results.error.is_none())?.answers.first().map(Headway::of)
}
