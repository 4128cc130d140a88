//! A standby's owner appends the primary's changes to a shard, each with its own stamp. A delta must be applied exactly once, and
//! the stamp of the shard's tip says which comes next.

use std::sync::Arc;

use host::Host;
use pages::{Difference, Image};
use protocol::{Log, Ticket, Tip};

use super::windows::Blobs;
use crate::{
    proof::Prover,
    rpc::{
        message::Reply,
        place::{Wait, Waiter},
        plan::Part,
        refusal::{Refusal, unreadable},
        shipping::{Follows, Shipped},
    },
    shard::{backpressure::Backpressure, run::Change, state::Shard, write::Writer},
    shared::{Context, Shared},
};

/// About a millisecond. A busy database's run may have tens of thousands, none of which has to wait.
const CHANGES_IN_A_TURN: usize = 64;

impl Shipped {
    fn is_in(&self, tip: &Tip<Image>) -> bool {
        match self.follows {
            Follows::Change(_) => tip.stamp >= self.stamp,
            Follows::Piece(pages) => (tip.stamp, tip.state.page_count()) > (self.stamp, pages),
        }
    }

    fn was_made_for(&self, tip: &Tip<Image>) -> bool {
        match self.follows {
            Follows::Change(stamp) => tip.stamp == stamp,
            Follows::Piece(pages) => (tip.stamp, tip.state.page_count()) == (self.stamp, pages),
        }
    }
}

pub struct Applier {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    blobs: Blobs,
    prover: Arc<Prover>,
    backpressure: Arc<Backpressure>,
    writer: Arc<Writer>,
}

impl Applier {
    pub fn new(
        cx: &Context,
        prover: &Arc<Prover>,
        backpressure: &Arc<Backpressure>,
        writer: &Arc<Writer>,
    ) -> Self {
        Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            blobs: Blobs { host: cx.host.clone(), bucket: cx.bucket.clone() },
            prover: prover.clone(),
            backpressure: backpressure.clone(),
            writer: writer.clone(),
        }
    }

    /// Replies once every change of the run is durable, whoever's call has appended it.
    pub async fn apply(&self, shard: &Arc<Shard>, run: &[Shipped]) -> Result<Reply, Refusal> {
        let part = Part::new(shard.id.clone());
        for (index, change) in run.iter().enumerate() {
            if !change.is_in(&shard.tip(self.host.now())?) {
                self.append(shard, &part, change).await?;
            }
            if (index + 1) % CHANGES_IN_A_TURN == 0 {
                host::give_way().await;
            }
        }
        let gate = shard.tip(self.host.now())?.gate().clone();
        self.prover.settle(Ticket { gate, depends_on: None }, false).await?;
        shard.advance();
        Ok(Reply::Done)
    }

    async fn append(&self, shard: &Arc<Shard>, part: &Part, change: &Shipped) -> Result<(), Refusal> {
        let bytes = change.delta.size_in_bytes() as usize;
        let _admitted = self.backpressure.admit_write(part.tenant(), bytes).await?;
        let logged = self.blobs.read(&change.delta).await.map_err(|error| unreadable(&shard.id, error))?;
        let _lock = shard.lock(&self.host, Wait::new(Waiter::Alone)).await?;
        let tip = shard.tip(self.host.now())?;
        if change.is_in(&tip) {
            return Ok(());
        } else if !change.was_made_for(&tip) {
            // An owner that has been replaced is behind.
            self.prover.settle(tip.read(&self.log), false).await?;
            let problem = format!(
                "a change of the primary's follows {:?}, and its last is of {:?}",
                change.follows, tip.stamp
            );
            return Err(unreadable(&shard.id, problem));
        }
        let mut image = tip.state.clone();
        let replay = move || {
            image
                .apply(&pages::without_rows(logged.clone()))
                .map(|()| Change::new(image, Difference::shipped(logged)))
        };
        let replayed =
            if self.shared.pages.should_stage(bytes) { self.host.offload(replay).await } else { replay() };
        let replayed = replayed.map_err(|error| unreadable(&shard.id, error))?;
        // Our log must store a clock that has reached it.
        self.shared.clock.observe(change.stamp);
        self.writer.append(shard, part, &tip, replayed, None, Some(change.stamp)).map(drop)
    }
}
