//! A term's objects in the bucket, and how any node seals and trims them.
//!
//! An object counts as soon as it is stored, even if earlier ones are missing, so one seal is not enough to
//! fence a sequencer. But a sequencer sends a position only when one of the [`WINDOW`] positions before it is
//! known to be stored, so that many seals in a row after the last object stop it for ever. The write-ahead
//! log counts its window from its first gap instead, because its batches do not repeat each other.
//!
//! Anything before a stored object may be deleted, because that object repeats it. A late PUT or a slow
//! sealer can fill a deleted key again, which is harmless. Only the last object and the seals after it mean
//! anything, and those are never deleted. Nor is the object before them, in case the bucket loses the last.
//!
//! The last object may still be the only one that lists some transaction. So nobody acts on a sealed term before its
//! *final copy* is stored. That has one key, so sealers agree even if the last object is lost between their listings.

use std::collections::{BTreeMap, BTreeSet};

use bucket::{
    Bucket, Created, Listed,
    envelope::{self, Corrupt},
};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};

use serde::{Deserialize, Serialize};

use super::set::TxnSet;
use crate::{
    keys,
    names::{IncarnationId, Position, Term, TxnId},
    signpost,
    stored::Stored,
};

/// How many positions a sequencer may have in flight. This is part of the stored format, because all nodes
/// must agree on it. With a gap of 3.5 ms, the quickest of 16 PUTs is stored in time, and each position costs a sealer one PUT.
pub(super) const WINDOW: u64 = 16;
/// A live sequencer moves on while we list, so each attempt to seal covers one more window, up to this
/// many.
const FURTHEST_REACH: u64 = 4;

/// What one object of a term holds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct List {
    pub txns: TxnSet,
    /// What the votes have said of each log, which covers every prepare of those transactions.
    pub logs: BTreeMap<IncarnationId, Stored>,
}

impl List {
    pub fn contains(&self, txn: TxnId) -> bool {
        self.txns.contains(txn)
    }

    pub fn says_of(&self, log: IncarnationId) -> Stored {
        self.logs.get(&log).copied().unwrap_or_default()
    }
}

/// A term that has been sealed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sealed {
    pub(super) term: Term,
    pub(crate) committed: List,
    /// The position after its last object.
    pub end: Position,
}

impl Sealed {
    pub fn decode(term: Term, body: &[u8]) -> Result<Self, Corrupt> {
        let key = keys::final_decision(term);
        let sealed: Self = envelope::unwrap(&key, body)?;
        (sealed.term == term).then_some(sealed).ok_or_else(|| Corrupt::new(&key, "it belongs at another key"))
    }

    /// Stores the final copy, or adopts the one that is there.
    async fn finalize(self, bucket: &Bucket) -> Result<Self, Corrupt> {
        match bucket.create(&keys::final_decision(self.term), envelope::wrap(&self)).await {
            Created::Ours => Ok(self),
            Created::Taken(body) => Self::decode(self.term, &body),
        }
    }

    /// An object that can be read where the seals were had been lost, and an operator has put it back.
    async fn unless_restored(self, bucket: &Bucket, last_listed: Option<Position>) -> Result<Self, Corrupt> {
        if let Some(last) =
            last_listed.filter(|last| (self.end.0..self.end.0.saturating_add(WINDOW)).contains(&last.0))
            && let Some(body) = bucket.get(&keys::decision(self.term, last)).await
            && let Some(committed) = decode(self.term, last, &body)?
        {
            return Ok(Self { committed, end: last.next(), ..self });
        }
        Ok(self)
    }

    /// Fails if the term is known to have stored more than we found. Only earlier objects are ever deleted.
    pub fn expect(&self, stored_below: Position) -> Result<(), Corrupt> {
        match stored_below > self.end {
            true => {
                Err(Corrupt::new(&keys::decision(self.term, Position(stored_below.0 - 1)), "it is missing"))
            }
            false => Ok(()),
        }
    }
}

