//! A shard's changes on their way to another bucket, where the same history is built from them.
//!
//! Most go as they were logged. But a [staged](crate::staging) change names objects of this bucket, and a [fork](crate::fork)
//! names its template's snapshot. So the first is fetched and goes whole, and the second goes as its pages, in *pieces* that each
//! make the file longer.

use std::{ops::Range, sync::Arc};

use bucket::envelope;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Image, PageError, PageStore,
    changes::{Extract, Stamp},
    fork,
    image::{Generation, Version},
    rows::{self, Attached},
    spare, staging,
    store::Urgency,
};

/// A change that has settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Logged {
    /// That of the change before it, or zero.
    pub previous: Stamp,
    pub stamp: Stamp,
    pub bytes: Bytes,
}

impl Logged {
    /// What a [gap](Extract::gap) follows. Its bytes say why there is one.
    const UNKNOWN: Stamp = Stamp::MAX;
    const FIRST_FORMAT_WITH_GAPS: u8 = 15;

    pub fn is_gap(&self) -> bool {
        self.previous == Self::UNKNOWN
    }

    /// Whether its bytes mean the same in any bucket.
    pub fn stands_alone(&self) -> bool {
        let delta = &self.bytes[rows::length(&self.bytes)..];
        !staging::is_staged(delta) && fork::split(delta).0.is_empty()
    }
}

impl Extract for Logged {
    fn of(previous: Stamp, stamp: Stamp, logged: &[u8], keep: impl FnOnce(&[u8]) -> Bytes) -> Option<Self> {
        Some(Self { previous, stamp, bytes: keep(logged) })
    }

    fn stamp(&self) -> Stamp {
        self.stamp
    }

    fn size_in_bytes(&self) -> usize {
        staging::unstaged_bytes(&self.bytes)
    }

    fn withheld(&self) -> Self {
        Self { bytes: Bytes::new(), ..*self }
    }

    fn gap(stamp: Stamp, why: &str) -> Option<Self> {
        let gap = Self { previous: Self::UNKNOWN, stamp, bytes: why.to_owned().into() };
        (bucket::format::active() >= Self::FIRST_FORMAT_WITH_GAPS).then_some(gap)
    }
}

/// A change that names nothing in the bucket any more.
pub enum Detached {
    Whole(Bytes),
    Fork(Pieces),
}

pub struct Pieces {
    image: Image,
    rows: Option<Attached>,
    /// It has the file's header until the last piece.
    meanwhile: Image,
}

impl PageStore {
    /// For a change to the shard under `prefix`.
    pub async fn detach(self: &Arc<Self>, prefix: &str, logged: Bytes) -> Result<Detached, PageError> {
        let mut rows = Attached::of(&logged);
        if let Some(rows) = rows.as_mut().filter(|rows| rows.is_staged) {
            let rest = envelope::unwrap(prefix, &rows.pieces[0])?;
            (rows.pieces, rows.is_staged) =
                (vec![self.fetch_rest(prefix, rest, Urgency::Bulk).await?], false);
        }
        let delta = self.unstage_for(prefix, logged, Urgency::Bulk).await?;
        if fork::split(&delta).0.is_empty() {
            return Ok(Detached::Whole(with_rows(rows.as_ref(), delta)));
        }
        let mut image = Image::empty();
        self.apply(prefix, &mut image, &delta)?;
        Ok(Detached::Fork(Pieces { meanwhile: image.clone(), image, rows }))
    }
}

fn with_rows(rows: Option<&Attached>, delta: Bytes) -> Bytes {
    match rows {
        Some(rows) => rows.before(&delta),
        None => delta,
    }
}

impl Pieces {
    /// Of any image. Until the last piece, the file has this `identity` and is not shared.
    pub fn of(image: Image, identity: u64) -> Self {
        Self { meanwhile: image.with_sharing(false).with_identity(identity), image, rows: None }
    }

    /// The length of the file before and after each, if each adds about `pages`.
    pub fn lengths(&self, pages: u32) -> Vec<Range<u32>> {
        let Version { page_count, header, .. } = &*self.image.0;
        // The header is in the first piece, so the spare pages that it names must be too.
        let first = pages.max(spare::pages(header).end).min(*page_count);
        let next = |last: &Range<u32>| {
            (last.end < *page_count).then(|| last.end..last.end.saturating_add(pages).min(*page_count))
        };
        std::iter::successors(Some(0..first), next).collect()
    }

    pub async fn read(&self, Range { start, end }: Range<u32>) -> Result<Bytes, PageError> {
        if self.image.is_empty() {
            return Ok(Bytes::new());
        }
        let Version { page_count, header, .. } = *self.image.0;
        let numbers = Vec::from_iter((start + 1..=end).filter(|it| !spare::pages(&header).contains(it)));
        let mut before = Version::empty(Generation::next());
        if start > 0 {
            (before.page_count, before.header) = (start, self.meanwhile.0.header);
        }
        let header = if end == page_count { header } else { self.meanwhile.0.header };
        let mut after = Version { page_count: end, header, ..before.successor() };
        for (&number, page) in numbers.iter().zip(self.image.read(&numbers).await?) {
            after.write(number, page);
        }
        let delta = Image::from(after).delta_from(&before.into());
        Ok(with_rows(self.rows.as_ref().filter(|_| end == page_count), delta))
    }
}
