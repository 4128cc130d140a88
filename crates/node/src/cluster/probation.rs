//! A node that was replaced comes back cordoned, and takes no shards until its trouble is over.
//!
//! Its disk still has its databases, so after one pause it gets them back within seconds. If it keeps relapsing, it
//! waits longer each time.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use host::Instant;
use protocol::IncarnationId;

use super::{
    court::{CUT_OFF, Court},
    judge::{ABSENT_FOR, SILENT_FOR, SLOW_FOR},
    watchdog::SLOW,
};
use crate::{
    rpc::{
        peers::Peers,
        testimony::{Complaint, Symptom},
    },
    shared::Context,
};

/// What an incarnation must get over.
#[derive(Clone)]
pub struct Probation {
    complaints: Vec<Complaint>,
    /// Whether most of its links were silent. It could then only refuse its clients, and a pool keeps any connection that answers.
    pub is_cut_off: bool,
    /// For how long it must be well.
    length: Duration,
    began_at: Instant,
}

impl Probation {
    /// For the successor of the incarnation that `court` belongs to, whose own was `last`.
    pub fn after(cx: &Context, peers: &Peers, court: &Court, cause: &str, last: Option<&Self>) -> Self {
        let (now, roster) = (cx.host.now(), cx.members.roster());
        let unserved = last.filter(|_| roster.is_cordoned(cx.me));
        let mut complaints = court.complaints();
        for old in unserved.iter().flat_map(|it| &it.complaints) {
            if complaints.iter().all(|it| it.symptom != old.symptom) {
                complaints.push(old.clone());
            }
        }
        // Our peers may have begun to wait for us before we did for them.
        let is_cut_off =
            cause == CUT_OFF || !is_true_of_most(cx, |node| peers.silent_for(node, now) < ABSENT_FOR / 2);
        let had_bad_links = is_cut_off || !has_sound_links(cx, peers, |_| true);
        let least = if complaints.iter().any(|it| it.symptom != Symptom::CutFromBucket) {
            SLOW_FOR
        } else {
            SILENT_FOR
        };
        let relapse = last.filter(|it| !is_cut_off && now - it.began_at < 8 * SLOW_FOR);
        let length = relapse.map_or(least, |last| (2 * last.length).clamp(least, SLOW_FOR));
        let had_trouble =
            had_bad_links || !complaints.is_empty() || unserved.is_some() || court.has_faulted_us(SLOW_FOR);
        // One whose clock has stopped knows of no trouble, and gets no further than its first wait.
        let length = if had_trouble { length } else { SLOW };
        Self { complaints, is_cut_off, length, began_at: now }
    }

    /// Lifts our cordon once we have mostly been well for long enough.
    pub async fn serve(&self, cx: &Context, peers: &Arc<Peers>, court: &Court) {
        let mut well_for = Duration::ZERO;
        while well_for < self.length {
            let trials = join_all(self.complaints.iter().map(|it| court.watchdog.is_over(it)));
            let (are_over, ()) = tokio::join!(biased; trials, cx.host.sleep(SLOW));
            let answers = |node| peers.is_answering(node);
            // We may have been replaced before we noticed that our links were at fault.
            let is_in_touch = has_sound_links(cx, peers, answers);
            if is_in_touch && self.is_cut_off && !cx.members.is_leaving() {
                cx.shared.front.reopen();
            }
            let is_well = is_in_touch && !are_over.contains(&false) && !court.has_faulted_us(SLOW);
            well_for = if is_well { well_for + SLOW } else { well_for.saturating_sub(2 * SLOW) };
        }
        cx.members.enlist().await;
        tracing::info!("we are prompt again");
        peers.uncordon();
    }
}

/// A greeting crosses a link only once, so it can arrive in time on one that is too slow for any call.
fn has_sound_links(cx: &Context, peers: &Peers, answers: impl Fn(IncarnationId) -> bool) -> bool {
    is_true_of_most(cx, |node| answers(node) && peers.round_trip(node) < SILENT_FOR)
}

/// Of the nodes that serve, or else of all, since a side whose nodes have all given way must be able to come back.
fn is_true_of_most(cx: &Context, is_true: impl Fn(IncarnationId) -> bool) -> bool {
    let roster = cx.members.roster();
    [false, true].into_iter().any(|counts_cordoned| {
        let peers =
            roster.live.keys().filter(|&&it| it != cx.me && (counts_cordoned || !roster.is_cordoned(it)));
        let (ayes, noes): (Vec<&IncarnationId>, Vec<_>) = peers.partition(|&&it| is_true(it));
        ayes.len() >= noes.len()
    })
}
