//! What a backup's target knows its source by.
//!
//! It begins as the fingerprint of the cluster's key. It outlasts a new key, and a move to another place, but not both at
//! once: that is a copy of the bucket which has become a cluster of its own, and must not replace the original's backups.

use bucket::{
    Bucket,
    envelope::{self, Corrupt},
};
use node::ClusterKey;
use serde::{Deserialize, Serialize};

use crate::location::Location;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Identity {
    number: u64,
    /// The fingerprint of the key, and the bucket's name and prefix, when a node last started.
    key: u64,
    place: String,
}

impl Identity {
    pub const OBJECT: &str = "cluster/identity";

    pub fn decode(object: &[u8]) -> Result<Self, Corrupt> {
        envelope::unwrap(Self::OBJECT, object)
    }

    /// It writes nothing.
    pub async fn number(location: &Location, bucket: &Bucket, key: &ClusterKey) -> u64 {
        Self::following(Self::stored(bucket).await.as_ref(), location, key).number
    }

    /// Brings the object up to date, so that the key or the place can be changed next.
    pub async fn keep(location: &Location, bucket: &Bucket, key: &ClusterKey) {
        let stored = Self::stored(bucket).await;
        let present = Self::following(stored.as_ref(), location, key);
        if stored.as_ref() != Some(&present) {
            bucket.put(Self::OBJECT, envelope::wrap(&present)).await;
        }
    }

    async fn stored(bucket: &Bucket) -> Option<Self> {
        Self::decode(&bucket.get(Self::OBJECT).await?).ok()
    }

    fn following(stored: Option<&Self>, location: &Location, key: &ClusterKey) -> Self {
        let (key, place) = (key.fingerprint(), location.place().to_owned());
        let kept = stored.filter(|it| it.key == key || it.place == place);
        Self { number: kept.map_or(key, |it| it.number), key, place }
    }
}
