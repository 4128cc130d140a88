//! One thread of the generator: its arrivals, its connections, and each transaction's retries.
//!
//! Lanes share only the ledger. Each is a single-threaded runtime, so a transaction costs two system
//! calls and no hand-over between threads.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    task::{coop::consume_budget, spawn_local},
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    meter::{Ending, Meter},
    pool::{Pool, backoff},
    read::{integer, only_row},
    stage::Stage,
    workload::{Job, Kind, Workload},
};
use crate::client::{Answer, Connection, Failure, Statement, Style};

pub struct Lane {
    pub stage: Arc<Stage>,
    pub pool: Arc<Pool>,
    pub meter: Arc<Mutex<Meter>>,
    pub workload: RefCell<Workload>,
}

/// What the deliveries of one transaction share.
struct Order {
    kind: Kind,
    job: Job,
    /// The next try, or second delivery, goes through another node if it can.
    last_node: Cell<Option<usize>>,
}

impl Lane {
    /// Starts transactions when they are due, however many are still under way.
    pub async fn open_loop(self: Rc<Self>, rate: f64, during: Range<Instant>) {
        let mut due = during.start;
        loop {
            due += self.workload.borrow_mut().gap(rate);
            if due >= during.end || self.stage.is_over(due) {
                return;
            }
            wait_until(due).await;
            let (kind, job) = self.workload.borrow_mut().draw();
            spawn_local(self.clone().run(kind, job, due));
        }
    }

    pub async fn closed_loop(self: Rc<Self>) {
        while !self.stage.is_over(Instant::now()) {
            let (kind, job) = self.workload.borrow_mut().draw();
            self.clone().run(kind, job, Instant::now()).await;
        }
    }

    /// Sends one request to each of these merchants, evenly spread.
    pub async fn wave(self: Rc<Self>, merchants: Vec<usize>, during: Range<Instant>) {
        let gap = (during.end - during.start) / merchants.len().max(1) as u32;
        for (index, merchant) in merchants.into_iter().enumerate() {
            let due = during.start + gap * index as u32;
            wait_until(due).await;
            let job = self.workload.borrow_mut().first_request(merchant);
            spawn_local(self.clone().run(Kind::First, job, due));
        }
    }

    /// Reads the contended row and writes it back until the stage ends, then says how often it did.
    pub async fn contend(self: Rc<Self>) {
        let mut commits = 0;
        while !self.stage.is_over(Instant::now()) {
            let job = self.workload.borrow().contended_invoice();
            let ending = self.clone().run(Kind::Contended, job, Instant::now()).await;
            commits +=
                u64::from(ending == Ending::Committed && self.stage.measured.contains(&Instant::now()));
        }
        self.stage.contenders.lock().push(commits);
    }

    async fn run(self: Rc<Self>, kind: Kind, job: Job, due: Instant) -> Ending {
        let redelivery = if let Job::Write(_) = job { self.workload.borrow_mut().redelivery() } else { None };
        let order = Order { kind, job, last_node: Cell::new(None) };
        let first = self.deliver(&order, due, Ending::Committed);
        let ending = match redelivery {
            None => first.await,
            // Boxed, so that the other 99% of tasks stay small.
            Some(delay) => {
                let second = async {
                    wait_until(due + delay).await;
                    self.deliver(&order, due + delay, Ending::Repeated).await
                };
                Box::pin(futures::future::join(first, second)).await.0
            }
        };
        if let Job::Write(write) = order.job {
            write.end(&self.stage.ledger);
        }
        ending
    }

