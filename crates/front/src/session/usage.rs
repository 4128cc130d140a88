//! What this session adds to `pg_stat_statements`.
//!
//! A statement that reads [several databases](super::bringing) is sent in pieces. It counts as one call of the client's own
//! text, in the first database that it names, with the time of all its pieces.

use std::{sync::Arc, time::Duration};

use host::Instant;
use sql::{Spent, Statement, Totals, scan::Query};
use values::Result;

use super::{Session, pending::Reply};
use crate::{Backend, Outcome, Routed};

/// The statements that went to the backend together.
pub struct Sent {
    at: Instant,
    /// A piece other than a rest has none.
    calls: Vec<Option<Call>>,
    /// It is a COMMIT that came alone, and has no answer.
    is_commit: bool,
}

struct Call {
    database: Arc<str>,
    template: Arc<str>,
    earlier: Share,
}

/// What the session has waited, and how much of that its owners spent on the processor, on locks and on pages.
#[derive(Clone, Copy, Default)]
struct Share(Duration, [Duration; 3]);

impl Share {
    fn plus(self, other: Self) -> Self {
        Self(self.0 + other.0, std::array::from_fn(|at| self.1[at] + other.1[at]))
    }
}

/// A statement of several databases whose rest has not been sent yet.
pub struct Spread {
    seed: u64,
    database: Arc<str>,
    template: Arc<str>,
    /// Until its rest is deferred, all the time from here on is its own.
    since: Option<Instant>,
    so_far: Share,
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn send_across_tracked(
        &mut self,
        database: Option<Arc<str>>,
        statement: Statement,
        query: &Query,
        reply: Reply,
    ) -> Result<()> {
        if self.settings.current.tracks_statements {
            let (seed, template, since) =
                (statement.seed, statement.template.clone(), Some(self.front.host.now()));
            self.pending.spread.push(Spread {
                seed,
                database: self.first_database(query).clone(),
                template,
                since,
                so_far: Share::default(),
            });
        }
        let sent = self.send_across(database, statement, query, reply).await;
        let now = self.front.host.now();
        self.pending.spread.iter_mut().for_each(|spread| spread.stop_clock(now));
        sent
    }

    /// With no statements, it is a COMMIT's turn.
    pub(super) fn track(&mut self, routed: &mut [Routed]) {
        let (now, has_pieces) = (self.front.host.now(), !self.pending.spread.is_empty());
        let mut calls = Vec::with_capacity(routed.len());
        for (at, Routed { database, statement, .. }) in routed.iter_mut().enumerate() {
            let spread = self.pending.spread.extract_if(.., |it| it.seed == statement.seed).next();
            let database = database.clone();
            calls.push(match spread {
                Some(mut spread) => {
                    spread.stop_clock(now);
                    Some(Call {
                        database: spread.database,
                        template: spread.template,
                        earlier: spread.so_far,
                    })
                }
                None if has_pieces && self.pending.is_for_session(at) => None,
                None => {
                    Some(Call { database, template: statement.template.clone(), earlier: Share::default() })
                }
            });
            if statement.sender.sends_views {
                Arc::make_mut(statement.sender.view.get_or_insert_default()).is_timed = true;
            }
        }
        // The others have failed, or were answered from a copy.
        self.pending.spread.retain(|spread| spread.since.is_some());
        let is_commit = routed.is_empty();
        if let Some(database) = self.used.last.clone().filter(|_| is_commit) {
            calls.push(Some(Call { database, template: "COMMIT".into(), earlier: Share::default() }));
        }
        // A request that is read a second time has been with the backend since the first.
        let at = self.pending.tracked.take().filter(|_| self.launched.is_some()).map_or(now, |sent| sent.at);
        self.pending.tracked = Some(Box::new(Sent { at, calls, is_commit }));
    }

    /// Statements that went together share the time equally, since only their owners could tell them apart.
    pub(super) fn record_usage(&mut self, sent: Sent, Outcome { answers, error, .. }: &Outcome) {
        let (line, time) = (&self.seat.line, self.front.host.now() - sent.at);
        let sum =
            |of: fn(&Spent) -> Duration| answers.iter().filter_map(|it| it.spent.as_deref()).map(of).sum();
        let all = Share(time, [sum(|it| it.on_processor), sum(|it| it.on_locks), sum(|it| it.on_pages)]);
        let (spread, whole) = (self.pending.spread.last_mut(), sent.calls.iter().flatten().count());
        let among = (whole + usize::from(spread.is_some())).max(1) as u32;
        let share = Share(all.0 / among, all.1.map(|part| part / among));
        if let Some(spread) = spread {
            spread.since = spread.since.map(|since| since + time);
            spread.so_far = spread.so_far.plus(share);
        }
        let rows = answers.iter().map(|it| it.count).chain((sent.is_commit && error.is_none()).then_some(0));
        for (call, rows) in sent.calls.into_iter().zip(rows) {
            // The others are our own, about roles and the like.
            if let Some(Call { database, template, earlier }) =
                call.filter(|it| !it.database.starts_with("pg_"))
            {
                let Share(time, spent) = earlier.plus(share);
                let totals = Totals::of_call(time, (!sql::format13::is_active()).then_some(spent), rows);
                self.front.registry.statistics.record(
                    (line.role.clone(), line.identity.clone()),
                    database,
                    &template,
                    totals,
                );
            }
        }
    }
}

impl Spread {
    fn stop_clock(&mut self, now: Instant) {
        self.so_far.0 += self.since.take().map(|since| now - since).unwrap_or_default();
    }
}
