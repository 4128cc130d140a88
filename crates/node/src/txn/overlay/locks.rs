//! Taking the locks that a step has turned out to want, and finding whether its snapshot is still good for them.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use host::Set;
use pages::Image;
use protocol::Tip;
use sql::{
    Answer, Command,
    locks::{IfLocked, Mode, Target, Wanted},
};
use values::SqlState;

use super::Overlays;
use crate::{
    rpc::{
        plan::{Goal, Part},
        refusal::{Cause, Refusal},
    },
    shard::{
        passing::claimant,
        pins::Pin,
        row_locks::{Asked, Holder},
        run::{Effort, Ran},
        state::Shard,
    },
};

/// Roughly, with its queue and the room that tables leave.
const BYTES_PER_LOCK: usize = 256;

pub(super) enum Taken {
    All,
    /// The statement has given up waiting for this, and must run again, since one of its handlers may catch that.
    Busy(Wanted),
    /// The statement at this index has given up waiting.
    Refused(usize, values::SqlError),
    /// It has them all, but this newer version should answer it.
    Outdated(Tip<Image>),
    /// It has not waited for one, and must run again.
    Missed,
    /// It has them all, but has used values that are older.
    AfterDrawing,
}

/// Gives up a step's locks and its place in any queue, unless it gets to its end. Those in the set are spared.
struct Attempt<'a>(Option<&'a Holder>, usize, Set<Target>);

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.0.inspect(|holder| holder.release(self.1..usize::MAX, |target| self.2.contains(&target)));
    }
}

impl Overlays {
    /// Takes them in order, as PostgreSQL does. Those that only an earlier run of this step wanted are given up.
    pub(super) async fn take_locks(
        &self,
        shard: &Shard,
        part: &Part,
        pin: &mut Pin,
        ran: &Ran,
        may_wait: bool,
        checks_all: bool,
    ) -> Result<Taken, Refusal> {
        // A mere replay wants none. The next step may have stopped for a sequence, and keeps those that it had come to.
        if part.statements.is_empty() {
            return Ok(Taken::All);
        }
        let has_earlier_try = |holder: &Holder| !holder.asked_since(part.course.steps).is_empty();
        // It has used a value for a row whose lock it had taken at another owner, or has lost since.
        let has_drawn_too_early =
            ran.footprint.locks_after_drawing && !pin.locks.as_deref().is_some_and(has_earlier_try);
        let voids = ran.short.as_ref().is_some_and(|it| it.shortage.voids());
        // Values that are older than a lock do no harm if the step is refused that lock.
        match self.take_in_order(shard, part, pin, ran, may_wait, checks_all).await? {
            Taken::All | Taken::Outdated(_) if has_drawn_too_early => Ok(Taken::AfterDrawing),
            // With the lock, its next run would take those values for good ones.
            Taken::Outdated(_) | Taken::Missed if voids => Ok(Taken::All),
            taken => Ok(taken),
        }
    }

