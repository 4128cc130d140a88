//! Statements that read no database, such as a pool's `SELECT 1`. They run right here on an empty
//! image, and cost no bucket round trip.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use pages::Image;
use sql::{ALWAYS_THERE, Description, Run, RunOptions, Statement, Stop};
use values::{Result, SqlError, SqlState};

use super::{Session, fairness::TURN, pending::Reply};
use crate::Backend;

/// About a fifth of a millisecond. What takes longer starts again on a thread of its own.
const INLINE_BUDGET: u64 = 10_000;

fn options(budget: Option<u64>, cancel: Option<Arc<AtomicBool>>) -> RunOptions<'static> {
    RunOptions { budget, cancel, ..RunOptions::new(ALWAYS_THERE) }
}

fn stopped(stop: &Stop) -> SqlError {
    match stop {
        Stop::OverLimit(error) => (**error).clone(),
        _ => SqlError::new(SqlState::INTERNAL, format!("a statement without a database stopped: {stop:?}")),
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn run_locally(&mut self, statement: Statement, reply: Reply) -> Result<()> {
        self.spend(TURN / 4).await?;
        let mut run = match self.front.engine.run(
            &Image::empty(),
            &[&statement],
            &options(Some(INLINE_BUDGET), None),
        ) {
            Err(Stop::OverBudget) => self.run_at_length(statement).await?,
            run => run.map_err(|stop| stopped(&stop))?,
        };
        run.result?;
        self.answer(reply, run.answers.swap_remove(0));
        Ok(())
    }

    async fn run_at_length(&mut self, statement: Statement) -> Result<Run> {
        let (engine, stop) = (self.front.engine.clone(), Arc::new(AtomicBool::new(false)));
        let options = options(None, Some(stop.clone()));
        let (limit, cancel) = (self.time_limit(), self.cancel.clone());
        let run = self.front.host.offload(move || engine.run(&Image::empty(), &[&statement], &options));
        let run = pin!(async {
            tokio::select! {
                biased;
                error = cancel.wait() => Err(error.clone()),
                run = run => run.map_err(|stop| stopped(&stop)),
            }
        });
        let run = self.watch.limit(limit, &cancel, run).await;
        stop.store(true, Relaxed);
        self.renew_cancel();
        run
    }

    pub(super) fn describe_locally(&self, statement: &Statement) -> Result<Description> {
        self.front
            .engine
            .describe(&Image::empty(), statement, &options(None, None))
            .map_err(|stop| stopped(&stop))?
    }
}