pub(crate) fn encode(term: Term, position: Position, list: &List) -> Bytes {
    envelope::wrap(&Some((term, position, list)))
}

/// A seal is shorter than any other object, so a listing shows which is which.
pub(crate) fn encode_seal() -> Bytes {
    envelope::wrap(&None::<()>)
}

/// Returns what an object lists, or `None` if it is a seal.
pub(crate) fn decode(term: Term, position: Position, body: &[u8]) -> Result<Option<List>, Corrupt> {
    let key = keys::decision(term, position);
    match envelope::unwrap::<Option<(Term, Position, List)>>(&key, body)? {
        Some((its_term, at, listed)) if (its_term, at) == (term, position) => Ok(Some(listed)),
        None if body.len() == encode_seal().len() => Ok(None),
        _ => Err(Corrupt::new(&key, "it belongs at another key")),
    }
}

/// What a listing shows of one term.
#[derive(Default)]
struct Survey {
    occupied: Vec<Position>,
    last_object: Option<Position>,
    last_but_one: Option<Position>,
    /// What has the size of a seal and comes after that object, with its etag.
    seals: Vec<(Position, String)>,
    has_final_copy: bool,
}

fn is_list(object: &Listed) -> bool {
    object.size != encode_seal().len() as u64
}

fn survey(listed: Vec<Listed>) -> BTreeMap<Term, Survey> {
    let mut terms = BTreeMap::<_, Survey>::new();
    for object in listed {
        if let Some(term) = keys::parse_final_decision(&object.key) {
            terms.entry(term).or_default().has_final_copy = true;
        }
        let Some((term, position)) = keys::parse_decision(&object.key) else { continue };
        let survey = terms.entry(term).or_default();
        survey.occupied.push(position);
        if is_list(&object) {
            survey.last_but_one = survey.last_object.replace(position);
            survey.seals.clear();
        } else {
            survey.seals.push((position, object.etag));
        }
    }
    terms
}

/// Seals a term, unless it is sealed already, and returns all the transactions that it committed.
///
/// Only a listing can show that the term has ended. Our seals may have gone into positions that had been
/// trimmed, in which case there is a newer object beyond them. We have heard that it is `stored_below` some position.
/// If its sequencer `is_writing`, a window of its PUTs may land before our seals, so we reach further from the start.
pub(crate) async fn seal(
    bucket: &Bucket,
    term: Term,
    stored_below: Position,
    is_writing: bool,
) -> Result<Sealed, Corrupt> {
    let (folder, mut seen) = (keys::term(term), None);
    let (mut tries, mut read) = (u64::from(is_writing), None::<(Position, List)>);
    let (mut known_seals, mut suspect) = (BTreeSet::new(), None);
    loop {
        let listed = match seen {
            Some(seen) => signpost::list_from(bucket, &folder, seen, is_list).await,
            None => signpost::list_end(bucket, &folder, stored_below.0.saturating_sub(1), is_list).await,
        };
        let Survey { occupied, last_object, seals: found, has_final_copy, .. } =
            survey(listed).remove(&term).unwrap_or_default();
        seen = Some(last_object.unwrap_or_default().0);
        let first = last_object.map_or(0, |last| last.0 + 1);
        if has_final_copy && let Some(body) = bucket.get(&keys::final_decision(term)).await {
            return Sealed::decode(term, &body)?.unless_restored(bucket, last_object).await;
        }
        // Whoever made a seal this far on had seen a later object. One listing can miss that, if it was stored meanwhile.
        if found.last().is_some_and(|(seal, _)| seal.0 >= first + WINDOW * FURTHEST_REACH) {
            if suspect.replace(first) == Some(first) {
                return Err(Corrupt::new(&keys::term(term), "its last object is missing"));
            }
            continue;
        }
        let free =
            |count| (first..first + count).map(Position).filter(|it| occupied.binary_search(it).is_err());
        let has_ended = free(WINDOW).next().is_none();
        tries = FURTHEST_REACH.min(tries + 1);

        let seals = free(if has_ended { 0 } else { WINDOW * tries });
        let seals = Vec::from_iter(seals);
        let others = found.into_iter().filter(|(position, _)| known_seals.insert(*position));
        let checking = check_seals(bucket, term, others.collect());
        known_seals.extend(&seals);
        let seals = seals.into_iter().map(async |position| {
            bucket.create_unchecked(&keys::decision(term, position), encode_seal()).await
        });
        // We read the last object while sealing, because it will probably still be the last afterwards.
        let unread = last_object.filter(|&last| read.as_ref().is_none_or(|(position, _)| *position != last));
        let reading = async { Some((unread?, bucket.get(&keys::decision(term, unread?)).await?)) };
        let (_, checked, body) = tokio::join!(biased; join_all(seals), checking, reading);
        checked?;
        if let Some((position, body)) = body {
            read = decode(term, position, &body)?.map(|list| (position, list));
        }
        let sealed = |committed| Sealed { term, committed, end: Position(first) }.finalize(bucket);
        if has_ended {
            match read.take_if(|(position, _)| Some(*position) == last_object) {
                Some((_, listed)) => return sealed(listed).await,
                None if last_object.is_none() => return sealed(List::default()).await,
                None => {}
            }
        }
    }
}

