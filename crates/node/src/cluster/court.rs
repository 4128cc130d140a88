//! Gathers the reports, puts them to [the judge](super::judge), and carries out its verdicts.
//!
//! Every node does this for itself. Testimony goes over the peer links, and only while something is wrong, so a
//! healthy cluster pays for nothing but its observers' pings.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use host::{Host, Instant, Map, TICK};
use parking_lot::Mutex;
use protocol::{Decisions, IncarnationId, Log, Members};
use tokio::sync::Notify;

use super::{
    audience::Audience,
    judge::{
        ABSENT_FOR, Action, Circumstances, DOUBTFUL_FOR, FRESH, Report, SILENT_FOR, SLOW_FOR, is_widespread,
        judge, observers_of, outvoted,
    },
    observer::{Finding, Observer},
    watchdog::{SLOW, Watchdog},
};
use crate::{
    rpc::{
        message::Notice,
        peers::Peers,
        testimony::{Complaint, Standing, Symptom, Testimony},
    },
    shared::Context,
    times::{LATELY, LONGEST_OUTAGE},
};

pub const CUT_OFF: &str = "we reach the bucket but not our peers";

/// Our trials of what a peer complains of.
#[derive(Default)]
struct Trial {
    is_under_way: bool,
    began_at: Instant,
    /// When we first did better, and when the last trial began in which we did.
    won: Option<(Instant, Instant)>,
    complained_at: Instant,
}

#[derive(Default)]
struct State {
    /// By observer.
    reports: BTreeMap<IncarnationId, Vec<Report>>,
    trials: BTreeMap<(IncarnationId, Symptom), Trial>,
    replaced: Map<IncarnationId, Instant>,
    outvoted: Map<IncarnationId, Instant>,
    /// With whether it lagged.
    deposed: Map<IncarnationId, (Instant, bool)>,
    /// The judge's last.
    verdict: Vec<Action>,
    /// When the judge last found fault with us.
    faulted_at: Option<Instant>,
    convicted_of: Option<Symptom>,
    looked_at: Instant,
    /// Our own, with when we last made each.
    complaints: BTreeMap<Symptom, (Complaint, Instant)>,
    /// The rest of our side of a split may be cordoned too, and needs a moment longer to come back.
    stands_firm_until: Instant,
}

pub struct Court {
    host: Host,
    me: IncarnationId,
    joined_at: Instant,
    log: Arc<Log>,
    members: Arc<Members>,
    decisions: Arc<Decisions>,
    peers: Arc<Peers>,
    pub watchdog: Arc<Watchdog>,
    state: Mutex<State>,
    news: Notify,
    verdicts: Notify,
}

