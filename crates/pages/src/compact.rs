//! Which objects a snapshot rewrites, and which parts of its index.
//!
//! Compaction happens only inside a snapshot and in proportion to it, so an idle shard does none
//! and a busy one pays as it goes.

use crate::{
    Tuning,
    index::Extent,
    manifest::{Object, ObjectNumber, Root},
    page::PAGE_SIZE,
};

/// Dead pages are allowed up to this many tenths of the live ones. Superseded objects wait for
/// collection on top of that, which keeps the bucket under twice the data.
const DEAD_TENTHS: u64 = 6;
/// The same where compression saves a quarter or more, which pays for the difference.
const DEAD_TENTHS_IF_COMPRESSED: u64 = 8;
/// Past the limit above, some object is under 1/1.6 live, so freeing a page need never take writing
/// more than two. Twice that is the most that it may take, and lets a backlog drain.
const REWRITES_PER_CHANGE: u64 = 4;

/// How many dead pages are over the limit.
pub fn excess(root: &Root, page_count: u32) -> u64 {
    let total = |of: fn(&Object) -> u32| root.objects.iter().map(of).map(u64::from).sum::<u64>();
    let is_compressed = total(|it| it.bytes) <= total(|it| it.pages) * PAGE_SIZE as u64 / 4 * 3;
    let tenths = if is_compressed { DEAD_TENTHS_IF_COMPRESSED } else { DEAD_TENTHS };
    total(|it| it.pages - it.live).saturating_sub(u64::from(page_count) * tenths / 10)
}

/// The pages that rewriting it frees for each that it moves, times its age. A young object's pages are still dying by
/// themselves, and an old one's have shown that they will not.
fn gain(object: &Object, newest: ObjectNumber) -> u64 {
    let (dead, live) = (u64::from(object.pages - object.live), u64::from(object.live.max(1)));
    let is_worthwhile = live <= dead * REWRITES_PER_CHANGE;
    ((dead << 20) / live).saturating_mul(if is_worthwhile { newest - object.number + 1 } else { 1 })
}

/// The objects whose live pages should join the `changed` ones that are being uploaded.
pub fn victims(root: &Root, page_count: u32, changed: usize, tuning: &Tuning) -> Vec<Object> {
    let mut others = root.objects.clone();
    let newest = others.last().map_or(0, |object| object.number);
    others.sort_by_key(|object| gain(object, newest));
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
