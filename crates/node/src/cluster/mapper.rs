//! Gathers what the nodes report, and writes the map that the [planner](super::planner) asks for, if we are first in line.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bucket::{Bucket, Class, LONGEST_WAIT, format};
use host::{Host, Instant};
use parking_lot::Mutex;
use protocol::{IncarnationId, MapReason, Members, NodeId, OwnerMap, Roster, StoredMaps};
use tokio::sync::Notify;

use super::planner::{Candidate, Need, Rules, Survey, Trend, plan};
use crate::{
    rpc::{
        message::Notice,
        peers::Peers,
        workload::{Role, Workload},
    },
    shared::Context,
};

/// Maps and the messages about them begin with this format.
pub const MAPPED_FORMAT: u8 = 14;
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
    reports: Mutex<BTreeMap<IncarnationId, (Instant, Workload)>>,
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
                quiet_for: tuning.shed_owners_after.as_secs() as u32,
            },
            reports: Mutex::default(),
            has_reported: Notify::new(),
        })
    }

    /// Called each second, which is also the pace of the planner.
    pub fn report(&self, workload: Workload) {
        let now = self.host.now();
        self.reports.lock().retain(|_, (heard_at, _)| now - *heard_at < REPORT_LASTS);
        self.hear(self.me, workload);
        if format::active() < MAPPED_FORMAT {
            return;
        }
        if let Some(writer) = self.members.roster().first_in_line(|_| true).filter(|&it| it != self.me) {
            self.peers.tell(writer, Notice::Workload(self.me, workload));
        }
        self.has_reported.notify_one();
    }

    pub fn hear(&self, node: IncarnationId, workload: Workload) {
        self.reports.lock().insert(node, (self.host.now(), workload));
    }

    pub fn role(&self) -> Role {
        let (roster, workload) = (self.members.roster(), self.reports.lock().get(&self.me).map(|it| it.1));
        Role {
            is_spare: roster.is_spare(self.me),
            workload: workload.unwrap_or_default(),
            map: roster.map.clone(),
        }
    }

    /// Zero unless we hear every node's reports.
    pub fn need(&self) -> Need {
        if format::active() < MAPPED_FORMAT || !self.is_writer(&self.members.roster()) {
            return Need::default();
        }
        Need::of(self.reports.lock().values().map(|&(_, workload)| workload))
    }

    fn is_writer(&self, roster: &Roster) -> bool {
        roster.first_in_line(|_| true) == Some(self.me)
    }

    pub async fn keep_mapping(self: Arc<Self>) {
        let (mut trend, mut number) = (Trend::default(), 0);
        loop {
            self.has_reported.notified().await;
            let roster = self.members.roster();
            if !self.is_writer(&roster) {
                trend = Trend::default();
                continue;
            }
            let Some(stored) = self.members.maps.stored() else { continue };
            // What was measured under another map says nothing of this one.
            if std::mem::replace(&mut number, stored.next_number) != stored.next_number {
                trend = Trend::default();
            }
            if let Some((owners, reason)) = self.decide(&roster, &stored, &mut trend) {
                tracing::info!(number, owners = owners.len(), %reason, "writing a map");
                self.members.maps.store(&OwnerMap { number, owners, reason }).await;
                self.peers.tell_all(&Notice::MapChanged);
                self.members.refresh().await;
            } else if !stored.outdated.is_empty() {
                self.host.timeout(LONGEST_WAIT, self.bucket.delete(stored.outdated)).await;
            }
        }
    }

    fn decide(
        &self,
        roster: &Roster,
        stored: &StoredMaps,
        trend: &mut Trend,
    ) -> Option<(BTreeSet<NodeId>, MapReason)> {
        let (mut nodes, mut owners, reports) =
            (BTreeMap::new(), BTreeSet::new(), self.reports.lock().clone());
        for (&node, member) in roster.live.iter().filter(|(_, member)| !member.cordoned) {
            let machine = member.address.rsplit_once(':').map_or(&*member.address, |(host, _)| host).into();
            let workload = reports.get(&node).map(|&(_, workload)| workload);
            nodes.insert(member.node, Candidate { id: member.node, machine, workload });
            if !roster.is_spare(node) {
                owners.insert(member.node);
            }
        }
        let named = stored.last.as_ref().map(|map| &map.owners);
        if stored.needs_restoring {
            return Some((named.cloned().unwrap_or(owners), MapReason::Restored));
        }
        let survey = Survey { nodes: &Vec::from_iter(nodes.into_values()), named, owners: &owners };
        *trend = trend.after(survey);
        plan(survey, trend, self.rules)
    }
}
