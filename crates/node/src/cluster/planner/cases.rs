//! The planner, on a cluster whose work is shared evenly among whoever owns.

use protocol::OwnerMap;

use super::*;

const RULES: Rules = Rules { first_owners: 16, quiet_for: 600 };

#[derive(Default)]
struct Fleet {
    nodes: Vec<Candidate>,
    named: Option<BTreeSet<NodeId>>,
    trend: Trend,
    /// In percent of one node.
    load: usize,
    data: usize,
    late: BTreeSet<NodeId>,
    maps: Vec<MapReason>,
}

impl Fleet {
    fn of(nodes: u64) -> Self {
        Self::on_machines(nodes, 1)
    }

    fn on_machines(nodes: u64, on_each: u64) -> Self {
        let node =
            |id| Candidate { id: NodeId(id), machine: (id / on_each).to_string().into(), workload: None };
        Self { nodes: (0..nodes).map(node).collect(), ..Self::default() }
    }

    fn owners(&self) -> BTreeSet<NodeId> {
        let ids = || self.nodes.iter().map(|it| it.id);
        let map = self.named.clone().map(|owners| OwnerMap { number: 1, owners, reason: MapReason::First });
        let map = map.filter(|it| it.holds_among(ids()));
        ids().filter(|id| map.as_ref().is_none_or(|it| it.owners.contains(id))).collect()
    }

    /// Returns how many own after so many seconds.
    fn run(&mut self, seconds: u32) -> usize {
        for _ in 0..seconds {
            let owners = self.owners();
            for node in &mut self.nodes {
                let share =
                    |sum: usize| if owners.contains(&node.id) { (sum / owners.len()) as u16 } else { 0 };
                let (load, late_millis) =
                    (share(self.load).min(100), 40 * u16::from(self.late.contains(&node.id)));
                let (fullness, groups) = (share(self.data), share(4096));
                node.workload = Some(Workload { load, busy: load, fullness, groups, late_millis });
            }
            let survey = Survey { nodes: &self.nodes, named: self.named.as_ref(), owners: &owners };
            self.trend = self.trend.after(survey);
            if let Some((owners, reason)) = plan(survey, &self.trend, RULES) {
                (self.named, self.trend) = (Some(owners), Trend::default());
                self.maps.push(reason);
            }
        }
        self.owners().len()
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
    assert_eq!([3, 3].map(|seconds| fleet.run(seconds)), [40, 100]);
    assert_eq!(fleet.maps[1..], [MapReason::Busy(100); 2]);
}

#[test]
fn every_steady_load_comes_to_rest_with_room_to_spare() {
    for (load, data) in (0..1500).step_by(70).flat_map(|load| [0, 130, 900].map(|data| (load, data))) {
        let mut fleet = Fleet { load, data, ..Fleet::of(30) };
        let owners = fleet.run(20 * 600);
        let maps = fleet.maps.len();
        assert!(load / owners <= BUSY && data / owners <= FULL, "{load}, {data} on {owners}");
        assert_eq!((fleet.run(1300), fleet.maps.len()), (owners, maps), "{load}, {data}");
        assert!(fleet.maps.iter().all(|it| matches!(it, MapReason::First | MapReason::Quiet(_))));
    }
}

#[test]
fn data_that_outgrows_the_caches_gets_more_owners() {
    let mut fleet = Fleet::of(200);
    fleet.run(1);
    fleet.data = 6000;
    assert_eq!((fleet.run(3), fleet.maps[1]), (100, MapReason::Full(375)));
}

#[test]
fn a_cluster_that_has_data_gives_up_its_owners_slowly() {
    let mut fleet = Fleet { data: 400, ..Fleet::of(200) };
    assert_eq!([1, 600].map(|seconds| fleet.run(seconds)), [200, 175]);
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

    fleet.late = [16, 18].map(NodeId).into();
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
    assert_eq!(fleet.maps, [MapReason::First, MapReason::SharedMachines]);
}

#[test]
fn the_need_counts_the_work_for_clients_too() {
    let owner = Workload { load: 50, busy: 50, fullness: 130, ..Workload::default() };
    let gateway = Workload { busy: 40, ..Workload::default() };
    assert_eq!(Need::of([owner, gateway].into_iter()), Need { processors: 3, caches: 3 });
    assert_eq!(Need::of([Workload::default()].into_iter()), Need { processors: 1, caches: 1 });
}
