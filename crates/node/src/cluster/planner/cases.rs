//! The planner, on a cluster that follows each map at once.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use host::Instant;
use protocol::{IncarnationId, Member, OwnerMap, Roster, Term};

use super::*;
use crate::rpc::workload::{GroupLoad, Lateness, Report, Workload};

const RULES: Rules = Rules { first_owners: 16, calm_for: 600, has_heirs: true, is_upgraded: false };

#[derive(Default)]
struct Fleet {
    nodes: Vec<Candidate>,
    layout: Layout,
    trend: Trend,
    /// In percent of one node. These are shared evenly among whoever owns.
    load: usize,
    data: usize,
    /// Each group's load, which goes to its home. A percent is 100 transactions a second.
    groups: Vec<f32>,
    /// By what share of itself each one's load varies from second to second.
    noise: f32,
    /// What each node loses to stalls in each second, and how many times as much of it the same work takes.
    stalls: BTreeMap<u64, u16>,
    slowness: BTreeMap<u64, f32>,
    lateness: BTreeMap<NodeId, Lateness>,
    /// Whether the stalls are waits for a processor that only busy threads have.
    is_crowded: bool,
    is_large: bool,
    is_upgraded: bool,
    has_older_nodes: bool,
    sequencer: u64,
    maps: Vec<Reason>,
    moves: usize,
    dice: u64,
}

impl Fleet {
    fn of(nodes: u64) -> Self {
        Self::on_machines(nodes, 1)
    }

    fn on_machines(nodes: u64, on_each: u64) -> Self {
        let node =
            |id| Candidate { id: NodeId(id), address: format!("{}:{id}", id / on_each).into(), report: None };
        Self { nodes: (0..nodes).map(node).collect(), ..Self::default() }
    }

    /// With this load in all, by Zipf's law.
    fn at_month_end(nodes: u64, load: f32) -> Self {
        let weights = Vec::from_iter((1..=GroupId::COUNT).map(|rank| f32::from(rank).powf(-0.8)));
        let scale = load / weights.iter().sum::<f32>();
        Self { groups: weights.iter().map(|it| it * scale).collect(), ..Self::of(nodes) }
    }

    fn roster(&self) -> Roster {
        let member = |it: &Candidate| Member {
            node: it.id,
            address: it.address.clone(),
            cordoned: false,
            is_on_standby: false,
            beat_at: Instant::default(),
        };
        let layout = self.layout.clone();
        let live = self.nodes.iter().map(|it| (IncarnationId(it.id.0), member(it))).collect();
        let map = OwnerMap { number: 1, layout, reasons: BTreeMap::new() };
        Roster { live, ..Roster::default() }.following(Some(Arc::new(map)))
    }

    fn owners(&self) -> BTreeSet<NodeId> {
        let roster = self.roster();
        self.nodes.iter().map(|it| it.id).filter(|id| !roster.is_spare(IncarnationId(id.0))).collect()
    }

    fn homes(&self) -> Vec<u64> {
        let roster = self.roster();
        (0..self.groups.len()).map(|it| roster.home_of(GroupId(it as u16), |_| true).unwrap().0).collect()
    }

    fn all_homes(&self) -> Vec<Option<IncarnationId>> {
        let roster = self.roster();
        (0..GroupId::COUNT).map(|it| roster.home_of(GroupId(it), |_| true)).collect()
    }

    fn loads(&self) -> Vec<u16> {
        self.nodes.iter().map(|it| it.workload().unwrap().load).collect()
    }

