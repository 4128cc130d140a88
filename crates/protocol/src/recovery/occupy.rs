//! Finding out for good what one position of another node's log holds.
//!
//! A position has two keys, its own and its copy's, and holds a batch if either does. We leave neither free, unless the first
//! has the batch. The writer counts nothing that one object alone holds, so the bucket can lose or damage any one.

use std::collections::BTreeMap;

use bucket::{Bucket, Created, envelope::Corrupt};
use futures::future::join;

use crate::{
    keys,
    names::{IncarnationId, Position},
    wal::entry::{Parcel, seal_body},
};

/// What a listing of a log showed.
pub(super) struct Listing<'a> {
    bucket: &'a Bucket,
    writer: IncarnationId,
    /// Of what is under each position's own key, and under its copy's.
    sizes: BTreeMap<u64, [Option<u64>; 2]>,
}

impl<'a> Listing<'a> {
    pub async fn read(bucket: &'a Bucket, writer: IncarnationId, from: u64) -> Self {
        let (folder, mut sizes) = (keys::log(writer), BTreeMap::<_, [_; 2]>::new());
        for listed in bucket.list(&folder, keys::before(&folder, from).as_deref()).await {
            if let Some((.., position)) = keys::parse(&listed.key).filter(|it| it.2 >= from) {
                sizes.entry(position).or_insert([None; 2])[usize::from(keys::is_copy(&listed.key))] =
                    Some(listed.size);
            }
        }
        Self { bucket, writer, sizes }
    }

    pub fn is_free(&self, position: u64) -> bool {
        !self.sizes.contains_key(&position)
    }

    /// The positions that hold something other than a seal, in order.
    pub fn batches(&self) -> impl DoubleEndedIterator<Item = Position> {
        let seal_size = seal_body().len() as u64;
        let batches =
            self.sizes.iter().filter(move |(_, sizes)| sizes.iter().flatten().any(|&it| it != seal_size));
        batches.map(|(&position, _)| Position(position))
    }

    pub fn free_keys(&self, position: Position) -> impl Iterator<Item = String> + use<> {
        self.keys(position).into_iter().filter_map(|(key, size)| size.is_none().then_some(key))
    }

    fn keys(&self, position: Position) -> [(String, Option<u64>); 2] {
        let [own, copy] = keys::position_and_copy(self.writer, position);
        let sizes = self.sizes.get(&position.0).copied().unwrap_or_default();
        [(own, sizes[0]), (copy, sizes[1])]
    }

    /// The batch that was listed at `position`, if it can be read. Nothing is written.
    pub async fn peek(&self, position: Position) -> Option<Parcel> {
        for (key, size) in self.keys(position) {
            if let Some(size) = size
                && let Some(parcel) = self.batch_at(&key, size).await
            {
                return Some(parcel);
            }
        }
        None
    }

    async fn batch_at(&self, key: &str, size: u64) -> Option<Parcel> {
        Parcel::decode(key, &self.bucket.get_sized(key, size).await?).ok()?
    }

    /// Returns the batch at `position`, or `None` if it is sealed. A free position gets our seals.
    pub async fn occupy(&self, position: Position) -> Result<Option<Parcel>, Corrupt> {
        let [own, copy] = self.keys(position);
        let found = if own.1.is_none() {
            join(self.occupy_key(own), self.occupy_key(copy)).await
        } else {
            match self.occupy_key(own).await {
                own @ (Ok(None) | Err(_)) => (own, self.occupy_key(copy).await),
                own => return own,
            }
        };
        match found {
            (Ok(Some(parcel)), _) | (_, Ok(Some(parcel))) => Ok(Some(parcel)),
            (Ok(None), _) => Ok(None),
            // If anything in the damaged object has counted, another holds it too.
            (Err(_), Ok(None)) if self.needed_a_copy(position).await => Ok(None),
            (Err(corrupt), _) => Err(corrupt),
        }
    }

    async fn occupy_key(&self, (key, listed_size): (String, Option<u64>)) -> Result<Option<Parcel>, Corrupt> {
        let read = if let Some(size) = listed_size { self.bucket.get_sized(&key, size).await } else { None };
        let found = match read {
            Some(found) => found,
            None => match self.bucket.create(&key, seal_body()).await {
                Created::Ours => return Ok(None),
                Created::Taken(found) => found,
            },
        };
        Parcel::decode(&key, &found)
    }

    /// A batch that was sent in format 12 counted by itself. None of those follows a batch with a copy.
    async fn needed_a_copy(&self, position: Position) -> bool {
        for (&earlier, _) in self.sizes.range(..position.0).rev() {
            if let [_, (key, Some(size))] = self.keys(Position(earlier))
                && self.batch_at(&key, size).await.is_some()
            {
                return true;
            }
        }
        let milestones = self.bucket.list(&keys::milestones(self.writer), None).await;
        let mut marks =
            milestones.iter().filter(|it| keys::is_copy(&it.key)).filter_map(|it| keys::parse(&it.key));
        marks.any(|(.., first)| first <= position.0)
    }
}
