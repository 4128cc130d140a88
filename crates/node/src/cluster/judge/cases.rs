//! The judge's verdicts, case by case. Nodes are numbered from 0, which is the usual suspect, and node 1 judges.
//! So the observers of node 0 are 1 to 5.

use std::ops::RangeInclusive;

use protocol::Member;

use super::{Action::*, *};

const NOW: Instant = Instant(Duration::from_secs(1000));
const SUSPECT: IncarnationId = IncarnationId(0);

struct Scene {
    roster: Roster,
    reports: Vec<Report>,
    me: u64,
    sees_heartbeats: bool,
    stood_in_at: Option<Instant>,
    clock_races: bool,
    is_restarting: bool,
    is_unsteady: bool,
    replaced: usize,
    deposed: usize,
    lagged: usize,
}

fn nodes(count: u64) -> Scene {
    let member = Member {
        node: Default::default(),
        address: "".into(),
        cordoned: false,
        is_on_standby: false,
        beat_at: Instant::default(),
    };
    let live = (0..count).map(|it| (IncarnationId(it), member.clone())).collect();
    let roster = Roster { live, ..Roster::default() };
    Scene {
        roster,
        reports: Vec::new(),
        me: 1,
        sees_heartbeats: true,
        stood_in_at: None,
        clock_races: false,
        is_restarting: false,
        is_unsteady: false,
        replaced: 0,
        deposed: 0,
        lagged: 0,
    }
}

impl Scene {
    /// Each of the `observers` has seen a symptom in each of the `subjects` for so many seconds.
    fn see_in(
        mut self,
        observers: RangeInclusive<u64>,
        subjects: RangeInclusive<u64>,
        symptom: Symptom,
        seconds: f64,
    ) -> Self {
        let stuck_for = Duration::from_secs_f64(seconds);
        for observer in observers.map(IncarnationId) {
            let report =
                |subject| Report { observer, subject, symptom, stuck_for, standing: Well, heard_at: NOW };
            self.reports.extend(subjects.clone().map(IncarnationId).map(report));
        }
        self
    }

    fn see(self, observers: RangeInclusive<u64>, symptom: Symptom, seconds: f64) -> Self {
        self.see_in(observers, 0..=0, symptom, seconds)
    }

    fn complain(self, nodes: RangeInclusive<u64>, symptom: Symptom, seconds: f64) -> Self {
        nodes.fold(self, |scene, node| scene.see_in(node..=node, node..=node, symptom, seconds))
    }

    fn standing(self, standing: Standing) -> Self {
        self.with(|it| it.reports.iter_mut().for_each(|report| report.standing = standing))
    }

    fn members(mut self, nodes: RangeInclusive<u64>, change: impl Fn(&mut Member)) -> Self {
        self.roster
            .live
            .iter_mut()
            .filter(|(node, _)| nodes.contains(&node.0))
            .for_each(|(_, it)| change(it));
        self
    }

    fn beating(self, nodes: RangeInclusive<u64>) -> Self {
        self.members(nodes, |it| it.beat_at = NOW)
    }

    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn verdict(&self) -> Vec<Action> {
        let Self { ref roster, sees_heartbeats, clock_races, is_restarting, replaced, deposed, .. } = *self;
        let me = IncarnationId(self.me);
        judge(
            &self.reports,
            &Circumstances {
                me,
                now: NOW,
                roster,
                sees_heartbeats,
                stood_in_at: self.stood_in_at,
                clock_races,
                outvoted: &[],
                is_restarting,
                replaced,
                deposed,
                lagged: self.lagged,
                is_unsteady: self.is_unsteady,
            },
        )
    }
}

fn check<const N: usize>(cases: [(&str, Scene, &[Action]); N]) {
    for (name, scene, expected) in cases {
        let mut verdict = scene.verdict();
        verdict.retain(|action| !matches!(action, Suspect(_) | GiveUpOn(_)));
        assert_eq!(verdict, expected, "{name}");
    }
}

#[test]
#[rustfmt::skip]
fn a_node_is_suspected_only_if_it_is_about_to_be_replaced() {
    let silent = |seconds| nodes(9).see(1..=5, Silent, seconds);
    let cut = || nodes(9).see(0..=3, CutFromBucket, 0.5);
    for (name, scene, expected) in [
        ("silent", silent(0.5), true),
        ("not yet", silent(0.4), false),
        ("by one who does not observe it", silent(0.5).with(|it| it.me = 7), true),
        ("not in a restart", silent(1.0).with(|it| it.is_restarting = true), false),
        ("not a third of nine", silent(1.0).with(|it| it.replaced = 2), false),
        ("not across a cut between two", nodes(9).see(1..=1, Silent, 5.0), false),
        ("cut from the bucket", cut(), true),
        ("by itself too", cut().with(|it| it.me = 0), true),
        ("not once it has stopped complaining", cut().with(|it| it.reports[0].heard_at.0 -= FRESH), false),
        ("not if another is too", cut().complain(8..=8, CutFromBucket, 0.4), false),
    ] {
        assert_eq!(scene.verdict().contains(&Suspect(SUSPECT)), expected, "{name}");
    }
}

