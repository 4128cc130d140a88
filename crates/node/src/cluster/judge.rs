//! The one function that decides who is too sick to be sequencer, and who to own shards.
//!
//! Each node has a few *observers*, its successors in the order of incarnations. They report what they see of it, and
//! it reports what it sees of itself. No single report convicts: the fault may be the observer's, or everyone's.
//! A wrong verdict costs only time, since safety comes from the seal. The tests are a table of cases.

use std::{collections::BTreeMap, ops::Bound, time::Duration};

use host::Instant;
use protocol::{IncarnationId, Roster};

use crate::rpc::testimony::{
    Standing::{self, Alone, Well},
    Symptom::{self, *},
};

const OBSERVERS: usize = 5;
/// A node that does nothing at all for this long is sent no work, if it is the only one.
pub const SUSPECT_FOR: Duration = Duration::from_millis(500);
/// After this long it is replaced.
pub const ABSENT_FOR: Duration = Duration::from_millis(1200);
/// No healthy node is silent for this long, even in a restart or on a machine that keeps stalling.
pub const SILENT_FOR: Duration = Duration::from_millis(1500);
/// One that is slow is given this long, so that a spell can pass.
pub const SLOW_FOR: Duration = Duration::from_secs(8);
/// It is given this long if the fault may lie elsewhere. By then the smaller side of a split has given way.
pub const DOUBTFUL_FOR: Duration = Duration::from_secs(14);
/// Only a report that is this fresh can convict. An older one still casts doubt.
pub const FRESH: Duration = Duration::from_secs(1);
/// If this many other nodes complain alike, it may be an overload that has yet to reach the rest.
const SEVERAL: usize = 2;
/// In a large cluster, trouble at one node in this many is chance.
const ONE_IN: usize = 20;
/// The size of cluster that waits longest before a side gives way.
const LARGE: u32 = 200;

#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub observer: IncarnationId,
    /// The observer itself, if it is a complaint.
    pub subject: IncarnationId,
    pub symptom: Symptom,
    pub stuck_for: Duration,
    pub standing: Standing,
    pub heard_at: Instant,
}

/// What one node knows, other than the reports.
pub struct Circumstances<'a> {
    pub me: IncarnationId,
    pub now: Instant,
    pub roster: &'a Roster,
    /// Whether our listings would show a heartbeat that had changed.
    pub sees_heartbeats: bool,
    /// When a write to our log last stood in for them, and so showed that nobody had replaced us.
    pub stood_in_at: Option<Instant>,
    /// Whether our waits are far shorter than they seem, by the bucket's clock.
    pub clock_races: bool,
    /// Whether most nodes have just been started, and so are busier than they will be.
    pub is_restarting: bool,
    /// Whether nodes keep stalling and coming back.
    pub is_unsteady: bool,
    /// How many nodes have lately been replaced.
    pub replaced: usize,
    /// How many sequencers have lately been followed by another.
    pub deposed: usize,
    /// How many of those were slow to store their decisions.
    pub lagged: usize,
    /// Those that have lately been [`outvoted`], by observers who may have gone since.
    pub outvoted: &'a [IncarnationId],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Seal its term rather than wait for it, and do not make it sequencer. That moves no data.
    Avoid(IncarnationId),
    /// It is silent, so let the transactions that it coordinates expire.
    GiveUpOn(IncarnationId),
    /// It will be replaced in a second unless it recovers, so send it no work, and [get ready](crate::shard::heir).
    Suspect(IncarnationId),
    /// It has more work than it can do. It gives shards away, and is sent none.
    Relieve(IncarnationId),
    /// Seal its log, and take its shards.
    Replace(IncarnationId, Symptom),
    /// So many find the bucket slow that none will be replaced, and their votes must be waited for.
    BearWithSlowVoters,
    /// We are on the smaller side of a split, so we end our own log.
    GiveWay,
}

