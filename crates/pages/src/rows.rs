//! The rows that a transaction changed, which go before its delta wherever that is kept.
//!
//! ```text
//! logged = mark: u32, transaction: u64, identity: u64, length: u32, the rows or where they are staged, the delta
//! ```
//!
//! So they commit, abort, survive a takeover and expire with the delta, and the change feed is a way of reading a shard's
//! [`Past`]. Here they are only bytes.

use bucket::envelope;
use bytes::{Buf, BufMut, Bytes};

use crate::{
    Outline, PageError, PageStore, Past,
    changes::{Extract, Stamp},
    fork,
    staging::{self, Rest},
    store::Urgency,
};

/// Where an ordinary delta has the length of the file, which is never either of these.
const INLINE: u32 = u32::MAX - 2;
const STAGED: u32 = u32::MAX - 3;
const TRANSACTION: std::ops::Range<usize> = 4..12;
const HEADER_BYTES: usize = 24;

/// Rows that have yet to be logged.
#[derive(Clone)]
pub(crate) struct Attached {
    pub transaction: u64,
    pub identity: u64,
    pub pieces: Vec<Bytes>,
    pub is_staged: bool,
}

impl Attached {
    /// Those that a change was logged with.
    pub fn of(logged: &Bytes) -> Option<Self> {
        let mut rows = Some(logged.slice(..length(logged))).filter(|rows| !rows.is_empty())?;
        let (is_staged, transaction, identity) =
            (rows.get_u32_le() == STAGED, rows.get_u64_le(), rows.get_u64_le());
        Some(Self { transaction, identity, pieces: vec![rows.slice(size_of::<u32>()..)], is_staged })
    }

    pub fn len(&self) -> usize {
        HEADER_BYTES + self.pieces.iter().map(Bytes::len).sum::<usize>()
    }

    pub fn before(&self, delta: &[u8]) -> Bytes {
        let mut logged = Vec::with_capacity(self.len() + delta.len());
        logged.put_u32_le(if self.is_staged { STAGED } else { INLINE });
        logged.put_u64_le(self.transaction);
        logged.put_u64_le(self.identity);
        logged.put_u32_le((self.len() - HEADER_BYTES).try_into().expect("many rows are staged"));
        self.pieces.iter().for_each(|piece| logged.put_slice(piece));
        logged.put_slice(delta);
        logged.into()
    }
}

/// The rows of a change that has settled. One that has none is listed only for its [`Outline`].
#[derive(Clone)]
pub struct Rows {
    pub stamp: Stamp,
    /// The same in each shard of a transaction across several, and otherwise zero. Without rows it is [unknown](Self::UNNUMBERED).
    pub transaction: u64,
    /// That of the [image](crate::Image::identity).
    pub identity: u64,
    body: Bytes,
    is_staged: bool,
    /// Whether it was logged with rows, even if with none.
    pub is_captured: bool,
    /// Or else the entry, whose delta is staged too far away to tell.
    outline: Result<Outline, Box<Bytes>>,
}

impl Rows {
    /// Stands for the transaction of a change that was logged without rows. It comes last among those of its stamp, which
    /// keep the positions that the last release gave them.
    pub const UNNUMBERED: u64 = u64::MAX;
}

impl Extract for Rows {
    fn of(_: Stamp, stamp: Stamp, logged: &[u8], keep: impl FnOnce(&[u8]) -> Bytes) -> Option<Self> {
        let (mut rows, delta) = logged.split_at(length(logged));
        let outline = match staging::rest_of(delta).filter(|_| fork::split(delta).0.is_empty()) {
            None => Ok(Outline::of(delta)),
            Some(Rest::Inline(rest)) => Ok(Outline::of(&rest)),
            Some(Rest::Stored(..)) => Err(Bytes::copy_from_slice(delta).into()),
        };
        let (transaction, is_captured) = (Self::UNNUMBERED, !rows.is_empty());
        let bare = Self {
            stamp,
            transaction,
            identity: 0,
            body: Bytes::new(),
            is_staged: false,
            is_captured,
            outline,
        };
        if !is_captured {
            return (bare.outline != Ok(Outline::Keeps)).then_some(bare);
        }
        let (is_staged, transaction, identity) =
            (rows.get_u32_le() == STAGED, rows.get_u64_le(), rows.get_u64_le());
        Some(Self { transaction, identity, body: keep(&rows[size_of::<u32>()..]), is_staged, ..bare })
    }

    fn stamp(&self) -> Stamp {
        self.stamp
    }

    fn size_in_bytes(&self) -> usize {
        match self.is_staged.then(|| envelope::unwrap("", &self.body)) {
            Some(Ok(Rest::Stored(length, _))) => length,
            _ => self.body.len(),
        }
    }

    fn withheld(&self) -> Self {
        Self { body: Bytes::new(), is_staged: false, outline: Ok(Outline::Keeps), ..*self }
    }
}

/// How much of a logged delta its rows take.
pub(crate) fn length(logged: &[u8]) -> usize {
    let Some(mut header) = logged.get(..HEADER_BYTES) else { return 0 };
    let (mark, _, length) =
        (header.get_u32_le(), header.get_u128(), HEADER_BYTES + header.get_u32_le() as usize);
    if [INLINE, STAGED].contains(&mark) && length <= logged.len() { length } else { 0 }
}

pub fn without_rows(logged: Bytes) -> Bytes {
    logged.slice(length(&logged)..)
}

/// For a change that was staged before its [transaction](Rows::transaction) had a number.
pub fn in_transaction(logged: &Bytes, transaction: u64) -> Bytes {
    match length(logged) {
        0 => logged.clone(),
        _ => [&logged[..TRANSACTION.start], &transaction.to_le_bytes(), &logged[TRANSACTION.end..]]
            .concat()
            .into(),
    }
}

impl Past {
    /// For the change of this stamp, which [may replace](Outline::MayReplace) its file.
    pub async fn outline_of_replacement(&self, stamp: Stamp) -> Result<Outline, PageError> {
        let before = self.image_at(stamp - 1).await?.identity();
        Ok(if self.image_at(stamp).await?.identity() == before { Outline::Redefines } else { Outline::Drops })
    }
}

impl PageStore {
    /// For a change to the shard under `prefix`.
    pub async fn fetch_rows(
        &self,
        prefix: impl Fn() -> String,
        rows: Rows,
    ) -> Result<(Bytes, Outline), PageError> {
        let fetch = async |rest| Box::pin(self.fetch_rest(&prefix(), rest, Urgency::Bulk)).await;
        let outline = match rows.outline {
            Ok(outline) => outline,
            Err(logged) => {
                Outline::of(&fetch(staging::rest_of(&logged).expect("it has been read before")).await?)
            }
        };
        let body =
            if rows.is_staged { fetch(envelope::unwrap(&prefix(), &rows.body)?).await? } else { rows.body };
        Ok((body, outline))
    }
}
