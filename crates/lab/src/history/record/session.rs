//! One connection, running plans and writing down exactly what it sent and was told.

use std::time::Duration;

use host::Stream;

use super::{Plan, Workload, sql};
use crate::{
    client::{self, Connection, Failure, Statement, Style},
    history::{Action, Answer, Outcome, Step, Table, Transaction, WriteId},
};

/// Between the statements of an interactive transaction.
const THINKING: Duration = Duration::from_millis(2);

pub struct Session {
    workload: Workload,
    node: usize,
    connection: Connection<Box<dyn Stream>>,
    /// Whether a transaction's first read, and some of its others, go through fleet tables.
    pub(super) reads_fleet: bool,
}

/// A transaction under way.
struct Attempt {
    id: u64,
    steps: Vec<Step>,
    /// Until COMMIT is sent, a lost connection is as good as ROLLBACK.
    may_commit: bool,
    /// If its answers are provisional, how many of them have been vouched for.
    vouched: Option<usize>,
}

impl Attempt {
    fn vouch(&mut self) {
        self.vouched = self.vouched.and(Some(self.steps.len()));
    }
}

impl Session {
    pub(super) fn new(workload: Workload, node: usize, connection: Connection<Box<dyn Stream>>) -> Self {
        Self { workload, node, connection, reads_fleet: false }
    }

    pub fn is_broken(&self) -> bool {
        self.connection.is_broken()
    }

    pub(super) fn node(&self) -> usize {
        self.node
    }

    pub async fn run(&mut self, plan: &Plan) -> Outcome {
        let transaction = self.attempt(plan).await;
        let outcome = transaction.outcome.clone();
        self.workload.0.transactions.lock().push(transaction);
        self.roll_back().await;
        outcome
    }

    /// One query that is no part of a plan.
    pub(super) async fn command(&mut self, sql: &str) -> Result<Vec<client::Answer>, Failure> {
        let answers =
            self.workload.0.host.timeout(self.workload.0.shape.patience, self.connection.query(sql));
        answers.await.unwrap_or(Err(Failure::Unknown("no answer".into())))
    }

    /// The record of a transaction that failed before its first step.
    pub(super) fn failed(&self, failure: &Failure) -> Transaction {
        let (id, now) = (self.workload.0.planner.lock().transaction_id(), self.workload.now());
        let (node, style, steps) = (self.node, Style::Text, Vec::new());
        Transaction { id, node, style, start: now, end: now, steps, outcome: failure.into(), unvouched: 0 }
    }

    pub(super) async fn roll_back(&mut self) {
        self.workload.0.host.timeout(self.workload.0.shape.patience, self.connection.roll_back()).await;
    }

    /// It may leave a failed transaction open.
    pub(super) async fn attempt(&mut self, plan: &Plan) -> Transaction {
        let workload = self.workload.clone();
        let (host, patience) = (&workload.0.host, workload.0.shape.patience);
        let id = workload.0.planner.lock().transaction_id();
        let mut attempt = Attempt { id, steps: Vec::new(), may_commit: false, vouched: None };

        let start = workload.now();
        let ending = host.timeout(patience, async {
            match plan.style {
                Style::Stepwise => self.step_through(plan, &mut attempt).await,
                _ => self.send_whole(plan, &mut attempt).await,
            }
        });
        let outcome = match ending.await.unwrap_or(Err(Outcome::Unknown)) {
            Ok(()) if plan.commits => Outcome::Committed,
            Ok(()) => Outcome::RolledBack,
            Err(Outcome::Unknown) if !attempt.may_commit => Outcome::RolledBack,
            Err(outcome) => outcome,
        };
        let (node, style, end, steps) = (self.node, plan.style, workload.now(), attempt.steps);
        let unvouched = attempt.vouched.map_or(0, |vouched| steps.len() - vouched);
        Transaction { id, node, style, start, end, steps, outcome, unvouched }
    }

    async fn send_whole(&mut self, plan: &Plan, attempt: &mut Attempt) -> Result<(), Outcome> {
        let explicit =
            !plan.commits || plan.actions.contains(&Action::Savepoint) || self.workload.pick(2) == 0;
        attempt.may_commit = plan.commits;
        let (begin, end) = (explicit.then_some("BEGIN"), explicit.then_some(ending(plan)));
        self.exchange(plan.style, begin, &plan.actions, end, attempt).await
    }