pub fn judge(reports: &[Report], circumstances: &Circumstances) -> Vec<Action> {
    let case = Case::new(reports, circumstances);
    if case.is_on_smaller_side() {
        return vec![Action::GiveWay];
    }
    let mut actions = Vec::new();
    for &node in case.about.keys() {
        actions.extend(case.should_avoid(node).then_some(Action::Avoid(node)));
        let hiccup = if circumstances.is_unsteady || circumstances.is_restarting {
            ABSENT_FOR
        } else {
            Duration::ZERO
        };
        let is_silent = node != circumstances.me && case.is_convicted(node, &[Silent], hiccup, Well);
        actions.extend(is_silent.then_some(Action::GiveUpOn(node)));
        actions.extend(case.is_suspect(node).then_some(Action::Suspect(node)));
        actions.extend(case.is_swamped(node).then_some(Action::Relieve(node)));
        let symptoms = [Silent, CutFromBucket, Starved, Late, SlowRequests, Limping];
        let symptom = symptoms.into_iter().find(|&symptom| case.should_replace(node, symptom));
        actions.extend(symptom.map(|symptom| Action::Replace(node, symptom)));
    }
    let Circumstances { me, roster, .. } = *circumstances;
    if !case.complains(me, SlowRequests)
        && is_widespread(SlowRequests, case.others(me, SlowRequests).saturating_sub(1), roster)
    {
        actions.push(Action::BearWithSlowVoters);
    }
    actions
}

/// Whether so many `others` complain alike that the rest are only lucky, and a replacement would add to an overload.
pub fn is_widespread(symptom: Symptom, others: usize, roster: &Roster) -> bool {
    match symptom {
        CutFromBucket => others > roster.live.len() / ONE_IN,
        _ => others > SEVERAL && 3 * others > roster.live.len().saturating_sub(2),
    }
}

/// The nodes that keep several observers waiting, so that the slow links are their own. They need not all be waiting now.
pub fn outvoted(reports: &[Report], now: Instant) -> impl Iterator<Item = IncarnationId> {
    let mut accusers = BTreeMap::<_, usize>::new();
    let accuses = |it: &&Report| it.symptom == Late && now - it.heard_at < FRESH;
    reports.iter().filter(accuses).for_each(|it| *accusers.entry(it.subject).or_default() += 1);
    accusers.into_iter().filter_map(|(node, count)| (count >= SEVERAL).then_some(node))
}

/// The other nodes, in a ring that begins after `node`.
pub fn ring(roster: &Roster, node: IncarnationId) -> impl DoubleEndedIterator<Item = IncarnationId> {
    let after = roster.live.range((Bound::Excluded(node), Bound::Unbounded));
    after.chain(roster.live.range(..node)).map(|(&node, _)| node)
}

pub fn observers_of(roster: &Roster, subject: IncarnationId) -> impl Iterator<Item = IncarnationId> {
    ring(roster, subject).filter(|&node| !roster.is_cordoned(node)).take(OBSERVERS)
}

/// Those whom a node observes, or would if it were not cordoned.
pub fn subjects_of(roster: &Roster, observer: IncarnationId) -> impl Iterator<Item = IncarnationId> {
    let mut nearer_observers = 0;
    ring(roster, observer).rev().take_while(move |&node| {
        let is_observed = nearer_observers < OBSERVERS;
        nearer_observers += usize::from(!roster.is_cordoned(node));
        is_observed
    })
}

struct Case<'a> {
    cx: &'a Circumstances<'a>,
    /// The reports of each subject.
    about: BTreeMap<IncarnationId, Vec<&'a Report>>,
}

impl<'a> Case<'a> {
    fn new(reports: &'a [Report], cx: &'a Circumstances) -> Self {
        let (mut about, live) = (BTreeMap::<_, Vec<_>>::new(), &cx.roster.live);
        for report in
            reports.iter().filter(|it| live.contains_key(&it.observer) && live.contains_key(&it.subject))
        {
            about.entry(report.subject).or_default().push(report);
        }
        Self { cx, about }
    }

