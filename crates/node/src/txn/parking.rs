//! Where the answers of transactions on one shard wait for their proofs.
//!
//! One log write releases hundreds of them. If each waited in a task of its own, with a timer, all of that would have
//! left the processor's cache meanwhile, and waking it would cost more than its SQL did. So the answers that wait for
//! one gate are a *group*, with one task and one timer. An answer leaves its group and waits alone if anything
//! about it is unusual, or its proof is late. Either way it leaves only with the [`Proof`] of its own ticket.
//!
//! The answers of a [batch](crate::rpc::batch) wait as their clients' bytes, side by side in one buffer.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::BytesMut;
use front::Cancel;
use futures::{StreamExt, stream::FuturesUnordered};
use host::{Host, give_way};
use parking_lot::Mutex;
use protocol::{Gate, Ticket};

use crate::{
    health::Health,
    proof::{Proof, Prover},
    rpc::{
        batch::Replies,
        call::{Addressee, Caller},
        message::{Reply, Response},
        plan::{Heat, Packed, Part, Results},
        refusal::Refusal,
    },
    shard::{state::Shard, write::Writer},
    shared::{Context, Shared},
};

/// Longer than a payment that an answer depends on usually takes. Nobody in a group looks whether it has been canceled.
const PATIENCE: Duration = Duration::from_millis(250);
/// Freeing their old versions takes about 300 µs.
const ADVANCED_AT_ONCE: usize = 64;

/// Holds the replies of a hundred transactions.
const BUFFER_BYTES: usize = 16 << 10;

/// What an answer waits for.
pub struct Awaited {
    pub ticket: Ticket,
    pub may_write: bool,
    /// Those of a commit or a `setval`.
    pub appended_bytes: Option<usize>,
}

enum Held {
    Small(Packed),
    Large(Box<Results>),
}

enum Waiting {
    Replies(Replies, Addressee),
    Answer(Box<(Held, Heat, Caller)>),
}

struct Parked {
    waiting: Waiting,
    awaited: Awaited,
    /// `None` for a read.
    shard: Option<Arc<Shard>>,
}

impl Parked {
    /// Returns the shard, if it has a version to advance to.
    fn respond(self, proof: Result<Proof, Refusal>) -> Option<Arc<Shard>> {
        match (self.waiting, proof) {
            (Waiting::Replies(replies, addressee), Ok(proof)) => addressee.send(proof, replies),
            (Waiting::Replies(_, addressee), Err(refusal)) => addressee.refuse(refusal),
            (Waiting::Answer(answer), proof) => {
                let (answer, heat, caller) = *answer;
                let result = proof.map(|proof| match answer {
                    Held::Small(packed) => Reply::Packed(proof.covers(packed)),
                    Held::Large(results) => Reply::Results(proof.covers(*results)),
                });
                caller.respond(Response { result, heat: Some(heat) });
            }
        }
        self.shard.filter(|_| self.awaited.appended_bytes.is_some())
    }
}

pub struct Parking {
    shared: Arc<Shared>,
    host: Host,
    health: Arc<Health>,
    prover: Arc<Prover>,
    writer: Arc<Writer>,
    /// A few for each position of the log that is in flight, the newest last.
    groups: Mutex<Vec<(Gate, Vec<Parked>)>>,
    /// Where the next replies go.
    buffer: Mutex<BytesMut>,
}