    async fn take_in_order(
        &self,
        shard: &Shard,
        part: &Part,
        pin: &mut Pin,
        ran: &Ran,
        may_wait: bool,
        checks_all: bool,
    ) -> Result<Taken, Refusal> {
        let (by, step, answers) =
            (claimant(part, Goal::Pin), part.course.steps, &Vec::from_iter(ran.effects()));
        let mut all = Vec::from_iter(
            answers.iter().enumerate().flat_map(|(at, it)| locks_of(it).map(move |lock| (at, lock))),
        );
        let targets = Set::from_iter(all.iter().map(|(_, lock)| lock.target));
        pin.locks
            .iter()
            .for_each(|holder| holder.release(step..usize::MAX, |target| targets.contains(&target)));
        if all.is_empty() {
            return Ok(Taken::All);
        }
        let locks = shard.row_locks.get_or_init(Arc::default);
        let holder = locks.enter(by.transaction);
        // With a lock again, it would seem at COMMIT that nobody could have come between its changes and its draws.
        if holder.count() == 0 && ran.footprint.has_drawn_under_locks() {
            return Err(Cause::Conflict.into());
        }
        holder.has_lost_locks.fetch_or(holder.count() == 0 && has_locked_before(part, pin, ran), SeqCst);
        let holder = &**pin.locks.insert(holder);
        // A change that is read back has the mode of a plain lock, which does not wait for a row that lingers.
        let lingering = holder.lingering_among(&targets);
        let changes = ran.footprint.locks().take_while(|_| !lingering.is_empty());
        for change in changes.filter(|it| it.mode.is_blind() && lingering.contains(&it.target)) {
            let first = all.iter().find(|(_, lock)| lock.target == change.target);
            all.extend(first.map(|&(index, _)| (index, change)));
        }
        let bytes = (holder.count() + all.len()) * BYTES_PER_LOCK;
        let covered = self.shared.engine.pool().cover(&mut holder.reservation.lock(), part.tenant(), bytes);
        covered.map_err(|refusal| Refusal::Failed(Box::new(refusal.into())))?;

        let (mut attempt, mut relied_on, mut has_waited) =
            (Attempt(Some(holder), step, Set::default()), Set::default(), false);
        // An earlier try may have found this snapshot too old for these, and then stopped on a newer one for want of something else.
        let unchecked = if checks_all { holder.asked_since(step) } else { Set::default() };
        let (mut takes_turns_in, mut first_relied_on) = (Set::default(), None);
        let first_tentative = all.len().saturating_sub(ran.short.as_ref().map_or(0, |it| it.tentative));
        for (at, (index, wanted)) in all.into_iter().enumerate() {
            match holder.ask(by, &wanted, step) {
                Asked::HeldAlready if !unchecked.contains(&wanted.target) => continue,
                Asked::HeldAlready | Asked::Granted => {}
                Asked::Queued(_)
                    if !may_wait || wanted.if_locked == IfLocked::Skip || at >= first_tentative =>
                {
                    // It may have drawn values under those that it had.
                    if holder.is_interrupted.load(SeqCst) {
                        attempt.2 = holder.asked_since(step);
                        attempt.2.remove(&wanted.target);
                    }
                    return Ok(Taken::Missed);
                }
                Asked::Queued(granted) => {
                    let gives_way =
                        holder.has_lost_locks.load(SeqCst) || wanted.is_before_draw() || by.holds_tables();
                    let wait = self.runner.lock_waits.wait(shard, part, holder, &wanted, &granted, gives_way);
                    let (began, waited) = (self.host.now(), Box::pin(wait).await?);
                    *holder.waited.lock() += self.host.now() - began;
                    if let Err(error) = waited {
                        let may_catch =
                            answers[index].guarded.is_some() && error.state == SqlState::LOCK_NOT_AVAILABLE;
                        return Ok(if may_catch {
                            Taken::Busy(wanted)
                        } else {
                            Taken::Refused(index, error)
                        });
                    }
                    has_waited = true;
                }
            }
            // Those who take turns by a lock count on seeing what the last has done, even if it keeps no writer out.
            takes_turns_in.extend(wanted.mode.excludes(wanted.mode).then_some(wanted.table));
            if wanted.mode.stops_writers() || wanted.mode.excludes(wanted.mode) {
                relied_on.insert(wanted.target);
                first_relied_on.get_or_insert((index, wanted));
            }
        }
        if holder.is_broken() {
            return Err(Cause::PinLost.into());
        } else if (has_waited || !relied_on.is_empty())
            && !self.runner.lock_waits.outwait_writer(shard, part, first_relied_on.map(|it| it.1)).await?
            && let Some((index, wanted)) = first_relied_on
        {
            // Another run would find the row free, so no handler can be given this error.
            return match answers[index].guarded {
                None => Ok(Taken::Refused(index, wanted.refusal())),
                Some(_) => Err(Cause::LockBusy.into()),
            };
        }
        let tip = shard.tip(self.host.now())?;
        if !relied_on.is_empty() {
            *holder.holds_since.lock() = tip.version;
        }
        // Code that locks all that it reads must also be given the rows that have come since its first lock.
        let may_lack_rows = part.course.stops_writers && answers.iter().any(|it| locks_what_it_finds(it));
        let is_indifferent = !has_waited && relied_on.is_empty() && !may_lack_rows;
        let newer = match tip.version == pin.base.version || is_indifferent {
            true => None,
            false if relied_on.iter().any(|target| matches!(target, Target::Table(_))) => Some(tip),
            false => {
                // A row may stand for others, which its last holder has changed. So it counts even if it is the same itself.
                // The tip of a busy shard would have to wait for the decisions of later payments too.
                let after_holder = locks
                    .past_holders
                    .last_since(pin.base.version, &relied_on, &takes_turns_in)
                    .map(|base| shard.state.lock().history.first_after(base));
                let oldest = after_holder.as_ref().unwrap_or(&pin.base);
                let needs_tip = has_waited && !relied_on.is_empty() && after_holder.is_none()
                    || oldest.version < tip.version
                        && Box::pin(self.tell_apart(shard, part, answers, [&oldest.state, &tip.state])).await;
                if needs_tip { Some(tip) } else { after_holder }
            }
        };
        attempt.0 = None;
        Ok(newer.map_or(Taken::All, Taken::Outdated))
    }

