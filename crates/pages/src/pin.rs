//! Pins, which keep a shard from deleting what a [fork](crate::fork) of it has borrowed.
//!
//! A pin is three empty objects, so that the bucket can lose any one, and each side finds its own with one short listing,
//! however many forks there are.
//!
//! ```text
//! <hash>/pins/<lender><what>/<fork><upload>              the pin, which the lender heeds
//! <hash>/pins/<lender><what>/<fork><upload>.copy         from format 13, its twin, which is heeded alike
//! <hash>/pages/<fork><upload>.pin/<lender><what>         its receipt, among the fork's own objects
//! ```
//!
//! The fork owns the receipt as it does a staged object: first its entry names it, and then each manifest that borrows
//! anything. So the usual rule finds when it is garbage, even if the fork never committed. The receipt is made before
//! the pin and deleted after it, so no pin is forgotten.
//!
//! A pin can come too late. The lender chooses what to delete and *then* lists its pins, and the fork makes its pin and
//! *then* checks that the lender still needs the snapshot itself. So one of the two sees the other.
//!
//! A repeated PUT can also bring a pin back after its receipt has gone. The lender cannot tell that from a lost receipt,
//! so it deletes no pin on what is still there. It puts the receipt back, and has the fork look again.

use std::collections::BTreeSet;

use bucket::{Bucket, Class, KEYS_PER_REQUEST};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use serde::{Deserialize, Serialize};

use crate::{
    PageStore,
    manifest::{self, ObjectNumber, RECEIPT, SnapshotName},
    snapshot::Snapshot,
};

/// How many pins on one thing a lender looks at for one with a receipt. Nearly always the first has it.
const DOUBTED_AT_ONCE: usize = 16;
const MENDED_AT_ONCE: usize = 256;
const TWIN: &str = ".copy";
/// What a receipt holds that a lender has put back. The fork may not know of it.
const RESTORED: Bytes = Bytes::from_static(b"restored");

/// Something of a lender's that is not to be deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pinned {
    /// Its prefix.
    lender: Box<str>,
    what: What,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum What {
    /// With all that it needs, its own pin included.
    Manifest(SnapshotName),
    /// The lender is a fork itself, and had no manifest yet. This is the epoch and the number of its receipt.
    Receipt(u64, ObjectNumber),
}

impl Pinned {
    pub(crate) fn new(lender: &str, what: What) -> Self {
        Self { lender: lender.into(), what }
    }

    pub(crate) fn of(snapshot: &Snapshot) -> Self {
        let what = match &snapshot.held_by {
            Some(pin) => What::Receipt(pin.epoch, pin.number),
            None => What::Manifest(snapshot.name),
        };
        Self { lender: snapshot.shelf.prefix.clone(), what }
    }
}

impl What {
    fn name(self) -> String {
        match self {
            Self::Manifest(SnapshotName { epoch, count }) => format!("manifest-{epoch:016x}-{count:016x}"),
            Self::Receipt(epoch, number) => format!("receipt-{epoch:016x}-{number:016x}"),
        }
    }

    fn parse(name: &str) -> Option<Self> {
        let (kind, numbers) = name.split_once('-')?;
        match (kind, manifest::parse_numbers(numbers)?) {
            ("manifest", [epoch, count]) => Some(Self::Manifest(SnapshotName { epoch, count })),
            ("receipt", [epoch, number]) => Some(Self::Receipt(epoch, number)),
            _ => None,
        }
    }
}

/// It is numbered like any other upload of the fork's owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    pub(crate) epoch: u64,
    pub(crate) number: ObjectNumber,
    pub(crate) nonce: u64,
    pub(crate) on: Pinned,
}

pub(crate) fn folder(lender: &str) -> String {
    format!("{}/pins/{lender}", bucket::spread(lender))
}

/// The keys that a pin is stored under.
pub(crate) fn with_twin(key: String) -> Vec<String> {
    let twin = format!("{key}{TWIN}");
    vec![key, twin]
}

/// Splits a key into its folder and its last part.
fn last_part(key: &str) -> Option<(&str, &str)> {
    Some(key.split_at(key.rfind('/')? + 1))
}

impl Pin {
    pub fn on(&self) -> &Pinned {
        &self.on
    }

    /// Reads a fork's prefix, and the name of the upload that follows it.
    fn parse<'a>(text: &'a str, lender: &str, what: What) -> Option<(&'a str, Self)> {
        let (fork, upload) = last_part(text.strip_suffix(TWIN).unwrap_or(text))?;
        let [epoch, number, nonce] = manifest::parse_numbers(upload)?;
        Some((fork, Self { epoch, number, nonce, on: Pinned { lender: lender.into(), what } }))
    }

    fn upload(&self) -> String {
        format!("{:016x}-{:016x}-{:016x}", self.epoch, self.number, self.nonce)
    }

    pub(crate) fn key(&self, fork: &str) -> String {
        format!("{}{}/{fork}{}", folder(&self.on.lender), self.on.what.name(), self.upload())
    }

    pub(crate) fn receipt(&self, fork: &str) -> String {
        let Pinned { lender, what } = &self.on;
        format!("{}{}{RECEIPT}{lender}{}", manifest::lane_prefix(fork, 0), self.upload(), what.name())
    }
}