    fn report(&mut self, owners: &BTreeSet<NodeId>, homes: &[u64]) {
        let mut groups = BTreeMap::<u64, Vec<_>>::new();
        for (id, (load, home)) in self.groups.iter().zip(homes).enumerate() {
            self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let load = load * (1.0 + self.noise * ((self.dice >> 40) as f32 / (1 << 23) as f32 - 1.0));
            let (rate, load) = (100.0 * load, load * self.slowness.get(home).unwrap_or(&1.0));
            groups.entry(*home).or_default().push(GroupLoad {
                id: GroupId(id as u16),
                load,
                rate,
                lock_rate: rate / 2.0,
            });
        }
        for node in &mut self.nodes {
            let share = |sum: usize| if owners.contains(&node.id) { (sum / owners.len()) as u16 } else { 0 };
            let groups = groups.remove(&node.id.0).unwrap_or_default();
            let load = (share(self.load) + groups.iter().map(|it| it.load).sum::<f32>() as u16).min(100);
            let lateness = self.lateness.entry(node.id).or_default();
            lateness.note(
                Duration::from_millis(self.stalls.get(&node.id.0).copied().unwrap_or(0).into()),
                Duration::from_secs(1),
            );
            let (fullness, rate, lateness) = (share(self.data), 100 * u32::from(load), *lateness);
            let workload = Workload {
                load,
                busy: load,
                fullness,
                rate,
                groups: share(4096),
                leaving: 0,
                lateness,
                stops: if self.is_crowded { Lateness::default() } else { lateness },
                outgrows_memory: self.is_large,
            };
            let term =
                (node.id.0 == self.sequencer).then_some(Term { number: 0, sequencer: IncarnationId(0) });
            node.report = Some(Arc::new(Report { workload, groups, term }));
        }
    }

    /// Returns whether there is a new map.
    fn decide(&mut self, owners: &BTreeSet<NodeId>) -> bool {
        let survey = Survey { nodes: &self.nodes, layout: &self.layout, owners };
        self.trend.observe(survey, RULES);
        let rules = Rules { is_upgraded: self.is_upgraded, has_heirs: !self.has_older_nodes, ..RULES };
        let Some(plan) = plan(survey, &self.trend, rules) else {
            return false;
        };
        self.trend.note(survey, &plan);
        (self.layout, self.sequencer) = (plan.layout, plan.sequencer.map_or(self.sequencer, |it| it.0));
        self.maps.push(plan.reason);
        true
    }

    /// Returns how many own after so many seconds.
    fn run(&mut self, seconds: u32) -> usize {
        let (mut owners, mut homes) = (self.owners(), self.homes());
        for _ in 0..seconds {
            self.report(&owners, &homes);
            if self.decide(&owners) {
                let before = std::mem::replace(&mut homes, self.homes());
                self.moves += before.iter().zip(&homes).filter(|(before, after)| before != after).count();
                owners = self.owners();
            }
        }
        owners.len()
    }

    fn late(&self) -> Vec<u64> {
        self.layout.late.iter().map(|it| it.0).collect()
    }
}

#[test]
fn a_large_cluster_begins_with_few_owners_and_a_small_one_with_no_map() {
    assert_eq!(Fleet::of(200).run(1), 16);
    let mut small = Fleet { load: 2000, ..Fleet::of(16) };
    assert_eq!((small.run(3600), small.maps.len()), (16, 0));
}

#[test]
fn a_quiet_cluster_comes_down_to_one_owner_a_little_at_a_time() {
    let mut fleet = Fleet { load: 10, ..Fleet::of(3) };
    assert_eq!([599, 1, 599, 1, 3600].map(|seconds| fleet.run(seconds)), [3, 2, 2, 1, 1]);
}

#[test]
fn a_tenfold_load_has_its_owners_within_seconds_and_a_brief_one_none() {
    let mut fleet = Fleet { load: 400, ..Fleet::of(200) };
    fleet.run(10);
    fleet.load = 4000;
    assert_eq!(fleet.run(2), 16);
    fleet.load = 400;
    assert_eq!(fleet.run(2), 16);
    fleet.load = 4000;
    assert_eq!([3, 3].map(|seconds| fleet.run(seconds)), [80, 80]);
    assert_eq!(fleet.maps[1..], [Reason::Busy(100)]);
}

#[test]
fn every_steady_load_comes_to_rest_with_room_to_spare() {
    for (load, data) in (0..1500).step_by(70).flat_map(|load| [0, 130, 900].map(|data| (load, data))) {
        let mut fleet = Fleet { load, data, ..Fleet::of(30) };
        let owners = fleet.run(20 * 600);
        let maps = fleet.maps.len();
        assert!(load / owners <= BUSY && data / owners <= FULL, "{load}, {data} on {owners}");
        assert_eq!((fleet.run(1300), fleet.maps.len()), (owners, maps), "{load}, {data}");
        assert!(fleet.maps.iter().all(|it| matches!(it, Reason::First | Reason::Quiet(_))));
    }
}

