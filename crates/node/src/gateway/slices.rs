//! Sending a definition that lets writers go on, as a series of [slices](sql::Slice).

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use front::{Backend, Cancel, Routed, Transaction};
use futures::{StreamExt, stream::FuturesOrdered};
use host::Host;
use sql::{Answer, Headway, Piece, Slice, Statement};
use values::{SqlError, SqlState};

use crate::rpc::{
    plan::Results,
    refusal::{Cause, Refusal},
};

/// With the pause between them, these outlast a takeover.
const ATTEMPTS: usize = 120;
const PAUSE: Duration = Duration::from_millis(500);
/// Each load waits for two round trips of the bucket, so several are under way. They come one by one, and leave the
/// database's lock to its writers for most of the time.
const LOADS_AT_ONCE: usize = 4;
const LOAD_EVERY: Duration = Duration::from_millis(40);
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Migration tools hold an advisory lock, which every commit checks.
pub fn go_in_slices(statements: &[Routed]) -> bool {
    matches!(statements, [first, rest @ ..]
        if first.statement.lets_writers_go_on() && rest.iter().all(|it| it.statement.is_for_locks()))
}

pub trait Committer: Backend + Sync + Sized {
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

struct Job<'a, C> {
    client: &'a C,
    definition: &'a Routed,
    cancel: &'a Cancel,
}

pub async fn define_in_slices(
    client: &impl Committer,
    statements: Vec<Routed>,
    cancel: &Cancel,
) -> Result<Results, Refusal> {
    let job = Job { client, definition: &statements[0], cancel };
    let begun = job.send(vec![job.slice(Slice::Begin { process: job.definition.terms.process })]).await?;
    let must_load = match headway(&begun) {
        Ok(Headway::Done | Headway::Small) => return job.send(statements.clone()).await,
        Ok(headway) => headway == Headway::Unfinished,
        Err(_) => return Ok(begun),
    };
    let (checked, (_goes_on, ended)) = (Arc::<AtomicU64>::default(), tokio::sync::oneshot::channel::<()>());
    client.host().spawn(look_after(client.detached(), job.definition.clone(), checked.clone(), ended));
    if must_load {
        job.on_snapshots(|snapshot| job.load(snapshot)).await?;
    }
    job.repeat(Slice::CatchUp).await?;
    job.on_snapshots(|snapshot| job.check(snapshot, &checked)).await?;
    // Whether a lost last slice has committed shows when it is sent again. If that fails, the doubt stays.
    let (mut doubt, mut caught_up) = (None, None);
    loop {
        let finish = async {
            if doubt.is_none() {
                caught_up = job.repeat(Slice::CatchUp).await?;
            }
            let mut last = job.slice(Slice::Finish);
            if doubt.is_some()
                && let Some(answer) = &caught_up
            {
                last.statement.expect_name(answer);
            }
            job.send([&[last], &statements[1..]].concat()).await
        };
        match finish.await {
            Ok(finished) if headway(&finished) == Ok(Headway::Unfinished) => {}
            Ok(finished) if finished.error.is_none() => return Ok(finished),
            Err(lost @ Refusal::Unknown(..)) if doubt.is_none() => doubt = Some(lost),
            failed => return doubt.map_or(failed, Err),
        }
    }
}

/// Keeps a job from lapsing until it has ended, and then clears away whatever is left of it.
async fn look_after(
    client: impl Committer,
    definition: Routed,
    checked: Arc<AtomicU64>,
    mut ended: impl Future + Unpin,
) {
    let job = Job { client: &client, definition: &definition, cancel: &Cancel::default() };
    while client.host().timeout(REPORT_EVERY, &mut ended).await.is_none() {
        client
            .commit(vec![job.slice(Slice::Report { checked: checked.load(Relaxed) })], job.cancel)
            .await
            .ok();
    }
    job.repeat(Slice::Abandon).await.ok();
}

