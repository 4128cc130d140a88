//! The dependency graph, and short cycles in it.
//!
//! Real time orders nearly every pair of transactions, which is too many edges to draw. So the
//! graph also has a chain of moments, one for each transaction's end. A transaction leads to the
//! moment when it ended, and follows the last moment before it began: three edges each.

use std::{
    collections::{VecDeque, hash_map::Entry},
    ops::Range,
    time::Duration,
};

use host::{Map, Set};
use petgraph::{
    algo::kosaraju_scc,
    graph::{DiGraph, EdgeIndex, NodeIndex},
    visit::EdgeRef,
};

use super::{Anomaly, Checker, EXAMPLES, reads::Observation};
use crate::history::{Now, Outcome, Row};

/// Why an edge's source must come before its target.
#[derive(Clone, Copy, PartialEq)]
enum Reason {
    Overwritten(Row),
    Seen(Row),
    Unseen(Row),
    /// From a transaction to the moment of its end.
    Ended,
    /// From a moment to the next, or to a transaction that began after it.
    Later,
}

/// The first nodes are the transactions, by index. The rest are moments.
type Graph = DiGraph<(), Reason>;

impl Checker<'_> {
    pub(super) fn check_cycles(&mut self, observations: &[Observation], nows: &[Now]) {
        // That has been reported, and would only show again here.
        let nows = if self.findings.anomalies.contains_key(&Anomaly::WrongNow) { &[] } else { nows };
        let asked = Map::from_iter(nows.iter().map(|now| (now.moment, now.asked.clone())));
        let times_of_now = |index| asked.get(&self.as_of(index)?).cloned();
        let graph = self.dependencies(observations, times_of_now);
        let mut tangles = kosaraju_scc(&graph);
        tangles.retain(|tangle| tangle.len() > 1);
        tangles.sort_by_cached_key(|tangle| tangle.iter().min().copied());
        for (number, tangle) in tangles.iter().enumerate() {
            // Searching is the costly part, so past the examples one start has to do.
            let cycle = short_cycle(&graph, tangle, if number < EXAMPLES { 16 } else { 1 });
            self.report_cycle(&graph, &cycle);
        }
    }

    /// `times_of_now` says when `now()` was asked for the moment that a transaction read, if it was.
    fn dependencies(
        &self,
        observations: &[Observation],
        times_of_now: impl Fn(usize) -> Option<Range<Duration>>,
    ) -> Graph {
        let own_times = |index: usize| self.transactions[index].start..self.transactions[index].end;
        let times = |index| times_of_now(index).unwrap_or_else(|| own_times(index));
        let mut graph = Graph::default();
        self.transactions.iter().for_each(|_| _ = graph.add_node(()));
        let mut order = |earlier: usize, later: usize, reason| {
            if earlier != later {
                graph.add_edge(NodeIndex::new(earlier), NodeIndex::new(later), reason);
            }
        };
        for (&row, versions) in &self.versions {
            versions
                .windows(2)
                .for_each(|pair| order(pair[0].writer, pair[1].writer, Reason::Overwritten(row)));
        }
        for &Observation { reader, row, ref lengths } in observations {
            let versions = self.versions(row);
            if let Some(last) = lengths.start().checked_sub(1) {
                order(versions[last].writer, reader, Reason::Seen(row));
            }
            // A read of any other moment may miss any write, but what it saw has happened.
            let is_in_order = self.as_of(reader).is_none() || times_of_now(reader).is_some();
            if is_in_order && let Some(next) = versions.get(*lengths.end()) {
                order(reader, next.writer, Reason::Unseen(row));
            }
        }

        // A commit that its client never heard of may have happened at any later time.
        let mut ended: Vec<_> = (self.transactions.iter().enumerate())
            .filter(|(index, transaction)| {
                transaction.outcome != Outcome::Unknown || !self.took_effect(*index)
            })
            .map(|(index, _)| (times(index).end, index))
            .collect();
        ended.sort_unstable();
        let moment = |rank: usize| NodeIndex::new(self.transactions.len() + rank);
        for (rank, &(_, index)) in ended.iter().enumerate() {
            graph.add_node(());
            graph.add_edge(NodeIndex::new(index), moment(rank), Reason::Ended);
            if rank > 0 {
                graph.add_edge(moment(rank - 1), moment(rank), Reason::Later);
            }
        }
        for index in 0..self.transactions.len() {
            let start = times(index).start;
            if let Some(rank) = ended.partition_point(|(end, _)| *end < start).checked_sub(1) {
                graph.add_edge(moment(rank), NodeIndex::new(index), Reason::Later);
            }
        }
        graph
    }

    fn report_cycle(&mut self, graph: &Graph, cycle: &[EdgeIndex]) {
        let links: Vec<_> = (cycle.iter().map(|edge| &graph.raw_edges()[edge.index()]))
            .filter(|edge| edge.weight != Reason::Later)
            .map(|edge| (edge.source().index(), edge.weight))
            .collect();
        let clauses: Vec<_> = (links.iter().zip(links.iter().cycle().skip(1)))
            .map(|((earlier, reason), (later, _))| {
                let (earlier, later) = (self.transactions[*earlier].id, self.transactions[*later].id);
                match reason {
                    Reason::Overwritten(row) => format!("T{earlier} wrote {row} before T{later} did"),
                    Reason::Seen(row) => format!("T{earlier} wrote {row} and T{later} saw it"),
                    Reason::Unseen(row) => format!("T{earlier} read {row} before T{later} wrote it"),
                    Reason::Ended | Reason::Later => format!("T{earlier} ended before T{later} began"),
                }
            })
            .collect();
        let needs_real_time = links.iter().any(|(_, reason)| *reason == Reason::Ended);
        let anomaly = if needs_real_time { Anomaly::RealTimeCycle } else { Anomaly::Cycle };
        let witnesses: Vec<_> = links.iter().map(|(index, _)| *index).collect();
        self.report(anomaly, &witnesses, clauses.join("; "));
    }
}