    fn should_avoid(&self, node: IncarnationId) -> bool {
        let Circumstances { me, is_restarting, deposed, lagged, .. } = *self.cx;
        // If sequencers keep failing, the next will hardly do better. But a slow bucket is no excuse for silence.
        let wait_after = |failed: usize| {
            if is_restarting { SILENT_FOR } else { SILENT_FOR * failed.saturating_sub(1).min(3) as u32 / 3 }
        };
        let wait = wait_after(deposed - lagged);
        // Of a pair, each is alone without the other. And a report of us that reaches us is from no outcast.
        let standing =
            if node == me || self.serving().all(|it| it == me || it == node) { Alone } else { Well };
        // Its observers may be content while a cut between us two holds our shards in doubt.
        let is_cut_from_us =
            self.silence(node).is_some_and(|it| it.standing == Well && it.stuck_for >= SILENT_FOR + 4 * wait);
        // Observers who hear each other are no outcasts, though half of the cluster may have vanished.
        let has_company = observers_of(self.cx.roster, node).filter(|&it| it != me).any(|observer| {
            self.find(observer, node, &[Silent]).is_some_and(|it| self.cx.now - it.heard_at < FRESH)
        });
        is_cut_from_us
            || has_company && self.is_convicted(node, &[Silent], SILENT_FOR + 4 * wait, Alone)
            || self.is_convicted(node, &[Silent, Unreached], wait, standing)
            || self.fails_alone(node, Starved, SUSPECT_FOR)
            || self.is_convicted(node, &[Lagging], wait_after(deposed), Alone)
            || self.is_convicted(node, &[Lagging], SLOW_FOR, Alone)
            || self.is_convicted(node, &[Late], SILENT_FOR + 4 * wait, standing)
    }

    fn is_suspect(&self, node: IncarnationId) -> bool {
        // A complaint is remembered for long after it has ended, and is repeated several times within this.
        let goes_on = |symptom| {
            symptom == Silent
                || self.find(node, node, &[symptom]).is_some_and(|it| self.cx.now - it.heard_at < FRESH / 2)
        };
        !self.cx.roster.is_cordoned(node)
            && [Silent, CutFromBucket, Starved]
                .into_iter()
                .any(|it| goes_on(it) && self.fails_alone(node, it, SUSPECT_FOR))
    }

    /// Its other symptoms take a few seconds to fade after that.
    fn is_swamped(&self, node: IncarnationId) -> bool {
        self.find(node, node, &[Swamped]).is_some_and(|it| self.cx.now - it.heard_at < SLOW_FOR / 2)
    }

    /// Whether it has done nothing at all for so long. Quick replacements are rationed, and larger failures wait until
    /// they count as slow.
    fn fails_alone(&self, node: IncarnationId, symptom: Symptom, time: Duration) -> bool {
        let Circumstances { roster, is_restarting, replaced, .. } = *self.cx;
        if is_restarting || !self.is_convicted(node, &[symptom], time, Well) {
            return false;
        }
        let alike = match symptom {
            Silent => self.serving().filter(|&it| it != node && self.silence(it).is_some()).count(),
            // On a busy host, it is chance which node is worst off.
            Starved if self.others(node, Limping) > 0 || self.is_swamped(node) => return false,
            _ => self.others(node, CutFromBucket).max(self.others(node, SlowRequests)),
        };
        (symptom == Silent
            || self.has_complained_for(node, symptom, time) && !is_widespread(symptom, alike, roster))
            && replaced + alike <= 1 + roster.live.len() / ONE_IN
            && self.has_room()
    }

    fn has_complained_for(&self, node: IncarnationId, symptom: Symptom, time: Duration) -> bool {
        self.find(node, node, &[symptom]).is_some_and(|it| it.stuck_for >= time)
    }

