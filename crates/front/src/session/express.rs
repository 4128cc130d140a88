//! A session at rest, serving [plain](super::plain) requests.
//!
//! Whatever a session keeps while it waits for the bucket has left the processor's cache by the time that the answer
//! comes, and fetching it back costs more than the transaction's SQL. So for a plain request it keeps only the client's
//! bytes and a [`Script`] of the replies: no statements, no gaps with their marks, no checkpoint.
//!
//! That is enough if the transaction commits. Its owner then fills the script in as a [form](crate::form), and the backend
//! writes that to the [lent socket](crate::socket), so the session is woken only once for each transaction, by its client.
//! Answers that do not fill a form come back to the session, which follows the script itself.
//!
//! If the transaction fails or is refused, the session reads the same bytes again in its usual way, and takes the transaction
//! that it has [`Launched`] as the first try. So errors and retries have one implementation. The second reading must arrive at
//! that call whatever has happened since, because the transaction may have committed. Until then it heeds no cancel, and no
//! change of rights. It never begins while the socket is lent.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use futures::FutureExt;
use host::{Debts, Instant, Turn};
use sql::Answer;
use values::{Result, fail};

use super::{
    Origin, Session,
    pending::{Allowance, Reply},
    plain::{Gap, Plain, Script},
};
use crate::{
    Backend, Direct, Front, Outcome, Routed,
    alarm::Alarm,
    form::{Blank, Lesson},
    limits::Limit,
    link::{Closed, Link},
    socket::{Ending, Loan},
};

/// After this long a transaction is left to the session's usual timers. Overload alone does not make one so late.
const PATIENCE: Duration = Duration::from_secs(3);

pub struct Launched<F> {
    flight: F,
    /// If it has committed, but its procedure has more to do, or its replies must report a setting.
    outcome: Option<Outcome>,
    /// How much of its time it has had.
    spent: Duration,
}

/// What the rest of the session has to see to.
#[derive(PartialEq, Eq)]
pub enum Left {
    Replies,
    Request,
}

/// Whether a transaction that has committed needs no other replies than its script has room for.
fn follows_script(outcome: &Outcome) -> bool {
    !outcome.answers.first().is_some_and(Answer::is_paused)
        && outcome.effects.as_ref().is_none_or(|it| it.settings.is_empty())
}

/// Waits for the end of a loan for the first so many `bytes` of the input. It is `None` if the alarm or a hang-up comes first.
/// It notes whether the session `has_waited` with nothing more to read.
fn await_loan(
    link: &mut Link,
    bytes: usize,
    alarm: &mut Alarm,
    deadline: Option<Instant>,
    has_waited: &mut bool,
) -> impl Future<Output = Option<Ending>> {
    poll_fn(move |context| {
        let had_more = link.has_more_than(bytes);
        if let Poll::Ready(ending) = link.socket().poll_loan(context, had_more) {
            return Poll::Ready(Some(ending));
        } else if alarm.poll(context, deadline).is_ready()
            || pin!(link.due_and_hang_up().1).poll(context).is_ready()
        {
            return Poll::Ready(None);
        }
        // What has just been read will not wake the session again.
        let has_more = link.has_more_than(bytes);
        *has_waited = !has_more && tokio::task::coop::has_budget_remaining();
        if has_more && !had_more { link.socket().poll_loan(context, true).map(Some) } else { Poll::Pending }
    })
}

