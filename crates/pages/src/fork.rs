//! A fork: a database that begins as another one's image, and shares its pages.
//!
//! The fork's first delta names the other's snapshot, and holds the changes since. So its size does not depend on
//! the database's. The image that it gives stands on that snapshot, and the fork's own snapshots go on naming its
//! objects until their pages have been rewritten. Those are *borrowed*: their maker deletes them, and never the fork.
//! A [pin](crate::pin) makes it wait.
//!
//! ```text
//! first delta = mark: u32, length: u32, origin, delta from the origin's snapshot
//! ```
//!
//! The index names objects by number, and rewriting it would take time in proportion to the database. So a fork keeps
//! the numbers, and goes on counting from there. A number then says whose an object is.

use std::sync::Arc;

use bucket::envelope::{self, Corrupt};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::{
    Image, PageError, PageStore,
    dirty::Content,
    image::{Generation, Version},
    manifest::{Era, ObjectNumber, Root, SnapshotName},
    pack::Spot,
    page::{PAGE_SIZE, PageNumber},
    pin::{Pin, Pinned},
    snapshot::Snapshot,
    spare,
};

/// Where an ordinary delta has the length of the file, which is never this.
const MARK: [u8; 4] = (u32::MAX - 1).to_le_bytes();
/// The mark and the length.
const PREFIX_BYTES: usize = 8;

/// Whose the objects are that a fork began with. There are several makers in a fork of a fork.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lenders(Vec<Lender>);

/// The maker of the objects up to this number, after those of the lender before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Lender {
    through: ObjectNumber,
    prefix: Box<str>,
}

impl Lenders {
    /// The prefix of the shard that made this object, unless that is the fork itself.
    pub fn of(&self, number: ObjectNumber) -> Option<&str> {
        self.0.iter().find(|lender| number <= lender.through).map(|lender| &*lender.prefix)
    }

    /// Those of a fork of `snapshot`. Any whose objects it has ceased to need is left out, or the list would only grow.
    fn after(snapshot: &Snapshot, root: &Root) -> Self {
        let (mut lenders, mut first) = (root.lenders.0.clone(), 0);
        lenders.retain(|lender| {
            let numbers = std::mem::replace(&mut first, lender.through.saturating_add(1))..=lender.through;
            root.needs().any(|object| numbers.contains(&object.number))
        });
        lenders
            .push(Lender { through: snapshot.number, prefix: snapshot.shelf.maker(snapshot.number).into() });
        Self(lenders)
    }
}

/// The snapshot that a fork starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Origin {
    name: SnapshotName,
    nonce: u64,
    number: ObjectNumber,
    bytes: u32,
    page_count: u32,
    header: Bytes,
    lenders: Lenders,
    pin: Option<Pin>,
    spot: Option<Spot>,
}

/// An image in a form that can go to another shard, on another node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fork {
    /// With what must be pinned for it to last. `None` if the delta holds every page.
    origin: Option<(Origin, Pinned)>,
    delta: Bytes,
}

impl Fork {
    pub fn needs(&self) -> Option<&Pinned> {
        self.origin.as_ref().map(|(_, pinned)| pinned)
    }

    pub fn size_in_bytes(&self) -> usize {
        self.delta.len()
    }

    /// What [turns](PageStore::apply) an empty image into this one, for a shard that holds `pin`.
    pub fn into_delta(self, pin: Option<Pin>) -> Bytes {
        let Some((mut origin, _)) = self.origin else { return self.delta };
        origin.pin = pin;
        let origin = envelope::wrap(&origin);
        [&MARK[..], &(origin.len() as u32).to_le_bytes(), &origin, &self.delta].concat().into()
    }
}

/// Splits a delta into what names its origin, which is nothing unless it begins a fork, and the rest.
pub(crate) fn split(delta: &[u8]) -> (&[u8], &[u8]) {
    let length = delta.strip_prefix(&MARK).and_then(|mut rest| rest.try_get_u32_le().ok());
    length.and_then(|length| delta.split_at_checked(PREFIX_BYTES + length as usize)).unwrap_or((&[], delta))
}