#[test]
fn data_that_outgrows_the_caches_gets_more_owners_up_to_forty() {
    let mut fleet = Fleet::of(200);
    fleet.run(1);
    fleet.data = 1800;
    assert_eq!((fleet.run(3), fleet.maps[1].clone()), (30, Reason::Full(112)));
    fleet.data = 100_000;
    assert_eq!((fleet.run(1300), fleet.maps.len()), (40, 3));
}

#[test]
fn nodes_that_are_added_to_sixteen_are_spares() {
    for data in [0, 16 * 20, 16 * 50] {
        let mut fleet = Fleet { data, groups: vec![0.0; 4096], ..Fleet::of(32) };
        let added = fleet.nodes.split_off(16);
        fleet.run(5);
        let (owners, homes) = (fleet.owners(), fleet.homes());
        // They report before they have been handed anything.
        fleet.nodes.extend(added);
        fleet.report(&owners, &homes);
        fleet.decide(&fleet.owners());
        assert_eq!((fleet.run(100), fleet.homes() == homes), (16, true), "{data}: {:?}", fleet.maps);
    }
}

#[test]
fn a_restarted_owner_keeps_its_groups_however_full_or_busy_the_rest_are() {
    for (load, data) in [(0, 16 * 78), (0, 10_000), (16 * 58, 0)] {
        let mut fleet = Fleet { is_large: true, groups: vec![0.0; 4096], ..Fleet::of(64) };
        fleet.run(1);
        (fleet.load, fleet.data) = (load, data);
        fleet.run(20);
        let (homes, owner) = (fleet.homes(), fleet.nodes.remove(0));
        fleet.run(20);
        fleet.nodes.insert(0, owner);
        fleet.run(60);
        assert!(fleet.owners().contains(&NodeId(0)), "{load}, {data}: {:?}", fleet.maps);
        assert!(load > 0 || fleet.homes() == homes, "{data}: {:?}", fleet.maps);
    }
}

#[test]
fn an_heir_gets_the_leavers_groups_and_no_other_moves() {
    let mut fleet = Fleet { load: 16 * 39, groups: vec![0.0; 4096], ..Fleet::of(20) };
    fleet.run(10);
    let homes = fleet.homes();
    fleet.stalls.insert(5, 200);
    assert_eq!((fleet.run(3), fleet.late()), (16, vec![5]));
    let moves = BTreeSet::from_iter(homes.into_iter().zip(fleet.homes()).filter(|(from, to)| from != to));
    assert_eq!(Vec::from_iter(moves), [(5, 16)]);
    let map = fleet.roster().map.unwrap();
    assert_eq!(OwnerMap::decode(&protocol::keys::map(1), &map.encode()).as_ref(), Ok(&*map));
    // Both have their share once the leaver is back.
    (fleet.load, fleet.stalls) = (16 * 42, [].into());
    assert_eq!((fleet.run(100), fleet.late()), (17, vec![]));
    let share = |node| fleet.homes().into_iter().filter(|&home| home == node).count();
    assert!([5, 16].into_iter().all(|node| (150..350).contains(&share(node))));
}

#[test]
fn beside_nodes_that_know_no_heirs_every_owner_hashes_by_its_own_id() {
    let mut fleet = Fleet { load: 16 * 39, has_older_nodes: true, ..Fleet::of(20) };
    fleet.run(10);
    fleet.stalls.insert(5, 200);
    assert_eq!((fleet.run(3), fleet.late(), fleet.layout.hashed_as.len()), (16, vec![5], 0));
}

