//! Packs: the small uploads of several snapshots, stored with one request.
//!
//! ```text
//! <hash>/pack/<group>/<stamp>-<epoch>
//!
//! pack = member*, table of the members' keys and lengths, length of the table: u32
//! ```
//!
//! A member is a manifest, a page object or a section, byte for byte as it would be under its own key. That key is still
//! its name, and whoever names it also says where in which pack it lies. Most members are garbage by the time that the
//! horizon has passed their pack, and so never cost a request. The pack is then *dissolved*:
//!
//! > **A pack is deleted only once each of its members is garbage, or is stored under its own key.**
//!
//! So a reader that misses the pack finds the member there. And no pack outlives the retention, so that one shard's data
//! never keeps another's from being erased. `models/packs.py` checks this.

mod salvage;

use std::{ops::Range, sync::Arc, time::Duration};

use bucket::{
    Created, Listed,
    envelope::{self, Corrupt},
};
use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedRwLockReadGuard, RwLock, SetOnce};

use crate::{
    PageError, PageStore, Stamp, check_object, parse_numbers,
    store::{Urgency, Wanted},
};

/// How long a pack waits for other snapshots to begin, and then for those that have begun. A slower one does without it.
const GATHERING: Duration = Duration::from_millis(60);
const PATIENCE: Duration = Duration::from_millis(600);
/// A pack is at most this many times as large as a member may be.
const LARGEST_MEMBERS: usize = 4;
/// That is the table of a few hundred members.
const USUAL_TABLE_BYTES: u64 = 16 << 10;
/// A group's packs are listed oldest first, and most have yet to expire.
const LISTED_AT_ONCE: usize = 250;

/// Its writer holds `epoch` of all the group's shards, and uses no `stamp` twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PackName {
    pub group: u16,
    pub stamp: Stamp,
    pub epoch: u64,
}

fn folder(group: u16) -> String {
    format!("{}/pack/{group:03x}/", bucket::spread(format!("pack{group}")))
}

impl PackName {
    pub fn key(&self) -> String {
        format!("{}{:016x}-{:016x}", folder(self.group), self.stamp, self.epoch)
    }

    fn from_key(key: &str) -> Option<Self> {
        let (group, numbers) = key.split_once("/pack/")?.1.split_once('/')?;
        let [stamp, epoch] = parse_numbers(numbers)?;
        Some(Self { group: u16::from_str_radix(group, 16).ok()?, stamp, epoch }).filter(|it| it.key() == key)
    }
}

/// Where a member begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spot {
    pub pack: PackName,
    pub offset: u32,
}

impl Spot {
    fn member(self, key: String, bytes: u64) -> Member {
        let start = u64::from(self.offset);
        Member { key, pack: self.pack, range: start..start.saturating_add(bytes) }
    }
}

/// An object's own key, and its spot if it was uploaded in a pack.
#[derive(Clone, Debug)]
pub struct Address {
    pub key: String,
    pub spot: Option<Spot>,
}

impl Address {
    pub fn of(key: impl Into<String>) -> Self {
        Self { key: key.into(), spot: None }
    }

    /// Nothing says whether the pack had been dissolved, so the error names both.
    pub fn missing(&self) -> PageError {
        PageError::Missing(match self.spot {
            Some(spot) => format!("{} (or its pack, {})", self.key, spot.pack.key()),
            None => self.key.clone(),
        })
    }

    pub fn expect(&self, is_stored: impl Fn(&str) -> bool) -> Result<(), PageError> {
        let is_there = is_stored(&self.key) || self.spot.is_some_and(|spot| is_stored(&spot.pack.key()));
        if is_there { Ok(()) } else { Err(self.missing()) }
    }
}

/// A pack that is being filled. It is sent once every [`Packer`] has finished.
pub struct Pack {
    name: PackName,
    largest_member: usize,
    /// `None` once it is being sent.
    members: Mutex<Option<Vec<(String, Bytes)>>>,
    /// Each packer shares the first until it has added all, and the second for as long as it waits.
    filling: Arc<RwLock<()>>,
    wanted: Arc<RwLock<()>>,
    stored: SetOnce<()>,
}