impl Image {
    /// Takes time in proportion to the changes since its snapshot.
    pub async fn fork(&self) -> Result<Fork, PageError> {
        let whole = async || Ok(Fork { origin: None, delta: self.whole().await? });
        let Some(base) = self.0.base.clone() else { return whole().await };
        let root = base.root().await?;
        // Such a database is hardly larger than a pin's requests, and is better off owing nothing.
        if root.objects.is_empty() || self.is_empty() {
            return whole().await;
        }
        let Snapshot { name, nonce, number, bytes, page_count, spot, .. } = *base;
        let (header, lenders) = (Bytes::copy_from_slice(&base.header), Lenders::after(&base, &root));
        let origin = Origin { name, nonce, number, bytes, page_count, header, lenders, pin: None, spot };
        let (image, bare) = (self.without_long_patches().await?, base.image());
        let delta = base.shelf.store.compute(self.dirty_bytes(), move || image.delta_from(&bare)).await;
        Ok(Fork { origin: Some((origin, Pinned::of(&base))), delta })
    }

    /// The delta that makes its content from an empty image.
    pub async fn whole(&self) -> Result<Bytes, PageError> {
        Ok(self.in_memory().await?.delta_from(&Image::empty()))
    }

    /// What a fork of this image would have to pin, if it is large enough to need that.
    pub fn pinned(&self) -> Option<Pinned> {
        self.0.base.as_deref().map(Pinned::of)
    }

    /// The same content, in which a page is whole if its patches come to more than a page.
    async fn without_long_patches(&self) -> Result<Image, PageError> {
        let since = self.0.base().generation;
        let is_long = |content: &Content| matches!(content, Content::Patched(it) if it.joined(since).0.len() > PAGE_SIZE);
        let changed = self.0.changed_since(since);
        let numbers = Vec::from_iter(changed.iter().filter(|it| is_long(it.1)).map(|it| it.0));
        self.written_to(self.0.successor(), &numbers).await
    }

    async fn written_to(&self, mut version: Version, numbers: &[PageNumber]) -> Result<Image, PageError> {
        for (&number, page) in numbers.iter().zip(self.read(numbers).await?) {
            version.write(number, page);
        }
        Ok(version.into())
    }

    /// The same content, standing on no snapshot.
    async fn in_memory(&self) -> Result<Image, PageError> {
        let Version { page_count, header, .. } = *self.0;
        let numbers = Vec::from_iter((1..=page_count).filter(|it| !spare::pages(&header).contains(it)));
        self.written_to(Version { page_count, header, ..Version::empty(Generation::next()) }, &numbers).await
    }
}

impl PageStore {
    /// Replays a delta of the shard under `prefix`, as [`Image::apply`] does. This one may begin a fork.
    pub fn apply(self: &Arc<Self>, prefix: &str, image: &mut Image, delta: &[u8]) -> Result<(), Corrupt> {
        let (origin, delta) = split(delta);
        let Some(origin) = origin.get(PREFIX_BYTES..) else { return image.apply(delta) };
        let Origin { name, nonce, number, bytes, page_count, header, lenders, pin, spot } =
            envelope::unwrap(prefix, origin)?;
        let is_sound = image.is_empty() && lenders.of(number).is_some() && number < u64::MAX / 2;
        let header = header[..].try_into().ok().filter(|_| is_sound);
        let header = header.ok_or_else(|| Corrupt::new(prefix, "a fork's first delta is malformed"))?;
        let snapshot = Snapshot {
            // An earlier database of this name has used the same numbers, and its pages may still be cached.
            shelf: self.shelf(prefix, lenders),
            name,
            nonce,
            number,
            bytes,
            spot,
            is_unpacked: Default::default(),
            era: Era::default(),
            page_count,
            header,
            spare: spare::pages(&header),
            generation: Generation::next(),
            superseded: Default::default(),
            held_by: pin.map(Box::new),
        };
        let mut forked = Arc::new(snapshot).image();
        forked.apply(delta)?;
        *image = forked;
        Ok(())
    }
}
