//! What one node sees of its peers. It measures, and leaves every conclusion to [the judge](super::judge).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bucket::Bucket;
use host::{Instant, TICK};
use protocol::{Decisions, IncarnationId, Log, Roster};

use super::{
    judge::{ABSENT_FOR, DOUBTFUL_FOR, FRESH, SILENT_FOR, SLOW_FOR, subjects_of},
    watchdog::{SLOW, Watchdog},
};
use crate::{
    rpc::{
        link::HANG_UP_AFTER,
        peers::Peers,
        testimony::{Standing, Symptom},
    },
    shared::Context,
};

/// A peer makes up for late answers by being prompt for this many times as long.
const PROMPT_TO_MAKE_UP: u32 = 4;

pub type Finding = (IncarnationId, Symptom, Duration);

/// What we have seen of a node that we observe.
#[derive(Default)]
struct Subject {
    /// The wait for late answers that it has yet to make up for.
    late_for: Duration,
    /// When it last had nothing to make up for.
    even_at: Instant,
    late_at: Instant,
    is_late: bool,
    lagging_since: Option<Instant>,
}

impl Subject {
    /// A node that keeps us waiting for half of the time can hardly complete a payment, so the other half counts too.
    fn stuck_for(&self, now: Instant) -> Duration {
        if self.is_late { (now - self.even_at).min(3 * self.late_for) } else { Duration::ZERO }
    }

    /// `overdue` is how long we have waited for its next answer, if that is too long.
    fn count_lateness(&mut self, now: Instant, elapsed: Duration, overdue: Option<Duration>) {
        if self.late_for.is_zero() {
            self.even_at = Instant(now.0.saturating_sub(overdue.unwrap_or_default().min(HANG_UP_AFTER)));
        }
        self.late_for = match overdue {
            Some(_) if self.is_late => self.late_for + elapsed,
            Some(wait) => self.late_for + wait.min(HANG_UP_AFTER),
            None if now - self.late_at > SLOW_FOR => Duration::ZERO,
            None => self.late_for.saturating_sub(elapsed / PROMPT_TO_MAKE_UP),
        }
        .min(DOUBTFUL_FOR);
        self.is_late = overdue.is_some();
        if self.is_late {
            self.late_at = now;
        }
    }
}

pub struct Observer {
    me: IncarnationId,
    bucket: Bucket,
    log: Arc<Log>,
    decisions: Arc<Decisions>,
    peers: Arc<Peers>,
    watchdog: Arc<Watchdog>,
    subjects: BTreeMap<IncarnationId, Subject>,
    unwell_until: Instant,
    alone_until: Instant,
    /// Whether a finding is about to count.
    is_uneasy: bool,
}

impl Observer {
    pub fn new(cx: &Context, peers: &Arc<Peers>, watchdog: &Arc<Watchdog>) -> Self {
        Self {
            me: cx.me,
            bucket: cx.bucket.clone(),
            log: cx.log.clone(),
            decisions: cx.decisions.clone(),
            peers: peers.clone(),
            watchdog: watchdog.clone(),
            subjects: BTreeMap::new(),
            unwell_until: Instant::default(),
            alone_until: Instant::default(),
            is_uneasy: false,
        }
    }

    pub fn observes(&self, node: IncarnationId) -> bool {
        self.subjects.contains_key(&node)
    }

    pub fn next_look(&self) -> Duration {
        if self.is_uneasy { TICK / 3 } else { TICK }
    }

