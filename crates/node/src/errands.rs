//! Winding up a dead node's log, whose result many nodes need, and which one does for all.
//!
//! Anyone may do it, and those who race agree. But the time when it is slow is the worst time for
//! everyone to start: so the slower the bucket, the longer a node is waited for, and when it must be
//! passed over, all pass to the same one. Whoever is asked does the work itself, so waits never circle.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use host::{Instant, Map, Set, broken};
use parking_lot::Mutex;
use protocol::{IncarnationId, keys};
use tokio::sync::oneshot;

use crate::{
    life::Life,
    message::{Cause, Refusal, Reply, Request, Response},
    succession::Neighbourhood,
};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// For one that may be stuck, though it answers us and the bucket answers it. It is counted in the
/// bucket's [patience](bucket::Bucket::patience), so 5 s on a healthy one, and doubles for each next.
const PATIENCE: u32 = 10;

/// The dead nodes whose logs peers are waiting for us to wind up, and how many times.
#[derive(Default)]
pub struct Errands(Mutex<Map<IncarnationId, usize>>);

impl Life {
    /// The reply of the first in line who can do it, unless that is us.
    async fn leave_to_others(
        self: &Arc<Self>,
        dead: IncarnationId,
        mut passed_over: Set<IncarnationId>,
    ) -> Option<Reply> {
        let mut patience = PATIENCE;
        let is_ours = || self.errands.0.lock().contains_key(&dead);
        loop {
            let first = self.members.roster().recovery_owner(dead, |node| !passed_over.contains(&node));
            let node = first.filter(|&node| node != self.me && !is_ours())?;
            let began = self.host.now();
            let is_overdue = || self.is_overdue(began, patience);
            let response = self.call_peer(node, Request::WindUp(dead));
            let response = self.unless(|| is_ours() || self.is_silent(node) || is_overdue(), response).await;
            patience = patience.saturating_mul(1 + u32::from(is_overdue()));
            match response {
                Some(Ok(Response { result: Ok(reply), .. })) => return Some(reply),
                _ if broken("impatient-heirs") => return None,
                _ if self.bucket.is_answering() => drop(passed_over.insert(node)),
                // We would do no better.
                _ => self.host.sleep(5 * CHECK_EVERY).await,
            }
        }
    }

    fn is_overdue(&self, began: Instant, patience: u32) -> bool {
        let unit =
            if broken("impatient-heirs") { Duration::from_millis(500) } else { self.bucket.patience() };
        self.host.now() - began > unit * patience
    }

    /// Passes ourselves over as executor if we are stuck, since there may be nobody else waiting who would.
    pub async fn call_for_help(self: &Arc<Self>, dead: IncarnationId) -> Infallible {
        let began = self.host.now();
        self.unless(|| self.is_overdue(began, PATIENCE), pending::<()>()).await;
        self.leave_to_others(dead, Set::from_iter([self.me])).await;
        pending().await
    }

    /// Gives the number of the dead node's last floor, if another node has found it for us.
    pub async fn delegate(self: &Arc<Self>, dead: IncarnationId) -> Option<u64> {
        match self.leave_to_others(dead, Set::default()).await? {
            Reply::WoundUp { floor } => Some(floor),
            _ => None,
        }
    }

    /// If an object is corrupt we reply `Done`, and the peer will find out why for itself.
    pub async fn wind_up_for_peer(self: &Arc<Self>, dead: IncarnationId) -> Result<Reply, Refusal> {
        if !self.bucket.is_answering() {
            return Err(Cause::BucketSlow.into());
        }
        let (life, (done, reply)) = (self.clone(), oneshot::channel());
        // It goes on though we stop waiting, or the next to ask would have it begun again.
        self.host.duty(async move {
            *life.errands.0.lock().entry(dead).or_default() += 1;
            life.members.declare_gone(dead, "a peer says so");
            let estate = life.estates.recover(dead, &Neighbourhood(&life)).await;
            life.errands.0.lock().retain(|&errand, askers| {
                *askers -= usize::from(errand == dead);
                *askers > 0
            });
            let _ =
                done.send(estate.map_or(Reply::Done, |estate| Reply::WoundUp { floor: estate.point_number }));
        });
        let reply = self.unless(|| !self.bucket.is_answering(), reply).await.ok_or(Cause::BucketSlow)?;
        Ok(reply.map_err(|_| Cause::Fenced)?)
    }

    /// To a quiet node, one key that hangs looks like the loss of the bucket. So we try some others.
    pub async fn sound_bucket(self: Arc<Self>) {
        loop {
            self.host.sleep(CHECK_EVERY).await;
            let it_matters = !self.errands.0.lock().is_empty();
            if it_matters && self.bucket.silence() > 0.5 && !broken("no-sounding") {
                let key = keys::probe(self.host.random());
                let sounding = async { tokio::join!(biased; self.bucket.get(&key), self.confirm()) };
                self.host.timeout(4 * self.bucket.round_trip(), sounding).await;
            }
        }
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