/// Each seed has its own cluster, load and weather. Only the weather changes, so every move is a choice.
#[test]
fn no_weather_moves_more_to_cold_caches_than_the_budget() {
    let mut spent = 0;
    for seed in 0..12 {
        let mut dice = GroupId(seed).digest();
        let mut pick = |of: &[u64]| {
            dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            of[(dice >> 33) as usize % of.len()]
        };
        let (nodes, on_each) = (pick(&[5, 12, 16, 24, 64]), pick(&[1, 1, 4]));
        let mut fleet = Fleet { is_large: true, ..Fleet::on_machines(nodes, on_each) };
        let owners = fleet.run(1);
        (fleet.load, fleet.data) = (owners * pick(&[26, 35, 50]) as usize, pick(&[0, 10_000]) as usize);
        let owners = fleet.run(20);
        let (mut moved, mut maps) = (Vec::<(u32, usize)>::new(), fleet.maps.len());
        let spell = pick(&[30, 200, 400]);
        let mut homes = fleet.all_homes();
        for second in 0..900 {
            for machine in 0..nodes.div_ceil(on_each) {
                if pick(&Vec::from_iter(0..spell)) == 0 {
                    let lost = pick(&[0, 0, 0, 20, 50, 150, 430]) as u16;
                    fleet.stalls.extend((0..on_each).map(|it| (machine * on_each + it, lost)));
                }
            }
            fleet.run(1);
            if std::mem::replace(&mut maps, fleet.maps.len()) == maps {
                continue;
            }
            let before = std::mem::replace(&mut homes, fleet.all_homes());
            let count = before.iter().zip(&homes).filter(|(from, to)| from != to).count();
            if count > 0 && !matches!(fleet.maps[maps - 1], Reason::Quiet(_)) {
                moved.retain(|&(at, _)| second - at < RULES.calm_for);
                moved.push((second, count));
                let sum: usize = moved.iter().map(|it| it.1).sum();
                let is_one_owners = moved.len() == 1 && sum < 2 * 4096 / owners;
                assert!(sum <= 4096 / 8 || is_one_owners, "seed {seed}: {moved:?}, {:?}", fleet.maps);
                spent += count;
            }
        }
    }
    assert!(spent > 12 * 256, "only {spent} moved");
}

/// As on 64 nodes, where the owners went from 16 to 61 under a steady load.
#[test]
fn only_a_high_load_that_lasts_adds_cold_owners_and_then_few() {
    let mut fleet = Fleet { is_large: true, ..Fleet::of(64) };
    assert_eq!(fleet.run(1), 16);
    for (load, seconds) in [(63, 60), (85, 8), (70, 60)] {
        fleet.load = 16 * load;
        assert_eq!(fleet.run(seconds), 16, "{load}");
    }
    fleet.load = 16 * 80;
    assert_eq!([9, 1, 60].map(|seconds| fleet.run(seconds)), [16, 22, 22]);
}

#[test]
fn the_budget_goes_to_the_latest() {
    let mut fleet = Fleet { load: 9 * 30, is_large: true, ..Fleet::of(9) };
    fleet.run(10);
    fleet.stalls = [(1, 60), (2, 200), (3, 400)].into();
    assert_eq!((fleet.run(590), fleet.late()), (8, vec![3]));
    assert_eq!((fleet.run(140), fleet.late()), (7, vec![2, 3]));
}

#[test]
fn a_cluster_that_has_data_gives_up_its_owners_slowly() {
    let mut fleet = Fleet { data: 400, is_upgraded: true, ..Fleet::of(200) };
    assert_eq!([1, 600].map(|seconds| fleet.run(seconds)), [200, 175]);
}

#[test]
fn databases_that_open_before_the_first_map_make_only_the_owners_that_they_need() {
    let mut fleet = Fleet { data: 3000, is_large: true, ..Fleet::of(64) };
    assert_eq!(fleet.run(1), 40);
    fleet.data = 25_000;
    assert_eq!((fleet.run(100), fleet.maps.len()), (40, 1));
}

#[test]
fn an_owners_place_is_kept_for_a_restart_and_then_goes_to_a_prompt_spare() {
    let mut fleet = Fleet::of(19);
    fleet.run(1);
    let (before, owner) = (fleet.owners(), fleet.nodes.remove(0));
    assert_eq!(fleet.run(29), 15);
    fleet.nodes.insert(0, owner);
    fleet.run(60);
    assert_eq!(fleet.owners(), before);

    fleet.stalls = [(16, 40), (18, 40)].into();
    fleet.nodes.remove(0);
    assert_eq!(fleet.run(30), 16);
    assert_eq!(Vec::from_iter(fleet.owners().difference(&before)), [&NodeId(17)]);
}

