//! What a primary and its standby store about each other, from format 15.
//!
//! Both buckets hold the same [`Pairing`], so whoever runs beside either can find the other. The primary's bucket is also the
//! referee among its standbys: the first to create the [`Successor`] there is the only one that may take its place.
//!
//! No address tells standbys apart, since two servers may have buckets of one name, and one bucket may have two names.

use std::collections::BTreeSet;

use bucket::{
    Bucket,
    envelope::{self, Corrupt},
};
use futures::future::join_all;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::keys;

const COPY: &str = ".copy";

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
    /// Drawn when the standby is first noted. A copy of its bucket has the same.
    pub id: u64,
    pub primary: Address,
    pub standby: Address,
}

/// What a primary has noted of one standby.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noted {
    pub pairing: Pairing,
    /// The standby has had a window of this number.
    pub window: u64,
}

/// A primary's real standbys.
pub struct Standbys {
    pub paired: Vec<Noted>,
    /// Those that were noted in format 14, by nothing but their places. They may have been paired since.
    pub places: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Successor {
    pub place: String,
    /// Drawn only now, and kept in its own bucket, so that no earlier copy of that has it.
    id: u64,
}

/// Says that a standby is about to be promoted. Only the highest counts, and only for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    number: u32,
    /// The id of its holder's pairing.
    pub holder: Option<u64>,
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

/// For an object that never changes, and has a copy.
async fn read_either<T: DeserializeOwned>(bucket: &Bucket, key: &str) -> Result<Option<T>, Corrupt> {
    let copy = format!("{key}{COPY}");
    match futures::join!(read(bucket, key), read(bucket, &copy)) {
        (Ok(None) | Err(_), Ok(Some(copy))) => Ok(Some(copy)),
        (found, _) => found,
    }
}

/// Returns the one that has come first. The bucket may then lose either object.
async fn create_both<T: Serialize + DeserializeOwned>(
    bucket: &Bucket,
    key: &str,
    ours: T,
) -> Result<T, Corrupt> {
    let first = match read_either(bucket, key).await? {
        Some(first) => first,
        None => envelope::unwrap(key, &bucket.get_or_create(key, envelope::wrap(&ours)).await)?,
    };
    bucket.get_or_create(&format!("{key}{COPY}"), envelope::wrap(&first)).await;
    Ok(first)
}

impl Pairing {
    /// As a standby's bucket has it.
    pub async fn of_standby(standby: &Bucket) -> Result<Option<Self>, Corrupt> {
        read(standby, keys::PRIMARY).await
    }

    /// Stores it in a standby's bucket that has none. Returns the id that this then has, unless that is damaged.
    pub async fn offer(&self, standby: &Bucket) -> Option<u64> {
        let found = standby.get_or_create(keys::PRIMARY, envelope::wrap(self)).await;
        envelope::unwrap::<Self>(keys::PRIMARY, &found).ok().map(|it| it.id)
    }

    pub async fn store(&self, standby: &Bucket) {
        standby.put(keys::PRIMARY, envelope::wrap(self)).await;
    }
}

impl Noted {
    pub async fn of(primary: &Bucket, id: u64) -> Result<Option<Self>, Corrupt> {
        read(primary, &keys::paired(id)).await
    }

    pub async fn store(&self, primary: &Bucket) {
        primary.put(&keys::paired(self.pairing.id), envelope::wrap(self)).await;
    }

    /// Whether a bucket with this highest window is an earlier copy of the standby's. The real one may have lost one window.
    pub fn is_ahead_of(&self, window: u64) -> bool {
        self.window.saturating_sub(1) > window
    }
}

impl Standbys {
    /// A shipper stores a damaged one again.
    pub async fn of(primary: &Bucket) -> Self {
        let listed = primary.list(keys::STANDBYS, None).await;
        let ids = listed.iter().filter_map(|it| keys::parse_paired(&it.key));
        let paired = join_all(ids.map(|id| Noted::of(primary, id))).await;
        let places = listed.iter().filter_map(|it| keys::parse_standby(&it.key)).collect();
        Self { paired: paired.into_iter().flatten().flatten().collect(), places }
    }

    pub fn all_places(&self) -> BTreeSet<&str> {
        let paired = self.paired.iter().map(|it| &it.pairing.standby.place);
        paired.chain(&self.places).map(String::as_str).collect()
    }
}

impl Successor {
    pub async fn of(primary: &Bucket) -> Result<Option<Self>, Corrupt> {
        read_either(primary, keys::SUCCESSOR).await
    }

    /// Returns the one that has come first. `id` is a random number.
    pub async fn claim(primary: &Bucket, standby: &Bucket, place: &str, id: u64) -> Result<Self, Corrupt> {
        let id = create_both(standby, keys::SUCCESSOR_ID, id).await?;
        create_both(primary, keys::SUCCESSOR, Self { place: place.into(), id }).await
    }

    pub async fn is(&self, standby: &Bucket) -> Result<bool, Corrupt> {
        Ok(read_either(standby, keys::SUCCESSOR_ID).await? == Some(self.id))
    }
}

impl Turn {
    pub async fn last(primary: &Bucket) -> Option<Self> {
        let listed = primary.list(keys::TURNS, None).await;
        let number = listed.iter().filter_map(|it| keys::parse_turn(&it.key)).max()?;
        Some(Self { number, holder: read(primary, &keys::turn(number)).await.ok().flatten().flatten() })
    }

    /// Returns the one after `last`, which another may have taken first.
    pub async fn take(primary: &Bucket, last: Option<Self>, holder: Option<u64>) -> Self {
        let number = last.map_or(0, |it| it.number + 1);
        let found = primary.get_or_create(&keys::turn(number), envelope::wrap(&holder)).await;
        Self { number, holder: envelope::unwrap(&keys::turn(number), &found).unwrap_or_default() }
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
        keys::SUCCESSION => envelope::unwrap::<Verdict>(key, body).map(|_| true),
        _ if keys::parse_paired(key).is_some() => envelope::unwrap::<Noted>(key, body).map(|_| true),
        _ if keys::parse_turn(key).is_some() => envelope::unwrap::<Option<u64>>(key, body).map(|_| true),
        _ => match key.strip_suffix(COPY).unwrap_or(key) {
            keys::SUCCESSOR => envelope::unwrap::<Successor>(key, body).map(|_| true),
            keys::SUCCESSOR_ID => envelope::unwrap::<u64>(key, body).map(|_| true),
            _ => Ok(false),
        },
    }
}