    /// To be called after sleeping for `slept`, and waking `late_by` more. It finds silence in any peer, and the other
    /// symptoms only in those that we observe.
    pub fn look(
        &mut self,
        roster: &Roster,
        now: Instant,
        slept: Duration,
        late_by: Duration,
    ) -> (Standing, Vec<Finding>) {
        let mut before = std::mem::take(&mut self.subjects);
        self.subjects =
            subjects_of(roster, self.me).map(|it| (it, before.remove(&it).unwrap_or_default())).collect();
        self.watchdog.note_lateness(late_by);
        if late_by > SLOW {
            self.unwell_until = now + FRESH;
        }
        // Answers may be waiting for us to read them.
        let allowance = late_by.max(2 * self.watchdog.lateness());
        let patience = self.peers.usual_patience() + allowance;
        let mut findings = self.find_silence(roster, now, patience);
        let standing = self.standing(roster, now, patience, &findings);

        // A clock of ours that races makes the bucket seem as much slower as it does a peer.
        let slow = (4 * self.decisions.present_round_trip()).clamp(SLOW, SILENT_FOR) + allowance;
        // Payments hold a lock for a round trip, so they jam behind a link that is steadily a little short of that.
        let is_steadily_slow = |node| (slow * 3 / 4..slow).contains(&self.peers.round_trip(node));
        // About twice what our own writes take, whether of late or at this moment.
        let tolerable_lag =
            self.decisions.write_patience().max(2 * self.log.lag().max(self.bucket.latency()));
        self.is_uneasy = self.watchdog.may_have_been_lucky();
        for (&node, subject) in &mut self.subjects {
            let slow = if is_steadily_slow(node) { slow / 2 } else { slow };
            subject.count_lateness(now, slept, Some(self.peers.ping_wait(node, now)).filter(|&it| it > slow));
            if !subject.late_for.is_zero() && now - subject.late_at < HANG_UP_AFTER {
                // One that is answering again is not convicted, but its own word stays in doubt.
                findings.push((node, Symptom::Late, subject.stuck_for(now)));
            }
            let load = self.peers.last_load(node);
            // An idle observer has not noticed if the bucket has just become slow for all, and a seal then takes long.
            let would_do_better = subject.lagging_since.is_some()
                || load.lag() > tolerable_lag * 3 / 4 && self.watchdog.has_written_within(tolerable_lag);
            let lags = would_do_better && load.lag() > tolerable_lag;
            // Every payment waits for the sequencer, so its trouble must be reported the moment that it counts.
            let is_nearly = |time: Duration, limit: Duration| (limit * 2 / 5..limit).contains(&time);
            self.is_uneasy |= load.is_sequencer
                && (is_nearly(self.peers.silent_for(node, now), patience)
                    || !lags && load.lag() > tolerable_lag * 3 / 5);
            self.is_uneasy |= (ABSENT_FOR - 2 * TICK..ABSENT_FOR).contains(&self.peers.silent_for(node, now));
            subject.lagging_since = lags.then(|| subject.lagging_since.unwrap_or(now));
            findings.extend(subject.lagging_since.map(|since| (node, Symptom::Lagging, now - since)));
        }
        (standing, findings)
    }

    fn find_silence(&self, roster: &Roster, now: Instant, patience: Duration) -> Vec<Finding> {
        let mut findings = Vec::new();
        for &node in roster.live.keys() {
            let silent_for = self.peers.silent_for(node, now);
            if silent_for >= patience {
                let symptom =
                    if self.peers.has_answered(node) { Symptom::Silent } else { Symptom::Unreached };
                findings.push((node, symptom, silent_for));
                if silent_for > 2 * HANG_UP_AFTER && self.peers.is_pinged_by(node) {
                    findings.push((node, Symptom::OneWay, silent_for));
                }
            }
        }
        findings
    }

    /// Our subjects are pinged together, so they show at once when we are cut off. The rest show a split soon after.
    fn standing(
        &mut self,
        roster: &Roster,
        now: Instant,
        patience: Duration,
        silent: &[Finding],
    ) -> Standing {
        let serves = |node: &IncarnationId| !roster.is_cordoned(*node);
        let subjects = || self.subjects.keys().copied().filter(serves);
        let most_keep_us_for = |time| {
            2 * subjects().filter(|&it| self.peers.ping_wait(it, now) >= time).count() > subjects().count()
        };
        let silent =
            silent.iter().filter(|(node, symptom, _)| serves(node) && *symptom != Symptom::OneWay).count();
        let is_split = silent > 1 && 2 * silent >= roster.live.keys().copied().filter(serves).count();
        if is_split || most_keep_us_for(patience.max(SLOW)) {
            // Our links will come back one by one, as each is dialed again.
            self.alone_until = now + HANG_UP_AFTER;
        }
        if now < self.unwell_until {
            Standing::Unwell
        } else if now < self.alone_until || most_keep_us_for(patience - TICK * 5 / 4) {
            Standing::Alone
        } else {
            Standing::Well
        }
    }
}