    /// Tries until there is a final answer, or patience ends.
    async fn deliver(&self, order: &Order, due: Instant, success: Ending) -> Ending {
        let clients = &self.stage.options.clients;
        let give_up = due + clients.patience;
        let (mut retries, mut through_victim) = (0, false);
        order.job.merchants().for_each(|merchant| self.stage.service.want(merchant, due));
        let ending = loop {
            let taken = timeout_at(give_up, self.pool.take(order.last_node.get())).await;
            let Ok(mut pooled) = taken else { break Ending::Failed };
            order.last_node.set(Some(pooled.node));
            let sent = Instant::now();
            if retries == 0 {
                self.meter.lock().sent(due, sent);
            }
            let result =
                timeout_at(sent + clients.timeout, self.try_once(order, &mut pooled.connection)).await;
            let result = result.unwrap_or_else(|_| Err(Failure::Unknown("no answer in time".into())));
            through_victim |= self.stage.outages.is_victim(pooled.node);
            self.pool.give_back(pooled);
            if matches!(&result, Err(failure) if failure.code() == Some("40001")) {
                self.meter.lock().refused(sent, Instant::now());
            }
            match order.job.judge(&self.stage.ledger, result, success) {
                Some(ending) => break ending,
                None if clients.retries == Some(retries) || Instant::now() >= give_up => {
                    break Ending::Failed;
                }
                None => retries += 1,
            }
            sleep(backoff(retries)).await;
        };
        let (now, mut meter) = (Instant::now(), self.meter.lock());
        // A merchant has only one first request, however often that is delivered.
        let repeats_first = order.kind == Kind::First && success == Ending::Repeated;
        meter.ended(if repeats_first { Kind::Write } else { order.kind }, ending, retries, due, now);
        for merchant in order.job.merchants() {
            meter.outage(self.stage.service.end(merchant, ending != Ending::Failed, now), now);
        }
        self.stage.outages.note(&order.job, due..now, through_victim);
        ending
    }

    async fn try_once(&self, order: &Order, connection: &mut Connection) -> Result<Vec<Answer>, Failure> {
        let (clients, ledger) = (&self.stage.options.clients, &self.stage.ledger);
        let contender = (order.kind == Kind::Contended).then_some(Duration::from_millis(1));
        if let Some(think) = clients.think.or(contender) {
            let result = Box::pin(self.converse(order, connection, think)).await;
            connection.roll_back().await;
            return result;
        }
        let mut statements = order.job.statements(ledger, &[]);
        if clients.style == Style::Stepwise {
            return Box::pin(connection.transaction(clients.style, &statements)).await;
        } else if clients.begin {
            statements.insert(0, Statement::new("BEGIN"));
            statements.push(Statement::new("COMMIT"));
        }
        let mut answers = connection.hand_over(clients.style, statements).await?;
        answers.retain(|answer| !clients.begin || answer.tag != "BEGIN" && answer.tag != "COMMIT");
        Ok(answers)
    }

    /// An interactive transaction: what it writes depends on what it was told.
    async fn converse(
        &self,
        Order { job, kind, .. }: &Order,
        connection: &mut Connection,
        think: Duration,
    ) -> Result<Vec<Answer>, Failure> {
        let (clients, ledger) = (&self.stage.options.clients, &self.stage.ledger);
        let mut say = async |statement| {
            let answers =
                connection.send(clients.style, &[statement]).await.map_err(Failure::before_commit)?;
            wait_until(Instant::now() + think).await;
            Ok::<_, Failure>(answers)
        };
        say(Statement::new("BEGIN")).await?;
        let lookups = if let Job::Write(write) = job { write.lookups(ledger) } else { Vec::new() };
        let mut totals = Vec::new();
        for mut lookup in lookups {
            lookup.sql.push_str(if clients.interactive || *kind == Kind::Contended {
                " FOR UPDATE"
            } else {
                ""
            });
            let answers = say(lookup).await?;
            let Some(total) = answers.first().and_then(|answer| integer(only_row(answer).ok()?, 0).ok())
            else {
                ledger.violation(format!("looking up a total gave {answers:?}"));
                return Err(Failure::NeverSent("nothing to add to".into()));
            };
            totals.push(total);
        }
        let mut answers = Vec::new();
        for statement in job.statements(ledger, &totals) {
            answers.extend(say(statement).await?);
        }
        connection.query("COMMIT").await?;
        Ok(answers)
    }
}

/// Timers round up to a millisecond, so one is set only for a moment that is still to come.
async fn wait_until(due: Instant) {
    if due > Instant::now() { sleep_until(due).await } else { consume_budget().await }
}
