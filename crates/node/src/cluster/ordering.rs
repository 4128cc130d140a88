//! Giving a moment its place in the order of the present.
//!
//! A moment goes by stamps, and the present by what is stored. So a write within a moment can take effect after one that is
//! beyond it, if its log is slower or its node's clock is behind, and two readers would then disagree about their order.
//! Three waves of calls make an instant that has every write of the moment before it, and every other after:
//!
//! 1. Each node pauses its log, so that nothing that it stamps from now on takes effect. The moment is the highest clock.
//! 2. Each is told the moment. It stamps nothing more within that, and its reads of the present take in all that it has.
//! 3. The instant has passed, so each resumes. It says whether its pause lasted, and that no successor has served in its place.
//!
//! Only the writes in flight at one instant can delay a read, and only a wave that outlasts a PUT can delay a write.
//! `models/ordering.py` checks these rules.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use host::Host;
use protocol::{Clock, IncarnationId, Log, Ticket, Timestamp};

use crate::{
    proof::Prover,
    rpc::{
        message::{Ordering, Reply, Request},
        peers::Peers,
        refusal::{Cause, Refusal},
    },
    shared::Context,
};

/// The longest pause, in times our patience with a peer. It is under the second that a bystander's payment may stall for.
const MOST_PATIENCES: u32 = 4;

pub struct Orderer {
    host: Host,
    clock: Arc<Clock>,
    log: Arc<Log>,
    prover: Arc<Prover>,
    peers: Arc<Peers>,
}

/// Nodes whose logs have been paused. They must be resumed, whether or not there is a moment.
pub struct Paused<'a> {
    id: u64,
    nodes: &'a [IncarnationId],
    moment: Option<Timestamp>,
}

impl Orderer {
    pub fn new(cx: &Context, prover: &Arc<Prover>, peers: &Arc<Peers>) -> Self {
        Self {
            host: cx.host.clone(),
            clock: cx.shared.clock.clone(),
            log: cx.log.clone(),
            prover: prover.clone(),
            peers: peers.clone(),
        }
    }

    /// The first two waves. The last wave to these nodes took `wave`.
    pub async fn pause_and_tell<'a>(&self, nodes: &'a [IncarnationId], wave: Duration) -> Paused<'a> {
        let (id, patience) = (self.host.random(), self.peers.usual_patience());
        let longest = (patience + 2 * wave).min(MOST_PATIENCES * patience);
        let tell = async {
            self.ask_promptly(nodes, Ordering::Pause(id, longest)).await?;
            let moment = self.clock.now();
            self.ask_promptly(nodes, Ordering::Tell(moment)).await?;
            Some(moment)
        };
        Paused { id, nodes, moment: tell.await }
    }

    async fn ask_promptly(&self, nodes: &[IncarnationId], step: Ordering) -> Option<()> {
        let replies = join_all(nodes.iter().map(|&node| self.peers.ask_promptly(node, Request::Order(step))));
        replies.await.iter().all(Option::is_some).then_some(())
    }

    /// The third. Returns the moment, if it has its place as far as these nodes can tell.
    pub async fn resume(&self, Paused { id, nodes, moment }: Paused<'_>) -> Option<Timestamp> {
        let step = Ordering::Resume(id);
        if moment.is_none() {
            return self.ask_promptly(nodes, step).await.and(None);
        }
        let replies = join_all(nodes.iter().map(|&node| self.peers.call(node, Request::Order(step)))).await;
        moment.filter(|_| replies.iter().all(|reply| reply.as_ref().is_ok_and(|it| it.result.is_ok())))
    }

    pub async fn answer(&self, step: Ordering) -> Result<Reply, Refusal> {
        match step {
            Ordering::Pause(id, longest) => self.log.pause(id, longest),
            Ordering::Tell(moment) => self.clock.put_in_order(moment),
            Ordering::Resume(id) => {
                let gate = self.log.resume(id).ok_or(Cause::Unreachable)?;
                self.prover.settle(Ticket { gate, depends_on: None }, false).await?;
            }
        }
        Ok(Reply::Done)
    }
}
