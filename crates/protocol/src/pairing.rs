//! What a primary and its standby store about each other, from format 15.
//!
//! Both buckets hold the same [`Pairing`], so whoever runs beside either can find the other. The primary's bucket is also the
//! referee among its standbys: the first to create the [`Successor`] there is the only one that may take its place.

use bucket::{
    Bucket,
    envelope::{self, Corrupt},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::keys;

/// How a shipper has reached a bucket. It holds no keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    /// The bucket's name and the prefix.
    pub place: String,
    pub endpoint: Option<String>,
    pub region: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairing {
    /// Drawn when the standby is first noted. Two servers may both have a bucket of its name.
    pub id: u64,
    pub primary: Address,
    pub standby: Address,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Successor {
    pub place: String,
    /// That of its [`Pairing`], unless it has none.
    pub id: Option<u64>,
}

/// What a standby has learnt of its primary's end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The primary is retired, and this is its successor.
    Fenced,
    /// The standby at this place is its successor.
    Beaten(String),
}

async fn read<T: DeserializeOwned>(bucket: &Bucket, key: &str) -> Result<Option<T>, Corrupt> {
    bucket.get(key).await.map(|body| envelope::unwrap(key, &body)).transpose()
}

impl Pairing {
    /// As a standby's bucket has it.
    pub async fn of_standby(standby: &Bucket) -> Result<Option<Self>, Corrupt> {
        read(standby, keys::PRIMARY).await
    }

    /// As a primary's has it for the standby at a place. One that was noted in format 14 has none.
    pub async fn at_primary(primary: &Bucket, place: &str) -> Result<Option<Self>, Corrupt> {
        let key = keys::standby(place);
        let Some(body) = primary.get(&key).await else { return Ok(None) };
        envelope::unwrap_with(&key, &body).map(|((), pairing)| pairing)
    }

    /// Stores it in both buckets. An id that either has is kept.
    pub async fn store(mut self, primary: &Bucket, standby: &Bucket) {
        let noted = Self::at_primary(primary, &self.standby.place).await.unwrap_or_default();
        self.id = noted.as_ref().filter(|it| it.standby == self.standby).map_or(self.id, |it| it.id);
        let found = standby.get_or_create(keys::PRIMARY, envelope::wrap(&self)).await;
        let found = envelope::unwrap::<Self>(keys::PRIMARY, &found).ok();
        self.id = found.as_ref().map_or(self.id, |it| it.id);
        if found.as_ref() != Some(&self) {
            standby.put(keys::PRIMARY, envelope::wrap(&self)).await;
        }
        if noted.as_ref() != Some(&self) {
            primary.put(&keys::standby(&self.standby.place), envelope::wrap_with(&(), &Some(self))).await;
        }
    }
}

/// The places of a primary's real standbys.
pub async fn standbys(primary: &Bucket) -> Vec<String> {
    let listed = primary.list(keys::STANDBYS, None).await;
    listed.iter().filter_map(|it| keys::parse_standby(&it.key)).collect()
}

impl Successor {
    pub async fn of(primary: &Bucket) -> Result<Option<Self>, Corrupt> {
        match futures::join!(read(primary, keys::SUCCESSOR), read(primary, keys::SUCCESSOR_COPY)) {
            (Ok(None) | Err(_), Ok(Some(copy))) => Ok(Some(copy)),
            (found, _) => found,
        }
    }

    /// Returns the one that has come first. The bucket may then lose either object.
    pub async fn claim(&self, primary: &Bucket) -> Result<Self, Corrupt> {
        let first = match Self::of(primary).await? {
            Some(first) => first,
            None => envelope::unwrap(
                keys::SUCCESSOR,
                &primary.get_or_create(keys::SUCCESSOR, envelope::wrap(self)).await,
            )?,
        };
        primary.get_or_create(keys::SUCCESSOR_COPY, envelope::wrap(&first)).await;
        Ok(first)
    }

    pub fn is(&self, other: &Self) -> bool {
        self.id.zip(other.id).map_or(self.place == other.place, |(one, other)| one == other)
    }
}

impl Verdict {
    pub async fn of(standby: &Bucket) -> Result<Option<Self>, Corrupt> {
        read(standby, keys::SUCCESSION).await
    }

    pub async fn store(&self, standby: &Bucket) {
        standby.put(keys::SUCCESSION, envelope::wrap(self)).await;
    }
}

/// `Ok(false)` if the key is not one of these.
pub(crate) fn check_object(key: &str, body: &[u8]) -> Result<bool, Corrupt> {
    match key {
        keys::PRIMARY => envelope::unwrap::<Pairing>(key, body).map(|_| true),
        keys::SUCCESSOR | keys::SUCCESSOR_COPY => envelope::unwrap::<Successor>(key, body).map(|_| true),
        keys::SUCCESSION => envelope::unwrap::<Verdict>(key, body).map(|_| true),
        _ => Ok(false),
    }
}