/// A decision that has been cut short can have the size of a seal. Objects with one etag need only one read.
async fn check_seals(bucket: &Bucket, term: Term, mut seals: Vec<(Position, String)>) -> Result<(), Corrupt> {
    seals.dedup_by(|(_, etag), (_, earlier)| etag == earlier && !etag.is_empty());
    let check = async |(position, _)| match bucket.get(&keys::decision(term, position)).await {
        Some(body) => decode(term, position, &body).map(drop),
        None => Ok(()),
    };
    try_join_all(seals.into_iter().map(check)).await.map(drop)
}

/// Deletes what comes before the last two objects of each term under `prefix`, and `after` some key. Returns where the last of them then begins.
pub(crate) async fn trim(bucket: &Bucket, prefix: &str, after: Option<&str>) -> Option<Position> {
    let (mut garbage, mut oldest_kept) = (Vec::new(), None);
    for (term, Survey { occupied, last_object, last_but_one, .. }) in survey(bucket.list(prefix, after).await)
    {
        oldest_kept = last_but_one.or(last_object);
        let is_garbage = |&position: &Position| oldest_kept.is_some_and(|kept| position < kept);
        garbage
            .extend(occupied.into_iter().filter(is_garbage).map(|position| keys::decision(term, position)));
    }
    bucket.delete(garbage).await;
    oldest_kept
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use host::Host;
    use stores::{Latency, MemoryStore};

    use super::*;

    const TERM: Term = Term { sequencer: IncarnationId(1), number: 0 };

    async fn seal_among(objects: impl IntoIterator<Item = (u64, Bytes)>) -> Result<(), String> {
        let store = MemoryStore::new(Host::real(), Latency::NONE);
        store
            .objects()
            .extend(objects.into_iter().map(|(at, body)| (keys::decision(TERM, Position(at)), body)));
        seal(&Bucket::new(Host::real(), Arc::new(store)), TERM, Position(0), false)
            .await
            .map(drop)
            .map_err(|corrupt| corrupt.key)
    }

    #[tokio::test]
    async fn a_decision_that_is_cut_to_the_size_of_a_seal_is_not_taken_for_one() {
        let cut = encode(TERM, Position(3), &List::default()).slice(..encode_seal().len());
        let among_seals = [(2, encode_seal()), (3, cut), (4, encode_seal())];
        assert_eq!(seal_among(among_seals).await, Err(keys::decision(TERM, Position(3))));
    }

    #[tokio::test]
    async fn seals_beyond_any_sealers_reach_show_that_the_last_object_is_lost() {
        let furthest = WINDOW * FURTHEST_REACH - 1;
        assert_eq!(seal_among([(furthest, encode_seal())]).await, Ok(()));
        assert_eq!(seal_among([(furthest + 1, encode_seal())]).await, Err(keys::term(TERM)));
    }
}