#[test]
fn no_place_is_kept_while_the_rest_are_busy() {
    let mut fleet = Fleet::of(40);
    fleet.run(1);
    fleet.load = 16 * 55;
    fleet.nodes.drain(..4);
    assert!(fleet.run(3) > 16);
}

#[test]
fn spares_own_at_once_when_most_owners_have_gone() {
    let mut fleet = Fleet::of(40);
    fleet.run(1);
    fleet.nodes.drain(..9);
    assert_eq!([0, 29, 1].map(|seconds| fleet.run(seconds)), [31, 31, 16]);
}

#[test]
fn owners_spread_over_machines_that_start_one_after_another() {
    let mut fleet = Fleet::on_machines(64, 4);
    let later = fleet.nodes.split_off(20);
    fleet.run(1);
    fleet.nodes.extend(later);
    fleet.run(60);
    assert_eq!(BTreeSet::from_iter(fleet.owners().iter().map(|id| id.0 / 4)).len(), 16);
    assert_eq!(fleet.maps, [Reason::First, Reason::SharedMachines]);
}

#[test]
fn the_need_counts_the_work_for_clients_too() {
    let owner = Workload { load: 50, busy: 50, fullness: 130, ..Workload::default() };
    let gateway = Workload { busy: 40, ..Workload::default() };
    assert_eq!(Need::of([owner, gateway].into_iter()), Need { processors: 3, caches: 3 });
    assert_eq!(Need::of([Workload::default()].into_iter()), Need { processors: 1, caches: 1 });
}

#[test]
fn the_fullest_owner_gives_up_a_few_groups_and_then_nothing_moves() {
    let mut fleet = Fleet { noise: 0.2, ..Fleet::at_month_end(16, 16.0 * 55.0) };
    let (home, _) = (fleet.homes()[0], fleet.run(1));
    assert!(fleet.loads().into_iter().max() > Some(75), "{:?}", fleet.loads());
    fleet.run(14);
    assert!(fleet.loads().into_iter().max() < Some(69), "{:?}", fleet.loads());
    assert!(fleet.moves < 100 && fleet.homes()[0] == home, "{} moved", fleet.moves);
    let (moves, maps) = (fleet.moves, fleet.maps.len());
    fleet.run(1200);
    assert!(fleet.moves - moves < 20 && fleet.maps.len() - maps < 5, "{:?}", fleet.maps);
}

#[test]
fn an_uneven_load_that_every_owner_can_bear_moves_nothing() {
    let mut fleet = Fleet::at_month_end(16, 16.0 * 30.0);
    fleet.run(1200);
    assert_eq!((fleet.moves, fleet.maps), (0, vec![Reason::Order]));
}

#[test]
fn a_slow_machine_gets_less() {
    let mut fleet = Fleet { slowness: [(2, 2.5)].into(), ..Fleet::at_month_end(4, 4.0 * 35.0) };
    fleet.run(20);
    assert!(fleet.loads().iter().all(|&load| usize::from(load) <= BUSY), "{:?}", fleet.loads());
}

#[test]
fn a_group_that_fills_its_owner_stays_there_alone() {
    let mut fleet = Fleet { groups: vec![0.5; 60], ..Fleet::of(4) };
    fleet.groups[0] = 90.0;
    let home = fleet.homes()[0];
    fleet.run(5);
    assert_eq!(
        Vec::from_iter(fleet.homes().iter().enumerate().filter(|it| *it.1 == home).map(|it| it.0)),
        [0]
    );
    let moves = fleet.moves;
    fleet.run(1300);
    assert_eq!(fleet.moves, moves);
}

#[test]
fn the_order_of_locks_follows_their_rates() {
    let mut fleet = Fleet::at_month_end(16, 16.0 * 30.0);
    let first_two = |fleet: &Fleet| [0, 1].map(|it| fleet.layout.lock_order[&GroupId(it)]);
    fleet.run(4);
    assert!(first_two(&fleet)[0] > first_two(&fleet)[1]);
    fleet.groups.swap(0, 1);
    fleet.run(4);
    assert!(first_two(&fleet)[0] < first_two(&fleet)[1]);
}

