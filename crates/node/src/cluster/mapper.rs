//! Gathers what the nodes report, and writes the map that the [planner](super::planner) asks for, if we are first in line.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bucket::{Bucket, Class, LONGEST_WAIT};
use host::{Host, Instant};
use parking_lot::Mutex;
use protocol::{IncarnationId, Layout, Members, OwnerMap, Roster, StoredMaps};
use tokio::sync::Notify;

use super::planner::{Candidate, Need, Plan, Reason, Rules, Survey, Trend, plan};
use crate::{
    rpc::{
        message::Notice,
        peers::Peers,
        workload::{Report, Role, has_maps},
    },
    shared::Context,
};

/// A map keeps the reasons for so many.
const REASONS: usize = 12;
/// A node reports at least every other second.
const REPORT_LASTS: Duration = Duration::from_secs(3);

pub struct Mapper {
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    members: Arc<Members>,
    peers: Arc<Peers>,
    rules: Rules,
    /// Ours, and while we are first in line the others'.
    reports: Mutex<BTreeMap<IncarnationId, (Instant, Arc<Report>)>>,
    has_reported: Notify,
}

impl Mapper {
    pub fn new(cx: &Context, peers: &Arc<Peers>) -> Arc<Self> {
        let tuning = &cx.shared.config.tuning;
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.for_class(Class::Background),
            me: cx.me,
            members: cx.members.clone(),
            peers: peers.clone(),
            rules: Rules {
                first_owners: tuning.first_owners,
                calm_for: tuning.shed_owners_after.as_secs() as u32,
                has_heirs: false,
                is_upgraded: !has_maps(),
            },
            reports: Mutex::default(),
            has_reported: Notify::new(),
        })
    }

    /// Called each second, which is also the pace of the planner.
    pub fn report(&self, report: Report) {
        let (now, report) = (self.host.now(), Arc::new(report));
        self.reports.lock().retain(|_, (heard_at, _)| now - *heard_at < REPORT_LASTS);
        self.hear(self.me, report.clone());
        if !has_maps() {
            return;
        }
        if let Some(writer) = self.members.roster().first_in_line(|_| true).filter(|&it| it != self.me) {
            self.peers.tell(writer, Notice::Workload(self.me, report));
        }
        self.has_reported.notify_one();
    }

    pub fn hear(&self, node: IncarnationId, report: Arc<Report>) {
        self.reports.lock().insert(node, (self.host.now(), report));
    }

    pub fn role(&self) -> Role {
        let roster = self.members.roster();
        let report = self.reports.lock().get(&self.me).map(|(_, report)| report.clone()).unwrap_or_default();
        Role {
            is_spare: roster.is_spare(self.me),
            is_late: roster.is_late(self.me),
            is_sequencer: report.term.is_some(),
            workload: report.workload,
            map: roster.map.clone(),
        }
    }

    /// Zero unless we hear every node's reports.
    pub fn need(&self) -> Need {
        if !has_maps() || !self.is_writer(&self.members.roster()) {
            return Need::default();
        }
        Need::of(self.reports.lock().values().map(|(_, report)| report.workload))
    }

    fn is_writer(&self, roster: &Roster) -> bool {
        roster.first_in_line(|_| true) == Some(self.me)
    }

    pub async fn keep_mapping(self: Arc<Self>) {
        let mut trend = Trend::default();
        loop {
            self.has_reported.notified().await;
            let roster = self.members.roster();
            if !self.is_writer(&roster) {
                trend = Trend::default();
                continue;
            }
            let Some(stored) = self.members.maps.stored() else { continue };
            if let Some(plan) = self.decide(&roster, &stored, &mut trend) {
                self.write(&roster, &stored, plan).await;
            } else if !stored.outdated.is_empty() {
                self.host.timeout(LONGEST_WAIT, self.bucket.delete(stored.outdated)).await;
            }
        }
    }

    fn decide(&self, roster: &Roster, stored: &StoredMaps, trend: &mut Trend) -> Option<Plan> {
        let layout = stored.last.as_ref().map(|map| map.layout.clone());
        let (mut nodes, mut owners, reports) =
            (BTreeMap::new(), BTreeSet::new(), self.reports.lock().clone());
        for (&node, member) in roster.live.iter().filter(|(_, member)| !member.cordoned) {
            let report = reports.get(&node).map(|(_, report)| report.clone());
            nodes.insert(member.node, Candidate { id: member.node, address: member.address.clone(), report });
            if !roster.is_spare(node) {
                owners.insert(member.node);
            }
        }
        if stored.needs_restoring {
            let layout = layout.unwrap_or(Layout { owners: Some(owners), ..Layout::default() });
            return Some(Plan { layout, reason: Reason::Restored, sequencer: None });
        }
        let nodes = Vec::from_iter(nodes.into_values());
        let survey = Survey { nodes: &nodes, layout: &layout.unwrap_or_default(), owners: &owners };
        trend.observe(survey, self.rules);
        let plan = plan(survey, trend, Rules { has_heirs: bucket::format::active() >= 15, ..self.rules })?;
        trend.note(survey, &plan);
        Some(plan)
    }

    async fn write(&self, roster: &Roster, stored: &StoredMaps, Plan { layout, reason, sequencer }: Plan) {
        let sequencer = roster.live.iter().find(|(_, member)| Some(member.node) == sequencer);
        let term = self.reports.lock().values().filter_map(|(_, report)| report.term).max();
        let mut reason = reason.to_string();
        if let Some(((&node, member), term)) = sequencer.zip(term) {
            reason += &format!(", and {} became the sequencer", member.address);
            self.peers.tell(node, Notice::Succeed(term));
        }
        let (number, owners) =
            (stored.next_number, roster.live.values().filter(|it| layout.names(it.node)).count());
        tracing::info!(number, owners, late = layout.late.len(), placed = layout.places.len(), %reason, "writing a map");
        let earlier =
            stored.last.iter().flat_map(|map| map.reasons.clone().into_iter().rev().take(REASONS - 1));
        let reasons = earlier.chain([(number, reason)]).collect();
        self.members.maps.store(&OwnerMap { number, layout, reasons }).await;
        self.peers.tell_all(&Notice::MapChanged);
        self.members.refresh().await;
    }
}