    /// The few that are well could not carry the load of the rest.
    fn has_room(&self) -> bool {
        2 * self.serving().count() >= self.cx.roster.live.len()
    }

    /// Only an observer that has seen the symptom for itself acts on it.
    fn should_replace(&self, node: IncarnationId, symptom: Symptom) -> bool {
        let Circumstances { me, roster, is_restarting, .. } = *self.cx;
        let Some(ours) =
            self.find(me, node, &[symptom]).filter(|_| observers_of(roster, node).any(|it| it == me))
        else {
            return false;
        };
        let is_convicted =
            |time, standing| ours.standing >= standing && self.is_convicted(node, &[symptom], time, standing);
        let slow_for = if is_restarting { DOUBTFUL_FOR } else { SLOW_FOR };
        match symptom {
            Silent | CutFromBucket | Starved => {
                let time = match symptom {
                    Starved => SLOW_FOR / 4,
                    _ if self.cx.is_unsteady || self.is_swamped(node) => SILENT_FOR,
                    _ => ABSENT_FOR,
                };
                ours.standing == Well && self.fails_alone(node, symptom, time)
            }
            _ if self.is_swamped(node) => false,
            Late => {
                is_convicted(slow_for, Well)
                    || self.doubt_lasts().is_some_and(|time| is_convicted(time, Alone))
            }
            SlowRequests | Limping => {
                let others = self.others(node, symptom);
                // The nodes of one starved machine limp together, and moving their work adds nothing to its load.
                let several = SEVERAL.max(if symptom == Limping { roster.live.len() / ONE_IN } else { 0 });
                let has_lasted = self.has_complained_for(node, symptom, DOUBTFUL_FOR + SLOW_FOR / 2);
                is_convicted(if symptom == Limping { slow_for } else { SLOW_FOR }, Alone)
                    && (others < several || has_lasted && !is_widespread(symptom, others, roster))
                    && self.has_room()
            }
            Unreached | OneWay | Lagging | Swamped => false,
        }
    }

    /// How long it takes to be sure that we are not on the smaller side of a split, if we can be.
    fn doubt_lasts(&self) -> Option<Duration> {
        let Circumstances { me, sees_heartbeats, clock_races, .. } = *self.cx;
        if clock_races {
            None
        } else if self.has_stood_in_within(2 * SILENT_FOR) {
            // Without heartbeats the dead look like a larger side. But that would go first, and seal our log.
            let (beyond, with_us): (Vec<_>, Vec<_>) =
                self.serving().partition(|&it| self.silence(it).is_some());
            let goes_second = (beyond.len(), beyond.last()) > (with_us.len(), with_us.last());
            Some(if goes_second { DOUBTFUL_FOR + SLOW_FOR / 4 } else { DOUBTFUL_FOR - SLOW_FOR / 4 })
        } else {
            (sees_heartbeats && !self.complains(me, SlowRequests)).then_some(DOUBTFUL_FOR)
        }
    }

    fn has_stood_in_within(&self, time: Duration) -> bool {
        self.cx.stood_in_at.is_some_and(|at| self.cx.now - at < time)
    }

    /// Whether most of the observers who could tell have seen one of the `symptoms` for so long.
    fn is_convicted(
        &self,
        node: IncarnationId,
        symptoms: &[Symptom],
        time: Duration,
        least: Standing,
    ) -> bool {
        let (mut jurors, mut accusers) = (0, 0);
        let finds_bucket_slow = |node| {
            let complaints =
                [CutFromBucket, SlowRequests].into_iter().filter_map(|it| self.find(node, node, &[it]));
            complaints.map(|it| it.heard_at).max().is_some_and(|at| self.cx.now - at < SLOW_FOR / 2)
        };
        // Between two nodes whose requests are slow, a short lag is chance.
        let is_as_slow = |observer| {
            symptoms == [Lagging] && time < SLOW_FOR && [node, observer].into_iter().all(finds_bucket_slow)
        };
        for observer in
            observers_of(self.cx.roster, node).filter(|&it| !self.shares(it, symptoms) && !is_as_slow(it))
        {
            match self.find(observer, node, symptoms).filter(|it| self.cx.now - it.heard_at < FRESH) {
                Some(report) if report.standing < least => continue,
                Some(report) => accusers += usize::from(report.stuck_for >= time),
                None if self.silence(observer).is_some() => continue,
                None => {}
            }
            jurors += 1;
        }
        2 * accusers > jurors
    }