/// One snapshot's way into a pack.
pub struct Packer {
    pack: Arc<Pack>,
    filling: OwnedRwLockReadGuard<()>,
    _wanted: OwnedRwLockReadGuard<()>,
}

impl Pack {
    /// `None` if it is too late.
    pub fn join(self: &Arc<Self>) -> Option<Packer> {
        let members = self.members.lock();
        let share = |lock: &Arc<RwLock<()>>| members.as_ref().and(lock.clone().try_read_owned().ok());
        Some(Packer { pack: self.clone(), filling: share(&self.filling)?, _wanted: share(&self.wanted)? })
    }

    async fn send(self: Arc<Self>, store: Arc<PageStore>) {
        store.host.sleep(GATHERING).await;
        store.host.timeout(PATIENCE, self.filling.write()).await;
        let members = self.members.lock().take().unwrap_or_default();
        if !members.is_empty() {
            let (key, body) = (self.name.key(), encode(members));
            tokio::select! {
                biased;
                _ = self.wanted.write() => return,
                () = store.bucket.put(&key, body) => {}
            }
        }
        let _ = self.stored.set(());
    }
}

impl Packer {
    pub fn pack(&self) -> &Arc<Pack> {
        &self.pack
    }

    /// `None` if the caller must store it under its own key.
    pub(crate) fn add(&self, key: &str, body: &Bytes) -> Option<Spot> {
        let (Pack { name, largest_member, .. }, mut members) = (&*self.pack, self.pack.members.lock());
        let members = members.as_mut()?;
        let offset: usize = members.iter().map(|(_, body)| body.len()).sum();
        (body.len() <= *largest_member && offset + body.len() <= largest_member * LARGEST_MEMBERS).then(
            || {
                members.push((key.to_owned(), body.clone()));
                Spot { pack: *name, offset: offset as u32 }
            },
        )
    }

    /// Returns once all that it has added is in the bucket.
    pub(crate) async fn finish(self) {
        drop(self.filling);
        self.pack.stored.wait().await;
    }
}

fn encode(members: Vec<(String, Bytes)>) -> Bytes {
    let table = envelope::wrap(&Vec::from_iter(members.iter().map(|(key, body)| (key, body.len() as u32))));
    let mut body = Vec::with_capacity(members.iter().map(|it| it.1.len()).sum::<usize>() + table.len() + 4);
    members.iter().map(|it| &it.1).chain([&table]).for_each(|part| body.put_slice(part));
    body.put_u32_le(table.len() as u32);
    body.into()
}

/// What a pack's table says of one member.
#[derive(Clone, Debug)]
pub struct Member {
    pub key: String,
    pub pack: PackName,
    range: Range<u64>,
}

/// The length of the table, and of what follows it, in a pack with this `end`.
fn table_bytes(end: &[u8]) -> u64 {
    4 + end.last_chunk().map_or(0, |length| u64::from(u32::from_le_bytes(*length)))
}

/// Reads the table from the `end` of a pack of `size` bytes.
fn decode_table(pack: PackName, size: u64, end: &[u8]) -> Result<Vec<Member>, Corrupt> {
    let (key, length, mut offset) = (pack.key(), table_bytes(end), 0);
    let misfit = || Corrupt::new(&key, "its table does not fit it");
    let start = end.len().checked_sub(length as usize).ok_or_else(misfit)?;
    let place = |(key, bytes): (String, u32)| {
        offset += u64::from(bytes);
        Member { key, pack, range: offset - u64::from(bytes)..offset }
    };
    let table: Vec<_> = envelope::unwrap(&key, &end[start..end.len() - 4])?;
    let members = table.into_iter().map(place).collect();
    if offset + length == size { Ok(members) } else { Err(misfit()) }
}

/// The keys and bodies of a whole pack's members. `None` if the key is no pack's.
pub fn members_in(key: &str, body: &Bytes) -> Option<Result<Vec<(String, Bytes)>, Corrupt>> {
    let cut = |Member { key, range, .. }| (key, body.slice(range.start as usize..range.end as usize));
    let table = decode_table(PackName::from_key(key)?, body.len() as u64, body);
    Some(table.map(|members| members.into_iter().map(cut).collect()))
}