impl<C: Committer> Job<'_, C> {
    fn slice(&self, slice: Slice) -> Routed {
        let mut routed = self.definition.clone();
        routed.statement.piece = Piece::Slice(slice);
        routed.statement.now = self.client.now().unwrap_or(routed.statement.now);
        // These take as long as the table is large. The session holds the whole to any limit that somebody chose.
        routed.statement.timeout.take_if(|_| matches!(slice, Slice::Sort { .. } | Slice::Check));
        routed
    }

    /// Gives the last answer.
    async fn repeat(&self, slice: Slice) -> Result<Option<Answer>, Refusal> {
        loop {
            let mut sent = self.send(vec![self.slice(slice)]).await?;
            if headway(&sent)? != Headway::Unfinished {
                return Ok(sent.answers.pop());
            }
        }
    }

    async fn send(&self, statements: Vec<Routed>) -> Result<Results, Refusal> {
        let (mut is_first, is_seen) = match statements[0].statement.piece {
            Piece::Slice(slice) => (matches!(slice, Slice::Begin { .. }), slice == Slice::Finish),
            _ => (true, true),
        };
        for _ in 0..ATTEMPTS {
            self.cancel.get().cloned().map_or(Ok(()), Err)?;
            match self.client.commit(statements.clone(), self.cancel).await {
                Err(Refusal::Retry(cause, _)) if !is_first && cause != Cause::Outlived => {}
                Err(Refusal::Unknown(..)) if !is_seen => is_first = false,
                sent => return sent,
            }
            self.client.host().timeout(PAUSE, self.cancel.wait()).await;
        }
        Err(Cause::Unreachable.into())
    }

    /// Does `work` in a transaction that is never committed, and in another if that one is lost.
    async fn on_snapshots<F>(&self, work: impl Fn(C::Transaction) -> F) -> Result<(), Refusal>
    where
        F: Future<Output = Result<(), SqlError>>,
    {
        for _ in 0..ATTEMPTS {
            let mut snapshot = self.client.detached().begin();
            // Its version must have settled before hours of work are built on it.
            let probe = Routed { statement: Statement::probe(), ..self.definition.clone() };
            let done = match self.run_on(&mut snapshot, probe).await {
                Ok(_) => work(snapshot).await,
                Err(error) => Err(error),
            };
            if done
                .as_ref()
                .err()
                .is_none_or(|error| error.state != SqlState::RETRY || !front::may_pass(error))
            {
                return Ok(done?);
            }
            // This fails if the job itself is over.
            headway(&self.send(vec![self.slice(Slice::Report { checked: 0 })]).await?)?;
            self.client.host().timeout(PAUSE, self.cancel.wait()).await;
        }
        Err(Cause::Unreachable.into())
    }

    async fn run_on(&self, snapshot: &mut C::Transaction, statement: Routed) -> Result<Answer, SqlError> {
        self.cancel.get().cloned().map_or(Ok(()), Err)?;
        let mut outcome = snapshot.run(vec![statement], false, self.cancel).await;
        outcome.answers.pop().ok_or_else(|| outcome.error.unwrap_or(Refusal::from(Cause::Lost).into_error()))
    }

    async fn load(&self, mut snapshot: C::Transaction) -> Result<(), SqlError> {
        let mut next = Some(self.run_on(&mut snapshot, self.slice(Slice::Sort { window: 0 })).await?);
        let (mut loads, mut settled) = (FuturesOrdered::new(), None);
        while next.is_some() || !loads.is_empty() {
            let Some(batch) = next.take_if(|_| loads.len() < LOADS_AT_ONCE) else {
                settled = loads.next().await.transpose()?;
                continue;
            };
            let (mut load, window) = (self.slice(Slice::Load), batch.window.clone().filter(|it| it.has_more));
            load.statement.load(&batch, settled.as_ref());
            loads.push_back(self.begin_loading(load, batch));
            if let Some(window) = window {
                let following = snapshot.window(window.query, window.number + 1, self.cancel);
                next = Some(futures::join!(following, self.client.host().sleep(LOAD_EVERY)).0?);
            }
        }
        Ok(())
    }

    /// It goes on without being awaited. Gives the batch back once it has been loaded.
    fn begin_loading(
        &self,
        load: Routed,
        batch: Answer,
    ) -> impl Future<Output = Result<Answer, SqlError>> + use<C> {
        let (client, cancel, (done, loaded)) =
            (self.client.detached(), self.cancel.clone(), tokio::sync::oneshot::channel());
        self.client.host().spawn(async move {
            let _ = done.send(
                Job { client: &client, definition: &load, cancel: &cancel }.send(vec![load.clone()]).await,
            );
        });
        async {
            let sent = loaded.await.unwrap_or(Err(Cause::Lost.into()));
            headway(&sent.map_err(Refusal::into_error)?).map(|_| batch)
        }
    }

    async fn check(&self, mut snapshot: C::Transaction, checked: &AtomicU64) -> Result<(), SqlError> {
        checked.store(0, Relaxed);
        while Headway::of(&self.run_on(&mut snapshot, self.slice(Slice::Check)).await?) == Headway::Unfinished
        {
            checked.fetch_add(Slice::CHECKED_ROWS, Relaxed);
        }
        Ok(())
    }
}

fn headway(sent: &Results) -> Result<Headway, SqlError> {
    sent.error.clone().map_or(Ok(sent.answers.first().map_or(Headway::Done, Headway::of)), Err)
}
