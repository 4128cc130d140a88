//! The statements that an interactive transaction has run on one shard, as a program that can be run again.

use std::collections::BTreeMap;

use front::Unheard;
use sql::{Answer, Command, CurrentValues, Flow, LeftAt, Statement};
use values::{SqlError, SqlState};

use crate::rpc::plan::{Course, Results, Step};

/// The owner keeps the images of so many of the innermost savepoints.
const SAVED_IMAGES: usize = 64;

/// Savepoints between which no step ran share one.
#[derive(Default)]
struct Mark {
    /// The first of them.
    savepoint: u32,
    /// See [`Course::from`].
    from: usize,
    /// The first step that a rollback to it would undo.
    first_step: usize,
}

/// What a step has told its session of its draws.
struct Drew {
    values: CurrentValues,
    /// See [`Answer::outline_without_values`].
    outline: Option<[u8; 16]>,
}

pub struct Steps {
    pub all: Vec<Step>,
    /// The index of each that may write, and its place among the steps on all shards.
    writes: Vec<(usize, usize)>,
    /// By their indexes.
    drew: BTreeMap<usize, Drew>,
    /// Some have drawn after a change, here or elsewhere, of a row that is not locked.
    pub has_drawn_without_locks: bool,
    from: usize,
    marks: Vec<Mark>,
    /// The first step that has taken a lock which stops writers, and has not been undone.
    first_locker: Option<usize>,
    has_locked: bool,
    /// The next step has met a conflict or stopped for a sequence, and may have taken its locks before that.
    pub is_refused: bool,
}

impl Default for Steps {
    fn default() -> Self {
        Self {
            all: Vec::new(),
            writes: Vec::new(),
            drew: BTreeMap::new(),
            has_drawn_without_locks: false,
            from: 0,
            marks: vec![Mark::default()],
            first_locker: None,
            has_locked: false,
            is_refused: false,
        }
    }
}

impl Steps {
    pub fn course(&self) -> Course {
        let innermost = &self.marks[self.marks.len().saturating_sub(SAVED_IMAGES).max(1)..];
        Course {
            steps: self.all.len(),
            stops_writers: self.first_locker.is_some(),
            from: self.from,
            savepoints: innermost.iter().map(|mark| mark.from).collect(),
        }
    }

    pub fn may_write(&self) -> bool {
        self.all.iter().any(|step| step.statement.may_write())
    }

    /// The writes whose changes no step has locked since, in order. Each has its place among the steps on all shards.
    pub fn unlocked_writes(&self) -> impl Iterator<Item = (usize, &Statement)> {
        let standing = |writes: std::ops::RangeFrom<usize>| {
            let all = self.writes.iter().enumerate().skip(writes.start);
            all.map(|(at, &(index, place))| (at, place, &self.all[index])).filter(|it| !it.2.is_undone)
        };
        let first =
            standing(0..).rfind(|it| it.2.statement.only_locks_changes()).map_or(0, |(at, _, lock)| {
                let until = lock.statement.first_left_unlocked();
                let is_first = |&(index, _): &(usize, _)| Some(self.all[index].statement.seed) == until;
                until.and_then(|_| self.writes[..at].iter().rposition(is_first)).unwrap_or(at)
            });
        standing(first..).map(|it| (it.1, &it.2.statement)).filter(|it| !it.1.only_locks_changes())
    }

    /// A step that locks the changes of those that came before this place, or of all.
    pub fn lock_writes(&self, before: Option<usize>, seed: u64) -> Statement {
        let (_, latest) = self.unlocked_writes().last().expect("there is something to lock");
        // A session's own statements have no seed.
        let is_later =
            |(place, it): &(usize, &Statement)| before.is_some_and(|end| *place > end) && it.seed != 0;
        Statement::lock_changes(latest, self.unlocked_writes().find(is_later).map(|it| it.1.seed), seed)
    }

    /// For a copy of them all.
    pub fn let_draw_afresh(&self, steps: &mut [Step], left_at: &LeftAt) {
        for (index, step) in steps.iter_mut().enumerate() {
            step.statement.draw_afresh_if_overtaken(left_at);
            if let Some(drew) = self.drew.get(&index).filter(|_| step.statement.may_draw_afresh()) {
                step.outline = step.outline.and(drew.outline);
            }
        }
    }

    /// Puts new answers, by their statements' seeds, in place of those that have not been heard.
    pub fn revise(&mut self, answers: &mut host::Map<u64, Answer>, unheard: &Unheard) {
        let (before, mut has_changed) = (self.current_values(), false);
        for (index, step) in self.all.iter_mut().enumerate() {
            let Some(answer) = answers.remove(&step.statement.seed) else { continue };
            if let (Some(old), Some(new)) = (self.drew.get_mut(&index), &answer.effects().drew) {
                has_changed |= std::mem::replace(&mut old.values, new.clone()) != *new;
            }
            step.digest = answer.digest();
            unheard.revise(step.statement.seed, answer);
        }
        if has_changed {
            unheard.revise_draws(before, self.current_values());
        }
    }

    /// What they have all drawn. Only the last value of each sequence counts, since one that is restarted repeats them.
    fn current_values(&self) -> CurrentValues {
        let mut all = CurrentValues::default();
        self.drew.values().for_each(|it| all.add(&it.values));
        all
    }