    /// Has a joint snapshot taken again, once the next is sure to hold the tip.
    pub(super) async fn outdate(&self, shard: &Shard) -> Result<Refusal, Refusal> {
        let in_effect = self.joint_snapshots.await_effect(shard, shard.tip(self.host.now())?);
        self.health.within_deadline(in_effect).await??;
        Ok(Refusal::Outdated)
    }

    /// Whether the part's own statements, without its earlier steps, may answer otherwise on one image than on the other,
    /// or lock rows that differ in any column.
    async fn tell_apart(
        &self,
        shard: &Shard,
        part: &Part,
        answers: &[&Answer],
        [old, new]: [&Image; 2],
    ) -> bool {
        let mut statements = part.statements[..answers.len()].to_vec();
        statements.iter_mut().zip(answers).for_each(|(statement, answer)| statement.note_answer(answer));
        let alone = Part {
            statements,
            terms: part.terms.clone(),
            interactive: part.interactive,
            ..Part::new(part.shard.clone())
        };
        let on = async |image| {
            let mut effort = Effort::default();
            (effort.compares_rows, effort.locks_first) = (true, true);
            let ran = self.runner.run_in_place(shard, image, &alone, Goal::Pin, &mut effort).await.ok()?;
            let effects = Vec::from_iter(
                ran.effects().map(|answer| (answer.digest(), answer.locks.clone(), answer.searches.clone())),
            );
            Some((effects, ran.unanswered.and(ran.results.error)))
        };
        let before = on(old).await;
        before.is_none() || before != on(new).await
    }
}

fn has_locked_before(part: &Part, pin: &Pin, ran: &Ran) -> bool {
    let owed = pin.overlay.after(part.course.from, &pin.base.state).and_then(sql::Owed::of);
    part.course.stops_writers
        || ran.has_replayed_lock()
        || owed.is_some_and(|it| {
            it.footprint.locks().any(|lock| lock.mode.is_blind() && matches!(lock.target, Target::Row(_)))
        })
}

fn locks_of(answer: &Answer) -> impl Iterator<Item = Wanted> {
    answer.locks.iter().copied()
}

fn locks_what_it_finds(answer: &Answer) -> bool {
    let on_table = |mode| locks_of(answer).any(|it| it.mode == mode && matches!(it.target, Target::Table(_)));
    match answer.command {
        Command::Update | Command::Delete => answer.columns.is_some(),
        Command::Insert | Command::Copy => false,
        _ => on_table(Mode::RowShare),
    }
}

fn is_undone(answer: &Answer, target: Target) -> bool {
    answer.guarded.as_ref().is_some_and(|it| it.undone.contains(&target))
}

/// Gives up the locks of the work that an error has undone, now that the step has its answers.
pub(super) fn release_undone(holder: &Holder, step: usize, ran: &Ran) {
    if ran.image.is_none() {
        holder.undo(step..usize::MAX);
    } else if ran.effects().any(|answer| answer.guarded.is_some()) {
        let all =
            ran.effects().flat_map(|answer| locks_of(answer).filter(|it| !is_undone(answer, it.target)));
        let standing = Set::from_iter(all.map(|it| it.target));
        holder.undo_blocks(step..usize::MAX, |target| standing.contains(&target));
    }
}

/// Leaves only what the client's node needs: what a replay must know of SKIP LOCKED, and one lock that stops writers.
/// Even FOR KEY SHARE stops some.
pub(super) fn abridge(ran: &mut Ran) {
    ran.results.answers.iter_mut().for_each(abridge_answer);
    if let Some(mut failed) = ran.unanswered.take() {
        failed.locks = failed.locks.iter().copied().filter(|it| it.if_locked == IfLocked::Skip).collect();
        if failed.has_locks_or_searches() {
            ran.results.add_unanswered(*failed);
        }
    }
}

fn abridge_answer(answer: &mut Answer) {
    let (mut is_first, is_query) = (true, answer.command == Command::Select);
    let needed = answer.locks.iter().filter(|it| {
        it.if_locked == IfLocked::Skip
            || (is_query && matches!(it.target, Target::Row(_)) || it.mode.stops_writers())
                && !is_undone(answer, it.target)
                && std::mem::take(&mut is_first)
    });
    answer.locks = needed.copied().collect();
}