    async fn step_through(&mut self, plan: &Plan, attempt: &mut Attempt) -> Result<(), Outcome> {
        let style = [Style::Text, Style::Stepwise][self.workload.pick(2)];
        self.exchange(style, Some("BEGIN"), &[], None, attempt).await?;
        if self.workload.0.provisional.get().is_some_and(|&share| self.workload.pick(100) < share) {
            let asked = self.connection.query("SET LOCAL bucketbound.answers = provisional").await;
            asked.map_err(|failure| Outcome::from(&failure))?;
            attempt.vouched = Some(0);
        }
        let mut remaining = &plan.actions[..];
        while let [action, rest @ ..] = remaining {
            let undo = rest.iter().position(|action| *action == Action::Undo);
            let rescue = undo.filter(|undo| !rest[..*undo].contains(&Action::Savepoint));
            let answered = self.exchange(style, None, &[*action], None, attempt).await;
            if answered == Err(Outcome::Rejected) {
                attempt.vouch();
            }
            remaining = match (answered, rescue) {
                (Err(Outcome::Rejected), Some(undo)) => &rest[undo..],
                (result, _) => result.map(|()| rest)?,
            };
            let host = &self.workload.0.host;
            host.sleep(host.jitter(THINKING)).await;
        }
        attempt.may_commit = plan.commits;
        self.exchange(style, None, &[], Some(ending(plan)), attempt).await.inspect(|()| attempt.vouch())
    }

    /// One round trip. An error says how the transaction ends, unless a savepoint rescues it.
    async fn exchange(
        &mut self,
        style: Style,
        begin: Option<&str>,
        actions: &[Action],
        end: Option<&str>,
        attempt: &mut Attempt,
    ) -> Result<(), Outcome> {
        let mut statements = Vec::from_iter(begin.map(Statement::new));
        // For each statement, the step that it belongs to.
        let mut owners = vec![None; statements.len()];
        // The reads that share a statement with the append after them.
        let (mut shared, mut actions) = (Vec::new(), actions.iter().copied().peekable());
        while let Some(action) = actions.next() {
            let number = attempt.steps.len();
            attempt.steps.push(Step { action, answer: Answer::Silence });
            match (action, actions.peek().copied(), self.workload.home_of_join()) {
                (Action::Read(row), ..)
                    if self.reads_fleet && (number == 0 || self.workload.pick(3) == 0) =>
                {
                    statements.push(sql::read_from_fleet(row));
                }
                (Action::Read(read), Some(next @ Action::Append(row)), Some(_))
                    if read.table == Table::Lists =>
                {
                    statements.push(sql::append_and_read(row, WriteId::new(attempt.id, number + 1), read));
                    attempt.steps.push(Step { action: next, answer: Answer::Silence });
                    shared.extend(actions.next().map(|_| number));
                }
                (Action::Read(row), _, Some(home)) => statements.push(sql::read_from(home, row)),
                _ => statements.extend(sql::statements(action, WriteId::new(attempt.id, number))),
            }
            owners.resize(statements.len(), Some(number));
        }
        statements.extend(end.map(Statement::new));
        owners.resize(statements.len(), None);

        let (answers, refusal) = match self.connection.send(style, &statements).await {
            Ok(answers) => (answers, None),
            Err(Failure::Refused(mut refusal)) => (std::mem::take(&mut refusal.answers), Some(refusal)),
            Err(Failure::NeverSent(_)) => return Err(Outcome::RolledBack),
            Err(Failure::Unknown(_)) => return Err(Outcome::Unknown),
        };
        for ((answer, owner), statement) in answers.iter().zip(&owners).zip(&statements) {
            let unexpected = || Outcome::Unexpected(format!("{statement} gave {answer:?}"));
            match owner.map(|number| &mut attempt.steps[number]) {
                Some(step) => step.answer = sql::answer(step.action, answer).ok_or_else(unexpected)?,
                None if answer.tag != statement.sql => return Err(unexpected()),
                None => {}
            }
            owner
                .iter()
                .filter(|it| shared.contains(it))
                .for_each(|read| attempt.steps[read + 1].answer = Answer::Done);
        }
        let Some(refusal) = refusal else {
            let complete = answers.len() == statements.len();
            return if complete { Ok(()) } else { Err(Outcome::Unexpected("answers are missing".into())) };
        };
        // PostgreSQL has a code of its own for a deadlock.
        if matches!(&*refusal.code, "40001" | "40P01") {
            return Err(Outcome::Refused);
        }
        let unexpected = || Outcome::Unexpected(refusal.to_string());
        let failed = owners.get(answers.len()).copied().flatten().ok_or_else(unexpected)?;
        let step = &mut attempt.steps[failed];
        step.answer = sql::rejection(step.action, &refusal.code).ok_or_else(unexpected)?;
        Err(Outcome::Rejected)
    }
}

fn ending(plan: &Plan) -> &'static str {
    if plan.commits { "COMMIT" } else { "ROLLBACK" }
}
