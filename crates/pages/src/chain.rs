//! Each manifest names the one before it, and enough earlier ones to find any moment in a few GETs.
//!
//! The chain is the only way into the past. A listing also shows the manifests of deposed owners, and abandoned ones
//! that landed late, which later snapshots do not descend from.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{PageError, changes::Stamp, manifest::SnapshotName, pack::Spot, snapshot::Snapshot};

/// A manifest names up to 16 ancestors at each of the strides 1, 16, 256 and so on. A day of one snapshot every 150 s
/// then adds 400 bytes to a takeover, and is three GETs deep.
const STRIDE_BITS: u32 = 4;

/// All that it takes to read a manifest's head, and to know that it is the right one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub name: SnapshotName,
    /// A name is not enough: once expiry has freed a key, an abandoned manifest can land in it.
    pub nonce: u64,
    pub head_bytes: u32,
    pub height: u64,
    pub stamp: Stamp,
    /// A manifest stores these after its other fields.
    #[serde(skip)]
    pub spot: Option<Spot>,
}

/// What the manifest after `previous` names, given what that one does. Oldest first.
pub fn ancestors(earlier: &[Link], previous: Link) -> Vec<Link> {
    // A link serves the longest stride that divides its height, until the chain completes the next longer one.
    let is_kept = |link: &Link| {
        let longer_stride = (link.height.trailing_zeros() / STRIDE_BITS + 1) * STRIDE_BITS;
        link.height.checked_shr(longer_stride) == previous.height.checked_shr(longer_stride)
    };
    earlier.iter().copied().filter(is_kept).chain([previous]).collect()
}

/// Where a moment lies in a chain.
pub struct Stretch {
    /// The last snapshot at or before it, unless it is before the first.
    pub base: Option<Link>,
    /// The one that follows, whose manifest ends with the changes between the two. `None` after the newest.
    pub next: Option<Arc<Snapshot>>,
}

impl Stretch {
    /// Reads nothing older than the stretch, so what has expired is never in the way.
    pub async fn find(newest: &Arc<Snapshot>, moment: Stamp) -> Result<Self, PageError> {
        if newest.era.stamp <= moment {
            return Ok(Self { base: Some(newest.link()), next: None });
        }
        let mut later = newest.clone();
        loop {
            let root = later.root().await?;
            match root.ancestors.iter().find(|link| link.stamp > moment) {
                Some(&link) => later = newest.ancestor(link).await?,
                None => return Ok(Self { base: root.ancestors.last().copied(), next: Some(later) }),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_of_thousands_of_ancestors_is_three_steps_away_and_each_names_few() {
        let name = SnapshotName { epoch: 0, count: 0 };
        let mut chain = vec![Vec::new()];
        for height in 0..4000 {
            let link = Link { name, nonce: 0, head_bytes: 0, height, stamp: height, spot: None };
            chain.push(ancestors(&chain[height as usize], link));
        }
        assert!(chain.iter().all(|named| named.len() <= 3 * 16));
        for wanted in 0..4000 {
            let closer =
                |at: &usize| Some(chain[*at].iter().find(|link| link.height >= wanted)?.height as usize);
            let path: Vec<_> = std::iter::successors(closer(&4000), closer).collect();
            assert!(path.len() <= 3 && path.last() == Some(&(wanted as usize)), "{path:?}");
        }
    }
}