#[test]
fn even_a_node_that_does_not_ping_a_silent_coordinator_gives_up_on_it() {
    let silent = || nodes(9).see(1..=3, Silent, 0.2).with(|it| it.me = 7);
    assert!(silent().verdict().contains(&GiveUpOn(SUSPECT)));
    assert!(!silent().with(|it| it.is_unsteady = true).verdict().contains(&GiveUpOn(SUSPECT)));
}

const NOTHING: &[Action] = &[];
const AVOID: &[Action] = &[Avoid(SUSPECT)];

#[test]
#[rustfmt::skip]
fn a_sequencer_is_avoided_on_the_word_of_most_observers() {
    let silent = |seconds| nodes(200).see(1..=3, Silent, seconds);
    check([
        ("three of five", silent(0.2), AVOID),
        ("two of five", nodes(200).see(1..=2, Silent, 0.9), NOTHING),
        ("many who are not its observers", nodes(200).see(6..=99, Silent, 0.9), NOTHING),
        ("old news", silent(0.2).with(|it| it.reports[0].heard_at.0 -= FRESH), NOTHING),
        ("observers who reach few", silent(0.9).standing(Alone), NOTHING),
        ("observers who reach only each other, for long", silent(1.5).standing(Alone), AVOID),
        ("observers who have just woken", silent(0.9).standing(Standing::Unwell), NOTHING),
        ("two, with two others silent", nodes(9).see(1..=2, Silent, 0.2).see_in(1..=1, 4..=5, Silent, 0.2), AVOID),
        ("the other of a pair", nodes(2).see(1..=1, Silent, 0.2).standing(Alone), AVOID),
        ("a lasting cut between us two", nodes(9).see(1..=1, Silent, 1.5), AVOID),
        ("a hiccup in a restart", silent(1.4).with(|it| it.is_restarting = true), NOTHING),
        ("more than that", silent(1.5).with(|it| it.is_restarting = true), AVOID),
        ("the third in a row", silent(0.4).with(|it| it.deposed = 2), NOTHING),
        ("after two that only lagged", silent(0.2).with(|it| (it.deposed, it.lagged) = (2, 2)), AVOID),
        ("slow decisions", nodes(9).see(1..=3, Lagging, 0.0), AVOID),
        ("slow among the slow", nodes(3).see(1..=2, Lagging, 3.0).complain(0..=2, SlowRequests, 4.0), NOTHING),
        ("slow to the only prompt observer", nodes(3).see(1..=1, Lagging, 0.0).complain(0..=0, SlowRequests, 4.0).complain(2..=2, SlowRequests, 4.0), AVOID),
    ]);
}

