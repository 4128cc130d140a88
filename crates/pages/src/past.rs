//! A shard's image at any moment: the last snapshot at or before it, and the changes from there up to it.
//!
//! Those changes are at the end of the next manifest, or in the owner's memory until there is one. So history takes no
//! request to write, owes nothing to any log, and is all the shard's own.

use std::sync::Arc;

use bucket::envelope::Corrupt;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Image, PageError, Published,
    cache::Shelf,
    chain::Stretch,
    changes::{self, Changes, Extract, Stamp},
    manifest::Tail,
    snapshot::Snapshot,
    staging,
    store::{Urgency, Wanted},
};

/// Staged changes that are being fetched at once.
const AT_ONCE: usize = 8;

/// A shard's newest snapshot, and the settled changes since. A clone is cheap, and goes on reading the same moments.
#[derive(Clone)]
pub struct Past {
    pub(crate) shelf: Arc<Shelf>,
    pub(crate) newest: Option<Arc<Snapshot>>,
    pub(crate) changes: Changes,
    pub(crate) stamp: Stamp,
    /// See [`Era::expired_bytes`](crate::manifest::Era::expired_bytes).
    pub(crate) expired_bytes: u64,
}

/// What one moment is made of.
pub struct Replay {
    pub(crate) shelf: Arc<Shelf>,
    pub(crate) base: Image,
    /// As they were logged.
    pub(crate) changes: Vec<(Stamp, Bytes)>,
}

/// What was taken from a shard's changes in some span of time.
pub struct Found<T> {
    pub changes: Vec<T>,
    /// Up to this moment they are lost, with a damaged database that was dropped. Otherwise it is zero.
    pub lost_through: Stamp,
}

/// A history whose first change has stamp 1 begins with a stand-in, which says nothing of the time before its second.
fn lost_through(mut stamps: impl Iterator<Item = Stamp>) -> Stamp {
    if stamps.next() == Some(1) { stamps.next().unwrap_or(Stamp::MAX) } else { 0 }
}

impl Past {
    /// Adds a change that has settled, as it was logged. It cannot take effect before the one that it builds on.
    pub fn push(&mut self, stamp: Stamp, logged: &[u8]) {
        if !logged.is_empty() {
            self.stamp = self.stamp.max(stamp);
            self.changes.push(self.stamp, logged);
        }
    }

    /// That of the last change.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// What the changes since the newest snapshot take.
    pub fn memory_bytes(&self) -> usize {
        self.changes.memory_bytes()
    }

    /// About how much of the bucket is kept only for earlier moments than the newest snapshot's.
    pub fn stored_bytes(&self) -> u64 {
        self.newest.as_ref().map_or(0, |newest| newest.era.retired_bytes.saturating_sub(self.expired_bytes))
    }

    /// Moves on to a snapshot that was published with this past, or with an earlier clone of it.
    pub fn rebase(&mut self, published: &Published) {
        self.changes.forget(published.changes_bytes);
        self.newest = Some(published.snapshot.clone());
    }

    /// Nothing keeps what this reads from expiring. If that has happened, it or a later read of a page fails.
    pub async fn image_at(&self, moment: Stamp) -> Result<Image, PageError> {
        self.locate(moment).await?.run().await
    }

    /// The stamp of the last change at or before `moment`, or zero if there was none.
    pub async fn last_change(&self, moment: Stamp) -> Result<Stamp, PageError> {
        if self.stamp <= moment {
            return Ok(self.stamp);
        }
        let Replay { base, changes, .. } = self.locate(moment).await?;
        Ok(changes
            .last()
            .map(|(stamp, _)| *stamp)
            .or(base.0.base.as_ref().map(|it| it.era.stamp))
            .unwrap_or(0))
    }

    /// The changes after `moment` and up to `through`, unless some of these have left memory.
    pub fn recent<T: Extract>(&self, moment: Stamp, through: Stamp) -> Option<Found<T>> {
        let stored_through = self.newest.as_ref().map_or(0, |newest| newest.era.stamp);
        (stored_through <= moment).then(|| Found {
            changes: self.changes.between(moment, through, stored_through),
            lost_through: lost_through(self.changes.stamps()),
        })
    }

    /// Otherwise, those from `moment` to the next snapshot, and that one's stamp.
    pub async fn stored<T: Extract>(&self, moment: Stamp) -> Result<(Found<T>, Stamp), PageError> {
        let newest = self.newest.as_ref().expect("only a snapshot takes changes out of memory");
        let Stretch { base, next } = Stretch::find(newest, moment).await?;
        let next = next.expect("the moment is before the newest");
        let (stored, mut previous) = (next.changes().await?, base.map_or(0, |base| base.stamp));
        let each = || stored.iter().map(|(stamp, logged)| (*stamp, &logged[..]));
        let changes = changes::extract(each(), moment, &mut previous, Bytes::copy_from_slice).collect();
        Ok((Found { changes, lost_through: lost_through(each().map(|(stamp, _)| stamp)) }, next.era.stamp))
    }

    pub async fn locate(&self, moment: Stamp) -> Result<Replay, PageError> {
        let in_memory = || changes::unpack(self.changes.packed()).expect("we packed them");
        let (base, mut changes) = match &self.newest {
            Some(newest) => {
                let Stretch { base, next } = Stretch::find(newest, moment).await?;
                let changes = async {
                    let Some(next) = &next else { return Ok(in_memory()) };
                    next.changes().await
                };
                futures::try_join!(newest.ancestor_if_any(base), changes)?
            }
            None => (None, in_memory()),
        };
        changes.retain(|(stamp, _)| *stamp <= moment);
        let base = base.as_ref().map_or_else(Image::empty, Snapshot::image);
        Ok(Replay { shelf: self.shelf.clone(), base, changes })
    }
}

impl Replay {
    /// The size of its changes, with those that have yet to be fetched. The image will take about as much memory.
    pub fn bytes(&self) -> usize {
        self.changes.iter().map(|(_, logged)| staging::unstaged_bytes(logged)).sum()
    }

    pub async fn run(self) -> Result<Image, PageError> {
        let (Shelf { store, prefix, .. }, mut image) = (&*self.shelf, self.base);
        let unstage = |(_, logged)| store.unstage_for(prefix, logged, Urgency::Bulk);
        let deltas: Vec<_> = stream::iter(self.changes).map(unstage).buffered(AT_ONCE).try_collect().await?;
        // However short a delta is, it copies and checks a page or two.
        let work = deltas.iter().map(|delta| delta.len().max(crate::PAGE_SIZE)).sum();
        let shelf = self.shelf.clone();
        let replay = move || {
            deltas
                .iter()
                .try_for_each(|delta| shelf.store.apply(&shelf.prefix, &mut image, delta))
                .map(|()| image)
        };
        Ok(store.compute(work, replay).await?)
    }
}

impl Snapshot {
    /// The changes that led to it from the snapshot before.
    pub async fn changes(&self) -> Result<Vec<(Stamp, Bytes)>, PageError> {
        if self.era.tail_bytes == 0 {
            return Ok(Vec::new());
        }
        let (store, key, nonce, start) = (&self.shelf.store, self.key(), self.nonce, u64::from(self.bytes));
        let tail = Wanted::Range(start..start.saturating_add(self.era.tail_bytes));
        let tail = store.download(&self.address(), tail, Urgency::Bulk).await?;
        let decoded: Result<_, Corrupt> =
            store.compute(tail.len(), move || Tail::decode(&key, nonce, &tail)).await;
        Ok(decoded?)
    }
}
