//! Clients that ask for `now()`, and read as of it: at once, and again much later through other nodes.
//! They also read fleet tables.

use std::{ops::Range, time::Duration};

use anyhow::{Context, anyhow};
use futures::future::join_all;

use super::{RETRY_PAUSE, Session, Workload, sql};
use crate::{
    client::{Failure, Statement},
    history::{Moment, Now, Outcome, Reading},
};

const OUT_OF_RANGE: &str = "22023";
/// The cluster's clock may run this far ahead of the true time, so that a moment seems older than it is.
const SKEW: Duration = Duration::from_secs(12);
/// How many requests go over one connection.
const VISIT: usize = 8;
const LAST_READS: usize = 16;

/// How a workload looks back.
#[derive(Clone, Copy, Debug)]
pub struct Hindsight {
    pub readers: usize,
    /// Clients that make copies of the databases.
    pub copiers: usize,
    /// Set for the cluster, if given. Otherwise any moment may be refused as too old.
    pub retention: Option<Duration>,
}

/// What the clients that look back have in common.
#[derive(Clone, Copy)]
pub(super) struct Outlook {
    /// A moment after the tables were created, from before any clock was disturbed.
    first: Moment,
    /// When that was given, which relates the history's clock to the true time.
    first_given: Duration,
    retention: Duration,
}

impl Workload {
    /// Starts the clients that read the past. The clocks must still be right.
    pub async fn look_back(&self, hindsight: Hindsight) -> anyhow::Result<()> {
        if let Some(retention) = hindsight.retention {
            let alter = format!("ALTER SYSTEM SET bucketbound.retention = '{} ms'", retention.as_millis());
            self.errand(vec![Statement::new(alter)])
                .await
                .map_err(|it| anyhow!("setting the retention: {it}"))?;
        }
        if hindsight.readers > 0 {
            self.errand(sql::fleet_tables()).await.map_err(|it| anyhow!("defining fleet tables: {it}"))?;
        }
        let first_given = self.now();
        let answers = self.errand(vec![Statement::new("SELECT now()")]).await?;
        let first = answers[0].rows[0].text(0).and_then(Moment::parse).context("now() is not a time")?;
        let outlook = Outlook { first, first_given, retention: hindsight.retention.unwrap_or_default() };
        self.0.outlook.get_or_init(|| outlook);
        (0..hindsight.readers).for_each(|_| self.spawn(self.clone().reader(outlook)));
        (0..hindsight.copiers).for_each(|_| self.spawn(self.clone().copier(outlook)));
        Ok(())
    }

    /// For the end of a run: nodes that have only the bucket to go by must give the same answers.
    pub(super) async fn read_moments_back(&self) {
        let Some(&outlook) = self.0.outlook.get() else { return };
        let read = |_| async move {
            if let Some(mut session) = self.session(self.pick(self.0.shape.nodes)).await {
                self.read_as_of(&mut session, self.any_moment(outlook), outlook).await;
            }
        };
        join_all((0..LAST_READS).map(read)).await;
    }

    async fn reader(self, outlook: Outlook) {
        while self.rest(self.0.host.jitter(self.0.shape.pause)).await {
            match self.session(self.pick(self.0.shape.nodes)).await {
                Some(session) => self.visit(session, outlook).await,
                None => _ = self.rest(RETRY_PAUSE).await,
            }
        }
    }

    async fn visit(&self, mut session: Session, outlook: Outlook) {
        let mut nows = Vec::new();
        for _ in 0..VISIT {
            let now = if self.pick(3) == 0 { self.ask_for_now(&mut session).await } else { None };
            // A node whose clock has been set back may name a time before there were tables.
            let fresh = now.as_ref().map(|(moment, _)| *moment).filter(|moment| *moment >= outlook.first);
            nows.extend(now);
            self.read_as_of(&mut session, fresh.unwrap_or_else(|| self.any_moment(outlook)), outlook).await;
            if self.pick(4) == 0 && !session.is_broken() {
                self.read_fleet(&mut session, outlook).await;
            }
            if session.is_broken() || !self.rest(self.0.host.jitter(self.0.shape.pause)).await {
                break;
            }
        }
        let now = |(moment, asked)| Now { moment, node: session.node(), asked };
        self.0.past.lock().nows.extend(nows.into_iter().map(now));
    }

    async fn ask_for_now(&self, session: &mut Session) -> Option<(Moment, Range<Duration>)> {
        session.command("RESET bucketbound.as_of").await.ok()?;
        let start = self.now();
        let moment = Moment::parse(session.command("SELECT now()").await.ok()?[0].rows[0].text(0)?)?;
        Some((moment, start..self.now()))
    }

    async fn read_as_of(&self, session: &mut Session, moment: Moment, outlook: Outlook) {
        let mut transaction = match session.command(&moment.setting()).await {
            Ok(_) => {
                let plan = self.0.planner.lock().retrospect();
                session.attempt(&plan).await
            }
            Err(failure) => session.failed(&failure),
        };
        self.excuse_range(&mut transaction.outcome, moment, outlook);
        self.0.past.lock().readings.push(Reading { as_of: Some(moment), transaction, copy: None });
        session.roll_back().await;
    }

    async fn read_fleet(&self, session: &mut Session, outlook: Outlook) {
        if session.command("RESET bucketbound.as_of").await.is_err() {
            return;
        }
        let (plan, began) = (self.0.planner.lock().retrospect(), self.true_time(outlook));
        session.reads_fleet = true;
        let mut transaction = session.attempt(&plan).await;
        session.reads_fleet = false;
        self.excuse_range(&mut transaction.outcome, began, outlook);
        self.0.past.lock().readings.push(Reading { as_of: None, transaction, copy: None });
        session.roll_back().await;
    }

    fn true_time(&self, outlook: Outlook) -> Moment {
        outlook.first.plus(self.now() - outlook.first_given)
    }

    /// Mostly one that has been read, since it must read the same again. Otherwise one that nobody has
    /// fixed: a little after a recent one, where writes may still be under way.
    pub(super) fn any_moment(&self, outlook: Outlook) -> Moment {
        let readings = &self.0.past.lock().readings;
        let reach = [4, 40, 400, usize::MAX][self.pick(4)].min(readings.len());
        let known = (reach > 0).then(|| readings[readings.len() - 1 - self.pick(reach)].as_of).flatten();
        let shift = [0, 0, 0, 1 + self.pick(50_000)][self.pick(4)];
        known.unwrap_or(outlook.first).plus(Duration::from_micros(shift as u64))
    }

    /// Turns an error about a moment's range into a refusal, unless the moment is well within the retention.
    /// Any moment may be in the future of a node that is cut off from the one that gave it.
    pub(super) fn excuse_range(&self, outcome: &mut Outcome, moment: Moment, outlook: Outlook) {
        let Outcome::Unexpected(error) = outcome else { return };
        let may_have_expired = moment.plus(outlook.retention) < self.true_time(outlook).plus(SKEW);
        if error.starts_with(OUT_OF_RANGE) && (error.contains("future") || may_have_expired) {
            self.0.past.lock().out_of_range += 1;
            *outcome = Outcome::Refused;
        }
    }
}

impl From<&Failure> for Outcome {
    fn from(failure: &Failure) -> Self {
        match failure {
            Failure::Unknown(_) => Self::Unknown,
            Failure::Refused(refusal) if !matches!(&*refusal.code, "40001" | "57P01" | "57P03") => {
                Self::Unexpected(refusal.to_string())
            }
            Failure::Refused(_) | Failure::NeverSent(_) => Self::Refused,
        }
    }
}