#[test]
#[rustfmt::skip]
fn one_silent_node_is_replaced_quickly() {
    let silent = |count| nodes(count).see(1..=5, Silent, 1.5);
    let cut = |count| nodes(count).see(0..=3, CutFromBucket, 1.5);
    check([
        ("one of three", silent(3), &[Avoid(SUSPECT), Replace(SUSPECT, Silent)]),
        ("not yet", nodes(3).see(1..=2, Silent, 1.1), AVOID),
        ("a moment later", nodes(3).see(1..=2, Silent, 1.2), &[Avoid(SUSPECT), Replace(SUSPECT, Silent)]),
        ("not yet, where nodes keep stalling", nodes(3).see(1..=2, Silent, 1.4).with(|it| it.is_unsteady = true), AVOID),
        ("not by one who does not observe it", silent(9).with(|it| it.me = 7), AVOID),
        ("not the other of a pair", silent(2).standing(Alone), AVOID),
        ("not one that is starting", nodes(9).see(1..=5, Unreached, 5.0), AVOID),
        ("not in a restart", silent(9).with(|it| it.is_restarting = true), AVOID),
        ("not a third of nine", silent(9).with(|it| it.replaced = 2), AVOID),
        ("a third of 200", silent(200).with(|it| it.replaced = 2), &[Avoid(SUSPECT), Replace(SUSPECT, Silent)]),
        ("not three of nine at once", silent(9).see_in(1..=1, 7..=8, Silent, 1.0), AVOID),
        ("cut from the bucket", cut(9), &[Replace(SUSPECT, CutFromBucket)]),
        ("not on its own word", nodes(9).complain(0..=0, CutFromBucket, 9.0), NOTHING),
        ("not if another is too", cut(9).complain(8..=8, CutFromBucket, 0.4), NOTHING),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_slow_node_is_replaced_unless_many_are() {
    let slow = |seconds| nodes(9).see(0..=3, SlowRequests, seconds);
    let late = |seconds| nodes(4).see(1..=2, Late, seconds);
    let slow_pair = || nodes(2).see(1..=1, Late, 14.0).see_in(0..=0, 1..=1, Late, 14.0).standing(Alone);
    let swamped = |symptom| nodes(4).complain(0..=0, Swamped, 8.0).see(0..=2, symptom, 8.0);
    let is_late = &[Avoid(SUSPECT), Replace(SUSPECT, Late)];
    check([
        ("a spell", slow(7.0), NOTHING),
        ("a stall", slow(8.0), &[Replace(SUSPECT, SlowRequests)]),
        ("one of three", slow(17.0).complain(7..=8, SlowRequests, 4.0), NOTHING),
        ("one of three for long", slow(18.0).complain(7..=8, SlowRequests, 4.0), &[Replace(SUSPECT, SlowRequests)]),
        ("one of four", slow(60.0).complain(6..=8, SlowRequests, 4.0), &[BearWithSlowVoters]),
        ("most are cordoned", slow(60.0).members(4..=8, |it| it.cordoned = true), NOTHING),
        ("limping", nodes(4).see(0..=2, Limping, 8.0), &[Replace(SUSPECT, Limping)]),
        ("under its own work", swamped(Limping), &[Relieve(SUSPECT)]),
        ("which slows its requests too", swamped(SlowRequests), &[Relieve(SUSPECT)]),
        ("long after that", swamped(Limping).with(|it| it.reports[0].heard_at.0 -= SLOW_FOR / 2), &[Replace(SUSPECT, Limping)]),
        ("hardly running", nodes(4).see(0..=2, Starved, 2.0), &[Avoid(SUSPECT), Replace(SUSPECT, Starved)]),
        ("for a moment", nodes(4).see(0..=2, Starved, 1.9), AVOID),
        ("beside one that limps", nodes(9).see(0..=3, Starved, 2.0).complain(8..=8, Limping, 0.1), NOTHING),
        ("all limp", nodes(4).see(0..=3, Limping, 8.0).complain(1..=3, Limping, 1.0), NOTHING),
        ("one machine's nodes of 200", nodes(200).see(0..=3, Limping, 8.0).complain(7..=9, Limping, 8.0), &[Replace(SUSPECT, Limping)]),
        ("a tenth of them", nodes(200).see(0..=3, Limping, 8.0).complain(7..=26, Limping, 8.0), NOTHING),
        ("late answers", late(8.0), is_late),
        ("to observers without a majority", late(8.0).standing(Alone), NOTHING),
        ("for long", late(14.0).standing(Alone), &is_late[1..]),
        ("who would not notice a split", late(14.0).standing(Alone).with(|it| it.sees_heartbeats = false), NOTHING),
        ("or whose clock races", late(14.0).standing(Alone).with(|it| it.clock_races = true), NOTHING),
        ("the higher of a slow pair", slow_pair(), is_late),
        ("the lower", slow_pair().with(|it| it.me = 0), AVOID),
    ]);
}

#[test]
#[rustfmt::skip]
fn the_smaller_side_of_a_split_gives_way() {
    let without = |count, others| nodes(count).see_in(1..=1, others, Silent, 6.0).standing(Alone);
    check([
        ("two against three", without(5, 2..=4).beating(2..=4), &[GiveWay]),
        ("three against two", without(5, 3..=4).beating(3..=4), NOTHING),
        ("three who may be dead", without(5, 2..=4), NOTHING),
        ("or whose heartbeats we cannot see", without(5, 2..=4).with(|it| it.sees_heartbeats = false), &[GiveWay]),
        ("just after our clock has jumped", without(5, 2..=4).standing(Standing::Unwell).with(|it| it.sees_heartbeats = false), NOTHING),
        ("three who keep being paused", without(5, 2..=4).beating(2..=4).complain(2..=4, Limping, 0.0), NOTHING),
        ("a tie with higher ids", without(4, 2..=3).beating(2..=3), &[GiveWay]),
        ("a tie with a lower id", without(2, 0..=0).beating(0..=0), AVOID),
        ("who sees no split", without(2, 0..=0).beating(0..=0).see(1..=1, OneWay, 6.0), &[GiveWay]),
    ]);
}

#[test]
#[rustfmt::skip]
fn without_heartbeats_the_larger_side_goes_first() {
    let without = |count, others: RangeInclusive<u64>, seconds| {
        let scene = nodes(count).see_in(1..=1, others, Silent, seconds).see(1..=1, Late, seconds).standing(Alone);
        scene.with(|it| (it.sees_heartbeats, it.stood_in_at) = (false, Some(NOW)))
    };
    let trio = |seconds| without(3, 0..=0, seconds).see_in(1..=1, 2..=2, Silent, seconds).standing(Alone);
    check([
        ("the higher of a pair", without(2, 0..=0, 12.0), &[Avoid(SUSPECT), Replace(SUSPECT, Late)]),
        ("one against two", trio(15.0), NOTHING),
        ("who have not sealed its log", trio(16.0), &[Replace(SUSPECT, Late)]),
        ("or may just have", trio(16.0).with(|it| it.stood_in_at = Some(Instant(NOW.0 - SLOW_FOR / 2))), NOTHING),
    ]);
}

#[test]
fn each_node_observes_those_whose_observer_it_is() {
    let roster = nodes(12).members(3..=5, |it| it.cordoned = true).roster;
    for &observer in roster.live.keys().filter(|&&it| !roster.is_cordoned(it)) {
        for &subject in roster.live.keys() {
            let observes = subjects_of(&roster, observer).any(|it| it == subject);
            assert_eq!(observes, observers_of(&roster, subject).any(|it| it == observer));
        }
    }
}
