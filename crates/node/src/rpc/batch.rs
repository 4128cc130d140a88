//! Plain requests on their way to an owner, and their replies on the way back. From format 14.
//!
//! Each is a call like any other, with a number on its link. But it has no frame, task or channel of its own. It is appended
//! to an open [`Batch`] of its kind, which the owner runs in one task, and its replies to an open [`Bundle`], which one task
//! writes to the clients' sockets. Any other response comes back as an ordinary return.
//!
//! An entry carries its rights and limits, as its session has just checked them. So a link keeps nothing that a revoke must void.

use std::{mem, sync::Arc, time::Duration};

use bytes::{BufMut, Bytes, BytesMut};
use protocol::ShardId;
use serde::{Deserialize, Serialize};

use super::plan::{Heat, Part};
use crate::proof::Proof;

/// Either takes about half a millisecond, for which a payment's next step may have to wait.
const MOST_ENTRIES: u8 = 12;
const MOST_REPLIES: usize = 32;
const USUAL_ENTRY_BYTES: usize = 1 << 10;

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub part: Arc<Part>,
    /// See [`front::fill`].
    pub form: Bytes,
    /// What its [deadline](super::deadline) leaves.
    pub patience: Duration,
    pub time_left: Option<Duration>,
    /// Of its shard, as far as the caller knows.
    pub heat: Heat,
}

/// An entry that only lacks its number, so that no lock is held while it is encoded.
pub struct Encoded {
    class: Class,
    bytes: Vec<u8>,
}

impl Entry {
    pub fn encode(&self) -> Encoded {
        let class =
            Class { may_write: self.part.may_write(), is_platforms: self.part.terms.tenant.is_none() };
        let bytes =
            postcard::to_extend(self, Vec::with_capacity(USUAL_ENTRY_BYTES)).expect("messages serialize");
        Encoded { class, bytes }
    }
}

/// What a batch's entries have in common.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Class {
    pub may_write: bool,
    /// They are no merchant's, and so may be admitted together.
    pub is_platforms: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub class: Class,
    pub count: u8,
    entries: BytesMut,
}

impl Batch {
    /// Each with its call. After a `None`, the rest makes no sense.
    pub fn entries(&self) -> impl Iterator<Item = Option<(u64, Entry)>> {
        let mut rest = &self.entries[..];
        let read = |bytes| {
            let (call, entry) = <[u8]>::split_first_chunk(bytes)?;
            let (entry, rest) = postcard::take_from_bytes(entry).ok()?;
            Some(((u64::from_le_bytes(*call), entry), rest))
        };
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let (entry, later) = read(rest).unzip();
            rest = later.unwrap_or_default();
            Some(entry)
        })
    }
}

/// Replies that their clients may be given.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bundle {
    /// Each with the length of its replies.
    calls: Vec<(u64, u32)>,
    replies: BytesMut,
    /// Those that the caller had wrong.
    pub heats: Vec<(ShardId, Heat)>,
}

impl Bundle {
    pub fn calls(&self) -> impl ExactSizeIterator<Item = u64> {
        self.calls.iter().map(|(call, _)| *call)
    }

    /// In the order of the calls.
    pub fn replies(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.replies[..];
        self.calls.iter().map_while(move |&(_, length)| rest.split_off(..length as usize))
    }
}

/// One call's filled form.
pub struct Replies {
    pub bytes: Bytes,
    pub heat: Option<Box<(ShardId, Heat)>>,
}

pub enum Parcel {
    Batch(Batch),
    Bundle(Bundle),
}

/// What is open for one destination. Whatever becomes full is returned, and must be sent.
#[derive(Default)]
pub struct Gathering {
    batches: [[Batch; 2]; 2],
    bundle: Bundle,
}

impl Gathering {
    pub fn is_empty(&self) -> bool {
        self.bundle.calls.is_empty() && self.batches.as_flattened().iter().all(|batch| batch.count == 0)
    }

    pub fn add_entry(&mut self, call: u64, Encoded { class, bytes }: &Encoded) -> Option<Parcel> {
        let batch = &mut self.batches[usize::from(class.may_write)][usize::from(class.is_platforms)];
        if batch.count == 0 {
            batch.entries.reserve(8 * USUAL_ENTRY_BYTES);
        }
        (batch.class, batch.count) = (*class, batch.count + 1);
        batch.entries.put_u64_le(call);
        batch.entries.put_slice(bytes);
        (batch.count == MOST_ENTRIES).then(|| Parcel::Batch(mem::take(batch)))
    }

    pub fn add_replies(&mut self, call: u64, _: Proof, Replies { bytes, heat }: Replies) -> Option<Parcel> {
        let bundle = &mut self.bundle;
        if bundle.calls.is_empty() {
            bundle.calls.reserve(MOST_REPLIES);
            bundle.replies.reserve(4 * USUAL_ENTRY_BYTES);
        }
        bundle.calls.push((call, bytes.len() as u32));
        bundle.replies.put_slice(&bytes);
        bundle.heats.extend(heat.map(|it| *it));
        (bundle.calls.len() == MOST_REPLIES).then(|| Parcel::Bundle(mem::take(bundle)))
    }

    pub fn take(&mut self) -> impl Iterator<Item = Parcel> + use<> {
        let Self { batches, bundle } = mem::take(self);
        let batches = batches.into_iter().flatten().filter(|batch| batch.count > 0).map(Parcel::Batch);
        (!bundle.calls.is_empty()).then_some(Parcel::Bundle(bundle)).into_iter().chain(batches)
    }
}
