//! What the planner decides by.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{Layout, NodeId};

use crate::rpc::workload::{Report, Workload};

/// Data alone adds no owners beyond these. Each writes a log, which costs more than the misses that its cache would save,
/// and thin logs keep payments waiting.
const MOST_FOR_DATA: usize = 40;

/// A node that could own.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub id: NodeId,
    pub address: Arc<str>,
    /// `None` if it has not reported lately.
    pub report: Option<Arc<Report>>,
}

impl Candidate {
    /// Nodes on one machine stall together, and share its disk.
    pub(super) fn machine(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    pub(super) fn workload(&self) -> Option<Workload> {
        self.report.as_ref().map(|it| it.workload)
    }

    /// Its lateness in powers of two, within which nodes are equally steady.
    pub(super) fn unsteadiness(&self) -> u32 {
        self.workload().map_or(u32::MAX, |it| (1 + it.lateness.usual() as u32).ilog2())
    }
}

#[derive(Clone, Copy)]
pub struct Survey<'a> {
    pub nodes: &'a [Candidate],
    /// The last map's.
    pub layout: &'a Layout,
    /// Those that are given groups now, which are all unless the map holds.
    pub owners: &'a BTreeSet<NodeId>,
}

impl<'a> Survey<'a> {
    pub(super) fn node(self, id: NodeId) -> Option<&'a Candidate> {
        self.nodes.iter().find(|it| it.id == id)
    }

    pub(super) fn reports(self) -> impl Iterator<Item = (&'a Candidate, &'a Report)> + Clone {
        self.nodes.iter().filter_map(|it| Some((it, it.report.as_deref()?)))
    }

    pub(super) fn owners_reports(self) -> impl Iterator<Item = (&'a Candidate, &'a Report)> + Clone {
        self.reports().filter(move |(it, _)| self.owners.contains(&it.id))
    }

    /// Those whose groups would be cold elsewhere.
    pub(super) fn cold_owners(self) -> impl Iterator<Item = NodeId> {
        self.owners_reports().filter(|(_, it)| it.workload.outgrows_memory).map(|(it, _)| it.id)
    }

    /// How many owners one map may change, unless it must change more. Each is then priced by itself.
    pub(super) fn owners_at_once(self) -> usize {
        if self.cold_owners().next().is_some() { 1 } else { usize::MAX }
    }

    /// Of the whole cluster.
    pub(super) fn rate(self) -> u32 {
        self.reports().map(|(_, it)| it.workload.rate).sum()
    }
}

/// Sums over the owners, in percent of one node.
#[derive(Clone, Copy)]
pub struct Totals {
    pub owners: usize,
    /// Those whose places are being kept.
    away: usize,
    pub load: usize,
    pub busy: usize,
    pub fullness: usize,
    pub has_all: bool,
    /// Whether most would leave their groups to cold caches.
    pub is_cold: bool,
}

impl Totals {
    /// Owners that have not reported are taken to be like the rest, if those are most.
    pub fn of(survey: Survey, away: usize) -> Option<Self> {
        let (count, known) = (survey.owners.len(), survey.owners_reports().count());
        if known == 0 || 2 * known < count {
            return None;
        }
        let sum = |share: fn(Workload) -> u16| {
            survey.owners_reports().map(|(_, it)| usize::from(share(it.workload))).sum::<usize>() * count
                / known
        };
        // A spare's groups are on their way to the owners.
        let spares = survey.reports().filter(|(it, _)| !survey.owners.contains(&it.id));
        let coming = |share: fn(Workload) -> u16| {
            spares.clone().map(|(_, it)| usize::from(share(it.workload))).sum::<usize>()
        };
        Some(Self {
            owners: count,
            away,
            // Long statements that queue for one database say nothing of how many more owners would help.
            load: sum(|it| it.load.min(100)) + coming(|it| it.load.min(100)),
            busy: sum(|it| it.busy.max(it.load)),
            fullness: sum(|it| it.fullness) + coming(|it| it.fullness),
            has_all: known == count,
            is_cold: 2 * survey.cold_owners().count() > known,
        })
    }

    /// How many owners would be this `percent` full, as far as that is a reason to have more. A cold spare is no substitute for
    /// the cache of one that is away.
    pub fn owners_for_data(self, percent: usize) -> usize {
        self.fullness.div_ceil(percent).min(MOST_FOR_DATA).saturating_sub(self.away)
    }

    pub fn mean(self, sum: usize) -> u16 {
        (sum / self.owners).try_into().unwrap_or(u16::MAX)
    }
}
