//! `CREATE DATABASE ... TEMPLATE`, as the new database's owner sees it.
//!
//! 1. The template's owner [lends](super::lending) us a [fork](pages::Fork) of it.
//! 2. Unless that holds every page, we pin the snapshot that it shares.
//! 3. The lender vouches that it has not begun to delete that snapshot, which it now never will.
//! 4. We append the fork, as one entry.
//!
//! A copy of the present takes no lock on its template, which goes on being written. Still it must take effect at
//! one moment: the one that the lender read. So we give its entry that stamp, and from before we ask until the entry is
//! durable we tell nobody that the name is free.

use std::{pin::pin, sync::Arc};

use bytes::Bytes;
use front::Cancel;
use host::Host;
use pages::{Image, Pin};
use protocol::{Gate, Log, ShardId, Ticket, Timestamp, Tip, keys};
use sql::{ALWAYS_THERE, feed::Event};

use crate::{
    cluster::routes::Router,
    health::Health,
    proof::Prover,
    rpc::{
        message::{Forked, Reply, Task},
        place::{Rank, Wait, Waiter},
        plan::{Part, Results},
        refusal::{Cause, Refusal, unreadable},
    },
    shard::{backpressure::Backpressure, run::Change, state::Shard, write::Writer},
    shared::{Context, Shared},
};

/// Creates our shards' databases as copies of others.
pub struct Copies {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    router: Arc<Router>,
    backpressure: Arc<Backpressure>,
    writer: Arc<Writer>,
}

/// The shard serves nobody until this is dropped. It is made under the shard's lock, so there is one at most.
struct Closed(Arc<Shard>);

impl Closed {
    fn new(shard: &Arc<Shard>) -> Self {
        let mut state = shard.state.lock();
        state.awaits_copy = true;
        shard.group.end_edition();
        Self(shard.clone())
    }
}

impl Drop for Closed {
    fn drop(&mut self) {
        self.0.state.lock().awaits_copy = false;
    }
}

