//! The later [windows](sql::window) of a step's rows. They come from the image that the step ran on, whatever its
//! transaction has written since.

use std::sync::Arc;

use super::Overlays;
use crate::{
    rpc::{
        message::Reply,
        plan::{Goal, Part, Token},
        refusal::{Cause, Refusal},
    },
    shard::{pins::Pin, run::Effort, state::Shard, streams::Ground},
};

pub fn effort_on(pin: &Pin, part: &Part) -> Effort {
    let mut effort = if pin.is_rebuilt { Effort::on_the_past() } else { Effort::default() };
    effort.ground = part.window().map(|_| Ground::Pin(Arc::downgrade(&pin.reader)).into());
    effort
}

impl Overlays {
    /// The part's course goes on from the steps before the query, or from none if those only read.
    pub async fn window(&self, shard: &Shard, part: &Part, token: Token) -> Result<Reply, Refusal> {
        let pin = self.pins.get(token, shard)?;
        let (mut effort, proof) = (effort_on(&pin, part), self.proof_of(&pin).await?.ok_or(Cause::PinLost)?);
        let ground = effort.ground.as_deref().ok_or(Cause::PinLost)?;
        let image = match self.pins.streams.image_of(part.statements[0].seed, ground) {
            Some(image) => image,
            None if part.course.from == 0 => pin.base.state.clone(),
            None if part.earlier.is_empty() => return Ok(Reply::Forgotten),
            None => {
                let steps = Arc::new(Part { statements: Vec::new(), ..part.clone() });
                let mut effort = effort_on(&pin, &steps);
                let replay = self.runner.run_unlocked(shard, &pin.base.state, &steps, Goal::Pin, &mut effort);
                pin.reader.unless_evicted(Box::pin(replay)).await?.image.ok_or(Cause::Conflict)?
            }
        };
        let query = Arc::new(Part { earlier: Vec::new(), ..part.clone() });
        let run = self.runner.run_unlocked(shard, &image, &query, Goal::Pin, &mut effort);
        let ran = pin.reader.unless_evicted(run).await?;
        self.pins.note_use(token);
        Ok(Reply::Results(proof.covers(ran.results)))
    }
}
