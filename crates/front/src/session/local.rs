//! Statements that read no database, such as a pool's `SELECT 1`. They run right here on an empty
//! image, and cost no bucket round trip.

use std::sync::Arc;

use pages::Image;
use sql::{
    ALWAYS_THERE, Answer, Description, Engine, Piece, Run, RunOptions, Statement, Stop,
    locks::{Listing, Locking},
    scan::Query,
};
use values::{Result, SqlError, SqlState};

use super::{Session, fairness::TURN, pending::Reply};
use crate::{Backend, count_answers};

/// About a fifth of a millisecond. What takes longer starts again on a thread of its own.
const INLINE_BUDGET: u64 = 10_000;

pub type Act<T> = fn(&Engine, &Image, &Statement, &RunOptions) -> Result<T, Stop>;

pub fn stopped(stop: Stop) -> SqlError {
    match stop {
        Stop::OverLimit(error) => *error,
        Stop::Asks(_, question) => (*question).into(),
        _ => SqlError::new(SqlState::INTERNAL, format!("a statement without a database stopped: {stop:?}")),
    }
}

impl<B: Backend> Session<'_, B> {
    /// Only an owner can keep a query waiting, so one with more than a window of rows goes to the session's own database.
    pub(super) async fn run_without_tables(
        &mut self,
        mut statement: Statement,
        query: &Query,
        reply: Reply,
    ) -> Result<()> {
        if statement.window().is_some() && self.access.check(&self.own, query).is_err() {
            statement.piece = Piece::Last;
        }
        let spare = (statement.window().is_some() || self.sees_schemas()).then(|| statement.clone());
        let answer = self.evaluate_locally(statement).await;
        let may_be_own_operator =
            answer.as_ref().is_err_and(|it| it.message.starts_with("operator does not exist"))
                && self.access.check(&self.own, query).is_ok();
        if let Some(mut statement) =
            spare.filter(|_| may_be_own_operator || answer.as_ref().is_ok_and(Answer::has_more))
        {
            if may_be_own_operator {
                statement.naming.leads = sql::Leads::Here;
            }
            let routed = self.routed(self.own.clone(), statement).await?;
            return self.defer(routed, reply);
        }
        self.answer(reply, answer?);
        self.count_replies();
        Ok(())
    }

    pub(super) async fn evaluate_locally(&mut self, statement: Statement) -> Result<Answer> {
        self.evaluate_on(Image::empty(), statement).await
    }

    pub(super) async fn evaluate_on(&mut self, image: Image, mut statement: Statement) -> Result<Answer> {
        statement.sender.may_be_asked &= sql::asking::Wants::CLIENT;
        let act: Act<_> = |engine, image, statement, options| {
            let locking = Locking { listing: Listing::Explicit, ..Locking::default() };
            engine.run(
                image,
                &[statement],
                &RunOptions { locking, cancel: options.cancel.clone(), ..*options },
            )
        };
        let Run { mut answers, result, drawn, unanswered, .. } =
            self.locally(None, image.clone(), statement, act).await?;
        self.hear_unanswered(unanswered.and_then(|it| it.effects));
        // No owner will hear of this run, so it must have done nothing but answer.
        if result?.bytes_written_since(&image) > 0 || !drawn.is_empty() || answers[0].has_locks_or_searches()
        {
            return Err(SqlError::unsupported(
                "writing or locking in a statement that names no table",
                "Do that in a statement of its own.",
            ));
        }
        count_answers(&mut answers, &self.front.transit, &self.tenant())?;
        Ok(answers.swap_remove(0))
    }

    pub(super) async fn describe_locally(&mut self, statement: Statement) -> Result<Description> {
        let act: Act<_> = |engine, image, statement, options| engine.describe(image, statement, options);
        self.locally(None, Image::empty(), statement, act).await?
    }

    /// `copied` names the shared database, if `image` is a copy of one.
    pub(super) async fn locally<T: Send + 'static>(
        &mut self,
        copied: Option<Arc<str>>,
        image: Image,
        statement: Statement,
        act: Act<T>,
    ) -> Result<T> {
        self.spend(TURN / 4).await?;
        let limits = self.terms(copied.as_ref().unwrap_or(self.current_database())).limits;
        let name = copied.as_deref().unwrap_or(ALWAYS_THERE);
        let options = RunOptions { budget: Some(INLINE_BUDGET), limits, ..RunOptions::new(name) };
        match act(&self.front.engine, &image, &statement, &options) {
            Err(Stop::OverBudget) => {
                let work =
                    move |engine: &Engine, options: &RunOptions| act(engine, &image, &statement, options);
                Box::pin(self.at_length_on(copied, work)).await
            }
            done => done.map_err(stopped),
        }
    }
}