impl Parking {
    pub fn new(cx: &Context, health: &Arc<Health>, prover: &Arc<Prover>, writer: &Arc<Writer>) -> Arc<Self> {
        let (health, prover, writer) = (health.clone(), prover.clone(), writer.clone());
        let (groups, buffer) = Default::default();
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            health,
            prover,
            writer,
            groups,
            buffer,
        })
    }

    /// Responds to the caller once the results are proven, or cannot be.
    pub fn park(
        self: &Arc<Self>,
        shard: Arc<Shard>,
        part: &Part,
        results: Results,
        awaited: Awaited,
        mut caller: Caller,
    ) {
        let is_unusual = awaited.ticket.gate.is_deferred()
            || awaited.may_write && !shard.witnessed.initialized()
            || awaited.appended_bytes > Some(sql::FREE_BYTES)
            || caller.cancel.time_left(&self.host).is_some_and(|left| left < PATIENCE);
        let heat = shard.heat();
        let waiting =
            if !is_unusual && let Some(replies) = self.fill_form(&caller, &shard, heat, part, &results) {
                Waiting::Replies(replies, caller.into_addressee())
            } else {
                let packed = Packed::of(&results).inspect(|_| caller.expect_small_response());
                Waiting::Answer(Box::new((
                    packed.map_or_else(|| Held::Large(Box::new(results)), Held::Small),
                    heat,
                    caller,
                )))
            };
        let parked = Parked { waiting, shard: awaited.may_write.then_some(shard), awaited };
        if is_unusual {
            self.leave_alone(parked);
        } else if let Some(proof) = Proof::of_ticket(&parked.awaited.ticket) {
            parked.respond(Ok(proof)).inspect(|shard| shard.advance());
        } else {
            self.join_group(parked);
        }
    }

    /// It counts the transaction too, since its session will not see the answers.
    fn fill_form(
        &self,
        caller: &Caller,
        shard: &Shard,
        heat: Heat,
        part: &Part,
        results: &Results,
    ) -> Option<Replies> {
        let (form, Results { answers, error: None, revised: None, unanswered: None }) =
            (caller.form()?, results)
        else {
            return None;
        };
        let filled = front::fill(&form.bytes, &shard.id.0, part.statements.iter().zip(answers))?;
        let mut totals = sql::DatabaseTotals { commits: 1, ..Default::default() };
        answers.iter().for_each(|answer| totals.count_rows(answer));
        self.shared.front.totals().add(&shard.id.0, &totals);
        let mut buffer = self.buffer.lock();
        if buffer.capacity() < filled.len() {
            *buffer = BytesMut::with_capacity(BUFFER_BYTES.max(filled.len()));
        }
        buffer.extend_from_slice(&filled);
        Some(Replies {
            bytes: buffer.split().freeze(),
            heat: (form.heat != heat).then(|| Box::new((shard.id.clone(), heat))),
        })
    }

    fn join_group(self: &Arc<Self>, parked: Parked) {
        let (mut groups, gate) = (self.groups.lock(), &parked.awaited.ticket.gate);
        if let Some((_, group)) = groups.iter_mut().rfind(|(own, _)| own.is(gate)) {
            return group.push(parked);
        }
        let gate = gate.clone();
        groups.push((gate.clone(), vec![parked]));
        drop(groups);
        self.host.spawn(self.clone().release_group(gate));
    }

    async fn release_group(self: Arc<Self>, gate: Gate) {
        let mut too_late = pin!(self.host.timeout(PATIENCE, self.host.stopped()));
        let has_opened = tokio::select! {
            biased;
            _ = gate.wait() => true,
            _ = &mut too_late => false,
        };
        let group = self.groups.lock().extract_if(.., |(own, _)| own.is(&gate)).next();
        let (mut written, mut unproven, decisions) = (Vec::new(), Vec::new(), FuturesUnordered::new());
        for parked in group.expect("only its own task ends a group").1 {
            if let Some(proof) = Proof::of_ticket(&parked.awaited.ticket) {
                written.extend(parked.respond(Ok(proof)));
            } else if let Some(outcome) = parked.awaited.ticket.depends_on.clone().filter(|_| has_opened) {
                let place = unproven.len();
                unproven.push(Some(parked));
                decisions.push(async move { (outcome.wait().await, place).1 });
            } else {
                self.leave_alone(parked);
            }
        }
        for shards in written.chunks(ADVANCED_AT_ONCE) {
            give_way().await;
            shards.iter().for_each(|shard| shard.advance());
        }
        drop(written);
        if !unproven.is_empty() {
            let mut decided = pin!(decisions.take_until(too_late));
            while let Some(parked) = decided.next().await.and_then(|place| unproven[place].take()) {
                match Proof::of_ticket(&parked.awaited.ticket) {
                    Some(proof) => _ = parked.respond(Ok(proof)).inspect(|shard| shard.advance()),
                    None => self.leave_alone(parked),
                }
            }
        }
        unproven.into_iter().flatten().for_each(|parked| self.leave_alone(parked));
    }

    fn leave_alone(self: &Arc<Self>, parked: Parked) {
        let this = self.clone();
        self.host.spawn(async move {
            let proof = match &parked.waiting {
                Waiting::Replies(_, addressee) => {
                    let proof = this.wait_alone(&parked, &addressee.listen()).await;
                    addressee.stop_listening();
                    proof
                }
                Waiting::Answer(answer) => this.wait_alone(&parked, &answer.2.cancel).await,
            };
            parked.respond(proof);
        });
    }

    async fn wait_alone(
        &self,
        Parked { awaited, shard, .. }: &Parked,
        cancel: &Cancel,
    ) -> Result<Proof, Refusal> {
        let appended = awaited.appended_bytes.is_some();
        // A read has nothing on its way. Nor need a write that appended nothing wait minutes for another's upload.
        let may_cancel = !awaited.may_write || !appended && awaited.ticket.gate.is_deferred();
        let settled = pin!(self.prover.settle(awaited.ticket.clone(), appended));
        let proof =
            if may_cancel { self.health.unless_canceled(cancel, settled).await? } else { settled.await? };
        if let Some(shard) = shard {
            if let Some(bytes) = awaited.appended_bytes {
                shard.advance();
                self.writer.await_room(bytes).await;
            }
            self.await_witness(shard).await?;
        }
        Ok(proof)
    }

    /// Nobody may hear of a write before the lease that it was made under has a witness.
    pub async fn await_witness(&self, shard: &Shard) -> Result<(), Refusal> {
        if !shard.witnessed.initialized() {
            Box::pin(self.health.within_deadline(shard.witnessed.wait())).await.map_err(Refusal::unknown)?;
        }
        Ok(())
    }
}
