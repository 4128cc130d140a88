//! Appending a change to a shard, which makes it the tip and starts it on its way to the bucket.

use std::sync::Arc;

use host::Host;
use pages::Image;
use protocol::{Log, Outcome, Ticket, Tip};

use super::{run::Change, snapshots::Snapshotter, state::Shard, uploads::Uploads};
use crate::{
    rpc::{plan::Part, refusal::Cause},
    shared::{Context, Shared},
};

/// The only way for a change to enter a shard's history.
pub struct Writer {
    shared: Arc<Shared>,
    host: Host,
    log: Arc<Log>,
    snapshotter: Arc<Snapshotter>,
    uploads: Arc<Uploads>,
}

impl Writer {
    pub fn new(cx: &Context, snapshotter: &Arc<Snapshotter>, uploads: &Arc<Uploads>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            log: cx.log.clone(),
            snapshotter: snapshotter.clone(),
            uploads: uploads.clone(),
        })
    }

    /// Makes a change's image the shard's tip. The caller holds its lock.
    pub fn append(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        part: &Part,
        base: &Tip<Image>,
        Change { image, delta, uploaded }: Change,
        prepare: Option<Outcome>,
    ) -> Result<Ticket, Cause> {
        part.terms.write_rate.inspect(|&rate| shard.debt.add(delta.len(), rate, self.host.now()));
        // An entry takes room in the log even if its delta is empty.
        let (logged_bytes, mut state) = (delta.len() + 32, shard.state.lock());
        state.changes_of_existence += u64::from(image.is_empty() != base.state.is_empty());
        let image = state.published.take().map(|snapshot| snapshot.rebase(&image)).unwrap_or(image);
        let is_large = self.shared.pages.should_stage(delta.len());
        // A large change that has not been uploaded yet gets a deferred entry, and is uploaded after the lock.
        let (logged, staged) = match &uploaded {
            Some((pointer, _)) => (Some(pointer.clone()), None),
            None if is_large => (None, Some((image.clone(), delta))),
            None => (Some(delta), None),
        };
        let ticket =
            state.history.append(&self.log, base, image, logged, prepare).map_err(|_| Cause::Rewound)?;
        if is_large {
            state.staged = Some(state.history.newest());
        }
        if let Some((image, delta)) = staged {
            self.uploads.stage(shard, &mut state, image, delta, ticket.gate.clone());
        }
        self.snapshotter.note_change(shard, &mut state, logged_bytes);
        Ok(ticket)
    }
}