    /// Whether an observer has the same trouble itself, and so cannot judge it in others.
    fn shares(&self, observer: IncarnationId, symptoms: &[Symptom]) -> bool {
        if symptoms != [Late] {
            return self.find(observer, observer, symptoms).is_some();
        }
        let its_own = Vec::from_iter(observers_of(self.cx.roster, observer));
        let accusers = its_own.iter().filter(|&&it| self.find(it, observer, symptoms).is_some()).count();
        // A pair's one link is as slow for both, but either would do better alone. Unless a third node has
        // shown whose fault it is, the higher id stays, as in a split.
        let rank = |node| (!self.cx.outvoted.contains(&node), node);
        2 * accusers > its_own.len() && !matches!(its_own[..], [other] if rank(other) < rank(observer))
    }

    /// A node that is silent in the bucket too may simply be dead, and one that limps is on neither side.
    fn is_on_smaller_side(&self) -> bool {
        let Circumstances { me, now, roster, sees_heartbeats, .. } = *self.cx;
        // Starting again costs every peer two handshakes, which would make a large cluster that is slow slower still.
        let patience = SILENT_FOR + SLOW_FOR * LARGE.min(roster.live.len() as u32) / LARGE;
        let is_blind = !sees_heartbeats && !self.has_stood_in_within(DOUBTFUL_FOR);
        let is_one_way = |node| self.find(me, node, &[OneWay]).is_some();
        let (mut with_us, mut beyond) = (Vec::new(), Vec::new());
        for node in self.serving() {
            // After a pause or a jump of our clock, our own lease seems to have lapsed until it is renewed.
            let silent_for = self
                .silence(node)
                .filter(|it| it.standing >= Alone)
                .map_or(Duration::ZERO, |it| it.stuck_for);
            let lives = is_blind || silent_for > now - roster.live[&node].beat_at || is_one_way(node);
            if silent_for < patience {
                with_us.push(node);
            } else if lives && !self.complains(node, Limping) {
                beyond.push(node);
            }
        }
        // Equal sides are told apart by who has the highest id, unless only ours can see that there are two.
        let loses_tie = || beyond.last() > with_us.last() || beyond.iter().all(|&it| is_one_way(it));
        with_us.contains(&me)
            && (beyond.len() > with_us.len() || beyond.len() == with_us.len() && loses_tie())
    }

    fn find(&self, observer: IncarnationId, subject: IncarnationId, symptoms: &[Symptom]) -> Option<&Report> {
        let mut reports = self.about.get(&subject)?.iter().copied();
        reports.find(|it| it.observer == observer && symptoms.contains(&it.symptom))
    }

    /// What we see ourselves, of any peer.
    fn silence(&self, node: IncarnationId) -> Option<&Report> {
        self.find(self.cx.me, node, &[Silent, Unreached])
    }

    fn complains(&self, node: IncarnationId, symptom: Symptom) -> bool {
        self.find(node, node, &[symptom]).is_some()
    }

    /// How many nodes other than this one have lately complained so.
    fn others(&self, node: IncarnationId, symptom: Symptom) -> usize {
        self.about.keys().filter(|&&it| it != node && self.complains(it, symptom)).count()
    }

    fn serving(&self) -> impl Iterator<Item = IncarnationId> {
        self.cx.roster.live.iter().filter(|(_, member)| !member.cordoned).map(|(&node, _)| node)
    }
}

#[cfg(test)]
mod cases;
