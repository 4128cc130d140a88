//! Notes, in a standby's bucket, of the databases whose changes it lacks. From format 15.
//!
//! A shipper sends each such database again whole, and the follower then deletes its notes. A note names a moment, and says nothing
//! of a database that has been sent as of then or later. So one that lands late does no harm.

use bucket::{
    Bucket,
    envelope::{self, Corrupt},
};

use crate::{
    keys::{self, LACKS},
    names::{ShardId, Timestamp},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A stand-in has taken its place.
    LeftOut,
    /// It could not be opened. Should its objects come back, only this note keeps it from being served as it was.
    Closed,
    /// It seems whole, but one of its objects is damaged.
    Unsound,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lack {
    pub shard: ShardId,
    pub through: Timestamp,
    pub kind: Kind,
}

fn folder(shard: &ShardId) -> String {
    format!("{LACKS}{}/", keys::escape(&shard.0))
}

impl Lack {
    pub fn key(&self) -> String {
        let kind = match self.kind {
            Kind::LeftOut => "left-out",
            Kind::Closed => "closed",
            Kind::Unsound => "unsound",
        };
        format!("{}{:020}-{kind}", folder(&self.shard), self.through.0)
    }

    fn parse(key: &str) -> Option<Self> {
        let (name, rest) = key.strip_prefix(LACKS)?.split_once('/')?;
        let (shard, through) =
            (ShardId(keys::unescape(name)?.into()), Timestamp(rest.get(..20)?.parse().ok()?));
        let each = [Kind::LeftOut, Kind::Closed, Kind::Unsound].into_iter();
        each.map(|kind| Self { shard: shard.clone(), through, kind }).find(|it| it.key() == key)
    }

    /// Those of one database are together, and in order.
    pub async fn all(bucket: &Bucket) -> Vec<Self> {
        Self::under(bucket, LACKS).await
    }

    pub async fn of(bucket: &Bucket, shard: &ShardId) -> Vec<Self> {
        Self::under(bucket, &folder(shard)).await
    }

    async fn under(bucket: &Bucket, prefix: &str) -> Vec<Self> {
        bucket.list(prefix, None).await.iter().filter_map(|it| Self::parse(&it.key)).collect()
    }

    /// It takes the place of earlier ones of its kind. Returns whether it is the database's first.
    pub async fn store(&self, bucket: &Bucket) -> bool {
        bucket.put(&self.key(), envelope::wrap(&())).await;
        let all = Self::of(bucket, &self.shard).await;
        let earlier = all.iter().filter(|it| it.kind == self.kind && it.through < self.through);
        bucket.delete(earlier.map(Self::key).collect()).await;
        all.len() == 1
    }

    /// For a database that is whole as of `moment`.
    pub async fn forget(bucket: &Bucket, shard: &ShardId, moment: Timestamp) {
        let all = Self::of(bucket, shard).await;
        bucket.delete(all.iter().filter(|it| it.through <= moment).map(Self::key).collect()).await;
    }

    /// Fails if any of these notes forbids serving a database whose last change has this stamp.
    pub fn check<'l>(notes: impl IntoIterator<Item = &'l Self>, stamp: Timestamp) -> Result<(), Corrupt> {
        let problem = "the database could not be read when later changes were shipped, so it lacks those";
        let closing = notes.into_iter().find(|it| it.kind == Kind::Closed && stamp < it.through);
        closing.map_or(Ok(()), |it| Err(Corrupt::new(&it.key(), problem)))
    }
}

/// The databases that these notes are of.
pub fn names(notes: &[Lack]) -> Vec<ShardId> {
    let mut names = Vec::from_iter(notes.iter().map(|it| it.shard.clone()));
    names.dedup();
    names
}

/// `Ok(false)` if the key is not of a note.
pub(crate) fn check_object(key: &str, body: &[u8]) -> Result<bool, Corrupt> {
    Lack::parse(key).map_or(Ok(false), |_| envelope::unwrap(key, body).map(|()| true))
}