#[test]
fn locks_that_are_about_as_busy_get_no_order() {
    let mut fleet = Fleet { groups: vec![5.0; 12], noise: 0.2, ..Fleet::of(10) };
    assert_eq!((fleet.run(100), fleet.maps), (10, vec![]));
}

#[test]
fn a_late_owner_and_sequencer_is_struck_off_until_it_has_long_been_steady() {
    let mut fleet = Fleet { load: 7 * 25, stalls: [(0, 200)].into(), ..Fleet::of(8) };
    assert_eq!([2, 1].map(|seconds| fleet.run(seconds)), [8, 7]);
    assert_eq!((fleet.late(), fleet.sequencer), (vec![0], 1));
    assert_eq!((fleet.run(1200), fleet.maps.len()), (7, 1));
    fleet.stalls.clear();
    assert_eq!([600, 100].map(|seconds| fleet.run(seconds)), [7, 8]);
}

#[test]
fn one_pause_or_an_idle_cluster_strikes_off_nobody() {
    let mut fleet = Fleet { load: 8 * 30, stalls: [(3, 20_000)].into(), ..Fleet::of(8) };
    fleet.run(1);
    fleet.stalls.clear();
    fleet.run(100);
    (fleet.load, fleet.stalls) = (0, [(3, 200)].into());
    assert_eq!((fleet.run(100), fleet.maps), (8, vec![]));
}

#[test]
fn when_all_are_late_together_nothing_moves() {
    let mut fleet = Fleet { load: 16 * 30, ..Fleet::of(40) };
    fleet.run(60);
    // One is a second ahead of the rest, and the spares have too little to do to notice.
    fleet.stalls = [(0, 150)].into();
    fleet.run(1);
    fleet.stalls = (0..16).map(|node| (node, 150 - 4 * node as u16)).collect();
    fleet.run(1200);
    assert_eq!(fleet.late(), [0; 0]);
    assert!(fleet.owners().iter().all(|it| it.0 < 16) && fleet.sequencer >= 16, "{:?}", fleet.maps);
}

#[test]
fn the_latest_go_first_for_as_long_as_the_rest_have_room() {
    let stalls = (0..8).map(|node| (node, 60 + 10 * node as u16)).collect();
    let mut fleet = Fleet { load: 11 * 60, stalls, ..Fleet::of(16) };
    assert_eq!((fleet.run(300), fleet.late()), (11, vec![3, 4, 5, 6, 7]));
    fleet.load = 11 * 70;
    assert_eq!(fleet.run(300), 11);
    fleet.load = 11 * 85;
    assert_eq!((fleet.run(300), fleet.late()), (13, vec![5, 6, 7]));
}

#[test]
fn a_steady_spare_takes_the_place_of_a_late_owner_that_is_needed() {
    let mut fleet = Fleet { load: 16 * 39, stalls: [(16, 90)].into(), ..Fleet::of(18) };
    fleet.run(10);
    fleet.stalls.insert(5, 90);
    assert_eq!((fleet.run(3), fleet.late()), (16, vec![5]));
    assert!(fleet.owners().contains(&NodeId(17)));
}

#[test]
fn the_busiest_groups_and_the_sequencer_go_to_the_steadiest() {
    let mut fleet = Fleet::at_month_end(8, 8.0 * 30.0);
    let home = fleet.homes()[0];
    let steadiest = [(home + 1) % 8, (home + 2) % 8];
    fleet.stalls = (0..8).map(|node| (node, if steadiest.contains(&node) { 0 } else { 25 })).collect();
    fleet.sequencer = home;
    assert_eq!(fleet.run(1300), 8);
    assert!(steadiest.contains(&fleet.homes()[0]) && steadiest.contains(&fleet.sequencer));
    assert!(fleet.moves <= 8, "{:?}", fleet.maps);
}

/// These are the figures of a dozen virtual machines, each of whose processors was withheld for some milliseconds at a time.
#[test]
fn many_short_stalls_count_as_much_as_one_long_one() {
    let stalls = (0..).zip([0, 0, 39, 0, 2, 1, 2, 0, 5, 7, 1, 4]).collect();
    let mut fleet = Fleet { stalls, ..Fleet::at_month_end(12, 12.0 * 35.0) };
    assert_eq!((fleet.run(30), fleet.late()), (11, vec![2]));
    assert_eq!(fleet.run(1200), 11);
}

