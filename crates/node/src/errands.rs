//! Work on the bucket whose result many nodes need, and which one does for all.
//!
//! Anyone may do it, and those who race agree. But the time when it is slow is the worst time for
//! everyone to start: so a node is waited for as long as the bucket answers it, and when it must be
//! passed over, all pass to the same one.

use std::{sync::Arc, time::Duration};

use host::{Map, Set, broken};
use protocol::{Incarnation, Roster, TxnId, Verdict};
use tokio::sync::oneshot;

use crate::{
    life::Life,
    message::{Cause, Errand, Refusal, Reply, Request, Response},
    news::tellers_shard,
    succession::Neighbourhood,
};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// For one that is stuck though it answers us, and the bucket answers it.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

impl Errand {
    fn falls_to(&self, roster: &Roster, eligible: impl Fn(Incarnation) -> bool) -> Option<Incarnation> {
        match self {
            Self::WindUp(dead) => roster.executor(*dead, eligible),
            Self::Force(_) => roster.home(&tellers_shard(), eligible),
        }
    }
}

impl Life {
    /// The reply of the first in line who can do it, unless that is us.
    async fn leave_to_others(self: &Arc<Self>, errand: Errand) -> Option<Reply> {
        let mut passed_over = Set::default();
        loop {
            let first = errand.falls_to(&self.members.roster(), |node| !passed_over.contains(&node));
            let node = first.filter(|&node| node != self.me)?;
            let patience = if broken("impatient-heirs") { LONGEST_WAIT / 3 } else { LONGEST_WAIT };
            let deadline = self.host.now() + patience;
            let response = self.call_peer(node, Request::Errand(errand.clone()));
            match self.unless(|| self.is_silent(node) || self.host.now() > deadline, response).await {
                Some(Ok(Response { result: Ok(reply), .. })) => return Some(reply),
                _ if broken("impatient-heirs") => return None,
                _ if self.bucket.is_answering() => drop(passed_over.insert(node)),
                // We would do no better.
                _ => self.host.sleep(5 * CHECK_EVERY).await,
            }
        }
    }

    /// Gives the number of the dead node's last floor, if another node has found it for us.
    pub async fn delegate(self: &Arc<Self>, dead: Incarnation) -> Option<u64> {
        match self.leave_to_others(Errand::WindUp(dead)).await? {
            Reply::WoundUp { floor } => Some(floor),
            _ => None,
        }
    }

    /// Gives the verdicts, if another node has found them for us.
    pub async fn refer(self: Arc<Self>, txns: Vec<TxnId>) -> Map<TxnId, Verdict> {
        match self.leave_to_others(Errand::Force(txns)).await {
            Some(Reply::Forced(verdicts)) => verdicts,
            _ => Map::default(),
        }
    }

    /// If an object is corrupt we reply `Done`, and the peer will find out why for itself.
    pub async fn run_errand(self: &Arc<Self>, errand: Errand) -> Result<Reply, Refusal> {
        let (life, (done, reply)) = (self.clone(), oneshot::channel());
        // It goes on though we stop waiting, or the next to ask would have it begun again.
        self.host.duty(async move {
            let result = match errand {
                Errand::WindUp(dead) => {
                    life.members.declare_gone(dead, "a peer says so");
                    let estate = life.estates.wind_up(dead, &Neighbourhood(&life)).await;
                    estate.map(|estate| Reply::WoundUp { floor: estate.floor_number })
                }
                Errand::Force(txns) => life.walker.force(txns).await.map(Reply::Forced),
            };
            let _ = done.send(result.unwrap_or(Reply::Done));
        });
        let reply = self.unless(|| !self.bucket.is_answering(), reply).await.ok_or(Cause::BucketSlow)?;
        Ok(reply.map_err(|_| Cause::Fenced)?)
    }

    async fn unless<T>(&self, is_in_vain: impl Fn() -> bool, wait: impl Future<Output = T>) -> Option<T> {
        let watch = async {
            while !is_in_vain() {
                self.host.sleep(CHECK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            done = wait => Some(done),
            () = watch => None,
        }
    }
}