/// A cycle of few transactions within a strongly connected component. Most of a component's members
/// are bystanders, but each cycle passes a culprit, so the search starts again from a cycle's members.
fn short_cycle(graph: &Graph, tangle: &[NodeIndex], starts: usize) -> Vec<EdgeIndex> {
    let members: Set<_> = tangle.iter().copied().collect();
    let transactions = |cycle: &[EdgeIndex]| -> Vec<NodeIndex> {
        let edges = cycle.iter().map(|edge| &graph.raw_edges()[edge.index()]);
        edges.filter(|edge| edge.weight != Reason::Later).map(|edge| edge.source()).collect()
    };
    let first = *tangle.iter().min().expect("a component has members");
    let found = shortest_cycle_through(graph, &members, first);
    let others = transactions(&found).into_iter().take(starts).skip(1);
    let cycles = others.map(|start| shortest_cycle_through(graph, &members, start));
    cycles.chain([found]).min_by_key(|cycle| transactions(cycle).len()).expect("one was found")
}

/// Breadth-first search in which only edges that leave a transaction cost anything.
fn shortest_cycle_through(graph: &Graph, members: &Set<NodeIndex>, start: NodeIndex) -> Vec<EdgeIndex> {
    let mut reached_by = Map::default();
    let mut frontier: VecDeque<_> = graph.edges(start).collect();
    while !reached_by.contains_key(&start) {
        let edge = frontier.pop_front().expect("every member of a component lies on a cycle");
        if let (true, Entry::Vacant(entry)) =
            (members.contains(&edge.target()), reached_by.entry(edge.target()))
        {
            entry.insert(edge);
            for next in graph.edges(edge.target()) {
                match next.weight() {
                    Reason::Later => frontier.push_front(next),
                    _ => frontier.push_back(next),
                }
            }
        }
    }
    let mut cycle = vec![reached_by[&start]];
    while let Some(edge) = cycle.last().filter(|edge| edge.source() != start) {
        cycle.push(reached_by[&edge.source()]);
    }
    cycle.iter().rev().map(EdgeRef::id).collect()
}