#[test]
fn nodes_on_one_machine_must_differ_by_far_more() {
    let mut fleet = Fleet { load: 8 * 30, stalls: [(0, 60), (1, 200)].into(), ..Fleet::on_machines(8, 8) };
    fleet.is_crowded = true;
    assert_eq!(fleet.run(100), 8);
    fleet.is_crowded = false;
    assert_eq!((fleet.run(100), fleet.late()), (7, vec![1]));
}

#[test]
fn data_beyond_memory_leaves_its_warm_disk_only_for_a_great_gain() {
    let mut fleet = Fleet { is_large: true, ..Fleet::at_month_end(8, 8.0 * 30.0) };
    let home = fleet.homes()[0];
    fleet.stalls.insert(home, 60);
    assert_eq!((fleet.run(100), fleet.moves), (8, 0));
    fleet.stalls.clear();
    fleet.run(10);
    fleet.stalls.insert(home, 200);
    assert_eq!([110, 15].map(|seconds| fleet.run(seconds)), [8, 7]);
}

#[test]
fn owners_that_are_only_somewhat_late_go_one_at_a_time_if_the_rest_are_at_ease() {
    let stalls = (0..6).map(|node| (node, 40 + node as u16)).collect();
    let mut fleet = Fleet { load: 16 * 45, stalls, ..Fleet::of(16) };
    assert_eq!(fleet.run(300), 16);
    fleet.load = 16 * 30;
    assert_eq!([1, 9, 300].map(|seconds| fleet.run(seconds)), [15, 15, 14]);
    assert_eq!(fleet.late(), [4, 5]);
}

#[test]
fn a_late_owner_that_was_needed_outlasts_a_lull() {
    let mut fleet = Fleet { load: 8 * 30, stalls: [(3, 200)].into(), ..Fleet::of(8) };
    assert_eq!(fleet.run(10), 7);
    fleet.load = 8 * 80;
    assert_eq!(fleet.run(5), 8);
    fleet.load = 8 * 30;
    assert_eq!([30, 40].map(|seconds| fleet.run(seconds)), [8, 7]);
}

#[test]
fn an_owner_that_is_needed_changes_places_with_a_late_node_that_has_recovered() {
    let stalls = (0..4).map(|node| (node, 200)).collect();
    let mut fleet = Fleet { load: 4 * 55, stalls, ..Fleet::of(8) };
    assert_eq!((fleet.run(10), fleet.late()), (4, vec![0, 1, 2, 3]));
    fleet.stalls.extend([(1, 5), (6, 200)]);
    assert_eq!((fleet.run(60), fleet.late()), (4, vec![0, 2, 3, 6]));
    let maps = fleet.maps.len();
    assert_eq!((fleet.run(500), fleet.maps.len()), (4, maps));
}

#[test]
fn a_node_that_has_recovered_comes_back_only_if_there_is_work_for_it() {
    let mut fleet = Fleet { load: 8 * 15, stalls: [(3, 200)].into(), ..Fleet::of(8) };
    assert_eq!(fleet.run(10), 7);
    fleet.stalls.clear();
    assert_eq!(fleet.run(100), 7);
    fleet.load = 8 * 30;
    assert_eq!([2, 1].map(|seconds| fleet.run(seconds)), [7, 8]);
}

#[test]
fn an_owner_that_a_rival_lists_as_late_is_not_taken_back_for_ever() {
    let mut fleet = Fleet { load: 4 * 35, ..Fleet::of(4) };
    let all = fleet.owners();
    fleet.layout.late = all.iter().copied().take(2).collect();
    fleet.layout.owners = Some(all.into_iter().collect());
    assert_eq!(fleet.run(60), 4);
    assert!(fleet.maps.len() <= 1, "{:?}", fleet.maps);
}

#[test]
fn a_node_that_is_late_whenever_it_owns_is_tried_ever_more_seldom() {
    let mut fleet = Fleet { load: 8 * 30, ..Fleet::of(8) };
    let mut tries = |seconds| {
        for _ in 0..seconds {
            fleet.stalls = [(3, if fleet.late().is_empty() { 200 } else { 0 })].into();
            fleet.run(1);
        }
        fleet.maps.drain(..).filter(|it| matches!(it, Reason::Late { .. })).count()
    };
    assert_eq!([120, 600, 1200].map(&mut tries), [4, 3, 2]);
}