impl PageStore {
    pub fn begin_pack(self: &Arc<Self>, name: PackName) -> Packer {
        let (members, largest_member) = (Mutex::new(Some(Vec::new())), self.tuning.packed_bytes);
        let (filling, wanted, stored) = Default::default();
        let pack = Arc::new(Pack { name, largest_member, members, filling, wanted, stored });
        let packer = pack.join().expect("it has not been sent");
        self.host.spawn(pack.send(self.clone()));
        packer
    }

    /// A group's packs with stamps up to `through`, each with its size. Also returns the stamp of the next.
    pub async fn list_packs(&self, group: u16, through: Stamp) -> (Vec<(PackName, u64)>, Option<Stamp>) {
        let (mut found, mut after) = (Vec::new(), None::<String>);
        loop {
            let page = self.background().list_page(&folder(group), after.as_deref(), LISTED_AT_ONCE).await;
            after = page.get(LISTED_AT_ONCE - 1).map(|last| last.key.clone());
            for Listed { key, size, .. } in page {
                match PackName::from_key(&key) {
                    Some(name) if name.stamp > through => return (found, Some(name.stamp)),
                    name => found.extend(name.map(|name| (name, size))),
                }
            }
            if after.is_none() {
                return (found, None);
            }
        }
    }

    pub async fn members_of(&self, pack: PackName, size: u64) -> Result<Vec<Member>, PageError> {
        let address = Address::of(pack.key());
        let read =
            |bytes| self.download(&address, Wanted::Range(size.saturating_sub(bytes)..size), Urgency::Ahead);
        let mut end = if size == 0 { Bytes::new() } else { read(USUAL_TABLE_BYTES).await? };
        if (end.len() as u64 + 1..=size).contains(&table_bytes(&end)) {
            end = read(table_bytes(&end)).await?;
        }
        match decode_table(pack, size, &end) {
            Err(_) if size > 0 => {
                let whole = self.read_member(&Member { key: pack.key(), pack, range: 0..size }).await?;
                Ok(decode_table(pack, whole.len() as u64, &whole)?)
            }
            members => Ok(members?),
        }
    }

    /// If the result is damaged, that was not done on the way.
    async fn read_member(&self, Member { key, pack, range }: &Member) -> Result<Bytes, PageError> {
        let address = Address::of(pack.key());
        let read = || self.download(&address, Wanted::Range(range.clone()), Urgency::Bulk);
        let (mut body, mut earlier) = (read().await?, None);
        while check_object(key, &body).is_err() && earlier.as_ref() != Some(&body) {
            earlier = Some(std::mem::replace(&mut body, read().await?));
        }
        Ok(body)
    }

    /// Stores a member under its own key. A damaged one is copied as it is, and so stays for a reader to report.
    pub async fn unpack(&self, member: &Member) -> Result<(), PageError> {
        let _turn = self.copying.acquire().await;
        let (key, body) = (&member.key, self.read_member(member).await?);
        // Another sound manifest of that name was published in the place of ours, which had been abandoned.
        if let Created::Taken(found) = self.bucket.create(key, body.clone()).await
            && check_object(key, &found).is_err()
        {
            self.bucket.put(key, body).await;
        }
        Ok(())
    }
}

impl crate::Image {
    /// Stores the manifest that it stands on under its own key, which is all that a [pin](crate::pin) says of it.
    pub async fn unpack_manifest(&self) -> Result<(), PageError> {
        let Some((base, spot)) = self.0.base.as_ref().and_then(|base| Some((base, base.spot?))) else {
            return Ok(());
        };
        let bytes = base.era.tail_bytes.saturating_add(base.bytes.into());
        if !base.is_borrowed() && base.is_unpacked.get().is_none() {
            match base.shelf.store.unpack(&spot.member(base.key(), bytes)).await {
                // Its pack has been dissolved.
                Ok(()) | Err(PageError::Missing(_)) => _ = base.is_unpacked.set(()),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
