//! A standby's owner appends the primary's changes to a shard, each with its own stamp. A delta must be applied exactly once, and
//! the stamp of the shard's tip says which comes next.
//!
//! Where a change cannot be applied, a stand-in takes the database's place until it is [sent again](super::mending).

use std::sync::Arc;

use bucket::envelope::Corrupt;
use bytes::Bytes;
use host::Host;
use pages::{Difference, Image};
use protocol::{Log, Ticket, Tip};
use sql::DatabaseId;
use values::SqlState;

use super::windows::Blobs;
use crate::{
    proof::Prover,
    rpc::{
        message::Reply,
        place::{Wait, Waiter},
        plan::Part,
        refusal::{Refusal, unreadable},
        shipping::{Follows, Shipped, has_format_15},
    },
    shard::{backpressure::Backpressure, run::Change, state::Shard, write::Writer},
    shared::{Context, Shared},
};

/// About a millisecond. A busy database's run may have tens of thousands, none of which has to wait.
const CHANGES_IN_A_TURN: usize = 64;

/// Whether it stands for a database of which changes are lacking.
fn is_stand_in(tip: &Tip<Image>) -> bool {
    DatabaseId::of(&tip.state).is_lacking() || sql::is_condemned(&tip.state)
}

fn is_left_out(tip: &Tip<Image>) -> bool {
    DatabaseId::of(&tip.state) == DatabaseId::LEFT_OUT
}

impl Shipped {
    fn is_in(&self, tip: &Tip<Image>) -> bool {
        let has_pages = |pages| (tip.stamp, tip.state.page_count()) > (self.stamp, pages);
        match self.follows {
            Follows::Change(_) | Follows::Gap => tip.stamp >= self.stamp,
            Follows::Piece(_) if is_left_out(tip) => tip.stamp >= self.stamp,
            Follows::Piece(pages) => has_pages(pages),
            Follows::Mending { .. } if is_left_out(tip) => tip.stamp > self.stamp,
            Follows::Mending { pages_before, .. } => !is_stand_in(tip) || has_pages(pages_before),
        }
    }

    fn was_made_for(&self, tip: &Tip<Image>) -> bool {
        let ends_at = |pages| (tip.stamp, tip.state.page_count()) == (self.stamp, pages);
        match self.follows {
            // A database that has been sent again has the stamp of that moment, and not of its last change.
            Follows::Change(stamp) => !is_stand_in(tip) && tip.stamp >= stamp,
            Follows::Piece(pages) => !is_stand_in(tip) && ends_at(pages),
            Follows::Gap => false,
            Follows::Mending { pages_before, .. } => {
                pages_before == 0 || !is_left_out(tip) && ends_at(pages_before)
            }
        }
    }
}

/// The feed ends at such a change, since it has passed over others.
fn ending_the_feed(image: Image, delta: impl Into<Difference>) -> Change {
    let mut change = Change::new(image, delta);
    change.delta.attach_rows(DatabaseId::LEFT_OUT.0, Vec::new());
    change
}

fn replay(tip: &Image, follows: Follows, logged: Bytes) -> Result<Change, Corrupt> {
    let begins_anew = matches!(follows, Follows::Mending { pages_before: 0, .. });
    let mut image = if begins_anew { tip.truncated() } else { tip.clone() };
    image.apply(&pages::without_rows(logged.clone()))?;
    let delta = if begins_anew { image.delta_from(tip) } else { logged };
    Ok(match follows {
        Follows::Mending { .. } => ending_the_feed(image, delta),
        _ => Change::new(image, Difference::shipped(delta)),
    })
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
        let mut why = None;
        for (index, change) in run.iter().enumerate() {
            let tip = shard.tip(self.host.now())?;
            // Of several changes in a row, the stand-in needs only the last one's stamp.
            let is_passed_over = is_left_out(&tip)
                && matches!(change.follows, Follows::Change(_))
                && run.get(index + 1).is_some_and(|next| matches!(next.follows, Follows::Change(_)));
            let is_due = !is_passed_over && !change.is_in(&tip);
            drop(tip);
            if is_due {
                match self.append(shard, &part, change).await {
                    Err(damage) if damage.is_damage() && has_format_15() => {
                        Box::pin(self.leave_out(shard, &part, change)).await?;
                        why.get_or_insert(damage.into_error().message);
                    }
                    appended => appended?,
                }
            }
            if (index + 1) % CHANGES_IN_A_TURN == 0 {
                host::give_way().await;
            }
        }
        let lacks_changes = is_left_out(&shard.tip(self.host.now())?);
        let gate = shard.tip(self.host.now())?.gate().clone();
        self.prover.settle(Ticket { gate, depends_on: None }, false).await?;
        shard.advance();
        Ok(if lacks_changes { Reply::LeftOut(why.unwrap_or_default()) } else { Reply::Done })
    }

    /// Puts a stand-in where a change cannot be applied. It has that change's stamp, so no earlier image can take its place.
    async fn leave_out(&self, shard: &Arc<Shard>, part: &Part, change: &Shipped) -> Result<(), Refusal> {
        let _lock = shard.lock(&self.host, Wait::new(Waiter::Alone)).await?;
        let tip = shard.tip(self.host.now())?;
        if change.is_in(&tip) {
            return Ok(());
        }
        let stand_in = sql::left_out(&tip.state);
        let delta = stand_in.delta_from(&tip.state);
        self.shared.clock.observe(change.stamp);
        self.writer
            .append(shard, part, &tip, ending_the_feed(stand_in, delta), None, Some(change.stamp))
            .map(drop)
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
            return Err(match change.follows {
                Follows::Gap => Refusal::failed(SqlState::CORRUPT, String::from_utf8_lossy(&logged)),
                _ if is_stand_in(&tip) => Refusal::failed(SqlState::CORRUPT, "it lacks earlier changes"),
                follows => unreadable(
                    &shard.id,
                    format!(
                        "a change of the primary's follows {follows:?}, and its last is of {:?}",
                        tip.stamp
                    ),
                ),
            });
        }
        let (image, follows) = (tip.state.clone(), change.follows);
        let replay = move || replay(&image, follows, logged);
        let replayed =
            if self.shared.pages.should_stage(bytes) { self.host.offload(replay).await } else { replay() };
        let replayed = replayed.map_err(|error| unreadable(&shard.id, error))?;
        // Our log must store a clock that has reached it.
        self.shared.clock.observe(change.stamp);
        self.writer.append(shard, part, &tip, replayed, None, Some(change.stamp)).map(drop)
    }
}