impl Copies {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        router: &Arc<Router>,
        backpressure: &Arc<Backpressure>,
        writer: &Arc<Writer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            prover: prover.clone(),
            router: router.clone(),
            backpressure: backpressure.clone(),
            writer: writer.clone(),
        })
    }

    pub async fn copy(
        &self,
        shard: &Arc<Shard>,
        part: &Arc<Part>,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        let copying = part.copying()?;
        let lock = pin!(shard.lock(&self.host, Wait::new(Waiter::Alone)));
        let lock = self.health.unless_canceled(cancel, lock).await?;
        lock.set_rank(Rank::SLOW);
        let tip = shard.tip(self.host.now())?;
        let is_free = tip.state.is_empty() && *shard.id.0 != *ALWAYS_THERE;
        let mut answer = copying.answer(&tip.state, &shard.id.0);
        if answer.is_ok() && is_free && part.terms.as_of.is_none() && copying.template == shard.id.0 {
            // This error rests on our tip, so it waits for the proof like any other answer.
            answer = Err(Refusal::NoSuchShard(shard.id.clone()).into_error());
        }
        let appends = answer.is_ok() && is_free;
        let began = self.host.now();
        // A fault used up its time. "Timed out" would tell its client not to try again.
        let explain = |refusal| match refusal {
            Refusal::Canceled if self.host.now() - began > crate::rpc::place::LOCK_PATIENCE => {
                Cause::Overdue.into()
            }
            refusal => refusal,
        };
        let ticket = match appends {
            true => {
                self.create(shard, part, &tip, ShardId(copying.template), cancel).await.map_err(explain)?
            }
            false => tip.read(&self.log),
        };
        drop(lock);
        let proof = self.prover.settle(ticket, appends).await?;
        shard.advance();
        Ok(Reply::Results(proof.covers(match answer {
            Ok(answer) => Results { answers: vec![answer], ..Results::default() },
            Err(error) => Results { error: Some(error), ..Results::default() },
        })))
    }

    /// The four steps. The caller holds the lock.
    async fn create(
        &self,
        shard: &Arc<Shard>,
        part: &Part,
        tip: &Tip<Image>,
        template: ShardId,
        cancel: &Cancel,
    ) -> Result<Ticket, Refusal> {
        let is_of_present = part.terms.as_of.is_none();
        let closed = is_of_present.then(|| Closed::new(shard));
        let request = Task::Lend(Arc::new(Part { shard: template.clone(), ..part.clone() }));
        let Forked { moment, fork, .. } = match self.ask(&template, request, cancel).await? {
            Reply::Forked(forked) => *forked.into_inner(),
            reply => return Err(Refusal::unexpected(reply)),
        };
        let _admitted = self.backpressure.admit_write(part.tenant(), fork.size_in_bytes()).await?;

        // A snapshot would take the pin for abandoned, or the trace out of the log. It would hold nothing anyway.
        let _no_snapshot = self.health.within_deadline(shard.archive.lock()).await?;
        let pin = fork.needs().map(|pinned| shard.staging.pin(pinned.clone()));
        let (stamp, mut tip) = (is_of_present.then_some(moment), tip.clone());
        let prefix = keys::shard(&shard.id);
        let append = async {
            if let Some(pin) = &pin {
                let trace;
                (tip, trace) = self.leave_trace(shard, part, &tip, stamp)?;
                self.health.within_deadline(self.shared.pages.create_pin(&prefix, pin, trace.wait())).await?;
                self.ask(&template, Task::Vouch(moment, pin.on().clone()), cancel).await?;
            }
            let (staging, delta, mut image) =
                (shard.staging.clone(), fork.into_delta(pin.clone()), tip.state.clone());
            let apply = move || staging.apply(&mut image, &delta).map(|()| Change::new(image, delta));
            let mut change =
                self.host.offload(apply).await.map_err(|corrupt| unreadable(&template, corrupt))?;
            // If a slot begins after this, it does so after our stamp too, or the writer refuses the round.
            if change.round.insert(self.shared.engine.capture.round()).captures_all() {
                change.delta.attach_rows(change.image.identity(), Event::Copied.alone()?);
            }
            self.writer.append(shard, part, &tip, change, None, stamp)
        };
        let ticket = append.await.inspect_err(|_| self.release(shard, pin.clone()))?;

        let durable = ticket.gate.clone();
        self.host.duty(async move {
            durable.wait().await;
            drop(closed);
        });
        Ok(ticket)
    }

    /// Appends an empty entry, and returns the new tip. If we die now, the shard is then among those that get a
    /// snapshot and an expiry, which finds our pin. Otherwise nobody might ever open it again.
    fn leave_trace(
        &self,
        shard: &Arc<Shard>,
        part: &Part,
        tip: &Tip<Image>,
        stamp: Option<Timestamp>,
    ) -> Result<(Tip<Image>, Gate), Refusal> {
        let nothing = Change::new(tip.state.clone(), Bytes::new());
        let trace = self.writer.append(shard, part, tip, nothing, None, stamp)?;
        // An abort may have rewound the shard already, and with that the DROP that freed the name.
        let new = shard.state.lock().history.tip();
        if new.version > tip.version { Ok((new, trace.gate)) } else { Err(Cause::Rewound.into()) }
    }

    async fn ask(&self, template: &ShardId, task: Task, cancel: &Cancel) -> Result<Reply, Refusal> {
        let ask = self.router.ask_owner(template, task, *template.0 == *ALWAYS_THERE, cancel);
        match self.health.unless_canceled(cancel, ask).await {
            Ok((_, reply)) => Ok(reply),
            // Our caller would take that to be said of the new database.
            Err(absent @ Refusal::NoSuchShard(_)) => Err(absent.into_error().into()),
            Err(refusal) => Err(refusal),
        }
    }

    fn release(&self, shard: &Shard, pin: Option<Pin>) {
        if let Some(pin) = pin {
            let (pages, prefix) = (self.shared.pages.clone(), keys::shard(&shard.id));
            // It is worth finishing even if this incarnation ends.
            self.shared.host.spawn(async move { pages.delete_pin(&prefix, &pin).await });
        }
    }
}