/// The key of the pin that this is the receipt of, if it is one. That must be deleted first.
pub fn pin_of_receipt(key: &str) -> Option<String> {
    // A database's name may end as an upload's does, so each such place is tried.
    key.match_indices(RECEIPT).find_map(|(at, _)| {
        let (lender, what) = last_part(&key[at + RECEIPT.len()..])?;
        let (fork, pin) = Pin::parse(key[..at].split_once("/pages/")?.1, lender, What::parse(what)?)?;
        (pin.receipt(fork) == key).then(|| pin.key(fork))
    })
}

/// Gives each lone pin under `prefix` its twin, which the bucket has lost or format 12 did not store. Anyone may: if its
/// fork has let go meanwhile, that is the same as a repeated PUT.
pub async fn mend_pins(bucket: &Bucket, prefix: &str) {
    let found = BTreeSet::from_iter(bucket.list(prefix, None).await.into_iter().map(|it| it.key));
    let is_pin = |key: &&str| last_part(key).and_then(|it| manifest::parse_numbers::<3>(it.1)).is_some();
    let pins = found.iter().map(|key| key.strip_suffix(TWIN).unwrap_or(key)).filter(is_pin);
    let missing = Vec::from_iter(pins.flat_map(|pin| with_twin(pin.into())).filter(|it| !found.contains(it)));
    let put = |key: String| async move { bucket.put(&key, Bytes::new()).await };
    stream::iter(missing).for_each_concurrent(MENDED_AT_ONCE, put).await;
}

impl PageStore {
    /// Nothing is pinned before `traced` has ended, by when someone is sure to look for the receipt.
    pub async fn create_pin(&self, fork: &str, pin: &Pin, traced: impl Future) {
        let (bucket, receipt) = (self.bucket.for_task(Class::Read), pin.receipt(fork));
        futures::join!(bucket.put(&receipt, Bytes::new()), traced);
        join_all(with_twin(pin.key(fork)).iter().map(|key| bucket.put(key, Bytes::new()))).await;
    }

    /// For a fork that was never logged. Expiry would do the same, but only once the name has a history.
    pub async fn delete_pin(&self, fork: &str, pin: &Pin) {
        if self.background().delete(with_twin(pin.key(fork))).await.is_empty() {
            self.background().delete(vec![pin.receipt(fork)]).await;
        }
    }

    /// The keys of the pins on this, unless some fork still owns one. A repeated PUT can bring back a pin that its fork has deleted.
    pub(crate) async fn ownerless_pins(&self, lender: &str, what: What) -> Option<Vec<String>> {
        let (bucket, folder) = (self.background(), format!("{}{}/", folder(lender), what.name()));
        let mut keys = Vec::new();
        for listed in bucket.list(&folder, None).await {
            let Some((fork, pin)) = Pin::parse(&listed.key[folder.len()..], lender, what) else { continue };
            if bucket.get(&pin.receipt(fork)).await.is_some() {
                return None;
            }
            keys.push(listed.key);
        }
        Some(keys)
    }

    /// Restores the receipts of the pins on this, unless some fork is known to own one. Returns the prefixes of the
    /// forks that must then expire their history again.
    pub async fn restore_receipts(&self, Pinned { lender, what }: &Pinned) -> Vec<String> {
        let (bucket, folder) = (self.background(), format!("{}{}/", folder(lender), what.name()));
        let mut forks = Vec::new();
        for listed in bucket.list_page(&folder, None, DOUBTED_AT_ONCE).await {
            let Some((fork, pin)) = Pin::parse(&listed.key[folder.len()..], lender, *what) else { continue };
            match bucket.get(&pin.receipt(fork)).await {
                Some(receipt) if receipt != RESTORED => break,
                Some(_) => {}
                // The fork deletes the pin first, and may have done so since we listed it.
                None if bucket.get(&listed.key).await.is_none() => continue,
                None => bucket.put(&pin.receipt(fork), RESTORED).await,
            }
            forks.push(fork.to_owned());
        }
        forks.dedup();
        forks
    }

    /// What forks have pinned of the shard under `prefix`, each once.
    pub(crate) async fn list_pins(&self, prefix: &str) -> Vec<What> {
        let (folder, mut pinned) = (folder(prefix), Vec::new());
        let mut after = None;
        loop {
            let page = self.background().list_page(&folder, after.as_deref(), KEYS_PER_REQUEST).await;
            let names = page.iter().filter_map(|it| Some(it.key.strip_prefix(&folder)?.split_once('/')?.0));
            pinned.extend(names.filter_map(What::parse));
            pinned.dedup();
            let Some(last) = page.get(KEYS_PER_REQUEST - 1) else { return pinned };
            // Past every other pin on the same thing. A template may have tens of thousands.
            after =
                pinned.last().map(|what| format!("{folder}{}/~", what.name())).max(Some(last.key.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_leads_to_its_pin_whatever_the_databases_are_called() {
        let upload = "0000000000000001-0000000000000002-0000000000000003.pin";
        let prefixes = ["m1", "pages", upload].map(|name| format!("7f/db/{name}/"));
        for (fork, lender) in
            prefixes.iter().flat_map(|fork| prefixes.iter().map(move |lender| (fork, lender)))
        {
            let on = Pinned { lender: lender.as_str().into(), what: What::Receipt(4, 5) };
            let pin = Pin { epoch: 6, number: 7, nonce: 8, on };
            assert_eq!(pin_of_receipt(&pin.receipt(fork)), Some(pin.key(fork)));
            assert_eq!(
                manifest::upload_order(&manifest::lane_prefix(fork, 0), &pin.receipt(fork)),
                Some((6, 7))
            );
            assert_eq!(pin_of_receipt(&(manifest::lane_prefix(fork, 0) + &pin.upload())), None);
        }
    }
}
