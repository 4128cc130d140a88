//! Reading all of an image, for the tools that run beside a cluster.

use std::io;

use bucket::envelope::{self, Corrupt};
use bytes::Bytes;
use futures::{StreamExt, stream};
use host::Map;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{
    Image, PageError, Past, Replay, Stamp, frame,
    manifest::{self, Manifest, Place, Root, Section, SnapshotName, Tail},
    members_in,
    pack::Address,
    page::{HEADER_SIZE, PageNumber},
    pin_of_receipt,
    snapshot::Snapshot,
};

const BATCH_PAGES: u32 = 2048;
const PARALLEL_BATCHES: usize = 8;

fn batches(page_count: u32) -> impl Iterator<Item = Vec<PageNumber>> {
    let batch = move |first: u32| (first..=page_count).take(BATCH_PAGES as usize).collect();
    (1..=page_count).step_by(BATCH_PAGES as usize).map(batch)
}

/// Checks a whole manifest, section, page object or pack by itself. `Ok(false)` if the key is not of one.
pub fn check_object(key: &str, body: &Bytes) -> Result<bool, Corrupt> {
    let Some(members) = members_in(key, body) else { return check_alone(key, body) };
    for (member, body) in members? {
        check_alone(&member, &body).map_err(|error| Corrupt::new(key, format!("in it, {error}")))?;
    }
    Ok(true)
}

fn check_alone(key: &str, body: &Bytes) -> Result<bool, Corrupt> {
    if key.split('/').nth(1) == Some("history") && SnapshotName::from_key(key).is_some() {
        return check_manifest(key, body).map(|()| true);
    }
    if key.split('/').nth(1) == Some("pins") || pin_of_receipt(key).is_some() {
        return Ok(true);
    }
    let name = key.rsplit('/').next().filter(|_| key.split('/').nth(1) == Some("pages"));
    let Some([.., nonce]) = name.and_then(manifest::parse_object) else { return Ok(false) };
    if !envelope::unwrap::<Section>(key, body).is_ok_and(|section| section.nonce == nonce) {
        let pages = frame::unpack(nonce, 0, body).map_err(|problem| Corrupt::new(key, problem))?;
        if pages.is_empty() {
            return Err(Corrupt::new(key, "it is empty"));
        }
    }
    Ok(true)
}

fn check_manifest(key: &str, body: &[u8]) -> Result<(), Corrupt> {
    let (head, tail) = body.split_at(manifest::head_bytes(body).unwrap_or_default().min(body.len()));
    let Manifest { nonce, era, .. } = Manifest::decode(key, head)?;
    match tail.len() as u64 {
        length if length != era.tail_bytes => Err(Corrupt::new(key, "its changes have the wrong length")),
        0 => Ok(()),
        _ => Tail::decode(key, nonce, tail).map(drop),
    }
}

impl Past {
    /// Checks that every moment from `horizon` to the newest snapshot can be read: each manifest is the one that the next
    /// names, its changes lead from that one to it, and every object `is_stored`. Reads only staged page objects.
    pub async fn audit(&self, horizon: Stamp, is_stored: impl Fn(&str) -> bool) -> Result<(), PageError> {
        let Some(mut later) = self.newest.clone() else { return Ok(()) };
        loop {
            let root = later.root().await?;
            root.needs().try_for_each(|object| later.shelf.address_of(object).expect(&is_stored))?;
            if later.era.stamp <= horizon || (later.era.height, later.era.tail_bytes) == (0, 0) {
                // A first snapshot that no changes lead to is a backup's, which has no past.
                return Ok(());
            }
            let earlier = later.ancestor_if_any(root.ancestors.last().copied()).await?;
            let base = earlier.as_ref().map_or_else(Image::empty, Snapshot::image);
            let replayed =
                Replay { shelf: self.shelf.clone(), base, changes: later.changes().await? }.run().await?;
            if (replayed.page_count(), replayed.header()) != (later.page_count, later.image().header()) {
                return Err(later.corrupt("its changes do not lead to it".into()));
            }
            // The moments of a fork before its own first snapshot stand on its origin, which a replay only names.
            if let Some(origin) = replayed.0.base.as_ref().filter(|base| base.held_by.is_some()) {
                replayed.audit().await?;
                origin.needs(&*origin.root().await?).try_for_each(|it| it.expect(&is_stored))?;
            }
            let Some(earlier) = earlier else { return Ok(()) };
            later = earlier;
        }
    }
}

impl Image {
    /// Writes the image as a plain SQLite file, in bounded memory, checking every byte that it
    /// reads. If a page cannot be read, the error wraps a [`PageError`].
    pub async fn export(&self, out: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        // To SQLite, a page that is neither in use nor on the free list is a sign of corruption.
        let mut version = self.0.successor();
        while version.free_spare_page() {}
        let image = Image::from(version);
        let mut header = image.header();
        let read = move |numbers: Vec<PageNumber>| {
            let image = image.clone();
            async move { image.read(&numbers).await }
        };
        let mut batches = stream::iter(batches(self.page_count())).map(read).buffered(PARALLEL_BATCHES);
        while let Some(pages) = batches.next().await {
            let mut bytes =
                pages.map_err(io::Error::other)?.iter().map(|page| &page[..]).collect::<Vec<_>>().concat();
            if let Some(header) = header.take() {
                bytes[..HEADER_SIZE].copy_from_slice(&header);
                // SQLite's file format asks for zeros here.
                bytes[crate::image::IDENTITY].fill(0);
                bytes[crate::spare::BOUNDS].fill(0);
                bytes[crate::purge::DELETION_MARK].fill(0);
            }
            out.write_all(&bytes).await?;
        }
        out.flush().await
    }

    /// Checks that the snapshot under this image has a place for every page, and counts each
    /// object's live pages rightly. Returns the keys that it needs. Reads no page object.
    pub async fn audit(&self) -> Result<Vec<String>, PageError> {
        let Some(snapshot) = &self.0.base else { return Ok(Vec::new()) };
        let (root, mut live) = (snapshot.root().await?, Map::default());
        for mut numbers in batches(snapshot.page_count) {
            numbers.retain(|&number| snapshot.holds(number));
            for place in snapshot.places(&root, &numbers).await? {
                if let Place::Frame(object, _) = place {
                    *live.entry(object).or_insert(0) += 1;
                }
            }
        }
        if live != root.objects.iter().map(|object| (object.number, object.live)).collect() {
            return Err(snapshot.corrupt("its index and its counts of live pages disagree".into()));
        }
        // Without its pin, the lender would delete them.
        if let Some(key) =
            snapshot.held_by.as_deref().or(root.pin.as_ref()).map(|pin| pin.key(&snapshot.shelf.prefix))
        {
            snapshot.shelf.store.bucket.get(&key).await.ok_or(PageError::Missing(key))?;
        }
        Ok(snapshot.needs(&root).map(|it| it.key).collect())
    }
}

impl Snapshot {
    fn needs(&self, root: &Root) -> impl Iterator<Item = Address> {
        root.needs().map(|object| self.shelf.address_of(object)).chain([self.address()])
    }
}