impl<B: Backend> Session<'_, B> {
    /// Whether it is between transactions, and has nothing that a plain request would have to heed.
    pub(super) fn is_at_rest(&self) -> bool {
        let settings = &self.settings.current;
        self.position.origin != Origin::Extended
            && !(self.block.is_begun() || self.skipping || self.has_changed_settings)
            && self.in_doubt.is_none()
            && !self.is_much_asked()
            && self.access.follows(&settings.wish)
            && self.copying.is_none()
            && self.outflow.is_none()
            && self.listening.is_none()
            && self.unchecked.is_none()
            && self.portals.is_empty()
            && self.locks.is_empty()
            && self.locks.temporary.is_none()
            && settings.as_of.is_none()
            && settings.for_statements.as_ref().is_none_or(|it| !it.ignores_foreign_keys)
    }

    pub(super) async fn serve_plain_requests(&mut self, link: &mut Link) -> Result<Left, Closed> {
        self.renew_cancel();
        let (front, line, cancel) = (self.front, self.seat.line.clone(), self.cancel.clone());
        let interruption = async move {
            tokio::select! {
                biased;
                _ = cancel.wait() => {}
                _ = line.ended.wait() => {}
                () = line.drain.notified() => {}
            }
        };
        let (mut alarm, mut script) =
            (Alarm::new(front.host.clone(), Box::pin(interruption)), Script::default());
        let mut has_waited = false;
        while front.registry.draining().is_none() {
            let input = tokio::select! {
                biased;
                () = poll_fn(|context| alarm.poll(context, None)) => break,
                input = link.receive_once(has_waited, || self.backend.begin_request()) => input?,
            };
            let began = front.host.now();
            let Some(Plain { mut statements, time, bytes, has_form }) =
                self.read_in_turn(input, &mut script, began)
            else {
                break;
            };
            let is_tracked = self.settings.current.tracks_statements;
            if is_tracked {
                self.track(&mut statements);
            }
            let is_lent = has_form && !is_tracked;
            let direct = is_lent
                .then(|| Direct { form: &script.replies.bytes, loan: self.lend(link, &statements[0]) });
            let Some(mut flight) = self.backend.launch(statements, time.limit(), direct).await else {
                link.socket().recall();
                break;
            };
            self.has_turn = false;
            let (deadline, mut ending, mut is_alarmed) = (Some(began + time.0.min(PATIENCE)), None, false);
            has_waited = false;
            if is_lent {
                ending = await_loan(link, bytes, &mut alarm, deadline, &mut has_waited).await;
                if ending.is_none() {
                    (ending, is_alarmed) =
                        (Some(self.see_loan_out(link, &mut flight, time, began).boxed().await), true);
                }
            }
            match ending {
                None | Some(Ending::GivenBack(None)) => {}
                Some(Ending::GivenBack(Some(letter))) => self.backend.take_back(&mut flight, letter),
                Some(committed) => {
                    link.socket().with_lessons(|lessons| self.learn(&mut script, lessons));
                    let is_resized = self.conclude(&mut script)?;
                    link.consume(bytes);
                    if let Ending::Unsent(rest) = committed {
                        self.replies.bytes = rest;
                        return Ok(Left::Replies);
                    } else if is_alarmed {
                        return Ok(Left::Replies);
                    } else if is_resized {
                        Box::pin(self.count_the_rest()).await?;
                    }
                    continue;
                }
            }
            has_waited = false;
            let outcome = match is_alarmed {
                true => None,
                false => tokio::select! {
                    biased;
                    outcome = poll_fn(|context| self.backend.poll_flight(&mut flight, context)) => outcome,
                    () = poll_fn(|context| alarm.poll(context, deadline)) => None,
                    () = link.due_and_hang_up().1 => None,
                },
            };
            let outcome = match outcome {
                Some(outcome) if follows_script(&outcome) => outcome,
                outcome => {
                    self.launched = Some(Box::new(Launched {
                        flight,
                        outcome,
                        spent: (front.host.now() - began).min(PATIENCE),
                    }));
                    break;
                }
            };
            if is_tracked && let Some(sent) = self.pending.tracked.take() {
                self.record_usage(*sent, &outcome);
            }
            let is_resized = self.follow(&mut script, outcome)?;
            link.consume(bytes);
            if !link.try_send(&mut self.replies)? {
                self.count_replies();
                return Ok(Left::Replies);
            }
            self.show_idle();
            if is_resized {
                Box::pin(self.count_the_rest()).await?;
            }
        }
        Ok(Left::Request)
    }

    fn lend(&mut self, link: &Link, Routed { database, statement, .. }: &Routed) -> Loan {
        let patience =
            self.timeout(Limit::SlowStatement, database).and_then(|it| it.as_micros().try_into().ok());
        self.used.last = Some(database.clone());
        link.socket().lend(&self.seat.line, statement.now.saturating_add(patience.unwrap_or(i64::MAX)))
    }

    /// Waits on for the end of a loan, with the session's usual timers. Only the owner knows whether it is too late to cancel.
    async fn see_loan_out(
        &mut self,
        link: &mut Link,
        flight: &mut B::Flight,
        time: Allowance,
        began: Instant,
    ) -> Ending {
        let left =
            time.limit().map(|limit| limit.saturating_sub((self.front.host.now() - began).min(PATIENCE)));
        let (socket, hang_up) = link.socket_and_hang_up();
        let abandon = self.abandon_after(hang_up);
        let ending = {
            let ending = pin!(async {
                tokio::select! {
                    biased;
                    ending = poll_fn(|context| socket.poll_loan(context, true)) => ending,
                    () = self.backend.attend(flight, &self.cancel) => socket.recall(),
                    never = abandon => match never {},
                }
            });
            self.watch.limit(left, &self.cancel, ending).await
        };
        // A timeout that came too late concerns no later request.
        if self.cancel.has_timed_out() && !matches!(ending, Ending::GivenBack(_)) {
            self.renew_cancel();
        }
        ending
    }

    fn learn(&mut self, script: &mut Script, lessons: &[u8]) {
        for lesson in Lesson::all(lessons) {
            match lesson {
                Lesson::Table(oid) => self.origins.note_table(&script.gaps[0].database, oid),
                Lesson::Types { index, parameters, columns, may_be_outdated } => {
                    if let Some(fetch) = script.gaps.get(index).and_then(|gap| gap.fetch.as_ref()) {
                        fetch.prepared.fix_types_by_fingerprint(parameters, columns, may_be_outdated);
                    }
                }
            }
        }
        script.gaps.clear();
    }

    /// `None` also if the role has to wait, for its turn or for its rights.
    fn read_in_turn(&mut self, input: &[u8], script: &mut Script, began: Instant) -> Option<Plain> {
        let (merchant, Front { host, debts, .. }) = (self.access.tenant(), self.front);
        let must_queue = !self.has_turn && merchant.as_ref().is_some_and(|it| debts.is_in_debt(it, began));
        if !self.access.is_fresh() || must_queue {
            return None;
        }
        let Some(merchant) = merchant else { return self.read_plain(input, script) };
        let (turn, plain) = (Turn::begin(host), self.read_plain(input, script));
        let took = turn.time_taken(host);
        if took > Debts::BRIEF {
            debts.charge(&merchant, took, host.now());
        }
        plain
    }

    /// Returns whether the session may now hold more or less memory than before.
    fn follow(&mut self, script: &mut Script, mut outcome: Outcome) -> Result<bool> {
        outcome.bring_notices_forward(script.gaps.len());
        let Outcome { answers, effects, error: _ } = outcome;
        if answers.len() != script.gaps.len() {
            fail!(OUTCOME_UNKNOWN, "a database's owner left a statement unanswered");
        }
        let (mut copied, mut has_effects) = (0, effects.is_some());
        for (Gap { at, database, describe, formats, fetch }, mut answer) in script.gaps.drain(..).zip(answers)
        {
            self.replies.put(&script.replies.bytes[std::mem::replace(&mut copied, at + Blank::BYTES)..at]);
            has_effects |= answer.effects.is_some();
            let notices = self.take_effects(&database, None, &mut answer);
            self.tell(&notices);
            self.used.of(&database).count_rows(&answer);
            self.show_origins(&database, &mut answer);
            self.answer(Reply::Rows { describe, formats, fetch: fetch.map(|it| *it) }, answer);
        }
        self.hear_unanswered(effects);
        self.replies.put(&script.replies.bytes[copied..]);
        (self.block.may_have_deferred, self.block.cursors_heard) = (false, 0);
        self.count_transaction(true);
        Ok(self.conclude(script)? || has_effects)
    }

    /// Keeps what a request that has committed did to the prepared statements. Returns whether their size may have changed.
    fn conclude(&mut self, script: &mut Script) -> Result<bool> {
        if script.ends_unnamed {
            self.statements.remove("");
        }
        let is_resized = script.has_closed || script.parsed.iter().any(|prepared| !prepared.name.is_empty());
        script
            .parsed
            .drain(..)
            .try_for_each(|prepared| self.statements.add(&prepared.name, prepared.clone()))?;
        Ok(is_resized)
    }

    /// The call that the second reading arrives at.
    pub(super) async fn resume(
        &mut self,
        launched: Launched<B::Flight>,
        statements: Vec<Routed>,
        time: Allowance,
    ) -> Outcome {
        if let Some(outcome) = launched.outcome {
            return outcome;
        }
        let resumed = pin!(self.backend.resume(launched.flight, statements, &self.cancel));
        self.watch
            .limit(time.limit().map(|limit| limit.saturating_sub(launched.spent)), &self.cancel, resumed)
            .await
    }

    /// Fails if the second reading has gone another way, which only a bug can cause. The connection must then end.
    pub(super) fn check_not_launched(&self) -> Result<()> {
        if self.launched.is_some() {
            tracing::error!("a session has lost track of its transaction");
            fail!(OUTCOME_UNKNOWN, "the transaction's outcome is unknown: its session has lost track of it");
        }
        Ok(())
    }
}