impl Court {
    pub fn new(cx: &Context, peers: &Arc<Peers>) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            me: cx.me,
            joined_at: cx.host.now(),
            log: cx.log.clone(),
            members: cx.members.clone(),
            decisions: cx.decisions.clone(),
            peers: peers.clone(),
            watchdog: Watchdog::new(cx),
            state: Mutex::default(),
            news: Notify::new(),
            verdicts: Notify::new(),
        })
    }

    pub fn avoids(&self, node: IncarnationId) -> bool {
        self.state.lock().verdict.contains(&Action::Avoid(node))
    }

    /// Whether it is a suspect for hardly running. It still answers, but each step of a payment takes one of its turns.
    pub fn finds_starved(&self, node: IncarnationId) -> bool {
        let state = self.state.lock();
        let is_starved = |it: &Report| it.subject == node && it.symptom == Symptom::Starved;
        state.verdict.contains(&Action::Suspect(node))
            && state.reports.get(&node).is_some_and(|own| own.iter().any(is_starved))
    }

    pub fn gives_up_on(&self, node: IncarnationId) -> bool {
        self.state.lock().verdict.contains(&Action::GiveUpOn(node))
    }

    pub fn relieves(&self, node: IncarnationId) -> bool {
        self.state.lock().verdict.contains(&Action::Relieve(node))
    }

    /// Returns once a node is to be avoided.
    pub async fn avoided(&self, node: IncarnationId) {
        loop {
            let verdicts = self.verdicts.notified();
            if self.avoids(node) {
                return;
            }
            verdicts.await;
        }
    }

    /// Whether the judge has found fault with us within this time, or we have only just woken from a pause.
    pub fn has_faulted_us(&self, within: Duration) -> bool {
        let (now, state) = (self.host.now(), self.state.lock());
        state.faulted_at.is_some_and(|at| now - at < within)
            || now - state.looked_at.max(self.joined_at) > FRESH
    }

    /// What we have lately complained of. On a busy host all limp, so that counts only if we were replaced for it.
    pub fn complaints(&self) -> Vec<Complaint> {
        let (now, state) = (self.host.now(), self.state.lock());
        let recent = state.complaints.values().filter(|(_, at)| now - *at < LATELY).map(|(it, _)| it.clone());
        recent.filter(|it| it.request.is_some() || state.convicted_of == Some(it.symptom)).collect()
    }

    pub fn note_deposed(&self, sequencer: IncarnationId) {
        let mut state = self.state.lock();
        // Its observers may have stopped finding that it lags, but its own complaints are remembered.
        let is_of_bucket =
            |it| matches!(it, Symptom::Lagging | Symptom::SlowRequests | Symptom::CutFromBucket);
        let lagged =
            state.reports.values().flatten().any(|it| it.subject == sequencer && is_of_bucket(it.symptom));
        state.deposed.insert(sequencer, (self.host.now(), lagged));
    }

    pub fn note_replaced(&self, node: IncarnationId, symptom: Symptom) {
        if node == self.me {
            let mut state = self.state.lock();
            (state.faulted_at, state.convicted_of) = (Some(self.host.now()), Some(symptom));
        }
        self.state.lock().replaced.insert(node, self.host.now());
        let cause = match symptom {
            Symptom::CutFromBucket => "it does not reach the bucket, and its observers do",
            Symptom::SlowRequests => "its work has stalled, and that of its observers has not",
            Symptom::Limping | Symptom::Starved => "it is paused most of the time",
            Symptom::Late => "its observers hardly get an answer from it",
            _ => "its observers get no answer from it",
        };
        self.members.declare_gone(node, cause);
    }

    /// Looks at our peers for ever, and tells our [`Audience`] what is wrong with those that we observe, and with us.
    pub async fn testify(self: Arc<Self>, mut observer: Observer) {
        let (mut told, mut told_at, mut audience) = (Vec::new(), Instant::default(), Audience::default());
        loop {
            // At uneven times, or a quota whose period matched ours would never make us late.
            let (began, slept) = (self.host.now(), self.host.jitter(observer.next_look()));
            self.host.sleep(slept).await;
            let (now, roster) = (self.host.now(), self.members.roster());
            let (standing, mut findings) =
                observer.look(&roster, now, slept, (now - began).saturating_sub(slept));
            findings.extend(self.confirmed_complaints(now));
            let complaints = self.watchdog.complaints();
            if standing == Standing::Well && complaints.iter().all(|it| it.symptom != Symptom::CutFromBucket)
            {
                self.members.note_in_touch();
            }
            {
                let mut state = self.state.lock();
                state.looked_at = now;
                state.complaints.extend(complaints.iter().map(|it| (it.symptom, (it.clone(), now))));
                if standing == Standing::Unwell {
                    state.faulted_at = Some(now);
                }
                if roster.is_cordoned(self.me) {
                    state.stands_firm_until = now + LATELY / 2;
                }
            }
            let mut testimony = Testimony { observer: self.me, standing, findings, complaints };
            self.hear(&testimony);

            testimony.findings.retain(|&(node, ..)| observer.observes(node) && !roster.is_cordoned(self.me));
            let gist =
                Vec::from_iter(reports(&testimony, now).map(|it| (it.subject, it.symptom, it.standing)));
            let is_urgent = |it: &Complaint| match it.symptom {
                Symptom::CutFromBucket => it.stuck_for.abs_diff(ABSENT_FOR) < SLOW,
                // It may be long before we run again.
                Symptom::Starved => it.stuck_for < ABSENT_FOR,
                _ => false,
            };
            let has_just_counted = |&(_, symptom, time): &Finding| {
                symptom == Symptom::Silent && (ABSENT_FOR..SILENT_FOR + (now - told_at)).contains(&time)
            };
            let is_urgent =
                testimony.complaints.iter().any(is_urgent) || testimony.findings.iter().any(has_just_counted);
            let every = if is_urgent { Duration::ZERO } else { FRESH / 5 };
            if gist != told || !gist.is_empty() && now - told_at > every {
                let (testimony, is_sequencer) =
                    (Arc::new(testimony), |it| self.peers.last_load(it).is_sequencer);
                for peer in audience.of(&testimony, &roster, is_sequencer, now) {
                    self.peers.tell(peer, Notice::Testimony(testimony.clone()));
                }
                (told, told_at) = (gist, now);
            }
        }
    }

    pub fn hear(self: &Arc<Self>, testimony: &Testimony) {
        let (now, node) = (self.host.now(), testimony.observer);
        let new = Vec::from_iter(reports(testimony, now));
        {
            let mut state = self.state.lock();
            if new.is_empty() && state.reports.is_empty() {
                return;
            }
            let kept = state.reports.entry(node).or_default();
            let before = kept.len();
            // A node that has just had trouble of its own may only be lucky now.
            kept.retain(|old| {
                old.subject == node && !testimony.complaints.iter().any(|it| it.symptom == old.symptom)
            });
            kept.extend(new);
            // What has only lasted longer can wait for our own next look, unless that is just long enough.
            let may_convict = |it: &Report| {
                it.symptom == Symptom::Silent && (ABSENT_FOR..SILENT_FOR + TICK).contains(&it.stuck_for)
            };
            if node == self.me || kept.len() != before || kept.iter().any(may_convict) {
                self.news.notify_one();
            }
        }
        for complaint in
            testimony.complaints.iter().filter(|it| node != self.me && it.symptom != Symptom::Swamped)
        {
            if complaint.symptom == Symptom::CutFromBucket {
                self.watchdog.suspect_a_cut();
            }
            if observers_of(&self.members.roster(), node).any(|it| it == self.me) {
                let mut state = self.state.lock();
                let trial = state.trials.entry((node, complaint.symptom)).or_default();
                let gap = if complaint.symptom == Symptom::SlowRequests { 2 * SLOW } else { TICK };
                trial.complained_at = now;
                if !trial.is_under_way && now - trial.began_at >= gap {
                    (trial.is_under_way, trial.began_at) = (true, now);
                    self.host.duty(self.clone().try_for_ourselves(node, complaint.clone(), now));
                }
            }
        }
    }

    async fn try_for_ourselves(self: Arc<Self>, node: IncarnationId, complaint: Complaint, began: Instant) {
        let (key, symptom) = ((node, complaint.symptom), complaint.symptom);
        let (alike, is_ours_too, won) = {
            let state = self.state.lock();
            let complainers = state.reports.values().flatten().filter(|it| {
                it.observer == it.subject && it.symptom == symptom && began - it.heard_at < SLOW_FOR / 2
            });
            let is_ours_too = complainers.clone().any(|it| it.observer == self.me);
            (complainers.count(), is_ours_too, state.trials.get(&key).and_then(|it| it.won))
        };
        // Trials must not add to an overload, if they could convict nobody.
        let is_futile =
            is_ours_too || is_widespread(symptom, alike.saturating_sub(1), &self.members.roster());
        let may_convict = won.is_some_and(|(first, _)| began - first >= SLOW_FOR / 2);
        let does_better = !is_futile && self.watchdog.does_better(&complaint).await;
        let lacks_room = does_better && may_convict && alike > 1 && !self.watchdog.has_room(&complaint).await;
        let (now, mut state) = (self.host.now(), self.state.lock());
        let trial = state.trials.entry(key).or_default();
        trial.is_under_way = false;
        // We start again, so that the connections that we have gained go back to those who lack them.
        if lacks_room || is_ours_too || !does_better && symptom != Symptom::SlowRequests {
            trial.won = None;
        } else if does_better {
            trial.won = Some((won.map_or(now, |(first, _)| first), began));
        }
    }

    /// When the bucket recovers for everyone, a slow request from before would lose to ours from after. So a
    /// complaint counts only for as long as it has gone on since we first did better, and the least that it had lasted.
    fn confirmed_complaints(&self, now: Instant) -> Vec<Finding> {
        let trials = &mut self.state.lock().trials;
        // A stall seems to end whenever the node follows a request that is only unlucky.
        let gap = |symptom| if symptom == Symptom::SlowRequests { SLOW_FOR } else { FRESH };
        trials.retain(|&(_, symptom), trial| now - trial.complained_at < gap(symptom));
        let confirmed = |(&(node, symptom), trial): (&(IncarnationId, Symptom), &Trial)| {
            let (first, last) = trial.won?;
            let before = match symptom {
                Symptom::SlowRequests => SLOW_FOR / 2,
                Symptom::Limping => SLOW_FOR / 4,
                _ => SILENT_FOR / 2,
            };
            Some((node, symptom, before + (last - first)))
        };
        trials.iter().filter_map(confirmed).collect()
    }

    /// Has the judge look at each piece of news, and acts.
    pub async fn sit(self: Arc<Self>, suspect: impl Fn(Vec<IncarnationId>)) {
        loop {
            self.news.notified().await;
            let mut suspects = Vec::new();
            for action in self.deliberate() {
                match action {
                    Action::Avoid(_) => self.verdicts.notify_waiters(),
                    Action::Suspect(node) => suspects.push(node),
                    Action::GiveUpOn(_) | Action::Relieve(_) => {}
                    // It is waiting for its trouble to end, and would only come back the same.
                    Action::Replace(node, _)
                        if self
                            .members
                            .roster()
                            .live
                            .get(&node)
                            .is_some_and(|it| it.cordoned && it.is_on_standby) => {}
                    Action::Replace(node, symptom) => {
                        self.peers.tell_all(&Notice::Replaced(node, symptom));
                        self.note_replaced(node, symptom);
                    }
                    Action::BearWithSlowVoters => self.decisions.allow_for_overload(FRESH),
                    Action::GiveWay if self.host.now() < self.state.lock().stands_firm_until => {}
                    Action::GiveWay => self.log.end(CUT_OFF),
                }
            }
            suspect(suspects);
            self.host.sleep(TICK / 10).await;
        }
    }

    fn deliberate(&self) -> Vec<Action> {
        let (now, roster) = (self.host.now(), self.members.roster());
        let (sees_heartbeats, clock_races) =
            (self.members.sees_heartbeats(), self.members.does_our_clock_race());
        let stood_in_at = self.members.stood_in_at();
        let state = &mut *self.state.lock();
        state.reports.retain(|_, reports| {
            reports.retain(|it| now - it.heard_at < LATELY);
            !reports.is_empty()
        });
        state.replaced.retain(|_, at| now - *at < LATELY);
        state.deposed.retain(|_, (at, _)| now - *at < LATELY);
        let reports = Vec::from_iter(state.reports.values().flatten().copied());
        state.outvoted.extend(outvoted(&reports, now).map(|node| (node, now)));
        state.outvoted.retain(|_, at| now - *at < DOUBTFUL_FOR + FRESH);
        let circumstances = Circumstances {
            outvoted: &Vec::from_iter(state.outvoted.keys().copied()),
            me: self.me,
            now,
            roster: &roster,
            sees_heartbeats,
            stood_in_at,
            clock_races,
            is_restarting: roster.is_restarting() && now - self.joined_at < LONGEST_OUTAGE,
            is_unsteady: !self.peers.longest_hiccup().is_zero(),
            replaced: state.replaced.len(),
            deposed: state.deposed.len(),
            lagged: state.deposed.values().filter(|(_, lagged)| *lagged).count(),
        };
        let actions = judge(&reports, &circumstances);
        if actions != state.verdict {
            tracing::debug!(?actions, ?reports, "a new verdict");
        }
        // Our own requests say better whether we still lag, since an idle node's estimate is slow to fall.
        if actions.contains(&Action::Avoid(self.me))
            && reports.iter().any(|it| {
                it.subject == self.me
                    && matches!(it.symptom, Symptom::Silent | Symptom::Unreached | Symptom::Late)
            })
        {
            state.faulted_at = Some(now);
        }
        state.verdict.clone_from(&actions);
        actions
    }
}

fn reports(testimony: &Testimony, heard_at: Instant) -> impl Iterator<Item = Report> {
    let Testimony { observer, standing, ref findings, ref complaints } = *testimony;
    let own = complaints.iter().map(move |it| (observer, it.symptom, it.stuck_for));
    let report = move |(subject, symptom, stuck_for)| Report {
        observer,
        subject,
        symptom,
        stuck_for,
        standing,
        heard_at,
    };
    findings.iter().copied().chain(own).map(report)
}