#[test]
fn soon_after_one_is_struck_off_the_next_must_be_twice_as_late() {
    let mut fleet = Fleet { load: 8 * 30, stalls: [(3, 100)].into(), ..Fleet::of(8) };
    assert_eq!(fleet.run(10), 7);
    fleet.stalls.extend([(4, 100), (5, 160)]);
    assert_eq!([5, 50, 10].map(|seconds| fleet.run(seconds)), [6, 6, 5]);
}

/// As on sixteen virtual machines, where some other one was late every quarter of a minute.
#[test]
fn lateness_that_goes_from_machine_to_machine_uses_up_no_nodes() {
    for (nodes, on_each, data) in [(16, 1, 0), (64, 4, 0), (64, 4, 10_000), (200, 4, 10_000)] {
        let mut fleet = Fleet { load: 16 * 35, is_large: data > 0, ..Fleet::on_machines(nodes, on_each) };
        fleet.run(1);
        fleet.data = data;
        let owners = fleet.run(20);
        for turn in 0..12 {
            let machine = fleet.owners().iter().cycle().nth(7 * turn).unwrap().0 / on_each;
            fleet.stalls = (0..on_each).map(|it| (machine * on_each + it, 200)).collect();
            assert!(fleet.run(20) >= owners - 4, "{nodes}, {turn}: {:?}", fleet.maps);
            let is_left = fleet.owners().iter().all(|it| it.0 / on_each != machine);
            assert_eq!(is_left, data == 0, "{nodes}, {turn}");
            assert!(fleet.late().len() <= 6 * on_each as usize, "{nodes}, {turn}: {:?}", fleet.late());
        }
    }
}

#[test]
fn a_late_owners_neighbour_does_not_take_its_place() {
    let mut fleet = Fleet { load: 16 * 39, ..Fleet::on_machines(64, 4) };
    fleet.run(10);
    let late = fleet.owners().first().unwrap().0;
    fleet.stalls.insert(late, 200);
    assert_eq!((fleet.run(100), fleet.late()), (16, vec![late]));
    assert!(fleet.owners().iter().all(|it| it.0 / 4 != late / 4), "{:?}", fleet.maps);
}

#[test]
fn spares_that_are_late_as_soon_as_they_own_are_not_used_up() {
    let mut fleet = Fleet { load: 400, is_large: true, ..Fleet::of(200) };
    fleet.run(1);
    fleet.data = 10_000;
    assert_eq!(fleet.run(20), 40);
    let steady = Vec::from_iter(fleet.owners().into_iter().skip(8));
    let mut run = |seconds| {
        for _ in 0..seconds {
            let late = fleet.owners().into_iter().filter(|it| !steady.contains(it));
            fleet.stalls = late.map(|it| (it.0, 200)).collect();
            fleet.run(1);
        }
        let strikes = fleet.maps.iter().filter(|it| matches!(it, Reason::Late { .. })).count();
        (fleet.owners().len(), fleet.late().len(), strikes)
    };
    // Five of forty are an eighth.
    assert_eq!([50, 100, 400].map(&mut run), [(40, 0, 0), (40, 5, 5), (40, 5, 5)]);
}

#[test]
fn a_machine_that_has_recovered_gets_its_share_of_owners_only_in_calm_times() {
    let mut fleet = Fleet { load: 400, ..Fleet::on_machines(64, 4) };
    fleet.run(1);
    let first = fleet.owners().first().unwrap().0;
    fleet.stalls = [(first, 200)].into();
    fleet.run(5);
    fleet.data = 10_000;
    assert_eq!(fleet.run(5), 40);
    fleet.stalls.clear();
    fleet.run(60);
    fleet.stalls = [(fleet.owners().last().unwrap().0, 200)].into();
    let mut neighbours = |seconds| {
        fleet.run(seconds);
        fleet.owners().iter().filter(|it| it.0 / 4 == first / 4).count()
    };
    assert_eq!([5, 500, 200].map(&mut neighbours), [1, 1, 2]);
}
