//! Which objects a snapshot rewrites, and which parts of its index.
//!
//! Compaction happens only inside a snapshot and in proportion to it, so an idle shard does none
//! and a busy one pays as it goes.

use crate::{
    Tuning,
    index::Extent,
    manifest::{Object, Root},
};

/// Dead pages are allowed up to this many tenths of the live ones. Superseded objects wait for
/// collection on top of that, which keeps the bucket under twice the data.
const DEAD_TENTHS: u64 = 6;
/// Past the limit above, some object is under 1/1.6 live, so freeing a page never takes writing
/// more than two. Twice that lets a backlog drain.
const REWRITES_PER_CHANGE: u64 = 4;

/// How many dead pages are over the limit.
pub fn excess(root: &Root, page_count: u32) -> u64 {
    let dead: u64 = root.objects.iter().map(|object| u64::from(object.pages - object.live)).sum();
    dead.saturating_sub(u64::from(page_count) * DEAD_TENTHS / 10)
}

/// The objects whose live pages should join the `changed` ones that are being uploaded.
pub fn victims(root: &Root, page_count: u32, changed: usize, tuning: &Tuning) -> Vec<Object> {
    let mut others = root.objects.clone();
    // Emptiest last.
    others.sort_by_key(|object| u64::MAX - (u64::from(object.live) << 20) / u64::from(object.pages.max(1)));
    let (mut victims, mut excess, mut moved) = (Vec::new(), excess(root, page_count), 0);
    while excess > 0 && moved <= changed as u64 * REWRITES_PER_CHANGE {
        let victim = others.pop().expect("dead pages are in some object");
        excess = excess.saturating_sub((victim.pages - victim.live).into());
        moved += u64::from(victim.live);
        victims.push(victim);
    }

    // A small object is merged into a new one at least its size, so a page moves only a few times.
    others.retain(|object| (object.bytes as usize) < tuning.object_bytes / 4);
    others.sort_by_key(|object| u32::MAX - object.live);
    // Merging the objects of a load would send it all a second time, so the largest of those are spared. The same goes for a
    // shard beyond memory, whose frequent snapshots are all of a fair size.
    let (mut staged, mut fair) = (0..tuning.staged_objects, 0..tuning.fair_objects);
    others.retain(|object| match object.was_staged() {
        true => staged.next().is_none(),
        false => (object.bytes as usize) < tuning.object_bytes / 32 || fair.next().is_none(),
    });
    if others.len() >= tuning.small_objects {
        let mut merged = moved + changed as u64;
        while let Some(&small) = others.last()
            && (others.len() >= tuning.small_objects || u64::from(small.live) <= merged)
        {
            merged += u64::from(small.live);
            victims.extend(others.pop());
        }
    }
    victims
}

/// Splits the recent extents into those that stay in the manifest and, by section, those that go.
/// The fullest sections go, since rewriting one costs the same however little it gains.
pub fn overflow(root: &Root, page_count: u32, tuning: &Tuning) -> (Vec<Extent>, Vec<Vec<Extent>>) {
    let limit = tuning.recent_extents.max(page_count as usize / 256);
    // While the interior pages are few they all stay, so that a lookup needs a section only for its leaf.
    let (mut pinned, mut others): (Vec<Extent>, Vec<_>) =
        root.recent.extents().iter().partition(|it| it.is_interior);
    if pinned.len() > tuning.recent_extents {
        (pinned, others) = (Vec::new(), root.recent.extents().to_vec());
    }
    let same_section =
        |one: &Extent, other: &Extent| root.section_of(one.first) == root.section_of(other.first);
    let mut staying: Vec<_> = others.chunk_by(same_section).collect();
    staying.sort_by_key(|extents| extents.len());
    let (mut going, mut count) = (Vec::new(), others.len());
    while count > limit {
        let extents = staying.pop().expect("extents are in some section");
        count -= extents.len();
        going.push(extents.to_vec());
    }
    ([staying.concat(), pinned].concat(), going)
}