    pub fn has_consulted_tables(&self) -> bool {
        self.all.iter().any(|step| step.statement.has_consulted_tables())
    }

    pub fn may_hold_locks(&self) -> bool {
        self.has_locked || self.may_write()
    }

    /// The next step has stopped for a sequence, and its owner keeps the locks that it had come to.
    pub fn note_shortage(&mut self) {
        (self.has_locked, self.is_refused) = (true, true);
    }

    /// Whether the owner's latest image has been given up.
    pub fn has_gone_back(&self) -> bool {
        self.from != self.all.len()
    }

    /// The owner has run them all on a pin, and knows the result only by their number.
    pub fn note_replay(&mut self) {
        let same = self.marks.iter_mut().skip(1).rev().take_while(|mark| mark.from == self.from);
        same.for_each(|mark| mark.from = self.all.len());
        self.from = self.all.len();
    }

    /// Keeps statements with what they were answered. `savepoint` is the latest that has been made, and `place` is how
    /// many steps all shards have.
    pub fn record(
        &mut self,
        statements: Vec<Statement>,
        results: &Results,
        savepoint: u32,
        place: usize,
        unheard: &Unheard,
    ) {
        // A lock that was not to be had says nothing of the data, and a replay would not meet it. But stored code can
        // raise the same codes, and its errors have a context.
        let is_of_data = |error: &&SqlError| {
            ![SqlState::LOCK_NOT_AVAILABLE, SqlState::DEADLOCK].contains(&error.state)
                || error.details.as_ref().is_some_and(|details| details.context.is_some())
        };
        let failure = results.error.as_ref().filter(is_of_data).map(|error| {
            let unanswered = results.unanswered.as_deref();
            let mut failure = Answer::failed(error.clone(), unanswered.and_then(|it| it.effects.clone()));
            (failure.locks, failure.searches) =
                unanswered.map(|it| (it.locks.clone(), it.searches.clone())).unwrap_or_default();
            failure
        });
        let answers = results
            .answers
            .iter()
            .map(|it| (it, Flow::Run))
            .chain(failure.iter().map(|it| (it, Flow::Failed)));
        for (mut statement, (answer, flow)) in statements.into_iter().zip(answers) {
            statement.note_answer(answer);
            if flow == Flow::Run && !answer.locks.is_empty() {
                (self.first_locker, self.has_locked) = (self.first_locker.or(Some(self.all.len())), true);
            }
            (statement.savepoint, statement.flow) = (savepoint, flow);
            let outline = unheard.has(statement.seed).then(|| answer.outline()).flatten();
            if let Some(values) = answer.effects().drew.clone() {
                let outline = outline.and_then(|_| answer.outline_without_values());
                self.drew.insert(self.all.len(), Drew { values, outline });
            }
            if flow == Flow::Run && statement.may_write() {
                self.writes.push((self.all.len(), place));
                self.has_drawn_without_locks |= answer.effects().has_drawn_without_locks;
            }
            self.all.push(Step { statement, digest: answer.digest(), outline, is_undone: false });
        }
        // Statements that ran together are under the same savepoints, so an error undoes them all.
        if results.error.is_none() {
            (self.from, self.is_refused) = (self.all.len(), self.is_refused && results.answers.is_empty());
        }
    }

    /// Keeps a read that was answered elsewhere.
    pub fn adopt(&mut self, mut statement: Statement, digest: [u8; 16], savepoint: u32) {
        statement.savepoint = savepoint;
        self.all.push(Step { statement, digest, outline: None, is_undone: false });
        self.from = self.all.len();
    }

    /// Those made after `outer` have been released.
    pub fn mark(&mut self, savepoint: u32, outer: u32) {
        if self.forget_marks_after(outer).first_step != self.all.len() {
            self.marks.push(Mark { savepoint, from: self.from, first_step: self.all.len() });
        }
    }

    /// Returns the steps whose locks it gives up, with one that was refused. They stay, since they too have told the client something.
    pub fn roll_back_to(&mut self, savepoint: u32) -> Option<std::ops::Range<usize>> {
        let (count, is_refused) = (self.all.len(), std::mem::take(&mut self.is_refused));
        let mark =
            Some(self.forget_marks_after(savepoint)).filter(|mark| mark.first_step < count || is_refused)?;
        let undone = std::mem::replace(&mut mark.first_step, count + 1)..count;
        self.from = mark.from;
        self.first_locker.take_if(|step| undone.contains(step));
        for step in &mut self.all[undone.clone()] {
            step.statement.undo_grants();
            step.is_undone = true;
        }
        let digest = Answer::counted(Command::Select, 0).digest();
        self.all.push(Step {
            statement: Statement::rollback_to(savepoint),
            digest,
            outline: None,
            is_undone: false,
        });
        Some(undone.start..count + 1)
    }

    fn forget_marks_after(&mut self, savepoint: u32) -> &mut Mark {
        self.marks.truncate(self.marks.partition_point(|mark| mark.savepoint <= savepoint));
        self.marks.last_mut().expect("the first is before every savepoint")
    }
}
