//! Who hears a node's testimony.
//!
//! Trouble is often shared, and if each of 200 nodes told all the others, that would be several messages for every
//! transaction. Only a node's observers can have it replaced, so testimony goes to our neighbours in their ring. Everyone
//! needs to know whether to avoid a sequencer, whose shards they may soon inherit, and roughly how many nodes complain of what.

use std::collections::BTreeMap;

use host::Instant;
use protocol::{IncarnationId, Roster};

use super::judge::{SLOW_FOR, SUSPECT_FOR, ring};
use crate::rpc::{
    peers::FEW_PEERS,
    testimony::{Symptom, Testimony},
};

#[derive(Default)]
pub struct Audience {
    /// When everyone last heard each complaint.
    complained_at: BTreeMap<Symptom, Instant>,
    /// Whether our last testimony concerned everyone, who must then hear the next, which may take it back.
    has_concerned_all: bool,
}

impl Audience {
    /// Those who are to hear this testimony.
    pub fn of(
        &mut self,
        testimony: &Testimony,
        roster: &Roster,
        is_sequencer: impl Fn(IncarnationId) -> bool,
        now: Instant,
    ) -> Vec<IncarnationId> {
        let may_sequence = |node| is_sequencer(node) || is_soon_in_line(roster, node);
        let makes_suspect = |symptom, time| {
            symptom == Symptom::CutFromBucket || symptom == Symptom::Silent && time >= SUSPECT_FOR
        };
        let concerns_all = testimony
            .findings
            .iter()
            .any(|&(node, symptom, time)| makes_suspect(symptom, time) || may_sequence(node))
            || testimony.complaints.iter().any(|it| makes_suspect(it.symptom, it.stuck_for));
        let had_concerned_all = std::mem::replace(&mut self.has_concerned_all, concerns_all);
        // A complaint counts as recent for half of `SLOW_FOR`.
        self.complained_at.retain(|_, at| now - *at < SLOW_FOR * 3 / 8);
        let has_new_complaint =
            testimony.complaints.iter().any(|it| !self.complained_at.contains_key(&it.symptom));
        let mut peers = Vec::from_iter(ring(roster, testimony.observer));
        if concerns_all || had_concerned_all || has_new_complaint {
            self.complained_at.extend(testimony.complaints.iter().map(|it| (it.symptom, now)));
            return peers;
        }
        // Ten each way reach the observers of our fellow observers, which a verdict of lateness rests on.
        let serving = Vec::from_iter((0..peers.len()).filter(|&at| !roster.is_cordoned(peers[at])));
        if serving.len() > FEW_PEERS {
            peers.drain(serving[FEW_PEERS / 2]..=serving[serving.len() - 1 - FEW_PEERS / 2]);
        }
        peers
    }
}

/// Whether a node would be among the first few to be asked for a term.
fn is_soon_in_line(roster: &Roster, node: IncarnationId) -> bool {
    let mut line = Vec::new();
    for _ in 0..4 {
        line.extend(roster.first_in_line(|it| !line.contains(&it)));
    }
    line.contains(&node)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use protocol::{Member, NodeId};

    use super::*;
    use crate::{
        cluster::judge::{observers_of, subjects_of},
        rpc::testimony::{Complaint, Standing},
    };

    #[test]
    fn a_short_silence_concerns_only_neighbours_unless_it_is_a_sequencers() {
        let member = |id: u64| {
            let (node, address, beat_at) =
                (NodeId::of_address(&id.to_string()), "".into(), Instant::default());
            (
                IncarnationId(id),
                Member { node, address, cordoned: id.is_multiple_of(7), is_on_standby: false, beat_at },
            )
        };
        let (roster, me) =
            (Roster { live: (0..200).map(member).collect(), ..Roster::default() }, IncarnationId(3));
        let subject = subjects_of(&roster, me).filter(|&it| !is_soon_in_line(&roster, it)).last().unwrap();
        let mut audience = Audience::default();
        let mut tell = |second,
                        accused: Option<IncarnationId>,
                        is_sequencer: bool,
                        symptom: Option<Symptom>| {
            let (stuck_for, delay) = Default::default();
            let findings = Vec::from_iter(accused.map(|it| (it, Symptom::Silent, stuck_for)));
            let complaints =
                Vec::from_iter(symptom.map(|symptom| Complaint { symptom, stuck_for, request: None, delay }));
            let testimony = Testimony { observer: me, standing: Standing::Well, findings, complaints };
            audience.of(&testimony, &roster, |_| is_sequencer, Instant(Duration::from_secs(second)))
        };
        let neighbours = tell(0, Some(subject), false, None);
        assert!(neighbours.len() < 30 && neighbours.contains(&subject));
        assert!(observers_of(&roster, subject).all(|it| it == me || neighbours.contains(&it)));
        assert_eq!(tell(0, roster.first_in_line(|_| true), false, None).len(), 199);
        assert_eq!(tell(0, Some(subject), true, None).len(), 199);
        assert_eq!([0, 0].map(|second| tell(second, None, false, None).len() == 199), [true, false]);
        let complain = |second| tell(second, None, false, Some(Symptom::Limping)).len() == 199;
        assert_eq!([1, 2, 3, 4].map(complain), [true, false, false, true]);
    }
}
